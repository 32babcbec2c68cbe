//! Divides the time of one transfer among the causes of [`Waits`]. Nothing here feeds a decision.
//!
//! Each interval between two samples goes first to an overdue timer, then to the bytes that the link
//! carried at its estimated rate, and the rest to the transfer's state at the interval's start.

use witness_transfer::{LinkProbe, TransferProbe};

use crate::{Activity, Counters, Flow, Timestamp, Waits};

/// The state of the whole node at one time.
#[derive(Clone, Copy, Debug)]
pub(crate) struct NodeSample {
    pub time: Timestamp,
    /// How long the event loop has been late.
    pub overdue_us: u64,
    pub link: LinkProbe,
    pub counters: Counters,
}

#[derive(Debug)]
pub(crate) struct WaitMeter {
    node: NodeSample,
    transfer: TransferProbe,
    /// The link time of bytes that were counted in a burst, which later intervals take.
    upload_carry_us: u64,
    download_carry_us: u64,
}

impl WaitMeter {
    pub fn new(node: NodeSample, transfer: TransferProbe) -> Self {
        Self { node, transfer, upload_carry_us: 0, download_carry_us: 0 }
    }

    /// Adds the interval since the previous sample to `activity`.
    pub fn add_sample(
        &mut self,
        node: NodeSample,
        transfer: Option<TransferProbe>,
        has_download: bool,
        activity: &mut Activity,
    ) {
        let previous = std::mem::replace(&mut self.node, node);
        let state = std::mem::replace(&mut self.transfer, transfer.unwrap_or_default());
        let elapsed_us = node.time - previous.time;
        activity.duration_us += elapsed_us;
        activity.frame_count += node.counters.frames_received - previous.counters.frames_received;

        let pacer_totals_us = node.link.pacer_totals_us.iter().zip(previous.link.pacer_totals_us);
        let paced_us = pacer_totals_us.map(|(total, previous)| total.saturating_sub(previous));
        self.upload_carry_us += paced_us.max().unwrap_or(0);
        let Activity { upload, download, .. } = activity;
        record_estimate(upload, previous.link.uplink_mbit);
        let waits = &mut upload.waits;
        let idle_us = add_busy_time(waits, elapsed_us, node.overdue_us, &mut self.upload_carry_us);
        match state.is_servable {
            true => {
                split_time(idle_us, state.blocked_share, &mut waits.socket_us, &mut waits.peers_us)
            }
            false => waits.disk_us += idle_us,
        }
        if !has_download {
            return;
        }

        let byte_count =
            node.counters.chunk_bytes_received - previous.counters.chunk_bytes_received;
        self.download_carry_us += (byte_count as f64 * previous.link.download_byte_us) as u64;
        record_estimate(download, previous.link.downlink_mbit);
        let waits = &mut download.waits;
        let idle_us =
            add_busy_time(waits, elapsed_us, node.overdue_us, &mut self.download_carry_us);
        let offered_us = if state.has_memory { &mut waits.peers_us } else { &mut waits.memory_us };
        split_time(idle_us, state.offered_share, offered_us, &mut waits.offers_us);
    }
}

/// Adds `share` of `duration_us` to `share_us`, and the rest to `rest_us`.
fn split_time(duration_us: u64, share: f64, share_us: &mut u64, rest_us: &mut u64) {
    let part_us = (duration_us as f64 * share) as u64;
    *share_us += part_us;
    *rest_us += duration_us - part_us;
}

fn record_estimate(flow: &mut Flow, mbit: f64) {
    let mbit = (mbit.round() as u64).max(1);
    let is_first = flow.estimate_max_mbit == 0;
    flow.estimate_min_mbit = if is_first { mbit } else { flow.estimate_min_mbit.min(mbit) };
    flow.estimate_max_mbit = flow.estimate_max_mbit.max(mbit);
}

/// Counts the overdue and the paced part of an interval, and returns its rest. The link also
/// carries bytes while the event loop is late, so the whole interval reduces `carry_us`.
fn add_busy_time(waits: &mut Waits, elapsed_us: u64, overdue_us: u64, carry_us: &mut u64) -> u64 {
    let core_us = overdue_us.min(elapsed_us);
    let pacer_us = (*carry_us).min(elapsed_us - core_us);
    *carry_us = carry_us.saturating_sub(elapsed_us);
    waits.core_us += core_us;
    waits.pacer_us += pacer_us;
    elapsed_us - core_us - pacer_us
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Takes each sample's time, overdue time and received bytes, at one byte per microsecond.
    fn measure_waits(transfer: TransferProbe, samples: &[(u64, u64, u64)]) -> Activity {
        let build_sample = |(time, overdue_us, chunk_bytes_received)| NodeSample {
            time,
            overdue_us,
            link: LinkProbe { download_byte_us: 1.0, ..Default::default() },
            counters: Counters { chunk_bytes_received, ..Default::default() },
        };
        let mut meter = WaitMeter::new(build_sample((0, 0, 0)), transfer);
        let mut activity = Activity::default();
        for sample in samples {
            meter.add_sample(build_sample(*sample), Some(transfer), true, &mut activity);
        }
        activity
    }

    #[test]
    fn spreads_a_burst_over_later_intervals_and_splits_the_rest_by_state() {
        let transfer = TransferProbe {
            is_servable: true,
            blocked_share: 0.5,
            has_memory: true,
            offered_share: 0.25,
        };
        let activity = measure_waits(transfer, &[(100, 0, 200), (600, 0, 200), (1600, 1000, 200)]);
        let late = Waits { core_us: 1000, ..Default::default() };
        let expected = Waits { pacer_us: 200, peers_us: 100, offers_us: 300, ..late };
        assert_eq!(activity.download.waits, expected);
        assert_eq!(activity.upload.waits, Waits { socket_us: 300, peers_us: 300, ..late });
    }

    #[test]
    fn names_a_missing_commitment_and_missing_memory() {
        let transfer = TransferProbe { offered_share: 1.0, ..Default::default() };
        let activity = measure_waits(transfer, &[(100, 0, 0)]);
        assert_eq!(activity.upload.waits, Waits { disk_us: 100, ..Default::default() });
        assert_eq!(activity.download.waits, Waits { memory_us: 100, ..Default::default() });
    }
}
