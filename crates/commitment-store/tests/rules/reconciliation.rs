//! No lost message or limit loses an announcement, and reconciliation costs little.

use crate::harness::*;

fn build_full_request() -> Frame {
    let request = SyncRequest::new(0, BlockId::build_last(u64::MAX));
    Frame::Store(StoreMessage::SyncRequest(request))
}

#[test]
fn frequent_restarts_with_stalled_finality_transfer_no_commitment() {
    let mut network = Network::configure_full_mesh(4);
    network.fill_disks(1..=5000);
    let mut network = network.start();
    for _ in 0..10 {
        assert!(network.restart_node(0) <= 20);
        // Two headers whose producer never published.
        [5, 4995].into_iter().for_each(|height| network.add_header(0, &sign_sibling(height, 0)));
        network.advance_time(3000);
    }
    for host in &network.hosts {
        assert_eq!((host.served_count, host.useless_frame_count), (0, 0));
    }
}

#[test]
fn reconnect_transfers_only_the_buckets_that_differ() {
    let mut network = Network::configure_line(2);
    // One block per bucket needs several requests.
    network.fill_disks((1..=1000).map(|index| 64 * index));
    let mut network = network.start();
    network.disconnect_nodes(0, 1);
    let missed = [65, 30_000, 64_001].map(sign_block);
    missed.into_iter().for_each(|block| network.publish_block(block));
    network.connect_nodes(0, 1);
    network.advance_time(200);
    assert!(missed.iter().all(|block| network.is_accepted(1, block)));
    assert_eq!(network.hosts[0].served_count, 6);
}

#[test]
fn pages_continue_within_one_height() {
    let mut network = Network::configure_line(2).start();
    network.disconnect_nodes(0, 1);
    for sibling in (0..150).map(|index| sign_sibling(1, index)) {
        network.add_header(1, &sibling);
        network.publish_block(sibling);
    }
    network.connect_nodes(0, 1);
    network.advance_time(50);
    assert_eq!(network.get_store(1).count_commitments(), 150);
}

#[test]
fn header_without_a_commitment_is_queried_with_backoff_and_reported() {
    let mut network = Network::configure_line(2).start();
    let request_count = network.hosts[1].request_count;
    network.add_header(1, &sign_block(1));
    network.advance_time(60_000);
    assert!((8..=10).contains(&(network.hosts[1].request_count - request_count)));
    assert!(network.count_outputs(1, |it| matches!(it, Output::CommitmentOverdue)) > 0);
}

#[test]
fn schedule_update_recovers_an_announcement_for_the_nodes_behind_too() {
    let (mut network, block) = (Network::configure_line(3).start(), sign_block(2_000_000));
    for node in [0, 2, 1] {
        network.update_schedule(node, &build_update(1, 2_000_000, 2_000_000, PRODUCER));
        network.publish_block(block);
    }
    assert!(network.is_accepted(2, &block));
}

#[test]
fn node_without_headers_recovers_what_the_quota_refused() {
    let mut network = Network::configure_line(2).start();
    (1..=1400).for_each(|height| {
        _ = network.call_store(0, |store, now| store.add_own_announcement(now, sign_block(height)))
    });
    network.advance_time(100);
    assert!(network.get_store(1).count_commitments() < 1100);
    network.wait_until(|network| network.get_store(1).count_commitments() == 1400);
}

#[test]
fn repeated_requests_get_delayed_replies_and_do_not_delay_another_peer() {
    let mut network = Network::configure_line(3);
    network.fill_disks(1..=200);
    let mut network = network.start();
    let mut refused_count = 0;
    for _ in 0..100 {
        for _ in 0..100 {
            refused_count += usize::from(
                network.inject_frame(0, 1, build_full_request()) == Ok(FrameClass::Useless),
            );
        }
        network.advance_time(10);
    }
    assert!(refused_count > 9000, "refused_count is {refused_count}");
    assert!(network.hosts[1].served_count * 179 < 13 << 20);
    network.wipe_node(2);
    assert!(network.restart_node(2) <= 40);
}

#[test]
fn replies_without_news_slow_down_the_requests() {
    let mut network = Network::configure_line(2).start();
    let (announcements, next_height) = (vec![*sign_block(1); 128], std::cell::Cell::new(900_000));
    network.hosts[0].reply_filter = Some(Box::new(move |reply| {
        reply.announcements = announcements.clone();
        reply.next_block = Some(BlockId::build_last(next_height.replace(next_height.get() - 1)));
    }));
    network.disconnect_nodes(0, 1);
    network.connect_nodes(0, 1);
    network.advance_time(60_000);
    let byte_count = network.hosts[0].served_count as u64 * 179;
    assert!(
        byte_count.abs_diff(limits::SYNC_READ_BURST_BYTES + 60 * limits::SYNC_READ_BYTES_PER_S)
            < 50_000
    );
}

#[test]
fn catch_up_forwards_a_bounded_number_of_commitments_of_all_signers() {
    let mut network = Network::configure_line(2);
    for signer in 10..70 {
        let heights = 64 * u64::from(signer)..64 * u64::from(signer + 1);
        let update = build_update(2, heights.start, heights.end - 1, signer);
        for host in &mut network.hosts {
            host.disk.schedule = host.disk.schedule.merge_update(&update, 0).unwrap();
        }
        for height in heights {
            let record = StoreRecord::Commitment(*sign_edited(signer, height, |_| {}));
            network.hosts[0].disk.apply_record(record);
        }
    }
    let network = network.start();
    assert_eq!(network.get_store(1).count_commitments(), 60 * 64);
    let forwarded_count =
        network.count_outputs(1, |it| matches!(it, Output::Reserved { should_forward: true, .. }));
    // A peer's budget for control frames holds about 2,400 announcements.
    assert!(forwarded_count <= 2400, "forwarded_count is {forwarded_count}");
}

/// Gives node 1 the header of a validator that replays the chain, and waits 1 s.
fn replay_header(network: &mut Network, height: u64) {
    network.add_header(1, &sign_sibling(height, 0));
    network.advance_time(1000);
}

#[test]
fn node_with_lagging_headers_recovers_the_blocks_of_an_outage() {
    // The longer outage exceeds the signer's burst.
    for block_count in [1, 1400] {
        let mut network = Network::configure_line(2).start();
        replay_header(&mut network, 1);
        network.disconnect_nodes(0, 1);
        for block in (5000..5000 + block_count).map(sign_block) {
            network.call_store(0, |store, now| store.add_own_announcement(now, block));
        }
        network.connect_nodes(0, 1);
        (2..60).for_each(|height| replay_header(&mut network, height));
        assert_eq!(network.get_store(1).count_commitments() as u64, block_count);
    }
}

#[test]
fn node_whose_validator_goes_back_from_the_tip_recovers_the_block_of_an_outage() {
    let mut network = Network::configure_line(2).start();
    network.add_header(1, &sign_block(5000));
    network.publish_block(sign_block(5000));
    replay_header(&mut network, 1);
    network.disconnect_nodes(0, 1);
    network.publish_block(sign_block(5001));
    network.connect_nodes(0, 1);
    replay_header(&mut network, 2);
    assert!(network.is_accepted(1, &sign_block(5001)));
}

#[test]
fn node_with_lagging_headers_relays_every_live_block_of_one_key() {
    let mut network = Network::configure_line(3).start();
    for index in 0..220 {
        (0..10).for_each(|offset| network.publish_block(sign_block(5000 + 10 * index + offset)));
        replay_header(&mut network, 1 + index);
    }
    assert_eq!(network.get_store(2).count_commitments(), 2200);
}

#[test]
fn sentry_with_lagging_headers_relays_many_blocks_of_one_height() {
    let mut network = Network::configure_line(2);
    network.hosts[1].config.private_peers.insert(get_identity(0));
    let mut network = network.start();
    for index in 0..8 {
        replay_header(&mut network, 1 + u64::from(index));
        network.publish_block(sign_sibling(5000, index));
    }
    assert_eq!(network.get_store(1).count_commitments(), 8);
}
