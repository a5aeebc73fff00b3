//! Turns tenants' quotas for the cluster into this node's quotas for their namespaces.
//!
//! A node tells the first shard's owner what it wants, and learns what all want together. That owner keeps only the last
//! reports, so its successor needs nothing from it. A node that holds and needs nothing of a tenant with a quota sends nothing.

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;
use std::time::Duration;

use tensorkeel_core::{NodeKey, SessionId, Slot, Tenant};
use tensorkeel_protocol::copies::Role;
use tensorkeel_protocol::shares::{Figures, MemoryShare, Needs, Usage, wanted};
use tensorkeel_transport::{Channel, Links};
use tokio::time::{Instant, timeout};

use super::Tenants;
use crate::peer_calls::Calls;

const INTERVAL: Duration = Duration::from_secs(1);
const REPORT_LIFETIME: Duration = INTERVAL.saturating_mul(4);
/// Longer than the pause between two turns.
const PEAK_LIFETIME: Duration = Duration::from_secs(3600);
/// For so long a call that was refused may be repeated, and goes before other nodes' idle blocks.
const REFUSAL_LIFETIME: Duration = Duration::from_secs(60);
/// One that has not recurred for so long gives way to other nodes', which have had the time to be reported and answered.
const REFUSAL_PRECEDENCE: Duration = Duration::from_secs(5);
/// An excess of spares or on the drives is evicted once so many answers have shown it. That outlasts any report, so what
/// has only moved is no excess.
const PATIENCE: usize = 6;

type Wants = BTreeMap<Tenant, Figures>;

/// What this node remembers of one tenant.
#[derive(Default)]
struct History {
    turns: Peak,
    refused: Peak,
    /// The last report was the first with a refusal.
    is_newly_refused: bool,
    spares: Peak,
    last_share: u64,
    /// What the last answers have shown: this node's excess of spares, and that of all drives.
    excesses: VecDeque<[u128; 2]>,
}

/// The largest of some figures, and when that is forgotten.
#[derive(Default)]
struct Peak(Option<(u64, Instant)>);

impl Peak {
    fn note(&mut self, bytes: u64, lifetime: Duration) {
        self.0.take_if(|(_, end)| *end <= Instant::now());
        if bytes >= self.bytes().max(1) {
            self.0 = Some((bytes, Instant::now() + lifetime));
        }
    }

    fn bytes(&self) -> u64 {
        self.0.map_or(0, |(bytes, _)| bytes)
    }
}

impl History {
    fn peaks(&self) -> Needs {
        Needs { turns: self.turns.bytes(), refused: self.refused.bytes(), spares: self.spares.bytes() }
    }

    /// Since their reports, others may have stored and pinned what they were refused. So a new refusal waits for the next.
    fn share(&self, quota: u64, own: &Figures, mut all: Figures, nodes: u64) -> MemoryShare {
        if self.is_newly_refused {
            all.pinned += all.refused - own.refused;
        }
        MemoryShare::of(quota, own, &all, self.peaks(), nodes)
    }

    /// Forgets a refusal whose call has been served or given up, if those of `all` nodes do not fit the `quota` together.
    fn give_way(&mut self, all: &Figures, quota: u64) {
        let is_past = |end: Instant| end + REFUSAL_PRECEDENCE <= Instant::now() + REFUSAL_LIFETIME;
        self.refused.0.take_if(|(_, end)| all.refused > quota.into() && is_past(*end));
    }

    /// Notes the excesses of an answer, and gives what has lasted of each.
    fn lasting(&mut self, excesses: [u128; 2]) -> [u128; 2] {
        self.excesses.push_front(excesses);
        self.excesses.resize(PATIENCE, [0; 2]);
        [0, 1].map(|at| self.excesses.iter().map(|it| it[at]).min().unwrap_or(0))
    }
}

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
                self.totals.entry(tenant).and_modify(|it| it.combine(&bytes, |all, own| all - own));
            }
        }
        let add = |(tenant, bytes): (&Tenant, &Figures)| {
            let total = self.totals.entry(tenant.clone()).or_default();
            total.combine(bytes, |all, own| all + own);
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
        let mut histories = BTreeMap::<Tenant, History>::new();
        loop {
            let all = self.rules.current().tenants.into_iter();
            let all = all.map(|(tenant, it)| (tenant, [it.memory_quota_bytes, it.disk_quota_bytes]));
            let quotas = Vec::from_iter(all.filter(|(_, quotas)| *quotas != [None; 2]));
            let nodes = self.directory.machine().topology().members().count().max(1) as u64;
            let (held, mut wants, mut due_loans) = (self.held(), Wants::new(), Vec::new());
            histories.retain(|tenant, _| quotas.iter().any(|it| it.0 == *tenant));
            for (tenant, [quota, _]) in &quotas {
                let (resident, disk) = held.get(tenant).map_or((0, 0), |it| (it.memory_bytes, it.disk_bytes));
                let (history, even) =
                    (histories.entry(tenant.clone()).or_default(), quota.unwrap_or(0) / nodes);
                let mut figures = self.in_memory(tenant, resident, even, history, &mut due_loans);
                (figures.disk_bytes, figures.disk_ages()[0]) = (disk.into(), disk.into());
                if resident > 0 || disk > 0 || history.peaks() != Needs::default() {
                    wants.insert(tenant.clone(), figures);
                }
            }
            let may_evict = |tenant: &Tenant| {
                let quota = self.rules.of_tenant(tenant).disk_quota_bytes;
                quota
                    .zip(answered.1.get(tenant))
                    .is_some_and(|(quota, all)| all.disk_bytes > u128::from(quota / 8 * 7))
            };
            let at_quota = wants.iter_mut().filter(|(tenant, _)| may_evict(tenant));
            self.store.disks().sort_by_age(at_quota.map(|(tenant, it)| (tenant.root(), it)).collect());
            let owner = self.directory.machine().topology().shard_at(Slot(0)).map(|it| it.owner);
            // An empty report takes the last one back.
            let mut is_fresh = wants.is_empty() && answered.0.is_empty();
            if !is_fresh
                && let Some(owner) = owner
                && let Some(Ok(totals)) =
                    calls.call(owner, (me, wants.clone()), Instant::now() + INTERVAL).await
            {
                (answered, is_fresh) = ((wants, totals), true);
            }
            let (memory, mut shares) = (self.store.memory(), BTreeMap::new());
            let [mut in_memory, mut disk] = [const { BTreeMap::new() }; 2];
            for (tenant, [of_all_memory, of_all_disks]) in &quotas {
                let (root, answer) = (tenant.root(), answered.0.get(tenant).zip(answered.1.get(tenant)));
                let history = histories.entry(tenant.clone()).or_default();
                let share = of_all_memory.map(|quota| match answer {
                    Some((own, all)) => history.share(quota, own, *all, nodes),
                    None => MemoryShare::unanswered(quota, memory.arena().bytes_in(root), nodes),
                });
                shares.extend(share.map(|share| (root.clone(), share)));
                // Others may have evicted since they reported, so an idle node goes by the larger of two shares.
                let last = std::mem::replace(&mut history.last_share, share.map_or(0, |it| it.bytes));
                in_memory.extend(share.map(|share| (root.clone(), share.bytes.max(last))));
                let mut on_disk = *of_all_disks;
                if let Some((own, all)) = answer.filter(|_| is_fresh) {
                    history.give_way(all, of_all_memory.unwrap_or(u64::MAX));
                    let of_drives = of_all_disks.map_or(0, |quota| all.disk_excess(quota));
                    let [of_spares, of_drives] =
                        history.lasting([share.map_or(0, |it| it.spare_excess.into()), of_drives]);
                    memory.shed_spares(root, of_spares as u64);
                    if let part @ 1.. = own.part_of_idlest(all, of_drives) {
                        on_disk = Some((own.disk_bytes as u64).saturating_sub(part));
                    }
                }
                disk.extend(on_disk.map(|bytes| (root.clone(), bytes)));
            }
            memory.set_shares(shares);
            if is_fresh {
                memory.end_loans(due_loans);
            }
            self.rules.set_shares([in_memory, disk]);
            match quotas.is_empty() {
                true => drop(news.changed().await),
                false => drop(timeout(INTERVAL, news.changed()).await),
            }
        }
    }

    /// What to report of a tenant that has `resident` bytes here, and whose `even` part of its quota is so large.
    fn in_memory(
        &self,
        tenant: &Tenant,
        resident: u64,
        even: u64,
        history: &mut History,
        due_loans: &mut Vec<(SessionId, Instant)>,
    ) -> Figures {
        let (memory, root) = (self.store.memory(), tenant.root());
        let needs = memory.take_needs(root);
        history.turns.note(needs.turns, PEAK_LIFETIME);
        history.spares.note(needs.spares, PEAK_LIFETIME);
        history.is_newly_refused = needs.refused > 0 && history.refused.bytes() == 0;
        history.refused.note(needs.refused, REFUSAL_LIFETIME);
        let is_home = |session: &SessionId| self.sessions.role(session) == Some(Role::Home);
        let ([arrived, arriving], due) = memory.review_loans(root, INTERVAL * PATIENCE as u32, is_home);
        due_loans.extend(due);
        let usage =
            |held: u64, needed| Usage { wanted: wanted(held, needed, even).into(), held: held.into() };
        let spares = memory.spare_bytes_of(root);
        let (primary, refused) = (resident.saturating_sub(spares), history.refused.bytes().into());
        let own = usage(primary.saturating_sub(arrived), needs.turns);
        Figures {
            primary: Usage { wanted: own.wanted.max(refused), ..own },
            primary_bytes: primary.into(),
            spare: usage(spares.saturating_sub(arriving), needs.spares),
            refused,
            pinned: memory.pinned_bytes_of(root).saturating_sub(arrived).into(),
            ..Figures::default()
        }
    }
}
