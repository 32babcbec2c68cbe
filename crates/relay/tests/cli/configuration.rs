//! `init`, `key` and `config`.

use std::fs;

use tempfile::TempDir;
use witness_relay::Config;
use witness_relay::config::LogFormat;

use crate::{build_command, expect_failure, expect_success};

const REQUIRED_KEYS: &str =
    "chain_id = 'farrow-1'\ndata_directory = 'data'\nidentity_key_file = 'identity.key'\n";

fn create_node(config_text: &str) -> TempDir {
    let directory = tempfile::tempdir().unwrap();
    expect_success(&mut build_command(&directory, "key generate identity.key"));
    fs::write(directory.path().join("config.toml"), config_text).unwrap();
    directory
}

fn format_roster(identity: &str) -> String {
    format!(
        "version = 3\n[[nodes]]\nidentity = '{identity}'\naddress = '[2001:db8::1]:7400'\n\
         region = 'eu'\nuplink_mbit = 1000\n"
    )
}

#[test]
fn init_writes_its_flags_and_keeps_existing_key() {
    let directory = tempfile::tempdir().unwrap();
    let identity = expect_success(&mut build_command(&directory, "key generate identity.key"));
    let (peer, private_peer) = ("11".repeat(32), "22".repeat(32));
    let arguments = format!(
        "init --chain-id a\"b\\c --producer --listen-address [::]:1 --api-address localhost:2 \
         --peer {peer}@relay.example.org:3 --private-peer {private_peer}"
    );
    assert!(expect_success(&mut build_command(&directory, &arguments)).contains(identity.trim()));
    expect_failure(&mut build_command(&directory, &arguments), 1, "already exists");

    let config = Config::load(&directory.path().join("config.toml")).unwrap();
    assert_eq!(config.chain_id.as_str(), "a\"b\\c");
    assert_eq!(config.read_files().unwrap().producer_keys.len(), 1);
    assert_eq!(config.network.listen_address.unwrap().as_str(), "[::]:1");
    assert_eq!(config.api.listen_address.as_str(), "localhost:2");
    assert_eq!(config.network.peers, [format!("{peer}@relay.example.org:3").parse().unwrap()]);
    assert_eq!(config.network.private_peers, [private_peer.parse().unwrap()]);
    assert_eq!(config.metrics.listen_address, None);
}

#[test]
fn template_documents_every_key_and_the_true_defaults() {
    let template = include_str!("../../src/cli/config_template.toml");
    let uncommented = template.replace("\n# ", "\n").replacen("IDENTITY", &"11".repeat(32), 1);
    let uncommented = uncommented.replace("AUTHORITY_PUBLIC_KEY", &"33".repeat(32));
    let mut config: Config =
        toml::from_str(&uncommented.replace("IDENTITY", &"22".repeat(32))).unwrap();

    let json = serde_json::to_string(&config).unwrap();
    assert!(!json.contains("null") && !json.contains("[]"), "a key has no example: {json}");
    let written = toml::to_string(&config).unwrap();
    assert_eq!(toml::from_str::<Config>(&written).unwrap(), config);
    let count_keys = |text: &str| text.lines().filter(|line| line.contains(" = ")).count();
    assert_eq!(count_keys(&written), count_keys(template));

    let mut defaults = Config::new(config.chain_id);
    // Both are unset by default. One shows an example, and the other the cap that then applies.
    assert_eq!(defaults.storage.retention_blocks.replace(64_000), None);
    let default_cap_mib = witness_body_store::DEFAULT_DISK_CACHE_MIB;
    assert_eq!(defaults.storage.disk_cache_mib.replace(default_cap_mib), None);
    // These are unset by default, and show examples.
    let api = &mut config.api;
    (api.token_mode, api.token_group, api.read_token_file) = (None, None, None);
    (api.read_token_mode, api.read_token_group) = (None, None);
    assert_eq!(
        (config.api, config.storage, config.log),
        (defaults.api, defaults.storage, defaults.log)
    );
}

#[test]
fn flag_overrides_environment_which_overrides_file() {
    let directory = create_node(&format!("{REQUIRED_KEYS}[log]\nformat = 'json'\nfilter = 'warn'"));
    let mut command = build_command(&directory, "config show --api-address 127.0.0.1:1");
    command
        .env("WITNESS_RELAY_API_ADDRESS", "127.0.0.1:2")
        .env("WITNESS_RELAY_LOG_FILTER", "debug");
    let config: Config = toml::from_str(&expect_success(&mut command)).unwrap();
    assert_eq!(config.api.listen_address.as_str(), "127.0.0.1:1");
    assert_eq!(config.log.filter, "debug");
    assert_eq!(config.log.format, LogFormat::Json);
}

#[test]
fn empty_environment_variable_counts_as_unset() {
    let directory = create_node(&format!("{REQUIRED_KEYS}[log]\nfilter = 'warn'"));
    let expected = expect_success(&mut build_command(&directory, "config show"));
    let help = expect_success(&mut build_command(&directory, "config show --help"));
    let names = help.split("[env: ").skip(1).map(|rest| rest.split(['=', ']']).next().unwrap());
    let names: Vec<_> = names.collect();
    assert!(names.contains(&"WITNESS_RELAY_LOG_FILTER"), "{names:?}");
    for name in names.into_iter().rev() {
        let actual = expect_success(build_command(&directory, "config show").env(name, ""));
        assert_eq!(actual, expected, "{name} is empty");
    }
}

#[test]
fn signer_refuses_an_empty_log_filter() {
    let directory = create_node(&format!(
        "chain_id = 'c'\nlisten_address = '127.0.0.1:0'\nidentity_key_file = 'identity.key'\n\
         producer_key_files = ['missing.key']\nrelays = ['{}']\nlog.filter = ''",
        "11".repeat(32)
    ));
    let mut command = build_command(&directory, "signer run --config config.toml");
    expect_failure(&mut command, 1, "log filter \"\" is invalid");
}

#[test]
fn reads_windows_files_relative_to_the_configuration() {
    let config_text = format!("\u{feff}{REQUIRED_KEYS}[network]\nroster_file = 'roster.toml'\n");
    let directory = create_node(&config_text.replace('\n', "\r\n"));
    let identity = expect_success(&mut build_command(&directory, "key show identity.key"));
    let roster_text =
        format!("\u{feff}{}", format_roster(&format!("0x{}", identity.trim().to_uppercase())));
    let utf16_bytes: Vec<u8> = roster_text.encode_utf16().flat_map(u16::to_le_bytes).collect();
    fs::write(directory.path().join("roster.toml"), utf16_bytes).unwrap();

    let mut command = build_command("/", "config check --config");
    let output = expect_success(command.arg(directory.path().join("config.toml")));
    assert!(output.contains("version 3, 1 nodes") && output.contains("roster lists this node"));
    assert!(!directory.path().join("api.token").exists(), "config check wrote a file");
}

#[test]
fn config_check_names_the_cause_of_each_error() {
    let peer = "11".repeat(32);
    for (added_text, expected_message) in [
        ("chainid = 'x'", "unknown field `chainid`"),
        ("[storage]\nmemory_cache_mb = 1", "unknown field `memory_cache_mb`"),
        ("[storage]\nmemory_cache_mib = 0", "storage.memory_cache_mib is 0"),
        ("[storage]\ndisk_cache_mib = -1", "line 5"),
        ("[network]\nlisten_address = '::1:7400'", "is not HOST:PORT"),
        ("[network]\nmax_witness_mib = 5000", "network.max_witness_mib is 5000"),
        ("[network]\ndeadline_ms = 2", "network.deadline_ms is 2: expected 100 to"),
        ("[network]\npeers = ['host:7400']", "is not IDENTITY@HOST:PORT"),
        (&format!("[network]\npeers = ['{peer}@a:1', '{peer}@b:1']"), "appears twice"),
        (&format!("[network]\nprivate_peers = ['{peer}']"), "needs network.listen_address"),
        ("[network]\nroster_file = 'missing.toml'", "missing.toml"),
        ("[network]\nroster_file = 'roster.toml'", "uplink_mbit of node"),
        ("producer_key_files = ['identity.key', './identity.key']", "twice"),
        ("producer_key_files = ['config.toml']", "config.toml is not a key file"),
        ("[api]\ntoken_file = 'config.toml'", "config.toml is not a token file"),
        ("[api]\ntoken_file = ''", "api.token_file is an empty path"),
        ("[metrics]\nlisten_address = '127.0.0.1:7401'", "the listen_address 127.0.0.1:7401"),
        ("[metrics]\nlisten_address = '0.0.0.0:7401'", "overlaps api.listen_address"),
        ("[api]\nlisten_address = '192.0.2.1:7401'", "cannot listen on api.listen_address"),
        ("[api]\ntoken_file = 'dangling.token'", "api.token_file: cannot read"),
        ("[log]\nfilter = 'verbose'", "log filter \"verbose\" is invalid"),
        ("[log]\nfilter = ''", "log filter \"\" is invalid"),
        ("[log]\nfilter = 'info,witness_relay='", "is invalid"),
        ("[network]\ncongestion_control = ''", "network.congestion_control is empty"),
        ("[network]\nio_threads = 65", "network.io_threads is 65: expected 0 to 64"),
    ] {
        let directory = create_node(&format!("{REQUIRED_KEYS}{added_text}"));
        fs::write(directory.path().join("roster.toml"), format_roster(&peer).replace("1000", "0"))
            .unwrap();
        std::os::unix::fs::symlink("deleted", directory.path().join("dangling.token")).unwrap();
        expect_failure(&mut build_command(&directory, "config check"), 1, expected_message);
    }
}

#[test]
fn config_check_names_each_likely_mistake_and_fails_only_if_strict() {
    let (peer, other) = ("11".repeat(32), "22".repeat(32));
    let with_peer = format!("[network]\npeers = ['{peer}@a:1']\n");
    let directory = create_node(&format!("{REQUIRED_KEYS}{with_peer}"));
    // The result depends on this machine's kernel settings and limits, and on nothing else.
    let output = expect_success(&mut build_command(&directory, "config check"));
    let warnings: Vec<_> = output.lines().filter(|line| line.starts_with("warning")).collect();
    let is_about_host = |line: &&str| {
        [" net.", "open files", "CPU", "memory limit"].iter().any(|it| line.contains(it))
    };
    assert!(warnings.iter().all(is_about_host), "{output}");
    let strict = build_command(&directory, "config check --strict").output().unwrap();
    assert_eq!(strict.status.success(), warnings.is_empty(), "{output}");
    for (added_text, expected_message) in [
        (with_peer.replace("a:1", "0.0.0.0:7400"), "has the address 0.0.0.0:7400"),
        (with_peer.replace("a:1'", &format!("a:1', '{other}@A:1'")), "the same address A:1"),
        (format!("{with_peer}[storage]\nmemory_cache_mib = 4000000000"), "the memory limit is"),
        (format!("{with_peer}uplink_mbit = 1000000000"), "uplink_mbit is 1000000000"),
        (format!("producer_key_files = ['open.key']\n{with_peer}"), "open.key is world-readable"),
    ] {
        let directory = create_node(&format!("{REQUIRED_KEYS}{added_text}"));
        expect_success(&mut build_command(&directory, "key generate open.key"));
        let permissions = std::os::unix::fs::PermissionsExt::from_mode(0o644);
        fs::set_permissions(directory.path().join("open.key"), permissions).unwrap();
        let output = expect_success(&mut build_command(&directory, "config check"));
        assert!(output.contains(expected_message), "{output}");
        expect_failure(&mut build_command(&directory, "config check --strict"), 1, "has warnings");
    }
}

#[test]
fn config_check_warns_if_uplink_mbit_is_too_low_for_own_blocks() {
    let producer = "producer_key_files = ['producer.key']\n[network]\n";
    for (added_text, expected_mbit) in [
        (format!("{producer}uplink_mbit = 474"), Some(475)),
        (format!("{producer}uplink_mbit = 475"), None),
        (format!("{producer}deadline_ms = 500"), Some(1423)),
        (format!("{producer}uplink_mbit = 100\nmax_witness_mib = 8"), None),
        ("[network]\nuplink_mbit = 100".to_owned(), None),
        // A sentry sends its private producer's witnesses, at the rate of its roster entry.
        ("[network]\nroster_file = 'roster.toml'".to_owned(), Some(475)),
    ] {
        let directory = create_node(&format!("{REQUIRED_KEYS}{added_text}"));
        let key = expect_success(&mut build_command(&directory, "key generate producer.key"));
        let identity = expect_success(&mut build_command(&directory, "key show identity.key"));
        let entry_end = format!("= 100\nproducers = ['{}']", key.trim());
        let roster = format_roster(identity.trim()).replace("= 1000", &entry_end);
        fs::write(directory.path().join("roster.toml"), roster).unwrap();
        let output = expect_success(&mut build_command(&directory, "config check"));
        let advice = output.split_once("declare at least ").and_then(|it| it.1.split_once(' '));
        assert_eq!(advice.map(|it| it.0.parse().unwrap()), expected_mbit, "{added_text}: {output}");
    }
}
