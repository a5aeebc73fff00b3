//! The disk tier: the drives of all hosts keep each chunk, so that eviction from memory costs a read and not a
//! recomputation. [`tensorkeel_protocol::disk`] decides, and [`tensorkeel_disk`] keeps one host's files.
//!
//! | as | a node has | which |
//! |---|---|---|
//! | a writer | `writer`, `states`, `backfill`, `audit` | write what is appended here or what others have left unwritten, and see that it is there before memory evicts it |
//! | a holder | `holder`, `marks`, `planning`, `reconciler` | keep fragments while they are listed, keep their groups' records right, and make the fragments match those |
//! | a shard's owner | `listings` | tells holders what is listed |
//! | a reader | `reader`, `manifests`, `renewals` | bring chunks back, say what they hold, or that memory has served them. None needs drives of its own |
//!
//! They share `encoding`, the `groups` that say where fragments belong, the `departed` that may have more,
//! the `locator` that finds them, and the `placer` and `exchange` that move them.
//! Drives and streams are used only on blocking threads.

mod ages;
mod audit;
mod backfill;
mod departed;
mod encoding;
mod exchange;
mod groups;
mod holder;
pub(crate) mod label;
mod listings;
mod locator;
mod manifests;
mod marks;
mod own;
mod parity;
mod placer;
mod planning;
mod reader;
mod reconciler;
mod renewals;
mod small_writes;
mod states;
mod wire;
mod writer;

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::PathBuf;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::join;
use tensorkeel_catalog::{Catalog, Joined};
use tensorkeel_core::engine::DiskStatus;
use tensorkeel_core::{
    BlockInfo, ChunkId, ChunkRef, DriveGroup, Namespace, NodeId, SessionId, Slot, Stamp, Stripe,
};
use tensorkeel_disk::{DirHistory, Drives, Options};
use tensorkeel_packing::Codes;
use tensorkeel_protocol::Time;
use tensorkeel_protocol::disk::{
    Claim, Goal, Inventory, Locations, RecordKey, Reference, layout_of, stripe_of,
};
use tensorkeel_transport::Transport;
use tokio::sync::oneshot;
use tokio::task::{spawn_local, yield_now};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use self::audit::Audit;
use self::backfill::Backfill;
use self::departed::Departed;
use self::exchange::Exchange;
use self::groups::Groups;
use self::holder::Holder;
use self::locator::{Locator, Scope};
use self::marks::Marks;
pub(super) use self::own::{Complement, Held, OwnFragment, OwnFragments};
use self::placer::Placer;
use self::planning::Planning;
use self::reader::Reader;
use self::reconciler::{Progress, Reconciler};
use self::renewals::Renewals;
use self::small_writes::SmallWrites;
use self::states::States;
use self::wire::Count;
use self::writer::Writer;
use super::Memory;
use super::blocking::spawn_blocking;
use super::promises::Promises;
use crate::clock::Clock;
use crate::directory::Directory;
use crate::{CacheDisk, Config};

/// How often idle buffers are freed and drives looked after.
const UPKEEP_INTERVAL: Duration = Duration::from_secs(1);
const CLEAR_INTERVAL: Duration = Duration::from_secs(60);
const FLUSH_POLL: Duration = Duration::from_millis(5);
/// A stop waits no longer for what is yet to be written.
const FLUSH_TIME: Duration = Duration::from_secs(20);
const CLOSE_TIME: Duration = Duration::from_secs(2);
/// Writing a copy of this size costs hardly more than asking whether the drives have it, which at first they rarely do.
const MAX_UNSOUGHT_BYTES: u32 = 16 << 10;

/// This node's part in the disk tier.
pub(crate) struct Disks {
    has_drives: bool,
    is_transient: bool,
    /// Whether a chunk is meant to outlast a host.
    has_parity: bool,
    /// A quota of memory allows this many times as much on the drives.
    quota_factor: f64,
    is_closing: Cell<bool>,
    merged_bytes: Cell<u64>,
    /// No directory that the cache has left is known to have a file of it.
    has_cleared_former: Cell<bool>,
    history: DirHistory,
    holder: Arc<Holder>,
    exchange: Exchange,
    locator: Rc<Locator>,
    writer: Rc<Writer>,
    backfill: Rc<Backfill>,
    states: Rc<States>,
    reader: Rc<Reader>,
    renewals: Rc<Renewals>,
    groups: Rc<Groups>,
    departed: Departed,
    placer: Rc<Placer>,
    progress: Rc<Progress>,
}

impl Disks {
    pub(super) fn start(
        config: &Config,
        (&Joined { cluster, packs_fp8, .. }, catalog): (&Joined, &Catalog),
        clock: Clock,
        transport: &Transport,
        directory: Rc<Directory>,
        memory: Rc<Memory>,
        promises: Rc<Promises>,
    ) -> io::Result<Rc<Self>> {
        let (Transport { links, streams }, own, layout) =
            (transport.clone(), config.cache_disk.as_ref(), config.cache_stripe.unwrap_or_default());
        let me = links.id();
        let owner = (u128::from(cluster.0) << u64::BITS | u128::from(me.key.0)).to_le_bytes();
        let key = own.map_or(Ok(None), |own| own.key())?;
        let options = own.map(|own| Options {
            dirs: own.dirs.clone(),
            capacity_bytes: own.capacity_bytes,
            bytes_per_s: own.bytes_per_s,
            owner,
            key,
        });
        let holder = Holder::start(clock, options)?;
        let exchange = Exchange::start(me, holder.clone(), streams);
        let codes = if packs_fp8 { Codes::All } else { Codes::Bf16 };
        let groups =
            Groups::new(me, clock, codes, config.cache_stripe, config.upkeep.repair_after, directory.clone());
        let small_writes = SmallWrites::start(links.clone(), holder.clone());
        let placer = Placer::new(exchange.clone(), small_writes, links.clone(), groups.clone());
        let locator = Locator::start(
            clock,
            groups.clone(),
            placer.clone(),
            links.clone(),
            directory.clone(),
            holder.clone(),
        );
        let reader = Reader::start(&links, promises, locator.clone(), exchange.clone());
        let mark_calls = listings::serve(clock, links, directory.clone());
        let budget = own.and_then(|own| own.write_budget_bytes_per_s);
        holder.set_budget(budget);
        let writer = Writer::start(clock, layout, budget, memory.clone(), groups.clone(), placer.clone());
        Audit::start(memory.clone(), locator.clone());
        let renewals = Renewals::start(memory.clone(), locator.clone(), holder.clone());
        let states = States::start(memory.clone(), writer.clone());
        let backfill = Backfill::start(memory, locator.clone(), writer.clone());
        let this = Rc::new(Self {
            has_drives: own.is_some(),
            is_transient: config.transient,
            has_parity: layout.has_parity(),
            quota_factor: own.map_or(0.0, |own| own.capacity_bytes as f64 / config.memory_bytes as f64),
            is_closing: Cell::new(false),
            merged_bytes: Cell::new(0),
            has_cleared_former: Cell::new(false),
            history: DirHistory {
                list: config.data_dir.join("cache-dirs"),
                unlisted: [&[config.data_dir.join(CacheDisk::DEFAULT_DIR)], &config.idle_cache_dirs[..]]
                    .concat(),
                dirs: own.map_or_else(Vec::new, |own| own.dirs.clone()),
                owner,
            },
            holder: holder.clone(),
            exchange: exchange.clone(),
            locator: locator.clone(),
            writer,
            backfill,
            states,
            reader,
            renewals,
            groups: groups.clone(),
            departed: Departed::new(catalog.clone(), groups.clone()),
            placer: placer.clone(),
            progress: Rc::default(),
        });
        spawn_local(this.clone().clear_former());
        if own.is_some() || config.transient {
            let planning = Planning {
                catalog: catalog.clone(),
                groups: groups.clone(),
                holder: holder.clone(),
                locator: locator.clone(),
            };
            let disks = this.clone();
            spawn_local(async move {
                let mut changed = disks.groups.changed.subscribe();
                while !disks.is_writer() {
                    disks.groups.until_next_look(&mut changed).await;
                }
                planning.run().await;
            });
        }
        if own.is_some() {
            let marks = Marks::start(me, clock, directory, holder.clone(), mark_calls);
            let progress = this.progress.clone();
            spawn_local(Reconciler { groups, holder, exchange, locator, placer, marks, progress }.run());
            spawn_local(this.clone().shrink());
            spawn_local(this.clone().run_upkeep());
        }
        Ok(this)
    }

    pub(super) fn own_fragments(&self) -> OwnFragments {
        OwnFragments::new(self.holder.clone(), self.groups.codes)
    }

    /// The stripe for chunks of `bytes` in all that are about to be appended after one of `last`, if they are to be written.
    ///
    /// `follows_disk` is as for [`WriteQueue::admit`](tensorkeel_protocol::disk::WriteQueue::admit).
    pub(crate) fn choose_stripe(
        &self,
        bytes: u64,
        follows_disk: Option<bool>,
        last: Option<Stripe>,
    ) -> Option<Stripe> {
        let last = last.filter(|it| self.writer.has_batch_for(bytes, *it));
        (self.is_writer() && bytes > 0 && (self.has_budget() || self.writer.accepts(bytes, follows_disk)))
            .then(|| self.groups.choose(last, &|it| self.placer.is_usable(it)))
    }

    /// Whether any holder of `stripe` may take a write now.
    pub(crate) fn takes_writes(&self, stripe: Stripe) -> bool {
        self.groups.of(stripe).holders.iter().any(|it| self.placer.is_usable(self.groups.life(*it)))
    }

    /// The metadata store has told of these groups.
    pub(crate) fn learn_groups(&self, groups: BTreeMap<Stripe, DriveGroup>) {
        groups.into_iter().for_each(|(stripe, group)| self.groups.learn(stripe, group));
    }

    /// A commit has put `chunks` in place of whatever `session` had from position `at` on. Those with a stripe are written,
    /// unless there [is a budget](Self::has_budget).
    pub(crate) fn appended(&self, session: &SessionId, stamp: Stamp, at: u32, chunks: &[ChunkRef]) {
        self.cut(session, stamp, at);
        let lasting = self.states.keep_from(striped(session, stamp, at, chunks));
        if !self.has_budget() {
            self.writer.push(lasting);
        }
    }

    /// If so, appended chunks are written only by [`Self::write_within_budget`].
    pub(crate) fn has_budget(&self) -> bool {
        self.writer.has_budget()
    }

    /// See [`Writer::push_within_budget`].
    pub(crate) fn write_within_budget(
        &self,
        chunks: Vec<(ChunkRef, Reference, u64)>,
        bytes: u64,
        new_bytes: u64,
    ) {
        self.writer.push_within_budget(chunks, bytes, new_bytes);
    }

    /// How much of each session's end the budget leaves unwritten now, in `stripe`.
    pub(crate) fn end_bytes(&self, stripe: Option<Stripe>) -> u64 {
        self.writer.end_bytes(stripe)
    }

    /// Holds up the engine that has just appended `chunks`, if the drives are far behind. It leaves half of its time.
    pub(crate) async fn throttle(&self, chunks: &[ChunkRef], deadline: Instant) {
        let bytes = chunks
            .iter()
            .filter(|it| it.stripe.is_some() && !it.is_state)
            .map(|it| u64::from(it.bytes))
            .sum();
        if bytes > 0 {
            let now = Instant::now();
            self.writer.throttle(bytes, now + deadline.saturating_duration_since(now) / 2).await;
        }
    }

    /// As of `stamp`, `session` lists `chunks` from position `at` on. They were appended earlier, perhaps to another session.
    pub(crate) fn inherited(&self, session: &SessionId, stamp: Stamp, at: u32, chunks: &[ChunkRef]) {
        self.backfill.inherit(session, striped(session, stamp, at, chunks));
    }

    /// Writes `chunks` of `session`, which are in memory, unless the drives have them or somebody else writes them soon.
    pub(crate) fn backfill(&self, session: &SessionId, chunks: Vec<(ChunkRef, Reference)>, is_use: bool) {
        // No turn is about to replace the state of a session that is not in use.
        self.backfill.push(session, if is_use { self.states.keep_from(chunks) } else { chunks }, is_use);
    }

    /// The copy of `session` has changed, or has gone. It `lists` some chunks as the state at its end.
    pub(crate) fn copy_changed(&self, session: &SessionId, lists: impl Fn(ChunkId) -> bool) {
        self.states.write_unlisted(session, lists);
    }

    /// Writes `copy`, which is in memory, unless the drives have it. Returns whether it then outlasts as many losses as `original`.
    ///
    /// They keep it for as long as the session lists either. It counts as continuing blocks that are on the drives.
    pub(crate) async fn secure(
        &self,
        copy: ChunkRef,
        original: ChunkRef,
        reference: Reference,
        is_repeat: bool,
    ) -> bool {
        let claim = claim_in_place_of(original, &reference);
        let is_there = async || {
            self.writer.until(|| !self.writer.is_queued(copy.id)).await;
            let found = self.locator.find(&[copy, original], Goal::Whole, Scope::Claiming(claim)).await;
            let layout = copy.stripe.and_then(|stripe| layout_of(&self.locator.groups.of(stripe)));
            // A holder that only this node cannot hear may have more of the original.
            let topology = self.locator.groups.topology();
            let is_away = |node: &NodeId| {
                topology.is_deposed(*node) || topology.member(node.key).is_none_or(|it| it.stopping)
            };
            found.locations[0].surplus().is_some_and(|surplus| {
                Some(surplus) >= layout.map(|it| it.parity())
                    || found.unheard.iter().all(is_away) && Some(surplus) >= found.locations[1].surplus()
            })
        };
        if (is_repeat || copy.bytes > MAX_UNSOUGHT_BYTES) && is_there().await {
            return true;
        }
        if !self.writer.is_queued(copy.id)
            && self.writer.admit(copy.bytes.into(), copy.stripe)
            && self.writer.write_now(copy, reference, claim).await
        {
            return true;
        }
        self.writer.hurry(copy.id).await;
        is_there().await
    }

    /// See [`Writer::has_slack_for`].
    pub(crate) fn has_slack_for(&self, stripe: Option<Stripe>) -> bool {
        self.is_writer() && stripe.is_some_and(|it| self.writer.has_slack_for(it))
    }

    /// As [`Self::secure`], for a merged chunk. It takes only slack, and succeeds only with all of its parity.
    pub(crate) async fn secure_merged(
        &self,
        copy: ChunkRef,
        original: ChunkRef,
        reference: Reference,
    ) -> bool {
        let claim = Claim { is_merge: true, ..claim_in_place_of(original, &reference) };
        if !self.has_slack_for(copy.stripe) || !self.writer.admit(copy.bytes.into(), copy.stripe) {
            return false;
        }
        self.merged_bytes.update(|bytes| bytes + u64::from(copy.bytes));
        self.writer.write_now(copy, reference, claim).await
    }

    /// `session` has been pinned, and lists `chunks`. Their holders would otherwise hear of that only with their next marks.
    ///
    /// It waits for those that are not silent, for up to half of the time that is left.
    pub(crate) async fn pinned(&self, session: &SessionId, chunks: &[ChunkRef], deadline: Instant) {
        let (chunks, claim) =
            (chunks.to_vec(), Claim { is_pinned: true, ..Claim::of(RecordKey::of(session)) });
        let (locator, writer) = (self.locator.clone(), self.writer.clone());
        let queued = Vec::from_iter(chunks.iter().map(|chunk| chunk.id).filter(|id| writer.is_queued(*id)));
        let (tell, told) = oneshot::channel();
        spawn_local(async move {
            locator.find(&chunks, Goal::Census, Scope::Claiming(claim)).await;
            _ = tell.send(());
            // A write that has begun does not carry the pin, and its holder may not have had the chunk yet.
            if !queued.is_empty() {
                writer.until(|| !queued.iter().any(|id| writer.is_queued(*id))).await;
                locator.find(&chunks, Goal::Census, Scope::Claiming(claim)).await;
            }
        });
        drop(timeout(deadline.saturating_duration_since(Instant::now()) / 2, told).await);
    }

    /// As of a commit, `session` has kept only its first `blocks` blocks. The others are not written any more.
    pub(crate) fn cut(&self, session: &SessionId, as_of: Stamp, blocks: u32) {
        self.writer.cut(session, as_of, blocks);
        self.backfill.cut(session, as_of, blocks);
        self.states.cut(session, as_of, blocks);
    }

    /// The blocks of each of `chunks` that could be read now.
    pub(crate) async fn describe(&self, chunks: &[ChunkRef]) -> Vec<Option<Arc<[BlockInfo]>>> {
        let found = self.locator.find(chunks, Goal::Readable, Scope::Patient).await;
        manifests::read(&self.exchange, chunks, &found.locations).await
    }

    /// The same for a hint, which is not worth waiting for holders that are starting.
    pub(super) async fn describe_near(&self, chunks: &[ChunkRef]) -> Vec<Option<Arc<[BlockInfo]>>> {
        let found = self.locator.find(chunks, Goal::Readable, Scope::Quick).await;
        manifests::read(&self.exchange, chunks, &found.locations).await
    }

    /// Whether any of `chunks` could be read, before a record is freed for having none. A member that is away may have some, unless it is `excused`.
    pub(crate) async fn may_have_any_of(&self, chunks: &[ChunkRef], excused: &[NodeId]) -> bool {
        let scope = Scope::Remains { excused, count: Count::All };
        self.may_remain(chunks, scope).await
    }

    /// The same, leaving out those that several records list, of which one has been used `within` this time.
    pub(crate) async fn may_have_any_unless_used(
        &self,
        chunks: &[ChunkRef],
        within: Duration,
        excused: &[NodeId],
    ) -> bool {
        let scope = Scope::Remains {
            excused,
            count: if within.is_zero() { Count::All } else { Count::UnlessUsed(within) },
        };
        self.may_remain(chunks, scope).await
    }

    async fn may_remain(&self, chunks: &[ChunkRef], scope: Scope<'_>) -> bool {
        let found = self.locator.find(chunks, Goal::Readable, scope).await;
        !found.is_surely_lost || self.departed.may_complete(&found.locations).await
    }

    /// Whether so many hosts have expired that they may restore one of `chunks` without any member.
    pub(crate) async fn may_be_on_departed(&self, chunks: &[ChunkRef]) -> bool {
        self.departed.may_restore(chunks).await
    }

    /// The slots of the records of which this node's drives have evicted something since the last call.
    pub(crate) fn take_evicted(&self) -> BTreeSet<Slot> {
        self.holder.change(Inventory::take_evicted)
    }

    /// Those of `chunks` that their groups could not restore now, or that have no stripe.
    pub(crate) async fn lacking(&self, chunks: &[ChunkRef]) -> Vec<ChunkRef> {
        self.look_up(chunks).await.0
    }

    /// The same, or `None` if a silent holder may have them.
    pub(crate) async fn lost(&self, chunks: &[ChunkRef]) -> Option<Vec<ChunkRef>> {
        let (lacking, have_all_answered) = self.look_up(chunks).await;
        (lacking.is_empty() || have_all_answered).then_some(lacking)
    }

    async fn look_up(&self, chunks: &[ChunkRef]) -> (Vec<ChunkRef>, bool) {
        let found = self.locator.find(chunks, Goal::Readable, Scope::Quick).await;
        let lacking = chunks.iter().zip(found.locations).filter(|(_, it)| !it.is_readable());
        (lacking.map(|(chunk, _)| *chunk).collect(), found.unheard.is_empty())
    }

    /// Those of `chunks` whose holders may have lost something since `then`.
    pub(crate) fn doubtful_since(&self, chunks: &[ChunkRef], then: Time) -> Vec<ChunkRef> {
        let runs = chunks.chunk_by(|one, next| one.stripe == next.stripe);
        let is_intact =
            |run: &&[ChunkRef]| run[0].stripe.is_some_and(|it| self.groups.is_intact_since(it, then));
        runs.filter(|run| !is_intact(run)).flatten().copied().collect()
    }

    /// See [`Locator::seem_to_have`].
    pub(crate) async fn seem_to_have(&self, chunks: &[ChunkRef]) -> Option<Time> {
        self.locator.seem_to_have(chunks).await
    }

    /// Who holds what of each of `chunks`.
    pub(crate) async fn locate(&self, chunks: &[ChunkRef]) -> Vec<Locations> {
        self.locator.find(chunks, Goal::Whole, Scope::Patient).await.locations
    }

    /// Every namespace that has fragments here, with their size.
    pub(crate) fn namespaces(&self) -> Vec<(Namespace, u64)> {
        self.holder.look(|inventory| inventory.namespaces().cloned().collect())
    }

    /// Erases the fragments of the namespaces that `scope` contains, without waiting for the marks.
    ///
    /// That takes a while, and ends early unless it `is_due` throughout.
    pub(crate) async fn erase_within(&self, scope: &Namespace, is_due: impl Fn() -> bool) {
        let mut last = None;
        while is_due()
            && let next @ Some(_) = self.holder.change(|it| it.clear_within(scope, last))
        {
            last = next;
            yield_now().await;
        }
    }

    /// The same once the drives are open. Returns whether they have erased those by `until`, or are at it without a fault.
    pub(crate) async fn purge(&self, scope: &Namespace, is_due: impl Fn() -> bool, until: Instant) -> bool {
        let is_known = || self.has_cleared_former.get() && (!self.has_drives || self.holder.has_found_all());
        while !is_known() && Instant::now() < until {
            sleep(FLUSH_POLL).await;
        }
        self.erase_within(scope, is_due).await;
        let Some(drives) = self.holder.drives() else { return is_known() && !self.has_drives };
        let (was_known, holder) = (is_known(), self.holder.clone());
        // Only a try shows whether a drive takes writes. One that hangs would keep the thread.
        if drives.hung_drives() == 0 {
            let erase = spawn_blocking(move || holder.drives().map_or(Ok(()), Drives::erase_removed));
            if let Ok(outcome) = timeout_at(until, erase).await {
                return was_known && outcome.flatten().is_ok() && !drives.cannot_erase();
            }
        }
        was_known && !drives.cannot_erase()
    }

    /// The cache's former folders that may still have blocks, after another try at them. `None` if that is unknown.
    pub(crate) async fn unreached_folders(&self, until: Instant) -> Option<Vec<PathBuf>> {
        let unreached = async || {
            let history = self.history.clone();
            timeout_at(until, spawn_blocking(move || history.unreached())).await.ok()?.ok()?.ok()
        };
        let (before, history) = (unreached().await?, self.history.clone());
        if before.is_empty() || !self.has_cleared_former.get() {
            return Some(before);
        }
        drop(timeout_at(until, spawn_blocking(move || history.clear_former())).await);
        unreached().await.or(Some(before))
    }

    /// Each of `quotas` is a share of memory, and allows the same share of the drives.
    pub(super) fn set_quotas(&self, quotas: &BTreeMap<Namespace, u64>, of_tenants: BTreeMap<Namespace, u64>) {
        let share =
            |(name, bytes): (&Namespace, &u64)| (name.clone(), (*bytes as f64 * self.quota_factor) as u64);
        self.holder.set_quotas(quotas.iter().map(share).chain(of_tenants).collect());
    }

    /// The size of the chunks that are being read and have yet to be given memory.
    pub(super) fn incoming_bytes(&self) -> u64 {
        self.reader.incoming_bytes()
    }

    /// See [`Groups::shares`].
    pub(crate) fn shares(&self, chunks: &[ChunkRef]) -> BTreeMap<tensorkeel_core::NodeKey, u64> {
        self.groups.shares(chunks)
    }

    pub(crate) fn status(&self) -> DiskStatus {
        let usage = self.holder.usage();
        DiskStatus {
            capacity_bytes: usage.capacity_bytes,
            used_bytes: usage.used_bytes,
            erasing_bytes: usage.erasing_bytes,
            fragments: self.holder.look(Inventory::fragment_count) as u64,
            chunks_lacking_parity: self.progress.lacking_parity.get(),
            queued_bytes: self.writer.queued_bytes(),
            unwritten_bytes: self.writer.unwritten_bytes(),
            restored_bytes: self.reader.restored_bytes(),
            merged_bytes: self.merged_bytes.get(),
            errors: usage.errors,
            failed_drives: usage.failed_drives,
            slow_drives: usage.slow_drives,
        }
    }

    /// Whether it is known by now what is on this node's drives.
    pub(crate) fn is_open(&self) -> bool {
        self.holder.is_open()
    }

    /// The same, the directory has confirmed that, its own group has been recorded, and it [has caught up](Progress::has_caught_up).
    pub(crate) fn is_ready(&self) -> bool {
        let has_group = self.groups.recorded(stripe_of(self.groups.me.key)).is_some();
        self.is_open()
            && self.holder.is_confirmed.load(Ordering::Relaxed)
            && (!self.has_drives || has_group && self.progress.has_caught_up(&self.groups, &self.holder))
    }

    /// Whether this node writes to the cluster's drives. It does even if its own have failed, and a transient one needs none.
    pub(crate) fn is_writer(&self) -> bool {
        self.has_drives || self.is_transient && self.groups.are_any_recorded()
    }

    /// Whether this node was given no drives, or none of them can be opened or works.
    pub(crate) fn is_driveless(&self) -> bool {
        self.holder.is_open() && self.holder.drives().is_none_or(Drives::have_all_failed)
    }

    /// `hear` is told of the bytes that were to be written for a session, and that no other host's drives have taken.
    pub(crate) fn on_exposed(&self, hear: impl Fn(&SessionId, u64) + 'static) {
        self.writer.on_exposed(Box::new(hear));
    }

    /// How many chunks this node has yet to write, or to see on the drives.
    pub(crate) fn unwritten_chunks(&self) -> u64 {
        (self.writer.queued_chunks() + self.backfill.chunks()) as u64
    }

    /// Until it is undone, this node's drain makes the others evict, and gives up what none of them could ever take.
    pub(crate) fn accept_evictions(&self) {
        self.progress.accepts_evictions.set(true);
    }

    /// Why this node's drain cannot hand over its fragments.
    pub(crate) fn obstacle(&self) -> Option<&'static str> {
        self.progress.obstacle.get()
    }

    /// All that has been written to this node's drives, and read from them.
    pub(crate) fn written_and_read_bytes(&self) -> (u64, u64) {
        let usage = self.holder.usage();
        (usage.written_bytes, usage.read_bytes)
    }

    /// The last thing that a node does: it writes all that waits, and all that engines append until it has left.
    /// Its own drives stay open for the `others`' last writes.
    pub(crate) async fn close_after(
        &self,
        leave: impl Future<Output = ()>,
        others: impl Future<Output = ()>,
    ) {
        let (holder, deadline) = (self.holder.clone(), Instant::now() + FLUSH_TIME);
        // Holders that stop at the same time are still there at first.
        self.writer.flush();
        self.states.write_all();
        // That report is not waited for, and ends with the node.
        let renewals = self.renewals.clone();
        spawn_local(async move { renewals.report(true).await });
        leave.await;
        self.is_closing.set(true);
        drop(timeout_at(deadline.max(Instant::now() + CLOSE_TIME), join(self.flushed(), others)).await);
        drop(timeout(CLOSE_TIME, spawn_blocking(move || holder.close())).await);
    }

    /// The drives of other hosts are about to close. Returns whether this node may yet write to them.
    pub(crate) fn write_all(&self, is_leaving: bool) -> bool {
        self.states.write_all();
        self.unwritten_chunks() > 0 || is_leaving && self.is_writer()
    }

    /// Whether every holder of one of this node's groups is stopping.
    pub(crate) fn ends_a_group(&self) -> bool {
        let stops = |key: &_| {
            *key == self.groups.me.key || self.groups.topology().member(*key).is_none_or(|it| it.stopping)
        };
        let mut groups = self.groups.concerns().into_iter().filter_map(|it| self.groups.recorded(it));
        groups.any(|it| it.holders.contains(&self.groups.me.key) && it.holders.iter().all(stops))
    }

    /// Before a stop, this node makes the copies that it left out while it was the only holder, as far as time allows.
    pub(crate) async fn caught_up(&self) {
        let catch_up = async {
            // What an earlier life owes shows only on its drives, and a pass sees only what has been written.
            while !self.holder.is_open() {
                sleep(FLUSH_POLL).await;
            }
            self.writer.settled().await;
            // A holder that failed a write may well take one now.
            self.placer.readmit(|_| true);
            self.progress.catch_up(&self.groups, &self.holder).await;
        };
        if self.has_drives && self.has_parity {
            drop(timeout(FLUSH_TIME, catch_up).await);
        }
    }

    /// Whether a chunk that is appended now may never be written, because the node is about to end.
    pub(crate) fn is_closing(&self) -> bool {
        self.is_closing.get()
    }

    async fn flushed(&self) {
        self.writer.flush();
        while self.writer.queued_bytes() > 0 || self.backfill.chunks() > 0 {
            sleep(FLUSH_POLL).await;
        }
    }

    async fn clear_former(self: Rc<Self>) {
        let clear = |history: DirHistory| spawn_blocking(move || history.clear_former());
        while let Err(error) = clear(self.history.clone()).await.flatten() {
            tracing::warn!(%error, "cannot clear the cache's former directories");
            sleep(CLEAR_INTERVAL).await;
        }
        self.has_cleared_former.set(true);
    }

    /// Runs until no record is on two drives, and no file is longer than its share.
    async fn shrink(self: Rc<Self>) {
        let is_shrinking = || self.holder.drives().is_some_and(Drives::is_shrinking);
        let has_duplicates = || self.holder.drives().is_some_and(Drives::has_duplicates);
        while !self.holder.has_found_all() || has_duplicates() || is_shrinking() {
            // Otherwise it would evict what is listed, and move what was freed.
            let is_due = is_shrinking() && self.holder.look(|it| !it.awaits_pins() && !it.awaits_shards());
            let (is_due, holder) = (is_due || has_duplicates(), self.holder.clone());
            if !is_due || !spawn_blocking(move || holder.shrink()).await.unwrap_or(false) {
                sleep(UPKEEP_INTERVAL).await;
            }
        }
    }

    async fn run_upkeep(self: Rc<Self>) {
        loop {
            self.groups.rest(UPKEEP_INTERVAL).await;
            self.holder.drives().inspect(|drives| drives.trim());
            self.exchange.buffers.trim();
            // That shows whether a drive gives only errors, and when it works again. One that hangs holds up no other.
            if self.holder.drives().is_some_and(Drives::needs_probe) {
                let holder = self.holder.clone();
                drop(spawn_blocking(move || holder.drives().map(Drives::probe)));
            }
        }
    }
}

/// Those of `chunks` that have a stripe, each with its reference. The first of all is at position `at`.
fn striped(session: &SessionId, stamp: Stamp, at: u32, chunks: &[ChunkRef]) -> Vec<(ChunkRef, Reference)> {
    Reference::to_each(session, stamp, at, chunks).filter(|(chunk, _)| chunk.stripe.is_some()).collect()
}

fn claim_in_place_of(original: ChunkRef, reference: &Reference) -> Claim {
    Claim { replaces: Some(original.id), ..Claim::of(RecordKey::of(&reference.session)) }
}
