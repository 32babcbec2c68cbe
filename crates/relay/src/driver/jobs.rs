//! The work on a connection's bytes, which needs neither the core nor the driver's state.

use std::io;

use witness_commitment::PublicKey;
use witness_protocol::wire::{FRAME_PREFIX_LEN, decode_message, get_frame_len};
use witness_protocol::{Blake3Chunks, ConnectionId, Event, Message};
use witness_transport::{FinishedRead, FinishedWrite, ReadJob, ReadOutput, WriteJob};

pub(super) enum Job {
    /// Decrypts and decodes. With `should_hash`, it leaves only the Merkle paths to the core.
    Read {
        id: ConnectionId,
        identity: PublicKey,
        job: ReadJob,
        read_index: u64,
        should_hash: bool,
    },
    Write {
        id: ConnectionId,
        job: WriteJob,
    },
}

pub(super) enum Completion {
    /// It precedes the job's `Received`, so that the next read can overlap with the hashing.
    Read {
        id: ConnectionId,
        finished: FinishedRead,
    },
    Received {
        id: ConnectionId,
        identity: PublicKey,
        read_index: u64,
        batch: Batch,
    },
    Write {
        id: ConnectionId,
        finished: FinishedWrite,
    },
}

/// What one read has for the core.
#[derive(Default)]
pub(super) struct Batch {
    pub(super) events: Vec<Event<Blake3Chunks>>,
    /// What is charged if the connection ends before the core has seen the batch.
    pub(super) read_len: usize,
    /// The bytes that no event accounts for, which the core could not charge otherwise.
    pub(super) discarded_len: usize,
    /// It follows `events`, and ends the connection.
    pub(super) error: Option<io::Error>,
}

impl Completion {
    pub(super) fn get_connection(&self) -> ConnectionId {
        let (Self::Read { id, .. } | Self::Received { id, .. } | Self::Write { id, .. }) = self;
        *id
    }

    /// Returns whether its job reports nothing further.
    pub(super) fn is_final(&self) -> bool {
        !matches!(self, Self::Read { .. })
    }

    /// Returns whether the driver can act on it before the job's next completion.
    pub(super) fn is_urgent(&self) -> bool {
        !matches!(self, Self::Read { finished, .. } if !finished.is_limited())
    }
}

impl Job {
    pub(super) fn run(self, mut report: impl FnMut(Completion)) {
        match self {
            Self::Read { id, identity, job, read_index, should_hash } => {
                let (finished, output) = job.run();
                let read_len = finished.len;
                report(Completion::Read { id, finished });
                let mut batch = decode_frames(id, output, should_hash);
                // A read that ends with an error reports no length, but may have frames.
                batch.read_len = batch.read_len.max(read_len);
                report(Completion::Received { id, identity, read_index, batch });
            }
            Self::Write { id, job } => report(Completion::Write { id, finished: job.run() }),
        }
    }
}

fn decode_frames(connection: ConnectionId, output: ReadOutput, should_hash: bool) -> Batch {
    let (mut read_len, mut discarded_len) = (output.excess_len, output.excess_len);
    let events = output.frames.into_iter().map(|frame| {
        let len = FRAME_PREFIX_LEN + frame.as_ref().map_or(0, |frame| frame.len());
        read_len += len;
        match frame.and_then(decode_message) {
            Ok(mut message) => {
                discarded_len += len.saturating_sub(get_frame_len::<Blake3Chunks>(&message));
                if should_hash && let Message::Chunk { chunk, .. } = &mut message {
                    chunk.hash_bytes();
                }
                Event::Message { connection, message }
            }
            Err(error) => Event::MalformedFrame { connection, len, reason: error.to_string() },
        }
    });
    Batch { events: events.collect(), read_len, discarded_len, error: output.error }
}
