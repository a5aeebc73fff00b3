//! `tensorkeel metadata`: looking after etcd. [`Quorum`] says why a member cannot simply be started again.

mod backup;

use std::fmt;
use std::fs::{File, TryLockError};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, ensure};
use serde::Serialize;
use tensorkeel_catalog::Quorum;

use crate::output::Output;
use crate::target::{EtcdTarget, is_listening};

#[derive(Debug, clap::Args)]
pub(crate) struct Args {
    #[command(subcommand)]
    command: Command,
}

#[derive(Debug, clap::Subcommand)]
enum Command {
    /// Brings back an etcd member whose disk is old, empty or in doubt, without risking acknowledged writes
    ///
    /// Run it on the member's machine while the member is stopped and the others have a quorum. It replaces
    /// the member with a learner, sets its data aside, and says how to start it. Once it has started and
    /// caught up, it is given its vote. If interrupted, stop the member and run this again.
    Rejoin(Rejoin),
    /// Writes the catalog of weights and the operators' rules to a file, while the cluster runs
    Backup(backup::BackupArgs),
    /// Starts a new generation of the cluster from a backup, after etcd was lost or went backwards
    ///
    /// Stop every node first. All cached sessions are lost, and so is whatever was recorded after the backup.
    /// The weights themselves stay on the nodes' disks. If interrupted, run this again.
    Restore(backup::RestoreArgs),
}

#[derive(Debug, clap::Args)]
struct Rejoin {
    /// The member's name in etcd
    name: String,
    /// Where the other members reach it, such as http://etcd-1:2380
    #[arg(long, value_name = "URL")]
    peer_url: String,
    /// Its data directory. What is in it is renamed, never deleted
    #[arg(long, value_name = "PATH")]
    data_dir: PathBuf,
    /// How long to wait for a quorum, and then for the member to catch up
    #[arg(long, value_name = "DURATION", default_value = "10m", value_parser = humantime::parse_duration)]
    timeout: Duration,
    #[command(flatten)]
    etcd: EtcdTarget,
}

pub(crate) async fn run(args: Args, output: Output) -> anyhow::Result<()> {
    match args.command {
        Command::Rejoin(args) => rejoin(args, output).await,
        Command::Backup(args) => backup::back_up(args, output).await,
        Command::Restore(args) => backup::restore(args, output).await,
    }
}

async fn rejoin(args: Rejoin, output: Output) -> anyhow::Result<()> {
    let Rejoin { name, peer_url, data_dir, timeout, etcd } = args;
    // A running member would count toward the quorum that is meant to replace it.
    let address = peer_url.split_once("://").map_or(&*peer_url, |(_, address)| address);
    ensure!(!is_listening(address).await, "{name} still listens at {peer_url}: stop it first");
    ensure!(!is_in_use(&data_dir)?, "an etcd is running on {}: use {name}'s machine", data_dir.display());

    let (endpoints, credentials) = etcd.find()?;
    let quorum = Quorum::connect(&endpoints, credentials.as_ref())?;
    eprintln!("Replacing {name} with a learner. This needs a quorum of the other members.");
    let initial_cluster = quorum.readmit(&name, &peer_url, timeout).await;
    let initial_cluster = initial_cluster.context("keep the member stopped, and try again")?;
    let old_data = set_aside(&data_dir).with_context(|| format!("cannot clear {}", data_dir.display()))?;

    eprintln!("Now start {name}, with these in place of its usual --initial-cluster flags:\n");
    eprintln!("    --initial-cluster={initial_cluster} --initial-cluster-state=existing\n");
    quorum.promote(&peer_url, timeout).await.context("it has not caught up, and has no vote")?;
    output.print(&Report { rejoined: name, initial_cluster, old_data });
    Ok(())
}

/// A running etcd keeps its database locked.
fn is_in_use(data_dir: &Path) -> std::io::Result<bool> {
    let database = data_dir.join("member/snap/db");
    Ok(database.try_exists()?
        && matches!(File::open(database)?.try_lock_shared(), Err(TryLockError::WouldBlock)))
}

/// Renames etcd's `member` directory within `data_dir`, which may itself be a mount point.
fn set_aside(data_dir: &Path) -> anyhow::Result<Option<PathBuf>> {
    let member = data_dir.join("member");
    if !member.try_exists()? {
        return Ok(None);
    }
    let aside = data_dir.join(format!("member.old-{}", SystemTime::UNIX_EPOCH.elapsed()?.as_secs()));
    std::fs::rename(member, &aside)?;
    Ok(Some(aside))
}

#[derive(Serialize)]
struct Report {
    rejoined: String,
    initial_cluster: String,
    old_data: Option<PathBuf>,
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{} has caught up, and votes again.", self.rejoined)?;
        self.old_data.iter().try_for_each(|path| writeln!(f, "You may delete {}.", path.display()))
    }
}
