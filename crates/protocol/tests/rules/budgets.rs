//! P5: a peer's invalid and useless traffic is capped, and memory stays bounded.

use std::cell::RefCell;
use std::rc::Rc;

use witness_commitment::{CHUNK_LEN, CommitmentId};

use crate::harness::*;
use crate::history::{generate_blocks, read_range, store_block};

const FIRST_MINUTE_BYTES_MAX: u64 = 16 * MIB as u64;
const SUSTAINED_BYTES_PER_S_MAX: u64 = 64 * KIB as u64;

/// Node 2 floods node 1 for 11 minutes. Every byte that node 1 reads from it counts.
fn assert_flood_capped(adversary: Adversary) -> Network {
    let mut network = Network::start_line(3);
    network.assert_on_time(&Block::new(PRODUCER, 1, 100 * KIB));
    let measure_read_bytes = |network: &mut Network, duration_s: u64| {
        network.hosts[1].read_byte_counts.clear();
        network.advance_time(duration_s * 1000);
        network.hosts[1].read_byte_counts.get(&2).copied().unwrap_or(0)
    };
    network.start_adversary(2, adversary);
    let first_minute_bytes = measure_read_bytes(&mut network, 60);
    assert!(
        (256 * KIB as u64..=FIRST_MINUTE_BYTES_MAX).contains(&first_minute_bytes),
        "{first_minute_bytes}"
    );
    for minute_count in [1, 1, 8] {
        let bytes_per_s = measure_read_bytes(&mut network, 60 * minute_count) / (60 * minute_count);
        assert!(bytes_per_s <= SUSTAINED_BYTES_PER_S_MAX, "{bytes_per_s} bytes/s");
    }
    network.assert_on_time(&Block::new(PRODUCER, 2, MIB));
    network
}

#[test]
fn invalid_flood_is_capped_across_reconnects() {
    let network = assert_flood_capped(Adversary::FloodInvalid);
    assert!(network.get_peer(1, 2).ban_count > 0);
    assert!(
        network.hosts[2].fault_handle.list_flood_counts()[&get_identity(1)].connection_count > 1
    );
}

#[test]
fn replay_flood_is_capped_without_a_penalty() {
    let network = assert_flood_capped(Adversary::ReplayAnnouncements);
    assert_eq!(network.get_peer(1, 2).penalty_count, 0);
    assert!(network.hosts[1].closes.iter().all(|(_, reason)| *reason != CloseReason::Banned));
}

#[test]
fn request_flood_is_capped_without_a_penalty() {
    let network = assert_flood_capped(Adversary::FloodRequests);
    assert_eq!(network.get_peer(1, 2).penalty_count, 0);
}

/// No message type is a way around the cap.
#[test]
fn flood_of_any_well_formed_message_is_capped() {
    let block = Block::new(PRODUCER, 1, 100 * KIB);
    let (id, unknown_id) = (block.get_commitment_id(), CommitmentId { height: 7, digest: [7; 24] });
    let build_bitmap =
        |word_count| ChunkSummary { full_word_count: 0, words: vec![0; word_count].into() };
    let equivocation =
        Equivocation { first: *block.announcement, second: *block.build_conflict().announcement };
    let roster_request = wire::RosterRequest { version: 1, offset: 0 };
    let messages = [
        Message::Hello(Box::new(wire::Hello {
            extensions: wire::Extensions::SUPPORTED,
            release: "a".repeat(1000),
        })),
        Message::Heartbeat(LinkReport::default()),
        block.build_announce(),
        Message::Equivocation(Box::new(equivocation)),
        build_sync_request(0, u64::MAX),
        Message::SyncReply(Box::default()),
        Message::Offer(build_offer(id, build_bitmap(1))),
        Message::Offer(Offer {
            is_query: true,
            is_stalled: true,
            ..build_offer(id, build_bitmap(8000))
        }),
        Message::Offer(build_offer(unknown_id, build_bitmap(8000))),
        build_request(id, vec![0; 16_000]),
        build_request(unknown_id, vec![]),
        Message::Reject(Reject { id, indexes: vec![0; 16_000] }),
        Message::Withdraw(id),
        block.build_chunk_message(0),
        Message::LinkUse(wire::LinkUse::default()),
        Message::PaddingRequest(u32::MAX),
        Message::Padding { len: CHUNK_LEN as u32 },
        Message::Roster(Box::new(wire::RosterMessage::Request(roster_request))),
        Message::Roster(Box::new(wire::RosterMessage::Page(wire::RosterPage {
            request: roster_request,
            bytes: vec![0; 60_000].into(),
        }))),
        Message::Roster(Box::new(wire::RosterMessage::Status(wire::RosterStatus {
            offers: Vec::new(),
            address_digest: witness_commitment::Hash([7; 32]),
        }))),
        Message::Roster(Box::new(wire::RosterMessage::Addresses(Vec::new()))),
        Message::Forecast(wire::Forecast {
            offer: build_offer(id, build_bitmap(1)),
            backlog_us: 1,
            reply_interval_us: 1,
            downstream_delays: vec![wire::DownstreamDelay { index: 0, delay_ms: 0 }; 2000],
            chunks: vec![wire::ExpectedChunk { index: 0, due_in_us: 0, generation: 0 }; 2000],
            cancelled_indexes: vec![0; 2000],
        }),
        Message::ChainRequest(wire::ChainRequest { item_count_max: u16::MAX }),
        Message::ChainUpdate(Box::default()),
        Message::Unknown { frame_type: 200, len: CHUNK_LEN as u32 },
    ];
    for (index, message) in messages.chunks(1).enumerate() {
        let mut network = Network::start_line(3);
        network.assert_on_time(&block);
        network.hosts[2].is_faulty = true;
        network.hosts[1].read_byte_counts.clear();
        network.repeat_messages(2, 1, message, FIRST_MINUTE_BYTES_MAX, 60_000);
        let read_bytes = network.hosts[1].read_byte_counts[&2];
        assert!(read_bytes <= FIRST_MINUTE_BYTES_MAX, "message {index}: read {read_bytes} bytes");
        let padding_bytes = network.get_node(1).get_counters().padding_bytes_sent;
        assert!(padding_bytes <= 128 * MIB as u64, "message {index}: sent {padding_bytes} bytes");
    }
}

#[test]
fn only_source_is_used_again_after_its_late_chunks_exhaust_the_wasted_budget() {
    let mut network = Network::configure_mesh(3, &[(0, 1), (0, 2), (1, 2)]).start();
    network.assert_on_time(&Block::new(PRODUCER, 1, 4 * MIB));
    let delayed_messages = Rc::new(RefCell::new(Vec::new()));
    let queue = delayed_messages.clone();
    network.set_filter(PRODUCER, move |target, message| {
        let is_delayed = target == 1 && matches!(message, Message::Chunk { .. });
        queue.borrow_mut().extend(is_delayed.then(|| message.clone()));
        !is_delayed
    });
    for height in 2..=4 {
        let block = Block::new(PRODUCER, height, 40 * MIB);
        network.publish_block(&block);
        network.advance_time(3000);
        network.assert_delivered(&block);
    }
    network.set_filter(PRODUCER, |_, _| true);
    let delayed_count = delayed_messages.borrow().len();
    assert!(delayed_count * CHUNK_LEN > 12 * MIB, "{delayed_count} delayed chunks");
    delayed_messages.take().iter().for_each(|it| network.inject_message(PRODUCER, 1, it));
    network.advance_time(1000);
    assert_eq!(network.get_peer(1, PRODUCER).penalty_count, 0);

    network.crash_node(2);
    network.assert_on_time(&Block::new(PRODUCER, 5, 20 * MIB));
    network.assert_on_time(&Block::new(PRODUCER, 6, KIB));
}

/// Requests for live and for old witnesses, and pushes, each have credit of their own.
#[test]
fn late_chunks_of_an_honest_peer_neither_end_nor_pause_its_connection() {
    for is_old_first in [false, true] {
        let mut network = Network::configure_mesh(3, &[(0, 1), (0, 2), (1, 2)]);
        // A start fetches only the latest blocks, whose useful chunks would raise the cap.
        let mut old_blocks = generate_blocks(4, 20 * MIB);
        old_blocks.extend((5..50).map(|height| Block::new(PRODUCER, height, KIB)));
        old_blocks.iter().for_each(|block| store_block(&mut network, PRODUCER, block));
        let mut network = network.start();
        network.assert_on_time(&Block::new(PRODUCER, 100, 4 * MIB));
        let connections = network.list_connections(1, PRODUCER);
        let delayed_messages = Rc::new(RefCell::new(Vec::new()));
        let queue = delayed_messages.clone();
        network.set_filter(PRODUCER, move |target, message| {
            let is_delayed = target == 1 && matches!(message, Message::Chunk { .. });
            queue.borrow_mut().extend(is_delayed.then(|| message.clone()));
            !is_delayed
        });
        for index in 0..8 {
            if (index < 4) == is_old_first {
                for node in [1, 2] {
                    read_range(&mut network, node, &old_blocks[index % 4..][..1], 3000);
                }
            } else {
                network.publish_block(&Block::new(PRODUCER, 101 + index as u64, 40 * MIB));
            }
            network.advance_time(3000);
        }
        network.set_filter(PRODUCER, |_, _| true);
        delayed_messages.take().iter().for_each(|it| network.inject_message(PRODUCER, 1, it));
        network.advance_time(1000);
        assert_eq!(network.list_connections(1, PRODUCER), connections, "{is_old_first}");

        network.crash_node(2);
        network.assert_on_time(&Block::new(PRODUCER, 110, 20 * MIB));
        assert_eq!(network.list_connections(1, PRODUCER), connections, "{is_old_first}");
    }
}

#[test]
fn ban_expires() {
    let mut network = Network::start_line(2);
    network.hosts[1].is_faulty = true;
    (0..400)
        .for_each(|_| network.inject_frame(1, 0, [&[2][..], &[255; CHUNK_LEN]].concat().into()));
    network.advance_time(1000);
    assert_eq!(network.get_peer(0, 1).ban_count, 1);
    assert!(!network.get_peer(0, 1).connected);

    network.advance_time(600_000);
    let block = Block::new(PRODUCER, 1, MIB);
    network.assert_on_time(&block);
    assert!(network.is_delivered(1, &block));
}

#[test]
fn memory_cache_stays_within_its_limit_under_many_requesters() {
    let cache_len = 16 * MIB as u64;
    let mut network = Network::configure_managed(12);
    network.hosts[1].config.memory_cache_bytes = cache_len;
    let mut network = network.start();
    let blocks: Vec<Block> = (1..=12).map(|height| Block::new(PRODUCER, height, 4 * MIB)).collect();
    blocks.iter().for_each(|block| network.assert_on_time(block));

    // Each peer asks for another body, most of which are only on disk.
    for (peer, block) in (2..12).zip(&blocks) {
        network.hosts[peer].ignored_ids.insert(block.get_commitment_id());
        network.set_filter(peer, |_, message| !matches!(message, Message::Withdraw(_)));
        network.inject_message(peer, 1, &Message::Withdraw(block.get_commitment_id()));
        network.inject_message(peer, 1, &block.build_request());
    }
    for _ in 0..200 {
        network.advance_time(10);
        assert!(network.get_node(1).get_status().memory_cache_bytes <= cache_len);
    }
}

#[test]
fn memory_cache_stays_within_its_limit_under_incomplete_witnesses() {
    let cache_len = 16 * MIB as u64;
    let blocks: Vec<Block> = (1..=12).map(|height| Block::new(PRODUCER, height, 4 * MIB)).collect();
    let mut network = Network::configure_line(3);
    network.hosts[1].config.memory_cache_bytes = cache_len;
    for block in &blocks {
        network.set_producer_fault(block, ProducerFault::WithholdWitness { served_fraction: 0.9 });
    }
    let mut network = network.start();
    for block in &blocks {
        network.publish_block(block);
        network.advance_time(2000);
        assert!(network.get_node(1).get_status().memory_cache_bytes <= cache_len);
    }
    network.assert_on_time(&Block::new(PRODUCER, 13, 4 * MIB));
}

/// Node 2 repeats `messages` for four minutes, and calls `interrupt` every 250 ms. Every byte that
/// node 1 reads from it counts.
fn assert_cycle_capped(
    mut network: Network,
    messages: &[RawMessage],
    mut interrupt: impl FnMut(&mut Network),
) {
    network.hosts[2].is_faulty = true;
    for (duration_s, byte_count_max) in
        [(60, FIRST_MINUTE_BYTES_MAX), (180, 180 * SUSTAINED_BYTES_PER_S_MAX)]
    {
        network.hosts[1].read_byte_counts.clear();
        for _ in 0..4 * duration_s {
            network.repeat_messages(2, 1, messages, byte_count_max, 250);
            interrupt(&mut network);
        }
        let read_bytes = network.hosts[1].read_byte_counts[&2];
        assert!(
            (1..=byte_count_max).contains(&read_bytes),
            "read {read_bytes} bytes in {duration_s} s"
        );
    }
}

/// Returns offers of ever more chunks of `block`, and never of all.
fn list_growing_offers(block: &Block) -> impl Iterator<Item = RawMessage> {
    let id = block.get_commitment_id();
    let chunk_counts = 1..block.chunks.len() as u32;
    chunk_counts.map(move |count| Message::Offer(build_offer(id, ChunkSummary::build_full(count))))
}

#[test]
fn offers_that_restart_after_each_withdrawal_are_capped() {
    let mut network = Network::start_line(3);
    let block = Block::new(PRODUCER, 1, 4 * MIB);
    network.assert_on_time(&block);
    let withdrawal = Message::Withdraw(block.get_commitment_id());
    let messages: Vec<_> = list_growing_offers(&block).chain([withdrawal]).collect();
    assert_cycle_capped(network, &messages, |_| {});
}

/// In a running chain some witness is always live, and the first offers for it are free.
#[test]
fn offers_and_requests_that_restart_while_their_witness_is_live_are_capped() {
    for is_request in [false, true] {
        let mut network = Network::start_line(3);
        network.hosts[2].is_faulty = true;
        network.set_filter(2, |_, message| matches!(message, Message::Heartbeat(_)));
        network.hosts[1].read_byte_counts.clear();
        for height in 1..=30 {
            let block = Block::new(PRODUCER, height, 4 * MIB);
            let id = block.get_commitment_id();
            let mut messages: Vec<_> = match is_request {
                true => (0..64).map(|index| build_request(id, vec![index])).collect(),
                false => list_growing_offers(&block).collect(),
            };
            messages.push(Message::Withdraw(id));
            network.hosts[2].ignored_ids.insert(id);
            network.publish_block(&block);
            network.advance_time(100);
            network.repeat_messages(2, 1, &messages, FIRST_MINUTE_BYTES_MAX, 1900);
        }
        let read_bytes = network.hosts[1].read_byte_counts[&2];
        assert!(
            read_bytes <= FIRST_MINUTE_BYTES_MAX,
            "is_request {is_request}: {read_bytes} bytes"
        );
    }
}

#[test]
fn offers_that_cycle_through_stored_bodies_are_capped() {
    let mut network = Network::start_line(3);
    let blocks: Vec<Block> = (1..=8).map(|height| Block::new(PRODUCER, height, 4 * MIB)).collect();
    blocks.iter().for_each(|block| network.assert_on_time(block));
    let messages: Vec<_> = blocks.iter().flat_map(list_growing_offers).collect();
    assert_cycle_capped(network, &messages, |_| {});
}

fn assert_request_cycle_capped(is_silent: bool) {
    let mut network = Network::start_line(3);
    let blocks: Vec<Block> = (1..=8).map(|height| Block::new(PRODUCER, height, 4 * MIB)).collect();
    blocks.iter().for_each(|block| network.assert_on_time(block));
    if is_silent {
        network.set_filter(2, |_, _| false);
        network.advance_time(1000);
    }
    let ids = blocks.iter().map(Block::get_commitment_id);
    network.hosts[2].ignored_ids.extend(ids.clone());
    let messages: Vec<_> =
        ids.flat_map(|id| (0..64).map(move |index| build_request(id, vec![index]))).collect();
    assert_cycle_capped(network, &messages, |_| {});
}

#[test]
fn requests_that_cycle_through_stored_bodies_are_capped() {
    assert_request_cycle_capped(false);
}

#[test]
fn requests_of_a_peer_without_heartbeats_are_capped() {
    assert_request_cycle_capped(true);
}

#[test]
fn sync_replies_that_repeat_after_each_reconnect_are_capped() {
    let mut network = Network::start_line(3);
    for height in 1..=250 {
        network.publish_block(&Block::new(PRODUCER, height, KIB));
        network.advance_time(50);
    }
    // Its own requests would exhaust another budget first.
    network.set_filter(2, |_, message| !matches!(message, Message::SyncRequest(_)));
    assert_cycle_capped(network, &[], |network| {
        network.crash_node(2);
        network.start_node(2);
    });
}

#[test]
fn padding_that_repeats_after_each_reconnect_is_capped() {
    let mut network = Network::start_line(3);
    // A peer can claim any round trip, and padding grows with it.
    network.set_filter(2, |_, message| {
        if let Message::Heartbeat(LinkReport { delay_us: Some(delay_us), .. }) = message {
            *delay_us = delay_us.wrapping_add(500_000);
        }
        true
    });
    let count_padding_bytes = |network: &mut Network, restart_count| {
        let before = network.get_node(1).get_counters();
        (0..restart_count).for_each(|_| network.restart_node(2));
        let after = network.get_node(1).get_counters();
        (after.padding_bytes_received - before.padding_bytes_received)
            + (after.padding_bytes_sent - before.padding_bytes_sent)
    };
    assert!((8 * MIB as u64..=64 * MIB as u64).contains(&count_padding_bytes(&mut network, 30)));
    assert_eq!(count_padding_bytes(&mut network, 30), 0);
}

#[test]
fn requests_that_are_withdrawn_at_once_do_not_accumulate_disk_reads() {
    let mut network = Network::start_line(3);
    let block = Block::new(PRODUCER, 1, 32 * MIB);
    network.assert_on_time(&block);
    network.restart_node(1);
    network.advance_time(5000);
    let (connection, id) = (network.list_connections(1, 2)[0], block.get_commitment_id());
    // The disk answers none of the reads.
    let read_count = network.call_node(1, |node, now| {
        let mut read_count = 0;
        for index in 0..512 {
            for message in [Message::Withdraw(id), build_request(id, vec![index])] {
                node.handle_event(now, Event::Message { connection, message });
            }
            let actions = std::iter::from_fn(|| node.poll_action(now));
            read_count += actions.filter(|it| matches!(it, Action::LoadChunk { .. })).count();
        }
        read_count
    });
    assert!((1..=64).contains(&read_count), "{read_count} reads");
}

/// Returns a star around node 1, which stores `stored_count` bodies of 1 KiB and has no transfer.
fn start_star(node_count: usize, stored_count: u64) -> (Network, Vec<CommitmentId>) {
    let links: Vec<_> = (0..node_count).filter(|node| *node != 1).map(|node| (1, node)).collect();
    let mut network = Network::configure_mesh(node_count, &links).start();
    let blocks: Vec<_> = (1..=stored_count).map(|it| Block::new(PRODUCER, it, KIB)).collect();
    blocks.iter().for_each(|block| network.assert_on_time(block));
    network.advance_time(5000);
    (network, blocks.iter().map(Block::get_commitment_id).collect())
}

#[test]
fn requests_for_stored_bodies_do_not_close_a_live_transfer() {
    let (mut network, ids) = start_star(12, 54);
    let block = Block::new(PRODUCER, 55, 4 * MIB);
    network.publish_block(&block);
    while !network.is_held(1, &block) {
        network.advance_time(1);
    }
    (3..12).for_each(|node| network.hosts[node].ignored_ids.extend(&ids));
    (2..12).for_each(|node| network.pause_node(node, 400));
    network.advance_time(300);
    for (index, id) in ids.into_iter().enumerate() {
        network.inject_message(3 + index / 6, 1, &build_request(id, vec![0]));
    }
    network.record_messages(1);
    network.advance_time(DEADLINE_MS - 400);
    network.assert_delivered(&block);
    let withdrawal = Message::Withdraw(block.get_commitment_id());
    assert_eq!(network.hosts[1].count_sent(|sent| *sent == withdrawal), 0);
}

#[test]
fn new_offers_with_oversized_bitmaps_are_capped() {
    let mut network = Network::start_line(3);
    network.hosts[2].is_faulty = true;
    network.set_filter(2, |_, message| matches!(message, Message::Heartbeat(_)));
    network.hosts[1].read_byte_counts.clear();
    for height in 1..=10 {
        let block = Block::new(PRODUCER, height, 4 * MIB);
        network.publish_block(&block);
        network.advance_time(300);
        for index in 0..63 {
            let words = std::iter::once(1 << index).chain([0; 8000]).collect();
            let chunks = ChunkSummary { full_word_count: 0, words };
            let offer = build_offer(block.get_commitment_id(), chunks);
            network.inject_message(2, 1, &Message::Offer(offer));
        }
        network.advance_time(1700);
    }
    let read_bytes = network.hosts[1].read_byte_counts[&2];
    assert!(read_bytes <= FIRST_MINUTE_BYTES_MAX, "{read_bytes} bytes");
}

#[test]
#[should_panic(expected = "a block is late behind a cache of 1 MiB")]
fn burst_of_witnesses_passes_a_small_memory_cache_within_the_deadline() {
    for memory_cache_mib in [256, 1] {
        let mut network = Network::configure_line(3);
        let host = &mut network.hosts[1];
        (host.config.memory_cache_bytes, host.has_disk_cache) = (memory_cache_mib << 20, false);
        let mut network = network.start();
        let blocks = Vec::from_iter((1..=6).map(|height| Block::new(PRODUCER, height, MIB)));
        blocks.iter().for_each(|block| network.broadcast_header(block));
        network.pause_node(2, 300);
        for block in &blocks {
            network.publish_witness(block);
            network.advance_time(30);
        }
        network.advance_time(1500);
        let is_on_time = blocks.iter().all(|block| network.is_delivered(2, block));
        assert!(is_on_time, "a block is late behind a cache of {memory_cache_mib} MiB");
    }
}
