//! Which settings each backend of real processes can apply. No setting is ever ignored.

use anyhow::{Context, Result, ensure};
use witness_scenario::{Effect, Fault, Plan};

use crate::cli::Backend;

pub const SLOW_START_SYSCTL: &str = "/proc/sys/net/ipv4/tcp_slow_start_after_idle";

/// Fails with the list of the settings that `backend` cannot apply.
pub fn check_support(plan: &Plan, backend: Backend, has_external_links: bool) -> Result<()> {
    let keys = list_unsupported_keys(plan, backend, has_external_links);
    let advice = match backend {
        Backend::Hosts if !has_external_links => {
            "pass --external-links if link conditions are applied from outside"
        }
        Backend::Local => "--backend sim applies every setting, and netns all but delays",
        _ => "--backend sim applies every setting",
    };
    let name = backend.get_name();
    ensure!(keys.is_empty(), "the {name} backend cannot apply {}: {advice}", keys.join(", "));
    // Each namespace has its own value of this setting.
    match plan.scenario.transport.slow_start_after_idle {
        Some(expected) if backend != Backend::Netns => check_slow_start_setting(name, expected),
        _ => Ok(()),
    }
}

fn list_unsupported_keys(plan: &Plan, backend: Backend, has_external_links: bool) -> Vec<String> {
    let scenario = &plan.scenario;
    let applies_caps_and_loss = backend == Backend::Netns || has_external_links;
    let mut keys = Vec::new();
    let mut reject_if = |is_unsupported: bool, key: &str| {
        if is_unsupported {
            keys.push(key.to_owned());
        }
    };

    reject_if(plan.nodes.iter().any(|node| !node.has_extensions), "base_protocol_fraction");
    reject_if(scenario.chain.resends_roots, "resends_roots");
    reject_if(scenario.reorgs.iter().any(|reorg| reorg.rollback), "rollback");
    if !applies_caps_and_loss {
        let (groups, links) = (&scenario.groups, &scenario.links);
        reject_if(groups.iter().any(|group| group.uplink_mbit.is_some()), "uplink_mbit");
        reject_if(groups.iter().any(|group| group.downlink_mbit.is_some()), "downlink_mbit");
        reject_if(links.iter().any(|link| link.loss_percent > 0.0), "loss_percent");
    }
    if !has_external_links {
        reject_if(scenario.groups.iter().any(|group| group.cpu_speed.is_some()), "cpu_speed");
        reject_if(scenario.groups.iter().any(|group| group.core_count.is_some()), "core_count");
        reject_if(scenario.groups.iter().any(|group| group.tunnel == Some(true)), "tunnel");
        reject_if(!scenario.hosts.is_empty(), "hosts");
        reject_if(scenario.links.iter().any(|link| link.rtt_ms > 0.0), "rtt_ms");
        reject_if(scenario.links.iter().any(|link| link.jitter_ms > 0.0), "jitter_ms");
    }
    for disruption in &plan.disruptions {
        let is_link_fault = matches!(
            disruption.effect,
            Effect::Fault(Fault::Partition | Fault::PartitionOutbound | Fault::Throttle { .. })
        );
        let key = format!("{} ({})", disruption.key, disruption.effect.get_name());
        let needs_simulator = matches!(
            disruption.effect,
            Effect::Fault(
                Fault::PauseClock | Fault::DelayPaths { .. } | Fault::PoliceUplink { .. }
            )
        );
        reject_if(needs_simulator || (is_link_fault && !applies_caps_and_loss), &key);
    }
    if backend == Backend::Hosts {
        // No host sees the whole network, so the hosts could not agree on the nodes.
        let disruptions = plan.disruptions.iter().map(|disruption| &disruption.selection);
        let mut selections = disruptions.chain(scenario.readers.iter().map(|reader| &reader.nodes));
        reject_if(selections.any(|selection| selection.select.is_some()), "nodes.select");
    }
    keys
}

fn check_slow_start_setting(backend_name: &str, expected: bool) -> Result<()> {
    let value = std::fs::read_to_string(SLOW_START_SYSCTL).context(SLOW_START_SYSCTL)?;
    ensure!(
        (value.trim() != "0") == expected,
        "the {backend_name} backend cannot apply transport.slow_start_after_idle = {expected}: \
         set net.ipv4.tcp_slow_start_after_idle to {} on this host",
        u8::from(expected)
    );
    Ok(())
}
