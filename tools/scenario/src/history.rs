//! The `[history]` section: archives, the retention of the other nodes, and the ranges that nodes read.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::error::require;
use crate::validation::check_range;
use crate::{Block, Plan, ScenarioError};

const TIME_MS_MAX: i64 = 86_400_000;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct HistorySection {
    /// The nodes whose roster entries have `archive`.
    pub archive_indexes: Vec<usize>,
    /// The `storage.retention_blocks` of every relay.
    pub retention_blocks: Option<u32>,
    pub syncs: Vec<SyncSection>,
}

impl HistorySection {
    pub(crate) fn is_empty(&self) -> bool {
        *self == Self::default()
    }
}

/// A client at `node` reads a range of heights from `at_ms` on, and resumes after every failure.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SyncSection {
    pub node: usize,
    pub at_ms: i64,
    pub first_height: u64,
    pub last_height: u64,
    /// The time within which it must have read all of them.
    pub limit_ms: i64,
}

impl Plan {
    pub(crate) fn check_history(&self) -> Result<(), ScenarioError> {
        let HistorySection { archive_indexes, retention_blocks, syncs } = &self.scenario.history;
        let index_max = self.nodes.len() - 1;
        for &index in archive_indexes {
            let key = "history.archive_indexes";
            check_range(key, index, 0, index_max)?;
            let is_listed = self.is_managed() && !self.nodes[index].is_private;
            require!(is_listed, key, "node {index} has no roster entry");
        }
        retention_blocks
            .map(|it| check_range("history.retention_blocks", it, 1, u32::MAX))
            .transpose()?;
        for (index, sync) in syncs.iter().enumerate() {
            let key = |name: &str| format!("history.syncs[{index}].{name}");
            check_range(&key("node"), sync.node, 0, index_max)?;
            check_range(&key("at_ms"), sync.at_ms, 0, TIME_MS_MAX)?;
            check_range(&key("limit_ms"), sync.limit_ms, 1, TIME_MS_MAX)?;
            check_range(&key("first_height"), sync.first_height, 1, sync.last_height)?;
            let is_first = self.find_sync(sync.node) == Some(sync);
            require!(is_first, key("node"), "node {} has another sync", sync.node);
            let blocks = self.list_sync_blocks(sync);
            require!(
                blocks.len() as u64 > sync.last_height - sync.first_height
                    && blocks.iter().all(|block| block.is_deliverable()),
                key("last_height"),
                "each height must have a deliverable block by at_ms"
            );
        }
        Ok(())
    }

    pub fn is_archive(&self, node: usize) -> bool {
        self.scenario.history.archive_indexes.contains(&node)
    }

    pub fn find_sync(&self, node: usize) -> Option<&SyncSection> {
        self.scenario.history.syncs.iter().find(|sync| sync.node == node)
    }

    /// Returns the chain's blocks at the heights of `sync` when it starts, in ascending order.
    pub fn list_sync_blocks(&self, sync: &SyncSection) -> Vec<&Block> {
        let blocks = self.blocks.iter().filter(|block| {
            block.publish_ms < sync.at_ms
                && block.has_header()
                && (sync.first_height..=sync.last_height).contains(&block.height)
        });
        let mut latest_blocks = BTreeMap::new();
        latest_blocks.extend(blocks.map(|block| (block.height, block)));
        latest_blocks.into_values().collect()
    }

    /// Returns when the limit of the last sync ends.
    pub(crate) fn find_sync_end_ms(&self) -> Option<i64> {
        self.scenario.history.syncs.iter().map(|sync| sync.at_ms + sync.limit_ms).max()
    }
}
