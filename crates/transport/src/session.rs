//! An authenticated connection on the async runtime, and the exchange of messages on it for tools.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use bytes::{Buf, BytesMut};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio_rustls::TlsStream;
use witness_commitment::{PublicKey, RawChunk};
use witness_os::buffer_pool::Buffer;
use witness_wire::{
    FRAME_LEN_MAX, FRAME_PREFIX_LEN, Message, decode_frame_len, decode_message, encode_message,
};

use crate::limited_stream::{LimitedStream, set_limit, take_read_len};
use crate::record::RECORD_LEN_MAX;

/// The bytes on the wire that [`Session::receive_message`] reads at most: the longest frame, its
/// records' overhead, and the rest of its last record.
const MESSAGE_WIRE_BYTES_MAX: usize = FRAME_LEN_MAX + FRAME_LEN_MAX / 128 + RECORD_LEN_MAX;

/// A connection whose peer has proved its identity and has the same protocol version and chain ID.
#[derive(Debug)]
pub struct Session {
    /// The encrypted stream, on which frames follow.
    pub stream: TlsStream<LimitedStream>,
    /// The peer's identity.
    pub identity: PublicKey,
    /// The peer's socket address.
    pub address: SocketAddr,
    /// The round-trip time during the handshake.
    pub rtt: Duration,
    /// The dialer has called [`Endpoint::dial_query`](crate::Endpoint::dial_query).
    pub is_query: bool,
    /// What the handshake read beyond its usual length. Frames may account for it.
    pub(crate) excess_len: usize,
    pub(crate) monitor: crate::monitor::SocketMonitor,
}

impl Session {
    /// Writes one message and flushes it.
    pub async fn send_message(&mut self, message: &Message<RawChunk>) -> io::Result<()> {
        let mut head = BytesMut::new();
        let payload = encode_message(message, &mut head);
        self.stream.write_all_buf(&mut head.chain(payload)).await?;
        self.stream.flush().await
    }

    /// Returns the bytes that were read from the socket since the handshake or the last call.
    pub fn take_read_len(&mut self) -> usize {
        take_read_len(self.stream.get_mut().0)
    }

    /// Reads the next message. Cancelling the call can lose part of a frame. In a query session,
    /// `stream` then ends after the bytes that one message can need, so padding cannot prolong a read.
    pub async fn receive_message(&mut self) -> io::Result<Message<RawChunk>> {
        if self.is_query {
            set_limit(self.stream.get_mut().0, MESSAGE_WIRE_BYTES_MAX as u64);
        }
        let to_io_error = |error| io::Error::new(io::ErrorKind::InvalidData, error);
        let mut prefix = [0; FRAME_PREFIX_LEN];
        self.stream.read_exact(&mut prefix).await?;
        let mut frame = Buffer::allocate(decode_frame_len(prefix).map_err(to_io_error)?);
        self.stream.read_exact(&mut frame).await?;
        decode_message(frame.freeze()).map_err(to_io_error)
    }
}
