//! P5: a node that was removed from the roster stays out, also when the others restart.

use crate::due::RECOVERY_US;
use crate::run::{NodeTimeline, Run};
use crate::violation::Violations;
use crate::{NodeIndex, Rule};

pub(crate) fn check_admission(run: &Run, violations: &mut Violations) {
    for node in 0..run.nodes.len() {
        let Some(removed_us) = find_removal_us(run, node) else { continue };
        let block = run.blocks.iter().position(|block| {
            block.publish_us > Some(removed_us + RECOVERY_US)
                && block.deliveries[node].held_us.is_some()
        });
        if let Some(block) = block {
            let name = run.describe_block(block);
            let detail = format!("{name}: node {node} got the witness after its removal");
            violations.add_violation(Rule::RemovedNodeAdmitted, detail);
        }
    }
}

/// Without finality, a relay also admits the previous roster. So this returns when every other relay
/// had the last two rosters, if both omit `node` and apply at once. It returns `None` if the node
/// has another way in: an observer slot, a private peer, an adversary, or a relay that has lost its rosters.
fn find_removal_us(run: &Run, node: NodeIndex) -> Option<i64> {
    let (plan, rosters) = (run.plan, &run.plan.scenario.rosters);
    let is_removed = (rosters.len().checked_sub(2)?..rosters.len())
        .all(|index| plan.is_omitted(node, index) && rosters[index].effective_height == 0);
    let is_reliable = |it: &NodeTimeline| it.adversary.is_none() && it.disk_losses_us.is_empty();
    if !is_removed
        || plan.scenario.relay.observer_slots > Some(0)
        || !plan.nodes[node].private_peers.is_empty()
        || !run.nodes.iter().all(is_reliable)
    {
        return None;
    }
    let others = plan.nodes.iter().filter(|other| !other.is_private && other.index != node);
    let version = rosters.len() as u64;
    let times_us = others.map(|other| run.nodes[other.index].rosters_us.get(&version).copied());
    times_us.collect::<Option<Vec<_>>>()?.into_iter().max()
}
