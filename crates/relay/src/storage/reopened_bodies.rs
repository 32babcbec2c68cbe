//! The list of commitments that were final before a `finality reset`, one ID per line.
//!
//! Their branch is probably abandoned. So their own bodies give way to another branch when space
//! runs out, and are not fetched again. Publishing one again takes it off the list.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::{fs, io};

use parking_lot::Mutex;
use witness_commitment::CommitmentId;

use super::body_index::parse_id;
use super::database::{Database, inspect_rows};
use super::record_store::decode_rows;
use super::replace_file::replace_file;
use crate::Config;

pub(super) struct ReopenedIds {
    ids: Mutex<BTreeSet<CommitmentId>>,
    /// Locked during a write, for which a lookup in `ids` must not wait.
    path: Mutex<PathBuf>,
}

impl ReopenedIds {
    pub fn open(body_directory: &Path) -> Self {
        let (ids, path) = (read_reopened_ids(body_directory), get_list_path(body_directory));
        Self { ids: Mutex::new(ids), path: Mutex::new(path) }
    }

    pub fn contains(&self, id: &CommitmentId) -> bool {
        self.ids.lock().contains(id)
    }

    /// Removes `id` durably, if it is listed.
    pub fn remove_id(&self, id: CommitmentId) -> io::Result<()> {
        if self.contains(&id) {
            let path = self.path.lock();
            let mut ids = self.ids.lock().clone();
            ids.remove(&id);
            write_ids(&path, ids)?;
            self.ids.lock().remove(&id);
        }
        Ok(())
    }
}

fn write_ids(path: &Path, ids: impl IntoIterator<Item = CommitmentId>) -> io::Result<()> {
    let text: String = ids.into_iter().map(|id| id.to_string() + "\n").collect();
    replace_file(path, text.as_bytes())
}

fn get_list_path(body_directory: &Path) -> PathBuf {
    body_directory.with_file_name("reopened")
}

/// The list only saves space, so an unreadable one counts as empty.
fn read_reopened_ids(body_directory: &Path) -> BTreeSet<CommitmentId> {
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
        let ids = (store.commitments.values())
            .map(|announcement| announcement.commitment.compute_id())
            .filter(|id| Some(id.height) <= store.finalized_height || earlier_ids.contains(id))
            .filter(|id| id.height > height);
        Ok(write_ids(&get_list_path(&body_directory), ids)?)
    }
}
