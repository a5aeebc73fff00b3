//! Keeps the shards that are in use in memory. When its last [`Hold`] ends, a shard is left to the store as a spare.

use std::cell::{Cell, RefCell};
use std::rc::{Rc, Weak};
use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use tensorkeel_core::weights::{Blob, CHUNK_BYTES};
use tensorkeel_core::{Error, Result};
use tensorkeel_protocol::fanout::Topic;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};

use super::cache::{Resident, WeightCache};
use crate::store::{Cached, Memory, Need};

/// Who holds which shards.
pub(super) struct Holds {
    cache: Arc<WeightCache>,
    memory: Rc<Memory>,
    idle: RefCell<HashMap<Blob, Cached>>,
    /// The shards for which somebody is waiting for memory.
    reserving: RefCell<HashSet<Blob>>,
    reserved: Notify,
    loans: RefCell<Vec<Weak<Loan>>>,
    repaid: Notify,
}

/// Keeps shards that only save a load some time, until their memory is needed.
pub(super) struct Loan {
    holds: Rc<Holds>,
    topic: Topic,
    hold: Cell<Option<Hold>>,
    /// It waits for no memory any more, and so ends by itself.
    is_in_use: Cell<bool>,
}

/// Makes others who want these shards wait, instead of making room for them once more.
struct Reserving<'a> {
    holds: &'a Holds,
    blobs: &'a [Blob],
}

/// Keeps some shards from being evicted.
pub(super) struct Hold {
    holds: Rc<Holds>,
    topic: Topic,
    pub(super) residents: Vec<Arc<Resident>>,
}

impl Holds {
    pub(super) fn new(cache: Arc<WeightCache>, memory: Rc<Memory>) -> Rc<Self> {
        let (idle, reserving, reserved, loans, repaid) = Default::default();
        Rc::new(Self { cache, memory, idle, reserving, reserved, loans, repaid })
    }

    /// Holds all of `blobs` or none, and reserves memory for those that are new. The hold keeps their order.
    pub(super) async fn hold(
        self: &Rc<Self>,
        topic: Topic,
        blobs: &[Blob],
        deadline: Instant,
    ) -> Result<Hold> {
        let mut since = None;
        while blobs.iter().any(|blob| self.reserving.borrow().contains(blob)) {
            since.get_or_insert_with(Instant::now);
            let reserved = timeout_at(deadline, self.reserved.notified()).await;
            reserved.map_err(|_| Error::Unavailable("no memory came free in time".into()))?;
        }
        self.idle.borrow_mut().retain(|_, shard| shard.is_resident());
        // Those that are here are held first, so that they are not evicted for the others.
        let _here =
            self.hold_residents(topic, blobs.iter().filter_map(|blob| self.cache.get(blob)).collect());
        let mut seen = HashSet::default();
        let absent = blobs.iter().filter(|blob| self.cache.get(blob).is_none() && seen.insert(**blob));
        let (absent, lens): (Vec<Blob>, Vec<u64>) = absent.map(|blob| (*blob, blob.len)).unzip();
        self.check_capacity(lens.iter().sum())?;
        self.reserving.borrow_mut().extend(&absent);
        let _reserving = Reserving { holds: self, blobs: &absent };
        let need = Need { since, ..Need::of_call(None, deadline) };
        let extents = self.memory.reserve_extents(lens, CHUNK_BYTES, need).await?;
        let _placed = self.cache.insert(absent.iter().copied().zip(extents));
        let residents = blobs.iter().map(|blob| self.cache.get(blob).expect("held or just placed"));
        Ok(self.hold_residents(topic, residents.collect()))
    }

    /// Lends those of `blobs` that are here.
    pub(super) fn lend(self: &Rc<Self>, topic: Topic, blobs: impl Iterator<Item = Blob>) -> Rc<Loan> {
        let loan = Rc::new(Loan { holds: self.clone(), topic, hold: None.into(), is_in_use: false.into() });
        loan.keep(blobs);
        self.loans.borrow_mut().push(Rc::downgrade(&loan));
        loan
    }

    /// Waits for the loans that are in use, while `blobs` would be refused or would cost an only copy.
    pub(super) async fn await_loans(&self, blobs: &[Blob], until: Instant) {
        while self.loans().iter().any(|it| it.is_in_use.get())
            && self.lacks_room_for(blobs)
            && timeout_at(until, self.repaid.notified()).await.is_ok()
        {}
    }

    /// Leaves what is lent to the store, if `blobs` would otherwise be refused or would cost an only copy.
    pub(super) fn recall_loans(&self, blobs: &[Blob]) {
        for loan in self.loans().iter().take_while(|_| self.lacks_room_for(blobs)) {
            loan.hold.take();
        }
    }

    /// Refuses `blobs` if no eviction could make room for them.
    pub(super) fn check_fit<'a>(&self, blobs: impl IntoIterator<Item = &'a Blob>) -> Result<()> {
        self.check_capacity(self.unheld_bytes(blobs))
    }

    fn loans(&self) -> Vec<Rc<Loan>> {
        self.loans.borrow().iter().filter_map(Weak::upgrade).collect()
    }

    fn lacks_room_for(&self, blobs: &[Blob]) -> bool {
        blobs.iter().any(|it| self.cache.get(it).is_none())
            && !self.memory.has_room_for(self.unheld_bytes(blobs))
    }

    fn unheld_bytes<'a>(&self, blobs: impl IntoIterator<Item = &'a Blob>) -> u64 {
        let unheld = blobs.into_iter().filter(|blob| self.cache.get(blob).is_none_or(|it| !it.is_held()));
        HashSet::from_iter(unheld).into_iter().map(|blob| blob.len).sum()
    }

    fn check_capacity(&self, wanted_bytes: u64) -> Result<()> {
        let (capacity_bytes, held_bytes) =
            (self.memory.arena().usage().capacity_bytes, self.memory.held_weight_bytes.get());
        if wanted_bytes > capacity_bytes - held_bytes {
            return Err(Error::Full(format!(
                "the shards need {wanted_bytes} more bytes, but this node has {capacity_bytes}, of which \
                 weights that are in use take {held_bytes}"
            )));
        }
        Ok(())
    }

    pub(super) fn hold_residents(self: &Rc<Self>, topic: Topic, residents: Vec<Arc<Resident>>) -> Hold {
        for resident in residents.iter().filter(|resident| resident.add_hold(topic)) {
            self.idle.borrow_mut().remove(&resident.blob);
            self.memory.held_weight_bytes.update(|bytes| bytes + resident.blob.len);
        }
        Hold { holds: self.clone(), topic, residents }
    }
}

impl Loan {
    /// Keeps those of `blobs` that are still here, for work that begins now.
    pub(super) fn put_to_use(&self, blobs: impl Iterator<Item = Blob>) {
        self.keep(blobs);
        self.is_in_use.set(true);
    }

    fn keep(&self, blobs: impl Iterator<Item = Blob>) {
        let residents = blobs.filter_map(|blob| self.holds.cache.get(&blob)).collect();
        self.hold.set(Some(self.holds.hold_residents(self.topic, residents)));
    }
}

impl Drop for Loan {
    fn drop(&mut self) {
        self.holds.loans.borrow_mut().retain(|it| it.strong_count() > 0);
        self.holds.repaid.notify_waiters();
    }
}

impl Drop for Reserving<'_> {
    fn drop(&mut self) {
        self.blobs.iter().for_each(|blob| _ = self.holds.reserving.borrow_mut().remove(blob));
        self.holds.reserved.notify_waiters();
    }
}

impl Drop for Hold {
    fn drop(&mut self) {
        let Holds { memory, idle, .. } = &*self.holds;
        // The last shards go first, since a reload can use the first ones while it waits for the rest.
        for resident in self.residents.drain(..).rev().filter(|resident| resident.remove_hold(self.topic)) {
            let blob = resident.blob;
            memory.held_weight_bytes.update(|bytes| bytes - blob.len);
            idle.borrow_mut().insert(blob, memory.keep_weights(resident, blob.len));
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tensorkeel_core::Digest;
    use tensorkeel_memory::Arena;
    use tokio::task::LocalSet;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn callers_that_are_refused_together_wait_no_longer_than_one_alone() {
        let memory = Memory::new(Arena::unbacked(4096).unwrap(), Memory::RELEASE_WAIT);
        let _taken = memory.arena().reserve(&[4096 - 64]).unwrap();
        let holds = Holds::new(Arc::default(), memory);
        let refusal = async |own: u8| {
            let (began, blobs) = (Instant::now(), [Blob::of(&[0; 1024]), Blob::of(&[own; 1024])]);
            let hold = holds.hold(Topic(Digest::of(&[])), &blobs, began + 60 * Memory::RELEASE_WAIT).await;
            assert!(matches!(hold, Err(Error::Full(_))));
            began.elapsed()
        };

        let story = async { (refusal(0).await, join_all((0..16).map(refusal)).await) };
        let (alone, together) = LocalSet::new().run_until(story).await;

        assert!(!alone.is_zero() && together.iter().all(|wait| *wait < 2 * alone), "{alone:?}, {together:?}");
    }
}
