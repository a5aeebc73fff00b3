//! Keeps the shards that are in use in memory. When its last [`Hold`] ends, a shard is left to the store as a spare.

use std::cell::RefCell;
use std::rc::Rc;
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
        let (idle, reserving, reserved) = Default::default();
        Rc::new(Self { cache, memory, idle, reserving, reserved })
    }

    /// Holds all of `blobs` or none, and reserves memory for those that are new. The hold keeps their order.
    pub(super) async fn hold(
        self: &Rc<Self>,
        topic: Topic,
        blobs: &[Blob],
        deadline: Instant,
    ) -> Result<Hold> {
        while blobs.iter().any(|blob| self.reserving.borrow().contains(blob)) {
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
        let extents = self.memory.reserve_extents(lens, CHUNK_BYTES, Need::of_call(None, deadline)).await?;
        let _placed = self.cache.insert(absent.iter().copied().zip(extents));
        let residents = blobs.iter().map(|blob| self.cache.get(blob).expect("held or just placed"));
        Ok(self.hold_residents(topic, residents.collect()))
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

    fn hold_residents(self: &Rc<Self>, topic: Topic, residents: Vec<Arc<Resident>>) -> Hold {
        for resident in residents.iter().filter(|resident| resident.add_hold(topic)) {
            self.idle.borrow_mut().remove(&resident.blob);
            self.memory.held_weight_bytes.update(|bytes| bytes + resident.blob.len);
        }
        Hold { holds: self.clone(), topic, residents }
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
