//! Counts the useless bytes that one relay process reads from each peer, from its frames alone.
//!
//! Every frame counts, except requested padding, and a valid chunk that the process has not read
//! before or has requested since. As in promise P5, such a chunk pays for half its length of other
//! frames, and a sent one for its request.

use std::collections::{BTreeMap, HashMap};

use witness_commitment::CommitmentId;
use witness_protocol::wire::{RECORD_OVERHEAD_LEN, get_frame_len};
use witness_protocol::{ChunkScheme, Message};

use crate::symbolic::{Chunk, SymbolicChunks};

/// A count is reported whenever it passes a multiple of this.
const SAMPLE_BYTES: u64 = 128 << 10;
const USEFUL_CHUNK_DIVISOR: u64 = 2;
/// The offers and requests, already read, that one sent chunk makes useful.
const ANSWERED_REQUEST_BYTES: u64 = 384;

#[derive(Default)]
struct PeerCount {
    useless_bytes: u64,
    prepaid_bytes: u64,
    requested_padding_bytes: u64,
    unanswered_bytes: u64,
}

#[derive(Default)]
pub(super) struct FloodMeter {
    counts: HashMap<usize, PeerCount>,
    /// By chunk index, whether a further copy is a duplicate.
    read_chunks: BTreeMap<CommitmentId, Vec<bool>>,
}

impl FloodMeter {
    /// Returns the peer's total if it is due as a sample. `is_valid` judges a chunk.
    pub(super) fn count_read_frame(
        &mut self,
        peer: usize,
        message: &Message<Chunk>,
        is_valid: impl FnOnce(&CommitmentId, &Chunk) -> bool,
    ) -> Option<u64> {
        let count = self.counts.entry(peer).or_default();
        if let Message::Padding { len } = *message
            && let Some(rest) = count.requested_padding_bytes.checked_sub(len.into())
        {
            count.requested_padding_bytes = rest;
            return None;
        }
        let len = (get_frame_len::<SymbolicChunks>(message) + RECORD_OVERHEAD_LEN) as u64;
        if let Message::Chunk { progress, chunk, .. } = message
            && is_valid(&progress.id, chunk)
        {
            let flags = self.read_chunks.entry(progress.id).or_default();
            let index = SymbolicChunks::get_index(chunk) as usize;
            flags.resize(flags.len().max(index + 1), false);
            if !std::mem::replace(&mut flags[index], true) {
                count.prepaid_bytes += len / USEFUL_CHUNK_DIVISOR;
                return None;
            }
        }
        if let Message::Offer(_) | Message::Request(_) | Message::Forecast(_) = message {
            count.unanswered_bytes += len;
        }
        let (paid_len, previous_bytes) = (len.min(count.prepaid_bytes), count.useless_bytes);
        count.prepaid_bytes -= paid_len;
        count.useless_bytes += len - paid_len;
        (count.useless_bytes / SAMPLE_BYTES > previous_bytes / SAMPLE_BYTES)
            .then_some(count.useless_bytes)
    }

    pub(super) fn count_sent_frame(&mut self, peer: usize, message: &Message<Chunk>) {
        match message {
            Message::Chunk { .. } => {
                let count = self.counts.entry(peer).or_default();
                let answered_bytes = count.unanswered_bytes.min(ANSWERED_REQUEST_BYTES);
                count.unanswered_bytes -= answered_bytes;
                count.prepaid_bytes += answered_bytes;
            }
            Message::PaddingRequest(len) => {
                self.counts.entry(peer).or_default().requested_padding_bytes += u64::from(*len);
            }
            // The process has evicted the chunks that it requests again.
            Message::Request(request) => {
                let Some(flags) = self.read_chunks.get_mut(&request.progress.id) else { return };
                for index in &request.indexes {
                    if let Some(flag) = flags.get_mut(*index as usize) {
                        *flag = false;
                    }
                }
            }
            _ => {}
        }
    }
}
