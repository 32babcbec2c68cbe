//! The setting of mimalloc that a large simulation needs.

use libmimalloc_sys::{mi_option_set, mi_option_t};

/// `mi_option_purge_delay` of `mimalloc.h`, for which the bindings have no constant.
const PURGE_DELAY_OPTION: mi_option_t = 15;
const NEVER_PURGE: std::ffi::c_long = -1;

/// Stops mimalloc from returning freed memory to the kernel. Each return splits a huge page, and a
/// large simulation is bound by TLB misses. For a program whose global allocator is mimalloc, to
/// be called before it starts threads.
#[allow(unsafe_code)]
pub fn retain_freed_memory() {
    // SAFETY: mimalloc checks the option's range, and stores one word.
    unsafe { mi_option_set(PURGE_DELAY_OPTION, NEVER_PURGE) }
}
