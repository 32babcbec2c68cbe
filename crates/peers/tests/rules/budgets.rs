use crate::harness::*;

fn start_connected() -> (Host, PeerKey) {
    let mut host = Host::start(build_config(2));
    let peer = host.accept_node(1).unwrap();
    host.take_outputs();
    (host, peer)
}

/// Wastes the peer's whole credit, and returns its size.
fn waste_credit(host: &mut Host, peer: PeerKey) -> u64 {
    let len = host.peers.get_credit_bytes(host.now, peer) / CHUNK_LEN * CHUNK_LEN;
    if len > 0 {
        host.peers.charge_frame(host.now, peer, len, FrameClass::Wasted);
    }
    len
}

#[test]
fn late_chunks_within_credit_never_pause_a_peer() {
    let (mut host, peer) = start_connected();
    let mut late_bytes = 0;
    for _ in 0..120 {
        // All credit is wasted, beside the routine frames.
        for _ in 0..host.peers.get_outstanding_count_max(host.now, peer) {
            host.peers.charge_frame(host.now, peer, CHUNK_LEN + KIB, FrameClass::Wasted);
            late_bytes += CHUNK_LEN;
        }
        host.peers.charge_frame(host.now, peer, 8 * KIB, FrameClass::Control);
        host.run_for(SECOND_US);
    }
    assert!(late_bytes > 14 * MIB, "late_bytes is {late_bytes}");
    assert_eq!((host.take_outputs(), host.peers.sum_counters().penalty_count), (vec![], 0));
    assert!(host.peers.is_in_good_standing(host.now, peer));

    host.peers.record_useful_chunk(host.now, peer, 10 * MIB);
    assert!(host.peers.get_credit_bytes(host.now, peer) >= 4 * MIB);
    assert!(host.peers.get_outstanding_count_max(host.now, peer) >= 64);
}

#[test]
fn sent_chunks_pay_only_for_their_requests() {
    let (mut host, peer) = start_connected();
    for _ in 0..100_000 {
        host.peers.charge_frame(host.now, peer, 384, FrameClass::Provisional);
        host.peers.record_sent_chunk(peer, CHUNK_LEN);
    }
    assert_eq!(host.take_outputs(), []);
    host.peers.charge_frame(host.now, peer, 16 * MIB, FrameClass::Wasted);
    assert!(host.take_pause_end().is_some(), "sent chunks have raised the cap");
}

#[test]
fn exhausted_peer_gets_one_chunk_of_credit_and_repays_its_debt_with_useful_chunks() {
    let (mut host, peer) = start_connected();
    (0..480).for_each(|_| host.peers.charge_frame(host.now, peer, CHUNK_LEN, FrameClass::Wasted));
    host.run_for(SECOND_US / 5);
    assert_eq!(host.peers.get_credit_bytes(host.now, peer), CHUNK_LEN);
    assert!(host.peers.is_wasted_budget_exhausted(host.now, peer));

    (0..960).for_each(|_| host.peers.record_useful_chunk(host.now, peer, CHUNK_LEN));
    assert!(!host.peers.is_wasted_budget_exhausted(host.now, peer));
    assert!((6 * MIB..7 * MIB).contains(&host.peers.get_credit_bytes(host.now, peer)));
}

#[test]
fn read_ahead_needs_useful_chunks_an_unused_wasted_budget_and_good_standing() {
    let get_read_ahead = |host: &Host, peer| host.peers.get_read_ahead_bytes(host.now, peer);
    let (mut host, peer) = start_connected();
    assert_eq!(get_read_ahead(&host, peer), 0);
    host.peers.record_useful_chunk(host.now, peer, 4 * MIB);
    assert_eq!(get_read_ahead(&host, peer), 2 * MIB);
    flood_until_paused(&mut host, peer);
    assert_eq!(get_read_ahead(&host, peer), 0);

    let (mut host, peer) = start_connected();
    host.peers.charge_frame(host.now, peer, 60 * MIB, FrameClass::Wasted);
    host.peers.record_useful_chunk(host.now, peer, 4 * MIB);
    assert_eq!(get_read_ahead(&host, peer), 0);
}

#[test]
fn wasted_probes_are_capped() {
    let (mut host, peer) = start_connected();
    host.peers.charge_frame(host.now, peer, 30 * MIB, FrameClass::Wasted);
    let mut wasted_bytes = 0;
    for _ in 0..60 * SECOND_US / TICK_US {
        host.run_for(TICK_US);
        wasted_bytes += waste_credit(&mut host, peer);
    }
    assert_eq!(wasted_bytes, 9 * CHUNK_LEN);
}

#[test]
fn excess_uses_spare_credit_before_it_pauses_a_peer() {
    let (mut host, peer) = start_connected();
    (0..30_000).for_each(|_| host.peers.charge_frame(host.now, peer, 214, FrameClass::Surplus));
    assert_eq!(host.take_outputs(), []);
    (0..30_000).for_each(|_| host.peers.charge_frame(host.now, peer, 214, FrameClass::Surplus));
    assert_ne!(host.take_outputs(), []);
    assert!(host.peers.get_credit_bytes(host.now, peer) >= 2 * MIB);
}

#[test]
fn dropped_reads_pause_only_beyond_what_useful_chunks_have_earned() {
    let (mut host, peer) = start_connected();
    host.peers.record_useful_chunk(host.now, peer, 6 * MIB);
    host.peers.charge_dropped_read(host.now, &get_identity(1), 3 * MIB);
    assert_eq!(
        (host.take_pause_end(), host.peers.sum_counters().useless_bytes_received),
        (None, 0)
    );
    host.peers.charge_dropped_read(host.now, &get_identity(1), 2 * MIB);
    assert!(host.take_pause_end().is_some());
}

#[test]
fn honest_control_traffic_is_free() {
    let (mut host, peer) = start_connected();
    for _ in 0..3600 {
        (0..100).for_each(|_| host.peers.charge_frame(host.now, peer, 222, FrameClass::Control));
        host.run_for(SECOND_US);
    }
    assert_eq!((host.take_outputs(), host.peers.sum_counters()), (vec![], PeerCounters::default()));
}

#[test]
fn flooder_that_uses_every_budget_and_reconnects_stays_within_p5() {
    let (mut host, mut peer) = start_connected();
    let (mut paused_until, mut bytes_per_minute) = (0, [0; 5]);
    // Only the rate of padding counts here. `padding_counts_toward_the_cap_on_useless_bytes` has its burst.
    host.peers.charge_padding(host.now, peer, 24 * MIB);
    for tick_index in 0..5 * 1200 {
        let byte_count = &mut bytes_per_minute[tick_index / 1200];
        if tick_index % 100 == 99 {
            host.disconnect_peer(peer);
            peer = host.accept_node(1).unwrap();
            paused_until = host.take_pause_end().unwrap_or(0);
        }
        while host.peers.has_padding_budget(host.now, peer) {
            *byte_count += KIB;
            host.peers.charge_padding(host.now, peer, KIB);
        }
        while host.now >= paused_until {
            *byte_count += waste_credit(&mut host, peer) + KIB;
            host.peers.charge_frame(host.now, peer, KIB, FrameClass::Control);
            paused_until = host.take_pause_end().unwrap_or(0);
        }
        host.run_for(TICK_US);
    }
    assert!(bytes_per_minute[0] <= 16 * MIB, "{bytes_per_minute:?}");
    assert!(
        bytes_per_minute[1..].iter().all(|it| (MIB..=60 * 64 * KIB).contains(it)),
        "{bytes_per_minute:?}"
    );
    assert!(!host.peers.is_in_good_standing(host.now, peer));
    assert_eq!(host.peers.sum_counters().penalty_count, 0);

    host.run_for(10 * SECOND_US);
    assert!(host.peers.is_in_good_standing(host.now, peer));
}

#[test]
fn late_chunks_and_all_budgets_together_stay_within_p5_in_every_period() {
    // The flood starts at different phases of the cap's entries, and after different idle times.
    for (start_s, late_mib) in [(0, 24), (3, 24), (500, 24), (1, 14)] {
        let (mut host, _) = start_connected();
        host.run_for(start_s * SECOND_US);
        let (mut paused_until, mut late_len, mut totals) = (0, 0, vec![0]);
        for _ in 0..300 {
            let mut byte_count = 0;
            while host.now >= paused_until {
                let peer = host.peers.find_identity(&get_identity(1));
                let peer = peer.unwrap_or_else(|| host.accept_node(1).unwrap());
                byte_count += 64 * KIB;
                if late_len < late_mib * MIB {
                    late_len += 64 * KIB;
                    host.peers.charge_frame(host.now, peer, 64 * KIB, FrameClass::Wasted);
                } else if host.peers.get_credit_bytes(host.now, peer) >= 64 * KIB {
                    host.peers.charge_frame(host.now, peer, 64 * KIB, FrameClass::Wasted);
                } else {
                    host.peers.charge_frame(host.now, peer, 64 * KIB, FrameClass::Control);
                }
                paused_until = host.take_pause_end().unwrap_or(0);
            }
            totals.push(totals.last().unwrap() + byte_count);
            host.run_for(SECOND_US);
        }
        for (start, end) in (0..300).flat_map(|start| (start..=300).map(move |end| (start, end))) {
            let cap_bytes = 16 * MIB + (end - start).max(60) as u64 * 64 * KIB - 60 * 64 * KIB;
            assert!(totals[end] - totals[start] <= cap_bytes, "from {start} s to {end} s");
        }
        assert!(totals[300] > 20 * MIB, "reads did not resume: {} bytes", totals[300]);
    }
}

#[test]
fn useful_chunks_pay_for_half_their_length_before_and_after_them() {
    let (mut host, peer) = start_connected();
    host.peers.charge_frame(host.now, peer, 12 * MIB, FrameClass::Wasted);
    host.peers.record_useful_chunk(host.now, peer, 60 * MIB);
    host.peers.charge_frame(host.now, peer, 30 * MIB, FrameClass::Wasted);
    assert_eq!(host.take_outputs(), []);
}

/// Sends useless frames until reads pause, and returns their total length.
fn flood_until_paused(host: &mut Host, peer: PeerKey) -> u64 {
    let mut byte_count = 0;
    while host.take_pause_end().is_none() {
        host.peers.charge_frame(host.now, peer, KIB, FrameClass::Useless);
        byte_count += KIB;
    }
    byte_count
}

#[test]
fn bursts_of_many_flooders_share_one_budget_and_leave_each_peer_its_reserve() {
    let mut host = Host::start(build_config(52));
    let peers: Vec<_> = (1..=51).map(|index| host.accept_node(index).unwrap()).collect();
    let (honest, flooders) = peers.split_last().unwrap();
    let byte_count: u64 = flooders.iter().map(|peer| flood_until_paused(&mut host, *peer)).sum();
    assert!(byte_count <= 4 * MIB + 50 * 256 * KIB, "{byte_count}");
    assert!(!host.peers.is_in_good_standing(host.now, flooders[49]));

    host.peers.charge_frame(host.now, *honest, 240 * KIB, FrameClass::Useless);
    assert_eq!(host.take_outputs(), []);
    assert!(host.peers.is_in_good_standing(host.now, *honest));

    host.peers.charge_frame(host.now, flooders[49], 64 * KIB, FrameClass::Useless);
    host.disconnect_peer(flooders[49]);
    host.take_outputs();
    host.accept_node(50).unwrap();
    assert!(host.take_pause_end().unwrap() > host.now);
}

#[test]
fn bytes_cut_short_by_a_close_are_charged_to_the_next_connection() {
    let (mut host, peer) = start_connected();
    host.disconnect_peer(peer);
    host.peers.charge_discarded(host.now, &get_identity(1), 2 * MIB);
    host.accept_node(1).unwrap();
    assert!(host.take_pause_end().unwrap() > host.now + 30 * SECOND_US);
}

#[test]
fn producer_keeps_connection_and_credit_after_one_bad_block() {
    let (mut host, peer) = start_connected();
    let credit_bytes = host.peers.get_credit_bytes(host.now, peer);
    host.peers.record_offense(host.now, peer, CHUNK_LEN, true);
    host.peers.charge_frame(host.now, peer, credit_bytes - CHUNK_LEN, FrameClass::Wasted);
    assert_eq!(host.take_outputs(), []);
    assert!(host.peers.get_credit_bytes(host.now, peer) >= 16 * CHUNK_LEN);
    assert!(!host.peers.is_in_good_standing(host.now, peer));
    assert_eq!(host.peers.list_peers()[0].counters.penalty_count, 1);
}

#[test]
fn bans_double_and_are_forgiven() {
    let mut host = Host::start(build_config(2));
    let measure_ban_s = |host: &mut Host| {
        let peer = host.peers.find_identity(&get_identity(1)).unwrap();
        while host.peers.count_connections() == 1 {
            host.peers.record_offense(host.now, peer, 100, false);
        }
        assert_eq!(host.take_closes()[0].1, CloseReason::Banned);
        let banned_at = host.now;
        while let Err(reason) = host.accept_node(1) {
            assert_eq!(reason, CloseReason::Banned);
            host.run_for(SECOND_US);
        }
        (host.now - banned_at) / SECOND_US
    };
    host.accept_node(1).unwrap();
    assert_eq!([(); 4].map(|()| measure_ban_s(&mut host)), [2, 4, 8, 16]);
    host.run_for(700 * SECOND_US);
    assert_eq!(measure_ban_s(&mut host), 2);
    assert_eq!(host.peers.sum_counters().ban_count, 5);
}

#[test]
fn banned_target_is_dialed_only_after_its_ban() {
    let (mut host, peer) = start_connected();
    host.peers.add_target(host.now, get_identity(1));
    (0..3).for_each(|_| host.peers.record_offense(host.now, peer, CHUNK_LEN, false));
    assert_eq!(host.answer_dials(2 * SECOND_US, |_| true), 0);
    assert_eq!(host.answer_dials(SECOND_US, |_| true), 1);
}

/// A holder follows about every second small witness of a range with an offer, which arrives too late.
#[test]
fn useful_chunks_pay_for_the_routine_frames_of_a_long_range() {
    let (mut host, peer) = start_connected();
    for _ in 0..64_000 {
        host.peers.record_useful_chunk(host.now, peer, 10 * KIB);
        host.peers.charge_frame(host.now, peer, 120, FrameClass::Control);
    }
    assert_eq!(
        (host.take_outputs(), host.peers.sum_counters().useless_bytes_received),
        (vec![], 0)
    );
}
