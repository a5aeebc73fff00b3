//! For `explain`: which settings keep two namespaces apart.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::Duration;

use serde::Serialize;
use tensorkeel_client::Client;
use tensorkeel_core::inspect::Description;
use tensorkeel_core::{Name, Namespace, SessionId};

/// Other weights may differ in every setting. `--json` lists them all.
const MAX_SHOWN: usize = 6;
const LISTING_TIMEOUT: Duration = Duration::from_secs(5);

type Settings = BTreeMap<String, String>;

/// Another namespace than the expected one.
#[derive(Serialize)]
pub(super) struct Variant {
    namespace: String,
    /// Each setting's value there, and the expected one.
    differences: BTreeMap<String, [String; 2]>,
}

/// A model whose engines do not all share their blocks.
#[derive(Serialize)]
pub(super) struct SplitModel {
    model: Name,
    namespace: String,
    others: Vec<Variant>,
}

/// The other namespaces that have a session of this name. There are none while a shard does not answer.
pub(super) async fn namesakes(client: &Client, session: &SessionId) -> anyhow::Result<Vec<Variant>> {
    let (brief, own) = (client.with_timeout(LISTING_TIMEOUT), &session.namespace);
    let (listed, descriptions) = (brief.sessions().await.unwrap_or_default(), client.descriptions().await?);
    let variant = |other: &Namespace| {
        let told = |it: &Namespace| descriptions.get(it.without_tenant()).map(|it| it.settings.clone());
        let (mut theirs, mut ours) = told(other).zip(told(own)).unwrap_or_default();
        for (settings, namespace) in [(&mut theirs, other), (&mut ours, own)] {
            settings.extend(namespace.tenant().map(|tenant| ("tenant".into(), tenant.into())));
        }
        Variant::new(other.0.as_str(), &theirs, &ours)
    };
    let others = listed.iter().map(|it| &it.session).filter(|it| it.name == session.name && *it != session);
    Ok(others.map(|it| variant(&it.namespace)).collect())
}

/// The other namespaces under which engines serve the same model with other settings.
pub(super) fn rivals(descriptions: &BTreeMap<String, Description>, namespace: &Namespace) -> Vec<Variant> {
    let Some(own) = descriptions.get(namespace.without_tenant()) else { return Vec::new() };
    let others = descriptions.iter().filter(|(_, it)| it.model == own.model && it.settings != own.settings);
    let kinds = BTreeMap::from_iter(others.map(|(namespace, it)| (&it.settings, namespace)));
    kinds.into_iter().map(|(settings, other)| Variant::new(other, settings, &own.settings)).collect()
}

/// Namespaces with equal settings, such as those of an engine's ranks, count as one.
pub(super) fn split_models(descriptions: &BTreeMap<String, Description>) -> Vec<SplitModel> {
    let mut models = BTreeMap::<_, BTreeMap<_, _>>::new();
    for (namespace, Description { model, settings }) in descriptions {
        models.entry(model).or_default().entry(settings).or_insert(namespace);
    }
    let split = models.into_iter().filter(|(_, kinds)| kinds.len() > 1).filter_map(|(model, mut kinds)| {
        let (first, namespace) = kinds.pop_first()?;
        let others =
            kinds.into_iter().map(|(settings, other)| Variant::new(other, settings, first)).collect();
        Some(SplitModel { model: model.clone(), namespace: namespace.clone(), others })
    });
    split.collect()
}

impl Variant {
    fn new(namespace: &str, own: &Settings, expected: &Settings) -> Self {
        let names = BTreeSet::from_iter(own.keys().chain(expected.keys())).into_iter();
        let differing = names.filter(|name| own.get(*name) != expected.get(*name));
        let values = |name| [own, expected].map(|it| it.get(name).map_or("unset".into(), String::clone));
        Self {
            namespace: namespace.into(),
            differences: differing.map(|name| (name.clone(), values(name))).collect(),
        }
    }
}

impl fmt::Display for Variant {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.namespace)?;
        for (name, [own, expected]) in self.differences.iter().take(MAX_SHOWN) {
            write!(f, "\n             where {name} is {own}, not {expected}")?;
        }
        match self.differences.len().saturating_sub(MAX_SHOWN) {
            0 => Ok(()),
            more => write!(f, "\n             and {more} more"),
        }
    }
}

impl fmt::Display for SplitModel {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            f,
            "Engines of {} miss each other's blocks.\n  some are   in {}",
            self.model, self.namespace
        )?;
        self.others.iter().try_for_each(|it| writeln!(f, "  others     in {it}"))
    }
}
