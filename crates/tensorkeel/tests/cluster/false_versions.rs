//! An engine that gives its blocks the versions of others.

use anyhow::{Result, bail};
use tensorkeel_client::{Bytes, Key};
use tensorkeel_core::engine::{Answer, Hello, KeyRequest, NewBlocks, Payload, Put, Request, Response};
use tensorkeel_core::{BlockInfo, PROTOCOL_VERSION, Version, frame};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::UnixStream;

use crate::fixture::{Fixture, blocks, numbers, options};

#[tokio::test]
async fn a_key_that_was_put_with_another_blocks_version_can_be_put_again() -> Result<()> {
    let cluster = Fixture::start(1).await?;
    let (cache, [other, own]) = (&cluster.caches[0], [blocks(0..1, 64), blocks(1..2, 64)]);
    let key = own[0].0.clone();
    lie(&cluster, &key, &other[0]).await?;

    cache.open("agent").await?.append(other).await?;
    cache.put(own).await?;

    assert_eq!(numbers(&cache.read("agent").await?), [0]);
    assert_eq!(numbers(&cache.resolve(&[key]).await?), [1]);
    Ok(())
}

/// Host 0 lists the key of block 1 with the version of block 0, and has the true chunk of that, which is larger.
async fn with_namesake() -> Result<Fixture> {
    let (cluster, other) = (Fixture::without_spares(options(3)).await?, blocks(0..1, 128));
    lie(&cluster, &blocks(1..2, 64)[0].0, &other[0]).await?;
    cluster.caches[0].open("agent").await?.append(other).await?;
    cluster.caches[0].free("agent").await?;
    Ok(cluster)
}

#[tokio::test]
async fn a_put_does_not_wait_for_a_holder_that_has_only_a_namesake() -> Result<()> {
    let (cluster, own) = (with_namesake().await?, blocks(1..2, 64));

    cluster.caches[1].put(own.clone()).await?;

    assert_eq!(numbers(&cluster.caches[2].resolve(&[own[0].0.clone()]).await?), [1]);
    Ok(())
}

#[tokio::test]
async fn a_drain_does_not_owe_a_chunk_of_which_it_has_only_a_namesake() -> Result<()> {
    let cluster = with_namesake().await?;

    assert_eq!(cluster.command(1, &["drain", "host-0", "--stall-timeout=30s"]).await?["drained"], true);
    Ok(())
}

/// Puts 64 bytes under `key` on host 0, with the version of `other`.
async fn lie(cluster: &Fixture, key: &Key, other: &(Key, Bytes)) -> Result<()> {
    let namespace = cluster.caches[0].namespace().clone();
    let version = Version::of(&namespace, other.0.as_bytes(), &other.1);
    let mut liar = UnixStream::connect(cluster.socket(0)?).await?;
    exchange(&mut liar, &Hello { magic: Hello::MAGIC, protocol: PROTOCOL_VERSION }).await?;
    let Response::Reserved { draft, .. } = call(&mut liar, Request::Reserve(vec![64], None, None)).await?
    else {
        bail!("nothing was reserved")
    };
    let block = BlockInfo { key: key.clone(), len: 64, version };
    let new = NewBlocks { blocks: vec![block], payload: Payload::Draft(draft) };
    call(
        &mut liar,
        Request::Keys(KeyRequest::Put(Put {
            namespace,
            after: None,
            new,
            attachment: None,
            each_key: false,
        })),
    )
    .await?;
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

    call(
        &mut liar,
        Request::Keys(KeyRequest::Put(Put {
            namespace,
            after: None,
            new,
            attachment: None,
            each_key: false,
        })),
    )
    .await
    .ok();

    assert_eq!(numbers(&cache.read("agent").await?), [0, 1, 2]);
    Ok(())
}

async fn call(socket: &mut UnixStream, request: Request) -> Result<Response> {
    // The fields of a `Call`: its id, its deadline, its request's id and its request.
    let answer = exchange(socket, &(1u64, u64::MAX, 0u64, request)).await?;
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
