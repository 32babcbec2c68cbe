//! Padding, which takes a new long path out of slow start before a block needs it.
//!
//! The receiver requests it in steps that double like the congestion window, each after the previous
//! one has arrived. So little padding ever waits in a socket, where it would delay announcements and
//! chunks. A slow step shows that the window has stopped growing, and ends the warm-up.
//!
//! Without a cell, one connection may have to carry a whole copy. Its steps span several round trips,
//! because a window grows only by about half in a step that it can send at once.

use witness_commitment::CHUNK_LEN;

use super::blame::{Outcome, Usefulness};
use super::status::LONG_PATH_RTT_US;
use crate::limits::{KIB, MILLISECOND_US, PADDING_BYTES_MAX, WARM_UP_BYTES_MAX};
use crate::node::Node;
use crate::peer::{Peer, Slot};
use crate::*;

/// The rate for which padding opens the congestion window: twice a cell member's share of 1 Gbit/s.
const PADDING_BYTES_PER_MS: u64 = 8_000;
/// Without a cell, a few connections share this.
const MESH_PADDING_BYTES_PER_MS: u64 = 600_000;
/// Beyond these bytes, padding waits for this many confirmations of the round trip, because it is
/// costly if the path is short after all.
const UNCONFIRMED_BYTES_MAX: u64 = 96 * KIB;
const RTT_CONFIRMATION_COUNT: u32 = 3;
/// TCP's initial congestion window.
const FIRST_STEP_BYTES: u64 = 14 * KIB;
/// How often the window doubles in one step: with a cell or an unconfirmed round trip, and otherwise.
const DOUBLING_COUNT: u64 = 1;
const MESH_DOUBLING_COUNT: u64 = 3;
/// Up to these bytes, the steps of a node without a cell go on during a download. A node that has
/// just started downloads without a break, and cannot catch up over cold connections.
const COLD_BYTES_MAX: u64 = 512 * KIB;
/// A step is slow beyond two round trips per doubling, one for a retransmission, and this margin.
const STEP_MARGIN_US: u64 = 100 * MILLISECOND_US;
/// Eleven round trips of the longest paths.
const SLOW_START_US: u64 = 2500 * MILLISECOND_US;

/// The padding that this node has requested on one connection.
#[derive(Debug, Default)]
pub(crate) struct WarmUp {
    requested_bytes: u64,
    /// When the current step becomes slow.
    step_deadline: Timestamp,
    is_finished: bool,
}

/// Returns true if the connection has had the time to leave slow start.
pub(crate) fn has_left_slow_start(now: Timestamp, peer: &Peer) -> bool {
    now > peer.connected_at + SLOW_START_US
}

/// Returns true while the peer sends a step of padding that has not become slow.
pub(crate) fn is_padding_due(now: Timestamp, peer: &Peer) -> bool {
    peer.padding_credit_bytes > 0 && now <= peer.warm_up.step_deadline
}

impl<S: ChunkScheme> Node<S> {
    /// Requests the next step of padding, if one is due.
    pub(crate) fn request_padding(&mut self, now: Timestamp, slot: Slot) {
        let is_mesh = !self.topology.has_cell();
        let is_cold = is_mesh && self.peers[slot].warm_up.requested_bytes < COLD_BYTES_MAX;
        if !is_cold && (self.has_live_download() || self.is_origin()) {
            return;
        }
        let peer = &mut self.peers[slot];
        let is_flooding = peer.is_flooding(now);
        let (rtt_us, warm_up) = (peer.delay.get_rtt_us(), &mut peer.warm_up);
        let is_confirmed = peer.delay.confirmation_count >= RTT_CONFIRMATION_COUNT;
        if warm_up.is_finished
            || is_flooding
            || peer.delay.measured_rtt_us.is_none()
            || (!is_confirmed && warm_up.requested_bytes >= UNCONFIRMED_BYTES_MAX)
            || self.slow_link.is_some()
            || peer.padding_credit_bytes > 0
        {
            return;
        }
        let mesh_bytes_per_ms = MESH_PADDING_BYTES_PER_MS / self.config.peers.len().max(2) as u64;
        let bytes_per_ms = if is_mesh { mesh_bytes_per_ms } else { PADDING_BYTES_PER_MS };
        let total_bytes = (rtt_us / MILLISECOND_US * bytes_per_ms).min(WARM_UP_BYTES_MAX);
        let remaining_bytes = total_bytes.saturating_sub(warm_up.requested_bytes);
        let doubling_count =
            if is_mesh && is_confirmed { MESH_DOUBLING_COUNT } else { DOUBLING_COUNT };
        let step_bytes = warm_up.requested_bytes * ((1 << doubling_count) - 1) + FIRST_STEP_BYTES;
        let len = remaining_bytes.min(step_bytes).min(PADDING_BYTES_MAX.into());
        let len = len.min(peer.account.padding.get_balance(now));
        warm_up.is_finished = len < FIRST_STEP_BYTES || rtt_us < LONG_PATH_RTT_US;
        if !warm_up.is_finished {
            peer.account.padding.charge(now, len);
            warm_up.requested_bytes += len;
            warm_up.step_deadline = now + (2 * doubling_count + 1) * rtt_us + STEP_MARGIN_US;
            peer.padding_credit_bytes = len as u32;
            self.send(slot, Message::PaddingRequest { len: len as u32 });
        }
    }

    pub(crate) fn receive_padding(&mut self, now: Timestamp, slot: Slot, len: u32) -> Outcome {
        let peer = &mut self.peers[slot];
        peer.padding_credit_bytes = (peer.padding_credit_bytes.checked_sub(len))
            .ok_or(Offense::UnrequestedBytes { byte_count: len.into() })?;
        // A relay sends whole chunks of padding, and then the rest. Shorter frames multiply the bytes read.
        if len == 0 || (len < CHUNK_LEN as u32 && peer.padding_credit_bytes > 0) {
            return Ok(Usefulness::Useless);
        }
        self.counters.padding_bytes_received += u64::from(len);
        let is_slow = now > peer.warm_up.step_deadline
            && !std::mem::replace(&mut peer.warm_up.is_finished, true);
        if peer.warm_up.requested_bytes - u64::from(peer.padding_credit_bytes) > COLD_BYTES_MAX {
            // With a smaller window, one frame can take a round trip without any loss.
            self.detect_padding_hold(now, slot);
        }
        if is_slow {
            // The rest of the step could delay chunks for seconds. Its credit stays, for what is in flight.
            self.send(slot, Message::PaddingRequest { len: 0 });
        }
        self.request_padding(now, slot);
        Ok(Usefulness::Useful)
    }

    pub(crate) fn receive_padding_request(
        &mut self,
        now: Timestamp,
        slot: Slot,
        len: u32,
    ) -> Usefulness {
        let (peer, len) = (&mut self.peers[slot], len.min(PADDING_BYTES_MAX));
        if !peer.account.repeats.try_charge(now, len.into()) {
            return Usefulness::Useless;
        }
        peer.padding_owed_bytes = if self.slow_link.is_some() { 0 } else { len };
        self.owes_padding = true;
        Usefulness::Routine
    }

    pub(crate) fn send_padding(&mut self, now: Timestamp) {
        let owed =
            self.peers.iter_mut().filter(|peer| peer.padding_owed_bytes > 0 && !peer.is_blocked);
        let Some(peer) = owed.max_by_key(|peer| peer.padding_owed_bytes) else {
            self.owes_padding = false;
            return;
        };
        let len = peer.padding_owed_bytes.min(CHUNK_LEN as u32);
        peer.padding_owed_bytes -= len;
        self.counters.padding_bytes_sent += u64::from(len);
        self.pacer.record_send(now, len as usize);
        let message = Message::Padding { len };
        self.actions.push_back(Action::Send { connection: peer.connection, message });
    }
}
