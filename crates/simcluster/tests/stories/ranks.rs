//! An engine's ranks share one record, and no fault of one rank gives another a block that not all have written.

use std::ops::Range;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::{join_all, try_join_all};
use rand::{random, random_bool, random_range};
use tensorkeel_client::{Blocks, Bytes, Cache, Client, Error, Key, Session, draw_engine_name};
use tensorkeel_simcluster::{LinkFault, NAMESPACE, Shape, Sim, block, key, run, story};
use tensorkeel_simkernel::Host;
use tokio::time::{Instant, sleep, timeout};

const RANKS: u32 = 4;
pub(crate) const TIMEOUT: Duration = Duration::from_secs(2);
/// The lengths of parts that travel in their calls, and that are written in place. Both end inside a cache line.
pub(crate) const SIZES: [usize; 2] = [40, 40_008];

pub(crate) async fn connect_as(engine: &str, host: usize, rank: u32) -> Result<Cache> {
    let client = Client::connect(format!("/run/host-{host}")).await?;
    Ok(client.with_timeout(TIMEOUT).cache(NAMESPACE)?.for_rank_of(engine, rank, RANKS)?)
}

pub(crate) async fn engine(host: usize) -> Result<Vec<Cache>> {
    named(&draw_engine_name(), host).await
}

pub(crate) async fn named(name: &str, host: usize) -> Result<Vec<Cache>> {
    try_join_all((0..RANKS).map(|rank| connect_as(name, host, rank))).await
}

/// The same ranks, in a new request.
pub(crate) fn request(engine: &[Cache]) -> Vec<Cache> {
    let name = random::<u64>().to_string();
    engine.iter().map(|cache| cache.for_request(&name).unwrap()).collect()
}

/// One rank after the other, in any order.
pub(crate) async fn open(engine: &[Cache], name: &str) -> Result<Vec<Session>> {
    let (mut handles, first) = (Vec::new(), random_range(0..engine.len()));
    for cache in engine.iter().cycle().skip(first).take(engine.len()) {
        handles.push(cache.open(name).await?);
    }
    handles.rotate_right(first);
    Ok(handles)
}

pub(crate) fn parts(rank: usize, numbers: Range<u64>, len: usize) -> Vec<(Key, Bytes)> {
    numbers.map(|number| (key(number), block(number << 8 | rank as u64, len).1)).collect()
}

pub(crate) fn keys(numbers: Range<u64>) -> Vec<Key> {
    numbers.map(key).collect()
}

pub(crate) fn contents(view: &Blocks) -> Vec<(Key, Bytes)> {
    view.iter().map(|it| (Key::new(it.key()).unwrap(), it.data().to_vec().into())).collect()
}

pub(crate) async fn append(handles: &[Session], numbers: Range<u64>, len: usize) -> Vec<Result<(), Error>> {
    let append = async |(rank, handle): (_, &Session)| {
        handle.append(parts(rank, numbers.clone(), len)).await.map(drop)
    };
    join_all(handles.iter().enumerate().map(append)).await
}

pub(crate) fn all_stored(outcomes: Vec<Result<(), Error>>) -> Result<()> {
    Ok(outcomes.into_iter().collect::<Result<(), _>>()?)
}

pub(crate) async fn expect(engine: &[Cache], name: &str, numbers: Range<u64>, len: usize) -> Result<()> {
    for (rank, cache) in request(engine).iter().enumerate() {
        let view = cache.read(name).await?;
        view.verify()?;
        ensure!(
            view.missed() == 0 && contents(&view) == parts(rank, numbers.clone(), len),
            "rank {rank} has {view:?}"
        );
    }
    Ok(())
}

/// Gives how many blocks each rank has found.
async fn take_turn(engine: &[Cache], name: &str, numbers: Range<u64>, len: usize) -> Result<Vec<u32>> {
    let take = async |(rank, cache): (_, &Cache)| {
        let (turn, mut all) = (cache.turn(name).await?, parts(rank, numbers.clone(), len));
        let found = turn.resolve(&keys(numbers.clone())[..]).await?;
        let new = all.split_off(found.len() as usize);
        ensure!(contents(&found) == all, "rank {rank} has found other bytes");
        turn.append(found.len(), new).await?;
        Ok(found.len())
    };
    try_join_all(request(engine).iter().enumerate().map(take)).await
}

async fn compare_commits(hosts: usize, held: u64) -> Result<()> {
    let sim = Sim::start(Shape::in_memory(hosts)).await;
    for len in SIZES {
        let mut commits = Vec::new();
        for (first, engine) in [(len as u64, vec![sim.cache(0)]), (len as u64 + 100, engine(0).await?)] {
            let name = format!("agent-{first}");
            take_turn(&engine, &name, first..first + held, len).await?;
            sim.rest(2).await;
            let turn = async { drop(take_turn(&engine, &name, first..first + held + 2, len).await.unwrap()) };
            commits.push(sim.work_during(turn).await.commits);
            expect(&engine, &name, first..first + held + 2, len).await?;
        }
        ensure!(commits[0] > 0 && commits[1] <= commits[0], "one rank and several commit {commits:?}");
    }
    Ok(())
}

#[test]
fn ranks_make_as_many_commits_as_one() {
    story(async || compare_commits(3, 10).await);
}

#[test]
fn ranks_that_look_in_other_sessions_make_as_many_commits_as_one() {
    story(async || compare_commits(1, 2).await);
}

/// Lookups count too, and their number depends on where the keys fall. So each side has the same keys, in a cluster of its own.
#[test]
fn ranks_that_look_on_other_hosts_make_as_many_commits_as_one() {
    async fn count(has_ranks: bool) -> Result<()> {
        let sim = Sim::start(Shape::in_memory(3)).await;
        let engine = if has_ranks { engine(0).await? } else { vec![sim.cache(0)] };
        // Otherwise the number of ranks would be part of each key.
        let engine = Vec::from_iter(engine.iter().map(Cache::for_any_ranks));
        for (first, len) in SIZES.into_iter().flat_map(|len| [(len as u64, len), (len as u64 + 100, len)]) {
            let name = format!("agent-{first}");
            take_turn(&engine, &name, first..first + 2, len).await?;
            sim.rest(2).await;
            let turn = async { drop(take_turn(&engine, &name, first..first + 4, len).await.unwrap()) };
            println!("{}", sim.work_during(turn).await.commits);
            expect(&engine, &name, first..first + 4, len).await?;
        }
        Ok(())
    }
    for seed in 0..2 {
        let [one, several] = [run(async || count(false).await, seed), run(async || count(true).await, seed)]
            .map(|run| {
                let run = run.unwrap();
                assert!(run.has_passed, "{}", run.log);
                Vec::<u64>::from_iter(run.output.split_whitespace().map(|it| it.parse().unwrap()))
            });
        assert!(one.len() == 2 * SIZES.len() && !one.contains(&0));
        assert_eq!(several, one);
    }
}

#[test]
fn parts_come_back_from_the_drives_and_join_a_session_by_their_keys() {
    story(async || {
        let sim = Sim::start(Shape::with_drives(5)).await;
        let (first, second) = (engine(0).await?, engine(1).await?);
        for len in SIZES {
            let (at, name) = (len as u64, format!("agent-{len}"));
            let put = |(rank, cache)| Cache::put(cache, parts(rank, at..at + 6, len));
            let versions = try_join_all(first.iter().enumerate().map(put)).await?;
            ensure!(versions.iter().all(|it| *it == versions[0]));
            sim.rest(10).await;
            sim.flush_memory().await?;

            ensure!(take_turn(&second, &name, at..at + 4, len).await? == [4; RANKS as usize]);
            ensure!(take_turn(&second, &name, at..at + 9, len).await? == [6; RANKS as usize]);
            expect(&first, &name, at..at + 9, len).await?;
            ensure!(second[1].resolve_exact(&keys(at..at + 6), &versions[0]).await?.len() == 6);
        }
        Ok(())
    });
}

#[test]
fn ranks_that_disagree_store_nothing() {
    story(async || {
        let _sim = Sim::start(Shape::in_memory(3)).await;
        let engine = engine(0).await?;
        for len in SIZES {
            let (handles, began) = (open(&engine, "agent").await?, Instant::now());
            let with_last = async |last| {
                let (mut outcomes, own) =
                    tokio::join!(append(&handles[..3], 0..2, len), handles[3].append(last));
                outcomes.push(own.map(drop));
                outcomes.into_iter()
            };
            ensure!(with_last(parts(3, 1..3, len)).await.all(|it| matches!(it, Err(Error::Conflict(_)))));
            ensure!(with_last(parts(3, 0..3, len)).await.all(|it| matches!(it, Err(Error::Unavailable(_)))));
            for other in SIZES {
                ensure!(
                    with_last(parts(3, 0..2, other + 1)).await.all(|it| matches!(it, Err(Error::Invalid(_))))
                );
            }
            let put = |(rank, cache)| Cache::put(cache, parts(rank, rank as u64 / 3..3, len));
            let puts = join_all(engine.iter().enumerate().map(put)).await;
            ensure!(puts.iter().all(|it| matches!(it, Err(Error::Unavailable(_)))));
            ensure!(began.elapsed() < TIMEOUT / 2, "they have waited for their timeout");
            expect(&engine, "agent", 0..0, len).await?;
            ensure!(engine[0].prefix_len(&keys(0..3)).await? == 0);
        }
        Ok(())
    });
}

#[test]
fn a_move_between_two_ranks_appends_refuses_both() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(3)).await;
        let (here, there) = (engine(0).await?, engine(1).await?);
        for len in SIZES {
            let name = format!("agent-{len}");
            let handles = open(&here, &name).await?;
            all_stored(append(&handles, 0..2, len).await)?;
            let late = async {
                sleep(TIMEOUT / 10).await;
                sim.cache(2).move_to(&name, "host-1").await.unwrap();
                handles[3].append(parts(3, 2..4, len)).await.map(drop)
            };
            let (early, late) = tokio::join!(append(&handles[..3], 2..4, len), late);
            ensure!(early.iter().chain([&late]).all(|it| matches!(it, Err(Error::Moved(_)))), "{early:?}");
            all_stored(append(&open(&there, &name).await?, 2..5, len).await)?;
            expect(&here, &name, 0..5, len).await?;
        }
        Ok(())
    });
}

#[test]
fn a_rank_that_misses_a_turn_or_restarts_costs_that_turn_alone() {
    story(async || {
        let _sim = Sim::start(Shape::in_memory(3)).await;
        let own = draw_engine_name();
        let (readers, mut engine) = (engine(0).await?, named(&own, 0).await?);
        for (number, len) in SIZES.into_iter().cycle().take(8).enumerate() {
            let name = format!("agent-{number}");
            let alone = append(&open(&engine[..3], &name).await?, 0..2, len).await;
            ensure!(alone.iter().all(|it| matches!(it, Err(Error::Unavailable(_)))), "{alone:?}");
            let mut handles = open(&engine, &name).await?;
            all_stored(append(&handles, 0..2, len).await)?;

            handles.pop();
            engine[3] = connect_as(&own, 0, 3).await?;
            let restart = async {
                sleep(TIMEOUT / 10).await;
                engine[3].open(&name).await
            };
            let (waiting, restarted) = tokio::join!(append(&handles[..3], 2..4, len), restart);
            ensure!(waiting.iter().all(|it| matches!(it, Err(Error::Moved(_)))), "{waiting:?}");
            let handles = [open(&engine[..3], &name).await?, vec![restarted?]].concat();
            all_stored(append(&handles, 2..4, len).await)?;
            expect(&readers, &name, 0..4, len).await?;
        }
        Ok(())
    });
}

#[test]
fn every_rank_learns_that_an_unconfirmed_append_has_landed() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(3)).await;
        let handles = open(&request(&engine(0).await?), "agent").await?;
        sim.harm_links(&[1, 2], &[0], LinkFault::Slow(Duration::from_millis(200)));
        let hasty = Vec::from_iter(handles.iter().map(|it| it.with_timeout(Duration::from_millis(50))));
        ensure!(append(&hasty, 0..2, 40).await.iter().all(|it| matches!(it, Err(Error::Unconfirmed(_)))));
        sim.heal();
        sim.rest(2).await;
        // From here on only the handles can know their length.
        sim.cache(0).free("agent").await?;
        for handle in &handles {
            let view = handle.resolve().await?;
            ensure!(view.len() + view.missed() == 2, "a rank counts {view:?}");
        }
        Ok(())
    });
}

#[test]
fn a_killed_rank_leaves_no_memory_and_no_call_behind() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(3)).await;
        let name: &str = draw_engine_name().leak();
        let engine = named(name, 0).await?;
        for (victim, len) in [0, 3].into_iter().flat_map(|victim| SIZES.map(|len| (victim, len))) {
            let first = (len + 10 * victim) as u64;
            let rank = Host::add().spawn("rank", move || {
                let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
                runtime.block_on(async {
                    let cache = connect_as(name, 0, victim as u32).await.unwrap().with_timeout(100 * TIMEOUT);
                    drop(cache.put(parts(victim, first..first + 2, len)).await);
                });
            });
            sim.rest(1).await;
            rank.pause();
            let used = async || Ok::<_, Error>(sim.client(0).status().await?.used_bytes);
            let put = |(rank, cache)| Cache::put(cache, parts(rank, first..first + 2, len));
            let before = used().await?;
            if len == SIZES[1] {
                let others = join_all(engine.iter().enumerate().filter(|it| it.0 != victim).map(put)).await;
                ensure!(others.iter().all(|it| matches!(it, Err(Error::Unavailable(_)))), "{others:?}");
                ensure!(used().await? > before, "the paused rank may still write there");
            }
            rank.kill();
            sim.rest(1).await;
            ensure!(used().await? == before && engine[0].prefix_len(&[key(first)]).await? == 0);
            try_join_all(engine.iter().enumerate().map(put)).await?;
        }
        Ok(())
    });
}

#[test]
fn erratic_ranks_never_mix_two_attempts() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(3)).await;
        let engines = [engine(0).await?, engine(1).await?];
        let mut stored = 0;
        // All attempts have the same keys, and each has bytes of its own.
        let sent = |attempt: usize, rank| parts(attempt << 16 | rank, 0..2, SIZES[attempt / 8 % 2]);
        for attempt in 0..120 {
            let engine = &engines[usize::from(random_bool(0.2))];
            let patience =
                || Duration::from_micros(if random_bool(0.1) { random_range(0..3000) } else { 9_000_000 });
            let lag = || {
                sleep(Duration::from_micros(random_range(0..if random_bool(0.03) { 3_000_000 } else { 500 })))
            };
            let write = async |(rank, cache): (_, &Cache)| {
                lag().await;
                let handle = cache.open("agent").await?;
                lag().await;
                handle.replace_from(0, sent(attempt, rank)).await
            };
            let ranks = join_all(engine.iter().enumerate().map(|it| timeout(patience(), write(it))));
            let disturb = async {
                if random_bool(0.15) {
                    lag().await;
                    drop(sim.cache(2).move_to("agent", &sim.name(random_range(0..3))).await);
                }
            };
            let (outcomes, ()) = tokio::join!(ranks, disturb);
            sleep(Duration::from_millis(20)).await;
            let Ok(views) = try_join_all(request(engine).iter().map(|cache| cache.read("agent"))).await
            else {
                continue;
            };
            let has = |it| views.iter().enumerate().all(|(rank, view)| contents(view) == sent(it, rank));
            ensure!(
                views.iter().all(Blocks::is_empty) || (0..=attempt).rev().any(has),
                "{attempt} has mixed parts"
            );
            for outcome in outcomes.iter().flatten() {
                match outcome {
                    Err(Error::Unconfirmed(_)) => {}
                    Ok(_) => ensure!(has(attempt), "{attempt} was acknowledged, and is not there"),
                    Err(error) => ensure!(error.is_retryable() && !has(attempt), "{attempt}: {error}"),
                }
            }
            stored += usize::from(has(attempt));
        }
        ensure!(stored >= 40, "only {stored} attempts were stored");
        Ok(())
    });
}

#[test]
fn the_sessions_policy_cools_a_host_with_several_ranks() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(4)).await;
        let engines = try_join_all((0..4).map(engine)).await?;
        let mut homes = Vec::from_iter((0..48).map(|number| if number < 30 { 0 } else { 1 + number % 3 }));
        let (began, mut len) = (Instant::now(), 0);
        while began.elapsed() < Duration::from_secs(40) {
            len += 1;
            for (first, home) in (0..).step_by(1000).zip(&mut homes) {
                let name = format!("agent-{first}");
                // A router knows nothing of ranks.
                if let Ok(node) = sim.cache(1).home(&name).await {
                    *home = node.as_str().trim_start_matches("host-").parse()?;
                }
                if let Err(error) = take_turn(&engines[*home], &name, first..first + len, SIZES[0]).await {
                    ensure!(error.downcast_ref().is_some_and(Error::is_retryable), error);
                }
                sleep(Duration::from_millis(10)).await;
            }
        }
        let hot = homes.iter().filter(|&&home| home == 0).count();
        ensure!(hot <= 20, "host-0 keeps {hot} of its 30 conversations");
        Ok(())
    });
}

#[test]
fn ranks_share_a_stream_until_the_first_leaves_it() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(5).arg("--link-rate=20000000")).await;
        let (writers, len) = (engine(0).await?, SIZES[1]);
        for at in 0..12 {
            let after = u64::checked_sub(at, 1).map(key);
            let put = |(rank, cache)| Cache::put_after(cache, after.clone(), parts(rank, at..at + 1, len));
            try_join_all(writers.iter().enumerate().map(put)).await?;
        }
        for leaver in 0..RANKS as usize {
            let read = async |(rank, cache): (_, &Cache)| {
                let (mut stream, mut batches) = (cache.stream(keys(0..14), None)?, Vec::new());
                let began = Instant::now();
                while let Some(batch) = stream.next().await.transpose() {
                    if leaver == 0 && !batches.is_empty() {
                        ensure!(matches!(batch, Err(Error::Unavailable(_))) && began.elapsed() < TIMEOUT / 2);
                        return Ok(());
                    }
                    let batch = batch?;
                    if rank == leaver {
                        ensure!(batch.arriving() > 0, "it has come in one batch");
                        return Ok(());
                    }
                    batches.push(batch);
                }
                ensure!(batches.iter().flat_map(contents).eq(parts(rank, 0..12, len)));
                ensure!(batches.last().unwrap().missed() == 2);
                Ok(())
            };
            let readers = request(&engine(1 + leaver).await?);
            try_join_all(readers.iter().enumerate().map(read)).await?;
            sim.rest(1).await;
            ensure!(sim.client(1 + leaver).status().await?.pins == 0);
        }
        Ok(())
    });
}

#[test]
fn two_engines_on_one_host_do_not_mix_their_puts() {
    story(async || {
        let _sim = Sim::start(Shape::in_memory(3)).await;
        let names = [draw_engine_name(), draw_engine_name()];
        let sent = |engine: usize, rank: usize| parts(engine << 4 | rank, 0..2, SIZES[0]);
        let put = async |(place, (engine, rank)): (u32, (usize, usize))| {
            let cache = connect_as(&names[engine], 0, rank as u32).await.unwrap();
            sleep(TIMEOUT / 20 * place).await;
            cache.put(sent(engine, rank)).await
        };
        let order = [(0, 0), (1, 1), (1, 0), (1, 2), (0, 3), (1, 3), (0, 1), (0, 2)];
        let puts = join_all((0..).zip(order).map(put)).await;
        ensure!(puts.iter().all(Result::is_ok), "{puts:?}");
        for (rank, cache) in request(&engine(1).await?).iter().enumerate() {
            ensure!(contents(&cache.resolve(&keys(0..2)).await?) == sent(1, rank));
        }
        Ok(())
    });
}

#[test]
fn what_the_first_rank_has_passed_on_keeps_no_memory() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(3)).await;
        let (handles, len) = (open(&request(&engine(0).await?), "agent").await?, SIZES[0]);
        for at in 0..80 {
            all_stored(append(&handles, at..at + 1, len).await)?;
        }
        drop(handles[0].resolve().await?);
        let second = handles[1].resolve().await?;

        let replace = |(rank, handle)| Session::replace_from(handle, 79, parts(rank, 99..100, len));
        try_join_all(handles.iter().enumerate().map(replace)).await?;
        sim.cache(0).free("agent").await?;
        ensure!(contents(&second) == parts(1, 0..80, len));
        drop(second);
        sim.rest(2).await;
        let late = handles[3].resolve().await?;
        ensure!((late.len(), late.missed(), late.shed()) == (0, 80, false), "{late:?}");
        sim.rest(2).await;
        ensure!(sim.client(0).status().await?.used_bytes == 0);
        Ok(())
    });
}

#[test]
fn ranks_find_a_long_prefix_on_a_host_that_has_never_seen_its_keys() {
    story(async || {
        let _sim = Sim::start(Shape::in_memory(3)).await;
        let (writers, readers) = (engine(0).await?, request(&engine(1).await?));
        try_join_all(writers.iter().enumerate().map(|(rank, it)| it.put(parts(rank, 0..8300, SIZES[0]))))
            .await?;
        let views = try_join_all(readers.iter().map(|cache| cache.resolve(keys(0..8400)))).await?;
        for (rank, view) in views.iter().enumerate() {
            ensure!(view.missed() == 100 && contents(view) == parts(rank, 0..8300, SIZES[0]), "{view:?}");
        }
        Ok(())
    });
}
