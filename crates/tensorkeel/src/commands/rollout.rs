//! `tensorkeel rollout`: puts a version in the memory of some nodes ahead of their engines, and keeps it there.

use std::collections::BTreeMap;
use std::fmt;
use std::num::NonZeroU32;
use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use bytesize::ByteSize;
use indicatif::{ProgressBar, ProgressStyle};
use serde::Serialize;
use tensorkeel_client::{Client, Error, LoadProgress, Name, Rollout};
use tensorkeel_core::weights::Reference;

use crate::output::{Output, counted, table};
use crate::target::NodeTarget;
use crate::version_name;

const POLL_PERIOD: Duration = Duration::from_millis(200);
/// A node that begins again more often than this is stuck, however much it loads each time.
const MAX_SETBACKS: u32 = 3;

/// How far one node has come since it last began.
#[derive(Default)]
struct Mark {
    loaded_bytes: u64,
    setbacks: u32,
}

impl Mark {
    fn advances(&mut self, loaded_bytes: u64) -> bool {
        let is_further = loaded_bytes > self.loaded_bytes;
        let is_setback = loaded_bytes < self.loaded_bytes && self.setbacks < MAX_SETBACKS;
        self.setbacks += u32::from(is_setback);
        if is_further || is_setback {
            self.loaded_bytes = loaded_bytes;
        }
        is_further
    }
}

#[derive(Debug, clap::Args)]
pub(crate) struct Args {
    /// The model, perhaps with a version: org/smol@2
    model: String,
    /// A version, VERSION:DIGEST, or an alias, which is looked up once [default: latest]
    #[arg(id = "model_version", value_name = "VERSION")]
    version: Option<String>,
    /// The nodes, separated by commas [default: all that are not draining]
    #[arg(long, value_name = "NODE", value_delimiter = ',')]
    to: Vec<String>,
    /// Only these shards, separated by commas
    #[arg(long, value_name = "NAME", value_delimiter = ',')]
    shards: Vec<String>,
    /// Ends the declarations instead; the copies stay until their memory is needed
    #[arg(long, conflicts_with = "shards")]
    withdraw: bool,
    /// Each node that has loaded it then keeps only so many versions rolled out, and those that have an alias
    #[arg(long, value_name = "COUNT", conflicts_with = "withdraw")]
    keep_last: Option<NonZeroU32>,
    /// Gives up once no node has got any further for this long
    #[arg(long, value_name = "DURATION", default_value = "30s", value_parser = humantime::parse_duration)]
    stall_timeout: Duration,
    #[command(flatten)]
    target: NodeTarget,
}

impl Args {
    fn version(&self) -> &str {
        self.version.as_deref().unwrap_or("latest")
    }
}

pub(crate) async fn run(mut args: Args, output: Output) -> anyhow::Result<()> {
    (args.model, args.version) = version_name::split(&args.model, args.version.as_deref())?;
    let client = args.target.connect().await?;
    let members = client.map().await?.members;
    // The node would call it unavailable, and a mistyped name would be waited for.
    if let Some(name) = args.to.iter().find(|name| members.iter().all(|it| it.name.as_str() != *name)) {
        bail!("there is no node called {name}; see `tensorkeel status`");
    }
    let nodes: Vec<Name> = if args.to.is_empty() {
        let members = members.into_iter();
        // One that only stops will be back.
        members
            .filter(|member| args.withdraw || !member.draining || member.stopping)
            .map(|member| member.name)
            .collect()
    } else {
        args.to.iter().map(|name| Name::new(name)).collect::<Result<_, _>>()?
    };
    let started = Instant::now();
    let Rollout { version, stale, mut replicas, .. } = match args.withdraw {
        true => client.withdraw(&args.model, args.version(), &nodes).await?,
        false => declare(&args, &client, &nodes, output).await?,
    };
    if stale {
        eprintln!(
            "warning: etcd did not answer, so {}@{version} is what the node last knew. It may have been deleted, \
             and an alias may have moved on.",
            args.model
        );
    }
    if let Some(keep_last) = args.keep_last {
        let done =
            replicas.iter().filter(|(_, outcome)| outcome.as_ref().is_ok_and(LoadProgress::is_complete));
        let done = Vec::from_iter(done.map(|(node, _)| node.clone()));
        let withdrawals = async {
            let before = client.versions_declared_for(&args.model, &done, started.elapsed()).await?;
            client.withdraw_older(&args.model, &version, keep_last, &done, &before).await
        };
        let withdrawals = withdrawals.await.context("older versions are not withdrawn; a repeat is safe")?;
        let failures =
            withdrawals.into_iter().flat_map(|it| it.replicas).filter(|(_, outcome)| outcome.is_err());
        let mut failures = BTreeMap::from_iter(failures);
        for (node, outcome) in &mut replicas {
            if let Some(failure) = failures.remove(node) {
                *outcome = failure;
            }
        }
    }
    let replicas = replicas.into_iter().map(|(node, outcome)| Replica {
        node,
        done: outcome.as_ref().is_ok_and(LoadProgress::is_complete),
        error: outcome.as_ref().err().map(Error::to_string),
        progress: outcome.unwrap_or_default(),
    });
    let mut report = Report {
        model: args.model,
        version: version.to_string(),
        stale,
        withdrawn: args.withdraw,
        seconds: started.elapsed().as_secs_f64(),
        replicas: replicas.collect(),
        error: None,
    };
    let (unfinished, all) = (report.unfinished().count(), nodes.len());
    report.error =
        (unfinished > 0).then(|| format!("{unfinished} of {all} nodes did not finish; a repeat is safe"));
    output.print(&report);
    report.error.map_or(Ok(()), |error| bail!(error))
}

/// Repeats the declaration until each node has everything or has refused, or all are stuck.
async fn declare(args: &Args, client: &Client, nodes: &[Name], output: Output) -> anyhow::Result<Rollout> {
    let shards: Vec<&str> = args.shards.iter().map(String::as_str).collect();
    let shards = (!shards.is_empty()).then_some(&shards[..]);
    let bar = if output.json { ProgressBar::hidden() } else { ProgressBar::no_length() };
    bar.set_style(ProgressStyle::with_template(
        "{msg} {wide_bar} {bytes}/{total_bytes} {bytes_per_sec} {eta}",
    )?);
    let (mut version, mut advanced) = (args.version().to_owned(), Instant::now());
    // An alias is looked up only once, so later answers do not make up for a stale one.
    let (mut stale, mut marks) = (false, BTreeMap::<Name, Mark>::new());
    loop {
        let rollout = match client.declare(&args.model, &version, shards, nodes).await {
            Ok(rollout) => rollout,
            Err(error) if is_passing(&error) && advanced.elapsed() < args.stall_timeout => {
                tokio::time::sleep(POLL_PERIOD).await;
                continue;
            }
            Err(error) => bail!(error),
        };
        version = Reference { version: rollout.version.clone(), digest: rollout.digest }.to_string();
        stale |= rollout.stale;
        let progress = || rollout.replicas.iter().filter_map(|(_, outcome)| outcome.as_ref().ok());
        let loaded_bytes = progress().map(|progress| progress.loaded_bytes).sum();
        bar.set_position(loaded_bytes);
        for (node, progress) in
            rollout.replicas.iter().filter_map(|(node, it)| Some((node, it.as_ref().ok()?)))
        {
            if marks.entry(node.clone()).or_default().advances(progress.loaded_bytes) {
                advanced = Instant::now();
            }
        }
        bar.set_length(
            progress().map(|progress| progress.total_bytes).max().unwrap_or(0) * nodes.len() as u64,
        );
        bar.set_message(format!(
            "{}/{} nodes",
            progress().filter(|it| it.is_complete()).count(),
            nodes.len()
        ));

        let mut outcomes = rollout.replicas.iter().map(|(_, outcome)| outcome.as_ref());
        let pending = outcomes.any(|outcome| outcome.map_or_else(is_passing, |it| !it.is_complete()));
        if !pending || advanced.elapsed() >= args.stall_timeout {
            bar.finish_and_clear();
            return Ok(Rollout { stale, ..rollout });
        }
        tokio::time::sleep(POLL_PERIOD).await;
    }
}

fn is_passing(error: &Error) -> bool {
    matches!(error, Error::Unavailable(_) | Error::Unconfirmed(_))
}

#[derive(Serialize)]
struct Report {
    model: String,
    version: String,
    stale: bool,
    withdrawn: bool,
    seconds: f64,
    replicas: Vec<Replica>,
    #[serde(skip_serializing_if = "Option::is_none")]
    error: Option<String>,
}

#[derive(Serialize)]
struct Replica {
    node: Name,
    done: bool,
    #[serde(flatten)]
    progress: LoadProgress,
    error: Option<String>,
}

impl Report {
    fn unfinished(&self) -> impl Iterator<Item = &Replica> {
        self.replicas.iter().filter(|replica| !replica.done)
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { model, version, seconds, .. } = self;
        let (all, done) = (self.replicas.len(), self.replicas.len() - self.unfinished().count());
        let state = if self.withdrawn { "withdrawn from" } else { "in the memory of" };
        writeln!(f, "{model}@{version} is {state} {done} of {}, after {seconds:.1} s", counted(all, "node"))?;
        let row = |Replica { node, progress, error, .. }: &Replica| {
            let stuck = || {
                format!("stuck at {} of {}", ByteSize(progress.loaded_bytes), ByteSize(progress.total_bytes))
            };
            [node.to_string(), error.clone().unwrap_or_else(stuck)]
        };
        if done < all {
            writeln!(f, "\n{}", table(["NODE", "PROBLEM"], self.unfinished().map(row)))?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_that_has_restarted_advances_but_not_one_that_restarts_for_ever() {
        let mut mark = Mark::default();
        assert_eq!([9, 9, 0, 1, 2].map(|bytes| mark.advances(bytes)), [true, false, false, true, true]);

        assert_eq!((0..9).filter(|_| [0, 2].map(|bytes| mark.advances(bytes))[1]).count(), 2);
    }
}
