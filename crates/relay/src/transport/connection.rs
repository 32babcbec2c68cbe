//! An established connection on a non-blocking socket, for an edge-triggered event loop.

use std::io::{self, BufRead, ErrorKind, Read};

use mio::net::TcpStream;
use tokio_rustls::TlsStream;
use witness_commitment::{CHUNK_LEN, RawChunk};
use witness_protocol::Message;
use witness_protocol::wire::{FRAME_LEN_MAX, FRAME_PREFIX_LEN, RECORD_OVERHEAD_LEN};

use super::Session;
use super::frame::{Frame, FrameReader};
use super::limited_stream::unwrap_socket;
use super::send_queue::SendQueue;
use super::socket::{BbrRestarter, ReceiveBuffer};

/// Chunks per write while the socket takes everything.
const BATCH_CHUNKS_MAX: usize = 3;
/// What a frame may take on the wire beyond its length: its prefix and one TLS record, which the core
/// charges with it, and a share for further records.
const FRAME_OVERHEAD_BYTES: usize = FRAME_PREFIX_LEN + RECORD_OVERHEAD_LEN;
const FRAME_OVERHEAD_DIVISOR: usize = 128;
/// An unfinished frame and an unfinished TLS record are shorter than this.
const UNFRAMED_LEN_MAX: usize = 2 * FRAME_LEN_MAX;

pub(crate) struct Connection {
    socket: TcpStream,
    tls: rustls::Connection,
    frame_reader: FrameReader,
    /// Bytes read from the socket that no complete frame accounts for.
    unframed_len: usize,
    send_queue: SendQueue,
    bbr_restarter: BbrRestarter,
    receive_buffer: ReceiveBuffer,
    is_readable: bool,
    /// The peer has closed. No further readiness event comes, so reads go on until the end.
    is_read_closed: bool,
    is_writable: bool,
}

impl Connection {
    /// Takes the socket out of the async runtime that performed the handshake.
    pub(crate) fn from_session(session: Session) -> io::Result<Self> {
        let (socket, mut tls): (_, rustls::Connection) = match session.stream {
            TlsStream::Client(stream) => {
                let (socket, tls) = stream.into_inner();
                (socket, tls.into())
            }
            TlsStream::Server(stream) => {
                let (socket, tls) = stream.into_inner();
                (socket, tls.into())
            }
        };
        // `write_queued_frames` bounds what is encrypted at a time.
        tls.set_buffer_limit(None);
        let socket = unwrap_socket(socket)?;
        Ok(Self {
            bbr_restarter: BbrRestarter::new((&socket).into(), session.bbr_restart_interval),
            receive_buffer: session.receive_buffer,
            socket: TcpStream::from_std(socket.into_std()?),
            tls,
            frame_reader: FrameReader::default(),
            unframed_len: session.surplus_len,
            send_queue: SendQueue::default(),
            // The handshake may have read the first frames already.
            is_readable: true,
            is_read_closed: false,
            is_writable: true,
        })
    }

    pub(crate) fn register_socket(
        &mut self,
        poll: &mio::Poll,
        token: mio::Token,
    ) -> io::Result<()> {
        let interests = mio::Interest::READABLE | mio::Interest::WRITABLE;
        poll.registry().register(&mut self.socket, token, interests)
    }

    pub(crate) fn record_readiness(&mut self, event: &mio::event::Event) {
        self.is_read_closed |= event.is_read_closed() || event.is_error();
        self.is_readable |= event.is_readable() || self.is_read_closed;
        self.is_writable |= event.is_writable();
    }

    pub(crate) fn get_peer_address(&self) -> io::Result<std::net::SocketAddr> {
        self.socket.peer_addr()
    }

    pub(crate) fn is_readable(&self) -> bool {
        self.is_readable
    }

    /// Stops the kernel from accepting much more, until reads have emptied the socket.
    pub(crate) fn reduce_receive_buffer(&mut self) {
        self.receive_buffer.set_reduced((&self.socket).into(), true);
    }

    /// Reads the socket once, through `scratch`, and passes on each frame that is now complete.
    /// An error, which includes the end of the stream and a bad length prefix, ends the connection.
    pub(crate) fn read_frames(
        &mut self,
        scratch: &mut [u8],
        mut handle_frame: impl FnMut(Frame),
    ) -> io::Result<()> {
        self.deliver_plaintext(&mut handle_frame)?;
        let read_len = match self.socket.read(scratch) {
            Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
            Err(error) if error.kind() == ErrorKind::WouldBlock => 0,
            result => result?,
        };
        self.unframed_len += read_len;
        // A short read has emptied the socket (epoll(7)), which saves the read that would block.
        self.is_readable = read_len == scratch.len() || self.is_read_closed;
        if !self.is_readable {
            self.receive_buffer.set_reduced((&self.socket).into(), false);
        }
        // rustls takes 4 KiB at a time, so letting it read the socket would cost 16 calls a chunk.
        let mut ciphertext = &scratch[..read_len];
        while !ciphertext.is_empty() {
            if self.tls.read_tls(&mut ciphertext)? == 0 {
                return Err(ErrorKind::UnexpectedEof.into());
            }
            let state = self.tls.process_new_packets().map_err(io::Error::other)?;
            if state.plaintext_bytes_to_read() > 0 {
                self.deliver_plaintext(&mut handle_frame)?;
            }
        }
        Ok(())
    }

    /// Returns the bytes that were read outside complete frames, for a connection that ends.
    pub(crate) fn get_unframed_len(&self) -> usize {
        self.unframed_len
    }

    /// Returns, once, the bytes read that no unfinished frame can explain, such as TLS padding.
    pub(crate) fn take_surplus_len(&mut self) -> usize {
        let surplus_len = self.unframed_len.saturating_sub(UNFRAMED_LEN_MAX);
        self.unframed_len -= surplus_len;
        surplus_len
    }

    fn deliver_plaintext(&mut self, handle_frame: &mut impl FnMut(Frame)) -> io::Result<()> {
        let mut reader = self.tls.reader();
        loop {
            let mut plaintext = match reader.fill_buf() {
                Ok([]) => return Err(ErrorKind::UnexpectedEof.into()),
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(()),
                result => result?,
            };
            let plaintext_len = plaintext.len();
            while let Some(frame) = self.frame_reader.read_frame(&mut plaintext) {
                let error = frame.as_ref().err().cloned();
                let len = frame.as_ref().map_or(0, |frame| frame.len());
                let wire_len = len + len / FRAME_OVERHEAD_DIVISOR + FRAME_OVERHEAD_BYTES;
                self.unframed_len = self.unframed_len.saturating_sub(wire_len);
                handle_frame(frame);
                error.map_or(Ok(()), |error| Err(io::Error::other(error)))?;
            }
            reader.consume(plaintext_len);
        }
    }

    /// Queues `message`, and writes at once if a full batch is queued.
    pub(crate) fn queue_message(&mut self, message: &Message<RawChunk>) -> io::Result<()> {
        self.bbr_restarter.restart_if_due((&self.socket).into());
        self.send_queue.push_message(message);
        if self.get_queued_len() >= BATCH_CHUNKS_MAX * CHUNK_LEN {
            self.write_queued_frames()?;
        }
        Ok(())
    }

    /// Returns the bytes that are not yet encrypted. Up to one more batch awaits the socket.
    pub(crate) fn get_queued_len(&self) -> usize {
        self.send_queue.get_len()
    }

    /// Returns whether the socket refused the last write and has not had room since.
    pub(crate) fn is_congested(&self) -> bool {
        !self.is_writable
    }

    /// Writes until nothing is queued or the socket is full.
    pub(crate) fn write_queued_frames(&mut self) -> io::Result<()> {
        // Control frames cannot overtake encrypted ones, so after congestion batches are one chunk.
        let bulk_count_max = if self.tls.wants_write() { 1 } else { BATCH_CHUNKS_MAX };
        while self.is_writable {
            if !self.tls.wants_write() {
                if self.get_queued_len() == 0 {
                    break;
                }
                self.send_queue.write_frames(&mut self.tls.writer(), bulk_count_max)?;
            }
            match self.tls.write_tls(&mut self.socket) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => self.is_writable = false,
                result => _ = result?,
            }
        }
        Ok(())
    }
}
