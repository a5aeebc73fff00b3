//! How a holder's life begins and ends.
//!
//! A fragment's label has the [`Age`] of its last use so far, and a stop writes down when each record was last used.
//! So the order of eviction outlasts it. Whether a fragment is still wanted is for the marks to say.

use std::sync::atomic::Ordering;
use std::time::SystemTime;

use foldhash::HashMap;
use parking_lot::MutexGuard;
use tensorkeel_disk::{Drives, Found, Options, Record};
use tensorkeel_protocol::Time;
use tensorkeel_protocol::disk::{Age, FragmentId, Inventory, RecordKey, Stored};
use tensorkeel_stored::Unreadable;
use tracing::{error, info, warn};

use super::{Holder, State, alias_id, note_id};
use crate::store::disk::label::{FragmentLabel, Label};

const MAX_AGES_IN_A_LABEL: usize = 1024;
const MAX_RECOVERED_AT_ONCE: usize = 256;

impl Holder {
    /// It blocks until every drive has been opened or has failed.
    pub(super) fn open(&self, options: Options) {
        let opened = Drives::open(options).inspect_err(|error| error!(%error, "the cache has no disk here"));
        let drives = opened.ok().map(|(drives, found)| {
            let date = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
            let inventory = Inventory::starting_at(date.saturating_sub(self.clock.now().0));
            let mut state = State { inventory, ..State::default() };
            state.recover(self.clock.now(), &drives, found.into_iter());
            info!(fragments = state.inventory.fragment_count(), "opened the cache's drives");
            self.is_confirmed.store(!state.inventory.awaits_pins(), Ordering::Relaxed);
            let mut own = self.state.lock();
            *own = State { quotas: std::mem::take(&mut own.quotas), budget: own.budget.take(), ..state };
            drives
        });
        let Some(drives) = self.drives.get_or_init(|| drives) else { return };
        self.wants_marks.notify_one();
        if let late @ 1.. = drives.late_drives() {
            warn!(late, "drives of the cache hang, and count as failed until they have been opened");
        }
        while let Some(found) = drives.open_late() {
            // The control thread needs the lock too.
            let mut found = found.into_iter();
            while found.len() > 0 {
                let mut state = self.state.lock();
                // One that another drive had too may have been removed since.
                let some =
                    found.by_ref().take(MAX_RECOVERED_AT_ONCE).filter(|it| drives.len_of(it.id).is_some());
                state.recover(self.clock.now(), drives, some);
                MutexGuard::unlock_fair(state);
            }
            self.wants_marks.notify_one();
        }
        let mut state = self.state.lock();
        let stale = std::mem::take(&mut state.aliases)
            .into_iter()
            .filter(|(id, it)| !state.inventory.has_for(*id, *it));
        drives.remove(&Vec::from_iter(stale.map(|(id, stripe)| alias_id(id, stripe))));
    }

    /// Takes no more fragments, and leaves the files as the next life should find them. It blocks.
    pub(in crate::store::disk) fn close(&self) {
        self.state.lock().is_closed = true;
        let Some(drives) = self.drives() else { return };
        if let Err(error) = drives.erase_removed() {
            warn!(%error, "cannot erase what was freed");
        }
        // They evict nothing. Without them the next life goes by when each fragment was written, until it has marks.
        let (ages, now) = self.look(|it| (Vec::from_iter(it.ages()), it.age(self.clock.now())));
        let labels =
            Vec::from_iter(ages.chunks(MAX_AGES_IN_A_LABEL).map(|it| Label::Ages(it.into()).encode(now)));
        let records = labels.iter().map(|label| Record { id: note_id(label), label, parts: &[] });
        _ = drives.write(&Vec::from_iter(records));
    }
}

impl State {
    fn recover(&mut self, now: Time, drives: &Drives, found: impl Iterator<Item = Found>) {
        let (mut useless, mut ages, mut later) = (Vec::new(), Vec::<(_, Age)>::new(), 0);
        let mut renamed = HashMap::<RecordKey, RecordKey>::default();
        let fragment = |Found { id: record, label, content_bytes: bytes }| {
            match (Label::decode(&label), record.fragment.try_into()) {
                // Its checksum has held, so it is not damaged. The release that wrote it may run here again.
                (Err(Unreadable::LaterField), _) => later += 1,
                (Ok((Label::Fragment(label), age)), Ok(fragment)) => {
                    let FragmentLabel { stripe, namespace, position, witness, former_key } = label;
                    let id = FragmentId { chunk: record.chunk, fragment };
                    renamed.extend(former_key.map(|former| (former, witness)));
                    return Some((Stored { id, stripe, bytes, namespace, position }, witness, age));
                }
                (Ok((Label::Alias(id, label), _)), _) => self.aliases.push((id, label.stripe)),
                (Ok((Label::Ages(some), _)), _) => {
                    ages.extend(some);
                    useless.push(record);
                }
                _ => useless.push(record),
            }
            None
        };
        self.inventory.found(now, found.filter_map(fragment));
        for (key, age) in ages {
            self.inventory.recall(now, renamed.get(&key).copied().unwrap_or(key), age);
        }
        self.aliases.iter().for_each(|(id, stripe)| self.inventory.alias(*id, *stripe));
        self.aliases.retain(|(id, _)| !self.inventory.has(*id));
        if later > 0 {
            error!(
                records = later,
                "a later release has written some records, which stay on the drives unused"
            );
        }
        drives.remove(&useless);
    }
}
