//! Asks the directory, round after round, what it still lists of the sessions whose fragments are here.
//!
//! That erases what was freed or cut off, confirms what a restart has found, and shows which sessions are in use.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use futures::future::OptionFuture;
use serde::{Deserialize, Serialize};
use tensorkeel_core::engine::Retention;
use tensorkeel_core::{ChunkId, Namespace, SessionId, Stamp, Stripe};
use tensorkeel_disk::Usage;
use tensorkeel_protocol::disk::{Listing, SweepPace};
use tensorkeel_protocol::state::ShardState;
use tensorkeel_transport::Channel;
use tokio::task::yield_now;
use tokio::time::{Instant, sleep, timeout};

use super::holder::Holder;
use super::referrers::Referrers;
use crate::clock::Clock;
use crate::directory::{Directory, Peek};

/// Bounds the control thread's work for one step.
const MAX_STEP_SESSIONS: usize = 256;
const FIRST_CONFIRMATION_PAUSE: Duration = Duration::from_millis(10);
const MAX_CONFIRMATION_PAUSE: Duration = Duration::from_millis(250);
const MIN_QUOTA_PAUSE: Duration = Duration::from_secs(1);
const MAX_QUOTA_PAUSE: Duration = Duration::from_secs(20);
/// Within those bounds, the pause is this many times as long as the questions have taken.
const QUOTA_PAUSE_FACTOR: u32 = 8;
/// A quota is enforced after this long, whatever the directory has yet to answer.
const MAX_QUOTA_QUESTIONS: Duration = Duration::from_secs(20);

/// The start of a chunk's id. If two chunks of one session share it, one may stay on disk for as long as the other.
type Fingerprint = [u8; 4];

/// Both ends of the holders' questions.
pub(super) struct Sweep {
    clock: Clock,
    directory: Rc<Directory>,
    holder: Arc<Holder>,
    referrers: Referrers,
    peek: Peek<Vec<Fingerprint>, (Stamp, Option<SessionStatus>)>,
}

/// Sessions of an earlier life that no longer list some chunks, which forks may have inherited meanwhile.
#[derive(Default)]
struct Deferred {
    sessions: BTreeSet<SessionId>,
    chunks: BTreeMap<Stripe, Vec<ChunkId>>,
}

/// A session that exists.
#[derive(Serialize, Deserialize)]
struct SessionStatus {
    /// Those of the question that it does not list.
    unlisted: Vec<Fingerprint>,
    activity: u64,
    is_pinned: bool,
}

impl Sweep {
    /// Starts to answer for this node's shards.
    pub(super) fn start(
        clock: Clock,
        directory: Rc<Directory>,
        holder: Arc<Holder>,
        referrers: Referrers,
    ) -> Rc<Self> {
        let peek = Peek::start(directory.clone(), Channel::Sweeps, answer);
        Rc::new(Self { clock, directory, holder, referrers, peek })
    }

    /// Goes from owner to owner, at an even pace.
    pub(super) async fn run(self: Rc<Self>) {
        loop {
            let mut by_owner = BTreeMap::<_, Vec<_>>::new();
            for session in self.holder.look(|references| Vec::from_iter(references.sessions(None).cloned())) {
                let owner = self.directory.machine().topology().shard_at(session.slot()).map(|it| it.owner);
                by_owner.entry(owner).or_default().push(session);
            }
            let steps: Vec<_> = by_owner.values().flat_map(|all| all.chunks(MAX_STEP_SESSIONS)).collect();
            let sessions = steps.iter().map(|step| step.len() as u32).sum::<u32>();
            let usage = self.holder.usage();
            let pace =
                SweepPace::new(sessions, steps.len() as u32, usage.written_bytes, usage.capacity_bytes);
            self.pause(pace).await;
            for (index, step) in steps.into_iter().enumerate() {
                tokio::join!(self.judge(step), OptionFuture::from((index > 0).then(|| self.pause(pace))));
            }
        }
    }

    async fn pause(&self, pace: SweepPace) {
        let began = Instant::now();
        let wait = |usage: Usage| pace.wait(began.elapsed(), usage.written_bytes, usage.used_bytes);
        while let Some(wait) = wait(self.holder.usage()) {
            drop(timeout(wait, self.holder.has_written.notified()).await);
        }
    }

    /// Evicts what namespaces have beyond their quotas. A round may be far from them, so it first asks what has been freed or pinned.
    pub(super) async fn enforce_quotas(self: Rc<Self>) {
        let mut took = Duration::ZERO;
        loop {
            sleep((took * QUOTA_PAUSE_FACTOR).clamp(MIN_QUOTA_PAUSE, MAX_QUOTA_PAUSE)).await;
            let began = Instant::now();
            for (namespace, mark) in self.holder.over_quota() {
                drop(timeout(MAX_QUOTA_QUESTIONS, self.judge_namespace(&namespace)).await);
                self.holder.enforce_quota(&namespace, mark);
            }
            took = began.elapsed();
        }
    }

    async fn judge_namespace(&self, namespace: &Namespace) {
        let is_in = |session: &&SessionId| session.namespace == *namespace;
        let mut sessions = self.holder.look(|it| Vec::from_iter(it.sessions(None).filter(is_in).cloned()));
        // A silent owner then holds up only its own steps.
        sessions.sort_by_cached_key(|session| {
            self.directory.machine().topology().shard_at(session.slot()).map(|shard| shard.owner)
        });
        for step in sessions.chunks(MAX_STEP_SESSIONS) {
            self.judge(step).await;
            yield_now().await;
        }
    }

    /// Asks about what a restart has found, at once and until there is an answer.
    pub(super) async fn confirm(self: Rc<Self>) {
        let mut pause = FIRST_CONFIRMATION_PAUSE;
        loop {
            let has_found_all = self.holder.has_found_all();
            let sessions = self.holder.look(|references| Vec::from_iter(references.unconfirmed().cloned()));
            if has_found_all && sessions.is_empty() {
                return;
            }
            self.judge(&sessions).await;
            sleep(pause).await;
            pause = MAX_CONFIRMATION_PAUSE.min(pause * 2);
        }
    }

    /// Brings the references of `sessions` up to date, as far as their shards answer.
    pub(super) async fn judge(&self, sessions: &[SessionId]) {
        let mut deferred = Deferred::default();
        for step in sessions.chunks(MAX_STEP_SESSIONS) {
            self.judge_step(step, Some(&mut deferred)).await;
        }
        let Deferred { mut sessions, chunks } = deferred;
        if sessions.is_empty() {
            return;
        }
        for some in self.referrers.ask(chunks).await.chunks(MAX_STEP_SESSIONS) {
            let new = some.iter().filter(|(chunk, reference)| self.holder.learn(*chunk, reference));
            sessions.extend(new.map(|(_, reference)| reference.session.clone()));
            yield_now().await;
        }
        for step in Vec::from_iter(sessions).chunks(MAX_STEP_SESSIONS) {
            self.judge_step(step, None).await;
        }
    }

    async fn judge_step(&self, sessions: &[SessionId], mut deferred: Option<&mut Deferred>) {
        let chunks_of = |session| {
            self.holder.look(|it| Vec::from_iter(it.of_session(session).map(|(it, _)| it.id.chunk)))
        };
        let questions =
            sessions.iter().map(|it| (it.clone(), chunks_of(it).into_iter().map(fingerprint).collect()));
        let answers = self.peek.ask(questions.collect()).await;
        for (session, (as_of, status)) in sessions.iter().zip(answers).filter_map(|(id, it)| Some((id, it?)))
        {
            let unlisted: BTreeSet<_> = status.iter().flat_map(|status| &status.unlisted).collect();
            self.holder.sweep(|references| {
                if let Some(deferred) = deferred.as_mut().filter(|_| references.is_unconfirmed(session)) {
                    let mut ended = Vec::from_iter(references.of_session(session).map(|(stored, _)| stored));
                    ended.retain(|it| status.is_none() || unlisted.contains(&fingerprint(it.id.chunk)));
                    if !ended.is_empty() {
                        ended
                            .iter()
                            .for_each(|it| deferred.chunks.entry(it.stripe).or_default().push(it.id.chunk));
                        deferred.sessions.insert(session.clone());
                        return;
                    }
                }
                // What has come since the question was not asked about, and so passes for listed.
                let chunks = references.of_session(session).map(|(stored, _)| stored.id.chunk);
                let chunks = &chunks.filter(|&chunk| !unlisted.contains(&fingerprint(chunk))).collect();
                let listing = status.as_ref().map(|it| Listing {
                    chunks,
                    activity: it.activity,
                    is_pinned: it.is_pinned,
                });
                references.judge(self.clock.now(), session, as_of, listing);
            });
        }
    }
}

fn answer(state: &ShardState, id: &SessionId, mut asked: Vec<Fingerprint>) -> (Stamp, Option<SessionStatus>) {
    let status = state.session(id).map(|session| {
        let mut listed: Vec<_> = session.chunks.iter().map(|chunk| fingerprint(chunk.id)).collect();
        let last = listed.last().map_or(0, |last| u32::from_le_bytes(*last));
        listed.sort_unstable();
        asked.retain(|chunk| listed.binary_search(chunk).is_err());
        // A chain is read without being opened. That shows only in its latest holder.
        let reader = id.as_chain().and(session.holders.last()).map_or(0, |holder| holder.node.key.0);
        let opened = session.incarnation.index.wrapping_add(session.opens.into());
        let activity = (opened << u32::BITS | u64::from(last)) ^ reader;
        SessionStatus { unlisted: asked, activity, is_pinned: session.retention == Retention::Pinned }
    });
    (state.stamp(), status)
}

fn fingerprint(ChunkId(digest): ChunkId) -> Fingerprint {
    std::array::from_fn(|index| digest.0[index])
}

#[cfg(test)]
mod tests {
    use tensorkeel_core::{Incarnation, Name, NodeId, NodeKey};
    use tensorkeel_protocol::state::{Command, Entry, RequestId, SessionOp, Verdict};

    use super::*;

    #[test]
    fn an_open_counts_as_a_use_on_the_drives_and_a_move_does_not() {
        let id = SessionId { name: Name::new("agent").unwrap(), namespace: Namespace::new("model").unwrap() };
        let (mut state, mut request) = (ShardState::empty(1), 0);
        let mut ask = |from, op| {
            request += 1;
            let from = NodeId { key: NodeKey(from), incarnation: Incarnation(1) };
            let command = Command::Session(id.clone(), op);
            let entry = Entry {
                from,
                id: RequestId(request),
                oldest_open: RequestId(request),
                at: Default::default(),
                command,
            };
            assert_eq!(state.apply(&entry, &mut |_, _| {}).verdict, Verdict::Applied);
            (state.stamp(), answer(&state, &id, Vec::new()).1.unwrap().activity)
        };
        let (_, created) = ask(1, SessionOp::Open);

        let (moving, _) = ask(2, SessionOp::BeginMove);
        ask(2, SessionOp::Freeze(moving));

        assert_eq!(ask(2, SessionOp::CommitMove(moving)).1, created);
        assert_ne!(ask(2, SessionOp::Open).1, created);
    }
}
