//! The fragments that one process keeps. [`Inventory`] and [`Round`] decide.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tensorkeel_core::{ChunkId, NodeId, SessionId};
use tensorkeel_protocol::Time;
use tensorkeel_protocol::disk::{
    Age, Claim, FragmentId, Holdings, Inventory, Question, RecordKey, Reply, Round,
};

use super::{Context, Drive, Message, Put};
use crate::Interleaving;
use crate::host::Report;

pub(super) struct Holder {
    pub(super) inventory: Inventory,
    capacity: usize,
    round: Option<Round>,
    questions: BTreeMap<u64, (NodeId, Question)>,
    counter: u64,
    /// For the checkers: what was found on the drive, and has not been named by anybody since.
    pub(super) unvouched: BTreeSet<ChunkId>,
}

impl Holder {
    pub(super) fn recover(capacity: usize, drive: &Drive) -> Self {
        let (inventory, round, questions, counter, unvouched) = Default::default();
        let mut this = Self { inventory, capacity, round, questions, counter, unvouched };
        for ((stored, witness), _) in drive.records.values() {
            this.inventory.found(Time::default(), stored, RecordKey::of(witness), Age::default());
            this.unvouched.insert(stored.id.chunk);
        }
        this
    }

    pub(super) fn locate(
        &mut self,
        chunks: &[ChunkId],
        claimant: Option<SessionId>,
        context: &mut Context,
    ) -> Holdings {
        if let Some(session) = claimant {
            self.inventory.claim(context.now, chunks, Claim::of(RecordKey::of(&session)));
            for (id, (_, claimants)) in
                context.drive.records.iter_mut().filter(|(id, _)| chunks.contains(&id.chunk))
            {
                claimants.insert(session.clone());
                self.unvouched.remove(&id.chunk);
            }
        }
        self.inventory.holdings(chunks)
    }

    pub(super) fn write(&mut self, puts: Vec<Put>, context: &mut Context) {
        let excess = (self.inventory.fragment_count() + puts.len()).saturating_sub(self.capacity);
        if excess > 0 {
            self.inventory.evict(excess as u64, None);
            self.erase(context);
            context.reach(true, Interleaving::DriveIsFull);
        }
        for put @ (stored, session) in &puts {
            self.inventory.add(context.now, stored, Claim::of(RecordKey::of(session)));
            self.unvouched.remove(&stored.id.chunk);
            context
                .drive
                .records
                .entry(stored.id)
                .or_insert((put.clone(), BTreeSet::new()))
                .1
                .insert(session.clone());
        }
    }

    pub(super) fn read(&mut self, id: FragmentId, context: &mut Context) -> bool {
        if context.drive.rotten.contains(&id) {
            self.inventory.remove(id);
            self.erase(context);
        }
        context.drive.records.contains_key(&id)
    }

    /// Ends the round, whatever it has yet to hear, and begins the next.
    pub(super) fn next_round(&mut self, context: &mut Context) {
        Vec::from_iter(self.questions.keys().copied())
            .into_iter()
            .for_each(|it| self.answered(it, Vec::new(), context));
        if let Some(mut round) = self.round.take() {
            while round.sweep(context.now, &mut self.inventory) {}
        }
        for (chunk, claimants) in self.erase(context) {
            context.reach(self.unvouched.contains(&chunk), Interleaving::FreedWhileHolderAway);
            context.out.reports.extend(claimants.into_iter().map(|session| Report::Erased(session, chunk)));
        }
        let round =
            self.round.insert(Round::begin(context.now, Duration::ZERO, &self.inventory, context.topology()));
        round.owners().into_iter().for_each(|owner| self.ask(owner, context));
    }

    pub(super) fn answered(&mut self, number: u64, replies: Vec<Option<Reply>>, context: &mut Context) {
        let (Some((owner, question)), Some(round)) = (self.questions.remove(&number), &mut self.round) else {
            return;
        };
        round.answered(context.now, owner, &question, replies, &mut self.inventory);
        self.unvouched.retain(|chunk| !self.inventory.is_marked(*chunk));
        self.ask(owner, context);
    }

    fn ask(&mut self, owner: NodeId, context: &mut Context) {
        if let Some(question) =
            self.round.as_mut().and_then(|it| it.question(context.now, owner, &self.inventory))
        {
            self.counter += 1;
            context.send(owner, Message::Ask(self.counter, question.clone()));
            self.questions.insert(self.counter, (owner, question));
        }
    }

    /// Returns the chunk of each fragment that has gone, with the sessions that had claimed it.
    fn erase(&mut self, context: &mut Context) -> Vec<(ChunkId, BTreeSet<SessionId>)> {
        let erase = |id: FragmentId| {
            context.drive.rotten.remove(&id);
            Some((id.chunk, context.drive.records.remove(&id)?.1))
        };
        self.inventory.take_released().into_iter().filter_map(erase).collect()
    }
}
