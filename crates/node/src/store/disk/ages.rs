//! Estimates how long tenants' fragments here have been idle, for their quotas.

use tensorkeel_core::Namespace;
use tensorkeel_protocol::disk::{Standing, Stored, layout_of};
use tensorkeel_protocol::shares::{Figures, age_of};

use super::Disks;

const SAMPLE: usize = 256;
/// A sample's share of strays is hardly ever off by more than this fraction of the whole.
const ERROR_DIVISOR: u128 = 8;

impl Disks {
    /// Fills in the [`Figures::disk_ages()`] of the tenants with these roots.
    ///
    /// It leaves out strays. Each of them is erased once its place has a fragment, which counts there.
    pub(crate) fn sort_by_age(&self, tenants: Vec<(&Namespace, &mut Figures)>) {
        let (roots, now) = (Vec::from_iter(tenants.iter().map(|it| it.0)), self.groups.clock.now());
        let samples = self.holder.look(|inventory| inventory.sample(now, &roots, SAMPLE));
        for ((_, figures), mut sample) in tenants.into_iter().zip(samples).filter(|it| !it.1.is_empty()) {
            let (count, sampled) =
                (sample.len(), sample.iter().map(|it| u128::from(it.0.bytes)).sum::<u128>());
            sample.retain(|(stored, _)| self.is_in_place(stored));
            let (whole, ages) = (figures.disk_bytes, figures.disk_ages());
            ages.fill(0);
            sample.iter().for_each(|(stored, idle)| ages[age_of(*idle)] += u128::from(stored.bytes));
            let placed = ages.iter().sum::<u128>();
            let doubt = if sample.len() < count && sampled < whole { whole / ERROR_DIVISOR } else { 0 };
            let counted = (whole * placed / sampled.max(1)).saturating_sub(doubt);
            ages.iter_mut().for_each(|bytes| *bytes = counted * *bytes / placed.max(1));
        }
    }

    /// While a group lacks a holder, the others are the place of what was cut narrower for them.
    fn is_in_place(&self, stored: &Stored) -> bool {
        self.groups.in_force(stored.stripe).is_none_or(|group| {
            let fragments = layout_of(&group).into_iter().flat_map(|it| it.fragments());
            let (me, is_up) =
                (&self.groups.me.key, |it: &_| matches!(self.groups.standing_of(*it), Some(Standing::Up(_))));
            let is_narrower = stored.id.fragment.needed() < group.data.into() && group.holders.contains(me);
            group.holders.iter().zip(fragments).any(|it| it == (me, stored.id.fragment))
                || is_narrower && !group.holders.iter().all(is_up)
        })
    }
}
