//! The byte encoding of messages.
//!
//! A frame is a 4-byte length, then that many bytes: a type byte and the fields. Integers are
//! big-endian.

mod decode;
mod encode;

use witness_commitment::CHUNK_LEN;

pub use self::decode::{DecodeError, decode_frame_len, decode_message};
pub use self::encode::{encode_message, get_frame_len};

pub const PROTOCOL_VERSION: u16 = 2;
pub const FRAME_PREFIX_LEN: usize = 4;
/// One chunk with its fields and the longest Merkle path.
pub const FRAME_LEN_MAX: usize = CHUNK_LEN + 2048;
/// The header, content type and tag of a TLS 1.3 record. A peer can give each frame its own record.
pub const RECORD_OVERHEAD_LEN: usize = 22;

const SUBSCRIBE: u8 = 1;
const UNSUBSCRIBE: u8 = 2;
const UNSUBSCRIBE_ACK: u8 = 3;
const ANNOUNCE: u8 = 4;
const EQUIVOCATION: u8 = 5;
const SYNC_REQUEST: u8 = 6;
const SYNC_REPLY: u8 = 7;
const STATUS: u8 = 8;
const REQUEST: u8 = 9;
const CHUNK: u8 = 10;
const DECLINE: u8 = 11;
const PADDING_REQUEST: u8 = 12;
const PADDING: u8 = 13;
const ROUTES: u8 = 14;
const CLOSE_ROUTES: u8 = 15;

const ROUTE_ABSENT: u8 = 0;
const ROUTE_OFFERED: u8 = 1;
const ROUTE_SUBSCRIBED: u8 = 2;

const DUTY_NONE: u8 = 0;
const DUTY_FORWARD: u8 = 1;
const DUTY_HANDOVER: u8 = 2;

const NO_CELL: u16 = u16::MAX;
