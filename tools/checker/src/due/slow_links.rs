//! Which nodes have links that cannot carry a witness by the deadline.

use std::borrow::Cow;

use witness_scenario::{Block, Plan};

use super::Obligation;
use crate::NodeIndex;
use crate::run::has_overlap;

/// Link rates include framing, so a witness takes this much more than its length.
const FRAMING_PERCENT: u64 = 6;
/// The share of a saturated link that must carry witnesses and their framing.
const GOODPUT_FRACTION_MIN: f64 = 0.9;

impl<'a> Obligation<'a> {
    /// Returns the plan with the rates of the nodes that were throttled around this block.
    pub(super) fn apply_throttles(&self) -> Cow<'a, Plan> {
        let mut plan = Cow::Borrowed(self.run.plan);
        for (index, timeline) in self.run.nodes.iter().enumerate() {
            for (period, mbit) in &timeline.throttles {
                if has_overlap(period, &self.get_window_with_recovery()) {
                    let node = &mut plan.to_mut().nodes[index];
                    for rate_mbit in [&mut node.uplink_mbit, &mut node.downlink_mbit] {
                        *rate_mbit = Some(rate_mbit.map_or(*mbit, |rate| rate.min(*mbit)));
                    }
                }
            }
        }
        plan
    }

    /// Whether the node's downlink cannot take the witness by the deadline, after the preceding
    /// witnesses that still occupy it.
    pub(super) fn is_too_slow(&self, plan: &Plan, node: NodeIndex) -> bool {
        let Some(current_mbit) = plan.nodes[node].downlink_mbit else { return false };
        let own_mbit = self.run.plan.nodes[node].downlink_mbit.unwrap_or(f64::INFINITY);
        let duration_us = self.run.get_deadline_duration_us();
        let mut idle_us = f64::NEG_INFINITY;
        for block in &plan.blocks[..=self.block.sequence] {
            let window = block.publish_ms * 1000..block.publish_ms * 1000 + duration_us;
            let is_throttled = block.sequence == self.block.sequence
                || self.run.nodes[node].throttles.iter().any(|it| has_overlap(&it.0, &window));
            let rate_mbit = if is_throttled { current_mbit } else { own_mbit };
            idle_us = idle_us.max(window.start as f64)
                + add_framing(block.witness_len) as f64 * 8.0 / rate_mbit;
        }
        let delay_us = plan.get_link(self.block.producer, node).rtt_ms * 1e3 / 2.0;
        idle_us + delay_us > (self.block.publish_ms * 1000 + self.get_duration_us()) as f64
    }

    /// Returns the usual deadline plus the time that the slowest connected node needs for this
    /// witness and its backlog, if its links carry them in order at `GOODPUT_FRACTION_MIN`.
    pub(super) fn compute_bound_duration_us(&self) -> i64 {
        let (plan, is_connected) = (self.apply_throttles(), self.mark_nodes(&self.connected));
        // The floor of so many bytes is their transfer time, next to which the delay vanishes.
        let witness_len = 1 << 50;
        let long_block = Block { witness_len, ..self.block.clone() };
        let byte_ms = plan.get_floor_ms_among(&long_block, &is_connected) / witness_len as f64;
        let idle_ms =
            plan.blocks[..=self.block.sequence].iter().fold(f64::MIN, |idle_ms, block| {
                let transfer_ms = add_framing(block.witness_len) as f64 * byte_ms;
                idle_ms.max(block.publish_ms as f64) + transfer_ms / GOODPUT_FRACTION_MIN
            });
        let empty_block = Block { witness_len: 0, ..long_block };
        let delay_ms = plan.get_floor_ms_among(&empty_block, &is_connected);
        let backlog_ms = idle_ms - self.block.publish_ms as f64;
        ((backlog_ms + delay_ms) * 1e3) as i64 + self.run.get_deadline_duration_us()
    }

    /// Slow links on the way to a node lift the deadline for that node, not for the block.
    pub(super) fn unmark_nodes_behind_slow_uplinks(&self, plan: &Plan, is_usable: &mut [bool]) {
        let producer = self.block.producer;
        let is_forwarding = self.mark_nodes(&self.list_connected(&[producer], is_usable));
        let bit_count = add_framing(self.block.witness_len) as f64 * 8.0;
        for (node, mbit) in plan.list_bottlenecks_mbit(producer, &is_forwarding).iter().enumerate()
        {
            let delay_us = plan.get_link(producer, node).rtt_ms * 1e3 / 2.0;
            is_usable[node] &=
                mbit.is_none_or(|it| bit_count / it + delay_us <= self.get_duration_us() as f64);
        }
    }
}

pub(super) fn add_framing(witness_len: u64) -> u64 {
    witness_len * (100 + FRAMING_PERCENT) / 100
}
