//! Fragments that cannot be read from a drive that otherwise works.
//!
//! An error erases nothing, since it may pass. The read is repeated once the drive has done something else. If that fails
//! too, the fragment no longer counts for its group, which makes it again. It stays until its replacement is here.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering;

use tensorkeel_disk::Drives;
use tensorkeel_protocol::disk::FragmentId;
use tensorkeel_transport::Urgency;

use super::{Holder, record_id};

const REREADS_AT_ONCE: usize = 16;

/// The fragments whose last read has failed.
#[derive(Default)]
pub(super) struct Unreadable {
    suspected: BTreeSet<FragmentId>,
    confirmed: BTreeSet<FragmentId>,
}

impl Unreadable {
    /// Whether `id` has failed its second read too.
    pub(super) fn contains(&self, id: FragmentId) -> bool {
        self.confirmed.contains(&id)
    }

    pub(super) fn suspect(&mut self, id: FragmentId) {
        self.suspected.extend((!self.contains(id)).then_some(id));
    }

    /// It has been read, replaced or erased.
    pub(super) fn forget(&mut self, id: FragmentId) {
        self.suspected.remove(&id);
        self.confirmed.remove(&id);
    }
}

impl Holder {
    /// Whether [`Self::probe`] has anything to do.
    pub(in crate::store::disk) fn needs_probe(&self) -> bool {
        self.drives().is_some_and(Drives::needs_probe) || !self.unreadable.lock().suspected.is_empty()
    }

    /// See [`Drives::probe`]. It then repeats some reads that have failed. It blocks.
    pub(in crate::store::disk) fn probe(&self) {
        let Some(drives) = self.drives() else { return };
        drives.probe();
        for _ in 0..REREADS_AT_ONCE {
            let mut unreadable = self.unreadable.lock();
            let is_due = |id: &FragmentId| !drives.is_in_doubt(record_id(*id));
            let Some(id) = unreadable.suspected.extract_if(.., is_due).next() else { return };
            drop(unreadable);
            if self.read(id, Urgency::Background).is_none() {
                let mut unreadable = self.unreadable.lock();
                if unreadable.suspected.remove(&id) {
                    unreadable.confirmed.insert(id);
                    self.given_up.fetch_add(1, Ordering::Relaxed);
                }
            }
        }
    }

    /// A good copy of `id` is about to be written, which the drives would skip if they still had one.
    pub(super) fn make_way_for(&self, drives: &Drives, id: FragmentId) {
        if self.unreadable.lock().contains(id) && !drives.is_in_doubt(record_id(id)) {
            drives.remove(&[record_id(id)]);
        }
    }
}
