//! Requests that only look. Any node takes them, and asks its peers.

use serde::{Deserialize, Serialize};

use super::{RequestId, RequestStories};
use crate::SessionId;
use crate::inspect::{Description, Event, Overview, SessionStory};

/// What an operator can ask to see.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum InspectRequest {
    /// The whole cluster.
    Overview,
    /// One session.
    Session(SessionId),
    /// Tells this node what a namespace stands for.
    Describe(crate::Namespace, Description),
    /// What engines have lately told any node of their namespaces.
    Descriptions,
    /// The requests whose ids contain this text, of one tenant or of all. Only for administrators.
    Requests(Box<RequestId>, Option<crate::Name>),
    /// What any node remembers of this session, also of an earlier one of its name.
    Events(SessionId),
}

/// The answer to an [`InspectRequest`].
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum InspectResponse {
    /// The whole cluster.
    Overview(Overview),
    /// One session.
    Session(SessionStory),
    /// The description is noted.
    Noted,
    /// Each with its namespace, which has no tenant.
    Descriptions(std::collections::BTreeMap<String, Description>),
    /// The slowest of the requests.
    Requests(RequestStories),
    /// The newest first.
    Events(Vec<Event>),
}
