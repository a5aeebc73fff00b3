//! One topic's broadcast chain: who stands in which row, and who has to go to the back.
//!
//! Each chunk passes down the rows in order, and sideways only from the one member of a row that relays
//! it, so feeds never form a cycle.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::time::Duration;

use tensorkeel_core::NodeId;

use super::blame::{Strikes, TurnLoad};
use super::{Fault, GATHER, News, Plan, REPORT_PERIOD, Report, Shape, ShardSet, Stripe, Supply, Ticket};
use crate::Time;

/// How long a tracker that takes over listens before it plans. Every replica reports in that time.
const SETTLE: Duration = REPORT_PERIOD.saturating_mul(2);
/// An incomplete replica that has not reported for this long loses its place.
const EXPIRY: Duration = Duration::from_secs(3);
/// A feed is slow if it has chunks ready, and yet brings less than this part of its share of the best rate.
const SLOW: f64 = 0.6;

/// The replicas of one topic.
#[derive(Debug)]
pub(super) struct BroadcastChain {
    tracker: NodeId,
    shape: Shape,
    /// By their numbers, the front first. None is empty.
    rows: BTreeMap<u64, Row>,
    /// Numbers both rows and plans.
    last_number: u64,
    strikes: Strikes,
    best_bytes_per_s: u64,
    heard: Time,
    /// Until then, replicas keep the places that another tracker gave them.
    adopting_until: Time,
    adopted_any: bool,
    changed: bool,
}

/// Replicas that came together and want the same shards.
#[derive(Debug)]
struct Row {
    wants: ShardSet,
    members: BTreeMap<NodeId, Member>,
    /// Until then newcomers may join, and the row neither receives nor sends.
    gathering: Option<Time>,
}

#[derive(Debug)]
struct Member {
    plan: Option<Plan>,
    turns: TurnLoad,
    /// `None` once it is complete, and need not report.
    expires: Option<Time>,
}

impl BroadcastChain {
    pub(super) fn new(now: Time, tracker: NodeId, shape: Shape) -> Self {
        Self {
            tracker,
            shape,
            rows: BTreeMap::new(),
            last_number: 0,
            strikes: Strikes::default(),
            best_bytes_per_s: 0,
            heard: now,
            adopting_until: now + SETTLE,
            adopted_any: false,
            changed: false,
        }
    }

    /// When the last report came.
    pub(super) fn heard(&self) -> Time {
        self.heard
    }

    /// Returns whom to tell what: the sender, and everybody whose plan has changed.
    pub(super) fn handle_report(
        &mut self,
        now: Time,
        from: NodeId,
        report: Report,
    ) -> BTreeMap<NodeId, Option<Plan>> {
        let Report { ticket, wants, link_bytes_per_s, news, .. } = report;
        self.expire(now);
        let foreign = ticket.filter(|ticket| ticket.issuer != self.tracker);
        if now < self.adopting_until && (self.adopted_any || foreign.is_some()) {
            // Plans made from half a broadcast chain would have everybody change parents twice.
            if !std::mem::replace(&mut self.adopted_any, true) {
                // Another tracker has been in charge, and whoever it left out has fallen behind.
                self.unseat(|_, member| member.expires.is_some());
            }
            if let Some(ticket) = foreign {
                self.seat(now, from, ticket.row, wants);
            }
            return [(from, None)].into();
        }

        match self.find(from) {
            // One that was complete and reports again has lost its shards.
            Some((seated, Member { expires: Some(expires), .. })) if *seated == wants => {
                *expires = now + EXPIRY
            }
            // One that had a place and lost it is suspect, so no row should depend on it.
            _ if ticket.is_some() => self.seat(now, from, self.last_number + 1, wants),
            _ => self.gather(now, from, wants),
        }
        self.best_bytes_per_s = self.best_bytes_per_s.max(link_bytes_per_s.unwrap_or(0));
        self.take_news(now, from, news);

        let mut tell = if std::mem::take(&mut self.changed) { self.replan() } else { BTreeMap::new() };
        let plan = self.find(from).and_then(|(_, member)| member.plan.as_ref());
        tell.insert(from, plan.filter(|plan| Some(plan.ticket) != ticket).cloned());
        tell
    }

    fn expire(&mut self, now: Time) {
        // After a gap in all reports, it is more likely this node that was away than everybody else.
        if now >= self.heard + SETTLE {
            let members = self.rows.values_mut().flat_map(|row| row.members.values_mut());
            members.filter_map(|member| member.expires.as_mut()).for_each(|at| *at = now + EXPIRY);
            (self.adopting_until, self.adopted_any) = (now + SETTLE, false);
        }
        self.heard = now;
        self.unseat(|_, member| member.expires.is_some_and(|expires| now >= expires));
        for row in self.rows.values_mut() {
            self.changed |= row.gathering.take_if(|until| now >= *until).is_some();
        }
    }

    fn take_news(&mut self, now: Time, from: NodeId, news: News) {
        let (_, member) = self.find(from).expect("the sender was seated");
        // News of anybody else was overtaken by a change of plan, or is about a holder, which has no place.
        let parents: Vec<NodeId> =
            member.plan.iter().flat_map(|plan| &plan.supplies).filter_map(|it| it.from).collect();
        match news {
            News::None => {}
            News::Complete => member.expires = None,
            // Those behind it would wait for ever. At the back it is fed by them instead.
            News::Stranded => self.send_back(from),
            News::Failed(parent, _) if !parents.contains(&parent) => {}
            News::Failed(parent, fault) => {
                if fault == Fault::Broken {
                    self.strikes.add(now, from, parent);
                }
                if fault == Fault::Broken
                    && self.strikes.as_receiver(from) > self.strikes.as_sender(parent) + 1
                {
                    self.send_back(from);
                } else {
                    // It may be dead, so it gets no place at the back until it reports again.
                    self.unseat(|node, _| node == parent);
                }
            }
            News::Throughput { bytes_per_s, turns_percent, backlogged } => {
                member.turns.update(turns_percent);
                self.best_bytes_per_s = self.best_bytes_per_s.max(bytes_per_s);
                let least = SLOW * self.best_bytes_per_s as f64 * self.spare(from);
                let slow = backlogged
                    .into_iter()
                    .filter(|&(sender, pace)| (pace as f64) < least * self.spare(sender));
                let slow: Vec<NodeId> = slow.map(|(sender, _)| sender).collect();
                if parents.is_empty() && !slow.is_empty() {
                    self.send_back(from);
                } else {
                    self.judge_slow_feeds(now, from, &parents, slow);
                }
            }
        }
    }

    fn judge_slow_feeds(&mut self, now: Time, receiver: NodeId, parents: &[NodeId], mut slow: Vec<NodeId>) {
        slow.retain(|sender| parents.contains(sender));
        slow.iter().for_each(|&sender| self.strikes.add(now, receiver, sender));
        let Some(sender) = slow.into_iter().max_by_key(|&sender| self.strikes.as_sender(sender)) else {
            return;
        };
        let last = self.rows.values().next_back().is_some_and(|row| row.members.contains_key(&receiver));
        match self.strikes.as_receiver(receiver).cmp(&self.strikes.as_sender(sender)) {
            Ordering::Greater => self.send_back(receiver),
            Ordering::Less => self.send_back(sender),
            // The sender's other receivers will soon decide it.
            Ordering::Equal if parents.len() > 1 && !last => {}
            // Move whichever gives the receiver a new partner, so that the next strike decides.
            Ordering::Equal => self.send_back(if last { sender } else { receiver }),
        }
    }

    fn spare(&self, node: NodeId) -> f64 {
        self.rows.values().find_map(|row| row.members.get(&node)).map_or(1.0, |member| member.turns.spare())
    }

    fn find(&mut self, node: NodeId) -> Option<(&ShardSet, &mut Member)> {
        self.rows.values_mut().find_map(|row| Some((&row.wants, row.members.get_mut(&node)?)))
    }

    /// Seats a newcomer with others that have just come for the same shards.
    fn gather(&mut self, now: Time, node: NodeId, wants: ShardSet) {
        let open = self.rows.iter().find(|(_, row)| row.gathering.is_some() && row.wants == wants);
        let (number, until) =
            open.map_or((self.last_number + 1, Some(now + GATHER)), |(&number, row)| (number, row.gathering));
        self.seat(now, node, number, wants);
        let row = self.rows.get_mut(&number).expect("it has a member");
        row.gathering = until.filter(|_| row.members.len() < self.shape.row_len());
    }

    fn seat(&mut self, now: Time, node: NodeId, mut number: u64, wants: ShardSet) {
        // An earlier incarnation of the node is dead.
        self.unseat(|seated, _| seated.key == node.key);
        if self.rows.get(&number).is_some_and(|row| row.wants != wants) {
            number = self.last_number + 1;
        }
        let row = self.rows.entry(number).or_insert(Row { wants, members: BTreeMap::new(), gathering: None });
        row.members
            .insert(node, Member { plan: None, turns: TurnLoad::default(), expires: Some(now + EXPIRY) });
        self.last_number = self.last_number.max(number);
        self.changed = true;
    }

    fn unseat(&mut self, leaves: impl Fn(NodeId, &Member) -> bool) {
        self.rows.retain(|_, row| {
            let before = row.members.len();
            row.members.retain(|&node, member| !leaves(node, member));
            self.changed |= row.members.len() < before;
            !row.members.is_empty()
        });
    }

    /// Gives `node` a last row of its own.
    fn send_back(&mut self, node: NodeId) {
        let last = self.rows.values().next_back();
        if last.is_some_and(|row| row.members.keys().eq([&node])) {
            return;
        }
        let Some((wants, expires)) = self.find(node).map(|(wants, member)| (wants.clone(), member.expires))
        else {
            return;
        };
        self.seat(self.heard, node, self.last_number + 1, wants);
        self.find(node).expect("it was just seated").1.expires = expires;
    }

    /// Returns the plans that have changed, of replicas that are incomplete.
    fn replan(&mut self) -> BTreeMap<NodeId, Option<Plan>> {
        let rows: Vec<(&u64, &Row)> = self.rows.iter().filter(|(_, row)| row.gathering.is_none()).collect();
        let mut changed = BTreeMap::new();
        for (at, &(&number, row)) in rows.iter().enumerate() {
            let ahead = rows[..self.shape.rows_ahead(at)].iter().rev().map(|&(_, row)| row);
            for (&node, member) in row.members.iter().filter(|(_, member)| member.expires.is_some()) {
                let supplies = row.supplies(node, ahead.clone());
                if member.plan.as_ref().is_none_or(|plan| plan.supplies != supplies) {
                    self.last_number += 1;
                    let ticket = Ticket { issuer: self.tracker, row: number, revision: self.last_number };
                    changed.insert(node, Some(Plan { ticket, supplies }));
                }
            }
        }
        for (&node, plan) in &changed {
            self.find(node).expect("it was planned for").1.plan = plan.clone();
        }
        changed
    }
}

impl Row {
    /// Who relays what.
    fn stripes(&self) -> impl Iterator<Item = (NodeId, Stripe)> {
        self.members.keys().enumerate().map(|(at, &node)| (node, Stripe::nth(at, self.members.len())))
    }

    /// A member gets its own stripe from the rows `ahead`, nearest first, and the others from its neighbours.
    fn supplies<'a>(&self, member: NodeId, ahead: impl Iterator<Item = &'a Self>) -> Vec<Supply> {
        let supply = |from: Option<NodeId>, shards: &ShardSet, stripe| {
            let from_ahead = from.is_some_and(|node| !self.members.contains_key(&node));
            Supply { from, shards: shards.clone(), stripe, express: from_ahead && self.members.len() > 1 }
        };
        let neighbours = self.stripes().filter(|&(node, _)| node != member);
        let mut supplies: Vec<_> =
            neighbours.map(|(node, stripe)| supply(Some(node), &self.wants, stripe)).collect();
        let (_, own) = self.stripes().find(|&(node, _)| node == member).expect("it is a member");
        let mut unassigned = self.wants.clone();
        for row in ahead {
            let shards = unassigned.take(&row.wants);
            let relays = row.stripes().filter(|_| !shards.is_empty());
            supplies.extend(
                relays.filter_map(|(node, stripe)| Some(supply(Some(node), &shards, stripe.overlap(own)?))),
            );
            if unassigned.is_empty() {
                return supplies;
            }
        }
        supplies.push(supply(None, &unassigned, own));
        supplies
    }
}
