//! Gathers the [`Evidence`] on saved versions. Holders watch each other, so nobody is left to report the loss of all.
//!
//! No verdict is ever recorded: a holder that was forgotten may come back with its disk, and the same contents may be
//! published again. Any node may have a copy that no record lists, after a restore or a handover without etcd, or as
//! another version's file. So all must deny it, and one that has such a file is told to repair the version.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use tensorkeel_catalog::{Census, Shipment};
use tensorkeel_core::weights::{ModelName, PlacementGroupId, Upload, UploadId};
use tensorkeel_core::{NodeId, Result};
use tensorkeel_protocol::saving::{Evidence, Presence, Question, Verdict};
use tokio::time::{sleep, timeout};

use super::models::failed;
use super::{CONCURRENT_QUESTIONS, Saves, blocking, wire};

const ANSWER_TIMEOUT: Duration = Duration::from_secs(1);
/// Added to that for each file, which may not be in the kernel's caches.
const TIME_PER_FILE: Duration = Duration::from_micros(200);
/// How long after a process has ended the catalog is searched for versions that it has left without a holder.
const RESCUE_DELAY: Duration = Duration::from_secs(5);

/// When the members that a record does not list are asked too.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Search {
    /// Once all listed holders have denied a file.
    BeforeLoss,
    /// Also if they are silent.
    InDoubt,
}

/// One look at the disks.
struct Inquiry<'a> {
    saves: &'a Saves,
    /// For each version.
    evidence: Vec<Evidence>,
    /// Each is waited for only once.
    silent: BTreeSet<NodeId>,
}

/// For each node, the questions and the numbers of their versions.
type Questions = BTreeMap<NodeId, Vec<(usize, Arc<Question>)>>;

impl Saves {
    /// How each saved version stands, or those of one `model`.
    pub(crate) async fn verdicts(&self, model: Option<&ModelName>) -> Result<Vec<(Upload, Verdict)>> {
        let (mut shipments, census) = self.models.catalog.saved_shipments(None).await.map_err(failed)?;
        shipments.retain(|it| model.is_none_or(|model| it.upload.model == *model));
        let uploads = Vec::from_iter(shipments.iter().map(|it| it.upload.clone()));
        let evidence = self.inquire(shipments, &census, Search::BeforeLoss).await?;
        Ok(blocking(move || uploads.into_iter().zip(evidence.iter().map(Evidence::verdict)).collect()).await)
    }

    /// The versions that are lost.
    pub(crate) async fn lost(&self) -> Result<Vec<Upload>> {
        let verdicts = self.verdicts(None).await?.into_iter();
        Ok(verdicts.filter_map(|(upload, verdict)| (verdict == Verdict::Lost).then_some(upload)).collect())
    }

    /// Who has what of `upload`, if it is saved.
    pub(crate) async fn evidence_on(&self, upload: UploadId, search: Search) -> Result<Option<Evidence>> {
        let (shipments, census) = self.models.catalog.saved_shipments(Some(upload)).await.map_err(failed)?;
        Ok(self.inquire(shipments, &census, search).await?.pop())
    }

    /// Looks for the files of versions whose holders have all ended, whenever a process has and this node `is_in_charge`.
    ///
    /// If it `is_back` from a restart, its own last life is such a process.
    pub(crate) async fn rescue_versions(self: Rc<Self>, is_back: bool, is_in_charge: impl Fn() -> bool) {
        let processes = || BTreeSet::from_iter((self.members)().into_iter().map(|member| member.id));
        let (mut changes, mut known, mut is_due) = (self.member_changes.subscribe(), processes(), is_back);
        while is_due || changes.changed().await.is_ok() {
            let before = std::mem::replace(&mut known, processes());
            sleep(RESCUE_DELAY).await;
            is_due = (is_due || !before.is_subset(&known)) && is_in_charge() && self.rescue().await.is_err();
        }
    }

    async fn rescue(&self) -> Result<()> {
        let (mut shipments, census) = self.models.catalog.saved_shipments(None).await.map_err(failed)?;
        let running = BTreeSet::from_iter(census.members.iter().map(|member| member.id));
        let is_deserted = |holders: &[NodeId]| !holders.iter().any(|holder| running.contains(holder));
        shipments.retain(|it| it.placement_groups.iter().any(|it| is_deserted(&it.holders)));
        self.inquire(shipments, &census, Search::InDoubt).await.map(drop)
    }

    async fn inquire(
        &self,
        shipments: Vec<Shipment>,
        census: &Census,
        search: Search,
    ) -> Result<Vec<Evidence>> {
        let shipments = Arc::<[Shipment]>::from(shipments);
        let mut inquiry = Inquiry { saves: self, evidence: Vec::new(), silent: BTreeSet::new() };
        inquiry.ask_holders(shipments.clone(), census).await;
        inquiry.ask_everybody(census, search).await;
        inquiry.call_rescuers().await;
        for (shipment, evidence) in shipments.iter().zip(&mut inquiry.evidence) {
            // Its copies may have moved past the questions.
            if evidence.verdict() == Verdict::Lost
                && self.models.shipment(shipment.upload.id).await?.as_ref() != Some(shipment)
            {
                shipment.placement_groups.iter().for_each(|it| evidence.doubt(it.id));
            }
        }
        Ok(inquiry.evidence)
    }
}

impl Inquiry<'_> {
    /// Runs `work` off the control thread. Each delta lists its whole chain, so it may take longer than a lease.
    async fn with_evidence<T: Send + 'static>(
        &mut self,
        work: impl FnOnce(&mut Vec<Evidence>) -> T + Send + 'static,
    ) -> T {
        let mut evidence = std::mem::take(&mut self.evidence);
        let (outcome, evidence) = blocking(move || (work(&mut evidence), evidence)).await;
        self.evidence = evidence;
        outcome
    }

    async fn ask_holders(&mut self, shipments: Arc<[Shipment]>, census: &Census) {
        let members = BTreeMap::from_iter(census.members.iter().map(|member| (member.id.key, member.id)));
        let prepare = move |evidence: &mut Vec<Evidence>| {
            let mut questions = Questions::new();
            for (version, shipment) in shipments.iter().enumerate() {
                evidence.push(Evidence::new(shipment.upload.manifest, &shipment.placement_groups));
                for placement_group in &shipment.placement_groups {
                    let question = Arc::new(evidence[version].question(placement_group.id));
                    for node in placement_group.holders.iter().filter_map(|holder| members.get(&holder.key)) {
                        questions.entry(*node).or_default().push((version, question.clone()));
                    }
                }
            }
            questions
        };
        let questions = self.with_evidence(prepare).await;
        self.ask(questions, &BTreeSet::new()).await;
    }

    async fn ask_everybody(&mut self, census: &Census, search: Search) {
        let is_anybody_absent = !census.absent.is_empty();
        let prepare = move |evidence: &mut Vec<Evidence>| {
            let mut open = Vec::new();
            for (version, evidence) in evidence.iter_mut().enumerate().filter(|(_, it)| !it.is_sound()) {
                let mut unproven = evidence.unproven();
                unproven.retain(|(_, worst)| search == Search::InDoubt || *worst != Presence::Unknown);
                for (id, _) in unproven {
                    open.push((version, Arc::new(evidence.question(id))));
                    if is_anybody_absent {
                        evidence.doubt(id);
                    }
                }
            }
            open
        };
        let open = self.with_evidence(prepare).await;
        if open.is_empty() {
            return;
        }
        // A transient node has weights only in its memory, so its silence casts no doubt.
        let transient = BTreeSet::from_iter(census.members.iter().filter(|it| it.transient).map(|it| it.id));
        self.ask(census.members.iter().map(|it| (it.id, open.clone())).collect(), &transient).await;
    }

    /// It waits for no further answer once every version is sound.
    async fn ask(&mut self, questions: Questions, excused: &BTreeSet<NodeId>) {
        let (saves, silent, mut unanswered) = (self.saves, self.silent.clone(), BTreeSet::new());
        let ask = async |(node, asked): (NodeId, Vec<(usize, Arc<Question>)>)| {
            if silent.contains(&node) {
                return (node, asked, None);
            }
            let questions = Vec::from_iter(asked.iter().map(|(_, it)| Question::clone(it)));
            let files: usize = questions.iter().map(|it| it.files.len()).sum();
            let patience = ANSWER_TIMEOUT + TIME_PER_FILE * files as u32;
            (node, asked, timeout(patience, saves.holdings_of(node, questions)).await.ok().flatten())
        };
        let mut answers = stream::iter(questions).map(ask).buffer_unordered(CONCURRENT_QUESTIONS);
        while !self.evidence.iter().all(Evidence::is_sound)
            && let Some((node, asked, holdings)) = answers.next().await
        {
            if holdings.is_none() && !excused.contains(&node) {
                self.silent.insert(node);
                unanswered.extend(asked.iter().map(|(version, it)| (*version, it.placement_group)));
            }
            self.with_evidence(move |evidence| {
                for ((version, question), holding) in asked.iter().zip(holdings.iter().flatten()) {
                    evidence[*version].hear(question.placement_group, node, holding);
                }
            })
            .await;
        }
        self.with_evidence(|all| unanswered.into_iter().for_each(|(version, id)| all[version].doubt(id)))
            .await;
    }

    async fn call_rescuers(&mut self) {
        let mut tasks = BTreeMap::<NodeId, Vec<PlacementGroupId>>::new();
        let rescuers = self.with_evidence(|all| {
            Vec::from_iter(all.iter().filter(|it| !it.is_sound()).flat_map(Evidence::rescuers))
        });
        for (id, node) in rescuers.await {
            tasks.entry(node).or_default().push(id);
        }
        for (node, ids) in tasks {
            let here = self.saves.replica_writer.clone();
            match node == here.me {
                true => ids.into_iter().for_each(|id| here.disk.take_on(id)),
                // The next inquiry repeats what is lost.
                false => drop(tokio::task::spawn_blocking(move || wire::take_on(&here.streams, node, ids))),
            }
        }
    }
}
