//! The frames of one connection that are not yet encrypted, in two priority classes.

use std::collections::VecDeque;

use bytes::{Bytes, BytesMut};
use witness_commitment::RawChunk;
use witness_wire::{Message, encode_message};

/// A larger buffer, as after a catch-up reply, is freed once it is empty.
const IDLE_CAPACITY_MAX: usize = 16 << 10;

/// Control frames overtake bulk frames. Each class keeps its order.
#[derive(Default)]
pub(crate) struct SendQueue {
    control: BytesMut,
    /// Each frame as its fields and its payload, which is shared with the cache.
    bulk: VecDeque<[Bytes; 2]>,
    bulk_len: usize,
}

impl SendQueue {
    pub(crate) fn push_message(&mut self, message: &Message<RawChunk>) {
        if message.is_bulk() {
            let mut head = BytesMut::with_capacity(1000);
            let payload = encode_message(message, &mut head);
            self.bulk_len += head.len() + payload.len();
            self.bulk.push_back([head.freeze(), payload]);
        } else {
            let payload = encode_message(message, &mut self.control);
            self.control.extend_from_slice(&payload);
        }
    }

    pub(crate) fn get_len(&self) -> usize {
        self.control.len() + self.bulk_len
    }

    pub(crate) fn get_control_len(&self) -> usize {
        self.control.len()
    }

    /// Queues the frames of `later` behind these, each in its class.
    pub(crate) fn append_frames(&mut self, mut later: Self) {
        self.control.extend_from_slice(&later.control);
        self.bulk.append(&mut later.bulk);
        self.bulk_len += later.bulk_len;
    }

    /// Passes all control frames and up to `bulk_count_max` bulk frames to `write_bytes`. Each
    /// payload is a piece of its own, and is not copied.
    pub(crate) fn drain_frames(
        &mut self,
        bulk_count_max: usize,
        mut write_bytes: impl FnMut(&[u8]),
    ) {
        for [head, payload] in self.bulk.drain(..self.bulk.len().min(bulk_count_max)) {
            self.bulk_len -= head.len() + payload.len();
            self.control.extend_from_slice(&head);
            write_bytes(&self.control);
            self.control.clear();
            write_bytes(&payload);
        }
        write_bytes(&self.control);
        self.control.clear();
        if self.control.capacity() > IDLE_CAPACITY_MAX {
            self.control = BytesMut::new();
        }
    }
}

#[cfg(test)]
mod tests {
    use witness_wire::decode_message;

    use super::*;
    use crate::frame::FrameReader;

    #[test]
    fn control_frames_overtake_bulk_frames() {
        let [first, second] = [1, 2].map(|len| Message::Padding { len });
        let (mut queue, mut stream) = (SendQueue::default(), Vec::new());
        for message in [&first, &Message::PaddingRequest(1), &second] {
            queue.push_message(message);
        }
        queue.drain_frames(1, |bytes| stream.extend_from_slice(bytes));
        queue.push_message(&Message::PaddingRequest(2));
        queue.drain_frames(1, |bytes| stream.extend_from_slice(bytes));
        assert_eq!(queue.get_len(), 0);

        let (mut reader, mut input) = (FrameReader::default(), &stream[..]);
        let frames = std::iter::from_fn(|| reader.read_frame(&mut input));
        let messages: Vec<_> =
            frames.map(|frame| decode_message(frame.unwrap()).unwrap()).collect();
        assert_eq!(
            messages,
            [Message::PaddingRequest(1), first, Message::PaddingRequest(2), second]
        );
    }
}
