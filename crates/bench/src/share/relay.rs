//! How the replayers tell each other that a step has ended, and when to start.
//!
//! This goes around the layer, so that ordering neither loads it nor trusts it. A notice is sent as soon as
//! its step ends, which is usually long before the next is due. One that is slow to arrive is also sent by way of
//! another host, since the link between two machines may be dead.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::script::StepId;
use crate::order::Loans;
use crate::trace::Host;

const ATTEMPT: Duration = Duration::from_secs(5);
const BETWEEN_ATTEMPTS: Duration = Duration::from_millis(200);
const ATTEMPT_AROUND: Duration = Duration::from_millis(500);
const MIDDLEMEN_AT_ONCE: u32 = 8;
const MAX_NOTICE_BYTES: u64 = 256;

/// Everything that this machine has heard or said.
pub(super) struct Relay {
    salt: u64,
    /// The hosts on this machine.
    own: BTreeSet<Host>,
    peers: Vec<String>,
    heard: Mutex<HashMap<Topic, watch::Sender<Option<u64>>>>,
    /// Notices that are on their way.
    pub(super) unsent: Arc<Loans>,
}

/// What a notice is about. Each carries one number.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) enum Topic {
    /// 1 if it succeeded.
    Ended(StepId),
    SetUp(Host),
    /// The first host of a machine whose set-up has failed.
    Failed,
    /// In microseconds since 1970.
    Start,
    Finished(Host),
    AllFinished,
}

impl Relay {
    pub(super) fn new(salt: u64, own: BTreeSet<Host>, peers: Vec<String>) -> Arc<Self> {
        Arc::new(Self { salt, own, peers, heard: Mutex::default(), unsent: Arc::default() })
    }

    /// Takes notices until it is dropped. Those of other replays are ignored.
    pub(super) async fn listen(self: Arc<Self>, listener: TcpListener) {
        loop {
            let Ok((stream, _)) = listener.accept().await else {
                sleep(BETWEEN_ATTEMPTS).await;
                continue;
            };
            let relay = self.clone();
            tokio::spawn(timeout(ATTEMPT, async move {
                let (mut text, mut stream) = (Vec::new(), stream.take(MAX_NOTICE_BYTES));
                if stream.read_to_end(&mut text).await.is_ok()
                    && let Ok((salt, to, topic, value)) = serde_json::from_slice::<(u64, Host, _, _)>(&text)
                    && salt == relay.salt
                    && to < relay.peers.len()
                {
                    if relay.own.contains(&to) {
                        relay.note(topic, value);
                    } else if relay.hand(to, &text).await.is_err() {
                        return;
                    }
                    drop(stream.into_inner().write_u8(1).await);
                }
            }));
        }
    }

    /// Tells this machine at once, and that of each of `hosts` until it confirms.
    pub(super) fn tell(self: &Arc<Self>, hosts: impl IntoIterator<Item = Host>, topic: Topic, value: u64) {
        self.note(topic, value);
        let mut machines = BTreeSet::new();
        for host in
            hosts.into_iter().filter(|&host| !self.own.contains(&host) && machines.insert(&self.peers[host]))
        {
            let text = serde_json::to_vec(&(self.salt, host, topic, value)).expect("numbers can be written");
            let (relay, unsent) = (self.clone(), self.unsent.lend());
            tokio::spawn(async move {
                let direct = async {
                    while relay.hand(host, &text).await.is_err() {
                        sleep(BETWEEN_ATTEMPTS).await;
                    }
                };
                let ask_anybody = async |attempt: u32| {
                    // A host that is gone for good should cost the others little.
                    sleep(BETWEEN_ATTEMPTS * (1 + attempt / MIDDLEMEN_AT_ONCE)).await;
                    relay.hand(rand::random_range(0..relay.peers.len()), &text).await.is_ok()
                };
                let attempts = stream::iter(0..).map(|attempt| {
                    timeout(ATTEMPT_AROUND * (1 + attempt / MIDDLEMEN_AT_ONCE), ask_anybody(attempt))
                });
                let mut attempts = attempts.buffer_unordered(MIDDLEMEN_AT_ONCE as usize);
                let around = async { while attempts.next().await != Some(Ok(true)) {} };
                tokio::select! { () = direct => {}, () = around => {} }
                drop(unsent);
            });
        }
    }

    /// Hands a notice to `host`, and waits until whoever it is for has it.
    async fn hand(&self, host: Host, text: &[u8]) -> io::Result<()> {
        let send = async {
            let mut stream = TcpStream::connect(&self.peers[host]).await?;
            stream.write_all(text).await?;
            stream.shutdown().await?;
            stream.read_u8().await.map(drop)
        };
        timeout(ATTEMPT, send).await?
    }

    pub(super) async fn hear(&self, topic: Topic) -> u64 {
        let mut heard = self.heard.lock().entry(topic).or_default().subscribe();
        let value = heard.wait_for(Option::is_some).await.ok().and_then(|value| *value);
        value.expect("the relay keeps its senders")
    }

    fn note(&self, topic: Topic, value: u64) {
        self.heard.lock().entry(topic).or_default().send_replace(Some(value));
    }
}
