//! Finds room in the arena, evicting what is cheapest to lose.
//!
//! Eviction is incremental: a run at a time, and only until the request fits. It only drops references, so
//! whatever an engine has pinned, a peer is reading or an unconfirmed write needs stays where it is.

mod reprieve;

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::{Rc, Weak};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use tensorkeel_core::{Error, Namespace, Result, SessionId};
use tensorkeel_memory::{Draft, Full, Store};
use tensorkeel_transport::Urgency;
use tokio::time::Instant;

pub(crate) use self::reprieve::POLL;
pub use self::reprieve::{Hope, Rescuer};

/// A namespace at its quota gives up this fraction of it at once, since finding its blocks takes a search.
const QUOTA_SLACK_DIVISOR: u64 = 64;

/// The one way to reserve memory in a node.
pub struct Room {
    store: Store,
    capacity_bytes: u64,
    evictors: RefCell<Vec<Weak<dyn Evictor>>>,
    rescuer: RefCell<Option<Weak<dyn Rescuer>>>,
    evicted_bytes: Cell<u64>,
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

#[derive(Clone)]
struct Quota {
    bytes: u64,
    /// The sum of its [`Allowance`]s.
    allowed: Arc<AtomicU64>,
}

/// Counts bytes against a quota until it is dropped, which should be once they are sealed or given up.
pub struct Allowance(Option<(Arc<AtomicU64>, u64)>);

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
        Self { up_to, session: None }
    }
}

impl<'a> Claim<'a> {
    /// The claim of an engine's new blocks.
    pub fn for_turn(session: Option<&'a SessionId>) -> Self {
        Self { session, ..Urgency::Turn.into() }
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

impl Drop for Allowance {
    fn drop(&mut self) {
        if let Some((allowed, bytes)) = &self.0 {
            allowed.fetch_sub(*bytes, SeqCst);
        }
    }
}

impl Room {
    /// Manages `store`.
    pub fn new(store: Store) -> Self {
        let (evictors, rescuer, evicted_bytes, quotas, largest) = Default::default();
        Self {
            capacity_bytes: store.usage().capacity_bytes,
            store,
            evictors,
            rescuer,
            evicted_bytes,
            quotas,
            largest,
        }
    }

    /// The memory itself.
    pub fn store(&self) -> &Store {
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

    /// Asks `evictor` for room from now on, for as long as it lives.
    pub fn add_evictor(&self, evictor: &Rc<impl Evictor + 'static>) {
        let evictor: Rc<dyn Evictor> = evictor.clone();
        self.evictors.borrow_mut().push(Rc::downgrade(&evictor));
    }

    /// Sets aside memory for blocks of these lengths, [patiently](Self::patiently), or answers `Full`.
    pub async fn reserve(&self, lens: &[u32], claim: Claim<'_>, deadline: Option<Instant>) -> Result<Draft> {
        let bytes = lens.iter().map(|&len| u64::from(len)).sum();
        self.largest.update(|largest| largest.after(lens, bytes, self.capacity_bytes));
        self.patiently(bytes, claim, deadline, |claim| self.make(bytes, claim, |store| store.reserve(lens)))
            .await
    }

    /// Replaces the quotas, and evicts what is over them.
    pub fn set_quotas(&self, quotas: &BTreeMap<Namespace, u64>) {
        let old = self.quotas.take();
        let quota = |(namespace, &bytes): (&Namespace, &u64)| {
            let allowed = old.get(namespace).map(|quota| quota.allowed.clone()).unwrap_or_default();
            (namespace.clone(), Quota { bytes, allowed })
        };
        self.quotas.replace(quotas.iter().map(quota).collect());
        // What cannot be evicted stays, and keeps new blocks out.
        quotas.keys().for_each(|namespace| drop(self.admit(namespace, 0, Urgency::Turn.into())));
    }

    /// Evicts from `namespace` until its quota allows `bytes` more, or answers `Full`.
    pub fn admit(&self, namespace: &Namespace, bytes: u64, claim: Claim) -> Result<Allowance> {
        let Some(Quota { bytes: quota, allowed }) = self.quotas.borrow().get(namespace).cloned() else {
            return Ok(Allowance(None));
        };
        // In this order, a run that another thread seals meanwhile is counted twice rather than not at all.
        let excess = || (allowed.load(SeqCst) + self.store.bytes_in(namespace) + bytes).saturating_sub(quota);
        let before = self.store.bytes_in(namespace);
        for (tier, evictor) in self.sources(claim).into_iter().filter(|_| bytes <= quota) {
            while excess() > 0 && evictor.shed(tier, claim, namespace, excess() + quota / QUOTA_SLACK_DIVISOR)
            {
            }
        }
        self.evicted_bytes.update(|evicted| evicted + before.saturating_sub(self.store.bytes_in(namespace)));
        match excess() {
            0 => {
                allowed.fetch_add(bytes, SeqCst);
                Ok(Allowance(Some((allowed, bytes))))
            }
            excess => {
                Err(Error::Full(format!("{namespace} would be {excess} bytes over its quota of {quota}")))
            }
        }
    }

    /// Evicts until `take`, which needs `bytes`, succeeds. It never waits, so call it [patiently](Self::patiently).
    pub fn make<T>(&self, bytes: u64, claim: Claim, take: impl Fn(&Store) -> Result<T, Full>) -> Result<T> {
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
                self.evicted_bytes.update(|evicted| evicted + free.saturating_sub(before));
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
    /// Blocks never move, so mixed sizes can leave a fifth of the arena like this. Equal ones leave nothing.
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
