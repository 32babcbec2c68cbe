//! A verdict applies to the bytes that were delivered.

use crate::harness::*;

const READER: usize = 1;

fn sign_successor() -> VerifiedAnnouncement {
    sign_edited(OTHER_PRODUCER, 1, |commitment| commitment.witness_root = Hash([7; 32]))
}

/// Makes the witness of `block` available at `READER`.
fn receive_witness(network: &mut Network, block: VerifiedAnnouncement) {
    network.publish_block(block);
    network.add_header(READER, &block);
    network.call_store(READER, |store, _| store.set_body_held(block.commitment.compute_id(), true));
}

fn record_read(network: &mut Network) {
    network.call_store(READER, |store, _| store.record_read(get_block(&sign_block(1))));
}

/// `READER` has read the witness of `sign_block(1)`.
fn start_after_read() -> Network {
    let mut network = Network::configure_line(2).start();
    receive_witness(&mut network, sign_block(1));
    record_read(&mut network);
    network
}

fn replace_producer(network: &mut Network) {
    (0..2)
        .for_each(|node| _ = network.update_schedule(node, &build_update(2, 1, 5, OTHER_PRODUCER)));
}

fn submit_verdict(
    network: &mut Network,
    subject: Option<VerifiedAnnouncement>,
    verdict: Verdict,
) -> Result<(), VerdictError> {
    let (block, root) = (get_block(&sign_block(1)), subject.map(|it| it.commitment.witness_root));
    network.call_store(READER, |store, _| store.submit_verdict(block, root, verdict))
}

fn list_offenders(network: &Network) -> Vec<PublicKey> {
    network.get_store(READER).list_evidence(0, 9).iter().map(|item| item.offender).collect()
}

#[test]
fn verdict_after_a_failover_blames_the_producer_whose_witness_was_read() {
    for has_successor_witness in [false, true] {
        let mut network = start_after_read();
        replace_producer(&mut network);
        if has_successor_witness {
            receive_witness(&mut network, sign_successor());
        }
        submit_verdict(&mut network, None, Verdict::Invalid).unwrap();
        assert_eq!(list_offenders(&network), [sign_block(1).commitment.producer]);
    }
}

#[test]
fn verdict_needs_the_root_if_two_witnesses_of_the_block_were_read() {
    let mut network = start_after_read();
    replace_producer(&mut network);
    receive_witness(&mut network, sign_successor());
    record_read(&mut network);
    submit_verdict(&mut network, None, Verdict::Valid).unwrap();
    let error = submit_verdict(&mut network, None, Verdict::Invalid).unwrap_err();
    assert!(error.to_string().contains("add witness_root"), "{error}");
    assert_eq!(list_offenders(&network), []);

    submit_verdict(&mut network, Some(sign_block(1)), Verdict::Invalid).unwrap();
    submit_verdict(&mut network, Some(sign_successor()), Verdict::Valid).unwrap();
    submit_verdict(&mut network, Some(sign_conflict(1)), Verdict::Valid).unwrap_err();
    assert_eq!(list_offenders(&network), [sign_block(1).commitment.producer]);
}

#[test]
fn read_that_never_completed_is_no_subject_of_a_verdict() {
    let mut network = Network::configure_line(2).start();
    network.publish_block(sign_block(1));
    network.add_header(READER, &sign_block(1));
    record_read(&mut network);
    replace_producer(&mut network);
    receive_witness(&mut network, sign_successor());
    submit_verdict(&mut network, None, Verdict::Invalid).unwrap_err();
    record_read(&mut network);
    submit_verdict(&mut network, None, Verdict::Invalid).unwrap();
    assert_eq!(list_offenders(&network), [sign_successor().commitment.producer]);
}

#[test]
fn verdict_is_recorded_and_corrected_across_restarts_without_the_body() {
    let mut network = start_after_read();
    network.restart_node(READER);
    submit_verdict(&mut network, None, Verdict::Invalid).unwrap();
    assert_eq!(list_offenders(&network), [sign_block(1).commitment.producer]);
    network.restart_node(READER);
    network.call_store(READER, |store, now| store.set_finalized_height(now, 5000));
    submit_verdict(&mut network, None, Verdict::Valid).unwrap();
    assert_eq!(list_offenders(&network), []);
}

#[test]
fn verdict_with_a_root_is_recorded_after_a_disk_loss() {
    let mut network = start_after_read();
    network.wipe_node(READER);
    network.restart_node(READER);
    submit_verdict(&mut network, Some(sign_block(1)), Verdict::Invalid).unwrap();
    assert_eq!(list_offenders(&network), [sign_block(1).commitment.producer]);
}

#[test]
fn verdict_that_may_mean_the_successor_does_not_blame_the_replaced_producer() {
    for is_streaming in [true, false] {
        let mut network = start_after_read();
        if !is_streaming {
            network.restart_node(READER);
        }
        replace_producer(&mut network);
        network.publish_block(sign_successor());
        network.add_header(READER, &sign_successor());
        if is_streaming {
            record_read(&mut network);
        }
        submit_verdict(&mut network, None, Verdict::Invalid).unwrap_err();
        assert_eq!(list_offenders(&network), []);
    }
}

#[test]
fn verdict_with_a_root_is_recorded_after_a_disk_loss_and_a_failover() {
    let mut network = start_after_read();
    replace_producer(&mut network);
    network.wipe_node(READER);
    network.hosts[READER].disk.schedule = network.hosts[0].disk.schedule.clone();
    network.restart_node(READER);
    network.enable_lookups();
    let block = sign_block(1);
    network.add_header(READER, &block);
    let (witness_root, state) = (block.commitment.witness_root, WitnessState::AwaitingCommitment);
    let result = submit_verdict(&mut network, Some(block), Verdict::Invalid);
    assert_eq!(result, Err(VerdictError::UnknownRoot { witness_root, state }));
    network.advance_time(20_000);
    submit_verdict(&mut network, Some(sign_conflict(1)), Verdict::Invalid).unwrap_err();
    submit_verdict(&mut network, Some(block), Verdict::Invalid).unwrap();
    assert_eq!(list_offenders(&network), [block.commitment.producer]);
    assert_eq!(network.get_store(READER).count_commitments(), 0);
}

#[test]
fn verdict_on_the_side_that_was_read_before_a_disk_loss_is_recorded_after_a_pin_of_the_other() {
    let (mut network, conflict) = (start_after_read(), sign_conflict(1));
    network.inject_announcement(READER, 0, conflict);
    network.wipe_node(READER);
    network.restart_node(READER);
    let pin = Pin { witness_root: conflict.commitment.witness_root, witness_len: None };
    network
        .call_store(READER, |store, now| store.pin_commitment(now, get_block(&conflict), pin))
        .unwrap();
    submit_verdict(&mut network, Some(sign_block(1)), Verdict::Invalid).unwrap();
    let evidence = network.get_store(READER).list_evidence(0, 9);
    assert_eq!(
        evidence.last().unwrap().offense,
        Offense::InvalidWitness { commitment: *sign_block(1) }
    );
}

/// The first attempt must be retryable, and the second must blame the producer.
fn assert_recorded_after_lookup(mut network: Network) {
    let block = sign_block(1);
    network.enable_lookups();
    let (witness_root, state) = (block.commitment.witness_root, WitnessState::AwaitingCommitment);
    let result = submit_verdict(&mut network, Some(block), Verdict::Invalid);
    assert_eq!(result, Err(VerdictError::UnknownRoot { witness_root, state }));
    network.advance_time(20_000);
    submit_verdict(&mut network, Some(sign_conflict(1)), Verdict::Invalid).unwrap_err();
    submit_verdict(&mut network, Some(block), Verdict::Invalid).unwrap();
    assert_eq!(list_offenders(&network), [block.commitment.producer]);
}

#[test]
fn verdict_finds_a_commitment_that_only_a_distant_node_has() {
    let mut network = Network::configure(3, &[(0, 2), (2, READER)]);
    let block = sign_block(1);
    network.hosts[0].disk.commitments.insert((&block.commitment).into(), *block);
    network.hosts[2].disk.finalized_height = Some(20);
    assert_recorded_after_lookup(network.start());
}

#[test]
fn verdict_on_a_final_block_is_recorded_after_a_disk_loss() {
    // The peer has the commitment, or only its tombstone.
    for finalized_height in [1, 5000] {
        let mut network = start_after_read();
        network.wipe_node(READER);
        network.start_node(READER);
        for node in 0..2 {
            network
                .call_store(node, |store, now| store.set_finalized_height(now, finalized_height));
        }
        network.wait_until_ready(READER);
        assert_recorded_after_lookup(network);
    }
}

#[test]
fn verdict_with_a_root_is_recorded_from_a_tombstone() {
    let mut network = start_after_read();
    network.restart_node(READER);
    network.call_store(READER, |store, now| store.set_finalized_height(now, 5000));
    let (witness_root, state) = (sign_conflict(1).commitment.witness_root, WitnessState::Pruned);
    let result = submit_verdict(&mut network, Some(sign_conflict(1)), Verdict::Invalid);
    assert_eq!(result, Err(VerdictError::UnknownRoot { witness_root, state }));
    submit_verdict(&mut network, Some(sign_block(1)), Verdict::Invalid).unwrap();
    assert_eq!(list_offenders(&network), [sign_block(1).commitment.producer]);
}
