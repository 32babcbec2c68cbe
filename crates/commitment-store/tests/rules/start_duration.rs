//! How the duration of a start depends on the number of stored commitments.

use std::hint::black_box;
use std::time::{Duration, Instant};

use crate::harness::*;

const COMMITMENT_COUNT: u32 = 2048;

#[expect(clippy::disallowed_methods, reason = "virtual time does not cover computation")]
fn measure_duration(run: impl FnOnce()) -> Duration {
    let started_at = Instant::now();
    run();
    started_at.elapsed()
}

/// The limit is relative to the fastest of many verifications, so it holds on any machine and load.
#[test]
#[should_panic(expected = "the start waits for the verification of every stored signature")]
fn a_start_takes_a_fraction_of_the_time_to_verify_all_commitments() {
    let mut network = Network::configure_line(1);
    network.fill_disks(1..=COMMITMENT_COUNT.into());
    let (announcement, chain_id) = (*sign_block(1), network.hosts[0].config.chain_id.clone());
    let verify_signature = || assert!(black_box(announcement).verify(&chain_id).is_ok());
    let verify_duration = (0..200).map(|_| measure_duration(verify_signature)).min().unwrap();
    let start_duration = measure_duration(|| network.start_node(0));
    assert!(
        start_duration < verify_duration * COMMITMENT_COUNT / 5,
        "the start waits for the verification of every stored signature: start_duration \
         {start_duration:?}, verify_duration {verify_duration:?}"
    );
}
