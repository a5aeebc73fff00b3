//! An engine in a process of its own, to be paused and killed while it holds views and writes blocks.

use std::path::Path;
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use rustix::process::{Pid, Signal, kill_process, set_parent_process_death_signal};
use tensorkeel_client::{Blocks, Cache, Client};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, BufReader};
use tokio::process::{Child, Command};

use super::contents;
use crate::record::{BlockNo, NAMESPACE};

/// The session that such engines use. It is in no record, since they die without reporting their calls.
pub(super) const SESSION: &str = "engine";
const BLOCKS: u32 = 4;
const BLOCK_BYTES: usize = 96 << 10;

/// Takes a view, says so, and keeps writing until its input ends. Fails if that view, or a later one, is wrong.
pub async fn engine(socket: &Path) -> Result<()> {
    // A paused process cannot notice that its input has ended.
    set_parent_process_death_signal(Some(Signal::KILL))?;
    let Ok(client) = Client::connect(socket).await else { return Ok(()) };
    let cache = client.with_timeout(Duration::from_secs(2)).cache(NAMESPACE)?;
    let identify = |view: &Blocks| contents::identify(cache.namespace(), view).map_err(|what| anyhow!(what));
    let mut round = std::process::id().wrapping_mul(1 << 12);
    let Ok(held) = turn(&cache, round).await else { return Ok(()) };
    let first = identify(&held)?;
    println!("holding");

    let (mut input, mut ignored) = (tokio::io::stdin(), Vec::new());
    let write = async {
        loop {
            round = round.wrapping_add(1);
            match turn(&cache, round).await {
                Ok(view) => drop(identify(&view)?),
                Err(_) => tokio::time::sleep(Duration::from_millis(10)).await,
            }
        }
    };
    tokio::select! {
        _ = input.read_to_end(&mut ignored) => ensure!(identify(&held)? == first, "the view shows other blocks"),
        wrong = write => return wrong,
    }
    Ok(())
}

async fn turn(cache: &Cache, round: u32) -> tensorkeel_client::Result<Blocks> {
    let session = cache.open(SESSION).await?;
    let block = |position| contents::sized_block(u64::MAX - u64::from(position), BlockNo(round), BLOCK_BYTES);
    session.replace_from(0, (0..BLOCKS).map(block).collect()).await?;
    session.resolve().await
}

/// The process that runs [`engine`]. Dropping this kills it.
pub(super) struct EngineProcess(Child);

impl EngineProcess {
    /// Returns once it holds a view, or has given up.
    pub(super) async fn start(binary: &Path, socket: &Path) -> Result<Self> {
        let mut command = Command::new(binary);
        command.args(["check", "--engine"]).arg(socket).kill_on_drop(true);
        // The kernel hangs up on a group with a paused member when the shell that started it leaves.
        command.process_group(0);
        let mut child =
            command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn()?;
        BufReader::new(child.stdout.as_mut().context("it has no output")?)
            .read_line(&mut String::new())
            .await?;
        Ok(Self(child))
    }

    pub(super) fn signal(&self, signal: Signal) -> Result<()> {
        let pid = self.0.id().and_then(|id| Pid::from_raw(id as i32)).context("it has been collected")?;
        Ok(kill_process(pid, signal)?)
    }

    /// Has it compare its views and end.
    pub(super) async fn finish(self) -> Result<()> {
        let output = self.0.wait_with_output().await?;
        ensure!(output.status.success(), "{}: {}", output.status, String::from_utf8_lossy(&output.stderr));
        Ok(())
    }
}
