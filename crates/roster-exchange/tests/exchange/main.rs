//! Networks of `Peers` and `RosterExchange` in virtual time. Every message passes the wire codec.

mod addresses;
mod failed_downloads;
mod previous_roster;
mod signatures;

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::BytesMut;
use witness_commitment::{ChainId, PublicKey, SecretKey};
use witness_peers::*;
use witness_primitives::{ConnectionId, MILLISECOND_US, SECOND_US, Timestamp};
use witness_roster_exchange::*;
use witness_wire::{
    FRAME_PREFIX_LEN, Message, RosterMessage, decode_frame_len, decode_message, encode_message,
};

const TICK_US: u64 = 50 * MILLISECOND_US;
const AUTHORITIES: [usize; 3] = [9001, 9002, 9003];

fn get_chain_id() -> ChainId {
    "test".parse().unwrap()
}

fn get_key(index: usize) -> SecretKey {
    SecretKey::from_bytes(blake3::hash(&index.to_be_bytes()).into())
}

fn get_identity(index: usize) -> PublicKey {
    get_key(index).get_public_key()
}

fn get_address(index: usize) -> String {
    format!("node{index}.test:7400")
}

fn build_roster(version: u64, node_count: usize, signers: &[usize]) -> Roster {
    let build_node =
        |index| RosterNode::new(get_identity(index), get_address(index), "europe".to_owned(), 1000);
    let nodes = (0..node_count).map(build_node).collect();
    let mut roster = Roster { version, nodes, ..Roster::default() };
    signers.iter().for_each(|index| sign_roster(&mut roster, &get_chain_id(), &get_key(*index)));
    roster
}

struct Host {
    peers: Peers,
    exchange: RosterExchange,
    address: String,
    /// Alters or drops each message that the host sends.
    filter: fn(RosterMessage) -> Option<RosterMessage>,
}

#[derive(Default)]
struct Network {
    now: Timestamp,
    hosts: BTreeMap<usize, Host>,
    /// The two hosts of each connection.
    connections: Vec<[usize; 2]>,
    page_count: usize,
    observer_slot_count: usize,
    /// What each host has on its disk, as JSON.
    stored: BTreeMap<usize, String>,
    /// The hosts that have other authorities than `AUTHORITIES`.
    authorities: BTreeMap<usize, Authorities>,
    offenses: Vec<(usize, RosterOffense)>,
}

impl Network {
    /// Starts a line of nodes, which have version 1 of a roster that lists them.
    fn start_line(node_count: usize) -> Self {
        let mut network = Self::default();
        (0..node_count).for_each(|index| network.start_host(index, node_count, None));
        network.run_for(SECOND_US);
        network
    }

    /// Starts a node with an empty disk. If its roster lists it, it dials the preceding node.
    fn start_host(&mut self, index: usize, roster_len: usize, advertised_address: Option<&str>) {
        self.stored.remove(&index);
        self.restart_host(index, roster_len, advertised_address);
    }

    /// Like `start_host`, with the host's disk.
    fn restart_host(&mut self, index: usize, roster_len: usize, advertised_address: Option<&str>) {
        self.stop_host(index);
        let stored = self.stored.get(&index).map(|json| serde_json::from_str(json).unwrap());
        let config = PeersConfig {
            identity: get_identity(index),
            roster: Some(Arc::new(build_roster(1, roster_len, &[]))),
            peers: Vec::new(),
            private_peers: Vec::new(),
            observer_slot_count: self.observer_slot_count,
            reserved_observers: Vec::new(),
            upstream_peers: Vec::new(),
            bans: Default::default(),
            max_witness_bytes: DEFAULT_MAX_WITNESS_BYTES,
            seed: [index as u8; 32],
        };
        let mut peers = Peers::new(self.now, config, stored.unwrap_or_default());
        if (1..roster_len).contains(&index) {
            peers.add_target(self.now, get_identity(index - 1));
        }
        let config = ExchangeConfig {
            authorities: (self.authorities.get(&index).cloned())
                .unwrap_or_else(|| Authorities::new(&AUTHORITIES.map(get_identity), None).unwrap()),
            identity_key: Some(get_key(index)),
            advertised_address: advertised_address.map(str::to_owned),
            is_private: false,
        };
        let address = config.advertised_address.clone().unwrap_or_else(|| get_address(index));
        let exchange =
            RosterExchange::new(get_chain_id(), config, 0, [index as u8; 32], &mut peers);
        self.hosts.insert(index, Host { peers, exchange, address, filter: Some });
    }

    fn stop_host(&mut self, index: usize) {
        self.hosts.remove(&index);
        for id in 0..self.connections.len() {
            if self.connections[id].contains(&index) {
                self.close_connection(ConnectionId(id as u64));
            }
        }
    }

    fn close_connection(&mut self, id: ConnectionId) {
        self.hosts.values_mut().for_each(|host| host.peers.remove_connection(id));
    }

    fn get_host(&mut self, index: usize) -> &mut Host {
        self.hosts.get_mut(&index).unwrap()
    }

    fn apply_roster(&mut self, index: usize, roster: Roster) {
        self.get_host(index).peers.update_roster(Arc::new(roster)).unwrap();
    }

    fn list_versions(&self) -> Vec<u64> {
        self.hosts.values().map(|it| it.peers.get_rosters().get_latest().unwrap().version).collect()
    }

    fn run_for(&mut self, duration_us: u64) {
        for _ in 0..duration_us / TICK_US {
            self.now += TICK_US;
            for index in self.hosts.keys().copied().collect::<Vec<_>>() {
                let now = self.now;
                let Host { peers, exchange, .. } = self.get_host(index);
                peers
                    .iter_peers()
                    .collect::<Vec<_>>()
                    .into_iter()
                    .for_each(|it| peers.record_frame(now, it));
                peers.handle_timeout(now);
                exchange.handle_timeout(now, peers);
                self.execute_outputs(index);
                self.deliver_messages(index);
            }
        }
    }

    fn execute_outputs(&mut self, index: usize) {
        while let Some(output) = self.get_host(index).peers.poll_output() {
            let Host { peers, exchange, .. } = self.get_host(index);
            match output {
                Output::Dial { identity, address, .. } => {
                    self.dial_address(index, identity, &address)
                }
                Output::Close { connection, .. } => self.close_connection(connection),
                Output::Removed(peer) => exchange.remove_peer(peer),
                Output::RosterChanged => exchange.handle_roster_change(peers),
                Output::Persist(stored) => {
                    self.stored.insert(index, serde_json::to_string(&stored).unwrap());
                }
                Output::PauseReads { .. } => panic!("host {index} paused its reads"),
                Output::TargetUnreachable(_) | Output::SmallSegmentsUsed(_) => {}
            }
        }
    }

    fn dial_address(&mut self, dialer: usize, identity: PublicKey, address: &str) {
        let (now, id) = (self.now, ConnectionId(self.connections.len() as u64));
        let Some((&listener, _)) = self.hosts.iter().find(|(_, host)| host.address == address)
        else {
            return self.get_host(dialer).peers.handle_dial_failure(now, identity);
        };
        self.connections.push([dialer, listener]);
        for (own, other) in [(dialer, listener), (listener, dialer)] {
            let Host { peers, exchange, .. } = self.get_host(own);
            if let Some(peer) =
                peers.add_connection(now, id, get_identity(other), own == dialer, None)
            {
                exchange.add_peer(peers, peer);
            }
        }
    }

    fn deliver_messages(&mut self, sender: usize) {
        while let Some((peer, message)) = self.get_host(sender).exchange.poll_message() {
            let (now, id) = (self.now, self.get_host(sender).peers.get_connection(peer));
            let Some(message) = (self.get_host(sender).filter)(message) else { continue };
            self.page_count += usize::from(matches!(message, RosterMessage::Page(_)));
            let mut frame = BytesMut::new();
            encode_message(&Message::Roster(Box::new(message)), &mut frame);
            let frame_len = decode_frame_len(*frame.first_chunk().unwrap()).unwrap();
            let Ok(Message::Roster(message)) =
                decode_message(frame.split_off(FRAME_PREFIX_LEN).freeze())
            else {
                panic!("a roster frame must decode");
            };
            let receiver = self.connections[id.0 as usize].into_iter().find(|it| *it != sender);
            if let Some(Host { peers, exchange, .. }) = self.hosts.get_mut(&receiver.unwrap())
                && let Some(peer) = peers.find_connection(id)
            {
                match exchange.handle_message(now, peers, peer, *message) {
                    Ok(class) => peers.charge_frame(now, peer, frame_len as u64, class),
                    Err(offense) => self.offenses.push((sender, offense)),
                }
            }
        }
    }
}

#[test]
fn signed_roster_reaches_all_nodes_and_those_that_were_offline() {
    let mut network = Network::start_line(6);
    network.stop_host(5);
    for version in 2..=4 {
        network.apply_roster(0, build_roster(version, 1000, &AUTHORITIES[..2]));
        network.run_for(3 * SECOND_US);
    }
    assert_eq!(network.list_versions(), [4; 5]);
    network.start_host(5, 6, None);
    network.run_for(2 * SECOND_US);
    let rosters = network.get_host(5).peers.get_rosters().iter_rosters();
    assert_eq!(rosters.map(|it| it.version).collect::<Vec<_>>(), [3, 4]);
    assert_eq!(network.offenses, []);
}

#[test]
fn joining_node_learns_the_roster_that_lists_it() {
    let mut network = Network::start_line(3);
    network.start_host(3, 3, None);
    network.run_for(5 * SECOND_US);
    assert_eq!(network.get_host(3).peers.count_connections(), 0);
    network.apply_roster(0, build_roster(2, 4, &AUTHORITIES));
    network.run_for(3 * SECOND_US);
    assert_eq!(network.list_versions(), [2; 4]);
}

#[test]
fn roster_without_enough_valid_signatures_stays_local_and_is_reported() {
    let signed = build_roster(2, 3, &AUTHORITIES);
    let mut other_chain = build_roster(2, 3, &[]);
    for index in AUTHORITIES {
        sign_roster(&mut other_chain, &"other".parse().unwrap(), &get_key(index));
    }
    for roster in [
        build_roster(2, 3, &[]),
        build_roster(2, 3, &[AUTHORITIES[0], 1, 2]),
        Roster { signatures: vec![signed.signatures[0]; 3], ..signed.clone() },
        Roster { effective_height: 1, ..signed.clone() },
        other_chain,
    ] {
        let authorities = Authorities::new(&AUTHORITIES.map(get_identity), None).unwrap();
        let result = authorities.check_local_roster(&get_chain_id(), &roster);
        assert_eq!(result.is_ok(), roster.signatures.is_empty());

        let mut network = Network::start_line(3);
        network.apply_roster(0, roster);
        network.run_for(3 * SECOND_US);
        assert_eq!((network.list_versions(), network.page_count), (vec![2, 1, 1], 0));
        let Host { peers, exchange, .. } = network.get_host(1);
        let expected = RosterAgreement { peer_count: 2, newer_count: 1, conflicting_count: 0 };
        assert_eq!(exchange.compare_rosters(peers), expected);
        assert_eq!(network.offenses, []);
    }
}

#[test]
fn signatures_can_be_added_to_a_roster_that_is_in_use() {
    let mut network = Network::start_line(2);
    for signers in [&[][..], &AUTHORITIES] {
        network.apply_roster(0, build_roster(2, 2, signers));
        network.run_for(SECOND_US);
    }
    assert_eq!(network.list_versions(), [2, 2]);
}

#[test]
fn peer_that_withholds_or_corrupts_pages_only_delays_the_roster() {
    fn withhold_pages(message: RosterMessage) -> Option<RosterMessage> {
        (!matches!(message, RosterMessage::Page(_))).then_some(message)
    }
    fn corrupt_pages(mut message: RosterMessage) -> Option<RosterMessage> {
        if let RosterMessage::Page(page) = &mut message {
            page.bytes = page.bytes.to_ascii_uppercase().into();
        }
        Some(message)
    }
    fn shorten_pages(mut message: RosterMessage) -> Option<RosterMessage> {
        if let RosterMessage::Page(page) = &mut message {
            page.bytes.truncate(1);
        }
        Some(message)
    }
    for (filter, expected) in [
        (withhold_pages as fn(_) -> _, None),
        (corrupt_pages, Some((0, RosterOffense::ContentMismatch(2)))),
        (shorten_pages, Some((0, RosterOffense::PageLength(1)))),
    ] {
        let mut network = Network::start_line(3);
        network.get_host(0).filter = filter;
        network.apply_roster(0, build_roster(2, 1000, &AUTHORITIES));
        network.run_for(SECOND_US);
        assert_eq!(network.list_versions(), [2, 1, 1]);
        network.apply_roster(2, build_roster(2, 1000, &AUTHORITIES));
        network.run_for(3 * SECOND_US);
        assert_eq!(network.list_versions(), [2; 3]);
        assert_eq!(network.offenses, Vec::from_iter(expected));
    }
}

#[test]
fn announced_address_applies_until_the_node_or_the_roster_changes_it() {
    let mut network = Network::start_line(5);
    let expect_address = |network: &mut Network, expected: &str| {
        network.run_for(2 * SECOND_US);
        for host in network.hosts.values() {
            assert_eq!(host.peers.find_address(&get_identity(1)), Some(expected));
        }
    };
    // Nodes 2 to 4 are cut off, until node 2 learns the address from node 0.
    network.get_host(2).peers.add_target(0, get_identity(0));
    for address in [Some("b.test:1"), Some("a.test:1"), None, Some("c.test:1")] {
        network.start_host(1, 5, address);
        expect_address(&mut network, address.unwrap_or(&get_address(1)));
        assert_eq!(network.get_host(1).peers.count_connections(), 2);
    }
    network.start_host(4, 5, None);
    network.apply_roster(0, build_roster(2, 5, &AUTHORITIES));
    expect_address(&mut network, "c.test:1");

    network.stop_host(1);
    let mut roster = build_roster(3, 5, &[]);
    roster.nodes[1].address = "d.test:1".to_owned();
    AUTHORITIES.into_iter().for_each(|it| sign_roster(&mut roster, &get_chain_id(), &get_key(it)));
    network.apply_roster(0, roster);
    expect_address(&mut network, "d.test:1");
    assert_eq!(network.offenses, []);
}

#[test]
fn forged_address_is_an_offense_of_its_sender() {
    let mut network = Network::start_line(3);
    network.start_host(2, 3, Some("moved.test:1"));
    network.get_host(1).filter = |mut message| {
        if let RosterMessage::Addresses(announcements) = &mut message {
            announcements[0].change.address = "forged.test:1".to_owned();
            announcements[0].change.sequence_number += 1;
        }
        Some(message)
    };
    network.run_for(SECOND_US);
    assert_eq!(network.offenses, [(1, RosterOffense::AddressSignature(get_identity(2))); 2]);
    assert_eq!(network.get_host(0).peers.find_address(&get_identity(2)), Some(&*get_address(2)));
}
