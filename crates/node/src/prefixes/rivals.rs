//! Lets the first version of a key win, as a best effort.
//!
//! A put tells the owner of its first key which chain it goes to. That word is not logged. It makes the put findable at
//! once, and its answer names the other chains that have the key. The put takes the versions of one that can give them.
//! Whatever is silent counts as absent.

use std::time::Duration;

use foldhash::{HashMap, HashSet};
use tensorkeel_core::{KeyHash, KeyId, Namespace, NodeId, Result, SessionId, Version};
use tensorkeel_protocol::state::Fingerprint;
use tokio::time::{Instant, sleep_until};

use super::Prefixes;
use super::key_index::LANDING_TIME;
use super::message::{Answer, Question};
use super::put::Piece;

/// How long a put waits for the owner of its first key.
pub(super) const WORD_TIMEOUT: Duration = Duration::from_millis(20);
const FIRST_PAUSE: Duration = Duration::from_millis(1);

impl Prefixes {
    /// Says that `piece` is about to go to `chain`. Gives the versions that a rival has for its first keys, if any.
    pub(super) async fn announce_first(
        &self,
        piece: &Piece<'_>,
        chain: &SessionId,
        limit: Duration,
    ) -> Result<Option<Vec<Version>>> {
        let (rivals, landing) = self.announce(piece, chain, limit).await;
        for head in rivals {
            let rival = SessionId::chain(piece.namespace, head);
            if let Some(winners) = Box::pin(self.winners_in(&rival, piece, Some(head) == landing)).await? {
                return Ok(Some(winners));
            }
        }
        Ok(None)
    }

    /// Says that `chain` has `piece`. Gives the chains that had its first key before, and the one that may be getting it just now.
    pub(super) async fn announce(
        &self,
        piece: &Piece<'_>,
        chain: &SessionId,
        limit: Duration,
    ) -> (Vec<KeyId>, Option<KeyId>) {
        let (key, head) = (piece.first_key(), chain.as_chain().expect("it is a chain"));
        let Some(owner) = self.owner_of(key).filter(|_| !self.directory.is_down(key.slot())) else {
            self.announce_later(key, chain);
            return Default::default();
        };
        let question = Question::Put(piece.namespace.clone(), key, head);
        match self.peers.ask(owner, question, limit).await {
            Ok(Answer::Rivals(rivals, landing)) => (rivals, landing),
            _ => Default::default(),
        }
    }

    /// Says that a chunk of `chain` begins with `key`, and waits for nothing.
    pub(super) fn announce_later(&self, key: KeyId, chain: &SessionId) {
        if let Some((owner, head)) = self.owner_of(key).zip(chain.as_chain()) {
            self.peers.tell(owner, Question::Announced(vec![(Fingerprint::of(key), head)]));
        }
    }

    fn owner_of(&self, key: KeyId) -> Option<NodeId> {
        self.directory.machine().topology().shard_at(key.slot()).map(|shard| shard.owner)
    }

    /// The owner's side of [`Self::announce`].
    pub(super) fn take_word(&self, namespace: &Namespace, key: KeyId, chain: KeyId) -> Answer {
        let mut rivals = Vec::from_iter(self.listing(namespace, key).and_then(|listing| listing.chain));
        for place in self.key_index.get(key).into_iter().rev() {
            rivals.extend((!rivals.contains(&place.chain)).then_some(place.chain));
        }
        let landing = self.key_index.landing(key);
        self.key_index.take_announced(&[(Fingerprint::of(key), chain)]);
        Answer::Rivals(rivals, landing)
    }

    /// The versions that `chain` can give for the first blocks of `piece`, if a put there began at the same key.
    ///
    /// A put that `is_landing` there gets a moment to commit, and its host to hear of that.
    pub(super) async fn winners_in(
        &self,
        chain: &SessionId,
        piece: &Piece<'_>,
        is_landing: bool,
    ) -> Result<Option<Vec<Version>>> {
        // Its owner must not find it empty meanwhile.
        let _in_use = self.sessions.in_use(chain);
        let (mut until, mut pause) = (None, FIRST_PAUSE);
        loop {
            if self.sessions.list_unless_silent(chain, piece.least_wait(), piece.deadline).await {
                if self.sessions.attachment_of(chain).is_some() {
                    return Ok(None);
                } else if self.lists_first_key(chain, piece)
                    && let Some(versions) = self.versions_in(chain, piece).await?
                {
                    return Ok(Some(versions));
                }
            }
            let next = Instant::now() + pause;
            if !is_landing || piece.is_overdue() || next > *until.get_or_insert(next + LANDING_TIME) {
                return Ok(None);
            }
            sleep_until(next.min(piece.deadline)).await;
            pause *= 2;
        }
    }

    /// Whether a chunk in the copy of `chain` begins as `piece` does.
    pub(super) fn lists_first_key(&self, chain: &SessionId, piece: &Piece<'_>) -> bool {
        let key = KeyHash::of(piece.blocks[0].key.as_bytes());
        self.sessions.lists(chain, |chunk| chunk.first_key == key)
    }

    async fn versions_in(&self, chain: &SessionId, piece: &Piece<'_>) -> Result<Option<Vec<Version>>> {
        let keys: HashSet<_> = piece.blocks.iter().map(|block| KeyHash::of(block.key.as_bytes())).collect();
        let locate = || self.sessions.locate(chain, |_, chunk| keys.contains(&chunk.first_key));
        let wants = locate();
        let mut manifests = self.store.describe(&wants).await;
        let unknown =
            wants.iter().zip(&manifests).filter(|(_, it)| it.is_none()).map(|(want, _)| want.chunk.id);
        let unknown = Vec::from_iter(unknown);
        if !unknown.is_empty() && self.sessions.find_further_source(chain, &unknown).await {
            manifests = self.store.describe(&locate()).await;
        }
        // Where two chunks have a key, the earlier counts.
        let winners = manifests.iter().rev().flatten().flat_map(|manifest| manifest.iter());
        let winners: HashMap<_, _> = winners.map(|block| (&block.key, block.version)).collect();
        let versions =
            Vec::from_iter(piece.blocks.iter().map_while(|block| winners.get(&block.key).copied()));
        if versions.is_empty() || !self.sessions.adopt(chain, piece.deadline).await? {
            return Ok(None);
        }
        self.sessions.note_put(chain, &Vec::from_iter(wants.iter().map(|want| want.chunk)), &[]);
        Ok(Some(versions))
    }
}
