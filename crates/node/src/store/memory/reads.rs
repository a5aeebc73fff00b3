//! Remembers which chunks engines have read, until the drives that have them are told. A read only writes a time.

use std::time::Duration;

use tensorkeel_core::{ChunkId, Stripe};
use tensorkeel_protocol::residency::EntryId;

use super::{Cached, Memory};

/// A chunk that an engine has read.
pub(crate) struct Read {
    pub(crate) chunk: ChunkId,
    pub(crate) stripe: Stripe,
    pub(crate) ago: Duration,
}

impl Memory {
    /// An engine is reading these chunks.
    pub(crate) fn note_read<'a>(&self, chunks: impl Iterator<Item = &'a Cached>) {
        self.mark_read(chunks.map(|cached| cached.entry));
    }

    /// The session that lists these chunks has been extended. The drives see that in its mark, which renews them all.
    pub(crate) fn note_extended<'a>(&self, chunks: impl Iterator<Item = &'a Cached>) {
        let table = &mut self.residency.borrow_mut().table;
        for Cached { entry, .. } in chunks {
            if table.get(*entry).tag.read.is_some() {
                let tag = table.tag_mut(*entry);
                (tag.read, tag.is_read_due) = (None, false);
            }
        }
    }

    /// Takes the reads that have been noted, in one part for every `entries` entries. Memory may change between parts.
    ///
    /// Unless it takes `all`, it leaves each for the next time. Most are of turns, whose appends will have come by then.
    pub(crate) fn take_reads(&self, entries: usize, all: bool) -> impl Iterator<Item = Vec<Read>> {
        let mut next = self.has_reads.take().then_some(0);
        std::iter::from_fn(move || {
            let (first, now, mut reads) = (next?, self.clock.now(), Vec::new());
            let table = &mut self.residency.borrow_mut().table;
            next = Some(first + entries);
            for position in first..first + entries {
                let Some(tag) = table.tag_at(position) else {
                    next = None;
                    break;
                };
                let Some(tag) = tag.filter(|tag| tag.read.is_some()) else { continue };
                tag.is_read_due = !all && !tag.is_read_due;
                if tag.is_read_due {
                    self.has_reads.set(true);
                } else if let (Some(at), Some(chunk), Some(stripe)) = (tag.read.take(), tag.chunk, tag.stripe)
                {
                    reads.push(Read { chunk, stripe, ago: now.since(at) });
                }
            }
            Some(reads)
        })
    }

    pub(super) fn mark_read(&self, entries: impl Iterator<Item = EntryId>) {
        let (table, mut now) = (&mut self.residency.borrow_mut().table, None);
        for entry in entries {
            let tag = table.tag_mut(entry);
            if tag.stripe.is_some() {
                tag.read = Some(*now.get_or_insert_with(|| self.clock.now()));
            }
        }
        self.has_reads.update(|had| had || now.is_some());
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tensorkeel_core::{ChunkRef, Digest, Name, Namespace, NodeKey, SessionId};
    use tensorkeel_memory::Arena;
    use tensorkeel_protocol::disk::stripe_of;
    use tensorkeel_protocol::residency::Class;

    use super::*;

    #[test]
    fn a_read_is_given_once_and_a_turn_leaves_none_even_of_what_it_shares() {
        let memory = Memory::new(Arena::new(16 << 20).unwrap(), Memory::RELEASE_WAIT);
        let (name, namespace) = (Name::new("agent").unwrap(), Namespace::new("model").unwrap());
        let (session, id) = (Arc::new(SessionId { name, namespace }), |it: u128| ChunkId(Digest::from(it)));
        let refer = |number| {
            let stripe = (number > 0).then(|| stripe_of(NodeKey(1)));
            memory.refer(&session, ChunkRef { stripe, ..ChunkRef::bare(id(number), 1, 1) }, Class::Primary)
        };
        let (chunks, _shared) = (Vec::from_iter((0..6).map(refer)), refer(1));
        let taken = |all| Vec::from_iter(memory.take_reads(2, all).flatten().map(|read| read.chunk));

        memory.note_read(chunks[..5].iter());
        assert_eq!(taken(true), [1, 2, 3, 4].map(id));
        assert_eq!(memory.take_reads(2, true).count(), 0);

        memory.note_read(chunks.iter());
        assert_eq!(taken(false), []);
        memory.note_extended(chunks.iter());
        memory.note_read(chunks.iter());
        assert_eq!(taken(false), []);
        assert_eq!(taken(false), [1, 2, 3, 4, 5].map(id));
    }
}
