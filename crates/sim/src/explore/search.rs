//! A depth-first search over interned states. Each host's answer to each input is computed once.

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use foldhash::{HashMap, HashMapExt, HashSet, HashSetExt};
use tensorkeel_core::{ConfigId, NodeId, ShardConfig, ShardId, Slot, Swap, Token};
use tensorkeel_protocol::Time;
use tensorkeel_protocol::directory::{Message, Settings};
use tensorkeel_protocol::state::ShardState;

use super::table::{Id, Table, fingerprint};
use super::{Counterexample, Deed, Model, block, chunk};
use crate::check::Checks;
use crate::host::{Effect, Host, Input, Packet, Report, Ticket};
use crate::store::{Store, index_of};
use crate::{Call, LEASE, Sim, Violation, key, session};

const NODES: usize = 3;
/// With two questions at once about the session, the largest model does not fit in 15 GB.
const INQUIRIES: usize = 1;
const SHARD: ShardId = ShardId(Slot(0));

#[derive(Clone, Hash)]
struct State {
    /// `None` after a crash.
    hosts: [Option<Id>; NODES],
    store: Id,
    checks: Id,
    /// Deeds that are still to be done, and whatever is on its way. Each link's packets are in the order of sending.
    pending: Vec<Id>,
    mishaps: u8,
}

#[derive(Debug, Clone, Hash)]
enum Event {
    Inputs(usize, Vec<Input>),
    Store(usize, Effect),
    Crash(usize),
}

/// What a host does with an event.
struct Reaction {
    host: Id,
    events: Vec<Id>,
    reports: Vec<Report>,
}

struct Search {
    ids: [NodeId; NODES],
    hosts: Table<Host>,
    stores: Table<Store>,
    checks: Table<Checks>,
    events: Table<Event>,
    reactions: HashMap<(Id, Id), Rc<Reaction>>,
    /// The checkers after a host's reaction to an event.
    judged: HashMap<(Id, Id, Id), Id>,
    stock_taken: HashSet<([Option<Id>; NODES], Id)>,
    visited: HashSet<u128>,
    path: Vec<Id>,
}

pub(super) fn explore(model: &Model) -> Result<usize, Counterexample> {
    let (mut search, mut state) = Search::founded(model.backups);
    let opening = if model.deeds.iter().any(|deed| matches!(deed, Deed::Put(..))) {
        let copy = Event::Inputs(1, vec![Input::Call(Ticket(0), Sim::chain(key(0)), Call::Gather)]);
        vec![
            search.event_of(&Deed::Put(2, block(0, 0), false)),
            copy,
            search.event_of(&Deed::Put(2, block(1, 1), true)),
        ]
    } else {
        let calls = [Call::Open, Call::Append { dropping: 0, chunks: vec![chunk(0)] }];
        calls.map(|call| search.event_of(&Deed::Call(2, call))).into()
    };
    for event in opening {
        state = search.run_out(state, event);
    }
    state.pending = model.deeds.iter().map(|deed| search.events.id_of(search.event_of(deed))).collect();
    state.mishaps = model.mishaps;
    match search.visit(&state) {
        Ok(()) => Ok(search.visited.len()),
        Err(violation) => {
            let steps = search.path.iter().map(|event| format!("{:?}", search.events[*event])).collect();
            Err(Counterexample { violation, steps })
        }
    }
}

impl Search {
    /// Three hosts that have heard from each other, and keep a single shard.
    fn founded(backups: usize) -> (Self, State) {
        let mut store = Store::default();
        let ids: [_; NODES] = std::array::from_fn(|node| store.join(node, node));
        let token = Token { generation: 1, epoch: 1, config: ConfigId(0) };
        let config = ShardConfig {
            shard: SHARD,
            last: Slot(u32::MAX),
            token,
            owner: ids[0],
            backups: ids[1..=backups].into(),
        };
        store.swap(&Swap { old: None, new: vec![config.clone()] });
        let mut hosts = Table::new();
        let first = ids.map(|me| {
            let settings = Settings {
                me,
                lease: LEASE,
                hedge: Duration::ZERO,
                initial_hosts: NODES as u32,
                first_owners: NODES as u32,
                max_owners: u32::MAX,
                generation: 1,
            };
            let mut host = Host::new(settings, INQUIRIES);
            let stage = Message::Stage(config.clone(), Box::new(ShardState::empty(1)));
            let inputs = [
                Input::Packet(ids[0], Packet::Directory(stage)),
                Input::Update(Arc::new(store.snapshot())),
                Input::Tick,
            ];
            let renewals = ids.map(|peer| Input::Packet(peer, Packet::Directory(Message::Renewed)));
            inputs
                .into_iter()
                .skip(usize::from(index_of(me) > backups))
                .chain(renewals)
                .for_each(|input| _ = host.handle(Time::default(), input));
            Some(hosts.id_of(host))
        });
        let (mut stores, mut checks) = (Table::new(), Table::new());
        let state = State {
            hosts: first,
            store: stores.id_of(store),
            checks: checks.id_of(Checks::default()),
            pending: Vec::new(),
            mishaps: 0,
        };
        let search = Self {
            ids,
            hosts,
            stores,
            checks,
            events: Table::new(),
            reactions: HashMap::new(),
            judged: HashMap::new(),
            stock_taken: HashSet::new(),
            visited: HashSet::new(),
            path: Vec::new(),
        };
        (search, state)
    }

    fn event_of(&self, deed: &Deed) -> Event {
        match deed {
            Deed::Call(node, call) => {
                Event::Inputs(*node, vec![Input::Call(Ticket(0), session(0), call.clone())])
            }
            &Deed::Put(node, chunk, follows) => {
                let (ticket, call) = (
                    Ticket(fingerprint(&(node, chunk)) as u64),
                    Call::Put(vec![chunk], follows.then(|| key(0))),
                );
                Event::Inputs(node, vec![Input::Call(ticket, Sim::chain(chunk.first_key), call)])
            }
            Deed::Evict(chunk) => Event::Inputs(2, vec![Input::Evict(chunk.id)]),
            Deed::Suspect(node) => Event::Inputs(*node, vec![Input::Gone(self.ids[0])]),
            Deed::Adopt(node) => Event::Inputs(*node, vec![Input::Adopt(SHARD), Input::Tick]),
            Deed::Split(node) => Event::Inputs(*node, vec![Input::Split(SHARD), Input::Tick]),
            Deed::Stop(node) => Event::Inputs(*node, vec![Input::Stop]),
            Deed::Crash(node) => Event::Crash(*node),
        }
    }

    /// Lets `event` and all its consequences happen, in some order.
    fn run_out(&mut self, mut state: State, event: Event) -> State {
        state.pending.push(self.events.id_of(event));
        while let Some(event) = state.pending.pop() {
            self.apply(&mut state, event).expect("nothing has gone wrong yet");
        }
        state
    }

    fn visit(&mut self, state: &State) -> Result<(), Violation> {
        if !self.visited.insert(fingerprint(state)) {
            return Ok(());
        }
        if self.stock_taken.insert((state.hosts, state.store)) {
            let hosts: Vec<_> = state.hosts.iter().flatten().map(|host| &self.hosts[*host]).collect();
            self.checks[state.checks].take_stock(&hosts, &self.stores[state.store], &[session(0)])?;
        }
        for (i, &event) in state.pending.iter().enumerate() {
            let link = self.link_of(event);
            let overtakes = link.is_some() && i > 0 && self.link_of(state.pending[i - 1]) == link;
            let Some(mishaps) = state.mishaps.checked_sub(overtakes.into()) else { continue };
            let twice =
                (link.is_some() && mishaps > 0).then(|| State { mishaps: mishaps - 1, ..state.clone() });
            let mut once = State { mishaps, ..state.clone() };
            once.pending.remove(i);
            self.path.push(event);
            for mut next in std::iter::once(once).chain(twice) {
                self.apply(&mut next, event)?;
                self.visit(&next)?;
            }
            self.path.pop();
        }
        Ok(())
    }

    fn apply(&mut self, state: &mut State, event: Id) -> Result<(), Violation> {
        match &self.events[event] {
            &Event::Inputs(node, _) => self.deliver(state, node, event)?,
            Event::Store(node, call) => {
                let (mut store, mut checks) =
                    (self.stores[state.store].clone(), self.checks[state.checks].clone());
                let answer = store.serve(call, |swap| checks.issued(swap));
                checks.verdict().map_err(Violation::clone)?;
                state.pending.push(self.events.id_of(Event::Inputs(*node, vec![answer])));
                (state.store, state.checks) = (self.stores.id_of(store), self.checks.id_of(checks));
            }
            &Event::Crash(node) => {
                let mut checks = self.checks[state.checks].clone();
                state.hosts[node].take().into_iter().for_each(|host| checks.crashed(&self.hosts[host]));
                state.checks = self.checks.id_of(checks);
            }
        }
        let hosts = state.hosts;
        state.pending.retain(|event| !self.is_spent(hosts, *event));
        state.pending.sort_by_key(|event| self.link_of(*event).ok_or(*event));
        Ok(())
    }

    fn deliver(&mut self, state: &mut State, node: usize, event: Id) -> Result<(), Violation> {
        let host = state.hosts[node].expect("events for the dead are dropped");
        let reaction = self.react(host, event);
        state.hosts[node] = Some(reaction.host);
        state.pending.extend(&reaction.events);
        let key = (state.checks, host, event);
        if let Some(checks) = self.judged.get(&key) {
            state.checks = *checks;
        } else if !reaction.reports.is_empty() {
            let mut checks = self.checks[state.checks].clone();
            reaction.reports.iter().for_each(|report| checks.reported(self.ids[node], report));
            checks.final_verdict()?;
            state.checks = self.checks.id_of(checks);
            self.judged.insert(key, state.checks);
        }
        Ok(())
    }

    fn react(&mut self, host: Id, event: Id) -> Rc<Reaction> {
        if let Some(known) = self.reactions.get(&(host, event)) {
            return known.clone();
        }
        let Event::Inputs(node, inputs) = self.events[event].clone() else {
            unreachable!("hosts take only inputs")
        };
        let (mut next, mut events, mut reports) = (self.hosts[host].clone(), Vec::new(), Vec::new());
        for input in inputs {
            let output = next.handle(Time::default(), input);
            reports.extend(output.reports);
            for effect in output.effects {
                events.push(self.events.id_of(match effect {
                    // While clocks stand still, heartbeats change nothing.
                    Effect::Send(_, Packet::Directory(Message::Beat)) => continue,
                    Effect::Send(to, packet) => {
                        Event::Inputs(index_of(to), vec![Input::Packet(self.ids[node], packet)])
                    }
                    call => Event::Store(node, call),
                }));
            }
        }
        let reaction = Rc::new(Reaction { host: self.hosts.id_of(next), events, reports });
        self.reactions.insert((host, event), reaction.clone());
        reaction
    }

    /// Whether `event` can never matter again. A message of the directory that does nothing now is out of date and
    /// stays so, except for a notice, which may still meet a copy. A second backup's confirmation
    /// changes only whom a tick would prod.
    fn is_spent(&mut self, hosts: [Option<Id>; NODES], event: Id) -> bool {
        let Event::Inputs(node, inputs) = &self.events[event] else { return false };
        let Some(host) = hosts[*node] else { return true };
        if !matches!(&inputs[0], Input::Packet(_, Packet::Directory(message)) if !matches!(message, Message::Notice(_)))
        {
            return false;
        }
        let is_confirmation =
            matches!(inputs[0], Input::Packet(_, Packet::Directory(Message::Replicated(..))));
        let reaction = self.react(host, event);
        (reaction.host == host || is_confirmation)
            && reaction.events.is_empty()
            && reaction.reports.is_empty()
    }

    fn link_of(&self, event: Id) -> Option<(usize, usize)> {
        let Event::Inputs(to, inputs) = &self.events[event] else { return None };
        let Input::Packet(from, _) = inputs[0] else { return None };
        Some((index_of(from), *to))
    }
}
