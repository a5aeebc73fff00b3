//! The operators' rules: one record, which every node watches and which seldom changes.
//!
//! A tenant that was erased has rules for ever, and etcd takes 1.5 MB in a request. So once there are many tenants, they
//! move to pages. What the record says of a tenant overrides its page, and every change is one write of the record.

use std::collections::BTreeMap;

use bytes::Bytes;
use tensorkeel_core::policy::Rules;
use tensorkeel_core::{Digest, Tenant, TenantRules};

use crate::backup::under;
use crate::etcd::kv::{Compare, KeyValue, Op, Txn};
use crate::keys::{Keys, MapKey, decode, encode};
use crate::receipt::Receipt;
use crate::records::Record;
use crate::{Catalog, CatalogError, Result};

/// How often a change may lose a race before it gives up.
const RACES: usize = 8;
/// A record with more tenants than this passes them to the pages.
const TENANTS_IN_RECORD: usize = 1024;

/// The rules as the store holds them.
#[derive(Default)]
pub(crate) struct StoredRules {
    pub(crate) record: Rules,
    /// By the first byte of the digest of their tenants' names. They have nothing but tenants, and are never deleted.
    pub(crate) pages: BTreeMap<u8, Rules>,
}

impl Catalog {
    /// Applies `change` by compare-and-swap until it changes nothing more, and returns the rules.
    ///
    /// Even a change that is in effect already writes them once, so that an earlier one cannot land after it.
    pub async fn change_rules(&self, change: impl Fn(&mut Rules)) -> Result<Rules> {
        let rules = self.write_rules(change).await?;
        self.await_note_of_change().await?;
        Ok(rules)
    }

    async fn write_rules(&self, change: impl Fn(&mut Rules)) -> Result<Rules> {
        let key = self.keys.rules();
        let reads = [Op::get_prefix(self.keys.tenant_pages()), Op::get(key.clone())];
        let mut records = self.transact(reads.to_vec()).await?.records;
        for race in 0..RACES {
            let mut stored = StoredRules::among(&self.keys, &records)?;
            let before = stored.whole();
            let mut after = before.clone();
            change(&mut after);
            if after == before && race > 0 {
                return Ok(after);
            }
            after.version += u64::from(after != before);
            let revision = records.iter().find(|it| it.key == key).map_or(0, |it| it.mod_revision);
            let unchanged = Compare::modified_at(key.clone(), revision);
            if stored.record.tenants.len() > TENANTS_IN_RECORD {
                // These change no rule. If one loses the race, so does the write that relies on it.
                for (number, page) in pages_of(&before) {
                    if stored.pages.get(&number) != Some(&page) {
                        let put = Op::put(self.keys.tenant_page(number), encode(&page));
                        self.transact(vec![Txn::when([unchanged.clone()], [put], []).into()]).await?;
                        stored.pages.insert(number, page);
                    }
                }
            }
            let receipt = Receipt::new(&self.keys, None, after.version, &encode(&after));
            let put = Op::put(key.clone(), encode(&stored.record_for(&after)));
            let write = Txn::when([unchanged], [put, receipt.put()], []);
            records = self.transact([[write.into(), receipt.get()], reads.clone()].concat()).await?.records;
            if after != before && receipt.is_among(&records)? {
                return Ok(after);
            }
        }
        Err(CatalogError::Unavailable("the cluster's rules keep changing".into()))
    }

    /// The rules among `records` as one value, if they have been written. A lone record is kept as it is.
    pub(crate) fn joined_rules(&self, records: &[KeyValue]) -> Result<Option<Bytes>> {
        Ok(match under(records, self.keys.tenant_pages()).next() {
            Some(_) => Some(encode(&StoredRules::among(&self.keys, records)?.whole())),
            None => under(records, self.keys.rules()).next().map(|record| record.value.clone()),
        })
    }

    /// The keys and values that hold what [`Self::joined_rules`] gave.
    pub(crate) fn split_rules(&self, joined: &Bytes) -> Vec<(Bytes, Bytes)> {
        let Some(rules) = Rules::read(joined).ok().filter(|it| it.tenants.len() > TENANTS_IN_RECORD) else {
            return vec![(self.keys.rules(), joined.clone())];
        };
        let pages = pages_of(&rules).map(|(number, page)| (self.keys.tenant_page(number), encode(&page)));
        pages.chain([(self.keys.rules(), encode(&Rules { tenants: BTreeMap::new(), ..rules }))]).collect()
    }
}

impl StoredRules {
    fn among(keys: &Keys, records: &[KeyValue]) -> Result<Self> {
        let mut stored = Self::default();
        for record in records {
            match keys.parse(&record.key) {
                Some(MapKey::Rules) => stored.record = decode(record)?,
                Some(MapKey::TenantPage(number)) => _ = stored.pages.insert(number, decode(record)?),
                _ => {}
            }
        }
        Ok(stored)
    }

    pub(crate) fn whole(&self) -> Rules {
        let all = self.paged().chain(&self.record.tenants);
        let mut tenants = BTreeMap::new();
        tenants.extend(all.map(|(tenant, rules)| (tenant.clone(), *rules)));
        tenants.retain(|_, rules| *rules != TenantRules::default());
        Rules { tenants, ..self.record.clone() }
    }

    /// The record that gives `whole` with these pages.
    fn record_for(&self, whole: &Rules) -> Rules {
        let mut record = whole.clone();
        for (tenant, paged) in self.paged() {
            if record.tenants.entry(tenant.clone()).or_default() == paged {
                record.tenants.remove(tenant);
            }
        }
        record
    }

    fn paged(&self) -> impl Iterator<Item = (&Tenant, &TenantRules)> {
        self.pages.values().flat_map(|page| &page.tenants)
    }
}

/// Every page, also the empty ones.
fn pages_of(whole: &Rules) -> impl Iterator<Item = (u8, Rules)> + use<> {
    let mut pages = Vec::from_iter((0..=u8::MAX).map(|number| (number, Rules::default())));
    for (tenant, rules) in &whole.tenants {
        let (_, page) = &mut pages[usize::from(Digest::of(tenant.as_str().as_bytes()).0[0])];
        page.tenants.insert(tenant.clone(), *rules);
    }
    pages.into_iter()
}
