//! Reads through shared memory, for a client on the same host. `docs/api.md` has the protocol.
//!
//! A buffer belongs to one client, which maps it read-only. The relay writes to it only for a read that
//! presents its *ticket*. A ticket is valid once, and that read's response has the next one. So the
//! client's lease on the content lasts until it presents that ticket, and no repeated request can end it.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Weak};

use axum::Json;
use axum::extract::State;
use memmap2::MmapMut;
use parking_lot::Mutex;
use tokio::io::AsyncReadExt;
use tokio::net::UnixStream;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use witness_client::types::{BufferBody, BufferRequest};
use witness_commitment::{CHUNK_LEN, Hash, VerifiedChunk};
use witness_os::shared_memory::{create_sealed_memory, send_descriptor};
use witness_primitives::MIB;

use super::extract::JsonBody;
use super::{ApiError, ApiState, Cause};
use crate::panics::spawn_task;

pub(super) struct SharedBuffers {
    capacity_mib: u32,
    available_mib: Arc<Semaphore>,
    /// The task that watches a client's socket owns the buffer.
    by_ticket: Mutex<BTreeMap<Hash, Weak<Mutex<SharedBuffer>>>>,
}

struct SharedBuffer {
    mapping: MmapMut,
    /// The longest witness that it has held, and at least 1 MiB, which bounds the number of buffers.
    reserved_mib: OwnedSemaphorePermit,
}

/// The right to write one witness to a buffer.
pub(super) struct BufferWriter {
    pub(super) next_ticket: Hash,
    buffer: Arc<Mutex<SharedBuffer>>,
    buffers: Arc<SharedBuffers>,
}

pub(super) async fn post_buffer(
    State(api): ApiState,
    JsonBody(request): JsonBody<BufferRequest>,
) -> Result<Json<BufferBody>, ApiError> {
    let ticket = api.shared_buffers.create_buffer(&request).await?;
    Ok(Json(BufferBody { ticket }))
}

impl SharedBuffers {
    pub(super) fn new(capacity_mib: u32) -> Self {
        let available_mib = Arc::new(Semaphore::new(capacity_mib as usize));
        Self { capacity_mib, available_mib, by_ticket: Mutex::default() }
    }

    /// Sends a new buffer to the socket of `request`, and returns its first ticket.
    async fn create_buffer(&self, request: &BufferRequest) -> Result<Hash, ApiError> {
        let reserved_mib = self.available_mib.clone().try_acquire_owned().map_err(|_| {
            let message = format!("api.shared_buffers_mib ({}) is in use", self.capacity_mib);
            ApiError::new(Cause::NoBufferSpace, message)
        })?;
        let describe_error = |error: io::Error| {
            ApiError::new(Cause::NoBufferSpace, format!("cannot create a shared buffer: {error}"))
        };
        let mut socket = UnixStream::connect(request.format_address()).await.map_err(|error| {
            if witness_body_store::is_transient_error(&error) {
                return describe_error(error);
            }
            ApiError::invalid_request(format!(
                "cannot connect to the socket of socket_id: {error}: the client must share the \
                 relay's network namespace"
            ))
        })?;
        let (mapping, descriptor) =
            create_sealed_memory(u64::from(self.capacity_mib) * MIB).map_err(describe_error)?;
        let ticket = Hash(rand::random());
        send_descriptor(&socket, &ticket.0, descriptor).map_err(describe_error)?;

        let buffer = Arc::new(Mutex::new(SharedBuffer { mapping, reserved_mib }));
        let mut by_ticket = self.by_ticket.lock();
        by_ticket.retain(|_, buffer| buffer.strong_count() > 0);
        by_ticket.insert(ticket, Arc::downgrade(&buffer));
        spawn_task(async move {
            // A client sends nothing, so this returns when it closes the socket or dies.
            let _ = socket.read_u8().await;
            // The client's mapping, if it still has one, keeps its content.
            drop(buffer);
        });
        Ok(ticket)
    }

    /// Spends `ticket`. Returns `None` if it is not valid, or if the buffer cannot grow to `witness_len`.
    pub(super) fn start_write(
        self: &Arc<Self>,
        ticket: Hash,
        witness_len: u64,
    ) -> Option<BufferWriter> {
        let buffer = self.by_ticket.lock().remove(&ticket)?.upgrade()?;
        {
            let reserved_mib = &mut buffer.lock().reserved_mib;
            let witness_mib = u32::try_from(witness_len.div_ceil(MIB)).ok()?;
            let missing_mib = witness_mib.saturating_sub(reserved_mib.num_permits() as u32);
            reserved_mib
                .merge(self.available_mib.clone().try_acquire_many_owned(missing_mib).ok()?);
        }
        Some(BufferWriter { next_ticket: Hash(rand::random()), buffer, buffers: self.clone() })
    }
}

impl BufferWriter {
    pub(super) fn write_chunk(&self, chunk: &VerifiedChunk) {
        let (offset, bytes) = (chunk.get_index() as usize * CHUNK_LEN, chunk.get_bytes());
        self.buffer.lock().mapping[offset..][..bytes.len()].copy_from_slice(bytes);
    }

    /// Makes `next_ticket` valid. After an unfinished write, the buffer is never written again.
    pub(super) fn finish_write(self) {
        self.buffers.by_ticket.lock().insert(self.next_ticket, Arc::downgrade(&self.buffer));
    }
}
