//! Exactly-once execution of writes, however often and through whichever owner they are retried.
//!
//! A verdict is kept until its requester says that it has it. From then on the request's id is below a
//! floor, so a late duplicate does nothing. That is one record for each node, with no timer and no tombstone.

use std::cmp::Ordering;
use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tensorkeel_core::{Incarnation, NodeKey};

use super::{Entry, RequestId, Verdict};
use crate::Safeguard;

#[derive(Debug, Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Receipts(BTreeMap<NodeKey, Account>);

#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Account {
    incarnation: Incarnation,
    floor: RequestId,
    verdicts: SmallVec<[(RequestId, Verdict); 1]>,
}

impl Receipts {
    /// The verdict of `entry` if it must not be executed (again).
    pub(super) fn find(&self, entry: &Entry) -> Option<Verdict> {
        let account = self.0.get(&entry.from.key).filter(|_| Safeguard::Receipts.is_on())?;
        match entry.from.incarnation.cmp(&account.incarnation) {
            Ordering::Greater => None,
            Ordering::Less => Some(Verdict::Stale),
            Ordering::Equal if entry.id < account.floor && Safeguard::ReceiptFloor.is_on() => {
                Some(Verdict::Stale)
            }
            Ordering::Equal => {
                account.verdicts.iter().find(|(id, _)| *id == entry.id).map(|(_, verdict)| *verdict)
            }
        }
    }

    pub(super) fn record(&mut self, entry: &Entry, verdict: Verdict) {
        let incarnation = entry.from.incarnation;
        let fresh = || Account { incarnation, floor: RequestId::default(), verdicts: SmallVec::new() };
        let account = self.0.entry(entry.from.key).or_insert_with(fresh);
        if account.incarnation != incarnation {
            *account = fresh();
        }
        let floor = account.floor.max(entry.oldest_open);
        account.floor = floor;
        account.verdicts.retain(|(id, _)| *id >= floor);
        account.verdicts.push((entry.id, verdict));
    }
}
