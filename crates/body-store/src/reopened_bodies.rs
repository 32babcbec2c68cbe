//! The list of commitments that were final before a `finality reset`, one ID per line.
//!
//! Their branch is probably abandoned. So their own bodies give way to another branch when space
//! runs out, and are not fetched again. Publishing one again takes it off the list.
//!
//! A second list has the own bodies above the reset that were never final. They are never displaced,
//! and instead no longer count toward `unfinalized_limit_mib`.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::{fs, io};

use parking_lot::Mutex;
use witness_commitment::CommitmentId;
use witness_os::files::replace_file;

use crate::body_index::{parse_id, read_entries};
use crate::final_marker::remove_final_marker;

pub(crate) struct ReopenedIds {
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

fn get_exempt_list_path(body_directory: &Path) -> PathBuf {
    body_directory.with_file_name("exempt")
}

fn read_reopened_ids(body_directory: &Path) -> BTreeSet<CommitmentId> {
    read_ids(&get_list_path(body_directory))
}

/// Returns the own bodies that do not count toward `unfinalized_limit_mib`.
pub(crate) fn read_exempt_ids(body_directory: &Path) -> BTreeSet<CommitmentId> {
    read_ids(&get_exempt_list_path(body_directory))
}

/// A list only provides space, so an unreadable one counts as empty.
fn read_ids(path: &Path) -> BTreeSet<CommitmentId> {
    let text = fs::read_to_string(path).unwrap_or_default();
    let fields = text.lines().filter_map(|line| line.split_once('-'));
    fields.filter_map(|(height, digest)| parse_id(height, digest)).collect()
}

/// Adds what a reset from `finalized_height` to `height` abandons to both lists. `commitment_ids` and
/// `published_ids` are those of the commitment store, which must be locked. Returns the path of the
/// list of exempt bodies, if that has grown.
pub fn record_reopened_bodies(
    body_directory: &Path,
    commitment_ids: impl Iterator<Item = CommitmentId>,
    published_ids: impl Iterator<Item = CommitmentId>,
    finalized_height: Option<u64>,
    height: u64,
) -> io::Result<Option<PathBuf>> {
    remove_final_marker(body_directory)?;
    let mut reopened_ids = read_reopened_ids(body_directory);
    if finalized_height > Some(height) {
        reopened_ids = commitment_ids
            .filter(|id| Some(id.height) <= finalized_height || reopened_ids.contains(id))
            .filter(|id| id.height > height)
            .collect();
        write_ids(&get_list_path(body_directory), reopened_ids.iter().copied())?;
    }
    let earlier_ids = read_exempt_ids(body_directory);
    let exempt_ids: BTreeSet<_> = (read_entries(body_directory)?.into_iter())
        .filter_map(|entry| entry.is_own.then_some(entry.id))
        // A repair restores these if their files are missing.
        .chain(published_ids)
        .filter(|id| id.height > height || earlier_ids.contains(id))
        .filter(|id| !reopened_ids.contains(id))
        .collect();
    if exempt_ids.is_subset(&earlier_ids) {
        return Ok(None);
    }
    let path = get_exempt_list_path(body_directory);
    write_ids(&path, exempt_ids)?;
    Ok(Some(path))
}
