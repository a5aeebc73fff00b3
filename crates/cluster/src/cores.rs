//! Sets of processors, so that each host can have its own.

use std::io;

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

/// Some of this machine's processors.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Cores(pub Vec<usize>);

impl Cores {
    /// Those on which this thread may run.
    pub fn allowed() -> io::Result<Self> {
        let allowed = sched_getaffinity(None)?;
        Ok(Self((0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).collect()))
    }

    /// Those of [`Self::allowed`] that none of `hosts` has.
    pub fn beside(hosts: &[Self]) -> io::Result<Self> {
        let mut rest = Self::allowed()?;
        rest.0.retain(|core| hosts.iter().all(|host| !host.0.contains(core)));
        Ok(rest)
    }

    /// Keeps this thread on them, and whatever it starts from now on. It allocates nothing.
    pub fn confine(&self) -> io::Result<()> {
        let mut set = CpuSet::new();
        self.0.iter().for_each(|&core| set.set(core));
        Ok(sched_setaffinity(None, &set)?)
    }
}
