//! `init --gateway`: a follower group's authority key, its signed roster, and a directory for each node.

use std::collections::BTreeSet;
use std::fs;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use witness_commitment::SecretKey;
use witness_protocol::{Roster, RosterNode, sign_roster};
use witness_relay::config::Address;
use witness_relay::files::create_file;
use witness_relay::keys::generate_key_file;

use super::init::{NodeSettings, create_key, write_config};
use super::output::{format_table, print_line};

const ROSTER_FILE: &str = "roster.toml";

#[derive(clap::Args)]
pub struct GroupArguments {
    /// Create a follower group instead of one node, with a gateway at this address. Repeat it for each gateway
    #[arg(
        long = "gateway",
        value_name = "HOST:PORT",
        requires = "upstream_peers",
        conflicts_with_all = [
            "producer", "listen_address", "private", "api_address", "roster_file",
            "roster_authorities", "peers", "private_peers",
        ]
    )]
    pub gateways: Vec<Address>,
    /// The address of one of the group's other nodes. Repeat it for each node
    #[arg(long = "follower", value_name = "HOST:PORT", requires = "gateways")]
    followers: Vec<Address>,
    /// The region of the group's nodes
    #[arg(long, value_name = "NAME", default_value = "default", requires = "gateways")]
    region: String,
    /// The uplink of each of the group's nodes, in Mbit/s
    #[arg(long, value_name = "RATE", default_value_t = 1000, requires = "gateways")]
    uplink_mbit: u32,
}

/// `settings` has the upstream peers of the gateways.
pub fn create_group(directory: &Path, group: GroupArguments, settings: NodeSettings) -> Result<()> {
    let is_empty = fs::read_dir(directory).map_or(true, |mut entries| entries.next().is_none());
    ensure!(is_empty, "{} is not empty: a group needs a directory of its own", directory.display());
    let build_entry = |(index, address): (usize, &Address), role: &str| {
        // A placeholder, so that the arguments are validated before any file exists.
        let identity = SecretKey::from_bytes(rand::random()).get_public_key();
        RosterNode {
            name: Some(format!("{role}{}", index + 1)),
            is_gateway: role == "gateway",
            ..RosterNode::new(
                identity,
                address.to_string(),
                group.region.clone(),
                group.uplink_mbit,
            )
        }
    };
    let gateways = group.gateways.iter().enumerate().map(|it| build_entry(it, "gateway"));
    let followers = group.followers.iter().enumerate().map(|it| build_entry(it, "follower"));
    let nodes = gateways.chain(followers).collect();
    let mut roster = Roster { version: 1, nodes, ..Roster::default() };
    roster.validate()?;
    let addresses = group.gateways.iter().chain(&group.followers);
    let listeners: Vec<_> = addresses.clone().map(select_listeners).collect::<Result<_>>()?;
    let used_addresses = BTreeSet::from_iter(addresses.clone().map(Address::as_str));
    for (address, (_, api_address)) in addresses.zip(&listeners) {
        let (host, _) = address.as_str().rsplit_once(':').expect("an address has a port");
        let next_address = format!("{host}:{}", api_address.port());
        ensure!(
            !used_addresses.contains(&*next_address),
            "{next_address} has the port of the API of the node at {address}"
        );
    }

    let get_directory =
        |node: &RosterNode| directory.join(node.name.as_deref().unwrap_or_default());
    for node in &mut roster.nodes {
        node.identity = create_key(&get_directory(node), "identity")?;
    }
    let authority_key = generate_key_file(&directory.join("authority.key"))?;
    sign_roster(&mut roster, &settings.chain_id, &authority_key);
    let roster_text = toml::to_string(&roster)?;
    create_file(&directory.join(ROSTER_FILE), &roster_text, 0o644)?;
    for (node, (listen_address, api_address)) in roster.nodes.iter().zip(listeners) {
        let mut settings = NodeSettings {
            listen_address: listen_address.into(),
            api_address: api_address.into(),
            roster_file: Some(ROSTER_FILE.into()),
            roster_authorities: vec![authority_key.get_public_key()],
            ..settings.clone()
        };
        settings.upstream_peers.retain(|_| node.is_gateway);
        create_file(&get_directory(node).join(ROSTER_FILE), &roster_text, 0o644)?;
        write_config(&get_directory(node), &settings)?;
    }

    let rows = (roster.nodes.iter()).map(|it| {
        [get_directory(it).display().to_string(), it.address.clone(), it.identity.to_string()]
    });
    let gateways = roster.nodes.iter().filter(|node| node.is_gateway);
    print_line(format!(
        "{}\n\nCopy each directory to its host, and keep authority.key offline.\n\
         Each upstream peer needs this in its [network] table, and a restart:\n\
         reserved_observers = {}",
        format_table(&["DIRECTORY", "ADDRESS", "IDENTITY"], rows),
        toml::Value::try_from(Vec::from_iter(gateways.map(|node| node.identity)))?
    ))
}

/// Returns where a node with the public `address` listens for peers, and for the API on the next port.
fn select_listeners(address: &Address) -> Result<(SocketAddr, SocketAddr)> {
    let (_, port) = address.as_str().rsplit_once(':').expect("an address has a port");
    let port: u16 = port.parse()?;
    let api_port =
        port.checked_add(1).with_context(|| format!("{address} leaves no port for the API"))?;
    let (peer_ip, api_ip) = match address.as_str().parse::<SocketAddr>().map(|it| it.ip()) {
        Ok(ip) if ip.is_loopback() => (ip, ip),
        Ok(ip) if ip.is_ipv6() => (Ipv6Addr::UNSPECIFIED.into(), Ipv4Addr::LOCALHOST.into()),
        _ => (Ipv4Addr::UNSPECIFIED.into(), Ipv4Addr::LOCALHOST.into()),
    };
    Ok((SocketAddr::new(peer_ip, port), SocketAddr::new(api_ip, api_port)))
}
