//! A handle resolves to its own blocks, whatever has happened to the session since.
//!
//! One client uses a handle, one call at a time, so its list follows from its own appends. What its
//! resolves show of the blocks that it began with is checked later, as part of the open or fork.

use super::Verdict;
use super::model::List;
use crate::Promise;
use crate::record::{Answer, BlockNo, Call, Op};

struct Handle {
    /// The blocks that it began with.
    base: List,
    /// Its list, where `None` is the block of `base` at that position.
    list: List,
    /// The append that may have landed, until a repeat says that it has.
    in_doubt: Option<Op>,
    /// Another change followed such an append, so the list may be any mixture of `offered` and `base`.
    is_mixed: bool,
    offered: Vec<(usize, BlockNo)>,
}

/// Follows one handle's `calls`, in order, and returns what they showed of `base`.
pub(super) fn follow(verdict: &mut Verdict<'_>, base: List, calls: &[&Call]) -> List {
    let list = vec![None; base.len()];
    let mut handle = Handle { base, list, in_doubt: None, is_mixed: false, offered: Vec::new() };
    for call in calls {
        match (&call.op, &call.answer) {
            (Op::Append { at, truncate, blocks, .. }, answer) if answer.may_have_landed() => {
                handle.is_mixed |= handle.in_doubt.as_ref().is_some_and(|op| *op != call.op);
                handle.in_doubt = (!answer.is_success()).then(|| call.op.clone());
                handle.offered.extend((*at as usize..).zip(blocks.iter().copied()));
                if answer.is_success() {
                    handle.append(*at as usize, *truncate, blocks);
                }
            }
            (Op::Resolve { limit, .. } | Op::Stream { limit, .. }, Answer::View { blocks, missed, .. })
                if !handle.shows(*limit as usize, blocks, *missed as usize) =>
            {
                verdict.blame(Promise::RightBytes, call, "a handle resolved to other blocks than its own");
            }
            // Where a turn parts from its session cannot be seen. Its append says what the session must then list.
            (Op::Context { diverged: false, .. }, Answer::View { blocks, .. })
                if !handle.begins_with(&blocks[..blocks.len().min(handle.list.len())]) =>
            {
                verdict.blame(
                    Promise::RightBytes,
                    call,
                    "a turn resolved to other blocks than its session's",
                );
            }
            _ => {}
        }
    }
    handle.base
}

impl Handle {
    fn append(&mut self, at: usize, truncate: bool, blocks: &[BlockNo]) {
        let len = at + blocks.len();
        self.list.resize(if truncate { len } else { len.max(self.list.len()) }, None);
        self.list[at..].iter_mut().zip(blocks).for_each(|(place, block)| *place = Some(*block));
    }

    fn shows(&mut self, limit: usize, blocks: &[BlockNo], missed: usize) -> bool {
        (!self.is_sure() || blocks.len() + missed == self.list.len().min(limit)) && self.begins_with(blocks)
    }

    fn is_sure(&self) -> bool {
        self.in_doubt.is_none() && !self.is_mixed
    }

    fn begins_with(&mut self, blocks: &[BlockNo]) -> bool {
        let is_sure = self.is_sure();
        blocks.iter().enumerate().all(|(position, &block)| match self.list.get(position) {
            Some(Some(own)) if is_sure => *own == block,
            _ if !is_sure && self.offered.contains(&(position, block)) => true,
            _ => self.base.get_mut(position).is_some_and(|base| *base.get_or_insert(block) == block),
        })
    }
}
