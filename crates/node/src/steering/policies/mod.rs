//! Reports this node's load to the coordinator, and passes operators' questions on to it.
//!
//! The coordinator is the first owner of a shard that answers, or else the first member. Owners come first
//! because members that have left for good own none, and may be any number. There is no election: two nodes may both act for a
//! while, each for those that report to it, and that costs at most some needless handovers.

mod coordinator;

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use coordinator::Coordinator;
pub(crate) use coordinator::WEIGHTS;
use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use tensorkeel_core::engine::{PolicyRequest, PolicyResponse};
use tensorkeel_core::{Error, NodeId, Result};
use tensorkeel_protocol::policy::{RESTING_INTERVAL, Report};
use tensorkeel_transport::{Channel, Links};
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep};

use crate::peer_calls::Calls;
use crate::steering::gauges::Gauges;
use crate::steering::orders::Orders;
use crate::steering::rules::Rulebook;

const REPORT_INTERVAL: Duration = Duration::from_secs(1);
/// A member that did not answer is passed over for this long, unless it restarts.
const PASSED_OVER: Duration = Duration::from_secs(10);

/// This node's part in policies.
pub(crate) struct Policies {
    me: NodeId,
    gauges: Rc<Gauges>,
    coordinator: Rc<Coordinator>,
    calls: Rc<Calls<Question, Option<PolicyResponse>>>,
    silent: RefCell<HashMap<NodeId, Instant>>,
    /// Who has this node's last report, until when that will do if the node keeps resting.
    informed: Cell<Option<(NodeId, Instant)>>,
}

#[derive(Clone, Serialize, Deserialize)]
enum Question {
    Report(NodeId, Report),
    Operator(PolicyRequest),
}

impl Policies {
    pub(crate) fn start(
        links: Rc<Links>,
        gauges: Rc<Gauges>,
        orders: Rc<Orders>,
        rules: Rc<Rulebook>,
    ) -> Rc<Self> {
        let this = Rc::new(Self {
            me: links.id(),
            coordinator: Coordinator::start(gauges.clock, gauges.directory.clone(), orders, rules),
            gauges,
            calls: Calls::new(links.clone(), Channel::Policy),
            silent: RefCell::default(),
            informed: Cell::new(None),
        });
        let policies = this.clone();
        this.calls.serve(move |question, deadline| policies.clone().answer(question, deadline));
        let policies = this.clone();
        links.on_down(move |peer, _| {
            policies.coordinator.forget(peer);
            policies.informed.update(|informed| informed.filter(|(coordinator, _)| *coordinator != peer));
        });
        spawn_local(this.clone().keep_reporting());
        this
    }

    pub(crate) async fn serve(&self, request: PolicyRequest, deadline: Instant) -> Result<PolicyResponse> {
        // Proposals are not repeated to another coordinator, since the first may have carried them out.
        let is_proposal = matches!(request, PolicyRequest::Propose(..));
        while Instant::now() < deadline {
            match self.ask(self.find_coordinator(), Question::Operator(request.clone()), deadline).await {
                Some(answer) => return answer.map(|response| response.expect("operators get a response")),
                None if is_proposal => {
                    return Err(Error::Unconfirmed("the coordinator does not answer".into()));
                }
                None => {}
            }
        }
        Err(Error::Unavailable("no coordinator answered in time".into()))
    }

    async fn answer(self: Rc<Self>, question: Question, deadline: Instant) -> Result<Option<PolicyResponse>> {
        match question {
            Question::Report(from, report) => {
                self.coordinator.hear(from, report);
                Ok(None)
            }
            Question::Operator(request) => self.coordinator.serve(request, deadline).await.map(Some),
        }
    }

    async fn keep_reporting(self: Rc<Self>) {
        // Nodes that started together should not all report in the same instant.
        sleep(REPORT_INTERVAL.mul_f64(rand::random())).await;
        loop {
            self.gauges.directory.rest(REPORT_INTERVAL).await;
            let (mut report, coordinator, now) =
                (self.gauges.read(), self.find_coordinator(), Instant::now());
            self.coordinator.set_acting(coordinator == self.me);
            let is_known =
                self.informed.get().is_some_and(|(node, until)| node == coordinator && now < until);
            if report.resting && is_known && !self.gauges.directory.commit_times.borrow().is_telling() {
                continue;
            }
            report.commit_times = self.gauges.directory.commit_times.take();
            report.available_bytes = self.gauges.available_bytes();
            let until = if report.resting { now + RESTING_INTERVAL } else { now };
            let answer =
                self.ask(coordinator, Question::Report(self.me, report), now + RESTING_INTERVAL).await;
            self.informed.set(answer.map(|_| (coordinator, until)));
        }
    }

    async fn ask(
        &self,
        coordinator: NodeId,
        question: Question,
        deadline: Instant,
    ) -> Option<Result<Option<PolicyResponse>>> {
        let answer = self.calls.call(coordinator, question, deadline).await;
        if answer.is_none() && Instant::now() < deadline {
            self.silent.borrow_mut().insert(coordinator, Instant::now() + PASSED_OVER);
        }
        answer
    }

    fn find_coordinator(&self) -> NodeId {
        let (mut silent, directory) = (self.silent.borrow_mut(), self.gauges.directory.machine());
        silent.retain(|_, until| Instant::now() < *until);
        let topology = directory.topology();
        let owners = topology.owners().filter(|owner| !topology.is_proved_dead(*owner));
        owners
            .chain(topology.members().map(|member| member.id))
            .find(|node| *node == self.me || !silent.contains_key(node))
            .unwrap_or(self.me)
    }
}
