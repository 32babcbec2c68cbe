//! An origin without pushes, from which every peer requests.

use std::collections::BTreeSet;

use crate::harness::*;

#[test]
fn every_chunk_leaves_an_origin_without_pushes_within_its_first_two_copies() {
    let mut network = Network::configure_managed(16);
    let config = &mut network.hosts[PRODUCER].config;
    (config.extensions, config.uplink_mbit) = (wire::Extensions::SEGMENT, Some(100));
    let mut network = network.start();
    for height in 1..=3 {
        let block = Block::new(PRODUCER, height, 8 * MIB);
        network.record_messages(PRODUCER);
        network.publish_block(&block);
        network.advance_time(3000);
        network.assert_delivered(&block);
        let sent_messages = network.hosts[PRODUCER].sent_messages.iter().flatten();
        let sent_indexes = sent_messages.filter_map(|message| match message {
            Message::Chunk { chunk, .. } => Some(chunk.index),
            _ => None,
        });
        let distinct: BTreeSet<_> = sent_indexes.take(2 * block.chunks.len()).collect();
        assert_eq!(distinct.len(), block.chunks.len(), "height {height}");
    }
}
