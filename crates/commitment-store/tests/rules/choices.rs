//! Which announcements become a choice, and what no signer can do to another's blocks.

use witness_commitment::Announcement;

use crate::harness::*;

#[test]
fn keeps_the_first_commitment_and_spreads_proof_of_a_conflict() {
    let (mut network, block) = (Network::configure_line(4).start(), sign_block(1));
    network.publish_block(block);
    network.restart_node(1);
    network.inject_announcement(0, 1, sign_conflict(1));
    network.advance_time(100);
    for node in 0..4 {
        assert!(network.is_accepted(node, &block));
        let [evidence] = &network.get_store(node).list_evidence(0, 9)[..] else {
            panic!("node {node}")
        };
        evidence.verify().unwrap();
    }
}

#[test]
fn only_a_bad_signature_or_proof_is_an_offense() {
    let mut network = Network::configure_line(2).start();
    let with_len = |witness_len| sign_edited(PRODUCER, 1, |it| it.witness_len = witness_len);
    let unscheduled = sign_edited(OTHER_PRODUCER, 1, |_| {});
    for announcement in
        [with_len(0), with_len(WITNESS_LEN_MAX + 1), with_len(u64::MAX), unscheduled]
    {
        assert_eq!(network.inject_announcement(0, 1, announcement), FrameClass::Useless);
    }
    let forged = Announcement { signature: sign_block(2).signature, ..*sign_block(1) };
    let proof = Box::new(Equivocation { first: *sign_conflict(1), second: forged });
    for (frame, kind) in [
        (Frame::Announce(forged), "invalid_signature"),
        (Frame::Store(StoreMessage::Equivocation(proof)), "malformed_frame"),
    ] {
        assert_eq!(network.inject_frame(0, 1, frame).unwrap_err().get_kind(), kind);
    }
    assert_eq!(network.get_store(1).count_commitments(), 0);
}

#[test]
fn commitment_is_forwarded_but_not_served_until_it_is_on_disk() {
    let (mut network, block) = (Network::configure_line(3).start(), sign_block(1));
    network.hosts[1].is_disk_full = true;
    network.publish_block(block);
    let id = block.commitment.compute_id();
    assert!(network.is_accepted(2, &block));
    assert_eq!(network.get_store(1).find_announcement(&id), Some(block));
    assert_eq!(network.get_store(1).get_servable(&id), None);
    network.call_store(1, |store, _| store.handle_persisted(id));
    assert_eq!(network.count_outputs(1, |it| matches!(it, Output::Accepted(_))), 1);
}

#[test]
fn descheduled_commitment_stays_on_record_and_is_not_served() {
    let (mut network, block) = (Network::configure_line(2).start(), sign_block(1));
    network.publish_block(block);
    let id = block.commitment.compute_id();
    network.update_schedule(1, &build_update(2, 1, 5, OTHER_PRODUCER));
    assert_eq!(network.count_outputs(1, |it| matches!(it, Output::Descheduled(_))), 1);
    assert_eq!(network.get_store(1).get_servable(&id), None);
    assert_eq!(network.get_state(1, &block), WitnessState::Descheduled);

    network.update_schedule(1, &build_update(3, 1, 5, PRODUCER));
    assert_eq!(network.count_outputs(1, |it| matches!(it, Output::Rescheduled(_))), 1);
    network.inject_announcement(0, 1, sign_conflict(1));
    assert!(network.is_accepted(1, &block));
}

#[test]
fn header_admits_its_block_beyond_the_limit_on_siblings() {
    let mut network = Network::configure_line(2).start();
    (0..100).for_each(|index| network.publish_block(sign_sibling(1, index)));
    assert_eq!(network.get_store(1).count_commitments(), limits::BLOCKS_PER_HEIGHT_MAX);
    network.add_header(1, &sign_sibling(1, 50));
    network.advance_time(20);
    assert_eq!(network.get_state(1, &sign_sibling(1, 50)), WitnessState::Available);
}

#[test]
fn siblings_with_headers_do_not_count_toward_the_limit() {
    let mut network = Network::configure_line(2).start();
    for sibling in (0..20).map(|index| sign_sibling(1, index)) {
        network.publish_block(sibling);
        assert!(network.is_accepted(1, &sibling));
        network.add_header(1, &sibling);
    }
}

#[test]
fn sentry_without_headers_passes_on_a_fifth_sibling() {
    let mut network = Network::configure_line(3);
    network.hosts[1].config.private_peers = [get_identity(2)].into();
    let mut network = network.start();
    (0..100).for_each(|index| network.publish_block(sign_sibling(1, index)));
    network.add_header(2, &sign_sibling(1, 50));
    network.advance_time(20);
    assert_eq!(network.get_state(2, &sign_sibling(1, 50)), WitnessState::Available);
    assert_eq!(network.get_store(2).count_commitments(), limits::BLOCKS_PER_HEIGHT_MAX + 1);
    // Their bodies get only the capacity that live blocks leave.
    let relevance = network.get_store(1).get_relevance(&sign_sibling(1, 99).commitment);
    assert_eq!(relevance, Relevance::Old);
}

#[test]
fn producer_signs_a_fifth_sibling_unless_catch_up_may_have_dropped_it() {
    let mut network = Network::configure_line(2).start();
    let fifth_block = get_block(&sign_sibling(1, 4));
    (0..4).for_each(|index| network.publish_block(sign_sibling(1, index)));
    network.get_store(0).check_publish(fifth_block).unwrap();

    network.add_header(1, &sign_sibling(1, 4));
    network.publish_block(sign_sibling(1, 4));
    network.wipe_node(0);
    network.restart_node(0);
    let results = (0..5).map(|index| {
        let target = network.get_store(0).check_publish(get_block(&sign_sibling(1, index)));
        target.map(|target| assert_eq!(target.existing, Some(sign_sibling(1, index))))
    });
    let errors: Vec<_> = results.filter_map(Result::err).collect();
    assert_eq!(errors, [PublishError::TooManyBlocks { height: 1, limit: 4 }]);
}

#[test]
fn future_heights_of_one_signer_do_not_affect_another() {
    let mut network = Network::configure_line(3).start();
    (0..3).for_each(|node| {
        _ = network.update_schedule(node, &build_update(2, 10_000, 30_000, OTHER_PRODUCER))
    });
    network.restart_node(1);
    for height in 10_000..13_000 {
        network.inject_announcement(0, 1, sign_edited(OTHER_PRODUCER, height, |_| {}));
    }
    network.publish_block(sign_block(4));
    assert!(network.is_accepted(2, &sign_block(4)));
    assert_eq!(
        network.get_store(2).get_relevance(&sign_block(4).commitment),
        Relevance::Unconfirmed
    );
    assert!(network.get_store(2).count_commitments() < 1100);
    assert_eq!(network.hosts[2].useless_frame_count, 0);
}

#[test]
fn replay_of_old_announcements_does_not_use_the_quota_of_the_next_block() {
    let mut network = Network::configure_line(3).start();
    network.publish_block(sign_block(2000));
    (1..2000).for_each(|height| _ = network.inject_announcement(2, 1, sign_block(height)));
    assert_eq!(network.inject_announcement(0, 1, sign_block(2001)), FrameClass::Useful);
}

#[test]
fn signer_that_keeps_to_its_rate_does_not_fill_a_store_at_the_tip() {
    let mut network = Network::configure_line(2).start();
    for index in 0..90 {
        // The header precedes the announcement in the first half, and follows it in the second.
        if index < 45 {
            network.add_header(1, &sign_block(1 + index));
        }
        network.publish_block(sign_block(1 + index));
        network.add_header(1, &sign_block(1 + index));
        (0..40).for_each(|offset| {
            _ = network.inject_announcement(0, 1, sign_block(1000 + 40 * index + offset))
        });
        network.advance_time(5000);
    }
    assert_eq!(network.get_store(1).count_commitments(), 90 + limits::EARLY_COMMITMENTS_MAX);
}

#[test]
fn new_branch_of_a_deep_reorg_is_current_and_passes_a_node_without_headers() {
    let mut network = Network::configure_line(3).start();
    for block in (1..=310).map(sign_block) {
        network.add_header(2, &block);
        network.publish_block(block);
    }
    let get_relevance = |network: &Network, block: VerifiedAnnouncement| {
        network.get_store(2).get_relevance(&block.commitment)
    };
    let blocks =
        [sign_block(11), sign_sibling(310, 0), sign_block(310), sign_block(311), sign_block(312)];
    use Relevance::*;
    assert_eq!(
        blocks.map(|it| get_relevance(&network, it)),
        [Superseded, Superseded, Current, Current, Unconfirmed]
    );

    let branch = [11, 12, 13].map(|height| sign_sibling(height, 0));
    network.add_header(2, &branch[0]);
    branch.into_iter().for_each(|block| network.publish_block(block));
    assert!(branch.iter().all(|block| network.is_accepted(2, block)));
    assert_eq!(branch.map(|it| get_relevance(&network, it)), [Current, Current, Unconfirmed]);
    assert_eq!(network.get_store(2).get_header_height(), Some(11));

    network.advance_time(11_000);
    assert_eq!(branch.map(|it| get_relevance(&network, it)), [Unconfirmed; 3]);
}

#[test]
fn offenses_of_many_identities_do_not_erase_a_proof_or_a_verdict() {
    let mut network = Network::configure_line(2).start();
    network.publish_block(sign_block(1));
    network.inject_announcement(0, 1, sign_conflict(1));
    let (block, root) = (get_block(&sign_block(1)), sign_block(1).commitment.witness_root);
    network
        .call_store(1, |store, _| store.submit_verdict(block, Some(root), Verdict::Invalid))
        .unwrap();
    for index in 0..2 * limits::EVIDENCE_ITEMS_MAX as u64 {
        let mut identity = PublicKey([0; 32]);
        identity.0[..8].copy_from_slice(&index.to_be_bytes());
        let offense = Offense::MalformedFrame { reason: String::new() };
        network.call_store(1, |store, _| store.record_evidence(identity, offense));
    }
    let items = network.get_store(1).list_evidence(0, usize::MAX);
    assert_eq!(items.len(), limits::EVIDENCE_ITEMS_MAX);
    assert!(items[0].is_proof);
    assert_eq!(items[1].offense.get_kind(), "invalid_witness");
}

fn count_evidence(network: &Network) -> Vec<usize> {
    (0..network.hosts.len()).map(|node| network.get_store(node).list_evidence(0, 9).len()).collect()
}

#[test]
fn each_equivocated_block_of_a_height_gets_its_proof() {
    let mut network = Network::configure_line(3).start();
    for index in 0..2 {
        let sibling = sign_sibling(1, index);
        network.publish_block(sibling);
        let conflict = sign_edited(PRODUCER, 1, |it| {
            *it = Commitment { witness_len: 11, ..sibling.commitment }
        });
        network.inject_announcement(0, 1, conflict);
    }
    network.advance_time(100);
    assert_eq!(count_evidence(&network), [2; 3]);
}

#[test]
fn observer_is_sent_the_proof() {
    let mut network = Network::configure(3, &[(0, 1)]).start();
    network.add_observer(1, 2);
    network.publish_block(sign_block(1));
    network.inject_announcement(0, 1, sign_conflict(1));
    network.advance_time(100);
    assert_eq!(count_evidence(&network), [1; 3]);
}

#[test]
fn sides_that_meet_after_finality_get_the_proof() {
    let mut network = Network::configure_line(4).start();
    network.disconnect_nodes(1, 2);
    network.publish_block(sign_block(10));
    network.call_store(3, |store, now| store.add_own_announcement(now, sign_conflict(10)));
    network.advance_time(100);
    (0..4).for_each(|node| {
        network.call_store(node, |store, now| store.set_finalized_height(now, 500))
    });
    network.connect_nodes(1, 2);
    network.advance_time(500);
    assert_eq!(count_evidence(&network), [1; 4]);
}

#[test]
fn recall_of_a_pruned_equivocation_adds_no_second_evidence() {
    let (mut network, block) = (Network::configure_line(3), sign_block(1));
    for (node, side) in [(0, block), (2, sign_conflict(1))] {
        network.hosts[node].disk.commitments.insert((&side.commitment).into(), *side);
    }
    network.start_node(1);
    network.call_store(1, |store, now| store.set_finalized_height(now, 2000));
    network.crash_node(1);
    let mut network = network.start();
    network.call_store(1, |store, now| store.set_finalized_height(now, 2001));
    network.enable_lookups();
    let header = CommitmentKey::from(&block.commitment).into();
    let request = build_lookup_request(header, 1);
    for _ in 0..2 {
        let frame = Frame::Store(StoreMessage::LookupRequest(Box::new(request)));
        network.inject_frame(0, 1, frame).unwrap();
        network.wait_until(|network| network.get_store(1).count_commitments() == 1);
        network.advance_time(61_000);
        assert_eq!(network.get_store(1).count_commitments(), 0);
        assert_eq!(network.get_store(1).count_evidence(), 1);
    }
}

#[test]
fn sentry_with_a_stale_header_applies_the_quota_to_further_siblings() {
    let mut network = Network::configure_line(3);
    network.hosts[1].config.private_peers = [get_identity(2)].into();
    let mut network = network.start();
    network.add_header(1, &sign_block(100));
    network.advance_time(11_000);
    for (height, index) in (101..=116).flat_map(|height| (0..150).map(move |it| (height, it))) {
        network.inject_announcement(0, 1, sign_sibling(height, index));
    }
    let forwarded_count =
        network.count_outputs(1, |it| matches!(it, Output::Reserved { should_forward: true, .. }));
    assert!(
        (1024..=1024 + 16 * 5).contains(&forwarded_count),
        "forwarded_count is {forwarded_count}"
    );
    // The first siblings of a height stay exempt.
    assert_eq!(network.inject_announcement(0, 1, sign_sibling(100, 0)), FrameClass::Useful);
}

#[test]
fn spreads_every_proof_of_a_burst_at_the_rate_of_the_quota() {
    let mut network = Network::configure_line(4).start();
    let block_count = 3 * limits::FORWARD_BURST_COMMITMENTS;
    (1..=block_count).for_each(|height| network.publish_block(sign_block(height)));
    (0..4).for_each(|node| network.add_header(node, &sign_block(block_count)));
    for height in 1..=block_count {
        network.inject_announcement(0, 1, sign_conflict(height));
    }
    let count_proofs = |network: &Network, node| network.get_store(node).count_evidence() as u64;
    network.advance_time(1000);
    assert!(count_proofs(&network, 2) < block_count / 2);
    network.advance_time(1000 * block_count / limits::FORWARD_COMMITMENTS_PER_S);
    for node in 0..4 {
        assert_eq!(count_proofs(&network, node), block_count, "node {node}");
        assert_eq!(network.hosts[node].useless_frame_count, 0);
    }
}

#[test]
fn crash_after_any_record_of_a_proof_loses_no_evidence() {
    for record_count in 0..=2 {
        let mut network = Network::configure_line(3).start();
        network.publish_block(sign_block(1));
        network.hosts[1].outputs.clear();
        let mut disk = network.hosts[1].disk.clone();
        network.inject_announcement(0, 1, sign_conflict(1));
        network.advance_time(100);
        let records = network.hosts[1].outputs.iter().filter_map(|output| match output {
            Output::Persist(record) => Some(record.clone()),
            _ => None,
        });
        records.take(record_count).for_each(|record| disk.apply_record(record));
        network.hosts[1].disk = disk;
        network.restart_node(1);
        network.advance_time(5000);
        assert_eq!(network.get_store(1).count_evidence(), 1, "after {record_count} records");
    }
}
