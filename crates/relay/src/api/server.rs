//! HTTP connections and their limits.

use std::io;
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use axum::Router;
use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::body::{Body, Frame, Incoming, SizeHint};
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use socket2::SockRef;
use tokio::net::{TcpListener, TcpSocket};
use tokio::sync::{Notify, Semaphore, watch};
use witness_transport::{SocketPool, Source, accept_stream, get_pool_capacity};

use super::access::ConnectionTokens;
use super::half_close::SharedStream;
use crate::panics::spawn_task;
use crate::tokens::TokenHashes;

/// Further clients wait in the listen backlog.
const CONNECTIONS_MAX: usize = 4096;

/// A request's head is buffered before its token is checked, on every connection at once.
const HEAD_BYTES_MAX: usize = 8 << 10;
/// Longer than common clients keep an idle connection, so that they close it first.
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);

/// The kernel ends a connection whose client has taken no byte for this long.
const WRITE_STALL_TIMEOUT: Duration = Duration::from_secs(60);

/// Bounds the kernel's memory for a slow client, and the bytes that it must read to show progress.
const UNSENT_BYTES_MAX: u32 = 512 << 10;

const DRAIN_TIMEOUT: Duration = Duration::from_secs(10);
/// A drain fills its connection's buffer, and needs no token. Without a free slot, the connection closes.
static DRAIN_SLOTS: Semaphore = Semaphore::const_new(16);

/// Ends the connection of a request, even if the socket is full. Every request has one as an extension.
#[derive(Clone, Default)]
pub(super) struct ConnectionCloser(Arc<Notify>);

impl ConnectionCloser {
    pub(super) fn close_connection(&self) {
        self.0.notify_one();
    }

    pub(super) async fn wait_for_close(&self) {
        self.0.notified().await;
    }
}

pub(super) fn bind_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4()? } else { TcpSocket::new_v6()? };
    socket.set_reuseaddr(true)?;
    // Accepted sockets inherit these options. Unlike a system default of BBR, Reno does not pace a
    // local transfer with timers (`journal/daemon-cpu.md`). The status warns if it is refused.
    let _ = SockRef::from(&socket).set_tcp_congestion(b"reno");
    socket.set_nodelay(true)?;
    SockRef::from(&socket).set_tcp_notsent_lowat(UNSENT_BYTES_MAX)?;
    SockRef::from(&socket).set_tcp_user_timeout(Some(WRITE_STALL_TIMEOUT))?;
    socket.bind(address)?;
    socket.listen(CONNECTIONS_MAX as u32)
}

/// Serves `router` for as long as the runtime runs. A connection buffers up to `buffer_bytes` in each
/// direction, which is the most that a stalled client pins.
pub(super) async fn serve_http(
    listener: TcpListener,
    router: Router,
    buffer_bytes: usize,
    tokens: watch::Sender<TokenHashes>,
) {
    let connection_slots = Arc::new(Semaphore::new(CONNECTIONS_MAX));
    let tokenless_sockets = Arc::new(SocketPool::new(get_pool_capacity));
    loop {
        let slot = connection_slots.clone().acquire_owned().await;
        let (stream, address) = accept_stream(&listener).await;
        let (pool, presented_tokens) =
            (tokenless_sockets.clone(), Arc::new(ConnectionTokens::default()));
        let tokens = tokens.subscribe();
        let request_tokens = presented_tokens.clone();
        let router = TowerToHyperService::new(router.clone());
        let closer = ConnectionCloser::default();
        let request_closer = closer.clone();
        let service = service_fn(move |mut request: hyper::Request<Incoming>| {
            request.extensions_mut().insert(request_closer.clone());
            request.extensions_mut().insert(request_tokens.clone());
            router.call(request.map(|body| DrainingBody(Some(body))))
        });
        let stream = SharedStream(Arc::new(stream));
        let connection = http1::Builder::new()
            .half_close(true)
            .timer(TokioTimer::new())
            .header_read_timeout(IDLE_TIMEOUT)
            .max_header_size(HEAD_BYTES_MAX)
            .max_buf_size(buffer_bytes)
            .serve_connection(TokioIo::new(stream.clone()), service);
        let connection = stream.run_connection(closer.clone(), connection);
        spawn_task(async move {
            let wait_for_token = presented_tokens.first_token.notified();
            tokio::select! {
                // No request makes progress after its token is revoked.
                biased;
                () = presented_tokens.wait_for_revocation(tokens) => {}
                None = pool.run_in_slot(Source::from(address.ip()), wait_for_token) => {}
                result = connection => tracing::trace!(?result, "API connection ended"),
                () = closer.wait_for_close() => tracing::debug!("closed a stalled API connection"),
            }
            drop(slot);
        });
        // The new task takes its slot first, which closes a socket if the pool is full.
        tokio::task::yield_now().await;
    }
}

/// A request body whose unread rest is discarded in the background.
///
/// Closing a socket with unread bytes resets it. A client that sends its whole upload before it
/// reads would then see a broken pipe instead of the error response.
struct DrainingBody(Option<Incoming>);

impl Body for DrainingBody {
    type Data = Bytes;
    type Error = hyper::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<hyper::Result<Frame<Bytes>>>> {
        self.0.as_mut().map_or(Poll::Ready(None), |body| Pin::new(body).poll_frame(context))
    }

    fn size_hint(&self) -> SizeHint {
        self.0.as_ref().map(Body::size_hint).unwrap_or_default()
    }
}

impl Drop for DrainingBody {
    fn drop(&mut self) {
        if let Some(mut body) = self.0.take().filter(|body| !body.is_end_stream())
            && let Ok(slot) = DRAIN_SLOTS.try_acquire()
        {
            let drain = async move {
                while let Some(Ok(_)) = body.frame().await {}
                drop(slot);
            };
            spawn_task(tokio::time::timeout(DRAIN_TIMEOUT, drain));
        }
    }
}
