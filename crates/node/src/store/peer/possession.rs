//! Asks another node whether it has any or all of some chunks, and tells its "no" from its silence.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use tensorkeel_core::{ChunkId, ChunkRef, NodeId};
use tensorkeel_transport::{Channel, Links};
use tokio::time::{Instant, sleep};

use super::Fetcher;
use crate::peer_calls::Calls;
use crate::store::Memory;

const TICK: Duration = Duration::from_millis(50);
/// Half a second. It is counted in ticks, so that a pause of this node is not blamed on the other.
const SILENT_TICKS: u32 = 10;
/// For how long a node that has not answered is not asked.
const SILENCE_MEMORY: Duration = Duration::from_secs(3);
/// The ticks end a call long before this.
const CALL_TIMEOUT: Duration = Duration::from_secs(3600);
const MAX_CHUNKS: usize = 4096;

/// Some chunks, each with its size.
type Question = Vec<(ChunkId, u32)>;

/// What a node has of some chunks, from least to most.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Possession {
    /// It has said that it has none.
    Lacks,
    /// It has not answered, or is fetching one itself.
    Unknown,
    /// It keeps at least one.
    Has,
}

/// Both ends of that question.
pub(in crate::store) struct Possessions {
    fetcher: Rc<Fetcher>,
    calls: Rc<Calls<Question, Vec<Possession>>>,
    silent_until: RefCell<HashMap<NodeId, Instant>>,
}

impl Possessions {
    pub(in crate::store) fn start(links: Rc<Links>, memory: Rc<Memory>, fetcher: Rc<Fetcher>) -> Self {
        let (calls, promises) = (Calls::new(links, Channel::Possession), fetcher.promises().clone());
        calls.serve(move |chunks: Question, _| {
            // If an engine has lied about versions, a chunk may have a namesake of another size, which no fetch accepts.
            let possession = |(id, bytes)| match memory.keeps(id, bytes) {
                true => Possession::Has,
                false if promises.is_pending(id) => Possession::Unknown,
                false => Possession::Lacks,
            };
            std::future::ready(Ok(chunks.into_iter().take(MAX_CHUNKS).map(possession).collect()))
        });
        Self { fetcher, calls, silent_until: RefCell::default() }
    }

    /// The most that `node` has of any of `chunks`.
    pub(in crate::store) async fn ask(&self, node: NodeId, chunks: &[ChunkRef]) -> Possession {
        let mut most = Possession::Lacks;
        for part in chunks.chunks(MAX_CHUNKS) {
            let Some(answer) = self.ask_part(node, part).await else { return Possession::Unknown };
            most = answer.into_iter().fold(most, Possession::max);
            if most == Possession::Has {
                break;
            }
        }
        most
    }

    pub(in crate::store) async fn has_all(&self, node: NodeId, chunks: &[ChunkRef]) -> bool {
        for part in chunks.chunks(MAX_CHUNKS) {
            if self.ask_part(node, part).await != Some(vec![Possession::Has; part.len()]) {
                return false;
            }
        }
        true
    }

    async fn ask_part(&self, node: NodeId, chunks: &[ChunkRef]) -> Option<Vec<Possession>> {
        let was_silent = self.silent_until.borrow().get(&node).is_some_and(|until| *until > Instant::now());
        if was_silent || self.fetcher.is_shunned(node) {
            return None;
        }
        let answer = self.call(node, chunks).await;
        let (mut silent, now) = (self.silent_until.borrow_mut(), Instant::now());
        silent.retain(|other, until| *until > now && *other != node);
        match answer {
            // A fetch from it may follow.
            Some(_) => self.fetcher.plan.borrow_mut().pardon(node),
            None => _ = silent.insert(node, now + SILENCE_MEMORY),
        }
        answer
    }

    async fn call(&self, node: NodeId, chunks: &[ChunkRef]) -> Option<Vec<Possession>> {
        let calls = async {
            let question = chunks.iter().map(|chunk| (chunk.id, chunk.bytes)).collect();
            self.calls.call(node, question, Instant::now() + CALL_TIMEOUT).await?.ok()
        };
        let silence = async {
            for _ in 0..SILENT_TICKS {
                sleep(TICK).await;
            }
        };
        tokio::select! {
            biased;
            answer = calls => answer,
            () = silence => None,
        }
    }
}
