//! What the default policies do unasked, and an operator's view and control of them.

use anyhow::Result;
use futures::future::try_join_all;
use serde_json::json;
use tensorkeel_client::policy::{Action, Proposal};
use tensorkeel_client::{Error, Name};
use tensorkeel_core::{Namespace, Slot};

use crate::fixture::{Fixture, NAMESPACE, blocks, eventually, numbers, options};
use crate::writer::Writer;

/// Each host's share of the slots, in fair shares.
async fn ranges(cluster: &Fixture) -> Result<Vec<f64>> {
    let map = cluster.clients[0].map().await?;
    let range = |host| {
        let member = map.members.iter().find(|member| member.name.as_str() == cluster.name(host));
        let owned = map.shards.iter().filter(|config| member.is_some_and(|member| member.id == config.owner));
        owned.map(|config| f64::from(config.last.0 - config.shard.0.0)).sum::<f64>() / f64::from(u32::MAX)
    };
    Ok((0..cluster.hosts()).map(|host| range(host) * cluster.hosts() as f64).collect())
}

async fn is_even(cluster: &Fixture) -> Result<bool> {
    Ok(ranges(cluster).await?.iter().all(|range| (0.5..=2.3).contains(range)))
}

#[tokio::test]
async fn new_and_returned_hosts_take_their_share_while_appends_go_on() -> Result<()> {
    let cluster = Fixture::start(1).await?;
    let writer = Writer::start(&cluster.caches[0], "agent").await?;

    try_join_all((0..5).map(|_| cluster.add_host())).await?;
    eventually("six hosts share the slots", async || is_even(&cluster).await).await?;
    cluster.wait_ready().await?;
    let returning = (cluster.owner_of(NAMESPACE, "agent").await? % 5) + 1;
    cluster.restart(returning, false).await?;
    eventually("the host has shards again", async || is_even(&cluster).await).await?;

    let expected = writer.finish().await?;
    assert_eq!(numbers(&cluster.caches[0].read("agent").await?), expected);
    Ok(())
}

#[tokio::test]
async fn a_shard_with_all_the_appends_is_split_and_spread() -> Result<()> {
    // Three hosts are needed only above 400 requests a second, which a starved machine does not make.
    let mut options = options(4);
    options.node_env.push(("TENSORKEEL_TEST_REQUEST_WEIGHT".into(), "50".into()));
    let cluster = Fixture::with(options).await?;
    cluster.clients[0].switch_policy("sessions", false).await?;
    let (hot, namespace) = (cluster.clients[0].map().await?.shards.remove(0), Namespace::new(NAMESPACE)?);
    let names = (0..).map(|number| format!("agent-{number}"));
    let names: Vec<_> =
        names.filter(|name| hot.covers(Slot::of(&namespace, name.as_bytes()))).take(24).collect();
    let writers = try_join_all(names.iter().map(|name| Writer::start(&cluster.caches[0], name))).await?;

    eventually("three hosts own the busy names", async || {
        let mut owners = try_join_all(names.iter().map(|name| cluster.owner_of(NAMESPACE, name))).await?;
        owners.sort_unstable();
        owners.dedup();
        Ok(owners.len() >= 3)
    })
    .await?;

    for (name, expected) in names.iter().zip(try_join_all(writers.into_iter().map(Writer::finish)).await?) {
        assert_eq!(numbers(&cluster.caches[0].read(name).await?), expected);
    }
    let first = &cluster.command(1, &["policy", "log"]).await?["decisions"][0];
    assert_eq!(first["action"]["split_shard"]["shard"], hot.shard.0.0);
    assert!(first["reason"].as_str().unwrap().contains("requests a second"), "{first}");
    Ok(())
}

#[tokio::test]
async fn busy_sessions_spread_when_the_router_follows_them() -> Result<()> {
    let cluster = Fixture::start(3).await?;
    let names: Vec<_> = (0..6).map(|number| format!("agent-{number}")).collect();
    let mut sessions = try_join_all(names.iter().map(|name| cluster.caches[0].open(name))).await?;
    let mut homes = vec![0; names.len()];

    eventually("no host has more than three", async || {
        for ((name, session), home) in names.iter().zip(&mut sessions).zip(&mut homes) {
            while let Err(error) = session.append(blocks(session.len()..session.len() + 1, 64)).await {
                assert!(matches!(error, Error::Moved(_)), "{error}");
                let node = cluster.caches[0].home(name).await?;
                *home = (0..3).find(|host| cluster.name(*host) == node.as_str()).unwrap();
                *session = cluster.caches[*home].open(name).await?;
            }
        }
        Ok((0..3).all(|host| homes.iter().filter(|home| **home == host).count() <= 3))
    })
    .await?;

    for (name, session) in names.iter().zip(&sessions) {
        assert_eq!(numbers(&cluster.caches[1].read(name).await?), Vec::from_iter(0..session.len()));
    }
    Ok(())
}

#[tokio::test]
async fn moves_that_the_router_undoes_are_noticed() -> Result<()> {
    let cluster = Fixture::start(2).await?;
    let names = ["a", "b", "c", "d"];
    let writers = try_join_all(names.iter().map(|name| Writer::start(&cluster.caches[0], name))).await?;

    eventually("a move was undone", async || Ok(cluster.clients[1].observe().await?.undone_moves > 0.5))
        .await?;

    for (name, expected) in names.iter().zip(try_join_all(writers.into_iter().map(Writer::finish)).await?) {
        assert_eq!(numbers(&cluster.caches[0].read(name).await?), expected);
    }
    Ok(())
}

#[tokio::test]
async fn a_policy_stays_off_when_the_coordinator_changes() -> Result<()> {
    let cluster = Fixture::start(4).await?;
    let first = cluster.clients[0].map().await?.members.remove(0).name;
    let coordinator = (0..4).find(|host| cluster.name(*host) == first.as_str()).unwrap();
    let other = (coordinator + 1) % 4;
    cluster.command(other, &["policy", "off", "shards"]).await?;

    cluster.kill(coordinator).await?;
    let listed = cluster.command(other, &["policy", "list"]).await?;
    let states =
        listed["policies"].as_array().unwrap().iter().map(|each| json!([each["name"], each["enabled"]]));
    assert_eq!(
        json!(Vec::from_iter(states)),
        json!([["memory", true], ["sessions", true], ["shards", false], ["weights", true]])
    );

    // The returned host coordinates again. It has had rounds enough once it has measured every node.
    cluster.restart(coordinator, true).await?;
    let rounds = tokio::time::Instant::now() + std::time::Duration::from_secs(4);
    eventually("every node reports", async || {
        Ok(cluster.clients[other].observe().await?.nodes.len() == 4 && tokio::time::Instant::now() > rounds)
    })
    .await?;
    assert_eq!(cluster.connect(coordinator).await?.status().await?.owned_shards, 0);
    cluster.command(other, &["policy", "on", "shards"]).await?;
    eventually("the host has shards again", async || is_even(&cluster).await).await
}

#[tokio::test]
async fn bad_proposals_fail_and_leave_every_shard_serving() -> Result<()> {
    let cluster = Fixture::start(4).await?;
    let map = cluster.clients[0].map().await?;
    let coordinator = map.members[0].name.as_str();
    let silent = (1..4).find(|host| cluster.name(*host) != coordinator).unwrap();
    let to = Name::new(&cluster.name(silent))?;
    let config = map.shards.iter().find(|config| map.owner_of(config.last).unwrap().name != to).unwrap();
    let (shard, nowhere) = (config.shard, Name::new("nowhere")?);
    cluster.pause(silent)?;

    let actions = [
        Action::MoveShard { shard, to },
        Action::MoveShard { shard, to: nowhere },
        Action::SplitShard { shard, parts: 3 },
        Action::SplitShard { shard, parts: 0 },
    ];
    let proposals = actions.map(|action| Proposal { action, reason: "a whim".into() });
    let decisions = cluster.clients[0].propose("whimsy", proposals.into()).await?;

    assert!(
        decisions.len() == 4 && decisions.iter().all(|decision| decision.error.is_some()),
        "{decisions:?}"
    );
    let after = cluster.clients[0].map().await?;
    assert_eq!(after.owner_of(config.last).map(|member| member.id), Some(config.owner));
    Ok(())
}

#[tokio::test]
async fn a_policy_cannot_split_shards_without_bound() -> Result<()> {
    let cluster = Fixture::start(1).await?;
    let client = &cluster.clients[0];

    let mut errors = Vec::new();
    for _ in 0..2 {
        let shards = client.map().await?.shards.into_iter().take(16);
        let splits = shards.map(|config| Action::SplitShard { shard: config.shard, parts: 8 });
        let proposals = splits.map(|action| Proposal { action, reason: "a whim".into() });
        let decisions = client.propose("whimsy", proposals.collect()).await?;
        errors.extend(decisions.into_iter().filter_map(|decision| decision.error));
    }

    let shards = client.map().await?.shards.len();
    assert!(shards <= 64 && errors.iter().any(|it| it.contains("at most 64")), "{shards} shards: {errors:?}");
    Ok(())
}
