//! The body of a witness response.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::Response;
use hyper::body::Incoming;
use witness_commitment::CHUNK_LEN;

use crate::connection::{apply_timeout, get_header};
use crate::shared_buffer::{IdleBuffers, Lease, SharedBuffer};
use crate::spare_buffer::SpareBuffer;
use crate::types::{
    BUFFER_TICKET_HEADER, Hash, PROGRESS_CONTENT_TYPE, PublicKey, WITNESS_LENGTH_HEADER,
    WITNESS_PRODUCER_HEADER, WITNESS_ROOT_HEADER,
};
use crate::{Error, Result};

/// A witness whose bytes are still to be read. Execute it only after its last byte.
pub struct WitnessStream {
    pub witness_root: Hash,
    pub witness_len: u64,
    /// The key that has signed the witness.
    pub producer: PublicKey,
    body: Incoming,
    read_timeout: Duration,
    spare_buffer: SpareBuffer,
    shared_read: Option<SharedRead>,
}

/// A complete witness, which the relay has verified against its commitment.
#[derive(Clone)]
pub struct Witness {
    /// The BLAKE3 hash of `bytes`.
    pub witness_root: Hash,
    pub bytes: Bytes,
}

/// The progress of a witness that the relay writes to a shared buffer.
struct SharedRead {
    lease: Arc<Lease>,
    idle_buffers: IdleBuffers,
    filled_len: usize,
}

impl SharedRead {
    /// Returns the bytes of the next `chunk_count` chunks.
    fn advance_chunks(&mut self, chunk_count: usize, witness_len: usize) -> Bytes {
        let start = self.filled_len;
        self.filled_len = witness_len.min(start + chunk_count * CHUNK_LEN);
        if self.filled_len == witness_len {
            self.lease.allow_reuse(self.idle_buffers.clone());
        }
        self.lease.get_bytes(start..self.filled_len)
    }
}

impl WitnessStream {
    /// `shared` has the buffer whose ticket was in the request. It is closed unless the relay uses it.
    pub(crate) fn new(
        response: Response<Incoming>,
        read_timeout: Duration,
        spare_buffer: SpareBuffer,
        shared: Option<(SharedBuffer, IdleBuffers)>,
    ) -> Result<Self> {
        let witness_root = parse_header(&response, WITNESS_ROOT_HEADER)?;
        let producer = parse_header(&response, WITNESS_PRODUCER_HEADER)?;
        let body_len: u64 = parse_header(&response, "content-length")?;
        let (mut witness_len, mut shared_read) = (body_len, None);
        if get_header(&response, "content-type").is_ok_and(|it| it == PROGRESS_CONTENT_TYPE) {
            witness_len = parse_header(&response, WITNESS_LENGTH_HEADER)?;
            let is_consistent = |(buffer, _): &(SharedBuffer, _)| {
                witness_len <= buffer.get_capacity()
                    && witness_len.div_ceil(CHUNK_LEN as u64) == body_len
            };
            let (mut buffer, idle_buffers) = shared.filter(is_consistent).ok_or_else(|| {
                Error::InvalidResponse(format!(
                    "witness-length {witness_len} and content-length {body_len} fit no shared buffer"
                ))
            })?;
            buffer.ticket = parse_header(&response, BUFFER_TICKET_HEADER)?;
            shared_read =
                Some(SharedRead { lease: Lease::new(buffer), idle_buffers, filled_len: 0 });
        }
        let body = response.into_body();
        Ok(Self {
            witness_root,
            witness_len,
            producer,
            body,
            read_timeout,
            spare_buffer,
            shared_read,
        })
    }

    /// Returns whether the bytes come through shared memory.
    pub fn is_shared(&self) -> bool {
        self.shared_read.is_some()
    }

    /// Returns the next bytes without copying them, or `None` after the last byte.
    ///
    /// A response that ends before `witness_len` bytes is an error, never `None`.
    pub async fn read_bytes(&mut self) -> Result<Option<Bytes>> {
        while let Some(frame) = apply_timeout(self.read_timeout, self.body.frame()).await? {
            if let Ok(bytes) = frame.map_err(Error::connection)?.into_data() {
                return Ok(Some(match &mut self.shared_read {
                    Some(read) => read.advance_chunks(bytes.len(), self.witness_len as usize),
                    None => bytes,
                }));
            }
        }
        Ok(None)
    }

    /// Replaces the content of `buffer` with the witness. Reusing a buffer avoids its page faults.
    pub async fn read_into(&mut self, buffer: &mut Vec<u8>) -> Result<()> {
        buffer.clear();
        buffer.try_reserve_exact(self.witness_len as usize).map_err(|error| {
            Error::InvalidResponse(format!("witness_len is {}: {error}", self.witness_len))
        })?;
        while let Some(bytes) = self.read_bytes().await? {
            buffer.extend_from_slice(&bytes);
        }
        Ok(())
    }

    /// Reads the whole witness. Once its bytes are dropped, the client reuses their memory.
    pub async fn read_all(mut self) -> Result<Witness> {
        let bytes = if let Some(read) = &self.shared_read {
            let (lease, start) = (read.lease.clone(), read.filled_len);
            while self.read_bytes().await?.is_some() {}
            lease.get_bytes(start..self.shared_read.map_or(start, |read| read.filled_len))
        } else {
            let mut buffer = self.spare_buffer.take_buffer(self.witness_len as usize);
            self.read_into(&mut buffer).await?;
            self.spare_buffer.freeze_buffer(buffer)
        };
        Ok(Witness { witness_root: self.witness_root, bytes })
    }
}

fn parse_header<T: std::str::FromStr>(response: &Response<Incoming>, name: &str) -> Result<T> {
    let value = get_header(response, name)?;
    value.parse().map_err(|_| Error::InvalidResponse(format!("header {name} is {value:?}")))
}
