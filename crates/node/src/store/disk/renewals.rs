//! Tells holders of the reads that memory has served. Full drives would otherwise evict first what is read most.
//!
//! A report says how long ago each read was, so its delay matters only if the drives turn over meanwhile. It is sent
//! once and not answered: the next read makes up for one that is lost.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use tokio::task::{spawn_local, yield_now};
use tokio::time::{Instant, sleep};

use super::holder::Holder;
use super::locator::Locator;
use super::wire::MAX_ITEMS;
use crate::store::Memory;
use crate::store::memory::Read;

const INTERVAL: Duration = Duration::from_secs(30);
/// Reads are reported sooner once one part in this many of this node's drives has been written,
const TURNOVER_DIVISOR: u64 = 16;
/// which is looked at this often.
const POLL: Duration = Duration::from_secs(1);
/// Between the parts of a long report, since holders take each on their control threads.
const PAUSE: Duration = Duration::from_millis(10);

pub(super) struct Renewals {
    memory: Rc<Memory>,
    locator: Rc<Locator>,
}

impl Renewals {
    pub(super) fn start(memory: Rc<Memory>, locator: Rc<Locator>, holder: Arc<Holder>) -> Rc<Self> {
        let this = Rc::new(Self { memory, locator });
        spawn_local(this.clone().run(holder));
        this
    }

    /// Reports `all` reads that have been noted so far, or those that the last report has left.
    pub(super) async fn report(&self, all: bool) {
        let mut due = Vec::new();
        for reads in self.memory.take_reads(MAX_ITEMS, all) {
            due.push((Instant::now(), reads));
            if due.iter().map(|(_, reads)| reads.len()).sum::<usize>() >= MAX_ITEMS {
                self.send(std::mem::take(&mut due));
                sleep(PAUSE).await;
            }
            due.retain(|(_, reads)| !reads.is_empty());
            yield_now().await;
        }
        self.send(due);
    }

    async fn run(self: Rc<Self>, holder: Arc<Holder>) {
        loop {
            let (began, before) = (Instant::now(), holder.usage().added_bytes);
            let has_turned = || {
                let usage = holder.usage();
                usage.added_bytes.saturating_sub(before) > usage.capacity_bytes / TURNOVER_DIVISOR
            };
            while began.elapsed() < INTERVAL && !has_turned() {
                self.locator.groups.rest(POLL).await;
            }
            self.report(has_turned()).await;
        }
    }

    /// Each part comes with when it was taken.
    fn send(&self, parts: Vec<(Instant, Vec<Read>)>) {
        let mut by_stripe = BTreeMap::<_, Vec<_>>::new();
        for (taken, reads) in parts {
            let since = taken.elapsed();
            for Read { chunk, stripe, ago } in reads {
                by_stripe.entry(stripe).or_default().push((chunk, ago + since));
            }
        }
        self.locator.renew(by_stripe);
    }
}
