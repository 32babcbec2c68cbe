//! The headers of a long chain view that have yet to apply.
//!
//! They must not replace those of a later call, which must not wait for them either. So that call applies
//! the pending headers at its own heights first.

use std::collections::{BTreeMap, HashSet};

use parking_lot::Mutex;
use witness_protocol::PostedHeader;

#[derive(Default)]
pub(super) struct PendingHeaders {
    state: Mutex<State>,
    /// Shared by the views that have applied in part. A higher epoch takes it exclusively.
    pub(super) epoch_lock: tokio::sync::RwLock<()>,
}

#[derive(Default)]
struct State {
    next_sequence: u64,
    /// By height and sequence number.
    headers: BTreeMap<(u64, u64), PostedHeader>,
}

impl PendingHeaders {
    /// `epoch_lock` is fair, so a queued writer excludes further readers.
    pub(super) fn is_rollback_waiting(&self) -> bool {
        self.epoch_lock.try_read().is_err()
    }

    /// Returns the index of the last of `headers` whose block is pending, or precedes it in `headers`.
    pub(super) fn find_last_repeat(&self, headers: &[PostedHeader]) -> Option<usize> {
        let state = self.state.lock();
        let mut blocks =
            HashSet::<_>::from_iter(state.headers.values().map(|it| (it.height, it.block_hash)));
        let repeats =
            headers.iter().enumerate().filter(|(_, it)| !blocks.insert((it.height, it.block_hash)));
        repeats.map(|(index, _)| index).max()
    }

    /// Returns the first of `header_count` unused sequence numbers. No two calls return the same.
    pub(super) fn allocate_sequences(&self, header_count: usize) -> u64 {
        let state = &mut *self.state.lock();
        let first_sequence = state.next_sequence;
        state.next_sequence += header_count.max(1) as u64;
        first_sequence
    }

    pub(super) fn insert_headers(&self, first_sequence: u64, headers: &[PostedHeader]) {
        let state = &mut *self.state.lock();
        let rows = headers.iter().zip(first_sequence..);
        state.headers.extend(rows.map(|(it, sequence)| ((it.height, sequence), *it)));
    }

    /// Removes the headers at `height` up to `last_sequence`, and returns them in their order.
    pub(super) fn take_headers(&self, height: u64, last_sequence: u64) -> Vec<PostedHeader> {
        let state = &mut *self.state.lock();
        let rows = state.headers.extract_if((height, 0)..=(height, last_sequence), |_, _| true);
        rows.map(|(_, header)| header).collect()
    }
}
