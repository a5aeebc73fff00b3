//! Agents that each keep their own sessions and chains, and repeat every call until it is confirmed. So they know
//! exactly what the directory must list.

use std::time::Duration;

use anyhow::{Result, ensure};
use rand::{random_bool, random_range};
use tensorkeel_client::{Cache, Error, Retention};
use tokio::time::Instant;

use super::ledger::Block;
use super::{Stage, pause};

const MAX_SESSIONS: usize = 8;
const MAX_CHAINS: usize = 8;
const MAX_BLOCKS: usize = 100;
const TIMEOUT: Duration = Duration::from_secs(5);

pub(super) struct Conversation {
    pub(super) name: String,
    pub(super) blocks: Vec<Block>,
    /// The sessions from which it descends.
    pub(super) ancestors: Vec<String>,
    host: usize,
}

pub(super) struct Agent {
    number: usize,
    names: usize,
    /// The children of forks that were once `Unconfirmed`. Such a call may land after the child has been freed.
    in_doubt: Vec<String>,
    pub(super) sessions: Vec<Conversation>,
    /// Each is the keys of one conversation that was put, from its first.
    pub(super) chains: Vec<Vec<Block>>,
}

impl Agent {
    pub(super) fn new(number: usize) -> Self {
        Self { number, names: 0, in_doubt: Vec::new(), sessions: Vec::new(), chains: Vec::new() }
    }

    pub(super) async fn work(&mut self, stage: &Stage) -> Result<()> {
        while stage.is_loading.get() {
            self.step(stage).await?;
            pause(Duration::from_millis(1), Duration::from_secs(3)).await;
        }
        Ok(())
    }

    async fn step(&mut self, stage: &Stage) -> Result<()> {
        let count = self.sessions.len();
        let index = random_range(0..count.max(1));
        match random_range(0..20) {
            _ if count > MAX_SESSIONS => self.free(stage, index).await,
            0..3 => self.put(stage).await,
            choice if choice < 5 || count == 0 => {
                let name = self.new_name();
                self.sessions.push(Conversation {
                    name,
                    blocks: Vec::new(),
                    ancestors: Vec::new(),
                    host: stage.any_host(),
                });
                self.sessions[count].change(stage, 0).await
            }
            5 => self.free(stage, index).await,
            6..10 => {
                self.fork(stage, index).await?;
                if random_bool(0.5) { self.free(stage, index).await } else { Ok(()) }
            }
            10..13 => {
                self.sessions[index].meddle(stage).await;
                Ok(())
            }
            choice => {
                let len = self.sessions[index].blocks.len();
                let kept = if choice < 15 || len > MAX_BLOCKS { random_range(0..=len) } else { len };
                self.sessions[index].change(stage, kept).await
            }
        }
    }

    fn new_name(&mut self) -> String {
        self.names += 1;
        format!("agent-{}-{}", self.number, self.names)
    }

    pub(super) async fn free(&mut self, stage: &Stage, index: usize) -> Result<()> {
        let Conversation { name, host, .. } = self.sessions.swap_remove(index);
        let host = insist(stage, host, None, async |cache| cache.free(&name).await).await?.0;
        eprintln!("{name} is freed on host-{host}");
        Ok(())
    }

    pub(super) async fn free_late_forks(&self, stage: &Stage) -> Result<()> {
        for name in self.in_doubt.iter().filter(|&name| self.sessions.iter().all(|it| it.name != *name)) {
            insist(stage, stage.any_host(), None, async |cache| cache.free(name).await).await?;
        }
        Ok(())
    }

    async fn fork(&mut self, stage: &Stage, index: usize) -> Result<()> {
        let (name, parent) = (self.new_name(), &self.sessions[index]);
        let kept = if random_bool(0.6) { parent.blocks.len() } else { random_range(1..=parent.blocks.len()) };
        let fork = async |cache: Cache| match cache.fork(&parent.name, &name, Some(kept as u32)).await {
            // The chunk that it cuts cannot be had now. An earlier attempt may have landed.
            Err(Error::Miss(_)) => cache.free(&name).await.map(|()| None),
            outcome => {
                self.in_doubt.extend(matches!(outcome, Err(Error::Unconfirmed(_))).then(|| name.clone()));
                outcome.map(Some)
            }
        };
        let (host, handle) = insist(stage, stage.any_host(), parent.cut_batch(kept), fork).await?;
        stage.ledger.forked(&parent.blocks[..kept]);
        stage.ledger.cut(parent.cut_batch(kept));
        let Some(handle) = handle else { return Ok(()) };
        eprintln!("{name} is forked from {kept} blocks of {} on host-{host}", parent.name);
        let ancestors = [&parent.ancestors[..], std::slice::from_ref(&parent.name)].concat();
        let mut child = Conversation { name, ancestors, blocks: parent.blocks[..kept].into(), host };
        child.adopt_len(stage, handle.len())?;
        if child.blocks.is_empty() || random_bool(0.5) {
            child.change(stage, child.blocks.len()).await?;
        }
        self.sessions.push(child);
        Ok(())
    }

    /// Begins a chain, extends one, or branches off one.
    async fn put(&mut self, stage: &Stage) -> Result<()> {
        let (count, new) = (self.chains.len(), stage.ledger.new_blocks());
        let mut chain = match random_range(0..4) {
            _ if count >= MAX_CHAINS => return Ok(()),
            choice if choice == 0 || count == 0 => Vec::new(),
            1 => {
                let trunk = &self.chains[random_range(0..count)];
                trunk[..random_range(1..=trunk.len())].into()
            }
            _ => self.chains.swap_remove(random_range(0..count)),
        };
        let put = async |cache: Cache| {
            let cache =
                if chain.first().is_some_and(Block::has_each_key) { cache.with_each_key() } else { cache };
            cache.put_after(chain.last().map(|it| it.key()), contents(&new)).await
        };
        let host = insist(stage, stage.any_host(), Some(new[0]), put).await?.0;
        eprintln!("{} are put after {:?} on host-{host}", numbers(&new), chain.last().map(|it| it.number));
        chain.extend(new);
        self.chains.push(chain);
        Ok(())
    }
}

impl Conversation {
    /// A cut inside a chunk makes a new one of the blocks that stay.
    fn cut_batch(&self, kept: usize) -> Option<Block> {
        let last = *self.blocks[..kept].last()?;
        self.blocks.get(kept).filter(|next| next.batch() == last.batch()).map(|_| last)
    }

    /// A session may be shorter than it was only because blocks are gone that nobody owes.
    fn adopt_len(&mut self, stage: &Stage, len: u32) -> Result<()> {
        let is_excused = self.blocks.iter().take(len as usize + 1).any(|&block| !stage.ledger.is_owed(block));
        let (name, expected) = (&self.name, self.blocks.len());
        ensure!(len as usize == expected || is_excused, "{name} lists {len} blocks, and not {expected}");
        self.blocks.truncate(len as usize);
        Ok(())
    }

    /// Keeps so many blocks, and appends new ones.
    pub(super) async fn change(&mut self, stage: &Stage, kept: usize) -> Result<()> {
        let (name, host) = (self.name.clone(), if random_bool(0.6) { self.host } else { stage.any_host() });
        let (host, handle) = insist(stage, host, None, async |cache| cache.open(&name).await).await?;
        self.adopt_len(stage, handle.len())?;
        let (kept, new) = (kept.min(self.blocks.len()), stage.ledger.new_blocks());
        let mut first = Some(handle);
        let change = async |cache: Cache| {
            let handle = match first.take() {
                Some(handle) => handle,
                None => cache.open(&name).await?,
            };
            handle.replace_from(kept as u32, contents(&new)).await
        };
        self.host = insist(stage, host, self.cut_batch(kept).into_iter().chain([new[0]]), change).await?.0;
        eprintln!("{name} keeps {kept} blocks and gets {} on host-{}", numbers(&new), self.host);
        stage.ledger.cut(self.cut_batch(kept));
        self.blocks.truncate(kept);
        self.blocks.extend(new);
        Ok(())
    }

    /// A call that changes no list, and so need not succeed.
    async fn meddle(&self, stage: &Stage) {
        let (name, [here, there]) = (&self.name, [(); 2].map(|()| stage.any_host()));
        let (cache, target) = (stage.sim.cache(here).with_timeout(TIMEOUT), stage.sim.name(there));
        let (what, outcome) = match random_range(0..6) {
            0 => ("a pin", cache.retain(name, Retention::Pinned).await),
            1 => ("a prefetch", cache.prefetch(name, &target).await),
            2 | 3 => ("a move", cache.move_to(name, &target).await),
            _ => ("a read", cache.read(name).await.map(drop)),
        };
        eprintln!("{name} has {what} on host-{here}, for {target} if any: {outcome:?}");
        stage.calls.send(there).ok();
    }
}

/// Repeats a call until it succeeds, on `host` first and then on any. It makes its host write the batches of `written`.
async fn insist<T>(
    stage: &Stage,
    mut host: usize,
    written: impl IntoIterator<Item = Block>,
    mut call: impl AsyncFnMut(Cache) -> Result<T, Error>,
) -> Result<(usize, T)> {
    let batches = Vec::from_iter(written.into_iter().map(Block::batch));
    let attempt = async || {
        let (asked, began, was_running) = (host, Instant::now(), stage.sim.running().contains(&host));
        let outcome = call(stage.sim.cache(asked).with_timeout(TIMEOUT)).await;
        // Nobody can say which host, if any, will write what an unconfirmed call has stored.
        let is_in_doubt = matches!(outcome, Err(Error::Unconfirmed(_)))
            || was_running && !stage.sim.running().contains(&host);
        for &batch in &batches {
            if is_in_doubt {
                stage.ledger.excuse(batch);
            } else if outcome.is_ok() {
                stage.ledger.stored(asked, batch, began);
            }
        }
        if let Err(Error::Unconfirmed(why)) = &outcome {
            eprintln!("a call on host-{asked} is unconfirmed: {why}");
        }
        stage.calls.send(asked).ok();
        host = stage.any_host();
        Ok((asked, outcome?))
    };
    stage.sim.within(Duration::from_secs(600), attempt).await
}

fn contents(blocks: &[Block]) -> Vec<(tensorkeel_client::Key, tensorkeel_client::Bytes)> {
    blocks.iter().map(|block| block.contents()).collect()
}

fn numbers(blocks: &[Block]) -> String {
    format!("{}..={}", blocks[0].number, blocks[blocks.len() - 1].number)
}
