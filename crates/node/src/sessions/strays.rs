//! Frees the chains that were put for a session while its shard was silent, once that session has ended.
//!
//! The owner of such a chain's shard asks the owner of the session's, round after round. That is not logged: `hits` keeps
//! the chain from being served meanwhile, and one that goes too early is only a miss.

use std::rc::Rc;
use std::time::Duration;

use foldhash::HashMap;
use futures::stream::{self, StreamExt};
use tensorkeel_core::SessionId;
use tensorkeel_protocol::state::{SessionOp, ShardState, Terms, Verdict};
use tensorkeel_transport::Channel;
use tokio::time::Instant;

use super::Sessions;
use crate::directory::{Peek, walk};

/// A node rests this long for each record that it has passed and each owner that it has asked, within bounds.
const PAUSE_PER_RECORD: Duration = Duration::from_micros(100);
const PAUSE_PER_OWNER: Duration = Duration::from_millis(100);
const MIN_PAUSE: Duration = Duration::from_secs(1);
const MAX_PAUSE: Duration = Duration::from_secs(30);
/// How long a stray waits for its session to be opened.
const FIRST_OPEN_WAIT: Duration = MAX_PAUSE.saturating_mul(2);
const AT_ONCE: usize = 16;

impl Sessions {
    pub(super) async fn free_strays(self: Rc<Self>) {
        // A state from before the put knows nothing of its session.
        let keeps = |state: &ShardState, session: &SessionId, terms: Terms| {
            (state.stamp() >= terms.since).then(|| state.keeps(session, terms))
        };
        let peek = Peek::start(self.directory.clone(), Channel::Chains, keeps);
        let (mut pause, mut waiting) = (MIN_PAUSE, HashMap::default());
        loop {
            self.directory.rest(pause).await;
            let (mut records, mut strays, mut questions) = (0, Vec::new(), Vec::new());
            for (_, state) in self.directory.owned_states() {
                walk(state.sessions(), |(chain, record)| {
                    records += 1;
                    if let Some(to) = record.attached_to.as_ref().filter(|to| to.is_stray(chain)) {
                        strays.push((chain.clone(), record.incarnation));
                        questions.push((to.session.clone(), to.terms));
                    }
                })
                .await;
            }
            let owners = self.directory.machine().topology().seats().min(strays.len()) as u32;
            pause = (PAUSE_PER_RECORD * records + PAUSE_PER_OWNER * owners).clamp(MIN_PAUSE, MAX_PAUSE);

            let (mut ended, before) = (Vec::new(), std::mem::take(&mut waiting));
            for (stray, verdict) in strays.into_iter().zip(peek.ask(questions).await) {
                let since: Option<Instant> = before.get(&stray).copied();
                match verdict.flatten() {
                    Some(Verdict::Applied) => {}
                    Some(Verdict::Missing) if since.is_none_or(|it| it.elapsed() < FIRST_OPEN_WAIT) => {
                        waiting.insert(stray, since.unwrap_or_else(Instant::now));
                    }
                    Some(_) => ended.push(stray),
                    None => waiting.extend(since.map(|since| (stray, since))),
                }
            }
            let free = async |(chain, incarnation): (SessionId, _)| {
                let (slot, deadline) = (chain.slot(), Instant::now() + MIN_PAUSE);
                if let Ok(lock) = self.lock(&chain, deadline).await
                    && !self.directory.is_down(slot)
                {
                    drop(self.commit(lock, SessionOp::Free(Some(incarnation)), Vec::new(), deadline).await);
                }
            };
            stream::iter(ended).for_each_concurrent(AT_ONCE, free).await;
        }
    }
}
