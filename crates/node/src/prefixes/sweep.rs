//! Removes the links that lead to chains which have ended.
//!
//! Those who keep them ask, so nothing leaks when a node dies between the end of a chain and telling anybody.

use std::collections::BTreeMap;
use std::convert::identity;
use std::rc::Rc;
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use tensorkeel_core::{KeyId, Namespace, SessionId, ShardId};
use tensorkeel_protocol::state::{Anchor, Command, Link, LinkOp};
use tokio::task::yield_now;
use tokio::time::Instant;

use crate::directory::{Directory, Peek, walk};
use crate::sessions::Standing;

/// A node rests this long for each owner that it has asked, each chain and each link, within bounds.
const PAUSE_PER_OWNER: Duration = Duration::from_millis(100);
const PAUSE_PER_CHAIN: Duration = Duration::from_millis(1);
const PAUSE_PER_LINK: Duration = Duration::from_millis(1);
const MIN_PAUSE: Duration = Duration::from_secs(1);
const MAX_PAUSE: Duration = Duration::from_secs(120);
/// How many chains are asked about at once.
const MAX_QUESTIONS: usize = 2048;
const MAX_REMOVALS: usize = 1024;
const TIMEOUT: Duration = Duration::from_secs(2);

/// Some chains, by namespace.
type Chains = BTreeMap<Namespace, HashSet<KeyId>>;

/// Sweeps the shards that this node owns.
pub(super) async fn sweep(directory: Rc<Directory>, peek: Rc<Peek<Option<Anchor>, Standing>>) {
    let mut pause = MIN_PAUSE;
    loop {
        // Nodes that started together should not all ask together.
        directory.rest(pause.mul_f64(0.5 + rand::random::<f64>())).await;
        let (mut chains, links) = (Chains::new(), owned_links(&directory).await);
        walk(&links, |(_, namespace, _, link)| {
            chains.entry(namespace.clone()).or_default().insert(link.chain);
        })
        .await;
        let count = chains.values().map(|chains| chains.len()).sum();
        let owners = directory.machine().topology().seats().min(count);
        let work = [(PAUSE_PER_OWNER, owners), (PAUSE_PER_CHAIN, count), (PAUSE_PER_LINK, links.len())];
        pause = work
            .map(|(each, count)| each * count as u32)
            .into_iter()
            .sum::<Duration>()
            .clamp(MIN_PAUSE, MAX_PAUSE);
        let mut standings = HashMap::default();
        let mut chains = by_owner(&directory, &chains).await;
        while let batch = Vec::from_iter(chains.by_ref().take(MAX_QUESTIONS))
            && !batch.is_empty()
        {
            let questions =
                batch.iter().map(|(namespace, chain)| (SessionId::chain(namespace, *chain), None));
            let answers = peek.ask(questions.collect()).await;
            for ((namespace, chain), standing) in batch.into_iter().zip(answers) {
                standings.extend(standing.map(|standing| ((namespace.clone(), chain), standing)));
            }
        }
        remove_links(&directory, links, &standings).await;
    }
}

/// In this order, each batch of `chains` concerns few owners.
async fn by_owner<'a>(
    directory: &Directory,
    chains: &'a Chains,
) -> impl Iterator<Item = (&'a Namespace, KeyId)> + use<'a> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    let chains = chains.iter().flat_map(|(namespace, all)| all.iter().map(move |chain| (namespace, *chain)));
    for (count, (namespace, chain)) in (1..).zip(chains) {
        let owner = directory.machine().topology().shard_at(chain.slot()).map(|shard| shard.owner);
        groups.entry(owner).or_default().push((namespace, chain));
        if count % MAX_QUESTIONS == 0 {
            yield_now().await;
        }
    }
    groups.into_values().flatten()
}

async fn owned_links(directory: &Directory) -> Vec<(ShardId, Namespace, KeyId, Link)> {
    let mut links = Vec::new();
    for (shard, state) in directory.owned_states() {
        walk(state.links().iter(), |(namespace, key, link)| {
            links.push((shard, namespace.clone(), key, link))
        })
        .await;
    }
    links
}

async fn remove_links(
    directory: &Rc<Directory>,
    all: Vec<(ShardId, Namespace, KeyId, Link)>,
    standings: &HashMap<(Namespace, KeyId), Standing>,
) {
    let mut links = Vec::new();
    walk(all, |(shard, namespace, key, link)| {
        let standing = standings.get(&(namespace.clone(), link.chain));
        if standing.is_some_and(|&(incarnation, as_of)| link.is_dangling(incarnation, as_of)) {
            links.push((shard, namespace, key, link));
        }
    })
    .await;
    let groups = links.chunk_by(|one, other| (one.0, &one.1) == (other.0, &other.1));
    for batch in groups.flat_map(|group| group.chunks(MAX_REMOVALS)) {
        let op = LinkOp::Remove(batch.iter().map(|&(.., key, link)| (key, link)).collect());
        let (slot, command) = (batch[0].2.slot(), Command::Link(batch[0].1.clone(), op));
        // What stays is found again by the next sweep.
        drop(directory.commit(slot, command, Instant::now() + TIMEOUT, identity).await);
    }
}
