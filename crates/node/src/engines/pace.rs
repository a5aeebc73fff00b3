//! Shares the control thread between one engine's calls and everything else.
//!
//! One event can wake thousands of calls. The runtime would run them all before the next heartbeat, so those beyond a
//! slice of time queue here instead, in the order in which they were woken.

use std::cell::Cell;
use std::future::poll_fn;
use std::mem;
use std::pin::pin;
use std::rc::Rc;
use std::task::Poll;
use std::time::{Duration, Instant};

use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::task::{spawn_local, yield_now};

/// For how long an engine's calls may run before other tasks get their turn.
pub(super) const SLICE: Duration = Duration::from_millis(5);
/// How many more may each take one step beyond that. With fewer, a busy engine's answers would leave one by one.
const STEPS: usize = 16;

pub(super) struct Pace {
    steps: Semaphore,
    spent: Cell<Duration>,
    /// The steps that were taken beyond the slice. They come back once the other tasks have run.
    withheld: Cell<usize>,
}

impl Pace {
    pub(super) fn new() -> Rc<Self> {
        Rc::new(Self { steps: Semaphore::new(STEPS), spent: Cell::default(), withheld: Cell::new(0) })
    }

    /// Carries `call` on, in a task of its own.
    pub(super) fn spawn(self: &Rc<Self>, call: impl Future<Output = ()> + 'static) {
        let this = self.clone();
        spawn_local(async move {
            let mut call = pin!(call);
            loop {
                let step = this.steps.acquire().await.expect("it is never closed");
                let began = Instant::now();
                let has_ended = poll_fn(|context| Poll::Ready(call.as_mut().poll(context).is_ready())).await;
                this.spend(step, began.elapsed());
                if has_ended {
                    return;
                }
                // The call has this task's waker.
                let mut is_woken = false;
                poll_fn(|_| if mem::replace(&mut is_woken, true) { Poll::Ready(()) } else { Poll::Pending })
                    .await;
            }
        });
    }

    fn spend(self: &Rc<Self>, step: SemaphorePermit, time: Duration) {
        self.spent.update(|spent| spent + time);
        if self.spent.get() < SLICE {
            return;
        }
        step.forget();
        if self.withheld.replace(self.withheld.get() + 1) == 0 {
            let this = self.clone();
            spawn_local(async move {
                yield_now().await;
                this.spent.take();
                this.steps.add_permits(this.withheld.take());
            });
        }
    }
}
