//! What the first process can do to the others. All of it takes effect at once.

use std::ffi::c_void;
use std::net::Ipv4Addr;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use crate::cpu::with_kernel;
use crate::drives::Mount;
use crate::kernel::{BOOT, Pid, Time};
use crate::network::Network;
use crate::user::zeroed;
use crate::{DriveFault, Exit, LinkFault, Tap};

const MAIN_STACK_BYTES: usize = 8 << 20;

/// A machine with one address. All share one tree of files, and one monotonic clock.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Host(usize);

/// A process, alive or not.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Process(Pid);

/// A directory that is a drive of its own.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Drive(usize);

/// The seed of this run.
pub fn seed() -> u64 {
    with_kernel(|kernel| kernel.seed)
}

/// The virtual time since the run began.
pub fn elapsed() -> Duration {
    Duration::from_nanos(with_kernel(|kernel| kernel.now) - BOOT)
}

/// Ends the calling process. The standard library's `exit` would run the handlers of the whole program.
pub fn exit(status: i32) -> ! {
    // SAFETY: the call is trapped, and ends only this simulated process.
    unsafe { libc::_exit(status) }
}

/// Ends the faults of all links.
pub fn heal_network() {
    with_kernel(|kernel| kernel.network.faults.clear());
}

/// How many TCP connections have been attempted so far.
pub fn dials() -> u64 {
    with_kernel(|kernel| kernel.network.dials)
}

/// Shows `tap` all that is sent from now on.
pub fn set_tap(tap: impl Tap + 'static) {
    with_kernel(|kernel| kernel.network.tap = Some(Box::new(tap)));
}

impl Host {
    /// Where the first process runs.
    pub const FIRST: Self = Self(0);

    /// Adds a machine.
    pub fn add() -> Self {
        Self(with_kernel(|kernel| kernel.network.add_host()))
    }

    /// Its address.
    pub fn address(self) -> Ipv4Addr {
        Network::address_of(self.0)
    }

    /// Makes `directory`, which is an absolute path, one of its drives.
    pub fn mount(self, directory: &str) -> Drive {
        std::fs::create_dir_all(directory).expect("a drive's directory can be made");
        with_kernel(|kernel| {
            kernel.drives.mounts.push(Mount { directory: directory.into(), host: self.0, fault: None });
            Drive(kernel.drives.mounts.len() - 1)
        })
    }

    /// Starts a process, and the host too if it is off. It has fresh statics, so `main` must capture only plain data.
    pub fn spawn<F: FnOnce() + Send + 'static>(self, name: &str, main: F) -> Process {
        extern "C" fn begin<F: FnOnce()>(main: *mut c_void) -> *mut c_void {
            // SAFETY: it is the box from below, and nobody else has it.
            let main = unsafe { Box::from_raw(main.cast::<F>()) };
            exit(if catch_unwind(AssertUnwindSafe(main)).is_ok() { 0 } else { 101 })
        }
        let pid = with_kernel(|kernel| {
            kernel.network.hosts[self.0].is_on = true;
            let pid = kernel.add_process(name, self.0);
            *kernel.starting.insert(pid)
        });
        let (mut thread, mut attributes) = (0, zeroed());
        // SAFETY: the attributes are initialised before use, and `begin` takes the box over.
        let status = unsafe {
            libc::pthread_attr_init(&mut attributes);
            libc::pthread_attr_setstacksize(&mut attributes, MAIN_STACK_BYTES);
            libc::pthread_create(&mut thread, &attributes, begin::<F>, Box::into_raw(Box::new(main)).cast())
        };
        assert_eq!(status, 0, "cannot start a process");
        Process(pid)
    }

    /// Ends its processes without a word to their peers, and undoes some writes that were not synced.
    pub fn lose_power(self) {
        with_kernel(|kernel| {
            kernel.unplug(self.0);
            for pid in 0..kernel.processes.len() {
                if kernel.processes[pid].host == self.0 {
                    kernel.end_process(pid, Exit::Signal(libc::SIGKILL));
                }
            }
            kernel.drives.lose_power(self.0, kernel.now, &mut kernel.rng);
        });
    }

    /// Puts its wall clock so many seconds ahead, or behind.
    pub fn set_clock(self, offset_s: i64) {
        with_kernel(|kernel| kernel.network.hosts[self.0].clock_offset_s = offset_s);
    }

    /// Has all packets to and from it wait in one queue, which drops none and takes so long for each. Zero ends that.
    pub fn set_packet_time(self, time: Duration) {
        with_kernel(|kernel| kernel.network.hosts[self.0].packet_time = time.as_nanos() as Time);
    }

    /// Sets what is wrong with the way from here to `other`.
    pub fn set_link(self, other: Self, fault: Option<LinkFault>) {
        with_kernel(|kernel| match fault {
            Some(fault) => kernel.network.faults.insert((self.0, other.0), fault),
            None => kernel.network.faults.remove(&(self.0, other.0)),
        });
    }
}

impl Process {
    /// As `SIGKILL` does.
    pub fn kill(self) {
        with_kernel(|kernel| kernel.end_process(self.0, Exit::Signal(libc::SIGKILL)));
    }

    /// Sends `SIGTERM`.
    pub fn terminate(self) {
        with_kernel(|kernel| kernel.signal(self.0, libc::SIGTERM));
    }

    /// As `SIGSTOP` does. Its host still acknowledges packets and accepts connections.
    pub fn pause(self) {
        with_kernel(|kernel| _ = kernel.processes[self.0].held.get_or_insert_default());
    }

    /// As `SIGCONT` does.
    pub fn resume(self) {
        with_kernel(|kernel| {
            for tid in kernel.processes[self.0].held.take().unwrap_or_default() {
                kernel.make_ready(tid, kernel.now);
            }
        });
    }

    /// From now on it keeps losing all its processors, for up to `max_stall` at a time. Zero ends that.
    pub fn starve(self, max_stall: Duration) {
        with_kernel(|kernel| kernel.processes[self.0].max_stall = max_stall.as_nanos() as Time);
    }

    /// How it ended, if it has.
    pub fn exit(self) -> Option<Exit> {
        with_kernel(|kernel| kernel.processes[self.0].exit)
    }

    /// How often one of its threads has been given a processor.
    pub fn wakeups(self) -> u64 {
        with_kernel(|kernel| kernel.processes[self.0].wakeups)
    }
}

impl Drive {
    /// Sets what is wrong with it.
    pub fn set_fault(self, fault: Option<DriveFault>) {
        with_kernel(|kernel| kernel.drives.mounts[self.0].fault = fault);
    }
}
