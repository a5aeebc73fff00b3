//! Has a namespace evicted first once its engines have moved on to other weights.
//!
//! One engine's word is not enough, since another on this host may still serve the old ones. So the namespace must fall
//! quiet too.

use std::rc::Rc;
use std::time::Duration;

use tensorkeel_core::Namespace;
use tensorkeel_protocol::residency::EntryId;
use tokio::task::{spawn_local, yield_now};
use tokio::time::sleep;

use super::Memory;

/// For this long after the word, the engine's last saves may land. For as long again, nothing may be used.
const QUIET: Duration = Duration::from_secs(5);
/// The control thread looks at so many entries at a time.
const SLICE: usize = 1024;
/// It is only a hint, so one for a further namespace is dropped.
const MAX_WATCHED: usize = 64;

impl Memory {
    /// An engine has left `namespace`.
    pub(crate) fn note_left(self: &Rc<Self>, namespace: Namespace) {
        if self.left.borrow().len() >= MAX_WATCHED || !self.left.borrow_mut().insert(namespace.clone()) {
            return;
        }
        let this = self.clone();
        spawn_local(async move {
            sleep(QUIET).await;
            // An engine that leaves from now on may have used it since, and so begins another watch.
            this.left.borrow_mut().remove(&namespace);
            let since = this.residency.borrow().table.last_use();
            sleep(QUIET).await;

            let (is_quiet, mut all_are) =
                (|id| this.residency.borrow().table.get(id).last_use() <= since, true);
            this.visit(&namespace, |id| all_are &= is_quiet(id)).await;
            let abandon = |id| {
                if all_are && is_quiet(id) {
                    this.residency.borrow_mut().table.abandon(id);
                }
            };
            this.visit(&namespace, abandon).await;
        });
    }

    async fn visit(&self, namespace: &Namespace, mut visit: impl FnMut(EntryId)) {
        for start in (0..).step_by(SLICE) {
            let entries = self.residency.borrow().table.entries_of(namespace, start..start + SLICE);
            let Some(entries) = entries else { return };
            entries.into_iter().for_each(&mut visit);
            yield_now().await;
        }
    }
}
