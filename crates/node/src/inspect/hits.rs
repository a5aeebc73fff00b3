//! Counts the blocks that engines get, by model, tenant and origin, and those of them that they load.

use std::cell::RefCell;
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::rc::Rc;

use foldhash::HashMap;
use tensorkeel_core::engine::{KeyRequest, Miss, PinId, Request, Response, SessionRequest};
use tensorkeel_core::inspect::Hits;
use tensorkeel_core::{Namespace, Result};

use super::descriptions::Descriptions;
use crate::engines::Engine;
use crate::waits;

/// Engines choose namespaces, so the least recently used is dropped at this many.
const MAX_NAMESPACES: usize = 256;
/// Streams that are abandoned would pile up, so at this many all are dropped.
const MAX_STREAMS: usize = 4096;
/// An overview has a thousand nodes' hits each second, so it names the tenants of only so many namespaces on each.
const MAX_NAMED: usize = 16;

/// This node's hits.
#[derive(Default)]
pub(crate) struct HitCounter(Rc<RefCell<State>>);

/// Blocks that were found, for each origin, and last those that were loaded.
type Tally = [u64; 4];

#[derive(Default)]
struct State {
    views: u64,
    /// Each with the number of its last view.
    blocks: HashMap<Namespace, (u64, Tally)>,
    /// What has been dropped from `blocks`, by the namespace without its tenant, while any tenant's form of that is there.
    dropped: HashMap<String, Tally>,
    /// Streams by keys, by their engine's address and their last view.
    streams: HashMap<(usize, PinId), Namespace>,
}

/// A call that may answer a view, and what it means if that misses blocks.
pub(crate) struct Read(Namespace, Delivery, Miss);

#[derive(PartialEq)]
enum Delivery {
    Whole,
    SessionStream,
    KeyStream,
}

impl HitCounter {
    pub(crate) fn begin(&self, engine: &Engine, request: &Request) -> Option<Read> {
        use SessionRequest as S;
        let (namespace, delivery, miss) = match request {
            Request::Session(S::Resolve { session, .. } | S::Read(session, _)) => {
                (session.namespace.clone(), Delivery::Whole, Miss::Lost)
            }
            Request::Session(S::Stream { session, .. } | S::Next(session, _)) => {
                (session.namespace.clone(), Delivery::SessionStream, Miss::Lost)
            }
            Request::Session(S::ResolveStale(_, query, _)) | Request::Keys(KeyRequest::Resolve(query, _)) => {
                (query.namespace.clone(), Delivery::Whole, Miss::Unknown)
            }
            Request::Keys(KeyRequest::Stream(query, _)) => {
                (query.namespace.clone(), Delivery::KeyStream, Miss::Unknown)
            }
            Request::Keys(KeyRequest::Next(pin)) => {
                let namespace = self.0.borrow_mut().streams.remove(&stream(engine, *pin))?;
                waits::belongs_to(&namespace);
                (namespace, Delivery::KeyStream, Miss::Unknown)
            }
            _ => return None,
        };
        Some(Read(namespace, delivery, miss))
    }

    pub(crate) fn end(&self, engine: &Engine, read: Option<Read>, result: &Result<Response>) {
        let (Some(Read(namespace, delivery, miss)), Ok(Response::View(view))) = (read, result) else {
            return;
        };
        let State { views, blocks, dropped, streams } = &mut *self.0.borrow_mut();
        if view.arriving > 0 && delivery == Delivery::KeyStream {
            if streams.len() == MAX_STREAMS {
                streams.clear();
            }
            streams.insert(stream(engine, view.pin), namespace.clone());
        }
        // An early view is followed by one that has its blocks again.
        if view.arriving > 0 && delivery == Delivery::Whole {
            return;
        }
        let [local, peer, disk] = engine.take_origins(view);
        let missed = (view.missed > 0).then_some((view.missed, if view.shed { Miss::Shed } else { miss }));
        waits::note_found([local, peer, disk].map(|it| it as u32), missed);
        if view.spans.is_empty() {
            return;
        }
        if blocks.len() == MAX_NAMESPACES && !blocks.contains_key(&namespace) {
            let oldest = blocks.values().map(|(used, _)| *used).min();
            let gone = blocks.extract_if(|_, (used, _)| Some(*used) == oldest).next();
            let (gone, (_, counts)) = gone.expect("one of them is the oldest");
            let name = gone.without_tenant();
            if blocks.keys().chain([&namespace]).any(|it| it.without_tenant() == name) {
                add(dropped.entry(name.into()).or_default(), counts);
            } else {
                dropped.remove(name);
            }
        }
        *views += 1;
        let (used, counts) = blocks.entry(namespace.clone()).or_default();
        *used = *views;
        add(counts, [local, peer, disk, 0]);

        let (state, request, found) = (self.0.clone(), waits::request(), (local + peer + disk) as u32);
        engine.on_release(view.pin, move |loaded| {
            let loaded = loaded.min(found);
            request.inspect(|request| request.note_loaded(found, loaded));
            if let Some((_, counts)) = state.borrow_mut().blocks.get_mut(&namespace) {
                add(counts, [0, 0, 0, loaded.into()]);
            }
        });
    }

    pub(super) fn by_namespace(&self, descriptions: &Descriptions) -> BTreeMap<Namespace, Hits> {
        let blocks = &self.0.borrow().blocks;
        blocks.iter().map(|(it, (_, counts))| (it.clone(), hits(it, *counts, descriptions))).collect()
    }

    /// By the namespace without its tenant. None of these sums falls, which Prometheus would take for a restart.
    pub(super) fn of_all_tenants(&self, descriptions: &Descriptions) -> BTreeMap<String, Hits> {
        let (State { blocks, dropped, .. }, mut sums) = (&*self.0.borrow(), BTreeMap::new());
        for (namespace, (_, counts)) in blocks {
            let name = namespace.without_tenant();
            let earlier = dropped.get(name).copied().unwrap_or_default();
            add(&mut sums.entry(name).or_insert((namespace, earlier)).1, *counts);
        }
        let of_all = |(namespace, sum)| Hits { tenant: String::new(), ..hits(namespace, sum, descriptions) };
        sums.into_iter().map(|(name, sum)| (name.into(), of_all(sum))).collect()
    }

    pub(super) fn by_model_and_tenant(&self, descriptions: &Descriptions) -> Vec<Hits> {
        let mut models = BTreeMap::new();
        let mut all = Vec::from_iter(self.by_namespace(descriptions).into_values());
        all.sort_by_key(|it| Reverse(it.blocks.iter().sum::<u64>()));
        for (place, hits) in all.iter().enumerate() {
            let is_named = place < MAX_NAMED || hits.tenant.is_empty();
            let (model, tenant) = (&*hits.model, if is_named { &hits.tenant } else { "(others)" });
            let none = || Hits { model: model.into(), tenant: tenant.into(), ..Hits::default() };
            models.entry((model, tenant)).or_insert_with(none).add(hits);
        }
        models.into_values().collect()
    }
}

fn add(counts: &mut Tally, more: Tally) {
    counts.iter_mut().zip(more).for_each(|(count, more)| *count += more);
}

fn hits(namespace: &Namespace, [blocks @ .., loaded]: Tally, descriptions: &Descriptions) -> Hits {
    let name = namespace.without_tenant();
    let (model, block_tokens) = of_adapter(name).unwrap_or((name, 0));
    Hits {
        model: descriptions.model_of(namespace).map_or(model.into(), |it| it.to_string()),
        tenant: namespace.tenant().unwrap_or_default().into(),
        blocks,
        tokens: loaded * u64::from(block_tokens),
    }
}

fn stream(engine: &Engine, pin: PinId) -> (usize, PinId) {
    (std::ptr::from_ref(engine).addr(), pin)
}

/// The weights and a block's tokens in `engine/weights/dtype/b16/r0/digest`, as Python's `identity.namespace` writes it.
fn of_adapter(namespace: &str) -> Option<(&str, u16)> {
    let [_, rank, tokens, _, rest] = Vec::from_iter(namespace.rsplitn(5, '/'))[..] else { return None };
    let tokens = tokens.strip_prefix('b').filter(|_| rank.starts_with('r'))?;
    Some((rest.split_once('/')?.1, tokens.parse().unwrap_or(0)))
}
