//! Every request about each session with its answer, in the order in which they really happened.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Write;

use tensorkeel_core::engine::Retention;
use tensorkeel_core::{NodeId, SessionId, ShardConfig};
use tensorkeel_protocol::directory::Topology;
use tensorkeel_protocol::state::{Reply, RequestId, SessionOp, ShardState, Verdict};

use super::linearize::{Request, linearize};
use super::reference::Reference;
use crate::{Promise, Violation};

#[derive(Debug, Clone, Default, Hash)]
pub(super) struct History {
    sessions: BTreeMap<SessionId, Record>,
    open: BTreeMap<(NodeId, RequestId), SessionId>,
}

#[derive(Debug, Clone, Default, Hash)]
struct Record {
    requests: BTreeMap<(NodeId, RequestId), Request>,
    /// Rises between a question and an answer, so that orders which mean the same are recorded alike.
    clock: u32,
    /// What each generation has recovered of it, if anything.
    recovered: BTreeMap<u32, Reference>,
    /// What has been recovered from each generation, under whichever name.
    kept: BTreeMap<u32, Reference>,
}

impl History {
    pub(super) fn asked(&mut self, from: NodeId, id: RequestId, session: &SessionId, op: &SessionOp) {
        let record = self.sessions.entry(session.clone()).or_default();
        record.clock = record.clock.next_multiple_of(2);
        record.requests.insert(
            (from, id),
            Request {
                from,
                op: op.clone(),
                asked: record.clock,
                answer: None,
                last_token: None,
                fenced: None,
            },
        );
        self.open.insert((from, id), session.clone());
    }

    pub(super) fn withdrawn(&mut self, from: NodeId, id: RequestId) {
        self.close(from, id).1.requests.remove(&(from, id));
    }

    /// `from` has died, knowing `topology`.
    pub(super) fn crashed(&mut self, from: NodeId, topology: &Topology) {
        for (key, session) in self.open.range((from, RequestId(0))..=(from, RequestId(u64::MAX))) {
            let request = self.sessions.get_mut(session).and_then(|record| record.requests.get_mut(key));
            request.expect("it was asked").last_token =
                topology.shard_at(session.slot()).map(|config| config.token);
        }
    }

    /// `old` has been replaced.
    pub(super) fn superseded(&mut self, old: &ShardConfig) {
        for (key, session) in self.open.iter().filter(|(_, session)| old.covers(session.slot())) {
            let record = self.sessions.get_mut(session).expect("it was asked");
            let request = record.requests.get_mut(key).expect("it was asked");
            if request.last_token.is_some_and(|last| last.epoch <= old.token.epoch) {
                request.fenced.get_or_insert(record.clock);
            }
        }
    }

    pub(super) fn answered(&mut self, from: NodeId, id: RequestId, reply: &Reply) -> Result<(), Violation> {
        let (session, record) = self.close(from, id);
        record.clock |= 1;
        let request = record.requests.get_mut(&(from, id)).expect("it was asked");
        request.answer = Some((record.clock, reply.clone()));
        let asked = request.asked;
        for earlier in record.requests.values() {
            let Some((_, answer)) = earlier.answer.as_ref().filter(|(at, _)| *at < asked) else { continue };
            let was_freed =
                |listed| answer.verdict == Verdict::Applied && earlier.op == SessionOp::Free(Some(listed));
            Promise::Freed.require(
                !reply.session.as_ref().is_some_and(|listed| was_freed(listed.incarnation)),
                || format!("{from:?} was given {session} after {:?} had freed it", earlier.from),
            )?;
            Promise::Linearizable.require(answer.as_of < reply.as_of, || {
                format!(
                    "{from:?} was given {session} as of {:?}, after {:?} as of {:?}",
                    reply.as_of, earlier.from, answer.as_of
                )
            })?;
        }
        Ok(())
    }

    /// A new generation may have no session under its own name, and no record that was freed, counts as confirmed or lasts for ever.
    pub(super) fn began_with(&mut self, state: &ShardState) -> Result<(), Violation> {
        let generation = state.stamp().generation;
        for (id, session) in state.sessions() {
            let is_marked =
                id.is_reserved() && session.is_recovered && session.epoch.generation == generation;
            Promise::Freed
                .require(is_marked && matches!(session.retention, Retention::WhileUsed(_)), || {
                    format!("{id} has outlasted its shard")
                })?;
            let (list, record) =
                (Reference::recovered(id, session), self.sessions.entry(id.clone()).or_default());
            record.recovered.insert(generation, list.clone());
            let is_renamed = session.incarnation.generation == generation - 1;
            let named =
                self.sessions.keys().find(|it| is_renamed && !it.is_reserved() && it.recovered() == *id);
            let source = self.sessions.entry(named.unwrap_or(id).clone()).or_default();
            let has_freed = |request: &Request| {
                request.op == SessionOp::Free(Some(session.incarnation))
                    && request.answer.as_ref().is_some_and(|(_, reply)| reply.verdict == Verdict::Applied)
            };
            Promise::Freed.require(!source.requests.values().any(has_freed), || {
                format!("{id} was recovered after its free had been acknowledged")
            })?;
            source.kept.insert(generation - 1, list);
        }
        Ok(())
    }

    /// Each generation of each session begins empty or with what it has recovered, and must be linearizable.
    /// What the next one has recovered must have stood in it at some moment.
    pub(super) fn check(&self) -> Result<(), Violation> {
        for (session, record) in &self.sessions {
            let answers = record.requests.values().flat_map(|request| &request.answer);
            let generations = answers.map(|(_, reply)| reply.as_of.generation);
            for generation in generations.chain(record.kept.keys().copied()).collect::<BTreeSet<_>>() {
                let start =
                    record.recovered.get(&generation).cloned().unwrap_or_else(|| Reference::of(session));
                if let Err(moment) =
                    linearize((&start, record.kept.get(&generation)), record.requests.values(), generation)
                {
                    let detail = format!(
                        "no order explains {session} in generation {generation}:{}",
                        record.around(moment)
                    );
                    return Err(Violation { promise: Promise::Linearizable, detail });
                }
            }
        }
        Ok(())
    }

    fn close(&mut self, from: NodeId, id: RequestId) -> (SessionId, &mut Record) {
        let session = self.open.remove(&(from, id)).expect("a request ends once");
        let record = self.sessions.get_mut(&session).expect("it was asked");
        (session, record)
    }
}

impl Record {
    /// The last few requests up to `moment`, one on each line.
    fn around(&self, moment: u32) -> String {
        let mut requests: Vec<_> = self.requests.values().filter(|request| request.asked <= moment).collect();
        requests.sort_by_key(|request| request.asked);
        requests[requests.len().saturating_sub(8)..].iter().fold(String::new(), |mut text, request| {
            _ = write!(
                text,
                "\n  at {} {:?} asks {:?}, answer {:?}",
                request.asked, request.from, request.op, request.answer
            );
            text
        })
    }
}

#[cfg(test)]
mod tests {
    use tensorkeel_core::{ChunkId, ChunkRef, Digest, Incarnation, NodeKey};
    use tensorkeel_protocol::state::{Command, Entry};

    use super::*;
    use crate::session;

    /// A shard in which one session has been created with these chunks, and the history of that.
    fn created(name: &SessionId, chunks: &[u8]) -> (ShardState, History) {
        let (from, id) = (NodeId { key: NodeKey(1), incarnation: Incarnation(1) }, RequestId(1));
        let chunk = |number: &u8| ChunkRef::bare(ChunkId(Digest::of(&[*number])), 1, 64);
        let op = SessionOp::Create(chunks.iter().map(chunk).collect());
        let (mut state, mut history) = (ShardState::empty(1), History::default());
        history.asked(from, id, name, &op);
        let command = Command::Session(name.clone(), op);
        let entry = Entry { from, id, oldest_open: id, followed: 0, at: Default::default(), command };
        history.answered(from, id, &state.apply(&entry, &mut |_, _| ())).unwrap();
        (state, history)
    }

    #[test]
    fn a_shard_may_recover_only_a_list_that_its_session_has_had() {
        for (number, chunks, is_right) in
            [(0, &[1, 2][..], true), (0, &[1, 3], false), (0, &[1], false), (1, &[1, 2], false)]
        {
            let (_, mut history) = created(&session(0), &[1, 2]);
            let recovered = created(&session(number), chunks).0.recovered(2);

            history.began_with(&recovered).unwrap();
            history.began_with(&recovered.recovered(3)).unwrap();

            assert_eq!(history.check().is_ok(), is_right, "{number} with {chunks:?}");
        }
    }
}
