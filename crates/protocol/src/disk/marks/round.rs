//! One round of a holder's questions.

use std::collections::BTreeMap;
use std::time::Duration;

use tensorkeel_core::{NodeId, Stripe};

use super::inventory::Census;
use super::{Ask, Fingerprint, Inventory, Known, MAX_KNOWN, Question, RecordKey, Reply, Span};
use crate::directory::Topology;
use crate::{Safeguard, Time};

/// So few marks take hardly more room than their sum, which may need a second question.
const FEW_MARKS: usize = 4;
/// A census follows changes, so its sums mostly differ. A message costs as much as this many marks.
const FEW_MARKS_IN_CENSUS: usize = 64;
/// These bound the work for one question and its answer: its shards, and the chunks of the marks that it names.
const MAX_ASKS: usize = 16;
const MAX_LOAD: usize = 1 << 14;

/// Ask each of its [owners](Self::owners) until it has no more [questions](Self::question), and then [sweep](Self::sweep).
#[derive(Debug, Clone)]
pub struct Round {
    /// No answer is from a state that was out of date at this time.
    as_of: Time,
    is_census: bool,
    stripes: Vec<Stripe>,
    /// Where each shard begins.
    shards: Vec<RecordKey>,
    /// Each with whether its sum is known to differ.
    due: BTreeMap<NodeId, Vec<(Span, bool)>>,
    unanswered: usize,
    silent: Vec<Span>,
    swept: Option<Fingerprint>,
}

impl Round {
    /// It accepts answers that are up to `max_age` old now. Rounds must not overlap.
    pub fn begin(now: Time, max_age: Duration, inventory: &Inventory, topology: &Topology) -> Self {
        let spans = Vec::from_iter(topology.spans().map(|(first, last)| Span::of_slots(first, last)));
        let mut this = Self {
            as_of: Time(now.0.saturating_sub(max_age)),
            is_census: inventory.has_doubts(),
            shards: spans.iter().map(|span| span.first).collect(),
            stripes: inventory.stripes().collect(),
            due: BTreeMap::new(),
            unanswered: 0,
            silent: spans,
            swept: None,
        };
        this.silent.retain(|span| this.is_census || inventory.tags(*span).next().is_some());
        this.retry(topology);
        this
    }

    /// Whether it asks every owner.
    pub fn is_census(&self) -> bool {
        self.is_census
    }

    /// Whether some shard has given no answer that counts.
    pub fn has_silent_shards(&self) -> bool {
        !self.silent.is_empty()
    }

    /// Those shards are due again, with the owners that they have now.
    ///
    /// [Apply](Self::apply) all answers first. An owner would otherwise be told of a mark that is about to go, and not send it.
    pub fn retry(&mut self, topology: &Topology) {
        for mut span in std::mem::take(&mut self.silent) {
            loop {
                let Some(shard) = topology.shard_at(span.first.slot()) else { break self.silent.push(span) };
                let last = span.last.min(Span::of_slots(shard.shard.0, shard.last).last);
                self.due.entry(shard.owner).or_default().push((Span { last, ..span }, false));
                let Some(rest) = span.after(last) else { break };
                span = rest;
            }
        }
    }

    /// Whether every question has had its answer, or is known to get none.
    pub fn has_asked_all(&self) -> bool {
        self.due.is_empty() && self.unanswered == 0
    }

    /// Those that have yet to be asked something.
    pub fn owners(&self) -> Vec<NodeId> {
        self.due.keys().copied().collect()
    }

    /// The next for `owner`. Say how it was [answered](Self::answered).
    pub fn question(&mut self, now: Time, owner: NodeId, inventory: &Inventory) -> Option<Question> {
        let (mut due, mut asks, mut load) = (self.due.remove(&owner)?, Vec::new(), 0);
        let few = if self.is_census { FEW_MARKS_IN_CENSUS } else { FEW_MARKS };
        while load < MAX_LOAD
            && asks.len() < MAX_ASKS
            && let Some((mut span, differs)) = due.pop()
        {
            let mut tags = Vec::new();
            for (key, tag, chunks) in inventory.tags(span) {
                tags.push((key, tag));
                load += chunks.max(MAX_LOAD / MAX_KNOWN);
                if load >= MAX_LOAD {
                    due.extend(span.after(key).map(|rest| (rest, false)));
                    span.last = key;
                    break;
                }
            }
            let known = match differs || tags.len() <= few {
                true => Known::Each(tags),
                false => Known::Sum(tags.iter().map(|(_, tag)| *tag).fold(0, u64::wrapping_add)),
            };
            asks.push(Ask { span, known });
        }
        self.due.extend((!due.is_empty()).then_some((owner, due)));
        self.unanswered += 1;
        let (stripes, max_age) = (self.stripes.clone(), now.since(self.as_of));
        Some(Question { stripes, max_age, is_census: self.is_census, asks })
    }

    /// `owner` has given `replies` to `question`, or none.
    pub fn answered(
        &mut self,
        now: Time,
        owner: NodeId,
        question: &Question,
        replies: Vec<Option<Reply>>,
        inventory: &mut Inventory,
    ) {
        self.unanswered -= 1;
        if replies.is_empty() {
            self.silent.extend(self.due.remove(&owner).into_iter().flatten().map(|(span, _)| span));
        }
        let mut replies = replies.into_iter();
        for &Ask { span, ref known } in &question.asks {
            let rest = match (replies.next().flatten(), known) {
                (Some(Reply { changes: None, .. }), Known::Sum(_)) => Some(span),
                (Some(Reply { changes: Some(changes), is_confirmed }), _)
                    if span.keys().contains(&changes.last) =>
                {
                    let last = changes.last;
                    // A state that may be old is still the best word on what is alive.
                    inventory.receive(now, changes);
                    if self.is_census && !is_confirmed && Safeguard::CensusIsConfirmed.is_on() {
                        self.silent.push(Span { last, ..span });
                    }
                    span.after(last)
                }
                _ => {
                    self.silent.push(span);
                    None
                }
            };
            rest.into_iter().for_each(|rest| self.due.entry(owner).or_default().push((rest, true)));
        }
    }

    /// Takes some of the answers so far into the marks. Returns whether to call it again.
    pub fn apply(&self, now: Time, inventory: &mut Inventory) -> bool {
        let has_more = inventory.take_in(now);
        if !has_more && self.is_census && self.has_asked_all() {
            inventory.has_asked_all(self.as_of);
        }
        has_more
    }

    /// Draws a few of the round's conclusions, once all questions have had their answers. Returns whether to call it again.
    pub fn sweep(&mut self, now: Time, inventory: &mut Inventory) -> bool {
        assert!(self.has_asked_all(), "a shard that was not asked would pass for one that lists nothing");
        if self.swept.is_none() {
            if self.apply(now, inventory) {
                return true;
            }
            self.silent.sort_unstable_by_key(|span| span.first);
            inventory.learn_shards(std::mem::take(&mut self.shards));
        }
        let census = Census { as_of: self.as_of, silent: &self.silent };
        self.swept = self.is_census.then(|| inventory.sweep(now, census, self.swept)).flatten();
        if self.swept.is_none() {
            inventory.sweep_parts(now, census);
        }
        self.swept.is_some()
    }
}
