//! Answers operators for the whole cluster, by asking the nodes concerned. It keeps no state.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use futures::stream::{self, StreamExt, TryStreamExt};
use serde::{Deserialize, Serialize};
use tensorkeel_catalog::Catalog;
use tensorkeel_core::engine::{NamespaceInfo, OperatorRequest, OperatorResponse, Retention, SessionInfo};
use tensorkeel_core::policy::Rules;
use tensorkeel_core::{
    Error, Member, Name, Namespace, NodeId, NodeKey, Result, SessionId, ShardConfig, Slot, Stamp,
};
use tensorkeel_memory::Arena;
use tensorkeel_protocol::state::Command;
use tokio::time::{Instant, sleep};

use crate::directory::Directory;
use crate::engines::Engine;
use crate::peer_calls::Calls;
use crate::sessions::Sessions;
use crate::steering::drain::Drain;
use crate::steering::rules::Rulebook;

const AT_ONCE: usize = 64;
const RETRY_PAUSE: Duration = Duration::from_millis(50);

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
}

/// What one node can answer for itself.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Question {
    Sessions(ShardConfig, Option<Namespace>),
    Retain(SessionId, Stamp, Retention),
    Namespaces,
    Remains,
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
                self.list(namespace.as_ref(), deadline).await.map(named).map(OperatorResponse::Sessions)
            }
            OperatorRequest::Retain(session, incarnation, retention) => {
                self.retain(&session, incarnation, retention, deadline).await
            }
            OperatorRequest::Namespaces => Ok(OperatorResponse::Namespaces(self.namespaces(deadline).await)),
            OperatorRequest::Quota(namespace, bytes) => {
                let set = |rules: &mut Rules| match bytes {
                    Some(bytes) => _ = rules.quotas.insert(namespace.clone(), bytes),
                    None => _ = rules.quotas.remove(&namespace),
                };
                self.rules.change(set).await.map(|_| OperatorResponse::Done)
            }
            OperatorRequest::PrepareDrop(namespace) => {
                let listed: Rc<Listed> = Rc::new(self.list(Some(&namespace), deadline).await?);
                engine.pin(listed, 0).map(OperatorResponse::Prepared)
            }
            OperatorRequest::Drop(pin) => {
                let listed: Rc<Listed> = engine.pinned(pin)?;
                self.drop(&listed, deadline).await.map(OperatorResponse::Freed)
            }
            OperatorRequest::Drain(name, draining) => {
                match self.catalog.set_draining(&name, draining).await {
                    Ok(true) => Ok(OperatorResponse::Done),
                    Ok(false) => Err(unknown(&name)),
                    Err(error) => Err(Error::Unconfirmed(error.to_string())),
                }
            }
            OperatorRequest::Remains(name) => {
                let node =
                    self.directory.machine().topology().member(NodeKey::of(&name)).map(|member| member.id);
                let answer =
                    self.calls.call(node.ok_or_else(|| unknown(&name))?, Question::Remains, deadline).await;
                answer.ok_or_else(|| Error::Unavailable(format!("{name} does not answer")))?
            }
        }
    }

    async fn answer(self: Rc<Self>, question: Question, deadline: Instant) -> Result<OperatorResponse> {
        match question {
            Question::Sessions(config, namespace) => {
                // A deposed owner cannot commit this entry, which changes nothing. If its successor does, it hears of that.
                self.directory.commit(config.shard.0, Command::Cancel(None), deadline, drop).await?;
                self.list_here(&config, namespace.as_ref())
            }
            Question::Retain(session, incarnation, retention) => self
                .sessions
                .retain(&session, incarnation, retention, deadline)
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
        }
    }

    /// Every session and chain that exists throughout the call, and perhaps some that come or go meanwhile.
    async fn list(&self, namespace: Option<&Namespace>, deadline: Instant) -> Result<Listed> {
        let shards: Vec<_> = self.directory.machine().topology().shards().cloned().collect();
        let lists = stream::iter(&shards).map(|config| self.list_range(config, namespace, deadline));
        lists.buffer_unordered(AT_ONCE).try_concat().await
    }

    /// Lists the slots of `range`, however they change hands or are split meanwhile.
    async fn list_range(
        &self,
        range: &ShardConfig,
        namespace: Option<&Namespace>,
        deadline: Instant,
    ) -> Result<Listed> {
        let (mut next, mut sessions) = (range.shard.0, Vec::new());
        while Instant::now() < deadline {
            let config = self.directory.machine().topology().shard_at(next).cloned();
            if let Some(config) = config
                && let Some(Ok(OperatorResponse::Listed(more))) = self
                    .calls
                    .call(config.owner, Question::Sessions(config.clone(), namespace.cloned()), deadline)
                    .await
            {
                sessions.extend(more);
                if config.last >= range.last {
                    return Ok(sessions);
                }
                next = Slot(config.last.0 + 1);
            } else {
                sleep(RETRY_PAUSE).await;
            }
        }
        Err(Error::Unavailable(format!("the owner of shard {} does not answer", range.shard)))
    }

    fn list_here(&self, config: &ShardConfig, namespace: Option<&Namespace>) -> Result<OperatorResponse> {
        let directory = self.directory.machine();
        let name = |node: NodeId| {
            directory
                .topology()
                .member(node.key)
                .filter(|member| member.id == node)
                .map(|member| &member.name)
        };
        let is_current = directory.topology().shard_at(config.shard.0) == Some(config);
        let (state, owner) = (directory.state_at(config.shard.0).filter(|_| is_current), name(config.owner));
        let (state, owner) =
            state.zip(owner).ok_or_else(|| Error::Moved("the shard has changed hands".into()))?;
        let sessions =
            state.sessions().filter(|(id, _)| namespace.is_none_or(|wanted| id.namespace == *wanted));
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
        Ok(OperatorResponse::Listed(infos.collect()))
    }

    async fn retain(
        &self,
        id: &SessionId,
        incarnation: Option<Stamp>,
        retention: Retention,
        deadline: Instant,
    ) -> Result<OperatorResponse> {
        loop {
            let record = self.sessions.look_up(id, deadline).await?;
            if incarnation != Some(record.incarnation) {
                return Ok(OperatorResponse::Incarnation(record.incarnation));
            }
            let home = record.home;
            if self.directory.machine().topology().is_proved_dead(home) {
                return Err(Error::Moved(format!("the home of {id} has died: open it again")));
            }
            match self
                .calls
                .call(home, Question::Retain(id.clone(), record.incarnation, retention), deadline)
                .await
            {
                Some(Err(Error::Moved(_))) if Instant::now() + RETRY_PAUSE < deadline => {
                    sleep(RETRY_PAUSE).await
                }
                Some(outcome) => return outcome,
                None => return Err(Error::Unconfirmed(format!("the home of {id} does not answer"))),
            }
        }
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

    /// Frees chains too. A node that does not hear of that serves its blocks by key until it does.
    async fn drop(&self, listed: &Listed, deadline: Instant) -> Result<u64> {
        let frees = stream::iter(listed).map(async |(SessionInfo { session, .. }, incarnation)| {
            let partly =
                |error| Error::Unconfirmed(format!("{} is partly dropped: {error}", session.namespace));
            self.sessions
                .free_incarnation(session, Some(*incarnation), deadline)
                .await
                .map(drop)
                .map_err(partly)
        });
        frees.buffer_unordered(AT_ONCE).try_collect::<()>().await?;
        Ok(listed.iter().filter(|(info, _)| is_named(info)).count() as u64)
    }

    /// The answers of all the members that give one.
    async fn ask_all(&self, question: Question, deadline: Instant) -> Vec<OperatorResponse> {
        let members: Vec<_> =
            self.directory.machine().topology().members().map(|Member { id, .. }| *id).collect();
        let answers = stream::iter(members).map(|node| self.calls.call(node, question.clone(), deadline));
        answers.buffer_unordered(AT_ONCE).filter_map(async |answer| answer?.ok()).collect().await
    }
}

fn named(listed: Listed) -> Vec<SessionInfo> {
    listed.into_iter().map(|(info, _)| info).filter(is_named).collect()
}

fn is_named(info: &SessionInfo) -> bool {
    info.session.as_chain().is_none()
}

fn unknown(name: &Name) -> Error {
    Error::Invalid(format!("the cluster has no node called {name:?}"))
}
