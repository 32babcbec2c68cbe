//! An established connection on a non-blocking socket, for an edge-triggered event loop.

use std::cell::RefCell;
use std::io::{self, ErrorKind, Read, Write};

use bytes::{Buf, Bytes};
use mio::net::TcpStream;
use witness_commitment::{CHUNK_LEN, RawChunk};
use witness_primitives::SocketSample;
use witness_wire::{FRAME_LEN_MAX, FRAME_PREFIX_LEN, Message, RECORD_OVERHEAD_LEN};

use crate::Session;
use crate::frame::{Frame, FrameReader};
use crate::monitor::SocketMonitor;
use crate::record::{RECORD_LEN_MAX, RecordLayer, get_plaintext_len, get_record_len};
use crate::send_queue::SendQueue;
use crate::socket::ReceiveBuffer;
use crate::takeover::take_over_stream;

/// Chunks per write while the socket takes everything.
const BATCH_CHUNKS_MAX: usize = 2;
/// What a frame may take on the wire beyond its length: its prefix and one TLS record, which the core
/// charges with it, and a share for further records.
const FRAME_OVERHEAD_BYTES: usize = FRAME_PREFIX_LEN + RECORD_OVERHEAD_LEN;
const FRAME_OVERHEAD_DIVISOR: usize = 128;
/// An unfinished frame and an unfinished TLS record are shorter than this.
const UNFRAMED_LEN_MAX: usize = 2 * FRAME_LEN_MAX;

thread_local! {
    /// All connections share these buffers, which therefore stay in the processor's cache.
    static RECEIVED_CIPHERTEXT: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
    static RECEIVED_PLAINTEXT: RefCell<Vec<u8>> = RefCell::new(vec![0; RECORD_LEN_MAX]);
    static SENT_CIPHERTEXT: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
}

pub struct Connection {
    socket: TcpStream,
    records: RecordLayer,
    /// What the handshake has decrypted already.
    early_plaintext: Vec<u8>,
    /// The start of the next record.
    partial_record: Vec<u8>,
    /// What the socket did not take of the last batch.
    unsent_ciphertext: Bytes,
    frame_reader: FrameReader,
    /// Bytes read from the socket that no complete frame accounts for.
    unframed_len: usize,
    send_queue: SendQueue,
    monitor: SocketMonitor,
    receive_buffer: ReceiveBuffer,
    is_readable: bool,
    /// The peer has closed. No further readiness event comes, so reads go on until the end.
    is_read_closed: bool,
    is_writable: bool,
}

impl Connection {
    /// Takes the socket out of the async runtime that performed the handshake.
    pub fn from_session(session: Session) -> io::Result<Self> {
        let takeover = take_over_stream(session.stream)?;
        let socket = takeover.socket;
        Ok(Self {
            monitor: session.monitor,
            receive_buffer: session.receive_buffer,
            socket: TcpStream::from_std(socket.into_std()?),
            records: takeover.records,
            early_plaintext: takeover.plaintext,
            partial_record: takeover.partial_record,
            unsent_ciphertext: Bytes::new(),
            frame_reader: FrameReader::default(),
            unframed_len: session.excess_len,
            send_queue: SendQueue::default(),
            // The handshake may have read the first frames already.
            is_readable: true,
            is_read_closed: false,
            is_writable: true,
        })
    }

    pub fn register_socket(&mut self, poll: &mio::Poll, token: mio::Token) -> io::Result<()> {
        let interests = mio::Interest::READABLE | mio::Interest::WRITABLE;
        poll.registry().register(&mut self.socket, token, interests)
    }

    pub fn record_readiness(&mut self, event: &mio::event::Event) {
        self.is_read_closed |= event.is_read_closed() || event.is_error();
        self.is_readable |= event.is_readable() || self.is_read_closed;
        self.is_writable |= event.is_writable();
    }

    pub fn get_peer_address(&self) -> io::Result<std::net::SocketAddr> {
        self.socket.peer_addr()
    }

    pub fn is_readable(&self) -> bool {
        self.is_readable
    }

    /// Stops the kernel from accepting much more, until reads have emptied the socket.
    pub fn reduce_receive_buffer(&mut self) {
        self.receive_buffer.set_reduced((&self.socket).into(), true);
    }

    /// Follows a path that has become much longer than at the handshake, or is short again.
    pub fn select_congestion_control(&mut self, is_lengthened: bool) {
        self.monitor.bbr_restarter.handle_path_change((&self.socket).into(), is_lengthened);
    }

    /// Call it before each message, because it also restarts BBR. Unless `is_forced`, it returns a
    /// sample only every 100 ms.
    pub fn sample_socket(&mut self, is_forced: bool) -> Option<SocketSample> {
        self.monitor.take_sample((&self.socket).into(), is_forced)
    }

    /// Makes the close a reset, which unlike a FIN does not wait behind retransmissions.
    pub fn reset_on_close(&self) -> io::Result<()> {
        socket2::SockRef::from(&self.socket).set_linger(Some(std::time::Duration::ZERO))
    }

    /// Reads up to `read_len_max` bytes in one call, and passes on each frame that is now complete.
    /// Returns the bytes read. An error, such as the end of the stream, ends the connection.
    pub fn read_frames(
        &mut self,
        read_len_max: usize,
        mut handle_frame: impl FnMut(Frame),
    ) -> io::Result<usize> {
        let early_plaintext = std::mem::take(&mut self.early_plaintext);
        self.deliver_plaintext(&early_plaintext, &mut handle_frame)?;
        RECEIVED_CIPHERTEXT.with_borrow_mut(|buffer| {
            let start = self.partial_record.len();
            buffer.resize(buffer.len().max(start + read_len_max), 0);
            buffer[..start].copy_from_slice(&self.partial_record);
            let read_len = self.read_socket(&mut buffer[start..][..read_len_max])?;
            let mut input = &buffer[..start + read_len];
            while let Some(record_len) = get_record_len(input) {
                let plaintext_len = get_plaintext_len(record_len)?;
                let Some(record) = input.split_off(..record_len) else { break };
                self.deliver_record(record, plaintext_len, &mut handle_frame)?;
            }
            input.clone_into(&mut self.partial_record);
            Ok(read_len)
        })
    }

    fn read_socket(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let read_len = match self.socket.read(buffer) {
            Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
            Err(error) if error.kind() == ErrorKind::WouldBlock => 0,
            result => result?,
        };
        self.unframed_len += read_len;
        // A short read has emptied the socket (epoll(7)), which saves the read that would block.
        self.is_readable = read_len == buffer.len() || self.is_read_closed;
        if !self.is_readable {
            self.receive_buffer.set_reduced((&self.socket).into(), false);
        }
        Ok(read_len)
    }

    /// Returns the bytes that were read outside complete frames, for a connection that ends.
    pub fn get_unframed_len(&self) -> usize {
        self.unframed_len
    }

    /// Returns, once, the bytes read that no unfinished frame can explain, such as TLS padding.
    pub fn take_excess_len(&mut self) -> usize {
        let excess_len = self.unframed_len.saturating_sub(UNFRAMED_LEN_MAX);
        self.unframed_len -= excess_len;
        excess_len
    }

    /// A record that lies within one frame is decrypted into that frame, without a copy.
    fn deliver_record(
        &mut self,
        record: &[u8],
        plaintext_len: usize,
        handle_frame: &mut impl FnMut(Frame),
    ) -> io::Result<()> {
        if let Some(output) = self.frame_reader.get_unfilled(plaintext_len) {
            let content_len = self.records.open_record(record, output)?;
            let frame = self.frame_reader.advance_frame(content_len);
            return frame.map_or(Ok(()), |frame| self.deliver_frame(Ok(frame), handle_frame));
        }
        RECEIVED_PLAINTEXT.with_borrow_mut(|buffer| {
            let content_len = self.records.open_record(record, &mut buffer[..plaintext_len])?;
            self.deliver_plaintext(&buffer[..content_len], handle_frame)
        })
    }

    fn deliver_plaintext(
        &mut self,
        mut plaintext: &[u8],
        handle_frame: &mut impl FnMut(Frame),
    ) -> io::Result<()> {
        while let Some(frame) = self.frame_reader.read_frame(&mut plaintext) {
            self.deliver_frame(frame, handle_frame)?;
        }
        Ok(())
    }

    fn deliver_frame(
        &mut self,
        frame: Frame,
        handle_frame: &mut impl FnMut(Frame),
    ) -> io::Result<()> {
        let error = frame.as_ref().err().cloned();
        let len = frame.as_ref().map_or(0, |frame| frame.len());
        let wire_len = len + len / FRAME_OVERHEAD_DIVISOR + FRAME_OVERHEAD_BYTES;
        self.unframed_len = self.unframed_len.saturating_sub(wire_len);
        handle_frame(frame);
        error.map_or(Ok(()), |error| Err(io::Error::other(error)))
    }

    /// Queues `message`, and writes at once if a full batch is queued.
    pub fn queue_message(&mut self, message: &Message<RawChunk>) -> io::Result<()> {
        self.send_queue.push_message(message);
        if self.get_queued_len() >= BATCH_CHUNKS_MAX * CHUNK_LEN {
            self.write_queued_frames()?;
        }
        Ok(())
    }

    /// Returns the bytes that are not yet encrypted. Up to one more batch awaits the socket.
    pub fn get_queued_len(&self) -> usize {
        self.send_queue.get_len()
    }

    /// Returns whether the socket refused the last write and has not had room since.
    pub fn is_congested(&self) -> bool {
        !self.is_writable
    }

    /// Writes until nothing is queued or the socket is full.
    pub fn write_queued_frames(&mut self) -> io::Result<()> {
        // Control frames cannot overtake encrypted ones, so after congestion batches are one chunk.
        let mut bulk_count_max = BATCH_CHUNKS_MAX;
        if !self.unsent_ciphertext.is_empty() {
            let mut unsent = std::mem::take(&mut self.unsent_ciphertext);
            unsent.advance(self.write_socket(&unsent)?);
            if !unsent.is_empty() {
                self.unsent_ciphertext = unsent;
            }
            bulk_count_max = 1;
        }
        while self.is_writable && self.get_queued_len() > 0 {
            SENT_CIPHERTEXT.with_borrow_mut(|ciphertext| {
                ciphertext.clear();
                self.send_queue.drain_frames(bulk_count_max, |content| {
                    self.records.seal_records(content, ciphertext);
                });
                let written_len = self.write_socket(ciphertext)?;
                self.unsent_ciphertext = Bytes::copy_from_slice(&ciphertext[written_len..]);
                io::Result::Ok(())
            })?;
        }
        Ok(())
    }

    /// Returns the bytes written: all of `bytes`, unless the socket is full.
    fn write_socket(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let mut written_len = 0;
        while self.is_writable && written_len < bytes.len() {
            match self.socket.write(&bytes[written_len..]) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => self.is_writable = false,
                result => written_len += result?,
            }
        }
        Ok(written_len)
    }
}
