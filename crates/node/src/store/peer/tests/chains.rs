//! Several nodes fetch the same chunks at once.

use std::io::{Read, Write};

use tensorkeel_transport::Began;

use super::*;
use crate::store::Need;
use crate::store::incoming::Buffer;

/// Enough for a chain.
const CHUNKS: u8 = 12;
const BYTES: u64 = CHUNKS as u64 * 1_100_000;
/// A chain holds only while its nodes keep up with their links, and these tests also run in emulated guests.
const RATE: u64 = 8_000_000;

fn context() -> Vec<Sample> {
    let mut chunks = samples(CHUNKS, &[1_000_000, 100_000]);
    // One of them travels packed.
    let Sample { blocks, data } = &mut chunks[5];
    for (block, data) in blocks.iter_mut().zip(data) {
        data.iter_mut().skip(1).step_by(2).for_each(|byte| *byte = *byte & 0x81 | 0x3c);
        block.version = Version::of(&namespace(), block.key.as_bytes(), data);
    }
    chunks
}

/// Nodes that know each other, on links of these rates. The first holds `chunks`.
fn nodes(chunks: &[Sample], rates: &[u64]) -> Vec<(Node, Rc<Fetcher>)> {
    let start = |(index, &rate)| {
        Node::start(&format!("node-{index}"), Some(rate)).holding(if index == 0 { chunks } else { &[] })
    };
    let nodes: Vec<_> = rates.iter().enumerate().map(start).collect();
    let others = |node: &Node| Vec::from_iter(nodes.iter().filter(|it| it.member.id != node.member.id));
    let fetchers: Vec<_> = nodes.iter().map(|node| node.fetcher(&others(node))).collect();
    nodes.into_iter().zip(fetchers).collect()
}

/// Each of the other nodes asks the first, once the one before it has been answered.
async fn begin_in_order(nodes: &[(Node, Rc<Fetcher>)], chunks: &[Sample]) -> Vec<Vec<Arrival>> {
    let (source, mut fetches) = (&nodes[0].0, Vec::new());
    for (node, fetcher) in &nodes[1..] {
        fetches.push(begin(fetcher, chunks, &[source], Purpose::Turn));
        let has_joined = || nodes[0].1.referrals.borrow().has_joined(node.member.id);
        while !has_joined() {
            sleep(Duration::from_millis(1)).await;
        }
    }
    fetches
}

async fn assert_whole(arrivals: Vec<Arrival>, chunks: &[Sample]) {
    assert_eq!(finish(arrivals, chunks).await, [Ok(()); CHUNKS as usize]);
}

#[test]
fn every_node_of_a_chain_sends_the_chunks_once() {
    on_control_thread(async {
        let chunks = context();
        let nodes = nodes(&chunks, &[RATE; 5]);
        let fetches = begin_in_order(&nodes, &chunks).await;
        // The arrivals keep the chunks in memory.
        join_all(fetches.iter().flatten().cloned()).await;
        for arrivals in fetches {
            assert_whole(arrivals, &chunks).await;
        }
        let copies = Vec::from_iter(nodes.iter().map(|(node, _)| (node.sent_bytes() + BYTES / 2) / BYTES));
        assert_eq!(copies, [1, 1, 1, 1, 0]);
    });
}

#[test]
fn the_source_stands_in_for_a_forwarder_that_gives_up_or_falls_silent() {
    for falls_silent in [false, true] {
        on_control_thread(async {
            let chunks = context();
            let nodes = nodes(&chunks, &[RATE; 3]);
            let mut fetches = begin_in_order(&nodes, &chunks).await;
            fetches[1][0].clone().await.unwrap();
            assert!(nodes[1].0.sent_bytes() > 1_000_000);
            let last = fetches.pop().unwrap();
            if falls_silent {
                nodes[1].0.fall_silent_to(&nodes[2].0);
            } else {
                fetches.clear();
            }
            assert_whole(last, &chunks).await;
        });
    }
}

#[test]
fn the_source_stands_in_for_a_forwarder_on_a_slow_link() {
    on_control_thread(async {
        let chunks = context();
        let nodes = nodes(&chunks, &[100_000_000, 50_000, 100_000_000]);
        let mut fetches = begin_in_order(&nodes, &chunks).await;
        assert_whole(fetches.pop().unwrap(), &chunks).await;
        assert_eq!(nodes[1].1.fetched_bytes(), 0);
    });
}

#[test]
fn two_nodes_that_are_referred_to_each_other_both_finish() {
    on_control_thread(async {
        let chunks = context();
        let source = Node::start("source", None).holding(&chunks);
        let pair = ["a", "b"].map(|name| Node::start(name, Some(200_000_000)));
        let fetchers = [0, 1].map(|index| pair[index].fetcher(&[&source, &pair[1 - index]]));
        let (links, store) = (source.transport.links.clone(), source.store.clone());
        let [a, b] = [0, 1].map(|index| pair[index].member.id);
        source.transport.links.subscribe(Channel::Fetch, move |from, message| {
            let Message::Describe { chunks, .. } = message else {
                return links.send(from, Channel::Fetch, &Message::Pong);
            };
            let referral =
                Some(wire::Referral { to: if from == a { b } else { a }, hops: 1, began: Began::ago(TICK) });
            let referring =
                serve::describe(&store, &chunks, false).flatten().map(|it| Description { referral, ..it });
            links.send(from, Channel::Fetch, &Message::Described(referring.collect()));
        });
        let store = source.store.clone();
        source.transport.streams.serve(Service::Chunks, move |from, stream| {
            serve::send_chunks(&store, &Offers::default(), &Default::default(), from, stream)
        });

        for arrivals in fetchers.each_ref().map(|fetcher| begin(fetcher, &chunks, &[&source], Purpose::Turn))
        {
            assert_whole(arrivals, &chunks).await;
        }
    });
}

#[test]
fn verified_blocks_are_forwarded_before_their_chunk_is_whole_and_no_others() {
    on_control_thread(async {
        let (chunks, node) = (samples(1, &[300_000, 5, 300_000]), Node::start("here", None));
        let Sample { blocks, data } = chunks[0].clone();
        let (memory, id) =
            (Memory::new(node.store.clone(), Memory::RELEASE_WAIT), ChunkRef::whole(&blocks).id);
        let incoming =
            IncomingChunk::reserve(&memory, id, namespace(), blocks.into(), Need::default()).await.unwrap();
        let (partial, mut bytes) = (incoming.watch().upgrade().unwrap(), data.concat());
        bytes[300_002] ^= 1;

        let ((mut reader, mut writer), reading) = (std::io::pipe().unwrap(), partial.clone());
        let filler = spawn_blocking(move || incoming.fill(&mut Buffer::new(), |gap| reader.read_exact(gap)));
        let corrupt = spawn_blocking(move || reading.read(299_999, &mut [0; 4]));
        writer.write_all(&bytes[..599_000]).unwrap();
        let mut first = vec![0; 299_990];
        partial.read(10, &mut first).unwrap();
        assert!(first == data[0][10..]);
        writer.write_all(&bytes[599_000..]).unwrap();

        assert!(matches!(filler.await.unwrap(), Ok(Outcome::Corrupt)));
        assert!(corrupt.await.unwrap().is_err());
        assert_eq!(node.store.usage().used_bytes, 0, "a reader does not keep the draft");
    });
}
