//! The byte encoding of messages.
//!
//! A frame is a 4-byte length, then that many bytes: a type byte and the fields. Integers are
//! big-endian. Decoding allocates in proportion to the frame, never to a count in it.

use std::sync::Arc;

use bytes::{Buf, BufMut, Bytes, BytesMut, TryGetError};
use witness_commitment::{Announcement, CHUNK_LEN, CommitmentId, PublicKey, RawChunk};

use crate::{
    Bypass, ChunkScheme, ChunkSummary, Duty, Equivocation, Have, Message, Route, RoutePath, Routes,
    Status, SyncReply, TreeId,
};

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

const ID_LEN: usize = 32;
const KEY_LEN: usize = 32;
const ANNOUNCEMENT_LEN: usize = Announcement::ENCODED_LEN;
const NO_CELL: u16 = u16::MAX;
static ZEROS: [u8; CHUNK_LEN] = [0; CHUNK_LEN];

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    #[error("frame length {0} is out of range: it must be 1 to {FRAME_LEN_MAX}")]
    FrameLength(usize),
    #[error("message type {0} is unknown")]
    UnknownType(u8),
    #[error("the frame ends within a field")]
    Truncated,
    #[error("the frame has {0} bytes after its last field")]
    TrailingBytes(usize),
    #[error("flag value {0} is neither 0 nor 1")]
    InvalidFlag(u8),
    #[error("route type {0} is unknown")]
    UnknownRouteType(u8),
    #[error("bypass value {0} is out of range: it must be 0 to 2")]
    InvalidBypass(u8),
    #[error("duty type {0} is out of range: it must be 0 to 2")]
    InvalidDutyType(u8),
}

impl From<TryGetError> for DecodeError {
    fn from(_: TryGetError) -> Self {
        Self::Truncated
    }
}

/// Returns the number of bytes that follow `prefix`.
pub fn decode_frame_len(prefix: [u8; FRAME_PREFIX_LEN]) -> Result<usize, DecodeError> {
    match u32::from_be_bytes(prefix) as usize {
        len @ 1..=FRAME_LEN_MAX => Ok(len),
        len => Err(DecodeError::FrameLength(len)),
    }
}

/// Returns the length of the encoded frame, prefix included.
pub fn get_frame_len<S: ChunkScheme>(message: &Message<S::Raw>) -> usize {
    let fields_len = match message {
        Message::Subscribe | Message::Unsubscribe | Message::UnsubscribeAck => 0,
        Message::Announce { .. } => ANNOUNCEMENT_LEN + 1,
        Message::Equivocation(_) => 2 * ANNOUNCEMENT_LEN,
        Message::SyncRequest { .. } => 16,
        Message::SyncReply(reply) => {
            12 + reply.equivocations.len() * 2 * ANNOUNCEMENT_LEN
                + reply.announcements.len() * (ANNOUNCEMENT_LEN + 1)
        }
        Message::Status(status) => {
            41 + status.have.as_ref().map_or(0, |have| ID_LEN + 17 + 8 * have.chunks.words.len())
        }
        Message::Request { indexes, .. } => ID_LEN + 4 * indexes.len(),
        Message::Chunk { chunk, .. } => ID_LEN + 13 + S::get_encoded_len(chunk),
        Message::Decline { .. } => ID_LEN,
        Message::Routes(routes) => {
            KEY_LEN
                + 4
                + routes.changes.iter().map(|(_, route)| 2 + get_route_len(route)).sum::<usize>()
        }
        Message::CloseRoutes { .. } => KEY_LEN,
        Message::PaddingRequest { .. } => 4,
        Message::Padding { len } => (*len as usize).min(CHUNK_LEN),
    };
    FRAME_PREFIX_LEN + 1 + fields_len
}

fn get_route_len(route: &Route) -> usize {
    match route {
        Route::Absent => 0,
        Route::Offered { .. } => 2 + size_of::<RoutePath>(),
        Route::Subscribed { .. } => 2,
    }
}

/// Appends the frame to `output`, except for the payload of a chunk or of padding. That payload is
/// returned, uncopied, and must be written next; it is empty for other messages.
pub fn encode_message(message: &Message<RawChunk>, output: &mut BytesMut) -> Bytes {
    output.put_u32((get_frame_len::<crate::Blake3Chunks>(message) - FRAME_PREFIX_LEN) as u32);
    match message {
        Message::Subscribe => output.put_u8(SUBSCRIBE),
        Message::Unsubscribe => output.put_u8(UNSUBSCRIBE),
        Message::UnsubscribeAck => output.put_u8(UNSUBSCRIBE_ACK),
        Message::Announce { announcement, is_live } => {
            output.put_u8(ANNOUNCE);
            put_announcement(output, announcement, *is_live);
        }
        Message::Equivocation(equivocation) => {
            output.put_u8(EQUIVOCATION);
            put_equivocation(output, equivocation);
        }
        Message::SyncRequest { first_height, last_height } => {
            output.put_u8(SYNC_REQUEST);
            output.put_u64(*first_height);
            output.put_u64(*last_height);
        }
        Message::SyncReply(reply) => {
            output.put_u8(SYNC_REPLY);
            output.put_u8(reply.is_catching_up.into());
            output.put_u8(reply.next_last_height.is_some().into());
            output.put_u64(reply.next_last_height.unwrap_or(0));
            output.put_u16(reply.equivocations.len() as u16);
            reply.equivocations.iter().for_each(|item| put_equivocation(output, item));
            for (announcement, is_live) in &reply.announcements {
                put_announcement(output, announcement, *is_live);
            }
        }
        Message::Status(status) => {
            output.put_u8(STATUS);
            put_status(output, status);
        }
        Message::Request { id, indexes } => {
            output.put_u8(REQUEST);
            put_id(output, id);
            indexes.iter().for_each(|index| output.put_u32(*index));
        }
        Message::Chunk { id, duty, chunk } => {
            output.put_u8(CHUNK);
            put_id(output, id);
            output.put_u8(duty.map_or(0, |duty| 1 + u8::from(duty.is_handover)));
            put_tree(output, duty.and_then(|duty| duty.tree));
            output.put_u8(duty.map_or(0, |duty| duty.delegation_count));
            output.put_u8(duty.is_some_and(|duty| duty.is_exported).into());
            output.put_u32(chunk.index);
            output.put_u16(chunk.path.len() as u16);
            output.put_slice(&chunk.path);
            return chunk.bytes.clone();
        }
        Message::Decline { id } => {
            output.put_u8(DECLINE);
            put_id(output, id);
        }
        Message::Routes(routes) => {
            output.put_u8(ROUTES);
            put_routes(output, routes);
        }
        Message::CloseRoutes { producer } => {
            output.put_u8(CLOSE_ROUTES);
            output.put_slice(&producer.0);
        }
        Message::PaddingRequest { len } => {
            output.put_u8(PADDING_REQUEST);
            output.put_u32(*len);
        }
        Message::Padding { len } => {
            output.put_u8(PADDING);
            return Bytes::from_static(&ZEROS[..(*len as usize).min(CHUNK_LEN)]);
        }
    }
    Bytes::new()
}

fn put_id(output: &mut BytesMut, id: &CommitmentId) {
    output.put_u64(id.height);
    output.put_slice(&id.digest);
}

fn put_announcement(output: &mut BytesMut, announcement: &Announcement, is_live: bool) {
    output.put_slice(&announcement.encode());
    output.put_u8(is_live.into());
}

fn put_equivocation(output: &mut BytesMut, equivocation: &Equivocation) {
    output.put_slice(&equivocation.first.encode());
    output.put_slice(&equivocation.second.encode());
}

fn put_status(output: &mut BytesMut, status: &Status) {
    output.put_u64(status.sent_at);
    output.put_u32(status.interval_us);
    output.put_u8(status.min_delay_us.is_some().into());
    output.put_i64(status.min_delay_us.unwrap_or(0));
    output.put_u32(status.queue_delay_us);
    output.put_u32(status.queue_age_us);
    output.put_u32(status.backlog_us);
    output.put_u32(status.duty_cost_us);
    output.put_u8(status.is_sentry.into());
    output.put_u16(status.private_percent);
    output.put_u8(status.bypass as u8);
    if let Some(have) = &status.have {
        put_id(output, &have.id);
        put_tree(output, have.tree);
        output.put_u8(have.is_stalled.into());
        output.put_u64(have.inactive_members);
        output.put_u32(have.chunks.full_word_count);
        have.chunks.words.iter().for_each(|word| output.put_u64(*word));
    }
}

fn put_tree(output: &mut BytesMut, tree: Option<TreeId>) {
    output.put_u16(tree.map_or(NO_CELL, |tree| tree.root_cell));
    output.put_u16(tree.map_or(NO_CELL, |tree| tree.leaf_cell));
}

fn put_routes(output: &mut BytesMut, routes: &Routes) {
    output.put_slice(&routes.producer.0);
    output.put_u16(routes.stripe_ms);
    output.put_u16(routes.other_count);
    for (stripe, route) in &routes.changes {
        output.put_u8(*stripe);
        match route {
            Route::Absent => output.put_u8(ROUTE_ABSENT),
            Route::Offered { delay_ms, path } => {
                output.put_u8(ROUTE_OFFERED);
                output.put_u16(*delay_ms);
                path.iter().for_each(|tag| output.put_u16(*tag));
            }
            Route::Subscribed { height_ms } => {
                output.put_u8(ROUTE_SUBSCRIBED);
                output.put_u16(*height_ms);
            }
        }
    }
}

/// Decodes the bytes after the length prefix. A chunk refers to `frame` without copying it.
pub fn decode_message(frame: Bytes) -> Result<Message<RawChunk>, DecodeError> {
    let mut reader = Reader(frame);
    let message = match reader.0.try_get_u8()? {
        SUBSCRIBE => Message::Subscribe,
        UNSUBSCRIBE => Message::Unsubscribe,
        UNSUBSCRIBE_ACK => Message::UnsubscribeAck,
        ANNOUNCE => Message::Announce {
            announcement: Box::new(reader.read_announcement()?),
            is_live: reader.read_flag()?,
        },
        EQUIVOCATION => Message::Equivocation(Box::new(reader.read_equivocation()?)),
        SYNC_REQUEST => Message::SyncRequest {
            first_height: reader.0.try_get_u64()?,
            last_height: reader.0.try_get_u64()?,
        },
        SYNC_REPLY => Message::SyncReply(Box::new(reader.read_sync_reply()?)),
        STATUS => Message::Status(reader.read_status()?),
        REQUEST => Message::Request {
            id: reader.read_id()?,
            indexes: reader.read_to_end(|reader| Ok(reader.0.try_get_u32()?))?,
        },
        ROUTES => Message::Routes(Box::new(Routes {
            producer: PublicKey(reader.read_array()?),
            stripe_ms: reader.0.try_get_u16()?,
            other_count: reader.0.try_get_u16()?,
            changes: reader
                .read_to_end(|reader| Ok((reader.0.try_get_u8()?, reader.read_route()?)))?,
        })),
        CLOSE_ROUTES => Message::CloseRoutes { producer: PublicKey(reader.read_array()?) },
        CHUNK => reader.read_chunk()?,
        DECLINE => Message::Decline { id: reader.read_id()? },
        PADDING_REQUEST => Message::PaddingRequest { len: reader.0.try_get_u32()? },
        PADDING => return Ok(Message::Padding { len: reader.0.len() as u32 }),
        message_type => return Err(DecodeError::UnknownType(message_type)),
    };
    match reader.0.len() {
        0 => Ok(message),
        len => Err(DecodeError::TrailingBytes(len)),
    }
}

struct Reader(Bytes);

impl Reader {
    fn read_array<const LEN: usize>(&mut self) -> Result<[u8; LEN], DecodeError> {
        let mut array = [0; LEN];
        self.0.try_copy_to_slice(&mut array)?;
        Ok(array)
    }

    fn read_flag(&mut self) -> Result<bool, DecodeError> {
        match self.0.try_get_u8()? {
            value @ 0..=1 => Ok(value == 1),
            value => Err(DecodeError::InvalidFlag(value)),
        }
    }

    fn read_to_end<T>(
        &mut self,
        read_item: impl Fn(&mut Self) -> Result<T, DecodeError>,
    ) -> Result<Vec<T>, DecodeError> {
        std::iter::from_fn(|| self.0.has_remaining().then(|| read_item(self))).collect()
    }

    fn read_id(&mut self) -> Result<CommitmentId, DecodeError> {
        Ok(CommitmentId { height: self.0.try_get_u64()?, digest: self.read_array()? })
    }

    fn read_tree(&mut self) -> Result<Option<TreeId>, DecodeError> {
        let tree = TreeId { root_cell: self.0.try_get_u16()?, leaf_cell: self.0.try_get_u16()? };
        Ok((tree.root_cell != NO_CELL).then_some(tree))
    }

    fn read_announcement(&mut self) -> Result<Announcement, DecodeError> {
        Ok(Announcement::decode(&self.read_array()?))
    }

    fn read_equivocation(&mut self) -> Result<Equivocation, DecodeError> {
        Ok(Equivocation { first: self.read_announcement()?, second: self.read_announcement()? })
    }

    fn read_sync_reply(&mut self) -> Result<SyncReply, DecodeError> {
        let is_catching_up = self.read_flag()?;
        let next_last_height = self.read_flag()?.then_some(self.0.try_get_u64()?);
        let equivocation_count = self.0.try_get_u16()?;
        let equivocations =
            (0..equivocation_count).map(|_| self.read_equivocation()).collect::<Result<_, _>>()?;
        let announcements =
            self.read_to_end(|reader| Ok((reader.read_announcement()?, reader.read_flag()?)))?;
        Ok(SyncReply { equivocations, announcements, next_last_height, is_catching_up })
    }

    fn read_status(&mut self) -> Result<Status, DecodeError> {
        Ok(Status {
            sent_at: self.0.try_get_u64()?,
            interval_us: self.0.try_get_u32()?,
            min_delay_us: self.read_flag()?.then_some(self.0.try_get_i64()?),
            queue_delay_us: self.0.try_get_u32()?,
            queue_age_us: self.0.try_get_u32()?,
            backlog_us: self.0.try_get_u32()?,
            duty_cost_us: self.0.try_get_u32()?,
            is_sentry: self.read_flag()?,
            private_percent: self.0.try_get_u16()?,
            bypass: self.read_bypass()?,
            have: self.0.has_remaining().then(|| self.read_have()).transpose()?,
        })
    }

    fn read_bypass(&mut self) -> Result<Bypass, DecodeError> {
        match self.0.try_get_u8()? {
            0 => Ok(Bypass::None),
            1 => Ok(Bypass::EvenWords),
            2 => Ok(Bypass::OddWords),
            value => Err(DecodeError::InvalidBypass(value)),
        }
    }

    fn read_have(&mut self) -> Result<Have, DecodeError> {
        Ok(Have {
            id: self.read_id()?,
            tree: self.read_tree()?,
            is_stalled: self.read_flag()?,
            inactive_members: self.0.try_get_u64()?,
            chunks: Arc::new(ChunkSummary {
                full_word_count: self.0.try_get_u32()?,
                words: self.read_to_end(|reader| Ok(reader.0.try_get_u64()?))?.into(),
            }),
        })
    }

    fn read_route(&mut self) -> Result<Route, DecodeError> {
        match self.0.try_get_u8()? {
            ROUTE_ABSENT => Ok(Route::Absent),
            ROUTE_OFFERED => {
                let (delay_ms, mut path) = (self.0.try_get_u16()?, RoutePath::default());
                for tag in &mut path {
                    *tag = self.0.try_get_u16()?;
                }
                Ok(Route::Offered { delay_ms, path })
            }
            ROUTE_SUBSCRIBED => Ok(Route::Subscribed { height_ms: self.0.try_get_u16()? }),
            route_type => Err(DecodeError::UnknownRouteType(route_type)),
        }
    }

    fn read_chunk(&mut self) -> Result<Message<RawChunk>, DecodeError> {
        let id = self.read_id()?;
        let duty_type = self.0.try_get_u8()?;
        if duty_type > 2 {
            return Err(DecodeError::InvalidDutyType(duty_type));
        }
        let duty = (duty_type > 0).then_some(Duty {
            tree: self.read_tree()?,
            delegation_count: self.0.try_get_u8()?,
            is_exported: self.read_flag()?,
            is_handover: duty_type == 2,
        });
        let index = self.0.try_get_u32()?;
        let path_len = usize::from(self.0.try_get_u16()?);
        if path_len > self.0.len() {
            return Err(DecodeError::Truncated);
        }
        let path = self.0.split_to(path_len);
        let chunk = RawChunk { index, path, bytes: std::mem::take(&mut self.0) };
        Ok(Message::Chunk { id, duty, chunk })
    }
}
