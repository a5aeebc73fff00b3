//! Frees that only a part of a group has, and what the sweeps are told of them.

use tensorkeel_protocol::Safeguard;
use tensorkeel_sim::{Barrier, Call, Crash, Outcome};

use crate::story::{LONG, MOMENT, Story};

#[test]
fn a_free_that_only_a_sealed_owner_has_is_told_to_no_sweep() {
    let is_told = || {
        let mut story = Story::begin();
        let (sim, owner) = (&mut story.sim, story.owner);
        sim.call(owner, &story.session, Call::Open);
        sim.partition(Barrier { hides_store: false, ..Barrier::around(&[owner]) }, 3 * LONG);
        sim.begin(owner, &story.session, Call::Free);
        sim.adopt(owner, &story.session);
        sim.run_for(MOMENT * 3);
        sim.partition(Barrier::around(&[owner]), 3 * LONG);

        let is_told = sim.run_until(LONG, |sim| sim.calls_freed(owner, &story.session));

        sim.run_for(LONG);
        assert!(sim.group_of(&story.session)[0] != owner && sim.listed(&story.session).is_some());
        is_told
    };
    assert!(!is_told());
    assert!(Safeguard::SealedOwnersDoNotAnswer.turned_off(is_told));
}

#[test]
fn a_free_that_a_backup_has_told_a_sweep_holds_even_if_the_owner_never_hears_of_it() {
    let mut story = Story::begin();
    let (sim, session, heir) = (&mut story.sim, &story.session, story.bystander);
    sim.adopt(heir, session);
    assert!(sim.run_until(LONG, |sim| sim.group_of(session)[0] == heir));
    assert!(sim.group_of(session).contains(&story.owner));
    assert!(matches!(sim.call(heir, session, Call::Open), Outcome::Done(_)));
    sim.stop_store(3 * LONG);
    sim.partition(Barrier { outbound: false, ..Barrier::around(&[heir]) }, 3 * LONG);
    sim.begin(heir, session, Call::Free);

    assert!(sim.run_until(LONG, |sim| sim.calls_freed(story.owner, session)));
    assert!(sim.listed(session).is_some());
    sim.verdict().unwrap();

    sim.crash(heir, Crash::PowerLoss);
    sim.heal();
    sim.run_for(LONG);
    assert!(sim.group_of(session)[0] != heir && sim.listed(session).is_none());
    assert_eq!(story.generation(), 1);
    story.end();
}
