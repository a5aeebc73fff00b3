//! `tensorkeel namespaces`: what each namespace holds, its quota, and dropping one whole.

use std::fmt;

use bytesize::ByteSize;
use serde::Serialize;
use tensorkeel_client::{Erasure, NamespaceInfo};

use super::tenants::write_outcome;
use crate::output::{Output, table};
use crate::target::{NodeTarget, cache_of};

#[derive(Debug, clap::Args)]
pub(crate) struct Args {
    #[command(subcommand)]
    command: Option<Command>,
    #[command(flatten)]
    node: NodeTarget,
}

#[derive(Debug, clap::Subcommand)]
enum Command {
    /// Limits what a namespace holds on each node. At its quota it evicts its own blocks
    Quota {
        namespace: String,
        /// Such as 64GiB. Without it the quota is removed
        size: Option<ByteSize>,
    },
    /// Frees all of a namespace's sessions, pinned or not, and drops its put blocks
    Drop {
        namespace: String,
        /// Drops only this tenant's [default: everybody's]
        #[arg(long)]
        tenant: Option<String>,
    },
}

pub(crate) async fn run(args: Args, output: Output) -> anyhow::Result<()> {
    let client = args.node.connect().await?;
    output.print(&match args.command {
        None => Report::Namespaces(client.namespaces().await?),
        Some(Command::Quota { namespace, size }) => {
            let bytes = size.map(|size| size.0);
            client.cache(&namespace)?.set_quota(bytes).await?;
            Report::QuotaBytes(bytes)
        }
        Some(Command::Drop { namespace, tenant }) => {
            Report::Dropped(cache_of(&client, &namespace, tenant.as_deref())?.drop_and_report().await?)
        }
    });
    Ok(())
}

#[derive(Serialize)]
#[serde(rename_all = "snake_case")]
enum Report {
    Namespaces(Vec<NamespaceInfo>),
    QuotaBytes(Option<u64>),
    #[serde(untagged)]
    Dropped(Erasure),
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let size = |bytes| ByteSize(bytes).to_string();
        match self {
            Self::Namespaces(namespaces) => f.write_str(&table(
                ["NAMESPACE", "TOTAL", "FULLEST NODE", "QUOTA PER NODE"],
                namespaces.iter().map(|info| {
                    let quota = info.quota_bytes.map_or("none".into(), size);
                    [info.namespace.to_string(), size(info.bytes), size(info.most_bytes), quota]
                }),
            )),
            Self::QuotaBytes(Some(bytes)) => write!(f, "It may hold {} on each node.", size(*bytes)),
            Self::QuotaBytes(None) => f.write_str("It has no quota."),
            Self::Dropped(outcome) => write_outcome(f, "Dropped", outcome),
        }
    }
}
