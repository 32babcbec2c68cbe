//! What the rosters mean to a node behind sentries.

use std::sync::Arc;

use crate::harness::*;

const PRIVATE: usize = 4;
const SENTRIES: [usize; 2] = [1, 2];

/// Configures node `PRIVATE` for its next start, without a roster file.
fn move_behind_sentries(network: &mut Network) {
    let config = &mut network.hosts[PRIVATE].config;
    (config.roster, config.roster_exchange.is_private) = (None, true);
    for sentry in SENTRIES {
        network.hosts[PRIVATE].add_peer(sentry);
        network.hosts[sentry].config.private_peers.push(get_identity(PRIVATE));
    }
}

/// Starts a network whose limit is 2 MiB, and `limit_mib` from height 3.
fn start_with_limit(limit_mib: u64, configure: impl FnOnce(&mut Network)) -> Network {
    let mut network = Network::configure_mesh(5, &[]);
    for host in &mut network.hosts {
        host.config.roster = Some(Network::build_roster(1, 0..PRIVATE));
        host.config.max_witness_bytes = 2 * MIB as u64;
    }
    move_behind_sentries(&mut network);
    configure(&mut network);
    let mut network = network.start();
    let mut roster = Roster::clone(&Network::build_roster(2, 0..PRIVATE));
    (roster.effective_height, roster.max_witness_mib) = (3, Some(limit_mib));
    for node in 0..PRIVATE {
        network
            .call_node(node, |core, now| core.update_roster(now, Arc::new(roster.clone())))
            .unwrap();
    }
    network.advance_time(200);
    network
}

#[test]
fn node_that_moved_behind_sentries_dials_no_node_of_its_stored_roster() {
    let mut network = Network::start_managed(5);
    network.crash_node(PRIVATE);
    move_behind_sentries(&mut network);
    let roster = Network::build_roster(2, 0..PRIVATE);
    for node in 0..PRIVATE {
        network.hosts[node].config.roster = Some(roster.clone());
        network.restart_node(node);
    }
    network.hosts[PRIVATE].read_byte_counts.clear();
    network.restart_node(PRIVATE);
    network.assert_on_time(&Block::new(PRODUCER, 1, MIB));
    assert_eq!(Vec::from_iter(network.hosts[PRIVATE].read_byte_counts.keys().copied()), SENTRIES);
}

#[test]
fn private_node_takes_a_lower_limit_from_its_sentries() {
    let mut network = start_with_limit(1, |_| {});
    for _ in 0..2 {
        let limits = [2, 3].map(|height| network.get_node(PRIVATE).get_max_witness_len(height));
        assert_eq!(limits, [2 * MIB as u64, MIB as u64]);
        network.crash_node(SENTRIES[0]);
        network.restart_node(PRIVATE);
    }
}

#[test]
fn private_node_takes_a_higher_limit_although_one_sentry_reports_a_lower_one() {
    let mut network = start_with_limit(4, |network| {
        network.set_filter(SENTRIES[0], |_, message| {
            if let Message::Roster(message) = message
                && let wire::RosterMessage::Limits(limits) = &mut **message
            {
                limits.iter_mut().for_each(|limit| limit.witness_len_max = MIB as u64);
            }
            true
        });
    });
    network.assert_on_time(&Block::new(PRODUCER, 3, 3 * MIB));
}

/// The memory cache of `PRIVATE` holds 4 MiB. `SENTRIES[0]` reports `reported_mib` at all heights.
fn start_with_false_limit(limit_mib: u64, reported_mib: u64) -> Network {
    start_with_limit(limit_mib, |network| {
        network.hosts[PRIVATE].config.memory_cache_bytes = 4 * MIB as u64;
        network.set_filter(SENTRIES[0], move |_, message| {
            if let Message::Roster(message) = message
                && let wire::RosterMessage::Limits(limits) = &mut **message
            {
                limits.iter_mut().for_each(|it| it.witness_len_max = reported_mib * MIB as u64);
            }
            true
        });
    })
}

#[test]
fn one_sentry_of_two_raises_no_limit_above_the_memory_cache() {
    let mut network = start_with_false_limit(2, 4096);
    for height in [3, 4] {
        let block = Block::new(PRODUCER, height, 5 * MIB);
        network.submit_header(PRIVATE, &block);
        network.inject_message(SENTRIES[0], PRIVATE, &block.build_announce());
        network.advance_time(1000);
        assert_eq!(network.get_accepted(PRIVATE, &block), None, "height is {height}");
        assert_eq!(network.get_node(PRIVATE).get_max_witness_len(height), 4 * MIB as u64);
        // The faulty sentry is now the only one that has reported.
        network.crash_node(SENTRIES[1]);
        network.restart_node(PRIVATE);
        network.advance_time(5000);
    }
}

#[test]
fn limit_above_the_memory_cache_outlasts_one_of_the_sentries_that_reported_it() {
    let mut network = start_with_false_limit(6, 4096);
    network.crash_node(SENTRIES[1]);
    network.advance_time(5000);
    let limits = [2, 3].map(|height| network.get_node(PRIVATE).get_max_witness_len(height));
    assert_eq!(limits, [4 * MIB as u64, 6 * MIB as u64]);
    network.assert_on_time(&Block::new(PRODUCER, 3, 5 * MIB));
}

#[test]
fn only_configured_sentry_raises_the_limit_above_the_memory_cache() {
    let mut network = start_with_limit(6, |network| {
        let config = &mut network.hosts[PRIVATE].config;
        config.memory_cache_bytes = 4 * MIB as u64;
        config.peers.truncate(1);
        network.hosts[SENTRIES[1]].config.private_peers.clear();
    });
    network.assert_on_time(&Block::new(PRODUCER, 3, 5 * MIB));
}

#[test]
fn own_limit_above_the_memory_cache_needs_no_second_sentry() {
    let mut network = start_with_false_limit(6, 1);
    network.hosts[PRIVATE].config.max_witness_bytes = 6 * MIB as u64;
    network.restart_node(PRIVATE);
    network.advance_time(5000);
    network.assert_on_time(&Block::new(PRODUCER, 3, 5 * MIB));
}

#[test]
#[should_panic(expected = "the limit of the roster does not apply")]
fn private_node_takes_a_limit_above_its_memory_cache_from_its_only_honest_sentry() {
    let network = start_with_false_limit(6, 1);
    let limit = network.get_node(PRIVATE).get_max_witness_len(3);
    assert_eq!(limit, 6 * MIB as u64, "the limit of the roster does not apply");
}

/// While `node` is down, a block of 2 MiB is followed by a roster that has a limit of 1 MiB and no
/// `effective_height`.
fn read_block_from_before_an_immediate_roster(node: usize, is_wiped: bool) -> Network {
    let mut network = start_with_limit(2, |_| {});
    network.crash_node(node);
    let block = Block::new(PRODUCER, 1, 2 * MIB);
    network.assert_on_time(&block);
    let roster = Roster::clone(&Network::build_roster(3, 0..PRIVATE));
    let roster = Arc::new(Roster { max_witness_mib: Some(1), ..roster });
    for member in 0..PRIVATE {
        network.hosts[member].config.roster = Some(roster.clone());
        if member != node {
            network.call_node(member, |core, now| core.update_roster(now, roster.clone())).unwrap();
        }
    }
    if is_wiped {
        network.hosts[node].wipe_disk();
    }
    network.restart_node(node);
    network.submit_header(node, &block);
    network.demand_witness(node, &block);
    network.advance_time(5000);
    assert_eq!(network.get_node(node).get_max_witness_len(2), MIB as u64);
    assert!(network.is_delivered(node, &block), "the older block is not delivered");
    network
}

#[test]
fn roster_without_an_effective_height_hides_no_older_block_from_a_private_node() {
    read_block_from_before_an_immediate_roster(PRIVATE, false);
}

#[test]
fn roster_without_an_effective_height_hides_no_older_block_from_a_returning_member() {
    for is_wiped in [false, true] {
        read_block_from_before_an_immediate_roster(3, is_wiped);
    }
}

#[test]
fn roster_without_an_effective_height_limits_the_blocks_after_the_next_live_one() {
    let mut network = read_block_from_before_an_immediate_roster(3, false);
    network.assert_on_time(&Block::new(PRODUCER, 2, MIB));
    let oversize = Block::new(PRODUCER, 3, 2 * MIB);
    for _ in 0..2 {
        network.inject_message(PRODUCER, 3, &oversize.build_announce());
        network.advance_time(100);
        assert_eq!(network.get_accepted(3, &oversize), None);
        network.restart_node(3);
    }
}

/// While `absent_node` is down, a block of 4 MiB is followed by a roster that lowers the limit to
/// 2 MiB at every height. That is also the limit of each configuration.
fn lower_limit_after_large_block(absent_node: usize) -> (Network, Block) {
    let mut network = start_with_limit(4, |_| {});
    network.crash_node(absent_node);
    let block = Block::new(PRODUCER, 3, 4 * MIB);
    network.assert_on_time(&block);
    let roster = Roster::clone(&Network::build_roster(3, 0..PRIVATE));
    let roster = Arc::new(Roster { max_witness_mib: Some(2), ..roster });
    for member in 0..PRIVATE {
        network.hosts[member].config.roster = Some(roster.clone());
        if member != absent_node {
            network.call_node(member, |core, now| core.update_roster(now, roster.clone())).unwrap();
        }
    }
    (network, block)
}

#[track_caller]
fn assert_delivered_after_wipe(network: &mut Network, node: usize, block: &Block) {
    network.crash_node(node);
    network.hosts[node].wipe_disk();
    network.restart_node(node);
    network.submit_header(node, block);
    network.demand_witness(node, block);
    network.advance_time(5000);
    assert!(network.is_delivered(node, block), "node {node} lacks the older block");
    assert_eq!(network.get_node(node).get_max_witness_len(9), 2 * MIB as u64);
}

#[test]
fn node_that_never_had_a_replaced_limit_takes_it_from_its_peers_for_older_blocks() {
    for (node, has_later_block) in [(3, false), (3, true), (PRIVATE, false), (PRIVATE, true)] {
        let (mut network, block) = lower_limit_after_large_block(node);
        if has_later_block {
            network.assert_on_time(&Block::new(PRODUCER, 4, MIB));
        }
        assert_delivered_after_wipe(&mut network, node, &block);
        network.assert_on_time(&Block::new(PRODUCER, 5, MIB));
        let oversize = Block::new(PRODUCER, 6, 4 * MIB);
        network.inject_message(SENTRIES[0], node, &oversize.build_announce());
        network.advance_time(100);
        assert_eq!(network.get_accepted(node, &oversize), None);
    }
}

#[test]
fn replaced_limit_survives_the_replacement_of_every_disk() {
    let (mut network, block) = lower_limit_after_large_block(PRIVATE);
    network.assert_on_time(&Block::new(PRODUCER, 4, MIB));
    (0..=PRIVATE).for_each(|node| assert_delivered_after_wipe(&mut network, node, &block));
}

#[test]
fn one_peer_cannot_raise_the_replaced_limit_of_a_member_or_beyond_a_private_nodes_memory() {
    let mut network = start_with_limit(2, |it| {
        it.hosts[PRIVATE].config.memory_cache_bytes = 3 * MIB as u64;
    });
    let limit = wire::ReplacedLimit { last_height: 100, witness_len_max: 1 << 30 };
    let message = wire::Message::Roster(Box::new(wire::RosterMessage::ReplacedLimit(limit)));
    let oversize = Block::new(PRODUCER, 3, 4 * MIB);
    for node in [3, PRIVATE] {
        network.inject_message(SENTRIES[0], node, &message);
        network.advance_time(2000);
        network.inject_message(SENTRIES[0], node, &oversize.build_announce());
        network.advance_time(100);
        assert_eq!(network.get_accepted(node, &oversize), None);
    }
}

/// The private producer publishes 12 MiB every 2 s at 200 Mbit/s, and is cut off for the first 9 s.
/// Returns the ms from its return until every public node has each of those five witnesses.
fn measure_backlog_delays_ms(memory_cache_mib: u64, has_sentry_readers: bool) -> [u64; 5] {
    let mut network = Network::configure_mesh(5, &[]);
    let mut roster = Roster::clone(&Network::build_roster(1, 0..PRIVATE));
    roster.nodes.iter_mut().for_each(|node| node.uplink_mbit = 200);
    roster.nodes[SENTRIES[0]].producers.push(get_producer_key(PRIVATE).get_public_key());
    for host in &mut network.hosts {
        host.config.roster = Some(Arc::new(roster.clone()));
        host.config.memory_cache_bytes = memory_cache_mib << 20;
        host.config.uplink_mbit = Some(200);
    }
    move_behind_sentries(&mut network);
    let mut network = network.start();
    network.schedule_producer(0..=PRIVATE, 2, 1..=100, PRIVATE);
    let first_block = Block::new(PRIVATE, 1, 12 * MIB);
    network.assert_on_time(&first_block);
    let (mut blocks, mut delays_ms) = (Vec::new(), [None; 5]);
    for time_ms in (0..30_000).step_by(200) {
        network.hosts[PRIVATE].is_cut_off = time_ms < 9000;
        if time_ms % 2000 == 0 {
            let block = first_block.sign_edited(PRIVATE, |it| it.height = time_ms / 2000 + 2);
            network.publish_block(&block);
            blocks.push(block);
        }
        for (block, delay_ms) in blocks.iter().zip(&mut delays_ms) {
            let readers = Vec::from_iter((0..PRIVATE).filter(|it| !network.is_held(*it, block)));
            for node in readers.iter().filter(|it| has_sentry_readers || !SENTRIES.contains(it)) {
                network.demand_witness(*node, block);
            }
            if readers.is_empty() {
                delay_ms.get_or_insert(time_ms - 9000);
            }
        }
        if delays_ms.iter().all(Option::is_some) {
            break;
        }
        network.advance_time(200);
    }
    delays_ms.map(|delay_ms| delay_ms.expect("a witness is missing 21 s after the return"))
}

/// One copy of the backlog and of two new witnesses takes 3.7 s.
#[test]
fn backlog_of_a_private_producer_drains_at_the_rate_of_its_uplink() {
    let delays_ms = measure_backlog_delays_ms(256, true);
    assert!(delays_ms.iter().all(|it| *it <= 5000), "the backlog takes over 5 s: {delays_ms:?}");
}

/// A live witness evicts the oldest download. The fifth witness is still live at the return.
#[test]
fn oldest_witness_of_a_backlog_keeps_its_priority_in_a_small_memory_cache() {
    let delays_ms = measure_backlog_delays_ms(24, true);
    let is_oldest_last = delays_ms[1..].iter().all(|it| *it < delays_ms[0]);
    assert!(!is_oldest_last, "the oldest witness arrives last: {delays_ms:?}");
    assert!(delays_ms[..4].is_sorted(), "the backlog arrives out of order: {delays_ms:?}");
}

#[test]
fn oldest_witness_of_a_backlog_passes_sentries_without_readers_first() {
    let delays_ms = measure_backlog_delays_ms(24, false);
    let is_oldest_first = delays_ms[1..4].iter().all(|it| *it >= delays_ms[0]);
    assert!(is_oldest_first, "the oldest witness is not the first: {delays_ms:?}");
}

#[test]
fn private_node_reports_the_roster_version_that_all_of_its_sentries_have() {
    let mut network = start_with_limit(2, |_| {});
    let get_version = |it: &Network| it.get_node(PRIVATE).find_reported_roster_version();
    assert_eq!(get_version(&network), Some(2));
    let roster = Network::build_roster(9, 0..PRIVATE);
    network.call_node(SENTRIES[0], |core, now| core.update_roster(now, roster)).unwrap();
    network.advance_time(2000);
    assert_eq!(get_version(&network), Some(2));
    network.crash_node(SENTRIES[1]);
    network.advance_time(100);
    assert_eq!(get_version(&network), None);
}

#[test]
fn restored_private_node_does_not_end_the_wait_of_its_restored_sentry_for_a_view() {
    let mut network = start_with_limit(2, |network| {
        network.hosts[SENTRIES[0]].config.trusted_peers.push(get_identity(PRIVATE));
    });
    let updates = std::mem::take(&mut network.schedule_updates);
    for node in [SENTRIES[0], PRIVATE] {
        network.crash_node(node);
        network.hosts[node].stored.store.has_lost_data = true;
    }
    [SENTRIES[0], PRIVATE].into_iter().for_each(|node| network.start_node(node));
    let get_waiting_for = |it: &Network| it.get_node(SENTRIES[0]).get_status().waiting_for;
    network.advance_time(5000);
    assert_eq!(get_waiting_for(&network), Some(WaitingFor::Roster));
    network.call_node(PRIVATE, |core, now| core.update_schedule(now, &updates[0])).unwrap();
    network.advance_time(2000);
    assert_eq!(get_waiting_for(&network), None);
}

#[test]
fn header_of_a_trusted_peer_that_lags_behind_a_failover_replaces_none_at_its_sentry() {
    let mut network = start_with_limit(2, |network| {
        network.hosts[SENTRIES[0]].config.trusted_peers.push(get_identity(PRIVATE));
    });
    let replaced = Block::new(PRODUCER, 1, KIB);
    let block = replaced.sign_edited(3, |it| it.producer = get_producer_key(3).get_public_key());
    network.schedule_producer([SENTRIES[0]], 2, 1..=100, 3);
    network.submit_header(SENTRIES[0], &block);
    network.submit_header(PRIVATE, &replaced);
    network.advance_time(500);
    assert_eq!(network.get_state(SENTRIES[0], &block), WitnessState::AwaitingCommitment);
}
