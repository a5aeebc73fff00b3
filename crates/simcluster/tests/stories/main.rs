//! Fault stories of whole clusters, in virtual time.

#![cfg(all(target_os = "linux", target_arch = "x86_64"))]

mod drives;
mod idle;
mod simulator;
