//! Gives an engine's later ranks the view that its first has just been given, so that they make no pass over the session.
//!
//! No rank waits for that. A view is shared only if it is complete and still pinned, and its session has not changed.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::time::Duration;

use tensorkeel_core::engine::{Certainty, Handle, View};
use tensorkeel_core::{Result, SessionId, Stamp};
use tokio::time::Instant;

use super::Sessions;
use crate::engines::{Engine, WeakView};

/// A view of fewer chunks is as quickly made again.
const MIN_CHUNKS: usize = 64;
const MAX_VIEWS: usize = 32;
/// A shared view renews no chunk's place in memory or on the drives, so it must be of the same turn.
const MAX_AGE: Duration = Duration::from_secs(1);

/// The latest long views, the oldest first.
#[derive(Default)]
pub(super) struct SharedViews(RefCell<VecDeque<(SessionId, Snapshot, Instant, WeakView)>>);

/// Which blocks of a session a resolve asks for.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Snapshot {
    handle: Handle,
    last_reply: Stamp,
    blocks: u32,
}

impl Sessions {
    /// A view of the handle's first `limit` blocks: one that another call has made, or else that of `resolve`.
    pub(crate) async fn shared_view(
        &self,
        engine: &Engine,
        (session, handle, certainty): (&SessionId, Handle, Certainty),
        limit: u32,
        resolve: impl AsyncFnOnce() -> Result<View>,
    ) -> Result<View> {
        let (views, blocks) = (&self.shared_views.0, limit.min(handle.len));
        let snapshot = || {
            self.holdings.with_copy(session, |copy| {
                (certainty == Certainty::Exact && copy.is_current(&handle) && copy.handle() == handle)
                    .then(|| Snapshot { handle, last_reply: copy.last_reply(), blocks })
            })?
        };
        let before = snapshot();
        let shared = views.borrow().iter().rev().find_map(|(id, snapshot, made, view)| {
            (Some(*snapshot) == before && id == session && made.elapsed() < MAX_AGE).then(|| view.copy())?
        });
        if let Some(copy) = shared {
            return engine.pin_copy(copy);
        }
        let view = resolve().await?;
        if view.spans.len() >= MIN_CHUNKS
            && view.missed + view.arriving == 0
            && let Some(snapshot) = snapshot().filter(|after| Some(*after) == before)
        {
            let mut views = views.borrow_mut();
            if views.len() == MAX_VIEWS {
                views.pop_front();
            }
            views.push_back((session.clone(), snapshot, Instant::now(), engine.weak_view(&view)));
        }
        Ok(view)
    }
}
