//! Members that expire, and signatures that are pruned.

use std::collections::BTreeSet;

use tensorkeel_cluster::{Disk, Members};

use crate::regressions::is_refusal;
use crate::*;

/// A new process of each name.
async fn start(etcd: &Metadata, names: &str) -> Result<Vec<(Catalog, NodeId)>> {
    let mut nodes = Vec::new();
    for name in names.chars() {
        let catalog = connect(&etcd.endpoints());
        let joined = persist(async || catalog.join(&applicant(&name.to_string())).await).await?;
        nodes.push((catalog, joined.member.id));
    }
    Ok(nodes)
}

#[tokio::test]
async fn a_member_expires_unless_a_shard_names_it_and_can_then_take_none() -> Result<()> {
    let etcd = start_etcd(1).await?;
    let nodes = start(&etcd, "abcde").await?;
    let [(watcher, _), .., (owner, owner_id), (ward, ward_id)] = &nodes[..] else { unreachable!() };
    let first = ShardConfig { owner: *owner_id, ..config(0, 1, 1) };
    persist(async || owner.swap(&[create(&first)]).await).await?;

    let members = async || anyhow::Ok(persist(async || watcher.census().await).await?.unwrap().members);
    // A late repeat of an earlier write can spoil one attempt.
    for _ in 0..5 {
        persist(async || watcher.expire(&BTreeSet::from([*owner_id, *ward_id])).await).await?;
    }

    let left = BTreeSet::from_iter(members().await?.iter().map(|it| it.id));
    assert_eq!(left, nodes[..4].iter().map(|it| it.1).collect());
    let new = vec![ShardConfig { owner: *ward_id, ..config(0, 2, 2) }];
    let takeover = [Swap { old: Some(first.clone()), new }];
    assert_eq!(persist(async || ward.swap(&takeover).await).await?, [first]);
    Ok(())
}

#[tokio::test]
async fn a_pruned_signature_is_excused_and_a_lost_one_is_not() -> Result<()> {
    let etcd = start_etcd(1).await?;
    let nodes = start(&etcd, "abcdefgh").await?;
    let (away, pruner) = (&nodes[0].0, &nodes[7].0);
    let prune = async || persist(async || pruner.prune_signatures(pruner.revision(), 2).await).await;
    prune().await?;
    assert!(prune().await? < 5, "nothing was deleted");
    assert!(!persist(async || pruner.has_gone_backwards(away.watermark().as_ref()).await).await?);
    let (returned, returning) =
        (connect(&etcd.endpoints()), Applicant { remembered: away.watermark(), ..applicant("a") });
    persist(async || returned.join(&returning).await).await?;
    persist(async || nodes[1].0.census().await).await?;

    etcd.snapshot(Members::All).await?;
    let (witness, _) = start(&etcd, "w").await?.remove(0);
    etcd.restart_carelessly(Members::All, Disk::Old).await?;
    // They take the store past the witness's revision, and it is pruned again.
    let (later, _) = start(&etcd, "ijklmnop").await?.remove(7);
    persist(async || later.prune_signatures(returned.revision(), 2).await).await?;

    assert!(is_refusal(persist(async || witness.census().await).await));
    Ok(())
}

/// How many messages the store has sent on watches.
fn watch_messages(endpoint: &str) -> Result<u64> {
    let mut stream = std::net::TcpStream::connect(endpoint.trim_start_matches("http://"))?;
    stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n")?;
    let metrics = std::io::read_to_string(stream)?;
    let line = metrics.lines().find(|it| it.starts_with("grpc_server_msg_sent_total{grpc_method=\"Watch\""));
    Ok(line.and_then(|it| it.rsplit(' ').next()).expect("it counts them").parse()?)
}

#[tokio::test]
async fn a_fleets_bystander_hears_a_burst_of_changes_in_few_messages() -> Result<()> {
    const MEMBERS: usize = 600;
    let etcd = start_etcd(1).await?;
    let (writer, bystander) = (connect(&etcd.endpoints()), connect(&etcd.endpoints()));
    let join = async |numbers: std::ops::Range<usize>| {
        let join =
            async |number| persist(async || writer.join(&applicant(&format!("host-{number}"))).await).await;
        futures::stream::iter(numbers)
            .map(join)
            .buffer_unordered(32)
            .for_each(async |it| _ = it.unwrap())
            .await
    };
    join(0..MEMBERS).await;
    bystander.set_bystander(true);
    let mut watch = bystander.watch();
    let mut known = next(&mut watch).await.members.len();

    let began = std::time::Instant::now();
    let follow = async {
        while known < 2 * MEMBERS {
            known += next(&mut watch).await.members.len();
        }
    };
    tokio::join!(join(MEMBERS..2 * MEMBERS), follow);

    let messages = watch_messages(&etcd.endpoints()[0])?;
    println!("{messages} messages in {:?}", began.elapsed());
    assert!(messages < MEMBERS as u64 / 2, "{messages} messages");
    Ok(())
}
