use std::io::{self, ErrorKind};
use std::thread;
use std::time::Instant;

use tensorkeel_core::engine::Partition;
use tensorkeel_transport::Urgency::Turn;
use tensorkeel_transport::{PACKED_PIECE_BYTES, Service, Stream};

use super::*;

/// Has `node` answer each length with its serving thread's name for itself, and that many bytes.
pub(super) fn serve_bytes(node: &Node) {
    node.streams.serve(Service::Chunks, |_, stream| {
        let bytes = pattern(stream.receive(Turn)?);
        stream.send(&format!("{:?}", thread::current().id()), Turn)?;
        stream.write_all_vectored(bytes.chunks(1000), Turn)
    });
}

pub(super) fn pattern(len: usize) -> Vec<u8> {
    (0..len).map(|i| (i % 251) as u8).collect()
}

/// Returns who served the exchange.
pub(super) fn exchange(stream: &mut Stream, len: usize) -> io::Result<String> {
    stream.send(&len, Turn)?;
    let (server, mut bytes) = (stream.receive(Turn)?, vec![0; len]);
    stream.read_exact(&mut bytes, Turn)?;
    assert!(bytes == pattern(len));
    Ok(server)
}

pub(super) async fn call<T: Send + 'static>(
    from: &Node,
    to: NodeId,
    work: impl FnOnce(&mut Stream) -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    let streams = from.streams.clone();
    let call = move || {
        let mut stream = streams.connect(to, Service::Chunks)?;
        work(&mut stream).inspect(|_| streams.release(stream))
    };
    tokio::task::spawn_blocking(call).await.unwrap()
}

#[test]
fn a_released_stream_is_used_again_whatever_its_old_canceller_does() {
    on_every_network(async |network| {
        let (a, b) = network.pair();
        serve_bytes(&b);
        let first = call(&a, b.id(), |stream| Ok((exchange(stream, 5_000_000)?, stream.canceller())));
        let (server, canceller) = first.await.unwrap();
        canceller.cancel();
        assert_eq!(call(&a, b.id(), |stream| exchange(stream, 1)).await.unwrap(), server);
        assert!(b.links.sent_bytes() > 5_000_000);
    });
}

#[test]
fn a_packed_payload_arrives_whole_in_two_thirds_of_the_bytes() {
    on_every_network(async |network| {
        let (a, b) = network.pair();
        let numbers =
            |len| Vec::from_iter((0..len).map(|at: usize| if at % 2 == 1 { 0x3c } else { (at / 2) as u8 }));
        b.streams.serve(Service::Chunks, move |_, stream| {
            let bytes = numbers(stream.receive(Turn)?);
            // Loopback is faster than the code.
            stream.write_packed(&[u8::from(stream.should_pack([&bytes[..]]))], bytes.chunks(100_000), Turn)
        });
        let lens = [0, 1, PACKED_PIECE_BYTES, 3 * PACKED_PIECE_BYTES + 77];
        let read = call(&a, b.id(), move |stream| {
            lens.into_iter().try_for_each(|len| {
                let (mut prefix, mut bytes) = ([9], vec![0; len]);
                stream.send(&len, Turn)?;
                stream.read_exact(&mut prefix, Turn)?;
                let mut wire_bytes = 0;
                for part in bytes.chunks_mut(2 * PACKED_PIECE_BYTES) {
                    stream.read_packed(part, Turn, |count| wire_bytes += count)?;
                }
                assert!((len * 65 / 100..len * 67 / 100 + 12).contains(&wire_bytes), "{wire_bytes} of {len}");
                assert!(prefix == [0] && bytes == numbers(len));
                Ok(())
            })
        });
        read.await.unwrap();
        assert!(b.links.sent_bytes() < 800_000);
    });
}

#[test]
fn a_packed_piece_of_a_false_length_is_an_error() {
    on_control_thread(async {
        let (a, b) = OPEN.pair();
        b.streams.serve(Service::Chunks, |_, stream| {
            let length: u32 = stream.receive(Turn)?;
            stream.write_all_vectored([&length.to_le_bytes()[..], &[1; 100]], Turn)
        });
        for length in [0, 100, u32::MAX] {
            let read = call(&a, b.id(), move |stream| {
                stream.send(&length, Turn)?;
                stream.read_packed(&mut [0; 1000], Turn, drop)
            });
            assert_eq!(read.await.unwrap_err().kind(), ErrorKind::InvalidData);
        }
    });
}

#[test]
fn a_cancel_ends_a_read_that_would_wait_for_ever() {
    on_every_network(async |network| {
        let (a, b) = network.pair();
        serve_bytes(&b);
        let read = call(&a, b.id(), |stream| {
            exchange(stream, 1)?;
            let canceller = stream.canceller();
            thread::spawn(move || canceller.cancel());
            stream.receive::<u8>(Turn)
        });
        assert_eq!(read.await.unwrap_err().kind(), ErrorKind::ConnectionAborted);
    });
}

#[test]
fn a_stream_to_another_life_is_refused() {
    on_every_network(async |network| {
        let (a, b) = (network.start("a"), network.start("b"));
        serve_bytes(&b);
        let old_b = NodeId { incarnation: Incarnation(0), ..b.id() };
        a.links.set_member(&Member { id: old_b, ..b.member.clone() });
        let error = call(&a, old_b, |stream| exchange(stream, 1)).await.unwrap_err();
        assert_eq!(error.kind(), ErrorKind::ConnectionRefused);
    });
}

#[test]
fn a_partition_stalls_a_stream_until_it_lifts() {
    on_every_network(async |network| {
        let (a, b) = network.pair();
        serve_bytes(&b);
        let mute = Partition { mute_to: vec![a.id().key], ..Partition::default() };
        let deaf = Partition { deaf_to: vec![b.id().key], ..Partition::default() };
        for (node, partition) in [(&b, mute), (&a, deaf)] {
            node.links.set_partition(partition);
            let patient = call(&a, b.id(), |stream| exchange(stream, 100));
            let impatient = async {
                let stalled = call(&a, b.id(), |stream| {
                    stream.set_timeout(Duration::from_millis(50))?;
                    exchange(stream, 100)
                });
                assert_eq!(stalled.await.unwrap_err().kind(), ErrorKind::TimedOut);
                node.links.set_partition(Partition::default());
            };
            tokio::join!(patient, impatient).0.unwrap();
        }
    });
}

#[test]
fn either_end_s_cap_holds_for_streams_and_for_links() {
    const RATE: u64 = 4_000_000;
    const LEN: usize = 500_000;
    let least = Duration::from_secs_f64((LEN - (64 << 10)) as f64 / RATE as f64);
    for (receiver_cap, sender_cap) in [(Some(RATE), None), (None, Some(RATE))] {
        on_every_network(async |network| {
            let mut a = network.start_in(CLUSTER, "a", receiver_cap);
            let b = network.start_in(CLUSTER, "b", sender_cap);
            a.links.set_member(&b.member);
            serve_bytes(&b);
            let start = Instant::now();
            call(&a, b.id(), |stream| exchange(stream, LEN)).await.unwrap();
            assert!(start.elapsed() >= least);

            let (start, text) = (Instant::now(), "x".repeat(LEN));
            b.say(a.id(), &text);
            a.hears(b.id(), &text).await;
            assert!(start.elapsed() >= least);
        });
    }
}

#[test]
fn a_peer_that_stalls_on_every_stream_leaves_threads_for_the_others() {
    on_control_thread(async {
        let ((slow, b), other) = (OPEN.pair(), OPEN.start("other"));
        other.links.set_member(&b.member);
        let (started, mut stalls) = unbounded_channel();
        b.streams.serve(Service::Chunks, move |_, stream| {
            started.send(()).ok();
            stream.set_timeout(TIMEOUT * 2)?;
            let number: u8 = stream.receive(Turn)?;
            stream.send(&number, Turn)
        });
        let (streams, to) = (slow.streams.clone(), b.id());
        let begin = move |_| {
            let mut stream = streams.connect(to, Service::Chunks)?;
            stream.write_all(&[1], Turn).map(|()| stream)
        };
        let stall = move || (0..270).map(begin).collect::<io::Result<Vec<_>>>();
        let _stalled = tokio::task::spawn_blocking(stall).await.unwrap().unwrap();
        for _ in 0..192 {
            stalls.recv().await;
        }

        let echo =
            call(&other, to, |stream| stream.send(&7u8, Turn).and_then(|()| stream.receive::<u8>(Turn)));

        assert_eq!(echo.await.unwrap(), 7);
    });
}
