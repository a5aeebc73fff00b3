//! What can be done to a node's memory from outside: filling it, and flipping a bit in it.

use std::fs;
use std::os::unix::fs::FileExt;

use anyhow::{Context, Result};
use tensorkeel_client::{Blocks, Error};

use super::caller::Caller;
use super::contents;
use crate::record::BlockNo;

const BLOCK_LENS: [usize; 6] = [1 << 20, 128 << 10, 16 << 10, 2 << 10, 256, 16];

/// Pinned blocks that leave a node no room. Filling evicts, and overwrites, all that can be evicted.
pub(super) struct Ballast {
    pub(super) bytes: u64,
    _pinned: Option<Blocks>,
}

impl Ballast {
    pub(super) fn session(host: usize) -> String {
        format!("ballast-{host}")
    }

    /// Leaves less than a small block free. Under load, chasing the last bytes would hardly end.
    pub(super) async fn fill(caller: Caller<'_>) -> Result<Self, Error> {
        Self::fill_with(caller, &BLOCK_LENS[..3]).await
    }

    /// A request that cannot fit evicts nothing, so only the smallest blocks reach the last few bytes.
    pub(super) async fn fill_to_the_brim(caller: Caller<'_>) -> Result<Self, Error> {
        Self::fill_with(caller, &BLOCK_LENS).await
    }

    async fn fill_with(caller: Caller<'_>, lens: &[usize]) -> Result<Self, Error> {
        let session = caller.cache().open(&Self::session(caller.host)).await?;
        session.truncate(0).await?;
        let mut ballast = Self { bytes: 0, _pinned: None };
        for &len in lens {
            loop {
                let key = contents::ballast_key(caller.host, session.len());
                match session.append(vec![contents::sized_block(key, BlockNo(0), len)]).await {
                    Err(Error::Full(_)) => break,
                    outcome => outcome?,
                };
                let pinned = session.resolve().await?;
                let is_whole = pinned.missed() == 0;
                ballast = Self {
                    bytes: pinned.iter().map(|it| it.data().len() as u64).sum(),
                    _pinned: Some(pinned),
                };
                if !is_whole {
                    return Ok(ballast);
                }
            }
        }
        Ok(ballast)
    }
}

/// Flips a bit of `pinned` as failing memory would. Engines cannot write there, but a node's parent can.
pub(super) fn corrupt(node: u32, pinned: &[u8]) -> Result<()> {
    let middle = &pinned[pinned.len() / 2];
    let (flipped, address) = (middle ^ 1, std::ptr::from_ref(middle) as u64);
    let ours = mappings("self")?.into_iter().find(|it| (it.start..it.end).contains(&address));
    let ours = ours.context("the view is not mapped")?;
    let offset = address - ours.start + ours.offset;
    let covers = |it: &Mapping| (it.offset..it.offset + it.end - it.start).contains(&offset);
    let theirs =
        mappings(&node.to_string())?.into_iter().find(|it| it.writable && it.file == ours.file && covers(it));
    let theirs = theirs.context("the node does not map its arena")?;
    let memory = fs::File::options().write(true).open(format!("/proc/{node}/mem"))?;
    Ok(memory.write_all_at(&[flipped], theirs.start + offset - theirs.offset)?)
}

struct Mapping {
    start: u64,
    end: u64,
    writable: bool,
    offset: u64,
    /// Its device and inode.
    file: (String, String),
}

fn mappings(process: &str) -> Result<Vec<Mapping>> {
    let parse = |line: &str| {
        let hex = |text| u64::from_str_radix(text, 16).ok();
        let fields: Vec<_> = line.split_whitespace().collect();
        let &[range, access, offset, device, inode] = fields.first_chunk()?;
        let (start, end) = range.split_once('-')?;
        let (writable, file) = (access.contains('w'), (device.into(), inode.into()));
        Some(Mapping { start: hex(start)?, end: hex(end)?, writable, offset: hex(offset)?, file })
    };
    Ok(fs::read_to_string(format!("/proc/{process}/maps"))?.lines().filter_map(parse).collect())
}
