//! The Reed-Solomon code of the fragments, over GF(2^8) with the polynomial 0x11d.
//!
//! Parity `j` is the sum of each data fragment `i` times 2^(i j), as in ISA-L. That is stored, so it never changes.
//! The first parity is the XOR, and none depends on how many there are: a chunk gains one without being cut anew.
//! Each byte depends only on those at its offset, so the starts of fragments restore the start of another.

use rusty_erasure::{Coder, DecodePlan, Matrix};
use tensorkeel_protocol::disk::{Fragment, Layout};

/// The library takes so many bytes at once, and what is left one by one.
const STEP_BYTES: usize = 64;
/// Those few then take longer than a copy of runs of this size.
const SHORT_RUN_BYTES: usize = 1 << 10;

/// How one fragment follows from certain others.
pub(super) struct Recovery {
    coder: Coder,
    plan: DecodePlan,
}

impl Recovery {
    /// For the fragment at `lost` in the family of those that are `present`. `None` if they are too few.
    pub(super) fn new(present: &[Fragment], lost: usize) -> Option<Self> {
        let first = present.first()?;
        let coder = coder(first.needed(), Layout::MAX_PARITY.into());
        let are_present = Vec::from_iter(first.family().map(|it| present.contains(&it)));
        Some(Self { plan: coder.decode_plan(&are_present, &[lost]).ok()?, coder })
    }

    /// Fills `lost` with a range of that fragment. `present` has the same range of each of the others.
    pub(super) fn fill<'a>(&self, lost: &mut [u8], present: impl Iterator<Item = (Fragment, &'a [u8])>) {
        let mut by_index = vec![None; self.coder.k() + self.coder.p()];
        present.for_each(|(fragment, bytes)| by_index[fragment.index()] = Some(bytes));
        self.coder.recover_with(&self.plan, &by_index, &mut [lost]).expect("the plan is for these fragments");
    }
}

/// `count` parity fragments. Each of `data` is a fragment of `fragment_bytes`, as parts that are not empty.
pub(super) fn encode(data: &[Vec<&[u8]>], fragment_bytes: usize, count: usize) -> Vec<Vec<u8>> {
    if count == 0 {
        return Vec::new();
    }
    let parts: usize = data.iter().map(Vec::len).sum();
    if fragment_bytes >= parts * SHORT_RUN_BYTES {
        return encode_runs(data, fragment_bytes, count);
    }
    let padded_bytes = fragment_bytes.next_multiple_of(STEP_BYTES);
    let mut joined = Vec::with_capacity(data.len() * padded_bytes);
    for parts in data {
        parts.iter().for_each(|part| joined.extend_from_slice(part));
        joined.resize(joined.len() + padded_bytes - fragment_bytes, 0);
    }
    let data = Vec::from_iter(joined.chunks(padded_bytes).map(|it| vec![it]));
    let mut parity = encode_runs(&data, padded_bytes, count);
    parity.iter_mut().for_each(|it| it.truncate(fragment_bytes));
    parity
}

/// The same without a copy. It calls the library for each *run*, in which no part of any fragment ends.
fn encode_runs(data: &[Vec<&[u8]>], fragment_bytes: usize, count: usize) -> Vec<Vec<u8>> {
    let coder = coder(data.len(), count);
    let mut parity = Vec::from_iter((0..count).map(|_| vec![0; fragment_bytes]));
    let mut cursors = Vec::from_iter(data.iter().map(|parts| (&[][..], parts.iter())));
    let mut at = 0;
    while at < fragment_bytes {
        for (part, later) in cursors.iter_mut().filter(|(part, _)| part.is_empty()) {
            *part = later.next().expect("all fragments have one length");
        }
        let len = cursors.iter().fold(fragment_bytes, |len, (part, _)| len.min(part.len()));
        let sources = Vec::from_iter(cursors.iter_mut().filter_map(|(part, _)| part.split_off(..len)));
        let mut targets = Vec::from_iter(parity.iter_mut().map(|it| &mut it[at..at + len]));
        coder.encode(&sources, &mut targets).expect("the coder is for so many fragments");
        at += len;
    }
    parity
}

fn coder(data: usize, parity: usize) -> Coder {
    Matrix::reed_solomon(data, parity).and_then(rusty_erasure::coder).expect("every layout has a code")
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Longer than the library's widest step, and no multiple of any.
    const BYTES: usize = 331;

    fn fragments(layout: Layout) -> Vec<Vec<u8>> {
        let fragment =
            |index: usize| (0..BYTES).map(|at| ((at + 3) * (2 * index + 37) + at / 7) as u8).collect();
        let data: Vec<Vec<u8>> = (0..layout.data()).map(fragment).collect();
        let parts = Vec::from_iter(data.iter().zip(1..).map(|(it, n)| it.chunks(97 + 13 * n).collect()));
        [data.clone(), encode(&parts, BYTES, layout.parity())].concat()
    }

    #[test]
    fn the_stored_code_is_the_xor_and_then_powers_of_two_however_much_parity_there_is() {
        let double = |byte: u8, _| byte << 1 ^ if byte < 0x80 { 0 } else { 0x1d };
        for (data, parity) in (1..=12).flat_map(|data| (0..=4).map(move |parity| (data, parity))) {
            let all = fragments(Layout::new(data, parity).unwrap());
            let (data, parity) = all.split_at(data.into());
            for (power, fragment) in parity.iter().enumerate() {
                let by_horner =
                    |at| data.iter().rfold(0, |sum, it: &Vec<u8>| (0..power).fold(sum, double) ^ it[at]);
                assert_eq!(*fragment, Vec::from_iter((0..BYTES).map(by_horner)));
            }
        }
    }

    #[test]
    fn any_four_fragments_of_any_layout_follow_from_the_others() {
        for layout in (1..=12).map(|data| Layout::new(data, 4).unwrap()) {
            let all = fragments(layout);
            for lost in (0_u32..1 << all.len()).filter(|lost| lost.count_ones() == 4) {
                let (lost, present): (Vec<_>, Vec<_>) =
                    layout.fragments().partition(|it| lost >> it.index() & 1 == 1);
                for index in lost.into_iter().map(Fragment::index) {
                    let (recovery, mut bytes) = (Recovery::new(&present, index).unwrap(), [0; BYTES]);
                    recovery.fill(&mut bytes, present.iter().map(|it| (*it, &all[it.index()][..])));
                    assert_eq!(bytes[..], all[index], "{index} from {present:?}");
                }
            }
        }
    }
}
