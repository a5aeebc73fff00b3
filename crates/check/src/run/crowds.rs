//! Every other host wants one long context at the same moment, so that they pass its chunks on to each other.

use futures::future::join_all;
use rand::Rng;
use tensorkeel_client::Result;

use super::caller::{Caller, Change};
use super::contents::Size;
use super::stage::Stage;
use super::streams::Pace;
use crate::record::{Host, SessionNo};

const APPENDS: u32 = 12;
const BLOCKS_AN_APPEND: u32 = 8;

/// A context of about 3.5 MiB on the first of the hosts.
pub(super) struct Crowd<'a> {
    stage: &'a Stage,
    session: SessionNo,
    keys: Vec<u64>,
    /// Each with the way in which it asks.
    readers: Vec<(Caller<'a>, u32)>,
}

impl<'a> Crowd<'a> {
    pub(super) async fn prepare(stage: &'a Stage, hosts: &[Host], rng: &mut impl Rng) -> Option<Self> {
        let (home, session) = (stage.on(hosts[0]), stage.new_session());
        let handle = home.open(session).await.ok()?;
        for _ in 0..APPENDS {
            let blocks = stage.new_blocks_of(Size::Mixed, BLOCKS_AN_APPEND);
            home.change(&handle, &Change { at: handle.inner.len(), truncate: false, blocks }).await.ok()?;
        }
        let keys = (0..handle.inner.len()).map(|at| session.key(at)).collect();
        // One on each host may give up the fetch that it shares with the other.
        let readers = hosts[1..].iter().map(|&host| stage.on(host)).flat_map(|caller| {
            let other = if rng.random() { caller.impatient(rng) } else { caller };
            [caller, other].map(|caller| (caller, rng.random_range(0..4)))
        });
        Some(Self { stage, session, keys, readers: readers.collect() })
    }

    pub(super) async fn fetch(&self) {
        join_all(self.readers.iter().map(|&(caller, way)| self.read(caller, way))).await;
        for (caller, _) in &self.readers {
            if caller.free(self.session).await.is_ok() {
                break;
            }
        }
    }

    async fn read(&self, caller: Caller<'_>, way: u32) -> Result<()> {
        match way {
            0 => caller.read(self.session).await.map(drop),
            1 => caller.find(&self.keys, None).await.map(drop),
            2 => caller.stream_keys(&self.keys, Pace::Eager).await.map(drop),
            _ => {
                let child = caller.fork(self.session, self.stage.new_session(), None).await?;
                caller.stream(&child, u32::MAX, Pace::Eager).await.ok();
                caller.free(child.session).await
            }
        }
    }
}
