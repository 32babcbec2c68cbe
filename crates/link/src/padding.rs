//! Opens the congestion window of a new long connection before a witness needs it.
//!
//! The receiver requests padding in steps that double, like TCP's slow start, one step at a time.
//! A late step shows that the window does not grow. More padding would only delay the frames behind
//! it, so the receiver backs off and starts again with a small step.

use witness_commitment::CHUNK_LEN;
use witness_primitives::{KIB, MIB, MILLISECOND_US, Timestamp};

/// TCP's initial window.
pub(crate) const INITIAL_WINDOW_BYTES: u64 = 14 * KIB;
/// The most that one connection carries in each direction.
const PADDING_BYTES_MAX: u64 = 12 * MIB;
/// The round trips that a step may take, with the retransmission of a lost packet.
const STEP_RTTS: f64 = 4.0;
/// The time that a step may wait for the link, beyond its round trips.
const STEP_MARGIN_US: u64 = 200 * MILLISECOND_US;
/// The pause after a late step, in round trips.
const BACKOFF_RTT_COUNT: u64 = 64;
/// Before this many bytes, the window is so small that one frame can take a round trip.
const GAP_BYTES_MIN: u64 = 512 * KIB;
/// A shorter gap may be a wait for the link or for a core.
const GAP_US_MIN: u64 = 30 * MILLISECOND_US;

#[derive(Debug, Default)]
pub(crate) struct Padding {
    requested_bytes: u64,
    received_bytes: u64,
    granted_bytes: u64,
    sent_bytes: u64,
    /// The length of the latest step, or 0 after a late one.
    step_bytes: u64,
    /// When the step's first frame arrived. A delay before that says nothing about the window.
    step_started_at: Option<Timestamp>,
    rtt_us: u64,
    next_step_at: Timestamp,
    received_at: Timestamp,
    /// The gaps between two frames of one step that only a retransmission explains.
    gap_count: u32,
}

impl Padding {
    /// Returns the next step toward a window of `window_bytes`, if the last one has arrived.
    pub fn get_next_step(&self, now: Timestamp, window_bytes: u64) -> Option<u32> {
        let remaining_bytes =
            window_bytes.min(PADDING_BYTES_MAX).saturating_sub(self.requested_bytes);
        let step_bytes = (2 * self.step_bytes).max(INITIAL_WINDOW_BYTES).min(remaining_bytes);
        (self.received_bytes == self.requested_bytes
            && now >= self.next_step_at
            && step_bytes >= INITIAL_WINDOW_BYTES)
            .then_some(step_bytes as u32)
    }

    pub fn is_unrequested(&self) -> bool {
        self.requested_bytes == 0
    }

    pub fn record_request(&mut self, len: u32, rtt_us: u64) {
        self.step_bytes = len.into();
        (self.step_started_at, self.rtt_us) = (None, rtt_us);
        self.requested_bytes += u64::from(len);
    }

    /// Returns false if `len` exceeds what was requested.
    pub fn receive_bytes(&mut self, now: Timestamp, len: u32) -> bool {
        let is_gap = self.step_started_at.is_some()
            && self.received_bytes >= GAP_BYTES_MIN
            && now > self.received_at + (self.rtt_us * 3 / 4).max(GAP_US_MIN);
        (self.gap_count, self.received_at) = (self.gap_count + u32::from(is_gap), now);
        if now
            > *self.step_started_at.get_or_insert(now)
                + (STEP_RTTS * self.rtt_us as f64) as u64
                + STEP_MARGIN_US
        {
            (self.step_bytes, self.next_step_at) = (0, now + BACKOFF_RTT_COUNT * self.rtt_us);
        }
        let is_requested = self.received_bytes + u64::from(len) <= self.requested_bytes;
        self.received_bytes += if is_requested { len.into() } else { 0 };
        is_requested
    }

    pub fn get_gap_count(&self) -> u32 {
        self.gap_count
    }

    pub fn receive_request(&mut self, len: u32) {
        self.granted_bytes = (self.granted_bytes + u64::from(len)).min(PADDING_BYTES_MAX);
    }

    pub fn get_awaited_bytes(&self) -> u64 {
        self.granted_bytes - self.sent_bytes
    }

    /// Returns the length of the next frame, if the peer awaits one.
    pub fn take_frame_len(&mut self) -> Option<u32> {
        let len = (self.granted_bytes - self.sent_bytes).min(CHUNK_LEN as u64);
        self.sent_bytes += len;
        (len > 0).then_some(len as u32)
    }
}
