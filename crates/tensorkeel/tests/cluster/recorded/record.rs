//! What clients sent and got, and a judge that takes its rules from `docs/semantics.md`.
//!
//! A session has one writer at a time, so what it may list at each moment is a small set that needs no search.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use tensorkeel_client::{Blocks, Error, Version};

use super::contents::contents;

/// After this long without an open, a session that has no bytes left may expire.
const IDLE: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Record {
    pub(super) sessions: BTreeMap<String, History>,
    /// The blocks of each put, and its outcome.
    pub(super) puts: Vec<(Vec<u32>, Result<(), Error>)>,
    /// The keys that each resolve asked for, and what it got.
    pub(super) lookups: Vec<(Vec<u32>, View)>,
    /// What appends and puts returned.
    pub(super) versions: BTreeMap<u32, Version>,
}

#[derive(Default)]
pub(super) struct History {
    /// One after another.
    pub(super) steps: Vec<Timed<Step>>,
    /// Reads and forks, at any time.
    pub(super) reads: Vec<Timed<View>>,
}

#[derive(Debug)]
pub(super) struct Timed<T> {
    pub(super) began: Instant,
    pub(super) ended: Instant,
    pub(super) what: T,
}

#[derive(Debug)]
pub(super) enum Step {
    /// It succeeded, and the session had this length.
    Open(u32),
    /// Through the handle of the last open.
    Resolve(View),
    /// An append, a truncate, both at once, or a free.
    Change { keep: u32, add: Vec<u32>, outcome: Result<(), Error> },
    /// An append through a handle from before a stop.
    OldHandle(Result<(), Error>),
    /// Every node was killed.
    Loss,
}

#[derive(Debug)]
pub(super) struct View {
    pub(super) numbers: Vec<u32>,
    versions: Vec<Version>,
    pub(super) missed: u32,
    is_stale: bool,
    /// The blocks whose bytes were not those of their key.
    wrong: Vec<u32>,
}

type Lists = BTreeSet<Vec<u32>>;

impl Record {
    pub(super) fn judge(&self) -> Result<()> {
        for (name, history) in &self.sessions {
            if let Err(violation) = history.judge() {
                let steps = history.steps.iter().map(|step| format!("{step:?}\n"));
                bail!("{name}: {violation}\n{}", steps.collect::<String>());
            }
        }
        let refused =
            self.puts.iter().filter(|(_, outcome)| outcome.as_ref().is_err_and(Error::is_retryable));
        let refused: BTreeSet<_> = refused.flat_map(|(numbers, _)| numbers).collect();
        for (asked, view) in &self.lookups {
            ensure!(view.shows(asked), "keys {asked:?} gave {view:?}");
            ensure!(!view.numbers.iter().any(|it| refused.contains(it)), "a refused put shows in {view:?}");
        }
        for view in self.views() {
            ensure!(view.wrong.is_empty(), "wrong bytes in {view:?}");
            for (number, version) in view.numbers.iter().zip(&view.versions) {
                ensure!(
                    self.versions.get(number).is_none_or(|it| it == version),
                    "wrong version in {view:?}"
                );
            }
        }
        Ok(())
    }

    pub(super) fn views(&self) -> impl Iterator<Item = &View> {
        let reads = self.sessions.values().flat_map(|history| &history.reads).map(|read| &read.what);
        let resolves = self.steps().filter_map(|step| match step {
            Step::Resolve(view) => Some(view),
            _ => None,
        });
        reads.chain(resolves).chain(self.lookups.iter().map(|(_, view)| view))
    }

    pub(super) fn changes(&self) -> impl Iterator<Item = &Result<(), Error>> {
        self.steps().filter_map(|step| match step {
            Step::Change { outcome, .. } => Some(outcome),
            _ => None,
        })
    }

    fn steps(&self) -> impl Iterator<Item = &Step> {
        self.sessions.values().flat_map(|history| &history.steps).map(|step| &step.what)
    }
}

impl History {
    fn judge(&self) -> Result<()> {
        // What the session may list before the first step, and after each.
        let mut possible = vec![Lists::from([Vec::new()])];
        let mut opened = None;
        for (index, step) in self.steps.iter().enumerate() {
            let mut before = possible[index].clone();
            if opened.is_some_and(|opened| step.ended - opened > IDLE) {
                before.insert(Vec::new());
            }
            let after = step.what.after(&before);
            ensure!(!after.is_empty(), "step {index} does not follow from {before:?}: {step:?}");
            possible.push(after);
            if matches!(step.what, Step::Open(_)) {
                opened = Some(step.began);
            }
        }
        for read in &self.reads {
            let first = self.steps.partition_point(|step| step.ended < read.began);
            let last = self.steps.partition_point(|step| step.began < read.ended);
            let is_explained = match read.what.is_stale {
                true => possible[..=last].iter().flatten().any(|list| list.starts_with(&read.what.numbers)),
                false => possible[first..=last].iter().flatten().any(|list| read.what.shows(list)),
            };
            ensure!(is_explained, "during steps {first}..{last} it never listed {read:?}");
        }
        Ok(())
    }
}

impl Step {
    /// Empty if this step cannot have happened.
    fn after(&self, before: &Lists) -> Lists {
        let lists = before.iter().cloned();
        match self {
            Self::Open(len) => lists.filter(|list| list.len() == *len as usize).collect(),
            Self::Resolve(view) => lists.filter(|list| view.shows(list)).collect(),
            Self::Change { keep, add, outcome } => {
                let changed =
                    before.iter().map(|list| list.iter().take(*keep as usize).chain(add).copied().collect());
                match outcome {
                    Ok(()) => changed.collect(),
                    Err(Error::Unconfirmed(_)) => lists.chain(changed).collect(),
                    Err(error) => lists.filter(|_| error.is_retryable()).collect(),
                }
            }
            Self::OldHandle(outcome) => lists.filter(|_| matches!(outcome, Err(Error::Moved(_)))).collect(),
            Self::Loss => lists.chain([Vec::new()]).collect(),
        }
    }
}

impl View {
    pub(super) fn of(blocks: &Blocks) -> Self {
        let numbers = blocks.iter().map(|block| u32::from_le_bytes(block.key().try_into().unwrap()));
        let numbers: Vec<_> = numbers.collect();
        let wrong = blocks.iter().zip(&numbers).filter(|(block, number)| block.data() != contents(**number));
        Self {
            wrong: wrong.map(|(_, number)| *number).collect(),
            versions: blocks.iter().map(|block| block.version()).collect(),
            missed: blocks.missed(),
            is_stale: blocks.stale(),
            numbers,
        }
    }

    fn shows(&self, list: &[u32]) -> bool {
        list.starts_with(&self.numbers) && list.len() == self.numbers.len() + self.missed as usize
    }
}

#[test]
fn the_judge_refuses_what_the_promises_rule_out() {
    let change = |keep, add: &[u32], outcome| Step::Change { keep, add: add.into(), outcome };
    let view = |numbers: &[u32]| View {
        numbers: numbers.into(),
        versions: Vec::new(),
        missed: 0,
        is_stale: false,
        wrong: Vec::new(),
    };
    let is_fine = |steps: Vec<Step>, read: Option<View>| {
        let start = Instant::now();
        let at = |ms: usize| start + Duration::from_millis(ms as u64);
        let steps = [change(0, &[1, 2], Ok(()))].into_iter().chain(steps).enumerate();
        let steps = steps.map(|(index, what)| Timed { began: at(2 * index), ended: at(2 * index + 1), what });
        let reads = read.map(|what| Timed { began: at(100), ended: at(101), what });
        History { steps: steps.collect(), reads: Vec::from_iter(reads) }.judge().is_ok()
    };
    let (unconfirmed, refused) = (Error::Unconfirmed(String::new()), Error::Full(String::new()));

    assert!(is_fine(vec![change(2, &[3], Err(unconfirmed)), Step::Open(3)], Some(view(&[1, 2, 3]))));
    assert!(is_fine(vec![Step::Loss, Step::Open(0)], None));
    assert!(!is_fine(vec![Step::Open(0)], None), "a lost append");
    assert!(!is_fine(vec![change(2, &[3], Err(refused)), Step::Open(3)], None), "a refused append");
    assert!(!is_fine(vec![change(0, &[], Ok(())), Step::Loss, Step::Open(2)], None), "an older state");
    assert!(!is_fine(vec![change(1, &[3], Ok(()))], Some(view(&[1, 2]))), "a truncated block");
    assert!(!is_fine(vec![Step::OldHandle(Ok(()))], None), "an old handle");
}
