//! Blocks that are put by key, stored as *chains*: sessions that no engine names.
//!
//! A put that follows a chain is appended to it, so a conversation moves, is evicted and is copied like any session.
//! One that branches far from the end begins a new chain, which inherits what came before as a fork does. A chain
//! only grows, so after a short rewind it lists a few chunks that its conversation no longer uses.
//!
//! Of the puts that begin at one key, the first to get that key's [`Link`] or to create its chain wins. A rival takes
//! the key over only if the winner's blocks cannot be had, or once it has fenced a winner that never appended them.
//! It looks for those blocks in the epoch in which it would replace them, because the same bytes may be put again.

use std::time::Duration;

use tensorkeel_core::engine::Handle;
use tensorkeel_core::{ChunkRef, KeyHash, KeyId, Namespace, NodeId, Stamp};

use crate::copies::{Held, Role, SessionCopy};
use crate::state::{Link, LinkOp, Reply, Session, Verdict};
use crate::{Safeguard, Time};

/// A chain is extended only while it has this many blocks in use for each one that is not.
const LIVE_PER_DEAD: u32 = 4;
/// How long a rival that has its link is given to append, before it is fenced.
const RIVAL_TIMEOUT: Duration = Duration::from_millis(100);
const MIN_PAUSE: Duration = Duration::from_millis(1);
/// The pause after a refused append doubles this often.
const MAX_DOUBLINGS: u32 = 7;

/// The index of the first of `chunks` that the chain `head` did not inherit. A chain is created with its first put.
pub fn first_own<'a>(
    namespace: &Namespace,
    head: KeyId,
    mut chunks: impl Iterator<Item = &'a ChunkRef>,
) -> usize {
    chunks.position(|chunk| chunk.first_key.within(namespace) == head).unwrap_or(0)
}

/// One put under way, from its first step to [`PutStep::Stored`] or to a rival's blocks.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct Putting {
    me: NodeId,
    namespace: Namespace,
    first_key: KeyHash,
    key: KeyId,
    /// The chain that it is dealing with.
    chain: KeyId,
    /// The key's link, as last seen.
    link: Option<Link>,
    waiting_since: Option<Time>,
    /// How many of its appends have been refused.
    refusals: u32,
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
    /// One of its own chunks begins with the put's first key.
    Rival(KeyId),
}

impl Predecessor {
    /// What the chain `head` is to a put that begins at `first_key`, and follows `live` of the blocks of `copy`.
    pub fn of<B>(
        namespace: &Namespace,
        head: KeyId,
        copy: &SessionCopy<B>,
        live: u32,
        first_key: KeyHash,
    ) -> Self {
        let listed = || copy.chunks().iter().map(|held| &held.chunk);
        let mut own = listed().skip(first_own(namespace, head, listed()));
        match copy.role() {
            _ if own.any(|chunk| chunk.first_key == first_key) => Self::Rival(head),
            _ if copy.handle().len.saturating_sub(live).saturating_mul(LIVE_PER_DEAD) > live => Self::None,
            Role::Home => Self::Home(head, copy.handle().epoch),
            _ => Self::Away(head),
        }
    }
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
    /// Append to this chain in this epoch, as [`Putting::place`] says. Call [`Putting::appended`].
    Append(KeyId, Stamp),
    /// Read this chain, after this pause.
    Read(KeyId, Duration),
    /// Ask the holders of this chain for the first key. If any keeps it, the put has lost its first keys.
    /// Otherwise call [`Putting::unavailable`].
    ///
    /// First wait for this node's request about the chain, if there is one. An append drops the chunks that were absent
    /// when it was placed, and this put may have brought the same bytes since.
    Probe(KeyId),
    /// Fetch what can be had of this chain, from the chunk at this index on. Then go on as for [`Self::Probe`].
    Recover(KeyId, usize),
    /// The blocks are in this chain.
    Stored(KeyId),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
enum Phase {
    Creating,
    Opening,
    /// The chain is being opened only so that a rival's append can no longer land.
    Fencing,
    /// With the chain's epoch and the rival's index, if it is at home here.
    Probing(Option<(Stamp, usize)>),
    /// The chain is at home here in this epoch, and lists a rival.
    Recovering(Stamp),
    /// With the chain's epoch, and whether the put replaces a rival that cannot be had.
    Claiming(Stamp, bool),
    Unlinking,
    Reading,
}

impl Putting {
    /// A put by `me` that begins at `first_key`, and its first step.
    pub fn new(me: NodeId, namespace: &Namespace, first_key: KeyHash, after: Predecessor) -> (Self, PutStep) {
        let key = first_key.within(namespace);
        let (namespace, phase) = (namespace.clone(), Phase::Creating);
        let mut this = Self {
            me,
            namespace,
            first_key,
            key,
            chain: key,
            link: None,
            waiting_since: None,
            refusals: 0,
            phase,
        };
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
            (Phase::Claiming(epoch, true), _)
                if !Safeguard::ClaimsRenewLinks.is_on()
                    && reply.link.is_some_and(|link| link.chain == self.chain) =>
            {
                PutStep::Append(self.chain, epoch)
            }
            (Phase::Creating | Phase::Claiming(..), _) => {
                self.link = reply.link;
                self.about(reply.link.map_or(self.key, |link| link.chain)).read(Duration::ZERO)
            }
            (Phase::Unlinking, _) => self.create(),
            (Phase::Opening, Some(chain)) if chain.home == self.me => {
                match self.rival_in(chain.chunks.iter()) {
                    Some(index) => self.recover(chain.epoch, index),
                    None => self.claim(chain.epoch, false),
                }
            }
            (Phase::Opening | Phase::Fencing | Phase::Reading, chain) => self.inspect(now, chain),
            (Phase::Probing(_) | Phase::Recovering(_), _) => unreachable!("nothing was asked"),
        }
    }

    /// Where in `copy` the blocks of [`PutStep::Append`] go, and the chunks that must be appended again after them.
    /// `None` counts as a refusal.
    ///
    /// No other request of this node about the chain may come between this and the append.
    pub fn place<'a, B>(
        &self,
        copy: &'a SessionCopy<B>,
        epoch: Stamp,
        is_here: impl Fn(&Held<B>) -> bool,
    ) -> Option<(u32, Vec<&'a Held<B>>)> {
        let rival = self.rival_in(copy.chunks().iter().map(|held| &held.chunk));
        let (before, displaced) = copy.chunks().split_at(rival.unwrap_or(copy.chunks().len()));
        let mut kept = Vec::from_iter(displaced.iter().filter(|held| is_here(held)));
        let is_vacant = rival.is_none()
            || self.phase == Phase::Claiming(epoch, true)
                && kept.iter().all(|held| held.chunk.first_key != self.first_key);
        kept.retain(|_| Safeguard::KeepWhatFollows.is_on());
        let is_current = copy.is_current(&Handle { epoch, ..copy.handle() });
        (is_current && is_vacant).then(|| (before.iter().map(|held| held.chunk.blocks).sum(), kept))
    }

    /// The append has landed, or has been refused.
    pub fn appended(&mut self, has_landed: bool) -> PutStep {
        if has_landed {
            return PutStep::Stored(self.chain);
        }
        // Puts that go on taking a chain from each other would never end, so each pauses for a different time.
        let most = MIN_PAUSE * ((1 << self.refusals.min(MAX_DOUBLINGS)) - 1);
        self.refusals += 1;
        let scatter = KeyHash::of(&(self.me.key.0 ^ self.key.0 ^ u64::from(self.refusals)).to_le_bytes());
        self.read(most * (scatter.within(&self.namespace).0 % 256) as u32 / 256)
    }

    /// No holder keeps the rival's chunk, so this put takes its place.
    pub fn unavailable(&mut self) -> PutStep {
        match self.phase {
            Phase::Recovering(epoch) => self.claim(epoch, true),
            Phase::Probing(Some((epoch, index))) => self.recover(epoch, index),
            _ => self.open(Phase::Opening),
        }
    }

    /// Judges the chain that has the key, or that this put has failed to extend.
    fn inspect(&mut self, now: Time, chain: Option<&Session>) -> PutStep {
        let rival = chain.and_then(|chain| self.rival_in(chain.chunks.iter()));
        match (rival, chain, self.link.filter(|link| link.chain == self.chain)) {
            (Some(index), chain, _) => {
                let at_home = chain.filter(|chain| chain.home == self.me);
                self.phase = Phase::Probing(at_home.map(|chain| (chain.epoch, index)));
                PutStep::Probe(self.chain)
            }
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
            (None, _, None) => self.create(),
        }
    }

    /// The index of the chain's first own chunk that begins at the first key. What it inherited is another's to defend.
    fn rival_in<'a>(&self, chunks: impl Iterator<Item = &'a ChunkRef> + Clone) -> Option<usize> {
        let own = first_own(&self.namespace, self.chain, chunks.clone());
        chunks.skip(own).position(|chunk| chunk.first_key == self.first_key).map(|index| own + index)
    }

    fn about(&mut self, chain: KeyId) -> &mut Self {
        self.chain = chain;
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

    fn recover(&mut self, epoch: Stamp, index: usize) -> PutStep {
        if !Safeguard::RecoverBeforeReplace.is_on() {
            return self.claim(epoch, true);
        }
        self.phase = Phase::Recovering(epoch);
        PutStep::Recover(self.chain, index)
    }

    fn claim(&mut self, epoch: Stamp, replaces: bool) -> PutStep {
        self.phase = Phase::Claiming(epoch, replaces);
        if self.chain == self.key || !Safeguard::LinkBeforeAppend.is_on() {
            return PutStep::Append(self.chain, epoch);
        }
        PutStep::Link(LinkOp::Claim(self.key, Link { chain: self.chain, epoch }))
    }

    fn read(&mut self, pause: Duration) -> PutStep {
        self.phase = Phase::Reading;
        PutStep::Read(self.chain, pause)
    }
}
