//! Turns tenants' quotas for the cluster into this node's quotas for their namespaces.
//!
//! A node tells the first shard's owner what it wants, and learns what all want together. That owner keeps only the last
//! reports, so its successor needs nothing from it. A node that holds and needs nothing of a tenant with a quota sends nothing.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use tensorkeel_core::{NodeKey, Slot, Tenant};
use tensorkeel_protocol::shares::{Usage, of_memory, share, wanted};
use tensorkeel_transport::{Channel, Links};
use tokio::time::{Instant, timeout};

use super::Tenants;
use crate::peer_calls::Calls;

const INTERVAL: Duration = Duration::from_secs(1);
const REPORT_LIFETIME: Duration = INTERVAL.saturating_mul(4);
/// Longer than the pause between two turns.
const PEAK_LIFETIME: Duration = Duration::from_secs(3600);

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
        let mut peaks = BTreeMap::<Tenant, (u64, Instant)>::new();
        loop {
            let all = self.rules.current().tenants.into_iter();
            let all = all.map(|(tenant, it)| (tenant, [it.memory_quota_bytes, it.disk_quota_bytes]));
            let quotas = Vec::from_iter(all.filter(|(_, quotas)| *quotas != [None; 2]));
            let nodes = self.directory.machine().topology().members().count().max(1) as u64;
            let (held, mut wants) = (self.held(), Wants::new());
            peaks.retain(|_, (_, since)| since.elapsed() < PEAK_LIFETIME);
            for (tenant, [quota, _]) in &quotas {
                let (resident, disk) = held.get(tenant).map_or((0, 0), |it| (it.memory_bytes, it.disk_bytes));
                let needed = self.store.memory().take_needed(tenant.root());
                if needed >= peaks.get(tenant).map_or(1, |it| it.0) {
                    peaks.insert(tenant.clone(), (needed, Instant::now()));
                }
                let memory = wanted(resident, needed, quota.unwrap_or(0) / nodes);
                if memory > 0 || disk > 0 || peaks.contains_key(tenant) {
                    wants.insert(tenant.clone(), [memory.into(), disk.into(), resident.into()]);
                }
            }
            let owner = self.directory.machine().topology().shard_at(Slot(0)).map(|it| it.owner);
            // An empty report takes the last one back.
            if !(wants.is_empty() && answered.0.is_empty())
                && let Some(owner) = owner
                && let Some(Ok(totals)) =
                    calls.call(owner, (me, wants.clone()), Instant::now() + INTERVAL).await
            {
                answered = (wants, totals);
            }
            let [mut memory, mut disk, mut wholes] = [const { BTreeMap::new() }; 3];
            for (tenant, [of_all_memory, of_all_disks]) in &quotas {
                let (root, answer) = (tenant.root(), answered.0.get(tenant).zip(answered.1.get(tenant)));
                if let Some(quota) = *of_all_memory {
                    let usage = |&[wanted, _, held]: &[u128; 3]| Usage { wanted, held };
                    let peak = peaks.get(tenant).map_or(0, |it| it.0);
                    let bytes = match answer {
                        Some((own, all)) => of_memory(quota, usage(own), usage(all), peak, nodes),
                        None => self.store.memory().arena().bytes_in(root).clamp(quota / nodes, quota),
                    };
                    memory.insert(root.clone(), bytes);
                    wholes.insert(root.clone(), quota);
                }
                // Drives fill slowly and evict for good, so each may take all that is left.
                let (own, all) = answer.map_or((0, 0), |(own, all)| (own[1] as u64, all[1]));
                disk.extend(of_all_disks.map(|quota| (root.clone(), share(quota, own, all, 1))));
            }
            self.store.memory().set_whole_quotas(wholes);
            self.rules.set_shares([memory, disk]);
            match quotas.is_empty() {
                true => drop(news.changed().await),
                false => drop(timeout(INTERVAL, news.changed()).await),
            }
        }
    }
}
