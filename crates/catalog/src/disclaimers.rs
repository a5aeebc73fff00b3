//! Which old versions of a model a silent node cannot be using.
//!
//! A node's *disclaimer* lists versions that it neither uses nor could open from its memory. Only that node writes it,
//! and removes it before it opens one of them. So while it stands, that process uses none of them.

use std::collections::{BTreeMap, BTreeSet};

use tensorkeel_core::weights::{ModelName, VersionName};
use tensorkeel_core::{Member, Name, NodeId};

use crate::backup::under;
use crate::etcd::kv::{Compare, Op, Txn};
use crate::horizons::WRITES_PER_TXN;
use crate::keys::{decode, decode_plain, encode_plain};
use crate::{Catalog, CatalogError, Result};

impl Catalog {
    /// What each member's present process has disclaimed. It deletes the disclaimers of nodes that have left.
    pub async fn disclaimers(&self, name: &ModelName) -> Result<BTreeMap<Name, BTreeSet<VersionName>>> {
        let keys = &self.keys;
        let reads = [keys.members(), keys.disclaimers(name)].map(Op::get_prefix);
        let records = self.transact(reads.into()).await?.records;
        let mut stored = BTreeMap::from_iter(under(&records, keys.disclaimers(name)).map(|it| (&it.key, it)));
        let mut disclaimers = BTreeMap::new();
        for record in under(&records, keys.members()) {
            let member: Member = decode(record)?;
            let Some(record) = stored.remove(&keys.disclaimer(name, member.id.key)) else { continue };
            let (writer, versions): (NodeId, _) = decode_plain(record)?;
            disclaimers.extend((writer == member.id).then_some((member.name, versions)));
        }
        for batch in Vec::from_iter(stored.into_keys().cloned().map(Op::delete)).chunks(WRITES_PER_TXN) {
            self.submit(Txn::when([], batch.to_vec(), [])).await?;
        }
        Ok(disclaimers)
    }

    /// Replaces the disclaimer of the node `me`. After an error it may have this one, its former one or none.
    pub async fn disclaim(
        &self,
        name: &ModelName,
        me: NodeId,
        versions: &BTreeSet<VersionName>,
    ) -> Result<()> {
        let key = self.keys.disclaimer(name, me.key);
        let put = |versions| Op::put(key.clone(), encode_plain(&(me, versions)));
        // The list replaces an empty one, so a request that arrives after a removal does nothing.
        let none = BTreeSet::new();
        let empty = self.transact(vec![put(&none), Op::get(key.clone())]).await?.records.pop();
        let empty = empty.ok_or_else(|| CatalogError::Unavailable("a write has left no record".into()))?;
        let unchanged = Compare::modified_at(key.clone(), empty.mod_revision);
        self.transact(vec![Txn::when([unchanged], [put(versions)], []).into()]).await.map(drop)
    }

    /// It is not signed, since a full etcd takes nothing but deletions, and lookups must go on there.
    pub async fn remove_disclaimer(&self, name: &ModelName, me: NodeId) -> Result<()> {
        self.submit(Txn::when([], [Op::delete(self.keys.disclaimer(name, me.key))], [])).await.map(drop)
    }
}
