//! Reads small records that lie side by side in one operation. Those that were written together are often wanted together.

use crate::drive::Drive;
use crate::layout::{Extent, HEADER_BYTES, PAGE, pages_around};
use crate::{Contents, RecordId, Urgency};

/// A larger record is worth an operation of its own, and is then not copied.
const MAX_RECORD_BYTES: u64 = 32 << 10;
/// Two operations would read about this much that neither record needs.
const MAX_GAP_BYTES: u64 = 2 * PAGE;

impl Drive {
    /// Those of `ids` that lie in a row with the first, if any do, and are intact. [`Self::read`] deals with all others.
    pub(crate) fn read_neighbours(&self, ids: &[RecordId], urgency: Urgency) -> Vec<(RecordId, Contents)> {
        let (mut index, mut small) = (self.index.lock(), Vec::new());
        for &id in ids {
            if index.get(id).is_some_and(|all| all.len() == 1 && all[0].space_bytes() <= MAX_RECORD_BYTES) {
                small.extend(index.pin(id).map(|all| (id, all[0])));
            }
        }
        drop(index);
        small.sort_unstable_by_key(|(_, extent)| extent.offset);
        let mut runs = small.chunk_by(|(_, one), (_, next)| next.offset <= one.space().end + MAX_GAP_BYTES);
        let run = runs.find(|run| run.len() > 1 && run.iter().any(|(id, _)| *id == ids[0]));
        let found = run.map(|run| self.read_run(run, urgency)).unwrap_or_default();
        let mut index = self.index.lock();
        small.iter().for_each(|(_, extent)| index.unpin(&[*extent]));
        found
    }

    fn read_run(&self, run: &[(RecordId, Extent)], urgency: Urgency) -> Vec<(RecordId, Contents)> {
        let pages = pages_around(run[0].1.offset..run[run.len() - 1].1.space().end);
        let mut all = self.device.pool.take(pages.end - pages.start);
        let _turn = (urgency == Urgency::Turn).then(|| self.device.begin_turn());
        if self.device.read(pages.start, &mut all, urgency).is_err() {
            return Vec::new();
        }
        let intact = |&(id, extent): &(RecordId, Extent)| {
            let piece = &all[(extent.offset - pages.start) as usize..][..extent.bytes as usize];
            self.is_piece_of(id, extent, piece).then(|| {
                let (label, contents) = piece[HEADER_BYTES as usize..].split_at(extent.label_bytes.into());
                let mut buffer = self.device.pool.take(contents.len() as u64);
                buffer.copy_from_slice(contents);
                (id, Contents { buffer, range: 0..contents.len(), label: label.into() })
            })
        };
        run.iter().filter_map(intact).collect()
    }
}
