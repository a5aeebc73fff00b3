//! Tenants as an operator sees them. The simulator's stories have the faults.

use anyhow::{Context, Result};
use serde_json::json;
use tensorkeel_client::{Cache, Error, Key};
use tensorkeel_cluster::ClusterOptions;

use crate::fixture::{Fixture, NAMESPACE, blocks, eventually, numbers, options};
use crate::web::send_with;

fn keys(numbers: std::ops::Range<u32>) -> Vec<Key> {
    blocks(numbers, 0).into_iter().map(|(key, _)| key).collect()
}

/// A pinned session called `agent`, and blocks that were put for it.
async fn fill(cluster: &Fixture, tenant: &str) -> Result<Cache> {
    let cache = cluster.caches[1].for_tenant(tenant)?;
    cache.open("agent").await?.append(blocks(0..4, 4096)).await?;
    cache.put_for(NAMESPACE, "agent", blocks(10..14, 4096)).await?;
    let pinned = cluster.command(0, &["sessions", "pin", "agent", "--tenant", tenant]).await?;
    assert_eq!(pinned["sessions"][0]["retention"], "pinned");
    Ok(cache)
}

async fn held(cache: &Cache) -> Result<u32> {
    let in_session = match cache.read("agent").await {
        Err(Error::Miss(_)) => 0,
        view => view?.len(),
    };
    Ok(in_session + cache.resolve(&keys(10..14)).await?.len())
}

#[tokio::test]
async fn the_tenants_command_lists_sets_rules_and_erases() -> Result<()> {
    let cluster = Fixture::start(3).await?;
    let run = async |line: &str| cluster.command(0, &Vec::from_iter(line.split(' '))).await;
    assert_eq!(run("tenants").await?, json!({"tenants": []}));
    let (acme, other) = (fill(&cluster, "acme").await?, fill(&cluster, "acme2").await?);

    run("tenants quota acme --memory 30MB --disk 1GB").await?;
    run("tenants retain acme 1h").await?;
    let listed = run("tenants").await?["tenants"].take();
    assert_eq!([&listed[0]["tenant"], &listed[1]["tenant"]], ["acme", "acme2"]);
    assert!(listed[0]["memory_bytes"].as_u64() >= Some(8 * 4096));
    let rules = &listed[0]["rules"];
    assert_eq!([&rules["memory_quota_bytes"], &rules["disk_quota_bytes"]], [30_000_000, 1_000_000_000]);
    assert_eq!(rules["retention"]["secs"], 3600);
    let rules = run("tenants quota acme --disk 2GB").await?["tenants"][0]["rules"].take();
    assert!(rules["memory_quota_bytes"].is_null() && !rules["retention"].is_null());
    for (line, word) in [
        ("tenants erase a/b", "tenant's name"),
        ("tenants retain acme 500ms", "whole seconds"),
        ("namespaces quota ~tenant/acme/m 1GB", "tenants quota"),
    ] {
        assert!(run(line).await?["error"].to_string().contains(word), "{line}");
    }

    assert_eq!(run("tenants erase acme").await?["freed_sessions"], 1);

    assert_eq!((held(&acme).await?, held(&other).await?), (0, 8));
    assert_eq!(held(&fill(&cluster, "acme").await?).await?, 8);
    Ok(())
}

#[tokio::test]
async fn frees_and_drops_take_only_the_tenants_that_they_are_meant_for() -> Result<()> {
    let cluster = Fixture::start(3).await?;
    let run = async |line: &str| cluster.command(2, &Vec::from_iter(line.split(' '))).await;
    let mut caches = Vec::new();
    for tenant in ["a", "b", "c", "d"] {
        caches.push(fill(&cluster, tenant).await?);
    }
    let listed = run(&format!("sessions -n {NAMESPACE}")).await?;
    assert_eq!(listed["sessions"].as_array().map(Vec::len), Some(4));

    for (line, error, expected) in [
        ("sessions free agent", "several namespaces", [8, 8, 8, 8]),
        ("sessions free agent --tenant e", "no session", [8, 8, 8, 8]),
        (&format!("sessions free agent -n {NAMESPACE}"), "--tenant", [8, 8, 8, 8]),
        ("sessions free agent --tenant a", "null", [0, 8, 8, 8]),
        (&format!("sessions free agent -n {NAMESPACE} --tenant b"), "null", [0, 0, 8, 8]),
        (&format!("namespaces drop {NAMESPACE} --tenant c"), "null", [0, 0, 0, 8]),
        (&format!("namespaces drop {NAMESPACE}"), "null", [0, 0, 0, 0]),
    ] {
        assert!(run(line).await?["error"].to_string().contains(error), "{line}");
        assert_eq!(futures::future::try_join_all(caches.iter().map(held)).await?, expected, "{line}");
    }
    cluster.nothing_is_left().await
}

/// Those of each tier.
fn hits_in(metrics: &str, tenant: &str) -> Vec<u32> {
    let series = format!(r#"tensorkeel_hit_blocks_total{{model="{NAMESPACE}",tenant="{tenant}""#);
    metrics.lines().filter_map(|it| it.strip_prefix(&series)?.rsplit(' ').next()?.parse().ok()).collect()
}

#[tokio::test]
async fn metrics_name_tenants_only_behind_a_token() -> Result<()> {
    let token = tempfile::NamedTempFile::new()?;
    std::fs::write(&token, "0123456789abcdef")?;
    let with_token = vec![format!("--http-token-file={}", token.path().display())];
    for (node_args, tenant, hits) in [(Vec::new(), "", 16), (with_token, "acme", 8)] {
        let cluster =
            Fixture::with(ClusterOptions { http: Some("127.0.0.1:0".into()), node_args, ..options(2) })
                .await?;
        let address = cluster.status(0).await?.url.context("it has no address")?.replace("http://", "");
        for tenant in ["acme", "acme2"] {
            fill(&cluster, tenant).await?;
            assert_eq!(held(&cluster.caches[0].for_tenant(tenant)?).await?, 8);
        }

        let (_, text) =
            send_with(&address, "GET", "/metrics", "authorization: Bearer 0123456789abcdef\r\n").await?;

        let counts = hits_in(&text, tenant);
        assert_eq!((counts.len(), counts.iter().sum()), (3, hits), "{text}");
        assert_eq!(text.contains("acme"), !tenant.is_empty());
    }
    Ok(())
}

#[tokio::test]
async fn the_hits_of_all_tenants_never_fall_however_many_there_are() -> Result<()> {
    let cluster = Fixture::with(ClusterOptions { http: Some("127.0.0.1:0".into()), ..options(1) }).await?;
    let address = cluster.status(0).await?.url.context("it has no address")?.replace("http://", "");
    for tenant in 0..300 {
        let cache = cluster.caches[0].for_tenant(&tenant.to_string())?;
        cache.put(blocks(0..1, 64)).await?;
        assert_eq!(cache.resolve(&keys(0..1)).await?.len(), 1);
    }

    let (_, text) = send_with(&address, "GET", "/metrics", "").await?;

    assert_eq!(hits_in(&text, "").iter().sum::<u32>(), 300);
    Ok(())
}

/// The percentage of its 400 blocks that a tenant finds in three rounds. Before each, another has put more than all memory.
async fn hits_beside_a_flood(quota: Option<u64>) -> Result<u32> {
    let cluster = Fixture::with(ClusterOptions { memory_bytes: 16 << 20, ..options(3) }).await?;
    let cache = |at: u32, tenant| cluster.caches[at as usize % 3].for_tenant(tenant);
    for client in &cluster.clients {
        client.set_tenant_quotas("flood", quota, None).await?;
    }
    for at in 0..10 {
        cache(at, "calm")?.put(blocks(40 * at..40 * at + 20, 8 << 10)).await?;
        cache(at, "calm")?
            .open(&at.to_string())
            .await?
            .append(blocks(40 * at + 20..40 * at + 40, 8 << 10))
            .await?;
    }
    let mut hits = 0;
    for round in 0..3 {
        for at in 256 * round..256 * (round + 1) {
            let flood = cache(at, "flood")?;
            let is_stored = async || match flood.put(blocks(4 * at..4 * at + 4, 64 << 10)).await {
                Err(error) if !error.is_retryable() => Err(error.into()),
                put => Ok(put.is_ok()),
            };
            eventually("the flood goes on", is_stored).await?;
        }
        for at in 0..10 {
            hits += numbers(&cache(at, "calm")?.resolve(&keys(40 * at..40 * at + 20)).await?).len();
            hits += cache(at, "calm")?.read(&at.to_string()).await.map_or(0, |view| numbers(&view).len());
        }
    }
    Ok(hits as u32 / 12)
}

#[tokio::test]
async fn a_flood_at_its_quota_leaves_anothers_hit_ratio_within_two_points() -> Result<()> {
    let (limited, unlimited) = (hits_beside_a_flood(Some(9 << 20)).await?, hits_beside_a_flood(None).await?);
    println!("{limited}% of hits with a quota, and {unlimited}% without");
    assert!(limited >= 98 && unlimited < 98);
    Ok(())
}

#[tokio::test]
async fn an_erasure_names_a_former_folder_until_it_has_cleared_it() -> Result<()> {
    let root = tempfile::tempdir()?;
    let [settings, old, new, away] = ["node.toml", "old", "new", "away"].map(|it| root.path().join(it));
    let use_dir = |dir: &std::path::Path| std::fs::write(&settings, format!("cache_dirs = [{dir:?}]"));
    use_dir(&old)?;
    let node_args = vec![format!("--config={}", settings.display())];
    let cluster = Fixture::with(ClusterOptions { disk_bytes: 16 << 20, node_args, ..options(1) }).await?;
    let folder = old.join("tensorkeel-cache");
    let files = || {
        Ok::<_, std::io::Error>(
            std::fs::read_dir(&folder)?
                .flatten()
                .filter(|it| it.metadata().is_ok_and(|it| it.len() > 1 << 20))
                .count(),
        )
    };
    eventually("it has its file", async || Ok(files().is_ok_and(|count| count == 1))).await?;
    cluster.kill(0).await?;
    std::fs::rename(&old, &away)?;
    use_dir(&new)?;
    cluster.restart(0, tensorkeel_cluster::Disk::Same).await?;
    let named = async || {
        anyhow::Ok(cluster.command(0, &["tenants", "erase", "acme"]).await?["unreached_folders"].clone())
    };

    assert_eq!(named().await?, serde_json::json!([["host-0", folder]]));

    std::fs::rename(&away, &old)?;
    assert_eq!((named().await?, files()?), (serde_json::json!([]), 0));
    Ok(())
}
