//! Asks a stripe's members which fragments they have, and answers when they ask. [`Search`] decides.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use futures::future::join_all;
use tensorkeel_core::{ChunkId, ChunkRef, NodeId, NodeKey, SessionId, Stripe};
use tensorkeel_protocol::Time;
use tensorkeel_protocol::disk::{
    Fill, Goal, Holdings, Idle, Latecomers, Layout, Locations, Reference, Search, TICK, members,
    members_beyond,
};
use tensorkeel_transport::{Channel, Down, Links};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout_at};

use super::holder::Holder;
use super::wire::{MAX_ITEMS, Message};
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
    /// See [`Message::Uninformed`].
    uninformed: RefCell<BTreeSet<NodeKey>>,
}

/// Whom a search asks, and why.
#[derive(Clone, Copy)]
pub(super) enum Scope<'a> {
    /// Every member if need be, since a chunk that is not found is missed or given up.
    Everywhere,
    /// The same, to read the chunks. Every holder that is asked counts that as a use, also that of the parity.
    Reading,
    /// Every member, before a record is freed: see [`Search::excusing`]. With a session, about what it keeps for that alone.
    Remains { excused: &'a [NodeId], only_of: Option<&'a SessionId> },
    /// The stripe's members.
    Near,
    /// The same, to say that the session of the references has been pinned.
    Pinning,
    /// Those of them that are not `away`. The others are as in [`Message::Locate`].
    Siblings { away: &'a [NodeId], is_leaving: bool, idle: Idle, is_pinned: bool },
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
        let (last_id, searches, heard, uninformed) = Default::default();
        let this = Rc::new(Self {
            clock,
            layout,
            links,
            directory,
            last_id,
            searches,
            latecomers,
            heard,
            uninformed,
        });
        let locator = this.clone();
        this.directory.listen(move |news| {
            if let (News::Members, Some(latecomers)) = (news, &mut *locator.latecomers.borrow_mut()) {
                latecomers.review(clock.now(), locator.directory.machine().topology());
            }
        });
        let locator = this.clone();
        this.links.subscribe(Channel::Fragments, move |from, message| match message {
            Message::Locate {
                search,
                chunks,
                references,
                idle,
                is_leaving,
                is_pinned,
                is_read,
                is_early,
                only_of,
            } => {
                let chunks = &chunks[..chunks.len().min(MAX_ITEMS)];
                let has_swept = is_early && holder.expect(chunks, &references);
                let holdings = holder.locate(chunks, &references, idle, is_pinned, is_leaving);
                let mut holdings = Holdings { has_swept, ..holdings };
                if let Some(session) = only_of {
                    let sole = holder.look(|it| it.only_of(&session));
                    holdings.fragments.retain(|&(index, _)| sole.contains(&chunks[index as usize]));
                }
                if is_read {
                    holder.change(|it| it.renew(clock.now(), chunks));
                }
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
            Message::Renew(reads) => holder.change(|references| {
                let now = clock.now();
                for (chunk, ago) in reads.into_iter().take(MAX_ITEMS) {
                    references.renew(Time(now.0.saturating_sub(ago)), &[chunk]);
                }
            }),
            Message::Uninformed(members) => {
                locator.uninformed.borrow_mut().extend(members.iter().take(MAX_ITEMS).map(|it| it.key));
            }
        });
        let locator = this.clone();
        this.links.on_down(move |peer, down| {
            if down == Down::Refused {
                locator.searches.borrow().values().for_each(|search| _ = search.send((peer, None)));
            }
        });
        this
    }

    /// Who holds what of `chunks`. Each holder also gains `references`, of which there are none or one for each.
    pub(super) async fn find(
        &self,
        chunks: &[ChunkRef],
        references: &[Reference],
        goal: Goal,
        scope: Scope<'_>,
    ) -> Found {
        let mut by_stripe = BTreeMap::<_, Vec<_>>::new();
        for (index, chunk) in chunks.iter().enumerate() {
            chunk.stripe.inspect(|stripe| by_stripe.entry(*stripe).or_default().push(index));
        }
        let parts =
            by_stripe.iter().flat_map(|(stripe, all)| all.chunks(MAX_ITEMS).map(|part| (*stripe, part)));
        let searches = parts.map(async |(stripe, indices): (_, &[usize])| {
            loop {
                let references = indices.iter().filter_map(|&index| references.get(index).cloned()).collect();
                let chunks = indices.iter().map(|&index| chunks[index].id).collect();
                let begun = self.clock.now();
                let search = self.search(stripe, chunks, references, goal, scope).await;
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
            let (late, locations) = (Vec::from_iter(search.late_members()), search.into_found());
            if matches!(scope, Scope::Near) && !references.is_empty() && !late.is_empty() {
                self.report_uninformed(late, &locations);
            }
            indices.into_iter().zip(locations).for_each(|(index, it)| found.locations[index] = it);
        }
        found
    }

    /// The holders of chunks that lack a fragment pass their references on to `members`, and make again what those have erased.
    fn report_uninformed(&self, members: Vec<NodeId>, found: &[Locations]) {
        let lacking = found.iter().filter(|it| it.is_readable() && !self.is_whole(it));
        let message = Message::Uninformed(members);
        for holder in BTreeSet::from_iter(lacking.flat_map(|it| &it.0).map(|(holder, _)| *holder)) {
            self.links.send(holder, Channel::Fragments, &message);
        }
    }

    /// The members that have been [reported](Message::Uninformed) since the last call.
    pub(super) fn take_uninformed(&self) -> BTreeSet<NodeKey> {
        self.uninformed.take()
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

    /// Whether a chunk has all the fragments that it can be expected to have.
    pub(super) fn is_whole(&self, locations: &Locations) -> bool {
        let layout = self.layout.on_hosts(self.directory.machine().topology().members().len());
        locations.surplus() >= Some(layout.has_parity().into())
    }

    /// Has `node` send something, so that [`Links::pulse`] shows whether it is running.
    pub(super) fn ping(&self, node: NodeId) {
        let (chunks, references, idle, is_leaving, is_pinned, is_read, is_early) = Default::default();
        self.links.send(
            node,
            Channel::Fragments,
            &Message::Locate {
                search: PING,
                chunks,
                references,
                idle,
                is_leaving,
                is_pinned,
                is_read,
                is_early,
                only_of: None,
            },
        );
    }

    /// Whether this node has ever looked for a chunk that has a stripe.
    pub(super) fn has_searched(&self) -> bool {
        self.last_id.get() > 0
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

    async fn search(
        &self,
        stripe: Stripe,
        chunks: Vec<ChunkId>,
        references: Vec<Reference>,
        goal: Goal,
        scope: Scope<'_>,
    ) -> Search {
        self.last_id.update(|id| id + 1);
        let (id, (inbox, mut news)) = (self.last_id.get(), mpsc::unbounded_channel());
        self.searches.borrow_mut().insert(id, inbox);
        let _close = Close(self, id);
        let mut search = self.begin(stripe, chunks.len(), goal, scope);
        let is_leaving = matches!(scope, Scope::Siblings { is_leaving: true, .. });
        let idle = if let Scope::Siblings { idle, .. } = scope { idle } else { Idle::default() };
        let (is_pinned, is_read) = (
            matches!(scope, Scope::Pinning | Scope::Siblings { is_pinned: true, .. }),
            matches!(scope, Scope::Reading),
        );
        let is_early = matches!(scope, Scope::Near) && !references.is_empty();
        let (question, mut next_tick) = (
            Message::Locate {
                search: id,
                chunks,
                references,
                idle,
                is_leaving,
                is_pinned,
                is_read,
                is_early,
                only_of: if let Scope::Remains { only_of, .. } = scope { only_of.cloned() } else { None },
            },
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
