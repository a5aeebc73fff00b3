//! The disk tier: each process has a driver for the machines of `protocol::disk`, and each node a drive.
//!
//! The driver runs beside the host, and learns of commits from its reports. All chunks have one stripe, since the
//! nodes' keys lie close together. Drains, budgets and the contents of fragments are left to the tests on real processes.

mod check;
mod drive;
mod holder;
mod tasks;

use std::collections::BTreeMap;
use std::time::Duration;

pub(crate) use drive::Drive;
use holder::Holder;
use tasks::Tasks;
pub(crate) use tasks::stripe;
use tensorkeel_core::{ChunkId, NodeId, SessionId};
use tensorkeel_protocol::Time;
use tensorkeel_protocol::directory::{self, Topology};
use tensorkeel_protocol::disk::{
    Fragment, FragmentId, Holdings, Layout, Listings, PullId, Question, Reply, Stored,
};
use tensorkeel_protocol::state::{Change, RequestId, SessionOp, Verdict};

use crate::Interleaving;
use crate::host::{Effect, Host, Input, Output, Packet, Report};

/// How often a holder asks for marks and looks for lost siblings.
const UPKEEP: Duration = Duration::from_secs(1);

/// What the disk tiers of a cluster are like.
#[derive(Debug, Clone, Copy)]
pub struct Disks {
    /// How chunks are cut.
    pub layout: Layout,
    /// How many fragments a drive has room for.
    pub capacity: usize,
}

/// One process's part in the tier.
pub(crate) struct Tier {
    holder: Holder,
    tasks: Tasks,
    open: BTreeMap<RequestId, (SessionId, SessionOp)>,
    next_upkeep: Time,
}

/// What tiers say to each other.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub(crate) enum Message {
    /// With the session that claims them, if any.
    Locate(u64, Vec<ChunkId>, Option<SessionId>),
    /// The parts of [`Holdings`].
    Located(u64, Vec<(u32, Fragment)>, bool),
    Write(u64, Vec<Put>),
    Written(u64),
    Read(Reader, Vec<FragmentId>),
    /// Whether it had each.
    Fragments(Reader, Vec<bool>),
    Ask(u64, Question),
    Marks(u64, Vec<Option<Reply>>),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Reader {
    Pull(PullId),
    Rebuild(u64),
}

/// With the session for which it is written.
type Put = (Stored, SessionId);

/// What a tier sees, and where its effects go.
pub(crate) struct Context<'a> {
    pub(crate) now: Time,
    pub(crate) host: &'a Host,
    pub(crate) drive: &'a mut Drive,
    pub(crate) out: &'a mut Output,
    /// For each ask of a question that has come, whether a logged read would confirm this host's state.
    pub(crate) confirmations: Vec<bool>,
}

impl Tier {
    pub(crate) fn start(me: NodeId, disks: Disks, drive: &Drive) -> Self {
        let (holder, tasks) = (Holder::recover(disks.capacity, drive), Tasks::new(me, disks.layout));
        Self { holder, tasks, open: BTreeMap::new(), next_upkeep: Time::default() }
    }

    /// The host has just handled `input`, and its reports are in the context.
    pub(crate) fn handle(&mut self, input: Input, context: &mut Context) {
        for report in context.out.reports.clone() {
            match report {
                Report::Asked(request, session, op) => _ = self.open.insert(request, (session, op)),
                Report::Answered(request, reply) => match self.open.remove(&request) {
                    Some((session, op)) if reply.verdict == Verdict::Applied => {
                        self.tasks.committed(&session, &op, reply.as_of, context)
                    }
                    _ => {}
                },
                _ => {}
            }
        }
        match input {
            Input::Packet(from, Packet::Disk(message)) => self.receive(from, message, context),
            Input::Packet(_, Packet::Directory(directory::Message::Notice(notice))) => {
                let left = if let Change::Away { blocks, .. } = notice.change { blocks } else { 0 };
                self.tasks.cut(&notice.session, notice.as_of, left, context);
            }
            Input::Gone(node) => self.tasks.gone(node),
            Input::ReadBack(chunks) => self.tasks.read(chunks, context),
            Input::Stop => self.tasks.is_hurried = true,
            Input::Tick => self.tick(context),
            _ => {}
        }
        self.tasks.advance(context);
    }

    fn tick(&mut self, context: &mut Context) {
        self.tasks.tick(context);
        if context.now >= self.next_upkeep {
            self.next_upkeep = context.now + UPKEEP;
            self.holder.next_round(context);
            self.tasks.repair(&self.holder.inventory, context);
        }
    }

    fn receive(&mut self, from: NodeId, message: Message, context: &mut Context) {
        let answer = match message {
            Message::Locate(search, chunks, claimant) => {
                let Holdings { fragments, may_grow, .. } = self.holder.locate(&chunks, claimant, context);
                Message::Located(search, fragments, may_grow)
            }
            Message::Write(number, puts) => {
                self.holder.write(puts, context);
                Message::Written(number)
            }
            Message::Read(reader, fragments) => Message::Fragments(
                reader,
                fragments.into_iter().map(|id| self.holder.read(id, context)).collect(),
            ),
            Message::Ask(number, question) => {
                let replies = question.asks.iter().zip(&context.confirmations).map(|(ask, is_confirmed)| {
                    let state = context.host.directory.state_at(ask.slot())?;
                    let mut listings = Listings::new(context.topology().shard_at(ask.slot())?, *is_confirmed);
                    state.sessions().for_each(|(id, record)| listings.add(id, record));
                    listings.reply(state.time(), &question.stripes, ask)
                });
                Message::Marks(number, replies.collect())
            }
            Message::Marks(number, replies) => return self.holder.answered(number, replies, context),
            Message::Located(search, fragments, may_grow) => {
                return self.tasks.located(
                    search,
                    from,
                    Holdings { fragments, may_grow, ..Holdings::default() },
                );
            }
            Message::Written(number) => return self.tasks.written(number),
            Message::Fragments(reader, found) => return self.tasks.pulled(reader, &found, context),
        };
        context.send(from, answer);
    }
}

impl<'a> Context<'a> {
    fn topology(&self) -> &'a Topology {
        self.host.directory.topology()
    }

    fn send(&mut self, to: NodeId, message: Message) {
        self.out.effects.push(Effect::Send(to, Packet::Disk(message)));
    }

    fn reach(&mut self, has_occurred: bool, interleaving: Interleaving) {
        self.out.reports.extend(has_occurred.then_some(Report::Reached(interleaving)));
    }
}
