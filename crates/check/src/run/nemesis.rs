//! The faults, as episodes dealt from a shuffled deck, so that every kind comes up about equally often.
//!
//! It stays within what the promises cover in one respect only: it harms no disk while a saved shard has a
//! single copy. Each episode undoes its own faults.

use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use futures::FutureExt;
use futures::future::join_all;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rustix::process::Signal;
use tensorkeel_cluster::{Disk, Members};
use tokio::time::{Instant, Sleep, sleep};

use super::arena::Ballast;
use super::crowds::Crowd;
use super::disks::{self, Damage};
use super::engine::{self, EngineProcess};
use super::probes::{self, LocalCopies};
use super::scenario::Memory;
use super::stage::{HOSTS, Stage};
use super::{clocks, disk_faults, endings, operator, quota, stranding, tokens};
use crate::Promise;
use crate::record::{FaultKind, Host};

const LONG_PAUSE: Duration = Duration::from_secs(20);
/// A shorter run has no time for all of the other decks as it is.
const WARM_UP: Duration = Duration::from_secs(40);
/// On average, so many episodes come between one forget and the next.
const EPISODES_PER_FORGET: u32 = 12;
/// So many episodes come between one of [`RARE`] and the next.
const EPISODES_PER_RARE: u32 = 5;

#[derive(Debug, Clone, Copy)]
enum Episode {
    /// One fault, on its own.
    Single(FaultKind),
    /// A second host fails before the first one's groups can be refilled.
    KillTwo,
    MoveThenIsolate,
    /// All of etcd fails. Sometimes a host does too.
    Outage(FaultKind),
    /// Three to five hosts at once, or two for a long time.
    KillMany,
    Flap,
    HarshDrain,
    RollingRestart,
    DiskRace,
    LoseHome,
    FreeWhileAway,
    /// A shard loses its owner and a backup to this fault, while a session of it has turns.
    Strand(FaultKind),
    Crowd,
    /// A host is cut off from its peers but not from etcd, and then crashes.
    CutThenCrash,
    /// A host is paused during a drain, its own or another's.
    StalledDrain,
    CancelledCalls,
    Endings,
}

const DECK: &[Episode] = {
    use Episode::*;
    use FaultKind::*;
    &[
        Single(Kill),
        Single(Kill),
        Single(Terminate),
        Single(Drain),
        Single(OldDisk),
        Single(EmptyDisk),
        Single(Pause),
        Single(Pause),
        Single(LongPause),
        Single(Isolate),
        Single(Partition),
        Single(OneWayPartition),
        Single(OneWayPartition),
        Single(CutPair),
        Single(CutPair),
        Single(DeadLinks),
        Single(ShardMoves),
        Single(FullDisk),
        Single(FullMemory),
        Single(CorruptDisk),
        Single(CorruptMemory),
        Single(EngineKill),
        Single(EnginePause),
        Single(EtcdKill),
        Single(EtcdPause),
        Single(EtcdOldDisk),
        Single(EtcdEmptyDisk),
        Single(EtcdFullDisk),
        KillTwo,
        MoveThenIsolate,
        MoveThenIsolate,
        Outage(EtcdKill),
        Outage(EtcdPause),
        Outage(EtcdCutOff),
    ]
};

const RARE: &[Episode] = {
    use Episode::*;
    &[KillMany, Flap, HarshDrain, RollingRestart, Single(FaultKind::Overfill), Single(FaultKind::Quota)]
};

/// One of these follows each episode, if there are cache disks.
const ON_DISKS: &[Episode] = {
    use Episode::*;
    use FaultKind::*;
    &[
        DiskRace,
        DiskRace,
        LoseHome,
        FreeWhileAway,
        Single(CorruptCache),
        Single(FailingCache),
        Single(ForeignCache),
        Single(StopAll),
    ]
};

/// One of these follows every other episode.
const ON_TURNS: &[Episode] = {
    use Episode::*;
    use FaultKind::*;
    &[Strand(Kill), Strand(Pause), Strand(Partition), Crowd, Crowd, Single(SessionMoves)]
};

/// One of these follows every other episode, once [`WARM_UP`] has passed.
const LATE: &[Episode] = {
    use Episode::*;
    &[CutThenCrash, StalledDrain, CancelledCalls, Endings]
};

/// All that happens where memory is snug. None of it may cost a block.
const PLANNED: &[Episode] = {
    use Episode::*;
    use FaultKind::*;
    &[Single(Overfill), Single(Overfill), Single(Drain), Single(ShardMoves), HarshDrain, RollingRestart]
};

/// Episodes in a random order, each once before any comes again.
struct Deck {
    all: &'static [Episode],
    left: Vec<Episode>,
}

impl Deck {
    fn of(all: &'static [Episode]) -> Self {
        Self { all, left: Vec::new() }
    }

    fn deal(&mut self, rng: &mut SmallRng) -> (Episode, [Host; HOSTS]) {
        if self.left.is_empty() {
            self.left = self.all.to_vec();
            self.left.shuffle(rng);
        }
        let mut hosts = std::array::from_fn(|host| host);
        hosts.shuffle(rng);
        (self.left.pop().expect("it was just filled"), hosts)
    }
}

pub(super) struct Nemesis<'a> {
    stage: &'a Stage,
    binary: &'a Path,
    rng: SmallRng,
    /// Clocks and forgets come between the episodes, and leave a seed's order of those as it is.
    clock_rng: SmallRng,
    /// So do the episodes of the other decks.
    extra_rng: SmallRng,
    until: Instant,
    etcd_is_whole: bool,
}

impl<'a> Nemesis<'a> {
    pub(super) fn new(stage: &'a Stage, binary: &'a Path, seed: u64, until: Instant) -> Self {
        let [rng, clock_rng, extra_rng] = [seed, !seed, seed.rotate_left(32)].map(SmallRng::seed_from_u64);
        Self { stage, binary, rng, clock_rng, extra_rng, until, etcd_is_whole: true }
    }

    /// Fails if the cluster could not be brought back after a fault, or if a node ended by itself.
    pub(super) async fn run(mut self) -> Result<()> {
        let cluster = &self.stage.cluster;
        let is_snug = self.stage.memory == Memory::Snug;
        let [mut deck, mut rare, mut on_disks, mut on_turns, mut late] =
            [if is_snug { PLANNED } else { DECK }, RARE, ON_DISKS, ON_TURNS, LATE].map(Deck::of);
        let began = Instant::now();
        if let Some(processes) = cluster.processes() {
            processes.metadata().snapshot(Members::All).await?;
        }
        for host in 0..HOSTS {
            self.stage.snapshot(host).await?;
        }
        for count in 1.. {
            self.rest().await;
            (0..HOSTS).try_for_each(|host| cluster.ensure_running(host))?;
            if Instant::now() >= self.until {
                break;
            }
            let (episode, hosts) = deck.deal(&mut self.rng);
            let host = self.clock_rng.random_range(0..HOSTS);
            if self.clock_rng.random_ratio(1, EPISODES_PER_FORGET) && !is_snug {
                self.single(FaultKind::Forget, &[host]).await?;
            }
            self.single(FaultKind::WrongClock, &[host]).await?;
            self.play(episode, &hosts).await?;
            if self.rng.random_ratio(1, 3) && !is_snug {
                self.stage.snapshot(hosts[2]).await?;
            }
            let extras = [
                (self.stage.disks.is_some(), &mut on_disks),
                (count % EPISODES_PER_RARE == 0, &mut rare),
                (count % 2 == 0, &mut on_turns),
                (count % 2 == 1 && began.elapsed() > WARM_UP, &mut late),
            ];
            for (is_due, deck) in extras {
                if is_due && !is_snug && Instant::now() < self.until {
                    std::mem::swap(&mut self.rng, &mut self.extra_rng);
                    self.rest().await;
                    let (episode, hosts) = deck.deal(&mut self.rng);
                    self.play(episode, &hosts).await?;
                    std::mem::swap(&mut self.rng, &mut self.extra_rng);
                }
            }
        }
        Ok(())
    }

    /// Where misses are judged, the rest is long enough for some to have no excuse.
    fn rest(&mut self) -> Sleep {
        if self.stage.memory == Memory::Roomy { self.a_while(2000, 5000) } else { self.a_while(100, 1000) }
    }

    async fn play(&mut self, episode: Episode, hosts: &[Host]) -> Result<()> {
        let stage = self.stage;
        match episode {
            Episode::Single(kind) => self.single(kind, hosts).await,
            Episode::KillTwo => self.kill_two(hosts[0], hosts[1]).await,
            Episode::MoveThenIsolate => probes::move_then_isolate(stage, hosts[0], hosts[1]).await,
            Episode::Outage(kind) => self.outage(kind, hosts).await,
            Episode::KillMany => {
                let count = self.rng.random_range(2..=HOSTS);
                let down = if count == 2 { self.a_while(8000, 16000) } else { self.a_while(0, 1000) };
                operator::kill_together(stage, &hosts[..count], async || {
                    down.await;
                    Ok(())
                })
                .await
            }
            Episode::Flap => self.flap(hosts).await,
            Episode::HarshDrain => {
                operator::drain_then_kill(stage, hosts[0], hosts[1], true, async || Ok(())).await
            }
            Episode::RollingRestart => operator::roll(stage, hosts).await,
            Episode::DiskRace => disk_faults::race(stage, hosts, &mut self.rng).await,
            Episode::LoseHome => disk_faults::lose_the_home(stage, hosts).await,
            Episode::FreeWhileAway => disk_faults::free_while_away(stage, hosts, &mut self.rng).await,
            Episode::Strand(kind) => stranding::strand(stage, kind, &mut self.rng).await,
            Episode::CutThenCrash => self.cut_then_crash(hosts).await,
            Episode::StalledDrain => self.stalled_drain(hosts).await,
            Episode::CancelledCalls => {
                let mut rng = SmallRng::seed_from_u64(self.rng.random());
                let cancelled = endings::cancel_calls(stage, hosts[0], hosts[1], &mut rng);
                tokio::join!(cancelled, self.strike(FaultKind::Pause, hosts[2])).1
            }
            Episode::Endings => endings::expire_and_drop(stage, hosts[0], hosts[1]).await,
            Episode::Crowd => {
                let Some(crowd) = Crowd::prepare(stage, hosts, &mut self.rng).await else { return Ok(()) };
                let (kind, lead) = (self.brief_fault(), self.a_while(0, 20));
                let victim = hosts[self.rng.random_range(0..3)];
                tokio::join!(crowd.fetch(), lead.then(|()| self.strike(kind, victim))).1
            }
        }
    }

    /// Strikes the first of `hosts`.
    async fn single(&mut self, kind: FaultKind, hosts: &[Host]) -> Result<()> {
        use FaultKind::*;
        let (stage, cluster, host) = (self.stage, &self.stage.cluster, hosts[0]);
        if kind.harms_disk() && !disks::weights_are_safe(stage).await {
            return Ok(());
        }
        match kind {
            Kill | Terminate | OldDisk | EmptyDisk | Pause | Isolate => self.strike(kind, host).await,
            Partition | OneWayPartition => {
                let (side, rest) =
                    hosts.split_at(self.rng.random_range(if kind == Partition { 2..4 } else { 1..5 }));
                let fault = stage.inject(kind, side);
                cluster.partition(&[side.to_vec(), rest.to_vec()], kind == OneWayPartition).await?;
                fault.during(self.a_while(300, 3000)).await;
                tokens::catch_up(stage).await?;
                cluster.heal().await
            }
            CutPair => {
                let fault = stage.inject(kind, &hosts[..2]);
                cluster.partition(&[vec![host], vec![hosts[1]]], self.rng.random()).await?;
                for &end in &hosts[..2] {
                    let life = async || probes::life_of_a_session(stage, end).await;
                    stage.eventually(Promise::Progress, "sessions to go on across a dead link", life).await;
                }
                fault.during(self.a_while(300, 2000)).await;
                // Sometimes the helper is the one to fail.
                if self.rng.random() {
                    let brief = self.brief_fault();
                    self.strike(brief, hosts[2]).await?;
                }
                cluster.heal().await
            }
            WrongClock => clocks::jump(stage, host, &mut self.clock_rng),
            Forget => clocks::forget_then_rejoin(stage, host, &mut self.clock_rng).await,
            DeadLinks => self.dead_links(hosts).await,
            Drain => operator::drain_then_kill(stage, host, hosts[1], false, async || Ok(())).await,
            Overfill => {
                operator::overfill(stage, host).await;
                Ok(())
            }
            Quota => quota::press(stage).await,
            CorruptCache => disk_faults::rot(stage, host, &mut self.rng).await,
            FailingCache => disk_faults::fail_reads(stage, host, &mut self.rng).await,
            ForeignCache => disk_faults::swap_drive(stage, hosts, &mut self.rng).await,
            StopAll => disk_faults::stop_all(stage, hosts, &mut self.rng).await,
            FlappingLinks | Stall | Hang | CallerStall | EtcdStall => unreachable!("no deck has it"),
            ShardMoves => operator::shuffle_shards(stage, host, &mut self.rng).await,
            SessionMoves => {
                let (kind, mut rng) = (self.brief_fault(), SmallRng::seed_from_u64(self.rng.random()));
                let struck = self.a_while(0, 1500).then(|()| self.strike(kind, hosts[1]));
                tokio::join!(operator::shuffle_sessions(stage, host, &mut rng), struck).1
            }
            LongPause => self.long_pause(hosts).await,
            FullDisk => {
                let fault = stage.inject(kind, &[host]);
                cluster.set_full(host, true)?;
                fault.during(self.a_while(1000, 3000)).await;
                cluster.set_full(host, false)
            }
            FullMemory => {
                let fault = stage.inject(kind, &[host]);
                let _ballast = Ballast::fill(stage.on(host)).await;
                fault.during(self.a_while(300, 1500)).await;
                stage.on(host).cache().free(&Ballast::session(host)).await.ok();
                Ok(())
            }
            CorruptDisk => {
                let _fault = stage.inject(kind, &[host]);
                if let Some(damage) = Damage::inflict(&cluster.data_dir(host)?, &mut self.rng) {
                    stage
                        .eventually(Promise::Saved, "a damaged file to be noticed", async || damage.is_gone())
                        .await;
                }
                Ok(())
            }
            CorruptMemory => probes::corrupt_memory(stage, host, self.rng.random()).await,
            EngineKill | EnginePause => self.strike_engine(kind, host).await,
            EtcdKill | EtcdPause | EtcdOldDisk | EtcdEmptyDisk | EtcdFullDisk | EtcdCutOff => {
                self.strike_etcd_member(kind, host).await
            }
        }
    }

    async fn strike(&mut self, kind: FaultKind, host: Host) -> Result<()> {
        let cluster = &self.stage.cluster;
        cluster.ensure_running(host)?;
        let fault = self.stage.inject(kind, &[host]);
        match kind {
            FaultKind::Terminate => cluster.terminate(host).await?,
            FaultKind::Pause => cluster.pause(host)?,
            FaultKind::Isolate => cluster.isolate(host).await?,
            _ => cluster.kill(host).await?,
        }
        // Some end before the lease does, some during the takeover, and some long after it.
        let longest = if self.rng.random() { 600 } else { 2500 };
        fault.during(self.a_while(0, longest)).await;
        match kind {
            FaultKind::Pause => cluster.resume(host).await?,
            FaultKind::Isolate => {
                if self.etcd_is_whole {
                    tokens::catch_up(self.stage).await?;
                }
                cluster.rejoin(host).await?
            }
            _ => cluster.restart(host, disk_after(kind)).await?,
        }
        Ok(())
    }

    async fn kill_two(&mut self, first: Host, second: Host) -> Result<()> {
        // Only deaths that follow the group's formation excuse a lost shard, so that must be on record.
        tokens::catch_up(self.stage).await?;
        let _fault = self.stage.inject(FaultKind::Kill, &[first]);
        self.stage.cluster.kill(first).await?;
        self.a_while(0, 100).await;
        self.strike(FaultKind::Kill, second).await?;
        self.stage.cluster.restart(first, Disk::Same).await
    }

    async fn cut_then_crash(&mut self, hosts: &[Host]) -> Result<()> {
        let (stage, cluster) = (self.stage, &self.stage.cluster);
        let cut = stage.inject(FaultKind::Partition, &hosts[..1]);
        cluster.partition(&[hosts[..1].to_vec(), hosts[1..].to_vec()], false).await?;
        cut.during(self.a_while(600, 2000)).await;
        tokens::catch_up(stage).await?;
        let _kill = stage.inject(FaultKind::Kill, &hosts[..1]);
        cluster.kill(hosts[0]).await?;
        cluster.heal().await?;
        drop(cut);
        cluster.restart(hosts[0], Disk::Same).await
    }

    async fn stalled_drain(&mut self, hosts: &[Host]) -> Result<()> {
        let (stage, victim) = (self.stage, hosts[if self.rng.random() { 0 } else { 2 }]);
        let stall = async || {
            self.a_while(0, 100).await;
            self.strike(FaultKind::Pause, victim).await
        };
        operator::drain_then_kill(stage, hosts[0], hosts[1], false, stall).await
    }

    /// One host loses its links to two or three others, and the rest reach both ends. Sometimes one of those
    /// fails meanwhile, and with it whatever took a way around.
    async fn dead_links(&mut self, hosts: &[Host]) -> Result<()> {
        let (ends, bystanders) = hosts.split_at(self.rng.random_range(3..HOSTS));
        let mut sides = [ends[..1].to_vec(), ends[1..].to_vec()];
        sides.shuffle(&mut self.rng);
        let _fault = self.stage.inject(FaultKind::DeadLinks, ends);
        self.stage.cluster.partition(&sides, self.rng.random_ratio(1, 3)).await?;
        self.a_while(300, 3000).await;
        if self.rng.random() {
            let kind = self.brief_fault();
            self.strike(kind, bystanders[0]).await?;
        }
        self.stage.cluster.heal().await
    }

    /// One host's links to some others go down and up, faster than a lease or slower.
    async fn flap(&mut self, hosts: &[Host]) -> Result<()> {
        let ends = &hosts[..self.rng.random_range(2..=HOSTS)];
        let _fault = self.stage.inject(FaultKind::FlappingLinks, ends);
        for _ in 0..8 {
            self.stage
                .cluster
                .partition(&[ends[..1].to_vec(), ends[1..].to_vec()], self.rng.random())
                .await?;
            self.a_while(10, 500).await;
            self.stage.cluster.heal().await?;
            self.a_while(10, 200).await;
        }
        Ok(())
    }

    /// Other hosts fail while one sleeps, so that it wakes up several tokens behind.
    async fn long_pause(&mut self, hosts: &[Host]) -> Result<()> {
        let wake = self.until.min(Instant::now() + LONG_PAUSE);
        let _fault = self.stage.inject(FaultKind::LongPause, &hosts[..1]);
        self.stage.cluster.pause(hosts[0])?;
        while Instant::now() + Duration::from_secs(6) < wake {
            self.a_while(2000, 4000).await;
            let (kind, host) = (self.brief_fault(), hosts[self.rng.random_range(1..HOSTS)]);
            self.strike(kind, host).await?;
        }
        tokio::time::sleep_until(wake).await;
        self.stage.cluster.resume(hosts[0]).await
    }

    async fn strike_engine(&mut self, kind: FaultKind, host: Host) -> Result<()> {
        let (stage, caller) = (self.stage, self.stage.on(host));
        let Some(processes) = stage.cluster.processes() else { return Ok(()) };
        let engine = EngineProcess::start(self.binary, &processes.socket(host)?).await?;
        self.a_while(5, 100).await;
        let _fault = stage.inject(kind, &[host]);
        if kind == FaultKind::EngineKill {
            return engine.signal(Signal::KILL);
        }
        engine.signal(Signal::STOP)?;
        // Whatever the node wrongly reclaims is now overwritten.
        caller.cache().free(engine::SESSION).await.ok();
        Ballast::fill(caller).await.ok();
        caller.cache().free(&Ballast::session(host)).await.ok();
        if self.rng.random() {
            self.strike(FaultKind::Kill, host).await?;
        }
        engine.signal(Signal::CONT)?;
        self.a_while(20, 100).await;
        stage.demand(
            Promise::RightBytes,
            "a paused engine's views to keep their bytes",
            engine.finish().await,
        );
        Ok(())
    }

    /// A host fails meanwhile, so that tokens are issued while etcd is short of a member.
    async fn strike_etcd_member(&mut self, kind: FaultKind, host: Host) -> Result<()> {
        let Some(processes) = self.stage.cluster.processes() else { return Ok(()) };
        let (etcd, member) = (processes.metadata(), self.rng.random_range(0..3));
        let _fault = self.stage.inject(kind, &[member]);
        match kind {
            FaultKind::EtcdPause => etcd.pause(Members::One(member))?,
            FaultKind::EtcdFullDisk => disks::set_full(etcd.pid(member)?, true)?,
            _ => etcd.kill(Members::One(member)).await?,
        }
        let brief = self.brief_fault();
        self.etcd_is_whole = false;
        self.strike(brief, host).await?;
        self.etcd_is_whole = true;
        match kind {
            FaultKind::EtcdPause => Ok(etcd.resume(Members::One(member))?),
            _ => Ok(etcd.restart(Members::One(member), disk_after(kind)).await?),
        }
    }

    async fn outage(&mut self, kind: FaultKind, hosts: &[Host]) -> Result<()> {
        let (stage, cluster) = (self.stage, &self.stage.cluster);
        cluster.wait_ready().await?;
        let copies = join_all(hosts.iter().map(|&host| LocalCopies::make(stage, host))).await;
        let serve = async || drop(join_all(copies.iter().flatten().map(|it| it.demand(stage))).await);
        let _fault = stage.inject(kind, &[0, 1, 2]);
        let is_long = kind == FaultKind::EtcdPause && self.rng.random_ratio(1, 3);
        let wake = self.until.min(Instant::now() + if is_long { LONG_PAUSE } else { Duration::ZERO });
        match kind {
            FaultKind::EtcdKill => cluster.set_metadata_killed(true).await?,
            FaultKind::EtcdPause => cluster.set_metadata_paused(true)?,
            _ => cluster.set_metadata_isolated(true).await?,
        }
        serve().await;
        let life = async || probes::life_of_a_session(stage, hosts[0]).await;
        stage.eventually(Promise::StillServing, "sessions to go on without etcd", life).await;
        tokio::time::sleep_until(wake).await;
        if self.rng.random() {
            let fault = stage.inject(FaultKind::Isolate, &hosts[..1]);
            cluster.isolate(hosts[0]).await?;
            fault.during(serve()).await;
            cluster.rejoin(hosts[0]).await?;
        }
        match kind {
            FaultKind::EtcdKill => cluster.set_metadata_killed(false).await,
            FaultKind::EtcdPause => cluster.set_metadata_paused(false),
            _ => cluster.set_metadata_isolated(false).await,
        }
    }

    fn brief_fault(&mut self) -> FaultKind {
        [FaultKind::Kill, FaultKind::Pause, FaultKind::Isolate][self.rng.random_range(0..3)]
    }

    fn a_while(&mut self, least_ms: u64, most_ms: u64) -> Sleep {
        sleep(Duration::from_millis(self.rng.random_range(least_ms..=most_ms)))
    }
}

fn disk_after(kind: FaultKind) -> Disk {
    match kind {
        FaultKind::OldDisk | FaultKind::EtcdOldDisk => Disk::Old,
        FaultKind::EmptyDisk | FaultKind::EtcdEmptyDisk => Disk::Empty,
        _ => Disk::Same,
    }
}
