//! The fragments on this node's drives. [`References`] decides what stays.
//!
//! Any thread may call it. Methods that block say so, and none holds the lock meanwhile.
//!
//! A fragment's label names the session for which it was written. Those that refer to it later are written down in
//! *notes*, which are records with nothing but a label, so that a fork outlives its parent across a restart too.
//! Each label has the [`Age`] of its session's last use so far, and a stop writes down when each session was last used, so the order of eviction outlasts it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant, SystemTime};
use std::{io, thread};

use foldhash::HashMap;
use parking_lot::{Mutex, MutexGuard};
use tensorkeel_core::{ChunkId, Digest, KeyId, Namespace, SessionId, Slot, Stamp, Stripe};
use tensorkeel_disk::{Contents, Drives, Found, Options, Record, RecordId, Usage, WriteError};
use tensorkeel_protocol::Time;
use tensorkeel_protocol::disk::{Age, Fill, FragmentId, Holdings, Idle, Reference, References, Stored};
use tensorkeel_stored::Unreadable;
use tensorkeel_transport::Urgency;
use tokio::sync::Notify;
use tracing::{error, info, warn};

use super::expected::Expected;
use super::label::Label;
use super::quotas::{Quotas, Sizes};
use super::swept::Swept;
use super::wire::{Put, Reason, Receipt, Refusal};
use crate::clock::Clock;

/// Eviction begins when less than one part in this many would be free, and frees half as much again.
const HEADROOM: u64 = 32;
/// How often a write evicts before it is refused.
const MAX_ATTEMPTS: usize = 3;
/// With more writes than this waiting for the drives, further ones are refused.
const MAX_WRITES: usize = 64;
const MAX_NOTE_USES: usize = 1024;
/// For how long records are moved before the task that drives it gets a turn.
const SHRINK_STEP: Duration = Duration::from_millis(100);
const MAX_RECOVERED_AT_ONCE: usize = 1024;
const MAX_UNNOTED_AT_ONCE: usize = 1024;
/// No fragment has this number.
const NOTE: u8 = 0;

/// This node as a holder.
pub(super) struct Holder {
    clock: Clock,
    /// How many it was given.
    drive_count: u32,
    /// Set once the files have been read, to nothing if they cannot be used or there are none.
    drives: OnceLock<Option<Drives>>,
    state: Mutex<State>,
    /// Held while notes are being written, so that a stop can wait for them.
    noting: Mutex<()>,
    writes: AtomicUsize,
    /// How often a write has evicted. It changes under the lock.
    evictions: AtomicU32,
    /// The size of the writes under way that evict nothing.
    arriving_bytes: AtomicU64,
    given_up: AtomicU32,
    has_found_all: AtomicBool,
    /// For the sweep.
    pub(super) has_written: Notify,
}

#[derive(Default)]
struct State {
    references: References,
    quotas: Quotas,
    expected: Expected,
    swept: Swept,
    evicted: BTreeSet<Slot>,
    /// The references that no label or note has yet.
    unnoted: BTreeMap<SessionId, Vec<(FragmentId, Stamp, u32)>>,
    /// Shared fragments that have been written anew, or found twice. A label of each is gone, as are notes on a failed drive.
    relabelled: BTreeSet<FragmentId>,
    /// A tree, since a hash table doubles some time after its size has settled, as sessions come and go.
    notes: BTreeMap<SessionId, Vec<RecordId>>,
    /// The last notes have been taken, so the next life may not know of a reference that is added now.
    is_closed: bool,
    /// What is about to be erased if others have it, and for how many sessions.
    leaving: HashMap<FragmentId, u32>,
    /// How many writes of each fragment are under way, and whether two have been at once. Either's label may then stay.
    writing: BTreeMap<FragmentId, (u32, bool)>,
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
            noting: Mutex::new(()),
            writes,
            evictions,
            arriving_bytes,
            given_up,
            has_found_all,
            has_written: Notify::new(),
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

    fn open(&self, options: Options) {
        let opened = Drives::open(options).inspect_err(|error| error!(%error, "the cache has no disk here"));
        // A note may be on another drive than its fragments, so each is read again with every drive that is late.
        let mut notes = Vec::new();
        let mut with_notes = |mut found: Vec<Found>| {
            notes.extend(found.extract_if(.., |(id, _)| id.fragment == NOTE));
            found.extend(notes.iter().cloned());
            found
        };
        let drives = opened.ok().map(|(drives, found)| {
            let date = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
            let references = References::starting_at(date.saturating_sub(self.clock.now().0));
            let mut state = State { references, ..State::default() };
            state.recover(&drives, &with_notes(found));
            info!(fragments = state.references.fragment_count(), "opened the cache's drives");
            let mut own = self.state.lock();
            *own = State { quotas: std::mem::take(&mut own.quotas), ..state };
            drives
        });
        let Some(drives) = self.drives.get_or_init(|| drives) else { return };
        if let late @ 1.. = drives.late_drives() {
            warn!(late, "drives of the cache hang, and count as failed until they have been opened");
        }
        while let Some(found) = drives.open_late() {
            // The control thread needs the lock too.
            for found in with_notes(found).chunks(MAX_RECOVERED_AT_ONCE) {
                let mut state = self.state.lock();
                state.recover(drives, found);
                MutexGuard::unlock_fair(state);
            }
        }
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
            Some(_) if self.look(References::fragment_count) == 0 => Fill::Empty,
            Some(_) => Fill::Low,
        })
    }

    pub(super) fn look<T>(&self, look: impl FnOnce(&References) -> T) -> T {
        look(&self.state.lock().references)
    }

    /// See [`References::idle`].
    pub(super) fn idle(&self, session: &SessionId, chunk: Option<ChunkId>) -> Idle {
        self.look(|references| references.idle(self.clock.now(), session, chunk))
    }

    /// Changes the references, and erases what that releases.
    pub(super) fn change<T>(&self, change: impl FnOnce(&mut References) -> T) -> T {
        self.release(change, false)
    }

    /// The same for what the directory no longer lists. See [`Swept`].
    pub(super) fn sweep(&self, change: impl FnOnce(&mut References)) {
        self.release(change, true);
    }

    /// See [`super::Disks::take_evicted`].
    pub(super) fn take_evicted(&self) -> BTreeSet<Slot> {
        std::mem::take(&mut self.state.lock().evicted)
    }

    fn release<T>(&self, change: impl FnOnce(&mut References) -> T, is_sweep: bool) -> T {
        let mut state = self.state.lock();
        let outcome = change(&mut state.references);
        let released = state.references.take_released();
        if is_sweep {
            released.fragments.iter().for_each(|id| state.swept.add(self.clock.now(), id.chunk));
        } else {
            released.fragments.iter().for_each(|id| state.swept.remove(id.chunk));
        }
        let mut records: Vec<_> = released.fragments.into_iter().map(record_id).collect();
        for session in &released.sessions {
            state.evicted.extend((!is_sweep).then(|| session.slot()));
            state.unnoted.remove(session);
            records.extend(state.notes.remove(session).into_iter().flatten());
        }
        // Under the lock, so that no write takes one of them for present meanwhile.
        self.drives().filter(|_| !records.is_empty()).inspect(|drives| drives.remove(&records));
        outcome
    }

    /// What is here of `chunks`. That gains `references`, of which there are none or one for each.
    pub(super) fn locate(
        &self,
        chunks: &[ChunkId],
        references: &[Reference],
        idle: Idle,
        is_pinned: bool,
        is_leaving: bool,
    ) -> Holdings {
        if !self.is_open() {
            return Holdings { may_grow: true, ..Holdings::default() };
        }
        let has_unread_drive = self.drives().is_some() && !self.has_found_all();
        let mut state = self.state.lock();
        if state.is_closed && !references.is_empty() {
            return Holdings::default();
        }
        for (&chunk, reference) in chunks.iter().zip(references) {
            for stored in Vec::from_iter(state.references.stored(chunk)) {
                state.refer(self.clock.now(), stored, reference, idle);
            }
        }
        // At once, since a pinned session is often the idlest, and the next write would evict it.
        references.first().filter(|_| is_pinned).inspect(|it| state.references.pin(&it.session));
        let is_driveless = self.drives().is_none();
        let mut holdings = Holdings { has_unread_drive, is_driveless, ..state.references.holdings(chunks) };
        // What is on a hung drive is made again, but its chunk is not taken for lost.
        let hung = self.drives().filter(|drives| !references.is_empty() && drives.hung_drives() > 0);
        holdings.fragments.retain(|&(index, fragment)| {
            let id = FragmentId { chunk: chunks[index as usize], fragment };
            !(is_leaving && !self.vouches_for(&state, id)
                || hung.is_some_and(|it| it.is_stuck(record_id(id))))
        });
        holdings
    }

    /// Those of `chunks` of which nothing is here gain their `references` if a fragment comes soon. Call it before [`Self::locate`].
    ///
    /// Returns whether the references come too late for one of them, which has been [`Swept`].
    pub(super) fn expect(&self, chunks: &[ChunkId], references: &[Reference]) -> bool {
        let mut has_swept = false;
        if self.drives().is_some() {
            let (State { references: known, expected, swept, .. }, now) =
                (&mut *self.state.lock(), self.clock.now());
            let absent = chunks.iter().zip(references).filter(|(it, _)| known.stored(**it).next().is_none());
            for (chunk, reference) in absent {
                expected.add(now, *chunk, reference);
                has_swept |= swept.contains(*chunk);
            }
        }
        has_swept
    }

    /// See [`Expected::expire`] and [`Swept::expire`].
    pub(super) fn expire_expected(&self) {
        let (mut state, now) = (self.state.lock(), self.clock.now());
        state.expected.expire(now);
        state.swept.expire(now);
    }

    /// A sibling keeps `chunk` for `reference`. If that is new here, it counts once the directory has confirmed it.
    ///
    /// Returns whether it is new.
    pub(super) fn learn(&self, chunk: ChunkId, reference: &Reference) -> bool {
        let (mut state, Reference { session, stamp, position }) = (self.state.lock(), reference);
        let mut new = Vec::from_iter(state.references.stored(chunk));
        new.retain(|_| !state.references.refers_to(chunk, reference));
        for stored in &new {
            let age = state.references.age(self.clock.now());
            state.references.found(*stored, reference);
            state.references.used_at(session, age);
            state.unnoted.entry(session.clone()).or_default().push((stored.id, *stamp, *position));
        }
        !new.is_empty()
    }

    /// Whether another holder may erase its copy of a fragment on the grounds that it is here.
    fn vouches_for(&self, state: &State, id: FragmentId) -> bool {
        state.references.has(id)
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
            self.change(|references| {
                if references.has(id) && drives.len_of(record_id(id)).is_none() {
                    warn!(?id, "a fragment was rotten");
                    references.remove(&BTreeSet::from([id]));
                }
            });
        }
        contents
    }

    /// See [`Drives::read_start`]. It blocks.
    pub(super) fn read_start(&self, id: FragmentId, len: u32) -> Option<Contents> {
        self.drives()?.read_start(record_id(id), len).ok()?
    }

    /// Keeps fragments, each given in parts. It blocks.
    pub(super) fn write(
        &self,
        puts: &[Put],
        parts: &[Vec<&[u8]>],
        urgency: Urgency,
        reason: Reason,
    ) -> Receipt {
        let drives = self.opened_drives()?;
        // Such a copy is replaced, if another drive has room. What was evicted for it would lose its parity instead.
        let is_stuck = |put: &Put| drives.is_stuck(record_id(put.stored.id));
        let (replaces, bytes) = (puts.iter().any(is_stuck), puts.iter().map(|it| u64::from(it.stored.bytes)));
        if replaces && bytes.sum::<u64>() + drives.usage().capacity_bytes / HEADROOM > drives.usable_bytes() {
            return Err(Refusal::Unable);
        }
        let label = |Put { stored, reference, idle, .. }: &Put| {
            let age =
                self.look(|it| it.use_after_adding(self.clock.now(), stored.id.chunk, reference, *idle));
            Label::Fragment(stored.stripe, reference.clone()).encode(age)
        };
        let (labels, ids) =
            (Vec::from_iter(puts.iter().map(label)), puts.iter().map(|it| record_id(it.stored.id)));
        let records = ids.zip(&labels).zip(parts).map(|((id, label), parts)| Record { id, label, parts });
        let is_present = |put: &Put| drives.len_of(record_id(put.stored.id)).is_some();
        // A copy that is here already may be rotten, and is then replaced. The read also clears an idle drive of doubt.
        let is_readable = |put: &Put| self.read(put.stored.id, urgency).is_some() || !is_present(put);
        if reason.is_handover()
            && !puts.iter().filter(|put| is_present(put) && !is_stuck(put)).all(is_readable)
        {
            return Err(Refusal::InDoubt);
        }
        // The drives skip what they have. It gains its reference first, or a sweep of its last session could erase it meanwhile.
        let mut state = self.state.lock();
        if state.is_closed {
            return Err(Refusal::Unable);
        }
        let growth = state.quotas.growth(puts, &state.references);
        // An offer is not refused, or a namespace at its quota would send each of its fragments to every stand-in.
        let evicts_nothing = matches!(reason, Reason::Overflow | Reason::Handover | Reason::Upkeep);
        if evicts_nothing && !state.quotas.allow(&growth, &state.references, 1) {
            return Err(Refusal::OverQuota);
        }
        if reason == Reason::Precaution && !state.quotas.allow(&growth, &state.references, 2) {
            return Err(Refusal::NoSpareRoom);
        }
        state.quotas.begin_write(&growth);
        puts.iter().for_each(|put| state.begin_write(put.stored.id));
        let were_present: Vec<_> = puts.iter().map(is_present).collect();
        // A repair that is stuck gives the same again, which must not call for the next round.
        let is_arrival = reason.is_handover()
            || matches!(reason, Reason::Upkeep | Reason::Precaution) && were_present.contains(&false);
        for (put, _) in puts.iter().zip(&were_present).filter(|(_, was_present)| **was_present) {
            state.refer(self.clock.now(), put.stored, &put.reference, put.idle);
        }
        drop(state);

        let _precedence = (urgency == Urgency::Turn).then(|| drives.precedence());
        let write = |reason| self.write_records(drives, &records.collect::<Vec<_>>(), reason);
        // After any other refusal, no other host would be asked to stand in.
        let written = if replaces { write(Reason::Upkeep).or(Err(Refusal::Unable)) } else { write(reason) };

        let mut state = self.state.lock();
        state.quotas.end_write(growth, written.is_ok());
        for (put @ Put { stored, reference, is_pinned, idle }, was_present) in puts.iter().zip(were_present) {
            let had_rival = state.end_write(stored.id);
            if !is_present(put) {
                continue;
            }
            if was_present || had_rival || state.references.has(stored.id) {
                state.refer(self.clock.now(), *stored, reference, *idle);
            } else {
                // Its label has this reference.
                state.references.add_idle(self.clock.now(), *stored, reference, *idle);
            }
            if replaces && state.references.is_shared(stored.id) {
                state.relabelled.insert(stored.id);
            }
            for reference in state.expected.of(stored.id.chunk) {
                state.refer(self.clock.now(), *stored, &reference, Idle::default());
            }
            if *is_pinned {
                state.references.pin(&reference.session);
            }
        }
        if is_arrival && written.is_ok() {
            state.arrivals.extend(puts.iter().map(|put| put.stored.stripe));
        }
        if state.is_closed {
            return Err(Refusal::Unable);
        }
        written?;
        // The drives have skipped what they had, and the giver is about to erase its own.
        let is_kept = !reason.is_handover() || puts.iter().all(|it| self.vouches_for(&state, it.stored.id));
        if is_kept { Ok(()) } else { Err(Refusal::InDoubt) }
    }

    /// Whether [`Self::write_notes`] has anything to do.
    pub(super) fn has_unnoted(&self) -> bool {
        let state = self.state.lock();
        !state.unnoted.is_empty() || !state.relabelled.is_empty()
    }

    /// It blocks. A note that cannot be written is left for the next call.
    pub(super) fn write_notes(&self) {
        let _noting = self.noting.lock();
        let Some(drives) = self.drives().filter(|drives| !drives.have_all_failed()) else { return };
        self.unnote_relabelled();
        let (unnoted, mut notes) = (std::mem::take(&mut self.state.lock().unnoted), Vec::new());
        for (session, uses) in &unnoted {
            // Repairs add references too, and are no use.
            let Some(age) = self.look(|references| references.last_use(session)) else { continue };
            for uses in uses.chunks(MAX_NOTE_USES) {
                let label = Label::Note(session.clone(), uses.into()).encode(age);
                notes.push((session, note_id(&label), label, uses));
            }
        }
        let records = notes.iter().map(|(_, id, label, _)| Record { id: *id, label, parts: &[] });
        // Their references have been acknowledged, so they are not refused however many writes wait.
        if !notes.is_empty() {
            _ = self.evict_and_write(drives, &records.collect::<Vec<_>>());
            self.has_written.notify_one();
        }
        let mut state = self.state.lock();
        for (session, id, _, uses) in notes {
            match state.references.knows(session) {
                true if drives.len_of(id).is_none() => {
                    state.unnoted.entry(session.clone()).or_default().extend(uses)
                }
                true => state.notes.entry(session.clone()).or_default().push(id),
                false => drives.remove(&[id]),
            }
        }
    }

    /// It goes through all references, since nothing leads from a fragment to its sessions.
    fn unnote_relabelled(&self) {
        let mut state = self.state.lock();
        let (relabelled, mut after) = (std::mem::take(&mut state.relabelled), None);
        while !relabelled.is_empty()
            && let Some(last) = state.unnote(&relabelled, after.as_ref())
        {
            after = Some(last);
            // The control thread needs the lock too.
            MutexGuard::bump(&mut state);
        }
    }

    /// Takes no more fragments or references, and writes down those that it has taken. It blocks.
    pub(super) fn close(&self) {
        self.state.lock().is_closed = true;
        let _precedence = self.drives().map(Drives::precedence);
        self.write_notes();
    }

    /// Leaves the files as the next life should find them, after [`Self::close`]. It blocks.
    pub(super) fn tidy(&self) {
        if let Some(Err(error)) = self.drives().map(Drives::erase_removed) {
            warn!(%error, "cannot erase what was freed");
        }
        self.write_ages();
    }

    /// It blocks, and evicts nothing. Without them the next life goes by when each session was last written.
    fn write_ages(&self) {
        let Some(drives) = self.drives() else { return };
        let ages = self.look(|it| Vec::from_iter(it.ages().map(|(session, age)| (session.hash_key(), age))));
        let labels =
            Vec::from_iter(ages.chunks(MAX_NOTE_USES).map(|it| Label::Ages(it.into()).encode(self.age())));
        let records = labels.iter().map(|label| Record { id: note_id(label), label, parts: &[] });
        _ = drives.write(&Vec::from_iter(records));
    }

    fn age(&self) -> Age {
        self.look(|references| references.age(self.clock.now()))
    }

    /// Drops some duplicates, or else brings files that are longer than their share a little closer to it.
    /// Returns whether to go on at once. It blocks.
    pub(super) fn shrink(&self) -> bool {
        let Some(drives) = self.drives() else { return false };
        let (began, headroom) = (Instant::now(), drives.usage().capacity_bytes / HEADROOM);
        if drives.has_duplicates() {
            while drives.has_duplicates() && began.elapsed() < SHRINK_STEP {
                drives.drop_duplicate();
            }
            return true;
        }
        // In small steps, since it holds the lock.
        let evict = || self.change(|references| references.evict(headroom / 2, None)) > 0;
        if drives.usage().used_bytes + headroom > drives.usage().capacity_bytes && evict() {
            return true;
        }
        while drives.is_shrinking() && began.elapsed() < SHRINK_STEP {
            match drives.shrink() {
                Ok(()) => {}
                Err(WriteError::Full) => return evict(),
                Err(WriteError::Io(_)) => return false,
            }
        }
        true
    }

    pub(super) fn set_quotas(&self, bytes: Sizes) {
        self.state.lock().quotas.set(bytes);
    }

    /// The namespaces that are over their quotas, each with a mark for [`Self::enforce_quota`].
    pub(super) fn over_quota(&self) -> Vec<(Namespace, u64)> {
        let state = self.state.lock();
        state.quotas.exceeded(&state.references)
    }

    /// Evicts what `namespace` has beyond its quota. What has been written since `mark` may have been freed, and does not count yet.
    pub(super) fn enforce_quota(&self, namespace: &Namespace, mark: u64) {
        let state = self.state.lock();
        let excess = state.quotas.excess(namespace, mark, &state.references);
        drop(state);
        if excess > 0 {
            self.change(|references| references.evict(excess, Some(namespace)));
        }
    }

    /// It blocks. A drive may hang while it is being opened, so only some writes wait for that.
    fn opened_drives(&self) -> Result<&Drives, Refusal> {
        let may_wait = self.writes.fetch_add(1, Ordering::Relaxed) < MAX_WRITES;
        let drives = if may_wait { Some(self.drives.wait()) } else { self.drives.get() };
        self.writes.fetch_sub(1, Ordering::Relaxed);
        drives.ok_or(Refusal::Unable)?.as_ref().ok_or(Refusal::NoDisk)
    }

    fn write_records(&self, drives: &Drives, records: &[Record], reason: Reason) -> Receipt {
        let is_behind = self.writes.fetch_add(1, Ordering::Relaxed) >= MAX_WRITES;
        let written = match reason {
            _ if is_behind => Err(Refusal::Unable),
            Reason::New | Reason::ForcedHandover => self.evict_and_write(drives, records),
            Reason::Offer => self.write_if_room(drives, records, 1),
            // What an eviction has just freed is no room: it is for the writes that follow.
            Reason::Overflow | Reason::Handover | Reason::Upkeep => self.write_if_room(drives, records, 2),
            Reason::Precaution => match self.write_if_room(drives, records, HEADROOM / 2) {
                Err(Refusal::NoRoom) => Err(Refusal::NoSpareRoom),
                written => written,
            },
        };
        self.writes.fetch_sub(1, Ordering::Relaxed);
        self.has_written.notify_one();
        written
    }

    /// Evicts nothing, and leaves so many parts in [`HEADROOM`] free.
    fn write_if_room(&self, drives: &Drives, records: &[Record], parts: u64) -> Receipt {
        let absent = records.iter().filter(|it| drives.len_of(it.id).is_none() || drives.is_stuck(it.id));
        let sizes = absent.map(|it| it.label.len() + it.parts.iter().map(|part| part.len()).sum::<usize>());
        let bytes = sizes.sum::<usize>() as u64;
        let arriving = self.arriving_bytes.fetch_add(bytes, Ordering::SeqCst) + bytes;
        let Usage { used_bytes, capacity_bytes, .. } = drives.usage();
        let fits =
            bytes == 0 || used_bytes + arriving + parts * (capacity_bytes / HEADROOM) <= capacity_bytes;
        let written = if fits { drives.write(records) } else { Err(WriteError::Full) };
        self.arriving_bytes.fetch_sub(bytes, Ordering::SeqCst);
        written.map_err(|error| match error {
            WriteError::Full => Refusal::NoRoom,
            WriteError::Io(error) => {
                warn!(%error, "cannot write fragments");
                Refusal::Unable
            }
        })
    }

    fn evict_and_write(&self, drives: &Drives, records: &[Record]) -> Receipt {
        let size =
            |record: &Record| record.label.len() + record.parts.iter().map(|it| it.len()).sum::<usize>();
        let (bytes, usage) = (records.iter().map(size).sum::<usize>() as u64, drives.usage());
        let headroom = usage.capacity_bytes / HEADROOM;
        if bytes + headroom > usage.capacity_bytes {
            return Err(Refusal::Unable);
        }
        let (mut attempts, mut full_since) = (0, None);
        while attempts < MAX_ATTEMPTS {
            // Under the lock, or each write that arrives during an eviction would repeat it.
            let (evictions, freed) = self.change(|references| {
                let lack =
                    (drives.usage().used_bytes + bytes + headroom).saturating_sub(usage.capacity_bytes);
                let is_still_full = full_since == Some(self.evictions.load(Ordering::Relaxed));
                // Files that shrink may lack far more than should be evicted at once.
                let shortfall = if is_still_full { bytes } else { lack.min(bytes + headroom) };
                let freed = (shortfall > 0).then(|| references.evict(shortfall + headroom / 2, None));
                let count = u32::from(freed > Some(0));
                (self.evictions.fetch_add(count, Ordering::Relaxed).wrapping_add(count), freed)
            });
            if freed == Some(0) && full_since.is_some() {
                break;
            }
            attempts += usize::from(freed.is_some());
            match drives.write(records) {
                Ok(()) => return Ok(()),
                Err(WriteError::Full) => full_since = Some(evictions),
                Err(WriteError::Io(error)) => {
                    warn!(%error, "cannot write fragments");
                    break;
                }
            }
        }
        Err(Refusal::Unable)
    }
}

impl Drop for Leaving<'_> {
    fn drop(&mut self) {
        let leaving = &mut self.0.state.lock().leaving;
        self.1.iter().for_each(|id| _ = leaving.entry(*id).and_modify(|count| *count -= 1));
        leaving.retain(|_, count| *count > 0);
    }
}

impl State {
    fn recover(&mut self, drives: &Drives, found: &[Found]) {
        let (mut useless, mut ages) = (Vec::new(), HashMap::<KeyId, Age>::default());
        let mut later = 0;
        for &(id, ref label) in found {
            let label = Label::decode(label);
            // Its checksum has held, so it is not damaged. The release that wrote it may run here again.
            if matches!(label, Err(Unreadable::LaterField)) {
                later += 1;
                continue;
            }
            match (label.ok(), id.fragment.try_into(), drives.len_of(id)) {
                (Some((Label::Fragment(stripe, reference), age)), Ok(fragment), Some(bytes)) => {
                    let id = FragmentId { chunk: id.chunk, fragment };
                    // If another drive has it too, one of the copies will be erased with its label.
                    let other = self.references.stored(id.chunk).find(|stored| stored.id == id);
                    let stripe = other.map_or(stripe, |other| other.stripe);
                    self.references.found(Stored { id, stripe, bytes }, &reference);
                    if self.references.is_shared(id) || self.writing.contains_key(&id) {
                        self.relabelled.insert(id);
                    }
                    self.references.recall(&reference.session, age);
                    self.found.insert(stripe);
                    self.uncopied.extend((id.fragment.needed() == 1).then_some(stripe));
                }
                (Some((Label::Note(session, uses), age)), ..) if self.recover_note(&session, &uses) => {
                    self.references.recall(&session, age);
                    let notes = self.notes.entry(session).or_default();
                    notes.extend(Some(id).filter(|id| !notes.contains(id)));
                }
                (Some((Label::Note(..), _)), ..) if drives.late_drives() > 0 => {}
                (Some((Label::Ages(some), _)), ..) => {
                    ages.extend(some);
                    useless.push(id);
                }
                _ => useless.push(id),
            }
        }
        if later > 0 {
            error!(
                records = later,
                "a later release has written some records, which stay on the drives unused"
            );
        }
        if !ages.is_empty() {
            let with_age = |session: &SessionId| Some((session.clone(), *ages.get(&session.hash_key())?));
            for (session, age) in Vec::from_iter(self.references.sessions(None).filter_map(with_age)) {
                self.references.recall(&session, age);
            }
        }
        drives.remove(&useless);
    }

    /// Returns whether any of its fragments is left.
    fn recover_note(&mut self, session: &SessionId, uses: &[(FragmentId, Stamp, u32)]) -> bool {
        let mut is_of_use = false;
        for &(id, stamp, position) in uses {
            let stored = self.references.stored(id.chunk).find(|stored| stored.id == id);
            if let Some(stored) = stored {
                self.references.found(stored, &Reference { session: session.clone(), stamp, position });
                is_of_use = true;
            }
        }
        is_of_use
    }

    fn begin_write(&mut self, id: FragmentId) {
        let (count, had_rival) = self.writing.entry(id).or_default();
        *had_rival |= *count > 0;
        *count += 1;
    }

    /// Returns whether another write of it may have overlapped this one.
    fn end_write(&mut self, id: FragmentId) -> bool {
        let (count, had_rival) = self.writing.remove(&id).expect("it has begun");
        self.writing.extend((count > 1).then_some((id, (count - 1, had_rival))));
        had_rival
    }

    /// Calls for new notes of `fragments` for some sessions that follow `after`. Returns the last, unless none is left.
    fn unnote(&mut self, fragments: &BTreeSet<FragmentId>, after: Option<&SessionId>) -> Option<SessionId> {
        let mut seen = 0;
        let last = self.references.sessions(after).find(|id| {
            for (stored, Reference { session, stamp, position }) in self.references.of_session(id) {
                seen += 1;
                if fragments.contains(&stored.id) {
                    self.unnoted.entry(session).or_default().push((stored.id, stamp, position));
                }
            }
            seen >= MAX_UNNOTED_AT_ONCE
        });
        last.cloned()
    }

    /// Adds a reference that the fragment's label lacks, and so needs a note.
    fn refer(&mut self, now: Time, stored: Stored, reference: &Reference, idle: Idle) {
        if self.references.add_idle(now, stored, reference, idle) {
            let Reference { session, stamp, position } = reference;
            self.unnoted.entry(session.clone()).or_default().push((stored.id, *stamp, *position));
        }
    }
}

fn note_id(label: &[u8]) -> RecordId {
    RecordId { chunk: ChunkId(Digest::of(label)), fragment: NOTE }
}

fn record_id(FragmentId { chunk, fragment }: FragmentId) -> RecordId {
    RecordId { chunk, fragment: fragment.into() }
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::os::unix::fs::FileExt;

    use tensorkeel_core::{Name, NodeKey};
    use tensorkeel_disk::Fault;
    use tensorkeel_protocol::disk::{Layout, Listing, stripe_of};

    use super::*;

    static BYTES: [u8; 128 << 10] = [7; _];

    fn put(session: &str, position: u32) -> Put {
        let session =
            SessionId { name: Name::new(session).unwrap(), namespace: Namespace::new("model").unwrap() };
        let chunk = ChunkId(Digest::from(u128::from(position)));
        let id = FragmentId { chunk, fragment: Layout::default().fragments().next().unwrap() };
        Put {
            stored: Stored { id, stripe: stripe_of(NodeKey(1)), bytes: BYTES.len() as u32 },
            reference: Reference { session, stamp: Stamp::default(), position },
            is_pinned: false,
            idle: Idle::default(),
        }
    }

    #[test]
    fn a_write_keeps_a_fragment_that_was_there_for_a_session_which_is_swept_meanwhile() {
        // Not in /tmp, which may be in memory.
        let dir = tempfile::tempdir_in(std::env::current_exe().unwrap().parent().unwrap()).unwrap();
        let (dirs, bytes_per_s, clock) = (vec![dir.path().into()], Some(500_000), Clock::start());
        let options = Options { dirs, capacity_bytes: 8 << 20, bytes_per_s, owner: [0; _] };
        let holder = Holder::start(clock, Some(options)).unwrap();
        let write = |puts: &[Put]| {
            holder.write(puts, &vec![vec![&BYTES[..]]; puts.len()], Urgency::Turn, Reason::New)
        };
        let (old, new) = (put("old", 0), [put("new", 0), put("new", 1)]);
        write(std::slice::from_ref(&old)).unwrap();
        let written_bytes = holder.usage().written_bytes;

        thread::scope(|scope| {
            let writing = scope.spawn(|| write(&new));
            while holder.usage().written_bytes == written_bytes && !writing.is_finished() {
                thread::yield_now();
            }
            holder.change(|it| it.judge(clock.now(), &old.reference.session, Stamp::default(), None));
            assert_eq!(writing.join().unwrap(), Ok(()));
        });

        assert!(new.iter().all(|put| holder.read(put.stored.id, Urgency::Turn).is_some()));
    }

    #[test]
    fn two_sessions_that_write_one_fragment_at_once_both_have_it_after_a_restart() {
        let dir = tempfile::tempdir_in(std::env::current_exe().unwrap().parent().unwrap()).unwrap();
        let start = || {
            let dirs = Vec::from_iter(["a", "b"].map(|it| dir.path().join(it)));
            let options = Options { dirs, capacity_bytes: 16 << 20, bytes_per_s: None, owner: [0; _] };
            let holder = Holder::start(Clock::start(), Some(options)).unwrap();
            while !holder.has_found_all() || Arc::strong_count(&holder) > 1 {
                thread::yield_now();
            }
            holder
        };
        let (holder, puts) = (start(), [put("first", 0), put("second", 0)]);
        let write = |put: &Put| {
            holder.write(std::slice::from_ref(put), &[vec![&BYTES[..]]], Urgency::Turn, Reason::New).unwrap()
        };
        // The write to the first drive, whose label the next life keeps, ends last.
        holder.drives().unwrap().inject(Some(0), Some(Fault::Slow(Duration::from_millis(400))));
        holder.drives().unwrap().inject(Some(1), Some(Fault::Slow(Duration::from_millis(100))));
        thread::scope(|scope| puts.iter().for_each(|put| drop(scope.spawn(|| write(put)))));
        holder.drives().unwrap().inject(None, None);
        holder.close();
        drop(holder);

        let holder = start();

        assert!(puts.iter().all(|put| holder.look(|it| it.of_session(&put.reference.session).count()) == 1));
    }

    fn holder_of(put: &Put) -> (tempfile::TempDir, Arc<Holder>) {
        let dir = tempfile::tempdir_in(std::env::current_exe().unwrap().parent().unwrap()).unwrap();
        let dirs = vec![dir.path().into()];
        let options = Options { dirs, capacity_bytes: 8 << 20, bytes_per_s: None, owner: [0; _] };
        let holder = Holder::start(Clock::start(), Some(options)).unwrap();
        assert!(takes_over(&holder, put) && is_relied_on(&holder, put));
        (dir, holder)
    }

    fn takes_over(holder: &Holder, put: &Put) -> bool {
        holder.write(std::slice::from_ref(put), &[vec![&BYTES[..]]], Urgency::Turn, Reason::Handover).is_ok()
    }

    fn is_relied_on(holder: &Holder, put: &Put) -> bool {
        let references = std::slice::from_ref(&put.reference);
        !holder.locate(&[put.stored.id.chunk], references, put.idle, false, true).fragments.is_empty()
    }

    fn is_noted(holder: &Holder, put: &Put) -> bool {
        let notes = holder.state.lock().notes.get(&put.reference.session).cloned().unwrap_or_default();
        notes.iter().any(|id| holder.drives().unwrap().len_of(*id).is_some())
    }

    #[test]
    fn a_fork_hears_each_time_that_it_comes_too_late_for_what_was_swept_and_never_of_an_eviction() {
        let (parent, fork) = (put("parent", 0), put("fork", 0));
        let is_late =
            |holder: &Holder| holder.expect(&[fork.stored.id.chunk], std::slice::from_ref(&fork.reference));
        let [(_one, swept), (_other, evicted)] = [(); 2].map(|()| holder_of(&parent));

        swept.sweep(|it| it.judge(Time::default(), &parent.reference.session, Stamp::default(), None));
        assert!(evicted.change(|it| it.evict(1, None)) > 0);

        assert_eq!([is_late(&swept), is_late(&swept), is_late(&evicted)], [true, true, false]);

        assert!(takes_over(&swept, &fork));
        assert!(!is_late(&swept), "it has been made again");
        assert!(swept.change(|it| it.evict(1, None)) > 0);
        assert!(!is_late(&swept), "it has been evicted since");
    }

    #[test]
    fn a_fork_is_noted_however_many_writes_wait() {
        let ((_dir, holder), fork) = (holder_of(&put("parent", 0)), put("fork", 0));
        assert!(is_relied_on(&holder, &fork));

        holder.writes.store(MAX_WRITES, Ordering::Relaxed);
        holder.write_notes();

        assert!(is_noted(&holder, &fork));
    }

    #[test]
    fn a_note_that_has_failed_is_written_at_the_stop() {
        let ((_dir, holder), fork) = (holder_of(&put("parent", 0)), put("fork", 0));
        assert!(is_relied_on(&holder, &fork));
        holder.drives().unwrap().inject(None, Some(Fault::Full));
        holder.write_notes();
        holder.drives().unwrap().inject(None, None);

        holder.close();

        assert!(is_noted(&holder, &fork));
    }

    #[test]
    fn a_stop_waits_for_the_notes_that_are_being_written() {
        let ((_dir, holder), fork) = (holder_of(&put("parent", 0)), put("fork", 0));
        assert!(is_relied_on(&holder, &fork));
        holder.drives().unwrap().inject(None, Some(Fault::Slow(Duration::from_millis(100))));

        thread::scope(|scope| {
            scope.spawn(|| holder.write_notes());
            while holder.has_unnoted() {
                thread::yield_now();
            }
            holder.close();
            assert!(is_noted(&holder, &fork));
        });
    }

    #[test]
    fn a_holder_that_is_about_to_erase_a_fragment_does_not_take_it_over() {
        let put = put("agent", 0);
        let (_dir, holder) = holder_of(&put);

        let leaving = holder.leave(vec![put.stored.id]);

        assert!(!is_relied_on(&holder, &put) && !takes_over(&holder, &put));
        drop(leaving);
        assert!(takes_over(&holder, &put));
    }

    #[test]
    fn writes_that_arrive_during_an_eviction_do_not_each_repeat_it() {
        let (_dir, holder) = holder_of(&put("old", 0));
        let Usage { capacity_bytes, .. } = holder.usage();
        let limit = capacity_bytes - capacity_bytes / HEADROOM;
        let mut filled = 1;
        while holder.usage().used_bytes + 2 * BYTES.len() as u64 <= limit {
            holder.write(&[put("old", filled)], &[vec![&BYTES[..]]], Urgency::Turn, Reason::New).unwrap();
            filled += 1;
        }
        let write = |number, bytes: &[u8]| {
            let record = Record { id: record_id(put("new", number).stored.id), label: &[], parts: &[bytes] };
            holder.write_records(holder.drives().unwrap(), &[record], Reason::New)
        };
        write(999, &vec![0; (limit - holder.usage().used_bytes) as usize - 100]).unwrap();

        thread::scope(|scope| {
            let evicting = holder.state.lock();
            (1000..1008).for_each(|number| drop(scope.spawn(move || write(number, &[0; 1000]).unwrap())));
            while holder.writes.load(Ordering::Relaxed) < 8 {
                thread::yield_now();
            }
            drop(evicting);
        });

        assert_eq!(holder.look(References::fragment_count), filled as usize - 1);
    }

    #[test]
    fn a_holder_at_a_quota_refuses_what_may_evict_nothing_of_that_namespace_alone() {
        let (old, new, mut other) = (put("agent", 0), put("agent", 1), put("agent", 2));
        other.reference.session.namespace = Namespace::new("other").unwrap();
        let (_dir, holder) = holder_of(&old);
        holder.set_quotas([(old.reference.session.namespace.clone(), 2 * BYTES.len() as u64 - 1)].into());
        let write =
            |reason| holder.write(std::slice::from_ref(&new), &[vec![&BYTES[..]]], Urgency::Turn, reason);

        assert_eq!(
            [Reason::Handover, Reason::Upkeep, Reason::Overflow].map(write),
            [Err(Refusal::OverQuota); 3]
        );

        assert!(takes_over(&holder, &old) && takes_over(&holder, &other));
        assert_eq!(write(Reason::ForcedHandover), Ok(()));
    }

    #[test]
    fn a_repair_that_gives_what_is_there_already_makes_no_stripe_due() {
        let (_dir, holder) = holder_of(&put("agent", 0));
        holder.take_arrivals();

        let due = [0, 1, 1].map(|position| {
            let puts = [put("agent", position)];
            holder.write(&puts, &[vec![&BYTES[..]]], Urgency::Background, Reason::Upkeep).unwrap();
            holder.take_arrivals().len()
        });

        assert_eq!(due, [0, 1, 0]);
    }

    #[test]
    fn a_precaution_leaves_half_of_the_drives_and_of_a_quota_free() {
        for quota in [None, Some(2 << 20)] {
            let first = put("agent", 0);
            let (_dir, holder) = holder_of(&first);
            holder.set_quotas(Sizes::from_iter(quota.map(|it| (first.reference.session.namespace, it))));
            let write =
                |at, reason| holder.write(&[put("agent", at)], &[vec![&BYTES[..]]], Urgency::Turn, reason);
            assert_eq!(holder.fill(), Some(Fill::Low));

            let refusal = (1..).find_map(|at| write(at, Reason::Precaution).err());

            let half = quota.unwrap_or(holder.usage().capacity_bytes) / 2 / BYTES.len() as u64;
            assert!((half - 2..=half).contains(&(holder.look(References::fragment_count) as u64)));
            assert_eq!(refusal, Some(Refusal::NoSpareRoom));
            assert_eq!([100, 101].map(|at| write(at, Reason::Upkeep)), [Ok(()); 2]);
            assert_eq!(holder.fill() == Some(Fill::High), quota.is_none());
        }
    }

    #[test]
    fn a_holder_hears_of_a_pin_with_the_first_fragment() {
        let pinned = Put { is_pinned: true, ..put("agent", 0) };
        let (_dir, holder) = holder_of(&pinned);

        assert_eq!(holder.change(|references| references.evict(u64::MAX, None)), 0);
    }

    #[test]
    fn a_holder_that_has_crashed_evicts_the_older_session_whatever_its_name() {
        let mut puts = [put("a", 0), put("b", 1), put("c", 2)];
        puts.sort_by_key(|it| it.reference.session.clone());
        let [new, recent, old] = puts;
        let (dir, holder) = holder_of(&old);
        assert!(takes_over(&holder, &recent));
        // Its files are copied as they are, without a stop.
        let copy = tempfile::tempdir_in(dir.path()).unwrap();
        fs::create_dir(copy.path().join("tensorkeel-cache")).unwrap();
        for file in fs::read_dir(dir.path().join("tensorkeel-cache")).unwrap().map(Result::unwrap) {
            fs::copy(file.path(), copy.path().join("tensorkeel-cache").join(file.file_name())).unwrap();
        }

        let dirs = vec![copy.path().into()];
        let options = Options { dirs, capacity_bytes: 8 << 20, bytes_per_s: None, owner: [0; _] };
        let holder = Holder::start(Clock::start(), Some(options)).unwrap();
        assert!(takes_over(&holder, &new));

        for Put { stored, reference, .. } in [&old, &recent] {
            let listing = Listing { chunks: &[stored.id.chunk].into(), activity: 0, is_pinned: false };
            holder.change(|it| it.judge(Time::default(), &reference.session, reference.stamp, Some(listing)));
        }
        for put in [old, recent, new] {
            assert!(
                holder.change(|it| it.has(put.stored.id) && it.evict(1, None) > 0 && !it.has(put.stored.id))
            );
        }
    }

    #[test]
    fn a_holder_that_has_restarted_does_not_take_a_repair_for_a_use() {
        for is_noted in [false, true] {
            let (old, recent) = (put("old", 0), put("recent", 1));
            let (dir, holder) = holder_of(&old);
            let mut narrow = old.clone();
            narrow.stored.id.fragment = Layout::default().on_hosts(3).fragments().next().unwrap();
            let mut for_a_fork = narrow.clone();
            for_a_fork.reference = put("fork", 0).reference;
            assert!(!is_noted || takes_over(&holder, &for_a_fork));
            assert!(takes_over(&holder, &recent));

            assert!(takes_over(&holder, &narrow));
            holder.close();
            while !holder.has_found_all() || Arc::strong_count(&holder) > 1 {
                thread::yield_now();
            }
            drop(holder);

            let dirs = vec![dir.path().into()];
            let options = Options { dirs, capacity_bytes: 8 << 20, bytes_per_s: None, owner: [0; _] };
            let holder = Holder::start(Clock::start(), Some(options)).unwrap();
            holder.opened_drives().unwrap();
            let last_use = |put: &Put| holder.look(|it| it.last_use(&put.reference.session)).unwrap();
            assert!(last_use(&old) < last_use(&recent), "noted: {is_noted}");
        }
    }

    #[test]
    fn a_new_holder_keeps_the_order_of_what_it_is_passed_also_across_a_restart() {
        let hours = |count: u64| Duration::from_secs(3600 * count);
        let idle = |session, position, count| Put {
            idle: Idle { session: hours(count), chunk: None },
            ..put(session, position)
        };
        let (recent, old, fork) = (idle("a", 0, 1), idle("b", 1, 2), idle("c", 1, 3));
        let (dir, holder) = holder_of(&recent);
        assert!(takes_over(&holder, &old) && is_relied_on(&holder, &fork));
        let idle_hours = |holder: &Holder| {
            [&recent, &old, &fork]
                .map(|it| (holder.idle(&it.reference.session, None).session.as_secs() + 1800) / 3600)
        };
        assert_eq!(idle_hours(&holder), [1, 2, 3]);

        holder.close();
        while !holder.has_found_all() || Arc::strong_count(&holder) > 1 {
            thread::yield_now();
        }
        drop(holder);
        let dirs = vec![dir.path().into()];
        let options = Options { dirs, capacity_bytes: 8 << 20, bytes_per_s: None, owner: [0; _] };
        let holder = Holder::start(Clock::start(), Some(options)).unwrap();
        holder.opened_drives().unwrap();

        assert_eq!(idle_hours(&holder), [1, 2, 3]);
    }

    #[test]
    fn a_holder_replaces_a_rotten_copy_of_what_it_is_handed() {
        let put = put("agent", 0);
        let (dir, holder) = holder_of(&put);
        let path = fs::read_dir(dir.path().join("tensorkeel-cache")).unwrap().next().unwrap().unwrap().path();
        let at = fs::read(&path).unwrap().windows(64).position(|it| it == &BYTES[..64]).unwrap();
        let file = fs::File::options().write(true).open(path).unwrap();
        file.write_all_at(&[0], at as u64 + 32).and_then(|()| file.sync_all()).unwrap();

        assert!(takes_over(&holder, &put));

        assert!(holder.read(put.stored.id, Urgency::Turn).is_some());
    }

    #[test]
    fn an_idle_drive_whose_last_write_has_failed_takes_over_what_it_can_read() {
        let (old, new) = (put("agent", 0), put("agent", 1));
        let (_dir, holder) = holder_of(&old);
        holder.drives().unwrap().inject(None, Some(Fault::Full));
        assert!(!takes_over(&holder, &new) && !is_relied_on(&holder, &old));

        assert!(takes_over(&holder, &old));
    }

    #[test]
    fn a_fragment_on_a_failed_drive_is_written_anew_to_one_that_works() {
        let dir = tempfile::tempdir_in(std::env::current_exe().unwrap().parent().unwrap()).unwrap();
        let dirs = Vec::from_iter(["a", "b"].map(|it| dir.path().join(it)));
        let options = Options { dirs, capacity_bytes: 16 << 20, bytes_per_s: None, owner: [0; _] };
        let holder = Holder::start(Clock::start(), Some(options)).unwrap();
        let (drives, puts) = (holder.opened_drives().unwrap(), [0, 1, 2].map(|at| put("agent", at)));
        let fork = put("fork", 0);
        drives.inject(Some(1), Some(Fault::Full));
        assert!(puts.iter().all(|put| takes_over(&holder, put)) && is_relied_on(&holder, &fork));
        drives.inject(Some(1), None);
        drives.inject(Some(0), Some(Fault::Errors));
        assert!(holder.read(fork.stored.id, Urgency::Turn).is_none());
        while drives.hung_drives() == 0 {
            drives.probe();
        }

        for (put, reason) in puts.iter().zip([Reason::New, Reason::Upkeep, Reason::Handover]) {
            let receipt = holder.write(std::slice::from_ref(put), &[vec![&BYTES[..]]], Urgency::Turn, reason);

            assert_eq!(receipt, Ok(()));
            assert!(holder.read(put.stored.id, Urgency::Turn).is_some() && is_relied_on(&holder, put));
        }
        assert!(holder.look(|it| it.refers_to(fork.stored.id.chunk, &fork.reference)));
        drives.probe();
        assert_eq!(drives.hung_drives(), 1, "a drive that has no record left has not been mended by that");
    }

    #[test]
    fn a_fragment_that_is_written_anew_for_another_session_is_still_noted_for_its_first() {
        let dir = tempfile::tempdir_in(std::env::current_exe().unwrap().parent().unwrap()).unwrap();
        let dirs = Vec::from_iter(["a", "b"].map(|it| dir.path().join(it)));
        let options = Options { dirs, capacity_bytes: 16 << 20, bytes_per_s: None, owner: [0; _] };
        let holder = Holder::start(Clock::start(), Some(options)).unwrap();
        let (drives, first, second) = (holder.opened_drives().unwrap(), put("first", 0), put("second", 0));
        drives.inject(Some(1), Some(Fault::Full));
        assert!(takes_over(&holder, &first));
        drives.inject(Some(1), None);
        drives.inject(Some(0), Some(Fault::Errors));
        assert!(holder.read(first.stored.id, Urgency::Turn).is_none());
        while drives.hung_drives() == 0 {
            drives.probe();
        }

        assert_eq!(holder.write(&[second], &[vec![&BYTES[..]]], Urgency::Turn, Reason::New), Ok(()));
        while holder.has_unnoted() {
            holder.write_notes();
        }

        assert!(is_noted(&holder, &first));
    }

    #[test]
    fn references_are_noted_again_in_steps_between_which_the_lock_is_free() {
        let (mut state, sessions) = (State::default(), 2 * MAX_UNNOTED_AT_ONCE + 1);
        for number in 0..sessions {
            let Put { stored, reference, .. } = put(&format!("fork-{number}"), 0);
            state.references.add(Time::default(), stored, &reference);
        }
        let (relabelled, mut after, mut counts) =
            (BTreeSet::from([put("any", 0).stored.id]), None, Vec::new());

        while counts.is_empty() || after.is_some() {
            after = state.unnote(&relabelled, after.as_ref());
            counts.push(state.unnoted.values().map(Vec::len).sum::<usize>());
        }

        assert_eq!(counts, [MAX_UNNOTED_AT_ONCE, 2 * MAX_UNNOTED_AT_ONCE, sessions]);
    }

    #[test]
    fn a_fragment_that_is_found_on_two_drives_keeps_the_sessions_of_both_labels() {
        let dir = tempfile::tempdir_in(std::env::current_exe().unwrap().parent().unwrap()).unwrap();
        let start = |folders: &[&str]| {
            let dirs = Vec::from_iter(folders.iter().map(|it| dir.path().join(it)));
            let capacity_bytes = (dirs.len() as u64) << 23;
            let options = Options { dirs, capacity_bytes, bytes_per_s: None, owner: [0; _] };
            let holder = Holder::start(Clock::start(), Some(options)).unwrap();
            while !holder.has_found_all() || Arc::strong_count(&holder) > 1 {
                thread::yield_now();
            }
            holder
        };
        let puts = [put("first", 0), put("second", 0)];
        for (folder, put) in ["a", "b"].into_iter().zip(&puts) {
            assert!(takes_over(&start(&[folder]), put));
        }

        // By the second start, one of the labels has been erased.
        for _ in 0..2 {
            let holder = start(&["a", "b"]);

            assert!(
                puts.iter().all(|put| holder.look(|it| it.refers_to(put.stored.id.chunk, &put.reference)))
            );
            assert!(holder.read(puts[0].stored.id, Urgency::Turn).is_some());
            while holder.has_unnoted() {
                holder.write_notes();
            }
            while holder.drives().unwrap().has_duplicates() {
                holder.shrink();
            }
        }
    }

    #[test]
    fn nothing_is_evicted_to_replace_a_fragment_on_a_failed_drive() {
        let dir = tempfile::tempdir_in(std::env::current_exe().unwrap().parent().unwrap()).unwrap();
        let dirs = Vec::from_iter(["a", "b"].map(|it| dir.path().join(it)));
        let options = Options { dirs, capacity_bytes: 16 << 20, bytes_per_s: None, owner: [0; _] };
        let holder = Holder::start(Clock::start(), Some(options)).unwrap();
        let (drives, puts) =
            (holder.opened_drives().unwrap(), Vec::from_iter((0..90).map(|at| put("agent", at))));
        assert!(puts.iter().all(|put| takes_over(&holder, put)));
        drives.inject(Some(0), Some(Fault::Errors));
        puts.iter().for_each(|put| drop(holder.read(put.stored.id, Urgency::Turn)));
        while drives.hung_drives() == 0 {
            drives.probe();
        }

        let write =
            |put| holder.write(std::slice::from_ref(put), &[vec![&BYTES[..]]], Urgency::Turn, Reason::New);
        let receipts = Vec::from_iter(puts.iter().map(write));

        drives.inject(None, None);
        assert!(receipts.contains(&Err(Refusal::Unable)));
        assert!(puts.iter().all(|put| holder.read(put.stored.id, Urgency::Turn).is_some()));
    }

    #[test]
    fn no_copy_is_erased_for_one_on_a_drive_that_fails() {
        let put = put("agent", 0);
        let (_dir, holder) = holder_of(&put);

        holder.drives().unwrap().inject(None, Some(Fault::Errors));
        assert!(holder.read(put.stored.id, Urgency::Turn).is_none());

        assert!(!is_relied_on(&holder, &put) && !takes_over(&holder, &put));
    }
}
