//! Stores blocks by key. [`Putting`] decides where they go, and who wins a key.
//!
//! Keys that have a version already keep it, and the rest of the call is then a put of its own.

use std::convert::identity;
use std::num::NonZeroU32;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use futures::future::join_all;
use tensorkeel_core::engine::{Attachment, Put, Rank};
use tensorkeel_core::{
    BlockInfo, ChunkRef, Error, Key, KeyHash, KeyId, Namespace, Result, SessionId, Version,
};
use tensorkeel_memory::Chunk;
use tensorkeel_protocol::chains::{Predecessor, PutStep, Putting, first_own};
use tensorkeel_protocol::state::{Anchor, Command, Fingerprint, Hint, Place, PutFor, Verdict};
use tokio::time::{Instant, sleep, timeout};

use super::Prefixes;
use super::message::Question;
use super::recent::Found;
use super::search::MAX_LOOKUP_KEYS;
use crate::engines::Engine;
use crate::session_lock::SessionLock;
use crate::sessions::Lineage;
use crate::store::Need;

/// How long a put waits for the owner of its first key.
const ANNOUNCE_TIMEOUT: Duration = Duration::from_millis(20);
/// And then for the shards of the puts that it has run into. An owner that is silent for longer loses its shards.
const SHARE_TIMEOUT: Duration = Duration::from_millis(500);
/// A put that has met so many listings of its shard inherits nothing.
const MAX_FENCES: u32 = 3;
/// A put that has lost its first keys reads so many chains for the rest, the nearest first. More than one matters only where puts overlap.
const MAX_WINNERS: usize = 4;

/// Consecutive blocks of one call. Those that are stored together have no key that is repeated, or that is in memory here.
struct Piece<'a> {
    namespace: &'a Namespace,
    after: Option<&'a Key>,
    /// The first keys of the pieces that others have won, since the call began or last stored one.
    lost: &'a [KeyId],
    blocks: &'a [BlockInfo],
    attachment: Option<&'a Attachment>,
    put_for: Option<&'a Arc<PutFor>>,
    deadline: Instant,
}

impl Prefixes {
    pub(super) async fn put(&self, engine: &Engine, put: Put, deadline: Instant) -> Result<Vec<Version>> {
        let Put { namespace, after, new, attachment } = put;
        if attachment.as_ref().is_some_and(|it| it.session.as_chain().is_some()) {
            return Err(Error::Invalid("that session's name is reserved for blocks that were put".into()));
        }
        if attachment.as_ref().is_some_and(|it| it.session.namespace.tenant() != namespace.tenant()) {
            return Err(Error::Invalid("blocks can be put only for a session of their own tenant".into()));
        }
        let rank = self.rank_of_put(&namespace, after.as_ref(), &new.blocks, attachment.as_ref());
        let _seat = engine.gate.enter(&self.directory, rank, deadline).await.ok_or_else(Error::shed)?;
        let blocks = new.blocks.clone();
        let chunks = engine.take_payload(&namespace, new, None, 0, deadline).await?;
        self.put_sealed(namespace, after, (blocks, chunks), (attachment, None), deadline).await
    }

    pub(super) async fn put_sealed(
        &self,
        namespace: Namespace,
        after: Option<Key>,
        (blocks, chunks): (Vec<BlockInfo>, Vec<Chunk>),
        (attachment, anchor): (Option<Attachment>, Option<Anchor>),
        deadline: Instant,
    ) -> Result<Vec<Version>> {
        let put_for = match &attachment {
            Some(to) => Some(Box::pin(self.sessions.put_for(to, anchor, deadline)).await),
            None => None,
        };
        let repeats = earlier_places(&blocks);
        let (mut versions, mut has_stored) = (Vec::with_capacity(blocks.len()), false);
        let mut lost = Vec::new();
        while let start = versions.len()
            && start < blocks.len()
        {
            let after = start.checked_sub(1).map_or(after.as_ref(), |last| Some(&blocks[last].key));
            let rest = Piece {
                namespace: &namespace,
                after,
                lost: &lost,
                blocks: &blocks[start..],
                attachment: attachment.as_ref(),
                put_for: put_for.as_ref(),
                deadline,
            };
            let outcome = async {
                if let Some(winners) = self.winners_here(&rest).await? {
                    return Ok((winners, false));
                }
                let _lock = self.lock_first_key(&rest).await;
                if let Some(winners) = self.winners_here(&rest).await? {
                    return Ok((winners, false));
                }
                let ends_piece = |&at: &usize| {
                    repeats[at].is_some_and(|earlier| earlier >= start)
                        || self.is_here(&namespace, &blocks[at])
                };
                let range = start..(start + 1..blocks.len()).find(ends_piece).unwrap_or(blocks.len());
                let piece = Piece { blocks: &blocks[range.clone()], ..rest };
                Ok(match self.contend(&piece, &self.slice(&piece, &chunks, range).await?).await? {
                    Some(winners) => (winners, false),
                    None => (piece.blocks.iter().map(|block| block.version).collect(), true),
                })
            };
            let outcome: Result<_> = outcome.await;
            match outcome {
                Ok((winners, is_stored)) => {
                    if is_stored {
                        lost.clear();
                    } else if !winners.is_empty() {
                        lost.push(KeyId::of(&namespace, blocks[start].key.as_bytes()));
                    }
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
    /// The directory would decide between them too, but they would poll it and fence each other. They meet when
    /// puts are slow, so that would add the most load when there is too much already.
    async fn lock_first_key(&self, piece: &Piece<'_>) -> Option<SessionLock> {
        let key = KeyId::of(piece.namespace, piece.blocks[0].key.as_bytes());
        let name = SessionId::chain(piece.namespace, key);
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
            let pairs = (first as usize..chunk.len()).zip(blocks);
            pairs.take_while(|(at, block)| chunk.key(*at) == block.key.as_bytes()).count() as u32
        };
        let found = self.store.memory().find_key(namespace, blocks[0].key.as_bytes(), common);
        let Some((chunk, first, count)) = found else { return Ok(None) };
        for chain in self.sessions.attached_chains(chunk.id()) {
            if !self.rely_on(&chain, piece).await? {
                return Ok(Some(Vec::new()));
            }
        }
        if namespace.tenant().is_some() && (first + count) as usize == chunk.len() {
            self.sessions.note_put_again(chunk.id());
        }
        Ok(Some((first..first + count).map(|block| chunk.version(block as usize)).collect()))
    }

    /// `chain` has won keys of `piece`. Returns false if it turns out to have been freed.
    async fn rely_on(&self, chain: &SessionId, piece: &Piece<'_>) -> Result<bool> {
        let exists = Box::pin(self.sessions.share(chain, piece.put_for.cloned(), piece.deadline)).await?;
        // The put that made it may have been unconfirmed, and so have made no link.
        if let Some(to) = piece.attachment {
            Box::pin(self.sessions.attach(chain, to, piece.deadline)).await;
        }
        Ok(exists)
    }

    fn is_here(&self, namespace: &Namespace, block: &BlockInfo) -> bool {
        self.store.memory().find_key(namespace, block.key.as_bytes(), |_, _| 1).is_some()
    }

    /// Stores `new`, or else gives the versions that a rival has for its first keys.
    ///
    /// It gives none if later keys have turned out to have versions, so that the piece must be cut anew.
    async fn contend(&self, piece: &Piece<'_>, new: &[Chunk]) -> Result<Option<Vec<Version>>> {
        let &Piece { namespace, deadline, .. } = piece;
        let (sessions, first_key) = (&self.sessions, new[0].whole().first_key);
        let key = first_key.within(namespace);
        let mut lineage = self.lineage(piece, key, &new[0]);
        if !piece.lost.is_empty()
            && !matches!(lineage.predecessor, Predecessor::Rival(_))
            && let Some(head) = Box::pin(self.winner_that_goes_on(piece, first_key)).await?
        {
            lineage = Lineage { predecessor: Predecessor::Rival(head), ..no_lineage() };
        }
        let Lineage { predecessor, chunks: mut before, chain: origin, home } = lineage;
        let (mut putting, mut step) = Putting::new(self.peers.me(), namespace, first_key, predecessor);
        let chain = |head| SessionId::chain(namespace, head);
        let generation =
            self.directory.machine().topology().shard_at(key.slot()).map(|it| it.token.generation);
        let claimed_in = NonZeroU32::new(generation.unwrap_or(1));
        let mut fences = 0;
        // An append drops the chunks that follow a rival, unless they are here.
        let mut _recovered;
        let mut _in_use;
        loop {
            // The chain's owner must not find it empty while this put may yet bring a chunk of it back.
            if let PutStep::Open(head) | PutStep::Read(head, _) = step {
                _in_use = sessions.in_use(&chain(head));
            }
            let reply = match step {
                PutStep::Stored(head) => {
                    let place = self
                        .note_stored(&chain(head), &before, new)
                        .map(|position| Place { chain: head, position });
                    if let Some(home) = home.filter(|_| head == key) {
                        self.peers
                            .tell(home, Question::Inherited(before.iter().map(|chunk| chunk.id).collect()));
                    }
                    if let Some(to) = piece.attachment {
                        Box::pin(sessions.attach(&chain(head), to, deadline)).await;
                    }
                    if let Some(place) = place {
                        self.key_index.announce_chunks(namespace, place, new);
                        Box::pin(self.announce(piece, Hint { key: Fingerprint::of(key), place })).await;
                    }
                    return Ok(None);
                }
                _ if Instant::now() >= deadline => {
                    return Err(Error::Unavailable("other puts of these keys kept coming between".into()));
                }
                PutStep::Create(head) => {
                    let (heir, mut branching) = (chain(head), None);
                    match &origin {
                        Some(origin) if fences < MAX_FENCES => {
                            branching = sessions.prepare_branch(origin, &heir, &mut before, deadline).await?
                        }
                        _ => before.clear(),
                    }
                    let reply = sessions
                        .create_chain(
                            &heir,
                            &before,
                            branching,
                            new,
                            claimed_in,
                            piece.put_for.cloned(),
                            deadline,
                        )
                        .await?;
                    if reply.verdict == Verdict::Superseded {
                        fences += 1;
                        continue;
                    }
                    reply
                }
                PutStep::Open(head) => sessions.open_chain(&chain(head), deadline).await?,
                PutStep::Link(op) => {
                    self.directory
                        .commit(key.slot(), Command::Link(namespace.clone(), op), deadline, identity)
                        .await?
                }
                PutStep::Read(head, pause) => {
                    if !pause.is_zero() {
                        sleep(pause).await;
                    }
                    sessions.read_reply(&chain(head), true, deadline).await?
                }
                PutStep::Append(head, epoch) => {
                    sessions.share(&chain(head), piece.put_for.cloned(), deadline).await?;
                    let has_landed = sessions
                        .extend_chain(&chain(head), epoch, &putting, new, claimed_in, deadline)
                        .await?;
                    step = putting.appended(has_landed);
                    continue;
                }
                PutStep::Probe(head) | PutStep::Recover(head, _) => {
                    if !Box::pin(self.relink(&chain(head))).await
                        && sessions.unlinked(&chain(head)).iter().any(|it| it.first.first_key == first_key)
                    {
                        // Only the key's shard can say whether this chain still has it.
                        (putting, step) =
                            Putting::new(self.peers.me(), namespace, first_key, Predecessor::None);
                        continue;
                    }
                    if let PutStep::Recover(_, first) = step {
                        _recovered = Some(sessions.recover_chain(&chain(head), first, deadline).await?);
                    }
                    sessions.await_requests(&chain(head), deadline).await?;
                    // A free during the probe would take the local copy, and with it all sign that the chain was attached.
                    if !self.rely_on(&chain(head), piece).await? {
                        return Ok(Some(Vec::new()));
                    }
                    let winners = self.probe(&chain(head), piece.blocks).await;
                    if winners.is_empty() {
                        if piece.blocks[1..].iter().any(|block| self.is_here(namespace, block)) {
                            return Ok(Some(winners));
                        }
                        step = putting.unavailable();
                        continue;
                    }
                    // A put of the same bytes has brought the chunk back, and it must not be the next to go.
                    sessions.note_put(&chain(head), &before, new);
                    return Ok(Some(winners));
                }
            };
            step = putting.replied(sessions.now(), &reply);
        }
    }

    /// Tells the owner of the first key of `piece`, which has been stored, and keeps a free from the puts that it has run into.
    async fn announce(&self, piece: &Piece<'_>, hint: Hint) {
        let overlapped = self.key_index.announce(hint, ANNOUNCE_TIMEOUT).await;
        let now = Instant::now();
        let deadline = now + SHARE_TIMEOUT.min(piece.deadline.saturating_duration_since(now) / 2);
        let share = async |head| {
            let chain = SessionId::chain(piece.namespace, head);
            if self.sessions.peek_record(&chain, deadline).await?.attached_to.is_some() {
                self.sessions.list(&chain, deadline).await?;
                self.sessions.share(&chain, piece.put_for.cloned(), deadline).await?;
            }
            Ok::<_, Error>(())
        };
        // The put has its own copy of each block, so a failure loses none of them.
        join_all(overlapped.into_iter().map(share)).await;
    }

    /// The chain of the block that `piece` follows, as its caller says or as the last resolve has shown.
    fn lineage(&self, piece: &Piece, key: KeyId, first: &Chunk) -> Lineage {
        let memory = self.store.memory();
        let told = || {
            let (chunk, block, _) = memory.find_key(piece.namespace, piece.after?.as_bytes(), |_, _| 1)?;
            Some(Found { chunks: vec![chunk.id()], last_block: block })
        };
        let found = self.recent.borrow_mut().take(key).or_else(told).filter(|_| piece.attachment.is_none());
        let lineage = found.and_then(|Found { chunks, last_block }| {
            let last = *chunks.last()?;
            self.sessions.lineage(&*memory.last_user(last)?, (last, last_block), &chunks, first)
        });
        lineage.unwrap_or_else(no_lineage)
    }

    /// The chain of a put that has won what comes before `piece`, if one of its chunks begins at `next`.
    ///
    /// That chunk has no link, and this host may have the ones before it only from a branch or a session.
    /// It fails if a shard does not say, since the put might then store a second version of keys that it has lost.
    async fn winner_that_goes_on(&self, piece: &Piece<'_>, next: KeyHash) -> Result<Option<KeyId>> {
        let &Piece { namespace, deadline, .. } = piece;
        let lost = &piece.lost[piece.lost.len().saturating_sub(MAX_LOOKUP_KEYS)..];
        let mut seen = HashSet::default();
        for (key, mut listing) in lost.iter().zip(self.look_up(namespace, lost).await).rev() {
            if !listing.is_current {
                listing = self.insist(namespace, *key, deadline).await?;
            }
            let Some(head) = listing.chain.filter(|head| seen.insert(*head)) else { continue };
            match self.sessions.peek_record(&SessionId::chain(namespace, head), deadline).await {
                Ok(record) => {
                    let own = first_own(namespace, head, record.chunks.iter());
                    if record.chunks.iter().skip(own).any(|chunk| chunk.first_key == next) {
                        return Ok(Some(head));
                    }
                }
                Err(Error::Miss(_)) => {}
                Err(error) => return Err(error),
            }
            if seen.len() == MAX_WINNERS {
                break;
            }
        }
        Ok(None)
    }

    /// The versions that `chain` can give for the first of `blocks`.
    async fn probe(&self, chain: &SessionId, blocks: &[BlockInfo]) -> Vec<Version> {
        let keys: HashSet<_> = blocks.iter().map(|block| KeyHash::of(block.key.as_bytes())).collect();
        let wants = self.sessions.locate(chain, |_, chunk| keys.contains(&chunk.first_key));
        let manifests = self.store.describe(&wants).await;
        // Where two chunks have a key, the earlier counts.
        let winners = manifests.iter().rev().flatten().flat_map(|manifest| manifest.iter());
        let winners: HashMap<_, _> = winners.map(|block| (&block.key, block.version)).collect();
        blocks.iter().map_while(|block| winners.get(&block.key).copied()).collect()
    }

    /// Returns the position of the first of `new` in `chain`.
    pub(super) fn note_stored(&self, chain: &SessionId, before: &[ChunkRef], new: &[Chunk]) -> Option<u32> {
        let position = self.sessions.note_put(chain, before, new);
        self.spares.appended(chain, new.iter().map(|chunk| u64::from(chunk.bytes())).sum());
        position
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
                draft
                    .blocks_mut()
                    .zip(part)
                    .for_each(|(copy, at)| copy.copy_from_slice(chunk.data(at - start)));
                slice.push(self.store.memory().seal(draft, piece.namespace, blocks).await?);
            }
        }
        Ok(slice)
    }
}

fn no_lineage() -> Lineage {
    Lineage { predecessor: Predecessor::None, chunks: Vec::new(), chain: None, home: None }
}

/// For each block, the last place before it with the same key.
fn earlier_places(blocks: &[BlockInfo]) -> Vec<Option<usize>> {
    let mut last = HashMap::with_capacity_and_hasher(blocks.len(), Default::default());
    blocks.iter().enumerate().map(|(at, block)| last.insert(&block.key, at)).collect()
}
