//! A publisher's source gives nothing for a long time, in the middle of a shard.

use std::time::Duration;

use anyhow::Result;
use tensorkeel_client::{Error, Source};
use tensorkeel_core::weights::publish::{MAX_FRAME_BYTES, Offer, Step, socket_beside};
use tensorkeel_core::weights::{Blob, Manifest, Shard};
use tensorkeel_core::{Protocol, frame};
use tensorkeel_simcluster::{Shape, Sim, story};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::UnixStream;

const SHARD: &[u8] = b"some weights";

async fn publish_slowly(sim: &Sim, host: usize) -> Result<()> {
    let mut socket = UnixStream::connect(socket_beside(format!("/run/{}", sim.name(host)).as_ref())).await?;
    let manifest =
        Manifest::new(vec![Shard { name: "shard".parse()?, blob: Blob::of(SHARD) }])?.encode().into();
    let (protocol, timeout, mut wire) = (Protocol::NEWEST, Duration::from_secs(300), Vec::new());
    let (model, version) = ("model".parse()?, "1".parse()?);
    protocol.encode(
        &Offer { protocol, model, version, manifest, writer: None, patches: Vec::new(), timeout },
        &mut wire,
    );
    loop {
        socket.write_all(&std::mem::take(&mut wire)).await?;
        let mut header = [0; frame::HEADER_BYTES];
        socket.read_exact(&mut header).await?;
        let mut body = vec![0; frame::body_len(header, MAX_FRAME_BYTES)?];
        socket.read_exact(&mut body).await?;
        match protocol.decode(&body)? {
            Step::Send(_) => {
                socket.write_all(&SHARD[..4]).await?;
                sim.rest(150).await;
                wire.extend(&SHARD[4..]);
            }
            Step::Progress(_) => {}
            Step::Confirm => protocol.encode(&(), &mut wire),
            Step::Done(outcome) => return Ok(outcome.map(drop)?),
        }
    }
}

#[test]
fn a_node_and_remote_holders_wait_for_a_source_as_long_as_its_publisher_does() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(4)).await;
        sim.drain(0).await?;

        publish_slowly(&sim, 0).await?;

        assert!(*sim.client(1).weights("model", "1").await?.shard("shard").await? == *SHARD);
        Ok(())
    });
}

#[test]
fn a_repeat_behind_a_silent_publisher_ends_by_its_timeout_or_passes_it() {
    async fn through(host: usize) -> Result<()> {
        let sim = Sim::start(Shape::in_memory(2)).await;
        let repeat = async |ms| {
            let client = sim.client(host).with_timeout(Duration::from_millis(ms));
            client.publish("model", "1", Source::Buffers(vec![("shard".into(), SHARD.into())])).await
        };
        let repeats = async {
            sim.rest(1).await;
            assert!(matches!(repeat(500).await, Err(Error::Unavailable(_))));
            Ok(repeat(5000).await?)
        };

        futures::try_join!(publish_slowly(&sim, 0), repeats).map(drop)
    }
    story(async || through(0).await);
    story(async || through(1).await);
}

#[test]
fn two_slow_publishers_of_one_version_both_finish() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(2)).await;
        let both = futures::future::try_join(publish_slowly(&sim, 0), publish_slowly(&sim, 0));

        tokio::time::timeout(Duration::from_secs(500), both).await?.map(drop)
    });
}
