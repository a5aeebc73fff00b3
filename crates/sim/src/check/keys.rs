//! A key that was put has one version for as long as anybody holds it, and its record names exactly the holders.

use std::collections::{BTreeMap, BTreeSet};

use tensorkeel_core::NodeId;
use tensorkeel_protocol::state::KeyId;

use crate::host::Host;
use crate::{Promise, Violation};

/// Whoever was listed in one generation, and has neither let go nor been ousted since, has the same version.
pub(super) fn check_versions(hosts: &[&Host], ousted: &BTreeSet<(NodeId, KeyId)>) -> Result<(), Violation> {
    let mut first = BTreeMap::new();
    for host in hosts {
        for (key, block) in host.puts.claims.won().filter(|(key, _)| !ousted.contains(&(host.id, *key))) {
            let Some(listed) = block.listed else { continue };
            let (other, version) = *first.entry((key, listed.generation)).or_insert((host.id, block.version));
            Promise::FirstVersionWins.require(version == block.version, || {
                format!("{other:?} and {:?} have both won {key:?}, with different versions", host.id)
            })?;
        }
    }
    Ok(())
}

/// In a cluster at rest, each block that a host has is listed, and the owners list nobody else.
pub(crate) fn check_records(hosts: &[&Host]) -> Result<(), Violation> {
    let held = hosts
        .iter()
        .flat_map(|host| host.puts.claims.won().map(|(key, block)| (key, block.version, host.id)));
    let held: BTreeSet<_> = held.collect();
    let owned = hosts
        .iter()
        .flat_map(|host| host.directory.replicas().filter(|replica| replica.config.owner == host.id));
    let records = owned.flat_map(|replica| replica.state.keys().iter());
    let listed: BTreeSet<_> = records
        .flat_map(|(key, record)| {
            record.holders.iter().map(move |holding| (key, record.version, holding.node))
        })
        .collect();
    let (unlisted, unheld) = (held.difference(&listed).next(), listed.difference(&held).next());
    Promise::Findable.require(unlisted.is_none(), || format!("{unlisted:?} is held and not listed"))?;
    Promise::NoLeak.require(unheld.is_none(), || format!("{unheld:?} is listed and not held"))
}
