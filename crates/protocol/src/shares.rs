//! Divides a tenant's quota among the nodes.
//!
//! In memory, what nodes answer for is divided by what each wants, and spares get what that leaves. On the drives, the
//! idlest fragments go, whoever has them. What is in two places only because it is moving counts once.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Into so many spans fragments are sorted by how long they have been idle. Each is a fifth longer than the last.
const AGES: usize = 96;
/// Serde takes no longer array.
const ROW: usize = 32;

/// What a node wants that holds `held` bytes, and has lately `needed` that many or none.
///
/// A busy node wants more than it has, so it gains on idle ones. The part of the `even` share brings busy ones level.
pub fn wanted(held: u64, needed: u64, even: u64) -> u64 {
    if needed == 0 { held } else { needed.saturating_add(needed / 4 + even / 4) }
}

/// The share of a node that has `wanted` so much of the `total`. What nobody wants is divided into `parts`.
pub fn share(quota: u64, wanted: u64, total: u128, parts: u64) -> u64 {
    match u128::from(quota).checked_sub(total) {
        Some(left) => wanted + left as u64 / parts,
        None => (u128::from(quota) * u128::from(wanted) / total) as u64,
    }
}

/// Bytes of one tenant in memory, on one node or on all together.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub struct Usage {
    /// See [`wanted`].
    pub wanted: u128,
    /// What is there.
    pub held: u128,
}

/// A node's share of memory, if its calls have needed up to `peak` of late.
///
/// What others merely want costs it nothing: only what they have taken makes it evict.
/// Its past needs, with room for a turn that has grown since, claim only what nobody holds.
/// If they are all that it reports, it has the equal part of a node that reports nothing.
pub fn of_memory(quota: u64, own: Usage, all: Usage, peak: u64, nodes: u64) -> u64 {
    let by_demand = share(quota, own.wanted as u64, all.wanted, nodes);
    let unheld = u128::from(quota).saturating_sub(all.held - own.held) as u64;
    let at_first = if own.wanted == 0 && peak > 0 { quota / nodes } else { 0 };
    by_demand.max(at_first).max(by_holding(quota, own, all)).max(unheld.min(peak.saturating_mul(2)))
}

fn by_holding(quota: u64, own: Usage, all: Usage) -> u64 {
    (u128::from(quota) * own.held).checked_div(all.held).unwrap_or(0) as u64
}

/// The largest figures that a node's calls have needed for one tenant.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Needs {
    /// Its share, for engines' calls to evict nothing.
    pub turns: u64,
    /// Its share, for a call that was refused to evict enough.
    pub refused: u64,
    /// Its room for spares.
    pub spares: u64,
}

/// All that is reported of one tenant, by one node or by all together.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub struct Figures {
    /// What it answers for in memory, without sessions that have just arrived.
    pub primary: Usage,
    /// The same with them.
    pub primary_bytes: u128,
    /// Spares and replicas, without sessions that are arriving.
    pub spare: Usage,
    /// See [`Needs::refused`].
    pub refused: u128,
    /// What cannot be evicted, without sessions that have just arrived.
    pub pinned: u128,
    /// All that is on the drives.
    pub disk_bytes: u128,
    /// See [`Self::disk_ages()`].
    pub disk_ages: [[u128; ROW]; AGES / ROW],
}

/// What one node may have of a tenant's quota of memory.
#[derive(Debug, Clone, Copy, Default)]
pub struct MemoryShare {
    /// That quota.
    pub quota_bytes: u64,
    /// In all.
    pub bytes: u64,
    /// In all, for copies that an engine waits for. They cost no block while other nodes have only spares to give up.
    pub copy_bytes: u64,
    /// In all, for copies that no engine waits for.
    pub background_bytes: u64,
    /// What it could grow to, without another node evicting more than spares.
    pub uncontested_bytes: u64,
    /// The most that its spares may take without another node evicting any.
    pub spare_bytes: u64,
    /// By how much its spares are beyond their room.
    pub spare_excess: u64,
    /// The tenant is over its quota even without spares.
    pub is_exceeded: bool,
}

/// The place in [`Figures::disk_ages()`] of what has been `idle` for so long.
pub fn age_of(idle: Duration) -> usize {
    ((idle.as_secs_f64() + 1.0).log2() * 4.0).min((AGES - 1) as f64) as usize
}

impl Figures {
    /// Applies `change` to each figure, with the same of `other`.
    pub fn combine(&mut self, other: &Self, change: fn(u128, u128) -> u128) {
        let mut other = *other;
        self.each().zip(other.each()).for_each(|(own, other)| *own = change(*own, *other));
    }

    /// What is on the drives and in its place, by [`age_of`].
    pub fn disk_ages(&mut self) -> &mut [u128] {
        self.disk_ages.as_flattened_mut()
    }

    fn each(&mut self) -> impl Iterator<Item = &mut u128> {
        let Self { primary, primary_bytes, spare, refused, pinned, disk_bytes, disk_ages } = self;
        let usages = [primary, spare].into_iter().flat_map(|Usage { wanted, held }| [wanted, held]);
        usages.chain([primary_bytes, refused, pinned, disk_bytes]).chain(disk_ages.as_flattened_mut())
    }

    /// By how much all nodes together are beyond a `quota` of the drives.
    pub fn disk_excess(&self, quota: u64) -> u128 {
        self.disk_ages.as_flattened().iter().sum::<u128>().saturating_sub(quota.into())
    }

    /// This node's part of the idlest `excess` bytes of `all` drives.
    pub fn part_of_idlest(&self, all: &Self, mut excess: u128) -> u64 {
        let part = |(own, &all): (&u128, &u128)| {
            let taken = excess.min(all);
            excess -= taken;
            (own * taken).div_ceil(all.max(1)) as u64
        };
        self.disk_ages.as_flattened().iter().zip(all.disk_ages.as_flattened()).rev().map(part).sum()
    }
}

impl MemoryShare {
    /// That of a node which `holds` so much, and knows nothing of the others.
    pub fn unanswered(quota: u64, holds: u64, nodes: u64) -> Self {
        let bytes = holds.clamp(quota / nodes, quota);
        Self {
            quota_bytes: quota,
            bytes,
            copy_bytes: bytes,
            background_bytes: bytes,
            uncontested_bytes: quota,
            spare_bytes: quota,
            ..Self::default()
        }
    }

    /// That of a node whose calls have needed up to `peaks` of late.
    pub fn of(quota: u64, own: &Figures, all: &Figures, peaks: Needs, nodes: u64) -> Self {
        let without = |bytes: u128| u128::from(quota).saturating_sub(bytes) as u64;
        let (primary, unheld) = (own.primary_bytes as u64, without(all.primary.held - own.primary.held));
        // A call that cannot do with less goes before others' idle blocks.
        let for_refused = share(quota, own.refused as u64, all.refused, nodes).min(own.refused as u64);
        let claim = of_memory(quota, own.primary, all.primary, peaks.turns, nodes);
        // No node can give up what it has pinned. An excess that is there already goes in proportion, as any other.
        let most = without(all.pinned - own.pinned).max(by_holding(quota, own.primary, all.primary));
        let claim = claim.max(for_refused).max(primary.min(unheld)).min(most);
        // A session that has just arrived may count twice here, which costs only spares.
        let left = without(all.primary_bytes);
        let for_spares = of_memory(left, own.spare, all.spare, peaks.spares, nodes);
        let (primary, spares) = (primary.min(claim), own.spare.held as u64);
        let bytes = claim.max(primary + for_spares.max(spares)).min(quota);
        Self {
            quota_bytes: quota,
            bytes,
            copy_bytes: bytes.max(unheld),
            background_bytes: (primary + for_spares).min(quota),
            uncontested_bytes: claim.max(unheld),
            spare_bytes: for_spares.max(without(all.primary_bytes + all.spare.held - own.spare.held)),
            spare_excess: spares.saturating_sub(for_spares),
            is_exceeded: all.primary_bytes > quota.into(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn past_needs_do_not_cost_an_empty_node_its_equal_part() {
        let (own, all) = (Usage { wanted: 0, held: 0 }, Usage { wanted: 48, held: 48 });

        assert_eq!(of_memory(48, own, all, 1, 3), 16);
    }

    #[test]
    fn no_spare_and_no_demand_costs_a_block_of_a_tenant_within_its_quota() {
        const QUOTA: u64 = 7;
        for case in 0..1 << 18 {
            let node = |shift: u32| {
                let [held, spares, needed] = [0, 3, 6].map(|at| case >> (shift + at) & 7);
                let usage =
                    |held: u64| Usage { wanted: wanted(held, needed, QUOTA / 2).into(), held: held.into() };
                let (primary, spare, refused) = (usage(held), usage(spares), needed.into());
                Figures { primary, primary_bytes: held.into(), spare, refused, ..Figures::default() }
            };
            let (own, mut all) = (node(0), node(9));
            all.combine(&own, |it, more| it + more);

            let share = MemoryShare::of(QUOTA, &own, &all, Needs::default(), 2);

            let fits = |bytes: u128| bytes <= QUOTA.into();
            assert!(!fits(all.primary.held) || own.primary.held <= share.bytes.into(), "{case:o}");
            assert!(!fits(all.primary.held + all.spare.held) || share.spare_excess == 0, "{case:o}");
            assert!(!fits(all.refused) || own.refused <= share.bytes.into(), "{case:o}");
        }
    }

    #[test]
    fn in_every_small_cluster_what_fits_the_quota_fits_the_share() {
        const QUOTA: u64 = 12;
        for case in 0..1 << 16 {
            let [held, needed, others, others_need] = [0, 4, 8, 12].map(|shift| case >> shift & 15);
            let usage = |held: u64, needed| Usage {
                wanted: wanted(held, needed, QUOTA / 2).into(),
                held: held.into(),
            };
            let (own, other) = (usage(held, needed), usage(others, others_need));
            let all = Usage { wanted: own.wanted + other.wanted, held: own.held + other.held };

            let share = of_memory(QUOTA, own, all, needed, 2);

            assert!(share <= QUOTA, "{case:x}");
            assert!([held, needed].iter().all(|it| it + others > QUOTA || share >= *it), "{case:x}");
            if needed + others_need == 0 && held + others >= QUOTA {
                assert!(share + of_memory(QUOTA, other, all, 0, 2) <= QUOTA, "{case:x}");
            }
        }
    }
}
