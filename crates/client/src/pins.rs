//! What a connection may still touch of the arena, so that the rest can be freed once its node has gone.

use std::sync::Arc;

use foldhash::HashMap;
use parking_lot::Mutex;
use tensorkeel_core::engine::{Piece, PinId, Span, View};
use tensorkeel_memory::{Mapping, Tenancy};

#[derive(Default)]
pub(crate) struct Pins(Mutex<State>);

#[derive(Default)]
struct State {
    blocks: HashMap<PinId, Vec<Span>>,
    weights: HashMap<PinId, Vec<Piece>>,
    /// How many may be using places that are not listed here.
    unlisted: usize,
    /// The tenancy keeps no more than is listed.
    is_trimmed: bool,
}

impl Pins {
    /// Call it before anybody is given `view`.
    pub(crate) fn add_view(&self, view: &View) {
        self.0.lock().blocks.insert(view.pin, view.spans.clone());
    }

    pub(crate) fn add_weights(&self, pin: PinId, pieces: &[Piece]) {
        self.0.lock().weights.entry(pin).or_default().extend(pieces);
    }

    /// Call it before the node hears of the release.
    pub(crate) fn remove(&self, pin: PinId) {
        let mut state = self.0.lock();
        state.blocks.remove(&pin);
        state.weights.remove(&pin);
        state.is_trimmed = false;
    }

    /// Gives up all else. No further answer may come.
    pub(crate) fn trim(&self, mapping: &Mapping, tenancy: &Tenancy) {
        let mut state = self.0.lock();
        if state.is_trimmed || state.unlisted > 0 {
            return;
        }
        let spans =
            Option::<Vec<_>>::from_iter(state.blocks.values().flatten().map(|span| mapping.span(*span)));
        let Some(spans) = spans else { return };
        let blocks = spans.into_iter().flat_map(|span| span.pieces());
        state.is_trimmed = tenancy.keep_only(blocks.chain(state.weights.values().flatten().copied())).is_ok();
    }
}

/// Keeps all that the connection has, for a call whose answer names places without a view. It must begin before that call.
pub(crate) struct Unlisted(Arc<Pins>);

impl Unlisted {
    pub(crate) fn new(pins: &Arc<Pins>) -> Self {
        pins.0.lock().unlisted += 1;
        Self(pins.clone())
    }
}

impl Drop for Unlisted {
    fn drop(&mut self) {
        self.0.0.lock().unlisted -= 1;
    }
}
