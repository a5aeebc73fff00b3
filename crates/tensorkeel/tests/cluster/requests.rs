//! `tensorkeel explain request`, and the same records as spans.

use std::time::Duration;

use anyhow::{Context, Result};
use serde_json::Value;
use tensorkeel_client::{Cache, FetchLimit, Share};
use tensorkeel_cluster::{ClusterOptions, Disk};
use tensorkeel_core::Key;
use tensorkeel_core::engine::Cause;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpListener;
use tokio::time::sleep;

use crate::explain::{explain, until_told};
use crate::fixture::{BLOCK_BYTES, Fixture, NAMESPACE, blocks, eventually, options};

const TRACE: &str = "0af7651916cd43dd8448eb211c80319c";
const SPAN: &str = "b7ad6b7169203331";

fn keys(numbers: impl IntoIterator<Item = u32>) -> Vec<Key> {
    numbers.into_iter().map(|number| blocks(number..number + 1, 8).remove(0).0).collect()
}

/// Streams a turn's prompt as an adapter does.
async fn take_turn(cache: &Cache, session: &str, prompt: &[Key]) -> Result<()> {
    let mut stream = cache.turn(session).await?.stream(prompt.to_vec());
    while stream.next().await?.is_some() {}
    Ok(())
}

#[tokio::test]
async fn any_host_tells_what_a_request_found_and_loaded_and_whom_it_waited_for() -> Result<()> {
    let cluster = Fixture::without_spares(options(3)).await?;
    let namespace = "vllm/smol/bf16/b16/r0/1a";
    let cache = |host: usize| cluster.clients[host].cache(namespace);
    cache(0)?.open("agent").await?.append(blocks(0..8, BLOCK_BYTES)).await?;

    let turn = cache(1)?.checked_on_load().traced("chatcmpl-abc-1", None).turn("agent").await?;
    let found = turn.resolve(&keys(0..10)[..]).await?;
    assert_eq!(found.checked(5..8, Share::ALL).len(), 3);
    turn.append(8, blocks(8..10, BLOCK_BYTES)).await?;
    until_told(&cluster, 2, &["request", "abc"], &["perhaps 8 that it has not released"]).await?;
    drop((found, turn));

    let facts = [
        "chatcmpl-abc-1, on host-1",
        "session    agent",
        "found 8 blocks: 0 here, 8 in other nodes' memory, 0 on drives",
        "missed 2 blocks: nothing lists the first",
        "for a commit by host-",
        "loaded     3 blocks into the engine\n",
        "moved from host-0 to host-1",
    ];
    until_told(&cluster, 2, &["request", "abc"], &facts).await?;
    until_told(&cluster, 2, &["request"], &["LONGEST WAIT", "chatcmpl-abc-1"]).await?;
    until_told(&cluster, 2, &["request", "abd"], &["No node remembers such a request"]).await?;
    let members = cluster.clients[2].overview().await?.members.into_iter();
    let hits = members.filter_map(|it| it.vitals).flat_map(|it| it.hits);
    assert_eq!(Vec::from_iter(hits.map(|it| (it.blocks, it.tokens))), [([0, 8, 0], 3 * 16)]);
    Ok(())
}

#[tokio::test]
async fn a_slow_source_and_a_paused_node_are_named() -> Result<()> {
    let link_bytes_per_s = Some(20 << 20);
    let cluster = Fixture::without_spares(ClusterOptions { link_bytes_per_s, ..options(2) }).await?;
    cluster.caches[0].open("agent").await?.append(blocks(0..16, BLOCK_BYTES)).await?;
    take_turn(&cluster.caches[1].traced("far", None), "agent", &keys(0..16)).await?;

    cluster.pause(1)?;
    let impatient = cluster.caches[1].with_timeout(Duration::from_millis(50)).traced("late", None);
    assert!(impatient.read("agent").await.is_err());
    let resume = async {
        sleep(Duration::from_millis(100)).await;
        cluster.resume(1).await
    };
    let patient = cluster.caches[1].traced("paused", None);
    let (read, resumed) = tokio::join!(patient.read("agent"), resume);
    drop((read?, resumed?));

    until_told(&cluster, 0, &["request", "far"], &["for chunks from the memory of host-0", "found 16"])
        .await?;
    until_told(&cluster, 0, &["request", "late"], &["its own node, which was paused", "expired"]).await?;
    let told = cluster.clients[1].requests("paused", None).await?.requests;
    assert_eq!(told[0].steps[0].waits[0].0, Cause::Socket);
    Ok(())
}

#[tokio::test]
async fn each_cause_of_a_miss_is_told_apart() -> Result<()> {
    let cluster = Fixture::without_spares(options(4)).await?;
    let told = async |id, facts: &[&str]| until_told(&cluster, 3, &["request", id], facts).await;
    let traced = |id| cluster.caches[1].traced(id, None);
    for (name, first) in [("edited", 0), ("freed", 10), ("shed", 20), ("lost", 30)] {
        cluster.caches[0].open(name).await?.append(blocks(first..first + 4, BLOCK_BYTES)).await?;
    }
    cluster.caches[0].put(blocks(40..44, BLOCK_BYTES)).await?;

    take_turn(&traced("edited"), "edited", &keys([0, 1, 98, 99, 100])).await?;
    told("edited", &["differs from its session from block 2 on", "missed 3 blocks: nothing lists"]).await?;

    cluster.caches[2].free("freed").await?;
    take_turn(&traced("freed"), "freed", &keys(10..14)).await?;
    told("freed", &["missed 4 blocks: nothing lists", "its session was freed through host-2"]).await?;

    let nothing = FetchLimit { max: Duration::ZERO, base: Duration::ZERO, per_block: Duration::ZERO };
    traced("shed").with_fetch_limit(Some(nothing)).read("shed").await?;
    told("shed", &["missed 4 blocks: they were not waited for"]).await?;

    let other = cluster.clients[1].cache("other")?;
    for (cache, dtype) in [(&cluster.caches[0], "bf16"), (&other, "fp8")] {
        cache.describe("org/smol", [("cache".into(), dtype.into())].into()).await?;
    }
    other.traced("apart", None).resolve(keys(40..44)).await?;
    told("apart", &[&format!("engines of this model are in {NAMESPACE}"), "cache is bf16, not fp8"]).await?;

    let is_listed = async || Ok(cluster.caches[1].prefix_len(keys(40..44)).await? == 4);
    eventually("the put can be found", is_listed).await?;
    // Once its host is back, the empty chain may be freed at any time. Until then only a takeover hides the key.
    cluster.kill(0).await?;
    eventually("the put is listed and lost", async || {
        traced("gone").resolve(keys(40..44)).await?;
        let told = explain(&cluster, 1, &["request", "gone"]).await;
        Ok(told.is_ok_and(|it| it.contains("the first was stored")))
    })
    .await?;
    cluster.restart(0, Disk::Same).await?;
    take_turn(&traced("lost"), "lost", &keys(30..34)).await?;
    told("lost", &["missed 4 blocks: the first was stored", "host-0 (since restarted) lost its memory"])
        .await?;
    assert!(!explain(&cluster, 3, &["request", "lost"]).await?.contains("diverged"));
    told("gone", &["missed 4 blocks: the first was stored"]).await
}

#[tokio::test]
async fn tenants_that_choose_one_id_stay_apart_and_an_erasure_forgets_their_requests() -> Result<()> {
    let cluster = Fixture::start(2).await?;
    for (tenant, count) in [("acme", 2), ("zenith", 3)] {
        take_turn(&cluster.caches[1].for_tenant(tenant)?.traced("1", None), tenant, &keys(0..count)).await?;
    }
    let sessions = async |tenant| {
        let all = cluster.clients[0].requests("1", tenant).await?.requests.into_iter();
        anyhow::Ok(Vec::from_iter(all.filter_map(|it| Some(it.session?.to_string()))))
    };
    eventually("both are told", async || Ok(sessions(None).await?.len() == 2)).await?;
    eventually("one is told", async || Ok(sessions(Some("acme")).await? == ["acme"])).await?;

    cluster.command(0, &["tenants", "erase", "acme"]).await?;

    eventually("it is forgotten", async || Ok(sessions(None).await? == ["zenith"])).await
}

#[tokio::test]
async fn a_sampled_request_s_spans_lie_under_its_parent_and_name_no_tenant_or_session() -> Result<()> {
    let collector = TcpListener::bind("127.0.0.1:0").await?;
    let node_args = vec![format!("--otlp-traces-endpoint=http://{}/v1/traces", collector.local_addr()?)];
    let cluster = Fixture::without_spares(ClusterOptions { node_args, ..options(2) }).await?;
    let cache = |host: usize| cluster.caches[host].for_tenant("acme");
    let unsampled = cache(0)?.traced("unsampled", Some(&format!("00-{TRACE}-{SPAN}-00")));
    unsampled.open("secret").await?.append(blocks(0..4, BLOCK_BYTES)).await?;

    drop(cache(1)?.traced("sampled", Some(&format!("00-{TRACE}-{SPAN}-01"))).read("secret").await?);

    let (mut text, mut spans) = (String::new(), Vec::new());
    while !text.contains("tensorkeel release") {
        let body = receive(&collector).await?;
        spans.extend(body["resourceSpans"][0]["scopeSpans"][0]["spans"].as_array().context("spans")?.clone());
        text += &body.to_string();
    }
    let named = |name: &str| spans.iter().find(|span| span["name"] == name).context(name.to_owned());
    let (read, wait) = (named("tensorkeel read")?, named("wait source")?);
    assert!(spans.iter().all(|span| span["traceId"] == TRACE));
    assert_eq!((&read["parentSpanId"], &wait["parentSpanId"]), (&SPAN.into(), &read["spanId"]));
    assert_eq!(attribute(read, "tensorkeel.blocks.peer")["intValue"], "4");
    assert_eq!(attribute(wait, "tensorkeel.node")["stringValue"], "host-0");
    assert!(!["acme", "secret", "unsampled"].iter().any(|it| text.contains(it)), "{text}");
    Ok(())
}

#[tokio::test]
async fn a_collector_that_hangs_holds_up_no_call_and_its_spans_are_counted_as_dropped() -> Result<()> {
    let collector = TcpListener::bind("127.0.0.1:0").await?;
    let node_args = vec![format!("--otlp-traces-endpoint=http://{}/v1/traces", collector.local_addr()?)];
    let http = Some("127.0.0.1:0".into());
    let cluster = Fixture::with(ClusterOptions { node_args, http, ..options(1) }).await?;
    let cache = cluster.caches[0].traced("many", Some(&format!("00-{TRACE}-{SPAN}-01")));

    for _ in 0..6000 {
        cache.resolve(keys(0..1)).await?;
    }

    let url = cluster.status(0).await?.url.context("it serves HTTP")?;
    let metrics = crate::web::send(&url.replace("http://", ""), "GET", "/metrics").await?.1;
    let dropped = metrics.lines().find_map(|line| line.strip_prefix("tensorkeel_spans_dropped_total "));
    assert!(dropped.context("the metric")?.parse::<u32>()? >= 6000 - 4096 - 512);
    Ok(())
}

fn attribute<'a>(span: &'a Value, key: &str) -> &'a Value {
    let mut all = span["attributes"].as_array().into_iter().flatten();
    all.find(|it| it["key"] == key).map_or(&Value::Null, |it| &it["value"])
}

/// The body of the next request.
async fn receive(collector: &TcpListener) -> Result<Value> {
    let (stream, _) = tokio::time::timeout(Duration::from_secs(60), collector.accept()).await??;
    let (mut stream, mut line, mut body) = (BufReader::new(stream), String::new(), Vec::new());
    while stream.read_line(&mut line).await? > "\r\n".len() {
        if let Some(len) = std::mem::take(&mut line).strip_prefix("content-length:") {
            body.resize(len.trim().parse()?, 0);
        }
    }
    stream.read_exact(&mut body).await?;
    stream.write_all(b"HTTP/1.1 200 OK\r\ncontent-length: 0\r\nconnection: close\r\n\r\n").await?;
    Ok(serde_json::from_slice(&body)?)
}
