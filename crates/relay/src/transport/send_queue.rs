//! The frames of one connection that are not yet encrypted, in two priority classes.

use std::collections::VecDeque;
use std::io::{self, IoSlice, Write};

use bytes::{Bytes, BytesMut};
use witness_commitment::RawChunk;
use witness_protocol::Message;
use witness_protocol::wire::encode_message;

/// Control frames overtake bulk frames. Each class keeps its order.
#[derive(Default)]
pub(super) struct SendQueue {
    control: BytesMut,
    /// Each frame as its fields and its payload, which is shared with the cache.
    bulk: VecDeque<[Bytes; 2]>,
    bulk_len: usize,
}

impl SendQueue {
    pub(super) fn push_message(&mut self, message: &Message<RawChunk>) {
        if message.is_bulk() {
            let mut head = BytesMut::with_capacity(512);
            let payload = encode_message(message, &mut head);
            self.bulk_len += head.len() + payload.len();
            self.bulk.push_back([head.freeze(), payload]);
        } else {
            let payload = encode_message(message, &mut self.control);
            self.control.extend_from_slice(&payload);
        }
    }

    pub(super) fn get_len(&self) -> usize {
        self.control.len() + self.bulk_len
    }

    /// Moves all control frames and up to `bulk_count_max` bulk frames to `output`, in one write.
    /// `output` must accept all of them, as a TLS session without a buffer limit does.
    pub(super) fn write_frames(
        &mut self,
        output: &mut impl Write,
        bulk_count_max: usize,
    ) -> io::Result<()> {
        let bulk_count = self.bulk.len().min(bulk_count_max);
        let bulk_parts = self.bulk.iter().take(bulk_count).flatten().map(|part| &part[..]);
        let slices: Vec<_> =
            [&self.control[..]].into_iter().chain(bulk_parts).map(IoSlice::new).collect();
        let expected_len: usize = slices.iter().map(|slice| slice.len()).sum();
        if output.write_vectored(&slices)? != expected_len {
            return Err(io::ErrorKind::WriteZero.into());
        }
        self.bulk_len -= expected_len - self.control.len();
        self.bulk.drain(..bulk_count);
        self.control.clear();
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use witness_protocol::wire::decode_message;

    use super::*;
    use crate::transport::frame::FrameReader;

    #[test]
    fn control_frames_overtake_bulk_frames() {
        let [first, second] = [1, 2].map(|len| Message::Padding { len });
        let (mut queue, mut stream) = (SendQueue::default(), Vec::new());
        for message in [&first, &Message::Subscribe, &second] {
            queue.push_message(message);
        }
        queue.write_frames(&mut stream, 1).unwrap();
        queue.push_message(&Message::Unsubscribe);
        queue.write_frames(&mut stream, 1).unwrap();
        assert_eq!(queue.get_len(), 0);

        let (mut reader, mut input) = (FrameReader::default(), &stream[..]);
        let frames = std::iter::from_fn(|| reader.read_frame(&mut input));
        let messages: Vec<_> =
            frames.map(|frame| decode_message(frame.unwrap()).unwrap()).collect();
        assert_eq!(messages, [Message::Subscribe, first, Message::Unsubscribe, second]);
    }
}
