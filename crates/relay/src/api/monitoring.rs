//! The calls through which an operator observes the node.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use axum::Json;
use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use serde::Deserialize;
use serde_json::{Value, json};
use witness_client::types::{Hash, Status, TimelineBody};
use witness_protocol::{BlockId, Evidence, NodeStatus, PeerInfo, PublishError, WaitingFor};

use super::extract::{Path, Query};
use super::signing_status::find_record_refusal;
use super::warnings::{
    describe_invalid_finality, find_own_height, find_schedule_gap, find_unsignable_height,
    list_warnings,
};
use super::{Api, ApiError, ApiState, Cause, run_blocking};
use crate::driver_handle::Command;
use crate::engine_handle::RelayNode;
use crate::metrics::{METRICS_CONTENT_TYPE, Snapshot};

const EVIDENCE_PER_PAGE_MAX: usize = 1000;

const DISK_SAMPLE_INTERVAL: Duration = Duration::from_secs(5);

/// Samples the free space outside the API's thread, because `statvfs` can hang with its file system.
pub(super) async fn sample_disk_space(api: Arc<Api>) {
    loop {
        let relay = api.relay.clone();
        let available_bytes =
            run_blocking(move || relay.body_queue.cache.measure_available_bytes()).await;
        *api.disk_available_bytes.lock() = available_bytes;
        tokio::time::sleep(DISK_SAMPLE_INTERVAL).await;
    }
}

/// Returns why the next block's producer, if it is a key of this relay, would refuse that block.
async fn find_next_refusal(api: &Api, status: &NodeStatus) -> Option<String> {
    let own_height = api.relay.engine.query_node(|node| find_own_height(node, status));
    let (height, producer, _) = own_height.filter(|(.., is_next)| *is_next)?;
    find_record_refusal(api, producer, height, status.tip_height.is_some()).await
}

/// Returns true if a publish at `height` gets 507 before its signature, or waits for a stalled disk.
fn is_storage_refusing(api: &Api, height: u64) -> bool {
    let block = BlockId { height, block_hash: Hash([0; 32]) };
    let result = api.relay.engine.query_node(|node| node.check_publish(block));
    matches!(result, Err(PublishError::StoreFull { .. }))
        || api.relay.records.get_error().is_some()
        || api.has_stalled_write()
        || api.relay.body_queue.lacks_space_for_publish(height)
        || api.relay.body_queue.has_publish_write_error()
}

/// The core is ready when it accepts the next block. That block's producer must also be able to sign it.
fn get_node_status(api: &Api, node: &RelayNode) -> NodeStatus {
    let mut status = node.get_status();
    if !api.is_readiness_forced.load(Ordering::Relaxed)
        && find_unsignable_height(node, &status).is_some_and(|(_, is_next)| is_next)
    {
        status.waiting_for.get_or_insert(WaitingFor::Peers);
    }
    status
}

/// Fails unless the relay is ready. `status` is the result of [`get_node_status`], and `refusal` that
/// of [`find_next_refusal`].
fn check_readiness(api: &Api, status: &NodeStatus, refusal: Option<&str>) -> Result<(), ApiError> {
    if api.relay.publishes.is_stopping() {
        return Err(ApiError::stopping());
    }
    if let Some(message) = describe_invalid_finality(status) {
        return Err(ApiError::new(Cause::NotReady, message));
    }
    if let Some(waiting_for) = status.waiting_for {
        return Err(ApiError::not_ready(waiting_for));
    }
    match api.relay.engine.query_node(|node| find_own_height(node, status)) {
        // This needs no token, so the message has no address or path.
        Some((height, producer, true))
            if !api.is_readiness_forced.load(Ordering::Relaxed)
                && (api.relay.signers.get_closed_height(producer).is_none()
                    || refusal.is_some()
                    || is_storage_refusing(api, height)) =>
        {
            let mut message = format!(
                "the relay cannot sign at height {height}: see the warnings of `witness-relay status`"
            );
            // An import is unsafe as a remedy for any other cause.
            let command = "witness-relay key import";
            if api.relay.signers.list_warnings().iter().any(|it| it.contains(command)) {
                message += &format!("; a key without a signing record needs `{command}`");
            }
            Err(ApiError::new(Cause::SignerUnavailable, message))
        }
        _ => Ok(()),
    }
}

pub(super) async fn get_health() -> Json<Value> {
    Json(json!({ "healthy": true }))
}

pub(super) async fn get_readiness(State(api): ApiState) -> Result<Json<Value>, ApiError> {
    let status = api.relay.engine.query_node(|node| get_node_status(&api, node));
    let refusal = find_next_refusal(&api, &status).await;
    check_readiness(&api, &status, refusal.as_deref()).map(|()| Json(json!({ "ready": true })))
}

/// Reads the evidence that is newer than the previous scrape's, which at first is all that is stored.
fn update_evidence_ids(api: &Api) {
    let metrics = &api.relay.metrics;
    let mut after_id = metrics.get_last_evidence_id();
    while let items @ [.., last] =
        &api.relay.engine.query_node(|node| node.list_evidence(after_id, EVIDENCE_PER_PAGE_MAX))[..]
    {
        items.iter().for_each(|item| metrics.record_evidence_id(item));
        after_id = last.id;
    }
}

pub(super) async fn get_metrics(State(api): ApiState) -> impl IntoResponse {
    let (status, counters) =
        api.relay.engine.query_node(|node| (get_node_status(&api, node), node.get_counters()));
    let refusal = find_next_refusal(&api, &status).await;
    let cache = &api.relay.body_queue.cache;
    let gap = api.relay.engine.query_node(|node| find_schedule_gap(node, &status));
    let schedule_last_height =
        gap.map_or(status.schedule_last_height, |gap| gap.start().checked_sub(1));
    update_evidence_ids(&api);
    let snapshot = Snapshot {
        is_ready: check_readiness(&api, &status, refusal.as_deref()).is_ok(),
        warning_count: list_warnings(&api, &status, refusal).len(),
        disk_cache_bytes: cache.get_used_bytes(),
        disk_available_bytes: *api.disk_available_bytes.lock(),
        ban_count: api.relay.engine.query_node(|node| node.get_bans().len()),
        status: NodeStatus { schedule_last_height, ..status },
        counters,
    };
    ([(CONTENT_TYPE, METRICS_CONTENT_TYPE)], api.relay.metrics.encode(&snapshot))
}

pub(super) async fn get_status(State(api): ApiState) -> Json<Status> {
    let (status, counters, chain_id, identity) = api.relay.engine.query_node(|node| {
        let config = node.get_config();
        (get_node_status(&api, node), node.get_counters(), config.chain_id.clone(), config.identity)
    });
    let refusal = find_next_refusal(&api, &status).await;
    let rosters = api.relay.engine.query_node(|node| node.describe_rosters());
    Json(Status {
        version: crate::VERSION.to_owned(),
        commit: crate::COMMIT.to_owned(),
        chain_id,
        identity,
        producers: api.relay.signers.list_producers(),
        ready: check_readiness(&api, &status, refusal.as_deref()).is_ok(),
        waiting_for: status.waiting_for,
        finalized_height: status.finalized_height,
        epoch: api.relay.engine.query_node(|node| node.get_chain_view().epoch),
        header_height: status.header_height,
        tip_height: status.tip_height,
        schedule_last_height: status.schedule_last_height,
        roster_version: status.roster_version,
        roster_hash: rosters.latest_hash,
        active_roster_version: rosters.active_version,
        connected_peer_count: status.connected_peer_count,
        history: api.relay.engine.query_node(|node| node.describe_history()),
        uptime_s: api.relay.engine.clock.get_uptime_s(),
        started_at: api.started_at,
        warnings: list_warnings(&api, &status, refusal),
        counters,
    })
}

pub(super) async fn list_peers(State(api): ApiState) -> Json<Vec<PeerInfo>> {
    let mut peers = api.relay.engine.query_node(|node| node.list_peers());
    let (reply, addresses) = tokio::sync::oneshot::channel();
    api.relay.driver.send_command(Command::ListAddresses(reply)).await;
    let addresses = addresses.await.unwrap_or_default();
    for peer in &mut peers {
        if peer.connected {
            peer.address = addresses.get(&peer.identity).copied();
        } else if !peer.banned {
            let dial_results = api.relay.connector.get_dial_results();
            peer.dial_error = dial_results.describe_failure(Instant::now(), &peer.identity);
        }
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
    let mut items = api.relay.engine.query_node(|node| node.list_evidence(query.after, count_max));
    let is_durable = |item: &Evidence| item.id <= api.relay.records.get_durable_evidence_id();
    if !items.last().is_none_or(is_durable) && api.sync_records().await.is_err() {
        items.retain(is_durable);
    }
    Json(items)
}

pub(super) async fn list_timelines(
    State(api): ApiState,
    Path(height): Path<u64>,
) -> Json<Vec<TimelineBody>> {
    let mut bodies = api.list_timelines(height);
    let offset_us = api.relay.engine.clock.measure_wall_offset_us();
    bodies.iter_mut().for_each(|body| shift_timeline(body, offset_us));
    Json(bodies)
}

/// Moves every time of `body` by `offset_us`, which keeps the durations.
fn shift_timeline(body: &mut TimelineBody, offset_us: i64) {
    let TimelineBody { timeline, read_started_at, read_completed_at, pauses, host: _ } = body;
    let optional_times = [
        &mut timeline.header_at,
        &mut timeline.persisted_at,
        &mut timeline.first_chunk_at,
        &mut timeline.completed_at,
        &mut timeline.first_copy_sent_at,
        read_started_at,
        read_completed_at,
    ];
    (optional_times.into_iter().flatten())
        .chain([&mut timeline.announced_at])
        .chain(timeline.recipients.iter_mut().flat_map(|it| &mut it.completed_at))
        .chain(timeline.stalls.iter_mut().map(|stall| &mut stall.started_at))
        .chain(pauses.iter_mut().map(|pause| &mut pause.started_at))
        .for_each(|time| *time = time.saturating_add_signed(offset_us));
}
