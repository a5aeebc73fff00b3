//! Chooses the keys that a search looks up, and the records to which their hints lead.
//!
//! It always asks for its first absent key, which finds whatever has a chunk that begins there. A turn at home asks no
//! more. Other searches also ask for sampled keys: some *ahead*, which lead straight to the record that has most, and the
//! last one *behind*, which leads to those that have come the same way. Only a search that is stuck asks for more.

use std::iter::successors;

use tensorkeel_core::KeyId;
use tensorkeel_protocol::copies::Role;
use tensorkeel_protocol::state::{KEYS_PER_SAMPLE, Kind, Place, is_sampled};

use super::key_index::LATEST_PLACES;
use super::message::Listing;
use super::search::Search;

/// Where chains are short, each round looks up four times as many keys as the last, up to this many.
const MAX_WINDOW: usize = 256;
/// Much is absent if fewer than this many keys have been found for each that is.
const FOUND_PER_ABSENT: usize = 4;
/// How far before the end the last key ahead is. The very last keys are usually new.
const LAST_PROBE: usize = 24;
/// So many sampled keys stand in for one whose owner is silent.
const STAND_INS: usize = 4;
/// Sessions that have one prompt are told apart by so many keys after it.
const AFTER_CROWD: usize = 2 * KEYS_PER_SAMPLE as usize;

/// A chain that may continue a search.
pub(super) struct Lead {
    pub(super) chain: KeyId,
    /// The position that the next key has in it, if a hint shows that.
    pub(super) position: Option<u32>,
    /// That was counted from another key.
    pub(super) is_guess: bool,
}

impl Search<'_> {
    /// The lookups with which each round begins.
    pub(super) async fn look_around(&mut self) {
        let (next, len) = (self.len, self.query.keys.len());
        let window = MAX_WINDOW.min(1 << (2 * self.followed.rounds.saturating_sub(1)).min(16));
        let mut positions = Vec::from_iter(next..len.min(next + window));
        if self.lacks_much() {
            let distances = successors(Some(LAST_PROBE), |distance| Some(4 * distance));
            let ends =
                Vec::from_iter(distances.map_while(|it| len.checked_sub(it).filter(|end| *end > next)));
            positions.extend(ends.iter().filter_map(|end| self.samples(next..*end + 1).next_back()));
            // A query that begins within a chunk has no other way to that.
            positions.extend(self.samples(next..len).take(usize::from(next == 0 && !ends.is_empty())));
        }
        positions.extend(self.anchor().filter(|_| self.looks_behind()));
        self.look_up(positions.into_iter()).await;
    }

    /// No lead has gone on. Returns whether there may be others now.
    pub(super) async fn look_further(&mut self) -> bool {
        let (next, len, known) = (self.len, self.query.keys.len(), self.listings.len());
        let has_heirs = |listing: &Listing| listing.of(Kind::Heir).next().is_some();
        if !self.followed.wants_heirs && self.listings.values().any(has_heirs) {
            self.followed.wants_heirs = true;
            return true;
        }
        let Some(listing) = self.listings.get(&next) else { return false };
        let is_worth_waiting = !listing.is_silent || self.needs_owner();
        if !listing.is_current && is_worth_waiting && self.followed.insisted_at.replace(next) != Some(next) {
            let (namespace, key) = (&self.query.namespace, self.key_at(next));
            match self.prefixes.insist(namespace, key, self.deadline).await {
                Ok(current) => drop(self.listings.insert(next, current)),
                Err(_) => self.listings.entry(next).or_default().is_silent = true,
            }
            return true;
        }
        if self.sessions_at(next).count() > LATEST_PLACES && self.followed.crowd_at != Some(next) {
            let mut crowd = self.prefixes.crowd_at(self.key_at(next)).await;
            crowd.retain(|place| matches!(place.kind, Kind::Session | Kind::Fork));
            // They are tried from the end, and the latest are the likeliest to be left.
            self.listings.entry(next).or_default().places.extend(crowd.into_iter().rev());
            self.followed.crowd_at = Some(next);
            return true;
        }
        let mut positions = Vec::new();
        if listing.is_silent {
            positions.extend(self.samples(next + 1..len).take(STAND_INS).chain(self.anchor()));
        }
        positions.extend(self.may_meet_newcomers().then_some(0));
        if self.listings.range(..next).any(|(_, listing)| listing.of(Kind::Session).nth(1).is_some()) {
            positions.extend(next..len.min(next + AFTER_CROWD));
        }
        self.look_up(positions.into_iter()).await;
        self.listings.len() > known
    }

    /// Whether the search has nothing, and no other key could lead it on. It then waits for an owner that may only be slow.
    fn needs_owner(&self) -> bool {
        let may_live = |owner| !self.prefixes.directory.seems_dead(owner);
        self.len == 0
            && self.samples(1..self.query.keys.len()).next().is_none()
            && self.prefixes.owner_of(self.key_at(0)).is_some_and(may_live)
    }

    /// Whether the first key is worth a lookup. Only that leads to a record whose hints have yet to be published.
    fn may_meet_newcomers(&self) -> bool {
        let Some(anchor) = self.anchor().filter(|it| self.listings.contains_key(it)) else { return false };
        let sessions = &self.prefixes.sessions;
        let is_away = |record| sessions.named(record).is_none_or(|it| sessions.role(&it) != Some(Role::Home));
        self.listings[&anchor].places.is_empty()
            || self.sessions_at(anchor).any(is_away)
            || self.lacks_much() && self.sessions_at(anchor).next().is_some()
    }

    /// The chains to try, the deepest first.
    pub(super) fn chain_leads(&self) -> Vec<Lead> {
        let (next, mut leads) = (self.len, Vec::<Lead>::new());
        let is_wanted =
            |it: &&Place| it.kind == Kind::Chain || it.kind == Kind::Heir && self.followed.wants_heirs;
        let mut add = |place: Place, at: usize| {
            let position =
                (place.position < u32::MAX).then(|| (place.position as usize + next).checked_sub(at));
            let lead = Lead {
                chain: place.record,
                position: position.flatten().map(|it| it as u32),
                is_guess: at != next,
            };
            match leads.iter_mut().find(|known| known.chain == lead.chain) {
                Some(known) if lead.position.is_some() && (known.is_guess || known.position.is_none()) => {
                    *known = lead
                }
                Some(_) => {}
                None => leads.push(lead),
            }
        };
        // A chain whose chunk is here has been followed already.
        let is_elsewhere = |at: usize| {
            let key = self.query.keys[at].as_bytes();
            self.prefixes.store.memory().find_key(&self.query.namespace, key, |_, _| 1).is_none()
        };
        let behind = self.last_behind(Kind::Chain).filter(|(at, _)| is_elsewhere(**at));
        for (&at, listing) in behind.into_iter().chain(self.listings.range(next..)).rev() {
            listing.places.iter().filter(is_wanted).for_each(|place| add(*place, at));
            // Unless it has inherited, a chain begins with the key after which it is named.
            let position = if at < next { 0 } else { u32::MAX };
            listing
                .chain
                .into_iter()
                .for_each(|chain| add(Place { position, ..Place::somewhere_in(chain) }, at));
        }
        self.last_chain().into_iter().for_each(|chain| add(Place::somewhere_in(chain), next));
        leads
    }

    /// The keys of the sessions to try, the deepest first. Of equals those here come first, and then the oldest writer.
    pub(super) fn session_leads(&self) -> Vec<KeyId> {
        let listings = self.last_behind(Kind::Session).into_iter().chain(self.listings.range(self.len..));
        let mut leads = Vec::new();
        for (&at, _) in listings.rev() {
            let known = leads.len();
            leads.extend(self.sessions_at(at).rev());
            leads[known..].sort_by_key(|record| self.prefixes.sessions.named(*record).is_none());
        }
        leads
    }

    /// The sessions that have the query's key at this very position.
    fn sessions_at(&self, position: usize) -> impl DoubleEndedIterator<Item = KeyId> {
        let places =
            self.listings[&position].of(Kind::Fork).chain(self.listings[&position].of(Kind::Session));
        places.filter(move |place| place.position as usize == position).map(|place| place.record)
    }

    /// The last key before the next that is known to have such a place.
    fn last_behind(&self, kind: Kind) -> Option<(&usize, &Listing)> {
        self.listings.range(..self.len).rfind(|(at, listing)| match kind {
            Kind::Session => self.sessions_at(**at).next().is_some(),
            _ => listing.chain.is_some() || listing.of(kind).next().is_some(),
        })
    }

    /// The chain of the last chunk that was found, if that may go on although no hint says so.
    fn last_chain(&self) -> Option<KeyId> {
        let chain = self.prefixes.store.memory().last_user(self.parts.last()?.0.id())?;
        let is_silent = self.listings.get(&self.len).is_some_and(|listing| listing.is_silent);
        chain.as_chain().filter(|_| is_silent || self.lists_next(&chain))
    }

    fn lacks_much(&self) -> bool {
        self.len < FOUND_PER_ABSENT * (self.query.keys.len() - self.len)
    }

    /// A search that has found nearly all in the chains here is a turn at home.
    fn looks_behind(&self) -> bool {
        self.lacks_much() || self.query.known > 0 || self.followed.has_gone_on
    }

    /// The last sampled key that has been found, or else the first.
    fn anchor(&self) -> Option<usize> {
        (self.len > 0).then(|| self.samples(0..self.len).next_back().unwrap_or(0))
    }

    fn samples(&self, positions: std::ops::Range<usize>) -> impl DoubleEndedIterator<Item = usize> {
        positions.filter(|at| is_sampled(self.key_at(*at)))
    }
}
