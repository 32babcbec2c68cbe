//! Reading a node's configuration, status, peers, evidence and timelines.

use std::collections::BTreeSet;
use std::sync::Arc;

use crate::limits::MIB;
use crate::node::Node;
use crate::peer::Account;
use crate::*;

impl<S: ChunkScheme> Node<S> {
    pub fn get_schedule(&self) -> &Schedule {
        &self.ledger.schedule
    }

    /// Returns the roster with the highest version.
    pub fn get_roster(&self) -> Option<&Arc<Roster>> {
        self.topology.get_latest_roster()
    }

    pub fn get_max_witness_len(&self) -> u64 {
        let roster_limit_mib = self.get_roster().and_then(|roster| roster.max_witness_mib);
        roster_limit_mib.map_or(self.config.max_witness_bytes, |limit_mib| limit_mib * MIB)
    }

    pub fn get_config(&self) -> &NodeConfig {
        &self.config
    }

    pub fn get_counters(&self) -> Counters {
        self.counters
    }

    /// Returns the number of actions that past events have caused and that are not yet polled.
    pub fn count_queued_actions(&self) -> usize {
        self.actions.len()
    }

    pub fn get_status(&self) -> NodeStatus {
        let schedule_last_height = self.ledger.schedule.get_last_height();
        let missing = schedule_last_height.map_or(WaitingFor::Schedule, |_| WaitingFor::Peers);
        NodeStatus {
            waiting_for: (!self.catch_up.is_ready).then_some(missing),
            finalized_height: self.ledger.finalized_height,
            header_height: self.ledger.header_height,
            tip_height: Some(self.ledger.tip_height).filter(|height| *height > 0),
            schedule_last_height,
            roster_version: self.get_roster().map(|roster| roster.version),
            connected_peer_count: self.peers.len(),
            commitment_count: self.ledger.entries.len(),
            memory_cache_bytes: self.cache.used_bytes,
            uplink_estimate_mbit: self.pacer.get_rate_mbit(),
        }
    }

    /// Lists every identity that is connected, is being dialed, or was connected before.
    pub fn list_peers(&self, now: Timestamp) -> Vec<PeerInfo> {
        let identities: BTreeSet<_> = (self.peers.iter().map(|(_, peer)| &peer.identity))
            .chain(self.dialer.list_targets())
            .chain(self.accounts.keys())
            .chain(&self.config.private_peers)
            .collect();
        let empty_account = Account::default();
        let describe = |identity| {
            let peer = self.peers.find_identity(identity).map(|slot| &self.peers[slot]);
            let account = peer.map(|peer| &peer.account).or(self.accounts.get(identity));
            let account = account.unwrap_or(&empty_account);
            PeerInfo {
                identity: *identity,
                connected: peer.is_some(),
                role: self.get_role(identity).0,
                penalty_count: account.penalty_count,
                ban_count: account.ban_count,
                rtt_us: peer.and_then(|peer| peer.delay.measured_rtt_us),
                demoted: account.ranking.is_demoted(now),
                chunk_bytes_received: account.chunk_bytes_received,
                chunk_bytes_sent: account.chunk_bytes_sent,
                invalid_bytes_received: account.invalid_bytes_received,
                useless_bytes_received: account.useless_bytes_received,
                dial_error: None,
                address: None,
            }
        };
        identities.into_iter().map(describe).collect()
    }

    pub fn list_evidence(&self, after_id: u64, count_max: usize) -> Vec<Evidence> {
        let items = self.evidence.range(after_id..).map(|(_, item)| item);
        items.filter(|item| item.id > after_id).take(count_max).cloned().collect()
    }

    pub fn list_timelines(&self, height: u64) -> Vec<Timeline> {
        let describe = |(id, timeline): (_, &Timeline)| {
            let mut timeline = timeline.clone();
            let block = BlockId { height, block_hash: timeline.block_hash };
            timeline.header_at = self.ledger.headers.get(&block).map(|(_, added_at)| *added_at);
            if let Some(transfer) = self.find_transfer(id).map(|index| &self.transfers[index])
                && timeline.completed_at.is_none()
            {
                for (slot, peer) in self.peers.iter() {
                    timeline.add_source(peer.identity, transfer.exchanges[slot].useful_bytes);
                }
            }
            timeline
        };
        self.timelines.iter().filter(|(id, _)| id.height == height).map(describe).collect()
    }
}
