//! The decisions of the socket policy for given samples.

use witness_primitives::MIB;
use witness_primitives::socket_policy::Algorithm::{self, Bbr, Cubic};
use witness_primitives::socket_policy::{AlgorithmSetting, SocketPolicy, TcpState};

/// A connection without unsent bytes.
fn build_state(rtt_ms: u64, min_rtt_ms: u64) -> TcpState {
    TcpState {
        smoothed_rtt_us: rtt_ms * 1000,
        min_rtt_us: min_rtt_ms * 1000,
        ..TcpState::default()
    }
}

fn add_backlog(state: TcpState) -> TcpState {
    TcpState { has_unsent_bytes: true, ..state }
}

fn add_loss(state: TcpState, lost_packet_count: u64, sent_mib: u64) -> TcpState {
    TcpState { lost_packet_count, carried_bytes: [0, sent_mib * MIB], ..state }
}

/// Each row has the time in ms, the sample, and the expected restart.
#[track_caller]
fn assert_restarts(setting: AlgorithmSetting, rows: &[(u64, TcpState, Option<Algorithm>)]) {
    let mut policy = SocketPolicy::new(0, setting, rows[0].1.min_rtt_us);
    for (time_ms, state, expected) in rows {
        assert_eq!(
            policy.update_state(time_ms * 1000, state).restart,
            *expected,
            "at {time_ms} ms"
        );
    }
}

#[test]
fn restarts_bbr_each_second_and_sooner_while_data_waits() {
    let (idle, busy) = (build_state(50, 50), add_backlog(build_state(50, 50)));
    let rows =
        [(500, idle, None), (1000, idle, Some(Bbr)), (1050, busy, None), (1100, busy, Some(Bbr))];
    assert_restarts(AlgorithmSetting::Automatic, &rows);
    assert_restarts(
        AlgorithmSetting::Other,
        &rows.map(|(time_ms, state, _)| (time_ms, state, None)),
    );
}

#[test]
fn short_path_has_bbr_only_while_it_loses_packets() {
    let short = build_state(2, 2);
    let rows = [
        (100, add_backlog(short), None),
        // DSACKs show these retransmissions to be spurious.
        (200, add_loss(short, 50, 1), None),
        (300, add_loss(short, 1, 2), None),
        (400, add_loss(short, 3, 3), None),
        (500, TcpState { is_recovering: true, ..add_loss(short, 3, 4) }, Some(Bbr)),
        (600, add_loss(short, 3, 67), None),
        (700, add_loss(short, 3, 68), Some(Cubic)),
        (5000, add_loss(short, 4, 100), None),
    ];
    assert_restarts(AlgorithmSetting::Automatic, &rows);
}

#[test]
fn avoids_bbr_while_a_stale_minimum_round_trip_causes_a_backlog() {
    let stale = build_state(25, 2);
    let rows = [
        (100, build_state(3, 2), None),
        (200, add_backlog(stale), Some(Cubic)),
        (300, stale, None),
        (1200, add_backlog(stale), Some(Cubic)),
        (2200, stale, Some(Bbr)),
        (2300, add_backlog(stale), Some(Cubic)),
        (2400, add_backlog(build_state(25, 25)), Some(Bbr)),
    ];
    assert_restarts(AlgorithmSetting::Bbr, &rows);
}

#[test]
fn delayed_acknowledgements_are_no_longer_path() {
    let rows = [1000, 2000, 3000].map(|time_ms| (time_ms, build_state(44, 4), Some(Bbr)));
    assert_restarts(AlgorithmSetting::Bbr, &rows);
}

#[test]
fn restart_waits_for_the_end_of_loss_recovery() {
    let open = build_state(200, 200);
    let recovering = TcpState { is_recovering: true, ..open };
    let rows =
        [(1000, recovering, None), (2000, add_backlog(recovering), None), (2100, open, Some(Bbr))];
    assert_restarts(AlgorithmSetting::Automatic, &rows);
}

#[test]
fn asks_for_a_new_connection_only_if_a_longer_path_has_random_loss() {
    for (is_lengthened, rtt_ms, loss_count, expected_ms) in [
        (true, 120, 5, Some(1700)),
        (true, 120, 0, None),
        (true, 80, 5, None),
        (false, 120, 5, None),
        (true, 120, 50, None),
    ] {
        let mut policy = SocketPolicy::new(0, AlgorithmSetting::Automatic, 40_000);
        policy.handle_path_change(0, is_lengthened);
        let replacement_ms = (100..10_000).step_by(100).find(|time_ms| {
            let state =
                add_loss(build_state(rtt_ms, 40), loss_count * time_ms / 100, time_ms / 100);
            policy.update_state(time_ms * 1000, &add_backlog(state));
            policy.needs_replacement()
        });
        assert_eq!(
            replacement_ms, expected_ms,
            "{is_lengthened}, {rtt_ms} ms, {loss_count} losses"
        );
    }
}

#[test]
fn enlarges_each_buffer_once_when_it_carries_half_of_it_in_a_round_trip() {
    let mut policy = SocketPolicy::new(0, AlgorithmSetting::Other, 0);
    for (time_ms, rtt_ms, carried_kib, expected) in [
        (100, 2, [12_000, 12_000], [false, false]),
        (200, 2000, [12_500, 12_500], [false, false]),
        (300, 200, [14_000, 12_600], [true, false]),
        (400, 200, [16_000, 15_000], [false, true]),
    ] {
        let carried_bytes = carried_kib.map(|kib| kib << 10);
        let state = TcpState { carried_bytes, ..build_state(rtt_ms, rtt_ms) };
        assert_eq!(
            policy.update_state(time_ms * 1000, &state).enlarges_buffers,
            expected,
            "at {time_ms} ms"
        );
    }
}

#[test]
fn restarts_cubic_at_every_sample_only_if_a_longer_path_has_random_loss() {
    for (lost_packet_count, expected) in [(4, Some(Cubic)), (400, None)] {
        let idle = add_loss(build_state(20, 2), lost_packet_count, 2);
        let rows = [
            (100, add_backlog(idle), Some(Cubic)),
            (200, add_backlog(idle), expected),
            (300, add_backlog(idle), expected),
            (400, idle, expected.and(Some(Bbr))),
        ];
        assert_restarts(AlgorithmSetting::Bbr, &rows);
    }
}

#[test]
fn isolated_loss_bursts_on_a_longer_path_do_not_replace_the_connection() {
    let mut policy = SocketPolicy::new(0, AlgorithmSetting::Automatic, 80_000);
    policy.handle_path_change(0, true);
    let mut lost_packet_count = 0;
    for time_ms in (100..60_000).step_by(100) {
        lost_packet_count += 5 * u64::from(time_ms % 10_000 >= 9500);
        let state = add_loss(build_state(220, 80), lost_packet_count, time_ms / 100);
        policy.update_state(time_ms * 1000, &add_backlog(state));
        assert!(!policy.needs_replacement(), "at {time_ms} ms");
    }
}

/// An expected failure: only the times of the first and the latest loss are compared.
#[test]
#[should_panic(expected = "two bursts replace the connection")]
fn two_loss_bursts_between_idle_periods_do_not_replace_the_connection() {
    let mut policy = SocketPolicy::new(0, AlgorithmSetting::Automatic, 80_000);
    policy.handle_path_change(0, true);
    let mut lost_packet_count = 0;
    for time_ms in (100..8000).step_by(100) {
        let is_burst = time_ms % 4000 >= 3700;
        lost_packet_count += 5 * u64::from(is_burst);
        let state = add_loss(build_state(220, 80), lost_packet_count, time_ms / 200);
        policy.update_state(time_ms * 1000, &TcpState { has_unsent_bytes: is_burst, ..state });
        assert!(!policy.needs_replacement() || time_ms >= 7700, "one burst suffices");
        assert!(!policy.needs_replacement(), "two bursts replace the connection");
    }
}

/// An expected failure: the core reports no step below 40 ms, and CUBIC stays selected.
#[test]
#[should_panic(expected = "the connection keeps CUBIC")]
fn lasting_backlog_with_loss_after_a_small_step_gets_bbr_or_a_new_connection() {
    let mut policy = SocketPolicy::new(0, AlgorithmSetting::Automatic, 2000);
    let mut restarts = Vec::new();
    for time_ms in (100..10_000).step_by(100) {
        let state = add_loss(build_state(20, 2), time_ms / 20, time_ms / 500);
        restarts.extend(policy.update_state(time_ms * 1000, &add_backlog(state)).restart);
    }
    let last_restart = restarts.pop().expect("the connection is never restarted");
    assert!(last_restart == Bbr || policy.needs_replacement(), "the connection keeps CUBIC");
}
