//! The global allocator: mimalloc, except in the relay processes that this program also is.
//!
//! The simulator is bound by TLB misses and by frees of other threads' messages, and runs 1.4 times
//! as fast with mimalloc and its huge pages. A relay must use the allocator of `witness-relay`, or
//! its measured memory and CPU time would not be the product's.

use std::alloc::{GlobalAlloc, Layout, System};
use std::ffi::CStr;
use std::sync::LazyLock;

use mimalloc::MiMalloc;

/// A process that starts with this environment variable uses the system's allocator.
pub const SYSTEM_ALLOCATOR_VARIABLE: &CStr = c"WITNESS_TESTNET_SYSTEM_ALLOCATOR";

#[global_allocator]
static ALLOCATOR: Allocator = Allocator;

/// `std::env` would allocate, so this calls the C library.
static SELECTED: LazyLock<&(dyn GlobalAlloc + Sync)> = LazyLock::new(|| {
    // SAFETY: the name is a C string, and this program never changes its own environment.
    let value = unsafe { libc::getenv(SYSTEM_ALLOCATOR_VARIABLE.as_ptr()) };
    if value.is_null() { &MiMalloc } else { &System }
});

struct Allocator;

// SAFETY: every call goes to the same allocator, with the caller's arguments.
unsafe impl GlobalAlloc for Allocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        unsafe { SELECTED.alloc(layout) }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        unsafe { SELECTED.alloc_zeroed(layout) }
    }

    unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        unsafe { SELECTED.realloc(pointer, layout, new_size) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        unsafe { SELECTED.dealloc(pointer, layout) }
    }
}
