//! The model against arithmetic and queueing theory. `journal/sizing.md` holds it against replays.

use tensorkeel_sizing::{Footprint, Numbers, Plan, Spread, Traffic, Wishes};

const GB: f64 = 1e9;

fn spread(percentiles: &[f64]) -> Spread {
    Spread::new(percentiles).unwrap()
}

/// On each host, ten sessions of 1 GB have a turn every 10 s, which adds 10 MB.
fn steady() -> Traffic {
    Traffic {
        footprint: Footprint { token_bytes: 1e4, state_bytes: 0. },
        numbers: Numbers::Fp16,
        hosts: 4,
        sessions: 40.,
        context: spread(&[1e5]),
        turn_tokens: 1e3,
        pause: spread(&[10.]),
        moves: 0.1,
        gpu_hits: 0.,
        freed: false,
        prefill_rate: 1e4,
    }
}

fn given() -> Wishes {
    Wishes {
        tail_s: 1.,
        keep_s: 3600.,
        weights_bytes: 5. * GB,
        drive_writes: 3.,
        encrypts: false,
        memory_bytes: None,
        disk_bytes: None,
        link_bytes_per_s: Some(10. * GB),
        cores: Some(1000.),
    }
}

#[track_caller]
fn assert_near(found: f64, expected: f64, tolerance: f64) {
    assert!((found / expected - 1.).abs() <= tolerance, "{found} is not {expected}");
}

#[test]
fn a_spread_has_the_percentiles_that_it_was_given() {
    let pauses = spread(&[2., 24., 660.]);

    for (share, expected) in [(0.5, 2.), (0.9, 24.), (0.99, 660.)] {
        assert_near(pauses.at(share), expected, 0.15);
    }
    // That of a log-normal whose logarithm has a deviation of one.
    assert_near(spread(&[1., 3.602]).mean(), 0.5_f64.exp(), 0.01);
    for wrong in [&[][..], &[0.], &[2., 1.], &[f64::NAN], &[1., 2., 3., 4.]] {
        assert!(Spread::new(wrong).is_err());
    }
}

#[test]
fn memory_holds_the_sessions_and_drives_bear_the_writes() {
    let plan = Plan::new(&steady(), &given()).unwrap();

    // The weights, the sessions, and what ends within one pause.
    assert_eq!(plan.host.memory_bytes, 16. * GB);
    assert_near(plan.written_bytes_per_s, 1e7 * 4. / 3., 1e-6);
    assert_eq!(plan.host.disk_bytes, 390. * GB);
    assert_eq!((plan.from_drives, plan.missed, plan.write_budget_bytes_per_s), (0., 0., None));

    let small = Plan::new(&steady(), &Wishes { disk_bytes: Some(288. * GB), ..given() }).unwrap();
    assert_eq!(small.write_budget_bytes_per_s, Some(1e7));
}

#[test]
fn sessions_that_outlast_memory_come_from_drives_or_are_computed() {
    let (traffic, short) = (steady(), Wishes { memory_bytes: Some(10. * GB), ..given() });

    let with = Plan::new(&traffic, &short).unwrap();
    let without = Plan::new(&traffic, &Wishes { disk_bytes: Some(0.), ..short }).unwrap();

    assert_eq!((with.from_drives, with.missed, without.missed), (1., 0., 1.));
    assert_near(with.in_memory_s, 5. / 1.01, 1e-3);
    assert_near(without.waits.unwrap().median_s, 10., 0.01);
}

#[test]
fn memory_that_cannot_hold_one_session_is_refused_also_beside_drives() {
    let refusal = Plan::new(&steady(), &Wishes { memory_bytes: Some(5.9 * GB), ..given() }).unwrap_err();

    assert!(refusal.to_string().contains("6.0 GB"), "{refusal}");
}

#[test]
fn one_link_queues_as_theory_says() {
    // So many sessions arrive at random. Each takes the link for 1 s, and it is busy for a fifth of the time.
    let traffic = Traffic { hosts: 1, sessions: 200_000., pause: spread(&[1e6]), ..steady() };
    let hardware = Wishes { memory_bytes: Some(6. * GB), keep_s: 1e7, link_bytes_per_s: Some(GB), ..given() };

    let waits = Plan::new(&traffic, &hardware).unwrap().waits.unwrap();

    // By Erlang's formula for a queue with equal jobs, the slowest 1% queue for 1.8 s on average.
    assert_near(waits.median_s, 1., 0.01);
    assert_near(waits.tail_s, 2.8, 0.05);
}

#[test]
fn it_chooses_the_least_hardware_that_gives_the_tail() {
    let traffic = Traffic { context: spread(&[1e5, 3e5]), pause: spread(&[5., 20.]), ..steady() };
    let open = Wishes { tail_s: 0.7, link_bytes_per_s: None, cores: None, ..given() };
    let tail = |wishes: Wishes| Plan::new(&traffic, &wishes).unwrap().waits.unwrap().tail_s;

    let Plan { host, waits, .. } = Plan::new(&traffic, &open).unwrap();

    let (link, cores) = (Some(host.link_bytes_per_s), Some(host.cores));
    assert!(waits.unwrap().tail_s <= 0.7);
    assert!(tail(Wishes { link_bytes_per_s: link.map(|it| it / 2.), cores, ..open.clone() }) > 0.7);
    assert!(tail(Wishes { link_bytes_per_s: link, cores: cores.map(|it| it / 2.), ..open }) > 0.7);
}

#[test]
fn hosts_that_cannot_keep_up_are_given_no_tail() {
    let plan = |traffic, cores| Plan::new(&traffic, &Wishes { cores: Some(cores), ..given() }).unwrap();

    assert_eq!(plan(steady(), 0.1).waits, None);
    // The cores suffice on average, but one session's turns take longer than its pauses.
    let hasty = plan(Traffic { sessions: 1., pause: spread(&[0.05]), ..steady() }, 1.);
    assert!(hasty.used_cores < 1. && hasty.waits.is_none());
}
