//! The built-in scenario.

use procfs::{Current, Meminfo};
use witness_scenario::{Bounds, ChainSection, GroupSection, Scenario, WitnessSizes};

const NODE_COUNT_MIN: usize = 4;
const NODE_COUNT_MAX: usize = 32;
/// A relay with full caches, and its validator's buffers.
const MEMORY_BYTES_PER_NODE: u64 = 640 << 20;

/// Returns ten blocks of 5 to 60 MiB from three producers, with one node for each core.
pub fn build_demo_scenario() -> anyhow::Result<Scenario> {
    let core_count = std::thread::available_parallelism()?.get();
    let fitting_count = (Meminfo::current()?.mem_total / MEMORY_BYTES_PER_NODE) as usize;
    let node_count = core_count.min(fitting_count).clamp(NODE_COUNT_MIN, NODE_COUNT_MAX);
    let sizes_mib = [5, 20, 60, 35, 10, 60, 45, 25, 50, 60];
    Ok(Scenario {
        name: "demo".to_owned(),
        seed: 1,
        chain: ChainSection {
            block_count: sizes_mib.len(),
            rotation_block_count: 4,
            witness_kib: WitnessSizes::Cycled(sizes_mib.map(|size_mib| size_mib * 1024).to_vec()),
            header_delay_ms: Bounds { min: -20, max: 20 },
            ..ChainSection::default()
        },
        groups: vec![GroupSection { region: "local".to_owned(), node_count, ..Default::default() }],
        ..Scenario::default()
    })
}
