//! The fragments on this node's drives. [`Inventory`] decides what stays.
//!
//! Any thread may call it. Methods that block say so, and none holds the lock meanwhile. The control thread needs that
//! lock for every search, so work that grows with the holder takes it for one slice at a time.

mod lives;
mod quotas;
mod room;
#[cfg(test)]
mod tests;
mod writes;

use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use std::{io, thread};

use parking_lot::{Mutex, MutexGuard};
use tensorkeel_core::{ChunkId, Digest, Stripe};
use tensorkeel_disk::{Contents, Drives, Options, RecordId, Usage};
use tensorkeel_protocol::Time;
use tensorkeel_protocol::disk::{
    Claim, Condition, Eviction, Fill, FragmentId, Holdings, Inventory, RecordKey, Report, WriteBudget,
};
use tensorkeel_transport::Urgency;
use tokio::sync::Notify;
use tracing::warn;

use self::quotas::Quotas;
use super::wire::Count;
use crate::clock::Clock;

/// The number of the records that are nothing but a label. No fragment has it.
const NOTE: u8 = 0;
/// Writers avoid drives that were slow, and so find out only by trying again whether they still are.
const SLOW_FOR: Duration = Duration::from_secs(30);

/// This node as a holder.
pub(super) struct Holder {
    clock: Clock,
    /// How many it was given.
    drive_count: u32,
    /// Set once the files have been read, to nothing if they cannot be used or there are none.
    drives: OnceLock<Option<Drives>>,
    /// Held by whoever evicts for room. It is locked before the state.
    eviction: Mutex<Eviction>,
    state: Mutex<State>,
    writes: AtomicUsize,
    repairs: AtomicUsize,
    /// How often a write has evicted. It changes under the lock of the eviction.
    evictions: AtomicU32,
    /// The size of the writes under way that evict nothing.
    arriving_bytes: AtomicU64,
    /// How many fragments were rotten, or could not be read for a drain.
    given_up: AtomicU32,
    /// The drives that work have had no room for a fragment of one that does not.
    is_short_of_drives: AtomicBool,
    has_found_all: AtomicBool,
    /// The directory has been heard on what an earlier life has left, or there was nothing. So readers hit.
    pub(super) is_confirmed: AtomicBool,
    /// Fragments have been found, or written to drives that are nearly full.
    pub(super) wants_marks: Notify,
}

#[derive(Default)]
struct State {
    inventory: Inventory,
    quotas: Quotas,
    /// It is charged for what writers give. Repairs and moves are free, or a new drive would stop all writes for hours.
    budget: Option<WriteBudget>,
    /// The node is about to end.
    is_closed: bool,
    /// The longest that three of four writes in a row have taken lately, and when.
    slowest: (Time, Duration),
    /// How long each of the last writes took.
    last_writes: [Duration; 4],
    /// What most of those took, and when the last was.
    latest: (Time, Duration),
    /// The size of the last. Drives count as full if they would be after another such.
    last_write_bytes: u64,
    last_repair: Time,
    /// Aliases that have been found, and whose fragments may be on a drive that has yet to be opened.
    aliases: Vec<(FragmentId, Stripe)>,
}

impl Holder {
    /// Opens the drives, if there are any, on a thread that ends then.
    pub(super) fn start(clock: Clock, options: Option<Options>) -> io::Result<Arc<Self>> {
        let (drives, state, writes, evictions, arriving_bytes, given_up, has_found_all) = Default::default();
        let drive_count = options.as_ref().map_or(0, |options| options.dirs.len() as u32);
        let this = Arc::new(Self {
            clock,
            drive_count,
            drives,
            eviction: Mutex::default(),
            state,
            writes,
            repairs: AtomicUsize::new(0),
            evictions,
            arriving_bytes,
            given_up,
            is_short_of_drives: AtomicBool::new(false),
            has_found_all,
            is_confirmed: AtomicBool::new(true),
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

    /// The answer to a ping.
    pub(super) fn report(&self) -> Report {
        let Some(drives) = self.drives.get() else { return Report::default() };
        let Some(drives) = drives else {
            return Report { condition: Condition::Absent, ..Report::default() };
        };
        let (hung, usage) = (drives.hung_drives(), drives.usage());
        let is_short = self.is_short_of_drives.fetch_and(hung > 0, Ordering::Relaxed) && hung > 0;
        let mut state = self.state.lock();
        let debt = state.budget.as_mut().map(|it| it.debt(self.clock.now()));
        let fill = Fill::of(usage.used_bytes + state.last_write_bytes, usage.capacity_bytes)
            .max(state.quotas.fill(&state.inventory));
        Report {
            capacity_bytes: usage.capacity_bytes,
            write_time: state.write_time(self.clock.now()),
            condition: if is_short || drives.are_all_unwritable() {
                Condition::Failed
            } else {
                Condition::Working(fill)
            },
            losses: (self.given_up.load(Ordering::Relaxed) << u8::BITS).wrapping_add(hung),
            debt,
            evictions: state.inventory.evictions(),
            tallies: state.inventory.tallies().clone(),
        }
    }

    /// Its [reports](Self::report) hold writers to this rate.
    pub(super) fn set_budget(&self, bytes_per_s: Option<u64>) {
        self.state.lock().budget = bytes_per_s.map(|rate| WriteBudget::new(self.clock.now(), rate));
    }

    /// When a fragment that another holder has passed on was last written here.
    pub(super) fn last_repair(&self) -> Time {
        self.state.lock().last_repair
    }

    /// Erases a fragment that `stripe` no longer wants here. If it `is_lost`, the other holders must make it again.
    pub(super) fn give_up(&self, id: FragmentId, stripe: Stripe, is_lost: bool) {
        self.change(|inventory| inventory.remove_from(id, stripe));
        self.given_up.fetch_add(is_lost.into(), Ordering::Relaxed);
    }

    /// Erases what `stripe` has here of `chunks`, except in layouts of `data` parts.
    pub(super) fn give_up_other_layouts(&self, chunks: &[ChunkId], stripe: Stripe, data: u8) {
        self.change(|inventory| {
            for (index, fragment) in inventory.holdings(chunks).fragments {
                if fragment.needed() != usize::from(data) {
                    inventory.remove_from(FragmentId { chunk: chunks[index as usize], fragment }, stripe);
                }
            }
        });
    }

    pub(super) fn look<T>(&self, look: impl FnOnce(&Inventory) -> T) -> T {
        look(&self.state.lock().inventory)
    }

    /// Changes the inventory, and erases what that releases.
    pub(super) fn change<T>(&self, change: impl FnOnce(&mut Inventory) -> T) -> T {
        let mut state = self.state.lock();
        let outcome = change(&mut state.inventory);
        let mut records = Vec::from_iter(state.inventory.take_released().into_iter().map(record_id));
        records.extend(
            state.inventory.take_released_aliases().into_iter().map(|(id, stripe)| alias_id(id, stripe)),
        );
        // Under the lock, so that no write takes one of them for present meanwhile.
        self.drives().filter(|_| !records.is_empty()).inspect(|drives| drives.remove(&records));
        // Or the next slice would take it again before a waiting thread has woken.
        MutexGuard::unlock_fair(state);
        outcome
    }

    /// What is here of `chunks`.
    pub(super) fn locate(&self, stripe: Stripe, chunks: &[ChunkId], count: Count) -> Holdings {
        if !self.is_open() {
            return Holdings { may_grow: true, ..Holdings::default() };
        }
        let has_unread_drive = self.drives().is_some() && !self.has_found_all();
        let state = self.state.lock();
        let mut holdings = Holdings { has_unread_drive, ..state.inventory.holdings(chunks) };
        let hung = self.drives().filter(|drives| drives.hung_drives() > 0);
        holdings.fragments.retain(|&(index, fragment)| {
            let id = FragmentId { chunk: chunks[index as usize], fragment };
            let is_stuck = || hung.is_some_and(|drives| drives.is_stuck(record_id(id)));
            match count {
                Count::All => true,
                Count::Working => !is_stuck() && state.inventory.has_for(id, stripe),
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

    /// It blocks.
    pub(super) fn read(&self, id: FragmentId, urgency: Urgency) -> Option<Contents> {
        let drives = self.drives()?;
        self.unless_rotten(drives, id, drives.read(record_id(id), urgency))
    }

    /// Gives `take` the outcome of [`Self::read`] for each of `ids` in turn, and `note` the bytes on the way. It blocks.
    pub(super) fn read_each(
        &self,
        ids: &[FragmentId],
        urgency: Urgency,
        note: &dyn Fn(usize),
        mut take: impl FnMut(Option<Contents>) -> io::Result<()>,
    ) -> io::Result<()> {
        let Some(drives) = self.drives() else { return ids.iter().try_for_each(|_| take(None)) };
        let records = Vec::from_iter(ids.iter().copied().map(record_id));
        let mut reads = drives.read_all_noting(&records, urgency, note).zip(ids);
        reads.try_for_each(|(read, id)| take(self.unless_rotten(drives, *id, read)))
    }

    fn unless_rotten(
        &self,
        drives: &Drives,
        id: FragmentId,
        read: io::Result<Option<Contents>>,
    ) -> Option<Contents> {
        let contents = read.inspect_err(|error| warn!(%error, "cannot read a fragment")).ok()?;
        if contents.is_none() {
            self.change(|inventory| {
                if inventory.has(id) && drives.len_of(record_id(id)).is_none() {
                    warn!(?id, "a fragment was rotten");
                    inventory.remove(id);
                    self.given_up.fetch_add(1, Ordering::Relaxed);
                }
            });
        }
        contents
    }

    /// Whether each of `fragments` can be read. It blocks.
    pub(super) fn check(&self, fragments: &[FragmentId]) -> Vec<bool> {
        let mut intact = Vec::new();
        drop(self.read_each(fragments, Urgency::Background, &drop, |contents| {
            intact.push(contents.is_some());
            Ok(())
        }));
        intact
    }

    /// See [`Drives::read_start`]. It blocks.
    pub(super) fn read_start(&self, id: FragmentId, len: u32) -> Option<Contents> {
        self.drives()?.read_start(record_id(id), len).ok()?
    }
}

impl State {
    fn write_time(&self, now: Time) -> Duration {
        // Without the latest, a drive that stays slow would seem quick from the end of its worst until its next write.
        let recent = [self.slowest, self.latest].into_iter().filter(|(at, _)| now.since(*at) < SLOW_FOR);
        recent.map(|(_, time)| time).max().unwrap_or_default()
    }

    /// A slow drive has quick writes too, and a sound one a few slow ones.
    fn note_write(&mut self, now: Time, took: Duration) {
        self.last_writes.rotate_right(1);
        self.last_writes[0] = took;
        let mut sorted = self.last_writes;
        sorted.sort_unstable();
        self.latest = (now, sorted[1]);
        if sorted[1] >= self.write_time(now) {
            self.slowest = (now, sorted[1]);
        }
    }
}

fn note_id(label: &[u8]) -> RecordId {
    RecordId { chunk: ChunkId(Digest::of(label)), fragment: NOTE }
}

/// That of the note which says that a fragment belongs to `stripe` too.
fn alias_id(id: FragmentId, stripe: Stripe) -> RecordId {
    note_id(
        &[&id.chunk.0.0[..], &record_id(id).fragment.to_le_bytes(), &stripe.0.get().to_le_bytes()].concat(),
    )
}

fn record_id(FragmentId { chunk, fragment }: FragmentId) -> RecordId {
    RecordId { chunk, fragment: fragment.into() }
}
