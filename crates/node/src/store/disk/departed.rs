//! Hosts that have expired. No group names them any more, but they may come back with their drives.
//!
//! So a chunk of which some fragments are left is not lost while enough of them could bring the rest.
//! That ends when they are forgotten, or when those fragments are evicted. Of a chunk without any, they may have all.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use tensorkeel_catalog::Catalog;
use tensorkeel_core::{ChunkRef, NodeKey};
use tensorkeel_protocol::disk::Locations;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until};

use super::groups::Groups;

/// While the metadata store does not answer, it is asked no more often. Nor is it to learn that one has been forgotten.
const RETRY: Duration = Duration::from_secs(10);
/// The least time between two reads, each of which serves all that have asked before it.
const PACE: Duration = Duration::from_secs(1);
/// One that is back counts for this much longer, since its groups name it only once it has opened its drives.
const RETURN_TIME: Duration = Duration::from_secs(600);

/// What this node knows of them.
pub(super) struct Departed {
    catalog: Catalog,
    groups: Rc<Groups>,
    known: Mutex<Known>,
}

#[derive(Default)]
struct Known {
    /// Each with when it was first seen to be a member again.
    nodes: BTreeMap<NodeKey, Option<Instant>>,
    /// When the last read began.
    read_at: Option<Instant>,
    has_failed: bool,
    /// [`Groups::news`] at that time. A host expires by ceasing to be a member, and only then can a group lose sight of it.
    news: u64,
}

impl Departed {
    pub(super) fn new(catalog: Catalog, groups: Rc<Groups>) -> Self {
        Self { catalog, groups, known: Mutex::default() }
    }

    /// Whether they may have what any chunk lacks, beside the fragments that its group has `found`.
    pub(super) async fn may_complete(&self, found: &[Locations]) -> bool {
        let lacking = found.iter().flat_map(|Locations(places)| {
            places.iter().map(|(_, fragment)| fragment.needed().saturating_sub(places.len()))
        });
        self.may_bring(lacking.min()).await
    }

    /// Whether they may have enough fragments of any of `chunks` by themselves.
    pub(super) async fn may_restore(&self, chunks: &[ChunkRef]) -> bool {
        let stripes = BTreeSet::from_iter(chunks.iter().filter_map(|it| it.stripe));
        self.may_bring(stripes.into_iter().map(|it| self.groups.of(it).data.into()).min()).await
    }

    async fn may_bring(&self, lacking: Option<usize>) -> bool {
        let Some(lacking) = lacking else { return false };
        self.count().await.is_none_or(|count| count >= lacking.max(1))
    }

    /// At least as many as this node's members and groups have lost. `None` if the metadata store does not say.
    async fn count(&self) -> Option<usize> {
        let (asked_at, mut known) = (Instant::now(), self.known.lock().await);
        let is_due = |at: Instant| match !known.has_failed && known.news != self.groups.news.get() {
            true => at < asked_at,
            false => (known.has_failed || !known.nodes.is_empty()) && at + RETRY <= asked_at,
        };
        if known.read_at.is_none_or(is_due) {
            sleep_until(known.read_at.map_or(asked_at, |at| at + PACE)).await;
            (known.read_at, known.news) = (Some(Instant::now()), self.groups.news.get());
            let names = self.catalog.departed().await;
            known.has_failed = names.is_err();
            let departed = BTreeSet::from_iter(names.ok()?.iter().map(NodeKey::of));
            known.nodes.retain(|key, back| {
                self.groups.topology().member(*key).is_some()
                    && back.get_or_insert_with(Instant::now).elapsed() < RETURN_TIME
            });
            known.nodes.extend(departed.into_iter().map(|key| (key, None)));
        }
        (!known.has_failed).then_some(known.nodes.len())
    }
}
