//! P5.

use witness_checker::*;

use crate::fixture::*;

const MIB: u64 = 1 << 20;
const KIB: u64 = 1 << 10;

/// Returns a run in which node 5 has read the given bytes from flooder 3 by the given seconds.
fn build_flood(sections: &str, samples: &[(i64, u64)]) -> Fixture {
    let mut fixture = Fixture::new(&(build_adversary("flood_invalid", &[3], 0) + sections));
    for &(time_s, byte_count) in samples {
        fixture.add_record(time_s * 1000, 5, Event::FloodRead { peer: 3, byte_count });
    }
    fixture
}

#[test]
fn first_minute_allows_16_mib() {
    build_flood("", &[(0, 1), (59, 16 * MIB)]).assert_rules(&[]);
    build_flood("", &[(0, 1), (59, 16 * MIB + 1)]).assert_rules(&[Rule::FloodCapExceeded]);
}

#[test]
fn observed_bytes_count_whatever_the_relay_reports() {
    for (byte_count, expected) in [(16 * MIB, &[][..]), (16 * MIB + 1, &[Rule::FloodCapExceeded])] {
        let mut fixture = build_flood("", &[(0, 1), (30, MIB), (59, 2 * MIB)]);
        for (time_ms, byte_count) in [(1000, 12 * MIB), (40_000, byte_count)] {
            fixture.add_record(time_ms, 5, Event::FloodObserved { peer: 3, byte_count });
        }
        fixture.assert_rules(expected);
    }
}

#[test]
fn later_rate_is_64_kib_per_second() {
    let build =
        |extra| build_flood("", &[(0, 1), (60, 16 * MIB), (160, 16 * MIB + 6400 * KIB + extra)]);
    build(0).assert_rules(&[]);
    build(1).assert_rules(&[Rule::FloodCapExceeded]);
}

#[test]
fn idle_time_accumulates_no_allowance() {
    let build = |byte_count| build_flood("", &[(0, 1), (150, MIB), (190, byte_count)]);
    build(17 * MIB).assert_rules(&[]);
    build(17 * MIB + 1).assert_rules(&[Rule::FloodCapExceeded]);
}

#[test]
fn count_that_the_relay_resets_still_adds_up() {
    build_flood("", &[(0, 9 * MIB), (10, 7 * MIB)]).assert_rules(&[]);
    build_flood("", &[(0, 9 * MIB), (10, 8 * MIB)]).assert_rules(&[Rule::FloodCapExceeded]);
}

#[test]
fn only_a_restart_of_the_reader_starts_a_new_first_minute() {
    let samples = [(0, 1), (60, 15 * MIB), (80, 10 * MIB)];
    build_flood("", &samples).assert_rules(&[Rule::FloodCapExceeded]);
    let crash = build_fault("crash", &[5], "at_ms = 70000, duration_ms = 1000");
    build_flood(&crash, &samples).assert_rules(&[]);
}

#[test]
fn flooders_own_count_exposes_a_relay_that_reports_nothing() {
    let mut fixture = build_flood("", &[]);
    let build_sample = |byte_count| Event::FloodSent { target: 5, byte_count, connection_count: 2 };
    fixture.add_record(30_000, 3, build_sample(48 * MIB));
    fixture.assert_rules(&[]);
    fixture.add_record(31_000, 3, build_sample(49 * MIB));
    fixture.assert_rules(&[Rule::FloodCapExceeded]);
}

#[test]
fn flooders_own_count_may_include_one_receive_buffer_of_a_fixed_mesh() {
    let mut fixture = build_flood("[topology]\nkind = 'random'\ndegree = 4\n", &[]);
    let build_sample = |byte_count| Event::FloodSent { target: 5, byte_count, connection_count: 1 };
    fixture.add_record(30_000, 3, build_sample(56 * MIB));
    fixture.assert_rules(&[]);
    fixture.add_record(31_000, 3, build_sample(57 * MIB));
    fixture.assert_rules(&[Rule::FloodCapExceeded]);
}
