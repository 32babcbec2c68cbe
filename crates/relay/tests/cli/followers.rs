//! `init` for a follower group, and the mistakes in its configuration.

use std::fs;

use crate::{build_command, expect_failure, expect_success};

fn format_upstream_option() -> String {
    format!("--chain-id demo --upstream-peer {}@relay.example.org:7400", "11".repeat(32))
}

#[test]
fn refused_group_leaves_no_file() {
    let directory = tempfile::tempdir().unwrap();
    let init = |arguments: &str| {
        build_command(&directory, &format!("init group {} {arguments}", format_upstream_option()))
    };
    for (arguments, exit_code, expected_message) in [
        ("--gateway a:7400 --follower A:7400", 1, "the same address"),
        ("--gateway 0.0.0.0:7400", 1, "not the host:port of a single host"),
        ("--gateway a:65535", 1, "leaves no port for the API"),
        ("--gateway a:7400 --follower a:7401", 1, "the API of the node at a:7400"),
        ("--gateway a:7400 --uplink-mbit 0", 1, "uplink_mbit"),
        ("--gateway a:7400 --producer", 2, "--producer"),
        ("--follower a:7400", 2, "--gateway"),
    ] {
        expect_failure(&mut init(arguments), exit_code, expected_message);
        assert!(!directory.path().join("group").exists(), "{arguments}");
    }
    let mut without_upstream = build_command(&directory, "init --chain-id demo --gateway a:7400");
    expect_failure(&mut without_upstream, 2, "--upstream-peer");
    expect_success(&mut init("--gateway a:7400"));
    expect_failure(&mut init("--gateway a:7400"), 1, "group is not empty");
}

#[test]
fn gateway_needs_its_roster_entry_and_its_upstream_peers() {
    let directory = tempfile::tempdir().unwrap();
    let upstream = format_upstream_option();
    let build = |arguments: &str| build_command(&directory, arguments);
    let nodes = "--gateway a:7400 --gateway b:7400 --follower c:7400";
    let output = expect_success(&mut build(&format!("init group {upstream} {nodes}")));
    assert!(output.contains("\nreserved_observers = [\""), "{output}");

    expect_failure(&mut build(&format!("init new {upstream}")), 1, "network.roster_file");
    let mut unlisted = build(&format!("init new {upstream} --roster-file group/roster.toml"));
    expect_failure(&mut unlisted, 1, "has no entry for identity");

    let swap = |first: &str, second: &str| {
        let paths = [first, "swap", second].map(|it| directory.path().join("group").join(it));
        [(0, 1), (2, 0), (1, 2)].map(|(from, to)| fs::rename(&paths[from], &paths[to]).unwrap())
    };
    let check = |name: &str| {
        let addresses = "--listen-address 127.0.0.1:0 --api-address 127.0.0.2:0";
        build(&format!("config check --config group/{name}/config.toml {addresses}"))
    };
    for name in ["gateway1", "follower1"] {
        assert!(!expect_success(&mut check(name)).contains("docs/followers.md"));
    }
    swap("gateway1/config.toml", "follower1/config.toml");
    // That is also the state of a follower that a later roster has promoted, after a loss of its data.
    assert!(expect_success(&mut check("follower1")).contains("with gateway = true"));
    assert!(expect_success(&mut check("gateway1")).contains("network.upstream_peers is empty"));

    let roster_file = directory.path().join("group/follower1/roster.toml");
    let roster = fs::read_to_string(&roster_file).unwrap();
    fs::write(roster_file, roster.replace("gateway = true", "")).unwrap();
    expect_failure(&mut check("follower1"), 1, "with gateway = true");
}
