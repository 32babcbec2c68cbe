//! The calls about one block that a validator executes: witness, commitment, pin and verdict.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use axum::http::header::{CONTENT_LENGTH, CONTENT_TYPE};
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use tokio::time::{Instant, timeout_at};
use witness_client::types::{
    BUFFER_TICKET_HEADER, CommitmentBody, PROGRESS_CONTENT_TYPE, PinBody, RelayEvent, VerdictBody,
    WITNESS_BLOCK_HEADER, WITNESS_LENGTH_HEADER, WITNESS_PRODUCER_HEADER, WITNESS_ROOT_HEADER,
};
use witness_commitment::{Commitment, Hash};
use witness_protocol::{BlockId, PinError, ReadResult, VerdictError, WaitingFor, WitnessState};

use super::extract::{JsonBody, Path, Query, ReadQuery, WaitQuery};
use super::half_close::cancel_on_eof;
use super::read_priority::is_newest_block;
use super::response_slots::{ResponseSlot, SlotClass};
use super::server::ConnectionCloser;
use super::stored_body::is_stored_body_intact;
use super::witness_body::WitnessReader;
use super::{Access, Api, ApiError, ApiState, Cause, Interest, describe_commitment};
use crate::engine_handle::RelayNode;
use crate::panics::spawn_task;

/// A request waits for a response slot until its `timeout_ms` ends, and at least this long.
const SLOT_WAIT_MIN: Duration = Duration::from_secs(20);

/// Waits until the witness of `block` can be read. With `should_verify_file`, a stored body is intact.
pub(super) async fn open_witness(
    api: Arc<Api>,
    access: Access,
    closer: ConnectionCloser,
    block: BlockId,
    query: &ReadQuery,
    should_verify_file: bool,
) -> Result<(Commitment, WitnessReader), ApiError> {
    let deadline = WaitQuery { timeout_ms: query.timeout_ms }.compute_deadline();
    if access == Access::Full {
        api.read_times.record_start(block, api.relay.engine.clock.get_time());
    }
    api.wait_until_ready(block, deadline).await.inspect_err(|_| {
        if query.timeout_ms > 0 {
            api.record_read_timeout(access);
        }
    })?;
    let (commitment, slot) = loop {
        wait_for_witness(&api, access, block, query, deadline).await?;
        let slot = acquire_response_slot(&api, access, block, closer.clone(), deadline).await?;
        // The body may have been evicted while the request waited for its slot.
        let found = api.relay.engine.update_node(|node, _| {
            find_witness(node, block, query.stream).inspect(|_| {
                if access == Access::Full {
                    node.record_read(block);
                }
            })
        });
        if let Ok((commitment, is_stored)) = found
            && (!should_verify_file
                || !is_stored
                || cancel_on_eof(is_stored_body_intact(&api, access, commitment, deadline)).await?)
        {
            break (commitment, slot);
        }
    };
    Ok((commitment, WitnessReader::new(api, access, commitment, query.stream, deadline, slot)))
}

pub(super) async fn get_witness(
    State(api): ApiState,
    Extension(access): Extension<Access>,
    Extension(closer): Extension<ConnectionCloser>,
    Path(block): Path<BlockId>,
    Query(query): Query<ReadQuery>,
) -> Result<Response, ApiError> {
    // Without `stream`, a 200 promises the whole witness, so a file is checked before it is sent.
    let (commitment, reader) =
        open_witness(api.clone(), access, closer, block, &query, !query.stream).await?;
    let Commitment { height, block_hash, producer, witness_root, witness_len } = commitment;
    let writer = query.ticket.and_then(|it| api.shared_buffers.start_write(it, witness_len));
    let format_headers = |content_type: &str, content_len: u64| {
        [
            (CONTENT_TYPE.as_str(), content_type.to_owned()),
            (CONTENT_LENGTH.as_str(), content_len.to_string()),
            (WITNESS_BLOCK_HEADER, format!("{height}/{block_hash}")),
            (WITNESS_PRODUCER_HEADER, producer.to_string()),
            (WITNESS_ROOT_HEADER, witness_root.to_string()),
        ]
    };
    let Some(writer) = writer else {
        let headers = format_headers("application/octet-stream", witness_len);
        return Ok((headers, reader.into_body()).into_response());
    };
    let headers = format_headers(PROGRESS_CONTENT_TYPE, commitment.get_chunk_count().into());
    let buffer_headers = [
        (WITNESS_LENGTH_HEADER, witness_len.to_string()),
        (BUFFER_TICKET_HEADER, writer.next_ticket.to_string()),
    ];
    Ok((headers, buffer_headers, reader.into_progress_body(writer)).into_response())
}

async fn wait_for_witness(
    api: &Api,
    access: Access,
    block: BlockId,
    query: &ReadQuery,
    deadline: Instant,
) -> Result<(), ApiError> {
    let interest = if query.stream { Interest::Chunks } else { Interest::State };
    let find = |node: &RelayNode| find_witness(node, block, query.stream).map(drop);
    let demand = || api.demand_witness(access, block);
    demand();
    api.wait_for_block(block, interest, deadline, find, demand).await.map_err(|state| {
        if query.timeout_ms > 0 && !state.is_terminal() {
            api.record_read_timeout(access);
        }
        match api.relay.engine.query_node(|node| node.find_root_conflict(block)) {
            Some(conflict) => ApiError::new(Cause::WitnessConflict, conflict),
            None if access == Access::ReadOnly
                && matches!(state, WitnessState::Downloading | WitnessState::Unavailable) =>
            {
                let message = "the relay lacks bytes of this witness, and the read-only token starts \
                               no download of a witness that it has evicted or missed";
                ApiError::new(Cause::WitnessNotAvailable(state), message)
            }
            None => ApiError::witness_not_available(state, find_rejected_root(api, block)),
        }
    })
}

/// Returns the commitment, and whether its body is only on disk, if the first chunk is deliverable,
/// or with `is_streamed` false, all of them.
fn find_witness(
    node: &RelayNode,
    block: BlockId,
    is_streamed: bool,
) -> Result<(Commitment, bool), WitnessState> {
    let state = node.get_state(block);
    let is_stored = match node.read_chunks(block, 0, 1) {
        ReadResult::Pending(state) => return Err(state),
        ReadResult::Chunks(_) if !is_streamed && state != WitnessState::Available => {
            return Err(state);
        }
        result => matches!(result, ReadResult::Stored),
    };
    Ok((node.get_commitment(block).ok_or(state)?.commitment, is_stored))
}

pub(super) async fn acquire_response_slot(
    api: &Api,
    access: Access,
    block: BlockId,
    closer: ConnectionCloser,
    deadline: Instant,
) -> Result<Arc<ResponseSlot>, ApiError> {
    let class = match api.relay.engine.query_node(|node| is_newest_block(node, block)) {
        _ if access == Access::ReadOnly => SlotClass::Reader,
        true => SlotClass::NewestBlock,
        false => SlotClass::OlderBlock,
    };
    let slot = cancel_on_eof(api.response_slots.acquire_slot(block, class, closer));
    timeout_at(deadline.max(Instant::now() + SLOT_WAIT_MIN), slot).await.map_err(|_| {
        let message = format!("{} other witness responses are in progress", class.get_capacity());
        ApiError::new(Cause::TooManyReads, message)
    })
}

pub(super) async fn get_commitment(
    State(api): ApiState,
    Path(block): Path<BlockId>,
    Query(query): Query<WaitQuery>,
) -> Result<Json<CommitmentBody>, ApiError> {
    let deadline = query.compute_deadline();
    api.wait_until_ready(block, deadline).await?;
    wait_for_commitment(&api, block, deadline).await
}

async fn wait_for_commitment(
    api: &Api,
    block: BlockId,
    deadline: Instant,
) -> Result<Json<CommitmentBody>, ApiError> {
    let query = |node: &RelayNode| match node.get_commitment(block) {
        Some(announcement) => Ok(Json(describe_commitment(node, &announcement))),
        None => Err(node.get_state(block)),
    };
    let result = api.wait_for_block(block, Interest::State, deadline, query, || ()).await;
    result
        .map_err(|state| ApiError::commitment_not_available(state, find_rejected_root(api, block)))
}

fn find_rejected_root(api: &Api, block: BlockId) -> Option<Hash> {
    api.relay.engine.query_node(|node| node.find_rejected_root(block))
}

pub(super) async fn pin_commitment(
    State(api): ApiState,
    Path(block): Path<BlockId>,
    Query(query): Query<WaitQuery>,
    JsonBody(pin): JsonBody<PinBody>,
) -> Result<Json<PinBody>, ApiError> {
    api.wait_until_ready(block, query.compute_deadline()).await?;
    let result = api.relay.engine.update_node(|node, now| node.pin_commitment(now, block, pin));
    result.map_err(|error| match error {
        PinError::OtherAccepted { .. } | PinError::OtherHeaderRoot { .. } => {
            ApiError::new(Cause::CommitmentConflict, error)
        }
        PinError::AmbiguousLength { .. } => ApiError::invalid_request(error),
        PinError::NotReady => ApiError::not_ready(WaitingFor::Peers),
        PinError::Finalized { .. } => ApiError::new(Cause::Finalized, error),
        PinError::NotEquivocated { state } => ApiError::new(Cause::NotEquivocated(state), error),
    })?;
    api.sync_records().await?;
    Ok(Json(pin))
}

pub(super) async fn post_verdict(
    State(api): ApiState,
    Path(block): Path<BlockId>,
    Query(query): Query<WaitQuery>,
    JsonBody(verdict): JsonBody<VerdictBody>,
) -> Result<Json<VerdictBody>, ApiError> {
    api.wait_until_ready(block, query.compute_deadline()).await?;
    let result = api.relay.engine.update_node(|node, now| {
        let evidence_count = node.count_evidence();
        node.submit_verdict(now, block, verdict.witness_root, verdict.result)
            .map(|()| node.count_evidence() < evidence_count)
    });
    let is_withdrawal = result.map_err(|error| match error {
        VerdictError::NotRead { state } => {
            ApiError::new(Cause::VerdictWithoutRead(state, verdict.result), error)
        }
        VerdictError::UnknownRoot { state, .. } => ApiError::new(Cause::UnknownRoot(state), error),
        VerdictError::AmbiguousRoot { .. } => ApiError::new(Cause::AmbiguousVerdict, error),
    })?;
    // The event must follow that of the withdrawn item, which waits for the disk, and must not depend
    // on this client's connection.
    let sync = spawn_task(async move {
        let result = api.sync_records().await;
        if is_withdrawal {
            api.relay.events.push_event(RelayEvent::Gap {});
        }
        result
    });
    sync.await.map_err(|_| ApiError::stopping())??;
    Ok(Json(verdict))
}

impl Api {
    /// Makes the core fetch the body again if it was evicted. A reader's download would take link
    /// capacity and memory from the validator's.
    pub(super) fn demand_witness(&self, access: Access, block: BlockId) {
        if access == Access::Full {
            self.relay.engine.update_node(|node, now| node.demand_witness(now, block));
        }
    }

    /// The metric raises an alert about the validator, so it omits readers.
    pub(super) fn record_read_timeout(&self, access: Access) {
        if access == Access::Full {
            self.relay.metrics.record_witness_timeout();
        }
    }
}
