//! Questions to other nodes that change no record, and so need no log.
//!
//! A question is answered at once or not at all, unless it takes long to work out. Any of them may be repeated.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use foldhash::HashMap;
use futures::FutureExt;
use serde::{Deserialize, Serialize};
use tensorkeel_core::NodeId;
use tensorkeel_transport::{Channel, Down, Links};
use tokio::sync::oneshot;
use tokio::task::spawn_local;
use tokio::time::{Instant, timeout};

use super::message::{Answer, Question};
use crate::waits::{self, Cause};

/// A peer that has let a question lapse is hardly waited for, for as long again as that took.
const SUSPECT_TIMEOUT: Duration = Duration::from_millis(20);

/// The questions that this node has open.
pub(super) struct Peers {
    links: Rc<Links>,
    open: RefCell<HashMap<u64, Open>>,
    last_id: Cell<u64>,
    /// Who has been silent, for how long, and when that was seen.
    suspects: RefCell<HashMap<NodeId, (Duration, Instant)>>,
}

struct Open {
    peer: NodeId,
    message: Message,
    asker: oneshot::Sender<Answer>,
}

/// Why there is no answer.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Unanswered {
    /// The process has ended.
    Gone,
    /// It may be paused, cut off or slow.
    Silent,
}

#[derive(Debug, Serialize, Deserialize)]
enum Message {
    /// Without an id, no answer is wanted.
    Question(Option<u64>, Question),
    Answer(u64, Answer),
}

impl Peers {
    pub(super) fn new(links: Rc<Links>) -> Rc<Self> {
        Rc::new(Self { links, open: RefCell::default(), last_id: Cell::new(0), suspects: RefCell::default() })
    }

    pub(super) fn me(&self) -> NodeId {
        self.links.id()
    }

    /// Starts to listen.
    pub(super) fn serve<F: Future<Output = Answer> + 'static>(
        self: &Rc<Self>,
        answer: impl Fn(NodeId, Question) -> F + 'static,
    ) {
        let this = self.clone();
        self.links.subscribe(Channel::Prefixes, move |from, message| {
            this.suspects.borrow_mut().remove(&from);
            match message {
                Message::Question(id, question) => {
                    let (this, answer) = (this.clone(), answer(from, question));
                    let mut reply = Box::pin(answer.map(move |answer| {
                        if let Some(id) = id {
                            this.send(from, &Message::Answer(id, answer));
                        }
                    }));
                    if reply.as_mut().now_or_never().is_none() {
                        spawn_local(reply);
                    }
                }
                Message::Answer(id, answer) => {
                    drop(this.open.borrow_mut().remove(&id).map(|open| open.asker.send(answer)))
                }
            }
        });
        let this = self.clone();
        self.links.on_down(move |peer, down| {
            this.open.borrow_mut().retain(|_, open| {
                if open.peer == peer && down == Down::Reset {
                    this.send(peer, &open.message);
                }
                open.peer != peer || down == Down::Reset
            });
        });
    }

    /// Sends what needs no answer and may be lost.
    pub(super) fn tell(&self, peer: NodeId, question: Question) {
        self.send(peer, &Message::Question(None, question));
    }

    /// Asks `peer`, and waits for up to `limit`.
    pub(super) async fn ask(
        &self,
        peer: NodeId,
        question: Question,
        limit: Duration,
    ) -> Result<Answer, Unanswered> {
        self.last_id.update(|id| id + 1);
        let (id, (asker, answer)) = (self.last_id.get(), oneshot::channel());
        let message = Message::Question(Some(id), question);
        self.send(peer, &message);
        self.open.borrow_mut().insert(id, Open { peer, message, asker });
        let _wait = waits::begin(Cause::Peer, Some(peer));
        let _forget = Forget(self, id);

        let is_recent = |(silence, seen): &(Duration, Instant)| seen.elapsed() < *silence;
        let is_suspect =
            self.suspects.borrow().get(&peer).is_some_and(|lapse| lapse.0 >= limit && is_recent(lapse));
        match timeout(if is_suspect { SUSPECT_TIMEOUT } else { limit }, answer).await {
            Ok(answer) => answer.map_err(|_| Unanswered::Gone),
            Err(_) if is_suspect => Err(Unanswered::Silent),
            Err(_) => {
                let mut suspects = self.suspects.borrow_mut();
                suspects.retain(|_, lapse| is_recent(lapse));
                suspects.insert(peer, (limit, Instant::now()));
                Err(Unanswered::Silent)
            }
        }
    }

    fn send(&self, peer: NodeId, message: &Message) {
        self.links.send(peer, Channel::Prefixes, message);
    }
}

/// Closes a question however its asker leaves.
struct Forget<'a>(&'a Peers, u64);

impl Drop for Forget<'_> {
    fn drop(&mut self) {
        self.0.open.borrow_mut().remove(&self.1);
    }
}
