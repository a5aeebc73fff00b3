//! Loads of weights on a host that has room for one version, and not for two.

use std::time::Duration;

use anyhow::Result;
use futures::future::try_join_all;
use tensorkeel_client::{Client, Error, Name, PublishOptions, Source, Writer};
use tensorkeel_simcluster::{Shape, Sim, block, story};

const SHARD_BYTES: usize = 1 << 19;
const TIMEOUT: Duration = Duration::from_secs(60);

/// It has room for 16 shards.
async fn host() -> (Sim, Client) {
    let sim = Sim::start(
        Shape { memory_bytes: 16 * SHARD_BYTES as u64, ..Shape::in_memory(2) }.arg("--spare-copies=never"),
    )
    .await;
    let client = sim.client(0).with_timeout(TIMEOUT);
    (sim, client)
}

fn contents(shard: u8, step: u8) -> Vec<u8> {
    [vec![step], vec![shard; SHARD_BYTES - 1]].concat()
}

fn source(shards: impl Iterator<Item = u8>, step: u8) -> Source {
    Source::Buffers(shards.map(|it| (it.to_string(), contents(it, step).into())).collect())
}

async fn publish(client: &Client, shards: u8, step: u8) -> Result<()> {
    let options = PublishOptions { writer: None, base: step.checked_sub(1).map(|it| it.to_string()) };
    client.publish_as(options, "model", &step.to_string(), source(0..shards, step), |_| {}).await?;
    Ok(())
}

async fn load(client: &Client, shards: impl Iterator<Item = u8>, step: u8) -> Result<impl Sized> {
    let names = Vec::from_iter(shards.map(|it| it.to_string()));
    let names = Vec::from_iter(names.iter().map(String::as_str));
    let weights = client.open_weights("model", &step.to_string(), Some(&names)).await?;
    for shard in weights.shards().await? {
        assert!(*shard == *contents(shard.name().parse()?, step));
    }
    Ok(weights)
}

/// Gives each host a session that takes nine shards' room, and so cannot move.
async fn fill(sim: &Sim) -> Result<()> {
    for host in 0..2 {
        let blocks = (0..9).map(|it| block(100 * host as u64 + it, SHARD_BYTES));
        sim.cache(host).open(&sim.name(host)).await?.append(blocks.collect()).await?;
    }
    Ok(())
}

#[test]
fn ranks_load_their_halves_of_a_step_in_the_place_of_its_base() {
    story(async || {
        let (sim, client) = host().await;
        for step in 0..3 {
            publish(&sim.client(1), 12, step).await?;
            try_join_all([0..6, 6..12].map(|half| load(&client, half, step))).await?;
            sim.rest(1).await;
        }
        Ok(())
    });
}

#[test]
fn an_idle_base_goes_before_any_session() {
    story(async || {
        let (sim, client) = host().await;
        publish(&client, 6, 0).await?;
        publish(&client, 6, 1).await?;
        load(&client, 0..6, 0).await?;
        fill(&sim).await?;

        load(&client, 0..6, 1).await?;

        assert_eq!(sim.cache(0).read(&sim.name(0)).await?.len(), 9);
        Ok(())
    });
}

#[test]
fn an_upcoming_version_that_cannot_fit_evicts_nothing() {
    story(async || {
        let (sim, client) = host().await;
        fill(&sim).await?;
        let write = async |index: u8| {
            sim.rest(1).await;
            let writer = Some(Writer { index: index.into(), count: 10, attempt: Name::new("a")? });
            let part = source(2 * index..2 * index + 2, 0);
            client.publish_as(PublishOptions { writer, base: None }, "model", "0", part, |_| {}).await
        };

        let (opened, published) = futures::join!(
            client.open_upcoming_weights("model", "0", None),
            try_join_all((0..10).map(write))
        );

        assert!(matches!(opened, Err(Error::Full(_))) && published.is_ok());
        assert_eq!(sim.cache(0).read(&sim.name(0)).await?.len(), 9);
        Ok(())
    });
}
