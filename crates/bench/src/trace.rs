//! Traces: a header, untimed set-up, then events in order of time. `bench/README.md` gives the format.
//!
//! A trace is read whole and checked before anything starts, so that a replay never parses while it
//! keeps time and never meets an event that it cannot make sense of.

use std::io::BufRead;
use std::num::{NonZeroU8, NonZeroU64, NonZeroUsize};
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use serde::{Deserialize, Deserializer, Serialize, de};
use tensorkeel_core::engine::Part;
use tensorkeel_core::{BlockInfo, ChunkSize};

use crate::BenchError;
use crate::contents::Values;
use crate::keys::{Age, Appearances, Keys};

/// The size of a real host's chunks.
const REAL_CHUNK_BYTES: u64 = 32 << 20;

/// A whole workload.
#[derive(Debug)]
pub struct Trace {
    pub(crate) header: Header,
    pub(crate) setup: Vec<Op>,
    pub(crate) timed: Vec<(Duration, Op)>,
    /// The trace's own number for each [`SessionIndex`].
    pub(crate) sessions: Vec<u64>,
}

/// The cluster that a trace needs.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Header {
    trace: u32,
    pub(crate) name: String,
    pub(crate) hosts: Host,
    pub(crate) block_bytes: usize,
    pub(crate) host_memory_bytes: u64,
    pub(crate) link_bytes_per_s: Option<u64>,
    pub(crate) host_disk_bytes: Option<u64>,
    pub(crate) disk_bytes_per_s: Option<u64>,
    contents: Option<Values>,
    /// So many blocks at the end of each append are state, which the next turn cuts off.
    state_blocks: Option<u32>,
    racks: Option<usize>,
    ranks: Option<u32>,
    /// Each host has so many addresses, each with that rate.
    links: Option<NonZeroU8>,
    /// Each host has so many processors of its own, for its node and its engine.
    pub(crate) host_cores: Option<NonZeroUsize>,
    /// The size that a block stands for.
    real_block_bytes: Option<NonZeroU64>,
}

impl Header {
    pub(crate) fn values(&self) -> Values {
        self.contents.unwrap_or_default()
    }

    pub(crate) fn ranks(&self) -> u32 {
        self.ranks.unwrap_or(1)
    }

    /// That of all of a host's links together.
    pub(crate) fn host_bytes_per_s(&self) -> Option<u64> {
        Some(self.link_bytes_per_s?.saturating_mul(self.links.map_or(1, NonZeroU8::get).into()))
    }

    /// A node's flags for its links after the first, and for the size of its chunks.
    pub(crate) fn node_args(&self) -> Vec<String> {
        let rails =
            (2..=self.links.map_or(1, NonZeroU8::get)).map(|link| format!("--rails=127.0.0.{link}:0"));
        let scaled = |real: NonZeroU64| {
            (REAL_CHUNK_BYTES * self.block_bytes as u64 / real).clamp(1, ChunkSize::MAX.bytes() as u64)
        };
        rails.chain(self.real_block_bytes.map(|real| format!("--chunk-size={}", scaled(real)))).collect()
    }

    pub(crate) fn has_state(&self) -> bool {
        self.state_blocks() > 0
    }

    pub(crate) fn state_blocks(&self) -> u32 {
        self.state_blocks.unwrap_or(0)
    }

    /// Each host's rack, if they have any.
    pub(crate) fn rack_labels(&self) -> Vec<String> {
        let label = |host| Some(format!("rack-{}", host * self.racks? / self.hosts));
        (0..self.hosts).map_while(label).collect()
    }
}

/// A host's number.
pub(crate) type Host = usize;

/// A session's number: the trace's own while it is read, then its place in [`Trace::sessions`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, Deserialize)]
pub(crate) struct SessionIndex(pub(crate) usize);

/// What happens.
#[derive(Debug, Clone, PartialEq, Deserialize)]
#[serde(tag = "op", rename_all = "lowercase", deny_unknown_fields)]
pub(crate) enum Op {
    Turn(Turn),
    Free { session: SessionIndex },
    Move { session: SessionIndex, to: Host },
    Fault(Fault),
    Request(Arc<Request>),
    Publish(Arc<Publish>),
    Load { model: String, version: String, hosts: Vec<Host>, parts: Option<usize> },
    Unload { model: String, version: String, hosts: Vec<Host> },
}

/// Saves a version of a model.
#[derive(Debug, Clone, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Publish {
    pub(crate) model: String,
    pub(crate) version: String,
    pub(crate) host: Host,
    pub(crate) shards: usize,
    pub(crate) shard_bytes: usize,
    /// In place of `host`. Each supplies an equal run of the shards.
    pub(crate) writers: Option<Vec<Host>>,
    /// The contents are those of this version, with the share `changed` of its 16-bit values changed.
    pub(crate) base: Option<String>,
    pub(crate) changed: Option<f64>,
}

/// Cuts a session, resolves it and appends to it.
#[derive(Debug, Clone, Copy, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Turn {
    pub(crate) session: SessionIndex,
    pub(crate) host: Place,
    pub(crate) append: u32,
    pub(crate) keep: Option<u32>,
    pub(crate) from: Option<Source>,
    /// The engine has so many of the first blocks in its own memory.
    #[serde(default)]
    pub(crate) held: u32,
}

/// Resolves the longest stored prefix of some keys, and stores the rest.
///
/// What the trace does not spell out is filled in when it is read.
#[derive(Debug, Clone, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Request {
    pub(crate) keys: Keys,
    /// As in a [`Turn`].
    #[serde(default)]
    pub(crate) held: u32,
    #[serde(rename = "host")]
    place: Place,
    /// Stands for the conversation, which only the router knows.
    route: Option<u64>,
    /// Where it goes. Keys have no home, so `"home"` is where the last request of its route went.
    #[serde(skip)]
    pub(crate) host: Host,
    /// Where the search for a healthy host starts.
    #[serde(skip)]
    pub(crate) spare: Host,
    #[serde(skip)]
    pub(crate) age: Age,
}

/// Where the router sends a turn.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(crate) enum Place {
    /// Wherever the layer now keeps the session.
    Home,
    #[serde(untagged)]
    Host(Host),
}

/// The blocks that a session starts with.
#[derive(Debug, Clone, Copy, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Source {
    pub(crate) session: SessionIndex,
    pub(crate) blocks: u32,
}

/// Something that goes wrong for a while.
#[derive(Debug, Clone, Copy, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Fault {
    pub(crate) kind: FaultKind,
    pub(crate) target: Target,
    #[serde(rename = "for", deserialize_with = "seconds")]
    pub(crate) lasts: Duration,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(crate) enum FaultKind {
    Kill,
    Wipe,
    Pause,
    Isolate,
    /// An orderly restart: the node is told to stop, and hands over first.
    Stop,
    /// The host is killed for good, and a new one takes its number.
    Replace,
    /// The same, but its node is told to stop, and the router knows at once.
    Retire,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Target {
    Host(Host),
    OwnerOf(SessionIndex),
    Metadata,
}

#[derive(Deserialize)]
struct Event {
    t: Option<f64>,
    #[serde(flatten)]
    op: Op,
}

impl Trace {
    /// Reads and checks a trace.
    pub fn read(input: impl BufRead) -> Result<Self, BenchError> {
        let mut reader: Option<Reader> = None;
        for (line, text) in (1..).zip(input.lines()) {
            let text = text.map_err(|error| BenchError::Trace { line, reason: error.to_string() })?;
            let outcome = match &mut reader {
                _ if text.trim().is_empty() => Ok(()),
                Some(reader) => reader.add(&text),
                None => Reader::new(&text).map(|new| reader = Some(new)),
            };
            outcome.map_err(|reason| BenchError::Trace { line, reason })?;
        }
        reader.map(|reader| reader.trace).ok_or(BenchError::Trace { line: 1, reason: "no header".into() })
    }

    /// When the last event starts.
    pub(crate) fn duration(&self) -> Duration {
        self.timed.last().map_or(Duration::ZERO, |(t, _)| *t)
    }
}

struct Reader {
    trace: Trace,
    indexes: HashMap<usize, SessionIndex>,
    published: Vec<Arc<Publish>>,
    /// Each session's length so far, or `None` while it does not exist.
    lengths: Vec<Option<u32>>,
    appearances: Appearances,
    /// Where each route's last request went.
    routes: HashMap<u64, Host>,
}

impl Reader {
    fn new(text: &str) -> Result<Self, String> {
        let header: Header = serde_json::from_str(text).map_err(|error| error.to_string())?;
        if header.trace != 1 {
            return Err(format!("format {} is not known", header.trace));
        }
        if header.hosts == 0 || [header.link_bytes_per_s, header.disk_bytes_per_s].contains(&Some(0)) {
            return Err("there must be a host, and no rate can be zero".into());
        }
        if header.racks.is_some_and(|racks| !(1..=header.hosts).contains(&racks)) {
            return Err("each rack must have a host".into());
        }
        BlockInfo::check_len(header.block_bytes).map_err(|error| error.to_string())?;
        Part::new(0, header.ranks()).map_err(|error| error.to_string())?;
        if !header.block_bytes.is_multiple_of(header.ranks() as usize) {
            return Err("each rank must have an equal share of a block's bytes".into());
        }
        let trace = Trace { header, setup: Vec::new(), timed: Vec::new(), sessions: Vec::new() };
        let (indexes, published, lengths, appearances, routes) = Default::default();
        Ok(Self { trace, indexes, published, lengths, appearances, routes })
    }

    fn add(&mut self, text: &str) -> Result<(), String> {
        let Event { t, mut op } = serde_json::from_str(text).map_err(|error| error.to_string())?;
        let t = t.map(Duration::try_from_secs_f64).transpose().map_err(|error| error.to_string())?;
        self.check(t, &mut op)?;
        match t {
            None if self.trace.timed.is_empty() => self.trace.setup.push(op),
            Some(t) if t >= self.trace.duration() => self.trace.timed.push((t, op)),
            _ => return Err("events must be in order of time, after all set-up".into()),
        }
        Ok(())
    }

    fn check(&mut self, t: Option<Duration>, op: &mut Op) -> Result<(), String> {
        match op {
            Op::Turn(turn) => self.check_turn(turn),
            Op::Free { session } => {
                self.index(session);
                self.lengths[session.0] = None;
                Ok(())
            }
            Op::Move { session, to } => {
                self.index(session);
                self.check_host(*to)
            }
            Op::Fault(Fault { target: Target::OwnerOf(session), .. }) => {
                self.index(session);
                Ok(())
            }
            Op::Fault(Fault {
                target: Target::Metadata,
                kind: FaultKind::Replace | FaultKind::Retire,
                ..
            }) => Err("only a host can be replaced or retired".into()),
            Op::Fault(Fault { target: Target::Metadata, .. }) => Ok(()),
            Op::Fault(Fault { target: Target::Host(host), .. }) => self.check_host(*host),
            Op::Request(request) => self.check_request(t, Arc::make_mut(request)),
            Op::Publish(publish) => self.check_publish(publish),
            Op::Load { model, version, hosts, parts } => self.check_load(model, version, hosts, *parts),
            Op::Unload { model, version, hosts } => self.check_load(model, version, hosts, None),
        }
    }

    fn check_publish(&mut self, publish: &Arc<Publish>) -> Result<(), String> {
        match (&publish.base, publish.changed) {
            (None, None) => {}
            (Some(base), Some(0.0..=1.0)) => {
                let base = self.published(&publish.model, base)?;
                if (base.shards, base.shard_bytes) != (publish.shards, publish.shard_bytes) {
                    return Err("a version must have the shape of its base".into());
                }
            }
            _ => return Err("`base` goes with `changed`, which is from 0 to 1".into()),
        }
        if publish.writers.as_ref().is_some_and(Vec::is_empty) {
            return Err("there must be a writer".into());
        }
        self.published.push(publish.clone());
        publish.writers.iter().flatten().chain([&publish.host]).try_for_each(|&host| self.check_host(host))
    }

    fn check_load(
        &self,
        model: &str,
        version: &str,
        hosts: &[Host],
        parts: Option<usize>,
    ) -> Result<(), String> {
        let shards = self.published(model, version)?.shards;
        if parts.is_some_and(|parts| !(1..=shards).contains(&parts)) {
            return Err("each part must have a shard".into());
        }
        hosts.iter().try_for_each(|&host| self.check_host(host))
    }

    fn published(&self, model: &str, version: &str) -> Result<&Arc<Publish>, String> {
        let found = self.published.iter().find(|it| it.model == model && it.version == version);
        found.ok_or_else(|| format!("no earlier event publishes {model}@{version}"))
    }

    fn check_turn(&mut self, turn: &mut Turn) -> Result<(), String> {
        self.index(&mut turn.session);
        let mut len = self.lengths[turn.session.0];
        if let Some(source) = &mut turn.from {
            self.index(&mut source.session);
            if len.is_some() {
                return Err("only a session's first turn can have `from`".into());
            }
            let available = self.lengths[source.session.0].ok_or("`from` names no live session")?;
            source.blocks = source.blocks.min(available);
            len = Some(source.blocks);
        }
        let kept = len.unwrap_or(0).min(turn.keep.unwrap_or(u32::MAX));
        self.lengths[turn.session.0] = Some(kept.checked_add(turn.append).ok_or("the session is too long")?);
        match turn.host {
            Place::Host(host) => self.check_host(host),
            Place::Home => Ok(()),
        }
    }

    fn check_request(&mut self, t: Option<Duration>, request: &mut Request) -> Result<(), String> {
        if self.trace.header.has_state() {
            return Err("a request has no session, so it cannot be played with `state_blocks`".into());
        }
        let spare = |route| (route % self.trace.header.hosts as u64) as Host;
        request.host = match (request.place, request.route) {
            (Place::Host(host), _) => host,
            (Place::Home, Some(route)) => self.routes.get(&route).copied().unwrap_or(spare(route)),
            (Place::Home, None) => return Err("a request needs a `route` to have a home".into()),
        };
        request.spare = request.route.map_or(request.host, spare);
        request.age = self.appearances.note(t, &request.keys);
        self.routes.extend(request.route.map(|route| (route, request.host)));
        self.check_host(request.host)
    }

    fn check_host(&self, host: Host) -> Result<(), String> {
        if host < self.trace.header.hosts { Ok(()) } else { Err(format!("there is no host {host}")) }
    }

    /// Replaces the trace's number for a session with its index.
    fn index(&mut self, session: &mut SessionIndex) {
        let number = session.0;
        *session = *self.indexes.entry(number).or_insert_with(|| {
            self.trace.sessions.push(number as u64);
            self.lengths.push(None);
            SessionIndex(self.lengths.len() - 1)
        });
    }
}

fn seconds<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Duration, D::Error> {
    Duration::try_from_secs_f64(f64::deserialize(deserializer)?).map_err(de::Error::custom)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read(events: &str) -> Result<Trace, BenchError> {
        let header = r#"{"trace":1,"name":"x","hosts":2,"block_bytes":64,"host_memory_bytes":4096}"#;
        Trace::read(format!("{header}\n{events}").as_bytes())
    }

    #[test]
    fn every_kind_of_event_is_understood() {
        let trace = read(
            r#"{"op":"turn","session":70,"host":1,"append":4}
            {"op":"publish","model":"m","version":"1","host":0,"shards":2,"shard_bytes":9}
            {"t":0,"op":"turn","session":5,"host":"home","append":1,"keep":1,"held":1,"from":{"session":70,"blocks":2}}
            {"t":0.5,"op":"fault","kind":"pause","target":{"owner_of":5},"for":1.5}
            {"t":1,"op":"fault","kind":"wipe","target":"metadata","for":2}
            {"t":1,"op":"fault","kind":"isolate","target":{"host":1},"for":2}
            {"t":1,"op":"move","session":5,"to":0}
            {"t":1,"op":"request","host":0,"keys":[1,2]}
            {"t":1,"op":"load","model":"m","version":"1","hosts":[1]}
            {"t":1,"op":"unload","model":"m","version":"1","hosts":[1]}
            {"t":2,"op":"free","session":70}"#,
        )
        .unwrap();

        assert_eq!((trace.setup.len(), trace.timed.len(), &trace.sessions[..]), (2, 9, &[70, 5][..]));
        let from = Some(Source { session: SessionIndex(0), blocks: 2 });
        let turn =
            Turn { session: SessionIndex(1), host: Place::Home, append: 1, keep: Some(1), from, held: 1 };
        assert_eq!(trace.timed[0], (Duration::ZERO, Op::Turn(turn)));
        let (target, lasts) = (Target::OwnerOf(SessionIndex(1)), Duration::from_millis(1500));
        assert_eq!(trace.timed[1].1, Op::Fault(Fault { kind: FaultKind::Pause, target, lasts }));
    }

    #[test]
    fn a_route_gives_a_request_its_home_and_its_spare_host() {
        let trace = read(
            r#"{"op":"request","host":0,"keys":[1]}
            {"op":"request","host":0,"route":7,"keys":[1]}
            {"op":"request","host":"home","route":7,"keys":[1]}
            {"op":"request","host":"home","route":9,"keys":[1]}"#,
        );

        let places = trace.unwrap().setup.into_iter().map(|op| match op {
            Op::Request(request) => (request.host, request.spare),
            other => panic!("{other:?}"),
        });
        assert!(places.eq([(0, 0), (0, 1), (0, 1), (1, 1)]));
    }

    #[test]
    fn a_field_that_is_not_known_is_refused_by_name() {
        let publish = r#"{"op":"publish","model":"m","version":"1","host":0,"shards":2,"shard_bytes":9}"#;
        for event in [
            r#"{"op":"turn","session":0,"host":0,"append":1,"odd":1}"#,
            r#"{"op":"turn","session":1,"host":0,"append":1,"from":{"session":0,"blocks":1,"odd":1}}"#,
            r#"{"op":"request","host":0,"keys":[1],"odd":1}"#,
            r#"{"op":"free","session":0,"odd":1}"#,
            r#"{"t":1,"op":"fault","kind":"kill","target":{"host":1},"for":2,"odd":1}"#,
            r#"{"op":"load","model":"m","version":"1","hosts":[1],"odd":1}"#,
            &publish.replace('}', r#","odd":1}"#),
        ] {
            let error = read(&format!("{publish}\n{event}")).unwrap_err().to_string();
            assert!(error.contains("line 3") && error.contains("unknown field `odd`"), "{event}: {error}");
        }
        let header = r#"{"trace":1,"name":"x","hosts":2,"block_bytes":64,"host_memory_bytes":1,"odd":1}"#;
        assert!(Trace::read(header.as_bytes()).unwrap_err().to_string().contains("unknown field `odd`"));
    }

    #[test]
    fn racks_have_consecutive_hosts() {
        let header = r#"{"trace":1,"name":"x","hosts":5,"block_bytes":64,"host_memory_bytes":1,"racks":2}"#;
        let racks = Trace::read(header.as_bytes()).unwrap().header.rack_labels();
        assert_eq!(racks, ["rack-0", "rack-0", "rack-0", "rack-1", "rack-1"]);
        assert!(read("").unwrap().header.rack_labels().is_empty());
    }

    #[test]
    fn a_bad_event_is_refused_with_its_line() {
        for bad in [
            r#"{"t":2,"op":"turn","session":0,"host":2,"append":1}"#,
            r#"{"t":0.5,"op":"free","session":0}"#,
            r#"{"op":"free","session":0}"#,
            r#"{"t":2,"op":"dance"}"#,
            r#"{"t":2,"op":"publish","model":"m","version":"1","host":0,"shards":1,"shard_bytes":9,"base":"0","changed":0.1}"#,
            r#"{"t":2,"op":"fault","kind":"retire","target":"metadata","for":1}"#,
            r#"{"t":2,"op":"turn","session":1,"host":0,"append":1,"from":{"session":9,"blocks":1}}"#,
        ] {
            let first = r#"{"t":1,"op":"turn","session":0,"host":0,"append":1}"#;
            let error = read(&format!("{first}\n{bad}")).unwrap_err();
            assert!(matches!(error, BenchError::Trace { line: 3, .. }), "{bad}: {error}");
        }
    }
}
