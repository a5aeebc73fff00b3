//! Asks a stripe's group which fragments they have, and answers when they ask. [`Search`] decides.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use futures::future::join_all;
use tensorkeel_core::{ChunkId, ChunkRef, DriveGroup, NodeId, Stripe};
use tensorkeel_protocol::Time;
use tensorkeel_protocol::disk::{
    Claim, Condition, Goal, Health, Holdings, Latecomers, Locations, Reminder, Report, Search, TICK,
    layout_of,
};
use tensorkeel_transport::{Channel, Down, Links};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout_at};

use super::groups::Groups;
use super::holder::Holder;
use super::placer::Placer;
use super::wire::{Count, MAX_ITEMS, Message, Touch};
use crate::clock::Clock;
use crate::directory::{Directory, News};

/// How often a search is repeated while it lacks the fragments of a member that has yet to start.
const LATECOMER_POLL: Duration = Duration::from_millis(100);
/// A group that has lost nothing for this long is likely to stay so.
const QUIET: Duration = Duration::from_secs(60);
/// A spokesman's word on a chunk stands for this long, if nothing else is heard of its group. Drives evict what is idle first.
const VOUCHED: Duration = QUIET;
/// Whoever is intact since then has never been doubted.
const EVER: Time = Time(Duration::from_nanos(1));

/// Tells a search of answers, each with the epoch that its sender knows, and of links that are down.
type Inbox = mpsc::UnboundedSender<(NodeId, Result<(u64, Holdings), Down>)>;

/// This node's searches.
pub(super) struct Locator {
    clock: Clock,
    pub(super) groups: Rc<Groups>,
    links: Rc<Links>,
    directory: Rc<Directory>,
    last_id: Cell<u64>,
    searches: RefCell<HashMap<u64, Inbox>>,
    latecomers: RefCell<Option<Latecomers>>,
    /// Chunks of groups that this node does not follow, with their groups' epochs, and when they were found.
    vouched: RefCell<HashMap<(ChunkId, u64), Time>>,
    /// Those that the reconciler has yet to take.
    pub(super) reminders: RefCell<BTreeSet<Reminder>>,
}

/// Why a search asks.
#[derive(Debug, Clone, Copy)]
pub(super) enum Scope<'a> {
    /// A chunk that is not found is missed or given up, so it waits for holders that are still starting.
    Patient,
    /// The same, to read the chunks. Every holder that is asked counts that as a use, also those of the parity.
    Reading,
    /// A record is freed if nothing is found: see [`Search::excusing`].
    Remains { excused: &'a [NodeId], count: Count },
    /// The answer is only a hint.
    Quick,
    /// The same, and only each group's [spokesman](Groups::spokesman) is asked.
    Spot,
    /// The answer is a hint, and the holders keep what they have for this claim.
    Claiming(Claim),
    /// For the reconciler. Those that are `away` are not asked, and those that know another `epoch`, if one is given, count as unheard.
    Survey { epoch: Option<u64>, away: &'a [NodeId] },
}

/// What has been found of some chunks.
pub(super) struct Found {
    /// For each, in their order.
    pub(super) locations: Vec<Locations>,
    /// See [`Search::is_all_lost`].
    pub(super) is_all_lost: bool,
    /// See [`Search::is_surely_lost`].
    pub(super) is_surely_lost: bool,
    /// See [`Search::missing_members`].
    pub(super) unheard: Vec<NodeId>,
}

impl Locator {
    pub(super) fn start(
        clock: Clock,
        groups: Rc<Groups>,
        placer: Rc<Placer>,
        links: Rc<Links>,
        directory: Rc<Directory>,
        holder: Arc<Holder>,
    ) -> Rc<Self> {
        // A node that left a running cluster has handed its shards over, and saved none.
        let has_saved_shards = directory.machine().checkpoints().next().is_some();
        let latecomers = RefCell::new(has_saved_shards.then(|| Latecomers::new(clock.now())));
        let (last_id, searches, vouched, reminders) = Default::default();
        let this = Rc::new(Self {
            clock,
            groups,
            links,
            directory,
            last_id,
            searches,
            latecomers,
            vouched,
            reminders,
        });
        let locator = this.clone();
        this.directory.listen(move |news| {
            if let (News::Members, Some(latecomers)) = (news, &mut *locator.latecomers.borrow_mut()) {
                latecomers.review(clock.now(), locator.directory.machine().topology());
            }
        });
        let locator = this.clone();
        this.links.subscribe(Channel::Fragments, move |from, message| match message {
            Message::Locate { search, chunks, group: (stripe, known), count, touch } => {
                let chunks = &chunks[..chunks.len().min(MAX_ITEMS)];
                match touch {
                    Some(Touch::Read) => holder.change(|it| it.read(clock.now(), chunks)),
                    Some(Touch::Claim(claim)) => holder.change(|it| it.claim(clock.now(), chunks, claim)),
                    None => {}
                }
                let (holdings, group) =
                    (holder.locate(stripe, chunks, count), locator.groups.recorded(stripe));
                let interim = locator.groups.interim(stripe).map(|it| (stripe, Rc::unwrap_or_clone(it)));
                let epoch = group.as_ref().map_or(0, |it| it.epoch);
                let later = group.filter(|_| epoch > known).map(Rc::unwrap_or_clone);
                locator.links.send(
                    from,
                    Channel::Fragments,
                    &Message::Located {
                        search,
                        holdings,
                        epoch,
                        later: later.map(|it| (stripe, it)),
                        interim,
                    },
                );
            }
            Message::Located { search, holdings, epoch, later, interim } => {
                if !holdings.may_grow {
                    locator.has_started(from);
                }
                later.into_iter().for_each(|(stripe, group)| locator.groups.learn(stripe, group));
                interim.inspect(|(stripe, group)| locator.groups.learn_interim(*stripe, group, false));
                locator
                    .searches
                    .borrow()
                    .get(&search)
                    .inspect(|it| _ = it.send((from, Ok((epoch, holdings)))));
            }
            Message::Ping => locator.links.send(from, Channel::Fragments, &Message::Pong(holder.report())),
            Message::PingWith(report) => {
                locator.links.send(from, Channel::Fragments, &Message::Pong(holder.report()));
                locator.hear(from, report, Health::was_pinged, &placer);
            }
            Message::Pong(report) => locator.hear(from, report, Health::heard, &placer),
            Message::Remind(chunks) => {
                let is_here =
                    |(_, chunk, _): &Reminder| !holder.look(|it| it.holdings(&[*chunk])).fragments.is_empty();
                locator.reminders.borrow_mut().extend(chunks.into_iter().take(MAX_ITEMS).filter(is_here));
            }
            Message::Superseded((stripe, epoch), chunks) => {
                if let Some(group) = locator.groups.recorded(stripe).filter(|it| it.epoch == epoch) {
                    holder.give_up_other_layouts(&chunks[..chunks.len().min(MAX_ITEMS)], stripe, group.data);
                }
            }
            Message::Renew(reads) => holder.change(|inventory| {
                let now = clock.now();
                for (chunk, ago) in reads.into_iter().take(MAX_ITEMS) {
                    inventory.renew(Time(now.0.saturating_sub(ago)), &[chunk]);
                }
            }),
        });
        let locator = this.clone();
        this.links.on_down(move |peer, down| {
            locator.searches.borrow().values().for_each(|search| _ = search.send((peer, Err(down))));
        });
        this
    }

    /// Who holds what of `chunks`.
    pub(super) async fn find(&self, chunks: &[ChunkRef], goal: Goal, scope: Scope<'_>) -> Found {
        let mut by_stripe = BTreeMap::<_, Vec<_>>::new();
        for (index, chunk) in chunks.iter().enumerate() {
            chunk.stripe.inspect(|stripe| by_stripe.entry(*stripe).or_default().push(index));
        }
        let parts =
            by_stripe.iter().flat_map(|(stripe, all)| all.chunks(MAX_ITEMS).map(|part| (*stripe, part)));
        let searches = parts.map(async |(stripe, indices): (_, &[usize])| {
            loop {
                let chunks = indices.iter().map(|&index| chunks[index].id).collect();
                let (begun, group) = (self.clock.now(), self.groups.of(stripe));
                let search = self.search(stripe, &group, chunks, goal, scope).await;
                // Fragments may have moved to holders that were not asked.
                if !search.has_found_all()
                    && goal != Goal::Census
                    && self.groups.in_force(stripe).is_some_and(|it| it != group)
                {
                    continue;
                }
                let is_patient = goal == Goal::Readable && matches!(scope, Scope::Patient | Scope::Reading);
                if !is_patient || !search.missing_members().any(|node| self.was_late(begun, node)) {
                    return (indices.to_vec(), search);
                }
                sleep(LATECOMER_POLL).await;
            }
        });
        let mut found = Found {
            locations: vec![Locations::default(); chunks.len()],
            is_all_lost: true,
            is_surely_lost: true,
            unheard: Vec::new(),
        };
        for (indices, search) in join_all(searches).await {
            found.is_all_lost &= search.is_all_lost();
            found.is_surely_lost &= search.is_surely_lost();
            found.unheard.extend(search.missing_members());
            let locations = search.into_found();
            indices.into_iter().zip(locations).for_each(|(index, it)| found.locations[index] = it);
        }
        found
    }

    /// Whether the drives seem to have `chunks`, and from when on a loss calls for another look. A lack is only a suspicion.
    ///
    /// A group's holders evict in the same order, so one speaks for all. All are asked only once their losses have ended,
    /// since no further look follows that one.
    pub(super) async fn seem_to_have(&self, chunks: &[ChunkRef]) -> Option<Time> {
        let quiet_since = Time(self.clock.now().0.saturating_sub(QUIET)).max(EVER);
        let has_settled = |stripe| {
            self.groups.is_intact_since(stripe, quiet_since) && !self.groups.is_intact_since(stripe, EVER)
        };
        let are_there = match chunks
            .chunk_by(|one, next| one.stripe == next.stripe)
            .any(|run| run[0].stripe.is_some_and(has_settled))
        {
            true => self
                .find(chunks, Goal::Readable, Scope::Quick)
                .await
                .locations
                .iter()
                .all(Locations::is_readable),
            false => self.spot(chunks).await,
        };
        are_there.then_some(quiet_since)
    }

    /// Whether the spokesmen of their groups have all of `chunks`, or lately had the last of each run: tails are evicted first.
    ///
    /// A shared prompt's holders would otherwise hear of every use of every session that begins with it.
    async fn spot(&self, chunks: &[ChunkRef]) -> bool {
        let now = self.clock.now();
        let end_of = |run: &[ChunkRef]| {
            let (last, stripe) = (run.last()?, run[0].stripe.filter(|it| !self.groups.follows(*it))?);
            Some((last.id, self.groups.epoch(stripe)))
        };
        let is_fresh = |at: &Time| now.since(*at) < VOUCHED;
        let is_vouched =
            |run| end_of(run).is_some_and(|end| self.vouched.borrow().get(&end).is_some_and(is_fresh));
        let runs = chunks.chunk_by(|one, next| one.stripe == next.stripe);
        let runs = Vec::from_iter(runs.filter(|run| !is_vouched(run)));
        let ends = Vec::from_iter(runs.iter().filter_map(|run| Some((end_of(run)?, now))));
        let found = self.find(&runs.concat(), Goal::Census, Scope::Spot).await.locations;
        let are_there = found.iter().all(|it| !it.0.is_empty());
        if are_there {
            let mut vouched = self.vouched.borrow_mut();
            if vouched.len() + ends.len() > vouched.capacity() {
                vouched.retain(|_, at| is_fresh(at));
                let kept = vouched.len();
                vouched.reserve(kept);
            }
            vouched.extend(ends);
        }
        are_there
    }

    /// Tells the group of each stripe how long ago chunks of it were read.
    pub(super) fn renew(&self, reads: BTreeMap<Stripe, Vec<(ChunkId, Duration)>>) {
        let mut by_member = BTreeMap::<_, Vec<_>>::new();
        for (stripe, reads) in &reads {
            let (group, topology) = (self.groups.of(*stripe), self.groups.topology());
            for member in group.nodes().filter_map(|key| topology.member(key)) {
                by_member.entry(member.id).or_default().extend_from_slice(reads);
            }
        }
        for (member, reads) in by_member {
            for part in reads.chunks(MAX_ITEMS) {
                self.links.send(member, Channel::Fragments, &Message::Renew(part.into()));
            }
        }
    }

    /// Sends a message that has no answer.
    pub(super) fn tell(&self, node: NodeId, message: &Message) {
        self.links.send(node, Channel::Fragments, message);
    }

    /// Has `node` send something, so that [`Links::pulse`] shows whether it is running.
    pub(super) fn ping(&self, node: NodeId) {
        self.links.send(node, Channel::Fragments, &Message::Ping);
    }

    /// The same, and tells it of this node's drives.
    pub(super) fn ping_with(&self, node: NodeId, report: Report) {
        self.links.send(node, Channel::Fragments, &Message::PingWith(report));
    }

    fn hear(
        &self,
        from: NodeId,
        report: Report,
        note: fn(&mut Health, NodeId, Report) -> bool,
        placer: &Placer,
    ) {
        let is_open = report.condition != Condition::Opening;
        let counts = |it: &Report| (it.capacity_bytes, it.losses, it.evictions);
        if is_open && self.groups.health.borrow().report_if_present(from).map(counts) != Some(counts(&report))
        {
            let mut doubted = self.groups.doubted.borrow_mut();
            let is_first = !doubted.contains_key(&from.key) && (report.losses, report.evictions) == (0, 0);
            doubted.insert(from.key, if is_first { Time::default() } else { self.clock.now() });
        }
        if note(&mut self.groups.health.borrow_mut(), from, report) && is_open {
            self.has_started(from);
            // Writes may have failed while it was away.
            placer.readmit(|it| it == from);
            self.groups.changed.send_replace(());
        }
    }

    fn begin(&self, group: &DriveGroup, chunks: usize, goal: Goal, scope: Scope) -> Search {
        let nodes = Vec::from_iter(group.nodes().map(|key| self.groups.life(key)));
        let mut search =
            Search::new(goal, layout_of(group).unwrap_or_default(), nodes.iter().copied(), chunks);
        let spokesman = matches!(scope, Scope::Spot).then(|| self.groups.spokesman(group)).flatten();
        let is_away = |node: &NodeId| {
            spokesman.is_some_and(|it| it != node.key)
                || matches!(scope, Scope::Survey { away, .. } if away.contains(node))
        };
        let topology = self.groups.topology();
        nodes
            .into_iter()
            .filter(|it| topology.member(it.key).is_none() || is_away(it))
            .for_each(|it| search.gone(it));
        match scope {
            Scope::Remains { excused, .. } => search.excusing(excused),
            _ => search,
        }
    }

    fn has_started(&self, node: NodeId) {
        if let Some(latecomers) = &mut *self.latecomers.borrow_mut() {
            latecomers.heard(self.clock.now(), node.key);
        }
    }

    fn was_late(&self, begun: Time, node: NodeId) -> bool {
        self.latecomers.borrow().as_ref().is_some_and(|latecomers| latecomers.expects(begun, node.key))
    }

    async fn search(
        &self,
        stripe: Stripe,
        group: &DriveGroup,
        chunks: Vec<ChunkId>,
        goal: Goal,
        scope: Scope<'_>,
    ) -> Search {
        tracing::debug!(?stripe, chunks = chunks.len(), ?goal, ?scope, "asking a group");
        self.last_id.update(|id| id + 1);
        let (id, (inbox, mut news)) = (self.last_id.get(), mpsc::unbounded_channel());
        self.searches.borrow_mut().insert(id, inbox);
        let _close = Close(self, id);
        let mut search = self.begin(group, chunks.len(), goal, scope);
        let (count, touch) = match scope {
            Scope::Patient | Scope::Quick | Scope::Spot => (Count::All, None),
            Scope::Reading => (Count::All, Some(Touch::Read)),
            Scope::Remains { count, .. } => (count, None),
            Scope::Claiming(claim) => (Count::Working, Some(Touch::Claim(claim))),
            Scope::Survey { .. } => (Count::Working, None),
        };
        let (question, mut next_tick) = (
            Message::Locate { search: id, chunks, group: (stripe, group.epoch), count, touch },
            Instant::now() + TICK,
        );
        loop {
            while let Some(member) = search.poll_question() {
                self.links.send(member, Channel::Fragments, &question);
            }
            if search.is_over() {
                return search;
            }
            match timeout_at(next_tick, news.recv()).await {
                Ok(Some((from, Ok((known, _))))) if matches!(scope, Scope::Survey { epoch: Some(epoch), .. } if epoch != known) => {
                    search.gone(from)
                }
                Ok(Some((from, Ok((_, holdings))))) => search.answered(from, holdings),
                Ok(Some((from, Err(Down::Refused)))) => search.gone(from),
                Ok(Some((from, Err(Down::Reset)))) => search.link_broke(from),
                Ok(None) | Err(_) => {
                    search.tick(|node| self.links.pulse(node), |node| self.directory.seems_dead(node));
                    next_tick = Instant::now() + TICK;
                }
            }
        }
    }
}

/// Ends a search however its caller leaves.
struct Close<'a>(&'a Locator, u64);

impl Drop for Close<'_> {
    fn drop(&mut self) {
        self.0.searches.borrow_mut().remove(&self.1);
    }
}
