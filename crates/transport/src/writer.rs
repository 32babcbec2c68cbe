//! The sending half of a connection: from queued frames to the socket, on any thread.

use std::cell::RefCell;
use std::io::{self, ErrorKind, Write};
use std::sync::Arc;

use bytes::{Buf, Bytes};
use mio::net::TcpStream;

use crate::record::RecordSealer;
use crate::send_queue::SendQueue;

/// Chunks per system call while the socket takes everything.
pub(crate) const BATCH_CHUNKS_MAX: usize = 4;

thread_local! {
    /// All connections share this buffer, which therefore stays in the processor's cache.
    static CIPHERTEXT: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
}

pub(crate) struct Writer {
    pub(crate) sealer: RecordSealer,
    /// What the socket did not take of the last batch.
    pub(crate) unsent_ciphertext: Bytes,
}

/// One write of a connection. It owns the sending half and the queued frames until it has run.
pub struct WriteJob {
    pub(crate) socket: Arc<TcpStream>,
    pub(crate) writer: Box<Writer>,
    pub(crate) queue: SendQueue,
}

/// The sending half, for [`Connection::finish_write`](crate::Connection::finish_write).
pub struct FinishedWrite {
    pub(crate) writer: Box<Writer>,
    /// The frames that were not encrypted, because the socket is full.
    pub(crate) queue: SendQueue,
    pub(crate) result: io::Result<()>,
}

impl WriteJob {
    /// Returns the bytes to encrypt.
    pub fn get_len(&self) -> usize {
        self.queue.get_len()
    }

    /// Writes until nothing is queued or the socket is full. It never blocks.
    pub fn run(self) -> FinishedWrite {
        let Self { socket, mut writer, mut queue } = self;
        let result = writer.write_frames(&socket, &mut queue);
        FinishedWrite { writer, queue, result }
    }
}

impl Writer {
    fn write_frames(&mut self, socket: &TcpStream, queue: &mut SendQueue) -> io::Result<()> {
        // Control frames cannot overtake encrypted ones, so after congestion batches are one chunk.
        let mut bulk_count_max = BATCH_CHUNKS_MAX;
        if !self.unsent_ciphertext.is_empty() {
            let mut unsent = std::mem::take(&mut self.unsent_ciphertext);
            unsent.advance(write_socket(socket, &unsent)?);
            if !unsent.is_empty() {
                self.unsent_ciphertext = unsent;
            }
            bulk_count_max = 1;
        }
        CIPHERTEXT.with_borrow_mut(|ciphertext| {
            while self.unsent_ciphertext.is_empty() && queue.get_len() > 0 {
                ciphertext.clear();
                queue.drain_frames(bulk_count_max, |content| {
                    self.sealer.seal_records(content, ciphertext);
                });
                let written_len = write_socket(socket, ciphertext)?;
                self.unsent_ciphertext = Bytes::copy_from_slice(&ciphertext[written_len..]);
            }
            Ok(())
        })
    }
}

/// Returns the bytes written: all of `bytes`, unless the socket is full.
fn write_socket(mut socket: &TcpStream, bytes: &[u8]) -> io::Result<usize> {
    let mut written_len = 0;
    while written_len < bytes.len() {
        match socket.write(&bytes[written_len..]) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => break,
            result => written_len += result?,
        }
    }
    Ok(written_len)
}
