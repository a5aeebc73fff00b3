//! One process: the production state machines, and the least driver that makes a node of them.
//!
//! A host is itself a pure state machine, so that the simulator and the model checker can both run it.

mod call;
mod chains;
mod engine;
mod job;
mod sessions;
mod upkeep;

use std::sync::Arc;

pub(crate) use call::{Block, Ticket, blocks_of};
pub use call::{Call, Outcome};
use sessions::Sessions;
use tensorkeel_core::{ChunkId, ChunkRef, Member, NodeId, NodeKey, SessionId, ShardConfig, ShardId, Swap};
use tensorkeel_protocol::Time;
use tensorkeel_protocol::directory::{Action, Directory, Message, ReplicaId, Settings};
use tensorkeel_protocol::state::{Reply, RequestId, SessionOp};

use crate::Interleaving;

#[derive(Debug, Clone, Hash)]
pub(crate) struct Host {
    pub(crate) id: NodeId,
    pub(crate) directory: Directory,
    pub(crate) sessions: Sessions,
}

/// What can happen to a host.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub(crate) enum Input {
    Packet(NodeId, Packet),
    Tick,
    Hedge,
    Reset(NodeId),
    Gone(NodeId),
    Update(Arc<Update>),
    IntentFinished(Option<Vec<ShardConfig>>),
    SwapFinished(Vec<ShardConfig>),
    Call(Ticket, SessionId, Call),
    Adopt(ShardId),
    Split(ShardId),
    /// Memory is short, so the bytes of spare copies go.
    EvictSpares,
    /// Memory is short, so this chunk of chains goes unless it is pinned.
    Evict(ChunkId),
    /// Open calls let go of their bytes, which only a flawed driver would allow.
    Unpin,
    /// Ask about every copy, as a node's sweeps do in time.
    Audit,
    /// The process is about to end, and takes its checkpoints.
    Stop,
}

/// What a watch delivers.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
pub(crate) struct Update {
    pub(crate) members: Vec<Member>,
    pub(crate) forgotten: Vec<NodeKey>,
    pub(crate) shards: Vec<ShardConfig>,
}

/// What travels between hosts. A chunk's id stands for its bytes.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub(crate) enum Packet {
    Directory(Message),
    Fetch(SessionId, Vec<ChunkId>),
    Fetched(SessionId, Vec<ChunkId>),
    /// Is your move of this session still under way?
    IsArriving(SessionId),
    Arriving(SessionId, bool),
    /// Which of these chunks of a chain have you? The number comes back with the answer.
    Seek(u64, Vec<ChunkId>),
    Found(u64, Vec<ChunkId>),
}

/// What a host does to the world.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub(crate) enum Effect {
    Send(NodeId, Packet),
    Intent(Vec<ShardId>),
    Swap(Vec<Swap>),
}

/// What a host tells the checkers.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) enum Report {
    Asked(RequestId, SessionId, SessionOp),
    Answered(RequestId, Reply),
    /// The request has changed nothing and never will.
    Withdrawn(RequestId),
    Finished(Ticket, Outcome),
    /// These blocks were given or confirmed, and must be the first of those, which the engine had been told of.
    Resolved {
        session: SessionId,
        given: Vec<Block>,
        expected: Vec<Block>,
    },
    /// A move was acknowledged while the target lacked these chunks of the session.
    Moved {
        session: SessionId,
        lacking: Vec<ChunkId>,
    },
    /// A put of these chunks has begun.
    Putting(Ticket, Vec<ChunkRef>, bool),
    /// A host that answered for these chunks of chains has evicted them, or has been silent when asked for them.
    Shaken(Vec<ChunkId>),
    /// An owner has made this many entries visible.
    Exposed(ReplicaId, u64),
    /// A configuration that is about to be swapped in begins with this many entries.
    Cut(ReplicaId, u64),
    Reached(Interleaving),
}

/// All that follows from one input.
#[derive(Debug, Default)]
pub(crate) struct Output {
    pub(crate) effects: Vec<Effect>,
    pub(crate) reports: Vec<Report>,
}

impl Host {
    /// A host that has up to `inquiries` questions of its own open about one session. A node has up to eight.
    pub(crate) fn new(settings: Settings, inquiries: usize) -> Self {
        let directory = Directory::new(Time::default(), settings);
        Self { id: settings.me, directory, sessions: Sessions::new(settings.me, inquiries) }
    }

    pub(crate) fn is_idle(&self) -> bool {
        self.sessions.is_idle()
    }

    pub(crate) fn handle(&mut self, now: Time, input: Input) -> Output {
        let mut out = Output::default();
        let (directory, sessions) = (&mut self.directory, &mut self.sessions);
        match input {
            Input::Packet(from, Packet::Directory(message)) => directory.handle_message(now, from, message),
            Input::Packet(from, Packet::Fetch(session, mut chunks)) => {
                chunks.retain(|chunk| sessions.holds(*chunk));
                out.effects.push(Effect::Send(from, Packet::Fetched(session, chunks)));
            }
            Input::Packet(from, Packet::Fetched(session, chunks)) => {
                sessions.fetched(from, &session, &chunks, &mut out)
            }
            Input::Packet(from, Packet::IsArriving(session)) => {
                let is_arriving = sessions.is_arriving(&session);
                out.effects.push(Effect::Send(from, Packet::Arriving(session, is_arriving)));
            }
            Input::Packet(from, Packet::Arriving(session, is_arriving)) => {
                sessions.probed(from, &session, is_arriving, &mut out)
            }
            Input::Packet(from, Packet::Seek(number, mut chunks)) => {
                chunks.retain(|chunk| sessions.holds(*chunk));
                out.effects.push(Effect::Send(from, Packet::Found(number, chunks)));
            }
            Input::Packet(from, Packet::Found(number, chunks)) => sessions.found(from, number, &chunks),
            Input::Evict(chunk) => sessions.evict(chunk, &mut out),
            Input::Tick => {
                directory.handle_timeout(now);
                sessions.tick(now, directory, &mut out);
            }
            Input::Hedge => directory.handle_hedge(now),
            Input::Reset(peer) => directory.handle_reset(peer),
            Input::Gone(peer) => directory.handle_gone(now, peer),
            Input::Update(update) => {
                directory.handle_update(now, update.members.clone(), &update.forgotten, &update.shards);
            }
            Input::IntentFinished(records) => directory.intent_finished(now, records.as_deref()),
            Input::SwapFinished(records) => directory.swap_finished(now, &records),
            Input::Call(ticket, session, call) => sessions.call(now, ticket, session, call, &mut out),
            Input::Adopt(shard) => directory.adopt(shard),
            Input::Split(shard) => directory.split(shard),
            Input::EvictSpares => sessions.evict_spares(&mut out),
            Input::Unpin => sessions.unpin(),
            Input::Stop => directory.stop(now),
            Input::Audit => {
                sessions.forget_empty_chains();
                sessions.recheck(|_| true);
            }
        }
        self.carry_out_actions(now, &mut out);
        out
    }

    fn carry_out_actions(&mut self, now: Time, out: &mut Output) {
        let mut has_replied = false;
        loop {
            self.sessions.advance(now, &mut self.directory, out);
            let Some(action) = self.directory.poll_action() else { break };
            has_replied |= matches!(action, Action::Answer(..) | Action::Send(_, Message::Reply { .. }));
            match action {
                Action::Send(to, message) => out.effects.push(Effect::Send(to, Packet::Directory(message))),
                Action::DeclareIntent(shards) => out.effects.push(Effect::Intent(shards)),
                Action::Swap(swaps) => {
                    let is_new = |config: &ShardConfig| swaps.iter().any(|swap| swap.new.contains(config));
                    let staged = self.directory.replicas().filter(|replica| is_new(replica.config));
                    out.reports.extend(
                        staged.map(|replica| Report::Cut(replica.config.into(), replica.state.index())),
                    );
                    out.effects.push(Effect::Swap(swaps));
                }
                Action::Answer(id, reply) => self.sessions.answered(now, id, reply, out),
                Action::Notice(notice) => self.sessions.notified(&notice, out),
                Action::Regrouped(_) => {}
                Action::Recheck(config) => {
                    self.sessions.recheck(|slot| config.covers(slot));
                }
            }
        }
        if has_replied {
            let owned = self
                .directory
                .replicas()
                .filter(|replica| replica.config.owner == self.id && !replica.sealed);
            // These come first, so that a breach of the fence is reported as such and not by its consequences.
            out.reports.splice(
                0..0,
                owned.map(|replica| Report::Exposed(replica.config.into(), replica.state.index())),
            );
        }
    }
}

impl Input {
    /// Whether it happens all the time, also in a cluster at rest.
    pub(crate) fn is_routine(&self) -> bool {
        matches!(self, Self::Tick | Self::Packet(_, Packet::Directory(Message::Beat | Message::Renewed)))
    }
}
