//! The engines, and which of them gets a request. It does no I/O.
//!
//! Engines that are down or being drained are left out while there are others. Among the rest a turn goes to its
//! session's home, or else to where its last turn went. Anything else goes by load and prefix.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::num::NonZeroUsize;

use lru::LruCache;
use tensorkeel_client::Name;
use twox_hash::XxHash3_64;

use crate::homes::MAX_NAMESPACES;
use crate::request::Request;

/// The first choice, and those to which Envoy may turn if it cannot connect.
const MAX_PICKED: usize = 3;
const REMEMBERED_SESSIONS: NonZeroUsize = NonZeroUsize::new(1 << 18).unwrap();
/// For each engine. They stand for a few hundred long prompts.
const REMEMBERED_PREFIXES: NonZeroUsize = NonZeroUsize::new(1 << 14).unwrap();
/// Having had all of a prompt makes up for so many more requests, and for this share of the mean load.
const PREFIX_REQUESTS: f64 = 2.5;
const PREFIX_SHARE: f64 = 0.25;

pub(crate) struct Pool {
    engines: BTreeMap<SocketAddr, Engine>,
    draining: BTreeSet<Name>,
    /// By the hashes of their names.
    sessions: LruCache<u64, LastTurn>,
    picks: u64,
}

#[derive(Clone, Copy)]
struct LastTurn {
    engine: SocketAddr,
    /// The hashes of the session's homes, as of the last time that none seemed to be missing.
    homes: [u32; MAX_NAMESPACES],
    home_count: u8,
}

struct Engine {
    node: Name,
    is_down: bool,
    /// Its running and waiting requests, as it last said.
    reported: u64,
    /// How many it has been sent in all, and how many of those that report may include.
    sent: u64,
    sent_before_report: u64,
    last_pick: u64,
    prefixes: LruCache<u64, ()>,
}

impl Pool {
    pub(crate) fn new() -> Self {
        let sessions = LruCache::new(REMEMBERED_SESSIONS);
        Self { engines: BTreeMap::new(), draining: BTreeSet::new(), sessions, picks: 0 }
    }

    /// Replaces the engines, each with the node beside it.
    pub(crate) fn set_engines(&mut self, nodes: &BTreeMap<SocketAddr, Name>) {
        self.engines.retain(|address, engine| nodes.get(address) == Some(&engine.node));
        for (address, node) in nodes {
            self.engines.entry(*address).or_insert_with(|| Engine::beside(node.clone()));
        }
    }

    pub(crate) fn nodes(&self) -> impl Iterator<Item = &Name> {
        self.engines.values().map(|engine| &engine.node)
    }

    pub(crate) fn set_draining(&mut self, nodes: BTreeSet<Name>) {
        self.draining = nodes;
    }

    /// How many requests an engine has been sent so far.
    pub(crate) fn sent(&self, engine: SocketAddr) -> u64 {
        self.engines.get(&engine).map_or(0, |engine| engine.sent)
    }

    /// An engine was asked for its load once it had been `sent` so many requests. `None` if it did not answer.
    pub(crate) fn report(&mut self, engine: SocketAddr, sent: u64, load: Option<u64>) {
        if let Some(engine) = self.engines.get_mut(&engine) {
            (engine.is_down, engine.reported) = (load.is_none(), load.unwrap_or(0));
            engine.sent_before_report = sent.min(engine.sent);
        }
    }

    /// The engines to try for `request`, the best first. There are none only if its subset has none.
    pub(crate) fn pick(&mut self, request: &Request, homes: &[Name]) -> Vec<SocketAddr> {
        let session = request.session.as_ref().map(|name| XxHash3_64::oneshot(name.as_bytes()));
        let last = session.and_then(|session| self.sessions.peek(&session).copied());
        let previous = last.map(|last| last.engine);
        // Of several namespaces only one is in use, and a move is most likely that one's. A further home is no move.
        let before = last.filter(|last| homes.len() <= last.home_count.into());
        let is_news =
            |node: &Name| homes.contains(node) && before.is_some_and(|it| !it.homes.contains(&hash(node)));
        let allowed = |address| request.subset.as_ref().is_none_or(|subset| subset.contains(address));
        let engines = Vec::from_iter(self.engines.iter().filter(|(address, _)| allowed(address)));
        let mean_load = engines.iter().map(|(_, engine)| engine.load()).sum::<f64>() / engines.len() as f64;
        let prefix_worth = PREFIX_REQUESTS + PREFIX_SHARE * mean_load;
        let mut ranked = Vec::from_iter(engines.into_iter().map(|(address, engine)| {
            let is_draining = self.draining.contains(&engine.node);
            let place = (!homes.contains(&engine.node), !is_news(&engine.node), previous != Some(*address));
            let standing = (engine.is_down, is_draining, place);
            let cost = engine.load() - prefix_worth * engine.matched_share(&request.prefixes);
            (standing, cost, engine.last_pick, *address)
        }));
        ranked.sort_by(|a, b| a.0.cmp(&b.0).then(a.1.total_cmp(&b.1)).then(a.2.cmp(&b.2)));
        let picked = Vec::from_iter(ranked.into_iter().take(MAX_PICKED).map(|(.., address)| address));
        if let Some(first) = picked.first() {
            self.picks += 1;
            self.engines.get_mut(first).expect("it was ranked").take(request, self.picks);
            session.inspect(|session| _ = self.sessions.put(*session, LastTurn::after(last, *first, homes)));
        }
        picked
    }
}

impl LastTurn {
    fn after(last: Option<Self>, engine: SocketAddr, homes: &[Name]) -> Self {
        let home_count = homes.len() as u8;
        match last {
            // A lookup that was not answered in time must not make its home look new at the next turn.
            Some(last) if home_count < last.home_count => Self { engine, ..last },
            _ => Self { engine, homes: std::array::from_fn(|at| homes.get(at).map_or(0, hash)), home_count },
        }
    }
}

fn hash(node: &Name) -> u32 {
    XxHash3_64::oneshot(node.as_str().as_bytes()) as u32
}

impl Engine {
    fn beside(node: Name) -> Self {
        let prefixes = LruCache::new(REMEMBERED_PREFIXES);
        Self { node, is_down: false, reported: 0, sent: 0, sent_before_report: 0, last_pick: 0, prefixes }
    }

    fn load(&self) -> f64 {
        self.reported.saturating_add(self.sent - self.sent_before_report) as f64
    }

    /// How much of a prompt it has been sent before, from 0 to 1.
    fn matched_share(&self, prefixes: &[(usize, u64)]) -> f64 {
        let matched = prefixes.iter().take_while(|(_, hash)| self.prefixes.contains(hash)).last();
        matched.zip(prefixes.last()).map_or(0.0, |((bytes, _), (all, _))| *bytes as f64 / *all as f64)
    }

    fn take(&mut self, request: &Request, pick: u64) {
        (self.sent, self.last_pick) = (self.sent + 1, pick);
        // The shortest are used last, so that a prompt is forgotten from its end.
        request.prefixes.iter().rev().for_each(|(_, hash)| _ = self.prefixes.put(*hash, ()));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn address(engine: u16) -> SocketAddr {
        ([127, 0, 0, 1], engine).into()
    }

    fn node(number: u16) -> Name {
        Name::new(&format!("host-{number}")).unwrap()
    }

    /// Engines 0 and 1 have a node each, and 2 and 3 share one.
    fn pool() -> Pool {
        let mut pool = Pool::new();
        pool.set_engines(&(0..4).map(|engine| (address(engine), node(engine.min(2)))).collect());
        pool
    }

    fn report(pool: &mut Pool, loads: [u64; 4]) {
        for (engine, load) in (0..).map(address).zip(loads) {
            pool.report(engine, pool.sent(engine), Some(load));
        }
    }

    fn first(pool: &mut Pool, request: &Request, homes: &[Name]) -> u16 {
        pool.pick(request, homes)[0].port()
    }

    fn turn() -> Request {
        Request { session: Some("agent".into()), ..Request::default() }
    }

    fn prompt(hashes: &[u64]) -> Request {
        Request { prefixes: (1..).zip(hashes.iter().copied()).collect(), ..Request::default() }
    }

    #[test]
    fn a_turn_goes_home_however_busy_that_is_and_stays_there_while_the_layer_is_silent() {
        let mut pool = pool();
        report(&mut pool, [0, 50, 9, 3]);

        assert_eq!(first(&mut pool, &turn(), &[node(1)]), 1);
        assert_eq!(first(&mut pool, &turn(), &[]), 1);
        assert_eq!(pool.pick(&turn(), &[node(2)]), [3, 2, 1].map(address));
        report(&mut pool, [0, 0, 0, 9]);
        assert_eq!(first(&mut pool, &turn(), &[node(2)]), 3);
    }

    #[test]
    fn a_turn_follows_a_move_although_a_namespace_that_nobody_serves_still_names_the_former_home() {
        let mut pool = pool();
        assert_eq!(first(&mut pool, &turn(), &[node(0), node(0)]), 0);

        for homes in [&[node(0), node(1)][..], &[], &[node(0), node(1)], &[node(1)], &[node(0), node(1)]] {
            assert_eq!(first(&mut pool, &turn(), homes), 1);
        }
        assert_eq!(first(&mut pool, &turn(), &[node(0), node(0)]), 0);
        assert_eq!(first(&mut pool, &turn(), &[node(0), node(1)]), 1);
    }

    #[test]
    fn a_turn_does_not_follow_a_session_of_its_name_that_another_model_has_begun() {
        let mut pool = pool();
        for homes in [&[node(0)][..], &[node(0), node(1)], &[node(0), node(1)]] {
            assert_eq!(first(&mut pool, &turn(), homes), 0);
        }
    }

    #[test]
    fn engines_that_are_draining_or_down_get_nothing_until_there_are_no_others() {
        let mut pool = pool();
        report(&mut pool, [0, 50, 0, 0]);
        pool.set_draining([node(2)].into());
        pool.report(address(0), 0, None);

        assert_eq!(first(&mut pool, &turn(), &[node(2)]), 1);
        assert_eq!(first(&mut pool, &turn(), &[node(0)]), 1);
        pool.report(address(1), 0, None);
        assert_eq!(first(&mut pool, &turn(), &[node(0)]), 2);
        (2..4).for_each(|engine| pool.report(address(engine), 0, None));
        assert_eq!(first(&mut pool, &turn(), &[node(0)]), 0);
    }

    #[test]
    fn a_burst_between_two_reports_evens_out_the_load() {
        let mut pool = pool();
        report(&mut pool, [10, 4, 0, 6]);

        (0..20).for_each(|_| _ = pool.pick(&Request::default(), &[]));

        assert_eq!([0, 1, 2, 3].map(|engine| pool.sent(address(engine))), [0, 6, 10, 4]);
    }

    #[test]
    fn a_shared_prefix_outweighs_a_little_load_by_how_much_of_the_prompt_it_is() {
        let mut pool = pool();
        assert_eq!(first(&mut pool, &prompt(&[1, 2, 3, 4]), &[]), 0);

        report(&mut pool, [2, 0, 1, 1]);
        assert_eq!(first(&mut pool, &prompt(&[1, 2, 3, 4, 5]), &[]), 0);
        report(&mut pool, [2, 0, 1, 1]);
        assert_eq!(first(&mut pool, &prompt(&[1, 6, 7, 8, 9]), &[]), 1);
        report(&mut pool, [9, 5, 0, 1]);
        assert_eq!(first(&mut pool, &prompt(&[1, 2, 3, 4, 5]), &[]), 2);
    }

    #[test]
    fn a_subset_outranks_the_home() {
        let within = |engines: &[u16]| Request {
            subset: Some(engines.iter().copied().map(address).collect()),
            ..turn()
        };

        assert_eq!(pool().pick(&within(&[3, 9]), &[node(0)]), [address(3)]);
        assert_eq!(pool().pick(&within(&[9]), &[node(0)]), []);
    }
}
