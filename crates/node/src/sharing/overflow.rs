//! Decides which node keeps a block, so that a busy node's blocks can live in an idle node's memory.
//!
//! Shortly before it would evict only copies, a node offers them to a peer. The peer takes them if it has memory
//! that is free or has lain unused for much longer. Under an even load nobody has, and offers grow rare.

use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use smallvec::smallvec;
use tensorkeel_core::NodeId;
use tensorkeel_protocol::state::KeyId;
use tensorkeel_transport::Urgency;
use tokio::task::spawn_local;
use tokio::time::{sleep, timeout};

use super::Sharing;
use super::message::{Answer, Offer, Question};
use crate::fetch::{Purpose, Want};

/// A node is pressed once less than this part of its memory is free or spare, and roomy with twice that free.
const SLACK_DIVISOR: u64 = 8;
const MAX_OFFER_BYTES: u64 = 64 << 20;
/// A peer gives up its own blocks only if they have been idle this many times as long as those on offer.
const IDLE_FACTOR: u32 = 2;
const PATIENCE: Duration = Duration::from_secs(1);
const FIRST_PAUSE: Duration = Duration::from_millis(1);
const LONGEST_PAUSE: Duration = Duration::from_secs(1);

impl Sharing {
    /// Goes round the ring, and stays with a peer for as long as it has memory free.
    pub(super) async fn keep_offering(self: Rc<Self>) {
        let (mut peer, mut pause) = (self.peers.me(), FIRST_PAUSE);
        loop {
            let slack = self.slack_bytes();
            let is_pressed = !self.room.could_make(slack, Urgency::Background.into());
            let offer = is_pressed.then(|| self.shelf.next_to_go((slack / 2).min(MAX_OFFER_BYTES))).flatten();
            let Some(offer) = offer else {
                self.shelf.grown.notified().await;
                continue;
            };
            let relieved = self.shelf.relieved.notified();
            if peer != self.peers.me()
                && let Ok(Answer::Accepted { has_room }) =
                    self.peers.ask(peer, Question::Offer(offer), PATIENCE).await
                && timeout(PATIENCE, relieved).await.is_ok()
            {
                pause = FIRST_PAUSE;
                if has_room {
                    continue;
                }
            }
            let next = self
                .directory
                .machine()
                .topology()
                .successors(peer.key)
                .find(|member| !member.draining)
                .map(|member| member.id);
            peer = next.unwrap_or(self.peers.me());
            sleep(pause).await;
            pause = (pause * 2).min(LONGEST_PAUSE);
            // A full node that is given nothing new has nothing to fear.
            if pause == LONGEST_PAUSE {
                self.shelf.grown.notified().await;
            }
        }
    }

    /// Starts to fetch what is offered, if that costs nothing dearer.
    pub(super) fn consider(
        self: &Rc<Self>,
        from: NodeId,
        Offer { namespace, blocks, idle }: Offer,
    ) -> Answer {
        let bytes: u64 = blocks.iter().map(|(_, chunk)| u64::from(chunk.bytes)).sum();
        // Staying roomy keeps this node from passing the blocks on, and leaves its own engines their slack.
        let (needed, free) = (bytes + 2 * self.slack_bytes(), self.room.free_bytes());
        if !self.shelf.drop_stale(needed.saturating_sub(free), idle.saturating_mul(IDLE_FACTOR)) {
            return Answer::Noted;
        }
        let wants = blocks.iter().map(|&(_, chunk)| Want { chunk, sources: smallvec![from] }).collect();
        let (this, arrivals) = (self.clone(), self.fetcher.fetch(&namespace, wants, Purpose::Background));
        spawn_local(async move {
            let arrived = blocks.into_iter().zip(join_all(arrivals).await).rev();
            let keep = |((key, _), chunk): (_, Result<_, _>)| {
                this.shelf.keep_copy(key, &namespace, &chunk.ok()?, idle)
            };
            let mut copies: Vec<_> = arrived.filter_map(keep).collect();
            copies.reverse();
            this.ledger.list_copies(copies);
        });
        Answer::Accepted { has_room: free >= needed + bytes }
    }

    /// `holder` has taken a copy of this chain. The one that has it to spare keeps it, and otherwise the one that
    /// used it last. Only this node decides, so the two copies never both count as spares.
    pub(super) fn choose_keeper(&self, holder: NodeId, chain: Vec<KeyId>) {
        if self.room.free_bytes() >= 2 * self.slack_bytes() {
            self.shelf.note_written(&chain);
            self.peers.tell(holder, Question::Kept(chain));
        } else {
            self.shelf.note_duplicated(&chain);
        }
    }

    fn slack_bytes(&self) -> u64 {
        self.room.capacity_bytes() / SLACK_DIVISOR
    }
}
