//! The catalog against a real etcd.

mod backups;
mod doubts;
mod outages;
mod records;
mod regressions;
mod tenants;
mod turnover;

use std::io::{Read, Write};
use std::time::Duration;

use anyhow::Result;
use futures::{Stream, StreamExt};
use tensorkeel_catalog::{Applicant, Catalog, CatalogError, DEFAULT_PREFIX, Marked, Update};
use tensorkeel_cluster::{ClusterOptions, Metadata};
use tensorkeel_core::{
    ConfigId, Incarnation, Name, NodeId, NodeKey, ShardConfig, ShardId, Slot, Swap, Token,
};

/// Only a failing test waits this long.
const TIMEOUT: Duration = Duration::from_secs(60);

async fn start_etcd(metadata_members: usize) -> Result<Metadata> {
    Ok(Metadata::start(&ClusterOptions { metadata_members, ..ClusterOptions::default() }).await?)
}

fn connect(endpoints: &[String]) -> Catalog {
    Catalog::connect(endpoints, DEFAULT_PREFIX, None).unwrap()
}

fn applicant(name: &str) -> Applicant {
    let name = Name::new(name).unwrap();
    Applicant {
        host: name.clone(),
        name,
        address: "127.0.0.1:1".into(),
        initial_hosts: 3,
        max_owners: 3,
        transient: false,
        saved_copies: 2,
        remembered: None,
        rack: None,
    }
}

fn node(number: u64) -> NodeId {
    NodeId { key: NodeKey(number), incarnation: Incarnation(1) }
}

fn config(shard: u32, epoch: u64, owner: u64) -> ShardConfig {
    let token = Token { generation: 0, epoch, config: ConfigId(owner) };
    ShardConfig {
        shard: ShardId(Slot(shard)),
        last: Slot(shard),
        token,
        owner: node(owner),
        backups: Default::default(),
    }
}

fn create(config: &ShardConfig) -> Swap {
    Swap { old: None, new: vec![config.clone()] }
}

/// Repeats a call for as long as the store is unavailable, as a node does.
async fn persist<T>(call: impl AsyncFn() -> Result<T, CatalogError>) -> Result<T, CatalogError> {
    let attempts = async {
        loop {
            match call().await {
                Err(error) if error.is_retryable() => tokio::time::sleep(Duration::from_millis(20)).await,
                outcome => return outcome,
            }
        }
    };
    tokio::time::timeout(TIMEOUT, attempts).await.expect("etcd stayed unavailable")
}

async fn next(watch: &mut (impl Stream<Item = Update> + Unpin)) -> Update {
    tokio::time::timeout(TIMEOUT, watch.next()).await.expect("the watch stayed silent").unwrap()
}

/// Calls etcd's JSON gateway, for what the catalog never does.
fn post(endpoint: &str, call: &str, body: &str) -> Result<String> {
    let mut stream = std::net::TcpStream::connect(endpoint.trim_start_matches("http://"))?;
    let request = format!("POST /v3/kv/{call} HTTP/1.0\r\nContent-Length: {}\r\n\r\n{body}", body.len());
    stream.write_all(request.as_bytes())?;
    let mut response = String::new();
    stream.read_to_string(&mut response)?;
    anyhow::ensure!(response.contains(" 200 OK"), "{response}");
    Ok(response)
}
