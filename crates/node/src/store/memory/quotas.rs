//! Keeps each namespace within its quota, by evicting its own blocks. [`Residency::shed`](super::Residency::shed) decides.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use futures::FutureExt;
use tensorkeel_core::{Error, Namespace, Result};
use tensorkeel_protocol::residency::{Claim, Excess, Shed};
use tokio::sync::Mutex;
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use super::{Memory, Need, Tenancy};

/// How often a call looks whether the chunks that it waits for have been written.
const POLL: Duration = Duration::from_millis(2);
/// A look may pass over all other namespaces, so the pause is at least this many times as long.
const PAUSE_FACTOR: u32 = 4;
/// How often a namespace that views or pins keep over a new quota is trimmed again.
const TRIM_PAUSE: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub(super) struct Quota {
    bytes: u64,
    /// The sum of its [`Allowance`]s.
    allowed: Arc<AtomicU64>,
    /// Of the calls that wait for writes, only the one that holds this looks.
    waiting: Rc<Mutex<()>>,
    /// Its trim ends once this has been dropped.
    in_force: Rc<()>,
}

/// Counts bytes against a quota until it is dropped, which should be once they are sealed or given up.
pub struct Allowance(Vec<(Arc<AtomicU64>, u64)>);

impl Memory {
    /// Replaces the quotas, and evicts what is over them.
    pub fn set_quotas(self: &Rc<Self>, quotas: &BTreeMap<Namespace, u64>) {
        let old = self.quotas.take();
        let quota = |(namespace, &bytes): (&Namespace, &u64)| {
            let (allowed, waiting) =
                old.get(namespace).map(|it| (it.allowed.clone(), it.waiting.clone())).unwrap_or_default();
            (namespace.clone(), Quota { bytes, allowed, waiting, in_force: Rc::default() })
        };
        self.quotas.replace(quotas.iter().map(quota).collect());
        for namespace in quotas.keys() {
            let (this, namespace) = (self.clone(), namespace.clone());
            let need = Need { is_urgent: true, ..Need::default() };
            let in_force = Rc::downgrade(&self.quotas.borrow()[&namespace].in_force);
            // What cannot be evicted yet stays until it can, and keeps new blocks out.
            let mut trim = Box::pin(async move {
                while in_force.strong_count() > 0 && this.make_room(&namespace, None, &need).await.is_some() {
                    sleep(TRIM_PAUSE).await;
                }
            });
            if trim.as_mut().now_or_never().is_none() {
                spawn_local(trim);
            }
        }
    }

    /// Evicts until the quotas that cover `namespace` allow `bytes` more, or evicts nothing and answers `Full`.
    pub async fn allow(&self, namespace: &Namespace, bytes: u64, need: &Need<'_>) -> Result<Allowance> {
        let (mut scopes, mut allowance) = (self.scopes_of(namespace), Allowance(Vec::new()));
        // One that may refuse goes first, so that the other evicts nothing in vain.
        if scopes.len() > 1 && !self.could_meet(&scopes[1], bytes, need, || self.claim(bytes, need)) {
            scopes.reverse();
        }
        for scope in &scopes {
            if need.is_urgent && bytes > 0 {
                self.trim_spares(scope);
            }
            if bytes > 0
                && self.excess(scope, bytes, need).is_some()
                && let Some((excess, quota)) = Box::pin(self.make_room(scope, Some(bytes), need)).await
            {
                self.note_refusal(scope, bytes, need);
                return Err(Error::Full(format!(
                    "{scope} would be {excess} bytes over its quota of {quota}"
                )));
            }
            if let Some(Quota { allowed, .. }) = self.quotas.borrow().get(scope) {
                allowed.fetch_add(bytes, SeqCst);
                allowance.0.push((allowed.clone(), bytes));
            }
        }
        Ok(allowance)
    }

    /// Those that cover `namespace` and have a quota.
    fn scopes_of(&self, namespace: &Namespace) -> Vec<Namespace> {
        namespace.quota_scopes().filter(|it| self.quotas.borrow().contains_key(it)).collect()
    }

    /// Notes the least share with which a tenant's call would have got its `bytes`.
    fn note_refusal(&self, root: &Namespace, bytes: u64, need: &Need) {
        let mut tenancies = self.tenancies.borrow_mut();
        let Some(Tenancy { share, needs, .. }) =
            tenancies.get_mut(root).filter(|it| need.is_urgent && bytes <= it.share.quota_bytes)
        else {
            return;
        };
        let claim = self.claim(bytes, need);
        let evictable = self.residency.borrow_mut().sheddable_bytes(root, u64::MAX, &claim);
        let least = self.arena.bytes_in(root).saturating_sub(evictable) + bytes;
        if least <= share.quota_bytes {
            needs.refused = needs.refused.max(least);
        }
    }

    /// Whether a call waits at its quota for chunks to be written.
    pub(crate) fn awaits_writes(&self) -> bool {
        self.quotas.borrow().values().any(|quota| quota.waiting.try_lock().is_err())
    }

    /// Whether the quotas that cover `namespace` could allow `bytes` more without evicting an only copy.
    pub(super) fn could_allow(&self, namespace: &Namespace, bytes: u64) -> bool {
        self.scopes_of(namespace)
            .iter()
            .all(|scope| self.could_meet(scope, bytes, &Need::default(), Claim::default))
    }

    /// Whether enough could be evicted now for the quota of `scope` to allow `bytes` more.
    fn could_meet(&self, scope: &Namespace, bytes: u64, need: &Need, claim: impl FnOnce() -> Claim) -> bool {
        self.excess(scope, bytes, need).filter(|_| bytes > 0).is_none_or(|excess| {
            let claim = claim();
            self.residency.borrow_mut().sheddable_bytes(scope, excess.bytes, &claim) >= excess.bytes
        })
    }

    /// Evicts for `more` bytes, or without any for a quota that has been lowered. Returns the excess and the quota if that fails.
    async fn make_room(
        &self,
        namespace: &Namespace,
        more: Option<u64>,
        need: &Need<'_>,
    ) -> Option<(u64, u64)> {
        let (bytes, since) = (more.unwrap_or(0), self.clock.now());
        let waiting = self.quotas.borrow().get(namespace)?.waiting.clone();
        let (mut audited_bytes, mut turn, refuse_by) = (0, None, self.claim(0, need).refuse_by);
        loop {
            let excess = Excess { takes_part: more.is_none(), ..self.excess(namespace, bytes, need)? };
            let refusal = Some((excess.bytes, excess.quota_bytes));
            if bytes > excess.quota_bytes {
                return refusal;
            }
            let is_urgent =
                need.is_urgent && need.while_held.as_ref().is_none_or(|held| held.strong_count() > 1);
            if let Some(audit) =
                self.audit.get().filter(|_| !is_urgent && audited_bytes < excess.wanted_bytes())
            {
                audited_bytes = excess.wanted_bytes();
                audit(Some(namespace.clone()), audited_bytes).await;
                continue;
            }
            let (began, claim) = (Instant::now(), Claim { is_urgent, refuse_by, ..self.claim(bytes, need) });
            let outcome = self.residency.borrow_mut().shed(self.clock.now(), since, excess, &claim);
            match outcome {
                Shed::Done => audited_bytes = 0,
                Shed::Refused => {
                    return refusal.filter(|_| self.excess(namespace, bytes, need).is_some());
                }
                Shed::Waits(until) => {
                    let (pause, until) =
                        (POLL.max(began.elapsed() * PAUSE_FACTOR), self.clock.instant(until));
                    match turn {
                        None => turn = timeout_at(until, waiting.lock()).await.ok(),
                        Some(_) => sleep_until(until.min(Instant::now() + pause)).await,
                    }
                }
            }
        }
    }

    /// By how much `namespace` would be over its quota with `bytes` more, if it would.
    fn excess<'a>(&self, namespace: &'a Namespace, bytes: u64, need: &Need) -> Option<Excess<'a>> {
        let quotas = self.quotas.borrow();
        let quota = quotas.get(namespace)?;
        // In this order, a chunk that another thread seals meanwhile is counted twice rather than not at all.
        let allowed = quota.allowed.load(SeqCst);
        let (total, mut quota_bytes) = (allowed + self.arena.bytes_in(namespace) + bytes, quota.bytes);
        if let Some(tenancy) = self.tenancies.borrow_mut().get_mut(namespace) {
            quota_bytes = tenancy.with_loans(match (bytes, need.is_urgent) {
                (0, _) => quota.bytes,
                (_, true) if need.is_copy => tenancy.share.copy_bytes,
                (_, true) => tenancy.share.bytes,
                (_, false) => tenancy.share.background_bytes,
            });
            let Tenancy { share, needs, .. } = tenancy;
            match need.is_urgent {
                // No share would help a call that is larger than the whole.
                _ if !(1..=share.quota_bytes).contains(&bytes) => {}
                true => needs.turns = needs.turns.max(total),
                false => needs.spares = needs.spares.max(allowed + self.spare_bytes_of(namespace) + bytes),
            }
        }
        let excess =
            Excess { namespace, bytes: total.saturating_sub(quota_bytes), quota_bytes, takes_part: false };
        (excess.bytes > 0).then_some(excess)
    }

    /// The most that `namespace` can have in memory, beside the weights that are in use.
    pub(crate) fn limit_bytes(&self, namespace: &Namespace) -> u64 {
        let capacity = self.arena.usage().capacity_bytes.saturating_sub(self.held_weight_bytes.get());
        let whole = |scope: &Namespace| match self.tenancies.borrow().get(scope) {
            Some(tenancy) => tenancy.share.quota_bytes,
            None => self.quotas.borrow()[scope].bytes,
        };
        self.scopes_of(namespace).iter().map(whole).fold(capacity, u64::min)
    }

    /// Whether a session that would have `both` bytes with its old and new blocks must first drop the old, to have `left`.
    ///
    /// A tenant does that rather than evict on other nodes. It waits until its share has grown to what is left.
    pub(crate) fn needs_cut(&self, namespace: &Namespace, both: u64, left: u64) -> bool {
        let (limit, mut tenancies) = (self.limit_bytes(namespace), self.tenancies.borrow_mut());
        let Some(tenancy) = tenancies.get_mut(&namespace.quota_scope()) else {
            return (left..both).contains(&limit);
        };
        let helps = left <= limit && limit.min(tenancy.share.uncontested_bytes).max(left) < both;
        let fits = left <= tenancy.with_loans(tenancy.share.bytes);
        if helps && !fits && both > limit {
            tenancy.needs.refused = tenancy.needs.refused.max(left);
        }
        helps && fits
    }
}

impl Drop for Allowance {
    fn drop(&mut self) {
        for (allowed, bytes) in &self.0 {
            allowed.fetch_sub(*bytes, SeqCst);
        }
    }
}

#[cfg(test)]
mod tests {
    use tensorkeel_core::{BlockInfo, Key, Name, SessionId, Version};
    use tensorkeel_memory::Arena;
    use tensorkeel_protocol::residency::Class;
    use tokio::task::LocalSet;

    use super::*;
    use crate::store::Cached;

    /// It has padding in the arena, which a quota does not count.
    const LEN: u64 = 100;
    const SECOND: Duration = Duration::from_secs(1);

    fn namespace() -> Namespace {
        Namespace::new("model").unwrap()
    }

    /// A namespace that fills its quota with one block of each class, the least recently used first.
    fn at_quota<const N: usize>(classes: [Class; N]) -> (Rc<Memory>, [Cached; N]) {
        let memory = Memory::new(Arena::unbacked(1 << 20).unwrap(), Memory::RELEASE_WAIT);
        memory.set_quotas(&[(namespace(), N as u64 * LEN)].into());
        let session = Arc::new(SessionId { name: Name::new("idle").unwrap(), namespace: namespace() });
        let blocks = std::array::from_fn(|number| {
            let (key, version) = (Key::new(b"key").unwrap(), Version((number as u128).into()));
            let draft = memory.arena.reserve(&[LEN as u32]).unwrap();
            let chunk = draft.seal(&namespace(), &[BlockInfo { key, len: LEN as u32, version }]).unwrap();
            let cached = memory.refer(&session, chunk.whole(), classes[number]);
            memory.admit(&chunk);
            memory.touch(&session, [&cached].into_iter());
            cached
        });
        (memory, blocks)
    }

    async fn append(memory: &Memory, bytes: u64) -> Result<Allowance> {
        memory.allow(&namespace(), bytes, &Need::of_call(None, Instant::now() + 60 * SECOND)).await
    }

    fn resident<const N: usize>(blocks: &[Cached; N]) -> [bool; N] {
        blocks.each_ref().map(Cached::is_resident)
    }

    #[tokio::test(start_paused = true)]
    async fn what_a_quota_refuses_evicts_nothing() {
        let (memory, blocks) = at_quota([Class::Pinned, Class::Primary, Class::Primary, Class::Primary]);
        let _view = blocks[1].get();

        assert!(matches!(append(&memory, 2 * LEN + 1).await, Err(Error::Full(_))));

        assert_eq!(resident(&blocks), [true; 4]);
        assert!(append(&memory, 2 * LEN).await.is_ok());
    }

    #[tokio::test(start_paused = true)]
    async fn a_quota_waits_for_a_write_rather_than_evict_what_is_unwritten() {
        let (memory, blocks) = at_quota([Class::Unwritten; 2]);
        let being_written = blocks[0].get();
        let write = async {
            sleep(SECOND).await;
            assert!(memory.awaits_writes());
            drop(being_written);
            blocks[0].set_class(Class::Primary);
        };

        let (allowed, ()) = tokio::join!(append(&memory, LEN), write);

        assert!(allowed.is_ok() && !memory.awaits_writes());
        assert_eq!(resident(&blocks), [false, true]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_quota_that_a_write_pins_refuses_nothing() {
        let (memory, blocks) = at_quota([Class::Unwritten]);
        let being_written = blocks[0].get();
        let write = async {
            sleep(SECOND).await;
            drop(being_written);
            blocks[0].set_class(Class::Primary);
        };

        assert!(tokio::join!(append(&memory, LEN), write).0.is_ok());
    }

    #[tokio::test(start_paused = true)]
    async fn drives_that_stay_behind_hold_up_a_quota_only_once() {
        let ((memory, blocks), began) = (at_quota([Class::Unwritten; 4]), Instant::now());

        let _first = append(&memory, LEN).await.unwrap();
        let _second = append(&memory, LEN).await.unwrap();

        assert_eq!((began.elapsed().as_secs(), resident(&blocks)), (3, [false, false, true, true]));
    }

    #[tokio::test(start_paused = true)]
    async fn a_quota_that_is_lowered_evicts_what_is_unwritten_once_it_is_written() {
        let (memory, blocks) = at_quota([Class::Primary, Class::Unwritten, Class::Pinned]);
        let lower = async {
            memory.set_quotas(&[(namespace(), 1)].into());
            assert_eq!(resident(&blocks), [false, true, true]);
            blocks[1].set_class(Class::Primary);
            sleep(SECOND).await;
        };

        LocalSet::new().run_until(lower).await;

        assert_eq!(resident(&blocks), [false, false, true]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_quota_that_is_lowered_evicts_what_was_viewed_or_pinned_once_it_no_longer_is() {
        let (memory, blocks) = at_quota([Class::Primary, Class::Pinned]);
        let lower = async {
            let view = blocks[0].get();
            memory.set_quotas(&[(namespace(), 1)].into());
            sleep(10 * SECOND).await;
            assert_eq!(resident(&blocks), [true; 2]);
            drop(view);
            blocks[1].set_class(Class::Primary);
            sleep(2 * SECOND).await;
        };

        LocalSet::new().run_until(lower).await;

        assert_eq!(resident(&blocks), [false; 2]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_quota_evicts_no_only_copy_for_a_turn_that_has_gone() {
        let (memory, blocks) = at_quota([Class::Primary]);
        let promise = Rc::new(());
        let need = Need { is_urgent: true, while_held: Some(Rc::downgrade(&promise)), ..Need::default() };

        assert!(memory.allow(&namespace(), LEN, &need).await.is_err() && blocks[0].is_resident());
    }
}
