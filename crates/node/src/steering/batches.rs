//! Joins the questions that many tasks have for one recipient at about the same time.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::LocalBoxFuture;
use tokio::sync::oneshot;
use tokio::task::spawn_local;
use tokio::time::sleep;

/// How long a question waits for others.
const LINGER: Duration = Duration::from_millis(10);

type Send<K, Q, A> = Box<dyn Fn(K, Vec<Q>) -> LocalBoxFuture<'static, Vec<A>>>;
/// Some questions, where their answers go, and their size together.
type Batch<Q, A> = (Vec<Q>, Vec<oneshot::Sender<A>>, usize);

/// Questions `Q` for recipients `K`, with answers `A`.
pub(super) struct Batches<K, Q, A> {
    send: Send<K, Q, A>,
    /// A batch takes no more questions once it has this size.
    max_size: usize,
    waiting: RefCell<BTreeMap<K, Vec<Batch<Q, A>>>>,
}

impl<K: Ord + Copy + 'static, Q: 'static, A: 'static> Batches<K, Q, A> {
    /// `send` gives the answers in the order of the questions, or none.
    pub(super) fn new<F>(max_size: usize, send: impl Fn(K, Vec<Q>) -> F + 'static) -> Rc<Self>
    where
        F: Future<Output = Vec<A>> + 'static,
    {
        let send: Send<K, Q, A> = Box::new(move |to, questions| send(to, questions).boxed_local());
        Rc::new(Self { send, max_size, waiting: RefCell::default() })
    }

    pub(super) async fn ask(self: &Rc<Self>, to: K, question: Q, size: usize) -> Option<A> {
        let (sender, answer) = oneshot::channel();
        {
            let mut waiting = self.waiting.borrow_mut();
            let batches = waiting.entry(to).or_insert_with(|| {
                spawn_local(self.clone().flush(to));
                Vec::new()
            });
            let batch = match batches.last_mut() {
                Some(batch) if batch.2 < self.max_size => batch,
                _ => batches.push_mut(Batch::default()),
            };
            batch.0.push(question);
            batch.1.push(sender);
            batch.2 += size;
        }
        answer.await.ok()
    }

    async fn flush(self: Rc<Self>, to: K) {
        sleep(LINGER).await;
        for (questions, senders, _) in self.waiting.borrow_mut().remove(&to).unwrap_or_default() {
            let answers = (self.send)(to, questions);
            spawn_local(async move {
                senders.into_iter().zip(answers.await).for_each(|(sender, answer)| drop(sender.send(answer)));
            });
        }
    }
}
