//! Finds the records that have a key, be they chains or sessions.
//!
//! The index is made of hints, which the `publisher` derives from the directory. They name records and not nodes, so a
//! conversation that moves changes none. A wrong one costs a read of the directory, and a lost one a miss.
//!
//! The owner of a key's shard keeps its hints, so one lookup tells all about the key. This is that owner's side. Two
//! shortcuts only make hints come sooner: a writer *announces* the first key of what it has written, and a node
//! that is asked to take a shard *copies* its hints first.

use std::cell::RefCell;
use std::ops::RangeInclusive;
use std::rc::Rc;
use std::time::Duration;

use foldhash::HashMap;
use smallvec::SmallVec;
use tensorkeel_core::{Error, KeyId, NodeId, Result, ShardConfig, frame};
use tensorkeel_protocol::state::{Fingerprint, Hint, Kind, Place};
use tokio::sync::{Mutex, MutexGuard, Notify, mpsc};
use tokio::task::{spawn_local, yield_now};
use tokio::time::{Instant, sleep};

use super::hint_table::{Bucket, HintTable};
use super::ledger::{Ledger, Order};
use super::message::{Answer, Pair, Parcel, Question, Update};
use super::peers::Peers;
use super::shard_map::ShardMap;
use crate::directory::Directory;

/// About the most hints in one message, and that are looked at before other tasks run.
pub(super) const MAX_BATCH: usize = 4096;
/// So many deliveries wait to be applied. A further one is dropped, and made up for like any that is lost.
const MAX_DELIVERIES: usize = 1024;
const PAGE_TIMEOUT: Duration = Duration::from_secs(1);
/// How long after its last page a copy is kept up to date. By then the shard has changed hands and every publisher knows.
const COPY_LIFETIME: Duration = Duration::from_secs(10);
/// An announced hint is kept for once or twice this long, which outlasts a takeover of its record's shard.
const ANNOUNCED_LIFETIME: Duration = Duration::from_secs(3);

/// A put that has been announced has landed within this time, unless something is wrong.
pub(super) const LANDING_TIME: Duration = Duration::from_millis(100);
/// A lookup gives so many of the latest places of each kind, and the first, which is usually that of the writer.
pub(super) const LATEST_PLACES: usize = 2;
/// A search that all of those have failed gets so many. No more are kept of those that are announced for a key.
pub(super) const MAX_CROWD: usize = 256;

/// The places that have been announced for a key, each with the time of its first word.
type Announced = SmallVec<[(Place, Instant); 1]>;

/// The hints that this node keeps.
pub(super) struct KeyIndex {
    directory: Rc<Directory>,
    peers: Rc<Peers>,
    table: HintTable,
    /// Held by whoever changes the table. Lookups do not wait for it.
    ledger: Mutex<Ledger>,
    inbox: mpsc::Sender<Vec<Parcel>>,
    /// The newer and the older ones. They are apart from the table, whose checksums count only what was published.
    announced: RefCell<[HashMap<Fingerprint, Announced>; 2]>,
    /// What successors are copying from here, and what this node is copying.
    outgoing: Copies,
    incoming: Copies,
    is_untidy: Notify,
}

/// Ranges of keys whose hints two nodes keep for a while, each with the other node and the end of that time.
#[derive(Default)]
struct Copies(RefCell<Vec<(RangeInclusive<KeyId>, NodeId, Instant)>>);

impl KeyIndex {
    pub(super) fn start(directory: Rc<Directory>, peers: Rc<Peers>) -> Rc<Self> {
        let (inbox, parcels) = mpsc::channel(MAX_DELIVERIES);
        let this = Rc::new(Self {
            directory,
            peers,
            table: HintTable::default(),
            ledger: Mutex::default(),
            inbox,
            announced: RefCell::default(),
            outgoing: Copies::default(),
            incoming: Copies::default(),
            is_untidy: Notify::new(),
        });
        spawn_local(this.clone().unpack(parcels));
        spawn_local(this.clone().tidy());
        this
    }

    /// The `latest` places of each kind that `key` has, and its first: of those announced, and then of those published.
    pub(super) fn get(&self, key: KeyId, latest: usize) -> Vec<Place> {
        let (key, announced, mut places) = (Fingerprint::of(key), self.announced.borrow(), Vec::new());
        let words =
            || announced.iter().rev().filter_map(|all| all.get(&key)).flatten().map(|(place, _)| *place);
        for kind in Kind::ALL {
            let published = self.table.get(key, kind, latest);
            let mut words = words().filter(|word| word.kind == kind);
            let first = words.next();
            let is_new = |word: &Place| published.iter().all(|known| known.record != word.record);
            places.extend(words.rev().take(latest).chain(first).filter(is_new));
            places.extend(published);
        }
        places
    }

    /// How many published hints this node keeps.
    pub(super) fn len(&self) -> usize {
        self.table.len()
    }

    pub(super) fn shards_changed(&self) {
        if self.len() > 0 {
            self.is_untidy.notify_one();
        }
    }

    pub(super) fn receive(&self, parcels: Vec<Parcel>) {
        drop(self.inbox.try_send(parcels));
    }

    /// The first chain that has been announced for `key` so lately that its put may still be under way.
    pub(super) fn landing(&self, key: KeyId) -> Option<KeyId> {
        let announced = self.announced.borrow();
        let mut words = announced.iter().rev().filter_map(|all| all.get(&Fingerprint::of(key))).flatten();
        words
            .find(|(it, since)| it.kind == Kind::Chain && since.elapsed() < LANDING_TIME)
            .map(|(it, _)| it.record)
    }

    /// Keeps these hints until they have been published.
    pub(super) fn take_announced(&self, words: &[Hint]) {
        self.pass_on(words, |hint| Some(hint.key), Question::Announced);
        let [newer, _] = &mut *self.announced.borrow_mut();
        for &Hint { key, place } in words {
            let places = newer.entry(key).or_default();
            if places.iter().all(|(known, _)| *known != place) {
                places.truncate(MAX_CROWD - 1);
                places.push((place, Instant::now()));
            }
        }
        self.is_untidy.notify_one();
    }

    /// Takes the hints of `shard` from its owner, which goes on sending changes for a while.
    pub(super) async fn copy(&self, shard: &ShardConfig) -> Result<()> {
        if shard.owner == self.peers.me() {
            return Ok(());
        }
        let (keys, mut next) = (KeyId::all_in(shard), Some(Bucket::default()));
        // Otherwise the hints of a shard that comes back would go round in a circle.
        self.outgoing.end(&keys);
        while let Some(first) = next {
            self.incoming.renew(&keys, shard.owner);
            let question = Question::CopyHints(keys.clone(), first);
            let Ok(Answer::Page(page, rest)) = self.peers.ask(shard.owner, question, PAGE_TIMEOUT).await
            else {
                self.incoming.end(&keys);
                return Err(Error::Unavailable(format!(
                    "the owner of shard {} does not answer",
                    shard.shard
                )));
            };
            self.take_copied(page.into_iter().map(Update::Add).collect()).await;
            next = rest;
        }
        Ok(())
    }

    /// The owner's side of [`Self::copy`].
    pub(super) fn page(&self, successor: NodeId, keys: &RangeInclusive<KeyId>, first: Bucket) -> Answer {
        self.outgoing.renew(keys, successor);
        if first == Bucket::default() {
            let announced = self.announced.borrow();
            let all = announced.iter().rev().flatten().filter(|(key, _)| keys.contains(&key.id()));
            let words =
                all.flat_map(|(&key, places)| places.iter().map(move |&(place, _)| Hint { key, place }));
            self.pass_on(&Vec::from_iter(words), |hint| Some(hint.key), Question::Announced);
        }
        let (hints, next) = self.table.page((keys.start().slot(), keys.end().slot()), first, MAX_BATCH);
        Answer::Page(hints, next)
    }

    pub(super) async fn take_copied(&self, updates: Vec<Update>) {
        self.apply(&mut *self.lock().await, self.peers.me(), updates).await;
    }

    async fn unpack(self: Rc<Self>, mut inbox: mpsc::Receiver<Vec<Parcel>>) {
        while let Some(parcels) = inbox.recv().await {
            let mut ledger = self.lock().await;
            for parcel in parcels {
                let body = parcel.updates.get(frame::HEADER_BYTES..);
                let Some(Ok(updates)) = body.map(frame::decode) else { continue };
                match ledger.note(&parcel) {
                    Order::Next => {}
                    Order::AfterGap => self.peers.tell(parcel.from, Question::Missed(self.peers.me())),
                    Order::Outdated => continue,
                }
                let differing = self.apply(&mut ledger, parcel.from, updates).await;
                if !differing.is_empty() {
                    self.peers.tell(parcel.from, Question::Restate(parcel.number, differing));
                }
            }
            drop(ledger);
            if !inbox.is_empty() {
                yield_now().await;
            }
        }
    }

    /// Returns the pairs whose checksums differ.
    async fn apply(&self, ledger: &mut Ledger, from: NodeId, updates: Vec<Update>) -> Vec<Pair> {
        let key = |update: &Update| match update {
            Update::Add(hint) | Update::Remove(hint) | Update::Restate(hint) => Some(hint.key),
            Update::Check(_) | Update::Total(_) => None,
        };
        let (me, mut differing) = (self.peers.me(), Vec::new());
        for (count, batch) in updates.chunks(MAX_BATCH).enumerate() {
            if count > 0 {
                yield_now().await;
            }
            for update in batch {
                differing.extend(ledger.apply(&self.table, me, update).await);
                if matches!(update, Update::Total(total) if !ledger.agrees_with(me, total)) {
                    self.peers.tell(from, Question::Missed(me));
                }
            }
        }
        // Last, so that a successor which has begun to copy meanwhile misses none.
        self.pass_on(&updates, key, Question::Copied);
        self.is_untidy.notify_one();
        differing
    }

    async fn lock(&self) -> MutexGuard<'_, Ledger> {
        let mut ledger = self.ledger.lock().await;
        ledger.follow(&self.table, ShardMap::of(&self.directory)).await;
        ledger
    }

    /// Drops old announcements, and the hints of shards that have gone elsewhere.
    async fn tidy(self: Rc<Self>) {
        loop {
            self.is_untidy.notified().await;
            sleep(ANNOUNCED_LIFETIME).await;
            let [newer, _] = self.announced.take();
            let has_announced = !newer.is_empty();
            self.announced.borrow_mut()[1] = newer;
            let is_coming = |first| self.incoming.covers(KeyId::in_slot(first, 0));
            if self.lock().await.drop_foreign(&self.table, self.peers.me(), is_coming).await || has_announced
            {
                self.is_untidy.notify_one();
            }
        }
    }

    /// Tells each successor those of `items` whose keys it is copying.
    fn pass_on<T: Clone>(
        &self,
        items: &[T],
        key: impl Fn(&T) -> Option<Fingerprint>,
        wrap: fn(Vec<T>) -> Question,
    ) {
        for (keys, successor) in self.outgoing.current() {
            let is_copied = |item: &&T| key(item).is_some_and(|key| keys.contains(&key.id()));
            let copied = Vec::from_iter(items.iter().filter(is_copied).cloned());
            if !copied.is_empty() {
                self.peers.tell(successor, wrap(copied));
            }
        }
    }
}

impl Copies {
    fn renew(&self, keys: &RangeInclusive<KeyId>, other: NodeId) {
        let mut all = self.0.borrow_mut();
        all.retain(|(known, node, _)| (known, *node) != (keys, other));
        all.push((keys.clone(), other, Instant::now() + COPY_LIFETIME));
    }

    fn end(&self, keys: &RangeInclusive<KeyId>) {
        self.0.borrow_mut().retain(|(known, ..)| known.end() < keys.start() || keys.end() < known.start());
    }

    fn current(&self) -> Vec<(RangeInclusive<KeyId>, NodeId)> {
        let mut all = self.0.borrow_mut();
        all.retain(|(.., until)| Instant::now() < *until);
        all.iter().map(|(keys, node, _)| (keys.clone(), *node)).collect()
    }

    fn covers(&self, key: KeyId) -> bool {
        self.0.borrow().iter().any(|(keys, _, until)| keys.contains(&key) && Instant::now() < *until)
    }
}
