//! What each token permits, and the limits that keep the read-only token's clients, the *readers*,
//! from delaying the validator. `docs/access.md` lists them.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, to_bytes};
use axum::extract::{MatchedPath, Request};
use axum::http::header::{AUTHORIZATION, CONNECTION, CONTENT_TYPE};
use axum::http::{HeaderMap, Method};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures_util::StreamExt;
use parking_lot::Mutex;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, watch};
use tokio::time::{Instant, sleep_until};

use super::{ApiError, Cause};
use crate::tokens::TokenHashes;

/// The routes that a reader may `GET`. It is refused every other call.
const READ_ONLY_ROUTES: [&str; 13] = [
    "/healthz",
    "/readyz",
    "/metrics",
    "/v1/chain",
    "/v1/schedule",
    "/v1/roster",
    "/v1/witnesses/{height}/{block_hash}",
    "/v1/commitments/{height}/{block_hash}",
    "/v1/evidence",
    "/v1/peers",
    "/v1/status",
    "/v1/timeline/{height}",
    "/v1/events",
];

/// A small part of the listener's connections, so that the validator always finds a free one.
const READER_CONNECTIONS_MAX: usize = 64;
/// The JSON responses that readers have not taken yet. One that is larger needs all of it.
const READER_JSON_BYTES_MAX: usize = 32 << 20;
/// Readers' handlers and event streams pause for this multiple of the time for which they have held the
/// API's thread.
const READER_PAUSE_FACTOR: u32 = 9;
const HANDLER_DURATION_MAX: Duration = Duration::from_millis(200);
/// The events that a stream encodes in one turn. Each turn waits for the timer's resolution.
const EVENTS_PER_TURN_MAX: usize = 32;
/// Readers get 512 MiB/s of witnesses in batches of 256 KiB, which is a fraction of the thread's rate.
const READER_BATCH_INTERVAL: Duration = Duration::from_micros(488);
/// Covers the timer's resolution of 1 ms.
const READER_BURST: Duration = Duration::from_millis(2);

/// The rights of a request. Each request with a token has it as an extension.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Access {
    Full,
    /// Its requests change nothing that the validator or the timeline depends on.
    ReadOnly,
}

impl TokenHashes {
    pub(super) fn find_access(&self, headers: &HeaderMap) -> Option<Access> {
        let (scheme, token) = headers.get(AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
        let hash = blake3::hash(token.trim().as_bytes());
        [Access::Full, Access::ReadOnly].into_iter().find(|access| {
            scheme.eq_ignore_ascii_case("bearer") && self.get_hash(*access) == Some(hash)
        })
    }

    fn get_hash(&self, access: Access) -> Option<blake3::Hash> {
        if access == Access::Full { Some(self.full) } else { self.read_only }
    }
}

/// The tokens that a connection has presented. It is then exempt from eviction, and ends with each.
#[derive(Default)]
pub(super) struct ConnectionTokens {
    /// By [`Access`].
    hashes: Mutex<[Option<blake3::Hash>; 2]>,
    reader_slot: Mutex<Option<OwnedSemaphorePermit>>,
    pub(super) first_token: Notify,
}

impl ConnectionTokens {
    pub(super) fn report_token(&self, access: Access, tokens: &TokenHashes) {
        self.hashes.lock()[access as usize] = tokens.get_hash(access);
        self.first_token.notify_one();
    }

    /// Returns when a token that the connection has presented is replaced.
    pub(super) async fn wait_for_revocation(&self, mut tokens: watch::Receiver<TokenHashes>) {
        let is_revoked = |tokens: &TokenHashes| {
            let mut pairs =
                self.hashes.lock().into_iter().zip([Some(tokens.full), tokens.read_only]);
            pairs.any(|(presented, current)| presented.is_some() && presented != current)
        };
        _ = tokens.wait_for(is_revoked).await;
    }
}

pub(super) struct ReaderLimits {
    connections: Arc<Semaphore>,
    json_bytes: Arc<Semaphore>,
    throttle: Arc<Throttle>,
    next_batch_at: Mutex<Instant>,
    /// Taken before a disk read slot, so that readers never hold both.
    pub(super) disk_read_slot: Arc<Semaphore>,
}

impl Default for ReaderLimits {
    fn default() -> Self {
        Self {
            connections: Arc::new(Semaphore::new(READER_CONNECTIONS_MAX)),
            json_bytes: Arc::new(Semaphore::new(READER_JSON_BYTES_MAX)),
            throttle: Arc::new(Throttle {
                queue: Default::default(),
                resume_at: Mutex::new(Instant::now()),
            }),
            next_batch_at: Mutex::new(Instant::now()),
            disk_read_slot: Arc::new(Semaphore::new(1)),
        }
    }
}

/// Keeps its part of [`READER_JSON_BYTES_MAX`] until the socket has taken it.
struct ReservedBytes {
    bytes: Bytes,
    _permit: OwnedSemaphorePermit,
}

impl AsRef<[u8]> for ReservedBytes {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl ReaderLimits {
    /// Counts `connection` as a reader's until it ends. The error closes it.
    pub(super) fn admit_connection(&self, connection: &ConnectionTokens) -> Result<(), ApiError> {
        let mut slot = connection.reader_slot.lock();
        *slot = slot.take().or_else(|| self.connections.clone().try_acquire_owned().ok());
        slot.as_ref().map(drop).ok_or_else(|| {
            let message = format!("the read-only token has {READER_CONNECTIONS_MAX} connections");
            ApiError::new(Cause::TooManyReads, message)
        })
    }

    pub(super) async fn serve_request(&self, request: Request, next: Next) -> Response {
        let method = request.method();
        // Without a route, the router responds with 404.
        if let Some(route) = request.extensions().get::<MatchedPath>().map(MatchedPath::as_str)
            && !(matches!(*method, Method::GET | Method::HEAD) && READ_ONLY_ROUTES.contains(&route))
        {
            let message = format!(
                "the token is read-only: {method} {route} needs the token of api.token_file"
            );
            let error = ApiError::new(Cause::Forbidden, message);
            return ([(CONNECTION, "close")], error).into_response();
        }
        let response = self.throttle.run_throttled(next.run(request)).await;
        match response.headers().get(CONTENT_TYPE).map(|it| it.as_bytes()) {
            Some(b"application/json") => {}
            Some(b"text/event-stream") => {
                return response.map(|body| self.throttle.clone().throttle_body(body));
            }
            _ => return response,
        }
        let (head, body) = response.into_parts();
        let bytes = to_bytes(body, usize::MAX).await.expect("a JSON body is in memory");
        let byte_count = bytes.len().min(READER_JSON_BYTES_MAX) as u32;
        let Ok(_permit) = self.json_bytes.clone().try_acquire_many_owned(byte_count) else {
            let message = "clients of the read-only token have too many unread responses";
            return ApiError::new(Cause::TooManyReads, message).into_response();
        };
        Response::from_parts(head, Body::from(Bytes::from_owner(ReservedBytes { bytes, _permit })))
    }

    /// Call this before each batch of a reader's witness response.
    pub(super) async fn pace_batch(&self) {
        let now = Instant::now();
        let send_at = {
            let mut next_batch_at = self.next_batch_at.lock();
            let send_at = (*next_batch_at).max(now - READER_BURST);
            *next_batch_at = send_at + READER_BATCH_INTERVAL;
            send_at
        };
        if send_at > now {
            sleep_until(send_at).await;
        }
    }
}

/// Limits the readers' share of the API's thread.
struct Throttle {
    /// The lock is fair, and its holder has the next turn.
    queue: tokio::sync::Mutex<()>,
    resume_at: Mutex<Instant>,
}

impl Throttle {
    /// For a body that is computed while it is sent.
    fn throttle_body(self: Arc<Self>, body: Body) -> Body {
        let batches = body.into_data_stream().ready_chunks(EVENTS_PER_TURN_MAX);
        Body::from_stream(futures_util::stream::unfold(
            (self, batches),
            async |(throttle, mut batches)| {
                let batch = throttle.run_throttled(batches.next()).await?;
                let bytes = batch.into_iter().collect::<Result<Vec<_>, _>>().map(|it| it.concat());
                Some((bytes, (throttle, batches)))
            },
        ))
    }

    async fn run_throttled<T>(&self, handler: impl Future<Output = T>) -> T {
        {
            let _turn = self.queue.lock().await;
            let resume_at = *self.resume_at.lock();
            sleep_until(resume_at).await;
        }
        let mut handler = pin!(handler);
        poll_fn(|context| {
            let (started_at, poll) = (Instant::now(), handler.as_mut().poll(context));
            let mut resume_at = self.resume_at.lock();
            // A pause of the process is not the handler's time.
            let duration = started_at.elapsed().min(HANDLER_DURATION_MAX);
            *resume_at = (*resume_at).max(Instant::now()) + duration * READER_PAUSE_FACTOR;
            poll
        })
        .await
    }
}

#[cfg(test)]
mod tests {
    use std::convert::Infallible;

    use axum::response::sse::{Event, Sse};
    use hyper::service::Service;
    use hyper_util::service::TowerToHyperService;

    use super::*;

    #[tokio::test]
    async fn event_stream_counts_toward_the_share_of_the_thread() {
        const ENCODING_DURATION: Duration = Duration::from_micros(200);
        const EVENT_COUNT: u32 = 320;
        let busy_duration = Arc::new(Mutex::new(Duration::ZERO));
        let total = busy_duration.clone();
        let encode_event = move |index: u32| {
            let started_at = Instant::now();
            std::thread::sleep(ENCODING_DURATION);
            *total.lock() += started_at.elapsed();
            Ok::<_, Infallible>(Event::default().data(index.to_string()))
        };
        let get_events =
            async || Sse::new(futures_util::stream::iter(0..EVENT_COUNT).map(encode_event));
        let limits = Arc::new(ReaderLimits::default());
        let router = axum::Router::new().route("/v1/events", axum::routing::get(get_events)).layer(
            axum::middleware::from_fn(move |request, next| {
                let limits = limits.clone();
                async move { limits.serve_request(request, next).await }
            }),
        );
        let (started_at, request) =
            (Instant::now(), Request::get("/v1/events").body(Body::empty()));
        let response = TowerToHyperService::new(router).call(request.unwrap()).await.unwrap();
        let content = to_bytes(response.into_body(), usize::MAX).await.unwrap();

        let expected: String = (0..EVENT_COUNT).map(|index| format!("data: {index}\n\n")).collect();
        assert_eq!(content, expected);
        let paused_duration = started_at.elapsed() - *busy_duration.lock();
        let expected_duration = ENCODING_DURATION * EVENT_COUNT * READER_PAUSE_FACTOR;
        assert!(paused_duration >= expected_duration * 3 / 4, "paused for {paused_duration:?}");
    }
}
