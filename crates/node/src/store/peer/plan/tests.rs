mod referrals;

use tensorkeel_core::{ChunkRef, Incarnation, Key, NodeKey, Version};

use super::sources::{DEPOSED_TICKS, SHUN_TIME, SILENT_TICKS, SUSPECT_TICKS, UNANSWERED_TICKS};
use super::*;

const A: NodeId = NodeId { key: NodeKey(1), incarnation: Incarnation(1) };
const B: NodeId = NodeId { key: NodeKey(2), incarnation: Incarnation(1) };
const LANES: usize = 4;

/// A plan, and the descriptions that an honest source would give.
struct Story {
    plan: Plan,
    now: Instant,
    blocks: HashMap<ChunkId, Vec<BlockInfo>>,
}

impl Story {
    fn new() -> Self {
        Self { plan: Plan::new(Limits::new(LANES, None)), now: Instant::now(), blocks: HashMap::default() }
    }

    /// Wants chunks of 4 MiB, named by numbers.
    fn want(
        &mut self,
        names: impl IntoIterator<Item = u8>,
        sources: &[NodeId],
        urgency: Urgency,
    ) -> Vec<ChunkId> {
        let namespace = Namespace::new("model").unwrap();
        let want = |name| {
            let version = Version::of(&namespace, &[name], b"");
            let blocks = vec![BlockInfo { key: Key::new(&[name]).unwrap(), len: 4 << 20, version }];
            let chunk = ChunkRef::whole(&blocks);
            self.blocks.insert(chunk.id, blocks);
            Want { chunk, sources: sources.into() }
        };
        let wants: Vec<_> = names.into_iter().map(want).collect();
        let ids = wants.iter().map(|want| want.chunk.id).collect();
        self.plan.want(self.now, &namespace, wants, urgency);
        ids
    }

    /// The plan's actions, but for the pings and for the questions that the `live` sources answer.
    fn act(&mut self, live: &[NodeId]) -> Vec<Action> {
        let mut actions = Vec::new();
        while let Some(action) = self.plan.poll_action() {
            match action {
                Action::Ask { source, chunks, .. } if live.contains(&source) => {
                    chunks
                        .iter()
                        .for_each(|chunk| self.plan.described(source, *chunk, self.blocks[chunk].clone()));
                }
                Action::Ping(source) if live.contains(&source) => self.plan.heard(source),
                Action::Ping(_) => {}
                action => actions.push(action),
            }
        }
        actions
    }

    fn starts(&mut self, live: &[NodeId]) -> Vec<Order> {
        let start = |action| if let Action::Start(order) = action { Some(order) } else { None };
        self.act(live).into_iter().filter_map(start).collect()
    }

    fn wait(&mut self, ticks: u32, live: &[NodeId]) -> Vec<Action> {
        let tick = |_| {
            self.now += TICK;
            self.plan.tick(self.now, |_| 0);
            self.act(live)
        };
        (0..ticks).flat_map(tick).collect()
    }

    fn complete(&mut self, order: &Order) {
        order.chunks.iter().for_each(|(chunk, ..)| self.plan.forget(*chunk));
        self.plan.ended(self.now, order.id, None);
    }
}

fn chunks_of(orders: &[Order]) -> Vec<ChunkId> {
    orders.iter().flat_map(|order| &order.chunks).map(|(chunk, ..)| *chunk).collect()
}

#[test]
fn a_fetch_is_striped_over_its_holders_from_the_front() {
    let mut story = Story::new();
    let chunks = story.want(0..10, &[A, B], Urgency::Turn);
    let orders = story.starts(&[A, B]);
    assert_eq!(chunks_of(&orders), chunks[..LANES]);
    assert_eq!(orders.iter().map(|order| order.source).collect::<Vec<_>>(), [A, B, A, B]);
}

#[test]
fn a_transfer_starts_afresh_when_the_link_to_its_source_is_reset() {
    let mut story = Story::new();
    let chunks = story.want([0], &[A], Urgency::Turn);
    let stranded = story.starts(&[A]);
    story.plan.link_down(story.now, A, Down::Reset);
    let actions = story.act(&[A]);
    let [Action::Cancel(cancelled), Action::Start(again)] = &actions[..] else { panic!("{actions:?}") };
    assert_eq!((*cancelled, again.chunks[0].0), (stranded[0].id, chunks[0]));
}

#[test]
fn a_small_turn_starts_at_once_and_then_goes_first() {
    let mut story = Story::new();
    story.want(0..100, &[A], Urgency::Turn);
    let large = story.starts(&[A]);
    let small = story.want(100..103, &[A], Urgency::Turn);
    assert_eq!(chunks_of(&story.starts(&[A])), small[..1]);
    large[..3].iter().for_each(|order| story.complete(order));
    assert_eq!(chunks_of(&story.starts(&[A])), small[1..]);
}

#[test]
fn two_long_turns_have_lanes_and_a_third_waits_for_as_long_as_those_should_take() {
    // A chunk takes one tick.
    let limits = Limits::new(LANES, Some(100 * (4 << 20)));
    let mut story = Story { plan: Plan::new(limits), ..Story::new() };
    let [first, second] = [0..13, 50..60].map(|names| story.want(names, &[A], Urgency::Turn));
    let third = story.want(100..110, &[B], Urgency::Turn);
    let started = story.starts(&[A, B]);
    assert_eq!(chunks_of(&started), [&first[..LANES], &second[..LANES]].concat());
    story.complete(&started[0]);
    assert_eq!(chunks_of(&story.starts(&[A, B])), [first[LANES]]);

    assert_eq!(story.wait(22, &[A, B]), []);
    let [Action::Start(order)] = &story.wait(2, &[A, B])[..] else { panic!("it has no lane of its own") };
    assert_eq!(order.chunks[0].0, third[0]);
}

#[test]
fn a_second_long_turn_has_few_lanes_where_processors_are_the_limit() {
    let mut story = Story { plan: Plan::new(Limits::new(LANES, Some(5_000_000_000))), ..Story::new() };
    let [first, second] = [0..50, 50..100].map(|names| story.want(names, &[A], Urgency::Turn));
    let started = story.starts(&[A]);
    let lanes = |chunks: &[ChunkId]| started.iter().filter(|it| chunks.contains(&it.chunks[0].0)).count();
    assert_eq!([lanes(&first), lanes(&second)], [LANES, 1]);
}

#[test]
fn siblings_that_want_the_same_chunks_take_the_lanes_of_one() {
    let mut story = Story { plan: Plan::new(Limits::new(LANES, Some(100 << 20))), ..Story::new() };
    let [chunks, _] = [(); 2].map(|()| story.want(0..20, &[A], Urgency::Turn));
    assert_eq!(chunks_of(&story.starts(&[A])), chunks[..LANES]);
}

#[test]
fn a_single_chunk_joins_a_chain_only_on_a_slow_link() {
    let question = |bytes_per_s| Limits::new(LANES, bytes_per_s).question(4 << 20, Urgency::Turn);
    let links = [Some(78_000_000), Some(2_500_000_000), None];
    assert_eq!(links.map(question), [Question::Join, Question::Pull, Question::Pull]);
}

#[test]
fn the_background_keeps_to_few_lanes_until_a_turn_wants_its_chunks() {
    let mut story = Story::new();
    let chunks = story.want(0..10, &[A], Urgency::Background);
    let background = story.starts(&[A]);
    assert_eq!(chunks_of(&background), chunks[..2]);

    story.want([0, 5], &[A], Urgency::Turn);
    let actions = story.act(&[A]);
    let [Action::Cancel(cancelled), Action::Start(first), Action::Start(second)] = &actions[..] else {
        panic!("{actions:?}");
    };
    assert_eq!(*cancelled, background[0].id);
    assert_eq!(
        [first, second].map(|it| (it.chunks[0].0, it.urgency)),
        [0, 5].map(|i| (chunks[i], Urgency::Turn))
    );
}

#[test]
fn a_stalled_source_keeps_no_lane_from_other_turns() {
    let mut story = Story::new();
    story.want(0..10, &[A], Urgency::Turn);
    story.starts(&[A]);
    assert_eq!(story.wait(SUSPECT_TICKS, &[]), []);
    story.want(10..200, &[B], Urgency::Turn);
    assert_eq!(story.starts(&[B]).len(), LANES);
}

#[test]
fn a_source_is_waited_for_as_long_as_it_answers_and_no_longer() {
    let mut story = Story::new();
    let chunks = story.want(0..1, &[A], Urgency::Turn);
    let order = story.starts(&[A]).remove(0);
    assert_eq!(story.wait(10 * UNANSWERED_TICKS, &[A]), []);
    assert_eq!(story.wait(SILENT_TICKS, &[]), [Action::Cancel(order.id), Action::Miss(chunks[0])]);

    story.want(0..1, &[A], Urgency::Turn);
    assert_eq!(story.act(&[A]), [Action::Miss(chunks[0])]);
    story.now += SHUN_TIME;
    story.want(0..1, &[A], Urgency::Turn);
    assert_eq!(story.starts(&[A]).len(), 1);
}

#[test]
fn a_node_that_was_paused_blames_nobody() {
    let mut story = Story::new();
    story.want(0..1, &[A], Urgency::Turn);
    story.starts(&[A]);
    story.wait(1, &[]);
    story.now += 2000 * TICK;
    assert_eq!(story.wait(SUSPECT_TICKS, &[]), []);
}

#[test]
fn an_overloaded_node_waits_longer_but_not_for_ever() {
    let mut story = Story::new();
    let chunks = story.want(0..1, &[A], Urgency::Turn);
    let missed_at = (1..).find(|_| {
        story.now += 2 * TICK;
        story.wait(1, &[]).contains(&Action::Miss(chunks[0]))
    });
    assert_eq!(missed_at, Some(UNANSWERED_TICKS));
}

#[test]
fn a_source_that_talks_but_cannot_hear_is_given_up_later() {
    let mut story = Story::new();
    let chunks = story.want(0..1, &[A], Urgency::Turn);
    let missed_at = (1..).find(|&tick| {
        story.plan.tick(story.now, |_| tick);
        story.act(&[]).contains(&Action::Miss(chunks[0]))
    });
    assert_eq!(missed_at, Some(UNANSWERED_TICKS));
}

#[test]
fn a_reset_link_is_asked_again_and_a_breaking_stream_not_for_ever() {
    let mut story = Story::new();
    let chunks = story.want(0..1, &[A], Urgency::Turn);
    story.act(&[]);
    story.plan.link_down(story.now, A, Down::Reset);
    let mut attempts = 0;
    while let [Action::Start(order)] = &story.act(&[A])[..] {
        story.plan.ended(story.now, order.id, Some(Failure::Broken));
        attempts += 1;
    }
    assert_eq!(attempts, 4);
    assert!(!story.plan.chunks.contains_key(&chunks[0]));
}

#[test]
fn a_silent_source_that_has_lost_its_shards_is_given_up_sooner() {
    let mut story = Story::new();
    let chunks = [story.want(0..1, &[A], Urgency::Turn), story.want(1..2, &[B], Urgency::Turn)];
    story.act(&[]);
    story.wait(DEPOSED_TICKS, &[]);
    story.plan.give_up_deposed(story.now, |source| source == B);
    assert_eq!(story.act(&[]), [Action::Miss(chunks[1][0])]);
}

#[test]
fn a_fetch_keeps_to_the_budget_of_processors_on_any_link() {
    for link in [None, Some(300_000_000), Some(12_500_000_000)] {
        let mut story = Story { plan: Plan::new(Limits::new(2, link)), ..Story::new() };
        story.want(0..100, &[A], Urgency::Turn);
        assert_eq!(story.starts(&[A]).len(), 2);
    }
}

#[test]
fn a_chunk_that_is_on_disk_too_is_called_late_long_before_it_is_missed() {
    let mut story = Story::new();
    let chunks = story.want([1, 2], &[A], Urgency::Turn);
    let on_disk = &mut story.plan.chunks.get_mut(&chunks[0]).unwrap().chunk;
    on_disk.stripe = Some(tensorkeel_protocol::disk::stripe_of(B.key));
    story.act(&[]);

    assert_eq!(story.wait(SUSPECT_TICKS, &[]), [Action::Late(chunks[0])]);
}
