//! A handle that has been superseded counts its blocks exactly or not at all, whatever became of its changes.

use std::time::Duration;

use anyhow::{Result, ensure};
use rand::{random, random_bool, random_range};
use tensorkeel_client::{Blocks, Error, Session};
use tensorkeel_simcluster::{LinkFault, Shape, Sim, blocks, story};

const SESSIONS: u64 = 12;

fn keys_in(view: &Blocks) -> Vec<Vec<u8>> {
    view.iter().map(|block| block.key().to_vec()).collect()
}

/// An append, a replacement or a truncate, with blocks that no other has.
async fn change(session: &Session) {
    let first = u64::from(random::<u32>()) << 8;
    let (new, at) = (blocks(first..first + random_range(1..4)), random_range(0..=session.len()));
    let session = session.with_timeout(Duration::from_millis(random_range(5..100)));
    let (kind, outcome) = match random_range(0..3) {
        0 => ("append", session.append(new).await.map(drop)),
        1 => ("replace", session.replace_from(at, new).await.map(drop)),
        _ => ("truncate", session.truncate(at).await),
    };
    eprintln!("{}: {kind} at {at}: {outcome:?}", session.name());
}

/// `listed` is what the session had when the handle was superseded.
async fn check(handle: &Session, listed: &[Vec<u8>], limit: u32) -> Result<()> {
    match handle.resolve_first(limit).await {
        Ok(view) => {
            let (name, count, len) = (handle.name(), view.len() + view.missed(), listed.len() as u32);
            ensure!(listed.starts_with(&keys_in(&view)), "{name} gives blocks that are not its own");
            ensure!(count == len.min(limit), "{name} counts {count} of {len}, with a limit of {limit}");
        }
        Err(Error::Moved(_)) => {}
        Err(error) => return Err(error.into()),
    }
    Ok(())
}

#[test]
fn a_handle_never_miscounts_after_several_unconfirmed_changes() {
    story(async || {
        let sim = Sim::start(Shape::in_memory(4)).await;
        let mut handles = Vec::new();
        for number in 0..SESSIONS {
            let handle = sim.cache(0).open(&format!("agent-{number}")).await?;
            handle.append(blocks(100 * number..100 * number + 8)).await?;
            handles.push(handle);
        }
        for _ in 0..random_range(1..3) {
            let delay = Duration::from_millis(random_range(50..2000));
            sim.harm_links(&[1, 2, 3], &[0], LinkFault::Slow(delay));
            for _ in 0..random_range(1..2 * SESSIONS) {
                change(&handles[random_range(0..handles.len())]).await;
            }
            if random_bool(0.7) {
                sim.kill(0);
                sim.restart(0);
            }
            sim.heal();
            sim.rest(random_range(0..5)).await;
            sim.ready().await?;
        }
        let mut lists = Vec::new();
        for handle in &handles {
            let successor = sim.cache(random_range(0..4)).open(handle.name().as_str()).await?;
            let view = successor.resolve().await?;
            let mut listed = keys_in(&view);
            // What died with a host is still counted.
            listed.resize((view.len() + view.missed()) as usize, Vec::new());
            lists.push(listed);
        }
        for _ in 0..4 {
            for (handle, listed) in handles.iter().zip(&lists) {
                check(handle, listed, u32::MAX).await?;
                check(handle, listed, random_range(1..12)).await?;
                let (cache, name) = (sim.cache(random_range(0..4)), handle.name().as_str());
                match random_range(0..4) {
                    0 => cache.free(name).await?,
                    1 => drop(cache.move_to(name, &sim.name(random_range(0..4))).await),
                    _ => change(&cache.open(name).await?).await,
                }
            }
            if random_bool(0.3) {
                let host = random_range(0..4);
                sim.kill(host);
                sim.restart(host);
                sim.rest(3).await;
                sim.ready().await?;
            }
        }
        Ok(())
    });
}
