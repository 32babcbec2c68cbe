//! The rate controller behind policers and on very fast links, in virtual time.

use crate::check_scenario;

/// The policer needs 1,070 ms for a block. Without a reaction to its loss, each takes about 1,310.
#[test]
fn producer_behind_a_policer_sends_at_its_rate() {
    let report = check_scenario(
        "seed = 1
        chain = { block_count = 3, witness_kib = [61440], producer_indexes = [0] }
        groups = [
            { region = 'eu', node_count = 1, uplink_mbit = 1000, downlink_mbit = 1000 },
            { region = 'us', node_count = 12, uplink_mbit = 1000, downlink_mbit = 1000 },
        ]
        links = [{ between = ['eu', 'us'], rtt_ms = 100 }, { between = ['us', 'us'], rtt_ms = 2 }]
        faults = [{ kind = 'police_uplink', mbit = 500, at_ms = -3000, nodes = { fraction = 1.0, region = 'eu' } }]",
    );
    for block in &report.blocks[1..] {
        assert!((1070.0..1290.0).contains(&block.last_node_ms.unwrap()), "{block:?}");
    }
}
