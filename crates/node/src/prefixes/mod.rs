//! Serves engines that know no sessions: blocks are stored and found by their keys.
//!
//! What is `put` becomes a chain, which is a session without a name: see [`tensorkeel_protocol::chains`]. `storing` finds
//! that chain, unless one of the put's `rivals` has its keys. A `search` serves what is in memory here without asking
//! anybody. It `follow`s the `key_index` to the chains that go on. The `publisher` derives that index from the directory,
//! to which the `describer` gives the keys that no put has.
//!
//! What named sessions wrote is found through `index_entries` on the node that has them, the `prefix_index` on the owners of
//! their keys, and `matching` on the node that looks. For those on disk, `manifests` has the keys, and `orphans` stands in for a dead home.

mod describer;
mod follow;
mod forwarding;
mod hint_table;
mod index_entries;
mod key_index;
mod ledger;
mod lookup;
mod manifests;
mod matching;
mod message;
mod milestones;
mod orphans;
mod peers;
mod prefix_index;
mod publisher;
mod put;
mod recent;
mod rivals;
mod search;
mod shard_map;
mod stale;
mod storing;

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use describer::Describer;
use forwarding::Forwarding;
use index_entries::IndexEntries;
use key_index::KeyIndex;
use manifests::Manifests;
use matching::QuietHeads;
use message::{Answer, Question};
use orphans::Orphans;
use peers::Peers;
use prefix_index::{Crowding, PrefixIndex};
use publisher::Publisher;
use recent::{RecentRanks, RecentResolves};
pub(crate) use stale::StaleReads;
use tensorkeel_core::engine::{KeyRequest, Response};
use tensorkeel_core::{KeyId, NodeId, Result, SessionId, ShardConfig};
use tensorkeel_transport::Links;
use tokio::sync::Mutex;
use tokio::task::spawn_local;
use tokio::time::Instant;

use crate::directory::{Directory, News};
use crate::engines::Engine;
use crate::session_lock::SessionLocks;
use crate::sessions::{LocalCopy, Sessions, Spares};
use crate::store::{Purpose, Store};

/// This node's part in finding blocks by key.
pub(crate) struct Prefixes {
    directory: Rc<Directory>,
    store: Rc<Store>,
    sessions: Rc<Sessions>,
    spares: Rc<Spares>,
    peers: Rc<Peers>,
    key_index: Rc<KeyIndex>,
    describer: Rc<Describer>,
    publisher: Rc<Publisher>,
    forwarding: Rc<Forwarding>,
    recent: RefCell<RecentResolves>,
    ranks: RefCell<RecentRanks>,
    /// The keys at which puts are under way, each under the name that its chain would have.
    first_keys: SessionLocks,
    index_entries: IndexEntries,
    manifests: Rc<Manifests>,
    orphans: Orphans,
    prefix_index: RefCell<PrefixIndex>,
    quiet_heads: RefCell<QuietHeads>,
    /// Held by the one search that is going through many sessions.
    long_matching: Mutex<()>,
    lookups: Cell<u64>,
}

impl Prefixes {
    pub(crate) fn start(
        links: Rc<Links>,
        directory: Rc<Directory>,
        store: Rc<Store>,
        sessions: Rc<Sessions>,
        spares: Rc<Spares>,
    ) -> Rc<Self> {
        let peers = Peers::new(links.clone());
        let key_index = KeyIndex::start(directory.clone(), peers.clone());
        let forwarding = Forwarding::new(peers.clone());
        let publisher = Publisher::start(directory.clone(), peers.clone());
        let describer = Describer::start(directory.clone(), store.clone(), sessions.clone());
        let manifests = Rc::new(Manifests::default());
        let index_entries = IndexEntries::new(directory.clone(), peers.clone(), manifests.clone());
        let (recent, first_keys, prefix_index, quiet_heads, long_matching, lookups) = Default::default();
        let this = Rc::new(Self {
            directory,
            store,
            sessions,
            spares,
            peers,
            key_index,
            describer,
            publisher,
            forwarding,
            recent,
            ranks: RefCell::default(),
            first_keys,
            index_entries,
            manifests,
            orphans: Orphans::default(),
            prefix_index,
            quiet_heads,
            long_matching,
            lookups,
        });

        spawn_local(this.clone().read_manifests());
        spawn_local(this.clone().sweep_manifests());
        spawn_local(this.clone().index_orphans());
        let prefixes = this.clone();
        this.peers.serve(move |from, question| prefixes.clone().answer(from, question));
        let prefixes = this.clone();
        this.sessions.watch(move |session, copy| prefixes.index(session, copy));
        let prefixes = this.clone();
        this.directory.listen(move |news| prefixes.hear(news));
        let prefixes = this.clone();
        links.on_down(move |peer, _| prefixes.forget_nodes(|node| node == peer));
        this
    }

    pub(crate) async fn serve(
        self: &Rc<Self>,
        engine: &Engine,
        request: KeyRequest,
        deadline: Instant,
    ) -> Result<Response> {
        let turn = |limit| Purpose::of_call(limit, deadline);
        Ok(match request {
            KeyRequest::Put(put) => {
                let versions = self.put(engine, put, deadline).await;
                Response::Versions(versions.map_err(|error| self.store.memory().shed_if_overloaded(error))?)
            }
            KeyRequest::Resolve(query, limit) => {
                Response::View(self.resolve(engine, &query, turn(limit), deadline).await?)
            }
            KeyRequest::Stream(query, limit) => {
                Response::View(self.clone().stream(engine, query, turn(limit), deadline).await?)
            }
            KeyRequest::Next(after) => Response::View(engine.next(after).await?),
            KeyRequest::PrefixLen(query) => Response::Count(self.prefix_len(engine, &query, deadline).await),
        })
    }

    /// How many lookups this node has answered for the shards that it keeps. They are not logged.
    pub(crate) fn lookups(&self) -> u64 {
        self.lookups.get()
    }

    /// At how many keys other nodes' sessions are indexed here.
    pub(crate) fn index_entries(&self) -> u64 {
        self.prefix_index.borrow().len() as u64
    }

    /// Returns once what has been appended to `session` can be found by its keys, or that takes too long.
    pub(crate) async fn make_findable(&self, session: &SessionId) {
        self.index_entries.settle(session).await;
    }

    /// How many keys of chains this node keeps hints for.
    pub(crate) fn indexed_keys(&self) -> u64 {
        self.key_index.len() as u64
    }

    /// Takes the hints of a shard that this node is about to adopt, so that no key is missed in between.
    pub(crate) async fn copy_hints(&self, shard: &ShardConfig) -> Result<()> {
        self.key_index.copy(shard).await
    }

    /// Indexes `session` by its `copy` here, or as an orphan.
    fn index(&self, session: &SessionId, copy: Option<LocalCopy>) {
        self.orphans.look_at(session, |orphan| {
            self.index_entries.update(session, copy.filter(|copy| copy.is_home()).or(orphan).or(copy))
        });
    }

    fn index_again(&self, session: &SessionId) {
        self.sessions.look_at(session, |copy| self.index(session, copy));
    }

    fn hear(self: &Rc<Self>, news: &News) {
        match news {
            News::Regrouped(shard) if shard.owner != self.peers.me() => self.publisher.recheck(shard),
            // The owner itself could not read the shard while that was sealed.
            News::Recheck(shard) | News::Regrouped(shard) => {
                if shard.owner != self.peers.me() {
                    self.prefix_index.borrow_mut().forget_shard(shard);
                }
                self.index_entries.announce_again(shard);
                self.publisher.recheck(shard);
                self.key_index.shards_changed();
                if shard.owner == self.peers.me() {
                    self.describer.may_import.notify_one();
                }
                if shard.owner == self.peers.me() || !self.orphans.is_empty() {
                    self.orphans.may_have_changed.notify_one();
                }
            }
            News::Members => {
                self.describer.may_import.notify_one();
                self.orphans.may_have_changed.notify_one();
                let directory = self.directory.machine();
                self.forget_nodes(|node| directory.topology().is_proved_dead(node));
            }
            News::Notice(_) | News::Silence => {}
        }
    }

    fn take_index_entries(&self, from: NodeId, epoch: u64, keys: Vec<(KeyId, bool)>) {
        let (mut hints, directory, mut crowded) =
            (self.prefix_index.borrow_mut(), self.directory.machine(), Crowding::new());
        for (key, is_entry) in keys {
            let shard = directory.topology().shard_at(key.slot());
            let has_left =
                shard.is_some_and(|shard| shard.owner != self.peers.me() && shard.token.epoch >= epoch);
            if !is_entry || has_left {
                hints.remove(key, from, &mut crowded);
            } else {
                hints.add(key, from, epoch, &mut crowded);
            }
        }
        self.tell_of(crowded);
    }

    fn forget_nodes(&self, is_lost: impl Fn(NodeId) -> bool) {
        let mut crowded = Crowding::new();
        self.prefix_index.borrow_mut().forget_nodes(is_lost, &mut crowded);
        self.tell_of(crowded);
    }

    fn tell_of(&self, crowded: Crowding) {
        crowded.into_iter().for_each(|(node, keys)| self.peers.tell(node, Question::Crowded(keys)));
    }

    async fn answer(self: Rc<Self>, from: NodeId, question: Question) -> Answer {
        match question {
            Question::LookUp(namespace, keys) => {
                self.lookups.update(|lookups| lookups + 1);
                return Answer::Listings(keys.into_iter().map(|key| self.listing(&namespace, key)).collect());
            }
            Question::Forward(parcels) => self.forwarding.forward(parcels),
            Question::Deliver(parcels) => self.key_index.receive(parcels),
            Question::Missed(node) => self.publisher.check_soon(node),
            Question::Restate(parcel, pairs) => self.publisher.restate_soon(parcel, pairs),
            Question::Put(namespace, key, chain) => return self.take_word(&namespace, key, chain),
            Question::Announced(words) => self.key_index.take_announced(&words),
            Question::CopyHints(keys, first) => return self.key_index.page(from, &keys, first),
            Question::Copied(updates) => Box::pin(self.key_index.take_copied(updates)).await,
            Question::Inherited(chunks) => self.store.memory().note_duplicates(&chunks),
            Question::Match(query) => return Answer::Matches(Box::pin(self.matches_for_peer(&query)).await),
            Question::IndexEntries { epoch, keys } => self.take_index_entries(from, epoch, keys),
            Question::Crowded(keys) => {
                for session in self.index_entries.crowded(&keys) {
                    self.index_again(&session);
                }
            }
            Question::Crowd(key) => return Answer::Crowd(self.prefix_index.borrow().all(key)),
            Question::MatchReadable(query, from) => {
                return Answer::Matches(Box::pin(self.readable_matches(&query, from)).await);
            }
            Question::Incarnation(session) => {
                let machine = self.directory.machine();
                let record = machine.state_at(session.slot()).and_then(|state| state.session(&session));
                return Answer::Incarnation(record.map(|it| it.incarnation));
            }
            Question::Ping => {}
        }
        Answer::Noted
    }
}
