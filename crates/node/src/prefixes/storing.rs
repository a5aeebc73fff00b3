//! Finds the chain for new chunks. Each try needs one shard, and gives way to another if that is silent.
//!
//! A plain put goes to the chain that it follows, or else to one whose name follows from its first key, or else to any. What is
//! put for a session goes to that session's slot, or else anywhere. No put removes, fences or changes another.

use std::time::Duration;

use futures::future::join_all;
use tensorkeel_core::engine::Attachment;
use tensorkeel_core::{ChunkId, ChunkRef, Digest, Error, KeyId, Result, SessionId, Stamp, Version};
use tensorkeel_memory::Chunk;
use tensorkeel_protocol::chains::Predecessor;
use tensorkeel_protocol::state::{Anchor, AttachedTo, NewChain, Terms, Verdict};
use tokio::time::Instant;

use super::Prefixes;
use super::message::{Answer, Question};
use super::put::Piece;
use super::rivals::WORD_TIMEOUT;
use crate::directory::names_for;
use crate::sessions::Lineage;

/// How long a put waits for each silent shard in turn. A takeover is over sooner. In the end the cause may be this host's load.
const PATIENCE: [Duration; 3] = [Duration::from_secs(1), Duration::from_secs(1), Duration::from_secs(3)];
/// A chain that is named after its first key waits for that key's owner anyway, so its word may take longer.
const NAMED_WORD_TIMEOUT: Duration = Duration::from_millis(250);
/// A put that has met so many listings of its shard inherits nothing.
const MAX_FENCES: usize = 3;
/// How many names are drawn, to find one whose shard answers.
const MAX_DRAWS: usize = 64;

/// The chunks of one piece, on their way into a chain.
pub(super) struct Storing<'a> {
    prefixes: &'a Prefixes,
    piece: &'a Piece<'a>,
    new: &'a [Chunk],
    /// A try that has ended without an answer. It may yet land and list the same chunks twice, but not after a drop.
    unconfirmed: Option<Error>,
    /// How many tries have had no answer.
    silences: usize,
}

impl<'a> Storing<'a> {
    pub(super) fn new(prefixes: &'a Prefixes, piece: &'a Piece<'a>, new: &'a [Chunk]) -> Self {
        Self { prefixes, piece, new, unconfirmed: None, silences: 0 }
    }

    /// Stores them after `lineage`, or else gives the versions that a rival has for their first keys.
    pub(super) async fn plain(mut self, lineage: Option<Lineage>) -> Result<Option<Vec<Version>>> {
        let (prefixes, piece) = (self.prefixes, self.piece);
        let (sessions, named) = (&prefixes.sessions, self.chain(piece.first_key()));
        if let Some(Lineage { chain, predecessor, chunks, .. }) = &lineage {
            if *predecessor == Predecessor::Rival {
                if let Some(winners) = Box::pin(prefixes.winners_in(chain, None, piece, false)).await? {
                    return Ok(Some(winners));
                }
            } else if *predecessor != Predecessor::Passed && !prefixes.directory.is_down(chain.slot()) {
                if let Some(winners) = prefixes.announce_first(piece, chain, WORD_TIMEOUT).await? {
                    return Ok(Some(winners));
                }
                if self.may_go_on() {
                    let outcome = sessions.extend_chain(chain, self.new, piece.each_key, self.until()).await;
                    if self.unless_silent(outcome)? == Some(true) {
                        self.note_stored(chain, chunks).await;
                        return Ok(None);
                    }
                }
            }
        }
        if let Some(winners) = Box::pin(prefixes.announce_first(piece, &named, NAMED_WORD_TIMEOUT)).await? {
            return Ok(Some(winners));
        }
        Box::pin(self.begin(lineage.as_ref())).await
    }

    /// Begins a chain under the first of the names for its key that will do. Puts that race try the same ones.
    async fn begin(mut self, lineage: Option<&Lineage>) -> Result<Option<Vec<Version>>> {
        let (prefixes, piece) = (self.prefixes, self.piece);
        for head in names_for(piece.namespace, piece.first_key()) {
            let chain = self.chain(head);
            // One that lists the key has been asked for it in vain.
            if prefixes.directory.is_down(chain.slot()) || prefixes.lists_first_key(&chain, piece) {
                continue;
            }
            match self.create(&chain, lineage, None).await? {
                Some(Verdict::Applied) => return Ok(None),
                Some(_) if let Some(winners) = prefixes.winners_in(&chain, None, piece, true).await? => {
                    return Ok(Some(winners));
                }
                _ => {}
            }
        }
        self.anywhere(lineage, None).await.map(|()| None)
    }

    /// Stores them for a session, unless that has ended.
    pub(super) async fn attached(mut self, to: &Attachment, anchor: Option<Anchor>) -> Result<()> {
        let (prefixes, session) = (self.prefixes, &to.session);
        let attached = || {
            let terms = Terms { since: prefixes.sessions.last_heard(session), anchor };
            AttachedTo { session: session.clone(), terms }
        };
        // A repeat has the same name, and so adds nothing.
        let ids = Vec::from_iter(self.new.iter().flat_map(|chunk| chunk.id().0.0));
        let mut number = u32::from_le_bytes(*Digest::of(&ids).0.first_chunk().expect("it is longer"));
        let (mut stray, mut was_superseded) = (attached(), false);
        while !prefixes.directory.is_down(session.slot()) {
            let chain = self.chain(KeyId::in_slot(session.slot(), number));
            match self.create(&chain, None, Some(attached())).await? {
                Some(Verdict::Applied) => return Ok(()),
                Some(Verdict::Conflict) => number = rand::random(),
                // It was sent without knowing of the name's last free. The reply has made up for that.
                Some(Verdict::Superseded) if !was_superseded => was_superseded = true,
                // A first turn that has fallen back has no record, and the next one wants these blocks all the same.
                Some(Verdict::Missing) if !to.was_opened && !was_superseded => break,
                Some(_) => return Ok(()),
                None => break,
            }
        }
        if to.was_opened {
            stray.terms.since = stray.terms.since.max(self.incarnation_by_backups(session).await);
        }
        // In the shard of its first key or under that key's stand-in, a stray can be found for as long as it can be listed.
        let stand_in = prefixes.directory.stand_in(self.piece.namespace, self.piece.first_key());
        let chain = self.chain(stand_in.unwrap_or(KeyId::in_slot(self.piece.first_key().slot(), number)));
        if !prefixes.directory.is_down(chain.slot())
            && self.create(&chain, None, Some(stray.clone())).await? == Some(Verdict::Applied)
        {
            return Ok(());
        }
        self.anywhere(None, Some(stray)).await
    }

    /// The name may have been freed and opened again since this node last heard. Its shard's backups may still say so.
    async fn incarnation_by_backups(&self, session: &SessionId) -> Stamp {
        let shard = self.prefixes.directory.machine().topology().shard_at(session.slot()).cloned();
        let ask = |node| self.prefixes.peers.ask(node, Question::Incarnation(session.clone()), WORD_TIMEOUT);
        let answers = join_all(shard.into_iter().flat_map(|it| it.backups).map(ask)).await;
        let known = |answer| if let Ok(Answer::Incarnation(it)) = answer { it } else { None };
        answers.into_iter().filter_map(known).max().unwrap_or_default()
    }

    /// Begins a chain in any shard that answers.
    async fn anywhere(mut self, lineage: Option<&Lineage>, to: Option<AttachedTo>) -> Result<()> {
        let directory = &self.prefixes.directory;
        while self.may_go_on() {
            let drawn = std::iter::repeat_with(|| KeyId(rand::random())).take(MAX_DRAWS);
            let chain = self.chain(directory.liveliest(drawn).expect("some were drawn"));
            // A turn that has fallen back must not wait again.
            if to.is_some() && directory.is_down(chain.slot()) {
                break;
            } else if self.create(&chain, lineage, to.clone()).await? == Some(Verdict::Applied) {
                return Ok(());
            }
        }
        let trouble = || Error::Unavailable(directory.trouble_at(self.piece.first_key().slot()));
        Err(self.unconfirmed.unwrap_or_else(trouble))
    }

    /// One try to create `chain`. It is `None` if the shard is silent, or too many have been.
    async fn create(
        &mut self,
        chain: &SessionId,
        lineage: Option<&Lineage>,
        attached_to: Option<AttachedTo>,
    ) -> Result<Option<Verdict>> {
        if !self.may_go_on() {
            return Ok(None);
        }
        let outcome = self.commit(chain, lineage, attached_to, self.until()).await;
        let verdict = self.unless_silent(outcome)?;
        // Only its name leads to a chain without a word.
        if verdict == Some(Verdict::Applied) && chain.as_chain() != Some(self.piece.first_key()) {
            self.prefixes.announce(self.piece, chain, WORD_TIMEOUT).await;
        }
        Ok(verdict)
    }

    async fn commit(
        &self,
        chain: &SessionId,
        lineage: Option<&Lineage>,
        attached_to: Option<AttachedTo>,
        until: Instant,
    ) -> Result<Verdict> {
        let (sessions, mut fences) = (&self.prefixes.sessions, 0);
        loop {
            let since = self.stamp_of(chain);
            let mut record = match lineage.filter(|_| fences < MAX_FENCES) {
                Some(lineage) => sessions.prepare_branch(lineage, until).await?,
                None => NewChain { attached_to: attached_to.clone(), ..NewChain::default() },
            };
            let inherited = record.chunks.clone();
            record.since = Some(since);
            record.inherited = inherited.iter().map(|chunk| chunk.blocks).sum();
            match sessions.create_chain(chain, record, self.new, self.piece.each_key, until).await? {
                Verdict::Frozen => fences += 1,
                Verdict::Applied => {
                    if let Some(home) = lineage.and_then(|it| it.home) {
                        let chunks: Vec<ChunkId> = inherited.iter().map(|chunk| chunk.id).collect();
                        self.prefixes.peers.tell(home, Question::Inherited(chunks));
                    }
                    self.note_stored(chain, &inherited).await;
                    return Ok(Verdict::Applied);
                }
                refusal => return Ok(refusal),
            }
        }
    }

    /// One that the shard of `chain` has had. Only a shard that was listed since this node last heard of it refuses that.
    fn stamp_of(&self, chain: &SessionId) -> Stamp {
        let directory = &self.prefixes.directory;
        let generation =
            directory.machine().topology().shard_at(chain.slot()).map_or(0, |it| it.token.generation);
        directory.last_heard(chain.slot()).max(Stamp { generation, index: 0 })
    }

    /// `None` if the shard has not answered.
    fn unless_silent<T>(&mut self, outcome: Result<T>) -> Result<Option<T>> {
        match outcome {
            Ok(answer) => return Ok(Some(answer)),
            Err(Error::Unavailable(_)) => {}
            Err(error @ Error::Unconfirmed(_)) => self.unconfirmed = Some(error),
            Err(error) => return Err(self.unconfirmed.take().unwrap_or(error)),
        }
        self.silences += 1;
        Ok(None)
    }

    /// A host that hears nobody would only meet more silence.
    fn may_go_on(&self) -> bool {
        let has_hope = || self.silences < PATIENCE.len() && !self.prefixes.directory.hears_nobody();
        !self.piece.is_overdue() && (self.silences == 0 || has_hope())
    }

    /// The end of a try, which leaves time for another.
    fn until(&self) -> Instant {
        let now = Instant::now();
        let half = self.piece.deadline.saturating_duration_since(now) / 2;
        self.piece.least_wait().max(now + PATIENCE[self.silences].min(half))
    }

    fn chain(&self, head: KeyId) -> SessionId {
        SessionId::chain(self.piece.namespace, head)
    }

    async fn note_stored(&self, chain: &SessionId, before: &[ChunkRef]) {
        // A host may have the first chunk through another chain, and look up only the second.
        let later = self.new[1..].iter().map(|chunk| chunk.whole().first_key.within(self.piece.namespace));
        later.for_each(|key| self.prefixes.announce_later(key, chain));
        self.prefixes.sessions.note_put(chain, before, self.new);
        self.prefixes.spares.appended(chain, self.new.iter().map(|chunk| u64::from(chunk.bytes())).sum());
        self.prefixes.sessions.throttle_put(chain, self.new.len(), self.piece.deadline).await;
    }
}
