//! What the driver does for each action of the core.

use std::time::Duration;

use tracing::{debug, info};
use witness_body_store::DeletionReason;
use witness_client::types::{RelayEvent, StateChange, WitnessState};
use witness_commitment::Commitment;
use witness_protocol::{Action, Blake3Chunks, BlockId, Record, ReleaseReason};
use witness_transport::warn_about_peer;

use super::Driver;
use crate::api::describe_commitment;
use crate::doctor::describe_small_segments;
use crate::waiters::Interest;

/// Actions in one round beyond those already queued, so that a long transfer to a fast peer does
/// not hold up reads.
pub(super) const ACTIONS_PER_ROUND_MAX: usize = 256;

impl Driver {
    /// Executes at least every queued action: a pause or a ban must precede the next read.
    pub(super) fn execute_actions(&mut self) {
        self.execute_queued_actions_and(ACTIONS_PER_ROUND_MAX);
    }

    /// Selects no further chunk to send.
    pub(super) fn execute_queued_actions(&mut self) {
        self.execute_queued_actions_and(0);
    }

    fn execute_queued_actions_and(&mut self, further_count_max: usize) {
        let (queued_count, evicted_count) = (self.relay.engine)
            .query_node(|node| (node.count_queued_actions(), node.count_evicted_bodies()));
        if std::mem::replace(&mut self.evicted_count, evicted_count) != evicted_count {
            self.relay.body_queue.limit_queued_bytes();
        }
        let mut remaining_count = queued_count + further_count_max;
        while remaining_count > 0 {
            let (Some(action), following_count) = self.poll_action() else {
                self.has_pending_actions = false;
                return;
            };
            remaining_count -= 1;
            if !matches!(action, Action::Persist(_) | Action::RolledBack { .. }) {
                self.execute_action(action);
                continue;
            }
            // The following actions end with a call of the core, whose records no crash may separate.
            remaining_count = remaining_count.saturating_sub(following_count);
            self.relay.clone().records.queue_atomically(|| {
                self.execute_action(action);
                for _ in 0..following_count {
                    self.poll_action().0.into_iter().for_each(|it| self.execute_action(it));
                }
            });
        }
        self.has_pending_actions = true;
    }

    /// Returns the next action, and the number of those that are queued behind it.
    fn poll_action(&self) -> (Option<Action<Blake3Chunks>>, usize) {
        self.relay.engine.call_engine(|engine, now| {
            (engine.poll_action(now), engine.get_node().count_queued_actions())
        })
    }

    fn execute_action(&mut self, action: Action<Blake3Chunks>) {
        let relay = &self.relay;
        match action {
            Action::Send { connection, message } => self.send_message(connection, &message),
            Action::Dial { identity, address, uses_small_segments } => {
                relay.connector.start_dial(identity, address, uses_small_segments);
            }
            Action::SmallSegmentsUsed(identity) => {
                let message = describe_small_segments(&[relay.engine.get_label(identity)]);
                warn_about_peer(format_args!("{message}"))
            }
            Action::Close { connection, reason } => self.close_connection(connection, reason),
            Action::PauseReads { connection, until } => {
                if let Some(peer) = self.peers.get_mut(&connection) {
                    peer.pause_reads(until);
                }
            }
            Action::SelectCongestionControl { connection, is_lengthened } => {
                if let Some(peer) = self.peers.get_mut(&connection) {
                    peer.connection.select_congestion_control(is_lengthened);
                }
            }
            Action::SampleSocket { connection } => self.sample_socket(connection, true),
            Action::Persist(record) => relay.records.queue_record(record),
            Action::StoreBody { commitment, chunks } => {
                relay.body_queue.queue_write(commitment, chunks);
            }
            Action::LoadChunk { id, index } => relay.body_queue.queue_read(id, index),
            Action::ReleaseBody(id, ReleaseReason::ReadFailed) => relay.body_queue.suspend_body(id),
            Action::ReleaseBody(id, ReleaseReason::Expired) => {
                relay.body_queue.queue_removal(id, DeletionReason::Expired)
            }
            Action::ReleaseBody(id, ReleaseReason::CommitmentRemoved) => {
                relay.body_queue.queue_removal(id, DeletionReason::CommitmentRemoved)
            }
            Action::Ready => {
                info!("caught up and ready");
                relay.body_queue.request_file_check();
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
                self.record_completion(&commitment);
            }
            Action::PublishUnreached(height) => {
                tracing::warn!(height, "the published witness has reached no peer")
            }
            Action::RolledBack { previous_finalized_height, commitments } => {
                self.apply_rollback(previous_finalized_height, &commitments);
            }
            Action::EvidenceRecorded(evidence) => {
                let (id, kind) = (evidence.id, evidence.offense.get_kind());
                let offender = relay.engine.get_label(evidence.offender);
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
