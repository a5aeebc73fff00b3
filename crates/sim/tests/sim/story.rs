//! The opening that most stories share.

use std::time::Duration;

use tensorkeel_core::{ChunkRef, SessionId};
use tensorkeel_sim::{Call, Outcome, Sim, session};

pub(crate) const LONG: Duration = Duration::from_secs(20);
pub(crate) const MOMENT: Duration = Duration::from_millis(50);

/// Five nodes, and a session with one chunk whose home is outside its shard's group.
pub(crate) struct Story {
    pub(crate) sim: Sim,
    pub(crate) session: SessionId,
    pub(crate) owner: usize,
    pub(crate) backups: [usize; 2],
    pub(crate) home: usize,
    pub(crate) bystander: usize,
    /// What has been acknowledged.
    pub(crate) chunks: Vec<ChunkRef>,
}

impl Story {
    pub(crate) fn begin() -> Self {
        Self::about(0)
    }

    pub(crate) fn about(number: usize) -> Self {
        Self::within(Sim::with_nodes(5, 0), session(number))
    }

    pub(crate) fn within(sim: Sim, session: SessionId) -> Self {
        let owner = sim.group_of(&session)[0];
        let [first, second, home, bystander] = [1, 2, 3, 4].map(|seat| (owner + seat) % 5);
        let mut story =
            Self { sim, session, owner, backups: [first, second], home, bystander, chunks: Vec::new() };
        assert_eq!(story.call(home, Call::Open), Outcome::Done(Vec::new()));
        story.append(home);
        story
    }

    pub(crate) fn call(&mut self, node: usize, call: Call) -> Outcome {
        self.sim.call(node, &self.session, call)
    }

    pub(crate) fn try_append(&mut self, node: usize) -> Outcome {
        let chunks = vec![self.sim.new_chunk(2)];
        let outcome = self.call(node, Call::Append { dropping: 0, chunks: chunks.clone() });
        if matches!(outcome, Outcome::Done(_)) {
            self.chunks.extend(chunks);
        }
        outcome
    }

    #[track_caller]
    pub(crate) fn append(&mut self, node: usize) {
        assert_eq!(self.try_append(node), Outcome::Done(Vec::new()));
    }

    /// Requires that `call` on `node` succeeds, and gives exactly what has been acknowledged.
    #[track_caller]
    pub(crate) fn expect_all(&mut self, node: usize, call: Call) {
        assert_eq!(self.call(node, call), Outcome::Done(self.chunks.clone()));
    }

    pub(crate) fn current_owner(&self) -> usize {
        self.sim.group_of(&self.session)[0]
    }

    pub(crate) fn generation(&self) -> u32 {
        self.sim.config_of(&self.session).token.generation
    }

    /// Requires that no promise was broken, that the cluster recovers, and that nothing leaks.
    #[track_caller]
    pub(crate) fn end(mut self) {
        self.sim.wind_up(&[self.session]).unwrap_or_else(|violation| panic!("{violation}"));
    }
}
