//! A panic ends the process.

use std::path::Path;

use tokio::process::Command;
use witness_client::Client;
use witness_protocol::{Action, Blake3Chunks, Engine, Event, Node, Timestamp};
use witness_relay::Config;

use crate::support::*;

/// With this variable, the test is the child process and runs the relay that the file configures.
const CONFIG_VARIABLE: &str = "WITNESS_TEST_PANICKING_RELAY";

/// Panics, with the core's lock held, when an API call changes the node.
struct PanickingEngine(Node<Blake3Chunks>);

impl Engine<Blake3Chunks> for PanickingEngine {
    fn handle_event(&mut self, now: Timestamp, event: Event<Blake3Chunks>) {
        self.0.handle_event(now, event);
    }

    fn poll_action(&mut self, now: Timestamp) -> Option<Action<Blake3Chunks>> {
        self.0.poll_action(now)
    }

    fn poll_timeout(&self) -> Timestamp {
        self.0.poll_timeout()
    }

    fn get_node(&self) -> &Node<Blake3Chunks> {
        &self.0
    }

    fn get_node_mut(&mut self) -> &mut Node<Blake3Chunks> {
        panic!("injected panic")
    }
}

#[test]
fn exits_after_a_panic_in_an_api_call() {
    let Some(config_path) = std::env::var_os(CONFIG_VARIABLE) else { return assert_child_exits() };
    let config = Config::load(Path::new(&config_path)).unwrap();
    witness_relay::run(config, Some(Box::new(|node| Box::new(PanickingEngine(node))))).unwrap();
}

#[tokio::main(flavor = "current_thread")]
async fn assert_child_exits() {
    let network = Network::create(1);
    let (config, config_path) = (&network[0].config, network[0].directory.join("relay.toml"));
    std::fs::write(&config_path, toml::to_string(config).unwrap()).unwrap();
    let child = Command::new(std::env::current_exe().unwrap())
        .args(["--exact", "panics::exits_after_a_panic_in_an_api_call", "--nocapture"])
        .env(CONFIG_VARIABLE, config_path)
        // Resolving a backtrace can exceed the 2 s after which the relay ends with SIGALRM.
        .env("RUST_BACKTRACE", "0")
        .kill_on_drop(true)
        .output();
    let client = Client::new(config.api.listen_address.as_str(), TOKEN).unwrap();
    wait_until("the API answers", async || client.check_health().await.is_ok()).await;
    client.put_schedule(&build_schedule()).await.unwrap_err();
    let output = tokio::time::timeout(TIMEOUT, child).await.expect("the relay runs on").unwrap();
    assert_eq!(output.status.code(), Some(101));
    assert!(String::from_utf8_lossy(&output.stderr).contains("injected panic"));
}
