//! The shares, the search and the replacement of neighbors, for one node in virtual time.

use std::collections::BTreeSet;
use std::sync::Arc;

use witness_commitment::PublicKey;
use witness_peers::*;
use witness_primitives::{SECOND_US, Timestamp};
use witness_strategy::{LinkView, Shortfall, Strategy, Swarm, View};

const SEED: [u8; 32] = [7; 32];

fn get_identity(index: usize) -> PublicKey {
    let mut bytes = [1; 32];
    bytes[24..].copy_from_slice(&(index as u64).to_be_bytes());
    PublicKey(bytes)
}

fn build_roster(region_sizes: &[usize]) -> Roster {
    let regions = region_sizes.iter().enumerate().flat_map(|(region, size)| vec![region; *size]);
    let build_node = |(index, region)| {
        RosterNode::new(
            get_identity(index),
            format!("node{index}.test:7400"),
            format!("region{region}"),
            1000,
        )
    };
    Roster { version: 1, nodes: regions.enumerate().map(build_node).collect(), ..Roster::default() }
}

fn build_peers(roster: Roster) -> Peers {
    let config = PeersConfig {
        identity: get_identity(0),
        roster: Some(Arc::new(roster)),
        peers: Vec::new(),
        private_peers: Vec::new(),
        observer_slot_count: 0,
        reserved_observers: Vec::new(),
        upstream_peers: Vec::new(),
        bans: Default::default(),
        max_witness_bytes: DEFAULT_MAX_WITNESS_BYTES,
        seed: SEED,
    };
    Peers::new(0, config, StoredRosters::default())
}

fn build_swarm(peers: &Peers, index: usize) -> Swarm {
    Swarm::new(0, peers.get_rosters(), &get_identity(index), &SEED).unwrap()
}

/// Node 0, whose dials complete or fail within a second.
struct Host {
    now: Timestamp,
    swarm: Swarm,
    links: Vec<LinkView>,
}

impl Host {
    fn new(peers: &Peers) -> Self {
        Self { now: 0, swarm: build_swarm(peers, 0), links: Vec::new() }
    }

    /// Returns the identities that are connected one second later.
    fn advance_second(&mut self, is_reachable: impl Fn(&PublicKey) -> bool) -> BTreeSet<PublicKey> {
        self.now += SECOND_US;
        let view = View { links: &self.links, is_origin: false };
        let (connected, failed): (BTreeSet<_>, _) =
            self.swarm.select_targets(self.now, view).into_iter().partition(is_reachable);
        for identity in failed {
            self.swarm.handle_shortfall(self.now, Shortfall::Unreachable(identity));
        }
        let build_link = |identity: &PublicKey| LinkView {
            identity: *identity,
            role: PeerRole::Roster,
            rtt_us: None,
            supplied_at: None,
            remote_use: Default::default(),
        };
        self.links = connected.iter().map(build_link).collect();
        connected
    }

    /// Like `advance_second`, while a stalled download reports height 5 every 8 s.
    fn search_second(&mut self) -> BTreeSet<PublicKey> {
        if self.now.is_multiple_of(8 * SECOND_US) {
            let shortfall = Shortfall::Witness { producer: get_identity(9999), height: 5 };
            self.swarm.handle_shortfall(self.now, shortfall);
        }
        self.advance_second(|_| true)
    }
}

#[test]
fn every_height_has_16_holders_and_one_in_every_region() {
    let mut shapes = vec![vec![8; 6], vec![19; 9], vec![1; 40], vec![15], vec![31], vec![160]];
    for seed in 0..200_u8 {
        let [region_count, size_max, sizes @ ..]: [u8; 32] = blake3::hash(&[seed]).into();
        let sizes = sizes.iter().map(|size| usize::from(1 + size % (1 + size_max % 40)));
        shapes.push(sizes.take(usize::from(1 + region_count % 12)).collect());
    }
    for shape in shapes {
        let roster = build_roster(&shape);
        let (peers, node_count) = (build_peers(roster.clone()), roster.nodes.len());
        let swarms: Vec<_> = (0..node_count).map(|index| build_swarm(&peers, index)).collect();
        for height in (0..20).chain([u64::MAX]) {
            let holders = (0..node_count).filter(|index| swarms[*index].is_holder(height));
            let regions: Vec<_> = holders.map(|index| &roster.nodes[index].region).collect();
            let count_max = (node_count / 10).max(31) + shape.len();
            assert!(
                (node_count.min(16)..=count_max).contains(&regions.len()),
                "height {height} has {} holders in regions of {shape:?}",
                regions.len()
            );
            assert_eq!(BTreeSet::from_iter(regions).len(), shape.len(), "regions of {shape:?}");
        }
    }
}

#[test]
fn share_of_a_height_does_not_depend_on_when_its_header_arrives() {
    let mut peers = build_peers(build_roster(&[160]));
    let mut next = Roster { version: 2, effective_height: 100, ..build_roster(&[160]) };
    next.nodes.rotate_left(1);
    peers.update_roster(Arc::new(next)).unwrap();
    for header_height in [98, 99, 100] {
        peers.set_height(0, header_height);
        let swarm = build_swarm(&peers, 5);
        let heights: Vec<_> = (80..120).filter(|height| swarm.is_holder(*height)).collect();
        assert_eq!(heights, [85, 95, 104, 114], "header_height is {header_height}");
    }
}

#[test]
fn search_reaches_every_node_of_every_admitted_roster_and_then_ends() {
    let mut peers = build_peers(build_roster(&[200; 4]));
    peers.update_roster(Arc::new(Roster { version: 2, ..build_roster(&[195; 4]) })).unwrap();
    let mut host = Host::new(&peers);
    let neighbors = host.advance_second(|_| true);
    let mut reached = BTreeSet::new();
    for _ in 0..240 {
        let connected = host.search_second();
        assert!(connected.len() <= neighbors.len() + 56, "{} connections", connected.len());
        reached.extend(connected);
    }
    assert_eq!(reached.len(), 799);
    (0..90).for_each(|_| drop(host.advance_second(|_| true)));
    assert_eq!(host.advance_second(|_| true), neighbors);
}

#[test]
fn search_keeps_a_node_that_supplies_chunks() {
    let mut host = Host::new(&build_peers(build_roster(&[400])));
    let neighbors = host.advance_second(|_| true);
    // None of these has height 5 in its share.
    let supplier = (1..5).map(get_identity).find(|it| !neighbors.contains(it)).unwrap();
    assert!((0..200).any(|_| host.search_second().contains(&supplier)));
    for _ in 0..200 {
        let link = host.links.iter_mut().find(|link| link.identity == supplier);
        link.expect("the supplier was dropped").supplied_at = Some(host.now);
        host.search_second();
    }
}

#[test]
fn only_reachable_nodes_are_found_and_kept() {
    for shape in [vec![60], vec![1; 60], vec![200; 2]] {
        let peers = build_peers(build_roster(&shape));
        let mut host = Host::new(&peers);
        let neighbors = host.advance_second(|_| true);
        let others =
            (1..shape.iter().sum()).rev().map(get_identity).filter(|it| !neighbors.contains(it));
        let reachable: BTreeSet<_> = others.take(2).collect();
        let is_reachable = |identity: &PublicKey| reachable.contains(identity);
        let is_found = (0..400).any(|_| host.advance_second(is_reachable) == reachable);
        assert!(is_found, "regions of {shape:?}");
        host.advance_second(is_reachable);
        for second in 0..300 {
            // Neither other extra neighbors, a late reply nor a roster change displaces them.
            host.swarm.handle_shortfall(host.now, Shortfall::Commitment);
            if second == 100 {
                host.swarm.handle_shortfall(host.now, Shortfall::Peer(*reachable.first().unwrap()));
            } else if second == 200 {
                let state = host.swarm.take_recovery_state();
                host.swarm = build_swarm(&peers, 0);
                host.swarm.resume_recovery(host.now, state);
            }
            assert_eq!(host.advance_second(is_reachable), reachable, "second {second}, {shape:?}");
        }
        (0..130).for_each(|_| drop(host.advance_second(|_| true)));
        assert_eq!(host.advance_second(|_| true), neighbors);
    }
}

/// Returns the round trip from region 0, which grows with the region's index.
fn build_link(roster: &Roster, identity: PublicKey) -> LinkView {
    let region = &roster.nodes[roster.find_index(&identity).unwrap()].region;
    let rtt_us = Some(1000 + 20_000 * region["region".len()..].parse::<u64>().unwrap());
    LinkView {
        identity,
        role: PeerRole::Roster,
        rtt_us,
        supplied_at: None,
        remote_use: Default::default(),
    }
}

/// Returns the nodes that `swarm` dials as an origin, once it has measured its neighbors.
fn select_origin_targets(
    swarm: &mut Swarm,
    roster: &Roster,
    now: Timestamp,
) -> BTreeSet<PublicKey> {
    let links: Vec<_> =
        swarm.list_neighbors().into_iter().map(|it| build_link(roster, it)).collect();
    swarm.select_targets(now, View { links: &links, is_origin: true })
}

#[test]
fn connections_of_an_origin_do_not_grow_with_the_roster() {
    for factor in [10, 30, 100, 200] {
        let roster = build_roster(&[12, 13, 10, 15, 20, 30].map(|size| size * factor));
        let mut swarm = build_swarm(&build_peers(roster.clone()), 0);
        let (neighbors, targets) =
            (swarm.list_neighbors(), select_origin_targets(&mut swarm, &roster, 0));
        assert!(neighbors.len() <= 27 && (96..=110).contains(&targets.len()), "factor is {factor}");
        // The faulty fifth is the origin's region and most of the next.
        let is_faulty = |it: &&PublicKey| roster.find_index(it) < Some(20 * factor);
        assert!(targets.iter().filter(is_faulty).count() <= 60);
        for second in 1..100 {
            swarm.handle_shortfall(second * SECOND_US, Shortfall::Recipients);
            let extended = select_origin_targets(&mut swarm, &roster, second * SECOND_US);
            assert!(extended.is_superset(&targets));
            assert!((48..=96).contains(&(extended.len() - targets.len())));
        }
        assert_eq!(select_origin_targets(&mut swarm, &roster, 200 * SECOND_US), targets);
    }
}

#[test]
fn nodes_of_a_small_region_are_not_dialed_by_a_share_of_the_roster() {
    let peers = build_peers(build_roster(&[4, 5000, 5000]));
    let count_dials = |index: usize| {
        let seed = blake3::hash(&index.to_be_bytes()).into();
        let swarm = Swarm::new(0, peers.get_rosters(), &get_identity(index), &seed).unwrap();
        swarm.list_neighbors().into_iter().filter(|it| *it < get_identity(4)).count()
    };
    // One node in 50 stands for the others.
    let inbound_count = (4..10_004).step_by(50).map(count_dials).sum::<usize>() * 50 / 4;
    assert!((32..=256).contains(&inbound_count), "inbound_count is {inbound_count}");
}

#[test]
fn keeps_substitutes_only_while_neighbors_are_unreachable() {
    let mut host = Host::new(&build_peers(build_roster(&[200; 2])));
    let neighbors = host.advance_second(|_| true);
    let restarting: BTreeSet<_> = neighbors.iter().copied().step_by(3).collect();
    for _ in 0..3 {
        host.advance_second(|it| !restarting.contains(it));
        for _ in 0..20 {
            assert_eq!(host.advance_second(|it| !restarting.contains(it)).len(), neighbors.len());
        }
        (0..6).for_each(|_| drop(host.advance_second(|_| true)));
        assert_eq!(host.advance_second(|_| true), neighbors);
    }
}

#[test]
fn round_trips_of_nodes_that_dial_an_origin_do_not_move_its_sample() {
    let roster = build_roster(&[40, 280, 280, 200]);
    let peers = build_peers(roster.clone());
    let expected = select_origin_targets(&mut build_swarm(&peers, 0), &roster, 0);
    let mut swarm = build_swarm(&peers, 0);
    let neighbors = swarm.list_neighbors();
    let mut links = Vec::from_iter(neighbors.iter().map(|it| build_link(&roster, *it)));
    // The nearest foreign region claims to be far, and the farthest to be near.
    for (indexes, rtt_us) in [(40..60, 2 * SECOND_US), (780..800, 0)] {
        let dialers = indexes.map(get_identity).filter(|it| !neighbors.contains(it));
        links
            .extend(dialers.map(|it| LinkView { rtt_us: Some(rtt_us), ..build_link(&roster, it) }));
    }
    assert_eq!(swarm.select_targets(0, View { links: &links, is_origin: true }), expected);
}

#[test]
fn failures_of_nodes_that_dialed_leave_dials_for_a_search() {
    let mut host = Host::new(&build_peers(build_roster(&[400])));
    let neighbors = host.advance_second(|_| true);
    for identity in (1..160).map(get_identity).filter(|it| !neighbors.contains(it)) {
        host.swarm.handle_shortfall(host.now, Shortfall::Peer(identity));
    }
    assert!(host.swarm.handle_shortfall(host.now, Shortfall::Commitment));
}
