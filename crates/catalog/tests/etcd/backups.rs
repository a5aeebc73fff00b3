//! Backups, and the generations that restores begin.

use tensorkeel_catalog::Backup;
use tensorkeel_core::weights::{Blob, Model, ModelName, Upload, UploadId, UploadState, VersionName};

use crate::*;

/// Records a model of one version in this state.
async fn record(catalog: &Catalog, number: u64, state: UploadState) -> Result<Upload> {
    let (model, version) = (ModelName::new(&format!("model-{number}"))?, VersionName::new("1")?);
    let upload =
        Upload { id: UploadId(number), model, version, manifest: Blob::of(b""), shards: 0, bytes: 0, state };
    let after = Model {
        generation: 1,
        versions: [(upload.version.clone(), upload.clone())].into(),
        ..Model::default()
    };
    catalog.swap_model(&upload.model, &Model::default(), &after, std::slice::from_ref(&upload), &[]).await?;
    Ok(upload)
}

#[tokio::test]
async fn a_restore_brings_back_saved_versions_and_shuts_out_the_old_generation() -> Result<()> {
    let etcd = start_etcd(1).await?;
    let [old, operator, new] = [(); 3].map(|()| connect(&etcd.endpoints()));
    old.join(&applicant("a")).await?;
    old.swap(&[create(&config(0, 1, 1))]).await?;
    let open = record(&old, 0, UploadState::Open).await?;
    // More than fit one transaction.
    futures::future::try_join_all((1..=70).map(|number| record(&old, number, UploadState::Saved))).await?;
    let backup = Backup::decode(&operator.back_up().await?.encode())?;
    let later = record(&old, 99, UploadState::Saved).await?;

    let cluster = operator.restore(&backup, 3, 0).await?;

    assert!(matches!(old.swap(&[create(&config(0, 1, 2))]).await, Err(CatalogError::Regressed(_))));
    assert_eq!(
        new.join(&Applicant { remembered: old.watermark(), ..applicant("b") }).await?.cluster,
        cluster
    );
    let everything = next(&mut new.watch()).await;
    assert_eq!((everything.members.len(), everything.shards.len()), (1, 0));
    assert_eq!(new.models().await?.values().flat_map(|model| model.versions.values()).count(), 70);
    assert!(new.shipment(UploadId(70)).await?.is_some());
    // Neither is open or a tombstone, so no holder deletes its files.
    assert_eq!((new.shipment(open.id).await?, new.shipment(later.id).await?), (None, None));
    Ok(())
}

#[tokio::test]
async fn a_restore_that_knows_nothing_of_an_earlier_one_is_refused_until_it_is_told() -> Result<()> {
    let stores = futures::future::try_join_all((0..3).map(|_| start_etcd(1))).await?;
    let catalog = |store: usize| connect(&stores[store].endpoints());
    catalog(0).join(&applicant("a")).await?;
    let backup = catalog(0).back_up().await?;
    let lost = catalog(1).restore(&backup, 3, 0).await?;
    let node = catalog(1);
    let mut last = node.join(&applicant("a")).await?.member;
    for _ in 0..20 {
        last = node.join(&applicant("a")).await?.member;
    }
    let same_disk = Applicant { remembered: node.watermark(), ..applicant("a") };

    catalog(2).restore(&backup, 3, 0).await?;
    assert!(matches!(catalog(2).join(&same_disk).await, Err(CatalogError::Regressed(_))));
    assert!(catalog(2).restore(&backup, 3, lost.generation()).await?.succeeds(lost));

    assert!(catalog(2).join(&applicant("a")).await?.member.id.incarnation > last.id.incarnation);
    catalog(2).join(&same_disk).await?;
    Ok(())
}

#[tokio::test]
async fn a_model_with_4000_of_the_longest_names_can_be_edited_and_restored() -> Result<()> {
    let etcd = start_etcd(1).await?;
    let catalog = connect(&etcd.endpoints());
    persist(async || catalog.join(&applicant("a")).await).await?;
    let long = |number: u64| VersionName::new(&format!("{number:0128}")).unwrap();
    let mut models = Vec::new();
    for versions in [1000, 4000, 1] {
        let name = ModelName::new(long(versions).as_str())?;
        let upload = |number| Upload {
            id: UploadId(u64::MAX - number),
            model: name.clone(),
            version: long(number),
            manifest: Blob::of(&number.to_le_bytes()),
            shards: 16_384,
            bytes: 1 << 52,
            state: UploadState::Saved,
        };
        let first = Model {
            generation: 1,
            versions: (0..versions).map(|number| (long(number), upload(number))).collect(),
            aliases: (versions..4000).map(|number| (long(number), long(0))).collect(),
            ..Model::default()
        };
        let [second, late] = [2, 3].map(|generation| Model { generation, ..first.clone() });
        let swap = async |before, after| {
            persist(async || catalog.swap_model(&name, before, after, &[], &[]).await).await
        };
        let none = Model::default();
        assert!(swap(&none, &first).await? == first && swap(&first, &second).await? == second);
        assert!(swap(&first, &late).await? == second);
        models.push((name, second));
    }

    let operator = connect(&etcd.endpoints());
    let backup = persist(async || operator.back_up().await).await?;
    persist(async || operator.restore(&backup, 1, 0).await).await?;

    assert!(persist(async || operator.models().await).await? == models.into_iter().collect());
    Ok(())
}
