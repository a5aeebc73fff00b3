//! Exactly-once execution of writes, however often and through whichever owner they are retried.
//!
//! A verdict is kept until its requester says that it has it. From then on the request's id is below a
//! floor, so a late duplicate does nothing. That is one record for each node, until it has left for good.

use std::cmp::Ordering;
use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tensorkeel_core::{Incarnation, NodeId, NodeKey};

use super::{Command, Entry, RequestId, SessionOp, Verdict};
use crate::Safeguard;

#[derive(Debug, Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Receipts {
    pub(super) accounts: BTreeMap<NodeKey, Account>,
    /// The nodes that have become holders by a read, which leaves no verdict.
    pub(super) readers: BTreeMap<NodeKey, Incarnation>,
}

#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Account {
    pub(super) incarnation: Incarnation,
    pub(super) floor: RequestId,
    /// In the order of their ids. They are many while one request stays unanswered.
    pub(super) verdicts: SmallVec<[(RequestId, Verdict); 1]>,
}

impl Receipts {
    /// The verdict of `entry` if it must not be executed (again).
    pub(super) fn find(&self, entry: &Entry) -> Option<Verdict> {
        let account = self.accounts.get(&entry.from.key).filter(|_| Safeguard::Receipts.is_on())?;
        match entry.from.incarnation.cmp(&account.incarnation) {
            Ordering::Greater => None,
            Ordering::Less => Some(Verdict::Stale),
            Ordering::Equal if entry.id < account.floor && Safeguard::ReceiptFloor.is_on() => {
                Some(Verdict::Stale)
            }
            Ordering::Equal => {
                let place = account.verdicts.binary_search_by_key(&entry.id, |(id, _)| *id).ok()?;
                Some(account.verdicts[place].1)
            }
        }
    }

    /// The latest life of each node that has written, and of each that has taken a copy.
    pub(super) fn processes(&self) -> impl Iterator<Item = NodeId> {
        let writers = self.accounts.iter().map(|(key, account)| (key, &account.incarnation));
        writers.chain(&self.readers).map(|(&key, &incarnation)| NodeId { key, incarnation })
    }

    /// The same processes, none of which has written yet.
    pub(super) fn without_verdicts(&self) -> Self {
        let mut readers = BTreeMap::new();
        for NodeId { key, incarnation } in self.processes() {
            let latest = readers.entry(key).or_insert(incarnation);
            *latest = incarnation.max(*latest);
        }
        Self { accounts: BTreeMap::new(), readers }
    }

    pub(super) fn forget(&mut self, NodeId { key, incarnation }: NodeId) {
        if self.accounts.get(&key).is_some_and(|account| account.incarnation <= incarnation) {
            self.accounts.remove(&key);
        }
        if self.readers.get(&key).is_some_and(|reader| *reader <= incarnation) {
            self.readers.remove(&key);
        }
    }

    pub(super) fn note_reader(&mut self, Entry { from, command, .. }: &Entry) {
        let has_written =
            || self.accounts.get(&from.key).is_some_and(|it| it.incarnation >= from.incarnation);
        if matches!(command, Command::Session(_, SessionOp::Read { hold: true })) && !has_written() {
            let latest = self.readers.entry(from.key).or_insert(from.incarnation);
            *latest = from.incarnation.max(*latest);
        }
    }

    pub(super) fn record(&mut self, entry: &Entry, verdict: Verdict) {
        let incarnation = entry.from.incarnation;
        let fresh = || Account { incarnation, floor: RequestId::default(), verdicts: SmallVec::new() };
        let account = self.accounts.entry(entry.from.key).or_insert_with(fresh);
        if account.incarnation != incarnation {
            *account = fresh();
        }
        let floor = account.floor.max(entry.oldest_open);
        account.floor = floor;
        account.verdicts.drain(..account.verdicts.partition_point(|(id, _)| *id < floor));
        let place = account.verdicts.partition_point(|(id, _)| *id < entry.id);
        account.verdicts.insert(place, (entry.id, verdict));
    }
}
