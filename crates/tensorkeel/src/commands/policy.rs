//! `tensorkeel policy`: what the policies have decided and why, and their switches.

use std::fmt;
use std::time::{Duration, SystemTime};

use serde::Serialize;
use tensorkeel_core::policy::{Decision, Load, PolicyInfo};

use crate::output::{Output, table};
use crate::target::NodeTarget;

#[derive(Debug, clap::Args)]
pub(crate) struct Args {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    node: NodeTarget,
}

#[derive(Debug, clap::Subcommand)]
enum Command {
    /// Lists the policies
    List,
    /// Shows the latest decisions, each with its reason
    Log,
    /// Shows the load that policies see
    Load,
    /// Turns a policy on in the whole cluster
    On { policy: String },
    /// Turns a policy off in the whole cluster, until it is turned on again
    Off { policy: String },
}

pub(crate) async fn run(args: Args, output: Output) -> anyhow::Result<()> {
    let client = args.node.connect().await?;
    output.print(&match args.command {
        Command::List => Report::Policies(client.policies().await?),
        Command::Log => Report::Decisions(client.decisions().await?),
        Command::Load => Report::Load(client.observe().await?),
        Command::On { policy } => Report::Policies(client.switch_policy(&policy, true).await?),
        Command::Off { policy } => Report::Policies(client.switch_policy(&policy, false).await?),
    });
    Ok(())
}

#[derive(Serialize)]
#[serde(rename_all = "snake_case")]
enum Report {
    Policies(Vec<PolicyInfo>),
    Decisions(Vec<Decision>),
    Load(Load),
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Policies(policies) => f.write_str(&table(
                ["POLICY", "STATE", "PURPOSE"],
                policies.iter().map(|policy| {
                    [
                        policy.name.to_string(),
                        if policy.enabled { "on" } else { "off" }.into(),
                        policy.purpose.clone(),
                    ]
                }),
            )),
            Self::Decisions(decisions) if decisions.is_empty() => f.write_str("Nothing has been decided."),
            Self::Decisions(decisions) => decisions.iter().try_for_each(|decision| {
                let Decision { unix_ms, policy, action, reason, error } = decision;
                let time = humantime::format_rfc3339_seconds(
                    SystemTime::UNIX_EPOCH + Duration::from_millis(*unix_ms),
                );
                let outcome = error.as_ref().map_or(String::new(), |error| format!(" (failed: {error})"));
                writeln!(f, "{time}  {policy}: {action}, because {reason}{outcome}")
            }),
            Self::Load(load) => f.write_str(&table(
                ["NODE", "TURNS/S", "ARRIVALS/S", "REQUESTS/S", "SHARDS", "OF DIRECTORY"],
                load.nodes.iter().map(|node| {
                    [
                        node.name.to_string(),
                        format!("{:.1}", node.turns_per_s),
                        format!("{:.1}", node.pulls_per_s),
                        format!("{:.0}", node.requests_per_s()),
                        node.shards.len().to_string(),
                        format!("{:.1}%", node.range() * 100.0),
                    ]
                }),
            )),
        }
    }
}
