//! One method per API call. Each sends one request, and a read may first create its shared buffer.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use eventsource_stream::{EventStreamError, Eventsource};
use futures_util::stream::BoxStream;
use futures_util::{Stream, StreamExt, TryStreamExt};
use http_body_util::{BodyExt, StreamBody};
use hyper::body::{Frame, Incoming};
use hyper::header::{CONTENT_LENGTH, CONTENT_TYPE, EXPECT};
use hyper::http::request::Builder;
use hyper::{Method, Response};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::net::UnixListener;
use tokio::sync::watch;

use crate::connection::{
    BodyError, Connection, RESPONSE_TIMEOUT, apply_timeout, attach_body, create_body, get_header,
    read_body, read_json,
};
use crate::history::SyncRequest;
use crate::session::Delivery;
use crate::shared_buffer::{IdleBuffers, SharedBuffer};
use crate::spare_buffer::SpareBuffer;
use crate::types::*;
use crate::upload::{enforce_len, limit_to_call};
use crate::{Error, Result, WitnessStream};

/// The slowest upload that a publish call waits for, in bytes per second.
const UPLOAD_RATE_MIN: u64 = 1 << 20;

/// Returns the value of `timeout_ms`.
fn convert_timeout(timeout: Duration) -> u64 {
    u64::try_from(timeout.as_millis()).unwrap_or(u64::MAX)
}

/// Fails unless a response names the block of its request.
fn check_block((height, block_hash): (u64, Hash), named_block: &str) -> Result<()> {
    let expected = format!("{height}/{block_hash}");
    if named_block == expected {
        return Ok(());
    }
    Err(Error::InvalidResponse(format!("it names the block {named_block:?}, not {expected}")))
}

pub(crate) fn check_commitment(block: (u64, Hash), body: &CommitmentBody) -> Result<()> {
    let Commitment { height, block_hash, .. } = body.announcement.commitment;
    check_block(block, &format!("{height}/{block_hash}"))
}

/// A report on the largest roster takes 90 s if every member times out.
const REPORT_TIMEOUT: Duration = Duration::from_secs(120);

/// Events, each with the ID from which a later stream can resume.
pub type EventStream = BoxStream<'static, Result<(String, RelayEvent)>>;

/// A client of one relay. Clones share a connection pool.
///
/// It keeps no state, and only a range retries: a validator should use [`crate::Session`], which does both.
#[derive(Clone)]
pub struct Client {
    connection: Arc<Connection>,
    pub(crate) epoch: Option<u64>,
    producer: Option<PublicKey>,
    instance: Option<String>,
    sequence: Option<RequestSequence>,
    /// The session whose [`crate::Session::client`] this is. Its ranges are that session's.
    pub(crate) session: Option<Arc<Delivery>>,
    spare_buffer: SpareBuffer,
    shared_buffers: Option<IdleBuffers>,
}

impl Client {
    /// Creates a client for `url` (`http://HOST:PORT` or `HOST:PORT`). It connects at the first call.
    pub fn new(url: &str, token: &str) -> Result<Self> {
        let connection = Arc::new(Connection::new(url, token)?);
        let (epoch, producer, instance, spare_buffer, shared_buffers) = Default::default();
        let (sequence, session) = Default::default();
        Ok(Self {
            connection,
            epoch,
            producer,
            instance,
            sequence,
            session,
            spare_buffer,
            shared_buffers,
        })
    }

    /// Returns a clone that reads witnesses through shared memory, which saves CPU time on both sides.
    /// The relay must be in the same network namespace, or each read fails.
    ///
    /// The bytes of a witness pin their buffer. While the relay's `api.shared_buffers_mib` is in use,
    /// and with the read-only token, witnesses come through the socket.
    pub fn with_shared_memory(&self) -> Self {
        Self { shared_buffers: Some(IdleBuffers::default()), ..self.clone() }
    }

    /// Returns a clone whose schedules, headers, finality and publishes are refused in any other epoch.
    /// By default, the first three have epoch 0, and a publish applies to every epoch.
    pub fn with_epoch(&self, epoch: u64) -> Self {
        Self { epoch: Some(epoch), ..self.clone() }
    }

    /// Returns a clone whose publishes are signed with the key `producer`, or refused.
    pub fn with_producer(&self, producer: PublicKey) -> Self {
        Self { producer: Some(producer), ..self.clone() }
    }

    /// Returns a clone whose requests get 412 from a relay process with another `Relay-Instance`.
    pub fn with_instance(&self, instance: String) -> Self {
        Self { instance: Some(instance), ..self.clone() }
    }

    pub(crate) fn with_sequence(&self, sequence: RequestSequence) -> Self {
        Self { sequence: Some(sequence), ..self.clone() }
    }

    pub(crate) fn with_session(&self, session: Option<Arc<Delivery>>) -> Self {
        Self { session, ..self.clone() }
    }

    /// Returns the `Relay-Instance` of the latest response.
    pub fn get_instance(&self) -> Option<String> {
        self.connection.get_instance()
    }

    /// Returns the highest `Relay-Roster-Version` of all responses, which a view can state.
    pub fn get_roster_version(&self) -> Option<u64> {
        self.connection.get_roster_version()
    }

    /// Merges `view` into the relay's view, or replaces that if `view.epoch` is higher.
    pub async fn put_chain(&self, view: &ChainView) -> Result<ChainBody> {
        self.put_chain_with_headers(view.clone(), Vec::new()).await
    }

    /// Like [`Self::put_chain`], with all unfinalized `headers`. A relay that has lost its
    /// disk has their roots before it can accept a witness.
    pub async fn put_chain_with_headers(
        &self,
        ChainView { epoch, turns, finalized_height, roster_version }: ChainView,
        headers: Vec<PostedHeader>,
    ) -> Result<ChainBody> {
        let request = ChainRequest { epoch, turns, finalized_height, roster_version, headers };
        read_json(self.send_body(Method::PUT, "/v1/chain", &request).await?).await
    }

    pub async fn get_chain(&self) -> Result<ChainBody> {
        self.get_json("/v1/chain").await
    }

    pub async fn put_schedule(&self, schedule: &ScheduleUpdate) -> Result<()> {
        self.send_json(Method::PUT, &self.add_epoch("/v1/schedule"), schedule).await
    }

    /// Like [`Client::put_schedule`], and returns the merged schedule with its `not_applied`.
    pub async fn apply_schedule(&self, schedule: &ScheduleUpdate) -> Result<ScheduleBody> {
        read_json(self.send_body(Method::PUT, &self.add_epoch("/v1/schedule"), schedule).await?)
            .await
    }

    /// Ends catch-up without waiting for more peers. After a lost or restored disk, the relay may
    /// then accept another witness for a block than it did before. It signs nothing until it has
    /// caught up.
    pub async fn force_readiness(&self) -> Result<()> {
        self.send_json(Method::POST, "/v1/ready", &()).await
    }

    pub async fn get_schedule(&self) -> Result<ScheduleBody> {
        self.get_json("/v1/schedule").await
    }

    pub async fn put_roster(&self, roster: &Roster) -> Result<()> {
        self.send_json(Method::PUT, "/v1/roster", roster).await
    }

    /// Like [`Client::put_roster`], and returns whether the roster is superseded.
    pub async fn apply_roster(&self, roster: &Roster) -> Result<RosterResult> {
        read_json(self.send_body(Method::PUT, "/v1/roster", roster).await?).await
    }

    pub async fn get_roster(&self) -> Result<Roster> {
        self.get_json("/v1/roster").await
    }

    /// Posts headers that the validator has authenticated.
    pub async fn post_headers(&self, headers: &[Header]) -> Result<()> {
        self.send_json(Method::POST, &self.add_epoch("/v1/headers"), &headers).await
    }

    /// Like [`Self::post_headers`]. For a header with a `witness_root`, the relay delivers no other bytes.
    pub async fn post_headers_with_roots(&self, headers: &[PostedHeader]) -> Result<()> {
        self.send_json(Method::POST, &self.add_epoch("/v1/headers"), &headers).await
    }

    /// Declares that this validator no longer needs the blocks up to `height`.
    pub async fn put_finalized(&self, height: u64) -> Result<()> {
        self.send_json(Method::PUT, &self.add_epoch("/v1/finalized"), &FinalizedBody { height })
            .await
    }

    /// Publishes `witness` without copying it. Returns when it is on the relay's disk.
    pub async fn publish_witness(
        &self,
        height: u64,
        block_hash: Hash,
        witness: Bytes,
    ) -> Result<CommitmentBody> {
        let witness_len = witness.len() as u64;
        let body = futures_util::stream::iter([Ok(witness)]);
        self.publish_witness_stream(height, block_hash, witness_len, body).await
    }

    /// Publishes the `witness_len` bytes that `body` yields. Nothing is signed unless `body` ends
    /// there, without an error.
    pub async fn publish_witness_stream(
        &self,
        height: u64,
        block_hash: Hash,
        witness_len: u64,
        body: impl Stream<Item = io::Result<Bytes>> + Send + 'static,
    ) -> Result<CommitmentBody> {
        let mut path = self.add_epoch(&format!("/v1/witnesses/{height}/{block_hash}"));
        if let Some(producer) = self.producer {
            path += &format!("{}producer={producer}", if self.epoch.is_some() { '&' } else { '?' });
        }
        self.upload_witness((height, block_hash), &path, Duration::ZERO, witness_len, body).await
    }

    /// Stores the `witness_len` bytes of `body` from a backup, if they match the block's commitment. The
    /// relay waits up to `timeout` for that. With the producer's `signature`, no node need still have it.
    pub async fn import_witness_stream(
        &self,
        height: u64,
        block_hash: Hash,
        signature: Option<Signature>,
        timeout: Duration,
        witness_len: u64,
        body: impl Stream<Item = io::Result<Bytes>> + Send + 'static,
    ) -> Result<CommitmentBody> {
        let timeout_ms = convert_timeout(timeout);
        let signature = signature.map_or(String::new(), |it| format!("&signature={it}"));
        let path = format!("/v1/history/{height}/{block_hash}?timeout_ms={timeout_ms}{signature}");
        // The relay waits for its readiness, and again for the commitment.
        self.upload_witness(
            (height, block_hash),
            &path,
            timeout.saturating_mul(2),
            witness_len,
            body,
        )
        .await
    }

    /// Returns the body of the response, whose head must arrive within `response_timeout`.
    pub(crate) async fn post_sync(
        &self,
        request: &SyncRequest,
        should_post_headers: bool,
        timeout: Duration,
        response_timeout: Duration,
    ) -> Result<Incoming> {
        let epoch = self.epoch.map_or(String::new(), |epoch| format!("&epoch={epoch}"));
        let posting = if should_post_headers { "" } else { "&post_headers=false" };
        let path = format!("/v1/sync?timeout_ms={}{epoch}{posting}", convert_timeout(timeout));
        let head = self.build_request(Method::POST, &path).header(CONTENT_TYPE, "application/json");
        let body = create_body(serde_json::to_vec(request)?);
        Ok(self.connection.send_request(head, body, response_timeout).await?.into_body())
    }

    /// `wait` is how long the call at `path` may wait, beside the upload.
    async fn upload_witness(
        &self,
        block: (u64, Hash),
        path: &str,
        wait: Duration,
        witness_len: u64,
        body: impl Stream<Item = io::Result<Bytes>> + Send + 'static,
    ) -> Result<CommitmentBody> {
        let request = self
            .build_request(Method::PUT, path)
            .header(CONTENT_TYPE, "application/octet-stream")
            .header(CONTENT_LENGTH, witness_len)
            .header(EXPECT, "100-continue");
        let call = Arc::new(watch::Sender::new(()));
        let body =
            limit_to_call(enforce_len(body, witness_len), call.subscribe()).map_err(BodyError);
        let body = StreamBody::new(body.map_ok(Frame::data)).boxed_unsync();
        let timeout = wait
            .saturating_add(RESPONSE_TIMEOUT + Duration::from_secs(witness_len / UPLOAD_RATE_MIN));
        let (mut request, weak_call) = (attach_body(request, body)?, Arc::downgrade(&call));
        hyper::ext::on_informational(&mut request, move |_| {
            weak_call.upgrade().inspect(|call| call.send_replace(()));
        });
        let body = read_json(self.connection.execute_request(request, timeout).await?).await?;
        check_commitment(block, &body).map(|()| body)
    }

    /// Waits up to `timeout` until the relay holds the whole witness, then returns its bytes.
    pub async fn get_witness(
        &self,
        height: u64,
        block_hash: Hash,
        timeout: Duration,
    ) -> Result<WitnessStream> {
        self.request_witness(height, block_hash, timeout, false).await
    }

    /// Like [`Client::get_witness`], but verified bytes flow while the relay still downloads. The
    /// last byte comes sooner, and the stream fails if the rest does not arrive.
    pub async fn stream_witness(
        &self,
        height: u64,
        block_hash: Hash,
        timeout: Duration,
    ) -> Result<WitnessStream> {
        self.request_witness(height, block_hash, timeout, true).await
    }

    pub async fn get_commitment(&self, height: u64, block_hash: Hash) -> Result<CommitmentBody> {
        self.get_json(&format!("/v1/commitments/{height}/{block_hash}")).await
    }

    /// Chooses the side with `witness_root` of an equivocated block.
    pub async fn pin_commitment(
        &self,
        height: u64,
        block_hash: Hash,
        witness_root: Hash,
    ) -> Result<()> {
        self.put_pin(height, block_hash, PinBody { witness_root, witness_len: None }).await
    }

    /// Like [`Client::pin_commitment`], also where both sides have the same root.
    pub async fn put_pin(&self, height: u64, block_hash: Hash, pin: PinBody) -> Result<()> {
        self.send_json(Method::PUT, &format!("/v1/commitments/{height}/{block_hash}"), &pin).await
    }

    pub async fn post_verdict(&self, height: u64, block_hash: Hash, result: Verdict) -> Result<()> {
        self.submit_verdict(height, block_hash, VerdictBody { result, witness_root: None }).await
    }

    /// Like [`Client::post_verdict`], and can name the witness that was executed.
    pub async fn submit_verdict(
        &self,
        height: u64,
        block_hash: Hash,
        verdict: VerdictBody,
    ) -> Result<()> {
        let path = format!("/v1/witnesses/{height}/{block_hash}/verdict");
        self.send_json(Method::POST, &path, &verdict).await
    }

    /// Returns up to `limit` evidence items, with IDs above `after_id`. 0 is below every ID.
    pub async fn list_evidence(&self, after_id: u64, limit: usize) -> Result<Vec<Evidence>> {
        self.get_json(&format!("/v1/evidence?after={after_id}&limit={limit}")).await
    }

    pub async fn list_peers(&self) -> Result<Vec<PeerInfo>> {
        self.get_json("/v1/peers").await
    }

    /// Disconnects and refuses a peer until [`Self::unban_peer`]. `peer` is as in [`BanRequest`].
    pub async fn ban_peer(&self, peer: &str) -> Result<PeerInfo> {
        let body = BanRequest { peer: peer.to_owned() };
        read_json(self.send_body(Method::POST, "/v1/peers/ban", &body).await?).await
    }

    pub async fn unban_peer(&self, peer: &str) -> Result<PeerInfo> {
        let body = BanRequest { peer: peer.to_owned() };
        read_json(self.send_body(Method::POST, "/v1/peers/unban", &body).await?).await
    }

    pub async fn get_status(&self) -> Result<Status> {
        self.get_json("/v1/status").await
    }

    /// Returns one timeline for each block that the relay knows at `height`.
    pub async fn get_timelines(&self, height: u64) -> Result<Vec<TimelineBody>> {
        self.get_json(&format!("/v1/timeline/{height}")).await
    }

    /// Makes the relay query every roster member about the latest `block_count` blocks up to
    /// `last_height`, or else up to the tip.
    pub async fn create_network_report(
        &self,
        block_count: usize,
        last_height: Option<u64>,
    ) -> Result<crate::network_report::NetworkReport> {
        let mut path = format!("/v1/network/report?block_count={block_count}");
        path.extend(last_height.map(|height| format!("&last_height={height}")));
        let request = self.build_request(Method::POST, &path);
        read_json(self.connection.send_request(request, create_body(""), REPORT_TIMEOUT).await?)
            .await
    }

    /// Succeeds if the relay is running.
    pub async fn check_health(&self) -> Result<()> {
        read_body(self.send_get("/healthz").await?).await.map(drop)
    }

    /// Succeeds if the relay has caught up.
    pub async fn check_readiness(&self) -> Result<()> {
        read_body(self.send_get("/readyz").await?).await.map(drop)
    }

    /// Returns the metrics in the Prometheus text format.
    pub async fn get_metrics(&self) -> Result<String> {
        let body = read_body(self.send_get("/metrics").await?).await?;
        Ok(String::from_utf8_lossy(&body).into_owned())
    }

    /// Opens the event stream, at the present or after `last_event_id`. It fails if the relay,
    /// which sends a comment every 15 s, is silent for 30 s.
    pub async fn open_events(&self, last_event_id: Option<&str>) -> Result<EventStream> {
        let mut request = self.build_request(Method::GET, "/v1/events");
        if let Some(id) = last_event_id {
            request = request.header("last-event-id", id);
        }
        let response = self.connection.send_request(request, create_body(""), RESPONSE_TIMEOUT);
        let body = response.await?.into_body().into_data_stream();
        let body = futures_util::stream::try_unfold(body, |mut body| async move {
            let bytes = apply_timeout(RESPONSE_TIMEOUT, body.try_next()).await?;
            Ok(bytes.map_err(Error::connection)?.map(|bytes| (bytes, body)))
        });
        let events = body.eventsource().map(|event| {
            let event = event.map_err(|error| match error {
                EventStreamError::Transport(error) => error,
                error => Error::connection(error),
            })?;
            let data: serde_json::Value = serde_json::from_str(&event.data)?;
            let tagged_data = serde_json::json!({ "event": event.event, "data": data });
            Ok((event.id, serde_json::from_value(tagged_data)?))
        });
        Ok(events.boxed())
    }

    async fn request_witness(
        &self,
        height: u64,
        block_hash: Hash,
        timeout: Duration,
        is_streamed: bool,
    ) -> Result<WitnessStream> {
        let timeout_ms = convert_timeout(timeout);
        let mut path = format!(
            "/v1/witnesses/{height}/{block_hash}?timeout_ms={timeout_ms}&stream={is_streamed}"
        );
        let shared = self.acquire_shared_buffer().await?;
        if let Some((buffer, _)) = &shared {
            path += &format!("&ticket={}", buffer.ticket);
        }
        let request = self.build_request(Method::GET, &path);
        let timeout = timeout.saturating_add(RESPONSE_TIMEOUT);
        match self.connection.send_request(request, create_body(""), timeout).await {
            Ok(response) => {
                check_block((height, block_hash), get_header(&response, WITNESS_BLOCK_HEADER)?)?;
                WitnessStream::new(response, timeout, self.spare_buffer.clone(), shared)
            }
            Err(error) => {
                // An error of the relay spends no ticket.
                if let (Error::Api { .. }, Some((buffer, idle_buffers))) = (&error, shared) {
                    idle_buffers.return_buffer(buffer);
                }
                Err(error)
            }
        }
    }

    /// Returns `None` if the next witness comes through the socket.
    async fn acquire_shared_buffer(&self) -> Result<Option<(SharedBuffer, IdleBuffers)>> {
        let Some(idle_buffers) = self.shared_buffers.clone() else { return Ok(None) };
        let buffer = match idle_buffers.take_buffer() {
            Some(buffer) => buffer,
            None => match self.create_shared_buffer().await {
                Err(error) if matches!(error.code(), Some("no_buffer_space" | "forbidden")) => {
                    return Ok(None);
                }
                result => result?,
            },
        };
        Ok(Some((buffer, idle_buffers)))
    }

    async fn create_shared_buffer(&self) -> Result<SharedBuffer> {
        let request = BufferRequest { socket_id: Hash(rand::random()) };
        let listener = UnixListener::bind(request.format_address()).map_err(Error::connection)?;
        let response = self.send_body(Method::POST, "/v1/buffers", &request).await?;
        let BufferBody { ticket } = read_json(response).await?;
        let buffer = SharedBuffer::accept_buffer(&listener, ticket);
        apply_timeout(RESPONSE_TIMEOUT, buffer).await?.map_err(Error::connection)
    }

    fn add_epoch(&self, path: &str) -> String {
        self.epoch.map_or_else(|| path.to_owned(), |epoch| format!("{path}?epoch={epoch}"))
    }

    fn build_request(&self, method: Method, path: &str) -> Builder {
        let mut request = self.connection.build_request(method, path);
        if let Some(sequence) = self.sequence {
            request = request.header(SEQUENCE_HEADER, sequence.to_string());
        }
        match &self.instance {
            Some(instance) => request.header(EXPECTED_INSTANCE_HEADER, instance),
            None => request,
        }
    }

    async fn get_json<T: DeserializeOwned>(&self, path: &str) -> Result<T> {
        read_json(self.send_get(path).await?).await
    }

    async fn send_get(&self, path: &str) -> Result<Response<Incoming>> {
        let request = self.build_request(Method::GET, path);
        self.connection.send_request(request, create_body(""), RESPONSE_TIMEOUT).await
    }

    async fn send_json(&self, method: Method, path: &str, body: &impl Serialize) -> Result<()> {
        // A connection returns to the pool only after its body is read.
        read_body(self.send_body(method, path, body).await?).await.map(drop)
    }

    async fn send_body(
        &self,
        method: Method,
        path: &str,
        body: &impl Serialize,
    ) -> Result<Response<Incoming>> {
        let request = self.build_request(method, path);
        let request = request.header(CONTENT_TYPE, "application/json");
        let body = create_body(serde_json::to_vec(body).expect("API types serialize to JSON"));
        self.connection.send_request(request, body, RESPONSE_TIMEOUT).await
    }
}
