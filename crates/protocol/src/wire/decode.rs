//! Decoding a peer's frame. It allocates in proportion to the frame, never to a count in it.

use std::sync::Arc;

use bytes::{Buf, Bytes, TryGetError};
use witness_commitment::{Announcement, CommitmentId, PublicKey, RawChunk};

use super::*;
use crate::{
    Bypass, ChunkSummary, Duty, Equivocation, Have, Message, Route, RoutePath, Routes, Status,
    SyncReply, TreeId,
};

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
        if duty_type > DUTY_HANDOVER {
            return Err(DecodeError::InvalidDutyType(duty_type));
        }
        let duty = (duty_type != DUTY_NONE).then_some(Duty {
            tree: self.read_tree()?,
            delegation_count: self.0.try_get_u8()?,
            is_exported: self.read_flag()?,
            is_handover: duty_type == DUTY_HANDOVER,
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
