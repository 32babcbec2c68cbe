//! The roster of a managed topology, which every backend gives to its nodes.

use witness_protocol::{Roster, RosterNode};

use crate::{Node, Plan, PublicKeys};

impl Plan {
    /// Lists the public nodes. `get_address` takes a node index.
    pub fn build_roster(&self, keys: &PublicKeys, get_address: impl Fn(usize) -> String) -> Roster {
        let build_entry = |node: &Node| RosterNode {
            identity: keys.identities[node.index],
            address: get_address(node.index),
            region: self.regions[node.region_index].clone(),
            uplink_mbit: node.roster_uplink_mbit,
            producers: (self.list_roster_producers(node.index).into_iter())
                .map(|producer| keys.producers[producer])
                .collect(),
            private_peer_count: node.private_peers.len() as u32,
        };
        Roster {
            version: 1,
            max_witness_mib: self.scenario.relay.max_witness_mib,
            nodes: self.nodes.iter().filter(|node| !node.is_private).map(build_entry).collect(),
            ..Roster::default()
        }
    }
}
