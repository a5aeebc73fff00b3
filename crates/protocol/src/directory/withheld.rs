//! What an owner does not say yet, because a backup may lack a removal.
//!
//! An entry commits on either backup, and a lost shard [recovers](crate::state::ShardState::recovered) from either. So nobody
//! is told anything about a name until every backup has its last removal. Other names go on. A new group ends the wait too,
//! since each of its members has the whole cut or no state at all.

use std::collections::BTreeMap;

use tensorkeel_core::{NodeId, Slot};

use super::message::{Message, Outbox};
use crate::state::{Command, Notice};

/// Further replies are dropped. Their requests are sent again.
const MAX_MESSAGES: usize = 16_384;

#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
pub(super) struct Withheld {
    /// For each slot with a removal that some backup may lack, how many entries end with its last.
    removals: BTreeMap<Slot, u64>,
    /// The greatest of those.
    last_removal: Option<u64>,
    /// In the order in which they would have been sent.
    messages: Vec<Waiting>,
    /// How many entries every backup has.
    shared: u64,
}

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
struct Waiting {
    /// How many entries every backup must have.
    index: u64,
    to: NodeId,
    message: Message,
    /// A tick has told the recipient why it waits.
    is_explained: bool,
}

/// What a message may tell of.
#[derive(Debug, Clone, Copy)]
pub(super) enum Scope {
    Nothing,
    Slot(Slot),
    Shard,
}

impl Scope {
    /// That of the reply to `command`.
    pub(super) fn of(command: &Command) -> Self {
        match command {
            Command::Flush => Self::Shard,
            _ => command.session().map_or(Self::Nothing, |id| Self::Slot(id.slot())),
        }
    }
}

impl Withheld {
    pub(super) fn note_removal(&mut self, slot: Slot, index: u64) {
        if index > self.shared {
            self.removals.insert(slot, index);
            self.last_removal = Some(index);
        }
    }

    /// Sends `message`, now or once every backup has the removals in `scope`.
    pub(super) fn send(&mut self, scope: Scope, to: NodeId, message: Message, out: &mut Outbox) {
        let awaited = match scope {
            Scope::Nothing => None,
            Scope::Slot(slot) => self.removals.get(&slot).copied(),
            Scope::Shard => self.last_removal,
        };
        match (awaited, message) {
            (None, message) => out.send(to, message),
            (_, Message::Reply { id, .. }) if self.messages.len() >= MAX_MESSAGES => {
                out.send(to, Message::Withheld(id))
            }
            (Some(index), message) => self.messages.push(Waiting { index, to, message, is_explained: false }),
        }
    }

    /// Keeps those who wait from taking the whole shard for down.
    pub(super) fn tick(&mut self, out: &mut Outbox) {
        for waiting in self.messages.iter_mut().rev().take_while(|it| !it.is_explained) {
            waiting.is_explained = true;
            if let Message::Reply { id, .. } = waiting.message {
                out.send(waiting.to, Message::Withheld(id));
            }
        }
    }

    /// Every backup has the first `shared` entries.
    pub(super) fn release(&mut self, shared: u64, out: &mut Outbox) {
        if shared <= self.shared {
            return;
        }
        self.shared = shared;
        self.last_removal.take_if(|index| *index <= shared);
        self.removals.retain(|_, index| *index > shared);
        for Waiting { to, message, .. } in self.messages.extract_if(.., |it| it.index <= shared) {
            out.send(to, message);
        }
    }

    /// The replies are dropped, since their requests go to the next configuration too.
    pub(super) fn into_notices(self) -> Vec<(NodeId, Notice)> {
        let notice = |Waiting { to, message, .. }| {
            if let Message::Notice(it) = message { Some((to, it)) } else { None }
        };
        self.messages.into_iter().filter_map(notice).collect()
    }
}
