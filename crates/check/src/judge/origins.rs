//! Every block that anybody saw is intact, and comes from a write that may have landed by then.

use foldhash::HashMap;

use super::Verdict;
use crate::Promise;
use crate::record::{Answer, BlockNo, Micros, Op};

pub(super) fn check(verdict: &mut Verdict<'_>) {
    let calls = &verdict.record.calls;
    // A block that lost its key to another was not stored, unless the same put is in doubt.
    let mut written: HashMap<BlockNo, Micros> = HashMap::default();
    let mut winners: HashMap<(u64, u64), Micros> = HashMap::default();
    for call in calls.iter().filter(|call| call.answer.may_have_landed()) {
        let mut note = |block: BlockNo| {
            written.entry(block).and_modify(|first| *first = call.start.min(*first)).or_insert(call.start);
        };
        match &call.op {
            Op::Append { blocks, .. } => blocks.iter().copied().for_each(note),
            Op::Put { keys, blocks, versions, .. } => {
                for (index, ((&key, &block), &version)) in keys.iter().zip(blocks).zip(versions).enumerate() {
                    if !matches!(&call.answer, Answer::Versions(won) if won.get(index) != Some(&version)) {
                        note(block);
                        let first = winners.entry((key, version)).or_insert(call.start);
                        *first = call.start.min(*first);
                    }
                }
            }
            _ => {}
        }
    }

    for call in calls {
        match (&call.op, &call.answer) {
            (_, Answer::Wrong(what)) => verdict.blame(Promise::RightBytes, call, what),
            (_, Answer::View { blocks, .. }) => {
                let unwritten = |block: &&BlockNo| written.get(block).is_none_or(|&first| first > call.end);
                if let Some(block) = blocks.iter().find(unwritten) {
                    let summary = format!("block {block:?} is visible, but no write of it can have landed");
                    verdict.blame(Promise::Fenced, call, summary);
                }
            }
            (Op::Put { keys, .. }, Answer::Versions(won)) => {
                let known = |(&key, &version)| winners.get(&(key, version)).is_some_and(|&at| at <= call.end);
                if won.len() != keys.len() || !keys.iter().zip(won).all(known) {
                    verdict.blame(
                        Promise::RightBytes,
                        call,
                        "a put returned a version that never won its key",
                    );
                }
            }
            _ => {}
        }
    }
}
