//! Backing up the catalog and restoring it, also when more than etcd has gone wrong.

use std::net::SocketAddr;
use std::ops::Range;
use std::process::Stdio;
use std::time::Duration;

use futures::future::try_join_all;
use socket2::{Domain, Socket, Type};
use tensorkeel_catalog::{Catalog, DEFAULT_PREFIX};
use tensorkeel_client::Error;
use tensorkeel_cluster::{ClusterOptions, Disk};
use tensorkeel_core::NodeKey;

use super::*;

pub(super) async fn back_up(cluster: &Fixture) -> Result<String> {
    let file = cluster.dir().join("catalog.backup").display().to_string();
    succeed(cluster, &["metadata", "backup", &file]).await.map(|_| file)
}

/// Kills `hosts`, and keeps their ports from other tests' processes, which a restore would take for running nodes.
pub(crate) async fn stop_nodes(cluster: &Fixture, hosts: Range<usize>) -> Result<Vec<Socket>> {
    let (members, mut ports) = (cluster.clients[1].map().await?.members, Vec::new());
    for host in hosts {
        let member = members.iter().find(|member| member.name.as_str() == cluster.name(host)).unwrap();
        let port = Socket::new(Domain::IPV4, Type::STREAM, None)?;
        port.set_reuse_address(true)?;
        cluster.kill(host).await?;
        port.bind(&member.address.parse::<SocketAddr>()?.into())?;
        ports.push(port);
    }
    Ok(ports)
}

pub(crate) async fn start_nodes(
    cluster: &Fixture,
    hosts: impl IntoIterator<Item = (usize, Disk)>,
) -> Result<()> {
    try_join_all(hosts.into_iter().map(|(host, disk)| cluster.restart(host, disk))).await?;
    Ok(cluster.wait_ready().await?)
}

async fn holders(cluster: &Fixture, version: &str) -> Result<Vec<usize>> {
    let keys = cluster.clients[1].locate(MODEL, version).await?.holders();
    Ok((0..cluster.hosts())
        .filter(|&host| keys.contains(&NodeKey::of(&cluster.clients[host].node())))
        .collect())
}

#[tokio::test]
async fn a_lost_etcd_is_restored_as_a_new_generation_that_no_old_handle_can_write_to() -> Result<()> {
    let cluster = Fixture::start(3).await?;
    let file = cluster.dir().join("catalog.backup").display().to_string();
    let restore = ["metadata", "restore", &file];
    publish(&cluster, "1").await?;
    cluster.clients[0].alias(MODEL, "latest", Some("1")).await?;
    cluster.clients[0].switch_policy("sessions", false).await?;
    assert_eq!(succeed(&cluster, &["metadata", "backup", &file]).await?["versions"], 1);
    publish(&cluster, "2").await?;
    let old = cluster.caches[0].open("agent").await?;
    assert!(refusal(&cluster, &restore).await?.contains("--replace"));

    cluster.metadata().restart_carelessly(Members::All, Disk::Empty).await?;
    assert!(refusal(&cluster, &restore).await?.contains("stop every node"));
    let _ports = stop_nodes(&cluster, 0..3).await?;
    assert_eq!(diagnosis(&cluster, "cluster").await?["verdict"], "failure");
    let first = succeed(&cluster, &restore).await?["generation"].as_u64();
    let again = succeed(&cluster, &["metadata", "restore", &file, "--replace"]).await?["generation"].as_u64();
    assert!(again > first && first > Some(1));
    futures::future::try_join_all((0..3).map(|host| cluster.restart(host, Disk::Same))).await?;
    cluster.wait_ready().await?;

    until_whole_on_two_disks(&cluster, "1").await?;
    let client = &cluster.clients[0];
    assert_eq!(client.locate(MODEL, "latest").await?.upload.version.as_str(), "1");
    assert!(
        client.policies().await?.iter().any(|policy| policy.name.as_str() == "sessions" && !policy.enabled)
    );
    let new = cluster.caches[0].open("agent").await?;
    assert_eq!(Some(new.handle().epoch.generation.into()), again);
    assert!(matches!(old.append(blocks(0..1, 100)).await, Err(Error::Moved(_) | Error::Miss(_))));
    // What was published after the backup is not in the catalog, and can be published again.
    assert!(matches!(client.locate(MODEL, "2").await, Err(Error::Miss(_))));
    publish(&cluster, "2").await?;
    until_whole_on_two_disks(&cluster, "2").await
}

#[tokio::test]
async fn weights_are_found_on_hosts_that_the_backup_does_not_name() -> Result<()> {
    let cluster =
        Fixture::with(ClusterOptions { node_args: vec!["--repair-after=1s".into()], ..options(4) }).await?;
    publish(&cluster, "1").await?;
    let (file, before) = (back_up(&cluster).await?, holders(&cluster, "1").await?);
    for &host in &before {
        succeed(&cluster, &["drain", &cluster.name(host)]).await?;
    }
    let after = holders(&cluster, "1").await?;

    let _ports = stop_nodes(&cluster, 0..cluster.hosts()).await?;
    cluster.metadata().restart_carelessly(Members::All, Disk::Empty).await?;
    succeed(&cluster, &["metadata", "restore", &file, "--initial-hosts=3"]).await?;
    // Host 0 never returns, and of the others only one still has the files.
    start_nodes(&cluster, (1..4).map(|host| (host, Disk::from(host == after[0])))).await?;

    until_whole_on_two_disks(&cluster, "1").await
}

#[tokio::test]
pub(crate) async fn an_old_snapshot_of_etcd_is_restored_and_what_it_lacks_stays_on_the_disks() -> Result<()> {
    let cluster = Fixture::start(2).await?;
    publish(&cluster, "1").await?;
    publish(&cluster, "deleted").await?;
    cluster.metadata().snapshot(Members::All).await?;
    cluster.clients[0].delete_version(MODEL, "deleted").await?;
    publish(&cluster, "2").await?;
    let upload = cluster.clients[0].locate(MODEL, "2").await?.upload.id;
    let unlisted = cluster.data_dir(0)?.join(format!("weights-1/{upload}-0"));

    let _ports = stop_nodes(&cluster, 0..cluster.hosts()).await?;
    cluster.metadata().restart_carelessly(Members::All, Disk::Old).await?;
    succeed(&cluster, &["metadata", "restore", &back_up(&cluster).await?, "--replace"]).await?;
    start_nodes(&cluster, [(0, Disk::Same), (1, Disk::Same)]).await?;

    until_whole_on_two_disks(&cluster, "1").await?;
    succeed(&cluster, &["models", "delete", MODEL, "deleted"]).await?;
    eventually("host 0 has looked at all its files", async || Ok(cluster.status(0).await?.saved_shards <= 2))
        .await?;
    assert!(unlisted.exists(), "files of which etcd has no record were deleted");
    assert_eq!(cluster.status(0).await?.saved_shards, 2);
    assert!(std::fs::read_to_string(cluster.dir().join("host-0.log"))?.contains(&upload.to_string()));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_that_is_killed_at_any_moment_shows_nothing_and_can_be_run_again() -> Result<()> {
    let cluster = Fixture::start(2).await?;
    for version in 0..60 {
        let source = Source::Buffers(vec![("shard".into(), version.to_string().into())]);
        cluster.clients[0].publish("many", &version.to_string(), source).await?;
    }
    publish(&cluster, "1").await?;
    let file = back_up(&cluster).await?;
    let _ports = stop_nodes(&cluster, 0..cluster.hosts()).await?;
    cluster.metadata().restart_carelessly(Members::All, Disk::Empty).await?;

    let (restore, etcd) = (["metadata", "restore", &file, "--replace"], cluster.metadata().endpoints());
    let catalog = Catalog::connect(&etcd, DEFAULT_PREFIX, None)?;

    let copy_file = format!("{file}.copy");
    succeed(&cluster, &restore).await?;
    succeed(&cluster, &["metadata", "backup", &copy_file]).await?;
    let whole_bytes = std::fs::metadata(&copy_file)?.len();

    // Once the old catalog is gone, a restore takes a few writes. Ever later kills fall between each two, and after all.
    let (mut delay, mut halfway, mut too_late) = (Duration::ZERO, 0, 0);
    eventually("restores are killed halfway, and at the end", async || {
        succeed(&cluster, &restore).await?;
        let mut process = operator(&cluster, &restore)?.stdout(Stdio::null()).spawn()?;
        while process.try_wait()?.is_none() && catalog.census().await?.is_some() {}
        std::thread::sleep(delay);
        process.kill().await?;

        let copy = report(run(&cluster, &["metadata", "backup", &copy_file]).await?)?;
        let is_halfway = copy["error"].to_string().contains("no cluster");
        assert!(is_halfway || copy["versions"] == 61, "{copy}");
        // The versions are all in the first write, and the records of their holders are not.
        assert_eq!(std::fs::metadata(&copy_file)?.len(), whole_bytes, "a partial catalog was served");
        (halfway, too_late) = (halfway + u32::from(is_halfway), too_late + u32::from(!is_halfway));
        delay = if is_halfway { delay * 3 / 2 + Duration::from_micros(300) } else { Duration::ZERO };
        Ok(halfway > 0 && too_late > 0 && halfway + too_late >= 20)
    })
    .await?;

    assert_eq!(succeed(&cluster, &restore).await?["versions"], 61);
    start_nodes(&cluster, [(0, Disk::Same), (1, Disk::Same)]).await?;

    until_whole_on_two_disks(&cluster, "1").await
}

#[tokio::test]
async fn a_node_that_sleeps_through_a_restore_cannot_touch_the_new_generation() -> Result<()> {
    let cluster = Fixture::start(4).await?;
    publish(&cluster, "1").await?;
    let (file, old) = (back_up(&cluster).await?, cluster.caches[0].open("agent").await?);
    cluster.pause(0)?;
    let _ports = stop_nodes(&cluster, 1..4).await?;
    cluster.metadata().restart_carelessly(Members::All, Disk::Empty).await?;
    assert!(refusal(&cluster, &["metadata", "restore", &file]).await?.contains("host-0 still listens"));
    succeed(&cluster, &["metadata", "restore", &file, "--force", "--initial-hosts=3"]).await?;
    start_nodes(&cluster, (1..4).map(|host| (host, Disk::Same))).await?;
    cluster.caches[1].open("agent").await?.append(blocks(0..2, 100)).await?;

    cluster.resume(0).await?;

    let sleeper = cluster.clients[0].with_timeout(Duration::from_secs(1));
    assert!(old.with_timeout(Duration::from_secs(1)).append(blocks(7..8, 100)).await.is_err());
    assert!(sleeper.delete_version(MODEL, "1").await.is_err());
    assert_eq!(numbers(&cluster.caches[2].open("agent").await?.resolve().await?), [0, 1]);
    until_whole_on_two_disks(&cluster, "1").await
}

#[tokio::test]
async fn a_backup_is_not_overwritten_by_that_of_a_cluster_founded_in_an_empty_etcd() -> Result<()> {
    let cluster = Fixture::start(2).await?;
    publish(&cluster, "1").await?;
    let file = back_up(&cluster).await?;
    let good = std::fs::read(&file)?;
    let _ports = stop_nodes(&cluster, 0..cluster.hosts()).await?;
    cluster.metadata().restart_carelessly(Members::All, Disk::Empty).await?;
    cluster.restart(0, Disk::Empty).await?;

    assert!(refusal(&cluster, &["metadata", "backup", &file]).await?.contains("another cluster"));

    assert!(std::fs::read(&file)? == good);
    Ok(())
}

#[tokio::test]
async fn a_backup_of_a_later_format_is_not_overwritten() -> Result<()> {
    let cluster = Fixture::start(2).await?;
    let file = back_up(&cluster).await?;
    let mut later = std::fs::read(&file)?;
    let format = later.iter().position(|byte| *byte == b'\n').expect("its first line says what it is") + 1;
    later[format] += 1;
    std::fs::write(&file, &later)?;

    assert!(refusal(&cluster, &["metadata", "backup", &file]).await?.contains("a later release"));

    assert!(std::fs::read(&file)? == later);
    Ok(())
}

#[tokio::test]
async fn a_backup_to_a_link_goes_where_that_leads() -> Result<()> {
    let cluster = Fixture::start(2).await?;
    let (link, share) = (cluster.dir().join("catalog.backup"), cluster.dir().join("share"));
    std::fs::create_dir(&share)?;
    std::os::unix::fs::symlink("share/catalog", &link)?;

    for (versions, version) in [(1, "1"), (2, "2")] {
        publish(&cluster, version).await?;
        back_up(&cluster).await?;

        let backup = tensorkeel_catalog::Backup::decode(&std::fs::read(share.join("catalog"))?)?;
        assert!(link.is_symlink() && backup.versions() == versions);
    }
    Ok(())
}

#[tokio::test]
async fn backups_to_one_file_take_turns() -> Result<()> {
    let cluster = Fixture::start(2).await?;
    publish(&cluster, "1").await?;
    let file = back_up(&cluster).await?;
    let (before, lock) = (std::fs::read(&file)?, std::fs::File::create(format!("{file}.lock"))?);
    lock.lock()?;

    let meanwhile = async {
        tokio::time::sleep(Duration::from_secs(1)).await;
        publish(&cluster, "2").await?;
        assert!(std::fs::read(&file)? == before);
        Ok(lock.unlock()?)
    };
    let command = ["metadata", "backup", &file];
    let (reports, ()) =
        tokio::try_join!(try_join_all((0..4).map(|_| succeed(&cluster, &command))), meanwhile)?;

    assert!(reports.iter().all(|report| report["versions"] == 2), "{reports:?}");
    Ok(())
}

#[tokio::test]
async fn a_backup_that_another_overtakes_without_the_lock_raises_no_alarm() -> Result<()> {
    let cluster = Fixture::start(2).await?;
    publish(&cluster, "1").await?;
    let file = format!("{}.slow", back_up(&cluster).await?);
    // The backup stalls when it reads its file.
    rustix::fs::mkfifoat(rustix::fs::CWD, &file, rustix::fs::Mode::RWXU)?;

    let overtake = async {
        let path = file.clone();
        let mut pipe = tokio::task::spawn_blocking(|| std::fs::File::create(path)).await??;
        publish(&cluster, "2").await?;
        std::fs::rename(back_up(&cluster).await?, &file)?;
        Ok(std::io::Write::write_all(&mut pipe, &std::fs::read(&file)?)?)
    };
    let command = ["metadata", "backup", &file];
    let (report, ()) = tokio::try_join!(succeed(&cluster, &command), overtake)?;

    assert_eq!(report["versions"], 2);
    Ok(())
}

#[tokio::test]
async fn a_backup_is_not_lost_to_that_of_a_catalog_that_has_gone_backwards() -> Result<()> {
    let cluster = Fixture::start(2).await?;
    publish(&cluster, "1").await?;
    cluster.metadata().snapshot(Members::All).await?;
    publish(&cluster, "2").await?;
    let file = back_up(&cluster).await?;
    let (good, older) = (std::fs::read(&file)?, format!("{file}.older"));
    let _ports = stop_nodes(&cluster, 0..cluster.hosts()).await?;
    cluster.metadata().restart_carelessly(Members::All, Disk::Old).await?;

    assert!(refusal(&cluster, &["metadata", "backup", &file]).await?.contains("gone backwards"));
    assert!(std::fs::read(&file)? == good);

    // Once an operator has accepted the loss, backups must go on.
    succeed(&cluster, &["metadata", "backup", &older]).await?;
    succeed(&cluster, &["metadata", "restore", &older, "--replace"]).await?;
    let report = succeed(&cluster, &["metadata", "backup", &file]).await?;
    assert!(std::fs::read(report["kept"].as_str().unwrap())? == good);
    Ok(())
}

#[tokio::test]
async fn a_backup_is_kept_after_a_restore_although_the_restored_catalog_has_had_more_writes_since()
-> Result<()> {
    let cluster = Fixture::start(2).await?;
    publish(&cluster, "1").await?;
    let file = back_up(&cluster).await?;
    let (older, copy) = (std::fs::read(&file)?, format!("{file}.older"));
    std::fs::write(&copy, &older)?;
    cluster.clients[0].alias(MODEL, "latest", Some("1")).await?;
    let better = std::fs::read(back_up(&cluster).await?)?;
    try_join_all((0..2).map(|host| cluster.kill(host))).await?;
    succeed(&cluster, &["metadata", "restore", &copy, "--replace", "--force"]).await?;
    start_nodes(&cluster, [(0, Disk::Same), (1, Disk::Same)]).await?;
    publish(&cluster, "2").await?;

    let report = succeed(&cluster, &["metadata", "backup", &file]).await?;

    let kept = report["kept"].as_str().expect("the alias is in no other backup");
    assert!(std::fs::read(kept)? == better);
    assert!(succeed(&cluster, &["metadata", "backup", &file]).await?["kept"].is_null());
    // Nor does another backup of that generation take its place.
    std::fs::write(&file, &older)?;
    succeed(&cluster, &["metadata", "backup", &file]).await?;
    assert!(std::fs::read(kept)? == better);
    Ok(())
}

#[tokio::test]
async fn a_new_node_that_came_before_the_restore_joins_the_restored_cluster() -> Result<()> {
    let cluster = Fixture::start(3).await?;
    publish(&cluster, "1").await?;
    let file = back_up(&cluster).await?;
    let _ports = stop_nodes(&cluster, 0..3).await?;
    cluster.metadata().restart_carelessly(Members::All, Disk::Empty).await?;
    cluster.restart(2, Disk::Empty).await?;
    let mark = cluster.data_dir(2)?.join("watermark");
    eventually("it has noted the cluster that it founded", async || Ok(mark.exists())).await?;
    cluster.kill(2).await?;

    for _ in 0..2 {
        succeed(&cluster, &["metadata", "restore", &file, "--replace", "--force"]).await?;
    }

    start_nodes(&cluster, (0..3).map(|host| (host, Disk::Same))).await?;
    until_whole_on_two_disks(&cluster, "1").await
}

#[tokio::test]
async fn no_node_joins_the_backup_of_another_cluster_that_has_replaced_its_own() -> Result<()> {
    let (cluster, other) = (Fixture::start(2).await?, Fixture::start(2).await?);
    let (own, foreign) = (back_up(&cluster).await?, back_up(&other).await?);
    let _ports = stop_nodes(&cluster, 0..2).await?;

    succeed(&cluster, &["metadata", "restore", &foreign, "--replace", "--force"]).await?;

    assert!(cluster.restart(0, Disk::Same).await.is_err());
    succeed(&cluster, &["metadata", "restore", &own, "--replace", "--force"]).await?;
    start_nodes(&cluster, (0..2).map(|host| (host, Disk::Same))).await
}

#[test]
fn the_runbook_names_the_socket_and_the_settings_of_the_shipped_unit() {
    let runbook = include_str!("../../../../../docs/runbook.md");
    let exported =
        |name| runbook.split_once(name).and_then(|(_, rest)| rest.split_whitespace().next()).unwrap();

    let (socket, settings) = (exported("TENSORKEEL_SOCKET="), exported("TENSORKEEL_CONFIG="));

    assert!(
        include_str!("../../../../../deploy/systemd/node.toml").contains(&format!("socket = {socket:?}"))
    );
    assert!(
        include_str!("../../../../../deploy/systemd/tensorkeel.service")
            .contains(&format!("--config {settings}"))
    );
}

#[tokio::test]
async fn the_doctor_fails_a_node_whose_etcd_has_gone_backwards_or_whose_port_is_taken() -> Result<()> {
    let cluster = Fixture::start(2).await?;
    cluster.metadata().snapshot(Members::All).await?;
    publish(&cluster, "1").await?;
    let mark = cluster.data_dir(1)?.join("watermark");
    let names_the_model = |file: Vec<u8>| String::from_utf8_lossy(&file).contains(MODEL);
    eventually("host 1 has noted it", async || Ok(std::fs::read(&mark).is_ok_and(names_the_model))).await?;
    let _ports = stop_nodes(&cluster, 0..cluster.hosts()).await?;
    assert_eq!(diagnosis(&cluster, "cluster").await?["verdict"], "ok");

    cluster.metadata().restart_carelessly(Members::All, Disk::Old).await?;

    assert_eq!(diagnosis(&cluster, "cluster").await?["verdict"], "failure");
    let taken = std::net::TcpListener::bind("127.0.0.1:0")?;
    let output = run(&cluster, &["doctor", &format!("--listen={}", taken.local_addr()?)]).await?;
    assert!(String::from_utf8(output.stdout)?.contains(r#""check":"port","verdict":"failure""#));
    Ok(())
}

#[tokio::test]
async fn a_backup_is_not_lost_to_that_of_a_catalog_that_has_lost_only_a_quota() -> Result<()> {
    let cluster = Fixture::start(2).await?;
    cluster.caches[0].set_quota(Some(1 << 20)).await?;
    back_up(&cluster).await?;
    cluster.metadata().snapshot(Members::All).await?;
    cluster.caches[0].set_quota(Some(2 << 20)).await?;
    let file = back_up(&cluster).await?;
    let good = std::fs::read(&file)?;
    let _ports = stop_nodes(&cluster, 0..cluster.hosts()).await?;
    cluster.metadata().restart_carelessly(Members::All, Disk::Old).await?;

    assert!(refusal(&cluster, &["metadata", "backup", &file]).await?.contains("gone backwards"));

    assert!(std::fs::read(&file)? == good);
    Ok(())
}

#[tokio::test]
async fn a_rollout_outlasts_a_restore_that_loses_its_version() -> Result<()> {
    let cluster = Fixture::start(2).await?;
    publish(&cluster, "2").await?;
    let file = back_up(&cluster).await?;
    publish(&cluster, "1").await?;
    for version in ["1", "2"] {
        succeed(&cluster, &["rollout", MODEL, version, "--to", &cluster.name(1)]).await?;
    }
    let _ports = stop_nodes(&cluster, 0..2).await?;
    cluster.metadata().restart_carelessly(Members::All, Disk::Empty).await?;
    succeed(&cluster, &["metadata", "restore", &file]).await?;
    start_nodes(&cluster, [(0, Disk::Same), (1, Disk::Same)]).await?;
    // Declarations are looked at in order, so the end of the second shows that the first has been.
    cluster.connect(0).await?.delete_version(MODEL, "2").await?;
    let declared = cluster.data_dir(1)?.join("declared.json");
    eventually("a deletion ends its rollout", async || {
        Ok(!std::fs::read_to_string(&declared)?.contains("\"2\""))
    })
    .await?;

    publish(&cluster, "1").await?;

    until_loaded_on_host_1(&cluster).await
}

async fn until_loaded_on_host_1(cluster: &Fixture) -> Result<()> {
    eventually("it is loaded again", async || {
        let explained = report(run(cluster, &["explain", "model", MODEL, "1"]).await?)?;
        Ok(explained["versions"][0]["replicas"][0]["node"] == cluster.name(1))
    })
    .await
}

#[tokio::test]
async fn a_rollout_outlasts_a_restore_that_brings_back_an_earlier_deletion_of_its_version() -> Result<()> {
    let cluster = Fixture::start(2).await?;
    for version in ["1", "2"] {
        publish(&cluster, version).await?;
    }
    cluster.clients[0].delete_version(MODEL, "1").await?;
    let file = back_up(&cluster).await?;
    publish(&cluster, "1").await?;
    for version in ["1", "2"] {
        succeed(&cluster, &["rollout", MODEL, version, "--to", &cluster.name(1)]).await?;
    }
    try_join_all((0..2).map(|host| cluster.kill(host))).await?;
    succeed(&cluster, &["metadata", "restore", &file, "--replace", "--force"]).await?;
    start_nodes(&cluster, [(0, Disk::Same), (1, Disk::Same)]).await?;
    let (client, declared) = (cluster.connect(0).await?, cluster.data_dir(1)?.join("declared.json"));
    let is_declared =
        |version| anyhow::Ok(std::fs::read_to_string(&declared)?.contains(&format!("{version:?}")));

    // Declarations are looked at in order, so the end of the second shows that the first has been.
    client.delete_version(MODEL, "2").await?;
    eventually("a deletion ends its rollout", async || Ok(!is_declared("2")?)).await?;

    assert!(is_declared("1")?);
    publish(&cluster, "1").await?;
    until_loaded_on_host_1(&cluster).await?;
    assert!(is_declared("1")?);
    client.delete_version(MODEL, "1").await?;
    eventually("a later deletion ends it", async || Ok(!is_declared("1")?)).await
}

/// Kills every node, restores `file` over what etcd holds, and starts `hosts`.
pub(super) async fn restore_in_place(cluster: &Fixture, file: &str, hosts: &[usize]) -> Result<()> {
    try_join_all((0..cluster.hosts()).map(|host| cluster.kill(host))).await?;
    succeed(cluster, &["metadata", "restore", file, "--replace", "--force", "--initial-hosts=2"]).await?;
    start_nodes(cluster, hosts.iter().map(|&host| (host, Disk::Same))).await
}

#[tokio::test]
async fn a_deletion_ends_the_rollout_on_a_node_that_is_away_whatever_is_restored_and_published_meanwhile()
-> Result<()> {
    let cluster = Fixture::start(3).await?;
    publish(&cluster, "1").await?;
    let file = back_up(&cluster).await?;
    cluster.clients[0].delete_version(MODEL, "1").await?;
    publish(&cluster, "1").await?;
    succeed(&cluster, &["rollout", MODEL, "1", "--to", &cluster.name(1)]).await?;

    restore_in_place(&cluster, &file, &[0, 2]).await?;
    cluster.connect(0).await?.delete_version(MODEL, "1").await?;
    publish(&cluster, "1").await?;
    restore_in_place(&cluster, &back_up(&cluster).await?, &[0, 1, 2]).await?;

    let declared = cluster.data_dir(1)?.join("declared.json");
    eventually("it has ended", async || Ok(!std::fs::read_to_string(&declared)?.contains(MODEL))).await
}

#[tokio::test]
async fn a_rollout_that_is_made_again_outlasts_the_restore_of_a_deletion_that_its_node_slept_through()
-> Result<()> {
    let cluster = Fixture::start(3).await?;
    let roll_out =
        async |version| succeed(&cluster, &["rollout", MODEL, version, "--to", &cluster.name(1)]).await;
    for version in ["1", "2"] {
        publish(&cluster, version).await?;
        roll_out(version).await?;
    }
    cluster.pause(1)?;
    cluster.clients[0].delete_version(MODEL, "1").await?;
    let file = back_up(&cluster).await?;
    publish(&cluster, "1").await?;
    cluster.resume(1).await?;
    roll_out("1").await?;

    restore_in_place(&cluster, &file, &[0, 1, 2]).await?;
    // Declarations are looked at in order, so the end of the second shows that the first has been.
    cluster.connect(0).await?.delete_version(MODEL, "2").await?;
    let declared = cluster.data_dir(1)?.join("declared.json");
    eventually("a deletion ends its rollout", async || {
        Ok(!std::fs::read_to_string(&declared)?.contains("\"2\""))
    })
    .await?;
    publish(&cluster, "1").await?;

    until_loaded_on_host_1(&cluster).await
}

#[tokio::test]
async fn a_backup_is_not_lost_to_that_of_another_history_with_more_changes() -> Result<()> {
    let cluster = Fixture::start(2).await?;
    publish(&cluster, "1").await?;
    cluster.metadata().snapshot(Members::All).await?;
    cluster.caches[0].set_quota(Some(1 << 20)).await?;
    cluster.clients[0].alias(MODEL, "latest", Some("1")).await?;
    let file = back_up(&cluster).await?;
    let good = std::fs::read(&file)?;
    let _ports = stop_nodes(&cluster, 0..cluster.hosts()).await?;
    cluster.metadata().restart_carelessly(Members::All, Disk::Old).await?;
    let (catalog, name) =
        (Catalog::connect(&cluster.metadata().endpoints(), DEFAULT_PREFIX, None)?, MODEL.parse()?);
    catalog.change_rules(|rules| rules.version = rules.version.max(9)).await?;
    let before = catalog.model(&name).await?;
    let after = tensorkeel_core::weights::Model { generation: before.generation + 9, ..before.clone() };
    catalog.swap_model(&name, &before, &after, &[], &[]).await?;

    assert!(refusal(&cluster, &["metadata", "backup", &file]).await?.contains("a change of the catalog"));

    assert!(std::fs::read(&file)? == good);
    Ok(())
}

#[tokio::test]
async fn a_backup_is_of_the_cluster_that_the_settings_file_names() -> Result<()> {
    let cluster = Fixture::start(2).await?;
    let [settings, file] =
        ["other.toml", "backup"].map(|name| cluster.dir().join(name).display().to_string());
    std::fs::write(&settings, "etcd_prefix = '/other'")?;

    let output =
        operator(&cluster, &["metadata", "backup", &file])?.env("TENSORKEEL_CONFIG", settings).output();

    assert!(report(output.await?)?["error"].to_string().contains("no cluster under this prefix"));
    Ok(())
}

#[tokio::test]
async fn a_name_that_a_restore_has_forgotten_takes_only_its_first_contents() -> Result<()> {
    let cluster = Fixture::start(2).await?;
    let file = back_up(&cluster).await?;
    publish(&cluster, "first").await?;
    let mark = cluster.data_dir(0)?.join("watermark");
    cluster.clients[0].alias(MODEL, "noted", Some("first")).await?;
    eventually("it is noted", async || Ok(String::from_utf8_lossy(&std::fs::read(&mark)?).contains("noted")))
        .await?;

    for _ in 0..2 {
        restore_in_place(&cluster, &file, &[0, 1]).await?;

        let other = Source::Buffers(vec![("shard".into(), weights("other"))]);
        let outcome = cluster.connect(1).await?.publish(MODEL, "first", other).await;
        assert!(matches!(outcome, Err(Error::Conflict(_))), "{outcome:?}");
    }
    publish(&cluster, "first").await?;
    until_whole_on_two_disks(&cluster, "first").await
}

#[tokio::test]
async fn a_forgotten_name_stays_spent_however_often_etcd_is_lost() -> Result<()> {
    let cluster = Fixture::start(2).await?;
    let file = back_up(&cluster).await?;
    publish(&cluster, "first").await?;
    let mark = cluster.data_dir(0)?.join("watermark");
    cluster.clients[0].alias(MODEL, "noted", Some("first")).await?;
    eventually("it is noted", async || Ok(String::from_utf8_lossy(&std::fs::read(&mark)?).contains("noted")))
        .await?;

    for _ in 0..2 {
        try_join_all((0..2).map(|host| cluster.kill(host))).await?;
        cluster.metadata().restart_carelessly(Members::All, Disk::Empty).await?;
        succeed(&cluster, &["metadata", "restore", &file, "--force"]).await?;
        start_nodes(&cluster, [(0, Disk::Same), (1, Disk::Same)]).await?;

        let other = Source::Buffers(vec![("shard".into(), weights("other"))]);
        let outcome = cluster.connect(1).await?.publish(MODEL, "first", other).await;
        assert!(matches!(outcome, Err(Error::Conflict(_))), "{outcome:?}");
    }
    Ok(())
}
