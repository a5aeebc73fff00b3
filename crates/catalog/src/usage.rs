//! Tenants' byte-hours: one record for each, which nobody watches.

use std::collections::BTreeMap;

use tensorkeel_core::{ByteHours, Tenant};
use tensorkeel_stored::Unreadable;

use crate::etcd::kv::{Compare, KeyValue, Op, Txn};
use crate::keys::{decode, encode, unreadable};
use crate::{Catalog, Result};

/// etcd allows 128 operations in a request.
const AT_ONCE: usize = 100;

impl Catalog {
    /// Those of every tenant that has any.
    pub async fn usage(&self) -> Result<BTreeMap<Tenant, ByteHours>> {
        let prefix = self.keys.usage("");
        let read = |record: &KeyValue| {
            let tenant = Tenant::new(&String::from_utf8_lossy(&record.key[prefix.len()..]));
            Ok((tenant.map_err(|error| unreadable(record, Unreadable::malformed(error)))?, decode(record)?))
        };
        self.transact(vec![Op::get_prefix(prefix.clone())]).await?.records.iter().map(read).collect()
    }

    /// Moves `owed` into the store. What a failed write may have added leaves `owed` too, so nothing counts twice.
    pub async fn add_usage(&self, owed: &mut BTreeMap<Tenant, ByteHours>) -> Result<()> {
        while !owed.is_empty() {
            let keys =
                Vec::from_iter(owed.keys().take(AT_ONCE).map(|tenant| self.keys.usage(tenant.as_str())));
            let records = self.transact(keys.iter().cloned().map(Op::get).collect()).await?.records;
            let (mut unchanged, mut puts) = (Vec::new(), Vec::new());
            for (key, (_, mut total)) in keys.into_iter().zip(std::iter::from_fn(|| owed.pop_first())) {
                let record = records.iter().find(|record| record.key == key);
                total += record.map(decode).transpose()?.unwrap_or_default();
                unchanged.push(Compare::modified_at(key.clone(), record.map_or(0, |it| it.mod_revision)));
                puts.push(Op::put(key, encode(&total)));
            }
            self.transact(vec![Txn::when(unchanged, puts, []).into()]).await?;
        }
        Ok(())
    }
}
