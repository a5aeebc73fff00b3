//! Shards that answer late or never, and more calls than starved nodes can finish.

use std::time::Duration;

use anyhow::Result;
use futures::FutureExt;
use futures::future::join_all;
use tensorkeel_core::{Error, Key, KeyId, Namespace};
use tensorkeel_simcluster::{LinkFault, Shape, Sim, block, blocks, key, story, story_with_seeds};
use tokio::time::{Instant, sleep};

const MS: Duration = Duration::from_millis(1);

fn keys(numbers: std::ops::Range<u64>) -> Vec<Key> {
    numbers.map(key).collect()
}

/// The first number from `from` on whose key lies in a shard that `host` owns.
pub(crate) async fn number_owned_by(sim: &Sim, host: usize, from: u64) -> Result<u64> {
    let (map, namespace): (_, Namespace) = (sim.client(0).map().await?, sim.cache(0).namespace().clone());
    let owner = |number| map.owner_of(KeyId::of(&namespace, key(number).as_bytes()).slot());
    Ok((from..).find(|it| owner(*it).is_some_and(|owner| owner.name.as_str() == sim.name(host))).unwrap())
}

/// A put's second key. Only its owner, which is host 2, has its hint, and each backup denies it at once.
async fn hinted_key(sim: &Sim) -> Result<[Key; 1]> {
    let number = number_owned_by(sim, 2, 1000).await?;
    sim.cache(0).put(blocks(number - 1..number + 1)).await?;
    sim.rest(2).await;
    Ok([key(number)])
}

#[test]
fn a_key_whose_shard_answers_late_is_found() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(5).arg("--lease=10s")).await;
        let (keys, cache) = (hinted_key(&sim).await?, sim.cache(1));

        sim.pause(2);
        let resume = async {
            sleep(700 * MS).await;
            sim.resume(2);
        };

        assert_eq!(tokio::join!(cache.resolve(&keys), resume).0?.len(), 1);
        Ok(())
    });
}

#[test]
fn a_key_behind_a_very_slow_link_is_found() {
    story_with_seeds(10, async || {
        let sim = Sim::start(Shape::in_memory(5).arg("--lease=10s")).await;
        let first = number_owned_by(&sim, 2, 0).await?;
        sim.cache(0).put(blocks(first..first + 4)).await?;
        sim.rest(2).await;

        // Only an owner has the hints of a put's later keys, and every backup denies them at once.
        let alone = number_owned_by(&sim, 2, 1000).await?;
        sim.cache(0).put(blocks(alone - 1..alone + 1)).await?;
        sim.rest(2).await;
        sim.harm_links(&[2], &[1], LinkFault::Slow(300 * MS));

        assert_eq!(sim.cache(1).resolve(&keys(first..first + 4)).await?.len(), 4);
        assert_eq!(sim.cache(1).resolve(&[key(alone)]).await?.len(), 1);
        Ok(())
    });
}

/// The link keeps changing between its own way and a relay, which can hold a request up for seconds.
#[test]
fn a_key_behind_a_very_slow_link_is_never_absent() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(5).arg("--lease=10s")).await;
        let keys = hinted_key(&sim).await?;

        sim.harm_links(&[2], &[1], LinkFault::Slow(300 * MS));

        let found = sim.cache(1).resolve(&keys).await?;
        assert!(found.len() == 1 || found.shed());
        Ok(())
    });
}

#[test]
fn a_key_whose_shard_is_silent_is_absent_and_can_be_put() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(5).arg("--lease=60s")).await;
        let (silent, absent) = (number_owned_by(&sim, 2, 0).await?, number_owned_by(&sim, 1, 0).await?);
        sim.pause(2);

        for number in [silent, absent] {
            let found = sim.cache(0).resolve(&[key(number)]).await?;
            assert_eq!((found.missed(), found.shed()), (1, false));
            sim.cache(0).put(blocks(number..number + 1)).await?;
            assert_eq!(sim.cache(0).resolve(&[key(number)]).await?.len(), 1);
        }
        Ok(())
    });
}

#[test]
fn a_put_stores_its_own_version_while_the_winner_s_shard_is_silent_and_takes_nothing_from_that() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(6).arg("--chunk-size=8KiB").arg("--lease=60s")).await;
        let first = number_owned_by(&sim, 2, 0).await?;
        let second_chunk = KeyId::of(sim.cache(0).namespace(), key(first + 64).as_bytes());
        let map = sim.client(0).map().await?;
        assert_ne!(map.owner_of(second_chunk.slot()).unwrap().name.as_str(), sim.name(2));
        let sized = |len| Vec::from_iter((first..first + 80).map(|number| block(number, len)));
        let winners = sim.cache(0).put(sized(127)).await?;
        let _view = sim.cache(1).resolve(&keys(first..first + 4)).await?;
        sim.cache(1).put_after(Some(key(first + 3)), blocks(900..901)).await?;

        sim.pause(2);
        let second = sim.cache(1).put(sized(128)).await?;
        sim.resume(2);

        assert!(second[..64] == winners[..64] && second[64..] != winners[64..]);
        sim.rest(6).await;
        for versions in [second, winners] {
            let served = sim.cache(3).resolve_exact(&keys(first..first + 80), &versions).await?;
            assert_eq!(Vec::from_iter(served.iter().map(|block| block.version())), versions);
        }
        Ok(())
    });
}

async fn starved_cluster() -> Sim {
    let sim = Sim::start(Shape::in_memory(4)).await;
    (0..4).for_each(|host| sim.starve(host, 100 * MS));
    // Simulated work takes no time, so the links stand in for the queues in which each message would wait.
    sim.harm_links(&[0, 1, 2, 3], &[0, 1, 2, 3], LinkFault::Slow(25 * MS));
    sim
}

#[test]
fn a_burst_on_starved_nodes_is_served_whole() {
    story(async || {
        let sim = starved_cluster().await;
        let cache = sim.cache(0);
        let put = async |number: u64| {
            sleep(MS * number as u32).await;
            cache.put(vec![block(number, 64)]).await
        };

        join_all((0..1000).map(put)).await.into_iter().try_for_each(|outcome| outcome.map(drop))?;
        Ok(())
    });
}

#[test]
fn lasting_overload_sheds_whole_calls_and_says_so_until_it_ends() {
    story(async || {
        let sim = starved_cluster().await;
        let cache = sim.cache(0);
        cache.put(vec![block(0, 64)]).await?;
        let open = async |number: u32| {
            sleep(MS * 2 * number).await;
            cache.open(&format!("agent-{number}")).await
        };
        let resolve = async |number: u64| {
            sleep(MS * (4000 + 10 * number as u32)).await;
            cache.resolve(&[key(0), key(number)]).await
        };

        let (opens, resolves) = tokio::join!(join_all((0..3000).map(open)), join_all((1..100).map(resolve)));
        (0..4).for_each(|host| sim.starve(host, Duration::ZERO));
        sim.heal();
        sim.rest(2).await;

        let resolves = Result::<Vec<_>, _>::from_iter(resolves)?;
        assert!(resolves.iter().all(|found| found.len() == 1) && resolves.iter().any(|found| found.shed()));
        assert!(opens.iter().any(Result::is_ok) && opens.iter().any(Result::is_err));
        for (number, outcome) in opens.iter().enumerate() {
            let home = cache.home(&format!("agent-{number}")).await;
            match outcome {
                Ok(_) => drop(home?),
                Err(error) => {
                    assert!(error.is_shed() && matches!(home, Err(Error::Miss(_))), "{error} {home:?}");
                    cache.open(&format!("agent-{number}")).await?;
                }
            }
        }
        Ok(())
    });
}

#[test]
fn conversations_that_far_outrun_the_links_are_shed_and_never_refused_as_full() {
    const BLOCK_BYTES: usize = 32 << 10;
    story(async || {
        let shape = Shape { memory_bytes: 6 << 20, ..Shape::in_memory(5) }.arg("--link-rate=1MB");
        let (sim, began) = (Sim::start(shape).await, Instant::now());
        // A put keeps its share of memory through its round trips.
        sim.harm_links(&[0, 1, 2, 3, 4], &[0, 1, 2, 3, 4], LinkFault::Slow(60 * MS));
        let converse = async |conversation: u64| {
            let (first, mut shed_calls) = (conversation * 100, 0);
            for len in (20..40).step_by(2).take_while(|_| began.elapsed() < 15_000 * MS) {
                let cache = sim.cache((conversation + len) as usize % 5).with_timeout(8000 * MS);
                let found = cache.resolve(&keys(first..first + len)).await?;
                let (rest, is_shed) = (first + u64::from(found.len())..first + len, found.shed());
                sleep(100 * MS).await;
                drop(found);
                let outcome = match is_shed {
                    true => Err(Error::shed()),
                    false => cache.put(rest.map(|number| block(number, BLOCK_BYTES)).collect()).await,
                };
                match outcome {
                    Err(error) if error.is_shed() => shed_calls += 1,
                    outcome => drop(outcome?),
                }
            }
            Ok::<_, Error>(shed_calls)
        };

        let shed_calls: u32 = join_all((0..300).map(converse)).await.into_iter().sum::<Result<_, _>>()?;

        assert!(shed_calls > 0);
        Ok(())
    });
}

/// How many turns are shed, of those that so many agents take one after another for `seconds`.
async fn shed_turns(agents: u64, seconds: u32) -> Result<u32> {
    let (sim, began) = (starved_cluster().await, Instant::now());
    let agent = async |number: u64| {
        let mut shed = 0;
        loop {
            let turn = async {
                let turn = sim.cache(0).turn(&format!("agent-{number}")).await?;
                turn.append(0, vec![block(number, 64)]).await
            };
            match turn.await {
                Err(error) if error.is_shed() => shed += sleep(100 * MS).map(|()| 1).await,
                outcome => drop(outcome?),
            }
            if began.elapsed() >= 1000 * MS * seconds {
                return anyhow::Ok(shed);
            }
        }
    };
    join_all((0..agents).map(agent)).await.into_iter().sum()
}

#[test]
fn turns_are_shed_although_all_sessions_are_waiting_at_once_but_not_in_a_burst_or_if_few() {
    story(async || shed_turns(200, 6).await.map(|shed| assert!(shed > 0)));
    story(async || shed_turns(200, 0).await.map(|shed| assert_eq!(shed, 0)));
    story(async || shed_turns(40, 6).await.map(|shed| assert_eq!(shed, 0)));
}
