//! Runs a host as a process: with an inbox, timers and a clock of its own, and pauses between any two effects.

use std::collections::VecDeque;
use std::hash::Hash;
use std::time::Duration;

use tensorkeel_core::NodeId;
use tensorkeel_protocol::Time;
use tensorkeel_protocol::directory::Settings;

use crate::event::Event;
use crate::host::{Effect, Host, Input, Report};
use crate::store::index_of;
use crate::{Outcome, Sim};

/// Two questions at once show what more would, and keep the search for an order short.
const INQUIRIES: usize = 2;

pub(crate) struct Process {
    pub(crate) host: Host,
    /// The virtual time at which its clock read zero, moved on by the time for which that stood still.
    pub(crate) clock_origin: Duration,
    /// How far its clock has jumped ahead.
    pub(crate) clock_lead: Duration,
    pub(crate) paused_since: Option<Duration>,
    /// What has arrived during a pause.
    pub(crate) inbox: VecDeque<Input>,
    /// What it was about to do when it was paused.
    outbox: VecDeque<Effect>,
    pub(crate) tick_at: Option<Duration>,
    pub(crate) hedge_at: Option<Duration>,
    /// How many of the store's changes it has seen; `None` if its watch must begin afresh.
    pub(crate) watched: Option<usize>,
    pub(crate) watch_is_due: bool,
}

impl Sim {
    pub(crate) fn start_process(&mut self, node: usize) {
        let me = self.join(node);
        let settings = Settings {
            me,
            lease: self.lease,
            hedge: self.hedge,
            initial_hosts: self.nodes.len() as u32,
            first_owners: self.nodes.len() as u32,
            max_owners: u32::MAX,
            generation: 1,
        };
        let mut host = Host::new(settings, INQUIRIES);
        host.directory.load(Time::default(), self.nodes[node].files.last().cloned().unwrap_or_default());
        self.piece_size.into_iter().for_each(|size| host.directory.set_piece_size(size));
        self.survival.started(self.now, me);
        self.nodes[node].is_dark = false;
        self.nodes[node].process = Some(Process {
            host,
            clock_origin: self.now,
            clock_lead: Duration::ZERO,
            paused_since: None,
            inbox: VecDeque::new(),
            outbox: VecDeque::new(),
            tick_at: None,
            hedge_at: None,
            watched: None,
            watch_is_due: false,
        });
        self.wake_watches();
    }

    /// Gives `input` to the node's process, if there is one, as soon as that runs.
    pub(crate) fn input(&mut self, node: usize, input: Input) {
        if let Some(process) = &mut self.nodes[node].process {
            process.inbox.push_back(input);
            self.run_process(node);
        }
    }

    /// Lets a process work until it has nothing to do, or is struck.
    pub(crate) fn run_process(&mut self, node: usize) {
        while let Some(process) =
            self.nodes[node].process.as_mut().filter(|process| process.paused_since.is_none())
        {
            let id = process.host.id;
            if let Some(effect) = process.outbox.pop_front() {
                if let Some(effect) = self.spring_traps_at(id, effect) {
                    self.carry_out(id, effect);
                }
            } else if let Some(input) = process.inbox.pop_front() {
                self.step(node, input);
            } else {
                return self.set_timers(id);
            }
        }
    }

    fn set_timers(&mut self, id: NodeId) {
        let now = self.now;
        let Process { host, clock_origin, clock_lead, tick_at, hedge_at, .. } =
            self.process(id).expect("it is running");
        let delay_if_new = |timer: &mut Option<Duration>, time: Time| {
            let due = (*clock_origin + time.0).saturating_sub(*clock_lead).max(now);
            (timer.replace(due) != Some(due)).then(|| due - now)
        };
        let tick = delay_if_new(tick_at, host.directory.poll_timeout());
        let hedge = host.directory.poll_hedge().and_then(|time| delay_if_new(hedge_at, time));
        tick.into_iter().for_each(|delay| self.schedule(delay, Event::Tick(id)));
        hedge.into_iter().for_each(|delay| self.schedule(delay, Event::Hedge(id)));
    }

    /// Makes `effect` the first thing that a paused process does when it resumes.
    pub(crate) fn postpone(&mut self, node: NodeId, effect: Effect) {
        if let Some(process) = self.process(node) {
            process.outbox.push_front(effect);
        }
    }

    pub(crate) fn process(&mut self, id: NodeId) -> Option<&mut Process> {
        self.nodes[index_of(id)].process.as_mut().filter(|process| process.host.id == id)
    }

    fn step(&mut self, node: usize, input: Input) {
        (self.now, node, std::mem::discriminant(&input)).hash(&mut self.trace);
        if !input.is_routine() {
            self.note(format_args!("{node} <- {input:?}"));
        }
        let process = self.nodes[node].process.as_mut().expect("it is running");
        self.lookout.before(&process.host, &input, &self.store);
        let now = Time(self.now - process.clock_origin + process.clock_lead);
        let output = process.host.handle(now, input);
        self.checks.keep(self.backups.check(&process.host));
        let id = process.host.id;
        process.outbox.extend(output.effects);
        for report in output.reports {
            if !matches!(report, Report::Exposed(..)) {
                self.note(format_args!("{node} reports {report:?}"));
            }
            self.lookout.reported(id, &report, &self.store);
            self.checks.reported(id, &report);
            self.spring_traps_on(id, &report);
            if let Report::Finished(ticket, outcome) = report {
                self.calls_done += u64::from(matches!(outcome, Outcome::Done(_)));
                self.calls_timed_out +=
                    u64::from(matches!(outcome, Outcome::Unavailable | Outcome::Unconfirmed));
                self.outcomes.entry(ticket).and_modify(|awaited| *awaited = Some(outcome));
            }
        }
    }
}
