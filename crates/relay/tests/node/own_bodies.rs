//! A producer's files hold exactly the witnesses that it has accepted, until they are final.

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use rustix::process::Signal;
use witness_client::types::WitnessState;
use witness_commitment::{Announcement, CHUNK_LEN, Hash};
use witness_relay::keys::write_key_file;

use crate::durability::unpack_store_format_1;
use crate::signer::{TestSigner, try_publish};
use crate::support::*;

const WITNESS_LEN: usize = 2 * CHUNK_LEN + 100;

fn list_own_files(node: &TestNode, block: &Block) -> Vec<PathBuf> {
    let mut paths = list_files(&node.get_data_directory().join("bodies"));
    paths.retain(|path| {
        path.extension() == Some("own".as_ref())
            && fs::read(path).is_ok_and(|content| content.starts_with(&block.witness))
    });
    paths
}

async fn wait_for_own_file(node: &TestNode, block: &Block) {
    wait_until("an own file has the witness", async || !list_own_files(node, block).is_empty())
        .await;
}

/// Publishes `blocks`, lets node 1 read them, kills the producer, and returns its files.
async fn publish_and_kill(network: &mut Network, blocks: &[Block]) -> Vec<PathBuf> {
    for block in blocks {
        network[0].publish_witness(block).await.unwrap();
        network[1].assert_delivers(block).await;
    }
    network[0].kill().await;
    blocks.iter().flat_map(|block| list_own_files(&network[0], block)).collect()
}

#[tokio::test]
async fn repairs_a_damaged_file_inside_and_outside_its_share() {
    // Each of 32 nodes stores every second height.
    let mut network = Network::create_managed(32, &["eu"]);
    network.nodes.iter_mut().for_each(|node| node.config.storage.memory_cache_mib = 1);
    network.start_all().await;
    let blocks = [1, 2, 3, 4].map(|height| Block::generate(height, WITNESS_LEN));
    for path in publish_and_kill(&mut network, &blocks).await {
        fs::write(path, "damaged").unwrap();
    }
    network[0].start_ready().await;
    for block in &blocks {
        network[0].assert_delivers(block).await;
        wait_for_own_file(&network[0], block).await;
    }
}

#[tokio::test]
async fn repairs_a_file_whose_damage_a_peer_reveals() {
    let mut network = Network::create(3);
    network.link_nodes(0, 1);
    network.link_nodes(0, 2);
    network.start_all().await;
    network[2].kill().await;
    let blocks = [Block::generate(1, WITNESS_LEN)];
    fs::write(&publish_and_kill(&mut network, &blocks).await[0], "damaged").unwrap();
    network[2].start().await;
    network[0].start_ready().await;
    network[2].assert_delivers(&blocks[0]).await;
    wait_for_own_file(&network[0], &blocks[0]).await;
}

#[tokio::test]
async fn fetches_a_missing_file_although_nobody_reads_it() {
    let mut network = Network::start_line(2).await;
    let blocks = [Block::generate(1, WITNESS_LEN)];
    fs::remove_file(&publish_and_kill(&mut network, &blocks).await[0]).unwrap();
    network[0].start_ready().await;
    wait_for_own_file(&network[0], &blocks[0]).await;

    network[0].kill().await;
    fs::remove_dir_all(network[0].get_data_directory()).unwrap();
    network[0].start_ready().await;
    wait_for_own_file(&network[0], &blocks[0]).await;
}

#[tokio::test]
async fn does_not_restore_a_publish_that_was_refused_after_its_signature() {
    let mut network = Network::create_line(2);
    let mut signer = TestSigner::create(&mut network, 1);
    write_key_file(&network[1].directory.join("producer.key"), &get_producer_key()).unwrap();
    network[1].config.producer_key_files.push("producer.key".into());
    signer.restart().await;
    network.start_all().await;
    // The other side must arrive while node 0 waits for its signer. On a busy machine the request
    // can be late or time out, so heights are tried until the signer has signed a refused one.
    let mut blocks = (1..=20).map(|height| Block::generate(height, WITNESS_LEN));
    let accepted = loop {
        let accepted = blocks.next().expect("no publish was refused after its signature");
        let refused = accepted.with_other_witness();
        signer.send_signal(Signal::STOP);
        let ((status, ..), ()) = tokio::join!(try_publish(&network[0], &refused), async {
            tokio::time::sleep(Duration::from_millis(200)).await;
            network[1].publish_witness(&accepted).await.unwrap();
            network[0].assert_delivers(&accepted).await;
            signer.send_signal(Signal::CONT);
        });
        tokio::time::sleep(Duration::from_millis(200)).await;
        let log = fs::read_to_string(signer.directory.join("log")).unwrap();
        if status == 409 && log.contains(&accepted.hash.to_string()) {
            break accepted;
        }
    };
    network[0].kill().await;
    fs::write(network[0].get_data_directory().join("state.redb"), "damaged").unwrap();
    network[0].start_ready().await;
    network[0].assert_delivers(&accepted).await;
}

/// Returns a stopped producer that has accepted the block, and also has an own file with other bytes.
async fn add_refused_file() -> (Network, Block) {
    let mut network = Network::start_line(2).await;
    let blocks = [Block::generate(1, 100)];
    let mut content = fs::read(&publish_and_kill(&mut network, &blocks).await[0]).unwrap();
    let refused = blocks[0].with_other_witness();
    let (announcement, _) = refused.sign(&get_producer_key());
    content[..100].copy_from_slice(&refused.witness);
    content.truncate(content.len() - Announcement::ENCODED_LEN);
    content.extend(announcement.encode());
    let name = format!("bodies/{}-100-9.own", announcement.commitment.compute_id());
    fs::write(network[0].get_data_directory().join(name), content).unwrap();
    (network, blocks[0].clone())
}

#[tokio::test]
async fn removes_the_file_of_a_refused_publish_that_an_earlier_release_left() {
    let (mut network, accepted) = add_refused_file().await;
    network[0].start().await;
    let file_counts = [&accepted, &accepted.with_other_witness()]
        .map(|block| list_own_files(&network[0], block).len());
    assert_eq!(file_counts, [1, 0]);
}

/// Without `state.redb`, that file equals the file of an accepted publish.
#[tokio::test]
async fn ignores_an_old_file_of_a_refused_publish_without_a_commitment_store() {
    let (mut network, accepted) = add_refused_file().await;
    let node = &mut network[0];
    fs::remove_file(&list_own_files(node, &accepted)[0]).unwrap();
    fs::write(node.get_data_directory().join("state.redb"), "damaged").unwrap();
    for _ in 0..2 {
        node.start_ready().await;
        node.post_header(&accepted).await;
        let result = node.read_witness(&accepted, TIMEOUT).await;
        let error = result.expect_err("the relay chose a side without knowing its earlier choice");
        assert_eq!(error.state(), Some(WitnessState::Equivocated), "{error}");
        node.stop().await;
    }
}

#[tokio::test]
async fn the_file_of_an_accepted_publish_overrides_an_old_file_without_a_commitment_store() {
    let (mut network, accepted) = add_refused_file().await;
    fs::write(network[0].get_data_directory().join("state.redb"), "damaged").unwrap();
    network[0].start_ready().await;
    network[0].assert_delivers(&accepted).await;
}

#[tokio::test]
async fn witnesses_that_were_final_before_a_rollback_stay_and_leave_room_for_the_new_branch() {
    let mut network = Network::create(1);
    let node = &mut network[0];
    node.config.storage.unfinalized_limit_mib = 1;
    node.start_ready().await;
    for height in 1..=4 {
        node.publish_witness(&Block::generate(height, 400 << 10)).await.unwrap();
        node.client.put_finalized(height).await.unwrap();
    }
    node.roll_back(0).await;
    node.stop().await;
    // The limit holds two witnesses, and those of the new branch never give way.
    for (height, expected_status) in [(1, 200), (2, 200), (3, 507)] {
        node.start_ready().await;
        let block = Block { hash: Hash([7; 32]), ..Block::generate(height, 400 << 10) };
        assert_eq!(try_publish(node, &block).await.0, expected_status, "height {height}");
        node.stop().await;
    }
    assert_eq!(list_files(&node.get_data_directory().join("bodies")).len(), 6);
}

#[tokio::test]
async fn accepts_no_publish_whose_height_became_final_during_its_signature() {
    let mut network = Network::create(1);
    let mut signer = TestSigner::create(&mut network, 1);
    signer.restart().await;
    network.start_all().await;
    let node = &network[0];
    // On a busy machine the request can be late or time out, so heights are tried until one is signed.
    for block in (1..=20).map(|height| Block::generate(height, 100)) {
        signer.send_signal(Signal::STOP);
        let ((status, code, _), ()) = tokio::join!(try_publish(node, &block), async {
            tokio::time::sleep(Duration::from_millis(200)).await;
            node.client.put_finalized(block.height).await.unwrap();
            signer.send_signal(Signal::CONT);
        });
        let result = (status, code.as_str());
        assert!(matches!(result, (409, "finalized") | (503, "signer_unavailable")), "{result:?}");
        let error = node.client.get_commitment(block.height, block.hash).await.unwrap_err();
        assert_eq!(error.status(), Some(404));
        let log = fs::read_to_string(signer.directory.join("log")).unwrap();
        if status == 409 && log.contains(&block.hash.to_string()) {
            return;
        }
    }
    panic!("no publish was refused after its signature");
}

#[tokio::test]
async fn serves_a_file_without_an_announcement_again_after_a_read_error() {
    let mut network = Network::create(1);
    let node = &mut network[0];
    let [.., block] = unpack_store_format_1(node);
    // The stored roster lists only this identity.
    fs::write(node.directory.join("identity.key"), "bb".repeat(32)).unwrap();
    node.start_ready().await;
    let (path, hidden_path) =
        (node.wait_for_body_file(&block).await, node.directory.join("hidden"));
    fs::rename(&path, &hidden_path).unwrap();
    node.post_header(&block).await;
    assert_eq!(node.read_witness(&block, Duration::ZERO).await.unwrap_err().status(), Some(404));
    fs::rename(hidden_path, path).unwrap();
    node.assert_delivers(&block).await;
}

/// `unfinalized_limit_mib = 1` holds two witnesses of this length.
const LARGE_WITNESS_LEN: usize = 400 << 10;

fn generate_sibling(height: u64) -> Block {
    Block { hash: Hash([7; 32]), ..Block::generate(height, LARGE_WITNESS_LEN) }
}

#[tokio::test]
async fn witnesses_that_are_published_again_after_a_rollback_belong_to_the_new_epoch() {
    let mut network = Network::create(1);
    let node = &mut network[0];
    node.config.storage.unfinalized_limit_mib = 1;
    node.start_ready().await;
    let blocks = [1, 2].map(|it| Block::generate(it, LARGE_WITNESS_LEN));
    for block in &blocks {
        node.publish_witness(block).await.unwrap();
    }
    node.client.put_finalized(2).await.unwrap();
    node.roll_back(0).await;
    for block in &blocks {
        node.publish_witness(block).await.unwrap();
    }
    assert_eq!(try_publish(node, &generate_sibling(1)).await.0, 507);
    node.kill().await;
    node.start_ready().await;
    assert_eq!(try_publish(node, &generate_sibling(1)).await.0, 507);
}

#[tokio::test]
async fn fetched_own_witnesses_are_unpinned_only_for_another_branch() {
    let mut network = Network::create_line(2);
    network[0].config.storage.unfinalized_limit_mib = 1;
    network.start_all().await;
    let [blocks @ .., next_block] = [1, 2, 3].map(|it| Block::generate(it, LARGE_WITNESS_LEN));
    publish_and_kill(&mut network, &blocks).await;
    let node = &mut network[0];
    fs::remove_dir_all(node.get_data_directory()).unwrap();
    node.start_ready().await;
    for block in &blocks {
        wait_for_own_file(node, block).await;
    }
    node.stop().await;
    node.start_ready().await;
    assert_eq!(try_publish(node, &next_block).await.0, 507);
    for (height, expected_status) in [(1, 200), (2, 200), (3, 507)] {
        assert_eq!(try_publish(node, &generate_sibling(height)).await.0, expected_status);
    }
}

/// Returns a stopped producer whose confirmed witnesses fill `unfinalized_limit_mib`, and its peer.
async fn fill_unfinalized_limit() -> (Network, [Block; 2]) {
    let mut network = Network::create_line(2);
    network[0].config.storage.unfinalized_limit_mib = 1;
    network.start_all().await;
    let blocks = [1, 2].map(|height| Block::generate(height, LARGE_WITNESS_LEN));
    publish_and_kill(&mut network, &blocks).await;
    (network, blocks)
}

/// Removes `bodies`, starts `node`, and publishes a sibling after the repair. Returns that status.
async fn publish_sibling_after_repair(node: &mut TestNode, blocks: &[Block]) -> u16 {
    fs::remove_dir_all(node.get_data_directory().join("bodies")).unwrap();
    node.start_ready().await;
    for block in blocks {
        wait_for_own_file(node, block).await;
    }
    node.stop().await;
    node.start_ready().await;
    try_publish(node, &generate_sibling(1)).await.0
}

#[tokio::test]
async fn publishes_that_are_repaired_after_a_restart_are_not_displaced() {
    let (mut network, blocks) = fill_unfinalized_limit().await;
    assert_eq!(publish_sibling_after_repair(&mut network[0], &blocks).await, 507);
}

#[tokio::test]
async fn a_rebuilt_commitment_store_lists_the_published_witnesses() {
    let (mut network, blocks) = fill_unfinalized_limit().await;
    let node = &mut network[0];
    fs::write(node.get_data_directory().join("state.redb"), "damaged").unwrap();
    node.start_ready().await;
    node.stop().await;
    assert_eq!(publish_sibling_after_repair(node, &blocks).await, 507);
}

#[tokio::test]
async fn a_rollback_exempts_published_witnesses_whose_files_are_missing() {
    let (mut network, blocks) = fill_unfinalized_limit().await;
    let node = &mut network[0];
    blocks.iter().for_each(|block| fs::remove_file(&list_own_files(node, block)[0]).unwrap());
    node.start().await;
    node.roll_back(0).await;
    node.kill().await;
    assert_eq!(publish_sibling_after_repair(node, &blocks).await, 200);
    let paths = list_files(&node.get_data_directory().join("bodies"));
    let is_published = |path: &&PathBuf| path.to_string_lossy().ends_with(".published.own");
    assert_eq!(paths.iter().filter(is_published).count(), 3);
}

#[tokio::test]
async fn a_cached_witness_becomes_own_when_the_relay_gets_its_key() {
    let mut network = Network::start_line(2).await;
    let blocks = [Block::generate(1, WITNESS_LEN)];
    publish_and_kill(&mut network, &blocks).await;
    let node = &mut network[1];
    node.wait_for_body_file(&blocks[0]).await;
    node.stop().await;
    write_key_file(&node.directory.join("producer.key"), &get_producer_key()).unwrap();
    node.config.producer_key_files.push("producer.key".into());
    node.start().await;
    wait_for_own_file(node, &blocks[0]).await;
}

#[tokio::test]
async fn restores_files_that_are_removed_or_truncated_while_it_runs() {
    let mut network = Network::start_line(2).await;
    let blocks = [1, 2, 3].map(|height| Block::generate(height, WITNESS_LEN));
    // After the restart, only the peer has a second copy of the first witness.
    publish_and_kill(&mut network, &blocks[..1]).await;
    let node = &mut network[0];
    node.start_ready().await;
    for block in &blocks[1..] {
        node.publish_witness(block).await.unwrap();
    }
    let paths = blocks.each_ref().map(|block| list_own_files(node, block).remove(0));
    paths[..2].iter().for_each(|path| fs::remove_file(path).unwrap());
    fs::write(&paths[2], "").unwrap();
    for block in &blocks {
        wait_for_own_file(node, block).await;
        assert!(list_own_files(node, block)[0].to_string_lossy().ends_with(".published.own"));
    }
}

#[tokio::test]
async fn restores_the_announcement_of_a_truncated_file() {
    let mut network = Network::start_line(1).await;
    let (node, block) = (&mut network[0], Block::generate(1, WITNESS_LEN));
    node.publish_witness(&block).await.unwrap();
    // After the restart, the file has the only copy of the witness.
    node.stop().await;
    node.start_ready().await;
    let path = list_own_files(node, &block).remove(0);
    let expected = fs::read(&path).unwrap();
    let file = fs::File::options().write(true).open(&path).unwrap();
    file.set_len(expected.len() as u64 - 1).unwrap();
    wait_until("the file is complete", async || fs::read(&path).unwrap() == expected).await;
    node.assert_delivers(&block).await;
}

#[tokio::test]
async fn evicts_for_a_publish_that_exceeds_an_unreported_limit() {
    let node = &Network::start_line(1).await.nodes.remove(0);
    let [blocks @ .., next_block] = [1, 2, 3].map(|height| Block::generate(height, 100));
    for block in &blocks {
        node.publish_witness(block).await.unwrap();
    }
    node.client.put_finalized(1).await.unwrap();
    // As under a quota, the write fails although `statvfs` reports free space.
    let id = next_block.sign(&get_producer_key()).0.commitment.compute_id();
    let path = node.get_data_directory().join(format!("bodies/{id}-100-2.published.partial"));
    std::os::unix::fs::symlink("/dev/full", path).unwrap();
    node.publish_witness(&next_block).await.unwrap();
    assert_eq!(blocks.map(|block| list_own_files(node, &block).len()), [0, 1]);
}
