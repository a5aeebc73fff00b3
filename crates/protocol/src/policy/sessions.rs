//! Moves busy sessions off nodes that have clearly more turns than the rest.
//!
//! That helps only if the router sends turns to a session's home. One that chooses hosts itself opens the session
//! where it likes, and the move was wasted. It shows in two ways: it takes sessions from node to node all the
//! time, or it takes back those that were moved. So the policy begins with two moves a round, allows more only as
//! earlier ones hold, and stops on either sign.

use tensorkeel_core::policy::{Action, Load, Proposal, SessionLoad};

use super::meter::TURN_WINDOW;
use super::{Policy, descending, least, mean};

/// A node is relieved once it has this share more turns than the mean, and more than chance would explain.
const EXCESS: f64 = 0.12;
const STANDARD_DEVIATIONS: f64 = 1.5;
/// Below this many turns a second, a node is not busy whatever the others do.
const MIN_TURNS_PER_S: f64 = 5.0;
/// A move must leave the target this far short of where the source was, as a share of the gap between them.
const MIN_GAIN: f64 = 0.25;
/// With more pulls than this for each turn, the router is taken to choose hosts itself.
const MAX_PULLS: f64 = 0.02;
const FIRST_MOVES: f64 = 2.0;
const MAX_MOVES: f64 = 32.0;

/// The default policy for sessions.
#[derive(Debug, Clone, Copy)]
pub struct SpreadSessions;

impl Policy for SpreadSessions {
    fn name(&self) -> &'static str {
        "sessions"
    }

    fn purpose(&self) -> &'static str {
        "moves busy sessions off loaded hosts, while the router follows them"
    }

    fn rounds_to_act(&self) -> u32 {
        3
    }

    fn propose(&self, load: &Load) -> Vec<Proposal> {
        let mut turns: Vec<_> = load.nodes.iter().map(|node| node.turns_per_s).collect();
        let mut room: Vec<_> = load.nodes.iter().map(|node| node.available_bytes).collect();
        let mut movable: Vec<Vec<_>> = load.nodes.iter().map(|node| node.sessions.iter().collect()).collect();
        let mean = mean(&turns);
        let noise = STANDARD_DEVIATIONS * (mean / TURN_WINDOW.as_secs_f64()).sqrt();
        let limit = (mean + noise.max(mean * EXCESS)).max(MIN_TURNS_PER_S);

        let next = || {
            let mut loaded = descending(&turns).into_iter().take_while(|node| turns[*node] > limit);
            let (from, to, place) = loaded.find_map(|from| {
                best_move(&movable[from], turns[from], &turns, &room).map(|(to, place)| (from, to, place))
            })?;
            let SessionLoad { session, turns_per_s, bytes } = movable[from].swap_remove(place);
            let [source, target] = [from, to].map(|node| &load.nodes[node].name);
            let reason = format!(
                "{source} has {:.1} turns a second against a mean of {mean:.1}, {turns_per_s:.1} of them in this \
                 session; {target} has {:.1}",
                turns[from], turns[to]
            );
            turns[from] -= turns_per_s;
            turns[to] += turns_per_s;
            room[to] -= bytes;
            Some(Proposal {
                action: Action::MoveSession { session: session.clone(), to: target.clone() },
                reason,
            })
        };
        std::iter::from_fn(next).take(allowance(load)).collect()
    }
}

/// How many moves this round may make.
fn allowance(load: &Load) -> usize {
    let (pulls, turns) =
        load.nodes.iter().fold((0.0, 0.0), |sum, node| (sum.0 + node.pulls_per_s, sum.1 + node.turns_per_s));
    let is_resisted = load.undone_moves > 0.5 && load.undone_moves > load.recent_moves / 4.0;
    if is_resisted || pulls > turns * MAX_PULLS {
        return 0;
    }
    (load.recent_moves / 2.0).clamp(FIRST_MOVES, MAX_MOVES) as usize
}

/// The target and the session that bring a node with `source` turns and the least busy one closest together.
fn best_move(sessions: &[&SessionLoad], source: f64, turns: &[f64], room: &[u64]) -> Option<(usize, usize)> {
    let smallest = sessions.iter().map(|session| session.bytes).min()?;
    let to = least(turns.iter().copied().enumerate().filter(|(node, _)| room[*node] >= smallest))?;
    let gap = source - turns[to];
    let helps =
        |session: &SessionLoad| session.bytes <= room[to] && session.turns_per_s <= gap * (1.0 - MIN_GAIN);
    let candidates = sessions.iter().enumerate().filter(|(_, session)| helps(session));
    Some((to, least(candidates.map(|(place, session)| (place, (session.turns_per_s - gap / 2.0).abs())))?))
}
