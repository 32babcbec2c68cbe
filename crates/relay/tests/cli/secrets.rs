//! A secret file that is passed in the position of another file.

use std::fs;

use crate::build_command;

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
