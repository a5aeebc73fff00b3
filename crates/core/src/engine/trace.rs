//! Which of an engine's requests a call is a part of, and what a node remembers of that request.

use std::fmt;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::Cause;
use crate::inspect::Event;
use crate::{Error, Name, Namespace};

/// Labels a call. Nothing in the cluster acts on it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trace {
    /// The engine's name for the request.
    pub id: RequestId,
    /// The span under which the request's calls are exported.
    pub parent: Option<ParentSpan>,
}

/// Any text, of which the last [`Self::MAX_BYTES`] are kept. It is inline, since each call's deadline carries a copy.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct RequestId {
    len: u8,
    bytes: [u8; Self::MAX_BYTES],
}

/// A span of a sampled trace, as in W3C's Trace Context.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ParentSpan {
    trace: [u8; 16],
    span: [u8; 8],
}

/// The requests that nodes remember.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct RequestStories {
    /// The slowest first.
    pub requests: Vec<RequestStory>,
    /// They may remember more.
    pub silent_nodes: Vec<String>,
}

/// What one node has done for one request in one namespace. It has no key, token or payload.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct RequestStory {
    /// The engine's name for it.
    pub id: RequestId,
    /// Its engine's node.
    pub node: Name,
    /// With its tenant.
    pub namespace: Namespace,
    /// The session that it has named, if any.
    pub session: Option<Name>,
    /// In hexadecimal, if it is sampled.
    pub trace_id: Option<String>,
    /// When its first call came, in milliseconds since 1970.
    pub unix_ms: u64,
    /// Its calls by their kind, in the order in which each kind first began.
    pub steps: Vec<RequestStep>,
    /// Calls that have not ended, and so are in no step yet.
    pub open_calls: u32,
    /// The first block at which its prompt differs from its session, if there is one.
    pub diverged_at: Option<u32>,
    /// How many of the blocks that were found the engine has taken, as far as it has released them.
    pub loaded_blocks: u32,
    /// How many of those that were found it has not released.
    pub held_blocks: u32,
    /// The moves and misses that its calls have caused or met.
    pub events: Vec<Event>,
}

/// All of a request's calls of one kind.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct RequestStep {
    /// The kind, as in the metrics.
    pub call: String,
    /// How many there were.
    pub calls: u32,
    /// For how long any was under way.
    pub took_us: u64,
    /// What came of them.
    pub outcome: Outcome,
    /// For what, on which node, and for how many microseconds.
    pub waits: Vec<(Cause, Option<String>, u64)>,
}

/// What came of one call, or of several.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Outcome {
    /// Blocks, for each [`Origin`](crate::inspect::Origin).
    pub found: [u32; 3],
    /// How many blocks followed that were not given, and why the first of them was not.
    pub missed: Option<(u32, Miss)>,
    /// The last failure.
    pub error: Option<Error>,
}

/// Why a block was not given.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Miss {
    /// Nothing lists its key.
    Unknown,
    /// It is listed, and no holder gave it.
    Lost,
    /// It was not waited for, and may still exist.
    Shed,
}

impl Trace {
    /// An engine's clients choose the `traceparent`, so one that is malformed counts as none, as its standard demands.
    pub fn new(id: &str, traceparent: Option<&str>) -> Self {
        Self { id: RequestId::new(id), parent: traceparent.and_then(ParentSpan::parse) }
    }
}

impl RequestId {
    /// Proxies put addresses in front of an id, so it is the end that tells two apart.
    pub const MAX_BYTES: usize = 103;

    /// Keeps the end of `text`.
    pub fn new(text: &str) -> Self {
        let end = &text[text.ceil_char_boundary(text.len().saturating_sub(Self::MAX_BYTES))..];
        let mut bytes = [0; Self::MAX_BYTES];
        bytes[..end.len()].copy_from_slice(end.as_bytes());
        Self { len: end.len() as u8, bytes }
    }

    /// The text.
    pub fn as_str(&self) -> &str {
        str::from_utf8(&self.bytes[..self.len.into()]).expect("it was cut between characters")
    }
}

impl ParentSpan {
    fn parse(header: &str) -> Option<Self> {
        let mut fields = header.trim().split('-');
        let mut field = |digits| {
            let is_hex = |it: &&str| it.len() == digits && it.bytes().all(|byte| byte.is_ascii_hexdigit());
            u128::from_str_radix(fields.next().filter(is_hex)?, 16).ok()
        };
        let (version, trace, span, flags) = (field(2)?, field(32)?, field(16)?, field(2)?);
        let is_valid = version != 0xff && trace != 0 && span != 0 && (version > 0 || fields.next().is_none());
        (is_valid && flags & 1 == 1)
            .then(|| Self { trace: trace.to_be_bytes(), span: (span as u64).to_be_bytes() })
    }

    /// In hexadecimal.
    pub fn trace_id(&self) -> String {
        format!("{:032x}", u128::from_be_bytes(self.trace))
    }

    /// In hexadecimal.
    pub fn span_id(&self) -> String {
        format!("{:016x}", u64::from_be_bytes(self.span))
    }
}

impl RequestStories {
    /// The most that one answer has.
    pub const MAX: usize = 20;

    /// Keeps the slowest, and only those with exactly this `id` if there are any.
    pub fn narrow(&mut self, id: &RequestId) {
        if self.requests.iter().any(|it| it.id == *id) {
            self.requests.retain(|it| it.id == *id);
        }
        self.requests.sort_by_key(|it| std::cmp::Reverse(it.took_us()));
        self.requests.truncate(Self::MAX);
    }
}

impl RequestStory {
    /// The sum of its steps.
    pub fn took_us(&self) -> u64 {
        self.steps.iter().map(|step| step.took_us).sum()
    }
}

impl Outcome {
    /// Counts a `later` one too.
    pub fn add(&mut self, later: &Self) {
        self.found.iter_mut().zip(later.found).for_each(|(sum, more)| *sum = sum.saturating_add(more));
        // A count cannot tell that a block is lost or shed.
        let denial = [self.missed, later.missed].into_iter().flatten().find(|(_, why)| *why != Miss::Unknown);
        self.missed = denial.or(self.missed).or(later.missed);
        self.error = later.error.clone().or(self.error.take());
    }
}

impl Miss {
    /// Its name, as in JSON.
    pub fn name(self) -> &'static str {
        serde_variant::to_variant_name(&self).expect("it is an enum")
    }
}

impl fmt::Debug for RequestId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.as_str().fmt(f)
    }
}

impl Serialize for RequestId {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.as_str().serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for RequestId {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Ok(Self::new(&String::deserialize(deserializer)?))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TRACE: &str = "0af7651916cd43dd8448eb211c80319c";

    #[test]
    fn only_a_valid_and_sampled_traceparent_is_a_parent() {
        let parent = |header: &str| Trace::new("r", Some(&header.replace('T', TRACE))).parent;

        let valid = parent("00-T-00ad6b7169203331-01").unwrap();
        assert_eq!((&*valid.trace_id(), &*valid.span_id()), (TRACE, "00ad6b7169203331"));
        assert_eq!(parent("01-T-00ad6b7169203331-03-more"), Some(valid));
        for header in [
            "00-T-00ad6b7169203331-00",
            "00-T-0000000000000000-01",
            "00-T-+0ad6b7169203331-01",
            "00-T-00ad6b7169203331-01-more",
            "ff-T-00ad6b7169203331-01",
            "00-T",
            "",
        ] {
            assert_eq!(parent(header), None, "{header}");
        }
    }

    #[test]
    fn a_long_id_keeps_its_end_in_whole_characters() {
        let id = RequestId::new(&format!("{}-7", "é".repeat(100)));

        assert_eq!(id.as_str(), format!("{}-7", "é".repeat(50)));
    }
}
