//! One peer cannot take the uplink, the pushes or the searches that a node owes to the others.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use crate::harness::*;

const FIRST_MINUTE_BYTES_MAX: u64 = 16 * MIB as u64;

/// Publishes `block_count` blocks with headers, one every 50 ms, and waits until no transfer is open.
fn publish_old_blocks(network: &mut Network, block_count: u64, witness_len: usize) -> Vec<Block> {
    let blocks: Vec<_> =
        (1..=block_count).map(|it| Block::new(PRODUCER, it, witness_len)).collect();
    for block in &blocks {
        network.publish_block(block);
        network.advance_time(50);
    }
    network.advance_time(10_000);
    blocks
}

fn build_empty_offer(block: &Block) -> Offer {
    build_offer(block.get_commitment_id(), ChunkSummary::default())
}

#[test]
fn requests_that_cycle_through_more_bodies_than_the_table_holds_are_capped() {
    let mut network = Network::start_line(3);
    let blocks = publish_old_blocks(&mut network, 200, KIB);
    let ids = blocks.iter().map(Block::get_commitment_id);
    network.hosts[2].ignored_ids.extend(ids.clone());
    network.hosts[2].is_faulty = true;
    network.hosts[1].read_byte_counts.clear();
    let messages: Vec<_> = ids.map(|id| build_request(id, vec![0])).collect();

    network.repeat_messages(2, 1, &messages, FIRST_MINUTE_BYTES_MAX, 60_000);

    let read_bytes = network.hosts[1].read_byte_counts[&2];
    assert!(read_bytes <= FIRST_MINUTE_BYTES_MAX, "read {read_bytes} bytes");
}

/// Once the others hold the first witness, node 4 grants push credit and voids its exchange every 50 ms.
fn assert_on_time_beside_withdraw_loop(network: Network) {
    let mut network = network.start();
    let [first, second] = [1, 2].map(|height| Block::new(PRODUCER, height, 8 * MIB));
    network.hosts[4].is_faulty = true;
    network.hosts[4].ignored_ids.extend([&first, &second].map(Block::get_commitment_id));
    network.set_filter(4, |target, message| {
        target != PRODUCER && matches!(message, Message::Heartbeat(_))
    });
    let mut offer = build_empty_offer(&first);
    offer.progress.link.push_limit = 1 << 30;
    let repeat_withdrawal = |network: &mut Network, duration_ms: u64| {
        for _ in 0..duration_ms / 50 {
            network.inject_message(4, PRODUCER, &Message::Withdraw(first.get_commitment_id()));
            network.inject_message(4, PRODUCER, &Message::Offer(offer.clone()));
            network.advance_time(50);
        }
    };
    network.inject_message(4, PRODUCER, &Message::Heartbeat(LinkReport::default()));
    network.advance_time(20);
    network.publish_block(&first);
    while !network.is_held(1, &first) {
        network.advance_time(10);
    }
    repeat_withdrawal(&mut network, 2000);
    let sent_bytes = network.get_peer(PRODUCER, 4).chunk_bytes_sent;
    assert!(sent_bytes <= 9 * MIB as u64, "sent {sent_bytes} bytes of 8 MiB to one peer");
    network.publish_block(&second);
    repeat_withdrawal(&mut network, DEADLINE_MS);
    network.assert_delivered(&second);
}

#[test]
fn withdraw_loop_does_not_delay_a_producer_with_a_roster() {
    assert_on_time_beside_withdraw_loop(Network::configure_managed(5));
}

#[test]
fn withdraw_loop_does_not_delay_a_producer_in_a_mesh() {
    let links: Vec<_> = (0..5).flat_map(|node| (0..node).map(move |peer| (peer, node))).collect();
    let mut network = Network::configure_mesh(5, &links);
    network.hosts[4].config.extensions =
        wire::Extensions(wire::Extensions::PUSH.0 | wire::Extensions::SEGMENT.0);
    assert_on_time_beside_withdraw_loop(network);
}

#[test]
fn withdraw_loop_of_one_sentry_does_not_delay_a_private_producer() {
    let mut network = Network::configure_managed(5);
    let roster = Network::build_roster(1, 1..5);
    network.hosts.iter_mut().for_each(|host| host.config.roster = Some(roster.clone()));
    network.hosts[PRODUCER].config.roster = None;
    for sentry in [1, 4] {
        network.hosts[PRODUCER].add_peer(sentry);
        network.hosts[sentry].config.private_peers.push(get_identity(PRODUCER));
    }
    assert_on_time_beside_withdraw_loop(network);
}

/// Returns a star around node 1, which keeps two bodies. Node 2 is its private peer.
fn configure_star_without_cache() -> Network {
    let mut network = Network::configure_mesh(5, &[(1, 0), (1, 3), (1, 4)]);
    network.hosts[2].add_peer(1);
    network.hosts[1].config.private_peers.push(get_identity(2));
    for host in &mut network.hosts[1..] {
        (host.config.memory_cache_bytes, host.has_disk_cache) = (256 * KIB as u64, false);
    }
    network
}

#[test]
fn queries_of_a_private_peer_do_not_exhaust_the_budgets_of_its_sentry() {
    for has_holder in [false, true] {
        let mut network = configure_star_without_cache().start();
        let blocks = publish_old_blocks(&mut network, 200, KIB);
        if !has_holder {
            network.crash_node(PRODUCER);
        }
        network.hosts[2].is_faulty = true;
        for batch in blocks.chunks(20).cycle().take(1200) {
            for block in batch {
                let query = Offer { is_query: true, ..build_empty_offer(block) };
                network.inject_message(2, 1, &Message::Offer(query));
            }
            network.advance_time(50);
        }
        assert_eq!(network.get_peer(3, 1).useless_bytes_received, 0, "has_holder {has_holder}");
    }
}

#[test]
fn stalled_offers_of_one_peer_do_not_block_the_search_of_another() {
    let mut network = configure_star_without_cache();
    network.hosts.iter_mut().for_each(|host| host.config.memory_cache_bytes = 16 * MIB as u64);
    let mut network = network.start();
    let blocks = publish_old_blocks(&mut network, 400, KIB);
    network.hosts[4].is_faulty = true;
    for (index, block) in blocks[1..].iter().cycle().take(6000).enumerate() {
        let offer = Offer { is_stalled: true, ..build_empty_offer(block) };
        network.inject_message(4, 1, &Message::Offer(offer));
        if index == 3000 {
            network.demand_witness(3, &blocks[0]);
        }
        network.advance_time(index as u64 % 2);
    }
    assert!(network.is_delivered(3, &blocks[0]));
}

/// Node 11 announces before the origin, and nodes 10 and 11 scatter one chunk again and again.
#[test]
fn faulty_first_announcer_leaves_the_pushes_for_the_origin() {
    let mut network = Network::start_managed(12);
    network.assert_on_time(&Block::new(PRODUCER, 1, MIB));
    let block = Block::new(PRODUCER, 2, 8 * MIB);
    let mut message = block.build_chunk_message(127);
    if let Message::Chunk { delivery, .. } = &mut message {
        *delivery = Delivery::Scatter;
    }
    let push_count = Rc::new(Cell::new(0));
    let counter = push_count.clone();
    network.set_filter(1, move |_, message| {
        if let Message::Chunk { delivery: Delivery::Push, chunk, .. } = message {
            counter.set(counter.get() + u32::from(chunk.index != 127));
        }
        true
    });
    network.inject_message(11, 1, &block.build_announce());
    network.advance_time(1);
    for node in [10, 11] {
        network.hosts[node].is_faulty = true;
        (0..70).for_each(|_| network.inject_message(node, 1, &message));
    }
    network.advance_time(15);
    network.publish_block(&block);
    network.advance_time(DEADLINE_MS);

    assert!(push_count.get() >= 20, "{} pushes", push_count.get());
}

fn build_delivery(block: &Block, index: usize, kind: Delivery) -> RawMessage {
    let mut message = block.build_chunk_message(index);
    if let Message::Chunk { delivery, .. } = &mut message {
        *delivery = kind;
    }
    message
}

/// Returns three nodes, of which node 2 is faulty, and offers nothing by itself.
fn start_with_faulty_pusher() -> Network {
    let mut network = Network::start_managed(3);
    network.hosts[2].is_faulty = true;
    network
        .set_filter(2, |_, message| matches!(message, Message::Hello(_) | Message::Heartbeat(_)));
    network
}

/// Requires that node 1 gets the next block without a slow start of its credit, which takes 245 ms.
fn assert_credit_remains(network: &mut Network) {
    let duplicate_bytes = network.get_node(1).get_counters().duplicate_bytes_received;
    assert!(duplicate_bytes > 4 * MIB as u64, "duplicate_bytes is {duplicate_bytes}");
    network.crash_node(2);
    let block = Block::new(PRODUCER, 51, 8 * MIB);
    network.publish_block(&block);
    network.advance_time(150);
    network.assert_delivered(&block);
}

#[test]
fn scattering_each_chunk_to_all_nodes_leaves_them_credit_for_the_next_block() {
    let mut network = start_with_faulty_pusher();
    network.schedule_producer(0..3, 2, 8..=8, 2);
    let block = Block::new(2, 8, 24 * MIB);
    network.publish_block(&block);
    (0..2).for_each(|node| network.inject_message(2, node, &block.build_announce()));
    network.advance_time(50);
    for index in 0..block.chunks.len() {
        let message = build_delivery(&block, index, Delivery::Scatter);
        (0..2).for_each(|node| network.inject_message(2, node, &message));
        network.advance_time(2);
    }
    assert_credit_remains(&mut network);
}

#[test]
fn pushes_of_a_witness_that_the_peer_lacks_use_at_most_half_of_its_budget() {
    let mut network = start_with_faulty_pusher();
    network.schedule_producer(0..3, 2, 8..=8, 2);
    let block = Block::new(2, 8, 16 * MIB);
    network.publish_block(&block);
    network.inject_message(2, PRODUCER, &block.build_announce());
    network.inject_message(2, 1, &block.build_conflict().build_announce());
    network.advance_time(50);
    for index in 0..block.chunks.len() {
        network.inject_message(2, PRODUCER, &build_delivery(&block, index, Delivery::Scatter));
        network.advance_time(2);
    }
    let byte_count = network.get_peer(1, PRODUCER).chunk_bytes_received;
    assert!((MIB as u64..=5 * MIB as u64).contains(&byte_count), "byte_count is {byte_count}");
}

#[test]
fn pushes_that_overtake_replies_leave_the_server_its_credit() {
    let mut network = start_with_faulty_pusher();
    let requested = Rc::new(RefCell::new(Vec::new()));
    let (push_limit, mut push_count) = (Rc::new(Cell::new(0)), 0);
    let (queue, limit) = (requested.clone(), push_limit.clone());
    network.set_filter(1, move |target, message| {
        match (target, message) {
            (_, Message::Request(it)) => queue.borrow_mut().extend_from_slice(&it.indexes),
            (2, Message::Heartbeat(link)) => limit.set(link.push_limit),
            (2, Message::Offer(offer)) => limit.set(offer.progress.link.push_limit),
            _ => {}
        }
        true
    });
    // Node 1 reads old witnesses of 4 chunks, whose replies leave before it can cancel them.
    network.crash_node(1);
    let blocks = publish_old_blocks(&mut network, 50, 256 * KIB);
    network.restart_node(1);
    requested.take();
    for block in &blocks {
        network.demand_witness(1, block);
        for _ in 0..200 {
            let request_count = requested.borrow().len();
            assert!([0, 4].contains(&request_count), "the credit is {request_count} chunks");
            let credit_count = u32::saturating_sub(push_limit.get(), push_count) as usize;
            for index in requested.take().into_iter().take(credit_count) {
                push_count += 1;
                network.inject_message(
                    2,
                    1,
                    &build_delivery(block, index as usize, Delivery::Push),
                );
            }
            network.advance_time(1);
        }
    }
    assert_credit_remains(&mut network);
}

/// Node 2 is the first to offer each old witness, and answers once node 1 has asked node 0 too.
#[test]
fn late_replies_that_overtake_others_leave_the_second_server_its_credit() {
    let mut network = Network::start_line(3);
    network.hosts[2].is_faulty = true;
    network
        .set_filter(2, |_, message| matches!(message, Message::Hello(_) | Message::Heartbeat(_)));
    network.crash_node(1);
    let blocks = publish_old_blocks(&mut network, 200, 64 * KIB);
    network.restart_node(1);
    let servers = Rc::new(RefCell::new(Vec::new()));
    let queue = servers.clone();
    network.set_filter(1, move |target, message| {
        queue.borrow_mut().extend(matches!(message, Message::Request(_)).then_some(target));
        target != 2
    });
    // Node 1 has fetched the latest blocks at its start.
    for block in &blocks[..190] {
        network.inject_message(1, 2, &Message::Heartbeat(LinkReport::default()));
        network.demand_witness(1, block);
        let offer = build_offer(block.get_commitment_id(), ChunkSummary::build_full(1));
        network.inject_message(2, 1, &Message::Offer(offer));
        let has_repeated_request = (0..600).any(|_| {
            network.advance_time(1);
            servers.borrow().contains(&PRODUCER)
        });
        assert!(has_repeated_request, "node 0 has no credit at {:?}", block.get_block_id());
        if servers.take().contains(&2) {
            network.inject_message(2, 1, &build_delivery(block, 0, Delivery::Reply));
        }
        network.advance_time(30);
        assert!(network.is_held(1, block));
    }
    let duplicate_bytes = network.get_node(1).get_counters().duplicate_bytes_received;
    assert!(duplicate_bytes > 11 * MIB as u64, "duplicate_bytes is {duplicate_bytes}");
}

/// Node 2 has used up its push credit, and withholds the chunks that it offers. The producer sends
/// the only copy of each, and crashes.
#[test]
fn chunks_that_are_deferred_for_a_withholding_server_are_used() {
    let mut network = start_with_faulty_pusher();
    let duplicate = Block::new(PRODUCER, 9, MIB).build_chunk_message(0);
    for credit_count in [96, 19] {
        (0..credit_count).for_each(|_| network.inject_message(2, 1, &duplicate));
        network.advance_time(1500);
    }
    network.hosts[PRODUCER].is_faulty = true;
    network.set_filter(PRODUCER, |_, message| matches!(message, Message::Heartbeat(_)));
    let block = Block::new(PRODUCER, 1, 512 * KIB);
    network.publish_block(&block);
    network.inject_message(2, 1, &block.build_announce());
    let offer = build_offer(block.get_commitment_id(), ChunkSummary::build_full(8));
    network.inject_message(2, 1, &Message::Offer(offer));
    network.advance_time(15);
    (0..8).for_each(|index| network.inject_message(PRODUCER, 1, &block.build_chunk_message(index)));
    network.advance_time(20);
    assert!(!network.is_held(1, &block), "no chunk is deferred");
    network.crash_node(PRODUCER);
    network.advance_time(300);
    network.assert_delivered(&block);
}

/// Node 4 offers all chunks but one of each block to node 1, and answers a request once node 1 reports
/// that it holds the chunk.
#[test]
fn late_replies_are_charged_to_their_sender() {
    let mut network = Network::start_managed(5);
    network.hosts[4].is_faulty = true;
    network.set_filter(4, |_, message| matches!(message, Message::Heartbeat(_)));
    let overtaken = Rc::new(RefCell::new(Vec::new()));
    let (queue, mut requested) = (overtaken.clone(), Vec::new());
    network.set_filter(1, move |target, message| {
        let (progress, indexes) = match message {
            Message::Request(it) if target == 4 => (&it.progress, &it.indexes[..]),
            Message::Offer(it) if target == 4 => (&it.progress, &[][..]),
            _ => return true,
        };
        requested.extend(indexes.iter().map(|index| (progress.id, *index)));
        let words = progress.chunks.list_words(320);
        let held: Vec<_> = words.flat_map(|(at, word)| wire::iterate_word(at, word)).collect();
        let is_held = |(id, index): &mut (_, u32)| *id == progress.id && held.contains(index);
        queue.borrow_mut().extend(requested.extract_if(.., is_held));
        false
    });
    network.hosts[1].read_byte_counts.clear();
    let blocks: Vec<_> = (1..=12).map(|height| Block::new(PRODUCER, height, 20 * MIB)).collect();
    for block in &blocks {
        network.publish_block(block);
        network.advance_time(5);
        let chunks = ChunkSummary { full_word_count: 4, words: vec![u64::MAX >> 1].into() };
        let offer = build_offer(block.get_commitment_id(), chunks);
        network.inject_message(4, 1, &Message::Offer(offer));
        for _ in 5..DEADLINE_MS {
            for (id, index) in overtaken.take() {
                let block = &blocks[id.height as usize - 1];
                network.inject_message(
                    4,
                    1,
                    &build_delivery(block, index as usize, Delivery::Reply),
                );
            }
            network.advance_time(1);
        }
        network.assert_delivered(block);
    }
    let read_bytes = network.hosts[1].read_byte_counts[&4];
    let expected_bytes = 4 * MIB as u64..=FIRST_MINUTE_BYTES_MAX;
    assert!(expected_bytes.contains(&read_bytes), "read {read_bytes} bytes of late replies");
}

/// Adds 500 ms to the round trip that the receiver of `message` measures.
fn claim_long_path(message: &mut RawMessage) {
    if let Message::Heartbeat(link)
    | Message::Offer(Offer { progress: Progress { link, .. }, .. })
    | Message::Request(Request { progress: Progress { link, .. }, .. })
    | Message::Forecast(wire::Forecast {
        offer: Offer { progress: Progress { link, .. }, .. },
        ..
    })
    | Message::Chunk { progress: Progress { link, .. }, .. } = message
    {
        link.delay_us = link.delay_us.map(|delay_us| delay_us.wrapping_add(500_000));
    }
}

#[test]
fn late_replies_of_the_only_peer_are_capped() {
    let mut network = Network::configure_line(3);
    network.hosts[1].is_faulty = true;
    let delayed_messages = Rc::new(RefCell::new(Vec::new()));
    let queue = delayed_messages.clone();
    network.set_filter(1, move |target, message| {
        if target != 2 {
            return true;
        }
        claim_long_path(message);
        let is_delayed = matches!(message, Message::Chunk { .. });
        queue.borrow_mut().extend(is_delayed.then(|| message.clone()));
        !is_delayed
    });
    let mut network = network.start();
    network.publish_block(&Block::new(PRODUCER, 1, 60 * MIB));
    network.advance_time(2000);
    network.set_filter(1, |_, message| matches!(message, Message::Heartbeat(_)));
    network.advance_time(15_000);
    network.hosts[2].read_byte_counts.clear();

    delayed_messages.take().iter().for_each(|message| network.inject_message(1, 2, message));
    network.advance_time(2000);

    let read_bytes = network.hosts[2].read_byte_counts[&1];
    assert!((MIB as u64..=FIRST_MINUTE_BYTES_MAX).contains(&read_bytes), "read {read_bytes} bytes");
}

/// Expected failure: padding has a budget of its own, beside those that add up to the cap.
#[test]
#[should_panic(expected = "padding and duplicates exceed the cap")]
fn padding_counts_toward_the_cap_on_useless_bytes() {
    let mut network = Network::configure_line(2);
    network.hosts[1].is_faulty = true;
    network.set_filter(1, |_, message| {
        claim_long_path(message);
        true
    });
    let mut network = network.start();
    let duplicate = Block::new(PRODUCER, 1, MIB).build_chunk_message(0);
    // Nearly all of the push credit. A chunk beyond it would be an offense.
    for _ in 0..125 {
        network.inject_message(1, 0, &duplicate);
        network.advance_time(300);
    }
    assert_eq!(network.list_offenses(0), []);
    let read_bytes = network.hosts[0].read_byte_counts[&1];
    assert!(read_bytes <= 23 * MIB as u64, "read {read_bytes} bytes");
    assert!(
        read_bytes <= FIRST_MINUTE_BYTES_MAX,
        "padding and duplicates exceed the cap: read {read_bytes} bytes"
    );
}

/// Expected failure: every node that a search reaches downloads the body.
#[test]
#[should_panic(expected = "downloaded a body that nobody needed from it")]
fn search_downloads_the_body_only_on_the_path_to_its_holder() {
    // Node 4 is a leaf beside the path from the reader, node 3, to the holder.
    let mut network = Network::configure_mesh(5, &[(0, 1), (1, 2), (2, 3), (2, 4)]);
    for host in &mut network.hosts[1..] {
        (host.config.memory_cache_bytes, host.has_disk_cache) = (4 * MIB as u64, false);
    }
    let mut network = network.start();
    let blocks = publish_old_blocks(&mut network, 8, MIB);
    let received_bytes = network.get_node(4).get_counters().chunk_bytes_received;

    network.demand_witness(3, &blocks[0]);
    network.advance_time(5000);

    assert!(network.is_delivered(3, &blocks[0]));
    assert!(
        network.get_node(4).get_counters().chunk_bytes_received < received_bytes + MIB as u64,
        "node 4 downloaded a body that nobody needed from it"
    );
}

/// Each identity has bursts of its own, which keep flooders from getting an honest peer paused.
#[test]
fn each_flooder_adds_less_than_1_mib_to_the_shared_burst() {
    let links: Vec<_> = (1..=24).map(|node| (0, node)).collect();
    let mut network = Network::configure_mesh(25, &links).start();
    network.hosts[0].read_byte_counts.clear();
    let chunks = ChunkSummary { full_word_count: 0, words: vec![0; 2000].into() };
    let offer =
        Message::Offer(build_offer(Block::new(PRODUCER, 1, KIB).get_commitment_id(), chunks));
    for node in 1..=24 {
        network.hosts[node].is_faulty = true;
        (0..100).for_each(|_| network.inject_message(node, 0, &offer));
    }
    network.advance_time(1000);
    let read_bytes: u64 = network.hosts[0].read_byte_counts.values().sum();
    assert!(
        read_bytes <= (4 + 24) * MIB as u64,
        "the bursts of 24 flooders add up to {read_bytes} bytes"
    );
}
