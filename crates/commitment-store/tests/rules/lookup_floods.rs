//! One peer's lookups do not keep a node from forwarding those of another.

use witness_wire::LookupReply;

use crate::harness::*;

const FLOODER: usize = 4;
const READER: usize = 5;
const BLOCK_COUNT: u64 = 600;

fn send_lookup(network: &mut Network, sender: usize, announcement: VerifiedAnnouncement) {
    send_lookup_to(network, (sender, 3), announcement);
}

fn send_lookup_to(
    network: &mut Network,
    (sender, target): (usize, usize),
    announcement: VerifiedAnnouncement,
) {
    let header = CommitmentKey::from(&announcement.commitment).into();
    let request = build_lookup_request(header, 32);
    let frame = Frame::Store(StoreMessage::LookupRequest(Box::new(request)));
    network.inject_frame(sender, target, frame).unwrap();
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

/// Node 3 has no commitments, and must ask the slow node 1 before each recall.
fn assert_recall_beside_slow_peer(flood_sender: usize) {
    let mut network = Network::configure(6, &[(0, 3), (1, 3), (3, FLOODER), (3, READER)]);
    let block = sign_block(500);
    network.hosts[0].disk.commitments.insert((&block.commitment).into(), *block);
    network.hosts[3].disk.finalized_height = Some(1000);
    let mut network = network.start();
    network.enable_lookups();
    network.hosts[1].delay_ms = 200;
    for index in 0..200 {
        send_lookup(&mut network, flood_sender, sign_sibling(index % 50 + 1, 0));
        if index >= 125 && index % 25 == 0 {
            send_lookup(&mut network, READER, block);
        }
        network.advance_time(40);
    }
    let is_recalled = network.get_store(3).contains_id(&block.commitment.compute_id());
    assert!(is_recalled, "the reader's lookup waits after 3 s");
}

#[test]
fn lookups_that_wait_for_a_slow_peer_do_not_delay_those_of_another_requester() {
    assert_recall_beside_slow_peer(FLOODER);
}

#[test]
fn invented_blocks_that_a_requester_forwards_do_not_delay_its_own_lookup() {
    assert_recall_beside_slow_peer(READER);
}

/// `FLOODER` sends `READER` 25 lookups a second, which that forwards to node 3. Node 0 has the
/// commitments, and the slow node 1 must be asked before each recall.
/// `read_link` has the sender and the target of the read's lookup.
fn assert_recall_beside_forwarded_flood(read_link: (usize, usize)) {
    let links = [(1, 3), (0, 3), (3, READER), (READER, FLOODER), (READER, 2)];
    let mut network = Network::configure(6, &links);
    let block = sign_block(500);
    let real_blocks =
        (1..=50).chain([500]).map(sign_block).map(|it| ((&it.commitment).into(), *it));
    network.hosts[0].disk.commitments.extend(real_blocks);
    network.hosts[2..].iter_mut().for_each(|host| host.disk.finalized_height = Some(1000));
    let mut network = network.start();
    network.enable_lookups();
    network.hosts[1].delay_ms = 200;
    for index in 0..200 {
        // The flood has queued the reader's block too.
        let height = if index % 50 == 49 { 500 } else { index % 50 + 1 };
        send_lookup_to(&mut network, (FLOODER, READER), sign_block(height));
        if index >= 125 && index % 25 == 0 {
            send_lookup_to(&mut network, read_link, block);
        }
        network.advance_time(40);
    }
    let is_recalled = network.get_store(3).contains_id(&block.commitment.compute_id());
    assert!(is_recalled, "the reader's lookup waits after 3 s");
}

#[test]
fn forwarded_flood_of_real_blocks_does_not_delay_the_forwarder() {
    assert_recall_beside_forwarded_flood((READER, 3));
}

#[test]
fn forwarded_flood_of_real_blocks_does_not_delay_a_reader_behind_the_forwarder() {
    assert_recall_beside_forwarded_flood((2, READER));
}

#[test]
fn awaited_reply_is_free_only_with_few_valid_announcements() {
    let block = sign_block(1);
    let mut forged = *block;
    forged.signature.0[0] ^= 1;
    forged.commitment.witness_len += 1;
    for (announcement, removed_announcements, expected) in [
        (None, vec![], FrameClass::Useful),
        (Some(*block), vec![], FrameClass::Useful),
        (Some(*block), vec![*block], FrameClass::Useful),
        (Some(*block), vec![*block; 370], FrameClass::Surplus),
        (None, vec![forged], FrameClass::Surplus),
        (None, vec![*sign_block(2)], FrameClass::Surplus),
    ] {
        let mut network = Network::configure(5, &[(3, FLOODER)]).start();
        network.enable_lookups();
        send_lookup(&mut network, FLOODER, block);
        let reply = LookupReply {
            header: CommitmentKey::from(&block.commitment).into(),
            is_final: false,
            needs_pin: false,
            equivocation: None,
            announcement,
            removed_announcements,
        };
        let frame = Frame::Store(StoreMessage::LookupReply(Box::new(reply)));
        assert_eq!(network.inject_frame(FLOODER, 3, frame).unwrap(), expected);
    }
}
