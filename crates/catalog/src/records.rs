//! Turns the live types into their stored forms, and back. `tensorkeel_stored::catalog` says how those grow.
//!
//! Every live type is taken apart and built without `..`, so a field that is added to one does not compile until it has
//! been given a place in the record's tail, or is left out on purpose.

use std::collections::{BTreeMap, BTreeSet};

use prost::Message;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tensorkeel_core::policy::Rules;
use tensorkeel_core::weights::{
    Blob, Delta, DeltaStep, Hash, Model, Moment, PlacementGroup, PlacementGroupId, Retirement, Upload,
    UploadId, UploadState, VersionName,
};
use tensorkeel_core::{
    ByteHours, ConfigId, DriveGroup, Incarnation, Member, Name, Namespace, NodeId, NodeKey, Protocol,
    Protocols, ShardConfig, ShardId, Slot, Tenant, TenantRules, Token,
};
use tensorkeel_stored::{Unreadable, catalog as stored};

/// What etcd or a backup keeps.
pub(crate) trait Record: Sized {
    type Head: Serialize + DeserializeOwned;
    type Tail: Message + Default;

    fn store(&self) -> (Self::Head, Self::Tail);

    fn load(head: Self::Head, tail: Self::Tail) -> Result<Self, Unreadable>;

    fn write(&self) -> Vec<u8> {
        let (head, tail) = self.store();
        stored::write(&head, &tail)
    }

    fn read(bytes: &[u8]) -> Result<Self, Unreadable> {
        stored::read(bytes).and_then(|(head, tail)| Self::load(head, tail))
    }
}

impl Record for Member {
    type Head = stored::MemberInEtcd;
    type Tail = stored::MemberTail;

    fn store(&self) -> (Self::Head, Self::Tail) {
        let Self {
            id,
            name,
            host,
            address,
            draining,
            tainted,
            stopping,
            ending,
            rack,
            protocols,
            degraded,
            silent,
            transient,
            saved_copies,
        } = self;
        let member = stored::Member {
            id: store_node(id),
            name: name.to_string(),
            host: host.to_string(),
            address: address.clone(),
            is_draining: *draining,
            is_stopping: *stopping,
        };
        let head =
            (member, rack.as_ref().map(Name::to_string), protocols.map(|it| (it.oldest.0, it.newest.0)));
        let further_copies = saved_copies.saturating_sub(Self::MIN_SAVED_COPIES).into();
        (
            head,
            stored::MemberTail {
                is_silent: *silent,
                is_degraded: *degraded,
                is_transient: *transient,
                further_copies,
                is_ending: *ending,
                is_tainted: *tainted,
            },
        )
    }

    fn load((member, rack, protocols): Self::Head, tail: Self::Tail) -> Result<Self, Unreadable> {
        Ok(Self {
            id: load_node(member.id),
            name: valid(Name::new(&member.name))?,
            host: valid(Name::new(&member.host))?,
            address: member.address,
            draining: member.is_draining,
            stopping: member.is_stopping,
            ending: tail.is_ending,
            tainted: tail.is_tainted,
            rack: valid(rack.as_deref().map(Name::new).transpose())?,
            protocols: protocols
                .map(|(oldest, newest)| Protocols { oldest: Protocol(oldest), newest: Protocol(newest) }),
            silent: tail.is_silent,
            degraded: tail.is_degraded,
            transient: tail.is_transient,
            saved_copies: u8::try_from(tail.further_copies)
                .map_err(Unreadable::malformed)?
                .saturating_add(Self::MIN_SAVED_COPIES),
        })
    }

    fn write(&self) -> Vec<u8> {
        let (head, tail) = self.store();
        stored::write_member(&head, &tail)
    }

    fn read(bytes: &[u8]) -> Result<Self, Unreadable> {
        stored::read_member(bytes).and_then(|(head, tail)| Self::load(head, tail))
    }
}

impl Record for ShardConfig {
    type Head = stored::Shard;
    type Tail = ();

    fn store(&self) -> (Self::Head, Self::Tail) {
        let Self { shard, last, token: Token { generation, epoch, config }, owner, backups } = self;
        let head = stored::Shard {
            first_slot: shard.0.0,
            last_slot: last.0,
            token: (*generation, *epoch, config.0),
            owner: store_node(owner),
            backups: backups.iter().map(store_node).collect(),
        };
        (head, ())
    }

    fn load(head: Self::Head, (): Self::Tail) -> Result<Self, Unreadable> {
        if head.first_slot > head.last_slot {
            return Err(Unreadable::malformed("a shard ends before it begins"));
        }
        let (generation, epoch, attempt) = head.token;
        Ok(Self {
            shard: ShardId(Slot(head.first_slot)),
            last: Slot(head.last_slot),
            token: Token { generation, epoch, config: ConfigId(attempt) },
            owner: load_node(head.owner),
            backups: head.backups.into_iter().map(load_node).collect(),
        })
    }
}

/// Its epoch is its record's revision.
impl Record for DriveGroup {
    type Head = ();
    type Tail = stored::DriveGroup;

    fn store(&self) -> (Self::Head, Self::Tail) {
        let Self { epoch: _, data, holders, previous } = self;
        let [holders, previous] = [holders, previous].map(|nodes| nodes.iter().map(|it| it.0).collect());
        ((), stored::DriveGroup { data: (*data).into(), holders, previous })
    }

    fn load((): Self::Head, tail: Self::Tail) -> Result<Self, Unreadable> {
        let data = u8::try_from(tail.data).ok().filter(|it| (1..=tail.holders.len()).contains(&(*it).into()));
        let data = data.ok_or_else(|| Unreadable::malformed("a group has too few holders for its layout"))?;
        let [holders, previous] =
            [tail.holders, tail.previous].map(|it| it.into_iter().map(NodeKey).collect());
        Ok(Self { epoch: 0, data, holders, previous })
    }
}

impl Record for Rules {
    type Head = stored::Rules;
    type Tail = stored::RulesTail;

    fn store(&self) -> (Self::Head, Self::Tail) {
        let Self { version, disabled, quotas, tenants } = self;
        let head = stored::Rules {
            version: *version,
            disabled: disabled.iter().map(Name::to_string).collect(),
            quotas: quotas.iter().map(|(namespace, bytes)| (namespace.to_string(), *bytes)).collect(),
        };
        let store = |(tenant, rules): (&Tenant, &TenantRules)| {
            let TenantRules { memory_quota_bytes, disk_quota_bytes, retention, erasures, is_erasing } =
                *rules;
            let (tenant, retention_s) = (tenant.to_string(), retention.map(|it| it.as_secs()));
            stored::TenantRules {
                tenant,
                memory_quota_bytes,
                disk_quota_bytes,
                retention_s,
                erasures,
                is_erasing,
            }
        };
        (head, stored::RulesTail { tenants: tenants.iter().map(store).collect() })
    }

    fn load(head: Self::Head, tail: Self::Tail) -> Result<Self, Unreadable> {
        let load = |it: &stored::TenantRules| {
            let stored::TenantRules { memory_quota_bytes, disk_quota_bytes, erasures, is_erasing, .. } = *it;
            let retention = it.retention_s.map(std::time::Duration::from_secs);
            let rules = TenantRules { memory_quota_bytes, disk_quota_bytes, retention, erasures, is_erasing };
            Ok((Tenant::new(&it.tenant)?, rules))
        };
        Ok(Self {
            version: head.version,
            disabled: valid(head.disabled.iter().map(|it| Name::new(it)).collect())?,
            quotas: valid(head.quotas.iter().map(|(it, bytes)| Ok((Namespace::new(it)?, *bytes))).collect())?,
            tenants: valid(tail.tenants.iter().map(load).collect())?,
        })
    }
}

impl Record for ByteHours {
    type Head = ();
    type Tail = stored::ByteHours;

    fn store(&self) -> (Self::Head, Self::Tail) {
        let Self { memory, disk } = *self;
        ((), stored::ByteHours { memory, disk })
    }

    fn load((): Self::Head, stored::ByteHours { memory, disk }: Self::Tail) -> Result<Self, Unreadable> {
        Ok(Self { memory, disk })
    }
}

impl Record for Model {
    type Head = stored::Model;
    /// It must also carry the tails of its uploads, once those have any.
    type Tail = stored::ModelTail;

    fn store(&self) -> (Self::Head, Self::Tail) {
        let Self { generation, versions, retired, aliases, deletions, saved_in } = self;
        let names = version_names(self).into_iter().filter(|_| !saved_in.is_empty());
        let save_generations = names.map(|name| saved_in.get(name).copied().unwrap_or(0)).collect();
        let names = version_names(self).into_iter().filter(|_| !deletions.is_empty());
        let moments = names.map(|name| deletions.get(name).copied().unwrap_or_default());
        let (deletion_eras, deletion_generations) = moments.map(|it| (it.era, it.generation)).unzip();
        let versions = versions.iter().map(|(name, upload)| {
            let (head, ()) = upload.store();
            (name.to_string(), head)
        });
        let head = stored::Model {
            generation: *generation,
            versions: versions.collect(),
            retired: retired.iter().map(|(name, &manifest)| (name.to_string(), manifest.into())).collect(),
            aliases: aliases
                .iter()
                .map(|(alias, version)| (alias.to_string(), version.to_string()))
                .collect(),
        };
        (head, stored::ModelTail { deletion_eras, deletion_generations, save_generations })
    }

    fn load(head: Self::Head, tail: Self::Tail) -> Result<Self, Unreadable> {
        let versions =
            head.versions.into_iter().map(|(name, it)| Ok((valid(name.parse())?, Upload::load(it, ())?)));
        let model = Self {
            generation: head.generation,
            versions: versions.collect::<Result<_, _>>()?,
            retired: valid(
                head.retired.iter().map(|(name, it)| Ok((name.parse()?, (*it).into()))).collect(),
            )?,
            aliases: valid(
                head.aliases.iter().map(|(alias, it)| Ok((alias.parse()?, it.parse()?))).collect(),
            )?,
            deletions: BTreeMap::new(),
            saved_in: BTreeMap::new(),
        };
        let (stored::ModelTail { deletion_eras, deletion_generations, save_generations }, names) =
            (tail, version_names(&model));
        if deletion_eras.len() != deletion_generations.len()
            || ![0, names.len()].contains(&deletion_eras.len())
            || ![0, names.len()].contains(&save_generations.len())
        {
            return Err(Unreadable::malformed("its columns do not match its versions"));
        }
        let moments = deletion_eras.into_iter().zip(deletion_generations);
        let moments = moments.map(|(era, generation)| Moment { era, generation });
        let saved_in =
            names.iter().copied().cloned().zip(save_generations).filter(|(_, it)| *it > 0).collect();
        let deletions = names.into_iter().cloned().zip(moments).filter(|(_, it)| it.generation > 0).collect();
        Ok(Self { deletions, saved_in, ..model })
    }
}

fn version_names(model: &Model) -> BTreeSet<&VersionName> {
    model.versions.keys().chain(model.retired.keys()).collect()
}

impl Record for Retirement {
    type Head = stored::Retirement;
    type Tail = ();

    fn store(&self) -> (Self::Head, Self::Tail) {
        let Self { manifest, at: Moment { era, generation } } = *self;
        (
            stored::Retirement {
                manifest: manifest.into(),
                deletion_era: era,
                deletion_generation: generation,
            },
            (),
        )
    }

    fn load(head: Self::Head, (): Self::Tail) -> Result<Self, Unreadable> {
        let at = Moment { era: head.deletion_era, generation: head.deletion_generation };
        Ok(Self { manifest: head.manifest.into(), at })
    }
}

impl Record for Upload {
    type Head = stored::Upload;
    type Tail = ();

    fn store(&self) -> (Self::Head, Self::Tail) {
        let Self { id, ref model, ref version, manifest, shards, bytes, state } = *self;
        let state = match state {
            UploadState::Open => 0,
            UploadState::Saved => 1,
            UploadState::Deleted => 2,
        };
        let contents = stored::Contents { manifest: manifest.into(), shards, bytes, state };
        (stored::Upload { id: id.0, model: model.to_string(), version: version.to_string(), contents }, ())
    }

    fn load(head: Self::Head, (): Self::Tail) -> Result<Self, Unreadable> {
        let stored::Contents { manifest, shards, bytes, state } = head.contents;
        let state = match state {
            0 => UploadState::Open,
            1 => UploadState::Saved,
            2 => UploadState::Deleted,
            _ => return Err(Unreadable::LaterField),
        };
        let (model, version) = (valid(head.model.parse())?, valid(head.version.parse())?);
        Ok(Self { id: UploadId(head.id), model, version, manifest: manifest.into(), shards, bytes, state })
    }
}

impl Record for PlacementGroup {
    type Head = stored::PlacementGroup;
    type Tail = stored::PlacementGroupTail;

    fn store(&self) -> (Self::Head, Self::Tail) {
        let Self { id: PlacementGroupId { upload, index }, stamp, blobs, deltas, holders } = self;
        let head = stored::PlacementGroup {
            upload: upload.0,
            index: *index,
            stamp: *stamp,
            blobs: blobs.iter().map(|&blob| blob.into()).collect(),
            holders: holders.iter().map(store_node).collect(),
        };
        (head, stored::PlacementGroupTail { deltas: deltas.iter().map(store_delta).collect() })
    }

    fn load(head: Self::Head, tail: Self::Tail) -> Result<Self, Unreadable> {
        Ok(Self {
            id: PlacementGroupId { upload: UploadId(head.upload), index: head.index },
            stamp: head.stamp,
            blobs: head.blobs.into_iter().map(Into::into).collect(),
            deltas: tail.deltas.into_iter().map(load_delta).collect::<Result<_, _>>()?,
            holders: head.holders.into_iter().map(load_node).collect(),
        })
    }
}

fn store_delta(Delta { root, steps }: &Delta) -> stored::Delta {
    let row = |DeltaStep { patch, result }: &DeltaStep| (patch.hash.0.to_vec(), patch.len, result.0.to_vec());
    let (patches, patch_lens, results) = steps.iter().map(row).collect();
    stored::Delta { root: root.hash.0.to_vec(), len: root.len, patches, patch_lens, results }
}

fn load_delta(
    stored::Delta { root, len, patches, patch_lens, results }: stored::Delta,
) -> Result<Delta, Unreadable> {
    if [patch_lens.len(), results.len()] != [patches.len(); 2] {
        return Err(Unreadable::malformed("the columns of a delta differ in length"));
    }
    let hash = |bytes: &[u8]| bytes.try_into().map(Hash).map_err(Unreadable::malformed);
    let step = |row: usize| {
        Ok(DeltaStep {
            patch: Blob { hash: hash(&patches[row])?, len: patch_lens[row] },
            result: hash(&results[row])?,
        })
    };
    Ok(Delta {
        root: Blob { hash: hash(&root)?, len },
        steps: (0..patches.len()).map(step).collect::<Result<_, Unreadable>>()?,
    })
}

/// The outcome of checking stored names.
pub(crate) fn valid<T>(checked: tensorkeel_core::Result<T>) -> Result<T, Unreadable> {
    checked.map_err(Unreadable::malformed)
}

fn store_node(NodeId { key, incarnation }: &NodeId) -> stored::Node {
    (key.0, incarnation.0)
}

fn load_node((key, incarnation): stored::Node) -> NodeId {
    NodeId { key: NodeKey(key), incarnation: Incarnation(incarnation) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_member_of_any_release_keeps_its_bytes_and_one_with_a_later_field_is_refused() {
        let member = (1u64, 2u64, "name", "host", "a:1", true, false);
        let whole = stored::write(&(member, Some("rack"), Some((9u16, 10u16))), &());
        for bytes in [stored::write(&member, &()), stored::write(&(member, Some("rack")), &()), whole.clone()]
        {
            assert_eq!(Member::read(&bytes).map(|it| it.write()), Ok(bytes));
        }

        assert_eq!(Member::read(&[&whole[..], &[15 << 3, 1]].concat()), Err(Unreadable::LaterField));
    }
}
