//! A TCP stream that limits the bytes of a handshake, whose sender has no budget yet, and keeps what
//! the record layer needs afterwards.
//!
//! rustls alone accepts 64 KiB for each handshake message.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncReadExt, Join, ReadBuf, Take, join};
use tokio::net::TcpStream;
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};

use crate::record::get_record_len;
use crate::takeover::SecretLog;

/// The handshake also reads the first record that follows it, and up to 4 KiB more.
const HANDSHAKE_BYTES_MAX: u64 = 24 << 10;
/// A relay's own handshake messages have less than half of this length.
const USUAL_HANDSHAKE_BYTES: u64 = 2 << 10;

/// Reads find the end of the stream at the limit.
pub type LimitedStream = Join<LimitedReader, OwnedWriteHalf>;

/// The read half of a [`LimitedStream`].
#[derive(Debug)]
pub struct LimitedReader {
    socket: Take<OwnedReadHalf>,
    /// The bytes read so far of an incomplete TLS record, which rustls does not give back.
    partial_record: Vec<u8>,
    pub(crate) secret_log: Arc<SecretLog>,
}

impl AsyncRead for LimitedReader {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let start = buffer.filled().len();
        ready!(Pin::new(&mut self.socket).poll_read(context, buffer))?;
        let record = &mut self.partial_record;
        record.extend_from_slice(&buffer.filled()[start..]);
        let mut rest = &record[..];
        while get_record_len(rest).and_then(|len| rest.split_off(..len)).is_some() {}
        record.drain(..record.len() - rest.len());
        Poll::Ready(Ok(()))
    }
}

pub(crate) fn limit_stream(socket: TcpStream) -> LimitedStream {
    let (reader, writer) = socket.into_split();
    let socket = reader.take(HANDSHAKE_BYTES_MAX);
    join(LimitedReader { socket, partial_record: Vec::new(), secret_log: Arc::default() }, writer)
}

/// Returns the bytes that were read beyond a usual handshake.
pub(crate) fn remove_limit(stream: &mut LimitedStream) -> usize {
    let socket = &mut stream.reader_mut().socket;
    let read_len = HANDSHAKE_BYTES_MAX - socket.limit();
    socket.set_limit(u64::MAX);
    read_len.saturating_sub(USUAL_HANDSHAKE_BYTES) as usize
}

/// Returns the socket, and the start of the record that it continues.
pub(crate) fn unwrap_socket(stream: LimitedStream) -> io::Result<(TcpStream, Vec<u8>)> {
    let (reader, writer) = stream.into_inner();
    let socket = reader.socket.into_inner().reunite(writer).map_err(io::Error::other)?;
    Ok((socket, reader.partial_record))
}
