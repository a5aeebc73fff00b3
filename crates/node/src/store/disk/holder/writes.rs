//! What a holder does with the fragments that it is given.

use std::sync::atomic::Ordering;

use tensorkeel_disk::{Drives, Record};
use tensorkeel_protocol::disk::{Age, Claim, RoundPace};
use tensorkeel_transport::Urgency;

use super::room::HEADROOM;
use super::{Holder, alias_id, record_id};
use crate::store::disk::label::{FragmentLabel, Label};
use crate::store::disk::wire::{Put, Reason, Receipt, Refusal};

/// With more writes than this waiting for the drives, further ones are refused.
const MAX_WRITES: usize = 64;
/// Repairs and moves count apart. All hosts of its groups send them to a new holder at once, and shun it if it refuses one.
const MAX_REPAIRS: usize = 2 * MAX_WRITES;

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
            return self.lack_drives();
        }
        let is_present = |put: &Put| drives.len_of(record_id(put.stored.id)).is_some();
        // A copy that is here already may be rotten, and is then replaced. The read also clears an idle drive of doubt.
        let is_readable = |put: &Put| self.read(put.stored.id, urgency).is_some() || !is_present(put);
        let passed_on = puts.iter().filter(|put| put.claim.idle.is_some());
        if !passed_on.filter(|put| is_present(put) && !is_stuck(put)).all(is_readable) {
            return Err(Refusal::Unable);
        }
        let (mut state, now) = (self.state.lock(), self.clock.now());
        if state.is_closed {
            return Err(Refusal::Unable);
        }
        let growth = state.quotas.growth(puts, &state.inventory);
        let age = |put: &Put| state.inventory.age_with(now, put.stored.id.chunk, put.claim);
        let ages = Vec::from_iter(puts.iter().map(age));
        let is_worth_it = |(put, age): (&Put, &Age)| {
            put.claim.is_pinned || state.inventory.is_worth_evicting_for(&put.stored.namespace, *age)
        };
        let reason = match reason {
            Reason::Repair if !puts.iter().zip(&ages).all(is_worth_it) => Reason::Move,
            reason => reason,
        };
        if reason == Reason::Move && !state.quotas.allow(&growth, &state.inventory) {
            return Err(Refusal::OverQuota);
        }
        state.quotas.begin_write(&growth);
        // The label of a fragment that is here already has one stripe. After writes that have raced it may be either, so both get a note.
        let mut aliases = Vec::new();
        for put in puts.iter().filter(|put| state.inventory.needs_alias(&put.stored)) {
            let id = put.stored.id;
            for stripe in state.inventory.get(id).iter().chain([&put.stored]).map(|it| it.stripe) {
                let label = Label::Alias(id, FragmentLabel { stripe, ..label(put) });
                aliases.push((alias_id(id, stripe), label.encode(Age::default())));
            }
        }
        // The drives skip what they have. It is claimed first, or a census could erase it meanwhile.
        for put in puts.iter().filter(|put| is_present(put)) {
            state.inventory.claim(now, &[put.stored.id.chunk], put.claim);
        }
        drop(state);
        let has_news = !puts.iter().all(is_present);

        let labels =
            Vec::from_iter(puts.iter().zip(ages).map(|(put, age)| Label::Fragment(label(put)).encode(age)));
        let ids = puts.iter().map(|put| record_id(put.stored.id));
        let records = ids.zip(&labels).zip(parts).map(|((id, label), parts)| Record { id, label, parts });
        let records = records.chain(aliases.iter().map(|(id, label)| Record { id: *id, label, parts: &[] }));
        let _precedence = (urgency == Urgency::Turn).then(|| drives.precedence());
        let write = |reason| self.write_records(drives, &records.collect::<Vec<_>>(), reason);
        let written =
            if replaces { write(Reason::Move).or_else(|_| self.lack_drives()) } else { write(reason) };

        let mut state = self.state.lock();
        state.quotas.end_write(growth, written.is_ok());
        if written.is_ok() && has_news {
            let bytes = puts.iter().map(|it| u64::from(it.stored.bytes)).sum();
            if puts.iter().any(|put| put.claim.idle.is_some_and(|it| it != Claim::NO_USE)) {
                state.last_repair = self.clock.now();
            } else if let Some(budget) = &mut state.budget {
                budget.charge(self.clock.now(), bytes);
            }
            state.last_write_bytes = bytes;
            state.note_write(self.clock.now(), self.clock.now().since(now));
        }
        let mut is_overtaken = false;
        for Put { stored, claim } in puts.iter().filter(|put| is_present(put)) {
            // Of two writes at once for different stripes, one has left no trace on the drives.
            if !state.inventory.needs_alias(stored)
                || drives.len_of(alias_id(stored.id, stored.stripe)).is_some()
            {
                state.inventory.add(self.clock.now(), stored, *claim);
            } else {
                is_overtaken = true;
            }
        }
        if state.is_closed {
            return Err(Refusal::Unable);
        }
        drop(state);
        if is_overtaken && written.is_ok() { self.write(puts, parts, urgency, reason) } else { written }
    }

    /// From now on this holder reports that its drives have failed, so that its groups replace it.
    fn lack_drives(&self) -> Receipt {
        self.is_short_of_drives.store(true, Ordering::Relaxed);
        Err(Refusal::Unable)
    }

    /// It blocks. A drive may hang while it is being opened, so only some writes wait for that.
    pub(super) fn opened_drives(&self) -> Result<&Drives, Refusal> {
        let may_wait = self.writes.fetch_add(1, Ordering::Relaxed) < MAX_WRITES;
        let drives = if may_wait { Some(self.drives.wait()) } else { self.drives.get() };
        self.writes.fetch_sub(1, Ordering::Relaxed);
        drives.ok_or(Refusal::Unable)?.as_ref().ok_or(Refusal::Unable)
    }

    pub(super) fn write_records(&self, drives: &Drives, records: &[Record], reason: Reason) -> Receipt {
        let (count, most) =
            if reason == Reason::New { (&self.writes, MAX_WRITES) } else { (&self.repairs, MAX_REPAIRS) };
        let is_behind = count.fetch_add(1, Ordering::Relaxed) >= most;
        let written = match reason {
            _ if is_behind => Err(Refusal::Unable),
            Reason::New | Reason::Repair => self.evict_and_write(drives, records),
            Reason::Move => self.write_if_room(drives, records),
        };
        count.fetch_sub(1, Ordering::Relaxed);
        let usage = drives.usage();
        if RoundPace::is_nearly_full(usage.used_bytes, usage.capacity_bytes) {
            self.wants_marks.notify_one();
        }
        written
    }
}

fn label(Put { stored, claim }: &Put) -> FragmentLabel {
    let (stripe, namespace, position) = (stored.stripe, stored.namespace.clone(), stored.position);
    FragmentLabel { stripe, namespace, position, witness: claim.record, former_key: None }
}
