//! A shard without a quorum costs its sessions' turns neither an error, nor a wait, nor blocks that some host still has.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use tensorkeel_core::{Error, Name, NodeId, NodeKey, SessionId, Slot};
use tensorkeel_simcluster::{Shape, Sim, block, key, story};
use tokio::time::{Instant, sleep};

const HOSTS: usize = 16;
const AGENTS: usize = 12;
const APPENDED: u64 = 8;
/// Below the shortest timeout of a question, and above the 0.1 s for which a dead holder of blocks is waited for.
const PROMPT: Duration = Duration::from_millis(200);
/// In each round, how many places after its first host an agent has its turn.
const SHIFTS: [usize; 12] = [0, 0, 1, 1, 1, 1, 2, 3, 4, 4, 5, 0];

/// A large cluster, in which one owner is about to be lost. It is the watcher of `ward`.
struct Scene {
    sim: Sim,
    ward: usize,
    /// The owner and its backups.
    group: Vec<usize>,
    /// An owner that is not among them.
    witness: usize,
    /// Their sessions are in that owner's shards.
    agents: Vec<Agent>,
}

struct Agent {
    name: String,
    first: u64,
    len: u64,
}

impl Scene {
    async fn start() -> Result<Self> {
        let sim = Sim::start(Shape::with_drives(HOSTS).arg("--max-owners=8").arg("--cache-stripe=2+3")).await;
        let map = sim.client(0).map().await?;
        let key_of = |host| NodeKey::of(&sim.client(host).node());
        let host_of = |node: NodeId| (0..HOSTS).find(|host| key_of(*host) == node.key);
        let owners = Vec::from_iter(map.shards.iter().filter_map(|it| host_of(it.owner)));
        let ward = (0..HOSTS).find(|it| !owners.contains(it)).context("all are owners")?;
        let shard = map.shards.iter().find(|it| it.covers(Slot(key_of(ward).0 as u32))).context("a gap")?;
        let group = Vec::from_iter(shard.members().filter_map(host_of));
        let witness = *owners.iter().find(|it| !group.contains(it)).context("too few owners")?;
        let is_stranded = |name: &String| {
            let (name, namespace) = (Name::new(name).unwrap(), sim.cache(0).namespace().clone());
            map.owner_of(SessionId { name, namespace }.slot()).is_some_and(|it| it.id == shard.owner)
        };
        let names = (0..).map(|number| format!("agent-{number}")).filter(is_stranded);
        let agent = |(name, at): (String, u64)| Agent { name, first: at << 32, len: 0 };
        let agents = names.zip(0..AGENTS as u64).map(agent).collect();
        Ok(Self { sim, ward, group, witness, agents })
    }

    /// Strikes so many of the group. Only turns on the witness then meet that.
    async fn strand(&mut self, strike: fn(&Sim, usize), struck: usize) -> Result<()> {
        self.group[..struck].iter().for_each(|host| strike(&self.sim, *host));
        for number in 0..256 {
            self.sim.cache(self.witness).turn(&format!("other-{number}")).await?;
        }
        self.sim.rest(5).await;
        Ok(())
    }

    /// How many blocks each round has missed. Half of the agents have their sessions beforehand, some on the dead hosts.
    async fn misses(mut self, strike: fn(&Sim, usize), struck: usize) -> Result<Vec<u64>> {
        let live = Vec::from_iter((0..HOSTS).filter(|it| !self.group[..struck].contains(it)));
        let homes = [&self.group[..struck], &live].concat();
        round(&self.sim, &mut self.agents[..AGENTS / 2], &homes).await?;
        self.sim.rest(5).await;

        self.strand(strike, struck).await?;

        let mut misses = Vec::new();
        for shift in SHIFTS {
            misses.push(round(&self.sim, &mut self.agents, &[&live[shift..], &live].concat()).await?);
        }
        Ok(misses)
    }
}

impl Agent {
    /// Gives the number of missed blocks.
    async fn turn(&mut self, sim: &Sim, host: usize) -> Result<u64> {
        let (turn, mut found) = (sim.cache(host).turn(&self.name).await?, 0);
        let mut stream = turn.stream(Vec::from_iter((self.first..self.first + self.len).map(key)));
        while let Some(batch) = stream.next().await? {
            for at in 0..batch.len() {
                assert_eq!(batch.bytes(at), Some(block(self.first + found, 64).1));
                found += 1;
            }
        }
        let (missed, end) = (self.len - found, self.len + APPENDED);
        turn.append(found as u32, (found..end).map(|it| block(self.first + it, 64)).collect()).await?;
        ensure!(turn.unsaved() == 0, "{} stored nothing on host {host}", self.name);
        self.len = end;
        Ok(missed)
    }
}

/// Each agent takes a prompt turn on its host. Gives the number of missed blocks.
async fn round(sim: &Sim, agents: &mut [Agent], hosts: &[usize]) -> Result<u64> {
    let began = Instant::now();
    let missed = try_join_all(agents.iter_mut().zip(hosts).map(|(it, host)| it.turn(sim, *host))).await?;
    ensure!(began.elapsed() < PROMPT, "a turn took {:?}", began.elapsed());
    sleep(Duration::from_millis(500)).await;
    Ok(missed.into_iter().sum())
}

#[test]
fn turns_go_on_at_once_and_miss_nothing_without_an_owner_and_a_backup() {
    async fn go_on(strike: fn(&Sim, usize)) -> Result<()> {
        assert_eq!(Scene::start().await?.misses(strike, 2).await?, [0; SHIFTS.len()]);
        Ok(())
    }
    story(async || go_on(Sim::lose_power).await);
    story(async || go_on(Sim::kill).await);
}

#[test]
fn without_a_whole_group_turns_go_on_at_once_and_find_what_they_have_stored_since() {
    story(async || {
        let misses = Scene::start().await?.misses(Sim::lose_power, 3).await?;
        ensure!(misses[3..].iter().all(|it| *it == 0), "{misses:?}");
        Ok(())
    });
}

#[test]
fn a_fork_fails_at_once_while_its_shard_is_down_and_an_outage_ends_with_its_cause() {
    story(async || {
        let mut scene = Scene::start().await?;
        let (cache, name) = (scene.sim.cache(scene.ward), scene.agents[0].name.clone());
        let versions = cache.open("prompt").await?.append(vec![block(0, 64)]).await?;
        scene.strand(Sim::pause, 2).await?;

        let began = Instant::now();
        assert!(matches!(cache.fork_exact("prompt", &name, &versions).await, Err(Error::Unavailable(_))));
        assert!(matches!(cache.fork(&name, "child", None).await, Err(Error::Unavailable(_))));
        assert!(cache.turn(&name).await?.fell_back() && began.elapsed() < PROMPT);

        scene.group[..2].iter().for_each(|host| scene.sim.resume(*host));
        scene.sim.rest(3).await;
        assert!(!cache.turn(&name).await?.fell_back());
        Ok(cache.fork(&name, "child", None).await.map(drop)?)
    });
}

#[test]
fn a_stranded_owners_ward_gets_another_watcher() {
    story(async || {
        let mut scene = Scene::start().await?;
        let name = scene.sim.client(scene.ward).node();
        scene.sim.lose_power(scene.ward);

        scene.strand(Sim::lose_power, 2).await?;
        scene.sim.rest(10).await;

        ensure!(scene.sim.catalog().member(&name).await?.is_some_and(|it| it.silent));
        Ok(())
    });
}
