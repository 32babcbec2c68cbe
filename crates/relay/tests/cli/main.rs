//! The commands that need no running relay.

mod configuration;
mod evidence;
mod followers;
mod references;
mod rosters;
mod secrets;

use std::path::Path;
use std::process::Command;

/// Returns the binary's command in `directory`, with `arguments` split at spaces.
fn build_command(directory: impl AsRef<Path>, arguments: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_witness-relay"));
    command.env_clear().current_dir(directory).args(arguments.split_whitespace());
    command
}

/// Returns the standard output of a command that must succeed.
#[track_caller]
fn expect_success(command: &mut Command) -> String {
    let output = command.output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

#[track_caller]
fn expect_failure(command: &mut Command, exit_code: i32, expected_message: &str) {
    let output = command.output().unwrap();
    let message = String::from_utf8_lossy(&output.stderr);
    assert_eq!(output.status.code(), Some(exit_code), "{message}");
    assert!(message.contains(expected_message), "{expected_message:?} is not in {message:?}");
}

#[test]
fn prints_version_and_completions() {
    let version = expect_success(&mut build_command(".", "--version"));
    assert_eq!(version, format!("witness-relay {}\n", witness_relay::RELEASE));
    assert!(version.contains(&format!(
        "{} ({})",
        env!("CARGO_PKG_VERSION"),
        witness_relay::COMMIT
    )));
    for shell in ["bash", "zsh", "fish"] {
        let script = expect_success(&mut build_command(".", &format!("completions {shell}")));
        assert!(script.contains("timeline") && script.contains("token-file"), "{shell}");
    }
}

#[test]
fn closed_standard_output_does_not_change_the_exit_code() {
    let directory = tempfile::tempdir().unwrap();
    expect_success(&mut build_command(&directory, "init --chain-id c"));
    // The node has no peer, which is a warning.
    for (arguments, expected) in
        [("config check", 0), ("config check --strict", 1), ("completions bash", 0)]
    {
        let (_, writer) = std::io::pipe().unwrap();
        let output = build_command(&directory, arguments).stdout(writer).output().unwrap();
        assert_eq!(output.status.code(), Some(expected), "{arguments}");
    }
}

#[test]
fn exit_code_distinguishes_usage_local_failure_and_unreachable_relay() {
    let directory = tempfile::tempdir().unwrap();
    expect_failure(&mut build_command(&directory, "get 1 abcd"), 2, "64 hexadecimal digits");
    expect_failure(&mut build_command(&directory, "status"), 1, "--config FILE");

    // A bound socket that does not listen refuses connections, and keeps its port from other tests.
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let address = socket.local_addr().unwrap().to_string();
    expect_success(&mut build_command(
        &directory,
        &format!("init --chain-id c --api-address {address}"),
    ));
    expect_failure(&mut build_command(&directory, "status"), 3, &address);
}
