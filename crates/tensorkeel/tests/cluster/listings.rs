//! Listings that are too large for one answer.

use anyhow::Result;
use futures::stream::{self, StreamExt, TryStreamExt};
use tensorkeel_core::engine::MAX_FRAME_BYTES;

use crate::fixture::Fixture;

const NAME_BYTES: usize = 480;

#[tokio::test]
async fn more_sessions_than_fit_in_one_answer_are_listed_each_once() -> Result<()> {
    let cluster = Fixture::start(1).await?;
    let cache = cluster.clients[0].cache(&"m".repeat(NAME_BYTES))?;
    let names = (0..=MAX_FRAME_BYTES / (2 * NAME_BYTES)).map(|number| format!("{number:0NAME_BYTES$}"));
    let names = Vec::from_iter(names);
    let opens = stream::iter(&names).map(async |name| cache.open(name).await.map(drop));
    opens.buffer_unordered(64).try_collect::<()>().await?;
    cluster.caches[0].open("other").await?;

    let listed = cache.sessions().await?;

    assert!(listed.iter().map(|info| info.session.name.as_str()).eq(names.iter().map(String::as_str)));
    assert_eq!(cache.drop_all().await?, names.len() as u64);
    assert_eq!(cluster.clients[0].sessions().await?.len(), 1);
    Ok(())
}
