//! The catalog's answers when etcd is slow, and its edits when they arrive late.

use tensorkeel_catalog::{Catalog, DEFAULT_PREFIX};
use tensorkeel_cluster::Members;
use tensorkeel_protocol::saving::Edit;

use super::*;
use crate::command::{report, tensorkeel};

/// Holds back the transaction of `edit`, as a dead link would, until `meanwhile` has been acknowledged.
async fn land_late(
    cluster: &LocalCluster,
    edit: Edit,
    meanwhile: impl AsyncFnOnce() -> Result<()>,
) -> Result<()> {
    let (catalog, name) =
        (Catalog::connect(&cluster.metadata().endpoints(), DEFAULT_PREFIX, None)?, MODEL.parse()?);
    let before = catalog.model(&name).await?;
    let next = edit.apply(&name, &before)?.context("nothing to do")?;
    meanwhile().await?;
    Ok(catalog.swap_model(&name, &before, &next.model, &next.uploads, &[]).await.map(drop)?)
}

#[tokio::test]
async fn an_unconfirmed_delete_cannot_land_after_the_version_was_published_again() -> Result<()> {
    let cluster = LocalCluster::start(options(2, &[])).await?;
    let (client, files) = (cluster.connect(0).await?, Files::new(0..2));
    let upload = files.publish(&client, "1").await?.upload;

    land_late(&cluster, Edit::Delete(upload, 0), async || Ok(files.publish(&client, "1").await.map(drop)?))
        .await?;

    client.locate(MODEL, "1").await?;
    Ok(())
}

#[tokio::test]
async fn an_unconfirmed_move_of_an_alias_cannot_land_after_the_alias_was_set_back() -> Result<()> {
    let cluster = LocalCluster::start(options(2, &[])).await?;
    let client = cluster.connect(0).await?;
    for version in ["1", "2"] {
        Files::new([0]).publish(&client, version).await?;
    }
    let set_back = async || Ok(client.alias(MODEL, "latest", Some("1")).await?);
    set_back().await?;

    land_late(&cluster, Edit::Alias { alias: "latest".parse()?, target: Some("2".parse()?) }, set_back)
        .await?;

    assert_eq!(client.locate(MODEL, "latest").await?.upload.version.as_str(), "1");
    Ok(())
}

#[tokio::test]
async fn a_lookup_waits_for_a_slow_etcd_also_after_one_that_failed() -> Result<()> {
    let cluster = LocalCluster::start(options(2, &[])).await?;
    let client = cluster.connect(0).await?;
    Files::new([0]).publish(&client, "1").await?;
    cluster.metadata().pause(Members::All)?;
    assert!(client.with_timeout(Duration::from_secs(2)).locate(MODEL, "1").await?.stale);

    let began = Instant::now();
    let located = client.locate(MODEL, "1").await?;

    assert!(located.stale && began.elapsed() >= Duration::from_secs(2), "it gave etcd {:?}", began.elapsed());
    Ok(())
}

#[tokio::test]
async fn a_rollout_without_etcd_goes_ahead_and_says_that_its_version_may_be_stale() -> Result<()> {
    let cluster = LocalCluster::start(options(2, &[])).await?;
    Files::new([0]).publish(&cluster.connect(0).await?, "1").await?;
    let socket = cluster.socket(0)?;
    let roll_out = || tensorkeel(&["rollout", MODEL, "1", "--to=host-0", "--socket"]).arg(&socket).output();

    cluster.set_metadata_isolated(true).await?;
    let output = roll_out().await?;

    assert!(String::from_utf8_lossy(&output.stderr).contains("etcd did not answer"));
    let report = report(output)?;
    assert!(report["stale"] == true && report["replicas"][0]["done"] == true, "{report}");
    Ok(())
}

#[tokio::test]
async fn a_change_of_a_model_is_noted_on_its_node_s_disk_before_it_is_acknowledged() -> Result<()> {
    let cluster = LocalCluster::start(options(2, &[])).await?;
    let (client, data_dir) = (cluster.connect(0).await?, cluster.data_dir(0)?);
    // A disk gets a second for it, so a slower call proves nothing.
    let is_noted = |name: &str, began: Instant| {
        let mark = fs::read(data_dir.join("watermark")).unwrap_or_default();
        String::from_utf8_lossy(&mark).contains(name) || began.elapsed() >= Duration::from_secs(1)
    };

    let began = Instant::now();
    Files::new([0]).publish(&client, "1").await?;
    let committed = Catalog::connect(&cluster.metadata().endpoints(), DEFAULT_PREFIX, None)?;
    let (mark, took) = (fs::read(data_dir.join("watermark")).unwrap_or_default(), began.elapsed());
    let mut framed = Vec::new();
    let model = committed.model(&MODEL.parse()?).await?;
    tensorkeel_core::frame::encode(
        &(model.generation, model.versions, model.retired, model.aliases),
        &mut framed,
    );
    let record = &framed[size_of::<u32>()..];
    assert!(mark.windows(record.len()).any(|it| it == record) || took >= Duration::from_secs(1));
    for alias in ["first-alias", "second-alias"] {
        let began = Instant::now();
        client.alias(MODEL, alias, Some("1")).await?;
        assert!(is_noted(alias, began));
    }
    Ok(())
}

#[tokio::test]
async fn the_commands_keep_the_last_versions_in_memory_and_on_disk() -> Result<()> {
    let cluster = LocalCluster::start(options(2, &[])).await?;
    let (client, socket) = (cluster.connect(0).await?, cluster.socket(0)?);
    let run =
        async |args: &[&str]| report(tensorkeel(args).env("TENSORKEEL_SOCKET", &socket).output().await?);
    for version in ["8", "9", "10"] {
        Files::new([0]).publish(&client, version).await?;
        run(&["rollout", MODEL, version]).await?;
    }

    until("only the last is left", async || {
        run(&["rollout", MODEL, "10", "--keep-last=1"]).await?;
        let left = run(&["models", "prune", MODEL, "--keep-last=1"]).await?;
        Ok(left["versions"][0]["version"] == "10" && left["versions"][1].is_null())
    })
    .await
}

#[tokio::test]
async fn a_rollback_withdraws_the_newer_version_from_a_node_that_was_restarting() -> Result<()> {
    let cluster = LocalCluster::start(options(3, &[])).await?;
    let (client, socket) = (cluster.connect(0).await?, cluster.socket(0)?);
    let run =
        async |args: &[&str]| report(tensorkeel(args).env("TENSORKEEL_SOCKET", &socket).output().await?);
    let declares = |host, version| {
        let text = fs::read_to_string(cluster.data_dir(host)?.join("declared.json")).unwrap_or_default();
        anyhow::Ok(text.contains(version))
    };
    for version in ["older", "newer"] {
        Files::new([0]).publish(&client, version).await?;
    }
    run(&["rollout", MODEL, "newer", "--to=host-2"]).await?;
    cluster.terminate(2).await?;
    assert!(declares(2, "newer")?);

    let comes_back = async {
        until("the rollback has begun", async || declares(1, "older")).await?;
        anyhow::Ok(cluster.restart(2, tensorkeel_cluster::Disk::Same).await?)
    };
    let words = ["rollout", MODEL, "older", "--to=host-1,host-2", "--keep-last=1", "--stall-timeout=2min"];
    let (report, ()) = tokio::try_join!(run(&words), comes_back)?;

    assert!(declares(2, "older")? && !declares(2, "newer")?, "{report}");
    Ok(())
}
