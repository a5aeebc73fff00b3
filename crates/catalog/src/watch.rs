//! Following the members and shards. A watch may lag, so it wakes its reader and proves nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::{Stream, StreamExt, stream};
use tensorkeel_core::policy::Rules;
use tensorkeel_core::{DriveGroup, Member, NodeKey, ShardConfig, ShardId, Stripe};
use tensorkeel_stored::Unreadable;
use tokio::time::{Instant, timeout_at};

use crate::drive_groups::{deleted_by, group_in};
use crate::etcd::kv::{KeyValue, Op, Txn};
use crate::etcd::{Changes, Watched};
use crate::history::{NOTE_TIMEOUT, Signature};
use crate::keys::{MapKey, decode, unreadable};
use crate::rules::StoredRules;
use crate::{Catalog, CatalogError, DEFAULT_MAX_OWNERS, Result};

const FIRST_RETRY: Duration = Duration::from_millis(50);
const LAST_RETRY: Duration = Duration::from_secs(2);
/// Keeps a fleet that waits for its last hosts to about a thousand requests a second.
const COUNT_PAUSE_PER_MEMBER: Duration = Duration::from_millis(1);
/// After so many counts without a change, an operator may want to see who is missing.
const STALLED_PAUSES: u32 = 3;
/// A node can ask no other for a note before it has the first listing, so that waits no longer than this, and then
/// passes without one. Its tokens are those of processes that joined earlier, which wait for notes themselves.
const FIRST_NOTE_TIMEOUT: Duration = Duration::from_millis(100);
/// A bystander holds new tokens back for a random part of this, so that a fleet's notes come neither at once nor for each.
/// The shards that it calls tell it of their new owners sooner.
const HOLD_PER_MEMBER: Duration = Duration::from_millis(2);
const MAX_HOLD: Duration = Duration::from_secs(4);
/// A large listing that is late is being worked on. To repeat it at the usual pace would bury the store when a fleet starts.
const LISTING_PATIENCE_PER_MEMBER: Duration = Duration::from_millis(2);
/// The store sends each change to each open watch, and all that a new watch has missed in one message. So in a fleet, a
/// watch that brings more changes than this in [`BURST_TIME`] is closed for a moment.
const BURST_CHANGES: usize = 32;
const BURST_TIME: Duration = Duration::from_secs(2);
const FLEET_MEMBERS: usize = 2 * DEFAULT_MAX_OWNERS as usize;
/// That moment, on average. It is a fifth of this for a node that keeps shards.
const BURST_PAUSE_PER_MEMBER: Duration = Duration::from_micros(500);

/// Records that have changed, each at most once and in its latest state.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Update {
    /// Members that are new, restarted or changed.
    pub members: Vec<Member>,
    /// Members that are no more.
    pub forgotten: Vec<NodeKey>,
    /// New configurations, in shard order.
    pub shards: Vec<ShardConfig>,
    /// Groups that are new, changed or deleted.
    pub drive_groups: BTreeMap<Stripe, DriveGroup>,
    /// The operators' rules, if they have been written.
    pub rules: Option<Rules>,
}

impl Catalog {
    /// Says whether this node keeps none of the directory, in a cluster where most do not.
    ///
    /// Such a bystander notes on its disk only what it must, since any work for each change is done by thousands.
    pub fn set_bystander(&self, is_bystander: bool) {
        self.guard.is_bystander.send_if_modified(|it| std::mem::replace(it, is_bystander) != is_bystander);
    }

    /// First every record, then the changes, through any outage of the store.
    ///
    /// The stream never ends, and falls silent if the store is refused. After a long outage it may
    /// repeat records that have not changed. It is also silent for as long as any record cannot be read, since its reader
    /// would take a member that is left out for dead.
    pub fn watch(&self) -> impl Stream<Item = Update> + Send + Unpin + use<> {
        Follower::new(self.clone(), 0).into_stream()
    }

    /// The same, once the first records are at hand. It fails if one of those cannot be read.
    ///
    /// A cluster without shards has little news, and at first none, until it has so many `members`. Each of a thousand
    /// hosts that start together would otherwise be told of every other's arrival, one by one.
    pub async fn watch_from(
        &self,
        members: u32,
    ) -> Result<impl Stream<Item = Update> + Send + Unpin + use<>> {
        let mut follower = Follower::new(self.clone(), members);
        Ok(stream::iter([follower.next().await?]).chain(follower.into_stream()))
    }
}

struct Follower {
    catalog: Catalog,
    has_listed: bool,
    /// Zero once they have joined, or there are shards.
    awaited_members: u32,
    /// The revision up to which everything was delivered. `None` calls for a full listing.
    seen: Option<i64>,
    /// Kept to tell who is missing from a later listing.
    members: BTreeSet<NodeKey>,
    /// The same for groups.
    stripes: BTreeSet<Stripe>,
    rules: StoredRules,
    changes: Option<Changes>,
    /// The shards' records that are being held back, and until when.
    held: Option<(Instant, BTreeMap<ShardId, ShardConfig>)>,
    /// That of the latest change.
    signature: Option<Signature>,
    /// How many changes have come since when.
    burst: (usize, Instant),
}

impl Follower {
    fn new(catalog: Catalog, awaited_members: u32) -> Self {
        let (has_listed, seen, members, stripes, rules, changes, held, signature) = Default::default();
        let burst = (0, Instant::now());
        Self {
            catalog,
            has_listed,
            awaited_members,
            seen,
            members,
            stripes,
            rules,
            changes,
            held,
            signature,
            burst,
        }
    }

    fn into_stream(self) -> impl Stream<Item = Update> + Send + Unpin + use<> {
        Box::pin(stream::unfold(self, |mut follower| async {
            loop {
                match follower.next().await {
                    Ok(update) => return Some((update, follower)),
                    Err(error) => tracing::error!(%error, "follows no change of members or shards meanwhile"),
                }
                tokio::time::sleep(LAST_RETRY.mul_f64(rand::random_range(1.0..2.0))).await;
            }
        }))
    }

    /// Fails only for a record that cannot be read.
    async fn next(&mut self) -> Result<Update> {
        let mut retry = FIRST_RETRY;
        loop {
            match self.step().await {
                Ok(Some(update)) => return Ok(update),
                Ok(None) => {}
                Err(Setback::Record(error)) => {
                    (self.seen, self.changes) = (None, None);
                    return Err(error);
                }
                Err(Setback::Store(CatalogError::Regressed(_))) => std::future::pending().await,
                Err(Setback::Store(error)) => {
                    // Once an outage, and not for a move to another member that works at the first try.
                    if retry == FIRST_RETRY * 2 {
                        tracing::warn!(%error, "lost the watch of members and shards");
                    }
                    self.changes = None;
                    // Jitter, or a whole fleet would return in the same instant.
                    tokio::time::sleep(retry.mul_f64(rand::random_range(0.5..1.0))).await;
                    retry = LAST_RETRY.min(retry * 2);
                    self.catalog.etcd.until_cut_off_is(false).await;
                }
            }
        }
    }

    async fn step(&mut self) -> Result<Option<Update>, Setback> {
        if self.awaited_members > 0 {
            self.await_members().await?;
            self.seen = None;
        }
        let Some(seen) = self.seen else { return self.list().await.map(Some) };
        self.sit_out_burst().await;
        let changes = match &mut self.changes {
            Some(changes) => changes,
            None => {
                // A watch cannot tell a store that went backwards from a member that lags. A read can,
                // and it also finds an endpoint that works.
                self.catalog.get(self.catalog.keys.cluster()).await?;
                self.changes.insert(self.catalog.etcd.watch(self.catalog.keys.map(), seen + 1).await?)
            }
        };
        let watched = match (changes.next(&self.catalog.etcd), &self.held) {
            (next, Some((until, _))) => {
                timeout_at(*until, next).await.unwrap_or(Ok(Watched::Events(Vec::new())))
            }
            (next, None) => next.await,
        };
        let Watched::Events(events) = watched? else {
            (self.seen, self.changes) = (None, None);
            return Ok(None);
        };
        self.catalog.guard.floor()?;

        let mut batch = Batch::default();
        let mut revision = seen;
        for event in events {
            let Some(record) = &event.record else { continue };
            self.burst.0 += usize::from(std::mem::replace(&mut revision, record.mod_revision) != revision);
            batch.add(&self.catalog, record, event.is_delete()).map_err(Setback::Record)?;
        }
        self.hold_back(&mut batch);
        Ok(Some(self.deliver(batch, revision).await))
    }

    async fn sit_out_burst(&mut self) {
        if self.burst.0 > BURST_CHANGES && self.members.len() > FLEET_MEMBERS {
            self.changes = None;
            let pause = LAST_RETRY.min(BURST_PAUSE_PER_MEMBER * self.members.len() as u32);
            let pause = if *self.catalog.guard.is_bystander.borrow() { pause } else { pause / 5 };
            tokio::time::sleep(pause.mul_f64(rand::random_range(0.5..1.5))).await;
        }
        if self.changes.is_none() || self.burst.1.elapsed() > BURST_TIME {
            self.burst = (0, Instant::now());
        }
    }

    /// Takes the shards out of `batch` if they can wait, and otherwise adds those that have waited.
    fn hold_back(&mut self, batch: &mut Batch) {
        let longest = MAX_HOLD.min(HOLD_PER_MEMBER * self.members.len() as u32);
        let fresh = || (Instant::now() + longest.mul_f64(rand::random()), BTreeMap::new());
        let (until, mut shards) = self.held.take().unwrap_or_else(fresh);
        shards.append(&mut batch.shards);
        let guard = &self.catalog.guard;
        let names_me =
            shards.values().flat_map(ShardConfig::members).any(|it| Some(&it.key) == guard.member.get());
        // A shard must not seem to have lost a member that it has long replaced.
        let has_removals = batch.members.values().any(Option::is_none);
        if *guard.is_bystander.borrow()
            && !shards.is_empty()
            && !names_me
            && !has_removals
            && Instant::now() < until
        {
            self.held = Some((until, shards));
        } else {
            batch.shards = shards;
        }
    }

    /// Returns once a listing is worth its cost: there are enough members or shards, or new members have stopped coming.
    async fn await_members(&self) -> Result<()> {
        let (mut last, mut pauses) = (0, 0);
        loop {
            let counts = [self.catalog.keys.members(), self.catalog.keys.shards()].map(Op::count_prefix);
            let counts = Vec::from_iter(self.catalog.submit(Txn::when([], counts, [])).await?.counts());
            let [members, 0] = counts[..] else { return Ok(()) };
            pauses = if std::mem::replace(&mut last, members) == members { pauses + 1 } else { 0 };
            let has_stalled = pauses >= STALLED_PAUSES && members as usize != self.members.len();
            if has_stalled || members >= self.awaited_members.into() {
                return Ok(());
            }
            let pause = LAST_RETRY.min(COUNT_PAUSE_PER_MEMBER * self.awaited_members);
            tokio::time::sleep(pause.mul_f64(rand::random_range(0.5..1.5))).await;
        }
    }

    async fn list(&mut self) -> Result<Update, Setback> {
        let patience = LISTING_PATIENCE_PER_MEMBER * self.awaited_members.max(self.members.len() as u32);
        let patient = Catalog { patience, ..self.catalog.clone() };
        let reply = patient.transact(vec![Op::get_prefix(self.catalog.keys.map())]).await?;
        self.held = None;
        let members = self.members.iter().map(|&key| (key, None)).collect();
        let drive_groups = self.stripes.iter().map(|&stripe| (stripe, deleted_by(reply.revision))).collect();
        let mut batch = Batch { members, drive_groups, ..Batch::default() };
        for record in &reply.records {
            batch.add(&self.catalog, record, false).map_err(Setback::Record)?;
        }
        if !batch.shards.is_empty()
            || batch.members.values().flatten().count() >= self.awaited_members as usize
        {
            self.awaited_members = 0;
        }
        Ok(self.deliver(batch, reply.revision).await)
    }

    async fn deliver(&mut self, mut batch: Batch, revision: i64) -> Update {
        let is_first = !std::mem::replace(&mut self.has_listed, true);
        self.seen = Some(revision);
        self.catalog.guard.observe(revision);
        // Shards that were held back come without one.
        self.signature = self.signature.max(batch.signature);
        if let Some(signature) = self.signature.filter(|_| self.catalog.guard.cluster().is_some()) {
            self.catalog.witness(signature);
            if !*self.catalog.guard.is_bystander.borrow() {
                self.catalog.want_note(signature.revision);
            }
            // Other changes have been noted by those who acknowledged them.
            if !batch.shards.is_empty() {
                let timeout = if is_first { FIRST_NOTE_TIMEOUT } else { NOTE_TIMEOUT };
                if self.catalog.await_note(signature.revision, timeout).await.is_err() && !is_first {
                    tracing::warn!("new tokens wait, because no node's disk has noted them");
                    // The members still pass, since a new one may have a disk that works. A listing brings the rest again.
                    (batch.shards, self.seen, self.changes) = (BTreeMap::new(), None, None);
                }
            }
        }
        self.rules.pages.append(&mut batch.tenant_pages);
        let rules = batch.rules.map(|record| {
            self.rules.record = record;
            self.rules.whole()
        });
        let mut update = Update { shards: batch.shards.into_values().collect(), rules, ..Update::default() };
        for (stripe, group) in &batch.drive_groups {
            match group.holders.is_empty() {
                true => self.stripes.remove(stripe),
                false => self.stripes.insert(*stripe),
            };
        }
        update.drive_groups = batch.drive_groups;
        for (key, member) in batch.members {
            if let Some(member) = member {
                self.members.insert(key);
                update.members.push(member);
            } else {
                self.members.remove(&key);
                update.forgotten.push(key);
            }
        }
        update
    }
}

#[derive(Default)]
struct Batch {
    members: BTreeMap<NodeKey, Option<Member>>,
    shards: BTreeMap<ShardId, ShardConfig>,
    drive_groups: BTreeMap<Stripe, DriveGroup>,
    rules: Option<Rules>,
    tenant_pages: BTreeMap<u8, Rules>,
    signature: Option<Signature>,
}

impl Batch {
    fn add(&mut self, catalog: &Catalog, record: &KeyValue, deleted: bool) -> Result<()> {
        match (catalog.keys.parse(&record.key), deleted) {
            (Some(MapKey::Member(key)), true) => _ = self.members.insert(key, None),
            (Some(MapKey::DriveGroup(stripe)), true) => {
                self.drive_groups.insert(stripe, deleted_by(record.mod_revision));
            }
            (_, true) => {}
            (Some(MapKey::Member(key)), _) => _ = self.members.insert(key, Some(decode(record)?)),
            (Some(MapKey::Shard), _) => {
                let config: ShardConfig = decode(record)?;
                self.shards.insert(config.shard, config);
            }
            (Some(MapKey::DriveGroup(stripe)), _) => _ = self.drive_groups.insert(stripe, group_in(record)?),
            (Some(MapKey::Rules), _) => self.rules = Some(decode(record)?),
            (Some(MapKey::TenantPage(page)), _) => _ = self.tenant_pages.insert(page, decode(record)?),
            (Some(MapKey::Writer), _) => self.signature = Some(Signature::of(record)?),
            (None, _) => return Err(unreadable(record, Unreadable::LaterField)),
        }
        Ok(())
    }
}

/// Why a [`Follower`] has no news.
enum Setback {
    Store(CatalogError),
    Record(CatalogError),
}

impl From<CatalogError> for Setback {
    fn from(error: CatalogError) -> Self {
        Self::Store(error)
    }
}
