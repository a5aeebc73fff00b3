//! Memory that is set aside for new blocks, for one engine or for all of its ranks.

use std::cell::RefCell;
use std::rc::Rc;

use tensorkeel_core::engine::Part;
use tensorkeel_core::{BlockInfo, Error, Namespace, Result};
use tensorkeel_memory::Draft;
use tokio::sync::SetOnce;

use super::account::Charge;
use crate::store::{Allowance, Ticket, compute_versions};

/// A draft, with all that it counts against.
pub(crate) struct Reservation {
    pub(super) draft: Draft,
    pub(super) charge: Charge,
    pub(super) allowance: Option<Allowance>,
    /// That of a large put.
    pub(super) ticket: Option<Ticket>,
}

/// A draft into which several ranks write. It lasts for as long as any of them may.
pub(crate) struct SharedDraft {
    reservation: RefCell<Option<Reservation>>,
    pub(super) offsets: Vec<u64>,
    /// Set once any share has been dropped.
    ended: SetOnce<()>,
}

/// One rank's right to write its parts into a draft.
pub(crate) struct Share {
    pub(crate) draft: Rc<SharedDraft>,
    pub(super) part: Part,
}

impl Reservation {
    /// Writes one rank's parts, which `bytes` has one after the other.
    pub(crate) fn copy_in(&mut self, part: Part, mut bytes: &[u8]) {
        for block in self.draft.blocks_mut() {
            let place = part.within(block.len());
            block[place.clone()].copy_from_slice(bytes.split_off(..place.len()).expect("the lengths add up"));
        }
    }

    /// Gives `blocks` the versions of the bytes that lie here.
    pub(crate) async fn name(self, namespace: &Namespace, blocks: &mut [BlockInfo]) -> Result<Self> {
        check_fit(&self.draft, blocks.iter().map(|block| block.len))?;
        Ok(Self { draft: compute_versions(self.draft, namespace, blocks).await?, ..self })
    }
}

impl SharedDraft {
    pub(crate) fn new(reservation: Reservation) -> Rc<Self> {
        let offsets = reservation.draft.offsets().collect();
        Rc::new(Self { reservation: RefCell::new(Some(reservation)), offsets, ended: SetOnce::new() })
    }

    /// Call it once, when every rank has handed its share in, so that nobody writes any more.
    pub(crate) fn take(&self) -> Reservation {
        self.reservation.take().expect("each share is handed in once")
    }

    /// Waits until a rank has given up or died, unless all have handed their shares in before that.
    pub(crate) async fn abandoned(&self) {
        self.ended.wait().await;
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        _ = self.draft.ended.set(());
    }
}

pub(super) fn check_fit(draft: &Draft, lens: impl Iterator<Item = u32>) -> Result<()> {
    match draft.lens().eq(lens) {
        true => Ok(()),
        false => Err(Error::Invalid("the blocks do not have the lengths that were reserved".into())),
    }
}
