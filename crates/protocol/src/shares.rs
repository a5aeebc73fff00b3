//! Divides a tenant's quota among the nodes, by what each wants.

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
#[derive(Debug, Clone, Copy)]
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
    let by_holding = (u128::from(quota) * own.held).checked_div(all.held).unwrap_or(0) as u64;
    let unheld = u128::from(quota).saturating_sub(all.held - own.held) as u64;
    let at_first = if own.wanted == 0 && peak > 0 { quota / nodes } else { 0 };
    by_demand.max(at_first).max(by_holding).max(unheld.min(peak.saturating_mul(2)))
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
