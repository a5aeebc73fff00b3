//! What a node writes to its log and a command to its terminal, and what that can do to either.

use std::io::{self, Read, Write};
use std::net::TcpStream;

use anyhow::Context;
use rustix::process::{Pid, Signal, kill_process};
use tensorkeel_client::Client;
use tensorkeel_cluster::Metadata;

use super::*;
use crate::command::BINARY;
use crate::fixture::eventually;

/// `body` after its length in `width` bytes, as TLS has it.
fn sized(width: usize, body: &[u8]) -> Vec<u8> {
    [&body.len().to_be_bytes()[size_of::<usize>() - width..], body].concat()
}

#[tokio::test]
async fn a_stranger_s_words_do_not_reach_the_log() -> Result<()> {
    let cluster = Fixture::with(secure(1)).await?;
    let address = cluster.clients[0].map().await?.members.remove(0).address;
    let server_name = sized(2, &sized(2, &[&[0], &sized(2, &b"graffiti ".repeat(100))[..]].concat()));
    let extensions = sized(2, &[&[0, 0], &server_name[..]].concat());
    let hello = [&[3, 3][..], &[0; 33], &sized(2, &[0x13, 1]), &[1, 0], &extensions].concat();
    let record = [&[0x16, 3, 1][..], &sized(2, &[&[1], &sized(3, &hello)[..]].concat())].concat();

    let mut stranger = TcpStream::connect(address)?;
    stranger.write_all(&record)?;
    stranger.read_exact(&mut [0])?;

    eventually("it is turned away", async || Ok(cluster.log(0)?.contains("turned a caller away"))).await?;
    assert!(!cluster.log(0)?.contains("graffiti"));
    Ok(())
}

#[tokio::test]
async fn a_node_whose_log_nobody_reads_serves_and_ends() -> Result<()> {
    let (etcd, dir) = (Metadata::start(&options(1)).await?, tempfile::tempdir()?);
    let (socket, (_unread, mut log)) = (dir.path().join("node.sock"), io::pipe()?);
    rustix::io::ioctl_fionbio(&log, true)?;
    while log.write(&[b' '; 4096]).is_ok() {}
    rustix::io::ioctl_fionbio(&log, false)?;

    let mut node = tensorkeel(&["node", "--listen=127.0.0.1:0", "--memory=16MiB", "--initial-hosts=1"])
        .args(["--data-dir", text(dir.path()), "--socket", text(&socket)])
        .args(["--etcd-endpoints", &etcd.endpoints()[0]])
        .stderr(log)
        .spawn()?;

    let append = async || {
        let session = Client::connect(&socket).await?.cache("model")?.open("agent").await?;
        session.append(blocks(0..1, 100)).await
    };
    eventually("it serves", async || Ok(append().await.is_ok())).await?;
    let pid = node.id().and_then(|id| Pid::from_raw(id as i32)).context("it runs")?;
    eventually("it ends", async || {
        kill_process(pid, Signal::TERM)?;
        Ok(node.try_wait()?.is_some())
    })
    .await
}

#[tokio::test]
async fn a_session_s_name_cannot_control_the_operator_s_terminal() -> Result<()> {
    let (cluster, name) = (Fixture::start(1).await?, "a\x1b]52;c;eA==\x07\r\u{9b}2K\nforged");
    cluster.caches[0].open(name).await?.append(blocks(0..1, 100)).await?;

    for args in [&["sessions"][..], &["explain", "session", "--namespace", crate::fixture::NAMESPACE, name]] {
        let mut command = tokio::process::Command::new(BINARY);
        let output = command.args(args).env("TENSORKEEL_SOCKET", cluster.socket(0)?).output().await?;
        let shown = String::from_utf8([output.stdout, output.stderr].concat())?;

        assert!(
            shown.contains("forged") && !shown.contains(|it: char| it.is_control() && it != '\n'),
            "{shown:?}"
        );
        assert!(args != ["sessions"] || !shown.contains("\nforged"), "{shown:?}");
    }
    Ok(())
}

/// Stands in for a hung disk under standard error, whatever descriptor it is written through.
const HUNG_WRITE: &str = r"
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t write(int fd, const void *bytes, size_t len) {
    struct stat file, log;
    while (!fstat(fd, &file) && !fstat(2, &log) && file.st_ino == log.st_ino && file.st_dev == log.st_dev) pause();
    return syscall(SYS_write, fd, bytes, len);
}";

#[tokio::test]
async fn a_node_whose_log_file_hangs_serves() -> Result<()> {
    let (etcd, dir) = (Metadata::start(&options(1)).await?, tempfile::tempdir()?);
    let [socket, library, log] = ["node.sock", "hung.so", "log"].map(|name| dir.path().join(name));
    compile_library(HUNG_WRITE, &library)?;

    let _node = tensorkeel(&["node", "--listen=127.0.0.1:0", "--memory=16MiB", "--initial-hosts=1"])
        .args(["--data-dir", text(dir.path()), "--socket", text(&socket)])
        .args(["--etcd-endpoints", &etcd.endpoints()[0]])
        .env("LD_PRELOAD", &library)
        .stderr(std::fs::File::create(&log)?)
        .spawn()?;

    let append = async || {
        let session = Client::connect(&socket).await?.cache("model")?.open("agent").await?;
        session.append(blocks(0..1, 100)).await
    };
    eventually("it serves", async || Ok(append().await.is_ok())).await?;
    assert_eq!(log.metadata()?.len(), 0);
    Ok(())
}

#[tokio::test]
async fn a_node_that_fails_ends_although_nobody_reads_its_error_in_json() -> Result<()> {
    let (dir, (_unread, mut log)) = (tempfile::tempdir()?, io::pipe()?);
    rustix::io::ioctl_fionbio(&log, true)?;
    while log.write(&[b' '; 4096]).is_ok() {}
    rustix::io::ioctl_fionbio(&log, false)?;

    let mut node =
        tensorkeel(&["node", "--listen=127.0.0.1:0", "--memory=16MiB", "--data-dir=/dev/null/none"])
            .args(["--socket", text(&dir.path().join("node.sock")), "--etcd-endpoints=127.0.0.1:1"])
            .stdout(log.try_clone()?)
            .stderr(log)
            .spawn()?;

    eventually("it ends", async || Ok(node.try_wait()?.is_some_and(|status| !status.success()))).await
}
