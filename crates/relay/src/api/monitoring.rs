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
use witness_client::types::{Hash, PublicKey, Status, TimelineBody};
use witness_protocol::limits::COMMITMENTS_MAX;
use witness_protocol::{
    BlockId, ChainError, Evidence, NodeStatus, PeerInfo, PublishError, RosterReport, WaitingFor,
};

use super::bans::describe_banned_voters;
use super::extract::{Path, Query};
use super::signing_status::find_record_refusal;
use super::{Api, ApiError, ApiState, Cause, run_blocking};
use crate::doctor::describe_small_segments;
use crate::driver_handle::Command;
use crate::engine_handle::RelayNode;
use crate::followers;
use crate::metrics::{METRICS_CONTENT_TYPE, Snapshot};
use crate::storage::DISK_ADVICE;

const EVIDENCE_PER_PAGE_MAX: usize = 1000;

/// A minute of blocks.
const SCHEDULE_LEAD_MIN: u64 = 30;

/// The turns from the next height on in which `status` looks for one of this relay's keys.
const CHECKED_TURN_COUNT: usize = 1024;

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

/// Returns the next height that is scheduled for one of this relay's keys, that key, and whether it
/// is the next height of the chain.
fn find_own_height(node: &RelayNode, status: &NodeStatus) -> Option<(u64, PublicKey, bool)> {
    let tip_height = status.tip_height.max(node.find_peer_finalized_height());
    let next_height = tip_height.map_or(0, |height| height.saturating_add(1));
    let turns = node.get_schedule().list_turns_from(next_height).take(CHECKED_TURN_COUNT);
    let (index, turn) =
        turns.enumerate().find(|(_, turn)| node.get_config().producers.contains(&turn.producer))?;
    Some((turn.first_height.max(next_height), turn.producer, index == 0))
}

/// Returns the height of [`find_own_height`] and whether it is next, if its publish gets `not_ready`.
fn find_unsignable_height(node: &RelayNode, status: &NodeStatus) -> Option<(u64, bool)> {
    let (height, _, is_next) = find_own_height(node, status)?;
    let block = BlockId { height, block_hash: Hash([0; 32]) };
    matches!(node.check_publish(block), Err(PublishError::NotReady)).then_some((height, is_next))
}

/// Returns why the next block's producer, if it is a key of this relay, would refuse that block.
async fn find_next_refusal(api: &Api, status: &NodeStatus) -> Option<String> {
    let own_height = api.relay.engine.query_node(|node| find_own_height(node, status));
    let (height, producer, _) = own_height.filter(|(.., is_next)| *is_next)?;
    find_record_refusal(api, producer, height, status.tip_height.is_some()).await
}

/// Returns true if a publish at `height` gets 507 before its signature.
fn is_storage_refusing(api: &Api, height: u64) -> bool {
    let block = BlockId { height, block_hash: Hash([0; 32]) };
    let result = api.relay.engine.query_node(|node| node.check_publish(block));
    matches!(result, Err(PublishError::StoreFull { .. }))
        || api.relay.records.get_error().is_some()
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
    if api.relay.driver.is_stopped() {
        return Err(ApiError::stopping());
    }
    let status = api.relay.engine.query_node(|node| get_node_status(&api, node));
    let refusal = find_next_refusal(&api, &status).await;
    check_readiness(&api, &status, refusal.as_deref()).map(|()| Json(json!({ "ready": true })))
}

pub(super) async fn get_metrics(State(api): ApiState) -> impl IntoResponse {
    let (status, counters) =
        api.relay.engine.query_node(|node| (get_node_status(&api, node), node.get_counters()));
    let refusal = find_next_refusal(&api, &status).await;
    let cache = &api.relay.body_queue.cache;
    let snapshot = Snapshot {
        is_ready: check_readiness(&api, &status, refusal.as_deref()).is_ok(),
        warning_count: list_warnings(&api, &status, refusal).len(),
        disk_cache_bytes: cache.get_used_bytes(),
        disk_available_bytes: *api.disk_available_bytes.lock(),
        ban_count: api.relay.engine.query_node(|node| node.get_bans().len()),
        status,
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

fn list_warnings(api: &Api, status: &NodeStatus, refusal: Option<String>) -> Vec<String> {
    let mut warnings = api.relay.start_warnings.clone();
    warnings.extend(api.relay.list_setting_warnings());
    warnings.extend(
        api.relay
            .engine
            .query_node(|node| followers::list_warnings(&api.relay.network_config, node)),
    );
    warnings.extend(api.relay.records.get_error().map(|error| format!("{error}: {DISK_ADVICE}")));
    warnings.extend(api.get_stall_warning());
    warnings.extend(api.relay.body_queue.get_error());
    warnings.extend(api.relay.body_queue.get_space_warning().or_else(|| {
        let (height, ..) = api.relay.engine.query_node(|node| find_own_height(node, status))?;
        api.relay.body_queue.lacks_space_for_publish(height).then(|| {
            "the latest publish was refused, and its witness still exceeds what the disk and \
             storage.unfinalized_limit_mib allow: send PUT /v1/finalized, or add space"
                .to_owned()
        })
    }));
    warnings.extend(api.relay.signers.list_warnings().into_iter().chain(refusal));
    warnings.extend(api.relay.engine.query_node(|node| list_chain_warnings(node, status)));
    warnings.extend(list_roster_warnings(
        api.relay.engine.query_node(|node| node.describe_rosters()),
        status,
    ));
    let identities = api.relay.engine.query_node(|node| node.list_small_segment_peers());
    let labels = Vec::from_iter(identities.into_iter().map(|it| api.relay.engine.get_label(it)));
    warnings.extend((!labels.is_empty()).then(|| describe_small_segments(&labels)));
    let is_whole_network = |node: &RelayNode| {
        let config = node.get_config();
        config.is_standalone
            && (config.peers.is_empty() && config.private_peers.is_empty())
            && node.get_roster().is_none()
    };
    if status.connected_peer_count == 0 && !api.relay.engine.query_node(is_whole_network) {
        warnings.push("no peer is connected: `witness-relay peers` shows why".to_owned());
    }
    if let (Some(tip_height), Some(last_height)) = (status.tip_height, status.schedule_last_height)
        && status.finalized_height <= Some(last_height)
        && last_height < tip_height.saturating_add(SCHEDULE_LEAD_MIN)
    {
        warnings.push(format!(
            "the schedule ends at height {last_height}, and the chain has reached height \
             {tip_height}: send the next turns with PUT /v1/schedule"
        ));
    }
    warnings
}

/// Only a store of an earlier release can have a finality above the schedule.
fn describe_invalid_finality(status: &NodeStatus) -> Option<String> {
    let height = status.finalized_height.filter(|it| Some(*it) > status.schedule_last_height)?;
    Some(format!(
        "the stored finalized_height {height} is above the schedule, so no witness is read or \
         published: send the current turns and finality with PUT /v1/chain or `witness-relay chain \
         apply`, and that finality replaces it"
    ))
}

fn list_chain_warnings(node: &RelayNode, status: &NodeStatus) -> Vec<String> {
    let mut warnings = Vec::new();
    let unsignable = find_unsignable_height(node, status).filter(|_| status.waiting_for.is_none());
    warnings.extend(unsignable.map(|(height, _)| {
        format!(
            "the relay cannot sign at height {height} until more peers have replied: see \
             `witness-relay peers`"
        )
    }));
    if unsignable.is_some() || status.waiting_for == Some(WaitingFor::Peers) {
        warnings.extend(describe_banned_voters(node));
    }
    warnings.extend(node.get_unreached_height().map(|height| format!(
        "the witness that was published at height {height} has reached no peer: check that the \
         peers are connected and have the schedule; a sentry can take it through network.trusted_peers"
    )));
    warnings.extend(node.list_trusted_view_errors().into_iter().map(|(identity, error)| {
        let advice = match error {
            ChainError::StaleEpoch { .. } => ": its validator must send the current epoch",
            _ => "",
        };
        let peer = node.get_label(identity);
        format!("the chain view of the trusted peer {peer} is refused: {error}{advice}")
    }));
    warnings.extend(describe_invalid_finality(status));
    if let Some((header_height, finalized_height)) =
        node.get_final_header_height().zip(status.finalized_height)
        && Some(finalized_height) <= status.schedule_last_height
    {
        warnings.push(format!(
            "finalized_height {finalized_height} is above the highest header, at height \
             {header_height}: if it is wrong, send the right one with a higher epoch in PUT /v1/chain"
        ));
    }
    let unfinalized_count =
        status.header_height.unwrap_or(0).saturating_sub(status.finalized_height.unwrap_or(0));
    if unfinalized_count.min(status.commitment_count as u64) >= COMMITMENTS_MAX as u64 / 4 {
        warnings.push(format!(
            "{} commitments are on record, and at {COMMITMENTS_MAX} that are not final, new blocks \
             are refused: send PUT /v1/finalized",
            status.commitment_count
        ));
    }
    warnings
}

fn list_roster_warnings(report: RosterReport, status: &NodeStatus) -> Vec<String> {
    let RosterReport { agreement, missing_version, .. } = report;
    let mut warnings = Vec::from_iter(missing_version.map(|version| {
        let own = status.roster_version.map_or("no roster".to_owned(), |it| format!("version {it}"));
        format!(
            "the chain view has roster_version {version} and the relay has {own}, so it is not ready \
             after a start: apply that roster, or send the right roster_version with a higher epoch"
        )
    }));
    if agreement.newer_count > 0 {
        warnings.push(format!(
            "{} of {} peers report a newer roster: check network.roster_authorities, or apply it \
             with `witness-relay roster apply`",
            agreement.newer_count, agreement.peer_count
        ));
    }
    if agreement.conflicting_count > 0 {
        warnings.push(format!(
            "{} of {} peers report this roster version with another hash: apply a higher version",
            agreement.conflicting_count, agreement.peer_count
        ));
    }
    warnings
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
