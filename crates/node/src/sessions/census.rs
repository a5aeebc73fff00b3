//! Asks all of a session's holders for some chunks, before anything is done that would be wrong if one had them.
//!
//! A fetch asks a few holders, of those that the copy knows, and takes silence for a miss. That may cost a turn its
//! blocks, but it must not release a former home or replace a key.

use foldhash::HashSet;
use futures::stream::{self, StreamExt};
use tensorkeel_core::{ChunkId, ChunkRef, NodeId, SessionId};
use tensorkeel_protocol::state::Holder;

use super::Sessions;
use super::holdings::MAX_SOURCES;
use crate::store::Possession;

const AT_ONCE: usize = 64;
/// How often the directory may name further holders.
const MAX_ROUNDS: usize = 8;

impl Sessions {
    /// The most that any holder which is `concerned` has of `chunks`. `None` if the directory does not say who they are.
    ///
    /// It is asked last, since a holder that lacks them may just have passed them on.
    pub(super) async fn census(
        &self,
        session: &SessionId,
        chunks: &[ChunkRef],
        concerned: impl Fn(&Holder) -> bool,
    ) -> Option<Possession> {
        let (mut asked, mut most) = (HashSet::default(), Possession::Lacks);
        for round in 0..MAX_ROUNDS {
            let holders =
                self.holdings.with_copy(session, |copy| copy.holders().to_vec()).unwrap_or_default();
            let new = holders.into_iter().filter(|holder| concerned(holder) && asked.insert(*holder));
            let new = Vec::from_iter(new.map(|holder| holder.node));
            if new.is_empty() && round > 0 {
                return Some(most);
            }
            most = most.max(self.ask_holders(session, new, chunks).await);
            if most == Possession::Has {
                return Some(most);
            }
            if self.refresh_sources(session.clone()).await.is_none() {
                break;
            }
        }
        None
    }

    /// Whether a fetch that has missed `chunks` should be repeated, because it could not ask all holders and one has some.
    pub(crate) async fn find_further_source(&self, session: &SessionId, chunks: &[ChunkId]) -> bool {
        let question = self.holdings.with_copy(session, |copy| {
            let missed = copy.chunks().iter().map(|held| held.chunk).filter(|it| chunks.contains(&it.id));
            (copy.holders().len() > MAX_SOURCES).then(|| (copy.sources(0).collect(), Vec::from_iter(missed)))
        });
        let Some((holders, chunks)) = question.flatten() else { return false };
        self.ask_holders(session, holders, &chunks).await == Possession::Has
    }

    /// The first that has any of `chunks` becomes the copy's best source.
    async fn ask_holders(
        &self,
        session: &SessionId,
        mut holders: Vec<NodeId>,
        chunks: &[ChunkRef],
    ) -> Possession {
        holders.retain(|holder| !self.directory.machine().topology().is_proved_dead(*holder));
        let ask = async |holder| (holder, self.holdings.store.possession(holder, chunks).await);
        let (mut answers, mut most) =
            (stream::iter(holders).map(ask).buffer_unordered(AT_ONCE), Possession::Lacks);
        while let Some((holder, possession)) = answers.next().await {
            most = most.max(possession);
            if possession == Possession::Has {
                self.holdings.copies.borrow_mut().edit(session, |copy| copy.prefer_source(holder));
                break;
            }
        }
        most
    }
}
