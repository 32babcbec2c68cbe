//! The list of commitments that were final before a `finality reset`, one ID per line.
//!
//! Their branch is probably abandoned. So their own bodies give way to new ones when space runs out,
//! and are not fetched again.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use witness_commitment::CommitmentId;

use super::body_index::parse_id;
use super::database::{Database, inspect_rows};
use super::record_store::decode_rows;
use super::replace_file::replace_file;
use crate::Config;

fn get_list_path(body_directory: &Path) -> PathBuf {
    body_directory.with_file_name("reopened")
}

/// The list only saves space, so an unreadable one counts as empty.
pub(super) fn read_reopened_ids(body_directory: &Path) -> BTreeSet<CommitmentId> {
    let text = fs::read_to_string(get_list_path(body_directory)).unwrap_or_default();
    let fields = text.lines().filter_map(|line| line.split_once('-'));
    fields.filter_map(|(height, digest)| parse_id(height, digest)).collect()
}

impl Config {
    /// Lists the commitments of the store at `store_path` that a reset to `height` reopens, and those
    /// of earlier resets. Fails if the store is in use.
    pub(super) fn record_reopened_bodies(
        &self,
        store_path: &Path,
        height: u64,
    ) -> anyhow::Result<()> {
        let _locked_store = Database::lock(store_path.to_owned())?;
        let store = decode_rows(&inspect_rows(store_path)?)?.store;
        if store.finalized_height <= Some(height) {
            return Ok(());
        }
        let body_directory = self.get_body_directory();
        let earlier_ids = read_reopened_ids(&body_directory);
        let text: String = (store.commitments.values())
            .map(|announcement| announcement.commitment.compute_id())
            .filter(|id| Some(id.height) <= store.finalized_height || earlier_ids.contains(id))
            .filter(|id| id.height > height)
            .map(|id| id.to_string() + "\n")
            .collect();
        Ok(replace_file(&get_list_path(&body_directory), text.as_bytes())?)
    }
}
