//! Joins the cluster, and follows its members and shard records from then on.

use std::fs::{File, Permissions};
use std::io::ErrorKind;
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::time::Duration;

use futures::{Stream, StreamExt, stream};
use tensorkeel_catalog::{Applicant, Catalog, CatalogError, Joined, Update, Watermark};
use tensorkeel_core::{Member, Name};
use tensorkeel_transport::{Links, Listener, Security, finds_other_release};
use tokio::time::{sleep, timeout};

use crate::directory::Directory;
use crate::saves::Saves;
use crate::steering::Rulebook;
use crate::store::Disks;
use crate::weights::Weights;
use crate::{Config, NodeError};

const LOCK_RETRY: Duration = Duration::from_millis(10);
const LOCK_TRIES: u32 = 1000;
const JOIN_RETRY: Duration = Duration::from_millis(250);
/// How many members are asked at once whether they still run an earlier release, and how long they have to answer.
const PROBED_MEMBERS: usize = 32;
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
/// A host without shards takes a burst of changes together, since each batch costs it a pass over the shards.
const WARD_PAUSE_PER_MEMBER: Duration = Duration::from_micros(500);
const MAX_WARD_PAUSE: Duration = Duration::from_secs(1);
/// The node's own, in a data directory that may hold others' too.
const PRIVATE_FILES: [&str; 6] =
    ["lock", "watermark", "watermark.note", "declared.json", "members.json", "open-uploads.json"];

/// Locks the data directory. A new incarnation is taken as proof that the old one is dead, so the two must
/// never run at once, even if the old one is only paused.
pub(crate) fn lock(data_dir: &Path) -> Result<File, NodeError> {
    let failed = NodeError::doing(format!("use {}", data_dir.display()));
    // Whoever can open the file, even to read it, can keep the node from starting.
    let path = data_dir.join("lock");
    // A disk that has turned read-only may still have the last copy of some weights.
    let open = || {
        let created =
            File::options().read(true).write(true).create(true).truncate(true).mode(0o600).open(&path);
        created.or_else(|error| match error.kind() {
            ErrorKind::ReadOnlyFilesystem => File::open(&path).or(Err(error)),
            _ => Err(error),
        })
    };
    let file = std::fs::create_dir_all(data_dir).and_then(|()| open()).map_err(failed)?;
    let mut tries = 0..LOCK_TRIES;
    while file.try_lock().is_err() {
        // A lock that can be shared is no node's, but that of `tensorkeel doctor`, which only looks.
        if tries.next().is_none() || file.try_lock_shared().is_err() || file.unlock().is_err() {
            return Err(NodeError::AlreadyRunning(data_dir.to_owned()));
        }
        std::thread::sleep(LOCK_RETRY);
    }
    for name in PRIVATE_FILES {
        // A mode that is given with `create` leaves a file that exists as it is.
        drop(std::fs::set_permissions(data_dir.join(name), Permissions::from_mode(0o600)));
    }
    Ok(file)
}

/// Whether the cluster has a member of this name already, as far as can be learnt quickly.
pub(crate) async fn is_known(catalog: &Catalog, name: &Name) -> bool {
    matches!(timeout(JOIN_RETRY, catalog.member(name)).await, Ok(Ok(Some(_))))
}

/// Registers a new incarnation, waiting for the metadata store for as long as it takes.
pub(crate) async fn join(
    catalog: &Catalog,
    config: &Config,
    listener: &Listener,
    address: String,
    security: Option<&Security>,
) -> Result<Joined, NodeError> {
    let remembered =
        Watermark::load(&config.data_dir).map_err(NodeError::doing("read the data directory"))?;
    let (name, host, rack) = (config.name.clone(), config.host.clone(), config.rack.clone());
    let Config { initial_hosts, max_owners, transient, saved_copies, .. } = *config;
    let applicant = Applicant {
        name,
        host,
        rack,
        address,
        transient,
        saved_copies,
        initial_hosts,
        max_owners,
        remembered,
    };
    loop {
        let outcome = match outwait_earlier_release(catalog, &config.name, listener, security).await {
            Ok(()) => catalog.join(&applicant).await,
            Err(error) => Err(error),
        };
        match outcome {
            Err(error) if error.is_retryable() => tracing::warn!(%error, "waiting for the metadata store"),
            Err(error) => {
                // It says whether a later life must still write a refusal into the store.
                catalog.save_watermark(&config.data_dir).await;
                return Err(error.into());
            }
            Ok(joined) => {
                mark_format(config.data_dir.clone());
                return Ok(joined);
            }
        }
        sleep(JOIN_RETRY).await;
    }
}

/// Waits while a member may run that would lose etcd if this node joined. So a rolling upgrade stops at its first host,
/// and can be undone.
async fn outwait_earlier_release(
    catalog: &Catalog,
    me: &Name,
    listener: &Listener,
    security: Option<&Security>,
) -> Result<(), CatalogError> {
    loop {
        let mut members = catalog.members_of_earlier_format().await?;
        members.retain(|member| member.name != *me);
        if members.is_empty() {
            return Ok(());
        }
        let have_stopped = async {
            match earlier_release(members, security).await {
                Some((member, true)) => {
                    tracing::warn!(%member, "waiting for a member that runs an earlier release: stop the whole cluster to upgrade it")
                }
                Some((member, false)) => {
                    tracing::warn!(%member, "waiting for a silent member that may run an earlier release: stop it, or forget it if its host is gone")
                }
                None => return true,
            }
            sleep(PROBE_TIMEOUT).await;
            false
        };
        // Nodes that are upgraded together must not wait for each other.
        tokio::select! {
            have_stopped = have_stopped => if have_stopped { return Ok(()) },
            Ok(()) = listener.turn_callers_away() => {}
        }
    }
}

/// One of `members` that may still run, and whether it has answered.
async fn earlier_release(mut members: Vec<Member>, security: Option<&Security>) -> Option<(Name, bool)> {
    let has_left = |member: &Member| member.silent || member.has_announced_stop();
    members.sort_by_key(|member| (member.silent, member.has_announced_stop()));
    members.truncate(PROBED_MEMBERS.max(members.iter().filter(|it| !has_left(it)).count()));
    let probe =
        async |member: Member| match timeout(PROBE_TIMEOUT, finds_other_release(&member.address, security))
            .await
        {
            Ok(Ok(runs)) => runs.then_some((member.name, true)),
            _ => (!has_left(&member)).then_some((member.name, false)),
        };
    let probes = stream::iter(members).map(probe).buffer_unordered(PROBED_MEMBERS);
    probes.filter_map(std::future::ready).next().await
}

/// A host whose disk fails or hangs still takes part. etcd's own mark keeps earlier releases off it.
fn mark_format(data_dir: PathBuf) {
    tokio::task::spawn_blocking(move || {
        if let Err(error) = tensorkeel_stored::mark_folder(&data_dir) {
            tracing::warn!(%error, "cannot mark the data directory's format");
        }
    });
}

/// Every record and then the changes. It returns once the records are at hand, so that a node which has just
/// started does not answer as if it were alone.
pub(crate) async fn catch_up(
    catalog: &Catalog,
    joined: &Joined,
) -> Result<impl Stream<Item = Update> + Unpin + use<>, CatalogError> {
    let is_large = joined.initial_hosts > joined.max_owners;
    catalog.watch_from(if is_large { joined.initial_hosts } else { 0 }).await
}

/// Passes on every change, until the store says that this process is no longer a member.
pub(crate) async fn follow(
    mut updates: impl Stream<Item = Update> + Unpin,
    links: &Links,
    directory: &Rc<Directory>,
    disks: &Disks,
    saves: &Saves,
    weights: &Weights,
    rules: &Rulebook,
) -> NodeError {
    while let Some(mut update) = updates.next().await {
        rules.update(update.rules.clone());
        update.forgotten.iter().for_each(|node| links.remove_member(*node));
        update.members.iter().for_each(|member| links.set_member(member));
        if !update.members.is_empty() || !update.forgotten.is_empty() {
            saves.members_changed();
        }
        disks.learn_groups(std::mem::take(&mut update.drive_groups));
        directory.update(update);
        weights.follow_topology();
        if directory.machine().topology().is_proved_dead(links.id()) {
            break;
        }
        if directory.is_ward() {
            let members = directory.machine().topology().members().len() as u32;
            sleep(MAX_WARD_PAUSE.min(WARD_PAUSE_PER_MEMBER * members)).await;
        }
    }
    match directory.machine().topology().member(links.id().key) {
        Some(_) => NodeError::Superseded,
        None => NodeError::Removed,
    }
}

#[cfg(test)]
mod tests {
    use tensorkeel_core::Incarnation;

    use super::*;

    #[test]
    fn a_node_waits_for_whoever_looks_at_its_lock_and_not_for_another_node() {
        let dir = tempfile::tempdir().unwrap();
        let look = File::create(dir.path().join("lock")).unwrap();
        look.lock_shared().unwrap();
        std::thread::spawn(move || {
            std::thread::sleep(5 * LOCK_RETRY);
            look.unlock().unwrap();
        });

        let _first = lock(dir.path()).unwrap();

        assert!(matches!(lock(dir.path()), Err(NodeError::AlreadyRunning(_))));
    }

    #[tokio::test]
    async fn a_silent_member_holds_up_an_upgrade_and_one_that_has_stopped_or_waits_too_does_not() {
        let (listener, name) = (Listener::bind("127.0.0.1:0").unwrap(), Name::new("old").unwrap());
        let member = Member::new(name.clone(), Incarnation(1), listener.local_addr().unwrap().to_string());

        assert_eq!(earlier_release(vec![member.clone()], None).await, Some((name, false)));
        assert_eq!(earlier_release(vec![Member { stopping: true, ..member.clone() }], None).await, None);
        tokio::select! {
            found = finds_other_release(&member.address, None) => assert!(!found.unwrap()),
            failure = listener.turn_callers_away() => panic!("{failure:?}"),
        }
    }
}
