//! The operator's commands that need no running node.

use std::process::Stdio;

use anyhow::{Context, Result};
use tensorkeel_catalog::{Applicant, Catalog, DEFAULT_PREFIX, Quorum};
use tensorkeel_cluster::{ClusterOptions, Members, Metadata};
use tensorkeel_core::Name;
use tokio::io::{AsyncBufReadExt, BufReader};

use crate::command::{report, tensorkeel};

async fn error_of(args: &[&str]) -> Result<String> {
    let report = report(tensorkeel(args).output().await?)?;
    Ok(report["error"].as_str().context("it succeeded")?.to_owned())
}

#[tokio::test]
async fn mistakes_say_what_to_do() -> Result<()> {
    assert!(error_of(&["status", "--socket=/nonexistent/node.sock"]).await?.contains("tensorkeel up"));
    assert!(error_of(&["up", "--metadata-members=2"]).await?.contains("1 or 3"));

    let node = report(tensorkeel(&["node"]).env("TENSORKEEL_MEMORY", "lots").output().await?)?;
    assert!(node["error"].to_string().contains("such as 300GB"), "{node}");
    let up = report(tensorkeel(&["up"]).env("TENSORKEEL_ETCD", "/nonexistent").output().await?)?;
    assert!(up["error"].to_string().contains("TENSORKEEL_ETCD"), "{up}");
    Ok(())
}

#[tokio::test]
async fn a_node_is_forgotten_only_once_its_port_is_closed() -> Result<()> {
    let etcd = Metadata::start(&ClusterOptions { metadata_members: 1, ..ClusterOptions::default() }).await?;
    let catalog = Catalog::connect(&etcd.endpoints(), DEFAULT_PREFIX, None)?;
    let port = tokio::net::TcpListener::bind("127.0.0.17:0").await?;
    let (name, address) = (Name::new("gpu-17")?, port.local_addr()?.to_string());
    let host = name.clone();
    catalog
        .join(&Applicant {
            transient: false,
            saved_copies: 2,
            name: name.clone(),
            host,
            address,
            initial_hosts: 1,
            max_owners: 3,
            remembered: None,
            rack: None,
        })
        .await?;
    let forget = ["forget", "gpu-17", "--etcd-endpoints", &etcd.endpoints()[0]];

    assert!(error_of(&forget).await?.contains("stop it first"));
    // A drop would leave it open in any child that another test has just forked.
    rustix::net::shutdown(&port, rustix::net::Shutdown::Read)?;

    assert_eq!(report(tensorkeel(&forget).output().await?)?["forgotten"], "gpu-17");
    assert_eq!(catalog.member(&name).await?, None);
    assert!(error_of(&forget).await?.contains("no member"));
    Ok(())
}

#[tokio::test]
async fn an_etcd_member_that_rejoins_keeps_its_old_data_aside_and_votes_again() -> Result<()> {
    let etcd = Metadata::start(&ClusterOptions::default()).await?;
    let (peer_url, dir) = etcd.peer_url_and_dir(1)?;
    let (dir, endpoints) = (dir.to_str().unwrap(), etcd.endpoints().join(","));
    let rejoin = [
        "metadata",
        "rejoin",
        "etcd-1",
        "--peer-url",
        peer_url,
        "--data-dir",
        dir,
        "--etcd-endpoints",
        &endpoints,
    ];
    assert!(error_of(&rejoin).await?.contains("stop it first"));
    etcd.kill(Members::One(1)).await?;
    let (_, healthy) = etcd.peer_url_and_dir(0)?;
    let elsewhere = rejoin.map(|it| if it == dir { healthy.to_str().unwrap() } else { it });
    assert!(error_of(&elsewhere).await?.contains("an etcd is running"));
    assert!(healthy.join("member").exists());

    let mut command = tensorkeel(&rejoin).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn()?;
    let mut advice = BufReader::new(command.stderr.take().unwrap()).lines();
    let mut said = String::new();
    let initial_cluster = loop {
        let line = advice.next_line().await?;
        let line = line.with_context(|| format!("it never said how to start the member, only: {said}"))?;
        said += &line;
        if let Some(value) = line.split_whitespace().find_map(|flag| flag.strip_prefix("--initial-cluster="))
        {
            break value.to_owned();
        }
    };
    etcd.start_readmitted(1, &initial_cluster)?;

    let report = report(command.wait_with_output().await?)?;
    assert!(std::path::Path::new(report["old_data"].as_str().unwrap()).join("wal").is_dir());
    // There is no quorum now unless it votes.
    etcd.kill(Members::One(0)).await?;
    let quorum = Quorum::connect(&etcd.endpoints(), None)?;
    tokio::time::timeout(std::time::Duration::from_secs(60), async {
        while quorum.check().await.is_err() {}
    })
    .await?;
    Ok(())
}
