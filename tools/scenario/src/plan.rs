//! The resolved scenario.

use rand::Rng;

use crate::chain::build_chain;
use crate::disruption::resolve_disruptions;
use crate::followers::assign_upstream_peers;
use crate::network::{build_links, build_nodes, list_regions};
use crate::random::{derive_bytes, derive_rng};
use crate::validation::validate_scenario;
use crate::{
    Block, Disruption, Effect, Fault, Link, Node, Scenario, ScenarioError, ScheduleUpdate,
    TopologyKind,
};

/// The chain ID of every test network.
pub const CHAIN_ID: &str = "witness-testnet";
/// The deadline of a scenario without `deadline_ms`.
pub const DEFAULT_DEADLINE_MS: u32 = 1500;
/// A node that returns from a fault is due again this much later.
pub const RECOVERY_MS: i64 = 2000;
/// After its relay restarts, a mock validator reads `REREAD_BLOCK_COUNT` executed blocks again, from disk.
pub const REREAD_BLOCK_COUNT: usize = 3;

/// A scenario with every random choice made, except the node selections: those may depend on the
/// running network, and come from [`Plan::select_nodes`].
#[derive(Clone, Debug, PartialEq)]
pub struct Plan {
    pub scenario: Scenario,
    pub regions: Vec<String>,
    /// Indexed by two region indexes.
    pub links: Vec<Vec<Link>>,
    pub nodes: Vec<Node>,
    /// In the order of `publish_ms`.
    pub blocks: Vec<Block>,
    /// In the order of `at_ms` and `version`.
    pub schedule_updates: Vec<ScheduleUpdate>,
    /// In the order of `start_ms`.
    pub disruptions: Vec<Disruption>,
}

impl Plan {
    pub fn resolve(scenario: Scenario) -> Result<Self, ScenarioError> {
        validate_scenario(&scenario)?;
        let disruptions = resolve_disruptions(&scenario)?;
        let regions = list_regions(&scenario);
        let links = build_links(&scenario, &regions);
        let mut nodes = build_nodes(&scenario, &regions)?;
        assign_upstream_peers(&scenario, &links, &mut nodes)?;
        let (blocks, schedule_updates) = build_chain(&scenario, &regions, &nodes, &disruptions)?;
        let plan = Self { scenario, regions, links, nodes, blocks, schedule_updates, disruptions };
        plan.check_rosters()?;
        plan.check_history()?;
        Ok(plan)
    }

    /// Parses and resolves TOML text.
    pub fn parse(text: &str) -> Result<Self, ScenarioError> {
        Self::resolve(Scenario::parse(text)?)
    }

    /// Derives a seed for a backend's own random choices.
    pub fn derive_seed(&self, purpose: &str, indexes: &[usize]) -> [u8; 32] {
        derive_bytes(self.scenario.seed, purpose, indexes)
    }

    /// Returns the time from a publish call until every due node has the witness.
    pub fn get_deadline_ms(&self) -> i64 {
        self.scenario.deadline_ms.unwrap_or(DEFAULT_DEADLINE_MS).into()
    }

    /// Whether the node ever gets the block's header.
    pub fn has_header(&self, node: usize, block: &Block) -> bool {
        self.nodes[node].has_validator && block.has_header()
    }

    /// Returns the height that can be final once the first `block_count` blocks are finished: no
    /// later block replaces it without a rollback.
    pub fn get_final_height(&self, block_count: usize) -> u64 {
        match self.blocks.get(block_count) {
            Some(block) => block.lowest_pending_height - 1,
            None => self.blocks.iter().rfind(|it| it.has_header()).map_or(0, |it| it.height),
        }
    }

    /// Returns the first block of each epoch after 0, and the time at which the validators roll back.
    pub fn list_rollbacks(&self) -> impl Iterator<Item = (&Block, i64)> {
        let halt_ms = crate::chain::get_rollback_halt_ms(&self.scenario);
        let pairs = self.blocks.windows(2).filter(|pair| pair[0].epoch != pair[1].epoch);
        pairs.map(move |pair| (&pair[1], pair[1].publish_ms - halt_ms))
    }

    /// Returns the honest blocks of the producer `node` above `finalized_height` that no rollback abandons.
    pub fn list_unfinalized_blocks(
        &self,
        node: usize,
        finalized_height: u64,
    ) -> impl DoubleEndedIterator<Item = &Block> {
        self.blocks.iter().filter(move |block| {
            block.producer == node
                && block.height > finalized_height
                && block.is_deliverable()
                && !block.is_rolled_back
        })
    }

    /// Whether the public nodes have a roster.
    pub fn is_managed(&self) -> bool {
        self.scenario.topology.kind == TopologyKind::Managed
    }

    /// Returns the conditions between two nodes.
    pub fn get_link(&self, first_node: usize, second_node: usize) -> Link {
        self.links[self.nodes[first_node].region_index][self.nodes[second_node].region_index]
    }

    /// Whether a connection between two nodes is configured or could be dialed.
    pub fn can_connect(&self, first_node: usize, second_node: usize) -> bool {
        let (first, second) = (&self.nodes[first_node], &self.nodes[second_node]);
        if first.follower_group != second.follower_group {
            return first.upstream_peers.contains(&second_node)
                || second.upstream_peers.contains(&first_node);
        }
        if self.is_managed() && !first.is_private && !second.is_private {
            return first_node != second_node;
        }
        first.list_neighbors().any(|neighbor| neighbor == second_node)
    }

    /// Whether the node produces any block.
    pub fn is_producer(&self, node: usize) -> bool {
        self.schedule_updates.iter().any(|update| update.producer == node)
    }

    /// Returns the nodes whose producer keys the roster lists at the public `node`: itself and
    /// its private peers, as far as they produce.
    pub fn list_roster_producers(&self, node: usize) -> Vec<usize> {
        let private_peers = self.nodes[node].private_peers.iter().copied();
        private_peers.chain([node]).filter(|&index| self.is_producer(index)).collect()
    }

    /// Returns the latest block published at or before `time_ms`, or else the first block.
    pub fn get_current_block(&self, time_ms: i64) -> &Block {
        let published_count = self.blocks.partition_point(|block| block.publish_ms <= time_ms);
        &self.blocks[published_count.saturating_sub(1)]
    }

    /// Returns the time by which the network must be running: 0, unless a header, a disruption
    /// or a roster precedes the first publish.
    pub fn get_start_ms(&self) -> i64 {
        let first_disruption_ms = self.disruptions.first().map_or(0, |first| first.start_ms);
        let first_roster_ms = self.scenario.rosters.get(1).map_or(0, |first| first.at_ms);
        let first_header_ms = self.scenario.chain.header_delay_ms.min;
        first_disruption_ms.min(first_roster_ms).min(first_header_ms).min(0)
    }

    pub fn get_last_publish_ms(&self) -> i64 {
        self.blocks.last().map_or(0, |block| block.publish_ms)
    }

    /// Returns the time until which the network must run, whatever has been delivered. It awaits late
    /// headers and the ends of faults for at most `extension_ms_max` after the last publish.
    pub fn get_end_ms(&self, extension_ms_max: i64) -> i64 {
        let last_publish_ms = self.get_last_publish_ms();
        let last_header_ms = last_publish_ms + self.scenario.chain.header_delay_ms.max;
        let changes_ms = self.disruptions.iter().map(|disruption| match disruption.effect {
            Effect::Fault(Fault::DelayHeaders { delay_ms } | Fault::DelaySchedule { delay_ms }) => {
                disruption.end_ms.unwrap_or(last_header_ms).min(last_header_ms) + delay_ms
            }
            _ => disruption.end_ms.unwrap_or(disruption.start_ms),
        });
        let observed_changes_ms = (changes_ms.chain([last_header_ms]))
            .filter(|&change_ms| change_ms <= last_publish_ms + extension_ms_max);
        let end_ms = observed_changes_ms.fold(last_publish_ms, i64::max) + RECOVERY_MS;
        end_ms
            .max(last_publish_ms + self.get_deadline_ms())
            .max(self.find_sync_end_ms().unwrap_or(0))
    }

    /// Returns when the node's validator gets the block's header. `selections` has the nodes of
    /// the disruptions that have started, so the result is final only once it is in the past.
    pub fn get_header_ms(&self, node: usize, block: &Block, selections: &[Vec<usize>]) -> i64 {
        let bounds = self.scenario.chain.header_delay_ms;
        let mut rng = derive_rng(self.scenario.seed, "header delay", &[node, block.sequence]);
        let time_ms = block.publish_ms + rng.random_range(bounds.min..=bounds.max);
        match self.find_effect(node, time_ms, selections) {
            Some(Effect::Fault(Fault::DelayHeaders { delay_ms })) => time_ms + delay_ms,
            _ => time_ms,
        }
    }

    /// Returns when the node's validator gets a schedule update; see [`Plan::get_header_ms`].
    pub fn get_schedule_ms(
        &self,
        node: usize,
        update: &ScheduleUpdate,
        selections: &[Vec<usize>],
    ) -> i64 {
        match self.find_effect(node, update.at_ms, selections) {
            Some(Effect::Fault(Fault::DelaySchedule { delay_ms })) => update.at_ms + delay_ms,
            _ => update.at_ms,
        }
    }

    /// Returns the disruption's effect on `node` at `time_ms`. Selections skip faulty nodes, so
    /// there is at most one.
    pub fn find_effect(
        &self,
        node: usize,
        time_ms: i64,
        selections: &[Vec<usize>],
    ) -> Option<Effect> {
        (self.disruptions.iter().zip(selections))
            .find(|(item, nodes)| item.is_active_at(time_ms) && nodes.binary_search(&node).is_ok())
            .map(|(item, _)| item.effect)
    }
}
