//! Serves engines that know no sessions: blocks are stored and found by their keys.
//!
//! Each block that was put is a chunk of its own, so it wins or loses its key, is fetched and is evicted alone.
//! A key that is here is served from here, and nobody else hears of it.
//!
//! `shelf` keeps the blocks, `ranking` and `overflow` say which go and where to, `ledger`
//! tells the directory about them, `peers` asks other nodes, and `put`,
//! `search` and `resolve` are the requests themselves. What sessions wrote is found through `anchors` on the
//! node that has them, `hints` on the owners of their keys, and `matching` on the node that looks.

mod anchors;
mod handoff;
mod hints;
mod ledger;
mod matching;
mod message;
mod overflow;
mod peers;
mod put;
mod ranking;
mod resolve;
mod search;
mod shelf;

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use anchors::Anchors;
pub(crate) use handoff::PutBatch;
use hints::Hints;
use ledger::Ledger;
use message::{Answer, Question};
use peers::Peers;
use shelf::Shelf;
use tensorkeel_core::engine::{KeyRequest, Response};
use tensorkeel_core::{NodeId, Result, SessionId};
use tensorkeel_protocol::state::KeyId;
use tensorkeel_transport::Links;
use tokio::task::spawn_local;
use tokio::time::Instant;

use crate::directory::{Directory, News};
use crate::engines::Engine;
use crate::fetch::Fetcher;
use crate::room::Room;
use crate::sessions::Sessions;

/// This node's part in finding blocks by key.
pub(crate) struct Sharing {
    directory: Rc<Directory>,
    fetcher: Rc<Fetcher>,
    room: Rc<Room>,
    sessions: Rc<Sessions>,
    anchors: Anchors,
    hints: RefCell<Hints>,
    shelf: Rc<Shelf>,
    peers: Rc<Peers>,
    ledger: Rc<Ledger>,
    lookups: Cell<u64>,
}

impl Sharing {
    pub(crate) fn start(
        links: Rc<Links>,
        directory: Rc<Directory>,
        fetcher: Rc<Fetcher>,
        sessions: Rc<Sessions>,
        room: Rc<Room>,
    ) -> Rc<Self> {
        let (shelf, peers) = (Rc::new(Shelf::new(room.capacity_bytes())), Peers::new(links.clone()));
        room.add_evictor(&shelf);
        let ledger = Ledger::start(shelf.clone(), directory.clone(), peers.clone());
        let (anchors, hints) = (Anchors::new(directory.clone(), peers.clone()), RefCell::default());
        let this = Rc::new(Self {
            directory,
            fetcher,
            room,
            sessions,
            anchors,
            hints,
            shelf,
            peers,
            ledger,
            lookups: Cell::new(0),
        });
        let sharing = this.clone();
        this.peers.serve(move |from, question| sharing.answer(from, question));
        let sharing = this.clone();
        this.sessions.watch(move |session, copy| sharing.anchors.update(session, copy));
        let sharing = this.clone();
        this.directory.listen(move |news| sharing.hear(news));
        let sharing = this.clone();
        links.on_down(move |peer, _| sharing.hints.borrow_mut().forget_nodes(|node| node == peer));
        spawn_local(this.clone().keep_offering());
        this
    }

    pub(crate) async fn serve(
        &self,
        engine: &Engine,
        request: KeyRequest,
        deadline: Instant,
    ) -> Result<Response> {
        Ok(match request {
            KeyRequest::Put(put) => {
                Response::Versions(self.put(engine, &put.namespace, put.new, deadline).await?)
            }
            KeyRequest::Resolve(query) => Response::View(self.resolve(engine, &query, deadline).await?),
            KeyRequest::PrefixLen(query) => Response::Count(self.prefix_len(&query, deadline).await),
        })
    }

    /// How many lookups this node has answered for the shards that it keeps. They are not logged.
    pub(crate) fn lookups(&self) -> u64 {
        self.lookups.get()
    }

    /// At how many keys other nodes' sessions are anchored here.
    pub(crate) fn anchors(&self) -> u64 {
        self.hints.borrow().len() as u64
    }

    /// Returns once what has been appended to `session` can be found by its keys, or that takes too long.
    pub(crate) async fn make_findable(&self, session: &SessionId) {
        self.anchors.settle(session).await;
    }

    fn hear(&self, news: &News) {
        match news {
            News::Recheck(shard) => {
                if shard.owner != self.peers.me() {
                    self.hints.borrow_mut().forget_shard(shard);
                }
                self.anchors.announce_again(shard);
            }
            News::Members => {
                let directory = self.directory.machine();
                self.hints.borrow_mut().forget_nodes(|node| directory.topology().is_proved_dead(node));
            }
            News::Notice(_) => {}
        }
    }

    fn take_hints(&self, from: NodeId, epoch: u64, keys: Vec<(KeyId, bool)>) {
        let (mut hints, directory, mut crowded) =
            (self.hints.borrow_mut(), self.directory.machine(), Vec::new());
        for (key, is_anchor) in keys {
            let shard = directory.topology().shard_at(key.slot());
            let has_left =
                shard.is_some_and(|shard| shard.owner != self.peers.me() && shard.token.epoch >= epoch);
            // Whoever has the block that was put under a key passes it without a lookup.
            let is_put = || directory.keys_at(key.slot()).is_some_and(|keys| keys.listing(key).is_some());
            if !is_anchor || has_left {
                hints.remove(key, from);
            } else if hints.add(key, from, epoch) || is_put() {
                crowded.push(key);
            }
        }
        if !crowded.is_empty() {
            self.peers.tell(from, Question::Crowded(crowded));
        }
    }

    fn answer(self: &Rc<Self>, from: NodeId, question: Question) -> Answer {
        match question {
            Question::LookUp(keys) => {
                self.lookups.update(|lookups| lookups + 1);
                return Answer::Listings(keys.into_iter().map(|key| self.listing(key)).collect());
            }
            Question::Holds(blocks) => {
                return Answer::Holds(
                    blocks.into_iter().map(|(key, version)| self.shelf.has(key, version)).collect(),
                );
            }
            Question::Match(query) => return Answer::Matches(self.local_matches(&query)),
            Question::Offer(offer) => return self.consider(from, offer),
            Question::Copied(chain) => self.choose_keeper(from, chain),
            Question::Kept(chain) => self.shelf.note_duplicated(&chain),
            Question::Ousted(keys) => keys.into_iter().for_each(|key| self.shelf.doubt(key..=key)),
            Question::Anchors { epoch, keys } => self.take_hints(from, epoch, keys),
            Question::Crowded(keys) => {
                for session in self.anchors.crowded(&keys) {
                    self.sessions.look_at(&session, |copy| self.anchors.update(&session, copy));
                }
            }
            Question::Ping => {}
        }
        Answer::Noted
    }
}
