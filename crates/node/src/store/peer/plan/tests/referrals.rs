//! `A` has the chunks, and refers this node to `B`.

use tensorkeel_transport::Began;

use super::*;

const RATE: u64 = 300_000_000;

fn referred(sources: &[NodeId]) -> (Story, Vec<ChunkId>) {
    let mut story = Story { plan: Plan::new(Limits::new(LANES, Some(RATE))), ..Story::new() };
    let chunks = story.want(0..4, sources, Urgency::Turn);
    story.act(&[]);
    for &chunk in &chunks {
        story.plan.referred(story.now, A, chunk, Referral { to: B, hops: 1, began: Began::ago(TICK) });
    }
    let question = Action::Ask { source: B, chunks: chunks.clone(), question: Question::Forward };
    assert_eq!(story.act(&[]), [question]);
    (story, chunks)
}

impl Story {
    fn describe(&mut self, source: NodeId, chunks: &[ChunkId]) {
        chunks.iter().for_each(|chunk| self.plan.described(source, *chunk, self.blocks[chunk].clone()));
    }
}

fn sources_of(actions: &[Action]) -> Vec<NodeId> {
    let source = |action: &Action| if let Action::Start(order) = action { Some(order.source) } else { None };
    actions.iter().filter_map(source).collect()
}

#[test]
fn only_a_large_fetch_of_a_turn_joins_a_chain() {
    let limits = Limits::new(LANES, Some(RATE));
    let asked = [1000, 4 << 20, 8 << 20].map(|bytes| limits.question(bytes, Urgency::Turn));
    assert_eq!(asked, [Question::Inline, Question::Pull, Question::Join]);
    assert_eq!(limits.question(1 << 30, Urgency::Background), Question::Pull);
}

#[test]
fn a_forwarder_that_keeps_delivering_sends_everything() {
    for sources in [&[A][..], &[A, B]] {
        let (mut story, chunks) = referred(sources);
        for chunk in chunks {
            story.describe(B, &[chunk]);
            let orders = story.starts(&[]);
            assert_eq!((chunks_of(&orders), orders[0].source), (vec![chunk], B));
            // Together these waits are longer than one chunk may take.
            assert_eq!(story.wait(20, &[A, B]), []);
            story.complete(&orders[0]);
        }
    }
}

#[test]
fn another_holder_is_left_alone_while_the_best_sources_chain_moves() {
    let other = NodeId { key: NodeKey(99), ..A };
    let (mut story, chunks) = referred(&[A, other]);
    story.describe(other, &chunks);
    assert_eq!(story.starts(&[]), []);

    story.plan.link_down(story.now, B, Down::Refused);
    assert_eq!(sources_of(&story.act(&[])), [other; 4]);
}

#[test]
fn a_forwarder_whose_own_transfer_failed_is_asked_again() {
    let (mut story, chunks) = referred(&[A]);
    story.describe(B, &chunks[..1]);
    let order = story.starts(&[]).remove(0);
    story.plan.ended(story.now, order.id, Some(Failure::Broken));
    assert_eq!(
        story.act(&[]),
        [Action::Ask { source: B, chunks: vec![chunks[0]], question: Question::Forward }]
    );
}

#[test]
fn the_source_takes_over_from_a_forwarder_that_is_gone_silent_or_without_the_chunk() {
    let (mut story, _) = referred(&[A]);
    story.plan.link_down(story.now, B, Down::Refused);
    assert_eq!(sources_of(&story.act(&[A])), [A; 4]);

    let (mut story, _) = referred(&[A]);
    assert_eq!(sources_of(&story.wait(SUSPECT_TICKS, &[A])), [A; 4]);

    let (mut story, chunks) = referred(&[A]);
    story.plan.described(B, chunks[2], Vec::new());
    assert_eq!(chunks_of(&story.starts(&[A])), [chunks[2]]);
}

#[test]
fn a_slow_forwarder_is_passed_over_but_remains_the_last_resort() {
    let (mut story, chunks) = referred(&[A]);
    story.describe(B, &chunks[..1]);
    let slow = story.starts(&[]).remove(0);
    let actions = story.wait(40, &[A, B]);
    assert_eq!((&actions[0], sources_of(&actions)), (&Action::Cancel(slow.id), vec![A; 4]));

    story.plan.link_down(story.now, A, Down::Refused);
    let actions = story.act(&[]);
    assert_eq!(sources_of(&actions), [B]);
    assert!(chunks[1..].iter().all(|&chunk| actions.contains(&Action::Miss(chunk))));
}

#[test]
fn holders_that_refer_to_each_other_are_not_both_spared() {
    let (mut story, chunks) = referred(&[A, B]);
    story.plan.referred(story.now, B, chunks[0], Referral { to: A, hops: 1, began: Began::ago(TICK) });
    assert_eq!(chunks_of(&story.starts(&[B])), chunks[..1]);
}

#[test]
fn a_source_is_asked_again_without_a_chain_if_its_referral_leads_nowhere() {
    let (mut story, chunks) = referred(&[A]);
    story.plan.link_down(story.now, B, Down::Refused);
    let [Action::Ask { source: A, chunks: asked, question: Question::Pull }] = &story.act(&[])[..] else {
        panic!()
    };
    assert_eq!(asked.len(), chunks.len());
}

#[test]
fn a_silent_source_is_found_out_while_its_forwarder_is_awaited() {
    let (mut story, chunks) = referred(&[A]);
    let actions = story.wait(SILENT_TICKS, &[B]);
    assert!(chunks.iter().all(|&chunk| actions.contains(&Action::Miss(chunk))));
}
