//! Calls from one node to another that may take long, and yet end promptly if the callee dies or falls silent.

use std::cell::{Cell, RefCell};
use std::collections::hash_map::Entry;
use std::marker::PhantomData;
use std::rc::Rc;
use std::time::Duration;

use foldhash::HashMap;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tensorkeel_core::{NodeId, Result};
use tensorkeel_transport::{Channel, Links};
use tokio::sync::oneshot;
use tokio::task::spawn_local;
use tokio::time::{Instant, timeout_at};

use crate::waits::{self, Cause};

const PROBE_INTERVAL: Duration = Duration::from_millis(250);
/// Counted in probes and not in time, so that a pause of the caller is not blamed on the callee.
const MAX_UNANSWERED_PROBES: u32 = 6;
const MAX_TIMEOUT: Duration = Duration::from_secs(3600);

/// Both ends of the calls on one channel, with questions `Q` and answers `A`.
pub(crate) struct Calls<Q, A> {
    links: Rc<Links>,
    channel: Channel,
    last_id: Cell<u64>,
    waiting: RefCell<HashMap<u64, Waiter<A>>>,
    questions: PhantomData<Q>,
}

struct Waiter<A> {
    callee: NodeId,
    inbox: oneshot::Sender<Result<A>>,
}

#[derive(Serialize, Deserialize)]
enum Message<Q, A> {
    Ask(u64, Duration, Q),
    Answer(u64, Result<A>),
}

impl<Q: Serialize + DeserializeOwned + 'static, A: Serialize + DeserializeOwned + 'static> Calls<Q, A> {
    pub(crate) fn new(links: Rc<Links>, channel: Channel) -> Rc<Self> {
        Rc::new(Self {
            links,
            channel,
            last_id: Cell::new(0),
            waiting: RefCell::default(),
            questions: PhantomData,
        })
    }

    /// Starts listening. Each question is answered by `answer` in a task of its own, by the deadline given.
    pub(crate) fn serve<F>(self: &Rc<Self>, answer: impl Fn(Q, Instant) -> F + 'static)
    where
        F: Future<Output = Result<A>> + 'static,
    {
        let this = self.clone();
        self.links.subscribe(self.channel, move |from, message: Message<Q, A>| match message {
            Message::Ask(id, timeout, question) => {
                let (this, answer) =
                    (this.clone(), answer(question, Instant::now() + timeout.min(MAX_TIMEOUT)));
                spawn_local(async move { this.send(from, Message::Answer(id, answer.await)) });
            }
            Message::Answer(id, answer) => {
                if let Entry::Occupied(waiter) = this.waiting.borrow_mut().entry(id)
                    && waiter.get().callee == from
                {
                    drop(waiter.remove().inbox.send(answer));
                }
            }
        });
        let this = self.clone();
        self.links
            .on_down(move |peer, _| this.waiting.borrow_mut().retain(|_, waiter| waiter.callee != peer));
    }

    /// Asks `callee`. Gives `None` if no answer came, in which case it may or may not have acted.
    pub(crate) async fn call(&self, callee: NodeId, question: Q, deadline: Instant) -> Option<Result<A>> {
        self.call_with(callee, question, deadline, MAX_UNANSWERED_PROBES).await
    }

    /// The same for what is answered at once, but perhaps at length. It gives up after half a second of silence.
    pub(crate) async fn query(&self, callee: NodeId, question: Q, deadline: Instant) -> Option<Result<A>> {
        self.call_with(callee, question, deadline, 1).await
    }

    async fn call_with(
        &self,
        callee: NodeId,
        question: Q,
        deadline: Instant,
        probes: u32,
    ) -> Option<Result<A>> {
        self.last_id.update(|id| id + 1);
        let (id, (inbox, mut answer)) = (self.last_id.get(), oneshot::channel());
        self.waiting.borrow_mut().insert(id, Waiter { callee, inbox });
        let _forget = Forget(self, id);
        // The callee gives up a little sooner, so that its more exact answer usually arrives in time.
        let timeout = deadline.saturating_duration_since(Instant::now()).mul_f32(0.95);
        self.send(callee, Message::Ask(id, timeout, question));
        let _wait = waits::begin(Cause::Peer, Some(callee));
        let signs = || (self.links.pongs(callee), self.links.partial_pulse(callee));
        let (mut unanswered, mut before) = (0, signs());
        loop {
            if let Ok(answer) = timeout_at(deadline.min(Instant::now() + PROBE_INTERVAL), &mut answer).await {
                return answer.ok();
            }
            if std::mem::replace(&mut before, signs()) != before || callee == self.links.id() {
                unanswered = 0;
            }
            if unanswered == probes || Instant::now() >= deadline {
                return None;
            }
            unanswered += 1;
            self.links.ping(callee);
        }
    }

    fn send(&self, to: NodeId, message: Message<Q, A>) {
        self.links.send(to, self.channel, &message);
    }
}

/// Closes a call however its caller leaves. The callee's link may last for months, and would keep it as long.
struct Forget<'a, Q, A>(&'a Calls<Q, A>, u64);

impl<Q, A> Drop for Forget<'_, Q, A> {
    fn drop(&mut self) {
        self.0.waiting.borrow_mut().remove(&self.1);
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tensorkeel_core::{ClusterId, Incarnation, Member, Name};
    use tensorkeel_transport::Listener;
    use tokio::task::LocalSet;

    use super::*;

    #[tokio::test]
    async fn a_call_that_its_caller_abandons_leaves_nothing_behind() {
        let story = async {
            let listener = Listener::bind("127.0.0.1:0").unwrap();
            let (name, address) = (Name::new("alone").unwrap(), listener.local_addr().unwrap().to_string());
            let member = Member::new(name, Incarnation(1), address);
            let links = listener.start(&member, ClusterId(1), None).unwrap().links;
            let calls = Calls::<(), ()>::new(links, Channel::Inspect);
            calls.serve(|(), _| std::future::pending());

            let mut call = Box::pin(calls.call(member.id, (), Instant::now() + MAX_TIMEOUT));
            assert!(call.as_mut().now_or_never().is_none());
            assert_eq!(calls.waiting.borrow().len(), 1);
            drop(call);

            assert!(calls.waiting.borrow().is_empty());
        };
        LocalSet::new().run_until(story).await;
    }
}
