//! Both ends of a write that is small enough for the control link.
//!
//! On a stream it would wake a thread at each end, and the holder's control thread twice. That costs more than its bytes do.

use std::rc::Rc;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tensorkeel_core::NodeId;
use tensorkeel_transport::{Channel, Links, Urgency};
use tokio::time::Instant;

use super::exchange::{Payload, bytes_in, split};
use super::holder::Holder;
use super::wire::{MAX_ITEMS, Put, Reason, Receipt, Refusal};
use crate::peer_calls::Calls;
use crate::store::blocking::spawn_blocking;

/// A message that waits behind this many bytes is hardly later for it. A capped link takes no more than a millisecond's worth.
const MAX_BYTES: u64 = 16 << 10;

/// The way to other holders.
pub(super) struct SmallWrites {
    calls: Rc<Calls<SmallWrite, Receipt>>,
    max_bytes: u64,
}

#[derive(Serialize, Deserialize)]
struct SmallWrite {
    puts: Vec<Put>,
    /// Theirs, end to end.
    bytes: Bytes,
    urgency: Urgency,
}

impl SmallWrites {
    /// Starts to serve `holder` to peers.
    pub(super) fn start(links: Rc<Links>, holder: Arc<Holder>) -> Self {
        let max_bytes = links.bytes_per_s().map_or(MAX_BYTES, |rate| MAX_BYTES.min(rate / 1000));
        let calls = Calls::new(links, Channel::SmallWrites);
        calls.serve(move |SmallWrite { puts, bytes, urgency }, _| {
            let holder = holder.clone();
            let written = spawn_blocking(move || {
                match puts.len() <= MAX_ITEMS && bytes_in(&puts) == bytes.len() as u64 {
                    true => holder.write(&puts, &split(&puts, &bytes), urgency, Reason::New),
                    false => Err(Refusal::Unable),
                }
            });
            async move { Ok(written.await.unwrap_or(Err(Refusal::Unable))) }
        });
        Self { calls, max_bytes }
    }

    /// Has `to` keep fragments. It is `None` if they need a stream: they are too large, or the link has broken.
    ///
    /// Repairs and moves always do, since they come without a pause and must yield to turns.
    pub(super) async fn write(
        &self,
        to: NodeId,
        payload: &dyn Payload,
        urgency: Urgency,
        deadline: Instant,
    ) -> Option<Receipt> {
        let (puts, parts) = payload.fragments();
        if payload.reason() != Reason::New || bytes_in(&puts) > self.max_bytes {
            return None;
        }
        let write = SmallWrite { puts, bytes: parts.concat().concat().into(), urgency };
        self.calls.call(to, write, deadline).await?.ok()
    }
}
