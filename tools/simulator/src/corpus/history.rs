//! Archives, and nodes that read the blocks which only the archives still have.

use rand::Rng;
use rand::seq::index::sample;
use witness_scenario::{HistorySection, Scenario, SyncSection};

pub const HISTORY_BLOCK_COUNT: usize = 10;
pub const HISTORY_WITNESS_KIB: std::ops::RangeInclusive<u64> = 8 * 1024..=12 * 1024;
/// Three or four witnesses.
const MEMORY_CACHE_MIB: u64 = 40;
const ARCHIVE_COUNT: usize = 3;
const SYNC_COUNT: usize = 2;
/// The syncs start with this block, and read the blocks that have left memory and the retention by then.
const SYNC_BLOCK_INDEX: i64 = 7;
const SYNC_LAST_HEIGHT: u64 = 3;
/// A stall, a dial and three witnesses over the longest path, beside live blocks.
const SYNC_LIMIT_MS: i64 = 5000;

pub fn add_history(scenario: &mut Scenario, rng: &mut impl Rng) {
    let nodes = sample(rng, scenario.get_node_count(), ARCHIVE_COUNT + SYNC_COUNT).into_vec();
    let (archives, readers) = nodes.split_at(ARCHIVE_COUNT);
    let at_ms = SYNC_BLOCK_INDEX * scenario.chain.block_interval_ms;
    let build_sync = |&node: &usize| SyncSection {
        node,
        at_ms,
        first_height: 1,
        last_height: SYNC_LAST_HEIGHT,
        limit_ms: SYNC_LIMIT_MS,
    };
    scenario.history = HistorySection {
        archive_indexes: archives.to_vec(),
        retention_blocks: Some(1),
        syncs: readers.iter().map(build_sync).collect(),
    };
    scenario.chain.finality_lag_block_count = 1;
    scenario.relay.memory_cache_mib = Some(MEMORY_CACHE_MIB);
}
