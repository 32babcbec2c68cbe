use std::sync::Arc;

use witness_peers::WitnessHeight;

use crate::harness::*;

/// Reports a live witness. Signer `n` has the heights from `1000 * n` to `1000 * n + 999`.
fn record_witness(host: &mut Host, height: u64) {
    let previous_turn_end = (height / 1000 * 1000).checked_sub(1);
    host.peers.record_witness_height(host.now, WitnessHeight { height, previous_turn_end });
}

/// Reports one of `heights` every 2 s, each followed by `hostile_height`.
fn publish_witnesses(host: &mut Host, heights: std::ops::Range<u64>, hostile_height: Option<u64>) {
    for height in heights {
        host.run_for(2 * SECOND_US);
        record_witness(host, height);
        hostile_height.into_iter().for_each(|height| record_witness(host, height));
    }
}

/// Starts a node whose pending roster removes node 4 at `effective_height`.
fn start_with_removal(effective_height: u64) -> Host {
    let mut host = Host::start(build_config(5));
    host.apply_roster(build_roster(2, effective_height, 0..4)).unwrap();
    host
}

fn limit_witnesses(roster: Roster, max_witness_mib: u64) -> Roster {
    Roster { max_witness_mib: Some(max_witness_mib), ..roster }
}

#[test]
fn removed_node_stays_out_after_a_restart_with_an_old_roster_file() {
    let mut host = Host::start(build_config(5));
    let peer = host.accept_node(4).unwrap();
    let connection = host.peers.get_connection(peer);
    host.apply_roster(build_roster(2, 0, 0..4)).unwrap();
    assert_eq!(host.take_closes(), [], "the previous roster is still admitted");
    host.apply_roster(build_roster(3, 0, 0..4)).unwrap();
    assert_eq!(host.take_closes(), [(connection, CloseReason::NotAdmitted)]);
    host.restart();
    assert_eq!(host.accept_node(4), Err(CloseReason::NotAdmitted));
}

#[test]
fn roster_that_arrives_after_its_successor_becomes_the_previous_one() {
    let mut host = Host::start(build_config(5));
    host.apply_roster(build_roster(3, 0, 0..4)).unwrap();
    host.apply_roster(build_roster(2, 0, 0..4)).unwrap();
    assert_eq!((host.get_active_version(), host.is_admitted(4)), (3, false));
}

#[test]
fn restart_changes_neither_the_active_roster_nor_the_limit_at_any_height() {
    let mut host = Host::start(build_config(4));
    host.apply_roster(limit_witnesses(build_roster(2, 100, 0..5), 200)).unwrap();
    host.apply_roster(limit_witnesses(build_roster(3, 500, 0..4), 10)).unwrap();
    host.apply_roster(Roster { deadline_ms: Some(900), ..build_roster(4, 900, 0..4) }).unwrap();
    let describe = |host: &mut Host| {
        let rosters = host.peers.get_rosters();
        let limits = [100, 499, 500, 900].map(|height| rosters.get_max_witness_len(height) / MIB);
        let deadline_ms = rosters.get_active().unwrap().get_deadline_ms();
        (host.get_active_version(), host.is_admitted(4), deadline_ms, limits)
    };
    for (height, expected) in [
        (98, (1, true, 1500, [200, 200, 10, 128])),
        (99, (2, true, 1500, [200, 200, 10, 128])),
        (499, (3, true, 1500, [200, 200, 10, 128])),
        (899, (4, false, 900, [200, 200, 10, 128])),
    ] {
        host.peers.set_height(host.now, height);
        assert_eq!(describe(&mut host), expected, "height {height}");
        host.restart();
        assert_eq!(describe(&mut host), expected, "height {height}, after a restart");
    }
}

#[test]
fn stored_roster_of_format_1_opens() {
    let identity = get_identity(0);
    // The release accepted this address and this rate.
    let node = format!(
        r#"{{"identity":"{identity}","address":"0.0.0.0:1","region":"","uplink_mbit":1000000000,"private_peer_count":0}}"#
    );
    let open_stored = |effective_height: u64| {
        let json =
            format!(r#"{{"version":3,"effective_height":{effective_height},"nodes":[{node}]}}"#);
        let roster: Arc<Roster> = serde_json::from_str(&json).unwrap();
        Host::start_with_state(build_config(5), roster.into())
    };
    let mut host = open_stored(0);
    assert_eq!((host.get_active_version(), host.is_admitted(4)), (3, false));

    // Until a pending roster starts, the newest one that is known applies.
    let mut host = open_stored(500);
    assert_eq!(host.get_active_version(), 1);
    host.apply_roster(build_roster(2, 0, 0..6)).unwrap();
    assert_eq!((host.get_active_version(), host.is_admitted(5)), (2, true));
}

#[test]
fn edited_roster_file_with_the_same_version_is_a_conflict() {
    let mut host = Host::start(build_config(4));
    let edited = Arc::new(build_roster(1, 0, 0..5));
    assert_eq!(host.read_stored().check_roster(&edited), Err(RosterError::Conflict(1)));
    assert_eq!(host.peers.update_roster(edited.clone()), Err(RosterError::Conflict(1)));
    host.config.roster = Some(edited);
    host.restart();
    assert!(!host.is_admitted(4));
}

#[test]
fn newer_roster_cancels_a_pending_one_that_would_start_later() {
    let mut host = Host::start(build_config(4));
    host.apply_roster(build_roster(2, 1000, 0..5)).unwrap();
    host.apply_roster(build_roster(3, 0, 0..3)).unwrap();
    host.peers.set_height(host.now, 2000);
    assert_eq!(
        (host.get_active_version(), host.is_admitted(3), host.is_admitted(4)),
        (3, true, false)
    );
}

#[test]
fn pending_rosters_are_refused_at_their_limit() {
    let mut host = Host::start(build_config(4));
    let last_version = PENDING_ROSTERS_MAX as u64 + 2;
    for version in 2..last_version {
        host.apply_roster(build_roster(version, version * 100, 0..4)).unwrap();
    }
    let last = build_roster(last_version, 10_000, 0..4);
    assert_eq!(host.apply_roster(last.clone()), Err(RosterError::TooManyPending));
    host.peers.set_height(host.now, 200);
    assert_eq!(host.apply_roster(last), Ok(()));
}

#[test]
fn node_without_headers_follows_the_current_producer_only() {
    let mut host = Host::start(build_config(4));
    host.apply_roster(build_roster(2, 100, 0..4)).unwrap();
    let mut publish_heights = |heights: std::ops::Range<u64>| {
        for height in heights {
            host.run_for(2 * SECOND_US);
            record_witness(&mut host, 10_000 + height);
            record_witness(&mut host, height);
        }
        host.get_active_version()
    };
    assert_eq!(publish_heights(1..99), 1);
    assert_eq!(publish_heights(99..112), 2);
}

#[test]
fn node_without_headers_refuses_a_removed_node_until_a_rollback() {
    for (effective_height, finalized_height) in [(100, None), (100, Some(5)), (0, None)] {
        let mut host = Host::start(build_config(5));
        host.peers.set_finalized_height(finalized_height);
        host.apply_roster(build_roster(2, effective_height, 0..4)).unwrap();
        for height in 80..115 {
            host.run_for(2 * SECOND_US);
            record_witness(&mut host, height);
            assert!(
                height > effective_height || host.peers.get_rosters().is_admitted(&get_identity(4))
            );
        }
        assert!(!host.is_admitted(4), "effective_height is {effective_height}");
        host.take_outputs();
        host.restart();
        assert!(!host.is_admitted(4), "effective_height is {effective_height}");
        host.peers.set_finalized_height(finalized_height);
        assert!(!host.is_admitted(4), "effective_height is {effective_height}");
        host.peers.lower_height(host.now, 99);
        assert_eq!(host.is_admitted(4), effective_height > 0);
        host.peers.set_finalized_height(Some(99));
        assert_eq!(host.is_admitted(4), effective_height > 0);
    }
}

#[test]
fn signer_of_a_later_turn_does_not_advance_the_estimate_while_the_chain_halts() {
    for first_height in [1, 1_001, 1_980] {
        let mut host = start_with_removal(2_000);
        publish_witnesses(&mut host, first_height..first_height + 8, None);
        for round in 0..3 {
            publish_witnesses(&mut host, 2_100..2_240, (round > 0).then_some(3_100));
            assert!(host.is_admitted(4), "first_height is {first_height}");
            assert_eq!(host.get_active_version(), 1);
            record_witness(&mut host, first_height + 8 + round);
        }
    }
}

#[test]
fn signer_of_a_past_turn_does_not_delay_the_estimate() {
    let mut host = start_with_removal(1_005);
    publish_witnesses(&mut host, 990..1_020, Some(3));
    assert!(!host.is_admitted(4));
    assert_eq!(host.get_active_version(), 2);
}

#[test]
fn two_keys_do_not_advance_the_estimate_beside_the_chain() {
    // The node starts in the first turn, or in a later one.
    for first_height in [1, 1_001] {
        let mut host = start_with_removal(2_000);
        for height in first_height..first_height + 400 {
            host.run_for(2 * SECOND_US);
            [2_100, 3_100, height].into_iter().for_each(|it| record_witness(&mut host, it));
        }
        assert_eq!((host.is_admitted(4), host.get_active_version()), (true, 1));
    }
}

#[test]
fn estimate_passes_a_missed_turn_after_the_timeout() {
    for heights in [1_995..2_160, 1_100..1_265] {
        let mut host = start_with_removal(1_005);
        publish_witnesses(&mut host, 1..10, None);
        publish_witnesses(&mut host, heights, Some(3));
        assert!(!host.is_admitted(4));
    }
}

/// An expected failure: the inputs equal those of `two_keys_with_adjacent_turns_*`.
#[test]
#[should_panic(expected = "the node is still admitted after 40 s")]
fn estimate_passes_a_missed_turn_at_the_next_change_of_the_signer() {
    let mut host = start_with_removal(1_005);
    publish_witnesses(&mut host, 1..10, None);
    publish_witnesses(&mut host, 1_995..2_015, Some(3));
    let is_admitted = host.is_admitted(4);
    publish_witnesses(&mut host, 2_015..2_160, Some(3));
    assert!(!host.is_admitted(4), "the delay exceeds 330 s");
    assert!(!is_admitted, "the node is still admitted after 40 s");
}

#[test]
fn two_keys_with_adjacent_turns_do_not_advance_the_estimate_while_the_chain_halts() {
    let mut host = start_with_removal(1_005);
    publish_witnesses(&mut host, 1..10, None);
    publish_witnesses(&mut host, 1_995..2_140, Some(3));
    assert_eq!((host.is_admitted(4), host.get_active_version()), (true, 1));
}

#[test]
fn estimate_passes_any_number_of_missed_turns_after_one_timeout() {
    for hostile_height in [None, Some(3), Some(9_000_000)] {
        let mut host = start_with_removal(40_000);
        publish_witnesses(&mut host, 1..10, None);
        // Each turn takes 4 s, and its end is missed. Turn 40 starts 300 s + 28 s before the last one ends.
        for turn_index in 1..122 {
            let first_height = turn_index * 1000;
            publish_witnesses(&mut host, first_height..first_height + 2, hostile_height);
            assert!(turn_index >= 114 || host.is_admitted(4), "turn_index is {turn_index}");
        }
        assert!(!host.is_admitted(4), "hostile_height is {hostile_height:?}");
    }
}

#[test]
fn two_keys_do_not_advance_the_estimate_beside_a_chain_with_missed_turns() {
    let mut host = start_with_removal(500_000);
    publish_witnesses(&mut host, 1..10, None);
    for turn_index in 1..400 {
        host.run_for(2 * SECOND_US);
        let heights = [600_999, 601_000, 700_000, turn_index * 1000];
        heights.into_iter().for_each(|height| record_witness(&mut host, height));
    }
    assert_eq!((host.is_admitted(4), host.get_active_version()), (true, 1));
}

#[test]
fn reordered_witnesses_of_short_turns_do_not_delay_the_estimate() {
    let mut host = start_with_removal(5_000);
    publish_witnesses(&mut host, 990..1_000, None);
    for turn_index in [2, 1].into_iter().chain(3..20) {
        publish_witnesses(&mut host, turn_index * 1000 + 999..turn_index * 1000 + 1000, None);
    }
    assert!(!host.is_admitted(4));
}

#[test]
fn estimate_follows_short_turns_after_a_start() {
    let mut host = start_with_removal(20_000);
    for turn_index in 5..35 {
        publish_witnesses(&mut host, turn_index * 1000 + 999..turn_index * 1000 + 1000, None);
    }
    assert!(!host.is_admitted(4));
}

/// Starts a node whose wrong estimate refuses node 4.
fn start_with_wrong_estimate(should_restart: bool) -> Host {
    let mut host = start_with_removal(500);
    publish_witnesses(&mut host, 600..620, None);
    assert!(!host.is_admitted(4));
    host.take_outputs();
    if should_restart {
        host.restart();
    }
    host
}

#[test]
fn finality_discards_a_wrong_estimate_durably() {
    for should_restart in [false, true] {
        let mut host = start_with_wrong_estimate(should_restart);
        host.peers.set_finalized_height(Some(3));
        assert!(host.is_admitted(4), "should_restart is {should_restart}");
        host.restart();
        assert!(host.is_admitted(4), "should_restart is {should_restart}");
    }
}

/// An expected failure: the stored state equals that of a correct estimate, which a restart must keep.
#[test]
#[should_panic(expected = "the node is refused early")]
fn restart_discards_a_wrong_estimate() {
    assert!(start_with_wrong_estimate(true).is_admitted(4), "the node is refused early");
}

/// An expected failure: nothing contradicts the current producer at a node without headers.
#[test]
#[should_panic(expected = "the node is refused early")]
fn current_producer_does_not_advance_the_estimate_within_its_turn() {
    let mut host = start_with_removal(500);
    publish_witnesses(&mut host, 1..4, None);
    publish_witnesses(&mut host, 600..620, None);
    assert!(host.is_admitted(4), "the node is refused early");
}

/// An expected failure: a node that has just started knows no height that contradicts the signer.
#[test]
#[should_panic(expected = "the node is refused early")]
fn signer_of_a_later_turn_does_not_set_the_first_estimate() {
    let mut host = start_with_removal(2_000);
    publish_witnesses(&mut host, 2_100..2_120, None);
    assert!(host.is_admitted(4), "the node is refused early");
}

/// An expected failure: after a start, it looks like a halted chain and a signer of a later turn.
#[test]
#[should_panic(expected = "the node is still admitted")]
fn signer_of_a_past_turn_does_not_delay_the_estimate_after_a_start() {
    let mut host = start_with_removal(1_005);
    publish_witnesses(&mut host, 1_100..1_130, Some(3));
    let is_admitted = host.is_admitted(4);
    publish_witnesses(&mut host, 1_130..1_265, Some(3));
    assert!(!host.is_admitted(4), "the delay exceeds 330 s");
    assert!(!is_admitted, "the node is still admitted");
}

#[test]
fn witness_heights_do_not_move_a_node_with_headers() {
    let mut host = Host::start(build_config(4));
    host.apply_roster(build_roster(2, 100, 0..4)).unwrap();
    host.peers.set_height(host.now, 5);
    for height in 10_000..10_030 {
        host.run_for(2 * SECOND_US);
        record_witness(&mut host, height);
    }
    assert_eq!(host.get_active_version(), 1);
}

#[test]
fn node_knows_that_its_rosters_omit_it() {
    let mut host = Host::start(PeersConfig { identity: get_identity(9), ..build_config(4) });
    assert!(host.peers.is_omitted_from_rosters());
    host.apply_roster(build_roster(2, 50, 0..10)).unwrap();
    assert!(!host.peers.is_omitted_from_rosters());
}

#[test]
fn validation_names_each_bad_value() {
    let get_error = |edit: &dyn Fn(&mut Roster)| {
        let mut roster = build_roster(1, 0, 0..3);
        edit(&mut roster);
        roster.validate().unwrap_err().to_string()
    };
    for address in [
        "0.0.0.0:1",
        "[::]:1",
        "0:1",
        "224.0.0.1:1",
        "255.255.255.255:1",
        "a:0",
        "a",
        ":1",
        "a b:1",
    ] {
        let error = get_error(&|it| it.nodes[1].address = address.to_owned());
        assert!(error.contains(&format!("address {address:?}")), "{error}");
    }
    for (first, second) in [("a.test:1", "A.Test.:01"), ("10.0.0.1:1", "[::ffff:10.0.0.1]:1")] {
        let error = get_error(&|it| {
            (it.nodes[0].address, it.nodes[2].address) = (first.into(), second.into())
        });
        assert!(error.contains("have the same address"), "{error}");
    }
    assert!(get_error(&|it| it.nodes[1].identity = get_identity(0)).contains("appears twice"));
    assert!(get_error(&|it| it.nodes[1].uplink_mbit = 0).contains("uplink_mbit"));
    assert!(get_error(&|it| it.nodes[1].uplink_mbit = 1_000_000_000).contains("uplink_mbit"));
    assert!(get_error(&|it| it.nodes[1].region = "a\nb".into()).contains("region"));
    assert!(get_error(&|it| it.deadline_ms = Some(2)).contains("deadline_ms is 2"));
    assert!(get_error(&|it| it.max_witness_mib = Some(0)).contains("max_witness_mib is 0"));
    assert!(get_error(&|it| it.nodes.clear()).contains("has 0 nodes"));
}

#[test]
fn name_and_archive_are_signed_only_if_present() {
    let mut roster = build_roster(1, 0, 0..1);
    let get_content = |roster: &Roster| String::from_utf8(roster.clone().get_content().0.into());
    assert!(get_content(&roster).unwrap().ends_with(r#""private_peer_count":0}]}"#));
    (roster.nodes[0].name, roster.nodes[0].is_archive) = (Some("Zürich 1".into()), true);
    let content = get_content(&roster).unwrap();
    assert!(content.ends_with(r#":0,"name":"Zürich 1","archive":true}]}"#), "{content}");
    assert_eq!(serde_json::from_str::<Roster>(&content).unwrap(), roster);
    assert_eq!(roster.validate(), Ok(()));
}

#[test]
fn name_is_bounded_text_without_control_characters() {
    let mut roster = build_roster(1, 0, 0..1);
    for name in ["", "a\nb", "\u{1b}[2J", "\u{9b}2J", "a\u{202e}b", "a\u{2028}b", &"é".repeat(33)]
    {
        roster.nodes[0].name = Some(name.into());
        assert_eq!(roster.validate(), Err(RosterError::InvalidName(get_identity(0))), "{name:?}");
    }
}
