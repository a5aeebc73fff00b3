//! Removes the links of chains that have ended. As on a node, the answer comes from a state that may be out of date.

use std::collections::{BTreeMap, BTreeSet};

use tensorkeel_core::{KeyId, NodeId, SessionId};
use tensorkeel_protocol::Time;
use tensorkeel_protocol::directory::Directory;
use tensorkeel_protocol::state::{Command, Link, LinkOp, RequestId};

use super::{Effect, Output, Packet, Report};
use crate::Interleaving;
use crate::sim::namespace;

/// A key and its link.
pub(crate) type Swept = (KeyId, Link);

#[derive(Debug, Clone, Default, Hash)]
pub(super) struct Sweeper {
    open: BTreeSet<RequestId>,
}

impl Sweeper {
    pub(super) fn is_idle(&self) -> bool {
        self.open.is_empty()
    }

    /// Asks the owners of the chains to which the links of `me` lead.
    pub(super) fn ask(me: NodeId, directory: &Directory, out: &mut Output) {
        let (topology, mut questions) = (directory.topology(), BTreeMap::<_, Vec<_>>::new());
        let owned = topology.shards().filter(|config| config.owner == me);
        for (_, key, link) in
            owned.filter_map(|config| directory.state_of(config)).flat_map(|it| it.links().iter())
        {
            if let Some(config) = topology.shard_at(link.chain.slot()) {
                questions.entry(config.owner).or_default().push((key, link));
            }
        }
        out.effects
            .extend(questions.into_iter().map(|(owner, links)| Effect::Send(owner, Packet::Peek(links))));
    }

    pub(super) fn answer(from: NodeId, mut links: Vec<Swept>, directory: &Directory, out: &mut Output) {
        links.retain(|(_, link)| {
            let chain = SessionId::chain(&namespace(), link.chain);
            directory.state_at(chain.slot()).is_some_and(|state| {
                link.is_dangling(state.session(&chain).map(|chain| chain.incarnation), state.stamp())
            })
        });
        out.effects.push(Effect::Send(from, Packet::Dangling(links)));
    }

    pub(super) fn remove(
        &mut self,
        now: Time,
        links: Vec<Swept>,
        directory: &mut Directory,
        out: &mut Output,
    ) {
        for (key, link) in links {
            let command = Command::Link(namespace(), LinkOp::Remove(vec![(key, link)]));
            self.open.insert(directory.submit(now, key.slot(), command));
            out.reports.push(Report::Reached(Interleaving::SweepRemovesLink));
        }
    }

    /// Returns whether the request was a removal.
    pub(super) fn answered(&mut self, request: RequestId) -> bool {
        self.open.remove(&request)
    }
}
