//! Answers that look like those of a store that went backwards, and requests that are sent twice.

use std::sync::{Arc, Mutex};

use tensorkeel_catalog::Watermark;
use tensorkeel_cluster::{Disk, Members};
use tensorkeel_core::weights::Model;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use crate::regressions::{is_refusal, write_elsewhere};
use crate::*;

/// The start of a delete of `/tensorkeel/`, which is the empty write.
const EMPTY_WRITE: &[u8] = b"\x1a\x0e\x0a\x0c/tensorkeel/";

/// Two endpoints that lead to `first` until a request holds `words`. That one is lost, and they then lead to `then`.
async fn switch(first: &Metadata, words: &'static [u8], then: Option<&Metadata>) -> Result<Vec<String>> {
    let address = |etcd: &Metadata| etcd.endpoints()[0].trim_start_matches("http://").to_owned();
    let (upstream, then) = (Arc::new(Mutex::new(address(first))), then.map(address).unwrap_or_default());
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let endpoints = vec![listener.local_addr()?.to_string(); 2];
    let relay = move |mut caller: TcpStream| {
        let (upstream, then) = (upstream.clone(), then.clone());
        async move {
            let address = upstream.lock().unwrap().clone();
            let mut callee = TcpStream::connect(&address).await?;
            let (mut request, mut answer) = (vec![0; 1 << 16], vec![0; 1 << 16]);
            loop {
                tokio::select! {
                    len = caller.read(&mut request) => {
                        let request = &request[..len?];
                        if request.windows(words.len()).any(|it| it == words) {
                            upstream.lock().unwrap().clone_from(&then);
                        }
                        anyhow::ensure!(!request.is_empty() && *upstream.lock().unwrap() == address);
                        callee.write_all(request).await?;
                    }
                    len = callee.read(&mut answer) => match len? {
                        0 => return Ok(()),
                        len => caller.write_all(&answer[..len]).await?,
                    }
                }
            }
        }
    };
    tokio::spawn(async move {
        while let Ok((caller, _)) = listener.accept().await {
            tokio::spawn(relay(caller));
        }
    });
    Ok(endpoints)
}

/// A store, another that holds an earlier state of it, and a node that has seen the later one.
async fn two_states() -> Result<(Metadata, Metadata, Applicant)> {
    let (latest, earlier) = tokio::try_join!(start_etcd(1), start_etcd(1))?;
    let witness = connect(&latest.endpoints());
    write_elsewhere(&latest)?;
    persist(async || witness.join(&applicant("a")).await).await?;
    let key = r#"{"key":"L3RlbnNvcmtlZWwvY2x1c3Rlcg==""#;
    let found = post(&latest.endpoints()[0], "range", &format!("{key}}}"))?;
    let founding = found.split(r#""value":""#).nth(1).and_then(|rest| rest.split('"').next()).unwrap();
    post(&earlier.endpoints()[0], "put", &format!(r#"{key},"value":"{founding}"}}"#))?;
    Ok((latest, earlier, Applicant { remembered: witness.watermark(), ..applicant("a") }))
}

#[tokio::test]
async fn a_stale_read_is_no_reason_to_refuse_unless_a_write_confirms_it() -> Result<()> {
    let (latest, stale, returning) = two_states().await?;

    for then in [None, Some(&latest)] {
        let catalog = connect(&switch(&stale, EMPTY_WRITE, then).await?);
        let outcome = catalog.join(&returning).await;

        assert!(matches!(outcome, Err(CatalogError::Unavailable(_))), "{outcome:?}");
        let remembered = catalog.watermark().or(returning.remembered.clone());
        let next_life = Applicant { remembered, ..applicant("a") };
        persist(async || connect(&latest.endpoints()).join(&next_life).await).await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_refusal_that_could_not_be_written_is_kept_on_disk_until_it_is() -> Result<()> {
    let ((_latest, old, returning), data_dir) = (two_states().await?, tempfile::tempdir()?);
    let live = async |endpoints: Vec<String>| {
        let (catalog, remembered) = (connect(&endpoints), Watermark::load(data_dir.path())?);
        let applicant = Applicant { remembered, ..applicant("a") };
        assert!(is_refusal(persist(async || catalog.join(&applicant).await).await));
        catalog.save_watermark(data_dir.path()).await;
        anyhow::Ok(Watermark::load(data_dir.path())?.unwrap().has_refused)
    };
    returning.remembered.unwrap().save(data_dir.path())?;
    assert!(live(switch(&old, b"it is at revision", None).await?).await?);

    (0..3).try_for_each(|_| write_elsewhere(&old))?;

    assert!(!live(old.endpoints()).await?);
    assert!(is_refusal(persist(async || connect(&old.endpoints()).join(&applicant("b")).await).await));
    Ok(())
}

#[tokio::test]
async fn a_refusal_that_could_not_be_written_does_not_spoil_the_latest_state() -> Result<()> {
    let (latest, old, mut returning) = two_states().await?;
    let mut live = async |endpoints: Vec<String>| {
        let catalog = connect(&endpoints);
        assert!(is_refusal(persist(async || catalog.join(&returning).await).await));
        returning.remembered = catalog.watermark();
    };
    live(switch(&old, b"it is at revision", None).await?).await;
    // The old state overtakes the latest.
    (0..3).try_for_each(|_| write_elsewhere(&old))?;
    persist(async || connect(&old.endpoints()).join(&applicant("b")).await).await?;
    live(old.endpoints()).await;

    persist(async || connect(&latest.endpoints()).join(&returning).await).await?;

    persist(async || connect(&latest.endpoints()).join(&applicant("c")).await).await?;
    Ok(())
}

/// Has a node issue a token that the store then forgets, and lets the revision catch up.
async fn lose_a_token(etcd: &Metadata) -> Result<(Catalog, Catalog)> {
    let [issuer, watcher] = [(); 2].map(|()| connect(&etcd.endpoints()));
    persist(async || issuer.join(&applicant("a")).await).await?;
    persist(async || watcher.join(&applicant("b")).await).await?;
    issuer.swap(&[create(&config(0, 1, 1))]).await?;
    etcd.snapshot(Members::All).await?;
    let mut updates = watcher.watch();
    next(&mut updates).await;
    issuer.swap(&[Swap { old: Some(config(0, 1, 1)), new: vec![config(0, 2, 1)] }]).await?;
    next(&mut updates).await;
    drop(updates);
    etcd.restart(Members::All, Disk::Old).await?;
    write_elsewhere(etcd)?;
    Ok((issuer, watcher))
}

#[tokio::test]
async fn a_store_that_has_forgotten_a_token_is_refused_although_its_revision_has_caught_up() -> Result<()> {
    for has_restarted in [false, true] {
        let (etcd, data_dir) = (start_etcd(1).await?, tempfile::tempdir()?);
        let (issuer, watcher) = lose_a_token(&etcd).await?;
        watcher.watermark().unwrap().save(data_dir.path())?;
        let returning = Applicant { remembered: Watermark::load(data_dir.path())?, ..applicant("b") };
        let doctor = connect(&etcd.endpoints());
        assert!(persist(async || doctor.has_gone_backwards(returning.remembered.as_ref()).await).await?);

        if has_restarted {
            assert!(is_refusal(persist(async || connect(&etcd.endpoints()).join(&returning).await).await));
        } else {
            assert!(is_refusal(persist(async || issuer.declare_intent(node(1), &[]).await).await));
        }
    }
    Ok(())
}

#[tokio::test]
async fn a_store_is_refused_although_it_has_issued_a_forgotten_token_again() -> Result<()> {
    for witness in ["issuer", "watcher", "restarted watcher"] {
        let (etcd, data_dir) = (start_etcd(1).await?, tempfile::tempdir()?);
        let (issuer, watcher) = lose_a_token(&etcd).await?;
        watcher.watermark().unwrap().save(data_dir.path())?;
        let returning = Applicant { remembered: Watermark::load(data_dir.path())?, ..applicant("b") };
        let rival = connect(&etcd.endpoints());
        let again = [Swap { old: Some(config(0, 1, 1)), new: vec![config(0, 2, 2)] }];
        persist(async || rival.swap(&again).await).await?;
        assert!(persist(async || rival.has_gone_backwards(returning.remembered.as_ref()).await).await?);

        let outcome = persist(async || match witness {
            "issuer" => issuer.declare_intent(node(1), &[]).await.map(drop),
            "watcher" => watcher.declare_intent(node(2), &[]).await.map(drop),
            _ => connect(&etcd.endpoints()).join(&returning).await.map(drop),
        });

        assert!(is_refusal(outcome.await), "the store was accepted by the {witness}");
    }
    Ok(())
}

#[tokio::test]
async fn a_node_that_could_not_write_its_refusal_accepts_the_latest_state_although_a_host_was_forgotten()
-> Result<()> {
    let (latest, old, returning) = two_states().await?;
    let (witness, operator) = (connect(&latest.endpoints()), connect(&latest.endpoints()));
    persist(async || witness.join(&returning).await).await?;
    let dead = persist(async || connect(&latest.endpoints()).join(&applicant("b")).await).await?.member;
    persist(async || witness.member(&dead.name).await).await?;
    persist(async || operator.forget(&dead).await).await?;
    let returning = Applicant { remembered: witness.watermark(), ..returning };
    let refuser = connect(&switch(&old, b"it is at revision", None).await?);
    assert!(is_refusal(persist(async || refuser.join(&returning).await).await));
    let returning = Applicant { remembered: refuser.watermark(), ..returning };

    let next_life = connect(&latest.endpoints());
    assert!(!persist(async || next_life.has_gone_backwards(returning.remembered.as_ref()).await).await?);
    persist(async || next_life.join(&returning).await).await?;

    assert!(!next_life.watermark().unwrap().has_refused);
    Ok(())
}

#[tokio::test]
async fn the_revision_of_a_refused_store_is_not_held_against_the_latest_state() -> Result<()> {
    let (latest, old, returning) = two_states().await?;
    (0..3).try_for_each(|_| write_elsewhere(&old))?;
    let running = connect(&switch(&latest, b"/intent/", Some(&old)).await?);
    persist(async || running.join(&returning).await).await?;
    persist(async || running.swap(&[create(&config(0, 1, 1))]).await).await?;
    assert!(is_refusal(persist(async || running.declare_intent(node(1), &[]).await).await));

    let returning = Applicant { remembered: running.watermark(), ..returning };
    persist(async || connect(&latest.endpoints()).join(&returning).await).await?;
    Ok(())
}

#[tokio::test]
async fn the_repeat_of_a_move_of_an_alias_tells_whether_the_first_has_landed() -> Result<()> {
    let etcd = start_etcd(1).await?;
    let (catalog, name) = (connect(&etcd.endpoints()), "smol".parse()?);
    let at = |generation, target: &str| {
        let aliases = [("latest".parse().unwrap(), target.parse().unwrap())].into();
        Model { generation, aliases, ..Model::default() }
    };
    let swap = async |before: &Model, after: &Model| catalog.swap_model(&name, before, after, &[], &[]).await;
    swap(&Model::default(), &at(1, "a")).await?;
    swap(&at(1, "a"), &at(2, "b")).await?;
    swap(&at(2, "b"), &at(3, "a")).await?;

    // Given the latest record, its caller would move the alias a second time.
    assert_eq!(swap(&at(1, "a"), &at(2, "b")).await?, at(2, "b"));
    assert_eq!(swap(&at(1, "a"), &at(2, "c")).await?, at(3, "a"));
    for generation in 3..70 {
        swap(
            &at(generation, ["b", "a"][generation as usize % 2]),
            &at(generation + 1, ["a", "b"][generation as usize % 2]),
        )
        .await?;
    }
    assert!(matches!(swap(&at(1, "a"), &at(2, "b")).await, Err(CatalogError::Unavailable(_))));
    Ok(())
}

#[tokio::test]
async fn a_change_of_the_rules_is_not_made_again_when_its_answer_is_lost() -> Result<()> {
    let etcd = start_etcd(1).await?;
    let (listener, other) = (TcpListener::bind("127.0.0.1:0").await?, connect(&etcd.endpoints()));
    let catalog = connect(&vec![listener.local_addr()?.to_string(); 2]);
    let (address, policy) =
        (etcd.endpoints()[0].trim_start_matches("http://").to_owned(), Name::new("marker")?);
    // Every answer that names the policy is lost, until another caller has undone the change.
    let (undone, is_undone) = tokio::sync::watch::channel(false);
    let (landed, mut has_landed) = tokio::sync::watch::channel(false);
    tokio::spawn(async move {
        while let Ok((caller, _)) = listener.accept().await {
            let (address, mut is_undone, landed) = (address.clone(), is_undone.clone(), landed.clone());
            tokio::spawn(async move {
                let (mut requests, mut to_caller) = caller.into_split();
                let (mut answers, mut to_callee) = TcpStream::connect(address).await?.into_split();
                tokio::spawn(async move { tokio::io::copy(&mut requests, &mut to_callee).await });
                let mut answer = vec![0; 1 << 16];
                while let len @ 1.. = answers.read(&mut answer).await? {
                    if answer[..len].windows(6).any(|it| it == b"marker") && !*is_undone.borrow() {
                        landed.send_replace(true);
                        is_undone.wait_for(|&it| it).await?;
                        break;
                    }
                    to_caller.write_all(&answer[..len]).await?;
                }
                anyhow::Ok(())
            });
        }
    });

    let undo = async {
        has_landed.wait_for(|&it| it).await?;
        persist(async || other.change_rules(|rules| rules.disabled.clear()).await).await?;
        anyhow::Ok(undone.send_replace(true))
    };
    let change = catalog.change_rules(|rules| _ = rules.disabled.insert(policy.clone()));
    let (_, undo) = tokio::time::timeout(TIMEOUT, async { tokio::join!(change, undo) }).await?;

    undo?;
    assert!(other.change_rules(|_| {}).await?.disabled.is_empty());
    Ok(())
}
