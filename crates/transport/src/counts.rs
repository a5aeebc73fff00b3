//! Counts what this node sends by its kind, and the connections that it makes.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use foldhash::HashMap;
use serde::Serialize;

use crate::Channel;

static CONNECTIONS: AtomicU64 = AtomicU64::new(0);

/// The messages sent to peers, by their channel and the name of their variant, if they have one.
#[derive(Default)]
pub struct SentMessages(RefCell<HashMap<(Channel, Option<&'static str>), u64>>);

impl SentMessages {
    pub(crate) fn count(&self, channel: Channel, message: &impl Serialize) {
        *self.0.borrow_mut().entry((channel, serde_variant::to_variant_name(message).ok())).or_default() += 1;
    }

    /// All kinds together.
    pub fn total(&self) -> u64 {
        self.0.borrow().values().sum()
    }

    /// With names such as `Directory::Beat`.
    pub fn by_kind(&self) -> BTreeMap<String, u64> {
        let name =
            |channel, kind: Option<_>| kind.map_or(format!("{channel:?}"), |it| format!("{channel:?}::{it}"));
        self.0.borrow().iter().map(|(&(channel, kind), &count)| (name(channel, kind), count)).collect()
    }
}

/// How many connections to peers this process has tried to make, for links and for streams.
pub fn connections() -> u64 {
    CONNECTIONS.load(Relaxed)
}

pub(crate) fn count_connection() {
    CONNECTIONS.fetch_add(1, Relaxed);
}
