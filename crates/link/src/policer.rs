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
/// Fewer bytes than this multiple are too few to tell that loss from a random one.
const CONFIRMED_PROBE_RATIO: f64 = 0.5;
/// An uplink without uploads keeps the rate this long.
const IDLE_LIFETIME_US: u64 = 20 * SECOND_US;

#[derive(Debug)]
pub(crate) struct Policer {
    bytes_per_us: f64,
    probe_len: f64,
    /// When the rate was found, or a probe last met loss.
    confirmed_at: Timestamp,
    /// An upload that begins before this time continues the one that has confirmed the rate.
    probe_at: Timestamp,
    /// The retransmitted bytes for which the rate has not left room yet.
    repair_bytes: u64,
    /// What this upload may still add to them: the bytes by which its probe has exceeded the rate.
    excess_bytes: u64,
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
        Self {
            bytes_per_us,
            probe_len,
            confirmed_at: now,
            probe_at: now,
            repair_bytes: 0,
            excess_bytes: 0,
            probe: None,
        }
    }

    pub fn get_bytes_per_us(&self, is_uploading: bool) -> f64 {
        let is_probing =
            self.probe.as_ref().is_some_and(|it| (it.sent_bytes as f64) < self.probe_len);
        if is_uploading && is_probing {
            PROBE_GAIN * self.bytes_per_us
        } else if self.repair_bytes > 0 {
            // The policer counts retransmissions too, and would drop them again.
            self.bytes_per_us / 2.0
        } else {
            self.bytes_per_us
        }
    }

    /// The next bytes are the first of an upload.
    pub fn restart_probe(&mut self) {
        (self.probe, self.repair_bytes, self.excess_bytes) = (Some(Probe::default()), 0, 0);
    }

    pub fn record_send(&mut self, now: Timestamp, len: u64) {
        self.repair_bytes = self.repair_bytes.saturating_sub(len);
        self.probe.take_if(|_| now < self.probe_at);
        if let Some(probe) = &mut self.probe {
            if (probe.sent_bytes as f64) < self.probe_len {
                self.excess_bytes += len - (len as f64 / PROBE_GAIN) as u64;
            }
            probe.sent_bytes += len;
        }
    }

    pub fn record_delivery(&mut self, len: u64, retransmitted_len: u64) {
        let repair_len = retransmitted_len.min(self.excess_bytes);
        self.repair_bytes += repair_len;
        self.excess_bytes -= repair_len;
        self.probe.iter_mut().for_each(|it| it.delivered_bytes += len);
    }

    /// Returns false if the rate has no evidence any more. `has_shared_loss` is true if most
    /// connections of the current upload have lost bytes.
    pub fn check_evidence(
        &mut self,
        now: Timestamp,
        has_shared_loss: bool,
        timing: &Timing,
    ) -> bool {
        // The bytes after the probe dilute its loss, so any period from its middle on can confirm it.
        let ratio = if has_shared_loss { CONFIRMED_PROBE_RATIO } else { EVALUATED_PROBE_RATIO };
        let evaluated_len = ratio * self.probe_len;
        if self.probe.take_if(|it| it.delivered_bytes as f64 >= evaluated_len).is_some() {
            (self.confirmed_at, self.probe_at) = (now, now + timing.deadline_us / 2);
            return has_shared_loss;
        }
        // An upload that outlasts the deadline gains nothing from the rate, and starts no probe.
        let lifetime_us = if self.probe.is_some() { IDLE_LIFETIME_US } else { timing.deadline_us };
        now - self.confirmed_at < lifetime_us
    }
}
