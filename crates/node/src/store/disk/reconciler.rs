//! Brings the chunks of which this node has fragments into line with their groups, in the background.
//! [`Target`] decides, and [`Passes`] says when.
//!
//! A pass goes through the marks a few at a time, pinned and recent records first. Marks are refreshed before its first
//! write, so that nothing that was freed is written again.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::future::ready;
use std::iter::successors;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use tensorkeel_core::{ChunkId, ChunkRef, Namespace, NodeId, Stripe};
use tensorkeel_protocol::disk::{
    Condition, Fragment, FragmentId, Goal, Inventory, Layout, Locations, Outline, PING_INTERVAL, Passes,
    Place, RecordKey, Standing, Step, Stored, Target, Witness, is_leaving, layout_of,
};
use tensorkeel_transport::Urgency;
use tokio::sync::{OnceCell, watch};
use tokio::task::yield_now;
use tokio::time::{Instant, sleep, timeout};
use tracing::info;

use super::encoding::{Bytes, rebuild, recut, slice};
use super::exchange::{Exchange, Payload};
use super::groups::Groups;
use super::holder::Holder;
use super::locator::{Locator, Scope};
use super::marks::Marks;
use super::placer::Placer;
use super::wire::{Put, Reason, Refusal};
use crate::store::blocking::spawn_blocking;

/// A record may have only a few fragments here, so alone it would mostly wait for answers.
const RECORDS_AT_ONCE: usize = 4;
const CHUNKS_AT_ONCE: usize = 4;
/// A chunk may take a copy, a rebuild and erasures, and some of those may fail.
const MAX_STEPS: usize = 8;
const READ_TIMEOUT: Duration = Duration::from_secs(10);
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

/// What a drain or a stop asks of the reconciler, and is told by it.
#[derive(Default)]
pub(super) struct Progress {
    pub(super) accepts_evictions: Cell<bool>,
    /// Why a drain's fragments have stayed, in this pass or the last.
    pub(super) obstacle: Cell<Option<&'static str>>,
    /// Each stripe is here until a pass over it has ended that began later.
    pub(super) demanded: watch::Sender<BTreeSet<Stripe>>,
}

#[derive(Default)]
struct Pass {
    stripes: BTreeSet<Stripe>,
    /// The nodes that answered pings when it began.
    present: BTreeSet<NodeId>,
    seen: RefCell<BTreeSet<(Stripe, ChunkId)>>,
    fresh_marks: OnceCell<()>,
    unfinished: RefCell<BTreeSet<Stripe>>,
    /// Later chunks are no more recent, so a holder without room is not asked again for the same.
    refusals: RefCell<Vec<(NodeId, Option<Namespace>, Reason)>>,
    written: Cell<u64>,
}

/// A chunk of one stripe, with one of its fragments here for an example.
struct Kept {
    stored: Stored,
    record: RecordKey,
    own: Vec<Fragment>,
}

/// A group as it has just answered.
struct Survey {
    epoch: u64,
    target: Target,
}

struct OneFragment(Put, Vec<u8>, Reason);

impl Reconciler {
    pub(super) async fn run(self) {
        let (mut passes, mut changed) = (Passes::default(), self.groups.changed.subscribe());
        let mut uninterrupted = PING_INTERVAL;
        loop {
            let (began, mut outlines) = (self.groups.clock.now(), self.outlines());
            let demanded = self.progress.demanded.borrow().clone();
            self.holder.change(Inventory::take_revived).union(&demanded).for_each(|it| passes.forget(*it));
            let present = outlines.values().flat_map(|it| &it.nodes).map(|(node, ..)| *node).collect();
            let mut pass = Pass { stripes: passes.due(began, &outlines), present, ..Pass::default() };
            self.progress.accepts_evictions.update(|accepts| accepts && self.is_leaving());
            if self.is_leaving() && !outlines.is_empty() {
                pass.stripes.extend(outlines.keys());
                pass.fresh_marks.get_or_init(|| self.marks.refresh()).await;
            }
            // A loss must not wait for a long pass, and a host that comes and goes must not keep passes from ending.
            let has_seen_all = self.walk(&pass, &outlines, uninterrupted).await;
            uninterrupted = if has_seen_all { PING_INTERVAL } else { 2 * uninterrupted };
            if has_seen_all {
                for (stripe, outline) in outlines.extract_if(.., |it, _| pass.stripes.contains(it)) {
                    let is_finished = !pass.unfinished.borrow().contains(&stripe);
                    passes.ended(self.groups.clock.now(), stripe, outline, is_finished);
                }
                self.progress.demanded.send_modify(|it| it.retain(|stripe| !demanded.contains(stripe)));
                self.progress.obstacle.set(self.obstacle(&pass));
                if let written @ 1.. = pass.written.get() {
                    info!(written, took = ?self.groups.clock.now().since(began), "has moved fragments, or made lost ones again");
                }
                drop(timeout(PING_INTERVAL, changed.changed()).await);
            } else {
                pass.stripes.iter().for_each(|it| passes.forget(*it));
            }
        }
    }

    fn is_leaving(&self) -> bool {
        self.groups.topology().member(self.groups.me.key).is_some_and(is_leaving)
    }

    /// Those of the recorded groups of which this node has fragments.
    fn outlines(&self) -> BTreeMap<Stripe, Outline> {
        let (topology, health) = (self.groups.topology(), self.groups.health.borrow());
        let outline = |stripe| {
            let group = self.groups.recorded(stripe)?;
            let reports = group.nodes().filter_map(|key| {
                let member = topology.member(key)?;
                let report = health.report(member.id).filter(|it| it.condition != Condition::Opening)?;
                let tally = report.tallies.get(&stripe).copied().unwrap_or_default();
                Some(((member.id, report.losses, is_leaving(member)), tally))
            });
            let ((nodes, tallies), is_holder) =
                (reports.unzip(), group.holders.contains(&self.groups.me.key));
            Some((stripe, Outline { epoch: group.epoch, nodes, tallies, is_holder }))
        };
        self.holder.look(|it| Vec::from_iter(it.stripes())).into_iter().filter_map(outline).collect()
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

    /// Returns whether it has seen every chunk. It ends early if a group's nodes change, but not within `uninterrupted`.
    async fn walk(&self, pass: &Pass, outlines: &BTreeMap<Stripe, Outline>, uninterrupted: Duration) -> bool {
        if pass.stripes.is_empty() {
            return true;
        }
        let rest = successors(self.holder.look(|it| it.witness_after(None)), |last| {
            self.holder.look(|it| it.witness_after(Some(last)))
        });
        let (mut goes_on, mut next_look) = (true, Instant::now() + uninterrupted);
        let witnesses = stream::iter(self.holder.look(Inventory::witnesses).into_iter().chain(rest))
            .take_while(|_| {
                if Instant::now() >= next_look {
                    next_look = Instant::now() + PING_INTERVAL;
                    goes_on = self
                        .outlines()
                        .iter()
                        .all(|(stripe, now)| outlines.get(stripe).is_none_or(|it| it.has_nodes_of(now)));
                }
                ready(goes_on)
            });
        witnesses.for_each_concurrent(RECORDS_AT_ONCE, |witness| self.visit(witness, pass)).await;
        goes_on
    }

    async fn visit(&self, witness: Witness, pass: &Pass) {
        let is_new =
            |stripe, chunk| pass.stripes.contains(&stripe) && pass.seen.borrow_mut().insert((stripe, chunk));
        for (stripe, chunks) in self.kept_for(&witness, is_new) {
            let Some((survey, found)) = self.survey(stripe, &chunks, pass).await else { continue };
            let mut open = Vec::from_iter(chunks.into_iter().zip(found));
            open.retain(|(kept, found)| match survey.target.step(kept.stored.id.chunk, &kept.own, found) {
                Step::Rest => false,
                Step::Wait => {
                    pass.unfinished.borrow_mut().insert(stripe);
                    false
                }
                Step::Write { .. } | Step::Erase(..) => true,
            });
            let settle = |survey: Survey, open: Vec<(Kept, Locations)>| async move {
                let each = async |(kept, found)| {
                    if self.settle(kept, found, &survey, pass).await.is_none() {
                        pass.unfinished.borrow_mut().insert(stripe);
                    }
                };
                stream::iter(open).for_each_concurrent(CHUNKS_AT_ONCE, each).await;
            };
            if open.is_empty() || pass.fresh_marks.initialized() {
                settle(survey, open).await;
                continue;
            }
            // Meanwhile, writes that were under way end too.
            pass.fresh_marks.get_or_init(|| self.marks.refresh()).await;
            let open = BTreeSet::from_iter(open.iter().map(|(kept, _)| kept.stored.id.chunk));
            for chunks in
                self.kept_for(&witness, |it, chunk| it == stripe && open.contains(&chunk)).into_values()
            {
                if let Some((survey, found)) = self.survey(stripe, &chunks, pass).await {
                    settle(survey, chunks.into_iter().zip(found).collect()).await;
                }
            }
        }
        yield_now().await;
    }

    /// The `wanted` chunks of `witness`, in its order.
    fn kept_for(
        &self,
        witness: &Witness,
        wanted: impl Fn(Stripe, ChunkId) -> bool,
    ) -> BTreeMap<Stripe, Vec<Kept>> {
        let mut by_stripe = BTreeMap::<_, Vec<Kept>>::new();
        for (stored, record) in self.holder.look(|inventory| inventory.kept_for(witness)) {
            let (stripe, FragmentId { chunk, fragment }) = (stored.stripe, stored.id);
            match by_stripe
                .get_mut(&stripe)
                .and_then(|it| it.last_mut())
                .filter(|it| it.stored.id.chunk == chunk)
            {
                Some(kept) if !kept.own.contains(&fragment) => kept.own.push(fragment),
                None if wanted(stripe, chunk) => {
                    by_stripe.entry(stripe).or_default().push(Kept { stored, record, own: vec![fragment] })
                }
                _ => {}
            }
        }
        by_stripe
    }

    async fn survey(&self, stripe: Stripe, chunks: &[Kept], pass: &Pass) -> Option<(Survey, Vec<Locations>)> {
        let (group, me) = (self.groups.recorded(stripe)?, self.groups.me);
        let (layout, nodes) =
            (layout_of(&group)?, Vec::from_iter(group.nodes().map(|it| self.groups.life(it))));
        let is_away = |node: &NodeId| {
            *node != me
                && self
                    .groups
                    .health
                    .borrow()
                    .report(*node)
                    .is_none_or(|it| it.condition == Condition::Opening)
        };
        let away = Vec::from_iter(nodes.iter().copied().filter(is_away));
        let chunk =
            |kept: &Kept| ChunkRef { stripe: Some(stripe), ..ChunkRef::bare(kept.stored.id.chunk, 1, 0) };
        let scope = Scope::Survey { epoch: group.epoch, away: &away };
        let found = self.locator.find(&Vec::from_iter(chunks.iter().map(chunk)), Goal::Census, scope).await;
        // A node may be away for less than a pass, so that no outline shows it.
        if found.unheard.iter().any(|it| pass.present.contains(it) || !away.contains(it))
            || !group.names(me.key)
        {
            pass.unfinished.borrow_mut().insert(stripe);
        }
        let leaving = nodes.iter().filter(|it| self.groups.topology().member(it.key).is_some_and(is_leaving));
        let is_heard = group.names(me.key) && !found.unheard.contains(&me);
        let target = Target { me, layout, leaving: leaving.copied().collect(), nodes, unable: found.unheard };
        is_heard.then_some((Survey { epoch: group.epoch, target }, found.locations))
    }

    /// Takes all steps for one chunk. It is `None` if something is left to do.
    async fn settle(&self, mut kept: Kept, mut found: Locations, survey: &Survey, pass: &Pass) -> Option<()> {
        let (mut target, stripe, chunk) = (survey.target.clone(), kept.stored.stripe, kept.stored.id.chunk);
        target.unable.extend(survey.target.nodes.iter().filter(|it| !self.placer.is_usable(**it)));
        let is_current = || (self.groups.epoch(stripe) == survey.epoch).then_some(());
        for _ in 0..MAX_STEPS {
            is_current()?;
            match target.step(chunk, &kept.own, &found) {
                Step::Rest => return Some(()),
                Step::Wait => break,
                Step::Erase(fragment, proofs) => {
                    // Rot shows only when a fragment is read.
                    let check = |&(node, fragment): &Place| {
                        timeout(READ_TIMEOUT, self.exchange.check(node, FragmentId { chunk, fragment }))
                    };
                    for (place, is_intact) in proofs.iter().zip(join_all(proofs.iter().map(check)).await) {
                        if !is_intact.ok()?.ok()? {
                            found.0.retain(|it| it != place);
                        }
                    }
                    if proofs.iter().all(|it| found.0.contains(it)) {
                        is_current()?;
                        self.holder.give_up(FragmentId { chunk, fragment }, stripe, proofs.is_empty());
                        kept.own.retain(|it| *it != fragment);
                        found.0.retain(|it| *it != (target.me, fragment));
                    }
                }
                Step::Write { from, to, is_repair } => {
                    let reason = match is_repair {
                        _ if self.progress.accepts_evictions.get() && self.is_leaving() => Reason::New,
                        true => Reason::Repair,
                        false => Reason::Move,
                    };
                    let refusers = Vec::from_iter(
                        to.iter().map(|(node, _)| *node).filter(|it| pass.refuses(*it, &kept, reason)),
                    );
                    if !refusers.is_empty() {
                        target.unable.extend(refusers);
                        continue;
                    }
                    let sources = self.read(chunk, &from).await?;
                    if sources.len() < from.len() {
                        found.0.retain(|it| {
                            !from.contains(it) || sources.iter().any(|(fragment, _)| *fragment == it.1)
                        });
                        continue;
                    }
                    let made = to.iter().zip(make(sources, &to, target.layout).await?);
                    let writes = made.map(|(place, bytes)| self.give(&kept, *place, bytes, reason, pass));
                    for (place, is_taken) in to.iter().zip(join_all(writes).await) {
                        if is_taken { found.0.push(*place) } else { target.unable.push(place.0) }
                    }
                }
            }
            if kept.own.is_empty() {
                return Some(());
            }
        }
        None
    }

    /// Those that their holders can read. A read that is only late says nothing of a drive, and gives `None`.
    async fn read(&self, chunk: ChunkId, from: &[Place]) -> Option<Vec<(Fragment, Bytes)>> {
        let reads = from.iter().map(async |&(node, fragment)| {
            let read = self.exchange.read(node, vec![FragmentId { chunk, fragment }], Urgency::Background);
            Some(timeout(READ_TIMEOUT, read).await.ok()?.ok()?.pop()?.map(|bytes| (fragment, bytes)))
        });
        let answers: Vec<_> = join_all(reads).await.into_iter().collect::<Option<_>>()?;
        Some(answers.into_iter().flatten().collect())
    }

    /// Returns whether the fragment was taken.
    async fn give(
        &self,
        kept: &Kept,
        (to, fragment): Place,
        bytes: Vec<u8>,
        reason: Reason,
        pass: &Pass,
    ) -> bool {
        let id = FragmentId { fragment, ..kept.stored.id };
        let stored = Stored { id, bytes: bytes.len() as u32, ..kept.stored.clone() };
        // Only now, since whatever time passes until it arrives makes it seem more recent.
        let put = Put { stored, claim: self.holder.passed_on(id.chunk, kept.record) };
        let receipt =
            self.placer.give(Arc::new(OneFragment(put, bytes, reason)), to, Urgency::Background).await;
        match receipt {
            Ok(()) => pass.written.update(|count| count + 1),
            Err(Refusal::NoRoom) => pass.refusals.borrow_mut().push((to, None, reason)),
            Err(Refusal::OverQuota) => {
                pass.refusals.borrow_mut().push((to, Some(kept.stored.namespace.clone()), reason))
            }
            Err(Refusal::Unable) => {}
        }
        receipt.is_ok()
    }
}

/// The bytes for each of `to`.
async fn make(sources: Vec<(Fragment, Bytes)>, to: &[Place], layout: Layout) -> Option<Vec<Vec<u8>>> {
    if let ([(have, bytes)], [(_, wanted)]) = (&sources[..], to)
        && have == wanted
    {
        return Some(vec![slice(bytes).into()]);
    }
    if sources.len() == layout.data() {
        let lost = Vec::from_iter(to.iter().map(|(_, fragment)| *fragment));
        return spawn_blocking(move || rebuild(sources, &lost)).await.ok()?;
    }
    let mut all = spawn_blocking(move || recut(sources, layout)).await.ok()??;
    Some(to.iter().map(|(_, fragment)| std::mem::take(&mut all[fragment.index()])).collect())
}

impl Progress {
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
    fn refuses(&self, node: NodeId, kept: &Kept, reason: Reason) -> bool {
        self.refusals.borrow().iter().any(|(who, within, why)| {
            (*who, *why) == (node, reason) && within.as_ref().is_none_or(|it| *it == kept.stored.namespace)
        })
    }
}

impl Payload for OneFragment {
    fn fragments(&self) -> (Vec<Put>, Vec<Vec<&[u8]>>) {
        (vec![self.0.clone()], vec![vec![&self.1]])
    }

    fn reason(&self) -> Reason {
        self.2
    }
}
