//! The remembered rate of a policer, which drops what exceeds it instead of queueing it.
//!
//! Finding that rate costs a block about two round trips, so it is kept for the next upload. That
//! upload must confirm it: it starts with a *probe* at a higher rate, whose loss is repaired long
//! before its last chunk. Without that loss, the rate is discarded.

use witness_primitives::{SECOND_US, Timestamp};

use crate::timing::Timing;

/// The rate of a probe, which lasts one period, as a multiple of the policer's.
const PROBE_GAIN: f64 = 2.0;
/// The loss of a probe is known once the uplink has delivered this multiple of its bytes.
const EVALUATED_PROBE_RATIO: f64 = 1.5;
/// An uplink without uploads keeps the rate this long.
const IDLE_LIFETIME_US: u64 = 20 * SECOND_US;

#[derive(Debug)]
pub(crate) struct Policer {
    bytes_per_us: f64,
    probe_len: f64,
    /// When the rate was found, or a probe last met loss.
    confirmed_at: Timestamp,
    /// The bytes of an upload that has not confirmed the rate yet.
    probe: Option<Probe>,
}

#[derive(Debug, Default)]
struct Probe {
    sent_bytes: u64,
    delivered_bytes: u64,
}

impl Policer {
    pub fn new(now: Timestamp, bytes_per_us: f64, timing: &Timing) -> Self {
        let probe_len = PROBE_GAIN * bytes_per_us * timing.get_period_us() as f64;
        Self { bytes_per_us, probe_len, confirmed_at: now, probe: None }
    }

    pub fn get_bytes_per_us(&self, is_uploading: bool) -> f64 {
        let is_probing =
            self.probe.as_ref().is_some_and(|it| (it.sent_bytes as f64) < self.probe_len);
        self.bytes_per_us * if is_uploading && is_probing { PROBE_GAIN } else { 1.0 }
    }

    /// The next bytes are the first of an upload.
    pub fn restart_probe(&mut self) {
        self.probe = Some(Probe::default());
    }

    pub fn record_bytes(&mut self, sent_len: u64, delivered_len: u64) {
        if let Some(probe) = &mut self.probe {
            probe.sent_bytes += sent_len;
            probe.delivered_bytes += delivered_len;
        }
    }

    /// Returns false if the rate has no evidence any more. `has_shared_loss` is true if most
    /// connections of the current upload have lost bytes.
    pub fn check_evidence(
        &mut self,
        now: Timestamp,
        has_shared_loss: bool,
        timing: &Timing,
    ) -> bool {
        let evaluated_len = EVALUATED_PROBE_RATIO * self.probe_len;
        if self.probe.take_if(|it| it.delivered_bytes as f64 >= evaluated_len).is_some() {
            self.confirmed_at = now;
            return has_shared_loss;
        }
        // An upload that outlasts the deadline gains nothing from the rate, and starts no probe.
        let lifetime_us = if self.probe.is_some() { IDLE_LIFETIME_US } else { timing.deadline_us };
        now - self.confirmed_at < lifetime_us
    }
}
