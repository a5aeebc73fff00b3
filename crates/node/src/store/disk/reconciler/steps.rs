//! Carries out the steps for a few chunks together: reading, making, writing and erasing their fragments.
//!
//! An exchange wakes a thread at each end, which costs far more than a small fragment does. So the chunks take their
//! steps in rounds, and share one exchange of each kind with each holder.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;

use futures::future::{join, join_all};
use tensorkeel_core::NodeId;
use tensorkeel_protocol::disk::{Fragment, FragmentId, Layout, Locations, Place, Step, Stored, Target};
use tensorkeel_transport::Urgency;
use tokio::sync::Semaphore;
use tokio::time::timeout;

use super::{Kept, Open, Pass, READ_TIMEOUT, Reconciler, Survey};
use crate::store::blocking::spawn_blocking;
use crate::store::disk::encoding::{Bytes, rebuild, recut, slice};
use crate::store::disk::exchange::Payload;
use crate::store::disk::wire::{MAX_ITEMS, Message, Put, Reason, Receipt, Refusal};

/// A chunk may take a copy, a rebuild and erasures, and some of those may fail.
const MAX_STEPS: usize = 8;
/// All hosts of its groups write to a new holder at once, and each write takes one of its threads.
const WRITES_TO_A_HOLDER: usize = 4;

/// A chunk that is being settled.
struct Job {
    kept: Kept,
    found: Locations,
    survey: Rc<Survey>,
    target: Target,
    /// A holder has not answered in time, which says nothing of its drives. Or its fragments could not be made.
    is_put_off: bool,
}

/// A job with its [`Step::Erase`].
type Erasure = (Job, Fragment, Vec<Place>);

/// A job with its [`Step::Write`].
struct Writing {
    job: Job,
    from: Vec<Place>,
    to: Vec<Place>,
    reason: Reason,
}

/// A fragment for the job at this index.
type Made = (usize, Fragment, Arc<Vec<u8>>);

struct Fragments(Vec<(Put, Arc<Vec<u8>>)>, Reason);

impl Reconciler {
    /// Takes all steps for `chunks`, and leaves those for later of which something is left to do.
    pub(super) async fn settle(&self, chunks: Vec<Open>, pass: &Pass) {
        let mut jobs = Vec::from_iter(chunks.into_iter().map(|(kept, found, survey)| {
            let mut target = survey.target.clone();
            target.unable.extend(survey.target.nodes.iter().filter(|it| !self.placer.is_usable(**it)));
            Job { kept, found, survey, target, is_put_off: false }
        }));
        for _ in 0..MAX_STEPS {
            let (mut erasures, mut writings) = (Vec::new(), Vec::new());
            for mut job in jobs {
                job.kept.lacks_parity = job.target.lacks_parity(&job.found);
                match self.step(&mut job, pass) {
                    Step::Rest => {}
                    Step::Erase(fragment, proofs) if job.survey.is_recorded => {
                        erasures.push((job, fragment, proofs))
                    }
                    Step::Write { from, to, is_repair } => {
                        writings.push(Writing { job, from, to, reason: self.reason(is_repair) })
                    }
                    Step::Wait | Step::Erase(..) => pass.leave(&job.kept),
                }
            }
            let (erased, written) = join(self.erase(erasures), self.write(writings, pass)).await;
            jobs = erased.into_iter().chain(written).filter(|it| !it.kept.own.is_empty()).collect();
            if jobs.is_empty() {
                break;
            }
        }
        jobs.iter().for_each(|it| pass.leave(&it.kept));
    }

    /// The next, without the holders that have refused the like in this pass.
    fn step(&self, job: &mut Job, pass: &Pass) -> Step {
        if job.is_put_off || !self.is_current(job) {
            return Step::Wait;
        }
        loop {
            let step = job.target.step(job.kept.maker(), &job.kept.own, &job.found);
            let Step::Write { to, is_repair, .. } = &step else { return step };
            match to.iter().find(|(node, _)| pass.refuses(*node, &job.kept, self.reason(*is_repair))) {
                Some((refuser, _)) => job.target.unable.push(*refuser),
                None => return step,
            }
        }
    }

    fn is_current(&self, job: &Job) -> bool {
        self.groups.epoch(job.kept.stored.stripe) == job.survey.epoch
    }

    fn reason(&self, is_repair: bool) -> Reason {
        match is_repair {
            _ if self.progress.accepts_evictions.get() && self.is_leaving() => Reason::New,
            true => Reason::Repair,
            false => Reason::Move,
        }
    }

    async fn erase(&self, erasures: Vec<Erasure>) -> Vec<Job> {
        // Rot shows only when a fragment is read.
        let proofs = erasures.iter().map(|(job, _, proofs)| (job, proofs));
        let answers = ask_holders(proofs, |node, ids| self.exchange.check(node, ids)).await;
        let mut superseded = BTreeMap::<_, Vec<_>>::new();
        let each = erasures.into_iter().zip(answers).map(|((mut job, fragment, proofs), answers)| {
            job.is_put_off = answers.len() < proofs.len();
            job.found.0.retain(|it| !answers.contains(&(*it, false)));
            if !job.is_put_off && self.is_current(&job) && proofs.iter().all(|it| job.found.0.contains(it)) {
                self.holder.give_up(job.id(fragment), job.kept.stored.stripe, proofs.is_empty());
                job.kept.own.retain(|it| *it != fragment);
                job.found.0.retain(|it| *it != (job.target.me, fragment));
                if proofs.iter().map(|(_, it)| *it).eq(job.target.layout.fragments()) {
                    let Stored { id, stripe, .. } = job.kept.stored;
                    let is_dead = |(node, it): &&Place| {
                        *node != job.target.me && it.needed() != job.target.layout.data()
                    };
                    for (node, _) in job.found.0.iter().filter(is_dead) {
                        superseded.entry((*node, (stripe, job.survey.epoch))).or_default().push(id.chunk);
                    }
                }
            }
            job
        });
        let jobs = each.collect();
        // Full drives would otherwise evict live fragments, until the others' next passes find the dead ones.
        for ((node, group), chunks) in superseded {
            self.locator.tell(node, &Message::Superseded(group, chunks));
        }
        jobs
    }

    async fn write(&self, writings: Vec<Writing>, pass: &Pass) -> Vec<Job> {
        let sources = writings.iter().map(|it| (&it.job, &it.from));
        let answers =
            ask_holders(sources, |node, ids| self.exchange.read(node, ids, Urgency::Background)).await;
        let (mut jobs, mut orders) = (Vec::new(), Vec::new());
        for (Writing { mut job, from, to, reason }, answers) in writings.into_iter().zip(answers) {
            job.is_put_off = answers.len() < from.len();
            let mut sources = Vec::new();
            for (place, bytes) in answers {
                match bytes {
                    Some(bytes) => sources.push((place.1, bytes)),
                    None => job.found.0.retain(|it| *it != place),
                }
            }
            if sources.len() == from.len() {
                orders.push((jobs.len(), sources, to, job.target.layout, reason));
            }
            jobs.push(job);
        }
        if orders.is_empty() {
            return jobs;
        }
        // Each is left for later unless its fragments come back.
        orders.iter().for_each(|(at, ..)| jobs[*at].is_put_off = true);
        let make_all = move || {
            Vec::from_iter(orders.into_iter().filter_map(|(at, sources, to, layout, reason)| {
                Some((at, make(sources, &to, layout)?, to, reason))
            }))
        };
        // A refusal is about one reason and one namespace.
        let mut by_holder = BTreeMap::<_, Vec<Made>>::new();
        for (at, made, to, reason) in spawn_blocking(make_all).await.unwrap_or_default() {
            jobs[at].is_put_off = false;
            for ((node, fragment), bytes) in to.into_iter().zip(made) {
                let key = (node, reason, jobs[at].kept.stored.namespace.clone());
                by_holder.entry(key).or_default().push((at, fragment, bytes.into()));
            }
        }
        let writes = by_holder.iter().map(|((to, reason, _), it)| self.give(&jobs, it, *to, *reason, pass));
        for (((node, ..), made), taken) in by_holder.iter().zip(join_all(writes).await) {
            made[..taken].iter().for_each(|(at, fragment, _)| jobs[*at].found.0.push((*node, *fragment)));
            made[taken..].iter().for_each(|(at, ..)| jobs[*at].target.unable.push(*node));
        }
        jobs
    }

    /// Returns how many of the first of `made` were taken.
    async fn give(&self, jobs: &[Job], made: &[Made], to: NodeId, reason: Reason, pass: &Pass) -> usize {
        let writes = pass
            .writes
            .borrow_mut()
            .entry(to)
            .or_insert_with(|| Semaphore::new(WRITES_TO_A_HOLDER).into())
            .clone();
        let _permit = writes.acquire().await;
        let (mut taken, mut at_once) = (0, made.len());
        while let Some(some) = made[taken..].chunks(at_once).next() {
            match self.offer(jobs, some, to, reason).await {
                Ok(()) => taken += some.len(),
                Err(Refusal::Unable) => break,
                // The first are the most recent. They may fit, or be worth evicting for.
                Err(_) if some.len() > 1 => at_once = some.len() / 2,
                Err(refusal) => {
                    let namespace = &jobs[some[0].0].kept.stored.namespace;
                    let quota = (refusal == Refusal::OverQuota).then(|| namespace.clone());
                    pass.refusals.borrow_mut().push((to, quota, reason));
                    break;
                }
            }
        }
        pass.written.update(|count| count + taken as u64);
        taken
    }

    async fn offer(&self, jobs: &[Job], made: &[Made], to: NodeId, reason: Reason) -> Receipt {
        let fragments = made.iter().map(|(at, fragment, bytes)| {
            let (kept, id) = (&jobs[*at].kept, jobs[*at].id(*fragment));
            let stored = Stored { id, bytes: bytes.len() as u32, ..kept.stored.clone() };
            // Only now, since whatever time passes until it arrives makes it seem more recent.
            (Put { stored, claim: self.holder.passed_on(id.chunk, kept.record) }, bytes.clone())
        });
        self.placer.give(Arc::new(Fragments(fragments.collect(), reason)), to, Urgency::Background).await
    }
}

/// Asks each holder once about all its places. For each job it gives the answers that have come in time.
async fn ask_holders<'a, T, F: Future<Output = std::io::Result<Vec<T>>>>(
    jobs: impl Iterator<Item = (&'a Job, &'a Vec<Place>)>,
    ask: impl Fn(NodeId, Vec<FragmentId>) -> F,
) -> Vec<Vec<(Place, T)>> {
    let (mut by_holder, mut answers) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
    for (job, places) in jobs {
        for &(node, fragment) in places {
            by_holder.entry(node).or_default().push((answers.len(), job.id(fragment)));
        }
        answers.push(Vec::new());
    }
    let questions = || by_holder.iter().flat_map(|(node, all)| all.chunks(MAX_ITEMS).map(|it| (*node, it)));
    let asked = questions()
        .map(|(node, some)| timeout(READ_TIMEOUT, ask(node, some.iter().map(|it| it.1).collect())));
    for ((node, some), replies) in questions().zip(join_all(asked).await) {
        for (&(at, id), reply) in some.iter().zip(replies.into_iter().flatten().flatten()) {
            answers[at].push(((node, id.fragment), reply));
        }
    }
    answers
}

/// The bytes for each of `to`.
fn make(sources: Vec<(Fragment, Bytes)>, to: &[Place], layout: Layout) -> Option<Vec<Vec<u8>>> {
    if let ([(have, bytes)], [(_, wanted)]) = (&sources[..], to)
        && have == wanted
    {
        return Some(vec![slice(bytes).into()]);
    }
    if sources.len() == layout.data() {
        let lost = Vec::from_iter(to.iter().map(|(_, fragment)| *fragment));
        return rebuild(sources, &lost);
    }
    let mut all = recut(sources, layout)?;
    Some(to.iter().map(|(_, fragment)| std::mem::take(&mut all[fragment.index()])).collect())
}

impl Pass {
    fn refuses(&self, node: NodeId, kept: &Kept, reason: Reason) -> bool {
        self.refusals.borrow().iter().any(|(who, within, why)| {
            (*who, *why) == (node, reason) && within.as_ref().is_none_or(|it| *it == kept.stored.namespace)
        })
    }
}

impl Job {
    fn id(&self, fragment: Fragment) -> FragmentId {
        FragmentId { fragment, ..self.kept.stored.id }
    }
}

impl Payload for Fragments {
    fn fragments(&self) -> (Vec<Put>, Vec<Vec<&[u8]>>) {
        self.0.iter().map(|(put, bytes)| (put.clone(), vec![&bytes[..]])).unzip()
    }

    fn reason(&self) -> Reason {
        self.1
    }
}
