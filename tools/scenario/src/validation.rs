//! Range and reference checks. The parameters of a `kind` are checked where it is resolved.

use std::collections::BTreeSet;
use std::fmt::Display;

use witness_protocol::limits::DEFAULT_MAX_WITNESS_BYTES;

use crate::error::require;
use crate::followers::{check_follower_group, validate_follower_groups};
use crate::hosts::validate_hosts;
use crate::{NodeSelection, Scenario, ScenarioError, TopologyKind, WitnessSizes};

const NODE_COUNT_MAX: usize = 100_000;
const BLOCK_COUNT_MAX: usize = 1_000_000;
/// Thirty days. Keeps every sum of times far from overflow.
pub(crate) const TIME_MS_MAX: i64 = 30 * 24 * 3600 * 1000;
const DEFAULT_MAX_WITNESS_MIB: u64 = DEFAULT_MAX_WITNESS_BYTES >> 20;
const SIZE_MIB_MAX: u64 = 1 << 24;

/// Returns `value` if it lies in `min..=max`. NaN never does.
pub(crate) fn check_range<T: PartialOrd + Display>(
    key: &str,
    value: T,
    min: T,
    max: T,
) -> Result<T, ScenarioError> {
    require!(value >= min && value <= max, key, "{value} is out of range: expected {min} to {max}");
    Ok(value)
}

pub(crate) fn check_rate(key: &str, mbit: f64) -> Result<f64, ScenarioError> {
    check_range(key, mbit, 0.001, 1_000_000.0)
}

/// `get_key` returns the full key for a name in the section.
pub(crate) fn check_cpu(
    get_key: impl Fn(&str) -> String,
    core_count: Option<u64>,
    cpu_speed: Option<f64>,
) -> Result<(), ScenarioError> {
    core_count.map(|it| check_range(&get_key("core_count"), it, 1, 1024)).transpose()?;
    cpu_speed.map(|it| check_range(&get_key("cpu_speed"), it, 0.01, 100.0)).transpose()?;
    Ok(())
}

pub(crate) fn validate_scenario(scenario: &Scenario) -> Result<(), ScenarioError> {
    validate_groups(scenario)?;
    validate_follower_groups(scenario)?;
    validate_hosts(scenario)?;
    validate_links(scenario)?;
    validate_topology(scenario)?;
    validate_relay(scenario)?;
    validate_chain(scenario)?;
    validate_rosters(scenario)?;
    scenario.deadline_ms.map(|it| check_range("deadline_ms", it, 100, 600_000)).transpose()?;
    for (key, selection) in list_selections(scenario) {
        validate_selection(scenario, &key, selection)?;
    }
    for (index, reader) in scenario.readers.iter().enumerate() {
        let key = |name| format!("readers[{index}].{name}");
        check_range(&key("requests_per_s"), reader.requests_per_s, 0.001, 1000.0)?;
        check_range(&key("zipf_exponent"), reader.zipf_exponent, 0.0, 100.0)?;
        check_range(&key("recent_block_count"), reader.recent_block_count, 1, 10_000)?;
    }
    Ok(())
}

/// Returns each `nodes` table whose `indexes` never produce, with its key.
pub(crate) fn list_selections(scenario: &Scenario) -> Vec<(String, &NodeSelection)> {
    let faults = scenario.faults.iter().map(|section| ("faults", &section.nodes));
    let adversaries = scenario.adversaries.iter().map(|section| ("adversaries", &section.nodes));
    let readers = scenario.readers.iter().map(|section| ("readers", &section.nodes));
    (faults.enumerate().chain(adversaries.enumerate()).chain(readers.enumerate()))
        .map(|(index, (table, selection))| (format!("{table}[{index}].nodes"), selection))
        .collect()
}

fn check_region(scenario: &Scenario, key: &str, region: &str) -> Result<(), ScenarioError> {
    let regions: BTreeSet<&str> = scenario.groups.iter().map(|group| &*group.region).collect();
    require!(regions.contains(region), key, "region {region:?} is not one of {regions:?}");
    Ok(())
}

fn check_indexes(scenario: &Scenario, key: &str, indexes: &[usize]) -> Result<(), ScenarioError> {
    require!(!indexes.is_empty(), key, "the list is empty");
    let index_max = scenario.get_node_count() - 1;
    indexes.iter().try_for_each(|&index| check_range(key, index, 0, index_max).map(drop))
}

fn validate_groups(scenario: &Scenario) -> Result<(), ScenarioError> {
    for (index, group) in scenario.groups.iter().enumerate() {
        let key = |name: &str| format!("groups[{index}].{name}");
        require!(!group.region.is_empty(), key("region"), "the name is empty");
        check_range(&key("node_count"), group.node_count, 1, NODE_COUNT_MAX)?;
        for (name, rate) in [
            ("uplink_mbit", group.uplink_mbit),
            ("downlink_mbit", group.downlink_mbit),
            ("claimed_uplink_mbit", group.claimed_uplink_mbit),
        ] {
            rate.map(|mbit| check_rate(&key(name), mbit)).transpose()?;
        }
        check_cpu(key, group.core_count, group.cpu_speed)?;
    }
    check_range("total node_count of groups", scenario.get_node_count(), 2, NODE_COUNT_MAX)?;
    Ok(())
}

fn validate_links(scenario: &Scenario) -> Result<(), ScenarioError> {
    let mut pairs = BTreeSet::new();
    for (index, link) in scenario.links.iter().enumerate() {
        let key = |name| format!("links[{index}].{name}");
        let [first, second] = &link.between;
        check_region(scenario, &key("between"), first)?;
        check_region(scenario, &key("between"), second)?;
        require!(
            pairs.insert((first.min(second), first.max(second))),
            key("between"),
            "an earlier link already joins {first:?} and {second:?}"
        );
        check_range(&key("rtt_ms"), link.rtt_ms, 0.0, 60_000.0)?;
        check_range(&key("jitter_ms"), link.jitter_ms, 0.0, 60_000.0)?;
        check_range(&key("loss_percent"), link.loss_percent, 0.0, 100.0)?;
    }
    Ok(())
}

fn validate_topology(scenario: &Scenario) -> Result<(), ScenarioError> {
    let topology = &scenario.topology;
    check_range("topology.sentry_fraction", topology.sentry_fraction, 0.0, 1.0)?;
    if topology.kind == TopologyKind::Random {
        require!(topology.degree.is_some(), "topology.degree", "required by kind \"random\"");
    } else {
        require!(topology.degree.is_none(), "topology.degree", "applies only to kind \"random\"");
    }
    Ok(())
}

fn validate_rosters(scenario: &Scenario) -> Result<(), ScenarioError> {
    let mut previous_ms = -TIME_MS_MAX;
    for (index, roster) in scenario.rosters.iter().enumerate() {
        let key = |name| format!("rosters[{index}].{name}");
        let is_managed = scenario.topology.kind == TopologyKind::Managed;
        require!(is_managed, "rosters", "applies only to topology.kind \"managed\"");
        if !roster.omitted_indexes.is_empty() {
            check_indexes(scenario, &key("omitted_indexes"), &roster.omitted_indexes)?;
        }
        if index == 0 {
            require!(
                (roster.at_ms, roster.effective_height) == (0, 0),
                "rosters[0]",
                "at_ms and effective_height do not apply to the roster that the nodes start with"
            );
        } else {
            previous_ms = check_range(&key("at_ms"), roster.at_ms, previous_ms, TIME_MS_MAX)?;
        }
    }
    Ok(())
}

fn validate_relay(scenario: &Scenario) -> Result<(), ScenarioError> {
    let relay = &scenario.relay;
    check_range("relay.observer_slots", relay.observer_slots.unwrap_or(0), 0, 256)?;
    let base_protocol_fraction = relay.base_protocol_fraction.unwrap_or(0.0);
    check_range("relay.base_protocol_fraction", base_protocol_fraction, 0.0, 1.0)?;
    for (key, size_mib, min) in [
        ("relay.memory_cache_mib", scenario.relay.memory_cache_mib, 1),
        ("relay.disk_cache_mib", scenario.relay.disk_cache_mib, 0),
        ("relay.max_witness_mib", scenario.relay.max_witness_mib, 1),
    ] {
        size_mib.map(|size_mib| check_range(key, size_mib, min, SIZE_MIB_MAX)).transpose()?;
    }
    Ok(())
}

fn validate_chain(scenario: &Scenario) -> Result<(), ScenarioError> {
    let chain = &scenario.chain;
    check_range("chain.block_count", chain.block_count, 1, BLOCK_COUNT_MAX)?;
    check_range("chain.block_interval_ms", chain.block_interval_ms, 1, TIME_MS_MAX)?;
    check_range("chain.rotation_block_count", chain.rotation_block_count, 1, BLOCK_COUNT_MAX)?;
    check_range("chain.execution_ms", chain.execution_ms, 0, TIME_MS_MAX)?;
    check_range("chain.schedule_lead_ms", chain.schedule_lead_ms, 0, TIME_MS_MAX)?;
    let delay = chain.header_delay_ms;
    check_range("chain.header_delay_ms.min", delay.min, -TIME_MS_MAX, TIME_MS_MAX)?;
    check_range("chain.header_delay_ms.max", delay.max, delay.min, TIME_MS_MAX)?;
    validate_witness_sizes(scenario)?;
    validate_producers(scenario)
}

fn validate_witness_sizes(scenario: &Scenario) -> Result<(), ScenarioError> {
    let key = "chain.witness_kib";
    let sizes_kib = match &scenario.chain.witness_kib {
        WitnessSizes::Cycled(sizes_kib) => sizes_kib.clone(),
        WitnessSizes::Uniform(bounds) => {
            require!(
                bounds.min <= bounds.max,
                key,
                "min {} exceeds max {}",
                bounds.min,
                bounds.max
            );
            vec![bounds.min, bounds.max]
        }
    };
    require!(!sizes_kib.is_empty(), key, "the list is empty");
    let limit_mib = scenario.relay.max_witness_mib.unwrap_or(DEFAULT_MAX_WITNESS_MIB);
    for size_kib in sizes_kib {
        require!(
            (1..=limit_mib * 1024).contains(&size_kib),
            key,
            "{size_kib} is out of range: expected 1 to {} (relay.max_witness_mib is {limit_mib})",
            limit_mib * 1024
        );
    }
    Ok(())
}

fn validate_producers(scenario: &Scenario) -> Result<(), ScenarioError> {
    let chain = &scenario.chain;
    if let Some(regions) = &chain.producer_regions {
        let key = "chain.producer_regions";
        require!(!regions.is_empty(), key, "the list is empty");
        regions.iter().try_for_each(|region| check_region(scenario, key, region))?;
    }
    if let Some(indexes) = &chain.producer_indexes {
        let key = "chain.producer_indexes";
        require!(
            chain.producer_regions.is_none() && chain.private_producers.is_none(),
            key,
            "cannot be combined with producer_regions or private_producers"
        );
        check_indexes(scenario, key, indexes)?;
    }
    Ok(())
}

pub(crate) fn validate_selection(
    scenario: &Scenario,
    key: &str,
    selection: &NodeSelection,
) -> Result<(), ScenarioError> {
    match selection {
        NodeSelection {
            indexes: Some(indexes),
            fraction: None,
            region: None,
            follower_group: None,
            select: None,
        } => check_indexes(scenario, &format!("{key}.indexes"), indexes),
        NodeSelection {
            indexes: None, fraction: Some(fraction), region, follower_group, ..
        } => {
            check_follower_group(&scenario.follower_groups, key, follower_group.as_deref())?;
            check_range(&format!("{key}.fraction"), *fraction, 0.0, 1.0)?;
            region.iter().try_for_each(|name| check_region(scenario, key, name))
        }
        _ => Err(ScenarioError::new(
            key,
            "expected indexes alone, or fraction with an optional region, follower_group and select",
        )),
    }
}

/// The optional keys of one section. Each kind takes the keys that it needs; the rest are errors.
pub(crate) struct KindParameters {
    section: String,
    unused_names: Vec<&'static str>,
}

impl KindParameters {
    /// `keys` has each optional key's name and whether the section sets it.
    pub(crate) fn new(section: String, keys: &[(&'static str, bool)]) -> Self {
        let unused_names = keys.iter().filter(|key| key.1).map(|key| key.0).collect();
        Self { section, unused_names }
    }

    pub(crate) fn get_key(&self, name: &str) -> String {
        format!("{}.{name}", self.section)
    }

    pub(crate) fn take_value<T>(
        &mut self,
        name: &str,
        value: Option<T>,
        check: impl FnOnce(&str, T) -> Result<T, ScenarioError>,
    ) -> Result<T, ScenarioError> {
        self.unused_names.retain(|unused| *unused != name);
        let key = self.get_key(name);
        check(&key, value.ok_or_else(|| ScenarioError::new(&key, "required by this kind"))?)
    }

    pub(crate) fn reject_unused(&self) -> Result<(), ScenarioError> {
        match self.unused_names.first() {
            Some(name) => Err(ScenarioError::new(self.get_key(name), "not used by this kind")),
            None => Ok(()),
        }
    }
}

pub(crate) fn check_duration(key: &str, duration_ms: i64) -> Result<i64, ScenarioError> {
    check_range(key, duration_ms, 0, TIME_MS_MAX)
}
