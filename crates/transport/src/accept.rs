//! Accepting sockets within the limit on open files, for peers, the API and the signer.

use std::net::SocketAddr;
use std::time::Duration;

use rustix::process::{Resource, getrlimit};
use tokio::net::{TcpListener, TcpStream};

use crate::rate_limited_log::warn_about_peer;

/// An accept fails again at once while the process has no free descriptor.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);

/// Room for every node of a large roster to dial at once.
const POOL_CAPACITY_MAX: u64 = 2048;

/// Returns the size of each of the five pools of unauthenticated sockets. Together they take at
/// most half of the process's file descriptors.
pub fn get_pool_capacity() -> usize {
    POOL_CAPACITY_MAX.min(get_file_limit() / 10) as usize
}

/// Returns a warning if the other half of the descriptors cannot hold a large roster's connections.
/// It checks the hard limit, to which a relay raises the soft one.
pub fn check_file_limit() -> Option<String> {
    let file_limit = getrlimit(Resource::Nofile).maximum.unwrap_or(u64::MAX);
    (file_limit < 2 * POOL_CAPACITY_MAX).then(|| {
        format!("the limit on open files is {file_limit}: raise its hard limit (nofile) to 65536")
    })
}

/// Like [`check_file_limit`], for the soft limit of a process that has not raised it to the hard one.
pub fn check_soft_file_limit() -> Option<String> {
    let file_limit = get_file_limit();
    (file_limit < 2 * POOL_CAPACITY_MAX && check_file_limit().is_none()).then(|| {
        format!("the soft limit on open files is {file_limit}: raise it (nofile) to 65536")
    })
}

fn get_file_limit() -> u64 {
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX)
}

/// Waits for the next connection. No accept error is permanent.
pub async fn accept_stream(listener: &TcpListener) -> (TcpStream, SocketAddr) {
    loop {
        match listener.accept().await {
            Ok(accepted) => return accepted,
            Err(error) => warn_about_peer(format_args!("cannot accept a connection: {error}")),
        }
        tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
    }
}
