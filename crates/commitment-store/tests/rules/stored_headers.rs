//! Headers outlive a restart, within the same bounds as in memory.

use crate::harness::*;
use crate::header_roots::{build_header, get_delivered, post_root};

fn list_stored_heights(network: &Network, node: usize) -> Vec<u64> {
    network.hosts[node].disk.headers.keys().map(|block| block.height).collect()
}

#[test]
fn restored_header_releases_its_witness_and_is_not_fresh() {
    let (mut network, block) = (Network::configure_line(2).start(), sign_block(1));
    network.publish_block(block);
    network.add_header(1, &block);
    network.restart_node(1);
    assert_eq!(network.get_state(1, &block), WitnessState::Available);
    let store = network.get_store(1);
    assert_eq!((store.get_header_height(), store.get_fresh_header_height()), (None, None));
    assert_eq!(store.get_relevance(&block.commitment), Relevance::Unconfirmed);

    network.hosts[1].outputs.clear();
    network.add_header(1, &block);
    assert_eq!(network.get_store(1).get_fresh_header_height(), Some(1));
    assert_eq!(network.count_outputs(1, |it| matches!(it, Output::Persist(_))), 0);
}

#[test]
fn restored_root_needs_no_catch_up_and_still_refuses_another() {
    let (mut network, [first, second]) =
        (Network::configure_line(2).start(), [1, 2].map(sign_block));
    [first, second].into_iter().for_each(|block| network.publish_block(block));
    [first, sign_conflict(2)].iter().for_each(|block| post_root(&mut network, 1, block));
    (0..2).for_each(|node| network.crash_node(node));
    network.start_node(1);
    assert_eq!(get_delivered(&network, 1, get_block(&first)), Some(first.commitment));
    assert_eq!(network.get_state(1, &second), WitnessState::HeaderMismatch);
}

#[test]
fn stored_headers_are_bounded_and_removed_with_finality() {
    let mut network = Network::configure_line(2);
    network.hosts[1].config.commitment_count_max = 64;
    let mut network = network.start();
    network.publish_block(sign_block(100));
    (1..=200).for_each(|height| network.add_header(1, &sign_block(height)));
    assert_eq!(list_stored_heights(&network, 1), Vec::from_iter(73..=200));

    network.restart_node(1);
    let height = 149 + limits::FINALIZED_HEIGHTS_RETAINED;
    network.call_store(1, |store, now| store.set_finalized_height(now, height));
    assert_eq!(list_stored_heights(&network, 1), Vec::from_iter(150..=200));
}

#[test]
fn only_a_header_that_withdraws_a_witness_is_a_correction() {
    let (mut network, [accepted, missing]) =
        (Network::configure_line(2).start(), [1, 2].map(sign_block));
    network.publish_block(accepted);
    let is_correction = |network: &Network, block: &VerifiedAnnouncement| {
        let header = build_header(block, Some(block.commitment.witness_root));
        network.get_store(1).is_header_correction(&header)
    };
    assert!(!is_correction(&network, &sign_conflict(1)), "a first post");
    [accepted, missing].iter().for_each(|block| network.add_header(1, block));
    assert!(!is_correction(&network, &accepted), "the root that was read");
    assert!(is_correction(&network, &sign_conflict(1)), "another root than the accepted one");
    assert!(is_correction(&network, &missing), "a root before the choice");
    assert!(is_correction(&network, &sign_edited(OTHER_PRODUCER, 1, |_| {})), "another producer");
    post_root(&mut network, 1, &missing);
    assert!(!is_correction(&network, &missing), "a repeat");
}

#[test]
fn new_epoch_removes_the_stored_headers_above_its_finality() {
    let mut network = Network::configure_line(2).start();
    (1..=4).for_each(|height| network.add_header(1, &sign_block(height)));
    network.restart_node(1);
    let turns = network.get_store(1).get_schedule().get_turns().to_vec();
    let view = ChainView { epoch: 1, turns, finalized_height: Some(2), roster_version: None };
    network.call_store(1, |store, now| store.update_chain(now, &view)).unwrap();
    assert_eq!(list_stored_heights(&network, 1), [1, 2]);
}

#[test]
fn full_table_evicts_the_oldest_post_and_no_header_of_a_held_body() {
    let mut network = Network::configure_line(2);
    network.hosts[1].config.commitment_count_max = 64;
    let (mut network, held) = (network.start(), sign_block(20));
    network.publish_block(held);
    network.add_header(1, &held);
    network.call_store(1, |store, _| store.set_body_held(held.commitment.compute_id(), true));
    (101..=300).chain(1..=10).for_each(|height| network.add_header(1, &sign_block(height)));
    let expected = Vec::from_iter((1..=10).chain([20]).chain(183..=300));
    assert_eq!(list_stored_heights(&network, 1), expected);
}
