//! Binding the configured addresses, for peers and for the API.

use std::io;
use std::net::{SocketAddr, ToSocketAddrs};

use anyhow::{Context, ensure};
use socket2::{Domain, Socket, Type};
use tokio::net::TcpListener;

use crate::config::{Address, Config};

/// Resolves `address`, the value of the configuration key `key`, and listens with `bind` on the
/// first result that this host has.
pub(crate) fn listen_on(
    key: &str,
    address: &Address,
    bind: impl Fn(SocketAddr) -> io::Result<TcpListener>,
) -> anyhow::Result<TcpListener> {
    let listener = bind_first_address(key, address, bind)?;
    tracing::info!(key, address = %listener.local_addr()?, "listening");
    Ok(listener)
}

impl Config {
    /// Fails if a relay could not bind its listeners on this host. A port in use is no error,
    /// because the relay may be running.
    pub fn check_listen_addresses(&self) -> anyhow::Result<()> {
        let mut listeners: Vec<(&str, SocketAddr)> = Vec::new();
        for (key, address) in [
            ("network.listen_address", self.network.listen_address.as_ref()),
            ("api.listen_address", Some(&self.api.listen_address)),
            ("metrics.listen_address", self.metrics.listen_address.as_ref()),
        ] {
            let Some(address) = address else { continue };
            let address = bind_first_address(key, address, probe_address)?;
            for &(other_key, other) in &listeners {
                ensure!(
                    !is_covering(address, other) && !is_covering(other, address),
                    "{key} {address} overlaps {other_key} {other}"
                );
            }
            listeners.push((key, address));
        }
        Ok(())
    }
}

/// Binds `address` without listening, which does not keep a starting relay from it.
pub(crate) fn probe_address(address: SocketAddr) -> io::Result<SocketAddr> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    socket.set_reuse_address(true)?;
    match socket.bind(&address.into()) {
        Err(error) if error.kind() != io::ErrorKind::AddrInUse => Err(error),
        _ => Ok(address),
    }
}

/// Returns whether a listener on `address` also takes `other`. One on `[::]` takes IPv4 too.
pub(crate) fn is_covering(address: SocketAddr, other: SocketAddr) -> bool {
    let (host, other_host) = (address.ip().to_canonical(), other.ip().to_canonical());
    let is_wildcard = host.is_unspecified() && (host.is_ipv6() || other_host.is_ipv4());
    address.port() != 0 && address.port() == other.port() && (is_wildcard || host == other_host)
}

pub(crate) fn bind_first_address<T>(
    key: &str,
    address: &Address,
    bind: impl Fn(SocketAddr) -> io::Result<T>,
) -> anyhow::Result<T> {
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
    listener.with_context(|| format!("cannot listen on {key} {address}"))
}
