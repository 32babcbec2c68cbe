//! A key's latest signature since the host booted, in memory that outlives the process.
//!
//! A snapshot of a volume, or a backup that is written into the same files, restores a record with all
//! evidence beside it. It does not restore this marker. Without a marker, a record counts as current.

use std::fs::{self, File};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use tracing::warn;
use witness_protocol::BlockId;

use super::paths::RecordPaths;
use super::state::{Entry, SignedState};
use crate::files::get_parent_directory;

const MARKER_DIRECTORY: &str = "/dev/shm";
/// Each content is padded to it, so that one write replaces the previous one.
const MARKER_LEN: usize = 1024;

#[derive(Serialize, Deserialize)]
pub(super) struct Content {
    latest_entry: Entry,
    highest_height: u64,
}

impl Content {
    pub fn new(latest_entry: Entry, state: &SignedState) -> Self {
        let highest_height = state.entries.keys().next_back().map_or(0, |block| block.height);
        Self { latest_entry, highest_height }
    }
}

impl RecordPaths {
    pub fn get_boot_marker_path(&self) -> PathBuf {
        // `self.record` is canonical only if the record existed at the start.
        let directory = fs::canonicalize(get_parent_directory(&self.record));
        let record = (directory.ok().zip(self.record.file_name()))
            .map_or_else(|| self.record.clone(), |(directory, name)| directory.join(name));
        let mut hasher = blake3::Hasher::new();
        let digest = hasher.update(&self.producer.0).update(record.as_os_str().as_bytes());
        Path::new(MARKER_DIRECTORY)
            .join(format!("witness-relay-{:.32}", digest.finalize().to_hex()))
    }

    /// Any user can create files in `MARKER_DIRECTORY`, so this fails for a file of another one.
    fn open_boot_marker(&self, should_create: bool) -> io::Result<File> {
        let file = (File::options().read(true).write(true).create(should_create).mode(0o600))
            .custom_flags(libc::O_NOFOLLOW | libc::O_NONBLOCK)
            .open(self.get_boot_marker_path())?;
        let owner = file.metadata()?.uid();
        let is_trusted = owner == rustix::process::geteuid().as_raw()
            || fs::metadata(&self.record).is_ok_and(|record| record.uid() == owner);
        is_trusted.then_some(file).ok_or_else(|| io::Error::other(format!("its owner is {owner}")))
    }

    /// Call it after `latest_entry` is durable in the record, and before its signature. Without
    /// `content`, it only allocates the marker's memory. Returns a warning if it fails.
    pub fn write_boot_marker(&self, content: Option<Content>) -> Option<String> {
        let content = serde_json::to_string(&content).expect("a marker is JSON");
        let content = format!("{content:MARKER_LEN$}");
        let result =
            self.open_boot_marker(true).and_then(|it| it.write_all_at(content.as_bytes(), 0));
        result.err().map(|error| {
            format!(
                "cannot write {}: {error}: a restored snapshot of the signing record {} would sign again",
                self.get_boot_marker_path().display(),
                self.record.display()
            )
        })
    }

    /// Call it when a record is opened. It writes the highest entry, unless the marker is as recent.
    pub fn initialize_boot_marker(&self, state: &SignedState) -> Option<String> {
        let highest = state.entries.values().next_back().map(|entry| Content::new(*entry, state));
        let contents = highest.into_iter().chain(self.read_boot_marker());
        self.write_boot_marker(contents.max_by_key(|content| content.highest_height))
    }

    fn read_boot_marker(&self) -> Option<Content> {
        serde_json::from_reader(io::BufReader::new(self.open_boot_marker(false).ok()?)).ok()
    }

    /// Returns the marker's content, if `state` would sign its block again.
    fn find_unrecorded_content(&self, state: &SignedState) -> Option<Content> {
        let content = self.read_boot_marker()?;
        (!state.may_have_signed(BlockId::from(&content.latest_entry.commitment))).then_some(content)
    }

    /// If `state` lacks the latest signature, adds it, and closes the heights of any others that it lacks.
    pub fn apply_boot_marker(&self, state: &mut SignedState) {
        if let Some(Content { latest_entry, highest_height }) = self.find_unrecorded_content(state)
        {
            warn!(
                "the signing record {} is a restored snapshot, because it lacks the block at height {}: \
                 it now refuses new blocks up to height {highest_height}",
                self.record.display(),
                latest_entry.commitment.height
            );
            state.add_entry(latest_entry);
            state.header.min_height = state.header.min_height.max(highest_height.saturating_add(1));
        }
    }

    /// Removes a marker that contradicts the `imported` state. Any other still reveals a later restore.
    pub fn override_boot_marker(&self, imported: &SignedState) {
        if self.find_unrecorded_content(imported).is_some() {
            _ = fs::remove_file(self.get_boot_marker_path());
        }
    }
}
