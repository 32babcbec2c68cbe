//! Faults of the scheduled producer. The wrapped node publishes one honest witness, and this module
//! alters what the peers see of it.

use std::collections::{BTreeMap, VecDeque};

use witness_commitment::{Announcement, ChainId, Commitment, CommitmentId, PublicKey};
use witness_protocol::wire::{Forecast, Offer, Reject, Request};
use witness_protocol::{Message, Timestamp};
use witness_scenario::ProducerFault;

use crate::flood::{build_announce, derive_hash};
use crate::{FaultConfig, TamperScheme};

/// What the peers get instead of one published witness.
enum Alteration<S: TamperScheme> {
    CorruptChunks,
    /// Chunks from this index on are never sent.
    Withhold {
        first_index: u32,
    },
    /// Half of the peers get this announcement and body.
    Equivocate {
        second: Box<Announcement>,
        second_id: CommitmentId,
        chunks: Vec<S::Verified>,
    },
}

pub(crate) struct FaultyProducer<S: TamperScheme> {
    chain_id: ChainId,
    config: FaultConfig,
    alterations: BTreeMap<CommitmentId, Alteration<S>>,
    /// Whether a peer gets the second side of equivocations. Peers are assigned alternately.
    sides: BTreeMap<PublicKey, bool>,
    /// Commitments for blocks without a header, signed when first needed.
    excess: Vec<Announcement>,
    /// A real commitment, and how many excess ones are still to be derived from it.
    unsigned_excess: VecDeque<(Commitment, u32)>,
    /// The index in `excess` of the next announcement for each peer.
    excess_cursors: BTreeMap<PublicKey, usize>,
}

impl<S: TamperScheme> FaultyProducer<S> {
    pub fn new(chain_id: ChainId, config: FaultConfig) -> Self {
        Self {
            chain_id,
            config,
            alterations: BTreeMap::new(),
            sides: BTreeMap::new(),
            excess: Vec::new(),
            unsigned_excess: VecDeque::new(),
            excess_cursors: BTreeMap::new(),
        }
    }

    pub fn observe_publish(&mut self, commitment: Commitment, chunks: &[S::Verified]) {
        // A flood belongs to one block. Beside the next one it would make that producer faulty too.
        (self.excess, self.unsigned_excess, self.excess_cursors) = Default::default();
        let alteration = match self.config.producer_faults.remove(&commitment.block_hash) {
            Some(ProducerFault::BogusCommitment) => Alteration::CorruptChunks,
            Some(ProducerFault::WithholdWitness { served_fraction }) => {
                Alteration::Withhold { first_index: (chunks.len() as f64 * served_fraction) as u32 }
            }
            Some(ProducerFault::Equivocate) => {
                let (witness_root, chunks) = S::build_conflicting_body(&commitment, chunks);
                let second =
                    Box::new(self.sign_commitment(Commitment { witness_root, ..commitment }));
                Alteration::Equivocate { second_id: second.commitment.compute_id(), second, chunks }
            }
            Some(ProducerFault::FloodCommitments { count: count @ 1.. }) => {
                return self.unsigned_excess.push_back((commitment, count));
            }
            _ => return,
        };
        self.alterations.insert(commitment.compute_id(), alteration);
    }

    pub fn has_excess(&self) -> bool {
        !self.excess.is_empty() || !self.unsigned_excess.is_empty()
    }

    /// Returns the next excess announcement that `peer` has not been sent.
    pub fn pop_excess(&mut self, now: Timestamp, peer: PublicKey) -> Option<Message<S::Raw>> {
        let cursor = self.excess_cursors.get(&peer).copied().unwrap_or(0);
        if cursor == self.excess.len() {
            let (real, remaining_count) = self.unsigned_excess.pop_front()?;
            if remaining_count > 1 {
                self.unsigned_excess.push_front((real, remaining_count - 1));
            }
            let block_hash = derive_hash(real.block_hash, remaining_count.into());
            self.excess.push(self.sign_commitment(Commitment { block_hash, ..real }));
        }
        self.excess_cursors.insert(peer, cursor + 1);
        Some(build_announce(now, self.excess[cursor]))
    }

    /// Alters a message to `peer`. Returns false if it must not be sent.
    pub fn alter_outbound(&mut self, peer: PublicKey, message: &mut Message<S::Raw>) -> bool {
        for (first_id, alteration) in &self.alterations {
            match (alteration, &mut *message) {
                (Alteration::CorruptChunks, Message::Chunk { progress, chunk, .. })
                    if progress.id == *first_id =>
                {
                    *chunk = S::corrupt_chunk(chunk.clone());
                }
                (Alteration::Withhold { first_index }, Message::Chunk { progress, chunk, .. })
                    if progress.id == *first_id && S::get_index(chunk) >= *first_index =>
                {
                    return false;
                }
                (Alteration::Equivocate { second, second_id, chunks }, message) => {
                    let is_second_side = self.sides.len().is_multiple_of(2);
                    if *self.sides.entry(peer).or_insert(is_second_side) {
                        switch_side::<S>(message, *first_id, second, *second_id, chunks);
                    }
                }
                _ => {}
            }
        }
        true
    }

    /// Alters a message from a peer, so that the wrapped node never learns of its own
    /// equivocation. Returns false if the node must not receive it.
    pub fn alter_inbound(&self, message: &mut Message<S::Raw>) -> bool {
        for (first_id, alteration) in &self.alterations {
            let Alteration::Equivocate { second, second_id, .. } = alteration else { continue };
            match message {
                Message::Equivocation(_) => return false,
                Message::Announce(announce) if announce.announcement == **second => return false,
                Message::Chunk { progress, .. } if progress.id == *second_id => return false,
                Message::SyncReply(reply) => {
                    reply.equivocations.clear();
                    reply.announcements.retain(|announcement| *announcement != **second);
                }
                _ => replace_id(message, *second_id, *first_id),
            }
        }
        true
    }

    fn sign_commitment(&self, commitment: Commitment) -> Announcement {
        *commitment.sign(&self.chain_id, &self.config.producer_key)
    }
}

/// Makes a message about the first side of an equivocation one about the second side.
fn switch_side<S: TamperScheme>(
    message: &mut Message<S::Raw>,
    first_id: CommitmentId,
    second: &Announcement,
    second_id: CommitmentId,
    second_chunks: &[S::Verified],
) {
    let switch_announcement = |announcement: &mut Announcement| {
        if announcement.commitment.compute_id() == first_id {
            *announcement = *second;
        }
    };
    match message {
        Message::Announce(announce) => switch_announcement(&mut announce.announcement),
        Message::SyncReply(reply) => {
            reply.announcements.iter_mut().for_each(switch_announcement);
        }
        Message::Chunk { progress, chunk, .. } if progress.id == first_id => {
            *chunk = S::to_raw(&second_chunks[S::get_index(chunk) as usize]);
        }
        _ => {}
    }
    replace_id(message, first_id, second_id);
}

fn replace_id<R>(message: &mut Message<R>, old_id: CommitmentId, new_id: CommitmentId) {
    let id = match message {
        Message::Offer(Offer { progress, .. })
        | Message::Forecast(Forecast { offer: Offer { progress, .. }, .. })
        | Message::Request(Request { progress, .. })
        | Message::Chunk { progress, .. } => Some(&mut progress.id),
        Message::Reject(Reject { id, .. }) | Message::Withdraw(id) => Some(id),
        _ => None,
    };
    if let Some(id) = id.filter(|id| **id == old_id) {
        *id = new_id;
    }
}
