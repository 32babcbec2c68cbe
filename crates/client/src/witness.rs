//! The body of a witness response.

use std::time::Duration;

use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::Response;
use hyper::body::Incoming;

use crate::connection::{apply_timeout, get_header};
use crate::types::{Hash, WITNESS_ROOT_HEADER};
use crate::{Error, Result};

/// A witness whose bytes are still to be read. Execute it only after its last byte.
pub struct WitnessStream {
    pub witness_root: Hash,
    pub witness_len: u64,
    body: Incoming,
    read_timeout: Duration,
}

/// A complete witness, which the relay has verified against its commitment.
#[derive(Clone)]
pub struct Witness {
    /// The BLAKE3 hash of `bytes`.
    pub witness_root: Hash,
    pub bytes: Bytes,
}

impl WitnessStream {
    pub(crate) fn new(response: Response<Incoming>, read_timeout: Duration) -> Result<Self> {
        let witness_root = parse_header(&response, WITNESS_ROOT_HEADER)?;
        let witness_len = parse_header(&response, "content-length")?;
        Ok(Self { witness_root, witness_len, body: response.into_body(), read_timeout })
    }

    /// Returns the next bytes, in the buffer that the socket filled, or `None` after the last byte.
    ///
    /// A response that ends before `witness_len` bytes is an error, never `None`.
    pub async fn read_bytes(&mut self) -> Result<Option<Bytes>> {
        while let Some(frame) = apply_timeout(self.read_timeout, self.body.frame()).await? {
            if let Ok(bytes) = frame.map_err(Error::connection)?.into_data() {
                return Ok(Some(bytes));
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

    /// Reads the whole witness into a new buffer, which is allocated once.
    pub async fn read_all(mut self) -> Result<Witness> {
        let mut buffer = Vec::new();
        self.read_into(&mut buffer).await?;
        Ok(Witness { witness_root: self.witness_root, bytes: buffer.into() })
    }
}

fn parse_header<T: std::str::FromStr>(response: &Response<Incoming>, name: &str) -> Result<T> {
    let value = get_header(response, name)?;
    value.parse().map_err(|_| Error::InvalidResponse(format!("header {name} is {value:?}")))
}
