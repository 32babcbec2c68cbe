//! What is known about a faulty node before it starts.

use std::collections::BTreeMap;

use witness_commitment::{Hash, SecretKey};
use witness_scenario::{Effect, Plan, ProducerFault};

/// About 1 Gbit/s of the smallest flood messages.
const DEFAULT_FLOOD_MESSAGES_PER_S: u64 = 500_000;

#[derive(Clone, Debug)]
pub struct FaultConfig {
    /// The node's producer key. It signs the excess commitments of a producer fault, and the
    /// forgeries for heights at which the node is not scheduled.
    pub producer_key: SecretKey,
    /// By block hash. Kinds that need no protocol behavior are ignored: the backend applies them.
    pub producer_faults: BTreeMap<Hash, ProducerFault>,
    /// Limits a flood that the driver does not block. The total over all peers; at least 1.
    pub flood_messages_per_s: u64,
}

impl FaultConfig {
    /// Returns a configuration without producer faults.
    pub fn new(producer_key: SecretKey) -> Self {
        Self {
            producer_key,
            producer_faults: BTreeMap::new(),
            flood_messages_per_s: DEFAULT_FLOOD_MESSAGES_PER_S,
        }
    }

    /// Takes the faults of the blocks that `node_index` produces. Any `producer_key` will do for a
    /// node that produces none.
    pub fn from_plan(plan: &Plan, node_index: usize, producer_key: SecretKey) -> Self {
        let producer_faults = (plan.blocks.iter())
            .filter(|block| block.producer == node_index)
            .filter_map(|block| Some((Hash(block.block_hash), block.fault?)))
            .collect();
        Self { producer_faults, ..Self::new(producer_key) }
    }
}

/// Marks the nodes that may have to deviate from the protocol, and so need a [`crate::FaultyEngine`]
/// from their start. If the adversaries are selected only during the run, that is every node.
pub fn mark_faulty_nodes(plan: &Plan) -> Vec<bool> {
    let mut is_faulty = vec![false; plan.nodes.len()];
    let selections = plan.select_static_nodes();
    for (index, disruption) in plan.disruptions.iter().enumerate() {
        match (disruption.effect, &selections) {
            (Effect::Fault(_), _) => {}
            (Effect::Adversary(_), None) => is_faulty.fill(true),
            (Effect::Adversary(_), Some(selections)) => {
                selections[index].iter().for_each(|&node| is_faulty[node] = true);
            }
        }
    }
    for block in &plan.blocks {
        is_faulty[block.producer] |= block.fault.is_some_and(|fault| match fault {
            ProducerFault::BogusCommitment
            | ProducerFault::Equivocate
            | ProducerFault::WithholdWitness { .. }
            | ProducerFault::FloodCommitments { .. } => true,
            ProducerFault::InvalidWitness
            | ProducerFault::FutureHeight { .. }
            | ProducerFault::SkipPublish
            | ProducerFault::Failover { .. }
            | ProducerFault::CrashAfterPublish { .. } => false,
        });
    }
    is_faulty
}
