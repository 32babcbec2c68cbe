//! The validator API. `docs/api.md` describes the calls.
//!
//! Handlers call the core directly, under its lock, and wait through [`crate::waiters::Waiters`].

mod access;
mod bans;
mod call_order;
mod chain;
mod direct;
mod disk_stalls;
mod error;
mod error_cause;
mod events;
mod extract;
mod half_close;
mod header_corrections;
mod import;
mod memory_budget;
mod monitoring;
mod network_report;
mod pauses;
mod pending_headers;
mod publish;
mod publish_tracker;
mod read;
mod read_priority;
mod read_times;
mod request_order;
mod response_slots;
mod server;
mod shared_buffers;
mod signing_status;
mod stored_body;
mod sync;
mod upload;
mod waiters;
mod warnings;
mod witness_body;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use axum::Router;
use axum::extract::{MatchedPath, Request, State};
use axum::http::HeaderValue;
use axum::http::header::{CONNECTION, WWW_AUTHENTICATE};
use axum::middleware::{Next, from_extractor, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post, put};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, watch};
use witness_client::types::{
    CommitmentBody, EXPECTED_INSTANCE_HEADER, INSTANCE_HEADER, ROSTER_VERSION_HEADER, Timestamp,
};
use witness_commitment::Announcement;
use witness_protocol::{BlockId, Roster};

use self::access::{Access, ConnectionTokens, ReaderLimits};
use self::error::ApiError;
use self::error_cause::Cause;
use self::extract::{NoFields, Query};
use self::header_corrections::HeaderCorrections;
use self::pauses::Pauses;
use self::pending_headers::PendingHeaders;
pub(crate) use self::publish_tracker::PublishTracker;
use self::read_priority::ReadPriority;
use self::read_times::ReadTimes;
use self::request_order::RequestOrder;
use self::response_slots::ResponseSlots;
use self::shared_buffers::SharedBuffers;
use self::upload::UploadBudget;
use crate::config::{Address, ApiConfig, Config};
use crate::engine_handle::RelayNode;
use crate::panics::{spawn_blocking, spawn_task};
use crate::sockets::listen_on;
use crate::state::RelayState;
use crate::tokens::TokenHashes;
use crate::waiters::Interest;

const API_BUFFER_BYTES: usize = 256 << 10;
/// The least that hyper allows. The metrics listener has no token, and other hosts may reach it.
const METRICS_BUFFER_BYTES: usize = 8 << 10;

/// The state of the handlers.
struct Api {
    relay: Arc<RelayState>,
    config: ApiConfig,
    tokens: watch::Sender<TokenHashes>,
    reader_limits: ReaderLimits,
    /// The value of `Relay-Instance`.
    instance: String,
    request_order: RequestOrder,
    upload_budget: UploadBudget,
    response_slots: ResponseSlots,
    shared_buffers: Arc<SharedBuffers>,
    disk_read_slots: Arc<Semaphore>,
    read_ahead_slots: Arc<Semaphore>,
    sync_slots: Arc<Semaphore>,
    /// Held until a chain view has applied, and its other headers are in `pending_headers`.
    view_lock: Arc<tokio::sync::Mutex<()>>,
    call_order: call_order::CallOrder,
    pending_headers: PendingHeaders,
    header_corrections: HeaderCorrections,
    read_priority: ReadPriority,
    read_times: ReadTimes,
    pauses: Pauses,
    report_limiter: crate::network_report::ReportLimiter,
    disk_available_bytes: Mutex<Option<u64>>,
    stalled_write_count: AtomicUsize,
    is_readiness_forced: AtomicBool,
    started_at: Timestamp,
}

type ApiState = State<Arc<Api>>;

/// A running API, for the handle, for reloads of the configuration and for query sessions.
#[derive(Clone)]
pub(crate) struct ApiHandle(Arc<Api>);

impl ApiHandle {
    pub(crate) fn list_timelines(&self, height: u64) -> Vec<witness_client::types::TimelineBody> {
        self.0.list_timelines(height)
    }

    /// Closes every connection that has presented a token that `tokens` replaces.
    pub(crate) fn set_tokens(&self, tokens: TokenHashes) {
        self.0.tokens.send_replace(tokens);
    }

    /// Reads the tokens, binds the API's listener, and serves it on the current runtime.
    pub(crate) fn serve_http_api(&self) -> anyhow::Result<()> {
        let config = &self.0.config;
        self.set_tokens(config.load_tokens()?);
        let (address, routes) = (&config.listen_address, build_api_routes());
        serve_routes(&self.0, "api.listen_address", address, routes, API_BUFFER_BYTES)
    }

    /// Acts like `PUT /v1/roster`, without waiting for the disk. An error changes nothing.
    pub(crate) fn apply_roster(&self, roster: Roster) -> anyhow::Result<()> {
        Ok(chain::apply_roster(&self.0, roster.into()).map(drop)?)
    }
}

/// Starts the API's tasks and the optional listener for metrics on the current runtime.
pub(crate) fn start_api(config: &Config, relay: Arc<RelayState>) -> anyhow::Result<ApiHandle> {
    let api = Arc::new(Api {
        started_at: relay.engine.clock.get_time(),
        relay,
        config: config.api.clone(),
        // No token is valid until `serve_http_api`.
        tokens: watch::Sender::new(TokenHashes {
            full: rand::random::<[u8; 32]>().into(),
            read_only: None,
        }),
        reader_limits: ReaderLimits::default(),
        instance: format!("{:016x}", rand::random::<u64>()),
        request_order: RequestOrder::default(),
        upload_budget: UploadBudget::default(),
        response_slots: ResponseSlots::default(),
        shared_buffers: Arc::new(SharedBuffers::new(config.api.shared_buffers_mib)),
        disk_read_slots: Arc::new(Semaphore::new(stored_body::DISK_READS_MAX)),
        read_ahead_slots: Arc::new(Semaphore::new(stored_body::READ_AHEAD_BATCHES_MAX)),
        sync_slots: Arc::new(Semaphore::new(sync::SYNC_CALLS_MAX)),
        view_lock: Arc::default(),
        call_order: Default::default(),
        pending_headers: PendingHeaders::default(),
        header_corrections: HeaderCorrections::default(),
        read_priority: ReadPriority::default(),
        read_times: ReadTimes::default(),
        pauses: Pauses::default(),
        report_limiter: Default::default(),
        disk_available_bytes: Mutex::default(),
        stalled_write_count: AtomicUsize::default(),
        is_readiness_forced: AtomicBool::default(),
    });
    spawn_task(disk_stalls::detect_stalls(api.clone()));
    spawn_task(monitoring::sample_disk_space(api.clone()));
    spawn_task(pauses::detect_pauses(api.clone()));
    if let Some(address) = &config.metrics.listen_address {
        let routes = build_health_routes();
        serve_routes(&api, "metrics.listen_address", address, routes, METRICS_BUFFER_BYTES)?;
    }
    Ok(ApiHandle(api))
}

/// `key` names `address` in errors.
fn serve_routes(
    api: &Arc<Api>,
    key: &str,
    address: &Address,
    routes: Router<Arc<Api>>,
    buffer_bytes: usize,
) -> anyhow::Result<()> {
    let router = routes
        .fallback(async || ApiError::new(Cause::UnknownPath, "no call has this path"))
        .method_not_allowed_fallback(async || {
            ApiError::new(Cause::MethodNotAllowed, "this path does not support this method")
        })
        .layer(from_fn_with_state(api.clone(), handle_request))
        .with_state(api.clone());
    let listener = listen_on(key, address, server::bind_listener)?;
    spawn_task(server::serve_http(listener, router, buffer_bytes, api.tokens.clone()));
    Ok(())
}

fn build_health_routes() -> Router<Arc<Api>> {
    Router::new()
        .route("/healthz", get(monitoring::get_health))
        .route("/readyz", get(monitoring::get_readiness))
        .route("/metrics", get(monitoring::get_metrics))
}

/// A route is closed to the read-only token unless [`access`] lists it.
fn build_api_routes() -> Router<Arc<Api>> {
    let routes_without_parameters = Router::new()
        .route("/v1/chain", get(chain::get_chain).put(chain::put_chain))
        .route("/v1/roster", get(chain::get_roster).put(chain::put_roster))
        .route("/v1/ready", post(chain::force_readiness))
        .route("/v1/buffers", post(shared_buffers::post_buffer))
        .route("/v1/peers", get(monitoring::list_peers))
        .route("/v1/peers/ban", post(bans::ban_peer))
        .route("/v1/peers/unban", post(bans::unban_peer))
        .route("/v1/status", get(monitoring::get_status))
        .route("/v1/timeline/{height}", get(monitoring::list_timelines))
        .route("/v1/events", get(events::get_events))
        .route_layer(from_extractor::<Query<NoFields>>());
    build_health_routes()
        .merge(routes_without_parameters)
        .route("/v1/schedule", get(chain::get_schedule).put(chain::put_schedule))
        .route("/v1/headers", post(chain::post_headers))
        .route("/v1/finalized", put(chain::put_finalized))
        .route(
            "/v1/witnesses/{height}/{block_hash}",
            get(read::get_witness).put(publish::put_witness),
        )
        .route("/v1/witnesses/{height}/{block_hash}/verdict", post(read::post_verdict))
        .route(
            "/v1/commitments/{height}/{block_hash}",
            get(read::get_commitment).put(read::pin_commitment),
        )
        .route("/v1/sync", post(sync::post_sync))
        .route("/v1/history/{height}/{block_hash}", put(import::import_witness))
        .route("/v1/network/report", post(network_report::post_report))
        .route("/v1/evidence", get(monitoring::list_evidence))
}

/// Checks the token, and gives every response its `Relay-Instance` and its count in the metrics.
async fn handle_request(State(api): ApiState, mut request: Request, next: Next) -> Response {
    let route = request.extensions().get::<MatchedPath>().cloned();
    let admission = api.admit_request(&mut request);
    let is_admitted = matches!(admission, Ok(Some(_)));
    let expected_instance = request.headers().get(EXPECTED_INSTANCE_HEADER);
    let mut response = match admission {
        Err(error) => error.into_response(),
        Ok(None) if request.uri().path().starts_with("/v1") => {
            let message = "the header `Authorization: Bearer TOKEN` is missing or has another token \
                           than api.token_file and api.read_token_file";
            let error = ApiError::new(Cause::Unauthorized, message);
            ([(WWW_AUTHENTICATE, "Bearer")], error).into_response()
        }
        Ok(_) if expected_instance.is_some_and(|it| *it != api.instance) => {
            let message =
                "If-Relay-Instance names another process: send PUT /v1/chain and the headers";
            ApiError::new(Cause::InstanceChanged, message).into_response()
        }
        Ok(Some(Access::ReadOnly)) => api.reader_limits.serve_request(request, next).await,
        Ok(Some(Access::Full)) => {
            api.request_order.serve_request(request, next).await.into_response()
        }
        Ok(None) => next.run(request).await,
    };
    if !is_admitted {
        // Otherwise anyone could grow the buffers of every connection, by pipelining or by a body.
        response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
    }
    let instance = HeaderValue::from_str(&api.instance).expect("the instance is hexadecimal");
    response.headers_mut().insert(INSTANCE_HEADER, instance);
    if let Some(version) = api.relay.engine.query_node(|node| node.find_reported_roster_version()) {
        response.headers_mut().insert(ROSTER_VERSION_HEADER, version.into());
    }
    // nginx would otherwise hold events and streamed chunks until its buffer is full.
    response.headers_mut().insert("x-accel-buffering", HeaderValue::from_static("no"));
    let route = route.as_ref().map_or("other", MatchedPath::as_str);
    api.relay.metrics.record_api_response(route, response.status().as_u16());
    response
}

impl Api {
    /// Returns the rights of the request's token, and records them in the request and its connection.
    fn admit_request(&self, request: &mut Request) -> Result<Option<Access>, ApiError> {
        let tokens = *self.tokens.borrow();
        let Some(access) = tokens.find_access(request.headers()) else { return Ok(None) };
        let connection: &Arc<ConnectionTokens> =
            request.extensions().get().expect("the server adds it to each request");
        if access == Access::ReadOnly {
            self.reader_limits.admit_connection(connection)?;
        }
        connection.report_token(access, &tokens);
        request.extensions_mut().insert(access);
        Ok(Some(access))
    }

    /// Waits until every record that the core has emitted so far is on disk.
    async fn sync_records(&self) -> Result<(), ApiError> {
        let last_correction = self.header_corrections.get_last_sequence();
        let (request, result) = tokio::sync::oneshot::channel();
        self.relay.driver.send_command(crate::driver_handle::Command::SyncRecords(request)).await;
        result.await.map_err(|_| ApiError::stopping())?.map_err(ApiError::storage_failed)?;
        self.header_corrections.mark_durable(last_correction);
        Ok(())
    }
}

/// Runs disk I/O or hashing outside the API's thread.
async fn run_blocking<T: Send + 'static>(call: impl FnOnce() -> T + Send + 'static) -> T {
    spawn_blocking(call).await.expect("a blocking call panicked")
}

pub(crate) fn describe_commitment(node: &RelayNode, announcement: &Announcement) -> CommitmentBody {
    CommitmentBody {
        version: Announcement::VERSION,
        chain_id: node.get_config().chain_id.clone(),
        announcement: *announcement,
        state: node.get_state(BlockId::from(&announcement.commitment)),
    }
}
