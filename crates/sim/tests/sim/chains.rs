//! Stories about blocks that are put by key.

use tensorkeel_core::ChunkRef;
use tensorkeel_sim::{Blow, Call, Clock, Interleaving, Outcome, Sim, Step, Trap, Victim, key};

use crate::story::{LONG, MOMENT};

const STORED: Outcome = Outcome::Done(Vec::new());

/// Five nodes, and a chain of `len` puts on node 0.
fn conversation(len: usize) -> (Sim, Vec<ChunkRef>) {
    let mut sim = Sim::with_nodes(5, 0);
    let chunks = Vec::from_iter((0..len).map(|number| sim.new_block(key(number))));
    for (number, chunk) in chunks.iter().enumerate() {
        assert_eq!(sim.put(0, *chunk, number.checked_sub(1).map(key)), STORED);
    }
    (sim, chunks)
}

#[track_caller]
fn end(mut sim: Sim) {
    sim.wind_up(&[]).unwrap_or_else(|violation| panic!("{violation}"));
}

#[test]
fn of_many_puts_of_the_lost_chunks_of_one_chain_one_wins_each_key() {
    let (mut sim, chunks) = conversation(4);
    chunks[1..].iter().for_each(|chunk| sim.evict(0, chunk.id));

    for (node, number) in (0..30).map(|put| (put % 5, 1 + put % 3)) {
        let chunks = vec![sim.new_block(key(number))];
        sim.begin(node, &Sim::chain(key(number)), Call::Put(chunks, None));
    }
    sim.run_for(LONG);

    sim.require_service().unwrap();
    assert_eq!(sim.coverage().of(Interleaving::PutLoses), 27);
    end(sim);
}

#[test]
fn a_stalled_put_holds_up_no_rival_and_takes_nothing_from_it() {
    let mut sim = Sim::with_nodes(5, 0);
    // An owner's own request is not sent, so no trap could hold it up.
    let [writer, other] = [3, 4].map(|seat| (sim.group_of(&Sim::chain(key(0)))[0] + seat) % 5);
    let [first, stalled, rival, late] = [0, 1, 1, 1].map(|number| sim.new_block(key(number)));
    assert_eq!(sim.put(writer, first, None), STORED);
    sim.set_trap(Trap { step: Step::Extend, victim: Victim::Actor, blow: Blow::Pause(Clock::Frozen) });
    sim.begin(writer, &Sim::chain(key(1)), Call::Put(vec![stalled], Some(key(0))));
    sim.run_for(MOMENT);

    assert_eq!(sim.put(other, rival, None), STORED);
    sim.run_for(LONG);

    assert_eq!(sim.put(writer, late, None), Outcome::Lost(rival.id));
    end(sim);
}

#[test]
fn a_lost_chunk_that_is_put_again_takes_no_later_one_with_it() {
    let (mut sim, chunks) = conversation(3);
    sim.evict(0, chunks[1].id);
    let [second, third] = [1, 2].map(|number| sim.new_block(key(number)));

    assert_eq!(sim.put(0, second, Some(key(0))), STORED);

    sim.call(2, &Sim::chain(key(0)), Call::Gather);
    assert_eq!(sim.put(2, third, Some(key(0))), Outcome::Lost(chunks[2].id));
    end(sim);
}
