//! P2: bad bytes are blamed on their server, a bad witness on its producer, and nothing on an
//! honest peer. The harness checks the last of these in every test.

use std::cell::Cell;
use std::rc::Rc;

use witness_adversary::TamperScheme;

use crate::harness::*;

/// The producer reaches node 4 through each of the nodes 1 to 3.
const DIAMOND: [(usize, usize); 6] = [(0, 1), (0, 2), (0, 3), (1, 4), (2, 4), (3, 4)];

fn submit_verdict(
    network: &mut Network,
    node: usize,
    block: &Block,
    verdict: Verdict,
) -> Result<(), VerdictError> {
    network.call_node(node, |node, now| {
        node.record_read(block.get_block_id());
        node.submit_verdict(now, block.get_block_id(), None, verdict)
    })
}

#[test]
fn bogus_root_keeps_the_single_honest_peer_and_the_next_block_is_on_time() {
    let block = Block::new(PRODUCER, 1, 20 * MIB);
    let mut network = Network::configure_line(3);
    network.set_producer_fault(&block, ProducerFault::BogusCommitment);
    let mut network = network.start();
    network.publish_block(&block);
    network.advance_time(2000);
    assert!(network.list_offenses(1).contains(&("invalid_chunk", PRODUCER)));
    assert_eq!(network.list_offenses(2), []);

    network.assert_on_time(&Block::new(PRODUCER, 2, 20 * MIB));
    network.advance_time(10_000);
    assert_eq!(network.get_state(2, &block), WitnessState::Unavailable);
    network.demand_witness(2, &block);
    network.advance_time(DEADLINE_MS);
    assert_eq!(network.get_state(2, &block), WitnessState::Unavailable);
    assert_eq!(network.get_peer(1, PRODUCER).ban_count, 0);
    assert!(network.get_peer(2, 1).connected);
}

#[test]
fn one_corrupt_chunk_blames_exactly_its_server() {
    let mut network = Network::configure_mesh(5, &DIAMOND).start();
    network.hosts[2].is_faulty = true;
    let is_corrupted = Rc::new(Cell::new(false));
    let flag = is_corrupted.clone();
    network.set_filter(2, move |target, message| {
        if let Message::Chunk { chunk, .. } = message
            && target == 4
            && !flag.replace(true)
        {
            *chunk = Blake3Chunks::corrupt_chunk(chunk.clone());
        }
        true
    });
    network.assert_on_time(&Block::new(PRODUCER, 1, 20 * MIB));
    assert!(is_corrupted.get());
    assert_eq!(network.list_offenses(4), [("invalid_chunk", 2)]);
    assert_eq!(network.get_peer(4, 2).penalty_count, 1);
}

#[test]
fn valid_chunk_under_another_index_is_an_offense() {
    let mut network = Network::start_line(2);
    network.hosts[PRODUCER].is_faulty = true;
    network.set_filter(PRODUCER, |_, message| {
        if let Message::Chunk { chunk, .. } = message {
            chunk.index ^= 1;
        }
        true
    });
    let block = Block::new(PRODUCER, 1, 128 * KIB);
    network.publish_block(&block);
    network.advance_time(DEADLINE_MS);
    assert!(network.list_offenses(1).contains(&("invalid_chunk", PRODUCER)));
    assert!(matches!(
        network.get_node(1).read_chunks(block.get_block_id(), 0, 2),
        ReadResult::Pending(_)
    ));
}

#[test]
fn duplicate_chunk_is_no_offense() {
    let mut network = Network::configure_mesh(5, &DIAMOND).start();
    let block = Block::new(PRODUCER, 1, MIB);
    network.assert_on_time(&block);
    for server in 1..=3 {
        (0..16)
            .for_each(|index| network.inject_message(server, 4, &block.build_chunk_message(index)));
    }
    network.advance_time(500);
    assert!(network.get_node(4).get_counters().duplicate_bytes_received >= 3 * MIB as u64);
    network.assert_no_evidence();
}

#[test]
fn chunks_that_cross_a_cancel_are_no_offense() {
    // The paused server answers requests that the others have long since served.
    let mut network = Network::configure_mesh(5, &DIAMOND).start();
    let block = Block::new(PRODUCER, 1, 20 * MIB);
    network.publish_block(&block);
    network.advance_time(120);
    network.pause_node(2, 3000);
    network.advance_time(DEADLINE_MS - 120);
    network.assert_delivered(&block);
    network.advance_time(5000);
    network.assert_delivered(&block);
    network.assert_no_evidence();
}

#[test]
fn chunks_in_flight_at_a_failover_are_no_offense() {
    let mut network = Network::start_line(3);
    network.publish_block(&Block::new(PRODUCER, 1, 40 * MIB));
    network.advance_time(100);
    network.record_messages(1);
    network.schedule_producer([1], 2, 1..=10, 2);
    let count_read_bytes = |network: &Network| network.hosts[1].read_byte_counts[&PRODUCER];
    let bytes_at_cancel = count_read_bytes(&network);
    network.advance_time(1000);
    // Node 1 has cancelled the transfer, and whole chunks arrived afterwards.
    assert!(network.hosts[1].count_sent(|sent| matches!(sent, Message::Withdraw(_))) > 0);
    assert!(count_read_bytes(&network) >= bytes_at_cancel + 128 * KIB as u64);
    network.schedule_producer([0, 2], 2, 1..=10, 2);
    network.assert_on_time(&Block::new(2, 1, 20 * MIB));
    network.assert_no_evidence();
}

#[test]
fn failed_execution_blames_the_producer_and_relaying_continues() {
    let mut network = Network::start_line(4);
    network.crash_node(3);
    let block = Block::new(PRODUCER, 1, MIB);
    network.assert_on_time(&block);
    submit_verdict(&mut network, 2, &block, Verdict::Invalid).unwrap();
    submit_verdict(&mut network, 2, &block, Verdict::Invalid).unwrap();
    assert_eq!(network.list_offenses(2), [("invalid_witness", PRODUCER)]);

    network.restart_node(3);
    network.submit_header(3, &block);
    network.advance_time(DEADLINE_MS);
    network.assert_delivered(&block);
    assert_eq!([network.list_offenses(1), network.list_offenses(3)], [[]; 2]);
}

#[test]
fn local_execution_error_blames_no_node() {
    let mut network = Network::start_line(2);
    let block = Block::new(PRODUCER, 1, MIB);
    network.assert_on_time(&block);
    submit_verdict(&mut network, 1, &block, Verdict::Error).unwrap();
    network.assert_no_evidence();
}

#[test]
fn later_verdict_replaces_an_earlier_one() {
    let mut network = Network::start_line(2);
    let block = Block::new(PRODUCER, 1, MIB);
    network.assert_on_time(&block);
    submit_verdict(&mut network, 1, &block, Verdict::Invalid).unwrap();
    submit_verdict(&mut network, 1, &block, Verdict::Valid).unwrap();
    network.assert_no_evidence();
}

#[test]
fn refuses_verdict_on_a_witness_that_was_not_delivered() {
    let mut network = Network::start_line(2);
    let block = Block::new(PRODUCER, 1, MIB);
    network.publish_witness(&block);
    network.advance_time(DEADLINE_MS);
    let state = WitnessState::AwaitingHeader;
    assert_eq!(
        submit_verdict(&mut network, 1, &block, Verdict::Invalid),
        Err(VerdictError::NotRead { state })
    );
    network.assert_no_evidence();
}

#[test]
fn paused_node_blames_no_node_and_catches_up() {
    let mut network = Network::start_managed(10);
    let blocks: Vec<Block> = (1..=5).map(|height| Block::new(PRODUCER, height, 8 * MIB)).collect();
    network.publish_block(&blocks[0]);
    network.advance_time(40);
    network.pause_node(5, 10_000);
    network.advance_time(1960);
    for block in &blocks[1..] {
        network.assert_on_time(block);
        network.advance_time(2000 - DEADLINE_MS);
    }
    network.advance_time(40);
    blocks.iter().for_each(|block| network.submit_header(5, block));
    network.advance_time(2000);
    blocks.iter().for_each(|block| network.assert_delivered(block));
    network.assert_on_time(&Block::new(PRODUCER, 6, 8 * MIB));
    network.assert_no_evidence();
}

#[test]
fn malformed_frame_is_blamed_on_its_sender() {
    let mut network = Network::start_line(3);
    network.hosts[2].is_faulty = true;
    network.inject_frame(2, 1, vec![3, 1].into());
    network.advance_time(100);
    assert_eq!(network.list_offenses(1), [("malformed_frame", 2)]);
}

#[test]
fn forged_proof_is_blamed_on_its_sender_and_not_on_the_producer() {
    let mut network = Network::start_line(3);
    network.hosts[2].is_faulty = true;
    let block = Block::new(PRODUCER, 1, MIB);
    network.assert_on_time(&block);
    let first = *block.announcement;
    let mut unsigned = *block.build_conflict().announcement;
    unsigned.signature = first.signature;
    for second in [unsigned, first, *block.build_sibling(1).announcement] {
        network.inject_message(
            2,
            1,
            &Message::Equivocation(Box::new(Equivocation { first, second })),
        );
    }
    network.advance_time(500);
    assert!(network.get_peer(1, 2).penalty_count > 0);
    assert!(network.list_offenses(1).iter().all(|(_, offender)| *offender == 2));
    assert_eq!(network.list_offenses(PRODUCER), []);
}

#[test]
fn one_bogus_block_is_charged_once_however_often_it_is_demanded() {
    let bogus = Block::new(PRODUCER, 1, MIB);
    let mut network = Network::configure_line(2);
    network.set_producer_fault(&bogus, ProducerFault::BogusCommitment);
    let mut network = network.start();
    network.publish_block(&bogus);
    for height in 2..150 {
        network.demand_witness(1, &bogus);
        network.assert_on_time(&Block::new(PRODUCER, height, 100 * KIB));
    }
    assert_eq!(network.get_peer(1, PRODUCER).penalty_count, 1);
}
