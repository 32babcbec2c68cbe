//! The heap of the system allocator.

use std::{fs, io};

use crate::slabs::get_mapped_bytes;

/// The resident anonymous memory of the process.
#[derive(Clone, Copy, Debug)]
pub struct MemoryUsage {
    pub pool_bytes: usize,
    /// Everything outside the buffer pool, including stacks and free pages.
    pub heap_bytes: usize,
}

pub fn measure_memory() -> io::Result<MemoryUsage> {
    let earlier_pool_bytes = get_mapped_bytes();
    let statm = fs::read_to_string("/proc/self/statm")?;
    let pool_bytes = earlier_pool_bytes.max(get_mapped_bytes());
    let mut page_counts = statm.split(' ').skip(1).flat_map(str::parse::<usize>);
    // `shared_count` is the part of `resident_count` that is file-backed or shared memory.
    let (resident_count, shared_count) =
        page_counts.next().zip(page_counts.next()).ok_or(io::ErrorKind::InvalidData)?;
    let anonymous_bytes = resident_count.saturating_sub(shared_count) * rustix::param::page_size();
    Ok(MemoryUsage { pool_bytes, heap_bytes: anonymous_bytes.saturating_sub(pool_bytes) })
}

/// Returns the heap's free pages to the kernel. glibc does that by itself only at the heap's end, and
/// chunk buffers do not use the heap, so they would be resident in addition.
pub fn release_free_pages() {
    // SAFETY: The call has no preconditions, and takes the allocator's locks.
    #[cfg(target_env = "gnu")]
    unsafe {
        libc::malloc_trim(0);
    }
}
