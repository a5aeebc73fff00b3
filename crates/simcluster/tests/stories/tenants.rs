//! Tenants are kept apart, held to their rules and erased, whoever is away meanwhile.

use std::cell::Cell;
use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tensorkeel_client::{Cache, Error, Key, Retention, TenantInfo};
use tensorkeel_core::NodeKey;
use tensorkeel_simcluster::{DriveFault, NAMESPACE, Shape, Sim, block, blocks, key, story};

fn cache(sim: &Sim, host: usize, tenant: &str) -> Cache {
    sim.cache(host).for_tenant(tenant).unwrap()
}

fn keys(numbers: Range<u64>) -> Vec<Key> {
    numbers.map(key).collect()
}

async fn info(sim: &Sim, tenant: &str) -> Result<TenantInfo> {
    let all = sim.client(sim.running()[0]).tenants().await?;
    all.into_iter().find(|it| it.tenant.as_str() == tenant).context("it is not listed")
}

/// Each host stores a pinned session and a chain, of ten blocks each, and has all the chains in memory.
async fn fill(sim: &Sim, tenant: &str, first: u64) -> Result<()> {
    for host in sim.running() {
        let (own, first) = (cache(sim, host, tenant), first + 20 * host as u64);
        own.open(&sim.name(host)).await?.append(blocks(first..first + 10)).await?;
        own.retain(&sim.name(host), Retention::Pinned).await?;
        own.put(blocks(first + 10..first + 20)).await?;
        for reader in sim.running() {
            ensure!(cache(sim, reader, tenant).resolve(&keys(first + 10..first + 20)).await?.len() == 10);
        }
    }
    sim.rest(5).await;
    Ok(())
}

/// How many of those blocks `host` gives by their keys.
async fn served(sim: &Sim, host: usize, tenant: &str, first: u64) -> Result<usize> {
    let mut count = 0;
    for first in (first..).step_by(10).take(2 * sim.shape().hosts) {
        count += cache(sim, host, tenant).resolve(&keys(first..first + 10)).await?.len() as usize;
    }
    Ok(count)
}

fn on_drives(sim: &Sim, host: usize, numbers: Range<u64>) -> usize {
    sim.blocks_on_drives(host).unwrap().range(numbers).count()
}

async fn erase_while_away(leave: fn(&Sim), come_back: fn(&Sim)) -> Result<()> {
    let sim = Sim::start(Shape::with_drives(5)).await;
    fill(&sim, "acme", 0).await?;
    fill(&sim, "acme2", 1000).await?;
    let before = info(&sim, "acme").await?;
    assert!(before.memory_bytes >= 100 * 4096 && before.disk_bytes >= 100 * 4096, "{before:?}");
    assert_eq!(served(&sim, 0, "acme2", 0).await?, 0);

    leave(&sim);
    let erasure = sim.client(0).with_timeout(Duration::from_secs(30)).erase_tenant("acme").await?;

    assert_eq!((erasure.freed_sessions, erasure.unreachable), (5, vec![sim.client(4).node()]));
    for host in 0..4 {
        assert_eq!(served(&sim, host, "acme", 0).await?, 0);
        assert!(matches!(cache(&sim, host, "acme").read(&sim.name(host)).await, Err(Error::Miss(_))));
    }
    cache(&sim, 1, "acme").put(blocks(500..510)).await?;
    sim.rest(120).await;
    assert!((0..4).all(|host| on_drives(&sim, host, 0..100) == 0));

    come_back(&sim);
    sim.ready().await?;
    sim.rest(120).await;
    assert_eq!((served(&sim, 4, "acme", 0).await?, on_drives(&sim, 4, 0..100)), (0, 0));
    let after = info(&sim, "acme").await?;
    assert!(after.memory_bytes <= 20 * 4096 && after.disk_bytes < 20 * 4096, "{after:?}");
    sim.flush_memory().await?;
    assert_eq!(served(&sim, 4, "acme2", 1000).await?, 100);
    assert_eq!(cache(&sim, 4, "acme").resolve(&keys(500..510)).await?.len(), 10);
    Ok(())
}

#[test]
fn a_host_that_was_cut_off_erases_when_it_returns() {
    story(async || erase_while_away(|sim| sim.isolate(4), Sim::heal).await);
}

#[test]
fn a_host_that_was_paused_erases_when_it_returns() {
    story(async || erase_while_away(|sim| sim.pause(4), |sim| sim.resume(4)).await);
}

#[test]
fn a_host_that_had_no_power_erases_when_it_returns() {
    story(async || erase_while_away(|sim| sim.lose_power(4), |sim| sim.restart(4)).await);
}

#[test]
fn blocks_that_pass_from_fork_to_fork_do_not_outrun_an_erasure() {
    story(async || {
        let sim = Sim::start(Shape::with_drives(4)).await;
        let (acme, is_erased) = (cache(&sim, 1, "acme"), Cell::new(false));
        acme.open("0").await?.append(blocks(0..10)).await?;
        sim.cut_off_etcd(1);
        let hop = async {
            let mut at = 0;
            while !is_erased.get() && acme.fork(&at.to_string(), &(at + 1).to_string(), None).await.is_ok() {
                at += 1;
            }
        };
        let erase = async { (sim.client(0).erase_tenant("acme").await, is_erased.set(true)).0 };

        assert!(tokio::join!(hop, erase).1?.unreachable.is_empty());

        assert_eq!((acme.sessions().await?, served(&sim, 1, "acme", 0).await?), (vec![], 0));
        sim.rest(120).await;
        assert!((0..4).all(|host| on_drives(&sim, host, 0..10) == 0));
        Ok(())
    });
}

#[test]
fn an_erasure_that_a_dead_shard_holds_up_serves_nothing_and_clears_the_drives() {
    story(async || {
        let sim = Sim::start(Shape::with_drives(4)).await;
        fill(&sim, "acme", 0).await?;
        (1..4).for_each(|host| sim.pause(host));

        assert!(matches!(sim.client(0).erase_tenant("acme").await, Err(Error::Unconfirmed(_))));

        assert!(matches!(cache(&sim, 0, "acme").resolve(&keys(10..20)).await, Err(Error::Unavailable(_))));
        sim.rest(20).await;
        assert_eq!(on_drives(&sim, 0, 0..100), 0);
        (1..4).for_each(|host| sim.resume(host));
        sim.eventually(async || Ok(sim.client(1).erase_tenant("acme").await?)).await?;
        sim.rest(120).await;
        for host in 0..4 {
            assert_eq!((served(&sim, host, "acme", 0).await?, on_drives(&sim, host, 0..100)), (0, 0));
        }
        Ok(())
    });
}

#[test]
fn a_put_for_a_session_is_for_the_tenants_own() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(3)).await;
        let (plain, acme, other) = (sim.cache(0), cache(&sim, 0, "acme"), cache(&sim, 0, "other"));
        let beside = sim.client(1).cache("tokens")?.for_tenant("acme")?;
        for own in [&plain, &acme, &other] {
            own.open("agent").await?.append(blocks(0..1)).await?;
        }
        let full_name = acme.namespace().to_string();
        acme.put_for(NAMESPACE, "agent", blocks(10..20)).await?;
        beside.put_for(NAMESPACE, "agent", blocks(20..30)).await?;
        beside.put_for(&full_name, "agent", blocks(30..40)).await?;
        let found = async || {
            let mut count = 0;
            for (own, numbers) in [(&acme, 10..20), (&beside, 20..30), (&beside, 30..40)] {
                count += own.resolve(&keys(numbers)).await?.len();
            }
            anyhow::Ok(count)
        };

        for stranger in [&plain, &other] {
            stranger.free("agent").await?;
            assert_eq!(found().await?, 30);
            let put = stranger.put_for(&full_name, "agent", blocks(40..50)).await;
            assert!(matches!(put, Err(Error::Invalid(_))), "{put:?}");
        }
        acme.free("agent").await?;
        assert_eq!(found().await?, 0);
        Ok(())
    });
}

#[test]
fn a_drop_covers_the_namespace_of_every_tenant_unless_it_names_one() {
    story(async || {
        let sim = Sim::start(Shape::with_drives(4)).await;
        for (tenant, first) in [("a", 0), ("b", 100), ("c", 200)] {
            fill(&sim, tenant, first).await?;
        }
        let another_model = sim.client(0).cache("another")?.for_tenant("b")?;
        another_model.put(blocks(1000..1010)).await?;
        sim.cache(0).put(blocks(300..310)).await?;

        assert_eq!(cache(&sim, 0, "a").drop_all().await?, 4);
        assert_eq!((served(&sim, 1, "a", 0).await?, served(&sim, 1, "b", 100).await?), (0, 80));
        assert_eq!(sim.cache(1).resolve(&keys(300..310)).await?.len(), 10);
        assert_eq!(sim.cache(0).sessions().await?, []);

        assert_eq!(sim.cache(0).drop_all().await?, 8);
        for host in 0..4 {
            assert_eq!((served(&sim, host, "b", 100).await?, served(&sim, host, "c", 200).await?), (0, 0));
        }
        sim.rest(120).await;
        assert!((0..4).all(|host| on_drives(&sim, host, 0..1000) == 0));
        assert_eq!(another_model.resolve(&keys(1000..1010)).await?.len(), 10);
        Ok(())
    });
}

/// How many of its 1,000 idle blocks a tenant finds after another has written 96 MiB from `hosts`, and what that one holds.
async fn flood(drives: usize, hosts: u64, quota: Option<u64>) -> Result<(u32, TenantInfo)> {
    let sim = Sim::start(Shape { drives, disk_bytes: 16 << 20, ..Shape::in_memory(4) }).await;
    sim.client(0).set_tenant_quotas("flood", quota, quota.map(|it| 2 * it)).await?;
    for at in 0..20 {
        cache(&sim, at as usize % 4, "calm").put(blocks(50 * at..50 * at + 50)).await?;
    }
    for at in 0..384 {
        let own =
            sim.client((at % hosts) as usize).cache(&format!("model-{}", at % 3))?.for_tenant("flood")?;
        own.put(Vec::from_iter((4 * at..4 * at + 4).map(|it| block(it, 64 << 10)))).await?;
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    sim.rest(10).await;
    let mut hits = 0;
    for at in 0..20 {
        hits += cache(&sim, at as usize % 4, "calm").resolve(&keys(50 * at..50 * at + 50)).await?.len();
    }
    Ok((hits, info(&sim, "flood").await?))
}

async fn flood_at_quota(drives: usize, hosts: u64) -> Result<()> {
    let (hits, held) = flood(drives, hosts, Some(4 << 20)).await?;
    assert_eq!(hits, 1000);
    assert!((3 << 20..9 << 19).contains(&held.memory_bytes), "{held:?}");
    assert!(drives == 0 || (6 << 20..9 << 20).contains(&held.disk_bytes), "{held:?}");
    Ok(())
}

#[test]
fn a_flood_without_a_quota_evicts_another_tenant() {
    story(async || {
        assert_eq!(flood(1, 4, None).await?.0, 0);
        Ok(())
    });
}

#[test]
fn a_flood_at_its_quotas_evicts_only_its_own() {
    story(async || flood_at_quota(1, 4).await);
}

#[test]
fn one_host_can_use_a_whole_quota() {
    story(async || flood_at_quota(0, 1).await);
}

#[test]
fn a_retention_deletes_what_lies_idle_and_keeps_a_prefix_that_is_in_use() {
    story(async || {
        let sim = Sim::start(Shape::with_drives(4)).await;
        fill(&sim, "acme", 0).await?;
        fill(&sim, "other", 1000).await?;
        cache(&sim, 0, "acme").put(blocks(500..510)).await?;
        for first in [510, 520] {
            cache(&sim, 1, "acme").put_after(Some(key(504)), blocks(first..first + 10)).await?;
        }
        let used = [keys(500..505), keys(520..530)].concat();
        sim.client(0).set_tenant_retention("acme", Some(Duration::from_secs(600))).await?;
        sim.rest(450).await;
        assert!((0..4).any(|host| on_drives(&sim, host, 0..100) > 0));
        assert_eq!(cache(&sim, 0, "acme").sessions().await?.len(), 4);
        assert_eq!(cache(&sim, 1, "acme").resolve(&used).await?.len(), 15);

        sim.rest(300).await;

        assert!((0..4).all(|host| on_drives(&sim, host, 0..100) == 0));
        assert_eq!((served(&sim, 0, "acme", 0).await?, served(&sim, 0, "other", 1000).await?), (0, 80));
        for host in [1, 1, 3] {
            assert_eq!(cache(&sim, host, "acme").resolve(&used).await?.len(), 15, "on host {host}");
            sim.rest(300).await;
        }
        Ok(())
    });
}

#[test]
fn a_retention_keeps_a_prompt_in_use_that_a_freed_session_had_used_last() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(3)).await;
        let own = cache(&sim, 0, "acme");
        sim.client(0).set_tenant_retention("acme", Some(Duration::from_secs(10))).await?;
        own.put(blocks(0..8)).await?;
        let session = own.open("agent").await?;
        session.append(blocks(0..8)).await?;
        drop(session.resolve().await?);
        own.free("agent").await?;

        for _ in 0..30 {
            assert_eq!(own.resolve(&keys(0..8)).await?.len(), 8);
            sim.rest(1).await;
        }

        sim.rest(20).await;
        assert_eq!(own.resolve(&keys(0..8)).await?.len(), 0);
        Ok(())
    });
}

#[test]
fn byte_hours_do_not_fall_whichever_node_is_silent() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(3)).await;
        cache(&sim, 0, "acme").put(blocks(0..1)).await?;
        sim.rest(65).await;
        let read = async |host| {
            anyhow::Ok(sim.client(host).tenants().await?[0].byte_hours.context("none are listed")?.memory)
        };
        let before = read(0).await?;
        assert!(before > 0);

        for host in 0..3 {
            sim.pause(host);
            assert!(read((host + 1) % 3).await? >= before);
            sim.resume(host);
            sim.ready().await?;
        }
        Ok(())
    });
}

#[test]
fn byte_hours_are_written_soon_after_etcd_is_back() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(3)).await;
        cache(&sim, 0, "acme").put(blocks(0..4)).await?;
        sim.rest(270).await;
        (0..3).for_each(|host| sim.cut_off_etcd(host));
        sim.rest(130).await;
        sim.heal();
        sim.rest(60).await;

        (0..3).for_each(|host| sim.kill(host));
        (0..3).for_each(|host| sim.restart(host));
        sim.ready().await?;

        assert!(info(&sim, "acme").await?.byte_hours.is_some_and(|it| it.memory > 0));
        Ok(())
    });
}

#[test]
fn what_has_ended_is_explained_as_evicted_or_as_expired() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(1)).await;
        cache(&sim, 0, "evicted").open("agent").await?.append(blocks(0..1)).await?;
        for number in 0..40 {
            sim.cache(0).open(&number.to_string()).await?.append(vec![block(number, 256 << 10)]).await?;
        }
        sim.client(0).set_tenant_retention("expired", Some(Duration::from_secs(200))).await?;
        cache(&sim, 0, "expired").open("agent").await?.append(blocks(0..1)).await?;
        cache(&sim, 0, "expired").put(blocks(1..2)).await?;

        sim.rest(300).await;

        for tenant in ["evicted", "expired"] {
            let told = sim.client(0).explain(cache(&sim, 0, tenant).namespace().0.as_str(), "agent").await?;
            assert!(told.record.is_none() && told.events[0].text.starts_with(tenant), "{told:?}");
        }
        let events = sim.client(0).overview().await?.events;
        assert!(
            events.iter().any(|it| it.text.starts_with("blocks by keys in ~tenant/expired/")),
            "{events:?}"
        );
        Ok(())
    });
}

#[test]
fn byte_hours_are_counted_through_an_outage_of_etcd_and_outlast_every_node() {
    story(async || {
        let sim = Sim::start(Shape::with_drives(3)).await;
        // One write to etcd does not hold them all.
        for number in 0..150 {
            cache(&sim, number % 3, &number.to_string()).put(blocks(0..1)).await?;
        }
        sim.rest(30).await;
        let held = sim.client(0).tenants().await?;
        (0..3).for_each(|host| sim.cut_off_etcd(host));
        sim.rest(400).await;
        assert_eq!(info(&sim, "0").await?.byte_hours, None);
        sim.heal();
        sim.rest(320).await;
        let are_counted_for = async |minutes: Range<f64>| {
            let now = sim.client(1).tenants().await?;
            assert_eq!((held.len(), now.len()), (150, 150));
            for (held, used) in held.iter().zip(now.iter().map(|it| it.byte_hours.unwrap())) {
                for (bytes, used) in [(held.memory_bytes, used.memory), (held.disk_bytes, used.disk)] {
                    assert!(minutes.contains(&(60.0 * used as f64 / bytes as f64)), "{used} for {held:?}");
                }
            }
            anyhow::Ok(())
        };
        are_counted_for(11.7..12.1).await?;

        (0..3).for_each(|host| sim.kill(host));
        (0..3).for_each(|host| sim.restart(host));
        sim.ready().await?;

        are_counted_for(7.0..12.1).await
    });
}

#[test]
fn a_key_encrypts_new_blocks_and_earlier_ones_still_open() {
    story(async || {
        let sim = Sim::start(Shape::with_drives(4)).await;
        let file = |host| format!("{}/key", sim.data_dir(host));
        let restart_with = async |digit: &str| {
            futures::future::try_join_all(sim.running().into_iter().map(|host| sim.terminate(host))).await?;
            (0..4).try_for_each(|host| std::fs::write(file(host), digit.repeat(64)))?;
            let private = || std::os::unix::fs::PermissionsExt::from_mode(0o600);
            (0..4).try_for_each(|host| std::fs::set_permissions(file(host), private()))?;
            (0..4).for_each(|host| sim.restart(host));
            sim.rest(20).await;
            anyhow::Ok(())
        };
        fill(&sim, "plain", 0).await?;
        (0..4).for_each(|host| sim.add_arg(host, &format!("--cache-key-file={}", file(host))));
        restart_with("a").await?;
        fill(&sim, "secret", 1000).await?;

        restart_with("a").await?;

        assert!((0..4).any(|host| on_drives(&sim, host, 0..100) > 0));
        assert!((0..4).all(|host| on_drives(&sim, host, 1000..1100) == 0));
        assert_eq!((served(&sim, 0, "plain", 0).await?, served(&sim, 0, "secret", 1000).await?), (80, 80));
        Ok(())
    });
}

#[test]
fn a_host_that_has_not_heard_of_an_erasure_lists_none_of_its_blocks_again() {
    story(async || {
        let sim = Sim::start(Shape::with_drives(5)).await;
        let (away, other) = (cache(&sim, 4, "acme"), cache(&sim, 4, "acme2"));
        let versions = away.open("parent").await?.append(blocks(0..10)).await?;
        away.put(blocks(10..20)).await?;
        sim.isolate(4);
        sim.cut_off_etcd(4);
        sim.client(0).with_timeout(Duration::from_secs(30)).erase_tenant("acme").await?;

        let adoption = async {
            let turn = away.turn("heir").await?;
            let found = turn.resolve(&keys(10..20)[..]).await?;
            turn.append(found.len(), blocks(20..21)).await
        };
        let return_without_etcd = async {
            tokio::time::sleep(Duration::from_millis(100)).await;
            sim.heal();
            sim.cut_off_etcd(4);
        };
        drop(tokio::join!(away.fork_exact("parent", "child", &versions), adoption, return_without_etcd));
        sim.rest(15).await;

        for host in 0..4 {
            assert_eq!(cache(&sim, host, "acme").resolve(&keys(0..10)).await?.len(), 0);
            assert_eq!(cache(&sim, host, "acme").resolve(&keys(10..20)).await?.len(), 0);
        }
        assert!(away.open("new").await.is_err() && cache(&sim, 0, "acme").sessions().await?.is_empty());
        other.open("new").await?.append(blocks(30..40)).await?;
        sim.heal();
        sim.eventually(async || Ok(away.open("new").await?.append(blocks(30..40)).await?)).await.map(drop)
    });
}

/// Expected to fail: hosts that hear each other, but neither the rest nor etcd, do not take themselves for cut off.
#[test]
#[should_panic(expected = "they were served as confirmed")]
fn hosts_that_are_cut_off_together_mark_what_they_serve_after_a_drop() {
    let scene = async || {
        let sim = Sim::start(Shape::in_memory(12)).await;
        sim.cache(0).put(blocks(0..8)).await?;
        let map = sim.client(0).map().await?;
        let shares_a_shard = |host: &usize| {
            let pair = [11, *host].map(|it| NodeKey::of(&sim.client(it).node()));
            map.shards.iter().any(|it| it.members().filter(|node| pair.contains(&node.key)).count() == 2)
        };
        let other = (1..11).find(|it| !shares_a_shard(it)).context("all share one")?;
        assert_eq!(sim.cache(11).resolve(&keys(0..8)).await?.len(), 8);
        sim.partition(&[other, 11], &Vec::from_iter((0..11).filter(|it| *it != other)));
        [other, 11].into_iter().for_each(|host| sim.cut_off_etcd(host));

        sim.eventually(async || Ok(sim.cache(0).drop_all().await?)).await?;
        sim.rest(20).await;

        let found = sim.cache(11).resolve(&keys(0..8)).await?;
        ensure!(found.is_empty() || found.stale(), "unmarked");
        Ok(())
    };
    let run = tensorkeel_simcluster::run(scene, 0).unwrap();
    assert!(!run.log.contains("unmarked"), "they were served as confirmed");
    assert!(run.has_passed, "{}", run.log);
}

#[test]
fn one_of_two_hosts_marks_what_it_serves_while_the_other_may_have_dropped_it() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(2)).await;
        sim.cache(0).put(blocks(0..8)).await?;
        assert!(!sim.cache(1).resolve(&keys(0..8)).await?.stale());
        sim.isolate(1);
        sim.rest(10).await;

        let report = sim.cache(0).drop_and_report().await?;
        sim.cache(0).put(blocks(10..18)).await?;

        assert_eq!(report.unreachable, [sim.client(1).node()]);
        let found = sim.cache(1).resolve(&keys(0..8)).await?;
        assert_eq!((found.len(), found.stale()), (8, true));
        // The host that has taken every shard knows of all drops.
        let found = sim.cache(0).resolve(&keys(10..18)).await?;
        assert_eq!((found.len(), found.stale()), (8, false));
        Ok(())
    });
}

#[test]
fn a_host_that_is_cut_off_marks_what_it_serves_after_a_drop() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(4)).await;
        sim.cache(0).put(blocks(0..8)).await?;
        assert!(!sim.cache(3).resolve(&keys(0..8)).await?.stale());
        sim.isolate(3);

        let report = sim.cache(0).drop_and_report().await?;

        assert_eq!(report.unreachable, [sim.client(3).node()]);
        let found = sim.cache(3).resolve(&keys(0..8)).await?;
        assert_eq!((found.len(), found.stale()), (8, true));
        Ok(())
    });
}

#[test]
fn no_blocks_stay_in_a_directory_that_the_cache_has_left() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(3).arg("--cache-disk=64MiB")).await;
        fill(&sim, "acme", 0).await?;
        assert!(on_drives(&sim, 0, 0..60) > 0);
        sim.terminate(0).await?;
        sim.add_arg(0, &format!("--cache-dirs={}/nvme", sim.data_dir(0)));
        sim.restart(0);
        sim.ready().await?;

        assert_eq!(sim.client(1).erase_tenant("acme").await?.unreachable, []);

        sim.rest(120).await;
        assert_eq!(on_drives(&sim, 0, 0..60), 0);
        Ok(())
    });
}

#[test]
fn no_blocks_stay_in_a_directory_that_only_the_settings_name() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(3)).await;
        for host in 0..3 {
            let dir = sim.data_dir(host);
            let file = format!("{dir}/node.toml");
            std::fs::write(&file, format!("cache_disk = '64MiB'\ncache_dirs = ['{dir}/cache/nvme']"))?;
            sim.terminate(host).await?;
            sim.add_arg(host, &format!("--config={file}"));
            sim.restart(host);
            sim.ready().await?;
        }
        sim.rest(20).await;
        fill(&sim, "acme", 0).await?;
        sim.terminate(0).await?;
        assert!(on_drives(&sim, 0, 0..60) > 0);
        // Earlier releases kept no such list.
        std::fs::remove_file(format!("{}/cache-dirs", sim.data_dir(0)))?;
        sim.add_arg(0, "--cache-disk=0");
        sim.restart(0);
        sim.ready().await?;

        assert_eq!(sim.client(1).erase_tenant("acme").await?.unreachable, []);

        sim.rest(120).await;
        assert_eq!(on_drives(&sim, 0, 0..60), 0);
        Ok(())
    });
}

async fn erase_beside_a_faulty_drive(fault: DriveFault, restarts: bool) -> Result<()> {
    let sim = Sim::start(Shape::with_drives(4)).await;
    fill(&sim, "acme", 0).await?;
    assert!(on_drives(&sim, 3, 0..80) > 0);
    sim.set_drive(3, 0, Some(fault));
    if restarts {
        sim.restart(3);
        sim.rest(30).await;
    }

    assert_eq!(sim.client(0).erase_tenant("acme").await?.unreachable, [sim.client(3).node()]);

    sim.set_drive(3, 0, None);
    if restarts {
        sim.restart(3);
    }
    sim.rest(120).await;
    assert_eq!(on_drives(&sim, 3, 0..80), 0);
    assert_eq!(sim.client(0).erase_tenant("acme").await?.unreachable, []);
    Ok(())
}

#[test]
fn an_erasure_names_a_host_whose_drive_cannot_be_written() {
    story(async || erase_beside_a_faulty_drive(DriveFault::Failed, false).await);
    story(async || erase_beside_a_faulty_drive(DriveFault::Hung, false).await);
    story(async || erase_beside_a_faulty_drive(DriveFault::Failed, true).await);
    story(async || erase_beside_a_faulty_drive(DriveFault::Hung, true).await);
}
