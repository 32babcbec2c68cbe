//! What all nodes of a run share: the plan, keys, the roster and the mapping of times.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use witness_checker::derive_probe_key;
use witness_commitment::{ChainId, Commitment, CommitmentId, Hash, PublicKey};
use witness_protocol::limits::{DEFAULT_DEADLINE_MS, DEFAULT_MAX_WITNESS_BYTES};
use witness_protocol::wire::Extensions;
use witness_protocol::{BlockId, NodeConfig, PeerAddress, Roster};
use witness_scenario::{Block, CHAIN_ID, Plan, ProducerFault, PublicKeys};

use crate::calibration::{DEFAULT_DISK_CACHE_MIB, DEFAULT_MEMORY_CACHE_MIB, STARTUP_DURATION};
use crate::network::{Attachment, Path, Paths, TcpSettings};
use crate::symbolic::derive_root;
use crate::time::{MICROSECOND, MILLISECOND, Nanos, from_milliseconds};
use crate::{Options, SimulationError};

pub struct Setup {
    pub plan: Plan,
    pub chain_id: ChainId,
    pub keys: PublicKeys,
    pub probe_identity: PublicKey,
    pub options: Options,
    /// The sequence and commitment of each block that a crash of its producer may interrupt.
    pub interrupted_blocks: BTreeMap<CommitmentId, (usize, Commitment)>,
    block_sequences: HashMap<Hash, usize>,
    /// By follower group and the scenario's roster index. Empty unless the topology is managed.
    rosters: BTreeMap<(Option<usize>, usize), Arc<Roster>>,
    /// The virtual time of the first publish call.
    origin: Nanos,
}

fn format_address(node: usize) -> String {
    format!("node-{node}:7400")
}

impl Setup {
    pub fn new(plan: Plan, options: Options) -> Result<Self, SimulationError> {
        let mut setup = Self {
            chain_id: CHAIN_ID.parse().expect("CHAIN_ID has a valid length"),
            probe_identity: derive_probe_key(&plan).get_public_key(),
            options,
            interrupted_blocks: BTreeMap::new(),
            keys: PublicKeys::derive(&plan),
            block_sequences: plan
                .blocks
                .iter()
                .map(|it| (Hash(it.block_hash), it.sequence))
                .collect(),
            rosters: BTreeMap::new(),
            origin: STARTUP_DURATION + plan.get_start_ms().unsigned_abs() * MILLISECOND,
            plan,
        };
        let is_crashing =
            |block: &&Block| matches!(block.fault, Some(ProducerFault::CrashAfterPublish { .. }));
        let crashing: BTreeSet<usize> =
            setup.plan.blocks.iter().filter(is_crashing).map(|block| block.producer).collect();
        for block in setup.plan.blocks.iter().filter(|block| crashing.contains(&block.producer)) {
            let commitment = setup.build_commitment(block);
            setup.interrupted_blocks.insert(commitment.compute_id(), (block.sequence, commitment));
        }
        if setup.plan.is_managed() {
            for index in 0..setup.plan.scenario.rosters.len().max(1) {
                for network in setup.plan.list_networks() {
                    let roster =
                        setup.plan.build_roster(network, index, &setup.keys, format_address);
                    roster.validate()?;
                    setup.rosters.insert((network, index), Arc::new(roster));
                }
            }
        }
        Ok(setup)
    }

    /// Returns the roster with `roster_index` of the network of `node`, if that has rosters.
    pub fn find_roster(&self, node: usize, roster_index: usize) -> Option<Arc<Roster>> {
        self.rosters.get(&(self.plan.nodes[node].follower_group, roster_index)).cloned()
    }

    /// Converts a time of the plan. Times before the start of the simulation become 0.
    pub fn to_virtual_time(&self, plan_ms: i64) -> Nanos {
        self.origin.saturating_add_signed(plan_ms.saturating_mul(MILLISECOND as i64))
    }

    pub fn to_history_us(&self, time: Nanos) -> i64 {
        (time / MICROSECOND) as i64 - (self.origin / MICROSECOND) as i64
    }

    pub fn find_block_sequence(&self, block_hash: &Hash) -> Option<usize> {
        self.block_sequences.get(block_hash).copied()
    }

    pub fn get_block_id(&self, sequence: usize) -> BlockId {
        let block = &self.plan.blocks[sequence];
        BlockId { height: block.height, block_hash: Hash(block.block_hash) }
    }

    /// Returns what the producer of `block` signs when it is honest.
    pub fn build_commitment(&self, block: &Block) -> Commitment {
        Commitment {
            height: block.height,
            block_hash: Hash(block.block_hash),
            witness_len: block.witness_len,
            witness_root: derive_root(block.witness_seed),
            producer: self.keys.producers[block.producer],
        }
    }

    pub fn get_memory_cache_bytes(&self) -> u64 {
        self.plan.scenario.relay.memory_cache_mib.unwrap_or(DEFAULT_MEMORY_CACHE_MIB) << 20
    }

    pub fn get_disk_cache_bytes(&self, node: usize) -> u64 {
        match self.plan.is_archive(node) {
            true => u64::MAX,
            false => {
                self.plan.scenario.relay.disk_cache_mib.unwrap_or(DEFAULT_DISK_CACHE_MIB) << 20
            }
        }
    }

    pub fn get_tcp_settings(&self) -> TcpSettings {
        let transport = &self.plan.scenario.transport;
        TcpSettings {
            congestion_control: transport.congestion_control,
            slow_start_after_idle: transport.slow_start_after_idle.unwrap_or(true),
        }
    }

    /// `start_count` makes each process of a node choose other random peers.
    pub fn build_node_config(&self, index: usize, start_count: usize) -> NodeConfig {
        let (node, relay) = (&self.plan.nodes[index], &self.plan.scenario.relay);
        let roster = self.find_roster(index, 0).filter(|_| !node.is_private);
        let build_peer = |&peer: &usize| PeerAddress {
            identity: self.keys.identities[peer],
            address: format_address(peer),
        };
        NodeConfig {
            chain_id: self.chain_id.clone(),
            identity: self.keys.identities[index],
            producers: vec![self.keys.producers[index]],
            uplink_mbit: roster.is_none().then_some(node.roster_uplink_mbit),
            roster,
            peers: node.peers.iter().map(build_peer).collect(),
            trusted_peers: Vec::new(),
            private_peers: (node.private_peers.iter().map(|&peer| self.keys.identities[peer]))
                .chain([self.probe_identity])
                .collect(),
            memory_cache_bytes: self.get_memory_cache_bytes(),
            max_witness_bytes: relay
                .max_witness_mib
                .map_or(DEFAULT_MAX_WITNESS_BYTES, |mib| mib << 20),
            deadline_ms: self.plan.scenario.deadline_ms.unwrap_or(DEFAULT_DEADLINE_MS),
            observer_slot_count: relay.observer_slots.filter(|_| !node.is_private).unwrap_or(0),
            reserved_observers: (node.reserved_observers.iter())
                .map(|&peer| self.keys.identities[peer])
                .collect(),
            upstream_peers: node.upstream_peers.iter().map(build_peer).collect(),
            is_standalone: !self.plan.is_managed(),
            roster_exchange: Default::default(),
            extensions: if node.has_extensions {
                Extensions::SUPPORTED
            } else {
                Extensions::SEGMENT
            },
            release: String::new(),
            seed: self.plan.derive_seed("relay", &[index, start_count]),
        }
    }

    /// Returns the node's attachment, with both link rates capped at `throttle_mbit`.
    pub fn build_attachment(&self, index: usize, throttle_mbit: Option<f64>) -> Attachment {
        let node = &self.plan.nodes[index];
        let cap = |mbit: Option<f64>| mbit.into_iter().chain(throttle_mbit).reduce(f64::min);
        Attachment::new(node.region_index, cap(node.uplink_mbit), cap(node.downlink_mbit))
    }

    pub fn build_paths(&self) -> Paths {
        let attachments = (0..self.plan.nodes.len()).map(|node| self.build_attachment(node, None));
        Paths::new(attachments.collect(), |source, destination| {
            let link = self.plan.links[source][destination];
            Path {
                delay: from_milliseconds(link.rtt_ms / 2.0),
                jitter: from_milliseconds(link.jitter_ms / 2.0),
                loss_rate: link.loss_percent / 100.0,
            }
        })
    }
}
