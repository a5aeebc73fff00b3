//! The `tensorkeel` command. Each subcommand is a module in [`commands`] with `Args` and `run`.

mod commands;
mod examples;
mod fringe;
mod log_queue;
mod output;
#[cfg(test)]
mod settings_page;
mod sigterm;
mod size_classes;
mod target;
mod up_settings;
mod version_name;

use std::process::ExitCode;
use std::sync::LazyLock;

use clap::{CommandFactory, FromArgMatches, Parser, Subcommand};
use mimalloc::MiMalloc;
use tensorkeel_core::Protocols;
use tensorkeel_node::CountedHeap;
use tensorkeel_transport::raise_descriptor_limit;

use output::Output;
use size_classes::FewSizeClasses;

/// A node that has just been woken finds the free lists of glibc out of cache, and spends a tenth of its time there.
#[global_allocator]
static ALLOCATOR: CountedHeap<FewSizeClasses<MiMalloc>> = CountedHeap(FewSizeClasses(MiMalloc));

static LONG_VERSION: LazyLock<String> =
    LazyLock::new(|| format!("{} ({})", env!("CARGO_PKG_VERSION"), Protocols::OURS));

/// Shared memory for model serving: engines name weights and conversation caches, and get local bytes.
#[derive(Parser)]
#[command(version, long_version = LONG_VERSION.as_str())]
struct Cli {
    #[command(subcommand)]
    command: Command,
    /// Prints one JSON object on standard output, and logs as JSON lines
    #[arg(long, global = true)]
    json: bool,
}

#[derive(Subcommand)]
enum Command {
    /// Runs a cluster on this machine until Ctrl-C
    Up(commands::up::Args),
    /// Runs one production node
    Node(Box<commands::node::Args>),
    /// Says what each host needs for a model and its traffic, and how long the slowest turns will wait
    Size(Box<commands::size::Args>),
    /// Shows this machine's node, and the cluster as it sees it
    Status(commands::status::Args),
    /// Says why a request was slow or missed, and where a session or a model lives
    Explain(commands::explain::Args),
    /// Starts a cluster that fits a trace, replays the trace and reports how long turns waited
    Bench(commands::bench::Args),
    /// Replays this machine's share of a trace against its running node
    #[command(hide = true)]
    BenchShare(commands::bench_share::Args),
    /// Joins what bench-share wrote on each machine into one report
    #[command(hide = true)]
    BenchMerge(commands::bench_share::MergeArgs),
    /// Runs load and faults on a cluster of its own, then checks the record against each promise
    #[command(hide = true)]
    Check(commands::check::Args),
    /// Saves a folder or an S3 prefix as a version of a model, on two hosts
    Publish(commands::publish::Args),
    /// Lists saved models, moves their aliases and deletes versions
    Models(commands::models::Args),
    /// Loads a version into the memory of some nodes ahead of their engines, and keeps it there
    Rollout(commands::rollout::Args),
    /// Lists sessions with their homes, sizes and owners, and pins them
    Sessions(commands::sessions::Args),
    /// Gives a session another home, while its appends go on
    Move(commands::move_session::Args),
    /// Lists namespaces, sets their quotas and drops them
    Namespaces(commands::namespaces::Args),
    /// Shows what tenants use, limits that, and erases them
    Tenants(commands::tenants::Args),
    /// Empties hosts or a rack, so that stopping them costs no miss
    Drain(commands::drain::Args),
    /// Restarts all nodes, or those that are named, a rack at a time
    Restart(commands::restart::Args),
    /// Shows what the policies decide and why, and turns them on and off
    Policy(commands::policy::Args),
    /// Tells Envoy which engine gets each request, so that turns follow their sessions
    Picker(commands::picker::Args),
    /// Follows Kubernetes: drains and forgets machines, or lists engines for the picker
    Kubernetes(commands::kubernetes::Args),
    /// Removes a node that is gone for good, so that nothing waits for it
    Forget(commands::forget::Args),
    /// Makes or renews the certificates of a cluster's nodes, operators and etcd
    Certs(commands::certs::Args),
    /// Looks after etcd
    Metadata(commands::metadata::Args),
    /// Checks this machine, etcd and the network against a node's settings, and says how to mend what is wrong
    Doctor(Box<commands::doctor::Args>),
    /// Compares TCP and RDMA between two hosts, without a cluster
    Bandwidth(commands::bandwidth::Args),
    /// Prints a script that completes commands and flags in a shell
    Completions(commands::completions::Args),
}

fn main() -> ExitCode {
    sigterm::ends_the_process();
    let matches = examples::added_to(Cli::command()).get_matches();
    let Cli { command, json } = Cli::from_arg_matches(&matches).unwrap_or_else(|error| error.exit());
    let output = Output::start(json);
    // A command that stands in for many engines needs as many open files as a node does.
    raise_descriptor_limit();
    output.finish(match command {
        Command::Up(args) => block_on(commands::up::run(args, output)),
        Command::Node(args) => commands::node::run(*args),
        Command::Size(args) => commands::size::run(*args, output),
        Command::Status(args) => block_on(commands::status::run(args, output)),
        Command::Explain(args) => block_on(commands::explain::run(args, output)),
        Command::Bench(args) => commands::bench::run(args, output),
        Command::BenchShare(args) => block_on(commands::bench_share::run(args)),
        Command::BenchMerge(args) => commands::bench_share::merge(&args, output),
        Command::Check(args) => commands::check::run(args, output),
        Command::Publish(args) => block_on(commands::publish::run(args, output)),
        Command::Models(args) => block_on(commands::models::run(args, output)),
        Command::Rollout(args) => block_on(commands::rollout::run(args, output)),
        Command::Sessions(args) => block_on(commands::sessions::run(args, output)),
        Command::Move(args) => block_on(commands::move_session::run(args, output)),
        Command::Namespaces(args) => block_on(commands::namespaces::run(args, output)),
        Command::Tenants(args) => block_on(commands::tenants::run(args, output)),
        Command::Drain(args) => block_on(commands::drain::run(args, output)),
        Command::Restart(args) => block_on(commands::restart::run(args, output)),
        Command::Policy(args) => block_on(commands::policy::run(args, output)),
        Command::Picker(args) => commands::picker::run(args),
        Command::Kubernetes(args) => block_on(commands::kubernetes::run(args, output)),
        Command::Forget(args) => block_on(commands::forget::run(args, output)),
        Command::Certs(args) => commands::certs::run(args, output),
        Command::Doctor(args) => block_on(commands::doctor::run(*args, output)),
        Command::Bandwidth(args) => block_on(commands::bandwidth::run(args, output)),
        Command::Completions(args) => commands::completions::run(args, Cli::command()),
        Command::Metadata(args) => block_on(commands::metadata::run(args, output)),
    })
}

/// Each command has its own runtime, because a node must not inherit a thread for every core.
fn block_on(command: impl Future<Output = anyhow::Result<()>>) -> anyhow::Result<()> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(command)
}
