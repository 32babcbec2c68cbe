//! HTTP plumbing: the connection pool, the token, timeouts and error responses.

use std::io;
use std::net::SocketAddr;
use std::sync::Mutex;
use std::time::Duration;

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use http_body_util::combinators::UnsyncBoxBody;
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper::header::{AUTHORIZATION, HeaderValue};
use hyper::http::request::Builder;
use hyper::http::uri::Authority;
use hyper::{Method, Request, Response, Uri};
use hyper_util::client::legacy::Client;
use hyper_util::rt::{TokioExecutor, TokioIo};
use serde::de::DeserializeOwned;
use tokio::net::{TcpSocket, TcpStream, lookup_host};
use tower::util::BoxCloneSyncService;

use crate::types::{INSTANCE_HEADER, ROSTER_VERSION_HEADER};
use crate::{Error, Result};

/// How long the relay may be silent, beyond any wait that the call itself asks for.
pub(crate) const RESPONSE_TIMEOUT: Duration = Duration::from_secs(30);

/// A host that resets closes no connection. Probes find that out within 2 s of its return, and give
/// up after the kernel's count, which is 9 on Linux.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(2);

/// The value that RFC 8305 recommends.
const CONNECT_ATTEMPT_DELAY: Duration = Duration::from_millis(250);

/// A failure of the caller's stream, as opposed to one of the connection.
#[derive(Debug, thiserror::Error)]
#[error("cannot read the witness: {0}")]
pub(crate) struct BodyError(pub io::Error);

pub(crate) type RequestBody = UnsyncBoxBody<Bytes, BodyError>;

pub(crate) fn create_body(bytes: impl Into<Bytes>) -> RequestBody {
    Full::new(bytes.into()).map_err(|never| match never {}).boxed_unsync()
}

pub(crate) fn attach_body(request: Builder, body: RequestBody) -> Result<Request<RequestBody>> {
    request.body(body).map_err(|error| Error::InvalidArgument(error.to_string()))
}

pub(crate) struct Connection {
    pool: Client<BoxCloneSyncService<Uri, TokioIo<TcpStream>, io::Error>, RequestBody>,
    authority: Authority,
    authorization: HeaderValue,
    instance: Mutex<Option<String>>,
    roster_version: Mutex<Option<u64>>,
}

impl Connection {
    pub fn new(url: &str, token: &str) -> Result<Self> {
        let authority = url.strip_prefix("http://").unwrap_or(url).trim_end_matches('/');
        // Only a URL has a default port.
        let has_port = |it: &Authority| {
            it.port_u16().is_some() || (url.starts_with("http://") && it.as_str() == it.host())
        };
        let authority = authority.parse().ok().filter(has_port).ok_or_else(|| {
            Error::InvalidArgument(format!("API URL {url:?} is not http://HOST:PORT"))
        })?;
        let token = token.trim_start_matches('\u{feff}').trim();
        let mut authorization = HeaderValue::try_from(format!("Bearer {token}"))
            .map_err(|_| Error::InvalidArgument("API token contains a control character".into()))?;
        authorization.set_sensitive(true);
        let connector = BoxCloneSyncService::new(tower::service_fn(connect_socket));
        let pool = Client::builder(TokioExecutor::new()).build(connector);
        let (instance, roster_version) = Default::default();
        Ok(Self { pool, authority, authorization, instance, roster_version })
    }

    pub fn get_instance(&self) -> Option<String> {
        self.instance.lock().expect("no holder panics").clone()
    }

    pub fn get_roster_version(&self) -> Option<u64> {
        *self.roster_version.lock().expect("no holder panics")
    }

    pub fn build_request(&self, method: Method, path: &str) -> Builder {
        Request::builder()
            .method(method)
            .uri(format!("http://{}{path}", self.authority))
            .header(AUTHORIZATION, &self.authorization)
    }

    /// Sends one request and waits up to `timeout` for the head of a successful response.
    pub async fn send_request(
        &self,
        request: Builder,
        body: RequestBody,
        timeout: Duration,
    ) -> Result<Response<Incoming>> {
        self.execute_request(attach_body(request, body)?, timeout).await
    }

    /// Like [`Self::send_request`], for a request that has its body.
    pub async fn execute_request(
        &self,
        request: Request<RequestBody>,
        timeout: Duration,
    ) -> Result<Response<Incoming>> {
        let response = apply_timeout(timeout, self.pool.request(request)).await?;
        let response = response.map_err(|error| {
            let causes = std::iter::successors(Some(&error as &dyn std::error::Error), |cause| {
                cause.source()
            });
            let root_cause = causes.last().unwrap_or(&error);
            match root_cause.is::<BodyError>() {
                true => Error::InvalidArgument(root_cause.to_string()),
                false => Error::Connection(format!("{}: {root_cause}", self.authority).into()),
            }
        })?;
        let status = response.status();
        if !response.headers().contains_key(INSTANCE_HEADER)
            && matches!(status.as_u16(), 408 | 429 | 500 | 502..=504)
        {
            let message = format!("{}: a proxy answered HTTP {status}", self.authority);
            return Err(Error::Connection(message.into()));
        }
        let instance = get_header(&response, INSTANCE_HEADER)?.to_owned();
        if let Ok(version) = get_header(&response, ROSTER_VERSION_HEADER) {
            let mut highest = self.roster_version.lock().expect("no holder panics");
            *highest = version.parse().ok().max(*highest);
        }
        *self.instance.lock().expect("no holder panics") = Some(instance);
        if response.status().is_success() {
            return Ok(response);
        }
        Err(Error::Api { status: response.status().as_u16(), body: read_json(response).await? })
    }
}

/// Connects to the first address of `uri` that accepts.
async fn connect_socket(uri: Uri) -> io::Result<TokioIo<TcpStream>> {
    let address = format!("{}:{}", uri.host().unwrap_or_default(), uri.port_u16().unwrap_or(80));
    connect_any_address(lookup_host(address).await?).await.map(TokioIo::new)
}

/// Tries the next address when an attempt fails or is slow, and keeps the earlier ones running.
async fn connect_any_address(
    mut addresses: impl Iterator<Item = SocketAddr>,
) -> io::Result<TcpStream> {
    let mut last_error = io::Error::other("the host name has no address");
    let mut attempts = FuturesUnordered::new();
    loop {
        attempts.extend(addresses.next().map(connect_address));
        match tokio::time::timeout(CONNECT_ATTEMPT_DELAY, attempts.next()).await {
            Ok(Some(Ok(stream))) => return Ok(stream),
            Ok(Some(Err(error))) => last_error = error,
            Ok(None) => return Err(last_error),
            Err(_) => {}
        }
    }
}

async fn connect_address(address: SocketAddr) -> io::Result<TcpStream> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4()? } else { TcpSocket::new_v6()? };
    socket.set_nodelay(true)?;
    // The kernel would otherwise retransmit an abandoned request after the socket is closed.
    socket2::SockRef::from(&socket).set_linger(Some(Duration::ZERO))?;
    let keepalive = socket2::TcpKeepalive::new()
        .with_time(KEEPALIVE_INTERVAL)
        .with_interval(KEEPALIVE_INTERVAL);
    socket2::SockRef::from(&socket).set_tcp_keepalive(&keepalive)?;
    // A system default of BBR would pace a publish with timers (`journal/daemon-cpu.md`). A kernel
    // may refuse Reno, which costs only speed.
    #[cfg(target_os = "linux")]
    let _ = socket2::SockRef::from(&socket).set_tcp_congestion(b"reno");
    socket.connect(address).await
}

pub(crate) async fn apply_timeout<T>(
    timeout: Duration,
    call: impl Future<Output = T>,
) -> Result<T> {
    tokio::time::timeout(timeout, call).await.map_err(|_| Error::Timeout(timeout))
}

pub(crate) fn get_header<'a>(response: &'a Response<Incoming>, name: &str) -> Result<&'a str> {
    response.headers().get(name).and_then(|value| value.to_str().ok()).ok_or_else(|| {
        Error::InvalidResponse(format!("HTTP {} without a {name} header", response.status()))
    })
}

pub(crate) async fn read_body(response: Response<Incoming>) -> Result<Bytes> {
    let body = apply_timeout(RESPONSE_TIMEOUT, response.into_body().collect()).await?;
    Ok(body.map_err(Error::connection)?.to_bytes())
}

pub(crate) async fn read_json<T: DeserializeOwned>(response: Response<Incoming>) -> Result<T> {
    Ok(serde_json::from_slice(&read_body(response).await?)?)
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use socket2::{SockFilter, SockRef};
    use tokio::io::AsyncReadExt;
    use tokio::net::TcpListener;

    use super::*;

    #[test]
    fn only_a_url_has_a_default_port() {
        for url in ["relay", "relay:", "relay:65536", "http://relay:65536"] {
            assert!(Connection::new(url, "token").is_err(), "{url}");
        }
        for url in ["relay:7401", "http://relay", "http://[::1]", "[::1]:7401"] {
            assert!(Connection::new(url, "token").is_ok(), "{url}");
        }
    }

    #[test]
    fn token_may_have_a_byte_order_mark() {
        let connection = Connection::new("relay:7401", "\u{feff}token\r\n").unwrap();
        assert_eq!(connection.authorization, "Bearer token");
    }

    /// Attaches the BPF program `ret 0`.
    fn drop_incoming_packets(socket: SockRef<'_>) {
        socket.attach_filter(&[SockFilter::new(0x06, 0, 0, 0)]).unwrap();
    }

    async fn create_listener() -> (TcpListener, SocketAddr) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        (listener, address)
    }

    #[tokio::test]
    async fn connects_although_the_first_address_drops_packets() {
        let (stale_listener, stale_address) = create_listener().await;
        let (_listener, address) = create_listener().await;
        drop_incoming_packets(SockRef::from(&stale_listener));
        let connect = connect_any_address([stale_address, address].into_iter());
        let stream = apply_timeout(RESPONSE_TIMEOUT, connect).await.unwrap().unwrap();
        assert_eq!(stream.peer_addr().unwrap(), address);
    }

    #[tokio::test]
    async fn read_fails_if_the_other_host_has_forgotten_the_connection() {
        let (listener, address) = create_listener().await;
        let mut stream = connect_address(address).await.unwrap();
        let (accepted, _) = listener.accept().await.unwrap();
        drop_incoming_packets(SockRef::from(&stream));
        SockRef::from(&accepted).set_linger(Some(Duration::ZERO)).unwrap();
        drop(accepted);
        SockRef::from(&stream).detach_filter().unwrap();
        let error = apply_timeout(RESPONSE_TIMEOUT, stream.read_u8()).await.unwrap().unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::ConnectionReset);
    }
}
