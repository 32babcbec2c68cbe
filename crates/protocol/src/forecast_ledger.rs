//! The forecasts that were received for witnesses which this node does not hold yet.
//!
//! A forecast cannot be verified, so only the chunks of its sender show its use. It is charged once
//! the witness is complete. Otherwise it is charged as withheld, because no honest peer can supply
//! a witness that its producer withholds.

use std::collections::BTreeMap;

use witness_commitment::{CommitmentId, PublicKey};
use witness_peers::ForecastCharge;
use witness_primitives::{MIB, SECOND_US, Timestamp};

/// A witness that is still incomplete this long after its latest forecast counts as withheld.
const LIFETIME_US: u64 = 10 * SECOND_US;
/// One sender's bytes that wait for their witnesses. Further ones are charged at once, as withheld.
const PENDING_BYTES_MAX: u64 = MIB;

#[derive(Debug, Default)]
struct Entry {
    received_at: Timestamp,
    byte_counts: BTreeMap<PublicKey, u64>,
}

#[derive(Debug, Default)]
pub(crate) struct ForecastLedger {
    /// Only live witnesses get an entry, which bounds their number.
    entries: BTreeMap<CommitmentId, Entry>,
    /// The bytes beyond `PENDING_BYTES_MAX`.
    excess_byte_counts: BTreeMap<PublicKey, u64>,
}

impl ForecastLedger {
    pub fn add_forecast(&mut self, now: Timestamp, id: CommitmentId, sender: PublicKey, len: u64) {
        let pending = self.entries.values().filter_map(|it| it.byte_counts.get(&sender));
        let byte_counts = if pending.sum::<u64>() < PENDING_BYTES_MAX {
            let entry = self.entries.entry(id).or_default();
            entry.received_at = now;
            &mut entry.byte_counts
        } else {
            &mut self.excess_byte_counts
        };
        *byte_counts.entry(sender).or_default() += len;
    }

    /// Removes and returns the bytes of each sender for the witnesses that pass `is_held` or are withheld.
    pub fn take_due_charges(
        &mut self,
        now: Timestamp,
        is_held: impl Fn(&CommitmentId) -> bool,
    ) -> Vec<ForecastCharge> {
        let is_due =
            |id: &_, entry: &mut Entry| is_held(id) || now >= entry.received_at + LIFETIME_US;
        let due = self.entries.extract_if(.., is_due);
        let due = due.map(|(id, entry)| (entry.byte_counts, !is_held(&id)));
        (due.chain([(std::mem::take(&mut self.excess_byte_counts), true)]))
            .flat_map(|(byte_counts, is_withheld)| {
                let build_charge = move |(sender, len)| ForecastCharge { sender, len, is_withheld };
                byte_counts.into_iter().map(build_charge)
            })
            .collect()
    }
}
