//! The headers of a long chain view that have yet to apply.
//!
//! They must not replace those of a later call, which must not wait for them either. So that call applies
//! the pending headers at its own heights first.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use witness_protocol::PostedHeader;

#[derive(Default)]
pub(super) struct PendingHeaders(Mutex<State>);

#[derive(Default)]
struct State {
    next_sequence: u64,
    /// By height and sequence number, each with its epoch.
    headers: BTreeMap<(u64, u64), (u64, PostedHeader)>,
}

impl PendingHeaders {
    /// Returns the sequence number of the first of `headers`. The others have the following ones.
    pub(super) fn insert_headers(&self, epoch: u64, headers: &[PostedHeader]) -> u64 {
        let state = &mut *self.0.lock();
        let first_sequence = state.next_sequence;
        state.next_sequence += headers.len() as u64;
        let rows = headers.iter().zip(first_sequence..);
        state.headers.extend(rows.map(|(it, sequence)| ((it.height, sequence), (epoch, *it))));
        first_sequence
    }

    /// Removes the headers at `height` up to `last_sequence`, and returns those of `epoch` in their order.
    pub(super) fn take_headers(
        &self,
        epoch: u64,
        height: u64,
        last_sequence: u64,
    ) -> Vec<PostedHeader> {
        let state = &mut *self.0.lock();
        let rows = state.headers.extract_if((height, 0)..=(height, last_sequence), |_, _| true);
        rows.filter(|(_, row)| row.0 == epoch).map(|(_, row)| row.1).collect()
    }

    pub(super) fn discard_epoch(&self, epoch: u64) {
        self.0.lock().headers.retain(|_, row| row.0 != epoch);
    }
}
