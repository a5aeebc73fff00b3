//! `tensorkeel restart`: a rolling restart, a rack at a time.
//!
//! Shards, stripes and saved weights are all laid out to outlast one rack. So a fleet restarts in as many steps as it has
//! racks, provided that each is whole again before the next goes. Starting processes is left to the operator's own command.

use std::collections::BTreeMap;
use std::fmt;
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use futures::future::join_all;
use futures::{StreamExt, stream};
use serde::Serialize;
use tensorkeel_client::Client;
use tensorkeel_core::{Member, Name};
use tokio::process::Command;
use tokio::time::{Instant, sleep, timeout_at};

use crate::output::{Output, counted};
use crate::target::{CONCURRENT_PROBES, HostsTarget, NodeTarget};

const POLL: Duration = Duration::from_millis(250);
/// After a start or a join, nodes that run are not ready for moments, while shards move and weights get their copies.
const SETTLING: Duration = Duration::from_secs(30);

#[derive(Debug, clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    hosts: HostsTarget,
    /// A shell command that restarts one node. It finds the node's name in $NODE, and its host label in $HOST
    #[arg(long, value_name = "COMMAND")]
    with: String,
    /// Fails, and restarts nothing further, if one rack is not back within this time
    #[arg(long, value_name = "DURATION", default_value = "10min", value_parser = humantime::parse_duration)]
    step_timeout: Duration,
    #[command(flatten)]
    node: NodeTarget,
}

pub(crate) async fn run(args: Args, output: Output) -> anyhow::Result<()> {
    let client = args.node.connect().await?;
    let members = args.hosts.members(&client).await?;
    let mut steps = BTreeMap::<String, Vec<&Member>>::new();
    for member in &members {
        let step =
            member.rack.as_ref().map_or(format!("host {}", member.host), |rack| format!("rack {rack}"));
        steps.entry(step).or_default().push(member);
    }
    // One that is down already would be missing together with each rack.
    let settled_by = Instant::now() + SETTLING.min(args.step_timeout);
    if let Some(trouble) = lasting_trouble(&client, &Vec::from_iter(&members), false, settled_by).await {
        bail!("{trouble}, so nothing was restarted. Wait for it, or start or forget it");
    }
    for (done, (step, members)) in steps.iter().enumerate() {
        eprintln!(
            "Restarting {step}, {} of {}, with {}",
            done + 1,
            steps.len(),
            counted(members.len() as u64, "node")
        );
        let deadline = Instant::now().checked_add(args.step_timeout).context("--step-timeout is too long")?;
        let outcome = restart(&client, members, &args.with, deadline).await;
        outcome.with_context(|| format!("stopped at {step}, with {done} of {} done", steps.len()))?;
    }
    output.print(&Report { restarted: members.iter().map(|it| it.name.clone()).collect() });
    Ok(())
}

async fn restart(
    client: &Client,
    members: &[&Member],
    script: &str,
    deadline: Instant,
) -> anyhow::Result<()> {
    let run = async |member: &&Member| {
        let mut command = Command::new("sh");
        // Names reach the shell only as variables, so that none is ever taken for a command.
        command.args(["-c", script]).env("NODE", member.name.as_str()).env("HOST", member.host.as_str());
        let status = command.stdin(Stdio::null()).stdout(std::io::stderr()).status().await?;
        ensure!(status.success(), "the command for {} failed with {status}", member.name);
        Ok(())
    };
    let outcomes = timeout_at(deadline, join_all(members.iter().map(run))).await;
    outcomes.ok().context("a command has not ended in time")?.into_iter().collect::<anyhow::Result<()>>()?;
    lasting_trouble(client, members, true, deadline).await.map_or(Ok(()), |trouble| bail!(trouble))
}

/// Waits until there is no [`trouble`], or else gives the one that is left at `deadline`.
async fn lasting_trouble(
    client: &Client,
    members: &[&Member],
    must_be_new: bool,
    deadline: Instant,
) -> Option<String> {
    loop {
        let trouble = trouble(client, members, must_be_new).await?;
        if Instant::now() >= deadline {
            return Some(trouble);
        }
        sleep(POLL).await;
    }
}

/// Why the next rack must wait for one of `members`. If they `must_be_new`, the same process as before will not do.
async fn trouble(client: &Client, members: &[&Member], must_be_new: bool) -> Option<String> {
    let ask = async |member: &&Member| {
        let why = match client.remains(member.name.as_str()).await {
            Err(error) => format!("cannot be asked ({error})"),
            Ok(it) if must_be_new && it.incarnation == member.id.incarnation.0 => "has not restarted".into(),
            Ok(it) if !it.is_whole => "is not ready, or has weights that lack a copy".into(),
            Ok(_) => return None,
        };
        Some(format!("{} {why}", member.name))
    };
    let answers = stream::iter(members).map(ask).buffered(CONCURRENT_PROBES);
    std::pin::pin!(answers.filter_map(std::future::ready)).next().await
}

#[derive(Serialize)]
struct Report {
    restarted: Vec<Name>,
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Restarted {}.", counted(self.restarted.len() as u64, "node"))
    }
}
