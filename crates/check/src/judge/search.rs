//! Whether some order of a session's calls, each at a moment within its span, explains every answer.
//!
//! This is Lowe's just-in-time linearization. It sweeps through time, and keeps every world that the answers
//! so far allow. A call is placed only when it, or a call after it, has to be. So the first answer that leaves
//! no world is the one to show.

use std::collections::VecDeque;

use foldhash::{HashMap, HashSet};

use super::model::{State, Step};
use crate::record::{BlockNo, Call, Micros};

/// The load gives up a session after a few unconfirmed calls, which keeps real searches far below this.
const MAX_WORLDS: usize = 500_000;

/// What one call may or must have done.
pub(super) struct Event<'a> {
    pub(super) call: Option<&'a Call>,
    pub(super) start: Micros,
    /// `None` if it may still land.
    pub(super) end: Option<Micros>,
    pub(super) claim: Claim,
}

pub(super) enum Claim {
    Certain(Step),
    Possible(Step),
    /// The session listed these blocks, from this position on, at some time before the end.
    Once(usize, Vec<BlockNo>),
}

/// Why a history was not accepted, and at which event.
pub(super) enum Failure {
    Impossible(usize),
    Undecided(usize),
}

/// A state, and the events in flight that have already taken effect, in order of their numbers.
#[derive(Clone, Default)]
struct World {
    state: State,
    certain: Vec<usize>,
    possible: Vec<usize>,
}

pub(super) fn linearize(events: &[Event<'_>]) -> Result<(), Failure> {
    let starts = events.iter().enumerate().map(|(index, event)| (event.start, false, index));
    let ends = events.iter().enumerate().filter_map(|(index, event)| Some((event.end?, true, index)));
    let mut moments: Vec<_> = starts.chain(ends).collect();
    moments.sort_unstable();

    let remembers = events.iter().any(|event| matches!(event.claim, Claim::Once(..)));
    let mut search = Search { events, pending: Vec::new(), past: remembers.then(HashSet::default) };
    let mut worlds = vec![World::default()];
    for (_, is_end, index) in moments {
        if is_end {
            worlds = search.settle(worlds, index)?;
            search.pending.retain(|&other| other != index);
        } else {
            search.pending.push(index);
        }
    }
    Ok(())
}

struct Search<'a> {
    events: &'a [Event<'a>],
    pending: Vec<usize>,
    /// Every state that any world has been in, if a stale read will ask.
    past: Option<HashSet<State>>,
}

impl Search<'_> {
    /// The worlds in which event `due` is over.
    fn settle(&mut self, worlds: Vec<World>, due: usize) -> Result<Vec<World>, Failure> {
        let claim = &self.events[due].claim;
        if let Claim::Once(at, blocks) = claim {
            self.explore(worlds.clone(), due)?;
            let was = self.past.iter().flatten().any(|state| state.lists(*at, blocks));
            return if was { Ok(worlds) } else { Err(Failure::Impossible(due)) };
        }
        let mut next = if matches!(claim, Claim::Possible(_)) { worlds.clone() } else { Vec::new() };
        next.extend(self.explore(worlds, due)?);
        for world in &mut next {
            world.certain.retain(|&index| index != due);
            world.possible.retain(|&index| index != due);
        }
        next.sort_by_key(|world| world.possible.len());
        let mut kept = Visited::default();
        next.retain(|world| kept.admit(world));
        if next.is_empty() { Err(Failure::Impossible(due)) } else { Ok(next) }
    }

    /// Applies pending events in every order, each up to the point at which `due` has taken effect.
    fn explore(&mut self, worlds: Vec<World>, due: usize) -> Result<Vec<World>, Failure> {
        let (mut queue, mut visited, mut reached) = (VecDeque::from(worlds), Visited::default(), Vec::new());
        while let Some(mut world) = queue.pop_front() {
            self.place_reads(&mut world);
            if !visited.admit(&world) {
                continue;
            }
            if visited.count > MAX_WORLDS {
                return Err(Failure::Undecided(due));
            }
            self.past.iter_mut().for_each(|past| _ = past.insert(world.state.clone()));
            if world.has(due) {
                reached.push(world);
                continue;
            }
            for &index in self.pending.iter().filter(|&&index| !world.has(index)) {
                let (step, is_certain) = match &self.events[index].claim {
                    Claim::Certain(step) => (step, true),
                    Claim::Possible(step) => (step, false),
                    Claim::Once(..) => continue,
                };
                let Some(state) = world.state.after(step) else { continue };
                let mut next =
                    World { state, certain: world.certain.clone(), possible: world.possible.clone() };
                insert(if is_certain { &mut next.certain } else { &mut next.possible }, index);
                queue.push_back(next);
            }
        }
        Ok(reached)
    }

    /// A read that fits and teaches nothing can be placed at once, since waiting gains nothing.
    fn place_reads(&self, world: &mut World) {
        for &index in &self.pending {
            if let Claim::Certain(
                step @ (Step::See { .. }
                | Step::Absent
                | Step::Home(_)
                | Step::HomeOrMigrated(_)
                | Step::Holds(..)),
            ) = &self.events[index].claim
                && !world.has(index)
                && world.state.after(step).is_some_and(|state| state == world.state)
            {
                insert(&mut world.certain, index);
            }
        }
    }
}

impl World {
    fn has(&self, index: usize) -> bool {
        self.certain.contains(&index) || self.possible.contains(&index)
    }
}

/// Of two like worlds, the one that has used up fewer of the possible events can do all that the other can.
#[derive(Default)]
struct Visited {
    used: HashMap<(State, Vec<usize>), Vec<Vec<usize>>>,
    count: usize,
}

impl Visited {
    fn admit(&mut self, world: &World) -> bool {
        let rivals = self.used.entry((world.state.clone(), world.certain.clone())).or_default();
        if rivals.iter().any(|rival| rival.iter().all(|index| world.possible.contains(index))) {
            return false;
        }
        rivals.push(world.possible.clone());
        self.count += 1;
        true
    }
}

fn insert(sorted: &mut Vec<usize>, index: usize) {
    sorted.insert(sorted.partition_point(|&other| other < index), index);
}
