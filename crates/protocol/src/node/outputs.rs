//! Where each output of each component goes.

use witness_commitment::CommitmentId;
use witness_commitment_store::{BodyState, Output as StoreOutput};
use witness_peers::{Output as PeersOutput, PeerRole};
use witness_primitives::PeerKey;
use witness_strategy::Shortfall;
use witness_transfer::Output as TransferOutput;

use crate::*;

/// Beyond it, the lowest block's state is forgotten, and may be reported once more.
const REPORTED_STATES_MAX: usize = 4096;

impl<S: ChunkScheme> Node<S> {
    pub(super) fn route_outputs(&mut self, now: Timestamp) {
        // Frames for a peer are routed while its key is still valid.
        self.route_store_outputs(now, None);
        self.route_transfer_outputs(now);
        self.route_peer_outputs(now);
        self.route_roster_messages();
    }

    pub(super) fn route_peer_outputs(&mut self, now: Timestamp) {
        while let Some(output) = self.peers.poll_output() {
            match output {
                PeersOutput::Dial { identity, address, uses_small_segments } => {
                    self.actions.push_back(Action::Dial { identity, address, uses_small_segments })
                }
                PeersOutput::SmallSegmentsUsed(identity) => {
                    self.actions.push_back(Action::SmallSegmentsUsed(identity))
                }
                PeersOutput::Close { connection, reason } => {
                    self.actions.push_back(Action::Close { connection, reason })
                }
                PeersOutput::PauseReads { connection, until } => {
                    self.actions.push_back(Action::PauseReads { connection, until })
                }
                PeersOutput::Persist(rosters) => {
                    self.actions.push_back(Action::Persist(Record::Rosters(rosters)))
                }
                PeersOutput::TargetUnreachable(identity) => {
                    self.topology.report_shortfall(now, Shortfall::Unreachable(identity))
                }
                PeersOutput::RosterChanged => {
                    self.roster_exchange.handle_roster_change(&mut self.peers);
                    self.apply_rosters(now);
                    // An observer may have become a member, which gets credit.
                    self.peers.iter_peers().for_each(|peer| self.restricted_peers.insert(peer));
                }
                PeersOutput::Removed(peer) => {
                    self.roster_exchange.remove_peer(peer);
                    self.store.remove_peer(peer);
                    self.chain_feed.remove_peer(peer);
                    self.history.holdings.remove_peer(peer);
                    self.transfers.remove_peer(now, peer);
                    self.topology.remove_peer(peer);
                    self.restricted_peers.remove(peer);
                    self.upstream_limits.remove(peer);
                }
            }
            // The next output may free the key of a peer for which frames are queued.
            self.route_store_outputs(now, None);
            self.route_transfer_outputs(now);
        }
    }

    /// `announced_id` is a commitment that its transfer has announced already.
    pub(super) fn route_store_outputs(
        &mut self,
        now: Timestamp,
        announced_id: Option<CommitmentId>,
    ) {
        while let Some(output) = self.store.poll_output() {
            match output {
                StoreOutput::Send(peer, message) => self.send_message(peer, message.into()),
                StoreOutput::Persist(record) => {
                    self.actions.push_back(Action::Persist(Record::Store(record)))
                }
                StoreOutput::Reserved { id, announcement, source, should_forward } => {
                    let announced_by = source.map(|peer| self.peers.get_identity(peer));
                    self.timelines.start_timeline(now, id, &announcement.commitment, announced_by);
                    self.sample_waits(now);
                    self.update_body_held(id);
                    self.transfers.add_commitment(now, id);
                    // An announcement that has waited for the schedule has no source. A private
                    // peer's witness reaches the network only through its sentries.
                    if source.is_none_or(|peer| self.peers.get_role(peer) == PeerRole::Private) {
                        self.transfers.require_witness(now, id);
                    }
                    self.transfers.fetch_if_missed(
                        now,
                        (&announcement.commitment).into(),
                        &self.store,
                    );
                    if should_forward && announced_id != Some(id) {
                        self.transfers.forward_announcement(now, &announcement, source);
                    }
                }
                StoreOutput::Accepted(servable) => {
                    self.actions
                        .push_back(Action::CommitmentAccepted(*servable.get_announcement()));
                    self.timelines.record_acceptance(now, servable.get_id());
                    self.transfers.update_priorities(now, &self.store);
                    self.store_body(servable.get_id());
                }
                StoreOutput::Discarded(id) => {
                    self.timelines.remove_timeline(&id);
                    self.transfers.discard_body(now, id);
                }
                StoreOutput::Withdrawn(id) => {
                    self.timelines.remove_timeline(&id);
                    self.transfers.discard_from_memory(now, id);
                }
                StoreOutput::Descheduled(_) | StoreOutput::Rescheduled(_) => {
                    self.transfers.update_priorities(now, &self.store)
                }
                StoreOutput::BlockChanged(block) => {
                    self.update_backfill(now, block.height);
                    self.report_state(block);
                    self.actions.push_back(Action::ChunksReadable(block));
                }
                StoreOutput::Ready => self.actions.push_back(Action::Ready),
                StoreOutput::EvidenceRecorded(evidence) => {
                    self.actions.push_back(Action::EvidenceRecorded(evidence))
                }
                StoreOutput::CommitmentPruned(CommitmentKey { height, .. }) => {
                    self.topology.report_shortfall(now, Shortfall::Archive);
                    self.topology.report_shortfall(now, Shortfall::Holder { height })
                }
                StoreOutput::CommitmentOverdue => {
                    self.topology.report_timeout(now, Shortfall::Commitment)
                }
            }
        }
    }

    pub(super) fn route_transfer_outputs(&mut self, now: Timestamp) {
        while let Some(output) = self.transfers.pop_output() {
            match output {
                TransferOutput::Send(peer, message) => {
                    if let Message::Padding { len } = message {
                        self.peers.charge_padding(now, peer, len.into());
                    } else if let Message::Chunk { progress, chunk, .. } = &message {
                        self.count_sent_chunk(now, peer, &progress.id, S::get_index(chunk));
                    } else if matches!(&message, Message::Request(request) if !request.is_live) {
                        let len = wire::get_frame_len::<S>(&message) + wire::RECORD_OVERHEAD_LEN;
                        self.history.holdings.charge_request(now, peer, len as u64);
                    }
                    self.send_message(peer, message);
                }
                TransferOutput::StoreBody { commitment, chunks } => {
                    self.actions.push_back(Action::StoreBody { commitment, chunks })
                }
                TransferOutput::LoadChunk { id, index } => {
                    self.actions.push_back(Action::LoadChunk { id, index })
                }
                TransferOutput::ReleaseBody(id, reason) => {
                    if reason == ReleaseReason::ReadFailed {
                        self.unreadable_ids.insert(id);
                    }
                    self.actions.push_back(Action::ReleaseBody(id, reason))
                }
                TransferOutput::ChunksReadable(commitment) => {
                    self.actions.push_back(Action::ChunksReadable((&commitment).into()))
                }
                TransferOutput::BodyCompleted(commitment) => {
                    let id = commitment.compute_id();
                    self.counters.bodies_completed += 1;
                    self.observer_load.record_witness(commitment.witness_len);
                    self.timelines.record_completion(now, &id);
                    self.sample_waits(now);
                    self.actions.push_back(Action::BodyCompleted(commitment));
                    self.report_body(id);
                    self.store_body(id);
                }
                TransferOutput::BodyDemanded(id) => self.store_body(id),
                TransferOutput::BodyEvicted => self.counters.bodies_evicted += 1,
                TransferOutput::Starved => self.counters.starvations += 1,
                TransferOutput::DownloadRecovered => self.topology.report_recovery(now),
                TransferOutput::DeferredChunkUsed { peer, len } => {
                    self.peers.refund_wasted(now, peer, len);
                    self.peers.record_useful_chunk(now, peer, len);
                }
                TransferOutput::BodyChanged(id) => {
                    self.report_body(id);
                    self.handle_archived_body_change(now, &id);
                }
                TransferOutput::PeerOverdue(peer, id) => {
                    let identity = self.peers.get_identity(peer);
                    self.counters.requests_expired += 1;
                    self.timelines.record_stall(now, &id, identity);
                    self.topology.report_timeout(now, Shortfall::Peer(identity));
                }
                TransferOutput::PathChanged { peer, is_lengthened } => {
                    let connection = self.peers.get_connection(peer);
                    self.actions
                        .push_back(Action::SelectCongestionControl { connection, is_lengthened });
                }
                TransferOutput::RecipientsFailed => {
                    self.topology.report_shortfall(now, Shortfall::Recipients)
                }
                TransferOutput::SampleSocket(peer) => {
                    let connection = self.peers.get_connection(peer);
                    self.actions.push_back(Action::SampleSocket { connection });
                }
                TransferOutput::DemandStalled(commitment) => {
                    self.store.demand_commitment(now, (&commitment).into(), BodyState::Stalled)
                }
                TransferOutput::DownloadStalled(commitment) => {
                    let shortfall = Shortfall::Witness {
                        producer: commitment.producer,
                        height: commitment.height,
                    };
                    // Peers do not fetch it for a roster node, so a busy one must dial too.
                    match self.transfers.lacks_source(&commitment.compute_id()) {
                        true => self.topology.report_shortfall(now, shortfall),
                        false => self.topology.report_timeout(now, shortfall),
                    }
                    self.report_old_stall(now, &commitment);
                }
            }
        }
    }

    fn count_sent_chunk(&mut self, now: Timestamp, peer: PeerKey, id: &CommitmentId, index: u32) {
        let announcement = self.store.find_announcement(id);
        let len =
            announcement.and_then(|it| it.commitment.get_chunk_len(index)).unwrap_or(0) as u64;
        self.counters.chunk_bytes_sent += len;
        self.peers.record_sent_chunk(peer, len);
        let is_observer = self.peers.get_role(peer) == PeerRole::Observer;
        if is_observer {
            self.counters.observer_bytes_sent += len;
        }
        let recipient = (!is_observer).then(|| self.peers.get_identity(peer));
        if self.timelines.record_sent_chunk(now, (id, index), recipient, len) {
            self.sample_waits(now);
        }
    }

    pub(super) fn send_message(&mut self, peer: PeerKey, message: Message<S::Raw>) {
        match &message {
            Message::Padding { len } => {
                self.counters.padding_bytes_sent += u64::from(*len);
            }
            Message::Request(request) => {
                self.counters.chunks_requested += request.indexes.len() as u64
            }
            _ => {}
        }
        if message.is_bulk() {
            self.peers.record_bulk_frame(peer, false);
        }
        self.counters.control_messages_sent += u64::from(!message.is_bulk());
        self.actions
            .push_back(Action::Send { connection: self.peers.get_connection(peer), message });
    }

    fn store_body(&mut self, id: CommitmentId) {
        if self.is_holder(id.height) {
            self.transfers.store_body(&id, &self.store);
        }
    }

    fn update_body_held(&mut self, id: CommitmentId) {
        let is_held = self.transfers.get_body_state(&id) == BodyState::Held;
        self.store.set_body_held(id, is_held || self.unreadable_ids.contains(&id));
    }

    fn report_body(&mut self, id: CommitmentId) {
        self.update_body_held(id);
        if let Some(announcement) = self.store.find_announcement(&id) {
            self.report_state((&announcement.commitment).into());
        }
    }

    /// Reports the blocks that finality has passed since `previous_height`, in either direction. The
    /// store omits those of which it has neither a header nor a commitment.
    pub(super) fn report_states_after_finality(&mut self, previous_height: Option<u64>) {
        let height = self.store.get_finalized_height();
        let (low_height, high_height) = (height.min(previous_height), height.max(previous_height));
        let first_height = low_height.map_or(0, |it| it.saturating_add(1));
        let first_block =
            BlockId { height: first_height, block_hash: witness_commitment::Hash([0; 32]) };
        let blocks = self.reported_states.range(first_block..).map(|(block, _)| *block);
        for block in Vec::from_iter(blocks.take_while(|block| Some(block.height) <= high_height)) {
            self.report_state(block);
        }
    }

    /// Leaves half of `reported_states` to the blocks that follow a rollback to `height`.
    pub(super) fn limit_abandoned_states(&mut self, height: u64) {
        while self.reported_states.len() > REPORTED_STATES_MAX / 2
            && let Some(entry) =
                self.reported_states.last_entry().filter(|it| it.key().height > height)
        {
            entry.remove();
        }
    }

    /// Emits `StateChanged` if the state of `block` differs from the last one reported.
    fn report_state(&mut self, block: BlockId) {
        let state = self.get_state(block);
        if self.reported_states.insert(block, state) != Some(state) {
            self.actions.push_back(Action::StateChanged { block, state });
        }
        if self.reported_states.len() > REPORTED_STATES_MAX {
            self.reported_states.pop_first();
        }
    }
}
