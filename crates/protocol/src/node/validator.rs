//! The calls of the validator API, each passed to the component that owns it.

use witness_commitment::{CommitmentId, Hash, PublicKey, VerifiedAnnouncement};
use witness_commitment_store::BodyState;
use witness_peers::PeerSummary;

use crate::*;

impl<S: ChunkScheme> Node<S> {
    pub fn add_header(&mut self, now: Timestamp, header: impl Into<PostedHeader>) {
        let posted = header.into();
        if self.store.add_header(now, posted) {
            self.handle_new_header(now, posted.get_header());
        }
        self.record_archive_header(now, &posted);
        self.route_outputs(now);
    }

    pub(super) fn handle_new_header(&mut self, now: Timestamp, header: Header) {
        self.compare_header_with_finality(header.height);
        self.chain_feed.queue_header(header);
        self.send_chain_updates();
        self.peers.set_height(now, header.height);
        self.timelines.record_header(now, header);
        self.transfers.record_header(&header.producer);
        self.transfers.fetch_if_missed(
            now,
            BlockId { height: header.height, block_hash: header.block_hash },
            &self.store,
        );
        self.transfers.update_priorities(now, &self.store);
    }

    /// Ends catch-up on the operator's command. It needs a schedule.
    pub fn force_readiness(&mut self, now: Timestamp) -> Result<(), WaitingFor> {
        self.store.force_readiness()?;
        self.route_outputs(now);
        Ok(())
    }

    /// Returns the highest height at which only the finality of its peers keeps this node from signing.
    pub fn find_peer_finalized_height(&self) -> Option<u64> {
        self.store.find_peer_finalized_height()
    }

    /// Returns what keeps the node from delivering at `height`. Catch-up covers the highest first.
    pub fn get_waiting_for(&self, height: u64) -> Option<WaitingFor> {
        self.store.get_waiting_for().filter(|_| !self.store.is_caught_up(height))
    }

    /// Returns true if the records of `add_header` must be on disk before `header` is confirmed.
    pub fn is_header_correction(&self, header: &PostedHeader) -> bool {
        self.store.is_header_correction(header)
    }

    /// Returns true if the header of `block` states a root, so that its calls need no catch-up.
    pub fn has_header_root(&self, block: BlockId) -> bool {
        self.store.get_header_root(block).is_some()
    }

    /// Returns why `block` is never delivered, if its header has another root than the accepted one.
    pub fn find_root_conflict(&self, block: BlockId) -> Option<RootConflict> {
        self.store.find_root_conflict(block)
    }

    /// Returns the root of a commitment for `block` that is not accepted, because its header has another.
    pub fn find_rejected_root(&self, block: BlockId) -> Option<witness_commitment::Hash> {
        self.store.find_rejected_root(block)
    }

    /// Returns the height of the latest own witness that reached no peer, until a later one does.
    pub fn get_unreached_height(&self) -> Option<u64> {
        self.publish_watch.get_unreached_height()
    }

    /// Chooses one side of an equivocation, where this node has accepted neither.
    pub fn pin_commitment(
        &mut self,
        now: Timestamp,
        block: BlockId,
        pin: Pin,
    ) -> Result<(), PinError> {
        self.store.pin_commitment(now, block, pin)?;
        self.demand_witness(now, block);
        Ok(())
    }

    /// Records that a client is given the witness that is deliverable for `block` now.
    pub fn record_read(&mut self, block: BlockId) {
        self.store.record_read(block);
    }

    /// Records the result of executing the witness with `witness_root`, or by default the one that
    /// was read. A later verdict replaces an earlier one.
    pub fn submit_verdict(
        &mut self,
        now: Timestamp,
        block: BlockId,
        witness_root: Option<Hash>,
        verdict: Verdict,
    ) -> Result<(), VerdictError> {
        let result = self.store.submit_verdict(block, witness_root, verdict);
        self.route_outputs(now);
        result
    }

    /// Returns who must sign `block`, and what it has signed. Call it before the upload and again
    /// before signing.
    pub fn check_publish(&self, block: BlockId) -> Result<PublishTarget, PublishError> {
        self.store.check_publish(block)
    }

    /// Call it when the upload of a witness begins. Catch-up then leaves the cores to its hashing.
    pub fn begin_upload(&mut self, now: Timestamp) {
        self.transfers.begin_upload(now);
    }

    /// Returns known blocks of the producer of `block`. A signing record that lacks one of them may also
    /// lack `block`.
    pub fn list_adjacent_signed_blocks(&self, block: BlockId) -> Vec<BlockId> {
        self.store.list_adjacent_signed_blocks(block)
    }

    /// Notifies the node that a client is reading `block`, so that a missing body is fetched. Call it
    /// at the start of each read, and every few seconds while waiting.
    pub fn demand_witness(&mut self, now: Timestamp, block: BlockId) {
        self.transfers.demand_witness(now, block, &self.store);
        self.store.demand_commitment(now, block, self.get_body_state(block));
        self.route_outputs(now);
    }

    /// Returns up to `count_max` consecutive chunks, also during the download.
    pub fn read_chunks(
        &self,
        block: BlockId,
        first_index: u32,
        count_max: usize,
    ) -> ReadResult<S::Verified> {
        if let Some(deliverable) = self.store.get_deliverable(block) {
            let chunks = self.transfers.read_chunks(&deliverable, first_index, count_max);
            if !chunks.is_empty() {
                return ReadResult::Chunks(chunks);
            } else if self.transfers.is_stored(&deliverable.get_id()) {
                return ReadResult::Stored;
            }
        }
        ReadResult::Pending(self.get_state(block))
    }

    pub fn get_state(&self, block: BlockId) -> WitnessState {
        self.store.get_state(block, self.get_body_state(block))
    }

    fn get_body_state(&self, block: BlockId) -> BodyState {
        let body = self.store.find_choice_id(block).map(|id| self.transfers.get_body_state(&id));
        body.unwrap_or(BodyState::Downloading)
    }

    /// Returns the commitment of the scheduled producer, once it is accepted.
    pub fn get_commitment(&self, block: BlockId) -> Option<VerifiedAnnouncement> {
        self.store.get_accepted(block).map(|servable| *servable.get_announcement())
    }

    /// Returns true if a commitment or a tombstone shows a signature for `key`, scheduled or not.
    pub fn has_signature(&self, key: &CommitmentKey) -> bool {
        self.store.has_signature(key)
    }

    /// Returns the choice with this `id`, accepted or not, if its signer is scheduled.
    pub fn find_announcement(&self, id: &CommitmentId) -> Option<VerifiedAnnouncement> {
        self.store.find_announcement(id)
    }

    /// Returns the chunks of an accepted, complete body that is only in memory, unless it is being
    /// published.
    pub fn list_chunks_to_store(&self, id: &CommitmentId) -> Option<Vec<S::Verified>> {
        self.transfers.list_chunks_to_store(id, &self.store)
    }

    pub fn get_schedule(&self) -> &Schedule {
        self.store.get_schedule()
    }

    /// Returns the limit on `witness_len` for a publish at `height`.
    pub fn get_max_witness_len(&self, height: u64) -> u64 {
        self.peers.get_rosters().get_max_witness_len(height)
    }

    /// Returns true while a published witness waits for most peers to finish earlier ones.
    pub fn is_held_back(&self, id: &CommitmentId) -> bool {
        self.transfers.is_held_back(id)
    }

    pub fn get_config(&self) -> &NodeConfig {
        &self.config
    }

    pub fn get_counters(&self) -> Counters {
        let totals = self.peers.sum_counters();
        Counters {
            useless_bytes_received: totals.useless_bytes_received,
            invalid_bytes_received: totals.invalid_bytes_received,
            penalties: totals.penalty_count,
            bans: totals.ban_count,
            ..self.counters
        }
    }

    /// Returns the number of actions that past events have caused and that are not yet polled.
    pub fn count_queued_actions(&self) -> usize {
        self.actions.len()
    }

    pub fn get_cached_bytes(&self) -> u64 {
        self.transfers.get_memory_bytes()
    }

    /// Gives the memory cache `capacity_bytes` in place of `memory_cache_bytes`, and evicts the unused excess.
    pub fn resize_memory_cache(&mut self, now: Timestamp, capacity_bytes: u64) {
        self.transfers.resize_cache(now, capacity_bytes, &self.store);
        self.route_outputs(now);
    }

    pub fn count_evicted_bodies(&self) -> u64 {
        self.counters.bodies_evicted
    }

    pub fn get_header_height(&self) -> Option<u64> {
        self.store.get_header_height()
    }

    /// Returns how many bytes a driver may read and hash, beyond one read, before it passes them on.
    pub fn get_read_ahead_bytes(&self, now: Timestamp, connection: ConnectionId) -> u64 {
        let peer = self.peers.find_connection(connection);
        peer.map_or(0, |peer| self.peers.get_read_ahead_bytes(now, peer))
    }

    pub fn is_connection_open(&self, connection: ConnectionId) -> bool {
        self.peers.find_connection(connection).is_some()
    }

    /// Charges `len` bytes that the driver had read from a connection of `identity` when it ended, and
    /// that this node has not handled.
    pub fn charge_dropped_read(&mut self, now: Timestamp, identity: PublicKey, len: usize) {
        self.peers.charge_dropped_read(now, &identity, len as u64);
        self.route_outputs(now);
    }

    pub fn get_status(&self) -> NodeStatus {
        NodeStatus {
            waiting_for: self.store.get_next_block_waiting_for(),
            finalized_height: self.store.get_finalized_height(),
            header_height: self.store.get_header_height(),
            tip_height: self
                .store
                .get_fresh_header_height()
                .or(self.witness_height.max(self.store.get_header_height()))
                .max(self.store.get_finalized_height()),
            schedule_last_height: self.get_schedule().get_last_height(),
            roster_version: self.get_roster().map(|roster| roster.version),
            connected_peer_count: (self.peers.iter_peers())
                .filter(|peer| self.peers.get_role(*peer) != PeerRole::Observer)
                .count(),
            commitment_count: self.store.count_commitments(),
            memory_cache_bytes: self.transfers.get_memory_bytes(),
            uplink_estimate_mbit: self.transfers.get_uplink_mbit(),
        }
    }

    /// Lists every identity that is connected, is being dialed, is banned, or was connected before.
    pub fn list_peers(&self) -> Vec<PeerInfo> {
        self.peers.list_peers().into_iter().map(|it| self.describe_peer(it.identity)).collect()
    }

    pub fn describe_peer(&self, identity: witness_commitment::PublicKey) -> PeerInfo {
        let PeerSummary { peer, role, counters, temporary_ban_us, .. } =
            self.peers.describe_peer(identity);
        let hello = peer.map(|peer| self.topology.get_hello(peer));
        let roster = peer.and_then(|peer| self.roster_exchange.find_latest_offer(peer));
        PeerInfo {
            identity,
            name: self.get_label(identity).name,
            connected: peer.is_some(),
            banned: self.get_bans().contains(&identity),
            temporary_ban_ms: (temporary_ban_us > 0).then(|| temporary_ban_us.div_ceil(1000)),
            role,
            penalty_count: counters.penalty_count,
            ban_count: counters.ban_count,
            rtt_us: peer.and_then(|peer| self.transfers.get_rtt_us(peer)),
            release: hello.map(|hello| hello.release.clone()),
            extensions: hello
                .iter()
                .flat_map(|it| it.extensions.list_names())
                .map(String::from)
                .collect(),
            roster_version: roster.map(|offer| offer.digest.version),
            roster_hash: roster.map(|offer| offer.digest.content_hash),
            demoted: peer.is_some_and(|peer| self.transfers.is_overdue(peer)),
            chunk_bytes_received: counters.useful_bytes_received + counters.wasted_bytes_received,
            chunk_bytes_sent: counters.chunk_bytes_sent,
            invalid_bytes_received: counters.invalid_bytes_received,
            useless_bytes_received: counters.useless_bytes_received,
            address: None,
            dial_error: None,
        }
    }

    pub fn count_evidence(&self) -> usize {
        self.store.count_evidence()
    }

    pub fn list_evidence(&self, after_id: u64, count_max: usize) -> Vec<Evidence> {
        self.store.list_evidence(after_id, count_max)
    }

    pub fn list_timelines(&self, height: u64) -> Vec<Timeline> {
        self.timelines.list_timelines(height)
    }

    /// Returns when the header of `block` arrived, if it is one of the latest.
    pub fn find_header_time(&self, block: BlockId) -> Option<Timestamp> {
        self.timelines.find_header_time(block)
    }
}
