//! The latency of each block. An undelivered witness has infinite latency, written as `null`.

use serde::{Deserialize, Serialize};

use crate::due::Obligation;
use crate::run::{NEVER_US, Run};
use crate::violation::convert_to_ms;
use crate::{Exemption, NodeIndex};

/// Times count from the start of the block's publish call. They cover the due nodes; where the
/// deadline does not apply, they cover the running honest nodes connected to the producer.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct BlockReport {
    pub index: usize,
    pub producer: NodeIndex,
    pub witness_len: u64,
    /// The start of the publish call, from the planned start of the first one.
    pub publish_ms: f64,
    pub floor_ms: f64,
    /// What replaces the deadline for the nodes whose links are too slow for it, if there are any.
    pub bound_ms: Option<f64>,
    /// Until the last validator had read the last byte: the completion latency.
    pub last_node_ms: Option<f64>,
    /// Until 2/3 of all nodes had the witness, or all covered nodes if those are fewer.
    pub two_thirds_ms: Option<f64>,
    /// Until the last relay held the witness, with or without its header.
    pub last_held_ms: Option<f64>,
    /// The node that determines `last_node_ms`.
    pub last_node: Option<NodeIndex>,
    /// The read times at the 0th, 5th, ... 100th percentile of the covered nodes.
    pub read_percentiles_ms: Vec<Option<f64>>,
    /// 0 where the deadline does not apply.
    pub due_node_count: usize,
    pub undelivered_node_count: usize,
    pub exemption: Option<Exemption>,
}

impl BlockReport {
    pub(crate) fn measure(
        run: &Run,
        obligation: &Obligation,
        relaxed: Option<&Obligation>,
    ) -> Self {
        let Obligation { block, publish_us, exemption, ref receivers, .. } = *obligation;
        let deliveries = &run.blocks[block.sequence].deliveries;
        let get_latency_ms =
            |time_us: i64| (time_us < NEVER_US).then(|| convert_to_ms(time_us - publish_us));

        // A node whose late header left it no read deadline counts only if it was on time anyway.
        let mut reads: Vec<(i64, NodeIndex)> = (receivers.iter())
            .map(|&node| (deliveries[node].read_us.unwrap_or(NEVER_US), node))
            .filter(|&(read_us, node)| {
                read_us <= obligation.deadline_us || obligation.get_read_deadline_us(node).is_some()
            })
            .collect();
        reads.sort_unstable();
        let get_rank_ms = |rank: usize| {
            let index = rank.clamp(1, reads.len().max(1)) - 1;
            reads.get(index).and_then(|&(read_us, _)| get_latency_ms(read_us))
        };
        let held_times_us = receivers.iter().map(|&it| deliveries[it].held_us.unwrap_or(NEVER_US));

        Self {
            index: block.index,
            producer: block.producer,
            witness_len: block.witness_len,
            publish_ms: convert_to_ms(publish_us),
            floor_ms: obligation.floor_ms,
            bound_ms: relaxed.map(|relaxed| convert_to_ms(relaxed.get_duration_us())),
            last_node_ms: get_rank_ms(reads.len()),
            // The producer is one of the 2/3.
            two_thirds_ms: get_rank_ms((run.plan.list_members(None).count() * 2).div_ceil(3) - 1),
            last_held_ms: held_times_us.max().and_then(get_latency_ms),
            last_node: reads.last().map(|&(_, node)| node),
            read_percentiles_ms: (0..=20)
                .map(|step| get_rank_ms((reads.len() * step).div_ceil(20)))
                .collect(),
            due_node_count: if exemption.is_none() { receivers.len() } else { 0 },
            undelivered_node_count: reads.iter().filter(|read| read.0 == NEVER_US).count(),
            exemption,
        }
    }
}
