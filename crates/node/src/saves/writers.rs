//! Brings together the writers of one version, and drives [`Meetings`] for those that meet on this node.

use std::cell::RefCell;
use std::rc::Rc;

use tensorkeel_core::weights::{Blob, Manifest, ModelName, VersionName};
use tensorkeel_core::{Digest, NodeId, Result};
use tensorkeel_protocol::fanout::{Topic, rank_trackers};
use tensorkeel_protocol::saving::{Meetings, Part, Share};
use tensorkeel_transport::{Channel, Links};
use tokio::sync::Notify;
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
const PATIENCE: std::time::Duration = Meetings::PERIOD.saturating_mul(10);

/// Both ends of writers' meetings.
pub(crate) struct Writers {
    /// A part, and whether its share is wanted. The answer has the bytes that all writers have done.
    calls: Rc<Calls<(Part, bool), Standing>>,
    pub(super) audience: Rc<Audience>,
    directory: Rc<Directory>,
    clock: Clock,
    meetings: RefCell<Meetings>,
    completed: Notify,
}

type Standing = (u64, Option<Share>);

impl Writers {
    pub(crate) fn start(links: Rc<Links>, directory: Rc<Directory>, clock: Clock) -> Rc<Self> {
        let audience = Audience::start(links.clone(), directory.clone());
        let (calls, (meetings, completed)) = (Calls::new(links, Channel::Writers), Default::default());
        let this = Rc::new(Self { calls, audience, directory, clock, meetings, completed });
        let asked = this.clone();
        this.calls.serve(move |(part, wants_share), _| asked.clone().answer(part, wants_share));
        this
    }

    /// Waits until all writers have come, the version is found to be saved, or the publisher leaves.
    pub(super) async fn meet(&self, saves: &Saves, part: &Part, mut feed: Feed) -> Result<Share> {
        loop {
            let next = Instant::now() + Meetings::PERIOD;
            if let Some((_, Some(share))) = self.ask(part.clone(), true).await.transpose()? {
                return Ok(share);
            }
            if let Some(manifest) = saved_manifest(saves, part).await {
                return part.share_of_saved(manifest);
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
            if let Some(Ok((done_bytes, _))) =
                self.ask(Part { done_bytes: feed.done_bytes(), ..part.clone() }, false).await
                && std::mem::replace(&mut last, done_bytes) < done_bytes
            {
                // The publish finds out by itself that its publisher has left.
                _ = feed.advanced(0);
            }
        }
    }

    async fn ask(&self, part: Part, wants_share: bool) -> Option<Result<Standing>> {
        let host = meeting_place(&self.directory, &part.model, &part.version)?;
        self.calls.call(host, (part, wants_share), Instant::now() + PATIENCE).await
    }

    async fn answer(self: Rc<Self>, part: Part, wants_share: bool) -> Result<Standing> {
        let done_bytes = self.meetings.borrow_mut().attend(self.clock.now(), &part)?;
        if !wants_share {
            return Ok((done_bytes, None));
        }
        let (mut share, until) = (self.meetings.borrow().share(&part), Instant::now() + Meetings::PERIOD);
        if share != Ok(None) {
            self.completed.notify_waiters();
        }
        while share == Ok(None) && timeout_at(until, self.completed.notified()).await.is_ok() {
            share = self.meetings.borrow().share(&part);
        }
        Ok((done_bytes, share?))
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
