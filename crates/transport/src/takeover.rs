//! Handshakes whose connection can continue on the own record layer, without rustls.

use std::fmt;
use std::io::{self, Read};
use std::sync::{Arc, OnceLock};

use rustls::pki_types::ServerName;
use rustls::{ClientConfig, KeyLog, ServerConfig};
use tokio::net::TcpStream;
use tokio_rustls::{Accept, Connect, TlsStream};
use witness_commitment::PublicKey;

use crate::limited_stream::{LimitedStream, unwrap_socket};
use crate::record::{RecordOpener, RecordSealer, TrafficKey, TrafficSecret, create_record_layer};
use crate::tls::require_identity;

/// The traffic secrets of one connection. rustls exports only the keys that it derived from them,
/// from which no key update can be computed.
#[derive(Default)]
pub(crate) struct SecretLog {
    client: OnceLock<TrafficSecret>,
    server: OnceLock<TrafficSecret>,
}

impl KeyLog for SecretLog {
    fn log(&self, label: &str, _client_random: &[u8], secret: &[u8]) {
        match (label, secret.try_into()) {
            ("CLIENT_TRAFFIC_SECRET_0", Ok(secret)) => _ = self.client.set(secret),
            ("SERVER_TRAFFIC_SECRET_0", Ok(secret)) => _ = self.server.set(secret),
            _ => {}
        }
    }
}

impl fmt::Debug for SecretLog {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("SecretLog").finish_non_exhaustive()
    }
}

pub(crate) struct TlsConnector(pub(crate) ClientConfig);

impl TlsConnector {
    pub(crate) fn connect(
        &self,
        server_name: ServerName<'static>,
        expected: PublicKey,
        stream: LimitedStream,
    ) -> Connect<LimitedStream> {
        let mut config = self.0.clone();
        require_identity(&mut config, expected);
        config.key_log = stream.reader().secret_log.clone();
        config.enable_secret_extraction = true;
        tokio_rustls::TlsConnector::from(Arc::new(config)).connect(server_name, stream)
    }
}

pub(crate) struct TlsAcceptor(pub(crate) ServerConfig);

impl TlsAcceptor {
    pub(crate) fn accept(&self, stream: LimitedStream) -> Accept<LimitedStream> {
        let mut config = self.0.clone();
        config.key_log = stream.reader().secret_log.clone();
        config.enable_secret_extraction = true;
        tokio_rustls::TlsAcceptor::from(Arc::new(config)).accept(stream)
    }
}

/// A connection after its handshake, with everything that the handshake read ahead.
pub(crate) struct Takeover {
    pub(crate) socket: TcpStream,
    pub(crate) sealer: RecordSealer,
    pub(crate) opener: RecordOpener,
    pub(crate) plaintext: Vec<u8>,
    /// The start of the record that follows `plaintext`.
    pub(crate) partial_record: Vec<u8>,
}

pub(crate) fn take_over_stream(stream: TlsStream<LimitedStream>) -> io::Result<Takeover> {
    let log = stream.get_ref().0.reader().secret_log.clone();
    let (stream, mut tls, send_secret, receive_secret): (_, rustls::Connection, _, _) = match stream
    {
        TlsStream::Client(stream) => {
            let (stream, tls) = stream.into_inner();
            (stream, tls.into(), &log.client, &log.server)
        }
        TlsStream::Server(stream) => {
            let (stream, tls) = stream.into_inner();
            (stream, tls.into(), &log.server, &log.client)
        }
    };
    let state = tls.process_new_packets().map_err(io::Error::other)?;
    let mut plaintext = vec![0; state.plaintext_bytes_to_read()];
    tls.reader().read_exact(&mut plaintext)?;
    let keys = tls.dangerous_extract_secrets().map_err(io::Error::other)?;
    let create_key = |key, secret: &OnceLock<TrafficSecret>| {
        let secret = secret.get().ok_or_else(|| io::Error::other("no traffic secret was logged"));
        TrafficKey::new(key, *secret?)
    };
    let (sealer, opener) = create_record_layer(
        create_key(keys.tx, send_secret)?,
        create_key(keys.rx, receive_secret)?,
    );
    let (socket, partial_record) = unwrap_socket(stream)?;
    Ok(Takeover { socket, sealer, opener, plaintext, partial_record })
}
