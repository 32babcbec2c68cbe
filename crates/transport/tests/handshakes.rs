//! Handshakes that were meant for another node, and sessions whose bytes carry no content.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use rustls::pki_types::ServerName;
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;
use witness_commitment::{PublicKey, SecretKey};
use witness_transport::{Connection, Endpoint, HandshakeError, HintKey, Session, tls};

const HELLO: &str = "witness-relay/1/test";
const QUERY_PROTOCOL: &str = "witness-relay-query/1/test";
const DIALER_INDEX: u8 = 1;
const LISTENER_INDEX: u8 = 2;
const OTHER_INDEX: u8 = 3;

fn create_key(index: u8) -> SecretKey {
    SecretKey::from_bytes([index; 32])
}

fn get_identity(index: u8) -> PublicKey {
    create_key(index).get_public_key()
}

fn create_endpoint(index: u8) -> Endpoint {
    Endpoint::new(&create_key(index), 1, &"test".parse().unwrap(), None).unwrap()
}

async fn bind_listener() -> (TcpListener, SocketAddr) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    (listener, address)
}

async fn accept_session(listener: &TcpListener) -> Result<Session, HandshakeError> {
    create_endpoint(LISTENER_INDEX).accept(listener.accept().await.unwrap().0).await
}

/// Authenticates to any listener, as release 0.5.0 does. The hint is that for `target_index`.
async fn dial_unchecked(
    address: SocketAddr,
    protocol: &str,
    target_index: Option<u8>,
) -> TlsStream<TcpStream> {
    let key = create_key(DIALER_INDEX);
    let (config, _) = tls::build_configs(&key, vec![protocol.into()]).unwrap();
    let server_name = target_index.map_or(ServerName::from(address.ip()), |index| {
        HintKey::new(&key).compute_server_name(&get_identity(index), address.ip())
    });
    let socket = TcpStream::connect(address).await.unwrap();
    TlsConnector::from(Arc::new(config)).connect(server_name, socket).await.unwrap()
}

/// Sends a frame of 64 KiB with 432 bytes of other records before each byte, until `stream` fails.
async fn send_empty_records(mut stream: TlsStream<TcpStream>) {
    for byte in [&[0, 1, 0, 0][..], &[0; 1 << 16]].concat() {
        // rustls tolerates 32 key updates in a row.
        for _ in 0..16 {
            stream.get_mut().1.refresh_traffic_keys().unwrap();
        }
        if stream.write_all(&[byte]).await.is_err() {
            break;
        }
    }
}

#[tokio::test]
async fn dialer_does_not_authenticate_to_another_identity() {
    let (dialer, expected) = (create_endpoint(DIALER_INDEX), get_identity(OTHER_INDEX));
    for is_query in [false, true] {
        let (listener, address) = bind_listener().await;
        let dial = async {
            match is_query {
                true => dialer.dial_query(&address.to_string(), expected).await,
                false => dialer.dial(&address.to_string(), expected).await,
            }
        };
        let (dialed, accepted) = tokio::join!(dial, accept_session(&listener));
        let Err(HandshakeError::UnexpectedIdentity { actual, .. }) = dialed else {
            panic!("{dialed:?}");
        };
        assert_eq!(actual, get_identity(LISTENER_INDEX));
        // Any other error would name the dialer.
        assert!(matches!(accepted, Err(HandshakeError::Io(_))), "{accepted:?}");
    }
}

#[tokio::test]
async fn listener_accepts_only_a_dial_with_its_own_hint() {
    for protocol in [HELLO, QUERY_PROTOCOL] {
        for target_index in [Some(LISTENER_INDEX), Some(OTHER_INDEX), None] {
            let (listener, address) = bind_listener().await;
            let dial = dial_unchecked(address, protocol, target_index);
            let (_stream, accepted) = tokio::join!(dial, accept_session(&listener));
            let is_expected = target_index == Some(LISTENER_INDEX);
            assert_eq!(accepted.is_ok(), is_expected, "{target_index:?}: {accepted:?}");
        }
    }
}

#[tokio::test]
async fn hello_of_a_mismatch_is_read_within_the_limit_of_the_handshake() {
    let (listener, address) = bind_listener().await;
    let dial = async {
        let stream = dial_unchecked(address, "witness-relay-mismatch", None).await;
        send_empty_records(stream).await
    };
    let (_, accepted) = tokio::join!(dial, accept_session(&listener));
    // The 255 bytes of a whole hello would follow 110 KB of records.
    assert!(matches!(accepted, Err(HandshakeError::Io(_))), "{accepted:?}");
}

#[tokio::test]
async fn message_is_read_within_a_limit_on_its_wire_bytes() {
    let (listener, address) = bind_listener().await;
    let dial = async {
        send_empty_records(dial_unchecked(address, QUERY_PROTOCOL, Some(LISTENER_INDEX)).await)
            .await
    };
    let receive = async {
        let mut session = accept_session(&listener).await.unwrap();
        session.receive_message().await.unwrap_err();
        session.take_read_len()
    };
    let (_, read_len) = tokio::join!(dial, receive);
    assert!((64 << 10..128 << 10).contains(&read_len), "{read_len}");
}

/// Sends `first_len` bytes of a record, and then single ones. Returns once `is_expected` accepts
/// the time since the first byte and the silence that the connection reports.
async fn trickle_record(first_len: usize, is_expected: fn(Duration, Duration) -> bool) {
    let (listener, address) = bind_listener().await;
    let dial = dial_unchecked(address, HELLO, Some(LISTENER_INDEX));
    let (stream, accepted) = tokio::join!(dial, accept_session(&listener));
    let (mut socket, _) = stream.into_inner();
    let mut connection = Connection::from_session(accepted.unwrap()).unwrap();
    let mut poll = mio::Poll::new().unwrap();
    connection.register_socket(&poll, mio::Token(0)).unwrap();
    socket.set_nodelay(true).unwrap();
    socket.write_all(b"\x17\x03\x03\x40\x00").await.unwrap();
    socket.write_all(&vec![0; first_len]).await.unwrap();
    let started_at = std::time::Instant::now();
    let trickle = async {
        loop {
            sleep(Duration::from_millis(10)).await;
            socket.write_all(b"x").await.unwrap();
            let mut events = mio::Events::with_capacity(1);
            poll.poll(&mut events, None).unwrap();
            events.iter().for_each(|event| connection.record_readiness(event));
            let (finished, output) = connection.start_read(1 << 16).unwrap().run();
            assert!(output.error.is_none());
            connection.finish_read(finished);
            let idle_us = connection.sample_socket(true).unwrap().receive_idle_us;
            if is_expected(started_at.elapsed(), Duration::from_micros(idle_us)) {
                break;
            }
        }
    };
    timeout(Duration::from_secs(30), trickle).await.expect("no sample is as expected");
}

#[tokio::test]
async fn bytes_that_complete_no_record_do_not_end_a_silence() {
    trickle_record(0, |_, silence| silence.as_millis() > 500).await;
}

#[tokio::test]
async fn record_in_progress_on_a_slow_link_is_no_silence() {
    trickle_record(12_000, |elapsed, silence| elapsed.as_secs() >= 2 && silence.as_secs() == 0)
        .await;
}
