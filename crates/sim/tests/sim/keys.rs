//! Blocks that are put by key while things fail.

use tensorkeel_sim::{Crash, Sim, Weather, key_beside, session};

use crate::story::{LONG, MOMENT, Story};

#[test]
fn the_first_version_keeps_its_key_through_a_failover_for_as_long_as_a_copy_is_held() {
    let mut story = Story::begin();
    let (key, copier, rival) = (key_beside(&story.session), story.bystander, story.backups[0]);
    story.sim.put(story.home, &[key], false);
    story.sim.run_for(MOMENT);
    story.sim.copy_block(story.home, copier, key);
    story.sim.evict_block(story.home, key);
    story.sim.crash(story.owner, Crash::Kill);
    story.sim.run_for(LONG);

    story.sim.put(rival, &[key], false);
    story.sim.run_for(MOMENT);
    assert_eq!(story.sim.version_on(rival, key), None);

    story.sim.evict_block(copier, key);
    story.sim.run_for(LONG);
    story.sim.put(rival, &[key], false);
    story.sim.run_for(MOMENT);
    assert!(story.sim.version_on(rival, key).is_some());
    story.end();
}

#[test]
fn a_claim_that_commits_after_its_sender_is_known_to_be_dead_is_removed_too() {
    for seed in 0..20 {
        let mut story = Story::within(Sim::with_nodes(5, seed), session(0));
        story.sim.set_weather(Weather { reordering: 1.0, ..Weather::default() });
        story.sim.put(story.bystander, &[key_beside(&story.session)], false);
        story.sim.set_weather(Weather::default());

        story.sim.crash(story.bystander, Crash::Kill);
        story.sim.restart(story.bystander);

        story.end();
    }
}
