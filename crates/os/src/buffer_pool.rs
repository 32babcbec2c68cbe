//! Recycled buffers for chunks, aligned for direct I/O.
//!
//! A general allocator returns evicted witnesses to the kernel and then takes 15,000 page faults
//! for the next one. The pool keeps the memory of a full cache instead. It grows beyond that on
//! demand, and releases the excess once that is unused.
//!
//! The first touch of a page is slow, above all in a virtual machine: up to 4 ms a MiB
//! (`journal/cpu-roofline.md`). So the pool grows to the cache's size right after the start.
//! The relays of one process share it.

use std::ops::{Deref, DerefMut, Range};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use witness_commitment::CHUNK_LEN;

use crate::slabs::{SECTOR_BYTES, SLAB_BYTES, SLOT_BYTES, SLOTS_PER_SLAB, Slab, Slabs, SlotMemory};
use crate::threads::ThreadGroup;

const POOLED_LEN_MIN: usize = CHUNK_LEN / 2;

/// What a producer needs beyond its memory cache for an upload, or a quarter of a smaller cache.
const UPLOAD_BYTES_MAX: usize = 64 << 20;

/// The pool grows ahead of need only after this long without an allocation.
const IDLE_INTERVAL: Duration = Duration::from_millis(150);

/// Excess memory is released after one to two of these intervals without a use. It is longer than
/// a block interval, so that a steady load keeps its memory.
const RELEASE_INTERVAL: Duration = Duration::from_secs(5);

static POOL: Mutex<Slabs> = Mutex::new(Slabs::new());

/// The sum of the slots of all [`PoolShare`]s.
static SHARED_SLOT_COUNT: AtomicUsize = AtomicUsize::new(0);

/// See [`limit_pool`].
static SLOT_COUNT_MAX: AtomicUsize = AtomicUsize::new(usize::MAX);

/// Returns the bytes of full chunks that fit into `memory_bytes` of the pool.
pub fn compute_chunk_bytes(memory_bytes: usize) -> usize {
    memory_bytes / SLAB_BYTES * SLOTS_PER_SLAB * CHUNK_LEN
}

/// Returns what a relay needs beyond its memory cache. A download evicts before it allocates, but an
/// upload does not.
pub fn compute_upload_bytes(memory_cache_bytes: usize, is_producer: bool) -> usize {
    if is_producer { UPLOAD_BYTES_MAX.min(memory_cache_bytes / 4) } else { 0 }
}

/// Unmaps the unused memory beyond `chunk_bytes`, and stops the pool from growing beyond that ahead of need.
pub fn limit_pool(chunk_bytes: usize) {
    let slot_count = chunk_bytes.div_ceil(CHUNK_LEN);
    SLOT_COUNT_MAX.store(slot_count, Ordering::Relaxed);
    release_excess(slot_count, u64::MAX);
}

fn get_target_slot_count() -> usize {
    SHARED_SLOT_COUNT.load(Ordering::Relaxed).min(SLOT_COUNT_MAX.load(Ordering::Relaxed))
}

/// One relay's part of the pool's size. Its drop unmaps the memory that is then unused and in excess.
pub struct PoolShare {
    slot_count: usize,
}

impl PoolShare {
    pub fn new(memory_cache_bytes: usize, is_producer: bool) -> Self {
        let upload_bytes = compute_upload_bytes(memory_cache_bytes, is_producer);
        let slot_count = (memory_cache_bytes + upload_bytes).div_ceil(CHUNK_LEN);
        let mut pool = POOL.lock();
        SHARED_SLOT_COUNT.fetch_add(slot_count, Ordering::Relaxed);
        pool.removes_empty_slabs = false;
        Self { slot_count }
    }
}

impl Drop for PoolShare {
    fn drop(&mut self) {
        let mut pool = POOL.lock();
        // After the last share, no thread runs `maintain_pool` for the buffers that outlive it.
        pool.removes_empty_slabs =
            SHARED_SLOT_COUNT.fetch_sub(self.slot_count, Ordering::Relaxed) == self.slot_count;
        drop(pool);
        release_excess(get_target_slot_count(), u64::MAX);
    }
}

/// Keeps the pool at the size of all shares, until the calling thread's group stops.
pub fn maintain_pool() {
    let group = ThreadGroup::get_current();
    if !grow_pool(&group) {
        return;
    }
    tracing::info!("the memory cache is allocated");
    loop {
        let take_count = POOL.lock().get_take_count();
        if !group.sleep_unless_stopping(RELEASE_INTERVAL) || !grow_pool(&group) {
            return;
        }
        release_excess(get_target_slot_count(), take_count);
    }
}

/// Returns false if `group` stops before the pool has its size.
fn grow_pool(group: &ThreadGroup) -> bool {
    let mut seen_take_count = 0;
    // New memory is touched only while no chunk is arriving.
    while POOL.lock().count_slots() < get_target_slot_count() {
        let take_count = POOL.lock().get_take_count();
        let is_idle = std::mem::replace(&mut seen_take_count, take_count) == take_count;
        if !group.sleep_unless_stopping(if is_idle { Duration::ZERO } else { IDLE_INTERVAL }) {
            return false;
        } else if is_idle {
            let slab = Slab::map_memory().touch_pages();
            POOL.lock().add_slab(slab);
        }
    }
    true
}

/// Unmaps the slabs beyond `slot_count` that were not used after `take_count`.
fn release_excess(slot_count: usize, take_count: u64) {
    let unused_slabs = POOL.lock().remove_unused_slabs(slot_count, take_count);
    // Unmapping takes milliseconds, so it happens outside the lock.
    drop(unused_slabs);
}

/// A writable buffer whose initial content is unspecified. Overwrite all of it before freezing it.
pub enum Buffer {
    Pooled(Slot),
    Heap(Vec<u8>),
}

/// Memory that returns to the pool on drop.
pub struct Slot {
    memory: SlotMemory,
    range: Range<usize>,
}

impl Buffer {
    /// Returns a buffer of `len` bytes. Only one that fills about half a slot is pooled: the caches
    /// count bytes, so a short chunk must not occupy a whole slot, nor a long one add to the pool's size.
    pub fn allocate(len: usize) -> Self {
        match len {
            POOLED_LEN_MIN..=SLOT_BYTES => {
                let end = len.next_multiple_of(SECTOR_BYTES);
                Self::Pooled(Slot { memory: POOL.lock().take_slot(), range: end - len..end })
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

impl Drop for Slot {
    fn drop(&mut self) {
        let empty_slab = POOL.lock().return_slot(std::mem::take(&mut self.memory));
        // The lock is released first.
        drop(empty_slab);
    }
}

impl AsRef<[u8]> for Slot {
    fn as_ref(&self) -> &[u8] {
        &self.memory.bytes[self.range.clone()]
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
            Self::Pooled(slot) => &mut slot.memory.bytes[slot.range.clone()],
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
            Buffer::Pooled(slot) => &mut slot.memory.bytes[slot.range.start + self.filled_len..],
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
            _ => {
                let mut buffer = Buffer::allocate(self.filled_len);
                buffer.copy_from_slice(&self.buffer[..self.filled_len]);
                buffer.freeze()
            }
        }
    }
}
