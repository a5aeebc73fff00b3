//! Carries out the steps for one chunk: reading, making, writing and erasing its fragments.

use std::sync::Arc;

use futures::future::join_all;
use tensorkeel_core::{ChunkId, NodeId};
use tensorkeel_protocol::disk::{Fragment, FragmentId, Layout, Locations, Place, Step, Stored};
use tensorkeel_transport::Urgency;
use tokio::sync::Semaphore;
use tokio::time::timeout;

use super::{Kept, Pass, READ_TIMEOUT, Reconciler, Survey};
use crate::store::blocking::spawn_blocking;
use crate::store::disk::encoding::{Bytes, rebuild, recut, slice};
use crate::store::disk::exchange::Payload;
use crate::store::disk::wire::{Put, Reason, Refusal};

/// A chunk may take a copy, a rebuild and erasures, and some of those may fail.
const MAX_STEPS: usize = 8;
/// All hosts of its groups write to a new holder at once, and each write takes one of its threads.
const WRITES_TO_A_HOLDER: usize = 4;

struct OneFragment(Put, Vec<u8>, Reason);

impl Reconciler {
    /// Takes all steps for one chunk. It is `None` if something is left to do.
    pub(super) async fn settle(
        &self,
        kept: &mut Kept,
        mut found: Locations,
        survey: &Survey,
        pass: &Pass,
    ) -> Option<()> {
        let (mut target, stripe, chunk) = (survey.target.clone(), kept.stored.stripe, kept.stored.id.chunk);
        target.unable.extend(survey.target.nodes.iter().filter(|it| !self.placer.is_usable(**it)));
        let is_current = || (self.groups.epoch(stripe) == survey.epoch).then_some(());
        for _ in 0..MAX_STEPS {
            is_current()?;
            match target.step(kept.maker(), &kept.own, &found) {
                Step::Rest => return Some(()),
                Step::Wait => break,
                Step::Erase(..) if !survey.is_recorded => break,
                Step::Erase(fragment, proofs) => {
                    // Rot shows only when a fragment is read.
                    let check = |&(node, fragment): &Place| {
                        timeout(READ_TIMEOUT, self.exchange.check(node, FragmentId { chunk, fragment }))
                    };
                    for (place, is_intact) in proofs.iter().zip(join_all(proofs.iter().map(check)).await) {
                        if !is_intact.ok()?.ok()? {
                            found.0.retain(|it| it != place);
                        }
                    }
                    if proofs.iter().all(|it| found.0.contains(it)) {
                        is_current()?;
                        self.holder.give_up(FragmentId { chunk, fragment }, stripe, proofs.is_empty());
                        kept.own.retain(|it| *it != fragment);
                        found.0.retain(|it| *it != (target.me, fragment));
                    }
                }
                Step::Write { from, to, is_repair } => {
                    let reason = match is_repair {
                        _ if self.progress.accepts_evictions.get() && self.is_leaving() => Reason::New,
                        true => Reason::Repair,
                        false => Reason::Move,
                    };
                    let refusers = Vec::from_iter(
                        to.iter().map(|(node, _)| *node).filter(|it| pass.refuses(*it, kept, reason)),
                    );
                    if !refusers.is_empty() {
                        target.unable.extend(refusers);
                        continue;
                    }
                    let sources = self.read(chunk, &from).await?;
                    if sources.len() < from.len() {
                        found.0.retain(|it| {
                            !from.contains(it) || sources.iter().any(|(fragment, _)| *fragment == it.1)
                        });
                        continue;
                    }
                    let made = to.iter().zip(make(sources, &to, target.layout).await?);
                    let writes = made.map(|(place, bytes)| self.give(kept, *place, bytes, reason, pass));
                    for (place, is_taken) in to.iter().zip(join_all(writes).await) {
                        if is_taken { found.0.push(*place) } else { target.unable.push(place.0) }
                    }
                }
            }
            if kept.own.is_empty() {
                return Some(());
            }
        }
        None
    }

    /// Those that their holders can read. A read that is only late says nothing of a drive, and gives `None`.
    async fn read(&self, chunk: ChunkId, from: &[Place]) -> Option<Vec<(Fragment, Bytes)>> {
        let reads = from.iter().map(async |&(node, fragment)| {
            let read = self.exchange.read(node, vec![FragmentId { chunk, fragment }], Urgency::Background);
            Some(timeout(READ_TIMEOUT, read).await.ok()?.ok()?.pop()?.map(|bytes| (fragment, bytes)))
        });
        let answers: Vec<_> = join_all(reads).await.into_iter().collect::<Option<_>>()?;
        Some(answers.into_iter().flatten().collect())
    }

    /// Returns whether the fragment was taken.
    async fn give(
        &self,
        kept: &Kept,
        (to, fragment): Place,
        bytes: Vec<u8>,
        reason: Reason,
        pass: &Pass,
    ) -> bool {
        let writes = pass
            .writes
            .borrow_mut()
            .entry(to)
            .or_insert_with(|| Semaphore::new(WRITES_TO_A_HOLDER).into())
            .clone();
        let _permit = writes.acquire().await;
        let id = FragmentId { fragment, ..kept.stored.id };
        let stored = Stored { id, bytes: bytes.len() as u32, ..kept.stored.clone() };
        // Only now, since whatever time passes until it arrives makes it seem more recent.
        let put = Put { stored, claim: self.holder.passed_on(id.chunk, kept.record) };
        let receipt =
            self.placer.give(Arc::new(OneFragment(put, bytes, reason)), to, Urgency::Background).await;
        match receipt {
            Ok(()) => pass.written.update(|count| count + 1),
            Err(Refusal::NoRoom) => pass.refusals.borrow_mut().push((to, None, reason)),
            Err(Refusal::OverQuota) => {
                pass.refusals.borrow_mut().push((to, Some(kept.stored.namespace.clone()), reason))
            }
            Err(Refusal::Unable) => {}
        }
        receipt.is_ok()
    }
}

/// The bytes for each of `to`.
async fn make(sources: Vec<(Fragment, Bytes)>, to: &[Place], layout: Layout) -> Option<Vec<Vec<u8>>> {
    if let ([(have, bytes)], [(_, wanted)]) = (&sources[..], to)
        && have == wanted
    {
        return Some(vec![slice(bytes).into()]);
    }
    if sources.len() == layout.data() {
        let lost = Vec::from_iter(to.iter().map(|(_, fragment)| *fragment));
        return spawn_blocking(move || rebuild(sources, &lost)).await.ok()?;
    }
    let mut all = spawn_blocking(move || recut(sources, layout)).await.ok()??;
    Some(to.iter().map(|(_, fragment)| std::mem::take(&mut all[fragment.index()])).collect())
}

impl Pass {
    fn refuses(&self, node: NodeId, kept: &Kept, reason: Reason) -> bool {
        self.refusals.borrow().iter().any(|(who, within, why)| {
            (*who, *why) == (node, reason) && within.as_ref().is_none_or(|it| *it == kept.stored.namespace)
        })
    }
}

impl Payload for OneFragment {
    fn fragments(&self) -> (Vec<Put>, Vec<Vec<&[u8]>>) {
        (vec![self.0.clone()], vec![vec![&self.1]])
    }

    fn reason(&self) -> Reason {
        self.2
    }
}
