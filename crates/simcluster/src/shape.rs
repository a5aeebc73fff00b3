//! What a simulated cluster is made of.

use std::collections::BTreeMap;

/// What a simulated cluster is made of.
#[derive(Debug, Clone)]
pub struct Shape {
    /// How many hosts it starts with.
    pub hosts: usize,
    /// The size of each arena.
    pub memory_bytes: u64,
    /// How many drives each host has for the cache.
    pub drives: usize,
    /// The size of each host's cache, on all its drives together.
    pub disk_bytes: u64,
    /// The hosts that have another size, each with that.
    pub other_disk_bytes: BTreeMap<usize, u64>,
    /// Hosts are dealt to this many racks in turn. Zero sets none.
    pub racks: usize,
    /// More flags of `tensorkeel node`.
    pub node_args: Vec<String>,
}

impl Shape {
    /// Hosts that keep the cache in memory alone.
    pub fn in_memory(hosts: usize) -> Self {
        Self {
            hosts,
            memory_bytes: 8 << 20,
            drives: 0,
            disk_bytes: 128 << 20,
            other_disk_bytes: BTreeMap::new(),
            racks: 0,
            node_args: Vec::new(),
        }
    }

    /// Hosts with one drive each.
    pub fn with_drives(hosts: usize) -> Self {
        Self { drives: 1, ..Self::in_memory(hosts) }
    }

    /// The same, where a chunk has 64 of the small [blocks](crate::blocks), as it has of real ones of 512 KiB.
    pub fn small_chunks(self) -> Self {
        self.arg("--chunk-size=256KiB")
    }

    /// The same, with one more flag for every node.
    pub fn arg(mut self, flag: &str) -> Self {
        self.node_args.push(flag.into());
        self
    }
}
