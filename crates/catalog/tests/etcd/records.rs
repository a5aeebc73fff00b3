//! What the records guarantee while etcd is well.

use futures::future::try_join_all;

use crate::*;

#[tokio::test]
async fn nodes_that_start_at_once_found_one_cluster() -> Result<()> {
    let etcd = start_etcd(1).await?;

    let joined = try_join_all((1..=20).map(async |number| {
        let applicant = Applicant { initial_hosts: number, ..applicant(&format!("node-{number}")) };
        let catalog = connect(&etcd.endpoints());
        persist(async || catalog.join(&applicant).await).await
    }))
    .await?;

    let founding = (joined[0].cluster, joined[0].initial_hosts);
    assert!(joined.iter().all(|joined| (joined.cluster, joined.initial_hosts) == founding));
    assert_eq!(next(&mut connect(&etcd.endpoints()).watch()).await.members.len(), 20);
    Ok(())
}

#[tokio::test]
async fn a_restarted_node_is_somebody_else_and_outlives_word_of_its_death() -> Result<()> {
    let etcd = start_etcd(1).await?;
    let catalog = connect(&etcd.endpoints());
    let first = catalog.join(&applicant("a")).await?.member;
    assert_eq!(catalog.set_draining(&first.name, true, i64::MAX).await?, Marked::Done);

    let second = catalog.join(&applicant("a")).await?.member;

    assert!(second.id.incarnation > first.id.incarnation && second.draining);
    assert!(!catalog.forget(&first).await?);
    let mut watch = catalog.watch();
    assert_eq!(next(&mut watch).await.members, std::slice::from_ref(&second));

    assert!(catalog.forget(&second).await?);
    assert_eq!(next(&mut watch).await.forgotten, [second.id.key]);
    assert_eq!(catalog.set_draining(&second.name, false, i64::MAX).await?, Marked::NoMember);
    assert!(catalog.join(&applicant("a")).await?.member.id.incarnation > second.id.incarnation);
    Ok(())
}

#[tokio::test]
async fn no_key_but_a_signature_is_left_by_a_nodes_lives_once_it_is_forgotten() -> Result<()> {
    let etcd = start_etcd(1).await?;
    let count = |from: &str, to: &str| -> Result<u32> {
        let range = format!(r#"{{"key": "{from}", "range_end": "{to}", "count_only": true}}"#);
        let answer = post(&etcd.endpoints()[0], "range", &range)?;
        Ok(answer.split(r#""count":""#).nth(1).and_then(|it| it.split('"').next()).unwrap_or("0").parse()?)
    };
    // The signatures are from `/tensorkeel/history/0` up to `/tensorkeel/history/g`.
    let signatures = || count("L3RlbnNvcmtlZWwvaGlzdG9yeS8w", "L3RlbnNvcmtlZWwvaGlzdG9yeS9n");
    // Two keys name the latest writers, however many there have been.
    let others = || anyhow::Ok(count("AA==", "AA==")? - signatures()? - 2);
    let (processes, mut lives) = ([(); 3].map(|()| connect(&etcd.endpoints())), Vec::new());
    for catalog in &processes {
        let life = catalog.join(&applicant("a")).await?.member;
        catalog.declare_intent(life.id, &[]).await?;
        lives.push(life);
    }
    assert_eq!(others()?, 3, "the cluster, the member and its intent");
    // Two of them may draw the same key.
    let signed = signatures()?;
    assert!((3..=4).contains(&signed), "{signed} signatures for the founding and three lives");

    processes[2].forget(&lives[2]).await?;

    assert_eq!((others()?, signatures()?), (1, signed));
    Ok(())
}

#[tokio::test]
async fn of_two_rival_swaps_one_is_issued_and_repeating_either_changes_nothing() -> Result<()> {
    let etcd = start_etcd(1).await?;
    let catalog = connect(&etcd.endpoints());
    let (old, other) = (config(0, 1, 1), config(9, 1, 1));
    catalog.swap(&[create(&old)]).await?;
    let split = Swap { old: Some(old.clone()), new: vec![config(0, 2, 2), config(5, 2, 2)] };
    let rival = Swap { old: Some(old.clone()), new: vec![config(0, 2, 3), config(7, 2, 3)] };

    let swaps = [split, rival, create(&other), create(&old)];

    let expected = [config(0, 2, 2), config(5, 2, 2), other];
    assert_eq!(catalog.swap(&swaps).await?, expected);
    assert_eq!(catalog.swap(&swaps).await?, expected);
    Ok(())
}

#[tokio::test]
async fn a_thousand_shards_change_hands_in_a_few_writes() -> Result<()> {
    let etcd = start_etcd(1).await?;
    let catalog = connect(&etcd.endpoints());
    catalog.join(&applicant("a")).await?;
    let revision = || catalog.watermark().unwrap().revision;
    let before = revision();
    let configs: Vec<_> = (0..1000).map(|shard| config(shard, 1, 1)).collect();

    assert_eq!(catalog.swap(&configs.iter().map(create).collect::<Vec<_>>()).await?, configs);

    let swapped = revision();
    assert!(swapped - before < 25);
    let shards: Vec<_> = configs.iter().map(|config| config.shard).collect();
    assert_eq!(catalog.declare_intent(node(2), &shards).await?, configs);
    assert!(revision() > swapped, "an intent is a real write");
    Ok(())
}

#[tokio::test]
async fn clusters_under_different_prefixes_do_not_meet() -> Result<()> {
    let etcd = start_etcd(1).await?;
    let [ours, theirs] =
        ["/tk", "/tk2"].map(|prefix| Catalog::connect(&etcd.endpoints(), prefix, None).unwrap());

    let (a, b) = (ours.join(&applicant("a")).await?, theirs.join(&applicant("b")).await?);

    assert_ne!(a.cluster, b.cluster);
    assert_eq!(next(&mut ours.watch()).await.members, [a.member]);
    Ok(())
}

#[tokio::test]
async fn a_change_of_the_rules_that_is_in_effect_already_voids_those_that_are_still_on_their_way()
-> Result<()> {
    let etcd = start_etcd(1).await?;
    let catalog = connect(&etcd.endpoints());
    catalog.join(&applicant("a")).await?;
    let revision = || catalog.watermark().unwrap().revision;
    let before = revision();

    let rules = catalog.change_rules(|_| {}).await?;

    assert_eq!((rules, revision()), (Default::default(), before + 1));
    Ok(())
}

#[tokio::test]
async fn a_late_undo_does_not_end_a_later_drain() -> Result<()> {
    let etcd = start_etcd(1).await?;
    let catalog = connect(&etcd.endpoints());
    let name = catalog.join(&applicant("host")).await?.member.name;
    // The second time, the later drain finds it draining already.
    for _ in 0..2 {
        let Marked::WrittenAt(seen) = catalog.set_draining(&name, false, 0).await? else {
            panic!("it has written without a revision");
        };
        assert_eq!(catalog.set_draining(&name, true, seen).await?, Marked::Done);

        catalog.set_draining(&name, false, seen).await?;

        assert!(catalog.member(&name).await?.unwrap().draining);
    }
    Ok(())
}
