//! Explains one session. Only its home and its holders are asked, however large the cluster is.

use tensorkeel_core::inspect::{CopyView, SessionRecord, SessionStory};
use tensorkeel_core::{NodeId, SessionId};
use tokio::time::Instant;

use super::{Answer, EVENTS_OF_EACH_KIND, Inspector, PATIENCE, Question, newest, shard_view};
use crate::history::name_of;

impl Inspector {
    pub(super) async fn story(&self, id: SessionId) -> SessionStory {
        let (record, decisions) =
            tokio::join!(self.admin.sessions.look_up(&id, Instant::now() + 2 * PATIENCE), self.decisions());
        let holders = record.iter().flat_map(|it| it.holders.iter().rev().map(|holder| holder.node));
        let mut nodes: Vec<NodeId> = record.iter().map(|session| session.home).chain(holders).collect();
        // This node may remember a session that it no longer holds, or that no longer exists.
        let (copies, me) = (nodes.len(), self.admin.links.id());
        if !nodes.contains(&me) {
            nodes.push(me);
        }
        let answers = self.ask(&nodes, Question::Session(id.clone())).await;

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
            }),
            events: newest(events, EVENTS_OF_EACH_KIND),
        }
    }
}
