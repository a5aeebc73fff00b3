//! A cluster with certificates: that it works, whom it keeps out, and what nobody can take from it.

mod bandwidth;
mod floods;
mod logs;
mod reloads;
mod strangers;
mod users;

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Result;
use tensorkeel_client::Source;
use tensorkeel_cluster::{ClusterOptions, Disk, Members};

use crate::command::{report, tensorkeel};
use crate::fixture::{BLOCK_BYTES, Fixture, blocks, numbers, options};

fn secure(hosts: usize) -> ClusterOptions {
    ClusterOptions { secure: true, ..options(hosts) }
}

/// The directory of one holder's credentials, such as `operator` or `nodes/host-0`.
fn certs(cluster: &Fixture, holder: &str) -> PathBuf {
    cluster.metadata().certificates_dir().expect("the cluster is secure").join(holder)
}

fn text(path: &Path) -> &str {
    path.to_str().expect("temporary paths are text")
}

fn model() -> Source {
    Source::Buffers(vec![("shard".into(), vec![7; 600_000].into())])
}

#[tokio::test(flavor = "multi_thread")]
async fn sessions_and_weights_travel_and_survive_a_death_with_payloads_clear_or_encrypted() -> Result<()> {
    for encrypt in [false, true] {
        let node_args = vec![format!("--encrypt-payloads={encrypt}")];
        let cluster = Fixture::with(ClusterOptions { node_args, ..secure(4) }).await?;
        let name = cluster.name_owned_by(3, "agent").await?;
        cluster.caches[0].open(&name).await?.append(blocks(0..20, BLOCK_BYTES)).await?;
        cluster.clients[0].publish("smol", "1", model()).await?;

        cluster.kill(3).await?;

        let view = cluster.caches[1].open(&name).await?.resolve().await?;
        assert_eq!(numbers(&view), Vec::from_iter(0..20));
        cluster.restart(3, Disk::Same).await?;
        for host in 0..4 {
            cluster.connect(host).await?.weights("smol", "1").await?.shard("shard").await?.verify()?;
        }
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn an_etcd_member_rejoins_and_a_node_is_forgotten_only_with_a_certificate() -> Result<()> {
    let cluster = Fixture::with(ClusterOptions { metadata_members: 3, ..secure(2) }).await?;
    cluster.metadata().restart(Members::One(0), Disk::Empty).await?;
    cluster.kill(1).await?;
    let endpoints = cluster.metadata().endpoints().join(",");
    let forget =
        |endpoints: &str| tensorkeel(&["forget", "host-1", "--force", "--etcd-endpoints", endpoints]);

    let refused = report(forget(&endpoints).output().await?)?;
    assert!(refused["error"].to_string().contains("--etcd-certs"), "{refused}");
    assert!(!forget(&endpoints.replace("https", "http")).output().await?.status.success());

    let done = forget(&endpoints).arg("--etcd-certs").arg(certs(&cluster, "operator")).output().await?;
    assert_eq!(report(done)?["forgotten"], "host-1");
    Ok(())
}

#[tokio::test]
async fn a_rail_needs_an_address_of_its_own_and_beyond_loopback_certificates() -> Result<()> {
    let (dir, too_many) = (tempfile::tempdir()?, ["127.0.0.2:0"; 16].join(","));
    for (rails, complaint) in [
        ("127.0.0.2:0,192.0.2.1:7420", "refusing to listen"),
        ("0.0.0.0:7422", "rails cannot be"),
        ("127.0.0.2", "rails cannot be"),
        (&too_many, "rails cannot be"),
    ] {
        let mut node = tensorkeel(&["node", "--listen=127.0.0.1:0", "--data-dir", text(dir.path())]);
        let error = report(node.args(["--rails", rails]).output().await?)?["error"].to_string();
        assert!(error.contains(complaint), "{error}");
    }
    Ok(())
}

#[tokio::test]
async fn a_node_without_certificates_stays_off_the_network_unless_told_otherwise() -> Result<()> {
    let dir = tempfile::tempdir()?;
    // With an address that no machine has, one that gets as far as listening fails there.
    let error = async |flags: &[&str]| {
        let mut node = tensorkeel(&["node", "--listen=192.0.2.1:7420", "--data-dir", text(dir.path())]);
        anyhow::Ok(report(node.args(flags).output().await?)?["error"].to_string())
    };
    report(tensorkeel(&["certs", text(dir.path())]).output().await?)?;

    assert!(error(&[]).await?.contains("refusing to listen"));
    assert!(error(&["--insecure"]).await?.contains("cannot listen"));
    assert!(error(&["--certs", text(&dir.path().join("node"))]).await?.contains("cannot listen"));
    assert!(
        error(&["--certs", text(&dir.path().join("operator"))]).await?.contains("as a node's certificates")
    );
    assert!(error(&["--insecure", "--encrypt-payloads"]).await?.contains("needs --certs"));
    let certs = format!("--certs={}", text(&dir.path().join("node")));
    assert!(error(&[&certs, "--rdma"]).await?.contains("--encrypt-payloads=false"));
    for choice in ["--encrypt-payloads=false", "--encrypt-payloads=true"] {
        assert!(error(&[&certs, "--rdma", choice]).await?.contains("cannot listen"));
    }
    let with_password = error(&["--etcd-endpoints=root:hunter2@etcd:2379"]).await?;
    assert!(with_password.contains("etcd_endpoints") && !with_password.contains("hunter2"));
    Ok(())
}

#[tokio::test]
async fn a_password_in_an_endpoint_is_repeated_by_no_error_and_no_help() -> Result<()> {
    let (dir, endpoint) = (tempfile::tempdir()?, "http://root:hunter2@127.0.0.1:1");
    let (settings, cluster) = (dir.path().join("node.toml"), Fixture::start(1).await?);
    fs::write(&settings, format!("\netcd_endpoints = ['{endpoint}'"))?;
    let mut repeated = Vec::new();
    for (args, variable, expected) in [
        (&["node", "--config", text(&settings)][..], "UNUSED", "line 2"),
        (&["node", "--help"], "TENSORKEEL_ETCD_ENDPOINTS", "--etcd-endpoints"),
        (&["forget", "--help"], "TENSORKEEL_ETCD_ENDPOINTS", "--etcd-endpoints"),
        (&["publish", "model", "1", "s3://bucket/model"], "AWS_ENDPOINT_URL", "endpoint"),
        (&["publish", "model", "1", "s3://root:hunter2@bucket/model"], "UNUSED", "password"),
        (&["publish", "model", "1", endpoint], "UNUSED", "password"),
    ] {
        let mut command = tensorkeel(args);
        command.envs([(variable, endpoint), ("AWS_ACCESS_KEY_ID", "id"), ("AWS_SECRET_ACCESS_KEY", "key")]);
        let output = command.env("TENSORKEEL_SOCKET", cluster.socket(0)?).output().await?;
        let said = String::from_utf8([output.stdout, output.stderr].concat())?;
        repeated
            .extend((said.contains("hunter2") || !said.contains(expected)).then_some(args[..2].join(" ")));
    }
    assert_eq!(repeated, [""; 0]);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn certificates_are_renewed_one_node_at_a_time_and_no_key_reaches_a_log_or_a_command_line() -> Result<()>
{
    let cluster = Fixture::without_spares(secure(3)).await?;
    let (authority, key) = (certs(&cluster, ""), certs(&cluster, "nodes/host-1/tls.key"));
    let old_key = fs::read_to_string(&key)?;
    cluster.caches[0].open("agent").await?.append(blocks(0..3, BLOCK_BYTES)).await?;

    let renewal = tensorkeel(&["certs", text(&authority), "--nodes=host-1"]).output().await?;
    let mut public = String::from_utf8([&renewal.stdout[..], &renewal.stderr].concat())?;
    report(renewal)?;
    cluster.restart(1, Disk::Same).await?;

    let new_key = fs::read_to_string(&key)?;
    assert_ne!(old_key, new_key);
    assert_eq!(numbers(&cluster.caches[1].open("agent").await?.resolve().await?), [0, 1, 2]);
    public += &cluster.log(1)?;
    for part in ["cmdline", "environ"] {
        public += &String::from_utf8_lossy(&fs::read(format!("/proc/{}/{part}", cluster.pid(1)?))?);
    }
    assert!(public.contains("--certs") && public.contains("joined"));
    assert!(old_key.lines().chain(new_key.lines()).all(|line| !public.contains(line)));
    Ok(())
}

/// Makes a shared library of C, with the compiler that links Rust.
fn compile_library(source: &str, library: &std::path::Path) -> Result<()> {
    let file = library.with_extension("c");
    std::fs::write(&file, source)?;
    let status =
        std::process::Command::new("cc").args(["-shared", "-fPIC", "-o"]).arg(library).arg(file).status()?;
    anyhow::ensure!(status.success(), "cc failed");
    Ok(())
}
