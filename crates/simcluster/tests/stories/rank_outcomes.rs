//! Ranks that make the same calls get the same outcomes, however far apart they make them.

use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::{join_all, try_join_all};
use tensorkeel_client::{Blocks, Cache, Error, Turn, Version, draw_engine_name};
use tensorkeel_simcluster::{LinkFault, Shape, Sim, story};
use tensorkeel_simkernel::Host;
use tokio::time::{sleep, timeout};

use crate::ranks::{
    SIZES, TIMEOUT, all_stored, append, connect_as, contents, engine, expect, keys, open, parts, request,
};

fn versions(view: &Blocks) -> Vec<Version> {
    view.iter().map(|block| block.version()).collect()
}

async fn append_all(turns: &[Turn], at: u32, len: usize) -> Result<Vec<Vec<Version>>, Error> {
    let numbers = u64::from(at)..u64::from(at) + 1;
    try_join_all(turns.iter().enumerate().map(|(rank, it)| it.append(at, parts(rank, numbers.clone(), len))))
        .await
}

#[test]
fn a_late_rank_gets_the_versions_that_the_first_has_got() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(3)).await;
        let (there, here) = (engine(0).await?, engine(1).await?);
        for (at, is_streamed) in [(0, false), (100, true)] {
            all_stored(append(&open(&there, &format!("far-{at}")).await?, at..at + 8, 40).await)?;
            all_stored(append(&open(&here, &format!("near-{at}")).await?, at..at + 4, 48).await)?;
            sim.rest(1).await;
            let mut found = Vec::new();
            for cache in &request(&here) {
                let (mut stream, own) = (cache.stream(keys(at..at + 8), None)?, found.push_mut(Vec::new()));
                while is_streamed && let Some(batch) = stream.next().await? {
                    own.extend(versions(&batch));
                }
                if !is_streamed {
                    own.extend(versions(&cache.resolve(keys(at..at + 8)).await?));
                }
            }
            ensure!(found.iter().all(|it| it.len() == 8 && *it == found[0]), "{found:?}");
        }
        Ok(())
    });
}

#[test]
fn a_late_ranks_stream_follows_the_first_through_several_sessions() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(3)).await;
        let (there, here) = (engine(0).await?, engine(1).await?);
        for at in (0..800).step_by(100) {
            all_stored(append(&open(&there, &format!("far-{at}")).await?, at..at + 11, 40).await)?;
            all_stored(append(&open(&here, &format!("near-{at}")).await?, at..at + 8, 48).await)?;
            try_join_all(here.iter().enumerate().map(|(rank, it)| it.put(parts(rank, at..at + 4, 56))))
                .await?;
            sim.rest(1).await;
            let mut found = Vec::new();
            for cache in &request(&here) {
                let (mut stream, own) = (cache.stream(keys(at..at + 11), None)?, found.push_mut(Vec::new()));
                while let Some(batch) = stream.next().await? {
                    own.extend(versions(&batch));
                }
            }
            ensure!(found.iter().all(|it| it.len() == 11 && *it == found[0]), "{found:?}");
        }
        Ok(())
    });
}

pub(crate) async fn store(engine: &[Cache], name: &str, blocks: u64, len: usize) -> Result<()> {
    all_stored(append(&open(engine, name).await?, 0..blocks, len).await)
}

#[test]
fn a_turn_that_has_fallen_back_keeps_to_the_first_ranks_versions() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(3)).await;
        let ranks = Vec::from_iter(request(&engine(0).await?).iter().map(|it| it.with_timeout(5 * TIMEOUT)));
        try_join_all(ranks.iter().enumerate().map(|(rank, it)| it.put(parts(rank, 0..8, 40)))).await?;
        store(&ranks, "agent", 8, 48).await?;
        sim.etcd().pause();
        sim.partition(&[0], &[1, 2]);
        let turn = ranks[1].turn("agent").await?;
        ensure!(turn.fell_back() && contents(&ranks[0].resolve(keys(0..8)).await?) == parts(0, 0..8, 40));
        ensure!(contents(&turn.resolve(&keys(0..8)[..]).await?) == parts(1, 0..8, 40));
        Ok(())
    });
}

#[test]
fn a_search_does_not_end_at_another_requests_timeout() {
    story(async || {
        let sim =
            Sim::start(Shape::in_memory(3).arg("--link-rate=2000000").arg("--spare-copies=never")).await;
        let writers = engine(0).await?;
        for (at, is_one_engine) in [(0, false), (100, true)] {
            let put = |(rank, cache)| Cache::put(cache, parts(rank, at..at + 24, SIZES[1]));
            try_join_all(writers.iter().enumerate().map(put)).await?;
            sim.rest(1).await;
            let (one, other) = (engine(1).await?, engine(1).await?);
            let (hasty, patient) = (request(&one), request(if is_one_engine { &one } else { &other }));
            let both = async |(hasty, patient): (&Cache, &Cache)| {
                let (hasty, patient) = (hasty.with_timeout(TIMEOUT / 20), patient.with_timeout(15 * TIMEOUT));
                tokio::join!(hasty.resolve(keys(at..at + 24)), patient.resolve(keys(at..at + 24))).1
            };
            let views = try_join_all(hasty.iter().zip(&patient).take(3).map(both)).await?;
            ensure!(views.iter().all(|it| it.len() == 24), "{views:?}");
        }
        Ok(())
    });
}

#[test]
fn ranks_that_fork_and_begin_a_turn_one_after_the_other_get_one_handle() {
    story(async || {
        let _sim = Sim::start(Shape::in_memory(3)).await;
        let (engine, mut turns) = (engine(0).await?, Vec::new());
        all_stored(append(&open(&engine, "prompt").await?, 0..1, 40).await)?;
        for cache in &engine {
            cache.fork("prompt", "child", None).await?;
            turns.push(cache.turn("child").await?);
        }
        append_all(&turns, 1, 40).await?;
        expect(&engine, "child", 0..2, 40).await
    });
}

#[test]
fn an_open_that_is_refused_to_one_rank_is_refused_to_all() {
    story(async || {
        let _sim = Sim::start(Shape::in_memory(3)).await;
        let engine = engine(0).await?;
        let refusal = engine[2].fork("prompt", "child", None).await.unwrap_err();
        all_stored(append(&open(&engine, "prompt").await?, 0..1, 40).await)?;
        for rank in [0, 1, 3] {
            ensure!(engine[rank].fork("prompt", "child", None).await.err() == Some(refusal.clone()));
        }
        let handles = try_join_all(engine.iter().map(|it| it.fork("prompt", "child", None))).await?;
        all_stored(append(&handles, 1..2, 40).await)
    });
}

#[test]
fn ranks_stay_in_step_after_one_has_repeated_a_failed_open() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(3)).await;
        let engine = engine(0).await?;
        sim.etcd().pause();
        sim.partition(&[0], &[1, 2]);
        ensure!(engine[0].open("agent").await.is_err());
        sim.rest(1).await;
        sim.heal();
        sim.etcd().resume();
        sim.rest(5).await;
        for cache in &engine {
            cache.open("agent").await?;
        }
        let mut handles = Vec::new();
        for cache in engine.iter().rev() {
            handles.insert(0, cache.open("agent").await?);
        }
        all_stored(append(&handles, 0..1, 40).await)
    });
}

#[test]
fn ranks_fall_back_together() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(3)).await;
        let engine = Vec::from_iter(engine(0).await?.iter().map(|it| it.with_timeout(5 * TIMEOUT)));
        sim.etcd().pause();
        sim.partition(&[0], &[1, 2]);
        let mut turns = vec![engine[0].turn("agent").await?];
        sim.heal();
        sim.etcd().resume();
        sim.rest(5).await;
        for cache in &engine[1..] {
            turns.push(cache.turn("agent").await?);
        }
        ensure!(turns.iter().all(Turn::fell_back), "{turns:?}");
        ensure!(append_all(&turns, 0, 40).await?.iter().all(|it| it.len() == 1));

        let turns = try_join_all(engine.iter().map(|it| it.turn("agent"))).await?;
        ensure!(!turns.iter().any(Turn::fell_back));
        sim.etcd().pause();
        sim.partition(&[0], &[1, 2]);
        let append = |rank: usize| turns[rank].append(0, parts(rank, 1..2, 40));
        // These have sent their parts, and get no processor until the shard answers again.
        let mut others = Box::pin(try_join_all((1..4).map(append)));
        ensure!(timeout(Duration::from_millis(10), &mut others).await.is_err());
        let others = async {
            sim.rest(2).await;
            sim.heal();
            sim.etcd().resume();
            sim.rest(4).await;
            others.await
        };
        tokio::try_join!(append(0), others)?;
        ensure!(turns.iter().all(Turn::fell_back), "{turns:?}");
        Ok(())
    });
}

#[test]
fn ranks_that_have_fallen_back_get_one_answer_to_a_put() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(3)).await;
        let engine = Vec::from_iter(engine(0).await?.iter().map(|it| it.with_timeout(10 * TIMEOUT)));
        sim.etcd().pause();
        sim.partition(&[0], &[1, 2]);
        let turns = try_join_all(engine.iter().map(|it| it.turn("agent"))).await?;
        for len in SIZES {
            ensure!(timeout(2 * TIMEOUT, append_all(&turns, 0, len)).await??.iter().all(Vec::is_empty));
        }
        let append = |rank: usize| turns[rank].append(0, parts(rank, 1..2, 40));
        let others = async {
            sim.rest(2).await;
            sim.heal();
            sim.etcd().resume();
            sim.rest(5).await;
            try_join_all((1..4).map(append)).await
        };
        let (first, others) = tokio::try_join!(append(0), others)?;
        ensure!(first.len() == 1 && others.iter().all(|it| *it == first), "{first:?} {others:?}");
        Ok(())
    });
}

#[test]
fn the_first_ranks_death_amid_an_append_is_no_fault_of_the_others_arguments() {
    /// The second append names a view, and waits in the node behind the first.
    async fn append_twice(name: &str, rank: usize) -> Result<Vec<Version>, Error> {
        let cache = connect_as(name, 0, rank as u32)
            .await
            .unwrap()
            .with_timeout(10 * TIMEOUT)
            .for_request("first")?;
        let turn = cache.turn("agent").await?;
        assert_eq!(turn.resolve(&keys(0..2)[..]).await?.len(), 2);
        sleep(Duration::from_secs(1)).await;
        assert!(
            timeout(Duration::from_millis(100), turn.session().unwrap().append(parts(rank, 9..10, 40)))
                .await
                .is_err()
        );
        turn.append(2, parts(rank, 2..3, 40)).await
    }

    story(async || {
        let sim = Sim::start(Shape::in_memory(3)).await;
        let writers = engine(0).await?;
        try_join_all(writers.iter().enumerate().map(|(rank, it)| it.put(parts(rank, 0..2, 40)))).await?;
        let name: &str = draw_engine_name().leak();
        let first = Host::add().spawn("rank", move || {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
            drop(runtime.block_on(append_twice(name, 0)));
        });
        let fault = async {
            sleep(Duration::from_millis(900)).await;
            sim.harm_links(&[1, 2], &[0], LinkFault::Slow(Duration::from_millis(600)));
            sleep(Duration::from_millis(400)).await;
            first.kill();
        };
        let (others, ()) = tokio::join!(join_all((1..4).map(|rank| append_twice(name, rank))), fault);
        ensure!(others.iter().all(|it| matches!(it, Err(Error::Unavailable(_)))), "{others:?}");
        Ok(())
    });
}
