//! The nodes that wait for a version while it is being published, so that they can load it meanwhile.
//!
//! They sign up where the version's writers meet. A publisher shows them each placement group as soon as it has one copy.
//! All of this is hints: a waiting node also reads the catalog, and opens nothing but what that has as saved.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tensorkeel_core::weights::{ModelName, PlacementGroup, PlacementGroupId, Upload, VersionName};
use tensorkeel_core::{NodeId, Result};
use tensorkeel_protocol::saving::Meetings;
use tensorkeel_transport::{Channel, Links};
use tokio::task::{JoinHandle, spawn_local};
use tokio::time::{Instant, sleep};

use super::writers::meeting_place;
use crate::directory::Directory;
use crate::peer_calls::Calls;

/// How often a waiting node signs up again, and how long any of these calls may take.
pub(crate) const SIGN_UP_PERIOD: Duration = Meetings::PERIOD;
const MEMORY: Duration = SIGN_UP_PERIOD.saturating_mul(4);
/// Further nodes load their versions only once those are saved.
const MAX_SIGN_UPS: usize = 1 << 14;

type Name = (ModelName, VersionName);
/// With a node, signs that one up. Without, asks who has.
type SignUp = (Name, Option<NodeId>);

/// All ends of these calls.
pub(crate) struct Audience {
    me: NodeId,
    directory: Rc<Directory>,
    sign_ups: Rc<Calls<SignUp, BTreeSet<NodeId>>>,
    signed_up: RefCell<BTreeMap<(Name, NodeId), Instant>>,
    /// The answer says whether the node is loading every shard of the group.
    news: Rc<Calls<News, bool>>,
}

/// What a publisher tells a waiting node.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct News {
    pub(crate) upload: Upload,
    /// A group with its first holder. `None` says that the upload is saved.
    pub(crate) preview: Option<PlacementGroup>,
}

/// One publisher's previews, and who has been shown them.
#[derive(Default)]
pub(super) struct Previews {
    shown_to: RefCell<BTreeSet<NodeId>>,
    news: RefCell<BTreeMap<PlacementGroupId, News>>,
}

impl Audience {
    pub(super) fn start(links: Rc<Links>, directory: Rc<Directory>) -> Rc<Self> {
        let (sign_ups, news) =
            (Calls::new(links.clone(), Channel::Audience), Calls::new(links.clone(), Channel::Previews));
        let this = Rc::new(Self { me: links.id(), directory, sign_ups, signed_up: RefCell::default(), news });
        let asked = this.clone();
        this.sign_ups.serve(move |(name, node), _| std::future::ready(Ok(asked.answer(name, node))));
        this
    }

    /// Has `hear` answer the publishers.
    pub(crate) fn listen<F: Future<Output = Result<bool>> + 'static>(
        &self,
        hear: impl Fn(News) -> F + 'static,
    ) {
        self.news.serve(move |news, _| hear(news));
    }

    /// Has this node told of a version for a while.
    pub(crate) async fn sign_up(&self, model: &ModelName, version: &VersionName) {
        self.ask((model.clone(), version.clone()), Some(self.me)).await;
    }

    /// Tells whoever waits for `upload` that it is saved.
    pub(super) fn announce(self: &Rc<Self>, upload: Upload) {
        let this = self.clone();
        spawn_local(async move {
            let nodes = this.of(&upload).await;
            this.tell(nodes, News { upload, preview: None });
        });
    }

    async fn of(&self, upload: &Upload) -> BTreeSet<NodeId> {
        self.ask((upload.model.clone(), upload.version.clone()), None).await.unwrap_or_default()
    }

    async fn ask(&self, name: Name, node: Option<NodeId>) -> Option<BTreeSet<NodeId>> {
        let host = meeting_place(&self.directory, &name.0, &name.1)?;
        self.sign_ups.call(host, (name, node), Instant::now() + SIGN_UP_PERIOD).await?.ok()
    }

    fn answer(&self, name: Name, node: Option<NodeId>) -> BTreeSet<NodeId> {
        let (mut signed_up, now) = (self.signed_up.borrow_mut(), Instant::now());
        signed_up.retain(|_, until| now < *until);
        match node {
            None => return signed_up.keys().filter(|(it, _)| *it == name).map(|(_, node)| *node).collect(),
            Some(node) if signed_up.len() < MAX_SIGN_UPS => {
                signed_up.insert((name, node), now + MEMORY);
            }
            Some(_) => {}
        }
        BTreeSet::new()
    }

    /// Goes on by itself, and gives those that have answered `true`.
    fn tell(&self, nodes: BTreeSet<NodeId>, news: News) -> JoinHandle<Vec<NodeId>> {
        let (calls, deadline) = (self.news.clone(), Instant::now() + SIGN_UP_PERIOD);
        spawn_local(async move {
            let tell = async |node| {
                (calls.call(node, news.clone(), deadline).await == Some(Ok(true))).then_some(node)
            };
            join_all(nodes.into_iter().map(tell)).await.into_iter().flatten().collect()
        })
    }
}

impl Previews {
    /// Keeps asking who waits for `upload`, and shows each newcomer what there is so far.
    pub(super) async fn follow<T>(&self, audience: &Audience, upload: &Upload) -> T {
        loop {
            let waiting = audience.of(upload).await;
            let newcomers = &waiting - &self.shown_to.replace(waiting.clone());
            if !newcomers.is_empty() {
                self.news
                    .borrow()
                    .values()
                    .for_each(|news| drop(audience.tell(newcomers.clone(), news.clone())));
            }
            sleep(SIGN_UP_PERIOD / 5).await;
        }
    }

    /// Shows a group that `holder` has. The result gives the nodes that are loading all of it, and need not be awaited.
    pub(super) fn show(
        &self,
        audience: &Audience,
        upload: &Upload,
        placement_group: &PlacementGroup,
        holder: NodeId,
    ) -> JoinHandle<Vec<NodeId>> {
        let preview = PlacementGroup { holders: vec![holder], ..placement_group.clone() };
        let news = News { upload: upload.clone(), preview: Some(preview) };
        self.news.borrow_mut().insert(placement_group.id, news.clone());
        audience.tell(self.shown_to.borrow().clone(), news)
    }
}
