//! A seeded Linux in virtual time, under which unchanged Rust code runs as many processes on many hosts.
//!
//! [`run`] starts this program again, and has the real kernel hand every system call back to it. From then on threads
//! are fibers of one real thread, and clocks, futexes, sockets and random bytes come from here. Files are real, in a
//! temporary directory, behind simulated drives. Each process has its own heap and its own copy of every `static`.
//!
//! One seed and one build give one trace. No packet leaves the process. The crate knows nothing of the product.
//!
//! Computing takes no time, and threads change only at system calls. So it cannot show a data race or a lack of
//! processors, except as the stalls of [`Process::starve`]. A call that it lacks ends the run with that call's number.

#![cfg(all(target_os = "linux", target_arch = "x86_64"))]

mod control;
mod cpu;
mod descriptors;
mod drives;
mod files;
mod heap;
mod kernel;
mod launch;
mod network;
mod sockets;
mod syscalls;
mod user;

pub use control::{Drive, Host, Process, dials, elapsed, exit, heal_network, seed, set_tap};
pub use drives::DriveFault;
pub use kernel::Exit;
pub use launch::{Run, run};
pub use network::{LinkFault, Tap};
