//! Reading a range of witnesses with `POST /v1/sync`.

use std::ops::RangeInclusive;
use std::time::Duration;

use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::body::Incoming;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::connection::{RESPONSE_TIMEOUT, apply_timeout};
use crate::spare_buffer::SpareBuffer;
use crate::types::{CommitmentBody, ErrorBody, PostedHeader};
use crate::{Client, Error, Result};

pub const SYNC_CONTENT_TYPE: &str = "application/x-witness-range";
/// The most heights of one call.
pub const SYNC_HEIGHTS_MAX: u64 = 65_536;
/// The default of the call's `timeout_ms`.
pub const DEFAULT_SYNC_TIMEOUT: Duration = Duration::from_secs(30);

/// The heights that a [`WitnessRange`] requests at a time. Their headers take 2 MiB.
const PAGE_HEIGHT_COUNT: u64 = 8192;
const LINE_LEN_MAX: usize = 4096;
const RETRY_DELAY: Duration = Duration::from_millis(200);

/// The body of `POST /v1/sync`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SyncRequest {
    pub first_height: u64,
    pub last_height: u64,
    /// One for each height.
    pub headers: Vec<PostedHeader>,
}

/// The last line of a response whose next witness is not available.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SyncFailure {
    pub error: ErrorBody,
    pub status: u16,
}

/// A complete witness of a range, which the relay has verified against `commitment`.
#[derive(Clone)]
pub struct RangeWitness {
    pub commitment: CommitmentBody,
    pub bytes: Bytes,
}

/// The witnesses of a range in ascending order, from [`Client::sync_witnesses`].
pub struct WitnessRange {
    client: Client,
    /// Those that have not been returned.
    heights: RangeInclusive<u64>,
    /// By ascending height.
    headers: Vec<PostedHeader>,
    timeout: Duration,
    /// The open response, which continues with the first of `heights`.
    page: Option<Page>,
    spare_buffer: SpareBuffer,
}

struct Page {
    last_height: u64,
    body: Incoming,
    unread_bytes: Bytes,
    read_timeout: Duration,
}

impl Client {
    /// Reads the witnesses at `heights`, final or not, which the relay fetches ahead of the reader. It
    /// waits up to `timeout` for each. `headers` must have one item for each height. They are posted,
    /// and select the blocks.
    pub fn sync_witnesses(
        &self,
        heights: RangeInclusive<u64>,
        mut headers: Vec<PostedHeader>,
        timeout: Duration,
    ) -> WitnessRange {
        headers.sort_by_key(|header| header.height);
        let (page, spare_buffer) = Default::default();
        WitnessRange { client: self.clone(), heights, headers, timeout, page, spare_buffer }
    }
}

impl WitnessRange {
    /// Returns the next witness, or `None` after the last one.
    ///
    /// After a cut connection or a restart of the relay it resumes by itself, for up to the timeout.
    /// After an error or a cancellation, the next call tries the same height again.
    pub async fn read_witness(&mut self) -> Result<Option<RangeWitness>> {
        let (first_height, last_height) = (self.heights.start(), self.heights.end());
        // An exhausted `heights` has equal bounds.
        if first_height > last_height {
            let message = format!("first_height {first_height} is above last_height {last_height}");
            return Err(Error::create_api(400, "invalid_request", message));
        }
        let mut failed_at = None;
        while !self.heights.is_empty() {
            match self.try_read_witness().await {
                // After a 404, the relay has already waited for the timeout.
                Err(error)
                    if error.is_retryable()
                        && matches!(error.status(), None | Some(408 | 429 | 500..=504))
                        && failed_at.get_or_insert_with(Instant::now).elapsed() < self.timeout =>
                {
                    tokio::time::sleep(RETRY_DELAY).await
                }
                result => return result.map(Some),
            }
        }
        Ok(None)
    }

    async fn try_read_witness(&mut self) -> Result<RangeWitness> {
        let height = *self.heights.start();
        let mut page = match self.page.take() {
            Some(page) => page,
            None => self.open_page(height).await?,
        };
        let commitment = parse_line(&page.read_line().await?, height)?;
        let witness_len = commitment.announcement.commitment.witness_len as usize;
        let mut buffer = self.spare_buffer.take_buffer(witness_len);
        buffer.clear();
        buffer.try_reserve_exact(witness_len).map_err(|error| {
            Error::InvalidResponse(format!("witness_len is {witness_len}: {error}"))
        })?;
        while buffer.len() < witness_len {
            let bytes = page.fill_bytes().await?;
            buffer.extend_from_slice(&bytes.split_to(bytes.len().min(witness_len - buffer.len())));
        }
        self.heights.next();
        self.page = (height < page.last_height).then_some(page);
        Ok(RangeWitness { commitment, bytes: self.spare_buffer.clone().freeze_buffer(buffer) })
    }

    async fn open_page(&self, first_height: u64) -> Result<Page> {
        let last_height =
            first_height.saturating_add(PAGE_HEIGHT_COUNT - 1).min(*self.heights.end());
        let start = self.headers.partition_point(|header| header.height < first_height);
        let end = self.headers.partition_point(|header| header.height <= last_height);
        let request =
            SyncRequest { first_height, last_height, headers: self.headers[start..end].to_vec() };
        let read_timeout = self.timeout.saturating_add(RESPONSE_TIMEOUT);
        let body = self.client.post_sync(&request, self.timeout, read_timeout).await?;
        Ok(Page { last_height, body, unread_bytes: Bytes::new(), read_timeout })
    }
}

/// Parses the line that precedes the witness of `height`.
fn parse_line(line: &[u8], height: u64) -> Result<CommitmentBody> {
    let body: CommitmentBody =
        serde_json::from_slice(line).map_err(|error| match serde_json::from_slice(line) {
            Ok(SyncFailure { error, status }) => Error::Api { status, body: error },
            Err(_) => error.into(),
        })?;
    match body.announcement.commitment.height {
        actual if actual == height => Ok(body),
        actual => Err(Error::InvalidResponse(format!("height is {actual}: expected {height}"))),
    }
}

impl Page {
    /// Returns at least one unread byte.
    async fn fill_bytes(&mut self) -> Result<&mut Bytes> {
        while self.unread_bytes.is_empty() {
            let frame = apply_timeout(self.read_timeout, self.body.frame()).await?;
            let frame =
                frame.ok_or_else(|| Error::Connection("the range has ended early".into()))?;
            self.unread_bytes = frame.map_err(Error::connection)?.into_data().unwrap_or_default();
        }
        Ok(&mut self.unread_bytes)
    }

    async fn read_line(&mut self) -> Result<Vec<u8>> {
        let mut line = Vec::new();
        while line.last() != Some(&b'\n') {
            if line.len() > LINE_LEN_MAX {
                return Err(Error::InvalidResponse(format!(
                    "a line has over {LINE_LEN_MAX} bytes"
                )));
            }
            let bytes = self.fill_bytes().await?;
            let end = bytes.iter().position(|byte| *byte == b'\n').map_or(bytes.len(), |it| it + 1);
            line.extend_from_slice(&bytes.split_to(end));
        }
        Ok(line)
    }
}
