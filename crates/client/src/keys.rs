//! Blocks by their keys alone, for engines that know no sessions.

use bytes::Bytes;
use tensorkeel_core::engine::{
    Attachment, JointRequest, JointWrite, MAX_CALL_BLOCKS, MAX_CALL_KEY_BYTES, Put, Query, Request, Response,
    Search,
};
use tensorkeel_core::{Error, Key, MAX_KEY_BYTES, Name, Namespace, Result, SessionId, Version};

use crate::connection::{Effect, answered};
use crate::payload::Unsent;
use crate::{Blocks, Cache, Stream};

impl Cache {
    /// Stores each block unless its key has one, and returns the version that each key then has.
    ///
    /// Among puts that begin at the same key, the first version wins. The blocks may be evicted at any time, the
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

    // This lets a free remove what was put for its session. Off because such a put takes three more
    // commits, and each hit one (journal/attachments.md). Use it for blocks that must not outlive the
    // session. The gain was not measured.
    /// As [`Self::put`], for blocks that belong to the session `name` in `namespace`, which has been opened.
    ///
    /// Its free removes those that this stores, unless a put for another session or for none has named any of their keys.
    pub async fn put_for(
        &self,
        namespace: &str,
        name: &str,
        blocks: Vec<(Key, Bytes)>,
    ) -> Result<Vec<Version>> {
        let session = SessionId { namespace: Namespace::new(namespace)?, name: Name::new(name)? };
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
        let request = |new| JointWrite::Put(Put { namespace, after, new, attachment });
        let (_, response) =
            unsent.send(self.client.connection(deadline).await?, deadline, None, request).await?;
        answered!(response, Response::Versions(versions) => versions)
    }

    /// The longest prefix of `keys` that can be had from any host, pinned in local memory.
    ///
    /// A key that was put is found wherever it stands in `keys`. A session's blocks are found at the
    /// positions that they have in the session.
    pub async fn resolve(&self, keys: &[Key]) -> Result<Blocks> {
        self.resolve_query(self.query(keys, None)?).await
    }

    /// As [`Self::resolve`], ending at the first key that does not have its version.
    pub async fn resolve_exact(&self, keys: &[Key], versions: &[Version]) -> Result<Blocks> {
        self.resolve_query(self.query(keys, Some(versions))?).await
    }

    /// The blocks of [`Self::resolve`], or with `versions` of [`Self::resolve_exact`], each as soon as it is local.
    pub fn stream(&self, keys: &[Key], versions: Option<&[Version]>) -> Result<Stream> {
        let request = self.search(Search::Stream(self.query(keys, versions)?, self.client.fetch_limit));
        Ok(Stream::new(self.client.clone(), self.namespace().clone(), request))
    }

    /// How many blocks [`Self::resolve`] would give now. It moves no payload and pins nothing.
    pub async fn prefix_len(&self, keys: &[Key]) -> Result<u32> {
        let request = self.search(Search::PrefixLen(self.query(keys, None)?));
        answered!(self.client.call(request, Effect::Reads).await?, Response::Count(blocks) => blocks)
    }

    async fn resolve_query(&self, query: Query) -> Result<Blocks> {
        let request = Search::Resolve(query, self.client.fetch_limit);
        self.client.view(self.namespace(), self.search(request)).await
    }

    fn search(&self, search: Search) -> Request {
        JointRequest::Search(search).by(self.client.part)
    }

    pub(crate) fn query(&self, keys: &[Key], versions: Option<&[Version]>) -> Result<Query> {
        check_count(keys.iter())?;
        if let Some(versions) = versions.filter(|versions| versions.len() != keys.len()) {
            return Err(Error::Invalid(format!("{} versions for {} keys", versions.len(), keys.len())));
        }
        Ok(Query {
            namespace: self.namespace().clone(),
            keys: self.client.part.stored_keys(keys)?,
            versions: versions.map(<[_]>::to_vec),
        })
    }
}

/// How many of the first `keys` one call can name.
pub(crate) fn fitting<'a>(keys: impl IntoIterator<Item = &'a Key>) -> usize {
    let mut bytes = 0;
    let fits = |key: &&Key| {
        bytes += key.as_bytes().len();
        bytes <= MAX_CALL_KEY_BYTES
    };
    keys.into_iter().take(MAX_CALL_BLOCKS).take_while(fits).count()
}

pub(crate) fn check_count<'a>(keys: impl ExactSizeIterator<Item = &'a Key>) -> Result<()> {
    let count = keys.len();
    if count > MAX_CALL_KEY_BYTES / MAX_KEY_BYTES && fitting(keys) < count {
        return Err(Error::Invalid(format!(
            "a call has at most {MAX_CALL_BLOCKS} blocks and {MAX_CALL_KEY_BYTES} bytes of keys, which these {count} exceed"
        )));
    }
    Ok(())
}
