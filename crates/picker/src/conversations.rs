//! What the picker remembers of each conversation, with or without a name.
//!
//! One without a name is known by the end of its last prompt, which the next prompt has among its prefixes.

use std::net::SocketAddr;
use std::num::NonZeroUsize;

use lru::LruCache;
use tensorkeel_client::{Name, TurnCosts};
use tokio::time::Instant;
use twox_hash::XxHash3_64;

use crate::homes::MAX_NAMESPACES;
use crate::request::{Model, Request};

const REMEMBERED: NonZeroUsize = NonZeroUsize::new(1 << 18).unwrap();

/// By the hash of a tenant and a name, or of a prompt's longest prefix.
pub(crate) struct Conversations(LruCache<u64, LastTurn>);

#[derive(Clone, Copy)]
pub(crate) struct LastTurn {
    pub(crate) engine: SocketAddr,
    pub(crate) model: Option<Model>,
    /// Its context, in mean contexts.
    pub(crate) size: f64,
    /// When a hint chose that engine, if the turn has yet to come.
    pub(crate) hinted: Option<Instant>,
    pub(crate) homes: SeenHomes,
}

/// The hashes of a session's homes in all namespaces, as of the last time that none seemed to be missing.
#[derive(Clone, Copy, Default)]
pub(crate) struct SeenHomes {
    hashes: [u32; MAX_NAMESPACES],
    count: u8,
}

impl Conversations {
    pub(crate) fn new() -> Self {
        Self(LruCache::new(REMEMBERED))
    }

    /// The last turn of the conversation that `request` goes on with.
    pub(crate) fn last_turn(&self, request: &Request) -> Option<LastTurn> {
        keys(request).find_map(|key| self.0.peek(&key).copied())
    }

    pub(crate) fn remember(&mut self, request: &Request, turn: LastTurn) {
        // Otherwise each turn without a name would take another conversation's place.
        keys(request).find_map(|key| self.0.pop(&key));
        keys(request).next().inspect(|key| _ = self.0.put(*key, turn));
    }
}

/// What the conversation of `request` may be known by, the latest first.
fn keys(request: &Request) -> impl Iterator<Item = u64> {
    let prefixes = if request.session.is_some() { &[] } else { &request.prefixes[..] };
    let tenant = request.tenant.as_ref().map_or(0, |it| XxHash3_64::oneshot(it.as_bytes()));
    let name = request.session.iter().map(move |name| XxHash3_64::oneshot_with_seed(tenant, name.as_bytes()));
    name.chain(prefixes.iter().rev().map(|(_, hash)| *hash))
}

impl SeenHomes {
    /// Which of the sessions of one name is the one in use, if the last turn went to the node `previous`.
    ///
    /// One whose home has no engine for the request's model is likely to be another model's.
    pub(crate) fn choose(
        &self,
        found: &[TurnCosts],
        previous: Option<&Name>,
        has_engine: impl Fn(&Name) -> bool,
    ) -> Option<usize> {
        // Of several namespaces only one is in use, and a move is most likely that one's. A further home is no move.
        let has_moved = |it: &TurnCosts| found.len() <= self.count.into() && !self.hashes.contains(&hash(it));
        let rank = |it: &TurnCosts| {
            (!it.home.as_ref().is_some_and(&has_engine), !has_moved(it), it.home.as_ref() != previous)
        };
        (0..found.len()).min_by_key(|at| rank(&found[*at]))
    }

    pub(crate) fn after(self, found: &[TurnCosts]) -> Self {
        let hashes = std::array::from_fn(|at| found.get(at).map_or(0, hash));
        // A lookup that was not answered in time must not make its home look new at the next turn.
        if found.len() < self.count.into() { self } else { Self { hashes, count: found.len() as u8 } }
    }
}

fn hash(costs: &TurnCosts) -> u32 {
    costs.home.as_ref().map_or(0, |home| XxHash3_64::oneshot(home.as_str().as_bytes()) as u32)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn another_tenants_session_of_the_same_name_is_another_conversation() {
        let of = |tenant: Option<&str>| Request {
            session: Some("agent".into()),
            tenant: tenant.map(Into::into),
            ..Request::default()
        };
        let (mut all, engine) = (Conversations::new(), ([127, 0, 0, 1], 1).into());

        all.remember(
            &of(Some("a")),
            LastTurn { engine, model: None, size: 1.0, hinted: None, homes: SeenHomes::default() },
        );

        assert_eq!(
            [Some("a"), Some("b"), None].map(|it| all.last_turn(&of(it)).is_some()),
            [true, false, false]
        );
    }
}
