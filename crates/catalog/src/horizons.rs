//! How much of a model a silent node can know.
//!
//! A node's *horizon* is a generation of the model's record. It is written only while the record is at that generation,
//! and the node removes it before it acts on any reading of the record. So while a horizon stands, its node has opened
//! no version that was saved later, however often it has been back unnoticed.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use tensorkeel_core::weights::ModelName;
use tensorkeel_core::{Member, Name, NodeId};

use crate::backup::under;
use crate::etcd::kv::{Compare, Op, Txn};
use crate::keys::{decode, decode_plain, encode_plain};
use crate::model_record::decode_model;
use crate::{Catalog, Result};

/// etcd allows 128 operations in a request.
pub(crate) const WRITES_PER_TXN: usize = 100;

impl Catalog {
    /// The horizons of all members but those that have `answered`. One that has none gets it, for later calls.
    pub async fn horizons(
        &self,
        name: &ModelName,
        answered: &BTreeSet<NodeId>,
    ) -> Result<BTreeMap<Name, Option<u64>>> {
        let (keys, model_key) = (&self.keys, self.keys.model(name));
        let reads = [keys.members(), keys.all_absent(), keys.horizons(name)].map(Op::get_prefix);
        let records =
            self.transact(reads.into_iter().chain([Op::get(model_key.clone())]).collect()).await?.records;
        let mut stored = BTreeMap::from_iter(under(&records, keys.horizons(name)).map(|it| (&it.key, it)));
        let (mut horizons, mut lacking) = (BTreeMap::new(), BTreeSet::new());
        for record in under(&records, keys.members()).chain(under(&records, keys.all_absent())) {
            let member: Member = decode(record)?;
            if !answered.contains(&member.id) {
                let key = keys.horizon(name, member.id.key);
                let horizon = stored.remove(&key).map(decode_plain).transpose()?;
                lacking.extend(horizon.is_none().then_some(key));
                horizons.insert(member.name, horizon);
            }
        }
        let Some(model) = records.iter().find(|it| it.key == model_key) else { return Ok(horizons) };
        let generation = encode_plain(&decode_model(model)?.generation);
        let new = lacking.into_iter().map(|key| Op::put(key, generation.clone()));
        let writes = Vec::from_iter(new.chain(stored.into_keys().cloned().map(Op::delete)));
        for batch in writes.chunks(WRITES_PER_TXN) {
            let unchanged = Compare::modified_at(model_key.clone(), model.mod_revision);
            self.transact(vec![Txn::when([unchanged], batch.to_vec(), []).into()]).await?;
        }
        Ok(horizons)
    }

    /// The key of this node's horizon, if this process is a node.
    pub(crate) fn own_horizon(&self, name: &ModelName) -> Option<Bytes> {
        self.guard.member.get().map(|&me| self.keys.horizon(name, me))
    }

    /// It is not signed, since a full etcd takes nothing but deletions, and lookups must go on there.
    pub(crate) async fn remove_horizon(&self, key: Bytes) -> Result<()> {
        self.submit(Txn::when([], [Op::delete(key)], [])).await.map(drop)
    }
}
