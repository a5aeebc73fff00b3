//! Keeps the pool in step with the file that lists the engines, and with the load and the models that each reports.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde::Deserialize;
use tensorkeel_client::Name;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::sleep;

use crate::pool::Pool;
use crate::request::Model;

const RELOAD_INTERVAL: Duration = Duration::from_secs(1);
/// How often each engine is asked for its load.
pub const SCRAPE_INTERVAL: Duration = Duration::from_millis(250);
/// The same for its models and adapters.
const MODELS_INTERVAL: Duration = Duration::from_secs(2);
/// An engine that takes longer counts as down, and its sessions go elsewhere.
const SCRAPE_TIMEOUT: Duration = Duration::from_secs(5);
/// The rest of a longer page is not read.
const MAX_PAGE_BYTES: usize = 16 << 20;
const LOAD_GAUGES: [&str; 4] = [
    "vllm:num_requests_running",
    "vllm:num_requests_waiting",
    "sglang:num_running_reqs",
    "sglang:num_queue_reqs",
];

/// Fills `pool` from `file`, and gives the task that keeps it so. That never ends.
pub(crate) fn follow(
    file: &Path,
    pool: Arc<Mutex<Pool>>,
) -> io::Result<impl Future<Output = io::Result<()>>> {
    let mut engines = read(file)?;
    pool.lock().set_engines(&engines);
    #[allow(deprecated, reason = "the client insists on a provider, though it speaks only plain HTTP here")]
    let _ = rustls::crypto::ring::default_provider().install_default();
    let http =
        reqwest::Client::builder().no_proxy().timeout(SCRAPE_TIMEOUT).build().map_err(io::Error::other)?;
    Ok(async move {
        let (mut tasks, mut scrapers) = (JoinSet::new(), BTreeMap::<_, AbortHandle>::new());
        loop {
            // The others go on, or one that waits for a hung engine might never reach its timeout.
            scrapers.extract_if(.., |it, _| !engines.contains_key(it)).for_each(|(_, task)| task.abort());
            while tasks.try_join_next().is_some() {}
            for &engine in engines.keys() {
                scrapers
                    .entry(engine)
                    .or_insert_with(|| tasks.spawn(scrape(http.clone(), engine, pool.clone())));
            }
            engines = next_change(file, &engines).await;
            pool.lock().set_engines(&engines);
            tracing::info!(engines = engines.len(), "the endpoints have changed");
        }
    })
}

async fn next_change(file: &Path, engines: &BTreeMap<SocketAddr, Name>) -> BTreeMap<SocketAddr, Name> {
    let mut has_warned = false;
    loop {
        sleep(RELOAD_INTERVAL).await;
        match read(file) {
            Ok(new) if new != *engines => return new,
            Ok(_) => has_warned = false,
            Err(_) if std::mem::replace(&mut has_warned, true) => {}
            Err(error) => tracing::warn!(%error, "keeping the endpoints as they were"),
        }
    }
}

fn read(file: &Path) -> io::Result<BTreeMap<SocketAddr, Name>> {
    let engines =
        std::fs::read_to_string(file).map_err(|error| error.to_string()).and_then(|text| parse(&text));
    engines.map_err(|error| io::Error::other(format!("{}: {error}", file.display())))
}

fn parse(text: &str) -> Result<BTreeMap<SocketAddr, Name>, String> {
    let engine = |line: &str| {
        let [address, node] = Vec::from_iter(line.split_whitespace())[..] else { return None };
        Some((address.parse().ok()?, Name::new(node).ok()?))
    };
    let lines = text.lines().filter_map(|line| line.split('#').next()).filter(|line| !line.trim().is_empty());
    let engines: BTreeMap<_, _> = lines
        .map(|line| engine(line).ok_or_else(|| format!("{line:?} is not of the form `IP:PORT NODE`")))
        .collect::<Result<_, _>>()?;
    // A file is empty for a moment when it is rewritten in place.
    if engines.is_empty() { Err("it lists no engine".into()) } else { Ok(engines) }
}

async fn scrape(http: reqwest::Client, engine: SocketAddr, pool: Arc<Mutex<Pool>>) {
    tokio::join!(follow_load(&http, engine, &pool), follow_models(&http, engine, &pool));
}

async fn follow_models(http: &reqwest::Client, engine: SocketAddr, pool: &Mutex<Pool>) {
    loop {
        match page_of(http, engine, "/v1/models").await {
            Ok(page) => pool.lock().set_models(engine, models_in(&page)),
            // It may want a key.
            Err(error) if error.status().is_some_and(|status| status.is_client_error()) => {
                pool.lock().set_models(engine, None)
            }
            Err(_) => {}
        }
        sleep(MODELS_INTERVAL).await;
    }
}

async fn follow_load(http: &reqwest::Client, engine: SocketAddr, pool: &Mutex<Pool>) {
    let mut was_up = true;
    loop {
        let sent = pool.lock().sent(engine);
        let load = match page_of(http, engine, "/metrics").await {
            Ok(metrics) => Ok(load_in(&String::from_utf8_lossy(&metrics))),
            // It is up, and has no metrics for us.
            Err(error) if error.status().is_some_and(|status| status.is_client_error()) => Ok(0),
            Err(error) => Err(error),
        };
        match (std::mem::replace(&mut was_up, load.is_ok()), &load) {
            (true, Err(error)) => tracing::warn!(%engine, %error, "an engine is down"),
            (false, Ok(_)) => tracing::info!(%engine, "an engine is back"),
            _ => {}
        }
        pool.lock().report(engine, sent, load.ok());
        sleep(SCRAPE_INTERVAL).await;
    }
}

async fn page_of(http: &reqwest::Client, engine: SocketAddr, path: &str) -> reqwest::Result<Vec<u8>> {
    let mut answer = http.get(format!("http://{engine}{path}")).send().await?.error_for_status()?;
    let mut page = Vec::new();
    while page.len() < MAX_PAGE_BYTES
        && let Some(piece) = answer.chunk().await?
    {
        page.extend_from_slice(&piece);
    }
    Ok(page)
}

/// The names in OpenAI's list of models. SGLang is asked for an adapter as `MODEL:ADAPTER`.
fn models_in(json: &[u8]) -> Option<BTreeSet<Model>> {
    #[derive(Deserialize)]
    struct List {
        data: Vec<Card>,
    }
    #[derive(Deserialize)]
    struct Card {
        id: String,
        parent: Option<String>,
    }
    let names = |Card { id, parent }| parent.map(|parent| format!("{parent}:{id}")).into_iter().chain([id]);
    let cards = serde_json::from_slice::<List>(json).ok()?.data;
    Some(cards.into_iter().flat_map(names).map(|name| Model::named(&name)).collect())
}

/// The running and waiting requests in a page of Prometheus' text format.
fn load_in(metrics: &str) -> u64 {
    let value = |line: &str| {
        let (name, rest) = line.split_once(['{', ' ']).filter(|(name, _)| LOAD_GAUGES.contains(name))?;
        let after_labels = if line[name.len()..].starts_with('{') { rest.rsplit_once('}')?.1 } else { rest };
        after_labels.split_whitespace().next()?.parse::<f64>().ok()
    };
    metrics.lines().filter_map(value).sum::<f64>() as u64
}

#[cfg(test)]
mod tests {
    use tensorkeel_client::TurnCosts;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpListener;
    use tokio::time::Instant;

    use super::*;
    use crate::request::Request;

    #[test]
    fn the_load_is_the_sum_of_its_gauges_over_all_labels() {
        let metrics = r#"# HELP vllm:num_requests_running 100
vllm:num_requests_running{engine="0",model_name="a } 100"} 3.0
vllm:num_requests_running{engine="1"} 1e1 1700000000
vllm:num_requests_waiting 4
vllm:num_requests_waiting_by_reason{reason="capacity"} 4
"#;
        assert_eq!(load_in(metrics), 17);
    }

    #[test]
    fn an_adapter_has_its_own_name_and_one_under_its_model() {
        let list =
            br#"{"object": "list", "data": [{"id": "m", "parent": null}, {"id": "a", "parent": "m"}]}"#;

        assert_eq!(models_in(list), Some(["m", "a", "m:a"].map(Model::named).into()));
        assert_eq!(models_in(b"<html>"), None);
    }

    #[test]
    fn a_file_of_endpoints_is_taken_whole_or_not_at_all() {
        assert_eq!(parse("# pool\n10.0.0.1:8000 gpu-1\n\n[::1]:8000\tgpu-2 # new\n").unwrap().len(), 2);
        for text in ["", "10.0.0.1:8000 gpu-1\n10.0.0.2:8000", "gpu-1:8000 gpu-1", "10.0.0.1:8000 gpu 1"] {
            assert!(parse(text).is_err(), "{text}");
        }
    }

    #[tokio::test]
    async fn a_hung_engine_is_left_out_although_the_file_keeps_changing() -> io::Result<()> {
        let engines = [TcpListener::bind("127.0.0.1:0").await?, TcpListener::bind("127.0.0.1:0").await?];
        let (hung, other) = (engines[0].local_addr()?, engines[1].local_addr()?);
        let (file, pool) = (tempfile::NamedTempFile::new()?, Arc::new(Mutex::new(Pool::new(true))));
        let list = |step| std::fs::write(&file, format!("{hung} home\n{other} host-{step}\n"));
        list(0)?;
        let changes = async {
            for step in 1..300 {
                let costs = TurnCosts { home: Name::new("home").ok(), blocks: 0, bytes: 0, nodes: [].into() };
                if pool.lock().pick(Instant::now(), &Request::default(), &[costs]).engines[0] != hung {
                    return Ok(());
                }
                list(step)?;
                sleep(Duration::from_millis(100)).await;
            }
            Err(io::Error::other("turns still go to the hung engine"))
        };

        tokio::select! {
            never = follow(file.path(), pool.clone())? => never,
            outcome = changes => outcome,
        }
    }

    #[tokio::test]
    async fn an_adapter_s_requests_go_only_to_the_engine_that_lists_it() -> io::Result<()> {
        let engines = [TcpListener::bind("127.0.0.1:0").await?, TcpListener::bind("127.0.0.1:0").await?];
        let (plain, tuned) = (engines[0].local_addr()?, engines[1].local_addr()?);
        let (file, pool) = (tempfile::NamedTempFile::new()?, Arc::new(Mutex::new(Pool::new(false))));
        std::fs::write(&file, format!("{plain} a\n{tuned} b\n"))?;
        let serve = async |engine: &TcpListener, cards: &str| loop {
            let (mut socket, _) = engine.accept().await?;
            assert!(socket.read(&mut [0; 4096]).await? > 0);
            socket.write_all(format!("HTTP/1.0 200 OK\r\n\r\n{{\"data\": [{cards}]}}").as_bytes()).await?;
        };
        let mut request = Request::default();
        request.read_body(br#"{"model": "tuned"}"#);
        let picks = async {
            while pool.lock().pick(Instant::now(), &request, &[]).engines != [tuned] {
                sleep(Duration::from_millis(10)).await;
            }
        };

        tokio::select! {
            never = follow(file.path(), pool.clone())? => never,
            never = serve(&engines[0], r#"{"id": "m"}"#) => never,
            never = serve(&engines[1], r#"{"id": "m"}, {"id": "tuned", "parent": "m"}"#) => never,
            outcome = tokio::time::timeout(Duration::from_secs(60), picks) => Ok(outcome?),
        }
    }

    #[tokio::test]
    async fn a_page_of_metrics_that_does_not_end_is_cut_short() -> io::Result<()> {
        let (engine, file) = (TcpListener::bind("127.0.0.1:0").await?, tempfile::NamedTempFile::new()?);
        std::fs::write(&file, format!("{} home\n", engine.local_addr()?))?;
        let flood = async {
            let ((mut socket, _), piece) = (engine.accept().await?, vec![b'#'; 1 << 20]);
            assert!(socket.read(&mut [0; 4096]).await? > 0);
            socket.write_all(b"HTTP/1.0 200 OK\r\n\r\n").await?;
            for _ in 0..128 {
                if socket.write_all(&piece).await.is_err() {
                    return Ok(());
                }
            }
            Err(io::Error::other("the picker took 128 MiB"))
        };

        tokio::select! {
            never = follow(file.path(), Arc::new(Mutex::new(Pool::new(true))))? => never,
            outcome = flood => outcome,
        }
    }
}
