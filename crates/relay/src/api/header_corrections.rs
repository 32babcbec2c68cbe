//! The headers that were corrected in memory, and not yet on disk.
//!
//! The core compares a post with its memory. After a post that has failed or was cancelled, it would
//! take the repeat for no correction, and a crash would restore the replaced header.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use witness_protocol::{BlockId, PostedHeader};

use crate::engine_handle::RelayNode;

#[derive(Default)]
pub(super) struct HeaderCorrections(Mutex<State>);

#[derive(Default)]
struct State {
    last_sequence: u64,
    /// The sequence number of each block's latest correction.
    sequences: BTreeMap<BlockId, u64>,
}

impl HeaderCorrections {
    /// Call it before `node` gets `header`. Returns true if the post must wait for the disk.
    pub(super) fn record_header(&self, node: &RelayNode, header: &PostedHeader) -> bool {
        let block = BlockId { height: header.height, block_hash: header.block_hash };
        let state = &mut *self.0.lock();
        if node.is_header_correction(header) || state.sequences.contains_key(&block) {
            state.last_sequence += 1;
            state.sequences.insert(block, state.last_sequence);
            return true;
        }
        false
    }

    pub(super) fn get_last_sequence(&self) -> u64 {
        self.0.lock().last_sequence
    }

    /// The corrections up to `last_sequence` are on disk.
    pub(super) fn mark_durable(&self, last_sequence: u64) {
        self.0.lock().sequences.retain(|_, sequence| *sequence > last_sequence);
    }
}
