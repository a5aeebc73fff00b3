//! When a node compares its fragments with those of their groups, and which.
//!
//! Nobody reports a loss. All of a stripe is due when its group's record or nodes differ from those of the last pass.
//! Otherwise the work follows what has changed. A chunk that was written, claimed or read here is *checked* with the next
//! holder alone: if any holder lacks its fragment, one that has its own comes just before one that does not.
//! What a pass could not settle is tried again by itself. A node that then still waits for another *reminds* that one,
//! whose own pass may have ended before the turn fell to it.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::{replace, take};
use std::time::Duration;

use tensorkeel_core::{ChunkId, NodeId, Stripe};

use super::{PING_INTERVAL, RecordKey, Tally};
use crate::Time;

/// What a pass has left is tried again after this, and then ever later.
const FIRST_PAUSE: Duration = Duration::from_millis(250);
/// A chunk is checked after one to two of these, when the writes to its other holders have ended.
const CHECK_PAUSE: Duration = PING_INTERVAL.saturating_mul(5);
/// A fragment that is written so long after a free is erased within two minutes of that, since two censuses take 90 s at most.
pub const RECENT: Duration = CHECK_PAUSE.saturating_mul(3);
/// Tallies also differ while holders write, erase or evict. So that calls for a pass once they have stood for this long,
const CALM: Duration = CHECK_PAUSE.saturating_mul(2);
/// or else after this long. No pause before another try is longer.
const LONGEST_PAUSE: Duration = Duration::from_secs(600);
/// Each fragment of the node adds this much to both, and each chunk that is left to the pause before another try.
const PAUSE_A_FRAGMENT: Duration = Duration::from_micros(500);
/// Except that another try comes this many times sooner, since a chunk is known to lack something.
const RETRY_DIVISOR: u32 = 10;

/// What a node has compared so far.
#[derive(Debug, Clone, Default)]
pub struct Passes {
    stripes: BTreeMap<Stripe, Last>,
    /// The chunks of the next check, and when they were taken.
    unchecked: (Time, BTreeMap<ChunkId, RecordKey>),
    /// When those of the check before were taken.
    unchecked_since: Time,
    left: Vec<Unsettled>,
    revived: Vec<Unsettled>,
    /// How many of each stripe lacked parity, when the last pass left them.
    lacking: BTreeMap<Stripe, u32>,
    retry_pause: Duration,
    retry_at: Time,
}

/// What a pass is to look at.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Due {
    /// All chunks of these.
    pub stripes: BTreeSet<Stripe>,
    /// The chunks to check, each with a record that has listed it.
    pub checks: BTreeMap<ChunkId, RecordKey>,
    /// They have all been written, claimed or read since then.
    used_since: Time,
    /// What earlier passes have left, of other stripes.
    pub retries: Vec<Unsettled>,
}

/// A chunk that may not match its group.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Unsettled {
    /// Which.
    pub chunk: ChunkId,
    /// That of the group.
    pub stripe: Stripe,
    /// One that has listed it.
    pub record: RecordKey,
    /// A check has shown it, so the group's other nodes may not look at it.
    pub is_from_check: bool,
    /// It could be read when it was last seen, with less parity than its group gives.
    pub lacks_parity: bool,
}

/// A chunk for which another node waits, with its [`Unsettled::is_from_check`] there.
pub type Reminder = (Stripe, ChunkId, bool);

/// All that a node knows of a group without asking about chunks.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Outline {
    /// That of its record.
    pub epoch: u64,
    /// Those of its nodes that are present, each with its [`super::Report::losses`] and whether it is being drained.
    pub nodes: Vec<(NodeId, u32, bool)>,
    /// What each of them has.
    pub tallies: Vec<Tally>,
    /// Whether this node is a holder, and not only a previous one.
    pub is_holder: bool,
    /// The fewest fragments that any of its holders has, unless one is not present.
    pub fewest_fragments: Option<u32>,
    /// How many fragments this node has.
    pub own_fragments: u32,
}

#[derive(Debug, Clone)]
struct Last {
    outline: Outline,
    ended: Time,
    /// The latest, and since when they have stood.
    tallies: (Vec<Tally>, Time),
    /// The least [`Outline::shortfall`] since then. Writes that are under way raise that only for a moment.
    shortfall: u32,
}

impl Passes {
    /// `outlines` has every stripe of which this node has fragments. `touched` takes the chunks that have been used here.
    pub fn due(
        &mut self,
        now: Time,
        outlines: &BTreeMap<Stripe, Outline>,
        touched: impl FnOnce() -> BTreeMap<ChunkId, RecordKey>,
    ) -> Due {
        self.stripes
            .retain(|stripe, last| outlines.get(stripe).is_some_and(|it| last.outline.has_nodes_of(it)));
        let counts = outlines.values().filter_map(|it| it.tallies.iter().map(|it| it.fragments).max());
        let for_size = PAUSE_A_FRAGMENT * counts.fold(0, u32::saturating_add);
        let mut due = Due::default();
        for (stripe, outline) in outlines {
            if self.stripes.get_mut(stripe).is_none_or(|last| last.has_drifted(now, outline, for_size)) {
                self.forget(*stripe);
                due.stripes.insert(*stripe);
            }
        }
        if now.since(self.unchecked.0) >= CHECK_PAUSE {
            due.used_since = replace(&mut self.unchecked_since, self.unchecked.0);
            due.checks = replace(&mut self.unchecked, (now, touched())).1;
        }
        if !due.stripes.is_empty() {
            self.left.retain(|it| it.is_from_check || !due.stripes.contains(&it.stripe));
        }
        if now >= self.retry_at {
            due.retries = take(&mut self.left);
        }
        due.retries.append(&mut self.revived);
        due
    }

    /// A pass has seen all of `due`, and `left` some. It began with `outlines`.
    pub fn ended(&mut self, now: Time, due: &Due, outlines: BTreeMap<Stripe, Outline>, left: Vec<Unsettled>) {
        for (stripe, outline) in outlines.into_iter().filter(|(it, _)| due.stripes.contains(it)) {
            let (tallies, shortfall) = ((outline.tallies.clone(), now), outline.shortfall());
            self.stripes.insert(stripe, Last { tallies, shortfall, outline, ended: now });
        }
        self.leave(now, due, left);
    }

    /// A pass over `due` has `left` these chunks. Unless it has [ended](Self::ended), its stripes are still due.
    pub fn leave(&mut self, now: Time, due: &Due, left: Vec<Unsettled>) {
        if !left.is_empty() || !due.retries.is_empty() || !due.stripes.is_empty() {
            self.lacking.clear();
            for it in self.left.iter().chain(&left).filter(|it| it.lacks_parity) {
                *self.lacking.entry(it.stripe).or_default() += 1;
            }
        }
        if left.is_empty() {
            return;
        }
        let is_first = self.left.is_empty() && due.retries.is_empty();
        let longest = match left.iter().any(|it| it.is_from_check && due.checks.contains_key(&it.chunk)) {
            true => CALM,
            false => LONGEST_PAUSE,
        };
        self.retry_pause = match is_first || left.iter().any(|it| due.stripes.contains(&it.stripe)) {
            true => FIRST_PAUSE,
            false => longest.min(self.retry_pause * 3 / 2),
        };
        let earlier = (!self.left.is_empty()).then_some(self.retry_at);
        self.left.splice(..0, left);
        let at = now + self.retry_pause + PAUSE_A_FRAGMENT / RETRY_DIVISOR * self.left.len() as u32;
        self.retry_at = earlier.map_or(at, |it| it.min(at));
    }

    /// Makes these chunks due, which earlier passes may have passed over.
    pub fn revive(&mut self, chunks: BTreeSet<(Stripe, ChunkId)>) {
        if !chunks.is_empty() {
            self.retry_pause = FIRST_PAUSE;
        }
        // Any record serves, since a census asks all shards.
        let record = RecordKey::default();
        let unsettled =
            |(stripe, chunk)| Unsettled { chunk, stripe, record, is_from_check: false, lacks_parity: false };
        self.revived.extend(chunks.into_iter().map(unsettled));
    }

    /// Other nodes wait for this one to look at `chunks`. Those that it has left itself keep their pause.
    pub fn remind(&mut self, mut chunks: BTreeSet<Reminder>) {
        if chunks.is_empty() {
            return;
        }
        if self.left.is_empty() {
            self.retry_pause = FIRST_PAUSE;
        }
        self.left.iter().for_each(|it| _ = chunks.remove(&(it.stripe, it.chunk, it.is_from_check)));
        let record = RecordKey::default();
        let unsettled = |(stripe, chunk, is_from_check)| Unsettled {
            chunk,
            stripe,
            record,
            is_from_check,
            lacks_parity: false,
        };
        self.revived.extend(chunks.into_iter().map(unsettled));
    }

    /// About how many chunks with a fragment here have less parity than their groups give. It asks nobody.
    ///
    /// While a holder is away, those are all of its stripes. Otherwise they are what the holder with the fewest has yet to
    /// get since the last pass, which leaves most chunks to others, or those that the passes here have had to leave.
    pub fn lacking_parity(&self, outlines: &BTreeMap<Stripe, Outline>) -> u64 {
        let of_stripe = |(stripe, outline): (&Stripe, &Outline)| {
            let last = self.stripes.get(stripe).filter(|last| last.outline.has_nodes_of(outline));
            let left = self.lacking.get(stripe).copied().unwrap_or(0).min(outline.own_fragments);
            let most =
                last.filter(|_| outline.fewest_fragments.is_some()).map_or(u32::MAX, |it| it.shortfall);
            u64::from(left.max(outline.shortfall().min(most)))
        };
        outlines.iter().map(of_stripe).sum()
    }

    /// Makes `stripe` due.
    pub fn forget(&mut self, stripe: Stripe) {
        self.stripes.remove(&stripe);
    }
}

impl Due {
    /// Whether the chunks to check would be erased in time even if they were written again now, after a free.
    ///
    /// What the `last_repair` has brought here may be among them, and was not in use.
    pub fn are_checks_recent(&self, now: Time, last_repair: Time) -> bool {
        now.since(self.used_since) <= RECENT && last_repair <= self.used_since
    }
}

impl Last {
    fn has_drifted(&mut self, now: Time, outline: &Outline, for_size: Duration) -> bool {
        self.shortfall = self.shortfall.min(outline.shortfall());
        if self.tallies.0 != outline.tallies {
            self.tallies = (outline.tallies.clone(), now);
        }
        let is_even = outline.is_holder && outline.tallies.windows(2).all(|it| it[0] == it[1]);
        let has_settled_anew = now.since(self.tallies.1) >= CALM && outline.tallies != self.outline.tallies;
        !is_even && now.since(self.ended) >= for_size + if has_settled_anew { CALM } else { LONGEST_PAUSE }
    }
}

impl Outline {
    /// Whether two nodes have reported fragments of just the same chunks.
    pub fn are_even(&self, one: NodeId, other: NodeId) -> bool {
        let tally = |node| self.nodes.iter().position(|it| it.0 == node).map(|at| self.tallies[at]);
        tally(one).is_some_and(|it| it.fragments > 0) && tally(one) == tally(other)
    }

    /// How many more fragments this node has than the holder with the fewest. One that is not present has none.
    fn shortfall(&self) -> u32 {
        self.own_fragments.saturating_sub(self.fewest_fragments.unwrap_or(0))
    }

    /// Whether only the tallies differ.
    pub fn has_nodes_of(&self, other: &Self) -> bool {
        (self.epoch, &self.nodes) == (other.epoch, &other.nodes)
    }
}
