//! Follower groups behind the validators of a case. Its disruptions take the same fraction of each.

use rand::Rng;
use rand::seq::IndexedRandom;
use witness_scenario::{FollowerGroupSection, GroupSection, Scenario};

use super::networks::apportion_count;

/// Each group, and the one that feeds it.
const GROUPS: [(&str, Option<&str>); 3] =
    [("local", None), ("global", None), ("fed", Some("global"))];
/// The group and the weight of each set of followers that shares a region.
const PARTS: [(&str, f64); 5] =
    [("local", 2.0), ("global", 3.0), ("global", 2.0), ("global", 1.0), ("fed", 2.0)];

pub fn add_follower_groups(scenario: &mut Scenario, follower_count: usize, rng: &mut impl Rng) {
    let validators = scenario.groups.clone();
    let node_counts = apportion_count(follower_count, &PARTS.map(|(_, weight)| weight));
    for ((name, _), node_count) in PARTS.into_iter().zip(node_counts) {
        let host = validators.choose(rng).expect("a network has a region").clone();
        let follower_group = Some(name.to_owned());
        scenario.groups.push(GroupSection { node_count, follower_group, ..host });
    }
    scenario.follower_groups.extend(GROUPS.map(|(name, upstream)| FollowerGroupSection {
        name: name.to_owned(),
        upstream: upstream.map(str::to_owned),
        ..FollowerGroupSection::default()
    }));
}
