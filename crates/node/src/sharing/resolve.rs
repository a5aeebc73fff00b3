//! Answers for the longest prefix of some keys: with its blocks, or only with its length.
//!
//! Whatever cannot be had is a miss and ends the prefix, be it for a dead holder, a silent shard or a full arena.

use std::time::Duration;

use tensorkeel_core::engine::{Query, View};
use tensorkeel_core::{ChunkId, ChunkRef, Result};
use tensorkeel_protocol::state::Record;
use tokio::time::{Instant, timeout_at};

use super::Sharing;
use super::matching::accepted;
use super::search::Place;
use crate::engines::Engine;
use crate::fetch::{Purpose, Want};
use crate::sessions::Part;

/// How long a holder is waited for when only a length is asked. It is what a fetch would allow.
const HOLDER_PATIENCE: Duration = Duration::from_millis(500);

impl Sharing {
    pub(super) async fn resolve(&self, engine: &Engine, query: &Query, deadline: Instant) -> Result<View> {
        let trail = self.search(query, true, deadline).await;
        // Or the room for the first blocks could be made by evicting the copies that have the later ones.
        let keep = |(_, place): &(_, Place)| match place {
            Place::Session(session, _) => Some(self.sessions.keep(session)),
            _ => None,
        };
        let _kept: Vec<_> = trail.places.iter().filter_map(keep).collect();
        let wants = trail.listed().map(|(_, record)| want(record)).collect();
        let mut arrivals = self.fetcher.fetch(&query.namespace, wants, Purpose::Turn).into_iter();
        let (mut parts, mut sessions, mut copies, mut len) = (Vec::new(), Vec::new(), Vec::new(), 0);
        for (position, place) in trail.places {
            if len < position as u32 {
                break;
            }
            match place {
                Place::Here(chunk) => {
                    parts.push((chunk, 0..1));
                    len += 1;
                }
                Place::Listed(_) => {
                    let arrival = arrivals.next().expect("each listed block was wanted");
                    let Ok(Ok(chunk)) = timeout_at(deadline, arrival).await else { break };
                    copies.extend(self.shelf.keep_copy(
                        trail.keys[position],
                        &query.namespace,
                        &chunk,
                        Duration::ZERO,
                    ));
                    extend(query, &mut parts, &mut len, [(chunk, 0..1)]);
                }
                Place::Session(session, end) => {
                    let Ok((taken, in_use)) = self.sessions.take(&session, len..end, deadline).await else {
                        break;
                    };
                    extend(query, &mut parts, &mut len, taken);
                    sessions.push(in_use);
                }
            }
        }
        self.shelf.note_read(&trail.keys[..len as usize]);
        self.ledger.list_copies(copies);
        Ok(View { missed: trail.keys.len() as u32 - len, ..engine.view(parts, sessions)? })
    }

    /// A record says only that a block was there, so its holders are asked too.
    pub(super) async fn prefix_len(&self, query: &Query, deadline: Instant) -> u32 {
        let trail = self.search(query, false, deadline).await;
        let (positions, blocks): (Vec<_>, Vec<_>) =
            trail.listed().map(|(position, record)| (position, (trail.keys[position], record))).unzip();
        let (is_held, _) = self.poll_holders(&blocks, HOLDER_PATIENCE).await;
        is_held.iter().position(|is_held| !is_held).map_or(trail.len, |lost| positions[lost]) as u32
    }
}

/// Adds `more` for as long as it is what was asked for. Whatever led to it may have been out of date.
fn extend(query: &Query, parts: &mut Vec<Part>, len: &mut u32, more: impl IntoIterator<Item = Part>) {
    for part in more {
        let (accepted, (chunk, blocks)) = (accepted(query, *len, &part), part);
        *len += accepted;
        parts.extend((accepted > 0).then_some((chunk, blocks.start..blocks.start + accepted)));
        if blocks.start + accepted < blocks.end {
            return;
        }
    }
}

fn want(record: &Record) -> Want {
    let chunk = ChunkRef::bare(ChunkId::of([record.version]), 1, record.len);
    Want { chunk, sources: record.holders.iter().rev().map(|holding| holding.node).collect() }
}
