//! The rosters of a managed topology, which every backend gives to its nodes.

use std::ops::Range;

use witness_protocol::{Roster, RosterNode};

use crate::{Node, Plan, PublicKeys, ScenarioError};

impl crate::Scenario {
    /// As [`Plan::is_observer`], for a public `node`.
    pub(crate) fn is_observer(&self, node: usize) -> bool {
        self.relay.observer_slots > Some(0)
            && !self.rosters.is_empty()
            && self.rosters.iter().all(|roster| roster.omitted_indexes.contains(&node))
    }
}

impl Plan {
    pub(crate) fn check_rosters(&self) -> Result<(), ScenarioError> {
        let is_empty = |roster_index: &usize| {
            self.list_networks().any(|network| {
                let mut sources = (self.list_members(network))
                    .filter(|it| !it.is_private && (network.is_none() || it.is_gateway()));
                sources.all(|it| self.is_omitted(it.index, *roster_index))
            })
        };
        (0..self.scenario.rosters.len()).find(is_empty).map_or(Ok(()), |index| {
            let key = format!("rosters[{index}].omitted_indexes");
            Err(ScenarioError::new(
                key,
                "must leave at least one public node, and one gateway of each follower group",
            ))
        })
    }

    /// Returns `rosters[roster_index]` of the validators or of a `follower_group`. It has version
    /// `roster_index + 1`. `get_address` takes a node index.
    pub fn build_roster(
        &self,
        follower_group: Option<usize>,
        roster_index: usize,
        keys: &PublicKeys,
        get_address: impl Fn(usize) -> String,
    ) -> Roster {
        let build_entry = |node: &Node| RosterNode {
            identity: keys.identities[node.index],
            address: get_address(node.index),
            region: self.regions[node.region_index].clone(),
            uplink_mbit: node.roster_uplink_mbit,
            producers: (self.list_roster_producers(node.index).into_iter())
                .map(|producer| keys.producers[producer])
                .collect(),
            private_peer_count: node.private_peers.len() as u32,
            name: None,
            is_archive: self.is_archive(node.index),
            is_gateway: node.is_gateway(),
        };
        let is_listed =
            |node: &&Node| !node.is_private && !self.is_omitted(node.index, roster_index);
        let section = self.scenario.rosters.get(roster_index);
        Roster {
            version: roster_index as u64 + 1,
            effective_height: section.map_or(0, |section| section.effective_height),
            deadline_ms: self.scenario.deadline_ms,
            max_witness_mib: self.scenario.relay.max_witness_mib,
            nodes: self.list_members(follower_group).filter(is_listed).map(build_entry).collect(),
            ..Roster::default()
        }
    }

    /// Returns the index and time of each roster that `node` gets through its API.
    pub fn list_roster_updates(&self, node: usize) -> Vec<(usize, i64)> {
        let sections = self.scenario.rosters.iter().enumerate().skip(1);
        let updates = sections.map(|(index, section)| (index, section.at_ms));
        updates.filter(|_| !self.nodes[node].is_private).collect()
    }

    /// Whether `rosters[roster_index]` omits `node`, which is public.
    pub fn is_omitted(&self, node: usize, roster_index: usize) -> bool {
        let section = self.scenario.rosters.get(roster_index);
        !self.nodes[node].is_private && section.is_some_and(|it| it.omitted_indexes.contains(&node))
    }

    /// Whether no roster lists `node`, and the relays admit such nodes.
    pub fn is_observer(&self, node: usize) -> bool {
        let Node { is_private, follower_group, .. } = self.nodes[node];
        !is_private && follower_group.is_none() && self.scenario.is_observer(node)
    }

    /// Returns when the roster in effect omits `node`. `i64::MIN` and `i64::MAX` are open ends.
    pub fn list_omissions_ms(&self, node: usize) -> Vec<Range<i64>> {
        let mut end_ms = i64::MAX;
        let mut omissions = Vec::new();
        for roster_index in (0..self.scenario.rosters.len()).rev() {
            let start_ms = self.find_effective_ms(roster_index).min(end_ms);
            if start_ms < end_ms && self.is_omitted(node, roster_index) {
                omissions.push(start_ms..end_ms);
            }
            end_ms = start_ms;
        }
        omissions
    }

    /// Returns when the nodes have the roster and the chain has reached its `effective_height`.
    fn find_effective_ms(&self, roster_index: usize) -> i64 {
        let section = &self.scenario.rosters[roster_index];
        if roster_index == 0 {
            return i64::MIN;
        }
        if section.effective_height == 0 {
            return section.at_ms;
        }
        let mut blocks = self.blocks.iter().filter(|block| block.has_header());
        let block = blocks.find(|block| block.height >= section.effective_height);
        block.map_or(i64::MAX, |block| block.publish_ms.max(section.at_ms))
    }
}
