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

/// What a node keeps of what it has `held`, whatever others want. Only what they have taken makes it evict.
pub fn kept(quota: u64, held: u64, total: u128) -> u64 {
    share(quota, held, total, 1).min(held)
}
