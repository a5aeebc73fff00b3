//! Who is let in, and what somebody on the wire can see and do.

use std::cell::RefCell;
use std::io::{ErrorKind, Read, Seek, Write};
use std::os::fd::AsFd;
use std::sync::Arc;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use rustls::{ClientConfig, ClientConnection, RootCertStore, StreamOwned};
use tensorkeel_core::{PROTOCOL_VERSION, frame};
use tensorkeel_transport::Service;
use tensorkeel_transport::Urgency::Turn;
use tensorkeel_trust::MEMBER_NAME;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::{spawn_blocking, spawn_local};

use super::streams::{call, exchange, pattern, serve_bytes};
use super::*;

/// An ordinary TLS client that trusts the authority of `trusting`, and shows `showing`.
fn client(trusting: &Credentials, showing: Option<&Credentials>) -> ClientConfig {
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(trusting.authorities());
    #[allow(deprecated, reason = "ring is the only provider")]
    let config = ClientConfig::builder().with_root_certificates(roots);
    match showing {
        Some(credentials) => config.with_client_auth_cert(credentials.chain(), credentials.key()).unwrap(),
        None => config.with_no_client_auth(),
    }
}

fn connection(config: ClientConfig) -> ClientConnection {
    ClientConnection::new(Arc::new(config), MEMBER_NAME.try_into().unwrap()).unwrap()
}

/// Greets `to` by hand, lets `go_on` write more, and returns whether the greeting was accepted.
async fn greet(
    config: ClientConfig,
    to: &Member,
    go_on: impl FnOnce(&mut StreamOwned<ClientConnection, std::net::TcpStream>) + Send + 'static,
) -> bool {
    let (mut hello, address) = (Vec::new(), to.address.clone());
    let body = (CLUSTER, member("by hand", "").id, "nowhere", to.id, (0u8, 1u64));
    frame::encode(&(b"keel", PROTOCOL_VERSION.to_le_bytes(), body), &mut hello);
    let greet = move || {
        let mut tls = StreamOwned::new(connection(config), std::net::TcpStream::connect(address).unwrap());
        tls.write_all(&hello).ok();
        go_on(&mut tls);
        let mut answer = [0; frame::HEADER_BYTES + 1];
        tls.read_exact(&mut answer).is_ok() && answer[frame::HEADER_BYTES] == 0
    };
    spawn_blocking(greet).await.unwrap()
}

fn message(text: &str) -> Vec<u8> {
    let mut wire = Vec::new();
    frame::encode(&(Channel::Policy, text), &mut wire);
    wire
}

/// `to` as seen through a relay, which lets `meddle` at all that passes either way.
async fn tapped(to: &Member, meddle: impl Fn(&mut [u8]) + 'static) -> Member {
    let (listener, meddle) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), Rc::new(meddle));
    let (address, target) = (listener.local_addr().unwrap().to_string(), to.address.clone());
    spawn_local(async move {
        while let Ok((near, _)) = listener.accept().await {
            let (near, far) = (near.into_split(), TcpStream::connect(&target).await.unwrap().into_split());
            for (mut from, mut to) in [(near.0, far.1), (far.0, near.1)] {
                let (meddle, mut buffer) = (meddle.clone(), vec![0; 1 << 16]);
                spawn_local(async move {
                    while let Ok(count @ 1..) = from.read(&mut buffer).await {
                        meddle(&mut buffer[..count]);
                        to.write_all(&buffer[..count]).await.ok();
                    }
                });
            }
        }
    });
    Member { address, ..to.clone() }
}

#[test]
fn only_a_node_s_certificate_from_the_cluster_s_authority_is_heard() {
    on_control_thread(async {
        let (ours, theirs) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let mut a = Network::secured(ours.path(), Payloads::Clear).start("a");
        let (node, etcd) = (issue(ours.path(), Role::Node), issue(ours.path(), Role::Etcd(&["etcd".into()])));
        let (operator, foreign) = (issue(ours.path(), Role::Operator), issue(theirs.path(), Role::Node));

        for showing in [None, Some(&foreign), Some(&operator), Some(&etcd)] {
            assert!(
                !greet(client(&node, showing), &a.member, |tls| drop(tls.write(&message("forged")))).await
            );
        }

        assert!(greet(client(&node, Some(&node)), &a.member, |tls| drop(tls.write(&message("true")))).await);
        a.hears(member("by hand", "").id, "true").await;
        assert!(Security::new(&operator, Payloads::Clear).is_err());
    });
}

#[test]
fn a_long_chain_of_certificates_is_refused_before_any_path_through_it_is_tried() {
    on_control_thread(async {
        let dir = tempfile::tempdir().unwrap();
        let node = issue(dir.path(), Role::Node);

        // Both chains are sound, so only their length can get them refused.
        for (intermediates, is_heard) in [(3, true), (4, false)] {
            let a = Network::secured(dir.path(), Payloads::Clear).start("a");
            let chain = [node.chain(), vec![node.authorities().remove(0); intermediates]].concat();
            let mut roots = RootCertStore::empty();
            roots.add_parsable_certificates(node.authorities());
            #[allow(deprecated, reason = "ring is the only provider")]
            let config = ClientConfig::builder().with_root_certificates(roots);
            let config = config.with_client_auth_cert(chain, node.key()).unwrap();
            assert_eq!(greet(config, &a.member, |_| {}).await, is_heard);
        }
    });
}

#[test]
fn a_stranger_at_a_member_s_address_gets_nothing_and_does_not_prove_its_death() {
    on_control_thread(async {
        let (ours, theirs) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        for strangers in [OPEN, Network::secured(theirs.path(), Payloads::Clear)] {
            let mut a = Network::secured(ours.path(), Payloads::Clear).start("a");
            let impostor = strangers.start_in(ClusterId(8), "b", None);
            serve_bytes(&impostor);
            a.links.set_member(&impostor.member);

            a.say(impostor.id(), "secret");

            assert_eq!(a.next().await, Event::Down(impostor.id(), Down::Reset));
            let error = call(&a, impostor.id(), |stream| exchange(stream, 1)).await.unwrap_err();
            assert_ne!(error.kind(), ErrorKind::ConnectionRefused);
            assert!(impostor.events.is_empty());
        }
    });
}

#[test]
fn the_wire_never_shows_a_message_and_shows_payloads_only_if_both_ends_allow_it() {
    use Payloads::{Clear, Encrypted};
    let dir = tempfile::tempdir().unwrap();
    for (caller, callee) in [(Clear, Clear), (Clear, Encrypted), (Encrypted, Clear)] {
        on_control_thread(async {
            let a = Network::secured(dir.path(), caller).start("a");
            let mut b = Network::secured(dir.path(), callee).start("b");
            let (seen, mut file) = (Rc::new(RefCell::new(Vec::<u8>::new())), tempfile::tempfile().unwrap());
            file.write_all(&pattern(300_000)).and_then(|()| file.rewind()).unwrap();
            b.streams.serve(Service::Chunks, move |_, stream| {
                let len = stream.receive(Turn)?;
                stream.send(&"from a file", Turn)?;
                stream.write_mapped(file.as_fd(), &[(0..len, &pattern(len as usize))], Arc::new(()), Turn)?;
                stream.receive(Turn)
            });
            let tap = seen.clone();
            a.links.set_member(&tapped(&b.member, move |bytes| tap.borrow_mut().extend(&*bytes)).await);

            a.say(b.id(), "a confidential message");
            b.hears(a.id(), "a confidential message").await;
            call(&a, b.id(), |stream| exchange(stream, 300_000)).await.unwrap();

            let shows = |text: &[u8]| seen.borrow().windows(text.len()).any(|window| window == text);
            assert!(!shows(b"confidential"));
            assert_eq!(shows(&pattern(100)), (caller, callee) == (Clear, Clear));
        });
    }
}

#[test]
fn orders_and_receipts_for_saved_weights_never_leave_tls() {
    on_control_thread(async {
        let dir = tempfile::tempdir().unwrap();
        let (a, b) = Network::secured(dir.path(), Payloads::Clear).pair();
        b.streams.serve(Service::Saves, |_, stream| {
            stream.receive::<String>(Turn)?;
            stream.send(&"a confidential receipt", Turn)
        });
        let seen = Rc::new(RefCell::new(Vec::<u8>::new()));
        let tap = seen.clone();
        a.links.set_member(&tapped(&b.member, move |bytes| tap.borrow_mut().extend(&*bytes)).await);

        let (streams, to) = (a.streams.clone(), b.id());
        let receipt = tokio::task::spawn_blocking(move || {
            let mut stream = streams.connect(to, Service::Saves)?;
            stream.send(&"a confidential order", Turn)?;
            stream.receive::<String>(Turn)
        });

        assert_eq!(receipt.await.unwrap().unwrap(), "a confidential receipt");
        let seen = seen.borrow();
        assert!(!seen.is_empty() && !seen.windows(12).any(|window| window == b"confidential"));
    });
}

#[test]
fn a_message_that_was_altered_on_the_wire_ends_its_link() {
    on_control_thread(async {
        let dir = tempfile::tempdir().unwrap();
        let (a, mut b) = Network::secured(dir.path(), Payloads::Clear).pair();
        let armed = Rc::new(std::cell::Cell::new(false));
        let trigger = armed.clone();
        let flip =
            move |bytes: &mut [u8]| bytes[bytes.len() / 2] ^= u8::from(bytes.len() > 99 && trigger.get());
        a.links.set_member(&tapped(&b.member, flip).await);
        a.say(b.id(), "intact");
        b.hears(a.id(), "intact").await;

        armed.set(true);
        a.say(b.id(), &"x".repeat(200));

        assert_eq!(b.next().await, Event::Down(a.id(), Down::Reset));
    });
}

#[test]
fn a_link_survives_a_handshake_in_tiny_records_and_a_change_of_keys() {
    on_control_thread(async {
        let dir = tempfile::tempdir().unwrap();
        let mut a = Network::secured(dir.path(), Payloads::Clear).start("a");
        let node = issue(dir.path(), Role::Node);
        let mut config = client(&node, Some(&node));
        config.max_fragment_size = Some(64);

        let rekey = greet(config, &a.member, |tls| {
            tls.conn.refresh_traffic_keys().unwrap();
            tls.write_all(&message("under new keys")).unwrap();
        });

        assert!(rekey.await);
        a.hears(member("by hand", "").id, "under new keys").await;
    });
}

#[test]
fn no_mangled_handshake_harms_the_listener() {
    on_control_thread(async {
        let dir = tempfile::tempdir().unwrap();
        let (mut a, b) = Network::secured(dir.path(), Payloads::Clear).pair();
        let (node, mut random) = (issue(dir.path(), Role::Node), StdRng::seed_from_u64(1));
        // A panic in a task would pass unseen here, but ends a real node.
        let (thread, usual) = (std::thread::current().id(), std::panic::take_hook());
        std::panic::set_hook(Box::new(move |panic| {
            usual(panic);
            if std::thread::current().id() == thread {
                std::process::abort();
            }
        }));
        for round in 0..2000 {
            let (mut config, mut wire) = (client(&node, None), Vec::new());
            config.max_fragment_size = (round % 2 == 0).then(|| random.random_range(32..100));
            connection(config).write_tls(&mut wire).unwrap();
            wire.extend_from_within(..random.random_range(0..wire.len()));
            for _ in 0..random.random_range(1..4) {
                let at = random.random_range(0..if round % 3 == 0 { 12 } else { wire.len() });
                wire[at] = if random.random() { random.random() } else { random.random_range(0..24) };
            }
            let mut socket = TcpStream::connect(&a.member.address).await.unwrap();
            socket.write_all(&wire).await.unwrap();
            socket.shutdown().await.ok();
            socket.read_to_end(&mut Vec::new()).await.ok();
        }
        b.say(a.id(), "unharmed");
        a.hears(b.id(), "unharmed").await;
    });
}

#[test]
fn a_node_blames_itself_for_refusals_only_if_they_outnumber_its_links() {
    let dirs = [(); 2].map(|()| tempfile::tempdir().unwrap());
    on_control_thread(async {
        let [ours, theirs] = dirs.each_ref().map(|dir| Network::secured(dir.path(), Payloads::Clear));
        for stranger in [OPEN, theirs] {
            let ((mut a, b), mut odd) = (ours.pair(), stranger.start("odd"));
            b.say(a.id(), "hello");
            a.hears(b.id(), "hello").await;
            a.links.set_member(&odd.member);
            a.say(odd.id(), "hello");
            odd.links.set_member(&b.member);
            odd.say(b.id(), "hello");
            assert_eq!(a.next().await, Event::Down(odd.id(), Down::Reset));
            assert_eq!(odd.next().await, Event::Down(b.id(), Down::Reset));

            assert_eq!(a.links.refusal(|_| true), None);
            assert_eq!(odd.links.refusal(|_| true).map(|(peer, _)| peer), Some(b.id()));
            assert_eq!(odd.links.refusal(|peer| peer != b.id()), None);
        }
    });
}
