//! What control links cost: a round trip between two threads, making a link, and the memory of an idle one.
//!
//!     cargo run --release -p tensorkeel-transport --example link_cost [-- --secure]

use std::cell::Cell;
use std::rc::Rc;
use std::sync::mpsc;
use std::time::{Duration, Instant};
use std::{fs, thread};

use rustix::time::{ClockId, clock_gettime};
use tensorkeel_core::{ClusterId, Incarnation, Member, Name};
use tensorkeel_transport::{Channel, Links, Listener, Payloads, Security};
use tensorkeel_trust::{Authority, Credentials, Role};
use tokio::sync::Notify;
use tokio::task::LocalSet;

const ROUND_TRIPS: u32 = 20_000;
/// Both ends of every link are in this process, so it opens nearly the square of this many files.
const NODES: usize = 100;

/// Counts the echoes that have come back.
#[derive(Default)]
struct Echoes {
    count: Cell<u32>,
    arrived: Notify,
}

impl Echoes {
    async fn take(&self, count: u32) {
        while self.count.get() < count {
            self.arrived.notified().await;
        }
        self.count.set(0);
    }
}

fn main() {
    let authority =
        std::env::args().any(|arg| arg == "--secure").then(|| tempfile::tempdir().expect("a directory"));
    let security = || authority.as_ref().map(|dir| issue(dir.path()).expect("certificates can be made"));
    let far_security = security();
    let (started, far) = mpsc::channel();
    thread::spawn(move || {
        on_control_thread(async {
            started.send(start(NODES, far_security, Rc::default()).0).expect("the main thread waits");
            std::future::pending().await
        })
    });
    let far = far.recv().expect("the far node starts");
    on_control_thread(async {
        let echoes = Rc::<Echoes>::default();
        let nodes: Vec<_> = (0..NODES).map(|index| start(index, security(), echoes.clone())).collect();
        let near = &nodes[0].1;
        near.set_member(&far);
        for together in [1, 100] {
            let (start, cpu) = (Instant::now(), cpu_time());
            for _ in 0..ROUND_TRIPS / together {
                (0..together).for_each(|_| near.send(far.id, Channel::Policy, &true));
                echoes.take(together).await;
            }
            let (wall, cpu) = (start.elapsed() / ROUND_TRIPS, (cpu_time() - cpu) / ROUND_TRIPS);
            println!(
                "{together} at a time: {wall:.1?} a round trip, with {cpu:.1?} of CPU at both ends together"
            );
        }

        let (before, cpu, ends) = (resident_bytes(), cpu_time(), NODES * (NODES - 1));
        for (index, (_, links)) in nodes.iter().enumerate() {
            for (peer, _) in &nodes[..index] {
                links.set_member(peer);
                links.send(peer.id, Channel::Policy, &true);
                echoes.take(1).await;
            }
        }
        println!("{:.0?} of CPU for each end of a new link", (cpu_time() - cpu) / ends as u32);
        println!("{} bytes for each end of an idle link", (resident_bytes() - before) / ends);
    });
}

/// Starts a node that echoes `true` as `false`.
fn start(index: usize, security: Option<Security>, echoes: Rc<Echoes>) -> (Member, Rc<Links>) {
    let listener = Listener::bind("127.0.0.1:0").expect("loopback works").secured(security);
    let name = Name::new(&index.to_string()).expect("a number is a name");
    let address = listener.local_addr().expect("it is bound").to_string();
    let member = Member::new(name, Incarnation(1), address);
    let links = listener.start(&member, ClusterId(1), None).expect("there is a runtime").links;
    let replies = links.clone();
    links.subscribe(Channel::Policy, move |from, is_call: bool| {
        if is_call {
            return replies.send(from, Channel::Policy, &false);
        }
        echoes.count.update(|count| count + 1);
        echoes.arrived.notify_one();
    });
    (member, links)
}

fn issue(dir: &std::path::Path) -> Result<Security, Box<dyn std::error::Error>> {
    Authority::open(dir)?.issue(Role::Node, Duration::from_secs(3600), dir)?;
    Ok(Security::new(&Credentials::load(dir)?, Payloads::Clear)?)
}

fn cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().expect("CPU time is positive")
}

fn resident_bytes() -> usize {
    let status = fs::read_to_string("/proc/self/status").expect("this is Linux");
    let line = status.lines().find_map(|line| line.strip_prefix("RssAnon:")?.strip_suffix("kB"));
    line.and_then(|kibibytes| kibibytes.trim().parse::<usize>().ok()).expect("it lists RssAnon") << 10
}

fn on_control_thread(work: impl Future<Output = ()>) {
    let runtime =
        tokio::runtime::Builder::new_current_thread().enable_all().build().expect("a runtime starts");
    LocalSet::new().block_on(&runtime, work);
}
