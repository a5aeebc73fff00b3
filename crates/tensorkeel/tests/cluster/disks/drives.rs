//! One host's drives: their size, their opening, and what they evict.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use tensorkeel_client::Retention;

use super::*;

#[tokio::test]
async fn a_restart_with_another_size_keeps_what_fits_and_what_is_pinned() -> Result<()> {
    let options = ClusterOptions { disk_bytes: 18 << 20, ..with_disks(1) };
    let (cluster, dir) = (start(options).await?, tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR"))?);
    let restart_with = async |size: &str| {
        let (script, binary) = (dir.path().join(size), env!("CARGO_BIN_EXE_tensorkeel"));
        let text = format!("#!/bin/bash\nexec '{binary}' \"${{@/#--cache-disk=*/--cache-disk={size}}}\"\n");
        // A file that this process had written could still be open in a child of another test, and so not be run.
        fs::write(script.with_extension("text"), text)?;
        std::process::Command::new("cp").arg(script.with_extension("text")).arg(&script).status()?;
        fs::set_permissions(&script, fs::Permissions::from_mode(0o755))?;
        cluster.stop().await?;
        cluster.set_binary(&script);
        anyhow::Ok(cluster.start_again().await?)
    };
    append(&cluster, 0, "idle", 0..10).await?;
    append(&cluster, 0, "agent", 10..15).await?;
    cluster.caches[0].retain("agent", Retention::Pinned).await?;

    restart_with("32MiB").await?;
    eventually("it is larger", async || Ok(disk(&cluster, 0).await?.capacity_bytes > 30 << 20)).await?;
    assert_eq!(read(&cluster, 0, "idle").await?, Vec::from_iter(0..10));

    restart_with("8MiB").await?;
    let folder = cluster.data_dir(0)?.join("cache/tensorkeel-cache");
    let is_smaller = async || {
        Ok(fs::read_dir(&folder)?.flatten().all(|it| it.metadata().is_ok_and(|it| it.len() == 8 << 20)))
    };
    eventually("it is smaller", is_smaller).await?;
    assert_eq!(read(&cluster, 0, "agent").await?, Vec::from_iter(10..15));
    assert_eq!(read(&cluster, 0, "idle").await?, [0, 1]);
    Ok(())
}
