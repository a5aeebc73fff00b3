//! Publishing a version of a model.
//!
//! The source is read twice. The first pass hashes it, which tells the node what is saved already, by an earlier
//! version or an interrupted attempt. The second sends only the shards that no holder has. With a base, a pass
//! between the two makes patches, which the node may take in place of their shards.

mod header;
mod patches;
mod source;
mod stand_ins;
mod tensor;

#[cfg(feature = "fuzzing")]
pub use header::check_safetensors;

use std::collections::HashMap;
use std::io;

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tensorkeel_core::weights::publish::{MAX_FRAME_BYTES, Offer, Step, Writer, socket_beside};
use tensorkeel_core::weights::{Blob, BlobHasher, ChunkHashes, Manifest, Reference, Shard, Upload};
use tensorkeel_core::{Error, Protocol, Result, frame};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::UnixStream;

use self::patches::Base;
use self::source::Entry;
pub use self::source::Source;
pub use self::tensor::NewTensor;
use crate::Client;

/// These bound a publish's memory, to about twenty pieces of a source.
const HASHED_AT_ONCE: usize = 4;
const PIECES_AHEAD: usize = 16;

/// What a publish may be told beside its source.
#[derive(Debug, Clone, Default)]
pub struct PublishOptions {
    /// Which writer this is, if there are several. The source is then its part of the version, which may be empty.
    pub writer: Option<Writer>,
    /// A version or an alias of the same model. Of a shard that differs little from it, only the changes are saved.
    pub base: Option<String>,
}

/// A version that is saved.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Published {
    /// Its record. Pass [`Upload::reference`] on to whoever loads it.
    pub upload: Upload,
    /// How many bytes of its shards, or of their patches, had to be sent. The holders already had the rest.
    pub sent_bytes: u64,
}

/// How far a publish has come.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Progress {
    /// What it is doing.
    pub stage: Stage,
    /// How much of that is done. It never falls within a stage.
    pub done_bytes: u64,
    /// The size of the version.
    pub total_bytes: u64,
}

/// The stages of a publish, in order.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Stage {
    /// Reading the source for the first time.
    Hashing,
    /// Copying it to two hosts.
    Saving,
    /// About to make the version visible. If a holder turns out to have gone, saving resumes.
    Committing,
}

impl Stage {
    /// Its name, in lower case.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Hashing => "hashing",
            Self::Saving => "saving",
            Self::Committing => "committing",
        }
    }
}

impl Client {
    /// Saves `source` as a version of `model`, and returns once every shard is fsynced on two hosts.
    ///
    /// The client's timeout bounds each wait for progress, not the whole. Until the last moment the version is
    /// invisible, and after any failure the same call resumes where it stopped. Repeating it after success is
    /// harmless, and verifies the copies. Other contents under the same name are an [`Error::Conflict`].
    pub async fn publish(&self, model: &str, version: &str, source: Source) -> Result<Published> {
        self.publish_with(model, version, source, |_| {}).await
    }

    /// As [`Self::publish`], and tells `observer` of every advance. The publish waits while that runs.
    pub async fn publish_with(
        &self,
        model: &str,
        version: &str,
        source: Source,
        observer: impl FnMut(Progress) + Send,
    ) -> Result<Published> {
        self.publish_as(PublishOptions::default(), model, version, source, observer).await
    }

    /// As [`Self::publish_with`], with `options`. A base that is not saved is an [`Error::Miss`].
    ///
    /// Each writer returns once the whole version is saved. Several may give the same shard, with the same contents.
    /// One that gives up gets [`Error::Unconfirmed`], since the others may still finish.
    pub async fn publish_as(
        &self,
        options: PublishOptions,
        model: &str,
        version: &str,
        source: Source,
        observer: impl FnMut(Progress) + Send,
    ) -> Result<Published> {
        let PublishOptions { writer, base } = options;
        writer.iter().try_for_each(Writer::check)?;
        let writer = writer.filter(|writer| writer.count > 1);
        let is_joint = writer.is_some();
        let manifest_of =
            |shards: Vec<Shard>| (!is_joint || !shards.is_empty()).then(|| Manifest::new(shards)).transpose();
        let (model, version) = (model.parse()?, version.parse()?);
        let base = base.as_deref().map(str::parse).transpose()?.map(|it: Reference| it.version);
        let deadline = self.deadline();
        let entries = deadline.bound("listing the source", source.list(deadline.timeout)).await??;
        // Names and counts are checked before the long part.
        let unhashed = |entry: &Entry| Shard {
            name: entry.name.clone(),
            blob: Blob { len: entry.len, ..Blob::of(&[]) },
        };
        let total_bytes = manifest_of(entries.iter().map(unhashed).collect())?.map_or(0, |it| it.bytes());
        let meter = Mutex::new((Progress { stage: Stage::Hashing, done_bytes: 0, total_bytes }, observer));
        let publisher = Publisher { client: self, meter };
        let base = match base {
            Some(base) => Base::find(self, &model, &version, base).await?,
            None => None,
        };

        let hashing = stream::iter(entries.clone()).map(|entry| publisher.hash(entry));
        let hashed: Vec<_> = hashing.buffered(HASHED_AT_ONCE).try_collect().await?;
        let shards =
            hashed.iter().map(|(entry, it)| Shard { name: entry.name.clone(), blob: it.blob() }).collect();
        let mut entries: HashMap<_, _> =
            hashed.iter().map(|(entry, it)| (it.blob(), entry.clone())).collect();
        let mut patches = Vec::new();
        if let Some(base) = base {
            for (offered, bytes) in base.patches(&hashed).await {
                entries.insert(offered.patch, entries[&offered.shard].replaced_by(bytes));
                patches.push(offered);
            }
        }
        let offer = Offer {
            protocol: self.connection(self.deadline()).await?.welcome.protocol,
            model,
            version,
            manifest: manifest_of(shards)?.map(|it| it.encode()).unwrap_or_default().into(),
            writer,
            patches,
            timeout: self.timeout(),
        };

        let mut confirmed = false;
        match publisher.save(offer, entries, &mut confirmed).await {
            Err(Error::Unavailable(text)) if confirmed => Err(Error::Unconfirmed(text)),
            Err(Error::Unavailable(text)) if is_joint => {
                Err(Error::Unconfirmed(format!("{text}; another writer may be missing or stuck")))
            }
            outcome => outcome,
        }
    }
}

struct Publisher<'a, F> {
    client: &'a Client,
    meter: Mutex<(Progress, F)>,
}

/// Hangs up when it is dropped. Closing alone would not while a child process has the descriptor, as each has until
/// its `exec`, and the node would take a publisher that has given up for one that still waits.
struct Connection(UnixStream);

impl Drop for Connection {
    fn drop(&mut self) {
        _ = rustix::net::shutdown(&self.0, rustix::net::Shutdown::Both);
    }
}

impl<F: FnMut(Progress)> Publisher<'_, F> {
    async fn hash(&self, entry: Entry) -> Result<(Entry, ChunkHashes)> {
        self.client.deadline().bound("reading the source", header::check(&entry)).await??;
        let (mut pieces, mut hasher) = (entry.pieces(PIECES_AHEAD / HASHED_AT_ONCE), BlobHasher::default());
        while let Some(piece) =
            self.client.deadline().bound("reading the source", pieces.try_next()).await??
        {
            let len = piece.len() as u64;
            let update = move || {
                hasher.update(&piece);
                hasher
            };
            hasher = blocking(update).await;
            self.advance(Stage::Hashing, |done| done + len);
        }
        Ok((entry, hasher.finish()))
    }

    /// Does as the node says. `confirmed` is set once the version may have become visible.
    async fn save(
        &self,
        offer: Offer,
        entries: HashMap<Blob, Entry>,
        confirmed: &mut bool,
    ) -> Result<Published> {
        // The engines' socket may have been reached through a link, as that of `tensorkeel up` is.
        let engines = self.on_socket(tokio::fs::canonicalize(self.client.socket())).await?;
        let mut connection = Connection(self.on_socket(UnixStream::connect(socket_beside(&engines))).await?);
        let socket = &mut connection.0;
        self.send(socket, offer.protocol, &offer).await?;
        self.advance(Stage::Saving, |_| 0);
        let mut sent_bytes = 0;
        loop {
            match self.on_socket(receive(socket, offer.protocol)).await? {
                Step::Send(blob) => {
                    let stray =
                        || Error::Invalid(format!("the node asked for {blob:?}, which was not offered"));
                    let mut pieces = entries.get(&blob).ok_or_else(stray)?.pieces(PIECES_AHEAD);
                    while let Some(piece) =
                        self.client.deadline().bound("reading the source", pieces.try_next()).await??
                    {
                        self.on_socket(socket.write_all(&piece)).await?;
                        // This is the first of two copies.
                        self.advance(Stage::Saving, |done| done + piece.len() as u64 / 2);
                    }
                    sent_bytes += blob.len;
                }
                Step::Progress(bytes) => self.advance(Stage::Saving, |done| done.max(bytes)),
                Step::Confirm => {
                    self.advance(Stage::Committing, |_| u64::MAX);
                    // An observer stops a publish by having it dropped, which must come before the word to commit.
                    tokio::task::yield_now().await;
                    *confirmed = true;
                    self.send(socket, offer.protocol, &()).await?;
                }
                Step::Done(outcome) => {
                    // The node knows whether it tried to commit, and has said so.
                    *confirmed = false;
                    return outcome.map(|upload| Published { upload, sent_bytes });
                }
            }
        }
    }

    async fn send(
        &self,
        socket: &mut UnixStream,
        protocol: Protocol,
        message: &impl serde::Serialize,
    ) -> Result<()> {
        let mut wire = Vec::new();
        protocol.encode(message, &mut wire);
        self.on_socket(socket.write_all(&wire)).await
    }

    async fn on_socket<T>(&self, step: impl Future<Output = io::Result<T>>) -> Result<T> {
        let outcome = self.client.deadline().bound("waiting for etcd or a holder", step).await?;
        outcome.map_err(|error| Error::Unavailable(format!("lost the node while publishing: {error}")))
    }

    fn advance(&self, stage: Stage, done: impl FnOnce(u64) -> u64) {
        let (progress, observer) = &mut *self.meter.lock();
        *progress =
            Progress { stage, done_bytes: done(progress.done_bytes).min(progress.total_bytes), ..*progress };
        observer(*progress);
    }
}

async fn receive(socket: &mut UnixStream, protocol: Protocol) -> io::Result<Step> {
    let mut header = [0; frame::HEADER_BYTES];
    socket.read_exact(&mut header).await?;
    let mut body = vec![0; frame::body_len(header, MAX_FRAME_BYTES).map_err(io::Error::other)?];
    socket.read_exact(&mut body).await?;
    protocol.decode(&body).map_err(io::Error::other)
}

async fn blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    tokio::task::spawn_blocking(work).await.expect("reading and hashing do not panic")
}

#[cfg(test)]
mod tests {
    use std::io::Read;
    use std::os::fd::AsFd;

    use super::*;

    #[tokio::test]
    async fn a_publisher_hangs_up_although_a_child_process_has_its_descriptor() -> io::Result<()> {
        let (ours, nodes) = UnixStream::pair()?;
        let _inherited = ours.as_fd().try_clone_to_owned()?;

        drop(Connection(ours));

        assert_eq!(nodes.into_std()?.read(&mut [0])?, 0);
        Ok(())
    }
}
