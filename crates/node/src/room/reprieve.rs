//! The one place where a reservation waits rather than evict a session's only copy.
//!
//! Nothing is counted or foreseen here. The reservation is tried without evicting any session, again and again for
//! as long as a [`Rescuer`] has hope, so it makes no difference who took the room or how it is fragmented.

use std::future::pending;
use std::rc::Rc;
use std::time::Duration;

use futures::future::LocalBoxFuture;
use tensorkeel_core::{Error, Result};
use tokio::time::{Instant, sleep, sleep_until};

use super::{Claim, Room, Tier};

/// Memory comes free in too many places for each to say so.
pub(crate) const POLL: Duration = Duration::from_millis(2);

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

    /// Runs `attempt`, which reserves `bytes` under the claim that it is given, until it is not `Full`. Only the last
    /// attempt may evict a session.
    ///
    /// A caller whose `deadline` comes while there is still hope gets `Unavailable`: its haste costs nobody a session.
    pub async fn patiently<'a, T>(
        &self,
        bytes: u64,
        claim: Claim<'a>,
        deadline: Option<Instant>,
        mut attempt: impl FnMut(Claim<'a>) -> Result<T>,
    ) -> Result<T> {
        let sparing = Claim { up_to: claim.up_to.min(Tier::Put), ..claim };
        match attempt(sparing) {
            Err(Error::Full(_)) if claim.up_to == Tier::Idle => {}
            outcome => return outcome,
        }
        let rescuer = self.rescuer.borrow().as_ref().and_then(|rescuer| rescuer.upgrade());
        if let Some(hope) = rescuer.and_then(|rescuer| rescuer.rescue(bytes))
            && let Some(outcome) = Box::pin(persist(hope, deadline, || attempt(sparing))).await
        {
            return outcome;
        }
        attempt(claim)
    }
}

/// `None` once the hope has ended.
async fn persist<T>(
    hope: Hope,
    deadline: Option<Instant>,
    mut attempt: impl FnMut() -> Result<T>,
) -> Option<Result<T>> {
    let attempts = async {
        loop {
            sleep(POLL).await;
            match attempt() {
                Err(Error::Full(_)) => {}
                outcome => return outcome,
            }
        }
    };
    let expiry = async {
        match deadline {
            Some(deadline) => sleep_until(deadline).await,
            None => pending().await,
        }
    };
    tokio::select! {
        biased;
        outcome = attempts => Some(outcome),
        () = expiry => Some(Err(Error::Unavailable("room was being made, but did not come in time".into()))),
        () = hope => None,
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tensorkeel_memory::Store;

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
    async fn outcome(hope: Duration, deadline: Option<Instant>) -> Result<Tier> {
        let (room, rescuer) = (Room::new(Store::new(4096).unwrap()), Rc::new(Hopeful(hope)));
        room.set_rescuer(&rescuer);
        let attempt = |claim: Claim| match claim.up_to {
            Tier::Idle => Ok(Tier::Idle),
            _ => Err(Error::Full(String::new())),
        };
        room.patiently(1, Claim::for_turn(None), deadline, attempt).await
    }

    #[tokio::test]
    async fn a_session_is_evicted_once_the_hope_has_ended() {
        let start = Instant::now();
        assert_eq!(outcome(A_WHILE, None).await, Ok(Tier::Idle));
        assert!(start.elapsed() >= A_WHILE);
    }

    #[tokio::test]
    async fn a_caller_in_haste_is_refused_and_evicts_nothing() {
        let outcome = outcome(Duration::from_secs(60), Some(Instant::now() + A_WHILE)).await;
        assert!(matches!(outcome, Err(Error::Unavailable(_))));
    }
}
