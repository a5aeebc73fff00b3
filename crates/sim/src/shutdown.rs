//! A graceful stop without a drain, as when the whole cluster stops, and what becomes of a node's file of checkpoints.
//!
//! Each step comes after a random time. How a node finds out that all are stopping is not simulated.

use std::time::Duration;

use rand::Rng;
use rand::seq::IndexedRandom;
use tensorkeel_core::{NodeId, NodeKey, Swap};

use crate::event::Event;
use crate::host::Input;
use crate::store::index_of;
use crate::{Crash, Interleaving, Sim};

/// The longest time between two steps.
const STEP: Duration = Duration::from_millis(200);
const SHARING_TIMEOUT: Duration = Duration::from_millis(300);
const SHARING_POLL: Duration = Duration::from_millis(50);

/// The disk with which a node comes back.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Disk {
    /// A new one, or one whose file is damaged or foreign.
    Empty,
    /// As it was at some earlier time.
    Old,
}

/// The steps of a stop.
#[derive(Debug, Clone, Copy)]
pub(crate) enum Stage {
    Announce,
    Seal,
    /// It waits until this time for its groups' checkpoints.
    Save(Duration),
    Exit,
}

impl Sim {
    /// Tells a node to stop, after `delay`. Unless it is paused, it has ended within three terms of that.
    pub fn stop(&mut self, node: usize, delay: Duration) {
        if let Some(process) = &self.nodes[node].process {
            self.schedule(delay, Event::Shutdown(process.host.id, Stage::Announce));
        }
    }

    /// Replaces the disk of a node that is down.
    pub fn change_disk(&mut self, node: usize, disk: Disk) {
        if self.nodes[node].process.is_none() {
            self.note(format_args!("{node} gets another disk: {disk:?}"));
            let files = &mut self.nodes[node].files;
            let earlier = files[..files.len().saturating_sub(1)].choose(&mut self.rng);
            files.push(earlier.filter(|_| disk == Disk::Old).cloned().unwrap_or_default());
            self.survival.lost_disk(NodeKey(node as u64));
        }
    }

    pub(crate) fn go_on_stopping(&mut self, id: NodeId, stage: Stage) {
        let node = index_of(id);
        let Some(process) = self.process(id) else { return };
        // A paused process would be killed in the end.
        if process.paused_since.is_some() {
            return self.crash(node, Crash::Kill);
        }
        self.note(format_args!("{node} stops: {stage:?}"));
        let next = match stage {
            Stage::Announce => {
                if self.reaches_store(id) {
                    self.store.set_stopping(id);
                    self.wake_watches();
                }
                Stage::Seal
            }
            Stage::Seal => {
                self.input(node, Input::Stop);
                Stage::Save(self.now + SHARING_TIMEOUT)
            }
            Stage::Save(deadline) => {
                let directory = &self.nodes[node].process.as_ref().expect("it is running").host.directory;
                if !directory.has_shared_checkpoints() && self.now < deadline {
                    return self.schedule(SHARING_POLL, Event::Shutdown(id, stage));
                }
                let file: Vec<_> = directory.checkpoints().cloned().collect();
                self.survival.saved(id, &file);
                self.nodes[node].files.push(file);
                Stage::Exit
            }
            Stage::Exit => return self.crash(node, Crash::Kill),
        };
        let delay = STEP.mul_f64(self.rng.random::<f64>().powi(2));
        self.schedule(delay, Event::Shutdown(id, next));
    }

    /// Counts what `swap`, which has just succeeded, has to do with checkpoints.
    pub(crate) fn note_recovery(&mut self, swap: &Swap) {
        let (Some(old), new) = (&swap.old, &swap.new[0]) else { return };
        let goes_on = old.token.generation == new.token.generation;
        let is_recovered = goes_on && old.members().all(|member| self.process(member).is_none());
        let mut on_disks = self.nodes.iter().flat_map(|node| node.files.last()).flatten();
        let passes_over = !goes_on
            && on_disks.any(|it| it.config.shard == old.shard && it.config.token.epoch < old.token.epoch);
        for (occurred, interleaving) in [
            (is_recovered, Interleaving::Recovered),
            (is_recovered && !self.survival.has_saved(old.owner), Interleaving::RecoveredWithoutOwnersDisk),
            (passes_over, Interleaving::OldCheckpointPassedOver),
            (self.survival.has_saved(new.owner), Interleaving::SwapLandsAfterStop),
        ] {
            self.lookout.coverage.count_if(occurred, interleaving);
        }
    }
}
