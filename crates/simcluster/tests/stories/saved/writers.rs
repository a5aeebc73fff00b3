//! Writers publish a lost version again.

use tensorkeel_client::{Name, PublishOptions, Writer};

use super::*;

/// Each of two writers is on a host of its own, and each shard holds its name.
async fn write(sim: &Sim, index: u32, attempt: &str, shards: &[&'static str]) -> Result<(), Error> {
    let writer = Some(Writer { index, count: 2, attempt: Name::new(attempt)? });
    let client = sim.client(index as usize).with_timeout(TIMEOUT);
    client
        .publish_as(PublishOptions { writer, base: None }, MODEL, "1", source(shards), |_| {})
        .await
        .map(drop)
}

fn source(shards: &[&'static str]) -> Source {
    Source::Buffers(shards.iter().map(|&name| (name.into(), name.into())).collect())
}

#[test]
fn a_writer_is_not_told_that_a_version_is_saved_while_anothers_part_is_lost() {
    async fn with(do_holders_restart: bool) -> Result<()> {
        let sim = Sim::start(Shape::in_memory(2)).await;
        futures::try_join!(write(&sim, 0, "a", &["zero"]), write(&sim, 1, "a", &["one"]))?;
        for host in 0..2 {
            fs::remove_file(&files_with(&sim, host, "zero")[0])?;
        }
        (0..2).filter(|_| do_holders_restart).for_each(|host| sim.restart(host));
        sim.ready().await?;

        assert!(matches!(write(&sim, 1, "b", &["one"]).await, Err(Error::Unconfirmed(_))));

        futures::try_join!(write(&sim, 0, "c", &["zero"]), write(&sim, 1, "c", &["one"]))?;
        assert_eq!(hosts_with(&sim, "zero"), [0, 1]);
        Ok(())
    }
    story(async || with(true).await);
    story(async || with(false).await);
}

#[test]
fn writers_save_a_lost_version_however_they_divide_its_files() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(3)).await;
        sim.client(0).publish(MODEL, "1", source(&["a", "b", "c"])).await?;
        wipe(&sim, &hosts_with(&sim, "a")).await?;

        futures::try_join!(write(&sim, 0, "a", &["a", "b"]), write(&sim, 1, "a", &["b", "c"]))?;

        assert!(["a", "b", "c"].iter().all(|shard| hosts_with(&sim, shard).len() == 2));
        assert!(lost(&sim, 0).await?.is_empty());
        Ok(())
    });
}
