//! Up to three failures or attacks that together take a fifth of the nodes.

use rand::Rng;
use rand::seq::IndexedRandom;
use witness_scenario::{
    AdversaryKind, AdversarySection, FaultKind, FaultSection, NodeSelection, Scenario,
    SelectionOrder,
};

use super::networks::{apportion_count, list_regions};

/// A disruption starts this long after a publish call, while the witness is in flight.
const START_OFFSETS_MS: std::ops::Range<i64> = 30..600;
const DURATION_MS_MIN: i64 = 100;
/// Nodes return before the publish call of this block.
const LAST_RETURN_BLOCK_INDEX: i64 = 3;
const FAULT_KINDS: [FaultKind; 8] = {
    use FaultKind::*;
    [Crash, Crash, CrashWipe, Pause, Pause, Partition, Partition, PartitionOutbound]
};
const ADVERSARY_KINDS: [AdversaryKind; 3] =
    [AdversaryKind::Withhold, AdversaryKind::Trickle, AdversaryKind::CorruptChunks];
const TRICKLE_RATES_MBIT: [f64; 4] = [0.1, 2.0, 20.0, 100.0];

/// Adds the disruptions to `scenario`. Each is an attack with `attack_probability`, and otherwise a
/// failure. The nodes of the first failure always return.
pub fn add_disruptions(scenario: &mut Scenario, attack_probability: f64, rng: &mut impl Rng) {
    let weights: Vec<f64> =
        (0..rng.random_range(1..=3)).map(|_| rng.random_range(1.0..3.0)).collect();
    let interval_ms = scenario.chain.block_interval_ms;
    for count in apportion_count(scenario.get_node_count() / 5, &weights) {
        let selections = draw_selections(scenario, count, rng).into_iter();
        let at_ms = rng.random_range(0..=1) * interval_ms + rng.random_range(START_OFFSETS_MS);
        if rng.random_bool(attack_probability) {
            let kind = choose_item(&ADVERSARY_KINDS, rng);
            let mbit =
                (kind == AdversaryKind::Trickle).then(|| choose_item(&TRICKLE_RATES_MBIT, rng));
            let build_section = |nodes| AdversarySection { kind, nodes, at_ms, mbit };
            scenario.adversaries.extend(selections.map(build_section));
        } else {
            let kind = choose_item(&FAULT_KINDS, rng);
            let duration_ms_max = LAST_RETURN_BLOCK_INDEX * interval_ms - at_ms;
            let duration_ms = (scenario.faults.is_empty() || rng.random_bool(0.7))
                .then(|| rng.random_range(DURATION_MS_MIN..=duration_ms_max));
            scenario.faults.extend(selections.map(|nodes| FaultSection {
                kind,
                at_ms,
                duration_ms,
                nodes,
                rollback_ms: None,
                mbit: None,
                delay_ms: None,
            }));
        }
    }
}

pub fn choose_item<T: Copy>(items: &[T], rng: &mut impl Rng) -> T {
    *items.choose(rng).expect("every list of choices has an entry")
}

/// Selects `count` nodes: at random, in one region, the busiest, or the producer's peers. Where a
/// region or the producer has too few to give, a second selection takes the rest at random.
fn draw_selections(scenario: &Scenario, count: usize, rng: &mut impl Rng) -> Vec<NodeSelection> {
    let select_among = |count: usize, candidate_count: usize| NodeSelection {
        fraction: Some(count as f64 / candidate_count as f64),
        ..NodeSelection::default()
    };
    let select = |count: usize| select_among(count, scenario.get_node_count());
    // A producer with fixed peers keeps half of them, or no node would be due. Those peers are also
    // the busiest nodes.
    let peer_count_max = match (scenario.topology.degree, scenario.chain.private_producers) {
        (Some(degree), _) => Some(degree / 2),
        (None, Some(true)) => Some(1),
        (None, _) => None,
    };
    let (aimed_count, aimed) = match rng.random_range(0..4) {
        0 => (count, select(count)),
        1 => {
            let (name, size) = choose_item(&list_regions(&scenario.groups), rng);
            let (count, region) = (count.min(size), Some(name.to_owned()));
            (count, NodeSelection { region, ..select_among(count, size) })
        }
        2 if peer_count_max.is_none() => {
            (count, NodeSelection { select: Some(SelectionOrder::Busiest), ..select(count) })
        }
        _ => {
            let count = count.min(peer_count_max.unwrap_or(count));
            let order = Some(SelectionOrder::ProducerNeighbors);
            (count, NodeSelection { select: order, ..select(count) })
        }
    };
    [aimed].into_iter().chain((aimed_count < count).then(|| select(count - aimed_count))).collect()
}
