//! Draws the scenario of a case.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use witness_scenario::{
    Bounds, ChainSection, GroupSection, Plan, RECOVERY_MS, Scenario, TopologyKind, TopologySection,
    WitnessSizes,
};

use super::disruptions::{add_disruptions, choose_item};
use super::followers::add_follower_groups;
use super::history::{HISTORY_BLOCK_COUNT, HISTORY_WITNESS_KIB, add_history};
use super::link_faults::{self, add_link_faults};
use super::networks::{Network, list_regions};
use super::{Case, Family};
use crate::calibration::FRAMING_FACTOR;
use crate::cpu::Cpu;
use crate::time::to_seconds;

const FULL_WITNESS_KIB: u64 = 60 * 1024;
/// A case with overload has `OVERLOAD_BLOCK_COUNT` full witnesses, and then small ones.
pub const OVERLOAD_BLOCK_COUNT: usize = 10;
const RECOVERY_WITNESSES_KIB: [u64; 5] = [5 * 1024; 5];
/// The offered load of such a case, as a multiple of the capacity.
const OVERLOAD_FACTORS: std::ops::Range<f64> = 1.07..1.15;
const SUSTAINED_BLOCK_COUNT: usize = 16;
/// Limits the families whose cases have many blocks.
const LONG_CASE_NODE_COUNT_MAX: usize = 200;

pub fn draw_plan(family: Family, seed: u32, node_count_max: usize) -> Plan {
    let name = format!("{}-{seed}", family.get_name());
    // Keyed by the name, so that a new family changes no existing case.
    let mut rng = ChaCha8Rng::from_seed(*blake3::hash(name.as_bytes()).as_bytes());
    let node_count = draw_node_count(family, seed, &mut rng).min(node_count_max);
    loop {
        let scenario = draw_scenario(family, node_count, &mut rng);
        // A draw is contradictory if it asks for a private producer in a region that has none.
        let scenario =
            Scenario { name: name.clone(), seed: rng.random::<u32>().into(), ..scenario };
        if let Ok(plan) = Plan::resolve(scenario) {
            return plan;
        }
    }
}

/// Every tenth seed has 1,000 nodes. The others have 100 to 1,000, with a median of 180.
fn draw_node_count(family: Family, seed: u32, rng: &mut impl Rng) -> usize {
    if family.is_overloaded()
        || matches!(family, Family::Sustained | Family::History | Family::LinkFaults)
    {
        rng.random_range(100..=LONG_CASE_NODE_COUNT_MAX)
    } else if seed % 10 == 9 {
        Case::NODE_COUNT_MAX
    } else {
        (100.0 * 10f64.powf(rng.random::<f64>().powi(2))) as usize
    }
}

fn draw_scenario(family: Family, node_count: usize, rng: &mut impl Rng) -> Scenario {
    let host = build_host(family);
    let attack_probability = match family {
        Family::Failures | Family::EverySecond => Some(0.0),
        Family::Sentries | Family::Mesh | Family::Followers => Some(1.0 / 3.0),
        Family::Attacks => Some(1.0),
        Family::History => Some(1.0 / 3.0),
        _ => None,
    };
    let follower_count = match family {
        Family::Followers => node_count / 2,
        Family::LinkFaults => link_faults::FOLLOWER_COUNT,
        _ => 0,
    };
    let node_count = node_count - follower_count;
    let Network { groups, links } = match attack_probability {
        Some(_) if node_count >= Case::NODE_COUNT_MIN => Network::draw(node_count, &host, rng),
        _ => Network::build_reference(node_count, &host),
    };
    let regions = list_regions(&groups);
    let chain = ChainSection {
        block_interval_ms: draw_interval_ms(family, &host, rng),
        producer_regions: Some((0..2).map(|_| choose_item(&regions, rng).0.to_owned()).collect()),
        private_producers: (family == Family::Sentries).then(|| rng.random_bool(1.0 / 3.0)),
        header_delay_ms: Bounds { min: 0, max: get_header_delay_ms_max(family) },
        ..ChainSection::default()
    };
    let topology = build_topology(family);
    let mut scenario = Scenario { chain, topology, groups, links, ..Scenario::default() };
    if let Some(probability) = attack_probability {
        add_disruptions(&mut scenario, probability, rng);
    }
    if family == Family::LinkFaults {
        add_link_faults(&mut scenario, rng);
    } else if follower_count > 0 {
        add_follower_groups(&mut scenario, follower_count, rng);
    }
    if family == Family::History {
        add_history(&mut scenario, rng);
    }
    let sizes_kib = draw_witness_sizes_kib(family, &scenario, rng);
    let chain = &mut scenario.chain;
    chain.block_count = sizes_kib.len();
    // Exactly one rotation. Under overload it falls among the full witnesses.
    let end = if family.is_overloaded() { OVERLOAD_BLOCK_COUNT } else { chain.block_count };
    chain.rotation_block_count = rng.random_range(chain.block_count.div_ceil(2)..end);
    if family == Family::LinkFaults {
        // The policed producer also publishes the first larger witness.
        chain.rotation_block_count = chain.block_count - 1;
    }
    chain.witness_kib = WitnessSizes::Cycled(sizes_kib);
    scenario
}

fn build_host(family: Family) -> GroupSection {
    let mbit = Some(if family == Family::TenGigabit { 10_000.0 } else { 1000.0 });
    let host = GroupSection { uplink_mbit: mbit, downlink_mbit: mbit, ..GroupSection::default() };
    match family {
        Family::CpuOverload => GroupSection { core_count: Some(1), tunnel: Some(true), ..host },
        _ => host,
    }
}

fn build_topology(family: Family) -> TopologySection {
    let managed = TopologySection::default();
    match family {
        Family::Sentries => TopologySection { sentry_fraction: 0.2, ..managed },
        Family::Mesh => TopologySection { kind: TopologyKind::Random, degree: Some(6), ..managed },
        _ => managed,
    }
}

/// A validator reads only after its header, which must not be what a short target measures.
fn get_header_delay_ms_max(family: Family) -> i64 {
    if matches!(family, Family::Small | Family::TenGigabit) { 50 } else { 300 }
}

/// Returns how long `witness_len` bytes occupy the link or the cores of `host`, whichever is slower.
pub fn compute_service_time_ms(host: &GroupSection, witness_len: u64) -> f64 {
    let compute_link_time_ms = |mbit| witness_len as f64 * FRAMING_FACTOR * 8.0 / (mbit * 1e3);
    let cpu_time_ms = to_seconds(Cpu::new(host.into(), [0; 32]).compute_floor(witness_len)) * 1e3;
    host.downlink_mbit.map_or(0.0, compute_link_time_ms).max(cpu_time_ms)
}

fn draw_interval_ms(family: Family, host: &GroupSection, rng: &mut impl Rng) -> i64 {
    match family {
        Family::EverySecond => 1000,
        Family::Sustained => 625,
        _ if family.is_overloaded() => {
            let service_time_ms = compute_service_time_ms(host, FULL_WITNESS_KIB * 1024);
            (service_time_ms / rng.random_range(OVERLOAD_FACTORS)) as i64
        }
        _ => 2000,
    }
}

fn draw_witness_sizes_kib(family: Family, scenario: &Scenario, rng: &mut impl Rng) -> Vec<u64> {
    match family {
        Family::Reference | Family::TenGigabit => vec![FULL_WITNESS_KIB; 3],
        Family::Small => (0..4).map(|_| rng.random_range(5 * 1024..=20 * 1024)).collect(),
        Family::History => {
            (0..HISTORY_BLOCK_COUNT).map(|_| rng.random_range(HISTORY_WITNESS_KIB)).collect()
        }
        Family::LinkFaults => link_faults::WITNESSES_KIB.into(),
        Family::Sustained => vec![FULL_WITNESS_KIB; SUSTAINED_BLOCK_COUNT],
        _ if family.is_overloaded() => {
            [&[FULL_WITNESS_KIB; OVERLOAD_BLOCK_COUNT][..], &RECOVERY_WITNESSES_KIB].concat()
        }
        _ => {
            // The last block is the first for which every node that returns is due.
            let returns_ms =
                scenario.faults.iter().filter_map(|it| Some(it.at_ms + it.duration_ms?));
            let due_ms = (returns_ms.max().unwrap_or(0) + RECOVERY_MS).unsigned_abs();
            let last_index = due_ms.div_ceil(scenario.chain.block_interval_ms.unsigned_abs());
            let draw_size_kib = |_| match rng.random_bool(0.75) {
                true => FULL_WITNESS_KIB,
                false => rng.random_range(20 * 1024..FULL_WITNESS_KIB),
            };
            (0..=last_index.max(3)).map(draw_size_kib).collect()
        }
    }
}
