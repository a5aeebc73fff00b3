//! Stores blocks by key. The first version that is committed wins, and keeps the key while anybody has it.
//!
//! A loser checks that the winner can still be had. Holders that are dead, silent or without the block are
//! ousted, because an engine that has just recomputed a block should not have to do so again.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use tensorkeel_core::engine::NewBlocks;
use tensorkeel_core::{Error, Namespace, NodeId, Result, Version};
use tensorkeel_memory::Chunk;
use tensorkeel_protocol::state::{Holding, KeyId, Record, Standing};
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep, timeout_at};

use super::Sharing;
use super::message::Question;
use super::peers::Unanswered;
use crate::engines::Engine;

/// How long a holder may be silent before its keys go to a rival.
const HOLDER_PATIENCE: Duration = Duration::from_secs(1);
/// How often it is then told so. One that is cut off for longer asks by itself when its links return.
const OUSTING_NOTICES: u32 = 30;
/// How long a put waits for an earlier one from this node, whose shard does not answer.
const RIVAL_PATIENCE: Duration = Duration::from_secs(5);

/// A block whose key is not decided yet.
struct Contender {
    place: usize,
    key: KeyId,
    chunk: Chunk,
    ousts: Vec<Holding>,
}

impl Sharing {
    pub(super) async fn put(
        &self,
        engine: &Engine,
        namespace: &Namespace,
        new: NewBlocks,
        deadline: Instant,
    ) -> Result<Vec<Version>> {
        let chunks = engine.take_blocks(namespace, new, deadline).await?;
        let keys: Vec<_> = chunks.iter().map(|chunk| KeyId::of(namespace, chunk.key(0))).collect();
        let mut versions: Vec<_> = chunks.iter().map(|chunk| chunk.version(0)).collect();
        let contender = |(place, chunk)| Contender { place, key: keys[place], chunk, ousts: Vec::new() };
        let mut contenders: Vec<_> = chunks.into_iter().enumerate().map(contender).collect();
        while !contenders.is_empty() {
            let round = self.contend(namespace, contenders, &mut versions, deadline).await;
            // Keys are decided one by one, so some may be stored whatever has become of the others.
            contenders = round.map_err(|error| match error {
                Error::Unavailable(why) => Error::Unconfirmed(why),
                other => other,
            })?;
        }
        self.shelf.note_written(&keys);
        Ok(versions)
    }

    /// One attempt for each contender. Notes the winners in `versions`, and gives those that must try again.
    async fn contend(
        &self,
        namespace: &Namespace,
        contenders: Vec<Contender>,
        versions: &mut [Version],
        deadline: Instant,
    ) -> Result<Vec<Contender>> {
        let (mut claiming, mut changes, mut again) = (Vec::new(), Vec::new(), Vec::new());
        for mut contender in contenders {
            if let Some(winner) = self.shelf.get(contender.key) {
                versions[contender.place] = winner.version(0);
            } else if self.shelf.is_contending(contender.key) {
                again.push(contender);
            } else {
                let mut change = self.shelf.contend(contender.key, namespace, &contender.chunk);
                change.claim.iter_mut().for_each(|claim| claim.ousts = std::mem::take(&mut contender.ousts));
                changes.push(change);
                claiming.push(contender);
            }
        }
        if claiming.is_empty() && !again.is_empty() {
            let decided =
                timeout_at(deadline.min(Instant::now() + RIVAL_PATIENCE), self.shelf.decided.notified())
                    .await;
            decided
                .map_err(|_| Error::Unavailable("an earlier put of these keys is still unanswered".into()))?;
        }

        let standings = self.ledger.commit(changes, deadline).await?;
        self.ledger.relieve_earlier_holders(claiming.iter().map(|contender| contender.key).zip(&standings));
        let mut losers = Vec::new();
        for (contender, standing) in claiming.into_iter().zip(standings) {
            match standing {
                Standing::Held { .. } => {}
                Standing::Taken(winner) => losers.push((contender, winner)),
                Standing::Vacant | Standing::Elsewhere => again.push(contender),
            }
        }
        let is_held = self.check_winners(&losers).await;
        for ((contender, winner), is_held) in losers.into_iter().zip(is_held) {
            if is_held {
                versions[contender.place] = winner.version;
            } else {
                again.push(Contender { ousts: winner.holders.into_vec(), ..contender });
            }
        }
        Ok(again)
    }

    /// Whether any listed holder has each winner. Silent holders of those that nobody has are told in time.
    async fn check_winners(&self, losers: &[(Contender, Record)]) -> Vec<bool> {
        let winners: Vec<_> = losers.iter().map(|(loser, winner)| (loser.key, winner)).collect();
        let (is_held, silent) = self.poll_holders(&winners, HOLDER_PATIENCE).await;
        for (holder, places) in silent {
            let keys = places.into_iter().filter(|place| !is_held[*place]).map(|place| winners[place].0);
            self.notify_ousted(holder, keys.collect());
        }
        is_held
    }

    /// Asks the holders of each block, the latest first, until one has it. Also says who was silent about which.
    pub(super) async fn poll_holders(
        &self,
        blocks: &[(KeyId, &Record)],
        patience: Duration,
    ) -> (Vec<bool>, Vec<(NodeId, Vec<usize>)>) {
        let (mut is_held, mut silent) = (vec![false; blocks.len()], Vec::new());
        // Nearly always the latest has it. If not, the others are asked all at once.
        for ages in [0..1, 1..usize::MAX] {
            let mut by_holder: BTreeMap<NodeId, Vec<usize>> = BTreeMap::new();
            for (place, (_, record)) in blocks.iter().enumerate().filter(|(place, _)| !is_held[*place]) {
                for holding in record.holders.iter().rev().take(ages.end).skip(ages.start) {
                    by_holder.entry(holding.node).or_default().push(place);
                }
            }
            let polls = by_holder.into_iter().map(|(holder, places)| async move {
                let asked = places.iter().map(|&place| (blocks[place].0, blocks[place].1.version)).collect();
                (holder, self.peers.holds(holder, asked, patience).await, places)
            });
            for (holder, answer, places) in join_all(polls).await {
                match answer {
                    Ok(held) => places.into_iter().zip(held).for_each(|(place, held)| is_held[place] |= held),
                    Err(Unanswered::Silent) => silent.push((holder, places)),
                    Err(Unanswered::Gone) => {}
                }
            }
        }
        (is_held, silent)
    }

    fn notify_ousted(&self, holder: NodeId, keys: Vec<KeyId>) {
        let peers = self.peers.clone();
        spawn_local(async move {
            for _ in 0..if keys.is_empty() { 0 } else { OUSTING_NOTICES } {
                // The holder asks the directory when it hears, so the ousting should have committed by then.
                sleep(HOLDER_PATIENCE).await;
                let answer = peers.ask(holder, Question::Ousted(keys.clone()), HOLDER_PATIENCE).await;
                if !matches!(answer, Err(Unanswered::Silent)) {
                    break;
                }
            }
        });
    }
}
