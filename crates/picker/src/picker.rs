//! One pick: asks the layer, has the pool decide, and starts the fetch. The server and the replayer both run this.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use tensorkeel_client::{Cache, Name};
use tokio::time::Instant;

use crate::pool::{Fetch, Pick, Pool};
use crate::request::Request;

/// A fetch that takes longer is left to its turn.
const FETCH_TIMEOUT: Duration = Duration::from_secs(5);

/// Chooses engines for requests.
pub struct Picker {
    pub(crate) pool: Arc<Mutex<Pool>>,
}

impl Picker {
    /// For these engines, each with the node beside it. If sessions `stay_home`, load never moves one.
    pub fn new(engines: &BTreeMap<SocketAddr, Name>, stay_home: bool) -> Self {
        let this = Self { pool: Arc::new(Mutex::new(Pool::new(stay_home))) };
        this.set_engines(engines);
        this
    }

    /// Replaces the engines.
    pub fn set_engines(&self, engines: &BTreeMap<SocketAddr, Name>) {
        self.pool.lock().set_engines(engines);
    }

    /// An engine has so many running and waiting requests now, or is down.
    pub fn report(&self, engine: SocketAddr, requests: Option<u64>) {
        let mut pool = self.pool.lock();
        let sent = pool.sent(engine);
        pool.report(engine, sent, requests);
    }

    /// The engines to try, the best first. The request's session is looked up in each of `caches`, within its timeout.
    pub async fn pick(&self, request: &Request, caches: &[Cache]) -> Vec<SocketAddr> {
        let look_up = async |cache| Some((cache, Cache::costs(cache, request.session.as_ref()?).await.ok()?));
        let (caches, costs): (Vec<_>, Vec<_>) =
            join_all(caches.iter().map(look_up)).await.into_iter().flatten().unzip();
        let Pick { engines, fetch } = self.pool.lock().pick(Instant::now(), request, &costs);
        tracing::debug!(session = request.session, request.is_hint, ?costs, ?engines);
        if let Some(fetch) = fetch {
            let cache = caches[fetch.namespace].with_timeout(FETCH_TIMEOUT);
            tokio::spawn(prepare(self.pool.clone(), cache, fetch));
        }
        engines
    }
}

async fn prepare(pool: Arc<Mutex<Pool>>, cache: Cache, fetch: Fetch) {
    if let Err(error) = cache.prepare(&fetch.session, fetch.node.as_str()).await {
        tracing::debug!(fetch.session, %error, "the turn will have to fetch for itself");
    }
    pool.lock().fetched(&fetch);
}
