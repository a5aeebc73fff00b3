//! Writes a Service's ready endpoints in the form that the picker reads.

use std::collections::BTreeSet;
use std::fs;
use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;

use anyhow::ensure;
use serde::Deserialize;

use super::api::Api;

#[derive(Debug, clap::Args)]
pub(super) struct Args {
    /// The engines' Service
    service: String,
    /// Its namespace in Kubernetes
    #[arg(long, short)]
    namespace: String,
    /// The name of its port [default: the first]
    #[arg(long)]
    port: Option<String>,
    /// The picker's --endpoints
    #[arg(long)]
    file: PathBuf,
}

#[derive(Deserialize)]
struct Slice {
    endpoints: Option<Vec<Endpoint>>,
    ports: Option<Vec<Port>>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Endpoint {
    addresses: Vec<IpAddr>,
    #[serde(default)]
    conditions: Conditions,
    node_name: Option<String>,
}

#[derive(Default, Deserialize)]
struct Conditions {
    ready: Option<bool>,
}

#[derive(Deserialize)]
struct Port {
    name: Option<String>,
    port: Option<u16>,
}

pub(super) async fn reconcile(args: &Args, api: &Api) -> anyhow::Result<()> {
    let path = format!("/apis/discovery.k8s.io/v1/namespaces/{}/endpointslices", args.namespace);
    let selector = format!("kubernetes.io/service-name={}", args.service);
    let slices: Vec<Slice> = api.list(&path, &[("labelSelector", &selector)]).await?;
    let line = |slice: &Slice, it: &Endpoint| {
        let port = slice.ports.iter().flatten().find(|it| args.port.is_none() || it.name == args.port)?;
        let (address, node) = (SocketAddr::new(*it.addresses.first()?, port.port?), it.node_name.as_ref()?);
        (it.conditions.ready != Some(false)).then(|| format!("{address} {node}\n"))
    };
    let lines =
        slices.iter().flat_map(|slice| slice.endpoints.iter().flatten().filter_map(|it| line(slice, it)));
    let text = String::from_iter(BTreeSet::from_iter(lines));
    // The picker takes no empty file, and finds out by itself that its engines are down.
    ensure!(
        !text.is_empty(),
        "the Service {} in {} has no ready endpoint on that port",
        args.service,
        args.namespace
    );
    if fs::read_to_string(&args.file).ok().as_ref() != Some(&text) {
        let draft = args.file.with_added_extension("new");
        fs::write(&draft, text)?;
        fs::rename(draft, &args.file)?;
    }
    Ok(())
}
