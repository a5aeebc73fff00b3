//! Asks a stripe's members which fragments they have, and answers when they ask. [`Search`] decides.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use futures::future::join_all;
use tensorkeel_core::{ChunkId, ChunkRef, NodeId, Stripe};
use tensorkeel_protocol::Time;
use tensorkeel_protocol::disk::{
    Claim, Fill, Goal, Holdings, Latecomers, Layout, Locations, Search, TICK, members, members_beyond,
};
use tensorkeel_transport::{Channel, Down, Links};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout_at};

use super::holder::Holder;
use super::wire::{Count, MAX_ITEMS, Message, Touch};
use crate::clock::Clock;
use crate::directory::{Directory, News};

/// How often a search is repeated while it lacks the fragments of a member that has yet to start.
const LATECOMER_POLL: Duration = Duration::from_millis(100);

/// No search has this number.
const PING: u64 = 0;

/// Tells a search of answers, and with `None` of nodes that are gone.
type Inbox = mpsc::UnboundedSender<(NodeId, Option<Holdings>)>;

/// This node's searches.
pub(super) struct Locator {
    clock: Clock,
    layout: Layout,
    links: Rc<Links>,
    directory: Rc<Directory>,
    last_id: Cell<u64>,
    searches: RefCell<HashMap<u64, Inbox>>,
    latecomers: RefCell<Option<Latecomers>>,
    /// Those that have answered a ping, with their drives open.
    heard: RefCell<BTreeMap<NodeId, Pong>>,
}

/// Whom a search asks, and why.
#[derive(Clone, Copy)]
pub(super) enum Scope<'a> {
    /// Every member if need be, since a chunk that is not found is missed or given up.
    Everywhere,
    /// The same, to read the chunks. Every holder that is asked counts that as a use, also that of the parity.
    Reading,
    /// Every member, before a record is freed: see [`Search::excusing`].
    Remains { excused: &'a [NodeId], count: Count },
    /// The stripe's members.
    Near,
    /// The same, and they keep what they have for this claim.
    Claiming(Claim),
    /// Those of them that are not `away`. `is_leaving` is for [`Count::Staying`].
    Siblings { away: &'a [NodeId], is_leaving: bool },
}

/// The answer to a ping. See [`Message::Located`].
pub(super) struct Pong {
    pub(super) losses: u32,
    pub(super) fill: Fill,
    pub(super) stripes: Vec<Stripe>,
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
        layout: Layout,
        links: Rc<Links>,
        directory: Rc<Directory>,
        holder: Arc<Holder>,
    ) -> Rc<Self> {
        // A node that left a running cluster has handed its shards over, and saved none.
        let has_saved_shards = directory.machine().checkpoints().next().is_some();
        let latecomers = RefCell::new(has_saved_shards.then(|| Latecomers::new(clock.now())));
        let (last_id, searches, heard) = Default::default();
        let this = Rc::new(Self { clock, layout, links, directory, last_id, searches, latecomers, heard });
        let locator = this.clone();
        this.directory.listen(move |news| {
            if let (News::Members, Some(latecomers)) = (news, &mut *locator.latecomers.borrow_mut()) {
                latecomers.review(clock.now(), locator.directory.machine().topology());
            }
        });
        let locator = this.clone();
        this.links.subscribe(Channel::Fragments, move |from, message| match message {
            Message::Locate { search, chunks, count, touch } => {
                let chunks = &chunks[..chunks.len().min(MAX_ITEMS)];
                match touch {
                    Some(Touch::Read) => holder.change(|it| it.renew(clock.now(), chunks)),
                    Some(Touch::Claim(claim)) => holder.change(|it| it.claim(clock.now(), chunks, claim)),
                    None => {}
                }
                let holdings = holder.locate(chunks, count);
                let fill = (search == PING).then(|| holder.fill()).flatten();
                let stripes = fill
                    .map(|_| holder.look(|it| it.stripes().take(MAX_ITEMS).collect()))
                    .unwrap_or_default();
                locator.links.send(
                    from,
                    Channel::Fragments,
                    &Message::Located { search, holdings, losses: holder.losses(), fill, stripes },
                );
            }
            Message::Located { search, holdings, losses, fill, stripes } => {
                if let Some(latecomers) =
                    locator.latecomers.borrow_mut().as_mut().filter(|_| !holdings.may_grow)
                {
                    latecomers.heard(clock.now(), from.key);
                }
                if let Some(fill) = fill.filter(|_| !holdings.may_grow) {
                    locator.heard.borrow_mut().insert(from, Pong { losses, fill, stripes });
                }
                locator.searches.borrow().get(&search).inspect(|it| _ = it.send((from, Some(holdings))));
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
            if down == Down::Refused {
                locator.searches.borrow().values().for_each(|search| _ = search.send((peer, None)));
            }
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
                let begun = self.clock.now();
                let search = self.search(stripe, chunks, goal, scope).await;
                let is_patient =
                    goal == Goal::Readable && matches!(scope, Scope::Everywhere | Scope::Reading);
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

    /// Tells the members of each stripe how long ago chunks of it were read. Any of them may be standing in for another.
    pub(super) fn renew(&self, reads: BTreeMap<Stripe, Vec<(ChunkId, Duration)>>) {
        let mut by_member = BTreeMap::<_, Vec<_>>::new();
        for (stripe, reads) in &reads {
            for member in members(self.directory.machine().topology(), *stripe) {
                by_member.entry(member.id).or_default().extend_from_slice(reads);
            }
        }
        for (member, reads) in by_member {
            for part in reads.chunks(MAX_ITEMS) {
                self.links.send(member, Channel::Fragments, &Message::Renew(part.into()));
            }
        }
    }

    /// Has `node` send something, so that [`Links::pulse`] shows whether it is running.
    pub(super) fn ping(&self, node: NodeId) {
        let ping = Message::Locate { search: PING, chunks: Vec::new(), count: Count::All, touch: None };
        self.links.send(node, Channel::Fragments, &ping);
    }

    /// See [`Links::pulse`].
    pub(super) fn pulse(&self, node: NodeId) -> u32 {
        self.links.pulse(node)
    }

    /// Those that have answered a ping since the last call, with their drives open.
    pub(super) fn take_heard(&self) -> BTreeMap<NodeId, Pong> {
        self.heard.take()
    }

    fn begin(&self, stripe: Stripe, chunks: usize, goal: Goal, scope: Scope) -> Search {
        let directory = self.directory.machine();
        let topology = directory.topology();
        let mut nodes = Vec::from_iter(members(topology, stripe).iter().map(|it| it.id));
        let layout = self.layout.among(topology, &nodes);
        if let Scope::Siblings { away, .. } = scope {
            nodes.retain(|node| !away.contains(node));
        }
        let is_drained =
            |node: NodeId| topology.member(node.key).is_some_and(|it| it.draining && !it.stopping);
        let search = Search::new(goal, layout, nodes, chunks)
            .with_drained(is_drained)
            .with_hosts(|node| topology.member(node.key).map(|it| &it.host));
        match scope {
            Scope::Everywhere | Scope::Reading => {
                search.and_beyond(members_beyond(topology, stripe).map(|it| it.id))
            }
            Scope::Remains { excused, .. } => {
                search.and_beyond(members_beyond(topology, stripe).map(|it| it.id)).excusing(excused)
            }
            _ => search,
        }
    }

    fn was_late(&self, begun: Time, node: NodeId) -> bool {
        self.latecomers.borrow().as_ref().is_some_and(|latecomers| latecomers.expects(begun, node.key))
    }

    async fn search(&self, stripe: Stripe, chunks: Vec<ChunkId>, goal: Goal, scope: Scope<'_>) -> Search {
        self.last_id.update(|id| id + 1);
        let (id, (inbox, mut news)) = (self.last_id.get(), mpsc::unbounded_channel());
        self.searches.borrow_mut().insert(id, inbox);
        let _close = Close(self, id);
        let mut search = self.begin(stripe, chunks.len(), goal, scope);
        let (count, touch) = match scope {
            Scope::Everywhere | Scope::Near => (Count::All, None),
            Scope::Reading => (Count::All, Some(Touch::Read)),
            Scope::Remains { count, .. } => (count, None),
            Scope::Claiming(claim) => (Count::Working, Some(Touch::Claim(claim))),
            Scope::Siblings { is_leaving: false, .. } => (Count::Working, None),
            Scope::Siblings { is_leaving: true, .. } => (Count::Staying, None),
        };
        let (question, mut next_tick) =
            (Message::Locate { search: id, chunks, count, touch }, Instant::now() + TICK);
        loop {
            while let Some(member) = search.poll_question() {
                self.links.send(member, Channel::Fragments, &question);
            }
            if search.is_over() {
                return search;
            }
            match timeout_at(next_tick, news.recv()).await {
                Ok(Some((from, Some(holdings)))) => search.answered(from, holdings),
                Ok(Some((from, None))) => search.gone(from),
                Ok(None) | Err(_) => {
                    let is_deposed = |node| self.directory.machine().topology().is_deposed(node);
                    search.tick(|node| self.links.pulse(node), is_deposed);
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
