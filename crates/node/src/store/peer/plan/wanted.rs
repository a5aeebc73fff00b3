//! What is known about one wanted chunk and about each of its possible sources.

use std::sync::Arc;

use smallvec::SmallVec;
use tensorkeel_core::{BlockInfo, ChunkRef, Namespace, NodeId};
use tensorkeel_transport::Urgency;

use super::sources::Sources;
use crate::store::peer::wire::Question;

/// How many sources a fetch that needs streams is striped over.
const MAX_STRIPES: usize = 4;
/// How often a stream may break under a chunk before its source is ruled out.
const MAX_BREAKS: u8 = 4;

/// A chunk that has yet to arrive.
pub(super) struct Wanted {
    pub(super) chunk: ChunkRef,
    pub(super) namespace: Namespace,
    pub(super) urgency: Urgency,
    pub(super) transfer: Option<TransferId>,
    /// The description that the holders agree on.
    pub(super) blocks: Option<Arc<[BlockInfo]>>,
    /// What its sources are asked. Bytes that come inline are asked of one source at a time.
    question: Question,
    /// Best first. One that is ruled out is removed.
    candidates: SmallVec<[Candidate; 2]>,
}

struct Candidate {
    id: NodeId,
    standing: Standing,
    role: Role,
    breaks: u8,
    has_referred: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Role {
    Source,
    /// A source that is spared for as long as this forwarder answers.
    Referrer(NodeId),
    /// It passes the chunk on as that arrives.
    Forwarder,
    /// A forwarder that was too slow, and is now the last resort.
    Straggler,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Standing {
    Unasked,
    Asked,
    Holds,
    /// It has answered with a referral, and is asked again if that leads nowhere.
    Spared,
    /// It gave the right versions, with other keys or lengths than the holders. Only bytes show who is right.
    Differs,
}

/// Names a transfer. Never reused.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(in crate::store::peer) struct TransferId(pub(super) u64);

impl Wanted {
    pub(super) fn new(chunk: ChunkRef, namespace: Namespace, urgency: Urgency, question: Question) -> Self {
        Self {
            chunk,
            namespace,
            urgency,
            transfer: None,
            blocks: None,
            question,
            candidates: SmallVec::new(),
        }
    }

    pub(super) fn add(&mut self, id: NodeId) {
        if self.candidate(id).is_none() {
            self.candidates.push(Candidate {
                id,
                standing: Standing::Unasked,
                role: Role::Source,
                breaks: 0,
                has_referred: false,
            });
        }
    }

    pub(super) fn remove(&mut self, id: NodeId) {
        self.candidates.retain(|candidate| candidate.id != id);
    }

    /// Records a description that is true to its id.
    pub(super) fn described(&mut self, source: NodeId, blocks: Vec<BlockInfo>) {
        let agrees = self.blocks.as_ref().is_none_or(|known| **known == *blocks);
        if let Some(candidate) = self.candidate(source) {
            candidate.standing = if agrees { Standing::Holds } else { Standing::Differs };
            self.blocks.get_or_insert_with(|| blocks.into());
        }
    }

    /// `source` has answered with a referral. Returns whether that answer was awaited.
    pub(super) fn spare(&mut self, source: NodeId) -> bool {
        let Some(it) = self.candidate(source).filter(|it| it.standing == Standing::Asked) else {
            return false;
        };
        (it.standing, it.has_referred) = (Standing::Spared, true);
        true
    }

    /// `source` would rather that `forwarder` sent it.
    pub(super) fn refer(&mut self, source: NodeId, forwarder: NodeId) {
        // A forwarder is never spared, so that two cannot each be spared for the other.
        let Some(referrer) = self.candidate(source).filter(|it| it.role == Role::Source) else { return };
        referrer.role = Role::Referrer(forwarder);
        self.add(forwarder);
        if let Some(it) = self.candidate(forwarder).filter(|it| it.role != Role::Forwarder) {
            it.role = Role::Forwarder;
            if it.standing == Standing::Asked {
                it.standing = Standing::Unasked;
            }
        }
    }

    /// Stops relying on a forwarder.
    pub(super) fn demote(&mut self, id: NodeId) {
        match self.candidate(id).filter(|it| it.role == Role::Forwarder) {
            Some(it) if it.standing == Standing::Holds => it.role = Role::Straggler,
            Some(_) => self.remove(id),
            None => {}
        }
    }

    /// The question to `source`, or its answer, may have been lost.
    pub(super) fn ask_again(&mut self, source: NodeId) {
        if let Some(candidate) = self.candidate(source).filter(|it| it.standing == Standing::Asked) {
            candidate.standing = Standing::Unasked;
        }
    }

    pub(super) fn broke(&mut self, source: NodeId) {
        if let Some(candidate) = self.candidate(source) {
            candidate.breaks += 1;
            // Its own transfer may have failed. It will offer the next one.
            if candidate.role == Role::Forwarder {
                candidate.standing = Standing::Unasked;
            }
        }
        self.candidates.retain(|candidate| candidate.breaks < MAX_BREAKS);
    }

    /// Calls `ask` with further sources until enough responsive ones are in play.
    pub(super) fn widen(&mut self, sources: &Sources, mut ask: impl FnMut(NodeId, Question)) {
        let start_over = self.holders().next().is_none() && self.blocks.take().is_some();
        let needed = if self.question == Question::Inline { 1 } else { MAX_STRIPES };
        let mut in_play = self.awaited().filter(|&id| !sources.is_unreliable(id)).count();
        let forwarders: SmallVec<[_; 2]> = self.forwarders().filter(|&id| !sources.is_suspect(id)).collect();
        for candidate in &mut self.candidates {
            let is_relieved = matches!(candidate.role, Role::Referrer(to) if forwarders.contains(&to));
            if start_over && candidate.standing == Standing::Differs
                || !is_relieved && candidate.standing == Standing::Spared
            {
                candidate.standing = Standing::Unasked;
            }
            let forwards = candidate.role == Role::Forwarder;
            if (forwards || in_play < needed) && candidate.standing == Standing::Unasked {
                candidate.standing = Standing::Asked;
                in_play += usize::from(!sources.is_unreliable(candidate.id));
                let question = if candidate.has_referred { Question::Pull } else { self.question };
                ask(candidate.id, if forwards { Question::Forward } else { question });
            }
        }
    }

    pub(super) fn is_hopeless(&self) -> bool {
        self.candidates.is_empty()
    }

    /// Whether a source that answers has it.
    pub(super) fn is_available(&self, sources: &Sources) -> bool {
        self.holders().any(|id| !sources.is_suspect(id))
    }

    /// The holders from which it may be pulled now. If the best source has given a referral, that alone counts.
    pub(super) fn suppliers(&self, sources: &Sources) -> impl Iterator<Item = NodeId> {
        let answering = || self.candidates.iter().filter(|it| !sources.is_suspect(it.id));
        let holding = move || answering().filter(|it| it.standing == Standing::Holds);
        let chain = answering().next().and_then(|best| match best.role {
            Role::Referrer(to) if !sources.is_unreliable(to) && self.is_forwarded_by(to) => Some(to),
            _ => None,
        });
        let is_chosen = move |candidate: &&Candidate| match candidate.role {
            // The others may well be earlier members of that chain, whose links are taken by those behind them.
            _ if chain.is_some() => chain == Some(candidate.id),
            _ if sources.degraded.contains(&candidate.id) => !answering().any(|it| {
                matches!((it.role, it.standing), (Role::Source, Standing::Asked | Standing::Holds))
                    && !sources.is_unreliable(it.id)
            }),
            Role::Source | Role::Forwarder => true,
            Role::Referrer(to) => sources.is_unreliable(to) || !self.is_forwarded_by(to),
            Role::Straggler => answering()
                .filter(|it| {
                    it.standing == Standing::Holds || it.has_referred && it.standing == Standing::Asked
                })
                .all(|it| it.role == Role::Straggler || sources.is_unreliable(it.id)),
        };
        holding().filter(is_chosen).map(|it| it.id)
    }

    pub(super) fn forwarders(&self) -> impl Iterator<Item = NodeId> {
        let forwards = |it: &&Candidate| it.role == Role::Forwarder && it.standing != Standing::Differs;
        self.candidates.iter().filter(forwards).map(|it| it.id)
    }

    pub(super) fn is_forwarded_by(&self, id: NodeId) -> bool {
        self.forwarders().any(|forwarder| forwarder == id)
    }

    /// Whether `source` has all of it already, and has broken no stream under it.
    pub(super) fn is_plain_at(&self, source: NodeId) -> bool {
        self.candidates.iter().any(|it| it.id == source && it.role == Role::Source && it.breaks == 0)
    }

    pub(super) fn holders(&self) -> impl Iterator<Item = NodeId> {
        self.standing(&[Standing::Holds])
    }

    /// The sources on which it may depend.
    pub(super) fn awaited(&self) -> impl Iterator<Item = NodeId> {
        self.standing(&[Standing::Asked, Standing::Holds, Standing::Spared])
    }

    fn standing(&self, among: &'static [Standing]) -> impl Iterator<Item = NodeId> {
        self.candidates.iter().filter(|it| among.contains(&it.standing)).map(|it| it.id)
    }

    fn candidate(&mut self, id: NodeId) -> Option<&mut Candidate> {
        self.candidates.iter_mut().find(|candidate| candidate.id == id)
    }
}
