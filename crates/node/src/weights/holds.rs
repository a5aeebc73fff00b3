//! Keeps the shards that are in use in memory. When its last [`Hold`] ends, a shard is left to the store as a spare.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use tensorkeel_core::weights::{Blob, CHUNK_BYTES};
use tensorkeel_core::{Error, Result};
use tensorkeel_protocol::fanout::Topic;
use tokio::time::Instant;

use super::cache::{Resident, WeightCache};
use crate::store::{Cached, Memory, Need};

/// Who holds which shards.
pub(super) struct Holds {
    cache: Arc<WeightCache>,
    memory: Rc<Memory>,
    idle: RefCell<HashMap<Blob, Cached>>,
    held_bytes: Cell<u64>,
}

/// Keeps some shards from being evicted.
pub(super) struct Hold {
    holds: Rc<Holds>,
    topic: Topic,
    pub(super) residents: Vec<Arc<Resident>>,
}

impl Holds {
    pub(super) fn new(cache: Arc<WeightCache>, memory: Rc<Memory>) -> Rc<Self> {
        Rc::new(Self { cache, memory, idle: RefCell::default(), held_bytes: Cell::new(0) })
    }

    /// Holds all of `blobs` or none, and reserves memory for those that are new. The hold keeps their order.
    pub(super) async fn hold(
        self: &Rc<Self>,
        topic: Topic,
        blobs: &[Blob],
        deadline: Instant,
    ) -> Result<Hold> {
        self.idle.borrow_mut().retain(|_, shard| shard.is_resident());
        // Those that are here are held first, so that they are not evicted for the others.
        let _here =
            self.hold_residents(topic, blobs.iter().filter_map(|blob| self.cache.get(blob)).collect());
        let mut seen = HashSet::default();
        let absent = blobs.iter().filter(|blob| self.cache.get(blob).is_none() && seen.insert(**blob));
        let (absent, lens): (Vec<Blob>, Vec<u64>) = absent.map(|blob| (*blob, blob.len)).unzip();
        self.check_capacity(lens.iter().sum())?;
        let extents = self.memory.reserve_extents(lens, CHUNK_BYTES, Need::of_call(None, deadline)).await?;
        let _placed = self.cache.insert(absent.into_iter().zip(extents));
        let residents = blobs.iter().map(|blob| self.cache.get(blob).expect("held or just placed"));
        Ok(self.hold_residents(topic, residents.collect()))
    }

    fn check_capacity(&self, wanted_bytes: u64) -> Result<()> {
        let (capacity_bytes, held_bytes) =
            (self.memory.arena().usage().capacity_bytes, self.held_bytes.get());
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
            self.held_bytes.update(|bytes| bytes + resident.blob.len);
        }
        Hold { holds: self.clone(), topic, residents }
    }
}

impl Drop for Hold {
    fn drop(&mut self) {
        let Holds { memory, idle, held_bytes, .. } = &*self.holds;
        // The last shards go first, since a reload can use the first ones while it waits for the rest.
        for resident in self.residents.drain(..).rev().filter(|resident| resident.remove_hold(self.topic)) {
            let blob = resident.blob;
            held_bytes.update(|bytes| bytes - blob.len);
            idle.borrow_mut().insert(blob, memory.keep_weights(resident, blob.len));
        }
    }
}
