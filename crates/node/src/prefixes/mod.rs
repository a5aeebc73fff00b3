//! Serves engines that know no sessions: blocks are stored and found by their keys.
//!
//! What is `put` becomes a chain, which is a session without a name: see [`tensorkeel_protocol::chains`]. `storing` finds
//! that chain, unless one of the put's `rivals` has its keys. A `search` serves what is in memory here without asking
//! anybody. Otherwise it asks the `key_index` for `leads`, and `follow`s a chain or a `named` session that goes on.
//! The `publisher` derives that index from the directory's records, of both kinds alike.

mod follow;
mod forwarding;
mod hint_table;
mod key_index;
mod leads;
mod ledger;
mod lookup;
mod message;
mod milestones;
mod named;
mod peers;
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

use forwarding::Forwarding;
use key_index::{KeyIndex, MAX_CROWD};
use message::{Answer, Question};
use peers::Peers;
use publisher::Publisher;
use recent::{RecentRanks, RecentResolves};
pub(crate) use stale::StaleReads;
use tensorkeel_core::engine::{KeyRequest, Response};
use tensorkeel_core::{NodeId, Result, ShardConfig};
use tensorkeel_transport::Links;
use tokio::time::Instant;

use crate::directory::{Directory, News};
use crate::engines::Engine;
use crate::session_lock::SessionLocks;
use crate::sessions::{Sessions, Spares};
use crate::store::{Purpose, Store};

/// This node's part in finding blocks by key.
pub(crate) struct Prefixes {
    directory: Rc<Directory>,
    store: Rc<Store>,
    sessions: Rc<Sessions>,
    spares: Rc<Spares>,
    peers: Rc<Peers>,
    key_index: Rc<KeyIndex>,
    publisher: Rc<Publisher>,
    forwarding: Rc<Forwarding>,
    recent: RefCell<RecentResolves>,
    ranks: RefCell<RecentRanks>,
    /// The keys at which puts are under way, each under the name that its chain would have.
    first_keys: SessionLocks,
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
        let peers = Peers::new(links);
        let key_index = KeyIndex::start(directory.clone(), peers.clone());
        let forwarding = Forwarding::new(peers.clone());
        let publisher = Publisher::start(directory.clone(), peers.clone());
        let (recent, first_keys, lookups) = Default::default();
        let this = Rc::new(Self {
            directory,
            store,
            sessions,
            spares,
            peers,
            key_index,
            publisher,
            forwarding,
            recent,
            ranks: RefCell::default(),
            first_keys,
            lookups,
        });

        let prefixes = this.clone();
        this.peers.serve(move |from, question| prefixes.clone().answer(from, question));
        let prefixes = this.clone();
        this.directory.listen(move |news| prefixes.hear(news));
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

    /// How many hints this node keeps.
    pub(crate) fn indexed_keys(&self) -> u64 {
        self.key_index.len() as u64
    }

    /// Takes the hints of a shard that this node is about to adopt, so that no key is missed in between.
    pub(crate) async fn copy_hints(&self, shard: &ShardConfig) -> Result<()> {
        self.key_index.copy(shard).await
    }

    fn hear(&self, news: &News) {
        match news {
            News::Regrouped(shard) if shard.owner != self.peers.me() => self.publisher.recheck(shard),
            // The owner itself could not read the shard while that was sealed.
            News::Recheck(shard) | News::Regrouped(shard) => {
                self.publisher.recheck(shard);
                self.key_index.shards_changed();
            }
            News::Members | News::Notice(_) | News::Silence => {}
        }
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
            Question::Crowd(key) => return Answer::Crowd(self.key_index.get(key, MAX_CROWD)),
            Question::Incarnation(session) => {
                let machine = self.directory.machine();
                let record = machine.state_at(session.slot()).and_then(|state| state.session(&session));
                return Answer::Incarnation(record.map(|it| it.incarnation));
            }
        }
        Answer::Noted
    }
}
