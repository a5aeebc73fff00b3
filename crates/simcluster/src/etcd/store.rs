//! etcd's keys, revisions and transactions.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Read as _, Write};

use bytes::Bytes;
use prost::Message;

use super::wire::{Compare, Event, Header, Outcome, Range, Read, Record, Txn, TxnResponse};

/// etcd refuses a transaction that has more steps of one kind.
const MAX_STEPS: usize = 128;

pub(super) struct Store {
    records: BTreeMap<Bytes, Record>,
    pub(super) revision: i64,
    /// The changes since the start. Earlier ones count as compacted.
    pub(super) history: Vec<Event>,
    pub(super) compacted: i64,
    journal: File,
}

impl Range {
    pub(super) fn covers(&self, key: &Bytes) -> bool {
        *key == self.key || (&self.key..&self.end).contains(&key)
    }
}

impl Txn {
    pub(super) fn is_too_large(&self) -> bool {
        let mut nested = self.success.iter().chain(&self.failure).filter_map(|op| op.txn.as_ref());
        self.compare.len().max(self.success.len()).max(self.failure.len()) > MAX_STEPS
            || nested.any(Self::is_too_large)
    }
}

impl Store {
    /// With all that earlier lives have acknowledged.
    pub(super) fn open(path: &str) -> io::Result<Self> {
        let (mut journal, mut bytes) =
            (File::options().read(true).append(true).create(true).open(path)?, Vec::new());
        journal.read_to_end(&mut bytes)?;
        let mut store =
            Self { records: BTreeMap::new(), revision: 1, history: Vec::new(), compacted: 0, journal };
        let mut rest = &bytes[..];
        while !rest.is_empty() {
            store.apply(Event::decode_length_delimited(&mut rest)?);
        }
        store.history.clear();
        store.compacted = store.revision;
        Ok(store)
    }

    pub(super) fn transact(&mut self, mut txn: Txn) -> io::Result<TxnResponse> {
        let (mut verdicts, known) = (Vec::new(), self.history.len());
        self.decide(&mut txn, &mut verdicts);
        let response = self.carry_out(txn, &mut verdicts.into_iter(), self.revision + 1);
        let changes =
            Vec::from_iter(self.history[known..].iter().flat_map(Event::encode_length_delimited_to_vec));
        self.journal.write_all(&changes)?;
        Ok(TxnResponse { header: Some(Header { revision: self.revision }), ..response })
    }

    /// Makes all comparisons before any step, and leaves the chosen steps in `success`.
    fn decide(&self, txn: &mut Txn, verdicts: &mut Vec<bool>) {
        let succeeded = txn.compare.iter().all(|compare| self.holds(compare));
        verdicts.push(succeeded);
        if !succeeded {
            txn.success = std::mem::take(&mut txn.failure);
        }
        txn.success
            .iter_mut()
            .filter_map(|op| op.txn.as_mut())
            .for_each(|nested| self.decide(nested, verdicts));
    }

    fn holds(&self, compare: &Compare) -> bool {
        let test = |record: Option<&Record>| {
            let order = match compare.target {
                2 => Some(record.map_or(0, |record| record.mod_revision).cmp(&compare.mod_revision)),
                3 => record.map(|record| record.value.cmp(&compare.value)),
                other => panic!("comparisons of kind {other} are not simulated"),
            };
            order.is_some_and(|order| match compare.relation {
                0 => order == Ordering::Equal,
                1 => order == Ordering::Greater,
                2 => order == Ordering::Less,
                _ => order != Ordering::Equal,
            })
        };
        let records = self.read(&Range {
            key: compare.key.clone(),
            end: compare.end.clone(),
            start_revision: 0,
            count_only: false,
        });
        if records.is_empty() { test(None) } else { records.iter().all(|record| test(Some(record))) }
    }

    fn carry_out(
        &mut self,
        txn: Txn,
        verdicts: &mut std::vec::IntoIter<bool>,
        mod_revision: i64,
    ) -> TxnResponse {
        let succeeded = verdicts.next().expect("each transaction was decided");
        let mut outcomes = Vec::new();
        for op in txn.success {
            if let Some(put) = op.put {
                self.apply(Event {
                    is_delete: false,
                    record: Record { key: put.key, mod_revision, value: put.value },
                });
            }
            for record in op.delete.map(|range| self.read(&range)).unwrap_or_default() {
                self.apply(Event {
                    is_delete: true,
                    record: Record { mod_revision, value: Bytes::new(), ..record },
                });
            }
            let read = op.get.map(|range| {
                let records = self.read(&range);
                Read {
                    count: records.len() as i64,
                    records: if range.count_only { Vec::new() } else { records },
                }
            });
            outcomes.push(Outcome {
                read,
                nested: op.txn.map(|txn| self.carry_out(txn, verdicts, mod_revision)),
            });
        }
        TxnResponse { header: None, succeeded, outcomes }
    }

    fn read(&self, range: &Range) -> Vec<Record> {
        let from_start = self.records.range(range.key.clone()..);
        from_start.take_while(|(key, _)| range.covers(key)).map(|(_, record)| record.clone()).collect()
    }

    fn apply(&mut self, event: Event) {
        self.revision = event.record.mod_revision;
        if event.is_delete {
            self.records.remove(&event.record.key);
        } else {
            self.records.insert(event.record.key.clone(), event.record.clone());
        }
        self.history.push(event);
    }
}
