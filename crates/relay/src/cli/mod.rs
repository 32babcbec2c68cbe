//! The command line: one subcommand per module, and the mapping from errors to exit codes.

mod chain;
mod connection;
mod doctor;
mod evidence;
mod history;
mod init;
mod init_group;
mod key;
mod network;
mod network_page;
mod node;
mod output;
mod peers;
mod roster;
mod roster_diff;
mod roster_edit;
mod schedule;
mod signer;
mod status;
mod timeline;
mod transfer;

use std::io::{self, Write};
use std::process::ExitCode;

use anyhow::Result;
use clap::{CommandFactory, FromArgMatches, Parser};
use witness_client::Error;

use self::connection::{ConnectionArguments, block_on};

const EXIT_CODES: &str = "\
Flags override environment variables, which override the configuration file. An empty variable is ignored.

Exit codes:
  0  success
  1  a local failure, such as an invalid file or evidence that proves nothing
  2  invalid usage
  3  the relay is unreachable or did not respond
  4  not available, or the relay is not ready (HTTP 404 or 503)
  5  the relay refused the request (any other HTTP error)
  6  doctor: the host is not fit
  7  doctor: no check has failed, but one could not run";

/// Delivers verified block witnesses to stateless validators
#[derive(Parser)]
#[command(name = "witness-relay", version = witness_relay::RELEASE, after_help = EXIT_CODES)]
enum Command {
    /// Create keys, an API token and a commented configuration
    Init(init::InitArguments),
    /// Run a node until SIGTERM or SIGINT. SIGHUP reloads the roster, the tokens and the log filter
    Run(node::NodeArguments),
    /// Check or print the configuration
    #[command(subcommand)]
    Config(node::ConfigCommand),
    /// Check whether this host is fit to run the relay, which may be stopped or running
    Doctor(doctor::DoctorArguments),
    /// Create, encrypt or show a key, or move its signing record
    #[command(subcommand)]
    Key(key::KeyCommand),
    /// Hold producer keys in a separate process
    #[command(subcommand)]
    Signer(signer::SignerCommand),
    /// Sign and publish a block's witness
    Publish(transfer::PublishArguments),
    /// Read a block's verified witness
    Get(transfer::GetArguments),
    /// Read the witnesses of a range of heights into a directory. Run it again to resume
    Sync(history::SyncArguments),
    /// Store witnesses from a backup, if they match their signed commitments
    Import(history::ImportArguments),
    /// Show the relay's state and its warnings
    Status(ConnectionArguments),
    /// End catch-up without waiting for more peers. After a lost or restored disk, the relay may
    /// then accept another witness for a block than it did before. It signs nothing until it has
    /// caught up
    ForceReady(ConnectionArguments),
    /// List the relay's peers, or ban one
    Peers(peers::PeersArguments),
    /// Show when each step of a block happened at this relay
    Timeline(timeline::TimelineArguments),
    /// Show whether the whole network met the deadline
    #[command(subcommand)]
    Network(network::NetworkCommand),
    /// List or verify evidence of faults
    #[command(subcommand)]
    Evidence(evidence::EvidenceCommand),
    /// Edit, compare and sign rosters, and show or replace that of a running relay
    #[command(subcommand)]
    Roster(roster::RosterCommand),
    /// Show or extend the producer schedule of a running relay
    #[command(subcommand)]
    Schedule(schedule::ScheduleCommand),
    /// Show the chain view of a running relay, or replace it after a rollback
    #[command(subcommand)]
    Chain(chain::ChainCommand),
    /// Print a shell's completion script
    Completions {
        /// The shell
        shell: clap_complete::Shell,
    },
}

/// Compose and systemd pass a variable that has no value as an empty one, which clap takes as a value.
fn ignore_empty_variables(command: clap::Command) -> clap::Command {
    let ignore_if_empty = |argument: clap::Arg| match argument.get_env().and_then(std::env::var_os)
    {
        Some(value) if value.is_empty() => argument.env(None),
        _ => argument,
    };
    command.mut_args(ignore_if_empty).mut_subcommands(ignore_empty_variables)
}

pub fn run_command_line() -> ExitCode {
    let matches = ignore_empty_variables(Command::command()).get_matches();
    let command = Command::from_arg_matches(&matches).unwrap_or_else(|error| error.exit());
    let Err(error) = run_command(command) else { return ExitCode::SUCCESS };
    if tracing::enabled!(tracing::Level::ERROR) {
        // A direct write would keep a failed node from exiting while nobody reads its log.
        tracing::error!("{error:#}");
        witness_relay::logging::flush_log();
    } else {
        let _ = writeln!(io::stderr(), "error: {error:#}");
    }
    if let Some(Error::Connection(_)) = error.downcast_ref() {
        let _ = writeln!(io::stderr(), "Check that the relay runs, with this api.listen_address.");
    }
    ExitCode::from(match error.downcast_ref() {
        _ if error.is::<timeline::MissingTimeline>() => 4,
        _ if error.downcast_ref() == Some(&doctor::VerdictError::Unfit) => 6,
        _ if error.is::<doctor::VerdictError>() => 7,
        Some(Error::Connection(_) | Error::Timeout(_)) => 3,
        Some(Error::Api { status: 404 | 503, .. }) => 4,
        Some(Error::Api { .. }) => 5,
        Some(Error::InvalidArgument(_) | Error::InvalidResponse(_)) | None => 1,
    })
}

fn run_command(command: Command) -> Result<()> {
    match command {
        Command::Init(arguments) => init::create_node_directory(arguments),
        Command::Run(arguments) => node::run_node(arguments),
        Command::Config(command) => node::run_config_command(command),
        Command::Doctor(arguments) => doctor::run_doctor(arguments),
        Command::Key(command) => key::run_key_command(command),
        Command::Signer(command) => signer::run_signer_command(command),
        Command::Publish(arguments) => block_on(transfer::publish_witness(arguments)),
        Command::Get(arguments) => block_on(transfer::get_witness(arguments)),
        Command::Sync(arguments) => block_on(history::sync_witnesses(arguments)),
        Command::Import(arguments) => block_on(history::import_witnesses(arguments)),
        Command::Status(arguments) => block_on(status::show_status(arguments)),
        Command::ForceReady(arguments) => block_on(status::force_readiness(arguments)),
        Command::Peers(arguments) => block_on(peers::run_peers_command(arguments)),
        Command::Timeline(arguments) => block_on(timeline::show_timelines(arguments)),
        Command::Network(command) => block_on(network::run_network_command(command)),
        Command::Evidence(command) => block_on(evidence::run_evidence_command(command)),
        Command::Roster(command) => block_on(roster::run_roster_command(command)),
        Command::Schedule(command) => block_on(schedule::run_schedule_command(command)),
        Command::Chain(command) => block_on(chain::run_chain_command(command)),
        Command::Completions { shell } => {
            let mut script = Vec::new();
            clap_complete::generate(shell, &mut Command::command(), "witness-relay", &mut script);
            output::ignore_closed_pipe(io::stdout().write_all(&script).map_err(Into::into))
        }
    }
}
