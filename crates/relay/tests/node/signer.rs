//! Producer keys in a separate signer process, and secp256k1 producers.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::sync::Arc;

use futures_util::future::join_all;
use rustix::process::{Pid, Signal};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use witness_client::types::Header;
use witness_commitment::{Hash, PublicKey, SecretKey};
use witness_relay::config::{PeerAddress, RemoteSignerConfig};
use witness_relay::keys::write_key_file;
use witness_relay::signer::SignerConfig;
use witness_relay::transport::tls;

use crate::support::*;

pub struct TestSigner {
    config: SignerConfig,
    pub directory: PathBuf,
    process: Option<Child>,
}

impl TestSigner {
    /// Takes node 0's producer key, and makes the first `relay_count` nodes use it from here.
    pub fn create(network: &mut Network, relay_count: usize) -> Self {
        let directory = network[0].directory.with_file_name("signer");
        fs::create_dir(&directory).unwrap();
        move_unused_key(&network[0].directory, &directory);
        let identity_key = SecretKey::from_bytes(rand::random());
        write_key_file(&directory.join("identity.key"), &identity_key).unwrap();
        let (host, _) = network[0].config.api.listen_address.as_str().split_once(':').unwrap();
        let address = PeerAddress {
            identity: identity_key.get_public_key(),
            address: format!("{host}:1600").parse().unwrap(),
        };
        let relays = &mut network.nodes[..relay_count];
        for node in relays.iter_mut() {
            node.config.producer_key_files.clear();
            let producers = vec![get_producer_key().get_public_key()];
            node.config.signer = Some(RemoteSignerConfig { address: address.clone(), producers });
        }
        let config = SignerConfig {
            chain_id: get_chain_id(),
            listen_address: address.address,
            identity_key_file: "identity.key".into(),
            producer_key_files: vec!["producer.key".into()],
            key_password_file: None,
            signing_record_directory: None,
            relays: relays.iter().map(|node| node.identity).collect(),
            log: Default::default(),
        };
        Self { config, directory, process: None }
    }

    /// Gives the next process one more producer key.
    pub fn add_key(&mut self, file_name: &str, key: &SecretKey) {
        write_key_file(&self.directory.join(file_name), key).unwrap();
        self.config.producer_key_files.push(file_name.into());
    }

    /// Kills the process if it runs, starts a new one, and waits until it listens.
    pub async fn restart(&mut self) {
        self.kill_process();
        let (config_path, log_path) =
            (self.directory.join("signer.toml"), self.directory.join("log"));
        fs::write(&config_path, toml::to_string(&self.config).unwrap()).unwrap();
        let mut command = Command::new(env!("CARGO_BIN_EXE_witness-relay"));
        command.args(["signer", "run", "--config"]).arg(config_path);
        let process =
            self.process.insert(command.stderr(File::create(&log_path).unwrap()).spawn().unwrap());
        wait_until("the signer listens", async || {
            let log = fs::read_to_string(&log_path).unwrap();
            assert_eq!(process.try_wait().unwrap(), None, "the signer exited: {log}");
            log.contains("listening")
        })
        .await;
    }

    /// Runs a command with the configuration of the latest process, and returns its error if it fails.
    pub fn run_command(&self, arguments: &str) -> Result<(), String> {
        let mut command = Command::new(env!("CARGO_BIN_EXE_witness-relay"));
        command.args(arguments.split(' ')).arg("--signer-config");
        let output = command.arg(self.directory.join("signer.toml")).output().unwrap();
        output.status.success().then_some(()).ok_or(String::from_utf8(output.stderr).unwrap())
    }

    pub fn send_signal(&self, signal: Signal) {
        signal_child(Pid::from_child(self.process.as_ref().unwrap()), signal);
    }

    pub fn kill_process(&mut self) {
        if let Some(mut process) = self.process.take() {
            let _ = process.kill().and_then(|()| process.wait());
        }
    }
}

impl Drop for TestSigner {
    fn drop(&mut self) {
        self.kill_process();
    }
}

/// Returns the status of a publish call, and the `code` and `signed` fields of its error.
pub async fn try_publish(node: &TestNode, block: &Block) -> (u16, String, Option<bool>) {
    let request_line = format!("PUT {}", block.get_witness_path());
    let response = node.send_request(&request_line, &block.witness).await;
    let code = response.json["code"].as_str().unwrap_or_default().to_owned();
    (response.status, code, response.json["signed"].as_bool())
}

/// Waits until a warning about the signer contains `expected`, or with `None`, until there is none.
async fn wait_for_signer_warning(node: &TestNode, expected: Option<&str>) {
    wait_until(&format!("the signer's warning is {expected:?}"), async || {
        let warnings = node.client.get_status().await.unwrap().warnings;
        let warning = warnings.iter().find(|warning| warning.contains("the signer"));
        match expected {
            Some(expected) => warning.is_some_and(|warning| warning.contains(expected)),
            None => warning.is_none(),
        }
    })
    .await;
}

#[tokio::test]
async fn primary_and_standby_never_sign_two_witnesses() {
    // The two relays are not linked, so only the signer knows what the other has signed.
    let mut network = Network::create(3);
    network.link_nodes(1, 2);
    let mut signer = TestSigner::create(&mut network, 2);
    signer.restart().await;
    network.start_all().await;
    let conflict = (409, "witness_conflict".to_owned(), Some(true));
    for height in 1..=20 {
        let block = Block::generate(height, 1000);
        let other = block.with_other_witness();
        let results =
            tokio::join!(try_publish(&network[0], &block), try_publish(&network[1], &other));
        let mut results = <[_; 2]>::from(results);
        results.sort();
        assert_eq!(results, [(200, String::new(), None), conflict.clone()], "height {height}");
    }

    let block = Block::generate(21, 1000);
    let announcement = network[0].publish_witness(&block).await.unwrap().announcement;
    network[0].kill().await;
    signer.restart().await;
    assert_eq!(try_publish(&network[1], &block.with_other_witness()).await, conflict);
    assert_eq!(network[1].publish_witness(&block).await.unwrap().announcement, announcement);
    network[2].assert_delivers(&block).await;
    network.assert_no_blame().await;
}

#[tokio::test]
async fn standby_signs_only_new_blocks_below_the_finality_of_the_primary() {
    let mut network = Network::create(2);
    let mut signer = TestSigner::create(&mut network, 2);
    signer.restart().await;
    network.start_all().await;
    let blocks = [1, 2].map(|height| Block::generate(height, 1000));
    for block in &blocks {
        network[0].publish_witness(block).await.unwrap();
        network[0].client.put_finalized(1).await.unwrap();
    }
    let (status, code, _) = try_publish(&network[1], &blocks[0].with_other_witness()).await;
    assert_eq!((status, code.as_str()), (409, "witness_conflict"));
    network[1].publish_witness(&blocks[0]).await.unwrap();
    // A rollback needs no change at the signer.
    let sibling = Block { hash: Hash([7; 32]), ..Block::generate(1, 1000) };
    network[1].publish_witness(&sibling).await.unwrap();
}

#[tokio::test]
async fn reports_an_absent_or_silent_signer_and_recovers() {
    let mut network = Network::create(1);
    let mut signer = TestSigner::create(&mut network, 1);
    network.start_all().await;
    let (node, block) = (&network[0], Block::generate(1, 1000));
    // Without a reply the relay cannot know what another relay has had signed.
    let expected = (503, "signer_unavailable".to_owned(), Some(true));
    wait_for_signer_warning(node, Some("Connection refused")).await;
    assert_eq!(try_publish(node, &block).await, expected);

    signer.restart().await;
    wait_for_signer_warning(node, None).await;
    signer.send_signal(Signal::STOP);
    // The request is in the signer's socket, and is signed when the process continues.
    assert_eq!(try_publish(node, &block).await, expected);
    signer.send_signal(Signal::CONT);
    node.publish_witness(&block).await.unwrap();
    node.assert_delivers(&block).await;
    signer.send_signal(Signal::TERM);
    assert!(signer.process.take().unwrap().wait().unwrap().success());
}

#[tokio::test]
async fn signs_nothing_unless_both_identities_and_the_chain_match() {
    let mut network = Network::create(4);
    let mut signer = TestSigner::create(&mut network, 4);
    signer.config.relays.remove(1);
    network[2].config.signer.as_mut().unwrap().address.identity = PublicKey([7; 32]);
    network[3].config.chain_id = "other".parse().unwrap();
    signer.restart().await;
    network.start_all().await;
    let block = Block::generate(1, 1000);
    for (index, expected) in
        [(1, "is not in the signer's relays"), (2, "it has the identity"), (3, "chain_id is")]
    {
        wait_for_signer_warning(&network[index], Some(expected)).await;
        assert_eq!(
            try_publish(&network[index], &block.with_other_witness()).await,
            (503, "signer_unavailable".to_owned(), Some(true))
        );
    }
    network[0].publish_witness(&block).await.unwrap();
}

/// Creates a secp256k1 key with the command line, and returns the address that it prints.
fn generate_secp256k1_key(path: &Path) -> String {
    let mut command = Command::new(env!("CARGO_BIN_EXE_witness-relay"));
    let output = command.args(["key", "generate", "--secp256k1"]).arg(path).output().unwrap();
    String::from_utf8(output.stdout).unwrap().trim().to_owned()
}

#[tokio::test]
async fn delivers_for_a_secp256k1_producer_after_an_ed25519_one() {
    let mut network = Network::create_line(2);
    let address = generate_secp256k1_key(&network[0].directory.join("secp256k1.key"));
    assert_eq!(address.len(), 40);
    network[0].config.producer_key_files.push("secp256k1.key".into());
    network.start_all().await;
    let (first, second) = (Block::generate(1, 200_000), Block::generate(2, 200_000));
    let turn = serde_json::json!({
        "first_height": 2,
        "last_height": 9,
        "producer": format!("0x{}", address.to_uppercase()),
    });
    for node in &network.nodes {
        let schedule = serde_json::json!({ "version": 2, "turns": [turn] }).to_string();
        assert_eq!(node.send_request("PUT /v1/schedule", schedule).await.status, 200);
    }
    network[0].publish_witness(&first).await.unwrap();
    let request_line = format!("PUT {}", second.get_witness_path());
    let response = network[0].send_request(&request_line, &second.witness).await;
    assert_eq!(response.json["producer"], address);
    let header = Header { producer: address.parse().unwrap(), ..second.get_header() };
    for _ in 0..2 {
        network[1].assert_delivers(&first).await;
        network[1].client.post_headers(&[header]).await.unwrap();
        assert!(network[1].read_witness(&second, TIMEOUT).await.unwrap() == second.witness);
        network[1].stop().await;
        network[1].start_ready().await;
    }
    assert_eq!(try_publish(&network[0], &second.with_other_witness()).await.0, 409);
    network.assert_no_blame().await;
}

#[tokio::test]
async fn refuses_a_secp256k1_identity_key() {
    let mut network = Network::create(1);
    generate_secp256k1_key(&network[0].directory.join("secp256k1.key"));
    network[0].config.identity_key_file = "secp256k1.key".into();
    network[0].spawn_process();
    assert!(!network[0].wait_for_exit().await.success());
    assert!(network[0].read_log().contains("expected an Ed25519 key"));
}

#[tokio::test]
async fn signer_limits_the_handshakes_of_strangers_and_still_serves_its_relay() {
    let mut network = Network::create_line(2);
    let mut signer = TestSigner::create(&mut network, 1);
    signer.restart().await;
    let stranger_key = SecretKey::from_bytes([9; 32]);
    let (config, _) = tls::build_configs(&stranger_key, vec![b"witness-signer/1".into()]).unwrap();
    let connector = TlsConnector::from(Arc::new(config));
    for handshake_count in 0.. {
        let socket = TcpStream::connect(signer.config.listen_address.as_str()).await.unwrap();
        if connector.connect(socket.peer_addr().unwrap().ip().into(), socket).await.is_err() {
            break;
        }
        assert!(handshake_count < 500, "the handshakes of one source are not limited");
    }
    network.start_all().await;
    // More than an allowance's burst, and each needs a connection at the same time.
    let blocks = Vec::from_iter((1..=100).map(|height| Block::generate(height, 1000)));
    for (status, code, _) in join_all(blocks.iter().map(|it| try_publish(&network[0], it))).await {
        assert_eq!((status, code.as_str()), (200, ""));
    }
}

#[tokio::test]
async fn relay_can_use_a_signer_whose_keys_exceed_one_message() {
    let mut network = Network::create(1);
    let mut signer = TestSigner::create(&mut network, 1);
    for index in 0..900 {
        let key = SecretKey::from_bytes(rand::random());
        signer.add_key(&format!("{index}.key"), &key);
        let producers = &mut network[0].config.signer.as_mut().unwrap().producers;
        producers.extend((index < 100).then(|| key.get_public_key()));
    }
    network.start_all().await;
    wait_for_signer_warning(&network[0], Some("")).await;
    signer.restart().await;
    wait_for_signer_warning(&network[0], None).await;
    network[0].publish_witness(&Block::generate(1, 10)).await.unwrap();
}

/// An expected failure: a relay knows no publish in progress at another relay.
#[tokio::test]
#[should_panic(
    expected = "the standby has reported a block as unsigned that the primary then signs"
)]
async fn standby_reports_no_block_as_unsigned_that_its_primary_can_still_sign() {
    let mut network = Network::create_line(2);
    let mut signer = TestSigner::create(&mut network, 2);
    signer.restart().await;
    network.start_all().await;
    let block = Block::generate(1, 100);
    let request_line = format!("PUT {}", block.get_witness_path());
    let mut stream = network[0].send_head(&request_line, "Content-Length: 100\r\n").await;
    // The query of the signer can time out on a busy machine.
    wait_until("the standby reports the block as unsigned", async || {
        network[1].send_request(&request_line, b"").await.json["signed"] == false
    })
    .await;
    tokio::io::AsyncWriteExt::write_all(&mut stream, &block.witness).await.unwrap();
    let status = crate::support::http::read_response(&mut stream).await.status;
    assert_eq!(try_publish(&network[1], &block.with_other_witness()).await.0, 409);
    assert!(
        status != 200,
        "the standby has reported a block as unsigned that the primary then signs"
    );
}
