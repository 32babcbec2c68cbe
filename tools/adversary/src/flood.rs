//! The messages that adversaries add to those of their node, built from real announcements.

use std::collections::BTreeMap;

use witness_commitment::{
    Announcement, CHUNK_LEN, ChainId, Commitment, CommitmentId, Hash, PublicKey, SecretKey,
    Signature,
};
use witness_protocol::wire::{
    Announce, ChunkSummary, Delivery, LinkReport, Progress, Request, SyncReply,
};
use witness_protocol::{Message, Timestamp};
use witness_scenario::Adversary;

use crate::TamperScheme;
use crate::connections::Connection;

/// As many as one `SyncReply` frame holds, rounded down.
const ANNOUNCEMENT_COUNT_MAX: usize = 256;
/// One replay in `REPLAY_BATCH_PERIOD` is a full frame of announcements.
const REPLAY_BATCH_PERIOD: u64 = 8;
const REQUEST_INDEX_COUNT_MAX: u32 = 2048;
/// After this long without a chunk, a request flooder resets the peer's record of served chunks.
const SERVING_RESET_US: u64 = 300_000;

pub(crate) struct FloodSource {
    chain_id: ChainId,
    forging_key: SecretKey,
    /// The most recent valid announcements.
    announcements: BTreeMap<CommitmentId, Announcement>,
    /// Makes the root of each forgery unique.
    forgery_count: u64,
    /// How many forgeries each peer was sent. The kinds rotate by this count, so that every peer gets
    /// all of them whatever the number of peers, also across reconnects.
    peer_forgery_counts: BTreeMap<PublicKey, u64>,
}

impl FloodSource {
    pub fn new(chain_id: ChainId, forging_key: SecretKey) -> Self {
        Self {
            chain_id,
            forging_key,
            announcements: BTreeMap::new(),
            forgery_count: 0,
            peer_forgery_counts: BTreeMap::new(),
        }
    }

    pub fn add_announcement(&mut self, announcement: Announcement) {
        if self.announcements.last_key_value().is_some_and(|(_, last)| *last == announcement) {
            return;
        }
        self.announcements.insert(announcement.commitment.compute_id(), announcement);
        if self.announcements.len() > ANNOUNCEMENT_COUNT_MAX {
            self.announcements.pop_first();
        }
    }

    pub fn get_chunk_count(&self, id: &CommitmentId) -> Option<u32> {
        self.announcements.get(id).map(|announcement| announcement.commitment.get_chunk_count())
    }

    /// Returns the next message of `adversary` for one connection, if it has any.
    pub fn build_message<S: TamperScheme>(
        &mut self,
        now: Timestamp,
        adversary: Adversary,
        connection: &mut Connection,
    ) -> Option<Message<S::Raw>> {
        let sequence = connection.flood_message_count;
        match adversary {
            Adversary::CorruptChunks
            | Adversary::Withhold
            | Adversary::DropChunks
            | Adversary::Trickle { .. }
            | Adversary::FillSlots
            | Adversary::FalsifyForecasts
            | Adversary::FakeSpread
            | Adversary::InvertOffers
            | Adversary::TrickleOffers
            | Adversary::FalsifyRoundTrips => None,
            Adversary::ForgeAnnouncements => {
                // The next height: this forgery precedes the real announcement.
                let mut template = self.get_latest()?.1;
                template.commitment.height += 1;
                Some(self.forge_announcement(now, connection.identity, template))
            }
            Adversary::ReplayAnnouncements => self.build_replay(now, sequence),
            Adversary::FloodInvalid => {
                Some(self.build_invalid::<S>(now, connection.identity, sequence))
            }
            Adversary::FloodRequests => self.build_request(now, connection),
        }
    }

    /// Returns an announcement of another root for the block of `real`. The kinds of forgery
    /// rotate: a valid signature of an unscheduled key, a zero signature, and the real signature.
    pub fn forge_announcement<R>(
        &mut self,
        now: Timestamp,
        peer: PublicKey,
        real: Announcement,
    ) -> Message<R> {
        let peer_count = self.peer_forgery_counts.entry(peer).or_default();
        *peer_count += 1;
        self.forgery_count += 1;
        let witness_root = derive_hash(real.commitment.witness_root, self.forgery_count);
        let commitment = Commitment { witness_root, ..real.commitment };
        let producer = self.forging_key.get_public_key();
        build_announce(
            now,
            match *peer_count % 3 {
                0 => Announcement { commitment, ..real },
                // This key may have produced the block, and would then equivocate.
                1 if producer != commitment.producer => {
                    *Commitment { producer, ..commitment }.sign(&self.chain_id, &self.forging_key)
                }
                _ => Announcement { commitment, signature: Signature([0; 64]) },
            },
        )
    }

    pub fn get_latest(&self) -> Option<(CommitmentId, Announcement)> {
        self.announcements.last_key_value().map(|(id, announcement)| (*id, *announcement))
    }

    fn build_replay<R>(&self, now: Timestamp, sequence: u64) -> Option<Message<R>> {
        let offset = (sequence as usize).checked_rem(self.announcements.len())?;
        let mut replays = self.announcements.values().cycle().skip(offset).copied();
        if !(sequence + 1).is_multiple_of(REPLAY_BATCH_PERIOD) {
            return replays.next().map(|announcement| build_announce(now, announcement));
        }
        let announcements = replays.take(ANNOUNCEMENT_COUNT_MAX).collect();
        Some(Message::SyncReply(Box::new(SyncReply { announcements, ..SyncReply::default() })))
    }

    fn build_invalid<S: TamperScheme>(
        &mut self,
        now: Timestamp,
        peer: PublicKey,
        sequence: u64,
    ) -> Message<S::Raw> {
        let build_chunk = |id, index| Message::Chunk {
            progress: build_progress(now, id, ChunkSummary::default()),
            delivery: Delivery::Push,
            chunk: S::build_junk_chunk(index),
        };
        match (sequence % 4, self.get_latest()) {
            (0, Some((id, latest))) => {
                let chunk_count = u64::from(latest.commitment.get_chunk_count());
                build_chunk(id, (sequence / 4 % chunk_count) as u32)
            }
            (1, Some((_, latest))) => self.forge_announcement(now, peer, latest),
            (2, _) => Message::Padding { len: CHUNK_LEN as u32 },
            _ => build_chunk(CommitmentId { height: sequence, digest: [0xa5; 24] }, 0),
        }
    }

    fn build_request<R>(&self, now: Timestamp, connection: &mut Connection) -> Option<Message<R>> {
        let (id, latest) = self.get_latest()?;
        if now >= connection.served_at + SERVING_RESET_US {
            connection.served_at = now;
            return Some(Message::Withdraw(id));
        }
        let index_count = latest.commitment.get_chunk_count().min(REQUEST_INDEX_COUNT_MAX);
        let progress = build_progress(connection.served_at, id, ChunkSummary::default());
        Some(Message::Request(Request {
            progress,
            is_live: true,
            indexes: (0..index_count).collect(),
        }))
    }
}

pub(crate) fn build_announce<R>(now: Timestamp, announcement: Announcement) -> Message<R> {
    // A coarse clock lets the simulator share the memory of repeated frames.
    let sent_at_us = (now - now % 250_000) as u32;
    Message::Announce(Box::new(Announce { announcement, sent_at_us, age_us: 0 }))
}

pub(crate) fn build_progress(now: Timestamp, id: CommitmentId, chunks: ChunkSummary) -> Progress {
    Progress {
        link: LinkReport { sent_at_us: now as u32, ..LinkReport::default() },
        id,
        chunks,
        is_origin: false,
    }
}

/// Returns a hash that differs from `hash`, and from the result for any other nonzero `counter`.
pub(crate) fn derive_hash(mut hash: Hash, counter: u64) -> Hash {
    hash.0.iter_mut().zip(counter.to_be_bytes()).for_each(|(byte, mask)| *byte ^= mask);
    hash
}

#[cfg(test)]
mod tests {
    use super::*;

    /// With three peers, a rotation over all forgeries would give each peer a single kind.
    #[test]
    fn every_peer_gets_every_kind_of_forgery() {
        let chain_id: ChainId = "test".parse().unwrap();
        let [producer_key, forging_key] = [1, 2].map(|byte| SecretKey::from_bytes([byte; 32]));
        let commitment = Commitment {
            height: 1,
            block_hash: Hash([1; 32]),
            witness_len: 1,
            witness_root: Hash([2; 32]),
            producer: producer_key.get_public_key(),
        };
        let real = *commitment.sign(&chain_id, &producer_key);
        let mut source = FloodSource::new(chain_id.clone(), forging_key);

        // Whether the signature is the real one, and whether it is valid.
        for expected in [(false, true), (false, false), (true, false)] {
            for peer in [3, 4, 5].map(|byte| PublicKey([byte; 32])) {
                let Message::Announce(announce) = source.forge_announcement::<()>(0, peer, real)
                else {
                    panic!("a forgery is an announcement");
                };
                let announcement = announce.announcement;
                let is_valid = announcement.verify(&chain_id).is_ok();
                assert_eq!((announcement.signature == real.signature, is_valid), expected);
            }
        }
    }
}
