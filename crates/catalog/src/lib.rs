//! The metadata store: which nodes are members, who keeps each shard, and which weights are saved where.
//!
//! This crate knows etcd's keys, transactions and watches, and not when anything should change.
//! Every call ends within a few seconds, fails over between endpoints, and is safe to repeat. One that
//! failed may still land later. No record hangs on an etcd lease, because etcd revokes healthy leases
//! when its own members pause. A store that has lost writes is refused: see [`Watermark`].

mod backup;
mod error;
mod etcd;
#[cfg(feature = "fuzzing")]
pub mod fuzzing;
mod keys;
mod members;
mod quorum;
mod receipt;
mod rules;
mod shards;
mod watch;
mod watermark;
mod weights;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use tensorkeel_trust::Credentials;

pub use backup::{Backup, Census};
pub use error::{CatalogError, Result};
pub use etcd::cluster::MemberHealth;
pub use members::{Applicant, Joined};
pub use quorum::Quorum;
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
        })
    }

    /// Uses `credentials` from the next request on. Must be called within a Tokio runtime.
    pub fn renew(&self, credentials: &Credentials) -> Result<()> {
        self.etcd.renew(credentials)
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
    async fn transact(&self, ops: Vec<Op>) -> Result<Reply> {
        let (cluster, refusal) = (self.keys.cluster(), self.keys.refusal());
        let (founding, shard) = (self.guard.founding(), self.guard.latest_shard());
        let is_sound =
            |record| [Compare::value(cluster.clone(), record), Compare::modified_at(refusal.clone(), 0)];
        let is_kept =
            shard.map(|(revision, shard)| Compare::modified_since(self.keys.shard(shard), revision));
        let compare = founding.clone().map(is_sound).into_iter().flatten().chain(is_kept);
        let response =
            self.submit(Txn::when(compare, ops, [Op::get(cluster), Op::get(refusal.clone())])).await?;
        if !response.succeeded {
            return Err(match (response.into_records().pop(), shard) {
                (Some(reason), _) if reason.key == refusal => {
                    self.guard.owes_refusal.store(false, Ordering::Relaxed);
                    self.guard.refuse(format!("a node has found that \"{}\"", reason.value.escape_ascii()))
                }
                (Some(record), Some((_, shard))) if Some(&record.value) == founding.as_ref() => {
                    self.condemn(format!("it has lost a record of shard {shard} that this node has seen"))
                        .await
                }
                _ => self.guard.refuse("it no longer holds this cluster".into()),
            });
        }
        let reply = Reply { revision: response.revision(), records: response.into_records() };
        reply.records.iter().for_each(|record| self.guard.observe_write(record.mod_revision));
        Ok(reply)
    }

    /// The record at `key`, as of some moment during the call.
    async fn get(&self, key: Bytes) -> Result<Option<KeyValue>> {
        Ok(self.transact(vec![Op::get(key)]).await?.records.pop())
    }

    async fn submit(&self, txn: Txn) -> Result<TxnResponse> {
        let admitted = async {
            // Taken before the request, since calls that overlap may be answered in any order.
            let floor = self.guard.floor()?;
            let response = self.etcd.call(txn.through_quorum(self.keys.all())).await?;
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
            self.guard.observe(revision);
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
