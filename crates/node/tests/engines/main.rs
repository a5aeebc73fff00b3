//! The engines' gateway, over real sockets and with real processes.

mod bad_input;
mod deaths;
mod limits;
mod node;
mod raw;

use std::fs;
use std::os::unix::fs::{MetadataExt, PermissionsExt};

use socket2::{Domain, SockAddr, Socket, Type};
use tensorkeel_core::engine::{Payload, Request};
use tensorkeel_memory::Arena;
use tensorkeel_node::engines::{Access, Engines};
use tensorkeel_node::store::Memory;

use crate::node::Node;
use crate::raw::{RawEngine, append, info};

#[test]
fn blocks_arrive_inline_or_in_place_and_stay_pinned_until_released() {
    let node = Node::start();
    let (mut writer, mut reader) = (RawEngine::connect(&node.socket), RawEngine::connect(&node.socket));
    let small: Vec<u8> = (0..=u8::MAX).cycle().take(1030).collect();
    writer.call(append(small.chunks(1).map(info).collect(), Payload::Inline(small.clone().into()))).unwrap();
    writer.append(&[7; 100_000]).unwrap();

    let view = reader.read();
    writer.free();
    writer.post(Request::Release(view.pin));
    assert_eq!(writer.pins(), 1, "one engine cannot release another's pin");

    assert_eq!(view.spans.iter().map(|span| span.blocks).collect::<Vec<_>>(), [1024, 6, 1]);
    let blocks = view.spans.iter().flat_map(|&span| (0..span.blocks).map(move |position| (span, position)));
    let bytes = blocks.flat_map(|(span, position)| reader.mapping.block(span, position).unwrap().data);
    assert!(bytes.eq(small.iter().chain(&[7; 100_000])));

    reader.post(Request::Release(view.pin));
    assert_eq!((reader.pins(), node.used_bytes()), (0, 0));
}

#[test]
fn a_node_that_exits_frees_nothing_under_a_view() {
    let node = Node::start();
    let mut engine = RawEngine::connect(&node.socket);
    engine.append(&[7; 1000]).unwrap();
    let view = engine.read();

    let arena = node.stop();

    assert!(arena.usage().used_bytes >= 1000);
    assert_eq!(engine.mapping.block(view.spans[0], 0).unwrap().data, [7; 1000]);
}

#[tokio::test]
async fn a_socket_is_private_and_replaces_only_an_abandoned_one() {
    let dir = tempfile::tempdir().unwrap();
    let memory = Memory::new(Arena::new(4096).unwrap(), Memory::RELEASE_WAIT);
    let bind = |name, group| {
        Engines::bind(&dir.path().join(name), Access { group, ..Access::default() }, memory.clone())
    };
    let mode = |name| fs::metadata(dir.path().join(name)).unwrap().permissions().mode() & 0o777;

    let address = SockAddr::unix(dir.path().join("private")).unwrap();
    Socket::new(Domain::UNIX, Type::STREAM, None).unwrap().bind(&address).unwrap();
    let _listening = bind("private", None).unwrap();
    assert_eq!(mode("private"), 0o600);
    assert!(bind("private", None).is_err());

    fs::write(dir.path().join("file"), "precious").unwrap();
    assert!(bind("file", None).is_err());

    bind("shared", Some(dir.path().metadata().unwrap().gid())).unwrap();
    assert_eq!(mode("shared"), 0o660);
}
