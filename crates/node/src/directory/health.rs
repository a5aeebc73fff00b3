//! Judges other hosts' health. Whoever needs to know that a host seems dead or is degraded asks here.
//!
//! Death shows in the leases, or to `silence`. Degradation shows in real traffic: a node whose exchanges with a peer stay late
//! complains to that peer's first examiner. If both examiners then find it degraded, its record in etcd is marked, and it loses
//! its shards, its seats as a backup and its place as a source. They lift the mark too. [`tensorkeel_protocol::health`] decides.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use foldhash::HashMap;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tensorkeel_core::NodeId;
use tensorkeel_protocol::health::{Delays, Examination, PROBE_BYTES, REST, ROUND, Round};
use tensorkeel_transport::{Channel, Links};
use tokio::sync::Notify;
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep, sleep_until};

use super::{Directory, News};
use crate::peer_calls::Calls;

/// This node as a complainant and as an examiner.
pub(super) struct Health {
    calls: Rc<Calls<Question, Answer>>,
    delays: RefCell<Delays>,
    /// When each peer was sent the first beat that it has not answered.
    beats: RefCell<HashMap<NodeId, Instant>>,
    /// It is following a complaint, or resting after that.
    is_busy: Cell<bool>,
    members_changed: Notify,
}

#[derive(Serialize, Deserialize)]
enum Question {
    Probe(Bytes),
    Complaint(NodeId),
    SecondOpinion(NodeId),
}

#[derive(Serialize, Deserialize)]
enum Answer {
    Probe(Bytes),
    Noted,
    IsDegraded(bool),
}

impl Health {
    pub(super) fn new(links: Rc<Links>) -> Self {
        let (delays, beats, is_busy, members_changed) = Default::default();
        Self { calls: Calls::new(links, Channel::Health), delays, beats, is_busy, members_changed }
    }
}

impl Directory {
    /// Whether `node` has ended, has lost all of its shards for its silence, or is silent and has none or cannot be relieved of them.
    pub(crate) fn seems_dead(&self, node: NodeId) -> bool {
        let machine = self.machine();
        machine.topology().is_proved_dead(node)
            || machine.topology().is_deposed(node)
            || self.silent.borrow().contains(&node)
            || self.is_mute_owner(node)
    }

    /// The members that [seem dead](Self::seems_dead).
    pub(crate) fn silent_members(&self) -> BTreeSet<NodeId> {
        self.machine().topology().members().map(|it| it.id).filter(|it| self.seems_dead(*it)).collect()
    }

    /// The members that are marked as degraded.
    pub(crate) fn degraded_members(&self) -> Vec<NodeId> {
        self.machine().topology().degraded().collect()
    }

    /// An exchange of `bytes` of payload with `peer` has taken this long, or has so far.
    pub(crate) fn note_exchange(&self, peer: NodeId, took: Duration, bytes: usize) {
        if peer != self.links.id()
            && self.health.delays.borrow_mut().note(self.clock.now(), peer, took, bytes)
            && !self.machine().topology().is_degraded(peer)
            && let [examiner, _] = self.examiners_of(peer)[..]
        {
            let (calls, deadline) = (self.health.calls.clone(), Instant::now() + ROUND);
            spawn_local(async move { calls.call(examiner, Question::Complaint(peer), deadline).await });
        }
    }

    pub(super) fn note_beat(&self, to: NodeId) {
        self.health.beats.borrow_mut().entry(to).or_insert_with(Instant::now);
    }

    pub(super) fn note_renewal(&self, from: NodeId) {
        let sent = self.health.beats.borrow_mut().remove(&from);
        sent.into_iter().for_each(|sent| self.note_exchange(from, sent.elapsed(), 0));
    }

    pub(super) fn watch_health(self: &Rc<Self>) {
        let this = self.clone();
        self.health.calls.serve(move |question, _| {
            let this = this.clone();
            async move { Ok(this.answer(question).await) }
        });
        let this = self.clone();
        self.listen(move |news| {
            if matches!(news, News::Members) {
                this.health.beats.borrow_mut().retain(|_, sent| sent.elapsed() < REST);
                if !this.degraded_members().is_empty() {
                    this.health.members_changed.notify_one();
                }
            }
        });
        spawn_local(self.clone().lift_marks());
    }

    async fn answer(self: Rc<Self>, question: Question) -> Answer {
        match question {
            Question::Probe(padding) => Answer::Probe(padding),
            Question::SecondOpinion(suspect) => Answer::IsDegraded(self.examine(suspect).await),
            Question::Complaint(suspect) => {
                if self.may_mark(suspect) && !self.health.is_busy.replace(true) {
                    spawn_local(self.follow_complaint(suspect));
                }
                Answer::Noted
            }
        }
    }

    async fn follow_complaint(self: Rc<Self>, suspect: NodeId) {
        if let Some(second) = self.examiners_of(suspect).into_iter().find(|it| *it != self.links.id()) {
            let opinion =
                self.health.calls.call(second, Question::SecondOpinion(suspect), Instant::now() + REST);
            if let (true, Some(Ok(Answer::IsDegraded(true)))) = tokio::join!(self.examine(suspect), opinion)
                && self.may_mark(suspect)
            {
                self.set_mark(suspect, true).await;
            }
        }
        sleep(REST).await;
        self.health.is_busy.set(false);
    }

    async fn lift_marks(self: Rc<Self>) {
        loop {
            if self.degraded_members().is_empty() {
                self.health.members_changed.notified().await;
            }
            sleep(REST).await;
            for node in self.degraded_members() {
                if self.examiners_of(node).contains(&self.links.id()) && !self.examine(node).await {
                    self.set_mark(node, false).await;
                }
            }
        }
    }

    /// Whether `suspect` is degraded, as seen from here.
    async fn examine(&self, suspect: NodeId) -> bool {
        let (controls, is_marked) = {
            let (machine, seems_dead) = (self.machine(), |node| self.seems_dead(node));
            let topology = machine.topology();
            (topology.controls_for(self.links.id(), suspect, seems_dead), topology.is_degraded(suspect))
        };
        let (mut examination, padding) = (Examination::default(), Bytes::from(vec![0; PROBE_BYTES]));
        loop {
            let (began, pulse) = (Instant::now(), self.links.pulse(suspect));
            let probe_at = async |node: NodeId, at: Instant| {
                sleep_until(at).await;
                let sent = Instant::now();
                let answer =
                    self.health.calls.call(node, Question::Probe(padding.clone()), sent + ROUND).await;
                answer.map(|_| sent.elapsed())
            };
            // With one a round, all could fall between the stalls of a host that has a rhythm too.
            let probe = async |node: &NodeId| {
                let (first, second) =
                    tokio::join!(probe_at(*node, began), probe_at(*node, began + ROUND / 2));
                Some(first?.max(second?))
            };
            let (took, controls, ()) = tokio::join!(
                probe(&suspect),
                join_all(controls.iter().map(probe)),
                sleep_until(began + ROUND)
            );
            let round = Round { suspect: took, controls, was_heard: self.links.pulse(suspect) != pulse };
            if let Some(is_degraded) = examination.add(is_marked, round) {
                return is_degraded;
            }
        }
    }

    /// One that fails is made up for after the next complaint, or the next examination.
    async fn set_mark(&self, node: NodeId, degraded: bool) {
        let member = self.machine().topology().member(node.key).filter(|it| it.id == node).cloned();
        if let Some(member) = member.filter(|it| it.degraded != degraded)
            && self.catalog.set_degraded(&member, degraded).await.is_ok()
        {
            tracing::warn!(member = %member.name, degraded, "a host's health has changed");
        }
    }

    fn may_mark(&self, node: NodeId) -> bool {
        let machine = self.machine();
        let is_unmarked = machine
            .topology()
            .member(node.key)
            .is_some_and(|it| it.id == node && !it.degraded && !it.stopping);
        is_unmarked && machine.topology().has_room_for_a_mark(|it| self.seems_dead(it))
    }

    fn examiners_of(&self, suspect: NodeId) -> Vec<NodeId> {
        self.machine().topology().examiners_of(suspect, |it| self.seems_dead(it))
    }
}
