//! Founding a cluster, joining it and leaving it.

use bytes::Bytes;
use tensorkeel_core::{ClusterId, Incarnation, Member, Name, NodeId, NodeKey, Protocols};
use tensorkeel_stored::Unreadable;
use tensorkeel_stored::catalog::FoundingTail;

use crate::etcd::kv::{Compare, KeyValue, Op, Txn};
use crate::keys::{decode, decode_plain, encode};
use crate::records::Record;
use crate::{Catalog, CatalogError, Result, Watermark};

/// How many members own shards at most, unless the first node says otherwise: see `journal/choice-of-owners.md`.
pub const DEFAULT_MAX_OWNERS: u32 = 128;
/// Raised whenever an earlier release would misread a key or a record. It is the one mark that every release checks.
pub(crate) const FORMAT: u16 = 3;
/// In place of the format, while a restore is under way.
pub(crate) const RESTORING: u16 = 0;
/// How often a change to a member's record may lose a race before it gives up.
const RACES: usize = 8;

/// A process that wants to be a member.
#[derive(Debug, Clone)]
pub struct Applicant {
    /// The node's name.
    pub name: Name,
    /// Its failure domain.
    pub host: Name,
    /// Its rack or zone.
    pub rack: Option<Name>,
    /// Where peers connect.
    pub address: String,
    /// Its host may be taken away without notice.
    pub transient: bool,
    /// On how many hosts it wants weights saved.
    pub saved_copies: u8,
    /// Recorded if this node is the first of its cluster, and otherwise ignored.
    pub initial_hosts: u32,
    /// So is this.
    pub max_owners: u32,
    /// What the node's earlier lives saw of the store.
    pub remembered: Option<Watermark>,
}

/// The outcome of joining.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Joined {
    /// This process, with a higher incarnation than any before it.
    pub member: Member,
    /// The cluster.
    pub cluster: ClusterId,
    /// Shards are founded once this many hosts have joined. Every node gets the same figure.
    pub initial_hosts: u32,
    /// For how many owners those shards are made. That fixes their ranges, so it is the same everywhere too.
    pub first_owners: u32,
    /// How many members own shards at most.
    pub max_owners: u32,
    /// Whether chunks of fp8 are packed on the drives. All writers of a chunk must agree, so it never changes.
    pub packs_fp8: bool,
}

/// The outcome of [`Catalog::set_draining`].
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Marked {
    /// The member is as wanted.
    Done,
    /// Nobody has that name.
    NoMember,
    /// Its record is of this later revision.
    WrittenAt(i64),
}

/// Written once for each generation, and again when its format is raised. The format comes first, so that every version can read it.
pub(crate) struct Founding {
    pub(crate) format: u16,
    pub(crate) id: ClusterId,
    pub(crate) initial_hosts: u32,
    /// `None` in a cluster from before there was such a limit.
    pub(crate) max_owners: Option<u32>,
    pub(crate) packs_fp8: bool,
}

impl Record for Founding {
    type Head = (u16, u64, u32);
    type Tail = FoundingTail;

    fn store(&self) -> (Self::Head, Self::Tail) {
        let Self { format, id, initial_hosts, max_owners, packs_fp8 } = *self;
        ((format, id.0, initial_hosts), FoundingTail { max_owners, packs_fp8 })
    }

    fn load((format, id, initial_hosts): Self::Head, tail: Self::Tail) -> Result<Self, Unreadable> {
        Ok(Self {
            format,
            id: ClusterId(id),
            initial_hosts,
            max_owners: tail.max_owners,
            packs_fp8: tail.packs_fp8,
        })
    }
}

impl Founding {
    /// An earlier release may have made some of the first shards, and the rest must fit between them.
    fn first_owners(&self) -> u32 {
        self.initial_hosts.min(self.max_owners.unwrap_or(u32::MAX))
    }

    pub(crate) fn find(record: &KeyValue) -> Result<Self> {
        match decode_plain(record)? {
            1..=FORMAT => decode(record),
            RESTORING => {
                Err(CatalogError::Unavailable("`tensorkeel metadata restore` has not finished".into()))
            }
            format => Err(CatalogError::Invalid(format!(
                "the cluster's records have format {format}, but this version of tensorkeel reads up to {FORMAT}"
            ))),
        }
    }
}

impl Catalog {
    /// Makes this process the node called `applicant.name`, founding the cluster if there is none.
    ///
    /// A node that an operator has drained still is. A cluster of an earlier format is closed to its release for good.
    pub async fn join(&self, applicant: &Applicant) -> Result<Joined> {
        let founding = self.find_or_found(applicant).await?;
        let member = self.change_member(&applicant.name, |previous, revision| {
            let incarnation =
                Incarnation::next(previous.map(|member| member.id.incarnation), founding.id, revision);
            Some(Member {
                id: NodeId { key: NodeKey::of(&applicant.name), incarnation },
                name: applicant.name.clone(),
                host: applicant.host.clone(),
                address: applicant.address.clone(),
                draining: previous.is_some_and(|member| member.draining && !member.stopping),
                tainted: previous.is_some_and(|member| member.tainted),
                stopping: false,
                ending: false,
                rack: applicant.rack.clone(),
                protocols: Some(Protocols::OURS),
                silent: false,
                degraded: false,
                transient: applicant.transient,
                saved_copies: applicant.saved_copies,
            })
        });
        let member = member.await?.expect("joining writes a record");
        self.guard.member.get_or_init(|| member.id.key);
        let Founding { id: cluster, initial_hosts, max_owners, packs_fp8, .. } = founding;
        let max_owners = max_owners.unwrap_or(DEFAULT_MAX_OWNERS);
        Ok(Joined {
            member,
            cluster,
            initial_hosts,
            first_owners: founding.first_owners(),
            max_owners,
            packs_fp8,
        })
    }

    /// The members, if the cluster is of an earlier format. Any that still runs loses the store when this process joins.
    pub async fn members_of_earlier_format(&self) -> Result<Vec<Member>> {
        match self.get(self.keys.cluster()).await?.as_ref().map(Founding::find).transpose()? {
            Some(founding) if founding.format < FORMAT => {
                Ok(self.census().await?.map_or_else(Vec::new, |census| census.members))
            }
            _ => Ok(Vec::new()),
        }
    }

    /// The member called `name`.
    pub async fn member(&self, name: &Name) -> Result<Option<Member>> {
        member_in(self.get(self.keys.member(NodeKey::of(name))).await?.as_ref(), name)
    }

    /// Whether the process `node`, which has joined at some time, has been removed or succeeded since.
    pub async fn has_ended(&self, node: NodeId) -> Result<bool> {
        let member =
            self.get(self.keys.member(node.key)).await?.as_ref().map(decode::<Member>).transpose()?;
        Ok(member.is_none_or(|it| it.id.incarnation > node.incarnation))
    }

    /// Removes `dead`, on an operator's word. Returns false, and leaves it, if it has started again since.
    pub async fn forget(&self, dead: &Member) -> Result<bool> {
        let change = |member: Option<&Member>, _| member.filter(|member| member.id != dead.id).cloned();
        Ok(self.change_member(&dead.name, change).await?.is_none())
    }

    /// Gives up on a node that is [absent](crate::Census::absent) or has expired. Returns whether it was either.
    pub async fn forget_absent(&self, name: &Name) -> Result<bool> {
        let reads = [self.keys.absent(NodeKey::of(name)), self.keys.expired(NodeKey::of(name))].map(Op::get);
        let records = self.transact(reads.into()).await?.records;
        for KeyValue { key, mod_revision, .. } in &records {
            let unchanged = Compare::modified_at(key.clone(), *mod_revision);
            self.transact(vec![Txn::when([unchanged], [Op::delete(key.clone())], []).into()]).await?;
        }
        Ok(!records.is_empty())
    }

    /// Marks a member as being emptied, or no longer, unless its record has been written since the revision `as_of`.
    ///
    /// It writes even what is so already, so that an earlier call cannot land after it.
    pub async fn set_draining(&self, name: &Name, draining: bool, as_of: i64) -> Result<Marked> {
        let key = self.keys.member(NodeKey::of(name));
        let record = self.get(key.clone()).await?;
        let Some((member, record)) = member_in(record.as_ref(), name)?.zip(record) else {
            return Ok(Marked::NoMember);
        };
        if record.mod_revision > as_of {
            return Ok(Marked::WrittenAt(record.mod_revision));
        }
        let wanted = encode(&marked(member, draining));
        let unchanged = Compare::modified_at(key.clone(), record.mod_revision);
        let write = Txn::when([unchanged], [Op::put(key.clone(), wanted.clone())], []);
        match self.transact(vec![write.into(), Op::get(key)]).await?.records.pop() {
            None => Ok(Marked::NoMember),
            Some(after) if after.value != wanted => Ok(Marked::WrittenAt(after.mod_revision)),
            Some(_) => self.await_note_of_change().await.map(|()| Marked::Done),
        }
    }

    /// Drains the process of `member` while its machine is `tainted`. An operator's drain stays as it is.
    ///
    /// Returns whether there was anything to do.
    pub async fn follow_taint(&self, member: &Member, tainted: bool) -> Result<bool> {
        let is_due = |now: &Member| if tainted { !now.draining || now.stopping } else { now.tainted };
        if !self.member(&member.name).await?.as_ref().is_some_and(is_due) {
            return Ok(false);
        }
        let change = |now| if is_due(&now) { Member { tainted, ..marked(now, tainted) } } else { now };
        self.change_life(member, change).await.map(|()| true)
    }

    /// Marks the process `me` as about to end, and perhaps as `draining` until then, unless it is draining anyway.
    pub async fn set_stopping(&self, me: &Member, draining: bool) -> Result<()> {
        let change = |member: Option<&Member>, _| match member? {
            member if member.id != me.id => Some(member.clone()),
            member if member.draining => Some(Member { ending: !member.stopping, ..member.clone() }),
            member => Some(Member { draining, stopping: true, ..member.clone() }),
        };
        self.change_member(&me.name, change).await.map(drop)
    }

    /// Says whether the process of `member` is silent.
    pub async fn set_silent(&self, member: &Member, silent: bool) -> Result<()> {
        self.change_life(member, |now| Member { silent, ..now }).await
    }

    /// Says whether it is degraded.
    pub async fn set_degraded(&self, member: &Member, degraded: bool) -> Result<()> {
        self.change_life(member, |now| Member { degraded, ..now }).await
    }

    /// A later life's record stays as it is.
    async fn change_life(&self, member: &Member, change: impl Fn(Member) -> Member) -> Result<()> {
        let change = |now: Option<&Member>, _| {
            now.cloned().map(|now| if now.id == member.id { change(now) } else { now })
        };
        self.change_member(&member.name, change).await.map(drop)
    }

    /// Holds unless this process has joined, and has since expired or been forgotten.
    pub(crate) fn is_still_member(&self) -> Option<Compare> {
        self.guard.member.get().map(|me| Compare::modified_since(self.keys.member(*me), 1))
    }

    /// Deletes all that the store has for a member.
    pub(crate) fn removal(&self, node: NodeKey) -> [Op; 2] {
        [self.keys.member(node), self.keys.intent(node)].map(Op::delete)
    }

    async fn find_or_found(&self, applicant: &Applicant) -> Result<Founding> {
        let key = self.keys.cluster();
        let mut record = self.get(key.clone()).await?;
        if record.is_none() && applicant.remembered.is_none() {
            let id = ClusterId::first(rand::random());
            let (initial_hosts, max_owners) = (applicant.initial_hosts, Some(applicant.max_owners));
            let founding = Founding { format: FORMAT, id, initial_hosts, max_owners, packs_fp8: true };
            let put = Op::put(key.clone(), encode(&founding));
            let create = Txn::when([Compare::modified_at(key.clone(), 0)], [put], []);
            record = self.transact(vec![create.into(), Op::get(key)]).await?.records.pop();
        }
        let record = record.ok_or_else(|| self.guard.refuse("it holds no cluster".into()))?;

        let founding = Founding::find(&record)?;
        match &applicant.remembered {
            Some(mark) if mark.cluster == founding.id => {}
            // An operator has restored the store, so its revisions have nothing to do with the mark.
            Some(mark) if founding.id.succeeds(mark.cluster) => {
                self.remind(mark).await?;
            }
            Some(mark) if founding.id.in_generation(mark.cluster.generation()) == mark.cluster => {
                let seen = mark.cluster.generation();
                return Err(self.guard.refuse(format!(
                    "it was restored without knowledge of generation {seen}, in which this node has run (restore \
                     it again, with `--replace --after-generation {seen}`)"
                )));
            }
            // One that has known a model stays out, in case the operator has replaced the wrong cluster.
            Some(mark)
                if mark.knows_no_model() && self.get(self.keys.discarded(mark.cluster)).await?.is_some() => {}
            Some(_) => {
                return Err(self.guard.refuse("it holds another cluster than this node belonged to".into()));
            }
            None => {}
        }
        let mark = applicant.remembered.as_ref().filter(|mark| mark.cluster == founding.id);
        let raised = match founding.format {
            FORMAT => Some(record.value.clone()),
            _ if self.has_gone_backwards(mark).await? => None,
            _ => Some(self.raise_format(&record, &founding).await?),
        };
        self.guard.bind(founding.id, raised.as_ref().unwrap_or(&record.value));
        if let Some(mark) = mark {
            self.resume(mark).await?;
        }
        raised
            .map(|_| founding)
            .ok_or_else(|| self.guard.refuse("it has lost a write that a node has seen".into()))
    }

    /// Returns the founding record that has replaced `record`. Every node that tries writes the same.
    async fn raise_format(&self, record: &KeyValue, founding: &Founding) -> Result<Bytes> {
        let (key, raised) = (self.keys.cluster(), encode(&Founding { format: FORMAT, ..*founding }));
        let unchanged = Compare::value(key.clone(), record.value.clone());
        let raise = Txn::when([unchanged], [Op::put(key.clone(), raised.clone())], []);
        let after = self.transact(vec![raise.into(), Op::get(key)]).await?.records.pop();
        let after = after.map(|it| it.value).filter(|it| *it == raised);
        after.ok_or_else(|| CatalogError::Unavailable("its cluster has just been replaced".into()))
    }

    /// Replaces a member's record by compare-and-swap, and returns the new one. `None` is no record.
    ///
    /// `change` is also given the revision at which the store held the old one.
    async fn change_member(
        &self,
        name: &Name,
        change: impl Fn(Option<&Member>, u64) -> Option<Member>,
    ) -> Result<Option<Member>> {
        let key = self.keys.member(NodeKey::of(name));
        let mut reply = self.transact(vec![Op::get(key.clone())]).await?;
        for _ in 0..RACES {
            let record = reply.records.last();
            let after = change(member_in(record, name)?.as_ref(), reply.revision.unsigned_abs());
            let writes = match &after {
                Some(member) => {
                    vec![
                        Op::put(key.clone(), encode(member)),
                        Op::delete(self.keys.absent(member.id.key)),
                        Op::delete(self.keys.expired(member.id.key)),
                    ]
                }
                None => self.removal(NodeKey::of(name)).into(),
            };
            let unchanged = Compare::modified_at(key.clone(), record.map_or(0, |record| record.mod_revision));
            let ops = vec![Txn::when([unchanged], writes, []).into(), Op::get(key.clone())];
            reply = self.transact(ops).await?;
            // The record tells, not the comparison: a repeat of this very request may have won.
            if member_in(reply.records.last(), name)? == after {
                return Ok(after);
            }
        }
        Err(CatalogError::Unavailable(format!("the record of {name} keeps changing; do two nodes share it?")))
    }
}

fn member_in(record: Option<&KeyValue>, name: &Name) -> Result<Option<Member>> {
    match record.map(decode::<Member>).transpose()? {
        Some(other) if other.name != *name => Err(CatalogError::Invalid(format!(
            "the name {name} hashes to the same key as the member {}; choose another",
            other.name
        ))),
        member => Ok(member),
    }
}

fn marked(member: Member, draining: bool) -> Member {
    Member { draining, tainted: false, stopping: false, ending: member.has_announced_stop(), ..member }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::keys::encode_plain;

    #[test]
    fn a_store_of_another_format_is_refused_by_both_numbers_and_one_being_restored_is_waited_for() {
        let read = |format: u16| {
            Founding::find(&KeyValue { value: encode_plain(&format), ..KeyValue::default() }).err()
        };

        let refusal = read(FORMAT + 1).unwrap();
        assert!(refusal.to_string().contains("format 4, but this version of tensorkeel reads up to 3"));
        assert!(!refusal.is_retryable() && read(RESTORING).unwrap().is_retryable());
    }

    #[test]
    fn a_cluster_from_before_the_limit_on_owners_keeps_the_ranges_of_its_first_shards() {
        let read = |value| Founding::find(&KeyValue { value, ..KeyValue::default() }).unwrap();

        let old = read(encode_plain(&(FORMAT, ClusterId::first(7), 400u32)));
        assert_eq!((old.id, old.first_owners()), (ClusterId::first(7), 400));
        assert!(!old.packs_fp8, "its drives may have fragments of fp8 that is not packed");
        assert_eq!(read(encode(&Founding { max_owners: Some(128), ..old })).first_owners(), 128);
    }

    #[test]
    fn a_record_under_a_colliding_name_is_refused() {
        let [ours, theirs] = ["ours", "theirs"].map(|name| Name::new(name).unwrap());
        let id = NodeId { key: NodeKey::of(&ours), incarnation: Incarnation(1) };
        let member = Member { id, ..Member::new(theirs, id.incarnation, "a:1".into()) };
        let record = KeyValue { value: encode(&member), ..KeyValue::default() };

        assert!(matches!(member_in(Some(&record), &ours), Err(CatalogError::Invalid(_))));
    }

    #[test]
    fn a_record_from_before_there_were_racks_has_none() {
        let id = NodeId { key: NodeKey(1), incarnation: Incarnation(1) };
        let value = encode_plain(&(id, "name", "host", "a:1", true, true));

        let member: Member = decode(&KeyValue { value: value.clone(), ..KeyValue::default() }).unwrap();

        assert_eq!((encode(&member), member.rack), (value, None));
    }
}
