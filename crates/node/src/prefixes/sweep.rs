//! Removes the links that lead to chains which have ended.
//!
//! A link and the hints of its key are in one shard. So a link whose chain has a hint there is alive, and its owner asks
//! only about the others. Nothing leaks when a node dies between the end of a chain and telling anybody.

use std::convert::identity;
use std::rc::Rc;
use std::time::Duration;

use tensorkeel_core::{KeyId, Namespace, SessionId};
use tensorkeel_protocol::state::{Anchor, Command, Link, LinkOp};
use tokio::time::Instant;

use super::key_index::KeyIndex;
use crate::directory::{Directory, Peek, walk};
use crate::sessions::Standing;

/// A node rests this long for each owner that it may have asked and each link that it has, within bounds.
const PAUSE_PER_OWNER: Duration = Duration::from_millis(100);
const PAUSE_PER_LINK: Duration = Duration::from_millis(2);
const MIN_PAUSE: Duration = Duration::from_secs(1);
const MAX_PAUSE: Duration = Duration::from_secs(100);
const LINKS_AT_ONCE: usize = 1024;
const TIMEOUT: Duration = Duration::from_secs(2);

/// Sweeps the shards that this node owns.
pub(super) async fn sweep(
    directory: Rc<Directory>,
    index: Rc<KeyIndex>,
    peek: Rc<Peek<Option<Anchor>, Standing>>,
) {
    let mut pause = MIN_PAUSE;
    loop {
        // Nodes that started together should not all ask together.
        directory.rest(pause.mul_f64(0.5 + rand::random::<f64>())).await;
        let (mut links, mut doubts) = (0, 0);
        for (_, state) in directory.owned_states() {
            let mut unhinted = Vec::new();
            walk(state.links().iter(), |(namespace, key, link)| {
                links += 1;
                if !index.has_published(key, link.chain) {
                    unhinted.push((namespace.clone(), key, link));
                }
            })
            .await;
            doubts += unhinted.len();
            let namespaces = unhinted.chunk_by(|one, other| one.0 == other.0);
            for batch in namespaces.flat_map(|all| all.chunks(LINKS_AT_ONCE)) {
                remove_dangling(&directory, &peek, batch).await;
            }
        }
        let owners = directory.machine().topology().seats().min(doubts) as u32;
        pause = (PAUSE_PER_OWNER * owners + PAUSE_PER_LINK * links).clamp(MIN_PAUSE, MAX_PAUSE);
    }
}

/// `links` are of one shard and one namespace.
async fn remove_dangling(
    directory: &Rc<Directory>,
    peek: &Peek<Option<Anchor>, Standing>,
    links: &[(Namespace, KeyId, Link)],
) {
    let questions = links.iter().map(|(namespace, _, link)| (SessionId::chain(namespace, link.chain), None));
    let standings = peek.ask(questions.collect()).await;
    let dangling = links.iter().zip(standings).filter_map(|(&(_, key, link), standing)| {
        let (incarnation, as_of) = standing?;
        link.is_dangling(incarnation, as_of).then_some((key, link))
    });
    let dangling = Vec::from_iter(dangling);
    if let Some(&(key, _)) = dangling.first() {
        let command = Command::Link(links[0].0.clone(), LinkOp::Remove(dangling));
        // What stays is found again by the next sweep.
        drop(directory.commit(key.slot(), command, Instant::now() + TIMEOUT, identity).await);
    }
}
