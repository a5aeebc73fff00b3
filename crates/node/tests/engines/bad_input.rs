//! Whatever an engine sends, it gets a clear error, nothing leaks, and others are still served.

use std::fmt::Debug;
use std::net::Shutdown;

use tensorkeel_core::engine::{
    Answer, DraftId, MAX_CALL_BLOCKS, MAX_INLINE_BYTES, Payload, Request, Response, SessionRequest, Span,
};
use tensorkeel_core::{
    BlockInfo, Error, MAX_BLOCK_BYTES, Namespace, OLDEST_PROTOCOL_VERSION, PROTOCOL_VERSION, Result,
};

use crate::node::{CAPACITY, Node};
use crate::raw::{NEVER, RawEngine, append, call, greet, hello, info, read};

#[track_caller]
fn assert_invalid(result: Result<impl Debug>, words: &str) {
    assert!(matches!(&result, Err(Error::Invalid(text)) if text.contains(words)), "{result:?}");
}

#[test]
fn an_engine_of_protocol_9_is_refused_in_a_frame_that_it_can_read() {
    let (node, mut wire) = (Node::start(), Vec::new());

    let (_, refusal, _) = greet(&node.socket, &hello(9));

    // That release reads these as `Err` and `Invalid`, and then the text.
    tensorkeel_core::frame::encode(&refusal, &mut wire);
    assert_eq!(wire[4..6], [1, 6]);
    assert_invalid(refusal, "install the same release");
}

#[test]
fn a_wrong_greeting_gets_a_reason_and_no_memory() {
    let node = Node::start();
    for (greeting, words) in [
        (&hello(PROTOCOL_VERSION + 2)[..], "protocol version"),
        (&hello(OLDEST_PROTOCOL_VERSION - 1)[..], "protocol version"),
        (b"GET / HTTP/1.1\r\n\r\n", "not an engine"),
        (b"\x05\0\0\0ELSE\x01", "not an engine"),
    ] {
        let (_, welcome, files) = greet(&node.socket, greeting);
        assert_invalid(welcome, words);
        assert!(files.is_empty());
    }
}

#[test]
fn an_engine_of_the_next_release_is_told_to_speak_the_node_s_version() {
    let node = Node::start();

    let (_, welcome, _) = greet(&node.socket, &hello(PROTOCOL_VERSION + 1));

    assert_eq!(welcome.unwrap().protocol.0, PROTOCOL_VERSION);
}

#[test]
fn a_bad_frame_ends_that_connection_but_not_its_pins() {
    let node = Node::start();
    let mut bystander = RawEngine::connect(&node.socket);
    let whole = call(1, NEVER, read());
    let frames = [
        (&b"\x03\0\0\0\xff\xff\xff"[..], "malformed"),
        (b"\0\0\0\0", "malformed"),
        (b"\xff\xff\xff\xff", "exceeds the limit"),
        (&whole[..2], "truncated"),
        (&whole[..whole.len() - 1], "truncated"),
    ];
    for (pins, (frame, words)) in (1..).zip(frames) {
        let mut engine = RawEngine::connect(&node.socket);
        engine.read();
        engine.write(frame);
        engine.socket.get_ref().shutdown(Shutdown::Write).unwrap();

        let last = engine.answer().unwrap();
        assert_eq!(last.id, Answer::CONNECTION);
        assert_invalid(last.result, words);
        assert_eq!((engine.answer(), bystander.pins()), (None, pins));
    }
}

#[test]
fn no_corruption_of_a_call_harms_the_node() {
    let node = Node::start();
    let sound = call(1, NEVER, append(vec![info(b"ab"), info(b"c")], Payload::Inline(b"abc"[..].into())));
    for (position, flip) in (0..sound.len()).flat_map(|position| [1, 0x80, 0xff].map(|flip| (position, flip)))
    {
        let (mut engine, mut frame) = (RawEngine::connect(&node.socket), sound.clone());
        frame[position] ^= flip;
        engine.write(&frame);
        engine.socket.get_ref().shutdown(Shutdown::Write).unwrap();
        while engine.answer().is_some() {}
    }
    RawEngine::connect(&node.socket).free();
    node.wait_until_used(0);
}

#[test]
fn impossible_reservations_are_refused() {
    let node = Node::start();
    let mut engine = RawEngine::connect(&node.socket);
    assert_invalid(engine.call(Request::Reserve(vec![64, 0], None, None)), "not 0");
    assert_invalid(
        engine.call(Request::Reserve(vec![MAX_BLOCK_BYTES as u32 + 1], None, None)),
        "a block has",
    );
    assert_invalid(engine.call(Request::Reserve(vec![1; MAX_CALL_BLOCKS + 1], None, None)), "at most");
    assert!(matches!(engine.call(Request::Reserve(vec![CAPACITY, 1], None, None)), Err(Error::Full(_))));
    assert!(engine.call(Request::Reserve(vec![CAPACITY], None, None)).is_ok());
}

#[test]
fn blocks_must_match_their_payload() {
    let node = Node::start();
    let mut engine = RawEngine::connect(&node.socket);
    let inline = |named: &[u8], sent: &[u8]| append(vec![info(named)], Payload::Inline(sent.to_vec().into()));
    let large = [0; MAX_INLINE_BYTES + 1];
    assert_invalid(engine.call(inline(b"abc", b"ab")), "2 were sent");
    assert_invalid(engine.call(inline(b"abc", b"abd")), "not version");
    assert_invalid(engine.call(inline(b"", b"")), "not 0");
    assert_invalid(engine.call(inline(&large, &large)), "need a reservation");

    let draft = engine.draft(b"abc").unwrap();
    assert_invalid(engine.call(append(vec![info(b"abcd")], Payload::Draft(draft))), "lengths");
    assert_invalid(engine.call(append(vec![info(b"abc")], Payload::Draft(draft))), "used up");
    assert_invalid(engine.call(append(vec![info(b"abc")], Payload::Draft(DraftId(99)))), "does not exist");
    assert_eq!(node.used_bytes(), 0);
}

#[test]
fn blocks_in_place_must_be_those_of_the_callers_view_and_named_once() {
    let node = Node::start();
    let (mut engine, mut other) = (RawEngine::connect(&node.socket), RawEngine::connect(&node.socket));
    let [a, b] = [b"a", b"b"].map(|bytes| info(bytes));
    engine.call(append(vec![a.clone(), b.clone()], Payload::Inline(b"ab"[..].into()))).unwrap();
    let (view, used_bytes) = (engine.read(), node.used_bytes());
    let in_place = |engine: &mut RawEngine, blocks: &[&BlockInfo], spans: &[Span]| {
        let reserved = engine.call(Request::Reserve(Vec::new(), None, None));
        let Ok(Response::Reserved { draft, .. }) = reserved else { panic!("{reserved:?}") };
        let spans = spans.iter().map(|span| (view.pin, *span)).collect();
        append(blocks.iter().copied().cloned().collect(), Payload::Pinned(spans, draft))
    };
    let span = |first, blocks| Span { first, blocks, ..view.spans[0] };

    let forgeries: [(&[&BlockInfo], &[Span]); 7] = [
        (&[&b], &[span(0, 1)]),
        (&[&a], &[span(0, 2)]),
        (&[&a], &[span(0, 0)]),
        (&[&a], &[span(u32::MAX, u32::MAX)]),
        (&[&a], &[Span { manifest: u64::MAX, ..span(0, 1) }]),
        (&[&a, &b, &a, &b], &[span(0, 2), span(0, 2)]),
        (&[&a, &b], &[span(0, 1), span(1, 1)]),
    ];
    for (blocks, spans) in forgeries {
        let request = in_place(&mut engine, blocks, spans);
        assert_invalid(engine.call(request), "not in the views");
    }
    let request = in_place(&mut other, &[&a], &[span(0, 1)]);
    assert_invalid(other.call(request), "not in the views");
    let mut request = in_place(&mut engine, &[&a, &b], &[span(0, 2)]);
    let Request::Session(SessionRequest::Append(foreign)) = &mut request else { unreachable!() };
    foreign.session.namespace = Namespace::new("another").unwrap();
    assert_invalid(engine.call(request), "not in the views");
    assert_eq!(node.used_bytes(), used_bytes);

    let request = in_place(&mut engine, &[&b], &[span(1, 1)]);
    engine.call(request).unwrap();
    let last = engine.read().spans[1];
    assert_eq!(engine.mapping.block(last, 0).unwrap().data, b"b");
}

#[test]
fn an_expired_call_is_not_started_and_still_uses_up_its_draft() {
    let node = Node::start();
    let mut engine = RawEngine::connect(&node.socket);
    let draft = engine.draft(b"abc").unwrap();
    for request in
        [append(vec![info(b"abc")], Payload::Draft(draft)), Request::Reserve(vec![64], None, None), read()]
    {
        engine.write(&call(1, 1, request));
        assert!(matches!(engine.answer().unwrap().result, Err(Error::Unavailable(_))));
    }
    assert_eq!((engine.pins(), node.used_bytes()), (0, 0));
}

#[test]
fn a_false_version_is_not_taken_for_the_chunk_that_has_it() {
    let node = Node::start();
    let mut engine = RawEngine::connect(&node.socket);
    engine.append(b"true").unwrap();

    for bytes in [&b"lies"[..], b"longer lies"] {
        let block = BlockInfo { version: info(b"true").version, ..info(bytes) };
        let draft = engine.draft(bytes).unwrap();
        assert_invalid(engine.call(append(vec![block], Payload::Draft(draft))), "version");
    }
}
