//! Clusters with more members than may own shards.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use tensorkeel_catalog::Watermark;
use tensorkeel_core::Name;
use tensorkeel_core::policy::{Action, Proposal};
use tensorkeel_simcluster::{Shape, Sim, blocks, key, story, story_with_seeds};

use crate::stops::store_sessions;

const SEATS: usize = 4;

fn large(shape: Shape) -> Shape {
    shape.arg(&format!("--max-owners={SEATS}"))
}

fn host_named(name: &str) -> usize {
    name.trim_start_matches("host-").parse().unwrap()
}

/// The owners, and everybody who is in a shard's group, as the last running host knows them.
async fn directory(sim: &Sim) -> Result<[BTreeSet<usize>; 2]> {
    let map = sim.client(*sim.running().last().unwrap()).map().await?;
    let host = |key| map.members.iter().find(|it| it.id.key == key).map(|it| host_named(it.name.as_str()));
    let owners = map.shards.iter().filter_map(|it| host(it.owner.key)).collect();
    Ok([owners, map.shards.iter().flat_map(|it| it.members()).filter_map(|it| host(it.key)).collect()])
}

/// Waits until all seats are taken, by hosts that run, and no other keeps any of the directory.
async fn full_house(sim: &Sim) -> Result<BTreeSet<usize>> {
    sim.eventually(async || {
        let [owners, keepers] = directory(sim).await?;
        ensure!(owners.len() == SEATS && owners == keepers, "{owners:?} own, and {keepers:?} keep");
        ensure!(owners.iter().all(|it| sim.running().contains(it)), "not all of {owners:?} run");
        Ok(owners)
    })
    .await
}

fn wards(sim: &Sim, owners: &BTreeSet<usize>) -> Vec<usize> {
    sim.running().into_iter().filter(|host| !owners.contains(host)).collect()
}

async fn await_mark(sim: &Sim, host: usize, silent: bool) -> Result<()> {
    sim.within(std::time::Duration::from_secs(15), async || {
        let member = sim.catalog().member(&Name::new(&sim.name(host))?).await?;
        ensure!(member.is_some_and(|it| it.silent == silent), "host-{host} has the wrong mark");
        Ok(())
    })
    .await
}

#[test]
fn other_hosts_come_and_go_without_moving_a_shard() {
    story(async || {
        let sim = Sim::start(large(Shape { racks: 4, ..Shape::in_memory(12) })).await;
        let owners = full_house(&sim).await?;
        assert_eq!(BTreeSet::from_iter(owners.iter().map(|host| host % 4)).len(), 4);
        let (before, wards) = (sim.client(0).map().await?.shards, wards(&sim, &owners));
        assert_eq!(before.len(), 4 * SEATS);

        sim.lose_power(wards[0]);
        sim.kill(wards[1]);
        sim.terminate(wards[2]).await?;
        sim.drain(wards[3]).await?;
        let newcomer = sim.add_host().await?;
        sim.ready().await?;
        sim.rest(30).await;

        sim.cache(newcomer).open("agent").await?.append(blocks(0..10)).await?;
        assert_eq!(sim.client(newcomer).map().await?.shards, before);
        Ok(())
    });
}

#[test]
fn a_seat_is_filled_again_after_a_death_a_stop_and_a_drain() {
    story(async || {
        let sim = Sim::start(large(Shape::in_memory(10))).await;
        let home = wards(&sim, &full_house(&sim).await?)[0];
        let names = Vec::from_iter((0..20).map(|number| format!("agent-{number}")));
        for name in &names {
            sim.cache(home).open(name).await?.append(blocks(0..2)).await?;
        }
        let victim = async || {
            Ok::<_, anyhow::Error>(full_house(&sim).await?.into_iter().find(|it| *it != home).unwrap())
        };

        sim.lose_power(victim().await?);
        sim.terminate(victim().await?).await?;
        let drained = victim().await?;
        sim.drain(drained).await?;

        assert!(!full_house(&sim).await?.contains(&drained));
        for name in &names {
            assert_eq!(sim.cache(home).read(name).await?.len(), 2);
        }
        Ok(())
    });
}

#[test]
fn shards_outlast_one_owner_after_another_without_the_policy() {
    story(async || {
        let sim = Sim::start(large(Shape::in_memory(12))).await;
        sim.client(0).switch_policy("shards", false).await?;
        sim.cache(0).open("agent").await?.append(blocks(0..2)).await?;

        for _ in 0..6 {
            sim.lose_power(directory(&sim).await?[0].iter().copied().find(|it| *it != 0).unwrap_or(11));
            sim.rest(5).await;
            sim.ready().await?;
        }

        assert_eq!(sim.cache(0).read("agent").await?.len(), 2);
        Ok(())
    });
}

#[test]
fn a_host_without_a_seat_is_marked_and_not_ready_only_while_it_is_cut_off() {
    story(async || {
        let sim = Sim::start(large(Shape::in_memory(8))).await;
        let owners = full_house(&sim).await?;
        let (ward, owner) = (wards(&sim, &owners)[0], *owners.first().unwrap());
        sim.rest(3).await;

        for host in [ward, owner] {
            sim.isolate(host);
            await_mark(&sim, host, true).await?;
            sim.rest(5).await;
            assert!(!sim.client(host).status().await?.ready);
            sim.heal();
            await_mark(&sim, host, false).await?;
            sim.ready().await?;
        }
        Ok(())
    });
}

#[test]
fn a_host_that_keeps_stalling_is_not_marked_each_time() {
    story(async || {
        let sim = Sim::start(large(Shape::in_memory(8))).await;
        let ward = wards(&sim, &full_house(&sim).await?)[0];
        let (name, mut marks) = (Name::new(&sim.name(ward))?, Vec::new());

        for _ in 0..5 {
            sim.rest(3).await;
            sim.pause(ward);
            sim.rest(6).await;
            marks.push(sim.catalog().member(&name).await?.is_some_and(|it| it.silent));
            sim.resume(ward);
        }

        assert_eq!(marks, [true, true, false, false, false]);
        Ok(())
    });
}

#[test]
fn hosts_without_a_seat_stay_ready_while_an_owner_and_etcd_are_down() {
    story(async || {
        let sim = Sim::start(large(Shape::in_memory(12))).await;
        let owners = full_house(&sim).await?;
        sim.etcd().pause();
        sim.lose_power(*owners.first().unwrap());

        for _ in 0..10 {
            sim.rest(1).await;
            for ward in wards(&sim, &owners) {
                assert!(sim.client(ward).status().await?.ready);
            }
        }
        Ok(())
    });
}

#[test]
fn the_drives_make_up_for_a_host_without_a_seat_and_a_whole_stop_keeps_the_seats() {
    story(async || {
        let sim = Sim::start(large(Shape::with_drives(8))).await;
        let owners = full_house(&sim).await?;
        let wards = wards(&sim, &owners);
        sim.cache(wards[0]).open("agent").await?.append(blocks(0..100)).await?;
        sim.rest(5).await;

        for &ward in &wards[..2] {
            sim.lose_power(ward);
            sim.rest(60).await;
        }
        let running = sim.running();
        try_join_all(running.iter().map(|&host| sim.terminate(host))).await?;
        running.iter().for_each(|&host| sim.restart(host));
        sim.ready().await?;

        assert_eq!(sim.cache(wards[2]).read("agent").await?.len(), 100);
        assert_eq!(full_house(&sim).await?, owners);
        Ok(())
    });
}

#[test]
fn owners_beyond_the_limit_hand_their_shards_over() {
    story(async || {
        let sim = Sim::start(large(Shape::in_memory(12))).await;
        let client = sim.client(0);
        sim.cache(0).open("agent").await?.append(blocks(0..2)).await?;
        client.switch_policy("shards", false).await?;
        for (number, config) in client.map().await?.shards.iter().enumerate() {
            let action = Action::MoveShard { shard: config.shard, to: Name::new(&sim.name(number % 12))? };
            client.propose("spread", vec![Proposal { action, reason: String::new() }]).await?;
        }
        assert!(directory(&sim).await?[0].len() > 2 * SEATS);

        client.switch_policy("shards", true).await?;
        let owners = full_house(&sim).await?;
        sim.rest(30).await;

        assert_eq!(full_house(&sim).await?, owners);
        assert_eq!(sim.cache(1).read("agent").await?.len(), 2);
        Ok(())
    });
}

#[test]
fn a_cluster_that_grows_fills_its_seats_and_no_more() {
    story(async || {
        let sim = Sim::start(large(Shape::in_memory(1))).await;
        for _ in 0..7 {
            sim.add_host().await?;
        }
        let owners = full_house(&sim).await?;
        sim.rest(30).await;
        assert_eq!(full_house(&sim).await?, owners);
        Ok(())
    });
}

#[test]
fn policies_run_although_the_first_members_of_the_ring_have_left() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(12)).await;
        for member in &sim.client(0).map().await?.members[..7] {
            let host = host_named(member.name.as_str());
            sim.terminate(host).await?;
            sim.lose_power(host);
            sim.ready().await?;
        }

        let newcomer = sim.add_host().await?;
        sim.rest(30).await;

        assert!(sim.client(newcomer).status().await?.owned_shards > 0);
        Ok(())
    });
}

#[test]
fn a_host_without_shards_notes_new_tokens_on_its_disk_but_no_join_or_death() {
    story(async || {
        let sim = Sim::start(large(Shape::in_memory(8))).await;
        let owners = full_house(&sim).await?;
        let ward = wards(&sim, &owners)[0];
        let noted = || Watermark::load(sim.data_dir(ward).as_ref()).map(|mark| mark.map(|it| it.revision));
        sim.rest(15).await;
        let before = noted()?;

        let newcomer = sim.add_host().await?;
        sim.rest(5).await;
        sim.kill(newcomer);
        await_mark(&sim, newcomer, true).await?;
        sim.rest(15).await;
        assert_eq!((noted()?, sim.client(ward).map().await?.members.len()), (before, 9));

        sim.kill(*owners.first().unwrap());
        full_house(&sim).await?;
        sim.rest(5).await;
        assert!(noted()? > before);
        Ok(())
    });
}

#[test]
fn a_quiet_fleet_pings_drives_seldom_and_still_replaces_a_holder_that_loses_power() {
    story(async || {
        let sim = Sim::start(large(Shape::with_drives(10)).arg("--lease=1s")).await;
        let owners = full_house(&sim).await?;
        sim.cache(0).open("agent").await?.append(blocks(0..8)).await?;
        sim.rest(30).await;
        let idle = sim.work_during(sim.rest(20)).await;
        // A ping and its answer for each of nine peers would be 18 a second.
        assert!(idle.sent["Fragments"].messages / (10 * 20) < 9, "{:?}", idle.sent["Fragments"]);

        let holders = async || {
            let statuses =
                try_join_all(sim.running().into_iter().map(async |it| sim.client(it).status().await)).await?;
            let counts = sim.running().into_iter().zip(statuses);
            anyhow::Ok(Vec::from_iter(counts.filter(|(_, it)| it.disk.fragments > 0).map(|(host, _)| host)))
        };
        sim.lose_power(holders().await?.into_iter().find(|it| !owners.contains(it)).unwrap());
        sim.rest(16).await;
        assert_eq!(holders().await?.len(), 8);
        Ok(())
    });
}

#[test]
fn shards_outlast_one_rack_after_the_other_has_been_restarted() {
    story(async || {
        let sim = Sim::start(large(Shape { racks: 2, ..Shape::in_memory(8) })).await;
        try_join_all([1, 3, 5, 7].map(|host| sim.terminate(host))).await?;
        [1, 3, 5, 7].into_iter().for_each(|host| sim.restart(host));
        sim.rest(25).await;
        sim.ready().await?;
        let names = store_sessions(&sim, 1).await?;

        [0, 2, 4, 6].into_iter().for_each(|host| sim.lose_power(host));

        for name in &names {
            assert_eq!(sim.eventually(async || Ok(sim.cache(3).read(name).await?.len())).await?, 2);
        }
        Ok(())
    });
}

/// A ward has put blocks, and is cut off for so many `seconds` while their namespace is dropped.
async fn a_ward_learns_of_a_drop_after_a_cut(seconds: u64) -> Result<()> {
    let sim = Sim::start(Shape::in_memory(22).arg("--max-owners=20").arg("--lease=1s")).await;
    sim.rest(10).await;
    let [owners, _] = directory(&sim).await?;
    let ward = wards(&sim, &owners)[0];
    for number in 0..100 {
        sim.cache(ward).put(blocks(number..number + 1)).await?;
    }
    sim.rest(2).await;

    sim.partition(&[ward], &Vec::from_iter(sim.running().into_iter().filter(|it| *it != ward)));
    let dropper = sim.cache(*owners.first().unwrap());
    tokio::join!(dropper.drop_all(), sim.rest(seconds)).0?;
    sim.heal();
    sim.rest(4).await;

    for number in 0..100 {
        assert_eq!(sim.cache(ward).resolve(&[key(number)]).await?.len(), 0);
    }
    Ok(())
}

#[test]
fn a_ward_learns_what_it_has_missed_on_links_that_their_owners_gave_up() {
    story_with_seeds(2, async || a_ward_learns_of_a_drop_after_a_cut(13).await);
}
