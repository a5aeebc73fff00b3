//! Two real nodes in this process, with a session, a key and a model for inputs to refer to.

use std::path::PathBuf;
use std::time::Duration;
use std::{env, process, thread};

use tensorkeel_catalog::Watermark;
use tensorkeel_client::{Client, Source};
use tensorkeel_core::weights::{Blob, Manifest, Shard};
use tensorkeel_core::{
    BlockInfo, ChunkId, ChunkRef, ClusterId, Digest, Incarnation, Key, KeyId, Member, Name, Namespace,
    NodeId, NodeKey, Result, SessionId, Version,
};
use tensorkeel_node::Settings;
use tensorkeel_protocol::directory::{Message, ReplicaId};
use tensorkeel_protocol::disk::{Claim, FragmentId, Layout, RecordKey, Stored, stripe_of};
use tensorkeel_protocol::state::{Command, NewChain, RequestId, SessionOp};
use tensorkeel_transport::Channel;
use tokio::runtime::Runtime;

use crate::script::{Words, encode};

/// The peer that inputs come from.
pub(crate) const STRANGER: NodeId = NodeId { key: NodeKey(7), incarnation: Incarnation(1) };

const CONTENTS: &[u8] = b"data";

pub(crate) struct Cluster {
    /// The node that gets the inputs.
    pub(crate) victim: Member,
    pub(crate) id: ClusterId,
    pub(crate) socket: PathBuf,
    pub(crate) words: Words,
    pub(crate) lure: Lure,
    runtime: Runtime,
    client: Client,
}

/// The messages with which the stranger has the victim fetch from it: a session of its own, an errand to prefetch
/// that, and the description of its chunk, after which the victim opens a stream for the bytes.
pub(crate) type Lure = [Vec<u8>; 3];

impl Cluster {
    pub(crate) fn start() -> Self {
        let (socket, _) = (start_node("a"), start_node("b"));
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let (client, victim, words, lure) = loop {
            thread::sleep(Duration::from_millis(200));
            if let Ok(furnished) = runtime.block_on(furnish(&socket)) {
                break furnished;
            }
        };
        let id = Watermark::load(&scratch().join("a")).unwrap().expect("the node has joined").cluster;
        Self { victim, id, socket, words, lure, runtime, client }
    }

    /// Returns once the victim's control thread has had a turn.
    pub(crate) fn check_alive(&self) {
        self.runtime.block_on(self.client.status()).expect("the node answers");
    }
}

/// A folder for this process alone.
pub(crate) fn scratch() -> PathBuf {
    env::temp_dir().join(process::id().to_string())
}

fn start_node(name: &str) -> PathBuf {
    let (socket, text) = (scratch().join(format!("{name}.sock")), |text: &str| Some(text.to_owned()));
    let settings = Settings {
        name: text(name),
        host: text(name),
        listen: text("127.0.0.1:0"),
        socket: Some(socket.clone()),
        data_dir: Some(scratch().join(name)),
        memory: text("32MiB"),
        cache_disk: text("16MiB"),
        etcd_endpoints: Some(vec!["127.0.0.1:2379".into()]),
        etcd_prefix: Some(format!("/{}", process::id())),
        initial_hosts: text("2"),
        ..Settings::default()
    };
    thread::spawn(|| panic!("a node ended: {:?}", tensorkeel_node::run(settings.resolve().unwrap())));
    socket
}

async fn furnish(socket: &PathBuf) -> Result<(Client, Member, Words, Lure)> {
    let client = Client::connect(socket).await?.with_timeout(Duration::from_secs(50));
    let (namespace, key, cache) = (Namespace::new("n")?, Key::new(b"k")?, client.cache("n")?);
    let session = cache.open("s").await?;
    session.append(vec![(key.clone(), CONTENTS.into())]).await?;
    cache.put(vec![(key.clone(), CONTENTS.into())]).await?;
    client.publish("m", "v", Source::Buffers(vec![("w".into(), CONTENTS.into())])).await?;
    std::mem::forget(client.weights("m", "v").await?);

    let (map, upload) = (client.map().await?, client.locate("m", "v").await?.upload);
    let member = |name| map.members.iter().find(|member| member.name.as_str() == name).unwrap();
    let id = SessionId { name: session.name().clone(), namespace: namespace.clone() };
    let shard = map.shards.iter().find(|config| config.covers(id.slot())).unwrap();
    let owned = map.shards.iter().find(|config| config.owner == member("a").id).unwrap();
    let block =
        BlockInfo { key, len: CONTENTS.len() as u32, version: Version::of(&namespace, b"k", CONTENTS) };
    let unsaved = Manifest::new(vec![Shard { name: "w".parse()?, blob: Blob::of(b"new") }])?;
    // A block that only the stranger can supply, a hint that leads to it, and the answer to a fetch of it.
    let absent =
        [BlockInfo { key: Key::new(b"j")?, version: Version::of(&namespace, b"j", CONTENTS), ..block }];
    let (chunk, absent_key) = (ChunkRef::whole(&absent), KeyId::of(&namespace, b"j"));
    let hint = (Channel::Prefixes, [0u8, 0, 2], &namespace, vec![(absent_key, absent_key, 0u32)]);
    let named = |number: u32| SessionId {
        name: Name::new(&number.to_string()).unwrap(),
        namespace: namespace.clone(),
    };
    let foreign = (0..).map(named).find(|id| owned.covers(id.slot())).unwrap();
    let request = |number| (Channel::Directory, 0u8, ReplicaId::from(owned), RequestId(number), RequestId(0));
    let ask = |channel| (channel, 0u8, 0u64, Duration::from_secs(1));
    let command = Command::Session(foreign.clone(), SessionOp::Create(vec![chunk]));
    let create = Message::Request {
        replica: owned.into(),
        id: RequestId(1),
        oldest_open: RequestId(0),
        followed: 0,
        command,
    };
    let prefetch = (ask(Channel::Moves), 1u8, &foreign);
    let described = (Channel::Fetch, 1u8, vec![(chunk.id, &absent[..], 0u8, None::<()>)]);
    let lure = [encode((Channel::Directory, &create)), encode(prefetch), encode(&described)];

    let (head, epoch) = (KeyId::of(&namespace, b"k"), session.handle().epoch);
    let fragment = Layout::default().on_hosts(2).fragments().next().unwrap();
    let fragment = FragmentId { chunk: ChunkId::of([block.version]), fragment };
    let stored = Stored {
        id: fragment,
        stripe: stripe_of(member("a").id.key),
        bytes: CONTENTS.len() as u32,
        namespace: namespace.clone(),
        position: 0,
    };
    let claim = Claim::of(RecordKey::of(&id));
    let words = Words::new()
        .with((Channel::Directory, create))
        .with(prefetch)
        .with(described)
        .with(&foreign)
        .with(request(2))
        .with(request(3))
        .with(SessionId::chain(&namespace, head))
        .with(SessionOp::CreateChain(Box::new(NewChain { chunks: vec![chunk], ..NewChain::default() })))
        .with((Channel::Prefixes, 0u8, Some(0u64)))
        .with(ask(Channel::Manifests))
        .with(ask(Channel::Possession))
        .with(ask(Channel::Chains))
        .with(ask(Channel::Marks))
        .with(ask(Channel::SmallWrites))
        .with(ask(Channel::Orders))
        .with(ask(Channel::Moves))
        .with((Channel::Fragments, [0u8, 0, 1], fragment.chunk))
        .with(ChunkRef { stripe: Some(stored.stripe), ..chunk })
        .with(fragment)
        .with(claim)
        .with((&stored, claim))
        .with(hint)
        .with((Channel::Fetch, [1u8, 1], chunk.id))
        .with(chunk)
        .with(absent_key)
        .with(&absent[0])
        .with(CONTENTS)
        .with(member("a").id)
        .with(member("b").id)
        .with(STRANGER)
        .with(&id)
        .with(("t", "n"))
        .with(&namespace)
        .with("a")
        .with("b")
        .with(session.handle())
        .with(epoch)
        .with(&block)
        .with((vec![&block], 0u8, CONTENTS))
        .with(block.version)
        .with(ChunkId::of([block.version]))
        .with(ChunkRef::whole(std::slice::from_ref(&block)))
        .with(head)
        .with(shard)
        .with(ReplicaId::from(shard))
        .with(ReplicaId::from(owned))
        .with(("m", "v"))
        .with(upload.id)
        .with(upload.manifest)
        .with(Digest::of(&upload.manifest.hash.0))
        .with(Blob::of(CONTENTS))
        .with(Blob::of(CONTENTS).hash)
        .with(unsaved.encode())
        .with(Duration::from_millis(20));
    Ok((client, member("a").clone(), words, lure))
}
