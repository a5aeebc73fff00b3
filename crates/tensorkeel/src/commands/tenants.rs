//! `tensorkeel tenants`: what each tenant holds, its rules, and erasing one.

use std::fmt;

use bytesize::ByteSize;
use serde::Serialize;
use tensorkeel_client::{Erasure, Name, TenantInfo};

use crate::output::{Output, counted, table};
use crate::target::NodeTarget;

#[derive(Debug, clap::Args)]
pub(crate) struct Args {
    #[command(subcommand)]
    command: Option<Command>,
    #[command(flatten)]
    node: NodeTarget,
}

#[derive(Debug, clap::Subcommand)]
enum Command {
    /// Removes all that a tenant has from memory and drives, and names the nodes that cannot be reached
    Erase { tenant: String },
}

pub(crate) async fn run(args: Args, output: Output) -> anyhow::Result<()> {
    let client = args.node.connect().await?;
    output.print(&match args.command {
        None => Report::Tenants { tenants: client.tenants().await? },
        Some(Command::Erase { tenant }) => Report::Erased(client.erase_tenant(&tenant).await?),
    });
    Ok(())
}

#[derive(Serialize)]
#[serde(untagged)]
enum Report {
    Tenants { tenants: Vec<TenantInfo> },
    Erased(Erasure),
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Tenants { tenants } => f.write_str(&table(HEADER, tenants.iter().map(row))),
            Self::Erased(Erasure { freed_sessions, unreachable }) => {
                write!(f, "Erased it, with {}.", counted(*freed_sessions, "session"))?;
                if !unreachable.is_empty() {
                    let names = Vec::from_iter(unreachable.iter().map(Name::as_str)).join(", ");
                    write!(f, "\nThese cannot be reached, and erase when they return: {names}")?;
                }
                Ok(())
            }
        }
    }
}

const HEADER: [&str; 3] = ["TENANT", "MEMORY", "DISK"];

fn row(info: &TenantInfo) -> [String; HEADER.len()] {
    [
        format!("{}{}", info.tenant, if info.rules.is_erasing { " (being erased)" } else { "" }),
        ByteSize(info.memory_bytes).to_string(),
        ByteSize(info.disk_bytes).to_string(),
    ]
}
