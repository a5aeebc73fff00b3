//! Finds room in the arena, evicting what is cheapest to lose.
//!
//! Eviction is incremental: a chunk at a time, and only until the request fits. It only drops references, so
//! whatever an engine has pinned, a peer is reading or an unconfirmed write needs stays where it is.

mod losses;
mod quotas;
mod reprieve;

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::{Rc, Weak};

use tensorkeel_core::{Namespace, Result, SessionId};
use tensorkeel_memory::{Arena, Draft, Full};
use tensorkeel_transport::Urgency;
use tokio::time::Instant;

use self::losses::Losses;
pub use self::quotas::Allowance;
use self::quotas::Quota;
pub(crate) use self::reprieve::POLL;
pub use self::reprieve::{Hope, Rescuer};

/// The one way to reserve memory in a node.
pub struct Room {
    store: Arena,
    capacity_bytes: u64,
    evictors: RefCell<Vec<Weak<dyn Evictor>>>,
    rescuer: RefCell<Option<Weak<dyn Rescuer>>>,
    evicted_bytes: Cell<u64>,
    losses: Cell<Losses>,
    quotas: RefCell<BTreeMap<Namespace, Quota>>,
    largest: Cell<Largest>,
}

/// The largest block that was asked for lately. It is forgotten once an arena's worth or two have followed it.
#[derive(Clone, Copy, Default)]
struct Largest {
    len: u32,
    earlier_len: u32,
    asked_bytes: u64,
}

/// What losing something costs, cheapest first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Tier {
    /// Another node has it too.
    Spare,
    /// It may be the only copy of a block that was put, which no session needs.
    Put,
    /// It may be the only copy of an idle session.
    Idle,
}

/// Who needs room, and so what may be evicted for it.
#[derive(Debug, Clone, Copy)]
pub struct Claim<'a> {
    /// Nothing dearer than this is evicted.
    pub up_to: Tier,
    /// This session is not evicted for its own next blocks, which would be of no use without it.
    pub session: Option<&'a SessionId>,
    /// If it is given, a refusal is put off for a moment. Not for a fetch, whose many chunks would each take as long.
    pub answer_by: Option<Instant>,
}

/// Something that keeps memory which it can do without.
pub trait Evictor {
    /// How many bytes of `tier` it could give up at most. It may stop counting at `enough`.
    fn evictable_bytes(&self, tier: Tier, claim: Claim, enough: u64) -> u64;

    /// Gives up its least valuable piece of `tier`. Returns whether there was one.
    fn evict(&self, tier: Tier, claim: Claim) -> bool;

    /// Gives up about `bytes` of `tier` from `namespace`, if it keeps any namespace's. Returns whether it gave up any.
    fn shed(&self, _tier: Tier, _claim: Claim, _namespace: &Namespace, _bytes: u64) -> bool {
        false
    }
}

impl Tier {
    const ALL: [Self; 3] = [Self::Spare, Self::Put, Self::Idle];
}

impl From<Urgency> for Claim<'_> {
    fn from(urgency: Urgency) -> Self {
        let up_to = match urgency {
            Urgency::Turn => Tier::Idle,
            Urgency::Background => Tier::Spare,
        };
        Self { up_to, session: None, answer_by: None }
    }
}

impl<'a> Claim<'a> {
    /// The claim of an engine's new blocks.
    pub fn for_turn(session: Option<&'a SessionId>) -> Self {
        Self { session, ..Urgency::Turn.into() }
    }

    /// The same, short of any session's only copy.
    pub fn sparing_sessions(self) -> Self {
        Self { up_to: self.up_to.min(Tier::Put), ..self }
    }
}

impl Largest {
    fn after(self, lens: &[u32], bytes: u64, capacity_bytes: u64) -> Self {
        let len = lens.iter().copied().fold(self.len, u32::max);
        match self.asked_bytes + bytes {
            asked_bytes if asked_bytes < capacity_bytes => Self { len, asked_bytes, ..self },
            _ => Self { earlier_len: len, ..Self::default() },
        }
    }
}

impl Room {
    /// Manages `store`.
    pub fn new(store: Arena) -> Self {
        let (evictors, rescuer, evicted_bytes, losses, quotas, largest) = Default::default();
        Self {
            capacity_bytes: store.usage().capacity_bytes,
            store,
            evictors,
            rescuer,
            evicted_bytes,
            losses,
            quotas,
            largest,
        }
    }

    /// The memory itself.
    pub fn store(&self) -> &Arena {
        &self.store
    }

    /// The size of the arena.
    pub fn capacity_bytes(&self) -> u64 {
        self.capacity_bytes
    }

    /// How much eviction has freed.
    pub fn evicted_bytes(&self) -> u64 {
        self.evicted_bytes.get()
    }

    /// Whether sessions are evicted here as a matter of course. A little more room would then only put that off.
    pub fn overflows(&self) -> bool {
        self.losses.get().overflow(self.capacity_bytes)
    }

    /// Asks `evictor` for room from now on, for as long as it lives.
    pub fn add_evictor(&self, evictor: &Rc<impl Evictor + 'static>) {
        let evictor: Rc<dyn Evictor> = evictor.clone();
        self.evictors.borrow_mut().push(Rc::downgrade(&evictor));
    }

    /// Sets aside memory for blocks of these lengths, [patiently](Self::patiently), or answers `Full`.
    pub async fn reserve(
        &self,
        lens: &[u32],
        claim: Claim<'_>,
        is_awaited: impl Fn() -> bool,
    ) -> Result<Draft> {
        let bytes = lens.iter().map(|&len| u64::from(len)).sum();
        self.largest.update(|largest| largest.after(lens, bytes, self.capacity_bytes));
        self.patiently(bytes, claim, is_awaited, |claim| self.make(bytes, claim, |store| store.reserve(lens)))
            .await
    }

    /// Evicts until `take`, which needs `bytes`, succeeds. It never waits, so call it [patiently](Self::patiently).
    pub fn make<T>(&self, bytes: u64, claim: Claim, take: impl Fn(&Arena) -> Result<T, Full>) -> Result<T> {
        let mut taken = take(&self.store);
        // A request that cannot be met must not cost anybody their blocks.
        if taken.is_ok() || !self.could_make(bytes, claim) {
            return Ok(taken?);
        }
        for (tier, evictor) in self.sources(claim) {
            while taken.is_err() {
                let before = self.free_bytes();
                if !evictor.evict(tier, claim) {
                    break;
                }
                let free = self.free_bytes();
                let freed = free.saturating_sub(before);
                self.evicted_bytes.update(|evicted| evicted + freed);
                if tier == Tier::Idle {
                    self.losses.update(|losses| losses.after(freed));
                }
                if free >= bytes {
                    taken = take(&self.store);
                }
            }
        }
        Ok(taken?)
    }

    /// Whether `bytes` are free or could be freed, as far as can be told without evicting.
    pub fn could_make(&self, bytes: u64, claim: Claim) -> bool {
        self.lacking(bytes, claim) == 0
    }

    /// How many of `bytes` are neither free nor evictable.
    pub fn lacking(&self, bytes: u64, claim: Claim) -> u64 {
        self.sources(claim)
            .into_iter()
            .fold(bytes.saturating_sub(self.free_bytes()), |lacking, (tier, evictor)| {
                lacking.saturating_sub(evictor.evictable_bytes(tier, claim, lacking))
            })
    }

    /// How much is free, but of no use to the largest blocks of late. Whoever plans ahead must not count on it.
    ///
    /// Mixed sizes can leave a fifth of the arena like this until it is repacked. Equal ones leave nothing.
    pub fn stranded_bytes(&self) -> u64 {
        let Largest { len, earlier_len, .. } = self.largest.get();
        self.store.stranded_bytes(len.max(earlier_len))
    }

    /// How much a copy that nobody waits for could take, counted up to `enough`.
    pub fn vacant_bytes(&self, enough: u64) -> u64 {
        enough.saturating_sub(self.lacking(enough + self.stranded_bytes(), Urgency::Background.into()))
    }

    /// Whom to ask for room, in order.
    fn sources(&self, claim: Claim) -> Vec<(Tier, Rc<dyn Evictor>)> {
        let evictors = self.evictors.borrow();
        let tiers = Tier::ALL.into_iter().filter(|tier| *tier <= claim.up_to);
        tiers
            .flat_map(|tier| evictors.iter().filter_map(move |evictor| Some((tier, evictor.upgrade()?))))
            .collect()
    }

    /// How much is neither used nor reserved.
    pub fn free_bytes(&self) -> u64 {
        let usage = self.store.usage();
        usage.capacity_bytes - usage.used_bytes
    }
}
