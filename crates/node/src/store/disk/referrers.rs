//! A holder that has been away asks its siblings for which sessions they keep some chunks, before it erases those.
//!
//! It has not heard of the forks that were made meanwhile. Their parents may have been freed or cut since.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use futures::future::join_all;
use tensorkeel_core::{ChunkId, NodeId, Stripe};
use tensorkeel_protocol::disk::{Reference, members};
use tensorkeel_transport::{Channel, Links};
use tokio::task::yield_now;
use tokio::time::Instant;

use super::holder::Holder;
use crate::directory::Directory;
use crate::peer_calls::Calls;

const TIMEOUT: Duration = Duration::from_secs(2);
/// The most chunks in one question, and the most references in its answer.
const MAX_CHUNKS: usize = 1 << 16;
/// One living session keeps a chunk, and the siblings' next round tells of the others.
const MAX_PER_CHUNK: u32 = 16;
/// How many sessions are looked at before other tasks get their turn.
const SESSIONS_AT_ONCE: usize = 128;

type Answer = Vec<(ChunkId, Reference)>;

/// Both ends of that question.
pub(super) struct Referrers {
    me: NodeId,
    directory: Rc<Directory>,
    calls: Rc<Calls<Vec<ChunkId>, Answer>>,
}

impl Referrers {
    pub(super) fn start(links: Rc<Links>, directory: Rc<Directory>, holder: Arc<Holder>) -> Self {
        let (me, calls) = (links.id(), Calls::new(links, Channel::Referrers));
        calls.serve(move |chunks, deadline| {
            let holder = holder.clone();
            async move { Ok(answer(&holder, chunks, deadline).await) }
        });
        Self { me, directory, calls }
    }

    /// What the siblings that answer in time have. Those sessions may have been freed too.
    pub(super) async fn ask(&self, chunks: BTreeMap<Stripe, Vec<ChunkId>>) -> Answer {
        let mut questions = BTreeMap::<_, Vec<ChunkId>>::new();
        for (stripe, chunks) in chunks {
            for member in members(self.directory.machine().topology(), stripe) {
                questions.entry(member.id).or_default().extend(&chunks);
            }
        }
        questions.remove(&self.me);
        let deadline = Instant::now() + TIMEOUT;
        let parts =
            questions.iter().flat_map(|(node, all)| all.chunks(MAX_CHUNKS).map(move |it| (*node, it)));
        let answers =
            join_all(parts.map(|(node, chunks)| self.calls.call(node, chunks.into(), deadline))).await;
        answers.into_iter().flatten().flatten().flatten().collect()
    }
}

async fn answer(holder: &Holder, mut chunks: Vec<ChunkId>, deadline: Instant) -> Answer {
    chunks.truncate(MAX_CHUNKS);
    holder.look(|it| chunks.retain(|chunk| it.stored(*chunk).next().is_some()));
    let mut counts = HashMap::from_iter(chunks.into_iter().map(|chunk| (chunk, 0)));
    let (mut answer, mut last) = (Vec::new(), None);
    while !counts.is_empty() && answer.len() < MAX_CHUNKS && Instant::now() < deadline {
        last = holder.look(|references| {
            let sessions = Vec::from_iter(references.sessions(last.as_ref()).take(SESSIONS_AT_ONCE));
            for (stored, reference) in sessions.iter().flat_map(|it| references.of_session(it)) {
                if let Some(count) = counts.get_mut(&stored.id.chunk).filter(|it| **it < MAX_PER_CHUNK) {
                    *count += 1;
                    answer.push((stored.id.chunk, reference));
                }
            }
            sessions.last().copied().cloned()
        });
        if last.is_none() {
            break;
        }
        yield_now().await;
    }
    answer
}
