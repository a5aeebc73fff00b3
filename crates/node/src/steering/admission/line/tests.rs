use super::Need::{Fetch, Reservation, Start};
use super::*;

const MARGIN: u64 = 400;
const MS: Duration = Duration::from_millis(1);

/// A line and its clock.
struct Scene {
    line: Line<&'static str>,
    now: Instant,
}

impl Scene {
    fn with(calls: &[(&'static str, Need)]) -> Self {
        let mut scene = Self { line: Line::new(MARGIN), now: Instant::now() };
        calls.iter().for_each(|&(call, need)| scene.join(call, need));
        scene
    }

    fn join(&mut self, call: &'static str, need: Need) {
        self.line.join(self.now, call, need, Duration::MAX);
    }

    /// Who goes ahead `after` the last round.
    fn round(&mut self, after: Duration, outlook: Outlook) -> Vec<&'static str> {
        self.now += after;
        self.line.admit(self.now, outlook).into_iter().map(|(call, _)| call).collect()
    }
}

fn memory(room_bytes: u64, leaving_bytes: u64) -> Outlook {
    Outlook {
        room_bytes,
        leaving_bytes,
        prospect: Prospect::Roomy,
        overflows: false,
        moves: 0,
        is_sending: false,
    }
}

#[test]
fn a_fetch_waits_until_all_of_it_has_room_and_leaves_some_for_appends() {
    let mut scene = Scene::with(&[("fetch", Fetch(500))]);
    assert!(scene.round(MS, memory(100, 900)).is_empty());
    assert!(scene.round(MS, memory(699, 301)).is_empty());
    assert_eq!(scene.round(MS, memory(700, 300)), ["fetch"]);
}

#[test]
fn large_fetches_go_in_the_order_of_arrival_and_never_share_room() {
    let mut scene = Scene::with(&[("first", Fetch(900)), ("second", Fetch(100)), ("third", Fetch(100))]);
    assert!(scene.round(MS, memory(1000, 1000)).is_empty());
    assert_eq!(scene.round(MS, memory(1200, 800)), ["first", "second"]);
}

#[test]
fn small_fetches_pass_large_ones_and_new_sessions_come_last() {
    let mut scene =
        Scene::with(&[("new", Start), ("large", Fetch(2000)), ("tiny", Fetch(10)), ("small", Fetch(50))]);
    assert_eq!(scene.round(MS, memory(1000, 3000)), ["tiny", "small"]);
    assert_eq!(scene.round(MS, memory(2200, 1600)), ["large"]);
    assert_eq!(scene.round(MS, memory(800, 1000)), ["new"]);
}

#[test]
fn a_reservation_is_let_go_only_when_hope_ends_and_holds_up_nobody_who_has_room() {
    let mut scene = Scene::with(&[("weights", Reservation(5000)), ("large", Fetch(500)), ("new", Start)]);
    assert_eq!(scene.round(MS, memory(9000, 0)), ["large", "new"]);
    assert_eq!(scene.round(STALL, memory(9000, 0)), ["weights"]);
}

#[test]
fn nobody_waits_in_a_cluster_that_is_simply_full() {
    let mut scene = Scene::with(&[("fetch", Fetch(500)), ("append", Reservation(10)), ("new", Start)]);
    let full = Outlook { prospect: Prospect::Full, ..memory(0, 1000) };
    assert_eq!(scene.round(MS, full), ["append", "fetch", "new"]);
}

#[test]
fn in_one_that_is_nearly_full_waits_are_short_and_new_sessions_have_none() {
    let mut scene = Scene::with(&[("fetch", Fetch(500)), ("new", Start)]);
    let moved = |moves| Outlook { prospect: Prospect::Tight, moves, ..memory(0, 1000) };
    assert_eq!(scene.round(MS, moved(0)), ["new"]);
    assert_eq!(scene.round(SHORT_PATIENCE, moved(1)), ["fetch"]);
}

#[test]
fn there_a_reservation_waits_for_as_long_as_sessions_leave_unless_the_node_overflows() {
    let mut scene = Scene::with(&[("append", Reservation(10))]);
    let moved = |moves| Outlook { prospect: Prospect::Tight, moves, ..memory(0, 0) };
    assert!((0..4).all(|moves| scene.round(SHORT_PATIENCE, moved(moves)).is_empty()));
    assert_eq!(scene.round(MS, Outlook { overflows: true, ..moved(4) }), ["append"]);
}

#[test]
fn new_sessions_wait_while_the_engines_are_behind() {
    let mut scene = Scene::with(&[("new", Start)]);
    assert!(scene.round(MS, memory(500, MARGIN)).is_empty());
    assert_eq!(scene.round(MS, memory(500, MARGIN - 1)), ["new"]);
}

#[test]
fn a_call_waits_for_heirs_for_as_long_as_they_take_sessions() {
    let mut scene = Scene::with(&[("fetch", Fetch(500))]);
    let moved = |moves| Outlook { moves, ..memory(0, 0) };
    assert!((0..4).all(|moves| scene.round(STALL - MS, moved(moves)).is_empty()));
    assert_eq!(scene.round(STALL, moved(3)), ["fetch"]);
}

#[test]
fn a_slow_move_is_no_stall_but_is_not_waited_for_beyond_all_patience() {
    let mut scene = Scene::with(&[("append", Reservation(10))]);
    let sending = Outlook { is_sending: true, ..memory(0, 0) };
    assert!((0..4).all(|_| scene.round(STALL, sending).is_empty()));
    assert_eq!(scene.round(STALL, sending), ["append"]);
}

#[test]
fn memory_that_never_comes_free_is_waited_for_only_once() {
    let mut scene = Scene::with(&[("first", Fetch(500)), ("new", Start)]);
    assert!(scene.round(MS, memory(0, 2000)).is_empty());
    assert_eq!(scene.round(STALL, memory(0, 2000)), ["first", "new"]);
    scene.join("second", Fetch(500));
    assert_eq!(scene.round(MS, memory(0, 2000)), ["second"]);

    scene.join("once some has", Fetch(500));
    assert!(scene.round(MS, memory(100, 1900)).is_empty());
}

#[test]
fn a_stall_is_forgotten_after_a_while() {
    let mut scene = Scene::with(&[("first", Fetch(500))]);
    assert!(scene.round(MS, memory(0, 0)).is_empty());
    assert_eq!(scene.round(STALL, memory(0, 0)), ["first"]);
    scene.now += PATIENCE;
    scene.join("much later", Fetch(500));
    assert!(scene.round(MS, memory(0, 0)).is_empty());
}

#[test]
fn the_time_in_which_nobody_waited_is_no_stall() {
    let mut scene = Scene::with(&[("early", Fetch(10))]);
    assert_eq!(scene.round(MS, memory(1000, 1000)), ["early"]);
    scene.join("late", Fetch(500));
    assert!(scene.round(STALL, memory(0, 1000)).is_empty());
}

#[test]
fn a_wait_is_bounded_however_much_moves() {
    let mut scene = Scene::with(&[("patient", Fetch(500))]);
    scene.line.join(scene.now, "hurried", Fetch(500), 50 * MS);
    assert!(scene.round(49 * MS, memory(0, 2000)).is_empty());
    assert_eq!(scene.round(MS, memory(0, 1900)), ["hurried"]);
    assert_eq!(scene.round(PATIENCE, memory(0, 1800)), ["patient"]);
}

#[test]
fn a_call_that_was_given_up_holds_up_nobody() {
    let mut scene = Scene::with(&[("gone", Fetch(900)), ("next", Fetch(100))]);
    scene.line.retain(|call| *call != "gone");
    assert_eq!(scene.round(MS, memory(300, 1000)), ["next"]);
}

#[test]
fn sessions_are_moved_only_for_the_next_fetch_and_for_room_that_does_not_come() {
    let mut scene = Scene::with(&[("next", Fetch(900)), ("later", Fetch(700)), ("small", Fetch(10))]);
    assert!(scene.round(MS, memory(0, 600)).is_empty());
    assert_eq!(scene.line.demand(scene.now), Demand::Bytes(310));
    assert_eq!(scene.line.demand(scene.now + LULL), Demand::Bytes(910));
}

#[test]
fn a_reservation_that_keeps_failing_is_believed_rather_than_the_count() {
    let mut scene = Scene::with(&[("weights", Reservation(10))]);
    assert!(scene.round(MS, memory(1000, 0)).is_empty());
    assert_eq!(scene.line.demand(scene.now), Demand::Bytes(10));
    assert_eq!(scene.line.demand(scene.now + OVERDUE), Demand::Endless);
}
