//! Checks of etcd, of the other members, and of this machine's node.

use std::collections::BTreeSet;
use std::time::Duration;

use bytesize::ByteSize;
use futures::future::join_all;
use tensorkeel_catalog::{Catalog, CatalogError, Census, MemberHealth, Quorum, Watermark};
use tensorkeel_client::Client;
use tensorkeel_core::engine::{DiskStatus, NodeStatus};
use tensorkeel_core::inspect::Overview;
use tensorkeel_node::Config;

use super::Finding;
use super::machine::numbers;
use crate::commands::models::{LOST_ADVICE, lost_names};
use crate::output::counted;
use crate::target::listening;

const TIMEOUT: Duration = Duration::from_secs(5);
const MAX_NAMED_MEMBERS: usize = 5;
const UNREACHABLE: &str =
    "check that it runs and has a leader, and check --etcd-endpoints, --etcd-certs and the firewall";
const GONE_BACKWARDS: &str =
    "etcd has gone backwards: bring back its latest state, or use `tensorkeel metadata restore`";
const UNSETTLED: &str = "start the missing members (a new cluster waits for --initial-hosts) and see that it reaches them, or forget those that are gone for good";
const REFUSED: &str = "see that no other node has its name, and that it has its peers' release, their --certs and a clock at which those are valid; then restart it";

pub(super) struct Node {
    pub(super) is_running: bool,
    pub(super) findings: Vec<Finding>,
}

/// Unless the node `is_named`, whichever answers at the socket is meant.
pub(super) async fn node(config: &Config, is_named: bool) -> Node {
    let status = async {
        let client = Client::connect_lightly(&config.socket, TIMEOUT).await?.with_timeout(TIMEOUT);
        let (status, lost, overview) = tokio::join!(client.status(), lost_names(&client), client.overview());
        status.map(|status| (client.node(), (status, lost.unwrap_or_default(), overview.ok())))
    };
    let (status, lost, overview) = match status.await {
        Ok((name, _)) if is_named && name != config.name => {
            let found = Finding::new("socket", format!("{name} answers at {}", config.socket.display()));
            return Node { is_running: false, findings: vec![found.fail_if(true, "give another --socket")] };
        }
        Ok((_, status)) => status,
        Err(error) => {
            let fix = "start it with `tensorkeel node`; if it runs, check --socket and this user's group";
            return Node {
                is_running: false,
                findings: vec![Finding::new("node", error).warn_if(true, fix)],
            };
        }
    };
    let mut findings = vec![
        Finding::new("node", status.why_not_ready().unwrap_or("ready"))
            .fail_if(!status.ready, UNSETTLED)
            .fail_if(status.refusal.is_some(), REFUSED),
        weights(&status, overview.as_ref()),
    ];
    if !lost.is_empty() {
        let found = format!("no copy is left of {}", lost.join(", "));
        findings.push(Finding::new("versions", found).fail_if(true, LOST_ADVICE));
    }
    findings.extend(drives(&status.disk));
    findings.extend(status.rdma.as_ref().map(super::rdma::of_node));
    Node { is_running: true, findings }
}

/// Only a holder knows that its shards lack a copy, so every member has a say.
fn weights(status: &NodeStatus, overview: Option<&Overview>) -> Finding {
    let others = overview.iter().flat_map(|all| all.members.iter().filter(|it| it.name != all.node));
    let doubts = others.filter_map(|member| match member.vitals.as_ref().map(|it| it.unsettled_shards) {
        Some(0) => None,
        Some(short) => Some(format!("; {short} short on {}", member.name)),
        None => Some(format!("; no word from {}", member.name)),
    });
    let unasked = overview.is_none().then(|| "; no word from the other members".to_owned());
    let doubts = String::from_iter(doubts.take(MAX_NAMED_MEMBERS).chain(unasked));
    let (saved, short) = (counted(status.saved_shards, "saved shard"), status.unsettled_shards);
    Finding::new("weights", format!("{saved}, {short} short of a copy{doubts}")).warn_if(
        short > 0 || !doubts.is_empty(),
        "take no holder away until repair is done; it needs a second host",
    )
}

fn drives(disk: &DiskStatus) -> Option<Finding> {
    let &DiskStatus { failed_drives: failed, slow_drives: slow, errors, .. } = disk;
    let (used, capacity) = (ByteSize(disk.used_bytes), ByteSize(disk.capacity_bytes));
    (disk.capacity_bytes > 0 || failed > 0).then(|| {
        Finding::new(
            "drives",
            format!("{used} of {capacity} used; {failed} failed, {slow} slow, {errors} errors"),
        )
        .warn_if(
            failed + slow > 0 || errors > 0,
            "the node's log names the drive: replace it, or take it out of --cache-dirs",
        )
    })
}

pub(super) async fn metadata(config: &Config) -> Vec<Finding> {
    let credentials = match config.etcd_credentials() {
        Ok(credentials) => credentials,
        Err(error) => {
            return vec![Finding::new("etcd", error).fail_if(true, "check --certs and --etcd-certs")];
        }
    };
    let credentials = credentials.as_ref();
    let ask = async |endpoint: &String| {
        Quorum::connect(std::slice::from_ref(endpoint), credentials)?.health().await
    };
    let whole = async {
        let voters = Quorum::connect(&config.etcd_endpoints, credentials)?.voters().await?;
        let catalog = Catalog::connect(&config.etcd_endpoints, &config.etcd_prefix, credentials)?;
        let (mark, census) = (Watermark::load(&config.data_dir).ok().flatten(), catalog.census().await?);
        let of_this_cluster =
            mark.as_ref().filter(|mark| census.as_ref().is_some_and(|it| it.cluster == mark.cluster));
        let lineage = lineage(config, mark.as_ref(), census.as_ref())
            .fail_if(catalog.has_gone_backwards(of_this_cluster).await?, GONE_BACKWARDS);
        Ok::<_, CatalogError>((voters, census, lineage))
    };
    let (answers, whole) = tokio::join!(join_all(config.etcd_endpoints.iter().map(ask)), whole);
    let mut findings = etcd_members(&config.etcd_endpoints, answers);
    match whole {
        Err(error) => findings.push(Finding::new("quorum", error).fail_if(true, UNREACHABLE)),
        Ok((voters, census, lineage)) => {
            findings.push(
                Finding::new("quorum", format!("etcd answers, and has {}", counted(voters, "voting member")))
                    .warn_if(voters < 3, "run three, or one failure stops takeovers and publishing"),
            );
            findings.push(lineage);
            findings.extend(join_all(census.as_ref().map(members)).await);
            findings.extend(census.as_ref().filter(|it| !it.absent.is_empty()).map(absent));
        }
    }
    findings
}

/// A finding for each member, and then one for each release that they run.
fn etcd_members(endpoints: &[String], answers: Vec<Result<MemberHealth, CatalogError>>) -> Vec<Finding> {
    let releases: BTreeSet<_> = answers.iter().flatten().map(|health| health.version.clone()).collect();
    let members = endpoints.iter().zip(answers).map(|(endpoint, answer)| match answer {
        Ok(MemberHealth { version, db_bytes, alarms }) => {
            Finding::new("etcd", format!("{endpoint} runs {version} and holds {}", ByteSize(db_bytes as u64)))
                .fail_if(!alarms.is_empty(), format!("{}: see `etcdctl alarm list`", alarms.join(", ")))
        }
        Err(error) => Finding::new("etcd", error).warn_if(true, UNREACHABLE),
    });
    members.chain(releases.iter().map(|version| etcd_release(version))).collect()
}

fn etcd_release(version: &str) -> Finding {
    let upgrade = |why| format!("{why}: upgrade to a current release of etcd");
    let release = numbers(version);
    let is_in = |from: [u32; 3], until: [u32; 3]| (from.to_vec()..until.to_vec()).contains(&release);
    Finding::new("etcd release", version)
        .fail_if(
            is_in([0, 0, 0], [3, 4, 0]),
            upgrade("it has no learners, without which no member can rejoin safely"),
        )
        .fail_if(is_in([3, 5, 0], [3, 5, 3]), upgrade("it can lose writes in a crash"))
        .warn_if(is_in([3, 4, 0], [3, 5, 13]), upgrade("it is old, and fit only for trials"))
}

/// Whether the node's disk belongs to the cluster that etcd holds.
fn lineage(config: &Config, mark: Option<&Watermark>, census: Option<&Census>) -> Finding {
    let remembered = mark.map(|mark| mark.cluster);
    let held = census.map(|census| census.cluster);
    let found = held.map_or(format!("none under {} yet", config.etcd_prefix), |id| {
        format!("generation {}", id.generation())
    });
    let belongs = remembered.is_none_or(|ours| held.is_some_and(|id| id == ours || id.succeeds(ours)));
    Finding::new("cluster", found).fail_if(
        !belongs,
        "this node's disk belongs to another: check --etcd-prefix, or use `tensorkeel metadata restore`",
    )
}

fn absent(census: &Census) -> Finding {
    let named = Vec::from_iter(census.absent.iter().take(MAX_NAMED_MEMBERS).map(|it| it.name.as_str()));
    Finding::new(
        "restore",
        format!("{} not back since, perhaps with weights", counted(census.absent.len(), "node")),
    )
    .warn_if(true, format!("start or forget {}", named.join(", ")))
}

async fn members(census: &Census) -> Finding {
    let members: Vec<_> = census.members.iter().collect();
    let silent: Vec<_> =
        members.iter().zip(listening(&members).await).filter(|(_, listens)| !listens).collect();
    let named: Vec<_> = silent
        .iter()
        .take(MAX_NAMED_MEMBERS)
        .map(|(it, _)| format!("{} at {}", it.name, it.address))
        .collect();
    Finding::new(
        "members",
        format!("{} of {} accept a connection from here", members.len() - silent.len(), members.len()),
    )
    .warn_if(
        !silent.is_empty(),
        format!(
            "for {}: check the firewall and --advertise, start it, or `tensorkeel forget` it",
            named.join(", ")
        ),
    )
}

#[cfg(test)]
mod tests {
    use super::super::Verdict::{Failure, Ok, Warning};
    use super::*;

    #[test]
    fn a_node_whose_only_drive_cannot_be_opened_is_told_from_one_without_drives() {
        let verdict = |capacity_bytes, failed_drives| {
            drives(&DiskStatus { capacity_bytes, failed_drives, ..Default::default() }).map(|it| it.verdict)
        };

        assert_eq!([verdict(0, 0), verdict(9, 0), verdict(0, 1)], [None, Some(Ok), Some(Warning)]);
    }

    #[test]
    fn releases_of_etcd_are_judged_by_their_known_faults() {
        assert_eq!(
            ["3.3.25", "3.4.23", "3.5.1", "3.5.21", "3.6.0"].map(|version| etcd_release(version).verdict),
            [Failure, Warning, Failure, Ok, Ok]
        );
    }

    #[test]
    fn an_old_release_is_one_warning_however_many_members_run_it() {
        let answers = ["3.4.23", "3.5.21", "3.4.23"]
            .map(|version| Result::Ok(MemberHealth { version: version.into(), ..Default::default() }));

        let findings = etcd_members(&["a", "b", "c"].map(String::from), answers.into());

        let warnings = findings.iter().filter(|it| it.verdict != Ok);
        assert_eq!(warnings.map(|it| &*it.found).collect::<Vec<_>>(), ["3.4.23"]);
    }
}
