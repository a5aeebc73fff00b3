//! Chooses the hardware that was not given, and says what the traffic does to it.

use serde::Serialize;

use crate::costs::{CONTROL_CORES, Costs};
use crate::waits::{Supply, simulate};
use crate::{Error, Traffic, Waits};

const LINKS_GBIT: [f64; 6] = [10., 25., 50., 100., 200., 400.];
const CORES: [f64; 8] = [2., 4., 6., 8., 12., 16., 24., 32.];
/// Memory is chosen for the pauses of so many turns, if drives serve the others.
const SERVED_FROM_MEMORY: f64 = 0.95;
/// Without drives, sessions need free memory to move to.
const FILL_WITHOUT_DRIVES: f64 = 0.8;
/// Of stripes of 3+1 and 6+2. Two hosts keep a copy each, and three 2+1.
const PARITY: [f64; 4] = [1., 2., 1.5, 4. / 3.];
const MOST_SESSIONS_A_HOST: f64 = 1e6;
const DAY_S: f64 = 86_400.;

/// What is asked for, and the hardware that is settled already.
#[derive(Debug, Clone)]
pub struct Wishes {
    /// The most that the slowest 1% of turns should wait on average.
    pub tail_s: f64,
    /// How long an idle session should be kept.
    pub keep_s: f64,
    /// What a host holds besides the cache.
    pub weights_bytes: f64,
    /// How many times a day the drives may be written over.
    pub drive_writes: f64,
    /// Whether payloads go through TLS.
    pub encrypts: bool,
    /// The node's `memory`.
    pub memory_bytes: Option<f64>,
    /// The node's `cache_disk`. Zero is for no drives.
    pub disk_bytes: Option<f64>,
    /// Of all cards together, each way.
    pub link_bytes_per_s: Option<f64>,
    /// For the node, and for the ranks' checks.
    pub cores: Option<f64>,
}

/// One host's, as in [`Wishes`].
#[derive(Debug, Clone, Copy, PartialEq, Serialize)]
#[expect(missing_docs, reason = "Wishes explains them")]
pub struct Hardware {
    pub memory_bytes: f64,
    pub disk_bytes: f64,
    pub link_bytes_per_s: f64,
    pub cores: f64,
}

/// One host under the traffic. Its rates are means.
#[derive(Debug, Clone, PartialEq, Serialize)]
pub struct Plan {
    /// As given, or chosen.
    #[serde(flatten)]
    pub host: Hardware,
    /// Its share.
    pub turns_per_s: f64,
    /// How long an idle session stays in memory.
    pub in_memory_s: f64,
    /// How long it stays anywhere.
    pub kept_s: f64,
    /// The share of turns that are read from drives.
    pub from_drives: f64,
    /// The share of turns whose session has gone.
    pub missed: f64,
    /// To its drives, with parity.
    pub written_bytes_per_s: f64,
    /// What its drives should be able to do, so that reads can fill the link.
    pub drives_bytes_per_s: f64,
    /// What they bear, if more is written.
    pub write_budget_bytes_per_s: Option<f64>,
    /// Each way.
    pub used_link_bytes_per_s: f64,
    /// By the node and the ranks' checks.
    pub used_cores: f64,
    /// `None` if it cannot keep up.
    pub waits: Option<Waits>,
    /// The same on processors that take a third longer.
    pub waits_on_slower_cores: Option<Waits>,
    /// Whether the longest sessions have too little room to change hosts.
    pub is_cramped: bool,
}

impl Plan {
    /// Takes the least link, and then the fewest cores, that give the wished tail.
    ///
    /// If none do, it takes the least that come within a tenth of the best.
    pub fn new(traffic: &Traffic, wishes: &Wishes) -> Result<Self, Error> {
        if !(1. ..=MOST_SESSIONS_A_HOST * f64::from(traffic.hosts)).contains(&traffic.sessions) {
            return Err(Error("there must be a session, and at most a million for each host".into()));
        }
        // A turn needs all of its session in memory at once, whatever the drives hold.
        let least = wishes.weights_bytes + traffic.bytes(traffic.context.at(0.99));
        if wishes.memory_bytes.is_some_and(|memory| memory < least) {
            return Err(Error(format!(
                "that memory cannot hold the weights and one long session, which take {:.1} GB",
                least / 1e9
            )));
        }
        let links = wishes.link_bytes_per_s.map_or(LINKS_GBIT.map(|it| it * 1e9 / 8.).into(), |it| vec![it]);
        let cores = wishes.cores.map_or(CORES.into(), |it| vec![it]);
        let waits = |link, cores, speed| {
            let (plan, costs, supply) = Self::on(traffic, wishes, link, cores, speed);
            let keeps_up = plan.used_cores < cores * speed && plan.used_link_bytes_per_s < link;
            keeps_up.then(|| simulate(traffic, &costs, &supply)).flatten()
        };
        let tail = |link, cores| waits(link, cores, 1.).map_or(f64::INFINITY, |it| it.tail_s);
        let most = |of: &[f64]| of[of.len() - 1];
        let best = tail(most(&links), most(&cores));
        let goal = if best <= wishes.tail_s { wishes.tail_s } else { (1.1 * best).min(f64::MAX) };
        let least = |of: &[f64], tail: &dyn Fn(f64) -> f64| {
            of[..of.len() - 1].iter().copied().find(|it| tail(*it) <= goal).unwrap_or(most(of))
        };
        let link = least(&links, &|link| tail(link, most(&cores)));
        let cores = least(&cores, &|cores| tail(link, cores));
        Ok(Self {
            waits: waits(link, cores, 1.),
            waits_on_slower_cores: waits(link, cores, 0.75),
            ..Self::on(traffic, wishes, link, cores, 1.).0
        })
    }

    /// Without its waits.
    fn on(traffic: &Traffic, wishes: &Wishes, link: f64, cores: f64, speed: f64) -> (Self, Costs, Supply) {
        let costs = Costs::new(traffic.numbers, cores, link, wishes.encrypts);
        let has_drives = wishes.disk_bytes != Some(0.);
        let on_drives = costs.stored_size * PARITY[(traffic.hosts as usize).min(PARITY.len()) - 1];
        let appended = if has_drives { traffic.appended_per_s() } else { 0. };
        let written = appended * on_drives;
        let disk_bytes = wishes.disk_bytes.unwrap_or_else(|| {
            let lasting = written * DAY_S / wishes.drive_writes;
            rounded_up(lasting.max(traffic.room_for(wishes.keep_s) * on_drives))
        });
        let bearable = disk_bytes * wishes.drive_writes / DAY_S;

        let (fill, wished_s) = match has_drives {
            true => (1., traffic.pause.at(SERVED_FROM_MEMORY).min(wishes.keep_s)),
            false => (FILL_WITHOUT_DRIVES, wishes.keep_s),
        };
        // One may arrive before another has left.
        let [long, longest] = [0.99, 1.].map(|share| traffic.bytes(traffic.context.at(share)));
        let least_room = longest.max(2. * long);
        let wished_room = least_room.max(traffic.room_for(wished_s) / fill);
        let memory_bytes = wishes.memory_bytes.unwrap_or(rounded_up(wishes.weights_bytes + wished_room));
        let room = memory_bytes - wishes.weights_bytes;
        let in_memory_s = traffic.kept_in(room * fill);
        let kept_s =
            if has_drives { in_memory_s.max(traffic.kept_in(disk_bytes / on_drives)) } else { in_memory_s };

        let missed = traffic.pause.share_over(kept_s);
        let from_drives = traffic.pause.share_over(in_memory_s) - missed;
        let from_memory = 1. - from_drives - missed;
        let moves = if traffic.hosts > 1 { traffic.moves } else { 0. };
        let contexts = traffic.turns_per_s() * traffic.bytes(traffic.context.mean());
        let (read, fetched) = (contexts * from_drives, contexts * from_memory * moves);
        let checked = contexts * from_memory * (1. - moves) * (1. - traffic.gpu_hits);
        let stored = traffic.turns_per_s() * traffic.bytes(traffic.turn_tokens) + contexts * missed;
        let steady_cores = CONTROL_CORES + appended * costs.write + read * costs.send_from_drives;
        let turns_cores = read * costs.receive_from_drives
            + fetched * (costs.receive + costs.send)
            + checked * costs.check
            + stored * costs.append;
        let plan = Self {
            host: Hardware { memory_bytes, disk_bytes, link_bytes_per_s: link, cores },
            turns_per_s: traffic.turns_per_s(),
            in_memory_s,
            kept_s,
            from_drives,
            missed,
            written_bytes_per_s: written,
            // At least three hosts serve each read.
            drives_bytes_per_s: if has_drives { written + link / 3. } else { 0. },
            write_budget_bytes_per_s: (written > bearable).then_some(bearable),
            used_link_bytes_per_s: written + read * costs.stored_size + fetched * costs.sent_size,
            used_cores: steady_cores + turns_cores,
            waits: None,
            waits_on_slower_cores: None,
            is_cramped: room < least_room,
        };
        let supply =
            Supply { cores: cores * speed - steady_cores, link_bytes_per_s: link, in_memory_s, kept_s };
        (plan, costs, supply)
    }
}

/// To two digits.
fn rounded_up(bytes: f64) -> f64 {
    let unit = 10_f64.powf(bytes.max(1e7).log10().floor() - 1.);
    (bytes / unit).ceil() * unit
}
