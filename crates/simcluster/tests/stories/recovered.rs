//! A shard that loses its owner and a backup recovers the other backup's lists, and confirms none of them.

use std::ops::Range;

use anyhow::{Context, Result, ensure};
use tensorkeel_client::{Blocks, Error, Key};
use tensorkeel_core::{KeyId, Name, Namespace, NodeKey, SessionId, Slot};
use tensorkeel_simcluster::{LinkFault, Shape, Sim, block, blocks, key, story};

/// A cluster, and one of its shards that is to be lost.
struct Scene {
    sim: Sim,
    slots: (Slot, Slot),
    /// The owner and its backups.
    group: Vec<usize>,
    /// The other hosts.
    others: Vec<usize>,
}

impl Scene {
    async fn start(shape: Shape) -> Result<Self> {
        let sim = Sim::start(shape.arg("--spare-copies=never")).await;
        let shard = sim.client(0).map().await?.shards[0].clone();
        let host =
            |node| sim.running().into_iter().find(|host| NodeKey::of(&sim.client(*host).node()) == node);
        let group = Vec::from_iter(shard.members().filter_map(|node| host(node.key)));
        let others = sim.running().into_iter().filter(|host| !group.contains(host)).collect();
        Ok(Self { sim, slots: (shard.shard.0, shard.last), group, others })
    }

    fn covers(&self, slot: Slot) -> bool {
        (self.slots.0..=self.slots.1).contains(&slot)
    }

    /// Names of sessions in the shard.
    fn names<const N: usize>(&self) -> [String; N] {
        self.names_in(self.sim.cache(0).namespace())
    }

    fn names_in<const N: usize>(&self, namespace: &Namespace) -> [String; N] {
        let slot =
            |name: &str| SessionId { name: Name::new(name).unwrap(), namespace: namespace.clone() }.slot();
        let mut names = (0..).map(|number| format!("agent-{number}")).filter(|name| self.covers(slot(name)));
        std::array::from_fn(|_| names.next().unwrap())
    }

    /// A hundred blocks from about `from` on, whose chain would be in the shard.
    fn chain(&self, from: u64) -> Range<u64> {
        let slot = |number| KeyId::of(self.sim.cache(0).namespace(), key(number).as_bytes()).slot();
        let first = (from..).find(|number| self.covers(slot(*number))).unwrap();
        first..first + 100
    }

    /// The last backup hears nothing of the owner, which cannot replace it without etcd.
    fn keep_last_backup_behind(&self) {
        self.sim.cut_off_etcd(self.group[0]);
        self.sim.isolate(self.group[2]);
    }

    /// The owner and its first backup die together, and come back with nothing.
    async fn lose(&self) -> Result<()> {
        self.group[..2].iter().for_each(|host| self.sim.kill(*host));
        self.sim.heal();
        self.sim.rest(2).await;
        for host in &self.group[..2] {
            self.sim.wipe_drives(*host)?;
            self.sim.restart(*host);
        }
        self.sim.ready().await?;
        self.sim.rest(3).await;
        Ok(())
    }

    /// How many of the blocks `host` gives by their keys, and whether they are stale.
    async fn found(&self, host: usize, numbers: &Range<u64>) -> Result<(u32, bool)> {
        Ok(checked(&self.sim.cache(host).resolve(&keys(numbers)).await?, numbers.start))
    }

    fn is_on_drives(&self, numbers: &Range<u64>) -> bool {
        let on = |host| self.sim.blocks_on_drives(host).unwrap().range(numbers.clone()).next().is_some();
        self.sim.running().into_iter().any(on)
    }
}

fn with_two_parities() -> Shape {
    Shape::with_drives(6).arg("--cache-stripe=2+2")
}

fn keys(numbers: &Range<u64>) -> Vec<Key> {
    numbers.clone().map(key).collect()
}

fn checked(view: &Blocks, first: u64) -> (u32, bool) {
    for (at, (_, bytes)) in (0..).zip(blocks(first..first + u64::from(view.len()))) {
        assert_eq!(view.bytes(at), Some(bytes));
    }
    (view.len(), view.stale())
}

#[test]
fn a_turn_adopts_its_recovered_list_without_writing_it_again() {
    story(async || {
        let scene = Scene::start(with_two_parities()).await?;
        let Scene { sim, group, others, .. } = &scene;
        let names = scene.names::<3>();
        // The home dies too, or lives and has the next turn, or lives while another host has that.
        let hosts = [(group[0], others[0]), (others[1], others[1]), (others[1], others[2])];
        let conversations = || names.iter().zip(hosts).zip([0..100, 1000..1100, 2000..2100]);
        for ((name, (home, _)), numbers) in conversations() {
            let session = sim.cache(home).open(name).await?;
            session.append(blocks(numbers.start..numbers.start + 30)).await?;
            session.append(blocks(numbers.start + 30..numbers.end)).await?;
        }
        sim.rest(5).await;

        scene.lose().await?;
        sim.rest(60).await;

        assert!(sim.cache(0).sessions().await?.iter().map(|it| it.session.is_recovered()).eq([true; 3]));
        let adoption = async || {
            for ((name, (_, host)), numbers) in conversations() {
                assert!(matches!(sim.cache(host).read(name).await, Err(Error::Miss(_))));
                assert_eq!(scene.found(group[2], &numbers).await?, (100, true));
                let (turn, prompt) =
                    (sim.cache(host).turn(name).await?, keys(&(numbers.start..numbers.end + 1)));
                assert_eq!(turn.session().context("it fell back")?.len(), 0);
                assert_eq!(turn.prefix_len(&prompt).await?, 100);
                assert_eq!(checked(&turn.resolve(&prompt[..]).await?, numbers.start), (100, true));
                turn.append(100, blocks(numbers.end..numbers.end + 1)).await?;
            }
            sim.rest(150).await;
            anyhow::Ok(())
        };
        let work = sim.work_during(async { adoption().await.unwrap() }).await;

        assert!(work.disk_written_bytes < 100 * 4096, "{work:?}");
        sim.flush_memory().await?;
        for ((name, _), numbers) in conversations() {
            assert_eq!(checked(&sim.cache(group[1]).read(name).await?, numbers.start), (101, false));
            assert_eq!(scene.found(group[2], &numbers).await?, (100, false));
        }
        Ok(())
    });
}

#[test]
fn without_drives_the_home_keeps_the_bytes_of_a_recovered_list() {
    story(async || {
        let scene = Scene::start(Shape::in_memory(5)).await?;
        let (Scene { sim, others, .. }, [name]) = (&scene, scene.names());
        let old = sim.cache(others[0]).open(&name).await?;
        old.append(blocks(0..100)).await?;
        sim.rest(1).await;

        scene.lose().await?;
        scene.lose().await?;

        assert!(matches!(old.append(blocks(100..101)).await, Err(Error::Moved(_))));
        let turn = sim.cache(others[1]).turn(&name).await?;
        let (mut stream, mut given) = (turn.stream(keys(&(0..101))), 0);
        while let Some(batch) = stream.next().await? {
            assert!(batch.is_empty() || checked(&batch, given).1);
            given += u64::from(batch.len());
        }
        turn.adopt().await?;
        drop((stream, turn));
        assert_eq!(checked(&sim.cache(others[1]).read(&name).await?, 0), (100, false));

        sim.cache(0).free(&name).await?;
        sim.rest(2).await;
        for host in sim.running() {
            assert_eq!(sim.client(host).status().await?.used_bytes, 0);
        }
        Ok(())
    });
}

#[test]
fn a_recovered_chain_is_stale_until_a_put_goes_on_from_it() {
    story(async || {
        let scene = Scene::start(with_two_parities()).await?;
        let Scene { sim, group, others, .. } = &scene;
        // It is extended away from a dead home, or at home, or branched from.
        let chains = [
            (group[0], scene.chain(0), 100),
            (others[0], scene.chain(5000), 100),
            (others[1], scene.chain(10_000), 64),
        ];
        for (host, numbers, _) in &chains {
            sim.cache(*host).put(blocks(numbers.clone())).await?;
        }
        sim.rest(5).await;

        scene.lose().await?;

        for (_, numbers, kept) in &chains {
            assert_eq!(scene.found(others[2], numbers).await?, (100, true));
            let new = numbers.end + 100..numbers.end + 101;
            let prompt = [keys(&(numbers.start..numbers.start + kept)), keys(&new)].concat();
            assert!(sim.cache(others[0]).resolve(&prompt).await?.stale());
            sim.cache(others[0]).put(blocks(new)).await?;
            for host in others {
                let view = sim.cache(*host).resolve(&prompt).await?;
                assert_eq!((view.missed(), view.stale()), (0, false));
            }
        }
        Ok(())
    });
}

#[test]
fn frees_and_drops_remove_what_was_recovered_from_the_drives_too() {
    story(async || {
        let scene = Scene::start(with_two_parities()).await?;
        let (Scene { sim, others, .. }, [early, late, dropped]) = (&scene, scene.names());
        let (cache, chain) = (sim.cache(others[0]), scene.chain(5000));
        for (name, numbers) in [(&early, 0..100), (&late, 1000..1100), (&dropped, 2000..2100)] {
            cache.open(name).await?.append(blocks(numbers)).await?;
        }
        cache.put(blocks(chain.clone())).await?;
        sim.rest(5).await;

        cache.free(&early).await?;
        scene.lose().await?;

        assert_eq!(scene.found(others[1], &(0..100)).await?, (0, false));
        assert_eq!(sim.cache(others[1]).turn(&early).await?.resolve(&keys(&(0..100))[..]).await?.len(), 0);
        let rest = [1000..1100, 2000..2100, chain];
        for numbers in &rest {
            assert_eq!(scene.found(others[1], numbers).await?, (100, true));
        }
        sim.cache(others[2]).free(&late).await?;
        assert_eq!(scene.found(others[1], &rest[0]).await?, (0, false));
        sim.cache(others[2]).drop_all().await?;
        for numbers in &rest {
            assert_eq!(scene.found(others[1], numbers).await?, (0, false));
        }
        sim.rest(120).await;
        sim.eventually(async || {
            ensure!(!scene.is_on_drives(&(0..u64::MAX)));
            Ok(())
        })
        .await
    });
}

#[test]
fn freeing_all_that_is_listed_leaves_no_recovered_list() {
    story(async || {
        let scene = Scene::start(with_two_parities()).await?;
        let (Scene { sim, others, .. }, [name]) = (&scene, scene.names());
        sim.cache(others[0]).open(&name).await?.append(blocks(0..100)).await?;
        sim.rest(5).await;
        scene.lose().await?;
        assert_eq!(scene.found(others[1], &(0..100)).await?, (100, true));

        for info in sim.cache(others[2]).sessions().await? {
            sim.cache(others[2]).free(info.session.name.as_str()).await?;
        }

        for host in sim.running() {
            assert_eq!(scene.found(host, &(0..100)).await?, (0, false));
        }
        sim.rest(120).await;
        assert!(sim.cache(0).sessions().await?.is_empty() && !scene.is_on_drives(&(0..100)));
        Ok(())
    });
}

#[test]
fn a_free_that_the_lone_backup_has_missed_is_unconfirmed_and_leaves_no_confirmed_list() {
    story(async || {
        let scene = Scene::start(with_two_parities()).await?;
        let (Scene { sim, group, others, .. }, [name, other]) = (&scene, scene.names());
        let cache = sim.cache(others[0]);
        sim.cache(group[0]).open(&name).await?.append(blocks(0..100)).await?;
        sim.rest(5).await;
        scene.keep_last_backup_behind();

        assert!(matches!(cache.free(&name).await, Err(Error::Unconfirmed(_))));
        assert!(matches!(cache.free(&name).await, Err(Error::Unavailable(_))));
        assert!(matches!(cache.drop_all().await, Err(Error::Unconfirmed(_))));
        cache.open(&other).await?.append(blocks(500..501)).await?;
        assert_eq!(cache.sessions().await?.len(), 1);
        scene.group[..2].iter().for_each(|host| sim.lose_power(*host));
        scene.lose().await?;

        assert!(matches!(cache.read(&name).await, Err(Error::Miss(_))));
        assert!(matches!(cache.fork(&name, "child", None).await, Err(Error::Miss(_))));
        assert_eq!(cache.open(&name).await?.len(), 0);
        // The free has committed, so the drives may have erased the blocks meanwhile.
        assert!(cache.sessions().await?.iter().any(|it| it.session.is_recovered() && it.blocks == 100));
        assert!(matches!(scene.found(others[0], &(0..100)).await?, (0, _) | (100, true)));
        let reserved =
            SessionId { name: Name::new(&name)?, namespace: cache.namespace().clone() }.recovered();
        assert!(matches!(cache.read(reserved.name.as_str()).await, Err(Error::Invalid(_))));
        Ok(())
    });
}

#[test]
fn nothing_that_was_freed_cut_or_replaced_while_a_backup_was_cut_off_comes_back() {
    story(async || {
        let scene = Scene::start(with_two_parities()).await?;
        let (Scene { sim, group, others, .. }, [freed, cut, replaced]) = (&scene, scene.names());
        let (cache, mut sessions) = (sim.cache(others[0]), Vec::new());
        for (name, first) in [(&freed, 0), (&cut, 1000), (&replaced, 2000)] {
            let session = cache.open(name).await?;
            session.append(blocks(first..first + 100)).await?;
            sessions.push(session);
        }
        sim.rest(5).await;
        sim.harm_links(&group[..1], &group[2..], LinkFault::Cut);

        cache.free(&freed).await?;
        sessions[1].truncate(10).await?;
        cache.turn(&replaced).await?.append(10, blocks(3000..3001)).await?;
        group[..2].iter().for_each(|host| sim.lose_power(*host));
        scene.lose().await?;

        for (first, kept) in [(0, 0), (1000, 10), (2000, 10)] {
            assert_eq!(scene.found(others[1], &(first..first + 100)).await?.0, kept);
        }
        Ok(())
    });
}

async fn remove_all_while_a_backup_is_cut_off(is_erasure: bool) -> Result<()> {
    let scene = Scene::start(with_two_parities()).await?;
    let Scene { sim, group, others, .. } = &scene;
    let cache = sim.cache(others[0]).for_tenant("acme")?;
    let [name] = scene.names_in(cache.namespace());
    cache.open(&name).await?.append(blocks(0..100)).await?;
    sim.rest(5).await;
    sim.harm_links(&group[..1], &group[2..], LinkFault::Cut);

    match is_erasure {
        true => drop(sim.client(others[0]).erase_tenant("acme").await?),
        false => drop(cache.drop_all().await?),
    }
    group[..2].iter().for_each(|host| sim.lose_power(*host));
    scene.lose().await?;

    assert!(cache.sessions().await?.is_empty() && cache.resolve(&keys(&(0..100))).await?.is_empty());
    Ok(())
}

#[test]
fn nothing_that_was_dropped_or_erased_while_a_backup_was_cut_off_comes_back() {
    story(async || remove_all_while_a_backup_is_cut_off(false).await);
    story(async || remove_all_while_a_backup_is_cut_off(true).await);
}

#[test]
fn beside_a_silent_backup_further_removals_are_refused_and_a_withheld_sessions_turn_falls_back() {
    story(async || {
        let scene = Scene::start(Shape::in_memory(5)).await?;
        let (cache, [first, second]) = (scene.sim.cache(scene.others[0]), scene.names());
        let sessions = [cache.open(&first).await?, cache.open(&second).await?];
        for session in &sessions {
            session.append(blocks(0..10)).await?;
        }
        scene.keep_last_backup_behind();

        assert!(matches!(sessions[0].replace_from(9, blocks(20..21)).await, Err(Error::Unconfirmed(_))));
        assert!(matches!(sessions[1].replace_from(9, blocks(20..21)).await, Err(Error::Unavailable(_))));
        let traffic = async {
            for number in 10..200 {
                cache.turn(&second).await?.append(number as u32, blocks(number..number + 1)).await?;
                tokio::time::sleep(std::time::Duration::from_millis(50)).await;
            }
            Ok(())
        };
        assert!(tokio::try_join!(cache.turn(&first), traffic)?.0.fell_back());
        Ok(())
    });
}

#[test]
fn a_shard_that_loses_every_member_lets_no_session_adopt_what_was_put_for_a_freed_one() {
    story(async || {
        let scene = Scene::start(Shape::in_memory(7)).await?;
        let (Scene { sim, group, others, .. }, [name]) = (&scene, scene.names());
        sim.client(0).switch_policy("shards", false).await?;
        let (cache, number) =
            (sim.cache(others[0]), crate::attachments::number_owned_by(sim, others[0]).await?);
        sim.cache(group[0]).open(&name).await?;
        sim.partition(group, others);
        sim.rest(3).await;
        let mut put = number..number + 1;
        while cache.turn(&name).await?.append(0, blocks(put.clone())).await?.is_empty() {
            put = put.end..put.end + 1;
        }

        sim.cache(group[0]).free(&name).await?;
        group.iter().for_each(|host| sim.kill(*host));
        sim.heal();
        group.iter().for_each(|host| sim.restart(*host));
        sim.eventually(async || Ok(sim.cache(others[1]).open(&name).await?)).await?;
        sim.ready().await?;

        for _ in 0..2 {
            assert_eq!(scene.found(others[1], &put).await?.0, 0);
            sim.rest(70).await;
        }
        Ok(())
    });
}

#[test]
fn an_erasure_that_a_backup_has_missed_is_unconfirmed_and_its_repeat_ends_what_was_recovered() {
    story(async || {
        let scene = Scene::start(Shape::in_memory(7)).await?;
        let Scene { sim, group, others, .. } = &scene;
        let cache = |host, tenant| sim.cache(host).for_tenant(tenant);
        for tenant in ["acme", "other"] {
            let own = cache(group[2], tenant)?;
            let [name] = scene.names_in(own.namespace());
            own.open(&name).await?.append(blocks(0..100)).await?;
        }
        sim.rest(5).await;
        scene.keep_last_backup_behind();

        assert!(matches!(sim.client(others[0]).erase_tenant("acme").await, Err(Error::Unconfirmed(_))));
        group[..2].iter().for_each(|host| sim.lose_power(*host));
        scene.lose().await?;
        assert!(cache(others[1], "acme")?.resolve(&keys(&(0..100))).await.is_err());
        sim.client(others[0]).erase_tenant("acme").await?;
        sim.rest(30).await;

        for (tenant, expected) in [("other", 100), ("acme", 0)] {
            assert_eq!(
                cache(others[1], tenant)?.resolve(&keys(&(0..100))).await?.len(),
                expected,
                "{tenant}"
            );
        }
        let held = sim.client(others[0]).tenants().await?;
        assert_eq!(Vec::from_iter(held.iter().map(|it| it.memory_bytes > 0)), [false, true]);
        Ok(())
    });
}

/// A turn on the first of the other hosts puts blocks while its shard is down. Gives its name and keys, as the hosts return.
async fn put_during_a_loss(scene: &Scene) -> Result<(String, Vec<Key>)> {
    let (Scene { sim, group, others, .. }, [name]) = (scene, scene.names());
    let (cache, mut prompt) = (sim.cache(others[0]), keys(&(0..100)));
    cache.open(&name).await?.append(blocks(0..100)).await?;
    sim.rest(5).await;

    group[..2].iter().for_each(|host| sim.kill(*host));
    sim.rest(1).await;
    let turn = cache.turn(&name).await?;
    turn.resolve(&prompt[..]).await?;
    for number in 1000..1008 {
        if !turn.append(prompt.len() as u32, blocks(number..number + 1)).await?.is_empty() {
            prompt.push(key(number));
        }
        sim.rest(1).await;
    }
    group[..2].iter().for_each(|host| sim.restart(*host));
    Ok((name, prompt))
}

#[test]
fn a_turn_finds_its_recovered_list_and_what_it_has_put_during_the_outage() {
    story(async || {
        let scene = Scene::start(with_two_parities()).await?;
        let (name, prompt) = put_during_a_loss(&scene).await?;
        let (sim, cache) = (&scene.sim, scene.sim.cache(scene.others[0]));

        sim.eventually(async || {
            let turn = cache.turn(&name).await?;
            let view = turn.resolve(&prompt[..]).await?;
            assert!(view.len() >= 100 && view.stale(), "{} blocks", view.len());
            ensure!(!turn.fell_back() && view.missed() == 0);
            Ok(turn.adopt().await?)
        })
        .await?;
        assert_eq!(cache.read(&name).await?.len() as usize, prompt.len());
        Ok(())
    });
}

#[test]
fn the_first_turn_long_after_a_loss_finds_what_was_put_during_the_outage() {
    story(async || {
        let scene = Scene::start(with_two_parities()).await?;
        let (name, prompt) = put_during_a_loss(&scene).await?;
        scene.sim.rest(20).await;

        let turn = scene.sim.cache(scene.others[0]).turn(&name).await?;

        assert!(prompt.len() > 100);
        assert_eq!(turn.resolve(&prompt[..]).await?.len() as usize, prompt.len());
        Ok(())
    });
}

#[test]
fn an_unconfirmed_put_does_not_cost_a_turn_the_recovered_blocks_before_it() {
    story(async || {
        let scene = Scene::start(Shape::in_memory(5)).await?;
        let (Scene { sim, others, .. }, [name]) = (&scene, scene.names());
        let (cache, next) = (sim.cache(others[0]), 5000);
        let other = crate::attachments::name_owned_by(sim, others[1]).await?;
        cache.open(&other).await?;
        cache.open(&name).await?.append(blocks(1000..1100)).await?;
        cache.put_for(cache.namespace().0.as_str(), &other, blocks(next..next + 1)).await?;
        sim.client(0).switch_policy("shards", false).await?;
        sim.rest(1).await;
        scene.lose().await?;
        sim.etcd().pause();
        sim.isolate(others[1]);

        let prompt = [keys(&(1000..1100)), vec![key(next)]].concat();
        let turn = cache.turn(&name).await?;

        assert_eq!(checked(&turn.resolve(&prompt[..]).await?, 1000), (100, true));
        assert!(!turn.fell_back());
        Ok(())
    });
}

/// The last backup puts a chain, and is cut off together with etcd. The other backup then puts other bytes for those keys.
async fn put_again_beside_a_silent_backup(scene: &Scene) -> Result<Range<u64>> {
    let (Scene { sim, group, others, .. }, numbers) = (scene, scene.chain(0));
    sim.cache(group[2]).put(blocks(numbers.clone())).await?;
    sim.rest(1).await;
    scene.keep_last_backup_behind();
    let new = Vec::from_iter(numbers.clone().map(|it| block(it, 24)));

    let versions = sim.cache(group[1]).put(new.clone()).await?;

    let view = sim.cache(others[1]).resolve_exact(&keys(&numbers), &versions).await?;
    assert!(view.iter().map(|it| it.data()).eq(new.iter().map(|(_, data)| &data[..])));
    Ok(numbers)
}

#[test]
fn a_silent_backups_keys_are_put_again_without_etcd_and_either_version_stays_whole_after_a_loss() {
    story(async || {
        let scene = Scene::start(Shape::in_memory(5)).await?;
        let numbers = put_again_beside_a_silent_backup(&scene).await?;

        scene.group[..2].iter().for_each(|host| scene.sim.lose_power(*host));
        scene.lose().await?;

        for host in scene.sim.running() {
            let view = scene.sim.cache(host).resolve(&keys(&numbers)).await?;
            for (found, (number, (_, old))) in view.iter().zip(numbers.clone().zip(blocks(numbers.clone()))) {
                assert!(found.data() == old || found.data() == block(number, 24).1, "host {host}");
            }
        }
        Ok(())
    });
}
