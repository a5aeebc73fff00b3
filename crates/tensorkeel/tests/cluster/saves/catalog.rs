//! The transactions on which a save rests, against a real etcd.

use futures::{StreamExt, TryStreamExt, stream};
use tensorkeel_catalog::{Applicant, Catalog, DEFAULT_PREFIX};
use tensorkeel_cluster::Metadata;
use tensorkeel_core::weights::{PlacementGroup, PlacementGroupId, Upload, UploadId, UploadState};
use tensorkeel_core::{Member, Name};
use tensorkeel_protocol::saving::Edit;

use super::*;

async fn start() -> Result<(Metadata, Catalog)> {
    let metadata = Metadata::start(&options(1, &[])).await?;
    let catalog = Catalog::connect(&metadata.endpoints(), DEFAULT_PREFIX, None)?;
    Ok((metadata, catalog))
}

async fn join(catalog: &Catalog, node: usize) -> Result<Member> {
    let name = Name::new(&format!("node-{node}"))?;
    let applicant = Applicant {
        transient: false,
        saved_copies: 2,
        host: name.clone(),
        name,
        address: "a:1".into(),
        initial_hosts: 1,
        max_owners: 3,
        remembered: None,
        rack: None,
    };
    Ok(catalog.join(&applicant).await?.member)
}

/// Returns whether the edit took effect.
async fn apply(
    catalog: &Catalog,
    upload: &Upload,
    edit: fn(Upload) -> Edit,
    holders: &[Member],
) -> Result<bool> {
    let before = catalog.model(&upload.model).await?;
    let next = edit(upload.clone()).apply(&upload.model, &before)?.context("nothing to do")?;
    Ok(catalog.swap_model(&upload.model, &before, &next.model, &next.uploads, holders).await? == next.model)
}

async fn begin(catalog: &Catalog, model: u64, version: u64) -> Result<Upload> {
    let upload = Upload {
        id: UploadId(model << 32 | version),
        model: format!("model-{model}").parse()?,
        version: version.to_string().parse()?,
        manifest: Blob::of(&version.to_le_bytes()),
        shards: 2000,
        bytes: 470_000_000_000,
        state: UploadState::Open,
    };
    assert!(apply(catalog, &upload, Edit::Begin, &[]).await?);
    Ok(upload)
}

fn placement_group(upload: &Upload, index: u32, shards: u32) -> PlacementGroup {
    let blobs = (0..shards)
        .map(|shard| Blob { len: 235_000_000, ..Blob::of(&(index * shards + shard).to_le_bytes()) });
    PlacementGroup {
        deltas: Vec::new(),
        id: PlacementGroupId { upload: upload.id, index },
        stamp: 0,
        blobs: blobs.collect(),
        holders: Vec::new(),
    }
}

#[tokio::test]
async fn receipts_are_void_after_a_restart_another_write_or_a_tombstone() -> Result<()> {
    let (_metadata, catalog) = start().await?;
    let mut holders = [join(&catalog, 0).await?, join(&catalog, 1).await?];
    let upload = begin(&catalog, 0, 0).await?;
    let new = placement_group(&upload, 0, 4);

    let restarted = join(&catalog, 1).await?;
    assert!(!catalog.swap_placement_group(&upload, &new, &holders).await?);
    holders[1] = restarted;
    assert!(catalog.swap_placement_group(&upload, &new, &holders).await?);

    let read = catalog.shipment(upload.id).await?.unwrap().placement_groups.remove(0);
    assert!(catalog.swap_placement_group(&upload, &read, &holders).await?);
    assert!(
        !catalog.swap_placement_group(&upload, &read, &holders).await?,
        "even though it wants the same holders"
    );
    assert!(!catalog.swap_placement_group(&upload, &new, &holders).await?);

    assert!(apply(&catalog, &upload, Edit::Abandon, &[]).await?);
    assert!(!catalog.swap_placement_group(&upload, &new, &holders).await?);
    assert_eq!(catalog.shipment(upload.id).await?.unwrap().placement_groups, []);
    Ok(())
}

#[tokio::test]
async fn a_commit_checks_every_holder_however_many() -> Result<()> {
    let (_metadata, catalog) = start().await?;
    let mut holders: Vec<_> =
        stream::iter(0..250).map(|node| join(&catalog, node)).buffered(32).try_collect().await?;
    let upload = begin(&catalog, 0, 0).await?;

    for node in [0, 120, 249] {
        let restarted = join(&catalog, node).await?;
        assert!(!apply(&catalog, &upload, Edit::Commit, &holders).await?);
        holders[node] = restarted;
    }

    assert!(apply(&catalog, &upload, Edit::Commit, &holders).await?);
    Ok(())
}

#[tokio::test]
async fn eighteen_models_of_2000_shards_fit_several_times_over() -> Result<()> {
    let (_metadata, catalog) = start().await?;
    let holders = [join(&catalog, 0).await?, join(&catalog, 1).await?];
    let save = async |model, version| {
        let upload = begin(&catalog, model, version).await?;
        // Small shards make the largest records, and large shards the most.
        let shards = if model == 0 { 4 } else { 500 };
        let saves = stream::iter(0..2000 / shards).map(async |index| {
            catalog.swap_placement_group(&upload, &placement_group(&upload, index, shards), &holders).await
        });
        assert!(saves.buffered(32).try_all(async |recorded| recorded).await?);
        assert!(apply(&catalog, &upload, Edit::Commit, &holders).await?);
        let placement_groups = catalog.shipment(upload.id).await?.unwrap().placement_groups;
        assert_eq!(
            placement_groups.iter().map(|placement_group| placement_group.blobs.len()).sum::<usize>(),
            2000
        );
        anyhow::Ok(())
    };

    for version in 0..4 {
        futures::future::try_join_all((0..18).map(|model| save(model, version))).await?;
    }

    assert_eq!(catalog.models().await?.values().map(|model| model.versions.len()).sum::<usize>(), 72);
    Ok(())
}
