//! Retention, archives, imports, and reading a range.

use std::fs;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use serde_json::json;
use witness_client::history::WitnessRange;
use witness_client::types::{HistoryReport, PostedHeader, Signature, WitnessState};
use witness_client::{Error, Result};

use crate::diagnosis::run_command;
use crate::support::*;

/// A finality beyond the 1,024 heights for which a relay keeps the commitments without bodies.
const DISTANT_FINALITY: u64 = 5000;
const SHORT_TIMEOUT: Duration = Duration::from_millis(1500);

/// Every eighth witness has several chunks.
fn generate_blocks(last_height: u64) -> Vec<Block> {
    let get_len = |height: u64| if height % 8 == 1 { 1_300_000 } else { 1000 + height as usize };
    (1..=last_height).map(|height| Block::generate(height, get_len(height))).collect()
}

async fn publish_blocks(node: &TestNode, blocks: &[Block]) {
    let publishes = stream::iter(blocks).map(|block| node.publish_witness(block)).buffered(8);
    publishes.for_each(async |result| _ = result.unwrap()).await;
}

fn list_headers(blocks: &[Block]) -> Vec<PostedHeader> {
    blocks.iter().map(|block| block.get_header().into()).collect()
}

fn open_range(node: &TestNode, blocks: &[Block], timeout: Duration) -> WitnessRange {
    let heights = blocks[0].height..=blocks[blocks.len() - 1].height;
    node.client.sync_witnesses(heights, list_headers(blocks), timeout)
}

async fn assert_reads(range: &mut WitnessRange, blocks: &[Block]) {
    for block in blocks {
        let witness = range.read_witness().await.unwrap().expect("the range has ended early");
        assert_eq!(witness.commitment.announcement, *block.sign(&get_producer_key()).0);
        assert!(witness.bytes == block.witness, "height {} has other bytes", block.height);
    }
}

async fn get_history(node: &TestNode) -> HistoryReport {
    node.client.get_status().await.unwrap().history
}

fn count_body_files(node: &TestNode) -> usize {
    let paths = list_files(&node.get_data_directory().join("bodies"));
    paths.iter().filter(|path| path.extension().is_some_and(|it| it != "partial")).count()
}

async fn import_block(node: &TestNode, block: &Block, signature: Option<Signature>) -> Result<()> {
    let (len, body) = (block.witness.len() as u64, stream::iter([Ok(block.witness.clone())]));
    let import =
        node.client.import_witness_stream(block.height, block.hash, signature, TIMEOUT, len, body);
    import.await.map(drop)
}

/// Returns a roster of three nodes, of which the last is stopped, and the blocks that it has missed.
async fn start_without_last_node(last_height: u64) -> (Network, Vec<Block>) {
    let (mut network, blocks) = (Network::create_managed(3, &["eu"]), generate_blocks(last_height));
    network.start_all().await;
    network[2].stop().await;
    publish_blocks(&network[0], &blocks).await;
    (network, blocks)
}

#[tokio::test]
async fn joining_node_reads_a_range_in_order_across_its_own_restart() {
    let (mut network, blocks) = start_without_last_node(200).await;
    network[2].start_ready().await;
    let mut range = open_range(&network[2], &blocks, TIMEOUT);
    assert_reads(&mut range, &blocks[..20]).await;
    network[2].kill().await;
    // The rest exceeds the socket's buffers, so the client must resume.
    tokio::join!(assert_reads(&mut range, &blocks[20..]), network[2].start());
    assert!(range.read_witness().await.unwrap().is_none());
    network.assert_no_blame().await;
}

#[tokio::test]
async fn node_that_sent_finality_first_is_told_to_sync_and_can() {
    let (mut network, blocks) = (Network::create_managed(3, &["eu"]), generate_blocks(12));
    network.start_all().await;
    network[2].client.put_chain(&build_view(0, Some(DISTANT_FINALITY))).await.unwrap();
    network[2].stop().await;
    publish_blocks(&network[0], &blocks).await;
    network[2].start().await;
    network[2].wait_until_ready().await;
    network[2].post_header(&blocks[0]).await;
    let error = network[2].read_witness(&blocks[0], TIMEOUT).await.unwrap_err();
    assert_eq!(error.state(), Some(WitnessState::Pruned));
    assert!(error.to_string().contains("POST /v1/sync"), "{error}");
    assert_reads(&mut open_range(&network[2], &blocks, TIMEOUT), &blocks).await;
    network.assert_no_blame().await;
}

#[tokio::test]
async fn range_ends_with_an_error_at_the_first_witness_that_nobody_has() {
    let (mut network, blocks) = (Network::start_line(2).await, generate_blocks(6));
    publish_blocks(&network[0], &blocks[1..4]).await;
    let mut range = open_range(&network[1], &blocks[1..], SHORT_TIMEOUT);
    network[1].assert_delivers(&blocks[3]).await;
    assert_reads(&mut range, &blocks[1..4]).await;
    let error = range.read_witness().await.err().unwrap();
    assert_eq!(
        (error.status(), error.state()),
        (Some(404), Some(WitnessState::AwaitingCommitment))
    );
    assert!(error.to_string().contains("at height 5"), "{error}");
    publish_blocks(&network[0], &blocks[4..]).await;
    network[1].assert_delivers(&blocks[4]).await;
    network[1].assert_delivers(&blocks[5]).await;
    assert_reads(&mut range, &blocks[4..]).await;

    let error = open_range(&network[1], &blocks, SHORT_TIMEOUT).read_witness().await.err().unwrap();
    assert!(error.to_string().contains("the oldest height at the relay's peers is 2"), "{error}");
    network[1].stop().await;
}

#[tokio::test]
async fn range_delivers_only_the_one_block_that_a_header_names() {
    let (network, blocks) = (Network::start_line(1).await, generate_blocks(2));
    let node = &network[0];
    let sibling = Block { hash: blocks[1].hash, ..blocks[0].with_other_witness() };
    publish_blocks(node, &[blocks[0].clone(), sibling.clone()]).await;
    let read_first = async |headers| {
        let mut range = node.client.sync_witnesses(1..=1, headers, Duration::from_millis(100));
        range.read_witness().await.map(|witness| witness.unwrap().bytes)
    };
    assert!(read_first(vec![sibling.get_header().into()]).await.unwrap() == sibling.witness);
    assert!(read_first(list_headers(&blocks)).await.unwrap() == blocks[0].witness);
    let other_root = PostedHeader::new(sibling.get_header(), Some(blocks[0].hash));
    assert_eq!(read_first(vec![other_root]).await.unwrap_err().code(), Some("witness_conflict"));

    let header = blocks[0].get_header();
    for (first_height, last_height, headers) in [
        (2, 1, vec![]),
        (0, 65_536, vec![]),
        (2, 3, vec![header]),
        (1, 1, vec![header; 2]),
        (1, 2, vec![header]),
    ] {
        let body =
            json!({"first_height": first_height, "last_height": last_height, "headers": headers});
        assert_eq!(
            node.send_request("POST /v1/sync", body.to_string()).await.status,
            400,
            "{body}"
        );
    }
    let body = json!({"first_height": 1, "last_height": 1, "headers": [header]}).to_string();
    assert_eq!(
        node.send_request("POST /v1/sync?epoch=1", body).await.json["code"],
        "unknown_epoch"
    );
}

#[tokio::test]
async fn posted_header_selects_no_block_of_a_range_because_a_reorg_may_have_replaced_it() {
    let (network, blocks) = (Network::start_line(1).await, generate_blocks(2));
    let node = &network[0];
    publish_blocks(node, &blocks).await;
    node.post_header(&blocks[1]).await;
    let mut range = node.client.sync_witnesses(1..=2, list_headers(&blocks[..1]), TIMEOUT);
    let error = range.read_witness().await.err().expect("headers lacks height 2");
    assert_eq!(error.code(), Some("invalid_request"));
    assert!(error.to_string().contains("headers has no item at height 2"), "{error}");

    let text = json!(list_headers(&blocks[..1])).to_string();
    fs::write(node.directory.join("headers.json"), text).unwrap();
    for (arguments, expected) in [
        ("sync 2 2 -o backup", "--headers <FILE>"),
        ("sync 1 2 -o backup --headers headers.json", "headers.json has no header at height 2"),
    ] {
        let (exit_code, output) = run_command(node, arguments);
        assert!(exit_code != 0 && output.contains(expected), "{output}");
    }
    assert!(!node.directory.join("backup").exists());
}

#[tokio::test]
async fn waiting_ranges_are_limited_and_end_with_their_client_or_their_epoch() {
    let (mut network, blocks) = (Network::start_line(1).await, generate_blocks(2));
    publish_blocks(&network[0], &blocks[..1]).await;
    let mut ranges = Vec::from_iter((0..4).map(|_| open_range(&network[0], &blocks, 10 * TIMEOUT)));
    for range in &mut ranges {
        assert_reads(range, &blocks[..1]).await;
    }
    let error =
        open_range(&network[0], &blocks, Duration::ZERO).read_witness().await.err().unwrap();
    assert_eq!(error.code(), Some("too_many_reads"));
    ranges.clear();
    let mut range = open_range(&network[0], &blocks, TIMEOUT);
    assert_reads(&mut range, &blocks[..1]).await;
    network[0].roll_back(0).await;
    assert_eq!(range.read_witness().await.err().unwrap().code(), Some("stale_epoch"));
}

#[tokio::test]
async fn retention_keeps_a_number_of_final_heights() {
    let (mut network, blocks) = (Network::create_line(1), generate_blocks(30));
    network[0].config.storage.retention_blocks = Some(10);
    network.start_all().await;
    let node = &network[0];
    publish_blocks(node, &blocks).await;
    assert_eq!(get_history(node).await.oldest_height, Some(1));
    // A wrong finality removes no more than the chain's own would.
    for (finalized_height, expected_count) in [(25, 15), (DISTANT_FINALITY, 10)] {
        node.client.put_finalized(finalized_height).await.unwrap();
        wait_until("the excess is removed", async || count_body_files(node) == expected_count)
            .await;
    }
    assert_reads(&mut open_range(node, &blocks[20..], TIMEOUT), &blocks[20..]).await;
    let error = import_block(node, &blocks[19], None).await.unwrap_err();
    assert_eq!(error.code(), Some("beyond_retention"));

    network[0].stop().await;
    network[0].config.storage.retention_blocks = Some(64_000);
    network[0].config.storage.disk_cache_mib = Some(100);
    network[0].start_ready().await;
    assert_eq!(get_history(&network[0]).await.oldest_height, Some(21));
    let (_, output) = run_command(&network[0], "config check");
    assert!(output.contains("64000 blocks need 63.23 GiB for each MiB"), "{output}");
    assert!(output.contains("storage.disk_cache_mib allows 100.00 MiB"), "{output}");
}

#[tokio::test]
async fn retention_fetches_a_final_witness_that_a_crash_has_left_unwritten() {
    let (mut network, blocks) = (Network::create_line(2), generate_blocks(3));
    network[1].config.storage.retention_blocks = Some(10);
    network.start_all().await;
    let mut paths = Vec::new();
    for block in &blocks {
        network[0].publish_witness(block).await.unwrap();
        network[1].assert_delivers(block).await;
        paths.push(network[1].wait_for_body_file(block).await);
    }
    network[1].client.put_finalized(3).await.unwrap();
    network[1].kill().await;
    paths[1..].iter().for_each(|path| fs::remove_file(path).unwrap());
    network[1].start_ready().await;
    for block in &blocks {
        network[1].wait_for_body_file(block).await;
    }
}

/// Bug 543, open.
#[tokio::test]
#[should_panic(expected = "the retained witness was not fetched again")]
async fn retention_fetches_a_deleted_witness_far_below_finality() {
    let (mut network, blocks) = (Network::create_line(2), generate_blocks(2));
    network[1].config.storage.retention_blocks = Some(64_000);
    network.start_all().await;
    let mut paths = Vec::new();
    for block in &blocks {
        network[0].publish_witness(block).await.unwrap();
        network[1].assert_delivers(block).await;
        paths.push(network[1].wait_for_body_file(block).await);
    }
    network[1].client.put_finalized(DISTANT_FINALITY).await.unwrap();
    // The restart empties the memory cache.
    network[1].stop().await;
    network[1].start_ready().await;
    network[1].client.put_finalized(DISTANT_FINALITY + 1).await.unwrap();
    fs::remove_file(&paths[1]).unwrap();
    let repair = network[1].wait_for_body_file(&blocks[1]);
    let result = tokio::time::timeout(Duration::from_secs(15), repair).await;
    assert!(result.is_ok(), "the retained witness was not fetched again");
}

#[tokio::test]
async fn archive_fetches_what_it_missed_although_that_is_final_and_keeps_it() {
    let (mut network, blocks) = start_without_last_node(20).await;
    let roster_path = network[2].directory.join("roster.toml");
    let plain_roster = fs::read_to_string(&roster_path).unwrap();
    let next_roster = plain_roster.replace("version = 1", "version = 2");
    fs::write(&roster_path, format!("{next_roster}archive = true\n")).unwrap();
    network[2].config.storage.retention_blocks = Some(1);
    network[2].start().await;
    network[2].client.put_chain(&build_view(0, Some(DISTANT_FINALITY))).await.unwrap();
    wait_until("the archive has every witness", async || count_body_files(&network[2]) == 20).await;
    let status = network[2].client.get_status().await.unwrap();
    assert_eq!(status.finalized_height, Some(DISTANT_FINALITY));
    assert_eq!((status.history.archive, status.history.oldest_height), (true, Some(1)));

    fs::write(network[2].wait_for_body_file(&blocks[0]).await, "damaged").unwrap();
    network[2].stop().await;
    network[2].start_ready().await;
    assert_reads(&mut open_range(&network[2], &blocks, TIMEOUT), &blocks).await;
    wait_until("the archive is repaired", async || count_body_files(&network[2]) == 20).await;

    // Neither a roster without the entry nor the loss of the commitments removes a witness.
    network[2].stop().await;
    fs::write(&roster_path, plain_roster).unwrap();
    fs::remove_file(network[2].get_data_directory().join("state.redb")).unwrap();
    network[2].start().await;
    let mut view = build_view(0, None);
    view.turns[0].first_height = 100;
    network[2].client.put_chain(&view).await.unwrap();
    network[2].wait_for_log("caught up and ready").await;
    network[2].wait_until_ready().await;
    assert!(get_history(&network[2]).await.archive);
    network[2].stop().await;
    assert_eq!(count_body_files(&network[2]), 20);
}

#[tokio::test]
async fn import_restores_a_witness_that_no_node_knows_only_from_the_signed_bytes() {
    let (network, blocks) = (Network::start_line(2).await, generate_blocks(2));
    for node in &network.nodes {
        node.client.put_finalized(1).await.unwrap();
    }
    // The first block is final, and the second is not.
    for block in &blocks {
        let sign = |block: &Block| Some(block.sign(&get_producer_key()).0.signature);
        let other = block.with_other_witness();
        let assert_conflict = |error: Error| assert_eq!(error.code(), Some("witness_conflict"));
        assert_conflict(import_block(&network[1], &other, sign(block)).await.unwrap_err());
        import_block(&network[1], block, sign(block)).await.unwrap();
        assert_conflict(import_block(&network[1], &other, None).await.unwrap_err());
        assert_conflict(import_block(&network[1], &other, sign(&other)).await.unwrap_err());
        fs::write(network[1].wait_for_body_file(block).await, "damaged").unwrap();
        import_block(&network[1], block, None).await.unwrap();
    }
    assert_reads(&mut open_range(&network[0], &blocks, TIMEOUT), &blocks).await;
    network[1].assert_delivers(&blocks[0]).await;
    network.assert_no_blame().await;
}

#[tokio::test]
async fn import_that_times_out_with_a_valid_signature_names_the_lookup() {
    let (network, block) = (Network::start_line(2).await, Block::generate(1, 1000));
    network[0].client.put_finalized(1).await.unwrap();
    let signature = block.sign(&get_producer_key()).0.signature;
    let request = format!("PUT /v1/history/1/{}?timeout_ms=0&signature={signature}", block.hash);
    let response = network[0].send_request(&request, block.witness.clone()).await;
    let message = response.json["message"].to_string();
    assert!(response.status == 404 && message.contains("raise timeout_ms"), "{message}");
}

#[tokio::test]
async fn sync_command_resumes_and_its_directory_can_be_imported() {
    let (source, blocks) = (Network::start_line(1).await, generate_blocks(9));
    publish_blocks(&source[0], &blocks).await;
    let text = serde_json::to_string(&list_headers(&blocks)).unwrap();
    fs::write(source[0].directory.join("headers.json"), format!("\u{feff}{text}\r\n")).unwrap();
    let run_sync = |heights: &str| {
        let arguments = format!("sync {heights} -o backup --headers headers.json");
        let (exit_code, output) = run_command(&source[0], &arguments);
        assert_eq!(exit_code, 0, "{output}");
        output
    };
    let backup = source[0].directory.join("backup");
    let get_path = |block: &Block| backup.join(format!("{}-{}.witness", block.height, block.hash));
    assert!(run_sync("3 6").starts_with("Read 4 witnesses"));
    fs::write(get_path(&blocks[3]), "").unwrap();
    let output = run_sync("1 9");
    assert!(output.starts_with("Read 6 witnesses") && output.contains("had 3"), "{output}");
    assert!(blocks.iter().all(|block| fs::read(get_path(block)).unwrap() == block.witness));

    let target = Network::start_line(1).await;
    fs::write(get_path(&blocks[0]), blocks[0].with_other_witness().witness).unwrap();
    let (exit_code, output) = run_command(&target[0], &format!("import {}", backup.display()));
    assert!(exit_code == 5 && output.starts_with("Imported 8 of 9"), "{output}");
    assert!(output.contains(&blocks[0].hash.to_string()), "{output}");
    assert_reads(&mut open_range(&target[0], &blocks[1..], TIMEOUT), &blocks[1..]).await;
}

#[tokio::test]
async fn sync_command_skips_only_intact_witnesses_of_the_given_headers() {
    let (network, blocks) = (Network::start_line(1).await, generate_blocks(2));
    let (node, block) = (&network[0], &blocks[0]);
    publish_blocks(node, &blocks[..1]).await;
    let run_sync = |header: PostedHeader| {
        fs::write(node.directory.join("headers.json"), json!([header]).to_string()).unwrap();
        run_command(node, "sync 1 1 -o backup --headers headers.json --timeout-ms 1500")
    };
    let header = PostedHeader::from(block.get_header());
    assert_eq!(run_sync(header).0, 0);
    let path = node.directory.join(format!("backup/1-{}.witness", block.hash));
    fs::write(&path, block.with_other_witness().witness).unwrap();
    assert_eq!(run_sync(header).0, 0);
    assert!(fs::read(&path).unwrap() == block.witness, "the corrupt file remains");

    let other_producer = witness_relay::keys::generate_key(false).unwrap().get_public_key();
    for other_header in [
        PostedHeader { producer: other_producer, ..header },
        PostedHeader { witness_root: Some(blocks[1].hash), ..header },
    ] {
        let (exit_code, output) = run_sync(other_header);
        assert_ne!(exit_code, 0, "{output}");
    }
}

#[tokio::test]
async fn sync_command_reads_the_new_branch_after_a_rollback() {
    let (mut network, blocks) = (Network::start_line(1).await, generate_blocks(2));
    let sibling = Block { hash: blocks[1].hash, ..blocks[0].with_other_witness() };
    publish_blocks(&network[0], &[blocks[0].clone(), sibling.clone()]).await;
    for block in [&blocks[0], &sibling] {
        let text = json!([block.get_header()]).to_string();
        fs::write(network[0].directory.join("headers.json"), text).unwrap();
        let (exit_code, output) =
            run_command(&network[0], "sync 1 1 -o backup --headers headers.json");
        assert!(exit_code == 0 && output.starts_with("Read 1 witness,"), "{output}");
        network[0].roll_back(0).await;
    }
    for block in [&blocks[0], &sibling] {
        let path = network[0].directory.join(format!("backup/1-{}.witness", block.hash));
        assert!(fs::read(path).unwrap() == block.witness);
    }
}

#[tokio::test]
async fn concurrent_sync_commands_share_a_directory() {
    let (network, blocks) = (Network::start_line(1).await, generate_blocks(100));
    let node = &network[0];
    publish_blocks(node, &blocks).await;
    fs::write(node.directory.join("headers.json"), json!(list_headers(&blocks)).to_string())
        .unwrap();
    std::thread::scope(|scope| {
        for _ in 0..4 {
            scope.spawn(|| {
                let (exit_code, output) =
                    run_command(node, "sync 1 100 -o backup --headers headers.json");
                assert_eq!(exit_code, 0, "{output}");
            });
        }
    });
    let (_, output) = run_command(node, "sync 1 100 -o backup --headers headers.json");
    assert!(output.contains("had 100"), "{output}");
    assert_eq!(list_files(&node.directory.join("backup")).len(), 200);
}

#[tokio::test]
async fn config_check_warns_of_an_archive_without_space_for_its_next_witness() {
    let (mut network, blocks) = (Network::start_line(1).await, generate_blocks(1));
    publish_blocks(&network[0], &blocks).await;
    let node = &mut network[0];
    node.stop().await;
    fs::write(node.get_data_directory().join("bodies/archive"), "").unwrap();
    for (cap_mib, is_full) in [(1, true), (2, true), (3, false)] {
        node.config.storage.disk_cache_mib = Some(cap_mib);
        let text = toml::to_string(&node.config).unwrap();
        fs::write(node.directory.join("relay.toml"), text).unwrap();
        let (_, output) = run_command(node, "config check");
        assert!(output.contains("until storage.disk_cache_mib is full"), "{output}");
        assert_eq!(output.contains("stores no further witness"), is_full, "{output}");
    }
}

#[tokio::test]
async fn import_command_reports_invalid_paths_without_control_characters() {
    let network = Network::start_line(1).await;
    let (_, output) = run_command(&network[0], "import missing");
    assert!(output.contains("missing: No such file"), "{output}");
    let backup = network[0].directory.join("backup");
    fs::create_dir(&backup).unwrap();
    fs::write(backup.join("1-\u{1b}[31m.witness"), "bytes").unwrap();
    let fifo_path = backup.join(format!("1-{}.witness", Block::generate(1, 1).hash));
    rustix::fs::mkfifoat(rustix::fs::CWD, fifo_path, 0o600.into()).unwrap();
    let (_, output) = run_command(&network[0], "import backup");
    assert!(output.contains("1-?[31m.witness") && output.contains("regular file"), "{output}");
}
