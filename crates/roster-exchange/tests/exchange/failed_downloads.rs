//! Downloads that end without a roster: what they cost their source, and how soon the next starts.

use super::*;

fn build_pending_roster(version: u64, node_count: usize, effective_height: u64) -> Roster {
    let mut roster = Roster { effective_height, ..build_roster(version, node_count, &[]) };
    AUTHORITIES.into_iter().for_each(|it| sign_roster(&mut roster, &get_chain_id(), &get_key(it)));
    roster
}

fn withhold_later_pages(message: RosterMessage) -> Option<RosterMessage> {
    (!matches!(&message, RosterMessage::Page(page) if page.request.offset > 0)).then_some(message)
}

/// Starts a line whose node 1 has the first page of version 2 from node 0, which withholds the rest.
fn start_stalled_download(node_count: usize) -> Network {
    let mut network = Network::start_line(node_count);
    network.get_host(0).filter = withhold_later_pages;
    network.apply_roster(0, build_pending_roster(2, 1000, 100));
    network.run_for(SECOND_US / 2);
    assert_eq!((network.list_versions()[1], network.page_count), (1, 1));
    network
}

#[test]
fn roster_that_cancels_the_one_being_downloaded_follows_promptly() {
    let mut network = start_stalled_download(2);
    network.get_host(0).filter = Some;
    network.apply_roster(0, build_pending_roster(3, 1000, 100));
    network.run_for(2 * SECOND_US);
    assert_eq!(network.list_versions(), [3, 3]);
}

#[test]
fn only_holder_is_asked_again_after_a_pause() {
    let mut network = start_stalled_download(2);
    network.get_host(0).filter = Some;
    network.run_for(5 * SECOND_US);
    assert_eq!(network.list_versions(), [2, 2]);
}

#[test]
fn repeated_download_from_a_withholding_peer_yields_to_another_holder() {
    let mut network = start_stalled_download(3);
    network.run_for(4 * SECOND_US);
    assert_eq!(network.page_count, 2);
    network.apply_roster(2, build_pending_roster(2, 1000, 100));
    network.run_for(SECOND_US);
    assert_eq!(network.list_versions(), [2; 3]);
}

#[test]
fn pages_before_a_reconnect_are_charged() {
    let mut network = start_stalled_download(2);
    network.close_connection(ConnectionId(0));
    network.run_for(SECOND_US / 2);
    assert_eq!(network.get_host(1).peers.sum_counters().wasted_bytes_received, 48 << 10);
}

#[test]
fn rosters_beyond_the_pending_limit_are_fetched_once_the_height_is_known() {
    let mut network = Network::start_line(2);
    network.get_host(0).peers.set_height(0, 50);
    let last_version = PENDING_ROSTERS_MAX as u64 + 3;
    for version in 2..=last_version {
        let effective_height = if version <= 3 { version } else { 100 * version };
        network.apply_roster(0, build_pending_roster(version, 2, effective_height));
    }
    network.run_for(10 * SECOND_US);
    assert_eq!((network.list_versions()[1], network.page_count), (last_version - 2, 10));
    let now = network.now;
    network.get_host(1).peers.set_height(now, 50);
    network.run_for(SECOND_US);
    assert_eq!(network.list_versions(), [last_version; 2]);
}
