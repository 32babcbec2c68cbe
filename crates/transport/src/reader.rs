//! The receiving half of a connection: from the socket to decrypted frames, on any thread.

use std::cell::RefCell;
use std::io::{self, ErrorKind, Read};
use std::sync::Arc;
use std::time::{Duration, Instant};

use mio::net::TcpStream;
use witness_wire::{FRAME_LEN_MAX, FRAME_PREFIX_LEN, RECORD_OVERHEAD_LEN};

use crate::frame::{Frame, FrameReader};
use crate::record::{HEADER_LEN, RECORD_LEN_MAX, RecordOpener, get_plaintext_len, get_record_len};

/// The most that one system call reads: four chunk frames and a partial one, within the L2 cache.
pub const READ_CALL_BYTES_MAX: usize = 320 << 10;
/// What a frame may take on the wire beyond its length: its prefix and one TLS record, which the core
/// charges with it, and a share for further records.
const FRAME_OVERHEAD_BYTES: usize = FRAME_PREFIX_LEN + RECORD_OVERHEAD_LEN;
const FRAME_OVERHEAD_DIVISOR: usize = 128;
/// An unfinished frame and an unfinished TLS record are shorter than this.
const UNFRAMED_LEN_MAX: usize = 2 * FRAME_LEN_MAX;
/// A connection of 8 kbit/s completes its records without a stall.
const BYTE_DURATION_MAX: Duration = Duration::from_millis(1);

thread_local! {
    /// All connections share these buffers, which therefore stay in the processor's cache.
    static CIPHERTEXT: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
    static PLAINTEXT: RefCell<Vec<u8>> = RefCell::new(vec![0; RECORD_LEN_MAX]);
}

pub(crate) struct Reader {
    pub(crate) opener: RecordOpener,
    /// What the handshake has decrypted already.
    pub(crate) early_plaintext: Vec<u8>,
    /// The start of the next record.
    pub(crate) partial_record: Vec<u8>,
    /// When the last record was authenticated, or the handshake ended.
    pub(crate) authenticated_at: Instant,
    pub(crate) frame_reader: FrameReader,
    /// Bytes read from the socket that no complete frame accounts for.
    pub(crate) unframed_len: usize,
}

/// One read of a connection. It owns the receiving half until it has run.
pub struct ReadJob {
    pub(crate) socket: Arc<TcpStream>,
    pub(crate) reader: Box<Reader>,
    pub(crate) len_max: usize,
}

/// The receiving half, for [`Connection::finish_read`](crate::Connection::finish_read).
pub struct FinishedRead {
    pub(crate) reader: Box<Reader>,
    /// `Some(true)` if the socket is empty, and `None` after an error.
    pub(crate) is_drained: Option<bool>,
    /// The bytes read, or 0 after an error.
    pub len: usize,
}

/// What a [`ReadJob`] has read.
#[derive(Default)]
pub struct ReadOutput {
    pub frames: Vec<Frame>,
    /// The bytes read that no frame can explain, such as TLS padding.
    pub excess_len: usize,
    /// It follows `frames`, and ends the connection. The end of the stream is one.
    pub error: Option<io::Error>,
}

impl FinishedRead {
    /// Returns whether the job stopped at its limit, so that the socket may have more.
    pub fn is_limited(&self) -> bool {
        self.is_drained == Some(false)
    }
}

impl ReadJob {
    /// Reads until the socket is empty or the job's limit is reached. It never blocks.
    pub fn run(self) -> (FinishedRead, ReadOutput) {
        let Self { socket, mut reader, len_max } = self;
        let mut frames = Vec::new();
        let result = reader.read_frames(&socket, len_max, &mut frames);
        let excess_len = reader.unframed_len.saturating_sub(UNFRAMED_LEN_MAX);
        reader.unframed_len -= excess_len;
        let len = result.as_ref().ok().copied();
        let finished = FinishedRead {
            reader,
            is_drained: len.map(|len| len < len_max),
            len: len.unwrap_or(0),
        };
        (finished, ReadOutput { frames, excess_len, error: result.err() })
    }
}

impl Reader {
    /// Returns the time since the last authenticated record, if the bytes that have arrived since
    /// then complete no other. Anyone on the path can have sent those, so they excuse only the time
    /// that the slowest link needs for them.
    pub(crate) fn get_unauthenticated_duration(&self, socket: &TcpStream) -> Option<Duration> {
        let partial_len = Some(self.partial_record.len()).filter(|len| *len > 0)?;
        let record_len = get_record_len(&self.partial_record).unwrap_or(HEADER_LEN);
        let unread_len = rustix::io::ioctl_fionread(socket).ok()? as usize;
        let arrived_len = Some(partial_len + unread_len).filter(|len| *len < record_len)?;
        Some(self.authenticated_at.elapsed().saturating_sub(BYTE_DURATION_MAX * arrived_len as u32))
    }

    /// Returns the bytes read, which are fewer than `len_max` only if the socket is empty.
    fn read_frames(
        &mut self,
        socket: &TcpStream,
        len_max: usize,
        frames: &mut Vec<Frame>,
    ) -> io::Result<usize> {
        let early_plaintext = std::mem::take(&mut self.early_plaintext);
        self.add_plaintext(&early_plaintext, frames)?;
        let mut len = 0;
        while len < len_max {
            let call_len_max = READ_CALL_BYTES_MAX.min(len_max - len);
            let call_len = self.read_records(socket, call_len_max, frames)?;
            len += call_len;
            // A short read has emptied the socket (epoll(7)), which saves the read that would block.
            if call_len < call_len_max {
                break;
            }
        }
        Ok(len)
    }

    /// Makes one system call, and returns the bytes read.
    fn read_records(
        &mut self,
        mut socket: &TcpStream,
        len_max: usize,
        frames: &mut Vec<Frame>,
    ) -> io::Result<usize> {
        CIPHERTEXT.with_borrow_mut(|buffer| {
            let start = self.partial_record.len();
            buffer.resize(buffer.len().max(start + len_max), 0);
            buffer[..start].copy_from_slice(&self.partial_record);
            let read_len = match socket.read(&mut buffer[start..][..len_max]) {
                Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
                Err(error) if error.kind() == ErrorKind::WouldBlock => 0,
                result => result?,
            };
            self.unframed_len += read_len;
            let mut input = &buffer[..start + read_len];
            while let Some(record_len) = get_record_len(input) {
                let plaintext_len = get_plaintext_len(record_len)?;
                let Some(record) = input.split_off(..record_len) else { break };
                self.add_record(record, plaintext_len, frames)?;
            }
            if input.len() < start + read_len {
                self.authenticated_at = Instant::now();
            }
            input.clone_into(&mut self.partial_record);
            Ok(read_len)
        })
    }

    /// A record that lies within one frame is decrypted into that frame, without a copy.
    fn add_record(
        &mut self,
        record: &[u8],
        plaintext_len: usize,
        frames: &mut Vec<Frame>,
    ) -> io::Result<()> {
        if let Some(output) = self.frame_reader.get_unfilled(plaintext_len) {
            let content_len = self.opener.open_record(record, output)?;
            let frame = self.frame_reader.advance_frame(content_len);
            return frame.map_or(Ok(()), |frame| self.add_frame(Ok(frame), frames));
        }
        PLAINTEXT.with_borrow_mut(|buffer| {
            let content_len = self.opener.open_record(record, &mut buffer[..plaintext_len])?;
            self.add_plaintext(&buffer[..content_len], frames)
        })
    }

    fn add_plaintext(&mut self, mut plaintext: &[u8], frames: &mut Vec<Frame>) -> io::Result<()> {
        while let Some(frame) = self.frame_reader.read_frame(&mut plaintext) {
            self.add_frame(frame, frames)?;
        }
        Ok(())
    }

    fn add_frame(&mut self, frame: Frame, frames: &mut Vec<Frame>) -> io::Result<()> {
        let error = frame.as_ref().err().cloned();
        let len = frame.as_ref().map_or(0, |frame| frame.len());
        let wire_len = len + len / FRAME_OVERHEAD_DIVISOR + FRAME_OVERHEAD_BYTES;
        self.unframed_len = self.unframed_len.saturating_sub(wire_len);
        frames.push(frame);
        error.map_or(Ok(()), |error| Err(io::Error::other(error)))
    }
}
