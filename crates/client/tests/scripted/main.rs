//! The client against a node that answers late, wrongly or never, exactly when a test wants it to.

mod node;
mod turns;

use std::task::{Context, Waker};
use std::time::Duration;

use node::{Host, NAMESPACE, session_of, view_of};
use tensorkeel_client::{Bytes, Client, Error, Key, Namespace, Version};
use tensorkeel_core::engine::{DraftId, KeyRequest, Payload, PinId, Request, Response, SessionRequest, View};
use tensorkeel_core::{Incarnation, MAX_BLOCK_BYTES, NodeId, NodeKey, Protocol, frame};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::join;

const BRIEFLY: Duration = Duration::from_millis(10);

fn blocks(count: u8, len: usize) -> Vec<(Key, Bytes)> {
    (0..count).map(|i| (Key::new(&[i]).unwrap(), vec![i + 1; len].into())).collect()
}

#[tokio::test]
async fn blocks_are_found_across_spans_and_released_by_their_last_clone() {
    let (session, mut node) = Host::new().open(4).await;
    let (first, second) = (node.chunk(&["a", "bb", "ccc"]), node.chunk(&["d", "ee", "fff"]));
    let (view, _) = join!(session.resolve(), node.serve(Ok(view_of(7, &[(&first, 1..3), (&second, 0..2)]))));
    let view = view.unwrap();

    let expected = ["bb", "ccc", "d", "ee"].map(str::as_bytes);
    assert_eq!(view.iter().map(|block| block.data()).collect::<Vec<_>>(), expected);
    assert_eq!((0..9).filter_map(|i| view.get(i)).map(|block| block.key()).collect::<Vec<_>>(), expected);
    view.verify().unwrap();

    drop(view.clone());
    let (_, request) = join!(session.truncate(0), node.serve(Ok(session_of(0))));
    assert!(matches!(request, Request::Session(_)), "a clone released the pin");
    drop(view);
    assert_eq!(node.next().await.request, Request::Release(PinId(7)));
}

#[tokio::test]
async fn verify_notices_bytes_that_changed() {
    let (session, mut node) = Host::new().open(1).await;
    let chunk = node.chunk(&["intact"]);
    let (view, _) = join!(session.resolve(), node.serve(Ok(view_of(1, &[(&chunk, 0..1)]))));
    drop(chunk);
    node.store.reserve(&[6]).unwrap().block_mut(0).fill(0);
    assert!(matches!(view.unwrap().verify(), Err(Error::Miss(_))));
}

#[tokio::test]
async fn late_answers_are_given_back_before_the_socket_closes() {
    let (session, mut node) = Host::new().open(0).await;
    let hasty = session.with_timeout(BRIEFLY);
    assert!(matches!(hasty.resolve().await, Err(Error::Unavailable(_))));
    assert!(matches!(hasty.append(blocks(1, 1 << 20)).await, Err(Error::Unavailable(_))));
    drop((session, hasty));

    node.serve(Ok(view_of(3, &[]))).await;
    node.serve(Ok(Response::Reserved { draft: DraftId(4), offsets: vec![0] })).await;
    assert_eq!(node.next().await.request, Request::Release(PinId(3)));
    assert_eq!(node.next().await.request, Request::Discard(DraftId(4)));
    assert!(node.frame().await.is_none());
}

#[tokio::test]
async fn an_answer_that_arrived_for_a_dropped_call_is_given_back() {
    let (session, mut node) = Host::new().open(0).await;
    let mut resolve = Box::pin(session.resolve());
    assert!(tokio::time::timeout(Duration::ZERO, &mut resolve).await.is_err());
    node.serve(Ok(view_of(3, &[]))).await;
    // Answers are delivered in order, so after this one the view is waiting for its caller.
    join!(session.truncate(0), node.serve(Ok(session_of(0)))).0.unwrap();

    drop(resolve);
    assert_eq!(node.next().await.request, Request::Release(PinId(3)));
}

#[tokio::test]
async fn an_unconfirmed_append_is_repeated_exactly() {
    let (session, mut node) = Host::new().open(5).await;
    assert!(matches!(session.with_timeout(BRIEFLY).append(blocks(2, 10)).await, Err(Error::Unconfirmed(_))));
    let first = node.serve(Ok(session_of(7))).await;

    let script = async {
        node.serve(Ok(Response::Overlap(Default::default()))).await;
        node.serve(Ok(session_of(7))).await
    };
    let (versions, second) = join!(session.append(blocks(2, 10)), script);
    assert_eq!((first, versions.unwrap().len(), session.len()), (second, 2, 7));
}

#[tokio::test]
async fn an_early_answer_does_not_vouch_for_the_blocks_of_another_prompt() {
    let (session, mut node) = Host::new().open(3).await;
    let (turn, chunk) = (session.turn(), node.chunk(&["a", "b", "c"]));
    let [first, second] =
        [["a", "b", "c"], ["x", "b", "c"]].map(|keys| keys.map(|key| Key::new(key.as_bytes()).unwrap()));
    let Response::View(two) = view_of(1, &[(&chunk, 0..2)]) else { unreachable!() };
    let early = node.serve(Ok(Response::View(View { arriving: 1, ..two })));
    let (early, _) = join!(turn.resolve_early(&first[..], 2), early);
    assert_eq!(early.as_ref().unwrap().len(), 2);

    let script = async {
        node.serve(Ok(view_of(2, &[(&chunk, 0..3)]))).await;
        assert!(matches!(node.serve(Ok(view_of(3, &[]))).await, Request::Keys(KeyRequest::Resolve(..))));
    };
    let resolve = async { assert_eq!(turn.resolve(&second[..]).await.unwrap().len(), 0) };
    join!(resolve, script);
    assert!(turn.has_diverged());
}

#[tokio::test]
async fn a_put_tells_the_node_which_key_it_follows() {
    let (client, mut node) = Host::new().connect().await;
    let cache = client.cache(NAMESPACE).unwrap();
    for after in [None, Some(Key::new(b"earlier").unwrap())] {
        let answer = node.serve(Ok(Response::Versions(Vec::new())));
        let (_, request) = join!(cache.put_after(after.clone(), blocks(2, 10)), answer);

        assert!(matches!(request, Request::Keys(KeyRequest::Put(put)) if put.after == after));
    }
}

#[tokio::test]
async fn a_large_append_is_written_into_the_arena() {
    let (session, mut node) = Host::new().open(0).await;
    let (new, len) = (blocks(5, 1_000_003), 1_000_003);
    let mut draft = node.store.reserve(&[len; 5]).unwrap();
    let script = async {
        let reserved = Response::Reserved { draft: DraftId(9), offsets: draft.offsets().collect() };
        assert!(
            matches!(node.serve(Ok(reserved)).await, Request::Reserve(lens, Some(_), _) if lens == [len; 5])
        );
        node.serve(Ok(session_of(5))).await
    };
    let (versions, request) = join!(session.append(new.clone()), script);

    let Request::Session(SessionRequest::Append(append)) = request else { panic!("{request:?}") };
    assert_eq!(append.new.payload, Payload::Draft(DraftId(9)));
    for (i, (key, data)) in new.iter().enumerate() {
        let version = Version::of(&Namespace::new(NAMESPACE).unwrap(), key.as_bytes(), data);
        assert!(draft.block_mut(i) == &data[..]);
        assert_eq!((versions.as_ref().unwrap()[i], append.new.blocks[i].version), (version, version));
    }
    drop(session);
    assert!(node.frame().await.is_none(), "a used draft was discarded");
}

#[test]
fn a_cancelled_append_keeps_its_draft_until_the_last_write() {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().max_blocking_threads(1).build();
    runtime.unwrap().block_on(async {
        let (session, mut node) = Host::new().open(0).await;
        let mut draft = node.store.reserve(&[1 << 20]).unwrap();
        let (unblock, blocked) = std::sync::mpsc::channel::<()>();
        tokio::task::spawn_blocking(move || blocked.recv());

        let mut append = Box::pin(session.append(blocks(1, 1 << 20)));
        assert!(tokio::time::timeout(Duration::ZERO, &mut append).await.is_err());
        node.serve(Ok(Response::Reserved { draft: DraftId(2), offsets: draft.offsets().collect() })).await;
        join!(session.resolve(), node.serve(Err(Error::Miss(String::new())))).0.unwrap_err();
        assert!(tokio::time::timeout(Duration::ZERO, &mut append).await.is_err());
        drop(append);

        let (_, request) = join!(session.truncate(0), node.serve(Ok(session_of(0))));
        assert!(matches!(request, Request::Session(_)), "discarded under a writer");
        drop(unblock);
        assert_eq!(node.next().await.request, Request::Discard(DraftId(2)));
        assert!(draft.block_mut(0).iter().all(|&byte| byte == 1));
    });
}

#[tokio::test]
async fn calls_beyond_the_socket_buffer_wait_for_room_and_are_answered_in_any_order() {
    let (client, mut node) = Host::new().connect().await;
    let cache = client.cache(NAMESPACE).unwrap();
    let fork = |len| {
        let (cache, versions) = (cache.clone(), vec![Version(0.into()); len]);
        tokio::spawn(async move { cache.fork_exact("parent", "child", &versions).await.unwrap().len() })
    };
    let forks: Vec<_> = (60_000..60_008).map(fork).collect();

    let mut calls = Vec::new();
    for _ in &forks {
        calls.push(node.next().await);
    }
    for call in calls.into_iter().rev() {
        let Request::Session(SessionRequest::Fork(fork)) = call.request else { panic!("not a fork") };
        node.answer(call.id, Ok(session_of(fork.blocks.unwrap()))).await;
    }
    for (fork, len) in forks.into_iter().zip(60_000..) {
        assert_eq!(fork.await.unwrap(), len);
    }
}

#[tokio::test]
async fn a_client_outlives_its_node_and_so_do_its_views() {
    let host = Host::new();
    let (session, mut node) = host.open(1).await;
    let chunk = node.chunk(&["kept"]);
    let (view, _) = join!(session.resolve(), node.serve(Ok(view_of(1, &[(&chunk, 0..1)]))));

    let dies = async move { node.next().await };
    assert!(matches!(join!(session.append(blocks(1, 1)), dies).0, Err(Error::Unconfirmed(_))));

    let restarted = async { host.welcome().await.serve(Err(Error::Moved("restarted".into()))).await };
    assert_eq!(join!(session.append(blocks(1, 1)), restarted).0, Err(Error::Moved("restarted".into())));

    drop(host);
    assert!(matches!(session.resolve().await, Err(Error::Unavailable(_))));
    assert!(matches!(session.append(blocks(1, 1)).await, Err(Error::Unavailable(_))));
    assert_eq!(view.unwrap().get(0).unwrap().data(), b"kept");
}

#[tokio::test]
async fn reconnecting_goes_on_after_a_hasty_caller_has_left() {
    let host = Host::new();
    let (session, node) = host.open(0).await;
    drop(node);
    assert!(matches!(session.resolve().await, Err(Error::Unavailable(_))));
    assert!(matches!(session.with_timeout(BRIEFLY).resolve().await, Err(Error::Unavailable(_))));

    let mut node = host.welcome().await;

    join!(session.resolve(), node.serve(Ok(view_of(1, &[])))).0.unwrap();
}

#[tokio::test]
async fn a_refusal_or_garbage_is_a_clear_error() {
    let host = Host::new();
    let refusal = Error::Invalid("another protocol".into());
    let mut refused = Vec::new();
    frame::encode(&Err::<(), _>(&refusal), &mut refused);
    let says = async |bytes: &[u8]| host.accept().await.socket.write_all(bytes).await.unwrap();

    assert_eq!(join!(Client::connect(&host.path), says(&refused)).0.unwrap_err(), refusal);
    assert!(matches!(join!(Client::connect(&host.path), says(b"HTTP/1.1")).0, Err(Error::Unavailable(_))));

    let (client, mut node) = host.connect().await;
    let (status, _) = join!(client.status(), node.socket.write_all(&[0xff; 8]));
    assert!(matches!(status, Err(Error::Unavailable(reason)) if reason.contains("exceeds")));
}

#[tokio::test]
async fn bad_blocks_never_reach_the_node() {
    let (session, mut node) = Host::new().open(0).await;
    for len in [0, MAX_BLOCK_BYTES + 1] {
        assert!(matches!(session.append(blocks(1, len)).await, Err(Error::Invalid(_))));
    }
    drop(session);
    assert!(node.frame().await.is_none());
}

#[tokio::test]
async fn a_call_that_was_refused_as_undelivered_is_never_sent() {
    let (client, mut node) = Host::new().connect().await;
    let cache = client.cache(NAMESPACE).unwrap();
    let (view, _) = join!(cache.read("agent"), node.serve(Ok(view_of(1, &[]))));
    let put = |_| {
        let cache = cache.clone();
        tokio::spawn(async move { cache.put(blocks(1, 60_000)).await })
    };
    let puts: Vec<_> = (0..64).map(put).collect();
    tokio::time::sleep(BRIEFLY).await;
    node.socket.write_all(&[0xff; 8]).await.unwrap();
    let mut delivered = 0;
    for put in puts {
        delivered += usize::from(matches!(put.await.unwrap(), Err(Error::Unconfirmed(_))));
    }

    // The socket has room again when the view ends.
    let mut received = Vec::new();
    while node.socket.try_read_buf(&mut received).is_ok() {}
    drop((view, cache, client));
    node.socket.read_to_end(&mut received).await.unwrap();

    let (mut rest, mut calls) = (&received[..], 0);
    while let Some(body) = frame::peek(rest, usize::MAX).unwrap() {
        calls += usize::from(body.len() > 60_000);
        rest = &rest[frame::HEADER_BYTES + body.len()..];
    }
    assert!(delivered < 64);
    assert_eq!(calls, delivered);
}

#[tokio::test]
async fn a_node_whose_welcome_names_no_cluster_yet_is_refused_with_both_versions() {
    let host = Host::new();
    let welcome = async {
        let (mut node, mut bytes) = (host.accept().await, Vec::new());
        let id = NodeId { key: NodeKey(1), incarnation: Incarnation(1) };
        frame::encode(&Ok::<_, Error>((id, "host-0", Protocol(7))), &mut bytes);
        node.socket.write_all(&bytes).await.unwrap();
    };

    let (client, ()) = join!(Client::connect(&host.path), welcome);

    assert!(matches!(client, Err(Error::Invalid(why)) if why.contains("the node version 7")));
}

/// Has the kernel refuse this thread's sends, as when it is short of memory.
#[allow(unsafe_code, reason = "no safe call installs a filter")]
fn refuse_sends() {
    let step = |code: u32, jf, k| libc::sock_filter { code: code as u16, jt: 0, jf, k };
    let mut steps = [
        step(libc::BPF_LD | libc::BPF_W | libc::BPF_ABS, 0, 0),
        step(libc::BPF_JMP | libc::BPF_JEQ, 1, libc::SYS_sendto as u32),
        step(libc::BPF_RET, 0, libc::SECCOMP_RET_ERRNO | libc::ENOBUFS as u32),
        step(libc::BPF_RET, 0, libc::SECCOMP_RET_ALLOW),
    ];
    let program = libc::sock_fprog { len: steps.len() as u16, filter: steps.as_mut_ptr() };
    // SAFETY: the kernel only reads `program` and its steps, which outlive the call.
    unsafe {
        assert_eq!(libc::prctl(libc::PR_SET_NO_NEW_PRIVS, 1u64, 0u64, 0u64, 0u64), 0);
        assert_eq!(
            libc::prctl(libc::PR_SET_SECCOMP, u64::from(libc::SECCOMP_MODE_FILTER), &raw const program),
            0
        );
    }
}

#[tokio::test]
async fn a_send_that_finds_the_kernel_short_of_memory_is_repeated() {
    let (session, mut node) = Host::new().open(0).await;
    let (view, _) = join!(session.resolve(), node.serve(Ok(view_of(7, &[]))));
    let (mut call, runtime) = (Box::pin(session.prefix_len(&[])), tokio::runtime::Handle::current());
    std::thread::scope(|scope| {
        scope.spawn(|| {
            let _runtime = runtime.enter();
            refuse_sends();
            assert!(call.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_pending());
        });
    });

    assert_eq!(join!(call, node.serve(Ok(Response::Count(0)))).0, Ok(0));
    drop(view);
    assert_eq!(node.next().await.request, Request::Release(PinId(7)));
}
