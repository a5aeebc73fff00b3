//! Versions that are saved and rolled out as their changes.

use std::fs;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use tensorkeel_catalog::Backup;
use tensorkeel_client::{Error, Name, PublishOptions, Source, Weights, Writer};
use tensorkeel_core::NodeKey;
use tensorkeel_core::weights::{Blob, Delta, Located};
use tensorkeel_simcluster::{Shape, Sim, story};

pub(crate) const SHARD_BYTES: u64 = 300_001;
const SHARDS: [&str; 2] = ["a", "b"];

/// Bytes that do not pack, of which each step changes one in 200.
fn contents(shard: &str, step: usize) -> Vec<u8> {
    let mut state = u64::from(shard.as_bytes()[0]);
    let mut bytes = Vec::from_iter((0..SHARD_BYTES).map(|_| {
        state = state.wrapping_mul(0x5851_f42d_4c95_7f2d).wrapping_add(1);
        (state >> 56) as u8
    }));
    for step in 0..step {
        bytes.iter_mut().skip(step).step_by(200).for_each(|byte| *byte = !*byte);
    }
    bytes
}

pub(crate) fn source(shards: &[&str], step: usize) -> Source {
    Source::Buffers(shards.iter().map(|&name| (name.into(), contents(name, step).into())).collect())
}

/// Returns the bytes that it has sent.
async fn publish(sim: &Sim, host: usize, step: usize, base: Option<usize>) -> Result<u64, Error> {
    let options = PublishOptions { writer: None, base: base.map(|base| base.to_string()) };
    let client = sim.client(host).with_timeout(Duration::from_secs(30));
    Ok(client
        .publish_as(options, "model", &step.to_string(), source(&SHARDS, step), |_| {})
        .await?
        .sent_bytes)
}

async fn publish_up_to(sim: &Sim, last: usize) -> Result<()> {
    for step in 0..=last {
        let sent_bytes = publish(sim, 0, step, step.checked_sub(1)).await?;
        ensure!(step == 0 || sent_bytes < SHARD_BYTES / 20, "step {step} sent {sent_bytes} bytes");
    }
    Ok(())
}

pub(crate) async fn assert_step(weights: &Weights, step: usize) -> Result<()> {
    for shard in weights.shards().await? {
        assert!(*shard == *contents(shard.name(), step));
    }
    Ok(())
}

async fn load(sim: &Sim, host: usize, step: usize) -> Result<Weights> {
    let client = sim.client(host).with_timeout(Duration::from_secs(20));
    let weights = client.weights("model", &step.to_string()).await?;
    assert_step(&weights, step).await.map(|()| weights)
}

async fn locate(sim: &Sim, step: usize) -> Result<Located> {
    Ok(sim.client(sim.running()[0]).locate("model", &step.to_string()).await?)
}

pub(crate) async fn holders(sim: &Sim, step: usize) -> Result<(Vec<usize>, Vec<usize>)> {
    let holders = locate(sim, step).await?.holders();
    let is_holder = |&host: &usize| holders.contains(&NodeKey::of(&Name::new(&sim.name(host)).unwrap()));
    Ok(sim.running().into_iter().partition(is_holder))
}

/// Flips a byte of one file of a version's first delta, on the disk of `host`.
async fn damage(sim: &Sim, host: usize, step: usize, file: fn(&Delta) -> Blob) -> Result<()> {
    let group = locate(sim, step).await?.placement_groups.remove(0);
    let (id, Blob { hash, len }) = (group.id, file(&group.deltas[0]));
    let path = format!("{}/weights-1/{}-{}/{hash}-{len}", sim.data_dir(host), id.upload, id.index);
    let byte = fs::read(&path)?[len as usize / 2];
    Ok(fs::File::options().write(true).open(path)?.write_all_at(&[!byte], len / 2)?)
}

pub(crate) async fn sent_bytes(sim: &Sim, hosts: &[usize]) -> Result<u64> {
    let statuses = try_join_all(hosts.iter().map(async |&host| sim.client(host).status().await)).await?;
    Ok(statuses.iter().map(|status| status.sent_bytes).sum())
}

#[test]
fn only_changes_travel_to_a_host_that_has_any_earlier_step() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(4)).await;
        publish_up_to(&sim, 3).await?;
        let (_, others) = holders(&sim, 3).await?;
        load(&sim, others[0], 0).await?;

        let before = sent_bytes(&sim, &sim.running()).await?;
        let first = load(&sim, others[0], 1).await?;
        try_join_all((0..4).map(|_| load(&sim, others[0], 3))).await?;

        assert!(sent_bytes(&sim, &sim.running()).await? - before < SHARD_BYTES / 4);
        assert_step(&first, 1).await?;
        load(&sim, others[1], 3).await.map(drop)
    });
}

#[test]
fn a_step_waits_for_a_base_that_is_still_arriving_unless_that_is_given_up() {
    async fn with(is_given_up: bool) -> Result<()> {
        let sim = Sim::start(crate::upcoming::slow(3)).await;
        publish_up_to(&sim, 1).await?;
        let (holders, others) = holders(&sim, 1).await?;
        let before = sent_bytes(&sim, &holders).await?;

        let client = sim.client(others[0]).with_timeout(Duration::from_secs(20));
        let base = client.open_weights("model", "0", None).await?;
        let step = client.open_weights("model", "1", None).await?;
        let base = (!is_given_up).then_some(base);

        assert_step(&step, 1).await?;
        if let Some(base) = base {
            assert_step(&base, 0).await?;
            assert!(sent_bytes(&sim, &holders).await? - before < 3 * SHARD_BYTES);
        }
        Ok(())
    }
    story(async || with(false).await);
    story(async || with(true).await);
}

#[test]
fn writers_that_hold_nothing_publish_deltas_with_the_digest_of_a_whole_publish() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(4)).await;
        publish_up_to(&sim, 0).await?;
        let (_, others) = holders(&sim, 0).await?;
        let write = async |index: usize| {
            let writer = Some(Writer { index: index as u32, count: 2, attempt: Name::new("a")? });
            let (options, source) =
                (PublishOptions { writer, base: Some("0".into()) }, source(&[SHARDS[index]], 1));
            sim.client(others[index]).publish_as(options, "model", "1", source, |_| {}).await
        };

        let parts = try_join_all([0, 1].map(write)).await?;

        let whole = sim.client(0).publish("other", "1", source(&SHARDS, 1)).await?;
        assert!(
            parts
                .iter()
                .all(|it| it.sent_bytes < SHARD_BYTES / 20 && it.upload.manifest == whole.upload.manifest)
        );
        assert_eq!(sim.client(0).publish("model", "same", source(&SHARDS, 1)).await?.sent_bytes, 0);
        assert!(matches!(publish(&sim, 0, 2, Some(9)).await, Err(Error::Miss(_))));
        load(&sim, others[0], 1).await.map(drop)
    });
}

#[test]
fn a_delta_outlasts_its_bases_a_restore_a_lost_holder_a_drain_and_a_stop() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(6)).await;
        publish_up_to(&sim, 2).await?;
        assert_eq!(sim.client(0).prune("model", 1.try_into()?).await?.len(), 2);
        assert_eq!(publish(&sim, 0, 2, Some(1)).await?, 0);
        sim.rest(5).await;
        let backup = Backup::decode(&sim.catalog().back_up().await?.encode())?;
        (0..6).for_each(|host| sim.lose_power(host));
        sim.catalog().restore(&backup, 6, 0).await?;
        (0..6).for_each(|host| sim.restart(host));
        sim.ready().await?;

        let (first, _) = holders(&sim, 2).await?;
        sim.lose_power(first[0]);
        sim.forget(first[0]).await?;
        sim.drain(first[1]).await?;
        sim.terminate(first[1]).await?;
        let (second, others) = holders(&sim, 2).await?;
        sim.lose_power(second[0]);
        sim.terminate(second[1]).await?;

        sim.eventually(async || load(&sim, others[0], 2).await).await.map(drop)
    });
}

#[test]
fn damage_to_a_root_on_one_holder_and_to_a_patch_on_the_other_is_mended() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(3)).await;
        publish_up_to(&sim, 2).await?;
        sim.client(0).prune("model", 1.try_into()?).await?;
        let (holders, others) = holders(&sim, 2).await?;
        damage(&sim, holders[0], 2, |delta| delta.root).await?;
        damage(&sim, holders[1], 2, |delta| delta.steps[1].patch).await?;

        load(&sim, others[0], 2).await.map(drop)
    });
}

#[test]
fn a_base_that_is_damaged_on_both_holders_harms_no_later_step_and_is_mended_by_its_publish() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(4)).await;
        publish_up_to(&sim, 1).await?;
        let (holders, others) = holders(&sim, 1).await?;
        load(&sim, 0, 1).await?;
        for &host in &holders {
            damage(&sim, host, 1, |delta| delta.root).await?;
        }

        // One publisher has the base in memory, and the other cannot get it.
        for (host, step) in [(0, 2), (others[0], 3)] {
            assert!(publish(&sim, host, step, Some(1)).await? >= SHARD_BYTES);
            load(&sim, others[1], step).await?;
        }
        publish(&sim, 0, 1, None).await?;

        assert_eq!(locate(&sim, 1).await?.deltas().count(), 0);
        sim.kill(0);
        load(&sim, others[1], 1).await.map(drop)
    });
}

#[test]
fn a_base_may_be_deleted_at_any_moment_of_a_publish() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(3)).await;
        sim.delay_etcd(0, Duration::from_millis(10));
        publish_up_to(&sim, 0).await?;
        let mut were_deltas = Vec::new();
        for step in 1..16 {
            let delete = async {
                tokio::time::sleep(Duration::from_millis(20) * step as u32).await;
                sim.client(1).delete_version("model", &(step - 1).to_string()).await
            };
            let (published, deleted) = futures::join!(publish(&sim, 0, step, Some(step - 1)), delete);
            deleted?;
            match published {
                Err(Error::Miss(_)) => drop(publish(&sim, 0, step, None).await?),
                sent_bytes => were_deltas.push(sent_bytes? < SHARD_BYTES),
            }
            sim.rest(1).await;
            load(&sim, 2, step).await?;
        }
        assert!(were_deltas.contains(&true) && were_deltas.contains(&false), "{were_deltas:?}");
        Ok(())
    });
}

#[test]
fn a_chain_begins_anew_after_24_steps() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(3)).await;
        publish_up_to(&sim, 24).await?;

        assert_eq!(publish(&sim, 0, 25, Some(24)).await?, 2 * SHARD_BYTES);
        assert!(publish(&sim, 0, 26, Some(25)).await? < SHARD_BYTES / 20);
        try_join_all([24, 26].map(|step| load(&sim, 2, step))).await.map(drop)
    });
}

#[test]
fn a_host_without_room_for_two_versions_loads_the_next_in_place_of_its_base() {
    story(async || {
        let sim = Sim::start(Shape { memory_bytes: 1 << 20, ..Shape::in_memory(3) }).await;
        publish_up_to(&sim, 2).await?;

        for step in 0..3 {
            load(&sim, 2, step).await?;
            sim.rest(1).await;
        }
        Ok(())
    });
}
