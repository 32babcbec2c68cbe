//! Which node produces each turn, and which one succeeds it in a failover.

use std::collections::BTreeSet;

use rand::seq::{IndexedRandom, SliceRandom};

use crate::error::require;
use crate::network::find_region;
use crate::random::derive_rng;
use crate::validation::list_selections;
use crate::{Disruption, Node, Scenario, ScenarioError};

/// The nodes that may produce.
pub(crate) struct ProducerPool<'a> {
    scenario: &'a Scenario,
    regions: &'a [String],
    candidates: Vec<&'a Node>,
}

impl<'a> ProducerPool<'a> {
    pub(crate) fn new(
        scenario: &'a Scenario,
        regions: &'a [String],
        nodes: &'a [Node],
        disruptions: &[Disruption],
    ) -> Result<Self, ScenarioError> {
        let selections = list_selections(scenario);
        let selected = selections.iter().flat_map(|item| item.1.indexes.iter().flatten());
        let omitted = scenario.rosters.iter().flat_map(|roster| &roster.omitted_indexes);
        let named: BTreeSet<usize> = selected.chain(omitted).copied().collect();
        for index in scenario.chain.producer_indexes.iter().flatten() {
            require!(
                !named.contains(index),
                "chain.producer_indexes",
                "node {index} cannot produce, because nodes.indexes or omitted_indexes names it"
            );
            require!(
                nodes[*index].has_validator && nodes[*index].follower_group.is_none(),
                "chain.producer_indexes",
                "node {index} cannot produce, because it is a follower or a sentry without headers"
            );
        }
        let mut candidates = Vec::new();
        for (region_index, region) in regions.iter().enumerate() {
            let mut members: Vec<&Node> = (nodes.iter())
                .filter(|node| node.region_index == region_index && !named.contains(&node.index))
                .filter(|node| node.has_validator && node.follower_group.is_none())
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
                .filter(|selection| selection.follower_group.is_none())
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

    pub(crate) fn draw_turn_producer(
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
    pub(crate) fn draw_successor(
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
                    format!("the fault at block {block_index} needs a second possible producer");
                ScenarioError::new("producer_faults", reason)
            })
    }
}
