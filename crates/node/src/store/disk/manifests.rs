//! Reads which blocks some chunks have, without reading the chunks.
//!
//! That is nearly always at the start of the first fragment. If not, or if that is lacking, it is put together
//! from the starts of all the fragments.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use tensorkeel_core::{BlockInfo, ChunkRef, NodeId};
use tensorkeel_protocol::disk::{Fragment, FragmentId, Locations};
use tokio::time::timeout;

use super::encoding::{Bytes, Decoder, ENTRY_BYTES, MAX_HEADER_BYTES, blocks_in, slice};
use super::exchange::Exchange;
use crate::store::incoming::describes;

/// It fits in one page with the record's own header.
const LEAST_READ_BYTES: u32 = 3600;
const USUAL_KEY_BYTES: u32 = 32;
const FRAGMENTS_IN_A_REQUEST: usize = 32;
const REQUESTS_AT_ONCE: usize = 16;
/// For the first fragment, which the others can stand in for.
const FIRST_TIMEOUT: Duration = Duration::from_millis(500);
/// For all of them. The chunk is then missed, so it is no less than a read of its bytes is given.
const LAST_TIMEOUT: Duration = Duration::from_secs(2);

/// The blocks of each of `chunks` that can be restored from its `locations`.
pub(super) async fn read(
    exchange: &Exchange,
    chunks: &[ChunkRef],
    locations: &[Locations],
) -> Vec<Option<Arc<[BlockInfo]>>> {
    let mut found: Vec<Option<Arc<[BlockInfo]>>> = vec![None; chunks.len()];
    for is_thorough in [false, true] {
        let mut by_holder = BTreeMap::<NodeId, Vec<_>>::new();
        for (place, chunk) in chunks.iter().enumerate().filter(|(place, _)| found[*place].is_none()) {
            let usable = locations[place].usable().filter(|(_, it)| is_thorough || it.index() == 0);
            for (holder, fragment) in usable {
                by_holder.entry(holder).or_default().push((place, FragmentId { chunk: chunk.id, fragment }));
            }
        }
        let len =
            |place: usize| if is_thorough { MAX_HEADER_BYTES } else { usual_header_bytes(chunks[place]) };
        let limit = if is_thorough { LAST_TIMEOUT } else { FIRST_TIMEOUT };
        for (place, starts) in read_starts(exchange, by_holder, len, limit).await {
            let blocks = match is_thorough {
                true => Decoder::new(starts).map(|(blocks, _)| blocks),
                false => blocks_in(slice(&starts[0].1)),
            };
            found[place] = blocks.filter(|blocks| describes(blocks, chunks[place])).map(Arc::from);
        }
    }
    found
}

fn usual_header_bytes(chunk: ChunkRef) -> u32 {
    // Nothing says how many blocks follow a part.
    let blocks = if chunk.cut.is_part() { u32::MAX } else { chunk.blocks.saturating_add(1) };
    blocks.saturating_mul(ENTRY_BYTES + USUAL_KEY_BYTES).clamp(LEAST_READ_BYTES, MAX_HEADER_BYTES)
}

/// It waits for no further holder once each chunk has enough.
async fn read_starts(
    exchange: &Exchange,
    by_holder: BTreeMap<NodeId, Vec<(usize, FragmentId)>>,
    len: impl Fn(usize) -> u32,
    limit: Duration,
) -> BTreeMap<usize, Vec<(Fragment, Bytes)>> {
    let mut lacking = BTreeSet::from_iter(by_holder.values().flatten().map(|(place, _)| *place));
    let requests = by_holder
        .iter()
        .flat_map(|(holder, all)| all.chunks(FRAGMENTS_IN_A_REQUEST).map(|it| (*holder, it.to_vec())));
    let answers =
        stream::iter(Vec::from_iter(requests)).map(async |(holder, asked): (_, Vec<(usize, FragmentId)>)| {
            let len = asked.iter().map(|(place, _)| len(*place)).fold(0, u32::max);
            let read = exchange.read_starts(holder, asked.iter().map(|(_, id)| *id).collect(), len);
            asked.into_iter().zip(timeout(limit, read).await.ok().and_then(Result::ok).unwrap_or_default())
        });
    let (mut answers, mut starts) =
        (answers.buffer_unordered(REQUESTS_AT_ONCE), BTreeMap::<_, Vec<_>>::new());
    while !lacking.is_empty()
        && let Some(answer) = answers.next().await
    {
        for ((place, id), bytes) in answer.filter_map(|(asked, bytes)| Some((asked, bytes?))) {
            let read = starts.entry(place).or_default();
            if read.iter().all(|(fragment, _)| *fragment != id.fragment) {
                read.push((id.fragment, bytes));
            }
            if read.len() >= id.fragment.needed() {
                lacking.remove(&place);
            }
        }
    }
    starts
}
