//! The fragments that one process keeps. [`References`] decides, and this notes beside it what it was told.

use std::collections::{BTreeMap, BTreeSet};

use tensorkeel_core::{ChunkId, SessionId, Stamp};
use tensorkeel_protocol::disk::{FragmentId, Holdings, Listing, Reference, References, Stored};

use super::{Context, Drive, Message, Put};
use crate::Interleaving;
use crate::host::Report;

pub(super) struct Holder {
    pub(super) references: References,
    capacity: usize,
    unnoted: Vec<(FragmentId, Reference)>,
    /// For the checkers: every session that has referred to each fragment.
    referrers: BTreeMap<FragmentId, BTreeSet<SessionId>>,
    /// For the checkers: what was found on the drive, and has not been named by anybody since.
    pub(super) unvouched: BTreeSet<ChunkId>,
}

impl Holder {
    pub(super) fn recover(capacity: usize, drive: &mut Drive) -> Self {
        let (references, unnoted, referrers, unvouched) = Default::default();
        let mut this = Self { references, capacity, unnoted, referrers, unvouched };
        drive.notes.retain(|(id, _)| drive.records.contains_key(id));
        let noted = drive.notes.iter().map(|(id, reference)| (drive.records[id].0, reference));
        for (stored, reference) in drive.records.values().map(|(stored, it)| (*stored, it)).chain(noted) {
            this.references.found(stored, reference);
            this.referrers.entry(stored.id).or_default().insert(reference.session.clone());
            this.unvouched.insert(stored.id.chunk);
        }
        this
    }

    pub(super) fn locate(
        &mut self,
        chunks: &[ChunkId],
        references: &[Reference],
        context: &mut Context,
    ) -> Holdings {
        for (chunk, reference) in chunks.iter().zip(references) {
            for stored in Vec::from_iter(self.references.stored(*chunk)) {
                self.refer(stored, reference, false, context);
            }
        }
        self.references.holdings(chunks)
    }

    pub(super) fn write(&mut self, puts: Vec<Put>, context: &mut Context) {
        let excess = (self.references.fragment_count() + puts.len()).saturating_sub(self.capacity);
        if excess > 0 {
            self.references.evict(excess as u64, None);
            // A fragment that stays for another session's sake is no longer owed to the one that was evicted.
            for (id, sessions) in &mut self.referrers {
                sessions.retain(|session| self.references.of_session(session).any(|(it, _)| it.id == *id));
            }
            self.erase(context);
            context.reach(true, Interleaving::DriveIsFull);
        }
        for (stored, reference) in puts {
            let is_fresh = !context.drive.records.contains_key(&stored.id);
            context.drive.records.entry(stored.id).or_insert((stored, reference.clone()));
            self.refer(stored, &reference, is_fresh, context);
        }
    }

    pub(super) fn read(&mut self, id: FragmentId, context: &mut Context) -> bool {
        if context.drive.rotten.contains(&id) {
            self.referrers.remove(&id);
            self.references.remove(&BTreeSet::from([id]));
            self.erase(context);
        }
        context.drive.records.contains_key(&id)
    }

    pub(super) fn write_notes(&mut self, drive: &mut Drive) {
        drive.notes.append(&mut self.unnoted);
    }

    pub(super) fn sweep(&self, context: &mut Context) {
        for session in self.references.sessions(None) {
            if let Some(config) = context.topology().shard_at(session.slot()) {
                context.send(config.owner, Message::Peek(session.clone(), self.chunks_of(session).collect()));
            }
        }
    }

    pub(super) fn judge(
        &mut self,
        session: &SessionId,
        as_of: Stamp,
        unlisted: Option<Vec<ChunkId>>,
        context: &mut Context,
    ) {
        let chunks = unlisted
            .map(|unlisted| BTreeSet::from_iter(self.chunks_of(session).filter(|id| !unlisted.contains(id))));
        let was_away = chunks.is_none() && self.references.unconfirmed().any(|found| found == session);
        context.reach(was_away, Interleaving::FreedWhileHolderAway);
        chunks.iter().flatten().for_each(|chunk| _ = self.unvouched.remove(chunk));
        let listing = chunks.as_ref().map(|chunks| Listing { chunks, activity: 0, is_pinned: false });
        self.references.judge(context.now, session, as_of, listing);
        self.erase(context);
    }

    fn chunks_of(&self, session: &SessionId) -> impl Iterator<Item = ChunkId> {
        self.references.of_session(session).map(|(stored, _)| stored.id.chunk)
    }

    fn refer(&mut self, stored: Stored, reference: &Reference, is_in_label: bool, context: &mut Context) {
        if self.references.add(context.now, stored, reference) && !is_in_label {
            self.unnoted.push((stored.id, reference.clone()));
        }
        self.referrers.entry(stored.id).or_default().insert(reference.session.clone());
        self.unvouched.remove(&stored.id.chunk);
    }

    fn erase(&mut self, context: &mut Context) {
        let released = self.references.take_released();
        for id in released.fragments {
            context.drive.records.remove(&id);
            context.drive.rotten.remove(&id);
            let referrers = self.referrers.remove(&id).into_iter().flatten();
            context.out.reports.extend(referrers.map(|session| Report::Erased(session, id.chunk)));
        }
        for notes in [&mut self.unnoted, &mut context.drive.notes] {
            notes.retain(|(_, reference)| !released.sessions.contains(&reference.session));
        }
    }
}
