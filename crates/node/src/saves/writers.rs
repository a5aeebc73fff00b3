//! Brings together the writers of one version, and drives [`Meetings`] for those that meet on this node.

use std::cell::RefCell;
use std::rc::{Rc, Weak};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use tensorkeel_core::weights::{Blob, Manifest, ModelName, VersionName};
use tensorkeel_core::{Digest, NodeId, Result};
use tensorkeel_protocol::fanout::{Topic, rank_trackers};
use tensorkeel_protocol::saving::{Meetings, Part, Share};
use tensorkeel_transport::{Channel, Links};
use tokio::sync::{Mutex, Notify, OnceCell};
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use super::audience::Audience;
use super::feed::Feed;
use super::order::Asker;
use super::publish::publisher_left;
use super::{Saves, blocking, wire};
use crate::clock::Clock;
use crate::directory::Directory;
use crate::peer_calls::Calls;

/// A silent node is given up sooner, by the calls' own probes.
const PATIENCE: Duration = Meetings::PERIOD.saturating_mul(10);
/// Manifests leave through the control thread and its links, which have other work too.
const MANIFEST_BYTES_PER_S: f64 = 100e6;

/// Both ends of writers' meetings.
pub(crate) struct Writers {
    calls: Rc<Calls<(Part, Wish), Answer>>,
    pub(super) audience: Rc<Audience>,
    directory: Rc<Directory>,
    clock: Clock,
    meetings: RefCell<Meetings>,
    completed: Notify,
    /// When the next manifest may be sent.
    next_sending: Mutex<Instant>,
    /// What the writers on this node have agreed on with others.
    agreements: RefCell<HashMap<Digest, Weak<Agreement>>>,
}

/// A manifest, its encoding and the writer of each shard. A node fetches them once, for all writers that keep this.
#[derive(Default)]
pub(super) struct Agreement(OnceCell<(Arc<Manifest>, Bytes, Arc<[u32]>)>);

#[derive(Serialize, Deserialize)]
enum Wish {
    DoneBytes,
    Digest,
    Division(Digest),
}

#[derive(Serialize, Deserialize)]
enum Answer {
    /// Of all writers.
    DoneBytes(u64),
    Incomplete,
    Digest(Digest),
    Division(Bytes, Vec<u32>),
}

impl Writers {
    pub(crate) fn start(links: Rc<Links>, directory: Rc<Directory>, clock: Clock) -> Rc<Self> {
        let audience = Audience::start(links.clone(), directory.clone());
        let (calls, next_sending) = (Calls::new(links, Channel::Writers), Mutex::new(Instant::now()));
        let (meetings, completed, agreements) = Default::default();
        let this = Rc::new(Self {
            calls,
            audience,
            directory,
            clock,
            meetings,
            completed,
            next_sending,
            agreements,
        });
        let asked = this.clone();
        this.calls.serve(move |(part, wish), deadline| asked.clone().answer(part, wish, deadline));
        this
    }

    /// Waits until all writers have come, the version is found to be saved, or the publisher leaves.
    pub(super) async fn meet(
        &self,
        saves: &Saves,
        part: &Part,
        mut feed: Feed,
    ) -> Result<(Share, Rc<Agreement>)> {
        loop {
            let next = Instant::now() + Meetings::PERIOD;
            if let Some(Answer::Digest(digest)) = self.ask(part.clone(), Wish::Digest).await.transpose()? {
                let agreement = self.agreement(digest);
                let fetched = tokio::select! {
                    fetched = agreement.0.get_or_try_init(|| self.fetch(part, digest)) => fetched.cloned(),
                    never = self.stay(part, feed.clone()) => never,
                };
                if let Ok((manifest, encoded, savers)) = fetched {
                    let index = part.writer.index;
                    let share = blocking(move || {
                        feed.keep_manifest(|| encoded);
                        Share::of_writer(index, manifest, &savers)
                    });
                    return Ok((share.await, agreement));
                }
            }
            if let Some(manifest) = saved_manifest(saves, part).await {
                return Ok((part.share_of_saved(manifest)?, Rc::default()));
            }
            sleep_until(next).await;
            feed.waiting().map_err(|_| publisher_left())?;
        }
    }

    /// Repeats `part` for writers that have no share yet, and renews the publisher's timeout while any writer advances.
    pub(super) async fn stay<T>(&self, part: &Part, mut feed: Feed) -> T {
        let mut last = 0;
        loop {
            sleep(Meetings::PERIOD).await;
            if let Some(Ok(Answer::DoneBytes(done_bytes))) =
                self.ask(Part { done_bytes: feed.done_bytes(), ..part.clone() }, Wish::DoneBytes).await
                && std::mem::replace(&mut last, done_bytes) < done_bytes
            {
                // The publish finds out by itself that its publisher has left.
                _ = feed.advanced(0);
            }
        }
    }

    fn agreement(&self, digest: Digest) -> Rc<Agreement> {
        let mut agreements = self.agreements.borrow_mut();
        agreements.retain(|_, it| it.strong_count() > 0);
        let agreement = agreements.get(&digest).and_then(Weak::upgrade).unwrap_or_default();
        agreements.insert(digest, Rc::downgrade(&agreement));
        agreement
    }

    /// A lasting refusal shows when the digest is asked for again.
    async fn fetch(&self, part: &Part, digest: Digest) -> Result<(Arc<Manifest>, Bytes, Arc<[u32]>), ()> {
        let answer = self.ask(part.clone(), Wish::Division(digest)).await;
        let Some(Ok(Answer::Division(encoded, savers))) = answer else { return Err(()) };
        blocking(move || Ok((Manifest::decode(&encoded).map_err(drop)?.into(), encoded, savers.into()))).await
    }

    async fn ask(&self, part: Part, wish: Wish) -> Option<Result<Answer>> {
        let host = meeting_place(&self.directory, &part.model, &part.version)?;
        self.calls.call(host, (part, wish), Instant::now() + PATIENCE).await
    }

    async fn answer(self: Rc<Self>, part: Part, wish: Wish, deadline: Instant) -> Result<Answer> {
        let done_bytes = self.meetings.borrow_mut().attend(self.clock.now(), &part)?;
        match wish {
            Wish::DoneBytes => Ok(Answer::DoneBytes(done_bytes)),
            Wish::Digest => self.await_all(&part).await,
            Wish::Division(digest) => {
                timeout_at(deadline, self.hand_out(&part, digest)).await.unwrap_or(Ok(Answer::Incomplete))
            }
        }
    }

    async fn await_all(&self, part: &Part) -> Result<Answer> {
        let look = || self.meetings.borrow_mut().division(part);
        let (mut division, until) = (look(), Instant::now() + Meetings::PERIOD);
        if division != Ok(None) {
            self.completed.notify_waiters();
        }
        while division == Ok(None) && timeout_at(until, self.completed.notified()).await.is_ok() {
            division = look();
        }
        Ok(division?.map_or(Answer::Incomplete, |it| Answer::Digest(it.digest)))
    }

    async fn hand_out(&self, part: &Part, digest: Digest) -> Result<Answer> {
        let division = self.meetings.borrow_mut().division(part)?.filter(|it| it.digest == digest);
        let Some(division) = division else { return Ok(Answer::Incomplete) };
        let mut next = self.next_sending.lock().await;
        if *next > Instant::now() {
            sleep_until(*next).await;
        }
        *next =
            Instant::now() + Duration::from_secs_f64(division.manifest.len() as f64 / MANIFEST_BYTES_PER_S);
        Ok(Answer::Division(division.manifest.clone().into(), division.savers.clone()))
    }
}

/// It is an owner of a shard, since takeovers remove the dead from those.
pub(super) fn meeting_place(
    directory: &Directory,
    model: &ModelName,
    version: &VersionName,
) -> Option<NodeId> {
    let topic = Topic(Digest::of(format!("{model}@{version}").as_bytes()));
    rank_trackers(topic, directory.machine().topology().owners()).first().copied()
}

async fn saved_manifest(saves: &Saves, part: &Part) -> Option<Manifest> {
    let located = saves.locate(&part.model, &part.version, Instant::now() + PATIENCE).await.ok()?;
    let (blob, holders, writer) =
        (located.upload.manifest, saves.processes(located.holders()), saves.replica_writer.clone());
    let read = move |holder| {
        let mut bytes = Vec::new();
        let sink = |chunk: &[u8]| std::io::Write::write_all(&mut bytes, chunk);
        match holder == writer.me {
            true => writer.disk.open(blob).ok()?.read_all(sink).ok()?,
            false => _ = wire::fetch(&writer.streams, holder, blob, sink).ok()?,
        }
        Manifest::decode(&bytes).ok().filter(|_| Blob::of(&bytes) == blob)
    };
    blocking(move || holders.into_iter().find_map(read)).await
}
