//! `roster add`, `remove`, `diff` and `sign`.

use std::fs;

use tempfile::TempDir;
use witness_client::types::{PublicKey, Roster};
use witness_relay::config::read_roster_file;

use crate::{build_command, expect_failure, expect_success};

const DRAFT: &str = "next.toml --previous current.toml";
const SIGN: &str = "roster sign --key authority.key --chain-id c";

fn format_entry(byte: u8) -> String {
    let identity = PublicKey([byte; 32]);
    format!("--identity {identity} --address n{byte}.test:7400 --region eu --uplink-mbit 1000")
}

fn run_command(directory: &TempDir, arguments: &str) -> String {
    expect_success(&mut build_command(directory, arguments))
}

fn read_roster(directory: &TempDir, name: &str) -> Roster {
    read_roster_file(&directory.path().join(name)).unwrap()
}

/// `current.toml` is version 4 with the nodes `n1` to `n3`, signed, and saved with a BOM and CRLF.
fn create_directory() -> TempDir {
    let directory = tempfile::tempdir().unwrap();
    let mut text = "version = 4\neffective_height = 50\n".to_owned();
    for byte in 1..=3 {
        let identity = PublicKey([byte; 32]);
        text += &format!(
            "[[nodes]]\nidentity = '{identity}'\naddress = 'n{byte}.test:7400'\nregion = 'eu'\n\
             uplink_mbit = 1000\nname = 'n{byte}'\n"
        );
    }
    fs::write(directory.path().join("first.toml"), text).unwrap();
    run_command(&directory, "key generate authority.key");
    let output = run_command(&directory, &format!("{SIGN} first.toml --output current.toml"));
    assert_eq!(output.matches("\n+ n").count(), 3, "{output}");
    let path = directory.path().join("current.toml");
    let text = fs::read_to_string(&path).unwrap().replace('\n', "\r\n");
    fs::write(path, format!("\u{feff}{text}")).unwrap();
    directory
}

#[test]
fn edits_yield_one_unsigned_version_whose_changes_the_signer_sees() {
    let directory = create_directory();
    let [_, second, third, fourth, producer] = [1, 2, 3, 4, 9].map(|byte| PublicKey([byte; 32]));
    run_command(&directory, &format!("roster remove {DRAFT} n3 --effective-height 90"));
    let options = format!("--name n4 --producer {producer} --private-peer-count 2 --archive");
    run_command(&directory, &format!("roster add {DRAFT} {} {options}", format_entry(4)));
    let entry = format_entry(2).replace("eu", "us");
    let output = run_command(&directory, &format!("roster add {DRAFT} {entry} --replace"));
    let expected = format!(
        "effective_height 50 -> 90\nversion 4 -> 5\n\
         - n3 ({third}): address \"n3.test:7400\", region \"eu\", uplink_mbit 1000\n\
         ~ {second}: region \"eu\" -> \"us\", name \"n2\" -> unset\n\
         + n4 ({fourth}): address \"n4.test:7400\", archive true, private_peer_count 2, \
         producers [\"{producer}\"], region \"eu\", uplink_mbit 1000\n"
    );
    assert_eq!(output, expected);
    assert_eq!(read_roster(&directory, "next.toml").signatures, []);
    assert_eq!(run_command(&directory, "roster diff current.toml next.toml"), expected);
    let output = run_command(&directory, &format!("{SIGN} {DRAFT} --output signed.toml"));
    assert!(output.starts_with(&expected), "{output}");
    let output = run_command(&directory, "roster diff next.toml signed.toml");
    assert_eq!(output, "The rosters have the same content.\n");
}

#[test]
fn refused_edit_changes_no_file() {
    let directory = create_directory();
    let check_refusal = |arguments: String, expected| {
        let read_files = || {
            ["current.toml", "next.toml", "signed.toml"]
                .map(|it| fs::read(directory.path().join(it)).ok())
        };
        let files = read_files();
        expect_failure(&mut build_command(&directory, &arguments), 1, expected);
        assert_eq!(read_files(), files, "{arguments}");
    };
    check_refusal(format!("roster remove {DRAFT} n3"), "needs --effective-height");
    run_command(&directory, &format!("roster remove {DRAFT} n3 --effective-height 90"));
    run_command(&directory, &format!("{SIGN} {DRAFT} --output signed.toml"));
    let (known_entry, new_entry) = (format_entry(1), format_entry(4));
    for (arguments, expected) in [
        (format!("remove {DRAFT} n3"), "no node matches"),
        (format!("add {DRAFT} {known_entry}"), "pass --replace"),
        (format!("add {DRAFT} {new_entry} --replace"), "no entry"),
        (format!("add {DRAFT} {}", new_entry.replace("n4.", "n1.")), "the same address"),
        (format!("add {DRAFT} {new_entry} --name a\u{1b}b"), "no control character"),
        (format!("add {DRAFT} {new_entry} --name n1"), "--name \"n1\" also selects n1 (0101"),
        (format!("add {DRAFT} {new_entry} --name 02020202"), "also selects n2 (0202"),
        (format!("add {DRAFT} {new_entry} --gateway"), "has a gateway"),
        ("remove current.toml --previous current.toml n1".into(), "has version 4: expected 5"),
        ("remove next.toml --previous signed.toml n1".into(), "has version 5: expected 6"),
        ("remove signed.toml --previous current.toml n1".into(), "may be in use"),
    ] {
        check_refusal(format!("roster {arguments}"), expected);
    }
    let arguments = format!("{SIGN} current.toml --previous next.toml --output other.toml");
    check_refusal(arguments, "has version 4: expected one above");
}

#[test]
fn signer_is_told_of_a_new_order_a_cancellation_and_stale_signatures() {
    let directory = create_directory();
    let mut roster = read_roster(&directory, "current.toml");
    roster.nodes.swap(0, 2);
    (roster.version, roster.deadline_ms) = (5, Some(900));
    roster.signatures[0].signer = PublicKey([7; 32]);
    fs::write(directory.path().join("next.toml"), serde_json::to_string(&roster).unwrap()).unwrap();
    let output = run_command(&directory, &format!("{SIGN} {DRAFT} --output signed.toml"));
    let replacement = "replaces version 4 if that is pending, and keeps the pending changes";
    for expected in ["deadline_ms unset -> 900", "order", replacement, "0707 is removed"] {
        assert!(output.contains(expected), "{output}");
    }
    assert_eq!(read_roster(&directory, "signed.toml").signatures.len(), 1);
}

#[test]
fn signer_is_told_that_pending_changes_apply_earlier() {
    let directory = create_directory();
    run_command(&directory, &format!("roster remove {DRAFT} n3 --effective-height 10"));
    let output = run_command(&directory, &format!("{SIGN} {DRAFT} --output signed.toml"));
    assert!(output.contains("apply earlier: from height 10 instead of 50"), "{output}");
    assert!(!output.contains("cancels"), "{output}");
}
