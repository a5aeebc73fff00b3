//! Finds a session's blocks while its shard cannot confirm them, for a turn that has fallen back.
//!
//! The list comes from the copy here, from any member of the shard's group that still answers, and from the home that
//! this names. Each was committed once and may be out of date, so each block must have the key that is asked for.
//! No copy of the session changes, and what is fetched is not indexed by key: no call but this one can come upon it.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use serde::{Deserialize, Serialize};
use tensorkeel_core::engine::{Query, View};
use tensorkeel_core::{ChunkRef, KeyHash, NodeId, Result, SessionId};
use tensorkeel_protocol::copies::Role;
use tensorkeel_protocol::residency::Class;
use tensorkeel_protocol::state::Holder;
use tensorkeel_transport::{Channel, Links};
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep_until, timeout_at};

use super::search::accepted;
use crate::directory::Directory;
use crate::engines::Engine;
use crate::peer_calls::Calls;
use crate::sessions::{Part, Sessions};
use crate::store::{Arrival, Cached, FetchError, Purpose, Store, Want};

/// How long those who are asked for a list are waited for.
const LIST_TIMEOUT: Duration = Duration::from_millis(250);
/// How long fetched chunks stay for the session's next turn. The directory does not know of them, so no free would.
const LIFETIME: Duration = Duration::from_secs(30);

/// Both ends of such reads.
pub(crate) struct StaleReads {
    me: NodeId,
    directory: Rc<Directory>,
    store: Rc<Store>,
    sessions: Rc<Sessions>,
    lists: Rc<Calls<Question, Option<List>>>,
    kept: RefCell<HashMap<SessionId, Kept>>,
}

#[derive(Clone, Serialize, Deserialize)]
enum Question {
    /// What a replica of the session's shard has applied.
    Record(SessionId),
    /// What the node's copy lists. A home knows of its last append before a backup does.
    Copy(SessionId),
}

#[derive(PartialEq, Serialize, Deserialize)]
struct List {
    chunks: Vec<ChunkRef>,
    home: NodeId,
    holders: Vec<Holder>,
    /// It is the copy of a node that takes itself for the home.
    is_at_home: bool,
}

struct Kept {
    until: Instant,
    _chunks: Vec<Cached>,
}

/// One read under way.
struct Reading<'a> {
    store: &'a Store,
    session: Arc<SessionId>,
    query: &'a Query,
    purpose: Purpose,
    /// The next block was not worth waiting for.
    is_shed: bool,
    /// How many blocks have been found.
    len: u32,
    parts: Vec<Part>,
    references: Vec<Cached>,
}

impl StaleReads {
    pub(crate) fn start(
        links: Rc<Links>,
        directory: Rc<Directory>,
        store: Rc<Store>,
        sessions: Rc<Sessions>,
    ) -> Rc<Self> {
        let (me, lists) = (links.id(), Calls::new(links, Channel::Lists));
        let this = Rc::new(Self { me, directory, store, sessions, lists, kept: RefCell::default() });
        let reads = this.clone();
        this.lists.serve(move |question, _| std::future::ready(Ok(reads.answer(question))));
        this
    }

    /// The longest prefix of `query` that `session` is known to have listed, and that can be had by `deadline`.
    pub(crate) async fn resolve(
        self: &Rc<Self>,
        engine: &Engine,
        session: SessionId,
        query: &Query,
        purpose: Purpose,
        deadline: Instant,
    ) -> Result<View> {
        let (parts, references) = Default::default();
        let owner = Arc::new(session.clone());
        let mut reading = Reading {
            store: &self.store,
            session: owner,
            query,
            purpose,
            is_shed: false,
            len: 0,
            parts,
            references,
        };
        let search = self.search(&session, &mut reading);
        // What has been found by then is still a prefix.
        drop(timeout_at(deadline, search).await);
        let Reading { len, parts, references, is_shed: shed, .. } = reading;
        self.store.memory().touch(&session, references.iter());
        self.store.memory().note_read(references.iter());
        self.sessions.note_use(&session);
        self.keep(session, references);
        Ok(View { missed: query.keys.len() as u32 - len, shed, stale: true, ..engine.view(parts, ())? })
    }

    async fn search(&self, session: &SessionId, reading: &mut Reading<'_>) -> Option<()> {
        reading.follow(self.sessions.locate(session, |_, _| true)).await?;
        let group = Vec::from_iter(self.directory.machine().topology().shard_at(session.slot())?.members());
        let is_member = group.contains(&self.me);
        let ask = |node| self.ask(node, Question::Record(session.clone()));
        let mut records = FuturesUnordered::from_iter(group.into_iter().map(ask));
        let (mut tried, mut has_met_home) = (Vec::new(), false);
        // A backup may be behind, and name a former home. Most turns ask for more than any list has, though. So
        // members that are silent are waited for only as long as no home has answered with a copy.
        loop {
            let next = if has_met_home { records.next().now_or_never()? } else { records.next().await };
            let Some(record) = next?.filter(|record| !tried.contains(record)) else { continue };
            reading.follow(record.wants(self.me)).await?;
            if tried.iter().all(|earlier: &List| earlier.home != record.home)
                && let Some(copy) = self.ask(record.home, Question::Copy(session.clone())).await
            {
                // A backup that is behind may have missed the news of its own session's move too.
                has_met_home |= copy.is_at_home && (record.home != self.me || !is_member);
                reading.follow(copy.wants(self.me)).await?;
            }
            tried.push(record);
        }
    }

    async fn ask(&self, node: NodeId, question: Question) -> Option<List> {
        let deadline = Instant::now() + self.directory.patience_with(node, LIST_TIMEOUT);
        self.lists.call(node, question, deadline).await?.ok()?
    }

    fn answer(&self, question: Question) -> Option<List> {
        match question {
            Question::Record(session) => {
                let machine = self.directory.machine();
                let record = machine.state_at(session.slot())?.session(&session)?;
                Some(List {
                    chunks: record.chunks.clone(),
                    home: record.home,
                    holders: record.holders.clone(),
                    is_at_home: false,
                })
            }
            Question::Copy(session) => {
                // The turn's own host may have no copy to note it in.
                self.sessions.note_use(&session);
                let chunks = self.sessions.locate(&session, |_, _| true).into_iter().map(|want| want.chunk);
                let is_at_home = self.sessions.role(&session) == Some(Role::Home);
                Some(List { chunks: chunks.collect(), home: self.me, holders: Vec::new(), is_at_home })
            }
        }
    }

    fn keep(self: &Rc<Self>, session: SessionId, chunks: Vec<Cached>) {
        let kept = Kept { until: Instant::now() + LIFETIME, _chunks: chunks };
        if self.kept.borrow_mut().insert(session.clone(), kept).is_some() {
            return;
        }
        let this = self.clone();
        spawn_local(async move {
            while let until = { this.kept.borrow()[&session].until }
                && until > Instant::now()
            {
                sleep_until(until).await;
            }
            this.kept.borrow_mut().remove(&session);
        });
    }
}

impl List {
    fn wants(&self, me: NodeId) -> Vec<Want> {
        let mut position = 0u32;
        let wants = self.chunks.iter().map(|&chunk| {
            let holders = self.holders.iter().rev().filter(|holder| holder.blocks > position);
            let nodes = std::iter::once(self.home).chain(holders.map(|holder| holder.node));
            let sources = nodes.filter(|node| node.key != me.key).collect();
            position = position.saturating_add(chunk.blocks);
            Want { chunk, sources }
        });
        wants.collect()
    }
}

impl Reading<'_> {
    /// Goes on through a list of the session's chunks. `None` if nothing is left to look for.
    async fn follow(&mut self, list: Vec<Want>) -> Option<()> {
        self.take(list).await;
        (!self.is_shed && (self.len as usize) < self.query.keys.len()).then_some(())
    }

    /// Takes chunks for as long as they are what is asked for.
    async fn take(&mut self, list: Vec<Want>) {
        let (memory, mut end) = (self.store.memory(), 0u32);
        let (mut chunks, mut absent) = (Vec::new(), Vec::new());
        for want in list {
            let start = end;
            end = end.saturating_add(want.chunk.blocks);
            let key = self.query.keys.get(start as usize);
            if key.is_none_or(|key| KeyHash::of(key.as_bytes()) != want.chunk.first_key) {
                break;
            }
            if end > self.len {
                let reference = memory.refer(&self.session, want.chunk, Class::Spare);
                let here = reference.get();
                absent.extend(here.is_none().then_some(want));
                chunks.push((start, end, here));
                self.references.push(reference);
            }
        }
        let blocks = chunks.iter().map(|(start, end, here)| (end - start, here.is_some()));
        let mut arrivals =
            self.store.fetch(&self.session.namespace, absent, blocks, self.purpose).into_iter();
        for (start, end, here) in chunks {
            let arrival = here.map(|chunk| Arrival::ready(Ok(chunk))).or_else(|| arrivals.next());
            let outcome = arrival.expect("each absent chunk was wanted").wait().await;
            self.is_shed = matches!(outcome, Err(FetchError::Shed));
            let Ok(chunk) = outcome else { return };
            let first = self.len - start;
            let count = accepted(self.query, self.len, &chunk, first..end - start);
            self.parts.extend((count > 0).then_some((chunk, first..first + count)));
            self.len += count;
            if self.len < end {
                return;
            }
        }
    }
}
