//! The false offers with which an adversary steers a producer's scatter.
//!
//! Only the producer gets them. The node's other peers get its true offers, and keep it supplied.

use std::collections::BTreeMap;

use witness_commitment::{Commitment, CommitmentId, PublicKey};
use witness_protocol::Timestamp;
use witness_protocol::wire::{ChunkSet, Progress};
use witness_scenario::Adversary;

/// The time between two reviews of the claims.
const REVIEW_INTERVAL_US: u64 = 15_000;
/// A trickle adds one chunk in this time, which is shorter than the stall timeout.
const TRICKLE_INTERVAL_US: u64 = 300_000;
/// A chunk is claimed this long after the producer has probably sent it.
const SPREAD_US: u64 = 40_000;
/// The time of one chunk at 1 Gbit/s.
const CHUNK_US: u64 = 560;
/// An honest node has a chunk this long after that, unless its recipient has dropped it.
const ARRIVAL_US: u64 = 100_000;
/// Claims grow for this long after the announcement.
const LIFETIME_US: u64 = 20_000_000;

struct Witness {
    producer: PublicKey,
    chunk_count: u32,
    announced_at: Timestamp,
    /// The node's latest true offer.
    held: ChunkSet,
    claimed: ChunkSet,
    sent_count: u32,
}

impl Witness {
    fn add_claims(&mut self, now: Timestamp, adversary: Adversary) {
        let age_us = now - self.announced_at;
        let list_due = |delay_us: u64, interval_us: u64| {
            0..(age_us.saturating_sub(delay_us) / interval_us).min(self.chunk_count.into()) as u32
        };
        let indexes: Vec<_> = match adversary {
            Adversary::FakeSpread => list_due(SPREAD_US, CHUNK_US).collect(),
            Adversary::InvertOffers => list_due(SPREAD_US + ARRIVAL_US, CHUNK_US)
                .filter(|index| !self.held.contains(*index))
                .collect(),
            _ => list_due(0, TRICKLE_INTERVAL_US).take(self.chunk_count as usize - 1).collect(),
        };
        indexes.into_iter().for_each(|index| _ = self.claimed.insert(index));
    }
}

#[derive(Default)]
pub(crate) struct FalseOffers {
    witnesses: BTreeMap<CommitmentId, Witness>,
    review_at: Timestamp,
}

impl FalseOffers {
    pub fn is_used_by(adversary: Adversary) -> bool {
        matches!(
            adversary,
            Adversary::FakeSpread | Adversary::InvertOffers | Adversary::TrickleOffers
        )
    }

    /// `producer` is the identity of the node that has published `commitment`.
    pub fn add_witness(&mut self, now: Timestamp, commitment: &Commitment, producer: PublicKey) {
        self.witnesses.entry(commitment.compute_id()).or_insert_with(|| Witness {
            producer,
            chunk_count: commitment.get_chunk_count(),
            announced_at: now,
            held: ChunkSet::default(),
            claimed: ChunkSet::default(),
            sent_count: 0,
        });
    }

    /// Acknowledges chunk `index` of `id` if `sender` is its producer.
    pub fn acknowledge_chunk(&mut self, sender: PublicKey, id: &CommitmentId, index: u32) {
        if let Some(witness) = self.witnesses.get_mut(id).filter(|it| it.producer == sender) {
            witness.claimed.insert(index);
        }
    }

    /// Replaces the true offers of `progress` if `peer` is the producer.
    pub fn alter_progress(&mut self, peer: PublicKey, progress: &mut Progress) {
        let Some(witness) = self.witnesses.get_mut(&progress.id) else { return };
        for (word_index, word) in progress.chunks.list_words(witness.chunk_count) {
            witness.held.insert_word(word_index, word);
        }
        if witness.producer == peer {
            progress.chunks = witness.claimed.summarize();
        }
    }

    /// Returns the producer, the witness and the claims of each offer that is due.
    pub fn take_due_offers(
        &mut self,
        now: Timestamp,
        adversary: Adversary,
    ) -> Vec<(PublicKey, CommitmentId, ChunkSet)> {
        if now < self.review_at {
            return Vec::new();
        }
        self.review_at = now + REVIEW_INTERVAL_US;
        self.witnesses.retain(|_, it| now < it.announced_at + LIFETIME_US);
        let take_offer = |(id, witness): (&CommitmentId, &mut Witness)| {
            witness.add_claims(now, adversary);
            let count = witness.claimed.count_indexes();
            (std::mem::replace(&mut witness.sent_count, count) < count)
                .then(|| (witness.producer, *id, witness.claimed.clone()))
        };
        self.witnesses.iter_mut().filter_map(take_offer).collect()
    }

    pub fn get_review_time(&self) -> Option<Timestamp> {
        (!self.witnesses.is_empty()).then_some(self.review_at)
    }
}
