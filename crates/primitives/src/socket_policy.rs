//! Selects a connection's congestion control and buffers from the kernel's counters. The daemon and
//! the simulator apply the same policy to every connection. `journal/socket-policy.md` has the reasons.
//!
//! - **Algorithm.** CUBIC needs no pacing timer, but seconds to recover from a loss. So a connection
//!   has BBR if its path is long, or loses packets.
//! - **Restarts.** BBR's steady state does not suit bursts: it paces at the rate that the connection
//!   last achieved, and every 10 s it cuts the window to four packets. Selecting it anew resets both and
//!   keeps the window (`tcp_reinit_congestion_control`, `bbr_init`).
//! - **Stale minimum.** A restart takes its minimum round trip from the socket, which keeps that for
//!   300 s (`tcp_min_rtt_wlen`). While the path is much longer, BBR's window would shrink to a few
//!   packets, so a restart ends in CUBIC. If that path loses packets, CUBIC is restarted at every
//!   sample, and a path of 40 ms more needs a new connection.
//! - **Buffers.** A direction gets the large buffer once it carries half of the small one in a round trip.

use crate::{KIB, MIB, MILLISECOND_US, SECOND_US, Timestamp};

/// Holds one round trip of a long path at a tenth of a 1 Gbit/s link, with room for a burst.
pub const SOCKET_BUFFER_BYTES: u64 = 4 * MIB;
/// Lets one long path carry a whole link.
pub const LARGE_SOCKET_BUFFER_BYTES: u64 = 20 * MIB;
/// The shortest time between two samples that sends cause, and between two decisions.
pub const SOCKET_SAMPLE_INTERVAL_US: u64 = 100 * MILLISECOND_US;

/// From this round trip on, CUBIC's window also decays between blocks.
const BBR_RTT_US_MIN: u64 = 8 * MILLISECOND_US;
/// BBR's window is this multiple of rate times minimum round trip, so it shrinks on a longer path.
const BBR_WINDOW_GAIN: u64 = 2;
/// Half of the block interval, so that every block starts with a restarted connection.
const RESTART_INTERVAL_US: u64 = SECOND_US;
/// One retransmission may be a tail loss probe, whose DSACK a lost acknowledgement hides.
const LOST_PACKET_COUNT_MIN: u64 = 2;
/// A path counts as lossy for this many bytes. Rarer loss does not limit CUBIC on a short one.
const LOSS_LIFETIME_BYTES: u64 = 64 * MIB;
/// With fewer acknowledged bytes for each lost packet, the delay is that of an overflowing queue.
const RANDOM_LOSS_BYTES_MIN: u64 = 32 * KIB;
/// A queue or a burst of loss ends within the deadline. A replacement requires both to last longer.
const LENGTHENED_US_MIN: u64 = 1500 * MILLISECOND_US;

/// A congestion control algorithm between which [`SocketPolicy`] chooses.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Algorithm {
    Cubic,
    Bbr,
}

/// The operator's choice of congestion control.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AlgorithmSetting {
    Automatic,
    /// It is restarted, and replaced while the minimum round trip is stale.
    Bbr,
    /// The policy changes only the buffers.
    Other,
}

/// The kernel's view of a connection. Counters are totals.
#[derive(Clone, Copy, Debug, Default)]
pub struct TcpState {
    pub smoothed_rtt_us: u64,
    pub min_rtt_us: u64,
    /// Data waits for the window or for pacing.
    pub has_unsent_bytes: bool,
    /// The window is cut after a loss, and only BBR's own state remembers the full one.
    pub is_recovering: bool,
    /// The retransmissions that the peer has not reported as duplicates.
    pub lost_packet_count: u64,
    /// The bytes received, and the sent bytes that are acknowledged.
    pub carried_bytes: [u64; 2],
}

/// What the caller must apply to the socket.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SocketChanges {
    /// Select this algorithm anew, in slow start and with the current window.
    pub restart: Option<Algorithm>,
    /// Raise the receive or the send buffer to [`LARGE_SOCKET_BUFFER_BYTES`].
    pub enlarges_buffers: [bool; 2],
}

/// The decisions for one connection, which begins with buffers of [`SOCKET_BUFFER_BYTES`].
#[derive(Debug)]
pub struct SocketPolicy {
    setting: AlgorithmSetting,
    is_long_path: bool,
    algorithm: Algorithm,
    restart_at: Timestamp,
    updated_at: Timestamp,
    previous: TcpState,
    /// The lost packets and the acknowledged bytes from which losses are counted.
    loss_base: (u64, u64),
    is_lossy: bool,
    /// Since when the core has found the path longer than it was.
    lengthened_at: Option<Timestamp>,
    /// The path is lossy, and its latest loss was a random one.
    has_random_loss: bool,
    /// The times of the first and the latest random loss since the minimum round trip became stale.
    stale_loss_times: Option<(Timestamp, Timestamp)>,
    has_large_buffers: [bool; 2],
}

impl SocketPolicy {
    /// `rtt_us` is the round trip of the handshake.
    pub fn new(now: Timestamp, setting: AlgorithmSetting, rtt_us: u64) -> Self {
        let is_long_path = rtt_us >= BBR_RTT_US_MIN;
        let uses_bbr = setting == AlgorithmSetting::Bbr
            || (setting == AlgorithmSetting::Automatic && is_long_path);
        Self {
            setting,
            is_long_path,
            algorithm: if uses_bbr { Algorithm::Bbr } else { Algorithm::Cubic },
            restart_at: now + RESTART_INTERVAL_US,
            updated_at: now,
            previous: TcpState::default(),
            loss_base: (0, 0),
            is_lossy: false,
            lengthened_at: None,
            has_random_loss: false,
            stale_loss_times: None,
            has_large_buffers: [false; 2],
        }
    }

    /// Returns the latest choice. It has no meaning with [`AlgorithmSetting::Other`].
    pub fn get_algorithm(&self) -> Algorithm {
        self.algorithm
    }

    /// Ends the changes of the algorithm, because the kernel has refused one.
    pub fn stop_restarts(&mut self) {
        self.setting = AlgorithmSetting::Other;
    }

    /// CUBIC leaves slow start for good at the window of a short path, so a longer one needs a restart.
    pub fn handle_path_change(&mut self, now: Timestamp, is_lengthened: bool) {
        self.lengthened_at = is_lengthened.then_some(now);
        if is_lengthened {
            self.restart_at = now;
        }
    }

    /// Returns true if the connection is confined to CUBIC on a path that keeps losing packets.
    pub fn needs_replacement(&self) -> bool {
        self.stale_loss_times.is_some_and(|(first, latest)| latest >= first + LENGTHENED_US_MIN)
            && self.lengthened_at.is_some_and(|it| self.updated_at >= it + LENGTHENED_US_MIN)
    }

    /// Returns true if the caller must call [`Self::update_state`] before its next send.
    pub fn is_update_due(&self, now: Timestamp) -> bool {
        now >= self.updated_at + SOCKET_SAMPLE_INTERVAL_US
    }

    /// Returns no changes unless [`Self::is_update_due`].
    pub fn update_state(&mut self, now: Timestamp, state: &TcpState) -> SocketChanges {
        if !self.is_update_due(now) {
            return SocketChanges::default();
        }
        let elapsed_us = now - std::mem::replace(&mut self.updated_at, now);
        let previous = std::mem::replace(&mut self.previous, *state);
        let enlarges_buffers = [0, 1].map(|direction| {
            let len = state.carried_bytes[direction] - previous.carried_bytes[direction];
            // A peer can inflate the round trip, so the mean of a shorter interval counts at most twice.
            let window_bytes = len * state.smoothed_rtt_us.min(2 * elapsed_us) / elapsed_us;
            window_bytes >= SOCKET_BUFFER_BYTES / 2
                && !std::mem::replace(&mut self.has_large_buffers[direction], true)
        });
        // A pause of either host causes retransmissions, whose DSACKs arrive before the next sample.
        let lost_count = state.lost_packet_count.min(previous.lost_packet_count);
        let has_new_loss = lost_count >= self.loss_base.0 + LOST_PACKET_COUNT_MIN;
        if has_new_loss {
            let loss_bytes =
                (state.carried_bytes[1] - self.loss_base.1) / (lost_count - self.loss_base.0);
            self.has_random_loss = loss_bytes >= RANDOM_LOSS_BYTES_MIN;
            self.stale_loss_times = Some((self.stale_loss_times.map_or(now, |it| it.0), now));
        }
        if has_new_loss || state.carried_bytes[1] >= self.loss_base.1 + LOSS_LIFETIME_BYTES {
            (self.loss_base, self.is_lossy) = ((lost_count, state.carried_bytes[1]), has_new_loss);
            self.has_random_loss &= has_new_loss;
        }
        SocketChanges { restart: self.select_restart(now, state), enlarges_buffers }
    }

    fn select_restart(&mut self, now: Timestamp, state: &TcpState) -> Option<Algorithm> {
        if self.setting == AlgorithmSetting::Other {
            return None;
        }
        let is_longer = state.smoothed_rtt_us > BBR_WINDOW_GAIN * state.min_rtt_us;
        // Delayed acknowledgements of small frames also raise the round trip, but leave nothing unsent.
        let is_stale = is_longer && (self.lengthened_at.is_some() || state.has_unsent_bytes);
        self.stale_loss_times = self.stale_loss_times.filter(|_| is_stale && self.has_random_loss);
        let prefers_bbr = self.setting == AlgorithmSetting::Bbr
            || self.is_long_path
            || self.is_lossy
            || self.lengthened_at.is_some();
        let algorithm = if prefers_bbr && !is_stale { Algorithm::Bbr } else { Algorithm::Cubic };
        // Each loss ends CUBIC's slow start, so its window would stay too small to clear the backlog.
        let is_window_limited = self.algorithm == Algorithm::Cubic && self.has_random_loss;
        let is_due = prefers_bbr && (now >= self.restart_at || is_window_limited);
        let is_restarted = match (self.algorithm, algorithm) {
            // After its startup phase, BBR follows a higher demand by only a quarter in eight round trips.
            (Algorithm::Bbr, Algorithm::Bbr) => is_due || state.has_unsent_bytes,
            (Algorithm::Bbr, Algorithm::Cubic) => true,
            // A moment without unsent bytes does not end a stale minimum.
            (Algorithm::Cubic, Algorithm::Bbr) => is_due || !is_longer,
            (Algorithm::Cubic, Algorithm::Cubic) => is_due,
        };
        // CUBIC on a lossy path can be recovering at every sample, and has no window to forget.
        let keeps_window = !state.is_recovering
            || (self.algorithm, algorithm) == (Algorithm::Cubic, Algorithm::Bbr);
        (is_restarted && keeps_window).then(|| {
            (self.algorithm, self.restart_at) = (algorithm, now + RESTART_INTERVAL_US);
            algorithm
        })
    }
}
