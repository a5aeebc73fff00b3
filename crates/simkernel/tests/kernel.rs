//! The simulated kernel does what the real one would.

#![cfg(all(target_os = "linux", target_arch = "x86_64"))]

use std::fs::{self, File};
use std::io::{ErrorKind, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use tensorkeel_simkernel::{DriveFault, Exit, Host, LinkFault, Process, Run, run};

const SECOND: Duration = Duration::from_secs(1);

fn passed(main: fn(&str), seed: u64) -> Run {
    let run = run(main, seed, "").unwrap();
    assert!(run.has_passed, "{}", run.log);
    run
}

/// A host whose process sends back all that it gets, and a connection to it.
fn echo() -> (Host, Process, TcpStream) {
    let host = Host::add();
    let process = host.spawn("echo", || {
        for socket in TcpListener::bind("0.0.0.0:7").unwrap().incoming().flatten() {
            thread::spawn(move || std::io::copy(&mut &socket, &mut &socket));
        }
    });
    sleep(SECOND);
    let socket = TcpStream::connect((host.address(), 7)).unwrap();
    socket.set_read_timeout(Some(5 * SECOND)).unwrap();
    (host, process, socket)
}

fn exchange(mut socket: &TcpStream, len: usize) -> Result<(), ErrorKind> {
    socket
        .write_all(&vec![7; len])
        .and_then(|()| socket.read_exact(&mut vec![0; len]))
        .map_err(|it| it.kind())
}

#[test]
fn a_day_passes_at_once() {
    let story = |_: &str| {
        let (began, runtime) = (Instant::now(), tokio::runtime::Runtime::new().unwrap());
        runtime.block_on(async { tokio::time::sleep(86_400 * SECOND).await });
        assert_eq!(began.elapsed().as_secs(), 86_400);
    };
    assert_eq!(passed(story, 1).simulated.as_secs(), 86_400);
}

#[test]
fn the_seed_alone_orders_threads_and_hash_tables() {
    let story = |_: &str| {
        thread::scope(|scope| (0..20).for_each(|number| drop(scope.spawn(move || println!("{number}")))));
        println!("{:?}", (0..20).collect::<std::collections::HashSet<_>>());
        println!("{:?}", (0..20).collect::<foldhash::HashSet<_>>());
    };
    let [first, again, other] = [1, 1, 2].map(|seed| passed(story, seed));
    assert_eq!((first.trace, &first.output), (again.trace, &again.output));
    assert_ne!(first.trace, other.trace);
    assert_ne!(first.output.lines().last(), other.output.lines().last());
}

#[test]
fn each_process_has_its_own_statics() {
    static COUNT: AtomicU32 = AtomicU32::new(0);
    let story = |_: &str| {
        COUNT.store(5, Relaxed);
        let other = Host::add().spawn("other", || assert_eq!(COUNT.fetch_add(1, Relaxed), 0));
        sleep(SECOND);
        assert_eq!((other.exit(), COUNT.load(Relaxed)), (Some(Exit::Status(0)), 5));
    };
    passed(story, 1);
}

#[test]
fn a_panic_fails_the_run() {
    let run = run(|_| panic!("on purpose"), 1, "").unwrap();
    assert!(!run.has_passed && run.log.contains("on purpose"));
}

#[test]
fn a_killed_process_hangs_up_and_a_host_without_power_is_silent() {
    let story = |_: &str| {
        let (host, process, socket) = echo();
        exchange(&socket, 1 << 20).unwrap();
        process.kill();
        assert_eq!(exchange(&socket, 1), Err(ErrorKind::UnexpectedEof));
        assert_eq!(TcpStream::connect((host.address(), 7)).unwrap_err().kind(), ErrorKind::ConnectionRefused);

        let (host, _, socket) = echo();
        host.lose_power();
        assert_eq!(exchange(&socket, 1), Err(ErrorKind::WouldBlock));
        host.spawn("idle", || {});
        sleep(10 * SECOND);
        assert_eq!(exchange(&socket, 1), Err(ErrorKind::ConnectionReset));
    };
    passed(story, 1);
}

#[test]
fn what_a_pause_or_a_link_held_up_arrives_afterwards() {
    let story = |_: &str| {
        let (host, process, mut socket) = echo();
        process.pause();
        assert_eq!(exchange(&socket, 1), Err(ErrorKind::WouldBlock));
        process.resume();
        socket.read_exact(&mut [0]).unwrap();

        Host::FIRST.set_link(host, Some(LinkFault::LosesLargePackets));
        exchange(&socket, 100).unwrap();
        assert_eq!(exchange(&socket, 2000), Err(ErrorKind::WouldBlock));
        Host::FIRST.set_link(host, None);
        socket.read_exact(&mut [0; 2000]).unwrap();
    };
    passed(story, 1);
}

#[test]
fn power_loss_may_undo_only_what_was_not_synced() {
    let story = |_: &str| {
        let host = Host::add();
        host.mount("/drive");
        let mut file = File::create("/drive/file").unwrap();
        file.write_all(b"a").and_then(|()| file.sync_all()).and_then(|()| file.write_all(b"b")).unwrap();
        host.lose_power();
        println!("{}", fs::read_to_string("/drive/file").unwrap());
    };
    let outcomes: std::collections::BTreeSet<_> = (0..12).map(|seed| passed(story, seed).output).collect();
    assert_eq!(Vec::from_iter(outcomes), ["a\n", "ab\n"]);
}

#[test]
fn a_full_drive_can_be_read_and_a_failed_one_cannot() {
    let story = |_: &str| {
        let drive = Host::FIRST.mount("/drive");
        fs::write("/drive/old", "text").unwrap();
        drive.set_fault(Some(DriveFault::Full));
        assert_eq!(fs::write("/drive/new", "text").unwrap_err().kind(), ErrorKind::StorageFull);
        assert_eq!(fs::read("/drive/old").unwrap(), b"text");
        drive.set_fault(Some(DriveFault::Failed));
        assert!(fs::read("/drive/old").is_err());
    };
    passed(story, 1);
}
