//! Keys and witnesses, derived from small numbers.

use bytes::Bytes;
use rand::{RngCore, SeedableRng};
use rand_chacha::ChaCha8Rng;
use witness_commitment::{
    Announcement, ChainId, Commitment, CommitmentId, Hash, PublicKey, SecretKey,
    VerifiedAnnouncement, VerifiedChunk, split_witness,
};

use super::*;

pub fn get_chain_id() -> ChainId {
    "test-chain".parse().unwrap()
}

fn derive_bytes(domain: u8, number: u64) -> [u8; 32] {
    let mut bytes = [domain; 32];
    bytes[24..].copy_from_slice(&number.to_be_bytes());
    bytes
}

/// The core compares identities and never verifies with them, so any bytes will do.
pub fn get_identity(node: usize) -> PublicKey {
    PublicKey(derive_bytes(1, node as u64))
}

pub fn get_producer_key(node: usize) -> SecretKey {
    SecretKey::from_bytes(derive_bytes(2, node as u64))
}

pub fn build_announce(announcement: Announcement) -> RawMessage {
    Message::Announce(Box::new(wire::Announce { announcement, sent_at_us: 0, age_us: 0 }))
}

fn build_progress(id: CommitmentId, chunks: ChunkSummary) -> Progress {
    Progress { link: LinkReport::default(), id, chunks, is_origin: false }
}

pub fn build_offer(id: CommitmentId, chunks: ChunkSummary) -> Offer {
    Offer { progress: build_progress(id, chunks), is_query: false, is_stalled: false }
}

pub fn build_request(id: CommitmentId, indexes: Vec<u32>) -> RawMessage {
    let progress = build_progress(id, ChunkSummary::default());
    Message::Request(Request { progress, is_live: true, indexes })
}

pub fn build_sync_request(first_height: u64, last_height: u64) -> RawMessage {
    let last_block = BlockId::build_last(last_height);
    Message::SyncRequest(SyncRequest::new(first_height, last_block))
}

/// Returns the reply of a peer that claims to be ready and to have no commitment.
pub fn build_empty_reply() -> wire::SyncReply {
    wire::SyncReply::build_empty()
}

/// A signed witness. Creating one does not publish it.
#[derive(Clone)]
pub struct Block {
    pub signer: usize,
    pub announcement: VerifiedAnnouncement,
    pub chunks: Vec<VerifiedChunk>,
}

impl Block {
    pub fn new(signer: usize, height: u64, witness_len: usize) -> Self {
        let block_hash = Hash(derive_bytes(3 + signer as u8, height));
        Self::generate(signer, BlockId { height, block_hash }, witness_len, height)
    }

    /// Returns other bytes for the same block, by the same signer.
    pub fn build_conflict(&self) -> Self {
        let witness_len = self.get_commitment().witness_len as usize;
        Self::generate(self.signer, self.get_block_id(), witness_len, u64::MAX)
    }

    /// Returns the same bytes under an edited and validly signed commitment.
    pub fn sign_edited(&self, signer: usize, edit: impl FnOnce(&mut Commitment)) -> Self {
        let secret_key = get_producer_key(signer);
        let mut commitment =
            Commitment { producer: secret_key.get_public_key(), ..self.get_commitment() };
        edit(&mut commitment);
        let announcement = commitment.sign(&get_chain_id(), &secret_key);
        Self { signer, announcement, chunks: self.chunks.clone() }
    }

    /// Returns the same bytes for another block hash at the same height.
    pub fn build_sibling(&self, sibling_index: u64) -> Self {
        self.sign_edited(self.signer, |commitment| {
            commitment.block_hash = Hash(derive_bytes(0, sibling_index));
        })
    }

    fn generate(signer: usize, block: BlockId, witness_len: usize, seed: u64) -> Self {
        let mut witness = vec![0; witness_len];
        ChaCha8Rng::seed_from_u64(seed).fill_bytes(&mut witness);
        let (witness_root, chunks) = split_witness(Bytes::from(witness));
        let secret_key = get_producer_key(signer);
        let commitment = Commitment {
            height: block.height,
            block_hash: block.block_hash,
            witness_len: witness_len as u64,
            witness_root,
            producer: secret_key.get_public_key(),
        };
        Self { signer, announcement: commitment.sign(&get_chain_id(), &secret_key), chunks }
    }

    pub fn get_commitment(&self) -> Commitment {
        self.announcement.commitment
    }

    pub fn get_commitment_id(&self) -> CommitmentId {
        self.get_commitment().compute_id()
    }

    pub fn get_block_id(&self) -> BlockId {
        let Commitment { height, block_hash, .. } = self.get_commitment();
        BlockId { height, block_hash }
    }

    pub fn get_header(&self) -> Header {
        let Commitment { height, block_hash, producer, .. } = self.get_commitment();
        Header { height, block_hash, producer }
    }

    pub fn build_announce(&self) -> RawMessage {
        build_announce(*self.announcement)
    }

    /// Returns a push, which needs the receiver's credit.
    pub fn build_chunk_message(&self, index: usize) -> RawMessage {
        Message::Chunk {
            progress: build_progress(self.get_commitment_id(), ChunkSummary::default()),
            delivery: Delivery::Push,
            chunk: self.chunks[index].to_raw(),
        }
    }

    /// Returns a request for every chunk.
    pub fn build_request(&self) -> RawMessage {
        build_request(self.get_commitment_id(), (0..self.chunks.len() as u32).collect())
    }
}
