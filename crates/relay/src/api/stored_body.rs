//! Reading a witness from the disk cache for a client. Every chunk is verified again.

use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::OwnedSemaphorePermit;
use tokio::task::{JoinHandle, spawn_blocking};
use tokio::time::{Instant, timeout_at};
use tracing::warn;
use witness_body_store::{BodyCache, READ_RETRY_DELAY, is_transient_error};
use witness_commitment::{Commitment, VerifiedChunk, verify_chunk};
use witness_transport::warn_about_peer;

use super::{Api, ApiError, Cause};

/// Concurrent reads from disk. Each also hashes, so more would take the cores from live blocks.
pub(super) const DISK_READS_MAX: usize = 2;

const CHUNKS_PER_READ: u32 = 8;

/// A request waits for the verification of a file until its `timeout_ms` ends, and at least this long.
const VERIFICATION_WAIT_MIN: Duration = Duration::from_secs(20);

/// Reads and verifies one batch while the previous one is sent.
#[derive(Default)]
pub(super) struct StoredReader {
    /// The next batch's first index, and its read.
    early_read: Option<(u32, JoinHandle<io::Result<Vec<VerifiedChunk>>>)>,
}

impl StoredReader {
    /// Returns the chunks from `first_index` on, or none if the caller must ask the core again.
    pub(super) async fn read_batch(
        &mut self,
        api: &Api,
        commitment: Commitment,
        first_index: u32,
        deadline: Instant,
    ) -> Result<Vec<VerifiedChunk>, ApiError> {
        let chunk_count = commitment.get_chunk_count();
        let create_read = |first_index: u32| {
            let indexes = first_index..chunk_count.min(first_index + CHUNKS_PER_READ);
            move |cache: &BodyCache| read_stored_chunks(cache, commitment, indexes)?.collect()
        };
        let early_chunks = match self.early_read.take() {
            // After an error, the read is repeated below, which handles it.
            Some((index, read)) if index == first_index => read.await.ok().and_then(Result::ok),
            _ => None,
        };
        let chunks = match early_chunks {
            None => read_from_disk(api, commitment, deadline, create_read(first_index)).await?,
            chunks => chunks,
        };
        let next_index = first_index + CHUNKS_PER_READ;
        if chunks.is_some()
            && next_index < chunk_count
            && let Ok(slot) = api.disk_read_slots.clone().try_acquire_owned()
        {
            self.early_read = Some((next_index, start_read(api, slot, create_read(next_index))));
        }
        Ok(chunks.unwrap_or_default())
    }
}

/// Verifies every chunk of a stored body, without keeping any. A damaged body is discarded.
pub(super) async fn is_stored_body_intact(
    api: &Api,
    commitment: Commitment,
    deadline: Instant,
) -> Result<bool, ApiError> {
    // The verification stops when this future, and so `request`, is dropped.
    let request = Arc::new(());
    let weak_request = Arc::downgrade(&request);
    let verify = move |cache: &BodyCache| {
        let chunks = read_stored_chunks(cache, commitment, 0..commitment.get_chunk_count())?;
        chunks.take_while(|_| weak_request.strong_count() > 0).try_for_each(|chunk| chunk.map(drop))
    };
    let verification = read_from_disk(api, commitment, deadline, verify);
    let result = timeout_at(deadline.max(Instant::now() + VERIFICATION_WAIT_MIN), verification);
    let result = result.await.map_err(|_| {
        let message = "the disk is too slow or too busy to verify the stored witness in time";
        ApiError::new(Cause::TooManyReads, message)
    })?;
    Ok(result?.is_some())
}

/// Runs `read` on a blocking thread. After `None` the caller asks the core again. A lack of file
/// descriptors or memory is an error from `deadline` on.
async fn read_from_disk<T: Send + 'static>(
    api: &Api,
    commitment: Commitment,
    deadline: Instant,
    read: impl FnOnce(&BodyCache) -> io::Result<T> + Send + 'static,
) -> Result<Option<T>, ApiError> {
    let slot = api.disk_read_slots.clone().acquire_owned().await;
    let result = start_read(api, slot.expect("the semaphore is never closed"), read);
    let error = match result.await.expect("a read does not panic") {
        Ok(value) => return Ok(Some(value)),
        Err(error) => error,
    };
    if is_transient_error(&error) {
        let message = format!("cannot read a stored witness: {error}");
        warn_about_peer(format_args!("{message}"));
        if Instant::now() >= deadline {
            return Err(ApiError::storage_failed(message));
        }
        tokio::time::sleep(READ_RETRY_DELAY).await;
    } else {
        warn!(height = commitment.height, %error, "discarding an unreadable stored witness");
        api.relay.body_queue.discard_body(commitment.compute_id());
    }
    Ok(None)
}

fn start_read<T: Send + 'static>(
    api: &Api,
    slot: OwnedSemaphorePermit,
    read: impl FnOnce(&BodyCache) -> T + Send + 'static,
) -> JoinHandle<T> {
    let relay = api.relay.clone();
    spawn_blocking(move || {
        // A blocking call outlives a request whose client has gone, so it holds the slot itself.
        let _slot = slot;
        read(&relay.body_queue.cache)
    })
}

fn read_stored_chunks(
    cache: &BodyCache,
    commitment: Commitment,
    indexes: Range<u32>,
) -> io::Result<impl Iterator<Item = io::Result<VerifiedChunk>>> {
    let reader = cache.open_body(commitment.compute_id())?;
    Ok(indexes.map(move |index| {
        verify_chunk(&commitment, reader.read_chunk(index)?)
            .map_err(|error| io::Error::new(ErrorKind::InvalidData, error))
    }))
}
