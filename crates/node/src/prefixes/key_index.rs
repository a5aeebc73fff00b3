//! Finds the chain of any key that was put, so that a key can be asked for alone or from the middle of a put.
//!
//! The index is made of hints, which the `publisher` derives from the directory. They name chains and not nodes, so a
//! conversation that moves changes none. A wrong one costs a read of the directory, and a lost one a miss.
//!
//! The owner of a key's shard keeps its hints, so one lookup tells all about the key. This is that owner's side. Two
//! shortcuts only make hints come sooner: a writer *announces* the first key of its put, and a node
//! that is asked to take a shard *copies* its hints first.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::rc::Rc;
use std::time::Duration;

use foldhash::HashMap;
use smallvec::SmallVec;
use tensorkeel_core::{Error, KeyId, Namespace, NodeId, Result, ShardConfig, frame};
use tensorkeel_memory::Chunk;
use tensorkeel_protocol::state::{Fingerprint, Hint, Place};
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
/// An announced hint is kept for once or twice this long, which outlasts a takeover of its chain's shard.
const ANNOUNCED_LIFETIME: Duration = Duration::from_secs(3);

/// The hints that this node keeps.
pub(super) struct KeyIndex {
    directory: Rc<Directory>,
    peers: Rc<Peers>,
    table: HintTable,
    /// Held by whoever changes the table. Lookups do not wait for it.
    ledger: Mutex<Ledger>,
    inbox: mpsc::Sender<Vec<Parcel>>,
    /// The newer and the older ones. They are apart from the table, whose checksums count only what was published.
    announced: RefCell<[HashMap<Fingerprint, Place>; 2]>,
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

    /// Some places of `key`, the latest first.
    pub(super) fn get(&self, key: KeyId) -> SmallVec<[Place; 1]> {
        let key = Fingerprint::of(key);
        let mut places = self.table.get(key);
        for place in self.announced.borrow().iter().rev().filter_map(|all| all.get(&key)) {
            if !places.contains(place) {
                places.insert(0, *place);
            }
        }
        places
    }

    /// Whether a published hint leads from `key` to `chain`.
    pub(super) fn has_published(&self, key: KeyId, chain: KeyId) -> bool {
        self.table.get(Fingerprint::of(key)).iter().any(|place| place.chain == chain)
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

    /// Announces the first keys of a put's later chunks, without waiting. A host may have the first chunk through another chain.
    pub(super) fn announce_chunks(&self, namespace: &Namespace, mut place: Place, chunks: &[Chunk]) {
        for (before, chunk) in chunks.iter().zip(&chunks[1..]) {
            place.position += before.len() as u32;
            let key = Fingerprint::of(chunk.whole().first_key.within(namespace));
            let owner = self.directory.machine().topology().shard_at(key.slot()).map(|shard| shard.owner);
            owner
                .into_iter()
                .for_each(|it| self.peers.tell(it, Question::Announce(vec![Hint { key, place }])));
        }
    }

    /// Tells the owner of a put's first key. Gives the other chains that it knows for that key, if it answers within `limit`.
    pub(super) async fn announce(&self, hint: Hint, limit: Duration) -> Vec<KeyId> {
        let owner = self.directory.machine().topology().shard_at(hint.key.slot()).map(|shard| shard.owner);
        let Some(owner) = owner else { return Vec::new() };
        match self.peers.ask(owner, Question::Announce(vec![hint]), limit).await {
            Ok(Answer::Overlapped(chains)) => chains,
            _ => Vec::new(),
        }
    }

    /// The owner's side of an announcement. Gives the other chains of these keys.
    pub(super) fn take_announced(&self, hints: &[Hint]) -> Vec<KeyId> {
        let others = BTreeSet::from_iter(hints.iter().flat_map(|hint| {
            self.get(hint.key.id())
                .into_iter()
                .map(|place| place.chain)
                .filter(|chain| *chain != hint.place.chain)
        }));
        self.pass_on(hints, |hint| Some(hint.key), Question::Announce);
        self.announced.borrow_mut()[0].extend(hints.iter().map(|hint| (hint.key, hint.place)));
        self.is_untidy.notify_one();
        others.into_iter().collect()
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
            let hints =
                Vec::from_iter(announced.iter().rev().flatten().map(|(&key, &place)| Hint { key, place }));
            self.pass_on(
                &hints,
                |hint| Some(hint.key).filter(|key| keys.contains(&key.id())),
                Question::Announce,
            );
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
