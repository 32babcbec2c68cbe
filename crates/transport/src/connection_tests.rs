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
        loop {
            while let Some(job) = self.connection.start_read(read_len_max) {
                let (finished, output) = job.run();
                self.connection.finish_read(finished);
                frames.extend(output.frames.into_iter().map(Result::unwrap));
                if output.error.is_some() {
                    return frames;
                }
            }
            self.update_readiness().await;
        }
    }

    async fn write_forever(&mut self) {
        loop {
            self.update_readiness().await;
            self.write_frames();
        }
    }

    fn write_frames(&mut self) {
        if let Some(job) = self.connection.start_write() {
            self.connection.finish_write(job.run()).unwrap();
        }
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
    for (seed, read_len_max) in [(1, 100), (2, 16 << 10), (3, 70_001), (4, 256 << 10), (5, 1 << 20)]
    {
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
        let mut congested_count = 0;
        while congested_count < 18 {
            sender.connection.queue_message(&message);
            sender.write_frames();
            congested_count += usize::from(sender.connection.is_congested());
            let payload = encode_message(&message, &mut expected);
            expected.extend_from_slice(&payload);
        }
        let mut received = vec![0; expected.len()];
        tokio::select! {
            result = other.stream.read_exact(&mut received) => assert!(result.is_ok()),
            () = sender.write_forever() => {}
        }
        assert!(received == expected);
    }
}

#[tokio::test]
async fn frames_that_are_queued_during_a_job_follow_its_unwritten_ones() {
    let (own, mut other) = connect_sessions(&[]).await;
    let mut sender = PolledConnection::new(own);
    // The first 400 exceed the socket's buffers.
    let messages: Vec<_> = (60_000..60_402).map(|len| Message::Padding { len }).collect();
    messages[..400].iter().for_each(|message| sender.connection.queue_message(message));
    let job = sender.connection.start_write().unwrap();
    assert!(!sender.connection.is_send_blocked() && !sender.connection.is_congested());
    messages[400..].iter().for_each(|message| sender.connection.queue_message(message));
    sender.connection.queue_message(&Message::PaddingRequest(1));
    assert!(sender.connection.is_send_blocked() && sender.connection.start_write().is_none());
    sender.connection.finish_write(job.run()).unwrap();
    assert!(sender.connection.is_send_blocked() && sender.connection.is_congested());

    let mut received = Vec::new();
    let receive_messages = async {
        while received.len() <= messages.len() {
            received.push(other.receive_message().await.unwrap());
        }
    };
    tokio::select! {
        () = receive_messages => {}
        () = sender.write_forever() => {}
    }
    assert!(received.iter().position(|message| !message.is_bulk()).is_some_and(|it| it < 400));
    received.retain(Message::is_bulk);
    assert!(received == messages);
}

#[tokio::test]
async fn readiness_event_during_a_read_job_is_not_lost() {
    let (own, mut other) = connect_sessions(&[]).await;
    let mut receiver = PolledConnection::new(own);
    let (finished, _) = receiver.connection.start_read(1 << 16).unwrap().run();
    other.send_message(&Message::PaddingRequest(1)).await.unwrap();
    while receiver.connection.count_unread_bytes() == 0 {
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    receiver.update_readiness().await;
    assert!(receiver.connection.start_read(1 << 16).is_none());
    receiver.connection.finish_read(finished);
    assert_eq!(receiver.connection.start_read(1 << 16).unwrap().run().1.frames.len(), 1);
}
