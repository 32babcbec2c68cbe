//! The probing peer against a scripted server with real chunks.

use witness_checker::*;
use witness_commitment::{
    Announcement, Commitment, Hash, RawChunk, SecretKey, VerifiedChunk, split_witness,
};
use witness_protocol::wire::{Delivery, Request, SyncReply};
use witness_protocol::{Blake3Chunks, Equivocation, Message};
use witness_scenario::{Block, CHAIN_ID, Plan};

const WITNESS_LEN: usize = 200_000;

fn build_plan() -> Plan {
    Plan::parse("[chain]\nblock_count = 50\n[[groups]]\nregion = 'eu'\nnode_count = 40").unwrap()
}

/// Signs a witness for block 0 whose bytes all equal `byte`.
fn sign_witness(byte: u8) -> (Announcement, Vec<VerifiedChunk>) {
    let key = SecretKey::from_bytes([1; 32]);
    let (witness_root, chunks) = split_witness(vec![byte; WITNESS_LEN].into());
    let commitment = Commitment {
        height: 1,
        block_hash: Hash(build_plan().blocks[0].block_hash),
        witness_len: WITNESS_LEN as u64,
        witness_root,
        producer: key.get_public_key(),
    };
    (*commitment.sign(&CHAIN_ID.parse().unwrap(), &key), chunks)
}

/// The published witness consists of sevens.
fn start_probe() -> Probe<Blake3Chunks> {
    let is_published = |_: &Block, chunk: &RawChunk| chunk.bytes[0] == 7;
    Probe::new(ProbeTask::build_after_restart(&build_plan(), 3, 100, 200), is_published)
}

/// Serves a witness of `byte` after `alter_chunk`, and returns the matching and mismatching counts.
fn probe_server(byte: u8, alter_chunk: fn(&mut RawChunk)) -> (u32, u32) {
    let (announcement, chunks) = sign_witness(byte);
    let mut probe = start_probe();
    let Message::SyncRequest(request) = probe.build_sync_request() else { panic!("not a request") };
    assert_eq!((request.first_height, request.last_block.height), (1, 1));
    let reply = SyncReply { announcements: vec![announcement], ..SyncReply::default() };
    let requests = probe.handle_message(Message::SyncReply(Box::new(reply)));
    let [Message::Request(Request { progress, indexes, .. })] = &requests[..] else {
        panic!("{requests:?}")
    };
    for &index in indexes {
        assert!(!probe.is_complete());
        let mut chunk = chunks[index as usize].to_raw();
        alter_chunk(&mut chunk);
        probe.handle_message(Message::Chunk {
            progress: progress.clone(),
            delivery: Delivery::Reply,
            chunk,
        });
    }
    assert!(probe.is_complete());
    match probe.into_events()[..] {
        [
            Event::ChunksServed { block: 0, content, matching_count, mismatching_count },
            Event::ProbeFinished { payload_bytes: 200_000 },
        ] => {
            assert_eq!(content.root, *blake3::hash(&[byte; WITNESS_LEN]).as_bytes());
            (matching_count, mismatching_count)
        }
        ref events => panic!("{events:?}"),
    }
}

#[test]
fn counts_chunks_that_fail_their_path_or_differ_from_the_published_bytes() {
    assert_eq!(probe_server(7, |_| {}), (4, 0));
    assert_eq!(probe_server(7, |chunk| chunk.path = vec![0; 64].into()), (0, 4));
    assert_eq!(probe_server(8, |_| {}), (0, 4));
}

#[test]
fn requests_both_sides_of_an_equivocation_once_and_records_nothing_unserved() {
    let proof = Box::new(Equivocation { first: sign_witness(7).0, second: sign_witness(8).0 });
    let mut probe = start_probe();
    assert_eq!(probe.handle_message(Message::Equivocation(proof.clone())).len(), 2);
    assert_eq!(probe.handle_message(Message::Equivocation(proof)), []);
    assert_eq!(probe.into_events(), [Event::ProbeFinished { payload_bytes: 0 }]);
}

#[test]
fn probes_about_four_nodes_per_block() {
    let plan = build_plan();
    let task_count: usize = (0..40).map(|node| ProbeTask::list_routine(&plan, node).len()).sum();
    assert!((150..250).contains(&task_count), "task_count is {task_count}");
}
