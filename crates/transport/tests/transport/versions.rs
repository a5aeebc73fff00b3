//! Nodes of different releases.

use tensorkeel_core::{Protocol, Protocols, Since};
use tensorkeel_transport::Service;
use tensorkeel_transport::Urgency::Turn;

use super::streams::call;
use super::*;

/// A message that gained its first field in version 21.
type Grown = (Since<21, u8>, u8);
const SENT: Grown = (Since(7), 1);

/// A node that sends back each message and serves each exchange with what it understood.
fn release(network: &Network, name: &str, newest: u16) -> (Node, UnboundedReceiver<Grown>) {
    let listener = Listener::bind("127.0.0.1:0").unwrap().secured(network.0.clone());
    let protocols = Some(Protocols::up_to(Protocol(newest)));
    let member = Member { protocols, ..member(name, listener.local_addr().unwrap()) };
    let (node, (echoed, echoes)) = (Node::start(listener, member, CLUSTER, None), unbounded_channel());
    let links = node.links.clone();
    node.links.subscribe(Channel::Fetch, move |from, it: Grown| links.send(from, Channel::Moves, &it));
    node.links.subscribe(Channel::Moves, move |_, it| echoed.send(it).unwrap());
    node.streams.serve(Service::Chunks, |_, stream| {
        let understood: Grown = stream.receive(Turn)?;
        stream.send(&understood, Turn)
    });
    (node, echoes)
}

#[test]
fn a_pair_speaks_the_newest_version_that_both_have_whoever_calls() {
    on_every_network(async |network| {
        for (caller, callee, field) in [(21, 21, 7), (22, 21, 7), (21, 20, 0), (20, 21, 0)] {
            let ((a, mut echoes), (b, _)) = (release(&network, "a", caller), release(&network, "b", callee));
            // The callee has yet to see the caller's record.
            a.links.set_member(&b.member);

            a.links.send(b.id(), Channel::Fetch, &SENT);
            let on_stream = call(&a, b.id(), |it| it.send(&SENT, Turn).and_then(|()| it.receive(Turn)));

            assert_eq!([echoes.recv().await, on_stream.await.ok()], [Some((Since(field), 1)); 2]);
            assert_eq!(b.links.protocol_with(a.id()), Protocol(caller.min(callee)));
        }
    });
}

#[test]
fn what_was_queued_before_the_peer_turned_out_older_is_reported_lost() {
    on_control_thread(async {
        let ((mut a, mut echoes), (b, _)) = (release(&OPEN, "a", 21), release(&OPEN, "b", 20));
        a.links.send(b.id(), Channel::Fetch, &SENT);

        a.links.set_member(&b.member);
        a.links.send(b.id(), Channel::Fetch, &(Since::<21, u8>(7), 2u8));

        assert_eq!(a.next().await, Event::Down(b.id(), Down::Reset));
        assert_eq!(echoes.recv().await, Some((Since(0), 2)));
    });
}

#[test]
fn releases_that_are_not_neighbours_refuse_each_other_by_their_versions() {
    on_control_thread(async {
        let ((mut a, _), (b, _)) = (release(&OPEN, "a", 22), release(&OPEN, "b", 20));
        a.links.set_member(&b.member);

        a.say(b.id(), "anything");

        assert_eq!(a.next().await, Event::Down(b.id(), Down::Reset));
        assert!(a.links.refusal(|_| true).unwrap().1.contains("protocol versions 19 to 20, not 22"));
    });
}
