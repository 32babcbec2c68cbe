//! `POST /v1/sync`: the witnesses of a range of heights, in order, in one response.
//!
//! The core prefetches ahead of the reader. Each witness is whole before its first byte is sent, so a
//! missing one ends the response with an error line, and not with a cut.
//!
//! Only the request's headers select the blocks. A posted header has no parent hash, so the relay cannot
//! tell whether a reorg has abandoned it.

use std::sync::Arc;
use std::time::Duration;

use axum::Extension;
use axum::body::Body;
use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures_util::stream::try_unfold;
use serde::Serialize;
use serde_json::value::RawValue;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::Instant;
use witness_client::history::{
    DEFAULT_SYNC_TIMEOUT, SYNC_CONTENT_TYPE, SYNC_HEIGHTS_MAX, SyncRequest, check_heights,
};
use witness_commitment::Commitment;
use witness_protocol::{BlockId, PREFETCH_BLOCKS_MAX, PostedHeader, WitnessState};

use super::chain::HeaderWait;
use super::extract::{JsonBody, Query, WaitQuery, parse_json};
use super::read::acquire_response_slot;
use super::server::ConnectionCloser;
use super::witness_body::WitnessReader;
use super::{Access, Api, ApiError, ApiState, Cause, describe_commitment, run_blocking};
use crate::engine_handle::RelayNode;
use crate::waiters::Interest;

/// Each call may prefetch half of the memory cache, so more would evict each other's witnesses.
pub(super) const SYNC_CALLS_MAX: usize = 4;
/// How often a waiting call lets the core open further downloads.
const PREFETCH_INTERVAL: Duration = Duration::from_millis(20);
/// A disk that live blocks alone overload delays each witness by at most this much.
const WRITE_BACKLOG_WAIT_MAX: Duration = Duration::from_secs(2);
/// While witnesses are ready, it does so after this many of them, or after a large one.
const WITNESSES_PER_PREFETCH: u64 = 8;
const BYTES_PER_PREFETCH: u64 = 1 << 20;

#[derive(serde::Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct SyncQuery {
    timeout_ms: Option<u64>,
    epoch: Option<u64>,
    /// False if the client has posted the headers itself, in order with its corrections.
    post_headers: Option<bool>,
}

pub(super) async fn post_sync(
    State(api): ApiState,
    Extension(closer): Extension<ConnectionCloser>,
    Query(query): Query<SyncQuery>,
    JsonBody(json): JsonBody<Box<RawValue>>,
) -> Result<Response, ApiError> {
    let call = api.call_order.open_call();
    let request: SyncRequest = run_blocking(move || parse_json(json.get().as_bytes())).await?;
    let headers = sort_headers(request)?;
    let permit = api.sync_slots.clone().try_acquire_owned().map_err(|_| {
        ApiError::new(Cause::TooManyReads, format!("{SYNC_CALLS_MAX} other ranges are being read"))
    })?;
    let epoch = query.epoch.unwrap_or(api.relay.engine.query_node(|it| it.get_chain_view().epoch));
    if query.post_headers.unwrap_or(true) {
        api.store_headers(call, epoch, &headers, HeaderWait::Nothing).await?;
    }
    let mut reader = RangeReader {
        api,
        closer,
        epoch,
        timeout_ms: query.timeout_ms.unwrap_or(DEFAULT_SYNC_TIMEOUT.as_millis() as u64),
        headers: headers.into_iter(),
        witness: None,
        unprefetched_bytes: BYTES_PER_PREFETCH,
        _permit: permit,
    };
    let first_line = reader.start_witness().await?;
    let body = try_unfold((reader, first_line), async |(mut reader, line)| {
        let bytes = if line.is_some() { line } else { reader.read_bytes().await? };
        Ok::<_, ApiError>(bytes.map(|bytes| (bytes, (reader, None))))
    });
    Ok(([(CONTENT_TYPE, SYNC_CONTENT_TYPE)], Body::from_stream(body)).into_response())
}

/// Returns the headers of `request` in ascending order, if it has exactly one for each height.
fn sort_headers(request: SyncRequest) -> Result<Vec<PostedHeader>, ApiError> {
    let SyncRequest { first_height, last_height, mut headers } = request;
    if last_height.checked_sub(first_height).is_none_or(|span| span >= SYNC_HEIGHTS_MAX) {
        return Err(ApiError::invalid_request(format!(
            "first_height is {first_height} and last_height is {last_height}: expected 1 to \
             {SYNC_HEIGHTS_MAX} ascending heights"
        )));
    }
    headers.sort_unstable_by_key(|header| header.height);
    check_heights(first_height..=last_height, &headers).map_err(ApiError::invalid_request)?;
    Ok(headers)
}

fn get_block(header: &PostedHeader) -> BlockId {
    BlockId { height: header.height, block_hash: header.block_hash }
}

fn format_line(value: &impl Serialize) -> Bytes {
    let mut line = serde_json::to_vec(value).expect("API types serialize to JSON");
    line.push(b'\n');
    line.into()
}

struct RangeReader {
    api: Arc<Api>,
    closer: ConnectionCloser,
    epoch: u64,
    timeout_ms: u64,
    /// Those whose witnesses have not begun.
    headers: std::vec::IntoIter<PostedHeader>,
    /// The witness that is being sent.
    witness: Option<(BlockId, WitnessReader)>,
    /// What has been sent since the latest prefetch.
    unprefetched_bytes: u64,
    _permit: OwnedSemaphorePermit,
}

impl RangeReader {
    /// Returns the next bytes of the response, or `None` at its end. An error aborts it.
    async fn read_bytes(&mut self) -> Result<Option<Bytes>, ApiError> {
        if let Some((block, witness)) = &mut self.witness {
            if let Some(bytes) = witness.read_bytes().await? {
                return Ok(Some(bytes));
            }
            self.api.relay.engine.update_node(|node, now| node.release_witness(now, *block));
            self.witness = None;
            // No full socket need ever make this response yield to other calls.
            tokio::task::coop::consume_budget().await;
        }
        Ok(self.start_witness().await.unwrap_or_else(|error| {
            self.headers = Default::default();
            Some(format_line(&error.into_sync_failure()))
        }))
    }

    /// Waits for the next witness, and returns its line, or `None` after the last one.
    async fn start_witness(&mut self) -> Result<Option<Bytes>, ApiError> {
        let Some(header) = self.headers.next() else { return Ok(None) };
        // A sync that is faster than the disk would lose the writes of this relay's share.
        let wait_end = Instant::now() + WRITE_BACKLOG_WAIT_MAX;
        while self.api.relay.body_queue.has_write_backlog() && Instant::now() < wait_end {
            tokio::time::sleep(PREFETCH_INTERVAL / 4).await;
        }
        let deadline = WaitQuery { timeout_ms: self.timeout_ms }.compute_deadline();
        let (commitment, line) = self.wait_for_witness(header, deadline).await?;
        self.unprefetched_bytes +=
            commitment.witness_len.max(BYTES_PER_PREFETCH / WITNESSES_PER_PREFETCH);
        let block = BlockId::from(&commitment);
        let slot =
            acquire_response_slot(&self.api, Access::Full, block, self.closer.clone(), deadline)
                .await?;
        // A damaged file is fetched again, which gets a timeout of its own.
        let deadline = WaitQuery { timeout_ms: self.timeout_ms }.compute_deadline();
        let witness =
            WitnessReader::new(self.api.clone(), Access::Full, commitment, false, deadline, slot);
        self.witness = Some((block, witness));
        Ok(Some(line))
    }

    async fn wait_for_witness(
        &mut self,
        header: PostedHeader,
        deadline: Instant,
    ) -> Result<(Commitment, Bytes), ApiError> {
        let (api, block, height) = (self.api.clone(), get_block(&header), header.height);
        loop {
            api.relay.engine.query_node(|node| node.get_chain_view().check_epoch(self.epoch))?;
            let recheck_at = deadline.min(Instant::now() + PREFETCH_INTERVAL);
            api.wait_until_ready(block, deadline).await?;
            let state = match self.poll_witness(header, recheck_at).await {
                Ok(found) => return Ok(found),
                Err(state) => state,
            };
            let find_conflict = |node: &RelayNode| node.find_root_conflict(block);
            if let Some(conflict) = api.relay.engine.query_node(find_conflict) {
                let message = format!("height {height}: {conflict}");
                return Err(ApiError::new(Cause::WitnessConflict, message));
            }
            if state.is_terminal() || Instant::now() >= deadline {
                let oldest_height = api.relay.engine.query_node(|it| it.find_peer_oldest_height());
                return Err(ApiError::range_not_available(height, state, oldest_height));
            }
        }
    }

    /// Prefetches if that is due, and waits for the block of `header` until `recheck_at`.
    async fn poll_witness(
        &mut self,
        header: PostedHeader,
        recheck_at: Instant,
    ) -> Result<(Commitment, Bytes), WitnessState> {
        let (api, block) = (self.api.clone(), get_block(&header));
        let is_missing =
            api.relay.engine.query_node(|node| node.get_state(block)) != WitnessState::Available;
        if is_missing || self.unprefetched_bytes >= BYTES_PER_PREFETCH {
            self.unprefetched_bytes = 0;
            api.relay.engine.update_node(|node, now| {
                // Finality removes a header together with its commitment.
                if node.get_prefetch_state(block) == WitnessState::AwaitingHeader
                    && node.get_chain_view().epoch == self.epoch
                {
                    node.add_header(now, header);
                }
                let headers = [&header].into_iter().chain(self.headers.as_slice());
                let blocks = headers.take(PREFETCH_BLOCKS_MAX).map(get_block);
                node.prefetch_witnesses(now, &Vec::from_iter(blocks));
            });
        }
        let find_witness = |node: &RelayNode| match node.get_prefetch_state(block) {
            WitnessState::Available => Ok(()),
            state => Err(state),
        };
        api.wait_for_block(block, Interest::State, recheck_at, find_witness, || ()).await?;
        api.relay.engine.call_engine(|engine, _| {
            let node = engine.get_node_mut();
            let announcement =
                node.get_commitment(block).ok_or(WitnessState::AwaitingCommitment)?;
            node.record_read(block);
            Ok((announcement.commitment, format_line(&describe_commitment(node, &announcement))))
        })
    }
}
