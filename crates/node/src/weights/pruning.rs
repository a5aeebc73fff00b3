//! Decides which versions a prune may delete: sound ones, behind enough newer sound ones, that no node can be using.
//!
//! Each member must have just denied using a version, or etcd must show that it cannot have heard of that one, or has
//! disclaimed it. So silence frees nothing, and yet dead hosts do not let versions fill the disks.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU32;
use std::rc::Rc;

use tensorkeel_core::engine::WeightsResponse;
use tensorkeel_core::weights::ModelName;
use tensorkeel_core::{Error, Result};
use tensorkeel_protocol::saving::Verdict;
use tokio::task::spawn_local;

use super::{Weights, usage};

pub(super) async fn prunable(
    weights: &Rc<Weights>,
    name: &ModelName,
    keep_last: NonZeroU32,
) -> Result<WeightsResponse> {
    let known = BTreeSet::from_iter(weights.saves.model(name).await?.versions.into_keys());
    let asked = usage::ask_each(weights, || usage::Question::Needed(name.clone(), known.clone()), |_| true);
    // These may be slow, so the record is read again after them.
    let (verdicts, answers) = tokio::join!(weights.saves.verdicts(Some(name)), asked);
    let sound = BTreeSet::from_iter(verdicts?.iter().filter(|it| it.1 == Verdict::Sound).map(|it| it.0.id));
    let mut model = weights.saves.model(name).await?;
    if model.generation == 0 {
        return Err(Error::Miss(format!("there is no model called {name}")));
    }
    model.versions.retain(|_, upload| sound.contains(&upload.id));
    let in_use = BTreeSet::from_iter(answers.iter().filter_map(|(_, answer)| answer.as_ref()).flatten());
    let mut versions = model.superseded(keep_last);
    versions.retain(|version| known.contains(version) && !in_use.contains(version));

    let answered = answers.iter().filter(|it| it.1.is_some()).map(|it| it.0).collect();
    let silent = weights.saves.horizons(name, &answered).await?;
    let disclaimers =
        if silent.is_empty() { BTreeMap::new() } else { weights.saves.disclaimers(name).await? };
    let spared = BTreeSet::from_iter(versions.extract_if(.., |version| {
        let saved_in = model.saved_in.get(version).copied();
        let mut may_know = silent.iter().filter(|(_, horizon)| horizon.is_none() || saved_in <= **horizon);
        may_know.any(|(node, _)| disclaimers.get(node).is_none_or(|it| !it.contains(version)))
    }));
    if !spared.is_empty() {
        tracing::warn!(model = %name, ?spared, nodes = ?silent.keys(), "a prune spares versions that silent nodes may use");
        // Otherwise each host that fell silent before the last had expired would keep them all again.
        let (weights, name) = (weights.clone(), name.clone());
        spawn_local(async move {
            let question = || usage::Question::Spared(name.clone(), spared.clone());
            usage::ask_each(&weights, question, |member| answered.contains(&member.id)).await;
        });
    }
    Ok(WeightsResponse::Prunable(model.generation, versions))
}
