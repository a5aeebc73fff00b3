//! The metadata store: which nodes are members, who keeps each shard and stripe, and which weights are saved where.
//!
//! This crate knows etcd's keys, transactions and watches, and not when anything should change.
//! Every call ends within a few seconds, fails over between endpoints, and is safe to repeat. One that
//! failed may still land later. No record hangs on an etcd lease, because etcd revokes healthy leases
//! when its own members pause. A store that has lost writes is refused: see [`Watermark`].

mod archive;
mod backup;
mod disclaimers;
mod drive_groups;
mod error;
mod etcd;
mod expiry;
#[cfg(feature = "fuzzing")]
pub mod fuzzing;
mod history;
mod horizons;
mod keys;
mod members;
mod model_record;
mod names;
mod quorum;
mod receipt;
mod records;
mod rules;
mod seats;
mod shards;
mod usage;
mod watch;
mod watermark;
mod weights;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use tensorkeel_trust::Credentials;

pub use backup::{Backup, Census};
pub use error::{CatalogError, Result};
pub use etcd::cluster::MemberHealth;
pub use history::{Consultation, Matter, Signature};
pub use members::{Applicant, DEFAULT_MAX_OWNERS, Joined, Marked};
pub use quorum::Quorum;
pub use seats::{Jury, Seat};
pub use watch::Update;
pub use watermark::Watermark;
pub use weights::{Shipment, Touched};

use etcd::Etcd;
use etcd::kv::{Compare, KeyValue, Op, Txn, TxnResponse};
use keys::Keys;
use watermark::Guard;

/// The prefix of a cluster's keys, unless several clusters share one etcd.
pub const DEFAULT_PREFIX: &str = "/tensorkeel";
/// etcd keeps every old value unless it is started with these. Nodes need none: a watch that has fallen behind
/// reads everything afresh. They do not compact it themselves, because others may share it.
pub const COMPACTION_FLAGS: &str = "--auto-compaction-mode=periodic --auto-compaction-retention=1m";

/// A connection to the metadata store. Clones share it.
#[derive(Clone)]
pub struct Catalog {
    etcd: Arc<Etcd>,
    keys: Keys,
    guard: Arc<Guard>,
    failures: Arc<AtomicU64>,
    /// How much longer than usual an endpoint has, before a transaction is sent to the next too.
    patience: Duration,
}

impl Catalog {
    /// Checks the endpoints, each `host:port` with or without a scheme. Nothing is sent until the first call.
    ///
    /// With `credentials` it uses mutual TLS, except where an endpoint says `http://`. Must be called within a Tokio runtime.
    pub fn connect(endpoints: &[String], prefix: &str, credentials: Option<&Credentials>) -> Result<Self> {
        Ok(Self {
            etcd: Arc::new(Etcd::new(endpoints, credentials)?),
            keys: Keys::new(prefix),
            guard: Arc::default(),
            failures: Arc::default(),
            patience: Duration::ZERO,
        })
    }

    /// Uses `credentials` from the next request on. Must be called within a Tokio runtime.
    pub fn renew(&self, credentials: &Credentials) -> Result<()> {
        self.etcd.renew(credentials)
    }

    /// The era of the cluster that was joined.
    pub fn era(&self) -> u32 {
        self.guard.cluster().map_or(0, |cluster| cluster.era())
    }

    /// How many requests have been sent, repeats included.
    pub fn requests(&self) -> u64 {
        self.etcd.requests()
    }

    /// How many transactions were not answered, or had their answer refused.
    pub fn failures(&self) -> u64 {
        self.failures.load(Ordering::Relaxed)
    }

    /// Injects a partition between this process and the store, or ends it.
    pub fn set_cut_off(&self, cut_off: bool) {
        self.etcd.set_cut_off(cut_off);
    }

    /// Applies `ops` at once, and only to the cluster that was joined. Returns all that they read, in order.
    ///
    /// They may be applied more than once and after this returns, so each write needs its own comparison.
    async fn transact(&self, mut ops: Vec<Op>) -> Result<Reply> {
        let (cluster, refusal, latest) =
            (self.keys.cluster(), self.keys.refusal(), self.keys.latest_writer());
        let founding = self.guard.founding();
        let is_sound =
            |record| [Compare::value(cluster.clone(), record), Compare::modified_at(refusal.clone(), 0)];
        let signing = self.sign(&mut ops);
        ops.push(Op::get(latest.clone()));
        let response = loop {
            let demanded = self.guard.history.latest();
            let compare = founding.clone().map(is_sound).into_iter().flatten();
            let compare = compare.chain(demanded.map(|it| self.is_kept(it)));
            let causes = [cluster.clone(), refusal.clone(), self.keys.pruned(), latest.clone()];
            let response = self.submit(Txn::when(compare, ops.clone(), causes.clone().map(Op::get))).await?;
            if response.succeeded {
                break response;
            }
            let records = response.into_records();
            self.excuse(demanded, causes.map(|key| records.iter().find(|it| it.key == key))).await?;
        };
        let mut reply = Reply { revision: response.revision(), records: response.into_records() };
        let latest = reply.records.pop_if(|record| record.key == latest);
        // Only a store that has passed every check may be held against another.
        if founding.is_some() {
            self.guard.observe(reply.revision);
            latest.as_ref().map(Signature::of).transpose()?.into_iter().for_each(|it| self.witness(it));
            signing.answered();
        }
        Ok(reply)
    }

    /// Refuses a store that has failed a request's checks, unless it has merely pruned the signature that was `demanded`.
    async fn excuse(
        &self,
        demanded: Option<Signature>,
        [cluster, refusal, pruned, latest]: [Option<&KeyValue>; 4],
    ) -> Result<()> {
        if let Some(reason) = refusal {
            self.guard.owes_refusal.store(false, Ordering::Relaxed);
            return Err(self
                .guard
                .refuse(format!("a node has found that \"{}\"", reason.value.escape_ascii())));
        }
        if cluster.map(|it| &it.value) != self.guard.founding().as_ref() {
            return Err(self.guard.refuse("it no longer holds this cluster".into()));
        }
        let up_to = history::pruned_up_to(pruned)?;
        match demanded.zip(latest.map(Signature::of).transpose()?) {
            Some((demanded, latest)) if (demanded.revision..latest.revision).contains(&up_to) => {
                self.witness(latest);
                Ok(())
            }
            _ => Err(self.condemn("it has lost a write that this node has seen".into()).await),
        }
    }

    fn is_kept(&self, signature: Signature) -> Compare {
        Compare::modified_since(self.keys.signature(signature.writer), signature.revision)
    }

    /// The record at `key`, as of some moment during the call.
    async fn get(&self, key: Bytes) -> Result<Option<KeyValue>> {
        Ok(self.transact(vec![Op::get(key)]).await?.records.pop())
    }

    async fn submit(&self, txn: Txn) -> Result<TxnResponse> {
        let admitted = async {
            // Taken before the request, since calls that overlap may be answered in any order.
            let floor = self.guard.floor()?;
            let response =
                self.etcd.call_patiently(txn.through_quorum(self.keys.all()), self.patience).await?;
            let revision = response.revision();
            if revision < floor {
                // A refusal stops the whole cluster, so it must not rest on one member's stale read. A write goes
                // through the log, even this one, which changes nothing.
                let again = self.etcd.call(Txn::when([], [Op::delete(self.keys.all())], [])).await?;
                if again.revision() >= floor {
                    return Err(CatalogError::Unavailable("a member answered from an old state".into()));
                }
                let reason = format!("it is at revision {revision}, but this node has seen {floor}");
                return Err(self.condemn(reason).await);
            }
            Ok(response)
        };
        admitted.await.inspect_err(|_| _ = self.failures.fetch_add(1, Ordering::Relaxed))
    }
}

/// What a transaction read.
struct Reply {
    revision: i64,
    records: Vec<KeyValue>,
}
