//! HTTP plumbing: the connection pool, the token, timeouts and error responses.

use std::io;
use std::net::SocketAddr;
use std::sync::Mutex;
use std::time::Duration;

use bytes::Bytes;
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

use crate::types::INSTANCE_HEADER;
use crate::{Error, Result};

/// How long the relay may be silent, beyond any wait that the call itself asks for.
pub(crate) const RESPONSE_TIMEOUT: Duration = Duration::from_secs(30);

/// A host that resets closes no connection. Probes find that out within 2 s of its return, and give
/// up after the kernel's count, which is 9 on Linux.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(2);

/// A failure of the caller's stream, as opposed to one of the connection.
#[derive(Debug, thiserror::Error)]
#[error("cannot read the witness: {0}")]
pub(crate) struct BodyError(pub io::Error);

pub(crate) type RequestBody = UnsyncBoxBody<Bytes, BodyError>;

pub(crate) fn create_body(bytes: impl Into<Bytes>) -> RequestBody {
    Full::new(bytes.into()).map_err(|never| match never {}).boxed_unsync()
}

pub(crate) struct Connection {
    pool: Client<BoxCloneSyncService<Uri, TokioIo<TcpStream>, io::Error>, RequestBody>,
    authority: Authority,
    authorization: HeaderValue,
    instance: Mutex<Option<String>>,
}

impl Connection {
    pub fn new(url: &str, token: &str) -> Result<Self> {
        let authority = url.strip_prefix("http://").unwrap_or(url).trim_end_matches('/');
        let authority = authority.parse().map_err(|_| {
            Error::InvalidArgument(format!("API URL {url:?} is not http://HOST:PORT"))
        })?;
        let mut authorization = HeaderValue::try_from(format!("Bearer {}", token.trim()))
            .map_err(|_| Error::InvalidArgument("API token contains a control character".into()))?;
        authorization.set_sensitive(true);
        let connector = BoxCloneSyncService::new(tower::service_fn(connect_socket));
        let pool = Client::builder(TokioExecutor::new()).build(connector);
        Ok(Self { pool, authority, authorization, instance: Mutex::new(None) })
    }

    pub fn get_instance(&self) -> Option<String> {
        self.instance.lock().expect("no holder panics").clone()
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
        let request =
            request.body(body).map_err(|error| Error::InvalidArgument(error.to_string()))?;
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
    let mut result = Err(io::Error::other("the host name has no address"));
    for address in lookup_host(address).await? {
        result = connect_address(address).await;
        if result.is_ok() {
            break;
        }
    }
    result.map(TokioIo::new)
}

async fn connect_address(address: SocketAddr) -> io::Result<TcpStream> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4()? } else { TcpSocket::new_v6()? };
    socket.set_nodelay(true)?;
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
