//! The choice of congestion control, and what both algorithms learn from an acknowledgment.

use witness_primitives::socket_policy::{Algorithm, AlgorithmSetting};
use witness_scenario::CongestionControl;

use super::bbr::Bbr;
use super::cubic::Cubic;
use crate::time::Nanos;

/// The TCP settings of every node.
#[derive(Clone, Copy, Debug)]
pub struct TcpSettings {
    pub congestion_control: CongestionControl,
    /// `net.ipv4.tcp_slow_start_after_idle`: whether an unused CUBIC window decays.
    pub slow_start_after_idle: bool,
}

impl TcpSettings {
    pub(super) fn get_algorithm_setting(&self) -> AlgorithmSetting {
        match self.congestion_control {
            CongestionControl::Auto => AlgorithmSetting::Automatic,
            CongestionControl::Cubic => AlgorithmSetting::Other,
            CongestionControl::Bbr => AlgorithmSetting::Bbr,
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
    pub fn new(algorithm: Algorithm, settings: TcpSettings, now: Nanos, base_rtt: Nanos) -> Self {
        match algorithm {
            Algorithm::Bbr => Self::Bbr(Bbr::new(base_rtt)),
            Algorithm::Cubic => Self::Cubic(Cubic::new(now, settings.slow_start_after_idle)),
        }
    }

    pub fn get_window_bytes(&self) -> u64 {
        match self {
            Self::Cubic(cubic) => cubic.get_window_bytes(),
            Self::Bbr(bbr) => bbr.get_window_bytes(),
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
