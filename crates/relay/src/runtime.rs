//! Starting and stopping a node: its stores, its core, its listeners and its threads.
//!
//! | Thread | Job |
//! |---|---|
//! | `api` | async runtime: the calls of the handle and of the HTTP API, and the stop |
//! | `connector` | async runtime: dials, handshakes and query sessions |
//! | `lookup`, on demand | one host name's resolution |
//! | `driver` | peer sockets and the core's actions |
//! | `io-N`, under high load | decrypting, hashing and encrypting for the driver |
//! | `host-usage` | samples of the kernel's CPU accounting |
//! | `records` | commits of the record store |
//! | `body-writer`, `body-reader` | the disk cache |
//! | `buffer-pool` | touches the pages of the memory cache, and releases the excess |
//! | `blocking`, on demand | loading the stores, hashing uploads, signing, API reads from disk |

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use futures_util::future::{BoxFuture, join_all};
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::sync::{Notify, Semaphore, mpsc, oneshot};
use tracing::{info, warn};
use witness_body_store::BodyQueue;
use witness_client::types::RelayEvent;
use witness_commitment::PublicKey;
use witness_os::buffer_pool::{PoolShare, maintain_pool};
use witness_os::threads::{ThreadGroup, spawn_thread, watch_call, watch_future};
use witness_protocol::limits::{DEFAULT_DEADLINE_MS, DEFAULT_MAX_WITNESS_BYTES};
use witness_protocol::wire::Extensions;
use witness_protocol::{
    Blake3Chunks, Engine, Event, ExchangeConfig, Node, NodeConfig, PeerAddress, Record,
    StoreRecord, WaitingFor,
};
use witness_transport::{Connector, Session, check_soft_file_limit};

use crate::api::{ApiHandle, start_api};
use crate::config::{Config, ConfigFiles};
use crate::connector_host::{RelayConnectorHost, create_endpoint};
use crate::doctor::{check_host, list_problems};
use crate::driver::Driver;
use crate::driver_handle::{Command, DriverHandle};
use crate::engine_handle::{Clock, EngineHandle};
use crate::error::Error;
use crate::event_log::EventLog;
use crate::metrics::Metrics;
use crate::panics::{spawn_blocking, spawn_task};
use crate::query;
use crate::segment_probe::restore_full_segments;
use crate::signer::{Signers, track_record_credibility};
use crate::sockets::listen_on;
use crate::state::RelayState;
use crate::storage::{FLUSH_TIMEOUT, RelayBodyHost, Storage};
use crate::waiters::Waiters;

/// From the request of a stop to the end of the last thread. With the log's flush, it is under 5 s.
const STOP_TIMEOUT: Duration = FLUSH_TIMEOUT.saturating_add(Duration::from_millis(500));

/// How long a stop lets publishes sign and announce. The driver must stop even if the disk hangs.
const DRAIN_TIMEOUT: Duration = FLUSH_TIMEOUT.saturating_sub(Duration::from_millis(500));

/// The time from the start to the first warning that the node is not ready, and between repeats.
const NOT_READY_DELAY: Duration = Duration::from_secs(5);
const NOT_READY_INTERVAL: Duration = Duration::from_secs(60);

const BLOCKING_THREADS_MAX: usize = 64;

/// The handle's calls in progress. Further ones wait.
const CALLS_MAX: usize = 4096;

/// Turns the node into the engine that runs, so that a test can alter its behavior.
pub type EngineWrapper =
    Box<dyn FnOnce(Node<Blake3Chunks>) -> Box<dyn Engine<Blake3Chunks>> + Send>;

/// A call of the handle, which runs as a task of the `api` thread.
pub(crate) type Call = Box<dyn FnOnce(ApiHandle) -> BoxFuture<'static, ()> + Send>;

/// Tells the `api` thread to stop the relay.
#[derive(Debug, Default)]
pub(crate) struct StopSignal {
    requested: Notify,
    first_failure: OnceLock<Error>,
}

impl StopSignal {
    pub(crate) fn request_stop(&self) {
        self.requested.notify_one();
    }

    fn report_failure(&self, error: anyhow::Error) {
        self.first_failure.get_or_init(|| Error::from_failure(error));
        self.request_stop();
    }
}

/// What outlives the relay's last task.
struct Resources {
    runtime: Runtime,
    connector_runtime: Runtime,
    /// Set when the stores are open. The relay's chunks are dropped before the share.
    relay: OnceLock<(Arc<RelayState>, PoolShare)>,
    /// Set when the stop begins.
    stop_deadline: OnceLock<Instant>,
}

/// Runs a relay on the calling thread until `stop_signal`, and then releases all that it has.
pub(crate) fn run_relay(
    config: Config,
    wrapper: Option<EngineWrapper>,
    calls: mpsc::Receiver<Call>,
    stop_signal: Arc<StopSignal>,
) -> Result<(), Error> {
    let panic_signal = stop_signal.clone();
    ThreadGroup::new(move |description| panic_signal.report_failure(anyhow!(description))).enter();
    let resources = Resources::create().map_err(Error::from_failure)?;
    let serve = serve_until_stop(&config, wrapper, calls, &stop_signal, &resources);
    // `watch_call` reports a panic.
    let result =
        catch_unwind(AssertUnwindSafe(|| watch_call(|| resources.runtime.block_on(serve))));
    if let Ok(Err(error)) = result {
        stop_signal.report_failure(error);
    }
    let result = resources.release();
    stop_signal.first_failure.get().cloned().map_or(result, Err)
}

impl Resources {
    fn create() -> Result<Self> {
        let build_runtime = |builder: &mut Builder, thread_name| {
            let group = ThreadGroup::get_current();
            builder
                .enable_all()
                .thread_name(thread_name)
                .on_thread_start(move || group.enter())
                .build()
        };
        Ok(Self {
            runtime: build_runtime(
                Builder::new_current_thread().max_blocking_threads(BLOCKING_THREADS_MAX),
                "blocking",
            )?,
            connector_runtime: build_runtime(
                Builder::new_multi_thread().worker_threads(1),
                "connector",
            )?,
            relay: OnceLock::new(),
            stop_deadline: OnceLock::new(),
        })
    }

    /// Returns the deadline of the stop, which the first call begins.
    fn begin_stop(&self) -> Instant {
        *self.stop_deadline.get_or_init(|| Instant::now() + STOP_TIMEOUT)
    }

    fn release(self) -> Result<(), Error> {
        let (deadline, relay) = (self.begin_stop(), self.relay.into_inner());
        let is_flushed = relay.as_ref().is_none_or(|it| !it.0.publishes.has_unfinished_publish());
        if let Some((relay, _)) = &relay {
            // After a panic, the driver ends at its next call of the core.
            relay.engine.wake_driver();
            close_queues(relay);
        }
        for runtime in [self.connector_runtime, self.runtime] {
            runtime.shutdown_timeout(deadline.saturating_duration_since(Instant::now()));
        }
        ThreadGroup::get_current().join_threads(deadline);
        // Closing the stores can wait for the disk. After an error, this thread has closed them.
        _ = spawn_thread("release", || drop(relay));
        ThreadGroup::get_current().join_threads(deadline);
        if is_flushed && Instant::now() < deadline { Ok(()) } else { Err(Error::StopTimeout) }
    }
}

async fn serve_until_stop(
    config: &Config,
    wrapper: Option<EngineWrapper>,
    calls: mpsc::Receiver<Call>,
    stop_signal: &Arc<StopSignal>,
    resources: &Resources,
) -> Result<()> {
    // Loading can take many seconds, and an exit at any point of it loses nothing.
    let (opened_config, connector_runtime) =
        (config.clone(), resources.connector_runtime.handle().clone());
    let (session_sender, query_sessions) = mpsc::channel(query::QUEUED_SESSIONS_MAX);
    let opening = spawn_blocking(move || {
        open_relay(&opened_config, wrapper, connector_runtime, session_sender)
    });
    let (relay, driver) = tokio::select! {
        opened = opening => opened??,
        () = stop_signal.requested.notified() => return Ok(()),
    };
    let memory_cache_bytes = (config.storage.memory_cache_mib as usize) << 20;
    let is_producer = !relay.signers.list_producers().is_empty();
    resources
        .relay
        .get_or_init(|| (relay.clone(), PoolShare::new(memory_cache_bytes, is_producer)));

    // A listener's address may be a host name, whose lookup must not delay the stop.
    let (listening_config, listening_relay) = (config.clone(), relay.clone());
    let api = tokio::select! {
        api = spawn_blocking(move || start_listeners(&listening_config, listening_relay)) => api??,
        () = stop_signal.requested.notified() => return Ok(()),
    };
    let queries = query::serve_queries(query_sessions, relay.clone(), api.clone());
    relay.connector.get_runtime().spawn(watch_future(queries));
    relay.connector.get_runtime().spawn(watch_future(restore_full_segments(relay.clone())));
    spawn_task(warn_until_ready(relay.clone()));
    spawn_task(track_record_credibility(relay.clone()));
    let workers = Workers::start(&relay, driver, stop_signal)?;

    tokio::select! {
        biased;
        () = stop_signal.requested.notified() => {}
        () = serve_calls(calls, api) => {}
    }
    // After a panic, the stop is like a crash: no state in memory can be trusted.
    if !ThreadGroup::get_current().has_panicked() {
        info!("stopping");
        resources.begin_stop();
        let flush = tokio::time::timeout(FLUSH_TIMEOUT, workers.flush_and_stop(&relay));
        _ = tokio::join!(flush, relay.signers.flush_records());
    }
    Ok(())
}

fn start_listeners(config: &Config, relay: Arc<RelayState>) -> Result<ApiHandle> {
    let bind = |address| relay.connector.bind_listener(address);
    let listen = |address| listen_on("network.listen_address", address, bind);
    relay.connector.start_tasks(config.network.listen_address.as_ref().map(listen).transpose()?);
    start_api(config, relay)
}

async fn serve_calls(mut calls: mpsc::Receiver<Call>, api: ApiHandle) {
    let slots = Arc::new(Semaphore::new(CALLS_MAX));
    while let Some(call) = calls.recv().await {
        let (slot, call) = (slots.clone().acquire_owned().await, call(api.clone()));
        spawn_task(async move {
            call.await;
            drop(slot);
        });
    }
}

/// The relay's own threads. Each receiver is closed when its thread has ended.
struct Workers {
    driver: oneshot::Receiver<()>,
    storage: [oneshot::Receiver<()>; 3],
}

impl Workers {
    fn start(
        relay: &Arc<RelayState>,
        driver: Driver,
        stop_signal: &Arc<StopSignal>,
    ) -> Result<Self> {
        spawn_thread("buffer-pool", maintain_pool)?;
        let storage = [
            spawn_worker("records", relay, stop_signal, |relay| {
                relay.record_store.lock().run(
                    &relay.records,
                    &relay.metrics,
                    |record| report_durable(relay, record),
                    |path| relay.body_queue.release_space(path),
                )
            })?,
            spawn_worker("body-writer", relay, stop_signal, |relay| {
                relay.body_queue.run_writer();
                Ok(())
            })?,
            spawn_worker("body-reader", relay, stop_signal, |relay| {
                relay.body_queue.run_reader();
                Ok(())
            })?,
        ];
        // The driver starts last, because nothing would stop it after an error here.
        let driver = spawn_worker("driver", relay, stop_signal, |relay| {
            relay.host_samples.start_sampling(relay.engine.clock)?;
            Ok(driver.run()?)
        })?;
        Ok(Self { driver, storage })
    }

    /// Completes the publishes that may have signed, stops the driver, and then waits for the queued writes.
    async fn flush_and_stop(self, relay: &RelayState) {
        relay.publishes.drain_publishes(DRAIN_TIMEOUT).await;
        relay.driver.send_command(Command::Stop).await;
        _ = self.driver.await;
        close_queues(relay);
        join_all(self.storage).await;
        relay.publishes.wait_for_signed().await;
    }
}

/// Starts a thread whose error stops the relay.
fn spawn_worker(
    name: &str,
    relay: &Arc<RelayState>,
    stop_signal: &Arc<StopSignal>,
    work: impl FnOnce(&RelayState) -> Result<()> + Send + 'static,
) -> Result<oneshot::Receiver<()>> {
    let (relay, stop_signal, (exit_sender, exit)) =
        (relay.clone(), stop_signal.clone(), oneshot::channel());
    spawn_thread(name, move || {
        work(&relay).unwrap_or_else(|error| stop_signal.report_failure(error));
        drop(exit_sender);
    })?;
    Ok(exit)
}

/// Makes the storage threads write what is queued, and end.
fn close_queues(relay: &RelayState) {
    relay.records.close();
    relay.body_queue.close();
}

/// Acts on a record that has reached the disk.
fn report_durable(relay: &RelayState, record: Record) {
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

/// A sentry has no validator to receive a 503, so the log must say why it forwards nothing.
async fn warn_until_ready(relay: Arc<RelayState>) {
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
) -> Result<(Arc<RelayState>, Driver)> {
    config.validate()?;
    let files = config.read_files()?;
    let Storage { record_store, records, body_cache, signing_records, mut stored } =
        Storage::open(config, &files)?;
    let signers = Signers::start(config, &files.identity_key, signing_records)?;

    let endpoint = create_endpoint(config, &files, stored.rosters.get_latest().map(Arc::as_ref))?;
    let mut start_warnings = list_problems(check_host(config, &endpoint));
    start_warnings.extend(check_soft_file_limit());
    start_warnings.extend(record_store.damaged_path.as_ref().map(|path| {
        format!("the commitment store was damaged and is now {}: check the disk", path.display())
    }));
    let identity = files.identity_key.get_public_key();
    info!(%identity, chain_id = %config.chain_id, version = crate::VERSION, commit = crate::COMMIT, "starting");
    start_warnings.iter().for_each(|warning| warn!("{warning}"));

    let identity_key = files.identity_key.clone();
    let clock = Clock::start();
    let pending_updates = std::mem::take(&mut stored.pending_updates);
    let mut node = Node::new(
        clock.get_time(),
        build_node_config(config, files, signers.list_producers()),
        stored,
    );
    node.set_has_credible_records(signers.has_credible_records());
    let retention_blocks = config.storage.retention_blocks.map(u64::from);
    node.configure_history(clock.get_time(), retention_blocks, body_cache.is_archive());
    pending_updates.values().for_each(|update| node.resume_update(clock.get_time(), update));
    let engine = match wrapper {
        Some(wrap_node) => wrap_node(node),
        None => Box::new(node),
    };
    let poll = mio::Poll::new()?;
    let engine = Arc::new(EngineHandle::new(engine, clock, &poll)?);
    let (driver, commands) = DriverHandle::new(engine.clone());
    let metrics = Metrics::default();
    let relay = Arc::new(RelayState {
        connector: Arc::new(Connector::new(
            endpoint,
            RelayConnectorHost { engine: engine.clone(), driver: driver.clone(), query_sessions },
            connector_runtime,
        )),
        records,
        publishes: Default::default(),
        body_queue: BodyQueue::new(
            body_cache,
            Box::new(RelayBodyHost { engine: engine.clone(), metrics: metrics.clone() }),
        ),
        waiters: Waiters::default(),
        events: EventLog::default(),
        ban_changes: Default::default(),
        host_samples: Arc::default(),
        engine,
        driver,
        identity_key,
        signers,
        metrics,
        network_config: config.network.clone(),
        start_warnings,
        record_store: record_store.into(),
    });
    relay.list_setting_warnings().iter().for_each(|warning| warn!("{warning}"));
    // The load has held several copies of the commitment store.
    witness_os::heap::release_free_pages();
    Ok((relay.clone(), Driver::new(relay, poll, commands)))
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
