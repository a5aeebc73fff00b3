//! Gets fragments onto a holder's drives, and remembers who could not take any.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use tensorkeel_core::{NodeId, Stripe};
use tensorkeel_protocol::disk::{Layout, members, writable};
use tensorkeel_transport::{Links, Urgency};
use tokio::time::{Instant, sleep};
use tracing::debug;

use super::exchange::{Exchange, Payload};
use super::locator::Locator;
use super::wire::{Receipt, Refusal};
use crate::directory::Directory;

const PING_INTERVAL: Duration = Duration::from_millis(200);
/// A holder is given up after this many pings without a byte of any kind.
const SILENT_PINGS: u32 = 5;
/// And after this many in any case. Turns may hold up a write for long, but a drive that is slower is of no use.
const MAX_PINGS: u32 = 50;
/// For how long a holder that has failed a write is excluded.
const BACKOFF: Duration = Duration::from_secs(10);
/// For how long a holder that had no room is taken to have none.
const FULL_FOR: Duration = Duration::from_secs(1);

/// This node's writes to holders, itself included.
pub(super) struct Placer {
    exchange: Exchange,
    links: Rc<Links>,
    directory: Rc<Directory>,
    locator: Rc<Locator>,
    /// Until when, unless it is for the rest of their lives.
    excluded: RefCell<HashMap<NodeId, Option<Instant>>>,
    /// When each last had no room, and for how many bytes.
    full: RefCell<HashMap<NodeId, (Instant, u64)>>,
    exposed: RefCell<Exposed>,
}

/// The stripes with chunks that have no parity because holders had failed a write.
#[derive(Default)]
struct Exposed {
    stripes: BTreeSet<Stripe>,
    /// Those that have been excluded for a while since the last look, each until when.
    awaited: HashMap<NodeId, Instant>,
}

impl Placer {
    pub(super) fn new(
        exchange: Exchange,
        links: Rc<Links>,
        directory: Rc<Directory>,
        locator: Rc<Locator>,
    ) -> Rc<Self> {
        Rc::new(Self {
            exchange,
            links,
            directory,
            locator,
            excluded: RefCell::default(),
            full: RefCell::default(),
            exposed: RefCell::default(),
        })
    }

    /// See [`Layout::among`].
    pub(super) fn fit(&self, layout: Layout, holders: &[NodeId]) -> Layout {
        layout.among(self.directory.machine().topology(), holders)
    }

    /// Who should be given a fragment of `stripe`, best first, if others are with those that `have` one.
    pub(super) fn candidates(&self, stripe: Stripe, have: &[NodeId]) -> Vec<NodeId> {
        let (directory, mut excluded) = (self.directory.machine(), self.excluded.borrow_mut());
        let (topology, now) = (directory.topology(), Instant::now());
        excluded.retain(|node, until| until.is_none_or(|it| it > now) && !topology.is_proved_dead(*node));
        writable(topology, stripe, have, |node| !excluded.contains_key(&node))
    }

    /// This node, although it is being drained. With no other holder its drain cannot end, and it goes on serving.
    pub(super) fn last_resort(&self, stripe: Stripe) -> Option<NodeId> {
        let me = self.links.id();
        let is_member = members(self.directory.machine().topology(), stripe).iter().any(|it| it.id == me);
        (is_member && self.is_usable(me)).then_some(me)
    }

    /// Whether another member could be given a fragment of `stripe` now.
    pub(super) fn has_other_holders(&self, stripe: Stripe) -> bool {
        self.candidates(stripe, &[]).iter().any(|node| *node != self.links.id())
    }

    /// Whether `node` has not failed a write lately.
    pub(super) fn is_usable(&self, node: NodeId) -> bool {
        self.excluded.borrow().get(&node).is_none_or(|until| until.is_some_and(|it| it <= Instant::now()))
    }

    /// `node` is no longer excluded for a write that it has failed.
    pub(super) fn readmit(&self, node: NodeId) {
        self.excluded.borrow_mut().retain(|it, until| *it != node || until.is_none());
    }

    /// No holder is excluded any longer for a write that it has failed.
    pub(super) fn readmit_all(&self) {
        self.excluded.borrow_mut().retain(|_, until| until.is_none());
    }

    /// Whether a holder is excluded for a write that it has failed.
    pub(super) fn backs_off(&self) -> bool {
        let now = Instant::now();
        self.excluded.borrow().values().flatten().any(|until| *until > now)
    }

    /// A chunk of `stripe` has been written without parity, for want of holders that have failed a write.
    pub(super) fn note_exposed(&self, stripe: Stripe) {
        self.exposed.borrow_mut().stripes.insert(stripe);
    }

    /// Those stripes, whenever an exclusion has ended. They are forgotten once the last has.
    pub(super) fn take_mendable(&self) -> BTreeSet<Stripe> {
        let (now, Exposed { stripes, awaited }) = (Instant::now(), &mut *self.exposed.borrow_mut());
        let before = awaited.len();
        awaited.retain(|node, until| *until > now && !self.is_usable(*node));
        match awaited.len() {
            0 => std::mem::take(stripes),
            left if left < before => stripes.clone(),
            _ => BTreeSet::new(),
        }
    }

    /// Whether `node` has just had no room for this many bytes.
    pub(super) fn is_full(&self, node: NodeId, bytes: u64) -> bool {
        self.full
            .borrow()
            .get(&node)
            .is_some_and(|&(at, refused)| bytes >= refused && at.elapsed() < FULL_FOR)
    }

    /// Those that could take the place of `holder` beside its `siblings`, with no more fragments in one rack.
    pub(super) fn stand_ins(&self, stripe: Stripe, holder: NodeId, siblings: &[NodeId]) -> Vec<NodeId> {
        let mut candidates = self.candidates(stripe, siblings);
        let directory = self.directory.machine();
        let member = |node: &NodeId| directory.topology().member(node.key);
        let in_rack = |node: &NodeId| {
            member(node).map(|it| {
                siblings.iter().filter_map(member).filter(|other| other.shares_rack_with(it)).count()
            })
        };
        candidates.retain(|node| *node != holder && in_rack(node) <= in_rack(&holder));
        candidates
    }

    /// Whether another member of `stripe` has drives or may have, even if it cannot take a fragment now.
    pub(super) fn has_other_disks(&self, stripe: Stripe) -> bool {
        let may_have = |node| self.excluded.borrow().get(&node) != Some(&None) && node != self.links.id();
        !writable(self.directory.machine().topology(), stripe, &[], may_have).is_empty()
    }

    /// Gives `payload` to `holder`.
    pub(super) async fn give(&self, payload: Arc<dyn Payload>, holder: NodeId, urgency: Urgency) -> Receipt {
        let receipt = tokio::select! {
            written = self.exchange.write(holder, payload.clone(), urgency) => {
                written.inspect_err(|error| debug!(?holder, %error, "a write of fragments failed")).ok()
            }
            () = self.timed_out(holder) => None,
        };
        let receipt = receipt.unwrap_or(Err(Refusal::Unable));
        let until = match receipt {
            Ok(()) | Err(Refusal::InDoubt | Refusal::OverQuota | Refusal::NoSpareRoom) => return receipt,
            Err(Refusal::NoRoom) => {
                let mut full = self.full.borrow_mut();
                full.retain(|_, (at, _)| at.elapsed() < FULL_FOR);
                full.insert(holder, (Instant::now(), payload.bytes()));
                return receipt;
            }
            Err(Refusal::NoDisk) => None,
            Err(Refusal::Unable) => Some(Instant::now() + BACKOFF),
        };
        self.excluded.borrow_mut().insert(holder, until);
        self.exposed.borrow_mut().awaited.extend(until.map(|until| (holder, until)));
        receipt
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
                _ => self.locator.ping(holder),
            }
        }
    }
}
