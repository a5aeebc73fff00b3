//! Decides which versions a prune may delete: sound ones, behind enough newer sound ones, that no node can be using.
//!
//! Each member must have just denied using a version, or etcd must show that it cannot have heard of that one, or has not
//! opened it since an earlier denial. So silence frees nothing, and yet dead hosts do not let versions fill the disks.

use std::collections::BTreeSet;
use std::num::NonZeroU32;

use tensorkeel_catalog::Reprieve;
use tensorkeel_core::engine::WeightsResponse;
use tensorkeel_core::weights::ModelName;
use tensorkeel_core::{Error, Result};
use tensorkeel_protocol::saving::Verdict;

use super::{Weights, usage};

pub(super) async fn prunable(
    weights: &Weights,
    name: &ModelName,
    keep_last: NonZeroU32,
) -> Result<WeightsResponse> {
    let before = weights.saves.reprieves(name).await?;
    let reprieved = Vec::from_iter(before.iter().map(|(&id, it)| (it.version.clone(), id)));
    let asked =
        usage::ask_each(weights, || usage::Question::Needed(name.clone(), reprieved.clone()), |_| true);
    // These may be slow, so the record is read after them.
    let (verdicts, answers) = tokio::join!(weights.saves.verdicts(Some(name)), asked);
    let sound = BTreeSet::from_iter(verdicts?.iter().filter(|it| it.1 == Verdict::Sound).map(|it| it.0.id));
    let mut model = weights.saves.model(name).await?;
    if model.generation == 0 {
        return Err(Error::Miss(format!("there is no model called {name}")));
    }
    let existing = BTreeSet::from_iter(model.versions.values().map(|upload| upload.id));
    model.versions.retain(|_, upload| sound.contains(&upload.id));
    let in_use = BTreeSet::from_iter(answers.iter().filter_map(|(_, answer)| answer.as_ref()).flatten());
    let mut versions = model.superseded(keep_last);
    versions.retain(|version| !in_use.contains(version));

    let answered = answers.iter().filter(|it| it.1.is_some()).map(|it| it.0).collect();
    let silent = weights.saves.horizons(name, &answered).await?;
    let mut after = if before.is_empty() { before.clone() } else { weights.saves.reprieves(name).await? };
    // An answer counts for later prunes only if the reprieve has stood unchanged since before the question.
    after.retain(|id, it| before.get(id) == Some(it));
    let ended = after.iter().filter(|(id, it)| !existing.contains(id) || in_use.contains(&it.version));
    let (ended, mut written) = (Vec::from_iter(ended.map(|it| *it.0)), Vec::new());
    let spared = Vec::from_iter(versions.extract_if(.., |version| {
        let (upload, saved_in) = (&model.versions[&*version], model.saved_in.get(version).copied());
        let may_know = silent.iter().filter(|(_, horizon)| horizon.is_none() || saved_in <= **horizon);
        let mut users = BTreeSet::from_iter(may_know.map(|it| it.0.clone()));
        let Some(mut reprieve) = after.remove(&upload.id) else {
            written.extend((!users.is_empty()).then(|| Reprieve::of(upload)));
            return !users.is_empty();
        };
        users.retain(|node| reprieve.users.as_ref().is_none_or(|it| it.contains(node)));
        if !users.is_empty() && reprieve.users.replace(users.clone()).as_ref() != Some(&users) {
            written.push(reprieve);
        }
        !users.is_empty()
    }));
    weights.saves.revise_reprieves(&ended, &written).await?;
    if !spared.is_empty() {
        tracing::warn!(model = %name, ?spared, nodes = ?silent.keys(), "a prune spares versions that silent nodes may use");
    }
    Ok(WeightsResponse::Prunable(model.generation, versions))
}
