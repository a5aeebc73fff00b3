//! Makes lost fragments again, and hands this node's over while it is being drained. Both run in the background.
//!
//! Either goes through the sessions a few at a time. It tells the other holders of each reference as it asks what they
//! have, so a fragment that several sessions share is kept for all of them.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::future::ready;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use tensorkeel_core::{ChunkRef, NodeId, SessionId, Stripe};
use tensorkeel_protocol::disk::{
    FragmentId, Goal, Layout, Locations, Siblings, Stored, adds_a_holder, to_rebuild,
};
use tensorkeel_transport::Urgency;
use tokio::sync::Notify;
use tokio::task::yield_now;
use tokio::time::{sleep, timeout};
use tracing::info;

use super::encoding::{Bytes, rebuild, slice};
use super::exchange::{Exchange, Payload};
use super::holder::Holder;
use super::locator::Locator;
use super::placer::Placer;
use super::sweep::Sweep;
use super::wire::Put;
use crate::clock::Clock;
use crate::directory::{Directory, News};
use crate::store::blocking::spawn_blocking;

const INTERVAL: Duration = Duration::from_secs(1);
/// A member that has just restarted is given this long to find its files.
const SETTLING_TIME: Duration = Duration::from_secs(2);
/// A session has only a few fragments in the stripes that were hit, so alone it would mostly wait for answers.
const SESSIONS_AT_ONCE: usize = 4;
const FRAGMENTS_AT_ONCE: usize = 4;
const READ_TIMEOUT: Duration = Duration::from_secs(10);

/// This holder's repairs and handovers.
pub(super) struct Repair {
    pub(super) me: NodeId,
    pub(super) clock: Clock,
    pub(super) layout: Layout,
    /// How long a member may be away before its fragments are made again.
    pub(super) grace: Duration,
    pub(super) directory: Rc<Directory>,
    pub(super) holder: Arc<Holder>,
    pub(super) exchange: Exchange,
    pub(super) locator: Rc<Locator>,
    pub(super) placer: Rc<Placer>,
    pub(super) sweep: Rc<Sweep>,
}

struct OneFragment(Put, Vec<u8>);

impl Repair {
    pub(super) async fn run(self) {
        let (mut siblings, changed) = (Siblings::default(), Rc::new(Notify::new()));
        let wake = changed.clone();
        self.directory.listen(move |news| {
            if matches!(news, News::Members) {
                wake.notify_one();
            }
        });
        loop {
            let stripes = self.holder.look(|references| Vec::from_iter(references.stripes()));
            let hit = siblings.review(
                self.clock.now(),
                self.directory.machine().topology(),
                stripes,
                self.layout,
                self.grace,
            );
            if self.is_leaving() {
                self.each_session(async |session| self.hand_over(session).await).await;
            } else if !hit.is_empty() && self.layout.has_parity() {
                sleep(SETTLING_TIME).await;
                let (rebuilt, start) = (Cell::new(0), self.clock.now());
                self.each_session(async |session| {
                    let made = self.repair(session, &hit).await;
                    rebuilt.update(|count| count + made);
                })
                .await;
                info!(rebuilt = rebuilt.get(), took = ?self.clock.now().since(start), "has looked for fragments that were lost with a member");
            }
            drop(timeout(INTERVAL, changed.notified()).await);
        }
    }

    /// A node that only stops keeps its disk.
    fn is_leaving(&self) -> bool {
        let directory = self.directory.machine();
        directory.topology().member(self.me.key).is_some_and(|me| me.draining && !me.stopping)
    }

    /// It ends early if a drain begins or ends.
    async fn each_session(&self, visit: impl AsyncFn(&SessionId)) {
        let after = |last: Option<&SessionId>| self.holder.look(|it| it.sessions(last).next().cloned());
        let (sessions, was_leaving) =
            (std::iter::successors(after(None), |last| after(Some(last))), self.is_leaving());
        let sessions = stream::iter(sessions).take_while(|_| ready(self.is_leaving() == was_leaving));
        sessions
            .for_each_concurrent(SESSIONS_AT_ONCE, async |session| {
                visit(&session).await;
                yield_now().await;
            })
            .await;
    }

    /// What `session` refers to here in the stripes that are `wanted`, and who else has what of those chunks.
    async fn survey(&self, session: &SessionId, wanted: impl Fn(Stripe) -> bool) -> Vec<(Put, Locations)> {
        let puts = || {
            let all = self.holder.look(|references| Vec::from_iter(references.of_session(session)));
            let all = all.into_iter().map(|(stored, reference)| Put { stored, reference });
            Vec::from_iter(all.filter(|put| wanted(put.stored.stripe)))
        };
        if !puts().is_empty() {
            // Nothing that was freed is written again.
            self.sweep.judge(std::slice::from_ref(session)).await;
        }
        let puts = puts();
        let chunk = |stored: Stored| ChunkRef {
            stripe: Some(stored.stripe),
            ..ChunkRef::bare(stored.id.chunk, 1, 0)
        };
        let (chunks, references): (Vec<_>, Vec<_>) =
            puts.iter().map(|it| (chunk(it.stored), it.reference.clone())).unzip();
        let found = self.locator.find(&chunks, &references, Goal::Whole).await;
        puts.into_iter().zip(found.locations).collect()
    }

    /// Returns how many fragments it has made.
    async fn repair(&self, session: &SessionId, stripes: &[Stripe]) -> usize {
        let chunks = stream::iter(self.survey(session, |stripe| stripes.contains(&stripe)).await);
        let repairs =
            chunks.map(|(put, locations)| self.rebuild(put, locations)).buffer_unordered(FRAGMENTS_AT_ONCE);
        repairs.fold(0, async |count, made| count + usize::from(made == Some(true))).await
    }

    async fn rebuild(&self, mut put: Put, locations: Locations) -> Option<bool> {
        let (lost, left) = to_rebuild(self.me, &locations)?;
        let have: Vec<_> = locations.0.iter().map(|(holder, _)| *holder).collect();
        let candidates =
            Some(self.placer.candidates(put.stored.stripe, &have)).filter(|it| !it.is_empty())?;
        let reads = left
            .into_iter()
            .map(|(holder, fragment)| self.read(holder, FragmentId { fragment, ..put.stored.id }));
        let others: Vec<_> = join_all(reads).await.into_iter().collect::<Option<_>>()?;
        let bytes = spawn_blocking(move || rebuild(&others)).await.ok()?;
        let bytes = bytes.filter(|bytes| bytes.len() == put.stored.bytes as usize)?;
        put.stored.id.fragment = lost;
        Some(self.placer.place(OneFragment(put, bytes), candidates.into_iter(), Urgency::Background).await)
    }

    async fn hand_over(&self, session: &SessionId) {
        let fragments = stream::iter(self.survey(session, |_| true).await);
        let handovers = fragments.map(async |(put, locations)| {
            let id = put.stored.id;
            self.pass_on(put, locations).await.then_some(id)
        });
        let handed: Vec<_> = handovers.buffer_unordered(FRAGMENTS_AT_ONCE).collect().await;
        let handed: BTreeSet<_> = handed.into_iter().flatten().collect();
        self.holder.change(|references| references.handed_over(session, &handed));
    }

    /// Returns whether the fragment is no longer needed here.
    async fn pass_on(&self, put: Put, Locations(mut locations): Locations) -> bool {
        let Stored { id, stripe, .. } = put.stored;
        locations.retain(|(holder, _)| *holder != self.me);
        let have: Vec<_> = locations.iter().map(|(holder, _)| *holder).collect();
        let staying = self.placer.candidates(stripe, &[]);
        let is_kept = staying.iter().any(|it| locations.contains(&(*it, id.fragment)));
        let candidates = self.placer.candidates(stripe, &have).into_iter().chain(staying);
        let (mut heirs, others): (Vec<_>, Vec<_>) =
            candidates.partition(|it| adds_a_holder(&locations, (*it, id.fragment)));
        if !self.placer.has_other_disks(stripe) || is_kept && heirs.is_empty() {
            return true;
        }
        // Two fragments on one host are better than one fewer.
        heirs.extend(others.into_iter().filter(|_| !is_kept));
        match self.read(self.me, id).await {
            Some(bytes) => {
                let fragment = OneFragment(put, slice(&bytes).into());
                self.placer.place(fragment, heirs.into_iter(), Urgency::Background).await || is_kept
            }
            // A drive that fails must not hold up its own replacement.
            None => true,
        }
    }

    async fn read(&self, holder: NodeId, id: FragmentId) -> Option<Bytes> {
        let read = self.exchange.read(holder, vec![id], Urgency::Background);
        timeout(READ_TIMEOUT, read).await.ok()?.ok()?.pop()?
    }
}

impl Payload for OneFragment {
    fn fragments(&self) -> (Vec<Put>, Vec<Vec<&[u8]>>) {
        (vec![self.0.clone()], vec![vec![&self.1]])
    }
}
