//! Blocks that are put by key, stored as *chains*: sessions that no engine names.
//!
//! A put that follows a chain is appended to it, so a conversation moves, is evicted and is copied like any session.
//! One that branches far from the end begins a new chain, which inherits what came before as a fork does. A chain
//! only grows, so after a short rewind it lists a few chunks that its conversation no longer uses.
//!
//! Of the puts that begin at one key, the first to get that key's [`Link`] or to create its chain wins. A rival takes
//! the key over only if the winner's blocks cannot be had, or once it has fenced a winner that never appended them.

use std::time::Duration;

use tensorkeel_core::engine::Handle;
use tensorkeel_core::{ChunkId, ChunkRef, KeyHash, KeyId, Namespace, NodeId, Stamp};

use crate::copies::SessionCopy;
use crate::state::{Link, LinkOp, Reply, Session, Verdict};
use crate::{Safeguard, Time};

/// A chain is extended only while it has this many blocks in use for each one that is not.
const LIVE_PER_DEAD: u32 = 4;
/// How long a rival that has its link is given to append, before it is fenced.
const RIVAL_TIMEOUT: Duration = Duration::from_millis(100);
const MIN_PAUSE: Duration = Duration::from_millis(1);

/// Whether a put that follows `live` of a chain's `len` blocks is appended to it, instead of beginning another.
pub fn should_extend(live: u32, len: u32) -> bool {
    len.saturating_sub(live).saturating_mul(LIVE_PER_DEAD) <= live
}

/// One put under way, from its first step to [`PutStep::Stored`] or to a rival's blocks.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct Putting {
    me: NodeId,
    first_key: KeyHash,
    key: KeyId,
    /// The chain that it is dealing with.
    chain: KeyId,
    /// The key's link, as last seen.
    link: Option<Link>,
    /// A rival's chunk that cannot be had, and that this put replaces.
    lost: Option<ChunkId>,
    waiting_since: Option<Time>,
    phase: Phase,
}

/// The chain that a put's blocks follow, as its node knows it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Predecessor {
    /// There is none, or it is not worth extending.
    None,
    /// It is at home here in this epoch.
    Home(KeyId, Stamp),
    /// It is at home elsewhere.
    Away(KeyId),
    /// It lists a chunk that begins with the put's first key.
    Rival(KeyId),
}

/// What a put does next. Unless it says otherwise, the reply goes to [`Putting::replied`].
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum PutStep {
    /// Create this chain, which is named after the first key.
    Create(KeyId),
    /// Open this chain.
    Open(KeyId),
    /// Commit this in the shard of the first key.
    Link(LinkOp),
    /// Append to this chain in this epoch, at [`Putting::position`]. Call [`Putting::appended`].
    Append(KeyId, Stamp),
    /// Read this chain, after this pause.
    Read(KeyId, Duration),
    /// Ask the holders of this chain for this chunk. If it can be had, the put has lost its first keys to it.
    /// Otherwise call [`Putting::unavailable`].
    Probe(KeyId, ChunkId),
    /// The blocks are in this chain.
    Stored(KeyId),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
enum Phase {
    Creating,
    Opening,
    /// The chain is being opened only so that a rival's append can no longer land.
    Fencing,
    /// With the chain's epoch, and whether it lists the lost chunk.
    Claiming(Stamp, bool),
    Unlinking,
    Reading,
}

impl Putting {
    /// A put by `me` that begins at `first_key`, and its first step.
    pub fn new(me: NodeId, namespace: &Namespace, first_key: KeyHash, after: Predecessor) -> (Self, PutStep) {
        let key = first_key.within(namespace);
        let phase = Phase::Creating;
        let mut this =
            Self { me, first_key, key, chain: key, link: None, lost: None, waiting_since: None, phase };
        let step = match after {
            Predecessor::None => this.create(),
            Predecessor::Home(chain, epoch) => this.about(chain).claim(epoch, false),
            Predecessor::Away(chain) => this.about(chain).open(Phase::Opening),
            Predecessor::Rival(chain) => this.about(chain).read(Duration::ZERO),
        };
        (this, step)
    }

    /// The directory has answered the last step.
    pub fn replied(&mut self, now: Time, reply: &Reply) -> PutStep {
        let is_applied = reply.verdict == Verdict::Applied;
        match (self.phase, reply.session.as_deref()) {
            (Phase::Creating, _) if is_applied => PutStep::Stored(self.key),
            (Phase::Claiming(epoch, _), _) if is_applied => {
                self.link = Some(Link { chain: self.chain, epoch });
                PutStep::Append(self.chain, epoch)
            }
            // The chain lists the key until the append replaces it, so nobody removes the link meanwhile.
            (Phase::Claiming(epoch, true), _) if reply.link.is_some_and(|link| link.chain == self.chain) => {
                self.link = reply.link;
                PutStep::Append(self.chain, epoch)
            }
            (Phase::Creating | Phase::Claiming(..), _) => {
                self.link = reply.link;
                self.about(reply.link.map_or(self.key, |link| link.chain)).read(Duration::ZERO)
            }
            (Phase::Unlinking, _) => self.create(),
            (Phase::Opening, Some(chain)) if chain.home == self.me => match self.rival_in(&chain.chunks) {
                Some(chunk) => PutStep::Probe(self.chain, chunk),
                None => self.claim(chain.epoch, chain.chunks.iter().any(|chunk| Some(chunk.id) == self.lost)),
            },
            (Phase::Opening | Phase::Fencing | Phase::Reading, chain) => self.inspect(now, chain),
        }
    }

    /// Where in `copy` the blocks of [`PutStep::Append`] go. `None` counts as a refusal.
    ///
    /// No other request of this node about the chain may come between this and the append.
    pub fn position<B>(&self, copy: &SessionCopy<B>, epoch: Stamp) -> Option<u32> {
        let chunks = || copy.chunks().iter().map(|held| &held.chunk);
        let is_current = copy.is_current(&Handle { epoch, ..copy.handle() });
        let kept = chunks().take_while(|chunk| Some(chunk.id) != self.lost);
        (is_current && self.rival_in(chunks()).is_none()).then(|| kept.map(|chunk| chunk.blocks).sum())
    }

    /// The append has landed, or has been refused.
    pub fn appended(&mut self, has_landed: bool) -> PutStep {
        if has_landed { PutStep::Stored(self.chain) } else { self.read(Duration::ZERO) }
    }

    /// No holder has the rival's `chunk`, so this put takes its place.
    pub fn unavailable(&mut self, chunk: ChunkId) -> PutStep {
        self.lost = Some(chunk);
        self.open(Phase::Opening)
    }

    /// Judges the chain that has the key, or that this put has failed to extend.
    fn inspect(&mut self, now: Time, chain: Option<&Session>) -> PutStep {
        let listed = chain.and_then(|chain| chain.chunks.iter().find(|it| it.first_key == self.first_key));
        match (listed, chain, self.link.filter(|link| link.chain == self.chain)) {
            (Some(chunk), ..) => PutStep::Probe(self.chain, chunk.id),
            (None, Some(chain), Some(link))
                if chain.epoch == link.epoch && Safeguard::FenceBeforeUnlink.is_on() =>
            {
                match now.since(*self.waiting_since.get_or_insert(now)) {
                    waited if waited < RIVAL_TIMEOUT => self.read(waited.max(MIN_PAUSE)),
                    _ => self.open(Phase::Fencing),
                }
            }
            (None, _, Some(link)) => {
                self.phase = Phase::Unlinking;
                PutStep::Link(LinkOp::Remove(vec![(self.key, link)]))
            }
            // It was cut short of the key after which it is named.
            (None, Some(_), None) if self.chain == self.key => self.open(Phase::Opening),
            (None, _, None) => self.create(),
        }
    }

    fn rival_in<'a>(&self, chunks: impl IntoIterator<Item = &'a ChunkRef>) -> Option<ChunkId> {
        let own = chunks.into_iter().filter(|chunk| chunk.first_key == self.first_key);
        own.map(|chunk| chunk.id).find(|chunk| Some(*chunk) != self.lost)
    }

    fn about(&mut self, chain: KeyId) -> &mut Self {
        if std::mem::replace(&mut self.chain, chain) != chain {
            self.lost = None;
        }
        self
    }

    fn create(&mut self) -> PutStep {
        (self.about(self.key).phase, self.link, self.waiting_since) = (Phase::Creating, None, None);
        PutStep::Create(self.key)
    }

    fn open(&mut self, phase: Phase) -> PutStep {
        self.phase = phase;
        PutStep::Open(self.chain)
    }

    fn claim(&mut self, epoch: Stamp, lists_lost: bool) -> PutStep {
        if self.chain == self.key || !Safeguard::LinkBeforeAppend.is_on() {
            return PutStep::Append(self.chain, epoch);
        }
        self.phase = Phase::Claiming(epoch, lists_lost);
        PutStep::Link(LinkOp::Claim(self.key, Link { chain: self.chain, epoch }))
    }

    fn read(&mut self, pause: Duration) -> PutStep {
        self.phase = Phase::Reading;
        PutStep::Read(self.chain, pause)
    }
}
