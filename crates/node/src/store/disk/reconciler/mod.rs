//! Brings the chunks of which this node has fragments into line with their groups, in the background.
//! [`Target`] decides, and [`Passes`] says when.
//!
//! A pass goes through the marks, pinned and recent records first, and asks about many chunks at once. It asks the whole
//! group only about those whose lot falls to this node, or that the next holder lacks. Marks
//! are refreshed before its first write, so that nothing that was freed is written again. Chunks that have just been
//! used do without that, since a holder that is late would otherwise have every owner asked.

mod steps;

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::iter::successors;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::{join, join_all, ready};
use futures::stream::FuturesUnordered;
use tensorkeel_core::{ChunkRef, DriveGroup, Namespace, NodeId, Stripe};
use tensorkeel_protocol::Time;
use tensorkeel_protocol::disk::{
    Condition, Due, Fragment, Goal, Inventory, Locations, Maker, Outline, PING_INTERVAL, Passes, RECENT,
    RecordKey, Standing, Step, Stored, Tally, Target, Unsettled, Witness, Witnesses, by_lot, is_leaving,
    layout_of,
};
use tokio::sync::{OnceCell, Semaphore, watch};
use tokio::task::yield_now;
use tokio::time::{Instant, sleep};
use tracing::info;

use super::exchange::Exchange;
use super::groups::Groups;
use super::holder::Holder;
use super::locator::{Found, Locator, Scope};
use super::marks::Marks;
use super::placer::Placer;
use super::wire::{MAX_ITEMS, Message, Reason};

const MIN_WINDOW: usize = 2;
const MAX_WINDOW: usize = 16;
/// A *pack* is settled as one. Each chunk counts as its fragment here and this much more, so a pass begins with single ones.
const MIN_PACK_BYTES: u64 = 1 << 10;
const MAX_PACK_BYTES: u64 = 256 << 10;
/// A chunk that is being cut anew takes room for two forms. No further one begins once their fragments here are one part in this many of the drives.
const DOUBLED_DIVISOR: u64 = 256;
/// A pack that has taken no longer allows one of twice its size.
const QUICK_PACK: Duration = Duration::from_millis(200);
/// Packs that are under way together share a slow drive, and might all time out. One that takes this long narrows the window, and the packs.
const SLOW_PACK: Duration = READ_TIMEOUT.checked_div(4).expect("that is not zero");
/// A pass has seen millions of chunks, and forgets so many before other tasks get their turn.
const FREED_AT_ONCE: usize = 1 << 14;
const READ_TIMEOUT: Duration = Duration::from_secs(10);
/// A start waits this long for the next copy.
const COPY_PATIENCE: Duration = READ_TIMEOUT;
const NO_ROOM: &str =
    "the other hosts' drives have no room: `drain --evict` has them evict their idlest sessions";
const NO_QUOTA: &str = "the other hosts' drives have no room within a namespace's quota: raise that, or `drain --evict` has them evict its idlest sessions";
const NO_DRIVES: &str = "no host that stays has drives: `drain --evict` gives up what is on this one's";

/// This node's passes.
pub(super) struct Reconciler {
    pub(super) groups: Rc<Groups>,
    pub(super) holder: Arc<Holder>,
    pub(super) exchange: Exchange,
    pub(super) locator: Rc<Locator>,
    pub(super) placer: Rc<Placer>,
    pub(super) marks: Rc<Marks>,
    pub(super) progress: Rc<Progress>,
}

/// What a start, a drain or a stop asks of the reconciler, and is told by it.
#[derive(Default)]
pub(super) struct Progress {
    pub(super) accepts_evictions: Cell<bool>,
    /// Why a drain's fragments have stayed, in this pass or the last.
    pub(super) obstacle: Cell<Option<&'static str>>,
    /// See [`Passes::lacking_parity`].
    pub(super) lacking_parity: Cell<u64>,
    /// Each stripe is here until a pass over it has ended that began later.
    pub(super) demanded: watch::Sender<BTreeSet<Stripe>>,
    /// When this life was first seen to lack what its mirrors have.
    behind_since: Cell<Option<Time>>,
    has_caught_up: Cell<bool>,
    /// When the marks were last asked for on behalf of a repair.
    refreshed_at: Cell<Option<Time>>,
}

struct Pass {
    /// The groups when it began.
    outlines: BTreeMap<Stripe, Outline>,
    /// When it next looks whether their nodes have changed. It is `None` once they have, which ends it early.
    next_look: Cell<Option<Instant>>,
    fresh_marks: OnceCell<()>,
    left: RefCell<Vec<Unsettled>>,
    /// Those that wait for the end of the repairs, since both fill the same new holders. It is `None` if they need not.
    moves: RefCell<Option<Vec<Kept>>>,
    /// Later chunks are no more recent, so a holder without room is not asked again for the same.
    refusals: RefCell<Vec<(NodeId, Option<Namespace>, Reason)>>,
    written: Cell<u64>,
    /// How many packs it settles at once.
    window: Cell<usize>,
    pack_bytes: Cell<u64>,
    writes: RefCell<BTreeMap<NodeId, Rc<Semaphore>>>,
}

/// A chunk of one stripe, with one of its fragments here for an example.
struct Kept {
    stored: Stored,
    record: RecordKey,
    own: Vec<Fragment>,
    /// See [`Unsettled::is_from_check`].
    is_from_check: bool,
    /// An earlier pass has left it.
    is_retry: bool,
    /// See [`Unsettled::lacks_parity`].
    lacks_parity: bool,
}

/// A chunk for which this node has a step to take.
type Open = (Kept, Locations, Rc<Survey>);

/// A group as it has just answered.
struct Survey {
    epoch: u64,
    /// Its holders are the record's. Only then may anything be erased.
    is_recorded: bool,
    target: Target,
    /// Those that have not answered are not in the pass's outline either, so their return makes the stripe due.
    is_complete: bool,
}

impl Reconciler {
    pub(super) async fn run(self) {
        let (mut passes, mut changed) = (Passes::default(), self.groups.changed.subscribe());
        // A loss must not wait for a long pass, and a host that comes and goes must not keep passes from ending.
        let mut uninterrupted = PING_INTERVAL;
        loop {
            let (began, outlines) = (self.groups.clock.now(), self.outlines());
            let demanded = self.progress.demanded.borrow().clone();
            demanded.iter().for_each(|it| passes.forget(*it));
            passes.revive(self.holder.change(Inventory::take_revived));
            passes.remind(self.locator.reminders.take());
            let (fresh_marks, left, refusals, written, writes) = Default::default();
            let next_look = Cell::new(Some(Instant::now() + uninterrupted));
            let pass = Pass {
                outlines,
                next_look,
                fresh_marks,
                left,
                moves: (!self.is_leaving()).then(Vec::new).into(),
                refusals,
                written,
                writes,
                window: MIN_WINDOW.into(),
                pack_bytes: MIN_PACK_BYTES.into(),
            };
            self.progress.accepts_evictions.update(|accepts| accepts && self.is_leaving());
            if self.is_leaving() && !pass.outlines.is_empty() {
                pass.outlines.keys().for_each(|it| passes.forget(*it));
                pass.fresh_marks.get_or_init(|| self.marks.refresh()).await;
            }
            let due = passes.due(began, &pass.outlines, || self.holder.change(Inventory::take_touched));
            let keep_counting = async {
                loop {
                    sleep(PING_INTERVAL).await;
                    self.progress.lacking_parity.set(passes.lacking_parity(&self.outlines()));
                }
            };
            tokio::select! {
                biased;
                () = self.walk(&due, &pass) => {}
                () = keep_counting => {}
            }
            let now = self.groups.clock.now();
            if pass.next_look.get().is_none() {
                passes.leave(now, &due, pass.left.take());
                uninterrupted *= 2;
                continue;
            }
            uninterrupted = PING_INTERVAL;
            self.progress.demanded.send_modify(|it| it.retain(|stripe| !demanded.contains(stripe)));
            self.progress.obstacle.set(self.obstacle(&pass));
            if let written @ 1.. = pass.written.get() {
                info!(written, took = ?now.since(began), "has moved fragments, or made lost ones again");
            }
            passes.ended(now, &due, pass.outlines.clone(), pass.left.take());
            self.progress.lacking_parity.set(passes.lacking_parity(&pass.outlines));
            self.groups.until_next_look(&mut changed).await;
        }
    }

    fn is_leaving(&self) -> bool {
        self.groups.topology().member(self.groups.me.key).is_some_and(is_leaving)
    }

    /// Those of the recorded groups of which this node has fragments.
    fn outlines(&self) -> BTreeMap<Stripe, Outline> {
        let (topology, health) = (self.groups.topology(), self.groups.health.borrow());
        let outline = |(stripe, Tally { fragments: own_fragments, .. })| {
            let group = self.groups.in_force(stripe)?;
            let reports = group.nodes().filter_map(|key| {
                let member = topology.member(key)?;
                let report = health.report_if_present(member.id)?;
                let tally = report.tallies.get(&stripe).copied().unwrap_or_default();
                Some(((member.id, report.losses, is_leaving(member)), tally))
            });
            let ((nodes, tallies), is_holder) =
                (reports.unzip(), group.holders.contains(&self.groups.me.key));
            let fragments_of = |key| {
                let report = health.report_if_present(topology.member(key)?.id)?;
                Some(report.tallies.get(&stripe).map_or(0, |it| it.fragments))
            };
            let fewest_fragments = group.holders.iter().copied().map(fragments_of).min().flatten();
            Some((
                stripe,
                Outline { epoch: group.epoch, nodes, tallies, is_holder, fewest_fragments, own_fragments },
            ))
        };
        self.holder.look(|it| it.tallies().clone()).into_iter().filter_map(outline).collect()
    }

    /// Why a drain cannot go on. If there is nowhere to go and the operator has accepted that, it gives up all fragments.
    fn obstacle(&self, pass: &Pass) -> Option<&'static str> {
        if !self.is_leaving() || self.holder.look(Inventory::fragment_count) == 0 {
            return None;
        }
        let topology = self.groups.topology();
        if topology.members().any(|it| !is_leaving(it) && self.groups.standing(it) != Standing::Driveless) {
            return pass
                .refusals
                .borrow()
                .first()
                .map(|(_, quota, _)| if quota.is_some() { NO_QUOTA } else { NO_ROOM });
        }
        if !self.progress.accepts_evictions.get() {
            return Some(NO_DRIVES);
        }
        self.holder.change(Inventory::clear);
        None
    }

    /// Whether the groups still have the nodes with which `pass` began, as far as it has looked.
    fn goes_on(&self, pass: &Pass) -> bool {
        if pass.next_look.get().is_some_and(|it| Instant::now() >= it) {
            let is_same = |(stripe, now)| pass.outlines.get(&stripe).is_none_or(|it| it.has_nodes_of(&now));
            pass.next_look
                .set(self.outlines().into_iter().all(is_same).then(|| Instant::now() + PING_INTERVAL));
        }
        pass.next_look.get().is_some()
    }

    async fn walk(&self, due: &Due, pass: &Pass) {
        let (mut seen, mut batch, mut doubtful) = (BTreeSet::new(), Vec::new(), Vec::new());
        for checks in Vec::from_iter(&due.checks).chunks(MAX_ITEMS) {
            let kept =
                checks.iter().flat_map(|(chunk, record)| self.kept_for(&Witness::of(**chunk, **record)));
            let kept = kept.map(|it| Kept { is_from_check: true, ..it });
            let mut doubtful = self.check(kept.collect(), pass).await;
            doubtful.sort_by_key(|it| it.stored.position);
            seen.extend(doubtful.iter().map(|it| (it.stored.stripe, it.stored.id.chunk, true)));
            let are_recent = due.are_checks_recent(self.groups.clock.now(), self.holder.last_repair());
            self.visit(doubtful, are_recent, pass).await;
            yield_now().await;
        }
        let retries = due.retries.iter().map(|it| (Witness::of(it.chunk, it.record), Some(it)));
        let mut witnesses = Witnesses::default();
        while !due.stripes.is_empty() && self.holder.look(|it| witnesses.gather(it)) {
            yield_now().await;
        }
        let all = (!due.stripes.is_empty()).then(|| {
            let after = |last: Option<&Witness>| self.holder.look(|it| it.witness_after(last));
            let rest = successors(after(None), move |last| after(Some(last)));
            witnesses.in_order().chain(rest)
        });
        let all = all.into_iter().flatten().take_while(|_| self.goes_on(pass)).map(|it| (it, None));
        for (witness, retry) in all.chain(retries) {
            for kept in self.kept_for(&witness) {
                let (stripe, is_from_check) = (kept.stored.stripe, retry.is_some_and(|it| it.is_from_check));
                let is_due = retry.map_or(due.stripes.contains(&stripe), |it| it.stripe == stripe);
                // A check and a pass choose different makers. If either stood in for the other, all nodes might wait.
                if is_due && seen.insert((stripe, kept.stored.id.chunk, is_from_check)) {
                    let lacks_parity = retry.is_some_and(|it| it.lacks_parity);
                    batch.push(Kept { is_from_check, is_retry: retry.is_some(), lacks_parity, ..kept });
                }
            }
            if batch.len() >= MAX_ITEMS {
                doubtful.extend(self.check(std::mem::take(&mut batch), pass).await);
            } else if retry.is_none() {
                yield_now().await;
            }
            if doubtful.len() >= MAX_ITEMS {
                self.visit(std::mem::take(&mut doubtful), false, pass).await;
            }
        }
        doubtful.extend(self.check(batch, pass).await);
        self.visit(doubtful, false, pass).await;
        let mut seen = seen.into_iter();
        while seen.nth(FREED_AT_ONCE).is_some() {
            yield_now().await;
        }
        let mut moves = pass.moves.take().into_iter().flatten().peekable();
        while moves.peek().is_some() {
            self.visit(moves.by_ref().take(MAX_ITEMS).collect(), false, pass).await;
        }
    }

    /// The chunks of `witness` in its order, each once for each of its stripes.
    fn kept_for(&self, witness: &Witness) -> Vec<Kept> {
        let mut all = Vec::<Kept>::new();
        for (stored, record) in self.holder.look(|inventory| inventory.kept_for(witness)) {
            let mut of_chunk = all.iter_mut().rev().take_while(|it| it.stored.id.chunk == stored.id.chunk);
            match of_chunk.find(|it| it.stored.stripe == stored.stripe) {
                Some(kept) if kept.own.contains(&stored.id.fragment) => {}
                Some(kept) => kept.own.push(stored.id.fragment),
                None => all.push(Kept {
                    own: vec![stored.id.fragment],
                    stored,
                    record,
                    is_from_check: false,
                    is_retry: false,
                    lacks_parity: false,
                }),
            }
        }
        all
    }

    /// Those of `chunks` for which this node may have a step to take, in their order.
    ///
    /// It has none if it and the next holder have just their own fragments, unless it is the first to whom the lot falls.
    async fn check(&self, chunks: Vec<Kept>, pass: &Pass) -> Vec<Kept> {
        // Most stripes have the same next holder, and questions that leave together wake it once.
        let each =
            by_stripe(chunks).into_iter().map(|(stripe, chunks)| self.check_stripe(stripe, chunks, pass));
        BTreeMap::from_iter(join_all(each).await.into_iter().flatten()).into_values().collect()
    }

    async fn check_stripe(
        &self,
        stripe: Stripe,
        mut chunks: Vec<(usize, Kept)>,
        pass: &Pass,
    ) -> Vec<(usize, Kept)> {
        let Some(group) = self.groups.in_force(stripe) else {
            chunks.retain(|(_, it)| it.is_retry || !it.is_from_check);
            return chunks;
        };
        let fragments = layout_of(&group).into_iter().flat_map(|it| it.fragments());
        let mut places = Vec::from_iter(group.holders.iter().map(|it| self.groups.life(*it)).zip(fragments));
        places.retain(|(node, _)| pass.expects(stripe, *node));
        let Some(own) = places.iter().position(|(node, _)| *node == self.groups.me) else { return chunks };
        let next = places[(own + 1) % places.len()];
        let (nodes, is_leaving) =
            (Vec::from_iter(group.nodes().map(|it| self.groups.life(it))), self.is_leaving());
        let is_first = |chunk| {
            by_lot(&nodes, chunk).find(|node| places.iter().any(|it| it.0 == *node)) == Some(self.groups.me)
        };
        let is_open = |(_, it): &mut (_, Kept)| {
            it.own != [places[own].1] || !it.is_from_check && (is_leaving || is_first(it.stored.id.chunk))
        };
        let mut open = Vec::from_iter(chunks.extract_if(.., is_open));
        // A check comes later than the next reports do, so the tallies count its chunks.
        if pass.outlines.get(&stripe).is_some_and(|it| it.are_even(self.groups.me, next.0)) {
            chunks.retain(|(_, it)| !it.is_from_check);
        }
        // Nothing is erased on this answer, so it may come from before the group's latest change.
        let found = self.ask(&group, None, &chunks, |node| node == next.0).await.locations;
        open.extend(chunks.into_iter().zip(found).filter(|(_, at)| !at.0.contains(&next)).map(|it| it.0));
        open
    }

    /// Settles `chunks` in their order, or leaves them for later.
    async fn visit(&self, chunks: Vec<Kept>, are_recent: bool, pass: &Pass) {
        let mut open = self.open_among(chunks, pass).await;
        if !open.is_empty() && !are_recent && !pass.fresh_marks.initialized() && !self.are_marks_recent() {
            self.progress.refreshed_at.set(Some(self.groups.clock.now()));
            // Meanwhile, writes that were under way end too.
            pass.fresh_marks.get_or_init(|| self.marks.refresh()).await;
            open = self.open_among(open.into_iter().map(|(kept, ..)| kept).collect(), pass).await;
        }
        if let Some(moves) = &mut *pass.moves.borrow_mut() {
            let is_move = |(kept, found, survey): &mut Open| {
                matches!(
                    survey.target.step(kept.maker(), &kept.own, found),
                    Step::Write { is_repair: false, .. }
                )
            };
            moves.extend(open.extract_if(.., is_move).map(|(kept, ..)| kept));
        }
        if self.is_leaving() {
            // A session's fragments all go to one host, which also reads each back. In any order, several share that work.
            open.sort_by_key(|(kept, ..)| kept.stored.id.chunk);
        }
        let (mut open, mut under_way) = (open.into_iter().peekable(), FuturesUnordered::new());
        let (mut doubled, most_doubled) = (0, self.holder.usage().capacity_bytes / DOUBLED_DIVISOR);
        loop {
            while under_way.len() < pass.window.get() && doubled <= most_doubled && open.peek().is_some() {
                let (mut pack, mut bytes, before) = (Vec::new(), 0, doubled);
                let size = |(kept, ..): &Open| u64::from(kept.stored.bytes) + MIN_PACK_BYTES;
                while let Some(next) = open.next_if(|it| {
                    bytes == 0 || bytes + size(it) <= pass.pack_bytes.get() && doubled <= most_doubled
                }) {
                    let (kept, _, survey) = &next;
                    if kept.own.iter().any(|it| it.needed() != survey.target.layout.data()) {
                        doubled += size(&next);
                    }
                    bytes += size(&next);
                    pack.extend(self.if_still_open(next, pass));
                }
                under_way.push(join(
                    ready((Instant::now(), pack.iter().map(size).sum(), doubled - before)),
                    self.settle(pack, pass),
                ));
            }
            let Some(((began, bytes, recut), ())) = under_way.next().await else { return };
            doubled -= recut;
            pass.pace(bytes, began.elapsed());
        }
    }

    /// A large cluster's passes share a refresh. After a wave of deaths all its holders make many, and each asks every owner.
    fn are_marks_recent(&self) -> bool {
        let is_recent = |at| self.groups.clock.now().since(at) <= RECENT;
        self.groups.topology().is_large() && self.progress.refreshed_at.get().is_some_and(is_recent)
    }

    /// A chunk may have been freed or evicted while it waited for the others.
    fn if_still_open(&self, (mut kept, found, survey): Open, pass: &Pass) -> Option<Open> {
        let mut now = self.kept_for(&Witness::of(kept.stored.id.chunk, kept.record)).into_iter();
        let Kept { own, .. } = now.find(|it| it.stored.stripe == kept.stored.stripe)?;
        kept.own.retain(|it| own.contains(it));
        if !self.goes_on(pass) {
            pass.leave(&kept);
            return None;
        }
        Some((kept, found, survey))
    }

    /// Those of `chunks` for which this node has a step to take now.
    async fn open_among(&self, chunks: Vec<Kept>, pass: &Pass) -> Vec<Open> {
        let survey = async |(stripe, chunks): (_, Vec<_>)| (self.survey(stripe, &chunks, pass).await, chunks);
        let (mut open, mut reminders) = (BTreeMap::new(), BTreeMap::<_, Vec<_>>::new());
        for (survey, chunks) in join_all(by_stripe(chunks).into_iter().map(survey)).await {
            let Some((survey, found)) = survey else {
                chunks.iter().for_each(|(_, kept)| pass.leave(kept));
                continue;
            };
            for ((at, mut kept), found) in chunks.into_iter().zip(found) {
                kept.lacks_parity = survey.target.lacks_parity(&found);
                match survey.target.step(kept.maker(), &kept.own, &found) {
                    Step::Rest if survey.is_complete => {}
                    Step::Wait
                        if survey.is_complete && survey.target.lacks_only_unable(&kept.own, &found) => {}
                    Step::Rest => pass.leave(&kept),
                    Step::Wait => {
                        pass.leave(&kept);
                        if let Some(maker) =
                            survey.target.awaited(kept.maker(), &found).filter(|_| kept.is_retry)
                        {
                            let reminder = (kept.stored.stripe, kept.stored.id.chunk, kept.is_from_check);
                            reminders.entry(maker).or_default().push(reminder);
                        }
                    }
                    Step::Write { .. } | Step::Erase(..) => {
                        _ = open.insert(at, (kept, found, survey.clone()))
                    }
                }
            }
        }
        for (maker, all) in reminders {
            all.chunks(MAX_ITEMS).for_each(|some| self.locator.tell(maker, &Message::Remind(some.into())));
        }
        open.into_values().collect()
    }

    async fn survey(
        &self,
        stripe: Stripe,
        chunks: &[(usize, Kept)],
        pass: &Pass,
    ) -> Option<(Rc<Survey>, Vec<Locations>)> {
        let me = self.groups.me;
        let group = self.groups.in_force(stripe).filter(|it| it.names(me.key) && self.goes_on(pass))?;
        let (layout, nodes) =
            (layout_of(&group)?, Vec::from_iter(group.nodes().map(|it| self.groups.life(it))));
        let Found { locations, unheard, .. } = self.ask(&group, Some(group.epoch), chunks, |_| true).await;
        let (is_heard, is_complete) =
            (!unheard.contains(&me), !unheard.iter().any(|it| pass.expects(stripe, *it)));
        let leaving = nodes.iter().filter(|it| self.groups.topology().member(it.key).is_some_and(is_leaving));
        let target = Target { me, layout, leaving: leaving.copied().collect(), nodes, unable: unheard };
        let is_recorded = self.groups.recorded(stripe).is_some_and(|it| it.holders == group.holders);
        is_heard
            .then(|| (Rc::new(Survey { epoch: group.epoch, is_recorded, target, is_complete }), locations))
    }

    /// Asks those of the group that are `wanted`, unless they are silent or starting.
    async fn ask(
        &self,
        group: &DriveGroup,
        epoch: Option<u64>,
        chunks: &[(usize, Kept)],
        wanted: impl Fn(NodeId) -> bool,
    ) -> Found {
        let answers = |node| {
            node == self.groups.me
                || self
                    .groups
                    .health
                    .borrow()
                    .report(node)
                    .is_some_and(|it| it.condition != Condition::Opening)
        };
        let away = Vec::from_iter(
            group.nodes().map(|it| self.groups.life(it)).filter(|it| !wanted(*it) || !answers(*it)),
        );
        let chunks = Vec::from_iter(chunks.iter().map(|(_, kept)| kept.listed()));
        self.locator.find(&chunks, Goal::Census, Scope::Survey { epoch, away: &away }).await
    }
}

/// Each with its place among all.
fn by_stripe(chunks: Vec<Kept>) -> BTreeMap<Stripe, Vec<(usize, Kept)>> {
    let mut by_stripe = BTreeMap::<_, Vec<_>>::new();
    chunks.into_iter().enumerate().for_each(|it| by_stripe.entry(it.1.stored.stripe).or_default().push(it));
    by_stripe
}

impl Progress {
    /// Whether this life has been given the chunks that the other holder of a pair had alone, or no more are coming.
    ///
    /// A rolling restart must not stop that one before. Its stop can wait for only a few copies.
    pub(super) fn has_caught_up(&self, groups: &Groups, holder: &Holder) -> bool {
        let is_behind = |stripe| {
            let group =
                groups.recorded(stripe).filter(|it| it.data == 1 && it.holders.contains(&groups.me.key))?;
            let [other] = Vec::from_iter(group.nodes().filter(|it| *it != groups.me.key))[..] else {
                return None;
            };
            let (standing, health) = (groups.standing_of(other)?, groups.health.borrow());
            let differs = |tally| holder.look(|it| it.tallies().get(&stripe) != Some(tally));
            match standing {
                Standing::Up(_) => health.report(groups.life(other))?.tallies.get(&stripe).map(differs),
                _ => Some(standing == Standing::Unknown),
            }
        };
        if !self.has_caught_up.get() && groups.concerns().into_iter().any(|it| is_behind(it) == Some(true)) {
            let now = groups.clock.now();
            let since = self.behind_since.get().unwrap_or(now);
            self.behind_since.set(Some(since));
            if now.since(since.max(holder.last_repair())) < COPY_PATIENCE {
                return false;
            }
        }
        self.has_caught_up.set(true);
        true
    }

    /// Before a stop, this node passes on the chunks that it has alone, if their other holders are there or about to be.
    pub(super) async fn catch_up(&self, groups: &Groups, holder: &Holder) {
        let with_copies = |it: &Inventory| {
            BTreeSet::from_iter(it.tallies().iter().filter(|(_, it)| it.whole_copies > 0).map(|(it, _)| *it))
        };
        let (stripes, began) = (holder.look(with_copies), Instant::now());
        let is_expected = |key| {
            let is_stopping = groups.topology().member(key).is_none_or(|it| it.stopping);
            _ = groups.standing_of(key);
            let condition = groups.health.borrow().report(groups.life(key)).map(|it| it.condition);
            // One that is silent may have returned since the last ping.
            !is_stopping
                && condition.map_or(began.elapsed() < 2 * PING_INTERVAL, |it| it == Condition::Opening)
        };
        while stripes.iter().any(|it| groups.of(*it).holders.iter().copied().any(is_expected)) {
            sleep(PING_INTERVAL / 20).await;
        }
        self.demanded.send_replace(stripes);
        groups.changed.send_replace(());
        drop(self.demanded.subscribe().wait_for(BTreeSet::is_empty).await);
    }
}

impl Pass {
    /// A pack of `bytes` has been settled.
    fn pace(&self, bytes: u64, took: Duration) {
        let is_slow = took > SLOW_PACK;
        self.window.update(|it| if is_slow { it - 1 } else { it + 1 }.clamp(MIN_WINDOW, MAX_WINDOW));
        if is_slow {
            self.pack_bytes.update(|it| it.min(bytes / 4));
        } else if took <= QUICK_PACK {
            self.pack_bytes.update(|it| it.max(2 * bytes).min(MAX_PACK_BYTES));
        }
    }

    /// Whether `node` was present in the group of `stripe` when it began.
    fn expects(&self, stripe: Stripe, node: NodeId) -> bool {
        self.outlines.get(&stripe).is_some_and(|it| it.nodes.iter().any(|(present, ..)| *present == node))
    }

    fn leave(&self, kept: &Kept) {
        let (Stored { id, stripe, .. }, &Kept { record, is_from_check, lacks_parity, .. }) =
            (&kept.stored, kept);
        self.left.borrow_mut().push(Unsettled {
            chunk: id.chunk,
            stripe: *stripe,
            record,
            is_from_check,
            lacks_parity,
        });
    }
}

impl Kept {
    fn listed(&self) -> ChunkRef {
        ChunkRef { stripe: Some(self.stored.stripe), ..ChunkRef::bare(self.stored.id.chunk, 1, 0) }
    }

    fn maker(&self) -> Maker {
        if self.is_from_check { Maker::BeforeTheGap } else { Maker::ByLot(self.stored.id.chunk) }
    }
}
