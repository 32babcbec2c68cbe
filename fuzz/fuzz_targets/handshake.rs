//! A client with any protocol names, hello or raw bytes, against an endpoint on loopback. A session
//! is established only with the exact hello and the right hint.
#![no_main]

use std::sync::{Arc, LazyLock};

use arbitrary::Arbitrary;
use tokio::io::{AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::{Builder, Runtime};
use witness_commitment::SecretKey;
use witness_fuzz::{Edit, apply_edits};
use witness_transport::{Endpoint, HintKey, tls};

const PROTOCOLS: [&[u8]; 2] = [b"witness-relay/1/fuzz", b"witness-relay-mismatch"];

#[derive(Arbitrary, Debug)]
struct Input {
    is_tls: bool,
    /// The hint is that of the listener, whose seed is 1.
    is_hint_valid: bool,
    protocol_edits: [Vec<Edit>; 2],
    /// Sent after the TLS handshake, or instead of it.
    bytes: Vec<u8>,
}

static SERVER: LazyLock<(Runtime, Endpoint, TcpListener)> = LazyLock::new(|| {
    let runtime = Builder::new_current_thread().enable_all().build().unwrap();
    let secret_key = SecretKey::from_bytes([1; 32]);
    let endpoint = Endpoint::new(&secret_key, 1, &"fuzz".parse().unwrap(), None).unwrap();
    let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
    (runtime, endpoint, listener)
});

async fn write_and_close(mut stream: impl AsyncWrite + Unpin, bytes: &[u8]) -> std::io::Result<()> {
    stream.write_all(bytes).await?;
    stream.shutdown().await
}

async fn run_client(
    mut stream: TcpStream,
    input: &Input,
    protocols: Vec<Vec<u8>>,
) -> std::io::Result<()> {
    stream.set_nodelay(true)?;
    if input.is_tls {
        let key = SecretKey::from_bytes([2; 32]);
        let (config, _) = tls::build_configs(&key, protocols).unwrap();
        let connector = tokio_rustls::TlsConnector::from(Arc::new(config));
        let listener = SecretKey::from_bytes([input.is_hint_valid.into(); 32]).get_public_key();
        let server_name =
            HintKey::new(&key).compute_server_name(&listener, stream.peer_addr()?.ip());
        write_and_close(connector.connect(server_name, &mut stream).await?, &input.bytes).await?;
    } else {
        write_and_close(&mut stream, &input.bytes).await?;
    }
    stream.read_to_end(&mut Vec::new()).await.map(drop)
}

libfuzzer_sys::fuzz_target!(|input: Input| {
    let (runtime, endpoint, listener) = &*SERVER;
    let edited =
        PROTOCOLS.iter().zip(&input.protocol_edits).map(|(name, edits)| apply_edits(name, edits));
    let protocols: Vec<_> = edited.filter(|name| (1..256).contains(&name.len())).collect();
    let is_expected =
        input.is_tls && input.is_hint_valid && protocols.iter().any(|name| name == PROTOCOLS[0]);
    runtime.block_on(async {
        let client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (stream, _) = listener.accept().await.unwrap();
        // A reset leaves no socket in TIME_WAIT, so the ports last.
        stream.set_zero_linger().unwrap();
        let server =
            async { endpoint.accept(stream).await.map(drop).map_err(|error| error.to_string()) };
        let (result, _) = tokio::join!(server, run_client(client, &input, protocols));
        assert_eq!(result.is_ok(), is_expected, "{result:?}");
        assert!(
            !result.is_err_and(|text| text.contains(char::is_control)),
            "a hello can forge a log line"
        );
    });
});
