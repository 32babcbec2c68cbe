//! The chain's height as a node without headers estimates it from live witnesses.
//!
//! The chain skips no turn. So a witness advances the estimate only once the turns of the other signers
//! before its height are complete, or after a timeout without progress. A second signer proves nothing,
//! because one node can have several keys.

use witness_primitives::{SECOND_US, Timestamp};

/// The result lags the witnesses by one to two such periods, in place of the delay of finality.
const HEIGHT_WINDOW_US: u64 = 10 * SECOND_US;
/// After this long without progress, the node assumes that it has missed the end of a turn.
const MISSED_TURN_TIMEOUT_US: u64 = 300 * SECOND_US;

/// The height of a new, live witness of a scheduled producer.
#[derive(Clone, Copy, Debug)]
pub struct WitnessHeight {
    pub height: u64,
    /// The highest height below `height` that the schedule assigns to another signer than the witness's.
    pub previous_turn_end: Option<u64>,
}

#[derive(Debug, Default)]
pub(super) struct HeightEstimate {
    confirmed_height: Option<u64>,
    /// The height that the lowest witnesses beyond a skipped turn have reached, and the start of its timeout.
    unconfirmed: Option<(u64, Timestamp)>,
    /// The start of the current period, and `confirmed_height` at that time.
    window: Option<(Timestamp, u64)>,
}

impl HeightEstimate {
    /// At the end of a period, returns the confirmed height of its start.
    pub(super) fn record_witness(&mut self, now: Timestamp, witness: WitnessHeight) -> Option<u64> {
        if Some(witness.height) > self.confirmed_height {
            self.advance_height(now, witness);
        }
        let current = (now, self.confirmed_height?);
        let (started_at, height) = *self.window.get_or_insert(current);
        (now >= started_at + HEIGHT_WINDOW_US).then(|| {
            self.window = Some(current);
            height
        })
    }

    fn advance_height(&mut self, now: Timestamp, witness: WitnessHeight) {
        // A node that has just started has no turn whose end it could wait for.
        let timeout_us = self.confirmed_height.map_or(HEIGHT_WINDOW_US, |_| MISSED_TURN_TIMEOUT_US);
        if witness.previous_turn_end <= self.confirmed_height {
            (self.confirmed_height, self.unconfirmed) = (Some(witness.height), None);
            return;
        }
        let (height, since) = self.unconfirmed.get_or_insert((witness.height, now));
        // That holds for each lower witness too, so a signer of a later turn never wins against the chain.
        if witness.previous_turn_end <= Some(*height) {
            *height = witness.height;
        }
        if now >= *since + timeout_us {
            (self.confirmed_height, self.unconfirmed) = (Some(*height), None);
        }
    }
}
