//! Queues the calls of sampled requests for whoever exports them. When that falls behind they are dropped and counted.

use std::cell::{Cell, OnceCell};
use std::rc::Rc;

use tensorkeel_core::engine::{Outcome, Wait};
use tokio::sync::mpsc::{Receiver, Sender, channel};

use super::requests::Story;

const MAX_QUEUED: usize = 4096;

thread_local! {
    static QUEUE: OnceCell<Sender<(Rc<Story>, Span)>> = const { OnceCell::new() };
    static DROPPED: Cell<u64> = const { Cell::new(0) };
}

/// One call that has ended, or the release of a view.
#[derive(Default)]
pub(crate) struct Span {
    pub(crate) kind: &'static str,
    /// Since 1970.
    pub(crate) began_us: u64,
    pub(crate) took_us: u64,
    pub(crate) outcome: Outcome,
    pub(crate) waits: Vec<Wait>,
    pub(crate) loaded_blocks: Option<u32>,
}

/// Nothing is queued before this. Call it once.
pub(crate) fn subscribe() -> Receiver<(Rc<Story>, Span)> {
    let (sender, receiver) = channel(MAX_QUEUED);
    assert!(QUEUE.with(|queue| queue.set(sender).is_ok()), "a node has one exporter");
    receiver
}

/// How many spans have been given up, without counting their waits.
pub(crate) fn dropped() -> u64 {
    DROPPED.get()
}

pub(crate) fn note_dropped(spans: usize) {
    DROPPED.set(DROPPED.get() + spans as u64);
}

pub(super) fn offer(story: &Rc<Story>, span: impl FnOnce() -> Span) {
    // A thread that ends may have dropped its queue before its calls.
    let _ = QUEUE.try_with(|queue| {
        if story.parent.is_some()
            && queue.get().is_some_and(|it| it.try_send((story.clone(), span())).is_err())
        {
            note_dropped(1);
        }
    });
}
