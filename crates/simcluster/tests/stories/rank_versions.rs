//! Whatever happens between the ranks' calls, a request has one version of each block.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::{join_all, try_join_all};
use rand::{random_bool, random_range};
use tensorkeel_client::{Blocks, Cache, Error, Turn, draw_engine_name};
use tensorkeel_simcluster::{NAMESPACE, Shape, Sim, story};
use tokio::time::{Instant, sleep};

use crate::rank_outcomes::store;
use crate::ranks::{TIMEOUT, connect_as, engine, expect, keys, named, open, parts, request};

/// Each way in which a rank can ask for the four keys, which the session "chat" may have.
#[derive(Debug, Clone, Copy)]
enum Way {
    Turn,
    TurnStream,
    Keys,
    KeyStream,
    Handle,
    HandleStream,
    Read,
}

const WAYS: [Way; 7] =
    [Way::Turn, Way::TurnStream, Way::Keys, Way::KeyStream, Way::Handle, Way::HandleStream, Way::Read];

async fn find(cache: &Cache, way: Way) -> Result<Vec<Blocks>, Error> {
    let mut stream = match way {
        Way::Turn | Way::TurnStream => {
            return context(&cache.turn("chat").await?, matches!(way, Way::TurnStream)).await;
        }
        Way::Keys => return Ok(vec![cache.resolve(keys(0..4)).await?]),
        Way::Handle => return Ok(vec![cache.open("chat").await?.resolve().await?]),
        Way::Read => return Ok(vec![cache.read("chat").await?]),
        Way::KeyStream => cache.stream(keys(0..4), None)?,
        Way::HandleStream => cache.open("chat").await?.stream(4),
    };
    let mut batches = Vec::new();
    while let Some(batch) = stream.next().await? {
        batches.push(batch);
    }
    Ok(batches)
}

async fn context(turn: &Turn, is_streamed: bool) -> Result<Vec<Blocks>, Error> {
    if !is_streamed {
        return Ok(vec![turn.resolve(&keys(0..4)[..]).await?]);
    }
    let (mut stream, mut batches) = (turn.stream(keys(0..4)), Vec::new());
    while let Some(batch) = stream.next().await? {
        batches.push(batch);
    }
    Ok(batches)
}

/// The length of each part, which tells its version.
fn lens<'a>(views: impl IntoIterator<Item = &'a Blocks>) -> Vec<usize> {
    views.into_iter().flat_map(|view| view.iter().map(|block| block.data().len())).collect()
}

async fn all_find(engine: &[Cache], way: Way, expected: [usize; 4]) -> Result<()> {
    for found in try_join_all(request(engine).iter().map(|cache| find(cache, way))).await? {
        ensure!(lens(&found) == expected, "{way:?} gives {found:?}");
    }
    Ok(())
}

async fn begin(engine: &[Cache]) -> Result<Vec<Turn>> {
    Ok(try_join_all(request(engine).iter().map(|it| it.turn("chat"))).await?)
}

/// Gives the last two of the four keys other bytes.
async fn replace(engine: &[Cache], name: &str, len: usize) -> Result<()> {
    let handles = open(engine, name).await?;
    try_join_all(handles.iter().enumerate().map(|(rank, it)| it.replace_from(2, parts(rank, 2..4, len))))
        .await?;
    Ok(())
}

#[test]
fn late_ranks_get_what_the_first_has_got_as_far_as_that_is_still_there() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(1)).await;
        let others = engine(0).await?;
        for (way, is_held) in WAYS.into_iter().flat_map(|way| [(way, true), (way, false)]) {
            let engine = engine(0).await?;
            let ranks = request(&engine);
            store(&others, "chat", 2, 40).await?;
            replace(&others, "chat", 40).await?;
            let first = find(&ranks[0], way).await?;
            ensure!(lens(&first) == [40; 4]);
            let _first = is_held.then_some(first);
            replace(&others, "chat", 48).await?;
            sim.rest(1).await;
            for cache in &ranks[1..] {
                let found = find(cache, way).await?;
                let (last, kept) = (found.last().unwrap(), if is_held { 4 } else { 2 });
                ensure!(lens(&found) == vec![40; kept], "{way:?} gives {found:?}");
                ensure!((last.missed(), last.shed()) == (4 - kept as u32, false), "{way:?} gives {found:?}");
            }
            all_find(&engine, way, [40, 40, 48, 48]).await?;
            others[0].free("chat").await?;
        }
        Ok(())
    });
}

#[test]
fn a_request_gets_no_second_version_however_often_and_in_whatever_way_it_asks() {
    story(async || {
        let _sim = Sim::start(Shape::in_memory(1)).await;
        let (others, ranks) = (engine(0).await?, request(&engine(0).await?));
        store(&others, "chat", 4, 40).await?;
        ensure!(lens(&find(&ranks[0], Way::Keys).await?) == [40; 4]);
        ensure!(lens(&find(&ranks[1], Way::Keys).await?) == [40; 4]);
        replace(&others, "chat", 48).await?;
        // It asks again alone, and so gets nothing.
        ensure!(matches!(find(&ranks[1], Way::Keys).await, Err(Error::Unavailable(_))));
        for way in WAYS {
            for cache in [&ranks[0], &ranks[2]] {
                let found = find(cache, way).await?;
                ensure!(lens(&found).iter().all(|len| *len == 40), "{way:?} gives {found:?}");
                ensure!(lens(&found).len() >= 2, "{way:?} gives {found:?}");
            }
        }
        Ok(())
    });
}

#[test]
fn a_rank_that_is_many_requests_ahead_mixes_none_of_them() {
    story(async || {
        let _sim = Sim::start(Shape::in_memory(1)).await;
        let (others, engine) = (engine(0).await?, engine(0).await?);
        store(&others, "chat", 2, 40).await?;
        let mut requests = Vec::new();
        for (len, way) in (40..110).zip(WAYS.into_iter().cycle()) {
            replace(&others, "chat", len).await?;
            let ranks = request(&engine);
            requests.push((find(&ranks[0], way).await?, ranks, way, len));
        }
        for (_held, ranks, way, len) in requests.iter().rev() {
            for cache in &ranks[1..] {
                ensure!(lens(&find(cache, *way).await?) == [40, 40, *len, *len], "{way:?}");
            }
        }
        Ok(())
    });
}

#[test]
fn a_restart_between_the_ranks_calls_fails_that_request_and_costs_the_next_nothing() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(3)).await;
        let others = engine(1).await?;
        for (way, seconds) in WAYS.into_iter().zip([0, 20].into_iter().cycle()) {
            let engine = engine(0).await?;
            let ranks = request(&engine);
            store(&others, "chat", 4, 40).await?;
            let first = find(&ranks[0], way).await?;
            sim.restart(0);
            sim.ready().await?;
            others[0].free("chat").await?;
            store(&others, "chat", 4, 48).await?;
            sim.rest(seconds).await;

            let late = join_all(ranks[1..].iter().map(|cache| find(cache, way))).await;
            ensure!(late.iter().all(|it| matches!(it, Err(Error::Unavailable(_)))), "{way:?} gives {late:?}");
            ensure!(lens(&first) == [40; 4] && lens(&find(&ranks[0], way).await?).is_empty());
            all_find(&engine, way, [48; 4]).await?;
            others[0].free("chat").await?;
        }
        Ok(())
    });
}

#[test]
fn erratic_ranks_never_mix_versions() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(3)).await;
        let (writers, engine) = ([engine(0).await?, engine(1).await?], engine(0).await?);
        let (is_over, shared) = (Cell::new(false), Cell::new(0));
        let lag = || {
            sleep(Duration::from_micros(random_range(0..if random_bool(0.02) { 4_000_000 } else { 9000 })))
        };
        let disturb = async {
            for len in (40..).take_while(|_| !is_over.get()) {
                let (writers, name) = (&writers[random_range(0..2)], ["chat", "other"][random_range(0..2)]);
                drop(writers[0].free(name).await);
                drop(store(writers, name, 4, len).await);
                if random_bool(0.004) {
                    sim.restart(0);
                    sim.ready().await?;
                }
                sleep(Duration::from_millis(random_range(0..60))).await;
            }
            Ok::<_, anyhow::Error>(())
        };
        let serve = async || {
            for _ in 0..12 {
                let (ways, seen) =
                    ([0; 3].map(|_| WAYS[random_range(0..WAYS.len())]), RefCell::new(Vec::new()));
                let ask = async |(rank, cache): (usize, Cache)| {
                    for way in ways.into_iter().cycle().take(4).filter(|_| random_bool(0.9)) {
                        lag().await;
                        let found = lens(&find(&cache, way).await.unwrap_or_default());
                        shared.update(|shared| shared + usize::from(rank > 0 && !found.is_empty()));
                        seen.borrow_mut().extend(found.into_iter().enumerate());
                    }
                };
                join_all(request(&engine).into_iter().enumerate().map(ask)).await;
                let (seen, mut first) = (seen.take(), BTreeMap::new());
                ensure!(
                    seen.iter().all(|(at, len)| first.entry(at).or_insert(len) == &len),
                    "{ways:?}: {seen:?}"
                );
            }
            Ok(())
        };
        let serve_all = async {
            let outcome = try_join_all([serve(), serve(), serve()]).await;
            is_over.set(true);
            outcome
        };
        tokio::try_join!(disturb, serve_all)?;
        ensure!(shared.get() >= 20, "only {} lookups were passed on", shared.get());
        Ok(())
    });
}

#[test]
fn ranks_do_not_wait_for_what_the_first_will_not_look_for() {
    story(async || {
        let _sim = Sim::start(Shape::in_memory(1)).await;
        let (mut ranks, began) = (request(&engine(0).await?), Instant::now());
        let reads = join_all(ranks.iter().rev().map(|cache| cache.read("none"))).await;
        ensure!(reads.iter().all(|it| matches!(it, Err(Error::Miss(_)))), "{reads:?}");

        let first = ranks.remove(0);
        let leave = async {
            sleep(TIMEOUT / 10).await;
            drop(first);
        };
        let (waiting, ()) = tokio::join!(find(&ranks[0], Way::Keys), leave);
        let later = find(&ranks[1], Way::KeyStream).await;
        ensure!([waiting, later].iter().all(|it| matches!(it, Err(Error::Unavailable(_)))));
        ensure!(began.elapsed() < TIMEOUT / 2, "they have waited for their timeout");
        Ok(())
    });
}

#[test]
fn a_lookup_that_cannot_be_exact_is_refused() {
    story(async || {
        let _sim = Sim::start(Shape::in_memory(1)).await;
        let says =
            |error: Option<Error>, word| matches!(error, Some(Error::Invalid(it)) if it.contains(word));
        let ranks = engine(0).await?;
        store(&ranks, "chat", 4, 40).await?;
        for way in WAYS {
            for cache in &ranks {
                ensure!(says(find(cache, way).await.err(), "for_request"), "{way:?}");
            }
        }
        let drawn = draw_engine_name();
        for name in ["", "engine", &drawn[..drawn.len() - 1], "engine-0000000000000001-00000000"] {
            ensure!(says(ranks[0].for_rank_of(name, 0, 2).err(), "draw_engine_name"));
        }

        let versions =
            Vec::from_iter(find(&request(&ranks)[0], Way::Read).await?[0].iter().map(|it| it.version()));
        ensure!(ranks[3].resolve_exact(keys(0..4), &versions).await?.len() == 4);
        ensure!(ranks[2].stream(keys(0..4), Some(&versions))?.next().await?.is_some_and(|it| it.len() == 4));

        let twice = async |rank: usize| find(&ranks[rank].for_request("twice")?, Way::Keys).await;
        ensure!(lens(&twice(0).await?) == [40; 4] && lens(&twice(1).await?) == [40; 4]);
        ensure!(says(twice(1).await.err(), "one name"));
        twice(0).await?;
        ensure!(says(twice(2).await.err(), "one name"));
        Ok(())
    });
}

#[test]
fn replicas_and_ranks_without_a_handle_follow_the_first_ranks_turn() {
    story(async || {
        let _sim = Sim::start(Shape::in_memory(1)).await;
        let (others, name) = (engine(0).await?, draw_engine_name());
        let mut workers = named(&name, 0).await?;
        for rank in [0, 0, 3] {
            workers.push(connect_as(&name, 0, rank).await?.for_replica());
        }
        let workers = request(&workers);
        store(&others, "chat", 4, 40).await?;
        store(&others, "other", 4, 48).await?;
        let follow = try_join_all(workers[1..].iter().map(|cache| find(cache, Way::KeyStream)));
        let (followers, first) = tokio::try_join!(follow, find(&workers[0], Way::TurnStream))?;
        ensure!(followers.iter().chain([&first]).all(|it| lens(it) == [40; 4]), "{followers:?}");
        Ok(())
    });
}

#[test]
fn turns_find_what_others_have_stored_while_earlier_views_are_held() {
    story(async || {
        let _sim = Sim::start(Shape::in_memory(1)).await;
        let (others, ranks) = (engine(0).await?, engine(0).await?);
        store(&others, "chat", 4, 40).await?;
        // The others never make this one.
        ranks[0].open("chat").await?;
        open(&others, "chat").await?;
        let (mut held, mut last) = (Vec::new(), 40);
        for len in [48, 64, 80] {
            let turns = begin(&ranks).await?;
            for turn in &turns {
                ensure!(lens(&*held.push_mut(context(turn, false).await?)) == [40, 40, last, last]);
            }
            try_join_all(turns.iter().enumerate().map(|(rank, it)| it.append(2, parts(rank, 2..4, len))))
                .await?;
            all_find(&ranks, Way::TurnStream, [40, 40, len, len]).await?;
            last = len + 8;
            replace(&others, "chat", last).await?;
        }
        Ok(())
    });
}

#[test]
fn two_sessions_give_ranks_their_own_versions_of_a_key() {
    story(async || {
        let _sim = Sim::start(Shape::in_memory(1)).await;
        let (ranks, mut held) = (engine(0).await?, Vec::new());
        store(&ranks, "40", 4, 40).await?;
        store(&ranks, "48", 4, 48).await?;
        for (rank, len) in [(0, 40), (0, 48), (1, 48), (1, 40)] {
            let name = len.to_string();
            let found = context(&ranks[rank].for_request(&name)?.turn(&name).await?, false).await?;
            ensure!(lens(&*held.push_mut(found)) == [len; 4]);
        }
        Ok(())
    });
}

#[test]
fn keys_find_what_a_read_has_fetched_once_its_home_is_dead() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(4).arg("--spare-copies=never")).await;
        let ranks = engine(0).await?;
        store(&engine(1).await?, "chat", 4, 40).await?;
        ensure!(sim.client(0).cache(NAMESPACE)?.read("chat").await?.len() == 4);
        sim.kill(1);
        sim.rest(2).await;
        all_find(&ranks, Way::Keys, [40; 4]).await
    });
}

#[test]
fn ranks_that_resolve_a_sessions_lost_blocks_one_after_the_other_can_append() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(4).arg("--spare-copies=never")).await;
        store(&engine(0).await?, "chat", 4, 40).await?;
        let third = engine(2).await?;
        try_join_all(third.iter().enumerate().map(|(rank, it)| it.put(parts(rank, 0..4, 40)))).await?;
        sim.restart(0);
        sim.ready().await?;
        sim.rest(2).await;

        let here = engine(1).await?;
        let turns = begin(&here).await?;
        for turn in &turns {
            ensure!(turn.resolve(&keys(0..6)[..]).await?.len() == 4);
        }
        try_join_all(turns.iter().enumerate().map(|(rank, it)| it.append(4, parts(rank, 4..6, 40)))).await?;
        expect(&here, "chat", 0..6, 40).await
    });
}

#[test]
fn what_a_stream_has_found_by_keys_joins_the_session() {
    story(async || {
        let _sim = Sim::start(Shape::in_memory(3)).await;
        let (others, ranks) = (engine(1).await?, engine(0).await?);
        store(&ranks, "chat", 1, 40).await?;
        for at in 1..4 {
            try_join_all(others.iter().enumerate().map(|(rank, it)| it.put(parts(rank, at..at + 1, 40))))
                .await?;
        }
        let turns = begin(&ranks).await?;
        for found in try_join_all(turns.iter().map(|turn| context(turn, true))).await? {
            ensure!(found.len() > 1 && lens(&found) == [40; 4], "{found:?}");
        }
        try_join_all(turns.iter().enumerate().map(|(rank, it)| it.append(4, parts(rank, 4..5, 40)))).await?;
        expect(&ranks, "chat", 0..5, 40).await
    });
}
