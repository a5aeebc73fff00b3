//! `tensorkeel drain`: empties a node, and waits until it can be stopped at no cost.

use std::fmt;
use std::time::Duration;

use anyhow::bail;
use serde::Serialize;
use tensorkeel_client::{Client, Error, Remains};
use tokio::time::{Instant, sleep};

use crate::output::{Output, counted};
use crate::target::NodeTarget;

const POLL: Duration = Duration::from_millis(100);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Debug, clap::Args)]
pub(crate) struct Args {
    /// The node, or a host label for all the nodes that have it. It stays drained across restarts
    host: String,
    /// Lets it take part again
    #[arg(long)]
    undo: bool,
    // Lets a drain end although the other drives are over 94% full, as warm ones are. Off because it costs
    // misses: a drain that evicted from drives 87% full lost an eighth of all blocks
    // (journal/bug-drain-full-drives.md). Use it when the host must go and the drain is stuck for room.
    /// Accepts misses where the other hosts' drives have no room: they evict their idlest sessions
    #[arg(long, conflicts_with = "undo")]
    evict: bool,
    /// Fails once nothing has been handed over for this long. The node goes on draining
    #[arg(long, value_name = "DURATION", default_value = "5min", value_parser = humantime::parse_duration)]
    stall_timeout: Duration,
    #[command(flatten)]
    node: NodeTarget,
}

pub(crate) async fn run(args: Args, output: Output) -> anyhow::Result<()> {
    let client = args.node.connect().await?;
    let members = client.map().await?.members.into_iter();
    let named =
        members.filter(|member| [&member.name, &member.host].iter().any(|name| name.as_str() == args.host));
    let nodes: Vec<_> = named.map(|member| member.name.to_string()).collect();
    if nodes.is_empty() {
        bail!("no node or host is called {}; see `tensorkeel status`", args.host);
    }
    // All are marked first, so that none inherits from another.
    for node in &nodes {
        client.set_draining(node, !args.undo).await?;
    }
    for node in nodes.iter().filter(|_| !args.undo) {
        wait(&client, node, args.evict, args.stall_timeout).await?;
    }
    output.print(&Report { nodes, drained: !args.undo });
    Ok(())
}

async fn wait(client: &Client, node: &str, evict: bool, stall_timeout: Duration) -> anyhow::Result<()> {
    let (mut least, mut advanced, mut shown) = (u64::MAX, Instant::now(), None::<Instant>);
    loop {
        let remains = match client.remains(node).await {
            Err(Error::Unavailable(_)) if advanced.elapsed() <= stall_timeout => {
                sleep(POLL).await;
                continue;
            }
            remains => remains?,
        };
        if remains.is_drained() {
            return Ok(());
        }
        // Each time, since a node forgets it when it restarts. If it never hears, the drain stalls and says why.
        if evict {
            match client.accept_evictions(node).await {
                Err(Error::Unavailable(_) | Error::Unconfirmed(_)) => {}
                outcome => outcome?,
            }
        }
        // The fragments that it then finds must not hide its progress.
        let left = if remains.is_opening_drives { u64::MAX } else { remains.total() };
        if left < least {
            (least, advanced) = (left, Instant::now());
        } else if advanced.elapsed() > stall_timeout {
            bail!("{node} still has {}. It goes on draining until you give --undo", describe(&remains));
        }
        if shown.is_none_or(|shown| shown.elapsed() >= PROGRESS_INTERVAL) {
            eprintln!("{node} has {}", describe(&remains));
            shown = Some(Instant::now());
        }
        sleep(POLL).await;
    }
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
