//! What becomes of versions beside disks that are full.

use tensorkeel_client::Name;
use tensorkeel_simcluster::DriveFault;

use super::*;

#[test]
fn a_publish_that_every_disk_has_refused_is_given_up() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(3).arg("--abandon-after=100s")).await;
        (0..3).for_each(|host| sim.set_all_drives(host, Some(DriveFault::Full)));
        assert!(publish(&sim, 0, "1", "bytes").await.is_err());
        for host in 0..3 {
            sim.set_all_drives(host, None);
            fs::create_dir_all(root(&sim, host))?;
        }
        wipe(&sim, &[0, 1, 2]).await?;
        let listed =
            async || anyhow::Ok(sim.client(0).models().await?.values().flat_map(|it| &it.versions).count());
        assert_eq!(listed().await?, 1);

        sim.rest(210).await;

        assert_eq!(listed().await?, 0);
        Ok(())
    });
}

#[test]
fn a_full_disk_keeps_no_withdrawn_version_in_memory_and_confirms_no_withdrawal() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(3)).await;
        let (_, others) = publish(&sim, 0, "1", "bytes").await?;
        let (client, nodes) = (sim.client(0), [Name::new(&sim.name(others[0]))?]);
        client.declare(MODEL, "1", None, &nodes).await?;
        let withdraws = async || {
            anyhow::Ok(client.withdraw(MODEL, "1", &nodes).await?.replicas.iter().all(|it| it.1.is_ok()))
        };
        sim.set_all_drives(others[0], Some(DriveFault::Full));

        assert_eq!([withdraws().await?, withdraws().await?], [false; 2]);
        sim.rest(1).await;

        assert!(client.versions_in_use(MODEL, &nodes).await?.is_empty());
        sim.set_all_drives(others[0], None);
        assert!(withdraws().await?);
        Ok(())
    });
}

#[test]
fn a_publish_that_is_still_sending_is_not_abandoned() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(3).arg("--abandon-after=5s").arg("--link-rate=1MiB")).await;
        publish(&sim, 1, "1", &"x".repeat(20 << 20)).await.map(drop)
    });
}
