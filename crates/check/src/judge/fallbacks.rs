//! A turn falls back only with cause, and only its answers, a read's, a cut-off host's, what it has put while a shard is down and what a lost shard has recovered are ever stale.

use std::collections::HashSet;

use super::Verdict;
use super::fencing::Loss;
use super::recovered::Recovery;
use super::silence::{Chains, may_be_cut_off, may_be_down, ran_out};
use crate::Promise;
use crate::record::{Answer, BlockNo, Call, Op, Record, SessionNo};

pub(super) fn check(verdict: &mut Verdict<'_>, losses: &[Loss]) {
    let record = verdict.record;
    let put_by_turns = put_by_turns(record);
    let recoveries = Vec::from_iter(losses.iter().map(|loss| Recovery::of(record, loss)));
    let chains = Chains::of(record);
    let has_cause = |call: &Call| call.op.session().is_some_and(|it| may_be_down(record, call, it.slot()));
    for call in &record.calls {
        match (&call.op, &call.answer) {
            (_, Answer::FellBack) if !has_cause(call) => {
                verdict.blame(Promise::Progress, call, "a turn fell back although its shard could answer");
            }
            (Op::Context { epoch: None, .. }, Answer::View { blocks, stale: false, .. })
                if !blocks.is_empty() =>
            {
                verdict.blame(
                    Promise::RightBytes,
                    call,
                    "a turn that had fallen back did not mark its blocks",
                );
            }
            (Op::Context { epoch: None, .. } | Op::Read { .. }, _) => {}
            // No shard has confirmed the session for which a block was put.
            (Op::Find { keys } | Op::StreamKeys { keys }, Answer::View { blocks, stale: true, .. })
                if blocks.iter().zip(1..=keys.len()).any(|(block, len)| {
                    put_by_turns.contains(block)
                        && (ran_out(call) || chains.may_be_unconfirmed(record, call, &keys[..len]))
                }) => {}
            (
                Op::Find { keys } | Op::StreamKeys { keys } | Op::Context { keys, .. },
                Answer::View { blocks, missed, stale: true, .. },
            ) if (0..blocks.len() + *missed as usize)
                .zip(keys)
                .any(|(at, key)| recoveries.iter().any(|it| it.may_give(call, *key, blocks.get(at)))) => {}
            (Op::Find { .. } | Op::StreamKeys { .. }, Answer::View { stale: true, .. })
                if may_be_cut_off(record, call) => {}
            (_, Answer::View { stale: true, .. }) => {
                verdict.blame(Promise::RightBytes, call, "this call may not give stale blocks");
            }
            _ => {}
        }
    }
}

/// The blocks that were put under the keys of a turn that had fallen back.
fn put_by_turns(record: &Record) -> HashSet<BlockNo> {
    let put = record.calls.iter().filter_map(|call| match &call.op {
        Op::Put { keys, blocks, .. } if keys.iter().any(|key| SessionNo::of_key(*key).is_some()) => {
            Some(blocks)
        }
        _ => None,
    });
    put.flatten().copied().collect()
}
