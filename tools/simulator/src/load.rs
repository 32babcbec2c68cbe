//! The work that one host has done.

use std::time::Duration;

/// The work of one node in some period.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct NodeLoad {
    /// The modeled CPU time of the relay.
    pub cpu_time: Duration,
    /// The same with the kernel, the tunnel and the validator.
    pub host_cpu_time: Duration,
    /// The frames sent, other than chunks and padding.
    pub control_message_count: u64,
    pub received_frame_count: u64,
    /// The peers that the core's scans have examined.
    pub visit_count: u64,
    /// The bytes of the chunk frames sent to other regions.
    pub exported_bytes: u64,
    /// At the end of the run. Only [`crate::Outcome::loads`] has it.
    pub connection_count: usize,
}

/// The work since an earlier sample of the same node.
impl std::ops::Sub for NodeLoad {
    type Output = Self;

    fn sub(self, earlier: Self) -> Self {
        Self {
            cpu_time: self.cpu_time - earlier.cpu_time,
            host_cpu_time: self.host_cpu_time - earlier.host_cpu_time,
            control_message_count: self.control_message_count - earlier.control_message_count,
            received_frame_count: self.received_frame_count - earlier.received_frame_count,
            visit_count: self.visit_count - earlier.visit_count,
            exported_bytes: self.exported_bytes - earlier.exported_bytes,
            connection_count: self.connection_count,
        }
    }
}
