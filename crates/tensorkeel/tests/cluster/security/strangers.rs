//! A stranger knows everything about the cluster, trusts its authority and speaks its protocols, but has no key.
//!
//! Each attack is also made with a node's key, which shows that nothing else is wrong with it.

use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::Duration;
use std::{fs, io};

use anyhow::{Context, Result};
use tensorkeel_catalog::{Applicant, Catalog, DEFAULT_PREFIX};
use tensorkeel_cluster::ClusterOptions;
use tensorkeel_core::weights::{Blob, PlacementGroupId, UploadId};
use tensorkeel_core::{ChunkId, ClusterId, Incarnation, Key, Member, Name, NodeId};
use tensorkeel_protocol::directory::Message;
use tensorkeel_transport::Urgency::Turn;
use tensorkeel_transport::{Channel, Listener, Payloads, Security, Service, Stream, Transport};
use tensorkeel_trust::{AUTHORITY_FILE, Authority, Credentials, Role};
use tokio::io::{copy_bidirectional, join};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc::unbounded_channel;
use tokio::task::{LocalSet, spawn_blocking};
use tokio_util::io::InspectReader;

use super::{certs, secure, text};
use crate::command::tensorkeel;
use crate::fixture::{BLOCK_BYTES, Fixture, blocks, eventually};

/// Makes in `dir` a node's credentials from another authority, which trust both that and the cluster's.
fn forge(cluster: &Fixture, dir: &Path) -> Result<Credentials> {
    Authority::open(dir)?.issue(Role::Node, Duration::from_secs(3600), dir)?;
    let authorities = [fs::read(dir.join(AUTHORITY_FILE))?, fs::read(certs(cluster, AUTHORITY_FILE))?];
    fs::write(dir.join(AUTHORITY_FILE), authorities.concat())?;
    Ok(Credentials::load(dir)?)
}

/// Learns the cluster's id as only an insider could.
async fn cluster_id(cluster: &Fixture) -> Result<ClusterId> {
    let (etcd, name) = (cluster.metadata(), Name::new("informer")?);
    let catalog = Catalog::connect(&etcd.endpoints(), DEFAULT_PREFIX, etcd.credentials()?.as_ref())?;
    let address = "127.0.0.1:1".to_owned();
    let joined = catalog
        .join(&Applicant {
            transient: false,
            saved_copies: 2,
            host: name.clone(),
            name,
            address,
            initial_hosts: 1,
            max_owners: 3,
            remembered: None,
            rack: None,
        })
        .await?;
    catalog.forget(&joined.member).await?;
    Ok(joined.cluster)
}

/// Runs `attack` without certificates, with forged ones and with a node's, and expects only the last to succeed.
async fn only_a_member_can(cluster: &Fixture, attack: impl AsyncFn(Transport) -> Result<bool>) -> Result<()> {
    let (id, dir) = (cluster_id(cluster).await?, tempfile::tempdir()?);
    let (forged, real) = (forge(cluster, dir.path())?, Credentials::load(&certs(cluster, "nodes/host-0"))?);
    for (credentials, succeeds) in [(None, false), (Some(forged), false), (Some(real), true)] {
        let security =
            credentials.map(|credentials| Security::new(&credentials, Payloads::Clear)).transpose()?;
        let (listener, name) = (Listener::bind("127.0.0.1:0")?.secured(security), Name::new("stranger")?);
        let address = listener.local_addr()?.to_string();
        let me = Member::new(name, Incarnation(1), address);
        let attempt = async {
            let transport = listener.start(&me, id, None)?;
            cluster.clients[0]
                .map()
                .await?
                .members
                .iter()
                .for_each(|member| transport.links.set_member(member));
            attack(transport).await
        };
        assert_eq!(LocalSet::new().run_until(attempt).await?, succeeds);
    }
    Ok(())
}

/// Whether `talk` gets what it wants from the first host.
async fn on_a_stream(
    cluster: &Fixture,
    transport: Transport,
    service: Service,
    talk: impl FnOnce(&mut Stream) -> io::Result<bool> + Send + 'static,
) -> Result<bool> {
    let members = cluster.clients[0].map().await?.members;
    let to = members.iter().find(|member| member.name.as_str() == "host-0").context("host-0 is a member")?.id;
    let streams = transport.streams;
    Ok(spawn_blocking(move || talk(&mut streams.connect(to, service)?)).await?.unwrap_or(false))
}

fn pull(stream: &mut Stream, chunk: ChunkId) -> io::Result<Vec<u8>> {
    stream.send(&(vec![chunk], Turn, None::<u64>, Vec::<()>::new()), Turn)?;
    let mut bytes = vec![0; stream.receive::<Vec<(u32, bool)>>(Turn)?[0].0 as usize];
    stream.read_exact(&mut bytes, Turn).map(|()| bytes)
}

#[tokio::test]
async fn a_stranger_cannot_read_a_block() -> Result<()> {
    let (cluster, written) = (Fixture::with(secure(1)).await?, blocks(0..1, BLOCK_BYTES));
    let chunk = ChunkId::of(cluster.caches[0].open("agent").await?.append(written.clone()).await?);

    only_a_member_can(&cluster, async |transport| {
        let secret = written[0].1.clone();
        let pull = move |stream: &mut Stream| pull(stream, chunk).map(|bytes| bytes == secret);
        on_a_stream(&cluster, transport, Service::Chunks, pull).await
    })
    .await
}

/// The member that fetches wants payloads in clear, so only the node's own setting can keep them off the wire.
#[tokio::test]
async fn a_stranger_on_the_path_reads_a_block_only_if_the_operator_has_turned_encryption_off() -> Result<()> {
    const SECRET: &[u8] = b"a private conversation's block. ";
    for (flag, is_read) in [(None, false), (Some("--encrypt-payloads=false"), true)] {
        let node_args = Vec::from_iter(flag.into_iter().chain(["--packing=never"]).map(String::from));
        let cluster = Fixture::with(ClusterOptions { node_args, ..secure(1) }).await?;
        let written = vec![(Key::new(b"key")?, SECRET.repeat(10_000).into())];
        let chunk = ChunkId::of(cluster.caches[0].open("agent").await?.append(written).await?);
        let (id, members) = (cluster_id(&cluster).await?, cluster.clients[0].map().await?.members);
        let mut node =
            members.into_iter().find(|it| it.name.as_str() == "host-0").context("it is a member")?;
        let security = Security::new(&Credentials::load(&certs(&cluster, "nodes/host-0"))?, Payloads::Clear)?;
        let listener = Listener::bind("127.0.0.1:0")?.secured(Some(security));
        let me = Member::new(Name::new("reader")?, Incarnation(1), listener.local_addr()?.to_string());
        let seen = tap(&mut node.address).await?;

        let fetch = async {
            let transport = listener.start(&me, id, None)?;
            transport.links.set_member(&node);
            let pull = move |stream: &mut Stream| pull(stream, chunk).map(|it| it.starts_with(SECRET));
            on_a_stream(&cluster, transport, Service::Chunks, pull).await
        };
        assert!(LocalSet::new().run_until(fetch).await?);

        let seen = seen.lock().expect("the tap does not panic");
        assert!(seen.len() >= 10_000 * SECRET.len());
        assert_eq!(seen.windows(SECRET.len()).any(|it| it == SECRET), is_read);
    }
    Ok(())
}

/// Replaces `address` by one that leads there, and keeps all that comes back.
async fn tap(address: &mut String) -> Result<Arc<Mutex<Vec<u8>>>> {
    let (listener, seen) = (TcpListener::bind("127.0.0.1:0").await?, Arc::new(Mutex::new(Vec::new())));
    let (target, kept) = (std::mem::replace(address, listener.local_addr()?.to_string()), seen.clone());
    tokio::spawn(async move {
        while let (Ok((caller, _)), Ok(callee)) = (listener.accept().await, TcpStream::connect(&target).await)
        {
            let ((from_callee, to_callee), kept) = (callee.into_split(), kept.clone());
            let keep = move |bytes: &[u8]| kept.lock().expect("the test has not failed").extend(bytes);
            let (mut caller, mut callee) = (caller, join(InspectReader::new(from_callee, keep), to_callee));
            tokio::spawn(async move { copy_bidirectional(&mut caller, &mut callee).await });
        }
    });
    Ok(seen)
}

#[tokio::test]
async fn a_stranger_cannot_seal_a_shard() -> Result<()> {
    let cluster = Fixture::with(secure(1)).await?;

    only_a_member_can(&cluster, async |Transport { links, .. }| {
        let (sealed, mut outcomes) = unbounded_channel();
        let refused = sealed.clone();
        links.on_down(move |_, _| _ = refused.send(false));
        links.subscribe(Channel::Directory, move |_, message| {
            if let Message::Sealed(..) = message {
                sealed.send(true).ok();
            }
        });
        let shard = cluster.clients[0].map().await?.shards.remove(0);
        let seal = Message::Seal { replica: (&shard).into(), owner_gone: true, has: None };
        links.send(shard.owner, Channel::Directory, &seal);
        Ok(tokio::time::timeout(Duration::from_secs(60), outcomes.recv()).await? == Some(true))
    })
    .await
}

#[tokio::test]
async fn a_stranger_cannot_publish_to_a_disk() -> Result<()> {
    let cluster = Fixture::with(secure(1)).await?;

    only_a_member_can(&cluster, async |transport| {
        let keep = |stream: &mut Stream| {
            const KEEP: u8 = 2;
            const WANT: u8 = 1;
            let (placement_group, blob) =
                (PlacementGroupId { upload: UploadId(1), index: 0 }, Blob::of(b"poison"));
            let (sources, supplied, unproven) = (Vec::<NodeId>::new(), vec![blob], Vec::<()>::new());
            stream.send(
                &(KEEP, placement_group, vec![blob], sources, supplied, unproven, false, false),
                Turn,
            )?;
            loop {
                let mut header = [0; 4];
                stream.read_exact(&mut header, Turn)?;
                let mut report = vec![0; u32::from_le_bytes(header) as usize];
                stream.read_exact(&mut report, Turn)?;
                if report[0] >= WANT {
                    return Ok(report[0] == WANT);
                }
            }
        };
        on_a_stream(&cluster, transport, Service::Saves, keep).await
    })
    .await
}

/// Members, shard records and versions of models all become real only in etcd.
#[tokio::test]
async fn a_stranger_can_neither_join_nor_reach_the_catalog() -> Result<()> {
    let (cluster, dir) = (Fixture::with(secure(1)).await?, tempfile::tempdir()?);
    let (endpoint, forged) = (cluster.metadata().endpoints().remove(0), forge(&cluster, dir.path())?);
    let plain_endpoint = endpoint.replace("https", "http");
    for (endpoint, credentials) in [(&plain_endpoint, None), (&endpoint, Some(&forged))] {
        assert!(
            Catalog::connect(std::slice::from_ref(endpoint), DEFAULT_PREFIX, credentials)?
                .models()
                .await
                .is_err()
        );
    }

    let (log, socket) = (dir.path().join("log"), dir.path().join("node.sock"));
    let join = |certs: &Path| {
        let mut node = tensorkeel(&["node", "--name=stranger", "--listen=127.0.0.1:0", "--memory=1MiB"]);
        node.args(["--data-dir", text(dir.path()), "--socket", text(&socket), "--certs", text(certs)]);
        node.args(["--etcd-endpoints", &endpoint]).stderr(fs::File::create(&log)?).spawn()
    };
    let members = async || anyhow::Ok(cluster.clients[0].map().await?.members.len());
    let mut stranger = join(dir.path())?;
    let is_refused = async || Ok(fs::read_to_string(&log)?.contains("waiting for the metadata store"));
    eventually("the stranger is refused", is_refused).await?;
    assert_eq!(members().await?, 1);
    stranger.kill().await?;

    let _member = join(&certs(&cluster, "nodes/host-0"))?;
    eventually("a member has joined", async || Ok(members().await? == 2)).await
}
