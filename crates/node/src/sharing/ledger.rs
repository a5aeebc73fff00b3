//! Keeps the directory's records of keys in step with the shelf, with one commit for each shard concerned.
//!
//! Every change ends in a reply that is applied to the shelf, or is noted there to be made again. So no record
//! outlives its holder's block, and an owner removes those of holders that are proved dead.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use tensorkeel_core::{Error, NodeId, Result};
use tensorkeel_protocol::sessions::SWEEP;
use tensorkeel_protocol::state::{Command, KeyChange, KeyId, KeyOp, Reply, Standing};
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep};

use super::message::Question;
use super::peers::Peers;
use super::shelf::Shelf;
use crate::directory::{Directory, News};

/// Evictions wait this long for others to share their commits. A record that is out of date costs only a miss.
const GATHER: Duration = Duration::from_millis(50);
/// The most changes that are made in the background at a time.
const MAX_BATCH: usize = 8192;
/// A shard that takes longer than this holds up the others' changes no further.
const PATIENCE: Duration = Duration::from_secs(1);

/// This node's dealings with the directory about keys.
pub(super) struct Ledger {
    shelf: Rc<Shelf>,
    directory: Rc<Directory>,
    peers: Rc<Peers>,
}

impl Ledger {
    pub(super) fn start(shelf: Rc<Shelf>, directory: Rc<Directory>, peers: Rc<Peers>) -> Rc<Self> {
        let this = Rc::new(Self { shelf, directory, peers });
        let ledger = this.clone();
        this.directory.listen(move |news| ledger.hear(news));
        spawn_local(this.clone().catch_up());
        spawn_local(this.clone().sweep());
        this
    }

    /// Commits `changes`, and says for each how its key then stood.
    pub(super) async fn commit(&self, changes: Vec<KeyChange>, deadline: Instant) -> Result<Vec<Standing>> {
        let keys: Vec<_> = changes.iter().map(|change| change.key).collect();
        let mut by_shard: BTreeMap<_, (Vec<_>, Vec<_>)> = BTreeMap::new();
        for (place, change) in changes.into_iter().enumerate() {
            let shard =
                self.directory.machine().topology().shard_at(change.key.slot()).map(|config| config.shard);
            by_shard.entry(shard).or_default().extend([(place, change)]);
        }
        let commits = by_shard.into_values().map(|(places, changes)| async move {
            Ok::<_, Error>(places.into_iter().zip(self.commit_to_shard(changes, deadline).await?))
        });
        let mut standings = vec![Standing::Elsewhere; keys.len()];
        for outcome in join_all(commits).await {
            outcome?.for_each(|(place, standing)| standings[place] = standing);
        }
        Ok(standings)
    }

    /// Lists this node as a holder of a chain that it has fetched.
    pub(super) fn list_copies(self: &Rc<Self>, chain: Vec<KeyChange>) {
        if chain.is_empty() {
            return;
        }
        let this = self.clone();
        spawn_local(async move {
            let keys: Vec<_> = chain.iter().map(|change| change.key).collect();
            let standings = this.commit(chain, Instant::now() + PATIENCE).await.unwrap_or_default();
            this.relieve_earlier_holders(keys.into_iter().zip(&standings));
        });
    }

    /// Tells the holder before this one, which decides whose copy is the spare.
    pub(super) fn relieve_earlier_holders<'a>(&self, chain: impl Iterator<Item = (KeyId, &'a Standing)>) {
        let mut by_holder: BTreeMap<NodeId, Vec<KeyId>> = BTreeMap::new();
        for (key, standing) in chain {
            if let Standing::Held { after: Some(holder) } = standing {
                by_holder.entry(*holder).or_default().push(key);
            }
        }
        by_holder.into_iter().for_each(|(holder, keys)| self.peers.tell(holder, Question::Copied(keys)));
    }

    async fn commit_to_shard(&self, changes: Vec<KeyChange>, deadline: Instant) -> Result<Vec<Standing>> {
        let (slot, command) = (changes[0].key.slot(), Command::Keys(KeyOp::Change(changes.clone())));
        let mut sent = Sent { shelf: self.shelf.clone(), changes };
        self.directory.commit(slot, command, deadline, move |reply| sent.settle(reply)).await
    }

    async fn catch_up(self: Rc<Self>) {
        loop {
            self.shelf.changed.notified().await;
            sleep(GATHER).await;
            let changes = self.shelf.take_changes(MAX_BATCH);
            // Whatever fails is noted on the shelf again.
            drop(self.commit(changes, Instant::now() + PATIENCE).await);
        }
    }

    fn hear(self: &Rc<Self>, news: &News) {
        match news {
            News::Recheck(config) => {
                self.shelf.doubt(KeyId::all_in(config));
                if config.owner == self.peers.me() {
                    spawn_local(self.clone().purge());
                }
            }
            News::Members => drop(spawn_local(self.clone().purge())),
            News::Notice(_) => {}
        }
    }

    /// A process's last claims may commit after its death was heard of.
    async fn sweep(self: Rc<Self>) {
        loop {
            sleep(SWEEP).await;
            self.clone().purge().await;
        }
    }

    /// Removes the holdings of dead processes from the shards that this node owns.
    async fn purge(self: Rc<Self>) {
        while let Some((slot, node)) = { self.directory.machine().dead_key_holder() } {
            let purge = Command::Keys(KeyOp::Purge(node));
            if self.directory.commit(slot, purge, Instant::now() + PATIENCE, drop).await.is_err() {
                sleep(GATHER).await;
            }
        }
    }
}

/// Changes whose outcome the shelf has not heard. If it never does, they are noted to be made again.
struct Sent {
    shelf: Rc<Shelf>,
    changes: Vec<KeyChange>,
}

impl Sent {
    /// The reply to a request that was given up says nothing about keys.
    fn settle(&mut self, reply: Reply) -> Vec<Standing> {
        self.shelf.settle(&std::mem::take(&mut self.changes), &reply.keys);
        reply.keys
    }
}

impl Drop for Sent {
    fn drop(&mut self) {
        if !self.changes.is_empty() {
            self.shelf.settle(&self.changes, &[]);
        }
    }
}
