//! `tensorkeel explain request`: what nodes have done for an engine's request.

use std::cmp::Reverse;
use std::fmt;

use serde::Serialize;
use tensorkeel_client::Client;
use tensorkeel_core::SessionId;
use tensorkeel_core::engine::{Cause, Miss, RequestStep, RequestStories, RequestStory};
use tensorkeel_core::inspect::{Event, EventKind};

use super::{ago, list};
use crate::commands::differences::{Variant, namesakes, rivals};
use crate::output::{counted, harmless, table};

/// A request may have run on a prefiller and a decoder, and have been retried. More than so many are only listed.
const MAX_DETAILED: usize = 4;
const INDENT: &str = "             ";

#[derive(Debug, clap::Args)]
pub(super) struct Args {
    /// The engine's id for it, or any part of that, such as the X-Request-Id header
    id: Option<String>,
    /// Only this tenant's requests
    #[arg(long)]
    tenant: Option<String>,
}

#[derive(Serialize)]
pub(super) struct Requests {
    requests: Vec<Request>,
    silent_nodes: Vec<String>,
    #[serde(skip)]
    is_detailed: bool,
}

#[derive(Serialize)]
struct Request {
    #[serde(flatten)]
    story: RequestStory,
    /// Where keys that nothing lists may have gone.
    #[serde(flatten)]
    leads: Leads,
}

#[derive(Default, Serialize)]
struct Leads {
    /// How its session had ended before it.
    endings: Vec<Event>,
    /// Where other sessions of that name are.
    namesakes: Vec<Variant>,
    /// The other namespaces of its model.
    rivals: Vec<Variant>,
}

impl Requests {
    pub(super) async fn find(client: &Client, Args { id, tenant }: Args) -> anyhow::Result<Self> {
        let RequestStories { requests: mut stories, silent_nodes } =
            client.requests(id.as_deref().unwrap_or_default(), tenant.as_deref()).await?;
        let (is_detailed, mut requests) = (id.is_some() && stories.len() <= MAX_DETAILED, Vec::new());
        if is_detailed {
            stories.sort_by_key(|story| story.unix_ms);
        }
        for story in stories {
            let has_unknown =
                story.steps.iter().any(|it| matches!(it.outcome.missed, Some((_, Miss::Unknown))));
            let leads = if is_detailed && has_unknown {
                Leads::find(client, &story).await?
            } else {
                Leads::default()
            };
            requests.push(Request { story, leads });
        }
        Ok(Self { requests, silent_nodes, is_detailed })
    }
}

impl Leads {
    async fn find(client: &Client, story: &RequestStory) -> anyhow::Result<Self> {
        let mut leads =
            Self { rivals: rivals(&client.descriptions().await?, &story.namespace), ..Self::default() };
        // A session that gave it blocks was there.
        let is_empty = story.steps.iter().all(|step| step.call != "resolve" || found(step) == 0);
        if let Some(name) = story.session.clone().filter(|_| is_empty) {
            let session = SessionId { name, namespace: story.namespace.clone() };
            // Both times are rounded.
            let has_ended_it = |it: &Event| {
                matches!(it.kind, EventKind::Free | EventKind::End) && it.unix_ms <= story.unix_ms + 1
            };
            leads.endings = client.events_of(&session).await?.into_iter().filter(has_ended_it).collect();
            leads.namesakes = namesakes(client, &session).await?;
        }
        Ok(leads)
    }
}

impl fmt::Display for Requests {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.requests[..] {
            [] => writeln!(
                f,
                "No node remembers such a request. Its engine may not have asked, or could not reach its node: see the engine's log.\n\
                 A node also forgets them when it restarts, and quick ones after about 2,000 more."
            )?,
            all if self.is_detailed => {
                write!(f, "{}", Vec::from_iter(all.iter().map(Request::to_string)).join("\n"))?
            }
            all => {
                let header = ["REQUEST", "NODE", "WHEN", "TOOK", "LONGEST WAIT"];
                writeln!(f, "{}", table(header, all.iter().map(|it| row(&it.story))))?;
            }
        }
        if !self.silent_nodes.is_empty() {
            writeln!(f, "\nNo answer came from {}.", list(&self.silent_nodes))?;
        }
        Ok(())
    }
}

impl fmt::Display for Request {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { story, leads } = self;
        let mut line = |label: &str, text: &str| writeln!(f, "  {label:<10} {text}");
        line(
            "request",
            &format!("{}, on {}, {}", harmless(story.id.as_str()), story.node, ago(story.unix_ms)),
        )?;
        line("namespace", &harmless(story.namespace.0.as_str()))?;
        story.session.iter().try_for_each(|name| line("session", &harmless(name.as_str())))?;
        story.trace_id.iter().try_for_each(|id| line("trace", id))?;
        for step in &story.steps {
            line(&step.call, &account(step))?;
        }
        if story.open_calls > 0 {
            line("under way", &counted(story.open_calls, "call"))?;
        }
        if story.steps.iter().any(|step| found(step) > 0) {
            let held = (story.held_blocks > 0)
                .then(|| format!(", and perhaps {} that it has not released", story.held_blocks));
            line(
                "loaded",
                &format!(
                    "{} into the engine{}",
                    counted(story.loaded_blocks, "block"),
                    held.unwrap_or_default()
                ),
            )?;
        }
        if let Some(at) = story.diverged_at {
            line("diverged", &format!("the prompt differs from its session from block {at} on"))?;
        }
        story.events.iter().try_for_each(|event| line("event", &harmless(&event.text)))?;
        for event in &leads.endings {
            line("earlier", &format!("{}, its session was {}", ago(event.unix_ms), harmless(&event.text)))?;
        }
        leads.namesakes.iter().try_for_each(|it| line("namesake", &format!("in {it}")))?;
        leads
            .rivals
            .iter()
            .try_for_each(|it| line("unshared", &format!("other engines of this model are in {it}")))
    }
}

/// Its time, and a further line for each thing that came of it.
fn account(step: &RequestStep) -> String {
    let calls = if step.calls > 1 { format!(" in {} calls", step.calls) } else { String::new() };
    let mut lines = vec![format!("{}{calls}", ms(step.took_us))];
    let mut waits = Vec::from_iter(&step.waits);
    waits.sort_by_key(|(.., took_us)| Reverse(*took_us));
    lines.extend(waits.into_iter().map(|wait| format!("waited {}", waited(wait))));
    if found(step) > 0 {
        let [local, peer, disk] = step.outcome.found;
        let blocks = counted(found(step), "block");
        lines.push(format!("found {blocks}: {local} here, {peer} in other nodes' memory, {disk} on drives"));
    }
    lines.extend(step.outcome.missed.map(|(blocks, why)| {
        let why = match why {
            Miss::Unknown => {
                "nothing lists the first. It is new, or was stored in another namespace, or has been removed"
            }
            Miss::Lost => {
                "the first was stored, but its holders have lost it, have evicted it or do not answer"
            }
            Miss::Shed => "they were not waited for, because of overload, a fetch limit or a silent shard",
        };
        format!("missed {}: {why}", counted(blocks, "block"))
    }));
    lines.extend(step.outcome.error.iter().map(|error| format!("failed: {}", harmless(&error.to_string()))));
    lines.join(&format!("\n{INDENT}"))
}

fn row(story: &RequestStory) -> [String; 5] {
    let longest = story.steps.iter().flat_map(|step| &step.waits).max_by_key(|(.., took_us)| took_us);
    let longest = longest.map_or("-".into(), waited);
    [story.id.as_str().into(), story.node.to_string(), ago(story.unix_ms), ms(story.took_us()), longest]
}

fn waited((cause, node, took_us): &(Cause, Option<String>, u64)) -> String {
    let node = node.as_deref().unwrap_or("other nodes");
    let what = match cause {
        Cause::Socket => "its own node, which was paused or busy".into(),
        Cause::EngineQueue => "the engine's other calls".into(),
        Cause::SessionQueue => "an earlier call about its session".into(),
        Cause::FetchQueue => "other fetches and puts".into(),
        Cause::MemoryQueue => "memory to come free".into(),
        Cause::Owner => format!("a commit by {node}"),
        Cause::Peer => format!("an answer of {node}"),
        Cause::Source => format!("chunks from the memory of {node}"),
        Cause::Drive => format!("chunks from drives, the last of them from {node}"),
        Cause::Processor => "its node's hashing and unpacking".into(),
    };
    format!("{} for {what}", ms(*took_us))
}

fn found(step: &RequestStep) -> u64 {
    step.outcome.found.into_iter().map(u64::from).sum()
}

fn ms(us: u64) -> String {
    format!("{:.2} ms", us as f64 / 1e3)
}
