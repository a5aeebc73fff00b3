//! How long a caller waits for a shard that does not answer, and what it is told when it gives up.
//!
//! Giving up costs only an error: a write that was sent stays open until its outcome is known.

use std::cell::RefCell;
use std::time::Duration;

use foldhash::HashMap;
use tensorkeel_core::{Error, KeyId, NodeId, Result, Slot};
use tokio::time::{Instant, sleep, timeout_at};

use super::Directory;

/// A shard that has not answered for this long has lost more than one member, or etcd as well. Callers
/// are better off recomputing than waiting for that.
const TIMEOUT: Duration = Duration::from_secs(5);
/// How long a further request waits for such a shard to recover, before it is refused unsent. No request waits
/// longer for a shard whose owner and a backup both refuse connections.
pub(super) const STALLED_TIMEOUT: Duration = Duration::from_secs(1);
const STALLED_POLL: Duration = Duration::from_millis(20);
/// A backup that has held a removal up for this long is likely to go on doing so.
const SILENT_BACKUP: Duration = Duration::from_millis(100);
/// A refusal stands for this long at most. An open request tries again sooner.
const REFUSAL_STANDS: Duration = Duration::from_secs(12);
const SUPERSEDED: &str = "the directory drops this node's requests, because it knows of a later life of it";

impl Directory {
    /// Waits for something that depends on the shard of `slot`, for as long as that is likely to answer.
    pub(crate) async fn wait_on<T>(
        &self,
        slot: Slot,
        deadline: Instant,
        mut outcome: impl Future<Output = T> + Unpin,
    ) -> Option<T> {
        let now = Instant::now();
        let (deadline, mut until) = (deadline.min(now + TIMEOUT), now + STALLED_TIMEOUT);
        loop {
            match timeout_at(until.min(deadline), &mut outcome).await {
                Ok(outcome) => return Some(outcome),
                Err(_) if until >= deadline || self.is_stranded(slot) || self.refusal().is_some() => {
                    return None;
                }
                Err(_) => {
                    if until == now + STALLED_TIMEOUT {
                        self.note_wait_for(slot, now);
                    }
                    until += STALLED_POLL
                }
            }
        }
    }

    /// Why the directory will take no more requests from this process, if it will not.
    pub(crate) fn refusal(&self) -> Option<&'static str> {
        self.machine().is_superseded().then_some(SUPERSEDED)
    }

    /// Keeps requests from piling up in front of a shard that is down, or that would drop them.
    pub(super) async fn await_recovery(&self, slot: Slot, deadline: Instant) -> Result<()> {
        if let Some(refusal) = self.refusal() {
            return Err(Error::Unavailable(refusal.into()));
        }
        let deadline = deadline.min(Instant::now() + STALLED_TIMEOUT);
        while self.machine().stalled_for(self.clock.now(), slot) >= TIMEOUT {
            if Instant::now() + STALLED_POLL > deadline {
                return Err(Error::Unavailable(self.trouble_at(slot)));
            }
            sleep(STALLED_POLL).await;
        }
        Ok(())
    }

    /// Whether a removal in the shard of `slot` would wait for a backup that is silent.
    fn awaits_backup(&self, slot: Slot) -> bool {
        self.machine().withheld_for(self.clock.now(), slot) >= SILENT_BACKUP
    }

    /// Holds a further removal back meanwhile. Once sent, it would pin its blocks and stall its session until that ends.
    pub(crate) async fn await_backup(&self, slot: Slot, deadline: Instant) -> Result<()> {
        let patience = TIMEOUT.saturating_sub(self.machine().withheld_for(self.clock.now(), slot));
        let deadline = deadline.min(Instant::now() + patience);
        while self.awaits_backup(slot) {
            if Instant::now() + STALLED_POLL > deadline {
                return Err(Error::Unavailable(self.trouble_at(slot)));
            }
            sleep(STALLED_POLL).await;
        }
        Ok(())
    }

    /// Whether a caller that can do without the shard of `slot` should. A takeover is over much sooner.
    pub(crate) fn is_down(&self, slot: Slot) -> bool {
        self.is_stranded(slot) || self.machine().stalled_for(self.clock.now(), slot) >= STALLED_TIMEOUT
    }

    /// The first of `names` whose shard keeps this node waiting least.
    pub(crate) fn liveliest(&self, names: impl Iterator<Item = KeyId>) -> Option<KeyId> {
        let now = self.clock.now();
        names.min_by_key(|name| (self.is_stranded(name.slot()), self.machine().stalled_for(now, name.slot())))
    }

    /// Whether the shard of `slot` can be neither sealed nor begun anew until a host returns.
    pub(crate) fn is_stranded(&self, slot: Slot) -> bool {
        let machine = self.machine();
        let Some(config) = machine.topology().shard_at(slot) else { return false };
        let is_dead = |node| machine.topology().is_proved_dead(node);
        // The longer a request has been open, the less often it is repeated.
        let within = || STALLED_TIMEOUT.max(machine.stalled_for(self.clock.now(), slot) / 2);
        let is_gone = |node| {
            is_dead(node) || self.refusals.age(node, self.links.pulse(node)).is_some_and(|it| it < within())
        };
        let has_lost_two = |is_lost: &dyn Fn(NodeId) -> bool| {
            is_lost(config.owner) && config.backups.iter().copied().any(is_lost)
        };
        has_lost_two(&is_gone) && !has_lost_two(&is_dead)
    }

    /// Why the shard of `slot` keeps its callers waiting, for a person.
    pub(crate) fn trouble_at(&self, slot: Slot) -> String {
        if let Some(refusal) = self.refusal() {
            return refusal.into();
        }
        let machine = self.machine();
        let Some(config) = machine.topology().shard_at(slot) else {
            return "the directory has no shards yet, because its initial hosts have not all joined".into();
        };
        let members = config.members().filter_map(|node| machine.topology().member(node.key));
        let names: Vec<_> = members.map(|member| member.name.as_str()).collect();
        if names.is_empty() {
            return format!("shard {} has yet to begin again, since its hosts were forgotten", config.shard);
        }
        let outlook = match self.is_stranded(slot) {
            true => {
                ": its owner and a backup are down, and it is unavailable until they are back or forgotten"
            }
            false if self.awaits_backup(slot) => {
                ": a removal waits for a silent backup, or for etcd to replace it"
            }
            false => "",
        };
        format!("no answer from shard {}, which is kept by {}{outlook}", config.shard, names.join(", "))
    }
}

/// Who has lately refused a connection, when, and with which pulse. An open request keeps trying its whole group.
#[derive(Default)]
pub(super) struct Refusals(RefCell<HashMap<NodeId, (Instant, u32)>>);

impl Refusals {
    pub(super) fn note(&self, peer: NodeId, pulse: u32) {
        let mut refusals = self.0.borrow_mut();
        refusals.retain(|_, (at, _)| at.elapsed() < REFUSAL_STANDS);
        refusals.insert(peer, (Instant::now(), pulse));
    }

    /// That of the last refusal, unless `peer` has been heard since.
    fn age(&self, peer: NodeId, pulse: u32) -> Option<Duration> {
        let (at, then) = *self.0.borrow().get(&peer)?;
        Some(at.elapsed()).filter(|age| *age < REFUSAL_STANDS && then == pulse)
    }
}
