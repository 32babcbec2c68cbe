//! The chain's height as a node without headers estimates it from live witnesses.
//!
//! The chain skips no turn. So a witness advances the estimate only once the turns of the other signers
//! before its height are complete, or after a timeout without progress. A second signer proves nothing,
//! because one node can have several keys.

use std::collections::VecDeque;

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

/// Unconfirmed witnesses that follow a missed turn. Each run has its own timeout, so delays do not add up.
#[derive(Clone, Copy, Debug)]
struct Run {
    /// That of its lowest witness.
    previous_turn_end: Option<u64>,
    height: u64,
    started_at: Timestamp,
}

#[derive(Debug, Default)]
pub(super) struct HeightEstimate {
    confirmed_height: Option<u64>,
    /// In ascending order above `confirmed_height`, and at most one for each scheduled turn.
    runs: VecDeque<Run>,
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
        let WitnessHeight { height, previous_turn_end } = witness;
        // The witness extends or lowers the first run that reaches its turn, or else starts the last one.
        let index = self.runs.partition_point(|run| Some(run.height) < previous_turn_end);
        let mut run = Run { previous_turn_end, height, started_at: now };
        let is_confirmed = previous_turn_end <= self.confirmed_height;
        let mut later_runs = self.runs.split_off(index).into_iter();
        if !is_confirmed && let Some(extended) = later_runs.next() {
            run.previous_turn_end = previous_turn_end.min(extended.previous_turn_end);
            run.started_at = extended.started_at;
        }
        // The witness closes the gap before a reordered one. It discards all other later runs, so a signer
        // of a later turn never wins against a running chain.
        for later_run in later_runs {
            if later_run.previous_turn_end <= Some(run.height) {
                run.height = run.height.max(later_run.height);
            }
        }
        if is_confirmed {
            self.confirmed_height = Some(run.height);
            return;
        }
        self.runs.push_back(run);
        while let Some(run) =
            self.runs.front().filter(|run| now >= run.started_at + self.get_timeout_us())
        {
            self.confirmed_height = Some(run.height);
            self.runs.pop_front();
        }
    }

    /// A node that has just started has no turn whose end it could wait for.
    fn get_timeout_us(&self) -> u64 {
        self.confirmed_height.map_or(HEIGHT_WINDOW_US, |_| MISSED_TURN_TIMEOUT_US)
    }
}
