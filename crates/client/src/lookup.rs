//! Gives all ranks of an engine one version of each block: the first rank looks, and the others take what it has found.
//!
//! The ranks name their request, so nothing is inferred from the order or the timing of their calls. Within a request the
//! first rank passes on no second version of a key. So it does not matter which of its lookups another rank uses.

use std::time::Duration;

use foldhash::HashMap;
use parking_lot::Mutex;
use tensorkeel_core::engine::{Found, JointRequest, Provenance, Request, Response, Step};
use tensorkeel_core::{Digest, Error, Key, KeyHash, Name, Namespace, Result, Version};
use tokio::time::Instant;

use crate::blocks::Checking;
use crate::connection::{Effect, answered};
use crate::deadline::Deadline;
use crate::{Blocks, Client, Prompt};

/// One rank's side of a request. It lasts as long as any cache, session, turn or stream of that.
pub(crate) struct NamedRequest {
    /// It has no request itself.
    client: Client,
    name: Digest,
    /// How often it has asked each question.
    asked: Mutex<HashMap<Digest, u32>>,
    given: Mutex<Given>,
}

/// What the first rank has passed on, by the hashes of the keys.
///
/// A session may have one key several times, with other bytes. So each repeat of a key in a lookup counts by itself.
#[derive(Default)]
struct Given {
    /// The first lookup's, until another has blocks to compare with them. Most requests make only one.
    unindexed: Vec<(u64, Version)>,
    /// By the number of the lookup, how often each key has come.
    repeats: HashMap<(u32, u64), u32>,
    versions: HashMap<(u64, u32), Version>,
}

/// What is looked for, as far as that tells a request's lookups apart.
pub(crate) enum Question<'a> {
    /// So many keys, and the last. A turn asks as a plain search does, so a rank without a handle can follow one.
    Keys(u32, Option<Key>),
    /// At most so many blocks of a handle.
    Listed(&'a Name, u32),
    Read(&'a Name),
}

/// One resolve, read or stream of one of several ranks.
pub(crate) struct Lookup {
    /// Its timeout is what the lookup has left.
    client: Client,
    namespace: Namespace,
    /// `None` once the last batch has been given.
    step: Option<Step>,
    is_stream: bool,
    /// How many blocks the earlier batches had.
    given: u32,
    /// How many lookups its request had begun before.
    number: u32,
}

impl NamedRequest {
    pub(crate) fn new(client: Client, name: &str) -> Self {
        Self { client, name: Digest::of(name.as_bytes()), asked: Mutex::default(), given: Mutex::default() }
    }
}

impl Drop for NamedRequest {
    fn drop(&mut self) {
        if self.client.leads() {
            let end = JointRequest::End(self.name).by(self.client.member);
            // Only a rank that waits for a lookup which was left out needs this, and most requests make just one.
            match self.asked.get_mut().is_empty() {
                true => self.client.tell(end),
                false => self.client.tell_later(end),
            }
        }
    }
}

impl Question<'_> {
    pub(crate) fn of(prompt: &(impl Prompt + ?Sized)) -> Self {
        let count = prompt.blocks();
        Self::Keys(count, prompt.keys_from(count.saturating_sub(1)).next())
    }
}

impl Lookup {
    /// `None` if `client` has no other ranks to agree with.
    pub(crate) fn begin(
        client: &Client,
        namespace: &Namespace,
        question: Question<'_>,
        is_stream: bool,
    ) -> Result<Option<Box<Self>>> {
        if client.is_alone() {
            return Ok(None);
        }
        let Some(request) = &client.request else {
            let text = "ranks get one version of a block only within a request: call `for_request` on every rank, \
                        with a name that they agree on, or give `versions`";
            return Err(Error::Invalid(text.into()));
        };
        let (kind, count, subject) = match &question {
            Question::Keys(count, last) => (0, *count, last.as_ref().map_or(&[][..], Key::as_bytes)),
            Question::Listed(session, limit) => (1, *limit, session.as_str().as_bytes()),
            Question::Read(session) => (2, 0, session.as_str().as_bytes()),
        };
        let question = [&[kind, is_stream.into()][..], &count.to_le_bytes(), &namespace.digest().0, subject];
        let question = Digest::of(&question.concat());
        let mut asked = request.asked.lock();
        let number = asked.values().map(|repeat| repeat + 1).sum();
        let repeat = *asked.entry(question).and_modify(|it| *it += 1).or_insert(0);
        let step = Some(Step { request: request.name, question, repeat, batch: 0 });
        let (client, namespace) = (client.clone(), namespace.clone());
        Ok(Some(Box::new(Self { client, namespace, step, is_stream, given: 0, number })))
    }

    /// Whether this rank looks for itself.
    pub(crate) fn leads(&self) -> bool {
        self.client.leads()
    }

    /// How many blocks its batches have had.
    pub(crate) fn given(&self) -> u32 {
        self.given
    }

    /// The only answer of a lookup that is no turn's.
    pub(crate) async fn one(
        mut self: Box<Self>,
        prompt: Option<&(impl Prompt + ?Sized)>,
        find: impl Future<Output = Result<Blocks>>,
    ) -> Result<Blocks> {
        let found = self.next(prompt, async { Ok(Some((find.await?, Provenance::default()))) }).await?;
        Ok(found.expect("a lookup has a first batch").0)
    }

    /// The next batch, of which `prompt` has the keys. Only the first rank awaits `find`.
    ///
    /// That must look with [`Client::for_the_others`]: each rank hashes its blocks here, and none waits for another's hashing.
    pub(crate) async fn next(
        &mut self,
        prompt: Option<&(impl Prompt + ?Sized)>,
        find: impl Future<Output = Result<Option<(Blocks, Provenance)>>>,
    ) -> Result<Option<(Blocks, Provenance)>> {
        let Some(step) = self.step.take() else { return Ok(None) };
        let (began, deadline) = (Instant::now(), self.client.deadline());
        let (mut blocks, provenance) = match self.leads() {
            true => {
                let mut owed = Owed(&self.client, Some(step));
                let found = find.await.inspect_err(|error| owed.fail(error.clone()))?;
                let Some((blocks, provenance)) = found else { return Ok(None) };
                let count = count_unrivalled(&self.client, self.number, &blocks);
                let blocks = blocks.missing_from(count);
                owed.share(&blocks, provenance);
                (blocks, provenance)
            }
            false => {
                let (blocks, provenance) = self.take(step, deadline).await?;
                let count = prompt.map_or(u32::MAX, |prompt| prompt.matching(&blocks));
                (blocks.missing_from(count), provenance)
            }
        };
        let next = |blocks: &Blocks| {
            (self.is_stream && blocks.arriving() > 0).then_some(Step { batch: step.batch + 1, ..step })
        };
        let mut owed = Owed(&self.client, next(&blocks));
        if self.client.checking == Checking::Upfront {
            blocks = Box::pin(blocks.sound_part(deadline)).await;
        }
        self.step = owed.1.take_if(|_| next(&blocks).is_some());
        drop(owed);
        self.given += blocks.len();
        self.client = self.client.with_timeout(self.client.timeout_after(began.elapsed()));
        Ok(Some((blocks, provenance)))
    }

    async fn take(&self, step: Step, deadline: Deadline) -> Result<(Blocks, Provenance)> {
        // The first rank asks the node before it goes on, and one batch of its turn may take several steps.
        let waits_longer = self.is_stream && self.client.goes_by_progress;
        let deadline = if waits_longer { Deadline::after(deadline.timeout * 2) } else { deadline };
        let (connection, part) = (self.client.connection(deadline).await?, self.client.part);
        let request = JointRequest::Take { step, is_replica: self.client.is_replica }.by(self.client.member);
        // The first rank gets what has arrived just before its deadline, so the node must wait until the very end of ours.
        let call = connection.call(
            request,
            Effect::Reads,
            Deadline::after(deadline.timeout + Duration::from_secs(1)),
        );
        let response = deadline.bound("waiting for rank 0 to look for these blocks", call).await??;
        answered!(response, Response::Taken(view, provenance) => {
            (Blocks::new(connection, self.namespace.clone(), part, view, self.client.checking), provenance)
        })
    }
}

impl Drop for Lookup {
    fn drop(&mut self) {
        drop(Owed(&self.client, self.step));
    }
}

impl std::fmt::Debug for Lookup {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Lookup").field("step", &self.step).finish_non_exhaustive()
    }
}

/// A step that the other ranks may be waiting for. Dropping it tells them not to.
struct Owed<'a>(&'a Client, Option<Step>);

impl Owed<'_> {
    fn share(&mut self, blocks: &Blocks, provenance: Provenance) {
        let Some(step) = self.1.take() else { return };
        let ((view, pins), wire) = (blocks.view_and_pins(), &blocks.pin().0.wire);
        wire.post(self.request(step, Ok(Found { view, pins, provenance })));
        wire.send_now();
    }

    fn fail(&mut self, error: Error) {
        if let Some(step) = self.1.take().filter(|_| self.0.leads()) {
            self.0.tell(self.request(step, Err(error)));
        }
    }

    fn request(&self, step: Step, outcome: Result<Found>) -> Request {
        JointRequest::Share(step, outcome.map(Box::new)).by(self.0.member)
    }
}

impl Drop for Owed<'_> {
    fn drop(&mut self) {
        if self.1.is_some() {
            self.fail(Error::Unavailable("rank 0 has given these blocks up".into()));
        }
    }
}

/// How many of the first `blocks` are not another version of what the request has been given. It notes those.
fn count_unrivalled(client: &Client, lookup: u32, blocks: &Blocks) -> u32 {
    let mut given = client.request.as_ref().expect("a lookup has a request").given.lock();
    let found = blocks.iter().map(|block| (KeyHash::of(block.key()).to_bits(), block.version()));
    if lookup == 0 && given.versions.is_empty() {
        given.unindexed.reserve(blocks.len() as usize);
        given.unindexed.extend(found);
        return blocks.len();
    }
    std::mem::take(&mut given.unindexed).into_iter().for_each(|block| _ = given.note(0, block));
    found.take_while(|block| given.note(lookup, *block)).count() as u32
}

impl Given {
    /// Whether no other version has been given.
    fn note(&mut self, lookup: u32, (key, version): (u64, Version)) -> bool {
        let repeat = *self.repeats.entry((lookup, key)).and_modify(|it| *it += 1).or_insert(0);
        *self.versions.entry((key, repeat)).or_insert(version) == version
    }
}
