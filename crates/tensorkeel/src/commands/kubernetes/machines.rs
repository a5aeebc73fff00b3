//! Acts on the taints of Kubernetes' Nodes. A member belongs to the Node that has its `host` for a name.
//!
//! Forgetting is proof of death, and a Node that is deleted or unreachable may still run. Only the taint
//! `out-of-service` says that somebody has made sure that the machine is off.

use std::cell::RefCell;
use std::collections::{HashMap, HashSet};

use anyhow::{Context, ensure};
use futures::{StreamExt, stream};
use serde::Deserialize;
use tensorkeel_core::{Member, Name};
use tracing::{info, warn};

use super::api::Api;
use crate::target::{CONCURRENT_PROBES, CatalogTarget, NodeTarget, is_listening};

const NODES: &str = "/api/v1/nodes";
const OUT_OF_SERVICE: &str = "node.kubernetes.io/out-of-service";

#[derive(Debug, clap::Args)]
pub(super) struct Args {
    /// The taints that announce a machine's removal, separated by commas
    #[arg(long, value_name = "KEY", value_delimiter = ',')]
    #[arg(default_value = "tensorkeel/drain,ToBeDeletedByClusterAutoscaler,karpenter.sh/disrupted")]
    drain_taints: Vec<String>,
    #[command(flatten)]
    node: NodeTarget,
    #[command(flatten)]
    catalog: CatalogTarget,
}

#[derive(Deserialize)]
struct Node {
    metadata: Metadata,
    spec: Spec,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Metadata {
    name: String,
    deletion_timestamp: Option<String>,
    #[serde(default)]
    labels: HashMap<String, String>,
}

#[derive(Deserialize)]
struct Spec {
    #[serde(default)]
    taints: Vec<Taint>,
}

#[derive(Deserialize)]
struct Taint {
    key: String,
}

impl Node {
    fn has(&self, taint: &str) -> bool {
        self.spec.taints.iter().any(|it| it.key == taint)
    }
}

/// The value of the first of `labels` that the Node `name` has.
pub(super) async fn rack(api: &Api, name: &str, labels: &[String]) -> anyhow::Result<Option<String>> {
    let nodes: Vec<Node> = api.list(NODES, &[("fieldSelector", &format!("metadata.name={name}"))]).await?;
    let node = nodes.first().with_context(|| format!("Kubernetes has no Node called {name}"))?;
    Ok(labels.iter().find_map(|label| node.metadata.labels.get(label).cloned()))
}

/// It undoes only the drains that it began itself, whose members are in `tainted`.
pub(super) async fn reconcile(
    args: &Args,
    api: &Api,
    tainted: &RefCell<HashSet<Name>>,
) -> anyhow::Result<()> {
    let client = args.node.connect().await?;
    let members = client.map().await?.members;
    let nodes: Vec<Node> = api.list(NODES, &[]).await?;
    let nodes: HashMap<_, _> = nodes.iter().map(|node| (node.metadata.name.as_str(), node)).collect();
    let step = async |member: &Member| {
        let Some(node) = nodes.get(member.host.as_str()) else { return Ok(()) };
        if node.has(OUT_OF_SERVICE) {
            ensure!(
                !is_listening(&member.address).await,
                "it is tainted as out of service, but still listens"
            );
            // The members were read before the taint, so a life that began after its removal is spared.
            if args.catalog.connect()?.forget(member).await? {
                info!(member = %member.name, "forgot a machine that is out of service");
            }
            return Ok(());
        }
        let draining =
            node.metadata.deletion_timestamp.is_some() || args.drain_taints.iter().any(|it| node.has(it));
        // One that only stops drains too, but not in its next life.
        let is_drained = member.draining && !member.stopping;
        if must_mark(&mut tainted.borrow_mut(), &member.name, draining, is_drained) {
            client.set_draining(member.name.as_str(), draining).await?;
            info!(member = %member.name, draining, "followed its machine's taints");
        }
        if !draining {
            tainted.borrow_mut().remove(&member.name);
        }
        anyhow::Ok(())
    };
    let mut steps =
        stream::iter(&members).map(async |it| (it, step(it).await)).buffer_unordered(CONCURRENT_PROBES);
    while let Some((member, outcome)) = steps.next().await {
        outcome.unwrap_or_else(|error| warn!(member = %member.name, "{error:#}"));
    }
    Ok(())
}

/// A drain is noted as its `own` before it is asked for, since a call that fails may still take effect.
fn must_mark(own: &mut HashSet<Name>, member: &Name, draining: bool, is_drained: bool) -> bool {
    own.extend((draining && !is_drained).then(|| member.clone()));
    draining != is_drained && own.contains(member)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_passing_taint_does_not_undo_an_earlier_drain() {
        for was_drained in [false, true] {
            let (mut own, member) = (HashSet::new(), Name::new("host").unwrap());

            assert_eq!(must_mark(&mut own, &member, true, was_drained), !was_drained);
            assert_eq!(must_mark(&mut own, &member, false, true), !was_drained);
        }
    }
}
