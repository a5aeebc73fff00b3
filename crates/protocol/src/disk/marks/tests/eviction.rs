//! What goes first from full drives.

use super::*;

impl World {
    /// The order in which all that may go does.
    fn evictions(&mut self, within: Option<&Namespace>) -> Vec<u32> {
        let mut order = Vec::new();
        while self.evict(1, within).0 > 0 {
            let released = self.holder.take_released();
            order.extend((0..10).filter(|it| released.iter().any(|id| id.chunk == chunk(*it))));
        }
        order
    }
}

#[test]
fn what_was_freed_goes_first_and_then_the_idlest_record_from_its_tail_and_a_pinned_one_stays() {
    let mut world = World::new();
    world.pin(0, true);
    (0..5).for_each(|record| (0..2).for_each(|it| world.append(record, [2 * record as u32 + it])));
    world.records.get_mut(&1).unwrap().used = world.now;
    world.records.get_mut(&4).unwrap().chunks.pop();
    world.rounds(1);

    assert_eq!(world.evict(1000, Some(&Namespace::new("other").unwrap())).0, 0);
    assert_eq!(world.evictions(None), [9, 5, 4, 7, 6, 8, 3, 2]);
}

#[test]
fn a_write_renews_its_record_before_the_next_marks_and_not_again_with_them() {
    for rounds in [0, 1] {
        let mut world = World::new();
        world.append(0, [0]);
        world.append(1, [2]);
        world.rounds(1);
        world.append(0, [1]);
        world.append(2, [3]);
        world.rounds(rounds);

        assert_eq!(world.evictions(None), [2, 1, 0, 3]);
    }
}

#[test]
fn a_read_or_a_fork_renews_its_chunks_and_not_the_rest_of_the_records_that_have_them() {
    for is_fork in [false, true] {
        let mut world = World::new();
        world.append(0, 0..2);
        world.append(1, [2]);
        if is_fork {
            world.fork(0, 2, 1);
            world.claim(2);
            world.free(2);
        } else {
            world.holder.renew(world.now, &[chunk(0)]);
        }
        world.wait(1);
        world.append(3, [3]);
        world.rounds(1);

        assert_eq!(world.evictions(None), [1, 2, 0, 3]);
    }
}

#[test]
fn a_shared_head_outlasts_the_tails_of_all_that_list_it() {
    let mut world = World::new();
    world.append(0, 0..3);
    world.fork(0, 1, 2);
    world.append(1, 3..5);
    world.records.get_mut(&1).unwrap().used = world.now;
    world.rounds(1);

    assert_eq!(world.evictions(None), [2, 4, 3, 1, 0]);
}

#[test]
fn neither_an_old_answer_nor_a_restart_exposes_a_pinned_record() {
    let mut world = World::new();
    world.append(0, [0]);
    world.restart(&[(0, 0)]);
    assert_eq!(world.evictions(None), [0; 0]);
    let (round, old) = (world.begin(), world.records.clone());

    world.wait(1);
    world.pin(0, true);
    world.claim(0);
    world.health[0] = Health::Deposed(old);
    world.end(round);
    world.rounds(2);
    assert_eq!(world.evictions(None), [0; 0]);

    world.health[0] = Health::Up;
    world.rounds(2);
    assert_eq!(world.evictions(None), [0; 0]);
    world.pin(0, false);
    world.rounds(1);
    assert_eq!(world.evictions(None), [0]);
}

#[test]
fn a_pinned_fork_spares_its_chunks_after_a_restart_although_their_labels_name_the_parent() {
    let mut world = World::new();
    world.append(0, 0..2);
    world.fork(0, 1, 1);
    world.pin(1, true);
    world.restart(&[(0, 0), (1, 0)]);
    let mut round = world.begin();

    world.ask(&mut round, 0);
    assert_eq!(world.evictions(None), [0; 0]);

    world.end(round);
    assert_eq!(world.evictions(None), [1]);
}

#[test]
fn a_quota_spares_a_chunk_until_it_is_known_whether_that_is_pinned() {
    let mut world = World::new();
    world.append(0, [0]);
    assert_eq!(world.evictions(Some(&namespace())), [0; 0]);

    world.rounds(1);

    assert_eq!(world.evictions(Some(&namespace())), [0]);
}

#[test]
fn a_chunk_that_is_cut_anew_keeps_its_turn() {
    for (is_read, order) in [(false, [0, 1]), (true, [1, 0])] {
        let mut world = World::new();
        world.append(0, [0]);
        world.append(1, [1]);
        is_read.then(|| world.holder.renew(world.now, &[chunk(0)]));
        world.rounds(1);

        let id = FragmentId { fragment: Fragment::FIRST.family().last().unwrap(), ..stored(0).id };
        let claim = world.holder.passed_on(world.now, chunk(0), key(0));
        world.holder.add(world.now, &Stored { id, ..stored(0) }, claim);
        world.holder.remove(stored(0).id);
        world.holder.take_released();

        assert_eq!(world.evictions(None), order);
    }
}

#[test]
fn what_is_passed_on_keeps_its_turn_with_its_new_holder() {
    let mut world = World::new();
    (0..3).for_each(|record| world.append(record, [record as u32]));
    world.holder.renew(world.now, &[chunk(0)]);
    world.rounds(1);
    let giver = std::mem::replace(&mut world.holder, Inventory::starting_at(Duration::from_secs(77)));
    world.append(1, [3]);

    for number in 0..3 {
        world.holder.add(
            world.now,
            &stored(number),
            giver.passed_on(world.now, chunk(number), key(number.into())),
        );
    }

    assert_eq!(world.evictions(None), [2, 0, 3, 1]);
}

#[test]
fn a_stop_keeps_the_order_of_reads_that_the_owners_do_not_know() {
    let mut world = World::new();
    (0..3).for_each(|record| world.append(record, [record as u32]));
    world.rounds(1);
    world.holder.renew(world.now, &[chunk(0)]);
    let ages = Vec::from_iter(world.holder.ages());

    world.restart(&[(0, 0), (1, 1), (2, 2)]);
    ages.into_iter().for_each(|(record, age)| world.holder.recall(world.now, record, age));
    world.rounds(1);

    assert_eq!(world.evictions(None), [1, 2, 0]);
}

#[test]
fn a_pin_ends_although_forks_claim_its_chunk_during_every_census() {
    let mut world = World::new();
    world.pin(0, true);
    world.append(0, [0]);
    world.pin(0, false);

    let round = world.begin();
    world.fork(0, 1, 1);
    world.claim(1);
    world.end(round);

    assert_eq!(world.evictions(None), [0]);
}

/// 2,000 records of ten chunks, the first of which is the idlest.
fn large_world() -> World {
    let mut world = World::new();
    for record in 0..2000 {
        world.records.entry(record).or_default().used = world.now;
        world.append(record, (0..10).map(|it| 10 * record as u32 + it));
    }
    world.rounds(1);
    world
}

#[test]
fn no_slice_grows_with_the_holder_and_one_order_serves_many_evictions() {
    let mut world = large_world();
    assert_eq!(world.evict(BYTES, None), (BYTES, 2000_usize.div_ceil(Eviction::SLICE)));
    assert!((0..300).all(|_| world.evict(BYTES, None) == (BYTES, 1)));
    world.holder.take_released();

    world.eviction.begin(u64::MAX, &world.holder);
    while world.eviction.slice(&mut world.holder) {
        assert!(world.holder.take_released().len() <= Eviction::SLICE);
    }

    assert_eq!(world.holder.fragment_count(), 0);
}

#[test]
fn an_order_that_is_kept_yields_to_later_uses_pins_and_appends() {
    let mut world = large_world();
    world.evict(BYTES, None);
    world.holder.renew(world.now, &[chunk(8)]);
    world.pin(1, true);
    world.claim(1);
    world.pin(2, true);
    world.fork(3, 2001, 10);
    world.pin(2001, true);
    world.records.get_mut(&4).unwrap().chunks.push(20_000);
    world.holder.add(world.now, &stored(20_000), Claim { idle: Some(Claim::NO_USE), ..Claim::of(key(4)) });
    world.rounds(1);
    world.holder.take_released();

    assert_eq!(world.evict(2 * BYTES, None), (2 * BYTES, 1));

    assert_eq!(world.holder.take_released(), [20_000, 49].map(|it| stored(it).id));
}

#[test]
fn an_order_that_has_run_out_is_drawn_up_anew_before_a_write_is_refused() {
    let mut world = large_world();
    (1..2000).for_each(|record| world.pin(record, true));
    world.rounds(1);
    assert_eq!(world.evict(u64::MAX, None).0, 10 * BYTES);

    world.append(2000, [20_000]);

    assert_eq!(world.evict(u64::MAX, None).0, BYTES);
}
