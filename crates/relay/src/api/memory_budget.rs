//! Keeps a relay that has its own process within `memory_cache_mib` and [`MEMORY_OVERHEAD_MIB`].
//!
//! The heap holds commitments and headers, which cannot be dropped, and its size depends on the allocator.
//! So it is measured, and witnesses get the rest. The write queue shrinks first, and then the memory cache.

use std::io;
use std::time::{Duration, Instant};

use witness_body_store::QUEUED_BYTES_MAX;
use witness_os::buffer_pool::{compute_chunk_bytes, compute_upload_bytes, limit_pool};
use witness_os::heap::{measure_memory, release_free_pages};
use witness_os::threads::{ThreadGroup, spawn_thread};

use super::{Api, ApiHandle};
use crate::doctor::MEMORY_OVERHEAD_MIB;

const MIB: usize = 1 << 20;

/// For the program's code, and for the heap's growth between two measurements.
const MARGIN_BYTES: usize = 48 * MIB;
const QUEUED_BYTES_MIN: usize = QUEUED_BYTES_MAX as usize / 2;
/// Smaller changes of the heap resize nothing.
const STEP_BYTES: usize = 8 * MIB;

/// The next measurement is due when a heap that grows at this rate would reach the limit.
const GROWTH_BYTES_PER_MS: usize = MIB;
const INTERVAL_MS_MIN: usize = 10;
const INTERVAL_MS_MAX: usize = 250;

/// A larger heap is trimmed. That blocks allocations, so it takes one part in `TRIM_TIME_DIVISOR` of the time.
const TRIMMED_HEAP_BYTES_MIN: usize = 96 * MIB;
const TRIM_TIME_DIVISOR: u32 = 200;
const TRIM_INTERVAL_MIN: Duration = Duration::from_secs(1);

/// The limits on chunks, in bytes.
#[derive(Debug, PartialEq)]
struct Shares {
    cache_bytes: usize,
    queued_bytes: usize,
    /// The pool keeps no unused memory beyond this.
    pool_bytes: usize,
}

struct Budget {
    configured_cache_bytes: usize,
    publish_bytes: usize,
}

impl Budget {
    /// Returns the limit on the heap and the buffer pool together.
    fn get_total_bytes(&self) -> usize {
        self.configured_cache_bytes + MEMORY_OVERHEAD_MIB as usize * MIB - MARGIN_BYTES
    }

    /// `cached_bytes` can exceed the cache's capacity, which always admits two bodies and an old one.
    fn compute_shares(
        &self,
        heap_bytes: usize,
        import_bytes: usize,
        cached_bytes: usize,
    ) -> Shares {
        let heap_bytes = heap_bytes.next_multiple_of(STEP_BYTES);
        let chunk_bytes = compute_chunk_bytes(self.get_total_bytes().saturating_sub(heap_bytes));
        let spare_bytes = chunk_bytes.saturating_sub(self.publish_bytes + import_bytes);
        let cache_bytes = (spare_bytes.saturating_sub(QUEUED_BYTES_MIN))
            .clamp(self.configured_cache_bytes / 2, self.configured_cache_bytes);
        let occupied_bytes = cache_bytes.max(cached_bytes);
        Shares {
            cache_bytes,
            queued_bytes: (spare_bytes.saturating_sub(occupied_bytes))
                .clamp(QUEUED_BYTES_MIN, QUEUED_BYTES_MAX as usize),
            // The queue is usually empty, and its part then absorbs a sudden growth of the heap.
            pool_bytes: chunk_bytes.saturating_sub(QUEUED_BYTES_MIN).max(occupied_bytes),
        }
    }

    fn enforce_until_stop(&self, api: &Api) {
        let (engine, group) = (&api.relay.engine, ThreadGroup::get_current());
        let (mut trim_at, mut cache_bytes) = (Instant::now(), self.configured_cache_bytes);
        let (mut cached_bytes, mut interval_ms) = (0, 0);
        while group.sleep_unless_stopping(Duration::from_millis(interval_ms as u64)) {
            // The measurement opens a file, which fails while the process lacks descriptors.
            let Ok(usage) = measure_memory() else {
                interval_ms = INTERVAL_MS_MAX;
                continue;
            };
            let import_bytes = api.upload_budget.imports.get_reserved_bytes();
            let shares = self.compute_shares(usage.heap_bytes, import_bytes, cached_bytes);
            limit_pool(shares.pool_bytes);
            // The call that grows the heap may hold the core's lock, and the pool must shrink meanwhile.
            let timeout = Duration::from_millis(INTERVAL_MS_MIN as u64);
            let Some(bytes) = engine.try_query_node(timeout, |node| node.get_cached_bytes()) else {
                interval_ms = 1;
                continue;
            };
            cached_bytes = bytes as usize;
            if std::mem::replace(&mut cache_bytes, shares.cache_bytes) != shares.cache_bytes {
                tracing::debug!(cache_bytes, usage.heap_bytes, "resizing the memory cache");
                engine.update_node(|node, now| node.resize_memory_cache(now, cache_bytes as u64));
            }
            api.relay.body_queue.set_queued_bytes_max(shares.queued_bytes as u64);

            let now = Instant::now();
            if usage.heap_bytes >= TRIMMED_HEAP_BYTES_MIN && now >= trim_at {
                release_free_pages();
                trim_at = now + TRIM_INTERVAL_MIN.max(now.elapsed() * TRIM_TIME_DIVISOR);
            }
            let free_bytes =
                self.get_total_bytes().saturating_sub(usage.heap_bytes + usage.pool_bytes);
            interval_ms =
                (free_bytes / GROWTH_BYTES_PER_MS).clamp(INTERVAL_MS_MIN, INTERVAL_MS_MAX);
        }
    }
}

impl ApiHandle {
    /// Starts the thread that enforces the budget. It counts all memory of the process.
    pub(crate) fn start_memory_budget(&self, memory_cache_mib: u32) -> io::Result<()> {
        let (api, configured_cache_bytes) = (self.0.clone(), memory_cache_mib as usize * MIB);
        let is_producer = !api.relay.signers.list_producers().is_empty();
        let publish_bytes = compute_upload_bytes(configured_cache_bytes, is_producer);
        let budget = Budget { configured_cache_bytes, publish_bytes };
        spawn_thread("memory-budget", move || budget.enforce_until_stop(&api))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PRODUCER: Budget = Budget { configured_cache_bytes: 256 * MIB, publish_bytes: 64 * MIB };

    #[test]
    fn shares_fit_the_total_until_each_has_its_minimum() {
        for (heap_mib, import_mib) in [(20, 0), (65, 0), (190, 0), (20, 128), (65, 120)] {
            let shares = PRODUCER.compute_shares(heap_mib * MIB, import_mib * MIB, 0);
            let chunk_bytes = shares.cache_bytes + shares.queued_bytes + (64 + import_mib) * MIB;
            let free_bytes = (512 - heap_mib) * MIB - MARGIN_BYTES;
            assert!(chunk_bytes <= free_bytes, "{shares:?}");
            let pool_range = shares.cache_bytes + 64 * MIB..=free_bytes - QUEUED_BYTES_MIN;
            assert!(pool_range.contains(&shares.pool_bytes), "{shares:?}");
        }
        let expected =
            Shares { cache_bytes: 128 * MIB, queued_bytes: 64 * MIB, pool_bytes: 180 * MIB };
        assert_eq!(PRODUCER.compute_shares(2000 * MIB, 0, 180 * MIB), expected);
    }

    #[test]
    fn usual_heap_leaves_the_whole_cache_and_an_old_body_shortens_the_queue() {
        let [usual, with_old_body] =
            [240, 300].map(|cached_mib| PRODUCER.compute_shares(24 * MIB, 0, cached_mib * MIB));
        assert_eq!([usual.cache_bytes, with_old_body.cache_bytes], [256 * MIB; 2]);
        assert!(with_old_body.queued_bytes < usual.queued_bytes);
    }
}
