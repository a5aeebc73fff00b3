//! Stores blocks by key. It cuts a call into pieces, for each of which `storing` finds a chain.
//!
//! Keys that have a version already keep it, and the rest of the call is then a put of its own. What is put for a session
//! ends with that, so it neither relies on other puts nor is relied on.

use std::ops::Range;
use std::time::Duration;

use foldhash::HashMap;
use tensorkeel_core::engine::{Attachment, Put, Rank};
use tensorkeel_core::{BlockInfo, Error, Key, KeyHash, KeyId, Namespace, Result, SessionId, Version};
use tensorkeel_memory::Chunk;
use tensorkeel_protocol::state::Anchor;
use tokio::time::{Instant, timeout};

use super::Prefixes;
use super::recent::Found;
use super::storing::Storing;
use crate::engines::Engine;
use crate::session_lock::SessionLock;
use crate::sessions::Lineage;
use crate::store::Need;

/// A shorter wait says nothing of a shard, so a put that has less time fails rather than passes a rival over.
const LEAST_SILENCE: Duration = Duration::from_millis(250);

/// Consecutive blocks of one call. Those that are stored together have no key that is repeated, or that is in memory here.
pub(super) struct Piece<'a> {
    pub(super) namespace: &'a Namespace,
    after: Option<&'a Key>,
    pub(super) blocks: &'a [BlockInfo],
    /// The index gets all of their keys.
    pub(super) each_key: bool,
    pub(super) deadline: Instant,
}

impl Piece<'_> {
    pub(super) fn first_key(&self) -> KeyId {
        KeyId::of(self.namespace, self.blocks[0].key.as_bytes())
    }

    /// The earliest end of a wait for a shard that begins now.
    pub(super) fn least_wait(&self) -> Instant {
        self.deadline.min(Instant::now() + LEAST_SILENCE)
    }

    /// It must then store nothing, since it may have been cut short in its search for a rival.
    pub(super) fn is_overdue(&self) -> bool {
        Instant::now() >= self.deadline
    }
}

impl Prefixes {
    pub(super) async fn put(&self, engine: &Engine, put: Put, deadline: Instant) -> Result<Vec<Version>> {
        let Put { namespace, after, new, attachment, each_key } = put;
        if attachment.as_ref().is_some_and(|it| it.session.as_chain().is_some()) {
            return Err(Error::Invalid("that session's name is reserved for blocks that were put".into()));
        }
        if attachment.as_ref().is_some_and(|it| it.session.namespace.tenant() != namespace.tenant()) {
            return Err(Error::Invalid("blocks can be put only for a session of their own tenant".into()));
        }
        let _under_way = self.sessions.begin_put(&namespace);
        let rank = self.rank_of_put(&namespace, after.as_ref(), &new.blocks, attachment.as_ref());
        let _seat = engine.gate.enter(&self.directory, rank, deadline).await.ok_or_else(Error::shed)?;
        let blocks = new.blocks.clone();
        let chunks = engine.take_payload(&namespace, new, None, 0, deadline).await?;
        self.put_sealed(namespace, (after, each_key), (blocks, chunks), (attachment, None), deadline).await
    }

    pub(super) async fn put_sealed(
        &self,
        namespace: Namespace,
        (after, each_key): (Option<Key>, bool),
        (blocks, chunks): (Vec<BlockInfo>, Vec<Chunk>),
        (attachment, anchor): (Option<Attachment>, Option<Anchor>),
        deadline: Instant,
    ) -> Result<Vec<Version>> {
        // Blocks that follow nothing may be no conversation, and be asked for in any order.
        let was_missed =
            |first: &BlockInfo| self.recent.borrow().has(KeyId::of(&namespace, first.key.as_bytes()));
        let each_key = each_key || after.is_none() && !blocks.first().is_some_and(was_missed);
        let repeats = earlier_places(&blocks);
        let (mut versions, mut has_stored, mut followed) = (Vec::with_capacity(blocks.len()), false, None);
        while let start = versions.len()
            && start < blocks.len()
        {
            if let Some(earlier) = repeats[start] {
                versions.push(versions[earlier]);
                continue;
            }
            let after = start.checked_sub(1).map_or(after.as_ref(), |last| Some(&blocks[last].key));
            let rest = Piece { namespace: &namespace, after, blocks: &blocks[start..], each_key, deadline };
            let outcome = async {
                let mut _lock = None;
                if attachment.is_none() {
                    if let Some(winners) = self.winners_here(&rest).await? {
                        return Ok((winners, false));
                    }
                    _lock = self.lock_first_key(&rest).await;
                    if let Some(winners) = self.winners_here(&rest).await? {
                        return Ok((winners, false));
                    }
                }
                let ends_piece = |&at: &usize| {
                    repeats[at].is_some() || attachment.is_none() && self.is_here(&namespace, &blocks[at])
                };
                let range = start..(start + 1..blocks.len()).find(ends_piece).unwrap_or(blocks.len());
                let piece = Piece { blocks: &blocks[range.clone()], ..rest };
                let new = self.slice(&piece, &chunks, range).await?;
                let storing = Storing::new(self, &piece, &new);
                let winners = match &attachment {
                    Some(to) => Box::pin(storing.attached(to, anchor)).await.map(|()| None)?,
                    None => {
                        let overtaken = || self.lineage_ahead(followed.as_ref()?, &blocks[..start], &new[0]);
                        let lineage = self.lineage(&piece, &new[0]).or_else(overtaken);
                        followed = lineage.as_ref().map(|it| it.chain.clone());
                        storing.plain(lineage).await?
                    }
                };
                Ok(match winners {
                    Some(winners) => (winners, false),
                    None => (piece.blocks.iter().map(|block| block.version).collect(), true),
                })
            };
            let outcome: Result<_> = outcome.await;
            match outcome {
                Ok((winners, is_stored)) => {
                    versions.extend(winners);
                    has_stored |= is_stored;
                }
                Err(error) if has_stored && error.is_retryable() => {
                    return Err(Error::Unconfirmed(error.to_string()));
                }
                Err(error) => return Err(error),
            }
        }
        Ok(versions)
    }

    /// That of the conversation which these blocks continue, if its session or an earlier call here shows it.
    fn rank_of_put(
        &self,
        namespace: &Namespace,
        after: Option<&Key>,
        blocks: &[BlockInfo],
        attachment: Option<&Attachment>,
    ) -> Rank {
        if let Some(attachment) = attachment {
            return Rank::of_session(&attachment.session.name);
        }
        let (mut ranks, id) = (self.ranks.borrow_mut(), |key: &Key| KeyId::of(namespace, key.as_bytes()));
        let first = blocks.first().map(|block| &block.key);
        let known = first.into_iter().chain(after).find_map(|key| ranks.take(id(key)));
        let rank = known.unwrap_or_else(|| Rank::of_keys(first.map_or(&[], std::slice::from_ref)));
        blocks.last().into_iter().for_each(|last| ranks.insert(id(&last.key), rank));
        rank
    }

    /// Waits for the puts of this node that begin at the same key, for up to half of the time that is left.
    ///
    /// The directory would decide between them too, but each would ask it several times. They meet when
    /// puts are slow, so that would add the most load when there is too much already.
    async fn lock_first_key(&self, piece: &Piece<'_>) -> Option<SessionLock> {
        let name = SessionId::chain(piece.namespace, piece.first_key());
        if let Some(lock) = self.first_keys.try_lock(&name) {
            return Some(lock);
        }
        let left = piece.deadline.saturating_duration_since(Instant::now());
        timeout(left / 2, self.first_keys.queue(&name)).await.ok()?.ok()
    }

    /// The versions that the first blocks of `piece` have in one resident chunk. They are none if that has just been freed.
    async fn winners_here(&self, piece: &Piece<'_>) -> Result<Option<Vec<Version>>> {
        let &Piece { namespace, blocks, .. } = piece;
        let common = |chunk: &Chunk, first: u32| {
            if self.sessions.is_attached(chunk.id()) {
                return 0;
            }
            let pairs = (first as usize..chunk.len()).zip(blocks);
            pairs.take_while(|(at, block)| chunk.key(*at) == block.key.as_bytes()).count() as u32
        };
        let found = self.store.memory().find_key(namespace, blocks[0].key.as_bytes(), common);
        let Some((chunk, first, count)) = found else { return Ok(None) };
        for chain in self.sessions.doubtful_chains(chunk.id()) {
            if !Box::pin(self.sessions.adopt(&chain, piece.deadline)).await? {
                return Ok(Some(Vec::new()));
            }
        }
        if namespace.tenant().is_some() && (first + count) as usize == chunk.len() {
            self.sessions.note_put_again(chunk.id());
        }
        Ok(Some((first..first + count).map(|block| chunk.version(block as usize)).collect()))
    }

    fn is_here(&self, namespace: &Namespace, block: &BlockInfo) -> bool {
        let is_plain = |chunk: &Chunk, _| u32::from(!self.sessions.is_attached(chunk.id()));
        self.store.memory().find_key(namespace, block.key.as_bytes(), is_plain).is_some()
    }

    /// The chain of the block that `piece` follows, as its caller says or as the last resolve has shown.
    fn lineage(&self, piece: &Piece, first: &Chunk) -> Option<Lineage> {
        let memory = self.store.memory();
        let told = || {
            let (chunk, last_block, _) =
                memory.find_key(piece.namespace, piece.after?.as_bytes(), |_, _| 1)?;
            Some(Found { chunks: vec![chunk.id()], last_block })
        };
        let follow = |Found { chunks, last_block }| {
            self.sessions.lineage(&*memory.last_user(*chunks.last()?)?, &chunks, last_block, first)
        };
        // What the resolve has found may have been merged since.
        self.recent.borrow_mut().take(piece.first_key()).and_then(follow).or_else(|| follow(told()?))
    }

    /// The same if `chain` ends with the last of the blocks `before`, which another host has put first.
    ///
    /// A conversation that changes hosts may overtake its last put. A new chain would leave all the rest at its former home for good.
    fn lineage_ahead(&self, chain: &SessionId, before: &[BlockInfo], first: &Chunk) -> Option<Lineage> {
        let last = self.sessions.with_list(chain, |list| list.last())??;
        let block = before.iter().rev().position(|it| KeyHash::of(it.key.as_bytes()) == last.first_key)?;
        self.sessions.lineage(chain, &[last.id], block as u32, first)
    }

    /// The blocks of `chunks` in `range`. A chunk that lies there only in part is copied.
    async fn slice(&self, piece: &Piece<'_>, chunks: &[Chunk], range: Range<usize>) -> Result<Vec<Chunk>> {
        let (mut slice, mut end) = (Vec::new(), 0);
        for chunk in chunks {
            let start = end;
            end += chunk.len();
            let part = range.start.max(start)..range.end.min(end);
            if part.len() == chunk.len() {
                slice.push(chunk.clone());
            } else if !part.is_empty() {
                let blocks = &piece.blocks[part.start - range.start..part.end - range.start];
                let lens = Vec::from_iter(blocks.iter().map(|block| block.len));
                let mut draft =
                    self.store.memory().reserve(&lens, Need::of_call(None, piece.deadline)).await?;
                draft.copy_from(chunk, part.start - start..part.end - start);
                slice.push(self.store.memory().seal(draft, piece.namespace, blocks).await?);
            }
        }
        Ok(slice)
    }
}

/// For each block, the last place before it with the same key.
fn earlier_places(blocks: &[BlockInfo]) -> Vec<Option<usize>> {
    let mut last = HashMap::with_capacity_and_hasher(blocks.len(), Default::default());
    blocks.iter().enumerate().map(|(at, block)| last.insert(&block.key, at)).collect()
}
