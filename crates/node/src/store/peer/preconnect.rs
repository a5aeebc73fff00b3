//! Opens streams before a large fetch needs them.
//!
//! A source greets its callers one at a time. With TLS, greeting a fetch's lanes takes as long as the fetch.

use std::cell::RefCell;
use std::thread;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use tensorkeel_core::NodeId;
use tensorkeel_transport::{Service, Streams};
use tracing::debug;

/// How often the streams to one source are counted. The pool keeps them for longer.
const INTERVAL: Duration = Duration::from_secs(30);
/// Among more peers, the next fetch is unlikely to be from any given one.
const MAX_SOURCES: usize = 16;

/// The sources that streams have been opened to lately.
#[derive(Default)]
pub(super) struct Preconnector(RefCell<HashMap<NodeId, Instant>>);

impl Preconnector {
    /// Has `lanes` streams to `source` made ready, in the background.
    pub(super) fn connect(&self, streams: &Streams, source: NodeId, lanes: usize) {
        let mut connected = self.0.borrow_mut();
        connected.retain(|_, at| at.elapsed() < INTERVAL);
        if connected.len() >= MAX_SOURCES {
            return;
        }
        connected.entry(source).or_insert_with(|| {
            let streams = streams.clone();
            let stock = move || {
                if let Err(error) = streams.stock(source, Service::Chunks, lanes) {
                    debug!(?source, %error, "cannot open streams ahead");
                }
            };
            // Not one of the runtime's, where a paused source would hold up this node's exit.
            drop(thread::Builder::new().name("preconnect".into()).spawn(stock));
            Instant::now()
        });
    }
}
