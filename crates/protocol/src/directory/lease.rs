//! Leases, renewed for each pair of nodes and not for each shard.
//!
//! A backup grants its owner a lease whenever it hears from it, and helps no successor until that has run out.
//! The lease decides only when a takeover may start. No answer is safe because of it, so it can be short.
//! Each node stretches the term for itself (`patience`), and a takeover waits for the more patient backup.

use std::collections::BTreeMap;
use std::time::Duration;

use tensorkeel_core::NodeId;

use super::message::{Message, Outbox};
use super::patience::Patience;
use crate::Time;

/// The leases that this node has granted and those that it holds.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub(super) struct Leases {
    patience: Patience,
    /// How long this process has been paused or starved. Its peers were not silent in that time: it was deaf.
    excused: Duration,
    owners: BTreeMap<NodeId, Contact>,
    backups: BTreeMap<NodeId, Backup>,
}

/// How a backup, or a candidate for one, has been answering.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Health {
    /// It has not had the time to answer yet.
    Unknown,
    /// It has answered for this long without a break.
    Alive(Duration),
    /// It has not answered for this long, which is more than a term.
    Silent(Duration),
    /// Its process has ended.
    Gone,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
struct Contact {
    /// On the clock that stands still while this process does.
    heard: Time,
    gone: bool,
    /// It has been an owner here since then, so it had to call again.
    is_expected: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
struct Backup {
    contact: Contact,
    alive_since: Option<Time>,
    /// On the real clock: an owner that was paused has lost its lease, whoever is to blame.
    renewed: Option<Time>,
}

impl Leases {
    pub(super) fn new(lease: Duration) -> Self {
        let patience = Patience::new(lease);
        Self { patience, excused: Duration::ZERO, owners: BTreeMap::new(), backups: BTreeMap::new() }
    }

    pub(super) fn term(&self) -> Duration {
        self.patience.term()
    }

    /// Does not count the last `lost` of time against any peer.
    pub(super) fn excuse(&mut self, now: Time, lost: Duration) {
        self.excused += lost;
        // What starves this process is likely to starve its peers.
        self.patience.note(now, lost);
    }

    /// Grants `owner` a term from now.
    pub(super) fn grant(&mut self, now: Time, owner: NodeId) {
        if let Some(last) =
            self.owners.insert(owner, self.contact(now)).filter(|it| it.is_expected && !it.gone)
        {
            self.patience.note(now, self.silence(now, &last));
        }
    }

    /// For how long `owner` has had no lease from this node; `None` while it has one.
    pub(super) fn lapsed_for(&self, now: Time, owner: NodeId) -> Option<Duration> {
        let contact = self.owners.get(&owner)?;
        let silence = self.silence(now, contact);
        if contact.gone { Some(silence) } else { silence.checked_sub(self.term()) }
    }

    pub(super) fn owner_is_gone(&self, owner: NodeId) -> bool {
        self.owners.get(&owner).is_some_and(|contact| contact.gone)
    }

    /// Keeps watching exactly the owners for which this node is a backup, and any that may yet prove to be only late.
    pub(super) fn watch_owners(&mut self, now: Time, owners: &[NodeId]) {
        self.patience.relax(now);
        let (fresh, longest) = (self.contact(now), self.patience.longest());
        self.owners
            .retain(|owner, contact| owners.contains(owner) || fresh.heard.since(contact.heard) < longest);
        for owner in owners {
            self.owners.entry(*owner).or_insert(fresh).is_expected = true;
        }
    }

    /// Asks exactly these backups and candidates for a renewal, unless they took an entry within `recently`.
    pub(super) fn beat(&mut self, now: Time, recently: Duration, peers: &[NodeId], out: &mut Outbox) {
        let fresh = Backup { contact: self.contact(now), alive_since: None, renewed: None };
        self.backups.retain(|peer, _| peers.contains(peer));
        for peer in peers {
            self.backups.entry(*peer).or_insert(fresh);
        }
        for (peer, backup) in &self.backups {
            if backup.renewed.is_none_or(|at| now.since(at) >= recently) {
                out.send(*peer, Message::Beat);
            }
        }
    }

    /// `backup` has answered a beat or taken an entry.
    pub(super) fn renewed(&mut self, now: Time, backup: NodeId) {
        let was_alive = matches!(self.health(now, backup), Health::Alive(_));
        let contact = self.contact(now);
        if let Some(backup) = self.backups.get_mut(&backup) {
            // One that has never answered may only have been starting.
            if backup.renewed.is_some() && !backup.contact.gone {
                self.patience.note(now, contact.heard.since(backup.contact.heard));
            }
            let alive_since = backup.alive_since.filter(|_| was_alive).or(Some(now));
            *backup = Backup { contact, alive_since, renewed: Some(now) };
        }
    }

    /// Whether this node may act as an owner with these backups.
    pub(super) fn is_held(&self, now: Time, backups: &[NodeId]) -> bool {
        let renewed = |backup| self.backups.get(backup).and_then(|backup| backup.renewed);
        let holds = |backup| renewed(backup).is_some_and(|at| now.since(at) < self.term());
        backups.is_empty() || backups.iter().any(holds)
    }

    pub(super) fn health(&self, now: Time, peer: NodeId) -> Health {
        let Some(backup) = self.backups.get(&peer) else { return Health::Unknown };
        match (self.silence(now, &backup.contact), backup.alive_since) {
            _ if backup.contact.gone => Health::Gone,
            (silence, _) if silence > self.term() => Health::Silent(silence),
            (_, Some(since)) => Health::Alive(now.since(since)),
            (_, None) => Health::Unknown,
        }
    }

    /// Whether `peer`'s fate decides any lease.
    pub(super) fn involves(&self, peer: NodeId) -> bool {
        self.owners.contains_key(&peer) || self.backups.contains_key(&peer)
    }

    /// Ends the leases to and from a process that no longer accepts connections. Returns whether that is news.
    pub(super) fn gone(&mut self, peer: NodeId) -> bool {
        let backup = self.backups.get_mut(&peer).map(|backup| &mut backup.contact);
        let contacts = self.owners.get_mut(&peer).into_iter().chain(backup);
        contacts.fold(false, |news, contact| !std::mem::replace(&mut contact.gone, true) | news)
    }

    /// `now` on the clock that stands still while this process does.
    pub(super) fn awake(&self, now: Time) -> Time {
        Time(now.0.saturating_sub(self.excused))
    }

    fn contact(&self, now: Time) -> Contact {
        Contact { heard: self.awake(now), gone: false, is_expected: false }
    }

    fn silence(&self, now: Time, contact: &Contact) -> Duration {
        self.contact(now).heard.since(contact.heard)
    }
}
