//! What only RDMA adds to streams. These need a device, which `make test-rdma` emulates.

use std::io::{self, ErrorKind, IoSliceMut};
use std::os::fd::AsFd;

use tensorkeel_memory::Arena;
use tensorkeel_transport::Urgency::Turn;
use tensorkeel_transport::{RdmaFigures, Service};

use super::streams::{call, exchange, pattern, serve_bytes};
use super::*;

const LEN: usize = 3_000_001;

impl Node {
    fn figures(&self) -> RdmaFigures {
        self.rdma.as_ref().unwrap().figures()
    }

    fn reasons(&self) -> String {
        self.figures().tcp_peers.into_iter().map(|(_, reason)| reason).collect()
    }

    fn arena(&self) -> Arena {
        let arena = Arena::new(4 << 20).unwrap();
        // SAFETY: the arena is new, and its clone keeps it mapped.
        unsafe { self.rdma.as_ref().unwrap().register(arena.addresses(), arena.clone()) }.unwrap();
        arena
    }
}

/// Has `node` answer with [`LEN`] bytes from its arena, twice, and call `between` in between.
fn serve_from_arena(node: &Node, between: impl Fn() + Send + Sync + 'static) {
    let arena = node.arena();
    node.streams.serve(Service::Chunks, move |_, stream| {
        let mut draft = arena.reserve(&[LEN as u32]).unwrap();
        let start = draft.offsets().next().unwrap();
        draft.block_mut(0).copy_from_slice(&pattern(LEN));
        let (file, parts) = (arena.descriptors()[0], [(start..start + LEN as u64, &*draft.block_mut(0))]);
        stream.receive::<()>(Turn)?;
        stream.write_mapped(file.as_fd(), &parts, Arc::new(()), Turn)?;
        between();
        stream.write_mapped(file.as_fd(), &parts, Arc::new(()), Turn)?;
        stream.receive(Turn)
    });
}

async fn fetch_into_arena(node: &Node, from: NodeId) -> io::Result<()> {
    let mut draft = node.arena().reserve(&[LEN as u32]).unwrap();
    let fetch = call(node, from, move |stream| {
        stream.send(&(), Turn)?;
        for _ in 0..2 {
            draft.block_mut(0).fill(0);
            stream.read_exact(draft.block_mut(0), Turn)?;
            assert!(draft.block_mut(0) == pattern(LEN));
        }
        stream.send(&(), Turn)
    });
    fetch.await
}

#[test]
#[ignore = "needs an RDMA device: make test-rdma"]
fn payloads_go_by_rdma_unless_either_end_wants_them_encrypted() {
    use Payloads::{Clear, Encrypted};
    let dir = tempfile::tempdir().unwrap();
    for (caller, callee) in [(Clear, Clear), (Clear, Encrypted), (Encrypted, Clear)] {
        on_control_thread(async {
            let a = Network::secured(dir.path(), caller).start("a");
            let b = Network::secured(dir.path(), callee).start("b");
            a.links.set_member(&b.member);
            serve_from_arena(&b, || ());

            fetch_into_arena(&a, b.id()).await.unwrap();

            let is_clear = (caller, callee) == (Clear, Clear);
            assert_eq!(
                a.figures().received_bytes,
                if is_clear { 2 * LEN as u64 } else { 0 },
                "{}",
                a.reasons()
            );
            assert_eq!(a.reasons(), if is_clear { "" } else { "payloads are encrypted" });
        });
    }
}

#[test]
#[ignore = "needs an RDMA device: make test-rdma"]
fn a_key_that_goes_stale_at_either_end_costs_only_time() {
    for is_writer_s in [true, false] {
        on_control_thread(async {
            let (a, b) = OPEN.pair();
            let victim = (if is_writer_s { &b } else { &a }).rdma.clone().unwrap();
            serve_from_arena(&b, move || victim.make_keys_stale());

            fetch_into_arena(&a, b.id()).await.unwrap();

            assert_eq!((a.figures().received_bytes, a.figures().fallbacks), (LEN as u64, 1));
            assert!((if is_writer_s { &b } else { &a }).reasons().contains("the card reports"));
        });
    }
}

#[test]
#[ignore = "needs an RDMA device: make test-rdma"]
fn a_peer_without_rdma_is_served_and_heard_over_tcp() {
    on_control_thread(async {
        let (with, without) = (OPEN.start("with"), OPEN.start_with(CLUSTER, "without", None, None, None));
        for (caller, callee) in [(&with, &without), (&without, &with)] {
            caller.links.set_member(&callee.member);
            callee.streams.serve(Service::Chunks, |_, stream| {
                let bytes: Vec<u8> = stream.receive(Turn)?;
                stream.send(&bytes, Turn)
            });
            for _ in 0..2 {
                let echo = call(caller, callee.id(), |stream| {
                    stream.send(&pattern(LEN), Turn).and_then(|()| stream.receive::<Vec<u8>>(Turn))
                });
                assert!(echo.await.unwrap() == pattern(LEN));
            }
        }
        assert!(with.reasons().contains("RDMA is off"), "{}", with.reasons());
        assert_eq!((with.figures().sent_bytes, with.figures().received_bytes), (0, 0));
    });
}

#[test]
#[ignore = "needs an RDMA device: make test-rdma"]
fn a_reader_may_report_its_progress_in_the_middle_of_a_payload() {
    const STEP: usize = 100_000;
    on_control_thread(async {
        let (a, b) = OPEN.pair();
        b.streams.serve(Service::Chunks, |_, stream| {
            let mut bytes = vec![0; 2 * LEN];
            for (number, step) in bytes.chunks_mut(STEP).enumerate() {
                stream.read_exact(step, Turn).and_then(|()| stream.send(&number, Turn))?;
            }
            stream.send(&(bytes == pattern(LEN).repeat(2)), Turn)
        });

        let upload = call(&a, b.id(), |stream| {
            (0..2).try_for_each(|_| stream.write_all(&pattern(LEN), Turn))?;
            for number in 0..(2 * LEN).div_ceil(STEP) {
                assert_eq!(stream.receive::<usize>(Turn)?, number);
            }
            stream.receive::<bool>(Turn)
        });

        assert!(upload.await.unwrap());
        assert_eq!(a.figures().sent_bytes, 2 * LEN as u64, "{}", a.reasons());
    });
}

#[test]
#[ignore = "needs an RDMA device: make test-rdma"]
fn a_stream_keeps_its_queue_pair_while_it_has_no_thread() {
    on_control_thread(async {
        let (a, b) = OPEN.pair();
        serve_bytes(&b);
        for _ in 0..2 {
            call(&a, b.id(), |stream| exchange(stream, LEN)).await.unwrap();
            tokio::time::sleep(Duration::from_millis(500)).await;
        }
        assert_eq!(a.figures().received_bytes, 2 * LEN as u64, "{}", a.reasons());
    });
}

#[test]
#[ignore = "needs an RDMA device: make test-rdma"]
fn two_ends_that_write_a_payload_at_once_fail_instead_of_waiting_for_each_other() {
    on_control_thread(async {
        let (a, b) = OPEN.pair();
        b.streams.serve(Service::Chunks, |_, stream| stream.write_all(&pattern(LEN), Turn));

        let outcome = call(&a, b.id(), |stream| stream.write_all(&pattern(LEN), Turn)).await;

        assert_eq!(outcome.unwrap_err().kind(), ErrorKind::InvalidData);
    });
}

#[test]
#[ignore = "needs an RDMA device: make test-rdma"]
fn parts_and_places_may_have_any_gaps_and_lie_in_any_memory() {
    const LEN: usize = 1_500_000;
    on_control_thread(async {
        let (a, b) = OPEN.pair();
        let arena = b.arena();
        b.streams.serve(Service::Chunks, move |_, stream| {
            let (mut draft, plain) = (arena.reserve(&[5000; LEN / 5000]).unwrap(), pattern(LEN));
            draft
                .blocks_mut()
                .zip(plain.chunks(5000))
                .for_each(|(block, plain)| block.copy_from_slice(plain));
            let mut parts = Vec::from_iter(draft.blocks_mut().map(|block| &*block));
            parts.splice(200..210, [&plain[1_000_000..1_000_007], &plain[1_000_007..1_050_000]]);
            stream.receive::<()>(Turn).and_then(|()| stream.write_all_vectored(parts, Turn))
        });
        let mut draft = a.arena().reserve(&[3000; LEN / 3000]).unwrap();

        let fetch = call(&a, b.id(), move |stream| {
            let (mut plain, mut places) =
                ([0; 3000], Vec::from_iter(draft.blocks_mut().map(IoSliceMut::new)));
            places[250] = IoSliceMut::new(&mut plain);
            let mut gaps = &mut places[..];
            stream.send(&(), Turn)?;
            while !gaps.is_empty() {
                let count = stream.read_vectored(gaps, Turn)?;
                IoSliceMut::advance_slices(&mut gaps, count);
            }
            draft.block_mut(250).copy_from_slice(&plain);
            Ok(Vec::from_iter(draft.blocks_mut().map(|block| &*block)).concat())
        });

        assert!(fetch.await.unwrap() == pattern(LEN));
        assert_eq!((a.figures().received_bytes, a.figures().fallbacks), (LEN as u64, 0), "{}", a.reasons());
    });
}
