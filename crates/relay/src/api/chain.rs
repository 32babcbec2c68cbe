//! The calls through which the validator describes the chain: its view, rosters and headers.

use std::time::Duration;

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use serde::Deserialize;
use serde_json::value::RawValue;
use serde_json::{Value, json};
use witness_client::types::{ChainBody, ChainRequest, FinalizedBody, RosterResult, ScheduleBody};
use witness_protocol::{ChainView, PostedHeader, Roster, RosterError, ScheduleUpdate};

use super::extract::{JsonBody, NoFields, Query, parse_json};
use super::{Api, ApiError, ApiState, Cause, run_blocking};
use crate::engine_handle::RelayNode;

/// Headers applied in one hold of the core's lock, so that a long list does not stall the driver.
const HEADERS_PER_UPDATE: usize = 256;
/// Headers that one commit stores. Each takes 1.5 KiB until then, and a live block's commitment waits for them.
const HEADERS_PER_COMMIT: usize = 2048;
/// Headers that one commit finalizes. A live block's commitment waits for the removal of their rows.
const HEADERS_PER_FINALIZATION: usize = 1024;
/// Lets live blocks pass between two batches. A yield would take the engine's lock again at once.
const HEADER_BATCH_PAUSE: Duration = Duration::from_millis(1);
/// A longer body is not parsed on the thread that serves the API.
const INLINE_JSON_BYTES_MAX: usize = 64 << 10;
/// Holds the largest schedule, and a header with its root for each commitment of a full store.
const VIEW_BYTES_MAX: usize = 64 << 20;

/// The query of a call that changes a part of the chain's state.
#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(super) struct EpochQuery {
    pub(super) epoch: u64,
}

impl Api {
    /// Merges `update` into the relay's view, and returns the result once it is on disk.
    async fn update_chain(
        &self,
        update: ChainView,
        headers: Vec<PostedHeader>,
        may_raise_epoch: bool,
    ) -> Result<ChainBody, ApiError> {
        let (not_applied, view) = self.relay.engine.update_node(|node, now| {
            if !may_raise_epoch {
                node.get_chain_view().check_epoch(update.epoch)?;
            }
            let result = node.update_chain_with_headers(now, &update, headers);
            result.map(|turns| (turns, node.get_chain_view().clone()))
        })?;
        self.relay.waiters.wake_all();
        self.sync_records().await?;
        Ok(ChainBody { view: view.into(), not_applied })
    }

    pub(super) async fn apply_chain_view(
        &self,
        view: ChainView,
        mut headers: Vec<PostedHeader>,
    ) -> Result<ChainBody, ApiError> {
        // Every root precedes the view, which lets an emptied relay make choices. A higher epoch removes
        // the headers that precede it, so it takes all in its own hold of the lock.
        if self.relay.engine.query_node(|node| node.get_chain_view().epoch) == view.epoch {
            let last_batch = headers.split_off(headers.len().saturating_sub(HEADERS_PER_UPDATE));
            self.add_headers(view.epoch, &std::mem::replace(&mut headers, last_batch)).await?;
        }
        self.update_chain(view, headers, true).await
    }

    pub(super) async fn apply_headers(
        &self,
        epoch: u64,
        headers: &[PostedHeader],
    ) -> Result<(), ApiError> {
        self.relay.engine.query_node(|node| node.get_chain_view().check_epoch(epoch))?;
        if self.add_headers(epoch, headers).await? {
            self.sync_records().await?;
        }
        Ok(())
    }

    /// Adds `headers` in batches. Returns true if one is a correction, which must be durable before the reply.
    pub(super) async fn add_headers(
        &self,
        epoch: u64,
        headers: &[PostedHeader],
    ) -> Result<bool, ApiError> {
        let mut has_correction = false;
        for (index, batch) in headers.chunks(HEADERS_PER_UPDATE).enumerate() {
            if index > 0 {
                tokio::time::sleep(HEADER_BATCH_PAUSE).await;
            }
            if (index + 1).is_multiple_of(HEADERS_PER_COMMIT / HEADERS_PER_UPDATE) {
                // A header needs no disk, and `status` reports the error.
                _ = self.sync_records().await;
            }
            self.relay.engine.update_node(|node, now| {
                // A rollback may have intervened.
                let result = node.get_chain_view().check_epoch(epoch);
                result.map(|()| {
                    for header in batch {
                        has_correction |= node.is_header_correction(header);
                        node.add_header(now, *header);
                    }
                })
            })?;
        }
        Ok(has_correction)
    }
}

async fn parse_long_json<T: Send + 'static>(
    json: Box<RawValue>,
    parse: fn(&[u8]) -> Result<T, ApiError>,
) -> Result<T, ApiError> {
    let is_long = json.get().len() > INLINE_JSON_BYTES_MAX;
    let parse = move || parse(json.get().as_bytes());
    if is_long { run_blocking(parse).await } else { parse() }
}

pub(super) async fn get_chain(State(api): ApiState, _: Query<NoFields>) -> Json<ChainBody> {
    let view = api.relay.engine.query_node(|node| node.get_chain_view().clone());
    Json(ChainBody { view: view.into(), not_applied: Vec::new() })
}

pub(super) async fn put_chain(
    State(api): ApiState,
    JsonBody(json): JsonBody<Box<RawValue>, VIEW_BYTES_MAX>,
) -> Result<Json<ChainBody>, ApiError> {
    let ChainRequest { epoch, turns, finalized_height, roster_version, headers } =
        parse_long_json(json, parse_json).await?;
    api.apply_chain_view(ChainView { epoch, turns, finalized_height, roster_version }, headers)
        .await
        .map(Json)
}

fn describe_schedule(ChainBody { view, not_applied }: ChainBody) -> Json<ScheduleBody> {
    let version = view.turns.iter().map(|turn| turn.version).max().unwrap_or(0);
    Json(ScheduleBody { version, turns: view.turns, not_applied })
}

pub(super) async fn get_schedule(api: ApiState, query: Query<NoFields>) -> Json<ScheduleBody> {
    describe_schedule(get_chain(api, query).await.0)
}

pub(super) async fn put_schedule(
    State(api): ApiState,
    Query(EpochQuery { epoch }): Query<EpochQuery>,
    JsonBody(update): JsonBody<ScheduleUpdate>,
) -> Result<Json<ScheduleBody>, ApiError> {
    api.update_chain(ChainView::from_schedule(epoch, &update), Vec::new(), false)
        .await
        .map(describe_schedule)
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
    Ok(result)
}

pub(super) async fn post_headers(
    State(api): ApiState,
    Query(EpochQuery { epoch }): Query<EpochQuery>,
    JsonBody(json): JsonBody<Box<RawValue>>,
) -> Result<Json<Value>, ApiError> {
    let headers = parse_long_json(json, |json| match json {
        [b'[', ..] => parse_json::<Vec<PostedHeader>>(json),
        _ => Ok(vec![parse_json(json)?]),
    });
    let headers = headers.await?;
    api.apply_headers(epoch, &headers).await?;
    Ok(Json(json!({ "header_count": headers.len() })))
}

pub(super) async fn put_finalized(
    State(api): ApiState,
    Query(EpochQuery { epoch }): Query<EpochQuery>,
    JsonBody(FinalizedBody { height }): JsonBody<FinalizedBody>,
) -> Result<Json<FinalizedBody>, ApiError> {
    let finalize =
        |height| api.update_chain(ChainView::from_finality(epoch, height), Vec::new(), false);
    // A height above the schedule is refused, and must change nothing.
    let find_step = |node: &RelayNode| {
        let is_valid = Some(height) <= node.get_schedule().get_last_height();
        node.find_open_header_height(HEADERS_PER_FINALIZATION).filter(|it| is_valid && *it < height)
    };
    while let Some(step_height) = api.relay.engine.query_node(find_step) {
        finalize(step_height).await?;
    }
    let body = finalize(height).await?;
    Ok(Json(FinalizedBody { height: body.view.finalized_height.unwrap_or(height) }))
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
