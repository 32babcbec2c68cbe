//! A TCP stream that limits the bytes of a handshake, whose sender has no budget yet.
//!
//! rustls alone accepts 64 KiB for each handshake message.

use std::io;

use tokio::io::{AsyncReadExt, Join, Take, join};
use tokio::net::TcpStream;
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};

/// The handshake also reads the first record that follows it, and up to 4 KiB more.
const HANDSHAKE_BYTES_MAX: u64 = 24 << 10;
/// A relay's own handshake messages have less than half of this length.
const USUAL_HANDSHAKE_BYTES: u64 = 2 << 10;

/// Reads find the end of the stream at the limit.
pub type LimitedStream = Join<Take<OwnedReadHalf>, OwnedWriteHalf>;

pub(super) fn limit_stream(socket: TcpStream) -> LimitedStream {
    let (reader, writer) = socket.into_split();
    join(reader.take(HANDSHAKE_BYTES_MAX), writer)
}

/// Returns the bytes that were read beyond a usual handshake.
pub(super) fn remove_limit(stream: &mut LimitedStream) -> usize {
    let read_len = HANDSHAKE_BYTES_MAX - stream.reader().limit();
    stream.reader_mut().set_limit(u64::MAX);
    read_len.saturating_sub(USUAL_HANDSHAKE_BYTES) as usize
}

pub(super) fn unwrap_socket(stream: LimitedStream) -> io::Result<TcpStream> {
    let (reader, writer) = stream.into_inner();
    reader.into_inner().reunite(writer).map_err(io::Error::other)
}
