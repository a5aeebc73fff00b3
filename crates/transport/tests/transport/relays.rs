use std::os::fd::AsRawFd;

use tensorkeel_core::engine::Partition;
use tokio::net::{TcpListener, TcpSocket, TcpStream};

use super::streams::{call, exchange, serve_bytes};
use super::*;

/// Makes the kernel drop every packet for `socket`, as a dead link does, by demanding a time to live that
/// none has. A socket filter would do the same, but some kernels allow that only to root.
fn drop_packets(socket: &impl AsRawFd) {
    let least: libc::c_int = 255;
    let (value, len) = ((&raw const least).cast(), size_of_val(&least) as libc::socklen_t);
    // SAFETY: the option is an int, which outlives the call.
    let result =
        unsafe { libc::setsockopt(socket.as_raw_fd(), libc::IPPROTO_IP, libc::IP_MINTTL, value, len) };
    assert_eq!(result, 0, "{}", std::io::Error::last_os_error());
}

/// `a` and `b`, a third that both talk to, and the port that each of the two takes for the other's.
async fn triangle(network: &Network) -> (Node, Node, Node, TcpListener) {
    let wire = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut a = network.start_as(CLUSTER, "a", None, Some(wire.local_addr().unwrap().to_string()));
    let (mut b, helper) = (network.start("b"), network.start("helper"));
    for node in [&mut a, &mut b] {
        helper.links.set_member(&node.member);
        helper.say(node.id(), "hello");
        node.hears(helper.id(), "hello").await;
    }
    a.links.set_member(&member("b", wire.local_addr().unwrap()));
    (a, b, helper, wire)
}

#[test]
fn a_link_that_cannot_be_made_goes_through_a_third_and_loses_nothing() {
    on_every_network(async |network| {
        let (mut a, mut b, helper, wire) = triangle(&network).await;
        drop_packets(&wire);
        serve_bytes(&b);

        a.say(b.id(), "first");
        a.say(b.id(), "second");

        b.hears(a.id(), "first").await;
        b.hears(a.id(), "second").await;
        b.say(a.id(), "answer");
        a.hears(b.id(), "answer").await;
        call(&a, b.id(), |stream| exchange(stream, 1_000_000)).await.unwrap();
        assert!(helper.links.sent_bytes() > 900_000 && helper.events.is_empty());
    });
}

/// An address that refuses connections for as long as the socket lives, as a firewall that resets them does.
fn refusing_address() -> (TcpSocket, String) {
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let address = socket.local_addr().unwrap().to_string();
    (socket, address)
}

#[test]
fn a_link_that_is_refused_on_the_way_goes_through_a_third() {
    on_every_network(async |network| {
        let ((a, mut b, _helper, _wire), (_socket, firewall)) =
            (triangle(&network).await, refusing_address());
        a.links.set_member(&member("b", firewall));

        while timeout(Duration::from_millis(20), b.hears(a.id(), "around")).await.is_err() {
            a.say(b.id(), "around");
        }
    });
}

#[test]
fn a_stream_that_is_refused_on_the_way_goes_through_a_third() {
    on_every_network(async |network| {
        let ((a, b, helper, _wire), (_socket, firewall)) = (triangle(&network).await, refusing_address());
        a.links.set_member(&member("b", firewall));
        serve_bytes(&b);

        // A helper that is slow leaves the refusal standing.
        while call(&a, b.id(), |stream| exchange(stream, 1_000_000)).await.is_err() {}

        assert!(helper.links.sent_bytes() > 900_000);
    });
}

#[test]
fn a_refusal_stands_if_no_third_gets_through() {
    on_every_network(async |network| {
        let ((mut a, _b, helper, _wire), (_socket, address)) = (triangle(&network).await, refusing_address());
        let gone = member("gone", address);
        [&a, &helper].iter().for_each(|node| node.links.set_member(&gone));

        for _ in 0..3 {
            a.say(gone.id, "anybody?");
            assert_eq!(a.next().await, Event::Down(gone.id, Down::Refused));
        }
        let error = call(&a, gone.id, |stream| exchange(stream, 1)).await.unwrap_err();
        assert_eq!(error.kind(), std::io::ErrorKind::ConnectionRefused);
    });
}

#[test]
fn a_stream_finds_a_way_around_without_a_link() {
    on_every_network(async |network| {
        let (a, b, helper, wire) = triangle(&network).await;
        drop_packets(&wire);
        serve_bytes(&b);

        call(&a, b.id(), |stream| exchange(stream, 1_000_000)).await.unwrap();

        assert!(helper.links.sent_bytes() > 900_000);
    });
}

#[test]
fn a_link_that_dies_in_silence_is_reset_goes_around_and_comes_back() {
    on_every_network(async |network| {
        let (mut a, mut b, _helper, wire) = triangle(&network).await;
        a.say(b.id(), "direct");
        let (mut near, _) = wire.accept().await.unwrap();
        let mut far = TcpStream::connect(&b.member.address).await.unwrap();
        tokio::select! {
            _ = tokio::io::copy_bidirectional(&mut near, &mut far) => panic!("the link ended"),
            () = b.hears(a.id(), "direct") => {}
        }

        drop_packets(&near);
        drop_packets(&wire);
        a.say(b.id(), "lost");
        assert_eq!(a.next().await, Event::Down(b.id(), Down::Reset));
        assert_eq!(b.next().await, Event::Down(a.id(), Down::Reset));
        a.say(b.id(), "around");
        b.hears(a.id(), "around").await;

        a.links.set_member(&b.member);
        assert_eq!(a.next().await, Event::Down(b.id(), Down::Reset));
    });
}

#[test]
fn a_node_that_is_cut_off_from_its_helper_too_says_nothing_to_anybody() {
    on_control_thread(async {
        let (mut a, mut b, helper, wire) = triangle(&OPEN).await;
        drop_packets(&wire);
        a.say(b.id(), "around");
        b.hears(a.id(), "around").await;

        let all = vec![b.id().key, helper.id().key];
        a.links.set_partition(Partition { mute_to: all.clone(), deaf_to: all, metadata: true });
        assert_eq!(a.next().await, Event::Down(b.id(), Down::Reset));
        a.say(b.id(), "lost");
        assert_eq!(b.next().await, Event::Down(a.id(), Down::Reset));

        a.links.set_partition(Partition::default());
        a.say(b.id(), "healed");
        b.hears(a.id(), "healed").await;
    });
}

#[test]
fn a_listener_for_streams_only_connects_nowhere_for_a_caller() {
    use tensorkeel_core::{PROTOCOL_VERSION, frame};
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    on_control_thread(async {
        let (listener, a) = (Listener::bind("127.0.0.1:0").unwrap().streams_only(), OPEN.start("a"));
        let (target, address) =
            (TcpListener::bind("127.0.0.1:0").await.unwrap(), listener.local_addr().unwrap());
        let b = Node::start(listener, member("b", address), CLUSTER, None);
        serve_bytes(&b);
        a.links.set_member(&b.member);
        call(&a, b.id(), |stream| exchange(stream, 1000)).await.unwrap();

        let (stranger, mut hello) = (member("stranger", target.local_addr().unwrap()), Vec::new());
        let relay_to_itself = (CLUSTER, stranger.id, &stranger.address, b.id(), (2u8, stranger.id));
        frame::encode(&(b"keel", PROTOCOL_VERSION.to_le_bytes(), relay_to_itself), &mut hello);
        let (mut socket, mut answer) = (TcpStream::connect(address).await.unwrap(), Vec::new());
        socket.write_all(&hello).await.unwrap();

        tokio::select! {
            _ = target.accept() => panic!("the listener has connected for the stranger"),
            _ = socket.read_to_end(&mut answer) => assert!(answer.ends_with(b"serves only streams")),
        }
    });
}
