//! Where a version's files come from. Whatever the source, they are read a piece at a time.

use std::collections::HashSet;
use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey};
use object_store::{BackoffConfig, GetOptions, ObjectMeta, ObjectStore, RetryConfig};
use tensorkeel_core::weights::{MAX_SHARDS, ShardName};
use tensorkeel_core::{Error, Result};

use super::{NewTensor, blocking};

const PIECE_BYTES: u64 = 4 << 20;
/// A request is signed once for all its retries, and temporary credentials may have only five minutes left.
const S3_LONGEST_RETRYING: Duration = Duration::from_secs(300);
const S3_CHECKS: usize = 16;

/// The files of a version. Each becomes a shard, named by its path within the source.
#[derive(Debug, Clone)]
pub enum Source {
    /// A folder, such as a model in Hugging Face's layout, or a single file. Links are followed, and hidden
    /// folders such as `.git` are left out.
    Path(PathBuf),
    /// Everything under `s3://bucket/prefix`. The endpoint, region and keys come from the usual `AWS_` variables.
    Url(String),
    /// Shards in memory, by name.
    Buffers(Vec<(String, Bytes)>),
    /// Tensors, each of which becomes the shard `tensor-NAME.safetensors`, and other shards as in [`Self::Buffers`].
    Tensors(Vec<NewTensor>, Vec<(String, Bytes)>),
}

/// One file of a source.
#[derive(Clone)]
pub(super) struct Entry {
    pub(super) name: ShardName,
    pub(super) len: u64,
    origin: Origin,
}

#[derive(Clone)]
enum Origin {
    File(PathBuf, Stamp),
    Object(Arc<AmazonS3>, Arc<ObjectMeta>),
    /// One after the other, so that a header needs no copy of what follows it.
    Memory(Bytes, Bytes),
}

/// Tells a file from what it was before a write, and from another that has taken its name.
#[derive(Clone, Copy, PartialEq)]
struct Stamp {
    inode: u64,
    len: u64,
    modified: (i64, i64),
}

impl Stamp {
    fn of(file: &fs::Metadata) -> Self {
        Self { inode: file.ino(), len: file.len(), modified: (file.mtime(), file.mtime_nsec()) }
    }
}

impl Source {
    /// A URL if `text` looks like one, and otherwise a path.
    pub fn parse(text: &str) -> Self {
        if text.contains("://") { Self::Url(text.to_owned()) } else { Self::Path(text.into()) }
    }

    /// A store that is busy is asked again for most of `timeout`, now and at each read.
    pub(super) async fn list(self, timeout: Duration) -> Result<Vec<Entry>> {
        match self {
            Self::Path(path) => {
                super::stand_ins::left_out_of(blocking(move || list_path(&path)).await?).await
            }
            Self::Url(url) => super::stand_ins::left_out_of(list_url(&url, timeout).await?).await,
            Self::Buffers(buffers) => list_memory(Vec::new(), buffers),
            Self::Tensors(tensors, buffers) => list_memory(tensors, buffers),
        }
    }
}

impl Entry {
    /// Other bytes that stand for the same shard.
    pub(super) fn replaced_by(&self, bytes: Bytes) -> Self {
        Self { name: self.name.clone(), len: bytes.len() as u64, origin: Origin::Memory(Bytes::new(), bytes) }
    }

    /// All of it, with up to `ahead` pieces being read at once.
    pub(super) fn pieces(&self, ahead: usize) -> impl Stream<Item = Result<Bytes>> + Unpin + use<> {
        let entry = self.clone();
        let read = move |start: u64| entry.clone().read(start..entry.len.min(start + PIECE_BYTES));
        // An empty one is read too, since only a read finds out whether it is still what was listed.
        stream::iter((0..self.len.max(1)).step_by(PIECE_BYTES as usize)).map(read).buffered(ahead)
    }

    /// Exactly the bytes in `range`, which lies within it, unless it is no longer what was listed.
    pub(super) async fn read(self, range: Range<u64>) -> Result<Bytes> {
        let len = (range.end - range.start) as usize;
        let bytes = match self.origin {
            Origin::Memory(head, body) => {
                Some(read_memory(&head, &body, range.start as usize..range.end as usize))
            }
            Origin::Object(store, listed) => read_object(&store, &listed, range).await?,
            Origin::File(path, listed) => {
                let read = move || read_file(&path, listed, range).map_err(|error| unreadable(&path, error));
                blocking(read).await?
            }
        };
        let changed = || Error::Invalid(format!("{} changed while it was being published", self.name));
        bytes.filter(|bytes| bytes.len() == len).ok_or_else(changed)
    }
}

fn list_memory(tensors: Vec<NewTensor>, buffers: Vec<(String, Bytes)>) -> Result<Vec<Entry>> {
    let entry = |name, head: Bytes, body: Bytes| Entry {
        name,
        len: (head.len() + body.len()) as u64,
        origin: Origin::Memory(head, body),
    };
    let tensors = tensors.into_iter().map(|it| Ok(entry(it.shard_name()?, it.header()?, it.data)));
    tensors
        .chain(buffers.into_iter().map(|(name, bytes)| Ok(entry(name.parse()?, Bytes::new(), bytes))))
        .collect()
}

fn read_memory(head: &Bytes, body: &Bytes, Range { start, end }: Range<usize>) -> Bytes {
    let of_body = body.slice(start.saturating_sub(head.len())..end.saturating_sub(head.len()));
    if start >= head.len() { of_body } else { [&head[start..end.min(head.len())], &of_body].concat().into() }
}

/// `None` if the file has changed.
fn read_file(path: &Path, listed: Stamp, range: Range<u64>) -> io::Result<Option<Bytes>> {
    let (file, mut bytes) = (File::open(path)?, vec![0; (range.end - range.start) as usize]);
    let filled = file.read_exact_at(&mut bytes, range.start);
    // Afterwards, so that a write during the read is noticed too.
    if Stamp::of(&file.metadata()?) != listed {
        return Ok(None);
    }
    filled.map(|()| Some(bytes.into()))
}

/// `None` if the object has changed.
async fn read_object(store: &AmazonS3, listed: &ObjectMeta, range: Range<u64>) -> Result<Option<Bytes>> {
    // No store takes an empty range.
    let (head, range) = (range.is_empty(), (!range.is_empty()).then(|| range.into()));
    let options = GetOptions { range, head, ..GetOptions::default() };
    let found = store.get_opts(&listed.location, options).await.map_err(from_store)?;
    // Some stores quote a tag in their answers and not in their listings, and some give none.
    let tags = found.meta.e_tag.as_ref().zip(listed.e_tag.as_ref());
    let is_other = tags.is_some_and(|(now, then)| now.trim_matches('"') != then.trim_matches('"'));
    if is_other || found.meta.size != listed.size {
        return Ok(None);
    }
    if head {
        return Ok(Some(Bytes::new()));
    }
    found.bytes().await.map(Some).map_err(from_store)
}

fn list_path(root: &Path) -> Result<Vec<Entry>> {
    let base = if root.is_file() { root.parent().unwrap_or(root) } else { root };
    let (mut entries, mut pending) = (Vec::new(), vec![root.to_owned()]);
    // One more than a version can have is enough to be refused, and ends a walk through a loop of links.
    while let Some(path) = pending.pop().filter(|_| entries.len() <= MAX_SHARDS) {
        let unreadable = |error| unreadable(&path, error);
        let metadata = fs::metadata(&path).map_err(unreadable)?;
        let name = path.strip_prefix(base).expect("the walk stays under its root");
        if metadata.is_file() {
            let name = name.to_str().ok_or_else(|| unreadable(io::Error::other("its name is not UTF-8")))?;
            let name = name.parse()?;
            entries.push(Entry {
                name,
                len: metadata.len(),
                origin: Origin::File(path, Stamp::of(&metadata)),
            });
        } else if !name.file_name().is_some_and(|name| name.as_encoded_bytes().starts_with(b".")) {
            for child in fs::read_dir(&path).map_err(unreadable)? {
                pending.push(child.map_err(unreadable)?.path());
            }
        }
    }
    Ok(entries)
}

async fn list_url(url: &str, timeout: Duration) -> Result<Vec<Entry>> {
    if url.split('/').nth(2).is_some_and(|host| host.contains('@')) {
        return Err(Error::Invalid("a source must not hold a user or a password".into()));
    }
    let invalid = || Error::Invalid(format!("{url} is not of the form s3://bucket/prefix"));
    let place = url.strip_prefix("s3://").ok_or_else(invalid)?;
    let (bucket, prefix) = place.split_once('/').unwrap_or((place, ""));
    let prefix = object_store::path::Path::parse(prefix).map_err(|_| invalid())?;
    let builder = AmazonS3Builder::from_env().with_bucket_name(bucket);
    let endpoints = [AmazonS3ConfigKey::Endpoint, AmazonS3ConfigKey::S3Endpoint];
    if endpoints.iter().filter_map(|key| builder.get_config_value(key)).any(|it| it.contains('@')) {
        return Err(Error::Invalid("S3's endpoint must not hold a user or a password".into()));
    }
    let builder = builder.with_retry(retrying_within(timeout));
    // It fails only if the program has already chosen its cryptography.
    #[allow(deprecated, reason = "ring is far smaller to build than aws-lc, and only downloads use it")]
    let _ = rustls::crypto::ring::default_provider().install_default();
    // Only an endpoint that was given as `http://` is affected, and every byte is hashed anyway.
    let store = Arc::new(blocking(|| builder.with_allow_http(true).build()).await.map_err(from_store)?);

    let files = files_among(store.list(Some(&prefix)), &prefix).await?;
    let checks = stream::iter(files).map(|object| unless_marker(&store, object)).buffered(S3_CHECKS);
    let files: Vec<_> = checks.try_collect().await?;
    files
        .iter()
        .flatten()
        .map(|object| {
            let name = object.location.as_ref().strip_prefix(prefix.as_ref()).ok_or_else(invalid)?;
            let origin = Origin::Object(store.clone(), Arc::new(object.clone()));
            Ok(Entry { name: name.trim_start_matches('/').parse()?, len: object.size, origin })
        })
        .collect()
}

/// The last attempt comes shortly before `timeout`, so that the caller learns what the store has answered.
fn retrying_within(timeout: Duration) -> RetryConfig {
    let (step, usual) = (timeout.min(S3_LONGEST_RETRYING) / 20, BackoffConfig::default());
    let backoff = BackoffConfig { max_backoff: step.max(usual.init_backoff), ..usual };
    RetryConfig { backoff, max_retries: usize::MAX, retry_timeout: 18 * step }
}

/// Leaves out what is in hidden folders, and the empty objects with which consoles mark a folder.
async fn files_among(
    mut listing: impl Stream<Item = object_store::Result<ObjectMeta>> + Unpin,
    prefix: &object_store::path::Path,
) -> Result<Vec<ObjectMeta>> {
    let (mut objects, mut folders) = (Vec::new(), HashSet::from([prefix.to_string()]));
    while let Some(object) = listing.try_next().await.map_err(from_store)? {
        let (path, mut is_hidden) = (object.location.as_ref(), false);
        for (end, _) in path.match_indices('/').filter(|(end, _)| *end > prefix.as_ref().len()) {
            folders.insert(path[..end].to_owned());
            is_hidden = path[..end].rsplit('/').next().is_some_and(|name| name.starts_with('.'));
            if is_hidden {
                break;
            }
        }
        objects.extend((!is_hidden).then_some(object));
        if objects.len() > 2 * MAX_SHARDS {
            return Err(Error::Invalid(format!(
                "{prefix} has too many objects for at most {MAX_SHARDS} shards"
            )));
        }
    }
    objects.retain(|object| object.size > 0 || !folders.contains(object.location.as_ref()));
    Ok(objects)
}

/// The listing drops the slash that ends an empty folder's marker, so no object has the name that it gives.
async fn unless_marker(store: &AmazonS3, object: ObjectMeta) -> Result<Option<ObjectMeta>> {
    if object.size > 0 {
        return Ok(Some(object));
    }
    match store.get_opts(&object.location, GetOptions { head: true, ..GetOptions::default() }).await {
        Ok(_) => Ok(Some(object)),
        Err(object_store::Error::NotFound { .. }) => Ok(None),
        Err(error) => Err(from_store(error)),
    }
}

fn unreadable(path: &Path, error: io::Error) -> Error {
    Error::Invalid(format!("cannot read {}: {error}", path.display()))
}

fn from_store(error: object_store::Error) -> Error {
    use object_store::Error::{NotFound, PermissionDenied, Unauthenticated};
    match error {
        NotFound { .. } | PermissionDenied { .. } | Unauthenticated { .. } => {
            Error::Invalid(error.to_string())
        }
        _ => Error::Unavailable(error.to_string()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_file_that_has_grown_or_been_replaced_since_it_was_listed_is_not_read() -> io::Result<()> {
        let dir = tempfile::tempdir()?;
        let (path, draft) = (dir.path().join("w.bin"), dir.path().join("draft"));
        for (contents, is_replaced) in [("a longer one", true), ("a longer one", false), ("new", true)] {
            fs::write(&path, "old")?;
            let entry = list_path(&path).unwrap().remove(0);
            assert_eq!(entry.clone().read(0..3).await, Ok("old".into()));

            fs::write(if is_replaced { &draft } else { &path }, contents)?;
            if is_replaced {
                fs::rename(&draft, &path)?;
            }

            assert!(matches!(entry.read(0..3).await, Err(Error::Invalid(why)) if why.contains("changed")));
        }
        Ok(())
    }

    #[tokio::test]
    async fn a_file_that_was_empty_when_it_was_listed_is_not_taken_for_empty_once_it_is_written() {
        let file = tempfile::NamedTempFile::with_prefix("config").unwrap();
        let entry = list_path(file.path()).unwrap().remove(0);
        let contents = async || entry.pieces(1).try_collect::<Vec<_>>().await.map(|pieces| pieces.concat());
        assert_eq!(contents().await, Ok(Vec::new()));

        fs::write(file.path(), "new").unwrap();

        assert!(matches!(contents().await, Err(Error::Invalid(why)) if why.contains("changed")));
    }

    #[tokio::test]
    async fn a_prefix_gives_neither_hidden_folders_nor_the_markers_of_folders() {
        let markers = ["", "/.git", "/onnx"].map(|name| (name.to_owned(), 0));
        let hidden = (0..=2 * MAX_SHARDS).map(|number| (format!("/.git/objects/{number}"), 1));
        let rest = [("/.gitattributes", 1), ("/empty", 0), ("/onnx/.cache/a", 1), ("/onnx/fp16/graph", 1)];
        let all = markers.into_iter().chain(hidden).chain(rest.map(|(name, size)| (name.to_owned(), size)));
        let listing = stream::iter(all).map(|(name, size)| {
            let (location, last_modified) = (format!(".m{name}").into(), std::time::UNIX_EPOCH.into());
            Ok(ObjectMeta { location, last_modified, size, e_tag: None, version: None })
        });

        let files = files_among(listing, &".m".into()).await.unwrap();

        let names = Vec::from_iter(files.iter().map(|file| file.location.as_ref()));
        assert_eq!(names, [".m/.gitattributes", ".m/empty", ".m/onnx/fp16/graph"]);
    }
}
