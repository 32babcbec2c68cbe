//! No fault deletes an intact file of an archive or of a retention, and imports stay.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::process::Command;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::{StreamExt, stream};
use serde_json::json;
use witness_body_store::{append_announcement, write_body};
use witness_client::types::ChainView;
use witness_protocol::{Record, StoreRecord};
use witness_relay::database::{Changes, Database};

use crate::diagnosis::run_command;
use crate::disk_faults::SmallVolume;
use crate::signer::try_publish;
use crate::support::*;

fn generate_blocks(last_height: u64, witness_len: usize) -> Vec<Block> {
    (1..=last_height).map(|height| Block::generate(height, witness_len)).collect()
}

/// Writes the roster of `network` again, with `version`. Its last node is an archive if `is_archive`.
fn write_roster(network: &Network, version: u64, is_archive: bool) {
    for node in &network.nodes {
        let path = node.directory.join("roster.toml");
        let text = fs::read_to_string(&path).unwrap().replace("archive = true\n", "");
        let entry = if is_archive { "archive = true\n" } else { "" };
        let nodes = text.split_once('\n').unwrap().1;
        fs::write(path, format!("version = {version}\n{nodes}{entry}")).unwrap();
    }
}

fn list_body_files(node: &TestNode) -> Vec<PathBuf> {
    let mut paths = list_files(&node.get_data_directory().join("bodies"));
    paths.retain(|path| path.extension().is_some_and(|it| it != "partial"));
    paths.sort();
    paths
}

/// Publishes `blocks` at the first node, and makes them final at every node once it has stored them.
async fn store_final_blocks(network: &Network, blocks: &[Block]) {
    for block in blocks {
        network[0].publish_witness(block).await.unwrap();
        for node in &network.nodes {
            node.assert_delivers(block).await;
        }
    }
    for node in &network.nodes {
        for block in blocks {
            node.wait_for_body_file(block).await;
        }
        node.client.put_finalized(blocks.last().unwrap().height).await.unwrap();
    }
}

async fn import_block(node: &TestNode, block: &Block) -> witness_client::Result<()> {
    let signature = Some(block.sign(&get_producer_key()).0.signature);
    let (len, body) = (block.witness.len() as u64, stream::iter([Ok(block.witness.clone())]));
    let import =
        node.client.import_witness_stream(block.height, block.hash, signature, TIMEOUT, len, body);
    import.await.map(drop)
}

async fn assert_reads_range(node: &TestNode, blocks: &[Block]) {
    let headers = blocks.iter().map(|block| block.get_header().into()).collect();
    let heights = blocks[0].height..=blocks[blocks.len() - 1].height;
    let mut range = node.client.sync_witnesses(heights, headers, TIMEOUT);
    for block in blocks {
        assert!(range.read_witness().await.unwrap().unwrap().bytes == block.witness);
    }
}

#[tokio::test]
async fn files_alone_restore_a_relay_that_has_lost_its_store() {
    for is_archive in [true, false] {
        let (mut network, blocks) = (Network::create_line(2), generate_blocks(8, 1000));
        network[1].config.storage.retention_blocks = Some(64_000);
        let body_directory = network[1].get_data_directory().join("bodies");
        if is_archive {
            fs::create_dir_all(&body_directory).unwrap();
            fs::write(body_directory.join("archive"), "").unwrap();
        }
        network.start_all().await;
        store_final_blocks(&network, &blocks).await;
        for node in &mut network.nodes {
            node.stop().await;
            fs::remove_file(node.get_data_directory().join("state.redb")).unwrap();
        }
        let node = &mut network[1];
        node.config.network.peers.clear();
        node.start().await;
        node.client.put_chain(&build_view(0, Some(5000))).await.unwrap();
        node.wait_until_ready().await;
        assert_reads_range(node, &blocks).await;
        node.stop().await;
        assert_eq!(list_body_files(node).len(), blocks.len());
    }
}

#[tokio::test]
async fn lost_store_deletes_no_file_of_an_earlier_release() {
    let (mut network, blocks) = (Network::start_line(2).await, generate_blocks(8, 1000));
    store_final_blocks(&network, &blocks).await;
    let node = &mut network[1];
    node.stop().await;
    fs::write(node.get_data_directory().join("state.redb"), "damaged").unwrap();
    let (_, check_output) = run_command(node, "config check");
    for path in list_body_files(node) {
        let file = File::options().write(true).open(path).unwrap();
        let announcement_len = witness_commitment::Announcement::ENCODED_LEN as u64;
        file.set_len(file.metadata().unwrap().len() - announcement_len).unwrap();
    }
    node.start().await;
    node.client.put_chain(&build_view(0, Some(8))).await.unwrap();
    node.wait_until_ready().await;
    node.stop().await;
    assert_eq!(list_body_files(node).len(), blocks.len());
    assert!(check_output.contains("state.redb is damaged"), "{check_output}");
}

#[tokio::test]
async fn backup_of_the_store_is_used_beside_a_newer_lock_file() {
    for is_same_run in [false, true] {
        let mut network = Network::start_line(1).await;
        let node = &mut network[0];
        node.client.put_finalized(7).await.unwrap();
        let path = node.get_data_directory().join("state.redb");
        let backup = fs::read(&path).unwrap();
        if !is_same_run {
            node.stop().await;
            node.start_ready().await;
        }
        node.client.put_finalized(9).await.unwrap();
        node.stop().await;
        // Each start replaces the file. Within one run, only a new inode reveals the copy.
        if is_same_run {
            fs::rename(&path, node.directory.join("replaced")).unwrap();
        }
        fs::write(&path, backup).unwrap();
        assert!(!run_command(node, "config check").1.contains("damaged"));
        node.start().await;
        assert_eq!(node.client.get_status().await.unwrap().finalized_height, Some(7));
        node.wait_for_log("the commitment store is a copy or was lost").await;
    }
}

#[tokio::test]
async fn manual_steps_make_and_end_an_archive() {
    let mut network = Network::create_managed(2, &["eu"]);
    let blocks = generate_blocks(4, 400_000);
    network.start_all().await;
    store_final_blocks(&network, &blocks).await;
    network[1].stop().await;
    write_roster(&network, 2, true);
    network[1].config.storage.disk_cache_mib = Some(1);
    network[1].start_ready().await;
    network[1].stop().await;
    assert_eq!(list_body_files(&network[1]).len(), 4);

    write_roster(&network, 3, false);
    fs::remove_file(network[1].get_data_directory().join("bodies/archive")).unwrap();
    network[1].start_ready().await;
    assert!(!network[1].client.get_status().await.unwrap().history.archive);
    wait_until("the cap applies", async || list_body_files(&network[1]).len() == 2).await;
}

#[tokio::test]
async fn full_archive_evicts_nothing_and_starts_from_its_reserve() {
    let mut network = Network::create_managed(1, &["eu"]);
    write_roster(&network, 1, true);
    let Some(volume) = SmallVolume::mount_directory(network[0].get_data_directory()) else {
        return;
    };
    network.start_all().await;
    let node = &mut network[0];
    for block in (1..).map(|height| Block::generate(height, 1_000_000)) {
        assert!(block.height <= 32, "the archive evicts for its publishes");
        match try_publish(node, &block).await {
            (200, ..) => node.client.put_finalized(block.height).await.unwrap(),
            (507, _, Some(false)) => break,
            response => panic!("height {}: {response:?}", block.height),
        }
    }
    let (paths, store_path) = (list_body_files(node), volume.0.join("state.redb"));
    assert!(paths.len() >= 20, "{} witnesses fit", paths.len());
    node.stop().await;
    volume.fill_space();
    assert_eq!(run_command(node, "config check").0, 0);
    node.start_ready().await;
    assert_eq!(list_body_files(node), paths);

    // Without a reserve, the next commit has no space for a new file.
    volume.fill_space();
    fs::remove_file(store_path).unwrap();
    assert!(node.client.put_finalized(100).await.is_err());
    assert_eq!(list_body_files(node), paths);
}

#[tokio::test]
async fn eviction_stops_when_a_snapshot_keeps_the_blocks() {
    let mut network = Network::create_line(2);
    let Some(volume) = SmallVolume::mount_directory(network[1].get_data_directory()) else {
        return;
    };
    network.start_all().await;
    store_final_blocks(&network, &generate_blocks(100, 100_000)).await;
    let node = &mut network[1];
    let paths = ["bodies", "snapshot"].map(|name| volume.0.join(name));
    assert!(Command::new("cp").arg("-al").args(paths).status().unwrap().success());
    volume.fill_space();
    fs::remove_file(volume.0.join("state.redb")).unwrap();
    for height in 101..=110 {
        assert!(node.client.put_finalized(height).await.is_err());
    }
    node.kill().await;
    let file_count = list_body_files(node).len();
    assert!(file_count >= 80, "the running relay has left {file_count} files");

    volume.fill_space();
    node.spawn_process();
    assert!(!node.wait_for_exit().await.success());
    assert_eq!(list_body_files(node).len(), file_count - 1);
}

#[tokio::test]
async fn import_that_repairs_a_file_far_below_finality_stays() {
    let (mut network, blocks) = (Network::create_line(1), generate_blocks(8, 100_000));
    network[0].config.storage.retention_blocks = Some(64_000);
    network.start_all().await;
    store_final_blocks(&network, &blocks).await;
    let node = &mut network[0];
    node.stop().await;
    node.start_ready().await;
    node.client.put_finalized(5000).await.unwrap();
    for (index, path) in list_body_files(node).into_iter().enumerate() {
        match index % 2 {
            0 => fs::remove_file(path).unwrap(),
            _ => File::options().write(true).open(path).unwrap().write_all_at(&[0; 16], 0).unwrap(),
        }
    }
    for block in &blocks {
        import_block(node, block).await.unwrap();
    }
    node.stop().await;
    assert_eq!(list_body_files(node).len(), blocks.len());
    node.start_ready().await;
    assert_reads_range(node, &blocks).await;
}

#[tokio::test]
async fn import_that_the_configuration_would_remove_is_refused() {
    for (retention_blocks, disk_cache_mib) in [(Some(10), None), (None, Some(0))] {
        let mut network = Network::create_line(1);
        network[0].config.storage.retention_blocks = retention_blocks;
        network[0].config.storage.disk_cache_mib = disk_cache_mib;
        network.start_all().await;
        network[0].client.put_finalized(100).await.unwrap();
        let error = import_block(&network[0], &Block::generate(90, 100)).await.unwrap_err();
        assert_eq!(error.code(), Some("beyond_retention"));
        let result = import_block(&network[0], &Block::generate(91, 100)).await;
        assert_eq!(result.is_ok(), disk_cache_mib.is_none());
    }
}

#[tokio::test]
async fn import_may_have_the_size_of_a_replaced_limit() {
    let mut network = Network::create_managed(1, &["eu"]);
    let node = &mut network[0];
    node.start_ready().await;
    node.client.put_finalized(5).await.unwrap();
    node.stop().await;
    let path = node.directory.join("roster.toml");
    let roster = fs::read_to_string(&path).unwrap();
    fs::write(path, roster.replace("version = 1", "version = 2\nmax_witness_mib = 1")).unwrap();
    node.start_ready().await;
    import_block(node, &Block::generate(1, 2 << 20)).await.unwrap();
}

#[tokio::test]
async fn imports_that_wait_for_commitments_delay_no_publish() {
    let network = Network::start_line(1).await;
    let (node, witness) = (&network[0], Bytes::from(vec![0; 64 << 20]));
    let (sender, mut received) = tokio::sync::mpsc::channel(2);
    let import = async |height| {
        let sender = sender.clone();
        let pieces = stream::iter([witness.slice(1..), witness.slice(..1)]).enumerate();
        let body = pieces.map(move |(index, bytes)| {
            // The relay has admitted the upload before it takes the first piece.
            (index == 1).then(|| sender.try_send(()));
            Ok(bytes)
        });
        let hash = Block::generate(height, 1).hash;
        node.client.import_witness_stream(height, hash, None, 3 * TIMEOUT, 64 << 20, body).await
    };
    let publish = async {
        received.recv().await.zip(received.recv().await).unwrap();
        tokio::time::timeout(TIMEOUT, node.publish_witness(&Block::generate(3, 1000))).await
    };
    tokio::select! {
        result = publish => drop(result.expect("the publish waits for the imports").unwrap()),
        results = futures_util::future::join(import(1), import(2)) => panic!("{results:?}"),
    }
}

#[tokio::test]
async fn slow_import_is_not_ended_by_a_waiting_one() {
    let network = Network::start_line(1).await;
    let import = async |height| {
        let block = Block::generate(height, 65 << 20);
        let signature = Some(block.sign(&get_producer_key()).0.signature);
        let pieces = stream::iter([block.witness.slice(..1), block.witness.slice(1..)]);
        let body = pieces.then(async |bytes| {
            tokio::time::sleep(Duration::from_millis(1100)).await;
            Ok(bytes)
        });
        let client = &network[0].client;
        client
            .import_witness_stream(height, block.hash, signature, TIMEOUT, 65 << 20, body)
            .await
            .unwrap()
    };
    tokio::join!(import(1), import(2));
}

#[tokio::test]
async fn commands_ignore_a_lock_on_their_directory_and_hidden_files() {
    let (network, block) = (Network::start_line(1).await, Block::generate(1, 1000));
    let (node, backup) = (&network[0], network[0].directory.join("backup"));
    node.publish_witness(&block).await.unwrap();
    fs::write(node.directory.join("headers.json"), json!([block.get_header()]).to_string())
        .unwrap();
    fs::create_dir(&backup).unwrap();
    let lock_file = File::open(&backup).unwrap();
    lock_file.lock().unwrap();
    std::thread::scope(|scope| {
        let sync = scope.spawn(|| run_command(node, "sync 1 1 -o backup --headers headers.json"));
        let deadline = Instant::now() + TIMEOUT;
        while !sync.is_finished() && Instant::now() < deadline {
            std::thread::sleep(Duration::from_millis(20));
        }
        let is_finished = sync.is_finished();
        drop(lock_file);
        assert!(is_finished, "sync waits for the lock");
        assert_eq!(sync.join().unwrap().0, 0);
    });
    fs::write(backup.join(format!("._1-{}.witness", block.hash)), "attributes").unwrap();
    let (exit_code, output) = run_command(node, "import backup");
    assert!(exit_code == 0 && output.starts_with("Imported 1 of 1"), "{output}");
}

/// Writes an archive's `data_directory` with `witness_count` final witnesses and their headers.
fn write_archive(directory: &std::path::Path, witness_count: u64) {
    fs::create_dir_all(directory.join("bodies")).unwrap();
    fs::write(directory.join("bodies/archive"), "").unwrap();
    let mut changes = Changes::new();
    let mut add_record = |key: String, record| {
        changes.insert(key, Some(serde_json::to_string(&Record::Store(record)).unwrap()))
    };
    let (key, mut view) = (get_producer_key(), build_view(0, Some(witness_count)));
    view.turns[0].last_height = 2 * witness_count;
    let view = json!({"turns": view.turns, "epoch": 0, "finalized_height": witness_count});
    let view: ChainView<witness_protocol::Schedule> = serde_json::from_value(view).unwrap();
    add_record("chain".into(), StoreRecord::View(view));
    add_record("caught_up".into(), StoreRecord::CaughtUp);
    for block in (1..=witness_count).map(|height| Block::generate(height, 100)) {
        let ((announcement, chunks), Block { height, hash, .. }) = (block.sign(&key), &block);
        let (id, producer) =
            (announcement.commitment.compute_id(), announcement.commitment.producer);
        let path = directory.join(format!("bodies/{id}-100-{height}.cached"));
        append_announcement(&write_body(&path, &chunks, &|| ()).unwrap(), &announcement).unwrap();
        let record = StoreRecord::Commitment(*announcement);
        add_record(format!("commitment/{height:020}/{hash}/{producer}"), record);
        add_record(
            format!("header/{height:020}/{hash}"),
            StoreRecord::Header(block.get_header().into()),
        );
    }
    Database::lock(directory.join("state.redb")).unwrap().commit_changes(&changes).unwrap();
}

/// An expected failure: a start loads the commitment and the header of every final witness.
#[tokio::test]
#[should_panic(expected = "the start's memory grows with the archive")]
async fn memory_of_an_archives_start_does_not_grow_with_its_witnesses() {
    let measure_peak_kib = async |witness_count| {
        let node = &mut Network::create(1).nodes.remove(0);
        node.config.producer_key_files.clear();
        node.config.storage.memory_cache_mib = 1;
        write_archive(&node.get_data_directory(), witness_count);
        node.start().await;
        assert_eq!(node.client.get_status().await.unwrap().history.oldest_height, Some(1));
        node.wait_for_log("the memory cache is allocated").await;
        node.read_memory_kib("VmHWM")
    };
    let added_mib = measure_peak_kib(8000).await.saturating_sub(measure_peak_kib(1).await) >> 10;
    assert!(added_mib <= 48, "added_mib is {added_mib}");
    assert!(added_mib <= 4, "the start's memory grows with the archive: by {added_mib} MiB");
}

/// `WITNESS_COUNT=1300000 cargo test --release --test node measure_start -- --ignored --nocapture`
#[tokio::test]
#[ignore = "a measurement"]
async fn measure_start_of_a_large_archive() {
    let witness_count = std::env::var("WITNESS_COUNT").map_or(130_000, |it| it.parse().unwrap());
    let node = &mut Network::create(1).nodes.remove(0);
    node.config.producer_key_files.clear();
    node.config.storage.memory_cache_mib = 1;
    write_archive(&node.get_data_directory(), witness_count);
    for has_store in [true, true, true, false] {
        let store_path = node.get_data_directory().join("state.redb");
        let store_mib = fs::metadata(&store_path).unwrap().len() >> 20;
        if !has_store {
            fs::remove_file(store_path).unwrap();
        }
        let started_at = Instant::now();
        node.spawn_process();
        while node.client.check_health().await.is_err() {
            assert!(started_at.elapsed() < 10 * TIMEOUT, "the relay does not start");
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        let duration = started_at.elapsed();
        let stat = fs::read_to_string(format!("/proc/{}/stat", node.get_pid())).unwrap();
        let cpu_ticks: u64 =
            stat.split(' ').skip(13).take(2).map(|it| it.parse::<u64>().unwrap()).sum();
        assert_eq!(node.client.get_status().await.unwrap().history.oldest_height, Some(1));
        tokio::time::sleep(Duration::from_secs(5)).await;
        let [peak_mib, steady_mib] = ["VmHWM", "VmRSS"].map(|it| node.read_memory_kib(it) >> 10);
        println!(
            "has_store {has_store} ({store_mib} MiB): {duration:.1?}, {cpu_ticks}0 ms of CPU, peak {peak_mib} MiB, then {steady_mib} MiB"
        );
        node.kill().await;
    }
}
