//! Conditions under which delivery must not stop.

use crate::check_scenario;

#[test]
fn producer_that_withheld_a_witness_supplies_its_next_ones() {
    for base_protocol_fraction in ["0.0", "1.0"] {
        check_scenario(&format!(
            r#"name = "withheld-witness"
            seed = 1
            groups = [{{ region = "eu", node_count = 3 }}]
            topology.kind = "line"
            relay.base_protocol_fraction = {base_protocol_fraction}
            producer_faults = [{{ kind = "withhold_witness", block_index = 0, served_fraction = 0.5 }}]
            chain = {{ block_count = 3, witness_kib = [1024], producer_indexes = [0] }}"#
        ));
    }
}

#[test]
fn roster_of_single_node_regions_starts() {
    for seed in 0..8 {
        check_scenario(&format!(
            r#"name = "single-node-regions"
            seed = {seed}
            groups = [{{ region = "eu", node_count = 1 }}, {{ region = "us", node_count = 1 }}]
            chain = {{ block_count = 2, witness_kib = [64] }}"#
        ));
    }
}

#[test]
fn more_live_blocks_than_transfers_are_on_time() {
    check_scenario(
        r#"name = "short-interval"
        seed = 1
        groups = [{ region = "eu", node_count = 5 }]
        chain = { block_count = 200, block_interval_ms = 20, rotation_block_count = 200, witness_kib = [1] }"#,
    );
}

#[test]
fn paused_peer_does_not_fill_the_transfers_of_a_producer_without_pushes() {
    check_scenario(
        r#"name = "paused-peer"
        seed = 1
        groups = [{ region = "eu", node_count = 6 }]
        topology = { kind = "random", degree = 5 }
        relay.base_protocol_fraction = 1.0
        faults = [{ kind = "pause", at_ms = 0, duration_ms = 4000, nodes.indexes = [1] }]
        chain = { block_count = 300, block_interval_ms = 20, rotation_block_count = 300, witness_kib = [1], producer_indexes = [0] }"#,
    );
}

/// Each block is 20 heights above the latest header, so it is fetched within its signer's share.
#[test]
fn headers_renew_the_share_of_a_signer_that_is_ahead_of_them() {
    check_scenario(
        r#"name = "late-headers"
        seed = 1
        groups = [{ region = "eu", node_count = 2 }, { region = "ap", node_count = 4 }]
        links = [{ between = ["eu", "ap"], rtt_ms = 227 }]
        topology.kind = "line"
        chain = { block_count = 300, block_interval_ms = 50, rotation_block_count = 300, witness_kib = [1], header_delay_ms = { min = 1000, max = 1000 }, producer_indexes = [0] }"#,
    );
}

#[test]
fn network_in_which_half_of_the_nodes_lack_every_extension_is_on_time() {
    for topology in [r#"{ kind = "managed" }"#, r#"{ kind = "random", degree = 4 }"#] {
        check_scenario(&format!(
            r#"name = "missing-extensions"
            seed = 1
            groups = [{{ region = "eu", node_count = 20, uplink_mbit = 1000, downlink_mbit = 1000 }}]
            links = [{{ between = ["eu", "eu"], rtt_ms = 10 }}]
            topology = {topology}
            relay.base_protocol_fraction = 0.5
            chain = {{ block_count = 8, rotation_block_count = 1, witness_kib = [8192] }}"#
        ));
    }
}

/// Keepalive forecasts of all live witnesses together must fit the receiver's control budget.
#[test]
fn many_small_live_witnesses_do_not_exhaust_the_control_budget_of_a_mesh_link() {
    check_scenario(
        r#"name = "small-witnesses"
        seed = 1
        groups = [{ region = "eu", node_count = 2 }, { region = "ap", node_count = 2 }]
        links = [{ between = ["eu", "ap"], rtt_ms = 227 }]
        topology.kind = "line"
        chain = { block_count = 700, block_interval_ms = 20, rotation_block_count = 700, witness_kib = [1], producer_indexes = [0] }"#,
    );
}
