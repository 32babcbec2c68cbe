//! What the read of a range costs the live blocks.

use crate::check_scenario;

#[test]
fn range_fills_the_spare_link_and_delays_no_live_block() {
    let check_syncs = |syncs| {
        check_scenario(&format!(
            "groups = [{{ region = 'eu', node_count = 4, uplink_mbit = 1000, downlink_mbit = 1000 }}]
            relay.memory_cache_mib = 96
            [chain]
            block_count = 20
            block_interval_ms = 500
            finality_lag_block_count = 2
            witness_kib = [20480]
            producer_indexes = [0]
            [history]
            archive_indexes = [1]
            retention_blocks = 1
            syncs = [{syncs}]"
        ))
    };
    // Ten witnesses take 1,780 ms of the link, of which the live blocks leave 64%.
    let sync = "{ node = 3, at_ms = 7300, first_height = 1, last_height = 10, limit_ms = 3450 }";
    let [idle, syncing] = ["", sync].map(check_syncs);
    assert!(syncing.syncs[0].duration_ms.is_some_and(|it| it > 1780.0), "{:?}", syncing.syncs);
    for (idle, syncing) in idle.blocks.iter().zip(&syncing.blocks) {
        let delay_ms = syncing.last_node_ms.unwrap() - idle.last_node_ms.unwrap();
        assert!(delay_ms < 5.0, "block {} is delayed by {delay_ms} ms", idle.index);
    }
}
