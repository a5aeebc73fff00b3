//! Lets the first version of a key win, as a best effort.
//!
//! A put tells the owner of its first key which chain it goes to. That word is not logged. It makes the put findable at
//! once, and its answer names the other chains that have the key. The put takes the versions of one that can give them.
//! Whatever is silent counts as absent.
//!
//! A session's first blocks are announced likewise, so that they are found before their hints are published. It has no rivals.

use std::time::Duration;

use foldhash::{HashMap, HashSet};
use futures::future::join_all;
use tensorkeel_core::{Key, KeyHash, KeyId, Namespace, NodeId, Result, SessionId, Version};
use tensorkeel_protocol::state::{Fingerprint, Hint, Kind, Place};
use tokio::time::{Instant, sleep_until};

use super::Prefixes;
use super::key_index::{LANDING_TIME, LATEST_PLACES};
use super::message::{Answer, Listing, Question};
use super::put::Piece;

/// How long a put waits for the owner of its first key.
pub(super) const WORD_TIMEOUT: Duration = Duration::from_millis(20);
/// How long a session's first append waits for the owners of its first and last key.
const SESSION_WORD_TIMEOUT: Duration = Duration::from_millis(50);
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
        for Place { record: head, position, .. } in rivals {
            let rival = SessionId::chain(piece.namespace, head);
            let winners = self.winners_in(&rival, Some(position), piece, Some(head) == landing);
            if let Some(winners) = Box::pin(winners).await? {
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
    ) -> (Vec<Place>, Option<KeyId>) {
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
        chain.as_chain().into_iter().for_each(|head| self.tell_owner(hint(key, Place::somewhere_in(head))));
    }

    /// Says that `session` has been forked here.
    pub(crate) fn announce_fork(&self, session: &SessionId) {
        if let Some((head, _)) = self.sessions.origin_of(session) {
            self.tell_owner(hint(head, Place { kind: Kind::Fork, ..place_in(session, 0) }));
        }
    }

    /// Says that `session` has got the blocks between these, if they are its first own. Later ones are found through them.
    pub(crate) async fn announce_append(&self, session: &SessionId, ends: [(u32, Key); 2]) {
        let (at, count) = (ends[0].0, 1 + usize::from(ends[0].0 < ends[1].0));
        if self.sessions.origin_of(session).is_none_or(|(_, inherited)| at > inherited) {
            return;
        }
        let hints = ends[..count].iter().map(|(position, key)| {
            hint(KeyId::of(&session.namespace, key.as_bytes()), place_in(session, *position))
        });
        // A fork is found by way of its parent, which takes longer than its own word needs to arrive.
        if at > 0 {
            return hints.for_each(|hint| self.tell_owner(hint));
        }
        let ask = async |hint: Hint| {
            let owner = self.owner_of(hint.key.id())?;
            self.peers.ask(owner, Question::Announced(vec![hint]), SESSION_WORD_TIMEOUT).await.ok()
        };
        join_all(hints.map(ask)).await;
    }

    fn tell_owner(&self, hint: Hint) {
        if let Some(owner) = self.owner_of(hint.key.id()) {
            self.peers.tell(owner, Question::Announced(vec![hint]));
        }
    }

    pub(super) fn owner_of(&self, key: KeyId) -> Option<NodeId> {
        self.directory.machine().topology().shard_at(key.slot()).map(|shard| shard.owner)
    }

    /// The owner's side of [`Self::announce`].
    pub(super) fn take_word(&self, namespace: &Namespace, key: KeyId, chain: KeyId) -> Answer {
        let listing = self.listing(namespace, key).unwrap_or_else(|| Listing {
            places: self.key_index.get(key, LATEST_PLACES),
            ..Listing::default()
        });
        let mut rivals = Vec::from_iter(listing.chain.map(Place::somewhere_in));
        for place in [Kind::Chain, Kind::Heir].into_iter().flat_map(|kind| listing.of(kind).rev()) {
            match rivals.iter_mut().find(|it| it.record == place.record) {
                Some(known) => known.position = known.position.min(place.position),
                None => rivals.push(*place),
            }
        }
        let landing = self.key_index.landing(key);
        self.key_index.take_announced(&[hint(key, Place::somewhere_in(chain))]);
        Answer::Rivals(rivals, landing)
    }

    /// The versions that `chain` can give for the first blocks of `piece`, if a chunk there begins at the same key.
    /// A merged chunk has that key further on, at the `position` that a hint gives.
    ///
    /// A put that `is_landing` there gets a moment to commit, and its host to hear of that.
    pub(super) async fn winners_in(
        &self,
        chain: &SessionId,
        position: Option<u32>,
        piece: &Piece<'_>,
        is_landing: bool,
    ) -> Result<Option<Vec<Version>>> {
        // Its owner must not find it empty meanwhile.
        let _in_use = self.sessions.in_use(chain);
        let (mut until, mut pause) = (None, FIRST_PAUSE);
        loop {
            if self.sessions.list_unless_silent(chain, piece.least_wait(), piece.deadline).await {
                let middle = position.and_then(|it| self.sessions.chunk_at(chain, it));
                if self.sessions.attachment_of(chain).is_some() {
                    return Ok(None);
                } else if (middle.is_some() || self.lists_first_key(chain, piece))
                    && let Some(versions) = self.versions_in(chain, middle, piece).await?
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

    async fn versions_in(
        &self,
        chain: &SessionId,
        middle: Option<usize>,
        piece: &Piece<'_>,
    ) -> Result<Option<Vec<Version>>> {
        let keys: HashSet<_> = piece.blocks.iter().map(|block| KeyHash::of(block.key.as_bytes())).collect();
        let locate =
            || self.sessions.locate(chain, |at, chunk| Some(at) == middle || keys.contains(&chunk.first_key));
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

fn hint(key: KeyId, place: Place) -> Hint {
    Hint { key: Fingerprint::of(key), place }
}

fn place_in(session: &SessionId, position: u32) -> Place {
    Place { record: session.record_key(), kind: Kind::Session, position }
}
