//! The length and the bytes of a message's frame.

use bytes::{BufMut, Bytes, BytesMut};
use witness_commitment::{Announcement, CommitmentId, RawChunk};

use super::*;
use crate::{ChunkScheme, Duty, Equivocation, Message, Route, RoutePath, Routes, Status, TreeId};

const ID_LEN: usize = 32;
const KEY_LEN: usize = 32;
const ANNOUNCEMENT_LEN: usize = Announcement::ENCODED_LEN;
/// The fields of fixed length, which precede the rest.
const SYNC_REPLY_FIELDS_LEN: usize = 12;
const STATUS_FIELDS_LEN: usize = 41;
const HAVE_FIELDS_LEN: usize = ID_LEN + 17;
const CHUNK_FIELDS_LEN: usize = ID_LEN + 13;
static ZEROS: [u8; CHUNK_LEN] = [0; CHUNK_LEN];

/// Returns the length of the encoded frame, prefix included.
pub fn get_frame_len<S: ChunkScheme>(message: &Message<S::Raw>) -> usize {
    let fields_len = match message {
        Message::Subscribe | Message::Unsubscribe | Message::UnsubscribeAck => 0,
        Message::Announce { .. } => ANNOUNCEMENT_LEN + 1,
        Message::Equivocation(_) => 2 * ANNOUNCEMENT_LEN,
        Message::SyncRequest { .. } => 16,
        Message::SyncReply(reply) => {
            SYNC_REPLY_FIELDS_LEN
                + reply.equivocations.len() * 2 * ANNOUNCEMENT_LEN
                + reply.announcements.len() * (ANNOUNCEMENT_LEN + 1)
        }
        Message::Status(status) => {
            STATUS_FIELDS_LEN
                + status
                    .have
                    .as_ref()
                    .map_or(0, |have| HAVE_FIELDS_LEN + 8 * have.chunks.words.len())
        }
        Message::Request { indexes, .. } => ID_LEN + 4 * indexes.len(),
        Message::Chunk { chunk, .. } => CHUNK_FIELDS_LEN + S::get_encoded_len(chunk),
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
            output.put_u8(match duty {
                None => DUTY_NONE,
                Some(Duty { is_handover: false, .. }) => DUTY_FORWARD,
                Some(Duty { is_handover: true, .. }) => DUTY_HANDOVER,
            });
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
