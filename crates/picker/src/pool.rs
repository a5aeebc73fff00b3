//! The engines, and which of them gets a request. It does no I/O.
//!
//! Engines that lack the request's model or adapter, are down or are being drained are left out while there are others. Each of the rest costs its load, what its
//! node would have to fetch, and a fixed price if the conversation would move. So an uneven load moves the small
//! conversations, and those that are only on disk.
//!
//! Loads count in mean loads and sizes in mean contexts, so no weight depends on the model or the hardware.
//! `journal/routing-by-cost.md` has the measurements behind them.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::time::Duration;

use lru::LruCache;
use tensorkeel_client::{Name, TurnCosts};
use tokio::time::Instant;

use crate::conversations::{Conversations, LastTurn};
use crate::request::{Model, Request};

/// The first choice, and those to which Envoy may turn if it cannot connect.
const MAX_PICKED: usize = 3;
/// For each engine. They stand for a few hundred long prompts.
const REMEMBERED_PREFIXES: NonZeroUsize = NonZeroUsize::new(1 << 14).unwrap();
/// Fetching a mean context is as bad as this much more load.
const FETCH_COST: f64 = 0.5;
/// So is any move, since it leaves the engine's own copy behind.
const MOVE_COST: f64 = 0.3;
/// What an engine has been sent fades from its load with this time constant.
const WORK_MEMORY: Duration = Duration::from_secs(2);
/// These are added to the mean loads, so that a few requests are no imbalance in an idle pool.
const SLACK_CONTEXTS: f64 = 4.0;
const SLACK_REQUESTS: f64 = 10.0;
/// A turn goes where its hint went, if it comes within this time.
const HINT_LIFETIME: Duration = Duration::from_secs(2);
/// A mean size is that of about so many of the latest requests.
const MEAN_REQUESTS: f64 = 256.0;

pub(crate) struct Pool {
    stay_home: bool,
    engines: BTreeMap<SocketAddr, Engine>,
    draining: BTreeSet<Name>,
    conversations: Conversations,
    /// The fetches that picks have started on each node, with their remote bytes, by session.
    fetching: BTreeMap<Name, BTreeMap<String, u64>>,
    session_bytes: Mean,
    prompt_bytes: Mean,
    last_pick: Option<Instant>,
    picks: u64,
}

pub(crate) struct Pick {
    /// The best first. There are none only if the request's subset has none.
    pub(crate) engines: Vec<SocketAddr>,
    pub(crate) fetch: Option<Fetch>,
}

/// A fetch to start. Call [`Pool::fetched`] when it has ended, however it did.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Fetch {
    /// A position among the costs that were given.
    pub(crate) namespace: usize,
    pub(crate) session: String,
    pub(crate) node: Name,
}

struct Engine {
    node: Name,
    is_down: bool,
    /// Its models and adapters, if it has said which.
    models: Option<BTreeSet<Model>>,
    /// Its running and waiting requests, as it last said.
    reported: u64,
    /// How many it has been sent in all, and how many of those that report may include.
    sent: u64,
    sent_before_report: u64,
    /// The sizes of the contexts that it has lately been sent. Engines report only how many they have.
    work: f64,
    last_pick: u64,
    prefixes: LruCache<u64, ()>,
}

#[derive(Default)]
struct Mean {
    value: f64,
    samples: f64,
}

impl Pool {
    pub(crate) fn new(stay_home: bool) -> Self {
        Self {
            stay_home,
            engines: BTreeMap::new(),
            draining: BTreeSet::new(),
            conversations: Conversations::new(),
            fetching: BTreeMap::new(),
            session_bytes: Mean::default(),
            prompt_bytes: Mean::default(),
            last_pick: None,
            picks: 0,
        }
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

    pub(crate) fn set_models(&mut self, engine: SocketAddr, models: Option<BTreeSet<Model>>) {
        if let Some(engine) = self.engines.get_mut(&engine) {
            engine.models = models;
        }
    }

    /// Routes `request`. The layer has `found` sessions of its name in so many namespaces.
    pub(crate) fn pick(&mut self, now: Instant, request: &Request, found: &[TurnCosts]) -> Pick {
        self.fade(now);
        let last = self.conversations.last_turn(request);
        let homes = last.map(|it| it.homes).unwrap_or_default();
        // A hint need have no body.
        let model = request.model.or(last.and_then(|it| it.model).filter(|_| request.is_hint));
        let last = last.filter(|it| self.engines.get(&it.engine).is_none_or(|engine| engine.serves(model)));
        let last_node = last.and_then(|it| self.engines.get(&it.engine)).map(|it| &it.node);
        let lacks = |node: &Name| {
            let mut beside = self.engines.values().filter(|it| it.node == *node).peekable();
            beside.peek().is_some() && !beside.any(|it| it.serves(model))
        };
        let namespace = homes.choose(found, last_node, |home| !lacks(home));
        let costs = namespace.map(|at| &found[at]);
        let prompt_size = request.prefixes.last().map(|(bytes, _)| self.prompt_bytes.add(*bytes as f64));
        let session_size = costs.map(|it| self.session_bytes.add(it.bytes as f64));
        let size = session_size.or(prompt_size).or(last.map(|it| it.size));
        let hinted = last.and_then(|it| it.hinted).filter(|at| now.duration_since(*at) < HINT_LIFETIME);

        let engines =
            self.rank(request, model, last.map(|it| LastTurn { hinted, ..it }), costs, size.unwrap_or(1.0));
        // A hint of which nothing is known would only bind its turn to a blind choice.
        let Some(&first) = engines.first().filter(|_| size.is_some() || !request.is_hint) else {
            return Pick { engines, fetch: None };
        };
        let (engine, size) = (self.engines.get_mut(&first).expect("it was ranked"), size.unwrap_or(1.0));
        let counted = hinted.filter(|_| last.is_some_and(|it| it.engine == first));
        engine.work += if counted.is_some() { 0.0 } else { size };
        if !request.is_hint {
            self.picks += 1;
            engine.take(request, self.picks);
        }
        let (node, hinted) = (engine.node.clone(), request.is_hint.then(|| counted.unwrap_or(now)));
        self.conversations
            .remember(request, LastTurn { engine: first, model, size, hinted, homes: homes.after(found) });
        let fetch = namespace.zip(request.session.clone()).map(|(namespace, session)| Fetch {
            namespace,
            session,
            node,
        });
        Pick { engines, fetch: fetch.filter(|fetch| self.begin(fetch, &found[fetch.namespace])) }
    }

    pub(crate) fn fetched(&mut self, Fetch { node, session, .. }: &Fetch) {
        let fetches = self.fetching.get_mut(node).expect("a fetch ends once");
        fetches.remove(session);
        if fetches.is_empty() {
            self.fetching.remove(node);
        }
    }

    /// Returns whether `fetch` is needed, and not under way already.
    fn begin(&mut self, Fetch { node, session, .. }: &Fetch, costs: &TurnCosts) -> bool {
        let cost = costs.on(node);
        cost.absent_bytes > 0
            && self
                .fetching
                .entry(node.clone())
                .or_default()
                .insert(session.clone(), cost.remote_bytes)
                .is_none()
    }

    fn rank(
        &self,
        request: &Request,
        model: Option<Model>,
        last: Option<LastTurn>,
        costs: Option<&TurnCosts>,
        size: f64,
    ) -> Vec<SocketAddr> {
        let allowed = |address| request.subset.as_ref().is_none_or(|subset| subset.contains(address));
        let mut engines = Vec::from_iter(self.engines.iter().filter(|(address, _)| allowed(address)));
        // If none has it, an engine may yet load it on demand, or else gives the right error.
        if engines.iter().any(|(_, engine)| engine.serves(model)) {
            engines.retain(|(_, engine)| engine.serves(model));
        }
        let mean =
            |of: fn(&Engine) -> f64| engines.iter().map(|(_, it)| of(it)).sum::<f64>() / engines.len() as f64;
        let (requests, work) = (mean(Engine::requests) + SLACK_REQUESTS, mean(|it| it.work) + SLACK_CONTEXTS);
        let home = costs.and_then(|it| it.home.as_ref()).filter(|home| self.nodes().any(|it| it == *home));
        // The layer may have moved the session since its last turn.
        let is_beside_home = |engine: &Engine| home.is_none_or(|home| *home == engine.node);
        let previous = last.map(|it| it.engine).filter(|it| self.engines.get(it).is_some_and(is_beside_home));

        let mut ranked = Vec::from_iter(engines.iter().map(|&(&address, engine)| {
            let stays = previous.map_or(home == Some(&engine.node), |previous| previous == address);
            let fetched_share = match costs {
                Some(costs) => self.awaited_bytes(request, costs, &engine.node) / costs.bytes.max(1) as f64,
                None if stays => 0.0,
                None => 1.0 - engine.matched_share(&request.prefixes),
            };
            let load = engine.requests() / requests + engine.work / work;
            let cost = load + FETCH_COST * size * fetched_share + if stays { 0.0 } else { MOVE_COST };
            let is_hinted = last.is_some_and(|it| it.hinted.is_some() && it.engine == address);
            let is_bound = if self.stay_home { stays } else { is_hinted };
            (
                (engine.is_down, self.draining.contains(&engine.node), !is_bound),
                cost,
                engine.last_pick,
                address,
            )
        }));
        ranked.sort_by(|a, b| a.0.cmp(&b.0).then(a.1.total_cmp(&b.1)).then(a.2.cmp(&b.2)));
        ranked.into_iter().take(MAX_PICKED).map(|(.., address)| address).collect()
    }

    /// What the link of `node` would carry before the turn could begin. Other fetches are half done on average.
    fn awaited_bytes(&self, request: &Request, costs: &TurnCosts, node: &Name) -> f64 {
        let (own, fetches) = (costs.on(node).remote_bytes, self.fetching.get(node).into_iter().flatten());
        let others = fetches.filter(|(session, _)| request.session.as_ref() != Some(session));
        // A short fetch does not wait for the end of a long one.
        (own + others.map(|(_, bytes)| own.min(bytes / 2)).sum::<u64>()) as f64
    }

    fn fade(&mut self, now: Instant) {
        let elapsed = now.duration_since(self.last_pick.replace(now).unwrap_or(now));
        let kept = (-elapsed.div_duration_f64(WORK_MEMORY)).exp();
        self.engines.values_mut().for_each(|engine| engine.work *= kept);
    }
}

impl Mean {
    /// Takes in `sample`, and gives it as a multiple of the mean.
    fn add(&mut self, sample: f64) -> f64 {
        self.samples = MEAN_REQUESTS.min(self.samples + 1.0);
        self.value += (sample - self.value) / self.samples;
        sample / self.value.max(1.0)
    }
}

impl Engine {
    fn beside(node: Name) -> Self {
        let prefixes = LruCache::new(REMEMBERED_PREFIXES);
        Self {
            node,
            is_down: false,
            models: None,
            reported: 0,
            sent: 0,
            sent_before_report: 0,
            work: 0.0,
            last_pick: 0,
            prefixes,
        }
    }

    fn serves(&self, model: Option<Model>) -> bool {
        self.models.as_ref().zip(model).is_none_or(|(models, model)| models.contains(&model))
    }

    fn requests(&self) -> f64 {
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
