//! Follows the namespaces that have sessions, and which nodes are being drained. While it is down, nobody waits for it.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use lru::LruCache;
use parking_lot::Mutex;
use tensorkeel_client::{Cache, Client, ClusterMap, Result};
use tokio::time::sleep;
use wildmatch::WildMatch;

use crate::Config;
use crate::pool::Pool;

const MAP_INTERVAL: Duration = Duration::from_millis(250);
const MAP_TIMEOUT: Duration = Duration::from_secs(1);
/// Listing namespaces asks every node. It is done sooner while none has been found.
const LISTING_INTERVAL: Duration = Duration::from_secs(10);
const FIRST_LISTING_INTERVAL: Duration = Duration::from_secs(1);
/// A turn costs a lookup in each. A pool has two while its engines are upgraded.
pub(crate) const MAX_NAMESPACES: usize = 4;
/// A free costs a call in each namespace that has been seen.
const MAX_SEEN: NonZeroUsize = NonZeroUsize::new(64).unwrap();

pub(crate) struct Homes {
    socket: PathBuf,
    patterns: Vec<WildMatch>,
    lookup_timeout: Duration,
    client: OnceLock<Client>,
    is_up: AtomicBool,
    caches: Mutex<Vec<Cache>>,
    /// All that have matched, and those of their engines' other ranks.
    seen: Mutex<LruCache<String, ()>>,
}

impl Homes {
    pub(crate) fn new(config: &Config) -> Self {
        let (client, is_up, caches) = Default::default();
        let (socket, seen) = (config.socket.clone(), LruCache::new(MAX_SEEN).into());
        let patterns = config.namespaces.iter().map(|it| WildMatch::new(it)).collect();
        Self { socket, patterns, lookup_timeout: config.lookup_timeout, client, is_up, caches, seen }
    }

    /// Everywhere that the engines may have a part of a session.
    pub(crate) fn all_caches(&self, tenant: Option<&str>) -> Result<Vec<Cache>> {
        let Some(client) = self.client.get() else { return Ok(Vec::new()) };
        let cache = |name| {
            client.cache(name).and_then(|it| tenant.map_or(Ok(it.clone()), |tenant| it.for_tenant(tenant)))
        };
        self.seen.lock().iter().map(|(name, ())| cache(name.as_str())).collect()
    }

    /// Where sessions are looked up now.
    pub(crate) fn caches(&self, tenant: Option<&str>) -> Vec<Cache> {
        let caches = if self.is_up.load(Relaxed) { self.caches.lock().clone() } else { Vec::new() };
        let Some(tenant) = tenant else { return caches };
        caches.iter().flat_map(|cache| cache.for_tenant(tenant)).collect()
    }

    /// It never ends.
    pub(crate) async fn follow(&self, pool: &Mutex<Pool>) -> io::Result<()> {
        tokio::select! {
            never = self.follow_members(pool) => never,
            never = self.follow_namespaces() => never,
        }
    }

    async fn follow_members(&self, pool: &Mutex<Pool>) -> io::Result<()> {
        let (mut was_up, mut strangers) = (None, BTreeSet::new());
        loop {
            let map = self.map().await;
            self.is_up.store(map.is_ok(), Relaxed);
            match &map {
                _ if was_up.replace(map.is_ok()) == Some(map.is_ok()) => {}
                Ok(_) => tracing::info!("the layer answers"),
                Err(error) => tracing::warn!(%error, "picking without the layer"),
            }
            let members = map.map_or(Vec::new(), |map| map.members);
            let draining = members.iter().filter(|member| member.draining || member.stopping);
            pool.lock().set_draining(draining.map(|member| member.name.clone()).collect());
            if !members.is_empty() {
                let names = BTreeSet::from_iter(members.iter().map(|member| &member.name));
                let unknown =
                    BTreeSet::from_iter(pool.lock().nodes().filter(|it| !names.contains(it)).cloned());
                for node in unknown.difference(&strangers) {
                    tracing::warn!(%node, "the endpoints name a node that the cluster does not have");
                }
                strangers = unknown;
            }
            sleep(MAP_INTERVAL).await;
        }
    }

    async fn map(&self) -> Result<ClusterMap> {
        let client = match self.client.get() {
            Some(client) => client,
            None => {
                let client = Client::connect_lightly(&self.socket, MAP_TIMEOUT).await?;
                self.client.get_or_init(|| client)
            }
        };
        client.with_timeout(MAP_TIMEOUT).map().await
    }

    async fn follow_namespaces(&self) -> io::Result<()> {
        loop {
            if let Some(client) = self.client.get()
                && let Ok(all) = client.with_timeout(LISTING_INTERVAL).namespaces().await
            {
                let mut sizes = BTreeMap::<_, u64>::new();
                all.iter()
                    .for_each(|it| *sizes.entry(it.namespace.without_tenant()).or_default() += it.bytes);
                let is_wanted = |name: &&str| self.patterns.iter().any(|it| it.matches(name));
                let mut names = Vec::from_iter(sizes.keys().copied().filter(is_wanted));
                let families = BTreeSet::from_iter(names.iter().copied().map(without_rank));
                for name in sizes.keys().filter(|it| families.contains(without_rank(it))) {
                    self.seen.lock().put((*name).into(), ());
                }
                names.sort_by_key(|name| Reverse(sizes[name]));
                self.adopt(client, names.into_iter().take(MAX_NAMESPACES).collect());
            }
            let has_none = self.caches.lock().is_empty();
            sleep(if has_none { FIRST_LISTING_INTERVAL } else { LISTING_INTERVAL }).await;
        }
    }

    fn adopt(&self, client: &Client, namespaces: BTreeSet<&str>) {
        let mut caches = self.caches.lock();
        // A namespace whose sessions are all on disk holds no memory, and is not listed.
        if !namespaces.is_empty()
            && !caches.iter().map(|it| it.namespace().0.as_str()).eq(namespaces.iter().copied())
        {
            tracing::info!(?namespaces, "looking up sessions");
            let client = client.with_timeout(self.lookup_timeout);
            *caches = namespaces.into_iter().flat_map(|namespace| client.cache(namespace)).collect();
        }
    }
}

/// An adapter's namespace is `engine/weights/dtype/b16/r0/digest`.
fn without_rank(namespace: &str) -> &str {
    match Vec::from_iter(namespace.rsplitn(3, '/'))[..] {
        [_, rank, rest] if rank.starts_with('r') && rest.matches('/').count() >= 3 => rest,
        _ => namespace,
    }
}
