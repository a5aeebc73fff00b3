//! Gives up the abandoned uploads that no member is known to hold. Holders give up all others.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use tensorkeel_catalog::Shipment;
use tensorkeel_core::Result;
use tensorkeel_core::weights::{UploadId, UploadState};
use tensorkeel_protocol::saving::Edit;
use tokio::time::sleep;
use tracing::{debug, info};

use super::Saves;
use super::models::failed;

const SHORTEST_PERIOD: Duration = Duration::from_secs(1);

type Unheld = BTreeMap<UploadId, Shipment>;

impl Saves {
    /// Reads the catalog once in each `period`, if this node `is_in_charge`.
    pub(crate) async fn abandon_unheld(self: Rc<Self>, period: Duration, is_in_charge: impl Fn() -> bool) {
        let mut seen = Unheld::new();
        loop {
            sleep(period.max(SHORTEST_PERIOD)).await;
            if is_in_charge() {
                match self.abandon_unchanged(&seen).await {
                    Ok(rest) => seen = rest,
                    Err(error) => debug!(%error, "cannot look for abandoned uploads"),
                }
            }
        }
    }

    /// Gives up those that are still as they were `seen`, and returns the others.
    async fn abandon_unchanged(&self, seen: &Unheld) -> Result<Unheld> {
        let (models, mut rest) = (self.models.catalog.models().await.map_err(failed)?, Unheld::new());
        let uploads = models.values().flat_map(|it| it.versions.values());
        for upload in uploads.filter(|it| it.state == UploadState::Open) {
            let Some(shipment) = self.models.shipment(upload.id).await? else { continue };
            let holders = shipment.placement_groups.iter().flat_map(|it| &it.holders);
            if seen.get(&upload.id) == Some(&shipment) {
                info!(%upload.model, %upload.version, "giving up an abandoned upload");
                self.models.edit(&upload.model, || Ok(Edit::Abandon(upload.clone())), &[]).await?;
            } else if self.processes(holders.map(|it| it.key)).is_empty() {
                rest.insert(upload.id, shipment);
            }
        }
        Ok(rest)
    }
}
