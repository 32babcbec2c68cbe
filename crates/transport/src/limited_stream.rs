//! A TCP stream that counts and limits the bytes whose sender has no budget in the core, and keeps
//! what the record layer needs after the handshake.
//!
//! rustls alone accepts 64 KiB for each handshake message, and any padding.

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
const USUAL_HANDSHAKE_BYTES: usize = 2 << 10;

/// Reads find the end of the stream at the limit.
pub type LimitedStream = Join<LimitedReader, OwnedWriteHalf>;

/// The read half of a [`LimitedStream`].
#[derive(Debug)]
pub struct LimitedReader {
    socket: Take<OwnedReadHalf>,
    /// The bytes read since the last [`take_read_len`].
    read_len: usize,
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
        self.read_len += buffer.filled().len() - start;
        let record = &mut self.partial_record;
        record.extend_from_slice(&buffer.filled()[start..]);
        let mut rest = &record[..];
        while get_record_len(rest).and_then(|len| rest.split_off(..len)).is_some() {}
        record.drain(..record.len() - rest.len());
        Poll::Ready(Ok(()))
    }
}

/// Limits the bytes that can be read from `socket` to those of a handshake.
pub fn limit_stream(socket: TcpStream) -> LimitedStream {
    let (reader, writer) = socket.into_split();
    let socket = reader.take(HANDSHAKE_BYTES_MAX);
    let secret_log = Arc::default();
    join(LimitedReader { socket, read_len: 0, partial_record: Vec::new(), secret_log }, writer)
}

/// Returns the bytes that were read beyond a usual handshake.
pub fn remove_limit(stream: &mut LimitedStream) -> usize {
    set_limit(stream, u64::MAX);
    take_read_len(stream).saturating_sub(USUAL_HANDSHAKE_BYTES)
}

pub(crate) fn set_limit(stream: &mut LimitedStream, len: u64) {
    stream.reader_mut().socket.set_limit(len);
}

pub(crate) fn take_read_len(stream: &mut LimitedStream) -> usize {
    std::mem::take(&mut stream.reader_mut().read_len)
}

/// Returns the socket, and the start of the record that it continues.
pub(crate) fn unwrap_socket(stream: LimitedStream) -> io::Result<(TcpStream, Vec<u8>)> {
    let (reader, writer) = stream.into_inner();
    let socket = reader.socket.into_inner().reunite(writer).map_err(io::Error::other)?;
    Ok((socket, reader.partial_record))
}
