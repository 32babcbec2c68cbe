//! Reading a range of witnesses with `POST /v1/sync`.

use std::ops::RangeInclusive;
use std::sync::Mutex;
use std::time::Duration;

use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::body::Incoming;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::client::check_commitment;
use crate::connection::{RESPONSE_TIMEOUT, apply_timeout};
use crate::session::{RangeCall, compute_wait};
use crate::spare_buffer::SpareBuffer;
use crate::types::{Commitment, CommitmentBody, ErrorBody, PostedHeader};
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

/// The witnesses of a range in ascending order, from [`crate::Session::sync_witnesses`] or
/// [`Client::sync_witnesses`].
pub struct WitnessRange {
    client: Client,
    /// `None` without a session.
    call: Option<RangeCall>,
    /// Those that have not been returned.
    heights: RangeInclusive<u64>,
    /// By ascending height.
    headers: Vec<PostedHeader>,
    timeout: Duration,
    /// The open response, which continues with the first of `heights`.
    page: Mutex<Option<Page>>,
    spare_buffer: SpareBuffer,
}

struct Page {
    /// Those whose witnesses have not been read.
    headers: std::vec::IntoIter<PostedHeader>,
    /// The session's generation at the request.
    generation: u64,
    body: Incoming,
    unread_bytes: Bytes,
    read_timeout: Duration,
}

impl Client {
    /// Reads the witnesses at `heights`, final or not, which the relay fetches ahead of the reader. It
    /// waits up to `timeout` for each. `headers` must have one item for each height. They are posted,
    /// and select the blocks.
    ///
    /// On the client of a session, this is [`crate::Session::sync_witnesses`]. Otherwise the range
    /// belongs to the epoch of [`Client::with_epoch`], or else to the first that the relay reports.
    pub fn sync_witnesses(
        &self,
        heights: RangeInclusive<u64>,
        mut headers: Vec<PostedHeader>,
        timeout: Duration,
    ) -> WitnessRange {
        headers.sort_by_key(|header| header.height);
        let (page, spare_buffer) = Default::default();
        let call = self
            .session
            .clone()
            .map(|delivery| RangeCall::new(delivery, self.epoch, heights.clone()));
        WitnessRange { client: self.clone(), call, heights, headers, timeout, page, spare_buffer }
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
        if self.heights.is_empty() {
            return Ok(None);
        }
        let witness = match &self.call {
            Some(call) => self.read_in_session(call).await?,
            None => self.read_without_session().await?,
        };
        self.heights.next();
        Ok(Some(witness))
    }

    async fn read_in_session(&self, call: &RangeCall) -> Result<RangeWitness> {
        let start = Instant::now();
        let attempt = || async {
            let mut page = match self.take_page() {
                Some(page) => page,
                None => {
                    let (target, headers) = call.post_headers(self.select_headers()?).await?;
                    let wait = compute_wait(self.timeout, start);
                    Page::open(&target.client, headers, wait, Some(target.generation)).await?
                }
            };
            let witness = page.read_witness(&self.spare_buffer).await?;
            call.record_read(page.generation, &witness.commitment.announcement.commitment)?;
            self.keep_page(page);
            Ok(witness)
        };
        call.retry_attempt(self.timeout, attempt).await
    }

    async fn read_without_session(&mut self) -> Result<RangeWitness> {
        let mut failed_at = None;
        loop {
            match self.try_read_without_session().await {
                // After a 404, the relay has already waited for the timeout.
                Err(error)
                    if error.is_retryable()
                        && !matches!(error.status(), Some(404 | 412 | 507))
                        && failed_at.get_or_insert_with(Instant::now).elapsed() < self.timeout =>
                {
                    tokio::time::sleep(RETRY_DELAY).await
                }
                result => return result,
            }
        }
    }

    async fn try_read_without_session(&mut self) -> Result<RangeWitness> {
        let mut page = match self.take_page() {
            Some(page) => page,
            None => {
                let headers = self.select_headers()?.to_vec();
                if self.client.epoch.is_none() {
                    // A relay without turns has lost its disk, and has yet to learn the epoch.
                    let view = self.client.get_chain().await?.view;
                    self.client.epoch = view.turns.first().map(|_| view.epoch);
                }
                Page::open(&self.client, headers, self.timeout, None).await?
            }
        };
        let witness = page.read_witness(&self.spare_buffer).await?;
        self.keep_page(page);
        Ok(witness)
    }

    fn take_page(&self) -> Option<Page> {
        self.page.lock().expect("no holder panics").take()
    }

    fn keep_page(&self, page: Page) {
        *self.page.lock().expect("no holder panics") = Some(page).filter(|it| it.headers.len() > 0);
    }

    /// Returns the headers of the next page, if there is exactly one for each height.
    fn select_headers(&self) -> Result<&[PostedHeader]> {
        let first_height = *self.heights.start();
        let last_height =
            first_height.saturating_add(PAGE_HEIGHT_COUNT - 1).min(*self.heights.end());
        let start = self.headers.partition_point(|header| header.height < first_height);
        let end = self.headers.partition_point(|header| header.height <= last_height);
        let headers = &self.headers[start..end];
        check_heights(first_height..=last_height, headers)
            .map_err(|message| Error::create_api(400, "invalid_request", message))?;
        Ok(headers)
    }
}

/// Fails unless the ascending `headers` have exactly one item for each of `heights`.
pub fn check_heights(
    mut heights: RangeInclusive<u64>,
    headers: &[PostedHeader],
) -> Result<(), String> {
    let (first_height, last_height) = heights.clone().into_inner();
    let mut actual = headers.iter().map(|it| it.height);
    let problem = loop {
        match (heights.next(), actual.next()) {
            (None, None) => return Ok(()),
            (expected, actual) if expected == actual => {}
            (Some(height), actual) if actual.is_none_or(|it| it > height) => {
                break format!("no item at height {height}");
            }
            (_, actual) => {
                break format!("an excess item at height {}", actual.unwrap_or_default());
            }
        }
    };
    Err(format!(
        "headers has {problem}: expected one for each height from {first_height} to {last_height}, \
         because the relay cannot know which block is on the chain"
    ))
}

/// Parses the line that precedes the witness of `header`.
fn parse_line(line: &[u8], header: PostedHeader) -> Result<CommitmentBody> {
    let body: CommitmentBody =
        serde_json::from_slice(line).map_err(|error| match serde_json::from_slice(line) {
            Ok(SyncFailure { error, status }) => Error::Api { status, body: error },
            Err(_) => error.into(),
        })?;
    check_commitment((header.height, header.block_hash), &body)?;
    match body.announcement.commitment {
        Commitment { producer, .. } if producer == header.producer => Ok(body),
        other => Err(Error::create_producer_mismatch(header.producer, other.producer)),
    }
}

impl Page {
    /// `headers` is not empty. A session, which passes its `generation`, has posted them.
    async fn open(
        client: &Client,
        headers: Vec<PostedHeader>,
        wait: Duration,
        generation: Option<u64>,
    ) -> Result<Self> {
        let (first_height, last_height) = (headers[0].height, headers[headers.len() - 1].height);
        let request = SyncRequest { first_height, last_height, headers };
        let read_timeout = wait.saturating_add(RESPONSE_TIMEOUT);
        let body = client.post_sync(&request, generation.is_none(), wait, read_timeout).await?;
        let (headers, generation) = (request.headers.into_iter(), generation.unwrap_or_default());
        Ok(Self { headers, generation, body, unread_bytes: Bytes::new(), read_timeout })
    }

    async fn read_witness(&mut self, spare_buffer: &SpareBuffer) -> Result<RangeWitness> {
        let header = self.headers.next().expect("a page is dropped after its last witness");
        let commitment = parse_line(&self.read_line().await?, header)?;
        let witness_len = commitment.announcement.commitment.witness_len as usize;
        let mut buffer = spare_buffer.take_buffer(witness_len);
        buffer.clear();
        buffer.try_reserve_exact(witness_len).map_err(|error| {
            Error::InvalidResponse(format!("witness_len is {witness_len}: {error}"))
        })?;
        while buffer.len() < witness_len {
            let bytes = self.fill_bytes().await?;
            buffer.extend_from_slice(&bytes.split_to(bytes.len().min(witness_len - buffer.len())));
        }
        Ok(RangeWitness { commitment, bytes: spare_buffer.clone().freeze_buffer(buffer) })
    }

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
