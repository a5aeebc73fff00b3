//! A model that gets new versions for ever.

use anyhow::Result;
use tensorkeel_catalog::Backup;
use tensorkeel_client::{Client, Error, Source};
use tensorkeel_simcluster::{Shape, Sim, story};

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
