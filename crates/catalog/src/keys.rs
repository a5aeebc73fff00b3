//! Where records live and how they are encoded.
//!
//! | key under the prefix | value | watched by every node |
//! |---|---|---|
//! | `cluster` | the founding record | no |
//! | `refusal/all` | why a node has found that the store went backwards | no |
//! | `map/m/<node key>` | a member | yes |
//! | `map/s/<first slot>` | a shard's configuration | yes |
//! | `map/g/<stripe>` | a group of drives | yes |
//! | `map/r/all` | the operators' rules | yes |
//! | `map/t/<page>` | the rules of some tenants, once there are many | yes |
//! | `map/w/all` | the writer that last wrote under `map` | yes |
//! | `history/latest` | the writer that last wrote anything | no |
//! | `history/<writer>` | a writer's signature, which is this record's revision | no |
//! | `history/pruned` | the revision up to which signatures may have been deleted | no |
//! | `intent/<node key>` | the shards that the node last set out to take | no |
//! | `absent/<node key>` | a member from before a restore, until it joins or is forgotten | no |
//! | `expired/<node key>` | a member that has expired, until it joins or is forgotten | no |
//! | `former/<node key>` | nothing. That node is not listed as absent again before the next restore | no |
//! | `receipt/<record>/<slot>` | which recent write of aliases or of the rules has won | no |
//! | `usage/<tenant>` | its byte-hours, which a restore leaves alone | no |
//! | `weights/m/<model>` | a model's versions and aliases | no |
//! | `weights/r/<model>@<version>` | what the name of a deleted version means | no |
//! | `weights/h/<model>@<node key>` | that node's [horizon](crate::horizons) | no |
//! | `weights/d/<model>@<node key>` | that node's [disclaimer](crate::disclaimers) | no |
//! | `weights/j/<node key>` | that node's [seat](crate::seats) | no |
//! | `weights/u/<upload>` | an upload, or its tombstone | no, only by holders |
//! | `weights/p/<upload>/<index>` | a placement group's shards and holders | no |
//!
//! One value has one encoding, so etcd can compare them: see [`crate::records`].

use std::fmt::Arguments;
use std::sync::Arc;

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tensorkeel_core::weights::{ModelName, PlacementGroupId, UploadId, VersionName};
use tensorkeel_core::{NodeKey, ShardId, Stripe};
use tensorkeel_stored::Unreadable;

use crate::etcd::kv::KeyValue;
use crate::records::Record;
use crate::{CatalogError, Result};

/// The keys of one cluster.
#[derive(Clone)]
pub(crate) struct Keys {
    prefix: Arc<str>,
}

/// What a key under [`Keys::map`] stands for.
pub(crate) enum MapKey {
    Member(NodeKey),
    Shard,
    DriveGroup(Stripe),
    Rules,
    TenantPage(u8),
    Writer,
}

impl Keys {
    pub(crate) fn new(prefix: &str) -> Self {
        Self { prefix: format!("{}/", prefix.trim_end_matches('/')).into() }
    }

    pub(crate) fn all(&self) -> Bytes {
        self.key(format_args!(""))
    }

    /// The prefixes of all that a restore replaces.
    pub(crate) fn contents(&self) -> [Bytes; 8] {
        ["map", "intent", "absent", "former", "weights", "refusal", "receipt", "history"]
            .map(|part| self.key(format_args!("{part}/")))
    }

    /// It is there once a restore has replaced the cluster `id` before that had any shard, and outlasts later restores.
    pub(crate) fn discarded(&self, id: tensorkeel_core::ClusterId) -> Bytes {
        self.key(format_args!("discarded/{:016x}", id.0))
    }

    pub(crate) fn cluster(&self) -> Bytes {
        self.key(format_args!("cluster"))
    }

    pub(crate) fn refusal(&self) -> Bytes {
        self.key(format_args!("refusal/all"))
    }

    /// The common prefix of members and shards, so that one watch sees both in order.
    pub(crate) fn map(&self) -> Bytes {
        self.key(format_args!("map/"))
    }

    pub(crate) fn members(&self) -> Bytes {
        self.key(format_args!("map/m/"))
    }

    pub(crate) fn member(&self, node: NodeKey) -> Bytes {
        self.key(format_args!("map/m/{:016x}", node.0))
    }

    pub(crate) fn all_absent(&self) -> Bytes {
        self.key(format_args!("absent/"))
    }

    pub(crate) fn absent(&self, node: NodeKey) -> Bytes {
        self.key(format_args!("absent/{:016x}", node.0))
    }

    pub(crate) fn all_expired(&self) -> Bytes {
        self.key(format_args!("expired/"))
    }

    pub(crate) fn expired(&self, node: NodeKey) -> Bytes {
        self.key(format_args!("expired/{:016x}", node.0))
    }

    pub(crate) fn all_former(&self) -> Bytes {
        self.key(format_args!("former/"))
    }

    pub(crate) fn former(&self, node: NodeKey) -> Bytes {
        self.key(format_args!("former/{:016x}", node.0))
    }

    pub(crate) fn shards(&self) -> Bytes {
        self.key(format_args!("map/s/"))
    }

    pub(crate) fn shard(&self, shard: ShardId) -> Bytes {
        self.key(format_args!("map/s/{shard}"))
    }

    pub(crate) fn drive_groups(&self) -> Bytes {
        self.key(format_args!("map/g/"))
    }

    pub(crate) fn drive_group(&self, stripe: Stripe) -> Bytes {
        self.key(format_args!("map/g/{:08x}", stripe.0))
    }

    pub(crate) fn rules(&self) -> Bytes {
        self.key(format_args!("map/r/all"))
    }

    pub(crate) fn tenant_pages(&self) -> Bytes {
        self.key(format_args!("map/t/"))
    }

    pub(crate) fn tenant_page(&self, page: u8) -> Bytes {
        self.key(format_args!("map/t/{page:02x}"))
    }

    /// With an empty name, it is the prefix of all.
    pub(crate) fn usage(&self, tenant: &str) -> Bytes {
        self.key(format_args!("usage/{tenant}"))
    }

    pub(crate) fn map_writer(&self) -> Bytes {
        self.key(format_args!("map/w/all"))
    }

    pub(crate) fn latest_writer(&self) -> Bytes {
        self.key(format_args!("history/latest"))
    }

    pub(crate) fn history(&self) -> Bytes {
        self.key(format_args!("history/"))
    }

    pub(crate) fn pruned(&self) -> Bytes {
        self.key(format_args!("history/pruned"))
    }

    pub(crate) fn signature(&self, writer: u32) -> Bytes {
        self.key(format_args!("history/{writer:05x}"))
    }

    pub(crate) fn intent(&self, node: NodeKey) -> Bytes {
        self.key(format_args!("intent/{:016x}", node.0))
    }

    /// Of a model's record, or else of the rules.
    pub(crate) fn receipt(&self, model: Option<&ModelName>, slot: u64) -> Bytes {
        match model {
            Some(model) => self.key(format_args!("receipt/m/{model}/{slot}")),
            None => self.key(format_args!("receipt/r/{slot}")),
        }
    }

    pub(crate) fn models(&self) -> Bytes {
        self.key(format_args!("weights/m/"))
    }

    pub(crate) fn model(&self, model: &ModelName) -> Bytes {
        self.key(format_args!("weights/m/{model}"))
    }

    /// The name in a key under [`Self::models`].
    pub(crate) fn model_name(&self, record: &KeyValue) -> Result<ModelName> {
        let name = ModelName::new(&String::from_utf8_lossy(&record.key[self.models().len()..]));
        name.map_err(|error| CatalogError::Invalid(format!("etcd holds a stray key: {error}")))
    }

    pub(crate) fn retirements(&self) -> Bytes {
        self.key(format_args!("weights/r/"))
    }

    pub(crate) fn retirement(&self, model: &ModelName, version: &VersionName) -> Bytes {
        self.key(format_args!("weights/r/{model}@{version}"))
    }

    /// The names in a key under [`Self::retirements`].
    pub(crate) fn retired_name(&self, record: &KeyValue) -> Result<(ModelName, VersionName)> {
        let text = String::from_utf8_lossy(&record.key[self.retirements().len()..]);
        let names =
            text.split_once('@').and_then(|(model, version)| model.parse().ok().zip(version.parse().ok()));
        names.ok_or_else(|| unreadable(record, Unreadable::malformed("its key names no version")))
    }

    pub(crate) fn horizons(&self, model: &ModelName) -> Bytes {
        self.key(format_args!("weights/h/{model}@"))
    }

    pub(crate) fn horizon(&self, model: &ModelName, node: NodeKey) -> Bytes {
        self.key(format_args!("weights/h/{model}@{:016x}", node.0))
    }

    pub(crate) fn disclaimers(&self, model: &ModelName) -> Bytes {
        self.key(format_args!("weights/d/{model}@"))
    }

    pub(crate) fn disclaimer(&self, model: &ModelName, node: NodeKey) -> Bytes {
        self.key(format_args!("weights/d/{model}@{:016x}", node.0))
    }

    pub(crate) fn seats(&self) -> Bytes {
        self.key(format_args!("weights/j/"))
    }

    pub(crate) fn seat(&self, node: NodeKey) -> Bytes {
        self.key(format_args!("weights/j/{:016x}", node.0))
    }

    pub(crate) fn uploads(&self) -> Bytes {
        self.key(format_args!("weights/u/"))
    }

    pub(crate) fn upload(&self, upload: UploadId) -> Bytes {
        self.key(format_args!("weights/u/{upload}"))
    }

    pub(crate) fn all_placement_groups(&self) -> Bytes {
        self.key(format_args!("weights/p/"))
    }

    pub(crate) fn placement_groups(&self, upload: UploadId) -> Bytes {
        self.key(format_args!("weights/p/{upload}/"))
    }

    pub(crate) fn placement_group(&self, placement_group: PlacementGroupId) -> Bytes {
        self.key(format_args!("weights/p/{}/{:08x}", placement_group.upload, placement_group.index))
    }

    pub(crate) fn parse(&self, key: &[u8]) -> Option<MapKey> {
        let key = str::from_utf8(key).ok()?.strip_prefix(&*self.prefix)?;
        match key.strip_prefix("map/")?.split_once('/')? {
            ("m", node) => u64::from_str_radix(node, 16).ok().map(NodeKey).map(MapKey::Member),
            ("s", _) => Some(MapKey::Shard),
            ("g", stripe) => {
                Some(MapKey::DriveGroup(Stripe(u32::from_str_radix(stripe, 16).ok()?.try_into().ok()?)))
            }
            ("r", _) => Some(MapKey::Rules),
            ("t", page) => u8::from_str_radix(page, 16).ok().map(MapKey::TenantPage),
            ("w", _) => Some(MapKey::Writer),
            _ => None,
        }
    }

    fn key(&self, rest: Arguments<'_>) -> Bytes {
        format!("{}{rest}", self.prefix).into()
    }
}

pub(crate) fn encode(value: &impl Record) -> Bytes {
    value.write().into()
}

pub(crate) fn decode<T: Record>(record: &KeyValue) -> Result<T> {
    T::read(&record.value).map_err(|error| unreadable(record, error))
}

/// For a few numbers that are no [`Record`], and never grow.
pub(crate) fn encode_plain(value: &impl Serialize) -> Bytes {
    postcard::to_stdvec(value).expect("records are plain data").into()
}

/// It ignores whatever follows them.
pub(crate) fn decode_plain<T: DeserializeOwned>(record: &KeyValue) -> Result<T> {
    postcard::from_bytes(&record.value).map_err(|error| unreadable(record, Unreadable::malformed(error)))
}

pub(crate) fn unreadable(record: &KeyValue, error: Unreadable) -> CatalogError {
    let key = record.key.escape_ascii();
    CatalogError::Invalid(match error {
        Unreadable::Malformed(reason) => format!("etcd's record {key} is damaged: {reason}"),
        error => format!("cannot read etcd's record {key}: {error}"),
    })
}
