//! A producer key signs one witness for a block, and errors say truly whether it has signed.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use rustix::process::Signal;
use witness_client::types::{Header, ScheduleUpdate, Turn};
use witness_commitment::{Hash, SecretKey};
use witness_relay::keys::write_key_file;

use crate::durability::*;
use crate::signer::{TestSigner, try_publish};
use crate::support::*;

/// Returns a stopped producer that has signed the returned block.
pub async fn sign_block(record_directory: Option<&str>) -> (TestNode, Block) {
    let (mut node, block) = (Network::create(1).nodes.remove(0), Block::generate(1, 10));
    node.config.signing_record_directory = record_directory.map(Into::into);
    node.start_ready().await;
    node.publish_witness(&block).await.unwrap();
    node.kill().await;
    (node, block)
}

pub fn remove_records(directory: &Path) {
    list_signing_records(directory).iter().for_each(|path| fs::remove_file(path).unwrap());
}

/// An operator who has lost the record states a `--min-height` that is too low.
pub fn replace_with_empty_record(node: &TestNode) {
    remove_records(&node.directory);
    run_command(node, "key import --min-height 0").unwrap();
}

pub fn find_record(directory: &Path) -> PathBuf {
    list_files(directory)
        .into_iter()
        .find(|path| path.extension() == Some("redb".as_ref()))
        .unwrap()
}

async fn schedule_key(node: &TestNode, key: &SecretKey) {
    let turns = vec![Turn { first_height: 1, last_height: 10_000, producer: key.get_public_key() }];
    node.client.put_schedule(&ScheduleUpdate { version: 2, turns }).await.unwrap();
}

/// Returns `signed` of the error for an empty witness.
async fn query_signed(node: &TestNode, block: &Block) -> bool {
    try_publish(node, &Block::generate(block.height, 0)).await.2.unwrap()
}

#[tokio::test]
async fn a_renamed_key_keeps_its_entries_and_its_successor_gets_none() {
    let (mut node, block) = sign_block(None).await;
    let (key_path, new_key) = (node.directory.join("producer.key"), SecretKey::from_bytes([1; 32]));
    fs::rename(&key_path, node.directory.join("old.key")).unwrap();
    write_key_file(&key_path, &new_key).unwrap();
    node.start_ready().await;
    schedule_key(&node, &new_key).await;
    node.publish_witness(&block.with_other_witness()).await.unwrap();
    node.kill().await;
    node.config.producer_key_files.push("old.key".into());
    let producer = get_producer_key().get_public_key();
    run_command(&node, &format!("key import --min-height 0 --producer {producer}")).unwrap();
    assert_signing_record_has(&mut node, &block).await;
}

#[tokio::test]
async fn a_key_and_its_record_take_the_file_names_of_a_retired_key() {
    let (old_node, block) = sign_block(None).await;
    let mut node = Network::create(1).nodes.remove(0);
    let key_path = node.directory.join("producer.key");
    fs::remove_file(&key_path).unwrap();
    write_key_file(&key_path, &SecretKey::from_bytes([1; 32])).unwrap();
    // Each start makes a commit, so the lock file gets a higher sequence number than the moved record.
    for _ in 0..5 {
        node.start().await;
        node.stop().await;
    }
    fs::rename(old_node.directory.join("producer.key"), key_path).unwrap();
    fs::rename(find_record(&old_node.directory), find_record(&node.directory)).unwrap();
    assert_signing_record_has(&mut node, &block).await;
}

#[tokio::test]
async fn refuses_other_bytes_for_a_formerly_final_block_after_a_rollback() {
    let (mut node, block) = sign_block(None).await;
    node.start_ready().await;
    node.client.put_finalized(2000).await.unwrap();
    node.publish_witness(&Block::generate(2001, 10)).await.unwrap();
    node.roll_back(0).await;
    node.stop().await;
    assert_signing_record_has(&mut node, &block).await;
    node.start_ready().await;
    node.publish_witness(&block).await.unwrap();
}

#[tokio::test]
async fn a_rollback_does_not_reopen_the_heights_that_format_1_has_pruned() {
    let mut node = Network::create(1).nodes.remove(0);
    let blocks = unpack_store_format_1(&node);
    for _ in 0..2 {
        node.start().await;
        node.roll_back(0).await;
        node.stop().await;
        assert_signing_record_has(&mut node, &blocks[0]).await;
    }
}

#[tokio::test]
async fn signed_refers_to_the_scheduled_key() {
    let (mut node, block) = sign_block(None).await;
    let new_key = SecretKey::from_bytes([1; 32]);
    write_key_file(&node.directory.join("new.key"), &new_key).unwrap();
    node.config.producer_key_files.push("new.key".into());
    node.start_ready().await;
    assert!(query_signed(&node, &block).await);
    schedule_key(&node, &new_key).await;
    assert!(!query_signed(&node, &block).await);
    node.publish_witness(&block.with_other_witness()).await.unwrap();
}

#[tokio::test]
async fn signed_is_false_only_if_the_signer_confirms_it() {
    // The relays are not linked, so only the signer can tell the standby what is signed.
    let mut network = Network::create(2);
    let mut signer = TestSigner::create(&mut network, 2);
    signer.restart().await;
    network.start_all().await;
    let [signed, unsigned] = [1, 2].map(|height| Block::generate(height, 10));
    network[0].publish_witness(&signed).await.unwrap();
    wait_until("the signer answers", async || !query_signed(&network[1], &unsigned).await).await;
    assert!(query_signed(&network[1], &signed).await);
    drop(signer);
    let expected = (503, "signer_unavailable".to_owned(), Some(true));
    network[1].stop().await;
    network[1].start_ready().await;
    assert_eq!(try_publish(&network[1], &signed).await, expected);
}

#[tokio::test]
async fn warns_while_a_local_or_remote_signing_record_cannot_be_written() {
    for is_remote in [false, true] {
        let mut network = Network::create(1);
        let mut signer = is_remote.then(|| TestSigner::create(&mut network, 1));
        if let Some(signer) = &mut signer {
            signer.restart().await;
        }
        network.start_all().await;
        let (node, block) = (&network[0], Block::generate(1, 10));
        let path = &find_record(signer.as_ref().map_or(&node.directory, |it| &it.directory));
        // A directory in the place of the new file fails the rewrite of the removed record.
        fs::create_dir(path.with_added_extension("partial")).unwrap();
        fs::remove_file(path).unwrap();
        assert_eq!(try_publish(node, &block).await.0, if is_remote { 503 } else { 507 });
        let has_warning = async || {
            let warnings = node.client.get_status().await.unwrap().warnings;
            warnings.iter().any(|warning| warning.contains("cannot write the signing record"))
        };
        wait_until("the status warns", has_warning).await;
        fs::remove_dir(path.with_added_extension("partial")).unwrap();
        wait_until("the warning ends", async || !has_warning().await).await;
        node.publish_witness(&block.with_other_witness()).await.unwrap();
    }
}

#[tokio::test]
async fn a_repeated_signature_writes_nothing() {
    let (mut node, block) = sign_block(None).await;
    let path = find_record(&node.directory);
    // The record of a second key in the same directory must not cause a write either.
    write_key_file(&node.directory.join("new.key"), &SecretKey::from_bytes([1; 32])).unwrap();
    node.config.producer_key_files.push("new.key".into());
    node.start_ready().await;
    let expected_content = fs::read(&path).unwrap();
    node.publish_witness(&block).await.unwrap();
    assert!(fs::read(&path).unwrap() == expected_content);
}

#[tokio::test]
async fn a_key_that_has_signed_without_its_record_refuses_blocks_that_the_chain_has_passed() {
    let mut network = Network::start_line(2).await;
    let blocks = [1, 2, 3, 4, 5].map(|height| Block::generate(height, 10));
    network[0].publish_witness(&blocks[0]).await.unwrap();
    network[1].assert_delivers(&blocks[0]).await;
    network[1].stop().await;
    network[0].publish_witness(&blocks[1]).await.unwrap();
    network[0].kill().await;
    fs::remove_dir_all(network[0].get_data_directory()).unwrap();
    replace_with_empty_record(&network[0]);
    network.start_all().await;
    let node = &network[0];
    node.client.post_headers(&[1, 2].map(|index| blocks[index].get_header())).await.unwrap();
    let expected = (503, "not_ready".to_owned(), Some(true));
    assert_eq!(try_publish(node, &blocks[1].with_other_witness()).await, expected);

    node.publish_witness(&blocks[2]).await.unwrap();
    node.client.post_headers(&[3, 4].map(|index| blocks[index].get_header())).await.unwrap();
    node.publish_witness(&blocks[3]).await.unwrap();
    assert_eq!(try_publish(node, &blocks[1].with_other_witness()).await, expected);
}

/// Returns a relay that knows its key's block at height 1, and a signer whose record lacks that block.
async fn start_with_incomplete_record() -> (Network, TestSigner) {
    let mut network = Network::create(1);
    let mut signer = TestSigner::create(&mut network, 1);
    signer.restart().await;
    network.start_all().await;
    network[0].publish_witness(&Block::generate(1, 10)).await.unwrap();
    network[0].stop().await;
    restart_with_empty_record(&mut signer).await;
    network.start_all().await;
    (network, signer)
}

async fn restart_with_empty_record(signer: &mut TestSigner) {
    signer.kill_process();
    remove_records(&signer.directory);
    signer.run_command("key import --min-height 0").unwrap();
    signer.restart().await;
}

#[tokio::test]
async fn an_incomplete_record_refuses_a_passed_block_before_and_after_its_header() {
    let (network, _signer) = start_with_incomplete_record().await;
    let blocks = [2, 3].map(|height| Block::generate(height, 10));
    for block in blocks.iter().rev() {
        network[0].client.post_headers(&[block.get_header()]).await.unwrap();
        let expected = (503, "not_ready".to_owned(), Some(true));
        assert_eq!(try_publish(&network[0], &blocks[0]).await, expected);
    }
}

#[tokio::test]
async fn an_incomplete_record_refuses_a_passed_block_although_its_signer_is_slow() {
    let (network, signer) = start_with_incomplete_record().await;
    let blocks = [2, 3].map(|height| Block::generate(height, 10));
    network[0].client.post_headers(&blocks.each_ref().map(Block::get_header)).await.unwrap();
    signer.send_signal(Signal::STOP);
    let resume_signer = async {
        tokio::time::sleep(Duration::from_millis(1500)).await;
        signer.send_signal(Signal::CONT);
    };
    let ((status, _, signed), ()) =
        tokio::join!(try_publish(&network[0], &blocks[0]), resume_signer);
    assert_eq!((status, signed), (503, Some(true)));
}

#[tokio::test]
async fn an_incomplete_record_signs_the_tip_below_the_headers_of_a_replaced_producer() {
    let (network, _signer) = start_with_incomplete_record().await;
    let block = Block::generate(2, 10);
    let producer = SecretKey::from_bytes([77; 32]).get_public_key();
    let block_hash = Block::generate(9, 10).get_header().block_hash;
    let replaced = [2, 3, 4].map(|height| Header { height, block_hash, producer });
    let headers = [replaced[0], replaced[1], block.get_header(), replaced[2]];
    network[0].client.post_headers(&headers).await.unwrap();
    assert_eq!(try_publish(&network[0], &block).await.0, 200);
}

/// Returns headers at `heights` that are on another branch than the blocks of `Block::generate`.
fn build_other_headers(heights: [u64; 2]) -> [Header; 2] {
    let header = Block::generate(9, 10).get_header();
    heights.map(|height| Header { height, ..header })
}

async fn assert_refuses_as_unrecorded(node: &TestNode, block: &Block) {
    assert_eq!(try_publish(node, block).await, (503, "not_ready".to_owned(), Some(true)));
}

#[tokio::test]
async fn an_incomplete_record_signs_the_tip_of_a_reorg_only_after_its_header_and_finality() {
    for is_header_first in [false, true] {
        let (network, _signer) = start_with_incomplete_record().await;
        let (node, block) = (&network[0], Block::generate(2, 10));
        node.client.post_headers(&build_other_headers([2, 3])).await.unwrap();
        for is_header in [is_header_first, !is_header_first] {
            assert_refuses_as_unrecorded(node, &block).await;
            match is_header {
                true => node.client.post_headers(&[block.get_header()]).await.unwrap(),
                false => node.client.put_finalized(1).await.unwrap(),
            }
        }
        node.publish_witness(&block).await.unwrap();
    }
}

#[tokio::test]
async fn a_complete_record_signs_the_tip_of_a_reorg_before_its_header() {
    let mut network = Network::create(1);
    let mut signer = TestSigner::create(&mut network, 1);
    signer.restart().await;
    network.start_all().await;
    // More blocks are above the reorg than one query lists.
    for height in 1..=300 {
        let block = Block { hash: Hash([9; 32]), ..Block::generate(height, 10) };
        network[0].publish_witness(&block).await.unwrap();
        network[0].client.post_headers(&[block.get_header()]).await.unwrap();
    }
    network[0].publish_witness(&Block::generate(2, 10)).await.unwrap();
}

#[tokio::test]
async fn a_repeated_publish_does_not_complete_a_record() {
    let (mut network, mut signer) = start_with_incomplete_record().await;
    let blocks = [1, 2, 3].map(|height| Block::generate(height, 10));
    network[0].publish_witness(&blocks[0]).await.unwrap();
    // The first restart reads the committed row, and the second the rewritten file.
    for _ in 0..3 {
        network[0].client.post_headers(&blocks.each_ref().map(Block::get_header)).await.unwrap();
        assert_refuses_as_unrecorded(&network[0], &blocks[1]).await;
        signer.restart().await;
    }
    network[0].kill().await;
    assert_signing_record_has(&mut network[0], &blocks[0]).await;
}

#[tokio::test]
async fn the_former_record_completes_one_with_a_repeated_publish() {
    let (mut node, block) = sign_block(None).await;
    let export_file = node.directory.join("record.json");
    run_command(&node, &format!("key export {}", export_file.display())).unwrap();
    replace_with_empty_record(&node);
    node.start_ready().await;
    node.publish_witness(&block).await.unwrap();
    let blocks = [2, 3].map(|height| Block::generate(height, 10));
    node.client.post_headers(&blocks.each_ref().map(Block::get_header)).await.unwrap();
    assert_refuses_as_unrecorded(&node, &blocks[0]).await;
    node.stop().await;
    run_command(&node, &format!("key import {}", export_file.display())).unwrap();
    node.start_ready().await;
    node.client.post_headers(&blocks.each_ref().map(Block::get_header)).await.unwrap();
    node.publish_witness(&blocks[0]).await.unwrap();
}

#[tokio::test]
async fn a_running_relay_notices_that_its_signer_has_lost_the_record() {
    let (network, mut signer) = start_with_incomplete_record().await;
    let blocks = [2, 3, 4].map(|height| Block::generate(height, 10));
    network[0].publish_witness(&blocks[0]).await.unwrap();
    restart_with_empty_record(&mut signer).await;
    network[0].client.post_headers(&blocks.each_ref().map(Block::get_header)).await.unwrap();
    assert_refuses_as_unrecorded(&network[0], &blocks[1]).await;
}

#[tokio::test]
async fn an_earlier_copy_of_a_record_refuses_the_heights_up_to_a_block_that_it_lacks() {
    let (mut node, _) = sign_block(None).await;
    let paths = list_signing_records(&node.directory);
    let contents = Vec::from_iter(paths.iter().map(|path| fs::read(path).unwrap()));
    node.start_ready().await;
    node.publish_witness(&Block::generate(3, 10)).await.unwrap();
    node.stop().await;
    paths.iter().zip(contents).for_each(|(path, content)| fs::write(path, content).unwrap());
    // This makes the copy look like a snapshot of the disk.
    run_command(&node, "key import --min-height 0").unwrap();
    node.start_ready().await;
    for height in [2, 3] {
        let block = Block { hash: Hash([9; 32]), ..Block::generate(height, 10) };
        assert_refuses_as_unrecorded(&node, &block).await;
        node.client.post_headers(&[block.get_header()]).await.unwrap();
        assert_refuses_as_unrecorded(&node, &block).await;
    }
    node.publish_witness(&Block::generate(4, 10)).await.unwrap();
}

#[tokio::test]
async fn producer_is_not_ready_while_its_incomplete_record_refuses_the_next_block() {
    let (mut node, block) = sign_block(None).await;
    replace_with_empty_record(&node);
    node.start_ready().await;
    let sibling = Block { hash: Hash([9; 32]), ..block };
    // The record lacks block 1, so it refuses that height and accepts the next one.
    let parent = Block::generate(0, 10);
    for (tip, is_refusing) in [(None, true), (Some(&parent), true), (Some(&sibling), false)] {
        if let Some(tip) = tip {
            node.post_header(tip).await;
        }
        assert_refuses_as_unrecorded(&node, &sibling).await;
        let expected = if is_refusing { 503 } else { 200 };
        assert_eq!(node.send_request("GET /readyz", b"").await.status, expected);
        let warnings = node.client.get_status().await.unwrap().warnings;
        let has_warning = warnings.iter().any(|it| it.contains("signing record lacks"));
        assert_eq!(has_warning, is_refusing, "{warnings:?}");
    }
    node.publish_witness(&Block::generate(2, 10)).await.unwrap();
    node.client.check_readiness().await.unwrap();
}

#[tokio::test]
async fn producer_is_not_ready_after_a_refusal_at_a_tip_below_an_unrecorded_block() {
    let (mut node, block) = sign_block(None).await;
    node.start_ready().await;
    node.publish_witness(&Block::generate(3, 10)).await.unwrap();
    node.kill().await;
    replace_with_empty_record(&node);
    node.start_ready().await;
    let tip = Block::generate(block.height + 1, 10);
    node.post_header(&tip).await;
    assert_refuses_as_unrecorded(&node, &tip).await;
    assert_eq!(node.send_request("GET /readyz", b"").await.status, 503);
}

#[tokio::test]
async fn producer_is_not_ready_after_refusals_at_the_next_height_and_at_an_unrecorded_tip() {
    let (mut node, _) = sign_block(None).await;
    node.start_ready().await;
    node.publish_witness(&Block::generate(2, 10)).await.unwrap();
    node.kill().await;
    replace_with_empty_record(&node);
    node.start_ready().await;
    let [tip, next_block] =
        [1, 2].map(|height| Block { hash: Hash([9; 32]), ..Block::generate(height, 10) });
    node.post_header(&tip).await;
    assert_refuses_as_unrecorded(&node, &next_block).await;
    assert_eq!(node.send_request("GET /readyz", b"").await.status, 503);
    assert_refuses_as_unrecorded(&node, &tip).await;
    let status = node.send_request("GET /readyz", b"").await.status;
    assert_refuses_as_unrecorded(&node, &next_block).await;
    assert_eq!(status, 503, "/readyz is {status} while height 2 is refused");
}

#[tokio::test]
async fn readiness_follows_the_record_of_a_signer_without_any_publish() {
    let (network, mut signer) = start_with_incomplete_record().await;
    let node = &network[0];
    node.post_header(&Block::generate(0, 10)).await;
    let wait_for_warning = async |expected: &str| {
        wait_until(expected, async || {
            let status = node.client.get_status().await.unwrap();
            !status.ready && status.warnings.iter().any(|warning| warning.contains(expected))
        })
        .await;
        assert_eq!(node.send_request("GET /readyz", b"").await.status, 503);
    };
    wait_for_warning("signing record lacks").await;
    signer.kill_process();
    signer.run_command("key import --min-height 2").unwrap();
    signer.restart().await;
    wait_for_warning("up to height 1").await;
    node.post_header(&Block::generate(1, 10)).await;
    node.client.check_readiness().await.unwrap();
}

#[tokio::test]
async fn signed_is_true_for_a_descheduled_commitment_that_the_record_lacks() {
    let (mut node, block) = sign_block(None).await;
    replace_with_empty_record(&node);
    node.start_ready().await;
    schedule_key(&node, &SecretKey::from_bytes([1; 32])).await;
    node.wait_until_ready().await;
    for (block, is_signed) in [(block.with_other_witness(), true), (Block::generate(2, 10), false)]
    {
        assert_eq!(
            try_publish(&node, &block).await,
            (403, "not_scheduled".into(), Some(is_signed))
        );
    }
}

#[tokio::test]
async fn before_any_header_an_incomplete_record_refuses_a_block_below_the_next_turn() {
    let (mut node, _) = sign_block(None).await;
    let next_key = SecretKey::from_bytes([1; 32]);
    replace_with_empty_record(&node);
    write_key_file(&node.directory.join("next.key"), &next_key).unwrap();
    node.config.producer_key_files.push("next.key".into());
    node.start_ready().await;
    let turns = vec![Turn { first_height: 3, last_height: 9, producer: next_key.get_public_key() }];
    node.client.put_schedule(&ScheduleUpdate { version: 2, turns }).await.unwrap();
    node.publish_witness(&Block::generate(3, 10)).await.unwrap();
    assert_refuses_as_unrecorded(&node, &Block::generate(2, 10)).await;
}

#[tokio::test]
async fn a_new_key_signs_blocks_that_the_chain_has_passed() {
    let network = Network::start_line(1).await;
    let blocks = [1, 2, 3].map(|height| Block::generate(height, 10));
    network[0].client.post_headers(&blocks.each_ref().map(Block::get_header)).await.unwrap();
    for index in [1, 0, 2] {
        network[0].publish_witness(&blocks[index]).await.unwrap();
    }
}

#[tokio::test]
async fn signs_nothing_while_its_record_is_overwritten_and_rewrites_it_after_a_removal() {
    let (mut node, block) = sign_block(None).await;
    node.start_ready().await;
    let (path, next_block) = (find_record(&node.directory), Block::generate(2, 10));
    fs::write(&path, "partial copy").unwrap();
    assert_eq!(try_publish(&node, &next_block).await.0, 507);
    assert_eq!(fs::read(&path).unwrap(), b"partial copy");
    fs::remove_file(path).unwrap();
    node.publish_witness(&next_block).await.unwrap();
    node.kill().await;
    assert_signing_record_has(&mut node, &block).await;
}

#[tokio::test]
async fn a_start_reads_each_record_a_few_times_however_many_keys_share_the_directory() {
    let mut node = Network::create(1).nodes.remove(0);
    for index in 1..=30 {
        let path = node.directory.join(format!("{index}.key"));
        write_key_file(&path, &SecretKey::from_bytes([index; 32])).unwrap();
        node.config.producer_key_files.push(path);
    }
    node.start().await;
    let counters = fs::read_to_string(format!("/proc/{}/io", node.get_pid().as_raw_nonzero()));
    // The first counter is `rchar`.
    let read_bytes: u64 = counters.unwrap().split_whitespace().nth(1).unwrap().parse().unwrap();
    let paths = list_signing_records(&node.directory);
    let record_bytes: u64 = paths.iter().map(|path| path.metadata().unwrap().len()).sum();
    assert!(read_bytes < 5 * record_bytes, "read_bytes {read_bytes}, record_bytes {record_bytes}");
}

#[tokio::test]
async fn a_new_key_does_not_inherit_the_pruned_height_of_a_converted_record() {
    let mut node = Network::create(1).nodes.remove(0);
    let [block, ..] = unpack_store_format_1(&node);
    assert_signing_record_has(&mut node, &block).await;
    let (key_path, new_key) = (node.directory.join("producer.key"), SecretKey::from_bytes([1; 32]));
    fs::rename(&key_path, node.directory.join("old.key")).unwrap();
    write_key_file(&key_path, &new_key).unwrap();
    // At the second start, the new key has an entry in the file.
    for _ in 0..2 {
        node.start_ready().await;
        schedule_key(&node, &new_key).await;
        node.publish_witness(&block).await.unwrap();
        node.kill().await;
        fs::remove_file(node.get_data_directory().join("state.redb")).unwrap();
    }
    node.config.producer_key_files.push("old.key".into());
    let producer = get_producer_key().get_public_key();
    run_command(&node, &format!("key import --min-height 0 --producer {producer}")).unwrap();
    assert_signing_record_has(&mut node, &block).await;
}

#[tokio::test]
async fn a_start_that_a_record_prevents_converts_no_store_and_names_the_remedy() {
    let mut node = Network::create(1).nodes.remove(0);
    let [.., block] = unpack_store_format_1(&node);
    let paths = [find_record(&node.directory), node.get_data_directory().join("state.redb")];
    let read_stores = || paths.each_ref().map(|path| fs::read(path).unwrap());
    let expected_contents = read_stores();
    let other_path = node.directory.join(format!("x{}", paths[0].file_name().unwrap().display()));
    fs::write(&other_path, "damaged").unwrap();
    assert_refuses_to_start(&mut node, "cannot open the signing record").await;
    assert!(read_stores() == expected_contents, "a store was converted");
    assert!(node.read_log().contains("move it to another directory"));
    fs::remove_file(other_path).unwrap();
    assert_signing_record_has(&mut node, &block).await;
}

#[tokio::test]
async fn signs_beside_an_unreadable_record_of_an_absent_key() {
    let mut network = Network::create(1);
    let node = &mut network[0];
    let extension = format!("signed-{:.8}.redb", blake3::hash(b"test-1").to_hex());
    fs::write(node.directory.join("second.key").with_added_extension(extension), "unreadable")
        .unwrap();
    for height in [1, 2] {
        node.start_ready().await;
        node.publish_witness(&Block::generate(height, 10)).await.unwrap();
        node.stop().await;
    }
}
