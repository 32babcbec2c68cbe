//! The forecasts that were received for witnesses which this node does not hold yet.
//!
//! A forecast cannot be verified, so only the chunks of its sender show its use. It is charged once
//! the witness is complete: no honest peer can supply one that its producer withholds.

use std::collections::BTreeMap;

use witness_commitment::{CommitmentId, PublicKey};
use witness_primitives::{SECOND_US, Timestamp};

/// The forecasts of a witness that is still incomplete this long after the latest are not charged.
const LIFETIME_US: u64 = 10 * SECOND_US;

#[derive(Debug, Default)]
struct Entry {
    received_at: Timestamp,
    byte_counts: BTreeMap<PublicKey, u64>,
}

#[derive(Debug, Default)]
pub(crate) struct ForecastLedger {
    /// Only live witnesses get an entry, which bounds their number.
    entries: BTreeMap<CommitmentId, Entry>,
}

impl ForecastLedger {
    pub fn add_forecast(&mut self, now: Timestamp, id: CommitmentId, sender: PublicKey, len: u64) {
        let entry = self.entries.entry(id).or_default();
        entry.received_at = now;
        *entry.byte_counts.entry(sender).or_default() += len;
    }

    /// Removes and returns the bytes of each sender for the witnesses that pass `is_held`.
    pub fn take_due_bytes(
        &mut self,
        now: Timestamp,
        is_held: impl Fn(&CommitmentId) -> bool,
    ) -> Vec<(PublicKey, u64)> {
        self.entries.retain(|_, entry| now < entry.received_at + LIFETIME_US);
        let due = self.entries.extract_if(.., |id, _| is_held(id));
        due.flat_map(|(_, entry)| entry.byte_counts).collect()
    }
}
