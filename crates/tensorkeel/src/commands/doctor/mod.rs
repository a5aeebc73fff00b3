//! `tensorkeel doctor`: looks for what would keep a node from running well, and says how to mend it.
//!
//! It takes the node's own settings, changes nothing, and works whether or not the node is running.
//! Beside `tensorkeel up` it finds them by itself.

mod cluster;
mod machine;
mod rdma;

use std::fmt;

use anyhow::ensure;
use serde::Serialize;
use tensorkeel_core::engine::default_socket;
pub(crate) use tensorkeel_node::Settings as Args;

use crate::output::Output;
use crate::up_settings;

pub(crate) async fn run(mut args: Args, output: Output) -> anyhow::Result<()> {
    let socket = args.socket.clone().unwrap_or_else(default_socket);
    args.config = args.config.or_else(|| up_settings::find(&socket));
    let is_named = args.name.is_some();
    let config = args.resolve()?;
    let (node, metadata) = tokio::join!(cluster::node(&config, is_named), cluster::metadata(&config));
    let mut findings = machine::examine(&config, node.is_running);
    findings.extend(rdma::examine(&config));
    findings.extend(metadata.into_iter().chain(node.findings));

    let failures = findings.iter().filter(|finding| finding.verdict == Verdict::Failure).count();
    output.print(&Report { healthy: failures == 0, findings });
    ensure!(failures == 0, "{failures} of the checks failed");
    Ok(())
}

#[derive(Serialize)]
struct Report {
    healthy: bool,
    findings: Vec<Finding>,
}

#[derive(Debug, Serialize)]
struct Finding {
    check: &'static str,
    verdict: Verdict,
    found: String,
    fix: Option<String>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
enum Verdict {
    Ok,
    /// The node runs, but slower or less safely than it could.
    Warning,
    /// The node cannot run, or cannot serve.
    Failure,
}

impl Finding {
    fn new(check: &'static str, found: impl ToString) -> Self {
        Self { check, verdict: Verdict::Ok, found: found.to_string(), fix: None }
    }

    fn warn_if(self, applies: bool, fix: impl Into<String>) -> Self {
        if applies && self.verdict == Verdict::Ok {
            Self { verdict: Verdict::Warning, fix: Some(fix.into()), ..self }
        } else {
            self
        }
    }

    fn fail_if(self, applies: bool, fix: impl Into<String>) -> Self {
        if applies { Self { verdict: Verdict::Failure, fix: Some(fix.into()), ..self } } else { self }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for Finding { check, verdict, found, fix } in &self.findings {
            let verdict = match verdict {
                Verdict::Ok => "ok",
                Verdict::Warning => "warn",
                Verdict::Failure => "FAIL",
            };
            writeln!(f, "{verdict:<6}{check:<13}{found}")?;
            fix.iter().try_for_each(|fix| writeln!(f, "{:<19}-> {fix}", ""))?;
        }
        Ok(())
    }
}
