//! A header's `witness_root` decides which commitment is chosen and delivered.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::harness::*;

pub fn build_header(block: &VerifiedAnnouncement, witness_root: Option<Hash>) -> PostedHeader {
    let Commitment { height, block_hash, producer, .. } = block.commitment;
    PostedHeader { height, block_hash, producer, witness_root }
}

/// Posts the header of `block` with its root.
pub fn post_root(network: &mut Network, node: usize, block: &VerifiedAnnouncement) {
    let header = build_header(block, Some(block.commitment.witness_root));
    network.call_store(node, |store, now| store.add_header(now, header));
}

pub fn get_delivered(network: &Network, node: usize, block: BlockId) -> Option<Commitment> {
    network.get_store(node).get_deliverable(block).map(|it| *it.get_commitment())
}

#[track_caller]
fn assert_delivers(network: &Network, node: usize, expected: &VerifiedAnnouncement) {
    assert_eq!(get_delivered(network, node, get_block(expected)), Some(expected.commitment));
}

/// Returns a network whose node 1 has started, and gets no reply from its only peer.
fn start_without_catch_up() -> Network {
    let mut network = Network::configure_line(2).start();
    network.wipe_node(1);
    network.hosts[0].is_paused = true;
    network.start_node(1);
    network.advance_time(100);
    assert!(!network.get_store(1).is_caught_up(1));
    network
}

fn build_pin(side: &VerifiedAnnouncement, witness_len: Option<u64>) -> Pin {
    Pin { witness_root: side.commitment.witness_root, witness_len }
}

/// The header, the block and the other side arrive in every order, with and without catch-up.
#[test]
fn only_the_root_of_the_header_is_delivered_in_every_order() {
    #[derive(Clone, Copy, Debug, PartialEq)]
    enum Input {
        Root,
        Block,
        Other,
    }
    use Input::*;
    let (block, other) = (sign_block(1), sign_conflict(1));
    let orders = [
        [Root, Block, Other],
        [Root, Other, Block],
        [Block, Root, Other],
        [Block, Other, Root],
        [Other, Root, Block],
        [Other, Block, Root],
    ];
    for (order, is_ready) in orders.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut network =
            if is_ready { Network::configure_line(2).start() } else { start_without_catch_up() };
        for input in order {
            match input {
                Root => post_root(&mut network, 1, &block),
                Block => _ = network.inject_announcement(0, 1, block),
                Other => _ = network.inject_announcement(0, 1, other),
            }
            assert_ne!(get_delivered(&network, 1, get_block(&block)), Some(other.commitment));
        }
        let (store, context) = (network.get_store(1), format!("{order:?}, is_ready {is_ready}"));
        assert_eq!(store.list_evidence(0, 9).len(), 1, "{context}");
        if is_ready && order[0] == Other {
            assert!(network.is_accepted(1, &other), "{context}");
            assert_eq!(network.get_state(1, &block), WitnessState::HeaderMismatch, "{context}");
            assert!(store.find_root_conflict(get_block(&block)).is_some(), "{context}");
        } else {
            assert_delivers(&network, 1, &block);
            assert_eq!(network.hosts[1].disk.commitments.len(), 1, "{context}");
        }
    }
}

#[test]
fn header_without_a_root_waits_for_catch_up() {
    let (mut network, block) = (start_without_catch_up(), sign_block(1));
    network.add_header(1, &block);
    network.inject_announcement(0, 1, block);
    assert_eq!(get_delivered(&network, 1, get_block(&block)), None);
    post_root(&mut network, 1, &block);
    assert_delivers(&network, 1, &block);
    network.add_header(1, &block);
    assert_delivers(&network, 1, &block);
}

#[test]
fn catch_up_does_not_make_another_root_final() {
    let (mut network, block, other) = (start_without_catch_up(), sign_block(1), sign_conflict(1));
    network.inject_announcement(0, 1, other);
    post_root(&mut network, 1, &block);
    network.hosts[0].is_paused = false;
    network.wait_until_ready(1);
    network.advance_time(1000);
    assert_eq!(network.get_accepted(1, &other), None);
    assert_eq!(network.get_state(1, &block), WitnessState::AwaitingCommitment);
    // A repeat costs no verification, and is charged to its sender.
    assert_eq!(network.inject_announcement(0, 1, other), FrameClass::Control);
}

#[test]
fn corrected_root_admits_the_rejected_commitment_and_replaces_no_choice() {
    let (mut network, block, wrong) = (start_without_catch_up(), sign_block(1), sign_conflict(1));
    post_root(&mut network, 1, &wrong);
    network.inject_announcement(0, 1, block);
    assert_eq!(network.get_accepted(1, &block), None);
    post_root(&mut network, 1, &block);
    assert_delivers(&network, 1, &block);

    post_root(&mut network, 1, &wrong);
    network.inject_announcement(0, 1, wrong);
    assert_eq!(get_delivered(&network, 1, get_block(&block)), None);
    assert!(network.is_accepted(1, &block));
    post_root(&mut network, 1, &block);
    assert_delivers(&network, 1, &block);
}

#[test]
fn root_that_neither_side_of_a_proof_has_is_requested_from_peers() {
    let block = sign_edited(PRODUCER, 1, |it| it.witness_root = Hash([4; 32]));
    let mut network = Network::configure_line(2).start();
    network.disconnect_nodes(0, 1);
    network.publish_block(block);
    network.connect_nodes(0, 1);
    let proof = Box::new(Equivocation { first: *sign_block(1), second: *sign_conflict(1) });
    network.inject_frame(0, 1, Frame::Store(StoreMessage::Equivocation(proof))).unwrap();
    network.advance_time(1000);
    assert_eq!(network.get_state(1, &block), WitnessState::Equivocated);
    post_root(&mut network, 1, &block);
    network.advance_time(1000);
    assert_delivers(&network, 1, &block);
}

#[test]
fn two_lengths_of_the_root_need_a_pin_that_agrees_with_the_header() {
    let (block, longer) = (sign_block(1), sign_edited(PRODUCER, 1, |it| it.witness_len = 11));
    let mut network = start_without_catch_up();
    [longer, block].into_iter().for_each(|it| _ = network.inject_announcement(0, 1, it));
    post_root(&mut network, 1, &block);
    assert_eq!(network.get_state(1, &block), WitnessState::Equivocated);

    let mut pin_side =
        |pin| network.call_store(1, |store, now| store.pin_commitment(now, get_block(&block), pin));
    let header_root = block.commitment.witness_root;
    let other_pin = build_pin(&sign_conflict(1), None);
    assert_eq!(pin_side(other_pin), Err(PinError::OtherHeaderRoot { header_root }));
    pin_side(build_pin(&block, Some(10))).unwrap();
    assert_delivers(&network, 1, &block);
}

#[test]
fn root_does_not_replace_a_choice_that_has_only_a_tombstone() {
    let (accepted, stated) = (sign_block(1), sign_conflict(1));
    let mut network = Network::configure_line(2);
    network.hosts[1].config.commitment_count_max = 64;
    let mut network = network.start();
    (1..=80).for_each(|height| network.publish_block(sign_block(height)));
    assert_eq!(network.get_accepted(1, &accepted), None);
    post_root(&mut network, 1, &stated);
    for side in [stated, accepted, stated] {
        network.inject_announcement(0, 1, side);
        assert_eq!(get_delivered(&network, 1, get_block(&stated)), None);
    }
    assert!(network.is_accepted(1, &accepted));
}

#[test]
fn root_of_a_replaced_producer_does_not_apply_to_its_successor() {
    let successor = sign_edited(OTHER_PRODUCER, 1, |it| it.witness_root = Hash([5; 32]));
    let mut network = Network::configure_line(2).start();
    post_root(&mut network, 1, &sign_block(1));
    network.update_schedule(1, &build_update(2, 1, 5, OTHER_PRODUCER));
    network.inject_announcement(0, 1, successor);
    assert_eq!(network.get_state(1, &successor), WitnessState::HeaderMismatch);
    network.add_header(1, &successor);
    assert_delivers(&network, 1, &successor);
}

#[test]
fn root_permits_no_early_signature_and_keeps_a_rejected_one_known() {
    let (mut network, block, other) = (start_without_catch_up(), sign_block(1), sign_conflict(1));
    post_root(&mut network, 1, &block);
    let check_publish = |it: &Network| it.get_store(1).check_publish(get_block(&block));
    assert_eq!(check_publish(&network).unwrap_err(), PublishError::NotReady);
    network.inject_announcement(0, 1, other);
    network.hosts[0].is_paused = false;
    network.wait_until(|it| check_publish(it).is_ok());
    let target = check_publish(&network).unwrap();
    assert_eq!(target.header_root, Some(block.commitment.witness_root));
    assert_eq!(target.existing, Some(other));
}

/// Applies one random input about height 1 to node 1. `posted_root` is the root that its header must have.
fn apply_random_input(
    network: &mut Network,
    random: &mut ChaCha8Rng,
    posted_root: &mut Option<Hash>,
) {
    let mut draw_side = || {
        let (root, witness_len) = (random.random_range(2..5), random.random_range(10..12));
        sign_edited(PRODUCER, 1, |it| {
            (it.witness_root, it.witness_len) = (Hash([root; 32]), witness_len)
        })
    };
    let (side, other) = (draw_side(), draw_side());
    match random.random_range(0..11) {
        0 | 1 => {
            post_root(network, 1, &side);
            *posted_root = Some(side.commitment.witness_root);
        }
        2 => network.add_header(1, &side),
        3 | 4 => _ = network.inject_announcement(0, 1, side),
        5 if side != other => {
            let proof = Box::new(Equivocation { first: *side, second: *other });
            network.inject_frame(0, 1, Frame::Store(StoreMessage::Equivocation(proof))).unwrap();
        }
        6 => {
            let pin = build_pin(&side, Some(side.commitment.witness_len));
            _ = network
                .call_store(1, |store, now| store.pin_commitment(now, get_block(&side), pin));
        }
        7 => {
            let version = network.get_store(1).get_schedule().get_turns()[0].version + 1;
            let signer = if random.random_bool(0.3) { OTHER_PRODUCER } else { PRODUCER };
            network.update_schedule(1, &build_update(version, 1, 5, signer));
        }
        8 => {
            let epoch = network.get_store(1).get_chain_view().epoch + 1;
            let view = ChainView::from_schedule(epoch, &build_update(1, 1, 5, PRODUCER));
            network.call_store(1, |store, now| store.update_chain(now, &view)).unwrap();
            *posted_root = None;
        }
        9 => {
            network.crash_node(1);
            network.start_node(1);
        }
        _ => network.advance_time(200),
    }
}

#[test]
fn random_inputs_deliver_one_root_and_only_the_posted_one() {
    let mut delivery_count = 0;
    for seed in 0..300 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut network = Network::configure_line(2);
        (0..2).for_each(|node| network.start_node(node));
        let (mut posted_root, mut delivered_root) = (None, None);
        for _ in 0..30 {
            apply_random_input(&mut network, &mut random, &mut posted_root);
            if let Some(commitment) = get_delivered(&network, 1, get_block(&sign_block(1))) {
                let root = commitment.witness_root;
                assert_eq!(posted_root.unwrap_or(root), root, "seed is {seed}");
                assert_eq!(*delivered_root.get_or_insert(root), root, "seed is {seed}");
                delivery_count += 1;
            }
        }
    }
    assert!(delivery_count > 1000, "delivery_count is {delivery_count}");
}

#[test]
fn root_in_a_copy_of_the_store_selects_no_side_until_it_is_posted_again() {
    let (mut network, outdated, block) =
        (Network::configure_line(2).start(), sign_conflict(1), sign_block(1));
    post_root(&mut network, 1, &outdated);
    network.crash_node(1);
    network.publish_block(block);
    network.hosts[1].disk.has_lost_data = true;
    network.start_node(1);
    network.inject_announcement(0, 1, outdated);
    network.advance_time(3000);
    network.add_header(1, &block);
    assert_eq!(get_delivered(&network, 1, get_block(&block)), None);
    post_root(&mut network, 1, &block);
    network.advance_time(1000);
    assert_delivers(&network, 1, &block);
}

/// Restores node 1 from a copy in which `select_side` has chosen a side that was corrected later. That
/// side then reaches the node, in the first start with the copy or after a further restart.
fn assert_outdated_side_is_not_chosen(select_side: fn(&mut Network, &VerifiedAnnouncement)) {
    let outdated = sign_edited(PRODUCER, 1, |it| it.witness_root = Hash([4; 32]));
    for restart_count in 1..=2 {
        let mut network = Network::configure_line(2).start();
        select_side(&mut network, &outdated);
        let backup = network.hosts[1].disk.clone();
        network.restore_node(1, backup);
        network.publish_block(sign_block(1));
        for _ in 0..restart_count {
            network.crash_node(1);
            network.start_node(1);
            network.update_schedule(1, &build_update(1, 1, 10, PRODUCER));
            network.advance_time(5000);
            assert!(!network.hosts[1].disk.has_lost_data);
        }
        network.inject_announcement(0, 1, outdated);
        network.advance_time(1000);
        assert!(!network.is_accepted(1, &outdated), "restart_count is {restart_count}");
        post_root(&mut network, 1, &sign_block(1));
        network.advance_time(1000);
        assert_delivers(&network, 1, &sign_block(1));
    }
}

#[test]
fn root_in_a_copy_of_the_store_selects_no_side_after_a_further_restart() {
    assert_outdated_side_is_not_chosen(|network, side| post_root(network, 1, side));
}

#[test]
fn pin_in_a_copy_of_the_store_selects_no_side() {
    assert_outdated_side_is_not_chosen(|network, side| {
        let proof = Equivocation { first: *sign_block(1), second: *sign_conflict(1) };
        let frame = Frame::Store(StoreMessage::Equivocation(Box::new(proof)));
        network.inject_frame(0, 1, frame).unwrap();
        let pin = Pin { witness_root: side.commitment.witness_root, witness_len: None };
        network
            .call_store(1, |store, now| store.pin_commitment(now, get_block(side), pin))
            .unwrap();
    });
}

#[test]
fn root_that_is_posted_again_to_a_copy_of_the_store_survives_a_restart() {
    let (mut network, block) = (Network::configure_line(2).start(), sign_block(1));
    post_root(&mut network, 1, &block);
    let backup = network.hosts[1].disk.clone();
    network.restore_node(1, backup);
    network.start_node(1);
    post_root(&mut network, 1, &block);
    network.update_schedule(1, &build_update(1, 1, 10, PRODUCER));
    network.advance_time(5000);
    network.restart_node(1);
    let header_root = network.get_store(1).get_header_root(get_block(&block));
    assert_eq!(header_root, Some(block.commitment.witness_root));
}

#[test]
fn root_in_a_copy_of_the_store_releases_no_witness_before_the_current_view() {
    let (mut network, block) = (Network::configure_line(2).start(), sign_block(1));
    post_root(&mut network, 1, &block);
    network.publish_block(block);
    assert_delivers(&network, 1, &block);
    let backup = network.hosts[1].disk.clone();
    network.restore_node(1, backup);
    network.start_node(1);
    // A failover may have replaced the producer since the backup.
    assert_eq!(get_delivered(&network, 1, get_block(&block)), None);
    post_root(&mut network, 1, &block);
    assert_delivers(&network, 1, &block);
}

#[test]
fn root_that_is_posted_after_a_loss_survives_restarts_during_the_recovery() {
    let (mut network, conflict) = (Network::configure_line(2).start(), sign_conflict(1));
    network.crash_node(0);
    network.restore_node(1, network.hosts[1].disk.clone());
    network.start_node(1);
    post_root(&mut network, 1, &sign_block(1));
    network.advance_time(5000);
    network.crash_node(1);
    (0..2).for_each(|node| network.start_node(node));
    network.update_schedule(1, &build_update(1, 1, 10, PRODUCER));
    network.advance_time(5000);
    assert!(network.hosts[1].disk.has_caught_up);
    network.restart_node(1);
    network.inject_announcement(0, 1, conflict);
    network.advance_time(1000);
    assert!(!network.is_accepted(1, &conflict));
}
