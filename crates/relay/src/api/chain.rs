//! The calls through which the validator describes the chain: its view, rosters and headers.

use std::time::Duration;

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::http::HeaderMap;
use serde::Deserialize;
use serde_json::value::RawValue;
use serde_json::{Value, json};
use tokio::sync::OwnedMutexGuard;
use tokio::time::timeout;
use witness_client::types::{
    ChainBody, ChainRequest, EXPECTED_INSTANCE_HEADER, FinalizedBody, RosterResult, ScheduleBody,
};
use witness_protocol::{
    ChainView, PendingUpdate, PostedHeader, Record, Roster, RosterError, ScheduleUpdate, Timestamp,
    VersionedTurn,
};

use super::call_order::OpenCall;
use super::disk_stalls::STALL_DURATION_MIN;
use super::extract::{JsonBody, NoFields, Query, parse_json};
use super::{Api, ApiError, ApiState, Cause, run_blocking};
use crate::engine_handle::RelayNode;
use crate::panics::spawn_task;

/// Headers applied in one hold of the core's lock, so that a long list does not stall the driver.
const HEADERS_PER_UPDATE: usize = 256;
/// Headers that one commit stores. Each takes 1.5 KiB until then, and a live block's commitment waits for them.
const HEADERS_PER_COMMIT: usize = 2048;
/// Headers that one commit finalizes. A live block's commitment waits for the removal of their rows.
const HEADERS_PER_FINALIZATION: usize = 1024;
/// Lets live blocks pass between two batches. A yield would take the engine's lock again at once.
const HEADER_BATCH_PAUSE: Duration = Duration::from_millis(1);
/// The longest wait of a post for one commit. Its client may read only afterwards, and a cached witness must
/// be readable 250 ms after its header.
const HEADER_COMMIT_TIMEOUT: Duration = Duration::from_millis(100);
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

/// What a call waits for after headers that correct none.
#[derive(Clone, Copy)]
pub(super) enum HeaderWait {
    /// Their commit, for up to [`HEADER_COMMIT_TIMEOUT`].
    Commit,
    /// Their commit only begins: a read follows the call.
    Nothing,
}

/// The records of the headers of a long view, from which a start completes it. Dropping it removes them.
struct StagedHeaders {
    api: Arc<Api>,
    ids: Vec<u64>,
}

impl Drop for StagedHeaders {
    fn drop(&mut self) {
        for id in &self.ids {
            self.api.relay.records.queue_record(Record::RemovePendingUpdate(*id));
        }
    }
}

impl Api {
    /// Queues the records of those `headers` that the store lacks, in commits that delay no live block.
    /// Returns `None` if all of `headers` must apply in one step with their view.
    async fn stage_headers(
        self: &Arc<Self>,
        epoch: u64,
        headers: &[PostedHeader],
    ) -> Option<StagedHeaders> {
        let engine = &self.relay.engine;
        // A higher epoch removes the headers that precede it.
        if headers.len() <= HEADERS_PER_UPDATE
            || engine.query_node(|node| node.get_chain_view().epoch) != epoch
        {
            return None;
        }
        let mut staged = StagedHeaders { api: self.clone(), ids: Vec::new() };
        for batch in headers.chunks(HEADERS_PER_COMMIT) {
            let mut headers = batch.to_vec();
            engine.query_node(|node| headers.retain(|it| !node.has_header_record(it)));
            if !headers.is_empty() {
                if !staged.ids.is_empty() {
                    self.try_sync_records(STALL_DURATION_MIN).await;
                }
                let id = self.pending_headers.allocate_sequences(1);
                staged.ids.push(id);
                self.relay.records.queue_record(Record::StagedHeaders { id, headers });
            }
        }
        Some(staged)
    }

    /// Returns true once the queued records are durable, and false after `duration_max`, or while the disk
    /// fails or hangs.
    async fn try_sync_records(&self, duration_max: Duration) -> bool {
        let is_writable = self.relay.records.get_error().is_none() && !self.has_stalled_write();
        is_writable && matches!(timeout(duration_max, self.sync_records()).await, Ok(Ok(())))
    }

    /// Merges `update` into the relay's view, and records the `rest` of its call in the same commit. Returns
    /// the turns that stay in force against it.
    fn merge_view(
        &self,
        update: &ChainView,
        headers: Vec<PostedHeader>,
        may_raise_epoch: bool,
        rest: Option<PendingUpdate>,
    ) -> Result<Vec<VersionedTurn>, ApiError> {
        let not_applied = self.relay.engine.update_node(|node, now| {
            if !may_raise_epoch {
                node.get_chain_view().check_epoch(update.epoch)?;
            }
            for header in &headers {
                self.apply_pending_headers(node, now, header.height, u64::MAX);
            }
            for header in &headers {
                self.header_corrections.record_header(node, header);
            }
            let result = node.update_chain_with_headers(now, update, headers);
            result.inspect(|_| rest.into_iter().for_each(|it| node.begin_pending_update(it)))
        })?;
        self.relay.waiters.wake_all();
        Ok(not_applied)
    }

    /// Like [`Self::merge_view`], which comes first. Most of a long list of headers follows in batches, without
    /// `view_lock`, and then the rest of a long rise of finality. Returns when all is on disk.
    async fn update_chain(
        &self,
        view_guard: OwnedMutexGuard<()>,
        call: OpenCall,
        mut update: ChainView,
        mut headers: Vec<PostedHeader>,
        mut staged: Option<StagedHeaders>,
        may_raise_epoch: bool,
    ) -> Result<ChainBody, ApiError> {
        let finality = ChainView { roster_version: None, ..update.with_turns(Vec::new()) };
        let engine = &self.relay.engine;
        let mut later_headers = Vec::new();
        let epoch_lock = &self.pending_headers.epoch_lock;
        if may_raise_epoch && engine.query_node(|node| node.get_chain_view().epoch) < update.epoch {
            // Earlier views must apply wholly. `view_guard` keeps further ones from beginning.
            drop(epoch_lock.write().await);
        }
        let epoch_guard = epoch_lock.read().await;
        headers.iter_mut().for_each(|header| *header = call.resolve_header(update.epoch, *header));
        if engine.query_node(|node| node.get_chain_view().epoch) == update.epoch {
            if staged.is_some() {
                let index =
                    engine.query_node(|node| headers.iter().rposition(|it| needs_view(node, it)));
                let index = index.max(self.pending_headers.find_last_repeat(&headers));
                later_headers = headers.split_off(index.map_or(0, |index| index + 1));
            }
            if let Some(height) = engine.query_node(|node| find_finality_step(node, &finality)) {
                engine.query_node(|node| node.check_chain_update(&update))?;
                update.finalized_height = Some(height);
            }
        }
        let id = self.pending_headers.allocate_sequences(later_headers.len());
        let has_steps = update.finalized_height != finality.finalized_height;
        let rest = (has_steps || !later_headers.is_empty()).then(|| PendingUpdate {
            id,
            epoch: update.epoch,
            finalized_height: finality.finalized_height,
            staged_ids: staged.iter().flat_map(|it| it.ids.clone()).collect(),
        });
        let has_rest = rest.is_some();
        let not_applied = self.merge_view(&update, headers.clone(), may_raise_epoch, rest)?;
        self.pending_headers.insert_headers(id, &later_headers);
        call.record_headers(update.epoch, &headers);
        call.record_headers(update.epoch, &later_headers);
        drop((call, view_guard));
        if has_rest {
            // A stop drops this task, and the next start then needs the records.
            let mut ids = staged.as_mut().map_or(Vec::new(), |it| std::mem::take(&mut it.ids));
            ids.push(id);
            self.complete_update(id, &later_headers, update, finality).await?;
            engine
                .update_node(|node, _| ids.into_iter().for_each(|id| node.end_pending_update(id)));
        }
        let view = engine.query_node(|node| node.get_chain_view().clone());
        drop(epoch_guard);
        self.sync_records().await?;
        Ok(ChainBody { view: view.into(), not_applied })
    }

    /// Applies the pending `headers`, and then raises the finality from that of `step` to that of `finality`.
    async fn complete_update(
        &self,
        first_sequence: u64,
        headers: &[PostedHeader],
        mut step: ChainView,
        finality: ChainView,
    ) -> Result<(), ApiError> {
        let apply_header = |node: &mut RelayNode, now, index: usize| {
            let sequence = first_sequence + index as u64;
            self.apply_pending_headers(node, now, headers[index].height, sequence)
        };
        self.run_header_batches(step.epoch, headers.len(), STALL_DURATION_MIN, apply_header)
            .await?;
        while step.finalized_height != finality.finalized_height {
            let mut height = None;
            if !self.pending_headers.is_rollback_waiting() {
                // The last step reports the error.
                _ = self.sync_records().await;
                height = self.relay.engine.query_node(|node| find_finality_step(node, &finality));
            }
            step = ChainView {
                finalized_height: height.or(finality.finalized_height),
                ..finality.clone()
            };
            self.merge_view(&step, Vec::new(), false, None)?;
        }
        Ok(())
    }

    /// Applies `view` and `headers` wholly or not at all, also if the caller is cancelled.
    async fn apply_update(
        self: Arc<Self>,
        call: OpenCall,
        view: ChainView,
        headers: Vec<PostedHeader>,
        may_raise_epoch: bool,
    ) -> Result<ChainBody, ApiError> {
        let staged = self.stage_headers(view.epoch, &headers).await;
        let guard = self.view_lock.clone().lock_owned().await;
        let update = async move {
            self.update_chain(guard, call, view, headers, staged, may_raise_epoch).await
        };
        spawn_task(update).await.expect("an update of the chain view panicked")
    }

    pub(super) async fn apply_chain_view(
        self: Arc<Self>,
        call: OpenCall,
        view: ChainView,
        headers: Vec<PostedHeader>,
    ) -> Result<ChainBody, ApiError> {
        self.apply_update(call, view, headers, true).await
    }

    /// Applies a schedule or a finality, which has no headers and cannot raise the epoch.
    async fn apply_partial_view(self: Arc<Self>, view: ChainView) -> Result<ChainBody, ApiError> {
        let call = self.call_order.open_call();
        self.apply_update(call, view, Vec::new(), false).await
    }

    /// Returns the result of [`Self::store_headers`].
    pub(super) async fn apply_headers(
        self: &Arc<Self>,
        call: OpenCall,
        epoch: u64,
        headers: &[PostedHeader],
        wait: HeaderWait,
    ) -> Result<bool, ApiError> {
        // The headers of a view whose client has gone must not replace these.
        drop(self.view_lock.lock().await);
        self.relay.engine.query_node(|node| node.get_chain_view().check_epoch(epoch))?;
        self.store_headers(call, epoch, headers, wait).await
    }

    /// Adds `headers` in batches, which releases their witnesses, and returns true if they are durable
    /// after `wait`. A correction waits for its commit in any case.
    pub(super) async fn store_headers(
        self: &Arc<Self>,
        call: OpenCall,
        epoch: u64,
        headers: &[PostedHeader],
        wait: HeaderWait,
    ) -> Result<bool, ApiError> {
        let commit_timeout = match wait {
            HeaderWait::Commit => HEADER_COMMIT_TIMEOUT,
            HeaderWait::Nothing => Duration::ZERO,
        };
        let apply_header = move |node: &mut RelayNode, now, index: usize| {
            let header = call.resolve_header(epoch, headers[index]);
            call.record_headers(epoch, &[header]);
            self.apply_pending_headers(node, now, header.height, u64::MAX)
                | self.apply_header(node, now, header)
        };
        if self.run_header_batches(epoch, headers.len(), commit_timeout, apply_header).await? {
            return self.sync_records().await.map(|()| true);
        }
        let api = self.clone();
        let commit = async move { api.try_sync_records(HEADER_COMMIT_TIMEOUT).await };
        match wait {
            HeaderWait::Commit => Ok(commit.await),
            HeaderWait::Nothing => {
                spawn_task(commit);
                Ok(false)
            }
        }
    }

    /// Returns true if `header` is a correction.
    fn apply_header(&self, node: &mut RelayNode, now: Timestamp, header: PostedHeader) -> bool {
        let is_correction = self.header_corrections.record_header(node, &header);
        node.add_header(now, header);
        is_correction
    }

    /// Applies the pending headers at `height` up to `last_sequence`. Returns true if one is a correction.
    fn apply_pending_headers(
        &self,
        node: &mut RelayNode,
        now: Timestamp,
        height: u64,
        last_sequence: u64,
    ) -> bool {
        let mut has_correction = false;
        for header in self.pending_headers.take_headers(height, last_sequence) {
            has_correction |= self.apply_header(node, now, header);
        }
        has_correction
    }

    /// Calls `apply_header` for each index below `header_count`. Returns true if one call does.
    async fn run_header_batches(
        &self,
        epoch: u64,
        header_count: usize,
        commit_timeout: Duration,
        apply_header: impl Fn(&mut RelayNode, Timestamp, usize) -> bool,
    ) -> Result<bool, ApiError> {
        let mut has_correction = false;
        for (index, start) in (0..header_count).step_by(HEADERS_PER_UPDATE).enumerate() {
            // The next live block follows the rollback, which waits for these headers.
            if index > 0 && !self.pending_headers.is_rollback_waiting() {
                tokio::time::sleep(HEADER_BATCH_PAUSE).await;
                if (index + 1).is_multiple_of(HEADERS_PER_COMMIT / HEADERS_PER_UPDATE) {
                    // A header needs no disk, and `status` reports the error.
                    self.try_sync_records(commit_timeout).await;
                }
            }
            self.relay.engine.update_node(|node, now| {
                // A rollback may have intervened.
                let result = node.get_chain_view().check_epoch(epoch);
                result.map(|()| {
                    for header_index in start..header_count.min(start + HEADERS_PER_UPDATE) {
                        has_correction |= apply_header(node, now, header_index);
                    }
                })
            })?;
        }
        Ok(has_correction)
    }
}

/// Returns true if `header` must apply in one step with its view: it replaces another header, or the view may
/// let the node choose against its root.
fn needs_view(node: &RelayNode, header: &PostedHeader) -> bool {
    let may_permit_choice = || {
        node.get_producer(header.height) != Some(header.producer)
            || node.get_waiting_for(header.height).is_some()
    };
    node.is_header_correction(header) || (header.witness_root.is_some() && may_permit_choice())
}

/// Returns the next finality on the way to that of `view`, unless one commit can reach it.
fn find_finality_step(node: &RelayNode, view: &ChainView) -> Option<u64> {
    let height = node.find_open_header_height(HEADERS_PER_FINALIZATION);
    height.filter(|it| Some(*it) < view.finalized_height)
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
    let call = api.call_order.open_call();
    let ChainRequest { epoch, turns, finalized_height, roster_version, headers } =
        parse_long_json(json, parse_json).await?;
    api.apply_chain_view(
        call,
        ChainView { epoch, turns, finalized_height, roster_version },
        headers,
    )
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
    api.apply_partial_view(ChainView::from_schedule(epoch, &update)).await.map(describe_schedule)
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
    request_headers: HeaderMap,
    JsonBody(json): JsonBody<Box<RawValue>>,
) -> Result<Json<Value>, ApiError> {
    let call = api.call_order.open_call();
    // A session's reads wait for its posts, and it repeats them after a restart of the relay.
    let is_session = request_headers.contains_key(EXPECTED_INSTANCE_HEADER);
    let wait = if is_session { HeaderWait::Nothing } else { HeaderWait::Commit };
    let headers = parse_long_json(json, |json| match json {
        [b'[', ..] => parse_json::<Vec<PostedHeader>>(json),
        _ => Ok(vec![parse_json(json)?]),
    });
    let headers = headers.await?;
    let is_durable = api.apply_headers(call, epoch, &headers, wait).await?;
    Ok(Json(json!({ "header_count": headers.len(), "durable": is_durable })))
}

pub(super) async fn put_finalized(
    State(api): ApiState,
    Query(EpochQuery { epoch }): Query<EpochQuery>,
    JsonBody(FinalizedBody { height }): JsonBody<FinalizedBody>,
) -> Result<Json<FinalizedBody>, ApiError> {
    let body = api.apply_partial_view(ChainView::from_finality(epoch, height)).await?;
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
