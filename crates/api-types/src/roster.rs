//! The list of nodes in a managed topology.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, SocketAddr};
use std::sync::OnceLock;

use serde::{Deserialize, Serialize};
use witness_commitment::{DocumentSignature, Hash, PublicKey};

use crate::limits::*;
use crate::{PeerLabel, is_layout_control};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Roster {
    pub version: u64,
    /// The height from which this roster and its limits apply.
    #[serde(default)]
    pub effective_height: u64,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub max_witness_mib: Option<u64>,
    /// The time within which every node is to hold a published witness.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub deadline_ms: Option<u32>,
    pub nodes: Vec<RosterNode>,
    /// By the chain's authorities, over all other fields. Only a signed roster spreads to peers.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub signatures: Vec<DocumentSignature>,
    /// Construct it with `Default::default()`.
    #[serde(skip)]
    pub index_cache: IndexCache,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RosterNode {
    pub identity: PublicKey,
    pub address: String,
    /// Compared without regard to ASCII letter case.
    pub region: String,
    pub uplink_mbit: u32,
    /// The signers whose witnesses enter the network at this node.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub producers: Vec<PublicKey>,
    /// Informational: a sentry's load is measured, not planned.
    #[serde(default)]
    pub private_peer_count: u32,
    /// The operator's name for this node, for display. It need not be unique.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub name: Option<String>,
    /// The node fetches and keeps every witness, and others query it for old ones.
    #[serde(default, rename = "archive", skip_serializing_if = "std::ops::Not::not")]
    pub is_archive: bool,
    /// The node fetches witnesses from another network. A roster with one is a follower group's.
    #[serde(default, rename = "gateway", skip_serializing_if = "std::ops::Not::not")]
    pub is_gateway: bool,
}

impl RosterNode {
    /// Returns the entry that has only the required fields.
    pub fn new(identity: PublicKey, address: String, region: String, uplink_mbit: u32) -> Self {
        Self {
            identity,
            address,
            region,
            uplink_mbit,
            producers: Vec::new(),
            private_peer_count: 0,
            name: None,
            is_archive: false,
            is_gateway: false,
        }
    }
}

/// What is derived from a roster, computed once for all nodes that share it. A clone is empty,
/// because the cloned roster may be edited.
#[derive(Debug, Default)]
pub struct IndexCache {
    indexes: OnceLock<BTreeMap<PublicKey, usize>>,
    content: OnceLock<(Vec<u8>, Hash)>,
}

impl Clone for IndexCache {
    fn clone(&self) -> Self {
        Self::default()
    }
}

impl PartialEq for IndexCache {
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
    #[error("nodes {first} and {second} have the same address {address:?}")]
    DuplicateAddress { first: PublicKey, second: PublicKey, address: String },
    #[error("address {address:?} of node {identity} is not the host:port of a single host")]
    InvalidAddress { identity: PublicKey, address: String },
    #[error("the address of node {identity} has {len} bytes; it may have {ADDRESS_LEN_MAX}")]
    AddressLength { identity: PublicKey, len: usize },
    #[error("identity {0} is a secp256k1 address; it must be an Ed25519 key")]
    InvalidIdentity(PublicKey),
    #[error("region of node {0} must have 1 to {REGION_LEN_MAX} bytes and no control character")]
    InvalidRegion(PublicKey),
    #[error("name of node {0} must have 1 to {NAME_LEN_MAX} bytes and no control character")]
    InvalidName(PublicKey),
    #[error("uplink_mbit of node {identity} is {uplink_mbit}; it must be 1 to {UPLINK_MBIT_MAX}")]
    Uplink { identity: PublicKey, uplink_mbit: u32 },
    #[error("max_witness_mib is {0}; it must be 1 to {WITNESS_MIB_MAX}")]
    WitnessLimit(u64),
    #[error(
        "deadline_ms is {0}; it must be {min} to {max}",
        min = DEADLINE_MS_RANGE.start(),
        max = DEADLINE_MS_RANGE.end()
    )]
    Deadline(u32),
    #[error("the roster has {0} signatures; it may have {ROSTER_SIGNATURES_MAX}")]
    SignatureCount(usize),
    #[error(
        "the roster has valid signatures of {valid_count} keys in network.roster_authorities, and \
         needs {threshold}: it was edited after signing, or signed for another chain_id"
    )]
    Unauthorized { valid_count: usize, threshold: usize },
    #[error(
        "the roster has signatures of {valid_count} keys in network.roster_authorities, and needs \
         {threshold}: have more of those authorities sign it"
    )]
    MissingSignatures { valid_count: usize, threshold: usize },
    #[error("roster version {0} is already in use with other content")]
    Conflict(u64),
    #[error("{PENDING_ROSTERS_MAX} rosters already wait for their effective_height")]
    TooManyPending,
    #[error(
        "roster version {0} is of another network: either it or the relay's roster has no entry \
         with gateway = true. A relay that joins or leaves a follower group needs an empty \
         data_directory"
    )]
    OtherNetwork(u64),
}

/// Returns `address` in a canonical form, if it is `host:port` or `[ipv6]:port` of a single host.
fn normalize_address(address: &str) -> Option<String> {
    // The parsers accept any number of leading zeros in a port or a scope ID.
    if address.len() > ADDRESS_LEN_MAX {
        return None;
    }
    if let Ok(mut socket_address) = address.parse::<SocketAddr>() {
        let ip = socket_address.ip().to_canonical();
        socket_address.set_ip(ip);
        let is_group = ip.is_multicast() || matches!(ip, IpAddr::V4(ip) if ip.is_broadcast());
        return (!is_group && !ip.is_unspecified() && socket_address.port() != 0)
            .then(|| socket_address.to_string());
    }
    let (host, port) = address.rsplit_once(':')?;
    let port = port.parse::<u16>().ok().filter(|port| *port != 0)?;
    let is_name_byte = |byte: u8| byte.is_ascii_alphanumeric() || b"-._".contains(&byte);
    // Resolvers read a name of digits and dots as an IPv4 address, and `0` as 0.0.0.0.
    let is_numeric = host.bytes().all(|byte| byte.is_ascii_digit() || byte == b'.');
    (host.len() <= 253 && !is_numeric && host.bytes().all(is_name_byte))
        .then(|| format!("{}:{port}", host.trim_end_matches('.').to_ascii_lowercase()))
}

/// Returns true if `address` is `host:port` or `[ipv6]:port` of a single host, with a nonzero port.
pub fn is_valid_address(address: &str) -> bool {
    normalize_address(address).is_some()
}

impl RosterNode {
    pub fn get_label(&self) -> PeerLabel {
        PeerLabel { identity: self.identity, name: self.name.clone() }
    }
}

fn is_valid_name(name: &str) -> bool {
    (1..=NAME_LEN_MAX).contains(&name.len()) && !name.contains(is_layout_control)
}

impl Roster {
    pub fn validate(&self) -> Result<(), RosterError> {
        if !(1..=ROSTER_NODES_MAX).contains(&self.nodes.len()) {
            return Err(RosterError::NodeCount(self.nodes.len()));
        }
        if let Some(mib) = self.max_witness_mib.filter(|mib| !(1..=WITNESS_MIB_MAX).contains(mib)) {
            return Err(RosterError::WitnessLimit(mib));
        }
        if let Some(deadline_ms) = self.deadline_ms.filter(|ms| !DEADLINE_MS_RANGE.contains(ms)) {
            return Err(RosterError::Deadline(deadline_ms));
        }
        if self.signatures.len() > ROSTER_SIGNATURES_MAX {
            return Err(RosterError::SignatureCount(self.signatures.len()));
        }
        let (mut identities, mut addresses) = (BTreeSet::new(), BTreeMap::new());
        for node in &self.nodes {
            let RosterNode { identity, ref address, ref region, uplink_mbit, .. } = *node;
            if !identities.insert(identity) {
                return Err(RosterError::DuplicateIdentity(identity));
            }
            if identity.get_address().is_some() {
                return Err(RosterError::InvalidIdentity(identity));
            }
            if address.len() > ADDRESS_LEN_MAX {
                return Err(RosterError::AddressLength { identity, len: address.len() });
            }
            let Some(normalized) = normalize_address(address) else {
                return Err(RosterError::InvalidAddress { identity, address: address.clone() });
            };
            if let Some(first) = addresses.insert(normalized, identity) {
                let address = address.clone();
                return Err(RosterError::DuplicateAddress { first, second: identity, address });
            }
            if !(1..=REGION_LEN_MAX).contains(&region.len()) || region.contains(char::is_control) {
                return Err(RosterError::InvalidRegion(identity));
            }
            if node.name.as_deref().is_some_and(|name| !is_valid_name(name)) {
                return Err(RosterError::InvalidName(identity));
            }
            if !(1..=UPLINK_MBIT_MAX).contains(&uplink_mbit) {
                return Err(RosterError::Uplink { identity, uplink_mbit });
            }
        }
        Ok(())
    }

    pub fn is_follower_group(&self) -> bool {
        self.nodes.iter().any(|node| node.is_gateway)
    }

    pub fn get_deadline_ms(&self) -> u32 {
        self.deadline_ms.unwrap_or(DEFAULT_DEADLINE_MS)
    }

    /// Returns the roster without its signatures as compact JSON, and the BLAKE3 hash of that. No
    /// other field may change after the first call.
    pub fn get_content(&self) -> (&[u8], Hash) {
        let (content, hash) = self.index_cache.content.get_or_init(|| {
            let unsigned = Self { signatures: Vec::new(), ..self.clone() };
            let content = serde_json::to_vec(&unsigned).expect("a roster has only string keys");
            let hash = Hash(blake3::hash(&content).into());
            (content, hash)
        });
        (content, *hash)
    }

    pub fn get_hash(&self) -> Hash {
        self.get_content().1
    }

    /// Returns the index of `identity` in `nodes`, which must not change after the first call.
    pub fn find_index(&self, identity: &PublicKey) -> Option<usize> {
        let build_indexes = || self.nodes.iter().map(|node| node.identity).zip(0..).collect();
        self.index_cache.indexes.get_or_init(build_indexes).get(identity).copied()
    }

    pub fn find_node(&self, identity: &PublicKey) -> Option<&RosterNode> {
        self.find_index(identity).map(|index| &self.nodes[index])
    }
}
