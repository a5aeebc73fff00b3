//! `tensorkeel drain`: empties nodes, and waits until they can be stopped at no cost.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use anyhow::bail;
use futures::{StreamExt, TryStreamExt, stream};
use serde::Serialize;
use tensorkeel_client::{Client, Error, Remains};
use tokio::time::{Instant, sleep};

use crate::output::{Output, counted};
use crate::target::{CONCURRENT_PROBES, HostsTarget, NodeTarget};

const POLL: Duration = Duration::from_millis(100);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Debug, clap::Args)]
#[command(group = clap::ArgGroup::new("which").args(["hosts", "racks"]).multiple(true).required(true))]
pub(crate) struct Args {
    #[command(flatten)]
    hosts: HostsTarget,
    /// Lets them take part again. Otherwise they stay drained across restarts
    #[arg(long)]
    undo: bool,
    // Lets a drain end although the other drives are over 94% full, as warm ones are. Off because it costs
    // misses: a drain that evicted from drives 87% full lost an eighth of all blocks
    // (journal/bugs/drain-full-drives.md). Use it when the host must go and the drain is stuck for room.
    /// Accepts misses where the other hosts' drives have no room: they evict their idlest sessions
    #[arg(long, conflicts_with = "undo")]
    evict: bool,
    /// Fails once nothing has been handed over for this long. The nodes go on draining
    #[arg(long, value_name = "DURATION", default_value = "5min", value_parser = humantime::parse_duration)]
    stall_timeout: Duration,
    #[command(flatten)]
    node: NodeTarget,
}

pub(crate) async fn run(args: Args, output: Output) -> anyhow::Result<()> {
    let client = args.node.connect().await?;
    let nodes = Vec::from_iter(args.hosts.members(&client).await?.iter().map(|it| it.name.to_string()));
    // All are marked first, so that none inherits from another.
    let marks = stream::iter(&nodes).map(|node| client.set_draining(node, !args.undo));
    marks.buffer_unordered(CONCURRENT_PROBES).try_collect::<()>().await?;
    if !args.undo {
        wait(&client, &nodes, args.evict, args.stall_timeout).await?;
    }
    output.print(&Report { nodes, drained: !args.undo });
    Ok(())
}

/// The progress of any node counts for all, since they compete for the same links and drives.
async fn wait(client: &Client, nodes: &[String], evict: bool, stall_timeout: Duration) -> anyhow::Result<()> {
    let (mut advanced, mut shown) = (Instant::now(), None::<Instant>);
    let mut least = BTreeMap::from_iter(nodes.iter().map(|node| (node, u64::MAX)));
    loop {
        let looks = stream::iter(least.keys())
            .map(async |&node| anyhow::Ok((node, look(client, node, evict).await?)));
        let mut busy: Vec<_> = looks.buffered(CONCURRENT_PROBES).try_collect().await?;
        for (node, remains) in &busy {
            // The fragments that it finds on its drives must not hide its progress.
            let left = remains.as_ref().filter(|it| !it.is_opening_drives).map_or(u64::MAX, Remains::total);
            if left < least[node] {
                least.insert(node, left);
                advanced = Instant::now();
            }
        }
        for (node, _) in busy.extract_if(.., |(_, it)| it.as_ref().is_some_and(Remains::is_drained)) {
            least.remove(node);
        }
        let Some((node, remains)) = busy.iter().max_by_key(|(node, _)| least[node]) else { return Ok(()) };
        let state =
            |verb| remains.as_ref().map_or("does not answer".into(), |it| format!("{verb} {}", describe(it)));
        let done = match nodes.len() {
            1 => String::new(),
            all => format!("{} of {all} nodes are drained; ", all - busy.len()),
        };
        if advanced.elapsed() > stall_timeout {
            bail!("{done}{node} {}. It goes on draining until you give --undo", state("still has"));
        }
        if shown.is_none_or(|shown| shown.elapsed() >= PROGRESS_INTERVAL) {
            eprintln!("{done}{node} {}", state("has"));
            shown = Some(Instant::now());
        }
        sleep(POLL).await;
    }
}

/// What `node` has left, if it answers.
async fn look(client: &Client, node: &str, evict: bool) -> Result<Option<Remains>, Error> {
    let remains = match client.remains(node).await {
        Err(Error::Unavailable(_)) => return Ok(None),
        remains => remains?,
    };
    // Each time, since a node forgets it when it restarts. If it never hears, the drain stalls and says why.
    if evict && !remains.is_drained() {
        match client.accept_evictions(node).await {
            Err(Error::Unavailable(_) | Error::Unconfirmed(_)) => {}
            outcome => outcome?,
        }
    }
    Ok(Some(remains))
}

fn describe(remains: &Remains) -> String {
    let Remains { sessions, shards, backup_seats, saved_shards, fragments, obstacle, .. } = remains;
    let on_disk = match (remains.is_opening_drives, remains.unwritten_chunks) {
        (true, _) => "drives to open".into(),
        (false, 0) => format!("{} on disk", counted(*fragments, "fragment")),
        (false, chunks) => {
            format!("{} on disk, {} to write", counted(*fragments, "fragment"), counted(chunks, "chunk"))
        }
    };
    format!(
        "{} (or chains of keys), {}, {} of shards, {on_disk} and {}{}",
        counted(*sessions, "session"),
        counted(*shards, "shard"),
        counted(*backup_seats, "backup"),
        counted(*saved_shards, "saved weight shard"),
        obstacle.as_ref().map_or(String::new(), |obstacle| format!(" ({obstacle})"))
    )
}

#[derive(Serialize)]
struct Report {
    nodes: Vec<String>,
    drained: bool,
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let state = if self.drained { "Drained, and safe to stop" } else { "Taking part again" };
        write!(f, "{state}: {}.", self.nodes.join(", "))
    }
}
