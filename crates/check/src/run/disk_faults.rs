//! Episodes that need cache disks: races with a read-back, harm to the files, and stops of the whole cluster.

use std::collections::HashSet;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::{join_all, try_join_all};
use rand::Rng;
use rand::rngs::SmallRng;
use tensorkeel_cluster::Disk;
use tokio::time::{Instant, sleep, timeout};

use super::arena::Ballast;
use super::cache_files::{self, Image};
use super::caller::{Change, Handle};
use super::contents::{self, Size};
use super::scenario::Disks;
use super::stage::{HOSTS, Stage};
use super::{operator, tokens};
use crate::Promise;
use crate::record::{BlockNo, FaultKind, Host};

/// A story is skipped if its blocks have not reached the disks by then. Nothing promises that they do.
const WRITE_OUT: Duration = Duration::from_secs(3);
/// Drives that still leave blocks out after this long are no excuse.
const CATCH_UP: Duration = Duration::from_secs(30);
const APPENDS: u32 = 3;
const BLOCKS_AN_APPEND: u32 = 6;

/// A new session of several chunks.
struct Written {
    handle: Handle,
    blocks: Vec<BlockNo>,
}

/// Frees, truncates, moves and forks sessions while they are written out, or while they are read back.
pub(super) async fn race(stage: &Stage, hosts: &[Host], rng: &mut SmallRng) -> Result<()> {
    let [home, reader, meddler] = [0, 1, 2].map(|place| stage.on(hosts[place]));
    // One failure must not end the others: an append that is dropped may land, and is not recorded.
    let sessions = join_all((0..8).map(|_| Written::on(stage, home.host))).await;
    let sessions = Vec::from_iter(sessions.into_iter().flatten());
    if rng.random_ratio(3, 4) {
        written_out(stage, home.host).await;
        let _fault = stage.inject(FaultKind::FullMemory, &[home.host]);
        let _ballast = Ballast::fill(home).await;
        home.cache().free(&Ballast::session(home.host)).await.ok();
    }
    for (index, Written { handle, .. }) in sessions.iter().enumerate() {
        let (session, child) = (handle.session, stage.new_session());
        let (lead, cut) = (Duration::from_micros(rng.random_range(0..3000)), rng.random_range(0..12));
        let meddle = async {
            sleep(lead).await;
            match index % 4 {
                0 => meddler.free(session).await,
                1 => {
                    let change = Change { at: cut, truncate: true, blocks: stage.new_blocks(2) };
                    meddler.change(&meddler.open(session).await?, &change).await
                }
                2 => meddler.move_to(session, meddler.host).await,
                _ => {
                    let child = meddler.fork(session, child, Some(cut)).await?;
                    meddler.free(session).await?;
                    reader.read(child.session).await.map(drop)
                }
            }
        };
        drop(tokio::join!(reader.read(session), home.resolve(handle, u32::MAX), meddle));
        for session in [session, child] {
            stage.on(hosts[3]).read(session).await.ok();
            meddler.free(session).await.ok();
        }
    }
    Ok(())
}

/// Kills a session's home, and asks the disks of the others for it.
pub(super) async fn lose_the_home(stage: &Stage, hosts: &[Host]) -> Result<()> {
    let unwritten = async || left_out(stage, hosts[0]).await;
    let before = unwritten().await;
    let Ok(written) = Written::on(stage, hosts[0]).await else { return Ok(()) };
    let is_safe = written_out(stage, hosts[0]).await && unwritten().await == before && are_sound(stage).await;

    let _fault = stage.inject(FaultKind::Kill, &hosts[..1]);
    stage.cluster.kill(hosts[0]).await?;
    if is_safe {
        written.demand(stage, hosts[1], "its home").await;
    }
    stage.cluster.restart(hosts[0], Disk::Same).await
}

/// Frees a session while a host that has some of it on disk is away. Once that host is back, it must erase it.
pub(super) async fn free_while_away(stage: &Stage, hosts: &[Host], rng: &mut SmallRng) -> Result<()> {
    let Ok(written) = Written::on(stage, hosts[0]).await else { return Ok(()) };
    written_out(stage, hosts[0]).await;
    let (away, session, marks) = (hosts[0], written.handle.session, written.marks(stage));
    let fault = stage.inject(FaultKind::Kill, &[away]);
    stage.cluster.kill(away).await?;
    let had_some = !cache_files::marks(stage.cluster.data_dir(away)?).await?.is_disjoint(&marks);
    let free = async || Ok(stage.on(hosts[1]).free(session).await?);
    stage.eventually(Promise::Progress, format!("{} to be freed", session.name()), free).await;
    if rng.random_ratio(1, 3) {
        stop_and_start(stage, async || Ok(())).await?;
    } else {
        stage.cluster.restart(away, Disk::Same).await?;
    }
    drop(fault);

    stage.on(away).read(session).await.ok();
    stage.on(away).find(&[session.key(0), session.key(1)], None).await.ok();
    let is_erased = async || {
        sleep(Duration::from_millis(500)).await;
        let left = cache_files::marks(stage.cluster.data_dir(away)?).await?.intersection(&marks).count();
        ensure!(left == 0, "{left} of its blocks are still there");
        Ok(())
    };
    let what = format!("host-{away} to erase {}, which was freed while it was away", session.name());
    if had_some {
        stage.eventually(Promise::NoLeak, what, is_erased).await;
    }
    Ok(())
}

/// Flips bits in a host's files, under the node or between two of its lives.
pub(super) async fn rot(stage: &Stage, host: Host, rng: &mut SmallRng) -> Result<()> {
    let (cluster, restarts) = (&stage.cluster, rng.random());
    let _fault = stage.inject(FaultKind::CorruptCache, &[host]);
    let _down = stage.inject(if restarts { FaultKind::Kill } else { FaultKind::Pause }, &[host]);
    if restarts {
        cluster.kill(host).await?
    } else {
        cluster.pause(host)?
    }
    cache_files::flip_bits(&cluster.data_dir(host)?, rng)?;
    if restarts { cluster.restart(host, Disk::Same).await } else { cluster.resume(host).await }
}

/// Makes a host's reads fail for a while. It then gets a new drive.
pub(super) async fn fail_reads(stage: &Stage, host: Host, rng: &mut SmallRng) -> Result<()> {
    let fault = stage.inject(FaultKind::FailingCache, &[host]);
    cache_files::cut_short(&stage.cluster.data_dir(host)?, rng)?;
    fault.during(sleep(Duration::from_millis(rng.random_range(500..2500)))).await;
    let _down = stage.inject(FaultKind::Kill, &[host]);
    stage.cluster.restart(host, Disk::Same).await
}

/// Starts a host with another's files, under their own name or under that of its own.
pub(super) async fn swap_drive(stage: &Stage, hosts: &[Host], rng: &mut SmallRng) -> Result<()> {
    let (cluster, image) = (&stage.cluster, Image::take(&stage.cluster.data_dir(hosts[1])?)?);
    let _faults = [FaultKind::ForeignCache, FaultKind::Kill].map(|kind| stage.inject(kind, &hosts[..1]));
    cluster.kill(hosts[0]).await?;
    image.restore(&cluster.data_dir(hosts[0])?, rng.random())?;
    cluster.restart(hosts[0], Disk::Same).await
}

/// Stops the whole cluster under load and starts it. Sessions and keys must still be found.
///
/// Sometimes a session is then freed, every node is killed, and all start with the files of that stop.
pub(super) async fn stop_all(stage: &Stage, hosts: &[Host], rng: &mut SmallRng) -> Result<()> {
    let (cluster, here, there) = (&stage.cluster, stage.on(hosts[0]), stage.on(hosts[1]));
    cluster.wait_ready().await?;
    // Drives that are behind may leave new blocks out. So it writes until they have taken all, or for too long.
    let until = Instant::now() + CATCH_UP;
    let (written, keys, versions) = loop {
        let before = left_out(stage, here.host).await;
        let Ok(written) = Written::on(stage, here.host).await else { return Ok(()) };
        let chain = stage.new_chain();
        let keys = Vec::from_iter((0..4).map(|position| contents::put_key(chain, position)));
        let versions = here.put(None, &keys, stage.new_blocks(4)).await;
        let is_taken = left_out(stage, here.host).await == before;
        if is_taken || Instant::now() >= until || !are_sound(stage).await {
            break (written, keys, versions);
        }
        here.free(written.handle.session).await.ok();
        written_out(stage, here.host).await;
    };
    let (is_safe, loses_power) = (are_sound(stage).await, rng.random());

    let mut images = Vec::new();
    stop_and_start(stage, async || {
        for host in (0..HOSTS).filter(|_| loses_power) {
            images.push(Image::take(&cluster.data_dir(host)?)?);
        }
        Ok(())
    })
    .await?;
    if is_safe {
        written.demand(stage, there.host, "a stop of the cluster").await;
    }
    if is_safe && let Ok(versions) = &versions {
        let found = async || {
            let view = there.find(&keys, Some(versions)).await?;
            ensure!(view.blocks.len() == keys.len(), "it has {:?}", view.pinned);
            Ok(())
        };
        stage
            .eventually(Promise::NoMiss, format!("keys {keys:?} to outlast a stop of the cluster"), found)
            .await;
    }

    there.free(written.handle.session).await.ok();
    if loses_power {
        let restores = rng.random::<bool>();
        operator::kill_together(stage, hosts, async || {
            let mut images = images.iter().enumerate().filter(|_| restores);
            images.try_for_each(|(host, image)| image.restore(&cluster.data_dir(host)?, false))
        })
        .await?;
        for &host in hosts {
            stage.on(host).read(written.handle.session).await.ok();
        }
    }
    Ok(())
}

async fn stop_and_start(stage: &Stage, meanwhile: impl AsyncFnOnce() -> Result<()>) -> Result<()> {
    tokens::catch_up(stage).await?;
    let _fault = stage.inject(FaultKind::StopAll, &Vec::from_iter(0..HOSTS));
    stage.cluster.stop().await?;
    meanwhile().await?;
    stage.cluster.start_again().await
}

/// How many bytes `host` has left off the drives.
async fn left_out(stage: &Stage, host: Host) -> Option<u64> {
    stage.on(host).client().status().await.map(|it| it.disk.unwritten_bytes).ok()
}

/// Whether `host` has come to a moment at which it had nothing left to write.
async fn written_out(stage: &Stage, host: Host) -> bool {
    let emptied = async {
        while !stage.on(host).client().status().await.is_ok_and(|it| it.disk.queued_bytes == 0) {
            sleep(Duration::from_millis(2)).await;
        }
    };
    timeout(WRITE_OUT, emptied).await.is_ok()
}

/// Whether the disks have room and time for a new session, and all take writes.
async fn are_sound(stage: &Stage) -> bool {
    let statuses = try_join_all((0..HOSTS).map(async |host| stage.on(host).client().status().await)).await;
    stage.disks == Some(Disks::Large)
        && statuses.is_ok_and(|all| all.iter().all(|it| it.disk.failed_drives == 0))
}

impl Written {
    async fn on(stage: &Stage, host: Host) -> Result<Self> {
        let (caller, mut blocks) = (stage.on(host), Vec::new());
        let handle = caller.open(stage.new_session()).await?;
        for _ in 0..APPENDS {
            let new = stage.new_blocks_of(Size::Mixed, BLOCKS_AN_APPEND);
            caller
                .change(&handle, &Change { at: blocks.len() as u32, truncate: false, blocks: new.clone() })
                .await?;
            blocks.extend(new);
        }
        Ok(Self { handle, blocks })
    }

    fn marks(&self, stage: &Stage) -> HashSet<u64> {
        let session = self.handle.session;
        (0..)
            .zip(&self.blocks)
            .map(|(at, &block)| contents::mark(session.key(at), block, stage.scale))
            .collect()
    }

    async fn demand(&self, stage: &Stage, host: Host, outlasts: &str) {
        let whole = async || {
            let view = stage.on(host).read(self.handle.session).await?;
            ensure!(view.blocks == self.blocks, "it has {:?}", view.pinned);
            Ok(())
        };
        let what = format!("{} to outlast {outlasts} on the disks", self.handle.session.name());
        stage.eventually(Promise::NoMiss, what, whole).await;
    }
}
