//! Reading a witness from the disk cache for a client. Every chunk is verified again.

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::OwnedSemaphorePermit;
use tokio::task::JoinHandle;
use tokio::time::{Instant, timeout_at};
use tracing::warn;
use witness_body_store::{BodyCache, READ_RETRY_DELAY, is_transient_error};
use witness_commitment::{Commitment, VerifiedChunk, verify_chunk};
use witness_transport::warn_about_peer;

use super::{Access, Api, ApiError, Cause, run_blocking};
use crate::panics::spawn_task;

/// Concurrent reads from disk. Each also hashes, so more would take the cores from live blocks.
pub(super) const DISK_READS_MAX: usize = 2;

/// Each read costs two wake-ups of a thread, which take as long as 4 chunks.
const CHUNKS_PER_READ: u32 = 8;

/// A request waits for each read from disk until its `timeout_ms` ends, and at least this long.
const DISK_WAIT_MIN: Duration = Duration::from_secs(20);

/// The batches that are read before a client needs them: for all responses, and for one.
pub(super) const READ_AHEAD_BATCHES_MAX: usize = 16;
const RESPONSE_READ_AHEAD_BATCHES_MAX: usize = 4;

type BatchResult = Result<Vec<VerifiedChunk>, ApiError>;

/// A batch that is read ahead. A drop cancels it.
struct PendingBatch {
    first_index: u32,
    task: JoinHandle<BatchResult>,
    _slot: OwnedSemaphorePermit,
}

impl Drop for PendingBatch {
    fn drop(&mut self) {
        self.task.abort();
    }
}

/// Reads and verifies the next batches of one response while the socket takes the previous one.
#[derive(Default)]
pub(super) struct StoredReader {
    /// In ascending order, without a gap.
    pending: VecDeque<PendingBatch>,
}

impl StoredReader {
    /// Returns the chunks from `first_index` on, or none if the caller must ask the core again.
    pub(super) async fn read_batch(
        &mut self,
        api: &Arc<Api>,
        access: Access,
        commitment: Commitment,
        first_index: u32,
        deadline: Instant,
    ) -> BatchResult {
        let batch = self.pending.pop_front_if(|batch| batch.first_index == first_index);
        if batch.is_none() {
            self.pending.clear();
        }
        let mut index = self.pending.back().map_or(first_index, |batch| batch.first_index);
        while access == Access::Full
            && index + CHUNKS_PER_READ < commitment.get_chunk_count()
            && self.pending.len() < RESPONSE_READ_AHEAD_BATCHES_MAX
            && let Ok(_slot) = api.read_ahead_slots.clone().try_acquire_owned()
        {
            index += CHUNKS_PER_READ;
            let task =
                spawn_task(read_stored_batch(api.clone(), access, commitment, index, deadline));
            self.pending.push_back(PendingBatch { first_index: index, task, _slot });
        }
        match batch {
            Some(mut batch) => (&mut batch.task).await.map_err(|_| ApiError::stopping())?,
            None => read_stored_batch(api.clone(), access, commitment, first_index, deadline).await,
        }
    }
}

async fn read_stored_batch(
    api: Arc<Api>,
    access: Access,
    commitment: Commitment,
    first_index: u32,
    deadline: Instant,
) -> BatchResult {
    let indexes = first_index..commitment.get_chunk_count().min(first_index + CHUNKS_PER_READ);
    let read = move |cache: &BodyCache| read_stored_chunks(cache, commitment, indexes)?.collect();
    Ok(read_from_disk(&api, access, commitment, deadline, read).await?.unwrap_or_default())
}

/// Verifies every chunk of a stored body, without keeping any. A damaged body is no longer served.
pub(super) async fn is_stored_body_intact(
    api: &Api,
    access: Access,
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
    Ok(read_from_disk(api, access, commitment, deadline, verify).await?.is_some())
}

/// Runs `read` on a blocking thread. After `None` the caller asks the core again. A lack of file
/// descriptors or memory is an error from `deadline` on.
async fn read_from_disk<T: Send + 'static>(
    api: &Api,
    access: Access,
    commitment: Commitment,
    deadline: Instant,
    read: impl FnOnce(&BodyCache) -> io::Result<T> + Send + 'static,
) -> Result<Option<T>, ApiError> {
    let relay = api.relay.clone();
    let result = timeout_at(deadline.max(Instant::now() + DISK_WAIT_MIN), async {
        let reader_slot = match access {
            Access::Full => None,
            Access::ReadOnly => {
                Some(api.reader_limits.disk_read_slot.clone().acquire_owned().await)
            }
        };
        let slot = api.disk_read_slots.clone().acquire_owned().await;
        run_blocking(move || {
            // A blocking call outlives a request whose client has gone, so it holds the slot itself.
            let _slots = (slot, reader_slot);
            read(&relay.body_queue.cache)
        })
        .await
    });
    let result = result.await.map_err(|_| {
        let message = "the disk is too slow or too busy to verify the stored witness in time";
        ApiError::new(Cause::TooManyReads, message)
    })?;
    let error = match result {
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
        warn!(height = commitment.height, %error, "suspending an unreadable stored witness");
        api.relay.body_queue.suspend_body(commitment.compute_id());
    }
    Ok(None)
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
