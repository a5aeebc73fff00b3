//! A node's own requests: each is carried to whoever owns its shard, until its verdict is known.
//!
//! A write is never abandoned. When its caller gives up it turns into a cancellation with the same id, so
//! the node always learns in the end whether it landed, and keeps the bytes until then.
//!
//! So does one whose shard is lost meanwhile, since the next generation has no receipt of it. Its verdict is then
//! [`Verdict::Cancelled`] although its caller still waits, and nobody knows whether it had landed.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tensorkeel_core::{NodeId, ShardConfig, ShardId, Slot, Token};

use super::message::{Action, Message, Outbox};
use super::patience::Patience;
use super::{TICKS_PER_TERM, Topology};
use crate::state::{Command, Reply, RequestId, Verdict};
use crate::{Safeguard, Time};

/// Terms of silence after which a request is sent again, although no link has reported a loss.
const RESEND_TERMS: u32 = 2;
/// Terms for which the backups of a silent shard are asked about it at every tick. A takeover needs fewer.
const EAGER_TERMS: u32 = 4;
/// They are then asked ever less often, down to once in so many terms, because every node of the cluster may be asking.
const LONGEST_PAUSE_TERMS: u32 = 4;
/// A silence of so many terms is an outage. Questions and repeats then thin out further, down to one in as many.
const OUTAGE_TERMS: u32 = 32;
const PAUSE_DIVISOR: u32 = 4;

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub(super) struct Requester {
    term: Duration,
    /// Follows how long answers take. Asking about every slow request would add the most load when there is too much.
    patience: Patience,
    last_id: RequestId,
    open: BTreeMap<RequestId, Request>,
    by_slot: BTreeSet<(Slot, RequestId)>,
    stalls: BTreeMap<ShardId, Stall>,
    /// A shard has dropped an open request as stale, so it knows of another life of this node.
    pub(super) is_superseded: bool,
    /// The version of the operators' rules.
    pub(super) rules: u64,
    /// The tenants whose erasures this node has heard of and has yet to follow.
    pub(super) erased: BTreeSet<String>,
}

/// What can be said of a request when its caller gives up.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Doubt {
    /// It has changed nothing and never will. No answer follows.
    Withdrawn,
    /// It may have landed. An answer follows once that is known.
    Unconfirmed,
}

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
struct Request {
    slot: Slot,
    command: Command,
    /// When it was submitted, or when its shard last ended a stall by answering another request.
    waits_since: Time,
    /// When its shard first got a new token since it was submitted.
    first_token_at: Option<Time>,
    /// See [`crate::state::Entry::followed`].
    followed: u64,
    /// When it was last sent, unless that copy is known to have come to nothing.
    in_flight_since: Option<Time>,
    /// It is not repeated before this, unless its shard changes hands.
    held_until: Time,
    /// A refusal speaks only for one copy: another may have been logged, or duplicated on the way.
    ever_sent: bool,
    /// See [`Message::Withheld`].
    is_withheld: bool,
    /// The only generation in which it may take effect: the first whose owner it may have reached.
    generation: Option<u32>,
}

/// A shard that left a request waiting for a term, or for less under load, and has neither answered nor changed hands since.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
struct Stall {
    since: Time,
    /// When its backups may next be asked.
    ask_at: Time,
}

impl Requester {
    pub(super) fn new(term: Duration) -> Self {
        let (last_id, open, by_slot, stalls, rules, erased) = Default::default();
        Self {
            term,
            patience: Patience::new(term),
            last_id,
            open,
            by_slot,
            stalls,
            is_superseded: false,
            rules,
            erased,
        }
    }

    pub(super) fn submit(
        &mut self,
        now: Time,
        topology: &Topology,
        slot: Slot,
        command: Command,
        out: &mut Outbox,
    ) -> RequestId {
        self.last_id.0 += 1;
        let id = self.last_id;
        let has_followed = command.writing_tenant().is_some_and(|tenant| !self.erased.contains(tenant));
        let request = Request {
            slot,
            command,
            waits_since: now,
            first_token_at: None,
            followed: if has_followed { self.rules } else { 0 },
            in_flight_since: None,
            held_until: now,
            ever_sent: false,
            is_withheld: false,
            generation: None,
        };
        self.open.insert(id, request);
        self.by_slot.insert((slot, id));
        if let Some(config) = topology.shard_at(slot) {
            self.send(now, topology, config, &[id], out);
        }
        id
    }

    pub(super) fn is_idle(&self) -> bool {
        self.open.is_empty()
    }

    pub(super) fn give_up(&mut self, id: RequestId) -> Doubt {
        match self.open.get_mut(&id) {
            Some(request) if request.ever_sent && !request.command.is_read() => {
                request.command = request.command.cancellation();
                Doubt::Unconfirmed
            }
            _ => {
                self.close(id);
                Doubt::Withdrawn
            }
        }
    }

    /// For how long the shard of `slot` has kept this node waiting without a sign of progress.
    ///
    /// A new token is one, but only once for each request: a shard that keeps changing hands serves nobody.
    pub(super) fn stalled_for(&self, now: Time, topology: &Topology, slot: Slot) -> Duration {
        let counts = |id: &RequestId| !self.open[id].is_withheld || self.open[id].slot == slot;
        let oldest = topology.shard_at(slot).and_then(|config| self.open_in(config).filter(counts).min());
        let since = |it: &Request| it.first_token_at.unwrap_or(it.waits_since).max(it.waits_since);
        oldest.map_or(Duration::ZERO, |id| now.since(since(&self.open[&id])))
    }

    pub(super) fn stalled<'a>(&'a self, topology: &'a Topology) -> impl Iterator<Item = &'a ShardConfig> {
        let configs = self.stalls.keys().filter_map(|shard| topology.shard(*shard));
        configs.filter(|config| self.open_in(config).next().is_some())
    }

    pub(super) fn replied(
        &mut self,
        now: Time,
        topology: &Topology,
        id: RequestId,
        token: Token,
        reply: Reply,
        out: &mut Outbox,
    ) {
        // A later generation has been sent the request too, and knows nothing of this verdict. Its own is the true one.
        let newest = self.open.get(&id).and_then(|request| topology.shard_at(request.slot));
        if newest.is_some_and(|config| config.token.generation > token.generation) {
            return;
        }
        // It stays open, and keeps its bytes, because an earlier copy may have landed.
        if reply.verdict == Verdict::Stale && Safeguard::StaleIsNoAnswer.is_on() {
            self.is_superseded |= self.open.contains_key(&id);
            return;
        }
        let Some(request) = self.close(id) else { return };
        // An outage's rare repeats say nothing of how long answers take.
        if self.outage_pause(now, request.waits_since).is_zero() {
            request.in_flight_since.into_iter().for_each(|sent| self.patience.note(now, now.since(sent)));
        }
        if let Some(config) = newest.filter(|config| self.stalls.remove(&config.shard).is_some()) {
            // The shard is back. Earlier requests were lost on the way, and must not make it count as down.
            for earlier in
                Vec::from_iter(self.open_in(config).filter(|it| *it < id && !self.open[it].is_withheld))
            {
                self.open.entry(earlier).and_modify(|request| request.waits_since = now);
            }
        }
        out.act(Action::Answer(id, reply));
        // The successor's notices may have overtaken this reply, and found no copy to apply to.
        if let Some(config) = topology.shard_at(request.slot).filter(|config| config.token != token) {
            out.act(Action::Recheck(config.clone()));
        }
    }

    /// An owner refuses when its log is full or its backups are late, so each repeat waits longer than the last.
    pub(super) fn refused(&mut self, now: Time, id: RequestId) {
        if let Some(request) = self.open.get_mut(&id) {
            request.held_until = now + (now.since(request.waits_since) / 2).min(self.patience.term());
            request.in_flight_since = None;
            request.ever_sent &= Safeguard::DoubtAfterRefusal.is_on();
        }
    }

    pub(super) fn withheld(&mut self, id: RequestId) {
        self.open.entry(id).and_modify(|request| request.is_withheld = true);
    }

    pub(super) fn withheld_since(&self, config: &ShardConfig) -> Option<Time> {
        self.open_in(config)
            .map(|id| &self.open[&id])
            .filter(|it| it.is_withheld)
            .map(|it| it.waits_since)
            .min()
    }

    /// Whatever was on its way to or from `peer` may be lost.
    pub(super) fn link_broke(&mut self, topology: &Topology, peer: NodeId) {
        let is_at_peer = |slot| topology.shard_at(slot).is_some_and(|config| config.owner == peer);
        self.open
            .values_mut()
            .filter(|request| is_at_peer(request.slot))
            .for_each(|request| request.in_flight_since = None);
    }

    pub(super) fn issued(&mut self, now: Time, topology: &Topology, config: &ShardConfig, out: &mut Outbox) {
        self.stalls.remove(&config.shard);
        let ids: Vec<_> = self.open_in(config).collect();
        for id in &ids {
            self.open.entry(*id).and_modify(|request| _ = request.first_token_at.get_or_insert(now));
        }
        self.send(now, topology, config, &ids, out);
    }

    /// Sends again what is due, and asks the backups of a slow shard whether it has a new owner.
    pub(super) fn tick(&mut self, now: Time, topology: &Topology, out: &mut Outbox) {
        self.patience.relax(now);
        let term = self.patience.term();
        let mut troubled: BTreeMap<_, (&ShardConfig, Slot, Time, Vec<RequestId>)> = BTreeMap::new();
        for (id, request) in &self.open {
            let silence = request.in_flight_since.map_or(Duration::MAX, |since| now.since(since));
            let near = topology.shard_near(request.slot).filter(|_| silence >= term / 2);
            if let Some(lower) = near.filter(|config| !config.covers(request.slot)) {
                // Whoever split the shard knows of both halves.
                out.send(lower.owner, Message::Locate(request.slot, 0));
            } else if let Some(config) = near {
                let (.., due) = troubled.entry(config.shard).or_insert((
                    config,
                    request.slot,
                    request.waits_since,
                    Vec::new(),
                ));
                let pause = self.outage_pause(now, request.waits_since).max(term * RESEND_TERMS);
                due.extend((silence >= pause && now >= request.held_until).then_some(id));
            }
        }
        // If answers are usually late, or many owners are at once, the cause is load, and questions would keep it up.
        let owners = BTreeSet::from_iter(troubled.values().map(|(config, ..)| config.owner));
        let others = owners.len().saturating_sub(1) as u32;
        let least_pause = (term - self.term) / 2 + self.term / TICKS_PER_TERM * others;
        for (config, slot, since, due) in troubled.into_values() {
            if self.take_turn_to_ask(now, config.shard, since, least_pause) {
                let question = Message::Locate(slot, config.token.epoch);
                config.backups.iter().for_each(|backup| out.send(*backup, question.clone()));
            }
            self.send(now, topology, config, &due, out);
        }
    }

    /// Whether to ask now about `shard`, whose oldest unanswered request was submitted at `since`.
    fn take_turn_to_ask(&mut self, now: Time, shard: ShardId, since: Time, least_pause: Duration) -> bool {
        if now.since(since) >= self.term || !least_pause.is_zero() {
            self.stalls.entry(shard).or_insert(Stall { since, ask_at: now });
        }
        let Some(&Stall { since, ask_at }) = self.stalls.get(&shard) else { return true };
        if ask_at <= now {
            let overdue = now.since(since + self.term * EAGER_TERMS);
            let pause = (overdue / PAUSE_DIVISOR).min(self.term * LONGEST_PAUSE_TERMS);
            let ask_at = now + pause.max(self.outage_pause(now, since)).max(least_pause);
            self.stalls.insert(shard, Stall { since, ask_at });
        }
        ask_at <= now
    }

    /// The least pause between two messages to a shard that has been silent `since` then.
    fn outage_pause(&self, now: Time, since: Time) -> Duration {
        (now.since(since + self.term * OUTAGE_TERMS) / PAUSE_DIVISOR).min(self.term * OUTAGE_TERMS)
    }

    fn send(
        &mut self,
        now: Time,
        topology: &Topology,
        config: &ShardConfig,
        ids: &[RequestId],
        out: &mut Outbox,
    ) {
        let Some(oldest_open) = self.open_in(config).min() else { return };
        for &id in ids {
            let request = self.open.get_mut(&id).expect("only open requests are sent");
            let generation = config.token.generation;
            if request.generation.is_some_and(|first| first < generation) && !request.command.is_read() {
                request.command = request.command.cancellation();
            } else if !topology.is_proved_dead(config.owner) {
                request.generation = Some(generation);
            }
            request.in_flight_since = Some(now);
            request.ever_sent = true;
            let (followed, command) = (request.followed, request.command.clone());
            out.send(
                config.owner,
                Message::Request { replica: config.into(), id, oldest_open, followed, command },
            );
        }
    }

    fn open_in(&self, config: &ShardConfig) -> impl Iterator<Item = RequestId> {
        self.by_slot
            .range((config.shard.0, RequestId(0))..=(config.last, RequestId(u64::MAX)))
            .map(|(_, id)| *id)
    }

    fn close(&mut self, id: RequestId) -> Option<Request> {
        let request = self.open.remove(&id)?;
        self.by_slot.remove(&(request.slot, id));
        Some(request)
    }
}

#[cfg(test)]
mod tests {
    use tensorkeel_core::{ConfigId, Incarnation, NodeKey, Stamp};

    use super::*;

    #[test]
    fn a_request_that_went_to_a_new_generation_is_not_answered_by_the_lost_one() {
        let [lost, new] = [1, 2].map(config);
        let (mut topology, mut out, now) = (Topology::default(), Outbox::new(node(0)), Time::default());
        let mut requester = Requester::new(Duration::from_secs(1));
        topology.learn_config(&lost);
        let id = requester.submit(now, &topology, Slot(0), Command::Cancel(None), &mut out);
        topology.learn_config(&new);
        requester.issued(now, &topology, &new, &mut out);

        for token in [lost.token, new.token] {
            requester.replied(now, &topology, id, token, reply(token), &mut out);
        }

        let answers = out.actions.iter().filter_map(|action| match action {
            Action::Answer(_, reply) => Some(reply.as_of.generation),
            _ => None,
        });
        assert_eq!(answers.collect::<Vec<_>>(), [2]);
    }

    #[test]
    fn only_a_shard_s_first_new_token_ends_its_silence() {
        let (mut topology, mut out) = (Topology::default(), Outbox::new(node(0)));
        let mut requester = Requester::new(Duration::from_secs(1));
        let at = |seconds| Time::default() + Duration::from_secs(seconds);
        topology.learn_config(&config(1));
        requester.submit(at(0), &topology, Slot(0), Command::Cancel(None), &mut out);

        let silences = [2, 3, 4].map(|second| {
            topology.learn_config(&config(second));
            requester.issued(at(second.into()), &topology, &config(second), &mut out);
            requester.stalled_for(at(second.into()), &topology, Slot(0)).as_secs()
        });

        assert_eq!(silences, [0, 1, 2]);
    }

    #[test]
    fn a_stale_reply_answers_nothing_and_supersedes_only_a_node_that_still_waits() {
        let (mut topology, mut out, now) = (Topology::default(), Outbox::new(node(0)), Time::default());
        let (mut requester, config) = (Requester::new(Duration::from_secs(1)), config(1));
        topology.learn_config(&config);
        let [answered, open] =
            [(); 2].map(|()| requester.submit(now, &topology, Slot(0), Command::Cancel(None), &mut out));
        requester.replied(now, &topology, answered, config.token, reply(config.token), &mut out);
        out.actions.clear();
        let stale = Reply { verdict: Verdict::Stale, ..reply(config.token) };

        requester.replied(now, &topology, answered, config.token, stale.clone(), &mut out);
        assert!(!requester.is_superseded);
        requester.replied(now, &topology, open, config.token, stale, &mut out);

        assert!(requester.is_superseded && out.actions.is_empty());
        assert_eq!(requester.give_up(open), Doubt::Unconfirmed);
    }

    #[test]
    fn the_backups_of_a_shard_that_stays_down_are_asked_ever_less_often_until_it_answers() {
        const TICK: Duration = Duration::from_millis(200);
        let (mut topology, mut out, mut now) = (Topology::default(), Outbox::new(node(0)), Time::default());
        let (mut requester, config) = (Requester::new(TICK * 5), config(1));
        topology.learn_config(&config);
        // Each is a new request, since reads are given up and made afresh.
        let mut wait = |ticks: usize, is_answered: bool| {
            let id = requester.submit(now, &topology, Slot(0), Command::Cancel(None), &mut out);
            for _ in 0..ticks {
                now = now + TICK;
                requester.tick(now, &topology, &mut out);
            }
            if is_answered {
                requester.replied(now, &topology, id, config.token, reply(config.token), &mut out);
            }
            requester.close(id);
            out.actions
                .drain(..)
                .filter(|action| matches!(action, Action::Send(_, Message::Locate(..))))
                .count()
        };

        assert_eq!(wait(20, false), 16, "a takeover is heard of at once");
        for round in 0..10 {
            let asked = wait(320, round == 9);
            assert!(round < 3 || (1..=2).contains(&asked), "{asked} in round {round}");
        }

        assert_eq!(wait(20, false), 16);
    }

    #[test]
    fn an_owner_that_is_always_slow_is_soon_neither_asked_about_nor_sent_anything_twice() {
        const TICK: Duration = Duration::from_millis(200);
        let (mut topology, mut out, mut now) = (Topology::default(), Outbox::new(node(0)), Time::default());
        let (mut requester, config) = (Requester::new(TICK * 5), config(1));
        topology.learn_config(&config);

        let messages = [(); 6].map(|()| {
            let id = requester.submit(now, &topology, Slot(0), Command::Cancel(None), &mut out);
            for _ in 0..15 {
                now = now + TICK;
                requester.tick(now, &topology, &mut out);
            }
            requester.replied(now, &topology, id, config.token, reply(config.token), &mut out);
            out.actions.drain(..).filter(|action| matches!(action, Action::Send(..))).count()
        });

        assert!(messages[0] > 10 && messages[4..] == [1, 1], "{messages:?}");
    }

    fn node(key: u64) -> NodeId {
        NodeId { key: NodeKey(key), incarnation: Incarnation(1) }
    }

    fn config(generation: u32) -> ShardConfig {
        ShardConfig {
            shard: ShardId(Slot(0)),
            last: Slot(u32::MAX),
            token: Token { generation, epoch: generation.into(), config: ConfigId(generation.into()) },
            owner: node(generation.into()),
            backups: [node(9)].into_iter().collect(),
        }
    }

    fn reply(token: Token) -> Reply {
        let as_of = Stamp { generation: token.generation, index: 1 };
        Reply { verdict: Verdict::Applied, as_of, session: None }
    }
}
