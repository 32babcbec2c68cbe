//! A key without its signing record signs nothing, until `key import` creates one.

use std::fs;
use std::os::unix::fs::{MetadataExt, chown};
use std::path::{Path, PathBuf};
use std::process::Command;

use witness_commitment::SecretKey;
use witness_relay::keys::write_key_file;

use crate::durability::*;
use crate::signer::{TestSigner, try_publish};
use crate::signing_records::{find_record, remove_records, sign_block};
use crate::support::*;

/// Returns a stopped relay that has a bare copy of the producer key.
pub fn create_with_bare_key() -> TestNode {
    let node = Network::create(1).nodes.remove(0);
    fs::remove_file(node.directory.join("producer.key.unused")).unwrap();
    node
}

/// Expects that a running relay refuses `block` because the record's path `cause`.
pub async fn assert_has_no_record(node: &TestNode, block: &Block, cause: &str) {
    let request_line = format!("PUT {}", block.get_witness_path());
    let response = node.send_request(&request_line, &block.witness).await;
    assert_eq!((response.status, response.json["signed"].as_bool()), (503, Some(true)));
    let message = response.json["message"].as_str().unwrap();
    assert!(message.contains(cause) && message.contains("witness-relay key import"), "{message}");
    // An import beside another active record would permit a second signature.
    assert!(message.contains("stop every other process that has the key"), "{message}");
}

/// Restarts `node` with an empty data directory, so that only the missing record can refuse.
pub async fn assert_starts_without_record(node: &mut TestNode, cause: &str) {
    _ = fs::remove_dir_all(node.get_data_directory());
    node.start_ready().await;
    assert_has_no_record(node, &Block::generate(500, 10), cause).await;
    node.kill().await;
}

fn export_record(node: &TestNode, name: &str) -> PathBuf {
    let path = node.directory.join(name);
    run_command(node, &format!("key export {}", path.display())).unwrap();
    path
}

fn import_record(node: &TestNode, path: &Path) -> Result<(), String> {
    run_command(node, &format!("key import {}", path.display()))
}

fn copy_directory(options: &str, source: &Path, target: &Path) {
    let status = Command::new("cp").args([options, "-T"]).args([source, target]).status();
    assert!(status.unwrap().success());
}

#[tokio::test]
async fn a_bare_copy_of_a_key_names_the_command_everywhere_and_still_relays() {
    let mut network = Network::create_line(3);
    let producer_key = network[0].directory.join("producer.key");
    fs::copy(producer_key, network[1].directory.join("producer.key")).unwrap();
    network[1].config.producer_key_files.push("producer.key".into());
    network.start_all().await;
    let (node, block) = (&network[1], Block::generate(1, 10));
    assert_has_no_record(node, &block.with_other_witness(), "does not exist").await;
    let response = node.send_request("GET /readyz", b"").await;
    assert_eq!(response.status, 503);
    let config_file = node.directory.join("relay.toml");
    let mut command = Command::new(env!("CARGO_BIN_EXE_witness-relay"));
    let output = command.args(["config", "check", "--config"]).arg(config_file).output().unwrap();
    assert!(output.status.success());
    for text in [
        response.json["message"].to_string(),
        node.client.get_status().await.unwrap().warnings.concat(),
        String::from_utf8(output.stdout).unwrap(),
        node.read_log(),
    ] {
        assert!(text.contains("witness-relay key import"), "{text}");
    }

    let announcement = network[0].publish_witness(&block).await.unwrap().announcement;
    network[2].assert_delivers(&block).await;
    // A known signature needs no record.
    assert_eq!(network[1].publish_witness(&block).await.unwrap().announcement, announcement);
}

#[tokio::test]
async fn an_import_needs_no_restart_and_closes_the_heights_below_min_height() {
    for has_signer in [false, true] {
        let mut network = Network::create(1);
        let mut signer = has_signer.then(|| TestSigner::create(&mut network, 1));
        let directory = signer.as_ref().map_or(&network[0].directory, |it| &it.directory);
        fs::remove_file(directory.join("producer.key.unused")).unwrap();
        if let Some(signer) = &mut signer {
            signer.restart().await;
        }
        network.start_all().await;
        let node = &network[0];
        let run_import = || match &signer {
            Some(signer) => signer.run_command("key import --min-height 21"),
            None => run_command(node, "key import --min-height 21"),
        };
        assert_has_no_record(node, &Block::generate(21, 10), "does not exist").await;
        run_import().unwrap();
        let expected = (409, "height_closed".to_owned(), Some(true));
        assert_eq!(try_publish(node, &Block::generate(20, 10)).await, expected);
        node.post_header(&Block::generate(19, 10)).await;
        wait_until("the status reports the closed height", async || {
            let status = node.client.get_status().await.unwrap();
            !status.ready && status.warnings.iter().any(|it| it.contains("up to height 20"))
        })
        .await;
        assert_eq!(node.send_request("GET /readyz", b"").await.status, 503);
        node.post_header(&Block::generate(20, 10)).await;
        node.client.check_readiness().await.unwrap();
        node.publish_witness(&Block::generate(21, 10)).await.unwrap();
        assert!(run_import().unwrap_err().contains("in use by another process"));
    }
}

#[tokio::test]
async fn another_import_corrects_min_height_and_keeps_the_signed_blocks() {
    let (mut node, block) = sign_block(None).await;
    for (min_height, expected_status) in [(u64::MAX, 409), (0, 200)] {
        run_command(&node, &format!("key import --min-height {min_height}")).unwrap();
        assert_signing_record_has(&mut node, &block).await;
        node.start_ready().await;
        assert_eq!(try_publish(&node, &Block::generate(2, 10)).await.0, expected_status);
        node.kill().await;
    }
}

#[tokio::test]
async fn a_lost_copied_restored_or_damaged_record_counts_as_missing() {
    type Fault = fn(&Path, &Path);
    let faults: [(Fault, &str); 5] = [
        (|record, _| remove_records(record.parent().unwrap()), "does not exist"),
        (|record, _| fs::write(record, "").unwrap(), "it is damaged"),
        (|record, backup| fs::rename(backup, record).unwrap(), "a copy has replaced the file"),
        (|record, backup| _ = fs::copy(backup, record).unwrap(), "a copy has replaced the file"),
        (
            |record, backup| {
                remove_records(record.parent().unwrap());
                fs::rename(backup, record).unwrap();
            },
            "is a copy",
        ),
    ];
    for (apply_fault, cause) in faults {
        let (mut node, _) = sign_block(None).await;
        let (record, backup) = (find_record(&node.directory), node.directory.join("backup"));
        node.start_ready().await;
        fs::copy(&record, &backup).unwrap();
        let tip = Block::generate(2, 10);
        node.publish_witness(&tip).await.unwrap();
        node.kill().await;
        apply_fault(&record, &backup);
        // A start must not turn the copy into an original.
        for _ in 0..2 {
            assert_starts_without_record(&mut node, cause).await;
        }
        let export = format!("key export {}", node.directory.join("record.json").display());
        assert!(run_command(&node, &export).unwrap_err().contains(cause));
        run_command(&node, "key import --min-height 3").unwrap();
        assert_signing_record_has(&mut node, &tip).await;
        node.start_ready().await;
        node.publish_witness(&Block::generate(3, 10)).await.unwrap();
    }
}

#[tokio::test]
async fn a_copied_or_linked_directory_inherits_neither_the_marker_nor_the_record() {
    for (options, is_used) in [("-a", false), ("-a", true), ("-al", false), ("-al", true)] {
        let (mut node, mut clone) = (Network::create(1).nodes.remove(0), create_with_bare_key());
        if is_used {
            node.start().await;
            node.stop().await;
        }
        copy_directory(options, &node.directory, &clone.directory.join("copy"));
        clone.config.producer_key_files = vec!["copy/producer.key".into()];
        node.start_ready().await;
        node.publish_witness(&Block::generate(1, 10)).await.unwrap();
        node.stop().await;
        // Without the lock file, only the record itself can show that it is outdated.
        let lock_files = list_signing_records(&clone.directory.join("copy")).into_iter();
        lock_files
            .filter(|it| it.extension().unwrap() == "lock")
            .for_each(|it| fs::remove_file(it).unwrap());
        assert_starts_without_record(&mut clone, "has no signing record").await;
    }
}

#[tokio::test]
async fn an_unused_key_in_a_read_only_directory_gets_no_record_while_its_marker_remains() {
    enforce_file_modes();
    let mut node = Network::create(1).nodes.remove(0);
    let directory = node.directory.join("secrets");
    fs::create_dir(&directory).unwrap();
    move_unused_key(&node.directory, &directory);
    node.config.producer_key_files = vec![directory.join("producer.key")];
    node.config.signing_record_directory = Some("signed".into());
    set_mode(&directory, 0o500);
    assert_starts_without_record(&mut node, "does not exist").await;
    let error = run_command(&node, "key import --min-height 0").unwrap_err();
    assert!(error.contains("producer.key.unused: delete it"), "{error}");
    set_mode(&directory, 0o700);
    run_command(&node, "key import --min-height 0").unwrap();
    fs::remove_dir_all(node.directory.join("signed")).unwrap();
    assert_starts_without_record(&mut node, "does not exist").await;
}

/// Opens the record as a first start does, and fails to write it, because no file may grow.
fn fail_first_start(node: &TestNode) {
    let config_path = node.directory.join("relay.toml");
    fs::write(&config_path, toml::to_string(&node.config).unwrap()).unwrap();
    let mut command = Command::new("sh");
    command.args(["-c", "ulimit -f 0 && exec \"$@\"", "sh", env!("CARGO_BIN_EXE_witness-relay")]);
    let output = command
        .current_dir(&node.directory)
        .args(["key", "export", "record.json", "--config"])
        .arg(config_path)
        .output()
        .unwrap();
    let log = String::from_utf8_lossy(&output.stderr);
    assert!(
        !output.status.success() && !node.directory.join("producer.key.unused").exists(),
        "{log}"
    );
}

#[tokio::test]
async fn an_unfinished_first_start_is_completed_only_in_its_own_record_directory() {
    let mut node = Network::create(1).nodes.remove(0);
    node.config.network.standalone = true;
    node.config.signing_record_directory = Some("first".into());
    fail_first_start(&node);
    node.config.signing_record_directory = Some("second".into());
    assert_starts_without_record(&mut node, "does not exist").await;
    node.config.signing_record_directory = Some("first".into());
    node.start_ready().await;
    node.publish_witness(&Block::generate(1, 1000)).await.unwrap();
    node.stop().await;
    // The lock file stays, so only the marker's removal prevents an empty record.
    fs::remove_file(find_record(&node.directory.join("first"))).unwrap();
    assert_starts_without_record(&mut node, "does not exist").await;
}

#[tokio::test]
async fn an_import_elsewhere_ends_an_unfinished_first_start() {
    let mut node = Network::create(1).nodes.remove(0);
    node.config.network.standalone = true;
    node.config.signing_record_directory = Some("first".into());
    fail_first_start(&node);
    node.config.signing_record_directory = Some("second".into());
    run_command(&node, "key import --min-height 0").unwrap();
    node.config.signing_record_directory = Some("first".into());
    assert_starts_without_record(&mut node, "does not exist").await;
}

#[tokio::test]
async fn a_record_from_a_minimum_height_stays_marked_through_moves_and_file_imports() {
    let is_marked = |path: &Path| fs::read_to_string(path).unwrap().contains("declared");
    let [first, second, third] = [(); 3].map(|()| create_with_bare_key());
    run_command(&first, "key import --min-height 0").unwrap();
    import_record(&second, &export_record(&first, "first.json")).unwrap();
    assert!(is_marked(&export_record(&second, "second.json")));

    run_command(&first, "key import --min-height 1").unwrap();
    assert!(is_marked(&export_record(&first, "again.json")));
    let generated = Network::create(1).nodes.remove(0);
    let path = export_record(&generated, "unmarked.json");
    assert!(!is_marked(&path));
    run_command(&third, &format!("key import {} --min-height 0", path.display())).unwrap();
    assert!(is_marked(&export_record(&third, "third.json")));
}

#[tokio::test]
async fn a_repeated_import_of_a_file_does_not_hide_a_restored_snapshot() {
    let (source, mut node) = (Network::create(1).nodes.remove(0), create_with_bare_key());
    let (path, block) = (export_record(&source, "record.json"), Block::generate(1, 10));
    import_record(&node, &path).unwrap();
    node.start_ready().await;
    let record = find_record(&node.directory);
    let snapshot =
        [record.with_added_extension("lock"), record].map(|it| (fs::read(&it).unwrap(), it));
    node.publish_witness(&block).await.unwrap();
    node.kill().await;
    snapshot.iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
    fs::remove_dir_all(node.get_data_directory()).unwrap();
    import_record(&node, &path).unwrap();
    node.start_ready().await;
    assert_eq!(try_publish(&node, &block.with_other_witness()).await.1, "witness_conflict");
}

#[tokio::test]
async fn another_record_directory_or_link_needs_an_import_that_retires_the_former_record() {
    let (mut node, block) = sign_block(None).await;
    fs::create_dir(node.directory.join("other")).unwrap();
    fs::hard_link(node.directory.join("producer.key"), node.directory.join("other/link.key"))
        .unwrap();
    node.config.producer_key_files = vec!["other/link.key".into()];
    assert_starts_without_record(&mut node, "does not exist").await;
    node.config.producer_key_files = vec!["producer.key".into()];
    node.config.signing_record_directory = Some("signed".into());
    assert_starts_without_record(&mut node, "does not exist").await;
    run_command(&node, "key import --min-height 0").unwrap();
    assert_signing_record_has(&mut node, &block).await;
    node.config.signing_record_directory = None;
    assert_starts_without_record(&mut node, "superseded").await;
}

#[tokio::test]
async fn a_record_that_is_moved_or_replaced_while_in_use_stops_signatures() {
    let (other_node, _) = sign_block(None).await;
    let mut network = Network::start_line(1).await;
    let (node, blocks) = (&mut network[0], [2, 3, 4].map(|height| Block::generate(height, 10)));
    let (record, moved) = (find_record(&node.directory), node.directory.join("moved"));
    // The moved file is still an original, which another signature would make outdated.
    fs::rename(&record, &moved).unwrap();
    assert_eq!(try_publish(node, &blocks[0]).await.0, 507);
    fs::rename(&moved, &record).unwrap();
    node.publish_witness(&blocks[0]).await.unwrap();
    // A new modification time changes no row.
    fs::File::open(&record).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
    node.publish_witness(&blocks[1]).await.unwrap();
    fs::copy(find_record(&other_node.directory), &record).unwrap();
    assert_eq!(try_publish(node, &blocks[2]).await.0, 507);
    node.stop().await;
    assert_starts_without_record(node, "has no signing record").await;
}

#[tokio::test]
async fn an_export_moves_a_record_to_another_host_and_back() {
    let (mut source, first_block) = sign_block(None).await;
    let (mut target, second_block) = (create_with_bare_key(), Block::generate(2, 10));
    target.config.signing_record_directory = Some("signed".into());
    let first_file = export_record(&source, "first.json");
    assert_starts_without_record(&mut source, "was exported").await;
    assert!(source.read_log().contains("remove it from producer_key_files"));
    let transferred_file = target.directory.join("first.json");
    fs::copy(&first_file, &transferred_file).unwrap();
    import_record(&target, &transferred_file).unwrap();
    target.start_ready().await;
    target.publish_witness(&second_block).await.unwrap();
    assert!(run_command(&target, "key export /missing/file").is_err());
    let export = format!("key export {}", target.directory.join("second.json").display());
    assert!(run_command(&target, &export).unwrap_err().contains("in use by another process"));
    target.kill().await;
    // An import into an active record only adds to it.
    import_record(&target, &transferred_file).unwrap();
    let error = run_command(&target, &format!("key export {}", first_file.display())).unwrap_err();
    assert!(error.contains("already exists"), "{error}");
    for block in [&first_block, &second_block] {
        assert_signing_record_has(&mut target, block).await;
    }

    let second_file = export_record(&target, "second.json");
    for node in [&source, &target] {
        assert!(import_record(node, &first_file).unwrap_err().contains("has made this export"));
    }
    import_record(&source, &second_file).unwrap();
    for block in [&first_block, &second_block] {
        assert_signing_record_has(&mut source, block).await;
    }
}

#[tokio::test]
async fn one_file_activates_one_record() {
    enforce_file_modes();
    let (source, block) = sign_block(None).await;
    let (mut target, file) = (create_with_bare_key(), export_record(&source, "record.json"));
    set_mode(&file, 0o400);
    assert!(import_record(&target, &file).unwrap_err().contains("cannot mark"));
    set_mode(&file, 0o600);
    let content = fs::read(&file).unwrap();
    import_record(&target, &file).unwrap();
    // The mark moves no other byte, so an interrupted write cannot damage the list of blocks.
    assert_eq!(content.iter().zip(fs::read(&file).unwrap()).filter(|(a, b)| *a != b).count(), 6);
    remove_records(&target.directory);
    assert!(import_record(&target, &file).unwrap_err().contains("has been imported before"));
    assert_starts_without_record(&mut target, "does not exist").await;
    run_command(&target, &format!("key import --min-height 1 {}", file.display())).unwrap();
    assert_signing_record_has(&mut target, &block).await;
}

#[tokio::test]
async fn an_export_moves_a_record_to_a_running_signer() {
    let (source, block) = sign_block(Some("signed")).await;
    let mut network = Network::create(1);
    let mut signer = TestSigner::create(&mut network, 1);
    fs::remove_file(signer.directory.join("producer.key.unused")).unwrap();
    signer.add_key("other.key", &SecretKey::from_bytes([1; 32]));
    signer.restart().await;
    network.start_all().await;
    assert_has_no_record(&network[0], &block, "--signer-config").await;
    assert!(signer.run_command("key import --min-height 0").unwrap_err().contains("--producer"));
    let file = export_record(&source, "record.json");
    signer.run_command(&format!("key import {}", file.display())).unwrap();
    assert_eq!(try_publish(&network[0], &block.with_other_witness()).await.1, "witness_conflict");
    network[0].publish_witness(&block).await.unwrap();
}

#[tokio::test]
async fn an_import_names_what_is_wrong_with_its_file_and_reads_other_encodings() {
    let (source, block) = sign_block(None).await;
    let (mut target, file) = (create_with_bare_key(), export_record(&source, "record.json"));
    let text = fs::read_to_string(&file).unwrap();
    let producer = get_producer_key().get_public_key().to_string();
    let other_producer = SecretKey::from_bytes([1; 32]).get_public_key().to_string();
    for (content, expected) in [
        (text[..text.len() - 10].to_owned(), "EOF while parsing"),
        (text.replace("test-1", "test-2"), "has the chain_id \"test-2\": expected \"test-1\""),
        (text.replace(&producer, &other_producer), "is not in producer_key_files"),
        (text.replace("_version\": 1", "_version\": 2"), "interchange_version is 2"),
        (text.replace("\"pruned_height\": null,", ""), "missing field `pruned_height`"),
        (text.replace("signed_blocks", "\\u001b[2J"), "unknown field ` [2J`"),
        ("aa".repeat(32), "expected a JSON object"),
    ] {
        fs::write(&file, content).unwrap();
        let error = import_record(&target, &file).unwrap_err();
        assert!(error.contains(expected) && !error.contains("aaaa"), "{error}");
    }
    assert_starts_without_record(&mut target, "does not exist").await;
    let text = format!("\u{feff}{}", text.replace('\n', "\r\n"));
    fs::write(&file, Vec::from_iter(text.encode_utf16().flat_map(u16::to_le_bytes))).unwrap();
    import_record(&target, &file).unwrap();
    assert_signing_record_has(&mut target, &block).await;
}

#[tokio::test]
async fn an_import_as_root_leaves_files_of_the_directory_owner() {
    let mut node = create_with_bare_key();
    node.config.signing_record_directory = Some("new/signed".into());
    let result = chown(&node.directory, Some(1), Some(1));
    if result.and_then(|()| fs::write(node.directory.join("file"), "")).is_err() {
        return report_skip("a change of owner needs root with CAP_CHOWN and CAP_DAC_OVERRIDE");
    }
    run_command(&node, "key import --min-height 5").unwrap();
    let directory = node.directory.join("new/signed");
    let paths = [list_files(&directory), vec![directory, node.directory.join("new")]].concat();
    assert_eq!(Vec::from_iter(paths.iter().map(|it| it.metadata().unwrap().uid())), [1; 4]);
}

#[tokio::test]
async fn a_new_key_in_the_file_of_a_copied_record_does_not_make_that_copy_an_original() {
    let (source, _) = sign_block(None).await;
    let mut node = create_with_bare_key();
    let (key_file, record) = (node.directory.join("producer.key"), find_record(&source.directory));
    fs::copy(&record, node.directory.join(record.file_name().unwrap())).unwrap();
    fs::remove_file(&key_file).unwrap();
    write_key_file(&key_file, &SecretKey::from_bytes([1; 32])).unwrap();
    node.start().await;
    node.stop().await;
    fs::copy(source.directory.join("producer.key"), key_file).unwrap();
    assert_starts_without_record(&mut node, "superseded").await;
}

/// No peer that the producer reaches knows the block, and its own disk shows no loss.
#[tokio::test]
async fn a_producer_and_its_standby_with_new_disks_sign_no_block_that_their_gateway_has_missed() {
    let mut network = Network::create_line(3);
    network.link_nodes(0, 2);
    network.start_all().await;
    let block = Block::generate(11, 10);
    network[2].stop().await;
    network[0].publish_witness(&block).await.unwrap();
    for node in &mut network.nodes[..2] {
        node.kill().await;
        fs::remove_dir_all(node.get_data_directory()).unwrap();
        let is_state = |path: &PathBuf| path.to_string_lossy().contains(".key.s");
        list_files(&node.directory)
            .into_iter()
            .filter(is_state)
            .for_each(|it| fs::remove_file(it).unwrap());
    }
    network[2].start().await;
    network[2].client.put_finalized(12).await.unwrap();
    for node in &mut network.nodes[..2] {
        node.start().await;
        node.client.put_schedule(&build_schedule()).await.unwrap();
    }
    let request_line = format!("PUT {}?timeout_ms=3000", block.get_witness_path());
    let response = network[0].send_request(&request_line, block.with_other_witness().witness).await;
    assert_eq!((response.status, response.json["signed"].as_bool()), (503, Some(true)));
    run_command(&network[0], "key import --min-height 12").unwrap();
    let response = network[0].send_request(&request_line, block.with_other_witness().witness).await;
    assert!(matches!(response.status, 409 | 503), "{}", response.json);
    network[0].wait_until_ready().await;
    network[0].publish_witness(&Block::generate(13, 10)).await.unwrap();
}
