//! A node exits with 0 only if another has shown its files, or every other member has announced its stop.

use futures::future::{join_all, try_join_all};
use tensorkeel_simcluster::DriveFault;

use super::*;

async fn assert_fails_without_a_last_copy(sim: &Sim) {
    assert!(sim.terminate(0).await.is_err_and(|it| it.to_string().contains("Status(2)")));
}

async fn assert_one_fails(sim: &Sim, hosts: impl IntoIterator<Item = usize>) {
    let exits = join_all(hosts.into_iter().map(|host| sim.terminate(host))).await;
    assert!(exits.into_iter().filter_map(Result::err).any(|it| it.to_string().contains("Status(1)")));
}

#[test]
fn a_stop_of_all_hosts_but_a_paused_one_is_no_stop_of_the_whole() {
    async fn with(hosts: usize) -> Result<()> {
        let sim = Sim::start(Shape::in_memory(hosts)).await;
        let (_, others) = publish(&sim, 0, "1", "bytes").await?;
        sim.pause(others[0]);

        assert_one_fails(&sim, (0..hosts).filter(|&host| host != others[0])).await;
        Ok(())
    }
    story(async || with(5).await);
    story(async || with(36).await);
}

#[test]
fn more_hosts_than_each_tells_of_its_stop_all_end_well_without_etcd() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(80).arg("--max-owners=8")).await;
        for host in [0, 20, 40, 60] {
            publish(&sim, host, &host.to_string(), &host.to_string()).await?;
        }
        sim.etcd().kill();

        try_join_all(sim.running().into_iter().map(|host| sim.terminate(host))).await.map(drop)
    });
}

#[test]
fn drained_hosts_go_on_unless_they_are_told_to_stop_too() {
    async fn with(do_all_stop: bool) -> Result<()> {
        let sim = Sim::start(Shape::in_memory(4)).await;
        let (holders, others) = publish(&sim, 0, "1", "bytes").await?;
        try_join_all(others.iter().map(|&host| sim.drain(host))).await?;

        match do_all_stop {
            true => drop(try_join_all((0..4).map(|host| sim.terminate(host))).await?),
            false => assert_one_fails(&sim, holders).await,
        }
        Ok(())
    }
    story(async || with(false).await);
    story(async || with(true).await);
}

#[test]
fn a_holder_does_not_rely_on_files_that_have_just_vanished_or_rotted() {
    async fn with(harm: fn(&Sim, usize) -> Result<()>) -> Result<()> {
        let sim = Sim::start(Shape::in_memory(4)).await;
        let (holders, others) = publish(&sim, 0, "1", "bytes").await?;
        harm(&sim, holders[1])?;

        sim.terminate(holders[0]).await?;

        assert_eq!(load(&sim, others[0], "1").await?, "bytes");
        Ok(())
    }
    story(async || with(|sim, host| Ok(fs::remove_dir_all(root(sim, host))?)).await);
    story(async || with(|sim, host| damage(sim, host, "bytes")).await);
}

#[test]
fn a_holder_counts_a_version_as_soon_as_it_is_acknowledged() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(2)).await;
        sim.cut_off_etcd(1);

        publish(&sim, 0, "1", "bytes").await?;

        assert_eq!(sim.client(1).status().await?.saved_shards, 1);
        Ok(())
    });
}

#[test]
fn a_node_that_cannot_save_its_directory_does_not_end_well() {
    story(async || {
        let sim = Sim::start(Shape::with_drives(1)).await;
        sim.rest(5).await;
        fs::create_dir_all(format!("{}/directory/in-the-way", sim.data_dir(0)))?;

        assert_fails_without_a_last_copy(&sim).await;
        Ok(())
    });
}

#[test]
fn a_node_whose_disk_hangs_gives_up_saving_its_directory() {
    story(async || {
        let sim = Sim::start(Shape::with_drives(1)).await;
        sim.rest(5).await;
        sim.set_all_drives(0, Some(DriveFault::Hung));

        assert_fails_without_a_last_copy(&sim).await;
        Ok(())
    });
}

#[test]
fn a_holder_stays_until_the_other_copy_has_been_read_to_its_end() {
    story(async || {
        let (sim, contents) = (Sim::start(Shape::in_memory(2)).await, "x".repeat(16 << 20));
        publish(&sim, 0, "1", &contents).await?;
        let file = fs::File::options().write(true).open(&files_with(&sim, 1, &contents)[0])?;
        file.write_all_at(b"?", contents.len() as u64 - 1)?;
        sim.set_all_drives(1, Some(DriveFault::Slow(Duration::from_millis(400))));

        sim.terminate(0).await?;

        sim.set_all_drives(1, None);
        assert!(fs::read(&files_with(&sim, 1, &contents)[0])?.starts_with(contents.as_bytes()));
        Ok(())
    });
}
