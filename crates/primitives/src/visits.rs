//! Counts the core's work that grows with the peer count, so that the simulator can charge for it.
//!
//! The core only writes the counter, so no behavior depends on it.

use std::cell::Cell;

thread_local! {
    static VISIT_COUNT: Cell<u64> = const { Cell::new(0) };
}

/// Records that a scan has examined `count` peers. The iterators of a [`crate::PeerMap`] and a
/// [`crate::PeerSet`] call this; a loop over another collection of peers must do so itself.
#[inline]
pub fn record_visits(count: usize) {
    VISIT_COUNT.set(VISIT_COUNT.get() + count as u64);
}

/// Returns the visits that the calling thread has recorded.
#[inline]
pub fn get_visit_count() -> u64 {
    VISIT_COUNT.get()
}
