//! Everything that changes where sessions and shards live without an engine asking: policies, drains, operators'
//! rules, and the freeing of idle records. None of it adds protocol.

mod batches;
mod collector;
mod drain;
mod expiry;
mod gauges;
mod migration;
mod operator;
mod orders;
mod policies;
mod rules;
mod shutdown;
mod survey;
mod tenants;

use std::cell::RefCell;
use std::rc::Rc;

use tensorkeel_catalog::Catalog;
use tensorkeel_transport::{Channel, Links};
use tokio::task::spawn_local;

use self::collector::Collector;
use self::drain::Drain;
pub(crate) use self::gauges::Gauges;
use self::operator::Operator;
use self::orders::Orders;
pub(crate) use self::policies::Policies;
use self::policies::WEIGHTS;
pub(crate) use self::rules::Rulebook;
pub(crate) use self::shutdown::Shutdown;
use self::survey::Survey;
use self::tenants::Tenants;
use crate::Config;
use crate::clock::Clock;
use crate::directory::Directory;
use crate::peer_calls::Calls;
use crate::prefixes::Prefixes;
use crate::saves::Saves;
use crate::sessions::{Moves, Sessions};
use crate::store::Store;
use crate::weights::Weights;

/// The parts that steer, once they are running.
#[derive(Clone)]
pub(crate) struct Steering {
    pub(crate) rules: Rc<Rulebook>,
    pub(crate) gauges: Rc<Gauges>,
    pub(crate) policies: Rc<Policies>,
    pub(crate) operator: Rc<Operator>,
    pub(crate) drain: Rc<Drain>,
    pub(crate) tenants: Rc<Tenants>,
}

/// The parts that are steered.
pub(crate) struct Steered<'a> {
    pub(crate) links: &'a Rc<Links>,
    pub(crate) catalog: &'a Catalog,
    pub(crate) store: &'a Rc<Store>,
    pub(crate) directory: &'a Rc<Directory>,
    pub(crate) sessions: &'a Rc<Sessions>,
    pub(crate) moves: &'a Rc<Moves>,
    pub(crate) prefixes: &'a Rc<Prefixes>,
    pub(crate) saves: &'a Rc<Saves>,
    pub(crate) weights: &'a Rc<Weights>,
}

impl Steering {
    pub(crate) fn start(node: Steered, clock: Clock, config: &Config) -> Self {
        let Steered { links, catalog, store, directory, sessions, moves, prefixes, saves, weights } = node;
        let me = links.id();
        let rules = Rc::new(Rulebook::new(catalog.clone(), directory.clone(), store.clone()));
        let gauges = Rc::new(Gauges {
            meter: RefCell::default(),
            clock,
            directory: directory.clone(),
            sessions: sessions.clone(),
            prefixes: prefixes.clone(),
            store: store.clone(),
        });
        let orders = Orders {
            me,
            clock,
            directory: directory.clone(),
            sessions: sessions.clone(),
            moves: moves.clone(),
            prefixes: prefixes.clone(),
            gauges: gauges.clone(),
            calls: Calls::new(links.clone(), Channel::Orders),
        }
        .start();
        let survey = Survey::start(links.clone(), directory.clone(), store.clone());
        spawn_local(migration::migrate(store.memory().clone(), survey.clone(), orders.clone()));
        expiry::start(config.expire_after, links, catalog, directory, clock);
        let drain = Drain::start(
            links.clone(),
            directory.clone(),
            store.clone(),
            sessions.clone(),
            saves.clone(),
            orders.clone(),
            survey,
        );
        let tenants = Tenants {
            calls: Calls::new(links.clone(), Channel::Tenants),
            catalog: catalog.clone(),
            directory: directory.clone(),
            sessions: sessions.clone(),
            store: store.clone(),
            rules: rules.clone(),
            writes: RefCell::default(),
            unwritten: RefCell::default(),
            writing: Default::default(),
        }
        .start();
        spawn_local(tenants.clone().keep_shares(links.clone()));
        let operator = Operator {
            calls: Calls::new(links.clone(), Channel::Operator),
            catalog: catalog.clone(),
            arena: store.memory().arena().clone(),
            directory: directory.clone(),
            sessions: sessions.clone(),
            rules: rules.clone(),
            drain: drain.clone(),
            tenants: tenants.clone(),
        }
        .start();
        Collector::start(
            config.forget_lost_after,
            rules.clone(),
            clock,
            links.clone(),
            directory.clone(),
            store.clone(),
            sessions.clone(),
        );
        let policies = Policies::start(links.clone(), gauges.clone(), orders.clone(), rules.clone());
        let (allowed, restore) = (rules.clone(), weights.clone().restore());
        spawn_local(async move {
            allowed.until_allowed(WEIGHTS).await;
            restore.await;
        });
        Self { rules, gauges, policies, operator, drain, tenants }
    }
}
