//! One peer's lookups do not keep a node from forwarding those of another.

use witness_wire::LookupRequest;

use crate::harness::*;

const FLOODER: usize = 4;
const READER: usize = 5;
const BLOCK_COUNT: u64 = 600;

fn send_lookup(network: &mut Network, sender: usize, announcement: VerifiedAnnouncement) {
    let header = CommitmentKey::from(&announcement.commitment).into();
    let request = LookupRequest { header, hop_limit: 32, pinned_root: None, pinned_len: None };
    let frame = Frame::Store(StoreMessage::LookupRequest(Box::new(request)));
    network.inject_frame(sender, 3, frame).unwrap();
}

/// Only node 0 has kept the commitments. `FLOODER` asks node 3 for 50 blocks of `sign_flood_block` a second.
fn assert_recalls_during_flood(sign_flood_block: fn(u64) -> VerifiedAnnouncement) {
    let mut network = Network::configure(6, &[(0, 1), (1, 2), (2, 3), (3, FLOODER), (3, READER)]);
    network.fill_disks(1..=BLOCK_COUNT);
    let mut network = network.start();
    (1..6).for_each(|node| network.call_store(node, |it, now| it.set_finalized_height(now, 2000)));
    network.enable_lookups();
    let heights = BLOCK_COUNT - 7..=BLOCK_COUNT;
    for height in 1..=550 {
        send_lookup(&mut network, FLOODER, sign_flood_block(height));
        if height == 500 {
            heights.clone().for_each(|it| send_lookup(&mut network, READER, sign_block(it)));
        }
        network.advance_time(20);
    }
    for id in heights.map(|height| sign_block(height).commitment.compute_id()) {
        assert!(network.get_store(3).contains_id(&id), "the lookup of the reader is not forwarded");
    }
}

#[test]
fn lookups_of_invented_blocks_do_not_displace_others() {
    assert_recalls_during_flood(|height| sign_sibling(height, 0));
}

#[test]
fn lookups_of_real_blocks_do_not_displace_others() {
    assert_recalls_during_flood(sign_block);
}
