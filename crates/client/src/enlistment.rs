//! Tells the node for how long this process has a rank, so that it can tell one engine from two of one name.

use tensorkeel_core::Namespace;
use tensorkeel_core::engine::JointRequest;

use crate::Client;

/// It lasts as long as a rank's cache, or any session, turn or stream of that.
pub(crate) struct Enlistment {
    client: Client,
    namespace: Namespace,
}

impl Enlistment {
    /// That of the client's part, unless the node has no use for it.
    pub(crate) fn new(client: &Client, namespace: &Namespace) -> Option<Self> {
        let (part, namespace) = (client.part, namespace.clone());
        (part.ranks() > 1 && !part.is_named() || part.process().is_some()).then(|| {
            client.tell(JointRequest::Enlist(namespace.clone()).by(part));
            Self { client: client.with_enlistment(None), namespace }
        })
    }
}

impl Drop for Enlistment {
    fn drop(&mut self) {
        if self.client.part.process().is_some() {
            self.client.tell(JointRequest::Resign(self.namespace.clone()).by(self.client.part));
        }
    }
}
