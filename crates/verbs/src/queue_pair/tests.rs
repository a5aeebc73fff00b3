//! What a hostile or late peer can do to memory. These need a device, which `make test-rdma` emulates.

use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;

use super::*;
use crate::Device;

const LEN: usize = 64 << 10;
const TIMEOUT: Duration = Duration::from_secs(30);
const PATIENT: Wait = Wait { timeout: TIMEOUT, socket: None };
const IBV_WR_RDMA_WRITE: u32 = 0;
const IBV_WR_RDMA_READ: u32 = 4;

fn port() -> Port {
    Device::open_all(&[]).unwrap()[0].ports().unwrap().remove(0)
}

fn filled(port: &Port, byte: u8) -> Buffer {
    let mut buffer = Buffer::new(&port.device, LEN).unwrap();
    buffer.fill(byte);
    buffer
}

fn holds_only(bytes: &[u8], byte: u8) -> bool {
    bytes.iter().all(|&it| it == byte)
}

/// Fails unless the card itself refused.
fn assert_refused<T>(outcome: io::Result<T>) {
    let error = outcome.err().expect("it was allowed");
    assert!(error.to_string().starts_with("the card reports"), "{error}");
}

#[test]
#[ignore = "needs an RDMA device: make test-rdma"]
fn a_peer_that_knows_an_address_and_its_key_can_neither_read_nor_write_there() {
    let port = port();
    let (secret, loot) = (filled(&port, 1), filled(&port, 2));
    // SAFETY: the region is registered.
    let key = unsafe { (*secret._registration.region.as_ref().unwrap().as_ptr()).rkey };
    for opcode in [IBV_WR_RDMA_WRITE, IBV_WR_RDMA_READ] {
        let (hostile, victim) = (QueuePair::new(&port).unwrap(), QueuePair::new(&port).unwrap());
        let victim = victim.connect(&hostile.end(), 0).unwrap();
        let hostile = hostile.connect(&victim.end(), 0).unwrap();

        assert_refused(hostile.post_and_wait(&[&loot], PATIENT, |request| {
            (request.opcode, request.wr[0], request.wr[1]) =
                (opcode, secret.as_ptr().addr() as u64, key.into());
        }));

        assert!(holds_only(&secret, 1) && holds_only(&loot, 2));
    }
}

#[test]
#[ignore = "needs an RDMA device: make test-rdma"]
fn a_message_never_reaches_beyond_the_posted_buffer() {
    let port = port();
    let ((a, b), mut buffer) = (port.pair_with_itself().unwrap(), filled(&port, 1));

    assert_refused(pass(a, &filled(&port, 2), b, &mut buffer[..LEN / 2], TIMEOUT));

    assert!(holds_only(&buffer[LEN / 2..], 1));
}

#[test]
#[ignore = "needs an RDMA device: make test-rdma"]
fn a_message_for_a_receive_that_was_given_up_touches_nothing() {
    let (port, (socket, closed)) = (port(), UnixStream::pair().unwrap());
    drop(closed);
    let hasty = Wait { timeout: Duration::from_millis(1), socket: None };
    let cancelled = Wait { timeout: TIMEOUT, socket: Some(socket.as_fd()) };
    for (wait, kind) in [(hasty, io::ErrorKind::TimedOut), (cancelled, io::ErrorKind::ConnectionAborted)] {
        let ((late, receiver), mut buffer) = (port.pair_with_itself().unwrap(), filled(&port, 1));
        assert_eq!(receiver.receive(&mut [&mut buffer], wait, || Ok(())).err().unwrap().kind(), kind);

        assert!(
            late.send(&[&filled(&port, 2)], Wait { timeout: Duration::from_secs(2), socket: None }).is_err()
        );

        assert!(holds_only(&buffer, 1));
    }
}

#[test]
#[ignore = "needs an RDMA device: make test-rdma"]
fn full_batches_arrive_in_order_and_one_that_leaves_a_gap_is_refused() {
    let (port, each) = (port(), LEN / MAX_MESSAGES);
    let (mut pairs, mut from, mut to) = (port.pair_with_itself().ok(), filled(&port, 0), filled(&port, 0));
    for missing in [0, 0, 0, 1] {
        rand::fill(&mut from[..]);
        let ((a, b), mut sender) = (pairs.take().unwrap(), None);
        let messages = Vec::from_iter(from.rchunks(each).map(|it| &it[missing..]));

        let send = || a.send(&messages, PATIENT).map(|a| sender = Some(a));
        let receiver = b.receive(&mut Vec::from_iter(to.rchunks_mut(each)), PATIENT, send);

        assert_eq!((receiver.is_ok(), to[..] == from[..]), (missing == 0, missing == 0));
        pairs = sender.zip(receiver.ok());
    }
}

#[test]
#[ignore = "needs an RDMA device: make test-rdma"]
fn a_stale_key_is_an_error_at_either_end() {
    let port = port();
    for is_sender_s in [true, false] {
        let ((a, b), mut from, mut to) =
            (port.pair_with_itself().unwrap(), filled(&port, 2), filled(&port, 1));
        (if is_sender_s { &mut from } else { &mut to })._registration.make_stale();

        assert_refused(pass(a, &from, b, &mut to, TIMEOUT));

        assert!(holds_only(&to, 1));
    }
}
