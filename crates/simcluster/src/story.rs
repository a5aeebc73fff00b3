//! Runs a story in a world of its own.

use std::sync::OnceLock;
use std::{env, io, thread};

use anyhow::Result;
use tensorkeel_simkernel::Run;
use tokio::runtime::{Builder, LocalOptions};

/// How many seeds a story gets, unless `SIM_SEEDS` says otherwise.
const SEEDS: u64 = 2;
const LAST_LINES: usize = 60;

/// What the nodes log, as a filter of `tracing`.
pub(crate) static LOG_FILTER: OnceLock<String> = OnceLock::new();

/// Runs `story` with a few seeds. At the first that fails, it panics with the log's end and the way to replay it.
///
/// `SIM_SEED` picks one seed and prints its whole log, `SIM_SEEDS` tries that many, and `SIM_LOG` is the nodes' filter.
pub fn story<F: AsyncFn() -> Result<()> + Copy>(story: F) {
    story_with_seeds(SEEDS, story);
}

/// The same with the first so many seeds.
pub fn story_with_seeds<F: AsyncFn() -> Result<()> + Copy>(seeds: u64, story: F) {
    let number = |name| env::var(name).ok().map(|text| text.parse::<u64>().expect("it is a number"));
    let chosen = number("SIM_SEED");
    for seed in chosen.map_or(0..number("SIM_SEEDS").unwrap_or(seeds), |seed| seed..seed + 1) {
        let run = run(story, seed).expect("a run can be started");
        let lines: Vec<_> = run.log.lines().collect();
        let shown = if chosen.is_some() { lines.len() } else { LAST_LINES };
        println!("{}\n{}", lines[lines.len().saturating_sub(shown)..].join("\n"), run.output);
        let test = thread::current().name().unwrap_or_default().to_owned();
        assert!(
            run.has_passed,
            "replay: SIM_SEED={seed} SIM_LOG=info cargo test --workspace --test stories {test}"
        );
    }
}

/// Runs `story` once. It is run in another process, so it must capture nothing.
pub fn run<F: AsyncFn() -> Result<()> + Copy>(_story: F, seed: u64) -> io::Result<Run> {
    fn main<F: AsyncFn() -> Result<()> + Copy>(log_filter: &str) {
        const { assert!(size_of::<F>() == 0, "a story must capture nothing") };
        // SAFETY: the type has a value, which the caller showed, and no bytes that could differ from that one's.
        let story: F = unsafe { std::mem::zeroed() };
        LOG_FILTER.get_or_init(|| log_filter.into());
        let runtime =
            Builder::new_current_thread().enable_all().build_local(LocalOptions::default()).unwrap();
        let outcome = runtime.block_on(story());
        runtime.shutdown_background();
        outcome.unwrap_or_else(|error| panic!("{error:#}"));
    }
    tensorkeel_simkernel::run(
        main::<F>,
        seed,
        &env::var("SIM_LOG").unwrap_or_else(|_| "warn,tensorkeel_node::config=off".into()),
    )
}
