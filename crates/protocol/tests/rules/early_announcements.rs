//! P3: an announcement that precedes its header or its schedule is never lost.

use witness_commitment::{Announcement, Signature};

use crate::harness::*;

#[test]
fn late_header_delays_only_its_own_node() {
    for delay_ms in [100, 5000, 600_000] {
        let mut network = Network::start_line(6);
        let block = Block::new(PRODUCER, 1, 2 * MIB);
        network.publish_witness(&block);
        [0, 1, 3, 4, 5].into_iter().for_each(|node| network.submit_header(node, &block));
        network.advance_time(delay_ms.min(DEADLINE_MS));
        if delay_ms > DEADLINE_MS {
            assert!(network.is_held(2, &block) && network.is_delivered(5, &block));
            network.advance_time(delay_ms - DEADLINE_MS);
        }
        assert_eq!(network.get_state(2, &block), WitnessState::AwaitingHeader);
        assert!(!network.is_delivered(2, &block));

        network.submit_header(2, &block);
        network.advance_time(DEADLINE_MS.saturating_sub(delay_ms).max(HEADER_DEADLINE_MS));
        network.assert_delivered(&block);
    }
}

#[test]
fn holds_announcement_while_later_blocks_pass() {
    let mut network = Network::start_line(3);
    let first = Block::new(PRODUCER, 1, 100 * KIB);
    network.publish_witness(&first);
    for height in 2..100 {
        network.assert_on_time(&Block::new(PRODUCER, height, 100 * KIB));
    }
    assert_eq!(network.get_state(2, &first), WitnessState::AwaitingHeader);
    network.broadcast_header(&first);
    network.advance_time(HEADER_DEADLINE_MS);
    network.assert_delivered(&first);
}

#[test]
fn lagging_schedule_blames_no_node_and_delivers_after_the_update() {
    let mut network = Network::start_line(4);
    network.schedule_producer([0, 1, 3], 2, 1..=10, 3);
    let block = Block::new(3, 1, MIB);
    network.publish_block(&block);
    // The lagging node still takes the replaced producer's word, and passes it on.
    let stale = Block::new(PRODUCER, 1, MIB);
    network.inject_message(1, 2, &stale.build_announce());
    network.advance_time(5000);
    assert!(!network.is_delivered(2, &block));

    network.schedule_producer([2], 2, 1..=10, 3);
    network.advance_time(DEADLINE_MS);
    network.assert_delivered(&block);
    network.assert_no_evidence();
}

#[test]
fn schedule_that_lags_across_a_rotation_blames_no_node_and_delivers_after_the_update() {
    let mut network = Network::start_managed(8);
    network.schedule_producer(0..8, 2, 20_000..=20_001, PRODUCER);
    network.schedule_producer(0..7, 3, 20_002..=20_010, 3);
    network.assert_on_time(&Block::new(PRODUCER, 20_001, MIB));
    let blocks = [20_002, 20_003].map(|height| Block::new(3, height, 8 * MIB));
    for block in &blocks {
        network.publish_block(block);
        network.advance_time(DEADLINE_MS);
        assert!((0..7).all(|node| network.is_delivered(node, block)));
        assert_eq!(network.get_state(7, block), WitnessState::AwaitingSchedule);
    }

    network.schedule_producer([7], 3, 20_002..=20_010, 3);
    network.advance_time(DEADLINE_MS);
    blocks.iter().for_each(|block| network.assert_delivered(block));
    network.assert_no_evidence();
}

#[test]
fn height_beyond_the_schedule_is_delivered_after_the_update() {
    let mut network = Network::start_line(3);
    network.schedule_producer([0], 2, 20_000..=20_010, PRODUCER);
    let block = Block::new(PRODUCER, 20_000, MIB);
    network.publish_block(&block);
    network.advance_time(5000);
    assert_eq!(network.get_state(1, &block), WitnessState::AwaitingSchedule);

    // The far node's update comes first, while its only peer still knows nothing.
    network.schedule_producer([2], 2, 20_000..=20_010, PRODUCER);
    network.advance_time(5000);
    network.schedule_producer([1], 2, 20_000..=20_010, PRODUCER);
    network.advance_time(DEADLINE_MS);
    network.assert_delivered(&block);
    network.assert_no_evidence();
}

#[test]
fn real_announcement_survives_ten_thousand_forgeries() {
    let mut network = Network::configure_mesh(4, &[(0, 1), (1, 2), (3, 1)]).start();
    network.hosts[3].is_faulty = true;
    let block = Block::new(PRODUCER, 1, MIB);
    for index in 0..10_000 {
        if index == 5000 {
            network.publish_block(&block);
        }
        let unscheduled = *block.build_sibling(index).sign_edited(3, |_| {}).announcement;
        let forged = Announcement {
            signature: Signature([1; 64]),
            ..*block.build_sibling(index).announcement
        };
        network.inject_message(
            3,
            1,
            &build_announce(if index % 2 == 0 { unscheduled } else { forged }),
        );
    }
    network.advance_time(DEADLINE_MS);
    network.assert_delivered(&block);
    assert_eq!(network.get_node(1).get_status().commitment_count, 1);
    assert!(network.list_offenses(1).len() < 1000);
}

#[test]
fn header_admits_its_announcement_among_ten_thousand_excess_ones() {
    let block = Block::new(PRODUCER, 1, MIB);
    let mut network = Network::configure_line(4);
    network.set_producer_fault(&block, ProducerFault::FloodCommitments { count: 10_000 });
    let mut network = network.start();
    network.publish_witness(&block);
    network.advance_time(1000);
    assert!(
        network.hosts[PRODUCER].fault_handle.list_flood_counts()[&get_identity(1)].byte_count > 0
    );
    // Each node asks before its only source has the commitment.
    for node in (0..4).rev() {
        network.submit_header(node, &block);
        network.advance_time(100);
    }
    network.advance_time(5000);
    network.assert_delivered(&block);
    for node in 1..4 {
        assert!(network.get_node(node).get_status().commitment_count <= 16);
        assert!(network.hosts[node].stored.store.commitments.len() <= 16);
    }
    network.assert_on_time(&Block::new(PRODUCER, 2, MIB));
}

#[test]
fn delivers_headers_that_are_batched_reordered_or_repeated() {
    let mut network = Network::start_line(3);
    let blocks: Vec<Block> = (1..=5).map(|height| Block::new(PRODUCER, height, MIB)).collect();
    for block in &blocks {
        network.publish_witness(block);
        network.advance_time(2000);
    }
    [4, 0, 2, 2, 1, 4, 3, 0].into_iter().for_each(|index| network.broadcast_header(&blocks[index]));
    network.advance_time(HEADER_DEADLINE_MS);
    blocks.iter().for_each(|block| network.assert_delivered(block));
}

#[test]
fn relays_without_a_validator() {
    let mut network = Network::configure_line(4);
    network.hosts.iter_mut().for_each(|host| host.config.memory_cache_bytes = 16 * MIB as u64);
    let mut network = network.start();
    for height in 1..=40 {
        let block = Block::new(PRODUCER, height, 2 * MIB);
        network.publish_witness(&block);
        network.submit_header(PRODUCER, &block);
        network.submit_header(3, &block);
        network.advance_time(DEADLINE_MS);
        assert!(network.is_delivered(3, &block), "height {height}");
        assert!(network.get_node(1).get_status().memory_cache_bytes <= 16 * MIB as u64);
    }
}

#[test]
fn header_recovers_a_lost_announcement() {
    let mut network = Network::start_line(2);
    let block = Block::new(PRODUCER, 1, MIB);
    network.set_filter(PRODUCER, |_, message| {
        !matches!(message, Message::Announce { .. } | Message::Chunk { .. })
    });
    network.publish_witness(&block);
    network.advance_time(1);
    network.set_filter(PRODUCER, |_, _| true);
    network.advance_time(1000);
    network.broadcast_header(&block);
    network.advance_time(DEADLINE_MS);
    network.assert_delivered(&block);
}

#[test]
fn header_may_precede_the_publication() {
    let mut network = Network::start_line(4);
    let block = Block::new(PRODUCER, 1, MIB);
    network.broadcast_header(&block);
    network.advance_time(30_000);
    assert_eq!(network.get_state(3, &block), WitnessState::AwaitingCommitment);
    network.publish_witness(&block);
    network.advance_time(DEADLINE_MS);
    network.assert_delivered(&block);
}

#[test]
fn finality_does_not_evict_a_body_that_a_slower_validator_needs() {
    let mut network = Network::start_line(3);
    network.crash_node(2);
    let block = Block::new(PRODUCER, 1, MIB);
    network.assert_on_time(&block);
    for node in 0..2 {
        network.call_node(node, |node, now| node.set_finalized_height(now, 10));
    }
    network.restart_node(2);
    network.submit_header(2, &block);
    network.demand_witness(2, &block);
    network.advance_time(DEADLINE_MS);
    assert!(network.is_delivered(2, &block));
}

/// Publishes five blocks for one height, 2 s apart and without headers. Returns the last.
fn publish_five_siblings() -> (Network, Block) {
    let mut network = Network::start_line(3);
    let block = Block::new(PRODUCER, 1, MIB);
    for index in 1..=5 {
        network.advance_time(2000 - DEADLINE_MS);
        network.publish_witness(&block.build_sibling(index));
        network.advance_time(DEADLINE_MS);
        assert!(index == 5 || network.is_held(2, &block.build_sibling(index)), "sibling {index}");
    }
    (network, block.build_sibling(5))
}

#[test]
fn fifth_sibling_is_delivered_after_its_header() {
    let (mut network, block) = publish_five_siblings();
    network.broadcast_header(&block);
    network.advance_time(DEADLINE_MS);
    network.assert_delivered(&block);
}

#[test]
fn fifth_sibling_is_fetched_before_its_header() {
    let (network, block) = publish_five_siblings();
    assert!(network.is_held(2, &block), "the fifth sibling is not held");
}

#[test]
fn siblings_at_the_rate_of_the_chain_are_fetched_only_near_the_latest_header() {
    for (height, expected_count) in [(2, 12), (100, limits::BLOCKS_PER_HEIGHT_MAX)] {
        let mut network = Network::start_line(3);
        network.assert_on_time(&Block::new(PRODUCER, 1, KIB));
        let block = Block::new(PRODUCER, height, KIB);
        let held_count = (1..=12).filter(|index| {
            network.advance_time(2000 - DEADLINE_MS);
            network.publish_witness(&block.build_sibling(*index));
            network.advance_time(DEADLINE_MS);
            network.is_held(2, &block.build_sibling(*index))
        });
        assert_eq!(held_count.count(), expected_count, "height is {height}");
    }
}

#[test]
fn read_that_precedes_the_announcement_sends_no_lookup_after_it() {
    let mut network = Network::configure_line(3).start();
    let request_count = std::rc::Rc::new(std::cell::Cell::new(0));
    let counter = request_count.clone();
    network.set_filter(2, move |_, message| {
        counter.set(counter.get() + u32::from(matches!(message, Message::LookupRequest(_))));
        true
    });
    for (height, delay_ms, expected_count) in [(1, 50, 0), (2, 400, 1)] {
        let block = Block::new(PRODUCER, height, MIB);
        network.broadcast_header(&block);
        network.demand_witness(2, &block);
        network.advance_time(delay_ms);
        network.publish_witness(&block);
        network.advance_time(4000);
        assert!(network.is_delivered(2, &block));
        assert_eq!(request_count.take(), expected_count, "delay_ms is {delay_ms}");
    }
}
