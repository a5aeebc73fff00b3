//! Brings this node's fragments to where they belong, makes lost ones again, and hands all over while it is being drained.
//! [`Placement`] decides, and [`Rounds`] says when. All of it runs in the background.
//!
//! It goes through the marks a few at a time, pinned and recent records first. Marks are refreshed before, so that
//! nothing that was freed is written again.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::future::ready;
use std::iter::successors;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use tensorkeel_core::{ChunkRef, Namespace, NodeId, Stripe};
use tensorkeel_protocol::disk::{
    Claim, Fragment, FragmentId, Goal, Inventory, Layout, Locations, Narrowing, Placement, Step, Stored,
    adds_a_holder, writable,
};
use tensorkeel_transport::Urgency;
use tokio::sync::Notify;
use tokio::task::yield_now;
use tokio::time::{Instant, timeout};
use tracing::info;

use super::encoding::{Bytes, rebuild, recut, slice};
use super::exchange::{Exchange, Payload};
use super::holder::Holder;
use super::locator::{Locator, Scope};
use super::marks::Marks;
use super::placer::Placer;
use super::rounds::{Due, Rounds};
use super::wire::{Put, Reason, Receipt, Refusal};
use crate::directory::{Directory, News};
use crate::store::blocking::spawn_blocking;

const INTERVAL: Duration = Duration::from_secs(1);
/// A record has only a few fragments in the stripes that are due, so alone it would mostly wait for answers.
const RECORDS_AT_ONCE: usize = 4;
const FRAGMENTS_AT_ONCE: usize = 4;
/// A fragment may take a rebuild, a copy and a drop, and some members may refuse.
const MAX_STEPS: usize = 6;
const READ_TIMEOUT: Duration = Duration::from_secs(10);
const NO_ROOM: &str =
    "the other hosts' drives have no room: `drain --evict` has them evict their idlest sessions";
const NO_QUOTA: &str = "the other hosts' drives have no room within a namespace's quota: raise that, or `drain --evict` has them evict its idlest sessions";
const NO_DRIVES: &str = "no host that stays has drives: `drain --evict` gives up what is on this one's";

/// This holder's repairs and handovers.
pub(super) struct Repair {
    pub(super) me: NodeId,
    pub(super) layout: Layout,
    pub(super) directory: Rc<Directory>,
    pub(super) holder: Arc<Holder>,
    pub(super) exchange: Exchange,
    pub(super) locator: Rc<Locator>,
    pub(super) placer: Rc<Placer>,
    pub(super) marks: Rc<Marks>,
    pub(super) rounds: Rc<Rounds>,
    pub(super) handover: Rc<Handover>,
}

/// What the operator has allowed this drain, and is told of it.
#[derive(Default)]
pub(super) struct Handover {
    /// Nothing is repaired meanwhile.
    pub(super) is_under_way: Cell<bool>,
    pub(super) accepts_evictions: Cell<bool>,
    /// Why fragments have stayed, in this pass or the last.
    pub(super) obstacle: Cell<Option<&'static str>>,
    is_held_up: Cell<bool>,
    /// The fewest bytes that each member has refused in this pass, for the quota of each namespace.
    over_quota: RefCell<BTreeMap<(NodeId, Namespace), u32>>,
}

/// One look at the stripes that are due.
#[derive(Default)]
struct Round {
    due: BTreeMap<Stripe, Due>,
    unfinished: RefCell<BTreeSet<Stripe>>,
    /// Those with a whole chunk here that had no second copy when it was looked at.
    uncopied: RefCell<BTreeSet<Stripe>>,
    /// The members that take nothing for which they may not evict.
    full: RefCell<BTreeSet<NodeId>>,
    /// Those that do so for one namespace.
    over_quota: RefCell<BTreeMap<Namespace, BTreeSet<NodeId>>>,
    /// The members that have refused a [`Reason::Precaution`] for a namespace.
    half_full: RefCell<BTreeSet<(NodeId, Namespace)>>,
    written: Cell<u64>,
}

/// A fragment that is here, and what is known of its chunk.
struct Surveyed {
    put: Put,
    locations: Locations,
    unheard: Rc<[NodeId]>,
}

#[derive(PartialEq, Eq)]
enum Fate {
    Passed,
    Unreadable,
}

struct OneFragment(Put, Vec<u8>, Reason);

impl Repair {
    pub(super) async fn run(self) {
        let changed = Rc::new(Notify::new());
        let (wake, me, directory, handover) =
            (changed.clone(), self.me, self.directory.clone(), self.handover.clone());
        self.directory.listen(move |news| {
            if matches!(news, News::Members) {
                handover.accepts_evictions.update(|accepts| accepts && is_leaving(&directory, me));
                wake.notify_one();
            }
        });
        loop {
            self.handover.is_under_way.set(self.is_leaving());
            if self.is_leaving() {
                self.each_record(|_| true, async |puts| self.hand_over(puts).await).await;
            } else {
                self.look_after(Round { due: self.rounds.take(), ..Round::default() }).await;
                self.rounds.end();
            }
            self.handover.over_quota.take();
            if !self.handover.is_held_up.take() {
                self.handover.obstacle.take();
            }
            drop(timeout(INTERVAL, changed.notified()).await);
        }
    }

    fn is_leaving(&self) -> bool {
        is_leaving(&self.directory, self.me)
    }

    /// Visits each fragment of the `wanted` stripes once, with those of its record.
    ///
    /// It ends early if a drain begins or ends, and returns whether it has seen all.
    async fn each_record(&self, wanted: impl Fn(Stripe) -> bool, visit: impl AsyncFn(Vec<Put>)) -> bool {
        if !self.holder.look(|inventory| inventory.stripes().any(&wanted)) {
            return true;
        }
        let (was_leaving, goes_on, seen) =
            (self.is_leaving(), Cell::new(true), RefCell::new(BTreeSet::new()));
        self.marks.refresh().await;
        let rest = successors(self.holder.look(|it| it.witness_after(None)), |last| {
            self.holder.look(|it| it.witness_after(Some(last)))
        });
        let witnesses = stream::iter(self.holder.look(Inventory::witnesses).into_iter().chain(rest))
            .take_while(|_| {
                goes_on.set(self.is_leaving() == was_leaving);
                ready(goes_on.get())
            });
        let visit = async |witness| {
            let mut kept = self.holder.look(|inventory| inventory.kept_for(&witness));
            kept.retain(|(stored, _)| wanted(stored.stripe) && seen.borrow_mut().insert(stored.id));
            if !kept.is_empty() {
                visit(
                    kept.into_iter()
                        .map(|(stored, record)| Put { stored, claim: Claim::of(record) })
                        .collect(),
                )
                .await;
            }
            yield_now().await;
        };
        witnesses.for_each_concurrent(RECORDS_AT_ONCE, visit).await;
        goes_on.get()
    }

    async fn look_after(&self, round: Round) {
        if round.due.is_empty() {
            return;
        }
        let began = Instant::now();
        let is_due = |stripe| round.due.contains_key(&stripe);
        let has_seen_all = self.each_record(is_due, async |puts| self.mend(puts, &round).await).await;
        let unfinished = round.unfinished.take();
        for (stripe, due) in round.due.iter().filter(|(it, _)| !has_seen_all || unfinished.contains(it)) {
            self.rounds.again(*stripe, *due);
        }
        for stripe in round.due.keys().filter(|it| has_seen_all && !round.uncopied.borrow().contains(it)) {
            self.holder.note_copied(*stripe);
        }
        if let written @ 1.. = round.written.get() {
            info!(written, took = ?began.elapsed(), "has moved fragments, or made lost ones again");
        }
    }

    /// Who has what of the chunks of `puts`. `is_leaving` leaves out what other holders are about to erase.
    async fn survey(&self, puts: Vec<Put>, goal: Goal, is_leaving: bool) -> Vec<Surveyed> {
        if puts.is_empty() {
            return Vec::new();
        }
        let chunk = |stored: &Stored| ChunkRef {
            stripe: Some(stored.stripe),
            ..ChunkRef::bare(stored.id.chunk, 1, 0)
        };
        let chunks = Vec::from_iter(puts.iter().map(|put| chunk(&put.stored)));
        let members = Vec::from_iter(self.directory.machine().topology().members().map(|it| it.id));
        let away = Vec::from_iter(members.into_iter().filter(|it| self.rounds.siblings().is_away(*it)));
        let found = self.locator.find(&chunks, goal, Scope::Siblings { away: &away, is_leaving }).await;
        let unheard = Rc::<[_]>::from([away, found.unheard].concat());
        let surveyed = |(put, mut locations): (Put, Locations)| {
            // This node is not asked if it lies beyond the horizon.
            let own = (self.me, put.stored.id.fragment);
            if !locations.0.contains(&own) {
                locations.0.push(own);
            }
            Surveyed { put, locations, unheard: unheard.clone() }
        };
        puts.into_iter().zip(found.locations).map(surveyed).collect()
    }

    /// Leaves out the other copies of the fragment that their holders cannot read now, since rot shows only then.
    /// `with_narrower` does the same for the fragments of a narrower layout, which may also replace it.
    async fn checked(&self, mut surveyed: Surveyed, with_narrower: bool) -> Surveyed {
        let own = surveyed.put.stored.id;
        let checks = surveyed.locations.0.iter().map(async |&(holder, fragment)| {
            let replaces =
                fragment == own.fragment || with_narrower && fragment.needed() < own.fragment.needed();
            let check = || timeout(READ_TIMEOUT, self.exchange.check(holder, FragmentId { fragment, ..own }));
            let counts = holder == self.me || !replaces || matches!(check().await, Ok(Ok(true)));
            counts.then_some((holder, fragment))
        });
        let intact = join_all(checks).await;
        surveyed.locations = Locations(intact.into_iter().flatten().collect());
        surveyed
    }

    async fn mend(&self, puts: Vec<Put>, round: &Round) {
        // Nearly always the first few members have it all, and no other needs to be asked.
        let surveyed = self.survey(puts, Goal::Whole, false).await.into_iter();
        let is_alone =
            |it: &&Surveyed| it.put.stored.id.fragment.needed() == 1 && it.locations.surplus() < Some(1);
        round
            .uncopied
            .borrow_mut()
            .extend(surveyed.as_slice().iter().filter(is_alone).map(|it| it.put.stored.stripe));
        let mut puts =
            Vec::from_iter(surveyed.filter(|it| self.step(it, round).0 != Step::Stay).map(|it| it.put));
        for _ in 0..MAX_STEPS {
            puts.retain(|put| self.holder.look(|it| it.has(put.stored.id)));
            let (surplus, rest): (Vec<_>, Vec<_>) = self
                .survey(puts, Goal::Census, false)
                .await
                .into_iter()
                .partition(|it| self.step(it, round).0 == Step::Drop);
            self.drop_surplus(surplus.into_iter().map(|it| it.put).collect(), round).await;
            let steps = stream::iter(rest).map(async |it| self.take_step(&it, round).await.then_some(it.put));
            puts = steps.buffer_unordered(FRAGMENTS_AT_ONCE).filter_map(ready).collect().await;
        }
        round.unfinished.borrow_mut().extend(puts.iter().map(|put| put.stored.stripe));
    }

    /// The step for a fragment, with the layout and the holders for a [`Step::Recut`] or a [`Step::Narrow`].
    fn step(&self, surveyed: &Surveyed, round: &Round) -> (Step, Layout, Vec<NodeId>) {
        let Stored { id, stripe, .. } = surveyed.put.stored;
        let (narrowing, namespace) = (self.rounds.narrowing(stripe), &surveyed.put.stored.namespace);
        let decide = |full: &BTreeSet<_>| {
            let would_refuse = |node: &NodeId| {
                full.contains(node)
                    || !self.placer.is_usable(*node)
                    || surveyed.unheard.contains(node)
                    || round.half_full.borrow().contains(&(*node, namespace.clone()))
            };
            self.placement(surveyed, full, |it| {
                match (it.step_with(id.fragment, narrowing.as_ref()), &narrowing) {
                    (step @ Step::Narrow(_), Some(Narrowing { layout, holders, .. })) => (
                        if holders.iter().any(would_refuse) { Step::Wait } else { step },
                        *layout,
                        holders.clone(),
                    ),
                    (step, _) => (step, it.layout, it.ranked.to_vec()),
                }
            })
        };
        // A member without room is passed over, unless a lost fragment may make room there.
        match round.due[&stripe].is_hit.then(|| decide(&BTreeSet::new())) {
            Some(step @ (Step::Rebuild { .. }, ..)) => step,
            _ => match round.over_quota.borrow().get(namespace) {
                Some(over_quota) => decide(&(over_quota | &round.full.borrow())),
                None => decide(&round.full.borrow()),
            },
        }
    }

    fn placement<T>(&self, surveyed: &Surveyed, full: &BTreeSet<NodeId>, look: impl Fn(Placement) -> T) -> T {
        let Surveyed { put, locations, unheard } = surveyed;
        let (directory, siblings) = (self.directory.machine(), self.rounds.siblings());
        let (topology, stripe) = (directory.topology(), put.stored.stripe);
        let has_room = |node| self.placer.is_usable(node) && !full.contains(&node);
        let ranked = &writable(topology, stripe, &[], |node| {
            locations.0.iter().any(|(holder, _)| *holder == node)
                || has_room(node) && !siblings.is_given_up(node)
        });
        let layout = self.layout.for_members(topology, stripe, |_| true);
        let may_recut = layout.among(topology, ranked) == layout
            && ranked.iter().take(layout.fragments().len()).all(|it| has_room(*it) && !unheard.contains(it));
        look(Placement { me: self.me, locations, ranked, unheard, layout, may_recut })
    }

    /// Returns whether to look at the fragment again at once.
    async fn take_step(&self, surveyed: &Surveyed, round: &Round) -> bool {
        let (put, (step, layout, ranked)) = (&surveyed.put, self.step(surveyed, round));
        let is_loss = matches!(step, Step::Rebuild { .. }) && round.due[&put.stored.stripe].is_hit;
        let usual = if is_loss { Reason::New } else { Reason::Upkeep };
        // Only the first fragment is held to the lower mark, so that no chunk is left half cut.
        let mut first = matches!(step, Step::Narrow(_)).then_some(Reason::Precaution);
        let made = match step {
            Step::Stay => return false,
            Step::Drop => return true,
            Step::Wait => None,
            Step::Copy(to) => {
                let bytes = self.read(self.me, put.stored.id).await;
                bytes.map(|bytes| vec![(to, put.stored.id.fragment, slice(&bytes).into())])
            }
            Step::Rebuild { lost, from } => self.rebuild(put, from, lost).await,
            Step::Recut(from) | Step::Narrow(from) => self.recut(put, from, layout).await.map(|parts| {
                let homes = ranked.into_iter().zip(layout.fragments());
                homes.zip(parts).map(|((to, fragment), bytes)| (to, fragment, bytes)).collect()
            }),
        };
        let Some(made) = made else {
            round.unfinished.borrow_mut().insert(put.stored.stripe);
            return false;
        };
        let namespace = &put.stored.namespace;
        for (to, fragment, bytes) in made {
            let id = FragmentId { fragment, ..put.stored.id };
            let put = Put { stored: Stored { id, bytes: bytes.len() as u32, ..put.stored.clone() }, ..*put };
            let (stripe, reason) = (put.stored.stripe, first.take().unwrap_or(usual));
            let receipt = match is_loss && self.place_in_room(surveyed, &put, &bytes, to, round).await {
                true => Ok(()),
                false => self.give(put, bytes, reason, to).await,
            };
            match receipt {
                Ok(()) => round.written.update(|count| count + 1),
                Err(Refusal::NoRoom) => _ = round.full.borrow_mut().insert(to),
                Err(Refusal::OverQuota) => {
                    round.over_quota.borrow_mut().entry(namespace.clone()).or_default().insert(to);
                }
                Err(Refusal::NoSpareRoom) => _ = round.half_full.borrow_mut().insert((to, namespace.clone())),
                Err(Refusal::NoDisk) => {}
                Err(Refusal::Unable | Refusal::InDoubt) => _ = round.unfinished.borrow_mut().insert(stripe),
            }
            if receipt.is_err() && reason == Reason::Precaution {
                break;
            }
        }
        true
    }

    /// Gives a fragment that was lost to `holder` or to a stand-in, if one of them has room. Returns whether it has.
    ///
    /// An eviction could take the last fragment that another chunk can spare, before the round has come to that.
    async fn place_in_room(
        &self,
        surveyed: &Surveyed,
        put: &Put,
        bytes: &[u8],
        holder: NodeId,
        round: &Round,
    ) -> bool {
        let siblings = Vec::from_iter(surveyed.locations.0.iter().map(|(node, _)| *node));
        let mut stand_ins = self.placer.stand_ins(put.stored.stripe, holder, &siblings);
        let namespace = &put.stored.namespace;
        let may_have_room = |node: &NodeId| {
            !round.full.borrow().contains(node)
                && round.over_quota.borrow().get(namespace).is_none_or(|it| !it.contains(node))
        };
        stand_ins.retain(|it| !surveyed.unheard.contains(it) && may_have_room(it));
        if stand_ins.is_empty() {
            return false;
        }
        // The holder would take an offer beyond its quota, and then evict.
        for to in Some(holder).filter(may_have_room).into_iter().chain(stand_ins) {
            match self.give(put.clone(), bytes.to_vec(), Reason::Overflow, to).await {
                Ok(()) => return true,
                Err(Refusal::NoRoom) => _ = round.full.borrow_mut().insert(to),
                Err(Refusal::OverQuota) => {
                    round.over_quota.borrow_mut().entry(namespace.clone()).or_default().insert(to);
                }
                Err(_) => {}
            }
        }
        false
    }

    async fn drop_surplus(&self, puts: Vec<Put>, round: &Round) {
        let _leaving = self.holder.leave(puts.iter().map(|put| put.stored.id).collect());
        let checks =
            stream::iter(self.survey(puts, Goal::Census, true).await).map(|it| self.checked(it, true));
        let checked: Vec<_> = checks.buffer_unordered(FRAGMENTS_AT_ONCE).collect().await;
        let (surplus, rest): (Vec<_>, Vec<_>) =
            checked.into_iter().partition(|it| self.step(it, round).0 == Step::Drop);
        round.unfinished.borrow_mut().extend(rest.iter().map(|it| it.put.stored.stripe));
        self.holder.change(|inventory| surplus.iter().for_each(|it| _ = inventory.remove(it.put.stored.id)));
    }

    async fn rebuild(
        &self,
        put: &Put,
        from: Vec<(NodeId, Fragment)>,
        lost: Vec<(NodeId, Fragment)>,
    ) -> Option<Vec<(NodeId, Fragment, Vec<u8>)>> {
        let (others, fragments) =
            (self.read_all(put, from).await?, Vec::from_iter(lost.iter().map(|it| it.1)));
        let made = spawn_blocking(move || rebuild(others, &fragments)).await.ok()??;
        let fits = |bytes: &Vec<u8>| bytes.len() == put.stored.bytes as usize;
        lost.into_iter().zip(made).map(|((to, it), bytes)| fits(&bytes).then_some((to, it, bytes))).collect()
    }

    async fn recut(&self, put: &Put, from: Vec<(NodeId, Fragment)>, layout: Layout) -> Option<Vec<Vec<u8>>> {
        let fragments = self.read_all(put, from).await?;
        spawn_blocking(move || recut(fragments, layout)).await.ok()?
    }

    async fn hand_over(&self, puts: Vec<Put>) {
        let _leaving = self.holder.leave(puts.iter().map(|put| put.stored.id).collect());
        let surveyed = self.survey(puts, Goal::Census, true).await;
        let handovers = stream::iter(surveyed).map(async |surveyed| {
            let id = surveyed.put.stored.id;
            Some((id, self.pass_on(self.checked(surveyed, false).await).await?))
        });
        let handed: Vec<_> = handovers.buffer_unordered(FRAGMENTS_AT_ONCE).collect().await;
        self.holder.change(|it| handed.iter().flatten().for_each(|(id, _)| _ = it.remove(*id)));
        if handed.iter().flatten().any(|(_, fate)| *fate == Fate::Unreadable) {
            self.holder.gave_up();
        }
    }

    /// Returns why the fragment is no longer needed here, if that is so.
    async fn pass_on(&self, surveyed: Surveyed) -> Option<Fate> {
        // After an undo this node would be its own heir.
        if !self.is_leaving() {
            return None;
        }
        let Stored { id, stripe, .. } = surveyed.put.stored;
        // Holders that drain together must not all choose the same.
        let first = self.placement(&surveyed, &BTreeSet::new(), |it| it.heir(id.fragment));
        let Surveyed { put, locations: Locations(mut locations), .. } = surveyed;
        locations.retain(|(holder, _)| *holder != self.me);
        let have: Vec<_> = locations.iter().map(|(holder, _)| *holder).collect();
        let staying = self.placer.candidates(stripe, &[]);
        let is_kept = staying.iter().any(|it| locations.contains(&(*it, id.fragment)));
        let mut candidates = self.placer.candidates(stripe, &have);
        candidates.extend(Vec::from_iter(staying.into_iter().filter(|it| !candidates.contains(it))));
        let (mut heirs, others): (Vec<_>, Vec<_>) =
            candidates.into_iter().partition(|it| adds_a_holder(&locations, (*it, id.fragment)));
        if !self.placer.has_other_disks(stripe) {
            return self.handover.may_evict(NO_DRIVES).then_some(Fate::Passed);
        }
        if is_kept && heirs.is_empty() {
            return Some(Fate::Passed);
        }
        heirs.sort_by_key(|heir| Some(*heir) != first);
        // Two fragments on one host are better than one fewer.
        let tiers = [heirs, if is_kept { Vec::new() } else { others }];
        // A drain that is stuck must not read all of its fragments again and again.
        let quota_of = |node: &NodeId| (*node, put.stored.namespace.clone());
        let is_at_quota = |node: &NodeId| {
            self.handover.over_quota.borrow().get(&quota_of(node)).is_some_and(|it| put.stored.bytes >= *it)
        };
        let is_full =
            |node: &NodeId| self.placer.is_full(*node, put.stored.bytes.into()) || is_at_quota(node);
        let obstacle = |node: &NodeId| if is_at_quota(node) { NO_QUOTA } else { NO_ROOM };
        let nearest = tiers.iter().find(|tier| !tier.is_empty())?;
        if !is_kept && nearest.iter().all(is_full) && !self.handover.may_evict(obstacle(&nearest[0])) {
            return None;
        }
        // A read that is only late says nothing of the drive: turns may have held it up, or a pause of this node.
        let Some(bytes) = self.try_read(self.me, id).await? else {
            // A drive that fails must not hold up its own replacement.
            return self.is_leaving().then_some(Fate::Unreadable);
        };
        let give = |to, reason| self.give(put.clone(), slice(&bytes).into(), reason, to);
        for tier in tiers {
            let mut full = Vec::new();
            for to in tier {
                match if is_full(&to) { Err(Refusal::NoRoom) } else { give(to, Reason::Handover).await } {
                    Ok(()) => return Some(Fate::Passed),
                    Err(Refusal::NoRoom) => full.push(to),
                    Err(Refusal::OverQuota) => {
                        let mut refused = self.handover.over_quota.borrow_mut();
                        let least = refused.entry(quota_of(&to)).or_insert(u32::MAX);
                        *least = put.stored.bytes.min(*least);
                        full.push(to);
                    }
                    Err(_) => {}
                }
            }
            // Nothing would spread a double again while its proper heir is full.
            for to in full.into_iter().filter(|_| !is_kept) {
                if !self.handover.may_evict(obstacle(&to)) {
                    return None;
                }
                if give(to, Reason::ForcedHandover).await.is_ok() {
                    return Some(Fate::Passed);
                }
            }
        }
        is_kept.then_some(Fate::Passed)
    }

    async fn give(&self, put: Put, bytes: Vec<u8>, reason: Reason, to: NodeId) -> Receipt {
        // Only now, since whatever time passes until it arrives makes it seem more recent.
        let claim = self.holder.passed_on(put.stored.id.chunk, put.claim.record);
        let fragment = OneFragment(Put { claim, ..put }, bytes, reason);
        self.placer.give(Arc::new(fragment), to, Urgency::Background).await
    }

    async fn read_all(&self, put: &Put, from: Vec<(NodeId, Fragment)>) -> Option<Vec<(Fragment, Bytes)>> {
        let reads = from.into_iter().map(async |(holder, fragment)| {
            Some((fragment, self.read(holder, FragmentId { fragment, ..put.stored.id }).await?))
        });
        join_all(reads).await.into_iter().collect()
    }

    async fn read(&self, holder: NodeId, id: FragmentId) -> Option<Bytes> {
        self.try_read(holder, id).await?
    }

    /// The answer of `holder`, if it gives one in time.
    async fn try_read(&self, holder: NodeId, id: FragmentId) -> Option<Option<Bytes>> {
        let read = self.exchange.read(holder, vec![id], Urgency::Background);
        timeout(READ_TIMEOUT, read).await.ok()?.ok()?.pop()
    }
}

impl Handover {
    /// Whether a fragment may go although that costs misses. If not, the operator is told of the `obstacle`.
    fn may_evict(&self, obstacle: &'static str) -> bool {
        if !self.accepts_evictions.get() {
            self.obstacle.set(Some(obstacle));
            self.is_held_up.set(true);
        }
        self.accepts_evictions.get()
    }
}

/// A node that only stops keeps its disk.
fn is_leaving(directory: &Directory, node: NodeId) -> bool {
    directory.machine().topology().member(node.key).is_some_and(|it| it.draining && !it.stopping)
}

impl Payload for OneFragment {
    fn fragments(&self) -> (Vec<Put>, Vec<Vec<&[u8]>>) {
        (vec![self.0.clone()], vec![vec![&self.1]])
    }

    fn reason(&self) -> Reason {
        self.2
    }
}
