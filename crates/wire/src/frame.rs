//! The frame of each message.

use bytes::{Buf, Bytes, BytesMut};
use witness_commitment::RawChunk;

use crate::field::{Field, Output, split_bytes};
use crate::{ChunkScheme, DecodeError, Delivery, FRAME_LEN_MAX, FRAME_PREFIX_LEN, Message};

const CHUNK: u8 = 11;
const PADDING: u8 = 13;
/// A chunk's `index`, and the lengths of its path and its bytes.
const CHUNK_PREFIX_LEN: usize = 4 + 2 + 4;
static ZEROS: [u8; FRAME_LEN_MAX] = [0; FRAME_LEN_MAX];

/// Defines the codec of every message that consists of one [`Field`].
macro_rules! define_frames {
    ($($frame_type:literal => $variant:ident,)*) => {
        /// Encodes everything but a raw chunk and padding bytes.
        fn encode_fields<R>(message: &Message<R>, output: &mut impl Output) {
            match message {
                $(Message::$variant(field) => {
                    output.append_bytes(&[$frame_type]);
                    field.encode_field(output);
                })*
                Message::Chunk { progress, delivery, .. } => {
                    output.append_bytes(&[CHUNK, *delivery as u8]);
                    progress.encode_field(output);
                }
                Message::Padding { .. } => PADDING.encode_field(output),
                Message::Unknown { frame_type, .. } => frame_type.encode_field(output),
            }
        }

        fn decode_fields(frame_type: u8, input: &mut Bytes) -> Result<Message<RawChunk>, DecodeError> {
            match frame_type {
                $($frame_type => Field::decode_field(input).map(Message::$variant),)*
                CHUNK => decode_chunk(input),
                PADDING => Ok(Message::Padding { len: input.len() as u32 }),
                _ => Err(DecodeError::UnknownVersion),
            }
        }
    };
}

// Types below 64 are base frames, which every later version keeps.
define_frames! {
    1 => Hello,
    2 => Heartbeat,
    3 => Announce,
    4 => Equivocation,
    5 => SyncRequest,
    6 => SyncReply,
    7 => Offer,
    8 => Request,
    9 => Reject,
    10 => Withdraw,
    12 => PaddingRequest,
    64 => LinkUse,
    68 => Forecast,
    72 => Roster,
    80 => ChainRequest,
    81 => ChainUpdate,
    88 => LookupRequest,
    89 => LookupReply,
    96 => Standby,
    120 => HoldingsRequest,
    121 => HoldingsReply,
    104 => QueryRefusal,
    105 => SummaryRequest,
    106 => Summary,
    112 => ProbeRequest,
    113 => ProbeReply,
    114 => PaddingRefusal,
}

/// Returns the length of the encoded frame, prefix included.
pub fn get_frame_len<S: ChunkScheme>(message: &Message<S::Raw>) -> usize {
    let mut len = FRAME_PREFIX_LEN;
    encode_fields(message, &mut len);
    match message {
        Message::Chunk { chunk, .. } => len + CHUNK_PREFIX_LEN + S::get_encoded_len(chunk),
        Message::Padding { len: payload_len } | Message::Unknown { len: payload_len, .. } => {
            len + *payload_len as usize
        }
        _ => len,
    }
}

/// Appends the frame to `output`, except for the returned payload, which must follow it.
pub fn encode_message(message: &Message<RawChunk>, output: &mut BytesMut) -> Bytes {
    let len = get_frame_len::<crate::Blake3Chunks>(message) - FRAME_PREFIX_LEN;
    (len as u32).encode_field(output);
    encode_fields(message, output);
    match message {
        Message::Chunk { chunk, .. } => {
            chunk.index.encode_field(output);
            (chunk.path.len() as u16).encode_field(output);
            output.append_bytes(&chunk.path);
            (chunk.bytes.len() as u32).encode_field(output);
            chunk.bytes.clone()
        }
        Message::Padding { len } | Message::Unknown { len, .. } => {
            Bytes::from_static(&ZEROS[..*len as usize])
        }
        _ => Bytes::new(),
    }
}

/// Returns the number of bytes that follow `prefix`.
pub fn decode_frame_len(prefix: [u8; FRAME_PREFIX_LEN]) -> Result<usize, DecodeError> {
    match u32::from_be_bytes(prefix) as usize {
        len @ 1..=FRAME_LEN_MAX => Ok(len),
        len => Err(DecodeError::FrameLength(len)),
    }
}

/// Decodes the bytes after the length prefix. A chunk refers to `frame` without copying it.
pub fn decode_message(mut frame: Bytes) -> Result<Message<RawChunk>, DecodeError> {
    let frame_type = frame.try_get_u8()?;
    let len = frame.len() as u32;
    match decode_fields(frame_type, &mut frame) {
        Err(DecodeError::UnknownVersion) => Ok(Message::Unknown { frame_type, len }),
        result => result,
    }
}

fn decode_chunk(input: &mut Bytes) -> Result<Message<RawChunk>, DecodeError> {
    let delivery = match input.try_get_u8()? {
        0 => Delivery::Reply,
        2 => Delivery::Scatter,
        _ => Delivery::Push,
    };
    let progress = Field::decode_field(input)?;
    let (index, path) = (input.try_get_u32()?, Field::decode_field(input)?);
    let len = input.try_get_u32()?;
    let chunk = RawChunk::new(index, path, split_bytes(input, len as usize)?);
    Ok(Message::Chunk { progress, delivery, chunk })
}
