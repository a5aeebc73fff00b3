//! Clients that write, read, fork, move and put from every host, and record each answer.

use std::cell::{Cell, RefCell};
use std::time::{Duration, Instant};

use anyhow::Result;
use futures::future::{join_all, try_join_all};
use rand::prelude::*;
use tensorkeel_client::{Cache, Error, Session, Version};

use super::contents::{blocks, key};
use super::record::{Record, Step, Timed, View};
use crate::fixture::{Fixture, eventually};

const WRITERS: usize = 8;
const SESSIONS_EACH: usize = 3;
const READERS: usize = 4;
const LONGEST: u32 = 14;
const TIMEOUT: Duration = Duration::from_secs(1);

pub(super) struct Load<'a> {
    cluster: &'a Fixture,
    pub(super) record: RefCell<Record>,
    /// The sessions in use. Each writer has a few.
    names: RefCell<Vec<String>>,
    /// The last handle of each writer.
    handles: RefCell<Vec<Option<Session>>>,
    /// The keys of each conversation that was put since the last survey.
    conversations: RefCell<Vec<Vec<u32>>>,
    rng: RefCell<StdRng>,
    next_number: Cell<u32>,
    is_running: Cell<bool>,
}

impl<'a> Load<'a> {
    pub(super) fn new(cluster: &'a Fixture, seed: u64) -> Self {
        Self {
            cluster,
            record: RefCell::default(),
            names: RefCell::new((0..WRITERS * SESSIONS_EACH).map(|slot| format!("agent-{slot}")).collect()),
            handles: RefCell::new(vec![None; WRITERS]),
            conversations: RefCell::default(),
            rng: RefCell::new(StdRng::seed_from_u64(seed)),
            next_number: Cell::new(0),
            is_running: Cell::new(false),
        }
    }

    /// Runs until `faults` has ended, and every call that was under way then.
    pub(super) async fn during(&self, faults: impl Future<Output = Result<()>>) -> Result<()> {
        self.is_running.set(true);
        let clients = (0..WRITERS + READERS + 1).map(async |client| {
            while self.is_running.get() {
                match client {
                    ..WRITERS => self.write(client).await,
                    WRITERS => self.put().await,
                    _ => self.read().await,
                }
                tokio::time::sleep(Duration::from_millis(5)).await;
            }
        });
        let faults = async {
            let outcome = faults.await;
            self.is_running.set(false);
            outcome
        };
        tokio::join!(join_all(clients), faults).1
    }

    /// Waits until this many more changes have been acknowledged.
    pub(super) async fn progress(&self, changes: usize) -> Result<()> {
        let count = || self.record.borrow().changes().filter(|outcome| outcome.is_ok()).count();
        let goal = count() + changes;
        eventually("changes are acknowledged", async || Ok(count() >= goal)).await
    }

    /// After a stop, and without load.
    pub(super) async fn try_old_handles(&self) -> Result<()> {
        let handles = self.handles.replace(vec![None; WRITERS]);
        for handle in handles.iter().flatten().map(|handle| handle.with_timeout(10 * TIMEOUT)) {
            let (began, add) = (Instant::now(), self.numbers(1));
            eventually("an old handle gets an answer", async || {
                let outcome = handle.append(blocks(&add)).await.map(drop);
                let is_answer =
                    !matches!(outcome, Err(Error::Unavailable(_) | Error::Unconfirmed(_) | Error::Full(_)));
                if is_answer {
                    self.note(handle.name().as_str(), began, Step::OldHandle(outcome));
                }
                Ok(is_answer)
            })
            .await?;
        }
        Ok(())
    }

    pub(super) fn note_loss(&self) {
        let names = Vec::from_iter(self.record.borrow().sessions.keys().cloned());
        names.iter().for_each(|name| self.note(name, Instant::now(), Step::Loss));
    }

    /// Opens and resolves every session that there has been, looks for the latest conversations by keys, and judges the record.
    ///
    /// Returns how many blocks were found and how many missed: of the sessions, and by keys.
    pub(super) async fn survey(&self) -> Result<[(usize, usize); 2]> {
        let names = Vec::from_iter(self.record.borrow().sessions.keys().cloned());
        let (found, missed) = (Cell::new(0), Cell::new(0));
        let hosts = self.cluster.hosts();
        try_join_all(self.cluster.caches.iter().enumerate().map(async |(host, cache)| {
            for name in names.iter().skip(host).step_by(hosts) {
                eventually(&format!("{name} can be opened"), async || {
                    let Some(session) = self.open(cache, name).await else { return Ok(false) };
                    let Some((here, absent)) = self.resolve(&session).await else { return Ok(false) };
                    found.set(found.get() + here);
                    missed.set(missed.get() + absent);
                    Ok(true)
                })
                .await?;
            }
            anyhow::Ok(())
        }))
        .await?;
        let mut by_keys = (0, 0);
        for numbers in self.conversations.take().into_iter().rev().take(6) {
            let (len, here) = (numbers.len(), self.look_up(numbers).await);
            by_keys = (by_keys.0 + here, by_keys.1 + len - here);
        }
        self.record.borrow().judge()?;
        Ok([(found.get(), missed.get()), by_keys])
    }

    pub(super) fn below(&self, limit: usize) -> usize {
        self.rng.borrow_mut().random_range(..limit)
    }

    /// One turn of a session, on any host.
    async fn write(&self, writer: usize) {
        let (slot, cache) = (writer * SESSIONS_EACH + self.below(SESSIONS_EACH), self.any_cache());
        let name = self.names.borrow()[slot].clone();
        let Some(session) = self.open(&cache, &name).await else { return };
        self.handles.borrow_mut()[writer] = Some(session.clone());
        self.resolve(&session).await;
        if self.below(10) == 0 {
            let (began, outcome) = (Instant::now(), self.any_cache().free(&name).await);
            // An open does not keep a delayed free from landing.
            if matches!(outcome, Err(Error::Unconfirmed(_))) {
                self.names.borrow_mut()[slot].push('+');
            }
            return self.note(&name, began, Step::Change { keep: 0, add: Vec::new(), outcome });
        }
        for _ in 0..=self.below(3) {
            let (len, cuts) = (session.len(), session.len() > LONGEST || self.below(6) == 0);
            let keep = if cuts { self.below(len as usize + 1) as u32 } else { len };
            let add = self.numbers(self.below(3) + usize::from(!cuts));
            let mut outcome = self.change(&session, keep, &add).await;
            if matches!(outcome, Err(Error::Unconfirmed(_))) && self.below(2) == 0 {
                outcome = self.change(&session, keep, &add).await;
            }
            if outcome.is_err() {
                return;
            }
        }
    }

    async fn change(&self, session: &Session, keep: u32, add: &[u32]) -> Result<(), Error> {
        let began = Instant::now();
        let outcome = match add {
            [] => session.truncate(keep).await.map(|()| Vec::new()),
            _ if keep == session.len() => session.append(blocks(add)).await,
            _ => session.replace_from(keep, blocks(add)).await,
        };
        let outcome = outcome.map(|versions| self.note_versions(add, versions));
        let step = Step::Change { keep, add: add.into(), outcome: outcome.clone() };
        self.note(session.name().as_str(), began, step);
        outcome
    }

    async fn read(&self) {
        let name = self.names.borrow()[self.below(WRITERS * SESSIONS_EACH)].clone();
        let (cache, began) = (self.any_cache(), Instant::now());
        let target = self.cluster.name(self.below(self.cluster.hosts()));
        let child = format!("child-{}", self.numbers(1)[0]);
        let view = match self.below(5) {
            0 => return drop(cache.move_to(&name, &target).await),
            1 => return drop(cache.prefetch(&name, &target).await),
            2 => {
                let view = async { cache.fork(&name, &child, None).await?.resolve().await }.await;
                drop(cache.free(&child).await);
                view
            }
            _ => cache.read(&name).await,
        };
        let Ok(view) = view else { return };
        let read = Timed { began, ended: Instant::now(), what: View::of(&view) };
        self.record.borrow_mut().sessions.entry(name).or_default().reads.push(read);
    }

    /// A conversation by keys, with each turn on any host.
    async fn put(&self) {
        let mut conversation = Vec::new();
        for _ in 0..3 {
            let (after, add) = (conversation.last().copied().map(key), self.numbers(2));
            let outcome = self.any_cache().put_after(after, blocks(&add)).await;
            let outcome = outcome.map(|versions| self.note_versions(&add, versions));
            self.record.borrow_mut().puts.push((add.clone(), outcome.clone()));
            self.look_up([&conversation[..], &add].concat()).await;
            if outcome.is_err() {
                break;
            }
            conversation.extend(add);
        }
        self.conversations.borrow_mut().extend((!conversation.is_empty()).then_some(conversation));
    }

    /// How many blocks it found.
    async fn look_up(&self, numbers: Vec<u32>) -> usize {
        let keys = Vec::from_iter(numbers.iter().copied().map(key));
        let Ok(view) = self.any_cache().resolve(&keys).await else { return 0 };
        self.record.borrow_mut().lookups.push((numbers, View::of(&view)));
        view.len() as usize
    }

    async fn open(&self, cache: &Cache, name: &str) -> Option<Session> {
        let (began, session) = (Instant::now(), cache.open(name).await.ok()?);
        self.note(name, began, Step::Open(session.len()));
        Some(session)
    }

    /// How many blocks it found, and how many it missed.
    async fn resolve(&self, session: &Session) -> Option<(usize, usize)> {
        let (began, view) = (Instant::now(), View::of(&session.resolve().await.ok()?));
        let counts = (view.numbers.len(), view.missed as usize);
        self.note(session.name().as_str(), began, Step::Resolve(view));
        Some(counts)
    }

    fn note(&self, name: &str, began: Instant, what: Step) {
        let step = Timed { began, ended: Instant::now(), what };
        self.record.borrow_mut().sessions.entry(name.into()).or_default().steps.push(step);
    }

    fn note_versions(&self, numbers: &[u32], versions: Vec<Version>) {
        self.record.borrow_mut().versions.extend(numbers.iter().copied().zip(versions));
    }

    fn any_cache(&self) -> Cache {
        self.cluster.caches[self.below(self.cluster.hosts())].with_timeout(TIMEOUT)
    }

    fn numbers(&self, count: usize) -> Vec<u32> {
        let first = self.next_number.replace(self.next_number.get() + count as u32);
        (first..self.next_number.get()).collect()
    }
}
