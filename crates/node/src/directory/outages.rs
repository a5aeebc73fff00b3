//! Spreads the news that an owner has fallen silent and has not been replaced, so that no turn need find that out by waiting.
//!
//! An owner that has waited a second for another tells every member. That proves nothing, and changes no record: each member
//! then asks those shards for itself, and its own wait decides whether they [are down](Directory::is_down). The questions stay
//! open, so their answers also end the outage.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use tensorkeel_core::{Error, KeyId, Namespace, NodeId, Result, Slot};
use tensorkeel_protocol::state::Command;
use tensorkeel_transport::Channel;
use tokio::task::spawn_local;
use tokio::time::Instant;

use super::Directory;
use super::timeouts::STALLED_TIMEOUT;

/// A host that seems dead is still asked, since it may be back. It gets this long to show that,
const FIRST_GRACE: Duration = Duration::from_millis(100);
/// and a few round trips once it has not.
const GRACE: Duration = Duration::from_millis(3);
/// So many names follow from a key. One is passed over while its shard is down, or its chain has lost that key's block.
const NAMES_FOR_A_KEY: usize = 4;

#[derive(Default)]
pub(super) struct Outages {
    silences: RefCell<BTreeMap<NodeId, Silence>>,
    /// When this node last found a suspect by itself. If it finds many, the fault is its own.
    found: Cell<Option<Instant>>,
}

/// A host that has been asked something. It lasts for as long as that host's pulse stays the same.
#[derive(Clone, Copy)]
struct Silence {
    pulse: u32,
    since: Instant,
    /// All its shards have been asked.
    is_suspect: bool,
}

impl Directory {
    pub(super) fn hear_of_outages(self: &Rc<Self>) {
        let this = self.clone();
        self.links.subscribe(Channel::Outages, move |_, owner| this.suspect(owner));
    }

    /// Call it at each tick. An owner that is heard at all is slow, and more questions would only slow it further.
    pub(super) fn look_for_outages(self: &Rc<Self>) {
        let stalled = Vec::from_iter(self.machine().stalled_owners().filter(|it| *it != self.links.id()));
        for owner in stalled {
            let Silence { since, is_suspect, .. } = self.silence_of(owner);
            let may_find = self.outages.found.get().is_none_or(|at| at.elapsed() >= STALLED_TIMEOUT);
            if since.elapsed() >= STALLED_TIMEOUT && !is_suspect && may_find {
                self.outages.found.set(Some(Instant::now()));
                self.suspect(owner);
                self.report(owner);
            }
        }
    }

    fn report(&self, owner: NodeId) {
        if self.machine().topology().is_owner(self.links.id()) && !self.hears_nobody() {
            tracing::warn!(
                ?owner,
                "an owner is silent and has not been replaced, so its shards' turns fall back"
            );
            let members = Vec::from_iter(self.machine().topology().members().map(|it| it.id));
            for member in members.into_iter().filter(|it| !self.seems_dead(*it)) {
                self.links.send(member, Channel::Outages, &owner);
            }
        }
    }

    /// Has a request wait at each shard of `owner`. It is a write, since a read is dropped with its caller.
    fn suspect(self: &Rc<Self>, owner: NodeId) {
        let silence = self.silence_of(owner);
        if silence.is_suspect || owner == self.links.id() {
            return;
        }
        self.outages.silences.borrow_mut().insert(owner, Silence { is_suspect: true, ..silence });
        for config in self.machine().topology().shards().filter(|it| it.owner == owner) {
            let (this, slot) = (self.clone(), config.shard.0);
            spawn_local(async move { this.commit(slot, Command::Cancel(None), Instant::now(), drop).await });
            for &backup in &config.backups {
                self.silence_of(backup);
                self.links.ping(backup);
            }
        }
    }

    /// It begins now, unless `node` has not been heard since the last call.
    fn silence_of(&self, node: NodeId) -> Silence {
        let (mut silences, pulse) = (self.outages.silences.borrow_mut(), self.links.pulse(node));
        if silences.get(&node).is_none_or(|it| it.pulse != pulse) {
            silences.retain(|other, it| {
                self.links.pulse(*other) == it.pulse && !self.machine().topology().is_proved_dead(*other)
            });
            silences.insert(node, Silence { pulse, since: Instant::now(), is_suspect: false });
        }
        silences[&node]
    }

    /// Whether `node` still owns shards, although it has not been heard since it was asked about them a second ago.
    pub(super) fn is_mute_owner(&self, node: NodeId) -> bool {
        let is_mute = |it: &Silence| {
            it.is_suspect && it.since.elapsed() >= STALLED_TIMEOUT && self.links.pulse(node) == it.pulse
        };
        self.outages.silences.borrow().get(&node).is_some_and(is_mute)
            && self.machine().topology().is_owner(node)
    }

    /// Fails if the shard of `slot` has such an owner. It is for a call that a turn begins with, and can do without.
    pub(crate) fn require(&self, slot: Slot) -> Result<()> {
        let owner = self.machine().topology().shard_at(slot).map(|it| it.owner);
        match owner.is_some_and(|it| self.is_mute_owner(it)) {
            true => Err(Error::Unavailable(self.trouble_at(slot))),
            false => Ok(()),
        }
    }

    /// How long to wait for an answer from `node` that a turn can do without, if a sound host would get `limit`.
    pub(crate) fn patience_with(&self, node: NodeId, limit: Duration) -> Duration {
        match self.seems_dead(node) {
            true => limit.min(GRACE.max(FIRST_GRACE.saturating_sub(self.silence_of(node).since.elapsed()))),
            false => limit,
        }
    }

    /// The name under which a put that begins at `key` is found, if the shard of that key is down.
    pub(crate) fn stand_in(&self, namespace: &Namespace, key: KeyId) -> Option<KeyId> {
        names_for(namespace, key).find(|name| !self.is_down(name.slot())).filter(|name| *name != key)
    }
}

/// The names of the chains that begin at `key`, in the order in which puts try them.
pub(crate) fn names_for(namespace: &Namespace, key: KeyId) -> impl Iterator<Item = KeyId> {
    let mut name = key;
    let later = std::iter::repeat_with(move || {
        name = KeyId::of(namespace, &name.0.to_le_bytes());
        name
    });
    std::iter::once(key).chain(later).take(NAMES_FOR_A_KEY)
}
