//! etcd members that come back with an old or an empty disk.

use tensorkeel_catalog::Watermark;
use tensorkeel_cluster::{Disk, Members};
use tensorkeel_core::weights::{Blob, Model, Upload, UploadId, UploadState};

use crate::*;

pub(crate) fn is_refusal<T>(outcome: Result<T, CatalogError>) -> bool {
    matches!(outcome, Err(CatalogError::Regressed(_)))
}

/// Leaves a token issued that only member 0, which is down, and member 1, also down, have on disk.
async fn issue_behind_the_back_of_member_2(etcd: &Metadata) -> Result<(Catalog, ShardConfig)> {
    let catalog = connect(&etcd.endpoints());
    persist(async || catalog.join(&applicant("a")).await).await?;
    etcd.snapshot(Members::One(1)).await?;
    etcd.kill(Members::One(2)).await?;
    let issued = config(0, 1, 1);
    persist(async || catalog.swap(&[create(&issued)]).await).await?;
    etcd.kill(Members::All).await?;
    etcd.restart(Members::One(2), Disk::Same).await?;
    Ok((catalog, issued))
}

#[tokio::test]
async fn a_member_that_just_restarts_on_an_old_disk_loses_a_token_and_nodes_refuse_the_store() -> Result<()> {
    let etcd = start_etcd(3).await?;
    let (witness, _) = issue_behind_the_back_of_member_2(&etcd).await?;

    etcd.restart_carelessly(Members::One(1), Disk::Old).await?;

    assert!(is_refusal(persist(async || witness.member(&Name::new("a").unwrap()).await).await));
    let (stranger, rival) = (connect(&etcd.endpoints()), config(0, 1, 2));
    let records = persist(async || stranger.swap(&[create(&rival)]).await).await?;
    assert_eq!(records, [rival], "the same epoch was issued twice");
    // The revision has now caught up, with another history.
    assert!(is_refusal(witness.declare_intent(node(1), &[]).await));
    Ok(())
}

#[tokio::test]
async fn a_member_that_rejoins_waits_for_a_quorum_and_loses_nothing() -> Result<()> {
    let etcd = start_etcd(3).await?;
    let (witness, issued) = issue_behind_the_back_of_member_2(&etcd).await?;

    assert!(etcd.restart(Members::One(1), Disk::Old).await.is_err());
    assert!(!etcd.has_quorum());
    etcd.restart(Members::One(0), Disk::Same).await?;
    etcd.restart(Members::One(1), Disk::Same).await?;

    // There is no quorum now unless it votes again.
    etcd.kill(Members::One(0)).await?;
    assert_eq!(persist(async || witness.swap(&[create(&config(0, 1, 2))]).await).await?, [issued]);
    Ok(())
}

#[tokio::test]
async fn a_restarted_node_refuses_a_store_that_was_restored_meanwhile() -> Result<()> {
    let (etcd, data_dir) = (start_etcd(1).await?, tempfile::tempdir()?);
    let catalog = connect(&etcd.endpoints());
    catalog.join(&applicant("a")).await?;
    etcd.snapshot(Members::All).await?;
    catalog.swap(&[create(&config(0, 1, 1))]).await?;
    catalog.watermark().unwrap().save(data_dir.path())?;
    let returning = Applicant { remembered: Watermark::load(data_dir.path())?, ..applicant("a") };
    connect(&etcd.endpoints()).join(&returning).await?;

    etcd.restart(Members::All, Disk::Old).await?;

    assert!(is_refusal(connect(&etcd.endpoints()).join(&returning).await));
    Ok(())
}

#[tokio::test]
async fn nothing_is_written_to_another_cluster_that_took_the_place_of_ours() -> Result<()> {
    let etcd = start_etcd(1).await?;
    let (old, new) = (connect(&etcd.endpoints()), connect(&etcd.endpoints()));
    old.join(&applicant("a")).await?;
    let returning = Applicant { remembered: old.watermark(), ..applicant("a") };

    etcd.restart(Members::All, Disk::Empty).await?;
    for name in ["b", "c", "d"] {
        new.join(&applicant(name)).await?;
    }

    assert!(is_refusal(persist(async || old.swap(&[create(&config(0, 1, 1))]).await).await));
    assert!(is_refusal(connect(&etcd.endpoints()).join(&returning).await));
    let everything = next(&mut new.watch()).await;
    assert_eq!((everything.members.len(), everything.shards.len()), (3, 0));
    Ok(())
}

/// Raises the revision, as others who share the store do.
pub(crate) fn write_elsewhere(etcd: &Metadata) -> Result<()> {
    (0..20).try_for_each(|_| post(&etcd.endpoints()[0], "put", r#"{"key":"eA=="}"#).map(drop))
}

/// Makes an upload of `contents` the one version of a model.
async fn write_version(catalog: &Catalog, contents: &[u8], state: UploadState) -> Result<()> {
    let (model, version, manifest) = ("smol".parse()?, "1".parse()?, Blob::of(contents));
    let upload = Upload { id: UploadId(manifest.len), model, version, manifest, shards: 0, bytes: 0, state };
    let before = persist(async || catalog.model(&upload.model).await).await?;
    let versions = [(upload.version.clone(), upload.clone())].into();
    let after = Model { generation: before.generation + 1, versions, ..Model::default() };
    Ok(catalog.swap_model(&upload.model, &before, &after, &[], &[]).await.map(drop)?)
}

#[tokio::test]
async fn a_store_that_was_refused_once_is_refused_by_all_until_its_latest_state_is_back() -> Result<()> {
    let etcd = start_etcd(1).await?;
    let [witness, unaware] = [(); 2].map(|()| connect(&etcd.endpoints()));
    let join =
        async |applicant| persist(async || connect(&etcd.endpoints()).join(applicant).await).await.map(drop);
    witness.join(&applicant("a")).await?;
    unaware.join(&applicant("b")).await?;
    etcd.snapshot(Members::All).await?;
    witness.swap(&[create(&config(0, 1, 1))]).await?;
    let (returning, new) = (Applicant { remembered: witness.watermark(), ..applicant("a") }, applicant("c"));
    let (dir, latest) = (etcd.peer_url_and_dir(0)?.1, etcd.peer_url_and_dir(0)?.1.with_extension("latest"));
    etcd.kill(Members::All).await?;
    std::fs::rename(dir, &latest)?;
    etcd.restart(Members::All, Disk::Old).await?;
    assert!(is_refusal(join(&returning).await));

    write_elsewhere(&etcd)?;

    assert!(is_refusal(join(&returning).await) && is_refusal(join(&new).await));
    assert!(is_refusal(persist(async || unaware.swap(&[create(&config(0, 1, 2))]).await).await));
    etcd.kill(Members::All).await?;
    std::fs::remove_dir_all(dir)?;
    std::fs::rename(latest, dir)?;
    etcd.restart(Members::All, Disk::Same).await?;
    Ok(join(&returning).await?)
}

#[tokio::test]
async fn a_store_that_has_forgotten_a_version_is_refused_although_its_revision_has_caught_up() -> Result<()> {
    for (has_restarted, is_name_reused) in [(true, false), (true, true), (false, false)] {
        let (etcd, data_dir) = (start_etcd(1).await?, tempfile::tempdir()?);
        let holder = connect(&etcd.endpoints());
        holder.join(&applicant("a")).await?;
        write_version(&holder, b"first", UploadState::Open).await?;
        etcd.snapshot(Members::All).await?;
        write_version(&holder, b"first", UploadState::Saved).await?;
        holder.watermark().unwrap().save(data_dir.path())?;

        etcd.restart(Members::All, Disk::Old).await?;
        write_elsewhere(&etcd)?;
        if is_name_reused {
            for state in [UploadState::Open, UploadState::Saved] {
                write_version(&connect(&etcd.endpoints()), b"second", state).await?;
            }
        }

        if has_restarted {
            let returning = Applicant { remembered: Watermark::load(data_dir.path())?, ..applicant("a") };
            assert!(is_refusal(connect(&etcd.endpoints()).join(&returning).await));
        } else {
            assert!(is_refusal(persist(async || holder.model(&"smol".parse().unwrap()).await).await));
        }
    }
    Ok(())
}

#[tokio::test]
async fn what_a_node_acknowledges_or_acts_on_is_noted_on_its_disk_first() -> Result<()> {
    for write in ["drain", "rules", "token", "another's token"] {
        let (etcd, data_dir) = (start_etcd(1).await?, tempfile::tempdir()?);
        let [witness, other] = [(); 2].map(|()| connect(&etcd.endpoints()));
        let me = persist(async || witness.join(&applicant("a")).await).await?.member;
        let keeper = tokio::spawn(witness.clone().keep_watermark(data_dir.path().to_owned()));
        let mut updates = witness.watch();
        next(&mut updates).await;
        witness.flush_watermark().await;
        let seen = witness.watermark().unwrap().revision;

        let issue = [create(&config(0, 1, 1))];
        persist(async || match write {
            "drain" => witness.set_draining(&me.name, true, i64::MAX).await.map(drop),
            "rules" => {
                witness.change_rules(|rules| _ = rules.disabled.insert(me.name.clone())).await.map(drop)
            }
            "token" => witness.swap(&issue).await.map(drop),
            _ => other.swap(&issue).await.map(drop),
        })
        .await?;
        if write == "another's token" {
            next(&mut updates).await;
        }
        keeper.abort();

        assert!(Watermark::load(data_dir.path())?.unwrap().revision > seen, "{write}");
    }
    Ok(())
}

#[tokio::test]
async fn a_lagging_member_without_a_quorum_is_not_taken_for_a_store_that_went_backwards() -> Result<()> {
    // To a caller, what is left of another etcd is a member that is cut off and behind.
    let (etcd, lagging) = tokio::try_join!(start_etcd(1), start_etcd(3))?;
    tokio::try_join!(lagging.kill(Members::One(1)), lagging.kill(Members::One(2)))?;
    let catalog = connect(&[etcd.endpoints().remove(0), lagging.endpoints().remove(0)]);
    let holders = vec![persist(async || catalog.join(&applicant("a")).await).await?.member; 101];
    etcd.kill(Members::All).await?;

    let (name, model) = ("smol".parse()?, Model::default());
    let commit = catalog.swap_model(&name, &model, &model, &[], &holders);
    let outcome = tokio::time::timeout(Duration::from_secs(2), commit).await;

    assert!(!outcome.is_ok_and(is_refusal));
    Ok(())
}
