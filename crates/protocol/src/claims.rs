//! The blocks that one node keeps by key, and what the directory still has to hear about them.
//!
//! The directory lags behind. Every change that is sent ends in [`Claims::replied`] or [`Claims::unanswered`], and
//! each difference that remains is noted as a holding whose record is out of date. So no record outlives its
//! holder's block. [`crate::state::Keys`] is the directory's side.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use tensorkeel_core::Version;

use crate::state::{KeyChange, KeyClaim, KeyId, Standing, Ticket};

/// One block for each key at most.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct Claims<B> {
    items: BTreeMap<KeyId, Item<B>>,
    outdated: BTreeSet<(KeyId, Ticket)>,
    last_ticket: Ticket,
}

/// A handle on a block's bytes.
pub trait Claimable {
    /// Its version.
    fn version(&self) -> Version;
    /// Its length.
    fn bytes(&self) -> u32;
}

/// What the directory has said about a block.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Title {
    /// It was put here, and is invisible until it has won its key.
    Contending,
    /// Its version has won.
    Won,
}

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
struct Item<B> {
    block: B,
    ticket: Ticket,
    title: Title,
}

impl<B> Default for Claims<B> {
    fn default() -> Self {
        Self { items: BTreeMap::new(), outdated: BTreeSet::new(), last_ticket: Ticket::default() }
    }
}

impl<B: Claimable> Claims<B> {
    /// The block under `key`.
    pub fn get(&self, key: KeyId) -> Option<(&B, Title)> {
        self.items.get(&key).map(|item| (&item.block, item.title))
    }

    /// The same, to change what is kept beside its bytes.
    pub fn get_mut(&mut self, key: KeyId) -> Option<&mut B> {
        self.items.get_mut(&key).map(|item| &mut item.block)
    }

    /// The blocks that have won their keys.
    pub fn won(&self) -> impl Iterator<Item = (KeyId, &B)> {
        self.items.iter().filter(|(_, item)| item.title == Title::Won).map(|(key, item)| (*key, &item.block))
    }

    /// Whether [`Self::take_changes`] has any.
    pub fn is_outdated(&self) -> bool {
        !self.outdated.is_empty()
    }

    /// Takes a block in place of any other, and gives the claim that must be sent for it.
    pub fn insert(&mut self, key: KeyId, block: B, title: Title) -> KeyChange {
        self.remove(key);
        self.last_ticket.0 += 1;
        self.items.insert(key, Item { block, ticket: self.last_ticket, title });
        self.change(key, self.last_ticket)
    }

    /// Lets go of a block.
    pub fn remove(&mut self, key: KeyId) {
        self.outdated.extend(self.items.remove(&key).map(|item| (key, item.ticket)));
    }

    /// The directory may have lost or replaced these keys.
    pub fn doubt(&mut self, keys: RangeInclusive<KeyId>) {
        let won = self.items.range(keys).filter(|(_, item)| item.title == Title::Won);
        self.outdated.extend(won.map(|(key, item)| (*key, item.ticket)));
    }

    /// What would bring up to `limit` outdated records up to date. They must be sent.
    pub fn take_changes(&mut self, limit: usize) -> Vec<KeyChange> {
        let next = || self.outdated.pop_first().map(|(key, ticket)| self.change(key, ticket));
        std::iter::from_fn(next).take(limit).collect()
    }

    /// The directory has answered `change`. Returns whether that has cost the block its place here.
    pub fn replied(&mut self, change: &KeyChange, standing: &Standing) -> bool {
        match (standing, self.item_of(change)) {
            (Standing::Held { .. }, Some(item)) => {
                item.title = Title::Won;
                false
            }
            // The block may have been evicted, and its release have overtaken this claim.
            (Standing::Held { .. } | Standing::Elsewhere, _) => self.unanswered(change),
            (Standing::Taken(_) | Standing::Vacant, Some(Item { title: Title::Contending, .. })) => {
                self.items.remove(&change.key).is_some()
            }
            // It may have been claimed twice, and the other claim be the later one and stand.
            (Standing::Taken(_) | Standing::Vacant, Some(_)) => {
                self.remove(change.key);
                true
            }
            (Standing::Taken(_) | Standing::Vacant, None) => false,
        }
    }

    /// `change` may or may not have been made. Returns whether its block is gone: an unconfirmed put is taken back.
    pub fn unanswered(&mut self, change: &KeyChange) -> bool {
        self.outdated.insert((change.key, change.ticket));
        let is_contending = self.item_of(change).is_some_and(|item| item.title == Title::Contending);
        is_contending && self.items.remove(&change.key).is_some()
    }

    fn item_of(&mut self, change: &KeyChange) -> Option<&mut Item<B>> {
        self.items.get_mut(&change.key).filter(|item| item.ticket == change.ticket)
    }

    fn change(&self, key: KeyId, ticket: Ticket) -> KeyChange {
        let held = self.items.get(&key).filter(|item| item.ticket == ticket).map(|item| &item.block);
        let claim =
            held.map(|block| KeyClaim { version: block.version(), len: block.bytes(), ousts: Vec::new() });
        KeyChange { key, ticket, claim }
    }
}

#[cfg(test)]
mod tests {
    use tensorkeel_core::{Digest, Namespace};

    use super::*;

    impl Claimable for Version {
        fn version(&self) -> Version {
            *self
        }

        fn bytes(&self) -> u32 {
            1
        }
    }

    #[test]
    fn a_block_that_a_late_refusal_drops_is_released() {
        let (mut claims, key) = (Claims::default(), KeyId::of(&Namespace::new("m").unwrap(), b"key"));
        let first = claims.insert(key, Version(Digest::of(b"block")), Title::Won);
        claims.doubt(key..=key);
        let second = claims.take_changes(1).remove(0);

        claims.replied(&second, &Standing::Held { after: None });
        assert!(claims.replied(&first, &Standing::Vacant));

        assert_eq!(claims.take_changes(1), [KeyChange { claim: None, ..first }]);
    }
}
