//! Files that are replaced under running nodes: certificates, revocations, and the HTTP port's token.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::sync::Arc;

use anyhow::Context;
use rustls::{ClientConfig, ClientConnection, RootCertStore, StreamOwned};
use tensorkeel_cluster::Metadata;
use tensorkeel_trust::{Credentials, MEMBER_NAME};

use super::*;
use crate::agents::Agents;
use crate::fixture::{NAMESPACE, eventually};
use crate::writer::Writer;

const HOLDERS: [&str; 5] = ["etcd", "operator", "nodes/host-0", "nodes/host-1", "nodes/host-2"];

async fn make_certs(args: &[&str]) -> Result<()> {
    let report = report(tensorkeel(&["certs"]).args(args).output().await?)?;
    anyhow::ensure!(report.get("error").is_none(), "{report}");
    Ok(())
}

/// Changes the files of hosts 0 to 2, and waits until each has logged that it uses them.
async fn reloaded_after(cluster: &Fixture, change: impl AsyncFnOnce() -> Result<()>) -> Result<()> {
    let reloads = |host| {
        anyhow::Ok(
            fs::read_to_string(cluster.dir().join(format!("host-{host}.log")))?.matches(" reloaded ").count(),
        )
    };
    let before = [reloads(0)?, reloads(1)?, reloads(2)?];
    change().await?;
    for (host, before) in before.into_iter().enumerate() {
        eventually("the node has reloaded", async || Ok(reloads(host)? > before)).await?;
    }
    Ok(())
}

async fn restart_etcd(cluster: &Fixture) -> Result<()> {
    for member in 0..3 {
        cluster.metadata().restart(Members::One(member), Disk::Same).await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn the_authority_is_replaced_under_load_without_restarting_a_node() -> Result<()> {
    let cluster = Fixture::without_spares(ClusterOptions { metadata_members: 3, ..secure(3) }).await?;
    let (in_use, new) = (certs(&cluster, ""), cluster.dir().join("new-certs"));
    make_certs(&[text(&new), "--nodes=host-0,host-1,host-2"]).await?;
    let both = cluster.dir().join("both.crt");
    fs::write(&both, [fs::read(in_use.join("ca.crt"))?, fs::read(new.join("ca.crt"))?].concat())?;

    Agents::during(&cluster, async |agents| {
        for (step, files) in [&["ca.crt"][..], &["tls.crt", "tls.key"], &["ca.crt"]].into_iter().enumerate() {
            let copy = |path: PathBuf| {
                fs::copy(if step == 0 { both.clone() } else { new.join(&path) }, in_use.join(path))
            };
            let paths =
                HOLDERS.iter().flat_map(|holder| files.iter().map(move |it| Path::new(holder).join(it)));
            reloaded_after(&cluster, async || Ok(paths.into_iter().try_for_each(|it| copy(it).map(drop))?))
                .await?;
            restart_etcd(&cluster).await?;
            agents.advance().await?;
        }
        Ok(())
    })
    .await?;

    // It takes new connections to etcd, which now knows only the new authority, and to another node.
    cluster.clients[0].publish("smol", "1", model()).await?;
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_revoked_node_is_shut_out_under_load_and_comes_back_with_a_new_certificate() -> Result<()> {
    let cluster = Fixture::without_spares(secure(4)).await?;
    let (authority, stolen) = (certs(&cluster, ""), tempfile::tempdir()?);
    for file in ["ca.crt", "tls.crt", "tls.key"] {
        fs::copy(certs(&cluster, "nodes/host-3").join(file), stolen.path().join(file))?;
    }
    let (backup, endpoints) = (stolen.path().join("backup"), cluster.metadata().endpoints().join(","));
    let steal = [
        "metadata",
        "backup",
        text(&backup),
        "--etcd-endpoints",
        &endpoints,
        "--etcd-certs",
        text(stolen.path()),
    ];
    assert!(tensorkeel(&steal).output().await?.status.success());
    fs::remove_file(&backup)?;

    Agents::during(&cluster, async |agents| {
        // What only a revoked node holds is lost, as if it had died.
        agents.toggle(3);
        cluster.command(0, &["drain", "host-3"]).await?;
        let revoke =
            async || make_certs(&[text(&authority), "--revoke", text(&stolen.path().join("tls.crt"))]).await;
        reloaded_after(&cluster, revoke).await?;

        let hurried = cluster.clients[3].with_timeout(std::time::Duration::from_secs(1)).cache("model@1")?;
        assert!(hurried.open("late").await.is_err());
        let refusal = async || Ok(cluster.status(3).await?.refusal.is_some_and(|it| it.contains("revoked")));
        eventually("it knows why", refusal).await?;
        assert!(!tensorkeel(&steal).output().await?.status.success());
        agents.advance().await?;

        make_certs(&[text(&authority), "--nodes=host-3"]).await?;
        cluster.command(0, &["drain", "host-3", "--undo"]).await?;
        eventually("it is let in", async || Ok(hurried.open("late").await.is_ok())).await?;
        agents.toggle(3);
        Ok(())
    })
    .await
    .map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_revoked_owner_loses_its_shard_and_no_acknowledged_append() -> Result<()> {
    let cluster = Fixture::without_spares(secure(4)).await?;
    let name = cluster.name_owned_by(3, "agent").await?;
    let writer = Writer::start(&cluster.caches[0], &name).await?;
    writer.advances().await?;

    let (authority, revoked) = (certs(&cluster, ""), certs(&cluster, "nodes/host-3/tls.crt"));
    make_certs(&[text(&authority), "--revoke", text(&revoked)]).await?;

    eventually("another owns it", async || Ok(cluster.owner_of(NAMESPACE, &name).await? != 3)).await?;
    writer.advances().await?;
    let acknowledged = writer.finish().await?;
    assert_eq!(numbers(&cluster.caches[1].read(&name).await?), acknowledged);
    Ok(())
}

/// The status with which a server that `dir`'s authority vouches for answers.
fn get(address: &str, dir: &Path, path: &str, authorization: &str) -> Result<u16> {
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(Credentials::load(dir)?.authorities());
    #[allow(deprecated, reason = "ring is the only provider")]
    let config = ClientConfig::builder().with_root_certificates(roots).with_no_client_auth();
    let connection = ClientConnection::new(Arc::new(config), MEMBER_NAME.try_into()?)?;
    status(StreamOwned::new(connection, TcpStream::connect(address)?), path, authorization)
}

fn status(mut stream: impl Read + Write, path: &str, authorization: &str) -> Result<u16> {
    let mut head = [0; "HTTP/1.1 200".len()];
    let request = format!("GET {path} HTTP/1.1\r\nhost: localhost\r\nauthorization: {authorization}\r\n\r\n");
    stream.write_all(request.as_bytes()).and_then(|()| stream.read_exact(&mut head))?;
    Ok(str::from_utf8(&head)?.strip_prefix("HTTP/1.1 ").context("it is not HTTP")?.parse()?)
}

#[tokio::test]
async fn the_http_port_can_require_tls_and_a_token_and_follows_both() -> Result<()> {
    let (dir, other) = (tempfile::tempdir()?, tempfile::tempdir()?);
    let ([ours, theirs], token) = ([&dir, &other].map(|it| it.path().join("node")), dir.path().join("token"));
    make_certs(&[text(dir.path())]).await?;
    make_certs(&[text(other.path())]).await?;
    fs::write(&token, "0123456789abcdef\n")?;
    let node_args =
        vec![format!("--http-certs={}", text(&ours)), format!("--http-token-file={}", text(&token))];
    let cluster =
        Fixture::with(ClusterOptions { http: Some("127.0.0.1:0".into()), node_args, ..options(1) }).await?;
    let url = cluster.status(0).await?.url.context("it has no address")?;
    let address = url.strip_prefix("https://").context("it is not HTTPS")?;

    assert!(status(TcpStream::connect(address)?, "/healthz", "").is_err());
    assert_eq!([get(address, &ours, "/healthz", "")?, get(address, &ours, "/readyz", "")?], [200, 200]);
    for path in ["/", "/metrics", "/api/v1/overview"] {
        for (authorization, expected) in [
            ("", 401),
            ("Bearer 0123456789abcde", 401),
            ("Bearer 0123456789abcdef", 200),
            ("Basic bWU6MDEyMzQ1Njc4OWFiY2RlZg==", 200),
        ] {
            assert_eq!(get(address, &ours, path, authorization)?, expected, "{path} {authorization}");
        }
    }

    fs::write(&token, "")?;
    eventually("it has looked", async || Ok(cluster.log(0)?.contains("cannot reload"))).await?;
    assert_eq!(get(address, &ours, "/", "Bearer ")?, 401);
    fs::write(&token, "fedcba9876543210")?;
    for file in ["tls.crt", "tls.key"] {
        fs::copy(theirs.join(file), ours.join(file))?;
    }
    let is_served = async || Ok(get(address, &theirs, "/", "Bearer fedcba9876543210").ok() == Some(200));
    eventually("both are in use", is_served).await?;
    assert_eq!(get(address, &theirs, "/", "Bearer 0123456789abcdef")?, 401);
    Ok(())
}

#[tokio::test]
async fn files_that_are_refused_for_peers_are_not_reported_as_in_use_because_of_the_http_port() -> Result<()>
{
    let (etcd, dir, other) =
        (Metadata::start(&options(1)).await?, tempfile::tempdir()?, tempfile::tempdir()?);
    let [own, lost, socket, log] = ["node", "nodes/lost", "node.sock", "log"].map(|it| dir.path().join(it));
    make_certs(&[text(dir.path())]).await?;
    make_certs(&[text(dir.path()), "--nodes=lost"]).await?;
    make_certs(&[text(other.path())]).await?;
    let _node = tensorkeel(&["node", "--listen=127.0.0.1:0", "--memory=16MiB", "--http=127.0.0.1:0"])
        .args(["--data-dir", text(&dir.path().join("data")), "--socket", text(&socket)])
        .args(["--certs", text(&own), "--http-certs", text(&own), "--etcd-endpoints", &etcd.endpoints()[0]])
        .stderr(fs::File::create(&log)?)
        .spawn()?;
    let count = |words| anyhow::Ok(fs::read_to_string(&log)?.matches(words).count());
    eventually("it has joined", async || Ok(count("joined")? > 0)).await?;

    for file in ["tls.crt", "tls.key"] {
        fs::copy(other.path().join("node").join(file), own.join(file))?;
    }
    make_certs(&[text(dir.path()), "--revoke", text(&lost.join("tls.crt"))]).await?;
    eventually("it has looked", async || Ok(count("cannot reload")? > 0)).await?;
    // Files are read twice a second.
    tokio::time::sleep(std::time::Duration::from_secs(1)).await;

    assert_eq!(count("reloaded")?, 0);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_whose_own_certificate_cannot_be_loaded_still_follows_revocations() -> Result<()> {
    let cluster = Fixture::without_spares(secure(3)).await?;
    let asker = cluster.clients[1].with_timeout(std::time::Duration::from_secs(3));
    eventually("it is answered", async || Ok(asker.remains("host-0").await.is_ok())).await?;
    let (authority, revoked) = (certs(&cluster, ""), certs(&cluster, "nodes/host-1/tls.crt"));

    fs::write(certs(&cluster, "nodes/host-0/tls.crt"), "")?;
    // Only that node is told, so that nobody else shuts the holder out.
    let authority = tensorkeel_trust::Authority::open(&authority)?;
    authority.revoke(&revoked)?;
    authority.give_revocations(&certs(&cluster, "nodes/host-0"))?;

    eventually("it is refused", async || Ok(asker.remains("host-0").await.is_err())).await
}

#[tokio::test(flavor = "multi_thread")]
async fn other_users_can_read_nothing_that_a_node_has_written() -> Result<()> {
    use std::os::unix::fs::MetadataExt;
    let cluster = Fixture::without_spares(secure(3)).await?;
    cluster.clients[0].publish("smol", "1", model()).await?;
    let mut open = vec![cluster.data_dir(0)?];
    eventually("it has a watermark", async || Ok(open[0].join("watermark").exists())).await?;

    while let Some(dir) = open.pop() {
        for path in fs::read_dir(dir)?.flatten().map(|it| it.path()) {
            match fs::metadata(&path).ok().filter(|it| it.mode() & 0o055 != 0) {
                Some(it) if it.is_dir() => open.push(path),
                Some(it) => assert_eq!(it.len(), 0, "{}", path.display()),
                None => {}
            }
        }
    }
    Ok(())
}
