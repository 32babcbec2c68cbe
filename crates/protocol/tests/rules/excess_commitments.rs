//! A scheduled producer that signs far more commitments than it has blocks.

use witness_commitment::{Announcement, Hash};

use crate::harness::*;

const SIGNER: usize = 3;

/// Returns an announcement of `signer` for each of `heights`, each with another block hash.
fn sign_announcements(signer: usize, heights: impl Iterator<Item = u64>) -> Vec<Announcement> {
    let block = Block::new(signer, 1, KIB);
    let sign = |(height, index): (u64, u64)| {
        let edited = block.sign_edited(signer, |commitment| {
            commitment.height = height;
            commitment.block_hash =
                Hash([[0xff; 8], index.to_be_bytes(), [0; 8], [0; 8]].concat().try_into().unwrap());
        });
        *edited.announcement
    };
    heights.zip(0..).map(sign).collect()
}

/// Returns a network at height 1 in which `SIGNER` is faulty and has the heights from 100 on.
fn start_with_later_signer() -> Network {
    let mut network = Network::start_managed(6);
    network.schedule_producer(0..6, 2, 100..=30_000, SIGNER);
    network.assert_on_time(&Block::new(PRODUCER, 1, MIB));
    network.hosts[SIGNER].is_faulty = true;
    network
}

#[track_caller]
fn assert_useless_bytes_within(network: &Network, byte_count_max: usize) {
    for node in network.list_honest_nodes() {
        for peer in network.list_honest_nodes().into_iter().filter(|peer| *peer != node) {
            let byte_count = network.get_peer(node, peer).useless_bytes_received;
            assert!(
                byte_count <= byte_count_max as u64,
                "{byte_count} bytes from {peer} to {node}"
            );
        }
    }
}

#[test]
fn commitments_for_future_heights_exhaust_no_budget_between_honest_nodes() {
    let mut network = start_with_later_signer();
    for announcement in sign_announcements(SIGNER, 100..20_000) {
        network.inject_message(SIGNER, 1, &build_announce(announcement));
    }
    network.advance_time(100);
    network.assert_on_time(&Block::new(PRODUCER, 2, 16 * MIB));
    assert_useless_bytes_within(&network, 0);
}

#[test]
fn signer_that_keeps_to_its_rate_does_not_fill_the_store() {
    let mut network = start_with_later_signer();
    let announcements = sign_announcements(SIGNER, 100..3700);
    for (height, batch) in (2..).zip(announcements.chunks(40)) {
        batch.iter().for_each(|item| network.inject_message(SIGNER, 1, &build_announce(*item)));
        network.assert_on_time(&Block::new(PRODUCER, height, KIB));
        network.advance_time(5000 - DEADLINE_MS);
    }
    let commitment_count = network.get_node(2).get_status().commitment_count;
    assert!((2048..2200).contains(&commitment_count), "commitment_count is {commitment_count}");
}

/// A node that catches up admits every commitment, but must not pass the flood on.
#[test]
fn future_commitments_that_one_node_holds_do_not_spread_by_reconciliation() {
    let mut network = start_with_later_signer();
    network.crash_node(1);
    for announcement in sign_announcements(SIGNER, 100..5000) {
        network.hosts[1].stored.apply_record(Record::Store(StoreRecord::Commitment(announcement)));
    }
    network.restart_node(1);
    network.advance_time(5000);
    assert_useless_bytes_within(&network, 0);

    // Node 2 catches up from node 1 alone.
    for peer in [0, 3, 4, 5] {
        network.set_filter(peer, |_, message| !matches!(message, Message::SyncReply(_)));
    }
    network.restart_node(2);
    network.advance_time(5000);
    assert_eq!(network.get_node(2).get_status().commitment_count, 4901);
    // Its peers may refuse the one burst that it forwards.
    assert_useless_bytes_within(&network, 128 * KIB);
}

/// Pages go from the highest height down, so the block in question comes after 1.3 s.
#[test]
fn empty_reply_does_not_end_catch_up_while_an_honest_one_makes_progress() {
    let mut network = Network::start_line(3);
    let block = Block::new(PRODUCER, 1, KIB);
    network.assert_on_time(&block);
    network.advance_time(5000);
    (0..2).for_each(|node| network.crash_node(node));
    for announcement in sign_announcements(PRODUCER, 100..6000) {
        network.hosts[0].stored.apply_record(Record::Store(StoreRecord::Commitment(announcement)));
    }
    network.hosts[1].wipe_disk();
    network.hosts[2].is_faulty = true;
    network.set_filter(2, |_, message| {
        if let Message::SyncReply(reply) = message {
            **reply = build_empty_reply();
        }
        true
    });
    (0..2).for_each(|node| network.start_node(node));
    while network.get_node(1).get_status().waiting_for.is_some() {
        network.advance_time(1);
    }
    let (connection, message) =
        (network.list_connections(1, 2)[0], block.build_conflict().build_announce());
    network
        .call_node(1, |node, now| node.handle_event(now, Event::Message { connection, message }));
    network.advance_time(3000);
    assert_eq!(network.get_accepted(1, &block), Some(block.get_commitment()));
}

#[test]
fn header_recovers_a_commitment_that_the_rate_limit_refused() {
    let mut network = Network::start_line(3);
    network.assert_on_time(&Block::new(PRODUCER, 1, KIB));
    let blocks: Vec<_> = (100..188 + limits::SIGNER_BURST_COMMITMENTS)
        .map(|height| Block::new(PRODUCER, height, KIB))
        .collect();
    blocks.iter().for_each(|block| network.publish_witness(block));
    network.advance_time(1000);
    let last = blocks.last().unwrap();
    assert_eq!(network.get_accepted(2, last), None);

    network.broadcast_header(last);
    network.advance_time(DEADLINE_MS);
    network.assert_delivered(last);
}

/// Sends `count` excess commitments for height 1 from the producer to each of its peers.
fn start_after_excess(count: usize) -> Network {
    let mut network = Network::start_managed(6);
    network.assert_on_time(&Block::new(PRODUCER, 1, MIB));
    network.hosts[PRODUCER].is_faulty = true;
    // Beyond the cap for one height no signature is verified, so the same few will do.
    let excess = sign_announcements(PRODUCER, [1; 8].into_iter());
    let messages = excess[..3].iter().chain(excess[3..].iter().cycle()).take(count);
    for message in messages.copied().map(build_announce) {
        (1..6).for_each(|peer| network.inject_message(PRODUCER, peer, &message));
    }
    network.advance_time(1000);
    network
}

#[test]
fn producer_still_pushes_after_excess_commitments_within_its_budget() {
    let mut network = start_after_excess(28_000);
    let block = Block::new(PRODUCER, 2, 8 * MIB);
    network.publish_block(&block);
    // An origin without subscribers waits 400 ms before it serves requests.
    network.advance_time(300);
    network.assert_delivered(&block);
}

#[test]
fn next_block_is_on_time_after_excess_commitments_beyond_the_budget() {
    let mut network = start_after_excess(60_000);
    network.advance_time(1000);
    assert!(network.hosts[1].read_byte_counts[&PRODUCER] < 8 * MIB as u64);
    network.assert_on_time(&Block::new(PRODUCER, 2, 8 * MIB));
    network.assert_no_evidence();
}

#[test]
fn commitments_for_future_heights_displace_no_timeline_near_the_tip() {
    let mut network = start_with_later_signer();
    for announcement in sign_announcements(SIGNER, 100..700) {
        network.inject_message(SIGNER, 1, &build_announce(announcement));
    }
    (2..=4).for_each(|height| network.assert_on_time(&Block::new(PRODUCER, height, KIB)));
    for height in 1..=4 {
        assert_eq!(network.get_node(1).list_timelines(height).len(), 1, "height is {height}");
    }
}

#[test]
fn page_of_a_sync_reply_visits_few_descheduled_commitments() {
    let mut network = Network::start_line(2);
    let last_height = limits::SYNC_PAGE_STEPS_MAX as u64 + 100;
    network.crash_node(1);
    for announcement in sign_announcements(PRODUCER, 1..last_height) {
        network.hosts[1].stored.apply_record(Record::Store(StoreRecord::Commitment(announcement)));
    }
    network.restart_node(1);
    network.schedule_producer(0..2, 2, 1..=last_height, 1);
    network.advance_time(1000);
    network.record_messages(1);
    network.inject_message(0, 1, &build_sync_request(0, last_height));
    network.advance_time(15);
    let is_paged =
        |sent: &RawMessage| matches!(sent, Message::SyncReply(it) if it.next_block.is_some());
    assert_eq!(network.hosts[1].count_sent(is_paged), 1);
}

#[test]
fn excess_bodies_are_not_fetched_again_once_a_header_names_another_block() {
    let mut network = Network::configure_line(3);
    network.hosts[1].config.memory_cache_bytes = 8 * MIB as u64;
    let mut network = network.start();
    let block = Block::new(PRODUCER, 1, 4 * MIB);
    network.assert_on_time(&block);
    (0..3).for_each(|index| {
        network.inject_message(0, 1, &block.build_sibling(index).build_announce())
    });
    network.advance_time(10_000);
    let evicted_count = network.get_node(1).get_counters().bodies_evicted;
    network.advance_time(60_000);
    assert_eq!(network.get_node(1).get_counters().bodies_evicted, evicted_count);
}

#[test]
fn commitments_of_many_future_signers_exhaust_no_budget_between_honest_nodes() {
    let mut network = start_with_later_signer();
    for signer in 10..60 {
        let heights = 100 * signer as u64..=100 * signer as u64 + 89;
        network.schedule_producer(0..6, 3, heights.clone(), signer);
        for announcement in sign_announcements(signer, heights.flat_map(|height| [height; 4])) {
            let announce = wire::Announce { announcement, sent_at_us: 0, age_us: u32::MAX };
            network.inject_message(SIGNER, 1, &Message::Announce(Box::new(announce)));
        }
    }
    network.advance_time(1000);
    assert_useless_bytes_within(&network, 0);
    network.assert_on_time(&Block::new(PRODUCER, 2, 16 * MIB));
}

#[test]
fn live_witnesses_of_many_future_signers_exhaust_no_budget_between_honest_nodes() {
    let mut network = start_with_later_signer();
    let mut lists = Vec::new();
    for signer in 10..170 {
        let heights = 100 * signer as u64..=100 * signer as u64 + 89;
        network.schedule_producer(0..6, 3, heights.clone(), signer);
        lists.push(sign_announcements(signer, heights));
    }
    for index in 0..90 {
        for announcement in lists.iter().map(|list| list[index]) {
            let sent_at_us = network.call_node(SIGNER, |_, now| now as u32);
            let announce = wire::Announce { announcement, sent_at_us, age_us: 0 };
            network.inject_message(SIGNER, index % 3, &Message::Announce(Box::new(announce)));
        }
        network.advance_time(400);
    }
    assert_useless_bytes_within(&network, 0);
    network.assert_on_time(&Block::new(PRODUCER, 2, 16 * MIB));
}

/// Every block is 20 heights above the latest header, and five times the shared rate arrive.
#[test]
fn blocks_of_a_fast_chain_with_lagging_headers_stay_live() {
    let mut network = Network::start_line(3);
    network.schedule_producer(0..3, 2, 1..=200, PRODUCER);
    let blocks: Vec<_> = (1..=200).map(|height| Block::new(PRODUCER, height, KIB)).collect();
    for (index, block) in blocks.iter().enumerate() {
        network.publish_witness(block);
        network.advance_time(50);
        assert!(network.is_held(2, block), "node 2 lacks height {}", index + 1);
        if let Some(header_index) = index.checked_sub(20) {
            network.broadcast_header(&blocks[header_index]);
        }
    }
}

/// Makes `SIGNER` announce `announcement` to `target` as just published.
fn announce_as_live(network: &mut Network, target: usize, announcement: Announcement) {
    let announce = wire::Announce { announcement, sent_at_us: 0, age_us: 0 };
    network.inject_message(SIGNER, target, &Message::Announce(Box::new(announce)));
}

#[test]
fn live_witnesses_of_many_signers_exhaust_no_budget_between_nodes_without_headers() {
    let mut network = Network::start_managed(6);
    network.hosts[SIGNER].is_faulty = true;
    let mut lists = Vec::new();
    for signer in 10..40 {
        let heights = 1000 * signer as u64..=1000 * signer as u64 + 359;
        network.schedule_producer(0..6, 3, heights.clone(), signer);
        lists.push(sign_announcements(signer, heights));
    }
    for index in 0..360 {
        lists.iter().for_each(|list| announce_as_live(&mut network, index % 3, list[index]));
        network.advance_time(33);
    }
    assert_useless_bytes_within(&network, 0);
    for height in 1..=3 {
        let block = Block::new(PRODUCER, height, 4 * MIB);
        network.publish_witness(&block);
        network.advance_time(DEADLINE_MS);
        assert!(network.list_honest_nodes().iter().all(|node| network.is_held(*node, &block)));
    }
}

#[test]
fn blocks_of_a_fast_chain_stay_live_at_nodes_without_headers() {
    let mut network = Network::start_line(3);
    for height in 1..=300 {
        let block = Block::new(PRODUCER, height, KIB);
        network.publish_witness(&block);
        network.advance_time(50);
        assert!(network.is_held(2, &block), "node 2 lacks height {height}");
    }
}

/// Node 2 parks a request for each withheld witness at its only sentry, node 1.
#[test]
fn withheld_single_chunk_witnesses_do_not_make_a_sentry_overdue() {
    let mut network = Network::configure_mesh(4, &[]);
    let mut roster = Roster::clone(&Network::build_roster(1, [PRODUCER, 1, SIGNER].into_iter()));
    roster.nodes[1].private_peer_count = 1;
    for node in [PRODUCER, 1, SIGNER] {
        network.hosts[node].config.roster = Some(std::sync::Arc::new(roster.clone()));
    }
    network.hosts[2].add_peer(1);
    network.hosts[1].config.private_peers.push(get_identity(2));
    let mut network = network.start();
    network.schedule_producer(0..4, 2, 5..=94, SIGNER);
    network.assert_on_time(&Block::new(PRODUCER, 1, MIB));
    network.hosts[SIGNER].is_faulty = true;
    let batches = [Vec::from_iter((0..52).map(|index| 5 + index % 13)), Vec::from_iter(30..60)];
    for (heights, duration_ms) in batches.into_iter().zip([1800, 700]) {
        for announcement in sign_announcements(SIGNER, heights.into_iter()) {
            announce_as_live(&mut network, 1, announcement);
        }
        network.advance_time(duration_ms);
    }
    assert!(!network.get_peer(2, 1).demoted);
    network.assert_on_time(&Block::new(PRODUCER, 2, 5 * MIB));
}
