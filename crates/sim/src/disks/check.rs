//! What the disk tier promises, judged by the drives and by the shards' states.

use std::collections::BTreeSet;
use std::time::Duration;

use tensorkeel_core::{ChunkId, ChunkRef, SessionId, ShardConfig};
use tensorkeel_protocol::disk::{Fragment, members};
use tensorkeel_protocol::state::ShardState;

use super::tasks::stripe;
use super::{Disks, Message, Tier};
use crate::host::{Input, Packet, Report};
use crate::store::index_of;
use crate::{Promise, Sim, Violation};

/// Without faults, the tier comes to rest within this time.
const SETTLING_TIME: Duration = Duration::from_secs(120);
/// A round that sees a free and two censuses, and the wait before a repair.
const QUIET: Duration = Duration::from_secs(3);

impl Sim {
    /// Gives every node an empty drive.
    pub fn mount(&mut self, disks: Disks) {
        self.disks = Some(disks);
        for node in &mut self.nodes {
            if let Some(process) = &mut node.process {
                process.tier = Some(Tier::start(process.host.id, disks, &node.drive));
            }
        }
    }

    /// Has `node` read `chunks` from the drives, and says whether each has come back.
    pub fn read_back(&mut self, node: usize, chunks: &[ChunkRef]) -> Vec<bool> {
        self.input(node, Input::ReadBack(chunks.to_vec()));
        let outcomes = |sim: &Self| -> Option<Vec<_>> {
            let restored = &sim.nodes[node].process.as_ref()?.tier.as_ref()?.tasks.restored;
            chunks.iter().map(|chunk| restored.get(&chunk.id).copied()).collect()
        };
        self.run_until(SETTLING_TIME, |sim| outcomes(sim).is_some());
        outcomes(self).unwrap_or_else(|| vec![false; chunks.len()])
    }

    /// Runs until nothing is being written, sought or rebuilt, and the holders have swept.
    pub fn settle_disks(&mut self) -> Result<(), Violation> {
        if self.disks.is_none() {
            return Ok(());
        }
        let is_idle = |sim: &Self| sim.tiers().all(|tier| tier.tasks.is_idle());
        for _ in 0..2 {
            let has_settled = self.run_until(SETTLING_TIME, is_idle);
            self.checks.verdict().map_err(Violation::clone)?;
            Promise::Progress.require(has_settled, || "the disk tier never rests".into())?;
            self.run_for(QUIET);
        }
        Ok(())
    }

    pub(crate) fn judge_disks(&mut self, report: &Report) {
        let result = match report {
            Report::Asked(_, session, op) if self.disks.is_some() => {
                let brought = op.chunks().iter().map(|chunk| (session.clone(), chunk.id));
                return brought.for_each(|it| *self.listings.entry(it).or_default() += 1);
            }
            // What only one request has brought, and is listed now, has been listed ever since.
            Report::Erased(session, chunk) => {
                let config = self.config_of(session);
                let Some(state) = self.committed(&config) else { return };
                let is_listed =
                    state.session(session).is_some_and(|it| it.chunks.iter().any(|it| it.id == *chunk));
                // If the erasure rests on entries that only a backup has applied, the next cut must have them.
                if self.applied(index_of(config.owner), session) < Some(state.index()) {
                    self.checks.reported(config.owner, &Report::Exposed((&config).into(), state.index()));
                }
                Promise::OnDisk.require(!is_listed || self.listings[&(session.clone(), *chunk)] > 1, || {
                    format!("a fragment of {chunk:?} was erased, which {session} lists")
                })
            }
            Report::Restored(chunk, fragments) => Promise::RightBytes
                .require(is_enough(fragments), || format!("{chunk:?} was restored from {fragments:?}")),
            _ => return,
        };
        self.checks.keep(result);
    }

    /// Stands in for the logged reads of an owner that gets a question for marks.
    pub(crate) fn confirmations(&self, node: usize, input: &Input) -> Vec<bool> {
        let Input::Packet(_, Packet::Disk(Message::Ask(_, question))) = input else { return Vec::new() };
        let is_confirmed = |slot| {
            let own = self.nodes[node].process.as_ref()?.host.directory.state_at(slot)?;
            Some(own.stamp() >= self.committed(self.store.shard_at(slot)?)?.stamp())
        };
        question.asks.iter().map(|ask| is_confirmed(ask.slot()) == Some(true)).collect()
    }

    /// The longest state in the group of `config`, while the owner runs.
    ///
    /// An entry commits when a backup accepts it. The owner applies it only once it hears of that.
    fn committed(&self, config: &ShardConfig) -> Option<&ShardState> {
        let state_on = |node| self.hosts().find(|host| host.id == node)?.directory.state_of(config);
        let backups = config.backups.iter().copied().filter_map(state_on);
        backups.chain([state_on(config.owner)?]).max_by_key(|state| state.index())
    }

    /// Requires that no holder offers what it has found after a restart, unless that has been named since.
    pub(crate) fn require_confirmation(&self) -> Result<(), Violation> {
        self.tiers().try_for_each(|tier| {
            let found = Vec::from_iter(tier.holder.unvouched.iter().copied());
            let offered = tier.holder.inventory.holdings(&found).fragments;
            Promise::Freed
                .require(offered.is_empty(), || format!("{offered:?} of {found:?} count without a word"))
        })
    }

    /// Requires that a chunk of `sessions` can be read back if the running nodes' drives have enough of it.
    pub(crate) fn require_readable(&mut self, sessions: &[SessionId]) -> Result<(), Violation> {
        self.settle_disks()?;
        let Some(reader) = self.hosts().last().filter(|_| self.disks.is_some()) else { return Ok(()) };
        let holders =
            members(reader.directory.topology(), stripe()).into_iter().map(|it| &self.nodes[index_of(it.id)]);
        let drives = Vec::from_iter(holders.filter(|node| node.process.is_some()).map(|node| &node.drive));
        let is_stored = |chunk: ChunkId| {
            let sound =
                drives.iter().flat_map(|drive| drive.records.keys().filter(|id| !drive.rotten.contains(id)));
            is_enough(&sound.filter(|id| id.chunk == chunk).map(|id| id.fragment).collect())
        };
        // One that may end its lifetime meanwhile is left out.
        let lasting = sessions.iter().filter(|session| self.lifetime(session).is_none());
        let listed = lasting.filter_map(|session| self.listed(session)).flat_map(|session| &session.chunks);
        let (chunks, reader) =
            (Vec::from_iter(listed.filter(|chunk| is_stored(chunk.id)).copied()), index_of(reader.id));
        let missed = chunks.iter().zip(self.read_back(reader, &chunks)).find(|(_, is_back)| !is_back);
        Promise::OnDisk
            .require(missed.is_none(), || format!("{missed:?} is on the drives, and was not read back"))
    }

    pub(crate) fn require_empty_drives(&mut self) -> Result<(), Violation> {
        // A restart that is still due may come at the very end, and that holder needs as long as the others.
        let running = |sim: &Self| BTreeSet::from_iter(sim.hosts().map(|host| host.id));
        loop {
            let before = running(self);
            self.settle_disks()?;
            if running(self).is_subset(&before) {
                break;
            }
        }
        let mut drives = self.nodes.iter().filter(|node| node.process.is_some()).map(|node| &node.drive);
        let left = drives.find(|drive| !drive.records.is_empty());
        Promise::NoLeak.require(left.is_none(), || format!("{left:?} is not empty"))
    }

    fn tiers(&self) -> impl Iterator<Item = &Tier> {
        self.nodes.iter().filter_map(|node| node.process.as_ref()?.tier.as_ref())
    }
}

/// Whether some layout has as many different fragments among them as it needs.
fn is_enough(fragments: &BTreeSet<Fragment>) -> bool {
    fragments
        .iter()
        .any(|one| fragments.iter().filter(|it| it.needed() == one.needed()).count() >= one.needed())
}
