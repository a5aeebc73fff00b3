//! The judge of health, the planner and the reconciler.

use std::collections::BTreeMap;

use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use tensorkeel_core::DriveGroup;

use super::*;

const UP: Standing = Standing::Up(Fill::Low);

/// One host for each letter, which names its rack. A dot is none.
fn hosts(racks: &str) -> Topology {
    let mut topology = Topology::default();
    for at in 0..racks.len() {
        topology.learn_member(member(
            node(at as u64),
            &format!("h{at}"),
            Some(&racks[at..=at]).filter(|it| *it != "."),
        ));
    }
    topology
}

fn drain(topology: &mut Topology, number: u64) {
    topology.learn_member(Member { draining: true, ..topology.member(node(number).key).unwrap().clone() });
}

fn plan(topology: &Topology, group: &DriveGroup, others: &[(u64, Standing)]) -> DriveGroup {
    let standing =
        |member: &Member| others.iter().find(|(it, _)| node(*it) == member.id).map_or(UP, |it| it.1);
    let planner = Planner { topology, wanted: None, standing: &standing, capacity_bytes: &|_| None };
    let next = planner.plan(stripe_of(node(0).key), group);
    assert_eq!(planner.plan(stripe_of(node(0).key), &next), next, "a plan stands");
    next
}

fn founded(topology: &Topology) -> DriveGroup {
    plan(topology, &DriveGroup::default(), &[])
}

fn shown(group: &DriveGroup) -> String {
    let numbers = |keys: &[NodeKey]| Vec::from_iter(keys.iter().map(|it| (it.0 >> 40) - 1));
    format!("{} of {:?} after {:?}", group.data, numbers(&group.holders), numbers(&group.previous))
}

#[test]
fn a_group_outlasts_a_rack_and_two_hosts_wherever_that_takes_no_more_space() {
    let of = |racks| shown(&founded(&hosts(racks)));

    assert_eq!(of("."), "1 of [0] after []");
    assert_eq!(of("..."), "2 of [0, 1, 2] after []");
    assert_eq!(of("......."), "3 of [0, 1, 2, 3] after []");
    assert_eq!(of(".........."), "6 of [0, 1, 2, 3, 4, 5, 6, 7] after []");
    assert_eq!(of("wwwxxyyzz"), "6 of [0, 3, 5, 7, 1, 4, 6, 8] after []");
    assert_eq!(of("wwwwxxxyz"), "3 of [0, 4, 7, 8] after []");
    assert_eq!(of("wwwxxx"), "1 of [0, 3] after []");
    assert_eq!(shown(&founded(&ring(&["a", "a", "b", "c"].map(|it| (it, None))))), "2 of [0, 2, 3] after []");
}

#[test]
fn a_holder_that_is_out_or_drained_gives_up_only_its_own_place() {
    let mut topology = hosts("......");
    let group = founded(&topology);

    assert_eq!(plan(&topology, &group, &[(1, Standing::Away)]), group);
    assert_eq!(plan(&topology, &group, &[(1, Standing::Out), (4, Standing::Unknown)]), group);
    for passed_over in [Standing::Up(Fill::Full), Standing::Away, Standing::Out, Standing::Driveless] {
        let next = plan(&topology, &group, &[(1, Standing::Out), (4, passed_over)]);
        assert_eq!(shown(&next), "3 of [0, 5, 2, 3] after [1]");
        assert_eq!(shown(&plan(&topology, &next, &[])), "3 of [0, 1, 2, 3] after [5]");
    }
    drain(&mut topology, 0);
    assert_eq!(shown(&plan(&topology, &group, &[])), "3 of [4, 1, 2, 3] after [0]");
}

#[test]
fn a_host_is_in_as_many_groups_as_the_size_of_its_drives_is_worth() {
    let (topology, odd) = (hosts(&".".repeat(40)), node(20));
    let groups_of = |size| {
        let capacity_bytes = &|member: &Member| Some(if member.id == odd { size } else { 100 });
        let planner = Planner { topology: &topology, wanted: None, standing: &|_| UP, capacity_bytes };
        let plan = |founder| planner.plan(stripe_of(node(founder).key), &DriveGroup::default());
        (0..40).filter(|founder| plan(*founder).holders.contains(&odd.key)).count()
    };

    assert_eq!([5, 25, 50, 75, 95, 100, 105].map(groups_of), [0, 2, 4, 6, 8, 8, 8]);
}

#[test]
fn members_that_have_left_do_not_use_up_the_horizon() {
    let mut topology = hosts(&".".repeat(64));
    (0..30).for_each(|number| drain(&mut topology, number));
    let gone = Vec::from_iter((30..60).map(|number| (number, Standing::Gone)));

    assert_eq!(shown(&plan(&topology, &DriveGroup::default(), &gone)), "3 of [60, 61, 62, 63] after []");
}

#[test]
fn an_outage_changes_the_layout_only_if_that_gains_parity_or_ends_a_drain() {
    let after = |racks, others: &[_]| shown(&plan(&hosts(racks), &founded(&hosts(racks)), others));
    let gone = |number| (number, Standing::Gone);

    assert_eq!(after("....", &[gone(1)]), "2 of [0, 3, 2] after [1]");
    for others in [&[(1, Standing::Out)][..], &[gone(1), (2, Standing::Up(Fill::High))], &[1, 2, 3].map(gone)]
    {
        assert_eq!(after("....", others), "3 of [0, 1, 2, 3] after []");
    }
    assert_eq!(after("........", &[gone(1)]), "6 of [0, 1, 2, 3, 4, 5, 6, 7] after []");
    assert_eq!(after("wwwwx", &[gone(4)]), "1 of [0, 1] after [4]");

    let mut topology = hosts("....");
    let group = founded(&topology);
    drain(&mut topology, 0);
    assert_eq!(shown(&plan(&topology, &group, &[(1, Standing::Out)])), "1 of [2, 3] after [0, 1]");
}

#[test]
fn a_node_that_falls_silent_is_out_sooner_than_one_that_has_said_that_it_stops() {
    let seconds_until = |standing, stopping| {
        let (mut health, member) = (Health::new(Duration::from_secs(30)), member(node(1), "b", None));
        assert_eq!(health.standing(at(0.0), &member), Standing::Unknown);
        health.heard(node(1), Report { condition: Condition::Working(Fill::Low), ..Report::default() });
        (0..60).find(|second| {
            assert_eq!(health.pings(false), [node(1)]);
            health.standing(at(f64::from(*second)), &Member { stopping, ..member.clone() }) == standing
        })
    };

    assert_eq!(
        [Standing::Away, Standing::Out, Standing::Gone].map(|it| seconds_until(it, false)),
        [2, 7, 32].map(Some)
    );
    assert_eq!([Standing::Away, Standing::Gone].map(|it| seconds_until(it, true)), [0, 30].map(Some));
}

#[test]
fn a_node_that_reports_with_its_own_pings_is_not_pinged_and_its_silence_shows_as_soon() {
    let (mut health, member) = (Health::new(Duration::from_secs(30)), member(node(1), "b", None));
    health.standing(at(0.0), &member);
    for _ in 0..3 {
        health.was_pinged(node(1), Report { condition: Condition::Working(Fill::Low), ..Report::default() });
        assert_eq!(health.pings(false), []);
    }

    for standing in [Standing::Up(Fill::Low), Standing::Away] {
        assert_eq!(health.pings(false), [node(1)]);
        assert!(!health.has_answered(node(1)));
        assert_eq!(health.standing(at(0.0), &member), standing);
    }
}

#[test]
fn watched_drives_are_asked_at_once_when_one_slows_down_and_no_more_often_while_all_are_slow() {
    let mut health = Health::new(Duration::from_secs(30));
    let report = |millis| Report {
        condition: Condition::Working(Fill::Low),
        write_time: Duration::from_millis(millis),
        ..Report::default()
    };
    for id in [1, 1, 2, 2].map(node) {
        health.standing(at(0.0), &member(id, "b", None));
        health.heard(id, report(1));
    }

    health.heard(node(1), report(500));
    assert_eq!(health.pings(true), [node(2)]);

    health.heard(node(2), report(500));
    assert_eq!(health.pings(true), []);
}

fn target(me: u64, layout: &str, nodes: &[u64]) -> Target {
    let nodes = nodes.iter().copied().map(node).collect();
    Target { me: node(me), layout: layout.parse().unwrap(), nodes, leaving: Vec::new(), unable: Vec::new() }
}

fn step(target: &Target, found: &Locations) -> Step {
    let own = Vec::from_iter(found.0.iter().filter(|(it, _)| *it == target.me).map(|(_, it)| *it));
    if own.is_empty() { Step::Rest } else { target.step(Maker::ByLot(chunk(1, 0).id), &own, found) }
}

#[test]
fn one_holder_makes_a_lost_fragment_unless_its_place_takes_nothing() {
    let writes = |unable: &[u64]| {
        let of = |me| Target {
            unable: unable.iter().copied().map(node).collect(),
            ..target(me, "3+1", &[0, 1, 2, 3])
        };
        let steps = (0..4).map(|me| step(&of(me), &on(&[1, 2, 3])));
        Vec::from_iter(steps.filter_map(|it| match it {
            Step::Write { to, is_repair, .. } => Some((to, is_repair)),
            _ => None,
        }))
    };

    assert_eq!([writes(&[]), writes(&[0])], [vec![(vec![(node(0), fragment(0))], true)], vec![]]);
}

/// Nodes hear of records late, and act on surveys that others' steps have outdated. Each may die after any write.
#[test]
fn however_a_group_changes_a_chunk_stays_readable_and_ends_in_its_places() {
    const NODES: u64 = 10;
    for seed in 0..500 {
        let mut rng = SmallRng::seed_from_u64(seed);
        let (mut drives, mut records) = (on(&[0, 1, 2, 3]), vec![("3+1", Vec::from_iter(0..NODES))]);
        let (mut known, mut surveys) = ([0; NODES as usize], BTreeMap::<u64, (usize, Step)>::new());
        for turn in 0..3000 {
            let (me, is_calm) = (rng.random_range(0..NODES), turn > 1000);
            if !is_calm && rng.random_ratio(1, 60) {
                let mut nodes = records[records.len() - 1].1.clone();
                nodes[..rng.random_range(2..=NODES as usize)].shuffle(&mut rng);
                records.push((["1+0", "1+0", "1+1", "2+1", "3+1", "6+2"][rng.random_range(0..6)], nodes));
            }
            if is_calm || rng.random_ratio(1, 4) {
                known[me as usize] = records.len() - 1;
            }
            let epoch = known[me as usize];
            match surveys.remove(&me).filter(|(it, _)| *it == epoch).map(|(_, step)| step) {
                Some(Step::Erase(fragment, _)) => drives.0.retain(|it| *it != (node(me), fragment)),
                Some(Step::Write { from, mut to, .. }) if from.iter().all(|it| drives.0.contains(it)) => {
                    to.retain(|it| !drives.0.contains(it) && (is_calm || rng.random_ratio(9, 10)));
                    drives.0.extend(to);
                }
                _ => {
                    let unable =
                        Vec::from_iter((0..NODES).filter(|it| known[*it as usize] != epoch).map(node));
                    let found =
                        Locations(drives.0.iter().copied().filter(|(it, _)| !unable.contains(it)).collect());
                    let (layout, nodes) = &records[epoch];
                    surveys
                        .insert(me, (epoch, step(&Target { unable, ..target(me, layout, nodes) }, &found)));
                }
            }
            assert!(drives.is_readable(), "seed {seed}");
        }
        let (layout, nodes) = records.pop().unwrap();
        let places = nodes.into_iter().map(node).zip(layout.parse::<Layout>().unwrap().fragments());
        assert_eq!(BTreeSet::from_iter(drives.0), places.collect(), "seed {seed}");
    }
}

#[test]
fn cutting_anew_is_a_repair_if_a_loss_has_left_less_parity_than_the_group_has() {
    let is_repair = |form: &str, lost: std::ops::Range<u64>, layout: &str| {
        let fragments = |layout: &str| (0..).zip(layout.parse::<Layout>().unwrap().fragments());
        let left = fragments(form).filter(|(at, _)| !lost.contains(at));
        let found = Locations(left.map(|(at, fragment)| (node(at), fragment)).collect());
        let nodes = Vec::from_iter(0..8);
        nodes.iter().find_map(|me| match step(&target(*me, layout, &nodes), &found) {
            Step::Write { is_repair, .. } => Some(is_repair),
            _ => None,
        })
    };
    assert_eq!(is_repair("6+2", 0..2, "3+1"), Some(true));
    assert_eq!(is_repair("4+2", 5..6, "6+2"), Some(true));
    assert_eq!(is_repair("3+2", 0..1, "6+2"), Some(true));
    assert_eq!(is_repair("3+1", 3..4, "6+2"), Some(true));
    assert_eq!(is_repair("6+2", 0..1, "3+1"), Some(false));
    assert_eq!(is_repair("4+2", 0..0, "6+2"), Some(false));
    assert_eq!(is_repair("3+1", 0..0, "6+2"), Some(false));
    assert_eq!(is_repair("3+1", 0..0, "4+2"), Some(false));
    assert_eq!(is_repair("8+1", 0..0, "6+2"), Some(false));
}
