//! The command line.

use std::num::NonZeroUsize;
use std::path::PathBuf;

use clap::{Args, Parser, Subcommand, ValueEnum};

use crate::corpus::CorpusArguments;
use crate::real::{ChildArguments, ConfigOverride};
use crate::sweep::SweepArguments;

/// Runs test networks of witness-relay, and checks their histories against its promises.
#[derive(Parser)]
#[command(name = "witness-testnet", version)]
pub struct Cli {
    #[command(subcommand)]
    pub command: Command,
}

#[derive(Subcommand)]
pub enum Command {
    /// Run a scenario and check every promise. Exits with 1 if one is broken.
    Run(Box<RunArguments>),
    /// Merge recorded histories, from one host or many, and check them.
    Check(CheckArguments),
    /// Print where the time of a recorded run went, as Markdown tables.
    Breakdown {
        /// Directories that hold history files, at any depth.
        #[arg(required = true, value_name = "DIR")]
        directories: Vec<PathBuf>,
    },
    /// Simulate and check random scenarios. Exits with 1 if one fails.
    Sweep(SweepArguments),
    /// Simulate random full-size cases, and print their latency. Exits with 1 if one breaks a promise.
    Corpus(CorpusArguments),
    /// Run one relay process of a test network.
    #[command(hide = true)]
    Relay(ChildArguments),
}

#[derive(Args)]
pub struct RunArguments {
    /// A scenario file. The default is a demo that is sized to this machine.
    pub scenario: Option<PathBuf>,
    /// Where the nodes run. The default is `hosts` with --start-time, and otherwise `local`.
    #[arg(long, value_enum)]
    pub backend: Option<Backend>,
    /// Receives the history, the relays' logs, report.json and report.html.
    #[arg(long, value_name = "DIR", default_value = "testnet-output")]
    pub output: PathBuf,
    /// Replaces the scenario's seed.
    #[arg(long)]
    pub seed: Option<u64>,
    /// The simulator's thread count. The default depends on the node count and the available cores.
    #[arg(long, value_name = "COUNT")]
    pub threads: Option<NonZeroUsize>,
    #[command(flatten)]
    pub processes: ProcessArguments,
    #[command(flatten)]
    pub hosts: HostArguments,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Backend {
    /// Real processes on loopback.
    Local,
    /// Real processes in network namespaces. Needs root, iproute2 and nftables.
    Netns,
    /// The protocol core in virtual time.
    Sim,
    /// This host's share of real processes on several hosts.
    Hosts,
}

impl Backend {
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Local => "local",
            Self::Netns => "netns",
            Self::Sim => "sim",
            Self::Hosts => "hosts",
        }
    }
}

#[derive(Args, Default, PartialEq)]
#[command(next_help_heading = "Real processes")]
pub struct ProcessArguments {
    /// Keys and relay data go in a subdirectory of DIR, which is removed when the run ends. The
    /// default is the system's temporary directory.
    #[arg(long, value_name = "DIR")]
    pub data_directory: Option<PathBuf>,
    /// Keep that subdirectory.
    #[arg(long)]
    pub keep_data: bool,
    /// Run this witness-relay binary on honest nodes, instead of the relay built into this program.
    #[arg(long, value_name = "FILE")]
    pub relay_binary: Option<PathBuf>,
    /// Set a key in every relay's configuration, such as log.filter=debug. Repeatable.
    #[arg(long, value_name = "KEY=VALUE")]
    pub relay_config: Vec<ConfigOverride>,
    /// Make the validators read witnesses through shared memory.
    #[arg(long)]
    pub shared_memory: bool,
}

#[derive(Args, Default, PartialEq)]
#[command(next_help_heading = "Several hosts")]
pub struct HostArguments {
    /// The Unix time of the first publish, in seconds. The same on every host.
    #[arg(long, value_name = "SECONDS", requires_all = ["host_index", "host_names"])]
    pub start_time: Option<u32>,
    /// This host's index among the hosts, from 0.
    #[arg(long, value_name = "INDEX", requires = "start_time")]
    pub host_index: Option<usize>,
    /// The name or address of every host, separated by commas.
    #[arg(long, value_name = "NAMES", value_delimiter = ',', group = "host_names")]
    #[arg(requires = "start_time")]
    pub hosts: Vec<String>,
    /// A host name in which {} stands for the host's index.
    #[arg(long, value_name = "PATTERN", group = "host_names", requires = "start_time")]
    pub host_pattern: Option<String>,
    /// How many hosts --host-pattern names. The default is one for each node.
    #[arg(long, value_name = "COUNT", requires = "host_pattern")]
    pub host_count: Option<usize>,
    /// Node i listens on port PORT + 2i, and its API on the next port. The default is 7400.
    #[arg(long, value_name = "PORT", requires = "start_time")]
    pub base_port: Option<u16>,
    /// State that the scenario's rate caps, delays and loss are applied from outside.
    #[arg(long, requires = "start_time")]
    pub external_links: bool,
}

#[derive(Args)]
pub struct CheckArguments {
    /// Directories that hold history files, at any depth.
    #[arg(required = true, value_name = "DIR")]
    pub directories: Vec<PathBuf>,
    /// Receives report.json and report.html. The default is the first DIR.
    #[arg(long, value_name = "DIR")]
    pub output: Option<PathBuf>,
}
