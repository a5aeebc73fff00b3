//! Backing up what only the store knows, and starting a new generation of the cluster from that.
//!
//! A backup holds the catalog of weights and the operators' rules. Members and shards are not restored: tokens that
//! were issued after the backup would be issued again. Instead the cluster gets a later [`ClusterId`]. Processes
//! of earlier generations can then use neither the store nor its nodes, and every new token and handle is
//! above all of theirs.
//!
//! A restore cannot know of an earlier one whose store was lost too, unless it is told. The disks of the nodes
//! that ran then know, and refuse a generation that is not later.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use prost::Message;
use tensorkeel_core::policy::Rules;
use tensorkeel_core::weights::{Model, ModelName, Moment, PlacementGroup, Retirement, Upload, UploadState};
use tensorkeel_core::{ClusterId, Digest, Member};
use tensorkeel_stored::{Unreadable, catalog as stored, decode_known};

use crate::etcd::kv::{Compare, KeyValue, Op, Txn};
use crate::history::Signature;
use crate::keys::{decode, decode_plain, encode};
use crate::members::{DEFAULT_MAX_OWNERS, FORMAT, Founding, RESTORING};
use crate::model_record::{decode_model, encode_model};
use crate::records::{Record, valid};
use crate::{Catalog, CatalogError, Result};

const MAGIC: &[u8] = b"tensorkeel catalog\n";
/// etcd allows 128 operations and 1.5 MB in a request.
const MAX_BATCH_RECORDS: usize = 100;
const MAX_BATCH_BYTES: usize = 512 << 10;

/// The catalog at one moment.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Backup {
    /// The cluster, and its members at the time. None may still run, and any may have saved files.
    pub census: Census,
    expired: Vec<Member>,
    rules: Option<Bytes>,
    models: BTreeMap<ModelName, Model>,
    uploads: Vec<Upload>,
    placement_groups: Vec<PlacementGroup>,
    /// The latest write before it. Earlier releases recorded none.
    signature: Option<Signature>,
}

/// A cluster and its members.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Census {
    /// The cluster.
    pub cluster: ClusterId,
    /// How many hosts it waited for when it began.
    pub initial_hosts: u32,
    /// How many members own shards at most, unless it began before there was such a limit.
    pub max_owners: Option<u32>,
    /// Its members, running or not.
    pub members: Vec<Member>,
    /// The members from before a restore that have neither joined nor been forgotten. Their disks may have weights.
    pub absent: Vec<Member>,
}

impl Backup {
    /// How many saved versions it lists.
    pub fn versions(&self) -> usize {
        self.uploads.iter().filter(|upload| upload.state == UploadState::Saved).count()
    }

    /// A model of which `earlier` knows a change that this one has lost, if there is one.
    pub fn forgets<'a>(&self, earlier: &'a Self) -> Option<&'a ModelName> {
        let follows = |name, known| self.models.get(name).is_some_and(|model| model.follows(known));
        earlier.models.iter().find(|(name, known)| !follows(*name, known)).map(|(name, _)| name)
    }

    /// Whether `earlier` knows a change of a quota or a switch that this one has lost.
    pub fn forgets_rules(&self, earlier: &Self) -> bool {
        let rules =
            |backup: &Self| backup.rules.as_ref().and_then(|it| Rules::read(it).ok()).unwrap_or_default();
        let (own, known) = (rules(self), rules(earlier));
        own.version <= known.version && own != known
    }

    /// Whether both have the same versions, aliases, quotas and switches, with the same history.
    pub fn agrees_with(&self, other: &Self) -> bool {
        self.models == other.models && self.rules == other.rules
    }

    /// The contents of a file: a magic line, the format, a digest and the records.
    pub fn encode(&self) -> Vec<u8> {
        let body = encode(self);
        [MAGIC, &FORMAT.to_le_bytes(), &checksum(FORMAT, &body).0, &body].concat()
    }

    /// Reads what [`Self::encode`] gave.
    pub fn decode(file: &[u8]) -> Result<Self> {
        let invalid = |reason: &str| CatalogError::Invalid(format!("this backup {reason}"));
        match Self::open(file).ok_or_else(|| invalid("was not made by `tensorkeel metadata backup`"))? {
            Ok(backup) => Ok(backup),
            Err(Unreadable::LaterFormat(format)) => Err(invalid(&format!(
                "has format {format}, but this version of tensorkeel reads up to {FORMAT}"
            ))),
            Err(error @ Unreadable::LaterField) => Err(invalid(&format!("cannot be read: {error}"))),
            Err(Unreadable::Malformed(_)) => Err(invalid("is damaged")),
        }
    }

    /// Whether a later release has written `file`, which this one then cannot judge.
    pub fn is_of_later_format(file: &[u8]) -> bool {
        matches!(Self::open(file), Some(Err(Unreadable::LaterFormat(_) | Unreadable::LaterField)))
    }

    /// `None` if it is no backup at all.
    fn open(file: &[u8]) -> Option<Result<Self, Unreadable>> {
        let (&format, rest) = file.strip_prefix(MAGIC)?.split_first_chunk()?;
        let format = u16::from_le_bytes(format);
        let sound = rest.split_first_chunk().filter(|(digest, body)| checksum(format, body).0 == **digest);
        Some(match (format, sound) {
            (1..=FORMAT, Some((_, body))) => Self::read(body),
            (format, _) if format > FORMAT => Err(Unreadable::LaterFormat(format)),
            _ => Err(Unreadable::malformed("its checksum is wrong")),
        })
    }
}

/// From format 3 on it covers the format too, so that no damage turns one into another.
fn checksum(format: u16, body: &[u8]) -> Digest {
    match format {
        ..3 => Digest::of(body),
        _ => Digest::of(&[&format.to_le_bytes(), body].concat()),
    }
}

impl Record for Backup {
    type Head = stored::Backup;
    type Tail = stored::BackupTail;

    fn store(&self) -> (Self::Head, Self::Tail) {
        fn head_of<R: Record>(record: &R, tails: &mut Vec<Vec<u8>>) -> R::Head {
            let (head, tail) = record.store();
            tails.push(tail.encode_to_vec());
            head
        }
        let Self {
            census: Census { cluster, initial_hosts, max_owners, members, absent },
            expired,
            rules,
            models,
            uploads,
            placement_groups,
            signature,
        } = self;
        let mut tails = Vec::new();
        let head = stored::Backup {
            cluster: cluster.0,
            initial_hosts: *initial_hosts,
            members: members.iter().map(|member| member.store().0.0).collect(),
            rules: rules.as_deref().map(Vec::from),
            models: models.iter().map(|(name, it)| (name.to_string(), head_of(it, &mut tails))).collect(),
            uploads: uploads.iter().map(|it| head_of(it, &mut tails)).collect(),
            placement_groups: placement_groups.iter().map(|it| head_of(it, &mut tails)).collect(),
        };
        while tails.pop_if(|tail| tail.is_empty()).is_some() {}
        let absent = absent.iter().map(Member::write).collect();
        let expired = expired.iter().map(Member::write).collect();
        let (revision, writer) = signature.map(|it| (it.revision, it.writer)).unzip();
        (head, stored::BackupTail { tails, max_owners: *max_owners, absent, revision, writer, expired })
    }

    fn load(
        head: Self::Head,
        stored::BackupTail { tails, max_owners, absent, revision, writer, expired }: Self::Tail,
    ) -> Result<Self, Unreadable> {
        fn next<R: Record>(
            head: R::Head,
            tails: &mut impl Iterator<Item = Vec<u8>>,
        ) -> Result<R, Unreadable> {
            R::load(head, decode_known(&tails.next().unwrap_or_default())?)
        }
        // The rules are kept as they are, but a restore must not bring in any that no node could read.
        if head.rules.as_deref().is_some_and(|it| Rules::read(it) == Err(Unreadable::LaterField)) {
            return Err(Unreadable::LaterField);
        }
        let tails = &mut tails.into_iter();
        let members = head.members.into_iter().map(|it| Member::load((it, None, None), Default::default()));
        let members = members.collect::<Result<_, _>>()?;
        let models = head.models.into_iter().map(|(name, it)| Ok((valid(name.parse())?, next(it, tails)?)));
        Ok(Self {
            census: Census {
                cluster: ClusterId(head.cluster),
                initial_hosts: head.initial_hosts,
                max_owners,
                members,
                absent: absent.iter().map(|it| Member::read(it)).collect::<Result<_, _>>()?,
            },
            signature: revision.zip(writer).map(|(revision, writer)| Signature { revision, writer }),
            expired: expired.iter().map(|it| Member::read(it)).collect::<Result<_, _>>()?,
            rules: head.rules.map(Bytes::from),
            models: models.collect::<Result<_, _>>()?,
            uploads: head.uploads.into_iter().map(|it| next(it, tails)).collect::<Result<_, _>>()?,
            placement_groups: head
                .placement_groups
                .into_iter()
                .map(|it| next(it, tails))
                .collect::<Result<_, _>>()?,
        })
    }
}

impl Catalog {
    /// The cluster that the store holds, if it holds one. This does not join it.
    pub async fn census(&self) -> Result<Option<Census>> {
        let reads = vec![
            Op::get(self.keys.cluster()),
            Op::get_prefix(self.keys.members()),
            Op::get_prefix(self.keys.all_absent()),
        ];
        self.census_in(&self.transact(reads).await?.records)
    }

    /// Reads the catalog in one transaction.
    pub async fn back_up(&self) -> Result<Backup> {
        let keys = &self.keys;
        let records = self.transact(vec![Op::get_prefix(keys.all())]).await?.records;
        let census = self.census_in(&records)?;
        let census =
            census.ok_or_else(|| CatalogError::Invalid("etcd holds no cluster under this prefix".into()))?;

        // An upload that is open now may be confirmed a moment later. Restored as open, it would be given up as
        // abandoned and its files deleted. Files of which there is no record are kept.
        let mut uploads = under(&records, keys.uploads()).map(decode).collect::<Result<Vec<Upload>>>()?;
        uploads.retain(|upload| upload.state != UploadState::Open);
        let mut placement_groups = under(&records, keys.all_placement_groups())
            .map(decode)
            .collect::<Result<Vec<PlacementGroup>>>()?;
        placement_groups.retain(|placement_group| {
            uploads.binary_search_by_key(&placement_group.id.upload, |upload| upload.id).is_ok()
        });
        let model = |record| {
            let mut model = decode_model(record)?;
            model.versions.retain(|_, upload| upload.state != UploadState::Open);
            Ok((keys.model_name(record)?, model))
        };
        let mut models: BTreeMap<_, _> = under(&records, keys.models()).map(model).collect::<Result<_>>()?;
        for record in under(&records, keys.retirements()) {
            let (model, version) = keys.retired_name(record)?;
            models.entry(model).or_default().recall(version, decode(record)?);
        }
        let rules = self.joined_rules(&records)?;
        let expired = under(&records, keys.all_expired()).map(decode).collect::<Result<_>>()?;
        let signature = under(&records, keys.latest_writer()).next().map(Signature::of).transpose()?;
        Ok(Backup { census, expired, rules, models, uploads, placement_groups, signature })
    }

    /// Whether the store has every write that came before `backup`, which is of its generation. `None` if nobody can tell.
    pub async fn continues(&self, backup: &Backup) -> Result<Option<bool>> {
        match backup.signature {
            Some(signature) => self.has_write(signature).await,
            None => Ok(None),
        }
    }

    /// Replaces all that the store holds of the cluster with `backup`, and returns the new generation's id.
    ///
    /// That is later than the backup's, the store's and `after_generation`. Nodes that start meanwhile wait. If it is
    /// interrupted, it can be run again.
    pub async fn restore(
        &self,
        backup: &Backup,
        initial_hosts: u32,
        after_generation: u32,
    ) -> Result<ClusterId> {
        let key = self.keys.cluster();
        let before = self.get(key.clone()).await?;
        let present = before.as_ref().and_then(|record| decode::<Founding>(record).ok());
        let discarded = present.as_ref().map(|it| it.id);
        let known = present.map_or(0, |it| it.id.generation()).max(backup.census.cluster.generation());
        let latest = backup.census.cluster.in_generation(known.max(after_generation));
        let id = latest.in_next_era(rand::random()).ok_or_else(|| {
            CatalogError::Invalid(format!("there is no generation after {}", latest.generation()))
        })?;
        let max_owners = backup.census.max_owners.or(Some(DEFAULT_MAX_OWNERS));
        // Drives keep nothing that was written under another id, so no fragment of unpacked fp8 is left.
        let [marker, founding] = [RESTORING, FORMAT]
            .map(|format| encode(&Founding { format, id, initial_hosts, max_owners, packs_fp8: true }));

        // Copies may have moved to any member since the backup, even to one that it does not know.
        let replaced = self.census().await?.filter(|census| id.succeeds(census.cluster));
        let former =
            [&backup.census].into_iter().chain(&replaced).flat_map(|it| it.absent.iter().chain(&it.members));
        let absent = BTreeMap::from_iter(former.flat_map(|it| {
            [(self.keys.absent(it.id.key), encode(it)), (self.keys.former(it.id.key), Bytes::new())]
        }));
        let mut backup = backup.clone();
        if replaced.is_some() {
            self.add_archived_names(&mut backup).await?;
        }

        let unchanged = Compare::modified_at(key.clone(), before.map_or(0, |record| record.mod_revision));
        let clear = self.keys.contents().map(Op::delete_prefix);
        // If it has never served, a node that came too early has founded that cluster, and must be let into this one.
        let shards = self.transact(vec![Op::get_prefix(self.keys.shards())]).await?.records;
        let note =
            discarded.filter(|_| shards.is_empty()).map(|id| Op::put(self.keys.discarded(id), Bytes::new()));
        self.submit(Txn::when(
            [unchanged],
            clear.into_iter().chain(note).chain([Op::put(key.clone(), marker.clone())]),
            [],
        ))
        .await?;
        let mut records = self.records_of(&backup).chain(absent).peekable();
        while records.peek().is_some() {
            let (mut batch, mut bytes) = (Vec::new(), 0);
            while let Some((key, value)) = records.next_if(|(_, value)| {
                batch.is_empty() || batch.len() < MAX_BATCH_RECORDS && bytes + value.len() <= MAX_BATCH_BYTES
            }) {
                bytes += value.len();
                batch.push(Op::put(key, value));
            }
            if !self
                .submit(Txn::when([Compare::value(key.clone(), marker.clone())], batch, []))
                .await?
                .succeeded
            {
                return Err(interfered());
            }
        }
        let finish =
            Txn::when([Compare::value(key.clone(), marker)], [Op::put(key.clone(), founding.clone())], []);
        let after = self.transact(vec![finish.into(), Op::get(key)]).await?.records.pop();
        after.filter(|record| record.value == founding).map(|_| id).ok_or_else(interfered)
    }

    /// No watermark has the names that the store has archived, so only this keeps them from taking other contents.
    async fn add_archived_names(&self, backup: &mut Backup) -> Result<()> {
        let mut changed = BTreeSet::new();
        for record in self.transact(vec![Op::get_prefix(self.keys.retirements())]).await?.records {
            // Damage may be the very reason for the restore.
            let (Ok((name, version)), Ok(retirement)) = (self.keys.retired_name(&record), decode(&record))
            else {
                continue;
            };
            let model = backup.models.entry(name.clone()).or_default();
            if model.meaning_of(&version).is_none() && !model.aliases.contains_key(&version) {
                model.recall(version, Retirement { at: Moment::default(), ..retirement });
                model.generation += u64::from(changed.insert(name));
            }
        }
        Ok(())
    }

    pub(crate) fn census_in(&self, records: &[KeyValue]) -> Result<Option<Census>> {
        let Some(record) = records.iter().find(|record| record.key == self.keys.cluster()) else {
            return Ok(None);
        };
        if decode_plain::<u16>(record)? == RESTORING {
            return Ok(None);
        }
        let Founding { id: cluster, initial_hosts, max_owners, .. } = Founding::find(record)?;
        let members = under(records, self.keys.members()).map(decode).collect::<Result<_>>()?;
        let absent = under(records, self.keys.all_absent()).map(decode).collect::<Result<_>>()?;
        Ok(Some(Census { cluster, initial_hosts, max_owners, members, absent }))
    }

    fn records_of(&self, backup: &Backup) -> impl Iterator<Item = (Bytes, Bytes)> {
        let rules = backup.rules.iter().flat_map(|rules| self.split_rules(rules));
        let expired = backup.expired.iter().map(|it| (self.keys.expired(it.id.key), encode(it)));
        let models = backup.models.iter().flat_map(|(name, whole)| {
            let mut model = whole.clone();
            whole.retired.keys().for_each(|version| model.archive(version));
            self.archived(name, whole, &model)
                .into_iter()
                .chain([(self.keys.model(name), encode_model(name, &model))])
        });
        let uploads = backup.uploads.iter().map(|upload| (self.keys.upload(upload.id), encode(upload)));
        let placement_groups = backup
            .placement_groups
            .iter()
            .map(|placement_group| (self.keys.placement_group(placement_group.id), encode(placement_group)));
        rules.chain(expired).chain(models).chain(uploads).chain(placement_groups)
    }
}

pub(crate) fn under(records: &[KeyValue], prefix: Bytes) -> impl Iterator<Item = &KeyValue> {
    records.iter().filter(move |record| record.key.starts_with(&prefix))
}

fn interfered() -> CatalogError {
    CatalogError::Invalid("somebody else is founding or restoring the cluster at the same time".into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_that_is_cut_short_or_has_any_byte_changed_is_refused() {
        let census = Census {
            cluster: ClusterId::first(7),
            initial_hosts: 3,
            max_owners: None,
            members: Vec::new(),
            absent: Vec::new(),
        };
        let (expired, models, uploads, placement_groups) = Default::default();
        let signature = Some(Signature { revision: 9, writer: 0 });
        let backup = Backup {
            census,
            expired,
            rules: Some("rules".into()),
            models,
            uploads,
            placement_groups,
            signature,
        };
        let file = backup.encode();
        assert_eq!(Backup::decode(&file), Ok(backup));

        for at in 0..file.len() {
            let mut changed = file.clone();
            changed[at] ^= 1;
            assert!(Backup::decode(&changed).is_err() && Backup::decode(&file[..at]).is_err(), "byte {at}");
        }
    }

    #[test]
    fn a_file_with_a_later_field_in_any_record_is_refused_as_later_and_not_as_damaged() {
        let census = Census {
            cluster: ClusterId::first(7),
            initial_hosts: 3,
            max_owners: None,
            members: Vec::new(),
            absent: Vec::new(),
        };
        let models = [("model".parse().unwrap(), Model::default())].into();
        let backup = Backup {
            census,
            expired: Vec::new(),
            rules: None,
            models,
            uploads: Vec::new(),
            placement_groups: Vec::new(),
            signature: None,
        };
        let field = vec![15 << 3, 1];
        let rules = Some([Rules::default().write(), field.clone()].concat().into());

        for body in [
            [backup.write(), field.clone()].concat(),
            stored::write(
                &backup.store().0,
                &stored::BackupTail { tails: vec![field], ..Default::default() },
            ),
            Backup { rules, ..backup }.write(),
        ] {
            let file = [MAGIC, &FORMAT.to_le_bytes(), &checksum(FORMAT, &body).0, &body].concat();

            assert!(Backup::is_of_later_format(&file));
            assert!(Backup::decode(&file).unwrap_err().to_string().contains("a later release"));
        }
    }
}
