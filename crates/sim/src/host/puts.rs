//! Blocks that are stored by key. [`Claims`] decides what the directory is told, and what its replies do.
//!
//! No peer is asked anything: whether a winner's holders count as silent comes with the call, and so does a copy.

use std::collections::BTreeMap;
use std::time::Duration;

use tensorkeel_core::{ShardConfig, Stamp, Version};
use tensorkeel_protocol::Time;
use tensorkeel_protocol::claims::{Claimable, Claims, Title};
use tensorkeel_protocol::directory::{Directory, Doubt};
use tensorkeel_protocol::state::{Command, KeyChange, KeyId, KeyOp, Reply, RequestId, Standing, Ticket};

use super::{Output, Report};
use crate::Interleaving;

const PATIENCE: Duration = Duration::from_secs(1);

#[derive(Debug, Clone, Default, Hash)]
pub(crate) struct Puts {
    pub(crate) claims: Claims<Stored>,
    /// Changes that do not wait for a tick, each with whether it ousts a winner's holders.
    unsent: Vec<(KeyChange, bool)>,
    open: BTreeMap<RequestId, Sent>,
    /// The shards that this host owns may list a dead process.
    should_purge: bool,
}

/// What happens to a host's blocks.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub(crate) enum KeyCall {
    Put {
        blocks: Vec<(KeyId, Version)>,
        ousts: bool,
    },
    /// A fetch from another host has ended.
    Copy(KeyId, Version),
    Evict(KeyId),
    /// It hears that it has been ousted.
    Doubt(KeyId),
}

/// A version stands for its bytes.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub(crate) struct Stored {
    pub(crate) version: Version,
    ticket: Ticket,
    /// When the directory last said that it lists this holding.
    pub(crate) listed: Option<Stamp>,
}

/// A request about keys. A purge has no changes.
#[derive(Debug, Clone, Hash)]
struct Sent {
    changes: Vec<(KeyChange, bool)>,
    deadline: Option<Time>,
}

impl Puts {
    pub(crate) fn is_idle(&self) -> bool {
        self.open.is_empty() && !self.claims.is_outdated() && !self.should_purge
    }

    pub(super) fn call(&mut self, call: KeyCall) {
        match call {
            KeyCall::Put { blocks, ousts } => {
                for (key, version) in blocks {
                    if self.claims.get(key).is_none() {
                        let claim = self.insert(key, version, Title::Contending);
                        self.unsent.push((claim, ousts));
                    }
                }
            }
            KeyCall::Copy(key, version) => {
                if self
                    .claims
                    .get(key)
                    .is_none_or(|(here, title)| here.version != version && title == Title::Won)
                {
                    let claim = self.insert(key, version, Title::Won);
                    self.unsent.push((claim, false));
                }
            }
            KeyCall::Evict(key) if matches!(self.claims.get(key), Some((_, Title::Won))) => {
                self.claims.remove(key)
            }
            KeyCall::Evict(_) => {}
            KeyCall::Doubt(key) => self.claims.doubt(key..=key),
        }
    }

    pub(super) fn recheck(&mut self, config: &ShardConfig, is_owner: bool) {
        self.claims.doubt(KeyId::all_in(config));
        self.should_purge |= is_owner;
    }

    pub(super) fn purge(&mut self) {
        self.should_purge = true;
    }

    pub(super) fn tick(&mut self, now: Time, directory: &mut Directory) {
        self.open.retain(|request, sent| {
            let is_late = sent.deadline.take_if(|deadline| *deadline <= now).is_some();
            let is_withdrawn = is_late && directory.give_up(*request) != Doubt::Unconfirmed;
            if is_withdrawn {
                sent.changes.iter().for_each(|(change, _)| _ = self.claims.unanswered(change));
                self.should_purge |= sent.changes.is_empty();
            }
            !is_withdrawn
        });
        self.unsent.extend(self.claims.take_changes(usize::MAX).into_iter().map(|change| (change, false)));
    }

    /// Sends what is due, in one request for each shard.
    pub(super) fn advance(&mut self, now: Time, directory: &mut Directory) {
        let deadline = Some(now + PATIENCE);
        let mut by_shard = BTreeMap::<_, Vec<_>>::new();
        for (change, ousts) in self.unsent.drain(..) {
            let shard = directory.topology().shard_at(change.key.slot()).map(|config| config.shard);
            by_shard.entry(shard).or_default().push((change, ousts));
        }
        for changes in by_shard.into_values() {
            let op = KeyOp::Change(changes.iter().map(|(change, _)| change.clone()).collect());
            let request = directory.submit(now, changes[0].0.key.slot(), Command::Keys(op));
            self.open.insert(request, Sent { changes, deadline });
        }
        if std::mem::take(&mut self.should_purge)
            && let Some((slot, dead)) = directory.dead_key_holder()
        {
            let request = directory.submit(now, slot, Command::Keys(KeyOp::Purge(dead)));
            self.open.insert(request, Sent { changes: Vec::new(), deadline });
        }
    }

    /// Takes the reply if it is to one of its own requests, and returns whether it was.
    pub(super) fn answered(&mut self, request: RequestId, reply: &Reply, out: &mut Output) -> bool {
        let Some(Sent { changes, .. }) = self.open.remove(&request) else { return false };
        if changes.is_empty() {
            self.should_purge = true;
            out.reports.push(Report::Reached(Interleaving::DeadHolderPurged));
        }
        let mut standings = reply.keys.iter();
        for (change, ousts) in changes {
            let Some(standing) = standings.next() else {
                self.claims.unanswered(&change);
                continue;
            };
            let is_lost = self.claims.replied(&change, standing);
            let here = self.claims.get_mut(change.key).filter(|here| here.ticket == change.ticket);
            match (standing, here, change.claim) {
                (Standing::Held { .. }, Some(here), _) => here.listed = Some(reply.as_of),
                (Standing::Held { .. }, None, _) => {
                    out.reports.push(Report::Reached(Interleaving::ClaimOutlivesBlock))
                }
                (Standing::Elsewhere, ..) => out.reports.push(Report::Reached(Interleaving::KeysAcrossSplit)),
                (Standing::Taken(winner), _, Some(claim)) if ousts && is_lost => {
                    let mut again = self.insert(change.key, claim.version, Title::Contending);
                    again.claim.iter_mut().for_each(|claim| claim.ousts = winner.holders.to_vec());
                    self.unsent.push((again, false));
                    out.reports.extend(
                        winner.holders.iter().map(|holding| Report::Ousting(holding.node, change.key)),
                    );
                }
                _ => {}
            }
        }
        true
    }

    fn insert(&mut self, key: KeyId, version: Version, title: Title) -> KeyChange {
        let claim =
            self.claims.insert(key, Stored { version, ticket: Ticket::default(), listed: None }, title);
        self.claims.get_mut(key).expect("it has just been inserted").ticket = claim.ticket;
        claim
    }
}

impl Claimable for Stored {
    fn version(&self) -> Version {
        self.version
    }

    fn bytes(&self) -> u32 {
        1
    }
}
