//! The list of nodes in a managed topology.

use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};

use serde::{Deserialize, Serialize};
use witness_commitment::PublicKey;

use crate::limits::{ROSTER_NODES_MAX, WITNESS_MIB_MAX};
use crate::plan::Plan;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Roster {
    pub version: u64,
    /// The height from which this roster's plan is used.
    #[serde(default)]
    pub effective_height: u64,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub max_witness_mib: Option<u64>,
    pub nodes: Vec<RosterNode>,
    /// Construct it with `Default::default()`.
    #[serde(skip)]
    pub plan_cache: PlanCache,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RosterNode {
    pub identity: PublicKey,
    pub address: String,
    /// Compared without regard to ASCII letter case.
    pub region: String,
    pub uplink_mbit: u32,
    /// A witness can enter at any node. Nodes dial this one if a witness of these signers stalls.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub producers: Vec<PublicKey>,
    /// Informational: a sentry's load is measured, not planned.
    #[serde(default)]
    pub private_peer_count: u32,
}

/// The plan of a roster, computed once for all nodes that share the roster. A clone is empty,
/// because the cloned roster may be edited.
#[derive(Debug, Default)]
pub struct PlanCache(OnceLock<Arc<Plan>>);

impl Clone for PlanCache {
    fn clone(&self) -> Self {
        Self::default()
    }
}

impl PartialEq for PlanCache {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RosterError {
    #[error("the roster has {0} nodes; it must have 1 to {ROSTER_NODES_MAX}")]
    NodeCount(usize),
    #[error("identity {0} appears twice in the roster")]
    DuplicateIdentity(PublicKey),
    #[error("address {address:?} of node {identity} is not host:port")]
    InvalidAddress { identity: PublicKey, address: String },
    #[error("uplink_mbit of node {0} is 0")]
    ZeroUplink(PublicKey),
    #[error("max_witness_mib is {0}; it must be 1 to {WITNESS_MIB_MAX}")]
    WitnessLimit(u64),
    #[error("roster version {0} is already in use with other content")]
    Conflict(u64),
}

/// Returns true if `address` has the form `host:port` or `[ipv6]:port`, with a nonzero port.
pub fn is_valid_address(address: &str) -> bool {
    address.rsplit_once(':').is_some_and(|(host, port)| {
        let is_name = |byte: u8| byte.is_ascii_alphanumeric() || b"-._".contains(&byte);
        let is_host = (1..=253).contains(&host.len()) && host.bytes().all(is_name);
        port.parse::<u16>().is_ok_and(|port| port != 0)
            && (is_host || address.parse::<std::net::SocketAddrV6>().is_ok())
    })
}

impl Roster {
    pub fn validate(&self) -> Result<(), RosterError> {
        if !(1..=ROSTER_NODES_MAX).contains(&self.nodes.len()) {
            return Err(RosterError::NodeCount(self.nodes.len()));
        }
        if let Some(limit) = self.max_witness_mib.filter(|mib| !(1..=WITNESS_MIB_MAX).contains(mib))
        {
            return Err(RosterError::WitnessLimit(limit));
        }
        let mut identities = BTreeSet::new();
        for &RosterNode { identity, ref address, uplink_mbit, .. } in &self.nodes {
            if !identities.insert(identity) {
                return Err(RosterError::DuplicateIdentity(identity));
            }
            if !is_valid_address(address) {
                return Err(RosterError::InvalidAddress { identity, address: address.clone() });
            }
            if uplink_mbit == 0 {
                return Err(RosterError::ZeroUplink(identity));
            }
        }
        Ok(())
    }

    pub(crate) fn get_plan(&self) -> &Arc<Plan> {
        self.plan_cache.0.get_or_init(|| Arc::new(Plan::new(&self.nodes)))
    }

    pub fn find_node(&self, identity: &PublicKey) -> Option<&RosterNode> {
        self.get_plan().find_node(identity).map(|index| &self.nodes[index])
    }
}
