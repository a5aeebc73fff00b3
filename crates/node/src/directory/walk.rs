//! Passes over what a node's shards list. Done at once, one could outlast a lease, and so cost the node its shards.

use tensorkeel_core::ShardId;
use tensorkeel_protocol::state::ShardState;
use tokio::task::yield_now;

use super::Directory;

const ITEMS_AT_ONCE: usize = 1024;

impl Directory {
    /// The states of the shards that this node owns, as they are now. They share their contents with the replicas.
    pub(crate) fn owned_states(&self) -> Vec<(ShardId, ShardState)> {
        let (machine, me) = (self.machine(), self.links.id());
        let owned = machine.topology().shards().filter(|config| config.owner == me);
        owned.filter_map(|config| Some((config.shard, machine.state_of(config)?.clone()))).collect()
    }
}

/// Visits each of `items`, and lets other tasks run in between.
pub(crate) async fn walk<T>(items: impl IntoIterator<Item = T>, mut visit: impl FnMut(T)) {
    for (count, item) in (1..).zip(items) {
        visit(item);
        if count % ITEMS_AT_ONCE == 0 {
            yield_now().await;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::pin::pin;

    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn a_long_walk_lets_other_tasks_run() {
        let seen = Cell::new(0);
        let mut walk = pin!(walk(0..3 * ITEMS_AT_ONCE, |_| seen.set(seen.get() + 1)));

        assert!(walk.as_mut().now_or_never().is_none() && seen.get() == ITEMS_AT_ONCE);
        walk.await;
        assert_eq!(seen.get(), 3 * ITEMS_AT_ONCE);
    }
}
