//! Listening and accepting, for peers and for the API.

use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::time::Duration;

use anyhow::Context;
use rustix::process::{Resource, getrlimit};
use tokio::net::{TcpListener, TcpStream};

use crate::config::Address;
use crate::rate_limited_log::warn_about_peer;

/// An accept fails again at once while the process has no free descriptor.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);

/// Room for every node of a large roster to dial at once.
const POOL_CAPACITY_MAX: u64 = 2048;

/// Returns the size of each of the five pools of unauthenticated sockets. Together they take at
/// most half of the process's file descriptors.
pub(crate) fn get_pool_capacity() -> usize {
    POOL_CAPACITY_MAX.min(get_file_limit() / 10) as usize
}

/// Returns a warning if the other half of the descriptors cannot hold a large roster's connections.
pub(crate) fn check_file_limit() -> Option<String> {
    let file_limit = get_file_limit();
    (file_limit < 2 * POOL_CAPACITY_MAX).then(|| {
        format!("the limit on open files is {file_limit}: raise its hard limit (nofile) to 65536")
    })
}

fn get_file_limit() -> u64 {
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX)
}

/// Resolves `address`, the value of the configuration key `key`, and listens with `bind` on the
/// first result that this host has.
pub(crate) fn listen_on(
    key: &str,
    address: &Address,
    bind: impl Fn(SocketAddr) -> io::Result<TcpListener>,
) -> anyhow::Result<TcpListener> {
    let listener = address.as_str().to_socket_addrs().and_then(|addresses| {
        let mut result = Err(io::Error::other("the host name has no address"));
        for address in addresses {
            result = bind(address);
            // Another error, such as a port in use, must not move the listener.
            let error_number = result.as_ref().err().and_then(io::Error::raw_os_error);
            if !matches!(error_number, Some(libc::EADDRNOTAVAIL | libc::EAFNOSUPPORT)) {
                break;
            }
        }
        result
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
