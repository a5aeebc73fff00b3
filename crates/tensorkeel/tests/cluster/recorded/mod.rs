//! Load under faults, recorded and then judged, with bf16 contents that travel and are stored packed.
//!
//! `RECORDED_SEED` gives other choices of the clients, and other victims.

mod contents;
mod load;
mod record;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use tensorkeel_client::Error;
use tensorkeel_cluster::{ClusterOptions, Disk};
use tokio::time::sleep;

use crate::fixture::{Fixture, eventually, options};
use load::Load;

const HOSTS: usize = 4;

/// The sessions are about as large as all memory together, before any is copied.
async fn start() -> Result<Fixture> {
    Fixture::with(ClusterOptions {
        memory_bytes: 8 << 20,
        disk_bytes: 64 << 20,
        link_bytes_per_s: Some(100 << 20),
        node_args: vec!["--packing=always".into()],
        ..options(HOSTS)
    })
    .await
}

fn seed() -> u64 {
    std::env::var("RECORDED_SEED").map_or(1, |seed| seed.parse().expect("a seed is a number"))
}

async fn total(cluster: &Fixture, figure: impl Fn(tensorkeel_client::NodeStatus) -> u64) -> Result<u64> {
    let statuses = try_join_all((0..HOSTS).map(|host| cluster.status(host))).await?;
    Ok(statuses.into_iter().map(figure).sum())
}

/// Otherwise these tests would say nothing about packing. With parity, raw chunks take a third more than their size.
async fn the_contents_pack(cluster: &Fixture) -> Result<()> {
    let blocks = contents::blocks(&Vec::from_iter(u32::MAX - 16..u32::MAX));
    let raw_bytes: u64 = blocks.iter().map(|(_, bytes)| bytes.len() as u64).sum();
    cluster.caches[0].open("sample").await?.append(blocks).await?;
    eventually("it is written", async || Ok(total(cluster, |it| it.disk.queued_bytes).await? == 0)).await?;
    let written_bytes = total(cluster, |it| it.disk_written_bytes).await?;
    ensure!(
        (raw_bytes * 3 / 4..raw_bytes * 5 / 4).contains(&written_bytes),
        "{written_bytes} of {raw_bytes}"
    );
    Ok(cluster.caches[0].free("sample").await?)
}

fn checkpoints(cluster: &Fixture) -> impl Iterator<Item = PathBuf> {
    (0..HOSTS).map(|host| cluster.data_dir(host).expect("it is a host").join("directory"))
}

fn has_checkpoint(cluster: &Fixture) -> bool {
    checkpoints(cluster).any(|path| path.exists())
}

async fn start_again(cluster: &Fixture, load: &Load<'_>) -> Result<()> {
    cluster.start_again().await?;
    load.try_old_handles().await?;
    most_blocks_are_found(load).await
}

fn summarize(load: &Load) {
    let record = load.record.borrow();
    let unconfirmed = record.changes().filter(|it| matches!(it, Err(Error::Unconfirmed(_)))).count();
    let found: usize = record.views().map(|view| view.numbers.len()).sum();
    let missed: u32 = record.views().map(|view| view.missed).sum();
    println!(
        "{} changes, {unconfirmed} of them unconfirmed; {} puts; {} views with {found} blocks, and {missed} missed",
        record.changes().count(),
        record.puts.len(),
        record.views().count()
    );
}

/// Does not say that the bytes must outlast a fault, only that the record is not empty of them.
async fn most_blocks_are_found(load: &Load<'_>) -> Result<()> {
    let [(found, missed), by_keys] = load.survey().await?;
    println!("sessions have {found} blocks and miss {missed}; by keys it is {by_keys:?}");
    ensure!(found > missed && by_keys.0 > 0, "too few blocks were found");
    Ok(())
}

#[tokio::test]
async fn packed_blocks_stay_right_while_nodes_are_killed_paused_wiped_and_cut_off() -> Result<()> {
    let cluster = start().await?;
    the_contents_pack(&cluster).await?;
    let load = Load::new(&cluster, seed());

    load.during(async {
        for fault in ["kill", "pause", "wipe", "cut off"] {
            load.progress(80).await?;
            let host = load.below(HOSTS);
            match fault {
                "pause" => cluster.pause(host)?,
                "cut off" => cluster.isolate(host).await?,
                _ => cluster.kill(host).await?,
            }
            load.progress(30).await?;
            match fault {
                "pause" => cluster.resume(host).await?,
                "cut off" => cluster.heal().await?,
                _ => cluster.restart(host, fault == "wipe").await?,
            }
            cluster.wait_ready().await?;
        }
        load.progress(80).await
    })
    .await?;

    most_blocks_are_found(&load).await?;
    summarize(&load);
    assert!(total(&cluster, |it| it.disk.restored_bytes).await? > 0, "nothing came from a disk");
    Ok(())
}

#[tokio::test]
async fn what_was_acknowledged_outlasts_a_stop_under_load_and_nothing_older_follows_a_kill() -> Result<()> {
    let cluster = start().await?;
    let load = Load::new(&cluster, seed());

    load.during(async {
        load.progress(120).await?;
        Ok(cluster.stop().await?)
    })
    .await?;
    let files = checkpoints(&cluster).map(|path| Ok((std::fs::read(&path)?, path)));
    let old_files: Vec<_> = files.collect::<Result<_>>()?;
    start_again(&cluster, &load).await?;

    load.during(async {
        load.progress(60).await?;
        Ok(try_join_all((0..HOSTS).map(|host| cluster.kill(host))).await.map(drop)?)
    })
    .await?;
    load.note_loss();
    old_files.iter().try_for_each(|(contents, path)| std::fs::write(path, contents))?;
    try_join_all((0..HOSTS).map(|host| cluster.restart(host, Disk::Same))).await?;
    cluster.wait_ready().await?;
    load.try_old_handles().await?;
    load.survey().await?;
    summarize(&load);
    Ok(())
}

#[tokio::test]
async fn what_was_acknowledged_outlasts_a_stop_in_which_one_node_is_killed() -> Result<()> {
    let cluster = start().await?;
    let load = Load::new(&cluster, seed());

    for waits_for_a_file in [false, true] {
        load.during(async {
            load.progress(80).await?;
            eventually("the earlier files are gone", async || Ok(!has_checkpoint(&cluster))).await?;
            let victim = load.below(HOSTS);
            let moment = async || {
                sleep(Duration::from_millis(load.below(20) as u64)).await;
                while waits_for_a_file && !has_checkpoint(&cluster) {
                    sleep(Duration::from_millis(1)).await;
                }
                println!("host {victim} is killed in its stop");
            };
            try_join_all((0..HOSTS).map(async |host| {
                tokio::select! {
                    biased;
                    stopped = cluster.terminate(host) => stopped,
                    () = moment(), if host == victim => cluster.kill(host).await,
                }
            }))
            .await?;
            Ok(cluster.stop().await?)
        })
        .await?;
        start_again(&cluster, &load).await?;
    }
    summarize(&load);
    Ok(())
}

/// Some nodes then drain, and others take it for a stop of the whole cluster.
#[tokio::test]
async fn what_was_acknowledged_outlasts_signals_that_come_apart() -> Result<()> {
    let cluster = start().await?;
    let load = Load::new(&cluster, seed());

    load.during(async {
        load.progress(80).await?;
        try_join_all((0..HOSTS).map(async |host| {
            sleep(Duration::from_millis(load.below(2000) as u64)).await;
            cluster.terminate(host).await
        }))
        .await?;
        Ok(cluster.stop().await?)
    })
    .await?;

    start_again(&cluster, &load).await?;
    summarize(&load);
    Ok(())
}
