use tensorkeel_core::{Incarnation, frame};
use tensorkeel_stored::directory::{Header, read};

use super::*;

fn node(number: u64) -> NodeId {
    NodeId { key: NodeKey(u64::MAX - number), incarnation: Incarnation((1 << 52) + number) }
}

fn stamp(index: u64) -> Stamp {
    Stamp { generation: 3, index }
}

fn chunk(number: u32) -> ChunkRef {
    let bare = ChunkRef::bare(ChunkId(Digest::of(&number.to_le_bytes())), 1 + number % 64, 1000 + number);
    let stripe = NonZeroU32::new(number / 2 % 3 * 0x7000_0001).map(Stripe);
    ChunkRef { stripe, ..bare }
}

fn list(state: &mut ShardState, id: SessionId, record: Session) {
    state.keys.write(&id, &record, 0, &record.chunks, &[]);
    state.sessions.extend(id, record);
}

/// It has a different value in each field that format 9 had. The files beside this are what two formats made of it.
fn sample() -> Checkpoint {
    let namespaces = ["one", "other"].map(|it| Namespace::new(it).unwrap());
    let mut state = ShardState { stamp: stamp(900), fence: stamp(800), ..ShardState::empty(3) };
    let retentions = [Retention::Evictable, Retention::Pinned, Retention::WhileUsed(Duration::new(7, 8))];
    for (number, retention) in (0..).zip(retentions) {
        let plain = Session::new(stamp(10), node(4), (5 * number..6 * number).map(chunk).collect());
        let session = Session {
            epoch: stamp(11),
            truncated_in: stamp(13),
            truncator_len: 14,
            inherited: 15,
            holders: vec![
                Holder { node: node(5), blocks: 16, needed: true },
                Holder { node: node(6), blocks: 17, needed: false },
            ],
            moving: Some(Move { id: stamp(18), target: node(7), frozen: number == 1 }),
            retention,
            origin: Some(Origin::of(KeyId(19), stamp(20))),
            ..plain.clone()
        };
        let (namespace, key) = (&namespaces[number as usize % 2], KeyId(number.into()));
        let name = Name::new(&format!("agent-{number}")).unwrap();
        list(&mut state, SessionId { name, namespace: namespace.clone() }, session);
        let terms = Terms { since: Stamp::default(), anchor: None };
        let attached_to =
            Some(Arc::new(AttachedTo { session: SessionId::chain(namespace, KeyId(21)), terms }));
        list(&mut state, SessionId::chain(namespace, key), Session { attached_to, ..plain });
    }
    use Verdict::*;
    let verdicts = [Applied, AlreadyThere, Missing, Superseded, Conflict, Frozen, Cancelled, Stale, Full];
    let verdicts = (26..).map(RequestId).zip(verdicts).collect();
    let account = Account { incarnation: node(8).incarnation, floor: RequestId(25), verdicts };
    state.receipts.accounts.insert(node(8).key, account);
    state.receipts.readers.insert(node(9).key, node(9).incarnation);
    let config = ShardConfig {
        shard: ShardId(Slot(40)),
        last: Slot(41),
        token: Token { generation: 3, epoch: 42, config: ConfigId(43) },
        owner: node(1),
        backups: [node(2), node(3)].into(),
    };
    Checkpoint { config, member: node(2), state }
}

fn body_of(checkpoints: &[Checkpoint]) -> Vec<u8> {
    let mut body = Header { cluster: 1, node: 2 }.write();
    checkpoints.iter().for_each(|checkpoint| checkpoint.store(&mut body));
    body
}

fn load(body: &[u8]) -> Result<Vec<Checkpoint>> {
    read(body)?.map_or(Ok(Vec::new()), |(_, parts)| Checkpoint::load(parts))
}

/// Unlike `==`, it also covers the chunks' hints.
fn on_the_wire(checkpoints: &[Checkpoint]) -> Vec<u8> {
    let mut wire = Vec::new();
    frame::encode(&checkpoints, &mut wire);
    wire
}

#[test]
fn every_field_of_every_format_comes_back() {
    for body in [&include_bytes!("format-9.bin")[..], include_bytes!("format-10.bin"), &body_of(&[sample()])]
    {
        let loaded = load(body).unwrap();
        assert_eq!(loaded, [sample()]);
        assert_eq!(on_the_wire(&loaded), on_the_wire(&[sample()]));
    }
}

#[test]
fn shards_of_many_parts_come_back_and_take_less_space_than_on_the_wire() {
    let (mut large, namespace) = (sample(), Namespace::new("large").unwrap());
    for number in 0..3 * PART_ENTRIES as u32 {
        let chunks = if number == 7 { 2 * PART_ENTRIES as u32 } else { number % 4 };
        let mut session = Session::new(stamp(number.into()), node(1), (0..chunks).map(chunk).collect());
        session.retained_at = stamp((number + number % 2).into());
        let to = AttachedTo {
            session: SessionId {
                name: Name::new("agent").unwrap(),
                namespace: Namespace::new("of").unwrap(),
            },
            terms: Terms { since: stamp(6), anchor: Some(Anchor { blocks: 4, chunk: 5 }) },
        };
        session.attached_to = (number % 5 == 0).then(|| Arc::new(to));
        let head = KeyId(100 + u64::from(number));
        list(&mut large.state, SessionId::chain(&namespace, head), session);
        large.state.frees.insert(
            (stamp(number.into()), ShardTime(5)),
            &SessionId::chain(&namespace, KeyId(number.into())),
        );
        large.state.erasures.insert(&number.to_string(), number.into());
        let marks =
            (0..number % 3).map(|it| Mark { position: 2 + 3 * it, key: Fingerprint([1 | number as u8; 6]) });
        large.state.keys.add(head, &Vec::from_iter(marks));
    }
    let saved = [sample(), large, sample()];

    let body = body_of(&saved);

    assert!(on_the_wire(&load(&body).unwrap()) == on_the_wire(&saved));
    assert!(body.len() < on_the_wire(&saved).len());
}

#[test]
fn a_body_with_any_byte_changed_is_refused_or_gives_a_state_that_can_be_stored_again() {
    for body in [include_bytes!("format-9.bin").to_vec(), body_of(&[sample()])] {
        for (at, change) in (0..body.len()).flat_map(|at| [1, 8, 0x80].map(|change| (at, change))) {
            let mut changed = body.clone();
            changed[at] ^= change;
            if let Ok(loaded) = load(&changed) {
                assert_eq!(load(&body_of(&loaded)), Ok(loaded));
            }
        }
    }
}

#[test]
fn a_chain_of_an_earlier_format_keeps_what_it_inherited_and_the_session_to_which_it_was_bound() {
    let (mut old, namespace) = (sample(), Namespace::new("old").unwrap());
    let chunks =
        Vec::from_iter((1..4).map(|it: u8| ChunkRef { first_key: KeyHash::of(&[it]), ..chunk(it.into()) }));
    let chain = SessionId::chain(&namespace, chunks[2].first_key.within(&namespace));
    let session = SessionId { name: Name::new("agent").unwrap(), namespace };
    let to = AttachedTo { session, terms: Terms { since: stamp(6), anchor: None } };
    let record = Session { attached_to: Some(Arc::new(to)), ..Session::new(stamp(1), node(1), chunks) };
    old.state.sessions = Default::default();
    old.state.sessions.extend(chain.clone(), record);
    let body = body_of(&[old]);
    let mut part = read(&body).unwrap().unwrap().1.next().unwrap().unwrap();
    part.sessions[0].attached_to.as_mut().unwrap().bound_at = Some(stamp(7).into());

    let loaded = Checkpoint::load([Ok(part)]).unwrap();

    let record = loaded[0].state.session(&chain).unwrap();
    assert_eq!((record.first_own(), record.attached_to.as_ref().unwrap().terms.since), (2, stamp(7)));
}

#[test]
fn the_keys_of_a_chain_of_an_earlier_format_are_each_found() {
    let (mut old, namespace) = (sample(), Namespace::new("old").unwrap());
    (old.state.sessions, old.state.keys) = Default::default();
    let record = Session::new(stamp(1), node(1), vec![chunk(5)]);
    old.state.sessions.extend(SessionId::chain(&namespace, KeyId(7)), record);
    let body = body_of(&[old]);
    let mut part = read(&body).unwrap().unwrap().1.next().unwrap().unwrap();
    let fingerprints = [[2; 6], [0; 6], [4; 6], [5; 6]].concat();
    part.keys.push(stored::Keys { record: 7, first: 2, fingerprints, gaps: Vec::new() });

    let loaded = Checkpoint::load([Ok(part)]).unwrap();

    let hints = Vec::from_iter(loaded[0].state.keys.hints().map(|it| (it.place.position, it.key)));
    let first = (0, Fingerprint::of(chunk(5).first_key.within(&namespace)));
    assert_eq!(hints, [first, (2, Fingerprint([2; 6])), (4, Fingerprint([4; 6])), (5, Fingerprint([5; 6]))]);
}
