//! One session as the documents describe it, with nothing concurrent about it.
//!
//! A refusal is always allowed and changes nothing, so it is no step. Progress is checked elsewhere.

use tensorkeel_core::Stamp;

use crate::record::{BlockNo, Host, Micros};

/// A session's blocks. Those that a fork brought are unknown until somebody sees them.
pub(super) type List = Vec<Option<BlockNo>>;

#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
pub(super) struct State {
    /// The highest epoch that any handle had.
    floor: Option<Stamp>,
    session: Option<Session>,
}

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
struct Session {
    /// When the call that created it began.
    born: Micros,
    incarnation: Option<Stamp>,
    /// The epoch of the one handle that may write, if anybody has it.
    writer: Option<Stamp>,
    /// Unknown after a host has handed it over by itself.
    home: Option<Host>,
    /// After an unconfirmed fork, even the length is unknown.
    blocks: Option<List>,
}

/// A call and its answer, as one atomic step.
#[derive(Debug, Clone, PartialEq)]
pub(super) enum Step {
    /// `grant` is missing if the call was not confirmed.
    Open {
        host: Host,
        began: Micros,
        grant: Option<Grant>,
    },
    /// The second half of a fork. It opens a child that already has exactly these blocks.
    Create {
        host: Host,
        began: Micros,
        grant: Option<Grant>,
    },
    /// A read, or the first half of a fork, which sees no more than `limit` blocks.
    See {
        blocks: List,
        limit: Option<u32>,
    },
    Absent,
    Append {
        epoch: Stamp,
        at: usize,
        truncate: bool,
        blocks: Vec<BlockNo>,
    },
    /// It never hits a session that was created after the call ended.
    Free {
        ended: Micros,
    },
    Home(Host),
    /// As `Home`, where it may have migrated there unasked. That supersedes its handles as any move does.
    HomeOrMigrated(Host),
    /// It is absent, or its home is one of these hosts, which were forgotten at the time. It may have migrated there.
    Homeless {
        hosts: Vec<Host>,
        migrates: bool,
    },
    Move(Host),
    /// The shard began this generation, empty.
    Lose(u32),
    /// Its home evicted all of it, and left it idle until the open with this epoch.
    Expire(Option<Stamp>),
    /// This host is stopping or being drained, and moved it away.
    Leave(Host),
    /// A resolve by keys found this block at this position.
    Holds(usize, BlockNo),
}

/// A handle, and what its resolves showed of the blocks with which it began.
#[derive(Debug, Clone, PartialEq)]
pub(super) struct Grant {
    pub(super) incarnation: Stamp,
    pub(super) epoch: Stamp,
    pub(super) blocks: List,
}

impl State {
    /// The state after `step`, if its answer is possible in this one.
    pub(super) fn after(&self, step: &Step) -> Option<Self> {
        let mut floor = self.floor;
        if let Step::Open { grant: Some(grant), .. } | Step::Create { grant: Some(grant), .. } = step {
            // No identity is ever reused.
            let first = if self.session.is_some() { grant.epoch } else { grant.incarnation };
            if Some(first) <= floor {
                return None;
            }
            floor = Some(grant.epoch);
        }
        let session = match (step, &self.session) {
            (Step::Open { host, began, grant }, None) => {
                Some(Session::new(*host, *began, Some(List::new())).opened(*host, grant.as_ref())?)
            }
            (Step::Create { host, began, grant }, None) => {
                Some(Session::new(*host, *began, None).opened(*host, grant.as_ref())?)
            }
            (Step::Absent | Step::Homeless { .. } | Step::Free { .. }, None) => None,
            (Step::Free { ended }, Some(session)) if session.born <= *ended => None,
            (Step::Lose(generation), Some(_)) if floor.is_none_or(|floor| floor.generation < *generation) => {
                None
            }
            (Step::Expire(until), _) if until.is_some() && floor >= *until => return None,
            (Step::Expire(_), Some(session))
                if session.blocks.as_ref().is_none_or(|list| !list.is_empty()) =>
            {
                None
            }
            (step, Some(session)) => Some(session.after(step)?),
            (_, None) => return None,
        };
        Some(Self { floor, session })
    }

    /// Whether the session may list `blocks` from `at` on.
    pub(super) fn lists(&self, at: usize, blocks: &[BlockNo]) -> bool {
        self.session.as_ref().is_some_and(|it| it.blocks.as_ref().is_none_or(|list| stand(list, at, blocks)))
    }
}

impl Session {
    fn new(home: Host, born: Micros, blocks: Option<List>) -> Self {
        Self { born, incarnation: None, writer: None, home: Some(home), blocks }
    }

    fn after(&self, step: &Step) -> Option<Self> {
        match step {
            Step::Open { host, grant, .. } | Step::Create { host, grant, .. } => {
                self.opened(*host, grant.as_ref())
            }
            Step::See { blocks, limit } => self.seen(blocks, *limit),
            Step::Append { epoch, at, truncate, blocks } => self.appended(*epoch, *at, *truncate, blocks),
            Step::Home(host) => {
                self.home.is_none_or(|home| home == *host).then(|| Self { home: Some(*host), ..self.clone() })
            }
            Step::Homeless { hosts, .. } if self.home.is_none_or(|home| hosts.contains(&home)) => {
                Some(self.clone())
            }
            Step::Homeless { migrates, .. } => {
                migrates.then(|| Self { home: None, writer: None, ..self.clone() })
            }
            Step::Leave(host) => self.home.is_none_or(|home| home == *host).then(|| Self {
                home: None,
                writer: None,
                ..self.clone()
            }),
            Step::Holds(at, block) => {
                self.blocks.as_ref().is_none_or(|list| stand(list, *at, &[*block])).then(|| self.clone())
            }
            Step::Move(to) | Step::HomeOrMigrated(to) if self.home == Some(*to) => Some(self.clone()),
            Step::Move(to) | Step::HomeOrMigrated(to) => {
                Some(Self { home: Some(*to), writer: None, ..self.clone() })
            }
            Step::Absent | Step::Free { .. } | Step::Lose(_) | Step::Expire(_) => None,
        }
    }

    fn opened(&self, home: Host, grant: Option<&Grant>) -> Option<Self> {
        let home = Some(home);
        let Some(grant) = grant else { return Some(Self { home, writer: None, ..self.clone() }) };
        if self.incarnation.is_some_and(|known| known != grant.incarnation) {
            return None;
        }
        let seen = self.seen(&grant.blocks, None)?;
        Some(Self { home, incarnation: Some(grant.incarnation), writer: Some(grant.epoch), ..seen })
    }

    fn seen(&self, shown: &List, limit: Option<u32>) -> Option<Self> {
        let limit = limit.map_or(usize::MAX, |limit| limit as usize);
        let Some(list) = &self.blocks else {
            return Some(Self { blocks: (shown.len() < limit).then(|| shown.clone()), ..self.clone() });
        };
        let differ = |(had, shown): (&Option<_>, &Option<_>)| had.zip(*shown).is_some_and(|(a, b)| a != b);
        if list.len().min(limit) != shown.len() || list.iter().zip(shown).any(differ) {
            return None;
        }
        let mut next = self.clone();
        next.blocks.iter_mut().flatten().zip(shown).for_each(|(had, shown)| *had = had.or(*shown));
        Some(next)
    }

    fn appended(&self, epoch: Stamp, at: usize, truncate: bool, new: &[BlockNo]) -> Option<Self> {
        let list = self.blocks.as_ref().filter(|list| at <= list.len())?;
        if self.writer != Some(epoch) {
            return (!new.is_empty() && stand(list, at, new)).then(|| self.clone());
        }
        let overlap = if truncate { 0 } else { new.len().min(list.len() - at) };
        if !stand(list, at, &new[..overlap]) {
            return None;
        }
        let mut next = self.clone();
        let list = next.blocks.as_mut()?;
        if truncate {
            list.truncate(at);
        }
        list.extend(new[overlap..].iter().copied().map(Some));
        Some(next)
    }
}

fn stand(list: &List, at: usize, blocks: &[BlockNo]) -> bool {
    let there = list.get(at..at + blocks.len());
    there
        .is_some_and(|there| there.iter().zip(blocks).all(|(had, block)| had.is_none_or(|had| had == *block)))
}
