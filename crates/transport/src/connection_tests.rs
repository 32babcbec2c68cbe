//! A [`Connection`] against rustls, over loopback.

use std::time::Duration;

use bytes::{Bytes, BytesMut};
use rand::{Rng, RngCore, SeedableRng};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio_rustls::TlsStream;
use witness_commitment::SecretKey;
use witness_wire::{FRAME_LEN_MAX, Message, encode_message};

use crate::{Connection, Endpoint, Session};

const POLL_INTERVAL: Duration = Duration::from_millis(1);

/// The daemon's side, with the event loop that it needs.
struct PolledConnection {
    connection: Connection,
    poll: mio::Poll,
}

impl PolledConnection {
    fn new(session: Session) -> Self {
        let (mut connection, poll) =
            (Connection::from_session(session).unwrap(), mio::Poll::new().unwrap());
        connection.register_socket(&poll, mio::Token(0)).unwrap();
        Self { connection, poll }
    }

    async fn update_readiness(&mut self) {
        tokio::time::sleep(POLL_INTERVAL).await;
        let mut events = mio::Events::with_capacity(1);
        self.poll.poll(&mut events, Some(Duration::ZERO)).unwrap();
        events.iter().for_each(|event| self.connection.record_readiness(event));
    }

    /// Returns the frames up to the end of the stream.
    async fn read_all_frames(&mut self, read_len_max: usize) -> Vec<Bytes> {
        let mut frames = Vec::new();
        while self.connection.read_frames(read_len_max, |frame| frames.push(frame.unwrap())).is_ok()
        {
            if !self.connection.is_readable() {
                self.update_readiness().await;
            }
        }
        frames
    }
}

/// Returns the dialer's and the listener's session. The dialer sends `first_bytes` before the listener
/// has finished its handshake.
async fn connect_sessions(first_bytes: &[u8]) -> (Session, Session) {
    let keys = [1, 2].map(|seed_byte| SecretKey::from_bytes([seed_byte; 32]));
    let [dialer, acceptor] =
        keys.each_ref().map(|key| Endpoint::new(key, 1, &"test".parse().unwrap(), None).unwrap());
    let listener = acceptor.bind_listener(([127, 0, 0, 1], 0).into()).unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let dial = async {
        let mut session = dialer.dial(&address, keys[1].get_public_key()).await.unwrap();
        session.stream.write_all(first_bytes).await.unwrap();
        session
    };
    let accept = async { acceptor.accept(listener.accept().await.unwrap().0).await.unwrap() };
    tokio::join!(dial, accept)
}

fn request_key_update(session: &mut Session) {
    match &mut session.stream {
        TlsStream::Client(stream) => stream.get_mut().1.refresh_traffic_keys().unwrap(),
        TlsStream::Server(stream) => stream.get_mut().1.refresh_traffic_keys().unwrap(),
    }
}

#[tokio::test]
async fn reads_frames_from_records_and_reads_of_any_size_across_key_updates() {
    for (seed, read_len_max) in [(1, 100), (2, 16 << 10), (3, 70_001), (4, 256 << 10)] {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(seed);
        let lens = [1, 300, FRAME_LEN_MAX, 65_536, 66_000, 2, 20_000, FRAME_LEN_MAX - 512];
        let frames = lens.repeat(4).into_iter().map(|len| {
            let mut frame = vec![0; len];
            rng.fill_bytes(&mut frame);
            Bytes::from(frame)
        });
        let frames: Vec<_> = frames.collect();
        let encode = |frame: &Bytes| [&(frame.len() as u32).to_be_bytes()[..], frame].concat();
        let (mut dialer, listener) = connect_sessions(&[]).await;
        let send_frames = async {
            for frame in frames.iter().map(encode) {
                for piece in frame.chunks(rng.random_range(1000..40_000)) {
                    dialer.stream.write_all(piece).await.unwrap();
                }
                request_key_update(&mut dialer);
            }
            dialer.stream.shutdown().await.unwrap();
        };
        let mut receiver = PolledConnection::new(listener);
        let ((), received) = tokio::join!(send_frames, receiver.read_all_frames(read_len_max));
        assert!(received == frames, "seed {seed}");
    }
}

#[tokio::test]
async fn continues_within_a_record_that_the_handshake_read_ahead() {
    let frame = vec![7; 20_000];
    let stream = [&(frame.len() as u32).to_be_bytes()[..], &frame].concat();
    let (mut dialer, listener) = connect_sessions(&stream).await;
    dialer.stream.shutdown().await.unwrap();
    assert_eq!(PolledConnection::new(listener).read_all_frames(1 << 16).await, [frame]);
}

#[tokio::test]
async fn writes_every_frame_through_a_full_socket_after_a_requested_key_update() {
    for is_dialer in [false, true] {
        let sessions = connect_sessions(&[]).await;
        let (own, mut other) = if is_dialer { sessions } else { (sessions.1, sessions.0) };
        let mut sender = PolledConnection::new(own);
        request_key_update(&mut other);
        other.stream.shutdown().await.unwrap();
        assert!(sender.read_all_frames(1 << 16).await.is_empty());

        let (message, mut expected) = (Message::Padding { len: 60_000 }, BytesMut::new());
        while sender.connection.get_queued_len() < 1 << 20 {
            sender.connection.queue_message(&message).unwrap();
            let payload = encode_message(&message, &mut expected);
            expected.extend_from_slice(&payload);
        }
        let mut received = vec![0; expected.len()];
        let write_frames = async {
            loop {
                sender.update_readiness().await;
                sender.connection.write_queued_frames().unwrap();
            }
        };
        tokio::select! {
            result = other.stream.read_exact(&mut received) => assert!(result.is_ok()),
            () = write_frames => {}
        }
        assert!(received == expected);
    }
}
