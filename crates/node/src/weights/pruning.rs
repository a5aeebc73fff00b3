//! Decides which versions a prune may delete: sound ones, behind enough newer sound ones, that no node can be using.
//!
//! A silent node may have any version open that existed when it was first missed, unless it had denied using that
//! after it was superseded. It cannot have loaded a later one, so a dead host does not let those fill the disks.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU32;
use std::rc::Rc;

use tensorkeel_core::engine::WeightsResponse;
use tensorkeel_core::weights::{ModelName, UploadId};
use tensorkeel_core::{Error, NodeId, NodeKey, Result};
use tensorkeel_protocol::saving::Verdict;
use tokio::task::spawn_local;
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

use super::rollout::ANSWER_TIME;
use super::{Weights, usage};

/// What this node's last prune of each model has found.
#[derive(Default)]
pub(super) struct Pruning(RefCell<BTreeMap<ModelName, Findings>>);

#[derive(Default)]
struct Findings {
    /// The superseded versions that no node used which answered.
    unused: Uploads,
    silent: BTreeMap<NodeKey, Silent>,
}

struct Silent {
    /// What was unused when it last answered a prune.
    denied: Uploads,
    /// What existed when its present silence was first noticed.
    existed: Uploads,
    /// Ends with that silence.
    watch: AbortOnDropHandle<()>,
}

type Uploads = Rc<BTreeSet<UploadId>>;

pub(super) async fn prunable(
    weights: &Rc<Weights>,
    name: &ModelName,
    keep_last: NonZeroU32,
) -> Result<WeightsResponse> {
    // These may be slow, so the record is read after them.
    let (verdicts, answers) =
        tokio::join!(weights.saves.verdicts(Some(name)), usage::ask_each(weights, name, |_| true));
    let sound = BTreeSet::from_iter(verdicts?.iter().filter(|it| it.1 == Verdict::Sound).map(|it| it.0.id));
    let mut model = weights.saves.model(name).await?;
    if model.generation == 0 {
        return Err(Error::Miss(format!("there is no model called {name}")));
    }
    let existing = Uploads::new(model.versions.values().map(|upload| upload.id).collect());
    model.versions.retain(|_, upload| sound.contains(&upload.id));
    let in_use = BTreeSet::from_iter(answers.iter().filter_map(|(_, answer)| answer.as_ref()).flatten());
    let mut versions = model.superseded(keep_last);
    versions.retain(|version| !in_use.contains(version));

    let mut findings = weights.pruning.0.borrow_mut();
    let mut last = findings.remove(name).unwrap_or_default();
    let missed = |node: NodeId| match last.silent.remove(&node.key) {
        Some(known) if !known.watch.is_finished() => (node.key, known),
        known => {
            let watch =
                AbortOnDropHandle::new(spawn_local(await_return(weights.clone(), name.clone(), node)));
            let denied = known.map_or_else(|| last.unused.clone(), |known| known.denied);
            (node.key, Silent { denied, existed: existing.clone(), watch })
        }
    };
    let silent = BTreeMap::from_iter(answers.iter().filter(|it| it.1.is_none()).map(|it| it.0).map(missed));
    let unused = Uploads::new(versions.iter().map(|version| model.versions[version].id).collect());
    let may_be_open = |id| silent.values().any(|it| it.existed.contains(&id) && !it.denied.contains(&id));
    let spared = Vec::from_iter(versions.extract_if(.., |version| may_be_open(model.versions[version].id)));
    if !spared.is_empty() {
        let machine = weights.directory.machine();
        let nodes =
            Vec::from_iter(silent.keys().filter_map(|&key| Some(&machine.topology().member(key)?.name)));
        tracing::warn!(model = %name, ?spared, ?nodes, "a prune spares versions that silent nodes may use");
    }
    findings.insert(name.clone(), Findings { unused, silent });
    Ok(WeightsResponse::Prunable(model.generation, versions))
}

/// Ends once `node` answers, restarts or ceases to be a member.
async fn await_return(weights: Rc<Weights>, model: ModelName, node: NodeId) {
    while weights.process(node.key) == Some(node) && usage::ask(&weights, &model, node).await.is_none() {
        sleep(ANSWER_TIME / 2).await;
    }
}
