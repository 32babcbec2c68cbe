//! Additions to a random scenario that exercise what a relay stores about the chain.

use rand::Rng;
use witness_scenario::{
    Bounds, FaultKind, FaultSection, NodeSelection, ProducerFaultKind, ProducerFaultSection,
    ReorgSection, RosterSection, Scenario, WitnessSizes,
};

use super::Generator;

/// A long chain has about `LONG_CHAIN_DELIVERY_COUNT` deliveries, so that it takes seconds to simulate.
const LONG_CHAIN_DELIVERY_COUNT: usize = 30_000;

impl Generator {
    /// Adds one reorg, or a run of sibling blocks.
    pub(super) fn add_reorg(&mut self, scenario: &mut Scenario) {
        let block_index = self.rng.random_range(1..scenario.chain.block_count);
        let count = self.choose(&[1, 1, 3, 8]);
        let depth = if count == 1 { self.rng.random_range(1..=block_index as u64) } else { 1 };
        scenario.chain.block_count = scenario.chain.block_count.max(block_index + count + 1);
        if count > 3 && !self.keeps_header_delay {
            // A relay fetches only four blocks of one height ahead of their headers.
            scenario.chain.header_delay_ms = Bounds { min: -500, max: -1 };
        }
        scenario.reorgs.push(ReorgSection {
            block_index,
            depth,
            count: Some(count),
            rollback: false,
        });
    }

    /// Adds a rollback of final heights, and perhaps a restart around it.
    pub(super) fn add_rollback(&mut self, scenario: &mut Scenario) {
        let block_index = self.rng.random_range(1..scenario.chain.block_count);
        let depth = self.rng.random_range(1..=block_index as u64);
        scenario.chain.finality_lag_block_count = self.choose(&[0, 0, 1]);
        scenario.reorgs.push(ReorgSection { block_index, depth, count: None, rollback: true });
        let kind = self.choose(&[FaultKind::Crash, FaultKind::CrashWipe, FaultKind::Pause]);
        let at_ms = block_index as i64 * scenario.chain.block_interval_ms;
        let at_ms = at_ms + self.rng.random_range(-1000..2000);
        scenario.faults.extend(self.draw_list(&[0, 1], |it| it.draw_restart(kind, at_ms)));
    }

    /// Adds rosters that admit and remove two nodes, and a restart of many nodes.
    pub(super) fn add_rosters(&mut self, scenario: &mut Scenario) {
        let nodes = [0; 2].map(|_| self.rng.random_range(0..scenario.get_node_count()));
        let mut times_ms = self.draw_list(&[1, 2, 3], |it| it.draw_time_ms(&scenario.chain));
        times_ms.sort_unstable();
        for (index, at_ms) in [0].into_iter().chain(times_ms).enumerate() {
            let height = self.rng.random_range(1..=scenario.chain.block_count as u64);
            scenario.rosters.push(RosterSection {
                at_ms,
                effective_height: if index == 0 { 0 } else { self.choose(&[0, 0, height, 500]) },
                omitted_indexes: nodes[..self.rng.random_range(0..=nodes.len())].to_vec(),
            });
        }
        let at_ms = self.draw_time_ms(&scenario.chain);
        scenario.faults.push(self.draw_restart(FaultKind::Crash, at_ms));
    }

    /// Turns up to three nodes into observers. They cannot be sentries.
    pub(super) fn add_observers(&mut self, scenario: &mut Scenario) {
        let node_count = scenario.get_node_count();
        let omitted_indexes = self.draw_list(&[1, 3], |it| it.rng.random_range(0..node_count));
        scenario.rosters.push(RosterSection { omitted_indexes, ..RosterSection::default() });
        scenario.relay.observer_slots = Some(4);
        scenario.topology.sentry_fraction = 0.0;
    }

    /// Adds an equivocation, after which several nodes return to disks that predate it.
    pub(super) fn add_restore(&mut self, scenario: &mut Scenario) {
        let block_index = self.rng.random_range(0..scenario.chain.block_count);
        scenario.producer_faults.push(ProducerFaultSection {
            kind: ProducerFaultKind::Equivocate,
            block_index,
            served_fraction: None,
            count: None,
            after_ms: None,
        });
        let age_ms = self.rng.random_range(300..3000);
        let at_ms = block_index as i64 * scenario.chain.block_interval_ms + age_ms;
        let restore = self.draw_restart(FaultKind::CrashRollback, at_ms);
        // The peers that could correct the restored nodes answer late.
        let duration_ms = restore.duration_ms.map(|duration_ms| duration_ms + 3000);
        let pause = FaultSection { duration_ms, ..self.draw_restart(FaultKind::Pause, at_ms) };
        scenario.faults.extend([FaultSection { rollback_ms: Some(age_ms + 1), ..restore }, pause]);
    }

    /// Turns the chain into up to thousands of small blocks without finality, with a restart and
    /// perhaps a deep reorg near the end.
    pub(super) fn extend_chain(&mut self, scenario: &mut Scenario) {
        let block_count = (LONG_CHAIN_DELIVERY_COUNT / scenario.get_node_count()).clamp(100, 5000);
        let chain = &mut scenario.chain;
        (chain.block_count, chain.block_interval_ms) = (block_count, 50);
        chain.witness_kib = WitnessSizes::Uniform(Bounds { min: 1, max: 8 });
        chain.rotation_block_count = self.choose(&[90, 1000]);
        chain.finality_lag_block_count = block_count as u64;
        let block_index = block_count * 9 / 10;
        let at_ms = block_index as i64 * chain.block_interval_ms - self.rng.random_range(0..5000);
        // Floods would take minutes to simulate for so long.
        scenario.adversaries.clear();
        scenario.faults.retain(|fault| fault.duration_ms.is_some());
        let kind = self.choose(&[FaultKind::Crash, FaultKind::CrashWipe]);
        scenario.faults.push(self.draw_restart(kind, at_ms));
        if self.rng.random() {
            let depth = self.rng.random_range(1..block_index as u64);
            scenario.reorgs.push(ReorgSection { block_index, depth, count: None, rollback: false });
        }
    }

    fn draw_restart(&mut self, kind: FaultKind, at_ms: i64) -> FaultSection {
        let fraction = Some(self.choose(&[0.2, 0.2, 0.5, 1.0]));
        FaultSection {
            kind,
            at_ms,
            duration_ms: Some(self.rng.random_range(1..=1000)),
            nodes: NodeSelection { fraction, ..NodeSelection::default() },
            rollback_ms: None,
            mbit: None,
            delay_ms: None,
        }
    }
}
