//! Answers operators for the whole cluster, by asking the nodes concerned. It keeps no state.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use foldhash::HashSet;
use futures::stream::{self, StreamExt, TryStreamExt};
use serde::{Deserialize, Serialize};
use tensorkeel_catalog::{Catalog, Marked};
use tensorkeel_core::engine::{
    Erasure, NamespaceInfo, OperatorRequest, OperatorResponse, Retention, SessionInfo, Unlisted,
};
use tensorkeel_core::policy::Rules;
use tensorkeel_core::{
    Error, Member, Name, Namespace, NodeId, NodeKey, Result, SessionId, ShardConfig, ShardId, Slot, Stamp,
};
use tensorkeel_memory::Arena;
use tensorkeel_protocol::directory as machine;
use tensorkeel_protocol::state::{Command, Origin, Retaining, ShardState};
use tokio::time::{Instant, sleep, timeout};

use crate::directory::Directory;
use crate::engines::Engine;
use crate::peer_calls::Calls;
use crate::sessions::Sessions;
use crate::steering::drain::Drain;
use crate::steering::rules::Rulebook;
use crate::steering::tenants::Tenants;

const AT_ONCE: usize = 64;
const ETCD_PATIENCE: Duration = Duration::from_millis(250);
const RETRY_PAUSE: Duration = Duration::from_millis(50);
/// About how much of a listing goes into one answer, from all shards together.
const PAGE_BYTES: usize = 4 << 20;
/// What a listed session takes at most, beyond its names.
const ENTRY_BYTES: usize = 64;
const EVERYTHING: Unlisted = Unlisted { first: Slot(0), last: Slot(u32::MAX), after: None };

/// Sessions and chains, each with its incarnation.
type Listed = Vec<(SessionInfo, Stamp)>;

/// Both ends of operators' questions.
pub(crate) struct Operator {
    pub(crate) calls: Rc<Calls<Question, OperatorResponse>>,
    pub(crate) catalog: Catalog,
    pub(crate) arena: Arena,
    pub(crate) directory: Rc<Directory>,
    pub(crate) sessions: Rc<Sessions>,
    pub(crate) rules: Rc<Rulebook>,
    pub(crate) drain: Rc<Drain>,
    pub(crate) tenants: Rc<Tenants>,
}

/// What one node can answer for itself.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Question {
    /// No more than this many bytes of them.
    Sessions(ShardConfig, Option<Namespace>, Unlisted, usize),
    Retain(SessionId, Stamp, Retaining),
    Namespaces,
    Remains,
    Heirs(ShardConfig, Namespace),
    AcceptEvictions,
    /// Have this committed in all the slots of this configuration.
    Commit(ShardConfig, Box<Command>),
}

impl Operator {
    /// Starts to answer other nodes.
    pub(crate) fn start(self) -> Rc<Self> {
        let this = Rc::new(self);
        let operator = this.clone();
        this.calls.serve(move |question, deadline| operator.clone().answer(question, deadline));
        this
    }

    pub(crate) async fn serve(
        &self,
        engine: &Engine,
        request: OperatorRequest,
        deadline: Instant,
    ) -> Result<OperatorResponse> {
        match request {
            OperatorRequest::Sessions(namespace) => {
                self.page(namespace.as_ref(), &EVERYTHING, deadline).await.map(named)
            }
            OperatorRequest::MoreSessions(namespace, wanted) => {
                self.page(namespace.as_ref(), &wanted, deadline).await.map(named)
            }
            OperatorRequest::Retain(session, seen, retention) => {
                self.retain(&session, seen, retention, deadline).await
            }
            OperatorRequest::Namespaces => Ok(OperatorResponse::Namespaces(self.namespaces(deadline).await)),
            OperatorRequest::TenantQuotas(tenant, memory, disk) => {
                self.rules
                    .change_tenant(&tenant, |it| {
                        (it.memory_quota_bytes, it.disk_quota_bytes) = (memory, disk)
                    })
                    .await?;
                Ok(OperatorResponse::Done)
            }
            OperatorRequest::TenantRetention(_, Some(time)) if time.is_zero() || time.subsec_nanos() > 0 => {
                Err(Error::Invalid("a retention is one or more whole seconds".into()))
            }
            OperatorRequest::TenantRetention(tenant, time) => self
                .rules
                .change_tenant(&tenant, |it| it.retention = time)
                .await
                .map(|_| OperatorResponse::Done),
            OperatorRequest::Quota(namespace, Some(_)) if namespace.tenant().is_some() => {
                Err(Error::Invalid(
                    "a tenant has one quota for all its namespaces: see `tensorkeel tenants quota`".into(),
                ))
            }
            OperatorRequest::Quota(namespace, bytes) => {
                let set = |rules: &mut Rules| match bytes {
                    Some(bytes) => _ = rules.quotas.insert(namespace.clone(), bytes),
                    None => _ = rules.quotas.remove(&namespace),
                };
                self.rules.change(set).await.map(|_| OperatorResponse::Done)
            }
            OperatorRequest::PrepareDrop(namespace) => {
                // The puts of an engine that has been stopped may still be under way.
                let silent = self.sessions.recheck_everywhere(&namespace, deadline).await?;
                let listed = self.list(Some(&namespace), deadline).await?;
                engine.pin(Rc::new((namespace, listed, silent)), 0).map(OperatorResponse::Prepared)
            }
            OperatorRequest::Drop(pin) => {
                let prepared: Rc<(Namespace, Listed, BTreeSet<Name>)> = engine.pinned(pin)?;
                // A drop works without etcd, which alone knows of former members.
                let departed = Box::pin(timeout(ETCD_PATIENCE, self.catalog.departed()));
                let (dropped, departed) =
                    tokio::join!(self.drop(&prepared.0, &prepared.1, deadline), departed);
                let mut dropped = dropped?;
                let mut names = departed.ok().and_then(Result::ok).unwrap_or_default();
                names.extend(dropped.unreachable.into_iter().chain(prepared.2.clone()));
                dropped.unreachable = Vec::from_iter(names);
                Ok(OperatorResponse::Erased(dropped))
            }
            OperatorRequest::Tenants => self.tenants.list(deadline).await.map(OperatorResponse::Tenants),
            OperatorRequest::Erase(tenant) => {
                let free_listed = async || match self.list(Some(tenant.root()), deadline).await? {
                    listed if listed.is_empty() => {
                        self.commit_everywhere(Command::Flush, deadline).await.map(|()| None)
                    }
                    listed => {
                        self.drop(tenant.root(), &listed, deadline).await.map(|it| Some(it.freed_sessions))
                    }
                };
                let fence = async |rules| {
                    self.commit_everywhere(Command::Erase(tenant.clone(), rules), deadline).await
                };
                Box::pin(self.tenants.erase(&tenant, fence, free_listed, deadline))
                    .await
                    .map(OperatorResponse::Erased)
            }
            OperatorRequest::Drain(name, draining, as_of) => {
                match self.catalog.set_draining(&name, draining, as_of).await {
                    Ok(Marked::Done) => Ok(OperatorResponse::Done),
                    Ok(Marked::WrittenAt(revision)) => Ok(OperatorResponse::Revision(revision)),
                    Ok(Marked::NoMember) => Err(unknown(&name)),
                    Err(error) => Err(Error::Unconfirmed(error.to_string())),
                }
            }
            OperatorRequest::Remains(name) => self.ask(&name, Question::Remains, deadline).await,
            OperatorRequest::AcceptEvictions(name) => {
                self.ask(&name, Question::AcceptEvictions, deadline).await
            }
        }
    }

    async fn ask(&self, name: &Name, question: Question, deadline: Instant) -> Result<OperatorResponse> {
        let node = self.directory.machine().topology().member(NodeKey::of(name)).map(|member| member.id);
        let answer = self.calls.call(node.ok_or_else(|| unknown(name))?, question, deadline).await;
        answer.ok_or_else(|| Error::Unavailable(format!("{name} does not answer")))?
    }

    async fn answer(self: Rc<Self>, question: Question, deadline: Instant) -> Result<OperatorResponse> {
        match question {
            Question::Sessions(config, namespace, wanted, max_bytes) => {
                // A deposed owner cannot commit this entry. If its successor does, it hears of that.
                self.directory.commit(config.shard.0, Command::Fence, deadline, drop).await?;
                self.list_here(&config, namespace.as_ref(), &wanted, max_bytes)
            }
            Question::Heirs(config, namespace) => {
                self.directory.commit(config.shard.0, Command::Fence, deadline, drop).await?;
                self.heirs_here(&config, &namespace)
            }
            Question::Commit(config, command) => {
                self.directory.commit(config.shard.0, *command, deadline, drop).await?;
                owned_state(&self.directory.machine(), &config).map(|_| OperatorResponse::Done)
            }
            Question::Retain(session, epoch, retaining) => self
                .sessions
                .retain(&session, epoch, retaining, deadline)
                .await
                .map(|()| OperatorResponse::Done),
            Question::Namespaces => {
                let info = |(namespace, bytes)| NamespaceInfo {
                    namespace,
                    bytes,
                    most_bytes: bytes,
                    quota_bytes: None,
                };
                Ok(OperatorResponse::Namespaces(self.arena.namespaces().into_iter().map(info).collect()))
            }
            Question::Remains => Ok(OperatorResponse::Remains(self.drain.confirmed_remains(deadline).await)),
            Question::AcceptEvictions => {
                self.drain.accept_evictions(deadline).await.map(|()| OperatorResponse::Done)
            }
        }
    }

    /// Every session and chain that exists throughout the call, and perhaps some that come or go meanwhile.
    async fn list(&self, namespace: Option<&Namespace>, deadline: Instant) -> Result<Listed> {
        let (mut listed, mut unlisted) = (Vec::new(), vec![EVERYTHING]);
        while let Some(wanted) = unlisted.pop() {
            let (more, rest) = self.page(namespace, &wanted, deadline).await?;
            listed.extend(more);
            unlisted.extend(rest);
        }
        Ok(listed)
    }

    /// The first of `wanted` from each shard, and what is left.
    async fn page(
        &self,
        namespace: Option<&Namespace>,
        wanted: &Unlisted,
        deadline: Instant,
    ) -> Result<(Listed, Vec<Unlisted>)> {
        let overlap = |(first, last)| {
            let (first, last) = (wanted.first.max(first), wanted.last.min(last));
            (first <= last).then(|| Unlisted { first, last, after: wanted.after.clone() })
        };
        let ranges = Vec::from_iter(self.directory.machine().topology().spans().filter_map(overlap));
        let max_bytes = PAGE_BYTES / ranges.len().max(1);
        let pages =
            stream::iter(ranges).map(|range| self.page_of_range(range, namespace, max_bytes, deadline));
        let (listed, rest): (Vec<_>, Vec<_>) = pages.buffer_unordered(AT_ONCE).try_collect().await?;
        Ok((listed.into_iter().flatten().collect(), rest.concat()))
    }

    /// The same for the slots of one shard, however they change hands or are split meanwhile.
    async fn page_of_range(
        &self,
        range: Unlisted,
        namespace: Option<&Namespace>,
        max_bytes: usize,
        deadline: Instant,
    ) -> Result<(Listed, Vec<Unlisted>)> {
        let question = |config: &ShardConfig| {
            Question::Sessions(config.clone(), namespace.cloned(), range.clone(), max_bytes)
        };
        while Instant::now() < deadline {
            let config = self.directory.machine().topology().shard_at(range.first).cloned();
            if let Some(config) = config
                && let Some(Ok(OperatorResponse::Listed(listed, has_more))) =
                    self.calls.call(config.owner, question(&config), deadline).await
            {
                let after = listed.last().map(|(info, _)| info.session.clone()).or(range.after.clone());
                let more = has_more.then(|| Unlisted { last: range.last.min(config.last), after, ..range });
                let split_off =
                    (config.last < range.last).then(|| Unlisted { first: Slot(config.last.0 + 1), ..range });
                return Ok((listed, more.into_iter().chain(split_off).collect()));
            }
            sleep(RETRY_PAUSE).await;
        }
        Err(Error::Unavailable(format!("the owner of shard {} does not answer", ShardId(range.first))))
    }

    async fn commit_everywhere(&self, command: Command, deadline: Instant) -> Result<()> {
        let question = |config| Question::Commit(config, Box::new(command.clone()));
        self.list_shards(question, |_| Some(Vec::<()>::new()), deadline).await.map(drop)
    }

    /// What it can `take` from each owner's answer to `question`.
    async fn list_shards<T>(
        &self,
        question: impl Fn(ShardConfig) -> Question,
        take: fn(OperatorResponse) -> Option<Vec<T>>,
        deadline: Instant,
    ) -> Result<Vec<T>> {
        let spans = Vec::from_iter(self.directory.machine().topology().spans());
        let lists = stream::iter(spans).map(|span| self.list_range(span, &question, take, deadline));
        lists.buffer_unordered(AT_ONCE).try_concat().await
    }

    /// Lists the slots from `first` to `last`, however they change hands or are split meanwhile.
    async fn list_range<T>(
        &self,
        (first, last): (Slot, Slot),
        question: impl Fn(ShardConfig) -> Question,
        take: fn(OperatorResponse) -> Option<Vec<T>>,
        deadline: Instant,
    ) -> Result<Vec<T>> {
        let (mut next, mut sessions) = (first, Vec::new());
        while Instant::now() < deadline {
            let config = self.directory.machine().topology().shard_at(next).cloned();
            if let Some(config) = config
                && let Some(Ok(answer)) =
                    self.calls.call(config.owner, question(config.clone()), deadline).await
                && let Some(more) = take(answer)
            {
                sessions.extend(more);
                if config.last >= last {
                    return Ok(sessions);
                }
                next = Slot(config.last.0 + 1);
            } else {
                sleep(RETRY_PAUSE).await;
            }
        }
        Err(Error::Unavailable(format!("the owner of shard {} does not answer", ShardId(first))))
    }

    fn list_here(
        &self,
        config: &ShardConfig,
        namespace: Option<&Namespace>,
        wanted: &Unlisted,
        max_bytes: usize,
    ) -> Result<OperatorResponse> {
        let directory = self.directory.machine();
        let name = |node: NodeId| {
            directory
                .topology()
                .member(node.key)
                .filter(|member| member.id == node)
                .map(|member| &member.name)
        };
        let (state, owner) =
            (owned_state(&directory, config)?, name(config.owner).ok_or_else(changed_hands)?);
        let sessions = state.sessions_after(wanted.after.clone()).filter(|(id, _)| {
            namespace.is_none_or(|it| it.covers(&id.namespace))
                && (wanted.first..=wanted.last).contains(&id.slot())
        });
        let infos = sessions.map(|(id, session)| {
            (
                SessionInfo {
                    session: id.clone(),
                    home: name(session.home).cloned(),
                    owner: owner.clone(),
                    blocks: session.len,
                    bytes: session.chunks.iter().map(|chunk| u64::from(chunk.bytes)).sum(),
                    retention: session.retention,
                },
                session.incarnation,
            )
        });
        let mut bytes = 0;
        let listed = Vec::from_iter(infos.take_while(|(info, _)| {
            bytes += listed_bytes(info);
            bytes <= max_bytes
        }));
        Ok(OperatorResponse::Listed(listed, bytes > max_bytes))
    }

    fn heirs_here(&self, config: &ShardConfig, namespace: &Namespace) -> Result<OperatorResponse> {
        let directory = self.directory.machine();
        let state = owned_state(&directory, config)?;
        let chains =
            state.sessions().filter(|(id, _)| id.as_chain().is_some() && namespace.covers(&id.namespace));
        let heirs =
            chains.filter_map(|(id, it)| it.origin.map(|origin| (id.clone(), it.incarnation, origin.get())));
        Ok(OperatorResponse::Heirs(heirs.collect()))
    }

    async fn retain(
        &self,
        id: &SessionId,
        seen: Option<Stamp>,
        retention: Retention,
        deadline: Instant,
    ) -> Result<OperatorResponse> {
        if id.is_recovered() {
            return Err(Error::Invalid(format!(
                "{id} has a name that is reserved for blocks that were recovered"
            )));
        }
        loop {
            let record = self.sessions.look_up(id, deadline).await?;
            if seen != Some(record.retained_at) {
                return Ok(OperatorResponse::RetainedAt(record.retained_at));
            }
            let is_home_dead = self.is_proved_dead(record.home, deadline).await;
            let retaining = Retaining { retention, replaces: record.retained_at, is_home_dead };
            let answer = if is_home_dead {
                let outcome = self.sessions.retain(id, record.epoch, retaining, deadline).await;
                Some(outcome.map(|()| OperatorResponse::Done))
            } else {
                let question = Question::Retain(id.clone(), record.epoch, retaining);
                self.calls.call(record.home, question, deadline).await
            };
            match answer {
                // The record has changed, so there is nothing to wait for.
                Some(Err(Error::Moved(_))) if Instant::now() + RETRY_PAUSE < deadline => {}
                Some(outcome) => return outcome,
                None => return Err(Error::Unconfirmed(format!("the home of {id} does not answer"))),
            }
        }
    }

    /// One that this node has never heard of has either just joined, or left before this node began. Only etcd knows which.
    async fn is_proved_dead(&self, node: NodeId, deadline: Instant) -> bool {
        if self.directory.machine().topology().is_proved_dead(node) {
            return true;
        }
        let is_member = self.directory.machine().topology().member(node.key).is_some();
        let patience = deadline.saturating_duration_since(Instant::now()) / 2;
        !is_member && matches!(Box::pin(timeout(patience, self.catalog.has_ended(node))).await, Ok(Ok(true)))
    }

    async fn namespaces(&self, deadline: Instant) -> Vec<NamespaceInfo> {
        let quotas = self.rules.current().quotas;
        let unused = |namespace: &Namespace| NamespaceInfo {
            namespace: namespace.clone(),
            bytes: 0,
            most_bytes: 0,
            quota_bytes: quotas.get(namespace).copied(),
        };
        let mut totals: BTreeMap<_, _> =
            quotas.keys().map(|namespace| (namespace.clone(), unused(namespace))).collect();
        for answer in self.ask_all(Question::Namespaces, deadline).await {
            let OperatorResponse::Namespaces(infos) = answer else { continue };
            for NamespaceInfo { namespace, bytes, .. } in infos {
                let total = totals.entry(namespace).or_insert_with_key(unused);
                (total.bytes, total.most_bytes) = (total.bytes + bytes, total.most_bytes.max(bytes));
            }
        }
        totals.into_values().collect()
    }

    /// Frees chains too. A node that is cut off serves their blocks by key, marked stale, until it is back.
    async fn drop(&self, namespace: &Namespace, listed: &Listed, deadline: Instant) -> Result<Erasure> {
        let partly = |error| Error::Unconfirmed(format!("{namespace} is partly dropped: {error}"));
        let mut due =
            Vec::from_iter(listed.iter().map(|(info, incarnation)| (info.session.clone(), *incarnation)));
        while !due.is_empty() {
            let frees = stream::iter(&due).map(async |(session, incarnation)| {
                self.sessions.free_incarnation(session, Some(*incarnation), deadline).await.map(drop)
            });
            frees.buffer_unordered(AT_ONCE).try_collect::<()>().await.map_err(partly)?;
            due = self.heirs(namespace, &due, deadline).await.map_err(partly)?;
        }
        // Also if nothing was listed: this may repeat a drop that got no further than its frees.
        self.commit_everywhere(Command::Flush, deadline).await.map_err(partly)?;
        let silent = self.sessions.recheck_everywhere(namespace, deadline).await.map_err(partly)?;
        let freed_sessions = listed.iter().filter(|(info, _)| is_named(info)).count() as u64;
        Ok(Erasure { freed_sessions, unreachable: Vec::from_iter(silent), unreached_folders: Vec::new() })
    }

    /// The chains that have branched from those that were `freed`, and so would keep their blocks. No other can any more.
    async fn heirs(
        &self,
        namespace: &Namespace,
        freed: &[(SessionId, Stamp)],
        deadline: Instant,
    ) -> Result<Vec<(SessionId, Stamp)>> {
        let origin =
            |(id, incarnation): &(SessionId, _)| Some(Origin::of(id.as_chain()?, *incarnation).get());
        let origins: HashSet<_> = freed.iter().filter_map(origin).collect();
        if origins.is_empty() {
            return Ok(Vec::new());
        }
        let question = |config| Question::Heirs(config, namespace.clone());
        let take = |answer| if let OperatorResponse::Heirs(heirs) = answer { Some(heirs) } else { None };
        let all = self.list_shards(question, take, deadline).await?;
        let heirs = all.into_iter().filter(|(.., origin)| origins.contains(origin));
        Ok(heirs.map(|(chain, incarnation, _)| (chain, incarnation)).collect())
    }

    /// The answers of all the members that give one.
    async fn ask_all(&self, question: Question, deadline: Instant) -> Vec<OperatorResponse> {
        let members: Vec<_> =
            self.directory.machine().topology().members().map(|Member { id, .. }| *id).collect();
        let answers = stream::iter(members).map(|node| self.calls.call(node, question.clone(), deadline));
        answers.buffer_unordered(AT_ONCE).filter_map(async |answer| answer?.ok()).collect().await
    }
}

/// The committed state of a shard, unless it has changed hands or been split since `config`.
fn owned_state<'a>(directory: &'a machine::Directory, config: &ShardConfig) -> Result<&'a ShardState> {
    let is_current = directory.topology().shard_at(config.shard.0) == Some(config);
    directory.state_at(config.shard.0).filter(|_| is_current).ok_or_else(changed_hands)
}

fn changed_hands() -> Error {
    Error::Moved("the shard has changed hands".into())
}

fn named((listed, rest): (Listed, Vec<Unlisted>)) -> OperatorResponse {
    OperatorResponse::Sessions(listed.into_iter().map(|(info, _)| info).filter(is_named).collect(), rest)
}

fn listed_bytes(SessionInfo { session, home, owner, .. }: &SessionInfo) -> usize {
    let names = [&session.name, owner].into_iter().chain(home).map(Name::as_str);
    ENTRY_BYTES + session.namespace.0.as_str().len() + names.map(str::len).sum::<usize>()
}

/// A recovered list counts too, or else freeing all that is listed would leave it.
fn is_named(info: &SessionInfo) -> bool {
    info.session.as_chain().is_none()
}

fn unknown(name: &Name) -> Error {
    Error::Invalid(format!("the cluster has no node called {name:?}"))
}
