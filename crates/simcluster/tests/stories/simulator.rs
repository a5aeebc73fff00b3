//! The simulator itself.

use tensorkeel_simcluster::{Shape, Sim, blocks, run, story};

#[test]
fn one_seed_gives_one_trace() {
    let story = async || {
        let sim = Sim::start(Shape::with_drives(4)).await;
        sim.cache(0).open("agent").await?.append(blocks(0..100)).await?;
        sim.cache(1).put(blocks(100..110)).await?;
        sim.lose_power(2);
        sim.isolate(3);
        sim.rest(5).await;
        sim.heal();
        sim.restart(2);
        sim.ready().await?;
        sim.flush_memory().await?;
        sim.terminate(0).await
    };
    let [first, again, other] = [1, 1, 2].map(|seed| run(story, seed).unwrap());

    assert!(first.has_passed, "{}", first.log);
    assert_eq!((first.trace, first.log), (again.trace, again.log));
    assert_ne!(first.trace, other.trace);
}

#[test]
fn work_is_counted_by_kind() {
    story(async || {
        let sim = Sim::start(Shape::with_drives(4)).await;
        let session = sim.cache(0).open("agent").await?;

        let work = sim
            .work_during(async {
                session.append(blocks(0..100)).await.unwrap();
                sim.rest(5).await;
            })
            .await;

        println!("{work}");
        assert!(work.commits >= 1 && work.sent["Directory::Replicate"].messages >= 1);
        assert!(work.sent["stream"].bytes >= 400_000 && work.disk_written_bytes >= 400_000);
        assert!(!work.sent.contains_key("unknown"));
        Ok(())
    });
}
