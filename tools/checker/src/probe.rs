//! The probing peer: asks a node for chunks on the wire protocol, and records what it serves.
//!
//! Every relay admits [`derive_probe_key`]'s identity as a private peer. For each [`ProbeTask`] a
//! backend opens a connection with that identity, sends [`Probe::build_sync_request`], passes each
//! message to [`Probe::handle_message`] and sends the replies. When [`Probe::is_complete`], or
//! after [`PROBE_TIMEOUT_MS`], it closes the connection and records [`Probe::into_events`].
//!
//! The probe never grants push credit, offers chunks or answers a `SyncRequest`, so a node can neither
//! fetch from it nor count it toward catch-up.

use std::collections::{BTreeMap, BTreeSet};

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use witness_commitment::{Commitment, CommitmentId, Hash, SecretKey};
use witness_protocol::wire::{ChunkSummary, LinkReport, Progress, Request, SyncRequest};
use witness_protocol::{BlockId, ChunkScheme, Message};
use witness_scenario::{Block, Plan, ProducerFault, RECOVERY_MS};

use crate::{Content, Event, NodeIndex};

/// A request may wait behind live witnesses, so a probe needs a timeout.
pub const PROBE_TIMEOUT_MS: i64 = 500;
/// The expected number of routine probes per block in the whole network.
const PROBED_NODES_PER_BLOCK: f64 = 4.0;
/// A routine probe takes few chunks, so that it does not change the latency that a run measures.
const ROUTINE_CHUNK_COUNT: u32 = 2;
/// After a restart: 2 MiB of each witness, which is all of a small one.
const RESTART_CHUNK_COUNT: u32 = 32;
/// A probe covers the latest block and `EARLIER_BLOCK_COUNT` before it.
const EARLIER_BLOCK_COUNT: usize = 3;

/// Returns the probing peer's identity key, which is the same on all hosts of a run.
pub fn derive_probe_key(plan: &Plan) -> SecretKey {
    SecretKey::from_bytes(plan.derive_seed("probe identity", &[]))
}

/// One connection of the probing peer to one node.
#[derive(Clone, Debug, PartialEq)]
pub struct ProbeTask {
    /// From the first publish.
    pub at_ms: i64,
    blocks: Vec<Block>,
    /// Per commitment.
    chunk_count: u32,
    seed: [u8; 32],
}

impl ProbeTask {
    /// Returns the node's probes in time order. Each starts within a block interval of a publish
    /// call, so some meet a node in mid-download. Every node is probed after an equivocation or
    /// a bogus commitment.
    pub fn list_routine(plan: &Plan, node: NodeIndex) -> Vec<Self> {
        let mut rng = ChaCha8Rng::from_seed(plan.derive_seed("probes", &[node]));
        let probability = (PROBED_NODES_PER_BLOCK / plan.nodes.len() as f64).min(1.0);
        let mut tasks = Vec::new();
        for block in &plan.blocks {
            let has_producer_fault = matches!(
                block.fault,
                Some(ProducerFault::Equivocate | ProducerFault::BogusCommitment)
            );
            if rng.random_bool(probability) || has_producer_fault {
                let delay_ms = rng.random_range(0..plan.scenario.chain.block_interval_ms.max(1));
                let at_ms = block.publish_ms + delay_ms;
                tasks.push(Self::build(plan, node, at_ms, at_ms, ROUTINE_CHUNK_COUNT));
            }
        }
        tasks.sort_by_key(|task| task.at_ms);
        tasks
    }

    /// Returns the probe of a restarted node, for the witnesses that it stored before the kill.
    /// It comes halfway through the recovery time, when the node is not yet due for any block.
    pub fn build_after_restart(
        plan: &Plan,
        node: NodeIndex,
        killed_ms: i64,
        restarted_ms: i64,
    ) -> Self {
        Self::build(plan, node, restarted_ms + RECOVERY_MS / 2, killed_ms, RESTART_CHUNK_COUNT)
    }

    fn build(
        plan: &Plan,
        node: NodeIndex,
        at_ms: i64,
        published_ms: i64,
        chunk_count: u32,
    ) -> Self {
        let last = plan.get_current_block(published_ms).sequence;
        let blocks = plan.blocks[last.saturating_sub(EARLIER_BLOCK_COUNT)..=last].to_vec();
        Self {
            at_ms,
            blocks,
            chunk_count,
            seed: plan.derive_seed("probe", &[node, at_ms as usize]),
        }
    }
}

/// The chunks asked for and received under one commitment.
struct Transfer {
    /// The index of its block in `ProbeTask::blocks`.
    block_offset: usize,
    commitment: Commitment,
    pending_indexes: BTreeSet<u32>,
    matching_count: u32,
    mismatching_count: u32,
}

/// The state of one probing connection.
pub struct Probe<S: ChunkScheme> {
    task: ProbeTask,
    rng: ChaCha8Rng,
    is_published: fn(&Block, &S::Raw) -> bool,
    transfers: BTreeMap<CommitmentId, Transfer>,
    is_synced: bool,
    payload_bytes: u64,
}

impl<S: ChunkScheme> Probe<S> {
    /// `is_published` compares a chunk with the bytes that the backend generated for a block. It
    /// complements the Merkle check, which shares its code with the relay.
    pub fn new(task: ProbeTask, is_published: fn(&Block, &S::Raw) -> bool) -> Self {
        let rng = ChaCha8Rng::from_seed(task.seed);
        Self {
            task,
            rng,
            is_published,
            transfers: BTreeMap::new(),
            is_synced: false,
            payload_bytes: 0,
        }
    }

    /// Returns the first message, which asks for the node's commitments.
    pub fn build_sync_request(&self) -> Message<S::Raw> {
        let heights = || self.task.blocks.iter().map(|block| block.height);
        Message::SyncRequest(SyncRequest {
            catch_up: None,
            first_height: heights().min().unwrap_or(0),
            last_block: BlockId {
                height: heights().max().unwrap_or(0),
                block_hash: Hash([u8::MAX; 32]),
            },
            digests: Vec::new(),
        })
    }

    /// Returns the messages to send in reply.
    pub fn handle_message(&mut self, message: Message<S::Raw>) -> Vec<Message<S::Raw>> {
        let announcements = match message {
            Message::Announce(announce) => vec![announce.announcement],
            // Both sides are requested, because a node must serve at most one.
            Message::Equivocation(proof) => vec![proof.first, proof.second],
            Message::SyncReply(reply) => {
                self.is_synced = true;
                let sides = reply.equivocations.iter().flat_map(|it| [it.first, it.second]);
                sides.chain(reply.announcements).collect()
            }
            Message::Chunk { progress, chunk, .. } => {
                self.compare_chunk(progress.id, chunk);
                Vec::new()
            }
            Message::Reject(reject) => {
                let is_pending = |index: &u32| !reject.indexes.contains(index);
                self.transfers
                    .entry(reject.id)
                    .and_modify(|it| it.pending_indexes.retain(is_pending));
                Vec::new()
            }
            _ => Vec::new(),
        };
        announcements.iter().filter_map(|it| self.request_chunks(it.commitment)).collect()
    }

    /// Whether every request has been answered.
    pub fn is_complete(&self) -> bool {
        self.is_synced && self.transfers.values().all(|it| it.pending_indexes.is_empty())
    }

    /// Returns one [`Event::ChunksServed`] for each commitment under which the node served, then
    /// [`Event::ProbeFinished`].
    pub fn into_events(self) -> Vec<Event> {
        let build_event = |transfer: &Transfer| {
            let block = self.task.blocks[transfer.block_offset].sequence;
            let &Transfer { commitment, matching_count, mismatching_count, .. } = transfer;
            let content = Content::from(&commitment);
            Event::ChunksServed { block, content, matching_count, mismatching_count }
        };
        let served =
            self.transfers.values().filter(|it| it.matching_count + it.mismatching_count > 0);
        let payload_bytes = self.payload_bytes;
        served.map(build_event).chain([Event::ProbeFinished { payload_bytes }]).collect()
    }

    /// Any signer and root is requested: whether it may be served is for the checker to say.
    fn request_chunks(&mut self, commitment: Commitment) -> Option<Message<S::Raw>> {
        let block_offset = self.task.blocks.iter().position(|block| {
            block.height == commitment.height && block.block_hash == commitment.block_hash.0
        })?;
        let id = Some(commitment.compute_id()).filter(|id| !self.transfers.contains_key(id))?;
        let available_count = commitment.get_chunk_count() as usize;
        let request_count = available_count.min(self.task.chunk_count as usize);
        let sample = rand::seq::index::sample(&mut self.rng, available_count, request_count);
        let pending_indexes: BTreeSet<u32> = sample.iter().map(|index| index as u32).collect();
        let indexes = pending_indexes.iter().copied().collect();
        let transfer = Transfer {
            block_offset,
            commitment,
            pending_indexes,
            matching_count: 0,
            mismatching_count: 0,
        };
        self.transfers.insert(id, transfer);
        let progress = Progress {
            link: LinkReport::default(),
            id,
            chunks: ChunkSummary::default(),
            is_origin: false,
        };
        Some(Message::Request(Request { progress, is_live: false, indexes }))
    }

    fn compare_chunk(&mut self, id: CommitmentId, chunk: S::Raw) {
        let Some(transfer) = self.transfers.get_mut(&id) else { return };
        let index = S::get_index(&chunk);
        transfer.pending_indexes.remove(&index);
        self.payload_bytes += transfer.commitment.get_chunk_len(index).unwrap_or(0) as u64;
        let is_matching = (self.is_published)(&self.task.blocks[transfer.block_offset], &chunk)
            && S::verify_chunk(&transfer.commitment, chunk).is_ok();
        transfer.matching_count += u32::from(is_matching);
        transfer.mismatching_count += u32::from(!is_matching);
    }
}
