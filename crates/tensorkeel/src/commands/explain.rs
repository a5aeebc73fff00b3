//! `tensorkeel explain`: where a session or a model lives, and what has lately happened to it or to a request.

mod request;

use std::fmt;
use std::time::{Duration, SystemTime};

use anyhow::ensure;
use bytesize::ByteSize;
use serde::Serialize;
use tensorkeel_core::Name;
use tensorkeel_core::inspect::{
    CopyView, DiskView, Event, EventKind, Overview, ReplicaView, SavedVersion, SessionStory,
};

use super::differences::{SplitModel, Variant, namesakes, split_models};
use super::models::LOST_ADVICE;
use crate::output::{Output, counted, table};
use crate::target::{NodeTarget, SessionTarget};
use crate::version_name;

/// A version may be in the memory of hundreds of nodes. `--json` lists them all.
const MAX_NAMED_NODES: usize = 12;

#[derive(Debug, clap::Args)]
pub(crate) struct Args {
    #[command(subcommand)]
    subject: Subject,
    #[command(flatten)]
    target: NodeTarget,
}

#[derive(Debug, clap::Subcommand)]
enum Subject {
    /// What a request found, loaded and waited for, and why it missed the rest. Without an id, the slowest requests
    Request(request::Args),
    /// A session's home and copies, its shard's owner and token, and why it last moved, missed or ended
    Session(SessionTarget),
    /// The cluster's latest misses and their causes, with sessions and by keys
    Misses,
    /// Where a model's versions are saved, which nodes have them in memory, and where engines use them
    Model {
        /// Its name, perhaps with a version: org/smol@2
        model: String,
        /// A version or an alias [default: all versions]
        version: Option<String>,
    },
}

pub(crate) async fn run(args: Args, output: Output) -> anyhow::Result<()> {
    let client = args.target.connect().await?;
    match args.subject {
        Subject::Request(args) => output.print(&request::Requests::find(&client, args).await?),
        Subject::Session(target) => {
            let cache = target.cache(&client).await?;
            let story = client.explain(cache.namespace().0.as_str(), &target.session).await?;
            let namesakes =
                if story.record.is_none() { namesakes(&client, &story.session).await? } else { Vec::new() };
            output.print(&Session { story, namesakes })
        }
        Subject::Misses => {
            let events = client.overview().await?.events.into_iter();
            let misses = events.filter(|it| matches!(it.kind, EventKind::Miss | EventKind::End)).collect();
            output.print(&Misses { misses, split_models: split_models(&client.descriptions().await?) })
        }
        Subject::Model { model, version } => {
            let (model, version) = version_name::split(&model, version.as_deref())?;
            output.print(&Model::find(client.overview().await?, &model, version.as_deref())?)
        }
    }
    Ok(())
}

#[derive(Serialize)]
struct Session {
    #[serde(flatten)]
    story: SessionStory,
    /// Where sessions of its name are, if it does not exist.
    namesakes: Vec<Variant>,
}

impl fmt::Display for Session {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let SessionStory { session, shard, record, trouble, events } = &self.story;
        writeln!(f, "{session}")?;
        trouble.iter().try_for_each(|trouble| writeln!(f, "  record     {trouble}"))?;
        if let Some(record) = record {
            let (blocks, size) = (counted(record.blocks, "block"), ByteSize(record.bytes));
            writeln!(f, "  record     {blocks}, {size}, epoch {}", record.epoch)?;
            for (index, CopyView { node, blocks: held }) in record.copies.iter().enumerate() {
                let held = held.map_or("does not answer".into(), |held| format!("has {held} of {blocks}"));
                writeln!(f, "  {}       {node}, which {held}", if index == 0 { "home" } else { "copy" })?;
            }
            if let Some(DiskView { blocks: readable, redundant_blocks, nodes }) = &record.on_disk {
                writeln!(f, "  on disk    {readable} of {blocks}, on {}", list(nodes))?;
                writeln!(f, "             {redundant_blocks} would outlast the loss of a host")?;
            }
            record.moving_to.iter().try_for_each(|target| writeln!(f, "  moving to  {target}"))?;
        }
        if let Some(it) = shard {
            let backups = if it.backups.is_empty() { "nobody".into() } else { it.backups.join(" and ") };
            writeln!(
                f,
                "  shard      {}, owned by {} under token {}, backed by {backups}",
                it.shard, it.owner, it.token
            )?;
        }
        self.namesakes.iter().try_for_each(|it| writeln!(f, "  namesake   in {it}"))?;
        if events.is_empty() {
            return match record {
                Some(_) => writeln!(f, "\nNone of its holders remembers a move or a miss."),
                None => writeln!(
                    f,
                    "\nNo node remembers it. If it does not exist, it was never stored or ended long ago."
                ),
            };
        }
        let rows = events.iter().map(|event| [ago(event.unix_ms), event.text.clone()]);
        writeln!(f, "\n{}", table(["WHEN", "WHAT"], rows))
    }
}

#[derive(Serialize)]
struct Misses {
    misses: Vec<Event>,
    split_models: Vec<SplitModel>,
}

impl fmt::Display for Misses {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let session = |it: &Event| it.session.as_ref().map_or("-".into(), |id| id.name.to_string());
        let rows = self.misses.iter().map(|it| [ago(it.unix_ms), session(it), it.text.clone()]);
        match self.misses.is_empty() {
            true => writeln!(f, "No node remembers a miss.")?,
            false => writeln!(f, "{}\n", table(["WHEN", "SESSION", "WHAT"], rows))?,
        }
        self.split_models.iter().try_for_each(|it| writeln!(f, "{it}"))?;
        writeln!(
            f,
            "Other keys were never stored under their namespace and tenant, or were freed, or ended earlier."
        )
    }
}

#[derive(Serialize)]
struct Model {
    versions: Vec<Version>,
    /// They may have it in memory too.
    silent_nodes: Vec<Name>,
}

#[derive(Serialize)]
struct Version {
    #[serde(flatten)]
    saved: SavedVersion,
    replicas: Vec<Replica>,
}

#[derive(Serialize)]
struct Replica {
    node: Name,
    loaded_bytes: u64,
    total_bytes: u64,
}

impl Model {
    fn find(overview: Overview, model: &str, version: Option<&str>) -> anyhow::Result<Self> {
        let Overview { members, versions, .. } = overview;
        let mut saved =
            versions.ok_or_else(|| anyhow::anyhow!("etcd does not answer; try `tensorkeel doctor`"))?;
        saved.retain(|it| it.model.as_str() == model);
        ensure!(!saved.is_empty(), "no model called {model} is saved; see `tensorkeel models`");
        saved.retain(|it| {
            let is_called =
                |wanted| it.aliases.iter().chain([&it.version]).any(|name| name.as_str() == wanted);
            version.is_none_or(is_called)
        });
        ensure!(!saved.is_empty(), "no such version of {model} is saved; see `tensorkeel models`");

        let with_replicas = |saved: SavedVersion| {
            let is_it = |it: &&ReplicaView| (&it.model, &it.version) == (&saved.model, &saved.version);
            let replicas = members.iter().filter_map(|member| {
                let &ReplicaView { loaded_bytes, total_bytes, .. } =
                    member.vitals.as_ref()?.replicas.iter().find(is_it)?;
                Some(Replica { node: member.name.clone(), loaded_bytes, total_bytes })
            });
            Version { replicas: replicas.collect(), saved }
        };
        let silent = members.iter().filter(|member| member.vitals.is_none());
        Ok(Self {
            versions: saved.into_iter().map(with_replicas).collect(),
            silent_nodes: silent.map(|member| member.name.clone()).collect(),
        })
    }
}

impl fmt::Display for Model {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for Version { saved, replicas } in &self.versions {
            let aliases: String = saved.aliases.iter().map(|alias| format!(" ({alias})")).collect();
            let (size, shards) = (ByteSize(saved.bytes), counted(saved.shards, "shard"));
            writeln!(f, "{}@{}{aliases}, {size} in {shards}", saved.model, saved.version)?;
            match saved.lost {
                true => writeln!(f, "  on disk    lost: {LOST_ADVICE}")?,
                false => writeln!(
                    f,
                    "  on disk    {}; {} of {} copies count",
                    list(&saved.holders),
                    saved.copies,
                    saved.wanted_copies
                )?,
            }
            let (whole, loading): (Vec<_>, Vec<_>) =
                replicas.iter().partition(|it| it.loaded_bytes == it.total_bytes);
            if !saved.used_on.is_empty() {
                writeln!(f, "  in use     by engines on {}", list(&saved.used_on))?;
            }
            // Engines mostly serve their own copies, and a node keeps its own only while it has room.
            if !whole.is_empty() || saved.used_on.is_empty() {
                writeln!(f, "  in memory  {}", list(whole.iter().map(|it| &it.node)))?;
            }
            if !loading.is_empty() {
                let progress =
                    |it: &&Replica| format!("{} ({}%)", it.node, it.loaded_bytes * 100 / it.total_bytes);
                writeln!(f, "  loading    {}", list(loading.iter().map(progress)))?;
            }
        }
        if !self.silent_nodes.is_empty() {
            writeln!(f, "\nNo answer came from {}.", list(&self.silent_nodes))?;
        }
        Ok(())
    }
}

fn list(nodes: impl IntoIterator<Item: ToString>) -> String {
    let names: Vec<_> = nodes.into_iter().map(|node| node.to_string()).collect();
    match names.split_at_checked(MAX_NAMED_NODES) {
        Some((first, rest @ [_, ..])) => format!("{} and {} more", first.join(", "), rest.len()),
        _ if names.is_empty() => "nowhere".into(),
        _ => names.join(", "),
    }
}

fn ago(unix_ms: u64) -> String {
    let elapsed = (SystemTime::UNIX_EPOCH + Duration::from_millis(unix_ms)).elapsed().unwrap_or_default();
    format!("{} ago", humantime::format_duration(Duration::from_secs(elapsed.as_secs())))
}
