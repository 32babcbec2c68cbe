//! TLS 1.3 configurations that authenticate both sides by raw Ed25519 public keys (RFC 7250).
//!
//! The handshake proves that the peer holds the secret key of the identity that it presents. A dialer
//! compares that identity with the one it dialed before it presents its own. The core admits inbound ones.

use std::io;
use std::sync::Arc;

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use rustls::crypto::aws_lc_rs::{self, cipher_suite, kx_group};
use rustls::crypto::{
    CryptoProvider, WebPkiSupportedAlgorithms, verify_tls13_signature_with_raw_key,
};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{AlwaysResolvesServerRawPublicKeys, NoServerSessionStorage};
use rustls::sign::CertifiedKey;
use rustls::{
    CertificateError, ClientConfig, CommonState, DigitallySignedStruct, DistinguishedName, Error,
    OtherError, PeerIncompatible, ServerConfig, SignatureScheme,
};
use witness_commitment::{PublicKey, SecretKey};

use crate::HandshakeError;

/// The DER encoding of an Ed25519 `SubjectPublicKeyInfo` up to the key (RFC 8410, section 4).
const PUBLIC_KEY_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";

/// The DER encoding of an Ed25519 PKCS #8 document up to the seed (RFC 8410, section 7).
const SECRET_KEY_PREFIX: &[u8] =
    b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

/// Builds both sides' configurations. Sessions are never resumed, so every handshake checks a key.
pub fn build_configs(
    identity_key: &SecretKey,
    alpn_protocols: Vec<Vec<u8>>,
) -> Result<(ClientConfig, ServerConfig), Error> {
    let provider = Arc::new(CryptoProvider {
        cipher_suites: vec![
            cipher_suite::TLS13_AES_128_GCM_SHA256,
            cipher_suite::TLS13_CHACHA20_POLY1305_SHA256,
        ],
        kx_groups: vec![kx_group::X25519],
        ..aws_lc_rs::default_provider()
    });
    let verifier = Arc::new(IdentityVerifier {
        algorithms: provider.signature_verification_algorithms,
        expected: None,
    });
    let secret_key_der =
        PrivatePkcs8KeyDer::from([SECRET_KEY_PREFIX, &identity_key.to_bytes()].concat());
    let public_key_der = [PUBLIC_KEY_PREFIX, &identity_key.get_public_key().0].concat();
    let certified_key = Arc::new(CertifiedKey::new(
        vec![public_key_der.into()],
        aws_lc_rs::sign::any_eddsa_type(&secret_key_der)?,
    ));

    let mut client = ClientConfig::builder_with_provider(provider.clone())
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .dangerous()
        .with_custom_certificate_verifier(verifier.clone())
        .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(
            certified_key.clone(),
        )));
    client.resumption = Resumption::disabled();
    client.alpn_protocols = alpn_protocols.clone();

    let mut server = ServerConfig::builder_with_provider(provider)
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .with_client_cert_verifier(verifier)
        .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(certified_key)));
    server.session_storage = Arc::new(NoServerSessionStorage {});
    server.send_tls13_tickets = 0;
    server.alpn_protocols = alpn_protocols;
    Ok((client, server))
}

/// Makes the handshakes of `client` fail, before it authenticates, unless the listener proves the
/// identity `expected`. Otherwise whoever answers could forward the dial to another listener.
pub fn require_identity(client: &mut ClientConfig, expected: PublicKey) {
    let algorithms = client.crypto_provider().signature_verification_algorithms;
    let verifier = IdentityVerifier { algorithms, expected: Some(expected) };
    client.dangerous().set_certificate_verifier(Arc::new(verifier));
}

/// Converts the error of a handshake, which may be that of [`require_identity`].
pub fn convert_error(error: io::Error) -> HandshakeError {
    if let Some(Error::Other(OtherError(cause))) = error.get_ref().and_then(|it| it.downcast_ref())
        && let Some(&HandshakeError::UnexpectedIdentity { expected, actual }) = cause.downcast_ref()
    {
        return HandshakeError::UnexpectedIdentity { expected, actual };
    }
    error.into()
}

/// Returns the identity that the peer proved in a completed handshake.
pub fn get_peer_identity(state: &CommonState) -> Result<PublicKey, Error> {
    let public_key_der = state.peer_certificates().and_then(<[_]>::first);
    parse_identity(public_key_der.ok_or(Error::NoCertificatesPresented)?)
}

fn parse_identity(public_key_der: &[u8]) -> Result<PublicKey, Error> {
    let key = public_key_der.strip_prefix(PUBLIC_KEY_PREFIX).and_then(|key| key.try_into().ok());
    key.map(PublicKey).ok_or(CertificateError::BadEncoding.into())
}

/// Accepts an Ed25519 key that has signed the handshake transcript: `expected`, or any without that.
#[derive(Debug)]
struct IdentityVerifier {
    algorithms: WebPkiSupportedAlgorithms,
    expected: Option<PublicKey>,
}

/// Implements the methods that the two verifier traits have in common.
macro_rules! implement_signature_checks {
    () => {
        fn verify_tls12_signature(
            &self,
            _message: &[u8],
            _public_key_der: &CertificateDer<'_>,
            _signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            public_key_der: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let public_key = public_key_der.as_ref().into();
            let algorithms = &self.algorithms;
            let valid =
                verify_tls13_signature_with_raw_key(message, &public_key, signature, algorithms)?;
            // After the signature, so that the error names only an identity that was proved.
            match (self.expected, parse_identity(public_key_der)?) {
                (Some(expected), actual) if actual != expected => {
                    let cause = HandshakeError::UnexpectedIdentity { expected, actual };
                    Err(Error::Other(OtherError(Arc::new(cause))))
                }
                _ => Ok(valid),
            }
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for IdentityVerifier {
    fn verify_server_cert(
        &self,
        public_key_der: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _server_name: &ServerName<'_>,
        _ocsp_response: &[u8],
        _now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        parse_identity(public_key_der).map(|_| ServerCertVerified::assertion())
    }

    implement_signature_checks!();
}

impl ClientCertVerifier for IdentityVerifier {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        public_key_der: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        parse_identity(public_key_der).map(|_| ClientCertVerified::assertion())
    }

    implement_signature_checks!();
}
