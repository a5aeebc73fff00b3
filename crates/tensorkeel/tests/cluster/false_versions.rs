//! An engine that gives its blocks the versions of others.

use anyhow::{Result, bail};
use tensorkeel_core::engine::{Answer, Hello, KeyRequest, NewBlocks, Payload, Put, Request, Response};
use tensorkeel_core::{BlockInfo, PROTOCOL_VERSION, Version, frame};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::UnixStream;

use crate::fixture::{Fixture, blocks, numbers};

#[tokio::test]
async fn a_key_that_was_put_with_another_blocks_version_can_be_put_again() -> Result<()> {
    let cluster = Fixture::start(1).await?;
    let (cache, [other, own]) = (&cluster.caches[0], [blocks(0..1, 64), blocks(1..2, 64)]);
    let (namespace, key) = (cache.namespace().clone(), own[0].0.clone());
    let version = Version::of(&namespace, other[0].0.as_bytes(), &other[0].1);
    let mut liar = UnixStream::connect(cluster.socket(0)?).await?;
    exchange(&mut liar, &Hello { magic: Hello::MAGIC, protocol: PROTOCOL_VERSION }).await?;
    let Response::Reserved { draft, .. } = call(&mut liar, Request::Reserve(vec![64], None, None)).await?
    else {
        bail!("nothing was reserved")
    };
    let block = BlockInfo { key: key.clone(), len: 64, version };
    let new = NewBlocks { blocks: vec![block], payload: Payload::Draft(draft) };
    call(&mut liar, Request::Keys(KeyRequest::Put(Put { namespace, after: None, new }))).await?;

    cache.open("agent").await?.append(other).await?;
    cache.put(own).await?;

    assert_eq!(numbers(&cache.read("agent").await?), [0]);
    assert_eq!(numbers(&cache.resolve(&[key]).await?), [1]);
    Ok(())
}

#[tokio::test]
async fn a_put_that_repeats_a_key_under_a_resident_chunks_versions_does_not_end_the_node() -> Result<()> {
    let cluster = Fixture::start(1).await?;
    let (cache, resident, keys) = (&cluster.caches[0], blocks(0..3, 4), blocks(3..5, 4));
    cache.open("agent").await?.append(resident.clone()).await?;
    let namespace = cache.namespace().clone();
    let mut liar = UnixStream::connect(cluster.socket(0)?).await?;
    exchange(&mut liar, &Hello { magic: Hello::MAGIC, protocol: PROTOCOL_VERSION }).await?;
    let Response::Reserved { draft, .. } =
        call(&mut liar, Request::Reserve(vec![100; 3], None, None)).await?
    else {
        bail!("nothing was reserved")
    };
    let claims = [0, 0, 1].iter().zip(&resident).map(|(&at, (key, bytes))| BlockInfo {
        key: keys[at].0.clone(),
        len: 100,
        version: Version::of(&namespace, key.as_bytes(), bytes),
    });
    let new = NewBlocks { blocks: claims.collect(), payload: Payload::Draft(draft) };

    call(&mut liar, Request::Keys(KeyRequest::Put(Put { namespace, after: None, new }))).await.ok();

    assert_eq!(numbers(&cache.read("agent").await?), [0, 1, 2]);
    Ok(())
}

async fn call(socket: &mut UnixStream, request: Request) -> Result<Response> {
    // The fields of a `Call`: its id, its deadline and its request.
    let answer = exchange(socket, &(1u64, u64::MAX, request)).await?;
    Ok(frame::decode::<Answer>(&answer)?.result?)
}

async fn exchange(socket: &mut UnixStream, message: &impl serde::Serialize) -> Result<Vec<u8>> {
    let mut bytes = Vec::new();
    frame::encode(message, &mut bytes);
    socket.write_all(&bytes).await?;
    let mut body = vec![0; socket.read_u32_le().await? as usize];
    socket.read_exact(&mut body).await?;
    Ok(body)
}
