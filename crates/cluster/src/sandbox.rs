//! A directory and a process group that cannot outlive their owner.
//!
//! A killed process runs no destructors, so a small shell, the reaper, waits outside the group. When its
//! owner dies it kills the group, paused members included, and removes the files. Two things wake it. Its
//! input ends, unless a fork of the owner still holds the pipe. And it gets a parent-death signal, which
//! the kernel sends when the *thread* that started it ends, so it is started by a thread of its own.

use std::io::{self, Read};
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::mpsc;
use std::thread::JoinHandle;

use parking_lot::Mutex;
use rustix::fs::OFlags;
use rustix::process::{Pid, Signal};
use tempfile::TempDir;

use crate::error::cannot;
use crate::{ClusterError, ClusterOptions, Result};

/// Leaves room for a socket's own name within the kernel's 107 bytes.
const MAX_SOCKET_DIR_BYTES: usize = 80;

/// Arguments: the group, a link to remove if it points into the sockets' directory, that directory, and
/// the directories to remove. A dying process may still create a file, hence the second try.
const REAPER: &str = r#"
group=$1 link=$2 sockets=$3
shift 3
reap() {
    trap '' TERM INT HUP
    kill -s KILL -- "-$group"
    case $(readlink "$link") in "$sockets"/*) rm -f "$link" ;; esac
    rm -rf -- "$@" || { sleep 1; rm -rf -- "$@"; }
    exit
}
trap 'reap "$@"' TERM INT HUP
echo
read -r _
reap "$@"
"#;

/// Where a cluster's processes and files live.
pub(crate) struct Sandbox {
    dir: PathBuf,
    sockets: PathBuf,
    owner: u32,
    guard: Mutex<Option<Guard>>,
}

struct Guard {
    /// Leads the group and does nothing else, so that the group exists while every other member is dead.
    anchor: Child,
    /// Dropping this ends the keeper, which waits for the reaper to finish.
    alive: mpsc::Sender<()>,
    keeper: JoinHandle<()>,
}

impl Sandbox {
    pub(crate) fn new(options: &ClusterOptions) -> Result<Self> {
        let dir = make_dir(&parent_dir(options)?)?;
        let too_long = dir.path().as_os_str().len() > MAX_SOCKET_DIR_BYTES;
        let short_dir = too_long.then(|| make_dir(Path::new("/tmp"))).transpose()?;
        let sockets = short_dir.as_ref().unwrap_or(&dir).path().to_owned();

        let mut anchor = shell("read -r _", "tensorkeel-anchor").spawn().map_err(cannot("start sh"))?;
        let mut reaper = shell(REAPER, "tensorkeel-reaper");
        reaper
            .arg(anchor.id().to_string())
            .arg(options.socket_link.clone().unwrap_or_default())
            .arg(&sockets);
        reaper.args((!options.keep_files).then(|| dir.path())).args(short_dir.as_ref().map(TempDir::path));
        let (alive, keeper) = keep(reaper).map_err(|error| {
            anchor.wait().ok();
            cannot("start sh")(error)
        })?;

        let _ = short_dir.map(TempDir::keep);
        let guard = Mutex::new(Some(Guard { anchor, alive, keeper }));
        Ok(Self { dir: dir.keep(), sockets, owner: std::process::id(), guard })
    }

    pub(crate) fn dir(&self) -> &Path {
        &self.dir
    }

    pub(crate) fn socket(&self, name: &str) -> PathBuf {
        self.sockets.join(format!("{name}.sock"))
    }

    /// Starts `command` in the group. The caller must wait for the child.
    pub(crate) fn spawn(&self, command: &mut Command) -> io::Result<Child> {
        // Held throughout, so that nothing can join the group after it was killed.
        let guard = self.guard.lock();
        let guard = guard.as_ref().ok_or_else(|| io::Error::other("the cluster has stopped"))?;
        command.process_group(guard.anchor.id() as i32).spawn()
    }

    /// Kills every process, lets `wait` collect them, and removes the files.
    pub(crate) fn close(&self, wait: impl FnOnce()) {
        let Some(mut guard) = self.guard.lock().take() else { return };
        if self.owner != std::process::id() {
            // A fork has a copy of this value, but neither the cluster nor the keeper.
            return std::mem::forget(guard);
        }
        rustix::process::kill_process_group(Pid::from_child(&guard.anchor), Signal::KILL).ok();
        wait();
        drop(guard.alive);
        guard.keeper.join().ok();
        // Last, so that the group's id cannot be reused before the reaper has sent its signal.
        guard.anchor.wait().ok();
    }
}

impl Drop for Sandbox {
    fn drop(&mut self) {
        self.close(|| ());
    }
}

/// Points `link` at `socket`, unless a node is listening there. Returns whether it did.
pub(crate) fn link_socket(link: &Path, socket: &Path) -> io::Result<bool> {
    use std::os::unix::fs::{DirBuilderExt, FileTypeExt};

    match link.symlink_metadata().map(|metadata| metadata.file_type()) {
        Ok(kind) if (kind.is_socket() || kind.is_symlink()) && UnixStream::connect(link).is_err() => {
            std::fs::remove_file(link)?;
        }
        Ok(_) => return Ok(false),
        Err(_) => std::fs::DirBuilder::new().recursive(true).mode(0o700).create(link.with_file_name(""))?,
    }
    std::os::unix::fs::symlink(socket, link).map(|()| true)
}

/// Where the cluster's directory goes. A cache on disk that lay in memory would flatter every measurement.
fn parent_dir(options: &ClusterOptions) -> Result<PathBuf> {
    let wanted = options.dir.clone().unwrap_or_else(std::env::temp_dir);
    let fallback = options.dir.is_none().then(|| PathBuf::from("/var/tmp"));
    let is_fit = |dir: &PathBuf| options.disk_bytes == 0 || is_on_a_drive(dir).unwrap_or(false);
    std::iter::once(wanted.clone()).chain(fallback).find(is_fit).ok_or_else(|| {
        let dir = wanted.display();
        ClusterError::Invalid(format!(
            "a cache on disk needs a drive with direct I/O, and {dir} is not on one"
        ))
    })
}

fn is_on_a_drive(dir: &Path) -> io::Result<bool> {
    std::fs::create_dir_all(dir)?;
    let file = tempfile::tempfile_in(dir)?;
    rustix::fs::fcntl_setfl(&file, OFlags::DIRECT)?;
    // Since Linux 6.6, tmpfs accepts direct I/O too.
    Ok(rustix::fs::fstatfs(&file)?.f_type != libc::TMPFS_MAGIC as rustix::fs::FsWord)
}

fn make_dir(parent: &Path) -> Result<TempDir> {
    std::fs::create_dir_all(parent)
        .and_then(|()| tempfile::Builder::new().prefix("tensorkeel-").tempdir_in(parent))
        .map_err(cannot(format!("make a directory in {}", parent.display())))
}

/// A shell in a group of its own, where a signal for its owner's group does not reach it.
fn shell(script: &str, name: &str) -> Command {
    let mut command = Command::new("/bin/sh");
    command.args(["-c", script, name]).process_group(0);
    command.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null());
    command
}

/// Starts the reaper from a thread that lives until the returned sender is dropped.
fn keep(mut reaper: Command) -> io::Result<(mpsc::Sender<()>, JoinHandle<()>)> {
    let on_death = || Ok(rustix::process::set_parent_process_death_signal(Some(Signal::TERM))?);
    // SAFETY: the closure makes one system call, and neither allocates nor locks.
    unsafe { reaper.pre_exec(on_death) };

    let (alive, closed) = mpsc::channel();
    let (started, outcome) = mpsc::channel();
    let keeper = std::thread::Builder::new().name("cluster-keeper".into()).spawn(move || {
        let mut child = match reaper.stdout(Stdio::piped()).spawn() {
            Ok(child) => child,
            Err(error) => return drop(started.send(Err(error))),
        };
        // It writes a line once its trap is set.
        started.send(child.stdout.take().expect("it was piped").read_exact(&mut [0])).ok();
        closed.recv().ok();
        rustix::process::kill_process(Pid::from_child(&child), Signal::TERM).ok();
        child.wait().ok();
    })?;
    outcome.recv().map_err(io::Error::other)??;
    Ok((alive, keeper))
}
