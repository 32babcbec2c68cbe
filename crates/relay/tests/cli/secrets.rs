//! A secret file that is passed in the position of another file.

use std::fs;

use crate::{build_command, expect_failure, expect_success};

#[test]
fn no_parse_error_quotes_a_secret() {
    let directory = tempfile::tempdir().unwrap();
    // A JSON parser reads the leading digits as a number.
    let secret = format!("31415926{}", "ab".repeat(28));
    for text in [secret.clone(), format!("secp256k1:{secret}"), format!("key = '{secret}'")] {
        fs::write(directory.path().join("secret"), text + "\n").unwrap();
        for arguments in [
            "roster sign secret --key roster.toml --chain-id c --output signed.toml",
            "roster apply secret",
            "config check --config secret",
            "run --config secret",
            "status --config secret",
            "signer run --config secret",
            "evidence verify secret",
            "schedule apply secret --api-address 127.0.0.1:0 --token-file secret",
        ] {
            let output = build_command(&directory, arguments).output().unwrap();
            let message = String::from_utf8_lossy(&output.stderr);
            assert_eq!(output.status.code(), Some(1), "{arguments}: {message}");
            assert!(message.contains("secret"), "{arguments} does not name the file: {message}");
            assert!(!message.contains("3141") && !message.contains("abab"), "{message}");
        }
    }
}

#[test]
fn no_command_replaces_its_password_file() {
    let directory = tempfile::tempdir().unwrap();
    expect_success(&mut build_command(&directory, "key generate own.key"));
    std::os::unix::fs::symlink("own.key", directory.path().join("link")).unwrap();
    let expected = fs::read(directory.path().join("own.key")).unwrap();
    for (arguments, expected_message) in [
        ("key encrypt own.key --password-file own.key", "are the same file"),
        ("key encrypt own.key --password-file link", "are the same file"),
        ("key encrypt link --password-file ./own.key", "are the same file"),
        ("key generate own.key --password-file own.key", "cannot create"),
    ] {
        expect_failure(&mut build_command(&directory, arguments), 1, expected_message);
        assert_eq!(fs::read(directory.path().join("own.key")).unwrap(), expected);
    }
}

#[test]
fn no_key_or_password_file_is_a_token_file() {
    let directory = tempfile::tempdir().unwrap();
    expect_success(&mut build_command(&directory, "init --chain-id c --producer"));
    fs::write(directory.path().join("password"), "secret").unwrap();
    fs::hard_link(directory.path().join("producer.key"), directory.path().join("link")).unwrap();
    for (setting, name, expected) in [
        ("token_file", "./identity.key", "identity_key_file"),
        ("read_token_file", "link", "producer_key_files"),
        ("read_token_file", "password", "key_password_file"),
    ] {
        let text = format!(
            "chain_id = 'c'\ndata_directory = 'data'\nidentity_key_file = 'identity.key'\n\
             producer_key_files = ['producer.key']\nkey_password_file = 'password'\n\
             api.{setting} = '{name}'\n"
        );
        fs::write(directory.path().join("config.toml"), text).unwrap();
        let expected = format!("api.{setting} and {expected} are the same file");
        expect_failure(&mut build_command(&directory, "config check"), 1, &expected);
    }
}
