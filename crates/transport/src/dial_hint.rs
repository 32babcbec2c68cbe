//! The server name with which a dialer identifies itself before a handshake costs anything.
//!
//! A hint is derived from the Diffie-Hellman secret of two identities, so no third node can compute
//! it or learn an identity from it. It selects the allowance that pays for the handshake. The
//! dialer signs it with the handshake, so it also proves for which listener the dial was meant.

use std::net::IpAddr;

use ed25519_dalek::{SigningKey, VerifyingKey};
use rustls::pki_types::ServerName;
use rustls::server::Acceptor;
use witness_commitment::{PublicKey, SecretKey};

const DERIVATION_CONTEXT: &str = "witness-relay dial hint 1";
/// A DNS name must not end in a numeric label.
const NAME_SUFFIX: &str = ".invalid";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct DialHint(pub(crate) [u8; 16]);

/// Computes the hints between one identity and its peers, in about 50 µs each.
#[derive(Clone)]
pub struct HintKey(SigningKey);

impl HintKey {
    pub fn new(identity_key: &SecretKey) -> Self {
        Self(SigningKey::from_bytes(&identity_key.to_bytes()))
    }

    /// Returns the hint for a dial of `peer`, or `None` if that is not a point on the curve.
    fn compute_outbound_hint(&self, peer: &PublicKey) -> Option<DialHint> {
        self.compute_hint(peer, &peer.0)
    }

    /// Returns the server name for a dial of `peer` at `address`. Without a hint it is the IP
    /// address, which omits the SNI extension.
    pub fn compute_server_name(&self, peer: &PublicKey, address: IpAddr) -> ServerName<'static> {
        self.compute_outbound_hint(peer).map_or(address.into(), DialHint::to_server_name)
    }

    /// Returns the hint that `peer` sends when it dials this identity.
    pub(crate) fn compute_inbound_hint(&self, peer: &PublicKey) -> Option<DialHint> {
        self.compute_hint(peer, self.0.verifying_key().as_bytes())
    }

    fn compute_hint(&self, peer: &PublicKey, acceptor: &[u8; 32]) -> Option<DialHint> {
        let point = VerifyingKey::from_bytes(&peer.0).ok()?.to_montgomery();
        let secret = point.mul_clamped(self.0.to_scalar_bytes());
        let hash = blake3::derive_key(DERIVATION_CONTEXT, &[secret.0, *acceptor].concat());
        hash.first_chunk().copied().map(DialHint)
    }
}

impl DialHint {
    fn to_server_name(self) -> ServerName<'static> {
        (hex::encode(self.0) + NAME_SUFFIX).try_into().expect("a hint is a valid DNS name")
    }

    /// Returns the hint in `bytes`, if they begin with a whole ClientHello that has one.
    pub fn parse_client_hello(mut bytes: &[u8]) -> Option<Self> {
        let mut acceptor = Acceptor::default();
        acceptor.read_tls(&mut bytes).ok()?;
        let accepted = acceptor.accept().ok()??;
        Self::parse_server_name(accepted.client_hello().server_name()?)
    }

    pub(crate) fn parse_server_name(name: &str) -> Option<Self> {
        hex::FromHex::from_hex(name.strip_suffix(NAME_SUFFIX)?).ok().map(Self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_two_ends_of_a_dial_compute_its_hint() {
        let keys = [1, 2, 3].map(|byte| SecretKey::from_bytes([byte; 32]));
        let [dialer, acceptor, _] = keys.each_ref().map(SecretKey::get_public_key);
        let [dialer_key, acceptor_key, third_key] = keys.each_ref().map(HintKey::new);
        let hint = dialer_key.compute_outbound_hint(&acceptor).unwrap();
        assert_eq!(acceptor_key.compute_inbound_hint(&dialer), Some(hint));
        assert_ne!(acceptor_key.compute_outbound_hint(&dialer), Some(hint));
        assert_ne!(third_key.compute_outbound_hint(&acceptor), Some(hint));
    }
}
