//! Nodes, regions, links, sentries and fixed graphs.

use std::collections::BTreeSet;

use rand::seq::SliceRandom;

use crate::error::require;
use crate::random::{derive_bytes, derive_rng};
use crate::random_graph::build_regular_graph;
use crate::selection::apply_fraction;
use crate::{Scenario, ScenarioError, TopologyKind};

const SENTRIES_PER_PRIVATE_NODE: usize = 2;
/// The roster needs a rate for every node, also where the scenario sets no cap.
const UNCAPPED_ROSTER_UPLINK_MBIT: f64 = 10_000.0;

#[derive(Clone, Debug, PartialEq)]
pub struct Node {
    pub index: usize,
    /// Index into [`crate::Plan::regions`].
    pub region_index: usize,
    /// `None`: no cap.
    pub uplink_mbit: Option<f64>,
    pub downlink_mbit: Option<f64>,
    /// The `uplink_mbit` of the node's roster entry.
    pub roster_uplink_mbit: u32,
    /// Index into [`Scenario::groups`].
    pub group_index: usize,
    /// The Ed25519 secret key of the node's identity.
    pub identity_secret: [u8; 32],
    /// The Ed25519 secret key with which the node signs in its turns.
    pub producer_secret: [u8; 32],
    /// A private node has no listen address and no roster; its `peers` are its sentries.
    pub is_private: bool,
    /// Without one, the node gets no headers and no finality, and reads and produces nothing.
    pub has_validator: bool,
    /// Without them, the node uses only the base frames of the wire protocol.
    pub has_extensions: bool,
    /// The node's `network.peers`, ascending. Symmetric among public nodes other than observers.
    pub peers: Vec<usize>,
    /// The node's `network.private_peers`, ascending.
    pub private_peers: Vec<usize>,
    /// Index into [`Scenario::follower_groups`]. `None` in the validators' network.
    pub follower_group: Option<usize>,
    /// The node's `network.upstream_peers`, ascending. Only a gateway has any.
    pub upstream_peers: Vec<usize>,
    /// The node's `network.reserved_observers`, ascending: the gateways that it feeds.
    pub reserved_observers: Vec<usize>,
}

impl Node {
    /// Returns every node to which a configured link exists, whichever side dials.
    pub fn list_neighbors(&self) -> impl Iterator<Item = usize> + '_ {
        self.peers.iter().chain(&self.private_peers).copied()
    }
}

/// The conditions between two regions, the same in both directions.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Link {
    pub rtt_ms: f64,
    pub jitter_ms: f64,
    pub loss_percent: f64,
}

/// Returns the region names in the order of their first group.
pub(crate) fn list_regions(scenario: &Scenario) -> Vec<String> {
    let mut seen = BTreeSet::new();
    let names = scenario.groups.iter().map(|group| &group.region);
    names.filter(|name| seen.insert(*name)).cloned().collect()
}

pub(crate) fn find_region(regions: &[String], name: &str) -> usize {
    regions.iter().position(|region| region == name).expect("region names are validated")
}

pub(crate) fn build_links(scenario: &Scenario, regions: &[String]) -> Vec<Vec<Link>> {
    let mut links = vec![vec![Link::default(); regions.len()]; regions.len()];
    for section in &scenario.links {
        let [first, second] = section.between.each_ref().map(|name| find_region(regions, name));
        let link = Link {
            rtt_ms: section.rtt_ms,
            jitter_ms: section.jitter_ms,
            loss_percent: section.loss_percent,
        };
        links[first][second] = link;
        links[second][first] = link;
    }
    links
}

pub(crate) fn build_nodes(
    scenario: &Scenario,
    regions: &[String],
) -> Result<Vec<Node>, ScenarioError> {
    let mut nodes = Vec::with_capacity(scenario.get_node_count());
    for (group_index, group) in scenario.groups.iter().enumerate() {
        let region_index = find_region(regions, &group.region);
        let roster_uplink_mbit = group.claimed_uplink_mbit.or(group.uplink_mbit);
        let roster_uplink_mbit = roster_uplink_mbit.unwrap_or(UNCAPPED_ROSTER_UPLINK_MBIT);
        for index in nodes.len()..nodes.len() + group.node_count {
            nodes.push(Node {
                index,
                region_index,
                group_index,
                uplink_mbit: group.uplink_mbit,
                downlink_mbit: group.downlink_mbit,
                roster_uplink_mbit: roster_uplink_mbit.ceil() as u32,
                identity_secret: derive_bytes(scenario.seed, "identity key", &[index]),
                producer_secret: derive_bytes(scenario.seed, "producer key", &[index]),
                is_private: false,
                has_validator: true,
                has_extensions: true,
                peers: Vec::new(),
                private_peers: Vec::new(),
                follower_group: scenario.find_follower_group(group.follower_group.as_deref()),
                upstream_peers: Vec::new(),
                reserved_observers: Vec::new(),
            });
        }
    }
    let validator_count = nodes.partition_point(|node| node.follower_group.is_none());
    assign_sentries(scenario, regions.len(), &mut nodes[..validator_count])?;
    let base_count =
        apply_fraction(scenario.relay.base_protocol_fraction.unwrap_or(0.0), nodes.len());
    let mut rng = derive_rng(scenario.seed, "base protocol", &[]);
    for index in rand::seq::index::sample(&mut rng, nodes.len(), base_count) {
        nodes[index].has_extensions = false;
    }

    let public: Vec<usize> =
        nodes.iter().filter(|node| !node.is_private).map(|node| node.index).collect();
    let edges = match scenario.topology.kind {
        TopologyKind::Managed => Vec::new(),
        TopologyKind::Line => public.windows(2).map(|pair| (pair[0], pair[1])).collect(),
        TopologyKind::Random => build_regular_graph(scenario, public)?,
    };
    for (first, second) in edges {
        nodes[first].peers.push(second);
        nodes[second].peers.push(first);
    }
    assign_observed_members(scenario, &mut nodes[..validator_count]);
    for node in &mut nodes {
        node.peers.sort_unstable();
        node.private_peers.sort_unstable();
        node.has_validator =
            node.private_peers.is_empty() || !scenario.topology.headerless_sentries;
    }
    Ok(nodes)
}

/// Gives each observer random roster members as its `network.peers`.
fn assign_observed_members(scenario: &Scenario, nodes: &mut [Node]) {
    const PEERS_PER_OBSERVER: usize = 3;
    let public = nodes.iter().filter(|node| !node.is_private).map(|node| node.index);
    let (observers, mut members): (Vec<_>, Vec<_>) =
        public.partition(|&index| scenario.is_observer(index));
    for index in observers {
        members.shuffle(&mut derive_rng(scenario.seed, "observed members", &[index]));
        nodes[index].peers.extend(members.iter().take(PEERS_PER_OBSERVER));
    }
}

/// Makes nodes private, and spreads them evenly over the public nodes of their regions.
fn assign_sentries(
    scenario: &Scenario,
    region_count: usize,
    nodes: &mut [Node],
) -> Result<(), ScenarioError> {
    let private_count = apply_fraction(scenario.topology.sentry_fraction, nodes.len());
    let mut order: Vec<usize> = (0..nodes.len()).collect();
    order.shuffle(&mut derive_rng(scenario.seed, "private nodes", &[]));

    let mut public_counts = vec![0; region_count];
    nodes.iter().for_each(|node| public_counts[node.region_index] += 1);
    let mut private = Vec::new();
    let mut public_by_region = vec![Vec::new(); region_count];
    for index in order {
        let region_index = nodes[index].region_index;
        if private.len() < private_count && public_counts[region_index] > SENTRIES_PER_PRIVATE_NODE
        {
            public_counts[region_index] -= 1;
            private.push(index);
        } else {
            public_by_region[region_index].push(index);
        }
    }
    require!(
        private.len() == private_count,
        "topology.sentry_fraction",
        "{private_count} private nodes would leave a region with fewer than \
         {SENTRIES_PER_PRIVATE_NODE} public nodes; at most {} fit",
        private.len()
    );

    let mut sentries: Vec<_> = public_by_region.iter().map(|list| list.iter().cycle()).collect();
    for index in private {
        nodes[index].is_private = true;
        for &sentry in sentries[nodes[index].region_index].by_ref().take(SENTRIES_PER_PRIVATE_NODE)
        {
            nodes[index].peers.push(sentry);
            nodes[sentry].private_peers.push(index);
        }
    }
    Ok(())
}
