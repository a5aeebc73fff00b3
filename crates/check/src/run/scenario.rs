//! The kinds of run: how much memory there is for the load, and what disks.

use std::str::FromStr;

use tensorkeel_cluster::ClusterOptions;

/// How the nodes' memory compares with what the load keeps.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Memory {
    /// The load needs several times as much, so any block may be missed.
    Tight,
    /// It needs three quarters of four nodes. Hosts leave only by plan, and no block may be missed.
    Snug,
    /// There is room for everything, so a miss needs a dead or silent holder as its excuse.
    Roomy,
}

/// What the nodes' cache disks are like.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Disks {
    /// Several times their memory.
    Large,
    /// Smaller than their memory, and so always full.
    Full,
    /// Slower than the load.
    Slow,
}

impl Memory {
    pub(super) fn bytes(self) -> u64 {
        match self {
            Self::Tight => 12 << 20,
            Self::Snug => 32 << 20,
            Self::Roomy => 128 << 20,
        }
    }
}

impl Disks {
    pub(super) fn fit(self, shape: ClusterOptions, scale: u32) -> ClusterOptions {
        let (disk_bytes, disk_bytes_per_s) = match self {
            Self::Large => (64 << 20, None),
            Self::Full => (8 << 20, None),
            Self::Slow => (64 << 20, Some(2_000_000)),
        };
        ClusterOptions { disk_bytes: disk_bytes * u64::from(scale), disk_bytes_per_s, ..shape }
    }
}

impl FromStr for Memory {
    type Err = &'static str;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        match name {
            "tight" => Ok(Self::Tight),
            "snug" => Ok(Self::Snug),
            "roomy" => Ok(Self::Roomy),
            _ => Err("it is tight, snug or roomy"),
        }
    }
}

impl FromStr for Disks {
    type Err = &'static str;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        match name {
            "large" => Ok(Self::Large),
            "full" => Ok(Self::Full),
            "slow" => Ok(Self::Slow),
            _ => Err("they are large, full or slow"),
        }
    }
}
