//! The rules of more tenants than one request can carry.

use tensorkeel_core::policy::Rules;
use tensorkeel_core::{Tenant, TenantRules};

use crate::*;

#[tokio::test]
async fn the_rules_of_many_tenants_are_written_watched_and_restored() -> Result<()> {
    let etcd = start_etcd(1).await?;
    let catalog = connect(&etcd.endpoints());
    persist(async || catalog.join(&applicant("a")).await).await?;
    let mut watch = catalog.watch();
    next(&mut watch).await;
    let tenant = |number: u32| Tenant::new(&format!("{number:064x}")).unwrap();
    let erased = |number| (tenant(number), TenantRules { erasures: 1, ..TenantRules::default() });

    for first in [0, 12_000] {
        let add = |rules: &mut Rules| rules.tenants.extend((first..first + 12_000).map(erased));
        persist(async || catalog.change_rules(add).await).await?;
    }
    let rules = persist(async || catalog.change_rules(|it| _ = it.tenants.remove(&tenant(0))).await).await?;

    assert!(rules.tenants == (1..24_000).map(erased).collect());
    while next(&mut watch).await.rules.as_ref() != Some(&rules) {}
    let backup = persist(async || catalog.back_up().await).await?;
    persist(async || connect(&etcd.endpoints()).restore(&backup, 1, 0).await).await?;
    assert!(next(&mut connect(&etcd.endpoints()).watch()).await.rules == Some(rules));
    Ok(())
}
