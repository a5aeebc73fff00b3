//! Decides once, for all ranks, that an open or an append is given up because its session's shard is down.
//!
//! Each rank's turn asks while it waits. Once one has been told so, the call ends in an error that tells all others the
//! same, even if it has landed by then.

use std::cell::RefCell;
use std::rc::Rc;

use foldhash::HashMap;
use tensorkeel_core::engine::{Part, RankGroup};
use tensorkeel_core::{Error, Result, SessionId};

use crate::directory::Directory;

pub(super) struct Fallbacks {
    directory: Rc<Directory>,
    under_way: RefCell<HashMap<(SessionId, RankGroup), UnderWay>>,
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

    /// Whether this rank is to stop waiting for its call about `session`.
    pub(super) fn gives_up(&self, session: SessionId, part: Part) -> bool {
        let (is_down, mut all) = (self.directory.is_down(session.slot()), self.under_way.borrow_mut());
        let Some(under_way) = all.get_mut(&(session, part.group())) else { return false };
        under_way.verdicts += u64::from(is_down);
        is_down
    }

    /// Runs a `call` that is made for all ranks.
    pub(super) async fn watch<T>(
        &self,
        session: &SessionId,
        part: Part,
        call: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let key = (session.clone(), part.group());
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
            Err(error) if !error.is_shed() && (is_given_up || self.directory.is_down(session.slot())) => {
                match error.with_shard_down() {
                    error if error.is_shard_down() || !is_given_up => Err(error),
                    error => Err(Error::Unavailable(error.to_string()).with_shard_down()),
                }
            }
            _ if is_given_up => {
                Err(Error::Unconfirmed(format!("a rank has stopped waiting for {session}")).with_shard_down())
            }
            outcome => outcome,
        }
    }
}
