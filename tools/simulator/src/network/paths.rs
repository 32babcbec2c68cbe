//! The network between the nodes: delays, loss, link rates and partitions.

use crate::calibration::{PATH_DELAY_MIN, UNCAPPED_LINK_MBIT};
use crate::time::Nanos;

/// The conditions of one direction between two regions.
#[derive(Clone, Copy, Debug, Default)]
pub struct Path {
    pub delay: Nanos,
    /// The upper bound of a uniformly random extra delay.
    pub jitter: Nanos,
    /// The probability that a packet is lost, from 0 to 1.
    pub loss_rate: f64,
}

/// How one node is attached to the network.
#[derive(Clone, Copy, Debug)]
pub struct Attachment {
    pub region: usize,
    uplink_nanos_per_byte: f64,
    downlink_nanos_per_byte: f64,
    /// The fault that has partitioned the node, if any. Nodes of one fault still reach each other.
    pub partition: Option<Partition>,
    /// Added to both directions of each path to a node without it.
    pub extra_delay: Nanos,
    /// A policer behind the uplink drops what exceeds this rate.
    pub policed_mbit: Option<f64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Partition {
    pub id: u32,
    pub is_outbound_only: bool,
}

impl Attachment {
    /// A rate of `None` means no cap.
    pub fn new(region: usize, uplink_mbit: Option<f64>, downlink_mbit: Option<f64>) -> Self {
        let to_nanos_per_byte = |mbit: Option<f64>| 8_000.0 / mbit.unwrap_or(UNCAPPED_LINK_MBIT);
        Self {
            region,
            uplink_nanos_per_byte: to_nanos_per_byte(uplink_mbit),
            downlink_nanos_per_byte: to_nanos_per_byte(downlink_mbit),
            partition: None,
            extra_delay: 0,
            policed_mbit: None,
        }
    }

    pub fn get_uplink_time(&self, wire_len: u32) -> Nanos {
        (f64::from(wire_len) * self.uplink_nanos_per_byte) as Nanos
    }

    pub fn get_downlink_time(&self, wire_len: u32) -> Nanos {
        (f64::from(wire_len) * self.downlink_nanos_per_byte) as Nanos
    }
}

pub struct Paths {
    pub attachments: Vec<Attachment>,
    /// Indexed by source region times `region_count` plus destination region.
    paths: Vec<Path>,
    region_count: usize,
    minimum_delay: Nanos,
}

impl Paths {
    /// `get_path` returns the conditions from one region to another.
    pub fn new(attachments: Vec<Attachment>, get_path: impl Fn(usize, usize) -> Path) -> Self {
        let region_count = attachments.iter().map(|node| node.region + 1).max().unwrap_or(0);
        let paths: Vec<_> = (0..region_count * region_count)
            .map(|index| get_path(index / region_count, index % region_count))
            .map(|path| Path { delay: path.delay.max(PATH_DELAY_MIN), ..path })
            .collect();
        let minimum_delay = paths.iter().map(|path| path.delay).min().unwrap_or(PATH_DELAY_MIN);
        Self { attachments, paths, region_count, minimum_delay }
    }

    pub fn get_minimum_delay(&self) -> Nanos {
        self.minimum_delay
    }

    pub fn get_path(&self, source: usize, destination: usize) -> Path {
        let (source, destination) = (&self.attachments[source], &self.attachments[destination]);
        let path = *self.get_region_path(source.region, destination.region);
        Path { delay: path.delay + source.extra_delay.abs_diff(destination.extra_delay), ..path }
    }

    pub fn get_region_path(&self, source_region: usize, destination_region: usize) -> &Path {
        &self.paths[source_region * self.region_count + destination_region]
    }

    /// Returns the round-trip time without queueing or jitter.
    pub fn get_base_rtt(&self, source: usize, destination: usize) -> Nanos {
        self.get_path(source, destination).delay + self.get_path(destination, source).delay
    }

    /// Returns whether every packet from `source` to `destination` is dropped.
    pub fn is_blocked(&self, source: usize, destination: usize) -> bool {
        let outbound = self.attachments[source].partition;
        let inbound = self.attachments[destination].partition;
        let is_partitioned = outbound != inbound
            && (outbound.is_some() || inbound.is_some_and(|inbound| !inbound.is_outbound_only));
        is_partitioned || self.get_path(source, destination).loss_rate >= 1.0
    }

    /// Returns how many bytes the slower of the two links transmits in `duration`.
    pub fn get_bottleneck_bytes(&self, source: usize, destination: usize, duration: Nanos) -> u32 {
        let uplink = self.attachments[source].uplink_nanos_per_byte;
        let downlink = self.attachments[destination].downlink_nanos_per_byte;
        (duration as f64 / uplink.max(downlink)) as u32
    }
}
