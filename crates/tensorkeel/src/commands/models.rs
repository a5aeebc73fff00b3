//! `tensorkeel models`: lists saved versions and their holders, moves aliases and deletes versions.

use std::fmt;
use std::num::NonZeroU32;
use std::time::Duration;

use bytesize::ByteSize;
use serde::Serialize;
use tensorkeel_client::{Client, ClusterMap, Error};
use tensorkeel_core::weights::{Model, Upload, UploadState};

use crate::output::{Output, table};
use crate::target::NodeTarget;
use crate::version_name;

/// The table names no more holders than this. `--json` has them all.
const SHOWN_HOLDERS: usize = 4;
const ETCD_TIMEOUT: Duration = Duration::from_secs(2);
/// The holders look for every file of every version.
const LOST_TIMEOUT: Duration = Duration::from_secs(30);
pub(super) const LOST_ADVICE: &str =
    "start a former holder with its disk, publish the same files again, or delete the version";

#[derive(Debug, clap::Args)]
pub(crate) struct Args {
    #[command(subcommand)]
    action: Option<Action>,
    #[command(flatten)]
    node: NodeTarget,
}

#[derive(Debug, clap::Subcommand)]
enum Action {
    /// List versions, their aliases and their holders (the default)
    List {
        /// Only this model's, or only one: org/smol@2
        model: Option<String>,
    },
    /// Point an alias at a saved version, in one step
    Alias { model: String, alias: String, version: Option<String> },
    /// Remove an alias, and keep its version
    Unalias { model: String, alias: Option<String> },
    /// Delete a version or an unfinished upload. Engines that have it loaded keep it
    Delete { model: String, version: Option<String> },
    /// Delete all but the last versions. Those that have an alias, are rolled out or are in use stay too
    Prune {
        model: String,
        /// How many to keep
        #[arg(long, value_name = "COUNT")]
        keep_last: NonZeroU32,
    },
}

#[derive(Serialize)]
struct Report {
    versions: Vec<Version>,
}

#[derive(Serialize)]
struct Version {
    model: String,
    version: String,
    saved: bool,
    lost: bool,
    aliases: Vec<String>,
    digest: String,
    shards: u32,
    bytes: u64,
    holders: Vec<String>,
}

/// Every action ends by listing the model as it then stands.
pub(crate) async fn run(args: Args, output: Output) -> anyhow::Result<()> {
    let client = args.node.connect().await?;
    let (only, only_version) = match args.action {
        None | Some(Action::List { model: None }) => (None, None),
        Some(Action::List { model: Some(model) }) => {
            version_name::split(&model, None).map(|(model, version)| (Some(model), version))?
        }
        Some(Action::Alias { model, alias, version }) => {
            let (model, version) = version_name::require(&model, version.as_deref())?;
            client.alias(&model, &alias, Some(&version)).await.map(|()| (Some(model), None))?
        }
        Some(Action::Unalias { model, alias }) => {
            let (model, alias) = version_name::require(&model, alias.as_deref())?;
            client.alias(&model, &alias, None).await.map(|()| (Some(model), None))?
        }
        Some(Action::Prune { model, keep_last }) => {
            client.prune(&model, keep_last).await.map(|_| (Some(model), None))?
        }
        Some(Action::Delete { model, version }) => {
            let (model, version) = version_name::require(&model, version.as_deref())?;
            client.delete_version(&model, &version).await.map(|()| (Some(model), None))?
        }
    };
    let (models, lost, map) = tokio::try_join!(client.models(), client.lost_versions(), client.map())?;
    let mut versions = Vec::new();
    for (_, model) in models.iter().filter(|(name, _)| only.as_ref().is_none_or(|only| only == name.as_str()))
    {
        for upload in model.versions.values() {
            versions.push(describe(&client, &map, model, upload, lost.contains(upload)).await?);
        }
    }
    versions.retain(|it| {
        only_version.as_ref().is_none_or(|only| it.version == *only || it.aliases.contains(only))
    });
    output.print(&Report { versions });
    Ok(())
}

/// The names of the lost versions, or `None` if etcd does not answer soon. A node's own figures need no etcd.
pub(super) async fn lost_names(client: &Client) -> Option<Vec<String>> {
    client.with_timeout(ETCD_TIMEOUT).models().await.ok()?;
    let lost = client.with_timeout(LOST_TIMEOUT).lost_versions().await.ok()?;
    Some(lost.iter().map(|upload| format!("{}@{}", upload.model, upload.version)).collect())
}

async fn describe(
    client: &Client,
    map: &ClusterMap,
    model: &Model,
    upload: &Upload,
    lost: bool,
) -> anyhow::Result<Version> {
    let holders = match client.locate(upload.model.as_str(), upload.version.as_str()).await {
        Err(Error::Miss(_)) => Vec::new(),
        located => located?.holders(),
    };
    let holders = map.members.iter().filter(|member| holders.contains(&member.id.key));
    let mut holders: Vec<_> = holders.map(|member| member.name.to_string()).collect();
    holders.sort();
    Ok(Version {
        model: upload.model.to_string(),
        version: upload.version.to_string(),
        saved: upload.state == UploadState::Saved && !lost,
        lost,
        aliases: model.aliases_of(&upload.version).map(ToString::to_string).collect(),
        digest: upload.manifest.hash.to_string(),
        shards: upload.shards,
        bytes: upload.bytes,
        holders,
    })
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.versions.is_empty() {
            return f.write_str("no versions; save one with `tensorkeel publish`");
        }
        let rows = self.versions.iter().map(|it| {
            let holders = match it.holders.len() {
                _ if it.lost => "(lost)".into(),
                _ if !it.saved => "(not yet saved)".into(),
                0..=SHOWN_HOLDERS => it.holders.join(", "),
                many => format!("{many} nodes"),
            };
            let size = ByteSize(it.bytes).to_string();
            [
                it.model.clone(),
                it.version.clone(),
                it.aliases.join(", "),
                it.shards.to_string(),
                size,
                holders,
            ]
        });
        f.write_str(&table(["MODEL", "VERSION", "ALIASES", "SHARDS", "SIZE", "HOLDERS"], rows))
    }
}
