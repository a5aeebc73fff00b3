//! The proof that a cluster lacks nothing, and what it can then do without.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use tensorkeel_client::{Client, Error};
use tensorkeel_core::engine::ClusterMap;
use tensorkeel_core::weights::{Located, Upload, UploadState};
use tensorkeel_core::{Member, Name, NodeId};
use tokio::time::{Instant, sleep};

use crate::target::CONCURRENT_PROBES;

const POLL: Duration = Duration::from_millis(250);

/// A cluster of which every member has just said that it is whole.
pub(super) struct WholeCluster {
    map: ClusterMap,
    /// The saved versions, but for those that are lost already.
    versions: Vec<Located>,
}

impl WholeCluster {
    /// Waits until it is whole and has new processes for those `restarted`. Fails with what it lacks at `deadline`.
    pub(super) async fn wait_for(
        client: &Client,
        restarted: &[Member],
        deadline: Instant,
    ) -> anyhow::Result<Self> {
        loop {
            match Self::find(client, restarted).await {
                Err(_) if Instant::now() < deadline => sleep(POLL).await,
                outcome => return outcome,
            }
        }
    }

    /// Those of one rack's nodes that may stop together: all that are `due`, or else one host's.
    pub(super) fn next_step(&self, due: &[&Name]) -> anyhow::Result<Vec<Member>> {
        let member = |name: &&Name| {
            let found = self.map.members.iter().find(|it| it.name == **name);
            found.cloned().with_context(|| format!("{name} is no longer a member"))
        };
        let mut step = due.iter().map(member).collect::<anyhow::Result<Vec<_>>>()?;
        let host = step[0].host.clone();
        if !self.outlasts(&step) {
            step.retain(|it| it.host == host);
        }
        ensure!(self.leaves_a_keeper(&step), "no other host would keep the sessions of {host}");
        if let Some(Upload { model, version, .. }) = self.last_copy_among(&step) {
            bail!("{host} has the last copy of {model}@{version}");
        }
        Ok(step)
    }

    async fn find(client: &Client, restarted: &[Member]) -> anyhow::Result<Self> {
        // These come first, so that a whole fleet is not asked again and again while they are down.
        ask(client, restarted, |then, now| (then == now).then_some("has not restarted")).await?;
        let map = client.map().await?;
        let mut this =
            Self { map, versions: saved_versions(client).await.context("cannot list the weights")? };
        ask(client, &this.map.members, |then, now| (then != now).then_some("has just restarted")).await?;
        // Groups may have changed until the last member said that it was whole.
        this.map.shards = client.map().await?.shards;
        if this.last_copy_among(&[]).is_some() {
            let lost = client.lost_versions().await?;
            this.versions.retain(|it| !lost.contains(&it.upload));
        }
        if let Some(Upload { model, version, .. }) = this.last_copy_among(&[]) {
            bail!("no running host has vouched for {model}@{version}");
        }
        Ok(this)
    }

    /// Whether as many nodes stay to take their sessions, and no list or version depends on `members` alone.
    fn outlasts(&self, members: &[Member]) -> bool {
        let stays = self.staying(members);
        let mut shards = self.map.shards.iter();
        let takers = self.map.members.iter().filter(|it| stays.contains(&it.id) && !it.draining);
        self.leaves_a_keeper(members)
            && takers.count() >= members.iter().filter(|it| !it.draining).count()
            && shards.all(|it| {
                stays.contains(&it.owner) || it.members().filter(|it| !stays.contains(it)).count() < 2
            })
            && self.last_copy_among(members).is_none()
    }

    /// Whether a node stays that can take the shards, which no drained or transient one does.
    fn leaves_a_keeper(&self, members: &[Member]) -> bool {
        let stays = self.staying(members);
        self.map.members.iter().any(|it| stays.contains(&it.id) && it.may_keep_shards())
    }

    /// A version for a part of which no process but those of `members` has vouched.
    fn last_copy_among(&self, members: &[Member]) -> Option<&Upload> {
        let stays = self.staying(members);
        let is_kept = |it: &Located| {
            it.placement_groups.iter().all(|it| it.holders.iter().any(|it| stays.contains(it)))
        };
        self.versions.iter().find(|it| !is_kept(it)).map(|it| &it.upload)
    }

    fn staying(&self, leaving: &[Member]) -> BTreeSet<NodeId> {
        let ids = |members: &[Member]| BTreeSet::from_iter(members.iter().map(|it| it.id));
        &ids(&self.map.members) - &ids(leaving)
    }
}

/// Fails unless each of `members` is whole. `objection` is given its recorded life, and the one that has answered.
async fn ask(
    client: &Client,
    members: &[Member],
    objection: fn(u64, u64) -> Option<&'static str>,
) -> anyhow::Result<()> {
    let ask = async |Member { name, id, .. }: &Member| {
        let remains =
            client.remains(name.as_str()).await.with_context(|| format!("{name} cannot be asked"))?;
        if let Some(objection) = objection(id.incarnation.0, remains.incarnation) {
            bail!("{name} {objection}");
        }
        ensure!(remains.is_whole, "{name} is not ready, or has weights that lack a copy");
        Ok(())
    };
    stream::iter(members).map(ask).buffered(CONCURRENT_PROBES).try_collect().await
}

async fn saved_versions(client: &Client) -> anyhow::Result<Vec<Located>> {
    let uploads = client.models().await?.into_values().flat_map(|model| model.versions.into_values());
    let locate = async |it: Upload| match client.locate(it.model.as_str(), it.version.as_str()).await {
        Err(Error::Miss(_)) => Ok(None),
        Ok(located) if located.stale => bail!("etcd does not answer"),
        located => Ok(Some(located?)),
    };
    let found = stream::iter(uploads.filter(|it| it.state == UploadState::Saved)).map(locate);
    let found: Vec<_> = found.buffered(CONCURRENT_PROBES).try_collect().await?;
    Ok(found.into_iter().flatten().collect())
}
