//! How the duration of a start depends on the number of stored commitments.

use std::hint::black_box;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use witness_commitment::Announcement;

use crate::harness::*;

const COMMITMENT_COUNT: u32 = 2048;

/// Returns the CPU time that this thread spends in `run`, which excludes waits for a busy core.
pub fn measure_cpu_time(run: impl FnOnce()) -> Duration {
    let get_cpu_time = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
    let started_at = get_cpu_time();
    run();
    get_cpu_time() - started_at
}

#[test]
fn a_start_takes_a_fraction_of_the_time_to_verify_all_commitments() {
    let mut network = Network::configure_line(1);
    network.fill_disks(1..=COMMITMENT_COUNT.into());
    let previous_count = Announcement::get_verification_count();
    network.start_node(0);
    let verified_count = Announcement::get_verification_count() - previous_count;
    assert!(
        (1..u64::from(COMMITMENT_COUNT) / 5).contains(&verified_count),
        "the start waits for the verification of {verified_count} stored signatures"
    );
    assert_eq!(network.get_store(0).count_commitments(), COMMITMENT_COUNT as usize);

    let (announcement, chain_id) = (*sign_block(1), network.hosts[0].config.chain_id.clone());
    let verify_signature = || assert!(black_box(announcement).verify(&chain_id).is_ok());
    let (mut verify_duration, mut start_duration) = (Duration::MAX, Duration::MAX);
    for _ in 0..5 {
        let mut network = Network::configure_line(1);
        network.fill_disks(1..=COMMITMENT_COUNT.into());
        start_duration = start_duration.min(measure_cpu_time(|| network.start_node(0)));
        verify_duration = (0..40)
            .map(|_| measure_cpu_time(verify_signature))
            .fold(verify_duration, Duration::min);
    }
    assert!(
        start_duration < verify_duration * COMMITMENT_COUNT / 5,
        "the start takes a fifth or more of the CPU time to verify every stored signature: \
         start_duration {start_duration:?}, verify_duration {verify_duration:?}"
    );
}

#[test]
fn all_stored_commitments_are_verified_after_the_start() {
    let mut network = Network::configure_line(1);
    network.fill_disks(1..=COMMITMENT_COUNT.into());
    network.hosts[0].disk.commitments.values_mut().for_each(|it| it.signature.0[0] ^= 1);
    network.start_node(0);
    network.wait_until(|network| network.get_store(0).count_commitments() == 0);
}

/// Starts node 0 beside a peer. `damage` alters its record of height 1, which is verified last.
fn start_with_damaged_record(damage: fn(&mut Announcement)) -> Network {
    let mut network = Network::configure_line(2);
    network.fill_disks(1..=COMMITMENT_COUNT.into());
    damage(network.hosts[0].disk.commitments.values_mut().next().unwrap());
    network.start_node(0);
    let (store, block) = (network.get_store(0), get_block(&sign_block(1)));
    assert_eq!(store.count_commitments(), COMMITMENT_COUNT as usize);
    assert!(store.get_accepted(block).is_none() && store.find_choice(block).is_none());
    assert!(network.is_accepted(0, &sign_block(2)));
    network
}

const DAMAGES: [fn(&mut Announcement); 2] =
    [|it| it.signature.0[0] ^= 1, |it| it.commitment.witness_root.0[0] ^= 1];

#[test]
fn damaged_stored_commitment_is_replaced_and_proves_no_equivocation() {
    for damage in DAMAGES {
        let mut network = start_with_damaged_record(damage);
        network.start_node(1);
        network.wait_until(|network| network.is_accepted(0, &sign_block(1)));
        assert!((0..2).all(|node| network.get_store(node).count_evidence() == 0));
    }
}

#[test]
fn damaged_stored_commitment_is_not_sent_to_a_peer() {
    for damage in DAMAGES {
        let mut network = start_with_damaged_record(damage);
        network.wipe_node(1);
        network.start_node(1);
        // The harness panics at an offense.
        network.wait_until(|network| network.is_accepted(1, &sign_block(2)));
        assert_eq!(network.get_accepted(1, &sign_block(1)), None);
    }
}

#[test]
fn damaged_stored_commitment_is_not_sent_after_it_was_pruned_unverified() {
    for damage in DAMAGES {
        let mut network = start_with_damaged_record(damage);
        network.call_store(0, |store, now| store.set_finalized_height(now, 10_000));
        assert_eq!(network.get_store(0).count_commitments(), 0);
        network.wipe_node(1);
        network.start_node(1);
        // The harness panics at an offense.
        network.wait_until(|network| network.is_accepted(1, &sign_block(2)));
        assert_eq!(network.get_accepted(1, &sign_block(1)), None);
    }
}

/// Node 2 has the valid commitment. Its digest equals that of node 0, which therefore does not fetch it.
#[test]
fn node_with_a_damaged_signature_permits_no_second_signature_by_a_wiped_peer() {
    let mut network = Network::configure(3, &[(0, 1), (0, 2)]);
    network.fill_disks((1..=1).chain(1000..1000 + u64::from(COMMITMENT_COUNT)));
    let mut network = network.start();
    network.crash_node(1);
    network.crash_node(0);
    let key = CommitmentKey::from(&sign_block(1).commitment);
    network.hosts[0].disk.commitments.get_mut(&key).unwrap().signature.0[0] ^= 1;
    network.hosts[1].disk.commitments.remove(&key);
    network.restart_node(0);
    network.start_node(1);
    network.wait_until(|network| network.get_store(1).check_publish(key.get_block()).is_ok());
    let target = network.get_store(1).check_publish(key.get_block()).unwrap();
    assert_eq!(target.existing, Some(sign_block(1)), "node 1 signs a second witness");
}

/// Node 1 has the block. The tombstone of node 0 identifies it by its signature.
#[test]
fn block_is_recalled_after_its_damaged_root_was_pruned_unverified() {
    let (mut network, block) = (start_with_damaged_record(DAMAGES[1]), sign_block(1));
    network.call_store(0, |store, now| store.set_finalized_height(now, 10_000));
    network.start_node(1);
    network.wait_until_ready(0);
    network.enable_lookups();
    let header = CommitmentKey::from(&block.commitment).into();
    let request = build_lookup_request(header, 1);
    network
        .inject_frame(1, 0, Frame::Store(StoreMessage::LookupRequest(Box::new(request))))
        .unwrap();
    network.advance_time(2000);
    let is_recalled = network.get_store(0).contains_id(&block.commitment.compute_id());
    assert!(is_recalled, "node 0 does not recall the block");
}
