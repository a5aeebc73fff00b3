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

use super::{Memory, Need};

/// How often a call looks whether the chunks that it waits for have been written.
const POLL: Duration = Duration::from_millis(2);
/// A look may pass over all other namespaces, so the pause is at least this many times as long.
const PAUSE_FACTOR: u32 = 4;
/// How often a namespace that views or pins keep over a new quota is trimmed again.
const TRIM_PAUSE: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub(super) struct Quota {
    bytes: u64,
    /// The most that a call has needed it to be, since that was last taken.
    needed_bytes: u64,
    /// The sum of its [`Allowance`]s.
    allowed: Arc<AtomicU64>,
    /// Of the calls that wait for writes, only the one that holds this looks.
    waiting: Rc<Mutex<()>>,
    /// Its trim ends once this has been dropped.
    in_force: Rc<()>,
}

/// Counts bytes against a quota until it is dropped, which should be once they are sealed or given up.
pub struct Allowance(Option<(Arc<AtomicU64>, u64)>);

impl Memory {
    /// Replaces the quotas, and evicts what is over them.
    pub fn set_quotas(self: &Rc<Self>, quotas: &BTreeMap<Namespace, u64>) {
        let old = self.quotas.take();
        let quota = |(namespace, &bytes): (&Namespace, &u64)| {
            let (allowed, waiting) =
                old.get(namespace).map(|it| (it.allowed.clone(), it.waiting.clone())).unwrap_or_default();
            (
                namespace.clone(),
                Quota {
                    bytes,
                    needed_bytes: old.get(namespace).map_or(0, |it| it.needed_bytes),
                    allowed,
                    waiting,
                    in_force: Rc::default(),
                },
            )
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

    /// Replaces the sizes to which tenants' shares can grow.
    pub(crate) fn set_whole_quotas(&self, quotas: BTreeMap<Namespace, u64>) {
        self.whole_quotas.replace(quotas);
    }

    /// Evicts from `namespace` until its quota allows `bytes` more, or evicts nothing and answers `Full`.
    pub async fn allow(&self, namespace: &Namespace, bytes: u64, need: &Need<'_>) -> Result<Allowance> {
        let namespace = &namespace.quota_scope();
        if bytes > 0
            && self.excess(namespace, bytes).is_some()
            && let Some((excess, quota)) = Box::pin(self.make_room(namespace, Some(bytes), need)).await
        {
            return Err(Error::Full(format!(
                "{namespace} would be {excess} bytes over its quota of {quota}"
            )));
        }
        let allowed = self.quotas.borrow().get(namespace).map(|quota| quota.allowed.clone());
        allowed.iter().for_each(|allowed| _ = allowed.fetch_add(bytes, SeqCst));
        Ok(Allowance(allowed.map(|allowed| (allowed, bytes))))
    }

    /// The largest quota that a call in `scope` has needed since this was last asked.
    pub(crate) fn take_needed(&self, scope: &Namespace) -> u64 {
        self.quotas.borrow_mut().get_mut(scope).map_or(0, |quota| std::mem::take(&mut quota.needed_bytes))
    }

    /// Whether a call waits at its quota for chunks to be written.
    pub(crate) fn awaits_writes(&self) -> bool {
        self.quotas.borrow().values().any(|quota| quota.waiting.try_lock().is_err())
    }

    /// Whether the quota of `namespace` could allow `bytes` more without evicting an only copy.
    pub(super) fn could_allow(&self, namespace: &Namespace, bytes: u64) -> bool {
        let namespace = &namespace.quota_scope();
        self.excess(namespace, bytes).filter(|_| bytes > 0).is_none_or(|excess| {
            self.residency.borrow_mut().could_shed(namespace, excess.bytes, &Claim::default())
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
            let excess = Excess { takes_part: more.is_none(), ..self.excess(namespace, bytes)? };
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
                Shed::Refused => return refusal.filter(|_| self.excess(namespace, bytes).is_some()),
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
    fn excess<'a>(&self, namespace: &'a Namespace, bytes: u64) -> Option<Excess<'a>> {
        let mut quotas = self.quotas.borrow_mut();
        let quota = quotas.get_mut(namespace)?;
        // In this order, a chunk that another thread seals meanwhile is counted twice rather than not at all.
        let total = quota.allowed.load(SeqCst) + self.arena.bytes_in(namespace) + bytes;
        // No share would help a call that is larger than the whole.
        if self.whole_quotas.borrow().get(namespace).is_some_and(|whole| (1..=*whole).contains(&bytes)) {
            quota.needed_bytes = quota.needed_bytes.max(total);
        }
        let excess = Excess {
            namespace,
            bytes: total.saturating_sub(quota.bytes),
            quota_bytes: quota.bytes,
            takes_part: false,
        };
        (excess.bytes > 0).then_some(excess)
    }

    /// The most that `namespace` can have in memory, beside the weights that are in use.
    pub(crate) fn limit_bytes(&self, namespace: &Namespace) -> u64 {
        let capacity = self.arena.usage().capacity_bytes.saturating_sub(self.held_weight_bytes.get());
        let scope = &namespace.quota_scope();
        let whole = self.whole_quotas.borrow().get(scope).copied();
        whole.or(self.quotas.borrow().get(scope).map(|it| it.bytes)).map_or(capacity, |it| it.min(capacity))
    }
}

impl Drop for Allowance {
    fn drop(&mut self) {
        if let Some((allowed, bytes)) = &self.0 {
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
