//! `tensorkeel check`, briefly. `tools/campaign` runs it at length.
//!
//! Some promises hold only while nodes get a processor. As a program of their own, these run beside no other test.

use anyhow::Result;
use serde_json::Value;
use tensorkeel_check::record::Op;
use tokio::process::Command;

async fn check(args: &[&str]) -> Result<(bool, Value)> {
    let mut command = Command::new(env!("CARGO_BIN_EXE_tensorkeel"));
    let output = command.args(["--json", "check"]).args(args).kill_on_drop(true).output().await?;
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
