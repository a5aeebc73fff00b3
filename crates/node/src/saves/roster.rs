//! The members that this node last knew, on its disk. Copies may have moved to hosts that joined after a backup.
//!
//! After a restore, each node has those listed as absent before it answers anybody. So no version is called lost until
//! they are back or forgotten.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tensorkeel_catalog::{Catalog, CatalogError};
use tensorkeel_core::{ClusterId, Name};
use tokio::time::sleep;
use tracing::warn;

use super::{Saves, blocking};

const FILE_NAME: &str = "members.json";
const RETRY_PAUSE: Duration = Duration::from_millis(250);

/// The members of one generation of a cluster.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Roster {
    cluster: u64,
    /// Those whose disks may have weights.
    members: BTreeSet<Name>,
    /// The others hold nothing up, but may have blocks. So an erasure must name them.
    #[serde(default)]
    transient: BTreeSet<Name>,
}

impl Roster {
    /// Has those that this node knew listed as absent, if `cluster` has been restored since.
    pub(crate) async fn report(
        data_dir: &Path,
        cluster: ClusterId,
        catalog: &Catalog,
    ) -> Result<(), CatalogError> {
        let last =
            fs::read(data_dir.join(FILE_NAME)).ok().and_then(|it| serde_json::from_slice::<Self>(&it).ok());
        let Some(last) = last.filter(|last| cluster.succeeds(ClusterId(last.cluster))) else { return Ok(()) };
        loop {
            match catalog.note_absent(&last.members, &last.transient).await {
                Err(error) if error.is_retryable() => warn!(%error, "waiting for the metadata store"),
                outcome => return outcome,
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    /// Follows the members from now on.
    pub(crate) async fn keep(saves: Rc<Saves>, data_dir: PathBuf, cluster: ClusterId) {
        let (mut changes, mut written) = (saves.member_changes.subscribe(), None);
        changes.mark_changed();
        while changes.changed().await.is_ok() {
            let all = (saves.members)();
            let names =
                |transient| all.iter().filter(move |it| it.transient == transient).map(|it| it.name.clone());
            let roster = Self {
                cluster: cluster.0,
                members: names(false).collect(),
                transient: names(true).collect(),
            };
            if !all.is_empty() && written.as_ref() != Some(&roster) {
                let (draft, data_dir) = (roster.clone(), data_dir.clone());
                match blocking(move || draft.write(&data_dir)).await {
                    Ok(()) => written = Some(roster),
                    Err(error) => warn!(%error, "cannot note the cluster's members"),
                }
            }
        }
    }

    fn write(&self, data_dir: &Path) -> io::Result<()> {
        let path = data_dir.join(FILE_NAME);
        let mut draft = File::options()
            .write(true)
            .create(true)
            .truncate(true)
            .mode(0o600)
            .open(path.with_extension("new"))?;
        draft.write_all(&serde_json::to_vec(self)?)?;
        draft.sync_all()?;
        fs::rename(path.with_extension("new"), path)?;
        File::open(data_dir)?.sync_all()
    }
}
