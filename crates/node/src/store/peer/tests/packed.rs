//! Chunks that are kept packed, when their packed bytes have rotted or there is no room to unpack them.

use tensorkeel_memory::PackedChunk;
use tensorkeel_protocol::disk::stripe_of;
use tensorkeel_transport::pack_pieces;

use super::*;
use crate::store::unpacking::Unpacking;

/// Has `fetcher`'s node keep `sample` packed, after `harm` has been done to that form.
fn keep_packed(fetcher: &Fetcher, sample: &Sample, harm: impl FnOnce(&mut [u8])) -> Cached {
    let (memory, arena, mut packed) = (&fetcher.memory, fetcher.memory.arena(), Vec::new());
    let session = Arc::new(SessionId { name: Name::new("idle").unwrap(), namespace: namespace() });
    let chunk =
        ChunkRef { stripe: Some(stripe_of(fetcher.links.id().key)), ..ChunkRef::whole(&sample.blocks) };
    let cached = memory.refer(&session, chunk, Class::Primary);
    let lens = Vec::from_iter(sample.blocks.iter().map(|it| it.len));
    memory.admit(&arena.reserve(&lens).unwrap().seal(&namespace(), &sample.blocks).unwrap());
    let collect = |piece: [&[u8]; 2]| {
        packed.extend(piece.concat());
        Ok(())
    };
    pack_pieces(sample.data.iter().map(Vec::as_slice), collect).unwrap();
    harm(&mut packed);
    let room = arena.reserve(&PackedChunk::shapes(packed.len(), lens[0]).concat()).unwrap();
    memory.replace_if_idle(arena.keep_packed(namespace(), sample.blocks.clone().into(), &packed, room), 0);
    assert!(memory.packed(chunk.id).is_some());
    cached
}

async fn unpack(fetcher: &Rc<Fetcher>, chunks: &[Sample], source: &Node) -> Vec<Result<(), FetchError>> {
    let want =
        |it: &Sample| Want { chunk: ChunkRef::whole(&it.blocks), sources: [source.member.id][..].into() };
    let promises = fetcher.promises().clone();
    // There are no drives.
    spawn_local(async move {
        loop {
            promises.next_for_disk().await.iter().for_each(|chunk| promises.disks_lack(chunk.id));
        }
    });
    let unpacking = Unpacking::new(fetcher.memory.clone(), fetcher.clone(), 2);
    let arrivals = unpacking.take(&namespace(), &mut chunks.iter().map(want).collect(), Purpose::Turn);
    finish(arrivals.into_iter().map(Option::unwrap).collect(), chunks).await
}

#[tokio::test]
async fn a_packed_chunk_that_has_rotted_reaches_neither_its_own_node_nor_a_peer() {
    let story = async {
        let (home, peer, chunks) = (Node::start("home", None), Node::start("peer", None), samples(5, LARGE));
        let (at_home, at_peer) = (home.fetcher(&[&peer]), peer.fetcher(&[&home]));
        // A number, a piece's length, and none.
        let flips = [(9000, 1), (2, 1), (0, 0), (9000, 1), (0, 0)];
        let keep =
            |(sample, (at, bit)): (_, (usize, u8))| keep_packed(&at_home, sample, |bytes| bytes[at] ^= bit);
        let kept = Vec::from_iter(chunks.iter().zip(flips).map(keep));
        let missing = Err(FetchError::Missing);

        assert_eq!(unpack(&at_home, &chunks[..3], &peer).await, [missing, missing, Ok(())]);
        assert!(kept[0].kept_bytes().is_none() && kept[2].is_resident());
        assert_eq!(
            finish(begin(&at_peer, &chunks[3..], &[&home], Purpose::Turn), &chunks[3..]).await,
            [missing, Ok(())]
        );
    };
    LocalSet::new().run_until(story).await;
}

#[tokio::test]
async fn a_packed_chunk_is_fetched_instead_if_its_two_forms_do_not_fit() {
    let story = async {
        // These bytes gain nothing by packing, so the room of that form is enough for the other.
        let chunks = samples(1, LARGE);
        let (home, source) = (Node::start("home", None), Node::source("source", &chunks));
        let fetcher = home.fetcher(&[&source]);
        let _kept = keep_packed(&fetcher, &chunks[0], |_| ());
        let _taken = Vec::from_iter(std::iter::from_fn(|| home.store.reserve(&[64 << 10]).ok()));

        assert_eq!(unpack(&fetcher, &chunks, &source).await, [Ok(())]);
    };
    LocalSet::new().run_until(story).await;
}
