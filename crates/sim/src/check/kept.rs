//! Some node keeps each listed block as more than a spare, so that ordinary eviction loses nothing.

use std::collections::BTreeSet;

use tensorkeel_core::{ChunkId, SessionId};
use tensorkeel_protocol::state::{Command, Entry, RequestId, SessionOp};

use crate::host::Host;
use crate::store::Store;
use crate::{Promise, Violation};

pub(super) fn check(
    hosts: &[&Host],
    store: &Store,
    id: &SessionId,
    excused: &BTreeSet<ChunkId>,
) -> Result<(), Violation> {
    let Some(config) = store.shard_at(id.slot()) else { return Ok(()) };
    let mut replicas =
        hosts.iter().filter(|host| host.id == config.owner).flat_map(|host| host.directory.replicas());
    let Some(replica) = replicas.find(|replica| replica.config == config) else { return Ok(()) };
    let command = Command::Session(id.clone(), SessionOp::Read { hold: false });
    let read = Entry {
        from: config.owner,
        id: RequestId::default(),
        oldest_open: RequestId::default(),
        followed: 0,
        at: Default::default(),
        command,
    };
    let Some(session) = replica.state.clone().apply(&read, &mut |_, _| {}).session else { return Ok(()) };
    let involved = hosts.iter().filter(|host| session.involves(host.id));
    let kept: BTreeSet<_> = involved.flat_map(|host| host.sessions.kept()).collect();
    let lost = session.chunks.iter().find(|chunk| !kept.contains(&chunk.id) && !excused.contains(&chunk.id));
    Promise::Kept.require(lost.is_none(), || {
        format!("nobody keeps {lost:?} of {id}, and no holder has died: {session:?}")
    })
}
