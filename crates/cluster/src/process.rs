//! One named process of a cluster, through all its lives, with its log and its disk.

use std::fs::File;
use std::io::{Read, Seek, SeekFrom};
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions};

use crate::disk::DataDir;
use crate::error::cannot;
use crate::sandbox::Sandbox;
use crate::{ClusterError, Result};

const LOG_TAIL_BYTES: u64 = 4096;

/// A node or an etcd member.
pub(crate) struct Process {
    pub(crate) name: String,
    pub(crate) disk: DataDir,
    log: PathBuf,
    sandbox: Arc<Sandbox>,
    /// Signals are sent under this lock and only to a child that is uncollected, whose id is still its own.
    life: Mutex<Option<Life>>,
}

struct Life {
    child: Child,
    paused: bool,
}

impl Process {
    pub(crate) fn new(sandbox: &Arc<Sandbox>, name: String) -> Self {
        Self {
            disk: DataDir::new(sandbox.dir().join(&name)),
            log: sandbox.dir().join(format!("{name}.log")),
            sandbox: sandbox.clone(),
            life: Mutex::new(None),
            name,
        }
    }

    pub(crate) fn spawn(&self, mut command: Command) -> Result<()> {
        let mut life = self.life.lock();
        if life.is_some() {
            return Err(ClusterError::Invalid(format!("{} is already running", self.name)));
        }
        let child = File::options().create(true).append(true).open(&self.log).and_then(|log| {
            self.sandbox.spawn(command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log))
        });
        let action = format!("start {} from {}", self.name, command.get_program().display());
        *life = Some(Life { child: child.map_err(cannot(action))?, paused: false });
        Ok(())
    }

    /// Has it wait for a core when it is woken, for nodes that outnumber the cores. Otherwise a message often puts
    /// its sender off the core just before that would have gone to sleep. A refusal costs only speed.
    pub(crate) fn never_preempt(&self) {
        // SAFETY: all zeros are valid parameters, and they outlive the call.
        let set = |pid| unsafe { libc::sched_setscheduler(pid, libc::SCHED_BATCH, &std::mem::zeroed()) };
        self.with_life(|life| set(life.child.id() as libc::pid_t)).ok();
    }

    pub(crate) fn pid(&self) -> Result<u32> {
        self.with_life(|life| life.child.id())
    }

    /// It was started, and not killed since. It may be paused, or have crashed.
    pub(crate) fn is_started(&self) -> bool {
        self.life.lock().is_some()
    }

    /// It was started, and neither killed nor paused since. It may have crashed.
    pub(crate) fn should_answer(&self) -> bool {
        self.life.lock().as_ref().is_some_and(|life| !life.paused)
    }

    /// Returns once every thread has stopped.
    pub(crate) fn pause(&self) -> Result<()> {
        self.with_life(|life| {
            let pid = Pid::from_child(&life.child);
            rustix::process::kill_process(pid, Signal::STOP)?;
            life.paused = true;
            let stopped = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
            rustix::io::retry_on_intr(|| rustix::process::waitid(WaitId::Pid(pid), stopped)).map(drop)
        })?
        .map_err(cannot(format!("pause {}", self.name)))
    }

    /// Does nothing to a process that is not paused.
    pub(crate) fn resume(&self) {
        self.with_life(|life| {
            life.paused = false;
            rustix::process::kill_process(Pid::from_child(&life.child), Signal::CONT)
        })
        .ok();
    }

    /// Returns once the process is gone and its sockets are closed.
    pub(crate) async fn kill(&self) {
        let Some(pid) = self.life.lock().as_ref().map(|life| life.child.id()) else { return };
        loop {
            {
                let mut life = self.life.lock();
                let Some(Life { child, .. }) = life.as_mut().filter(|life| life.child.id() == pid) else {
                    return;
                };
                if child.kill().is_err() || !matches!(child.try_wait(), Ok(None)) {
                    return *life = None;
                }
            }
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    }

    /// Asks the process to stop, and returns once it has. Fails unless it ended well.
    pub(crate) async fn terminate(&self) -> Result<()> {
        self.with_life(|life| rustix::process::kill_process(Pid::from_child(&life.child), Signal::TERM))?
            .map_err(cannot(format!("stop {}", self.name)))?;
        loop {
            {
                let mut life = self.life.lock();
                let Some(Life { child, .. }) = life.as_mut() else { return Ok(()) };
                if let Some(status) = child.try_wait().map_err(cannot("look at a child process"))? {
                    *life = None;
                    return if status.success() {
                        Ok(())
                    } else {
                        Err(self.failure(format!("ended with {status}")))
                    };
                }
            }
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    }

    /// As [`Self::terminate`], but also fails if the process is still there after `timeout`.
    pub(crate) async fn terminate_within(&self, timeout: Duration) -> Result<()> {
        let late = |_| self.failure(format!("did not stop within {timeout:?}"));
        tokio::time::timeout(timeout, self.terminate()).await.map_err(late)?
    }

    /// Collects a process that the sandbox has killed.
    pub(crate) fn collect(&self) {
        if let Some(mut life) = self.life.lock().take() {
            life.child.wait().ok();
        }
    }

    /// Copies the disk as a power cut would leave it, pausing the process meanwhile.
    pub(crate) async fn snapshot(&self) -> Result<()> {
        let running = self.should_answer();
        if running {
            self.pause()?;
        }
        let copied = self.disk.snapshot().await;
        if running {
            self.resume();
        }
        copied
    }

    /// Repeats `probe` until it succeeds. Fails at once, with the log, if the process exits.
    pub(crate) async fn wait_until<T, F>(&self, timeout: Duration, probe: impl Fn() -> F) -> Result<T>
    where
        F: Future<Output = Result<T, String>>,
    {
        let start = Instant::now();
        loop {
            self.pid()?;
            let reason = match probe().await {
                Ok(value) => return Ok(value),
                Err(reason) => reason,
            };
            if start.elapsed() > timeout {
                return Err(self.failure(format!("did not come up within {timeout:?} ({reason})")));
            }
            // Prompt for three nodes, without a thousand pollers slowing down what they wait for.
            let pause = (start.elapsed() / 8).clamp(Duration::from_millis(5), Duration::from_millis(500));
            tokio::time::sleep(pause).await;
        }
    }

    pub(crate) fn log_tail(&self) -> String {
        let mut tail = Vec::new();
        if let Ok(mut log) = File::open(&self.log) {
            // Fails for a shorter log, which is then read whole.
            log.seek(SeekFrom::End(-(LOG_TAIL_BYTES as i64))).ok();
            log.take(LOG_TAIL_BYTES).read_to_end(&mut tail).ok();
        }
        String::from_utf8_lossy(&tail).trim_end().to_owned()
    }

    fn with_life<T>(&self, act: impl FnOnce(&mut Life) -> T) -> Result<T> {
        let mut life = self.life.lock();
        let life =
            life.as_mut().ok_or_else(|| ClusterError::Invalid(format!("{} is not running", self.name)))?;
        match life.child.try_wait().map_err(cannot("look at a child process"))? {
            Some(status) => Err(self.failure(format!("ended with {status}"))),
            None => Ok(act(life)),
        }
    }

    fn failure(&self, what: String) -> ClusterError {
        ClusterError::Process { name: self.name.clone(), what, log: self.log_tail() }
    }
}
