//! An exhaustive check of small models, on the same hosts and with the same checkers as the simulator.
//!
//! Three nodes keep one shard with one session. A model is a handful of deeds, each done at most once and at any
//! moment. Each link and each call to the store is as slow as it likes, and may never deliver.
//! Clocks stand still, so no lease helps;
//! a takeover begins when a backup wrongly believes the owner dead. Only safety is checked.

mod search;
mod table;

use std::fmt;

use tensorkeel_core::{ChunkId, ChunkRef, Digest};

use crate::{Call, Violation, key};

/// What may happen to a session that has one chunk and is at home on node 2, in a shard that node 0 owns.
///
/// A model with puts has a chain there instead, of two chunks. Node 1 has a copy of the first.
#[derive(Debug, Clone)]
pub struct Model {
    /// For people, and to choose it by.
    pub name: &'static str,
    deeds: Vec<Deed>,
    /// A model without a handover learns nothing from backups.
    backups: usize,
    /// How many packets may arrive twice, or overtake others on their link.
    mishaps: u8,
}

#[derive(Debug, Clone)]
enum Deed {
    Call(usize, Call),
    /// This node puts this chunk, after the key of the chain's first or after none.
    Put(usize, ChunkRef, bool),
    /// Node 2 evicts this chunk.
    Evict(ChunkRef),
    /// This backup takes the owner for dead.
    Suspect(usize),
    Adopt(usize),
    Split(usize),
    Crash(usize),
    /// This node takes its checkpoints.
    Stop(usize),
}

/// A way to break a promise.
#[derive(Debug, Clone)]
pub struct Counterexample {
    /// What breaks.
    pub violation: Violation,
    /// What happens before, in order.
    pub steps: Vec<String>,
}

impl Model {
    /// Every model, the smallest first.
    pub fn all() -> Vec<Self> {
        use Deed::{Adopt, Crash, Evict, Put, Split, Stop, Suspect};
        let call = Deed::Call;
        let append = |node| call(node, Call::Append { dropping: 0, chunks: vec![chunk(1)] });
        let replace = |node| call(node, Call::Append { dropping: 1, chunks: vec![chunk(2)] });
        let model = |name, backups, mishaps, deeds| Self { name, backups, deeds, mishaps };
        let (move_to, free) = (|node| call(node, Call::Move), |node| call(node, Call::Free));
        vec![
            model("takeover", 2, 2, vec![Suspect(1), append(2)]),
            model("stop", 2, 0, vec![Stop(0), Stop(2), Suspect(1), append(2)]),
            model("split", 2, 1, vec![Split(1), append(2), replace(2)]),
            model("move", 0, 1, vec![move_to(1), append(2), free(0)]),
            model("there-and-back", 0, 1, vec![move_to(1), move_to(2)]),
            model("racing-puts", 0, 0, vec![Put(2, block(2, 2), true), Put(1, block(2, 3), true)]),
            model("racing-chains", 0, 0, vec![Put(2, block(2, 2), false), Put(1, block(2, 3), false)]),
            model("append-or-chain", 0, 0, vec![Put(1, block(2, 2), true), Put(0, block(2, 3), false)]),
            model(
                "lost-chunk",
                0,
                0,
                vec![Evict(block(1, 1)), Put(0, block(1, 1), false), Put(1, block(1, 2), true)],
            ),
            model("two-moves", 0, 0, vec![move_to(0), move_to(1), append(2), free(2)]),
            model("rivals", 2, 0, vec![Suspect(1), Adopt(2), append(2)]),
            model("takeover-free", 2, 0, vec![Suspect(1), append(2), free(0), Crash(0)]),
            model("takeover-move-free", 2, 0, vec![Suspect(1), move_to(0), free(2)]),
            model("everything", 2, 0, vec![Suspect(1), move_to(0), append(2), free(2)]),
        ]
    }

    /// The model of this name.
    pub fn named(name: &str) -> Option<Self> {
        Self::all().into_iter().find(|model| model.name == name)
    }

    /// Visits every state, and returns how many there are.
    pub fn explore(&self) -> Result<usize, Counterexample> {
        search::explore(self)
    }
}

impl fmt::Display for Counterexample {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.violation.fmt(f)?;
        self.steps.iter().try_for_each(|step| write!(f, "\n  {step}"))
    }
}

fn block(key_number: usize, number: u8) -> ChunkRef {
    ChunkRef { first_key: key(key_number), ..chunk(number) }
}

fn chunk(number: u8) -> ChunkRef {
    ChunkRef::bare(ChunkId(Digest::of(&[number])), 1, 1)
}
