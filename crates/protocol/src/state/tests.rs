//! The edges of the rules. How they hold up together is the simulator's business.

use tensorkeel_core::{ChunkId, ChunkRef, Digest, Incarnation, KeyId, Name, Namespace, NodeKey, SessionId};

use super::*;

const A: NodeId = node(1, 1);
const RESTARTED_A: NodeId = node(1, 2);
const B: NodeId = node(2, 1);

struct Shard {
    state: ShardState,
    notified: Vec<NodeId>,
}

impl Shard {
    /// A shard with one session that is at home on `A`, and that session's epoch.
    fn with_session(chunks: &[ChunkRef]) -> (Self, Stamp) {
        let mut shard = Self { state: ShardState::empty(1), notified: Vec::new() };
        let epoch = shard.ask(A, 1, SessionOp::Create(chunks.to_vec())).session.unwrap().epoch;
        (shard, epoch)
    }

    fn ask(&mut self, from: NodeId, id: u64, op: SessionOp) -> Reply {
        self.apply(from, id, Command::Session(session(), op))
    }

    fn apply(&mut self, from: NodeId, id: u64, command: Command) -> Reply {
        let entry = Entry {
            from,
            id: RequestId(id),
            oldest_open: RequestId(id),
            followed: 0,
            at: Default::default(),
            command,
        };
        self.state.apply(&entry, &mut |node, _| self.notified.push(node))
    }

    /// Puts the chunk of this number for the session, in its slot.
    fn put_for(&mut self, id: u64, number: u8, since: Stamp, anchor: Option<Anchor>) -> Verdict {
        let chain = SessionId::chain(&session().namespace, KeyId::in_slot(session().slot(), number.into()));
        let attached_to = Some(AttachedTo { session: session(), terms: Terms { since, anchor } });
        let new = NewChain { chunks: vec![chunk(number, 1)], attached_to, ..NewChain::default() };
        self.apply(B, id, Command::Session(chain, SessionOp::CreateChain(Box::new(new)))).verdict
    }

    fn chunks(&mut self) -> Vec<ChunkRef> {
        self.ask(B, 0, SessionOp::Read { hold: false }).session.unwrap().chunks.clone()
    }
}

#[test]
fn a_branch_that_was_prepared_before_a_fence_is_refused_also_after_a_handover() {
    let (mut shard, before) = Shard::with_session(&[]);
    let (chain, origin) = (SessionId::chain(&session().namespace, KeyId(1)), Origin::of(KeyId(2), before));
    let branch = |since| {
        let (origin, since) = (Some(origin), Some(since));
        let new = NewChain { chunks: vec![chunk(1, 1)], origin, since, ..NewChain::default() };
        Command::Session(chain.clone(), SessionOp::CreateChain(Box::new(new)))
    };

    let after = shard.apply(B, 1, Command::Fence).as_of;
    shard.state = shard.state.into_pieces().0;

    let refused = shard.apply(A, 2, branch(before));
    assert_eq!((refused.verdict, refused.session), (Verdict::Frozen, None));
    assert_eq!(shard.apply(A, 3, branch(after)).session.unwrap().origin, Some(origin));
}

#[test]
fn one_entry_removes_a_session_s_blocks_and_what_was_put_for_them_also_after_a_loss() {
    for is_lost in [false, true] {
        let chunks = [chunk(1, 2), chunk(2, 2)];
        let (mut shard, mut epoch) = Shard::with_session(&chunks);
        let anchors =
            [None, Some(1), Some(2)].map(|it| it.map(|it| Anchor::after(chunks[..it].iter().copied())));
        for (number, anchor) in (1..).zip(anchors) {
            assert_eq!(shard.put_for(number.into(), number, Stamp::default(), anchor), Verdict::Applied);
        }
        let mut rewind = SessionOp::Append { epoch, at: 2, truncate: true, chunks: Vec::new() };
        if is_lost {
            shard.state = shard.state.recovered(2);
            epoch = shard.ask(A, 4, SessionOp::Open).session.unwrap().epoch;
            rewind = SessionOp::Append { epoch, at: 0, truncate: false, chunks: chunks[..1].into() };
        }

        shard.ask(A, 5, rewind);
        assert_eq!(shard.state.entries(), 3);
        shard.notified.clear();
        shard.ask(A, 6, SessionOp::Free(Some(epoch)));

        assert_eq!((&shard.state.sessions, shard.notified), (&Sessions::default(), vec![B, B]));
    }
}

#[test]
fn a_put_that_was_sent_before_a_free_is_none_of_the_next_session_s() {
    let (mut shard, epoch) = Shard::with_session(&[]);
    shard.ask(A, 2, SessionOp::Free(Some(epoch)));
    assert_eq!(shard.put_for(1, 1, epoch, None), Verdict::Superseded);
    assert_eq!(shard.put_for(2, 1, shard.state.stamp(), None), Verdict::Missing);

    let reopened = shard.ask(A, 3, SessionOp::Open).as_of;

    assert_eq!(shard.put_for(3, 1, epoch, None), Verdict::Superseded);
    assert_eq!(shard.put_for(4, 1, reopened, None), Verdict::Applied);
}

#[test]
fn a_cancellation_gives_the_verdict_of_a_write_that_came_first_and_stops_one_that_comes_later() {
    let (mut shard, epoch) = Shard::with_session(&[]);
    let append = |at, chunk| SessionOp::Append { epoch, at, truncate: false, chunks: vec![chunk] };

    shard.ask(A, 2, append(0, chunk(1, 1)));
    assert_eq!(shard.apply(A, 2, Command::Cancel(None)).verdict, Verdict::Applied);
    shard.apply(A, 3, Command::Cancel(None));
    assert_eq!(shard.ask(A, 3, append(1, chunk(2, 1))).verdict, Verdict::Cancelled);

    assert_eq!(shard.chunks(), [chunk(1, 1)]);
}

fn keeps(since: Stamp) -> SessionOp {
    SessionOp::Keeps(Terms { since, anchor: None })
}

#[test]
fn a_free_is_remembered_through_a_handover_and_ends_only_the_chains_that_may_be_older() {
    let (mut shard, first) = Shard::with_session(&[]);
    let lost = Stamp { generation: 0, index: 9 };
    assert_eq!(shard.ask(B, 0, keeps(lost)).verdict, Verdict::Applied);

    shard.ask(A, 2, SessionOp::Free(Some(first)));
    shard.state = shard.state.into_pieces().0;
    let second = shard.ask(A, 3, SessionOp::Open).as_of;

    let verdicts = [lost, first, second].map(|at| shard.ask(B, 0, keeps(at)).verdict);
    assert_eq!(verdicts, [Verdict::Superseded, Verdict::Superseded, Verdict::Applied]);
}

#[test]
fn a_free_is_remembered_for_its_time_and_count_and_at_most_for_twice_those() {
    use frees::{REMEMBERED_FOR, REMEMBERED_NAMES};
    let name = |number: usize| SessionId { name: Name::new(&number.to_string()).unwrap(), ..session() };
    let at = |index: usize| Stamp { generation: 1, index: index as u64 };
    for (pause, kept) in [(REMEMBERED_FOR / 10, 10), (Default::default(), REMEMBERED_NAMES)] {
        let (mut frees, mut now) = (Frees::default(), ShardTime(7));
        for number in 0..5 * kept {
            now = now + pause;
            frees.expire(now);
            frees.insert((at(number + 1), now), &name(number));
            for earlier in [number / 5, number.saturating_sub(kept), number.saturating_sub(2 * kept)] {
                assert!(frees.may_have_freed(name(earlier).hash_key(), at(earlier)));
            }
            assert!(!frees.may_have_freed(session().hash_key(), at(number.saturating_sub(kept))));
            assert!(frees.recent.len() + frees.earlier.len() <= 2 * kept);
        }
        (1..=2).for_each(|batches| frees.expire(now + batches * REMEMBERED_FOR));
        assert_eq!(frees.recent.len() + frees.earlier.len(), 0);
    }
}

#[test]
fn a_late_write_of_a_former_life_does_nothing() {
    let (mut shard, _) = Shard::with_session(&[]);
    shard.ask(RESTARTED_A, 1, SessionOp::Open);

    let reply = shard.ask(A, 2, SessionOp::Open);

    assert_eq!((reply.verdict, reply.session.unwrap().home), (Verdict::Stale, RESTARTED_A));
}

#[test]
fn a_former_life_never_displaces_a_later_one_from_the_holders() {
    let (mut shard, epoch) = Shard::with_session(&[chunk(1, 1)]);
    shard.ask(RESTARTED_A, 1, SessionOp::Read { hold: true });
    shard.ask(A, 2, SessionOp::Open);
    shard.ask(B, 1, SessionOp::Open);
    shard.ask(A, 3, SessionOp::Read { hold: true });

    shard.ask(B, 2, SessionOp::Free(Some(epoch)));

    assert!(shard.notified.contains(&RESTARTED_A));
}

#[test]
fn a_truncate_may_end_inside_a_chunk_but_no_append_may_leave_a_gap_or_overflow() {
    let (mut shard, epoch) = Shard::with_session(&[chunk(1, 3), chunk(2, 3)]);
    let replace = |at, chunks| SessionOp::Append { epoch, at, truncate: true, chunks };

    assert_eq!(shard.ask(A, 2, replace(7, vec![])).verdict, Verdict::Conflict);
    assert_eq!(shard.ask(A, 3, replace(6, vec![chunk(3, u32::MAX)])).verdict, Verdict::Conflict);
    assert_eq!(shard.ask(A, 4, replace(2, vec![chunk(3, 1)])).verdict, Verdict::Applied);

    assert_eq!(shard.chunks(), [chunk(1, 2), chunk(3, 1)]);
}

#[test]
fn only_the_part_that_was_seen_is_replaced_and_that_is_no_truncate() {
    let part = chunk(1, 3).front(2);
    let (mut shard, epoch) = Shard::with_session(&[part, chunk(2, 3)]);
    let seen = Replacement { epoch, index: 0, originals: vec![part], copy: chunk(3, 2).replacing(part) };
    let others = [
        Replacement { epoch: Stamp::default(), ..seen.clone() },
        Replacement { index: 1, ..seen.clone() },
        Replacement { index: 2, ..seen.clone() },
        Replacement { copy: chunk(3, 1), ..seen.clone() },
        Replacement { originals: vec![part, chunk(2, 2)], copy: chunk(3, 4), ..seen.clone() },
        Replacement { originals: Vec::new(), copy: chunk(3, 0), ..seen.clone() },
    ];
    for (id, other) in (1..).zip(others) {
        assert_ne!(shard.ask(B, id, SessionOp::Replace(other.into())).verdict, Verdict::Applied);
    }

    assert_eq!(shard.ask(B, 9, SessionOp::Replace(seen.into())).verdict, Verdict::Applied);

    let session = shard.ask(B, 10, SessionOp::Read { hold: false }).session.unwrap();
    assert_eq!(session.chunks, [chunk(3, 2), chunk(2, 3)]);
    assert_eq!((session.truncated_in, shard.notified), (Stamp::default(), vec![A]));
}

#[test]
fn the_length_that_a_truncating_epoch_left_is_kept_while_later_ones_append() {
    let (mut shard, epoch) = Shard::with_session(&[chunk(1, 6)]);
    shard.ask(A, 2, SessionOp::Append { epoch, at: 2, truncate: true, chunks: vec![chunk(2, 1)] });
    let epoch = shard.ask(B, 1, SessionOp::Open).session.unwrap().epoch;
    shard.ask(B, 2, SessionOp::Append { epoch, at: 3, truncate: false, chunks: vec![chunk(3, 4)] });

    let session = shard.ask(A, 3, SessionOp::Open).session.unwrap();

    assert_eq!((session.len, session.truncator_len), (7, 3));
}

#[test]
fn a_move_commits_only_once_it_is_frozen() {
    let (mut shard, _) = Shard::with_session(&[]);
    let id = shard.ask(B, 1, SessionOp::BeginMove).session.unwrap().moving.unwrap().id;

    assert_eq!(shard.ask(B, 2, SessionOp::CommitMove(id)).verdict, Verdict::Superseded);
    shard.ask(B, 3, SessionOp::Freeze(id));
    assert_eq!(shard.ask(B, 4, SessionOp::CommitMove(id)).session.unwrap().home, B);
}

const fn node(key: u64, incarnation: u64) -> NodeId {
    NodeId { key: NodeKey(key), incarnation: Incarnation(incarnation) }
}

fn session() -> SessionId {
    SessionId { name: Name::new("chat").unwrap(), namespace: Namespace::new("model").unwrap() }
}

fn chunk(number: u8, blocks: u32) -> ChunkRef {
    ChunkRef::bare(ChunkId(Digest::of(&[number])), blocks, 64)
}

#[test]
fn a_full_shard_refuses_to_grow_and_never_to_shrink() {
    let (mut shard, epoch) = Shard::with_session(&vec![chunk(1, 1); MAX_ENTRIES - 1]);
    let end = MAX_ENTRIES as u32 - 1;
    let append =
        |at, chunks: &[ChunkRef]| SessionOp::Append { epoch, at, truncate: true, chunks: chunks.into() };
    let (namespace, two) = (session().namespace, [chunk(2, 1), chunk(3, 1)]);
    let key = KeyId::of(&namespace, b"key");
    let open =
        Command::Session(SessionId { name: Name::new("other").unwrap(), ..session() }, SessionOp::Open);
    let put = Command::Session(SessionId::chain(&namespace, key), SessionOp::CreateChain(Box::default()));

    assert_eq!(shard.apply(A, 2, open.clone()).verdict, Verdict::Full);
    assert_eq!(shard.apply(A, 3, put.clone()).verdict, Verdict::Full);
    assert_eq!(shard.ask(A, 4, append(end - 1, &two)).verdict, Verdict::Full);
    assert_eq!(shard.ask(A, 5, append(end - 2, &two)).verdict, Verdict::Applied);
    assert_eq!(shard.ask(A, 6, append(end - 1, &[])).verdict, Verdict::Applied);
    assert_eq!(shard.apply(A, 7, put).verdict, Verdict::Applied);
    assert_eq!(shard.ask(A, 8, SessionOp::Free(Some(epoch))).verdict, Verdict::Applied);
    assert_eq!((shard.apply(A, 9, open).verdict, shard.state.room()), (Verdict::Applied, MAX_ENTRIES - 2));
}

#[test]
fn a_state_is_put_together_from_pieces_of_any_size() {
    let (mut shard, _) = Shard::with_session(&Vec::from_iter((0..20).map(|it| chunk(it, 1))));
    for number in 0..12u8 {
        let namespace = Namespace::new(["a", "b", "c"][usize::from(number % 3)]).unwrap();
        let name = Name::new(&number.to_string()).unwrap();
        let create = SessionOp::Create(vec![chunk(1, 1); number.into()]);
        let id = 2 * u64::from(number);
        shard.apply(B, id + 1, Command::Session(SessionId { namespace, name }, create));
        assert_eq!(shard.put_for(id + 2, number, shard.state.stamp(), None), Verdict::Applied);
    }

    for size in 1..=shard.state.size() {
        let (mut copy, mut pieces) = shard.state.clone().into_pieces();
        std::iter::from_fn(|| pieces.next(size)).for_each(|piece| copy.extend(piece));
        assert_eq!(copy, shard.state);
    }
}

#[test]
fn an_open_leaves_out_only_chunks_that_its_sender_knows_exactly() {
    let chunks = [chunk(1, 2), chunk(2, 2), chunk(3, 2)];
    let state = ChunkRef { is_state: true, ..chunks[0] };
    let cases = [
        (&chunks[..0], 3),
        (&chunks[..2], 1),
        (&chunks[..], 0),
        (&[chunks[0], chunk(2, 1)], 3),
        (&[state], 3),
        (&[chunks[0], chunks[1], chunks[2], chunk(4, 1)], 3),
    ];
    for (known, sent) in cases {
        let (mut shard, _) = Shard::with_session(&chunks);
        let mut reply = shard.ask(B, 1, SessionOp::OpenKnowing(KnownChunks::of(known)));
        assert_eq!(reply.session.as_ref().unwrap().chunks.len(), sent);
        reply.restore(known.to_vec());
        assert_eq!(reply.session.as_ref(), shard.state.session(&session()));
        assert!(reply.handle_for(B).is_some());
    }
}

#[test]
fn an_erasure_cancels_the_writes_of_nodes_that_are_behind_however_many_others_follow_it() {
    let (mut shard, _) = Shard::with_session(&[]);
    let tenant = |number: u64| tensorkeel_core::Tenant::new(&format!("t{number}")).unwrap();
    let opens = |state: &ShardState, number, followed| {
        let namespace = tenant(number).namespace(&session().namespace).unwrap();
        let (command, id) =
            (Command::Session(SessionId { namespace, ..session() }, SessionOp::Open), RequestId(9));
        let entry = Entry { from: A, id, oldest_open: id, followed, at: Default::default(), command };
        state.clone().into_pieces().0.apply(&entry, &mut |_, _| ()).verdict == Verdict::Applied
    };

    shard.apply(B, 1, Command::Erase(tenant(5), 5));
    assert!(!opens(&shard.state, 5, 4) && opens(&shard.state, 5, 5) && opens(&shard.state, 1, 0));

    let last = 3 * erasures::REMEMBERED_TENANTS as u64;
    (6..=last).for_each(|number| _ = shard.apply(B, 1, Command::Erase(tenant(number), number)));
    assert_eq!(shard.state.erasures.by_tenant.len(), erasures::REMEMBERED_TENANTS);
    for state in [&shard.state, &ShardState::after_loss(None, 2, last)] {
        assert!((5..=last).all(|number| !opens(state, number, number - 1) && opens(state, number, last)));
    }
}

#[test]
fn only_an_expiry_that_may_end_blocks_is_a_removal() {
    let (Shard { state, .. }, _) = Shard::with_session(&[chunk(1, 1)]);
    let removal = |seen: fn(&Session) -> Seen| {
        let op = SessionOp::Expire(seen(state.session(&session()).unwrap()));
        state.removal_by(&Command::Session(session(), op))
    };

    assert_eq!([removal(Seen::unused), removal(Seen::emptied)], [Some(session().slot()), None]);
}
