//! Puts a node together. This is the only module that knows all the parts.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;
use std::{io, thread};

use tensorkeel_catalog::Catalog;
use tensorkeel_core::engine::Welcome;
use tensorkeel_core::{Protocol, Slot};
use tensorkeel_memory::Arena;
use tensorkeel_protocol::directory::{HEDGE, Settings};
use tensorkeel_transport::{Listener, Security};
use tensorkeel_trust::Credentials;
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio::task::spawn_local;

use crate::admin::Admin;
use crate::certificates::Certificates;
use crate::clock::Clock;
use crate::directory::{CheckpointFile, Checkpoints, Directory, SavedDirectory};
use crate::dispatcher::Dispatcher;
use crate::engines::Engines;
use crate::http::Http;
use crate::inspect::Inspector;
use crate::jury::Juror;
use crate::key_lists::KeyLists;
use crate::prefixes::{Prefixes, StaleReads};
use crate::ranks::Ranks;
use crate::rdma::Cards;
use crate::saves::{Disk, LastCopies, Models, Roster, Saves, Writers};
use crate::sessions::{Moves, Sessions, Spares};
use crate::steering::{Shutdown, Steered, Steering};
use crate::store::{Memory, Store, Watches};
use crate::turns::Turns;
use crate::weights::Weights;
use crate::{Config, NodeError, membership, scrubber, witnesses};

/// How often a stopping holder's calls make this node repeat its failed writes.
const REPEAT_AT_STOP: std::time::Duration = std::time::Duration::from_secs(5);

impl Config {
    /// Fails as a node would that could not use its HTTP token, or the format of what it has stored.
    pub fn check_files(&self) -> Result<(), NodeError> {
        self.http.iter().try_for_each(|http| http.check_token())?;
        self.read_stored().map(drop)
    }

    /// Changes nothing, so that a node which cannot read all that it has stored leaves all of it as it is.
    fn read_stored(&self) -> Result<SavedDirectory, NodeError> {
        let unusable = NodeError::doing(format!("use {}", self.data_dir.display()));
        tensorkeel_stored::check_folder(&self.data_dir).map_err(unusable)?;
        Disk::check_format(&self.data_dir).map_err(NodeError::doing("read the saved weights"))?;
        if let Some(disk) = &self.cache_disk {
            let key = disk.key().map_err(NodeError::doing("read the cache's key"))?;
            tensorkeel_disk::check_formats(&disk.dirs, key.as_ref())
                .map_err(NodeError::doing("use the cache's drives"))?;
        }
        SavedDirectory::read(&self.data_dir)
    }
}

/// Runs a node on this thread until it must stop.
pub fn run(config: Config) -> Result<(), NodeError> {
    // A task that died of a broken invariant would leave the rest answering from a state that nobody vouches for.
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        report(panic);
        std::process::abort();
    }));
    crate::heap::start_counting();
    let (among_peers, towards_etcd) = (config.peer_security()?, config.etcd_credentials()?);
    let _lock = membership::lock(&config.data_dir)?;
    let saved = config.read_stored()?;
    let runtime = crate::runtime::start().map_err(NodeError::doing("start the runtime"))?;
    let outcome = runtime.block_on(serve(config, saved, among_peers, towards_etcd));
    // A transfer may be blocked on a silent peer, and is of no use any more.
    runtime.shutdown_background();
    outcome
}

async fn serve(
    config: Config,
    saved: SavedDirectory,
    security: Option<Security>,
    credentials: Option<Credentials>,
) -> Result<(), NodeError> {
    let mut listener =
        Listener::bind(config.listen).map_err(NodeError::doing(format!("listen on {}", config.listen)))?;
    for &rail in &config.rails {
        listener.add_rail(rail).map_err(NodeError::doing(format!("listen on {rail}")))?;
    }
    let address = config.address(listener.local_addr().map_err(NodeError::doing("listen"))?);
    let catalog = Catalog::connect(&config.etcd_endpoints, &config.etcd_prefix, credentials.as_ref())?;
    let certificates = Certificates::follow(&config, security.as_ref(), &catalog)?;
    let http = config.http.as_ref().map(|http| Http::start(http, &certificates)).transpose()?;
    let is_back = membership::is_known(&catalog, &config.name).await;
    let cards = Cards::open(&config);
    let arena =
        arena(config.memory_bytes, is_back, cards.clone()).map_err(NodeError::doing("allocate the arena"))?;
    let memory = Memory::with_chunk_size(config.chunk_size, arena.clone(), config.release_wait);
    let engines = config.socket.parent().map_or(Ok(()), std::fs::create_dir_all);
    let engines = engines
        .and_then(|()| Engines::bind(&config.socket, config.access, memory.clone()))
        .map_err(NodeError::doing(format!("listen on {}", config.socket.display())))?;
    if !config.access.has_admin() {
        tracing::warn!(
            "nobody can administer the cluster through this node: set admin_group or admin_own_user"
        );
    }
    let disk = Disk::load(&config.data_dir).map_err(NodeError::doing("read the saved weights"))?;

    let joined = membership::join(&catalog, &config, &listener, address, security.as_ref()).await?;
    let me = joined.member.id;
    tracing::info!(name = %config.name, id = ?me, address = joined.member.address, "joined");
    spawn_local(catalog.clone().keep_watermark(config.data_dir.clone()));
    let checkpoint_file = CheckpointFile::new(&config.data_dir, joined.cluster, me.key);
    let found = saved.checkpoints_for(&checkpoint_file);
    Roster::report(&config.data_dir, joined.cluster, &catalog).await?;
    let updates = membership::catch_up(&catalog, &joined).await?;

    // No await comes between here and `follow`, so no message arrives unheard, and no call before the records.
    let rdma = cards.as_ref().and_then(|cards| cards.rdma.clone());
    // The setting may exceed them, since a transfer also waits.
    let processors = std::thread::available_parallelism().map_or(1, usize::from).min(config.processors);
    let transport = listener.secured(security).packing(config.packing, processors).rdma(rdma).start(
        &joined.member,
        joined.cluster,
        config.link_bytes_per_s,
    );
    let transport = transport.map_err(NodeError::doing("accept peers"))?;
    let (links, clock) = (transport.links.clone(), Clock::start());
    spawn_local(links.clone().complete_mesh());
    let settings = Settings {
        me,
        lease: config.lease,
        hedge: HEDGE,
        initial_hosts: joined.initial_hosts,
        first_owners: joined.first_owners,
        max_owners: joined.max_owners,
        generation: joined.cluster.generation(),
    };
    let directory = Directory::start(settings, clock, links.clone(), catalog.clone());
    let checkpoints =
        Checkpoints::start(directory.clone(), checkpoint_file, found, config.cache_disk.is_some());
    let shutdown = Shutdown::start(links.clone(), directory.clone(), catalog.clone());
    spawn_local(witnesses::start(links.clone(), directory.clone(), catalog.clone()));
    let known = directory.clone();
    let members = move || known.machine().topology().members().cloned().collect();
    let writers = Writers::start(links.clone(), directory.clone(), clock);
    let juror = Juror::start(links.clone(), directory.clone(), catalog.clone());
    let models = Models::new(links.id(), catalog.clone(), juror);
    let saves = Saves::start(&config, me, disk, models, transport.streams.clone(), writers, members);
    let saves = saves.map_err(NodeError::doing("listen for publishers"))?;
    spawn_local(Roster::keep(saves.clone(), config.data_dir.clone(), joined.cluster));
    let known = directory.clone();
    let owns_first_shard =
        move || known.machine().topology().shard_at(Slot(0)).is_some_and(|it| it.owner == me);
    spawn_local(saves.clone().abandon_unheld(config.upkeep.abandon_after, owns_first_shard.clone()));
    spawn_local(saves.clone().rescue_versions(is_back, owns_first_shard));
    let damaged_chunks = Rc::new(Cell::new(0));
    let weights = Weights::start(
        &config,
        clock,
        &transport,
        &engines,
        saves.clone(),
        directory.clone(),
        damaged_chunks.clone(),
    );
    let store = Store::start(&config, (&joined, &catalog), clock, &transport, directory.clone(), memory);
    let store = store.map_err(NodeError::doing("open the cache's drives"))?;
    let opening = store.clone();
    if config.cache_disk.is_some() {
        spawn_local(checkpoints.clone().reserve(move || opening.disks().is_open()));
    }
    let sessions =
        Sessions::start(me, clock, directory.clone(), store.clone(), links.clone(), config.merge_after);
    let moves = Moves::start(sessions.clone(), links.clone());
    let spares = Spares::start(&config, sessions.clone(), links.clone());
    let prefixes =
        Prefixes::start(links.clone(), directory.clone(), store.clone(), sessions.clone(), spares.clone());
    let steered = Steered {
        links: &links,
        catalog: &catalog,
        store: &store,
        directory: &directory,
        sessions: &sessions,
        moves: &moves,
        prefixes: &prefixes,
        saves: &saves,
        weights: &weights,
    };
    let steering = Steering::start(steered, clock, &config);
    let memory = store.memory().clone();
    spawn_local(scrubber::scrub(arena, move |chunk| memory.note_damaged(chunk)));
    spawn_local(weights.clone().scrub(config.upkeep.scrub_interval));

    let admin = Rc::new(Admin {
        url: http.as_ref().map(|http| http.url.clone()),
        certificates,
        allow_faults: config.allow_faults,
        damaged_chunks,
        cards,
        catalog: catalog.clone(),
        links: links.clone(),
        store: store.clone(),
        engines: engines.clone(),
        directory: directory.clone(),
        sessions: sessions.clone(),
        prefixes: prefixes.clone(),
        saves: saves.clone(),
    });
    let inspector =
        Inspector::start(config.name.clone(), admin.clone(), weights.clone(), steering.policies.clone());
    if let Some(collector) = config.otlp_traces_endpoint.clone() {
        inspector.export_spans(collector).map_err(NodeError::doing("export spans"))?;
    }
    if let Some(http) = &http {
        http.attach(inspector.clone());
    }
    let turns = Turns {
        stale_reads: StaleReads::start(links.clone(), directory.clone(), store.clone(), sessions.clone()),
        sessions: sessions.clone(),
        moves,
        spares,
        prefixes: prefixes.clone(),
        directory: directory.clone(),
        gauges: steering.gauges.clone(),
    };
    spawn_local(engines.serve(
        Welcome {
            node: me,
            name: config.name,
            protocol: Protocol::NEWEST,
            cluster: joined.cluster,
            clock_us: 0,
        },
        Rc::new(Dispatcher {
            key_lists: KeyLists::new(store.memory().arena().usage().capacity_bytes),
            ranks: Ranks::new(turns.sessions.clone(), turns.directory.clone()),
            turns,
            prefixes,
            store: store.clone(),
            saves: saves.clone(),
            weights: weights.clone(),
            steering: steering.clone(),
            admin,
            inspector,
            watches: Watches::new(me, store.memory().clone()),
        }),
    ));
    let terminate = signal(SignalKind::terminate()).map_err(NodeError::doing("listen for signals"))?;
    let writer = (sessions.clone(), store.clone());
    let repeated = Cell::new(None::<tokio::time::Instant>);
    shutdown.write_with(move |is_leaving| {
        // Holders call until nothing is to come, so a write that they refuse must not be repeated at every call.
        if repeated.get().is_none_or(|at| at.elapsed() >= REPEAT_AT_STOP) {
            repeated.set(Some(tokio::time::Instant::now()));
            writer.0.repeat_writes_now();
        }
        writer.1.disks().write_all(is_leaving)
    });
    let is_directory_saved = Cell::new(config.cache_disk.is_none());
    let stop = async {
        if !store.disks().is_writer() {
            return steering.drain.stop(&catalog).await;
        }
        let signalled = tokio::time::Instant::now();
        let leave = async {
            let hand_over =
                async { _ = tokio::join!(steering.drain.stop(&catalog), store.disks().caught_up()) };
            shutdown.while_others_stay(hand_over).await;
            is_directory_saved.set(config.cache_disk.is_none() || checkpoints.save(signalled).await);
        };
        sessions.repeat_writes_now();
        let others = async { shutdown.outlast_writers(store.disks().ends_a_group()).await };
        store.disks().close_after(leave, others).await;
    };
    tokio::select! {
        error = membership::follow(updates, &links, &directory, store.disks(), &saves, &weights, &steering.rules) => match error {
            NodeError::Removed if shutdown.has_begun() => Err(NodeError::RemovedWhileStopping),
            error => Err(error),
        },
        outcome = stop_when_told(terminate, &shutdown, &saves, stop) => {
            outcome.and(is_directory_saved.get().then_some(()).ok_or(NodeError::DirectoryUnsaved))
        }
    }
}

async fn stop_when_told(
    mut terminate: Signal,
    shutdown: &Rc<Shutdown>,
    saves: &Rc<Saves>,
    stop: impl Future<Output = ()>,
) -> Result<(), NodeError> {
    terminate.recv().await;
    shutdown.begin();
    let last_copies = LastCopies::begin(saves.clone());
    // A second signal cuts the handover short.
    tokio::select! {
        () = shutdown.secure_beside(&last_copies, stop) => {}
        _ = terminate.recv() => {}
    }
    let versions = last_copies.versions();
    if versions.is_empty() { Ok(()) } else { Err(NodeError::LastCopies(versions)) }
}

/// Turns are already waiting for a node that `is_back` from a restart, so it serves while its memory is faulted in.
/// No node waits for its memory to be registered with the cards.
fn arena(bytes: u64, is_back: bool, cards: Option<Arc<Cards>>) -> io::Result<Arena> {
    let arena = if is_back { Arena::unbacked(bytes) } else { Arena::new(bytes) }?;
    if !is_back && cards.is_none() {
        return Ok(arena);
    }
    let same = arena.clone();
    let finish = move || {
        if is_back && let Err(error) = same.prefault() {
            tracing::error!(%error, "cannot fault the arena in");
        }
        cards.inspect(|cards| cards.register(same));
    };
    thread::Builder::new().name("prefault".into()).spawn(finish).map(|_| arena)
}
