//! What the driver does for each action of the core.

use std::io;
use std::time::Duration;

use tracing::{debug, info};
use witness_client::types::{RelayEvent, StateChange, WitnessState};
use witness_commitment::{Commitment, RawChunk};
use witness_protocol::{
    Action, Blake3Chunks, BlockId, CloseReason, ConnectionId, Event, Message, Record,
};
use witness_transport::warn_about_peer;

use super::{Driver, READ_BYTES_AFTER_PAUSE};
use crate::api::{Interest, describe_commitment};
use crate::config_warnings::describe_small_segments;

/// Actions in one round beyond those already queued, so that a long transfer to a fast peer does
/// not hold up reads.
pub(super) const ACTIONS_PER_ROUND_MAX: usize = 256;

/// The core stops sending chunks long before this. Only control frames for a peer that has stopped
/// reading get here, and the connection is then dropped. 170 such peers fit beside a full cache.
const QUEUED_BYTES_MAX: usize = 512 << 10;

/// A duplicate this soon after the first connection is routine: both sides dialed.
const SIMULTANEOUS_DIAL_WINDOW: Duration = Duration::from_secs(3);

impl Driver {
    /// Executes at least every queued action: a pause or a ban must precede the next read.
    pub(super) fn execute_actions(&mut self) {
        let queued_count = self.relay.engine.query_node(|node| node.count_queued_actions());
        for _ in 0..queued_count + ACTIONS_PER_ROUND_MAX {
            let Some(action) = self.relay.engine.call_engine(|engine, now| engine.poll_action(now))
            else {
                self.has_pending_actions = false;
                return;
            };
            self.execute_action(action);
        }
        self.has_pending_actions = true;
    }

    fn execute_action(&mut self, action: Action<Blake3Chunks>) {
        let relay = &self.relay;
        match action {
            Action::Send { connection, message } => self.send_message(connection, &message),
            Action::Dial { identity, address, uses_small_segments } => {
                relay.connector.start_dial(identity, address, uses_small_segments);
            }
            Action::SmallSegmentsUsed(identity) => {
                warn_about_peer(format_args!("{}", describe_small_segments(&[identity])))
            }
            Action::Close { connection, reason } => self.close_connection(connection, reason),
            Action::PauseReads { connection, until } => {
                if let Some(peer) = self.peers.get_mut(&connection) {
                    peer.paused_until = until;
                    peer.connection.reduce_receive_buffer();
                    peer.read_len_max = READ_BYTES_AFTER_PAUSE;
                }
            }
            Action::SelectCongestionControl { connection, is_lengthened } => {
                if let Some(peer) = self.peers.get_mut(&connection) {
                    peer.connection.select_congestion_control(is_lengthened);
                }
            }
            Action::Persist(record) => relay.records.queue_record(record),
            Action::StoreBody { commitment, chunks } => {
                relay.body_queue.queue_write(commitment, chunks);
            }
            Action::LoadChunk { id, index } => relay.body_queue.queue_read(id, index),
            Action::DeleteBody(id) => relay.body_queue.queue_removal(id),
            Action::Ready => {
                info!("caught up and ready");
                self.ready_at = Some(relay.engine.clock.get_time());
                relay.waiters.wake_all();
            }
            Action::CommitmentAccepted(announcement) => {
                relay.body_queue.ensure_own_body(announcement.commitment);
                let commitment =
                    relay.engine.query_node(|node| describe_commitment(node, &announcement));
                let block = BlockId::from(&announcement.commitment);
                relay.waiters.wake_block(block, Interest::State);
                // A commitment that is recalled at a final height serves only peers.
                if commitment.state != WitnessState::Pruned {
                    relay.events.push_event(RelayEvent::Commitment(commitment.into()));
                }
            }
            Action::StateChanged { block, state } => {
                debug!(height = block.height, block_hash = %block.block_hash, %state, "state changed");
                relay.waiters.wake_block(block, Interest::State);
                let change =
                    StateChange { height: block.height, block_hash: block.block_hash, state };
                relay.events.push_event(RelayEvent::State(change));
            }
            Action::ChunksReadable(block) => relay.waiters.wake_block(block, Interest::Chunks),
            Action::BodyCompleted(commitment) => {
                relay.body_queue.ensure_own_body(commitment);
                relay.body_queue.limit_queued_bytes();
                self.record_completion(&commitment);
            }
            Action::PublishUnreached(height) => {
                tracing::warn!(height, "the published witness has reached no peer")
            }
            Action::RolledBack { previous_finalized_height, commitments } => {
                self.apply_rollback(previous_finalized_height, &commitments);
            }
            Action::EvidenceRecorded(evidence) => {
                let (id, kind, offender) =
                    (evidence.id, evidence.offense.get_kind(), evidence.offender);
                warn_about_peer(format_args!("evidence {id}: {kind} by {offender}"));
                relay.metrics.record_evidence(&evidence);
            }
        }
    }

    fn apply_rollback(&self, previous_finalized_height: Option<u64>, commitments: &[Commitment]) {
        let relay = &self.relay;
        let view = relay.engine.query_node(|node| node.get_chain_view().with_turns(()));
        let (epoch, finalized_height) = (view.epoch, view.finalized_height);
        info!(epoch, finalized_height, previous_finalized_height, "the chain view was replaced");
        let producers = relay.signers.list_producers();
        for (commitment, was_final) in
            relay.body_queue.apply_rollback(previous_finalized_height, commitments, &producers)
        {
            relay.records.queue_record(Record::EarlierEpoch { commitment, was_final });
        }
        relay.waiters.wake_all();
    }

    pub(super) fn sample_socket(&mut self, id: ConnectionId, is_forced: bool) {
        let peer = self.peers.get_mut(&id);
        if let Some(sample) = peer.and_then(|peer| peer.connection.sample_socket(is_forced)) {
            self.handle_event(Event::SocketSampled { connection: id, sample });
        }
    }

    fn send_message(&mut self, id: ConnectionId, message: &Message<RawChunk>) {
        self.sample_socket(id, false);
        let Some(peer) = self.peers.get_mut(&id) else { return };
        self.active_ids.insert(id);
        if let Err(error) = peer.connection.queue_message(message) {
            self.drop_connection(id, &error);
        } else if peer.connection.get_queued_len() > QUEUED_BYTES_MAX {
            self.drop_connection(id, &io::Error::other("the peer does not read"));
        } else if let Some(event) = peer.update_send_blocked(id) {
            self.handle_event(event);
        }
    }

    fn close_connection(&mut self, id: ConnectionId, reason: CloseReason) {
        let Some(mut peer) = self.peers.remove(&id) else { return };
        // The connection ends either way; queued frames go out only if the socket has room.
        let _ = peer.connection.write_queued_frames();
        if matches!(reason, CloseReason::Replaced | CloseReason::IdleTimeout) {
            let _ = peer.connection.reset_on_close();
        }
        self.report_unframed_bytes(&peer);
        let identity = peer.identity;
        let has_recent_connection = (self.peers.values()).any(|other| {
            other.identity == identity && other.connected_at.elapsed() < SIMULTANEOUS_DIAL_WINDOW
        });
        match reason {
            CloseReason::Duplicate if has_recent_connection => {
                debug!(%identity, "closed one of two simultaneous connections");
            }
            CloseReason::NotAdmitted
            | CloseReason::OwnIdentity
            | CloseReason::Duplicate
            | CloseReason::Banned => {
                warn_about_peer(format_args!("closed the connection with {identity}: {reason}"));
            }
            _ => debug!(%identity, %reason, "closed the connection"),
        }
    }

    /// Logs and measures the first download of a witness that came from peers.
    fn record_completion(&mut self, commitment: &Commitment) {
        let Commitment { height, block_hash, witness_len, producer, .. } = *commitment;
        let timelines = self.relay.engine.query_node(|node| node.list_timelines(height));
        let timeline = timelines
            .iter()
            .find(|timeline| (timeline.block_hash, timeline.producer) == (block_hash, producer));
        if let Some(timeline) = timeline.filter(|timeline| timeline.announced_by.is_some())
            && let Some(completed_at) = timeline.completed_at
            // A timeline keeps the time of the first completion if the body is fetched again.
            && completed_at > self.last_completed_at
        {
            self.last_completed_at = completed_at;
            let duration =
                Duration::from_micros(completed_at.saturating_sub(timeline.announced_at));
            info!(height, %block_hash, witness_len, download_ms = duration.as_millis(), "witness held");
            // A block from before the start is fetched in the background, and is not late.
            if self.ready_at.is_some_and(|ready_at| timeline.announced_at >= ready_at) {
                self.relay.metrics.record_download(duration);
            }
        }
    }
}
