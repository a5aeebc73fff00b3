//! Acts on the taints of Kubernetes' Nodes. A member belongs to the Node that has its `host` for a name.
//!
//! Forgetting is proof of death, and a Node that is deleted or unreachable may still run. Only the taint
//! `out-of-service` says that somebody has made sure that the machine is off.

use std::collections::HashMap;

use anyhow::{Context, ensure};
use futures::{StreamExt, stream};
use serde::Deserialize;
use tensorkeel_catalog::Catalog;
use tensorkeel_core::Member;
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

/// In another cluster's records, every change would seem to be made already.
async fn catalog_of(args: &Args, member: &Member) -> anyhow::Result<Catalog> {
    let catalog = args.catalog.connect()?;
    let is_listed = catalog.member(&member.name).await?.is_some();
    ensure!(is_listed, "etcd does not list it: check --etcd-endpoints and --etcd-prefix");
    Ok(catalog)
}

pub(super) async fn reconcile(args: &Args, api: &Api) -> anyhow::Result<()> {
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
            if catalog_of(args, member).await?.forget(member).await? {
                info!(member = %member.name, "forgot a machine that is out of service");
            }
            return Ok(());
        }
        let draining =
            node.metadata.deletion_timestamp.is_some() || args.drain_taints.iter().any(|it| node.has(it));
        // One that only stops drains too, but not in its next life.
        let is_drained = member.draining && !member.stopping;
        if draining != is_drained && catalog_of(args, member).await?.follow_taint(member, draining).await? {
            info!(member = %member.name, draining, "followed its machine's taints");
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
