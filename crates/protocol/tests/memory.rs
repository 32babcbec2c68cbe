//! The heap of one node whose peers each stay just within their own budgets. It is a test binary of
//! its own because it measures the global allocator.

use std::sync::Arc;

use peak_alloc::PeakAlloc;
use witness_commitment::{
    Commitment, CommitmentId, Hash, PublicKey, SecretKey, VerifiedChunk, split_witness,
};
use witness_protocol::wire::{ChunkSummary, Extensions, LinkReport, Progress, Request};
use witness_protocol::*;

#[global_allocator]
static ALLOCATOR: PeakAlloc = PeakAlloc;

/// As many as a node of a very small region has.
const PEER_COUNT: u8 = 250;
const STORED_BODY_COUNT: u64 = 64;
const WITNESS_LEN: usize = 60 << 20;
/// What the default memory cache and the daemon's buffers leave of 512 MiB.
const HEAP_BYTES_MAX: usize = 128 << 20;

/// Returns a node whose bodies are all on disk, and their IDs. All bodies have the same bytes.
fn start_node(witness_root: Hash) -> (Node<Blake3Chunks>, Vec<CommitmentId>) {
    let (chain_id, secret_key) = ("test-chain".parse().unwrap(), SecretKey::from_bytes([1; 32]));
    let producer = secret_key.get_public_key();
    let turns = vec![Turn { first_height: 1, last_height: 1000, producer }];
    let mut stored = StoredState::default();
    for height in 1..=STORED_BODY_COUNT {
        let (block_hash, witness_len) = (Hash([0; 32]), WITNESS_LEN as u64);
        let commitment = Commitment { height, block_hash, witness_len, witness_root, producer };
        stored.apply_record(Record::Store(StoreRecord::Commitment(
            *commitment.sign(&chain_id, &secret_key),
        )));
        stored.bodies.insert(commitment.compute_id());
    }
    let nodes = (0..=PEER_COUNT).map(|index| {
        RosterNode::new(PublicKey([index; 32]), format!("node{index}:7400"), "eu".into(), 1000)
    });
    let config = NodeConfig {
        chain_id,
        identity: PublicKey([0; 32]),
        producers: Vec::new(),
        roster: Some(Arc::new(Roster { version: 1, nodes: nodes.collect(), ..Roster::default() })),
        peers: Vec::new(),
        trusted_peers: Vec::new(),
        private_peers: Vec::new(),
        uplink_mbit: None,
        memory_cache_bytes: 256 << 20,
        max_witness_bytes: limits::DEFAULT_MAX_WITNESS_BYTES,
        deadline_ms: limits::DEFAULT_DEADLINE_MS,
        observer_slot_count: 0,
        reserved_observers: Vec::new(),
        upstream_peers: Vec::new(),
        is_standalone: true,
        roster_exchange: Default::default(),
        extensions: Extensions::SUPPORTED,
        release: String::new(),
        seed: [0; 32],
    };
    let ids = stored.bodies.iter().copied().collect();
    let mut node = Node::new(0, config, stored);
    node.update_chain(0, &ChainView::from_schedule(0, &ScheduleUpdate { version: 1, turns }))
        .unwrap();
    (node, ids)
}

/// Answers each load with a copy, as a disk does. A peer stops reading after its first chunk.
fn execute_actions(node: &mut Node<Blake3Chunks>, now: Timestamp, chunks: &[VerifiedChunk]) {
    while let Some(action) = node.poll_action(now) {
        match action {
            Action::LoadChunk { id, index } => {
                let mut chunk = chunks[index as usize].to_raw();
                chunk.bytes = chunk.bytes.to_vec().into();
                node.handle_event(now, Event::ChunkLoaded { id, index, chunk: Some(chunk) });
            }
            Action::Send { connection, message: Message::Chunk { .. } } => {
                node.handle_event(now, Event::SendBlocked { connection });
            }
            _ => {}
        }
    }
}

#[test]
fn heap_is_bounded_when_every_peer_requests_every_body() {
    let (witness_root, chunks) = split_witness(vec![7; WITNESS_LEN].into());
    let baseline_bytes = ALLOCATOR.current_usage();
    ALLOCATOR.reset_peak_usage();
    let (mut node, ids) = start_node(witness_root);
    let connections = || (1..=PEER_COUNT).map(|peer| (peer, ConnectionId(peer.into())));
    for (peer, connection) in connections() {
        let identity = PublicKey([peer; 32]);
        node.handle_event(
            0,
            Event::Connected { connection, identity, is_outbound: false, source: None },
        );
    }
    let indexes: Vec<u32> = (0..chunks.len() as u32).collect();
    for (now, id) in (0..).step_by(10_000).zip(ids) {
        // Another peer is first each time, so that no single one owns too many transfers.
        for (_, connection) in
            connections().cycle().skip(id.height as usize).take(PEER_COUNT.into())
        {
            for window in indexes.chunks(256) {
                let (link, chunks) = (LinkReport::default(), ChunkSummary::default());
                let progress = Progress { link, id, chunks, is_origin: false };
                let message =
                    Message::Request(Request { progress, is_live: true, indexes: window.to_vec() });
                node.handle_event(now, Event::Message { connection, message });
            }
        }
        node.handle_event(now, Event::Timeout);
        execute_actions(&mut node, now, &chunks);
    }

    let counters = node.get_counters();
    assert_eq!((counters.useless_bytes_received, counters.penalties), (0, 0));
    assert!(counters.chunk_bytes_sent > 0);
    let peer_count = node.get_status().connected_peer_count;
    assert_eq!(peer_count, usize::from(PEER_COUNT));
    let heap_bytes = ALLOCATOR.peak_usage() - baseline_bytes;
    println!("peak heap with {peer_count} peers: {} MiB", heap_bytes >> 20);
    assert!(heap_bytes <= HEAP_BYTES_MAX);
}
