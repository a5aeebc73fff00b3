//! What a holder does with the fragments that it is given.

use std::sync::atomic::Ordering;

use tensorkeel_disk::{Drives, Record};
use tensorkeel_protocol::disk::{Age, RoundPace};
use tensorkeel_transport::Urgency;

use super::room::HEADROOM;
use super::{Holder, note_id, record_id};
use crate::store::disk::label::{FragmentLabel, Label};
use crate::store::disk::wire::{Put, Reason, Receipt, Refusal};

/// With more writes than this waiting for the drives, further ones are refused.
const MAX_WRITES: usize = 64;

impl Holder {
    /// Keeps fragments, each given in parts. It blocks.
    pub(in crate::store::disk) fn write(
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
        let is_present = |put: &Put| drives.len_of(record_id(put.stored.id)).is_some();
        // A copy that is here already may be rotten, and is then replaced. The read also clears an idle drive of doubt.
        let is_readable = |put: &Put| self.read(put.stored.id, urgency).is_some() || !is_present(put);
        if reason.is_handover()
            && !puts.iter().filter(|put| is_present(put) && !is_stuck(put)).all(is_readable)
        {
            return Err(Refusal::InDoubt);
        }
        let (mut state, now) = (self.state.lock(), self.clock.now());
        if state.is_closed {
            return Err(Refusal::Unable);
        }
        let growth = state.quotas.growth(puts, &state.inventory);
        // An offer is not refused, or a namespace at its quota would send each of its fragments to every stand-in.
        let evicts_nothing = matches!(reason, Reason::Overflow | Reason::Handover | Reason::Upkeep);
        if evicts_nothing && !state.quotas.allow(&growth, &state.inventory, 1) {
            return Err(Refusal::OverQuota);
        }
        if reason == Reason::Precaution && !state.quotas.allow(&growth, &state.inventory, 2) {
            return Err(Refusal::NoSpareRoom);
        }
        state.quotas.begin_write(&growth);
        let were_present: Vec<_> = puts.iter().map(is_present).collect();
        // A repair that is stuck gives the same again, which must not call for the next round.
        let is_arrival = reason.is_handover()
            || matches!(reason, Reason::Upkeep | Reason::Precaution) && were_present.contains(&false);
        let age = |put: &Put| state.inventory.age_with(now, put.stored.id.chunk, put.claim);
        let ages = Vec::from_iter(puts.iter().map(age));
        // The label of a fragment that is here already has only its first stripe.
        let alias =
            puts.iter().find(|put| state.inventory.needs_alias(&put.stored)).map(|it| label(it, ages[0]));
        // The drives skip what they have. It is claimed first, or a census could erase it meanwhile.
        for (put, _) in puts.iter().zip(&were_present).filter(|(_, was_present)| **was_present) {
            state.inventory.add(now, &put.stored, put.claim);
        }
        drop(state);

        let labels = Vec::from_iter(puts.iter().zip(ages).map(|(put, age)| label(put, age)));
        let ids = puts.iter().map(|put| record_id(put.stored.id));
        let records = ids.zip(&labels).zip(parts).map(|((id, label), parts)| Record { id, label, parts });
        let records =
            records.chain(alias.iter().map(|label| Record { id: note_id(label), label, parts: &[] }));
        let _precedence = (urgency == Urgency::Turn).then(|| drives.precedence());
        let write = |reason| self.write_records(drives, &records.collect::<Vec<_>>(), reason);
        // After any other refusal, no other host would be asked to stand in.
        let written = if replaces { write(Reason::Upkeep).or(Err(Refusal::Unable)) } else { write(reason) };

        let mut state = self.state.lock();
        state.quotas.end_write(growth, written.is_ok());
        for put in puts.iter().filter(|put| is_present(put)) {
            state.inventory.add(self.clock.now(), &put.stored, put.claim);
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

    /// It blocks. A drive may hang while it is being opened, so only some writes wait for that.
    pub(super) fn opened_drives(&self) -> Result<&Drives, Refusal> {
        let may_wait = self.writes.fetch_add(1, Ordering::Relaxed) < MAX_WRITES;
        let drives = if may_wait { Some(self.drives.wait()) } else { self.drives.get() };
        self.writes.fetch_sub(1, Ordering::Relaxed);
        drives.ok_or(Refusal::Unable)?.as_ref().ok_or(Refusal::NoDisk)
    }

    pub(super) fn write_records(&self, drives: &Drives, records: &[Record], reason: Reason) -> Receipt {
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
        let usage = drives.usage();
        if RoundPace::is_nearly_full(usage.used_bytes, usage.capacity_bytes) {
            self.wants_marks.notify_one();
        }
        written
    }
}

fn label(Put { stored, claim }: &Put, age: Age) -> Vec<u8> {
    let (stripe, namespace, position) = (stored.stripe, stored.namespace.clone(), stored.position);
    Label::Fragment(FragmentLabel { stripe, namespace, position, witness: claim.record, former_key: None })
        .encode(age)
}
