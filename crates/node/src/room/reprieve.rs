//! The one place where a reservation waits rather than evict a session's only copy.
//!
//! Nothing is counted or foreseen here. The reservation is tried without evicting any session, again and again for
//! as long as a [`Rescuer`] has hope, so it makes no difference who took the room or how it is fragmented.

use std::rc::Rc;
use std::time::Duration;

use futures::future::{LocalBoxFuture, maybe_done};
use tensorkeel_core::{Error, Result};
use tokio::time::{Instant, sleep, timeout};

use super::{Claim, Room, Tier};

/// Memory comes free in too many places for each to say so.
pub(crate) const POLL: Duration = Duration::from_millis(2);
/// Memory may be held for a moment by a transfer that nobody waits for, which should not fail a turn.
const GRACE: Duration = Duration::from_millis(200);

/// Something that can find room without losing a session, given time.
pub trait Rescuer {
    /// Starts to clear `bytes`, unless that is hopeless. Dropping the hope withdraws the request.
    fn rescue(self: Rc<Self>, bytes: u64) -> Option<Hope>;
}

/// Ends once a further wait would only put off an eviction.
pub type Hope = LocalBoxFuture<'static, ()>;

impl Room {
    /// Asks `rescuer` before evicting a session from now on, for as long as it lives.
    pub fn set_rescuer(&self, rescuer: &Rc<impl Rescuer + 'static>) {
        let rescuer: Rc<dyn Rescuer> = rescuer.clone();
        self.rescuer.replace(Some(Rc::downgrade(&rescuer)));
    }

    /// Runs `attempt`, which reserves `bytes` under the claim that it is given, until it is not `Full`. No attempt
    /// evicts a session while there is hope. After that they go on for a [moment](Claim::answer_by) at most.
    ///
    /// Once the outcome `is_awaited` no longer, it is `Unavailable`: a caller's haste costs nobody a session.
    pub async fn patiently<'a, T>(
        &self,
        bytes: u64,
        claim: Claim<'a>,
        is_awaited: impl Fn() -> bool,
        mut attempt: impl FnMut(Claim<'a>) -> Result<T>,
    ) -> Result<T> {
        let (mut hope, mut refuse_at) = (None, None);
        loop {
            match attempt(claim.sparing_sessions()) {
                Err(Error::Full(_)) if claim.up_to == Tier::Idle => {}
                outcome => return outcome,
            }
            hope = hope.or_else(|| self.rescuer.borrow().as_ref()?.upgrade()?.rescue(bytes).map(maybe_done));
            let has_hope = match &mut hope {
                Some(hope) => Box::pin(timeout(POLL, hope)).await.is_err(),
                None => false,
            };
            if !is_awaited() {
                return Err(Error::Unavailable("no room came in time".into()));
            }
            if has_hope {
                refuse_at = None;
                continue;
            }
            match attempt(claim) {
                Err(Error::Full(_))
                    if *refuse_at.get_or_insert_with(|| claim.end_of_grace()) > Instant::now() => {}
                outcome => return outcome,
            }
            Box::pin(sleep(POLL)).await;
        }
    }
}

impl Claim<'_> {
    /// It leaves half of the caller's time, so that the refusal still reaches it.
    fn end_of_grace(self) -> Instant {
        let now = Instant::now();
        self.answer_by.map_or(now, |deadline| now + GRACE.min(deadline.saturating_duration_since(now) / 2))
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tensorkeel_memory::Arena;

    use super::*;

    const A_WHILE: Duration = Duration::from_millis(20);

    /// Has hope for so long.
    struct Hopeful(Duration);

    impl Rescuer for Hopeful {
        fn rescue(self: Rc<Self>, _: u64) -> Option<Hope> {
            Some(sleep(self.0).boxed_local())
        }
    }

    /// What a reservation may evict in the end, if only a session would give it room.
    async fn outcome(hope: Duration, timeout: Duration) -> Result<Tier> {
        let (room, rescuer) = (Room::new(Arena::new(4096).unwrap()), Rc::new(Hopeful(hope)));
        room.set_rescuer(&rescuer);
        let attempt = |claim: Claim| match claim.up_to {
            Tier::Idle => Ok(Tier::Idle),
            _ => Err(Error::Full(String::new())),
        };
        let start = Instant::now();
        room.patiently(1, Claim::for_turn(None), || start.elapsed() < timeout, attempt).await
    }

    #[tokio::test]
    async fn a_session_is_evicted_once_the_hope_has_ended() {
        let start = Instant::now();
        assert_eq!(outcome(A_WHILE, Duration::MAX).await, Ok(Tier::Idle));
        assert!(start.elapsed() >= A_WHILE);
    }

    #[tokio::test]
    async fn a_caller_in_haste_is_refused_and_evicts_nothing() {
        let outcome = outcome(Duration::from_secs(60), A_WHILE).await;
        assert!(matches!(outcome, Err(Error::Unavailable(_))));
    }

    /// After how long a reservation is refused that nothing gives room.
    async fn refusal(hope: Duration, timeout: Option<Duration>) -> Duration {
        let (room, rescuer) = (Room::new(Arena::new(4096).unwrap()), Rc::new(Hopeful(hope)));
        room.set_rescuer(&rescuer);
        let start = Instant::now();
        let claim = Claim { answer_by: timeout.map(|timeout| start + timeout), ..Claim::for_turn(None) };
        assert!(matches!(room.reserve(&[1 << 20], claim, || true).await, Err(Error::Full(_))));
        start.elapsed()
    }

    #[tokio::test(start_paused = true)]
    async fn an_engine_is_refused_a_moment_after_the_hope_has_ended_and_a_fetch_at_once() {
        let (hope, is_about) = (5 * GRACE, |time, expected| (expected..expected + A_WHILE).contains(&time));
        assert!(is_about(refusal(hope, Some(100 * GRACE)).await, hope + GRACE));
        assert!(is_about(refusal(Duration::ZERO, Some(GRACE)).await, GRACE / 2));
        assert!(is_about(refusal(hope, None).await, hope));
    }
}
