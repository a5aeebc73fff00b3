//! What routers ask: where a session's bytes are, and that a node fetch them ahead of a turn.

use std::collections::BTreeMap;
use std::iter::once;
use std::time::Duration;

use futures::future::join_all;
use tensorkeel_core::engine::{TurnCost, TurnCosts};
use tensorkeel_core::{Error, Name, NodeKey, Result, SessionId, Stamp};
use tensorkeel_protocol::copies::Role;
use tensorkeel_protocol::sessions::MoveFailure;
use tensorkeel_protocol::state::Session;
use tokio::task::spawn_local;
use tokio::time::{Instant, timeout};

use super::{Errand, Moves, Report, explain, silent};
use crate::sessions::holdings::{Tiers, is_in_memory};
use crate::store::Purpose;

/// Besides the home, only so many of the latest holders are asked. Earlier ones have mostly evicted their spares.
const ASKED_HOLDERS: usize = 2;
/// A spare is the first to be evicted, so one that was made for a turn stays pinned for this long, or until that comes.
const SPARE_HOLD: Duration = Duration::from_secs(1);

impl Moves {
    /// What the next turn of `id` would have to fetch on each node.
    pub(crate) async fn costs(&self, id: &SessionId, deadline: Instant) -> Result<TurnCosts> {
        let session = self.sessions.peek_record(id, deadline).await?;
        let in_memory = self.ask_holders(id, &session, deadline).await;
        let on_drives = self.sessions.holdings.store.disks().shares(&session.chunks);
        let bytes: u64 = session.chunks.iter().map(|chunk| u64::from(chunk.bytes)).sum();
        let machine = self.sessions.directory.machine();
        let name = |node: NodeKey| machine.topology().member(node).map(|member| member.name.clone());
        let cost = |node: &NodeKey| {
            let absent_bytes = bytes.saturating_sub(in_memory.get(node).copied().unwrap_or(0));
            let own_share = on_drives.get(node).map_or(0.0, |own| *own as f64 / bytes as f64);
            let remote_bytes = (absent_bytes as f64 * (1.0 - own_share)) as u64;
            Some((name(*node)?, TurnCost { absent_bytes, remote_bytes })).filter(|_| remote_bytes < bytes)
        };
        let nodes = in_memory.keys().chain(on_drives.keys()).filter_map(cost).collect();
        Ok(TurnCosts { home: name(session.home.key), blocks: session.len, bytes, nodes })
    }

    /// How much of `session` its home and its latest holders have in memory.
    async fn ask_holders(
        &self,
        id: &SessionId,
        session: &Session,
        deadline: Instant,
    ) -> BTreeMap<NodeKey, u64> {
        let now = Instant::now();
        let until = now + deadline.saturating_duration_since(now) / 4;
        let holders = session.holders.iter().rev().take(ASKED_HOLDERS).map(|it| (it.node, it.blocks));
        let asked = once((session.home, session.len)).chain(holders);
        let alive =
            asked.filter(|(node, _)| !self.sessions.directory.machine().topology().is_proved_dead(*node));
        let answers = alive.map(async |(node, blocks)| {
            let question = Errand::Holding(id.clone(), session.incarnation, blocks);
            match self.calls.call(node, question, until).await {
                Some(Ok(Report::Bytes(bytes))) => (node.key, bytes),
                // A home that is only slow to answer must not lose its sessions for that.
                _ => (node.key, if node == session.home { u64::MAX } else { 0 }),
            }
        });
        join_all(answers).await.into_iter().collect()
    }

    pub(super) fn bytes_in_memory(&self, id: &SessionId, incarnation: Stamp, blocks: u32) -> u64 {
        let bytes = self.sessions.holdings.with_copy(id, |copy| {
            let here = copy.prefix(blocks).zip(copy.chunks()).filter(|(_, held)| is_in_memory(held));
            (copy.handle().incarnation == incarnation).then(|| here.map(|(it, _)| u64::from(it.bytes)).sum())
        });
        bytes.flatten().unwrap_or(0)
    }

    /// Returns once `target` has the session in memory.
    pub(crate) async fn prepare(&self, session: SessionId, target: &Name, deadline: Instant) -> Result<()> {
        let answer = self.calls.call(self.find(target)?, Errand::Prepare(session), deadline).await;
        answer.ok_or_else(|| silent(target, Error::Unavailable))?.map(drop)
    }

    /// It takes the ticket that the turn will share, so hints pin no more memory than turns may.
    pub(super) async fn prepare_here(&self, id: &SessionId, deadline: Instant) -> Result<()> {
        let (sessions, holdings) = (self.sessions.clone(), &self.sessions.holdings);
        if sessions.role(id) != Some(Role::Home) {
            sessions.list_to_copy(id, deadline).await?;
        }
        let call = holdings.enter(id, u32::MAX);
        let purpose = holdings.admit(&call, Purpose::Handover, deadline).await?;
        let of = holdings.with_copy(id, |copy| copy.handle().len);
        let of = of.ok_or_else(|| Error::Unavailable(format!("{id} was freed or handed over meanwhile")))?;
        let gathered = holdings.bring(id, of, purpose, Tiers::All);
        let Some((last, _)) = gathered.parts.last() else { return Ok(()) };
        let last = (gathered.parts.len() - 1, last.id);
        let prefix = tokio::select! {
            biased;
            prefix = gathered.wait(id, of, deadline) => prefix?,
            // The turn has come and cut the session. Waiting on would fetch what nobody lists.
            () = holdings.unlisted(id, last) => return Ok(()),
        };
        let (blocks, session) = (prefix.blocks, id.clone());
        spawn_local(timeout(SPARE_HOLD, async move {
            while sessions.role(&session) == Some(Role::Spare) {
                sessions.holdings.change.notified().await;
            }
            drop(prefix);
        }));
        if blocks < of { Err(explain(MoveFailure::Lacking { blocks, of }, id)) } else { Ok(()) }
    }
}
