//! What a command prints: its result on standard output, and everything else on standard error.

use std::fmt::Display;
use std::io::{IsTerminal, Write, stderr, stdout};
use std::process::ExitCode;
use std::sync::atomic::{AtomicBool, Ordering};

use comfy_table::{Table, presets};
use serde::Serialize;
use tracing_subscriber::EnvFilter;

use crate::log_queue::{self, Log};

/// `--json` promises one object, so an error that follows a result must not add another.
static PRINTED: AtomicBool = AtomicBool::new(false);

/// Prints for a person or for a program.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Output {
    pub(crate) json: bool,
}

impl Output {
    /// Also starts logging, at the levels in `RUST_LOG`.
    pub(crate) fn start(json: bool) -> Self {
        let filter = EnvFilter::try_from_default_env().unwrap_or_else(|_| "warn,tensorkeel=info".into());
        // Its warnings quote whatever a stranger has sent, as often as the stranger likes.
        let is_wanted = std::env::var(EnvFilter::DEFAULT_ENV).is_ok_and(|levels| levels.contains("rustls"));
        let filter = if is_wanted {
            filter
        } else {
            filter.add_directive("rustls=off".parse().expect("it is a directive"))
        };
        // A failure to log would be reported with `eprintln!`, which panics. A full disk must not end a node.
        let logs =
            tracing_subscriber::fmt().with_env_filter(filter).with_writer(|| Log).log_internal_errors(false);
        if json {
            logs.json().init()
        } else {
            logs.with_ansi(stderr().is_terminal()).init()
        }
        Self { json }
    }

    /// Prints a command's result.
    pub(crate) fn print(self, report: &(impl Serialize + Display)) {
        if self.json {
            print_line(serde_json::to_string(report).expect("reports are plain data"));
        } else {
            print_line(harmless_lines(report.to_string().trim_end()));
        }
    }

    /// Reports a command's failure, if it failed.
    pub(crate) fn finish(self, result: anyhow::Result<()>) -> ExitCode {
        if let Err(error) = &result {
            log_queue::say_last(&harmless_lines(&format!("error: {error:#}")));
        }
        log_queue::drain();
        let Err(error) = result else { return ExitCode::SUCCESS };
        if self.json && !PRINTED.load(Ordering::Relaxed) {
            let line = serde_json::json!({ "error": format!("{error:#}") });
            log_queue::within_a_moment(|| print_line(line));
        }
        ExitCode::FAILURE
    }
}

/// A table without lines.
pub(crate) fn table<const N: usize>(
    header: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
) -> String {
    let mut table = Table::new();
    table
        .load_preset(presets::NOTHING)
        .set_header(header)
        .add_rows(rows.into_iter().map(|row| row.map(|cell| harmless(&cell))));
    table.column_iter_mut().for_each(|column| _ = column.set_padding((0, 2)));
    table.trim_fmt()
}

/// Such as "1 block" or "2 blocks".
pub(crate) fn counted<N: Display + PartialEq + From<u8>>(number: N, noun: &str) -> String {
    format!("{number} {noun}{}", if number == N::from(1) { "" } else { "s" })
}

/// `text` with its control characters spelt out. Sessions are named by whoever sends a request.
pub(crate) fn harmless(text: &str) -> String {
    text.chars().map(|it| if it.is_control() { it.escape_default().to_string() } else { it.into() }).collect()
}

fn harmless_lines(text: &str) -> String {
    Vec::from_iter(text.split('\n').map(harmless)).join("\n")
}

fn print_line(text: impl Display) {
    PRINTED.store(true, Ordering::Relaxed);
    // A reader that has left, such as `head`, is no reason to panic.
    writeln!(stdout(), "{text}").ok();
}
