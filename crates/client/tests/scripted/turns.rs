//! Calls that are made of several others.

use std::time::{Duration, Instant};

use tensorkeel_client::{Error, Key};
use tensorkeel_core::engine::{
    Answer, Call, Changes, KeyRequest, MAX_CALL_KEY_BYTES, Rank, Request, Response, SessionRequest, View,
    WatchCursor,
};
use tensorkeel_core::{Incarnation, NodeId, NodeKey, Result};
use tokio::join;
use tokio::time::sleep;

use crate::blocks;
use crate::node::{Host, NAMESPACE, Node, view_of};

const DELAY: Duration = Duration::from_millis(100);

fn keys(texts: &[&str]) -> Vec<Key> {
    texts.iter().map(|text| Key::new(text.as_bytes()).unwrap()).collect()
}

/// Answers the next call after a while, and gives its deadline.
async fn answer_late(node: &mut Node, response: Response) -> Duration {
    let call = node.next().await;
    sleep(DELAY).await;
    node.answer(call.id, Ok(response)).await;
    Duration::from_micros(call.deadline_us)
}

/// Leaves an append unanswered and says that its shard is down. Gives the append, and the put that follows.
async fn fall_back(node: &mut Node, put: Result<Response>) -> (Call, Call) {
    let (append, mut is_down) = (node.next().await, true);
    loop {
        let call = node.next().await;
        if let Request::Keys(KeyRequest::Put(_)) = call.request {
            node.answer(call.id, put).await;
            return (append, call);
        }
        node.answer(call.id, Ok(Response::IsDown(std::mem::take(&mut is_down)))).await;
    }
}

#[tokio::test]
async fn all_steps_of_a_turns_call_have_one_deadline() {
    let (session, mut node) = Host::new().open(0).await;
    let (turn, keys) = (session.turn(), keys(&["a"]));

    let script = async {
        assert_eq!(
            answer_late(&mut node, Response::Count(0)).await,
            answer_late(&mut node, Response::Count(0)).await
        );
        assert_eq!(
            answer_late(&mut node, view_of(1, &[])).await,
            answer_late(&mut node, view_of(2, &[])).await
        );
        let (append, put) = fall_back(&mut node, Ok(Response::Versions(Vec::new()))).await;
        assert_eq!(append.deadline_us, put.deadline_us);
    };
    let calls = async {
        turn.prefix_len(&keys).await.unwrap();
        let _found = turn.resolve(&keys[..]).await.unwrap();
        turn.append(0, blocks(1, 1)).await.unwrap();
    };
    join!(script, calls);
}

#[tokio::test]
async fn a_stream_waits_for_no_longer_than_its_timeout_in_all() {
    let (session, mut node) = Host::new().open(2).await;
    let chunk = node.chunk(&["a", "b", "c"]);
    let Response::View(first) = view_of(1, &[(&chunk, 0..1)]) else { unreachable!() };
    let answers = [
        Response::View(View { arriving: 1, ..first }),
        view_of(2, &[(&chunk, 1..2)]),
        view_of(3, &[(&chunk, 2..3)]),
    ];
    let (mut stream, mut batches) = (session.turn().stream(keys(&["a", "b", "c"])), Vec::new());

    let (mut deadlines, began) = (Vec::new(), Instant::now());
    for answer in answers {
        let (batch, deadline) = join!(stream.next(), answer_late(&mut node, answer));
        batches.push(batch.unwrap());
        deadlines.push(deadline);
    }

    // Only the time in which nobody waited for the node may be added.
    assert!(deadlines[2].saturating_sub(deadlines[0]) <= began.elapsed() - 3 * DELAY);
}

#[tokio::test]
async fn a_watch_whose_node_always_has_more_ends_by_its_timeout() {
    let (client, mut node) = Host::new().connect().await;
    let watch = client.cache(NAMESPACE).unwrap().watch().with_timeout(DELAY);
    let cursor = WatchCursor { node: NodeId { key: NodeKey(1), incarnation: Incarnation(1) }, position: 0 };
    let page = Changes { is_reset: false, entries: Vec::new(), cursor, is_current: false };
    let script = async {
        // Far more than fit into the timeout, each far within it.
        for _ in 0..1000 {
            sleep(DELAY / 100).await;
            node.serve(Ok(Response::Changes(Box::new(page.clone())))).await;
        }
    };

    tokio::select! {
        changes = watch.changes() => assert!(changes.is_empty()),
        () = script => panic!("it is still asking"),
    }
}

#[tokio::test]
async fn a_refused_put_does_not_deny_the_append_that_was_given_up() {
    let (session, mut node) = Host::new().open(0).await;
    let turn = session.turn();

    let (outcome, (append, _)) =
        join!(turn.append(0, blocks(1, 1)), fall_back(&mut node, Err(Error::Full("no room".into()))));

    assert!(matches!(append.request, Request::Session(SessionRequest::Append(_))));
    assert!(matches!(outcome, Err(Error::Unconfirmed(_))), "{outcome:?}");
}

#[tokio::test]
async fn what_the_node_sheds_is_refused_unsent_until_its_word_has_aged() {
    let (session, mut node) = Host::new().open(0).await;
    // Virtual time, so that no stall of this machine ages it.
    tokio::time::pause();
    let _clock_stands_still = tokio::spawn(async {
        loop {
            tokio::task::yield_now().await;
        }
    });
    let say_so = async {
        let call = node.next().await;
        node.answer(Answer::CONNECTION, Ok(Response::Shedding(Rank(0)))).await;
        node.answer(call.id, Ok(Response::Count(0))).await;
    };
    join!(session.prefix_len(&[]), say_so).0.unwrap();

    assert!(session.append(blocks(1, 1)).await.unwrap_err().is_shed());

    tokio::time::advance(Duration::from_secs(1)).await;
    let (outcome, request) = join!(session.truncate(0), node.serve(Ok(crate::node::session_of(0))));
    assert!(matches!(request, Request::Session(SessionRequest::Append(append)) if append.truncate));
    outcome.unwrap();
}

#[tokio::test]
async fn many_waiting_turns_seldom_ask_whether_their_shards_are_down() {
    let (client, mut node) = Host::new().connect().await;
    for number in 0..400 {
        let cache = client.cache(NAMESPACE).unwrap();
        tokio::spawn(async move { cache.turn(&number.to_string()).await });
    }
    let began = Instant::now();

    let mut questions = 0;
    while questions < 2000 {
        let Call { id, request, .. } = node.next().await;
        if let Request::Session(SessionRequest::IsDown(_)) = request {
            node.answer(id, Ok(Response::IsDown(false))).await;
            questions += 1;
        }
    }

    assert!(began.elapsed() > 7 * DELAY);
}

#[tokio::test]
async fn keys_beyond_what_one_call_takes_are_counted_as_missed() {
    let (session, mut node) = Host::new().open(0).await;
    let fitting = (MAX_CALL_KEY_BYTES / 256) as u32;
    let (turn, prompt) = (session.turn(), vec![Key::new(&[7; 256]).unwrap(); fitting as usize + 5]);
    let Response::View(none) = view_of(1, &[]) else { unreachable!() };
    let script = async {
        for missed in [0, fitting, 0, fitting] {
            let mut call = node.next().await;
            while let Request::Release(_) = call.request {
                call = node.next().await;
            }
            node.answer(call.id, Ok(Response::View(View { missed, ..none.clone() }))).await;
        }
    };
    let calls = async {
        assert_eq!(turn.resolve(&prompt[..]).await.unwrap().missed(), fitting + 5);
        let (mut stream, mut missed) = (turn.stream(&prompt), 0);
        while let Some(batch) = stream.next().await.unwrap() {
            missed = batch.missed();
        }
        assert_eq!(missed, fitting + 5);
    };
    join!(script, calls);
}
