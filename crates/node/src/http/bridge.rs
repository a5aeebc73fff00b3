//! The way from the HTTP thread to the control thread.
//!
//! Each sort of question is asked one at a time and at a bounded rate, and its answer is shared by all who wait.
//! So a thousand viewers cost the cluster what one does, and none cost it nothing.

use std::rc::Rc;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use tensorkeel_core::SessionId;
use tensorkeel_core::engine::{InspectRequest, InspectResponse};
use tokio::sync::{Mutex, mpsc, oneshot};
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep, timeout};

use crate::inspect::{Figures, Inspector};

const FIGURES_REST: Duration = Duration::from_millis(100);
/// A little less than the page's pace, so that a lone viewer always gets a new one.
const OVERVIEW_REST: Duration = Duration::from_millis(700);
const STORY_REST: Duration = Duration::from_millis(50);
/// Figures need nothing but the control thread, so one that takes this long is stuck.
const FIGURES_TIMEOUT: Duration = Duration::from_secs(5);
const SURVEY_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_QUEUED: usize = 8;

/// Asks the control thread.
#[derive(Default)]
pub(super) struct Bridge {
    control: OnceLock<mpsc::Sender<Question>>,
    figures: Shared<Arc<Figures>>,
    overview: Shared<Bytes>,
    story: Mutex<()>,
}

/// Why there is no answer.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub(super) enum Silence {
    #[error("the node is starting: it is allocating its memory, or waiting for etcd")]
    Starting,
    #[error("the node's control thread does not answer")]
    Stuck,
}

enum Question {
    Figures(oneshot::Sender<Figures>),
    Inspect(InspectRequest, oneshot::Sender<InspectResponse>),
    CountLosses,
}

/// The last answer to a question, and until when it will do.
struct Shared<T>(Mutex<Option<(Result<T, Silence>, Instant)>>);

impl Bridge {
    pub(super) fn attach(&self, inspector: Rc<Inspector>) {
        let (sender, mut questions) = mpsc::channel(MAX_QUEUED);
        self.control.get_or_init(|| sender);
        spawn_local(async move {
            while let Some(question) = questions.recv().await {
                match question {
                    Question::Figures(reply) => drop(reply.send(inspector.figures())),
                    Question::CountLosses => {
                        let inspector = inspector.clone();
                        spawn_local(async move { inspector.count_losses().await });
                    }
                    Question::Inspect(request, reply) => {
                        let inspector = inspector.clone();
                        spawn_local(async move {
                            drop(inspector.serve(request).await.map(|it| reply.send(it).ok()))
                        });
                    }
                }
            }
        });
    }

    pub(super) async fn figures(self: &Arc<Self>) -> Result<Arc<Figures>, Silence> {
        let this = self.clone();
        to_the_end(async move {
            let ask = async { this.ask(Question::Figures, FIGURES_TIMEOUT).await.map(Arc::new) };
            this.figures.get(FIGURES_REST, ask).await
        })
        .await
    }

    /// The figures for a scrape. What takes etcd and peers to find out is renewed for the next one.
    pub(super) async fn metrics(self: &Arc<Self>) -> Result<Arc<Figures>, Silence> {
        let figures = self.figures().await;
        // A crowd of scrapes must leave the queue to the questions that are waited for.
        if let Some(control) = self.control.get().filter(|control| control.capacity() == MAX_QUEUED) {
            control.try_send(Question::CountLosses).ok();
        }
        figures
    }

    /// The overview, as JSON.
    pub(super) async fn overview(self: &Arc<Self>) -> Result<Bytes, Silence> {
        let this = self.clone();
        to_the_end(
            async move { this.overview.get(OVERVIEW_REST, this.inspect(InspectRequest::Overview)).await },
        )
        .await
    }

    /// A session's story, as JSON.
    pub(super) async fn story(&self, session: SessionId) -> Result<Bytes, Silence> {
        let _turn = self.story.lock().await;
        // The rest comes first, or a client could skip it by hanging up.
        sleep(STORY_REST).await;
        self.inspect(InspectRequest::Session(session)).await
    }

    async fn inspect(&self, request: InspectRequest) -> Result<Bytes, Silence> {
        let json = match self.ask(|reply| Question::Inspect(request, reply), SURVEY_TIMEOUT).await? {
            InspectResponse::Overview(overview) => serde_json::to_vec(&overview),
            InspectResponse::Session(story) => serde_json::to_vec(&story),
            _ => {
                unreachable!("no path asks for these")
            }
        };
        Ok(json.expect("views are plain data").into())
    }

    async fn ask<T>(
        &self,
        question: impl FnOnce(oneshot::Sender<T>) -> Question,
        limit: Duration,
    ) -> Result<T, Silence> {
        let (reply, answer) = oneshot::channel();
        self.control.get().ok_or(Silence::Starting)?.try_send(question(reply)).map_err(|_| Silence::Stuck)?;
        timeout(limit, answer).await.ok().and_then(Result::ok).ok_or(Silence::Stuck)
    }
}

impl<T: Clone> Shared<T> {
    async fn get(&self, rest: Duration, ask: impl Future<Output = Result<T, Silence>>) -> Result<T, Silence> {
        let mut last = self.0.lock().await;
        match &*last {
            Some((answer, until)) if Instant::now() < *until => answer.clone(),
            _ => last.insert((ask.await, Instant::now() + rest)).0.clone(),
        }
    }
}

impl<T> Default for Shared<T> {
    fn default() -> Self {
        Self(Mutex::new(None))
    }
}

/// Goes on even if the client hangs up. Otherwise each one that did would start a survey of its own.
async fn to_the_end<T: Send + 'static>(work: impl Future<Output = T> + Send + 'static) -> T {
    tokio::spawn(work).await.expect("a panic ends the process")
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures::future::join_all;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_crowd_shares_one_answer_until_it_is_old() {
        let (shared, asked) = (Shared::default(), Cell::new(0));
        let get = || {
            shared.get(OVERVIEW_REST, async {
                asked.update(|count| count + 1);
                sleep(Duration::from_secs(3)).await;
                Ok(asked.get())
            })
        };

        assert_eq!(join_all((0..100).map(|_| get())).await, [Ok(1); 100]);
        sleep(OVERVIEW_REST).await;
        assert_eq!(get().await, Ok(2));
    }

    #[tokio::test(start_paused = true)]
    async fn a_control_thread_that_does_not_answer_is_told_from_one_that_has_not_begun() {
        let (bridge, (sender, _unread)) = (Arc::<Bridge>::default(), mpsc::channel(MAX_QUEUED));
        assert_eq!(bridge.figures().await.err(), Some(Silence::Starting));

        bridge.control.get_or_init(|| sender);
        sleep(FIGURES_REST).await;

        assert_eq!(bridge.figures().await.err(), Some(Silence::Stuck));
    }
}
