//! Producer turns, schedule versions and blocks.

use std::collections::BTreeMap;

use rand::Rng;

use crate::error::require;
use crate::producer_fault::resolve_producer_faults;
use crate::producer_pool::ProducerPool;
use crate::random::{derive_bytes, derive_rng};
use crate::validation::check_range;
use crate::{Disruption, Node, ProducerFault, Scenario, ScenarioError, WitnessSizes};

/// The time between the validators' rollback and the first publish of the new branch, beyond any lead of
/// its headers. The reopened heights need a catch-up, like those of a returning node.
const ROLLBACK_HALT_MS: i64 = 2000;

/// One publish call.
#[derive(Clone, Debug, PartialEq)]
pub struct Block {
    /// The index in [`crate::Plan::blocks`].
    pub sequence: usize,
    /// The scenario's `block_index`. The two blocks of a failover share it.
    pub index: usize,
    /// `index + 1`, unless the scenario has a reorg or a `future_height`.
    pub height: u64,
    /// The number of earlier rollbacks.
    pub epoch: u64,
    /// Whether a later rollback abandons this height.
    pub is_rolled_back: bool,
    /// The lowest height of this and all later blocks of its epoch.
    pub lowest_pending_height: u64,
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
    /// Whether the producer makes the publish call.
    pub fn is_published(&self) -> bool {
        self.fault != Some(ProducerFault::SkipPublish)
    }

    /// Whether the block joins the chain, so that validators get its header.
    pub fn has_header(&self) -> bool {
        !matches!(self.fault, Some(ProducerFault::FutureHeight { .. }))
    }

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
    let reorg_depths = resolve_reorgs(scenario)?;
    // By height, from 1. A new branch keeps the schedule of the heights that it replaces.
    let mut producers: Vec<usize> = Vec::new();
    let (mut tip_height, mut epoch): (u64, u64) = (0, 0);

    for index in 0..chain.block_count {
        let fault = faults.get(&index).copied();
        let (depth, is_rollback) = reorg_depths.get(&index).copied().unwrap_or_default();
        if is_rollback {
            epoch += 1;
            publish_ms += get_rollback_halt_ms(scenario);
        }
        require!(depth <= tip_height, "reorgs", "block {index} follows only {tip_height} heights");
        tip_height -= depth;
        let turn_index = tip_height as usize / chain.rotation_block_count;
        let (height, last_height) = match fault {
            Some(ProducerFault::FutureHeight { height }) => (height, height),
            _ => {
                tip_height += 1;
                let turn_end = (turn_index + 1) * chain.rotation_block_count;
                (tip_height, turn_end.min(chain.block_count) as u64)
            }
        };
        let mut schedule_producer = |producer, at_ms| {
            let first_height = height;
            updates.push(ScheduleUpdate { version: 0, at_ms, first_height, last_height, producer });
        };
        let (previous, lead_ms) = (producers.last().copied(), publish_ms - chain.schedule_lead_ms);
        let producer = if height > tip_height {
            let signer = pool.draw_successor(turn_index, index, previous.unwrap_or_default())?;
            schedule_producer(signer, lead_ms);
            signer
        } else if let Some(&producer) = producers.get(height as usize - 1) {
            require!(
                !matches!(fault, Some(ProducerFault::Failover { .. })),
                "producer_faults",
                "the failover at block {index} would deschedule the blocks before a reorg"
            );
            producer
        } else {
            let is_new_turn = producers.len().is_multiple_of(chain.rotation_block_count);
            let producer = match previous {
                Some(previous) if !is_new_turn => previous,
                _ => {
                    let producer = pool.draw_turn_producer(turn_index, previous)?;
                    schedule_producer(producer, lead_ms);
                    producer
                }
            };
            producers.push(producer);
            producer
        };
        let mut add_block = |producer, publish_ms, fault| {
            let sequence = blocks.len();
            blocks.push(Block {
                sequence,
                index,
                height,
                epoch,
                is_rolled_back: false,
                lowest_pending_height: height,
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
            producers[height as usize - 1] = successor;
            add_block(successor, publish_ms + after_ms, None);
            publish_ms += after_ms - after_ms % chain.block_interval_ms;
        }
        publish_ms += chain.block_interval_ms;
    }

    let (mut lowest_height, mut lowest_later_height) = (u64::MAX, u64::MAX);
    for block in blocks.iter_mut().rev() {
        if std::mem::replace(&mut epoch, block.epoch) != block.epoch {
            lowest_later_height = lowest_later_height.min(lowest_height);
            lowest_height = u64::MAX;
        }
        block.is_rolled_back = block.height >= lowest_later_height;
        lowest_height = lowest_height.min(block.height);
        block.lowest_pending_height = lowest_height;
    }
    updates.sort_by_key(|update| update.at_ms);
    updates.iter_mut().zip(1..).for_each(|(update, version)| update.version = version);
    Ok((blocks, updates))
}

pub(crate) fn get_rollback_halt_ms(scenario: &Scenario) -> i64 {
    ROLLBACK_HALT_MS - scenario.chain.header_delay_ms.min.min(0)
}

/// Returns the depth of each reorg, and whether it is a rollback, by the index of the block that begins its branch.
fn resolve_reorgs(scenario: &Scenario) -> Result<BTreeMap<usize, (u64, bool)>, ScenarioError> {
    let (mut depths, block_count) = (BTreeMap::new(), scenario.chain.block_count);
    for (index, reorg) in scenario.reorgs.iter().enumerate() {
        let key = |name| format!("reorgs[{index}].{name}");
        let first_index = check_range(&key("block_index"), reorg.block_index, 1, block_count - 1)?;
        let count = reorg.count.unwrap_or(1);
        check_range(&key("count"), count, 1, block_count - first_index)?;
        check_range(&key("depth"), reorg.depth, 1, first_index as u64)?;
        for block_index in first_index..first_index + count {
            let is_first = depths.insert(block_index, (reorg.depth, reorg.rollback)).is_none();
            require!(is_first, key("block_index"), "block {block_index} already begins a branch");
        }
    }
    Ok(depths)
}

fn draw_witness_len(scenario: &Scenario, block_index: usize) -> u64 {
    match &scenario.chain.witness_kib {
        WitnessSizes::Cycled(sizes_kib) => sizes_kib[block_index % sizes_kib.len()] * 1024,
        WitnessSizes::Uniform(bounds) => derive_rng(scenario.seed, "witness_len", &[block_index])
            .random_range(bounds.min * 1024..=bounds.max * 1024),
    }
}
