//! Commands and signals whose input or output fails midway.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::os::unix::fs::FileExt;
use std::process::Stdio;
use std::time::SystemTime;

use rustix::process::Signal;
use tokio::net::{TcpListener, TcpStream};
use tokio::process::Command;

use crate::durability::check_config;
use crate::support::*;

fn build_command(node: &TestNode, arguments: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_witness-relay"));
    command.current_dir(&node.directory).args(arguments.split(' '));
    command.args(["--config", "relay.toml"]).stdout(Stdio::piped()).stderr(Stdio::piped());
    command
}

#[tokio::test]
async fn publish_signs_no_file_that_changes_during_the_upload() {
    let network = Network::start_line(1).await;
    let (node, block) = (&network[0], Block::generate(1, 40 << 20));
    // The first write appends, and the second replaces a byte that was already sent.
    for offset in [block.witness.len() as u64, 0] {
        let mut file = File::create(node.directory.join("witness")).unwrap();
        file.write_all(&block.witness).unwrap();
        file.set_modified(SystemTime::UNIX_EPOCH).unwrap();
        let proxy = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = proxy.local_addr().unwrap();
        let arguments = format!("publish 1 {} witness --api-address {address}", block.hash);
        let process = build_command(node, &arguments).spawn().unwrap();
        let (mut downstream, _) = proxy.accept().await.unwrap();
        file.write_all_at(b"x", offset).unwrap();
        let mut upstream =
            TcpStream::connect(node.config.api.listen_address.as_str()).await.unwrap();
        let _ = tokio::io::copy_bidirectional(&mut downstream, &mut upstream).await;
        let output = process.wait_with_output().await.unwrap();
        assert_eq!(output.status.code(), Some(1), "offset {offset}: {output:?}");
        let message = String::from_utf8_lossy(&output.stderr);
        assert!(message.contains("the file changed during the upload"), "{message}");
    }
    node.publish_witness(&Block::generate(1, 1000)).await.unwrap();
}

#[tokio::test]
async fn get_fails_if_its_reader_closes_early() {
    let network = Network::start_line(1).await;
    let (node, block) = (&network[0], Block::generate(1, 5 << 20));
    node.publish_witness(&block).await.unwrap();
    node.post_header(&block).await;
    for options in ["", " --output /dev/stdout"] {
        let (mut reader, writer) = std::io::pipe().unwrap();
        let arguments = format!("get 1 {}{options}", block.hash);
        let process = build_command(node, &arguments).stdout(writer).spawn().unwrap();
        reader.read_exact(&mut [0; 1000]).unwrap();
        drop(reader);
        let output = process.wait_with_output().await.unwrap();
        assert_eq!(output.status.code(), Some(1), "{arguments}: {output:?}");
    }
}

#[tokio::test]
async fn reload_with_a_refused_roster_keeps_the_token() {
    let mut network = Network::create_managed(1, &["eu"]);
    network[0].start().await;
    let node = &network[0];
    let roster_file = node.directory.join("roster.toml");
    let token_file = node.directory.join(&node.config.api.token_file);
    let edited_roster = fs::read_to_string(&roster_file).unwrap().replace("'eu'", "'us'");
    fs::write(roster_file, edited_roster).unwrap();
    fs::remove_file(&token_file).unwrap();
    node.send_signal(Signal::HUP);
    node.wait_for_log("SIGHUP: ").await;
    node.client.get_status().await.unwrap();
    assert!(!token_file.exists(), "the token file has a token that the relay refuses");
}

#[tokio::test]
async fn roster_apply_fails_only_if_the_roster_never_takes_effect() {
    let mut network = Network::create_managed(1, &["eu"]);
    network[0].start().await;
    let node = &network[0];
    let text = fs::read_to_string(node.directory.join("roster.toml")).unwrap();
    for (version, effective_height, expected_code) in
        [(9, 1000, 0), (3, 0, 0), (4, 500, 0), (5, 2000, 1), (2, 0, 1)]
    {
        let keys = format!("version = {version}\neffective_height = {effective_height}");
        fs::write(node.directory.join("new.toml"), text.replace("version = 1", &keys)).unwrap();
        let output = build_command(node, "roster apply new.toml").output().await.unwrap();
        assert_eq!(output.status.code(), Some(expected_code), "version {version}: {output:?}");
    }
}

#[tokio::test]
async fn config_check_uses_a_stored_roster_with_a_higher_version() {
    let mut network = Network::create_managed(1, &["eu"]);
    let directory = network[0].directory.clone();
    let text = fs::read_to_string(directory.join("roster.toml")).unwrap();
    let omitting_text = text.replace(&network[0].identity.to_string(), &"11".repeat(32));
    fs::write(directory.join("roster.toml"), &omitting_text).unwrap();
    network[0].start().await;
    for (version, text, expects_warning) in [(2, &text, false), (3, &omitting_text, true)] {
        let text = text.replace("version = 1", &format!("version = {version}"));
        fs::write(directory.join("new.toml"), text).unwrap();
        build_command(&network[0], "roster apply new.toml").output().await.unwrap();
        let output = build_command(&network[0], "config check").output().await.unwrap();
        let report = String::from_utf8(output.stdout).unwrap();
        assert_eq!(report.contains("no peer admits it"), expects_warning, "{report}");
    }
}

#[tokio::test]
async fn config_check_accepts_a_token_file_in_a_data_directory_that_the_start_creates() {
    let mut node = Network::create(1).nodes.remove(0);
    node.config.api.token_file = "missing/api.token".into();
    assert!(check_config(&node).unwrap_err().contains("api.token_file"));
    node.config.api.token_file = node.config.data_directory.join("api.token");
    check_config(&node).unwrap();
    node.start().await;
}

#[tokio::test]
async fn config_check_fails_like_run_if_nothing_can_be_written() {
    let mut network = Network::start_line(1).await;
    network[0].stop().await;
    for arguments in ["run", "config check"] {
        let script =
            format!("trap '' XFSZ; ulimit -f 0; exec \"$0\" {arguments} --config relay.toml");
        let mut command = Command::new("sh");
        command.args(["-c", &script, env!("CARGO_BIN_EXE_witness-relay")]).kill_on_drop(true);
        let output = command.current_dir(&network[0].directory).output();
        let output = tokio::time::timeout(TIMEOUT, output).await.unwrap().unwrap();
        assert_eq!(output.status.code(), Some(1), "{arguments}: {output:?}");
        assert!(String::from_utf8_lossy(&output.stderr).contains("File too large"), "{output:?}");
    }
}
