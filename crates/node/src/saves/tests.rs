//! A replica writer among peers that lie, over real sockets.

use std::io;

use tensorkeel_core::weights::{Blob, CHUNK_BYTES, PlacementGroupId, UploadId};
use tensorkeel_core::{ClusterId, Incarnation, Name};
use tensorkeel_transport::{Listener, Stream, Transport, Urgency};
use tokio::task::LocalSet;

use super::order::Patient;
use super::wire::Order;
use super::*;

fn start(name: &str) -> (Member, Transport) {
    let listener = Listener::bind("127.0.0.1:0").unwrap();
    let (name, address) = (Name::new(name).unwrap(), listener.local_addr().unwrap().to_string());
    let member = Member::new(name, Incarnation(1), address);
    let transport = listener.start(&member, ClusterId(1), None).unwrap();
    (member, transport)
}

/// A peer that answers every fetch with `bytes`.
fn source(name: &str, bytes: Vec<u8>) -> (Member, Transport) {
    let (member, transport) = start(name);
    transport.streams.serve(Service::Saves, move |_, stream: &mut Stream| -> io::Result<()> {
        let Order::Fetch(_) = stream.receive(Urgency::Turn)? else {
            return stream.send(&false, Urgency::Turn);
        };
        stream.send(&true, Urgency::Turn)?;
        stream.write_all(&bytes, Urgency::Turn)
    });
    (member, transport)
}

#[tokio::test]
async fn a_bit_that_flips_on_the_wire_earns_no_receipt() {
    let story = async {
        let bytes = vec![7; CHUNK_BYTES + 100];
        let (blob, mut flipped) = (Blob::of(&bytes), bytes.clone());
        flipped[CHUNK_BYTES + 1] ^= 1;
        let ((liar, _lying), (honest, _serving)) = (source("liar", flipped), source("honest", bytes.clone()));
        let ((me, transport), dir) = (start("replica_writer"), tempfile::tempdir().unwrap());
        [&liar, &honest].into_iter().for_each(|peer| transport.links.set_member(peer));
        let replica_writer = ReplicaWriter {
            arrivals: Default::default(),
            me: me.id,
            disk: Disk::load(dir.path()).unwrap(),
            streams: transport.streams.clone(),
        };

        blocking(move || {
            let placement_group = PlacementGroupId { upload: UploadId(1), index: 0 };
            let order = |sources| Keep::new(placement_group, vec![blob], sources);
            assert_eq!(replica_writer.keep(&order(vec![liar.id]), &mut Patient), Err(Refusal::Lacking(blob)));
            assert!(!replica_writer.disk.has(&blob));

            assert_eq!(replica_writer.keep(&order(vec![liar.id, honest.id]), &mut Patient), Ok(()));
            let mut kept = Vec::new();
            replica_writer
                .disk
                .open(blob)
                .unwrap()
                .read_all(|chunk| io::Write::write_all(&mut kept, chunk))
                .unwrap();
            assert_eq!(kept, bytes);
        })
        .await;
    };
    LocalSet::new().run_until(story).await;
}

#[tokio::test]
async fn a_newcomer_that_cannot_fetch_is_supplied_and_is_not_blamed_for_what_nobody_has() {
    let story = async {
        let dirs = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let [(me, ours), (newcomer, theirs)] = ["me", "newcomer"].map(start);
        ours.links.set_member(&newcomer);
        let [here, there] =
            [(&me, &ours, &dirs[0]), (&newcomer, &theirs, &dirs[1])].map(|(member, transport, dir)| {
                ReplicaWriter {
                    arrivals: Default::default(),
                    me: member.id,
                    disk: Disk::load(dir.path()).unwrap(),
                    streams: transport.streams.clone(),
                }
            });
        // Only the newcomer serves, so its own calls fail.
        let serving = there.clone();
        theirs.streams.serve(Service::Saves, move |_, stream| serving.serve(stream));

        blocking(move || {
            let (placement_group, blob) =
                (PlacementGroupId { upload: UploadId(1), index: 0 }, Blob::of(b"weights"));
            let order = Keep::new(placement_group, vec![blob], vec![me.id]);
            assert_eq!(here.ask_or_supply(newcomer.id, &order), Err((me.id, Refusal::Lacking(blob))));

            let mut lock = here.disk.try_lock(placement_group).unwrap();
            let mut writer = lock.writer(blob);
            writer.write(b"weights");
            assert!(lock.put(writer).unwrap() && lock.sync().is_ok());
            drop(lock);

            assert_eq!(here.ask(newcomer.id, &order, &mut Patient), Err(Refusal::Lacking(blob)));
            assert_eq!(here.ask_or_supply(newcomer.id, &order), Ok(()));
            assert!(there.disk.has(&blob));
        })
        .await;
    };
    LocalSet::new().run_until(story).await;
}

#[tokio::test]
async fn an_order_that_cannot_fit_writes_nothing_new_and_deletes_nothing() {
    let story = async {
        let (blob, (honest, _serving)) = (Blob::of(b"weights"), source("honest", b"weights".into()));
        let ((me, transport), dir) = (start("replica_writer"), tempfile::tempdir().unwrap());
        transport.links.set_member(&honest);
        let disk = Disk::load(dir.path()).unwrap();
        let writer = ReplicaWriter {
            arrivals: Default::default(),
            me: me.id,
            disk: disk.clone(),
            streams: transport.streams.clone(),
        };

        blocking(move || {
            let placement_group = PlacementGroupId { upload: UploadId(1), index: 0 };
            let keep = |blobs| writer.keep(&Keep::new(placement_group, blobs, vec![honest.id]), &mut Patient);
            let exabytes = Blob { len: 1 << 62, ..blob };
            assert!(matches!(keep(vec![blob, exabytes]), Err(Refusal::NoRoom { .. })));
            assert_eq!(disk.placement_groups(), []);

            assert_eq!(keep(vec![blob]), Ok(()));
            assert!(matches!(keep(vec![blob, exabytes]), Err(Refusal::NoRoom { .. })));
            assert!(disk.open(blob).is_ok());
        })
        .await;
    };
    LocalSet::new().run_until(story).await;
}

#[test]
fn a_node_without_room_keeps_its_placement_groups_and_is_asked_for_smaller_ones() {
    let [me, other] =
        ["me", "other"].map(|name| Member::new(Name::new(name).unwrap(), Incarnation(1), String::new()));
    let hosts = Hosts::new([me.clone(), other.clone()], &BTreeSet::new());
    let of = |len, holders: &[NodeId]| PlacementGroup {
        deltas: Vec::new(),
        id: PlacementGroupId { upload: UploadId(1), index: 0 },
        stamp: 1,
        blobs: vec![Blob { len, ..Blob::of(b"") }],
        holders: holders.into(),
    };
    let mut partners = partners::Partners::new(std::time::Duration::from_secs(30));

    assert!(partners.note_no_room(&of(10, &[me.id]), other.id));
    assert!(!partners.note_no_room(&of(11, &[me.id]), other.id));

    let has_two = |it| partners.with_room(&hosts, &it).repair(&it, me.id.key, &[]).is_some();
    assert_eq!(
        [of(10, &[me.id]), of(9, &[me.id]), of(10, &[me.id, other.id])].map(has_two),
        [false, true, true]
    );
}

#[test]
fn placement_groups_that_were_refused_are_tried_after_the_others() {
    let id = |index| PlacementGroupId { upload: UploadId(1), index };
    let mut partners = partners::Partners::new(std::time::Duration::from_secs(30));
    for index in [0, 1] {
        partners.note_failure(id(index), tensorkeel_core::NodeKey::of(&Name::new("full").unwrap()));
    }

    let mut due = [0, 1, 3, 2].map(id);
    partners.take_turns(&mut due);

    assert_eq!(due, [3, 2, 0, 1].map(id));
}
