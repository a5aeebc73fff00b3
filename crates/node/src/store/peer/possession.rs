//! Asks another node whether it has any of some chunks, and tells its "no" from its silence.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use tensorkeel_core::{ChunkId, NodeId};
use tensorkeel_transport::{Channel, Links};
use tokio::time::{Instant, sleep};

use super::Fetcher;
use crate::peer_calls::Calls;
use crate::store::Memory;

const TICK: Duration = Duration::from_millis(50);
/// Half a second. It is counted in ticks, so that a pause of this node is not blamed on the other.
const SILENT_TICKS: u32 = 10;
/// For how long those who ask only once do not ask a node that has not answered.
const SILENCE_MEMORY: Duration = Duration::from_secs(3);
/// The ticks end a call long before this.
const CALL_TIMEOUT: Duration = Duration::from_secs(3600);
const MAX_CHUNKS: usize = 4096;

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

/// How hard a node that does not answer is asked.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Patience {
    /// Once, unless it has just been silent.
    Once,
    /// Again and again for half a second, even if it refuses connections. That may be a firewall's doing.
    Full,
}

/// Both ends of that question.
pub(in crate::store) struct Possessions {
    fetcher: Rc<Fetcher>,
    calls: Rc<Calls<Vec<ChunkId>, Possession>>,
    silent_until: RefCell<HashMap<NodeId, Instant>>,
}

impl Possessions {
    pub(in crate::store) fn start(links: Rc<Links>, memory: Rc<Memory>, fetcher: Rc<Fetcher>) -> Self {
        let (calls, promises) = (Calls::new(links, Channel::Possession), fetcher.promises().clone());
        calls.serve(move |chunks: Vec<ChunkId>, _| {
            let possession = |id| match memory.kept(id) {
                Some(_) => Possession::Has,
                None if promises.is_pending(id) => Possession::Unknown,
                None => Possession::Lacks,
            };
            std::future::ready(Ok(chunks.into_iter().map(possession).max().unwrap_or(Possession::Lacks)))
        });
        Self { fetcher, calls, silent_until: RefCell::default() }
    }

    pub(in crate::store) async fn ask(
        &self,
        node: NodeId,
        chunks: &[ChunkId],
        patience: Patience,
    ) -> Possession {
        let was_silent = self.silent_until.borrow().get(&node).is_some_and(|until| *until > Instant::now());
        if patience == Patience::Once && (was_silent || self.fetcher.is_shunned(node)) {
            return Possession::Unknown;
        }
        let mut most = Possession::Lacks;
        for part in chunks.chunks(MAX_CHUNKS) {
            let Some(answer) = self.call(node, part, patience).await else {
                let (mut silent, now) = (self.silent_until.borrow_mut(), Instant::now());
                silent.retain(|_, until| *until > now);
                silent.insert(node, now + SILENCE_MEMORY);
                return Possession::Unknown;
            };
            // A fetch from it may follow.
            self.fetcher.plan.borrow_mut().pardon(node);
            self.silent_until.borrow_mut().remove(&node);
            most = most.max(answer);
            if most == Possession::Has {
                break;
            }
        }
        most
    }

    async fn call(&self, node: NodeId, chunks: &[ChunkId], patience: Patience) -> Option<Possession> {
        let calls = async {
            loop {
                let answer = self.calls.call(node, chunks.to_vec(), Instant::now() + CALL_TIMEOUT).await;
                if answer.is_some() || patience == Patience::Once {
                    return answer?.ok();
                }
                sleep(TICK / 2).await;
            }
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
