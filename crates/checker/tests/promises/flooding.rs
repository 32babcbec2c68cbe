//! P5.

use witness_checker::*;

use crate::fixture::*;

const MIB: u64 = 1 << 20;
const KIB: u64 = 1 << 10;

/// Returns a run in which node 5 has read the given bytes from flooder 3 by the given seconds.
fn build_flood(sections: &str, samples: &[(i64, u64)]) -> Fixture {
    let mut fixture = Fixture::new(&(build_adversary("flood_invalid", &[3], 0) + sections));
    for &(time_s, byte_count) in samples {
        fixture.add(time_s * 1000, 5, Event::FloodRead { peer: 3, byte_count });
    }
    fixture
}

#[test]
fn first_minute_allows_16_mib() {
    build_flood("", &[(0, 1), (59, 16 * MIB)]).assert_rules(&[]);
    build_flood("", &[(0, 1), (59, 16 * MIB + 1)]).assert_rules(&[Rule::FloodCapExceeded]);
}

#[test]
fn later_rate_is_64_kib_per_second_however_little_the_first_minute_took() {
    let build = |rate| build_flood("", &[(0, 1), (60, MIB), (160, MIB + 100 * rate)]);
    build(64 * KIB).assert_rules(&[]);
    build(66 * KIB).assert_rules(&[Rule::FloodCapExceeded]);
}

#[test]
fn count_that_the_relay_resets_still_adds_up() {
    build_flood("", &[(0, 9 * MIB), (10, 7 * MIB)]).assert_rules(&[]);
    build_flood("", &[(0, 9 * MIB), (10, 8 * MIB)]).assert_rules(&[Rule::FloodCapExceeded]);
}

#[test]
fn honest_peer_has_only_the_total_cap() {
    let mut fixture = Fixture::new("");
    for (time_ms, byte_count) in [(0, 1), (60_000, 2), (61_000, 3 * MIB)] {
        fixture.add(time_ms, 5, Event::FloodRead { peer: 3, byte_count });
    }
    fixture.assert_rules(&[]);
    fixture.add(62_000, 5, Event::FloodRead { peer: 3, byte_count: 17 * MIB });
    fixture.assert_rules(&[Rule::FloodCapExceeded]);
}

#[test]
fn only_a_restart_of_the_reader_starts_a_new_first_minute() {
    let samples = [(0, 1), (60, MIB), (80, 10 * MIB)];
    build_flood("", &samples).assert_rules(&[Rule::FloodCapExceeded]);
    let crash = build_fault("crash", &[5], "at_ms = 70000, duration_ms = 1000");
    build_flood(&crash, &samples).assert_rules(&[]);
}

#[test]
fn flooders_own_count_exposes_a_relay_that_reports_nothing() {
    let mut fixture = build_flood("", &[]);
    let build_sample = |byte_count| Event::FloodSent { target: 5, byte_count, connection_count: 2 };
    fixture.add(30_000, 3, build_sample(48 * MIB));
    fixture.assert_rules(&[]);
    fixture.add(31_000, 3, build_sample(49 * MIB));
    fixture.assert_rules(&[Rule::FloodCapExceeded]);
}
