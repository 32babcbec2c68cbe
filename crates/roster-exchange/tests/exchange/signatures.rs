//! A roster's signatures reach every node, whatever each forwarder has and trusts.

use super::*;

const NEW_AUTHORITY: usize = 9004;

/// Starts a line whose last node trusts only `NEW_AUTHORITY`.
fn start_with_new_authority(node_count: usize) -> Network {
    let mut network = Network::start_line(node_count);
    let authorities = Authorities::new(&[get_identity(NEW_AUTHORITY)], None).unwrap();
    network.authorities.insert(node_count - 1, authorities);
    network.start_host(node_count - 1, node_count, None);
    network
}

#[test]
fn forwarded_roster_keeps_the_signatures_of_other_authorities() {
    let mut network = start_with_new_authority(4);
    network.apply_roster(0, build_roster(2, 4, &[AUTHORITIES[0], AUTHORITIES[1], NEW_AUTHORITY]));
    network.run_for(3 * SECOND_US);
    assert_eq!(network.list_versions(), [2; 4]);
}

#[test]
fn signature_that_is_added_later_spreads() {
    let mut network = start_with_new_authority(4);
    network.apply_roster(0, build_roster(2, 4, &AUTHORITIES));
    network.run_for(3 * SECOND_US);
    assert_eq!(network.list_versions(), [2, 2, 2, 1]);
    network.apply_roster(0, build_roster(2, 4, &[AUTHORITIES[0], AUTHORITIES[1], NEW_AUTHORITY]));
    network.run_for(3 * SECOND_US);
    assert_eq!(network.list_versions(), [2; 4]);
}

/// Node 1 adds `foreign_count` signatures of its own keys before `NEW_AUTHORITY` signs.
fn add_signature_after_foreign_ones(foreign_count: usize) {
    let mut network = start_with_new_authority(4);
    let signers = Vec::from_iter(AUTHORITIES.into_iter().chain(0..foreign_count));
    network.apply_roster(1, build_roster(2, 4, &signers));
    network.run_for(3 * SECOND_US);
    assert_eq!(network.list_versions(), [2, 2, 2, 1]);
    // Node 2 is honest, and the only peer of node 3. Node 1 passes the new signature on.
    network.apply_roster(1, build_roster(2, 4, &[AUTHORITIES[0], AUTHORITIES[1], NEW_AUTHORITY]));
    network.run_for(60 * SECOND_US);
    assert_eq!(network.list_versions(), [2; 4], "the new signature does not spread");
}

#[test]
fn signature_of_a_new_authority_takes_the_last_slot() {
    add_signature_after_foreign_ones(ROSTER_SIGNATURES_MAX - AUTHORITIES.len() - 1);
}

#[test]
#[should_panic(expected = "the new signature does not spread")]
fn signature_of_a_new_authority_spreads_although_foreign_ones_fill_all_slots() {
    add_signature_after_foreign_ones(ROSTER_SIGNATURES_MAX - AUTHORITIES.len());
}

#[test]
fn signed_roster_passes_nodes_that_have_an_unsigned_copy() {
    let mut network = Network::start_line(4);
    (0..3).for_each(|index| network.apply_roster(index, build_roster(2, 4, &[])));
    network.run_for(SECOND_US);
    network.apply_roster(0, build_roster(2, 4, &AUTHORITIES));
    network.run_for(3 * SECOND_US);
    assert_eq!((network.list_versions(), network.page_count), (vec![2; 4], 1));
}

#[test]
fn foreign_signatures_displace_no_authority_and_exhaust_no_budget() {
    let mut network = Network::start_line(4);
    network.stop_host(3);
    let build_pending = |version| {
        let mut roster = Roster { effective_height: version, ..build_roster(version, 4, &[]) };
        AUTHORITIES.iter().for_each(|it| sign_roster(&mut roster, &get_chain_id(), &get_key(*it)));
        roster
    };
    let mut rosters: Vec<_> = (2..10).map(build_pending).collect();
    for signer in 0..ROSTER_SIGNATURES_MAX + 4 {
        for roster in &mut rosters {
            if roster.signatures.len() == ROSTER_SIGNATURES_MAX {
                roster.signatures.remove(0);
            }
            sign_roster(roster, &get_chain_id(), &get_key(signer));
            network.apply_roster(0, roster.clone());
            network.run_for(TICK_US);
        }
    }
    network.start_host(3, 4, None);
    network.run_for(10 * SECOND_US);
    assert_eq!(network.list_versions(), [9; 4]);
    for host in network.hosts.values() {
        assert_eq!(host.peers.sum_counters().useless_bytes_received, 0);
    }
}

#[test]
fn signed_roster_spreads_from_a_removed_node_that_is_an_observer() {
    let mut network = Network { observer_slot_count: 1, ..Network::default() };
    (0..2).for_each(|index| network.start_host(index, 2, None));
    network.start_host(2, 3, None);
    network.apply_roster(2, build_roster(2, 3, &AUTHORITIES));
    network.run_for(3 * SECOND_US);
    assert_eq!(network.list_versions(), [2; 3]);
}

#[test]
fn error_distinguishes_a_missing_signature_from_an_edit() {
    let authorities = Authorities::new(&AUTHORITIES.map(get_identity), None).unwrap();
    let check_roster = |roster| authorities.check_local_roster(&get_chain_id(), &roster);
    let expected = RosterError::MissingSignatures { valid_count: 1, threshold: 2 };
    assert_eq!(check_roster(build_roster(2, 3, &AUTHORITIES[..1])), Err(expected));
    let signatures = build_roster(2, 3, &AUTHORITIES).signatures;
    let edited = Roster { signatures, ..build_roster(2, 4, &[]) };
    assert_eq!(
        check_roster(edited),
        Err(RosterError::Unauthorized { valid_count: 0, threshold: 2 })
    );
}

/// Node 2 has version 2, which lists it and has expired. Node 0 starts with an empty disk.
#[test]
fn observer_installs_no_expired_roster() {
    let build_signed = |version, node_count| {
        let mut roster =
            Roster { effective_height: version, ..build_roster(version, node_count, &[]) };
        AUTHORITIES.iter().for_each(|it| sign_roster(&mut roster, &get_chain_id(), &get_key(*it)));
        roster
    };
    for (has_current_roster, is_member_running) in [(true, false), (true, true), (false, false)] {
        let mut network = Network { observer_slot_count: 1, ..Network::default() };
        network.authorities.insert(2, Authorities::default());
        network.start_host(2, 3, None);
        network.apply_roster(2, build_signed(2, 3));
        network.get_host(2).peers.add_target(0, get_identity(0));
        for index in 0..=usize::from(is_member_running) {
            network.start_host(index, 2, None);
            if has_current_roster {
                network.apply_roster(index, build_signed(4, 2));
            }
        }
        network.run_for(5 * SECOND_US);
        let peers = &network.get_host(0).peers;
        let role = peers.find_identity(&get_identity(2)).map(|peer| peers.get_role(peer));
        assert_eq!(role, Some(PeerRole::Observer), "{has_current_roster}, {is_member_running}");
    }
}
