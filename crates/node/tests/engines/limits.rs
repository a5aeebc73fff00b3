//! No engine can make the node hold an unbounded amount, or make it wait.

use std::io::{ErrorKind, Write};
use std::time::Duration;

use tensorkeel_core::engine::{DraftId, OperatorRequest, PinId, Request, Response, SessionRequest};
use tensorkeel_core::{Error, Name, SessionId};
use tensorkeel_node::engines::Access;

use crate::node::{CAPACITY, Node};
use crate::raw::{NEVER, RawEngine, call, read, session, status};

/// Repeats `request` until it is refused, and gives the reason.
fn exhaust(engine: &mut RawEngine, request: &Request) -> Error {
    let batch = call(1, NEVER, request.clone()).repeat(512);
    let refusal = (0..256).find_map(|_| {
        engine.write(&batch);
        (0..512).filter_map(|_| engine.answer().unwrap().result.err()).last()
    });
    refusal.expect("there is a quota")
}

#[test]
fn pins_and_drafts_have_a_quota_for_each_engine() {
    let node = Node::start();
    let quotas = [
        (read(), Request::Release(PinId(1))),
        (Request::Reserve(vec![], None, None), Request::Discard(DraftId(1))),
    ];
    for (take, give_back) in quotas {
        let mut greedy = RawEngine::connect(&node.socket);
        assert!(matches!(exhaust(&mut greedy, &take), Error::Full(_)));
        assert!(RawEngine::connect(&node.socket).call(take.clone()).is_ok());

        greedy.post(give_back);
        assert!(greedy.call(take).is_ok());
    }
}

#[test]
fn a_large_put_waits_for_another_but_not_for_ever() {
    let node = Node::start();
    let mut engine = RawEngine::connect(&node.socket);
    let reserve = |id, session| call(id, NEVER, Request::Reserve(vec![CAPACITY / 4], session, None));

    engine.write(&[reserve(1, None), reserve(2, None), reserve(3, Some(session()))].concat());

    let answers = [(); 3].map(|()| engine.answer().unwrap());
    assert_eq!(answers.map(|answer| (answer.id, answer.result.is_ok())), [(1, true), (3, true), (2, true)]);
}

#[test]
fn calls_beyond_the_limit_are_refused_and_the_others_answered() {
    const CALLS: usize = 33_000;
    let node = Node::start();
    let (mut engine, mut other) = (RawEngine::connect(&node.socket), RawEngine::connect(&node.socket));
    engine.write(&call(1, NEVER, Request::Session(SessionRequest::Home(session()))).repeat(CALLS));
    engine.write(&call(2, NEVER, Request::Reserve(vec![], None, None)));

    let answers = std::iter::from_fn(|| engine.answer()).take_while(|answer| answer.id == 1);
    let refusals: Vec<_> = answers.map(|answer| answer.result).collect();
    assert!(
        !refusals.is_empty() && refusals.iter().all(|result| matches!(result, Err(Error::Unavailable(_))))
    );

    other.free();
    assert!((refusals.len()..CALLS).all(|_| engine.answer().unwrap().result.is_ok()));
    assert!(engine.call(status()).is_ok());
}

#[test]
fn an_engine_that_does_not_read_is_not_read_either_and_loses_no_answer() {
    let node = Node::start();
    let mut deaf = RawEngine::connect(&node.socket);
    let frame = call(1, NEVER, status());
    let batch = frame.repeat(1000);
    deaf.socket.get_ref().set_write_timeout(Some(Duration::from_millis(300))).unwrap();
    let mut sent = 0;
    loop {
        match deaf.socket.get_mut().write(&batch[sent % frame.len()..]) {
            Ok(len) => sent += len,
            Err(error) => break assert_eq!(error.kind(), ErrorKind::WouldBlock),
        }
        assert!(sent < 32 << 20, "the node buffers answers without limit");
    }

    assert_eq!(RawEngine::connect(&node.socket).pins(), 0);
    assert!((0..sent / frame.len()).all(|_| deaf.answer().unwrap().result.is_ok()));
}

#[test]
fn listings_are_not_made_for_an_engine_that_does_not_read_them() {
    let node = Node::start();
    let mut deaf = RawEngine::connect(&node.socket);
    deaf.write(&call(1, NEVER, Request::Operator(OperatorRequest::Sessions(None))).repeat(100));
    deaf.answer().unwrap();

    let Ok(Response::Status(status)) = RawEngine::connect(&node.socket).call(status()) else { panic!() };
    assert!(status.takeovers <= 30, "{} listings were made", status.takeovers);
    assert!((1..100).all(|_| matches!(deaf.answer().unwrap().result, Err(Error::Miss(_)))));
}

#[test]
fn few_of_an_engine_s_reads_wait_at_once() {
    let node = Node::start();
    let mut engine = RawEngine::connect(&node.socket);
    let slow = SessionId { name: Name::new("slow").unwrap(), ..crate::raw::session() };
    engine.write(&call(1, NEVER, Request::Session(SessionRequest::Read(slow, None))).repeat(2000));

    let Ok(Response::Status(status)) = engine.call(status()) else { panic!() };
    assert!((1..=256).contains(&status.takeovers), "{} reads were begun", status.takeovers);
}

#[test]
fn reads_that_wait_hold_up_no_other_session() {
    let node = Node::start();
    let mut engine = RawEngine::connect(&node.socket);
    let slow = SessionId { name: Name::new("slow").unwrap(), ..session() };
    engine.write(&call(1, NEVER, Request::Session(SessionRequest::Read(slow, None))).repeat(2000));

    assert!(matches!(engine.call(read()), Ok(Response::View(_))));
}

#[test]
fn calls_that_can_end_together_let_others_run_in_between_and_keep_their_order() {
    const CALLS: u64 = 1000;
    let node = Node::start();
    let (mut engine, mut other) = (RawEngine::connect(&node.socket), RawEngine::connect(&node.socket));
    let long = SessionId { name: Name::new("long").unwrap(), ..session() };
    let home = |id| call(id, NEVER, Request::Session(SessionRequest::Home(long.clone())));
    engine.write(&Vec::from_iter((1..=CALLS).flat_map(home)));
    // Calls that still queue for their first step would be woken before the others.
    let later = SessionId { name: Name::new("later").unwrap(), ..session() };
    engine.call(Request::Session(SessionRequest::Home(later))).unwrap();

    let ended = other.call(Request::Session(SessionRequest::Free(long, None)));

    assert!(matches!(ended, Ok(Response::Count(..500))), "{ended:?}");
    assert_eq!(Vec::from_iter((0..CALLS).map(|_| engine.answer().unwrap().id)), Vec::from_iter(1..=CALLS));
}

#[test]
fn without_a_quota_one_engine_may_pin_the_whole_arena_many_times() {
    let node = Node::start();
    let mut engine = RawEngine::connect(&node.socket);
    engine.append(&vec![7; CAPACITY as usize]).unwrap();

    assert!((0..10).all(|_| engine.call(read()).is_ok()));
}

#[test]
fn a_quota_covers_the_views_and_reservations_of_all_the_connections_of_a_process() {
    let node = Node::with(Access { quota_bytes: Some(250_000), ..Access::default() });
    let (mut first, mut second) = (RawEngine::connect(&node.socket), RawEngine::connect(&node.socket));
    let reserve = Request::Reserve(vec![100_000], None, None);
    first.append(&[7; 100_000]).unwrap();
    let view = first.read();
    second.call(reserve.clone()).unwrap();

    for request in [read(), reserve] {
        assert!(matches!(second.call(request), Err(Error::Full(text)) if text.contains("--engine-quota")));
    }

    first.post(Request::Release(view.pin));
    assert_eq!(first.pins(), 0);
    assert!(second.call(read()).is_ok());
}
