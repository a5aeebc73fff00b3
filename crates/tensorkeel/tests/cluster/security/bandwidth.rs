//! The listener of `tensorkeel bandwidth`, which asks for no certificate.

use std::process::Stdio;

use anyhow::Context;
use tensorkeel_core::{ClusterId, Incarnation, NodeId, NodeKey, PROTOCOL_VERSION, frame};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};

use super::*;

/// A libibverbs with one device, which has no port.
fn stand_in() -> String {
    let zeros = "free_device_list close_device query_port dealloc_pd dereg_mr create_comp_channel destroy_comp_channel \
                 create_cq destroy_cq get_cq_event ack_cq_events create_qp modify_qp destroy_qp wc_status_str";
    let objects = ["open_device", "alloc_pd", "reg_mr_iova2"]
        .map(|name| format!("void *ibv_{name}() {{ return object; }}\n"));
    let zeros = zeros.split(' ').map(|name| format!("long ibv_{name}() {{ return 0; }}\n"));
    let head = "static char device[1024], object[4096];
                static void *devices[] = {device, 0};
                void *ibv_get_device_list(int *count) { *count = 1; return devices; }
                long ibv_query_device(void *it, long *attributes) { attributes[10] = 1L << 40; return 0; }
                long _ibv_query_gid_table() { return 0; }\n";
    [head.to_owned()].into_iter().chain(objects).chain(zeros).collect()
}

#[tokio::test]
async fn the_listener_of_bandwidth_relays_nothing() -> Result<()> {
    let (dir, target) = (tempfile::tempdir()?, TcpListener::bind("127.0.0.1:0").await?);
    compile_library(&stand_in(), &dir.path().join("libibverbs.so.1"))?;
    let mut listener = tensorkeel(&["bandwidth", "--listen=127.0.0.1:0"])
        .env("LD_LIBRARY_PATH", dir.path())
        .stderr(Stdio::piped())
        .spawn()?;
    let mut log = BufReader::new(listener.stderr.take().context("it is piped")?).lines();
    let line = log.next_line().await?.unwrap_or_default();
    let port =
        line.split("127.0.0.1:").nth(1).and_then(|it| it.split(|it: char| !it.is_ascii_digit()).next());
    let port: u16 = port.with_context(|| line.clone())?.parse()?;
    let node = |key| NodeId { key: NodeKey(key), incarnation: Incarnation(1) };
    let ask_for_relay = async |callee| {
        let (mut hello, mut answer) = (Vec::new(), Vec::new());
        let to_itself = (ClusterId(0), node(7), target.local_addr()?.to_string(), callee, (2u8, node(7)));
        frame::encode(&(b"keel", PROTOCOL_VERSION.to_le_bytes(), to_itself), &mut hello);
        let mut socket = TcpStream::connect(("127.0.0.1", port)).await?;
        socket.write_all(&hello).await?;
        tokio::select! {
            _ = target.accept() => anyhow::bail!("the listener has connected for the stranger"),
            _ = socket.read_to_end(&mut answer) => Ok(String::from_utf8_lossy(&answer).into_owned()),
        }
    };

    // A refusal may name the callee.
    let mut answer = ask_for_relay(node(0)).await?;
    if let Some(key) = answer.split("the callee is ").nth(1).and_then(|rest| rest.split('#').next()) {
        answer = ask_for_relay(node(u64::from_str_radix(key, 16)?)).await?;
    }

    assert!(answer.ends_with("serves only streams"), "{answer}");
    Ok(())
}
