//! Leaves out of an open's reply the chunks that its sender lists already.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tensorkeel_core::{ChunkRef, Digest};

use super::{Reply, Session};

/// Stands for the chunks with which the sender believes that a session begins.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct KnownChunks {
    count: u32,
    digest: Digest,
}

impl KnownChunks {
    /// It covers the hints too, which comparisons of chunks leave out.
    pub fn of(chunks: &[ChunkRef]) -> Self {
        let mut text = Vec::with_capacity(size_of_val(chunks));
        for &ChunkRef { id, blocks, bytes, first_key, stripe, cut, is_state } in chunks {
            let stripe = stripe.map_or(0, |it| it.0.get());
            text.extend_from_slice(&id.0.0);
            text.extend_from_slice(&first_key.to_bits().to_le_bytes());
            text.extend_from_slice(
                [blocks, bytes, stripe, cut.0, is_state.into()].map(u32::to_le_bytes).as_flattened(),
            );
        }
        Self { count: chunks.len() as u32, digest: Digest::of(&text) }
    }

    /// `session` without these chunks if it begins with them, and otherwise whole.
    pub(super) fn omit_from(self, session: &Arc<Session>) -> Arc<Session> {
        match session.chunks.split_at_checked(self.count as usize) {
            Some((first, rest)) if Self::of(first) == self => Arc::new(Session {
                chunks: rest.to_vec(),
                holders: session.holders.clone(),
                attached_to: session.attached_to.clone(),
                ..**session
            }),
            _ => session.clone(),
        }
    }
}

impl Reply {
    /// Puts back the `known` chunks of its request, if they were left out.
    pub fn restore(&mut self, mut known: Vec<ChunkRef>) {
        let is_short =
            |it: &Session| it.chunks.iter().map(|chunk| u64::from(chunk.blocks)).sum::<u64>() < it.len.into();
        if let Some(session) = self.session.as_mut().filter(|session| is_short(session)).map(Arc::make_mut) {
            known.append(&mut session.chunks);
            session.chunks = known;
        }
    }
}
