//! The simulated hardware of each node: its group's values, and the `[[hosts]]` sections over them.

use rand::Rng;

use crate::error::require;
use crate::random::derive_rng;
use crate::validation::{check_cpu, check_range, validate_selection};
use crate::{GroupSection, Plan, Scenario, ScenarioError};

/// A host that never runs would stop the simulation.
const STEAL_PERCENT_MAX: f64 = 95.0;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Hardware {
    pub core_count: u64,
    /// Divides every CPU cost. The reference host has 1.
    pub cpu_speed: f64,
    pub has_tunnel: bool,
    /// The share of a median second in which the hypervisor runs none of the cores, from 0 to 1.
    pub steal_share: f64,
    /// Selects the simulator's detailed CPU costs. Any `[[hosts]]` section sets it for every node.
    pub has_detailed_costs: bool,
}

impl From<&GroupSection> for Hardware {
    fn from(group: &GroupSection) -> Self {
        Self {
            core_count: group.core_count.unwrap_or(2),
            cpu_speed: group.cpu_speed.unwrap_or(1.0),
            has_tunnel: group.tunnel.unwrap_or(false),
            steal_share: 0.0,
            has_detailed_costs: false,
        }
    }
}

pub(crate) fn validate_hosts(scenario: &Scenario) -> Result<(), ScenarioError> {
    for (index, section) in scenario.hosts.iter().enumerate() {
        let key = |name: &str| format!("hosts[{index}].{name}");
        if let Some(selection) = &section.nodes {
            require!(!section.producers, key("producers"), "cannot be combined with nodes");
            require!(selection.select.is_none(), key("nodes.select"), "does not apply to hosts");
            validate_selection(scenario, &key("nodes"), selection)?;
        }
        check_cpu(key, section.core_count, section.cpu_speed)?;
        if let Some(percent) = section.steal_percent {
            check_range(&key("steal_percent.min"), percent.min, 0.0, STEAL_PERCENT_MAX)?;
            check_range(&key("steal_percent.max"), percent.max, percent.min, STEAL_PERCENT_MAX)?;
        }
    }
    Ok(())
}

impl Plan {
    /// Returns the hardware of each node. A later `[[hosts]]` section overrides an earlier one.
    pub fn list_hardware(&self) -> Vec<Hardware> {
        let groups = self.nodes.iter().map(|node| &self.scenario.groups[node.group_index]);
        let has_detailed_costs = !self.scenario.hosts.is_empty();
        let mut hardware: Vec<_> =
            groups.map(|group| Hardware { has_detailed_costs, ..group.into() }).collect();
        for (index, section) in self.scenario.hosts.iter().enumerate() {
            let key = format!("hosts[{index}]");
            let nodes = match &section.nodes {
                Some(selection) => self.select_any_nodes(&key, selection, &Default::default()),
                None => (0..self.nodes.len())
                    .filter(|&node| !section.producers || self.is_producer(node))
                    .collect(),
            };
            for node in nodes {
                let host = &mut hardware[node];
                host.core_count = section.core_count.unwrap_or(host.core_count);
                host.cpu_speed = section.cpu_speed.unwrap_or(host.cpu_speed);
                host.has_tunnel = section.tunnel.unwrap_or(host.has_tunnel);
                if let Some(percent) = section.steal_percent {
                    let mut rng = derive_rng(self.scenario.seed, "steal share", &[index, node]);
                    host.steal_share = rng.random_range(percent.min..=percent.max) / 100.0;
                }
            }
        }
        hardware
    }
}
