//! `tensorkeel certs`: a cluster's authority, and what it signs for nodes, operators and etcd.

use std::fmt;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};
use serde::Serialize;
use tensorkeel_catalog::COMPACTION_FLAGS;
use tensorkeel_trust::{
    AUTHORITY_FILE, Authority, CERTIFICATE_FILE, ETCD_NAME, KEY_FILE, REVOCATION_FILE, Role,
};

use crate::output::Output;

#[derive(Debug, clap::Args)]
pub(crate) struct Args {
    /// Where to put them. An authority that is there already is kept, so running this again renews the rest
    dir: PathBuf,
    /// The names and addresses at which etcd's members are reached and from which they call each other, separated by commas
    #[arg(long, value_name = "HOST", value_delimiter = ',', default_value = "localhost,127.0.0.1")]
    etcd: Vec<String>,
    // Lets one machine's key be revoked without the others' (journal/revoking-certificates.md). Off because
    // each machine must then be named, and given its own files. Use it if you may have to shut one out. No
    // gain was measured.
    /// Gives each of these machines a key of its own, in nodes/NAME, instead of one for all in node
    #[arg(long, value_name = "NAME", value_delimiter = ',', value_parser = file_name)]
    nodes: Vec<String>,
    /// How long they are valid
    #[arg(long, value_name = "DURATION", default_value = "2years", value_parser = humantime::parse_duration)]
    valid_for: Duration,
    /// Makes nothing new, but revokes the certificate in this file, such as certs/nodes/gpu-17/tls.crt
    #[arg(long, value_name = "FILE", conflicts_with_all = ["etcd", "nodes", "valid_for"])]
    revoke: Vec<PathBuf>,
}

pub(crate) fn run(args: Args, output: Output) -> anyhow::Result<()> {
    if !args.revoke.is_empty() {
        output.print(&revoke(&args.dir, args.revoke, take_turn)?);
        return Ok(());
    }
    // Where nothing can be locked, no revocation runs either.
    let _turn = take_turn(&args.dir).ok();
    let (authority, dir) = (Authority::open(&args.dir)?, &args.dir);
    let mut nodes: Vec<_> = args.nodes.iter().map(|name| dir.join("nodes").join(name)).collect();
    if nodes.is_empty() {
        nodes.push(dir.join("node"));
    }
    let (operator, etcd) = (dir.join("operator"), dir.join("etcd"));
    authority.issue(Role::Etcd(&args.etcd), args.valid_for, &etcd)?;
    authority.issue(Role::Operator, args.valid_for, &operator)?;
    nodes.iter().try_for_each(|dir| authority.issue(Role::Node, args.valid_for, dir))?;
    output.print(&Report { authority: args.dir, nodes, operator, etcd });
    Ok(())
}

fn revoke(
    dir: &Path,
    revoked: Vec<PathBuf>,
    take_turn: fn(&Path) -> std::io::Result<File>,
) -> anyhow::Result<Revocation> {
    ensure!(dir.join(AUTHORITY_FILE).exists(), "there is no authority in {}", dir.display());
    let _turn = take_turn(dir).with_context(|| {
        format!("nothing was revoked: move {} to a file system on which it can be locked", dir.display())
    })?;
    let authority = Authority::open(dir)?;
    revoked.iter().try_for_each(|certificate| authority.revoke(certificate))?;
    let entries =
        [dir.to_owned(), dir.join("nodes")].into_iter().filter_map(|dir| dir.read_dir().ok()).flatten();
    for holder in entries.flatten().map(|it| it.path()).filter(|it| it.join(CERTIFICATE_FILE).exists()) {
        authority.give_revocations(&holder)?;
    }
    Ok(Revocation { revoked, list: dir.join(REVOCATION_FILE) })
}

/// Waits for any other command in `dir`, whose list of revocations would replace this one's.
fn take_turn(dir: &Path) -> std::io::Result<File> {
    let lock = fs::create_dir_all(dir).and_then(|()| File::open(dir))?;
    lock.lock().map(|()| lock)
}

fn file_name(name: &str) -> Result<String, &'static str> {
    let is_plain = !name.is_empty() && !name.starts_with('.') && !name.contains('/');
    is_plain.then(|| name.to_owned()).ok_or("give a name such as gpu-17")
}

#[derive(Serialize)]
struct Report {
    authority: PathBuf,
    nodes: Vec<PathBuf>,
    operator: PathBuf,
    etcd: PathBuf,
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [authority, node, operator, etcd] =
            [&self.authority, &self.nodes[0], &self.operator, &self.etcd].map(|dir| dir.display());
        writeln!(f, "Copy each directory to those who need it. Keep {authority}/ca.key off the cluster.\n")?;
        writeln!(f, "Nodes:\n    tensorkeel node --certs {node}\n")?;
        writeln!(f, "Operators:\n    export TENSORKEEL_ETCD_CERTS={operator}\n")?;
        writeln!(f, "etcd, with https:// in all its URLs:")?;
        for side in ["", "peer-"] {
            writeln!(f, "    --{side}client-cert-auth --{side}trusted-ca-file={etcd}/{AUTHORITY_FILE}")?;
            writeln!(
                f,
                "    --{side}cert-file={etcd}/{CERTIFICATE_FILE} --{side}key-file={etcd}/{KEY_FILE}"
            )?;
        }
        writeln!(
            f,
            "    --client-crl-file={etcd}/{REVOCATION_FILE} --peer-crl-file={etcd}/{REVOCATION_FILE}"
        )?;
        writeln!(f, "    --peer-cert-allowed-cn={ETCD_NAME}")?;
        writeln!(f, "    --pre-vote {COMPACTION_FLAGS}")
    }
}

#[derive(Serialize)]
struct Revocation {
    revoked: Vec<PathBuf>,
    list: PathBuf,
}

impl fmt::Display for Revocation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let list = self.list.display();
        writeln!(
            f,
            "Copy {list} into the certificates' directory of every node and of every member of etcd."
        )?;
        writeln!(
            f,
            "Nodes then end the holder's connections. etcd refuses only new ones: restart its members in turn."
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nothing_is_revoked_without_the_lock() -> anyhow::Result<()> {
        let dir = tempfile::tempdir()?;
        let holder = dir.path().join("node");
        Authority::open(dir.path())?.issue(Role::Node, Duration::from_secs(3600), &holder)?;
        let with = |lock| revoke(dir.path(), vec![holder.join(CERTIFICATE_FILE)], lock);

        assert!(with(|_| Err(std::io::ErrorKind::Unsupported.into())).is_err());

        assert_eq!(tensorkeel_trust::Credentials::load(&holder)?.revoked(), 0);
        with(take_turn).map(drop)
    }

    #[test]
    fn the_flags_for_etcd_keep_a_returning_member_from_forcing_an_election() {
        let [authority, node, operator, etcd] = Default::default();
        let report = Report { authority, nodes: vec![node], operator, etcd };

        assert!(report.to_string().split_whitespace().any(|flag| flag == "--pre-vote"));
    }
}
