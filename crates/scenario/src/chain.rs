//! Producer turns, schedule versions and blocks.

use rand::Rng;

use crate::producer_fault::resolve_producer_faults;
use crate::producer_pool::ProducerPool;
use crate::random::{derive_bytes, derive_rng};
use crate::{Disruption, Node, ProducerFault, Scenario, ScenarioError, WitnessSizes};

/// One publish call.
#[derive(Clone, Debug, PartialEq)]
pub struct Block {
    /// The index in [`crate::Plan::blocks`].
    pub sequence: usize,
    /// The scenario's `block_index`. The two blocks of a failover share it.
    pub index: usize,
    /// `index + 1`.
    pub height: u64,
    pub block_hash: [u8; 32],
    /// The index of the producing node.
    pub producer: usize,
    pub publish_ms: i64,
    pub witness_len: u64,
    /// The seed of the witness's bytes.
    pub witness_seed: [u8; 32],
    /// In a failover, the replaced block has the fault and the successor's block has none.
    pub fault: Option<ProducerFault>,
}

impl Block {
    /// Whether every honest node is expected to get the witness in the end.
    pub fn is_deliverable(&self) -> bool {
        match self.fault {
            None
            | Some(ProducerFault::InvalidWitness | ProducerFault::CrashAfterPublish { .. }) => true,
            Some(ProducerFault::WithholdWitness { served_fraction }) => served_fraction >= 1.0,
            Some(_) => false,
        }
    }
}

/// One `PUT /v1/schedule` with a single turn. Versions rise with `at_ms`.
///
/// Nodes need a schedule to become ready, so a backend supplies version 1 when a node starts,
/// whatever its `at_ms`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ScheduleUpdate {
    pub version: u64,
    pub at_ms: i64,
    pub first_height: u64,
    pub last_height: u64,
    /// The index of the producing node.
    pub producer: usize,
}

pub(crate) fn build_chain(
    scenario: &Scenario,
    regions: &[String],
    nodes: &[Node],
    disruptions: &[Disruption],
) -> Result<(Vec<Block>, Vec<ScheduleUpdate>), ScenarioError> {
    let chain = &scenario.chain;
    let faults = resolve_producer_faults(scenario)?;
    let pool = ProducerPool::new(scenario, regions, nodes, disruptions)?;
    let mut blocks: Vec<Block> = Vec::with_capacity(chain.block_count);
    let mut updates = Vec::new();
    let mut publish_ms = 0;

    for index in 0..chain.block_count {
        let turn_index = index / chain.rotation_block_count;
        let height = index as u64 + 1;
        let last_height = ((turn_index + 1) * chain.rotation_block_count).min(chain.block_count);
        let mut schedule_producer = |producer, at_ms| {
            let (first_height, last_height) = (height, last_height as u64);
            updates.push(ScheduleUpdate { version: 0, at_ms, first_height, last_height, producer });
        };
        let previous = blocks.last().map(|block| block.producer);
        let producer = match previous {
            Some(previous) if index % chain.rotation_block_count != 0 => previous,
            _ => {
                let producer = pool.draw_turn_producer(turn_index, previous)?;
                schedule_producer(producer, publish_ms - chain.schedule_lead_ms);
                producer
            }
        };
        let fault = faults.get(&index).copied();
        let mut add_block = |producer, publish_ms, fault| {
            let sequence = blocks.len();
            blocks.push(Block {
                sequence,
                index,
                height,
                block_hash: derive_bytes(scenario.seed, "block hash", &[sequence]),
                producer,
                publish_ms,
                witness_len: draw_witness_len(scenario, index),
                witness_seed: derive_bytes(scenario.seed, "witness", &[sequence]),
                fault,
            });
        };
        add_block(producer, publish_ms, fault);
        if let Some(ProducerFault::Failover { after_ms }) = fault {
            // The successor takes the rest of the turn. Its schedule version arrives halfway
            // between the two publish calls, and later blocks skip the slots that have passed.
            let successor = pool.draw_successor(turn_index, index, producer)?;
            schedule_producer(successor, publish_ms + after_ms / 2);
            add_block(successor, publish_ms + after_ms, None);
            publish_ms += after_ms - after_ms % chain.block_interval_ms;
        }
        publish_ms += chain.block_interval_ms;
    }

    updates.sort_by_key(|update| update.at_ms);
    updates.iter_mut().zip(1..).for_each(|(update, version)| update.version = version);
    Ok((blocks, updates))
}

fn draw_witness_len(scenario: &Scenario, block_index: usize) -> u64 {
    match &scenario.chain.witness_kib {
        WitnessSizes::Cycled(sizes_kib) => sizes_kib[block_index % sizes_kib.len()] * 1024,
        WitnessSizes::Uniform(bounds) => derive_rng(scenario.seed, "witness_len", &[block_index])
            .random_range(bounds.min * 1024..=bounds.max * 1024),
    }
}
