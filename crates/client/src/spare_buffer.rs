//! Keeps the memory of the last dropped witness for the next one. New memory would cost more in page
//! faults than the whole read.

use std::sync::{Arc, Mutex};

use bytes::Bytes;

/// A witness pins at most this multiple of its length.
const CAPACITY_FACTOR_MAX: usize = 4;

#[derive(Clone, Default)]
pub(crate) struct SpareBuffer(Arc<Mutex<Vec<u8>>>);

impl SpareBuffer {
    /// Returns an empty buffer, which may be too small for `witness_len` bytes.
    pub fn take_buffer(&self, witness_len: usize) -> Vec<u8> {
        let mut buffer = std::mem::take(&mut *self.0.lock().expect("no holder panics"));
        buffer.clear();
        buffer.shrink_to(witness_len.saturating_mul(CAPACITY_FACTOR_MAX));
        buffer
    }

    /// `buffer` becomes the spare one when the last reference to the result is dropped.
    pub fn freeze_buffer(self, buffer: Vec<u8>) -> Bytes {
        Bytes::from_owner(RecycledBuffer { buffer, spare: self })
    }
}

struct RecycledBuffer {
    buffer: Vec<u8>,
    spare: SpareBuffer,
}

impl AsRef<[u8]> for RecycledBuffer {
    fn as_ref(&self) -> &[u8] {
        &self.buffer
    }
}

impl Drop for RecycledBuffer {
    fn drop(&mut self) {
        std::mem::swap(&mut self.buffer, &mut self.spare.0.lock().expect("no holder panics"));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reuses_a_buffer_after_its_last_reference_and_shrinks_it_for_a_small_witness() {
        let spare = SpareBuffer::default();
        let tail = spare.clone().freeze_buffer(vec![7; 1000]).slice(500..);
        assert_eq!(spare.take_buffer(1000).capacity(), 0);
        drop(tail);
        let buffer = spare.take_buffer(300);
        assert_eq!((buffer.len(), buffer.capacity()), (0, 1000));
        drop(spare.clone().freeze_buffer(buffer));
        assert_eq!(spare.take_buffer(10).capacity(), 40);
    }
}
