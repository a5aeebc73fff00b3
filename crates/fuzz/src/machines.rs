//! Decoded states, commands, replies, reports and plans, given to the machines that act on them.

use std::sync::LazyLock;
use std::time::Duration;

use tensorkeel_core::engine::Handle;
use tensorkeel_core::{ChunkId, Digest, KeyId, ShardConfig, Stamp};
use tensorkeel_protocol::Time;
use tensorkeel_protocol::copies::Copies;
use tensorkeel_protocol::fanout::{Replica, Setup, Shape, ShardSet, Topic, Tracker};
use tensorkeel_protocol::state::{Command, Entry, Reply, RequestId, SessionOp, ShardState};

use crate::directory::{id, session};
use crate::script::{Words, decode, steps};

static WORDS: LazyLock<Words> = LazyLock::new(|| {
    let mut state = ShardState::empty(1);
    let command = Command::Session(session(), SessionOp::Open);
    let reply = state.apply(
        &Entry {
            from: id(0),
            id: RequestId(0),
            oldest_open: RequestId(0),
            followed: 0,
            at: Default::default(),
            command,
        },
        &mut |_, _| {},
    );
    Words::new()
        .with(id(0))
        .with(id(1))
        .with(session())
        .with(KeyId::of(&session().namespace, b"k"))
        .with(ChunkId(Digest::of(b"")))
        .with(Stamp { generation: 1, index: 1 })
        .with(&reply)
        .with(reply.session.unwrap())
        .with(state)
});

pub(crate) fn run(input: &[u8]) {
    match input.split_first() {
        Some((pick, input)) if pick.is_multiple_of(2) => shard(input),
        Some((_, input)) => fan_out(input),
        None => {}
    }
}

/// One shard's state, and the copies of the node that sends it commands.
fn shard(input: &[u8]) {
    let (mut state, mut copies, now) = (ShardState::empty(1), Copies::<()>::new(id(0)), Time(Duration::ZERO));
    for (step, (pick, text)) in steps(input).enumerate() {
        let text = WORDS.expand(text);
        match pick % 8 {
            0 => state = decode(&text).unwrap_or(state),
            1 => state = decode(&text).map(|config: ShardConfig| state.part_for(&config)).unwrap_or(state),
            2 => decode(&text).into_iter().for_each(|notice| copies.notified(&notice)),
            3 => decode(&text).into_iter().for_each(|(op, reply)| replied(&mut copies, now, &op, &reply)),
            _ => {
                let Some(command) = decode(&text) else { continue };
                let entry = Entry {
                    from: id(pick / 8 % 3),
                    id: RequestId(step as u64),
                    oldest_open: RequestId(0),
                    followed: 0,
                    at: Default::default(),
                    command,
                };
                let reply = state.apply(&entry, &mut |_, notice| copies.notified(&notice));
                if let Command::Session(_, op) | Command::Keyed(_, op, _) = &entry.command {
                    replied(&mut copies, now, op, &reply);
                }
            }
        }
        for (_, copy) in copies.iter() {
            let blocks = copy.blocks_of(&Handle { len: u32::MAX, ..copy.handle() });
            let _ = (copy.prefix(blocks).count(), copy.sources(blocks).count(), copy.owes_settlement());
        }
    }
}

fn replied(copies: &mut Copies<()>, now: Time, op: &SessionOp, reply: &Reply) {
    copies.replied(now, &session(), op, reply, vec![(); op.chunks().len()]);
}

/// A tracker that hears reports, and a replica that hears plans.
fn fan_out(input: &[u8]) {
    let (mut now, mut tracker, shards) = (Time(Duration::ZERO), Tracker::new(id(0)), ShardSet::from(0..4));
    let (topic, holders) = (Topic(Digest::of(b"")), vec![(shards.clone(), vec![id(2)])]);
    let setup = Setup {
        me: id(1),
        topic,
        shape: Shape::Rows(2),
        link_bytes_per_s: Some(1 << 20),
        trackers: vec![id(0), id(1)],
        holders,
    };
    let mut replica = Replica::new(now, setup);
    replica.want(now, shards.clone(), shards);
    for (pick, text) in steps(input) {
        let text = WORDS.expand(text);
        match pick % 8 {
            0 => now = now + Duration::from_millis(300),
            1 => decode(&text).into_iter().for_each(|place| replica.handle_place(now, id(0), place)),
            _ => {
                decode(&text).into_iter().for_each(|report| tracker.handle_report(now, id(pick / 8), report))
            }
        }
        while let Some((_, place)) = tracker.poll_message() {
            replica.handle_place(now, id(0), place);
        }
        replica.handle_timeout(now);
        while replica.poll_action().is_some() {}
    }
}
