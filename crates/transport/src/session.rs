//! An authenticated connection on the async runtime, and the exchange of messages on it for tools.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use bytes::{Buf, BytesMut};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio_rustls::TlsStream;
use witness_commitment::{PublicKey, RawChunk};
use witness_os::buffer_pool::Buffer;
use witness_wire::{FRAME_PREFIX_LEN, Message, decode_frame_len, decode_message, encode_message};

use crate::LimitedStream;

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
    pub(crate) receive_buffer: crate::socket::ReceiveBuffer,
}

impl Session {
    /// Writes one message and flushes it.
    pub async fn send_message(&mut self, message: &Message<RawChunk>) -> io::Result<()> {
        let mut head = BytesMut::new();
        let payload = encode_message(message, &mut head);
        self.stream.write_all_buf(&mut head.chain(payload)).await?;
        self.stream.flush().await
    }

    /// Reads the next message. Cancelling the call can lose part of a frame.
    pub async fn receive_message(&mut self) -> io::Result<Message<RawChunk>> {
        let to_io_error = |error| io::Error::new(io::ErrorKind::InvalidData, error);
        let mut prefix = [0; FRAME_PREFIX_LEN];
        self.stream.read_exact(&mut prefix).await?;
        let mut frame = Buffer::allocate(decode_frame_len(prefix).map_err(to_io_error)?);
        self.stream.read_exact(&mut frame).await?;
        decode_message(frame.freeze()).map_err(to_io_error)
    }
}
