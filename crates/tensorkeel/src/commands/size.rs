//! `tensorkeel size`: what each host needs for a model and its traffic. It talks to no node.

use std::fmt;
use std::path::PathBuf;

use anyhow::{Context, anyhow, ensure};
use bytesize::ByteSize;
use clap::ArgGroup;
use serde::Serialize;
use tensorkeel_core::parse_rate;
use tensorkeel_sizing::{Footprint, Numbers, Plan, Spread, Traffic, Waits, Wishes, weights_bytes};

use crate::output::{Output, table};

const HOST: &str = "Each host (what you leave out is chosen)";

#[derive(Debug, clap::Args)]
#[command(group(ArgGroup::new("load").required(true)))]
pub(crate) struct Args {
    /// The model's folder, or its config.json
    #[arg(required_unless_present = "token_bytes")]
    model: Option<PathBuf>,
    /// How many hosts share the traffic
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    hosts: u32,
    /// How many sessions are under way at the peak, paused ones included
    #[arg(long, group = "load", value_parser = positive)]
    sessions: Option<f64>,
    /// Or how many turns a second all hosts get at the peak
    #[arg(long, group = "load", value_parser = positive)]
    turns_per_second: Option<f64>,
    /// A turn's tokens from earlier turns: the median, and perhaps the 90th and 99th percentile, such as 40k,120k
    #[arg(long, value_parser = |text: &str| spread(text, positive))]
    context: Spread,
    /// The time from one turn of a session to the next, in the same way, such as 2s,24s,11min
    #[arg(long, value_parser = |text: &str| spread(text, seconds))]
    pause: Spread,
    /// The tokens that a turn adds on average, with its answer
    #[arg(long, value_parser = positive)]
    turn_tokens: f64,
    /// The most tokens in a context
    #[arg(long, default_value = "1M", value_parser = positive)]
    longest: f64,
    /// The share of turns that land on another host than the one before
    #[arg(long, default_value = "0.1", value_parser = share)]
    moves: f64,
    /// The share of the other turns whose context is still in the GPU
    #[arg(long, default_value = "0", value_parser = share)]
    gpu_hits: f64,
    /// Sessions are freed when they end
    #[arg(long)]
    freed: bool,
    /// The cache's numbers: bf16, fp16 or fp8
    #[arg(long, default_value = "bf16", value_parser = numbers)]
    kv_dtype: Numbers,
    /// A token's cache over all ranks, such as 32KiB [default: by the model]
    #[arg(long, value_parser = bytes)]
    token_bytes: Option<f64>,
    /// A hybrid's windows and states for one session [default: by the model]
    #[arg(long, value_parser = bytes)]
    state_bytes: Option<f64>,
    /// The weights that each node keeps in memory [default: one version of the model's]
    #[arg(long, value_parser = bytes)]
    weights: Option<f64>,
    /// The tokens that an engine computes in a second, after a miss
    #[arg(long, default_value = "32k", value_parser = positive)]
    prefill_rate: f64,
    /// How long an idle session should be kept
    #[arg(long, default_value = "1h", value_parser = seconds)]
    keep: f64,
    /// How long the slowest 1% of turns may wait on average
    #[arg(long, default_value = "1s", value_parser = seconds)]
    tail: f64,
    /// Payloads are not encrypted
    #[arg(long)]
    plain: bool,
    /// The node's memory, such as 800GB
    #[arg(long, help_heading = HOST, value_parser = bytes)]
    memory: Option<f64>,
    /// Its drives together, such as 14TB, or 0 for none
    #[arg(long, help_heading = HOST, value_parser = bytes)]
    cache_disk: Option<f64>,
    /// How many times a day its drives are rated to be written over
    #[arg(long, help_heading = HOST, default_value = "3", value_parser = positive)]
    drive_writes: f64,
    /// Its network cards together, such as 200Gbit
    #[arg(long, help_heading = HOST, value_parser = rate)]
    link: Option<f64>,
    /// Its cores for the node, and for the ranks' checks of what they load
    #[arg(long, help_heading = HOST, value_parser = positive)]
    cores: Option<f64>,
}

pub(crate) fn run(args: Args, output: Output) -> anyhow::Result<()> {
    output.print(&report(args)?);
    Ok(())
}

fn report(args: Args) -> anyhow::Result<Report> {
    let read = args.model.as_deref().map(|model| Footprint::read(model, args.kv_dtype));
    let read = match (read, args.token_bytes) {
        (Some(read), None) => read.map_err(|error| anyhow!("{error}. You can give --token-bytes instead"))?,
        (read, _) => read.and_then(Result::ok).unwrap_or_default(),
    };
    let footprint = Footprint {
        token_bytes: args.token_bytes.unwrap_or(read.token_bytes),
        state_bytes: args.state_bytes.unwrap_or(read.state_bytes),
    };
    ensure!(footprint.token_bytes > 0., "--token-bytes must be above zero");
    let traffic = Traffic {
        footprint,
        numbers: args.kv_dtype,
        hosts: args.hosts,
        sessions: args
            .turns_per_second
            .map(|rate| (rate * args.pause.mean()).max(1.))
            .or(args.sessions)
            .unwrap_or(0.),
        context: args.context.capped(args.longest),
        turn_tokens: args.turn_tokens,
        pause: args.pause,
        moves: args.moves,
        gpu_hits: args.gpu_hits,
        freed: args.freed,
        prefill_rate: args.prefill_rate,
    };
    let wishes = Wishes {
        tail_s: args.tail,
        keep_s: args.keep,
        weights_bytes: args.weights.or(args.model.as_deref().map(weights_bytes)).unwrap_or(0.),
        drive_writes: args.drive_writes,
        encrypts: !args.plain,
        memory_bytes: args.memory,
        disk_bytes: args.cache_disk,
        link_bytes_per_s: args.link,
        cores: args.cores,
    };
    let plan = Plan::new(&traffic, &wishes)?;
    Ok(Report {
        footprint,
        weights_bytes: wishes.weights_bytes,
        sessions: traffic.sessions,
        median_session_bytes: traffic.bytes(traffic.context.at(0.5)),
        warnings: warnings(&plan, &wishes),
        settings: settings(&plan, &wishes),
        plan,
    })
}

#[derive(Serialize)]
struct Report {
    #[serde(flatten)]
    footprint: Footprint,
    weights_bytes: f64,
    sessions: f64,
    median_session_bytes: f64,
    #[serde(flatten)]
    plan: Plan,
    warnings: Vec<String>,
    settings: String,
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { plan, sessions, footprint: Footprint { token_bytes, state_bytes }, .. } = self;
        let (host, median) = (plan.host, size(self.median_session_bytes));
        let state =
            if *state_bytes > 0. { format!(", {} of it state", size(*state_bytes)) } else { String::new() };
        writeln!(f, "A token has {}, and the median session {median}{state}.", size(*token_bytes))?;
        writeln!(f, "{sessions:.0} sessions give each host {:.1} turns a second.\n", plan.turns_per_s)?;

        let in_memory = time(plan.in_memory_s);
        let weights = match self.weights_bytes {
            0. => "no weights (see --weights)".into(),
            bytes => format!("{} of weights", size(bytes)),
        };
        let mut rows =
            vec![("memory", size(host.memory_bytes), format!("sessions for {in_memory}, and {weights}"))];
        if host.disk_bytes > 0. {
            let (kept, share, daily) =
                (time(plan.kept_s), 100. * plan.from_drives, 86_400. * plan.written_bytes_per_s);
            let able = size(plan.drives_bytes_per_s);
            rows.extend([
                (
                    "drives",
                    size(host.disk_bytes),
                    format!("sessions for {kept}, and {share:.1}% of turns; they should do {able}/s"),
                ),
                (
                    "wear",
                    format!("{} a day", size(daily)),
                    format!("{:.1} drive writes, if the peak lasts all day", daily / host.disk_bytes),
                ),
            ]);
        }
        rows.extend([
            ("link", bits(host.link_bytes_per_s), format!("{} on average", bits(plan.used_link_bytes_per_s))),
            ("cores", host.cores.to_string(), format!("{:.1} on average", plan.used_cores)),
        ]);
        let rows = rows.into_iter().map(|(what, amount, why)| [what.into(), amount, why]);
        writeln!(f, "{}\n", table(["EACH HOST", "HAS", "FOR"], rows))?;

        if let Some(Waits { median_s, tail_s }) = plan.waits {
            writeln!(
                f,
                "The median turn should wait {}, and the slowest 1% {}.",
                time(median_s),
                time(tail_s)
            )?;
            let slower = plan.waits_on_slower_cores.map(|it| format!("those wait {}", time(it.tail_s)));
            writeln!(
                f,
                "On cores that take a third longer, {}.",
                slower.as_deref().unwrap_or("it cannot keep up")
            )?;
        }
        for warning in &self.warnings {
            writeln!(f, "Warning: {warning}.")?;
        }
        write!(f, "\n# For each node's settings\n{}", self.settings)
    }
}

fn warnings(plan: &Plan, wishes: &Wishes) -> Vec<String> {
    let (missed, kept) = (100. * plan.missed, time(plan.kept_s));
    let all = [
        (
            plan.waits.is_none(),
            "these hosts cannot keep up. Add hosts, cores or links, or move fewer turns".into(),
        ),
        (
            plan.waits.is_some_and(|it| it.tail_s > wishes.tail_s),
            format!("that is over the {} of --tail", time(wishes.tail_s)),
        ),
        (missed > 0., format!("{missed:.1}% of turns come after more than {kept}, and are computed again")),
        (
            plan.is_cramped,
            "the longest sessions take over half of a host's room, so expect long waits and some misses"
                .into(),
        ),
        (
            plan.write_budget_bytes_per_s.is_some(),
            "the drives bear less than is written. The budget below spares them, at the price of some misses"
                .into(),
        ),
        (
            plan.host.cores > 8. || plan.host.link_bytes_per_s > 25e9,
            "no node has been measured with over 8 cores for its payloads, or over 200 Gbit/s".into(),
        ),
    ];
    all.into_iter().filter_map(|(applies, text)| applies.then_some(text)).collect()
}

fn settings(plan: &Plan, wishes: &Wishes) -> String {
    let host = plan.host;
    let quoted = |amount: String| format!("\"{}\"", amount.replace(' ', "").trim_end_matches("/s"));
    let all = [
        ("memory", Some(quoted(size(host.memory_bytes)))),
        ("cache_disk", (host.disk_bytes > 0.).then(|| quoted(size(host.disk_bytes)))),
        ("cache_write_budget", plan.write_budget_bytes_per_s.map(|rate| quoted(size(rate)))),
        // A little under the card's, so that queues form in the node, which decides who goes first.
        (
            "link_rate",
            Some(
                quoted(size(0.96 * host.link_bytes_per_s))
                    + "  # divided among the cards, if there are several",
            ),
        ),
        ("processors", Some(host.cores.ceil().to_string())),
        ("encrypt_payloads", (!wishes.encrypts).then(|| "false".into())),
    ];
    all.into_iter().filter_map(|(name, value)| Some(format!("{name} = {}\n", value?))).collect()
}

fn size(bytes: f64) -> String {
    ByteSize(bytes as u64).display().si().to_string().replace(".0 ", " ")
}

fn bits(bytes_per_s: f64) -> String {
    format!("{:.1} Gbit/s", bytes_per_s * 8e-9).replace(".0 ", " ")
}

fn time(seconds: f64) -> String {
    match seconds {
        ..1. => format!("{:.0} ms", seconds * 1e3),
        ..120. => format!("{seconds:.1} s"),
        ..7200. => format!("{:.0} min", seconds / 60.),
        _ => format!("{:.0} h", seconds / 3600.),
    }
}

fn spread(text: &str, one: fn(&str) -> anyhow::Result<f64>) -> anyhow::Result<Spread> {
    Ok(Spread::new(&text.split(',').map(|it| one(it.trim())).collect::<Result<Vec<_>, _>>()?)?)
}

/// With `k` for thousands, or `M` for millions.
fn positive(text: &str) -> anyhow::Result<f64> {
    let number = text.replace(['k', 'K'], "e3").replace('M', "e6").parse::<f64>().ok();
    number.filter(|it| (1e-6..1e12).contains(it)).context("write a number above zero, such as 600, 40k or 1M")
}

fn share(text: &str) -> anyhow::Result<f64> {
    text.parse().ok().filter(|it| (0. ..=1.).contains(it)).context("write a share from 0 to 1, such as 0.1")
}

fn seconds(text: &str) -> anyhow::Result<f64> {
    Ok(humantime::parse_duration(text)?.as_secs_f64())
}

fn bytes(text: &str) -> anyhow::Result<f64> {
    Ok(text.parse::<ByteSize>().ok().context("write a size, such as 300GB or 32KiB")?.0 as f64)
}

fn rate(text: &str) -> anyhow::Result<f64> {
    Some(parse_rate(text)? as f64).filter(|it| *it > 0.).context("it must be above zero")
}

fn numbers(text: &str) -> anyhow::Result<Numbers> {
    match text {
        "bf16" | "bfloat16" => Ok(Numbers::Bf16),
        "fp16" | "float16" => Ok(Numbers::Fp16),
        "fp8" | "fp8_e4m3" | "fp8_e5m2" => Ok(Numbers::Fp8),
        _ => Err(anyhow!("write bf16, fp16 or fp8")),
    }
}

#[cfg(test)]
mod tests {
    use clap::Parser;

    use super::*;
    use crate::{Cli, Command};

    fn size(words: &str) -> anyhow::Result<Report> {
        match Cli::try_parse_from(words.split_whitespace())?.command {
            Command::Size(args) => report(*args),
            _ => unreachable!(),
        }
    }

    #[test]
    fn the_guides_example_gives_the_guides_settings() {
        let guide = include_str!("../../../../docs/sizing.md");
        let folder = tempfile::tempdir().unwrap();
        let config = r#"{"num_hidden_layers": 80, "num_key_value_heads": 8, "head_dim": 128}"#;
        std::fs::write(folder.path().join("config.json"), config).unwrap();
        let command = guide.lines().find(|line| line.starts_with("    tensorkeel size")).unwrap();

        let command = command.replace("./llama-70b", folder.path().to_str().unwrap()) + " --weights 141GB";

        let settings = size(&command).unwrap().settings;
        assert!(guide.contains(&format!("settings\n{settings}```")), "{settings}");
    }

    #[test]
    fn a_mistake_is_named() {
        let traffic = "tensorkeel size --hosts 2 --sessions 9 --turn-tokens 1k --pause 9s";
        for (more, named) in [
            ("--context 9k", "<MODEL>"),
            ("--context 9k /nowhere", "--token-bytes"),
            ("--context 9k,1k --token-bytes 1KiB", "ascending"),
            ("--context 9k --token-bytes 0", "above zero"),
            ("--context 9k --token-bytes 1KiB --weights 2GB --memory 1GB", "weights"),
            ("--context 9k --token-bytes 1KiB --moves 10", "from 0 to 1"),
        ] {
            let error = size(&format!("{traffic} {more}")).err().unwrap().to_string();
            assert!(error.contains(named), "{more}: {error}");
        }
    }
}
