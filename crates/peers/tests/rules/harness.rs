//! One node whose peers the test plays. Node 0 is the node under test.

use std::net::IpAddr;
use std::sync::Arc;

pub use witness_commitment::PublicKey;
pub use witness_peers::*;
pub use witness_primitives::*;

pub const TICK_US: u64 = 50 * MILLISECOND_US;
pub const CHUNK_LEN: u64 = witness_commitment::CHUNK_LEN as u64;

pub fn get_identity(index: usize) -> PublicKey {
    let mut bytes = [1; 32];
    bytes[..8].copy_from_slice(&(index as u64).to_be_bytes());
    PublicKey(bytes)
}

pub fn build_roster(
    version: u64,
    effective_height: u64,
    indexes: impl IntoIterator<Item = usize>,
) -> Roster {
    let build_node = |index| {
        RosterNode::new(
            get_identity(index),
            format!("node{index}.test:7400"),
            "europe".to_owned(),
            1000,
        )
    };
    let nodes = indexes.into_iter().map(build_node).collect();
    Roster { version, effective_height, nodes, ..Roster::default() }
}

pub fn build_config(node_count: usize) -> PeersConfig {
    PeersConfig {
        identity: get_identity(0),
        roster: Some(Arc::new(build_roster(1, 0, 0..node_count))),
        peers: Vec::new(),
        private_peers: Vec::new(),
        observer_slot_count: 0,
        reserved_observers: Vec::new(),
        upstream_peers: Vec::new(),
        bans: Default::default(),
        max_witness_bytes: DEFAULT_MAX_WITNESS_BYTES,
        seed: [7; 32],
    }
}

pub struct Host {
    pub now: Timestamp,
    pub peers: Peers,
    pub config: PeersConfig,
    stored_json: String,
    connection_count: u64,
}

impl Host {
    pub fn start(config: PeersConfig) -> Self {
        Self::start_with_state(config, StoredRosters::default())
    }

    pub fn start_with_state(config: PeersConfig, stored: StoredRosters) -> Self {
        let (now, stored_json) = (SECOND_US, serde_json::to_string(&stored).unwrap());
        let peers = Peers::new(now, config.clone(), stored);
        Self { now, peers, config, stored_json, connection_count: 0 }
    }

    pub fn read_stored(&mut self) -> StoredRosters {
        self.take_outputs();
        serde_json::from_str(&self.stored_json).unwrap()
    }

    pub fn restart(&mut self) {
        let stored = self.read_stored();
        *self = Self::start_with_state(self.config.clone(), stored);
    }

    pub fn take_outputs(&mut self) -> Vec<Output> {
        let outputs: Vec<_> = std::iter::from_fn(|| self.peers.poll_output()).collect();
        for output in &outputs {
            if let Output::Persist(stored) = output {
                self.stored_json = serde_json::to_string(stored).unwrap();
            }
        }
        outputs
    }

    pub fn take_closes(&mut self) -> Vec<(ConnectionId, CloseReason)> {
        let outputs = self.take_outputs().into_iter();
        outputs
            .filter_map(|output| match output {
                Output::Close { connection, reason } => Some((connection, reason)),
                _ => None,
            })
            .collect()
    }

    pub fn take_dials(&mut self) -> Vec<PublicKey> {
        let outputs = self.take_outputs().into_iter();
        outputs
            .filter_map(|output| match output {
                Output::Dial { identity, .. } => Some(identity),
                _ => None,
            })
            .collect()
    }

    pub fn take_pause_end(&mut self) -> Option<Timestamp> {
        self.take_outputs().into_iter().rev().find_map(|output| match output {
            Output::PauseReads { until, .. } => Some(until),
            _ => None,
        })
    }

    pub fn add_connection(
        &mut self,
        identity: PublicKey,
        is_outbound: bool,
    ) -> Result<PeerKey, CloseReason> {
        self.add_connection_from(identity, is_outbound, None)
    }

    pub fn add_connection_from(
        &mut self,
        identity: PublicKey,
        is_outbound: bool,
        source: Option<IpAddr>,
    ) -> Result<PeerKey, CloseReason> {
        self.connection_count += 1;
        let id = ConnectionId(self.connection_count);
        let peer = self.peers.add_connection(self.now, id, identity, is_outbound, source);
        peer.ok_or_else(|| self.take_closes().into_iter().find(|it| it.0 == id).unwrap().1)
    }

    pub fn accept_node(&mut self, index: usize) -> Result<PeerKey, CloseReason> {
        self.add_connection(get_identity(index), false)
    }

    pub fn disconnect_peer(&mut self, peer: PeerKey) {
        self.peers.remove_connection(self.peers.get_connection(peer));
    }

    pub fn is_admitted(&mut self, index: usize) -> bool {
        self.accept_node(index).map(|peer| self.disconnect_peer(peer)).is_ok()
    }

    pub fn apply_roster(&mut self, roster: Roster) -> Result<(), RosterError> {
        self.peers.update_roster(Arc::new(roster))
    }

    pub fn get_active_version(&self) -> u64 {
        self.peers.get_rosters().get_active().unwrap().version
    }

    /// Advances the time without any frame.
    pub fn run_silently(&mut self, duration_us: u64) {
        for _ in 0..duration_us / TICK_US {
            self.now += TICK_US;
            self.peers.handle_timeout(self.now);
        }
    }

    /// Advances the time, with frames from every connected peer.
    pub fn run_for(&mut self, duration_us: u64) {
        for _ in 0..duration_us / TICK_US {
            self.run_silently(TICK_US);
            for peer in self.peers.iter_peers().collect::<Vec<_>>() {
                self.peers.record_frame(self.now, peer);
            }
        }
    }

    /// Advances the time, and answers each dial at once. Returns the number of dials.
    pub fn answer_dials(
        &mut self,
        duration_us: u64,
        is_reachable: impl Fn(PublicKey) -> bool,
    ) -> usize {
        let mut dial_count = 0;
        for _ in 0..duration_us / TICK_US {
            for identity in self.take_dials() {
                dial_count += 1;
                if is_reachable(identity) {
                    self.add_connection(identity, true).unwrap();
                } else {
                    self.peers.handle_dial_failure(self.now, identity);
                }
            }
            self.run_for(TICK_US);
        }
        dial_count
    }
}
