//! The fragments on this node's drives. [`Inventory`] decides what stays.
//!
//! Any thread may call it. Methods that block say so, and none holds the lock meanwhile.

mod lives;
mod quotas;
mod room;
#[cfg(test)]
mod tests;
mod writes;

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};
use std::{io, thread};

use foldhash::HashMap;
use parking_lot::Mutex;
use tensorkeel_core::{ChunkId, Digest, Stripe};
use tensorkeel_disk::{Contents, Drives, Options, RecordId, Usage};
use tensorkeel_protocol::disk::{Claim, Fill, FragmentId, Holdings, Inventory, RecordKey};
use tensorkeel_transport::Urgency;
use tokio::sync::Notify;
use tracing::warn;

use self::quotas::Quotas;
use super::wire::Count;
use crate::clock::Clock;

/// The number of the records that are nothing but a label. No fragment has it.
const NOTE: u8 = 0;

/// This node as a holder.
pub(super) struct Holder {
    clock: Clock,
    /// How many it was given.
    drive_count: u32,
    /// Set once the files have been read, to nothing if they cannot be used or there are none.
    drives: OnceLock<Option<Drives>>,
    state: Mutex<State>,
    writes: AtomicUsize,
    /// How often a write has evicted. It changes under the lock.
    evictions: AtomicU32,
    /// The size of the writes under way that evict nothing.
    arriving_bytes: AtomicU64,
    given_up: AtomicU32,
    has_found_all: AtomicBool,
    /// Fragments have been found, or written to drives that are nearly full.
    pub(super) wants_marks: Notify,
}

#[derive(Default)]
struct State {
    inventory: Inventory,
    quotas: Quotas,
    /// The node is about to end.
    is_closed: bool,
    /// What is about to be erased if others have it, and by how many tasks.
    leaving: HashMap<FragmentId, u32>,
    /// The stripes of which other holders have passed fragments on to this one.
    arrivals: BTreeSet<Stripe>,
    /// Those that an earlier life has left.
    found: BTreeSet<Stripe>,
    /// Those of them in which it has left whole chunks, until a round has seen a second copy of each.
    uncopied: BTreeSet<Stripe>,
}

/// While this lives, no other holder erases one of these fragments on the grounds that it is here.
pub(super) struct Leaving<'a>(&'a Holder, Vec<FragmentId>);

impl Holder {
    /// Opens the drives, if there are any, on a thread that ends then.
    pub(super) fn start(clock: Clock, options: Option<Options>) -> io::Result<Arc<Self>> {
        let (drives, state, writes, evictions, arriving_bytes, given_up, has_found_all) = Default::default();
        let drive_count = options.as_ref().map_or(0, |options| options.dirs.len() as u32);
        let this = Arc::new(Self {
            clock,
            drive_count,
            drives,
            state,
            writes,
            evictions,
            arriving_bytes,
            given_up,
            has_found_all,
            wants_marks: Notify::new(),
        });
        let holder = this.clone();
        match options {
            Some(options) => drop(thread::Builder::new().name("drives".into()).spawn(move || {
                holder.open(options);
                holder.has_found_all.store(true, Ordering::Release);
            })?),
            None => _ = this.drives.set(None),
        }
        Ok(this)
    }

    /// Whether every drive has been opened or has failed, also those that hung at first.
    pub(super) fn has_found_all(&self) -> bool {
        self.has_found_all.load(Ordering::Acquire)
    }

    /// Whether it is known by now what an earlier life has left, except on drives that hang.
    pub(super) fn is_open(&self) -> bool {
        self.drives.get().is_some()
    }

    pub(super) fn drives(&self) -> Option<&Drives> {
        self.drives.get()?.as_ref()
    }

    pub(super) fn usage(&self) -> Usage {
        match self.drives.get() {
            Some(Some(drives)) => drives.usage(),
            Some(None) => Usage { failed_drives: self.drive_count, ..Usage::default() },
            None => Usage::default(),
        }
    }

    /// It is `None` until the drives have been opened.
    pub(super) fn fill(&self) -> Option<Fill> {
        let working = self.drives.get()?.as_ref().filter(|drives| drives.hung_drives() < self.drive_count);
        Some(match working.map(Drives::usage) {
            None => Fill::NoDrives,
            Some(usage) if 2 * usage.used_bytes >= usage.capacity_bytes => Fill::High,
            Some(_) if self.look(Inventory::fragment_count) == 0 => Fill::Empty,
            Some(_) => Fill::Low,
        })
    }

    pub(super) fn look<T>(&self, look: impl FnOnce(&Inventory) -> T) -> T {
        look(&self.state.lock().inventory)
    }

    /// Changes the inventory, and erases what that releases.
    pub(super) fn change<T>(&self, change: impl FnOnce(&mut Inventory) -> T) -> T {
        let mut state = self.state.lock();
        let outcome = change(&mut state.inventory);
        let records = Vec::from_iter(state.inventory.take_released().into_iter().map(record_id));
        // Under the lock, so that no write takes one of them for present meanwhile.
        self.drives().filter(|_| !records.is_empty()).inspect(|drives| drives.remove(&records));
        outcome
    }

    /// What is here of `chunks`.
    pub(super) fn locate(&self, chunks: &[ChunkId], count: Count) -> Holdings {
        if !self.is_open() {
            return Holdings { may_grow: true, ..Holdings::default() };
        }
        let has_unread_drive = self.drives().is_some() && !self.has_found_all();
        let (state, is_driveless) = (self.state.lock(), self.drives().is_none());
        let mut holdings = Holdings { has_unread_drive, is_driveless, ..state.inventory.holdings(chunks) };
        let hung = self.drives().filter(|drives| drives.hung_drives() > 0);
        holdings.fragments.retain(|&(index, fragment)| {
            let id = FragmentId { chunk: chunks[index as usize], fragment };
            let is_stuck = || hung.is_some_and(|drives| drives.is_stuck(record_id(id)));
            match count {
                Count::All => true,
                Count::Working => !is_stuck(),
                Count::Staying => !is_stuck() && self.vouches_for(&state, id),
                Count::UnlessUsed(within) => {
                    !state.inventory.is_shared_and_used(self.clock.now(), id.chunk, within)
                }
            }
        });
        holdings
    }

    /// See [`Inventory::passed_on`].
    pub(super) fn passed_on(&self, chunk: ChunkId, record: RecordKey) -> Claim {
        self.look(|inventory| inventory.passed_on(self.clock.now(), chunk, record))
    }

    /// Whether another holder may erase its copy of a fragment on the grounds that it is here.
    fn vouches_for(&self, state: &State, id: FragmentId) -> bool {
        state.inventory.has(id)
            && !state.leaving.contains_key(&id)
            && self.drives().is_some_and(|drives| !drives.is_in_doubt(record_id(id)))
    }

    /// A number that changes when a drive hangs or goes on, or a drain has given up a fragment.
    pub(super) fn losses(&self) -> u32 {
        self.given_up.load(Ordering::Relaxed).wrapping_add(self.drives().map_or(0, Drives::hung_drives))
    }

    /// A drain could not read a fragment, so the other holders must make it again.
    pub(super) fn gave_up(&self) {
        self.given_up.fetch_add(1, Ordering::Relaxed);
    }

    /// Call it before asking who else has `fragments`. Of two holders that would rely on each other, one then sees that.
    pub(super) fn leave(&self, fragments: Vec<FragmentId>) -> Leaving<'_> {
        let leaving = &mut self.state.lock().leaving;
        fragments.iter().for_each(|id| *leaving.entry(*id).or_default() += 1);
        Leaving(self, fragments)
    }

    /// The stripes of the fragments that have been passed on to this holder since the last call.
    pub(super) fn take_arrivals(&self) -> BTreeSet<Stripe> {
        std::mem::take(&mut self.state.lock().arrivals)
    }

    /// The stripes that were found on the drives. It gives them once.
    pub(super) fn take_found(&self) -> BTreeSet<Stripe> {
        std::mem::take(&mut self.state.lock().found)
    }

    /// Whether an earlier life may have written chunks that no other holder has.
    pub(super) fn may_owe_copies(&self) -> bool {
        !self.state.lock().uncopied.is_empty()
    }

    /// A round has seen that other holders have copies of the whole chunks of `stripe` that are here.
    pub(super) fn note_copied(&self, stripe: Stripe) {
        self.state.lock().uncopied.remove(&stripe);
    }

    /// It blocks.
    pub(super) fn read(&self, id: FragmentId, urgency: Urgency) -> Option<Contents> {
        let drives = self.drives()?;
        let read = drives.read(record_id(id), urgency);
        let contents = read.inspect_err(|error| warn!(%error, "cannot read a fragment")).ok()?;
        if contents.is_none() {
            self.change(|inventory| {
                if inventory.has(id) && drives.len_of(record_id(id)).is_none() {
                    warn!(?id, "a fragment was rotten");
                    inventory.remove(id);
                }
            });
        }
        contents
    }

    /// See [`Drives::read_start`]. It blocks.
    pub(super) fn read_start(&self, id: FragmentId, len: u32) -> Option<Contents> {
        self.drives()?.read_start(record_id(id), len).ok()?
    }
}

impl Drop for Leaving<'_> {
    fn drop(&mut self) {
        let leaving = &mut self.0.state.lock().leaving;
        self.1.iter().for_each(|id| _ = leaving.entry(*id).and_modify(|count| *count -= 1));
        leaving.retain(|_, count| *count > 0);
    }
}

fn note_id(label: &[u8]) -> RecordId {
    RecordId { chunk: ChunkId(Digest::of(label)), fragment: NOTE }
}

fn record_id(FragmentId { chunk, fragment }: FragmentId) -> RecordId {
    RecordId { chunk, fragment: fragment.into() }
}
