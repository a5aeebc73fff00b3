//! What a fleet's start costs etcd: `cargo run --release -p tensorkeel-catalog --example fleet -- 1000`.
//!
//! Every node joins over a connection of its own, then watches until it has seen all the others.

use std::collections::HashSet;
use std::time::Instant;

use futures::StreamExt;
use tensorkeel_catalog::{Applicant, Catalog, DEFAULT_PREFIX};
use tensorkeel_cluster::{ClusterOptions, Metadata};
use tensorkeel_core::Name;

#[tokio::main(worker_threads = 4)]
async fn main() -> anyhow::Result<()> {
    let nodes: u32 = std::env::args().nth(1).map_or(Ok(400), |nodes| nodes.parse())?;
    let start = Instant::now();
    let etcd = Metadata::start(&ClusterOptions::default()).await?;
    println!("etcd answers after {:.2?}", start.elapsed());

    let start = Instant::now();
    let mut fleet = tokio::task::JoinSet::new();
    for node in 0..nodes {
        fleet.spawn(join_and_watch(Catalog::connect(&etcd.endpoints(), DEFAULT_PREFIX, None)?, node, nodes));
        // About as fast as processes can be started.
        tokio::time::sleep(std::time::Duration::from_millis(1)).await;
    }
    let (mut requests, mut updates) = (0, 0);
    for outcome in fleet.join_all().await {
        let (catalog, its_updates) = outcome?;
        requests += catalog.requests();
        updates += its_updates;
    }
    println!(
        "{nodes} nodes know each other after {:.2?}: {requests} requests, {updates} updates",
        start.elapsed()
    );
    Ok(())
}

async fn join_and_watch(catalog: Catalog, node: u32, nodes: u32) -> anyhow::Result<(Catalog, u64)> {
    let name = Name::new(&format!("host-{node}"))?;
    let address = "127.0.0.1:40000".into();
    let applicant = Applicant {
        host: name.clone(),
        name,
        address,
        initial_hosts: nodes,
        max_owners: nodes,
        transient: false,
        saved_copies: 2,
        remembered: None,
        rack: None,
    };
    while let Err(error) = catalog.join(&applicant).await {
        anyhow::ensure!(error.is_retryable(), error);
    }
    let (mut watch, mut known, mut updates) = (catalog.watch(), HashSet::new(), 0);
    while known.len() < nodes as usize {
        known.extend(
            watch.next().await.into_iter().flat_map(|update| update.members).map(|member| member.id.key),
        );
        updates += 1;
    }
    Ok((catalog, updates))
}
