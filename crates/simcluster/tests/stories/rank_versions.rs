//! Whatever others do to a session between its ranks' calls, their turns and reads mix no versions.

use anyhow::{Result, ensure};
use futures::future::{join_all, try_join_all};
use tensorkeel_client::{Blocks, Cache, Error, Turn};
use tensorkeel_simcluster::{NAMESPACE, Shape, Sim, story};

use crate::rank_outcomes::{named, store};
use crate::ranks::{keys, open, parts};

/// The length of each part, which tells its version.
fn lens<'a>(views: impl IntoIterator<Item = &'a Blocks>) -> Vec<usize> {
    views.into_iter().flat_map(|view| view.iter().map(|block| block.data().len())).collect()
}

async fn context(turn: &Turn, is_streamed: bool) -> Result<Vec<Blocks>> {
    if !is_streamed {
        return Ok(vec![turn.resolve(&keys(0..4)[..]).await?]);
    }
    let (mut stream, mut batches) = (turn.stream(keys(0..4)), Vec::new());
    while let Some(batch) = stream.next().await? {
        batches.push(batch);
    }
    Ok(batches)
}

async fn begin(engine: &[Cache]) -> Result<Vec<Turn>> {
    Ok(try_join_all(engine.iter().map(|it| it.turn("chat"))).await?)
}

async fn save(turns: &[Turn], len: usize) -> Vec<Result<(), Error>> {
    let save = async |(rank, turn): (_, &Turn)| turn.append(2, parts(rank, 2..4, len)).await.map(drop);
    join_all(turns.iter().enumerate().map(save)).await
}

/// Gives the last two of the four keys other bytes.
async fn replace(engine: &[Cache], name: &str, len: usize) -> Result<()> {
    let handles = open(engine, name).await?;
    try_join_all(handles.iter().enumerate().map(|(rank, it)| it.replace_from(2, parts(rank, 2..4, len))))
        .await?;
    Ok(())
}

#[test]
fn a_rank_that_begins_its_turn_late_gets_no_other_version() {
    story(async || {
        let _sim = Sim::start(Shape::in_memory(1)).await;
        let others = named("others", 0).await?;
        let places = [("chat", "chat"), ("earlier", "chat"), ("chat", "later"), ("earlier", "later")];
        for (case, (first_in, then_in)) in places.into_iter().cycle().take(16).enumerate() {
            let (ranks, is_streamed, is_held) =
                (named(&format!("engine-{case}"), 0).await?, case & 4 > 0, case & 8 > 0);
            store(&others, first_in, 4, 40).await?;
            let first = context(&ranks[0].turn("chat").await?, is_streamed).await?;
            ensure!(lens(&first) == [40; 4]);
            let first = is_held.then_some(first);
            others[0].free(first_in).await?;
            store(&others, then_in, 2, 40).await?;
            replace(&others, then_in, 48).await?;
            for cache in &ranks[1..] {
                let turn = cache.turn("chat").await?;
                for _ in 0..3 {
                    let found = lens(&context(&turn, is_streamed).await?);
                    ensure!(!found.contains(&48), "case {case} has {found:?}");
                }
            }
            drop(first);
            for cache in &ranks {
                let found = lens(&context(&cache.turn("chat").await?, is_streamed).await?);
                ensure!(then_in != "chat" || found == [40, 40, 48, 48], "case {case} goes on with {found:?}");
            }
            tokio::try_join!(others[0].free("chat"), others[0].free("later"))?;
        }
        Ok(())
    });
}

#[test]
fn no_lone_call_and_no_refused_save_frees_a_turn_of_a_held_version() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(1)).await;
        let others = named("others", 0).await?;
        for lone_opens in 0..3 {
            let ranks = named(&format!("engine-{lone_opens}"), 0).await?;
            store(&others, "chat", 4, 40).await?;
            let before = begin(&ranks).await?;
            context(&before[1], false).await?;
            for cache in ranks[1..].iter().cycle().take(3 * lone_opens) {
                cache.open("chat").await?;
            }
            let held = context(&ranks[0].turn("chat").await?, false).await?;
            replace(&others, "chat", 48).await?;
            ensure!(save(&before, 56).await.iter().all(|it| matches!(it, Err(Error::Moved(_)))));
            for cache in &ranks[1..] {
                ensure!(lens(&context(&cache.turn("chat").await?, false).await?) == [40; 2]);
                sim.rest(20).await;
            }
            drop(held);
            sim.rest(1).await;
            ensure!(lens(&context(&ranks[1].turn("chat").await?, false).await?) == [40, 40, 48, 48]);
            others[0].free("chat").await?;
        }
        Ok(())
    });
}

#[test]
fn turns_find_their_own_writes_and_then_those_of_others_while_views_are_held() {
    story(async || {
        let _sim = Sim::start(Shape::in_memory(1)).await;
        let (others, ranks) = (named("others", 0).await?, named("engine", 0).await?);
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
            save(&turns, len).await.into_iter().collect::<Result<(), _>>()?;
            for turn in &turns {
                ensure!(lens(&context(turn, true).await?) == [40, 40, len, len]);
            }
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
        let (ranks, mut held) = (named("engine", 0).await?, Vec::new());
        store(&ranks, "40", 4, 40).await?;
        store(&ranks, "48", 4, 48).await?;
        for (rank, len) in [(0, 40), (1, 48), (0, 48), (1, 40)] {
            let found = context(&ranks[rank].turn(&len.to_string()).await?, false).await?;
            ensure!(lens(&*held.push_mut(found)) == [len; 4]);
        }
        Ok(())
    });
}

#[test]
fn a_read_counts_whether_or_not_the_session_lists_the_block() {
    story(async || {
        let _sim = Sim::start(Shape::in_memory(1)).await;
        let others = named("others", 0).await?;
        for (name, exists, had_all) in [("new", false, false), ("short", true, false), ("cut", true, true)] {
            let ranks = named(name, 0).await?;
            if exists {
                store(&others, name, if had_all { 4 } else { 2 }, 40).await?;
            }
            if had_all {
                for cache in &ranks {
                    cache.read(name).await?;
                }
                try_join_all(open(&others, name).await?.iter().map(|it| it.truncate(2))).await?;
            }
            ensure!(ranks[0].read(name).await.is_ok() == exists);
            if !exists {
                store(&others, name, 2, 40).await?;
            }
            replace(&others, name, 40).await?;
            for cache in &ranks {
                ensure!(cache.read(name).await?.len() == 4);
            }
            replace(&others, name, 48).await?;
            for cache in &ranks[1..] {
                ensure!(lens([&cache.read(name).await?]) == [40; 2], "{name}");
            }
            for cache in ranks.iter().rev() {
                ensure!(lens([&cache.read(name).await?]) == [40, 40, 48, 48], "{name}");
            }
        }
        Ok(())
    });
}

#[test]
fn keys_find_what_a_read_has_fetched_once_its_home_is_dead() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(4).arg("--spare-copies=never")).await;
        let ranks = named("engine", 0).await?;
        store(&named("home", 1).await?, "chat", 4, 40).await?;
        ensure!(sim.client(0).cache(NAMESPACE)?.read("chat").await?.len() == 4);
        sim.kill(1);
        sim.rest(2).await;
        for cache in &ranks {
            ensure!(lens([&cache.resolve(keys(0..4)).await?]) == [40; 4]);
        }
        Ok(())
    });
}

#[test]
fn what_a_rank_must_miss_is_not_shed() {
    story(async || {
        let _sim = Sim::start(Shape::in_memory(1)).await;
        let (others, ranks) = (named("others", 0).await?, named("engine", 0).await?);
        store(&others, "chat", 4, 40).await?;
        let _held = (ranks[0].read("chat").await?, ranks[0].resolve(keys(0..4)).await?);
        replace(&others, "chat", 48).await?;
        for view in [ranks[1].read("chat").await?, ranks[1].resolve(keys(0..4)).await?] {
            ensure!((view.len(), view.missed(), view.shed()) == (2, 2, false), "{view:?}");
        }
        Ok(())
    });
}

#[test]
fn ranks_that_resolve_a_sessions_lost_blocks_one_after_the_other_can_append() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(4).arg("--spare-copies=never")).await;
        store(&named("home", 0).await?, "chat", 4, 40).await?;
        let third = named("third", 2).await?;
        try_join_all(third.iter().enumerate().map(|(rank, it)| it.put(parts(rank, 0..4, 40)))).await?;
        sim.restart(0);
        sim.ready().await?;
        sim.rest(2).await;

        let (turns, mut views) = (begin(&named("here", 1).await?).await?, Vec::new());
        for turn in &turns {
            views.push(turn.resolve(&keys(0..6)[..]).await?);
        }
        let at = views.iter().map(Blocks::len).min().unwrap_or(0);

        let save = async |(rank, turn): (_, &Turn)| turn.append(at, parts(rank, at.into()..6, 40)).await;
        try_join_all(turns.iter().enumerate().map(save)).await?;
        Ok(())
    });
}

#[test]
fn a_turn_that_only_one_rank_continues_by_keys_puts_none_ahead_in_their_searches() {
    story(async || {
        let _sim = Sim::start(Shape::in_memory(1)).await;
        let others = named("others", 0).await?;
        for is_streamed in [false, true] {
            let ranks = named(&format!("engine-{is_streamed}"), 0).await?;
            store(&others, "chat", 4, 40).await?;
            for cache in &ranks {
                context(&cache.turn("chat").await?, is_streamed).await?;
                others[0].free("chat").await?;
            }
            store(&others, "old", 4, 40).await?;
            ensure!(lens([&ranks[0].resolve(keys(0..4)).await?]) == [40; 4]);
            others[0].free("old").await?;
            store(&others, "new", 4, 48).await?;
            // Nor does a turn of the first rank free the others of the search that they owe.
            ensure!(lens(&context(&ranks[0].turn("next").await?, is_streamed).await?) == [48; 4]);
            for cache in &ranks[1..] {
                ensure!(cache.resolve(keys(0..4)).await?.is_empty());
                ensure!(lens(&context(&cache.turn("next").await?, is_streamed).await?) == [48; 4]);
            }
            for cache in &ranks {
                ensure!(lens([&cache.resolve(keys(0..4)).await?]) == [48; 4]);
            }
            others[0].free("new").await?;
        }
        Ok(())
    });
}

#[test]
fn later_turns_free_no_rank_of_the_versions_of_an_earlier_one() {
    story(async || {
        let _sim = Sim::start(Shape::in_memory(1)).await;
        let others = named("others", 0).await?;
        for (first_in, resolves) in ["old", "chat"].into_iter().flat_map(|it| [(it, 0), (it, 6), (it, 70)]) {
            let ranks = named(&format!("{first_in}-{resolves}"), 0).await?;
            store(&others, first_in, 4, 40).await?;
            // A turn holds what it has found by keys, so each is dropped once it has served.
            let mut earlier = begin(&ranks).await?;
            ensure!(lens(&context(&earlier.remove(0), false).await?) == [40; 4]);
            for _ in 0..resolves {
                ensure!(lens(&context(&begin(&ranks).await?[0], false).await?) == [40; 4]);
            }
            let later = begin(&ranks).await?;
            try_join_all(later.iter().enumerate().map(|(rank, it)| it.append(0, parts(rank, 8..9, 40))))
                .await?;
            others[0].free(first_in).await?;
            store(&others, "new", 4, 48).await?;
            for turn in earlier {
                let found = lens(&context(&turn, false).await?);
                ensure!(found.is_empty(), "{found:?} after {resolves} resolves in {first_in}");
            }
            for turn in &begin(&ranks).await? {
                ensure!(lens(&context(turn, false).await?) == [48; 4]);
            }
            tokio::try_join!(others[0].free("chat"), others[0].free("new"))?;
        }
        Ok(())
    });
}

#[test]
fn an_open_that_has_failed_for_all_ranks_costs_their_later_turns_nothing() {
    story(async || {
        let _sim = Sim::start(Shape::in_memory(1)).await;
        let (others, ranks) = (named("others", 0).await?, named("engine", 0).await?);
        store(&others, "chat", 4, 40).await?;
        for (len, fails) in [(48, true), (56, false), (64, true), (72, false)] {
            for cache in ranks.iter().filter(|_| fails) {
                ensure!(matches!(cache.fork("none", "chat", None).await, Err(Error::Miss(_))));
            }
            replace(&others, "chat", len).await?;
            for cache in &ranks {
                ensure!(lens(&context(&cache.turn("chat").await?, false).await?) == [40, 40, len, len]);
            }
        }
        Ok(())
    });
}

#[test]
fn an_open_that_has_failed_for_some_ranks_splits_no_later_turn() {
    story(async || {
        let _sim = Sim::start(Shape::in_memory(1)).await;
        let (others, ranks) = (named("others", 0).await?, named("engine", 0).await?);
        store(&others, "chat", 4, 40).await?;
        for cache in &ranks[1..] {
            ensure!(matches!(cache.fork("none", "chat", None).await, Err(Error::Miss(_))));
        }
        begin(&ranks).await?;
        ensure!(lens(&context(&ranks[0].turn("chat").await?, false).await?) == [40; 4]);
        replace(&others, "chat", 48).await?;
        for cache in &ranks[1..] {
            ensure!(lens(&context(&cache.turn("chat").await?, false).await?) == [40; 2]);
        }
        Ok(())
    });
}

#[test]
fn a_restart_of_their_node_between_the_ranks_calls_mixes_no_versions() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(3)).await;
        let (others, ranks) = (named("others", 1).await?, named("engine", 0).await?);
        store(&others, "chat", 4, 40).await?;
        let first = context(&ranks[0].turn("chat").await?, false).await?;
        ensure!(lens(&first) == [40; 4] && ranks[0].resolve(keys(0..4)).await?.len() == 4);
        sim.restart(0);
        sim.ready().await?;
        others[0].free("chat").await?;
        store(&others, "chat", 4, 48).await?;

        for (cache, is_streamed) in ranks[1..].iter().zip([false, true, false]) {
            ensure!(lens(&context(&cache.turn("chat").await?, is_streamed).await?).is_empty());
            for view in [cache.resolve(keys(0..4)).await?, cache.read("chat").await?] {
                ensure!((view.len(), view.missed(), view.shed()) == (0, 4, false), "{view:?}");
            }
        }
        let versions = Vec::from_iter(others[0].read("chat").await?.iter().map(|it| it.version()));
        ensure!(ranks[1].resolve_exact(keys(0..4), &versions).await?.len() == 4);
        ensure!(sim.client(0).cache(NAMESPACE)?.read("chat").await?.len() == 4);

        drop(first);
        sim.rest(16).await;
        for cache in &ranks {
            ensure!(lens(&context(&cache.turn("chat").await?, false).await?) == [48; 4]);
        }
        Ok(())
    });
}
