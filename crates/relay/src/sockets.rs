//! Resolving names, listening and accepting, for peers and for the API.

use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::time::Duration;

use anyhow::Context;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;

use crate::config::Address;
use crate::rate_limited_log::warn_about_peer;

/// An accept fails again at once while the process has no free descriptor.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);

/// A lookup blocks a thread and cannot be cancelled. The limit leaves threads for hashing and
/// signing while the name server is down.
static LOOKUP_SLOTS: Semaphore = Semaphore::const_new(16);

/// Returns the socket addresses of `host:port`.
pub(crate) async fn resolve_address(address: &str) -> io::Result<Vec<SocketAddr>> {
    if let Ok(address) = address.parse() {
        return Ok(vec![address]);
    }
    let (address, slot) = (address.to_owned(), LOOKUP_SLOTS.acquire().await);
    let lookup = move || {
        let _slot = slot;
        address.to_socket_addrs().map(Vec::from_iter)
    };
    tokio::task::spawn_blocking(lookup).await?
}

/// Resolves `address`, the value of the configuration key `key`, and listens on it with `bind`.
pub(crate) fn listen_on(
    key: &str,
    address: &Address,
    bind: impl FnOnce(SocketAddr) -> io::Result<TcpListener>,
) -> anyhow::Result<TcpListener> {
    let listener = address.as_str().to_socket_addrs().and_then(|mut addresses| {
        bind(addresses.next().ok_or_else(|| io::Error::other("the host name has no address"))?)
    });
    let listener = listener.with_context(|| format!("cannot listen on {key} {address}"))?;
    tracing::info!(key, address = %listener.local_addr()?, "listening");
    Ok(listener)
}

/// Waits for the next connection. No accept error is permanent.
pub(crate) async fn accept_stream(listener: &TcpListener) -> (TcpStream, SocketAddr) {
    loop {
        match listener.accept().await {
            Ok(accepted) => return accepted,
            Err(error) => warn_about_peer(format_args!("cannot accept a connection: {error}")),
        }
        tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
    }
}
