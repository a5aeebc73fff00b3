use std::thread;

use tensorkeel_core::engine::Partition;
use tensorkeel_core::{PROTOCOL_VERSION, frame};
use tensorkeel_transport::MAX_MESSAGE_BYTES;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::oneshot;

use super::*;

#[test]
fn a_peer_that_was_never_named_is_heard_and_answered() {
    on_every_network(async |network| {
        let (mut a, mut b) = (network.start("a"), network.start("b"));
        a.say(b.id(), "sent before the address was known");
        tokio::task::yield_now().await;
        a.links.set_member(&b.member);
        b.hears(a.id(), "sent before the address was known").await;
        b.say(a.id(), "answer");
        a.hears(b.id(), "answer").await;
        assert!(a.links.sent_bytes() > b.links.sent_bytes() && b.links.sent_bytes() > 0);
    });
}

#[test]
fn a_message_to_oneself_comes_later() {
    on_every_network(async |network| {
        let mut a = network.start("a");
        a.say(a.id(), "me");
        assert!(a.events.is_empty());
        a.hears(a.id(), "me").await;
    });
}

#[test]
fn peers_that_dial_at_once_lose_and_reorder_nothing() {
    on_every_network(async |network| {
        let (mut a, mut b) = network.pair();
        let text = |i: usize| i.to_string().repeat(if i.is_multiple_of(50) { 300_000 } else { 1 });
        for i in 0..500 {
            a.say(b.id(), &text(i));
            b.say(a.id(), &text(i));
            tokio::task::yield_now().await;
        }
        for i in 0..500 {
            a.hears(b.id(), &text(i)).await;
            b.hears(a.id(), &text(i)).await;
        }
    });
}

#[test]
fn a_dead_peer_resets_and_then_refuses() {
    on_control_thread(async {
        let mut a = OPEN.start("a");
        let ((kill, killed), caller) = (oneshot::channel::<()>(), a.member.clone());
        let victim = thread::spawn(move || {
            on_control_thread(async {
                let b = OPEN.start("b");
                b.links.set_member(&caller);
                b.say(caller.id, "alive");
                killed.await.ok();
            });
        });
        let Event::Message(b, _) = a.next().await else { panic!("the link went down early") };
        drop(kill);
        victim.join().unwrap();
        assert_eq!(a.next().await, Event::Down(b, Down::Reset));
        a.say(b, "anybody?");
        assert_eq!(a.next().await, Event::Down(b, Down::Refused));
    });
}

#[test]
fn another_life_or_another_cluster_at_the_address_refuses() {
    on_every_network(async |network| {
        let mut a = network.start("a");
        let (b, stranger) = (network.start("b"), network.start_in(ClusterId(8), "stranger", None));
        let old_b = Member { id: NodeId { incarnation: Incarnation(0), ..b.id() }, ..b.member.clone() };
        for gone in [&old_b, &stranger.member] {
            a.links.set_member(gone);
            a.say(gone.id, "not for you");
            assert_eq!(a.next().await, Event::Down(gone.id, Down::Refused));
        }
        assert!(b.events.is_empty() && stranger.events.is_empty());
    });
}

#[test]
fn a_new_life_is_never_dialled_at_the_old_address() {
    on_every_network(async |network| {
        let (mut a, mut b) = (network.start("a"), network.start("b"));
        let old_b = NodeId { incarnation: Incarnation(0), ..b.id() };
        a.links.set_member(&Member { id: old_b, ..member("b", &a.member.address) });
        a.say(b.id(), "for the new life");
        a.say(old_b, "for the old life");
        assert_eq!(a.next().await, Event::Down(old_b, Down::Refused));
        a.links.set_member(&b.member);
        b.hears(a.id(), "for the new life").await;
    });
}

#[test]
fn a_caller_is_told_why_it_is_refused() {
    on_control_thread(async {
        let a = OPEN.start("a");
        for (magic, version, reason) in [
            (b"keel", PROTOCOL_VERSION + 1, "protocol version"),
            (b"HTTP", PROTOCOL_VERSION, "only to tensorkeel"),
        ] {
            let (mut hello, mut answer) = (Vec::new(), Vec::new());
            frame::encode(&(magic, version.to_le_bytes()), &mut hello);
            let mut socket = TcpStream::connect(&a.member.address).await.unwrap();
            socket.write_all(&hello).await.unwrap();
            socket.read_to_end(&mut answer).await.unwrap();
            assert!(String::from_utf8_lossy(&answer).contains(reason));
        }
    });
}

#[test]
fn a_garbage_oversized_or_truncated_frame_closes_only_its_link() {
    on_control_thread(async {
        let (mut a, b) = OPEN.pair();
        let vandal = member("vandal", "nowhere").id;
        let frames: [&[u8]; 4] = [&[1, 0, 0, 0, 99], &[0, 0, 0, 0], &[0xff; 4], &[0, 0, 0, 1, 4]];
        for (serial, bad) in (1u64..).zip(frames) {
            let mut wire = Vec::new();
            let hello = (CLUSTER, vandal, "nowhere", a.id(), (0u8, serial));
            frame::encode(&(b"keel", PROTOCOL_VERSION.to_le_bytes(), hello), &mut wire);
            frame::encode(&(Channel::Policy, "good"), &mut wire);
            let mut socket = TcpStream::connect(&a.member.address).await.unwrap();
            socket.write_all(&[&wire, bad].concat()).await.unwrap();
            socket.shutdown().await.unwrap();
            a.hears(vandal, "good").await;
            assert_eq!(a.next().await, Event::Down(vandal, Down::Reset));
        }
        b.say(a.id(), "unharmed");
        a.hears(b.id(), "unharmed").await;
    });
}

#[test]
fn an_overflow_is_reported_at_both_ends_before_later_messages() {
    on_control_thread(async {
        let (mut a, mut b) = OPEN.pair();
        a.say(b.id(), "first");
        b.hears(a.id(), "first").await;
        let large = "x".repeat(MAX_MESSAGE_BYTES / 8);
        (0..9).for_each(|_| a.say(b.id(), &large));
        a.say(b.id(), "later");
        assert_eq!(a.next().await, Event::Down(b.id(), Down::Reset));
        assert_eq!(b.next().await, Event::Down(a.id(), Down::Reset));
        b.hears(a.id(), "later").await;
    });
}

#[test]
fn a_partition_loses_one_way_in_silence_and_resets_as_it_lifts() {
    on_every_network(async |network| {
        let (mut a, mut b) = network.pair();
        a.links.set_partition(Partition { mute_to: vec![b.id().key], ..Partition::default() });
        a.say(b.id(), "lost");
        b.say(a.id(), "the other way works");
        a.hears(b.id(), "the other way works").await;
        a.links.set_partition(Partition::default());
        assert_eq!(a.next().await, Event::Down(b.id(), Down::Reset));
        assert_eq!(b.next().await, Event::Down(a.id(), Down::Reset));
        a.say(b.id(), "healed");
        b.hears(a.id(), "healed").await;
    });
}

#[test]
fn a_deaf_node_hears_neither_messages_nor_the_end_of_their_link() {
    on_control_thread(async {
        let (mut a, mut b) = OPEN.pair();
        a.links.set_partition(Partition { deaf_to: vec![b.id().key], ..Partition::default() });
        b.say(a.id(), "lost");
        // A frame that is too long makes `a` hang up, which shows that it has read what came before.
        let mut wire = Vec::new();
        let hello = (CLUSTER, b.id(), &b.member.address, a.id(), (0u8, u64::MAX - 1));
        frame::encode(&(b"keel", PROTOCOL_VERSION.to_le_bytes(), hello), &mut wire);
        frame::encode(&(Channel::Policy, "lost too"), &mut wire);
        a.say(b.id(), "the other way works");
        b.hears(a.id(), "the other way works").await;
        let mut socket = TcpStream::connect(&a.member.address).await.unwrap();
        socket.write_all(&[&wire[..], &[0xff; 4]].concat()).await.unwrap();
        socket.read_to_end(&mut Vec::new()).await.ok();
        assert!(a.events.is_empty());
        a.links.set_partition(Partition::default());
        assert_eq!(a.next().await, Event::Down(b.id(), Down::Reset));
    });
}

#[test]
fn a_secured_node_that_has_needed_half_of_its_links_makes_the_rest() {
    let dir = tempfile::tempdir().unwrap();
    on_control_thread(async {
        let network = Network::secured(dir.path(), Payloads::Clear);
        let [mut a, mut b, mut c, d, mut e] = ["a", "b", "c", "d", "e"].map(|name| network.start(name));
        [&b, &c, &d, &e].into_iter().for_each(|other| a.links.set_member(&other.member));
        let meshing = tokio::task::spawn_local(a.links.clone().complete_mesh());
        let is_linked = |a: &Node, other: &Node| a.links.pulse(other.id()) != 0;

        for _ in 0..100 {
            a.say(b.id(), "ping");
            b.hears(a.id(), "ping").await;
            b.say(a.id(), "pong");
            a.hears(b.id(), "pong").await;
        }
        assert!([&c, &d, &e].into_iter().all(|other| !is_linked(&a, other)));

        a.say(c.id(), "that makes half");
        c.hears(a.id(), "that makes half").await;
        meshing.await.unwrap();
        while !is_linked(&a, &d) || !is_linked(&a, &e) {
            tokio::task::yield_now().await;
        }
        e.say(a.id(), "over the link that was waiting");
        a.hears(e.id(), "over the link that was waiting").await;
        assert!(e.events.try_recv().is_err());
    });
}

#[test]
fn a_link_is_closed_once_it_has_been_idle_for_a_whole_round_and_is_made_again_at_need() {
    on_control_thread(async {
        let (mut a, mut b) = OPEN.pair();
        for _ in 0..3 {
            a.say(b.id(), "one way");
            b.hears(a.id(), "one way").await;
            [&a, &b].iter().for_each(|node| node.links.close_idle(|_| false));
        }

        a.links.close_idle(|_| false);

        assert_eq!(a.next().await, Event::Down(b.id(), Down::Reset));
        assert_eq!(b.next().await, Event::Down(a.id(), Down::Reset));
        b.say(a.id(), "again");
        a.hears(b.id(), "again").await;
    });
}

#[test]
fn a_burst_of_costly_messages_leaves_the_thread_to_others_in_between() {
    const MESSAGES: u32 = 200;
    on_every_network(async |network| {
        let (a, b) = network.pair();
        for from in [&a, &b] {
            let channel = if from.id() == a.id() { Channel::Marks } else { Channel::Fetch };
            let (taken, links) = (Rc::new(std::cell::Cell::new(0)), b.links.clone());
            let count = taken.clone();
            b.links.subscribe(channel, move |from, number: u32| {
                assert_eq!(count.replace(number + 1), number);
                std::thread::sleep(Duration::from_millis(1));
                links.send(from, Channel::Policy, &"taken");
            });

            (0..MESSAGES).for_each(|number| from.links.send(b.id(), channel, &number));

            while let before @ ..MESSAGES = taken.get() {
                tokio::task::yield_now().await;
                assert!(taken.get() - before <= 10, "{} messages in one go", taken.get() - before);
            }
        }
    });
}
