//! One host's part of a trace, worked out from the trace alone, so that every machine comes to the same.
//!
//! Blocks are numbered in the order of the trace, and a number gives both key and bytes. The router is
//! applied ahead of time, on the assumption that each fault hits when the trace says.

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use smallvec::SmallVec;

use crate::BenchError;
use crate::record::TIMEOUT;
use crate::router::DETECTION;
use crate::trace::{Fault, FaultKind, Host, Op, Place, Publish, Request, SessionIndex, Target, Trace, Turn};

/// What one host does.
#[derive(Default)]
pub(super) struct Script {
    pub(super) setup: Vec<Step>,
    /// With the time at which each may start.
    pub(super) timed: Vec<(Duration, Step)>,
    /// For each of its steps, the other hosts that wait for it.
    pub(super) audiences: HashMap<StepId, SmallVec<[Host; 1]>>,
    /// The hosts that meet no fault.
    pub(super) spared: Vec<Host>,
}

/// An event's place in the trace.
pub(super) type StepId = u32;

/// An event, on one host.
pub(super) struct Step {
    pub(super) mark: Mark,
    /// When it is due. `None` is set-up.
    pub(super) t: Option<Duration>,
    /// What must have ended first. It builds on the first of them.
    pub(super) after: Marks,
    pub(super) action: Action,
}

/// What others need to know of a step to wait for it.
#[derive(Debug, Clone, Copy)]
pub(super) struct Mark {
    pub(super) id: StepId,
    host: Host,
    /// When it is given up. `None` is set-up.
    pub(super) until: Option<Duration>,
    /// That time is when a fault of its host is noticed, so its end may never be announced.
    pub(super) doomed: bool,
}

type Marks = SmallVec<[Mark; 2]>;

pub(super) enum Action {
    Turn(Box<PlannedTurn>),
    /// With the time at which the first fault hits its host, or the one that it was meant for.
    Request(Arc<Request>, Duration),
    Free {
        session: u64,
        freed: u32,
    },
    Move {
        session: u64,
        to: Host,
    },
    Publish(Model),
    Load(Model),
    Unload(Model),
}

/// A turn, with what its session should hold.
pub(super) struct PlannedTurn {
    pub(super) session: u64,
    pub(super) parent: Option<u64>,
    /// The session after this turn.
    pub(super) blocks: Vec<Stretch>,
    /// Its length before this turn, and how much of that stays.
    pub(super) listed: u32,
    pub(super) kept: u32,
    /// No turn has ever cut the session to less than this.
    pub(super) stable: u32,
    /// How many leading blocks this host's engine has read, and how many the host has held.
    pub(super) read: u32,
    pub(super) held: u32,
    /// How many the engine has in its own memory.
    pub(super) in_engine: u32,
    pub(super) appended: u32,
    pub(super) freed: u32,
    /// When the first fault hits a host that the session has been on.
    pub(super) first_hit: Duration,
}

/// Blocks with consecutive numbers that one turn made.
#[derive(Debug, Clone, Copy)]
pub(super) struct Stretch {
    pub(super) first: u64,
    pub(super) len: u32,
}

#[derive(Debug, Clone)]
pub(super) struct Model {
    pub(super) name: String,
    pub(super) version: String,
    /// The number of its first shard.
    pub(super) first: u64,
    pub(super) shards: usize,
    pub(super) shard_bytes: usize,
}

#[derive(Default)]
struct Story {
    blocks: Vec<Stretch>,
    inherited: u32,
    lowest_cut: Option<u32>,
    first_hit: Option<Duration>,
    /// Its latest turn, then whatever that one may not have waited for.
    latest: Marks,
    forks: Vec<Mark>,
}

struct Outage {
    host: Host,
    from: Duration,
    noticed: Duration,
    to: Duration,
}

struct Writer<'a> {
    trace: &'a Trace,
    me: Host,
    outages: Vec<Outage>,
    script: Script,
    next_step: StepId,
    next_serial: u64,
    stories: Vec<Story>,
    models: HashMap<(&'a str, &'a str), (Model, Mark)>,
    /// For each stretch, how much of it this host has read, and held.
    seen: HashMap<u64, [u32; 2]>,
}

impl Script {
    /// The router hears of a stop after `notice`, and of other faults after [`DETECTION`].
    pub(super) fn new(trace: &Trace, me: Host, notice: Duration) -> Result<Self, BenchError> {
        let outages = trace.timed.iter().filter_map(|(t, op)| match *op {
            Op::Fault(Fault { target: Target::Host(host), lasts, kind }) => {
                let noticed = *t + if kind == FaultKind::Stop { notice } else { DETECTION };
                Some(Outage { host, from: *t, noticed, to: *t + lasts })
            }
            _ => None,
        });
        let mut writer = Writer {
            trace,
            me,
            outages: outages.collect(),
            script: Self::default(),
            next_step: 0,
            next_serial: 0,
            stories: trace.sessions.iter().map(|_| Story::default()).collect(),
            models: HashMap::default(),
            seen: HashMap::default(),
        };
        let timed = trace.timed.iter().map(|(t, op)| (Some(*t), op));
        for (t, op) in trace.setup.iter().map(|op| (None, op)).chain(timed) {
            writer
                .add(t, op)
                .map_err(|what| BenchError::Share(format!("{what} cannot be replayed in shares")))?;
            writer.next_step += 1;
        }
        let spared =
            (0..trace.header.hosts).filter(|&host| writer.first_hit(host) == Duration::MAX).collect();
        writer.script.timed.sort_by_key(|(start, _)| *start);
        Ok(Self { spared, ..writer.script })
    }
}

impl<'a> Writer<'a> {
    fn add(&mut self, t: Option<Duration>, op: &'a Op) -> Result<(), &'static str> {
        match op {
            Op::Turn(_) if self.trace.header.has_state() => return Err("a turn with state"),
            Op::Turn(turn @ Turn { host: Place::Host(host), .. }) => self.turn(t, turn, *host),
            Op::Turn(_) => return Err("a turn at \"home\""),
            Op::Request(request) => {
                let (start, host) = self.route(t, request.host, request.spare);
                let first_hit = self.first_hit(request.host).min(self.first_hit(host));
                self.emit(t, start, host, Marks::new(), |_| Action::Request(request.clone(), first_hit));
            }
            Op::Fault(Fault { target: Target::OwnerOf(_), .. }) => return Err("a fault of \"owner_of\""),
            Op::Fault(Fault { kind: FaultKind::Replace | FaultKind::Retire, .. }) => {
                return Err("a host that is replaced or retired");
            }
            Op::Fault(_) => {}
            Op::Free { session } => {
                let story = std::mem::take(&mut self.stories[session.0]);
                let (start, host) = self.route(t, story.host(), self.spare(*session));
                let after = story.latest.iter().chain(&story.forks).copied().collect();
                let (session, freed) = (self.trace.sessions[session.0], len(&story.blocks) - story.inherited);
                self.emit(t, start, host, after, |_| Action::Free { session, freed });
            }
            Op::Move { session, to } => {
                let story = &self.stories[session.0];
                let (start, host) = self.route(t, story.host(), self.spare(*session));
                let session = self.trace.sessions[session.0];
                self.emit(t, start, host, story.latest.clone(), |_| Action::Move { session, to: *to });
            }
            Op::Publish(it) if it.writers.is_some() || it.base.is_some() => {
                return Err("a joint publish or a delta");
            }
            Op::Load { parts: Some(_), .. } => return Err("a load in parts"),
            Op::Publish(publish) => {
                let Publish { model: name, version, host, shards, shard_bytes, .. } = &**publish;
                let (first, (start, host)) = (self.serials(*shards as u32), self.route(t, *host, *host));
                let (shards, shard_bytes) = (*shards, *shard_bytes);
                let model =
                    Model { name: name.clone(), version: version.clone(), first, shards, shard_bytes };
                let mark = self.emit(t, start, host, Marks::new(), |_| Action::Publish(model.clone()));
                self.models.insert((name, version), (model, mark));
            }
            Op::Load { model, version, hosts, .. } | Op::Unload { model, version, hosts } => {
                let (model, saved) = self.models[&(model.as_str(), version.as_str())].clone();
                let action = if matches!(op, Op::Load { .. }) { Action::Load } else { Action::Unload };
                for &host in hosts {
                    if self.outage(host, t).is_none() {
                        self.emit(t, t, host, Marks::from_slice(&[saved]), |_| action(model.clone()));
                    }
                }
            }
        }
        Ok(())
    }

    fn turn(&mut self, t: Option<Duration>, turn: &Turn, wanted: Host) {
        let mut story = std::mem::take(&mut self.stories[turn.session.0]);
        let (start, host) = self.route(t, wanted, self.spare(turn.session));
        let mut after = std::mem::take(&mut story.latest);
        if let Some(source) = turn.from {
            let parent = &self.stories[source.session.0];
            (story.blocks, story.lowest_cut, after) =
                (parent.blocks.clone(), parent.lowest_cut, parent.latest.clone());
            cut(&mut story.blocks, source.blocks);
            story.inherited = source.blocks;
        }
        let (listed, own) = (len(&story.blocks), len(&story.blocks) - story.inherited);
        let kept = listed.min(turn.keep.unwrap_or(u32::MAX));
        if kept < listed {
            cut(&mut story.blocks, kept);
            story.inherited = story.inherited.min(kept);
            story.lowest_cut = Some(story.lowest_cut.map_or(kept, |lowest| lowest.min(kept)));
            after.extend(story.forks.drain(..));
        }
        story.blocks.push(Stretch { first: self.serials(turn.append), len: turn.append });
        let first_hit =
            self.first_hit(wanted).min(self.first_hit(host)).min(story.first_hit.unwrap_or(Duration::MAX));
        story.first_hit = Some(first_hit);

        let mark = self.emit(t, start, host, after.clone(), |writer| {
            let [read, held] = writer.see(&story.blocks, t.is_none()).map(|count| count.min(kept));
            Action::Turn(Box::new(PlannedTurn {
                session: writer.trace.sessions[turn.session.0],
                parent: turn.from.map(|source| writer.trace.sessions[source.session.0]),
                blocks: story.blocks.clone(),
                stable: story.lowest_cut.unwrap_or(kept),
                appended: turn.append,
                freed: own - (kept - story.inherited),
                in_engine: turn.held,
                listed,
                kept,
                read,
                held,
                first_hit,
            }))
        });
        story.latest.push(mark);
        story.latest.extend(after.into_iter().filter(|earlier| mark.doomed && earlier.host != host));
        if let Some(source) = turn.from {
            self.stories[source.session.0].forks.push(mark);
        }
        self.stories[turn.session.0] = story;
    }

    /// Gives how many leading blocks this host had read and held, and notes a turn that leaves `blocks`.
    fn see(&mut self, blocks: &[Stretch], reads_its_own: bool) -> [u32; 2] {
        let (mut leading, mut start) = ([0; 2], 0);
        for (i, stretch) in blocks.iter().enumerate().filter(|(_, stretch)| stretch.len > 0) {
            let seen = self.seen.entry(stretch.first).or_default();
            for (count, seen) in leading.iter_mut().zip(*seen).filter(|(count, _)| **count == start) {
                *count += seen.min(stretch.len);
            }
            let read = if reads_its_own || i + 1 < blocks.len() { stretch.len } else { 0 };
            *seen = [seen[0].max(read), seen[1].max(stretch.len)];
            start += stretch.len;
        }
        leading
    }

    /// Gives the current event to `host`. Its action is worked out only if that is this host.
    fn emit(
        &mut self,
        t: Option<Duration>,
        start: Option<Duration>,
        host: Host,
        after: Marks,
        action: impl FnOnce(&mut Self) -> Action,
    ) -> Mark {
        let outages = self.outages.iter().filter(|it| it.host == host && it.to > it.noticed);
        let noticed = outages.map(|it| it.noticed).filter(|&noticed| Some(noticed) > start).min();
        let until = t.map(|t| (t + TIMEOUT).min(noticed.unwrap_or(Duration::MAX)));
        let mark = Mark { id: self.next_step, host, until, doomed: until.is_some() && until == noticed };
        if host == self.me {
            let step = Step { mark, t, after, action: action(self) };
            match start {
                Some(start) => self.script.timed.push((start, step)),
                None => self.script.setup.push(step),
            }
            return mark;
        }
        for earlier in after.iter().filter(|earlier| earlier.host == self.me) {
            let audience = self.script.audiences.entry(earlier.id).or_default();
            if !audience.contains(&host) {
                audience.push(host);
            }
        }
        mark
    }

    /// When and where an event for `wanted` starts.
    fn route(&self, t: Option<Duration>, wanted: Host, spare: Host) -> (Option<Duration>, Host) {
        let Some(noticed) = self.outage(wanted, t) else { return (t, wanted) };
        let (start, hosts) = (t.max(Some(noticed)), self.trace.header.hosts);
        let healthy =
            (spare..spare + hosts).map(|host| host % hosts).find(|&host| self.outage(host, start).is_none());
        (start, healthy.unwrap_or(wanted))
    }

    /// When the fault that `host` has at `t` is noticed, if it lasts so long.
    fn outage(&self, host: Host, t: Option<Duration>) -> Option<Duration> {
        let t = t?;
        self.outages
            .iter()
            .find(|it| it.host == host && (it.from..it.to).contains(&t) && it.to > it.noticed)
            .map(|it| it.noticed)
    }

    fn first_hit(&self, host: Host) -> Duration {
        self.outages.iter().find(|outage| outage.host == host).map_or(Duration::MAX, |outage| outage.from)
    }

    fn spare(&self, session: SessionIndex) -> Host {
        (self.trace.sessions[session.0] % self.trace.header.hosts as u64) as Host
    }

    fn serials(&mut self, count: u32) -> u64 {
        self.next_serial += u64::from(count);
        self.next_serial - u64::from(count)
    }
}

impl Story {
    fn host(&self) -> Host {
        self.latest.first().map_or(0, |latest| latest.host)
    }
}

fn len(blocks: &[Stretch]) -> u32 {
    blocks.iter().map(|stretch| stretch.len).sum()
}

fn cut(blocks: &mut Vec<Stretch>, mut room: u32) {
    blocks.retain_mut(|stretch| {
        stretch.len = stretch.len.min(room);
        room -= stretch.len;
        stretch.len > 0
    });
}
