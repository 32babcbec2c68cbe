//! `peers`, `peers ban` and `peers unban`, and the peers' names for other commands.

use std::collections::BTreeMap;

use anyhow::Result;
use witness_client::types::{PeerInfo, PeerLabel, PublicKey, Status};
use witness_client::{Client, Error};
use witness_protocol::PeerRole;
use witness_relay::delay_cause::format_microseconds;

use super::connection::ConnectionArguments;
use super::output::*;

#[derive(clap::Subcommand)]
pub enum PeersCommand {
    /// Disconnect a peer, and refuse its connections and queries, also after a restart
    Ban {
        /// Its name in the roster, its identity, or the first 8 or more digits of that
        peer: String,
    },
    /// End a ban of `peers ban`
    Unban {
        /// Its name in the roster, its identity, or the first 8 or more digits of that
        peer: String,
    },
}

#[derive(clap::Args)]
#[command(mut_args = |argument: clap::Arg| argument.global(true))]
pub struct PeersArguments {
    #[command(subcommand)]
    command: Option<PeersCommand>,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub async fn run_peers_command(arguments: PeersArguments) -> Result<()> {
    let PeersArguments { command, connection } = arguments;
    let client = connection.create_client()?;
    match command {
        Some(PeersCommand::Ban { peer }) => {
            connection.print_result(&client.ban_peer(&peer).await?, format_ban)
        }
        Some(PeersCommand::Unban { peer }) => {
            connection.print_result(&client.unban_peer(&peer).await?, format_ban)
        }
        None => {
            let (peers, status) = (client.list_peers().await?, client.get_status().await?);
            connection.print_result(&peers, |peers| format_peers(peers, &status))
        }
    }
}

/// The names in a relay's latest roster, and those of its peers from earlier rosters.
#[derive(Default)]
pub struct PeerNames(BTreeMap<PublicKey, Option<String>>);

impl PeerNames {
    pub async fn fetch(client: &Client) -> Result<Self> {
        let nodes = match client.get_roster().await {
            Err(Error::Api { body, .. }) if body.code == "no_roster" => return Ok(Self::default()),
            result => result?.nodes,
        };
        let peers = client.list_peers().await?.into_iter().map(|peer| (peer.identity, peer.name));
        Ok(Self(peers.chain(nodes.into_iter().map(|node| (node.identity, node.name))).collect()))
    }

    pub fn get_label(&self, identity: PublicKey) -> PeerLabel {
        PeerLabel { identity, name: self.0.get(&identity).cloned().flatten() }
    }
}

fn format_ban(peer: &PeerInfo) -> String {
    let state = match (peer.banned, peer.temporary_ban_ms) {
        (true, _) if peer.role == PeerRole::Observer => "banned. It is no member of the roster",
        (true, _) => "banned",
        (false, Some(_)) => &format!("still {} because of its offenses", format_state(peer)),
        (false, None) => "not banned",
    };
    format!("{} is {state}.", peer.get_label())
}

fn format_peers(peers: &[PeerInfo], status: &Status) -> String {
    let header = [
        "PEER",
        "ADDRESS",
        "ROLE",
        "STATE",
        "RTT",
        "RECEIVED",
        "SENT",
        "PENALTIES",
        "ROSTER",
        "RELEASE",
        "EXTENSIONS",
    ];
    let table = format_table(&header, peers.iter().map(|peer| format_peer(peer, status)));
    let errors: Vec<_> = (peers.iter())
        .filter_map(|peer| Some([format!("{:#}", peer.get_label()), peer.dial_error.clone()?]))
        .collect();
    if errors.is_empty() {
        return table;
    }
    format!("{table}\n\n{}", format_table(&["PEER", "LAST DIAL"], errors))
}

/// Returns the version and hash of the peer's latest roster, and how it differs from the relay's.
fn format_peer_roster(peer: &PeerInfo, status: &Status) -> Option<String> {
    let (version, hash) = peer.roster_version.zip(peer.roster_hash)?;
    let warning = match status.roster_version {
        Some(own) if own < version => " (newer)",
        Some(own) if own == version && status.roster_hash != Some(hash) => " (conflict)",
        _ => "",
    };
    Some(format!("{version}:{hash:.8}{warning}"))
}

fn format_state(peer: &PeerInfo) -> String {
    match (peer.temporary_ban_ms, peer.connected, peer.demoted) {
        _ if peer.banned => "banned".to_owned(),
        (Some(ban_ms), ..) => format!("banned for {} s", ban_ms.div_ceil(1000)),
        (None, false, _) => "disconnected".to_owned(),
        (None, true, true) => "slow".to_owned(),
        (None, true, false) => "connected".to_owned(),
    }
}

fn format_peer(peer: &PeerInfo, status: &Status) -> [String; 11] {
    [
        format!("{:#}", peer.get_label()),
        format_optional(peer.address),
        format_variant(peer.role),
        format_state(peer),
        format_optional(peer.rtt_us.map(format_microseconds)),
        format_bytes(peer.chunk_bytes_received),
        format_bytes(peer.chunk_bytes_sent),
        peer.penalty_count.to_string(),
        format_optional(format_peer_roster(peer, status)),
        // The peer chooses this text, and must not widen the table at will.
        format_optional(peer.release.as_ref().map(|release| format!("{release:.32}"))),
        format_optional((!peer.extensions.is_empty()).then(|| peer.extensions.join(","))),
    ]
}
