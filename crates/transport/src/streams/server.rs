//! The callee's side of a stream, which has a thread only while it is in use.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use tensorkeel_core::NodeId;
use tokio::net::TcpStream;
use tokio::sync::{Semaphore, oneshot};
use tokio::time::timeout;

use super::stream::Layers;
use super::{Service, Stream};
use crate::Workers;
use crate::endpoint::Endpoint;
use crate::rails::Rail;
use crate::tls::{Admission, withdrawn};

/// Further exchanges wait until a thread is free.
pub(super) const MAX_SERVING_THREADS: usize = 256;
/// A peer that reads slowly, on however many streams, leaves the rest to the others.
pub(super) const MAX_THREADS_PER_PEER: usize = MAX_SERVING_THREADS / 4 * 3;
pub(super) const IDLE_TIMEOUT: Duration = Duration::from_secs(600);
/// How long a thread waits for the next exchange, before it is free for other streams.
const LINGER: Duration = Duration::from_millis(100);

pub(super) type Handler = Arc<dyn Fn(NodeId, &mut Stream) -> io::Result<()> + Send + Sync>;

/// All that is needed to serve one stream.
#[derive(Clone)]
pub(super) struct Served {
    pub(super) endpoint: Arc<Endpoint>,
    pub(super) rail: Arc<Rail>,
    pub(super) peer: NodeId,
    pub(super) via: Option<NodeId>,
    pub(super) service: Service,
    pub(super) handler: Handler,
    pub(super) workers: Workers,
    pub(super) threads: Arc<Semaphore>,
    pub(super) share: Arc<Semaphore>,
    pub(super) admission: Option<Arc<Admission>>,
}

impl Served {
    /// Serves `socket` until the caller closes it, it fails, or it has been idle for long.
    pub(super) async fn run(self, mut socket: TcpStream, mut layers: Layers) -> io::Result<()> {
        while self.has_more(&socket).await? {
            let share = self.share.acquire().await.map_err(io::Error::other)?;
            let permit = self.threads.acquire().await.map_err(io::Error::other)?;
            let (busy, this) = (socket.into_std()?, self.clone());
            busy.set_nonblocking(false)?;
            let mut stream = Stream::new(
                self.endpoint.clone(),
                self.rail.clone(),
                self.peer,
                self.via,
                self.service,
                busy,
                layers,
            )?;
            stream.admission = self.admission.clone();
            let (hand_back, handed_back) = oneshot::channel();
            self.workers.run(move || drop(hand_back.send((this.serve_while_busy(&mut stream), stream))))?;
            let (outcome, stream) = handed_back.await.map_err(io::Error::other)?;
            drop((share, permit));
            if outcome.is_err() {
                stream.close().await;
                return outcome;
            }
            let idle;
            (idle, layers) = stream.into_parts()?;
            idle.set_nonblocking(true)?;
            socket = TcpStream::from_std(idle)?;
        }
        Ok(())
    }

    /// Waits for the next exchange, or for the caller to hang up.
    async fn has_more(&self, socket: &TcpStream) -> io::Result<bool> {
        let withdrawal = async {
            let (admission, mut reviews) =
                (self.admission.as_ref()?, self.endpoint.security.as_ref()?.reviews());
            reviews.wait_for(|()| admission.is_withdrawn()).await.ok().map(drop)
        };
        let mut first = [0];
        tokio::select! {
            biased;
            Some(()) = withdrawal => Err(withdrawn()),
            count = timeout(IDLE_TIMEOUT, socket.peek(&mut first)) => Ok(count?? > 0),
        }
    }

    fn serve_while_busy(&self, stream: &mut Stream) -> io::Result<()> {
        loop {
            (self.handler)(self.peer, stream)?;
            stream.set_began(None);
            // Once threads are scarce, those that only wait must not keep out those with work.
            let scarce = self.threads.available_permits() < MAX_SERVING_THREADS / 2;
            if !stream.becomes_readable(if scarce { Duration::ZERO } else { LINGER })? {
                return Ok(());
            }
        }
    }
}
