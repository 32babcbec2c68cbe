//! Producer turns, schedule versions and blocks.

use std::collections::{BTreeMap, BTreeSet};

use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use serde::{Deserialize, Serialize};

use crate::error::require;
use crate::network::find_region;
use crate::random::{derive_bytes, derive_rng};
use crate::validation::{KindParameters, check_duration, check_range, list_selections};
use crate::{
    Disruption, Node, ProducerFaultKind, ProducerFaultSection, Scenario, ScenarioError,
    WitnessSizes,
};

/// How long the producer of a `crash_after_publish` block stays down.
pub const PRODUCER_RESTART_DELAY_MS: i64 = 1000;
const FLOOD_COMMITMENT_COUNT_MAX: u32 = 1_000_000;

/// One publish call.
#[derive(Clone, Debug, PartialEq)]
pub struct Block {
    /// The position in [`crate::Plan::blocks`].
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

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ProducerFault {
    InvalidWitness,
    BogusCommitment,
    Equivocate,
    WithholdWitness { served_fraction: f64 },
    FloodCommitments { count: u32 },
    Failover { after_ms: i64 },
    CrashAfterPublish { after_ms: i64 },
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

impl ProducerFault {
    /// Returns the `kind` as the file spells it.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::InvalidWitness => "invalid_witness",
            Self::BogusCommitment => "bogus_commitment",
            Self::Equivocate => "equivocate",
            Self::WithholdWitness { .. } => "withhold_witness",
            Self::FloodCommitments { .. } => "flood_commitments",
            Self::Failover { .. } => "failover",
            Self::CrashAfterPublish { .. } => "crash_after_publish",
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

fn resolve_producer_faults(
    scenario: &Scenario,
) -> Result<BTreeMap<usize, ProducerFault>, ScenarioError> {
    let mut faults = BTreeMap::new();
    for (index, section) in scenario.producer_faults.iter().enumerate() {
        let &ProducerFaultSection { kind, block_index, served_fraction, count, after_ms } = section;
        let mut parameters = KindParameters::new(
            format!("producer_faults[{index}]"),
            &[
                ("served_fraction", served_fraction.is_some()),
                ("count", count.is_some()),
                ("after_ms", after_ms.is_some()),
            ],
        );
        let check_fraction = |key: &str, value| check_range(key, value, 0.0, 1.0);
        let check_count = |key: &str, value| check_range(key, value, 1, FLOOD_COMMITMENT_COUNT_MAX);
        let fault = match kind {
            ProducerFaultKind::InvalidWitness => ProducerFault::InvalidWitness,
            ProducerFaultKind::BogusCommitment => ProducerFault::BogusCommitment,
            ProducerFaultKind::Equivocate => ProducerFault::Equivocate,
            ProducerFaultKind::WithholdWitness => ProducerFault::WithholdWitness {
                served_fraction: parameters.take_value(
                    "served_fraction",
                    served_fraction,
                    check_fraction,
                )?,
            },
            ProducerFaultKind::FloodCommitments => ProducerFault::FloodCommitments {
                count: parameters.take_value("count", count, check_count)?,
            },
            ProducerFaultKind::Failover => ProducerFault::Failover {
                after_ms: parameters.take_value("after_ms", after_ms, check_duration)?,
            },
            ProducerFaultKind::CrashAfterPublish => ProducerFault::CrashAfterPublish {
                after_ms: parameters.take_value("after_ms", after_ms, check_duration)?,
            },
        };
        parameters.reject_unused()?;
        let key = parameters.get_key("block_index");
        check_range(&key, block_index, 0, scenario.chain.block_count - 1)?;
        let is_first = faults.insert(block_index, fault).is_none();
        require!(is_first, key, "block {block_index} already has a producer fault");
    }
    Ok(faults)
}

/// The nodes that may produce.
struct ProducerPool<'a> {
    scenario: &'a Scenario,
    regions: &'a [String],
    candidates: Vec<&'a Node>,
}

impl<'a> ProducerPool<'a> {
    fn new(
        scenario: &'a Scenario,
        regions: &'a [String],
        nodes: &'a [Node],
        disruptions: &[Disruption],
    ) -> Result<Self, ScenarioError> {
        let selections = list_selections(scenario);
        let named: BTreeSet<usize> =
            selections.iter().flat_map(|item| item.1.indexes.iter().flatten()).copied().collect();
        for index in scenario.chain.producer_indexes.iter().flatten() {
            require!(
                !named.contains(index),
                "chain.producer_indexes",
                "node {index} cannot produce, because a nodes.indexes list names it"
            );
        }
        let mut candidates = Vec::new();
        for (region_index, region) in regions.iter().enumerate() {
            let mut members: Vec<&Node> = (nodes.iter())
                .filter(|node| node.region_index == region_index && !named.contains(&node.index))
                .filter(|node| {
                    scenario.chain.private_producers.is_none_or(|value| value == node.is_private)
                })
                .collect();
            // A disruption that never ends cannot take any later producer. With many turns every
            // node would be one, so the share that such disruptions need never produces.
            let reserved_fraction: f64 = (disruptions.iter())
                .filter(|disruption| disruption.end_ms.is_none())
                .map(|disruption| &disruption.selection)
                .filter(|selection| selection.region.as_ref().is_none_or(|name| name == region))
                .filter_map(|selection| selection.fraction)
                .sum();
            let kept_count = (members.len() as f64 * (1.0 - reserved_fraction)) as usize;
            members.shuffle(&mut derive_rng(scenario.seed, "producer pool", &[region_index]));
            members.truncate(kept_count.max(1));
            candidates.extend(members);
        }
        Ok(Self { scenario, regions, candidates })
    }

    /// Returns the candidates of the turn's region, or all candidates if it has none configured.
    fn list_turn_candidates(&self, turn_index: usize) -> Vec<usize> {
        let region_index = (self.scenario.chain.producer_regions.as_ref())
            .map(|names| find_region(self.regions, &names[turn_index % names.len()]));
        (self.candidates.iter())
            .filter(|node| region_index.is_none_or(|index| index == node.region_index))
            .map(|node| node.index)
            .collect()
    }

    fn draw_turn_producer(
        &self,
        turn_index: usize,
        previous: Option<usize>,
    ) -> Result<usize, ScenarioError> {
        if let Some(indexes) = &self.scenario.chain.producer_indexes {
            return Ok(indexes[turn_index % indexes.len()]);
        }
        let mut candidates = self.list_turn_candidates(turn_index);
        if candidates.len() > 1 {
            candidates.retain(|&index| Some(index) != previous);
        }
        let mut rng = derive_rng(self.scenario.seed, "turn producer", &[turn_index]);
        candidates.choose(&mut rng).copied().ok_or_else(|| {
            let reason = format!(
                "no node can produce turn {turn_index}: producer_regions, private_producers and \
                 the nodes.indexes lists exclude all of them"
            );
            ScenarioError::new("chain", reason)
        })
    }

    /// Prefers the turn's region, and falls back to the whole network.
    fn draw_successor(
        &self,
        turn_index: usize,
        block_index: usize,
        replaced: usize,
    ) -> Result<usize, ScenarioError> {
        let mut rng = derive_rng(self.scenario.seed, "successor", &[block_index]);
        let all_candidates = self.candidates.iter().map(|node| node.index).collect();
        [self.list_turn_candidates(turn_index), all_candidates]
            .into_iter()
            .find_map(|mut candidates| {
                candidates.retain(|&index| index != replaced);
                candidates.choose(&mut rng).copied()
            })
            .ok_or_else(|| {
                let reason =
                    format!("the failover at block {block_index} has no possible successor");
                ScenarioError::new("producer_faults", reason)
            })
    }
}
