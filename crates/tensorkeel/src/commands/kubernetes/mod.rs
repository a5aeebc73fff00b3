//! `tensorkeel kubernetes`: what the Helm chart runs to keep a cluster in step with Kubernetes.
//!
//! Each loop lists what it needs and acts on the difference, so it depends on no event.

mod api;
mod endpoints;
mod machines;

use std::time::Duration;

use tracing::warn;

use crate::output::Output;

#[derive(Debug, clap::Args)]
pub(crate) struct Args {
    #[command(subcommand)]
    task: Task,
    #[command(flatten)]
    api: api::Args,
    /// How long to wait between two looks
    #[arg(long, global = true, value_name = "DURATION", default_value = "5s", value_parser = humantime::parse_duration)]
    interval: Duration,
}

#[derive(Debug, clap::Subcommand)]
enum Task {
    /// Drains machines that are being removed, and forgets those that are tainted as out of service
    Machines(machines::Args),
    /// Keeps the picker's file of endpoints equal to the ready ones of a Service
    Endpoints(endpoints::Args),
    /// Prints a Node's rack, or nothing if it has none of the labels
    Rack {
        /// The Node
        node: String,
        /// Labels, separated by commas. The first that it has counts
        #[arg(
            long,
            value_name = "KEY",
            value_delimiter = ',',
            default_value = "topology.kubernetes.io/zone"
        )]
        labels: Vec<String>,
    },
}

pub(crate) async fn run(args: Args, output: Output) -> anyhow::Result<()> {
    let api = api::Api::new(args.api)?;
    loop {
        let outcome = match &args.task {
            Task::Machines(task) => machines::reconcile(task, &api).await,
            Task::Rack { node, labels } => {
                output.print(&machines::rack(&api, node, labels).await?.unwrap_or_default());
                return Ok(());
            }
            Task::Endpoints(task) => endpoints::reconcile(task, &api).await,
        };
        if let Err(error) = outcome {
            warn!("trying again: {error:#}");
        }
        tokio::time::sleep(args.interval).await;
    }
}
