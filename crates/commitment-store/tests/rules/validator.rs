//! Pins, verdicts and schedule versions.

use crate::harness::*;

/// Node 0 has accepted `sign_block(1)`. Node 1 has no choice, and knows the proof of `sides`.
fn start_equivocated(sides: [VerifiedAnnouncement; 2]) -> Network {
    let mut network = Network::configure_line(2);
    network.hosts[0].disk.apply_record(StoreRecord::Commitment(*sign_block(1)));
    let proof = Equivocation { first: *sides[0], second: *sides[1] };
    network.hosts[1].disk.apply_record(StoreRecord::Equivocation(proof));
    let network = network.start();
    assert_eq!(network.get_state(1, &sides[0]), WitnessState::Equivocated);
    network
}

fn pin_real_root(network: &mut Network, witness_len: Option<u64>) -> Result<(), PinError> {
    let pin = Pin { witness_root: sign_block(1).commitment.witness_root, witness_len };
    network.call_store(1, |store, now| store.pin_commitment(now, get_block(&sign_block(1)), pin))
}

fn sign_false_length() -> VerifiedAnnouncement {
    sign_edited(PRODUCER, 1, |commitment| commitment.witness_len = 11)
}

#[test]
fn pin_needs_the_length_where_both_sides_have_its_root() {
    let mut network = start_equivocated([sign_false_length(), sign_block(1)]);
    let error = PinError::AmbiguousLength { first_len: 11, second_len: 10 };
    assert_eq!(pin_real_root(&mut network, None), Err(error));
    pin_real_root(&mut network, Some(10)).unwrap();
    assert!(network.is_accepted(1, &sign_block(1)));
}

#[test]
fn pin_of_a_false_length_is_corrected_until_the_body_is_complete() {
    let mut network = start_equivocated([sign_false_length(), sign_conflict(1)]);
    pin_real_root(&mut network, None).unwrap();
    assert!(network.is_accepted(1, &sign_false_length()));
    pin_real_root(&mut network, Some(10)).unwrap();
    network.advance_time(50);
    network.restart_node(1);
    assert!(network.is_accepted(1, &sign_block(1)));

    network
        .call_store(1, |store, _| store.set_body_held(sign_block(1).commitment.compute_id(), true));
    assert!(matches!(pin_real_root(&mut network, Some(11)), Err(PinError::OtherAccepted { .. })));
}

#[test]
fn pin_of_an_unknown_side_survives_a_restart() {
    let third = sign_edited(PRODUCER, 1, |commitment| commitment.witness_root = Hash([9; 32]));
    let mut network = start_equivocated([third, sign_conflict(1)]);
    network.disconnect_nodes(0, 1);
    pin_real_root(&mut network, None).unwrap();
    network.restart_node(1);
    assert!(network.is_accepted(1, &sign_block(1)));
}

#[test]
fn evidence_id_is_not_reused_after_a_corrected_verdict_and_a_restart() {
    let (mut network, block) = (Network::configure_line(1).start(), sign_block(1));
    network.publish_block(block);
    let submit_verdict = |network: &mut Network, verdict| {
        network.call_store(0, |store, _| store.submit_verdict(get_block(&block), None, verdict))
    };
    network.add_header(0, &block);
    assert_eq!(
        submit_verdict(&mut network, Verdict::Invalid),
        Err(VerdictError::NotRead { state: WitnessState::Downloading })
    );
    for expected_id in 1..=2 {
        for is_held in [true, false] {
            network.call_store(0, |store, _| {
                store.set_body_held(block.commitment.compute_id(), is_held)
            });
        }
        submit_verdict(&mut network, Verdict::Invalid).unwrap();
        assert_eq!(network.get_store(0).list_evidence(0, 9)[0].id, expected_id);
        submit_verdict(&mut network, Verdict::Valid).unwrap();
        network.restart_node(0);
        assert_eq!(network.get_store(0).list_evidence(0, 9), []);
    }
}

#[test]
fn lower_schedule_version_reports_the_heights_that_it_did_not_change() {
    let mut network = Network::configure_line(1).start();
    assert_eq!(network.update_schedule(0, &build_update(7, 10, 20, OTHER_PRODUCER)), []);
    let overriding = network.update_schedule(0, &build_update(6, 15, 30, PRODUCER));
    let ranges: Vec<_> =
        overriding.iter().map(|it| (it.first_height, it.last_height, it.version)).collect();
    assert_eq!(ranges, [(15, 20, 7)]);
    assert_eq!(network.update_schedule(0, &build_update(6, 10, 14, OTHER_PRODUCER)), []);
}

#[test]
fn pin_of_a_tentative_choice_is_refused() {
    let mut network = Network::configure_line(3).start();
    network.hosts[0].reply_filter = Some(Box::new(|reply| reply.is_lagging = true));
    network.restart_node(1);
    let block = sign_block(2_000_000);
    [0, 2].into_iter().for_each(|node| network.hosts[node].is_paused = true);
    network.update_schedule(1, &build_update(1, 2_000_000, 2_000_000, PRODUCER));
    network.inject_announcement(0, 1, block);
    assert!(network.get_store(1).find_choice(get_block(&block)).is_some());
    assert!(!network.is_accepted(1, &block));
    let pin = Pin { witness_root: block.commitment.witness_root, witness_len: None };
    let result =
        network.call_store(1, |store, now| store.pin_commitment(now, get_block(&block), pin));
    assert_eq!(result, Err(PinError::NotReady));
}

#[test]
fn pin_accepts_nothing_at_a_final_height() {
    let mut network = start_equivocated([sign_conflict(1), sign_block(1)]);
    network.call_store(1, |store, now| store.set_finalized_height(now, 20));
    let error = PinError::Finalized { height: 1, finalized_height: 20 };
    assert_eq!(pin_real_root(&mut network, None), Err(error));
    assert_eq!(network.get_accepted(1, &sign_block(1)), None);
}

#[test]
fn state_is_not_terminal_while_a_pinned_side_is_fetched() {
    let third = sign_edited(PRODUCER, 1, |commitment| commitment.witness_root = Hash([9; 32]));
    let mut network = start_equivocated([third, sign_conflict(1)]);
    pin_real_root(&mut network, None).unwrap();
    assert_eq!(network.get_state(1, &third), WitnessState::AwaitingCommitment);
}

#[test]
fn final_block_is_not_pruned_while_its_witness_can_still_be_delivered() {
    let (mut network, block) = (Network::configure_line(2).start(), sign_block(1));
    network.publish_block(block);
    network.call_store(1, |store, now| store.set_finalized_height(now, 2));
    assert_eq!(network.get_state(1, &block), WitnessState::AwaitingHeader);
    network.add_header(1, &block);
    let state = network.get_store(1).get_state(get_block(&block), BodyState::Downloading);
    assert_eq!(state, WitnessState::Downloading);
    assert_eq!(network.get_state(1, &sign_block(2)), WitnessState::Pruned);
}

#[test]
fn pinned_side_that_arrives_after_finality_is_not_delivered() {
    let third = sign_edited(PRODUCER, 1, |commitment| commitment.witness_root = Hash([9; 32]));
    let mut network = start_equivocated([third, sign_conflict(1)]);
    network.add_header(1, &third);
    pin_real_root(&mut network, None).unwrap();
    network.call_store(1, |store, now| store.set_finalized_height(now, 20));
    network.inject_announcement(0, 1, sign_block(1));
    assert_eq!(network.get_state(1, &third), WitnessState::Pruned);
    assert_eq!(network.get_accepted(1, &third), None);
}
