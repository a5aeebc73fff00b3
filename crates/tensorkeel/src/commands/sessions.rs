//! `tensorkeel sessions`: lists the cluster's sessions, says for how long one is kept, and frees it.

use std::fmt;
use std::time::Duration;

use anyhow::ensure;
use bytesize::ByteSize;
use serde::Serialize;
use tensorkeel_client::{Client, Error, Retention, SessionInfo};

use crate::output::{Output, table};
use crate::target::{NodeTarget, SessionTarget};

#[derive(Debug, clap::Args)]
#[command(args_conflicts_with_subcommands = true)]
pub(crate) struct Args {
    #[command(subcommand)]
    command: Option<Command>,
    /// Lists only this namespace, for all its tenants
    #[arg(long, short)]
    namespace: Option<String>,
    /// Lists only the sessions that are at home on this node
    #[arg(long, value_name = "NODE")]
    home: Option<String>,
    #[command(flatten)]
    node: NodeTarget,
}

#[derive(Debug, clap::Subcommand)]
enum Command {
    /// Keeps a session from being evicted, wherever its home is. This ends any lifetime
    Pin(SessionTarget),
    /// Makes a session evictable again, with no lifetime
    Unpin(SessionTarget),
    /// Frees a session now, pinned or not, with what was put for it alone
    Free(SessionTarget),
    /// Frees a session once it has been idle for some time. This unpins it, so it may be evicted sooner
    Expire {
        #[command(flatten)]
        session: SessionTarget,
        /// How long it may be idle
        #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
        after: Duration,
    },
}

pub(crate) async fn run(args: Args, output: Output) -> anyhow::Result<()> {
    let client = args.node.connect().await?;
    let mut report = match (args.command, args.namespace) {
        (Some(Command::Free(target)), _) => {
            free(&client, &target).await?;
            output.print(&Freed { freed: target.session });
            return Ok(());
        }
        (Some(Command::Pin(session)), _) => retain(&client, &session, Retention::Pinned).await?,
        (Some(Command::Unpin(session)), _) => retain(&client, &session, Retention::Evictable).await?,
        (Some(Command::Expire { session, after }), _) => {
            retain(&client, &session, Retention::WhileUsed(after)).await?
        }
        (None, Some(namespace)) => {
            Report { sessions: client.cache(&namespace)?.covered_sessions().await?, caveat: None }
        }
        (None, None) => Report { sessions: client.sessions().await?, caveat: None },
    };
    if let Some(wanted) = args.home {
        let is_member = client.map().await?.members.iter().any(|member| member.name.as_str() == wanted);
        ensure!(is_member, "there is no node called {wanted}; see `tensorkeel status`");
        report.sessions.retain(|info| info.home.as_ref().is_some_and(|home| home.as_str() == wanted));
    }
    output.print(&report);
    Ok(())
}

/// Freeing what is not there succeeds, and must not pass for having freed a tenant's session of that name.
async fn free(client: &Client, target: &SessionTarget) -> anyhow::Result<()> {
    let cache = target.cache(client).await?;
    if cache.namespace().tenant().is_none()
        && matches!(cache.home(&target.session).await, Err(Error::Miss(_)))
    {
        // A listing needs every shard, and the free does not.
        let covered = cache.covered_sessions().await.unwrap_or_default();
        let is_a_tenants = covered.iter().any(|info| info.session.name.as_str() == target.session);
        ensure!(!is_a_tenants, "only tenants have a session called {}: give --tenant", target.session);
    }
    Ok(cache.free(&target.session).await?)
}

/// Reports the session as it is afterwards, and what it has lost by that.
async fn retain(client: &Client, target: &SessionTarget, retention: Retention) -> anyhow::Result<Report> {
    let cache = target.cache(client).await?;
    let find = async || {
        let mut sessions = cache.sessions().await?;
        sessions.retain(|info| info.session.name.as_str() == target.session);
        anyhow::Ok(sessions)
    };
    // A listing needs every shard, and the change only one.
    let before = find().await.ok().and_then(|mut sessions| sessions.pop());
    cache.retain(&target.session, retention).await?;
    let caveat = match (before.map(|info| info.retention), retention) {
        (Some(Retention::Pinned), Retention::WhileUsed(_)) => {
            Some("It is no longer pinned, and may be evicted before that.")
        }
        (Some(Retention::WhileUsed(_)), Retention::Pinned | Retention::Evictable) => {
            Some("It no longer expires.")
        }
        _ => None,
    };
    Ok(Report { sessions: find().await?, caveat })
}

#[derive(Serialize)]
struct Freed {
    freed: String,
}

impl fmt::Display for Freed {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Freed {:?}.", self.freed)
    }
}

#[derive(Serialize)]
struct Report {
    sessions: Vec<SessionInfo>,
    #[serde(skip_serializing_if = "Option::is_none")]
    caveat: Option<&'static str>,
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let row = |info: &SessionInfo| {
            [
                info.session.namespace.to_string(),
                info.session.name.to_string(),
                info.home.as_ref().map_or("(lost)".into(), ToString::to_string),
                info.blocks.to_string(),
                ByteSize(info.bytes).to_string(),
                info.owner.to_string(),
                match info.retention {
                    Retention::Evictable => "evictable".into(),
                    Retention::Pinned => "pinned".into(),
                    Retention::WhileUsed(idle) => {
                        format!("evictable, freed once idle for {}", humantime::format_duration(idle))
                    }
                },
            ]
        };
        let header = ["NAMESPACE", "SESSION", "HOME", "BLOCKS", "SIZE", "OWNER", "KEPT"];
        writeln!(f, "{}", table(header, self.sessions.iter().map(row)))?;
        self.caveat.map_or(Ok(()), |caveat| writeln!(f, "\n{caveat}"))
    }
}
