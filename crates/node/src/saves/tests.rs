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
        stream.receive::<Order>(Urgency::Turn)?;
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
            me: me.id,
            disk: Disk::load(dir.path()).unwrap(),
            streams: transport.streams.clone(),
        };

        blocking(move || {
            let placement_group = PlacementGroupId { upload: UploadId(1), index: 0 };
            let order = |sources| Keep { placement_group, blobs: vec![blob], sources, supplied: false };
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
