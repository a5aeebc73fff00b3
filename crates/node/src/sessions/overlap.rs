//! Tells an engine what an append over listed blocks needs no room for, before it reserves any.

use tensorkeel_core::engine::{Outline, Overlap};
use tensorkeel_core::{BlockInfo, Result, Version};
use tensorkeel_protocol::copies::{Held, SessionCopy};
use tokio::time::Instant;

use super::Sessions;
use super::holdings::resident;
use crate::store::Cached;

impl Sessions {
    pub(crate) async fn overlap(
        &self,
        Outline { session, at, blocks, state }: Outline,
        deadline: Instant,
    ) -> Result<Overlap> {
        // The append that this repeats may still be unconfirmed.
        let _lock = self.lock(&session, deadline).await?;
        let blocks = Vec::from_iter(blocks.into_iter().map(|(key, len)| BlockInfo {
            key,
            len,
            version: Version(0.into()),
        }));
        let memory = self.holdings.store.memory();
        let overlap = |copy: &SessionCopy<Cached>| {
            let later = &copy.chunks()[copy.prefix(at).count()..];
            let is_alike = |(new, held): &(&[BlockInfo], &Held<Cached>)| {
                resident(held).is_some_and(|it| it.is_laid_out_as(&session.namespace, new))
            };
            let alike =
                memory.chunk_size().split_before_state(&blocks, state).zip(later).take_while(is_alike);
            let own_bytes: u64 = copy.chunks().iter().map(kept_bytes).sum();
            let bytes = own_bytes + blocks.iter().map(|it| u64::from(it.len)).sum::<u64>();
            let freed = later.iter().filter(|held| held.bytes.as_ref().is_some_and(Cached::is_sole_user));
            let left = bytes - freed.map(kept_bytes).sum::<u64>();
            Overlap {
                repeated: alike.map(|(new, _)| new.len() as u32).sum(),
                needs_cut: memory.needs_cut(&session.namespace, bytes, left),
            }
        };
        Ok(self.holdings.with_copy(&session, overlap).unwrap_or_default())
    }
}

fn kept_bytes(held: &Held<Cached>) -> u64 {
    held.bytes.as_ref().and_then(Cached::kept_bytes).unwrap_or(0).into()
}
