//! Network addresses as the configuration spells them.

use std::fmt;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::str::FromStr;

use anyhow::{Context, Error, Result, ensure};
use serde::{Deserialize, Serialize};
use witness_commitment::PublicKey;
use witness_protocol::is_valid_address;

/// `HOST:PORT`, where `HOST` is a host name, an IPv4 address or an IPv6 address in brackets.
///
/// A name is resolved at each use: pass [`Address::as_str`] to `bind` or `connect`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct Address(String);

impl Address {
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl FromStr for Address {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let text = text.trim();
        // Port 0 is valid for a listener: the kernel chooses one.
        ensure!(
            is_valid_address(text) || text.parse::<SocketAddr>().is_ok(),
            "address {text:?} is not HOST:PORT (examples: relay.example.org:7400, 192.0.2.1:7400, \
             [2001:db8::1]:7400)"
        );
        Ok(Self(text.to_owned()))
    }
}

impl TryFrom<String> for Address {
    type Error = Error;

    fn try_from(text: String) -> Result<Self> {
        text.parse()
    }
}

impl From<SocketAddr> for Address {
    fn from(address: SocketAddr) -> Self {
        Self(address.to_string())
    }
}

impl fmt::Display for Address {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// Resolves `name` on a thread of its own. `getaddrinfo` cannot be cancelled, and a stop waits for the
/// runtime's blocking threads.
pub(crate) async fn resolve_name(
    name: impl ToSocketAddrs<Iter = std::vec::IntoIter<SocketAddr>> + Send + 'static,
) -> io::Result<std::vec::IntoIter<SocketAddr>> {
    let (sender, result) = tokio::sync::oneshot::channel();
    let thread = std::thread::Builder::new().name("lookup".to_owned());
    thread.spawn(move || _ = sender.send(name.to_socket_addrs()))?;
    result.await.map_err(io::Error::other)?
}

/// `IDENTITY@HOST:PORT`: a peer to dial, and the key that it must present.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct PeerAddress {
    pub identity: PublicKey,
    pub address: Address,
}

impl FromStr for PeerAddress {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let (identity, address) = text
            .trim()
            .split_once('@')
            .with_context(|| format!("peer {text:?} is not IDENTITY@HOST:PORT"))?;
        Ok(Self { identity: identity.parse()?, address: address.parse()? })
    }
}

impl TryFrom<String> for PeerAddress {
    type Error = Error;

    fn try_from(text: String) -> Result<Self> {
        text.parse()
    }
}

impl From<PeerAddress> for String {
    fn from(peer: PeerAddress) -> Self {
        format!("{}@{}", peer.identity, peer.address)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn accepts_host_names_ipv4_and_ipv6() {
        for text in ["relay-1.example.org:7400", "127.0.0.1:0", "192.0.2.1:7400", "[::1]:7400"] {
            assert_eq!(text.parse::<Address>().unwrap().as_str(), text);
        }
    }

    #[test]
    fn rejects_missing_port_bare_ipv6_and_url() {
        for text in ["", "host", ":7400", "host:65536", "::1:7400", "http://host:7400", "a b:1"] {
            assert!(text.parse::<Address>().is_err(), "{text:?} was accepted");
        }
    }
}
