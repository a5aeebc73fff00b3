//! Has other nodes' disks note etcd's latest write when this node's own disk is slow or has failed.
//!
//! No token is used and no change acknowledged before some disk has such a note, since only by that is an etcd that has
//! gone backwards found out after a restart. With these witnesses, a host whose disk has failed still takes part.

use std::rc::Rc;
use std::time::Duration;

use futures::stream::{FuturesUnordered, StreamExt};
use rand::seq::IteratorRandom;
use tensorkeel_catalog::{Catalog, Signature};
use tensorkeel_core::Error;
use tensorkeel_transport::{Channel, Links};
use tokio::time::{Instant, sleep};

use crate::directory::Directory;
use crate::peer_calls::Calls;

const ASKED_AT_ONCE: usize = 3;
const ANSWER_TIMEOUT: Duration = Duration::from_secs(1);
/// How long this node's own disk has, before each round of questions.
const HEAD_START: Duration = Duration::from_millis(100);
/// No takeover waits for a ward, and the wards of a whole fleet may be slow together.
const WARD_HEAD_START: Duration = Duration::from_secs(2);

/// Answers other nodes from now on. The future asks them, and never ends.
pub(crate) fn start(
    links: Rc<Links>,
    directory: Rc<Directory>,
    catalog: Catalog,
) -> impl Future<Output = ()> {
    let (me, calls) = (links.id(), Calls::<Signature, ()>::new(links, Channel::Witnesses));
    let own = catalog.clone();
    calls.serve(move |signature, _| {
        let catalog = own.clone();
        async move { catalog.note_here(signature).await.map_err(|error| Error::Unavailable(error.to_string())) }
    });
    async move {
        loop {
            catalog.until_note_is_awaited().await;
            let first = catalog.awaited_note();
            sleep(if directory.is_ward() { WARD_HEAD_START } else { HEAD_START }).await;
            let is_overdue = |_: &Signature| first.is_some_and(|first| !catalog.is_noted(first));
            let Some(signature) = catalog.awaited_note().filter(is_overdue) else { continue };
            let members = Vec::from_iter(directory.machine().topology().members().map(|member| member.id));
            let others = members.into_iter().filter(|&node| node != me && !directory.seems_dead(node));
            let ask = |node| calls.call(node, signature, Instant::now() + ANSWER_TIMEOUT);
            let asked = others.choose_multiple(&mut rand::rng(), ASKED_AT_ONCE);
            let answers: FuturesUnordered<_> = asked.into_iter().map(ask).collect();
            if answers.any(async |answer| matches!(answer, Some(Ok(())))).await {
                catalog.noted_elsewhere(signature);
            }
        }
    }
}
