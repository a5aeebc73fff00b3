//! Records that are written by hand. Each breaks one promise, or looks as if it did and does not.

use tensorkeel_check::Promise::{self, *};
use tensorkeel_check::record::{
    Answer, BlockNo, Call, Demand, Expectation, Fault, FaultKind, Host, Issue, Op, SessionNo, slot_of_key,
};
use tensorkeel_check::{Record, judge};
use tensorkeel_core::Stamp;

const S: SessionNo = SessionNo(1);
const PUT_KEY: u64 = u64::MAX;
const AMPLE: u64 = 30_000_000;
const CHILD: SessionNo = SessionNo(2);

/// Calls that follow each other, unless one is made to overlap those before it.
#[derive(Clone, Default)]
struct Story {
    record: Record,
    now: u64,
}

impl Story {
    /// Host 0 has opened the session at epoch 1, and appended blocks 1 and 2.
    fn begun() -> Self {
        Self::default().open(0, 1, 0).append(1, 0, &[1, 2], Answer::Done)
    }

    fn call(mut self, host: Host, op: Op, answer: Answer) -> Self {
        self.now += 10;
        let (start, end) = (self.now, self.now + 5);
        self.record.calls.push(Call { host, start, end, deadline: Some(end), is_limited: false, op, answer });
        self
    }

    fn overlapping(mut self, calls: u64) -> Self {
        self.record.calls.last_mut().unwrap().start -= 10 * calls;
        self
    }

    fn open(self, host: Host, epoch: u64, len: u32) -> Self {
        self.call(host, Op::Open { session: S }, handle(1, epoch, len))
    }

    fn append(self, epoch: u64, at: u32, new: &[u32], answer: Answer) -> Self {
        let op = Op::Append { session: S, epoch: stamp(epoch), at, truncate: false, blocks: blocks(new) };
        self.call(0, op, answer)
    }

    fn truncate(self, epoch: u64, at: u32) -> Self {
        let op = Op::Append { session: S, epoch: stamp(epoch), at, truncate: true, blocks: vec![] };
        self.call(0, op, Answer::Done)
    }

    fn read(self, answer: Answer) -> Self {
        self.call(1, Op::Read { session: S }, answer)
    }

    fn resolve(self, session: SessionNo, epoch: u64, answer: Answer) -> Self {
        self.call(0, Op::Resolve { session, epoch: stamp(epoch), limit: u32::MAX }, answer)
    }

    fn fall_back(self) -> Self {
        self.call(0, Op::Turn { session: S }, Answer::FellBack)
    }

    fn context(self, epoch: Option<u64>, answer: Answer) -> Self {
        let keys = (0..3).map(|position| S.key(position)).collect();
        self.call(0, Op::Context { session: S, epoch: epoch.map(stamp), keys, diverged: false }, answer)
    }

    fn free(self, answer: Answer) -> Self {
        self.call(0, Op::Free { session: S }, answer)
    }

    /// It lasts for the next call.
    fn fault(mut self, kind: FaultKind, targets: &[Host]) -> Self {
        let (start, end) = (self.now + 6, self.now + 16);
        self.record.faults.push(Fault { kind, targets: targets.into(), start, in_force: start..=end, end });
        self
    }

    fn token<const N: usize>(mut self, generation: u32, epoch: u64, group: [Host; N]) -> Self {
        self.now += 10;
        let group = group.map(|host| (host, 0)).into();
        let (seen, slots, staying) = (self.now, 0..=u32::MAX, (0..5).collect());
        self.record.tokens.push(Issue { seen, slots, generation, epoch, group, members: 5, staying });
        self
    }

    /// The shard of `session` is lost, and no other.
    fn lose_shard_of(self, session: SessionNo, generation: u32) -> Self {
        let epoch = 2 * u64::from(generation);
        let story = self.token(generation - 1, epoch, [0, 1, 2]).fault(FaultKind::Kill, &[0, 1]);
        let mut story = story.token(generation, epoch + 1, [2, 3, 4]);
        for issue in story.record.tokens.iter_mut().rev().take(2) {
            issue.slots = session.slot()..=session.slot();
        }
        story
    }

    /// A shard of one slot.
    fn shard(self, slot: u32, group: [Host; 3]) -> Self {
        let mut story = self.token(0, 1, group);
        story.record.tokens.last_mut().unwrap().slots = slot..=slot;
        story
    }

    fn later(self, millis: u64) -> Self {
        Self { now: self.now + 1000 * millis, ..self }
    }

    /// The last call had so many microseconds, and took five.
    fn within(mut self, timeout: u64) -> Self {
        let call = self.record.calls.last_mut().unwrap();
        call.deadline = Some(call.start + timeout);
        self
    }

    fn put(self, after: Option<u64>, key: u64, block: u32) -> Self {
        let op = Op::Put { after, keys: vec![key], blocks: blocks(&[block]), versions: vec![block.into()] };
        self.call(0, op, Answer::Versions(vec![block.into()]))
    }

    fn find(self, answer: Answer) -> Self {
        self.call(2, Op::Find { keys: vec![S.key(0), S.key(1)] }, answer)
    }

    /// The same story, with everything taking `factor` times as long.
    fn slowed(mut self, factor: u64) -> Self {
        for call in &mut self.record.calls {
            (call.start, call.end) = (call.start * factor, call.end * factor);
            call.deadline = call.deadline.map(|deadline| deadline * factor);
        }
        for fault in &mut self.record.faults {
            (fault.start, fault.end) = (fault.start * factor, fault.end * factor);
            fault.in_force = fault.start..=fault.end;
        }
        self
    }

    /// A story this short never shows progress, so that is left aside.
    #[track_caller]
    fn breaks(self, promises: &[Promise]) {
        let report = judge(&self.record);
        let broken = report.violations.iter().filter(|&(&promise, &count)| count > 0 && promise != Progress);
        assert_eq!(broken.map(|(promise, _)| *promise).collect::<Vec<_>>(), promises, "{report}");
    }

    fn says(&self, words: &str) -> bool {
        judge(&self.record).explanations.iter().any(|violation| violation.summary.contains(words))
    }
}

fn stamp(index: u64) -> Stamp {
    Stamp { generation: 0, index }
}

fn handle(incarnation: u64, epoch: u64, len: u32) -> Answer {
    Answer::Handle { incarnation: stamp(incarnation), epoch: stamp(epoch), len }
}

fn blocks(numbers: &[u32]) -> Vec<BlockNo> {
    numbers.iter().copied().map(BlockNo).collect()
}

fn view(numbers: &[u32], missed: u32) -> Answer {
    Answer::View { blocks: blocks(numbers), missed, stale: false, shed: false }
}

fn stale(numbers: &[u32]) -> Answer {
    Answer::View { blocks: blocks(numbers), missed: 0, stale: true, shed: false }
}

fn unconfirmed() -> Answer {
    Answer::Unconfirmed(String::new())
}

fn miss() -> Answer {
    Answer::Miss(String::new())
}

#[test]
fn bytes_may_be_missed_but_a_list_may_not_shrink() {
    Story::begun().read(view(&[1], 1)).breaks(&[]);
    Story::begun().read(view(&[1], 0)).breaks(&[RightBytes]);
    Story::begun().read(view(&[2, 1], 0)).breaks(&[RightBytes]);
    Story::begun().read(miss()).breaks(&[RightBytes]);
    Story::begun().open(1, 2, 1).breaks(&[RightBytes]);
    Story::begun().read(Answer::Wrong("other bytes".into())).breaks(&[RightBytes]);
}

#[test]
fn what_was_freed_or_truncated_is_seen_only_by_a_read_that_began_in_time() {
    for story in [Story::begun().free(Answer::Done), Story::begun().truncate(1, 1)] {
        story.clone().read(view(&[1, 2], 0)).overlapping(1).breaks(&[]);
        story.read(view(&[1, 2], 0)).breaks(&[RightBytes]);
    }
}

#[test]
fn an_unconfirmed_append_lands_at_any_time_or_never_but_stays_landed() {
    let story = Story::begun().append(1, 2, &[3], unconfirmed()).read(view(&[1, 2], 0));
    story.clone().breaks(&[]);
    story.clone().read(view(&[1, 2, 3], 0)).breaks(&[]);
    story.read(view(&[1, 2, 3], 0)).read(view(&[1, 2], 0)).breaks(&[RightBytes]);
}

#[test]
fn a_repeated_append_does_not_land_again_after_a_truncate() {
    let story = Story::begun().append(1, 2, &[3], unconfirmed()).append(1, 2, &[3], Answer::Done);
    story.truncate(1, 2).read(view(&[1, 2, 3], 0)).breaks(&[RightBytes]);
}

#[test]
fn a_superseded_handle_can_only_repeat_itself() {
    let story = Story::begun().open(1, 2, 2);
    story.clone().append(1, 0, &[1, 2], Answer::Done).breaks(&[]);
    story.clone().append(1, 2, &[3], Answer::Done).breaks(&[Fenced]);
    story.append(1, 2, &[3], unconfirmed()).read(view(&[1, 2, 3], 0)).breaks(&[RightBytes]);
}

#[test]
fn a_rejected_write_never_becomes_visible() {
    let story = Story::begun().append(1, 2, &[3], Answer::Refused("moved".into()));
    story.call(1, Op::Find { keys: vec![PUT_KEY] }, view(&[3], 0)).breaks(&[Fenced]);
}

#[test]
fn a_delayed_free_spares_a_later_session() {
    let story = Story::begun().free(unconfirmed());
    story.clone().open(1, 2, 2).read(miss()).breaks(&[]);
    let reopened = story.free(Answer::Done).call(0, Op::Open { session: S }, handle(5, 5, 0));
    reopened.read(miss()).breaks(&[RightBytes]);
}

#[test]
fn a_session_expires_only_after_an_idle_minute() {
    let after = |seconds: u64, story: Story| Story { now: story.now + seconds * 1_000_000, ..story };
    after(61, Story::begun()).read(miss()).breaks(&[]);
    after(59, Story::begun()).read(miss()).breaks(&[RightBytes]);
    after(61, Story::begun()).open(1, 2, 2).read(miss()).breaks(&[RightBytes]);
    after(61, Story::begun().truncate(1, 0)).read(miss()).breaks(&[RightBytes]);
    let pinned = Story::begun().call(0, Op::Pin { session: S }, Answer::Done);
    after(61, pinned).read(miss()).breaks(&[RightBytes]);
}

#[test]
fn a_freed_block_is_found_by_its_key_only_through_a_fork() {
    let find = |story: Story| story.call(1, Op::Find { keys: vec![S.key(0)] }, view(&[1], 0));
    find(Story::begun()).breaks(&[]);
    find(Story::begun().free(Answer::Done)).breaks(&[RightBytes]);
    let fork = Op::Fork { parent: S, session: CHILD, blocks: None, exact: None };
    find(Story::begun().call(1, fork, handle(7, 7, 2)).free(Answer::Done)).breaks(&[]);
}

#[test]
fn a_session_changes_its_home_unasked_only_when_that_host_stops_or_is_drained() {
    let home = |story: Story| story.call(1, Op::Home { session: S }, Answer::Home(3));
    for kind in [FaultKind::Terminate, FaultKind::Drain] {
        home(Story::begun().fault(kind, &[0])).breaks(&[]);
        home(Story::begun().fault(kind, &[1])).breaks(&[RightBytes]);
    }
    home(Story::begun().fault(FaultKind::ShardMoves, &[0])).breaks(&[RightBytes]);
}

#[test]
fn an_identity_is_never_reused() {
    Story::begun().open(1, 1, 2).breaks(&[RightBytes]);
    Story::begun().free(Answer::Done).open(1, 5, 0).breaks(&[RightBytes]);
}

#[test]
fn a_handle_resolves_to_its_own_blocks() {
    let story = Story::begun().open(1, 2, 2).truncate(2, 1).append(2, 1, &[9], Answer::Done);
    story.clone().resolve(S, 1, view(&[1, 2], 0)).resolve(S, 2, view(&[1, 9], 0)).breaks(&[]);
    story.clone().resolve(S, 1, view(&[1, 9], 0)).breaks(&[RightBytes]);
    story.clone().resolve(S, 1, view(&[1], 0)).breaks(&[RightBytes]);
    story.resolve(S, 2, view(&[2, 9], 0)).breaks(&[RightBytes]);
}

#[test]
fn a_stale_read_shows_what_the_session_once_began_with() {
    let story = Story::begun().truncate(1, 0).append(1, 0, &[3, 4], Answer::Done);
    story.clone().read(stale(&[1])).breaks(&[]);
    story.read(stale(&[1, 4])).breaks(&[RightBytes]);
}

#[test]
fn a_fork_has_its_parents_blocks() {
    let fork = |exact| Op::Fork { parent: S, session: CHILD, blocks: Some(1), exact };
    let story = Story::begun().call(1, fork(None), handle(7, 7, 1));
    story.clone().resolve(CHILD, 7, view(&[1], 0)).breaks(&[]);
    story.resolve(CHILD, 7, view(&[2], 0)).breaks(&[RightBytes]);

    let freed = Story::begun().free(Answer::Done);
    freed.clone().call(1, fork(None), handle(7, 7, 1)).breaks(&[RightBytes]);
    let exact = freed.call(1, fork(Some(blocks(&[1]))), handle(7, 7, 1));
    exact.clone().resolve(CHILD, 7, view(&[1], 0)).breaks(&[]);
    exact.resolve(CHILD, 7, view(&[2], 0)).breaks(&[RightBytes]);
}

#[test]
fn a_fork_never_replaces_a_child_that_has_other_blocks() {
    let fork = |exact| Op::Fork { parent: CHILD, session: S, blocks: None, exact: Some(blocks(exact)) };
    Story::begun().call(1, fork(&[1, 2]), handle(1, 2, 2)).breaks(&[]);
    Story::begun().call(1, fork(&[1]), handle(1, 2, 1)).breaks(&[RightBytes]);
    Story::begun().call(1, fork(&[1]), handle(2, 2, 1)).breaks(&[RightBytes]);
}

#[test]
fn a_move_changes_the_home_and_drops_no_append() {
    let moved = Story::begun().call(0, Op::Move { session: S, to: 3 }, Answer::Done);
    moved.clone().call(1, Op::Home { session: S }, Answer::Home(3)).breaks(&[]);
    moved.clone().call(1, Op::Home { session: S }, Answer::Home(0)).breaks(&[Moved]);
    moved.append(1, 2, &[3], Answer::Done).overlapping(1).read(view(&[1, 2], 0)).breaks(&[Moved]);
}

#[test]
fn an_owner_that_is_cut_off_confirms_nothing() {
    let story = Story::begun().token(0, 1, [1, 2, 3]);
    story.clone().fault(FaultKind::Partition, &[1, 2]).read(view(&[1, 2], 0)).breaks(&[]);
    story.clone().fault(FaultKind::Isolate, &[1]).read(view(&[1, 2], 0)).breaks(&[Fenced]);
    let replaced = story.token(0, 2, [3, 4, 0]);
    replaced.fault(FaultKind::Partition, &[1, 2]).read(view(&[1, 2], 0)).breaks(&[Fenced]);
}

#[test]
fn nobody_confirms_in_place_of_an_isolated_owner_without_a_token() {
    let isolated = Story::begun().token(0, 1, [0, 1, 2]).fault(FaultKind::Isolate, &[0]);
    isolated.clone().read(view(&[1, 2], 0)).breaks(&[Fenced]);
    isolated.fault(FaultKind::EtcdPause, &[2]).read(view(&[1, 2], 0)).breaks(&[]);
}

#[test]
fn tokens_only_rise() {
    Story::default().token(0, 2, [0, 1, 2]).token(0, 2, [1, 2, 3]).breaks(&[Fenced]);
}

#[test]
fn sessions_are_lost_only_with_two_of_their_group() {
    let story = Story::begun().token(0, 1, [0, 1, 2]).fault(FaultKind::Kill, &[0]);
    story.clone().fault(FaultKind::Kill, &[1]).token(1, 2, [2, 3, 4]).read(miss()).breaks(&[]);
    story.clone().fault(FaultKind::Kill, &[4]).token(1, 2, [1, 2, 3]).breaks(&[Fenced]);
    story.token(0, 2, [1, 2, 3]).read(miss()).breaks(&[Fenced]);
}

#[test]
fn a_loss_excuses_only_the_stale_blocks_that_its_shard_may_have_listed() {
    Story::begun().lose_shard_of(S, 1).find(stale(&[1, 2])).breaks(&[]);
    Story::begun().find(stale(&[1, 2])).lose_shard_of(S, 1).breaks(&[RightBytes]);
    Story::begun().lose_shard_of(CHILD, 1).find(stale(&[1, 2])).breaks(&[RightBytes]);
    let fork = Op::Fork { parent: S, session: CHILD, blocks: None, exact: None };
    Story::begun().call(0, fork, handle(5, 5, 2)).lose_shard_of(CHILD, 1).find(stale(&[1, 2])).breaks(&[]);

    let put = |story: Story| {
        let op = Op::Put { after: None, keys: vec![PUT_KEY], blocks: blocks(&[3]), versions: vec![3] };
        story.call(2, op, Answer::Versions(vec![3]))
    };
    let find = |story: Story| story.call(2, Op::Find { keys: vec![PUT_KEY] }, stale(&[3]));
    find(put(Story::begun()).lose_shard_of(S, 1)).breaks(&[]);
    find(put(Story::begun().lose_shard_of(S, 1))).breaks(&[RightBytes]);
}

#[test]
fn a_recovered_list_outlasts_no_acknowledged_free() {
    Story::begun().free(unconfirmed()).lose_shard_of(S, 1).find(stale(&[1, 2])).breaks(&[]);
    Story::begun().free(Answer::Done).lose_shard_of(S, 1).find(stale(&[1, 2])).breaks(&[Fenced]);
    let lost = Story::begun().lose_shard_of(S, 1);
    lost.clone().free(unconfirmed()).find(stale(&[1, 2])).breaks(&[]);
    let freed = lost.free(Answer::Done);
    freed.clone().find(stale(&[1, 2])).overlapping(1).breaks(&[]);
    freed.clone().lose_shard_of(S, 2).find(stale(&[1, 2])).breaks(&[Fenced]);
    freed.find(stale(&[1, 2])).breaks(&[Fenced]);
}

#[test]
fn a_shard_whose_owner_lives_is_not_given_up() {
    let story = Story::begun().token(0, 1, [0, 1, 2]).fault(FaultKind::Kill, &[1, 2]);
    story.token(1, 2, [0, 3, 4]).read(miss()).breaks(&[Fenced]);
}

#[test]
fn a_handle_is_still_owed_its_blocks_if_only_the_backups_died() {
    let mut story =
        Story::default().token(0, 1, [1, 2, 3]).fault(FaultKind::Kill, &[2, 3]).token(1, 2, [1, 0, 4]);
    let (handle, failure) = (Some((S, stamp(1))), Some("no".into()));
    let owed = Expectation { holders: vec![0], handle, at: 100, failure, ..Expectation::default() };
    story.record.expectations.push(owed);
    story.breaks(&[Fenced, NoMiss]);
}

#[test]
fn a_group_lacks_a_backup_only_on_two_hosts_or_if_all_the_others_drain() {
    let alone_among = |members: usize, staying: &[Host]| {
        let mut story = Story::default().token(0, 1, [0]);
        (story.record.tokens[0].members, story.record.tokens[0].staying) = (members, staying.into());
        story
    };

    alone_among(3, &[0, 1, 2]).breaks(&[Fenced]);
    alone_among(5, &[0, 4]).breaks(&[Fenced]);
    alone_among(5, &[0]).breaks(&[]);
    alone_among(2, &[0, 1]).breaks(&[]);
    Story::default().token(0, 1, [0, 1]).breaks(&[]);
}

#[test]
fn a_put_that_lost_is_never_seen() {
    let put = |block, version| Op::Put {
        after: None,
        keys: vec![PUT_KEY],
        blocks: blocks(&[block]),
        versions: vec![version],
    };
    let story = Story::default().call(0, put(1, 100), Answer::Versions(vec![100]));
    story.clone().call(1, put(2, 200), Answer::Versions(vec![300])).breaks(&[RightBytes]);
    let lost = story.call(1, put(2, 200), Answer::Versions(vec![100]));
    lost.clone().call(2, Op::Find { keys: vec![PUT_KEY] }, view(&[1], 0)).breaks(&[]);
    lost.call(2, Op::Find { keys: vec![PUT_KEY] }, view(&[2], 0)).breaks(&[Fenced]);
}

#[test]
fn a_saved_version_has_two_copies_and_stays_until_it_is_deleted() {
    let (publish, load) = (|rival| Op::Publish { version: 1, rival }, || Op::Load { version: 1 });
    let loaded = || Answer::Loaded { stale: false };
    Story::default().call(0, publish(false), Answer::Saved { copies: 1 }).breaks(&[Saved]);
    let refused = Story::default().call(0, publish(false), Answer::Refused("full".into()));
    refused.call(1, load(), loaded()).breaks(&[Saved]);

    let saved = Story::default().call(0, publish(false), Answer::Saved { copies: 2 });
    saved.clone().call(1, load(), miss()).breaks(&[Saved]);
    saved.clone().call(1, publish(true), Answer::Saved { copies: 2 }).breaks(&[Saved]);
    let deleted = saved.call(1, load(), loaded()).call(0, Op::Delete { version: 1 }, Answer::Done);
    deleted.clone().call(1, load(), miss()).breaks(&[]);
    deleted.call(1, load(), loaded()).breaks(&[Saved]);
}

#[test]
fn an_unmet_demand_breaks_its_promise() {
    for promise in [Moved, StillServing, NoLeak] {
        let mut story = Story::default();
        story.record.demands.push(Demand { promise, what: "it".into(), at: 0, failure: Some("no".into()) });
        story.breaks(&[promise]);
    }
}

#[test]
fn a_system_that_only_refuses_misses_or_hangs_fails() {
    let open = Op::Open { session: S };
    let long = |story| Story { now: 15_000_000, ..story };
    assert!(
        long(Story::default()).call(0, open, Answer::Refused("full".into())).says("0 of 1 calls of open")
    );
    assert!(long(Story::begun()).resolve(S, 1, view(&[], 2)).says("resolve gave only 0 of 2 blocks"));
    let mut late = Story::begun();
    late.record.calls[1].end += 60_000_000;
    assert!(late.says("long after its timeout"));
}

#[test]
fn only_a_run_of_a_few_seconds_may_have_too_few_calls_to_judge() {
    let refuse = |story: Story, _| story.call(0, Op::Open { session: S }, Answer::Refused("full".into()));
    let refused = |now, calls| (0..calls).fold(Story { now, ..Story::default() }, refuse);

    assert_eq!(judge(&refused(3_000_000, 19).record).broken(), 0);
    assert!(refused(3_000_000, 20).says("0 of 20 calls of open"));
    assert!(refused(15_000_000, 1).says("0 of 0 calls of append"));
}

#[test]
fn only_a_starved_process_excuses_a_call_from_the_share_that_must_succeed() {
    let blames = |successes, fault, answer: Answer| {
        let open = Op::Open { session: S };
        let story = (1..=successes).fold(Story::default(), |story, epoch| story.open(0, epoch, 0));
        let fail = |story: Story, _| story.fault(fault, &[3]).call(0, open.clone(), answer.clone());
        (0..20).fold(story, fail).slowed(50_000).says("calls of open")
    };
    let refused = |why: &str| Answer::Refused(why.into());

    for stall in [FaultKind::Stall, FaultKind::CallerStall] {
        assert!(!blames(1, stall, unconfirmed()));
        assert!(!blames(1, stall, refused("unavailable: timed out")));
        assert!(blames(0, stall, unconfirmed()));
        assert!(blames(1, stall, refused("full: no room")));
        assert!(blames(1, stall, miss()));
    }
    for fault in [FaultKind::Hang, FaultKind::EtcdStall, FaultKind::Pause] {
        assert!(blames(1, fault, unconfirmed()));
    }
}

#[test]
fn no_stall_excuses_a_call_that_was_refused_at_once() {
    let refused = Answer::Refused("unavailable: not now".into());
    let fail = |story: Story, _| {
        story.fault(FaultKind::Stall, &[0]).call(0, Op::Open { session: S }, refused.clone())
    };

    assert!((0..20).fold(Story::begun(), fail).slowed(1000).says("1 of 21 calls of open"));
}

#[test]
fn stalls_must_cover_most_of_a_call_and_count_once_where_they_overlap() {
    let fail = |story: Story, _| {
        let stalled = (0..5)
            .fold(Story { now: story.now + 100, ..story }, |it, host| it.fault(FaultKind::Stall, &[host]));
        stalled.call(0, Op::Open { session: S }, unconfirmed()).overlapping(2)
    };

    assert!((0..20).fold(Story::begun(), fail).slowed(10_000).says("1 of 21 calls of open"));
}

#[test]
fn only_stored_keys_count_among_those_of_which_a_fifth_must_be_found() {
    let ask =
        |positions: std::ops::Range<u32>| Op::StreamKeys { keys: positions.map(|at| S.key(at)).collect() };
    let story = |hits, missed: std::ops::Range<u32>| {
        let story = (0..hits).fold(Story::begun(), |it, _| it.call(0, ask(0..1), view(&[1], 0)));
        (0..20).fold(story, |it, _| it.call(0, ask(missed.clone()), view(&[], missed.len() as u32)))
    };

    assert!(!story(1, 2..8).says("stream_keys"));
    assert!(story(0, 2..8).says("stream_keys gave only 0"));
    assert!(story(5, 1..2).says("stream_keys gave only 5 of 25 blocks"));
    assert!(story(5, 1..8).says("stream_keys gave only 5 of 25 blocks"));
    assert!(!story(6, 1..8).says("stream_keys"));
}

#[test]
fn the_finale_makes_up_for_no_kind_of_call_that_always_failed_under_load() {
    let blames = |op: Op, failure: Answer, failures| {
        let mut story = (0..failures).fold(Story::begun(), |it, _| it.call(0, op.clone(), failure.clone()));
        story.record.load_end = story.now + 6;
        let story = (0..20).fold(story, |it, _| it.call(0, op.clone(), view(&[1], 0)));
        judge(&story.record).explanations.iter().any(|it| it.summary.starts_with("under load"))
    };
    let (read, stream) = (Op::Read { session: S }, Op::StreamKeys { keys: vec![S.key(0)] });

    assert!(blames(read.clone(), unconfirmed(), 40) && !blames(read, unconfirmed(), 39));
    assert!(blames(stream.clone(), view(&[], 1), 40) && !blames(stream, view(&[], 1), 39));
    let read = Op::Read { session: S };
    assert!(blames(read.clone(), view(&[], 96), 20) && !blames(read, view(&[], 96), 19));
}

#[test]
fn a_saved_record_is_explained_again_by_its_timeline() {
    let story = Story::begun().fault(FaultKind::Pause, &[0]).token(0, 2, [1, 2, 3]).read(view(&[1], 0));
    let file = tempfile::NamedTempFile::new().unwrap();
    story.record.save(file.path()).unwrap();
    let record = Record::load(file.path()).unwrap();
    assert_eq!(record, story.record);

    let timeline = &judge(&record).explanations[0].timeline;
    let expected = ["Open", "Append", "fault Pause [0]", "token 0.2 to [1, 2, 3]", "=> host-1 Read"];
    assert_eq!(timeline.len(), expected.len());
    assert!(timeline.iter().zip(expected).all(|(line, words)| line.contains(words)), "{timeline:#?}");
}

#[test]
fn a_session_has_no_home_only_while_its_own_home_is_forgotten() {
    let homeless = |story: Story| story.call(1, Op::Home { session: S }, Answer::Miss(String::new()));

    homeless(Story::begun().fault(FaultKind::Forget, &[0])).read(view(&[1, 2], 0)).breaks(&[]);
    homeless(Story::begun().fault(FaultKind::Forget, &[2])).breaks(&[RightBytes]);
    homeless(Story::begun().fault(FaultKind::Kill, &[0])).breaks(&[RightBytes]);
    homeless(Story::begun().fault(FaultKind::Forget, &[0]).read(view(&[1, 2], 0))).breaks(&[RightBytes]);
    Story::begun().fault(FaultKind::Forget, &[0]).read(Answer::Miss(String::new())).breaks(&[RightBytes]);
}

#[test]
fn a_migration_explains_another_home_but_supersedes_handles_and_loses_nothing() {
    let mut story = Story::begun();
    story.record.migrates = true;
    let migrated = story.clone().call(1, Op::Home { session: S }, Answer::Home(3));

    migrated.clone().read(view(&[1, 2], 0)).breaks(&[]);
    migrated.clone().append(1, 2, &[3], Answer::Done).breaks(&[Fenced]);
    migrated.read(view(&[1], 0)).breaks(&[RightBytes]);
    story.call(1, Op::Home { session: S }, miss()).breaks(&[RightBytes]);
}

#[test]
fn an_owed_block_is_missed_only_for_a_holder_that_died_or_was_silent() {
    use FaultKind::*;
    let missed = |mut story: Story, holders: &[Host], since| {
        let (what, holders, failure) = ("a hit".into(), holders.into(), Some("no".into()));
        story.record.expectations.push(Expectation {
            what,
            holders,
            handle: None,
            since,
            at: since + 100,
            failure,
        });
        story
    };
    let after = |kind, host| Story::default().fault(kind, &[host]);

    missed(Story::default(), &[0], 0).breaks(&[NoMiss]);
    for kind in [Kill, Pause, Stall] {
        missed(after(kind, 0), &[0], 0).breaks(&[]);
        missed(after(kind, 1), &[], 0).breaks(&[]);
        missed(after(kind, 1), &[0], 0).breaks(&[NoMiss]);
        missed(after(kind, 0), &[0], 2_000_000).breaks(&[NoMiss]);
    }
    for kind in [Terminate, Drain, Overfill, ShardMoves, EtcdKill] {
        missed(after(kind, 0), &[], 0).breaks(&[NoMiss]);
    }
    missed(after(Drain, 0).fault(Kill, &[0]), &[0], 0).breaks(&[NoMiss]);
    missed(after(Drain, 0).fault(Kill, &[1]), &[0], 0).breaks(&[]);

    let handed_over = Story::default().token(0, 1, [0, 1, 2]).token(0, 2, [1, 3, 4]);
    missed(handed_over, &[], 0).breaks(&[NoMiss]);
}

#[test]
fn a_handle_is_owed_nothing_once_its_shard_is_lost() {
    let missed = |mut story: Story, generation| {
        let (handle, failure) = (Some((S, Stamp { generation, index: 1 })), Some("no".into()));
        let owed = Expectation { holders: vec![0], handle, at: 100, failure, ..Expectation::default() };
        story.record.expectations.push(owed);
        story
    };
    let struck = || Story::default().token(0, 1, [1, 2, 3]).fault(FaultKind::Kill, &[1, 2]);

    missed(struck().token(1, 2, [0, 3, 4]), 0).breaks(&[]);
    missed(struck().token(1, 2, [0, 3, 4]), 1).breaks(&[NoMiss]);
    missed(struck().token(0, 2, [0, 3, 4]), 0).breaks(&[NoMiss]);
    missed(Story { now: 2_000_000, ..struck() }.token(1, 2, [0, 3, 4]), 0).breaks(&[NoMiss]);

    let after_the_miss = Story { now: 200, ..Story::default() }.token(0, 1, [1, 2, 3]);
    missed(after_the_miss.fault(FaultKind::Kill, &[1, 2]).token(1, 2, [0, 3, 4]), 0).breaks(&[NoMiss]);
}

#[test]
fn hosts_that_leave_by_plan_lose_no_shard() {
    use FaultKind::*;
    let stopped = || Story::default().token(0, 1, [1, 2, 3]).fault(Terminate, &[1]);
    let lost = |story: Story| story.token(1, 2, [0, 3, 4]);

    lost(stopped().fault(Kill, &[2])).breaks(&[]);
    lost(stopped().fault(Terminate, &[2])).breaks(&[Fenced]);
    lost(stopped().fault(Drain, &[2]).fault(Kill, &[2])).breaks(&[Fenced]);
}

#[test]
fn a_stop_of_the_whole_cluster_loses_no_list_and_a_crash_brings_back_no_older_one() {
    let (story, all) = (Story::begun().token(0, 1, [0, 1, 2]), [0, 1, 2, 3, 4]);
    let stopped = story.fault(FaultKind::StopAll, &all);
    stopped.clone().token(1, 2, [0, 1, 2]).breaks(&[Fenced]);

    let crashed =
        stopped.token(0, 2, [0, 1, 2]).free(Answer::Done).fault(FaultKind::Kill, &all).token(1, 3, [0, 1, 2]);
    crashed.clone().read(miss()).breaks(&[]);
    crashed.read(view(&[1, 2], 0)).breaks(&[Fenced]);
}

#[test]
fn a_turn_falls_back_only_without_its_owner_and_a_backup_or_after_a_silent_second() {
    use FaultKind::*;
    let has_cause = |story: Story| !story.fall_back().says("fell back although");
    let story = || Story::begun().token(0, 1, [1, 2, 3]);
    let later = |seconds: u64, story: Story| Story { now: story.now + seconds * 1_000_000, ..story };

    assert!(has_cause(story().fault(Kill, &[1, 3])));
    assert!(has_cause(later(1, story().fault(Pause, &[1]))));
    let outage = || later(2, story()).fault(EtcdPause, &[0, 1, 2]);
    assert!(has_cause(later(1, outage().token(0, 2, [2, 3, 4]))));
    assert!(!has_cause(outage().token(0, 2, [2, 3, 4])));
    assert!(!has_cause(later(1, outage())));
    let stalled = |story: Story| later(1, story.fault(EtcdStall, &[]).token(0, 2, [2, 3, 4]));
    assert!(has_cause(stalled(later(2, story()))));
    assert!(!has_cause(stalled(later(2, story()).fault(EtcdPause, &[0]))));
    assert!(!has_cause(later(1, later(2, story()).fault(EtcdStall, &[]))));
    assert!(!has_cause(story()));
    assert!(!has_cause(story().fault(Kill, &[1])));
    assert!(!has_cause(story().fault(Kill, &[2, 3])));
    assert!(!has_cause(later(1, story().fault(Pause, &[4]))));
    assert!(!has_cause(later(1, story().fault(Terminate, &[1]))));
    assert!(!has_cause(later(2, story().fault(Kill, &[1, 3]))));
}

#[test]
fn a_turn_that_has_not_fallen_back_is_an_open_and_a_resolve() {
    let turn = |story: Story, len| story.call(0, Op::Turn { session: S }, handle(1, 2, len));
    turn(Story::begun(), 2).context(Some(2), view(&[1, 2], 1)).breaks(&[]);
    turn(Story::begun(), 1).breaks(&[RightBytes]);
    turn(Story::begun(), 2).append(1, 2, &[3], Answer::Done).breaks(&[Fenced]);
    turn(Story::begun(), 2).context(Some(2), view(&[2, 1], 1)).breaks(&[RightBytes]);
    turn(Story::begun().truncate(1, 1), 1).context(Some(2), view(&[1, 2], 1)).breaks(&[RightBytes]);
    Story::begun().context(Some(1), view(&[2], 2)).breaks(&[RightBytes]);
    Story::begun().context(Some(1), stale(&[1, 2])).breaks(&[RightBytes]);
}

#[test]
fn only_a_turn_that_fell_back_is_given_what_was_freed_and_it_says_so() {
    let freed = Story::begun().free(Answer::Done).fall_back();
    freed.clone().context(None, stale(&[1, 2])).breaks(&[]);
    freed.clone().context(None, view(&[1, 2], 1)).breaks(&[RightBytes]);
    freed.clone().call(0, Op::StreamKeys { keys: vec![S.key(0)] }, view(&[1], 0)).breaks(&[RightBytes]);
    freed.call(0, Op::Find { keys: vec![PUT_KEY] }, stale(&[1])).breaks(&[RightBytes]);

    let fenced = Story::begun().open(1, 2, 2).append(1, 2, &[3], unconfirmed());
    fenced.fall_back().context(None, stale(&[1, 2, 3])).breaks(&[RightBytes]);
}

#[test]
fn a_search_by_keys_may_mark_only_what_a_turn_has_put() {
    let put = |key| Op::Put { after: None, keys: vec![key], blocks: blocks(&[3]), versions: vec![7] };
    for (key, broken) in [(S.key(2), &[][..]), (PUT_KEY, &[RightBytes])] {
        let story = Story::begun().fall_back().call(0, put(key), Answer::Versions(vec![7]));
        story.call(1, Op::Find { keys: vec![key] }, stale(&[3])).breaks(broken);
    }
}

#[test]
fn put_blocks_outlast_a_free_and_join_a_session_only_by_an_append() {
    let put = Op::Put { after: None, keys: vec![S.key(2)], blocks: blocks(&[3]), versions: vec![7] };
    let story = Story::begun().fall_back().call(0, put, Answer::Versions(vec![7]));
    story.clone().read(view(&[1, 2, 3], 0)).breaks(&[RightBytes]);
    story.clone().free(Answer::Done).call(1, Op::Find { keys: vec![S.key(2)] }, view(&[3], 0)).breaks(&[]);

    let resolved = story.open(0, 3, 2).context(Some(3), view(&[1, 2, 3], 0));
    resolved.clone().read(view(&[1, 2, 3], 0)).breaks(&[RightBytes]);
    resolved.append(3, 2, &[3], Answer::Done).read(view(&[1, 2, 3], 0)).breaks(&[]);
}

#[test]
fn a_stream_gives_its_handles_blocks_and_counts_the_rest() {
    let stream =
        |answer| Story::begun().call(0, Op::Stream { session: S, epoch: stamp(1), limit: 9 }, answer);
    stream(view(&[1], 1)).breaks(&[]);
    stream(view(&[1], 0)).breaks(&[RightBytes]);
    stream(view(&[1, 1], 0)).breaks(&[RightBytes]);
}

#[test]
fn only_a_caller_with_a_limit_is_shed() {
    let mut story = Story::begun().read(Answer::View { blocks: vec![], missed: 2, stale: false, shed: true });
    story.clone().breaks(&[NoMiss]);
    story.record.calls[2].is_limited = true;
    story.breaks(&[]);
}

#[test]
fn a_key_is_unknown_only_while_its_shard_or_its_chains_is_down_or_after_its_timeout() {
    let shed = || Answer::View { blocks: vec![], missed: 1, stale: false, shed: true };
    let find = |story: Story| story.call(0, Op::Find { keys: vec![PUT_KEY] }, shed());
    needs_a_shard_down(Story::begun(), slot_of_key(PUT_KEY), find, NoMiss);

    let (head, other) = (PUT_KEY - 1, PUT_KEY - 2);
    let chains = Story::begun().put(None, head, 3).put(Some(head), PUT_KEY, 4).put(None, other, 5);
    needs_a_shard_down(chains.clone(), slot_of_key(head), find, NoMiss);
    let elsewhere = chains.shard(slot_of_key(other), [1, 2, 3]).fault(FaultKind::Kill, &[1, 2]);
    find(elsewhere).within(AMPLE).breaks(&[NoMiss]);
}

#[test]
fn a_search_is_shed_for_overload_only_while_its_own_hosts_memory_is_filled() {
    let shed = || Answer::View { blocks: vec![], missed: 1, stale: false, shed: true };
    let find = |story: Story| story.call(0, Op::Find { keys: vec![PUT_KEY] }, shed()).within(AMPLE);
    for kind in [FaultKind::FullMemory, FaultKind::Overfill, FaultKind::EnginePause] {
        find(Story::begun().fault(kind, &[0]).later(1490)).breaks(&[]);
        find(Story::begun().fault(kind, &[0]).later(1510)).breaks(&[NoMiss]);
        find(Story::begun().fault(kind, &[1])).breaks(&[NoMiss]);
    }
}

#[test]
fn what_a_turn_has_put_is_stale_only_while_its_sessions_shard_or_its_chains_is_down() {
    let put = Story::begun().fall_back().put(None, S.key(2), 3);
    let find = |story: Story| story.call(0, Op::Find { keys: vec![S.key(2)] }, stale(&[3]));
    for slot in [S.slot(), slot_of_key(S.key(2))] {
        needs_a_shard_down(put.clone(), slot, find, RightBytes);
    }
    let elsewhere = put.shard(CHILD.slot(), [1, 2, 3]).fault(FaultKind::Kill, &[1, 2]);
    find(elsewhere).within(AMPLE).breaks(&[RightBytes]);
}

#[test]
fn a_plain_hit_is_stale_only_on_a_host_that_may_hear_no_other() {
    use FaultKind::*;
    let story = || Story::default().put(None, 7, 3).shard(1, [0, 1, 2]).shard(2, [1, 2, 3]).later(5000);
    let find = |host, story: Story| story.call(host, Op::Find { keys: vec![7] }, stale(&[3])).within(AMPLE);

    find(0, story()).breaks(&[RightBytes]);
    for kind in [Partition, OneWayPartition, Isolate] {
        find(0, story().fault(kind, &[0]).later(1490)).breaks(&[]);
        find(0, story().fault(kind, &[0]).later(1510)).breaks(&[RightBytes]);
        find(0, story().fault(kind, &[3])).breaks(&[RightBytes]);
    }
    find(0, story().fault(Partition, &[1, 2, 3])).breaks(&[]);
    find(0, story().fault(Partition, &[0, 1])).breaks(&[RightBytes]);
    find(0, story().fault(Partition, &[0, 1]).fault(Kill, &[1])).breaks(&[]);
    find(0, story().fault(Partition, &[0, 1]).token(0, 2, [2, 3, 4])).breaks(&[]);
    find(2, story().fault(Partition, &[2, 3])).breaks(&[]);
    for kind in [DeadLinks, FlappingLinks] {
        find(0, story().fault(kind, &[0, 1, 2, 3])).breaks(&[]);
        find(0, story().fault(kind, &[0, 1, 2])).breaks(&[RightBytes]);
        find(2, story().fault(kind, &[0, 1, 3])).breaks(&[RightBytes]);
    }
}

/// Each excuse that the shard of `slot` gives `call`, and a record just outside it.
fn needs_a_shard_down(story: Story, slot: u32, call: impl Fn(Story) -> Story, promise: Promise) {
    use FaultKind::*;
    let story = || story.clone().shard(slot, [1, 2, 3]).later(5000);
    let after = |millis, story: Story| call(story.later(millis)).within(AMPLE);

    call(story()).within(10).breaks(&[]);
    call(story()).within(11).breaks(&[promise]);
    after(0, story()).overlapping(200_000).breaks(&[promise]);

    after(0, story().fault(Kill, &[1, 2])).breaks(&[]);
    after(0, story().fault(Kill, &[2, 3])).breaks(&[promise]);
    for kind in [Kill, Pause, Isolate, Stall] {
        after(840, story().fault(kind, &[1])).breaks(&[promise]);
        after(860, story().fault(kind, &[1])).breaks(&[]);
        after(1490, story().fault(kind, &[1])).breaks(&[]);
        after(1510, story().fault(kind, &[1])).breaks(&[promise]);
        after(1000, story().fault(kind, &[4])).breaks(&[promise]);
    }
    after(1490, story().fault(Partition, &[1])).breaks(&[]);
    after(1510, story().fault(Partition, &[1])).breaks(&[promise]);
    for kind in [Drain, Terminate, ShardMoves, SessionMoves, WrongClock, FullDisk, EngineKill, EtcdKill] {
        after(1000, story().fault(kind, &[1])).breaks(&[promise]);
    }

    let outage = || story().fault(EtcdPause, &[0, 1, 2]);
    after(1000, outage().token(0, 2, [2, 3, 4])).breaks(&[]);
    after(1000, outage()).breaks(&[promise]);
}

#[test]
fn a_handover_that_ended_before_an_outage_of_etcd_excuses_no_fallback() {
    let later = |seconds: u64, story: Story| Story { now: story.now + seconds * 1_000_000, ..story };
    let handed_over = later(5, Story::begun().token(0, 1, [1, 2, 3])).token(0, 2, [2, 3, 4]);
    let outage = later(1, handed_over).fault(FaultKind::EtcdPause, &[0, 1, 2]);
    assert!(later(1, outage).fall_back().says("fell back although"));
}

#[test]
fn a_move_that_was_refused_has_not_happened() {
    let moved = |answer| {
        let story = Story::begun().call(0, Op::Move { session: S, to: 3 }, answer);
        story.call(1, Op::Home { session: S }, Answer::Home(3))
    };
    moved(unconfirmed()).breaks(&[]);
    moved(Answer::Refused("Full".into())).breaks(&[RightBytes]);
    moved(miss()).breaks(&[RightBytes]);
}

#[test]
fn a_call_is_late_only_by_as_long_as_its_caller_stood_still() {
    let is_late = |stall: Option<(FaultKind, u64, u64)>| {
        let mut story = Story::begun();
        let call = &mut story.record.calls[1];
        (call.deadline, call.end) = (Some(2_000_000), 4_000_000);
        story.record.faults.extend(stall.map(|(kind, start, end)| lasting(kind, &[0], start, end)));
        story.says("long after its timeout")
    };
    assert!(is_late(None));
    assert!(!is_late(Some((FaultKind::CallerStall, 1_900_000, 3_900_000))));
    assert!(is_late(Some((FaultKind::CallerStall, 2_000_000, 2_300_000))));
    assert!(is_late(Some((FaultKind::CallerStall, 4_000_000, 9_000_000))));
    assert!(is_late(Some((FaultKind::Pause, 1_900_000, 3_900_000))));
}

#[test]
fn a_miss_is_not_excused_by_a_link_that_has_a_way_around_nor_by_a_node_that_hangs() {
    use FaultKind::*;
    let missed = |kind, targets: &[Host], since| {
        let mut story = Story::default();
        story.record.faults.push(lasting(kind, targets, 0, 10_000_000));
        let (at, failure) = (since + 100, Some("no".into()));
        story.record.expectations.push(Expectation { since, at, failure, ..Expectation::default() });
        story
    };
    missed(CutPair, &[0, 1], 0).breaks(&[]);
    missed(CutPair, &[0, 1], 5_000_000).breaks(&[NoMiss]);
    missed(DeadLinks, &[0, 1, 2], 5_000_000).breaks(&[NoMiss]);
    missed(FlappingLinks, &[0, 1, 2], 5_000_000).breaks(&[]);
    missed(Partition, &[0, 1], 5_000_000).breaks(&[]);
    missed(Stall, &[0], 0).breaks(&[]);
    missed(Hang, &[0], 0).breaks(&[NoMiss]);
}

#[test]
fn a_partition_excuses_a_handles_miss_only_if_it_divides_those_concerned() {
    let missed = |side: &[Host], holders: &[Host]| {
        let mut story = Story::default().token(0, 1, [0, 1, 2]).fault(FaultKind::Partition, side);
        let (holders, handle, failure) = (holders.into(), Some((S, stamp(1))), Some("no".into()));
        story.record.expectations.push(Expectation {
            holders,
            handle,
            at: 100,
            failure,
            ..Default::default()
        });
        story
    };
    missed(&[3, 4], &[0, 1]).breaks(&[NoMiss]);
    missed(&[3, 4], &[0, 3]).breaks(&[]);
    missed(&[2, 4], &[0, 1]).breaks(&[]);
}

fn lasting(kind: FaultKind, targets: &[Host], start: u64, end: u64) -> Fault {
    Fault { kind, targets: targets.into(), start, in_force: start..=end, end }
}
