//! The frames that peers exchange after the handshake. `docs/protocol.md` has the layouts.
//!
//! A frame is a 4-byte length, then that many bytes: a type byte and the fields. Three rules let any
//! two versions interoperate: a frame of an unknown type is skipped, bytes after the last known
//! field are skipped, and an extension's frames go only to peers whose [`Hello`] lists it.

#![forbid(unsafe_code)]

mod chain;
mod chunk_set;
mod field;
mod frame;
mod history;
mod lookup;
mod message;
mod probe;
mod query;
mod roster;
mod scheme;
mod sync;

use witness_commitment::CHUNK_LEN;

pub use chain::*;
pub use chunk_set::{ChunkSet, ChunkSummary, iterate_word};
pub use field::DecodeError;
pub use frame::{decode_frame_len, decode_message, encode_message, get_frame_len};
pub use history::*;
pub use lookup::{LookupReply, LookupRequest};
pub use message::*;
pub use probe::*;
pub use query::*;
pub use roster::*;
pub use scheme::{Blake3Chunks, ChunkScheme};
pub use sync::*;

pub const PROTOCOL_VERSION: u16 = 3;
pub const FRAME_PREFIX_LEN: usize = 4;
/// One chunk with its fields, the longest offer and the longest Merkle path.
pub const FRAME_LEN_MAX: usize = CHUNK_LEN + 2048;
/// The header, content type and tag of a TLS 1.3 record. A peer can give each frame its own record.
pub const RECORD_OVERHEAD_LEN: usize = 22;
