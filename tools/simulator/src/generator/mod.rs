//! Random small scenarios that combine every topology, fault, adversary and producer fault.

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use witness_scenario::{
    AdversaryKind, AdversarySection, Bounds, ChainSection, CongestionControl, FaultKind,
    FaultSection, GroupSection, LinkSection, NodeSelection, Plan, ProducerFaultKind,
    ProducerFaultSection, ReaderSection, RelaySection, Scenario, SelectionOrder, TopologyKind,
    TopologySection, TransportSection, WitnessSizes,
};

mod chain_state;

const REGIONS: [&str; 3] = ["eu", "us", "ap"];

/// Less than a roster node's heartbeats need. Such a throttle always ends, and the node must recover.
const SUB_HEARTBEAT_MBIT: f64 = 0.5;

const FLOODER_COUNT_MAX: f64 = 8.0;

/// Returns a valid scenario that depends only on `seed`.
pub fn generate_scenario(seed: u64) -> Scenario {
    draw_valid_scenario(seed, false)
}

/// Returns the scenario of `seed` with its random `header_delay_ms`, if it has a long run of
/// siblings. [`generate_scenario`] posts the headers of such a run before its announcements.
pub fn generate_early_sibling_scenario(seed: u64) -> Option<Scenario> {
    Some(draw_valid_scenario(seed, true)).filter(|scenario| *scenario != generate_scenario(seed))
}

fn draw_valid_scenario(seed: u64, keeps_header_delay: bool) -> Scenario {
    let mut generator = Generator { rng: ChaCha8Rng::seed_from_u64(seed), keeps_header_delay };
    loop {
        // Some draws are contradictory, such as a region whose only node must both fail and produce.
        if let Ok(plan) = Plan::resolve(generator.draw_scenario(seed)) {
            return plan.scenario;
        }
    }
}

struct Generator {
    rng: ChaCha8Rng,
    keeps_header_delay: bool,
}

impl Generator {
    /// A value that is listed twice is twice as likely.
    fn choose<T: Copy>(&mut self, values: &[T]) -> T {
        *values.choose(&mut self.rng).expect("every list of choices has an entry")
    }

    fn draw_list<T>(&mut self, lengths: &[usize], mut draw: impl FnMut(&mut Self) -> T) -> Vec<T> {
        (0..self.choose(lengths)).map(|_| draw(self)).collect()
    }

    fn draw_scenario(&mut self, seed: u64) -> Scenario {
        let topology = self.draw_topology();
        let groups = self.draw_groups(topology.kind);
        let mut scenario = Scenario {
            name: format!("random-{seed}"),
            // TOML integers are signed.
            seed: seed & i64::MAX as u64,
            chain: self.draw_chain(),
            transport: TransportSection {
                congestion_control: self.choose(&[
                    CongestionControl::Auto,
                    CongestionControl::Auto,
                    CongestionControl::Cubic,
                    CongestionControl::Bbr,
                ]),
                slow_start_after_idle: self.choose(&[None, Some(false)]),
            },
            relay: RelaySection {
                memory_cache_mib: self.choose(&[None, None, Some(16)]),
                disk_cache_mib: self.choose(&[None, None, Some(0), Some(16)]),
                max_witness_mib: None,
                observer_slots: None,
                base_protocol_fraction: self.choose(&[None, None, None, Some(0.5), Some(1.0)]),
            },
            links: self.draw_links(groups.len()),
            topology,
            groups,
            ..Scenario::default()
        };
        scenario.faults = self.draw_list(&[0, 1, 1, 2, 3, 5], |it| it.draw_fault(&scenario));
        scenario.adversaries = self.draw_list(&[0, 0, 1, 1, 2], |it| it.draw_adversary(&scenario));
        scenario.producer_faults =
            self.draw_list(&[0, 0, 1, 1, 2], |it| it.draw_producer_fault(&scenario));
        scenario.readers = self.draw_list(&[0, 1], |it| ReaderSection {
            nodes: NodeSelection {
                fraction: Some(it.choose(&[0.1, 0.5])),
                ..NodeSelection::default()
            },
            requests_per_s: it.choose(&[0.5, 2.0]),
            zipf_exponent: it.choose(&[0.0, 1.2]),
            recent_block_count: 16,
        });
        match self.rng.random_range(0..100) {
            0..10 => self.add_reorg(&mut scenario),
            10..25 if scenario.topology.kind == TopologyKind::Managed => {
                self.add_rosters(&mut scenario);
            }
            25..30 => self.add_restore(&mut scenario),
            31..36 if scenario.topology.kind == TopologyKind::Managed => {
                self.add_observers(&mut scenario);
            }
            30 => self.extend_chain(&mut scenario),
            36..44 => self.add_rollback(&mut scenario),
            // All other runs resend no roots, so that catch-up alone must keep each choice.
            44..48 => {
                self.add_restore(&mut scenario);
                scenario.chain.resends_roots = true;
            }
            _ => {}
        }
        scenario
    }

    fn draw_topology(&mut self) -> TopologySection {
        let kind = self.choose(&[
            TopologyKind::Managed,
            TopologyKind::Managed,
            TopologyKind::Managed,
            TopologyKind::Random,
            TopologyKind::Random,
            TopologyKind::Line,
        ]);
        TopologySection {
            kind,
            degree: (kind == TopologyKind::Random).then(|| self.rng.random_range(2..=6)),
            sentry_fraction: self.choose(&[0.0, 0.0, 0.0, 0.2, 0.4]),
            headerless_sentries: self.rng.random_bool(0.3),
        }
    }

    fn draw_groups(&mut self, kind: TopologyKind) -> Vec<GroupSection> {
        // In a region of 50 nodes, not all are neighbors.
        let node_count_max = match kind {
            TopologyKind::Managed => self.choose(&[4, 4, 8, 8, 8, 16, 16, 50]),
            TopologyKind::Random => 10,
            TopologyKind::Line => 4,
        };
        let region_count = self.rng.random_range(1..=REGIONS.len());
        let draw_group = |region: &&str| {
            let mbit =
                self.choose(&[Some(1000.0), Some(1000.0), Some(200.0), Some(10_000.0), None]);
            GroupSection {
                region: (*region).to_owned(),
                node_count: self.rng.random_range(1..=node_count_max),
                uplink_mbit: mbit,
                downlink_mbit: mbit,
                claimed_uplink_mbit: self.choose(&[
                    None,
                    None,
                    None,
                    None,
                    Some(100.0),
                    Some(10_000.0),
                ]),
                ..GroupSection::default()
            }
        };
        REGIONS[..region_count].iter().map(draw_group).collect()
    }

    fn draw_links(&mut self, region_count: usize) -> Vec<LinkSection> {
        let (jitter_ms, loss_percent) =
            (self.choose(&[0.0, 0.0, 1.0, 10.0]), self.choose(&[0.0, 0.0, 0.0, 0.01, 0.1]));
        let pairs = (0..region_count)
            .flat_map(|first| (first..region_count).map(move |second| (first, second)));
        let draw_link = |(first, second): (usize, usize)| LinkSection {
            between: [REGIONS[first].to_owned(), REGIONS[second].to_owned()],
            rtt_ms: self.choose(if first == second {
                &[0.0, 2.0, 16.0]
            } else {
                &[18.0, 93.0, 227.0]
            }),
            jitter_ms,
            loss_percent,
        };
        pairs.map(draw_link).collect()
    }

    fn draw_chain(&mut self) -> ChainSection {
        let size_kib_max = self.choose(&[1, 200, 1024, 1024, 4096]);
        let (min, max) = self.choose(&[(0, 0), (0, 300), (-500, 500), (0, 3000)]);
        ChainSection {
            block_count: self.rng.random_range(2..=8),
            block_interval_ms: self.choose(&[2000, 2000, 1000]),
            rotation_block_count: self.choose(&[1, 2, 3, 20]),
            witness_kib: WitnessSizes::Uniform(Bounds { min: 1, max: size_kib_max }),
            header_delay_ms: Bounds { min, max },
            schedule_lead_ms: self.choose(&[10_000, 2000, 100]),
            finality_lag_block_count: self.choose(&[32, 32, 2]),
            ..ChainSection::default()
        }
    }

    /// Half of the times fall within the first 300 ms of a block.
    fn draw_time_ms(&mut self, chain: &ChainSection) -> i64 {
        let offset_ms_max = self.choose(&[300, chain.block_interval_ms]);
        let block_index = self.rng.random_range(-1..chain.block_count as i64);
        block_index * chain.block_interval_ms + self.rng.random_range(0..offset_ms_max)
    }

    fn draw_selection(&mut self, scenario: &Scenario) -> NodeSelection {
        if self.rng.random_bool(0.3) {
            let index = self.rng.random_range(0..scenario.get_node_count());
            return NodeSelection { indexes: Some(vec![index]), ..NodeSelection::default() };
        }
        let group = &scenario.groups[self.rng.random_range(0..scenario.groups.len())];
        NodeSelection {
            follower_group: None,
            fraction: Some(self.choose(&[0.05, 0.1, 0.1, 0.2, 0.2, 0.5])),
            region: self.rng.random_bool(0.2).then(|| group.region.clone()),
            select: self.choose(&[
                None,
                None,
                Some(SelectionOrder::Busiest),
                Some(SelectionOrder::ProducerNeighbors),
            ]),
            indexes: None,
        }
    }

    fn draw_fault(&mut self, scenario: &Scenario) -> FaultSection {
        use FaultKind::*;
        let kind = self.choose(&[
            Crash,
            CrashWipe,
            CrashCorrupt,
            CrashRollback,
            Pause,
            Partition,
            PartitionOutbound,
            DiskFull,
            Throttle,
            DelayHeaders,
            DelaySchedule,
        ]);
        let duration_ms_max = self.choose(&[500, 3000, 12_000]);
        let mbit = (kind == Throttle).then(|| self.choose(&[SUB_HEARTBEAT_MBIT, 10.0, 100.0]));
        let has_end = self.rng.random_bool(0.8) || mbit == Some(SUB_HEARTBEAT_MBIT);
        FaultSection {
            kind,
            at_ms: self.draw_time_ms(&scenario.chain),
            duration_ms: has_end.then(|| self.rng.random_range(1..=duration_ms_max)),
            nodes: self.draw_selection(scenario),
            rollback_ms: (kind == CrashRollback).then(|| self.rng.random_range(1..=8000)),
            mbit,
            delay_ms: matches!(kind, DelayHeaders | DelaySchedule)
                .then(|| self.choose(&[100, 5000, 12_000])),
        }
    }

    fn draw_adversary(&mut self, scenario: &Scenario) -> AdversarySection {
        use AdversaryKind::*;
        let kind = self.choose(&[
            CorruptChunks,
            Withhold,
            Trickle,
            ForgeAnnouncements,
            ReplayAnnouncements,
            FloodInvalid,
            FloodRequests,
            FillSlots,
        ]);
        let mut nodes = self.draw_selection(scenario);
        // Every flood message is an event, so many flooders would take minutes.
        if matches!(kind, ReplayAnnouncements | FloodInvalid | FloodRequests) {
            let fraction_max = FLOODER_COUNT_MAX / scenario.get_node_count() as f64;
            nodes.fraction = nodes.fraction.map(|fraction| fraction.min(fraction_max));
        }
        AdversarySection {
            kind,
            nodes,
            at_ms: if self.rng.random() { 0 } else { self.draw_time_ms(&scenario.chain) },
            mbit: (kind == Trickle).then(|| self.choose(&[0.1, 1.0, 20.0])),
        }
    }

    fn draw_producer_fault(&mut self, scenario: &Scenario) -> ProducerFaultSection {
        use ProducerFaultKind::*;
        let kind = self.choose(&[
            InvalidWitness,
            BogusCommitment,
            Equivocate,
            WithholdWitness,
            FloodCommitments,
            Failover,
            CrashAfterPublish,
            FutureHeight,
            SkipPublish,
        ]);
        ProducerFaultSection {
            kind,
            block_index: self.rng.random_range(0..scenario.chain.block_count),
            served_fraction: (kind == WithholdWitness).then(|| self.choose(&[0.0, 0.5, 0.99, 1.0])),
            count: match kind {
                FloodCommitments => Some(self.choose(&[3, 30, 300])),
                FutureHeight => Some(self.choose(&[1, 100, 10_000])),
                _ => None,
            },
            after_ms: matches!(kind, Failover | CrashAfterPublish).then(|| {
                let after_ms_max = self.choose(&[20, 300, 4000]);
                self.rng.random_range(1..=after_ms_max)
            }),
        }
    }
}
