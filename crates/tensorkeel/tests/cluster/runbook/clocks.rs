//! Forgetting and restoring on machines whose clocks are wrong, and a node that its peers refuse.

use std::time::{Duration, SystemTime};

use anyhow::Context;
use tensorkeel_catalog::{Catalog, DEFAULT_PREFIX};
use tensorkeel_client::Error;
use tensorkeel_cluster::{ClusterOptions, Disk, WallClock};
use tensorkeel_core::{Incarnation, Member, NodeId};
use tensorkeel_protocol::directory::{Message, ReplicaId};
use tensorkeel_protocol::state::{Command, RequestId};
use tensorkeel_transport::{Channel, Listener};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::mpsc::unbounded_channel;
use tokio::task::LocalSet;
use tokio::time::timeout;

use super::restores::{back_up, start_nodes, stop_nodes};
use super::*;

const HOUR_S: i64 = 3600;

async fn with_http(hosts: usize) -> Result<Fixture> {
    Fixture::with(ClusterOptions { node_args: vec!["--http=127.0.0.1:0".into()], ..options(hosts) }).await
}

/// The status and the body of an answer of `host`.
pub(crate) async fn get(cluster: &Fixture, host: usize, path: &str) -> Result<(u16, String)> {
    let url = cluster.connect(host).await?.status().await?.url.context("it serves no HTTP")?;
    let (mut stream, mut response) = (TcpStream::connect(url.replace("http://", "")).await?, String::new());
    stream.write_all(format!("GET {path} HTTP/1.1\r\nhost: localhost\r\n\r\n").as_bytes()).await?;
    stream.read_to_string(&mut response).await?;
    let (head, body) = response.split_once("\r\n\r\n").context("it has no body")?;
    Ok((head["HTTP/1.1 ".len()..][..3].parse()?, body.into()))
}

async fn hours_ahead(cluster: &Fixture, host: usize) -> Result<i64> {
    let overview: Value = serde_json::from_str(&get(cluster, host, "/api/v1/overview").await?.1)?;
    let its_s = overview["unix_ms"].as_f64().context("it has no time")? / 1000.0;
    Ok(((its_s - SystemTime::UNIX_EPOCH.elapsed()?.as_secs_f64()) / HOUR_S as f64).round() as i64)
}

/// The record of the process that runs on `host`.
async fn life(cluster: &Fixture, host: usize) -> Result<Member> {
    let members = cluster.connect(host).await?.map().await?.members;
    members.into_iter().find(|it| it.name.as_str() == cluster.name(host)).context("it is no member")
}

#[tokio::test]
async fn a_forgotten_node_rejoins_with_an_earlier_clock_and_its_frees_count() -> Result<()> {
    let cluster = with_http(3).await?;
    let name = cluster.name_owned_by(1, "agent").await?;
    cluster.set_clock(0, HOUR_S)?;
    cluster.restart(0, Disk::Same).await?;
    assert_eq!(hours_ahead(&cluster, 0).await?, 1);
    cluster.caches[0].open(&name).await?;
    let before = life(&cluster, 0).await?.id;

    cluster.kill(0).await?;
    succeed(&cluster, &["forget", "--force", "host-0"]).await?;
    eventually("host 1 knows", async || Ok(cluster.clients[1].map().await?.members.len() == 2)).await?;
    assert!(matches!(cluster.caches[1].move_to(&name, "host-0").await, Err(Error::Unavailable(_))));
    cluster.set_clock(0, -HOUR_S)?;
    cluster.restart(0, Disk::Empty).await?;

    assert_eq!(hours_ahead(&cluster, 0).await?, -1);
    assert!(life(&cluster, 0).await?.id > before);
    cluster.wait_ready().await?;
    cluster.caches[2].open(&name).await?.append(blocks(0..2, 100)).await?;
    cluster.caches[0].free(&name).await?;
    assert!(matches!(cluster.caches[2].read(&name).await, Err(Error::Miss(_))));
    cluster.set_clock(0, 5 * HOUR_S)?;
    // An overview is reused for a moment.
    eventually("its clock has jumped", async || Ok(hours_ahead(&cluster, 0).await? == 5)).await
}

#[tokio::test]
async fn one_backup_is_restored_twice_as_all_clocks_go_back_and_everything_still_rises() -> Result<()> {
    let cluster = Fixture::start(2).await?;
    let (file, clock) = (back_up(&cluster).await?, WallClock::new(&cluster.dir().join("operator.clock"))?);
    let mut last = (life(&cluster, 0).await?.id, cluster.caches[0].open("agent").await?.handle().epoch);

    for offset_s in [HOUR_S, -HOUR_S] {
        let _ports = stop_nodes(&cluster, 0..2).await?;
        cluster.metadata().restart_carelessly(Members::All, Disk::Empty).await?;
        clock.set(offset_s)?;
        let mut restore = operator(&cluster, &["metadata", "restore", "--force", &file])?;
        clock.govern(restore.as_std_mut());
        assert!(restore.output().await?.status.success());
        cluster.set_clock(0, offset_s)?;
        start_nodes(&cluster, [(0, Disk::Same), (1, Disk::Same)]).await?;

        let now = (life(&cluster, 0).await?.id, cluster.caches[0].open("agent").await?.handle().epoch);
        assert!(now.0 > last.0 && now.1 > last.1, "{now:?} came after {last:?}");
        last = now;
    }
    Ok(())
}

/// Has every shard that `owner` owns log a request from a later life of host 1, which etcd knows nothing of.
async fn impersonate_host_1(cluster: &Fixture, owner: usize) -> Result<()> {
    let catalog = Catalog::connect(&cluster.metadata().endpoints(), DEFAULT_PREFIX, None)?;
    let cluster_id = catalog.census().await?.context("there is no cluster")?.cluster;
    let (real, owner) = (life(cluster, 1).await?, life(cluster, owner).await?);
    let id = NodeId { incarnation: Incarnation(real.id.incarnation.0 + 1_000_000), ..real.id };
    let listener = Listener::bind("127.0.0.1:0")?;
    let impostor = Member { id, address: listener.local_addr()?.to_string(), ..real };
    let story = async {
        let (links, (sender, mut answers)) =
            (listener.start(&impostor, cluster_id, None)?.links, unbounded_channel());
        links.subscribe(Channel::Directory, move |_, message: Message| drop(sender.send(message)));
        links.set_member(&owner);
        // One request at a time, and again if its shard has changed meanwhile.
        let shards = async || cluster.clients[0].map().await.map(|map| map.shards);
        for (shard, id) in shards().await?.iter().filter(|it| it.owner == owner.id).zip((1..).map(RequestId))
        {
            eventually("the request is logged", async || {
                let current = shards().await?.into_iter().find(|it| it.shard == shard.shard);
                let replica = ReplicaId::from(&current.context("the shard is gone")?);
                let request = Message::Request {
                    replica,
                    id,
                    oldest_open: id,
                    followed: 0,
                    command: Command::Cancel(None),
                };
                links.send(owner.id, Channel::Directory, &request);
                // An owner that is sealed meanwhile answers nobody.
                let is_reply = |message| matches!(message, Message::Reply { id: logged, .. } if logged == id);
                while let Ok(Some(message)) = timeout(Duration::from_millis(200), answers.recv()).await {
                    if is_reply(message) {
                        return Ok(true);
                    }
                }
                Ok(false)
            })
            .await?;
        }
        Ok(())
    };
    LocalSet::new().run_until(story).await
}

async fn until_host_1_says_why(cluster: &Fixture, why: &str) -> Result<()> {
    eventually("/readyz says why", async || {
        let (status, body) = get(cluster, 1, "/readyz").await?;
        Ok(status == 503 && body.contains(why))
    })
    .await?;
    let finding = diagnosis(cluster, "node").await?;
    assert!(finding["verdict"] == "failure" && finding["found"].to_string().contains(why), "{finding}");
    Ok(())
}

#[tokio::test]
async fn a_node_that_a_peer_refuses_is_not_ready_and_the_doctor_says_why() -> Result<()> {
    let cluster = with_http(3).await?;
    assert_eq!(diagnosis(&cluster, "node").await?["verdict"], "ok");

    impersonate_host_1(&cluster, 0).await?;

    until_host_1_says_why(&cluster, "host-0 among them (refused: a later life").await
}

#[tokio::test]
async fn a_free_that_the_directory_drops_is_not_acknowledged() -> Result<()> {
    let cluster = with_http(4).await?;
    let name = cluster.name_owned_by(0, "agent").await?;
    cluster.caches[2].open(&name).await?.append(blocks(0..2, 100)).await?;
    impersonate_host_1(&cluster, 0).await?;
    // The shard outlives the only process that has met the impostor.
    cluster.kill(0).await?;
    eventually("the shard has a new owner", async || Ok(cluster.caches[2].home(&name).await.is_ok())).await?;

    let freed = cluster.caches[1].free(&name).await;

    assert!(matches!(freed, Err(Error::Unconfirmed(_) | Error::Unavailable(_))), "{freed:?}");
    assert_eq!(numbers(&cluster.caches[2].read(&name).await?), [0, 1]);
    until_host_1_says_why(&cluster, "the directory drops this node's requests").await?;
    assert!(matches!(cluster.caches[1].open("another").await, Err(Error::Unavailable(_))));
    Ok(())
}
