//! An established connection on a non-blocking socket, for an edge-triggered event loop.
//!
//! It lends each of its halves to one job at a time, so frames keep their order on whichever thread
//! the jobs run.

use std::io;
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use mio::net::TcpStream;
use witness_commitment::{CHUNK_LEN, RawChunk};
use witness_primitives::SocketSample;
use witness_wire::Message;

use crate::Session;
use crate::frame::FrameReader;
use crate::monitor::SocketMonitor;
use crate::reader::{FinishedRead, ReadJob, Reader};
use crate::send_queue::SendQueue;
use crate::takeover::take_over_stream;
use crate::writer::{BATCH_CHUNKS_MAX, FinishedWrite, WriteJob, Writer};

/// The most that may wait for a running write job: half a millisecond of its work.
const WAITING_BYTES_MAX: usize = 1 << 20;

pub struct Connection {
    socket: Arc<TcpStream>,
    /// `None` while a job has it, and after an error. So is `writer`.
    reader: Option<Box<Reader>>,
    writer: Option<Box<Writer>>,
    /// The value of [`Reader::unframed_len`] after the last read.
    unframed_len: usize,
    send_queue: SendQueue,
    /// The bytes of the running write job.
    writing_len: usize,
    /// The bytes that the socket has taken since it last refused any, up to `WAITING_BYTES_MAX`.
    accepted_len: usize,
    monitor: SocketMonitor,
    /// A job clears its flag when it starts, so that an event during the job is not lost.
    is_readable: bool,
    is_writable: bool,
    /// The peer has closed. No further readiness event comes, so reads go on until the end.
    is_read_closed: bool,
    has_write_failed: bool,
}

impl Connection {
    /// Takes the socket out of the async runtime that performed the handshake.
    pub fn from_session(session: Session) -> io::Result<Self> {
        let takeover = take_over_stream(session.stream)?;
        let reader = Reader {
            opener: takeover.opener,
            early_plaintext: takeover.plaintext,
            partial_record: takeover.partial_record,
            authenticated_at: Instant::now(),
            frame_reader: FrameReader::default(),
            unframed_len: session.excess_len,
        };
        let writer = Writer { sealer: takeover.sealer, unsent_ciphertext: Bytes::new() };
        Ok(Self {
            socket: Arc::new(TcpStream::from_std(takeover.socket.into_std()?)),
            reader: Some(Box::new(reader)),
            writer: Some(Box::new(writer)),
            unframed_len: session.excess_len,
            send_queue: SendQueue::default(),
            writing_len: 0,
            accepted_len: 0,
            monitor: session.monitor,
            // The handshake may have read the first frames already.
            is_readable: true,
            is_writable: true,
            is_read_closed: false,
            has_write_failed: false,
        })
    }

    /// # Panics
    ///
    /// If a job is running.
    pub fn register_socket(&mut self, poll: &mio::Poll, token: mio::Token) -> io::Result<()> {
        let socket = Arc::get_mut(&mut self.socket).expect("no job has started");
        poll.registry().register(socket, token, mio::Interest::READABLE | mio::Interest::WRITABLE)
    }

    pub fn record_readiness(&mut self, event: &mio::event::Event) {
        self.is_read_closed |= event.is_read_closed() || event.is_error();
        self.is_readable |= event.is_readable() || self.is_read_closed;
        self.is_writable |= event.is_writable();
    }

    pub fn get_peer_address(&self) -> io::Result<std::net::SocketAddr> {
        self.socket.peer_addr()
    }

    /// Stops the kernel from accepting much more, until reads have emptied the socket.
    pub fn reduce_receive_buffer(&mut self) {
        self.monitor.buffers.set_reduced(&(&self.socket).into(), true);
    }

    /// Follows a path that has become much longer than at the handshake, or is short again.
    pub fn select_congestion_control(&mut self, is_lengthened: bool) {
        self.monitor.handle_path_change(is_lengthened);
    }

    /// Call it before each message, because it also applies the socket policy. Unless `is_forced`, it returns a
    /// sample only every 100 ms.
    pub fn sample_socket(&mut self, is_forced: bool) -> Option<SocketSample> {
        let mut sample = self.monitor.take_sample((&self.socket).into(), is_forced)?;
        let unsent_len =
            self.writer.as_ref().map_or(self.writing_len, |it| it.unsent_ciphertext.len());
        sample.backlog_bytes += (self.send_queue.get_len() + unsent_len) as u64;
        if let Some(reader) = &self.reader
            && let Some(duration) = reader.get_unauthenticated_duration(&self.socket)
        {
            sample.receive_idle_us = sample.receive_idle_us.max(duration.as_micros() as u64);
        }
        Some(sample)
    }

    /// Makes the close a reset, which unlike a FIN does not wait behind retransmissions.
    pub fn reset_on_close(&self) -> io::Result<()> {
        socket2::SockRef::from(&self.socket).set_linger(Some(std::time::Duration::ZERO))
    }

    /// Returns whether [`Self::start_read`] would return a job.
    pub fn is_readable(&self) -> bool {
        self.is_readable && self.reader.is_some() && !self.has_write_failed
    }

    /// Returns the bytes that wait in the socket. The next read reports any error.
    pub fn count_unread_bytes(&self) -> usize {
        rustix::io::ioctl_fionread(&self.socket).unwrap_or(0) as usize
    }

    /// Returns a job that reads up to `len_max` bytes.
    pub fn start_read(&mut self, len_max: usize) -> Option<ReadJob> {
        let is_readable = self.is_readable();
        let reader = self.reader.take_if(|_| is_readable)?;
        self.is_readable = self.is_read_closed;
        Some(ReadJob { socket: self.socket.clone(), reader, len_max })
    }

    pub fn finish_read(&mut self, FinishedRead { reader, is_drained, .. }: FinishedRead) {
        self.unframed_len = reader.unframed_len;
        let Some(is_drained) = is_drained else { return };
        self.reader = Some(reader);
        self.is_readable |= !is_drained;
        if is_drained {
            self.monitor.buffers.set_reduced(&(&self.socket).into(), false);
        }
    }

    /// Returns the bytes that were read outside complete frames, for a connection that ends.
    pub fn get_unframed_len(&self) -> usize {
        self.unframed_len
    }

    pub fn queue_message(&mut self, message: &Message<RawChunk>) {
        self.send_queue.push_message(message);
    }

    /// Returns the queued bytes that are neither chunks nor padding.
    pub fn get_control_len(&self) -> usize {
        self.send_queue.get_control_len()
    }

    /// Returns whether further frames would not share the next system call.
    pub fn has_full_batch(&self) -> bool {
        self.send_queue.get_len() >= BATCH_CHUNKS_MAX * CHUNK_LEN
    }

    /// Returns whether the socket refused the last write and has not had room since.
    pub fn is_congested(&self) -> bool {
        !self.is_writable && self.writer.is_some()
    }

    pub fn is_writing(&self) -> bool {
        self.writer.is_none() && !self.has_write_failed
    }

    /// Returns whether the caller should queue no more chunks. One may wait for a full socket. Behind
    /// a running job, as many may wait as the socket has lately taken, so a slow peer holds few.
    pub fn is_send_blocked(&self) -> bool {
        (!self.is_writable || self.writer.is_none())
            && self.send_queue.get_len() >= self.accepted_len.max(CHUNK_LEN)
    }

    /// Returns a job that writes all queued frames, if there are any and the socket may have room.
    pub fn start_write(&mut self) -> Option<WriteJob> {
        let has_frames = self.send_queue.get_len() > 0;
        let writer = self.writer.take_if(|writer| {
            self.is_writable && (has_frames || !writer.unsent_ciphertext.is_empty())
        })?;
        (self.is_writable, self.writing_len) = (false, self.send_queue.get_len());
        let queue = std::mem::take(&mut self.send_queue);
        Some(WriteJob { socket: self.socket.clone(), writer, queue })
    }

    /// An error ends the connection: no further job starts.
    pub fn finish_write(&mut self, finished: FinishedWrite) -> io::Result<()> {
        let FinishedWrite { writer, queue, result } = finished;
        result.inspect_err(|_| self.has_write_failed = true)?;
        let written_len = std::mem::take(&mut self.writing_len);
        if writer.unsent_ciphertext.is_empty() {
            self.is_writable = true;
            self.accepted_len = WAITING_BYTES_MAX.min(self.accepted_len + written_len);
        } else {
            self.accepted_len = 0;
        }
        let later_frames = std::mem::replace(&mut self.send_queue, queue);
        self.send_queue.append_frames(later_frames);
        self.writer = Some(writer);
        Ok(())
    }
}
