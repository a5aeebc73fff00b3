//! Where turns go while hosts fail.
//!
//! The router learns of a fault [`DETECTION`] after it hits. From then until the fault ends, the host's
//! turns, those in flight too, go to the first healthy host. Before that they wait where they are.

use std::time::Duration;

use tokio::sync::watch;

use crate::trace::Host;

/// How long a fault goes unnoticed.
pub(crate) const DETECTION: Duration = Duration::from_secs(1);

/// The health of every host.
pub(crate) struct Router(Vec<watch::Sender<Health>>);

/// A host in one of its node's lives.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Seat {
    pub(crate) host: Host,
    pub(crate) life: u32,
}

/// Faults may overlap, so they are counted.
#[derive(Debug, Clone, Copy, Default)]
struct Health {
    active: u32,
    noticed: u32,
    ever_hit: bool,
    life: u32,
}

/// A fault on one host, until it is dropped.
pub(crate) struct Outage<'a> {
    health: &'a watch::Sender<Health>,
    noticed: bool,
}

impl Router {
    pub(crate) fn new(hosts: usize) -> Self {
        Self((0..hosts).map(|_| watch::Sender::default()).collect())
    }

    /// Where work for `wanted` goes now: there, or to the first healthy host counting up from `spare`.
    pub(crate) fn route(&self, wanted: Host, spare: Host) -> Seat {
        let mut host = wanted;
        if self.0[wanted].borrow().noticed > 0 {
            let mut hosts = (spare..spare + self.0.len()).map(|host| host % self.0.len());
            host = hosts.find(|&host| self.is_healthy(host)).unwrap_or(wanted);
        }
        self.seat(host)
    }

    pub(crate) fn seat(&self, host: Host) -> Seat {
        Seat { host, life: self.0[host].borrow().life }
    }

    /// Runs `work` on `host`, and gives it up if the router notices a fault there meanwhile.
    pub(crate) async fn unless_redirected<T>(&self, host: Host, work: impl Future<Output = T>) -> Option<T> {
        let mut health = self.0[host].subscribe();
        let noticed = async { drop(health.wait_for(|health| health.noticed > 0).await) };
        tokio::select! {
            biased;
            outcome = work => Some(outcome),
            () = noticed => None,
        }
    }

    /// Waits until the node that has `seat` has died.
    pub(crate) async fn end_of(&self, seat: Seat) {
        drop(self.0[seat.host].subscribe().wait_for(|health| health.life != seat.life).await);
    }

    pub(crate) fn is_healthy(&self, host: Host) -> bool {
        self.0[host].borrow().active == 0
    }

    /// Whether `host` has met a fault so far.
    pub(crate) fn was_hit(&self, host: Host) -> bool {
        self.0[host].borrow().ever_hit
    }

    /// A fault hits `host`.
    pub(crate) fn hit(&self, host: Host) -> Outage<'_> {
        self.0[host].send_modify(|health| (health.active, health.ever_hit) = (health.active + 1, true));
        Outage { health: &self.0[host], noticed: false }
    }

    /// The node on `host` has died, and whatever answers there next is another.
    pub(crate) fn end_life(&self, host: Host) {
        self.0[host].send_modify(|health| health.life += 1);
    }
}

impl Outage<'_> {
    /// Lets the fault run for `lasts`, and has the router notice it when it is due to.
    pub(crate) async fn last(&mut self, lasts: Duration) {
        let hit = tokio::time::Instant::now();
        if lasts > DETECTION {
            tokio::time::sleep_until(hit + DETECTION).await;
            self.notice();
        }
        tokio::time::sleep_until(hit + lasts).await;
    }

    /// Turns are redirected from now on.
    pub(crate) fn notice(&mut self) {
        if !std::mem::replace(&mut self.noticed, true) {
            self.health.send_modify(|health| health.noticed += 1);
        }
    }
}

impl Drop for Outage<'_> {
    fn drop(&mut self) {
        self.health.send_modify(|health| {
            health.active -= 1;
            health.noticed -= u32::from(self.noticed);
        });
    }
}

#[cfg(test)]
mod tests {
    use std::future::pending;

    use tokio::time::{Instant, sleep};

    use super::*;

    async fn fault(router: &Router, host: Host, seconds: u64) {
        router.hit(host).last(Duration::from_secs(seconds)).await;
    }

    #[tokio::test(start_paused = true)]
    async fn turns_are_redirected_from_one_second_after_a_fault_until_it_ends() {
        let router = Router::new(4);
        let watch = async {
            let mut hosts = Vec::new();
            for ms in [999, 2, 3998, 2] {
                sleep(Duration::from_millis(ms)).await;
                hosts.push(router.route(1, 3).host);
            }
            hosts
        };
        let (hosts, (), ()) = tokio::join!(watch, fault(&router, 1, 5), fault(&router, 3, 3));

        // Host 3 is skipped while it is faulty itself, and counting wraps around.
        assert_eq!(hosts, [1, 0, 3, 1]);
        assert_eq!([0, 1, 2, 3].map(|host| router.was_hit(host)), [false, true, false, true]);
    }

    #[tokio::test(start_paused = true)]
    async fn an_announced_fault_redirects_at_once_and_only_until_it_ends() {
        let router = Router::new(2);
        let mut outage = router.hit(0);

        outage.notice();
        assert_eq!(router.route(0, 0).host, 1);
        outage.last(Duration::from_secs(2)).await;
        drop(outage);

        assert_eq!(router.route(0, 0).host, 0);
    }

    #[tokio::test(start_paused = true)]
    async fn a_turn_in_flight_is_given_up_when_the_fault_is_noticed_and_no_earlier() {
        let (router, start) = (Router::new(2), Instant::now());
        let stuck = async { (router.unless_redirected(0, pending::<()>()).await, start.elapsed()) };
        let elsewhere = router.unless_redirected(1, sleep(Duration::from_secs(2)));

        let (stuck, elsewhere, ()) = tokio::join!(stuck, elsewhere, fault(&router, 0, 5));

        assert_eq!((stuck, elsewhere), ((None, DETECTION), Some(())));
    }
}
