//! P5 for offers, requests and rejects, which a peer can make new again and again.

use std::cell::RefCell;
use std::rc::Rc;

use crate::harness::*;

/// The budgets for control and useless frames, their rates for one second, and one grant.
const READ_BYTES_MAX: u64 = 3 * MIB as u64;

/// Returns a mesh in which node 1 downloads a withheld witness, beside the faulty node 2.
fn start_withheld_download() -> (Network, Block) {
    let (mut network, block) = (Network::start_line(3), Block::new(PRODUCER, 1, 60 * MIB));
    network.hosts[PRODUCER].is_faulty = true;
    network.set_filter(PRODUCER, |_, message| {
        matches!(message, Message::Announce(_) | Message::Heartbeat(_))
    });
    network.hosts[2].is_faulty = true;
    network.hosts[2].ignored_ids.insert(block.get_commitment_id());
    network.set_filter(2, |_, message| matches!(message, Message::Heartbeat(_)));
    network.publish_block(&block);
    network.advance_time(20);
    network.hosts[1].read_byte_counts.clear();
    (network, block)
}

#[test]
fn requests_that_are_cancelled_and_repeated_are_capped() {
    let (mut network, block) = start_withheld_download();
    let (id, indexes) = (block.get_commitment_id(), 0..block.chunks.len() as u32);
    let mut messages = Vec::from_iter(indexes.clone().map(|index| build_request(id, vec![index])));
    messages.push(Message::Forecast(wire::Forecast {
        offer: build_offer(id, ChunkSummary::default()),
        backlog_us: 0,
        reply_interval_us: 0,
        chunks: Vec::new(),
        downstream_delays: Vec::new(),
        cancelled_indexes: indexes.collect(),
    }));
    for _ in 0..300 {
        messages.iter().for_each(|message| network.inject_message(2, 1, message));
        network.advance_time(1);
    }
    let read_bytes = network.hosts[1].read_byte_counts[&2];
    assert!((MIB as u64..=READ_BYTES_MAX).contains(&read_bytes), "read {read_bytes} bytes");
}

#[test]
fn rejects_of_chunks_that_are_offered_again_are_charged() {
    let (mut network, block) = start_withheld_download();
    let id = block.get_commitment_id();
    let requested = Rc::new(RefCell::new(Vec::new()));
    let queue = requested.clone();
    network.set_filter(1, move |target, message| {
        if let (2, Message::Request(request)) = (target, message) {
            queue.borrow_mut().extend_from_slice(&request.indexes);
        }
        true
    });
    let offer = build_offer(id, ChunkSummary::build_full(block.chunks.len() as u32));
    for elapsed_ms in 0..60_000 {
        network.demand_witness(1, &block);
        for index in requested.take() {
            network.inject_message(2, 1, &Message::Reject(Reject { id, indexes: vec![index] }));
        }
        if elapsed_ms % 4 == 0 {
            // These offers alone stay within the control budget.
            network.inject_message(2, 1, &Message::Offer(offer.clone()));
        }
        network.advance_time(1);
    }
    assert!(network.get_peer(1, 2).useless_bytes_received > 0, "no reject is charged");
}
