use crate::harness::*;

fn start_with_targets(target_count: usize) -> Host {
    let mut host = Host::start(build_config(800));
    (1..=target_count).for_each(|index| host.peers.add_target(host.now, get_identity(index)));
    host
}

fn start_connected() -> (Host, PeerKey) {
    let mut host = start_with_targets(1);
    assert_eq!(host.answer_dials(5 * SECOND_US, |_| true), 1);
    let peer = host.peers.find_identity(&get_identity(1)).unwrap();
    (host, peer)
}

/// Returns the silence after which a target is dialed again.
fn measure_redial_silence_us(host: &mut Host) -> u64 {
    let started_at = host.now;
    while host.take_dials().is_empty() {
        host.run_silently(TICK_US);
    }
    host.now - started_at
}

#[test]
fn node_that_reaches_no_peer_dials_slowly_and_reconnects_quickly() {
    let mut host = start_with_targets(55);
    host.answer_dials(10 * SECOND_US, |_| false);
    let dial_count = host.answer_dials(100 * SECOND_US, |_| false);
    assert!(dial_count <= 10 * 100, "{dial_count}");
    host.answer_dials(SECOND_US * 3 / 4, |_| true);
    assert_eq!(host.peers.count_connections(), 55);
}

#[test]
fn strategy_that_replaces_each_unreachable_target_causes_no_storm() {
    let mut host = start_with_targets(55);
    let (mut indexes, mut dial_times) = ((56..800).chain(1..56).cycle(), Vec::new());
    while host.now < 400 * SECOND_US {
        for output in host.take_outputs() {
            if let Output::Dial { identity, .. } = output {
                dial_times.push(host.now);
                host.peers.handle_dial_failure(host.now, identity);
            } else if let Output::TargetUnreachable(identity) = output {
                host.peers.remove_target(&identity);
                host.peers.add_target(host.now, get_identity(indexes.next().unwrap()));
            }
        }
        host.run_for(TICK_US);
    }
    let late_count = dial_times.iter().filter(|at| **at >= 100 * SECOND_US).count();
    assert!((300..20 * 300).contains(&late_count), "{late_count}");
}

#[test]
fn unreachable_targets_delay_no_first_dial() {
    let mut host = start_with_targets(160);
    let dial_count = host.answer_dials(30 * SECOND_US, |_| false);
    assert!(dial_count > 160 + 256, "{dial_count} dials did not exhaust the retry budget");
    host.take_outputs();
    (161..561).for_each(|index| host.peers.add_target(host.now, get_identity(index)));
    assert_eq!(host.take_dials().len(), 400);
}

#[test]
fn configured_peer_that_returns_is_dialed_at_once_beside_unreachable_ones() {
    let build_peer = |index| PeerAddress { identity: get_identity(index), address: "a:1".into() };
    let peers = (1..=40).map(build_peer).collect();
    let mut host = Host::start(PeersConfig { peers, roster: None, ..build_config(1) });
    host.answer_dials(60 * SECOND_US, |_| false);
    host.answer_dials(SECOND_US / 2, |identity| identity == get_identity(17));
    assert_eq!(host.peers.count_connections(), 1);
}

#[test]
fn target_that_closes_each_connection_is_unreachable() {
    let mut host = start_with_targets(1);
    let (mut dial_count, mut report_count) = (0, 0);
    while host.now < 11 * SECOND_US {
        for output in host.take_outputs() {
            if let Output::Dial { identity, .. } = output {
                dial_count += 1;
                let peer = host.add_connection(identity, true).unwrap();
                host.disconnect_peer(peer);
            }
            report_count += usize::from(output == Output::TargetUnreachable(get_identity(1)));
        }
        host.run_for(TICK_US);
    }
    assert!(
        (10..=30).contains(&dial_count) && report_count + 1 >= dial_count,
        "{dial_count}, {report_count}"
    );
}

#[test]
fn silent_target_is_dialed_while_its_connection_stays_open() {
    let (mut host, old) = start_connected();
    assert_eq!(measure_redial_silence_us(&mut host), 2 * SECOND_US);
    assert_eq!(host.peers.find_identity(&get_identity(1)), Some(old));
    assert_ne!(host.add_connection(get_identity(1), true).unwrap(), old);
}

#[test]
fn connection_that_resumes_during_the_dial_is_kept() {
    let (mut host, old) = start_connected();
    measure_redial_silence_us(&mut host);
    host.peers.record_frame(host.now, old);
    assert_eq!(host.add_connection(get_identity(1), true), Err(CloseReason::Unneeded));
    assert_eq!(host.answer_dials(5 * SECOND_US, |_| true), 0);
}

#[test]
fn replacements_never_slow_down() {
    for dial_duration_us in [0, SECOND_US] {
        let (mut host, _) = start_connected();
        for _ in 0..5 {
            assert_eq!(measure_redial_silence_us(&mut host), 2 * SECOND_US);
            host.run_silently(dial_duration_us);
            host.add_connection(get_identity(1), true).unwrap();
        }
    }
}

#[test]
fn connection_that_receives_parts_of_a_frame_is_kept() {
    let (mut host, peer) = start_connected();
    for _ in 0..20 {
        host.run_silently(SECOND_US);
        let sample = SocketSample { receive_idle_us: SECOND_US / 2, ..SocketSample::default() };
        host.peers.record_sample(host.now, peer, &sample);
    }
    assert_eq!(host.take_outputs(), []);
}

#[test]
fn sample_replaces_the_connection_of_an_identity_at_most_once_a_minute() {
    let (mut host, _) = start_connected();
    let sample = SocketSample { needs_replacement: true, ..SocketSample::default() };
    for (duration_s, expected_dial_count) in [(30, 1), (31, 0), (1, 1)] {
        let peer = host.peers.find_identity(&get_identity(1)).unwrap();
        host.peers.record_sample(host.now, peer, &sample);
        assert_eq!(host.answer_dials(duration_s * SECOND_US, |_| true), expected_dial_count);
    }
}

fn set_retransmitting(host: &mut Host, peer: PeerKey, is_retransmitting: bool) {
    let sample =
        SocketSample { is_retransmitting, receive_idle_us: u64::MAX, ..SocketSample::default() };
    host.peers.record_sample(host.now, peer, &sample);
}

#[test]
fn connection_that_only_receives_is_replaced_unless_its_retransmission_succeeds() {
    for has_recovered in [false, true] {
        let (mut host, old) = start_connected();
        set_retransmitting(&mut host, old, true);
        host.run_for(2 * SECOND_US - TICK_US);
        assert_eq!(host.take_dials(), []);
        host.run_for(TICK_US);
        assert_eq!(host.take_dials(), [get_identity(1)]);
        set_retransmitting(&mut host, old, !has_recovered);
        assert_eq!(host.add_connection(get_identity(1), true).is_err(), has_recovered);
        host.run_for(TICK_US);
        assert_eq!(host.answer_dials(5 * SECOND_US, |_| true), 0);
    }
}

#[test]
fn acceptor_that_retransmits_accepts_a_replacement() {
    let mut host = Host::start(build_config(2));
    let old = host.accept_node(1).unwrap();
    host.run_for(5 * SECOND_US);
    assert_eq!(host.accept_node(1), Err(CloseReason::Duplicate));
    set_retransmitting(&mut host, old, true);
    assert_ne!(host.accept_node(1).unwrap(), old);
}

#[test]
fn suspended_host_redials_as_soon_as_it_has_read_its_sockets() {
    let (mut host, _) = start_connected();
    host.now += 8 * SECOND_US;
    assert!(measure_redial_silence_us(&mut host) <= SECOND_US / 4);
}

#[test]
fn dial_that_has_timed_out_is_repeated_at_once() {
    let mut host = start_with_targets(1);
    for _ in 0..8 {
        assert_eq!(host.take_dials(), [get_identity(1)]);
        host.run_silently(SECOND_US);
        host.peers.handle_dial_failure(host.now, get_identity(1));
        host.run_silently(TICK_US);
    }
}

/// Lets the connection work for `working_us` and then stall. Returns whether the dial that replaces
/// it, after `failure_count` failed ones, uses small segments.
fn replace_connection(host: &mut Host, working_us: u64, failure_count: usize) -> bool {
    host.run_for(working_us);
    host.run_silently(2 * SECOND_US);
    for _ in 0..failure_count {
        assert_eq!(host.take_dials().len(), 1);
        host.peers.handle_dial_failure(host.now, get_identity(1));
        host.take_outputs();
        host.run_silently(SECOND_US);
    }
    let [Output::Dial { uses_small_segments, .. }] = host.take_outputs()[..] else {
        panic!("expected one dial");
    };
    host.add_connection(get_identity(1), true).unwrap();
    let is_reported = host.take_outputs().contains(&Output::SmallSegmentsUsed(get_identity(1)));
    assert_eq!(is_reported, uses_small_segments);
    assert_eq!(host.peers.list_small_segment_peers().len(), usize::from(uses_small_segments));
    uses_small_segments
}

#[test]
fn short_outages_in_a_row_are_not_taken_for_the_loss_of_large_packets() {
    // Both directions stall. That fits only a connection that has sent large frames, and got none.
    for (directions, expected) in [(&[][..], false), (&[false, true], false), (&[false], true)] {
        let (mut host, _) = start_connected();
        let results = [(); 4].map(|()| {
            let peer = host.peers.find_identity(&get_identity(1)).unwrap();
            directions.iter().for_each(|it| host.peers.record_bulk_frame(peer, *it));
            set_retransmitting(&mut host, peer, true);
            replace_connection(&mut host, 0, 0)
        });
        assert_eq!(results, [false, expected, expected, expected], "{directions:?}");
    }
}

#[test]
fn only_a_replacement_that_stalls_at_once_on_a_reachable_path_leads_to_small_segments() {
    for (working_s, failure_count, expected) in [(1, 0, true), (4, 0, false), (1, 1, false)] {
        let (mut host, _) = start_connected();
        assert!(!replace_connection(&mut host, 0, 0));
        assert_eq!(replace_connection(&mut host, working_s * SECOND_US, failure_count), expected);
        assert!(!replace_connection(&mut host, 10 * SECOND_US, 0));
    }
}

#[test]
fn own_pause_is_no_silence() {
    let (mut host, _) = start_connected();
    host.now += 60 * SECOND_US;
    host.peers.handle_timeout(host.now);
    assert_eq!(host.take_outputs(), []);
    assert_eq!(host.accept_node(1), Err(CloseReason::Unneeded));
}

#[test]
fn paused_reads_delay_the_redial() {
    let (mut host, peer) = start_connected();
    host.peers.charge_frame(host.now, peer, 3 * MIB, FrameClass::Useless);
    let pause_us = host.take_pause_end().unwrap() - host.now;
    assert!(measure_redial_silence_us(&mut host) >= pause_us + 2 * SECOND_US);
}

#[test]
fn removed_node_is_no_target_and_a_private_node_has_none() {
    let mut host = start_with_targets(1);
    (2..4).for_each(|version| host.apply_roster(build_roster(version, 0, [0, 2])).unwrap());
    assert!(!host.peers.is_target(&get_identity(1)));

    let peers = vec![PeerAddress { identity: get_identity(1), address: "a:1".into() }];
    let mut host = Host::start(PeersConfig { identity: get_identity(9), peers, ..build_config(3) });
    host.peers.add_target(host.now, get_identity(2));
    assert_eq!(host.take_dials(), [get_identity(1)]);
}

#[test]
fn repeated_outages_do_not_delay_the_redial() {
    let (mut host, _) = start_connected();
    for outage_index in 0..4 {
        assert_eq!(measure_redial_silence_us(&mut host), 2 * SECOND_US, "outage {outage_index}");
        host.run_silently(SECOND_US);
        host.peers.handle_dial_failure(host.now, get_identity(1));
        measure_redial_silence_us(&mut host);
        host.add_connection(get_identity(1), true).unwrap();
    }
}
