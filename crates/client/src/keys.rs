//! Blocks by their keys alone, for engines that know no sessions.

use bytes::Bytes;
use tensorkeel_core::engine::{
    Attachment, JointWrite, MAX_CALL_BLOCKS, MAX_CALL_KEY_BYTES, Put, Query, Response, Search,
};
use tensorkeel_core::{Error, Key, KeyList, Name, Namespace, Result, SessionId, Version};

use crate::connection::answered;
use crate::lookup::{Lookup, Question};
use crate::payload::Unsent;
use crate::search::UnsentSearch;
use crate::{Blocks, Cache, Stream};

impl Cache {
    /// Stores each block unless its key has one, and returns the version that each key then has.
    ///
    /// Among puts that begin at the same key, the first version wins, unless there are faults. The blocks may be evicted at any time, the
    /// last first. After `Unconfirmed`, any of them may have been stored.
    pub async fn put(&self, blocks: Vec<(Key, Bytes)>) -> Result<Vec<Version>> {
        self.put_after(None, blocks).await
    }

    // `after` keeps a conversation's blocks in one chain. Off because only the caller knows that key; give it
    // whenever you do. The node otherwise guesses it, and `workday` by keys had about the same tail either
    // way (journal/one-store.md).
    /// As [`Self::put`], for blocks that follow the key `after` in their prefix.
    ///
    /// That lets the node keep a conversation's blocks together. A wrong, unknown or evicted key costs
    /// only time or a miss.
    pub async fn put_after(&self, after: Option<Key>, blocks: Vec<(Key, Bytes)>) -> Result<Vec<Version>> {
        self.put_with(after, blocks, None).await
    }

    // This lets other hosts find any block by its key alone. Off because a hint then takes about 50 bytes for each
    // block. Use it if queries may begin in the middle of a put (journal/sparse-index.md).
    /// The same cache, whose puts index each of their keys.
    ///
    /// Of a put that continues a prefix, other hosts otherwise find a block only through an earlier key of that put, or
    /// through one of the later keys that are sampled.
    #[must_use]
    pub fn with_each_key(&self) -> Self {
        self.with_client(self.client.with_each_key())
    }

    // This lets a free remove what was put for its session. Off because each hit then takes a commit,
    // and no other put shares it (journal/plain-puts.md). Use it for blocks that must not outlive the
    // session. The gain was not measured.
    /// As [`Self::put`], for blocks that belong to the session `name` in `namespace`, which has been opened.
    ///
    /// Its free removes them. Each key gets this version, beside any that other puts have given it.
    /// The session is that of this cache's tenant.
    pub async fn put_for(
        &self,
        namespace: &str,
        name: &str,
        blocks: Vec<(Key, Bytes)>,
    ) -> Result<Vec<Version>> {
        let namespace = self.namespace().sibling(Namespace::new(namespace)?)?;
        let session = SessionId { namespace, name: Name::new(name)? };
        self.put_with(None, blocks, Some(Attachment { session, was_opened: true })).await
    }

    pub(crate) async fn put_with(
        &self,
        after: Option<Key>,
        blocks: Vec<(Key, Bytes)>,
        attachment: Option<Attachment>,
    ) -> Result<Vec<Version>> {
        let (deadline, namespace) = (self.client.deadline(), self.namespace().clone());
        let unsent = Unsent::new(namespace.clone(), self.client.part, blocks)?;
        let after = after.map(|key| self.client.part.stored_key(key)).transpose()?;
        let request =
            |new| JointWrite::Put(Put { namespace, after, new, attachment, each_key: self.client.each_key });
        let (_, response) =
            unsent.send(self.client.connection(deadline).await?, deadline, None, request).await?;
        answered!(response, Response::Versions(versions) => versions)
    }

    /// The longest prefix of `keys` that can be had from any host, pinned in local memory.
    ///
    /// A key that was put is found wherever it stands in `keys`: see [`Self::with_each_key`]. A session's blocks are found at the
    /// positions that they have in the session.
    pub async fn resolve(&self, keys: impl Into<KeyList>) -> Result<Blocks> {
        let keys = keys.into();
        self.keyless_query(&keys, None)?;
        match Lookup::begin(&self.client, self.namespace(), Question::of(&keys), false)? {
            None => self.resolve_list(keys, None, 0).await,
            Some(lookup) => {
                let first = self.with_client(self.client.for_the_others());
                Box::pin(lookup.one(Some(&keys), first.resolve_list(keys.clone(), None, 0))).await
            }
        }
    }

    /// As [`Self::resolve`], ending at the first key that does not have its version. Any rank may call it alone.
    pub async fn resolve_exact(&self, keys: impl Into<KeyList>, versions: &[Version]) -> Result<Blocks> {
        self.resolve_list(keys.into(), Some(versions), 0).await
    }

    /// The blocks of [`Self::resolve`], or with `versions` of [`Self::resolve_exact`], each as soon as it is local.
    pub fn stream(&self, keys: impl Into<KeyList>, versions: Option<&[Version]>) -> Result<Stream> {
        let keys = keys.into();
        let search = Search::Stream(self.keyless_query(&keys, versions)?, self.client.fetch_limit);
        let client = if versions.is_some() { self.client.apart() } else { self.client.clone() };
        Stream::new(client, self.namespace().clone(), UnsentSearch { search, keys })
    }

    /// How many blocks [`Self::resolve`] would give now. It moves no payload and pins nothing.
    pub async fn prefix_len(&self, keys: impl Into<KeyList>) -> Result<u32> {
        self.prefix_len_after(keys.into(), 0).await
    }

    /// The same for a caller who has the first `known` blocks.
    pub(crate) async fn prefix_len_after(&self, keys: KeyList, known: u32) -> Result<u32> {
        let search = Search::PrefixLen(Query { known, ..self.keyless_query(&keys, None)? });
        let (_, response) = UnsentSearch { search, keys }.send(&self.client).await?;
        answered!(response, Response::Count(blocks) => blocks)
    }

    /// The caller will not use the first `known` blocks.
    pub(crate) async fn resolve_list(
        &self,
        keys: KeyList,
        versions: Option<&[Version]>,
        known: u32,
    ) -> Result<Blocks> {
        let query = Query { known, ..self.keyless_query(&keys, versions)? };
        let search = Search::Resolve(query, self.client.fetch_limit);
        UnsentSearch { search, keys }.view(&self.client).await
    }

    /// Checks `keys`, and gives the query for them without them.
    pub(crate) fn keyless_query(&self, keys: &KeyList, versions: Option<&[Version]>) -> Result<Query> {
        check_count(keys.len(), keys.bytes())?;
        if let Some(versions) = versions.filter(|versions| versions.len() != keys.len()) {
            return Err(Error::Invalid(format!("{} versions for {} keys", versions.len(), keys.len())));
        }
        let (namespace, versions) = (self.namespace().clone(), versions.map(<[_]>::to_vec));
        Ok(Query { namespace, keys: Default::default(), versions, known: 0 })
    }
}

/// As many of the first `keys` as one call can name.
pub(crate) fn fitting(keys: KeyList) -> KeyList {
    if check_count(keys.len(), keys.bytes()).is_ok() {
        return keys;
    }
    let mut bytes = 0;
    let fits = |key: &&[u8]| {
        bytes += key.len();
        bytes <= MAX_CALL_KEY_BYTES
    };
    keys.slice(0..keys.iter().take(MAX_CALL_BLOCKS).take_while(fits).count())
}

/// Checks that a call may have `count` keys, with so many `bytes` together.
pub(crate) fn check_count(count: usize, bytes: usize) -> Result<()> {
    if count > MAX_CALL_BLOCKS || bytes > MAX_CALL_KEY_BYTES {
        return Err(Error::Invalid(format!(
            "a call has at most {MAX_CALL_BLOCKS} blocks and {MAX_CALL_KEY_BYTES} bytes of keys, which these {count} exceed"
        )));
    }
    Ok(())
}
