//! Surveys that may go unanswered, and moves that may fail or hang.

use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use tensorkeel_core::{Incarnation, NodeId, NodeKey, SessionId};
use tensorkeel_memory::Draft;
use tensorkeel_protocol::residency::{Action, Claim, Class, Use};

use super::node::{Purpose, Spec};
use super::{Event, Fleet};
use crate::store::index_of;
use crate::{Interleaving, Violation};

/// As on a node.
const SURVEY_TIMEOUT: Duration = Duration::from_millis(200);
const MOVE_TIMEOUT: Duration = Duration::from_secs(10);
const LONGEST_HOP: Duration = Duration::from_millis(2);
const LONGEST_COPY: Duration = Duration::from_millis(50);

pub(super) struct Move {
    pub(super) session: Arc<SessionId>,
    from: usize,
    to: usize,
    /// What the source lists.
    listed: Vec<Spec>,
    /// On either node.
    pins: Vec<u64>,
}

impl Fleet {
    pub(super) fn act(&mut self, from: usize, action: Action) -> Result<(), Violation> {
        let mut delay = self.span(LONGEST_HOP, 1);
        let Action::Migrate { session, to } = action else {
            let mut peers = Vec::new();
            for peer in (0..self.nodes.len()).filter(|peer| *peer != from) {
                if self.rng.random_bool(self.load.silence) {
                    self.nodes[from].give_up_on(peer, self.now + SURVEY_TIMEOUT);
                    self.reach(true, Interleaving::SurveyUnanswered);
                    delay = SURVEY_TIMEOUT;
                } else {
                    let id = NodeId { key: NodeKey(peer as u64), incarnation: Incarnation(1) };
                    peers.push((id, self.nodes[peer].residency.available_bytes()));
                }
            }
            self.schedule(delay, Event::Surveyed(from, peers));
            return Ok(());
        };
        self.check_migration(from, &session)?;
        let (number, to) = (self.next_number(), index_of(to));
        let is_home = self.homes.get(&*session) == Some(&from);
        self.moves.insert(number, Move { session, from, to, listed: Vec::new(), pins: Vec::new() });
        if is_home && self.rng.random_bool(self.load.hangs) {
            self.nodes[from].give_up_on(to, self.now + MOVE_TIMEOUT);
            self.reach(true, Interleaving::MigrationHangs);
            self.schedule(MOVE_TIMEOUT, Event::Moved(number, false));
        } else if is_home && !self.rng.random_bool(self.load.failures) {
            self.schedule(delay, Event::Order(number));
        } else {
            self.schedule(delay, Event::Moved(number, false));
        }
        Ok(())
    }

    /// The target reserves memory for what it lacks.
    pub(super) fn receive(&mut self, number: u64) -> Result<(), Violation> {
        let Move { session, from, to, .. } = &self.moves[&number];
        let (session, from, to) = (session.clone(), *from, *to);
        let listed = Vec::from_iter(self.nodes[from].resident(&session).cloned());
        let here = listed.iter().filter_map(|spec| self.nodes[to].arena.get(spec.id)).collect();
        let lacking =
            listed.iter().filter(|spec| self.nodes[to].arena.get(spec.id).is_none()).cloned().collect();
        let pins = vec![self.pin(from, self.nodes[from].pin(&session)), self.pin(to, here)];
        self.moves.entry(number).and_modify(|it| (it.listed, it.pins) = (listed, pins));
        self.reserve(to, Claim::default(), lacking, Purpose::Move(number)).map(drop)
    }

    pub(super) fn copy(&mut self, number: u64, chunks: &[Spec], grant: Option<Draft>) {
        let (has_room, delay) = (grant.is_some(), self.span(LONGEST_COPY, 2));
        let Move { session, from, to, .. } = &self.moves[&number];
        let (from, to) = (*from, *to);
        match grant {
            Some(draft) => {
                let sealed = self.nodes[to].admit(draft, session, chunks);
                let pin = self.pin(to, sealed);
                self.moves.entry(number).and_modify(|it| it.pins.push(pin));
            }
            None => self.nodes[from].give_up_on(to, self.now + delay),
        }
        self.reach(!has_room, Interleaving::MigrationRefused);
        self.schedule(delay, Event::Moved(number, has_room));
    }

    /// Whether a session is leaving that node, or its peers have yet to say whether they would take one.
    pub(super) fn is_migrating(&self, node: usize) -> bool {
        self.moves.values().any(|it| it.from == node)
            || self.events.values().any(|event| matches!(event, Event::Surveyed(asker, _) if *asker == node))
    }

    pub(super) fn end_move(&mut self, number: u64, has_succeeded: bool) -> Result<(), Violation> {
        let (Move { session, from, to, listed, pins }, now) =
            (self.moves.remove(&number).expect("it ends once"), self.now);
        let is_unchanged =
            self.nodes[from].resident(&session).map(|it| it.id).eq(listed.iter().map(|it| it.id));
        let class = self.nodes[from].copies.get(&*session).map_or(Class::Primary, |copy| copy.class);
        if has_succeeded && is_unchanged && self.homes.get(&*session) == Some(&from) {
            let target = &mut self.nodes[to];
            target.forget(now, &session);
            target.extend(now, &session, class, &listed);
            let arrived = pins.iter().map(|pin| &self.pins[pin]).filter(|pin| pin.node == to);
            arrived.flat_map(|pin| &pin.chunks).for_each(|(chunk, _)| target.keep(chunk));
            target.touch(now, &session, Use::Session);
            target.residency.arrived(now, (*session).clone());
            self.nodes[from].reclassify(&session, Class::Spare);
            self.homes.insert((*session).clone(), to);
            *self.hops.entry((*session).clone()).or_default() += 1;
            self.reach(true, Interleaving::Migrated);
        } else if let Some(copy) = self.nodes[from].copies.get_mut(&*session) {
            copy.refused = now;
        }
        pins.into_iter().try_for_each(|pin| self.unpin(pin))?;
        self.drive(from, |residency, now| residency.migrated(now, session))
    }
}
