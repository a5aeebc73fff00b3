//! Replacing the authority, and the warning that certificates are about to expire. Renewing them is in `security`.

use std::fs;
use std::path::Path;

use futures::future::try_join_all;
use tensorkeel_cluster::{ClusterOptions, Disk};
use tensorkeel_trust::Credentials;

use super::*;

const HOLDERS: [&str; 5] = ["etcd", "operator", "nodes/host-0", "nodes/host-1", "nodes/host-2"];

/// Restarts every process in turn. A session takes a turn after each node, and must miss nothing.
async fn make_a_round(cluster: &Fixture, len: &mut u32) -> Result<()> {
    for member in 0..3 {
        cluster.metadata().restart(Members::One(member), Disk::Same).await?;
    }
    for host in 0..3 {
        cluster.terminate(host).await?;
        cluster.restart(host, Disk::Same).await?;
        cluster.wait_ready().await?;
        let session = cluster.caches[host].open("agent").await?;
        assert_eq!(numbers(&session.resolve().await?), Vec::from_iter(0..*len));
        session.append(blocks(*len..*len + 1, BLOCK_BYTES)).await?;
        *len += 1;
    }
    until_whole_on_two_disks(cluster, "1").await
}

fn replace(files: &[&str], from: &Path, to: &Path) -> Result<()> {
    let paths = HOLDERS.iter().flat_map(|holder| files.iter().map(move |file| Path::new(holder).join(file)));
    Ok(paths.into_iter().try_for_each(|path| fs::copy(from.join(&path), to.join(&path)).map(drop))?)
}

#[tokio::test(flavor = "multi_thread")]
async fn the_authority_is_replaced_in_three_rounds_without_a_miss() -> Result<()> {
    let cluster = Fixture::with(ClusterOptions { secure: true, metadata_members: 3, ..options(3) }).await?;
    let (in_use, new) = (cluster.dir().join("certs"), cluster.dir().join("new-certs"));
    let (leaked, mut len) = (tempfile::tempdir()?, 0);
    for file in ["tls.crt", "tls.key"] {
        fs::copy(in_use.join("operator").join(file), leaked.path().join(file))?;
    }
    publish(&cluster, "1").await?;
    succeed(&cluster, &["certs", &new.to_string_lossy(), "--nodes=host-0,host-1,host-2"]).await?;

    let both = [fs::read(in_use.join("ca.crt"))?, fs::read(new.join("ca.crt"))?].concat();
    HOLDERS.iter().try_for_each(|holder| fs::write(in_use.join(holder).join("ca.crt"), &both))?;
    make_a_round(&cluster, &mut len).await?;
    replace(&["tls.crt", "tls.key"], &new, &in_use)?;
    make_a_round(&cluster, &mut len).await?;

    fs::write(leaked.path().join("ca.crt"), both)?;
    let (file, certs) = (leaked.path().join("stolen"), format!("--etcd-certs={}", leaked.path().display()));
    let steal = ["metadata", "backup", &file.to_string_lossy(), &certs];
    succeed(&cluster, &steal).await?;
    replace(&["ca.crt"], &new, &in_use)?;
    make_a_round(&cluster, &mut len).await?;
    assert!(!run(&cluster, &steal).await?.status.success());
    Ok(())
}

#[tokio::test]
async fn the_doctor_warns_a_month_before_a_certificate_expires() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let (path, node) = (dir.path().to_string_lossy(), format!("--certs={}/node", dir.path().display()));
    for (life, verdict) in [("31days", "ok"), ("29days", "warning"), ("0s", "failure")] {
        report(tensorkeel(&["certs", &path, "--valid-for", life]).output().await?)?;

        let output = tensorkeel(&["doctor", &node, "--etcd-endpoints=127.0.0.1:1"]).output().await?;

        let finding = &serde_json::from_slice::<Value>(&output.stdout)?["findings"][0];
        assert_eq!((&finding["check"], &finding["verdict"]), (&"security".into(), &verdict.into()), "{life}");
    }
    Ok(())
}

#[tokio::test]
async fn the_doctor_fails_a_node_that_could_not_use_its_token_or_its_saved_weights() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let fails = async || {
        let path = dir.path().display();
        let [data, socket, token] =
            [("data-dir", "data"), ("socket", "node.sock"), ("http-token-file", "token")]
                .map(|(flag, name)| format!("--{flag}={path}/{name}"));
        let arguments =
            ["doctor", &data, &socket, &token, "--http=127.0.0.1:0", "--etcd-endpoints=127.0.0.1:1"];
        let output = tensorkeel(&arguments).output().await?;
        anyhow::Ok(String::from_utf8(output.stdout)?.contains(r#""check":"files","verdict":"failure""#))
    };

    assert!(fails().await?, "there is no token");
    fs::write(dir.path().join("token"), "short")?;
    assert!(fails().await?, "the token is short");
    fs::write(dir.path().join("token"), "long-enough-to-be-a-token")?;
    assert!(!fails().await?);
    fs::create_dir_all(dir.path().join("data/weights-99"))?;
    assert!(fails().await?, "the weights have a later format");
    Ok(())
}

#[tokio::test]
async fn the_doctor_fails_a_node_whose_ports_clash_or_whose_socket_is_a_directory() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let fails = async |check: &str, more: &[&str]| {
        let data = format!("--data-dir={}/data", dir.path().display());
        let output =
            tensorkeel(&["doctor", &data, "--etcd-endpoints=127.0.0.1:1"]).args(more).output().await?;
        anyhow::Ok(
            String::from_utf8(output.stdout)?.contains(&format!(r#""check":"{check}","verdict":"failure""#)),
        )
    };
    let [socket, folder] = ["/node.sock", ""].map(|it| format!("--socket={}{it}", dir.path().display()));
    // If another test takes the port meanwhile, the doctor fails it all the same.
    let address = std::net::TcpListener::bind("127.0.0.1:0")?.local_addr()?;

    assert!(fails("port", &[&socket, &format!("--listen={address}"), &format!("--http={address}")]).await?);
    assert!(fails("files", &[&folder]).await? && !fails("files", &[&socket]).await?);
    Ok(())
}

#[tokio::test]
async fn the_doctor_fails_a_node_whose_data_directory_is_locked() -> Result<()> {
    // Some file systems give the kernel's list of locks another device than they give programs.
    let dir = tempfile::tempdir_in("/dev/shm")?;
    let is_refused = async || {
        let [data, socket] = [("data-dir", ""), ("socket", "/node.sock")]
            .map(|(flag, name)| format!("--{flag}={}{name}", dir.path().display()));
        let output = tensorkeel(&["doctor", &data, &socket, "--etcd-endpoints=127.0.0.1:1"]).output().await?;
        let report = String::from_utf8(output.stdout)?;
        anyhow::Ok(report.contains(r#""check":"files","verdict":"failure""#) && report.contains("has locked"))
    };
    let lock = fs::File::create(dir.path().join("lock"))?;
    assert!(!is_refused().await?, "a node that has ended leaves the file");

    lock.lock()?;

    if fs::read_to_string("/proc/locks").unwrap_or_default().is_empty() {
        eprintln!("skipped: this kernel lists no locks");
        return Ok(());
    }
    // The list may skip an entry while other locks come and go.
    eventually("it is refused", is_refused).await
}

#[tokio::test]
async fn the_doctor_fails_a_node_whose_files_are_of_the_wrong_kind() -> Result<()> {
    type Spoil = fn(&std::path::Path) -> std::io::Result<()>;
    let cases: [(&str, Spoil, bool); 9] = [
        ("socket", |_| Ok(()), false),
        ("data", |_| Ok(()), true),
        ("data/lock", |_| Ok(()), true),
        ("socket", |dir| std::os::unix::fs::symlink("not/mounted", dir.join("socket")), true),
        ("socket", |dir| std::fs::write(dir.join("socket"), ""), true),
        ("socket", |dir| std::fs::write(dir.join("socket.pub"), ""), true),
        ("socket", |dir| std::os::unix::fs::symlink("not/mounted", dir.join("data")), true),
        ("socket", |dir| std::fs::create_dir_all(dir.join("data/lock")), true),
        ("socket", |dir| std::fs::create_dir_all(dir.join("data/watermark")), true),
    ];
    for (case, (socket, spoil, fails)) in cases.into_iter().enumerate() {
        let dir = tempfile::tempdir()?;
        spoil(dir.path())?;
        let mut doctor = tensorkeel(&["doctor", "--etcd-endpoints=127.0.0.1:1"]);
        doctor.arg("--data-dir").arg(dir.path().join("data")).arg("--socket").arg(dir.path().join(socket));

        let report = String::from_utf8(doctor.output().await?.stdout)?;

        let has_failed = |check| report.contains(&format!(r#""check":"{check}","verdict":"failure""#));
        assert_eq!(has_failed("files") || has_failed("data"), fails, "{case}: {report}");
    }
    Ok(())
}

#[tokio::test]
async fn the_doctor_fails_a_node_whose_socket_is_another_s() -> Result<()> {
    let cluster = Fixture::start(2).await?;
    for (name, fails) in [("--name=host-1", false), ("--name=other", true)] {
        let report = String::from_utf8(run(&cluster, &["doctor", name]).await?.stdout)?;
        assert_eq!(report.contains(r#""check":"socket","verdict":"failure""#), fails, "{report}");
    }
    Ok(())
}

#[tokio::test]
async fn revocations_that_run_at_once_are_all_on_every_list() -> Result<()> {
    let (dir, names) = (tempfile::tempdir()?, ["a", "b", "c", "d", "e", "f"]);
    let certs = async |flag: String| {
        let output = tensorkeel(&["certs", &dir.path().to_string_lossy(), &flag]).output().await?;
        anyhow::ensure!(output.status.success(), "{output:?}");
        Ok(())
    };
    let holders = names.map(|name| dir.path().join("nodes").join(name));
    certs(format!("--nodes={}", names.join(","))).await?;

    try_join_all(holders.iter().map(|it| certs(format!("--revoke={}/tls.crt", it.display())))).await?;

    for holder in ["etcd", "operator"] {
        assert_eq!(Credentials::load(&dir.path().join(holder))?.revoked(), names.len());
    }
    Ok(())
}
