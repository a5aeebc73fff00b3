//! Decides once, for all ranks, that an open, an append or a turn's put is given up because its shard is down.
//!
//! Each rank's turn asks while it waits. Once one has been told so, the call ends in an error that tells all others the
//! same, even if it has landed by then.

use std::cell::RefCell;
use std::rc::Rc;

use foldhash::HashMap;
use tensorkeel_core::engine::{Destination, Part, RankGroup};
use tensorkeel_core::{Error, Result, Slot};

use crate::directory::Directory;

pub(super) struct Fallbacks {
    directory: Rc<Directory>,
    under_way: RefCell<HashMap<(Destination, RankGroup), UnderWay>>,
}

#[derive(Default)]
struct UnderWay {
    calls: usize,
    /// How often a rank has been told to give them up.
    verdicts: u64,
}

impl Fallbacks {
    pub(super) fn new(directory: Rc<Directory>) -> Rc<Self> {
        Rc::new(Self { directory, under_way: RefCell::default() })
    }

    /// Whether this rank is to stop waiting for its call about `subject`, which needs the shard of `slot`.
    pub(super) fn gives_up(&self, subject: Destination, slot: Slot, part: Part) -> bool {
        let (is_down, mut all) = (self.directory.is_down(slot), self.under_way.borrow_mut());
        let Some(under_way) = all.get_mut(&(subject, part.group())) else { return false };
        under_way.verdicts += u64::from(is_down);
        is_down
    }

    /// Runs a `call` that is made for all ranks.
    pub(super) async fn watch<T>(
        &self,
        subject: Destination,
        slot: Slot,
        part: Part,
        call: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let key = (subject, part.group());
        let before = {
            let mut all = self.under_way.borrow_mut();
            let under_way = all.entry(key.clone()).or_default();
            under_way.calls += 1;
            under_way.verdicts
        };
        let outcome = call.await;
        let mut all = self.under_way.borrow_mut();
        let under_way = all.get_mut(&key).expect("this call keeps it");
        under_way.calls -= 1;
        let is_given_up = under_way.verdicts > before;
        if under_way.calls == 0 {
            all.remove(&key);
        }
        match outcome {
            Err(error) if !error.is_shed() && (is_given_up || self.directory.is_down(slot)) => {
                match error.with_shard_down() {
                    error if error.is_shard_down() || !is_given_up => Err(error),
                    error => Err(Error::Unavailable(error.to_string()).with_shard_down()),
                }
            }
            _ if is_given_up => {
                Err(Error::Unconfirmed("a rank has stopped waiting for this call's shard".into())
                    .with_shard_down())
            }
            outcome => outcome,
        }
    }
}
