//! Explains an engine's request. Nothing records where that ran, so every member is asked.

use std::cmp::Reverse;

use tensorkeel_core::engine::{RequestId, RequestStories, RequestStory};
use tensorkeel_core::{Name, NodeKey};

use super::{Answer, EVENTS_OF_EACH_KIND, Inspector, Question};
use crate::history::{About, name_of};
use crate::waits::requests::{self, Story};

impl Inspector {
    pub(super) async fn requests(&self, id: Box<RequestId>, tenant: Option<Name>) -> RequestStories {
        let (members, mut all) = (self.members(), RequestStories::default());
        let answers = self.ask(&members, Question::Requests(id.clone(), tenant)).await;
        for (node, answer) in members.into_iter().zip(answers) {
            match answer {
                Some(Answer::Requests(theirs)) => all.requests.extend(theirs),
                _ => all.silent_nodes.push(name_of(node, self.admin.directory.machine().topology())),
            }
            all.narrow(&id);
        }
        all
    }

    pub(super) fn own_requests(&self, id: &RequestId, tenant: Option<&Name>) -> Vec<RequestStory> {
        let mut stories = requests::matching(id, tenant);
        stories.sort_by_cached_key(|it| (*it.id != *id.as_str(), Reverse(it.took_us())));
        let (directory, me) = (&self.admin.directory, self.admin.links.id());
        let tell = |story: &Story| {
            let about = About::Request(story.number);
            let events =
                directory.history().latest(EVENTS_OF_EACH_KIND, about, me, directory.machine().topology());
            RequestStory { events, ..story.tell(&self.name, |key| self.name_of_key(key)) }
        };
        stories.iter().take(RequestStories::MAX).map(|story| tell(story)).collect()
    }

    pub(super) fn name_of_key(&self, key: NodeKey) -> String {
        let directory = self.admin.directory.machine();
        directory.topology().member(key).map_or("a forgotten node".into(), |member| member.name.to_string())
    }
}
