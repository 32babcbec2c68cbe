//! The calls through which an operator observes the node.

use axum::Json;
use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use serde::Deserialize;
use serde_json::{Value, json};
use witness_client::types::{Status, TimelineBody};
use witness_protocol::{BlockId, Evidence, NodeStatus, PeerInfo, Timestamp};

use super::extract::{Path, Query};
use super::{Api, ApiError, ApiState};
use crate::metrics::{METRICS_CONTENT_TYPE, Snapshot};

const EVIDENCE_PER_PAGE_MAX: usize = 1000;

/// A minute of blocks.
const SCHEDULE_LEAD_MIN: u64 = 30;

pub(super) async fn get_health() -> Json<Value> {
    Json(json!({ "healthy": true }))
}

pub(super) async fn get_readiness(State(api): ApiState) -> Result<Json<Value>, ApiError> {
    match api.relay.engine.query_node(|node| node.get_status().waiting_for) {
        Some(waiting_for) => Err(ApiError::not_ready(waiting_for)),
        None => Ok(Json(json!({ "ready": true }))),
    }
}

pub(super) async fn get_metrics(State(api): ApiState) -> impl IntoResponse {
    let (status, counters) =
        api.relay.engine.query_node(|node| (node.get_status(), node.get_counters()));
    let cache = &api.relay.body_queue.cache;
    let snapshot = Snapshot {
        warning_count: list_warnings(&api, &status).len(),
        disk_cache_bytes: cache.get_used_bytes(),
        disk_available_bytes: cache.measure_file_system().map_or(0, |(available, _)| available),
        status,
        counters,
    };
    ([(CONTENT_TYPE, METRICS_CONTENT_TYPE)], api.relay.metrics.encode(&snapshot))
}

pub(super) async fn get_status(State(api): ApiState) -> Json<Status> {
    let (status, counters, chain_id, identity) = api.relay.engine.query_node(|node| {
        let config = node.get_config();
        (node.get_status(), node.get_counters(), config.chain_id.clone(), config.identity)
    });
    Json(Status {
        version: env!("CARGO_PKG_VERSION").to_owned(),
        chain_id,
        identity,
        producers: api.relay.signers.keys().copied().collect(),
        ready: status.waiting_for.is_none(),
        waiting_for: status.waiting_for,
        finalized_height: status.finalized_height,
        header_height: status.header_height,
        tip_height: status.tip_height,
        schedule_last_height: status.schedule_last_height,
        roster_version: status.roster_version,
        connected_peer_count: status.connected_peer_count,
        uptime_s: api.relay.engine.clock.get_uptime_s(),
        warnings: list_warnings(&api, &status),
        counters,
    })
}

fn list_warnings(api: &Api, status: &NodeStatus) -> Vec<String> {
    let mut warnings = api.relay.start_warnings.clone();
    let storage_errors = [api.relay.records.get_error(), api.relay.body_queue.get_error()];
    warnings.extend(
        storage_errors.into_iter().flatten().map(|error| {
            format!("{error}: free disk space or repair the disk; no restart is needed")
        }),
    );
    if status.connected_peer_count == 0 {
        warnings.push("no peer is connected: `witness-relay peers` shows why".to_owned());
    }
    if let (Some(tip_height), Some(last_height)) = (status.tip_height, status.schedule_last_height)
        && last_height < tip_height.saturating_add(SCHEDULE_LEAD_MIN)
    {
        warnings.push(format!(
            "the schedule ends at height {last_height}, and the chain has reached height \
             {tip_height}: send the next turns with PUT /v1/schedule"
        ));
    }
    warnings
}

pub(super) async fn list_peers(State(api): ApiState) -> Json<Vec<PeerInfo>> {
    let mut peers = api.relay.engine.call_engine(|engine, now| engine.get_node().list_peers(now));
    for peer in peers.iter_mut().filter(|peer| !peer.connected) {
        peer.dial_error = api.relay.connector.dial_results.describe_failure(&peer.identity);
    }
    Json(peers)
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct EvidenceQuery {
    #[serde(default)]
    after: u64,
    limit: Option<usize>,
}

pub(super) async fn list_evidence(
    State(api): ApiState,
    Query(query): Query<EvidenceQuery>,
) -> Json<Vec<Evidence>> {
    let count_max = query.limit.unwrap_or(usize::MAX).min(EVIDENCE_PER_PAGE_MAX);
    Json(api.relay.engine.query_node(|node| node.list_evidence(query.after, count_max)))
}

pub(super) async fn list_timelines(
    State(api): ApiState,
    Path(height): Path<u64>,
) -> Json<Vec<TimelineBody>> {
    let timelines = api.relay.engine.query_node(|node| node.list_timelines(height));
    let bodies = timelines.into_iter().map(|timeline| {
        let read_time =
            api.read_times.find_time(BlockId { height, block_hash: timeline.block_hash });
        let read_started_at = read_time.map(|time| time.started_at);
        let read_completed_at = read_time.and_then(|time| time.completed_at);
        let first_at = timeline.announced_at.min(timeline.header_at.unwrap_or(Timestamp::MAX));
        let last_at = read_completed_at.or(timeline.completed_at).unwrap_or(Timestamp::MAX);
        let pauses = api.pauses.list_overlapping(first_at..=last_at);
        TimelineBody { timeline, read_started_at, read_completed_at, pauses }
    });
    Json(bodies.collect())
}
