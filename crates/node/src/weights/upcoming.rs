//! Loads a version while it is being published, for engines that wait for it.
//!
//! A publisher shows each placement group once it has one copy, and the wanted shards of it are loaded as a fan-out of
//! their own. No engine sees them as such. Once the version is saved it is opened like any other, and finds
//! in memory those shards that have the saved hashes.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::{Rc, Weak};

use tensorkeel_core::engine::Selection;
use tensorkeel_core::weights::{Blob, Located, Moment, PlacementGroupId};
use tensorkeel_core::{Error, Result};
use tensorkeel_protocol::fanout::ShardSet;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout, timeout_at};

use super::spread::{Cargo, Load, STALL};
use super::{Weights, select};
use crate::engines::Presence;
use crate::saves::{News, SIGN_UP_PERIOD};

/// The calls that wait for versions.
#[derive(Default)]
pub(super) struct Upcoming(RefCell<Vec<Weak<Waiter>>>);

struct Waiter {
    selection: Selection,
    engine: Presence,
    is_saved: Notify,
    /// The manifest of the upload that was shown last, and the shards that are wanted of it.
    manifest: RefCell<Option<(Load, Rc<BTreeSet<Blob>>)>>,
    loads: RefCell<BTreeMap<PlacementGroupId, Load>>,
}

/// Waits until the version is saved, or `engine` has gone. Returns it with the loads that have begun meanwhile.
pub(super) async fn wait_for(
    weights: &Weights,
    engine: Presence,
    selection: &Selection,
    deadline: Instant,
) -> Result<(Located, Vec<Load>)> {
    let (is_saved, manifest, loads) = Default::default();
    let waiter = Rc::new(Waiter { selection: selection.clone(), engine, is_saved, manifest, loads });
    weights.upcoming.0.borrow_mut().retain(|waiter| waiter.strong_count() > 0);
    weights.upcoming.0.borrow_mut().push(Rc::downgrade(&waiter));

    let Selection { model, version, .. } = selection;
    let locate = async || match weights.saves.locate(model, version, deadline).await {
        Err(Error::Miss(_)) => None,
        outcome => Some(outcome),
    };
    let saved = async {
        loop {
            if waiter.engine.has_left() {
                return Err(Error::Unavailable("the engine has gone".into()));
            }
            // In this order, either the publisher finds this node, or this node finds the version.
            weights.saves.audience().sign_up(model, version).await;
            if let Some(outcome) = locate().await {
                return outcome;
            }
            _ = timeout(SIGN_UP_PERIOD, waiter.is_saved.notified()).await;
        }
    };
    let late = |_| Error::Miss(format!("{model}@{version} was not saved in time"));
    let located = match locate().await {
        Some(outcome) => outcome?,
        None => timeout_at(deadline, saved).await.map_err(late)??,
    };
    let loads = waiter.loads.take().into_iter().filter(|(id, _)| id.upload == located.upload.id);
    let loads = loads.map(|(_, load)| load).collect();
    Ok((located, loads))
}

/// Takes in a publisher's news, and returns whether every shard of its preview is being loaded.
pub(super) async fn hear(weights: Rc<Weights>, News { upload, preview }: News) -> Result<bool> {
    let waits =
        |it: &Rc<Waiter>| it.selection.model == upload.model && it.selection.version == upload.version;
    let waiters = Vec::from_iter(weights.upcoming.0.borrow().iter().filter_map(Weak::upgrade).filter(waits));
    let Some(preview) = preview else {
        waiters.iter().for_each(|waiter| waiter.is_saved.notify_one());
        return Ok(false);
    };
    let located =
        Located { upload, placement_groups: vec![preview], read_at: Moment::default(), stale: true };
    let mut loading = ShardSet::default();
    for waiter in waiters {
        // Its call learns of any lasting trouble when it opens the version.
        loading = loading.union(&waiter.load(&weights, &located).await.unwrap_or_default());
    }
    Ok(loading.len() as usize == located.placement_groups[0].shards().count())
}

impl Waiter {
    /// Begins to load what it wants of the only group of `located`, and returns which of its shards those are.
    async fn load(&self, weights: &Rc<Weights>, located: &Located) -> Result<ShardSet> {
        let (group, deadline) = (&located.placement_groups[0], Instant::now() + STALL);
        // What an abandoned attempt has shown must not take the memory of its successor.
        self.loads.borrow_mut().retain(|id, _| id.upload == located.upload.id);
        let wanted = self.wanted(weights, located, deadline).await?;
        // Nothing is evicted for a part of what cannot be opened.
        weights.holds.check_fit(&*wanted)?;
        let shards: ShardSet =
            (0..).zip(group.shards()).filter(|(_, it)| wanted.contains(it)).map(|(at, _)| at).collect();
        if !shards.is_empty() {
            let spread = weights.spread(Cargo::Preview, located, group.shards().collect());
            let load = spread.load(located, shards.clone(), deadline).await?;
            self.loads.borrow_mut().insert(group.id, load);
        }
        Ok(shards)
    }

    async fn wanted(
        &self,
        weights: &Rc<Weights>,
        located: &Located,
        deadline: Instant,
    ) -> Result<Rc<BTreeSet<Blob>>> {
        if let Some((load, wanted)) = &*self.manifest.borrow()
            && load.residents()[0].blob == located.upload.manifest
        {
            return Ok(wanted.clone());
        }
        let (manifest, load) = weights.manifest(located, deadline).await?;
        let shards = select(&manifest, self.selection.shards.as_deref())?;
        let wanted = Rc::new(shards.iter().map(|shard| manifest.shards()[shard as usize].blob).collect());
        self.manifest.replace(Some((load, Rc::clone(&wanted))));
        Ok(wanted)
    }
}
