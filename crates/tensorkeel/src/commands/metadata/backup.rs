//! `tensorkeel metadata backup` and `restore`. [`Backup`] says what is kept, and why not more.

use std::fmt;
use std::fs::{self, File, TryLockError};
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use serde::Serialize;
use tensorkeel_catalog::{Backup, Catalog};

use crate::output::{Output, counted};
use crate::target::{CatalogTarget, listening};

const MAX_LINKS: usize = 40;
const MAX_WAIT: Duration = Duration::from_secs(300);
const LOCK_POLL: Duration = Duration::from_millis(20);

#[derive(Debug, clap::Args)]
pub(super) struct BackupArgs {
    /// The file to write. One that is there is replaced only by a complete, later backup of the same cluster
    file: PathBuf,
    #[command(flatten)]
    catalog: CatalogTarget,
}

#[derive(Debug, clap::Args)]
pub(super) struct RestoreArgs {
    /// A file from `tensorkeel metadata backup`
    file: PathBuf,
    // Restores into an etcd that is not empty. Off because it discards that etcd's cluster. Use it after etcd
    // has gone backwards, or was started from its own snapshot (docs/runbook.md). No gain was measured. The
    // design is in journal/restoring-the-catalog.md.
    /// Discards the cluster that etcd holds, if it holds one
    #[arg(long)]
    replace: bool,
    // Gets past a stranger that has a member's port, as in journal/bugs/recorded-backup-names-live-ports.md.
    // Off because a node that still runs would go on serving its engines (journal/restoring-the-catalog.md).
    // Use it only once every node has stopped. No gain was measured.
    /// Goes ahead even though something listens at a member's address
    #[arg(long)]
    force: bool,
    /// The new generation starts to serve once this many hosts have joined [default: as at the cluster's start]
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u32).range(1..))]
    initial_hosts: Option<u32>,
    // Gets past an earlier restore of which no note is left. Off because a restore otherwise finds its
    // generation itself. Give it only when a node refuses the catalog and names the number:
    // journal/living-without-a-clock.md. No gain was measured.
    /// Begins a generation later than this one, which a node names if it refuses the restored catalog
    #[arg(long, value_name = "NUMBER")]
    after_generation: Option<u32>,
    #[command(flatten)]
    catalog: CatalogTarget,
}

pub(super) async fn back_up(args: BackupArgs, output: Output) -> anyhow::Result<()> {
    let (catalog, file) = (args.catalog.connect()?, follow_links(std::path::absolute(&args.file)?)?);
    // From before etcd is read, or the slower of two could replace the other's file with an older one.
    let turn = take_turn(&file.with_added_extension("lock")).await?;
    let (backup, kept) = take_backup(&file, &catalog).await?;
    let draft = match turn {
        Some(_) => file.with_added_extension("new"),
        None => file.with_added_extension(format!("new-{}", std::process::id())),
    };
    let write = || {
        let mut out = File::create(&draft)?;
        out.write_all(&backup.encode())?;
        out.sync_all()?;
        fs::rename(&draft, &file)?;
        file.parent().map_or(Ok(()), |dir| File::open(dir)?.sync_all())
    };
    write().with_context(|| format!("cannot write {}", file.display()))?;
    output.print(&Saved { file, versions: backup.versions(), kept });
    Ok(())
}

/// A backup that may replace `file`, and what [`protect`] has kept.
async fn take_backup(file: &Path, catalog: &Catalog) -> anyhow::Result<(Backup, Option<PathBuf>)> {
    let read = || match fs::read(file) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
        bytes => bytes.with_context(|| format!("cannot read {}", file.display())),
    };
    let began = Instant::now();
    loop {
        // Only a file that was there before etcd was read can show that etcd has gone backwards.
        let earlier = read()?;
        let backup = catalog.back_up().await?;
        let kept = protect(file, &earlier, &backup, catalog).await?;
        if read()? == earlier {
            return Ok((backup, kept));
        }
        ensure!(began.elapsed() < MAX_WAIT, "other backups keep replacing {}", file.display());
    }
}

/// A rename would replace the link, and leave old the file that it leads to. That need not exist yet.
fn follow_links(mut file: PathBuf) -> anyhow::Result<PathBuf> {
    for _ in 0..MAX_LINKS {
        let Ok(target) = fs::read_link(&file) else { return Ok(file) };
        file.pop();
        file.push(target);
    }
    bail!("{} is a link that leads in a circle", file.display())
}

/// Waits until no other backup to this file is under way. `None` if its file system has no locks.
async fn take_turn(path: &Path) -> anyhow::Result<Option<File>> {
    // It may be another user's.
    let opened =
        File::options().create(true).append(true).open(path).or_else(|error| File::open(path).or(Err(error)));
    let (lock, began) = (opened.with_context(|| format!("cannot write {}", path.display()))?, Instant::now());
    loop {
        match lock.try_lock() {
            Ok(()) => return Ok(Some(lock)),
            Err(TryLockError::Error(_)) => return Ok(None),
            Err(TryLockError::WouldBlock) => {
                ensure!(began.elapsed() < MAX_WAIT, "another backup still holds {}", path.display());
                tokio::time::sleep(LOCK_POLL).await;
            }
        }
    }
}

/// Sees to it that a regular backup does not destroy the last good one. Returns the name under which that is kept.
async fn protect(
    file: &Path,
    bytes: &[u8],
    backup: &Backup,
    catalog: &Catalog,
) -> anyhow::Result<Option<PathBuf>> {
    ensure!(
        !Backup::is_of_later_format(bytes),
        "a later release has written {}: name a new file",
        file.display()
    );
    let Ok(earlier) = Backup::decode(bytes) else { return Ok(None) };
    let (old, new, shown) = (earlier.census.cluster, backup.census.cluster, file.display());
    // A new node founds a cluster in an etcd that was lost.
    ensure!(
        new == old || new.succeeds(old),
        "{shown} is of another cluster than etcd holds: name a new file"
    );
    if new != old {
        // An operator may have restored an older backup by mistake. Writes since then would hide what that has lost.
        let name = format!("generation-{}", old.generation());
        return (!backup.agrees_with(&earlier)).then(|| keep(file, &name, bytes)).transpose();
    }
    let lost = match backup.forgets(&earlier) {
        Some(model) => model.to_string(),
        None if backup.forgets_rules(&earlier) => "a quota or a switch".into(),
        // Later writes can make the records of another history look like successors.
        None => match catalog.continues(&earlier).await? {
            Some(true) => return Ok(None),
            Some(false) => "the catalog".into(),
            None => return keep(file, "earlier", bytes).map(Some),
        },
    };
    bail!(
        "etcd has gone backwards: {shown} has a change of {lost} that etcd has lost. Restore it, or name a new file"
    )
}

/// Writes `bytes` beside `file`, with the extension `name`. A number is added if that would replace other bytes.
fn keep(file: &Path, name: &str, bytes: &[u8]) -> anyhow::Result<PathBuf> {
    let (mut kept, mut number) = (file.with_added_extension(name), 1);
    while fs::read(&kept).is_ok_and(|other| other != bytes) {
        number += 1;
        kept = file.with_added_extension(format!("{name}.{number}"));
    }
    let write = File::create(&kept).and_then(|mut out| out.write_all(bytes).and(out.sync_all()));
    write.with_context(|| format!("cannot write {}", kept.display()))?;
    Ok(kept)
}

pub(super) async fn restore(args: RestoreArgs, output: Output) -> anyhow::Result<()> {
    let file = fs::read(&args.file).with_context(|| format!("cannot read {}", args.file.display()))?;
    let (backup, catalog) = (Backup::decode(&file)?, args.catalog.connect()?);
    let present = catalog.census().await?;
    ensure!(present.is_none() || args.replace, "etcd holds a cluster: give --replace to discard it");

    // Nodes of the old generation would go on serving their engines, unseen by the new one.
    let members: Vec<_> = present.iter().chain([&backup.census]).flat_map(|census| &census.members).collect();
    if !args.force
        && let Some((member, _)) = members.iter().zip(listening(&members).await).find(|(_, listens)| *listens)
    {
        bail!("{} still listens at {}: stop every node first, or give --force", member.name, member.address);
    }
    let known_hosts = backup.census.members.len().max(1) as u32;
    let initial_hosts = args.initial_hosts.unwrap_or(backup.census.initial_hosts.min(known_hosts));
    // The backup knows nothing of earlier restores from it, and their store may be lost too.
    let note = args.file.with_added_extension("restored");
    let noted = fs::read_to_string(&note).ok().and_then(|text| text.trim().parse().ok());
    let restore = catalog.restore(&backup, initial_hosts, args.after_generation.max(noted).unwrap_or(0));
    let cluster = restore.await.context("the restore is unfinished: run it again")?;
    if let Err(error) = fs::write(&note, format!("{}\n", cluster.generation())) {
        eprintln!("warning: cannot write {}: {error}. Take a new backup now.", note.display());
    }
    output.print(&Restored { generation: cluster.generation(), versions: backup.versions(), initial_hosts });
    Ok(())
}

#[derive(Serialize)]
struct Saved {
    file: PathBuf,
    versions: usize,
    /// The earlier file, if it may know what the catalog does not.
    #[serde(skip_serializing_if = "Option::is_none")]
    kept: Option<PathBuf>,
}

impl fmt::Display for Saved {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            f,
            "Wrote the records of {} to {}.",
            counted(self.versions, "version"),
            self.file.display()
        )?;
        let note = "The earlier backup may have changes that the catalog lacks. It is kept as";
        self.kept.iter().try_for_each(|kept| writeln!(f, "{note} {}.", kept.display()))
    }
}

#[derive(Serialize)]
struct Restored {
    generation: u32,
    versions: usize,
    initial_hosts: u32,
}

impl fmt::Display for Restored {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "Restored {} as generation {}.", counted(self.versions, "version"), self.generation)?;
        writeln!(f, "Start the nodes with their disks. They serve once {} have joined.", self.initial_hosts)
    }
}
