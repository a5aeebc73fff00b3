//! Routes with the code of `tensorkeel picker`, instead of by the trace's hosts.
//!
//! The picker is shown what Envoy and the engines would show it: a session's name, the prefixes of a prompt, and each
//! engine's requests as often as it would ask for them. A hint has only the name.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;
use tensorkeel_picker::{LOOKUP_TIMEOUT, Picker, Request, SCRAPE_INTERVAL};

use crate::stage::Stage;
use crate::trace::Host;

/// The text of a block of 64 tokens.
const TEXT_BYTES_PER_BLOCK: usize = 256;

/// A picker in front of all engines.
pub(crate) struct Picking {
    picker: Picker,
    /// By host. Each turn under way there holds a clone.
    running: Vec<Arc<()>>,
    scraped: Mutex<Option<Instant>>,
}

impl Picking {
    pub(crate) fn new(hosts: usize) -> Self {
        let running = (0..hosts).map(|_| Arc::new(())).collect();
        Self { picker: Picker::new(&[].into(), false), running, scraped: Mutex::default() }
    }

    /// The host for a turn, which counts as running there until the second value is dropped.
    pub(crate) async fn pick(&self, stage: &Stage, request: &Request) -> (Host, Arc<()>) {
        self.scrape(stage);
        // A picker's node may fail too, and Envoy then turns to a picker beside another.
        let cache = stage.engines[stage.router.route(0, 0).host].cache.first().with_timeout(LOOKUP_TIMEOUT);
        let IpAddr::V4(picked) = self.picker.pick(request, &[cache]).await[0].ip() else {
            unreachable!("engines have the addresses that they were given")
        };
        let host = picked.to_bits() as Host;
        (host, self.running[host].clone())
    }

    fn scrape(&self, stage: &Stage) {
        let mut scraped = self.scraped.lock();
        if scraped.is_some_and(|at| at.elapsed() < SCRAPE_INTERVAL) {
            return;
        }
        *scraped = Some(Instant::now());
        let nodes = stage.engines.iter().enumerate().map(|(host, it)| (label(host), it.node.lock().clone()));
        self.picker.set_engines(&nodes.collect());
        for (host, running) in self.running.iter().enumerate() {
            let is_up = stage.router.route(host, 0).host == host;
            self.picker.report(label(host), is_up.then(|| Arc::strong_count(running) as u64 - 1));
        }
    }
}

/// A request with a prompt of so many `blocks`. A block's `key` stands for all the text up to its end.
pub(crate) fn request(session: Option<String>, blocks: u32, key: impl Fn(u32) -> u64) -> Request {
    let ends = Request::prefix_lengths(blocks as usize * TEXT_BYTES_PER_BLOCK);
    let prefixes = ends.map(|end| (end, key(((end - 1) / TEXT_BYTES_PER_BLOCK) as u32))).collect();
    Request { session, prefixes, ..Request::default() }
}

/// The picker knows engines by addresses. Nothing connects to these.
fn label(host: Host) -> SocketAddr {
    (Ipv4Addr::from_bits(host as u32), 0).into()
}
