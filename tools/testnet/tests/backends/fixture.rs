use std::path::{Path, PathBuf};
use std::process::{Command, Output, Stdio};
use std::time::{Duration, Instant};

use tempfile::TempDir;
use witness_checker::{Report, Rule};

/// A scenario file, with directories for the output and the data of its runs.
pub struct Fixture {
    directory: TempDir,
}

impl Fixture {
    /// `chain` holds keys of `[chain]`; `rest` continues the only group, then adds sections.
    pub fn new(node_count: usize, chain: &str, rest: &str) -> Self {
        Self::from_text(&format!(
            "[chain]\nwitness_kib = [300, 1, 65]\nblock_interval_ms = 1000\nexecution_ms = 50\n\
             {chain}\n[[groups]]\nregion = 'eu'\nnode_count = {node_count}\n{rest}"
        ))
    }

    pub fn from_text(scenario: &str) -> Self {
        let fixture = Self { directory: tempfile::tempdir().unwrap() };
        std::fs::write(fixture.get_path("scenario.toml"), scenario).unwrap();
        std::fs::create_dir(fixture.get_path("temporary")).unwrap();
        fixture
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    /// `arguments` are separated by spaces, and paths start at the fixture's directory.
    pub fn build_command(&self, arguments: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_witness-testnet"));
        command.args(arguments.split_whitespace()).current_dir(&self.directory);
        command.env("TMPDIR", self.get_path("temporary"));
        command.stdout(Stdio::piped()).stderr(Stdio::piped());
        command
    }

    pub fn run_command(&self, arguments: &str) -> Output {
        let output = self.build_command(arguments).output().unwrap();
        println!("{}", String::from_utf8_lossy(&[&*output.stderr, &output.stdout].concat()));
        output
    }

    pub fn read_report(&self, output_directory: &str) -> Report {
        let path = self.get_path(output_directory).join("report.json");
        serde_json::from_slice(&std::fs::read(path).unwrap()).unwrap()
    }

    /// Counts the live processes that have a file of this fixture as an argument.
    pub fn count_relays(&self) -> usize {
        let processes = procfs::process::all_processes().unwrap().flatten();
        let is_own_file = |argument: &String| Path::new(argument).starts_with(&self.directory);
        processes.filter(|it| it.cmdline().unwrap_or_default().iter().any(is_own_file)).count()
    }

    pub fn assert_nothing_remains(&self) {
        assert_eq!(self.count_relays(), 0);
        assert_eq!(std::fs::read_dir(self.get_path("temporary")).unwrap().count(), 0);
    }
}

/// Asserts that the report has no violation other than lateness.
pub fn assert_correct(report: &Report) {
    let violations = report.violations.iter();
    let violations: Vec<_> = violations
        .filter(|it| !matches!(it.rule, Rule::MissedDeadline | Rule::LateHeader))
        .collect();
    assert!(violations.is_empty(), "{violations:#?}");
}

pub fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    let start = Instant::now();
    while !condition() {
        assert!(start.elapsed() < Duration::from_secs(120), "timeout: {description}");
        std::thread::sleep(Duration::from_millis(50));
    }
}
