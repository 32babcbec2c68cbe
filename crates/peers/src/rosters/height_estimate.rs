//! The chain's height as a node without headers estimates it from live witnesses.
//!
//! The chain skips no turn. So a signer advances the estimate alone only once the turns of the other
//! signers before its height are complete, and no signer lowers it. Nothing here is stored.

use witness_commitment::PublicKey;
use witness_primitives::{SECOND_US, Timestamp};

/// The result lags the witnesses by one to two such periods, in place of the delay of finality.
const HEIGHT_WINDOW_US: u64 = 10 * SECOND_US;
/// After this long without progress, the node assumes that it has missed the end of a turn.
const MISSED_TURN_TIMEOUT_US: u64 = 300 * SECOND_US;

/// The height of a new, live witness of a scheduled producer.
#[derive(Clone, Copy, Debug)]
pub struct WitnessHeight {
    pub height: u64,
    pub signer: PublicKey,
    /// The highest height below `height` that the schedule assigns to another signer.
    pub previous_turn_end: Option<u64>,
}

#[derive(Debug, Default)]
pub(super) struct HeightEstimate {
    confirmed_height: Option<u64>,
    /// A witness above `confirmed_height` that skips a turn, and the start of its timeout.
    unconfirmed: Option<(WitnessHeight, Timestamp)>,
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
        let (height, unconfirmed) = match self.unconfirmed {
            other if witness.previous_turn_end <= self.confirmed_height => {
                (witness.height, other.map(|(other, _)| other))
            }
            // One of two signers is honest, so the chain has reached the lower height.
            Some((other, _)) if other.signer != witness.signer => {
                let higher = std::cmp::max_by_key(other, witness, |it| it.height);
                (witness.height.min(other.height), Some(higher))
            }
            Some((_, since)) if now >= since + timeout_us => (witness.height, None),
            other => {
                self.unconfirmed = Some((witness, other.map_or(now, |(_, since)| since)));
                return;
            }
        };
        self.confirmed_height = Some(height);
        self.unconfirmed = unconfirmed.filter(|it| it.height > height).map(|it| (it, now));
    }
}
