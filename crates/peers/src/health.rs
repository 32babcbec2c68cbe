//! Whether a connection makes progress.
//!
//! A connection stalls while no authentic record arrives, or while TCP retransmits without an acknowledgement.
//! After an outage, TCP's backoff would prolong that by up to the length of the outage. So a target
//! whose stall reaches `BROKEN_US` is dialed again, and the new connection replaces the old one if
//! that is still stalled. A slow link or a process that waits for a core delays the handshake at
//! least as long as the old connection, which therefore stays.

use witness_primitives::{MILLISECOND_US, SECOND_US, SocketSample, Timestamp};

const BROKEN_US: u64 = 2 * SECOND_US;
/// Each end sends a frame every second. It is below `BROKEN_US`, so that the acceptor agrees with
/// the dialer although the two measure the stall from different frames.
const REPLACEABLE_US: u64 = 1250 * MILLISECOND_US;
const IDLE_TIMEOUT_US: u64 = 30 * SECOND_US;

#[derive(Debug)]
pub(crate) struct Health {
    /// The last record that arrived, or the end of a pause of the reads, which may be in the future.
    received_at: Timestamp,
    retransmitting_since: Option<Timestamp>,
    has_retransmitted: bool,
}

impl Health {
    pub fn new(now: Timestamp) -> Self {
        Self { received_at: now, retransmitting_since: None, has_retransmitted: false }
    }

    /// Counts no silence before `time`.
    pub fn record_reception(&mut self, time: Timestamp) {
        self.received_at = self.received_at.max(time);
    }

    pub fn record_sample(&mut self, now: Timestamp, sample: &SocketSample) {
        self.record_reception(now.saturating_sub(sample.receive_idle_us));
        self.has_retransmitted |= sample.is_retransmitting;
        self.retransmitting_since =
            sample.is_retransmitting.then(|| self.retransmitting_since.unwrap_or(now));
    }

    /// Returns the latest time at which both directions worked.
    pub fn get_progress_time(&self) -> Timestamp {
        self.received_at.min(self.retransmitting_since.unwrap_or(Timestamp::MAX))
    }

    pub fn has_retransmitted(&self) -> bool {
        self.has_retransmitted
    }

    pub fn is_silent(&self, now: Timestamp) -> bool {
        now >= self.received_at + REPLACEABLE_US
    }

    pub fn is_broken(&self, now: Timestamp) -> bool {
        now >= self.get_progress_time() + BROKEN_US
    }

    pub fn is_idle(&self, now: Timestamp) -> bool {
        now > self.get_progress_time() + IDLE_TIMEOUT_US
    }

    /// An acceptor may have noticed its retransmissions much later than the dialer its silence.
    pub fn is_replaceable(&self, now: Timestamp, is_dialer: bool) -> bool {
        now >= self.get_progress_time() + REPLACEABLE_US
            || (!is_dialer && self.retransmitting_since.is_some())
    }
}
