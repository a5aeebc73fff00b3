//! The client's calls, each recorded with its answer. Every byte that comes back is compared here.

use std::time::Duration;

use rand::Rng;
use tensorkeel_client::{
    Blocks, Cache, Client, Error, FetchLimit, Name, Result, Retention, Session, Source, Version, Weights,
};

use super::stage::{Stage, host_of};
use super::{contents, disks};
use crate::record::{Answer, BlockNo, Call, Host, Micros, NAMESPACE, Op, SessionNo};

/// The timeout of a probe's calls.
const CALM: Duration = Duration::from_secs(10);

#[derive(Clone, Copy)]
pub(super) struct Caller<'a> {
    pub(super) stage: &'a Stage,
    pub(super) host: Host,
    pub(super) timeout: Duration,
    pub(super) fetch_limit: Option<FetchLimit>,
}

pub(super) struct Handle {
    pub(super) session: SessionNo,
    pub(super) inner: Session,
}

/// A change through a handle.
#[derive(Clone)]
pub(super) struct Change {
    pub(super) at: u32,
    pub(super) truncate: bool,
    pub(super) blocks: Vec<BlockNo>,
}

/// A view, and which blocks it showed when it was taken.
pub(super) struct View {
    pub(super) pinned: Blocks,
    pub(super) blocks: Vec<BlockNo>,
    pub(super) taken: Micros,
}

impl Stage {
    /// Makes recorded calls on `host`, with a generous timeout.
    pub(super) fn on(&self, host: Host) -> Caller<'_> {
        Caller { stage: self, host, timeout: CALM, fetch_limit: None }
    }
}

impl Caller<'_> {
    pub(super) fn within(self, timeout: Duration) -> Self {
        Self { timeout, ..self }
    }

    /// With a fetch limit of up to 5 ms, and half the time of zero. That sheds many fetches, and ends some half way.
    pub(super) fn impatient(self, rng: &mut impl Rng) -> Self {
        let max = Duration::from_micros(rng.random_range(0..10_000u64).saturating_sub(5000));
        Self { fetch_limit: Some(FetchLimit { base: max / 2, per_block: max / 16, max }), ..self }
    }

    pub(super) fn client(&self) -> Client {
        self.stage.clients[self.host].with_timeout(self.timeout)
    }

    pub(super) fn cache(&self) -> Cache {
        self.client().cache(NAMESPACE).expect("the namespace is valid").with_fetch_limit(self.fetch_limit)
    }

    pub(super) fn session(&self, handle: &Handle) -> Session {
        handle.inner.with_timeout(self.timeout).with_fetch_limit(self.fetch_limit)
    }

    pub(super) async fn open(&self, session: SessionNo) -> Result<Handle> {
        let inner = self.call(Op::Open { session }, self.cache().open(&session.name()), granted).await?;
        Ok(Handle { session, inner })
    }

    pub(super) async fn fork(
        &self,
        parent: SessionNo,
        session: SessionNo,
        blocks: Option<u32>,
    ) -> Result<Handle> {
        let op = Op::Fork { parent, session, blocks, exact: None };
        let inner =
            self.call(op, self.cache().fork(&parent.name(), &session.name(), blocks), granted).await?;
        Ok(Handle { session, inner })
    }

    pub(super) async fn fork_exact(
        &self,
        parent: SessionNo,
        session: SessionNo,
        view: &View,
    ) -> Result<Handle> {
        let versions: Vec<_> = view.pinned.iter().map(|block| block.version()).collect();
        let op = Op::Fork { parent, session, blocks: None, exact: Some(view.blocks.clone()) };
        let inner = self
            .call(op, self.cache().fork_exact(&parent.name(), &session.name(), &versions), granted)
            .await?;
        Ok(Handle { session, inner })
    }

    pub(super) async fn append(&self, handle: &Handle, count: u32) -> Result<Vec<BlockNo>> {
        let change = Change { at: handle.inner.len(), truncate: false, blocks: self.stage.new_blocks(count) };
        self.change(handle, &change).await.map(|()| change.blocks)
    }

    pub(super) async fn change(&self, handle: &Handle, change: &Change) -> Result<()> {
        let (Change { at, truncate, blocks }, session) = (change.clone(), handle.session);
        let keys = (at..).map(|position| session.key(position));
        let (new, versions) = self.payload(keys, &blocks);
        let inner = self.session(handle);
        let op = Op::Append { session, epoch: inner.handle().epoch, at, truncate, blocks };
        let call = async {
            if truncate { inner.replace_from(at, new).await } else { inner.append_at(at, new).await }
        };
        let answer =
            |got: &Vec<_>| verdict(*got == versions, "an append returned other versions than its blocks'");
        self.call(op, call, answer).await.map(drop)
    }

    pub(super) async fn resolve(&self, handle: &Handle, limit: u32) -> Result<View> {
        let inner = self.session(handle);
        let op = Op::Resolve { session: handle.session, epoch: inner.handle().epoch, limit };
        self.view(op, inner.resolve_first(limit), |_| true).await
    }

    pub(super) async fn read(&self, session: SessionNo) -> Result<View> {
        self.view(Op::Read { session }, self.cache().read(&session.name()), |_| true).await
    }

    pub(super) async fn free(&self, session: SessionNo) -> Result<()> {
        self.call(Op::Free { session }, self.cache().free(&session.name()), |()| Answer::Done).await
    }

    pub(super) async fn pin(&self, session: SessionNo) -> Result<()> {
        let (cache, name) = (self.cache(), session.name());
        self.call(Op::Pin { session }, cache.retain(&name, Retention::Pinned), |()| Answer::Done).await
    }

    pub(super) async fn home(&self, session: SessionNo) -> Result<()> {
        let answer =
            |name: &Name| host_of(name.as_str()).map_or(Answer::Wrong(name.to_string()), Answer::Home);
        self.call(Op::Home { session }, self.cache().home(&session.name()), answer).await.map(drop)
    }

    pub(super) async fn move_to(&self, session: SessionNo, to: Host) -> Result<()> {
        let (name, target) = (session.name(), self.stage.cluster.name(to));
        self.call(Op::Move { session, to }, self.cache().move_to(&name, &target), |()| Answer::Done).await
    }

    pub(super) async fn prefetch(&self, session: SessionNo, to: Host) -> Result<()> {
        let (name, target) = (session.name(), self.stage.cluster.name(to));
        self.call(Op::Prefetch { session, to }, self.cache().prefetch(&name, &target), |()| Answer::Done)
            .await
    }

    pub(super) async fn put(
        &self,
        after: Option<u64>,
        keys: &[u64],
        blocks: Vec<BlockNo>,
    ) -> Result<Vec<Version>> {
        let (new, versions) = self.payload(keys.iter().copied(), &blocks);
        let short = |versions: &Vec<Version>| versions.iter().map(contents::fingerprint).collect();
        let op = Op::Put { after, keys: keys.to_vec(), blocks, versions: short(&versions) };
        let is_dense = keys.first().is_some_and(|key| contents::is_indexed_alone(*key));
        let cache = if is_dense { self.cache().with_each_key() } else { self.cache().clone() };
        self.call(op, cache.put_after(after.map(contents::key), new), |won| Answer::Versions(short(won)))
            .await
    }

    pub(super) async fn prefix_len(&self, numbers: &[u64]) -> Result<u32> {
        let (cache, keys): (_, Vec<_>) = (self.cache(), numbers.iter().copied().map(contents::key).collect());
        self.call(Op::PrefixLen { keys: numbers.to_vec() }, cache.prefix_len(&keys), |&len| {
            Answer::Count(len)
        })
        .await
    }

    pub(super) async fn find(&self, numbers: &[u64], versions: Option<&[Version]>) -> Result<View> {
        let (cache, keys): (_, Vec<_>) = (self.cache(), numbers.iter().copied().map(contents::key).collect());
        let call = async {
            match versions {
                Some(versions) => cache.resolve_exact(&keys, versions).await,
                None => cache.resolve(&keys).await,
            }
        };
        let is_asked = |view: &Blocks| {
            (view.len() + view.missed()) as usize == keys.len()
                && view.iter().zip(&keys).all(|(block, key)| block.key() == key.as_bytes())
                && view
                    .iter()
                    .zip(versions.unwrap_or_default())
                    .all(|(block, &version)| block.version() == version)
        };
        self.view(Op::Find { keys: numbers.to_vec() }, call, is_asked).await
    }

    /// Compares a view's bytes again, and releases it.
    pub(super) fn recheck(&self, view: View) {
        let same =
            contents::identify(self.cache().namespace(), &view.pinned).is_ok_and(|now| now == view.blocks);
        let (now, op) = (self.stage.now(), Op::Recheck { taken: view.taken });
        self.record(now, now, op, verdict(same, "a view changed while it was held"));
    }

    /// The call's span includes counting the copies on the hosts' disks.
    pub(super) async fn publish(&self, version: u32, rival: bool) -> Result<usize> {
        let shards = contents::shards(version, rival);
        let call = async {
            self.client()
                .publish(&model(version), &version.to_string(), Source::Buffers(shards.clone()))
                .await?;
            Ok(disks::fewest_copies(&*self.stage.cluster, shards).await)
        };
        self.call(Op::Publish { version, rival }, call, |&copies| Answer::Saved { copies }).await
    }

    pub(super) async fn load(&self, version: u32) -> Result<Weights> {
        let call = async {
            let weights = self.client().weights(&model(version), &version.to_string()).await?;
            weights.shards().await.map(|shards| (weights, shards))
        };
        let loaded = self.call(Op::Load { version }, call, |(weights, shards)| {
            let expected = contents::shards(version, false);
            let found = shards.iter().map(|shard| (shard.name(), &shard[..]));
            if found.eq(expected.iter().map(|(name, bytes)| (name.as_str(), &bytes[..]))) {
                Answer::Loaded { stale: weights.stale() }
            } else {
                Answer::Wrong("these are not the shards that were published".into())
            }
        });
        loaded.await.map(|(weights, _)| weights)
    }

    /// Whether all of `hosts` have the version in memory already.
    pub(super) async fn roll_out(&self, version: u32, hosts: &[Host]) -> Result<bool> {
        let (name, nodes) = (version.to_string(), self.nodes(hosts)?);
        let call = async { self.client().declare(&model(version), &name, None, &nodes).await };
        let rollout = self.call(Op::Rollout { version }, call, |_| Answer::Done).await?;
        Ok(rollout.replicas.iter().all(|(_, progress)| progress.as_ref().is_ok_and(|it| it.is_complete())))
    }

    pub(super) async fn withdraw(&self, version: u32, hosts: &[Host]) -> Result<()> {
        let rollout =
            self.client().withdraw(&model(version), &version.to_string(), &self.nodes(hosts)?).await?;
        rollout.replicas.into_iter().try_for_each(|(_, outcome)| outcome.map(drop))
    }

    pub(super) async fn delete(&self, version: u32) -> Result<()> {
        self.stage.saved.lock().remove(&version);
        let call = async { self.client().delete_version(&model(version), &version.to_string()).await };
        self.call(Op::Delete { version }, call, |()| Answer::Done).await
    }

    fn nodes(&self, hosts: &[Host]) -> Result<Vec<Name>> {
        hosts.iter().map(|&host| Name::new(&self.stage.cluster.name(host))).collect()
    }

    pub(super) fn payload(
        &self,
        keys: impl Iterator<Item = u64>,
        blocks: &[BlockNo],
    ) -> (Payload, Vec<Version>) {
        let new: Payload =
            keys.zip(blocks).map(|(key, &block)| contents::block(key, block, self.stage.scale)).collect();
        let cache = self.cache();
        let versions =
            new.iter().map(|(key, bytes)| Version::of(cache.namespace(), key.as_bytes(), bytes)).collect();
        (new, versions)
    }

    async fn view(
        &self,
        op: Op,
        call: impl Future<Output = Result<Blocks>>,
        is_asked: impl FnOnce(&Blocks) -> bool,
    ) -> Result<View> {
        let start = self.stage.now();
        let result = call.await;
        let end = self.stage.now();
        let pinned = result.inspect_err(|error| self.record(start, end, op.clone(), failure(&op, error)))?;
        let (blocks, answer) = match contents::identify_aside(self.cache().namespace(), &pinned).await {
            Ok(_) if !is_asked(&pinned) => {
                (Vec::new(), Answer::Wrong("other keys or versions than were asked for".into()))
            }
            Ok(blocks) => {
                let (missed, stale, shed) =
                    (pinned.missed() + pinned.arriving(), pinned.stale(), pinned.shed());
                (blocks.clone(), Answer::View { blocks, missed, stale, shed })
            }
            Err(what) => (Vec::new(), Answer::Wrong(what)),
        };
        self.record(start, end, op, answer);
        Ok(View { pinned, blocks, taken: self.stage.now() })
    }

    pub(super) async fn call<T>(
        &self,
        op: Op,
        call: impl Future<Output = Result<T>>,
        answer: impl FnOnce(&T) -> Answer,
    ) -> Result<T> {
        let start = self.stage.now();
        let result = call.await;
        let end = self.stage.now();
        let answer = result.as_ref().map_or_else(|error| failure(&op, error), answer);
        self.record(start, end, op, answer);
        result
    }

    pub(super) fn record(&self, start: Micros, end: Micros, op: Op, answer: Answer) {
        let deadline =
            (!matches!(op, Op::Publish { .. })).then(|| start + self.timeout.as_micros() as Micros);
        let (host, is_limited) = (self.host, self.fetch_limit.is_some());
        self.stage.record.lock().calls.push(Call { host, start, end, deadline, is_limited, op, answer });
    }
}

pub(super) type Payload = Vec<(tensorkeel_client::Key, tensorkeel_client::Bytes)>;

/// A model has room for only so many names of versions.
fn model(version: u32) -> String {
    format!("check-{}", version / 1000)
}

pub(super) fn granted(session: &Session) -> Answer {
    let handle = session.handle();
    Answer::Handle { incarnation: handle.incarnation, epoch: handle.epoch, len: handle.len }
}

pub(super) fn failure(op: &Op, error: &Error) -> Answer {
    match error {
        Error::Miss(text) => Answer::Miss(text.clone()),
        Error::Unconfirmed(text) => Answer::Unconfirmed(text.clone()),
        // Only an append can be improper: an unconfirmed truncate may have left its position beyond the end.
        Error::Invalid(_) if !matches!(op, Op::Append { .. }) => Answer::Wrong(error.to_string()),
        _ => Answer::Refused(error.to_string()),
    }
}

pub(super) fn verdict(is_right: bool, otherwise: &str) -> Answer {
    if is_right { Answer::Done } else { Answer::Wrong(otherwise.into()) }
}
