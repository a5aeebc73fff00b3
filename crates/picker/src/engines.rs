//! Keeps the pool in step with the file that lists the engines, and with the load that each reports.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tensorkeel_client::Name;
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::pool::Pool;

const RELOAD_INTERVAL: Duration = Duration::from_secs(1);
const SCRAPE_INTERVAL: Duration = Duration::from_millis(250);
/// An engine that takes longer counts as down, and its sessions go elsewhere.
const SCRAPE_TIMEOUT: Duration = Duration::from_secs(5);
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
        loop {
            let _scrapers =
                JoinSet::from_iter(engines.keys().map(|it| scrape(http.clone(), *it, pool.clone())));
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
    let mut was_up = true;
    loop {
        let sent = pool.lock().sent(engine);
        let ask = async {
            http.get(format!("http://{engine}/metrics")).send().await?.error_for_status()?.text().await
        };
        let load = match ask.await {
            Ok(metrics) => Ok(load_in(&metrics)),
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
    use super::*;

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
    fn a_file_of_endpoints_is_taken_whole_or_not_at_all() {
        assert_eq!(parse("# pool\n10.0.0.1:8000 gpu-1\n\n[::1]:8000\tgpu-2 # new\n").unwrap().len(), 2);
        for text in ["", "10.0.0.1:8000 gpu-1\n10.0.0.2:8000", "gpu-1:8000 gpu-1", "10.0.0.1:8000 gpu 1"] {
            assert!(parse(text).is_err(), "{text}");
        }
    }
}
