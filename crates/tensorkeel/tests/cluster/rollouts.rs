//! Weights on their way into memory: sharing, eviction, fan-out under faults, and declared replicas.

use std::cell::Cell;
use std::net::SocketAddr;
use std::ops::Deref;
use std::time::{Duration, Instant};

use anyhow::Result;
use futures::future::try_join_all;
use rand::RngCore;
use serde_json::Value;
use tensorkeel_client::{Bytes, Error, Key, Source, Weights};
use tensorkeel_cluster::{ClusterOptions, Members};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use crate::command::{report, tensorkeel};
use crate::fixture::{Fixture, blocks, eventually, numbers, options};

const MIB: usize = 1 << 20;

/// A cluster of small nodes.
struct Fleet(Fixture);

type Files = Vec<(String, Bytes)>;

impl Deref for Fleet {
    type Target = Fixture;

    fn deref(&self) -> &Fixture {
        &self.0
    }
}

impl Fleet {
    async fn start(hosts: usize, link_bytes_per_s: Option<u64>) -> Result<Self> {
        let options = ClusterOptions { link_bytes_per_s, memory_bytes: 16 * MIB as u64, ..options(hosts) };
        Fixture::without_spares(options).await.map(Self)
    }

    /// Returns the hosts that have it on disk, and the others.
    async fn publish(&self, version: &str, files: &Files) -> Result<(Vec<usize>, Vec<usize>)> {
        self.clients[0].publish("model", version, Source::Buffers(files.clone())).await?;
        let holders = self.clients[0].locate("model", version).await?.holders();
        let holds =
            |host: &usize| holders.contains(&tensorkeel_core::NodeKey::of(&self.clients[*host].node()));
        Ok((0..self.clients.len()).partition(holds))
    }

    async fn load(&self, host: usize, version: &str, files: &Files) -> Result<Weights> {
        let weights = self.clients[host].weights("model", version).await?;
        assert_holds(&weights, files).await?;
        Ok(weights)
    }

    async fn sent_bytes(&self, hosts: &[usize]) -> Result<usize> {
        let statuses = try_join_all(hosts.iter().map(|&host| self.clients[host].status())).await?;
        Ok(statuses.iter().map(|status| status.sent_bytes as usize).sum())
    }

    async fn used_bytes(&self, host: usize) -> Result<usize> {
        Ok(self.clients[host].status().await?.used_bytes as usize)
    }

    async fn rollout(&self, args: &[&str]) -> Result<Value> {
        let mut command = tensorkeel(&[&["rollout", "model"], args].concat());
        report(command.env("TENSORKEEL_SOCKET", self.socket(0)?).output().await?)
    }
}

fn files(lens: &[usize]) -> Files {
    let file = |(number, &len)| {
        let mut bytes = vec![0; len];
        rand::rng().fill_bytes(&mut bytes);
        (format!("part-{number:03}"), bytes.into())
    };
    lens.iter().enumerate().map(file).collect()
}

async fn assert_holds(weights: &Weights, files: &[(String, Bytes)]) -> Result<()> {
    let shards = weights.shards().await?;
    let found = shards.iter().map(|shard| (shard.name(), &shard[..]));
    assert!(found.eq(files.iter().map(|(name, bytes)| (&name[..], &bytes[..]))), "wrong shards");
    Ok(())
}

#[tokio::test]
async fn bf16_weights_cross_a_slow_link_packed() -> Result<()> {
    let fleet = Fleet::start(4, Some(100_000_000)).await?;
    let mut files = files(&[4 * MIB + 1, MIB]);
    // Any sign and mantissa, and four exponents.
    let numbers =
        files[0].1.iter().enumerate().map(|(at, byte)| if at % 2 == 1 { byte & 0x81 | 0x3c } else { *byte });
    files[0].1 = numbers.collect();
    let (_, others) = fleet.publish("1", &files).await?;
    let before = fleet.sent_bytes(&[0, 1, 2, 3]).await?;

    fleet.load(others[0], "1", &files).await?;

    let sent = fleet.sent_bytes(&[0, 1, 2, 3]).await? - before;
    assert!((3 * MIB + MIB / 2..4 * MIB + MIB / 2).contains(&sent), "{sent}");
    Ok(())
}

#[tokio::test]
async fn engines_and_versions_on_a_node_share_one_copy_of_each_shard() -> Result<()> {
    let fleet = Fleet::start(3, None).await?;
    let mut old = files(&[0, 1, 256 << 10, 3 * MIB + 1, MIB]);
    old.push(("twin".into(), old[3].1.clone()));
    let mut new = old.clone();
    new[4].1 = files(&[MIB]).remove(0).1;
    let (holders, others) = fleet.publish("1", &old).await?;
    fleet.publish("2", &new).await?;

    for host in [others[0], holders[0]] {
        let (_first, _second) = tokio::try_join!(fleet.load(host, "1", &old), fleet.load(host, "2", &new))?;
        assert_holds(&fleet.connect(host).await?.weights("model", "1").await?, &old).await?;
        assert!((5 * MIB..6 * MIB).contains(&fleet.used_bytes(host).await?));
    }
    assert!(matches!(fleet.clients[0].weights("model", "3").await, Err(Error::Miss(_))));
    Ok(())
}

#[tokio::test]
async fn an_engine_gets_only_the_shards_that_it_asks_for_and_each_as_it_arrives() -> Result<()> {
    let fleet = Fleet::start(3, Some(4 * MIB as u64)).await?;
    let model = files(&[1000, MIB, 3 * MIB]);
    let (holders, others) = fleet.publish("1", &model).await?;
    let engine = &fleet.clients[others[0]];
    assert!(matches!(engine.open_weights("model", "1", Some(&["absent"])).await, Err(Error::Miss(_))));

    let part = engine.open_weights("model", "1", Some(&["part-001", "part-000"])).await?;
    assert_holds(&part, &model[..2]).await?;
    assert!(fleet.used_bytes(others[0]).await? < 2 * MIB);

    holders.iter().try_for_each(|&holder| fleet.pause(holder))?;
    let whole = engine.open_weights("model", "1", None).await?;
    assert_eq!(whole.shard("part-000").await?[..], model[0].1);
    let early = whole.with_timeout(Duration::from_millis(200)).shard("part-002").await;
    assert!(matches!(early, Err(Error::Unavailable(_))));
    fleet.resume(holders[1]).await?;
    assert_holds(&whole, &model).await
}

#[tokio::test]
async fn weights_evict_cache_and_idle_weights_but_nothing_pinned() -> Result<()> {
    let fleet = Fleet::start(2, None).await?;
    let (first, second, huge) = (files(&[5 * MIB; 2]), files(&[5 * MIB; 2]), files(&[9 * MIB; 2]));
    for (version, files) in [("1", &first), ("2", &second), ("huge", &huge)] {
        fleet.publish(version, files).await?;
    }
    let engine = &fleet.clients[0];
    let session = engine.cache("cache")?.open("idle").await?;
    let blocks = files(&[MIB; 12]).into_iter().map(|(name, bytes)| Ok((Key::new(name.as_bytes())?, bytes)));
    session.append(blocks.collect::<Result<_>>()?).await?;

    assert!(matches!(engine.weights("model", "huge").await, Err(Error::Full(_))));
    assert_eq!(engine.status().await?.evicted_bytes, 0, "a refusal costs nobody anything");

    let shard = fleet.load(0, "1", &first).await?.shard("part-001").await?;
    assert!(matches!(engine.weights("model", "2").await, Err(Error::Full(_))));
    assert_eq!(shard[..], first[1].1);

    drop(shard);
    fleet.load(0, "2", &second).await?;
    fleet.load(0, "1", &first).await.map(drop)
}

#[tokio::test]
async fn a_shard_finds_room_in_a_full_cache_between_pinned_blocks_and_evicts_no_more_than_it_needs()
-> Result<()> {
    let fleet =
        Fleet(Fixture::without_spares(ClusterOptions { memory_bytes: 64 * MIB as u64, ..options(2) }).await?);
    let model = files(&[12 * MIB + 5]);
    fleet.publish("1", &model).await?;
    let sessions = try_join_all(["pinned", "a", "b", "c"].map(|name| fleet.caches[0].open(name))).await?;
    for (turn, session) in (0..64).zip(sessions.iter().cycle()) {
        session.append(blocks(turn..turn + 1, MIB)).await?;
    }
    let pinned = sessions[0].resolve().await?;

    fleet.load(0, "1", &model).await?;

    assert!(fleet.status(0).await?.evicted_bytes <= 14 * MIB as u64);
    assert_eq!(numbers(&pinned), Vec::from_iter((0..64).step_by(4)));
    Ok(())
}

#[tokio::test]
async fn engines_that_open_a_version_together_make_room_for_it_once() -> Result<()> {
    // Sessions can move to the other hosts, so memory takes a while to come free.
    let fleet = Fleet(Fixture::with(ClusterOptions { memory_bytes: 64 * MIB as u64, ..options(3) }).await?);
    let files = files(&[10 * MIB; 4]);
    fleet.publish("1", &files).await?;
    let engines = try_join_all((0..8).map(|_| fleet.connect(0))).await?;
    for idle in 0..7 {
        let session = fleet.caches[0].open(&format!("idle-{idle}")).await?;
        session.append(blocks(8 * idle..8 * idle + 8, MIB)).await?;
    }

    let opened = try_join_all(engines.iter().map(|engine| engine.weights("model", "1"))).await?;

    try_join_all(opened.iter().map(|weights| assert_holds(weights, &files))).await.map(drop)
}

#[tokio::test]
async fn a_local_model_opens_for_a_new_engine_without_etcd_and_without_its_holders() -> Result<()> {
    let fleet = Fleet::start(3, None).await?;
    let model = files(&[MIB, 77]);
    let (holders, others) = fleet.publish("1", &model).await?;
    assert!(!fleet.load(others[0], "1", &model).await?.stale());
    let digest = fleet.clients[0].locate("model", "1").await?.upload.manifest.hash;

    fleet.metadata().pause(Members::All)?;
    try_join_all(holders.iter().map(|&holder| fleet.kill(holder))).await?;

    let weights = fleet.connect(others[0]).await?.weights("model", "1").await?;
    assert!(weights.stale() && weights.digest() == digest);
    assert_holds(&weights, &model).await
}

#[tokio::test]
async fn replicas_and_latecomers_are_fed_by_each_other() -> Result<()> {
    let fleet = Fleet::start(10, Some(16 * MIB as u64)).await?;
    let model = files(&[128 << 10; 64]);
    let (holders, others) = fleet.publish("1", &model).await?;
    let before = fleet.sent_bytes(&holders).await?;

    let _early = try_join_all(others[..5].iter().map(|&host| fleet.load(host, "1", &model))).await?;
    try_join_all(others[5..].iter().map(|&host| fleet.load(host, "1", &model))).await?;

    // One copy suffices, but on a busy machine a slow head of the line may be replaced.
    assert!(fleet.sent_bytes(&holders).await? - before < 3 * 8 * MIB, "eight replicas swamped the holders");
    Ok(())
}

#[tokio::test]
async fn a_rollout_outlives_a_holder_and_replicas_that_die_pause_or_are_cut_off() -> Result<()> {
    let fleet = Fleet::start(9, Some(8 * MIB as u64)).await?;
    let model = files(&[300_000; 40]);
    let (holders, others) = fleet.publish("1", &model).await?;
    let mut line = Vec::new();
    for &host in &others {
        line.push(fleet.clients[host].open_weights("model", "1", None).await?);
    }
    line[6].shard("part-001").await?;

    fleet.kill(holders[0]).await?;
    fleet.kill(others[0]).await?;
    fleet.pause(others[2])?;
    fleet.isolate(others[4]).await?;
    try_join_all([1, 3, 5, 6].map(|at| assert_holds(&line[at], &model))).await?;

    fleet.resume(others[2]).await?;
    fleet.heal().await?;
    try_join_all([2, 4].map(|at| assert_holds(&line[at], &model))).await.map(drop)
}

#[tokio::test]
async fn a_version_loads_while_its_deleted_twin_is_still_open() -> Result<()> {
    let fleet = Fleet::start(5, None).await?;
    let model = files(&[1000, MIB]);
    let (holders, others) = fleet.publish("1", &model).await?;
    let engine = &fleet.clients[others[0]];
    let twin = engine.open_weights("model", "1", Some(&["part-000"])).await?;
    assert_holds(&twin, &model[..1]).await?;
    engine.delete_version("model", "1").await?;
    try_join_all(holders.iter().map(|&holder| fleet.kill(holder))).await?;

    fleet.clients[others[1]].publish("model", "2", Source::Buffers(model.clone())).await?;
    let _loaded = fleet.load(others[0], "2", &model).await?;

    let explained = fleet.command(others[0], &["explain", "model", "model", "2"]).await?;
    assert_eq!(explained["versions"][0]["replicas"][0]["node"], fleet.name(others[0]));
    Ok(())
}

#[tokio::test]
async fn two_nodes_that_swap_versions_do_not_wait_for_each_other() -> Result<()> {
    let fleet = Fleet::start(4, Some(16 * MIB as u64)).await?;
    let (old, filler) = (files(&[4 * MIB, 5 * MIB]), files(&[8 * MIB]));
    let new = vec![files(&[4 * MIB]).remove(0), old[1].clone()];
    for host in [2, 3] {
        fleet.clients[0].set_draining(&fleet.name(host), true).await?;
    }
    for (version, files) in [("1", &old), ("2", &new), ("filler", &filler)] {
        fleet.publish(version, files).await?;
    }
    // Each keeps only the first shard, and is still taken for a complete replica.
    let mut kept = Vec::new();
    for (host, version, files) in [(2, "1", &old), (3, "2", &new)] {
        fleet.load(host, version, files).await?;
        kept.push(fleet.clients[host].open_weights("model", version, Some(&["part-000"])).await?);
        fleet.load(host, "filler", &filler).await?;
    }

    tokio::try_join!(fleet.load(2, "2", &new), fleet.load(3, "1", &old)).map(drop)
}

#[tokio::test]
pub(crate) async fn a_replica_whose_memory_is_damaged_passes_on_no_wrong_byte() -> Result<()> {
    let fleet = Fleet::start(4, None).await?;
    let model = files(&[100, MIB]);
    let (_, others) = fleet.publish("1", &model).await?;
    let liar = fleet.load(others[0], "1", &model).await?;
    fleet.damage_memory(others[0], &model[1].1[700_000..])?;
    assert!(matches!(liar.shard("part-001").await?.verify(), Err(Error::Miss(_))));

    assert_holds(&fleet.clients[others[1]].unverified().weights("model", "1").await?, &model).await?;

    assert!(fleet.log(others[1])?.contains("a chunk that is wrong"), "the liar was never asked");
    Ok(())
}

#[tokio::test]
async fn the_last_holder_serves_its_file_if_its_memory_has_rotted() -> Result<()> {
    let (fleet, model) = (Fleet::start(4, None).await?, files(&[3 * MIB]));
    let (holders, others) = fleet.publish("1", &model).await?;
    let _pinned = fleet.load(holders[0], "1", &model).await?;
    fleet.damage_memory(holders[0], &model[0].1[MIB + 7..])?;
    fleet.kill(holders[1]).await?;

    fleet.load(others[0], "1", &model).await.map(drop)
}

#[tokio::test]
async fn weights_that_rot_in_memory_are_mended_under_their_reader() -> Result<()> {
    let node_args = vec!["--scrub-interval=100ms".into()];
    let fleet = Fleet(
        Fixture::with(ClusterOptions { node_args, memory_bytes: 16 * MIB as u64, ..options(3) }).await?,
    );
    let model = files(&[100, MIB]);
    let (holders, others) = fleet.publish("1", &model).await?;
    for host in [others[0], holders[0]] {
        let shard = fleet.load(host, "1", &model).await?.shard("part-001").await?;

        fleet.damage_memory(host, &model[1].1[700_000..])?;

        eventually("it is mended", async || Ok(shard.verify().is_ok())).await?;
        assert_eq!(fleet.status(host).await?.damaged_chunks, 1);
        fleet.load(host, "1", &model).await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_declared_replica_is_kept_across_a_restart_until_it_is_withdrawn() -> Result<()> {
    let fleet = Fleet::start(3, None).await?;
    let (model, other) = (files(&[5 * MIB; 2]), files(&[5 * MIB; 2]));
    let host = fleet.publish("1", &model).await?.1[0];
    fleet.publish("2", &other).await?;
    fleet.clients[0].alias("model", "latest", Some("1")).await?;
    let name = fleet.name(host);

    let rolled = fleet.rollout(&[]).await?;
    assert_eq!(
        (&rolled["version"], &rolled["replicas"][2]["loaded_bytes"]),
        (&"1".into(), &(10 * MIB).into())
    );
    assert!(fleet.rollout(&["2", "--to", &name]).await?["replicas"][0]["error"].to_string().contains("full"));
    assert!(fleet.rollout(&["--to", "nobody"]).await?["error"].to_string().contains("no node called"));

    fleet.kill(host).await?;
    fleet.restart(host, false).await?;
    eventually("it reloads", async || Ok(fleet.used_bytes(host).await.is_ok_and(|used| used >= 10 * MIB)))
        .await?;
    assert!(matches!(fleet.clients[host].weights("model", "2").await, Err(Error::Full(_))));
    fleet.load(host, "latest", &model).await?;

    eventually("it is withdrawn", async || {
        Ok(fleet.rollout(&["--withdraw", "--to", &name]).await?["replicas"][0]["done"] == true)
    })
    .await?;
    fleet.load(host, "2", &other).await.map(drop)
}

#[tokio::test]
async fn a_declaration_that_nobody_withdraws_ends_with_its_version() -> Result<()> {
    let fleet = Fleet::start(3, None).await?;
    let (model, other) = (files(&[5 * MIB; 2]), files(&[5 * MIB; 2]));
    let host = fleet.publish("1", &model).await?.1[0];
    fleet.publish("2", &other).await?;
    fleet.rollout(&["1", "--to", &fleet.name(host)]).await?;
    assert!(matches!(fleet.clients[host].weights("model", "2").await, Err(Error::Full(_))));

    fleet.clients[0].delete_version("model", "1").await?;

    eventually("its memory can be used", async || Ok(fleet.load(host, "2", &other).await.is_ok())).await
}

#[tokio::test]
async fn a_rollout_to_every_node_does_not_leave_out_one_that_is_restarting() -> Result<()> {
    let fleet = Fleet::start(3, None).await?;
    let host = fleet.publish("1", &files(&[100])).await?.1[0];
    fleet.terminate(host).await?;
    eventually("it is known to have stopped", async || {
        Ok(fleet.clients[0].map().await?.members.iter().any(|member| member.draining))
    })
    .await?;

    let rolled = fleet.rollout(&["1", "--stall-timeout=1s"]).await?;

    let replica = rolled["replicas"].as_array().unwrap().iter().find(|it| it["node"] == fleet.name(host));
    assert!(replica.is_some_and(|it| it["done"] == false) && rolled["error"].is_string(), "{rolled}");
    Ok(())
}

#[tokio::test]
async fn a_rollout_waits_for_a_node_that_loads_again_for_longer_than_a_stall_may_last() -> Result<()> {
    let fleet = Fleet::start(3, Some(MIB as u64 / 2)).await?;
    let host = fleet.publish("1", &files(&[MIB / 8; 48])).await?.1[0];
    let (name, client) = (fleet.name(host), fleet.clients[0].with_timeout(Duration::from_secs(1)));
    let nodes = [tensorkeel_client::Name::new(&name)?];
    let (loaded, changed, longest_stall) =
        (Cell::new(0), Cell::new(Instant::now()), Cell::new(Duration::ZERO));
    let has_loaded = async |least: usize| {
        let rollout = client.declare("model", "1", None, &nodes).await;
        longest_stall.update(|it| it.max(changed.get().elapsed()));
        let bytes = rollout.ok().and_then(|it| Some(it.replicas[0].1.as_ref().ok()?.loaded_bytes as usize));
        if bytes.is_some_and(|bytes| bytes > loaded.replace(bytes)) {
            changed.set(Instant::now());
        }
        Ok(bytes >= Some(least))
    };
    let restart_late = async {
        eventually("it has most", async || has_loaded(5 * MIB).await).await?;
        fleet.restart(host, false).await?;
        eventually("it has all", async || has_loaded(6 * MIB).await).await
    };

    let args = ["1", "--to", &name, "--stall-timeout=6s"];
    let (rolled, ()) = tokio::try_join!(fleet.rollout(&args), restart_late)?;

    // On a starved machine the node may really stall.
    let has_stalled = longest_stall.get() > Duration::from_secs(4);
    assert!(rolled["replicas"][0]["done"] == true || has_stalled, "{rolled}");
    Ok(())
}

#[tokio::test]
async fn declarations_that_cannot_be_loaded_hold_up_no_others() -> Result<()> {
    let fleet = Fleet::start(2, None).await?;
    let (lost, healthy) = (files(&[100]), files(&[MIB]));
    let versions = Vec::from_iter((10..30).map(|version| version.to_string()));
    for version in &versions {
        fleet.publish(version, &lost).await?;
    }
    let manifest = fleet.clients[0].locate("model", "10").await?.upload.manifest.hash.to_string();
    fleet.publish("healthy", &healthy).await?;
    let host = fleet.add_host().await?;
    let name = fleet.name(host);
    let is_done = async |args: &[&str]| {
        let rolled = fleet.rollout(&[args, &["--to", &name, "--stall-timeout=1s"]].concat()).await?;
        Ok(rolled["replicas"][0]["done"] == true)
    };
    for version in versions.iter().map(String::as_str).chain(["healthy"]) {
        eventually("it is rolled out", async || is_done(&[version]).await).await?;
    }
    for host in [host, 0, 1] {
        fleet.kill(host).await?;
    }
    for holder in 0..2 {
        for dir in std::fs::read_dir(fleet.data_dir(holder)?.join("weights-1"))? {
            for file in std::fs::read_dir(dir?.path())? {
                let path = file?.path();
                if path.to_string_lossy().contains(&manifest) {
                    std::fs::remove_file(path)?;
                }
            }
        }
    }

    try_join_all([0, 1, host].map(|host| fleet.restart(host, false))).await?;

    let client = fleet.connect(host).await?;
    eventually("the last one reloads", async || Ok(client.status().await?.used_bytes >= MIB as u64)).await?;
    eventually("a rollout is taken", async || is_done(&["healthy"]).await).await?;
    eventually("a withdrawal is taken", async || is_done(&["29", "--withdraw"]).await).await
}

#[tokio::test(flavor = "multi_thread")]
async fn late_news_of_a_deletion_does_not_end_a_rollout_of_the_version_that_was_published_again() -> Result<()>
{
    let (fleet, model) = (Fleet::start(2, None).await?, files(&[MIB]));
    fleet.publish("1", &model).await?;
    let (delay, delays) = tokio::sync::watch::channel(Duration::ZERO);
    let etcd = delay_answers(&fleet.metadata().endpoints()[0], delays).await?;
    let (dir, socket) = (fleet.dir().join("slow"), fleet.dir().join("slow.sock"));
    let mut node = tensorkeel(&["node", "--name=slow", "--listen=127.0.0.1:0", "--memory=64MiB"]);
    node.arg(format!("--etcd-endpoints={etcd}")).arg("--data-dir").arg(&dir).arg("--socket").arg(&socket);
    let _node = node.stderr(std::process::Stdio::null()).kill_on_drop(true).spawn()?;
    let nodes = [tensorkeel_client::Name::new("slow")?];
    let is_declared =
        || std::fs::read_to_string(dir.join("declared.json")).is_ok_and(|it| it.contains("model"));
    let roll_out = async || {
        eventually("it is declared", async || {
            Ok(fleet.clients[0].declare("model", "1", None, &nodes).await.is_ok() && is_declared())
        })
        .await
    };
    roll_out().await?;
    tokio::time::sleep(Duration::from_secs(1)).await;

    // The node hears of the deletion after one delay, and has read the record after two. If it is slower, this passes.
    delay.send_replace(Duration::from_secs(2));
    fleet.clients[0].delete_version("model", "1").await?;
    tokio::time::sleep(Duration::from_millis(2500)).await;
    delay.send_replace(Duration::ZERO);
    fleet.publish("1", &model).await?;
    roll_out().await?;

    tokio::time::sleep(Duration::from_secs(4)).await;
    assert!(is_declared());
    fleet.clients[0].delete_version("model", "1").await?;
    eventually("it is withdrawn", async || Ok(!is_declared())).await
}

/// The address of a proxy for `endpoint`.
async fn delay_answers(endpoint: &str, delays: tokio::sync::watch::Receiver<Duration>) -> Result<SocketAddr> {
    let (target, listener) = (
        endpoint.trim_start_matches("http://").parse::<SocketAddr>()?,
        TcpListener::bind("127.0.0.1:0").await?,
    );
    let address = listener.local_addr()?;
    let relay = move |near: TcpStream, delays: tokio::sync::watch::Receiver<Duration>| async move {
        let ((mut requests, mut back), (mut answers, mut on)) =
            (near.into_split(), TcpStream::connect(target).await?.into_split());
        let (queue, mut queued) = tokio::sync::mpsc::unbounded_channel();
        tokio::spawn(async move { tokio::io::copy(&mut requests, &mut on).await });
        tokio::spawn(async move {
            let mut piece = vec![0; 1 << 16];
            while let Ok(len @ 1..) = answers.read(&mut piece).await {
                drop(queue.send((Instant::now() + *delays.borrow(), piece[..len].to_vec())));
            }
        });
        while let Some((due, piece)) = queued.recv().await {
            tokio::time::sleep_until(due.into()).await;
            back.write_all(&piece).await?;
        }
        std::io::Result::Ok(())
    };
    tokio::spawn(async move {
        while let Ok((near, _)) = listener.accept().await {
            tokio::spawn(relay(near, delays.clone()));
        }
    });
    Ok(address)
}
