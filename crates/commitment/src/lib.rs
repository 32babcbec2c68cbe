//! Signed witness commitments, and chunks that are verified one by one.
//!
//! A producer splits a witness into chunks ([`split_witness`], or [`hash_chunk`] and
//! [`assemble_witness`] during an upload) and signs a [`Commitment`] to its BLAKE3 hash. A receiver
//! checks the signature with [`Announcement::verify`] and each chunk with [`verify_chunk`]. Only this
//! crate constructs [`VerifiedAnnouncement`] and [`VerifiedChunk`]. `docs/commitment.md` has the
//! byte layouts.
//!
//! ```
//! use witness_commitment::{Commitment, Hash, SecretKey, split_witness, verify_chunk};
//!
//! let chain_id = "farrow-1".parse()?;
//! let secret_key = SecretKey::from_bytes([7; 32]);
//! let (witness_root, chunks) = split_witness(vec![1; 200_000].into());
//! let commitment = Commitment {
//!     height: 1,
//!     block_hash: Hash([2; 32]),
//!     witness_len: 200_000,
//!     witness_root,
//!     producer: secret_key.get_public_key(),
//! };
//! let announcement = *commitment.sign(&chain_id, &secret_key);
//!
//! let verified = announcement.verify(&chain_id)?;
//! let chunk = verify_chunk(&verified.commitment, chunks[3].to_raw())?;
//! assert_eq!(chunk.get_bytes().len(), 200_000 - 3 * 65_536);
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

#![forbid(unsafe_code)]
#![warn(missing_docs)]

mod announcement;
mod chain_id;
mod chunk;
mod commitment;
mod document;
mod hex_types;
mod secp256k1;
mod secret_key;
mod split;
mod tree;

pub use announcement::{Announcement, SignatureError, VerifiedAnnouncement};
pub use chain_id::{ChainId, ChainIdError};
pub use chunk::{CHUNK_LEN, ChunkError, PATH_LEN_MAX, RawChunk, VerifiedChunk, verify_chunk};
pub use commitment::{Commitment, CommitmentId};
pub use document::{DocumentKind, DocumentSignature};
pub use hex_types::{Hash, HexError, PublicKey, Signature};
pub use secret_key::{SecretKey, SecretKeyError};
pub use split::{HashedChunk, SplitError, assemble_witness, hash_chunk, split_witness};
