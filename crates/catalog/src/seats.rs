//! Which nodes may confirm aliases while the store is away, and together with whom.
//!
//! A node writes its *seat* before it reads the models, and a move reads the seats after it has written its model.
//! So either the node has read the move, or the move knows of the node.

use std::collections::{BTreeMap, BTreeSet};

use tensorkeel_core::{Member, Name, NodeId};

use crate::etcd::kv::{Compare, KeyValue, Op, Txn};
use crate::keys::{decode, decode_plain, encode_plain};
use crate::{Catalog, CatalogError, Result};

/// The nodes of which a majority can confirm an alias.
pub type Jury = BTreeSet<NodeId>;

/// One node's place in a jury.
pub struct Seat {
    /// That node's name.
    pub name: Name,
    /// The jury.
    pub jury: Jury,
}

/// etcd allows 128 operations in a request.
const SWEPT_AT_ONCE: usize = 32;

impl Catalog {
    /// The seats, but for those whose processes have been replaced or forgotten, or have announced their end.
    ///
    /// A node that has expired keeps its own, since it may only be cut off.
    pub async fn seats(&self) -> Result<BTreeMap<NodeId, Seat>> {
        Ok(self.read_seats().await?.into_iter().filter_map(|(_, seat)| seat).collect())
    }

    /// Gives the node `me` a seat in `jury`, or none. After an error it may have either that or its former one.
    pub async fn take_seat(&self, me: NodeId, jury: Option<&Jury>) -> Result<()> {
        let (key, seats) = (self.keys.seat(me.key), self.read_seats().await?);
        let wanted = jury.map(|jury| encode_plain(&(me, jury)));
        // The comparisons stop a request that arrives late.
        let revision = seats.iter().find(|it| it.0.key == key).map_or(0, |it| it.0.mod_revision);
        let write = wanted.clone().map_or(Op::delete(key.clone()), |it| Op::put(key.clone(), it));
        let void = seats.iter().filter(|(record, seat)| seat.is_none() && record.key != key);
        let swept = void
            .take(SWEPT_AT_ONCE)
            .map(|(it, _)| (it.key.clone(), it.mod_revision, Op::delete(it.key.clone())));
        let writes = swept.chain([(key.clone(), revision, write)]);
        let writes = writes.map(|(key, at, op)| Txn::when([Compare::modified_at(key, at)], [op], []).into());
        let mut after = self.transact(writes.chain([Op::get(key.clone())]).collect()).await?.records;
        match after.pop().map(|it| it.value) == wanted {
            true => Ok(()),
            false => Err(CatalogError::Unavailable("this node's seat has changed meanwhile".into())),
        }
    }

    async fn read_seats(&self) -> Result<Vec<(KeyValue, Option<(NodeId, Seat)>)>> {
        let records = self.transact(vec![Op::get_prefix(self.keys.seats())]).await?.records;
        let mut seats = Vec::new();
        for batch in records.chunks(SWEPT_AT_ONCE) {
            let read: Vec<(NodeId, Jury)> = batch.iter().map(decode_plain).collect::<Result<_>>()?;
            let keys = read.iter().flat_map(|it| [self.keys.member(it.0.key), self.keys.expired(it.0.key)]);
            let found = self.transact(keys.map(Op::get).collect()).await?.records;
            let members: Vec<Member> = found.iter().map(decode).collect::<Result<_>>()?;
            let seat = |(node, jury)| {
                let member = members.iter().find(|it| it.id == node && !it.stopping && !it.ending)?;
                Some((node, Seat { name: member.name.clone(), jury }))
            };
            seats.extend(batch.iter().cloned().zip(read.into_iter().map(seat)));
        }
        Ok(seats)
    }
}
