//! Starting and stopping a node: its stores, its core, its listeners and its threads.
//!
//! | Thread | Job |
//! |---|---|
//! | the caller's | async runtime: API, signals |
//! | `connector` | async runtime: dials, handshakes and query sessions |
//! | `lookup`, on demand | one host name's resolution |
//! | `log` | standard error |
//! | `driver` | peer sockets and the core's actions |
//! | `io-N`, under high load | decrypting, hashing and encrypting for the driver |
//! | `host-usage` | samples of the kernel's CPU accounting |
//! | `records` | commits of the record store |
//! | `body-writer`, `body-reader` | the disk cache |
//! | `buffer-pool` | touches the pages of the memory cache, and releases the excess |
//! | `blocking`, on demand | loading the stores, hashing uploads, signing, API reads from disk |

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::runtime::Handle;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::mpsc;
use tracing::{info, warn};
use witness_body_store::BodyQueue;
use witness_client::types::RelayEvent;
use witness_commitment::PublicKey;
use witness_os::buffer_pool::maintain_pool;
use witness_protocol::limits::{DEFAULT_DEADLINE_MS, DEFAULT_MAX_WITNESS_BYTES};
use witness_protocol::wire::Extensions;
use witness_protocol::{
    Blake3Chunks, Engine, Event, ExchangeConfig, Node, NodeConfig, PeerAddress, Record,
    StoreRecord, WaitingFor,
};
use witness_transport::{Connector, Session};

use crate::api;
use crate::config::{Config, ConfigFiles};
use crate::connector_host::{RelayConnectorHost, create_endpoint};
use crate::doctor::{check_host, list_problems};
use crate::driver::Driver;
use crate::driver_handle::{Command, DriverHandle};
use crate::engine_handle::{Clock, EngineHandle};
use crate::event_log::EventLog;
use crate::logging::flush_log;
use crate::metrics::Metrics;
use crate::query;
use crate::reload::{ConfigLoader, reload_on_signal};
use crate::signer::Signers;
use crate::sockets::listen_on;
use crate::state::Relay;
use crate::storage::{FLUSH_TIMEOUT, RecordStore, RelayBodyHost, Storage};
use crate::waiters::Waiters;

/// For calls in the blocking pool at a stop. With `FLUSH_TIMEOUT`, it is under 5 s.
const BLOCKING_POOL_TIMEOUT: Duration = Duration::from_millis(500);

/// The time from the start to the first warning that the node is not ready, and between repeats.
const NOT_READY_DELAY: Duration = Duration::from_secs(5);
const NOT_READY_INTERVAL: Duration = Duration::from_secs(60);

const BLOCKING_THREADS_MAX: usize = 64;

/// Turns the node into the engine that runs, so that a test can alter its behavior.
pub type EngineWrapper =
    Box<dyn FnOnce(Node<Blake3Chunks>) -> Box<dyn Engine<Blake3Chunks>> + Send>;

/// Runs a node on the calling thread until SIGTERM or SIGINT, or until an error that it cannot survive.
///
/// It must not be called from an async runtime. It raises the process's soft limit on open files
/// and catches SIGXFSZ, so that a file size limit acts like a full disk. A panic on any thread
/// ends the process.
///
/// SIGHUP makes it read the token and roster files again.
pub fn run(config: Config, wrapper: Option<EngineWrapper>) -> Result<()> {
    let reloaded = config.clone();
    run_with_loader(config, move || Ok(reloaded.clone()), wrapper)
}

/// Like [`run`], but SIGHUP calls `load_config` first.
pub fn run_with_loader(
    config: Config,
    load_config: impl Fn() -> Result<Config> + Send + Sync + 'static,
    wrapper: Option<EngineWrapper>,
) -> Result<()> {
    let file_limit = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: file_limit, maximum: file_limit })
        .context("cannot raise the limit on open files")?;
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .max_blocking_threads(BLOCKING_THREADS_MAX)
        .thread_name("blocking")
        .build()?;
    let connector_runtime = tokio::runtime::Builder::new_multi_thread()
        .enable_all()
        .worker_threads(1)
        .thread_name("connector")
        .build()?;
    let result = runtime.block_on(run_node(
        config,
        Arc::new(load_config),
        wrapper,
        connector_runtime.handle().clone(),
    ));
    connector_runtime.shutdown_background();
    runtime.shutdown_timeout(BLOCKING_POOL_TIMEOUT);
    flush_log();
    result
}

async fn run_node(
    config: Config,
    load_config: ConfigLoader,
    wrapper: Option<EngineWrapper>,
    connector_runtime: Handle,
) -> Result<()> {
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    let hangup = signal(SignalKind::hangup())?;
    // Log rotation also sends the user-defined signals. A handler stays for the life of the process.
    for ignored in [libc::SIGXFSZ, libc::SIGUSR1, libc::SIGUSR2] {
        drop(signal(SignalKind::from_raw(ignored))?);
    }

    // Loading can take many seconds, and an exit at any point of it loses nothing.
    let opened_config = config.clone();
    let (session_sender, query_sessions) = mpsc::channel(query::QUEUED_SESSIONS_MAX);
    let opening = tokio::task::spawn_blocking(move || {
        open_relay(&opened_config, wrapper, connector_runtime, session_sender)
    });
    let (relay, driver, record_store) = tokio::select! {
        opened = opening => opened??,
        _ = terminate.recv() => return Ok(()),
        _ = interrupt.recv() => return Ok(()),
    };
    let bind = |address| relay.connector.bind_listener(address);
    let listen = |address| listen_on("network.listen_address", address, bind);
    relay.connector.start_tasks(config.network.listen_address.as_ref().map(listen).transpose()?);
    let api = api::start_servers(&config, relay.clone())?;
    let queries = query::serve_queries(query_sessions, relay.clone(), api.clone());
    relay.connector.get_runtime().spawn(queries);
    tokio::spawn(reload_on_signal(hangup, config.clone(), load_config, api));
    tokio::spawn(warn_until_ready(relay.clone()));

    crate::panics::exit_on_panic();
    let mut workers = start_threads(&config, &relay, driver, record_store)?;

    tokio::select! {
        _ = terminate.recv() => {}
        _ = interrupt.recv() => {}
        result = workers.wait_for_exit() => return result,
    }
    tokio::join!(stop_threads(&relay, workers), relay.signers.flush_records()).0
}

fn start_threads(
    config: &Config,
    relay: &Arc<Relay>,
    driver: Driver,
    record_store: RecordStore,
) -> Result<Workers> {
    let memory_cache_bytes = (config.storage.memory_cache_mib as usize) << 20;
    let pool_thread = std::thread::Builder::new().name("buffer-pool".to_owned());
    let is_producer = !relay.signers.list_producers().is_empty();
    pool_thread.spawn(move || maintain_pool(memory_cache_bytes, is_producer))?;
    let mut workers = Workers::new(relay.clone());
    workers.spawn_thread("driver", |relay| {
        relay.host_samples.start_sampling(relay.engine.clock)?;
        Ok(driver.run()?)
    })?;
    workers.spawn_thread("records", |relay| {
        record_store.run(
            &relay.records,
            &relay.metrics,
            |record| report_durable(relay, record),
            || relay.body_queue.release_quota(),
        )
    })?;
    workers.spawn_thread("body-writer", |relay| {
        relay.body_queue.run_writer();
        Ok(())
    })?;
    workers.spawn_thread("body-reader", |relay| {
        relay.body_queue.run_reader();
        Ok(())
    })?;
    Ok(workers)
}

/// Acts on a record that has reached the disk.
fn report_durable(relay: &Relay, record: Record) {
    match record {
        Record::Store(StoreRecord::Commitment(announcement)) => relay
            .engine
            .submit_event(Event::CommitmentPersisted(announcement.commitment.compute_id())),
        Record::Store(StoreRecord::Evidence(item)) => {
            relay.events.push_event(RelayEvent::Evidence(item.into()))
        }
        _ => {}
    }
}

/// Stops the driver, and then gives the queued writes `FLUSH_TIMEOUT`.
async fn stop_threads(relay: &Relay, mut workers: Workers) -> Result<()> {
    info!("stopping");
    relay.driver.send_command(Command::Stop).await;
    workers.wait_for_exit().await?;
    relay.records.close();
    relay.body_queue.close();
    let flush = async {
        while workers.running_count > 0 {
            workers.wait_for_exit().await?;
        }
        Ok(())
    };
    tokio::time::timeout(FLUSH_TIMEOUT, flush).await.unwrap_or_else(|_| {
        warn!("stopping with unfinished writes, none of which was confirmed");
        Ok(())
    })
}

/// A sentry has no validator to receive a 503, so the log must say why it forwards nothing.
async fn warn_until_ready(relay: Arc<Relay>) {
    tokio::time::sleep(NOT_READY_DELAY).await;
    while let Some(waiting_for) = relay.engine.query_node(|node| node.get_status().waiting_for) {
        match waiting_for {
            WaitingFor::Schedule => warn!("not ready: nothing is relayed until PUT /v1/schedule"),
            WaitingFor::Roster => {
                warn!("not ready: waiting for PUT /v1/chain, and a roster with its roster_version")
            }
            WaitingFor::Peers => warn!("not ready: waiting for peers; see `witness-relay peers`"),
        }
        tokio::time::sleep(NOT_READY_INTERVAL).await;
    }
}

/// Loads everything from disk and builds the core. Nothing runs yet.
fn open_relay(
    config: &Config,
    wrapper: Option<EngineWrapper>,
    connector_runtime: Handle,
    query_sessions: mpsc::Sender<Session>,
) -> Result<(Arc<Relay>, Driver, RecordStore)> {
    let files = config.read_files()?;
    let Storage { record_store, records, body_cache, signing_records, stored } =
        Storage::open(config, &files)?;
    let signers = Signers::start(config, &files.identity_key, signing_records)?;

    let endpoint = create_endpoint(config, &files, stored.rosters.get_latest().map(Arc::as_ref))?;
    let mut start_warnings = list_problems(check_host(config, &endpoint));
    start_warnings.extend(record_store.damaged_path.as_ref().map(|path| {
        format!("the commitment store was damaged and is now {}: check the disk", path.display())
    }));
    let identity = files.identity_key.get_public_key();
    info!(%identity, chain_id = %config.chain_id, version = crate::VERSION, commit = crate::COMMIT, "starting");
    start_warnings.iter().for_each(|warning| warn!("{warning}"));

    let identity_key = files.identity_key.clone();
    let clock = Clock::start();
    let mut node = Node::new(
        clock.get_time(),
        build_node_config(config, files, signers.list_producers()),
        stored,
    );
    let retention_blocks = config.storage.retention_blocks.map(u64::from);
    node.configure_history(clock.get_time(), retention_blocks, body_cache.is_archive());
    let engine = match wrapper {
        Some(wrap_node) => wrap_node(node),
        None => Box::new(node),
    };
    let poll = mio::Poll::new()?;
    let engine = Arc::new(EngineHandle::new(engine, clock, &poll)?);
    let (driver, commands) = DriverHandle::new(engine.clone());
    let metrics = Metrics::default();
    let relay = Arc::new(Relay {
        connector: Arc::new(Connector::new(
            endpoint,
            RelayConnectorHost { engine: engine.clone(), driver: driver.clone(), query_sessions },
            connector_runtime,
        )),
        records,
        body_queue: BodyQueue::new(
            body_cache,
            Box::new(RelayBodyHost { engine: engine.clone(), metrics: metrics.clone() }),
        ),
        waiters: Waiters::default(),
        events: EventLog::default(),
        host_samples: Arc::default(),
        engine,
        driver,
        identity_key,
        signers,
        metrics,
        network_config: config.network.clone(),
        start_warnings,
    });
    relay.list_setting_warnings().iter().for_each(|warning| warn!("{warning}"));
    Ok((relay.clone(), Driver::new(relay, poll, commands), record_store))
}

fn build_node_config(config: &Config, files: ConfigFiles, producers: Vec<PublicKey>) -> NodeConfig {
    let network = &config.network;
    let convert_peers = |peers: &[crate::config::PeerAddress]| {
        let peers = peers.iter();
        peers
            .map(|it| PeerAddress { identity: it.identity, address: it.address.to_string() })
            .collect()
    };
    NodeConfig {
        chain_id: config.chain_id.clone(),
        identity: files.identity_key.get_public_key(),
        producers,
        roster: files.roster.filter(|_| files.roster_signature_error.is_none()).map(Arc::new),
        peers: convert_peers(&network.peers),
        upstream_peers: convert_peers(&network.upstream_peers),
        reserved_observers: network.reserved_observers.clone(),
        private_peers: network.private_peers.clone(),
        trusted_peers: network.trusted_peers.clone(),
        uplink_mbit: network.uplink_mbit,
        memory_cache_bytes: u64::from(config.storage.memory_cache_mib) << 20,
        max_witness_bytes: network
            .max_witness_mib
            .map_or(DEFAULT_MAX_WITNESS_BYTES, |limit_mib| u64::from(limit_mib) << 20),
        deadline_ms: network.deadline_ms.unwrap_or(DEFAULT_DEADLINE_MS),
        observer_slot_count: network.observer_slots,
        is_standalone: network.standalone,
        roster_exchange: ExchangeConfig {
            authorities: files.roster_authorities,
            identity_key: Some(files.identity_key),
            advertised_address: network.advertised_address.as_ref().map(ToString::to_string),
            is_private: network.listen_address.is_none() && !network.peers.is_empty(),
        },
        extensions: Extensions::SUPPORTED,
        release: crate::RELEASE.to_owned(),
        seed: rand::random(),
    }
}

/// The node's own threads. None of them returns before the stop unless it has failed.
struct Workers {
    relay: Arc<Relay>,
    exit_sender: mpsc::Sender<Result<()>>,
    exits: mpsc::Receiver<Result<()>>,
    running_count: usize,
}

impl Workers {
    fn new(relay: Arc<Relay>) -> Self {
        let (exit_sender, exits) = mpsc::channel(1);
        Self { relay, exit_sender, exits, running_count: 0 }
    }

    fn spawn_thread(
        &mut self,
        name: &'static str,
        work: impl FnOnce(&Relay) -> Result<()> + Send + 'static,
    ) -> Result<()> {
        let (relay, exit_sender) = (self.relay.clone(), self.exit_sender.clone());
        std::thread::Builder::new().name(name.to_owned()).spawn(move || {
            let result = work(&relay);
            // The receiver is gone if the node has already stopped.
            let _ = exit_sender.blocking_send(result);
        })?;
        self.running_count += 1;
        Ok(())
    }

    async fn wait_for_exit(&mut self) -> Result<()> {
        let result = self.exits.recv().await.expect("self holds a sender");
        self.running_count -= 1;
        result
    }
}
