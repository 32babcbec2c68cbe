//! Receiving a witness: it is cut into chunks and hashed on other cores while it arrives.

use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, HttpBody};
use axum::extract::{FromRequest, Request};
use axum::http::header::{CONTENT_ENCODING, CONTENT_RANGE, CONTENT_TYPE, TRANSFER_ENCODING};
use bytes::Bytes;
use http_body_util::BodyExt;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::JoinHandle;
use tokio::time::timeout;
use witness_commitment::{
    CHUNK_LEN, Hash, HashedChunk, VerifiedChunk, assemble_witness, hash_chunk,
};
use witness_os::buffer_pool::PartialBuffer;

use super::{ApiError, Cause};
use crate::panics::spawn_blocking;

/// Memory for the publishes that are not yet on disk or are held back in a backlog, and as much for imports:
/// two of 60 MiB, or one of any size. More wait.
const BUDGET_BYTES: u32 = 128 << 20;

/// A silent upload holds its part of the budget this long, or a publish only briefly if another one waits.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
const CONTENDED_IDLE_TIMEOUT: Duration = Duration::from_millis(500);

/// One hashing job takes about 0.25 ms, which is also all that is left to do after the last byte.
const CHUNKS_PER_JOB: usize = 16;

/// The body of a request whose headers do not call it a fragment, an encoding or an envelope of the
/// witness. The relay would sign those bytes as they are, and a block is signed only once.
pub(super) struct WitnessBody(pub(super) Body);

impl<S: Send + Sync> FromRequest<S> for WitnessBody {
    type Rejection = ApiError;

    async fn from_request(request: Request, _: &S) -> Result<Self, ApiError> {
        for (name, value) in request.headers() {
            let text = value.as_bytes().to_ascii_lowercase();
            let is_encoded = (name == CONTENT_ENCODING && !text.is_empty() && text != b"identity")
                || (name == TRANSFER_ENCODING && text != b"chunked")
                || (name == CONTENT_TYPE && text.starts_with(b"multipart/"));
            if is_encoded || name == CONTENT_RANGE {
                let cause = if is_encoded { Cause::EncodedBody } else { Cause::InvalidRequest };
                let message =
                    format!("the header {name} is {value:?}: send the whole witness, unencoded");
                return Err(ApiError::new(cause, message));
            }
        }
        Ok(Self(request.into_body()))
    }
}

/// An import holds its bytes while it waits for a commitment, so it shares none with a publish.
pub(super) struct UploadBudget {
    pub(super) publishes: UploadPool,
    pub(super) imports: UploadPool,
}

impl Default for UploadBudget {
    fn default() -> Self {
        Self { publishes: UploadPool::new(true), imports: UploadPool::new(false) }
    }
}

pub(super) struct UploadPool {
    available_bytes: Arc<Semaphore>,
    /// Lets one upload of unknown length exceed the budget. Those reserve as their bytes arrive, so
    /// they could otherwise all wait for each other.
    overflow_slot: Arc<Semaphore>,
    /// Each waiting upload holds a clone.
    waiters: Arc<()>,
    /// A waiting upload ends a silent one early.
    is_urgent: bool,
}

impl UploadPool {
    fn new(is_urgent: bool) -> Self {
        Self {
            available_bytes: Arc::new(Semaphore::new(BUDGET_BYTES as usize)),
            overflow_slot: Arc::new(Semaphore::new(1)),
            waiters: Arc::default(),
            is_urgent,
        }
    }

    async fn reserve_bytes(&self, len: u64) -> OwnedSemaphorePermit {
        let _waiting = self.waiters.clone();
        let permits =
            self.available_bytes.clone().acquire_many_owned(len.min(BUDGET_BYTES.into()) as u32);
        permits.await.expect("the semaphore is never closed")
    }

    async fn extend_reservation(&self, reservation: &mut Reservation, len: u64) {
        if reservation.overflow_slot.is_none() {
            tokio::select! {
                biased;
                bytes = self.reserve_bytes(len) => reservation.bytes.merge(bytes),
                slot = self.overflow_slot.clone().acquire_owned() => reservation.overflow_slot = slot.ok(),
            }
        }
    }

    pub(super) fn get_reserved_bytes(&self) -> usize {
        BUDGET_BYTES as usize - self.available_bytes.available_permits()
    }

    fn has_waiters(&self) -> bool {
        Arc::strong_count(&self.waiters) > 1
    }
}

pub(super) struct Reservation {
    bytes: OwnedSemaphorePermit,
    overflow_slot: Option<OwnedSemaphorePermit>,
}

pub(super) struct Upload {
    pub(super) witness_len: u64,
    pub(super) witness_root: Hash,
    pub(super) chunks: Vec<VerifiedChunk>,
    pub(super) reservation: Reservation,
}

/// Rejects an empty witness, and one longer than `len_max`.
pub(super) fn check_witness_len(witness_len: u64, len_max: u64) -> Result<(), ApiError> {
    if witness_len == 0 {
        Err(ApiError::new(Cause::EmptyWitness, "the witness has no bytes"))
    } else if witness_len > len_max {
        let message =
            format!("the witness has {witness_len} bytes or more: the limit is {len_max}");
        Err(ApiError::new(Cause::WitnessTooLarge, message))
    } else {
        Ok(())
    }
}

/// Reads `body` to its end and hashes it.
pub(super) async fn receive_witness(
    mut body: Body,
    len_max: u64,
    budget: &UploadPool,
) -> Result<Upload, ApiError> {
    let declared_len = body.size_hint().exact();
    let bytes = budget.reserve_bytes(declared_len.unwrap_or(0)).await;
    let mut reservation = Reservation { bytes, overflow_slot: None };
    let (mut hasher, mut witness_len) = (ChunkHasher::default(), 0);
    while let Some(bytes) =
        read_bytes(&mut body, || budget.is_urgent && budget.has_waiters()).await?
    {
        witness_len += bytes.len() as u64;
        check_witness_len(witness_len.max(1), len_max)?;
        if declared_len.is_none() {
            budget.extend_reservation(&mut reservation, bytes.len() as u64).await;
        }
        hasher.append_bytes(&bytes);
    }
    check_witness_len(witness_len, len_max)?;
    let (witness_root, chunks) = hasher.finish_witness().await;
    Ok(Upload { witness_len, witness_root, chunks, reservation })
}

/// Returns the next bytes of a request's body, or `None` at its end. Fails if the client is silent.
pub(super) async fn read_bytes(
    body: &mut Body,
    is_contended: impl Fn() -> bool,
) -> Result<Option<Bytes>, ApiError> {
    let mut idle_duration = Duration::ZERO;
    let frame = loop {
        if let Ok(frame) = timeout(CONTENDED_IDLE_TIMEOUT, body.frame()).await {
            break frame;
        }
        idle_duration += CONTENDED_IDLE_TIMEOUT;
        if idle_duration >= IDLE_TIMEOUT || is_contended() {
            let message = format!("no byte of the body arrived for {idle_duration:?}");
            return Err(ApiError::new(Cause::UploadTimeout, message));
        }
    };
    let frame = frame.transpose().map_err(|error| {
        ApiError::new(Cause::IncompleteBody, format!("the upload is incomplete: {error}"))
    })?;
    // A frame without data holds trailers.
    Ok(frame.map(|frame| frame.into_data().unwrap_or_default()))
}

#[derive(Default)]
struct ChunkHasher {
    partial_chunk: Option<PartialBuffer>,
    /// The complete chunks that are not yet in a job.
    batch: Vec<Bytes>,
    jobs: Vec<JoinHandle<Vec<HashedChunk>>>,
}

impl ChunkHasher {
    fn append_bytes(&mut self, mut bytes: &[u8]) {
        while !bytes.is_empty() {
            let chunk =
                self.partial_chunk.get_or_insert_with(|| PartialBuffer::allocate(CHUNK_LEN));
            if chunk.fill_from(&mut bytes) {
                self.batch.extend(self.partial_chunk.take().map(PartialBuffer::freeze));
            }
            if self.batch.len() == CHUNKS_PER_JOB {
                let job = self.take_job();
                self.jobs.push(spawn_blocking(job));
            }
        }
    }

    fn take_job(&mut self) -> impl FnOnce() -> Vec<HashedChunk> + use<> {
        let first_index = (self.jobs.len() * CHUNKS_PER_JOB) as u32;
        let batch = std::mem::take(&mut self.batch);
        move || (first_index..).zip(batch).map(|(index, bytes)| hash_chunk(index, bytes)).collect()
    }

    async fn finish_witness(mut self) -> (Hash, Vec<VerifiedChunk>) {
        self.batch.extend(self.partial_chunk.take().map(PartialBuffer::freeze));
        let mut chunks = self.take_job()();
        for job in self.jobs {
            chunks.extend(job.await.expect("hashing does not panic"));
        }
        assemble_witness(chunks)
            .expect("the indexes are consecutive and only the last chunk is short")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn one_upload_of_unknown_length_at_a_time_exceeds_the_budget() {
        let budget = UploadBudget::default().publishes;
        let _other_uploads = budget.reserve_bytes(u64::from(BUDGET_BYTES) - 1).await;
        let receive_chunked = || {
            let pieces = futures_util::stream::iter(["a", "b", "c"].map(std::io::Result::Ok));
            timeout(IDLE_TIMEOUT, receive_witness(Body::from_stream(pieces), 3, &budget))
        };
        let first = receive_chunked().await.unwrap().unwrap();
        assert!(receive_chunked().await.is_err());
        drop(first);
        assert_eq!(receive_chunked().await.unwrap().unwrap().witness_len, 3);
    }
}
