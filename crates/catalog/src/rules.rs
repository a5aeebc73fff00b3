//! The operators' rules: one record, which every node watches and which seldom changes.

use tensorkeel_core::policy::Rules;

use crate::etcd::kv::{Compare, KeyValue, Op, Txn};
use crate::keys::{decode, encode};
use crate::receipt::Receipt;
use crate::{Catalog, CatalogError, Result};

/// How often a change may lose a race before it gives up.
const RACES: usize = 8;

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
        let mut record = self.get(key.clone()).await?;
        for race in 0..RACES {
            let before = rules_in(record.as_ref())?;
            let mut after = before.clone();
            change(&mut after);
            if after == before && race > 0 {
                return Ok(after);
            }
            after.version += u64::from(after != before);
            let unchanged = Compare::modified_at(key.clone(), record.map_or(0, |record| record.mod_revision));
            let receipt = Receipt::new(&self.keys, None, after.version, &encode(&after));
            let write = Txn::when([unchanged], [Op::put(key.clone(), encode(&after)), receipt.put()], []);
            let mut records =
                self.transact(vec![write.into(), receipt.get(), Op::get(key.clone())]).await?.records;
            if after != before && receipt.is_among(&records)? {
                return Ok(after);
            }
            record = records.pop().filter(|record| record.key == key);
        }
        Err(CatalogError::Unavailable("the cluster's rules keep changing".into()))
    }
}

fn rules_in(record: Option<&KeyValue>) -> Result<Rules> {
    record.map_or(Ok(Rules::default()), decode)
}
