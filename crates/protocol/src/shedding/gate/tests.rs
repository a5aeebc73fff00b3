//! One engine's calls on a model of a cluster, a millisecond at a time.

use super::*;

const MS: Duration = Duration::from_millis(1);
/// In calls a millisecond.
const CAPACITY: usize = 2;

struct Model {
    gate: Gate<(Rank, Time)>,
    now: Time,
    is_ticking: bool,
    trips: RoundTrips,
    /// The calls that are under way, with when each came and began.
    under_way: VecDeque<(Seat, Time, Time)>,
    /// How long each takes at least,
    least: Duration,
    /// and how late timers are.
    lag: Duration,
    is_paused: bool,
    /// What another node serves.
    another: Option<Rank>,
    last_rank: u16,
    waits: Vec<Duration>,
    shed: Vec<Rank>,
    most_waiting: usize,
}

impl Model {
    /// Its processors are never quite on time, as on a loaded machine.
    fn new() -> Self {
        let (gate, now, trips, under_way, waits, shed) = Default::default();
        let (is_ticking, is_paused, last_rank, most_waiting) = Default::default();
        let (least, lag) = (MS, MS * 5);
        Self {
            gate,
            now,
            is_ticking,
            trips,
            under_way,
            least,
            lag,
            is_paused,
            another: None,
            last_rank,
            waits,
            shed,
            most_waiting,
        }
    }

    /// Each millisecond, `arrivals` says how many calls come.
    fn run(&mut self, millis: u32, arrivals: impl Fn(&Self) -> usize) {
        for _ in 0..millis {
            self.now = self.now + MS;
            (0..arrivals(self)).for_each(|_| self.call());
            for _ in 0..if self.is_paused { 0 } else { CAPACITY } {
                let is_due = |(.., began): &mut (Seat, Time, Time)| self.now.since(*began) >= self.least;
                let Some((seat, came, began)) = self.under_way.pop_front_if(is_due) else { break };
                self.trips.note(self.now.since(began));
                self.waits.push(self.now.since(came));
                self.gate.leave(seat);
            }
            if self.is_ticking && self.now >= self.gate.poll_timeout() + self.lag {
                self.gate.tick(self.now, self.trips, |_| self.another);
                self.is_ticking = !self.gate.is_idle();
            }
            while let Some(((rank, came), verdict)) = self.gate.poll_verdict() {
                match verdict {
                    Some(seat) => self.under_way.push_back((seat, came, self.now)),
                    None => self.shed.push(rank),
                }
            }
            self.most_waiting = self.most_waiting.max(self.gate.waiting.len());
        }
    }

    fn call(&mut self) {
        self.last_rank = self.last_rank.wrapping_add(40_503);
        let rank = Rank(self.last_rank);
        match self.gate.enter(rank, true) {
            Entry::Seated(seat) => self.under_way.push_back((seat, self.now, self.now)),
            Entry::MustWait => _ = self.gate.queue(self.now, rank, (rank, self.now)),
            Entry::Shed => self.shed.push(rank),
        }
        if !self.gate.is_idle() && !std::mem::replace(&mut self.is_ticking, true) {
            self.gate.wake(self.now, self.trips);
        }
    }

    fn calls(&self) -> usize {
        self.under_way.len() + self.gate.waiting.len()
    }

    #[track_caller]
    fn ends_without_shedding(mut self) {
        self.run(30_000, |_| 0);
        assert!(self.shed.is_empty() && self.gate.is_idle(), "{} were shed", self.shed.len());
    }
}

#[test]
fn a_load_within_capacity_needs_no_tick() {
    let mut model = Model::new();
    model.run(5000, |_| CAPACITY);
    assert_eq!(model.gate.poll_timeout(), Time::default());
}

#[test]
fn bursts_are_served_whole_however_large_and_however_often() {
    let mut model = Model::new();
    for (millis, per_milli) in [(1, 20_000), (1500, 10), (1500, 12), (1500, 14)] {
        model.run(millis, |_| per_milli);
        model.run(25_000, |_| 1);
    }
    assert!(model.most_waiting > 0);
    model.ends_without_shedding();
}

#[test]
fn a_pause_of_the_owners_sheds_nothing() {
    for millis in [300, 1000, 5000] {
        let mut model = Model::new();
        for is_paused in [false, true, false, false, false] {
            model.is_paused = is_paused;
            model.run(millis, |_| 1);
        }
        model.ends_without_shedding();
    }
}

#[test]
fn callers_that_wait_for_their_answers_are_neither_shed_nor_starved() {
    let mut model = Model::new();

    model.run(20_000, |model| (3000 - model.calls()).min(10));

    assert!(model.waits.iter().all(|wait| *wait < MS * 4000));
    model.ends_without_shedding();
}

#[test]
fn a_slow_network_narrows_no_window() {
    let mut model = Model { least: MS * 3000, lag: MS, ..Model::new() };

    model.run(4000, |_| 1);
    model.run(8000, |_| CAPACITY);

    assert_eq!(model.most_waiting, 0);
    model.ends_without_shedding();
}

#[test]
fn lasting_overload_sheds_the_same_ranks_and_serves_the_others_promptly_until_it_ends() {
    let mut model = Model::new();
    model.run(4000, |_| 3 * CAPACITY);
    (model.waits, model.shed) = Default::default();

    model.run(8000, |_| 3 * CAPACITY);

    let prompt = model.waits.iter().filter(|wait| **wait <= MS * 500).count();
    assert!(prompt >= 8000 * CAPACITY * 95 / 100, "{prompt}");
    let lowest = model.shed.iter().min().unwrap();
    assert!(*lowest > Rank(u16::MAX / 4), "{lowest:?}");

    model.run(2000, |_| 1);
    model.shed.clear();
    model.run(1000, |_| 1);
    model.ends_without_shedding();
}

#[test]
fn overload_that_is_only_slight_is_shed_before_calls_wait_for_long() {
    let mut model = Model::new();

    model.run(60_000, |model| CAPACITY + usize::from(model.now.0.as_millis() % 10 == 0));

    assert!(!model.shed.is_empty() && model.waits.iter().all(|wait| *wait < MS * 3000));
}

#[test]
fn overload_by_sessions_is_shed_although_each_has_only_one_call() {
    let mut model = Model::new();

    // The busiest ones are all waiting at once, and the others join them one by one.
    model.run(4000, |model| (1500 + model.now.0.as_millis() as usize / 200).saturating_sub(model.calls()));

    assert!(!model.shed.is_empty());
}

#[test]
fn overload_is_shed_although_starved_owners_answer_in_spurts() {
    let mut model = Model::new();

    // Most sessions are waiting at once, and ten more join them each second.
    for _ in 0..20 {
        for (is_paused, millis) in [(true, 400), (false, 100)] {
            model.is_paused = is_paused;
            model.run(millis, |model| {
                (200 + model.now.0.as_millis() as usize / 100).saturating_sub(model.calls())
            });
        }
    }

    assert!(!model.shed.is_empty());
    model.run(5000, |_| 0);
    assert!(model.gate.is_idle());
}

#[test]
fn a_call_that_is_stuck_gives_up_its_seat() {
    let mut model = Model::new();
    model.run(4000, |_| 3 * CAPACITY);
    let stuck = std::mem::take(&mut model.under_way);

    model.run(1200, |_| 3 * CAPACITY);

    assert!(!stuck.is_empty() && model.gate.seated() == model.under_way.len());
    stuck.into_iter().for_each(|(seat, ..)| model.gate.leave(seat));
    assert_eq!(model.gate.seated(), model.under_way.len());
}

#[test]
fn a_standing_pile_is_shed_once_another_node_sheds() {
    let mut model = Model::new();
    let all_sessions_wait = |model: &Model| 300_usize.saturating_sub(model.calls()).min(10);
    model.run(5000, all_sessions_wait);
    assert!(model.shed.is_empty());

    model.another = Some(Rank(20_000));
    model.run(200, all_sessions_wait);

    assert!(model.gate.last_served().is_some_and(|last| (15_000..25_000).contains(&last.0)));
}

#[test]
fn another_nodes_overload_sheds_no_burst_and_keeps_nobody_shedding() {
    let mut model = Model { another: Some(Rank(100)), ..Model::new() };
    model.run(500, |_| 3 * CAPACITY);
    model.run(5000, |_| 0);
    assert!(model.shed.is_empty());

    model.run(5000, |_| 3 * CAPACITY);
    model.run(2000, |_| 1);

    model.shed.clear();
    model.run(1000, |_| 1);
    model.ends_without_shedding();
}
