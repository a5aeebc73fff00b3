//! Whatever says that weights are saved, lost or safe to remove has just been shown so.

mod aliases;
mod exits;
mod holders;
mod prunes;
mod restores;
mod upkeep;
mod verdicts;
mod writers;

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use tensorkeel_client::{Error, Source};
use tensorkeel_core::weights::Blob;
use tensorkeel_simcluster::{Shape, Sim, story};

const MODEL: &str = "model";
const TIMEOUT: Duration = Duration::from_secs(30);

/// Publishes one shard. Returns the running hosts that have its `contents`, and the others.
async fn publish(sim: &Sim, host: usize, version: &str, contents: &str) -> Result<(Vec<usize>, Vec<usize>)> {
    let source = Source::Buffers(vec![("shard".into(), contents.to_owned().into())]);
    sim.client(host).with_timeout(TIMEOUT).publish(MODEL, version, source).await?;
    Ok(sim.running().into_iter().partition(|&host| !files_with(sim, host, contents).is_empty()))
}

async fn load(sim: &Sim, host: usize, version: &str) -> Result<String, Error> {
    let weights = sim.client(host).with_timeout(TIMEOUT).weights(MODEL, version).await?;
    Ok(String::from_utf8_lossy(&weights.shard("shard").await?).into())
}

fn root(sim: &Sim, host: usize) -> PathBuf {
    PathBuf::from(sim.data_dir(host)).join("weights-1")
}

fn files_with(sim: &Sim, host: usize, contents: &str) -> Vec<PathBuf> {
    let name = format!("{}-{}", Blob::of(contents.as_bytes()).hash, contents.len());
    let folders = fs::read_dir(root(sim, host)).into_iter().flatten().flatten();
    folders.map(|folder| folder.path().join(&name)).filter(|path| path.exists()).collect()
}

fn hosts_with(sim: &Sim, contents: &str) -> Vec<usize> {
    sim.running().into_iter().filter(|&host| !files_with(sim, host, contents).is_empty()).collect()
}

async fn until_on_hosts(sim: &Sim, contents: &str, count: usize) -> Result<()> {
    sim.eventually(async || {
        ensure!(hosts_with(sim, contents).len() == count);
        Ok(())
    })
    .await
}

fn damage(sim: &Sim, host: usize, contents: &str) -> Result<()> {
    let file = fs::File::options().write(true).open(&files_with(sim, host, contents)[0])?;
    Ok(file.write_all_at(b"?", 0)?)
}

/// The hosts die together, and come back without their weights.
async fn wipe(sim: &Sim, hosts: &[usize]) -> Result<()> {
    hosts.iter().for_each(|&host| sim.kill(host));
    for &host in hosts {
        fs::remove_dir_all(root(sim, host))?;
        sim.restart(host);
    }
    sim.ready().await
}

async fn lost(sim: &Sim, host: usize) -> Result<Vec<String>> {
    Ok(sim.client(host).lost_versions().await?.iter().map(|it| it.version.to_string()).collect())
}
