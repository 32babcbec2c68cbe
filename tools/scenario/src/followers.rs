//! Follower groups: their members, their gateways, and the relays that feed those.

use rand::seq::SliceRandom;

use crate::error::require;
use crate::random::derive_rng;
use crate::validation::check_range;
use crate::{FollowerGroupSection, Link, Node, Plan, Scenario, ScenarioError, TopologyKind};

const DEFAULT_GATEWAY_COUNT: usize = 2;
const DEFAULT_UPSTREAM_PEER_COUNT: usize = 4;

impl Scenario {
    /// Returns the index of the follower group with `name`.
    pub fn find_follower_group(&self, name: Option<&str>) -> Option<usize> {
        self.follower_groups.iter().position(|group| Some(&*group.name) == name)
    }
}

impl Node {
    pub fn is_gateway(&self) -> bool {
        !self.upstream_peers.is_empty()
    }
}

impl Plan {
    /// Iterates over `None`, for the validators' network, and the index of each follower group.
    pub fn list_networks(&self) -> impl Iterator<Item = Option<usize>> + use<> {
        std::iter::once(None).chain((0..self.scenario.follower_groups.len()).map(Some))
    }

    /// Iterates over the nodes of the validators' network or of a `follower_group`.
    pub fn list_members(&self, follower_group: Option<usize>) -> impl Iterator<Item = &Node> {
        self.nodes.iter().filter(move |node| node.follower_group == follower_group)
    }
}

pub(crate) fn check_follower_group(
    sections: &[FollowerGroupSection],
    key: &str,
    name: Option<&str>,
) -> Result<(), ScenarioError> {
    let Some(name) = name else { return Ok(()) };
    let names = Vec::from_iter(sections.iter().map(|section| &*section.name));
    require!(names.contains(&name), key, "follower group {name:?} is not one of {names:?}");
    Ok(())
}

pub(crate) fn validate_follower_groups(scenario: &Scenario) -> Result<(), ScenarioError> {
    let Scenario { groups, follower_groups: sections, .. } = scenario;
    for (index, group) in groups.iter().enumerate() {
        let key = format!("groups[{index}].follower_group");
        check_follower_group(sections, &key, group.follower_group.as_deref())?;
    }
    require!(
        groups[0].follower_group.is_none()
            && groups.is_sorted_by_key(|it| it.follower_group.is_some()),
        "groups",
        "the validators must precede the groups that have a follower_group"
    );
    for (index, section) in sections.iter().enumerate() {
        let key = |name| format!("follower_groups[{index}].{name}");
        let is_managed = scenario.topology.kind == TopologyKind::Managed;
        require!(is_managed, "follower_groups", "applies only to topology.kind \"managed\"");
        let name = Some(&*section.name);
        let is_first = scenario.find_follower_group(name) == Some(index);
        require!(
            is_first,
            key("name"),
            "an earlier follower group has the name {:?}",
            section.name
        );
        check_follower_group(&sections[..index], &key("upstream"), section.upstream.as_deref())?;
        let members = groups.iter().filter(|group| group.follower_group.as_deref() == name);
        let node_count: usize = members.map(|group| group.node_count).sum();
        require!(node_count > 0, key("name"), "no entry of groups names {:?}", section.name);
        let gateway_count = section.gateway_count.unwrap_or(DEFAULT_GATEWAY_COUNT);
        check_range(&key("gateway_count"), gateway_count, 1, node_count)?;
        check_range(&key("upstream_peer_count"), section.upstream_peer_count.unwrap_or(1), 1, 256)?;
    }
    Ok(())
}

/// Gives each gateway the nearest public members of its upstream network. Among equally near ones,
/// those that feed the fewest gateways go first.
pub(crate) fn assign_upstream_peers(
    scenario: &Scenario,
    links: &[Vec<Link>],
    nodes: &mut [Node],
) -> Result<(), ScenarioError> {
    for (group_index, section) in scenario.follower_groups.iter().enumerate() {
        let list_members = |network: Option<usize>| {
            let members = nodes.iter().filter(|it| it.follower_group == network && !it.is_private);
            Vec::from_iter(members.map(|node| node.index))
        };
        let mut gateways = list_members(Some(group_index));
        gateways.truncate(section.gateway_count.unwrap_or(DEFAULT_GATEWAY_COUNT));
        let mut candidates =
            list_members(scenario.find_follower_group(section.upstream.as_deref()));
        candidates.retain(|index| !scenario.is_observer(*index));
        let key = format!("follower_groups[{group_index}].upstream");
        require!(!candidates.is_empty(), key, "no roster lists a node of that network");
        for gateway in gateways {
            candidates.shuffle(&mut derive_rng(scenario.seed, "upstream peers", &[gateway]));
            candidates.sort_by_key(|&index| {
                let link = links[nodes[gateway].region_index][nodes[index].region_index];
                (link.rtt_ms.to_bits(), nodes[index].reserved_observers.len())
            });
            let count = section.upstream_peer_count.unwrap_or(DEFAULT_UPSTREAM_PEER_COUNT);
            for &index in candidates.iter().take(count) {
                nodes[gateway].upstream_peers.push(index);
                nodes[index].reserved_observers.push(gateway);
            }
            nodes[gateway].upstream_peers.sort_unstable();
        }
    }
    Ok(())
}
