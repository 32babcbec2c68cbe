//! Faults that change TCP's and the links' estimates. They meet small witnesses, and larger ones follow.

use rand::Rng;
use witness_scenario::{
    FaultKind, FaultSection, FollowerGroupSection, GroupSection, LinkSection, NodeSelection,
    Scenario,
};

use super::disruptions::choose_item;

pub const FOLLOWER_COUNT: usize = 4;
pub const WITNESSES_KIB: [u64; 6] = [8 << 10, 1 << 10, 1 << 10, 1 << 10, 30 << 10, 20 << 10];

pub fn add_link_faults(scenario: &mut Scenario, rng: &mut impl Rng) {
    let loss_percent = rng.random_range(0.05..0.2);
    let local_rtt_ms = rng.random_range(1.0..8.0);
    for link in &mut scenario.links {
        link.loss_percent = loss_percent;
        if link.between[0] == link.between[1] {
            link.rtt_ms = local_rtt_ms;
        }
    }
    let producer_region = scenario.chain.producer_regions.as_ref().map(|it| it[0].clone());
    let select = |fraction, region| NodeSelection {
        fraction: Some(fraction),
        region,
        ..NodeSelection::default()
    };
    let build_fault = |kind, nodes| FaultSection {
        kind,
        at_ms: -100,
        duration_ms: None,
        nodes,
        rollback_ms: None,
        mbit: None,
        delay_ms: None,
    };
    scenario.faults = vec![
        FaultSection {
            mbit: Some(rng.random_range(30.0..50.0)),
            // Only the last block, because the backlog of these links would make a later one late.
            at_ms: (WITNESSES_KIB.len() as i64 - 1) * scenario.chain.block_interval_ms - 100,
            ..build_fault(FaultKind::Throttle, select(0.05, None))
        },
        FaultSection {
            delay_ms: Some(rng.random_range(20..=40)),
            at_ms: scenario.chain.block_interval_ms - 100,
            ..build_fault(FaultKind::DelayPaths, select(0.05, None))
        },
        FaultSection {
            mbit: Some(rng.random_range(200.0..250.0)),
            duration_ms: Some(2000),
            ..build_fault(FaultKind::PoliceUplink, select(1.0, producer_region))
        },
    ];

    // The group has a region of its own, which is beside one of the validators' or far from it.
    let name = "group".to_owned();
    let host = scenario.groups[rng.random_range(0..scenario.groups.len())].clone();
    let distance_ms = choose_item(&[0.0, 50.0], rng);
    let build_link = |link: &LinkSection| {
        let other = link.between[usize::from(link.between[0] == host.region)].clone();
        LinkSection {
            between: [name.clone(), other],
            rtt_ms: link.rtt_ms + distance_ms,
            ..link.clone()
        }
    };
    let links = scenario.links.iter().filter(|it| it.between.contains(&host.region));
    scenario.links.extend(Vec::from_iter(links.map(build_link)));
    let region = name.clone();
    let follower_group = Some(name.clone());
    scenario.groups.push(GroupSection {
        region,
        node_count: FOLLOWER_COUNT,
        follower_group,
        ..host
    });
    let upstream_peer_count = Some(choose_item(&[1, 2, 4], rng));
    scenario.follower_groups.push(FollowerGroupSection {
        name,
        upstream_peer_count,
        ..FollowerGroupSection::default()
    });
}
