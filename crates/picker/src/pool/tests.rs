use tensorkeel_client::TurnCost;

use super::*;

fn address(engine: u16) -> SocketAddr {
    ([127, 0, 0, 1], engine).into()
}

fn node(number: u16) -> Name {
    Name::new(&format!("host-{number}")).unwrap()
}

/// Engines 0 and 1 have a node each, and 2 and 3 share one.
fn pool() -> Pool {
    let mut pool = Pool::new(false);
    pool.set_engines(&(0..4).map(|engine| (address(engine), node(engine.min(2)))).collect());
    pool
}

fn report(pool: &mut Pool, loads: [u64; 4]) {
    for (engine, load) in (0..).map(address).zip(loads) {
        pool.report(engine, pool.sent(engine), Some(load));
    }
}

fn first(pool: &mut Pool, request: &Request, homes: &[Name]) -> u16 {
    first_for(pool, request, &Vec::from_iter(homes.iter().map(|home| at_home(home, 1000))))
}

/// No time passes between picks, however slow the machine is.
fn pick(pool: &mut Pool, request: &Request, found: &[TurnCosts]) -> Pick {
    pool.pick(pool.last_pick.unwrap_or_else(Instant::now), request, found)
}

fn first_for(pool: &mut Pool, request: &Request, found: &[TurnCosts]) -> u16 {
    pick(pool, request, found).engines[0].port()
}

fn rest(pool: &mut Pool, loads: [u64; 4]) {
    pool.fade(pool.last_pick.unwrap() + 30 * WORK_MEMORY);
    report(pool, loads);
}

fn at_home(home: &Name, bytes: u64) -> TurnCosts {
    let nodes = [(home.clone(), TurnCost { absent_bytes: 0, remote_bytes: 0 })].into();
    TurnCosts { home: Some(home.clone()), blocks: 1, bytes, nodes }
}

/// Its home has no engine.
fn on_drives_of(holder: u16) -> [TurnCosts; 1] {
    let nodes = [(node(holder), TurnCost { absent_bytes: 900, remote_bytes: 600 })].into();
    [TurnCosts { nodes, ..at_home(&node(9), 900) }]
}

fn named(name: &str) -> Request {
    Request { session: Some(name.into()), ..Request::default() }
}

fn turn() -> Request {
    named("agent")
}

fn prompt(hashes: &[u64]) -> Request {
    Request { prefixes: (1..).zip(hashes.iter().copied()).collect(), ..Request::default() }
}

#[test]
fn if_told_so_a_turn_goes_home_however_busy_that_is_and_stays_there_while_the_layer_is_silent() {
    let mut pool = Pool { stay_home: true, ..pool() };
    report(&mut pool, [0, 50, 9, 3]);

    assert_eq!(first(&mut pool, &turn(), &[node(1)]), 1);
    assert_eq!(first(&mut pool, &turn(), &[]), 1);
    assert_eq!(pick(&mut pool, &turn(), &[at_home(&node(2), 1000)]).engines[..2], [3, 2].map(address));
    report(&mut pool, [0, 0, 0, 9]);
    assert_eq!(first(&mut pool, &turn(), &[node(2)]), 3);
}

#[test]
fn a_turn_follows_a_move_although_a_namespace_that_nobody_serves_still_names_the_former_home() {
    let mut pool = pool();
    assert_eq!(first(&mut pool, &turn(), &[node(0), node(0)]), 0);

    for homes in [&[node(0), node(1)][..], &[], &[node(0), node(1)], &[node(1)], &[node(0), node(1)]] {
        assert_eq!(first(&mut pool, &turn(), homes), 1);
        rest(&mut pool, [0; 4]);
    }
    assert_eq!(first(&mut pool, &turn(), &[node(0), node(0)]), 0);
    assert_eq!(first(&mut pool, &turn(), &[node(0), node(1)]), 1);
}

#[test]
fn a_turn_does_not_follow_a_session_of_its_name_that_another_model_has_begun() {
    let mut pool = pool();
    for homes in [&[node(0)][..], &[node(0), node(1)], &[node(0), node(1)]] {
        assert_eq!(first(&mut pool, &turn(), homes), 0);
    }
}

#[test]
fn engines_that_are_draining_or_down_get_nothing_until_there_are_no_others() {
    let mut pool = pool();
    report(&mut pool, [0, 50, 0, 0]);
    pool.set_draining([node(2)].into());
    pool.report(address(0), 0, None);

    assert_eq!(first(&mut pool, &turn(), &[node(2)]), 1);
    assert_eq!(first(&mut pool, &turn(), &[node(0)]), 1);
    pool.report(address(1), 0, None);
    assert_eq!(first(&mut pool, &turn(), &[node(0)]), 2);
    (2..4).for_each(|engine| pool.report(address(engine), 0, None));
    assert_eq!(first(&mut pool, &turn(), &[node(0)]), 0);
}

#[test]
fn a_burst_between_two_reports_goes_mostly_to_the_least_busy() {
    let mut pool = pool();
    report(&mut pool, [10, 4, 0, 6]);

    (0..20).for_each(|_| _ = pick(&mut pool, &Request::default(), &[]));

    assert_eq!([0, 1, 2, 3].map(|engine| pool.sent(address(engine))), [3, 5, 7, 5]);
}

#[test]
fn a_shared_prefix_outweighs_a_little_load_by_how_much_of_the_prompt_it_is() {
    let mut pool = pool();
    assert_eq!(first(&mut pool, &prompt(&[1, 2, 3, 4]), &[]), 0);

    rest(&mut pool, [2, 0, 1, 1]);
    assert_eq!(first(&mut pool, &prompt(&[1, 2, 3, 4, 5]), &[]), 0);
    rest(&mut pool, [2, 0, 1, 1]);
    assert_eq!(first(&mut pool, &prompt(&[1, 6, 7, 8, 9]), &[]), 1);
    rest(&mut pool, [19, 5, 0, 1]);
    assert_eq!(first(&mut pool, &prompt(&[1, 2, 3, 4, 5]), &[]), 2);
}

#[test]
fn a_subset_outranks_the_home() {
    let within =
        |engines: &[u16]| Request { subset: Some(engines.iter().copied().map(address).collect()), ..turn() };

    assert_eq!(pick(&mut pool(), &within(&[3, 9]), &[at_home(&node(0), 1000)]).engines, [address(3)]);
    assert_eq!(pick(&mut pool(), &within(&[9]), &[at_home(&node(0), 1000)]).engines, []);
}

#[test]
fn a_busy_home_loses_its_small_sessions_first_and_a_little_load_moves_none() {
    let goes_to = |bytes, requests| {
        let mut pool = pool();
        (0..100).for_each(|_| _ = first(&mut pool, &named("usual"), &[node(1)]));
        rest(&mut pool, [requests, 0, 1, 1]);
        first_for(&mut pool, &turn(), &[at_home(&node(0), bytes)])
    };

    assert_eq!([100, 1000, 5000].map(|bytes| goes_to(bytes, 3)), [0, 0, 0]);
    assert_eq!([100, 1000, 5000].map(|bytes| goes_to(bytes, 8)), [1, 0, 0]);
    assert_eq!([100, 1000, 5000].map(|bytes| goes_to(bytes, 20)), [1, 1, 0]);
}

#[test]
fn a_long_context_counts_as_more_load_than_several_short_ones() {
    let mut pool = pool();
    for (home, bytes) in [(1, 100), (1, 100), (0, 5000)] {
        assert_eq!(first_for(&mut pool, &named(&home.to_string()), &[at_home(&node(home), bytes)]), home);
    }
    report(&mut pool, [1, 2, 50, 50]);

    assert_eq!(first(&mut pool, &turn(), &[]), 1);
}

#[test]
fn a_session_on_disk_goes_to_a_host_of_its_group_unless_that_is_fetching_another() {
    let mut pool = pool();
    let fetch = pick(&mut pool, &turn(), &on_drives_of(1)).fetch.unwrap();
    assert_eq!(fetch, Fetch { namespace: 0, session: "agent".into(), node: node(1) });

    rest(&mut pool, [0; 4]);
    assert_ne!(first_for(&mut pool, &named("second"), &on_drives_of(1)), 1);
    pool.fetched(&fetch);
    assert_eq!(first_for(&mut pool, &named("third"), &on_drives_of(1)), 1);
    assert_eq!(pick(&mut pool, &named("whole"), &[at_home(&node(2), 900)]).fetch, None);
}

#[test]
fn a_hint_starts_one_fetch_and_binds_one_turn_that_comes_soon() {
    let hint = Request { is_hint: true, ..turn() };
    for is_late in [false, true] {
        let mut pool = pool();
        assert_eq!(pick(&mut pool, &hint, &on_drives_of(1)).fetch.unwrap().node, node(1));
        assert_eq!(pick(&mut pool, &hint, &on_drives_of(1)).fetch, None);
        assert_eq!((pool.sent(address(1)), pool.engines[&address(1)].work), (0, 1.0));

        if is_late {
            rest(&mut pool, [0, 50, 1, 1]);
        } else {
            report(&mut pool, [0, 50, 1, 1]);
            assert_eq!(first_for(&mut pool, &turn(), &on_drives_of(1)), 1);
        }
        assert_eq!(first_for(&mut pool, &turn(), &on_drives_of(1)), 0);
    }
}

#[test]
fn a_conversation_without_a_name_stays_where_it_last_went_although_another_engine_has_seen_as_much() {
    let mut pool = pool();
    assert_eq!(first(&mut pool, &prompt(&[1, 2, 3]), &[]), 0);
    rest(&mut pool, [50, 0, 1, 1]);
    assert_eq!(first(&mut pool, &prompt(&[1, 2, 3]), &[]), 1);

    for len in 3..8 {
        rest(&mut pool, [0, 3, 0, 0]);
        assert_eq!(first(&mut pool, &prompt(&Vec::from_iter(1..=len)), &[]), 1);
    }
}

/// Engines 0 and 1 have the model `large`, and 1 also its adapter. The others have `small`.
fn pool_of_two_models() -> Pool {
    let mut pool = pool();
    for (engine, names) in (0..).zip([&["large"][..], &["large", "adapter"], &["small"], &["small"]]) {
        pool.set_models(address(engine), Some(names.iter().copied().map(Model::named).collect()));
    }
    pool
}

#[test]
fn only_engines_with_the_model_or_the_adapter_are_picked_unless_none_has_it() {
    let mut pool = pool_of_two_models();
    report(&mut pool, [0, 1000, 0, 0]);
    let mut picked = |model| {
        let request = Request { model: Some(Model::named(model)), ..Request::default() };
        BTreeSet::from_iter(pick(&mut pool, &request, &[]).engines.iter().map(SocketAddr::port))
    };

    assert_eq!(["large", "adapter", "small"].map(&mut picked), [[0, 1].into(), [1].into(), [2, 3].into()]);
    assert_eq!(picked("unknown").len(), MAX_PICKED);
}

#[test]
fn a_session_that_uses_two_models_goes_to_each_one_s_home_and_its_hint_to_the_last() {
    let mut pool = pool_of_two_models();
    let mut turn = |model: Option<&str>| {
        let (session, is_hint) = (Some("agent".into()), model.is_none());
        let request = Request { session, model: model.map(Model::named), is_hint, ..Request::default() };
        let Pick { engines, fetch } = pick(&mut pool, &request, &[2, 1].map(|it| at_home(&node(it), 1000)));
        assert_eq!(fetch, None);
        engines[0].port().min(2)
    };

    let turns = [Some("large"), Some("small"), None, Some("large"), None, Some("large")];
    assert_eq!(turns.map(&mut turn), [1, 2, 2, 1, 1, 1]);
}
