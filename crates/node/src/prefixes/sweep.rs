//! Removes the links and the hints that lead to chains which have ended.
//!
//! Those who keep them ask, so nothing leaks when a node dies between the end of a chain and telling anybody.

use std::collections::BTreeMap;
use std::convert::identity;
use std::rc::Rc;
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use futures::stream::{self, StreamExt};
use tensorkeel_core::{KeyId, Namespace, SessionId, ShardId};
use tensorkeel_protocol::state::{Anchor, Command, Link, LinkOp, SessionOp};
use tokio::task::yield_now;
use tokio::time::Instant;

use super::key_index::{Chains, KeyIndex};
use crate::directory::{Directory, Peek, walk};
use crate::sessions::Standing;

/// A node rests this long for each owner that it has asked, each chain and each hint, within bounds.
const PAUSE_PER_OWNER: Duration = Duration::from_millis(100);
const PAUSE_PER_CHAIN: Duration = Duration::from_millis(1);
const PAUSE_PER_HINT: Duration = Duration::from_micros(50);
const MIN_PAUSE: Duration = Duration::from_secs(1);
const MAX_PAUSE: Duration = Duration::from_secs(120);
/// How many chains are asked about at once. An owner's hints name nearly every chain of the cluster.
const MAX_QUESTIONS: usize = 2048;
const MAX_REMOVALS: usize = 1024;
const COMMITS_AT_ONCE: usize = 16;
const TIMEOUT: Duration = Duration::from_secs(2);

/// Sweeps for the shards and hints that this node keeps.
pub(super) async fn sweep(
    directory: Rc<Directory>,
    index: Rc<KeyIndex>,
    peek: Rc<Peek<Option<Anchor>, Standing>>,
) {
    let mut pause = MIN_PAUSE;
    loop {
        // Nodes that started together should not all ask together.
        directory.rest(pause.mul_f64(0.5 + rand::random::<f64>())).await;
        index.hand_over().await;
        let (mut chains, links) = (index.chains().await, owned_links(&directory).await);
        let mut linked = HashSet::<_>::default();
        walk(&links, |(_, namespace, _, link)| {
            linked.insert(link.chain);
            chains.entry(namespace.clone()).or_default().insert(link.chain);
        })
        .await;
        let count = chains.values().map(|chains| chains.len()).sum();
        let owners = directory.machine().topology().seats().min(count);
        let work = [(PAUSE_PER_OWNER, owners), (PAUSE_PER_CHAIN, count), (PAUSE_PER_HINT, index.len())];
        pause = work
            .map(|(each, count)| each * count as u32)
            .into_iter()
            .sum::<Duration>()
            .clamp(MIN_PAUSE, MAX_PAUSE);
        let (mut standings, mut ended) = (HashMap::default(), Chains::new());
        let mut chains = by_owner(&index, &chains).await;
        while let batch = Vec::from_iter(chains.by_ref().take(MAX_QUESTIONS))
            && !batch.is_empty()
        {
            let questions =
                batch.iter().map(|(namespace, chain)| (SessionId::chain(namespace, *chain), None));
            let answers = peek.ask(questions.collect()).await;
            let mut absent = Vec::new();
            for ((namespace, chain), standing) in batch.into_iter().zip(answers) {
                if let Some((None, _)) = standing {
                    absent.push(SessionId::chain(namespace, chain));
                }
                let of_link = standing.filter(|_| linked.contains(&chain));
                standings.extend(of_link.map(|standing| ((namespace.clone(), chain), standing)));
            }
            for chain in confirm_ends(&directory, &peek, absent).await {
                ended.entry(chain.namespace.clone()).or_default().extend(chain.as_chain());
            }
        }
        remove_links(&directory, links, &standings).await;
        index.forget(&ended).await;
    }
}

/// Those of `chains` that are absent from a state which is no older than this call. It takes a commit in each shard.
///
/// A hint has no stamp to compare, and an owner that has been deposed knows nothing of the chains that were made since.
async fn confirm_ends(
    directory: &Rc<Directory>,
    peek: &Peek<Option<Anchor>, Standing>,
    mut chains: Vec<SessionId>,
) -> Vec<SessionId> {
    let shard_of = |chain: &SessionId| Some(directory.machine().topology().shard_at(chain.slot())?.shard);
    let samples = BTreeMap::from_iter(chains.iter().map(|chain| (shard_of(chain), chain)));
    let commits = stream::iter(samples.into_values().filter(|chain| !directory.is_down(chain.slot())));
    let commits = commits.map(async |chain| {
        let read = Command::Session(chain.clone(), SessionOp::Read { hold: false });
        let now = directory.commit(chain.slot(), read, Instant::now() + TIMEOUT, |reply| reply.as_of).await;
        // The shard may have been split meanwhile, and each half counts on by itself.
        shard_of(chain).zip(now.ok())
    });
    let stamps: Vec<_> = commits.buffer_unordered(COMMITS_AT_ONCE).collect().await;
    let stamps = BTreeMap::from_iter(stamps.into_iter().flatten());
    let stamp_of = |chain: &SessionId| stamps.get(&shard_of(chain)?).copied();
    chains.retain(|chain| stamp_of(chain).is_some());
    let answers = peek.ask(chains.iter().map(|chain| (chain.clone(), None)).collect()).await;
    let has_ended = |(chain, standing): &(SessionId, Option<Standing>)| matches!((standing, stamp_of(chain)), (Some((None, as_of)), Some(now)) if *as_of >= now);
    chains.into_iter().zip(answers).filter(has_ended).map(|(chain, _)| chain).collect()
}

/// In this order, each batch of `chains` concerns few owners.
async fn by_owner<'a>(
    index: &KeyIndex,
    chains: &'a Chains,
) -> impl Iterator<Item = (&'a Namespace, KeyId)> + use<'a> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    let chains = chains.iter().flat_map(|(namespace, all)| all.iter().map(move |chain| (namespace, *chain)));
    for (count, (namespace, chain)) in (1..).zip(chains) {
        groups.entry(index.owner_of(chain)).or_default().push((namespace, chain));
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
