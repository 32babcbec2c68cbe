//! Cutting a byte stream into frames.

use bytes::{Buf, Bytes};
use witness_os::buffer_pool::PartialBuffer;
use witness_wire::{DecodeError, FRAME_PREFIX_LEN, decode_frame_len};

/// The bytes after a length prefix, or the error for a prefix that is out of range. After an error
/// the stream has no further frame boundary.
pub type Frame = Result<Bytes, DecodeError>;

/// Collects frames from pieces of any size. It holds at most one frame.
#[derive(Default)]
pub struct FrameReader {
    prefix: [u8; FRAME_PREFIX_LEN],
    prefix_len: usize,
    frame: Option<PartialBuffer>,
}

impl FrameReader {
    /// Consumes `input` up to the end of the next frame, or all of it if no frame ends there.
    pub fn read_frame(&mut self, input: &mut &[u8]) -> Option<Frame> {
        if self.frame.is_none() {
            let copy_len = input.len().min(FRAME_PREFIX_LEN - self.prefix_len);
            input.copy_to_slice(&mut self.prefix[self.prefix_len..][..copy_len]);
            self.prefix_len = (self.prefix_len + copy_len) % FRAME_PREFIX_LEN;
            if copy_len == 0 || self.prefix_len > 0 {
                return None;
            }
            match decode_frame_len(self.prefix) {
                Ok(len) => self.frame = Some(PartialBuffer::allocate(len)),
                Err(error) => return Some(Err(error)),
            }
        }
        self.frame.take_if(|frame| frame.fill_from(input)).map(|frame| Ok(frame.freeze()))
    }

    /// Returns the next `len` bytes of the frame in progress, of which only the last may lie beyond
    /// its end. That is room for a TLS record's content and its type.
    pub(crate) fn get_unfilled(&mut self, len: usize) -> Option<&mut [u8]> {
        let frame = self.frame.as_mut().filter(|frame| len <= frame.get_missing_len() + 1)?;
        frame.get_unfilled().get_mut(..len)
    }

    /// Adds `len` bytes of [`Self::get_unfilled`] to the frame, and returns it if it is complete.
    pub(crate) fn advance_frame(&mut self, len: usize) -> Option<Bytes> {
        self.frame.take_if(|frame| frame.advance_filled(len)).map(PartialBuffer::freeze)
    }
}

#[cfg(test)]
mod tests {
    use witness_wire::FRAME_LEN_MAX;

    use super::*;

    fn read_frames(stream: &[u8], piece_len: usize) -> Vec<Frame> {
        let (mut reader, mut frames) = (FrameReader::default(), Vec::new());
        for mut piece in stream.chunks(piece_len) {
            frames.extend(std::iter::from_fn(|| reader.read_frame(&mut piece)));
            assert!(piece.is_empty());
        }
        frames
    }

    #[test]
    fn reads_the_same_frames_from_pieces_of_any_size() {
        let bodies =
            [1, 300, FRAME_LEN_MAX, 2].map(|len| (0..len).map(|i| i as u8).collect::<Bytes>());
        let encode = |body: &Bytes| [&(body.len() as u32).to_be_bytes()[..], body].concat();
        let stream: Vec<u8> = bodies.iter().flat_map(encode).collect();
        for piece_len in [1, 2, 3, 4, 5, 7, 16_384, stream.len()] {
            assert_eq!(read_frames(&stream, piece_len), bodies.clone().map(Ok), "{piece_len}");
        }
    }

    #[test]
    fn rejects_a_length_out_of_range() {
        for len in [0, FRAME_LEN_MAX as u32 + 1, u32::MAX] {
            let expected = Err(DecodeError::FrameLength(len as usize));
            assert_eq!(read_frames(&len.to_be_bytes(), 3), [expected]);
        }
    }
}
