//! `tensorkeel status`: one node's figures, and the cluster as that node knows it.

use std::collections::{HashMap, HashSet};
use std::fmt;

use bytesize::ByteSize;
use serde::Serialize;
use tensorkeel_client::{ClusterMap, Name, NodeStatus};
use tensorkeel_core::NodeId;
use tensorkeel_core::engine::RdmaStatus;

use super::models::{LOST_ADVICE, lost_names};
use crate::output::{Output, counted, table};
use crate::target::NodeTarget;

const MAX_TCP_PEERS_SHOWN: usize = 3;

#[derive(Debug, clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    target: NodeTarget,
}

pub(crate) async fn run(args: Args, output: Output) -> anyhow::Result<()> {
    let client = args.target.connect().await?;
    let (status, map) = tokio::try_join!(client.status(), client.map())?;
    output.print(&Report::new(client.node(), status, map, lost_names(&client).await));
    Ok(())
}

/// What a cluster of so few hosts cannot promise.
pub(super) fn caveat(hosts: usize) -> Option<&'static str> {
    match hosts {
        0 => Some("Every host is transient, so none may keep the directory. Start some without --transient."),
        1 => Some(
            "With one host nothing has a second copy: a restart loses every session, and weights cannot be \
             saved, which takes two hosts. Answers are still right.",
        ),
        2 => Some(
            "With two hosts every write needs both: while one is paused or cut off, sessions can be neither \
             opened nor appended to, and while one is down weights cannot be saved. Three hosts ride that out.",
        ),
        _ => None,
    }
}

#[derive(Serialize)]
struct Report {
    node: Name,
    #[serde(flatten)]
    status: NodeStatus,
    hosts: usize,
    shards: usize,
    /// `None` if etcd or the holders do not answer in time.
    lost_versions: Option<Vec<String>>,
    members: Vec<Member>,
    caveat: Option<&'static str>,
}

#[derive(Serialize)]
struct Member {
    name: Name,
    host: Name,
    address: String,
    incarnation: u64,
    rack: Option<Name>,
    silent: bool,
    degraded: bool,
    draining: bool,
    transient: bool,
    owned_shards: usize,
    backed_shards: usize,
}

impl Report {
    fn new(node: Name, status: NodeStatus, map: ClusterMap, lost_versions: Option<Vec<String>>) -> Self {
        let mut seats = HashMap::<NodeId, (usize, usize)>::new();
        for config in &map.shards {
            seats.entry(config.owner).or_default().0 += 1;
            config.backups.iter().for_each(|&backup| seats.entry(backup).or_default().1 += 1);
        }
        let hosts = map.members.iter().map(|member| &member.host).collect::<HashSet<_>>().len();
        let lasting = map.members.iter().filter(|it| !it.transient).map(|it| &it.host);
        let caveat = caveat(lasting.collect::<HashSet<_>>().len());
        let members = map.members.into_iter().map(|member| {
            let (owned_shards, backed_shards) = seats.get(&member.id).copied().unwrap_or_default();
            Member {
                name: member.name,
                host: member.host,
                address: member.address,
                incarnation: member.id.incarnation.0,
                rack: member.rack,
                silent: map.silent.contains(&member.id.key),
                degraded: map.degraded.contains(&member.id.key),
                draining: member.draining,
                transient: member.transient,
                owned_shards,
                backed_shards,
            }
        });
        let mut members: Vec<_> = members.collect();
        // By length first, so that host-2 comes before host-10.
        members.sort_by_key(|member| (member.name.as_str().len(), member.name.clone()));
        Self { node, status, hosts, shards: map.shards.len(), lost_versions, members, caveat }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let s = &self.status;
        let [used, capacity, sent, fetched, evicted] =
            [s.used_bytes, s.capacity_bytes, s.sent_bytes, s.fetched_bytes, s.evicted_bytes].map(ByteSize);
        let state = match s.why_not_ready() {
            None => "ready".into(),
            Some(_) if self.shards == 0 && s.refusal.is_none() => {
                "waiting for the cluster's initial hosts to join".into()
            }
            Some(reason) => format!("not ready: {reason}"),
        };
        writeln!(f, "{} is {state}", self.node)?;
        s.url.iter().try_for_each(|url| writeln!(f, "  page       {url}"))?;
        writeln!(
            f,
            "  memory     {used} of {capacity} in {}, {evicted} evicted",
            counted(s.blocks, "block")
        )?;
        if s.disk.capacity_bytes > 0 {
            let [used, capacity, written, restored] =
                [s.disk.used_bytes, s.disk.capacity_bytes, s.disk_written_bytes, s.disk.restored_bytes]
                    .map(ByteSize);
            writeln!(
                f,
                "  disk       {used} of {capacity}, {written} written, {restored} read back for this node"
            )?;
        }
        writeln!(
            f,
            "  sessions   {} at home, {} spare, {}",
            s.home_sessions,
            s.spare_sessions,
            counted(s.pins, "view")
        )?;
        writeln!(
            f,
            "  directory  {} of {}, {} {}, {}, {}",
            s.owned_shards,
            counted(self.shards, "shard"),
            s.directory_entries,
            if s.directory_entries == 1 { "entry" } else { "entries" },
            counted(s.directory_requests, "request"),
            counted(s.takeovers, "takeover")
        )?;
        writeln!(
            f,
            "  traffic    {sent} sent, {fetched} fetched, {} to etcd",
            counted(s.metadata_requests, "request")
        )?;
        match self.lost_versions.as_deref() {
            Some([]) => {}
            Some(lost) => writeln!(f, "  lost       {}: {LOST_ADVICE}", lost.join(", "))?,
            None => writeln!(f, "  versions   not checked: etcd or their holders did not answer in time")?,
        }
        s.rdma.iter().try_for_each(|rdma| write_rdma(f, rdma))?;
        writeln!(f)?;

        let row = |member: &Member| {
            let marks = [
                (member.silent, " (does not answer)"),
                (member.degraded, " (degraded)"),
                (member.draining, " (draining)"),
                (member.transient, " (transient)"),
            ];
            let marks = String::from_iter(marks.iter().filter(|it| it.0).map(|it| it.1));
            [
                format!("{}{marks}", member.name),
                member.host.to_string(),
                member.rack.as_ref().map_or("-".into(), Name::to_string),
                member.address.clone(),
                member.owned_shards.to_string(),
                member.backed_shards.to_string(),
            ]
        };
        writeln!(
            f,
            "{}",
            table(["NODE", "HOST", "RACK", "ADDRESS", "OWNS", "BACKS UP"], self.members.iter().map(row))
        )?;
        self.caveat.map_or(Ok(()), |caveat| writeln!(f, "\n{caveat}"))
    }
}

fn write_rdma(f: &mut fmt::Formatter<'_>, rdma: &RdmaStatus) -> fmt::Result {
    let (sent, received) = (ByteSize(rdma.sent_bytes), ByteSize(rdma.received_bytes));
    let ports = if rdma.ports.is_empty() { "no port".into() } else { rdma.ports.join(", ") };
    writeln!(f, "  rdma       {sent} sent, {received} received, {} fallbacks, on {ports}", rdma.fallbacks)?;
    let peers = rdma.tcp_peers.iter().map(|(peer, reason)| format!("TCP with {peer}: {reason}"));
    let more = rdma.tcp_peers.len().saturating_sub(MAX_TCP_PEERS_SHOWN);
    let more = (more > 0).then(|| format!("TCP with {more} more, which --json lists"));
    let mut notes = rdma.problem.clone().into_iter().chain(peers.take(MAX_TCP_PEERS_SHOWN)).chain(more);
    notes.try_for_each(|note| writeln!(f, "             {note}"))
}
