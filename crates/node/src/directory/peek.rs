//! Questions about many sessions at once, which their shards' owners answer without logging them.
//!
//! An answer comes from committed state, but that may be out of date. So it serves only those who clean up, and who
//! compare its [`Stamp`](tensorkeel_core::Stamp) with that of what they would remove.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use futures::{StreamExt, stream};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tensorkeel_core::SessionId;
use tensorkeel_protocol::state::ShardState;
use tensorkeel_transport::Channel;
use tokio::time::Instant;

use super::Directory;
use crate::peer_calls::Calls;

const MAX_BATCH: usize = 1024;
const BATCHES_AT_ONCE: usize = 4;
const TIMEOUT: Duration = Duration::from_secs(2);

type Batch<Q> = Vec<(SessionId, Q)>;

/// Both ends of one kind of question `Q`, with answers `A`.
pub(crate) struct Peek<Q, A> {
    directory: Rc<Directory>,
    calls: Rc<Calls<Batch<Q>, Vec<Option<A>>>>,
}

impl<Q, A> Peek<Q, A>
where
    Q: Serialize + DeserializeOwned + 'static,
    A: Serialize + DeserializeOwned + 'static,
{
    /// Starts to answer on `channel`, for the shards that this node keeps.
    pub(crate) fn start(
        directory: Rc<Directory>,
        channel: Channel,
        answer: fn(&ShardState, &SessionId, Q) -> A,
    ) -> Self {
        let (calls, own) = (Calls::new(directory.links.clone(), channel), directory.clone());
        calls.serve(move |batch: Batch<Q>, _| {
            let machine = own.machine();
            let answers = batch.into_iter().take(MAX_BATCH).map(|(session, question)| {
                machine.state_at(session.slot()).map(|state| answer(state, &session, question))
            });
            std::future::ready(Ok(answers.collect()))
        });
        Self { directory, calls }
    }

    /// The answer to each question, unless its shard gave none.
    pub(crate) async fn ask(&self, questions: Batch<Q>) -> Vec<Option<A>> {
        let mut answers = Vec::from_iter(questions.iter().map(|_| None));
        let mut by_owner = BTreeMap::<_, Vec<(Vec<usize>, Batch<Q>)>>::new();
        for (place, question) in questions.into_iter().enumerate() {
            let owner =
                self.directory.machine().topology().shard_at(question.0.slot()).map(|shard| shard.owner);
            let Some(batches) = owner.map(|owner| by_owner.entry(owner).or_default()) else { continue };
            if batches.last().is_none_or(|(places, _)| places.len() == MAX_BATCH) {
                batches.push(Default::default());
            }
            batches.last_mut().expect("there is one").extend([(place, question)]);
        }
        let batches =
            by_owner.into_iter().flat_map(|(owner, all)| all.into_iter().map(move |batch| (owner, batch)));
        let calls = stream::iter(batches).map(async |(owner, (places, batch))| {
            let answer = self.calls.call(owner, batch, Instant::now() + TIMEOUT).await;
            places.into_iter().zip(answer.and_then(Result::ok).unwrap_or_default())
        });
        let mut calls = std::pin::pin!(calls.buffer_unordered(BATCHES_AT_ONCE));
        while let Some(batch) = calls.next().await {
            batch.for_each(|(place, answer)| answers[place] = answer);
        }
        answers
    }
}
