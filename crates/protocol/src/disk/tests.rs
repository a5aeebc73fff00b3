//! Stories of writers, holders and readers, without drives or links.

mod groups;

use std::collections::BTreeSet;

use tensorkeel_core::{
    ChunkId, ChunkRef, Digest, Incarnation, Member, Name, Namespace, NodeId, NodeKey, SessionId, Stamp,
};

use super::*;
use crate::Time;
use crate::directory::Topology;

const MIB: u32 = 1 << 20;

fn node(number: u64) -> NodeId {
    NodeId { key: NodeKey((number + 1) << 40), incarnation: Incarnation(1) }
}

/// Node `n` is on the `n`th of these hosts, in that rack.
fn ring(places: &[(&str, Option<&str>)]) -> Topology {
    let mut topology = Topology::default();
    for (number, &(host, rack)) in (0..).zip(places) {
        topology.learn_member(member(node(number), host, rack));
    }
    topology
}

fn member(id: NodeId, host: &str, rack: Option<&str>) -> Member {
    let (host, rack) = (Name::new(host).unwrap(), rack.map(|rack| Name::new(rack).unwrap()));
    Member { id, rack, ..Member::new(host, id.incarnation, String::new()) }
}

fn chunk(number: u32, bytes: u32) -> ChunkRef {
    let id = ChunkId(Digest::from(u128::from(number)));
    ChunkRef { stripe: Some(stripe_of(node(0).key)), ..ChunkRef::bare(id, 1, bytes) }
}

fn session(name: &str) -> SessionId {
    SessionId { name: Name::new(name).unwrap(), namespace: Namespace::new("model").unwrap() }
}

fn stamp(index: u64) -> Stamp {
    Stamp { generation: 1, index }
}

fn reference(name: &str, index: u64, position: u32) -> Reference {
    Reference { session: session(name), stamp: stamp(index), position }
}

fn at(seconds: f64) -> Time {
    Time(Duration::from_secs_f64(seconds))
}

fn fragment(index: usize) -> Fragment {
    Layout::default().fragments().nth(index).unwrap()
}

/// Each of these nodes has the fragment of its number.
fn on(nodes: &[u64]) -> Locations {
    Locations(nodes.iter().map(|&number| (node(number), fragment(number as usize))).collect())
}

mod stripes {
    use super::*;

    #[test]
    fn no_rack_gets_more_fragments_than_there_is_parity_unless_there_is_only_one() {
        let placed = |racks: &str, usual: &str, unusable: &[u64]| {
            let places =
                racks.split(' ').zip(["a", "b", "c", "d", "e", "f"]).map(|(rack, host)| (host, Some(rack)));
            let (topology, stripe) = (ring(&Vec::from_iter(places)), stripe_of(node(0).key));
            let standing = |member: &Member| match unusable.iter().any(|it| node(*it) == member.id) {
                true => Standing::Out,
                false => Standing::Up(Fill::Low),
            };
            let planner = Planner {
                topology: &topology,
                wanted: usual.parse().ok(),
                standing: &standing,
                capacity_bytes: &|_| None,
            };
            Vec::from_iter(
                planner.plan(stripe, &Default::default()).holders.iter().map(|it| (it.0 >> 40) - 1),
            )
        };

        assert_eq!(placed("w w x x y z", "3+1", &[]), [0, 2, 4, 5]);
        assert_eq!(placed("w w x x y z", "3+1", &[2]), [0, 3, 4, 5]);
        assert_eq!(placed("w w x x y z", "3+1", &[5]), [0, 2, 4]);
        assert_eq!(placed("w w w x x x", "3+1", &[]), [0, 3]);
        assert_eq!(placed("w w w x x x", "3+0", &[]), [0, 3, 1]);
        assert_eq!(placed("w w w w w x", "3+1", &[5]), [0, 1, 2, 3]);
        assert_eq!(placed("w w x x y y", "6+2", &[]), [0, 2, 4, 1, 3, 5]);
        assert_eq!(placed("w w w x x y", "6+2", &[]), [0, 3, 5, 1, 4]);
        assert_eq!(placed("w w w x x x", "8+4", &[]), [0, 3, 1, 4]);
    }

    #[test]
    fn fewer_hosts_get_fewer_fragments_and_keep_the_parity_longest() {
        let layouts = [1, 2, 3, 4, 9].map(|hosts| Layout::default().on_hosts(hosts));
        assert_eq!(layouts, ["1+0", "1+1", "2+1", "3+1", "3+1"].map(|text| text.parse().unwrap()));
        assert!(["0+1", "3+5", "13+1", "3"].iter().all(|text| text.parse::<Layout>().is_err()));
        let on_hosts = |usual: &str, hosts| usual.parse::<Layout>().unwrap().on_hosts(hosts).to_string();
        assert_eq!(
            [0, 2, 4, 5, 7, 9].map(|it| on_hosts("6+2", it)),
            ["1+0", "1+1", "3+1", "3+2", "5+2", "6+2"]
        );
        assert_eq!([2, 6, 11].map(|it| on_hosts("8+4", it)), ["1+1", "4+2", "7+4"]);
        assert_eq!([2, 3].map(|it| on_hosts("1+4", it)), ["1+1", "1+2"]);
    }
}

mod writers {
    use super::*;

    #[test]
    fn a_tight_budget_is_kept_and_leaves_out_about_the_same_end_of_each_session() {
        let mut budget = WriteBudget::new(at(0.0), 1000);
        let (mut written, mut left_out) = (0, BTreeSet::new());
        for second in 0..2000 {
            let (chunks, mut on_disk) = ([30, 15, 2][second as usize % 3], 0);
            for len in 1..=chunks {
                budget.note_session(100 * len);
                while on_disk < len && budget.admit(at(second.into()), 100, Some(100 * (len - on_disk - 1))) {
                    on_disk += 1;
                }
            }
            written += 100 * on_disk;
            left_out.extend((second > 500_u32 && chunks > 2).then_some(chunks - on_disk));
        }

        assert!((1_990_000..2_070_000).contains(&written), "{written}");
        assert!(left_out.iter().all(|chunks| (6..=9).contains(chunks)), "{left_out:?}");
    }

    #[test]
    fn an_ample_budget_writes_everything() {
        let mut budget = WriteBudget::new(at(0.0), 1000);
        assert!((0..100).all(|second| budget.admit(
            at(second.into()),
            [1, 900][second as usize % 2],
            Some(0)
        )));
    }

    #[test]
    fn a_queue_has_a_few_batches_under_way_and_is_full_once_it_lags() {
        let mut queue = WriteQueue::new(40 << 20);
        (0..20).for_each(|n| queue.push(at(0.0), chunk(n, MIB), reference("s", 1, n), ()));

        let taken: Vec<_> =
            std::iter::from_fn(|| queue.take(at(0.0), false)).map(|batch| batch.len()).collect();

        assert_eq!((taken, queue.queued_bytes()), (vec![4; 4], 20 << 20));
        assert_eq!([queue.is_full(at(19.0)), queue.is_full(at(20.0))], [false, true]);
        queue.done(4 << 20);
        assert!(queue.take(at(20.0), false).is_some() && !queue.is_full(at(20.0)));
    }

    #[test]
    fn between_two_small_batches_only_a_large_append_keeps_to_another_group() {
        let (mut queue, [own, other]) = (WriteQueue::new(40 << 20), [0, 1].map(|it| stripe_of(node(it).key)));
        assert_ne!(own, other);
        queue.push(at(0.0), chunk(0, 100), reference("s", 1, 0), ());
        queue.take(at(1.0), false).unwrap();

        let allows = |(seconds, bytes, stripe)| queue.has_batch_for(at(seconds), bytes, stripe);

        let appends = [(1.5, 100, own), (1.5, 100, other), (1.5, 1 << 20, other), (2.0, 100, other)];
        assert_eq!(appends.map(allows), [true, false, true, true]);
    }

    #[test]
    fn batches_pin_only_an_eighth_of_a_memory_that_is_short() {
        let mut queue = WriteQueue::new(40 << 20);
        (0..20).for_each(|n| queue.push(at(0.0), chunk(n, MIB), reference("s", 1, n), ()));
        let take = |queue: &mut WriteQueue<()>| {
            Vec::from_iter(std::iter::from_fn(|| queue.take(at(0.0), false)).map(|batch| batch.len()))
        };

        queue.set_memory_short(true);
        assert_eq!((take(&mut queue), queue.poll_timeout()), (vec![4, 1], None));
        queue.done(1 << 20);
        assert_eq!(take(&mut queue), [1]);

        queue.set_memory_short(false);
        assert_eq!(take(&mut queue), [4, 4]);
    }

    #[test]
    fn beyond_a_quarter_of_memory_large_appends_wait_in_proportion_and_small_ones_do_not() {
        let mut queue = WriteQueue::new(40 << 20);
        (0..10).for_each(|n| queue.push(at(0.0), chunk(n, MIB), reference("s", 1, n), ()));
        assert_eq!((queue.is_urgent(), queue.throttle(10 << 20)), (false, 0));

        (10..30).for_each(|n| queue.push(at(0.0), chunk(n, MIB), reference("t", 1, n), ()));

        let waits = [20 << 20, 1 << 20, 4096].map(|bytes| queue.throttle(bytes) >> 20);
        assert_eq!((queue.is_urgent(), waits), (true, [20, 8, 0]));
        queue.cut(&session("t"), stamp(2), 0);
        assert_eq!(queue.progress(), 20 << 20);
    }

    #[test]
    fn drives_that_stay_behind_keep_up_only_the_sessions_that_they_have_whole() {
        let mut queue = WriteQueue::new(40 << 20);
        let mut admits = |numbers: std::ops::Range<u32>, seconds| {
            numbers.for_each(|n| queue.push(at(0.0), chunk(n, MIB), reference("s", 1, n), ()));
            [Some(false), None, Some(true)].map(|follows_disk| queue.admit(at(seconds), 1, follows_disk))
        };

        assert_eq!(admits(0..2, 5.0), [true, true, true]);
        assert_eq!(admits(2..15, 1.0), [true, true, true]);
        assert_eq!(admits(15..15, 5.0), [true, false, true]);
        assert_eq!(admits(15..25, 5.0), [false, false, false]);
    }

    #[test]
    fn busy_drives_take_a_burst_of_what_was_missed_and_then_only_a_share() {
        let mut queue = WriteQueue::new(40 << 20);
        (0..5).for_each(|n| queue.push(at(0.0), chunk(n, MIB), reference("s", 1, n), ()));
        let mut admit =
            |mebibytes: u64, follows_disk| queue.admit(at(0.0), mebibytes << 20, Some(follows_disk));

        assert_eq!([admit(15, false), admit(15, false), admit(1, false)], [true, true, false]);
        assert_eq!(
            [admit(36, true), admit(1, false), admit(8, true), admit(1, false)],
            [true, false, true, true]
        );
    }

    #[test]
    fn small_chunks_wait_for_company_and_those_cut_off_meanwhile_are_never_written() {
        let mut queue = WriteQueue::new(40 << 20);
        let references = [("s", 1, 0), ("s", 2, 1), ("other", 2, 1), ("s", 4, 1)];
        for (number, (name, index, position)) in (0..).zip(references) {
            queue.push(at(0.0), chunk(number, 64), reference(name, index, position), ());
        }
        assert!(queue.take(at(0.5), false).is_none());

        queue.cut(&session("s"), stamp(4), 1);

        let written: Vec<_> = queue.take(at(1.0), false).unwrap().iter().map(|it| it.chunk).collect();
        assert_eq!(written, [0, 2, 3].map(|number| chunk(number, 64)));
    }
}

mod searches {
    use super::*;

    fn search() -> Search {
        Search::new(Goal::Readable, Layout::default(), (0..6).map(node), 1)
    }

    fn asked(search: &mut Search) -> Vec<NodeId> {
        std::iter::from_fn(|| search.poll_question()).collect()
    }

    fn answer(search: &mut Search, from: u64, index: Option<usize>) {
        let fragments = index.map(|index| (0, fragment(index))).into_iter().collect();
        search.answered(node(from), Holdings { fragments, ..Holdings::default() });
    }

    fn ticks_until_over(search: &mut Search, is_deposed: bool) -> usize {
        let mut ticks = 0;
        while {
            asked(search);
            !search.is_over()
        } {
            search.tick(|_| 0, |_| is_deposed);
            ticks += 1;
        }
        ticks
    }

    #[test]
    fn a_silent_member_costs_one_tick_if_the_others_have_enough() {
        let mut search = search();
        assert_eq!(asked(&mut search), [0, 1, 2, 3].map(node));
        (1..4).for_each(|from| answer(&mut search, from, Some(from as usize)));
        assert_eq!(ticks_until_over(&mut search, false), 1);
        assert!(search.into_found()[0].is_readable());
    }

    #[test]
    fn a_slow_member_is_asked_again_only_if_its_link_has_broken() {
        let mut search = search();
        let repeats = |search: &mut Search| {
            (0..20).for_each(|_| search.tick(|_| 0, |_| false));
            asked(search)
        };
        (0..6).filter(|from| *from != 1).for_each(|from| answer(&mut search, from, None));
        assert_eq!(asked(&mut search), [node(1)]);
        assert_eq!(repeats(&mut search), []);

        search.link_broke(node(1));

        assert_eq!(repeats(&mut search), [node(1)]);
    }

    #[test]
    fn the_others_are_asked_only_when_the_first_have_too_little() {
        let mut search = search();
        asked(&mut search);
        [(0, Some(0)), (1, None), (2, Some(2))].into_iter().for_each(|(n, it)| answer(&mut search, n, it));
        search.gone(node(3));

        assert_eq!(asked(&mut search), [4, 5].map(node));
        [(4, Some(3)), (5, None)].into_iter().for_each(|(from, index)| answer(&mut search, from, index));
        assert!(search.is_over() && !search.is_all_lost() && search.into_found()[0].is_readable());
    }

    #[test]
    fn a_chunk_is_lost_only_if_those_who_are_away_could_not_make_up_for_it() {
        for (away, is_lost) in [(1, true), (2, false)] {
            let mut search = search();
            answer(&mut search, 0, Some(0));
            (1 + away..6).for_each(|from| answer(&mut search, from, None));
            assert_eq!(search.is_all_lost(), is_lost);
        }
    }

    #[test]
    fn two_who_are_away_may_have_all_of_a_chunk_from_before_a_growth() {
        for (away, is_lost) in [(1, true), (2, false)] {
            let mut search = search();
            (away..6).for_each(|from| answer(&mut search, from, None));
            assert_eq!(search.is_all_lost(), is_lost);
        }
    }

    #[test]
    fn nothing_is_surely_lost_while_one_is_away_who_may_have_a_whole_copy() {
        for (away, is_lost) in [(0, true), (1, false)] {
            let mut search = search();
            (away..6).for_each(|from| answer(&mut search, from, None));
            assert_eq!(search.is_surely_lost(), is_lost);
        }
    }

    #[test]
    fn one_who_is_away_may_have_all_of_a_chunk_if_at_most_two_hosts_have_drives() {
        for (hosts, is_lost) in [(1, false), (2, false), (3, true)] {
            let mut search =
                Search::new(Goal::Readable, Layout::default().on_hosts(hosts), (0..6).map(node), 1);
            (1..6).for_each(|from| answer(&mut search, from, None));
            assert_eq!(search.is_all_lost(), is_lost);
        }
    }

    #[test]
    fn silence_ends_in_a_miss_and_sooner_if_the_cluster_has_noticed() {
        assert_eq!([false, true].map(|is_deposed| ticks_until_over(&mut search(), is_deposed)), [47, 13]);
    }

    #[test]
    fn latecomers_are_expected_until_they_have_answered_or_nobody_starts_any_more() {
        let (mut topology, mut latecomers) = (ring(&[("a", None)]), Latecomers::new(at(0.0)));
        let mut start = |latecomers: &mut Latecomers, second: u64| {
            topology.learn_member(member(NodeId { incarnation: Incarnation(second), ..node(1) }, "b", None));
            latecomers.review(at(second as f64), &topology);
        };
        let expects =
            |it: &Latecomers, seconds| [1, 2].map(|number| it.expects(at(seconds), node(number).key));

        start(&mut latecomers, 8);
        [9.0, 16.0].into_iter().for_each(|it| latecomers.heard(at(it), node(1).key));
        assert_eq!([8.5, 9.5].map(|begun| expects(&latecomers, begun)[0]), [true, false]);
        assert_eq!([17.0, 18.0].map(|it| expects(&latecomers, it)), [[false, true], [false; 2]]);

        let mut after_a_gap = latecomers.clone();
        (9..70).for_each(|second| start(&mut latecomers, second));
        assert_eq!([59.0, 60.0].map(|it| expects(&latecomers, it)[1]), [true, false]);
        start(&mut after_a_gap, 70);
        assert_eq!(expects(&after_a_gap, 71.0), [false; 2]);
    }

    #[test]
    fn a_holder_that_has_yet_to_confirm_is_asked_again() {
        let mut search = Search::new(Goal::Readable, Layout::default(), [node(0)], 1);
        asked(&mut search);
        search.answered(node(0), Holdings { may_grow: true, ..Holdings::default() });
        (0..10).for_each(|_| search.tick(|_| 0, |_| false));
        assert_eq!((search.is_over(), asked(&mut search)), (false, vec![node(0)]));
    }
}

mod reads {
    use super::*;

    type Pulls = Vec<(PullId, NodeId, Vec<FragmentId>)>;

    fn plan() -> ReadPlan<()> {
        ReadPlan::new(node(9), ReadLimits::new(Some(100 << 20)))
    }

    /// The pulls that it asks for, and whatever else.
    fn drain(plan: &mut ReadPlan<()>) -> (Pulls, Vec<ReadAction<()>>) {
        let (mut pulls, mut others) = (Vec::new(), Vec::new());
        while let Some(action) = plan.poll_action() {
            match action {
                ReadAction::Pull { id, holder, fragments, .. } => pulls.push((id, holder, fragments)),
                other => others.push(other),
            }
        }
        pulls.sort_by_key(|(_, holder, _)| *holder);
        (pulls, others)
    }

    fn holders(pulls: &Pulls) -> Vec<NodeId> {
        pulls.iter().map(|(_, holder, _)| *holder).collect()
    }

    fn deliver(plan: &mut ReadPlan<()>, pulls: &[(PullId, NodeId, Vec<FragmentId>)]) {
        pulls.iter().for_each(|(id, _, fragments)| plan.pulled(*id, vec![Some(()); fragments.len()]));
    }

    fn restoring(indices: [usize; 3]) -> Vec<ReadAction<()>> {
        vec![ReadAction::Restore(chunk(0, 0).id, indices.map(|index| (fragment(index), ())).into())]
    }

    #[test]
    fn the_parity_stands_in_for_a_holder_that_lacks_is_dead_or_is_late() {
        let troubles: [fn(&mut ReadPlan<()>, PullId); 3] = [
            |plan, pull| plan.pulled(pull, vec![None]),
            |plan, pull| plan.broke(pull, true),
            |plan, _| (0..5).for_each(|_| plan.tick()),
        ];
        for trouble in troubles {
            let mut plan = plan();
            plan.want(vec![(chunk(0, MIB), on(&[0, 1, 2, 3]))], true);
            let (pulls, _) = drain(&mut plan);
            assert_eq!(holders(&pulls), [0, 1, 2].map(node));
            deliver(&mut plan, &pulls[1..]);

            trouble(&mut plan, pulls[0].0);

            let (parity, _) = drain(&mut plan);
            deliver(&mut plan, &parity);
            assert_eq!((holders(&parity), drain(&mut plan).1), (vec![node(3)], restoring([1, 2, 3])));
        }
    }

    #[test]
    fn as_many_holders_may_fail_as_there_is_parity_and_no_more() {
        let layout = Layout::new(8, 4).unwrap();
        for failing in [4, 5] {
            let mut plan = ReadPlan::new(node(99), ReadLimits::new(None));
            plan.want(
                vec![(chunk(0, MIB), Locations((0..).map(node).zip(layout.fragments()).collect()))],
                true,
            );
            let (pulls, _) = drain(&mut plan);
            assert_eq!(holders(&pulls), Vec::from_iter((0..8).map(node)));
            deliver(&mut plan, &pulls[failing..]);

            pulls[..failing].iter().for_each(|(id, ..)| plan.broke(*id, true));

            let (parity, mut outcome) = drain(&mut plan);
            deliver(&mut plan, &parity);
            outcome.extend(drain(&mut plan).1);
            outcome.retain(|it| !matches!(it, ReadAction::Cancel(_)));
            let (id, rest) = (chunk(0, 0).id, layout.fragments().skip(4).map(|it| (it, ())).collect());
            assert_eq!(
                outcome,
                [if failing == 4 { ReadAction::Restore(id, rest) } else { ReadAction::Miss(id) }]
            );
        }
    }

    #[test]
    fn a_slow_holder_without_a_stand_in_is_a_miss_and_is_not_waited_for_again() {
        let mut plan = plan();
        plan.want(vec![(chunk(0, MIB), on(&[0, 1, 2]))], true);
        let (pulls, _) = drain(&mut plan);
        deliver(&mut plan, &pulls[1..]);

        (0..250).for_each(|_| plan.tick());
        plan.want(vec![(chunk(1, MIB), on(&[0, 1, 2]))], true);

        let [first, second] = [0, 1].map(|number| ReadAction::Miss(chunk(number, 0).id));
        assert_eq!(drain(&mut plan), (vec![], vec![ReadAction::Cancel(pulls[0].0), first, second]));
    }

    #[test]
    fn a_wrong_chunk_is_tried_without_each_fragment_in_turn_and_then_missed() {
        let mut plan = plan();
        plan.want(vec![(chunk(0, MIB), on(&[0, 1, 2, 3]))], true);
        for choice in [[0, 1, 2], [1, 2, 3], [0, 2, 3], [0, 1, 3], [0, 1, 2]] {
            let (pulls, _) = drain(&mut plan);
            deliver(&mut plan, &pulls);
            assert_eq!(drain(&mut plan).1, restoring(choice));
            plan.corrupt(chunk(0, 0).id);
        }
        assert_eq!(drain(&mut plan).1, [ReadAction::Miss(chunk(0, 0).id)]);
        assert!(plan.is_idle());
    }

    #[test]
    fn a_large_read_fills_the_window_from_every_holder_and_a_small_one_passes_it() {
        let mut plan = plan();
        let read =
            |numbers: std::ops::Range<u32>| numbers.map(|n| (chunk(n, MIB), on(&[0, 1, 2, 3]))).collect();
        let begun = |pulls: &Pulls| BTreeSet::from_iter(pulls.iter().flat_map(|it| &it.2).map(|id| id.chunk));
        plan.want(read(0..100), true);
        let (pulls, _) = drain(&mut plan);
        assert_eq!((begun(&pulls).len(), BTreeSet::from_iter(holders(&pulls)).len()), (3, 4));

        plan.want(read(200..400), true);
        assert_eq!(drain(&mut plan).0, []);
        plan.want(read(100..102), true);
        assert_eq!(begun(&drain(&mut plan).0), [chunk(100, 0).id].into());
        (0..2).for_each(|number| plan.forget(chunk(number, 0).id));
        assert_eq!(begun(&drain(&mut plan).0), [chunk(101, 0).id].into());
    }

    #[test]
    fn a_turn_does_not_wait_for_a_background_pull() {
        let mut plan = plan();
        plan.want(vec![(chunk(0, MIB), on(&[0, 1, 2]))], false);
        drain(&mut plan);

        plan.want(vec![(chunk(0, MIB), on(&[0, 1, 2]))], true);

        let (pulls, _) = drain(&mut plan);
        deliver(&mut plan, &pulls);
        assert_eq!(drain(&mut plan).1, restoring([0, 1, 2]));
    }
}
