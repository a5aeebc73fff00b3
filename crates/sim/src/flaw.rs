//! Broken variants of what surrounds the state machines. Those of the machines themselves are their `Safeguard`s.

use tensorkeel_core::NodeId;
use tensorkeel_protocol::directory::Message;
use tensorkeel_protocol::state::ShardState;

use crate::Sim;
use crate::host::Packet;
use crate::store::index_of;

/// A mistake that a driver or a transport could make.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Flaw {
    /// A restarted node confirms entries that were meant for its former life.
    RestartedNodeAcceptsWrites,
    /// It answers a seal for its former life, with the nothing that it has.
    RestartedNodeAnswersSeal,
    /// A move's target lets go of the blocks while it waits for the directory.
    TargetUnpins,
    /// A node that was forgotten takes its next incarnation from the date.
    IncarnationFromClock,
}

impl Sim {
    /// Gives every node this flaw.
    pub fn set_flaw(&mut self, flaw: Option<Flaw>) {
        self.flaw = flaw;
    }

    /// What a flawed node says in the name of the dead process `to`.
    pub(crate) fn answer_for_former_life(&self, to: NodeId, packet: &Packet) -> Option<Packet> {
        let (Some(_), Packet::Directory(message)) = (&self.nodes[index_of(to)].process, packet) else {
            return None;
        };
        Some(Packet::Directory(match (self.flaw?, message) {
            (Flaw::RestartedNodeAcceptsWrites, Message::Beat) => Message::Renewed,
            (Flaw::RestartedNodeAcceptsWrites, Message::Replicate { replica, after, entries }) => {
                Message::Replicated(*replica, after + entries.len() as u64)
            }
            (Flaw::RestartedNodeAnswersSeal, Message::Seal { replica, .. }) => {
                Message::Sealed(*replica, Box::new(ShardState::empty(replica.token.generation)))
            }
            _ => return None,
        }))
    }
}
