//! What can be scheduled in virtual time.

use std::time::Duration;

use tensorkeel_core::NodeId;

use crate::host::{Effect, Input, Packet};
use crate::shutdown::Stage;
use crate::{Barrier, Clock};

#[derive(Debug)]
pub(crate) enum Event {
    Packet {
        sent: Duration,
        from: NodeId,
        to: NodeId,
        packet: Packet,
    },
    Input(NodeId, Input),
    Tick(NodeId),
    Hedge(NodeId),
    Watch(NodeId),
    /// A call reaches the store. A caller that has timed out is not answered.
    Store {
        from: NodeId,
        call: Effect,
        is_late: bool,
    },
    /// A process that has been told to stop comes to its next step.
    Shutdown(NodeId, Stage),
    Mend(Mend),
}

/// The end of a fault.
#[derive(Debug)]
pub(crate) enum Mend {
    Resume {
        node: usize,
        since: Duration,
        clock: Clock,
    },
    Restart(usize),
    Lift(Barrier),
    Store,
    /// A draining node tries again to hand over what it has, unless its drain ends now.
    Drain {
        node: usize,
        until: Duration,
    },
}
