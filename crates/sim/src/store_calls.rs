//! The way between processes and the metadata store: calls that time out or land late, and watches that lag.

use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use tensorkeel_core::{NodeId, ShardConfig};
use tensorkeel_protocol::state::ShardState;

use crate::event::Event;
use crate::host::{Effect, Input};
use crate::store::index_of;
use crate::{Interleaving, Sim};

const STORE_DELAY: Duration = Duration::from_millis(3);
const STORE_TIMEOUT: Duration = Duration::from_secs(1);

impl Sim {
    pub(crate) fn call_store(&mut self, from: NodeId, effect: Effect) {
        if self.rng.random_bool(self.network.weather.store_timeouts) {
            self.time_out(from, &effect);
            if self.rng.random_bool(0.5) {
                let delay = (STORE_TIMEOUT * 5).mul_f64(self.rng.random());
                self.schedule(delay, Event::Store { from, call: effect, is_late: true });
            }
        } else {
            let delay = STORE_DELAY + self.network.weather.jitter.mul_f64(self.rng.random());
            self.schedule(delay, Event::Store { from, call: effect, is_late: false });
        }
    }

    pub(crate) fn wake_watches(&mut self) {
        for node in 0..self.nodes.len() {
            if let Some(process) = &mut self.nodes[node].process
                && !std::mem::replace(&mut process.watch_is_due, true)
            {
                let id = process.host.id;
                let lag =
                    (self.network.weather.watch_lag + STORE_DELAY).mul_f64(self.rng.random::<f64>().powi(2));
                self.schedule(STORE_DELAY + lag, Event::Watch(id));
            }
        }
    }

    pub(crate) fn reaches_store(&self, node: NodeId) -> bool {
        !self.store_is_down && !self.network.hides_store_from(index_of(node))
    }

    pub(crate) fn deliver_changes(&mut self, id: NodeId) {
        if !self.reaches_store(id) && self.process(id).is_some() {
            return self.schedule(STORE_TIMEOUT, Event::Watch(id));
        }
        let count = self.store.changes().len();
        let Some(process) = self.process(id) else { return };
        process.watch_is_due = false;
        let updates = match process.watched.replace(count) {
            Some(seen) => self.store.changes()[seen..].to_vec(),
            None => vec![Arc::new(self.store.snapshot())],
        };
        updates.into_iter().for_each(|update| self.input(index_of(id), Input::Update(update)));
    }

    pub(crate) fn serve(&mut self, from: NodeId, call: Effect, is_late: bool) {
        if !self.reaches_store(from) {
            return if !is_late {
                self.time_out(from, &call)
            };
        }
        let mut issued = Vec::new();
        let answer = self.store.serve(&call, |swap| issued.push(swap.clone()));
        for swap in issued {
            self.note(format_args!("issued {:?}", swap.new));
            self.checks.issued(&swap);
            if swap.old.as_ref().is_some_and(|old| old.token.generation < swap.new[0].token.generation)
                && let Some(state) = self.staged_state(&swap.new[0])
            {
                self.checks.began_with(&state);
            }
            self.checks.keep(self.survival.issued(self.now, self.lease, &swap));
            self.note_recovery(&swap);
            self.lookout.coverage.count_if(is_late, Interleaving::SwapLandsLate);
            self.wake_watches();
        }
        if !is_late {
            let delay = STORE_DELAY + self.network.weather.jitter.mul_f64(self.rng.random());
            self.schedule(delay, Event::Input(from, answer));
        }
    }

    /// A swap may land after its whole group has stopped, and only their files then have the state.
    fn staged_state(&self, config: &ShardConfig) -> Option<ShardState> {
        let files = self.nodes.iter().flat_map(|node| node.files.iter().flatten());
        let saved = files.filter(|it| it.config == *config).map(|it| &it.state);
        self.hosts().filter_map(|host| host.directory.state_of(config)).chain(saved).next().cloned()
    }

    fn time_out(&mut self, from: NodeId, call: &Effect) {
        let failure = if matches!(call, Effect::Swap(_)) {
            Input::SwapFinished(Vec::new())
        } else {
            Input::IntentFinished(None)
        };
        self.schedule(STORE_TIMEOUT, Event::Input(from, failure));
    }
}
