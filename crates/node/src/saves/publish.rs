//! The publisher's node: it drives one upload from intent to commit.
//!
//! It works in rounds. Each reads the upload's placement groups afresh, and saves whatever is missing or no longer has two
//! copies that count. So a first attempt, a resumed one, a repeat of a finished one and two at once are all the
//! same code, and a holder that fails or restarts along the way costs one more round.
//!
//! Several writers first agree on the manifest. The first begins the upload, each saves its share, and any may commit it.
//! None succeeds before the holders of every share have shown their files, even if the record says that it is saved.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use futures::future::OptionFuture;
use futures::{StreamExt, TryStreamExt, stream};
use tensorkeel_catalog::{Matter, Shipment};
use tensorkeel_core::weights::publish::{MAX_WRITERS, Offer, OfferedPatch};
use tensorkeel_core::weights::{
    Blob, Delta, Manifest, Model, ModelName, PlacementGroup, PlacementGroupId, Upload, UploadId, UploadState,
    VersionName,
};
use tensorkeel_core::{Error, Member, NodeId, Protocols, Result};
use tensorkeel_protocol::saving::{
    CONCURRENT_PLACEMENT_GROUPS, Edit, Forms, Hosts, Part, Planned, Question, Safeguard, Share,
    plan_placement_groups,
};
use tokio::net::UnixStream;
use tokio::sync::{Mutex, OwnedSemaphorePermit, Semaphore};
use tokio::task::spawn_local;
use tracing::{debug, info, warn};

use super::audience::Previews;
use super::feed::Feed;
use super::models::failed;
use super::order::{Asker, Refusal};
use super::{CONCURRENT_QUESTIONS, Saves, blocking};
use crate::engines::Listener;

/// Further publishers wait to be accepted.
const MAX_PUBLISHERS: usize = 16;
/// Besides one for each member, since any number of them may have died.
const MAX_ROUNDS: usize = 64;
/// The wait after a round that went wrong, in which this node's list of members can catch up.
const SETBACK_PAUSE: Duration = Duration::from_millis(100);
/// All the writers of a version that wait for the last one read its records once in this time.
const WAITING_PAUSE: Duration = Duration::from_millis(10);
/// Another node may have a shorter `abandon_after` than this one.
const LONGEST_HEARTBEAT: Duration = Duration::from_secs(30);

/// Bounds the publishers that are at work, and the writers that may be waiting for others.
#[derive(Clone)]
struct Seats {
    working: Arc<Semaphore>,
    writers: Arc<Semaphore>,
}

pub(super) async fn accept(saves: Rc<Saves>, listener: Listener) {
    let [working, writers] = [MAX_PUBLISHERS, MAX_WRITERS as usize].map(|it| Arc::new(Semaphore::new(it)));
    let seats = Seats { working, writers };
    while let Ok(seat) = seats.working.clone().acquire_owned().await {
        let Ok((socket, caller)) = listener.accept().await else {
            tokio::time::sleep(SETBACK_PAUSE).await;
            continue;
        };
        if let Err(error) = caller {
            debug!(%error, "refused a publisher");
            continue;
        }
        let (saves, seats) = (saves.clone(), seats.clone());
        spawn_local(async move {
            if let Err(error) = serve(&saves, socket, &seats, seat).await {
                info!(%error, "lost a publisher");
            }
        });
    }
}

async fn serve(
    saves: &Saves,
    socket: UnixStream,
    seats: &Seats,
    seat: OwnedSemaphorePermit,
) -> io::Result<()> {
    let socket = socket.into_std()?;
    let (feed, offer) = blocking(|| Feed::accept(socket)).await?;
    let (model, version) = (offer.model.clone(), offer.version.clone());
    let outcome = publish(saves, feed.clone(), offer, seats, seat).await;
    match &outcome {
        Ok(upload) => info!(%model, %version, upload.bytes, "saved a version"),
        Err(error) => warn!(%model, %version, %error, "a publish failed"),
    }
    blocking(move || feed.finish(outcome)).await
}

async fn publish(
    saves: &Saves,
    feed: Feed,
    offer: Offer,
    seats: &Seats,
    seat: OwnedSemaphorePermit,
) -> Result<Upload> {
    let Offer { protocol, model, version, manifest, writer, patches, .. } = offer;
    if !Protocols::OURS.contains(protocol) {
        return Err(Error::Invalid(format!("the node speaks {}, not {}", Protocols::OURS, protocol.0)));
    }
    let (is_empty, manifest) = (manifest.is_empty(), blocking(move || Manifest::decode(&manifest)).await);
    let Some(writer) = writer else {
        let share = Share { manifest: manifest?.into(), others: BTreeSet::new() };
        return Publish::begin(saves, feed, &model, &version, share, (0, 1), patches)
            .await?
            .finish(None)
            .await;
    };
    // Otherwise the writers that wait would keep out those for which they wait.
    drop(seat);
    let _seat = seats
        .writers
        .try_acquire()
        .map_err(|_| Error::Full(format!("this node has {MAX_WRITERS} writers already")))?;
    let (place, shards) =
        ((writer.index, writer.count), if is_empty { Vec::new() } else { manifest?.shards().to_vec() });
    writer.check()?;
    let part = Part { model, version, writer, shards, done_bytes: 0 };
    let (share, _agreement) = saves.writers.meet(saves, &part, feed.clone()).await?;
    let begin = Publish::begin(saves, feed.clone(), &part.model, &part.version, share, place, patches);
    tokio::select! {
        outcome = async { begin.await?.finish(Some(&seats.working)).await } => outcome,
        never = saves.writers.stay(&part, feed) => never,
    }
}

struct Publish<'a> {
    saves: &'a Saves,
    feed: Feed,
    upload: Upload,
    share: Share,
    /// Which writer this is, and of how many.
    place: (u32, u32),
    /// The placement groups of the model's other versions.
    earlier: Vec<PlacementGroup>,
    patches: Vec<OfferedPatch>,
    /// All that the publisher can be asked for.
    supplies: BTreeSet<Blob>,
    /// Placement groups for which this publish has had receipts.
    verified: RefCell<BTreeSet<PlacementGroupId>>,
    /// Those of which a holder has not shown every file when it was last asked.
    unproven: RefCell<BTreeSet<PlacementGroupId>>,
    /// Those that lack other writers' shards, each with its stamp and the process that has taken this writer's.
    contributed: RefCell<BTreeMap<PlacementGroupId, (u64, NodeId)>>,
    /// Processes that have answered, although others in their racks have failed.
    heard: RefCell<BTreeSet<NodeId>>,
    /// Processes that have failed this publish, and are not asked again.
    refusals: RefCell<BTreeMap<NodeId, (Member, Refusal)>>,
    /// Processes that have had no room for some placement group.
    no_room: RefCell<BTreeMap<NodeId, (Member, Refusal)>>,
    /// Held for a placement group's first copy, so that no holder waits for the publisher while it serves another.
    first_copy: Mutex<()>,
    previews: Previews,
}

impl<'a> Publish<'a> {
    async fn begin(
        saves: &'a Saves,
        feed: Feed,
        name: &ModelName,
        version: &VersionName,
        share: Share,
        place: (u32, u32),
        patches: Vec<OfferedPatch>,
    ) -> Result<Self> {
        let keeper = feed.clone();
        let (blob, share) =
            blocking(move || (keeper.keep_manifest(|| share.manifest.encode().into()), share)).await;
        let hosts = saves.hosts(&BTreeSet::new());
        let copies = hosts.copies();
        feed.expect_copies(copies);
        if hosts.choose([], 0).is_none() {
            return Err(Error::Unavailable(format!(
                "saving weights takes {copies} hosts, and the cluster has fewer"
            )));
        }

        ensure_name_is_known(saves, name, version).await?;
        let intent = || {
            // The record was read before this look, and is written only if it is unchanged. So however long this node
            // is paused, a delete that follows the publisher's leaving is never followed by its upload.
            if feed.has_left() {
                return Err(publisher_left());
            }
            // Each try has an id of its own, since one whose outcome is unknown may have a tombstone by now.
            Ok(Edit::Begin(Upload {
                id: UploadId(rand::random()),
                model: name.clone(),
                version: version.clone(),
                manifest: blob,
                shards: share.manifest.shards().len() as u32,
                bytes: share.manifest.bytes(),
                state: UploadState::Open,
            }))
        };
        // To begin is to abandon other contents. If each writer did, two attempts could end each other.
        let mut model = match place.0 {
            0 => saves.models.edit(name, intent, &[]).await.map_err(invisible)?.unwrap_or_default(),
            _ => saves.models.await_edit(name, intent).await?,
        };
        let upload = model.versions.remove(version).filter(|upload| upload.manifest == blob);
        let upload = upload.ok_or_else(|| Error::Unavailable("etcd did not record the intent".into()))?;
        let earlier = placement_groups_of(saves, &model).await?;
        let (verified, unproven, contributed, heard, refusals, no_room, first_copy, previews) =
            Default::default();
        let own =
            share.manifest.shards().iter().map(|shard| shard.blob).filter(|it| !share.others.contains(it));
        let supplies = own.chain(patches.iter().map(|it| it.patch)).chain([blob]).collect();
        Ok(Self {
            saves,
            feed,
            upload,
            share,
            place,
            earlier,
            patches,
            supplies,
            verified,
            unproven,
            contributed,
            heard,
            refusals,
            no_room,
            first_copy,
            previews,
        })
    }

    /// A publisher that has no seat takes one of `seats` while it saves.
    async fn finish(self, seats: Option<&Semaphore>) -> Result<Upload> {
        let audience = self.saves.audience();
        tokio::select! {
            saved = self.save_all(seats) => saved.inspect(|upload| audience.announce(upload.clone())),
            never = self.previews.follow(audience, &self.upload) => never,
            never = self.keep_alive() => never,
        }
    }

    /// Keeps the upload from seeming abandoned. One shard may take longer than `abandon_after`.
    async fn keep_alive(&self) -> ! {
        loop {
            tokio::time::sleep(LONGEST_HEARTBEAT.min(self.saves.abandon_after / 4)).await;
            if self.upload.state == UploadState::Open && !self.feed.has_left() {
                drop(self.saves.models.catalog.touch_upload(&self.upload).await);
            }
        }
    }

    async fn save_all(&self, seats: Option<&Semaphore>) -> Result<Upload> {
        let Upload { id, model, version, .. } = &self.upload;
        let (mut rounds, max_rounds) = (0, MAX_ROUNDS + (self.saves.members)().len());
        while rounds < max_rounds {
            let shipment = self.saves.models.shipment(*id).await?;
            let Some(shipment) = shipment.filter(|it| it.upload.state != UploadState::Deleted) else {
                let what = format!("{model}@{version} was deleted or replaced while it was being published");
                return Err(Error::Conflict(what));
            };
            let (work, mut smooth) = (self.outstanding(&shipment, &self.hosts()), true);
            // A host that has failed this writer may well hold another's part.
            let hosts = self.saves.hosts(&BTreeSet::new());
            // The publisher is not asked to confirm in vain twice, since that would renew its timeout.
            let is_in_doubt = !self.unproven.borrow().is_empty();
            if work.is_empty()
                && (self.awaits_others(&shipment, &hosts)
                    || is_in_doubt && !self.prove(&shipment, &hosts).await)
            {
                self.feed.clone().waiting().map_err(|_| publisher_left())?;
                tokio::time::sleep(WAITING_PAUSE * self.place.1 + SETBACK_PAUSE * u32::from(is_in_doubt))
                    .await;
                continue;
            }
            rounds += 1;
            let _seat = OptionFuture::from(seats.map(Semaphore::acquire)).await;
            if work.is_empty() {
                match self.commit(&shipment, &hosts).await? {
                    Some(upload) => return Ok(upload),
                    None => smooth = false,
                }
            }

            let saving = stream::iter(work).map(|planned| self.save(&shipment.upload, planned));
            let mut outcomes = saving.buffer_unordered(CONCURRENT_PLACEMENT_GROUPS);
            while let Some(saved) = outcomes.try_next().await? {
                smooth &= saved;
            }
            if !smooth {
                tokio::time::sleep(SETBACK_PAUSE).await;
            }
        }
        Err(self.too_few_hosts())
    }

    /// Whether other writers have yet to make two copies of something.
    fn awaits_others(&self, Shipment { placement_groups, .. }: &Shipment, hosts: &Hosts) -> bool {
        let sound = placement_groups.iter().filter(|it| hosts.counted(it).len() == hosts.copies());
        let (all_are_sound, blobs) =
            (sound.clone().count() == placement_groups.len(), sound.flat_map(PlacementGroup::shards));
        !(all_are_sound && self.share.others.is_subset(&blobs.collect()))
    }

    /// Its own placement groups that are missing, that this publish has not yet verified, or that have lost a copy.
    fn outstanding(
        &self,
        Shipment { upload, placement_groups, .. }: &Shipment,
        hosts: &Hosts,
    ) -> Vec<Planned> {
        let (me, verified) = (self.saves.replica_writer.me.key, self.verified.borrow());
        let is_short = |it: &PlacementGroup| hosts.counted(it).len() < hosts.copies();
        let doubtful = |it: &&PlacementGroup| !verified.contains(&it.id) || is_short(it);
        let has = |blob| !self.share.others.contains(&blob);
        // An earlier attempt may have divided the shards otherwise. One writer verifies such a group, and all mend it.
        let is_own = |it: &&PlacementGroup| {
            it.shards().next().is_none_or(has)
                || (is_short(it) || self.unproven.borrow().contains(&it.id)) && it.shards().any(has)
        };
        let has_more_to_give = |it: &&PlacementGroup| {
            self.contributed.borrow().get(&it.id).is_none_or(|&(stamp, taker)| {
                stamp != it.stamp
                    || hosts.passes_over(taker.key)
                    || self.saves.processes([taker.key]) != [taker]
            })
        };
        let indexes = (self.place.0..).step_by(self.place.1 as usize);
        let again =
            placement_groups.iter().filter(is_own).filter(doubtful).filter(has_more_to_give).map(|it| {
                let mut preferred = hosts.preferred(it, me);
                // All its writers must choose the same first holder, so none puts itself forward.
                preferred.pop_if(|_| !it.shards().all(has));
                Planned { placement_group: it.clone(), preferred, seed: upload.id.0 }
            });
        again
            .chain(plan_placement_groups(
                upload.id,
                &self.share,
                indexes,
                placement_groups,
                &Forms::new(&self.earlier, &self.patches, self.share.manifest.shards().len()),
                me,
            ))
            .collect()
    }

    /// Returns whether the placement group was saved. If not, the next round sees to it.
    async fn save(
        &self,
        upload: &Upload,
        Planned { placement_group, mut preferred, seed }: Planned,
    ) -> Result<bool> {
        // Patches are small, so nobody waits long while the publisher sends another group's.
        let mut turn =
            OptionFuture::from(placement_group.deltas.is_empty().then(|| self.first_copy.lock())).await;
        let (mut contents, mut loaders) = (placement_group.clone(), Vec::new());
        // One that has no room is passed over for this placement group alone. It keeps the others, and may take more.
        let (mut receipts, mut full) = (Vec::<NodeId>::new(), BTreeSet::new());
        let likely = preferred.clone();
        let holders = loop {
            let hosts = self.hosts().without(&full);
            let holders =
                hosts.choose(preferred.iter().copied(), seed).ok_or_else(|| self.too_few_hosts())?;
            if self.scout(hosts.overlooked(&holders)).await {
                continue;
            }
            let Some(holder) = holders.iter().find(|it| !receipts.contains(&it.id)) else { break holders };
            let sources = receipts.iter().map(|id| id.key).chain(likely.iter().copied());
            let mut order = self.saves.order(upload, &contents, sources);
            order.supplied = order.blobs.iter().copied().filter(|it| self.supplies.contains(it)).collect();
            order.are_arriving = loaders.contains(&holder.id);
            order.has_made_way = self.feed.has_made_way();
            // The other holders' files have the same hashes, so one proof is enough.
            if receipts.is_empty() && contents.stamp == 0 {
                let is_new = |it: &&Delta| it.patches().last().is_some_and(|it| self.supplies.contains(&it));
                order.unproven = contents.deltas.iter().filter(is_new).cloned().collect();
            }
            // The publisher has every byte, so a source that was silent is not worth another wait.
            order
                .sources
                .retain(|id| !matches!(self.refusals.borrow().get(id), Some((_, Refusal::Silent(_)))));
            let feed = self.feed.for_one_order();
            let receipt = self.saves.ask(holder.id, order, feed.clone()).await;
            let has_paused = feed.has_paused();
            if matches!(receipt, Err(Refusal::Silent(_))) {
                blocking(move || feed.catch_up()).await.map_err(|_| publisher_left())?;
            }
            if self.feed.is_broken() {
                return Err(publisher_left());
            }
            match receipt {
                Ok(()) => {
                    drop(turn.take());
                    if receipts.is_empty() {
                        let shown = self.previews.show(self.saves.audience(), upload, &contents, holder.id);
                        // A node that loads the group anyway can hold it at no cost to any link.
                        if contents.deltas.is_empty()
                            && holders.iter().skip(1).any(|it| !preferred.contains(&it.id.key))
                        {
                            loaders = shown.await.unwrap_or_default();
                            loaders.sort_by_key(|id| id.key.0 ^ seed);
                            preferred.extend([&holder.id].into_iter().chain(&loaders).map(|id| id.key));
                        }
                    }
                    receipts.push(holder.id);
                }
                Err(refusal @ Refusal::NoRoom { .. }) => {
                    warn!(holder = %holder.name, %refusal, "a holder gave no receipt");
                    full.insert(holder.id);
                    self.no_room.borrow_mut().insert(holder.id, (holder.clone(), refusal));
                }
                // The base is deleted, damaged or out of reach, or a patch is wrong. The publisher has the shards themselves.
                Err(refusal @ Refusal::Lacking(_)) if !contents.deltas.is_empty() => {
                    warn!(holder = %holder.name, %refusal, "saving shards whole in place of their deltas");
                    (contents, receipts) = (contents.without_deltas(), Vec::new());
                    turn = Some(self.first_copy.lock().await);
                }
                // The holder keeps what it was given, so the writer that comes last gets the receipt.
                Err(Refusal::Lacking(blob)) if self.share.others.contains(&blob) => {
                    self.contributed
                        .borrow_mut()
                        .insert(placement_group.id, (placement_group.stamp, holder.id));
                    return Ok(false);
                }
                // One remote holder may have met a fault on the wire. Otherwise the source itself is wrong.
                Err(Refusal::Lacking(blob))
                    if holder.id == self.saves.replica_writer.me || self.was_lacking(blob) =>
                {
                    return Err(self.changed(blob));
                }
                // The holder has made way for another order, and is not to blame.
                Err(Refusal::Silent(_)) if has_paused => {
                    self.feed.note_made_way();
                    return Ok(false);
                }
                Err(refusal) => {
                    self.shun(holder, refusal);
                    return Ok(false);
                }
            }
        };
        let recorded = self
            .saves
            .models
            .catalog
            .replace_placement_group(upload, &placement_group, &contents, &holders)
            .await
            .map_err(failed)?;
        if recorded || placement_group.stamp != 0 {
            self.verified.borrow_mut().insert(placement_group.id);
        }
        Ok(recorded)
    }

    /// Pings `candidates` until one answers, so that no rack is given up untried. Returns whether it has learnt anything.
    async fn scout(&self, mut candidates: Vec<&Member>) -> bool {
        candidates.retain(|it| !self.heard.borrow().contains(&it.id));
        let ping =
            async |at: usize| (candidates[at], self.saves.silent_among([candidates[at].id]).await.is_empty());
        let mut pings = stream::iter(0..candidates.len()).map(ping).buffer_unordered(CONCURRENT_QUESTIONS);
        while let Some((member, has_answered)) = pings.next().await {
            // The next order finds out if the publisher has left.
            _ = self.feed.clone().advanced(0);
            if has_answered {
                self.heard.borrow_mut().insert(member.id);
                break;
            }
            self.shun(member, Refusal::Silent("to a ping".into()));
        }
        !candidates.is_empty()
    }

    /// Whether every holder that counts shows all its files now, and stays.
    async fn prove(&self, Shipment { upload, placement_groups, .. }: &Shipment, hosts: &Hosts) -> bool {
        let mut asked = BTreeMap::<_, (&Member, Vec<_>)>::new();
        for placement_group in placement_groups {
            let files = placement_group.files().chain([upload.manifest]).collect();
            let question = Question { precedes_commit: true, ..Question::new(placement_group.id, files) };
            for holder in hosts.counted(placement_group) {
                asked.entry(holder.id).or_insert((holder, Vec::new())).1.push(question.clone());
            }
        }
        let ask = async |(holder, questions): (&Member, Vec<Question>)| {
            let ids = Vec::from_iter(questions.iter().map(|it| it.placement_group));
            let holdings = self.saves.holdings_of(holder.id, questions).await;
            let Some(holdings) = holdings.filter(|all| all.iter().all(|it| it.stays)) else {
                if !self.refusals.borrow().contains_key(&holder.id) {
                    self.shun(holder, Refusal::Silent("after its receipt".into()));
                }
                return ids;
            };
            ids.into_iter().zip(holdings).filter_map(|(id, it)| (!it.is_whole()).then_some(id)).collect()
        };
        let answers = stream::iter(asked.into_values()).map(ask).buffer_unordered(CONCURRENT_QUESTIONS);
        let unproven = BTreeSet::from_iter(answers.concat().await);
        self.verified.borrow_mut().retain(|id| !unproven.contains(id));
        self.unproven.replace(unproven);
        self.unproven.borrow().is_empty()
    }

    /// Makes the version visible, unless a holder has gone since it gave its receipt.
    async fn commit(&self, shipment: &Shipment, hosts: &Hosts) -> Result<Option<Upload>> {
        let counted =
            shipment.placement_groups.iter().flat_map(|placement_group| hosts.counted(placement_group));
        let holders: BTreeMap<_, _> = counted.map(|member| (member.id, member.clone())).collect();
        let feed = self.feed.clone();
        blocking(move || feed.confirm()).await.map_err(|_| publisher_left())?;

        // The transaction notices a holder that has restarted. This notices one that has died, or lost its files.
        // It also notices a wrong file that has been read since, and would hide that those are kept.
        let asks = Safeguard::PingBeforeCommit.is_on() && Safeguard::VerifyWrites.is_on();
        if asks && !self.prove(shipment, hosts).await {
            return Ok(None);
        }
        let (upload, holders) = (&shipment.upload, Vec::from_iter(holders.into_values()));
        let model =
            self.saves.models.edit(&upload.model, || Ok(Edit::Commit(upload.clone())), &holders).await?;
        self.saves.models.remember_placement_groups(shipment);
        let saved = model.and_then(|model| model.resolve(&upload.version).cloned());
        let name = saved.clone().map(|saved| Matter::Name(saved, holders.iter().map(|it| it.id).collect()));
        self.saves.models.note_on_disk(name, Duration::MAX).await?;
        // So that it opens here without etcd. After a failure, the lookup tries again.
        drop(self.saves.retract(&upload.model, &upload.version).await);
        Ok(saved)
    }

    fn hosts(&self) -> Hosts {
        self.saves
            .hosts(&self.refusals.borrow().keys().copied().collect())
            .having_heard(self.heard.borrow().clone())
    }

    fn shun(&self, holder: &Member, refusal: Refusal) {
        warn!(holder = %holder.name, %refusal, "a holder gave no receipt");
        self.refusals.borrow_mut().insert(holder.id, (holder.clone(), refusal));
    }

    fn was_lacking(&self, blob: Blob) -> bool {
        self.refusals.borrow().values().any(|(_, refusal)| *refusal == Refusal::Lacking(blob))
    }

    fn too_few_hosts(&self) -> Error {
        let (refusals, no_room) = (self.refusals.borrow(), self.no_room.borrow());
        let reasons = refusals
            .values()
            .chain(no_room.values())
            .take(4)
            .map(|(member, refusal)| format!("; {}: {refusal}", member.name));
        let copies = self.hosts().copies();
        let text = format!("cannot get {copies} hosts to save the weights{}", reasons.collect::<String>());
        let full = refusals.values().any(|(_, refusal)| matches!(refusal, Refusal::Full(_)));
        if full || !no_room.is_empty() { Error::Full(text) } else { Error::Unavailable(text) }
    }

    fn changed(&self, blob: Blob) -> Error {
        let shard = self.share.manifest.shards().iter().find(|shard| shard.blob == blob);
        let name = shard.map_or("the manifest", |shard| shard.name.as_str());
        Error::Invalid(format!("{name} changed while it was being published"))
    }
}

/// Fails while both holders of a version that a restore has forgotten may be away. Only they would know its name.
async fn ensure_name_is_known(saves: &Saves, name: &ModelName, version: &VersionName) -> Result<()> {
    let catalog = &saves.models.catalog;
    let absent = catalog.absent().await.map_err(failed)?;
    let [one, other, ..] = &absent[..] else { return Ok(()) };
    let model = saves.model(name).await?;
    let model = catalog.with_archived(name, &model, std::slice::from_ref(version)).await.map_err(failed)?;
    match model.meaning_of(version) {
        None => Err(Error::Unavailable(format!(
            "{} nodes, such as {} and {}, are not back since the restore, and may know other contents under this \
             name: start them, or `tensorkeel forget` them",
            absent.len(),
            one.name,
            other.name
        ))),
        Some(_) => Ok(()),
    }
}

async fn placement_groups_of(saves: &Saves, model: &Model) -> Result<Vec<PlacementGroup>> {
    let reads = stream::iter(model.versions.values()).map(|upload| saves.models.shipment(upload.id));
    let shipments: Vec<_> = reads.buffered(CONCURRENT_PLACEMENT_GROUPS).try_collect().await?;
    Ok(shipments.into_iter().flatten().flat_map(|shipment| shipment.placement_groups).collect())
}

/// An intent that may have landed changes nothing that a reader can see.
fn invisible(error: Error) -> Error {
    match error {
        Error::Unconfirmed(text) => Error::Unavailable(text),
        error => error,
    }
}

pub(super) fn publisher_left() -> Error {
    Error::Unavailable("the publisher left".into())
}
