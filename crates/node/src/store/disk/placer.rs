//! Gets fragments onto a holder's drives, and remembers who could not take any.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use tensorkeel_core::{NodeId, Stripe};
use tensorkeel_protocol::disk::writable;
use tensorkeel_transport::{Links, Urgency};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep};
use tracing::debug;

use super::exchange::Exchange;
use super::locator::Locator;
use super::wire::{Put, Refusal};
use crate::directory::Directory;
use crate::store::remote::Remote;

const PING_INTERVAL: Duration = Duration::from_millis(200);
/// A holder is given up after this many pings without a byte of any kind.
const SILENT_PINGS: u32 = 5;
/// And after this many in any case. Turns may hold up a write for long, but a drive that is slower is of no use.
const MAX_PINGS: u32 = 50;
/// For how long a holder that has failed a write is passed over.
const REST: Duration = Duration::from_secs(10);

/// This node's writes to holders, itself included.
pub(super) struct Placer {
    pub(super) exchange: Exchange,
    pub(super) links: Rc<Links>,
    pub(super) directory: Rc<Directory>,
    pub(super) locator: Rc<Locator>,
    /// Until when, unless it is for the rest of their lives.
    pub(super) passed_over: RefCell<HashMap<NodeId, Option<Instant>>>,
}

/// Fragments for one holder.
pub(super) trait Load: Send + Sync + 'static {
    /// Each with its bytes, in parts.
    fn fragments(&self) -> (Vec<Put>, Vec<Vec<&[u8]>>);
}

impl Placer {
    /// Who should be given a fragment of `stripe`, best first, if others are with those that `have` one.
    pub(super) fn candidates(&self, stripe: Stripe, have: &[NodeId]) -> Vec<NodeId> {
        let (directory, mut passed_over) = (self.directory.machine(), self.passed_over.borrow_mut());
        let (topology, now) = (directory.topology(), Instant::now());
        passed_over.retain(|node, until| until.is_none_or(|it| it > now) && !topology.is_proved_dead(*node));
        writable(topology, stripe, have, |node| !passed_over.contains_key(&node))
    }

    /// Whether another member of `stripe` has drives or may have, even if it cannot take a fragment now.
    pub(super) fn has_other_disks(&self, stripe: Stripe) -> bool {
        let may_have = |node| self.passed_over.borrow().get(&node) != Some(&None) && node != self.links.id();
        !writable(self.directory.machine().topology(), stripe, &[], may_have).is_empty()
    }

    /// Gives `load` to one of `holders` after the other, until one has all of it.
    pub(super) async fn place(
        &self,
        load: impl Load,
        holders: impl Iterator<Item = NodeId>,
        urgency: Urgency,
    ) -> bool {
        let load = Arc::new(load);
        for holder in holders {
            let (exchange, load, remote) = (self.exchange.clone(), load.clone(), Arc::new(Remote::default()));
            let _guard = remote.cancel_on_drop();
            let write = spawn_blocking(move || {
                let (puts, parts) = load.fragments();
                let written = exchange.write(holder, &puts, &parts, urgency, &remote);
                written.inspect_err(|error| debug!(?holder, %error, "a write of fragments failed")).ok()
            });
            let receipt = tokio::select! {
                written = write => written.ok().flatten(),
                () = self.lose_hope(holder) => None,
            };
            let until = match receipt {
                Some(Ok(())) => return true,
                Some(Err(Refusal::NoDisk)) => None,
                Some(Err(Refusal::Unable)) | None => Some(Instant::now() + REST),
            };
            self.passed_over.borrow_mut().insert(holder, until);
        }
        false
    }

    /// Counts pings and not time, so that a pause of this node is not blamed on `holder`.
    async fn lose_hope(&self, holder: NodeId) {
        let (mut pulse, mut silent) = (self.links.pulse(holder), 0);
        for _ in 0..MAX_PINGS {
            sleep(PING_INTERVAL).await;
            let has_spoken = std::mem::replace(&mut pulse, self.links.pulse(holder)) != pulse;
            silent = if has_spoken || holder == self.links.id() { 0 } else { silent + 1 };
            match silent {
                0 => {}
                SILENT_PINGS.. => return,
                _ => self.locator.ping(holder),
            }
        }
    }
}
