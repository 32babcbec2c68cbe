//! Recycled buffers for chunks, aligned for direct I/O.
//!
//! A general allocator returns evicted witnesses to the kernel and then takes 15,000 page faults
//! for the next one. The pool keeps its memory instead, so its size is the peak of chunk bytes in
//! use, which the memory cache, the upload budget and the disk queue bound.
//!
//! The first touch of a page is slow, above all in a virtual machine: up to 4 ms a MiB
//! (`journal/cpu-roofline.md`). So the pool grows to its final size right after the start.

use std::ops::{Deref, DerefMut, Range};
use std::time::Duration;

use bytes::Bytes;
use memmap2::{Advice, MmapMut};
use parking_lot::Mutex;
use witness_commitment::CHUNK_LEN;
use witness_wire::FRAME_LEN_MAX;

/// The pool grows by one huge page at a time.
const SLAB_BYTES: usize = 2 << 20;

/// A buffer ends on a sector boundary. A chunk is the last field of its frame, so it also starts on
/// one, and goes to disk without a copy.
const SECTOR_BYTES: usize = 512;
const SLOT_BYTES: usize = FRAME_LEN_MAX.next_multiple_of(SECTOR_BYTES);

const PAGE_BYTES: usize = 4096;

/// What a producer needs beyond its memory cache for an upload, or a quarter of a smaller cache.
const UPLOAD_BYTES_MAX: usize = 64 << 20;

/// The pool grows ahead of need only after this long without an allocation.
const IDLE_INTERVAL: Duration = Duration::from_millis(150);

static POOL: Mutex<Pool> =
    Mutex::new(Pool { free_slots: Vec::new(), slot_count: 0, take_count: 0 });

struct Pool {
    free_slots: Vec<&'static mut [u8]>,
    slot_count: usize,
    take_count: u64,
}

impl Pool {
    fn add_slab(&mut self, slab: &'static mut [u8]) {
        self.slot_count += slab.len() / SLOT_BYTES;
        self.free_slots.extend(slab.chunks_exact_mut(SLOT_BYTES).rev());
    }
}

fn map_slab() -> &'static mut [u8] {
    // A huge page needs an aligned range. The other half is never touched, so it costs no memory.
    let mapping = MmapMut::map_anon(2 * SLAB_BYTES).expect("out of memory for chunk buffers");
    let offset = mapping.as_ptr().align_offset(SLAB_BYTES);
    // The advice fails only on kernels without huge pages, where small pages work too.
    let _ = mapping.advise_range(Advice::HugePage, offset, SLAB_BYTES);
    let mapping: &'static mut MmapMut = Box::leak(Box::new(mapping));
    &mut mapping[offset..][..SLAB_BYTES]
}

/// Touches new memory, while no chunk is arriving, until the pool holds a full memory cache. A
/// download evicts before it allocates, but an upload does not, so `is_producer` adds room for one.
pub fn grow_pool_ahead(memory_cache_bytes: usize, is_producer: bool) {
    let upload_bytes = if is_producer { UPLOAD_BYTES_MAX.min(memory_cache_bytes / 4) } else { 0 };
    let mut seen_take_count = 0;
    while POOL.lock().slot_count * CHUNK_LEN < memory_cache_bytes + upload_bytes {
        let take_count = POOL.lock().take_count;
        if std::mem::replace(&mut seen_take_count, take_count) != take_count {
            std::thread::sleep(IDLE_INTERVAL);
        } else {
            let slab = map_slab();
            slab.iter_mut().step_by(PAGE_BYTES).for_each(|byte| *byte = 1);
            POOL.lock().add_slab(slab);
        }
    }
    tracing::info!("the memory cache is allocated");
}

/// A writable buffer whose initial content is unspecified. Overwrite all of it before freezing it.
pub enum Buffer {
    Pooled(Slot),
    Heap(Vec<u8>),
}

/// Memory that returns to the pool on drop.
pub struct Slot {
    memory: &'static mut [u8],
    range: Range<usize>,
}

impl Buffer {
    /// Returns a buffer of `len` bytes. Only a full chunk or its frame is pooled: the caches count
    /// bytes, so a short chunk must not occupy a whole slot.
    pub fn allocate(len: usize) -> Self {
        match len {
            CHUNK_LEN..=SLOT_BYTES => {
                let end = len.next_multiple_of(SECTOR_BYTES);
                Self::Pooled(Slot { memory: take_slot_memory(), range: end - len..end })
            }
            _ => Self::Heap(vec![0; len]),
        }
    }

    /// Makes the buffer immutable and shareable, without copying it.
    pub fn freeze(self) -> Bytes {
        match self {
            Self::Pooled(slot) => Bytes::from_owner(slot),
            Self::Heap(bytes) => bytes.into(),
        }
    }
}

fn take_slot_memory() -> &'static mut [u8] {
    let mut pool = POOL.lock();
    if pool.free_slots.is_empty() {
        pool.add_slab(map_slab());
    }
    pool.take_count += 1;
    pool.free_slots.pop().expect("a slab was just added")
}

impl Drop for Slot {
    fn drop(&mut self) {
        POOL.lock().free_slots.push(std::mem::take(&mut self.memory));
    }
}

impl AsRef<[u8]> for Slot {
    fn as_ref(&self) -> &[u8] {
        &self.memory[self.range.clone()]
    }
}

impl Deref for Buffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        match self {
            Self::Pooled(slot) => slot.as_ref(),
            Self::Heap(bytes) => bytes,
        }
    }
}

impl DerefMut for Buffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        match self {
            Self::Pooled(slot) => &mut slot.memory[slot.range.clone()],
            Self::Heap(bytes) => bytes,
        }
    }
}

/// A [`Buffer`] that is filled from pieces of any size.
pub struct PartialBuffer {
    buffer: Buffer,
    filled_len: usize,
}

impl PartialBuffer {
    pub fn allocate(len: usize) -> Self {
        Self { buffer: Buffer::allocate(len), filled_len: 0 }
    }

    /// Moves as many bytes as fit from the front of `input`. Returns whether the buffer is full.
    pub fn fill_from(&mut self, input: &mut &[u8]) -> bool {
        let (piece, rest) = input.split_at(input.len().min(self.get_missing_len()));
        self.buffer[self.filled_len..][..piece.len()].copy_from_slice(piece);
        *input = rest;
        self.advance_filled(piece.len())
    }

    /// Returns the missing bytes, followed by whatever is unused of a pooled buffer's slot.
    pub fn get_unfilled(&mut self) -> &mut [u8] {
        match &mut self.buffer {
            Buffer::Pooled(slot) => &mut slot.memory[slot.range.start + self.filled_len..],
            Buffer::Heap(bytes) => &mut bytes[self.filled_len..],
        }
    }

    /// Marks `len` more bytes as filled. Returns whether the buffer is full.
    pub fn advance_filled(&mut self, len: usize) -> bool {
        self.filled_len += len;
        self.get_missing_len() == 0
    }

    pub fn get_missing_len(&self) -> usize {
        self.buffer.len() - self.filled_len
    }

    /// Returns the bytes filled so far. They are copied only if the buffer is not full.
    pub fn freeze(self) -> Bytes {
        match self.get_missing_len() {
            0 => self.buffer.freeze(),
            _ => Bytes::copy_from_slice(&self.buffer[..self.filled_len]),
        }
    }
}
