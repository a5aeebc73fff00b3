//! Explains one session. Only its home, its holders and the hosts of its stripes are asked, however large the cluster is.
//! If it does not exist, all are, since any of them may have ended it.

use std::collections::BTreeSet;

use tensorkeel_core::inspect::{CopyView, DiskView, SessionRecord, SessionStory};
use tensorkeel_core::{ChunkRef, Error, NodeId, SessionId};
use tensorkeel_protocol::directory::Topology;
use tensorkeel_protocol::disk::Locations;
use tokio::time::Instant;

use super::{Answer, EVENTS_OF_EACH_KIND, Inspector, Question, TIMEOUT, newest, shard_view};
use crate::history::name_of;

impl Inspector {
    pub(super) async fn story(&self, id: SessionId) -> SessionStory {
        let (record, decisions) =
            tokio::join!(self.admin.sessions.look_up(&id, Instant::now() + 2 * TIMEOUT), self.decisions());
        let holders = record.iter().flat_map(|it| it.holders.iter().rev().map(|holder| holder.node));
        let mut nodes: Vec<NodeId> = record.iter().map(|session| session.home).chain(holders).collect();
        // This node may remember a session that it no longer holds, or that no longer exists.
        let (copies, me) = (nodes.len(), self.admin.links.id());
        if matches!(record, Err(Error::Miss(_))) {
            nodes = self.members();
        } else if !nodes.contains(&me) {
            nodes.push(me);
        }
        let chunks = record.as_ref().map_or(&[][..], |session| &session.chunks);
        let (answers, locations) = tokio::join!(
            self.ask(&nodes, Question::Session(id.clone())),
            self.admin.store.disks().locate(chunks)
        );

        let directory = self.admin.directory.machine();
        let topology = directory.topology();
        let mut events: Vec<_> = decisions.filter(|event| event.session.as_ref() == Some(&id)).collect();
        let mut views = Vec::new();
        for (node, answer) in nodes.into_iter().zip(answers) {
            let blocks = match answer {
                Some(Answer::Session(blocks, theirs)) => {
                    events.extend(theirs);
                    Some(blocks)
                }
                _ => topology.is_proved_dead(node).then_some(0),
            };
            views.push(CopyView { node: name_of(node, topology), blocks });
        }
        views.truncate(copies);
        SessionStory {
            shard: topology.shard_at(id.slot()).map(|config| shard_view(config, topology)),
            session: id,
            trouble: record.as_ref().err().map(ToString::to_string),
            record: record.ok().map(|session| SessionRecord {
                blocks: session.len,
                bytes: session.chunks.iter().map(|chunk| u64::from(chunk.bytes)).sum(),
                epoch: format!("{}.{}", session.epoch.generation, session.epoch.index),
                moving_to: session.moving.map(|moving| name_of(moving.target, topology)),
                copies: views,
                on_disk: disk_view(&session.chunks, &locations, topology),
            }),
            events: newest(events, EVENTS_OF_EACH_KIND),
        }
    }
}

fn disk_view(chunks: &[ChunkRef], locations: &[Locations], topology: &Topology) -> Option<DiskView> {
    let first_blocks_with = |holds: &dyn Fn(&Locations) -> bool| {
        let found = chunks.iter().zip(locations).take_while(|(_, it)| holds(it));
        found.map(|(chunk, _)| chunk.blocks).sum()
    };
    let fragments = locations.iter().flat_map(Locations::usable);
    let nodes = BTreeSet::from_iter(fragments.map(|(node, _)| name_of(node, topology)));
    chunks.iter().any(|chunk| chunk.stripe.is_some()).then(|| DiskView {
        blocks: first_blocks_with(&Locations::is_readable),
        redundant_blocks: first_blocks_with(&|it| outlasts_any_host(it, topology)),
        nodes: Vec::from_iter(nodes),
    })
}

/// A spare fragment is not enough: a host may have two of a chunk while its group changes.
fn outlasts_any_host(locations: &Locations, topology: &Topology) -> bool {
    let host = |node: NodeId| topology.member(node.key).map(|member| &member.host);
    let Locations(all) = locations;
    let without = |lost| Locations(all.iter().copied().filter(|&(node, _)| host(node) != lost).collect());
    locations.is_readable() && all.iter().all(|&(node, _)| without(host(node)).is_readable())
}
