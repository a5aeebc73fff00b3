use std::fs;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::Duration;

use tensorkeel_core::{Name, Namespace, NodeKey, SessionId};
use tensorkeel_disk::{Fault, Record};
use tensorkeel_protocol::disk::{Layout, Stored, stripe_of};

use super::room::HEADROOM;
use super::*;
use crate::store::disk::wire::{Put, Reason, Refusal};

static BYTES: [u8; 128 << 10] = [7; _];

fn put(session: &str, position: u32) -> Put {
    let namespace = Namespace::new("model").unwrap();
    let session = SessionId { name: Name::new(session).unwrap(), namespace: namespace.clone() };
    let chunk = ChunkId(Digest::of(&position.to_le_bytes()));
    let id = FragmentId { chunk, fragment: Layout::default().fragments().next().unwrap() };
    let stored = Stored { id, stripe: stripe_of(NodeKey(1)), bytes: BYTES.len() as u32, namespace, position };
    Put { stored, claim: Claim::of(RecordKey::of(&session)) }
}

fn is_relied_on(holder: &Holder, put: &Put) -> bool {
    !holder.locate(put.stored.stripe, &[put.stored.id.chunk], Count::Working).fragments.is_empty()
        && holder.read(put.stored.id, Urgency::Turn).is_some()
}

/// Ends the life of `holder` without a stop, and begins the next.
fn restarted(holder: Arc<Holder>, dir: &Path) -> Arc<Holder> {
    let settle = |holder: &Arc<Holder>| {
        while !holder.has_found_all() || Arc::strong_count(holder) > 1 {
            thread::yield_now();
        }
    };
    settle(&holder);
    drop(holder);
    let options = Options {
        dirs: vec![dir.into()],
        capacity_bytes: 8 << 20,
        bytes_per_s: None,
        owner: [0; _],
        key: None,
    };
    let holder = Holder::start(Clock::start(), Some(options)).unwrap();
    settle(&holder);
    holder
}

fn idle_hours(holder: &Holder, put: &Put) -> u64 {
    (holder.passed_on(put.stored.id.chunk, put.claim.record).idle.unwrap().as_secs() + 1800) / 3600
}

fn holder_of(put: &Put) -> (tempfile::TempDir, Arc<Holder>) {
    let dir = tempfile::tempdir_in(std::env::current_exe().unwrap().parent().unwrap()).unwrap();
    let dirs = vec![dir.path().into()];
    let options = Options { dirs, capacity_bytes: 8 << 20, bytes_per_s: None, owner: [0; _], key: None };
    let holder = Holder::start(Clock::start(), Some(options)).unwrap();
    assert!(takes_over(&holder, put) && is_relied_on(&holder, put));
    (dir, holder)
}

fn takes_over(holder: &Holder, put: &Put) -> bool {
    let claim = Claim { idle: put.claim.idle.or(Some(Duration::ZERO)), ..put.claim };
    holder.write(&[Put { claim, ..put.clone() }], &[vec![&BYTES[..]]], Urgency::Turn, Reason::Move).is_ok()
}

#[test]
fn writes_that_arrive_during_an_eviction_do_not_each_repeat_it() {
    let (_dir, holder) = holder_of(&put("old", 0));
    let Usage { capacity_bytes, .. } = holder.usage();
    let limit = capacity_bytes - capacity_bytes / HEADROOM;
    let mut filled = 1;
    while holder.usage().used_bytes + 2 * BYTES.len() as u64 <= limit {
        holder.write(&[put("old", filled)], &[vec![&BYTES[..]]], Urgency::Turn, Reason::New).unwrap();
        filled += 1;
    }
    let write = |number, bytes: &[u8]| {
        let record = Record { id: record_id(put("new", number).stored.id), label: &[], parts: &[bytes] };
        holder.write_records(holder.drives().unwrap(), &[record], Reason::New)
    };
    write(999, &vec![0; (limit - holder.usage().used_bytes) as usize - 100]).unwrap();

    thread::scope(|scope| {
        let evicting = holder.eviction.lock();
        (1000..1008).for_each(|number| drop(scope.spawn(move || write(number, &[0; 1000]).unwrap())));
        while holder.writes.load(Ordering::Relaxed) < 8 {
            thread::yield_now();
        }
        drop(evicting);
    });

    assert_eq!(holder.look(Inventory::fragment_count), filled as usize - 1);
}

#[test]
fn a_holder_at_a_quota_refuses_what_may_evict_nothing_of_that_namespace_alone() {
    let (old, new, mut other) = (put("agent", 0), put("agent", 1), put("agent", 2));
    other.stored.namespace = Namespace::new("other").unwrap();
    let (_dir, holder) = holder_of(&old);
    holder.set_quotas([(old.stored.namespace.clone(), 2 * BYTES.len() as u64 - 1)].into());
    let write = |reason| holder.write(std::slice::from_ref(&new), &[vec![&BYTES[..]]], Urgency::Turn, reason);

    assert_eq!(write(Reason::Move), Err(Refusal::OverQuota));

    assert!(takes_over(&holder, &old) && takes_over(&holder, &other));
    assert_eq!(write(Reason::New), Ok(()));
}

#[test]
fn a_repair_evicts_only_for_what_is_more_recent_than_all_that_has_been_evicted() {
    let idle = |position, hours: u64| {
        let put = put(&format!("agent-{position}"), position);
        [Put { claim: Claim { idle: Some(Duration::from_secs(3600 * hours)), ..put.claim }, ..put }]
    };
    let (_dir, holder) = holder_of(&idle(0, 3)[0]);
    let repair =
        |at, hours| holder.write(&idle(at, hours), &[vec![&BYTES[..]]], Urgency::Turn, Reason::Repair);
    (1..)
        .take_while(|_| holder.look(|it| it.has(put("agent", 0).stored.id)))
        .for_each(|at| repair(at, 2).unwrap());

    assert_eq!([repair(0, 3), repair(100, 1)], [Err(Refusal::NoRoom), Ok(())]);
}

#[test]
fn a_holder_hears_of_a_pin_with_the_first_fragment() {
    let mut pinned = put("agent", 0);
    pinned.claim.is_pinned = true;
    let (_dir, holder) = holder_of(&pinned);

    assert_eq!(holder.evict(&mut Eviction::default(), u64::MAX, 0), 0);
}

#[test]
fn a_holder_replaces_a_rotten_copy_of_what_it_is_handed() {
    let put = put("agent", 0);
    let (dir, holder) = holder_of(&put);
    let path = fs::read_dir(dir.path().join("tensorkeel-cache")).unwrap().next().unwrap().unwrap().path();
    let at = fs::read(&path).unwrap().windows(64).position(|it| it == &BYTES[..64]).unwrap();
    let file = fs::File::options().write(true).open(path).unwrap();
    file.write_all_at(&[0], at as u64 + 32).and_then(|()| file.sync_all()).unwrap();

    assert!(takes_over(&holder, &put));

    assert!(holder.read(put.stored.id, Urgency::Turn).is_some());
}

#[test]
fn an_idle_drive_whose_last_write_has_failed_takes_over_what_it_can_read() {
    let (old, new) = (put("agent", 0), put("agent", 1));
    let (_dir, holder) = holder_of(&old);
    holder.drives().unwrap().inject(None, Some(Fault::Full));
    assert!(!takes_over(&holder, &new));

    assert!(takes_over(&holder, &old));
}

#[test]
fn a_fragment_on_a_failed_drive_is_written_anew_to_one_that_works() {
    let dir = tempfile::tempdir_in(std::env::current_exe().unwrap().parent().unwrap()).unwrap();
    let dirs = Vec::from_iter(["a", "b"].map(|it| dir.path().join(it)));
    let options = Options { dirs, capacity_bytes: 16 << 20, bytes_per_s: None, owner: [0; _], key: None };
    let holder = Holder::start(Clock::start(), Some(options)).unwrap();
    let (drives, puts) = (holder.opened_drives().unwrap(), [0, 1, 2].map(|at| put("agent", at)));
    let fork = put("fork", 0);
    drives.inject(Some(1), Some(Fault::Full));
    assert!(puts.iter().all(|put| takes_over(&holder, put)) && is_relied_on(&holder, &fork));
    drives.inject(Some(1), None);
    drives.inject(Some(0), Some(Fault::Errors));
    assert!(holder.read(fork.stored.id, Urgency::Turn).is_none());
    while drives.hung_drives() == 0 {
        drives.probe();
    }

    for (put, reason) in puts.iter().zip([Reason::New, Reason::Repair, Reason::Move]) {
        let receipt = holder.write(std::slice::from_ref(put), &[vec![&BYTES[..]]], Urgency::Turn, reason);

        assert_eq!(receipt, Ok(()));
        assert!(holder.read(put.stored.id, Urgency::Turn).is_some() && is_relied_on(&holder, put));
    }
    drives.probe();
    assert_eq!(drives.hung_drives(), 1, "a drive that has no record left has not been mended by that");
}

#[test]
fn nothing_is_evicted_to_replace_a_fragment_on_a_failed_drive() {
    let dir = tempfile::tempdir_in(std::env::current_exe().unwrap().parent().unwrap()).unwrap();
    let dirs = Vec::from_iter(["a", "b"].map(|it| dir.path().join(it)));
    let options = Options { dirs, capacity_bytes: 16 << 20, bytes_per_s: None, owner: [0; _], key: None };
    let holder = Holder::start(Clock::start(), Some(options)).unwrap();
    let (drives, puts) =
        (holder.opened_drives().unwrap(), Vec::from_iter((0..90).map(|at| put("agent", at))));
    assert!(puts.iter().all(|put| takes_over(&holder, put)));
    drives.inject(Some(0), Some(Fault::Errors));
    puts.iter().for_each(|put| drop(holder.read(put.stored.id, Urgency::Turn)));
    while drives.hung_drives() == 0 {
        drives.probe();
    }

    let write =
        |put| holder.write(std::slice::from_ref(put), &[vec![&BYTES[..]]], Urgency::Turn, Reason::New);
    let receipts = Vec::from_iter(puts.iter().map(write));

    drives.inject(None, None);
    assert!(receipts.contains(&Err(Refusal::Unable)));
    assert!(puts.iter().all(|put| holder.read(put.stored.id, Urgency::Turn).is_some()));
}

#[test]
fn no_copy_is_erased_for_one_on_a_drive_that_fails() {
    let put = put("agent", 0);
    let (_dir, holder) = holder_of(&put);

    holder.drives().unwrap().inject(None, Some(Fault::Errors));
    assert!(holder.read(put.stored.id, Urgency::Turn).is_none());

    assert!(!is_relied_on(&holder, &put) && !takes_over(&holder, &put));
}

#[test]
fn a_holder_keeps_the_order_of_what_it_is_passed_across_a_crash_and_takes_no_repair_for_a_use() {
    let idle = |session, position, hours: u64| {
        let put = put(session, position);
        Put { claim: Claim { idle: Some(Duration::from_secs(3600 * hours)), ..put.claim }, ..put }
    };
    let (recent, old, mut narrow) = (idle("a", 0, 1), idle("b", 1, 2), idle("b", 1, 0));
    narrow.stored.id.fragment = Layout::default().on_hosts(3).fragments().next().unwrap();
    let (dir, holder) = holder_of(&recent);
    assert!(takes_over(&holder, &old) && takes_over(&holder, &narrow));
    assert_eq!([&recent, &old].map(|it| idle_hours(&holder, it)), [1, 2]);

    let holder = restarted(holder, dir.path());

    assert_eq!([&recent, &old].map(|it| idle_hours(&holder, it)), [1, 2]);
    assert_eq!(
        holder.look(|it| it.get(old.stored.id).map(|it| (it.stripe, it.position))),
        Some((old.stored.stripe, 1))
    );
}

#[test]
fn a_fragment_that_is_written_again_for_another_stripe_stays_until_both_have_given_it_up_also_after_a_crash()
{
    let (first, mut second) = (put("first", 0), put("second", 0));
    second.stored.stripe = stripe_of(NodeKey(u64::MAX));
    let (dir, holder) = holder_of(&first);
    assert!(holder.look(|it| it.needs_alias(&second.stored)) && takes_over(&holder, &second));

    let holder = restarted(holder, dir.path());

    holder.give_up(first.stored.id, first.stored.stripe, false);
    assert_eq!(holder.look(|it| Vec::from_iter(it.stripes())), [second.stored.stripe]);
    holder.give_up(second.stored.id, second.stored.stripe, false);
    assert_eq!(holder.usage().used_bytes, 0);
}

#[test]
fn a_record_whose_label_has_a_later_field_is_neither_used_nor_erased() {
    let (dir, holder) = holder_of(&put("agent", 0));
    let [later, useless] = [1, 2].map(|position| record_id(put("agent", position).stored.id));
    // A field with the tag 15, and a label of no kind.
    let records = [(later, &[15 << 3, 1][..]), (useless, &[])];
    holder
        .drives()
        .unwrap()
        .write(&records.map(|(id, label)| Record { id, label, parts: &[b"bytes"] }))
        .unwrap();

    let holder = restarted(holder, dir.path());

    assert_eq!([later, useless].map(|id| holder.drives().unwrap().len_of(id)), [Some(5), None]);
    assert_eq!(holder.look(Inventory::fragment_count), 1);
}
