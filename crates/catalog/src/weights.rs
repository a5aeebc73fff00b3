//! The catalog of weights: models, their uploads, and the placement groups that say who holds which shards.
//!
//! A model and its uploads change together. Every write of a placement group also rewrites its upload, unchanged, so the
//! small upload records are all that holders watch. Nodes that hold nothing watch nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use futures::Stream;
use tensorkeel_core::weights::{Model, ModelName, PlacementGroup, Upload, UploadId, UploadState};
use tensorkeel_core::{Incarnation, Member, Name, NodeKey};

use crate::backup::under;
use crate::etcd::kv::{Compare, Op, Txn};
use crate::etcd::{Changes, Watched};
use crate::keys::{decode, encode};
use crate::model_record::{decode_model, encode_model};
use crate::receipt::Receipt;
use crate::{Catalog, CatalogError, Census, Result};

/// How many members one transaction compares. etcd allows 128 comparisons, nested ones included.
const MAX_COMPARED_MEMBERS: usize = 100;
/// A larger record is compared by its revision, which takes a read. A request has no room for the largest twice.
const MAX_COMPARED_BYTES: usize = 256 << 10;
const WATCH_RETRY: Duration = Duration::from_secs(1);

/// An upload and its placement groups, at one moment.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Shipment {
    /// The upload.
    pub upload: Upload,
    /// In the order of their ids. A tombstone has none.
    pub placement_groups: Vec<PlacementGroup>,
    /// While the upload is open, this rises with every write to any of them, and while a publish is at work. Then it is zero.
    pub revision: i64,
}

/// A reason to read uploads again. It proves nothing.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Touched {
    /// These uploads, their placement groups or their aliases were written.
    These(Vec<UploadId>),
    /// The watch has just begun or resumed, so anything may have been.
    Any,
}

impl Catalog {
    /// The record of the model `name`, which is empty if there never was one.
    pub async fn model(&self, name: &ModelName) -> Result<Model> {
        Ok(self.transact_on_model(name, Vec::new()).await?.0)
    }

    /// Every model that has had a version or an upload.
    pub async fn models(&self) -> Result<BTreeMap<ModelName, Model>> {
        let reply = self.transact(vec![Op::get_prefix(self.keys.models())]).await?;
        reply
            .records
            .iter()
            .map(|record| Ok((self.keys.model_name(record)?, decode_model(record)?)))
            .collect()
    }

    /// The upload `id` and its placement groups, or `None` if the store has never heard of it.
    pub async fn shipment(&self, id: UploadId) -> Result<Option<Shipment>> {
        let key = self.keys.upload(id);
        let reply =
            self.transact(vec![Op::get(key.clone()), Op::get_prefix(self.keys.placement_groups(id))]).await?;
        let Some((upload, placement_groups)) =
            reply.records.split_first().filter(|(first, _)| first.key == key)
        else {
            return Ok(None);
        };
        let (revision, upload) = (upload.mod_revision, decode::<Upload>(upload)?);
        Ok(Some(Shipment {
            revision: if upload.state == UploadState::Open { revision } else { 0 },
            upload,
            placement_groups: placement_groups.iter().map(decode).collect::<Result<_>>()?,
        }))
    }

    /// The saved uploads, or `only` that one, and the cluster's members, all at one moment.
    pub async fn saved_shipments(&self, only: Option<UploadId>) -> Result<(Vec<Shipment>, Census)> {
        let keys = &self.keys;
        let (uploads, placement_groups) = match only {
            Some(id) => (keys.upload(id), keys.placement_groups(id)),
            // The models have them too, without all the tombstones.
            None => (keys.models(), keys.all_placement_groups()),
        };
        let reads = [uploads.clone(), placement_groups.clone(), keys.members(), keys.all_absent()]
            .map(Op::get_prefix);
        let records =
            self.transact(reads.into_iter().chain([Op::get(keys.cluster())]).collect()).await?.records;
        let mut shipments = BTreeMap::new();
        for record in under(&records, uploads) {
            let uploads: Vec<Upload> = match only {
                Some(_) => vec![decode(record)?],
                None => decode_model(record)?.versions.into_values().collect(),
            };
            for upload in uploads.into_iter().filter(|upload| upload.state == UploadState::Saved) {
                shipments.insert(upload.id, Shipment { upload, placement_groups: Vec::new(), revision: 0 });
            }
        }
        for record in under(&records, placement_groups) {
            let placement_group: PlacementGroup = decode(record)?;
            if let Some(shipment) = shipments.get_mut(&placement_group.id.upload) {
                shipment.placement_groups.push(placement_group);
            }
        }
        let census = self.census_in(&records)?;
        let census = census.ok_or_else(|| CatalogError::Unavailable("etcd holds no cluster".into()))?;
        Ok((shipments.into_values().collect(), census))
    }

    /// The nodes that are [absent](Census::absent).
    pub async fn absent(&self) -> Result<Vec<Member>> {
        self.transact(vec![Op::get_prefix(self.keys.all_absent())])
            .await?
            .records
            .iter()
            .map(decode)
            .collect()
    }

    /// Lists those of `names` as [absent](Census::absent) that are no members, and those of `transient` as expired.
    ///
    /// A name counts once in each generation, so that a node that has been forgotten stays so.
    pub async fn note_absent(&self, names: &BTreeSet<Name>, transient: &BTreeSet<Name>) -> Result<()> {
        let known = self.transact(vec![Op::get_prefix(self.keys.all_former())]).await?.records;
        let known = BTreeSet::from_iter(known.iter().map(|record| &record.key[..]));
        let mut unknown = names | transient;
        unknown.retain(|name| !known.contains(&self.keys.former(NodeKey::of(name))[..]));
        for member in unknown.into_iter().map(|name| Member::new(name, Incarnation(1), String::new())) {
            let is_no_member = Compare::modified_at(self.keys.member(member.id.key), 0);
            let key = match names.contains(&member.name) {
                true => self.keys.absent(member.id.key),
                false => self.keys.expired(member.id.key),
            };
            let note = Op::put(key, encode(&member));
            let former = self.keys.former(member.id.key);
            let is_news = Compare::modified_at(former.clone(), 0);
            let count = || Op::put(former.clone(), Bytes::new());
            self.transact(vec![Txn::when([is_no_member, is_news], [note, count()], [count()]).into()])
                .await?;
        }
        Ok(())
    }

    /// Replaces a model's record and writes `uploads`, if the record is still `before` and each of `holders` was
    /// still that very process at some one moment during the call. A tombstone takes its placement groups with it.
    ///
    /// Returns the model's record as it stands afterwards. A change of aliases that has landed gives `after`, even if
    /// another has followed, so that nobody makes it twice.
    pub async fn swap_model(
        &self,
        name: &ModelName,
        before: &Model,
        after: &Model,
        uploads: &[Upload],
        holders: &[Member],
    ) -> Result<Model> {
        Ok(self.claim_model_swap(name, before, after, uploads, holders).await?.0)
    }

    /// The same. For a deletion it also returns whether this very call has made it, and not another with equal arguments.
    pub async fn claim_model_swap(
        &self,
        name: &ModelName,
        before: &Model,
        after: &Model,
        uploads: &[Upload],
        holders: &[Member],
    ) -> Result<(Model, bool)> {
        if uploads.iter().any(|upload| upload.state == UploadState::Saved) {
            self.confirm_history().await?;
        }
        // An incarnation never comes back, so members that pass one after another all held when the first did.
        let (last, earlier) = holders.split_at(holders.len().min(MAX_COMPARED_MEMBERS));
        for members in earlier.chunks(MAX_COMPARED_MEMBERS) {
            if !self.submit(Txn::when(self.unchanged(members), [], [])).await?.succeeded {
                return Ok((self.model(name).await?, false));
            }
        }

        let key = self.keys.model(name);
        let mut writes = vec![Op::put(key.clone(), encode_model(name, after))];
        writes.extend(self.archived(name, before, after).into_iter().map(|(key, value)| Op::put(key, value)));
        for upload in uploads {
            writes.push(Op::put(self.keys.upload(upload.id), encode(upload)));
            if upload.state == UploadState::Deleted {
                writes.push(Op::delete_prefix(self.keys.placement_groups(upload.id)));
            }
        }
        let same = match encode_model(name, before) {
            _ if before.generation == 0 => Compare::modified_at(key, 0),
            value if value.len() <= MAX_COMPARED_BYTES => Compare::value(key, value),
            value => {
                // No record is at revision -1. The request is still made, for what it reads.
                let record = self.get(key.clone()).await?.filter(|record| record.value == value);
                Compare::modified_at(key, record.map_or(-1, |record| record.mod_revision))
            }
        };
        let signature = match uploads {
            [Upload { state: UploadState::Deleted, .. }] => Some(rand::random::<[u8; 16]>().to_vec()),
            _ => (before.aliases != after.aliases).then(|| encode(after).to_vec()),
        };
        let receipt = signature.map(|it| Receipt::new(&self.keys, Some(name), after.generation, &it));
        writes.extend(receipt.as_ref().map(Receipt::put));
        let swap = Txn::when(self.unchanged(last).chain([same]), writes, []);
        let ops = [swap.into()].into_iter().chain(receipt.as_ref().map(Receipt::get));
        let (model, records) = self.transact_on_model(name, ops.collect()).await?;
        let has_landed = receipt.map_or(Ok(false), |receipt| receipt.is_among(&records))?;
        Ok((if has_landed { after.clone() } else { model }, has_landed))
    }

    /// Records `holders` as the holders of `placement_group`. This is the moment at which its shards are saved.
    ///
    /// It takes effect only if the upload and the placement group are as given, where stamp zero is no record, and
    /// each holder is still the process that gave its receipt. Returns whether this very write stands afterwards.
    pub async fn swap_placement_group(
        &self,
        upload: &Upload,
        placement_group: &PlacementGroup,
        holders: &[Member],
    ) -> Result<bool> {
        self.replace_placement_group(upload, placement_group, placement_group, holders).await
    }

    /// The same for holders that have the shards of `placement_group` in the files of `contents`.
    pub async fn replace_placement_group(
        &self,
        upload: &Upload,
        placement_group: &PlacementGroup,
        contents: &PlacementGroup,
        holders: &[Member],
    ) -> Result<bool> {
        assert!(contents.id == placement_group.id && contents.shards().eq(placement_group.shards()));
        let ids = holders.iter().map(|member| member.id).collect();
        let after =
            PlacementGroup { stamp: rand::random_range(1..=u64::MAX), holders: ids, ..contents.clone() };
        let (key, upload_key) = (self.keys.placement_group(placement_group.id), self.keys.upload(upload.id));

        let same = match placement_group.stamp {
            0 => Compare::modified_at(key.clone(), 0),
            _ => Compare::value(key.clone(), encode(placement_group)),
        };
        let intended = Compare::value(upload_key.clone(), encode(upload));
        let writes = [Op::put(key.clone(), encode(&after)), Op::put(upload_key, encode(upload))];
        let swap = Txn::when(self.unchanged(holders).chain([same, intended]), writes, []);
        let record = self.transact(vec![swap.into(), Op::get(key)]).await?.records.pop();
        // The record tells, not the comparison: a repeat of this very request may have won.
        Ok(record.as_ref().map(decode).transpose()? == Some(after))
    }

    /// Raises the [revision](Shipment::revision) of `upload`, if its record is as given.
    pub async fn touch_upload(&self, upload: &Upload) -> Result<()> {
        let (key, record) = (self.keys.upload(upload.id), encode(upload));
        let touch = Txn::when([Compare::value(key.clone(), record.clone())], [Op::put(key, record)], []);
        self.transact(vec![touch.into()]).await.map(drop)
    }

    /// Tells of every change to any upload, through any outage of the store. The stream never ends.
    pub fn watch_uploads(&self) -> impl Stream<Item = Touched> + Send + Unpin + use<> {
        Box::pin(futures::stream::unfold((self.clone(), None), |(catalog, mut changes)| async {
            loop {
                match catalog.next_touch(&mut changes).await {
                    Ok(Some(touched)) => return Some((touched, (catalog, changes))),
                    Ok(None) | Err(_) => changes = None,
                }
                tokio::time::sleep(WATCH_RETRY.mul_f64(rand::random_range(0.5..1.5))).await;
            }
        }))
    }

    /// `None` if the history that the watch needed is gone.
    async fn next_touch(&self, changes: &mut Option<Changes>) -> Result<Option<Touched>> {
        let Some(open) = changes else {
            let now = self.transact(vec![Op::get(self.keys.cluster())]).await?.revision;
            *changes = Some(self.etcd.watch(self.keys.uploads(), now + 1).await?);
            return Ok(Some(Touched::Any));
        };
        let Watched::Events(events) = open.next(&self.etcd).await? else { return Ok(None) };
        let uploads = events.iter().map(|event| Some(decode::<Upload>(event.record.as_ref()?).ok()?.id));
        Ok(Some(uploads.collect::<Option<_>>().map_or(Touched::Any, Touched::These)))
    }

    fn unchanged(&self, members: &[Member]) -> impl Iterator<Item = Compare> {
        members.iter().map(|member| Compare::value(self.keys.member(member.id.key), encode(member)))
    }
}
