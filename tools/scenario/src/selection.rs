//! Which nodes a `nodes` table takes.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use rand::seq::SliceRandom;

use crate::network::find_region;
use crate::random::derive_rng;
use crate::{
    Disruption, Effect, Fault, NodeSelection, PRODUCER_RESTART_DELAY_MS, Plan, ProducerFault,
    RECOVERY_MS, SelectionOrder,
};

/// What a backend sees when a selection with `select` is made. Other selections ignore it.
#[derive(Clone, Debug, Default)]
pub struct Observations {
    /// Bytes served so far, by node index. A missing entry counts as 0.
    pub served_bytes: Vec<u64>,
    /// The peers of the producer of [`Plan::get_current_block`].
    pub producer_peers: Vec<usize>,
}

/// Rounds down, to at least one node unless `fraction` is 0.
pub(crate) fn apply_fraction(fraction: f64, node_count: usize) -> usize {
    // The epsilon keeps products such as 0.29 × 100 from rounding down to 28.
    let count = (fraction * node_count as f64 + 1e-9) as usize;
    count.max(usize::from(fraction > 0.0))
}

impl Plan {
    /// Returns the nodes of the next disruption, ascending. `earlier` has the results for all
    /// disruptions before it, so its index is `earlier.len()`.
    ///
    /// Skips the nodes that are faulty at its start and those that produce while it lasts. The
    /// result is smaller than requested, or empty, if too few nodes remain.
    pub fn select_nodes(&self, earlier: &[Vec<usize>], observations: &Observations) -> Vec<usize> {
        let disruption = &self.disruptions[earlier.len()];
        let mut excluded = self.list_producers_during(disruption);
        for (other, nodes) in self.disruptions.iter().zip(earlier) {
            if other.is_active_at(disruption.start_ms) {
                excluded.extend(nodes);
            }
        }
        if disruption.selection.indexes.is_none() {
            // Taking a node that a later section names would cancel that section's effect on it.
            let later = self.disruptions[earlier.len() + 1..].iter();
            let overlapping = later.take_while(|other| disruption.is_active_at(other.start_ms));
            excluded.extend(overlapping.flat_map(|other| other.selection.indexes.iter().flatten()));
        }
        self.apply_selection(&disruption.key, &disruption.selection, &excluded, observations)
    }

    /// Returns the nodes of every disruption, or `None` if one depends on [`Observations`].
    pub fn select_static_nodes(&self) -> Option<Vec<Vec<usize>>> {
        let mut selections = Vec::new();
        for disruption in &self.disruptions {
            if disruption.selection.select.is_some() {
                return None;
            }
            selections.push(self.select_nodes(&selections, &Observations::default()));
        }
        Some(selections)
    }

    /// Returns the nodes of `readers[reader_index]`, ascending, as selected at time 0.
    pub fn select_reader_nodes(
        &self,
        reader_index: usize,
        observations: &Observations,
    ) -> Vec<usize> {
        let key = format!("readers[{reader_index}]");
        self.select_any_nodes(&key, &self.scenario.readers[reader_index].nodes, observations)
    }

    /// Applies `selection` to all nodes, producers and faulty ones included.
    pub(crate) fn select_any_nodes(
        &self,
        key: &str,
        selection: &NodeSelection,
        observations: &Observations,
    ) -> Vec<usize> {
        self.apply_selection(key, selection, &BTreeSet::new(), observations)
    }

    /// Returns the producers whose block interval overlaps the disruption or the recovery from it.
    fn list_producers_during(&self, disruption: &Disruption) -> BTreeSet<usize> {
        // A policer leaves its node healthy.
        if matches!(disruption.effect, Effect::Fault(Fault::PoliceUplink { .. })) {
            return BTreeSet::new();
        }
        let schedule_delay_ms = match disruption.effect {
            Effect::Fault(Fault::DelaySchedule { delay_ms }) => {
                delay_ms.max(self.scenario.chain.schedule_lead_ms)
            }
            _ => 0,
        };
        let end_ms =
            disruption.end_ms.map_or(i64::MAX, |end| end + schedule_delay_ms + RECOVERY_MS);
        let interval_ms = self.scenario.chain.block_interval_ms.max(RECOVERY_MS);
        let is_overlapping = |block: &&crate::Block| {
            let downtime_ms = match block.fault {
                Some(ProducerFault::CrashAfterPublish { after_ms }) => {
                    after_ms + PRODUCER_RESTART_DELAY_MS
                }
                _ => 0,
            };
            block.publish_ms < end_ms
                && disruption.start_ms < block.publish_ms + interval_ms + downtime_ms
        };
        self.blocks.iter().filter(is_overlapping).map(|block| block.producer).collect()
    }

    fn apply_selection(
        &self,
        key: &str,
        selection: &NodeSelection,
        excluded: &BTreeSet<usize>,
        observations: &Observations,
    ) -> Vec<usize> {
        if let Some(indexes) = &selection.indexes {
            let indexes: BTreeSet<usize> = indexes.iter().copied().collect();
            return indexes.difference(excluded).copied().collect();
        }
        let named_group = self.scenario.find_follower_group(selection.follower_group.as_deref());
        let mut selected: Vec<usize> = (self.list_networks())
            .filter(|network| named_group.is_none() || *network == named_group)
            .flat_map(|it| self.select_fraction(key, selection, it, excluded, observations))
            .collect();
        selected.sort_unstable();
        selected
    }

    fn select_fraction(
        &self,
        key: &str,
        selection: &NodeSelection,
        follower_group: Option<usize>,
        excluded: &BTreeSet<usize>,
        observations: &Observations,
    ) -> Vec<usize> {
        let region_index = selection.region.as_ref().map(|name| find_region(&self.regions, name));
        let mut candidates: Vec<usize> = (self.list_members(follower_group))
            .filter(|node| region_index.is_none_or(|index| index == node.region_index))
            .map(|node| node.index)
            .collect();
        let count = apply_fraction(selection.fraction.unwrap_or_default(), candidates.len());
        // The sorts are stable, so the shuffle also breaks their ties.
        candidates.shuffle(&mut derive_rng(self.scenario.seed, key, follower_group.as_slice()));
        candidates.retain(|index| !excluded.contains(index));
        match selection.select {
            Some(SelectionOrder::Busiest) => candidates.sort_by_key(|&index| {
                Reverse(observations.served_bytes.get(index).copied().unwrap_or(0))
            }),
            Some(SelectionOrder::ProducerNeighbors) => {
                candidates.sort_by_cached_key(|index| !observations.producer_peers.contains(index));
            }
            None => {}
        }
        candidates.truncate(count);
        candidates
    }
}
