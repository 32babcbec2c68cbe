//! The heap of the system allocator.

/// Returns the heap's free pages to the kernel. glibc does that by itself only at the heap's end, and
/// chunk buffers do not use the heap, so they would be resident in addition.
pub fn release_free_pages() {
    // SAFETY: The call has no preconditions, and takes the allocator's locks.
    #[cfg(target_env = "gnu")]
    unsafe {
        libc::malloc_trim(0);
    }
}
