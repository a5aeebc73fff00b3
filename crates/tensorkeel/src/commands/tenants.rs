//! `tensorkeel tenants`: what each tenant holds, its rules, and erasing one.

use std::fmt;
use std::time::Duration;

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
    /// Replaces both of a tenant's quotas, which hold for all nodes together. At one, it evicts its own blocks
    Quota {
        tenant: String,
        /// Such as 500GB [default: no limit]
        #[arg(long, value_name = "SIZE")]
        memory: Option<ByteSize>,
        /// Such as 20TB, parity included [default: no limit]
        #[arg(long, value_name = "SIZE")]
        disk: Option<ByteSize>,
    },
    /// Deletes what a tenant has not used for some time, pinned or not
    Retain {
        tenant: String,
        /// Such as 1h or 1d. Without it nothing is deleted for its age
        #[arg(value_parser = humantime::parse_duration)]
        duration: Option<Duration>,
    },
    /// Removes all that a tenant has from memory and drives, and names the nodes that cannot be reached
    Erase { tenant: String },
}

pub(crate) async fn run(args: Args, output: Output) -> anyhow::Result<()> {
    let client = args.node.connect().await?;
    let only = async |name: String| {
        let tenants = client.tenants().await?.into_iter().filter(|it| it.tenant.as_str() == name).collect();
        anyhow::Ok(Report::Tenants { tenants })
    };
    output.print(&match args.command {
        None => Report::Tenants { tenants: client.tenants().await? },
        Some(Command::Quota { tenant, memory, disk }) => {
            client.set_tenant_quotas(&tenant, memory.map(|it| it.0), disk.map(|it| it.0)).await?;
            only(tenant).await?
        }
        Some(Command::Retain { tenant, duration }) => {
            client.set_tenant_retention(&tenant, duration).await?;
            only(tenant).await?
        }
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
            Self::Erased(outcome) => write_outcome(f, "Erased", outcome),
        }
    }
}

/// For an erasure or a drop.
pub(super) fn write_outcome(f: &mut fmt::Formatter<'_>, done: &str, outcome: &Erasure) -> fmt::Result {
    write!(f, "{done} it, with {}.", counted(outcome.freed_sessions, "session"))?;
    if !outcome.unreachable.is_empty() {
        let names = Vec::from_iter(outcome.unreachable.iter().map(Name::as_str)).join(", ");
        write!(f, "\nThese cannot be reached or have a faulty drive, and erase when they can: {names}")?;
    }
    for (node, folder) in &outcome.unreached_folders {
        write!(
            f,
            "\n{node} cannot reach its former folder {folder}, which may still have blocks. Mount it, and repeat this."
        )?;
    }
    Ok(())
}

const HEADER: [&str; 8] =
    ["TENANT", "MEMORY", "DISK", "MEMORY SO FAR", "DISK SO FAR", "MEMORY QUOTA", "DISK QUOTA", "RETENTION"];

fn row(info: &TenantInfo) -> [String; HEADER.len()] {
    let hours = |bytes: Option<u64>| bytes.map_or("unknown".into(), |it| format!("{}-hours", ByteSize(it)));
    [
        format!("{}{}", info.tenant, if info.rules.is_erasing { " (being erased)" } else { "" }),
        ByteSize(info.memory_bytes).to_string(),
        ByteSize(info.disk_bytes).to_string(),
        hours(info.byte_hours.map(|it| it.memory)),
        hours(info.byte_hours.map(|it| it.disk)),
        info.rules.memory_quota_bytes.map_or("none".into(), |it| ByteSize(it).to_string()),
        info.rules.disk_quota_bytes.map_or("none".into(), |it| ByteSize(it).to_string()),
        info.rules.retention.map_or("none".into(), |it| humantime::format_duration(it).to_string()),
    ]
}
