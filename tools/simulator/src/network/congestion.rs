//! The choice of congestion control, and what both algorithms learn from an acknowledgment.

use witness_scenario::CongestionControl;

use super::bbr::Bbr;
use super::cubic::Cubic;
use super::paths::Paths;
use crate::calibration::{MESH_BBR_RESTART_INTERVAL, MESH_BBR_RTT_MIN};
use crate::time::Nanos;

/// The TCP settings of every node.
#[derive(Clone, Copy, Debug)]
pub struct TcpSettings {
    pub congestion_control: CongestionControl,
    /// `net.ipv4.tcp_slow_start_after_idle`: whether an unused CUBIC window decays.
    pub slow_start_after_idle: bool,
    pub socket_buffer_bytes: u64,
    pub bbr_rtt_min: Nanos,
    pub bbr_restart_interval: Nanos,
}

impl TcpSettings {
    /// Returns the settings between `node` and `peer`. A private node's links use BBR as a mesh does.
    pub(super) fn adapt_to_path(mut self, paths: &Paths, node: usize, peer: usize) -> Self {
        if paths.attachments[node].is_private || paths.attachments[peer].is_private {
            self.bbr_rtt_min = MESH_BBR_RTT_MIN;
            self.bbr_restart_interval = MESH_BBR_RESTART_INTERVAL;
        }
        self
    }

    pub(super) fn uses_bbr(&self, rtt: Nanos) -> bool {
        match self.congestion_control {
            CongestionControl::Auto => rtt >= self.bbr_rtt_min,
            CongestionControl::Cubic => false,
            CongestionControl::Bbr => true,
        }
    }
}

pub struct Acknowledgment {
    /// The bytes that were newly acknowledged.
    pub byte_count: u64,
    /// When the acknowledged burst was sent.
    pub sent_at: Nanos,
    pub base_rtt: Nanos,
    pub has_loss: bool,
}

pub enum Controller {
    Cubic(Cubic),
    Bbr(Bbr),
}

impl Controller {
    pub fn new(settings: TcpSettings, now: Nanos, base_rtt: Nanos) -> Self {
        if settings.uses_bbr(base_rtt) {
            Self::Bbr(Bbr::new(now, base_rtt, settings.bbr_restart_interval))
        } else {
            Self::Cubic(Cubic::new(now, settings.slow_start_after_idle))
        }
    }

    pub fn get_window_bytes(&mut self, now: Nanos) -> u64 {
        match self {
            Self::Cubic(cubic) => cubic.get_window_bytes(),
            Self::Bbr(bbr) => bbr.get_window_bytes(now),
        }
    }

    pub fn handle_acknowledgment(&mut self, now: Nanos, acknowledgment: &Acknowledgment) {
        match self {
            Self::Cubic(cubic) => cubic.handle_acknowledgment(now, acknowledgment),
            Self::Bbr(bbr) => bbr.handle_acknowledgment(now, acknowledgment),
        }
    }

    pub fn handle_retransmission_timeout(&mut self, now: Nanos) {
        match self {
            Self::Cubic(cubic) => cubic.handle_retransmission_timeout(now),
            Self::Bbr(bbr) => bbr.handle_retransmission_timeout(),
        }
    }
}
