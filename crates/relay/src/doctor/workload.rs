//! The load for which a host is checked, and the monthly traffic that it causes.

use serde::Serialize;

use crate::config::NetworkConfig;

pub(super) const LARGEST_WITNESS_MIB: u32 = 60;
/// The bytes on a link for each byte of a witness: Merkle paths, offers, TLS, TCP and IP.
pub(super) const FRAMING_FACTOR: f64 = 1.06;
const MONTH_S: f64 = 30.0 * 86_400.0;

#[derive(Clone, Copy, Debug, Serialize, clap::Args)]
pub struct Workload {
    /// The chain's mean witness size, for the traffic and the disk's required rate
    #[arg(long, value_name = "MIB", default_value_t = 40, value_parser = clap::value_parser!(u32).range(1..=4096))]
    pub witness_mib: u32,
    /// The chain's time between two blocks
    #[arg(long, value_name = "MS", default_value_t = 2000, value_parser = clap::value_parser!(u32).range(1..))]
    pub block_interval_ms: u32,
}

/// The expected bytes on the link in 30 days.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct MonthlyTraffic {
    #[serde(flatten)]
    pub workload: Workload,
    pub download_bytes: u64,
    pub upload_bytes: u64,
    /// If this node alone serves its private peers, and as many observers as it admits.
    pub upload_bytes_max: u64,
}

impl Workload {
    pub(super) fn get_bytes_per_s(&self) -> f64 {
        (u64::from(self.witness_mib) << 20) as f64 * 1000.0 / f64::from(self.block_interval_ms)
    }

    /// A public node downloads and uploads each witness once. A private node uploads only its own,
    /// and takes half of the others from each of two sentries.
    pub(super) fn estimate_traffic(self, network: &NetworkConfig) -> MonthlyTraffic {
        let copy_bytes = self.get_bytes_per_s() * FRAMING_FACTOR * MONTH_S;
        let public_count = f64::from(u8::from(network.listen_address.is_some()));
        let private_count = network.private_peers.len() as f64;
        let observer_count = network.observer_slots + network.reserved_observers.len();
        let copy_count_max = public_count + private_count + observer_count as f64;
        MonthlyTraffic {
            workload: self,
            download_bytes: copy_bytes as u64,
            upload_bytes: (copy_bytes * (public_count + private_count / 2.0)) as u64,
            upload_bytes_max: (copy_bytes * copy_count_max) as u64,
        }
    }
}
