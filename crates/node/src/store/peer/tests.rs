//! Fetches between nodes that share a process, over real sockets.

mod chains;
mod packed;

use std::time::Duration;

use futures::future::join_all;
use tensorkeel_core::engine::Partition;
use tensorkeel_core::{BlockInfo, ClusterId, Incarnation, Key, Member, Name, SessionId, Version};
use tensorkeel_memory::Arena;
use tensorkeel_protocol::residency::Class;
use tensorkeel_transport::{Listener, Rdma, Urgency};
use tokio::task::LocalSet;
use tokio::time::timeout;

use super::*;
use crate::store::Cached;

/// Chunks of these blocks come with their descriptions, or else on streams.
const SMALL: &[usize] = &[64, 1, 3000];
const LARGE: &[usize] = &[700_001, 1, 5000, 300_000];

struct Node {
    member: Member,
    transport: Transport,
    store: Arena,
    held: Vec<Chunk>,
}

impl Node {
    fn start(name: &str, link_bytes_per_s: Option<u64>) -> Self {
        let store = Arena::new(32 << 20).unwrap();
        // The variable runs these tests over verbs. Unset because that needs a device; `make test-rdma` sets
        // it in guests. Their devices are emulated, so no gain was measured: journal/rdma.md.
        let rdma = std::env::var_os("TENSORKEEL_TEST_RDMA").map(|_| Rdma::open(&[]).unwrap());
        // SAFETY: the arena is new, and its clone keeps it mapped.
        rdma.iter().for_each(|rdma| unsafe { rdma.register(store.addresses(), store.clone()) }.unwrap());
        let listener = Listener::bind("127.0.0.1:0").unwrap().rdma(rdma);
        let (name, address) = (Name::new(name).unwrap(), listener.local_addr().unwrap().to_string());
        let member = Member::new(name, Incarnation(1), address);
        let transport = listener.start(&member, ClusterId(1), link_bytes_per_s).unwrap();
        Self { member, transport, store, held: Vec::new() }
    }

    /// A node that serves `chunks`.
    fn source(name: &str, chunks: &[Sample]) -> Self {
        let node = Self::start(name, None).holding(chunks);
        node.fetcher(&[]);
        node
    }

    fn holding(mut self, chunks: &[Sample]) -> Self {
        for Sample { blocks, data } in chunks {
            let mut draft = self.store.reserve(&blocks.iter().map(|it| it.len).collect::<Vec<_>>()).unwrap();
            draft.blocks_mut().zip(data).for_each(|(place, data)| place.copy_from_slice(data));
            self.held.push(draft.seal(&namespace(), blocks).unwrap());
        }
        self
    }

    fn fetcher(&self, peers: &[&Node]) -> Rc<Fetcher> {
        peers.iter().for_each(|peer| self.transport.links.set_member(&peer.member));
        Fetcher::new(&self.transport, Memory::new(self.store.clone(), Memory::RELEASE_WAIT), 8)
    }

    fn fall_silent_to(&self, peer: &Node) {
        let mute_to = vec![peer.member.id.key];
        self.transport.links.set_partition(Partition { mute_to, ..Partition::default() });
    }

    fn sent_bytes(&self) -> u64 {
        self.transport.links.sent_bytes()
    }
}

#[derive(Clone)]
struct Sample {
    blocks: Vec<BlockInfo>,
    data: Vec<Vec<u8>>,
}

fn samples(count: u8, lens: &[usize]) -> Vec<Sample> {
    let block = |chunk: u8, (index, &len): (usize, &usize)| {
        let (key, data) =
            ([chunk, index as u8], (0..len).map(|i| (i % 251) as u8 ^ chunk).collect::<Vec<_>>());
        let version = Version::of(&namespace(), &key, &data);
        (BlockInfo { key: Key::new(&key).unwrap(), len: len as u32, version }, data)
    };
    let sample = |chunk| {
        let (blocks, data) = lens.iter().enumerate().map(|len| block(chunk, len)).unzip();
        Sample { blocks, data }
    };
    (0..count).map(sample).collect()
}

fn namespace() -> Namespace {
    Namespace::new("model").unwrap()
}

fn begin(fetcher: &Fetcher, chunks: &[Sample], sources: &[&Node], purpose: Purpose) -> Vec<Arrival> {
    let sources: SmallVec<_> = sources.iter().map(|node| node.member.id).collect();
    let want = |chunk: &Sample| Want { chunk: ChunkRef::whole(&chunk.blocks), sources: sources.clone() };
    fetcher.fetch(&namespace(), chunks.iter().map(want).collect(), purpose)
}

/// Waits for `arrivals`, and checks every byte of those that succeed.
async fn finish(arrivals: Vec<Arrival>, chunks: &[Sample]) -> Vec<Result<(), FetchError>> {
    let check = |(result, sample): (Result<Chunk, _>, &Sample)| {
        result.map(|chunk| {
            assert_eq!(chunk.infos(), sample.blocks);
            assert!((0..chunk.len()).all(|block| chunk.data(block) == sample.data[block]));
        })
    };
    join_all(arrivals).await.into_iter().zip(chunks).map(check).collect()
}

async fn fetch(fetcher: &Fetcher, chunks: &[Sample], sources: &[&Node]) -> Result<(), FetchError> {
    finish(begin(fetcher, chunks, sources, Purpose::Turn), chunks).await.into_iter().collect()
}

fn on_control_thread(story: impl Future<Output = ()>) {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let story = async { timeout(Duration::from_secs(60), story).await.expect("the story hung") };
    LocalSet::new().block_on(&runtime, story);
}

#[test]
fn each_chunk_comes_from_whoever_has_it() {
    for lens in [SMALL, LARGE] {
        on_control_thread(async {
            let chunks = samples(9, lens);
            let (a, b) = (Node::source("a", &chunks[..5]), Node::source("b", &chunks[3..8]));
            let here = Node::start("here", None);
            let arrivals = begin(&here.fetcher(&[&a, &b]), &chunks, &[&here, &a, &b], Purpose::Turn);
            let results = finish(arrivals, &chunks).await;
            assert_eq!(results[..8], [Ok(()); 8]);
            assert_eq!(results[8], Err(FetchError::Missing));
        });
    }
}

#[test]
fn numbers_cross_a_slow_link_packed_between_chunks_that_do_not() {
    on_control_thread(async {
        let mut chunks = samples(8, &[270_001, 1, 30_000]);
        for Sample { blocks, data } in chunks.iter_mut().step_by(2) {
            for (block, data) in blocks.iter_mut().zip(data) {
                data.iter_mut().skip(1).step_by(2).for_each(|byte| *byte = *byte & 0x81 | 0x3c);
                block.version = Version::of(&namespace(), block.key.as_bytes(), data);
            }
        }
        let source = Node::start("source", Some(500_000_000)).holding(&chunks);
        source.fetcher(&[]);
        let here = Node::start("here", None);

        assert_eq!(fetch(&here.fetcher(&[&source]), &chunks, &[&source]).await, Ok(()));

        // The source counts a write when that returns, which may be after the bytes have arrived.
        while source.sent_bytes() < 1_987_500 {
            sleep(TICK).await;
        }
        // Each of four has saved a third of its 300 kB.
        assert!((1_987_500..2_002_500).contains(&source.sent_bytes()), "{}", source.sent_bytes());
    });
}

#[test]
fn fetches_of_the_same_chunks_share_them() {
    on_control_thread(async {
        let chunks = samples(8, LARGE);
        let bytes = 8 * LARGE.iter().sum::<usize>() as u64;
        let (source, here) = (Node::source("source", &chunks), Node::start("here", None));
        let fetcher = here.fetcher(&[&source]);
        let first = begin(&fetcher, &chunks, &[&source], Purpose::Background);
        assert_eq!(fetch(&fetcher, &chunks, &[&source]).await, Ok(()));
        assert!(first.iter().all(|arrival| matches!(arrival.peek(), Some(Ok(_)))));
        assert!(
            begin(&fetcher, &chunks, &[], Purpose::Turn).iter().all(|it| matches!(it.peek(), Some(Ok(_))))
        );
        assert_eq!(fetcher.fetched_bytes(), bytes);
        assert!(source.sent_bytes() < bytes + 10_000);
    });
}

#[test]
fn chunks_that_are_on_their_way_together_stay_within_a_quota() {
    on_control_thread(async {
        let (chunks, chunk_bytes) = (samples(8, LARGE), LARGE.iter().sum::<usize>() as u64);
        let (source, here) = (Node::source("source", &chunks), Node::start("here", None));
        let fetcher = here.fetcher(&[&source]);
        fetcher.memory.set_quotas(&[(namespace(), chunk_bytes)].into());

        let arrived = join_all(begin(&fetcher, &chunks, &[&source], Purpose::Turn)).await;

        assert_eq!(here.store.bytes_in(&namespace()), chunk_bytes);
        drop(arrived);
        assert_eq!(fetch(&fetcher, &chunks[7..], &[&source]).await, Ok(()), "nothing stays set aside");
    });
}

#[test]
fn corrupt_bytes_or_keys_are_a_miss_unless_another_source_is_sound() {
    let flip_a_bit = |chunk: &mut Sample| chunk.data[2][7] ^= 1;
    let change_a_key = |chunk: &mut Sample| chunk.blocks[0].key = Key::new(b"other").unwrap();
    for (lens, spoil) in [SMALL, LARGE].into_iter().flat_map(|it| [flip_a_bit, change_a_key].map(|f| (it, f)))
    {
        on_control_thread(async {
            let chunks = samples(6, lens);
            let mut spoilt = chunks.clone();
            spoilt.iter_mut().for_each(spoil);
            let (bad, good) = (Node::source("bad", &spoilt), Node::source("good", &chunks));
            let here = Node::start("here", None);
            let fetcher = here.fetcher(&[&bad, &good]);
            let results = finish(begin(&fetcher, &chunks, &[&bad], Purpose::Turn), &chunks).await;
            assert_eq!(results, [Err(FetchError::Missing); 6]);
            assert_eq!(here.store.usage().used_bytes, 0);
            assert_eq!(fetch(&fetcher, &chunks, &[&bad, &good]).await, Ok(()));
        });
    }
}

#[test]
fn an_intact_chunk_under_another_chunk_s_id_is_a_miss() {
    on_control_thread(async {
        let chunks = samples(2, SMALL);
        let (liar, here) = (Node::start("liar", None).holding(&chunks[1..]), Node::start("here", None));
        let (links, store, held) = (liar.transport.links.clone(), liar.store.clone(), liar.held[0].id());
        liar.transport.links.subscribe(Channel::Fetch, move |from, message| {
            let Message::Describe { chunks, .. } = message else { return };
            let lie = Description {
                chunk: chunks[0],
                ..serve::describe(&store, &[held], true).flatten().next().unwrap()
            };
            links.send(from, Channel::Fetch, &Message::Described(vec![lie]));
        });
        assert_eq!(fetch(&here.fetcher(&[&liar]), &chunks[..1], &[&liar]).await, Err(FetchError::Missing));
    });
}

#[test]
fn a_dead_source_is_a_miss_without_a_tick() {
    on_control_thread(async {
        let (mut dead, here) = (Node::start("dead", None), Node::start("here", None));
        dead.member.address = "127.0.0.1:1".into();
        let fetcher = here.fetcher(&[&dead]);
        fetcher.ticking.set(true);
        assert_eq!(fetch(&fetcher, &samples(2, LARGE), &[&dead]).await, Err(FetchError::Missing));
    });
}

#[test]
fn a_silent_source_is_passed_over_then_given_up_then_forgiven() {
    for lens in [SMALL, LARGE] {
        on_control_thread(async {
            let chunks = samples(3, lens);
            let (silent, other) = (Node::source("silent", &chunks), Node::source("other", &chunks));
            let here = Node::start("here", None);
            let fetcher = here.fetcher(&[&silent, &other]);
            silent.fall_silent_to(&here);
            assert_eq!(fetch(&fetcher, &chunks, &[&silent, &other]).await, Ok(()));
            assert_eq!(fetch(&fetcher, &chunks, &[&silent]).await, Err(FetchError::Missing));

            let (reset, mut resets) = tokio::sync::mpsc::unbounded_channel();
            here.transport.links.on_down(move |_, _| reset.send(()).unwrap_or(()));
            silent.transport.links.set_partition(Partition::default());
            resets.recv().await;
            assert_eq!(fetch(&fetcher, &chunks, &[&silent]).await, Ok(()));
        });
    }
}

#[test]
fn a_source_that_stops_in_mid_transfer_is_replaced() {
    on_control_thread(async {
        let chunks = samples(2, LARGE);
        let stopping = Node::start("stopping", Some(2_000_000)).holding(&chunks);
        stopping.fetcher(&[]);
        let (other, here) = (Node::source("other", &chunks), Node::start("here", None));
        let fetcher = here.fetcher(&[&stopping, &other]);
        let arrivals = begin(&fetcher, &chunks, &[&stopping], Purpose::Turn);
        while stopping.sent_bytes() < 50_000 {
            sleep(TICK).await;
        }
        stopping.fall_silent_to(&here);
        begin(&fetcher, &chunks, &[&other], Purpose::Turn);
        assert_eq!(finish(arrivals, &chunks).await, [Ok(()); 2]);
    });
}

#[test]
fn a_source_that_answers_pings_may_take_its_time() {
    on_control_thread(async {
        let chunks = samples(1, LARGE);
        let (slow, here) = (Node::start("slow", None).holding(&chunks), Node::start("here", None));
        let (links, store) = (slow.transport.links.clone(), slow.store.clone());
        let (pinged, pings) = std::sync::mpsc::channel();
        slow.transport.links.subscribe(Channel::Fetch, move |from, message| {
            let answer = match message {
                Message::Describe { chunks, .. } => {
                    Message::Described(serve::describe(&store, &chunks, false).flatten().collect())
                }
                _ => pinged.send(()).map_or(Message::Pong, |()| Message::Pong),
            };
            links.send(from, Channel::Fetch, &answer);
        });
        // Each ping takes two ticks, so this stays without a byte for longer than a silent source may.
        let (store, pings) = (slow.store.clone(), std::sync::Mutex::new(pings));
        slow.transport.streams.serve(Service::Chunks, move |from, stream| {
            pings.lock().unwrap().iter().nth(30);
            serve::send_chunks(&store, &Offers::default(), &Default::default(), from, stream)
        });
        assert_eq!(fetch(&here.fetcher(&[&slow]), &chunks, &[&slow]).await, Ok(()));
    });
}

#[test]
fn a_reader_that_outlasts_its_source_s_timeout_still_reads_what_was_sent() {
    // The first fits the sockets' buffers, so that only its receipt is late. The second stalls a write.
    for (count, len) in [(1, 70_000), (7, 4 << 20)] {
        on_control_thread(async {
            let chunks = samples(count, &[len]);
            let (mut source, here) =
                (Node::start("source", None).holding(&chunks), Node::start("here", None));
            here.transport.links.set_member(&source.member);
            let (store, (ended, mut endings)) =
                (source.store.clone(), tokio::sync::mpsc::unbounded_channel());
            source.transport.streams.serve(Service::Chunks, move |from, stream| {
                stream.set_timeout(Duration::from_millis(50))?;
                serve::send_chunks(&store, &Offers::default(), &Default::default(), from, stream)
                    .inspect_err(|error| ended.send(error.kind()).unwrap())
            });
            let (streams, to) = (here.transport.streams.clone(), source.member.id);
            let pull = wire::Pull {
                chunks: source.held.iter().map(Chunk::id).collect(),
                urgency: Urgency::Turn,
                began: None,
                held: Vec::new(),
            };
            let ask = move || {
                let mut stream = streams.connect(to, Service::Chunks).unwrap();
                stream.send(&pull, Urgency::Turn).unwrap();
                stream.receive::<wire::Lengths>(Urgency::Turn).map(|_| stream).unwrap()
            };
            let mut stream = tokio::task::spawn_blocking(ask).await.unwrap();
            assert_eq!(endings.recv().await, Some(std::io::ErrorKind::TimedOut));
            sleep(Duration::from_millis(200)).await;

            source.held.clear();
            let mut free = Vec::from_iter(std::iter::from_fn(|| source.store.reserve(&[4096]).ok()));
            free.iter_mut().for_each(|draft| draft.block_mut(0).fill(0xFF));
            drop(free);

            let read = move || {
                let (mut bytes, mut buffer) = (Vec::new(), vec![0; 1 << 16]);
                while let Ok(count) = stream.read(&mut buffer, Urgency::Turn) {
                    bytes.extend_from_slice(&buffer[..count]);
                }
                bytes
            };
            let bytes = tokio::task::spawn_blocking(read).await.unwrap();
            let sent = Vec::from_iter(chunks.iter().map(|chunk| &chunk.data[0][..])).concat();
            assert!(
                !bytes.is_empty() && sent.starts_with(&bytes),
                "the reader saw memory that was used again"
            );
            while source.store.usage().used_bytes > 0 {
                sleep(TICK).await;
            }
        });
    }
}

#[test]
fn chunks_that_do_not_fit_are_full_and_the_rest_arrive() {
    on_control_thread(async {
        let chunks = samples(8, LARGE);
        let (source, here) = (Node::source("source", &chunks), Node::start("here", None));
        let _taken = here.store.reserve(&[28 << 20]).unwrap();
        let results =
            finish(begin(&here.fetcher(&[&source]), &chunks, &[&source], Purpose::Turn), &chunks).await;
        assert_eq!((results[0], results[7]), (Ok(()), Err(FetchError::Full)));
    });
}

/// Fills the memory with an idle session.
fn idle_session(memory: &Rc<Memory>) -> Cached {
    let (key, len) = (Key::new(b"idle").unwrap(), 32 << 20);
    let block = BlockInfo { key, len, version: Version::of(&namespace(), b"idle", &[]) };
    let chunk = memory.arena().reserve(&[len]).unwrap().seal(&namespace(), &[block]).unwrap();
    let cached = refer(memory, chunk.whole());
    memory.admit(&chunk);
    cached
}

fn refer(memory: &Rc<Memory>, chunk: ChunkRef) -> Cached {
    let session = SessionId { name: Name::new(&chunk.id.0.to_string()).unwrap(), namespace: namespace() };
    memory.refer(&session.into(), chunk, Class::Primary)
}

#[test]
fn a_session_is_evicted_neither_for_a_handover_nor_for_a_turn_that_was_given_up() {
    on_control_thread(async {
        for chunks in [samples(1, SMALL), samples(1, LARGE)] {
            let (source, here) = (Node::source("source", &chunks), Node::start("here", None));
            let fetcher = here.fetcher(&[&source]);
            let idle = idle_session(&fetcher.memory);

            let handover = begin(&fetcher, &chunks, &[&source], Purpose::Handover);
            assert_eq!(finish(handover, &chunks).await, [Err(FetchError::Full)]);
            let turn = begin(&fetcher, &chunks, &[&source], Purpose::Turn);
            let given_up = begin(&fetcher, &chunks, &[&source], Purpose::Handover);
            drop(turn);
            assert_eq!(finish(given_up, &chunks).await, [Err(FetchError::Full)]);
            assert!(idle.is_resident());
            assert_eq!(fetch(&fetcher, &chunks, &[&source]).await, Ok(()));
        }
    });
}

#[test]
fn one_question_cannot_have_a_chunk_described_without_end() {
    on_control_thread(async {
        let source = Node::source("a", &samples(1, SMALL));
        let asked = vec![source.held[0].id(); 10 * wire::MAX_CHUNKS];
        assert_eq!(serve::describe(&source.store, &asked, false).flatten().count(), wire::MAX_CHUNKS);
    });
}
