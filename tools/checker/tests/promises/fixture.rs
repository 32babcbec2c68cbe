//! Builds the history of a perfect network, for tests to damage.

use witness_checker::*;
use witness_scenario::{Effect, Plan};

/// In the perfect network every validator reads this long after the publish call starts.
pub const READ_DELAY_MS: i64 = 700;
pub const END_MS: i64 = 200_000;
pub const OTHER_CONTENT: Content = Content { len: 1, root: [0xee; 32] };

pub struct Fixture {
    scenario_toml: String,
    pub plan: Plan,
    pub records: Vec<Record>,
}

impl Fixture {
    /// Ten nodes at 1 Gbit/s; node 0 publishes 20 MiB at 0, 2, 4 and 6 s. `sections` is appended
    /// to the scenario. Its disruptions are recorded, but do not affect any delivery.
    pub fn new(sections: &str) -> Self {
        let group = "{ region = 'eu', node_count = 10, uplink_mbit = 1000, downlink_mbit = 1000 }";
        Self::with_groups(group, sections)
    }

    /// Like [`Fixture::new`], with these inline tables as the scenario's `groups`.
    pub fn with_groups(groups: &str, sections: &str) -> Self {
        let scenario_toml = format!(
            "chain = {{ block_count = 4, producer_indexes = [0], witness_kib = [20480] }}
             groups = [{groups}]
             {sections}"
        );
        let plan = Plan::parse(&scenario_toml).unwrap();
        let mut fixture = Self { scenario_toml, plan: plan.clone(), records: Vec::new() };
        let selections = plan.select_static_nodes().unwrap();
        for block in &plan.blocks {
            let content = fixture.get_content(block.sequence);
            let event = Event::PublishStarted { block: block.sequence, content };
            fixture.add_record(block.publish_ms, block.producer, event);
        }
        for node in 0..plan.nodes.len() {
            fixture.add_record(-20_000, node, Event::ProcessStarted);
            fixture.add_record(END_MS, node, Event::RunFinished);
            for update in &plan.schedule_updates {
                let time_ms = plan.get_schedule_ms(node, update, &selections);
                fixture.add_record(
                    time_ms,
                    node,
                    Event::ScheduleSubmitted { version: update.version },
                );
            }
            for block in &plan.blocks {
                let header_ms = plan.get_header_ms(node, block, &selections);
                let held_ms = block.publish_ms + READ_DELAY_MS;
                fixture.add_record(
                    header_ms,
                    node,
                    Event::HeaderSubmitted { block: block.sequence },
                );
                fixture.add_record(held_ms, node, Event::WitnessHeld { block: block.sequence });
                fixture.add_read(held_ms.max(header_ms + 10), node, block.sequence);
            }
        }
        for (disruption_index, nodes) in selections.iter().enumerate() {
            nodes.iter().for_each(|&node| fixture.add_disruption(node, disruption_index));
        }
        fixture
    }

    fn add_disruption(&mut self, node: usize, disruption_index: usize) {
        let disruption = self.plan.disruptions[disruption_index].clone();
        self.add_record(disruption.start_ms, node, Event::DisruptionStarted { disruption_index });
        if let Some(end_ms) = disruption.end_ms {
            self.add_record(end_ms, node, Event::DisruptionEnded { disruption_index });
            if matches!(disruption.effect, Effect::Fault(fault) if fault.is_crash()) {
                self.add_record(disruption.start_ms, node, Event::ProcessKilled);
                self.add_record(end_ms, node, Event::ProcessStarted);
            }
        }
    }

    pub fn get_content(&self, block: usize) -> Content {
        Content { len: self.plan.blocks[block].witness_len, root: [block as u8; 32] }
    }

    pub fn add_record(&mut self, time_ms: i64, node: usize, event: Event) {
        self.records.push(Record { time_us: time_ms * 1000, node, event });
    }

    pub fn add_read(&mut self, time_ms: i64, node: usize, block: usize) {
        let content = self.get_content(block);
        self.add_record(
            time_ms,
            node,
            Event::WitnessRead { block, client: Client::Validator, content },
        );
    }

    pub fn remove_read(&mut self, node: usize, sequence: usize) {
        self.records.retain(|record| {
            record.node != node
                || !matches!(record.event, Event::WitnessRead { block, .. } if block == sequence)
        });
    }

    /// Removes both the read and the relay's claim to hold the witness.
    pub fn remove_delivery(&mut self, node: usize, block: usize) {
        self.remove_read(node, block);
        self.records.retain(|it| it.node != node || it.event != Event::WitnessHeld { block });
    }

    pub fn move_read(&mut self, time_ms: i64, node: usize, block: usize) {
        self.remove_read(node, block);
        self.add_read(time_ms, node, block);
    }

    pub fn try_build_report(&self) -> Result<Report, CheckError> {
        let scenario_toml = self.scenario_toml.clone();
        let manifest = Manifest { scenario_toml, backend: "sim".into(), origin_unix_ms: 0 };
        check_history(&History::new(manifest, self.records.clone()))
    }

    pub fn build_report(&self) -> Report {
        self.try_build_report().unwrap()
    }

    pub fn list_due_counts(&self) -> Vec<usize> {
        self.build_report().blocks.iter().map(|block| block.due_node_count).collect()
    }

    #[track_caller]
    pub fn assert_rules(&self, expected: &[Rule]) {
        let violations = self.build_report().violations;
        let rules: Vec<Rule> = violations.iter().map(|violation| violation.rule).collect();
        assert_eq!(rules, expected, "{violations:#?}");
    }
}

/// Returns a fault on the nodes `indexes`, with the comma-separated `keys`.
pub fn build_fault(kind: &str, indexes: &[usize], keys: &str) -> String {
    format!(
        "[[faults]]\nkind = '{kind}'\nnodes.indexes = {indexes:?}\n{}\n",
        keys.replace(", ", "\n")
    )
}

pub fn build_adversary(kind: &str, indexes: &[usize], at_ms: i64) -> String {
    format!("[[adversaries]]\nkind = '{kind}'\nnodes.indexes = {indexes:?}\nat_ms = {at_ms}\n")
}

/// Returns a producer fault at block 1, which is published at 2 s.
pub fn build_producer_fault(kind: &str, key: &str) -> String {
    format!("[[producer_faults]]\nkind = '{kind}'\nblock_index = 1\n{key}\n")
}
