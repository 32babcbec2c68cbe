//! Which nodes run on this host, and the addresses of all nodes.

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, TcpListener, UdpSocket};
use std::ops::Range;

use anyhow::{Context, Result, ensure};
use witness_relay::config::Address;

use super::netns;
use crate::cli::HostArguments;

const DEFAULT_BASE_PORT: u16 = 7400;
/// Below Linux's ephemeral range, so that no outgoing connection takes a stopped node's port.
const LOOPBACK_PORTS: Range<u16> = 17_000..32_768;

pub struct Endpoints {
    /// The address that other nodes dial.
    pub peer_address: Address,
    pub listen_address: SocketAddr,
    pub api_address: SocketAddr,
}

pub struct Layout {
    /// By node index.
    pub endpoints: Vec<Endpoints>,
    pub host_index: usize,
    pub host_count: usize,
    _port_leases: Vec<UdpSocket>,
}

impl Layout {
    /// Takes free loopback ports. A relay uses only TCP, so a UDP socket on the same port keeps
    /// concurrent runs from taking it, also while the relay is down.
    pub fn on_loopback(node_count: usize) -> Result<Self> {
        let get_address = |port| SocketAddr::from((Ipv4Addr::LOCALHOST, port));
        let (mut endpoints, mut leases) = (Vec::new(), Vec::new());
        let mut ports = LOOPBACK_PORTS.step_by(2);
        while endpoints.len() < node_count {
            let port = ports.next().with_context(|| {
                format!("ports {LOOPBACK_PORTS:?} have room for only {} nodes", endpoints.len())
            })?;
            let (listen_address, api_address) = (get_address(port), get_address(port + 1));
            let Ok(lease) = UdpSocket::bind(listen_address) else { continue };
            if [listen_address, api_address]
                .iter()
                .all(|address| TcpListener::bind(address).is_ok())
            {
                let peer_address = listen_address.into();
                endpoints.push(Endpoints { peer_address, listen_address, api_address });
                leases.push(lease);
            }
        }
        Ok(Self { endpoints, host_index: 0, host_count: 1, _port_leases: leases })
    }

    pub fn in_namespaces(node_count: usize) -> Self {
        let build_endpoints = |node| {
            let listen_address = SocketAddr::from((netns::get_peer_ip(node), DEFAULT_BASE_PORT));
            let api_address = SocketAddr::from((netns::get_api_ip(node), DEFAULT_BASE_PORT + 1));
            Endpoints { peer_address: listen_address.into(), listen_address, api_address }
        };
        let endpoints = (0..node_count).map(build_endpoints).collect();
        Self { endpoints, host_index: 0, host_count: 1, _port_leases: Vec::new() }
    }

    pub fn on_hosts(node_count: usize, arguments: &HostArguments) -> Result<Self> {
        let names = match &arguments.host_pattern {
            Some(pattern) => {
                ensure!(pattern.contains("{}"), "--host-pattern {pattern:?} does not contain {{}}");
                let host_count = arguments.host_count.unwrap_or(node_count).min(node_count + 1);
                (0..host_count).map(|index| pattern.replace("{}", &index.to_string())).collect()
            }
            None => arguments.hosts.clone(),
        };
        let host_count = names.len();
        let host_index = arguments.host_index.context("the hosts backend needs --start-time")?;
        ensure!(host_count <= node_count, "there are more hosts than the {node_count} nodes");
        ensure!(host_index < host_count, "--host-index {host_index}: there are {host_count} hosts");
        let base_port = arguments.base_port.unwrap_or(DEFAULT_BASE_PORT);
        ensure!(
            base_port > 0 && usize::from(base_port) + 2 * node_count <= usize::from(u16::MAX),
            "--base-port {base_port} does not leave two ports for each of {node_count} nodes"
        );

        let mut endpoints = Vec::new();
        for (index, name) in names.iter().enumerate() {
            let name = name.trim().trim_matches(['[', ']']);
            let is_ipv6 = name.parse::<Ipv6Addr>().is_ok();
            for node in get_share(node_count, host_count, index) {
                let port = base_port + 2 * node as u16;
                let (host, listen_address) = if is_ipv6 {
                    (format!("[{name}]"), (Ipv6Addr::UNSPECIFIED, port).into())
                } else {
                    (name.to_owned(), (Ipv4Addr::UNSPECIFIED, port).into())
                };
                endpoints.push(Endpoints {
                    peer_address: format!("{host}:{port}").parse()?,
                    listen_address,
                    api_address: (Ipv4Addr::LOCALHOST, port + 1).into(),
                });
            }
        }
        Ok(Self { endpoints, host_index, host_count, _port_leases: Vec::new() })
    }

    pub fn get_host_nodes(&self, host_index: usize) -> Range<usize> {
        get_share(self.endpoints.len(), self.host_count, host_index)
    }

    pub fn get_local_nodes(&self) -> Range<usize> {
        self.get_host_nodes(self.host_index)
    }
}

/// Each host runs a contiguous range of nodes, so hosts follow the order of the groups.
fn get_share(node_count: usize, host_count: usize, host_index: usize) -> Range<usize> {
    node_count * host_index / host_count..node_count * (host_index + 1) / host_count
}
