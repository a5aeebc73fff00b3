//! Several writers publish one version.

use std::time::Duration;

use anyhow::Result;
use futures::future::{join_all, try_join_all};
use tensorkeel_client::{Error, Name, PublishOptions, Published, Source, Writer};
use tensorkeel_simcluster::{Shape, Sim, story};

/// Each writer has a shard of its own, one with the same bytes as the others', and one that all have.
async fn write(
    sim: &Sim,
    host: usize,
    (index, count): (u32, u32),
    attempt: &str,
    config: &str,
) -> Result<Published, Error> {
    let shards = [
        (format!("own-{index}"), format!("{attempt} {index}")),
        (format!("twin-{index}"), "twin".into()),
        ("config".into(), config.into()),
    ];
    let source = Source::Buffers(shards.map(|(name, text)| (name, text.into())).into());
    let writer = Writer { index, count, attempt: Name::new(attempt)? };
    sim.client(host)
        .with_timeout(Duration::from_secs(20))
        .publish_as(PublishOptions { writer: Some(writer), base: None }, "model", "1", source, |_| {})
        .await
}

async fn assert_whole(sim: &Sim, host: usize, count: u32, attempt: &str) -> Result<()> {
    let weights = sim.eventually(async || Ok(sim.client(host).weights("model", "1").await?)).await?;
    assert_eq!(weights.names().count() as u32, 2 * count + 1);
    for index in 0..count {
        assert!(*weights.shard(&format!("own-{index}")).await? == *format!("{attempt} {index}").as_bytes());
    }
    Ok(())
}

#[test]
fn many_writers_on_one_node_save_each_blob_once_and_one_can_repeat_its_call_alone() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(3)).await;

        try_join_all((0..20).map(|index| write(&sim, 0, (index, 20), "a", "{}"))).await?;

        assert_whole(&sim, 1, 20, "a").await?;
        let groups = sim.client(0).locate("model", "1").await?.placement_groups;
        assert_eq!(groups.iter().map(|it| it.blobs.len()).sum::<usize>(), 22);
        sim.rest(30).await;
        for host in 0..3 {
            assert_eq!(write(&sim, host, (7, 20), "a", "{}").await?.sent_bytes, 0);
        }
        assert!(matches!(write(&sim, 0, (7, 20), "b", "{}").await, Err(Error::Conflict(_))));
        Ok(())
    });
}

#[test]
fn no_host_takes_the_second_copies_of_all_writers() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(10)).await;

        try_join_all((0..10).map(|index| write(&sim, index as usize, (index, 10), "a", "{}"))).await?;

        let located = sim.client(0).locate("model", "1").await?;
        for key in located.holders() {
            assert!(located.placement_groups.iter().any(|it| it.holders.iter().all(|id| id.key != key)));
        }
        Ok(())
    });
}

#[test]
fn parts_of_different_attempts_never_make_a_version() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(3)).await;
        let halves = join_all([write(&sim, 0, (0, 2), "a", "{}"), write(&sim, 1, (1, 2), "b", "{}")]).await;
        assert!(halves.iter().all(|it| matches!(it, Err(Error::Unconfirmed(_)))));
        assert!(sim.client(2).models().await?.is_empty());

        let successors = try_join_all((0..2).map(|index| write(&sim, 2, (index, 2), "b", "{}")));
        let (left_over, successors) = futures::join!(write(&sim, 0, (0, 2), "a", "{}"), successors);

        assert!(matches!(left_over, Err(Error::Conflict(_))) && successors.is_ok());
        assert_whole(&sim, 0, 2, "b").await
    });
}

#[test]
fn writers_that_differ_in_a_shard_are_all_refused() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(3)).await;

        let outcomes =
            join_all([write(&sim, 0, (0, 2), "a", "one"), write(&sim, 1, (1, 2), "a", "other")]).await;

        assert!(outcomes.iter().all(|it| matches!(it, Err(Error::Conflict(why)) if why.contains("config"))));
        assert!(sim.client(2).models().await?.is_empty());
        Ok(())
    });
}

#[test]
fn a_version_is_whole_or_invisible_whenever_a_host_dies_and_repeats_finish_it() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(4)).await;
        let victim = rand::random_range(0..4);
        let survivor = (victim + 1) % 4;
        let death = async {
            tokio::time::sleep(Duration::from_millis(rand::random_range(0..40))).await;
            sim.kill(victim);
        };
        let writes = join_all((0..3).map(|host| write(&sim, host, (host as u32, 3), "a", "{}")));
        let (outcomes, ()) = futures::join!(writes, death);

        match sim.client(survivor).locate("model", "1").await {
            Err(Error::Miss(_)) => assert!(victim < 3 && outcomes.iter().all(Result::is_err)),
            _ => assert_whole(&sim, survivor, 3, "a").await?,
        }
        let failed = (0..3).filter(|&index| outcomes[index as usize].is_err());
        try_join_all(failed.map(|index| write(&sim, survivor, (index, 3), "a", "{}"))).await?;
        assert_whole(&sim, survivor, 3, "a").await
    });
}

#[test]
fn a_node_is_sent_the_manifest_once_for_all_its_writers() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(3)).await;
        let (count, shards, name_bytes) = (48, 500, 100);
        let write = async |index: u32| {
            let own =
                (0..shards).filter(|_| index == 0).map(|it| (format!("{it:0name_bytes$}"), "same".into()));
            let writer = Some(Writer { index, count, attempt: Name::new("a")? });
            let client = sim.client(index as usize % 3).with_timeout(Duration::from_secs(20));
            let options = PublishOptions { writer, base: None };
            client.publish_as(options, "model", "1", Source::Buffers(own.collect()), |_| {}).await
        };

        let manifest_bytes = try_join_all((0..count).map(write)).await?[0].upload.manifest.len;

        assert!(crate::deltas::sent_bytes(&sim, &[0, 1, 2]).await? < 12 * manifest_bytes);
        Ok(())
    });
}

#[test]
fn of_two_attempts_that_race_one_succeeds_and_the_other_is_refused() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(4)).await;
        (0..4).for_each(|host| sim.delay_etcd(host, Duration::from_millis(20 * host as u64)));
        let attempt = async |name, first: usize| {
            join_all((0..2).map(|index| write(&sim, first + 2 * index as usize, (index, 2), name, "{}")))
                .await
        };

        let (a, b) = futures::join!(attempt("a", 0), attempt("b", 1));

        let (name, winners, losers) = if a[0].is_ok() { ("a", a, b) } else { ("b", b, a) };
        assert!(winners.iter().all(Result::is_ok), "{winners:?}");
        assert!(losers.iter().all(|it| matches!(it, Err(Error::Conflict(_)))), "{losers:?}");
        assert_whole(&sim, 0, 2, name).await
    });
}
