//! The calls through which the validator describes the chain: schedule, roster, headers and finality.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use serde_json::value::RawValue;
use serde_json::{Value, json};
use witness_client::types::{FinalizedBody, RosterResult, ScheduleBody};
use witness_protocol::{PostedHeader, Roster, RosterError, ScheduleError, ScheduleUpdate};

use super::extract::{JsonBody, NoFields, parse_json};
use super::{Api, ApiError, ApiState, Cause};

/// Headers applied in one hold of the core's lock, so that a long list does not stall the driver.
const HEADERS_PER_UPDATE: usize = 256;

pub(super) async fn get_schedule(State(api): ApiState) -> Json<ScheduleBody> {
    let turns = api.relay.engine.query_node(|node| node.get_schedule().get_turns().to_vec());
    Json(ScheduleBody {
        version: turns.iter().map(|turn| turn.version).max().unwrap_or(0),
        turns,
        not_applied: Vec::new(),
    })
}

pub(super) async fn put_schedule(
    State(api): ApiState,
    JsonBody(update): JsonBody<ScheduleUpdate>,
) -> Result<Json<ScheduleBody>, ApiError> {
    let result = api.relay.engine.update_node(|node, now| node.update_schedule(now, &update));
    let not_applied = result.map_err(|error| match error {
        ScheduleError::Conflict { .. } => ApiError::new(Cause::ScheduleConflict, error),
        _ => ApiError::invalid_request(error),
    })?;
    api.relay.waiters.wake_all();
    api.sync_records().await?;
    Ok(Json(ScheduleBody { not_applied, ..get_schedule(State(api)).await.0 }))
}

pub(super) async fn get_roster(State(api): ApiState) -> Result<Json<Arc<Roster>>, ApiError> {
    let roster = api.relay.engine.query_node(|node| node.get_roster().cloned());
    let message = "the relay has no roster: set network.roster_file or call PUT /v1/roster";
    roster.map(Json).ok_or_else(|| ApiError::new(Cause::NoRoster, message))
}

pub(super) async fn put_roster(
    State(api): ApiState,
    JsonBody(roster): JsonBody<Arc<Roster>>,
) -> Result<Json<RosterResult>, ApiError> {
    let result = apply_roster(&api, roster)?;
    api.sync_records().await?;
    Ok(Json(result))
}

pub(super) fn apply_roster(api: &Api, roster: Arc<Roster>) -> Result<RosterResult, ApiError> {
    let version = roster.version;
    let result = api.relay.engine.update_node(|node, now| {
        node.update_roster(now, roster).map(|()| {
            RosterResult::new(
                node.get_roster().map_or(version, |latest| latest.version),
                node.is_roster_superseded(version),
            )
        })
    });
    let result = result.map_err(|error| match error {
        RosterError::Conflict(_) => ApiError::new(Cause::RosterConflict, error),
        RosterError::TooManyPending => ApiError::new(Cause::TooManyRosters, error),
        _ => ApiError::invalid_request(error),
    })?;
    api.relay.connector.reload_roster();
    Ok(result)
}

pub(super) async fn post_headers(
    State(api): ApiState,
    JsonBody(json): JsonBody<Box<RawValue>>,
) -> Result<Json<Value>, ApiError> {
    let json = json.get().as_bytes();
    let headers: Vec<PostedHeader> =
        if json.starts_with(b"[") { parse_json(json)? } else { vec![parse_json(json)?] };
    for batch in headers.chunks(HEADERS_PER_UPDATE) {
        api.relay.engine.update_node(|node, now| {
            batch.iter().for_each(|header| node.add_header(now, *header));
        });
        tokio::task::yield_now().await;
    }
    Ok(Json(json!({ "header_count": headers.len() })))
}

pub(super) async fn put_finalized(
    State(api): ApiState,
    JsonBody(FinalizedBody { height }): JsonBody<FinalizedBody>,
) -> Result<Json<FinalizedBody>, ApiError> {
    let height = api.relay.engine.update_node(|node, now| {
        node.set_finalized_height(now, height);
        node.get_status().finalized_height.unwrap_or(height)
    });
    api.relay.waiters.wake_all();
    api.sync_records().await?;
    Ok(Json(FinalizedBody { height }))
}

pub(super) async fn force_readiness(
    State(api): ApiState,
    _: NoFields,
) -> Result<Json<Value>, ApiError> {
    api.relay
        .engine
        .update_node(|node, now| node.force_readiness(now))
        .map_err(ApiError::not_ready)?;
    api.is_readiness_forced.store(true, std::sync::atomic::Ordering::Relaxed);
    tracing::warn!("catch-up was ended by POST /v1/ready");
    api.sync_records().await?;
    Ok(Json(json!({ "ready": true })))
}
