//! A stored choice with an invalid signature admits its original, and no other commitment.

use witness_commitment::Announcement;

use crate::harness::*;

const DAMAGES: [fn(&mut Announcement); 3] = [
    |it| it.signature.0[0] ^= 1,
    |it| it.commitment.witness_root.0[0] ^= 1,
    |it| it.commitment.witness_len += 1,
];

/// Only node 1 has stored the blocks up to `last_height`, and `damage` alters that of height 1.
fn configure_damaged(last_height: u64, damage: fn(&mut Announcement)) -> Network {
    let mut network = Network::configure_line(2);
    network.fill_disks(1..=last_height);
    network.hosts[0].disk.commitments.clear();
    damage(network.hosts[1].disk.commitments.values_mut().next().unwrap());
    network
}

/// Returns true if a lookup by node 0 makes node 1 recall `side`.
pub fn try_recall(network: &mut Network, side: &VerifiedAnnouncement) -> bool {
    network.enable_lookups();
    let request = build_lookup_request(CommitmentKey::from(&side.commitment).into(), 1);
    let frame = Frame::Store(StoreMessage::LookupRequest(Box::new(request)));
    network.inject_frame(0, 1, frame).unwrap();
    network.advance_time(2000);
    network.get_store(1).contains_id(&side.commitment.compute_id())
}

/// With 100 blocks, the start defers the verification of the damaged one.
#[test]
fn damaged_choice_admits_only_its_original() {
    for (last_height, damage) in [1, 100].into_iter().flat_map(|it| DAMAGES.map(|d| (it, d))) {
        let mut network = configure_damaged(last_height, damage).start();
        for _ in 0..2 {
            network.inject_announcement(0, 1, sign_conflict(1));
            assert_eq!(network.get_accepted(1, &sign_block(1)), None);
            network.restart_node(1);
        }
        network.inject_announcement(0, 1, sign_block(1));
        network.restart_node(1);
        assert!(network.is_accepted(1, &sign_block(1)));
    }
}

#[test]
fn damaged_choice_permits_no_pin_of_the_other_side() {
    let (block, conflict) = (sign_block(1), sign_conflict(1));
    for damage in DAMAGES {
        let mut network = configure_damaged(1, damage);
        let proof = Equivocation { first: *block, second: *conflict };
        network.hosts[1].disk.apply_record(StoreRecord::Equivocation(proof));
        let mut network = network.start();
        for (side, expected) in [(conflict, None), (block, Some(block))] {
            let pin = Pin { witness_root: side.commitment.witness_root, witness_len: None };
            _ = network
                .call_store(1, |store, now| store.pin_commitment(now, get_block(&block), pin));
            network.inject_announcement(0, 1, side);
            assert_eq!(network.get_accepted(1, &block), expected);
        }
    }
}

#[test]
fn damaged_tombstone_recalls_only_its_original() {
    for (damage, side) in
        DAMAGES.into_iter().flat_map(|it| [(it, sign_block(1)), (it, sign_conflict(1))])
    {
        let mut network = configure_damaged(100, damage);
        let key = CommitmentKey::from(&side.commitment);
        network.hosts[0].disk.commitments.insert(key, *side);
        network.start_node(1);
        network.call_store(1, |store, now| store.set_finalized_height(now, 10_000));
        network.start_node(0);
        network.wait_until_ready(1);
        assert_eq!(try_recall(&mut network, &side), side == sign_block(1));
    }
}

#[test]
fn damaged_choice_that_expires_unverified_admits_only_its_original() {
    for damage in DAMAGES {
        let mut network = configure_damaged(1000, damage);
        network.hosts[1].config.commitment_count_max = 1000;
        network.start_node(1);
        network.call_store(1, |store, _| store.force_readiness()).unwrap();
        network.advance_time(50);
        assert!(network.hosts[1].disk.commitments.keys().all(|key| key.height > 1));
        network.start_node(0);
        network.add_header(1, &sign_block(1));
        network.inject_announcement(0, 1, sign_conflict(1));
        network.inject_announcement(0, 1, sign_block(1));
        assert!(network.is_accepted(1, &sign_block(1)));
    }
}
