//! `tensorkeel check`, briefly, and stories that it found. `tools/campaign` runs it at length.

use anyhow::Result;
use rustix::process::{Pid, Resource, Rlimit, prlimit};
use serde_json::Value;
use tensorkeel_check::record::Op;
use tensorkeel_client::Error;

use crate::command::tensorkeel;
use crate::fixture::Fixture;

async fn check(args: &[&str]) -> Result<(bool, Value)> {
    let output = tensorkeel(&["check"]).args(args).output().await?;
    Ok((output.status.success(), serde_json::from_slice(&output.stdout)?))
}

#[tokio::test]
async fn the_promises_hold_under_faults_and_a_doctored_record_fails() -> Result<()> {
    let record = tempfile::NamedTempFile::new()?;
    let path = record.path().to_str().expect("it is text");
    let (passed, report) = check(&["--seconds=15", "--seed=1", "--rate=1500", "--record", path]).await?;
    assert!(passed && report["faults"].as_u64() > Some(0), "{report:#}");
    assert_eq!(check(&["--again", path]).await?, (true, report));
    let saved = tensorkeel_check::Record::load(record.path())?;
    assert!(saved.calls.iter().all(|call| saved.tokens[0].seen <= call.start), "a call's group is unknown");
    let watched = saved.demands.iter().find(|it| it.what.starts_with("stalls to be watched")).unwrap().at;
    let mut turns = saved.calls.iter().filter(|call| matches!(call.op, Op::Turn { .. }));
    assert!(turns.all(|call| call.end <= watched), "no stall could have excused a turn's fallback");

    // Every confirmed read now claims that its session has one more block.
    let lie = |line: &str| match line.contains(r#""Read""#) {
        true => line.replace(r#""missed":0,"stale":false"#, r#""missed":1,"stale":false"#) + "\n",
        false => format!("{line}\n"),
    };
    std::fs::write(path, std::fs::read_to_string(path)?.lines().map(lie).collect::<String>())?;
    let (passed, report) = check(&["--again", path]).await?;
    assert!(!passed && report["violations"]["right_bytes"].as_u64() > Some(0));
    Ok(())
}

/// So short a run gets through a quarter of the faults. This seed begins with five that the first does not reach.
#[tokio::test]
async fn the_promises_hold_under_a_double_kill_a_rotten_disk_and_faults_of_etcd() -> Result<()> {
    let record = tempfile::NamedTempFile::new()?;
    let path = record.path().to_str().expect("it is text");
    let (passed, report) =
        check(&["--seconds=15", "--seed=137326", "--rate=1500", "--no-migration", "--record", path]).await?;
    assert!(passed && report["faults"].as_u64() > Some(0), "{report:#}");
    Ok(())
}

#[tokio::test]
async fn the_promises_hold_with_cache_disks_and_freed_blocks_leave_them() -> Result<()> {
    let record = tempfile::NamedTempFile::new()?;
    let path = record.path().to_str().expect("it is text");
    let (passed, report) =
        check(&["--seconds=15", "--seed=2", "--rate=500", "--disks=large", "--record", path]).await?;
    assert!(passed && report["faults"].as_u64() > Some(0), "{report:#}");
    Ok(())
}

#[tokio::test]
async fn a_node_whose_log_cannot_be_written_goes_on_serving() -> Result<()> {
    let cluster = Fixture::start(3).await?;
    let limit = Rlimit { current: Some(0), maximum: None };
    prlimit(Pid::from_raw(cluster.pid(0)? as i32), Resource::Fsize, limit)?;

    // A node logs each token that it issues, and every group has to change.
    cluster.restart(1, false).await?;
    cluster.wait_ready().await?;
    cluster.caches[0].open("agent").await?;
    Ok(())
}

#[tokio::test]
async fn a_restarted_node_knows_its_peers_by_its_first_answer() -> Result<()> {
    let cluster = Fixture::start(3).await?;
    for _ in 0..3 {
        cluster.kill(0).await?;
        let first_answer = async {
            loop {
                match cluster.caches[0].prefetch("absent", "host-1").await {
                    Err(Error::Unavailable(_)) => tokio::task::yield_now().await,
                    answer => break answer,
                }
            }
        };
        let (restarted, answer) = tokio::join!(cluster.restart(0, false), first_answer);
        restarted?;
        assert!(matches!(answer, Err(Error::Miss(_))), "{answer:?}");
    }
    Ok(())
}
