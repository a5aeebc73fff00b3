//! A model that gets new versions for ever.

use std::time::Duration;

use anyhow::{Result, ensure};
use tensorkeel_catalog::Backup;
use tensorkeel_client::{Client, Error, Name, Source};
use tensorkeel_simcluster::{Shape, Sim, key, story};

const MODEL: &str = "org/policy";

async fn publish(client: &Client, step: u32, contents: u32) -> Result<(), Error> {
    let source = Source::Buffers(vec![("shard".into(), contents.to_string().into())]);
    client.publish(MODEL, &step.to_string(), source).await.map(drop)
}

async fn publish_and_delete(client: &Client, steps: std::ops::Range<u32>) -> Result<()> {
    for step in steps {
        publish(client, step, step).await?;
        client.delete_version(MODEL, &step.to_string()).await?;
    }
    Ok(())
}

#[test]
fn a_canary_takes_no_place_among_the_versions_that_other_nodes_keep() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(2)).await;
        let (client, nodes) = (sim.client(0), [Name::new(&sim.name(0))?, Name::new(&sim.name(1))?]);
        for (step, nodes) in [(1, &nodes[..]), (2, &nodes[..1]), (3, &nodes[..])] {
            publish(&client, step, step).await?;
            client.declare(MODEL, &step.to_string(), None, nodes).await?;
        }
        let before = client.versions_in_use(MODEL, &nodes).await?;

        client.withdraw_older(MODEL, &"3".parse()?, 2.try_into()?, &nodes, &before).await?;

        for (node, expected) in nodes.chunks(1).zip([["2", "3"], ["1", "3"]]) {
            let kept = client.versions_declared_for(MODEL, node, Duration::ZERO).await?;
            assert_eq!(Vec::from_iter(kept.iter().map(|it| it.as_str())), expected);
        }
        Ok(())
    });
}

#[test]
fn deleted_versions_leave_the_record_and_keep_their_meaning_even_after_a_restore() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(3)).await;
        publish(&sim.client(2), 0, 0).await?;
        // Its disk remembers a version of which the record will have no trace.
        sim.terminate(2).await?;
        publish_and_delete(&sim.client(0), 0..8).await?;
        sim.restart(2);

        for step in [0, 1] {
            sim.ready().await?;
            let client = sim.client(2);
            assert!(client.models().await?.values().all(|model| model.retired.len() <= 1));
            assert!(matches!(publish(&client, step, 99).await, Err(Error::Conflict(_))));
            publish(&client, step, step).await?;
            assert!(matches!(
                client.alias(MODEL, "5", Some(&step.to_string())).await,
                Err(Error::Conflict(_))
            ));

            let earlier = sim.catalog().back_up().await?;
            publish_and_delete(&client, step..step + 2).await?;
            let backup = Backup::decode(&sim.catalog().back_up().await?.encode())?;
            assert!(backup.forgets(&earlier).is_none() && earlier.forgets(&backup).is_some());
            (0..3).for_each(|host| sim.kill(host));
            sim.catalog().restore(&backup, 3, 0).await?;
            assert!(sim.catalog().back_up().await?.agrees_with(&backup));
            (0..3).for_each(|host| sim.restart(host));
        }
        Ok(())
    });
}

async fn prune(client: &Client, keep_last: u32) -> Result<Vec<String>> {
    Ok(client.prune(MODEL, keep_last.try_into()?).await?.iter().map(ToString::to_string).collect())
}

#[test]
fn a_prune_spares_what_is_named_open_or_rolled_out_and_goes_on_beside_a_dead_host() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(4)).await;
        sim.lose_power(3);
        let (client, nodes) =
            (sim.client(0).with_timeout(Duration::from_secs(30)), [Name::new(&sim.name(2))?]);
        // The dead host can have opened no version that is saved after a prune has missed it.
        for step in 3..6 {
            publish(&client, step, step).await?;
        }
        assert!(prune(&client, 2).await?.is_empty());
        for step in 6..12 {
            publish(&client, step, step).await?;
        }
        client.alias(MODEL, "stable", Some("5")).await?;
        let open = sim.client(1).weights(MODEL, "6").await?;
        for version in ["5", "7", "8"] {
            client.declare(MODEL, version, None, &nodes).await?;
        }
        assert_eq!(prune(&client, 2).await?, ["9"]);

        drop(open);
        let (current, one) = ("7".parse()?, 1.try_into()?);
        let overtaken = client.withdraw_older(MODEL, &current, one, &nodes, &[].into()).await?;
        assert!(overtaken.is_empty(), "a newer version that was rolled out meanwhile stays");
        let before = client.versions_in_use(MODEL, &nodes).await?;
        assert_eq!(client.versions_declared_for(MODEL, &nodes, Duration::ZERO).await?, before);
        assert!(client.versions_declared_for(MODEL, &nodes, Duration::from_hours(1)).await?.is_empty());
        let withdrawn = client.withdraw_older(MODEL, &current, one, &nodes, &before).await?;

        assert_eq!(Vec::from_iter(withdrawn.iter().map(|it| it.version.as_str())), ["8"]);
        sim.rest(1).await;
        assert_eq!(prune(&client, 1).await?, ["6", "8", "10"]);

        sim.forget(3).await?;
        sim.rest(1).await;
        assert_eq!(prune(&client, 1).await?, ["3", "4"]);
        Ok(())
    });
}

#[test]
fn prunes_beside_a_trainer_and_each_other_leave_exactly_the_last_versions() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(3)).await;
        let clients = [0, 1, 2].map(|host| sim.client(host));
        publish(&clients[0], 0, 0).await?;
        let mut deleted = Vec::new();
        for step in 1..12 {
            let train = async { Ok(publish(&clients[0], step, step).await?) };
            let ((), one, other) = futures::try_join!(train, prune(&clients[1], 4), prune(&clients[2], 4))?;
            let (third, fourth) = futures::try_join!(
                prune(&clients[1], 3 + step % 2 * 2),
                prune(&clients[1], 3 + step % 2 * 2)
            )?;
            deleted.extend([one, other, third, fourth].concat());
        }
        deleted.extend(prune(&clients[0], 3).await?);

        assert_eq!(deleted.len(), 9, "each deletion is reported once: {deleted:?}");
        let models = clients[0].models().await?;
        let left = models.values().flat_map(|model| model.versions.keys()).map(|it| it.as_str());
        assert_eq!(Vec::from_iter(left), ["10", "11", "9"]);
        Ok(())
    });
}

#[test]
fn a_rollout_ends_although_its_node_hears_of_the_deletion_only_once_that_is_archived() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(3)).await;
        let client = sim.client(0);
        publish(&client, 0, 0).await?;
        client.declare(MODEL, "0", None, &[Name::new(&sim.name(2))?]).await?;
        sim.cut_off_etcd(2);
        publish_and_delete(&client, 0..3).await?;
        for step in [0, 3] {
            publish(&client, step, step).await?;
        }
        assert!(prune(&client, 1).await?.is_empty());

        sim.heal();

        sim.eventually(async || {
            ensure!(prune(&client, 1).await? == ["0"]);
            Ok(())
        })
        .await
    });
}

#[test]
fn versions_that_are_deleted_during_a_stop_neither_fail_it_nor_hold_it_up() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(3)).await;
        for step in (0..16).map(|step: u32| step.to_string()) {
            let shards = vec![("shared".into(), "shared".into()), ("own".into(), step.clone().into())];
            sim.client(0).publish(MODEL, &step, Source::Buffers(shards)).await?;
        }
        sim.pause(1);
        let delete = async {
            sim.rest(1).await;
            for step in 4..16 {
                sim.client(2).delete_version(MODEL, &step.to_string()).await?;
            }
            Ok(())
        };

        let stop = async { tokio::time::timeout(Duration::from_secs(20), sim.terminate(0)).await? };
        futures::try_join!(stop, delete)?;

        for step in 0..4 {
            sim.eventually(async || Ok(sim.client(2).weights(MODEL, &step.to_string()).await?)).await?;
        }
        Ok(())
    });
}

#[test]
fn a_namespace_that_its_engines_have_left_is_evicted_before_an_older_one_unless_it_is_still_used() {
    async fn with(is_still_used: bool, tenant: Option<&str>) -> Result<()> {
        let sim = Sim::start(Shape::in_memory(1)).await;
        let cache = |namespace| {
            let plain = sim.client(0).cache(namespace)?;
            tenant.map_or(Ok(plain.clone()), |tenant| plain.for_tenant(tenant))
        };
        let fill = async |namespace, session, blocks| {
            let session = cache(namespace)?.open(session).await?;
            for number in 0..blocks {
                session.append(vec![(key(number), vec![number as u8; 128 << 10].into())]).await?;
            }
            anyhow::Ok(())
        };
        fill("other-model", "idle", 24).await?;
        fill("step-1", "idle", 24).await?;

        sim.client(0).cache("step-1")?.leave().await?;
        sim.rest(7).await;
        fill(if is_still_used { "step-1" } else { "step-2" }, "busy", 1).await?;
        sim.rest(7).await;
        fill("step-2", "new", 24).await?;

        let is_whole = async |namespace| anyhow::Ok(cache(namespace)?.read("idle").await?.len() == 24);
        assert_eq!(
            (is_whole("other-model").await?, is_whole("step-1").await?),
            (!is_still_used, is_still_used)
        );
        Ok(())
    }
    story(async || with(false, None).await);
    story(async || with(true, None).await);
    story(async || with(false, Some("acme")).await);
    story(async || with(true, Some("acme")).await);
}
