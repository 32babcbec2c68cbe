//! The body of a witness response: verified chunks in order, from memory or from the disk cache.
//!
//! Chunks are taken from the core only as the socket accepts them, so a slow client keeps no
//! witness in memory. If the witness is evicted or found damaged meanwhile, the response continues
//! from the disk or from peers.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use bytes::Bytes;
use futures_util::stream::try_unfold;
use tokio::time::Instant;
use witness_commitment::{Commitment, VerifiedChunk};
use witness_protocol::{BlockId, ReadResult, WitnessState};

use super::response_slots::{IdleCause, ResponseSlot};
use super::shared_buffers::BufferWriter;
use super::stored_body::StoredReader;
use super::{Access, Api, ApiError, Interest};
use crate::engine_handle::RelayNode;

const CHUNKS_PER_BATCH: u32 = 4;
/// A batch for a shared buffer is copied at once, in 0.25 ms, so it pins no memory.
const CHUNKS_PER_COPY: u32 = 32;
/// A batch for the handle only counts references, in about 0.1 ms of the core's lock.
const CHUNKS_PER_SHARE: u32 = 1024;

/// A response that has overtaken the download lets chunks accumulate, instead of waking itself and
/// its client for each one. It waits for the download's remaining time divided by this, within the
/// bounds below, so that little is left to write after the last chunk.
const BATCH_INTERVAL_DIVISOR: u32 = 8;
const BATCH_INTERVAL_MIN: Duration = Duration::from_millis(4);
const BATCH_INTERVAL_MAX: Duration = Duration::from_millis(40);

/// A response waits for a missing chunk until its `timeout_ms` ends, and at least this long.
const CHUNK_WAIT_MIN: Duration = Duration::from_secs(2);

pub(super) struct WitnessReader {
    api: Arc<Api>,
    access: Access,
    block: BlockId,
    commitment: Commitment,
    is_streamed: bool,
    deadline: Instant,
    next_index: u32,
    /// When the first batch was taken.
    first_batch_at: Option<Instant>,
    batch: VecDeque<VerifiedChunk>,
    stored: StoredReader,
    slot: Arc<ResponseSlot>,
}

/// Keeps the slot until the connection's buffer is empty.
struct LastChunk {
    chunk: VerifiedChunk,
    _slot: Arc<ResponseSlot>,
}

impl AsRef<[u8]> for LastChunk {
    fn as_ref(&self) -> &[u8] {
        self.chunk.get_bytes()
    }
}

impl WitnessReader {
    pub(super) fn new(
        api: Arc<Api>,
        access: Access,
        commitment: Commitment,
        is_streamed: bool,
        deadline: Instant,
        slot: Arc<ResponseSlot>,
    ) -> Self {
        let (block, batch) = (BlockId::from(&commitment), VecDeque::new());
        slot.mark_idle(IdleCause::Client);
        Self {
            api,
            access,
            block,
            commitment,
            is_streamed,
            deadline,
            next_index: 0,
            first_batch_at: None,
            batch,
            stored: StoredReader::default(),
            slot,
        }
    }

    /// Returns the bytes of the witness. An error in the stream aborts the response.
    pub(super) fn into_body(self) -> Body {
        Body::from_stream(try_unfold(self, async |mut reader| {
            reader.read_bytes().await.map(|bytes| bytes.map(|bytes| (bytes, reader)))
        }))
    }

    /// Like [`Self::into_body`], but each chunk goes to `writer`, and then adds a zero byte to the body.
    pub(super) fn into_progress_body(self, writer: BufferWriter) -> Body {
        Body::from_stream(try_unfold(Some((self, writer)), async |state| {
            let Some((mut reader, writer)) = state else { return Ok::<_, ApiError>(None) };
            if reader.next_index > 0 {
                // No full socket ever makes this response yield, to its own flush or to other calls.
                tokio::task::yield_now().await;
            }
            reader.fill_batch(CHUNKS_PER_COPY).await?;
            let progress = vec![0; reader.batch.len()];
            reader.next_index += reader.batch.len() as u32;
            reader.batch.drain(..).for_each(|chunk| writer.write_chunk(&chunk));
            if reader.next_index < reader.commitment.get_chunk_count() {
                return Ok(Some((progress, Some((reader, writer)))));
            }
            writer.finish_write();
            reader.api.record_read_completion(reader.access, reader.block);
            Ok(Some((progress, None)))
        }))
    }

    /// Returns every chunk, without a copy. None of them holds the slot.
    pub(super) async fn read_all_chunks(mut self) -> Result<Vec<Bytes>, ApiError> {
        let mut chunks = Vec::with_capacity(self.commitment.get_chunk_count() as usize);
        while self.next_index < self.commitment.get_chunk_count() {
            self.fill_batch(CHUNKS_PER_SHARE).await?;
            self.next_index += self.batch.len() as u32;
            chunks.extend(self.batch.drain(..).map(|chunk| chunk.get_bytes().clone()));
        }
        self.api.record_read_completion(self.access, self.block);
        Ok(chunks)
    }

    /// Leaves `batch` empty only after the last chunk.
    async fn fill_batch(&mut self, count_max: u32) -> Result<(), ApiError> {
        let started_at = Instant::now();
        while self.batch.is_empty() && self.next_index < self.commitment.get_chunk_count() {
            self.slot.mark_busy();
            self.api.apply_read_priority(self.access, self.block, self.next_index, count_max).await;
            self.batch = self.fetch_batch(count_max, started_at).await?.into();
            self.slot.mark_idle(IdleCause::Client);
        }
        self.first_batch_at.get_or_insert_with(Instant::now);
        Ok(())
    }

    pub(super) async fn read_bytes(&mut self) -> Result<Option<Bytes>, ApiError> {
        let chunk_count = self.commitment.get_chunk_count();
        self.fill_batch(CHUNKS_PER_BATCH).await?;
        let Some(chunk) = self.batch.pop_front() else { return Ok(None) };
        self.next_index += 1;
        if self.next_index < chunk_count {
            return Ok(Some(chunk.get_bytes().clone()));
        }
        self.api.record_read_completion(self.access, self.block);
        Ok(Some(Bytes::from_owner(LastChunk { chunk, _slot: self.slot.clone() })))
    }

    /// Returns the chunks from `next_index` on, or none if the call must be repeated.
    async fn fetch_batch(
        &mut self,
        count_max: u32,
        first_call_at: Instant,
    ) -> Result<Vec<VerifiedChunk>, ApiError> {
        let Self { ref api, access, block, commitment, next_index, .. } = *self;
        let query = |node: &RelayNode| {
            match node.read_chunks(block, next_index, count_max as usize) {
                ReadResult::Pending(state) => Err(state),
                // A schedule update can give the block another commitment in mid-response.
                _ if node.get_commitment(block).map(|known| known.commitment)
                    != Some(commitment) =>
                {
                    Err(WitnessState::Descheduled)
                }
                ReadResult::Chunks(chunks) => Ok(Some(chunks)),
                ReadResult::Stored => Ok(None),
            }
        };
        let chunks = match api.relay.engine.query_node(query) {
            Err(state) => {
                let demand = || api.demand_witness(access, block);
                // A reader starts no download, so it may wait for all of its `timeout_ms`.
                if self.is_streamed || access == Access::ReadOnly {
                    self.slot.mark_idle(IdleCause::Download);
                }
                // The last chunk changes the state, which ends this wait at once.
                let elapsed = self.first_batch_at.map_or(Duration::ZERO, |time| time.elapsed());
                let batch_deadline = Instant::now()
                    + compute_batch_interval(elapsed, next_index, commitment.get_chunk_count());
                let batch =
                    api.wait_for_block(block, Interest::State, batch_deadline, query, || ());
                // A body that was evicted or damaged has that state too, before any download.
                if state != WitnessState::Downloading || batch.await.is_err() {
                    demand();
                }
                let deadline = self.deadline.max(Instant::now() + CHUNK_WAIT_MIN);
                let chunks = api.wait_for_block(block, Interest::Chunks, deadline, query, demand);
                let chunks = chunks.await;
                self.slot.mark_busy();
                chunks
            }
            chunks => chunks,
        };
        if chunks.as_ref().is_err_and(|state| !state.is_terminal()) {
            api.record_read_timeout(access);
        }
        if let Some(chunks) =
            chunks.map_err(|state| ApiError::witness_not_available(state, None))?
        {
            return Ok(chunks);
        }
        let deadline = self.deadline.max(first_call_at + CHUNK_WAIT_MIN);
        self.stored.read_batch(api, access, commitment, next_index, deadline).await
    }
}

/// Extrapolates from the time `elapsed` in which a response has taken `read_count` chunks.
fn compute_batch_interval(elapsed: Duration, read_count: u32, chunk_count: u32) -> Duration {
    let remaining = (elapsed / read_count.max(1)).saturating_mul(chunk_count - read_count);
    (remaining / BATCH_INTERVAL_DIVISOR).clamp(BATCH_INTERVAL_MIN, BATCH_INTERVAL_MAX)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn batch_interval_follows_the_remaining_time_of_the_download() {
        for (elapsed_ms, read_count, expected_ms) in
            [(0, 0, 4), (100, 160, 40), (400, 800, 10), (475, 950, 4), (48, 480, 6)]
        {
            let interval =
                compute_batch_interval(Duration::from_millis(elapsed_ms), read_count, 960);
            assert_eq!(interval.as_millis(), expected_ms, "{read_count} in {elapsed_ms} ms");
        }
    }
}
