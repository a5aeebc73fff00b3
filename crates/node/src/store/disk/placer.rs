//! Gets fragments onto a holder's drives, and remembers who could not take any.

use std::cell::RefCell;
use std::io;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use tensorkeel_core::{NodeId, NodeKey};
use tensorkeel_transport::{Channel, Links, Urgency};
use tokio::time::{Instant, sleep};
use tracing::debug;

use super::exchange::{Exchange, Payload, bytes_in};
use super::groups::Groups;
use super::small_writes::SmallWrites;
use super::wire::{Message, Receipt, Refusal};

const PING_INTERVAL: Duration = Duration::from_millis(200);
/// A holder is given up after this many pings without a byte of any kind.
const SILENT_PINGS: u32 = 5;
/// And after this many in any case. Turns may hold up a write for long, but a drive that is slower is of no use.
const MAX_PINGS: u32 = 50;
/// For how long a holder that has failed a write is excluded.
const BACKOFF: Duration = Duration::from_secs(10);
/// A holder is asked how full it is whenever it has been given one part in this many of its drives' size.
const PARTS_PER_DRIVE: u64 = 64;

/// This node's writes to holders, itself included.
pub(super) struct Placer {
    exchange: Exchange,
    small_writes: SmallWrites,
    links: Rc<Links>,
    groups: Rc<Groups>,
    /// Each until when.
    excluded: RefCell<HashMap<NodeId, Instant>>,
    /// How many bytes each has been given since it was last asked for that.
    given_bytes: RefCell<HashMap<NodeKey, u64>>,
}

impl Placer {
    pub(super) fn new(
        exchange: Exchange,
        small_writes: SmallWrites,
        links: Rc<Links>,
        groups: Rc<Groups>,
    ) -> Rc<Self> {
        Rc::new(Self {
            exchange,
            small_writes,
            links,
            groups,
            excluded: RefCell::default(),
            given_bytes: RefCell::default(),
        })
    }

    /// Whether `node` has not failed a write lately, and is not known to be silent or without a drive.
    pub(super) fn is_usable(&self, node: NodeId) -> bool {
        !self.is_excluded(node) && !self.groups.health.borrow().is_unable(node)
    }

    /// Whether it has failed one.
    pub(super) fn is_excluded(&self, node: NodeId) -> bool {
        self.excluded.borrow().get(&node).is_some_and(|until| *until > Instant::now())
    }

    /// Those nodes are no longer excluded for a write that they have failed.
    pub(super) fn readmit(&self, is_meant: impl Fn(NodeId) -> bool) {
        self.excluded.borrow_mut().retain(|node, _| !is_meant(*node));
    }

    /// Gives `payload` to `holder`.
    pub(super) async fn give(&self, payload: Arc<dyn Payload>, holder: NodeId, urgency: Urgency) -> Receipt {
        let receipt = tokio::select! {
            written = self.write(payload.clone(), holder, urgency) => {
                written.inspect_err(|error| debug!(?holder, %error, "a write of fragments failed")).ok()
            }
            () = self.timed_out(holder) => None,
        };
        let receipt = receipt.unwrap_or(Err(Refusal::Unable));
        if receipt == Err(Refusal::Unable) {
            let (mut excluded, now) = (self.excluded.borrow_mut(), Instant::now());
            excluded.retain(|_, until| *until > now);
            excluded.insert(holder, now + BACKOFF);
        } else if receipt.is_ok() {
            self.note_given(holder, bytes_in(&payload.fragments().0));
        }
        receipt
    }

    /// A burst can fill drives between two rounds of pings, and their group would go on being chosen.
    fn note_given(&self, holder: NodeId, bytes: u64) {
        let health = self.groups.health.borrow();
        let mut given_bytes = self.given_bytes.borrow_mut();
        let given = given_bytes.entry(holder.key).or_default();
        *given += bytes;
        if health.report(holder).is_some()
            && *given >= health.capacity_bytes(holder.key).unwrap_or(0) / PARTS_PER_DRIVE
        {
            given_bytes.remove(&holder.key);
            for node in health.awaited().filter(|it| *it != holder).chain([holder]) {
                self.links.send(node, Channel::Fragments, &Message::Ping);
            }
        }
    }

    async fn write(
        &self,
        payload: Arc<dyn Payload>,
        holder: NodeId,
        urgency: Urgency,
    ) -> io::Result<Receipt> {
        let deadline = Instant::now() + 2 * MAX_PINGS * PING_INTERVAL;
        if holder != self.links.id()
            && let Some(receipt) = self.small_writes.write(holder, &*payload, urgency, deadline).await
        {
            return Ok(receipt);
        }
        self.exchange.write(holder, payload, urgency).await
    }

    /// Returns once `holder` is silent or too slow. It counts pings and not time, so that a pause of this node is not blamed on `holder`.
    async fn timed_out(&self, holder: NodeId) {
        let (mut pulse, mut silent) = (self.links.pulse(holder), 0);
        for _ in 0..MAX_PINGS {
            sleep(PING_INTERVAL).await;
            let has_spoken = std::mem::replace(&mut pulse, self.links.pulse(holder)) != pulse;
            silent = if has_spoken || holder == self.links.id() { 0 } else { silent + 1 };
            match silent {
                0 => {}
                SILENT_PINGS.. => return,
                _ => self.links.ping(holder),
            }
        }
    }
}
