//! Shows operators this node and, by asking its peers, the cluster.
//!
//! It has no timer and sends nothing unless somebody asks, or it is told to export spans. A peer that is silent is shown as such after a second.

mod activity;
mod descriptions;
mod hits;
mod overview;
mod requests;
mod spans;
mod story;

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::{Duration, SystemTime};

pub(crate) use activity::{Activity, Counts, Kind};
use serde::{Deserialize, Serialize};
use tensorkeel_core::engine::{
    InspectRequest, InspectResponse, NodeStatus, PolicyRequest, PolicyResponse, RequestId, RequestStory,
    Timings,
};
use tensorkeel_core::inspect::{Description, Event, EventKind, Hits, ReplicaView, ShardView, Vitals};
use tensorkeel_core::policy::{Action, Decision};
use tensorkeel_core::{Name, Namespace, NodeId, Result, SessionId, ShardConfig};
use tensorkeel_protocol::directory::Topology;
use tensorkeel_protocol::saving::Verdict;
use tensorkeel_transport::Channel;
use tokio::sync::Mutex;
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep};

use crate::admin::Admin;
use crate::history::{About, name_of};
use crate::peer_calls::Calls;
use crate::steering::Policies;
use crate::weights::Weights;

const TIMEOUT: Duration = Duration::from_secs(1);
/// Peers are asked a few at a time, so that hundreds of answers do not land on the control thread at once.
const PEERS_AT_ONCE: usize = 8;
const PAUSE_BETWEEN_PEERS: Duration = Duration::from_millis(2);
/// However often a node is scraped, it leaves etcd alone for so long between two counts of lost versions.
const COUNT_REST: Duration = Duration::from_secs(5);
/// How many events of each kind a node tells of.
const EVENTS_OF_EACH_KIND: usize = 4;

/// Looks at the node's parts, and asks other nodes to look at theirs.
pub(crate) struct Inspector {
    pub(crate) activity: Activity,
    pub(crate) hits: hits::HitCounter,
    descriptions: descriptions::Descriptions,
    name: Name,
    admin: Rc<Admin>,
    weights: Rc<Weights>,
    policies: Rc<Policies>,
    calls: Rc<Calls<Question, Answer>>,
    catalog: RefCell<Option<overview::CatalogReading>>,
    /// How many versions were lost and out of reach at the last count, and when the next may begin.
    losses: Cell<(u64, u64)>,
    next_count: Mutex<Option<Instant>>,
}

/// All that this node knows without asking anybody.
pub(crate) struct Figures {
    pub(crate) status: NodeStatus,
    pub(crate) counts: Counts,
    pub(crate) timings: Timings,
    pub(crate) hits: BTreeMap<Namespace, Hits>,
    pub(crate) hits_of_all_tenants: BTreeMap<String, Hits>,
    pub(crate) replicas: Vec<ReplicaView>,
    /// Blocks sought by keys, from one on that the directory lists and no holder could give.
    pub(crate) lost_key_blocks: u64,
    pub(crate) draining: bool,
    pub(crate) degraded: bool,
    pub(crate) is_opening_drives: bool,
    pub(crate) members: usize,
    pub(crate) shards: usize,
    /// Shards owned that have fewer backups than the cluster has hosts for.
    pub(crate) exposed_shards: usize,
    pub(crate) lost_versions: u64,
    pub(crate) unreachable_versions: u64,
    pub(crate) metadata_failures: u64,
    pub(crate) certificate_expiry: Option<SystemTime>,
    pub(crate) revoked_certificates: usize,
    pub(crate) dropped_spans: u64,
}

#[derive(Clone, Serialize, Deserialize)]
enum Question {
    Vitals,
    Session(SessionId),
    Descriptions,
    Requests(Box<RequestId>, Option<Name>),
}

#[derive(Serialize, Deserialize)]
enum Answer {
    /// With whether its saved weights count, which they do unless their disk hangs, and the versions that its engines have locked.
    Vitals(Box<Vitals>, Vec<Event>, bool, Vec<u64>),
    /// How many of its first blocks are here.
    Session(u32, Vec<Event>),
    Descriptions(BTreeMap<String, Description>),
    Requests(Vec<RequestStory>),
}

impl Inspector {
    pub(crate) fn start(
        name: Name,
        admin: Rc<Admin>,
        weights: Rc<Weights>,
        policies: Rc<Policies>,
    ) -> Rc<Self> {
        let calls = Calls::new(admin.links.clone(), Channel::Inspect);
        let (activity, hits, catalog, losses, next_count) = Default::default();
        let this = Rc::new(Self {
            activity,
            hits,
            descriptions: Default::default(),
            name,
            admin,
            weights,
            policies,
            calls,
            catalog,
            losses,
            next_count,
        });
        let inspector = this.clone();
        this.calls.serve(move |question, _| std::future::ready(Ok(inspector.answer(&question))));
        this
    }

    pub(crate) async fn serve(&self, request: InspectRequest) -> Result<InspectResponse> {
        Ok(match request {
            InspectRequest::Overview => InspectResponse::Overview(self.overview().await),
            InspectRequest::Session(session) => InspectResponse::Session(self.story(session).await),
            InspectRequest::Requests(id, tenant) => {
                InspectResponse::Requests(self.requests(id, tenant).await)
            }
            InspectRequest::Events(session) => {
                let answers = self.ask(&self.members(), Question::Session(session)).await.into_iter();
                let told =
                    answers.filter_map(|it| if let Answer::Session(_, all) = it? { Some(all) } else { None });
                InspectResponse::Events(newest(told.flatten().collect(), EVENTS_OF_EACH_KIND))
            }
            InspectRequest::Describe(namespace, description) => {
                self.descriptions.insert(&namespace, description)?;
                InspectResponse::Noted
            }
            InspectRequest::Descriptions => {
                let answers = self.ask(&self.members(), Question::Descriptions).await.into_iter();
                let told = answers
                    .filter_map(|it| if let Answer::Descriptions(all) = it? { Some(all) } else { None });
                InspectResponse::Descriptions(told.flatten().collect())
            }
        })
    }

    fn members(&self) -> Vec<NodeId> {
        self.admin.directory.machine().topology().members().map(|it| it.id).collect()
    }

    pub(crate) fn figures(&self) -> Figures {
        let (me, directory) = (self.admin.links.id(), self.admin.directory.machine());
        let topology = directory.topology();
        let mut hosts: Vec<_> = topology.members().filter(|it| !it.transient).map(|it| &it.host).collect();
        hosts.sort_unstable();
        hosts.dedup();
        let is_exposed =
            |config: &&ShardConfig| config.owner == me && config.members().count() < hosts.len().min(3);
        Figures {
            status: self.admin.status(),
            counts: self.activity.counts(),
            timings: self.admin.timings(),
            hits: self.hits.by_namespace(&self.descriptions),
            hits_of_all_tenants: self.hits.of_all_tenants(&self.descriptions),
            lost_key_blocks: self.admin.directory.history().lost_key_blocks(),
            replicas: self.weights.replicas(),
            draining: topology.member(me.key).is_some_and(|member| member.draining),
            degraded: topology.is_degraded(me),
            is_opening_drives: !self.admin.store.disks().is_ready(),
            members: topology.members().len(),
            shards: topology.shards().len(),
            exposed_shards: topology.shards().filter(is_exposed).count(),
            lost_versions: self.losses.get().0,
            unreachable_versions: self.losses.get().1,
            metadata_failures: self.admin.catalog.failures(),
            certificate_expiry: self.admin.certificates.expiry(),
            revoked_certificates: self.admin.certificates.revoked(),
            dropped_spans: crate::waits::exports::dropped(),
        }
    }

    /// Renews the figures on versions without a copy.
    pub(crate) async fn count_losses(&self) {
        let Ok(mut next) = self.next_count.try_lock() else { return };
        if !self.counts_losses().await {
            return self.losses.set((0, 0));
        }
        if next.is_none_or(|next| next <= Instant::now()) {
            if let Ok(verdicts) = self.admin.saves.verdicts(None).await {
                let count = |wanted| verdicts.iter().filter(|(_, verdict)| *verdict == wanted).count() as u64;
                self.losses.set((count(Verdict::Lost), count(Verdict::Unknown)));
            }
            *next = Some(Instant::now() + COUNT_REST);
        }
    }

    /// That reads the whole catalog, so only the group of the first shard does it, and the first owner that runs.
    /// If none does, it falls to the first other member.
    async fn counts_losses(&self) -> bool {
        let me = self.admin.links.id();
        let shards = Vec::from_iter(self.admin.directory.machine().topology().shards().cloned());
        if shards.first().is_some_and(|first| first.members().any(|node| node == me)) {
            return true;
        }
        let (owners, mut seen) = (shards.iter().map(|config| config.owner), BTreeSet::new());
        let ahead = owners.chain(self.members()).take_while(|&node| node != me);
        let ahead = Vec::from_iter(ahead.filter(|&node| seen.insert(node)));
        let Some((first, rest)) = ahead.split_at_checked(1) else { return true };
        for few in [first].into_iter().chain(rest.chunks(PEERS_AT_ONCE)) {
            if self.admin.saves.silent_among(few.iter().copied()).await.len() < few.len() {
                return false;
            }
        }
        true
    }

    fn answer(&self, question: &Question) -> Answer {
        let directory = &self.admin.directory;
        let events = |about| {
            let me = self.admin.links.id();
            directory.history().latest(EVENTS_OF_EACH_KIND, about, me, directory.machine().topology())
        };
        match question {
            Question::Vitals => {
                let has_working_disk = !self.admin.saves.disk().is_hung();
                let locked = self.admin.engines.version_locks.locked().unwrap_or_default();
                Answer::Vitals(Box::new(self.vitals()), events(About::Anything), has_working_disk, locked.0)
            }
            Question::Descriptions => Answer::Descriptions(self.descriptions.in_use()),
            Question::Requests(id, tenant) => Answer::Requests(self.own_requests(id, tenant.as_ref())),
            Question::Session(id) => {
                Answer::Session(self.admin.sessions.blocks_here(id), events(About::Session(id)))
            }
        }
    }

    fn vitals(&self) -> Vitals {
        let (status, counts) = (self.admin.status(), self.activity.counts());
        Vitals {
            ready: status.ready,
            capacity_bytes: status.capacity_bytes,
            used_bytes: status.used_bytes,
            disk_capacity_bytes: status.disk.capacity_bytes,
            disk_used_bytes: status.disk.used_bytes,
            troubled_drives: status.disk.failed_drives.max(status.disk.slow_drives),
            unsettled_shards: status.unsettled_shards,
            home_sessions: status.home_sessions,
            spare_sessions: status.spare_sessions,
            takeovers: status.takeovers,
            sent_bytes: status.sent_bytes,
            found_blocks: counts.session_blocks.found + counts.key_blocks.found,
            missed_blocks: [counts.session_blocks, counts.key_blocks]
                .iter()
                .map(|it| it.missed + it.shed)
                .sum(),
            hits: self.hits.by_model_and_tenant(&self.descriptions),
            turn_waits: counts.turn_waits,
            replicas: self.weights.replicas(),
        }
    }

    /// The answer of each of `nodes`, in order.
    async fn ask(&self, nodes: &[NodeId], question: Question) -> Vec<Option<Answer>> {
        let mut asked = Vec::new();
        for few in nodes.chunks(PEERS_AT_ONCE) {
            asked.extend(few.iter().map(|&node| {
                let (calls, question) = (self.calls.clone(), question.clone());
                spawn_local(async move { calls.call(node, question, Instant::now() + TIMEOUT).await?.ok() })
            }));
            sleep(PAUSE_BETWEEN_PEERS).await;
        }
        let mut answers = Vec::new();
        for call in asked {
            answers.push(call.await.ok().flatten());
        }
        answers
    }

    /// The coordinator's decisions, the newest first; none if it does not answer.
    async fn decisions(&self) -> impl Iterator<Item = Event> {
        let decisions = match self.policies.serve(PolicyRequest::Log, Instant::now() + TIMEOUT).await {
            Ok(PolicyResponse::Decisions(decisions)) => decisions,
            _ => Vec::new(),
        };
        decisions.into_iter().rev().map(|Decision { unix_ms, policy, action, reason, error }| {
            let (session, action) = match action {
                Action::MoveSession { session, to } => (Some(session), format!("move it to {to}")),
                other => (None, other.to_string()),
            };
            let failure = error.map(|error| format!(" (not done: {error})")).unwrap_or_default();
            let text = format!("the {policy} policy chose to {action}: {reason}{failure}");
            Event { unix_ms, kind: EventKind::Decision, session, text }
        })
    }
}

fn shard_view(config: &ShardConfig, topology: &Topology) -> ShardView {
    ShardView {
        shard: config.shard.to_string(),
        share: (f64::from(config.last.0 - config.shard.0.0) + 1.0) / (f64::from(u32::MAX) + 1.0),
        owner: name_of(config.owner, topology),
        backups: config.backups.iter().map(|&backup| name_of(backup, topology)).collect(),
        token: format!("{}.{}", config.token.generation, config.token.epoch),
    }
}

/// The newest `each` of every kind, the newest first.
fn newest(mut events: Vec<Event>, each: usize) -> Vec<Event> {
    events.sort_by_key(|event| std::cmp::Reverse(event.unix_ms));
    let mut seen = BTreeMap::<EventKind, usize>::new();
    events.retain(|event| *seen.entry(event.kind).and_modify(|count| *count += 1).or_insert(1) <= each);
    events
}
