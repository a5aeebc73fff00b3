//! Turns whose session's shard has no quorum.

use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, Result};
use tensorkeel_client::{Blocks, Error, FetchLimit, Key, Session, Turn};
use tensorkeel_cluster::{ClusterOptions, Members};
use tensorkeel_core::{KeyId, Name, Namespace, SessionId, ShardConfig};

use crate::fixture::{BLOCK_BYTES, Fixture, NAMESPACE, blocks, eventually, numbers, options};

const HOSTS: usize = 8;

/// A session of four blocks, whose home and two more hosts are outside its shard's group.
struct Story {
    cluster: Fixture,
    name: String,
    /// The shard's owner and one backup.
    victims: [usize; 2],
    /// The first is the home.
    others: Vec<usize>,
    shards: Vec<(ShardConfig, Vec<usize>)>,
}

#[tokio::test]
async fn turns_go_on_from_host_to_host_without_their_shard_and_then_rejoin_their_session() -> Result<()> {
    let story = Story::begin().await?;
    let (cluster, &[home, second, third, ..]) = (&story.cluster, &story.others[..]) else { unreachable!() };
    let mut prompt = Vec::from_iter(0..4);
    let handle = cluster.caches[home].open(&story.name).await?;
    story.victims.iter().try_for_each(|&host| cluster.pause(host))?;

    // This one learns of the outage only in its append, and the others in their open.
    let mut begun = Some(handle.turn());
    for host in [home, second, third, second] {
        let turn = match begun.take() {
            Some(turn) => turn,
            None => cluster.caches[host].turn(&story.name).await?,
        };
        let found = resolve(&turn, &prompt).await?;
        assert_eq!((numbers(&found), found.stale()), (prompt.clone(), host != home));
        let new = story.numbers_after(&prompt, false)?;
        turn.append(prompt.len() as u32, blocks(new.clone(), BLOCK_BYTES)).await?;
        assert!(turn.fell_back());
        prompt.extend(new);
    }
    assert!(matches!(cluster.caches[third].open(&story.name).await, Err(Error::Unavailable(_))));

    for host in story.victims {
        cluster.resume(host).await?;
    }
    eventually("the shard serves", async || Ok(cluster.caches[third].open(&story.name).await.is_ok()))
        .await?;
    let listed = numbers(&cluster.caches[third].read(&story.name).await?);
    assert!(
        listed == prompt[..4] || listed == prompt[..6],
        "only the unconfirmed append may land: {listed:?}"
    );

    let turn = cluster.caches[third].turn(&story.name).await?;
    let found = resolve(&turn, &prompt).await?;
    assert_eq!((numbers(&found), found.stale()), (prompt.clone(), false));
    turn.append(prompt.len() as u32, blocks(9000..9001, BLOCK_BYTES)).await?;
    prompt.push(9000);
    assert!(!turn.fell_back());
    assert_eq!(numbers(&cluster.caches[home].read(&story.name).await?), prompt);
    Ok(())
}

#[tokio::test]
async fn a_free_removes_what_turns_stored_while_they_had_fallen_back() -> Result<()> {
    let story = Story::begin().await?;
    let (cluster, &[home, second, third, ..]) = (&story.cluster, &story.others[..]) else { unreachable!() };
    story.victims.iter().try_for_each(|&host| cluster.pause(host))?;
    let (mut prompt, mut stored) = (Vec::from_iter(0..4), Vec::new());
    for host in [home, second] {
        let (turn, new) =
            (cluster.caches[host].turn(&story.name).await?, story.numbers_after(&prompt, false)?);
        turn.append(prompt.len() as u32, blocks(new.clone(), BLOCK_BYTES)).await?;
        assert!(turn.fell_back());
        prompt.extend(new.clone());
        stored.push(keys(&Vec::from_iter(new)));
    }
    for host in story.victims {
        cluster.resume(host).await?;
    }
    for keys in &stored {
        eventually("they are found", async || Ok(cluster.caches[third].resolve(keys).await?.len() == 2))
            .await?;
    }

    // A host tells the shard of its blocks only a moment after that is back.
    eventually("they have gone", async || {
        let mut has_gone = cluster.caches[third].free(&story.name).await.is_ok();
        for (host, keys) in
            [home, second, third].iter().flat_map(|host| stored.iter().map(move |it| (host, it)))
        {
            has_gone &= cluster.caches[*host].resolve(keys).await?.is_empty();
        }
        Ok(has_gone)
    })
    .await
}

#[tokio::test]
async fn a_turn_that_fell_back_gets_only_its_own_keys_and_shows_them_to_no_other_call() -> Result<()> {
    let story = Story::begin().await?;
    story.kill_victims().await?;
    let cache = &story.cluster.caches[story.others[1]];

    let turn = cache.turn(&story.name).await?;
    let found = resolve(&turn, &[0, 1, 77, 3]).await?;

    assert!(turn.fell_back());
    assert_eq!((numbers(&found), found.missed(), found.stale()), (vec![0, 1], 2, true));
    assert!(cache.resolve(&keys(&[0, 1])).await?.is_empty());
    assert!(matches!(cache.read(&story.name).await, Err(Error::Unavailable(_))));
    Ok(())
}

#[tokio::test]
async fn a_turn_that_fell_back_looks_beyond_a_backup_that_has_not_heard_of_a_move() -> Result<()> {
    let story = Story::begin().await?;
    let (cluster, &[former, home, ..]) = (&story.cluster, &story.others[..]) else { unreachable!() };
    let (_, group) = story.shards.iter().find(|(_, group)| group[0] == 0).expect("it was found before");
    let (owner, behind) = (group[0], group[2]);
    cluster.metadata().pause(Members::All)?;
    cluster.isolate(behind).await?;
    let target = cluster.name(home);
    eventually("it has moved", async || Ok(cluster.caches[home].move_to(&story.name, &target).await.is_ok()))
        .await?;
    cluster.kill(owner).await?;
    cluster.kill(former).await?;
    cluster.rejoin(behind).await?;

    // Its own record is always the first that it gets.
    let turn = cluster.caches[behind].turn(&story.name).await?;
    assert!(turn.fell_back());
    eventually("it is found", async || Ok(numbers(&resolve(&turn, &[0, 1, 2, 3]).await?) == [0, 1, 2, 3]))
        .await
}

#[tokio::test]
async fn a_search_that_waits_for_one_chain_s_shard_still_finds_the_chain_before_it() -> Result<()> {
    let cluster = Fixture::without_spares(options(HOSTS)).await?;
    let (shards, namespace, victim) = (groups(&cluster).await?, Namespace::new(NAMESPACE)?, HOSTS - 1);
    let group_of = |number: u32| {
        let slot = KeyId::of(&namespace, &number.to_le_bytes()).slot();
        &shards.iter().find(|(config, _)| config.covers(slot)).expect("every slot has a shard").1
    };
    // The key at 40 is looked up at once, and leads to the second chain.
    let fits = |&first: &u32| {
        group_of(first + 32)[0] == victim && [0, 40].iter().all(|at| !group_of(first + at).contains(&victim))
    };
    let first = (0..9000).find(fits).context("no key fits")?;
    let all = keys(&Vec::from_iter(first..first + 64));
    cluster.caches[0].put(blocks(first..first + 32, 64)).await?;
    cluster.caches[2]
        .with_each_key()
        .put_after(Some(all[31].clone()), blocks(first + 32..first + 64, 64))
        .await?;
    eventually("it is hinted", async || Ok(cluster.caches[3].prefix_len(&all[40..]).await? == 24)).await?;
    cluster.metadata().pause(Members::All)?;
    cluster.pause(victim)?;

    assert!(cluster.caches[1].resolve(&all).await?.len() >= 32);
    Ok(())
}

#[tokio::test]
async fn a_turn_that_fell_back_finds_its_blocks_however_many_holders_have_nothing() -> Result<()> {
    let mut shape = options(13);
    (shape.memory_bytes, shape.link_bytes_per_s) = (16 << 20, Some(100_000_000));
    let cluster = Fixture::without_spares(shape).await?;
    let (name, shards) = (cluster.name_owned_by(0, "agent").await?, groups(&cluster).await?);
    let slot = SessionId { namespace: Namespace::new(NAMESPACE)?, name: Name::new(&name)? }.slot();
    let victims = &shards.iter().find(|(config, _)| config.covers(slot)).context("no shard")?.1[..2];
    let others = (0..13).filter(|host| !victims.contains(host)).map(|host| &cluster.caches[host]);
    let [writer, reader, empty @ ..] = &Vec::from_iter(others)[..] else { unreachable!() };
    writer.open(&name).await?.append(blocks(0..2, 1 << 20)).await?;
    for cache in empty {
        cache.with_fetch_limit(Some(FetchLimit::fixed(Duration::ZERO))).open(&name).await?;
    }
    // So that the backup which is sent its entries in batches has all of this.
    for _ in 0..200 {
        writer.home(&name).await?;
    }
    victims.iter().try_for_each(|&host| cluster.pause(host))?;

    let turn = reader.turn(&name).await?;

    assert!(turn.fell_back());
    eventually("it finds them", async || Ok(numbers(&resolve(&turn, &[0, 1]).await?) == [0, 1])).await
}

#[tokio::test]
async fn a_turn_stores_its_blocks_although_the_shards_of_its_session_and_of_their_first_key_are_down()
-> Result<()> {
    let story = Story::begin().await?;
    let new = story.numbers_after(&[3], true)?;
    story.cluster.caches[story.others[1]].put(blocks(new.start..new.start + 1, 64)).await?;
    story.kill_victims().await?;
    let cache = &story.cluster.caches[story.others[0]];
    let turn = cache.turn(&story.name).await?;

    let versions = turn.append(4, blocks(new.clone(), BLOCK_BYTES)).await?;

    assert_eq!((versions.len(), turn.unsaved()), (2, 0));
    let found = cache.resolve_exact(&keys(&Vec::from_iter(new)), &versions).await?;
    assert_eq!((found.len(), found.stale()), (2, true));
    Ok(())
}

#[tokio::test]
async fn a_turn_that_finds_no_shard_that_answers_is_unsaved_and_names_no_versions() -> Result<()> {
    let story = Story::begin().await?;
    story.cluster.isolate(story.others[0]).await?;
    let turn = story.cluster.caches[story.others[0]].turn(&story.name).await?;

    for attempts in 1..=2 {
        let versions = turn.append(4, blocks(4..6, BLOCK_BYTES)).await?;
        assert_eq!((versions, turn.unsaved()), (vec![], attempts * 2));
    }
    Ok(())
}

#[tokio::test]
async fn a_turn_on_a_silent_node_waits_out_its_timeout_only_once() -> Result<()> {
    let (cluster, timeout) = (Fixture::start(1).await?, Duration::from_secs(5));
    cluster.pause(0)?;
    let cache = cluster.caches[0].with_timeout(timeout);

    let outcome = tokio::time::timeout(timeout * 19 / 10, cache.turn("agent")).await?;

    assert!(matches!(outcome, Err(Error::Unconfirmed(_))), "{outcome:?}");
    Ok(())
}

#[tokio::test]
async fn a_superseded_turn_is_fenced_and_does_not_fall_back() -> Result<()> {
    let cluster = Fixture::start(3).await?;
    let turn = cluster.caches[0].turn("agent").await?;
    cluster.caches[1].open("agent").await?;

    assert!(matches!(turn.append(0, blocks(0..1, 64)).await, Err(Error::Moved(_))));
    assert!(!turn.fell_back());
    assert!(cluster.caches[0].resolve(&keys(&[0])).await?.is_empty());
    Ok(())
}

#[tokio::test]
async fn a_turn_takes_a_shared_prompt_by_its_keys_and_replaces_what_was_rewound() -> Result<()> {
    let cluster = Fixture::start(3).await?;
    cluster.caches[0].put(blocks(0..3, BLOCK_BYTES)).await?;

    for (prompt, found, new) in [([0, 1, 2, 3], 3, 3..5), ([0, 1, 7, 3], 2, 7..8)] {
        let turn = cluster.caches[1].turn("agent").await?;
        assert_eq!(numbers(&resolve(&turn, &prompt).await?), prompt[..found]);
        assert!(matches!(turn.append(5, blocks(9..10, 64)).await, Err(Error::Invalid(_))));
        assert_eq!(turn.append(found as u32, blocks(new.clone(), 64)).await?.len(), new.len());
        let expected = Vec::from_iter(prompt[..found].iter().copied().chain(new));
        assert_eq!(numbers(&cluster.caches[2].read("agent").await?), expected);
    }
    Ok(())
}

#[tokio::test]
async fn a_handle_finds_its_blocks_at_their_new_home_while_its_shard_is_down() -> Result<()> {
    for keeps_a_block in [false, true] {
        let moved = Moved::begin().await?;
        let cache = &moved.cluster.caches[moved.former];
        let _view = match keeps_a_block {
            true => Some(cache.fork(&moved.name, "fork", Some(1)).await?.resolve().await?),
            false => None,
        };
        moved.evict(keeps_a_block).await?;
        moved.cluster.kill(moved.group[0]).await?;

        let is_found = async || Ok(numbers(&moved.handle.resolve().await?) == [0, 1]);
        eventually("it is found", is_found).await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_replacement_waits_for_a_backup_that_is_behind_so_that_its_handle_never_gets_the_old_blocks()
-> Result<()> {
    for restarts in [false, true] {
        let moved = Moved::begin().await?;
        let Moved { cluster, name, group, handle, former, home } = &moved;
        cluster.caches[*home].fork(name, "fork", None).await?;
        moved.evict(false).await?;
        cluster.isolate(group[2]).await?;
        let replace = async |handle: &Session| handle.replace_from(1, blocks(7..8, BLOCK_BYTES)).await;
        eventually("its successor has replaced a block", async || {
            let Ok(successor) = cluster.caches[*home].open(name).await else { return Ok(false) };
            let error = replace(&successor).await.expect_err("a backup cannot have heard of it");
            Ok(matches!(error, Error::Unconfirmed(_)))
        })
        .await?;
        cluster.rejoin(group[2]).await?;
        eventually("it has repeated that", async || Ok(replace(handle).await.is_ok())).await?;
        cluster.isolate(group[2]).await?;
        cluster.kill(group[0]).await?;
        cluster.kill(group[1]).await?;
        if restarts {
            cluster.metadata().resume(Members::All)?;
            cluster.restart(*former, false).await?;
        }
        cluster.rejoin(group[2]).await?;

        for _ in 0..3 {
            let found = handle.resolve().await.map(|view| numbers(&view)).unwrap_or_default();
            assert!([0, 7].starts_with(&found), "{found:?}");
        }
    }
    Ok(())
}

#[tokio::test]
async fn a_turn_that_fell_back_looks_beyond_a_former_home_that_has_kept_its_copy() -> Result<()> {
    let story = Story::begin().await?;
    let (cluster, &[_, home, ..]) = (&story.cluster, &story.others[..]) else { unreachable!() };
    let (_, group) = story.shards.iter().find(|(_, group)| group[0] == 0).expect("it was found before");
    let (owner, behind) = (group[0], group[2]);
    cluster.caches[behind].move_to(&story.name, &cluster.name(behind)).await?;
    for _ in 0..200 {
        cluster.caches[behind].home(&story.name).await?;
    }
    cluster.metadata().pause(Members::All)?;
    cluster.isolate(behind).await?;
    eventually("it has grown elsewhere", async || {
        let Ok(session) = cluster.caches[home].open(&story.name).await else { return Ok(false) };
        Ok(session.replace_from(4, blocks(4..6, BLOCK_BYTES)).await.is_ok())
    })
    .await?;
    cluster.kill(owner).await?;
    cluster.rejoin(behind).await?;

    let (turn, prompt) = (cluster.caches[behind].turn(&story.name).await?, Vec::from_iter(0..6));

    assert!(turn.fell_back());
    eventually("it is found", async || Ok(numbers(&resolve(&turn, &prompt).await?) == prompt)).await
}

/// A session of two blocks that has moved between two hosts outside its shard's group, and its handle from before.
struct Moved {
    cluster: Fixture,
    name: String,
    handle: Session,
    group: Vec<usize>,
    former: usize,
    home: usize,
}

impl Moved {
    async fn begin() -> Result<Self> {
        let cluster =
            Fixture::without_spares(ClusterOptions { memory_bytes: 16 << 20, ..options(5) }).await?;
        let (name, shards) = (cluster.name_owned_by(0, "agent").await?, groups(&cluster).await?);
        let (_, group) = shards.into_iter().find(|(_, it)| it[0] == 0).context("host 0 owns no shard")?;
        let others = Vec::from_iter((0..5).filter(|host| !group.contains(host)));
        let (former, home) = (others[0], others[1]);
        let handle = cluster.caches[former].open(&name).await?;
        handle.append(blocks(0..1, BLOCK_BYTES)).await?;
        handle.append(blocks(1..2, BLOCK_BYTES)).await?;
        cluster.caches[home].move_to(&name, &cluster.name(home)).await?;
        Ok(Self { cluster, name, handle, group, former, home })
    }

    /// Has the former home evict what it may, and then stops all changes of ownership.
    async fn evict(&self, keeps_a_block: bool) -> Result<()> {
        let (cluster, filler) = (&self.cluster, self.cluster.clients[self.former].cache("filler")?);
        eventually("it is evicted", async || {
            let session = filler.open("filler").await?;
            while session.append(blocks(session.len()..session.len() + 1, BLOCK_BYTES / 2)).await.is_ok() {}
            filler.free("filler").await?;
            let used = cluster.status(self.former).await?.used_bytes as usize;
            Ok(used / BLOCK_BYTES == usize::from(keeps_a_block))
        })
        .await?;
        // A copy of which nothing is left is forgotten within two seconds. Nothing shows that.
        tokio::time::sleep(Duration::from_secs(3)).await;
        // One backup is sent its entries in batches.
        for _ in 0..200 {
            cluster.caches[self.home].home(&self.name).await?;
        }
        Ok(cluster.metadata().pause(Members::All)?)
    }
}

impl Story {
    async fn begin() -> Result<Self> {
        let cluster = Fixture::without_spares(options(HOSTS)).await?;
        let name = cluster.name_owned_by(0, "agent").await?;
        let shards = groups(&cluster).await?;
        let (_, group) = shards.iter().find(|(_, group)| group[0] == 0).context("host 0 owns no shard")?;
        let others = Vec::from_iter((0..HOSTS).filter(|host| !group.contains(host)));
        cluster.caches[others[0]].open(&name).await?.append(blocks(0..4, BLOCK_BYTES)).await?;
        // One backup is sent its entries in batches, and it may be the one that survives.
        for _ in 0..200 {
            cluster.caches[others[0]].home(&name).await?;
        }
        Ok(Self { victims: [group[0], group[1]], cluster, name, others, shards })
    }

    async fn kill_victims(&self) -> Result<()> {
        // Paused first, so that no group is mended between one death and the next.
        self.victims.iter().try_for_each(|&host| self.cluster.pause(host))?;
        for host in self.victims {
            self.cluster.kill(host).await?;
        }
        Ok(())
    }

    /// Two new numbers. The shard of the second one's key has no victim, and that of the first has both or none.
    fn numbers_after(&self, prompt: &[u32], first_is_down: bool) -> Result<Range<u32>> {
        let (shards, namespace) = (&self.shards, Namespace::new(NAMESPACE)?);
        let group_of = |number: u32| {
            let slot = KeyId::of(&namespace, &number.to_le_bytes()).slot();
            &shards.iter().find(|(config, _)| config.covers(slot)).expect("every slot has a shard").1
        };
        let is_safe = |number| !group_of(number).iter().any(|host| self.victims.contains(host));
        let is_down = |number| group_of(number)[..2] == self.victims;
        let fits =
            |&first: &u32| is_safe(first + 1) && if first_is_down { is_down(first) } else { is_safe(first) };
        let first = (prompt[prompt.len() - 1] + 1..9000).find(fits).context("no key fits")?;
        Ok(first..first + 2)
    }
}

/// Each shard with its hosts, the owner first.
async fn groups(cluster: &Fixture) -> Result<Vec<(ShardConfig, Vec<usize>)>> {
    let map = cluster.clients[0].map().await?;
    let host_of = |node| {
        let member = map.members.iter().find(|member| member.id == node)?;
        (0..cluster.caches.len()).find(|&host| cluster.name(host) == member.name.as_str())
    };
    Ok(map
        .shards
        .iter()
        .map(|config| (config.clone(), config.members().filter_map(host_of).collect()))
        .collect())
}

async fn resolve(turn: &Turn, prompt: &[u32]) -> Result<Blocks> {
    Ok(turn.resolve(&keys(prompt)[..]).await?)
}

fn keys(numbers: &[u32]) -> Vec<Key> {
    numbers.iter().map(|number| Key::new(&number.to_le_bytes()).unwrap()).collect()
}
