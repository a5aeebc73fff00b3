//! Credentials that change while connections are open.

use std::path::PathBuf;

use tensorkeel_transport::Service;
use tensorkeel_transport::Urgency::Turn;
use tensorkeel_trust::CERTIFICATE_FILE;
use tokio::task::spawn_blocking;

use super::streams::{call, exchange, serve_bytes};
use super::*;

const LIFE: Duration = Duration::from_secs(3600);

/// A node with a key of its own, which serves bytes.
struct Holder {
    node: Node,
    security: Security,
    dir: PathBuf,
}

impl Holder {
    fn start(authority: &Path, name: &str, payloads: Payloads) -> Self {
        let dir = authority.join(name);
        Authority::open(authority).unwrap().issue(Role::Node, LIFE, &dir).unwrap();
        let security = Security::new(&Credentials::load(&dir).unwrap(), payloads).unwrap();
        let node = Network(Some(security.clone())).start(name);
        serve_bytes(&node);
        Self { node, security, dir }
    }

    fn reload(&self) {
        self.security.renew(&Credentials::load(&self.dir).unwrap()).unwrap();
    }

    /// Leaves a link with `other`, and a pooled stream each way.
    async fn talk_with(&mut self, other: &mut Self) {
        let (near, far) = (&mut self.node, &mut other.node);
        near.links.set_member(&far.member);
        near.say(far.id(), "hello");
        far.hears(near.id(), "hello").await;
        call(near, far.id(), |stream| exchange(stream, 10)).await.unwrap();
        call(far, near.id(), |stream| exchange(stream, 10)).await.unwrap();
    }

    /// Checks that this node has hung up on `other`, and that neither gets through again.
    async fn has_shut_out(&mut self, other: &mut Self) {
        let (near, far) = (&mut self.node, &mut other.node);
        let (near_id, far_id) = (near.id(), far.id());
        assert_eq!(near.next().await, Event::Down(far_id, Down::Reset));
        assert_eq!(far.next().await, Event::Down(near_id, Down::Reset));
        for (from, to) in [(near, far_id), (far, near_id)] {
            from.say(to, "again");
            assert_eq!(from.next().await, Event::Down(to, Down::Reset));
            assert!(call(from, to, |stream| exchange(stream, 10)).await.is_err());
        }
    }
}

#[test]
fn a_revoked_holder_loses_its_links_and_streams_and_nobody_else_does() {
    for payloads in [Payloads::Clear, Payloads::Encrypted] {
        on_control_thread(async {
            let dir = tempfile::tempdir().unwrap();
            let [mut a, mut b, mut thief] =
                ["a", "b", "thief"].map(|it| Holder::start(dir.path(), it, payloads));
            a.talk_with(&mut b).await;
            a.talk_with(&mut thief).await;
            // One stream is between exchanges at the callee. On the other, the callee is reading.
            let (streams, to) = (thief.node.streams.clone(), a.node.id());
            let (reading, is_reading) = std::sync::mpsc::channel();
            a.node.streams.serve(Service::Weights, move |_, stream| {
                stream.receive::<()>(Turn)?;
                reading.send(()).unwrap();
                stream.receive::<()>(Turn).and_then(|()| stream.send(&"secret", Turn))
            });
            let open = move || {
                let [mut idle, mut busy] =
                    [Service::Chunks, Service::Weights].map(|it| streams.connect(to, it).unwrap());
                exchange(&mut idle, 10).unwrap();
                busy.send(&(), Turn).unwrap();
                is_reading.recv().map(|()| (idle, busy)).unwrap()
            };
            let (mut idle, mut busy) = spawn_blocking(open).await.unwrap();

            let authority = Authority::open(dir.path()).unwrap();
            authority.revoke(&thief.dir.join(CERTIFICATE_FILE)).unwrap();
            authority.give_revocations(&a.dir).unwrap();
            a.reload();

            let ends = move || {
                [idle.receive::<String>(Turn), busy.send(&(), Turn).and_then(|()| busy.receive(Turn))]
            };
            for end in spawn_blocking(ends).await.unwrap() {
                assert_ne!(end.unwrap_err().kind(), std::io::ErrorKind::TimedOut);
            }
            a.has_shut_out(&mut thief).await;
            assert!(thief.node.links.refusal(|_| true).unwrap().1.contains("has been revoked"));
            a.talk_with(&mut b).await;
        });
    }
}

#[test]
fn a_renewal_ends_no_connection_unless_it_drops_the_peer_s_authority() {
    on_control_thread(async {
        let (old, new) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let [mut a, mut b] = ["a", "b"].map(|name| Holder::start(old.path(), name, Payloads::Clear));
        let mut c = Holder::start(new.path(), "c", Payloads::Clear);
        a.talk_with(&mut b).await;

        Authority::open(old.path()).unwrap().issue(Role::Node, LIFE, &a.dir).unwrap();
        a.reload();
        a.talk_with(&mut b).await;

        Authority::open(new.path()).unwrap().issue(Role::Node, LIFE, &a.dir).unwrap();
        a.reload();
        a.has_shut_out(&mut b).await;
        a.talk_with(&mut c).await;
    });
}
