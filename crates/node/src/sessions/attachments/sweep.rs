//! The owner of a chain's shard compares each attached chain with its session, round after round.
//!
//! That binds the chains which are unbound, and frees those whose sessions have ended, whatever their puts and frees left undone.
//! The comparison is not logged, and only picks the chains for which the logged question is worth asking.

use std::rc::Rc;
use std::time::Duration;

use foldhash::HashMap;
use futures::stream::{self, StreamExt};
use tensorkeel_core::{SessionId, Stamp};
use tensorkeel_protocol::state::{Anchor, ended_until};
use tokio::time::Instant;

use super::{AT_ONCE, Attached, LINK_TIMEOUT, Sessions};
use crate::directory::walk;

/// A node rests this long for each record that it has passed and each owner that it has asked, within bounds.
const PAUSE_PER_RECORD: Duration = Duration::from_micros(100);
const PAUSE_PER_OWNER: Duration = Duration::from_millis(100);
const MIN_PAUSE: Duration = Duration::from_secs(1);
/// An unbound chain waits as long for its session to be opened. It may instead have been freed before it had a link.
const MAX_PAUSE: Duration = Duration::from_secs(30);
const UNBOUND_WAIT: Duration = MAX_PAUSE.saturating_mul(2);

/// Since when each unbound chain, as of its last renewal, has had a link and no session.
type Waiting = HashMap<(SessionId, Stamp), Instant>;

/// A session that has lost the anchor counts as one that has ended.
type Question = (SessionId, Option<Anchor>);

impl Sessions {
    pub(in crate::sessions) async fn sweep_attachments(self: Rc<Self>) {
        let (mut pause, mut waiting) = (MIN_PAUSE, Waiting::default());
        loop {
            self.directory.rest(pause).await;
            let (mut records, mut by_session) = (0, HashMap::<_, Vec<_>>::default());
            for (_, state) in self.directory.owned_states() {
                walk(state.sessions(), |(chain, record)| {
                    records += 1;
                    if let Some(to) = &record.attached_to
                        && let Some(session) = &to.name
                    {
                        let attached = Attached { chain: chain.clone(), to: to.clone(), must_exist: false };
                        by_session.entry((session.clone(), to.anchor)).or_default().push(attached);
                    }
                })
                .await;
            }
            let owners = self.directory.machine().topology().seats().min(by_session.len());
            pause =
                (PAUSE_PER_RECORD * records + PAUSE_PER_OWNER * owners as u32).clamp(MIN_PAUSE, MAX_PAUSE);
            waiting = self.compare(by_session.into_iter().collect(), waiting).await;
        }
    }

    /// Returns the chains that are still waiting.
    async fn compare(&self, all: Vec<(Question, Vec<Attached>)>, before: Waiting) -> Waiting {
        let standings = self.standings.ask(all.iter().map(|(question, _)| question.clone()).collect()).await;
        let chains = all.iter().zip(standings).flat_map(|(((session, _), chains), standing)| {
            chains.iter().map(move |attached| (session, attached, standing))
        });
        let (mut due, mut waiting) = (Vec::new(), Waiting::default());
        walk(chains, |(session, attached, standing)| {
            let since = before.get(&attached.renewal()).copied();
            let is_settled =
                standing.is_some_and(|(it, as_of)| it.is_some() || attached.to.binding(as_of).is_some());
            waiting.extend(since.filter(|_| !is_settled).map(|since| (attached.renewal(), since)));
            let Some((standing, as_of)) = standing else { return };
            let must_exist = since.is_some_and(|since| since.elapsed() >= UNBOUND_WAIT);
            let binding = attached.to.binding(as_of);
            let is_due = match binding {
                Some(at) => at <= ended_until(standing, as_of),
                None => standing.is_some() || since.is_none() || must_exist,
            };
            due.extend(
                is_due.then(|| (session, Attached { must_exist, ..attached.clone() }, binding.is_some())),
            );
        })
        .await;

        let links = stream::iter(due).map(async |(session, attached, is_bound)| {
            let shards = [session, &attached.chain].map(|id| id.slot());
            let deadline = Instant::now() + LINK_TIMEOUT;
            let outcome = match is_bound {
                _ if shards.iter().any(|slot| self.directory.is_down(*slot)) => return None,
                true => self.settle(session, &attached, deadline).await,
                false => self.link(session, &attached, deadline).await,
            };
            outcome.ok().map(|()| attached.renewal())
        });
        let done: Vec<_> = links.buffer_unordered(AT_ONCE).collect().await;
        done.into_iter()
            .flatten()
            .for_each(|renewal| _ = waiting.entry(renewal).or_insert_with(Instant::now));
        waiting
    }
}

impl Attached {
    fn renewal(&self) -> (SessionId, Stamp) {
        (self.chain.clone(), self.to.renewed)
    }
}
