//! One node with its disk, and what was observed of it.

use std::collections::{BTreeMap, BTreeSet};

use witness_adversary::{FaultConfig, FaultHandle, FaultyEngine};
use witness_commitment::{CommitmentId, RawChunk};

use super::*;

/// Alters a message to the node with the given index; false discards it.
pub type MessageFilter = Box<dyn FnMut(usize, &mut RawMessage) -> bool>;

pub struct Host {
    pub config: NodeConfig,
    pub fault_config: FaultConfig,
    pub fault_handle: FaultHandle,
    /// Exempts the node from the checks that every test makes.
    pub is_faulty: bool,
    /// Nothing reaches the node and nothing that it sends arrives, until this is reset.
    pub is_cut_off: bool,
    /// The paths to these nodes have failed. Set it at both ends.
    pub unreachable_nodes: BTreeSet<usize>,
    /// While true, records stay in `unwritten_records`.
    pub is_disk_full: bool,
    pub has_disk_cache: bool,
    pub stored: StoredState,
    pub stored_bodies: BTreeMap<CommitmentId, Vec<RawChunk>>,
    /// Recorded only while this is `Some`.
    pub sent_messages: Option<Vec<RawMessage>>,
    /// The peer and the reason of every connection that the node has closed.
    pub closes: Vec<(usize, CloseReason)>,
    pub completion_times: BTreeMap<CommitmentId, Timestamp>,
    /// Bytes by sender, as if each frame had a TLS record of its own.
    pub read_byte_counts: BTreeMap<usize, u64>,
    /// Chunks of these witnesses are read and dropped. The node would blame the server of a reply
    /// to an injected request.
    pub ignored_ids: BTreeSet<CommitmentId>,
    pub(super) filter: Option<MessageFilter>,
    /// `None` while the node is down.
    pub(super) engine: Option<FaultyEngine<Blake3Chunks>>,
    /// Counts the starts, so that the I/O of a crashed process does not complete.
    pub(super) start_count: u64,
    pub(super) paused_until: Timestamp,
    pub(super) timeout_at: Timestamp,
    pub(super) uplink_free_at: Timestamp,
    pub unwritten_records: Vec<Record>,
}

impl Host {
    /// Returns a stopped host without peers.
    pub(super) fn new(node: usize) -> Self {
        Self {
            config: NodeConfig {
                chain_id: get_chain_id(),
                identity: get_identity(node),
                producers: vec![get_producer_key(node).get_public_key()],
                roster: None,
                peers: Vec::new(),
                trusted_peers: Vec::new(),
                private_peers: Vec::new(),
                uplink_mbit: None,
                memory_cache_bytes: 256 * MIB as u64,
                max_witness_bytes: limits::DEFAULT_MAX_WITNESS_BYTES,
                deadline_ms: limits::DEFAULT_DEADLINE_MS,
                observer_slot_count: 0,
                reserved_observers: Vec::new(),
                upstream_peers: Vec::new(),
                is_standalone: true,
                roster_exchange: Default::default(),
                extensions: wire::Extensions::SUPPORTED,
                release: "test".to_owned(),
                seed: get_identity(node).0,
            },
            fault_config: FaultConfig {
                flood_messages_per_s: 20_000,
                ..FaultConfig::new(get_producer_key(node))
            },
            fault_handle: FaultHandle::default(),
            is_faulty: false,
            is_cut_off: false,
            unreachable_nodes: BTreeSet::new(),
            is_disk_full: false,
            has_disk_cache: true,
            stored: StoredState::default(),
            stored_bodies: BTreeMap::new(),
            sent_messages: None,
            closes: Vec::new(),
            completion_times: BTreeMap::new(),
            read_byte_counts: BTreeMap::new(),
            ignored_ids: BTreeSet::new(),
            filter: None,
            engine: None,
            start_count: 0,
            paused_until: 0,
            timeout_at: Timestamp::MAX,
            uplink_free_at: 0,
            unwritten_records: Vec::new(),
        }
    }

    pub fn add_peer(&mut self, peer: usize) {
        self.config
            .peers
            .push(PeerAddress { identity: get_identity(peer), address: format_address(peer) });
    }

    pub fn wipe_disk(&mut self) {
        self.stored = StoredState::default();
        self.stored_bodies.clear();
    }

    pub fn count_sent(&self, is_counted: impl Fn(&RawMessage) -> bool) -> usize {
        let sent_messages = self.sent_messages.as_ref().expect("sent_messages is not recorded");
        sent_messages.iter().filter(|sent| is_counted(sent)).count()
    }
}

pub(super) fn format_address(node: usize) -> String {
    format!("node{node}:7400")
}

pub(super) fn parse_address(address: &str) -> usize {
    address.trim_start_matches("node").trim_end_matches(":7400").parse().unwrap()
}
