//! Turns tenants' quotas for the cluster into this node's quotas for their namespaces.
//!
//! A node tells the first shard's owner what it wants, and learns what all want together. That owner keeps only the last
//! reports, so its successor needs nothing from it. A node that holds nothing of a tenant with a quota sends nothing.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use tensorkeel_core::{NodeKey, Slot, Tenant};
use tensorkeel_protocol::shares::{kept, share, wanted};
use tensorkeel_transport::{Channel, Links};
use tokio::time::{Instant, timeout};

use super::Tenants;
use crate::peer_calls::Calls;

const INTERVAL: Duration = Duration::from_secs(1);
const REPORT_LIFETIME: Duration = INTERVAL.saturating_mul(4);

/// The bytes that are wanted in memory, held on the drives, and held in memory.
type Wants = BTreeMap<Tenant, [u128; 3]>;

#[derive(Default)]
struct Reports {
    last: BTreeMap<NodeKey, (Instant, Wants)>,
    totals: Wants,
}

impl Reports {
    /// Returns the totals of the same tenants.
    fn replace(&mut self, node: NodeKey, wants: Wants) -> Wants {
        let now = Instant::now();
        for (_, (_, old)) in self.last.extract_if(.., |it, (end, _)| *it == node || *end < now) {
            for (tenant, bytes) in old {
                self.totals.entry(tenant).and_modify(|it| *it = std::array::from_fn(|at| it[at] - bytes[at]));
            }
        }
        let add = |(tenant, bytes): (&Tenant, &[u128; 3])| {
            let total = self.totals.entry(tenant.clone()).or_default();
            *total = std::array::from_fn(|at| total[at] + bytes[at]);
            (tenant.clone(), *total)
        };
        let totals = wants.iter().map(add).collect();
        self.last.insert(node, (now + REPORT_LIFETIME, wants));
        totals
    }
}

impl Tenants {
    pub(in crate::steering) async fn keep_shares(self: Rc<Self>, links: Rc<Links>) {
        let (me, reports) = (links.id().key, RefCell::new(Reports::default()));
        let calls = Calls::<(NodeKey, Wants), Wants>::new(links, Channel::Shares);
        calls
            .serve(move |(node, wants), _| std::future::ready(Ok(reports.borrow_mut().replace(node, wants))));
        let (mut news, mut answered) = (self.rules.subscribe(), (Wants::new(), Wants::new()));
        loop {
            let all = self.rules.current().tenants.into_iter();
            let all = all.map(|(tenant, it)| (tenant, [it.memory_quota_bytes, it.disk_quota_bytes]));
            let quotas = Vec::from_iter(all.filter(|(_, quotas)| *quotas != [None; 2]));
            let nodes = self.directory.machine().topology().members().count().max(1) as u64;
            let (held, mut wants) = (self.held(), Wants::new());
            for (tenant, [quota, _]) in &quotas {
                let (resident, disk) = held.get(tenant).map_or((0, 0), |it| (it.memory_bytes, it.disk_bytes));
                let memory = wanted(
                    resident,
                    self.store.memory().take_needed(tenant.root()),
                    quota.unwrap_or(0) / nodes,
                );
                wants.extend(
                    (memory > 0 || disk > 0)
                        .then(|| (tenant.clone(), [memory.into(), disk.into(), resident.into()])),
                );
            }
            let owner = self.directory.machine().topology().shard_at(Slot(0)).map(|it| it.owner);
            if wants.is_empty() {
                answered = Default::default();
            } else if let Some(owner) = owner
                && let Some(Ok(totals)) =
                    calls.call(owner, (me, wants.clone()), Instant::now() + INTERVAL).await
            {
                answered = (wants, totals);
            }
            // Drives fill slowly and evict for good, so each may take all that is left.
            let shares = [(0, nodes), (1, 1)].map(|(tier, parts)| {
                BTreeMap::from_iter(quotas.iter().filter_map(|(tenant, quotas)| {
                    let [own, total] =
                        [&answered.0, &answered.1].map(|it| it.get(tenant).copied().unwrap_or_default());
                    let (quota, held) = (quotas[tier]?, 2 - tier);
                    let kept = kept(quota, own[held] as u64, total[held]);
                    Some((
                        tenant.root().clone(),
                        share(quota, own[tier] as u64, total[tier], parts).max(kept),
                    ))
                }))
            });
            self.rules.set_shares(shares);
            match quotas.is_empty() {
                true => drop(news.changed().await),
                false => drop(timeout(INTERVAL, news.changed()).await),
            }
        }
    }
}
