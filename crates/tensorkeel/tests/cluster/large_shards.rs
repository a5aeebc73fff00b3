//! A shard that lists as much as it may.

use anyhow::Result;
use tensorkeel_client::Error;
use tensorkeel_core::{Name, Namespace, SessionId, Slot};

use crate::fixture::{Fixture, NAMESPACE, blocks, eventually, numbers, options};

/// As `docs/semantics.md` says.
const MAX_ENTRIES: usize = 1 << 22;
const PROMPT_CHUNKS: u32 = 2048;

fn slot(name: &str) -> Slot {
    SessionId { namespace: Namespace::new(NAMESPACE).unwrap(), name: Name::new(name).unwrap() }.slot()
}

#[tokio::test]
async fn a_shard_refuses_to_grow_beyond_what_it_can_hand_over_and_is_then_taken_over() -> Result<()> {
    let cluster = Fixture::without_spares(options(3)).await?;
    cluster.clients[1].switch_policy("shards", false).await?;
    let (cache, witness) = (&cluster.caches[1], cluster.name_owned_by(0, "witness").await?);
    let shard = async || {
        let shards = cluster.clients[1].map().await?.shards;
        anyhow::Ok(shards.into_iter().find(|it| it.covers(slot(&witness))).expect("the map is whole"))
    };
    let prompt = cache.open(&witness).await?;
    for block in 0..PROMPT_CHUNKS {
        prompt.append(blocks(block..block + 1, 64)).await?;
    }
    let range = shard().await?;
    let names = (0..).map(|number| format!("fork-{number}")).filter(|name| range.covers(slot(name)));
    let names = Vec::from_iter(names.take(MAX_ENTRIES / PROMPT_CHUNKS as usize));

    let mut forks = 0;
    eventually("the shard is full", async || {
        while forks < names.len() {
            match cache.fork(&witness, &names[forks], None).await {
                Ok(_) => forks += 1,
                Err(Error::Full(_)) => break,
                Err(_) => return Ok(false),
            }
        }
        Ok(true)
    })
    .await?;
    assert_eq!(1 + forks, MAX_ENTRIES / (1 + PROMPT_CHUNKS as usize));

    let owner = cluster.owner_of(NAMESPACE, &witness).await?;
    cluster.kill(owner).await?;
    let cache = &cluster.caches[if owner == 1 { 2 } else { 1 }];
    eventually("it has a new owner", async || Ok(cache.home(&names[forks - 1]).await.is_ok())).await?;

    if owner != 1 {
        assert_eq!(numbers(&cache.read(&names[forks - 1]).await?), Vec::from_iter(0..PROMPT_CHUNKS));
    }
    assert!(matches!(cache.home(&names[forks]).await, Err(Error::Miss(_))));
    cache.free(&names[0]).await?;
    Ok(())
}

#[tokio::test]
async fn a_shard_that_grows_beyond_a_million_entries_is_split_and_keeps_them() -> Result<()> {
    let cluster = Fixture::without_spares(options(3)).await?;
    let cache = &cluster.caches[1];
    let prompt = cache.open("prompt").await?;
    for block in 0..PROMPT_CHUNKS {
        prompt.append(blocks(block..block + 1, 64)).await?;
    }
    let shards = async || anyhow::Ok(cluster.clients[1].map().await?.shards);
    let range = shards().await?.remove(0);
    let names = (0..).map(|number| format!("fork-{number}")).filter(|name| range.covers(slot(name)));
    let names = Vec::from_iter(names.take(MAX_ENTRIES / 4 / PROMPT_CHUNKS as usize + 8));
    let is_split_for_size = async || {
        let policies = cluster.command(1, &["policy", "log"]).await?;
        Ok(policies.to_string().contains("records and chunks") && shards().await?[0].last < range.last)
    };

    // Or the forks' own load might split it first.
    cluster.clients[1].switch_policy("shards", false).await?;
    for name in &names {
        cache.fork("prompt", name, None).await?;
    }
    cluster.clients[1].switch_policy("shards", true).await?;

    eventually("it has been split", is_split_for_size).await?;
    for name in names.iter().step_by(50) {
        assert_eq!(numbers(&cache.read(name).await?), Vec::from_iter(0..PROMPT_CHUNKS));
    }
    Ok(())
}
